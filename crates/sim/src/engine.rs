//! The real engine on a simulated disk, with parts so small that it is always compacting.
//!
//! Its disk is apart from the WAL's, so that traps and caps count one or the other. Each step of a
//! background job is an event.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use flotilla_disk::{Disk, SimDisk};
use flotilla_engine::{Access, Job};
use flotilla_shard::{
    Checkpoint, Damage, Direction, Engine, EngineError, Entries, RunsEngine, RunsOptions, Segments,
    Slot, View, Visitor, is_partition_key,
};
use flotilla_types::{Moment, NodeId};
use smallvec::SmallVec;

use crate::coverage::Rare;
use crate::dice::{Dice, Seed, ms, secs, us};
use crate::disks::snapshot;
use crate::driver::ProcessEvent;
use crate::shape::Shape;
use crate::sim::Sim;

pub(crate) const DIRECTORY: &str = "state";
const MOST_JOBS: usize = 2;

/// The slots whose marks, items and records cannot be read, though their blocks are whole.
type Spoiled = Arc<Mutex<BTreeMap<Slot, EngineError>>>;

/// What an engine has stored.
pub(crate) struct State {
    pub disk: Arc<SimDisk>,
    spoiled: Spoiled,
    /// Its files have been damaged, and any read may fail.
    pub is_damaged: bool,
    /// How often all its excerpts have been withdrawn.
    withdrawals: Arc<AtomicU64>,
}

impl State {
    pub fn empty(seed: u64) -> State {
        State {
            disk: Arc::new(SimDisk::new(seed)),
            spoiled: Arc::default(),
            is_damaged: false,
            withdrawals: Arc::default(),
        }
    }

    pub fn clear(&mut self) {
        *self = State::empty(self.disk.salt());
    }

    /// What a snapshot of the volume would hold.
    pub fn copy(&self) -> State {
        let spoiled = Arc::new(Mutex::new(self.spoiled.lock().unwrap().clone()));
        State { disk: snapshot(&self.disk), spoiled, withdrawals: Arc::default(), ..*self }
    }

    pub fn spoil(&self, slot: Slot, error: EngineError) {
        self.spoiled.lock().unwrap().insert(slot, error);
    }

    pub fn is_spoiled(&self) -> bool {
        self.is_damaged || !self.spoiled.lock().unwrap().is_empty()
    }

    /// With other sizes each time.
    pub fn open(&self, shape: &Shape) -> Result<SimEngine, EngineError> {
        let salt = self.disk.salt();
        let mut dice = Dice::new(Seed(salt));
        let mut options = RunsOptions { threads: 0, ..RunsOptions::new(dice.pick(&[0, 1 << 20])) };
        let store = &mut options.store;
        // Or large values would make thousands of partitions.
        let unit = (shape.largest_value_bytes as u64 / 4).max(1 << 10);
        (store.segment_bytes, store.file_bytes) = (dice.pick(&[1, 16]) * unit as usize, 256 * unit);
        store.partition_bytes = dice.pick(&[16, 256]) * unit..=1 << 30;
        store.survey_interval = dice.pick(&[secs(2), secs(15)]);
        for family in &mut store.families {
            (family.block_bytes, family.fan_in) = (dice.pick(&[128, 2048]), dice.pick(&[2, 4, 8]));
        }
        // Chunks of a few records. Where secrets are searched for, compression must not hide them.
        for sealing in store.families.iter_mut().flat_map(|it| &mut it.sealing) {
            sealing.chunk_bytes = [16, 64, 256][salt as usize % 3] * unit as usize / 1024;
            sealing.compressed = shape.erase_within.is_none();
        }
        Ok(SimEngine {
            real: RunsEngine::open(self.disk.clone(), DIRECTORY, options)?,
            spoiled: self.spoiled.clone(),
            withdrawals: self.withdrawals.clone(),
            has_filters: shape.filters,
            // Those would hide a node that forgets to purge.
            purge_chance: if shape.erase_within.is_some() {
                0.0
            } else {
                dice.pick(&[0.0, 0.1, 1.0])
            },
            jobs: 0,
            dice,
        })
    }
}

pub(crate) struct SimEngine {
    real: RunsEngine,
    spoiled: Spoiled,
    withdrawals: Arc<AtomicU64>,
    has_filters: bool,
    /// At each checkpoint. A purge collects all garbage, as early as any engine may.
    purge_chance: f64,
    /// Under way.
    jobs: usize,
    dice: Dice,
}

impl SimEngine {
    fn wrap(&self, real: Arc<dyn View>) -> Arc<dyn View> {
        let (spoiled, withdrawals) = (self.spoiled.clone(), self.withdrawals.clone());
        Arc::new(SimView {
            real,
            spoiled,
            withdrawals,
            excerpted_at: None,
            has_filters: self.has_filters,
        })
    }
}

impl Engine for SimEngine {
    fn view(&self) -> Arc<dyn View> {
        self.wrap(self.real.view())
    }

    fn commit(&self, checkpoint: Checkpoint) -> Result<Arc<dyn View>, EngineError> {
        self.real.commit(checkpoint).map(|view| self.wrap(view))
    }

    fn write_segments(&self, write: &mut Entries) -> Result<Segments, EngineError> {
        self.real.write_segments(write)
    }

    fn purge(&self, within: std::time::Duration) {
        self.real.purge(within);
    }

    fn is_purging(&self) -> bool {
        self.real.is_purging()
    }

    fn has_kept_unjudged(&self) -> bool {
        self.real.has_kept_unjudged()
    }

    fn take_mended(&self) -> Vec<Damage> {
        self.real.take_mended()
    }

    fn damage_count(&self) -> u64 {
        self.real.damage_count()
    }

    fn damage(&self) -> Vec<Damage> {
        self.real.damage()
    }
}

#[derive(Clone, Debug)]
struct SimView {
    real: Arc<dyn View>,
    spoiled: Spoiled,
    withdrawals: Arc<AtomicU64>,
    /// Of an excerpt: how many withdrawals came before it.
    excerpted_at: Option<u64>,
    has_filters: bool,
}

type Keys = Range<SmallVec<[u8; 64]>>;

impl SimView {
    fn check_readable(&self, key: &[u8]) -> Result<(), EngineError> {
        let is_in = |slot: Slot| Damage::between(key, key, String::new()).touches(slot.into());
        match self.spoiled.lock().unwrap().iter().find(|(slot, _)| is_in(**slot)) {
            Some((_, error)) if is_partition_key(key) => Err(error.clone()),
            _ => Ok(()),
        }
    }
}

impl View for SimView {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, EngineError> {
        self.real.get(key)?.map(|value| self.check_readable(key).map(|()| value)).transpose()
    }

    fn scan(&self, range: &Keys, way: Direction, visit: &mut Visitor) -> Result<(), EngineError> {
        self.scan_with(range, way, Access::default(), visit)
    }

    /// It never batches.
    fn scan_with(
        &self,
        range: &Keys,
        way: Direction,
        access: Access,
        visit: &mut Visitor,
    ) -> Result<(), EngineError> {
        if self.excerpted_at.is_some_and(|at| at < self.withdrawals.load(Relaxed)) {
            return Err(EngineError::Withdrawn);
        }
        let access = Access { batch: None, trail: None, blocks: None, expected_bytes: 0, ..access };
        self.real.scan_with(range, way, access, &mut |key, value| {
            self.check_readable(key).and_then(|()| visit(key, value))
        })
    }

    fn may_contain_key(&self, key: &[u8]) -> bool {
        !self.has_filters || self.real.may_contain_key(key)
    }

    fn may_contain(&self, key: &[u8]) -> bool {
        !self.has_filters || self.real.may_contain(key)
    }

    fn refreshed(&self) -> Option<Arc<dyn View>> {
        Some(Arc::new(SimView { real: self.real.refreshed()?, ..self.clone() }))
    }

    fn excerpt(&self, ranges: &[Keys]) -> Option<Arc<dyn View>> {
        let excerpted_at = Some(self.withdrawals.load(Relaxed));
        Some(Arc::new(SimView { real: self.real.excerpt(ranges)?, excerpted_at, ..self.clone() }))
    }

    fn pass(&self, key: &[u8]) {
        self.real.pass(key)
    }

    fn approximate_bytes(&self, range: &Keys) -> u64 {
        self.real.approximate_bytes(range)
    }
}

impl Sim {
    /// As the node's engine does when its disk has no room for what snapshots and scrubs hold.
    pub fn withdraw_excerpts(&mut self, node: NodeId) {
        self.machines[node].data.engine.withdrawals.fetch_add(1, Relaxed);
    }

    /// Has the engine's jobs read all that it holds, unknown to the host.
    pub fn purge_engine(&mut self, node: NodeId) {
        self.machines[node].running().engine.purge(ms(1));
    }

    pub(crate) fn on_committed(&mut self, node: NodeId) {
        let engine = &mut self.machines[node].running().engine;
        if engine.dice.chance(engine.purge_chance) && !engine.real.is_purging() {
            engine.real.purge(engine.dice.span(ms(1), secs(2)));
        }
        self.start_background_jobs(node);
    }

    pub(crate) fn start_background_jobs(&mut self, node: NodeId) {
        let now = self.now() - Moment(0);
        loop {
            let engine = &mut self.machines[node].running().engine;
            let job = (engine.jobs < MOST_JOBS).then(|| engine.real.store().next_job(now));
            let Some(job) = job.flatten() else { return };
            engine.jobs += 1;
            self.plan_step(node, Box::new(job));
        }
    }

    fn plan_step(&mut self, node: NodeId, job: Box<Job>) {
        let longest = self.machines[node].slow_disk.unwrap_or(self.shape.job_time);
        let delay = self.machines[node].running().engine.dice.span(us(10), longest);
        self.plan(node, delay, ProcessEvent::Background(job));
    }

    pub(crate) fn step_background_job(&mut self, node: NodeId, mut job: Box<Job>) {
        self.limit_space(node);
        let step = match job.step() {
            _ if self.machines[node].disk_has_failed() => {
                self.coverage.hit(Rare::CrashDuringCompaction);
                return self.spring_trap(node);
            }
            step => step.expect("a background job cannot fail on a healthy disk"),
        };
        self.trace.absorb((self.now(), step.read_bytes, step.written_bytes));
        self.coverage.hit_if(step.is_last && step.written_bytes > 0, Rare::Compacted);
        self.coverage.hit_if(step.released_bytes > 0, Rare::SpaceGivenBack);
        if !step.is_last {
            return self.plan_step(node, job);
        }
        drop(job);
        let has_sealed = self.machines[node].running().engine.real.stats().sealed_bytes > 0;
        self.coverage.hit_if(has_sealed, Rare::Sealed);
        self.machines[node].running().engine.jobs -= 1;
        self.start_background_jobs(node);
    }
}
