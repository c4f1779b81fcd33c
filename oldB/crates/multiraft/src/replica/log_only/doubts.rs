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
use crate::format::message::Body;
use crate::replica::Replica;
use crate::replica::raft::membership::{Member, MemberRole, Membership, ReplicaId};
use crate::replica::raft::numbers::LogIndex;
use crate::worker::env::Env;
use crate::worker::outbox::Outbox;

/// Doubles with each try. A peer also speaks up by itself, once it is refilled.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

pub struct Doubts {
    open: Vec<Doubt>,
    is_recorded: bool,
    ask_at: Moment,
    pause: Duration,
}

impl Doubts {
    pub fn of(open: Vec<Doubt>, is_recorded: bool) -> Box<Doubts> {
        Box::new(Doubts { open, is_recorded, ask_at: Moment(0), pause: FIRST_PAUSE })
    }

    pub fn wake_at(&self) -> Moment {
        self.ask_at
    }
}

impl Replica {
    pub(in crate::replica) fn doubts(&self) -> &[Doubt] {
        self.doubts.as_ref().map_or(&[], |doubts| &doubts.open)
    }

    pub(in crate::replica) fn doubt(&mut self, peer: ReplicaId, index: LogIndex) {
        if !self.doubts().iter().any(|it| it.peer == peer && it.index >= index) {
            let others = self.doubts().iter().copied().filter(|it| it.peer != peer);
            self.doubts = Some(Doubts::of(others.chain([Doubt { peer, index }]).collect(), false));
        }
    }

    pub(in crate::replica) fn doubt_everyone(&mut self, membership: &Membership) {
        let (me, commit) = (self.id, self.consensus.commit());
        membership.voters().filter(|it| it.id != me).for_each(|it| self.doubt(it.id, commit));
    }

    /// Call after a change of membership, with what [`Self::is_full_voter`] said before it.
    pub(in crate::replica) fn doubt_if_promoted(&mut self, was_full_voter: bool) {
        if self.is_full_voter() && !was_full_voter {
            self.doubt_everyone(&self.membership.clone());
        }
    }

    /// The same for the entry at `index`. A restart may apply that again, long after those doubts
    /// have ended, and the peer that could end them again may be away.
    pub(in crate::replica) fn doubt_once_if_promoted(
        &mut self,
        was_full_voter: bool,
        index: LogIndex,
        env: &Env,
        out: &mut Outbox,
    ) {
        if self.is_full_voter() && !was_full_voter && index > self.promoted_at {
            self.doubt_everyone(&self.membership.clone());
            // In one batch, so that neither is durable without the other.
            self.record_doubts(env, out);
            self.records(out).promoted(index);
            self.note_recorded(env);
            self.promoted_at = index;
        }
    }

    pub(in crate::replica) fn is_full_voter(&self) -> bool {
        self.membership.get(self.id).is_some_and(|me| me.role == MemberRole::Voter)
    }

    /// Whether this replica may take part in a rebase with `partner`.
    pub(in crate::replica) fn trusts_all_but(
        &self,
        partner: ReplicaId,
        membership: &Membership,
    ) -> bool {
        let is_third = |id| id != partner && membership.get(id).is_some_and(Member::votes);
        !self.doubts().iter().any(|doubt| is_third(doubt.peer))
    }

    /// Whether, as this leader sees it, the voters of `next` hold two copies of whatever any of them
    /// may have skipped.
    pub(in crate::replica) fn covers_doubts(&self, next: &Membership) -> bool {
        let holds = |id, index| id == self.id || self.consensus.follower(id).matched >= index;
        self.doubts().iter().filter(|it| next.get(it.peer).is_some_and(Member::votes)).all(
            |doubt| next.has_quorum(|voter| voter.id != doubt.peer && holds(voter.id, doubt.index)),
        )
    }

    pub(in crate::replica) fn tell_if_complete(
        &mut self,
        to: ReplicaId,
        env: &Env,
        out: &mut Outbox,
    ) {
        if self.log_only().is_none() && self.stop_reason() != Some(StopReason::Damaged) {
            self.tell_synced(to, Body::Complete { through: self.consensus.commit() }, env, out);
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
        self.end_doubts(|_, doubt| doubt.peer == from && doubt.index <= through);
        if let Some(lead) = self.role.leader_mut() {
            lead.followers.mark_running(from);
        }
    }

    fn end_doubts(&mut self, has_ended: impl Fn(&Membership, &Doubt) -> bool) {
        if let Some(doubts) = &mut self.doubts {
            let ended = doubts.open.extract_if(.., |it| has_ended(&self.membership, it));
            doubts.is_recorded &= ended.count() == 0;
        }
    }

    pub(in crate::replica) fn record_doubts(&mut self, env: &Env, out: &mut Outbox) {
        let Some(doubts) = self.doubts.as_mut().filter(|it| !it.is_recorded) else { return };
        doubts.is_recorded = true;
        self.records(out).doubts(self.doubts());
        self.note_recorded(env);
    }

    pub(in crate::replica) fn tend_doubts(&mut self, env: &Env, out: &mut Outbox) {
        if self.doubts.is_none() {
            return;
        }
        self.end_doubts(|membership, doubt| membership.has_removed(doubt.peer));
        self.record_doubts(env, out);
        let Some(mut doubts) = self.doubts.take().filter(|it| !it.open.is_empty()) else { return };
        if env.review.is_some() || doubts.ask_at <= env.now {
            // The return of any other brings a review.
            let may_ask =
                |it: &&Doubt| env.peers.up(it.peer.node).is_some() && !self.is_quarantined();
            let asked = doubts.open.iter().filter(may_ask);
            let count = asked.map(|it| self.tell(it.peer, Body::AskIfComplete, out)).count();
            if env.review.is_some() {
                doubts.pause = FIRST_PAUSE;
            }
            doubts.ask_at = if count > 0 { env.now + doubts.pause } else { Moment::NEVER };
            doubts.pause = LONGEST_PAUSE.min(2 * doubts.pause);
        }
        self.doubts = Some(doubts);
    }
}
