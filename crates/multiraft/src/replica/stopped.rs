//! A replica whose state machine cannot go on, though its log and vote are intact.
//!
//! It applies no more commands and answers no client. It still votes and acknowledges, since its
//! group may have no majority without it, and for that it still obeys changes of membership.
//!
//! Its log may be the only one that can win an election. So it campaigns, after everyone else, and
//! if it wins it only replicates its log and transfers leadership to a complete replica.
//!
//! None of this is durable. After a restart the replica runs until it meets the cause again.

use flotilla_types::NodeId;

use super::Replica;
use super::followers::StoppedFollower;
use super::leadership::Leadership;
use crate::StopReason;
use crate::balance::Reason;
use crate::env::Env;
use crate::format::message::Body;
use crate::format::run::EntryKind;
use crate::membership::{Member, Membership, ReplicaId};
use crate::numbers::{LogIndex, Term};
use crate::outbox::{Outbox, Route};

pub struct Stopped {
    pub reason: StopReason,
    /// As of the last applied entry, which is where a restart begins.
    pub applied_membership: Membership,
    /// The changes of membership up to this index have been obeyed.
    obeyed: LogIndex,
    /// Unapplied entries stay in memory, and the node has no room for more of them.
    is_full: bool,
    /// Followers that needed a snapshot from it, each with the term in which it led them.
    beyond_log: Vec<(Term, NodeId)>,
}

impl Replica {
    /// It stays stopped, for the first reason given, until a snapshot or a restart replaces it.
    pub(super) fn stop(&mut self, reason: StopReason, env: &Env, out: &mut Outbox) {
        if self.stopped.is_some() {
            return;
        }
        self.stopped = Some(Box::new(Stopped {
            reason,
            applied_membership: self.membership.clone(),
            obeyed: self.consensus.entries().applied(),
            is_full: false,
            beyond_log: Vec::new(),
        }));
        match self.consensus.leader() {
            Some(leader) if leader == self.id => {
                self.step_down(Reason::Stopped, env, out);
            }
            Some(leader) => self.tell_stopped(leader, env, out),
            None => {}
        }
    }

    pub fn stop_reason(&self) -> Option<StopReason> {
        self.stopped.as_ref().map(|stopped| stopped.reason)
    }

    /// Takes the place of applying. Raft must not campaign under members that have since changed.
    pub(super) fn obey_membership_changes(&mut self, env: &Env, out: &mut Outbox) {
        let commit = self.consensus.commit();
        let Some(stopped) = &mut self.stopped else { return };
        let first = std::mem::replace(&mut stopped.obeyed, commit).next();
        let entries = self.consensus.entries().range(first..commit.next()).iter();
        let changes = entries.filter(|entry| entry.kind == EntryKind::Membership);
        for next in changes.map(|entry| Membership::from_entry(entry.data)).collect::<Vec<_>>() {
            if !self.removed {
                self.adopt(next, env, out);
            }
        }
        self.consensus.mark_membership_current();
    }

    /// Whether an append's entries must be dropped, to keep memory bounded.
    pub(super) fn refuses_entries(&mut self, env: &Env) -> bool {
        let Some(stopped) = &mut self.stopped else { return false };
        stopped.is_full |= env.stopped_backlog_full;
        stopped.is_full
    }

    /// It follows every answer to a leader, which takes an answer without it to mean that the
    /// replica runs. So it must not overtake an answer that waits for a sync.
    pub(super) fn tell_stopped(&self, leader: ReplicaId, env: &Env, out: &mut Outbox) {
        let Some(&Stopped { reason, is_full, .. }) = self.stopped.as_deref() else { return };
        let route = if self.has_synced_all(env) { Route::Now } else { Route::AfterSync };
        let body = Body::Stopped { reason, applied: self.consensus.entries().applied(), is_full };
        out.send(route, self.shard, &self.message(leader, body));
    }

    /// A stopped leader has no snapshot to send. `recover` must know that waiting will not help.
    pub(super) fn withhold_snapshot(&mut self, follower: ReplicaId) {
        self.consensus.pause(follower);
        let beyond_log = &mut self.stopped.as_mut().expect("it is stopped").beyond_log;
        beyond_log.retain(|&(_, node)| node != follower.node);
        beyond_log.push((self.consensus.term(), follower.node));
    }

    pub(super) fn beyond_log(&self) -> Vec<NodeId> {
        let noted = self.stopped.iter().flat_map(|stopped| &stopped.beyond_log);
        noted.filter(|(term, _)| *term == self.consensus.term()).map(|&(_, node)| node).collect()
    }

    /// The follower keeps no entries from before its own state, so an older snapshot is of no use.
    pub(super) fn can_repair(&self, follower: &StoppedFollower) -> bool {
        follower.reason == StopReason::Damaged
            && self.stopped.is_none()
            && self.consensus.entries().applied() >= follower.applied
    }

    /// Whether, as its leader sees it, `member` keeps up and has a state that it could serve.
    pub(super) fn is_complete(&self, lead: &Leadership, member: &Member, env: &Env) -> bool {
        let is_stopped = match member.id == self.id {
            true => self.stopped.is_some(),
            false => lead.followers.stopped(member.id).is_some(),
        };
        !is_stopped && self.is_sound(member, env)
    }
}
