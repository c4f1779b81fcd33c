//! A log-only replica gets a snapshot, applies the entries that it has stored since, and is complete.
//!
//! Its log is untouched, so it acknowledges throughout, however long the snapshot took. One record
//! switches it to the new state. After a crash it replays again from wherever that was last saved.

use std::time::Duration;

use flotilla_shard::{Applied, Shard, Slot};
use flotilla_types::Moment;

use crate::format::frame::SnapshotHeader;
use crate::format::run::{Entry, EntryKind, Run};
use crate::raft_types::entries::EntryId;
use crate::raft_types::numbers::LogIndex;
use crate::replica::Replica;
use crate::replica::env::Env;
use crate::replica::outbox::Outbox;
use crate::replica::repair::stopped::Stopped;
use crate::replica::replication::backlog::LONG_BACKLOG;
use crate::{Job, MalformedCommand, StopReason};

/// For entries that a checkpoint is still writing.
pub(in crate::replica) const READ_AGAIN_AFTER: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Replay {
    /// Entries from the engine, and the one before them.
    read: Option<(EntryId, Run)>,
    read_at: Moment,
    /// What the last read found, or may find while it is under way.
    pub read_bytes: usize,
    /// How far the log was committed at the last two checkpoints, the older first.
    checkpointed: Option<[LogIndex; 2]>,
}

impl Replay {
    pub fn on_read(&mut self, found: Option<(EntryId, Run)>, now: Moment) {
        self.read_at = if found.is_some() { now } else { now + READ_AGAIN_AFTER };
        self.read_bytes = found.as_ref().map_or(0, |(_, entries)| entries.as_slice().byte_len());
        self.read = found;
    }

    /// Call at each checkpoint. While it is within two checkpoints of the end, the rest stays in
    /// memory, or it might chase them for ever.
    pub fn is_near(&mut self, replayed: LogIndex, stored: LogIndex, committed: LogIndex) -> bool {
        let [older, newer] = self.checkpointed.unwrap_or([stored; 2]);
        self.checkpointed = Some([newer, committed]);
        replayed >= older
    }
}

impl Replica {
    /// Whether the snapshot is a better state for this log-only replica, and its log goes on from there.
    pub fn can_replay_after(&self, header: &SnapshotHeader) -> bool {
        let Some(log_only) = self.log_only().filter(|_| header.to == self.id) else { return false };
        let index = header.applied.index;
        index >= log_only.base.index
            && (index <= self.consensus.commit() || self.consensus.holds(header.applied))
            && (self.lacks_state() || index > log_only.state.index)
            && !self.is_quarantined()
    }

    /// `state` is durable already. Returns the slot that it no longer needs.
    pub fn take_state(
        &mut self,
        state: Shard,
        applied: EntryId,
        env: &Env,
        out: &mut Outbox,
    ) -> Option<Slot> {
        let earlier = std::mem::replace(&mut self.state, state).slot();
        self.fetching = false;
        self.begin_replay(applied, env, out);
        Some(earlier).filter(|&slot| self.slots().all(|it| it != slot))
    }

    /// The state is durable, as of `applied`.
    pub(in crate::replica) fn begin_replay(
        &mut self,
        applied: EntryId,
        env: &Env,
        out: &mut Outbox,
    ) {
        self.records(out).refilled(self.state.slot(), applied);
        self.disk.note_recorded(env);
        let stopped = self.stopped.as_mut().expect("it is log-only");
        stopped.log_only = stopped.log_only.map(|it| it.refilled(applied));
        if stopped.reason == StopReason::Behind {
            // A read of its earlier log may be waiting behind scrubs. What that finds is passed over.
            stopped.reading_for.retain(|&id| id != self.id);
        }
        // It reads in a later turn, once it has been counted among those that share the memory.
        let read_at = env.now + Duration::from_micros(1);
        (stopped.reason, stopped.replay) =
            (StopReason::Replaying, Replay { read_at, ..Replay::default() });
        (stopped.gap, stopped.earlier, stopped.unproven) = Default::default();
    }

    /// Where its old state stands, if it has skipped nothing since. A rescue can then replay its tail.
    pub(in crate::replica) fn state_that_tail_follows(&self) -> Option<EntryId> {
        let log_only = self.stopped.as_ref().filter(|it| !it.is_tail_damaged)?.log_only?;
        (log_only.base.index <= log_only.state.index).then_some(log_only.state)
    }

    /// The memory that reads of its tail take, until all of one has been applied.
    #[inline]
    pub(in crate::replica) fn replay_read_bytes(&self) -> usize {
        let holds_any =
            |it: &&Stopped| it.replay.read.is_some() || it.reading_for.contains(&self.id);
        self.stopped.as_deref().filter(holds_any).map_or(0, |it| it.replay.read_bytes)
    }

    pub(in crate::replica) fn replay_at(&self, env: &Env) -> Option<Moment> {
        let stopped = self.stopped.as_deref().filter(|it| it.reason == StopReason::Replaying)?;
        let (replayed, stored) =
            (stopped.log_only?.state.index, self.consensus.entries().applied());
        let can_go_on = match replayed < stored {
            true => !stopped.reading_for.contains(&self.id),
            false => stored < stopped.obeyed || replayed == stored,
        };
        let is_free = !self.fetching && !self.participation.is_removed() && !env.buffers_full;
        (can_go_on && is_free).then_some(stopped.replay.read_at)
    }

    /// Applies about a chunk. Changes of membership were obeyed when they committed.
    pub(in crate::replica) fn replay_tail(&mut self, env: &Env, out: &mut Outbox) {
        if self.replay_at(env).is_none_or(|due| due > env.now) {
            return;
        }
        out.to_save.has_replayed = true;
        let stopped = self.stopped.as_mut().expect("it is replaying");
        let replayed = stopped.log_only.expect("it is log-only").state.index;
        if replayed >= self.consensus.entries().applied() {
            return self.replay_from_memory(env, out);
        }
        // A read may be from before the latest snapshot.
        let Some((_, entries)) = stopped.replay.read.take().filter(|it| it.0.index == replayed)
        else {
            return self.read_tail(self.id, replayed, env, out);
        };
        let count = self.replay(entries.as_slice(), env, out);
        if let Some(stopped) = self.stopped.as_mut().filter(|_| count < entries.as_slice().len()) {
            stopped.replay.read = stopped.log_only.map(|it| (it.state, entries.skip(count)));
        }
    }

    fn replay_from_memory(&mut self, env: &Env, out: &mut Outbox) {
        let (entries, stopped) =
            (self.consensus.entries(), self.stopped.as_ref().expect("it is replaying"));
        let (replayed, obeyed) =
            (stopped.log_only.expect("it is log-only").state.index, stopped.obeyed);
        let mut room = env.config.chunk_bytes();
        let fits = |entry: &Entry| {
            let had_room = room > 0;
            room = room.saturating_sub(entry.data.len() + 64);
            had_room
        };
        let next: Run = entries
            .range(replayed.min(obeyed).next()..obeyed.next())
            .iter()
            .take_while(fits)
            .collect();
        self.replay(next.as_slice(), env, out);

        // What the state reflects is not stored, so the tail now begins after that.
        let stopped = self.stopped.as_mut().expect("it is replaying");
        let replayed = stopped.log_only.expect("it is log-only").state.index;
        while self.consensus.entries().applied() < replayed.min(obeyed) {
            let entries = self.consensus.entries();
            let entry =
                entries.from(entries.applied().next()).iter().next().expect("it is committed");
            if entry.kind == EntryKind::Membership {
                stopped.note_applied(entry.data, self.id);
            }
            self.consensus.mark_next_applied();
            let log_only = stopped.log_only.as_mut().expect("it is log-only");
            log_only.base = self.consensus.entries().applied_id();
        }
        if stopped.reason == StopReason::Replaying
            && replayed <= obeyed
            && self.can_apply_rest_as_usual(obeyed, env)
        {
            self.end_log_only(out);
            self.uncounted.restart(env);
            self.announce_complete(env, out);
        }
    }

    /// Whether what is left is no more than any follower may have waiting for a read. Entries commit
    /// during each read, so under load there may never be a moment when nothing is left.
    fn can_apply_rest_as_usual(&self, obeyed: LogIndex, env: &Env) -> bool {
        let entries = self.consensus.entries();
        let rest = entries.range(entries.applied().next()..obeyed.next());
        let most_bytes = env.config.chunk_bytes().min(env.config.max_unapplied_bytes());
        rest.len() as u64 <= LONG_BACKLOG
            && rest.byte_len() <= most_bytes.min(env.read_backlog_share_bytes.unwrap_or(usize::MAX))
            // It has obeyed those already.
            && rest.iter().all(|it| it.kind != EntryKind::Membership)
    }

    /// `entries` follow on from the state. Returns how many it could apply.
    pub(in crate::replica) fn replay(
        &mut self,
        entries: Run<&[u8]>,
        env: &Env,
        out: &mut Outbox,
    ) -> usize {
        let buffered = self.state.buffered_bytes();
        for (count, entry) in entries.iter().enumerate() {
            let log_only =
                self.stopped.as_mut().and_then(|it| it.log_only.as_mut()).expect("it is log-only");
            let index = log_only.state.index.next();
            // A short entry can store a great deal.
            if self.state.buffered_bytes() >= buffered + env.config.chunk_bytes() {
                return count;
            }
            if entry.kind == EntryKind::Command && !entry.data.is_empty() {
                match self.state.apply(entry.data, env.view, None) {
                    Applied::Done(_) => {}
                    Applied::Malformed(error) => {
                        out.answers.malformed.push(MalformedCommand {
                            shard: self.shard,
                            index: index.0,
                            error,
                        });
                        self.stop(StopReason::Malformed, env, out);
                        return count;
                    }
                    Applied::Needs(mut fetch) => {
                        let later = entries
                            .iter()
                            .skip(count + 1)
                            .filter(|it| it.kind == EntryKind::Command);
                        self.state.read_ahead(&mut fetch, later.map(|entry| entry.data));
                        self.fetching = true;
                        out.notes.jobs.push(Job::fetch(self.shard, self.state.slot(), fetch));
                        return count;
                    }
                }
            }
            log_only.state = EntryId { term: entry.term, index };
            out.counters.entries_applied += 1;
        }
        entries.len()
    }

    pub(in crate::replica) fn end_log_only(&mut self, out: &mut Outbox) {
        out.to_save.spent_slots.extend(self.slots().skip(1));
        self.has_spent_tail |= self.slots().count() == 1;
        out.to_save.has_replayed = true;
        self.stopped = None;
    }
}
