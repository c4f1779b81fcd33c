//! The committed entries that a log-only voter had not applied when it was rebased. A rescue may find
//! them nowhere else, so they begin its gap.
//!
//! The WAL has them until the next checkpoint, which stores what is left of them before the tail.
//! Whatever lies there is committed, so a voter that finds the entry after its state may apply it.

use std::ops::Range;

use flotilla_shard::{SlotRange, TailSegment};
use flotilla_types::Moment;

use super::replay::READ_AGAIN_AFTER;
use crate::Job;
use crate::format::log_only::{LogOnly, earlier_segments};
use crate::format::run::Run;
use crate::raft_types::entries::EntryId;
use crate::raft_types::numbers::LogIndex;
use crate::replica::Replica;
use crate::replica::env::Env;
use crate::replica::outbox::Outbox;

#[derive(Default)]
pub struct EarlierLog {
    /// What was in memory or in the WAL, and the entry before it.
    held: Option<(EntryId, Run)>,
    is_saved: bool,
    /// The engine may have the entry that follows its state.
    pub may_be_stored: bool,
    /// It has them as far as this, or a checkpoint is writing them.
    stored_to: LogIndex,
    /// So too for the entry after any of these. After a restart, nothing says how far the engine has those before.
    stored_after: Range<LogIndex>,
    read_at: Moment,
    /// Each made the voter give up its gap. It reads again when it takes that up, after a longer pause each time.
    pub failed_reads: u32,
}

impl EarlierLog {
    pub fn new(held: Option<(EntryId, Run)>, may_be_stored: bool) -> EarlierLog {
        let held = held.filter(|(_, entries)| entries.as_slice().len() > 0);
        EarlierLog { held, may_be_stored, ..EarlierLog::default() }
    }

    /// For a live replica, whose `entries` follow `previous`. What lies before those is in its tail.
    pub fn at_rebase(state: EntryId, previous: EntryId, entries: Run) -> EarlierLog {
        let earlier = EarlierLog::new(Some((previous, entries)), state.index < previous.index);
        EarlierLog { stored_to: previous.index, ..earlier }
    }

    /// For a voter that has let go of its gap.
    pub fn read_again(self) -> EarlierLog {
        EarlierLog { may_be_stored: true, ..self }
    }

    /// What lay before a tail goes with it, so a rescue must not wait for that.
    pub fn forget_stored(&mut self) {
        (self.stored_to, self.stored_after) = Default::default();
    }

    fn is_next_stored(&self, state: LogIndex) -> bool {
        state < self.stored_to || self.stored_after.contains(&state)
    }

    /// For a checkpoint that saves the state as of `state`.
    pub fn take_segments(
        &mut self,
        replica: SlotRange,
        state: EntryId,
        can_apply: bool,
    ) -> Vec<TailSegment> {
        let is_saved = std::mem::replace(&mut self.is_saved, true);
        let Some((previous, entries)) = self.held.clone() else { return Vec::new() };
        let last = previous.index + entries.as_slice().len() as u64;
        if !can_apply {
            (self.held, self.may_be_stored) = (None, true);
            // It must never wait for an entry that nobody is writing.
            if previous.index <= state.index.max(self.stored_to) {
                self.stored_to = last;
            } else if !is_saved {
                self.stored_after = previous.index..last;
            }
        }
        match is_saved || state.index >= last {
            true => Vec::new(),
            false => earlier_segments(replica, previous, entries.as_slice()),
        }
    }
}

impl Replica {
    /// For a replica that has just been rebased, or read back from the disk.
    pub fn set_earlier_log(&mut self, earlier: EarlierLog) {
        if let Some(stopped) = self.stopped.as_mut().filter(|it| it.has_gap()) {
            stopped.earlier = earlier;
            self.take_held_into_gap();
        }
    }

    /// They take the memory that they did before the rebase, and still count as waiting for a read.
    #[inline]
    pub fn earlier_log_bytes(&self) -> usize {
        let Some(stopped) = &self.stopped else { return 0 };
        let held = stopped.earlier.held.as_ref().map_or(0, |it| it.1.as_slice().byte_len());
        held.max(stopped.gap.own_bytes)
    }

    fn take_held_into_gap(&mut self) {
        let Some(state) = self.state_awaiting_gap() else { return };
        let earlier = &mut self.stopped.as_mut().expect("it is log-only").earlier;
        let Some((previous, entries)) = earlier.held.take_if(|it| it.0.index <= state.index) else {
            return;
        };
        let rest = self.recover_into_gap(previous, &entries);
        self.stopped.as_mut().expect("it is log-only").earlier.held = rest.map(|it| (state, it));
    }

    /// When to look in the engine for the entry that follows its state.
    pub(in crate::replica) fn earlier_log_at(&self) -> Option<Moment> {
        let stopped = self.stopped.as_deref().filter(|it| it.earlier.may_be_stored)?;
        let is_free = !stopped.reading_for.contains(&self.id) && !self.participation.is_removed();
        // Another failure would interrupt the gap that a leader sends.
        let is_needed = stopped.earlier.failed_reads == 0 || self.consensus.leader().is_none();
        self.state_awaiting_gap().filter(|_| is_free && is_needed).map(|_| stopped.earlier.read_at)
    }

    /// Call once it has applied what it can of its gap.
    pub(in crate::replica) fn go_on_with_earlier_log(&mut self, env: &Env, out: &mut Outbox) {
        self.take_held_into_gap();
        if self.earlier_log_at().is_some_and(|due| due <= env.now) {
            let LogOnly { state, tail, .. } = self.log_only().expect("it is log-only");
            self.stopped.iter_mut().for_each(|it| it.reading_for.push(self.id));
            let (replica, view) =
                (SlotRange { slot: tail, tokens: self.state.tokens() }, env.view.clone());
            out.notes.jobs.push(Job::earlier_log(self.shard, self.id, replica, state.index, view));
        }
    }

    /// What it cannot take now, since its leader has sent some, it reads again later.
    pub(in crate::replica) fn on_earlier_log_read(
        &mut self,
        found: Option<(EntryId, Run)>,
        env: &Env,
    ) {
        let stopped = self.stopped.as_mut().expect("it is log-only");
        if let Some((previous, entries)) = found {
            self.recover_into_gap(previous, &entries);
        } else {
            let is_being_written =
                stopped.log_only.is_some_and(|it| stopped.earlier.is_next_stored(it.state.index));
            stopped.earlier.may_be_stored = is_being_written;
            stopped.earlier.read_at = env.now + READ_AGAIN_AFTER;
        }
    }

    /// The failure says nothing of what is stored, nor of the tail, whose replay may have begun since.
    pub(in crate::replica) fn on_earlier_log_read_failed(&mut self, env: &Env, out: &mut Outbox) {
        let Some(stopped) = &mut self.stopped else { return };
        stopped.reading_for.retain(|&id| id != self.id);
        stopped.earlier.failed_reads = stopped.earlier.failed_reads.saturating_add(1);
        self.reread_if_due(env, out);
    }
}
