//! A node's log thread and job threads: both finish late, and either may meet a failing disk.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use flotilla_disk::SimDisk;
use flotilla_multiraft::{Job, JobError, JobKind, Release, describe_batch};
use flotilla_types::{BatchNo, NodeId};
use flotilla_wal::{Allowance, ReadError, Wal};
use flotilla_witness::StampFiles;

use crate::check::Pledges;
use crate::coverage::Rare;
use crate::dice::{Dice, us};
use crate::driver::ProcessEvent;
use crate::faults::Trap;
use crate::machine::Ending;
use crate::sim::Sim;
use crate::trace::{Detail, trace};

/// Two pages, and the segments' own share of them.
const RESTART_BYTES: u64 = 10 << 10;

pub(crate) struct LogWriter {
    wal: Wal,
    stamps: StampFiles,
    /// Batches that wait for the next sync, each with what the host will rely on once it is durable.
    queue: VecDeque<(Vec<Bytes>, Pledges)>,
    /// For the sync that is under way.
    syncing: Option<Pledges>,
    release: Option<Release>,
    pub syncs: u64,
}

impl LogWriter {
    pub fn new(wal: Wal, stamps: StampFiles) -> LogWriter {
        LogWriter { wal, stamps, queue: VecDeque::new(), syncing: None, release: None, syncs: 0 }
    }

    pub fn release(&mut self, release: Release) {
        self.release = Some(release);
    }

    /// Leaves the sync that is under way, if any, done up to a random operation.
    pub fn interrupt(&mut self, disk: &SimDisk, ending: Ending, dice: &mut Dice) {
        if self.is_syncing() {
            match ending {
                Ending::Exit => disk.fail_after(dice.within(0..=2)),
                Ending::PowerLoss => disk.cut_power_after(dice.within(0..=2)),
            }
            let _either_way = self.wal.sync();
        }
    }

    pub fn is_syncing(&self) -> bool {
        self.syncing.is_some()
    }
}

impl Sim {
    pub(crate) fn append(&mut self, node: NodeId, no: BatchNo, parts: Vec<Bytes>) {
        if self.trace.detail == Detail::Everything {
            let records =
                describe_batch(&parts.concat().into()).expect("the host reads its own batches");
            trace!(self, Everything, "n{node} batch {no}: {}", records.join("; "));
        }
        self.trace.absorb((no, &parts));
        let machine = &mut self.machines[node];
        assert_eq!(no, machine.data.last_handed_out.next(), "batches are numbered without gaps");
        machine.data.last_handed_out = no;
        let process = machine.running();
        process.log.queue.push_back((parts, Pledges::of(&process.host, no, &self.map)));
    }

    pub(crate) fn start_sync(&mut self, node: NodeId) {
        let longest = self.machines[node].slow_disk.unwrap_or(self.shape.sync_time);
        let process = self.machines[node].running();
        let (log, through) = (&mut process.log, process.host.writable_through());
        let writable = log.queue.partition_point(|(_, pledges)| pledges.batch <= through);
        if log.syncing.is_some() || writable == 0 {
            return;
        }
        for (parts, pledges) in log.queue.drain(..writable) {
            log.wal.append(pledges.batch, &parts);
            log.syncing = Some(pledges);
        }
        let delay = self.dice.span(longest / 4, longest);
        self.plan(node, delay, ProcessEvent::Sync);
    }

    pub(crate) fn sync(&mut self, node: NodeId) {
        self.limit_space(node);
        let machine = &mut self.machines[node];
        if let Some(Release { lifts_cap, .. }) = machine.running().log.release {
            machine.data.is_cap_lifted = lifts_cap;
            machine.data.starts_since_checkpoint = 0;
        }
        let log = &mut machine.running().log;
        let pledges = log.syncing.take().expect("a sync is under way");
        let oldest = log.wal.reader().oldest();
        if let Some(Release { needed, wanted, lifts_cap }) = log.release.take() {
            log.wal.lift_cap(lifts_cap);
            log.wal.release(needed, wanted);
        }
        let outcome = log.wal.sync();
        log.syncs += 1;
        self.coverage.hit_if(log.wal.reader().oldest() > oldest, Rare::LogRecycled);
        let batch = match outcome {
            Ok(batch) => batch,
            Err(_) if machine.disk_has_failed() => return self.spring_trap(node),
            Err(error) => {
                assert!(
                    self.is_out_of_space(node, &error.0),
                    "node {node} cannot write to a healthy disk: {error}"
                );
                return self.run_out_of_space(node);
            }
        };
        let (used, cap) = (machine.data.disk.used_bytes(), self.shape.log.cap_bytes);
        // Every start writes the tail again and seals it, even if it dies before any checkpoint.
        let restarts = machine.data.starts_since_checkpoint.saturating_sub(1);
        assert!(
            used <= cap + restarts * RESTART_BYTES || machine.data.is_cap_lifted,
            "node {node}'s log takes {used} bytes, over its cap of {cap}"
        );
        machine.running().log.stamps.record(batch).expect("no trap is set here");
        machine.data.pledges = pledges;
        self.note_synced(node, batch);
        if self.machines[node].disk_has_failed() {
            // In the log's housekeeping, after the batch was safe.
            return self.spring_trap(node);
        }
        trace!(self, Everything, "n{node} synced {batch}");
        self.plan(node, us(30), ProcessEvent::Synced(batch));
        self.start_sync(node);
    }

    pub(crate) fn start_job(&mut self, node: NodeId, job: Job) {
        let slow_read = self.slow_read_time(node);
        let machine = &mut self.machines[node];
        let is_checkpoint = job.kind() == JobKind::Checkpoint;
        self.coverage.hit_if(job.kind() == JobKind::Fetch, Rare::ColdApply);
        machine.running().checkpointing |= is_checkpoint;
        let (shortest, longest) = match self.shape.checkpoint_time {
            longest if is_checkpoint => (longest / 4, longest),
            _ => slow_read.map_or((us(10), self.shape.job_time), |it| (it / 4, it)),
        };
        let delay = self.dice.span(shortest, machine.slow_disk.unwrap_or(longest));
        let delay = self.slow_checkpoint_time(node).filter(|_| is_checkpoint).unwrap_or(delay);
        let wait = self.take_thread(node, job.kind(), delay);
        self.plan(node, wait + delay, ProcessEvent::Job(job));
    }

    /// Books a thread for `time`, and returns how long the job must wait for it.
    fn take_thread(&mut self, node: NodeId, kind: JobKind, time: Duration) -> Duration {
        let Some(limit) = self.shape.job_threads else { return Duration::ZERO };
        let now = self.now();
        let threads = &mut self.machines[node].running().job_threads;
        if threads.iter().filter(|it| it.0 == kind).count() < limit {
            threads.push((kind, now));
        }
        let of_its_kind = threads.iter_mut().filter(|it| it.0 == kind).map(|it| &mut it.1);
        let free_at = of_its_kind.min().expect("there is a thread");
        let begins = now.max(*free_at);
        *free_at = begins + time;
        begins - now
    }

    pub(crate) fn run_job(&mut self, node: NodeId, job: Job) {
        trace!(self, Everything, "n{node} runs a {:?} job", job.kind());
        if job.kind() == JobKind::Checkpoint && self.free_bytes(node) == 0 {
            return self.run_out_of_space(node);
        }
        self.limit_space(node);
        let machine = &mut self.machines[node];
        let (is_checkpoint, mut cut_power_after) = (job.kind() == JobKind::Checkpoint, false);
        if is_checkpoint {
            match &mut machine.trap {
                Some(Trap::CheckpointPowerCut { steps: 0, .. }) => return self.spring_trap(node),
                Some(Trap::CheckpointPowerCut { steps: 1, .. }) => cut_power_after = true,
                Some(Trap::CheckpointPowerCut { steps, .. }) => *steps -= 2,
                _ => {}
            }
            machine.data.checkpoints += 1;
            machine.running().checkpointing = cut_power_after;
        }
        let process = machine.running();
        match job.run(&process.engine, &process.log.wal.reader()) {
            _ if machine.disk_has_failed() => {
                self.coverage.hit(Rare::CrashDuringCommit);
                self.spring_trap(node);
            }
            Ok(_) if cut_power_after => self.spring_trap(node),
            Ok(done) => {
                if let Some(failure) = &done.failure {
                    assert!(
                        self.spoiled_nodes().contains(&node),
                        "an undamaged engine: {failure:?}"
                    );
                    self.note_failed_read(node, failure);
                }
                let delay = self.dice.span(us(10), self.shape.job_time);
                self.plan(node, delay, ProcessEvent::Done(done));
                if is_checkpoint {
                    self.on_committed(node);
                }
            }
            Err(JobError::Log(ReadError::Damaged(damage))) => {
                self.coverage.hit(Rare::DamageFound);
                self.begin_new_life(node, damage);
            }
            Err(error) => panic!("a job failed on node {node}'s healthy disk: {error}"),
        }
    }

    pub fn checkpoints(&self, node: NodeId) -> u64 {
        self.machines[node].data.checkpoints
    }

    /// Until the node restarts, its log has room only for what it needs itself.
    pub fn cramp_log(&mut self, node: NodeId) {
        let allowance = Allowance { leave_free_bytes: u64::MAX, ..Allowance::default() };
        self.machines[node].running().log.wal.set_allowance(allowance);
    }

    /// The oldest batch that a running node's log still holds.
    pub fn oldest_batch(&self, node: NodeId) -> Option<BatchNo> {
        Some(self.machines[node].process.as_ref()?.log.wal.reader().oldest())
    }
}
