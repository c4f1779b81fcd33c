//! A worker's part in [checkpoints](crate::supervisor::checkpoint): saving its replicas that have changed,
//! and releasing their buffers afterwards, a few in each turn.

use std::time::Duration;

use flotilla_shard::{Checkpoint, Frozen, Slot, SlotRange, TailSegment};
use flotilla_types::{BatchNo, Moment, ShardId};

use super::{NO_EVENT, Replicas, for_each_prefetched};
use crate::format::record::Saved;
use crate::replica::Need;
use crate::replica::env::Env;
use crate::supervisor::checkpoint::Stride;

/// One list for all of a worker's replicas would be fresh memory, whose faults would fall in one turn.
const REPLICAS_PER_PART: usize = 64;
/// Unapplied entries are saved as one record, which the engine copies several times. So a replica with
/// more than this, as after a restart, first applies them, unless that keeps the checkpoint waiting long.
const LONG_TAIL_BYTES: usize = 16 << 20;
const LONG_TAIL_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Changes {
    unsaved: Vec<ShardId>,
    /// Slots go with the checkpoint that begins next, which also saves whatever replaced them.
    dropped: Vec<Slot>,
    /// Those of the checkpoint under way, until this worker has done its part.
    dropping: Option<Vec<Slot>>,
    to_save: Vec<ShardId>,
    /// How many there were at first.
    work: usize,
    /// When the first of them was put off for its long tail.
    put_off_at: Option<Moment>,
    saved: Vec<Checkpoint>,
    /// Shards whose frozen buffers are being written.
    in_flight: Vec<ShardId>,
    to_release: Vec<ShardId>,
    /// A replica has filled its gap, and waits for the next checkpoint.
    pub is_awaited: bool,
}

impl Changes {
    pub fn note(&mut self, shard: ShardId, unsaved: bool) {
        if unsaved {
            self.unsaved.push(shard);
        }
    }

    pub fn drop_slot(&mut self, slot: Slot) {
        self.dropped.push(slot);
    }

    pub fn has_unsaved(&self) -> bool {
        !self.unsaved.is_empty() || !self.dropped.is_empty()
    }

    pub fn has_work(&self) -> bool {
        !self.to_save.is_empty() || !self.to_release.is_empty()
    }

    pub fn begin_checkpoint(&mut self) {
        self.is_awaited = false;
        self.dropping = Some(std::mem::take(&mut self.dropped));
        self.to_save = std::mem::take(&mut self.unsaved);
        self.to_save.sort_unstable();
        self.to_save.dedup();
        (self.work, self.put_off_at) = (self.to_save.len(), None);
    }

    /// This worker's part of the checkpoint and the slots to drop, once, when it has saved everything.
    pub fn take_if_saved(&mut self) -> Option<(Vec<Checkpoint>, Vec<Slot>)> {
        let is_saved = !self.has_work();
        let dropped = self.dropping.take_if(|_| is_saved)?;
        Some((std::mem::take(&mut self.saved), dropped))
    }

    pub fn on_checkpoint_written(&mut self) {
        self.to_release = std::mem::take(&mut self.in_flight);
    }

    fn saved(&mut self, shard: ShardId, record: Vec<u8>, frozen: Option<Frozen>) {
        if self.saved.last().is_none_or(|part| part.records.len() == REPLICAS_PER_PART) {
            let (shards, records) =
                (Vec::with_capacity(REPLICAS_PER_PART), Vec::with_capacity(REPLICAS_PER_PART));
            self.saved.push(Checkpoint { shards, records, ..Checkpoint::default() });
        }
        let part = self.saved.last_mut().expect("there is one with room");
        part.records.push((shard.0.into(), Some(record)));
        if let Some(frozen) = frozen {
            self.in_flight.push(shard);
            part.shards.push(frozen);
        }
    }

    /// For the replica that was saved last.
    fn saved_tail(&mut self, segments: Vec<TailSegment>, spent: Option<SlotRange>) {
        let part = self.saved.last_mut().expect("a replica was saved");
        part.tails.extend(segments);
        part.dropped_tails.extend(spent);
    }
}

impl Replicas {
    /// Call before the turn writes any record. Its batch has no number yet, so a replica that was saved
    /// later could not say which of its records a replay must skip.
    pub fn continue_checkpoint(&mut self, stride: Stride, env: &Env) {
        assert!(self.out.records.is_empty(), "every record of a saved replica is in a batch");
        if !self.changes.has_work() {
            return;
        }
        let take = |list: &mut Vec<_>, most| list.split_off(list.len().saturating_sub(most));
        // Every release must come before any save.
        let most = stride.of(self.changes.work);
        let mut releases = take(&mut self.changes.to_release, most);
        let mut saves = take(&mut self.changes.to_save, most - releases.len());
        let need = |&shard: &ShardId| (shard, Need::Release);
        for_each_prefetched(self, env, &mut releases, need, |this, shard| this.release(shard, env));
        let need = |&shard: &ShardId| (shard, Need::Save);
        for_each_prefetched(self, env, &mut saves, need, |this, shard| this.save(shard, env));
    }

    fn release(&mut self, shard: ShardId, env: &Env) {
        let Some(seat) = self.seats.get_mut(shard) else {
            return self
                .departed
                .get_mut(shard)
                .into_iter()
                .for_each(|it| it.state().checkpointed());
        };
        seat.replica.state().checkpointed();
        // The leaders on other nodes go by their own memory.
        if env.ahead_id_bytes >= 2 * env.config.ahead_id_bytes {
            seat.replica.state().let_go_of_ids_ahead();
        }
        seat.recount(&mut self.out.counters);
        self.visits.extend(seat.replica.has_applied_gap().then_some((shard, NO_EVENT)));
    }

    fn save(&mut self, shard: ShardId, env: &Env) {
        let as_of = BatchNo(env.log.current.0 - 1);
        if let Some(seat) = self.seats.get_mut(shard) {
            if seat.replica.bytes_to_apply(env) > LONG_TAIL_BYTES
                && env.now < *self.changes.put_off_at.get_or_insert(env.now) + LONG_TAIL_PATIENCE
            {
                return self.changes.to_save.push(shard);
            }
            let frozen = seat.replica.state().freeze();
            let tail = seat.replica.take_tail(env, &mut self.out);
            self.changes.saved(shard, seat.replica.save(as_of), frozen);
            self.changes.saved_tail(tail, seat.replica.take_spent_tail());
            seat.recount(&mut self.out.counters);
            seat.unsaved = false;
        } else if let Some(replica) = self.departed.get_mut(shard) {
            let frozen = replica.state().freeze();
            self.changes.saved(shard, replica.save(as_of), frozen);
            self.changes.saved_tail(Vec::new(), replica.take_spent_tail());
        } else if let Some(tombstone) = self.tombstones.get(&shard) {
            self.changes.saved(shard, Saved::encode(tombstone.serial, as_of, None), None);
        }
    }
}
