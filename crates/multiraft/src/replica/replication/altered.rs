//! Entries that fail their seals, because some node's memory has altered them.
//!
//! A follower neither logs nor acknowledges them, and tells its leader. Only the leader can tell whose
//! copy is bad. If it is its own, it stops as if its disk were damaged, and the next leader refills it.
//! No other log in reach may have the entry, so it also reads that back from its WAL, to pass it on.
//! An entry that is altered after it was acknowledged stops its replica when it is applied.

use flotilla_shard::View;
use flotilla_types::BatchNo;

use super::followers::Lag;
use crate::balance::Reason;
use crate::format::message::{Body, Message};
use crate::replica::Replica;
use crate::replica::env::Env;
use crate::replica::group::Group;
use crate::replica::outbox::Outbox;
use crate::storage::job::Logged;
use crate::{Job, Memory, StopReason};

impl Replica {
    /// Whether `message` must be dropped.
    pub(super) fn refuse_if_altered(&self, message: &Message, out: &mut Outbox) -> bool {
        let is_altered = matches!(&message.body, Body::Append { entries, .. } if !entries.as_slice().is_intact());
        if is_altered {
            out.counters.altered_appends += 1;
            self.tell(message.from, Body::Altered, out);
            out.notes.dropped_messages = true;
        }
        is_altered
    }

    #[cold]
    pub(in crate::replica) fn on_altered(
        &mut self,
        message: &Message,
        env: &Env,
        out: &mut Outbox,
    ) {
        if !self.role.leads() {
            return;
        }
        let entries = self.consensus.entries();
        if !entries.from(entries.first_cached()).is_intact() {
            // One that is stopped already leads only to pass on its log, which it cannot.
            self.step_down(Reason::Stopped, env, out);
            self.stop(StopReason::Damaged, env, out);
            return self.read_back_altered(None, env, out);
        }
        // What came from the cache is sent again after the resync. What came from the WAL may
        // have been written so, and a snapshot passes over it.
        self.as_leader(|this, lead| {
            let to = message.from;
            if lead.followers.lag(to).is_some_and(Lag::is_from_log)
                || lead.followers.gap_feed(to).is_some()
            {
                this.on_catch_up_failed(lead, to, true, env, out);
            }
        });
    }

    /// Looks in the WAL for the first altered entry. A search that has begun goes on `from` that batch.
    fn read_back_altered(&mut self, from: Option<BatchNo>, env: &Env, out: &mut Outbox) {
        let entries = self.consensus.entries();
        if let Some(index) = entries.first_altered()
            && let Some(from) = from.or(entries.locate(index))
            && let Some(stopped) = self.stopped.as_mut().filter(|it| !it.is_reading_back)
        {
            stopped.is_reading_back = true;
            let (after, bytes) = (index.previous(), env.config.chunk_bytes());
            out.notes.jobs.push(Job::logged(self.shard, self.id, after, from, bytes));
        }
    }

    pub(in crate::replica) fn on_read_back(&mut self, found: Logged, env: &Env, out: &mut Outbox) {
        self.stopped.iter_mut().for_each(|it| it.is_reading_back = false);
        for (first, run) in &found.runs {
            for (entry, index) in run.as_slice().iter().zip(first.onwards()) {
                self.consensus.mend(index, entry);
            }
        }
        if found.next.is_some() && !found.is_blocked {
            self.read_back_altered(found.next, env, out);
        }
    }

    pub fn flip_in_memory(&mut self, memory: Memory, text: &[u8], view: &dyn View) -> bool {
        match memory {
            Memory::Entries => self.consensus.flip_in_entries(text),
            Memory::Buffer => self.state.flip_in_buffer(text),
            Memory::Rows { partition, name } => {
                self.state.flip_in_rows(partition, name, text, view)
            }
        }
    }
}

/// Its log may be the longest, and would win each election, though no follower can take it.
pub fn would_lead_in_vain(group: Group, env: &Env) -> bool {
    let entries = group.consensus.entries();
    !entries.from(entries.applied().next()).is_intact()
        && group.membership.has_quorum(|it| it.id != group.id && env.is_up(it))
}
