//! Strict rejoin, for a replica that may have been restored from a copy.
//!
//! [`StrictRejoin`] has the rules. This carries its questions and reports, and keeps up with a
//! membership that may have changed since the copy was made.

use std::time::Duration;

use flotilla_placement::NodeState;
use flotilla_types::{Moment, NodeId};
use flotilla_witness::{StrictRejoin, Voters};

use super::Replica;
use crate::Suspicion;
use crate::entries::EntryId;
use crate::env::Env;
use crate::format::message::{Body, Message};
use crate::format::run::EntryKind;
use crate::membership::{Member, Membership, ReplicaId};
use crate::numbers::{LogIndex, Term};
use crate::outbox::Outbox;

/// For a peer that is up but has no replica yet. Lost frames are repaired sooner, by a resync.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub struct Rejoin {
    rules: StrictRejoin<ReplicaId, EntryId>,
    /// The newest that anyone knows to be committed, and how far that one had committed.
    membership: Membership,
    commit: LogIndex,
    ask_at: Moment,
    /// An operator has given up on those that have not reported.
    excuses_all: bool,
}

impl Rejoin {
    pub fn wake_at(&self) -> Moment {
        self.ask_at
    }
}

struct Group<'a> {
    membership: &'a Membership,
    me: ReplicaId,
    env: &'a Env<'a>,
    excuses_all: bool,
}

impl Voters<ReplicaId> for Group<'_> {
    fn others(&self) -> impl Iterator<Item = ReplicaId> {
        self.membership.voters().map(|voter| voter.id).filter(|&id| id != self.me)
    }

    fn is_quorum(&self, agrees: impl Fn(ReplicaId) -> bool) -> bool {
        self.membership.has_quorum(|voter| agrees(voter.id))
    }

    /// A peer whose disk is gone will never answer. Without any sign that ours is the second bad
    /// disk of the group, that must not stop the shard for ever.
    fn is_excused(&self, peer: ReplicaId) -> bool {
        let is_lost = self.membership.get(peer).is_some_and(|member| self.env.has_lost(member));
        self.excuses_all || (is_lost && self.env.suspicion == Some(Suspicion::Policy))
    }
}

impl Replica {
    /// Call before the replica's first visit.
    pub fn rejoin_strictly(&mut self) {
        self.rejoin = Some(Box::new(Rejoin {
            rules: StrictRejoin::default(),
            membership: self.committed_membership(),
            commit: self.consensus.commit(),
            ask_at: Moment(0),
            excuses_all: false,
        }));
    }

    /// A replica is born a learner. One that is born a voter, on a disk that may have been
    /// restored, may have lived and voted before.
    pub fn inherit_suspicion(&mut self, earlier: Option<Replica>, env: &Env) {
        match earlier.filter(|earlier| earlier.id == self.id) {
            Some(earlier) => self.rejoin = earlier.rejoin,
            None if env.suspicion.is_some() && self.is_voter() => self.rejoin_strictly(),
            None => {}
        }
    }

    /// For an operator, who has seen that a majority is left and that the rest will never report.
    pub(super) fn excuse_silent_peers(&mut self) {
        self.rejoin.iter_mut().for_each(|rejoin| rejoin.excuses_all = true);
    }

    /// Whether it is a full member, in a group that is not changing.
    pub fn is_seated(&self) -> bool {
        self.is_voter() && !self.membership.is_joint()
    }

    /// Whether Raft may see `message`.
    pub(super) fn rejoin_allows(&self, message: &Message, out: &mut Outbox) -> bool {
        let Some(rejoin) = self.rejoin.as_deref() else { return true };
        match message.body {
            Body::Enquire { .. } | Body::Attest { .. } => true,
            Body::AskStatus { .. } | Body::Status(_) => true,
            _ if rejoin.rules.is_asking() => {
                // The group has moved on, perhaps from every voter that we know. A leader that has
                // reported already may also have removed, since then, a voter that we wait for.
                let is_ping = matches!(message.body, Body::Ping { .. });
                if is_ping || !rejoin.membership.get(message.from).is_some_and(Member::votes) {
                    self.tell(message.from, Body::Enquire { round: 0 }, out);
                }
                false
            }
            Body::Vote { last, .. } => rejoin.rules.is_good_enough(last),
            _ => true,
        }
    }

    pub(super) fn continue_rejoin(&mut self, env: &Env, out: &mut Outbox) {
        let Some(mut rejoin) = self.rejoin.take() else { return };
        if rejoin.rules.is_asking() {
            let (membership, excuses_all) = (&rejoin.membership, rejoin.excuses_all);
            let group = Group { membership, me: self.id, env, excuses_all };
            let may_conclude = group.others().next().is_some() || self.reaches_targets(env);
            if may_conclude && let Some(term) = rejoin.rules.conclude(&group) {
                self.consensus.enter_term_without_vote(Term(term));
                rejoin.ask_at = Moment::NEVER;
                out.dropped_messages = true;
            } else if env.review.is_some() || rejoin.ask_at <= env.now {
                self.ask(&mut rejoin, env, out);
            }
        }
        if rejoin.rules.is_good_enough(self.consensus.last()) {
            self.doubt_everyone(&rejoin.membership);
        } else {
            self.rejoin = Some(rejoin);
        }
    }

    /// A sole voter has nobody to ask, but its group may have grown since the copy was made. It would
    /// have grown to the nodes that the map names, and any of those could then convict this disk.
    fn reaches_targets(&self, env: &Env) -> bool {
        let Some(map) = env.map else { return false };
        let is_gone = |node| map.node(node).is_none_or(|it| it.state == NodeState::Removed);
        let is_awaited =
            |&node: &NodeId| node != env.me.node && !is_gone(node) && env.peers.up(node).is_none();
        !env.target(self.shard).iter().any(is_awaited)
    }

    fn ask(&self, rejoin: &mut Rejoin, env: &Env, out: &mut Outbox) {
        let in_reach = rejoin.membership.voters().filter(|it| it.id != self.id && env.is_up(it));
        let in_reach: Vec<_> = in_reach.map(|voter| voter.id).collect();
        let (peers, round) = rejoin.rules.ask(&in_reach);
        rejoin.ask_at = if peers.is_empty() { Moment::NEVER } else { env.now + ASK_AGAIN_AFTER };
        for peer in peers {
            self.tell(peer, Body::Enquire { round }, out);
        }
    }

    /// The answer waits for our disk: a log that nobody turns out to hold could never be matched.
    pub(super) fn on_enquire(&mut self, from: ReplicaId, round: u64, env: &Env, out: &mut Outbox) {
        let (last, commit) = (self.consensus.last(), self.consensus.commit());
        let membership = Box::new(self.committed_membership());
        self.tell_synced(from, Body::Attest { round, last, commit, membership }, env, out);
    }

    pub(super) fn on_attest(&mut self, message: Message, env: &Env) {
        let Some(rejoin) = self.rejoin.as_mut().filter(|it| it.rules.is_asking()) else { return };
        let Body::Attest { round, last, commit, membership } = message.body else { return };
        rejoin.rules.on_report(message.from, round, message.term.0, last);
        if commit > rejoin.commit {
            if *membership != rejoin.membership {
                rejoin.membership = *membership;
                rejoin.ask_at = env.now;
            }
            rejoin.commit = commit;
        }
    }

    pub fn committed_membership(&self) -> Membership {
        let entries = self.consensus.entries();
        let committed =
            entries.range(entries.applied().next()..self.consensus.commit().next()).iter();
        match committed.filter(|entry| entry.kind == EntryKind::Membership).last() {
            Some(change) => Membership::from_entry(change.data),
            None => self.membership.clone(),
        }
    }
}
