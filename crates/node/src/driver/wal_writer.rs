//! The log thread. All the batches that gather during one sync share the next, whichever loops made them.
//!
//! Syncs are [rationed](super::sync_ration), but by default a lone write never waits.
//!
//! Its queue needs no bound of its own: the host stops taking writes when too much is unflushed.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use bytes::Bytes;
use flotilla_disk::{Disk, IoScheduler, Syncer};
use flotilla_multiraft::{GivenUp, Input, JobError, Release, Storage};
use flotilla_shard::Engine;
use flotilla_types::BatchNo;
use flotilla_wal::Wal;
use flotilla_witness::StampFiles;
use tokio::sync::oneshot;

use super::sync_ration::SyncRation;
use crate::driver::HostHandle;
use crate::lifecycle::failure::{self, Failure};
use crate::os::slice::Slice;
use crate::telemetry::metrics::Metrics;

/// Free space and the engine's debt are measured this often when idle, and ten times as often while writing.
const SPACE_INTERVAL: Duration = Duration::from_secs(1);
/// After a sync this slow, the thread waits a thirty-second as long again. What peers send in reply to
/// it then shares the next sync, and does not wait for the one after.
const SLOW_SYNC: Duration = Duration::from_millis(500);

pub type Batch = (BatchNo, Vec<Bytes>);

enum Order {
    Append { batches: Vec<Batch>, is_crowded: bool },
    Release(Release),
    ConfirmStamps,
    DoubtStamps,
    Save(Vec<GivenUp>),
    Seal(oneshot::Sender<()>),
}

#[derive(Clone)]
pub struct Log {
    orders: Sender<Order>,
    thread: Thread,
}

pub struct LogThread {
    pub wal: Wal,
    pub stamps: StampFiles,
    pub disk: Arc<dyn Disk>,
    pub engine: Arc<dyn Engine>,
    pub scheduler: Arc<IoScheduler>,
    pub host: Arc<HostHandle>,
    pub metrics: Arc<Metrics>,
    pub syncs_per_second: Option<NonZeroU32>,
}

impl Log {
    pub fn start(mut thread: LogThread) -> Log {
        let (sender, orders) = mpsc::channel();
        thread.measure_space();
        Log { orders: sender, thread: failure::spawn("log", move || thread.run(orders)) }
    }

    /// Call it after `append` and `release`. They wake nobody, so they may be called under a lock.
    pub fn wake(&self) {
        self.thread.unpark();
    }

    /// They share a sync. The supervisor is told `Synced` once they are durable, and never otherwise.
    pub fn append(&self, batches: Vec<Batch>, is_crowded: bool) {
        self.queue(Order::Append { batches, is_crowded });
    }

    pub fn release(&self, release: Release) {
        self.queue(Order::Release(release));
    }

    /// The disk is known to be current.
    pub fn confirm_stamps(&self) {
        self.queue(Order::ConfirmStamps);
        self.wake();
    }

    /// It takes effect before any later batch is written.
    pub fn doubt_stamps(&self) {
        self.queue(Order::DoubtStamps);
    }

    /// They are durable before any later batch is written.
    pub fn save_given_up(&self, writes: Vec<GivenUp>) {
        self.queue(Order::Save(writes));
    }

    /// Marks the last batch as complete, so that damage to it is not taken for a torn write.
    pub async fn seal(&self) {
        let (done, sealed) = oneshot::channel();
        self.queue(Order::Seal(done));
        self.wake();
        sealed.await.ok();
    }

    fn queue(&self, order: Order) {
        self.orders.send(order).expect("the log thread outlives its queue");
    }
}

impl LogThread {
    fn run(mut self, orders: Receiver<Order>) {
        Syncer::Log.take_this_thread();
        Slice::Log.give_to_this_thread();
        let mut measured = Instant::now();
        let mut ration = SyncRation::new(self.syncs_per_second, measured);
        loop {
            match orders.try_recv() {
                Ok(first) => {
                    let began = Instant::now();
                    let taken = Vec::from_iter([first].into_iter().chain(orders.try_iter()));
                    let crowds = taken.iter().filter_map(|order| match order {
                        Order::Append { is_crowded, .. } => Some(*is_crowded),
                        _ => None,
                    });
                    let next_sync = crowds.max().map(|is_crowded| ration.spend(began, is_crowded));
                    self.commit(taken.into_iter());
                    thread::sleep(next_sync.unwrap_or(began).duration_since(Instant::now()));
                }
                // One at a time, so that writes go between them.
                Err(TryRecvError::Empty) if self.wal.has_purge_step() => self.tend_purge(),
                Err(TryRecvError::Empty) => thread::park_timeout(SPACE_INTERVAL),
                Err(TryRecvError::Disconnected) => return,
            }
            if measured.elapsed() > SPACE_INTERVAL / 10 {
                self.check_background_work();
                self.measure_space();
                measured = Instant::now();
            }
        }
    }

    fn commit(&mut self, orders: impl Iterator<Item = Order>) {
        let mut appended_bytes = None;
        for order in orders {
            match order {
                Order::Append { batches, .. } => {
                    for (number, parts) in batches {
                        self.wal.append(number, &parts);
                        let bytes: usize = parts.iter().map(Bytes::len).sum();
                        *appended_bytes.get_or_insert(0) += bytes;
                    }
                }
                Order::Release(Release { needed, wanted, lifts_cap }) => {
                    self.wal.lift_cap(lifts_cap);
                    self.wal.release(needed, wanted);
                }
                Order::ConfirmStamps => {
                    self.stamps.confirm().unwrap_or_else(|it| failure::stop(Failure::Stamp(it)));
                }
                Order::DoubtStamps => {
                    self.stamps.doubt().unwrap_or_else(|it| failure::stop(Failure::Stamp(it)));
                }
                Order::Save(writes) => crate::given_up::save(&*self.disk, &writes),
                Order::Seal(done) => {
                    self.wal.seal().unwrap_or_else(|error| failure::stop(error));
                    done.send(()).ok();
                }
            }
        }
        if let Some(bytes) = appended_bytes {
            let began = Instant::now();
            let synced = self.wal.sync().unwrap_or_else(|error| failure::stop(error));
            self.stamps.record(synced).unwrap_or_else(|error| failure::stop(Failure::Stamp(error)));
            self.host.slow.on_sync(crate::os::clock::moment(), began.elapsed());
            self.host.input(Input::Synced(synced));
            let latency = began.elapsed();
            self.scheduler.on_sync(bytes, latency);
            self.metrics.log_written_bytes.inc_by(bytes as u64);
            self.metrics.fsyncs.inc();
            self.metrics.fsync_seconds.observe(latency.as_secs_f64());
            if latency > SLOW_SYNC {
                thread::sleep(latency.min(4 * SLOW_SYNC) / 32);
            }
        }
    }

    /// A quiet node may have no next write, to meet the failure of a compaction or of the housekeeper.
    fn check_background_work(&self) {
        self.engine.check().unwrap_or_else(|error| failure::stop(JobError::from(error)));
        self.wal.check().unwrap_or_else(|error| failure::stop(error));
    }

    fn tend_purge(&mut self) {
        self.wal.tend_purge().unwrap_or_else(|error| failure::stop(error));
    }

    fn measure_space(&mut self) {
        self.tend_purge();
        self.metrics.log_bytes.set(self.wal.disk_bytes() as i64);
        self.metrics.background_budget.set(self.scheduler.budget_bytes_per_s() as i64);
        match self.disk.free_bytes() {
            Ok(free_bytes) => {
                self.metrics.disk_free_bytes.set(free_bytes as i64);
                let (debt, oldest_batch) = (self.engine.debt(), self.wal.reader().oldest());
                let wal_cap_bytes = self.wal.cap_bytes(free_bytes);
                let damage_count = self.engine.damage_count();
                let storage =
                    Storage { free_bytes, debt, damage_count, oldest_batch, wal_cap_bytes };
                self.host.input(Input::Storage(storage));
            }
            Err(error) => tracing::debug!(%error, "cannot measure free space"),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use flotilla_disk::{File, SimDisk, SyncTurns};
    use flotilla_shard::MemEngine;
    use flotilla_wal::Options;
    use flotilla_witness::Custody;
    use parking_lot::Mutex;

    use super::*;

    /// The WAL's next sync waits this long for its turn.
    #[derive(Debug)]
    struct SlowDisk(SimDisk, Mutex<Duration>);

    impl Disk for SlowDisk {
        fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
            self.0.create(path)
        }
        fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
            self.0.open(path)
        }
        fn open_direct(&self, path: &str) -> io::Result<Arc<dyn File>> {
            self.0.open_direct(path)
        }
        fn create_dir(&self, path: &str) -> io::Result<()> {
            self.0.create_dir(path)
        }
        fn rename(&self, from: &str, to: &str) -> io::Result<()> {
            self.0.rename(from, to)
        }
        fn remove(&self, path: &str) -> io::Result<()> {
            self.0.remove(path)
        }
        fn list(&self, dir: &str) -> io::Result<Vec<String>> {
            self.0.list(dir)
        }
        fn sync_dir(&self, dir: &str) -> io::Result<()> {
            self.0.sync_dir(dir)
        }
        fn free_bytes(&self) -> io::Result<u64> {
            self.0.free_bytes()
        }
        fn salt(&self) -> u64 {
            self.0.salt()
        }
        fn sync_turns(&self) -> Option<&SyncTurns> {
            std::thread::sleep(std::mem::take(&mut self.1.lock()));
            None
        }
    }

    fn log_thread(disk: Arc<dyn Disk>, options: Options) -> LogThread {
        let (_, stamps) = Custody::open(disk.clone(), &[], &Default::default()).unwrap();
        let wal = Wal::open(disk.clone(), options, BatchNo(1), BatchNo(0), |_, _| {});
        let poll = mio::Poll::new().unwrap();
        LogThread {
            wal: wal.unwrap(),
            stamps,
            disk: disk.clone(),
            engine: Arc::new(MemEngine::new()),
            scheduler: Arc::default(),
            host: Arc::new(
                HostHandle::new(poll.registry(), Arc::default(), Default::default(), 1).unwrap(),
            ),
            metrics: Arc::default(),
            syncs_per_second: None,
        }
    }

    /// It has over 60 spares, so at one for each time that it wakes it would take a minute.
    #[test]
    fn an_idle_log_leaves_all_its_spares_for_a_purge_without_resting_after_each() {
        let options = Options { segment_bytes: 128 << 10, ..Options::default() };
        let mut thread = log_thread(Arc::new(SimDisk::new(0)), options);
        let eventually = |what: &str, holds: &dyn Fn() -> bool| {
            let began = Instant::now();
            while !holds() {
                assert!(began.elapsed() < 20 * SPACE_INTERVAL, "waited too long until {what}");
                std::thread::sleep(Duration::from_millis(5));
            }
        };
        thread.wal.keep_house_in_background().unwrap();
        thread.wal.keep_house();
        eventually("spares are in stock", &|| thread.wal.disk_bytes() >= 8 << 20);

        let purger = thread.wal.purger();
        purger.begin();
        let _log = Log::start(thread);
        eventually("it has moved on", &|| purger.has_moved_on());
    }

    /// Or else each step of a failover just misses a sync, and takes two.
    #[test]
    fn after_a_very_slow_sync_the_next_waits_for_what_peers_send_in_reply() {
        let disk = Arc::new(SlowDisk(SimDisk::new(0), Mutex::default()));
        let mut thread = log_thread(disk.clone(), Options::default());
        let (sync, began) = (Duration::from_millis(1200), Instant::now());
        *disk.1.lock() = sync;
        let batches = vec![(BatchNo(1), vec!["vote".into()])];
        thread.commit([Order::Append { batches, is_crowded: false }].into_iter());
        assert!(began.elapsed() >= sync + sync / 32);
    }
}
