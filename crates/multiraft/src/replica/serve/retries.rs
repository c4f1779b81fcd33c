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
use flotilla_types::{RequestId, Written};

use super::requests::{MAX_UNAPPLIED, Proposal};
use crate::format::run::EntryKind;
use crate::replica::Replica;
use crate::replica::raft::numbers::LogIndex;
use crate::worker::env::Env;
use crate::worker::outbox::Outbox;
use crate::{Operation, Reply, Request};

/// An id that is dated this close to the present is taken to be new, unless it has just been seen.
const FRESH: Duration = Duration::from_millis(50);

/// The last writes of a lane, each in a place that its id picks.
pub struct LastWrites([Option<Fingerprint>; 256]);

impl Default for LastWrites {
    fn default() -> LastWrites {
        LastWrites([None; _])
    }
}

impl LastWrites {
    /// Returns whether it seems to have been there already.
    #[inline]
    fn insert(&mut self, id: RequestId, fingerprint: Fingerprint) -> bool {
        self.0[usize::from(id.0[15])].replace(fingerprint) == Some(fingerprint)
    }
}

impl Replica {
    /// Returns whether `request` is a retry that has been answered, or will be with its first attempt.
    #[inline]
    pub fn take_retry(&mut self, request: &Request, env: &Env, out: &mut Outbox) -> bool {
        let Operation::Write(command) = &request.operation else { return false };
        let Some(id) = command.id() else { return false };
        if ({ static K: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| std::env::var("NOMEM").map_or(0, |v| v.parse().unwrap())); *K }) > 0 { return false; }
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
            out.replies.push((ticket, outcome.map_or_else(Reply::Failed, written)));
            out.counters.retries_remembered += 1;
            return true;
        }
        // A hot shard has many entries under way, but none of them for long.
        let is_flowing = lead.proposals.front().is_some_and(|it| env.now < it.proposed_at + FRESH);
        let index = (was_seen || !is_flowing).then(|| self.find_unapplied(command)).flatten();
        let Some((index, lead)) = index.zip(self.role.leader_mut()) else { return false };
        let place = lead.proposals.partition_point(|it| it.index <= index);
        lead.proposals.insert(place, Proposal { index, ticket, proposed_at: env.now, deadline });
        lead.count_request(self.shard, env);
        if index > self.consensus.commit() {
            // Its append may have been lost, and no later one now shows that to the followers.
            lead.tick_by(env.now);
        }
        out.counters.retries_joined += 1;
        true
    }

    fn find_unapplied(&self, command: &Command) -> Option<LogIndex> {
        let first = self.consensus.entries().applied().next();
        let mut entries = self.consensus.entries().from(first).iter().take(MAX_UNAPPLIED as usize);
        let place =
            entries.position(|it| it.kind == EntryKind::Command && command.repeats(it.data))?;
        Some(first + place as u64)
    }
}
