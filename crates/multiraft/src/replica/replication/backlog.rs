//! A follower whose reads are so slow that it applies less than it is sent.
//!
//! Beyond a bound it tells its leader to send no more, and so lags in the log and not in memory. There is
//! one bound for each shard, and a lower one while all the node's shards together hold too much. If its
//! group then cannot commit without it, it is rebased like any follower that is far behind, or if it has
//! nothing to skip, becomes log-only where it stands. If both followers are that slow, writers wait for the quicker.

use super::followers::StoppedFollower;
use crate::StopReason;
use crate::format::log_only::LogOnly;
use crate::format::message::Body;
use crate::raft_types::membership::ReplicaId;
use crate::replica::Replica;
use crate::replica::env::Env;
use crate::replica::outbox::Outbox;
use crate::replica::serve::requests::MAX_UNAPPLIED;

/// With so many committed entries behind a read, a replica would be slow to answer if it led.
pub const LONG_BACKLOG: u64 = 1024;

impl StoppedFollower {
    /// It runs, and will ask for more by itself.
    pub(in crate::replica) fn is_backlogged(self) -> bool {
        self.is_full && self.reason == StopReason::Replaying
    }
}

impl Replica {
    /// For a replica that has just begun to wait for a read.
    #[cold]
    pub(in crate::replica) fn note_backlog(&mut self, env: &Env, out: &mut Outbox) {
        out.notes.has_apply_backlog |= self.backlog() > LONG_BACKLOG;
        if let Some(leader) = self.consensus.leader().filter(|_| self.is_backlog_full(env)) {
            self.tell_backlog_full(leader, env, out);
        }
    }

    fn backlog(&self) -> u64 {
        self.consensus.commit() - self.consensus.entries().applied()
    }

    #[inline]
    pub fn read_backlog_bytes(&self) -> usize {
        let is_waiting = self.fetching && self.stopped.is_none() && !self.role.leads();
        if is_waiting { self.consensus.entries().unapplied_bytes() } else { 0 }
    }

    /// It then drops new entries that are on their way too, since one read may take long and every shard is sent some.
    #[inline]
    pub(in crate::replica) fn is_over_its_share(&self, env: &Env) -> bool {
        env.read_backlog_share_bytes.is_some_and(|share| self.read_backlog_bytes() > share)
    }

    /// Beyond what a leader allows itself, so a follower on a node that keeps up never is.
    pub(in crate::replica) fn is_backlog_full(&self, env: &Env) -> bool {
        let is_large =
            || self.consensus.entries().unapplied_bytes() > 2 * env.config.max_unapplied_bytes();
        self.fetching
            && self.stopped.is_none()
            && !self.role.leads()
            && (self.backlog() > MAX_UNAPPLIED || self.backlog() > 4 && is_large())
            || self.is_over_its_share(env)
    }

    pub(in crate::replica) fn tell_backlog_full(
        &mut self,
        leader: ReplicaId,
        env: &Env,
        out: &mut Outbox,
    ) {
        let (reason, applied) = (StopReason::Replaying, self.consensus.entries().applied());
        let body = Body::Stopped {
            reason,
            applied,
            is_full: true,
            is_log_only: false,
            gap_filled_to: None,
            logged_from: self.consensus.entries().first_logged(),
        };
        self.has_said_full = true;
        self.promise(leader, body, env, out);
    }

    /// For when writes wait for this follower. Its backlog becomes a tail, which it replays at its own pace.
    /// It skips nothing, so this need be durable only with the first checkpoint that stores any of that.
    pub(in crate::replica) fn store_backlog_if_full(
        &mut self,
        leader: ReplicaId,
        env: &Env,
        out: &mut Outbox,
    ) {
        if self.stopped.is_none() && self.is_backlog_full(env) {
            let applied = self.consensus.entries().applied_id();
            self.stop_as(LogOnly::new(StopReason::Replaying, applied, self.state.slot()), vec![]);
            self.has_said_full = false;
            self.promise(leader, Body::Pong { commit: self.consensus.commit() }, env, out);
        }
    }

    /// For when the read that a full backlog waited for has ended.
    pub(in crate::replica) fn ask_for_more(&mut self, env: &Env, out: &mut Outbox) {
        self.apply_committed(env, out);
        let has_room = self.stopped.is_none() && !self.is_backlog_full(env);
        if let Some(leader) = self.consensus.leader().filter(|_| has_room) {
            self.promise(leader, Body::Pong { commit: self.consensus.commit() }, env, out);
        }
    }
}
