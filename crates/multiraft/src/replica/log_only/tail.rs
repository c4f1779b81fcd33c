//! What a log-only replica does with its entries, having no state to apply them to.
//!
//! Each checkpoint moves the committed ones from memory into the engine, after which they count as
//! applied. So memory stays flat however long the refill takes, and nothing is written twice.
//!
//! They may be the only copy within reach. Then this replica wins the election, passes them on,
//! from the WAL or else from the engine, and hands over.

use std::sync::Arc;

use flotilla_shard::{Slot, SlotRange, TailSegment, View};

use crate::format::log_only::{LogOnly, encode_segment};
use crate::format::run::{EntryKind, Run};
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::ReplicaId;
use crate::raft_types::numbers::LogIndex;
use crate::replica::Replica;
use crate::replica::env::Env;
use crate::replica::outbox::Outbox;
use crate::replica::repair::stopped::Stopped;
use crate::storage::stored_log::{PART_BYTES, Source, StoredLog};
use crate::{Job, StopReason};

const MOST_READ_BYTES: usize = 4 << 20;

impl Replica {
    /// Call just before [`Self::save`], and put the segments in the same checkpoint.
    #[inline]
    pub fn take_tail(&mut self, env: &Env, out: &mut Outbox) -> Vec<TailSegment> {
        let applied = self.consensus.entries().applied();
        let Some(stopped) = self.stopped.as_mut().filter(|it| it.stores_entries()) else {
            return Vec::new();
        };
        let (log_only, through) = (stopped.log_only.expect("it stores entries"), stopped.obeyed);
        if stopped.reason == StopReason::Replaying {
            // Each segment costs the replay a read, so it would never gain on a trickle of small
            // ones. All that a node keeps back comes to a checkpoint's worth at most.
            let share = env.config.tail_share_bytes(out.counters.log_only);
            let is_small = self.consensus.entries().unapplied_bytes() < share;
            if stopped.replay.is_near(log_only.state.index, applied, through) || is_small {
                return Vec::new();
            }
        }
        let replica = SlotRange { slot: log_only.tail, tokens: self.state.tokens() };
        let can_apply = stopped.takes_gap();
        let mut segments = stopped.earlier.take_segments(replica, log_only.state, can_apply);
        while self.consensus.entries().applied() < through {
            let previous = self.consensus.entries().applied_id();
            let rest = self.consensus.entries().range(previous.index.next()..through.next());
            let (mut count, mut bytes) = (0, 0);
            for entry in rest.iter() {
                if entry.kind == EntryKind::Membership {
                    stopped.note_applied(entry.data, self.id);
                }
                (count, bytes) = (count + 1, bytes + entry.data.len() + 8);
                if bytes >= env.config.chunk_bytes() {
                    break;
                }
            }
            let bytes = encode_segment(previous.term, rest.split_at(count).0);
            segments.push(TailSegment { replica, first_index: previous.index.next().0, bytes });
            (0..count).for_each(|_| self.consensus.mark_next_applied());
        }
        self.evict(env, out);
        segments
    }

    /// Call with [`Self::save`]. The tail must go in the checkpoint that saves the replica as complete.
    #[inline]
    pub fn take_spent_tail(&mut self) -> Option<SlotRange> {
        (self.log_only().is_none() && std::mem::take(&mut self.has_spent_tail))
            .then(|| self.slot_range())
    }

    /// Whether it is log-only, and can send nothing up to `index`, its base. One that skipped nothing
    /// may still have earlier entries in its WAL.
    pub(in crate::replica) fn log_begins_after(&self, index: LogIndex) -> bool {
        let entries = self.consensus.entries();
        self.log_only().is_some_and(|it| it.base.index == index)
            && index < entries.first_cached()
            && entries.locate(index).is_none()
    }

    /// For a follower that needs what this leader has neither cached nor in its WAL. Each append
    /// is sent when the one before has been acknowledged.
    pub(in crate::replica) fn send_tail(
        &mut self,
        to: ReplicaId,
        base: EntryId,
        env: &Env,
        out: &mut Outbox,
    ) {
        let follower = self.consensus.follower(to);
        if follower.next <= base.index {
            return self.withhold_snapshot(to);
        }
        // An absent follower stays paused, and each of its answers would bring another append.
        if !follower.paused
            && follower.commit > follower.matched
            && let Some(held) = self.consensus.entries().id_at(follower.commit)
        {
            // Its acknowledgement was lost, and the tail may have nothing after that.
            self.group().send_append(to, held, Run::default(), env, out);
        }
        self.consensus.pause(to);
        self.read_tail(to, base.index.max(follower.matched).max(follower.commit), env, out);
    }

    pub(in crate::replica) fn read_tail(
        &mut self,
        to: ReplicaId,
        after: LogIndex,
        env: &Env,
        out: &mut Outbox,
    ) {
        let Some(Stopped { reading_for, replay, log_only: Some(log_only), .. }) =
            self.stopped.as_deref_mut()
        else {
            return;
        };
        if !reading_for.contains(&to) {
            // Each read of a tail costs a block of every run, and a light load makes tiny segments. So
            // a follower is sent a chunk's worth at once, and a replay takes more still.
            let leads = self.consensus.leader() == Some(self.id);
            let mut wanted_bytes = if leads { env.config.chunk_bytes() } else { 0 };
            if to == self.id {
                let mut share = env.replay_share_bytes;
                // With no other leader, its shard's writes may be waiting for this replay.
                if self.consensus.leader().is_none_or(|leader| leader == self.id) {
                    let lent_bytes = env.spare_bytes.min(4 * env.config.checkpoint_bytes);
                    share = share.max(lent_bytes / env.config.tail_sharers(out.counters.log_only));
                }
                wanted_bytes = share.min(MOST_READ_BYTES);
                replay.read_bytes = wanted_bytes;
            }
            reading_for.push(to);
            let replica = SlotRange { slot: log_only.tail, tokens: self.state.tokens() };
            out.notes.jobs.push(Job::tail(
                self.shard,
                to,
                replica,
                after,
                wanted_bytes,
                env.view.clone(),
            ));
        }
    }

    /// The first entries beyond `after` that its tail or its memory holds.
    pub fn stored_log(&self, after: LogIndex, view: &Arc<dyn View>) -> StoredLog {
        let tail = |log_only: LogOnly| {
            Source::Tail(
                SlotRange { slot: log_only.tail, tokens: self.state.tokens() },
                view.clone(),
            )
        };
        for unproven in self.stopped.iter().flat_map(|it| &it.unproven) {
            let after = after.max(unproven.stored_after);
            let source = match after.distance_from(unproven.after) {
                None => self.log_only().map(tail),
                Some(skipped) => {
                    let rest = unproven.entries.as_slice().split_at(skipped as usize).1;
                    (rest.len() > 0).then(|| Source::Memory(rest.first_chunk(PART_BYTES)))
                }
            };
            if let Some(source) = source {
                return StoredLog { after, source, is_unproven: true };
            }
        }
        let entries = self.consensus.entries();
        if let Some(log_only) = self.log_only()
            && let after = after.max(log_only.base.index)
            && after < entries.applied()
        {
            return StoredLog { after, source: tail(log_only), is_unproven: false };
        }
        let after = after.clamp(LogIndex(entries.first_cached().0 - 1), entries.last());
        let mut bytes = 0;
        let part = entries.from(after.next()).iter().take_while(|entry| {
            let had_room = bytes < PART_BYTES;
            bytes += entry.data.len() + 16;
            had_room
        });
        StoredLog { after, source: Source::Memory(part.collect()), is_unproven: false }
    }

    /// Those of its state, and of its tail if that lies apart.
    pub fn slots(&self) -> impl Iterator<Item = Slot> + use<> {
        let state = self.state.slot();
        [state].into_iter().chain(self.log_only().map(|it| it.tail).filter(|&tail| tail != state))
    }

    /// It finds nothing while a checkpoint is still writing it. A follower's next ping brings another try.
    pub(in crate::replica) fn on_tail_read(
        &mut self,
        to: ReplicaId,
        found: Option<(EntryId, Run)>,
        env: &Env,
        out: &mut Outbox,
    ) {
        let Some(stopped) = &mut self.stopped else { return };
        stopped.reading_for.retain(|&id| id != to);
        if to == self.id && stopped.reason == StopReason::Behind {
            return self.on_earlier_log_read(found, env);
        }
        if to == self.id {
            // A read error may pass. If this one has not, the replay will meet it again.
            stopped.is_tail_damaged &= stopped.reason != StopReason::Damaged;
            return stopped.replay.on_read(found, env.now);
        }
        // They are committed, so they are in this replica's log in any term.
        let Some((previous, entries)) = found else { return };
        if self.role.leads() {
            self.forget_beyond_log(to);
            self.group().send_append(to, previous, entries, env, out);
        } else {
            // Only a borrower takes them.
            self.tell_lent(to, previous, entries, out);
        }
    }

    pub(in crate::replica) fn on_tail_read_failed(
        &mut self,
        to: ReplicaId,
        env: &Env,
        out: &mut Outbox,
    ) {
        self.on_tail_read(to, None, env, out);
        // What lies before the base is no part of the tail.
        let is_tail = to != self.id || self.stop_reason() != Some(StopReason::Behind);
        self.stopped.iter_mut().for_each(|stopped| stopped.is_tail_damaged |= is_tail);
        // It keeps trying, but the follower may never get past this entry.
        let is_follower = to != self.id && self.membership.get(to).is_some();
        if is_follower && self.role.leads() && self.stopped.is_some() {
            self.withhold_snapshot(to);
        }
    }

    /// One bad block can fail every later read of a tail, so no snapshot would ever be replayed. The
    /// tail begins again in the slot of the last snapshot. Call only for a leader that has the state.
    pub(in crate::replica) fn abandon_damaged_tail(&mut self, out: &mut Outbox) {
        let (base, tail) = (self.consensus.entries().applied_id(), self.state.slot());
        if let Some(Stopped {
            reason: StopReason::Damaged,
            log_only: Some(log_only),
            is_tail_damaged: is_tail_damaged @ true,
            earlier,
            unproven,
            ..
        }) = self.stopped.as_deref_mut()
            && log_only.tail != tail
        {
            out.to_save.spent_slots.push(log_only.tail);
            out.to_save.has_replayed = true;
            (log_only.base, log_only.tail, *is_tail_damaged) = (base, tail, false);
            earlier.forget_stored();
            unproven.iter_mut().for_each(|it| it.stored_after = it.after);
        }
    }
}
