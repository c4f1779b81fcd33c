//! On a slow disk a new segment takes several syncs to make. A commit must not wait for that.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Mutex, mpsc};
use std::time::Duration;

use flotilla_disk::File;

use super::*;

/// Creates no file while its gate is held.
#[derive(Debug)]
struct GatedDisk {
    disk: Arc<SimDisk>,
    gate: Mutex<()>,
    /// Meanwhile each removal is counted, and takes so long that few can go by unless they are waited for.
    is_watched: AtomicBool,
    removed: AtomicUsize,
}

impl GatedDisk {
    fn new(disk: &Arc<SimDisk>) -> Arc<GatedDisk> {
        let (gate, is_watched, removed) = Default::default();
        Arc::new(GatedDisk { disk: disk.clone(), gate, is_watched, removed })
    }
}

impl Disk for GatedDisk {
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        drop(self.gate.lock());
        self.disk.create(path)
    }
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open(path)
    }
    fn open_direct(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open_direct(path)
    }
    fn create_dir(&self, path: &str) -> io::Result<()> {
        self.disk.create_dir(path)
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }
    fn remove(&self, path: &str) -> io::Result<()> {
        if self.is_watched.load(Ordering::SeqCst) {
            self.removed.fetch_add(1, Ordering::SeqCst);
            std::thread::sleep(Duration::from_millis(100));
        }
        self.disk.remove(path)
    }
    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        self.disk.list(dir)
    }
    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        self.disk.sync_dir(dir)
    }
    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }
    fn salt(&self) -> u64 {
        self.disk.salt()
    }
}

/// Each group is larger than a young log's segments, as groups are when a sync takes most of a second.
#[test]
fn a_young_log_with_large_groups_does_not_need_a_new_segment_for_each() {
    const ROOMY: Options = Options { segment_bytes: 16 << 20, cap_bytes: 1 << 30 };
    const LEN: usize = 150_000;
    let disk = new_disk(0);
    let gated = GatedDisk::new(&disk);
    let (mut wal, _) = open(&gated, ROOMY, 1).unwrap();
    wal.keep_house_in_background().unwrap();
    // These use up the three files that it began with.
    (0..4).for_each(|_| _ = write(&mut wal, LEN).unwrap());

    let gate = gated.gate.lock().unwrap();
    let (done, written) = mpsc::channel();
    std::thread::spawn(move || {
        (0..6).for_each(|_| _ = write(&mut wal, LEN).unwrap());
        done.send(wal).ok();
    });
    let wal = written.recv_timeout(Duration::from_secs(20)).expect("no write waits for a spare");
    drop(gate);
    drop(wal);
    disk.power_loss();
    assert!(open(&disk, ROOMY, 1).unwrap().1 == batches(1..=10, LEN));
}

#[test]
fn a_disk_that_turns_slow_has_spares_in_stock() {
    const SMALL: Options = Options { segment_bytes: 16 << 20, cap_bytes: 8 << 20 };
    const LEN: usize = 100_000;
    let disk = new_disk(0);
    let gated = GatedDisk::new(&disk);
    let (mut wal, _) = open(&gated, SMALL, 1).unwrap();
    wal.keep_house_in_background().unwrap();
    wal.keep_house();
    let began = std::time::Instant::now();
    // The last of them may still be in the making.
    while wal.disk_bytes() < 2 << 20 {
        assert!(began.elapsed() < Duration::from_secs(20), "no spares are made ahead");
        std::thread::sleep(Duration::from_millis(1));
    }

    let gate = gated.gate.lock().unwrap();
    let (done, written) = mpsc::channel();
    std::thread::spawn(move || {
        (0..8).for_each(|_| _ = write(&mut wal, LEN).unwrap());
        done.send(wal).ok();
    });
    let wal = written.recv_timeout(Duration::from_secs(20)).expect("no write waits for a spare");
    drop(gate);
    drop(wal);
    disk.power_loss();
    assert!(open(&disk, SMALL, 1).unwrap().1 == batches(1..=8, LEN));
}

#[test]
fn a_log_with_spares_in_stock_keeps_its_cap_and_survives_power_loss() {
    const SMALL: Options = Options { segment_bytes: 16 << 20, cap_bytes: 1 << 20 };
    for seed in 0..100 {
        let disk = new_disk(seed);
        let len = [300, 9000, 60_000, 120_000][seed as usize % 4];
        // With the one being written, these take up to half of the cap.
        let kept = (500_000 / flotilla_wal::footprint(len) as u64).min(20) - 1;
        let (mut wal, _) = open(&disk, SMALL, 1).unwrap();
        wal.keep_house_in_background().unwrap();
        disk.cut_power_after(5 * seed);
        let (mut last, mut needed) = (0, 1);
        while write(&mut wal, len).is_ok() {
            last += 1;
            assert!(wal.disk_bytes() <= SMALL.cap_bytes, "{} bytes", wal.disk_bytes());
            needed = (last + 1u64).saturating_sub(kept).max(1);
            wal.release(BatchNo(needed), BatchNo(1));
        }
        drop(wal);
        disk.power_loss();
        let replayed = open(&disk, SMALL, needed).unwrap().1;
        assert!(replayed.starts_with(&batches(needed..=last, len)), "seed {seed}");
    }
}

/// Each delete takes a sync, and a lender's WAL may have thousands of files to spare.
#[test]
fn no_write_waits_for_a_log_to_shrink_back_to_its_cap() {
    let disk = new_disk(0);
    let gated = GatedDisk::new(&disk);
    let (mut wal, _) = open(&gated, SMALL, 1).unwrap();
    wal.lift_cap(true);
    for _ in 0..1000 {
        let last = write(&mut wal, 3000).unwrap();
        wal.release(last, BatchNo(1));
    }
    wal.keep_house_in_background().unwrap();
    let before = disk.list(flotilla_wal::DIRECTORY).unwrap().len();
    gated.is_watched.store(true, Ordering::SeqCst);
    wal.lift_cap(false);
    write(&mut wal, 20_000).unwrap();
    gated.is_watched.store(false, Ordering::SeqCst);
    let deleted = gated.removed.load(Ordering::SeqCst);
    assert!(deleted < before / 2, "one write waited for {deleted} of {before} files to go");
    wal.keep_house();
    drop(wal);
    assert!(disk.used_bytes() <= SMALL.cap_bytes, "{} bytes are left", disk.used_bytes());
}
