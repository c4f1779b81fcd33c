//! Why a group never has two log-only voters that skipped entries.
//!
//! A rebase takes two of the three voters, and each agrees only if it has no *doubt* of the third.
//! The leader syncs a doubt of the follower before it asks. So any pair that could rebase another
//! voter includes one that refuses, as any two majorities share a voter. A doubt ends only when its
//! peer has said that it is complete, and holds the base.
//!
//! A replica that cannot know what was agreed before it doubts everyone: a new voter, and one whose
//! disk may have been restored.

use std::time::Duration;

use flotilla_types::Moment;

use crate::StopReason;
use crate::format::log_only::Doubt;
use crate::format::message::{Body, LogOnlyMessage};
use crate::raft_types::membership::{Member, Membership, ReplicaId};
use crate::raft_types::numbers::LogIndex;
use crate::replica::Replica;
use crate::replica::durability::Durability;
use crate::replica::env::Env;
use crate::replica::group::Group;
use crate::replica::outbox::Outbox;

/// Doubles with each try. A peer also speaks up by itself, once it is refilled.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

pub struct Doubts {
    open: Option<Box<Open>>,
    /// It has already doubted its peers for any promotion up to here.
    promoted_at: LogIndex,
}

/// It stays, though empty, until that has been recorded.
struct Open {
    /// At most one for each peer.
    doubts: Vec<Doubt>,
    is_recorded: bool,
    ask_at: Moment,
    pause: Duration,
}

impl Open {
    fn of(doubts: Vec<Doubt>, is_recorded: bool) -> Option<Box<Open>> {
        let (ask_at, pause) = (Moment(0), FIRST_PAUSE);
        (!doubts.is_empty()).then(|| Box::new(Open { doubts, is_recorded, ask_at, pause }))
    }
}

impl Doubts {
    pub fn recorded(doubts: Vec<Doubt>, promoted_at: LogIndex) -> Doubts {
        Doubts { open: Open::of(doubts, true), promoted_at }
    }

    /// For a replica whose log begins afresh, and so must record them again.
    pub fn inherit(&mut self, earlier: &Doubts) {
        self.open = Open::of(earlier.open().to_vec(), false);
    }

    pub fn open(&self) -> &[Doubt] {
        self.open.as_ref().map_or(&[], |open| &open.doubts)
    }

    pub fn wake_at(&self) -> Option<Moment> {
        self.open.as_ref().map(|open| open.ask_at)
    }

    pub fn doubt(&mut self, peer: ReplicaId, index: LogIndex) {
        if !self.open().iter().any(|it| it.peer == peer && it.index >= index) {
            let others = self.open().iter().copied().filter(|it| it.peer != peer);
            self.open = Open::of(others.chain([Doubt { peer, index }]).collect(), false);
        }
    }

    pub fn doubt_everyone(&mut self, group: Group, membership: &Membership) {
        let (me, commit) = (group.id, group.consensus.commit());
        membership.voters().filter(|it| it.id != me).for_each(|it| self.doubt(it.id, commit));
    }

    /// The entry at `index` has made this replica a full voter. A restart may apply that again, long
    /// after those doubts have ended, and the peer that could end them again may be away.
    pub fn on_promoted(
        &mut self,
        group: Group,
        index: LogIndex,
        disk: &mut Durability,
        env: &Env,
        out: &mut Outbox,
    ) {
        if index > self.promoted_at {
            self.doubt_everyone(group, group.membership);
            // In one batch, so that neither is durable without the other.
            self.record(group, disk, env, out);
            group.records(out).promoted(index);
            disk.note_recorded(env);
            self.promoted_at = index;
        }
    }

    /// Whether this replica may take part in a rebase with `partner`.
    pub fn trusts_all_but(&self, partner: ReplicaId, membership: &Membership) -> bool {
        let is_third = |id| id != partner && membership.get(id).is_some_and(Member::votes);
        !self.open().iter().any(|doubt| is_third(doubt.peer))
    }

    /// Whether, as this leader sees it, the voters of `next` hold two copies of whatever any of them
    /// may have skipped.
    pub fn are_covered(&self, group: Group, next: &Membership) -> bool {
        let holds = |id, index| id == group.id || group.consensus.follower(id).matched >= index;
        self.open().iter().filter(|it| next.get(it.peer).is_some_and(Member::votes)).all(|doubt| {
            next.has_quorum(|voter| voter.id != doubt.peer && holds(voter.id, doubt.index))
        })
    }

    fn end(&mut self, has_ended: impl Fn(&Doubt) -> bool) {
        if let Some(open) = &mut self.open {
            open.is_recorded &= open.doubts.extract_if(.., |it| has_ended(it)).count() == 0;
        }
    }

    pub fn record(&mut self, group: Group, disk: &mut Durability, env: &Env, out: &mut Outbox) {
        let Some(open) = self.open.as_mut().filter(|it| !it.is_recorded) else { return };
        open.is_recorded = true;
        group.records(out).doubts(&open.doubts);
        disk.note_recorded(env);
    }

    /// Call at the end of each visit.
    pub fn tend(&mut self, group: Group, disk: &mut Durability, env: &Env, out: &mut Outbox) {
        if self.open.is_none() {
            return;
        }
        self.end(|doubt| group.membership.has_removed(doubt.peer));
        self.record(group, disk, env, out);
        self.open.take_if(|it| it.doubts.is_empty());
        let Some(open) = &mut self.open else { return };
        if env.review.is_some() || open.ask_at <= env.now {
            // The return of any other brings a review.
            let may_ask =
                |it: &&Doubt| env.peers.up(it.peer.node).is_some() && !group.is_quarantined;
            let asked = open.doubts.iter().filter(may_ask);
            let count = asked
                .map(|it| group.tell(it.peer, Body::LogOnly(LogOnlyMessage::AskIfComplete), out))
                .count();
            if env.review.is_some() {
                open.pause = FIRST_PAUSE;
            }
            open.ask_at = if count > 0 { env.now + open.pause } else { Moment::NEVER };
            open.pause = LONGEST_PAUSE.min(2 * open.pause);
        }
    }
}

impl Replica {
    pub(in crate::replica) fn tell_if_complete(
        &mut self,
        to: ReplicaId,
        env: &Env,
        out: &mut Outbox,
    ) {
        if self.log_only().is_none() && self.stop_reason() != Some(StopReason::Damaged) {
            self.promise(
                to,
                Body::LogOnly(LogOnlyMessage::Complete { through: self.consensus.commit() }),
                env,
                out,
            );
            self.tell_stopped(to, env, out);
        }
    }

    pub(in crate::replica) fn announce_complete(&mut self, env: &Env, out: &mut Outbox) {
        if self.is_quarantined() {
            return;
        }
        let others: Vec<_> = self.others().map(|member| member.id).collect();
        others.into_iter().for_each(|peer| self.tell_if_complete(peer, env, out));
    }

    /// However late it comes: a replica never skips to an entry that it holds.
    pub(in crate::replica) fn on_complete(&mut self, from: ReplicaId, through: LogIndex) {
        self.doubts.end(|doubt| doubt.peer == from && doubt.index <= through);
        if let Some(lead) = self.role.leader_mut() {
            lead.followers.mark_running(from);
        }
    }
}
