//! Keeps the retry of a write out of the log, if the leader can tell that it is one.
//!
//! This only saves work. A retry that is missed here is proposed, and applying it finds the first
//! outcome. So a miss never says anything about the write.
//!
//! - An outcome in memory was applied, so it was committed, and every later leader would give it too.
//! - A leader's log does not change while it leads, and its proposals end with its leadership. So a
//!   retry may wait for an entry with the very same bytes, whoever appended that.

use std::time::Duration;

use flotilla_shard::{Command, Fingerprint};
use flotilla_types::prefetch::prefetch;
use flotilla_types::{RequestId, Written};

use super::proposals::Proposal;
use super::requests::MAX_UNAPPLIED;
use crate::format::run::EntryKind;
use crate::raft_types::numbers::LogIndex;
use crate::replica::Replica;
use crate::replica::env::Env;
use crate::replica::outbox::Outbox;
use crate::{Operation, Reply, Request};

/// An id that is dated this close to the present is taken to be new, unless it has just been seen.
const FRESH: Duration = Duration::from_millis(50);
const LAST_WRITES: usize = 4096;
/// Once a turn has compared so many entries in vain, it searches only for ids that it has just seen.
/// In an overload every id is old, and each write would otherwise cost more the longer the backlog.
const MOST_VAIN_COMPARISONS: u64 = 16 << 10;

/// The last writes of a worker, each in a place that its id picks.
pub struct LastWrites(Box<[Option<Fingerprint>; LAST_WRITES]>);

impl Default for LastWrites {
    fn default() -> LastWrites {
        LastWrites(Box::new([None; _]))
    }
}

impl LastWrites {
    /// Returns whether it seems to have been there already.
    #[inline]
    fn insert(&mut self, id: RequestId, fingerprint: Fingerprint) -> bool {
        self.0[LastWrites::place(id)].replace(fingerprint) == Some(fingerprint)
    }

    #[inline]
    pub fn prefetch(&self, command: &Command) {
        command.id().into_iter().for_each(|id| prefetch(&self.0[LastWrites::place(id)]));
    }

    #[inline]
    fn place(id: RequestId) -> usize {
        usize::from(u16::from_be_bytes([id.0[14], id.0[15]])) % LAST_WRITES
    }
}

impl Replica {
    /// Returns whether `request` is a retry that has been answered, or will be with its first attempt.
    #[inline]
    pub(in crate::replica) fn take_retry(
        &mut self,
        request: &Request,
        env: &Env,
        out: &mut Outbox,
    ) -> bool {
        let Operation::Write(command) = &request.operation else { return false };
        let Some(id) = command.id() else { return false };
        let was_seen = out.last_writes.insert(id, command.fingerprint());
        let is_fresh = (env.wall - FRESH..env.wall + FRESH).contains(&id.time());
        // An idle shard has not noticed that an id has expired, and its next entry will.
        let may_expire = id.time() + env.config.request_id_window / 2 <= env.wall;
        (was_seen || !is_fresh)
            && !may_expire
            && self.look_for_first_attempt(request, command, was_seen, env, out)
    }

    #[cold]
    fn look_for_first_attempt(
        &mut self,
        &Request { ticket, deadline, .. }: &Request,
        command: &Command,
        was_seen: bool,
        env: &Env,
        out: &mut Outbox,
    ) -> bool {
        let is_serving = self.stopped.is_none() && !self.is_quarantined() && env.now < deadline;
        let Some(lead) = self.role.leader().filter(|_| is_serving) else { return false };
        let ticket = ticket.for_retry();
        if let Some(outcome) = self.state.remembered_outcome(command) {
            let (shard, term, leader) = (self.shard, lead.term.0, env.me.node);
            let written = |effects| Reply::Written(Written { effects, shard, term, leader });
            out.answers.replies.push((ticket, outcome.map_or_else(Reply::Failed, written)));
            out.counters.retries_remembered += 1;
            return true;
        }
        // A hot shard has many entries under way, but none of them for long.
        let is_flowing =
            lead.proposals.unanswered().first().is_some_and(|it| env.now < it.proposed_at + FRESH);
        let is_worth_it = !is_flowing && out.spent.vain_comparisons < MOST_VAIN_COMPARISONS;
        let index = (was_seen || is_worth_it).then(|| self.find_unapplied(command, out)).flatten();
        let Some((index, lead)) = index.zip(self.role.leader_mut()) else { return false };
        lead.proposals.join(Proposal { index, ticket, proposed_at: env.now, deadline });
        lead.count_request(self.shard, env);
        if index > self.consensus.commit() {
            // Its append may have been lost, and no later one now shows that to the followers.
            lead.tick_by(env.now);
        }
        out.counters.retries_joined += 1;
        true
    }

    fn find_unapplied(&self, command: &Command, out: &mut Outbox) -> Option<LogIndex> {
        let first = self.consensus.entries().applied().next();
        let mut entries = self.consensus.entries().from(first).iter().take(MAX_UNAPPLIED as usize);
        let count = entries.len() as u64;
        let place =
            entries.position(|it| it.kind == EntryKind::Command && command.repeats(it.data));
        out.spent.vain_comparisons += if place.is_none() { count } else { 0 };
        Some(first + place? as u64)
    }
}
