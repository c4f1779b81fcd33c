//! Checkpoints: how the shared log is let go of, and the only way into the engine.
//!
//! ```text
//! Idle ─► Saving ─► Syncing ─► Writing ─► Idle
//!         note where the log stands; each worker saves its changed replicas, a few every turn
//!                   wait until the log is durable as far as any of them had written
//!                              one atomic commit; then replay starts from the noted batch
//! ```
//!
//! A saved replica includes its vote, membership and whole unapplied tail. So afterwards no group,
//! however idle or stuck, needs anything older from the log.
//!
//! Every commit adopts what has been written of arriving snapshots. They also get commits of their own, which
//! save no replica and let go of no log, so a refill neither waits for live shards nor has them saved again.
//! On a slow disk such a commit would hold up a checkpoint that has begun, so they wait for that.
//!
//! The log in turn relies on the engine, which alone holds what came by snapshot. So each names how
//! far the other must reach, and a restart notices if either is missing or an old copy.

use std::time::Duration;

use flotilla_shard::{Checkpoint, RowCache, Slot};
use flotilla_types::codec::Encode;
use flotilla_types::{BatchNo, FormatVersion, Moment};
use flotilla_witness::Testimony;

use super::desk::Desks;
use super::syncs::Syncs;
use crate::catch_up::Intake;
use crate::format::put_section;
use crate::format::record::{CHECKPOINTED, LENDERS_KEY, SavedNode, TESTIMONY_KEY, encode_lenders};
use crate::supervisor::retention::Retention;
use crate::worker::mail::Mail;
use crate::{Config, Horizon, Job, Output, Worker, WorkerSet};

/// The least time between checkpoints that filled gaps or a full disk ask for.
const HURRIED_INTERVAL: Duration = Duration::from_millis(400);

/// Saving and releasing each take as long as the log takes to grow by this share of a checkpoint.
const SPREAD_OVER_ONE_IN: usize = 5;
/// Replicas for each turn, however little is logged.
const LEAST_STRIDE: usize = 32;
/// Once checkpoints have fallen behind, the log may stop growing.
const LATE_STRIDE: usize = 1024;

/// How many replicas a worker saves for a checkpoint, or releases after one, in a turn.
#[derive(Clone, Copy, Default)]
pub struct Stride {
    least: usize,
    share: f64,
}

impl Stride {
    /// `work` is how many the checkpoint has from this worker.
    pub fn of(self, work: usize) -> usize {
        self.least + (work as f64 * self.share) as usize
    }
}

pub struct Checkpointer {
    stage: Stage,
    /// Every commit goes through it.
    pub rows: RowCache,
    /// The one in force.
    pub format: FormatVersion,
    /// As the latest commit has it, which may still be under way.
    node: SavedNode,
    is_writing_snapshots: bool,
    /// The number of the last commit written, and of the last that this boot has logged.
    written: u64,
    logged: u64,
    /// Where the checkpoint under way, or else the last one, began.
    began: BatchNo,
    next_slot: Slot,
    /// Log written since `began`, and before it but still needed for replay.
    new_log_bytes: usize,
    old_log_bytes: usize,
    /// Those two lack the padding of these batches, which is known once they are synced.
    unsynced_batches: usize,
    /// By this process.
    all_log_bytes: u64,
    /// When the oldest unsaved change was noticed.
    changed_at: Option<Moment>,
    finished_at: Moment,
    /// A purge waits for the next to begin.
    is_asked: bool,
}

enum Stage {
    Idle,
    Saving { awaited: WorkerSet, saved: Vec<Checkpoint>, dropped: Vec<Slot> },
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
            format: FormatVersion::OLDEST,
            node: saved,
            is_writing_snapshots: false,
            written: saved.number,
            logged: 0,
            began: saved.replay_from,
            next_slot: saved.next_slot,
            new_log_bytes: replayed_bytes,
            old_log_bytes: 0,
            unsynced_batches: 0,
            all_log_bytes: 0,
            changed_at: None,
            finished_at: Moment(0),
            is_asked: false,
        }
    }

    pub fn new_slot(&mut self) -> Slot {
        let slot = self.next_slot;
        self.next_slot = Slot(slot.0.checked_add(1).expect("slots are never reused"));
        slot
    }

    pub fn has_used_a_slot(&self) -> bool {
        self.next_slot > Slot(0)
    }

    pub fn horizon(&self) -> Horizon {
        self.node.horizon
    }

    /// The next commit saves it.
    pub fn set_horizon(&mut self, horizon: Horizon) {
        self.node.horizon = horizon;
    }

    /// Has a checkpoint begin soon. Returns how many more will have been written once that one is.
    pub fn ask(&mut self) -> u64 {
        self.is_asked = true;
        if matches!(self.stage, Stage::Idle) { 1 } else { 2 }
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
        self.all_log_bytes += flotilla_wal::footprint(payload_bytes) as u64;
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
    pub fn stride(&self, seen_bytes: &mut u64, sharers: usize, config: &Config) -> Stride {
        let grown_bytes = self.all_log_bytes - std::mem::replace(seen_bytes, self.all_log_bytes);
        if self.replay_bytes() >= config.catch_up_yields_bytes() {
            return Stride { least: LATE_STRIDE / sharers, share: 0.0 };
        }
        let share = grown_bytes as f64 * SPREAD_OVER_ONE_IN as f64 / config.checkpoint_bytes as f64;
        Stride { least: LEAST_STRIDE / sharers, share }
    }

    /// How much log a restart would replay.
    pub fn replay_bytes(&self) -> usize {
        // One sync is under way, and all later batches share the next.
        let padding_bytes = self.unsynced_batches.min(2) * flotilla_wal::footprint(0);
        self.new_log_bytes + self.old_log_bytes + padding_bytes
    }

    /// Every batch so far is of a turn that has ended, so each worker will find all their replicas unsaved.
    pub fn begin_if_due(
        &mut self,
        now: Moment,
        config: &Config,
        demand: Demand,
        desks: &mut Desks,
        intake: &mut Intake,
        syncs: &Syncs,
    ) {
        if !matches!(self.stage, Stage::Idle) {
            return;
        }
        let has_news = self.new_log_bytes > 0 || demand.has_unsaved_lenders || self.is_asked;
        if has_news || intake.has_abandoned() || desks.iter().any(|it| it.last.has_unsaved) {
            self.changed_at.get_or_insert(now);
        }
        let Some(changed_at) = self.changed_at else { return };
        let bytes = self.new_log_bytes.max(demand.buffered_bytes);
        let is_awaited = demand.disk_low
            || self.is_asked
            || demand.has_unsaved_lenders
            || desks.iter().any(|it| it.last.awaits_checkpoint);
        let is_due = bytes >= config.checkpoint_bytes
            || changed_at + config.checkpoint_interval <= now
            || (is_awaited && self.finished_at + HURRIED_INTERVAL <= now);
        if !is_due {
            return;
        }
        desks.post_to_all(|| Mail::BeginCheckpoint);
        self.began = syncs.issued.next();
        (self.changed_at, self.is_asked) = (None, false);
        self.old_log_bytes = std::mem::take(&mut self.new_log_bytes);
        let (awaited, dropped) = (config.workers.all(), intake.take_abandoned());
        self.stage = Stage::Saving { awaited, saved: Vec::new(), dropped };
    }

    /// Takes the worker's part of the checkpoint under way, if that is whole.
    pub fn collect(&mut self, worker: &mut Worker) {
        if let Stage::Saving { awaited, saved, dropped } = &mut self.stage
            && let Some((parts, slots)) = worker.replicas.changes.take_if_saved()
        {
            awaited.remove(worker.number());
            saved.extend(parts);
            dropped.extend(slots);
        }
    }

    /// Call once the turn's batch has been issued. Snapshots and a full disk await a checkpoint's end.
    pub fn advance(
        &mut self,
        syncs: &Syncs,
        testimony: &Testimony,
        retention: &mut Retention,
        intake: &mut Intake,
        is_awaited: bool,
        out: &mut Output,
    ) {
        self.stage = match std::mem::replace(&mut self.stage, Stage::Idle) {
            Stage::Saving { awaited, saved, dropped } if awaited.is_empty() => {
                let mut records = vec![(TESTIMONY_KEY, Some(testimony.encode()))];
                records
                    .extend(retention.take_unsaved().map(|it| (LENDERS_KEY, encode_lenders(it))));
                let dropped = dropped.into_iter().map(Into::into).collect();
                let mut parts = vec![Checkpoint { records, dropped, ..Checkpoint::default() }];
                parts.extend(saved);
                Stage::Syncing { through: syncs.issued, parts }
            }
            stage => stage,
        };
        self.stage = match std::mem::replace(&mut self.stage, Stage::Idle) {
            stage if self.is_writing_snapshots => stage,
            Stage::Syncing { through, mut parts } if through <= syncs.synced => {
                parts[0].is_unhurried = !is_awaited;
                (self.node.replay_from, self.node.must_reach) = (self.began, through);
                parts[0].shards = intake.freeze();
                self.commit(parts, out);
                Stage::Writing
            }
            stage => stage,
        };
    }

    /// Call after [`advance`](Self::advance), so that a refill cannot keep a checkpoint waiting.
    pub fn write_snapshots_if_due(
        &mut self,
        now: Moment,
        intake: &mut Intake,
        is_disk_slow: bool,
        out: &mut Output,
    ) {
        out.jobs.extend(std::iter::from_fn(|| intake.arrivals.next_job(now)).map(Job::arrival));
        let is_free = match self.stage {
            Stage::Idle => true,
            Stage::Saving { .. } | Stage::Syncing { .. } => !is_disk_slow || intake.is_awaited(),
            Stage::Writing => false,
        };
        if is_free && !self.is_writing_snapshots && intake.arrivals.is_commit_due(now) {
            self.is_writing_snapshots = true;
            self.commit(vec![Checkpoint { shards: intake.freeze(), ..Checkpoint::default() }], out);
        }
    }

    fn commit(&mut self, mut parts: Vec<Checkpoint>, out: &mut Output) {
        (self.node.number, self.node.next_slot) = (self.written + 1, self.next_slot);
        parts[0].records.push((SavedNode::KEY, Some(self.node.encode())));
        parts[0].format = self.format;
        out.jobs.push(Job::checkpoint(parts, self.rows.clone()));
    }

    /// Returns false, and does nothing, if the commit that has ended was a checkpoint's.
    pub fn on_snapshots_written(&mut self) -> bool {
        if self.is_writing_snapshots {
            self.written += 1;
        }
        std::mem::take(&mut self.is_writing_snapshots)
    }

    /// Returns the batch that replay now starts from.
    pub fn on_written(&mut self, now: Moment) -> BatchNo {
        assert!(matches!(self.stage, Stage::Writing), "no checkpoint was being written");
        self.stage = Stage::Idle;
        self.written += 1;
        self.old_log_bytes = 0;
        self.finished_at = now;
        self.began
    }
}
