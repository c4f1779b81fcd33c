//! All that a replica's parts may see of it: its members, its log, its state and its mode.
//!
//! Nothing can be changed through it. So a part or a function that takes a [`Group`] can alter only its own
//! state and the outbox, and never the log or the vote.

use std::hash::BuildHasher;
use std::time::Duration;

use flotilla_shard::Shard;
use flotilla_types::{NodeId, ShardId};

use crate::format::log_only::LogOnly;
use crate::format::message::{Body, Message};
use crate::format::record::RecordWriter;
use crate::format::run::Run;
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::{Member, MemberRole, Membership, ReplicaId};
use crate::raft_types::numbers::LogIndex;
use crate::replica::durability::LoggedVote;
use crate::replica::env::Env;
use crate::replica::outbox::Outbox;
use crate::replica::raft::Consensus;
use crate::replica::repair::stopped::Stopped;

#[derive(Clone, Copy)]
pub struct Group<'a> {
    pub shard: ShardId,
    pub id: ReplicaId,
    pub membership: &'a Membership,
    pub consensus: &'a Consensus,
    pub logged_vote: LoggedVote,
    pub state: &'a Shard,
    pub replicated: LogIndex,
    pub stopped: Option<&'a Stopped>,
    /// A member whose state a scrub has found to differ.
    pub diverged: Option<ReplicaId>,
    pub fetching: bool,
    pub is_rejoining: bool,
    pub is_quarantined: bool,
}

/// As `Replica::group`, but borrows only the fields that it shows, so that a part can change beside it.
macro_rules! group {
    ($replica:expr) => {
        $crate::replica::group::Group {
            shard: $replica.shard,
            id: $replica.id,
            membership: &$replica.membership,
            consensus: &$replica.consensus,
            logged_vote: $replica.disk.vote,
            state: &$replica.state,
            replicated: $replica.replicated,
            stopped: $replica.stopped.as_deref(),
            diverged: $replica.scrub.diverged(&$replica.membership),
            fetching: $replica.fetching,
            is_rejoining: $replica.rejoin.is_some(),
            is_quarantined: $replica.participation.is_quarantined(),
        }
    };
}
pub(super) use group;

impl<'a> Group<'a> {
    pub fn others(&self) -> impl Iterator<Item = &'a Member> + use<'a> {
        let me = self.id;
        self.membership.members.iter().filter(move |member| member.id != me)
    }

    pub fn records<'o>(&self, out: &'o mut Outbox) -> RecordWriter<'o> {
        RecordWriter { out: &mut out.records.ordinary, shard: self.shard, serial: self.id.serial }
    }

    pub fn message(&self, to: ReplicaId, body: Body) -> Message {
        Message { from: self.id, to, term: self.consensus.term(), body }
    }

    pub fn is_voter(&self) -> bool {
        self.membership.get(self.id).is_some_and(Member::votes)
    }

    /// A follower that is being discarded is sent no entries, so it could commit none.
    pub fn reaches_quorum(&self, env: &Env) -> bool {
        let takes_part = |member: &Member| member.id == self.id || !self.is_discarded(member);
        self.membership.has_quorum(|member| env.is_up(member) && takes_part(member))
    }

    /// A congested node still helps to open a term, in a group that has no majority without it.
    pub fn may_use_reserve(&self, bytes: usize, env: &Env) -> bool {
        bytes < env.log_reserve_bytes
            && !self.membership.has_quorum(|it| it.id != self.id && env.is_up(it))
    }

    /// Below `span`, and different for each node, shard and moment.
    pub fn jitter(&self, span: Duration, env: &Env) -> Duration {
        let random =
            foldhash::quality::FixedState::with_seed(env.seed).hash_one((self.shard, env.now));
        Duration::from_micros(random % (span.as_micros() as u64).max(1))
    }

    /// Whether `member` is in reach and keeping up.
    pub fn is_sound(&self, member: &Member, env: &Env) -> bool {
        let keeps_up = || member.id == self.id || self.consensus.follower(member.id).streaming;
        env.health_of(member).is_some_and(|health| !health.disk_stalled)
            && keeps_up()
            && !self.is_discarded(member)
    }

    /// `to` may be a member that we have not heard of, whose answer will bring a later term.
    pub fn ping(&self, to: ReplicaId, out: &mut Outbox) {
        // Only its log up to `matched` is known to be ours.
        let matched =
            self.membership.get(to).map_or(LogIndex::ZERO, |_| self.consensus.follower(to).matched);
        let commit = self.consensus.commit().min(matched);
        self.tell(to, Body::Ping { commit, replicated: self.replicated }, out);
    }

    /// Whether `member` must be replaced although its node is wanted. A node holds one replica of
    /// a shard, so the membership itself shows this once the successor has been added.
    #[inline]
    pub fn is_discarded(&self, member: &Member) -> bool {
        self.diverged == Some(member.id) || self.membership.has_successor(member)
    }

    pub fn is_full_voter(&self) -> bool {
        self.membership.get(self.id).is_some_and(|me| me.role == MemberRole::Voter)
    }

    /// Of a leader.
    pub fn serves(&self) -> bool {
        self.consensus.has_committed_in_term() && self.stopped.is_none()
    }

    pub fn may_lead(&self) -> bool {
        self.is_voter() && !self.is_rejoining && self.diverged != Some(self.id)
    }

    pub fn beyond_log(&self) -> Vec<NodeId> {
        self.stopped.map_or(Vec::new(), |it| it.beyond_log_in(self.consensus.term()))
    }

    pub fn append_after(&self, previous: EntryId, entries: Run) -> Body {
        let (commit, replicated) = (self.consensus.commit(), self.replicated);
        Body::Append { previous, commit, replicated, entries }
    }

    pub fn log_only(&self) -> Option<LogOnly> {
        self.stopped?.log_only
    }

    pub fn gap_filled_to(&self) -> Option<EntryId> {
        self.stopped?.gap_filled_to()
    }
}
