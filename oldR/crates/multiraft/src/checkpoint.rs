//! Checkpoints: how the shared log is let go of, and the only way into the engine.
//!
//! ```text
//! Idle ─► Saving ─► Syncing ─► Writing ─► Idle
//!         note where the log stands; save each changed replica, a few every turn
//!                   wait until the log is durable as far as any of them had written
//!                              one atomic commit; then replay starts from the noted batch
//! ```
//!
//! A saved replica includes its vote, membership and whole unapplied tail. So afterwards no group,
//! however idle or stuck, needs anything older from the log.
//!
//! Snapshots that are arriving go in commits of their own, at any stage but Writing. Those save no
//! replica and let go of no log, so a refill neither waits for live shards nor has them saved again.
//!
//! The log in turn relies on the engine, which alone holds what came by snapshot. So each names how
//! far the other must reach, and a restart notices if either is missing or an old copy.

use std::time::Duration;

use flotilla_shard::{Checkpoint, Frozen, RowCache, Slot, SlotRange, TailSegment};
use flotilla_types::codec::Encode;
use flotilla_types::{BatchNo, Moment, ShardId};
use flotilla_witness::Testimony;

use crate::catch_up::Intake;
use crate::format::put_section;
use crate::format::record::{CHECKPOINTED, LENDERS_KEY, SavedNode, TESTIMONY_KEY, encode_lenders};
use crate::lane::Lane;
use crate::retention::Retention;
use crate::syncs::Syncs;
use crate::{Config, Job, Output};

/// The least time between commits that finished snapshots, filled gaps or a full disk ask for.
const HURRIED_INTERVAL: Duration = Duration::from_millis(400);

/// Saving and releasing each take as long as the log takes to grow by this share of a checkpoint.
const SPREAD_OVER_ONE_IN: usize = 5;
/// Replicas for each lane and turn, however little is logged.
const LEAST_STRIDE: usize = 2;
/// Once checkpoints have fallen behind, the log may stop growing.
const LATE_STRIDE: usize = 64;
/// One list for a whole lane would be fresh memory, and all lanes' faults would fall in one turn.
const REPLICAS_PER_PART: usize = 64;

/// One lane's part in checkpoints.
#[derive(Default)]
pub struct LaneChanges {
    unsaved: Vec<ShardId>,
    /// Slots go with the checkpoint that begins next, which also saves whatever replaced them.
    dropped: Vec<Slot>,
    to_save: Vec<ShardId>,
    saved: Vec<Checkpoint>,
    /// Shards whose frozen buffers are being written.
    in_flight: Vec<ShardId>,
    to_release: Vec<ShardId>,
    /// A replica has filled its gap, and waits for the next checkpoint.
    pub is_awaited: bool,
}

impl LaneChanges {
    pub fn note(&mut self, shard: ShardId, unsaved: bool) {
        if unsaved {
            self.unsaved.push(shard);
        }
    }

    pub fn drop_slot(&mut self, slot: Slot) {
        self.dropped.push(slot);
    }

    pub fn has_work(&self) -> bool {
        !self.to_save.is_empty() || !self.to_release.is_empty()
    }

    /// Every release must come before any save.
    pub fn take_to_save(&mut self, most: usize) -> Vec<ShardId> {
        self.to_save.split_off(self.to_save.len().saturating_sub(most))
    }

    pub fn take_to_release(&mut self, most: usize) -> Vec<ShardId> {
        self.to_release.split_off(self.to_release.len().saturating_sub(most))
    }

    pub fn saved(&mut self, shard: ShardId, record: Vec<u8>, frozen: Option<Frozen>) {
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
    pub fn saved_tail(&mut self, segments: Vec<TailSegment>, spent: Option<SlotRange>) {
        let part = self.saved.last_mut().expect("a replica was saved");
        part.tails.extend(segments);
        part.dropped_tails.extend(spent);
    }
}

pub struct Checkpointer {
    stage: Stage,
    /// Every commit goes through it.
    pub rows: RowCache,
    /// As the latest commit has it, which may still be under way.
    node: SavedNode,
    is_writing_snapshots: bool,
    snapshots_written_at: Moment,
    /// The number of the last commit written, and of the last that this boot has logged.
    written: u64,
    logged: u64,
    /// Where the checkpoint under way, or else the last one, began.
    began: BatchNo,
    next_slot: Slot,
    /// Log written since `began`, and before it but still needed for replay.
    new_log_bytes: usize,
    old_log_bytes: usize,
    last_batch_bytes: usize,
    /// Those two lack the padding of these batches, which is known once they are synced.
    unsynced_batches: usize,
    /// The most replicas that a lane has had to save for the latest checkpoint.
    lane_work: usize,
    /// When the oldest unsaved change was noticed.
    changed_at: Option<Moment>,
    finished_at: Moment,
}

enum Stage {
    Idle,
    Saving { dropped: Vec<Slot> },
    Syncing { through: BatchNo, parts: Vec<Checkpoint> },
    Writing,
}

/// What decides whether to begin.
pub struct Demand {
    pub buffered_bytes: usize,
    pub disk_low: bool,
    pub has_unsaved_lenders: bool,
}

impl Checkpointer {
    pub fn new(saved: SavedNode, replayed_bytes: usize, rows: RowCache) -> Checkpointer {
        Checkpointer {
            stage: Stage::Idle,
            rows,
            node: saved,
            is_writing_snapshots: false,
            snapshots_written_at: Moment(0),
            written: saved.number,
            logged: 0,
            began: saved.replay_from,
            next_slot: saved.next_slot,
            new_log_bytes: replayed_bytes,
            old_log_bytes: 0,
            last_batch_bytes: 0,
            unsynced_batches: 0,
            lane_work: 0,
            changed_at: None,
            finished_at: Moment(0),
        }
    }

    pub fn new_slot(&mut self) -> Slot {
        let slot = self.next_slot;
        self.next_slot = Slot(slot.0.checked_add(1).expect("slots are never reused"));
        slot
    }

    pub fn began(&self) -> BatchNo {
        self.began
    }

    /// The batch that must be durable before the checkpoint under way can be written.
    pub fn awaited_batch(&self) -> Option<BatchNo> {
        match self.stage {
            Stage::Syncing { through, .. } => Some(through),
            Stage::Idle | Stage::Saving { .. } | Stage::Writing => None,
        }
    }

    /// Call with every batch, since any may hold a record that relies on the last checkpoint.
    pub fn log_if_written(&mut self, batch: &mut Vec<u8>) {
        if std::mem::replace(&mut self.logged, self.written) < self.written {
            let mut number = Vec::new();
            number.varint(self.written);
            put_section(batch, CHECKPOINTED, &number);
        }
    }

    pub fn on_batch(&mut self, payload_bytes: usize) {
        self.last_batch_bytes = flotilla_wal::footprint(payload_bytes) as usize;
        self.new_log_bytes += payload_bytes;
        self.unsynced_batches += 1;
    }

    /// Each sync takes whole pages, and on a slow disk hundreds of batches share one.
    pub fn on_synced(&mut self, through: BatchNo, batches: usize, payload_bytes: usize) {
        if batches > 0 {
            self.unsynced_batches -= batches;
            let is_old = through < self.began;
            *(if is_old { &mut self.old_log_bytes } else { &mut self.new_log_bytes }) +=
                flotilla_wal::shared_footprint(batches, payload_bytes) - payload_bytes;
        }
    }

    /// Keeps pace with the log, so that a checkpoint adds a small and even share to each turn.
    pub fn stride(&self, config: &Config) -> usize {
        if self.replay_bytes() >= config.catch_up_yields_bytes() {
            return LATE_STRIDE;
        }
        let share = self.last_batch_bytes * SPREAD_OVER_ONE_IN;
        LEAST_STRIDE + self.lane_work * share / config.checkpoint_bytes
    }

    /// How much log a restart would replay.
    pub fn replay_bytes(&self) -> usize {
        // One sync is under way, and all later batches share the next.
        let padding_bytes = self.unsynced_batches.min(2) * flotilla_wal::footprint(0);
        self.new_log_bytes + self.old_log_bytes + padding_bytes
    }

    /// Call between turns, when replicas have recorded everything that they have done.
    pub fn begin_if_due(
        &mut self,
        now: Moment,
        config: &Config,
        demand: Demand,
        lanes: &mut [Lane],
        intake: &mut Intake,
        syncs: &Syncs,
    ) {
        let has_changes =
            |lane: &Lane| !lane.changes.unsaved.is_empty() || !lane.changes.dropped.is_empty();
        if !matches!(self.stage, Stage::Idle) {
            return;
        }
        let has_news = self.new_log_bytes > 0 || demand.has_unsaved_lenders;
        if has_news || intake.has_abandoned() || lanes.iter().any(has_changes) {
            self.changed_at.get_or_insert(now);
        }
        let Some(changed_at) = self.changed_at else { return };
        let bytes = self.new_log_bytes.max(demand.buffered_bytes);
        let is_awaited = demand.disk_low
            || demand.has_unsaved_lenders
            || lanes.iter().any(|lane| lane.changes.is_awaited);
        let is_due = bytes >= config.checkpoint_bytes
            || changed_at + config.checkpoint_interval <= now
            || (is_awaited && self.finished_at + HURRIED_INTERVAL <= now);
        if !is_due {
            return;
        }
        let mut dropped = intake.take_abandoned();
        self.lane_work = 0;
        for LaneChanges { unsaved, to_save, dropped: more, is_awaited, .. } in
            lanes.iter_mut().map(|it| &mut it.changes)
        {
            *is_awaited = false;
            dropped.append(more);
            *to_save = std::mem::take(unsaved);
            to_save.sort_unstable();
            to_save.dedup();
            self.lane_work = self.lane_work.max(to_save.len());
        }
        self.began = syncs.issued.next();
        self.changed_at = None;
        self.old_log_bytes = std::mem::take(&mut self.new_log_bytes);
        self.stage = Stage::Saving { dropped };
    }

    /// Call once the turn's batch has been issued. Snapshots and a full disk await a checkpoint's end.
    pub fn advance(
        &mut self,
        lanes: &mut [Lane],
        syncs: &Syncs,
        testimony: &Testimony,
        retention: &mut Retention,
        is_awaited: bool,
        out: &mut Output,
    ) {
        self.stage = match std::mem::replace(&mut self.stage, Stage::Idle) {
            Stage::Saving { dropped } if !lanes.iter().any(|lane| lane.changes.has_work()) => {
                let mut records = vec![(TESTIMONY_KEY, Some(testimony.encode()))];
                records
                    .extend(retention.take_unsaved().map(|it| (LENDERS_KEY, encode_lenders(it))));
                let dropped = dropped.into_iter().map(Into::into).collect();
                let mut parts = vec![Checkpoint { records, dropped, ..Checkpoint::default() }];
                parts.extend(
                    lanes.iter_mut().flat_map(|lane| std::mem::take(&mut lane.changes.saved)),
                );
                Stage::Syncing { through: syncs.issued, parts }
            }
            stage => stage,
        };
        self.stage = match std::mem::replace(&mut self.stage, Stage::Idle) {
            stage if self.is_writing_snapshots => stage,
            Stage::Syncing { through, mut parts } if through <= syncs.synced => {
                parts[0].is_unhurried = !is_awaited;
                (self.node.replay_from, self.node.must_reach) = (self.began, through);
                self.commit(parts, out);
                Stage::Writing
            }
            stage => stage,
        };
    }

    /// Call after [`advance`](Self::advance), so that a refill cannot keep a checkpoint waiting.
    pub fn write_snapshots_if_due(&mut self, now: Moment, intake: &mut Intake, out: &mut Output) {
        let is_free = !self.is_writing_snapshots && !matches!(self.stage, Stage::Writing);
        let is_hurried =
            intake.has_finished_snapshots() && self.snapshots_written_at + HURRIED_INTERVAL <= now;
        if is_free && (is_hurried || intake.is_half_full()) {
            self.is_writing_snapshots = true;
            self.commit(vec![Checkpoint { shards: intake.freeze(), ..Checkpoint::default() }], out);
        }
    }

    fn commit(&mut self, mut parts: Vec<Checkpoint>, out: &mut Output) {
        (self.node.number, self.node.next_slot) = (self.written + 1, self.next_slot);
        parts[0].records.push((SavedNode::KEY, Some(self.node.encode())));
        out.jobs.push(Job::checkpoint(parts, self.rows.clone()));
    }

    /// Returns false, and does nothing, if the commit that has ended was a checkpoint's.
    pub fn on_snapshots_written(&mut self, now: Moment) -> bool {
        if self.is_writing_snapshots {
            self.written += 1;
            self.snapshots_written_at = now;
        }
        std::mem::take(&mut self.is_writing_snapshots)
    }

    /// Returns the batch that replay now starts from.
    pub fn on_written(&mut self, now: Moment, lanes: &mut [Lane]) -> BatchNo {
        assert!(matches!(self.stage, Stage::Writing), "no checkpoint was being written");
        for lane in lanes {
            lane.changes.to_release = std::mem::take(&mut lane.changes.in_flight);
        }
        self.stage = Stage::Idle;
        self.written += 1;
        self.old_log_bytes = 0;
        self.finished_at = now;
        self.began
    }
}
