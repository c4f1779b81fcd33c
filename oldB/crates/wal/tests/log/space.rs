//! How much disk the log takes.

use std::collections::BTreeSet;

use flotilla_wal::{Allowance, ReadError, footprint};

use super::*;

const MEDIUM: Options = Options { segment_bytes: 512 * KIB, cap_bytes: 8192 * KIB };

fn inodes(disk: &SimDisk) -> BTreeSet<u64> {
    let inode = |name| disk.open(&format!("wal/{name}")).unwrap().metadata().unwrap().inode;
    disk.list("wal").unwrap().into_iter().map(inode).collect()
}

/// Writes about 2 MiB, and then releases it.
fn lap(wal: &mut Wal, wanted: bool) {
    (0..100).for_each(|_| _ = write(wal, 20_000).unwrap());
    wal.release(wal.last(), if wanted { BatchNo(1) } else { wal.last() });
}

#[test]
fn an_idle_log_is_small() {
    let disk = new_disk(0);
    open(&disk, Options::default(), 1).unwrap();
    assert_eq!(disk.used_bytes(), 384 * KIB);
}

#[test]
fn a_steady_load_creates_no_more_files() {
    let disk = new_disk(0);
    let (mut wal, _) = open(&disk, MEDIUM, 1).unwrap();
    (0..4).for_each(|_| lap(&mut wal, false));
    let settled = inodes(&disk);
    (0..4).for_each(|_| lap(&mut wal, false));
    assert!(inodes(&disk).is_subset(&settled));
}

#[test]
fn a_reader_that_never_catches_up_cannot_push_the_log_over_its_cap() {
    let disk = new_disk(0);
    let (mut wal, _) = open(&disk, SMALL, 1).unwrap();
    let mut unreleased = 0;
    for _ in 0..5000 {
        let draw = disk.salt() as usize;
        let len = (draw >> 8) % [100, 5000, 15_000, 60_000][draw % 4];
        if unreleased + footprint(len) as u64 > SMALL.cap_bytes / 2 {
            wal.release(wal.last().next(), BatchNo(1));
            unreleased = 0;
        }
        unreleased += footprint(len) as u64;
        write(&mut wal, len).unwrap();
        assert_eq!(wal.disk_bytes(), disk.used_bytes());
        assert!(disk.used_bytes() <= SMALL.cap_bytes, "{} bytes", disk.used_bytes());
    }
    assert!(matches!(wal.reader().read(BatchNo(1), 1), Err(ReadError::Gone { .. })));
}

#[test]
fn wanted_batches_stay_while_there_is_room_and_their_space_comes_back_afterwards() {
    let disk = new_disk(0);
    let (mut wal, _) = open(&disk, MEDIUM, 1).unwrap();
    (0..3).for_each(|_| lap(&mut wal, true));
    assert!(wal.reader().read(BatchNo(1), usize::MAX).unwrap() == batches(1..=300, 20_000));
    wal.release(wal.last(), wal.last());
    assert!(disk.used_bytes() <= MEDIUM.cap_bytes / 2);
}

#[test]
fn wanted_batches_give_way_to_the_free_space_that_writers_need() {
    let disk = new_disk(0);
    disk.set_capacity(32 << 20);
    let (mut wal, _) = open(&disk, Options { cap_bytes: 1 << 30, ..MEDIUM }, 1).unwrap();
    wal.set_allowance(Allowance { leave_free_bytes: 16 << 20, ..Allowance::default() });
    for _ in 0..20 {
        lap(&mut wal, true);
        assert!(disk.free_bytes().unwrap() >= 16 << 20, "{} bytes", disk.used_bytes());
    }
    assert!(disk.used_bytes() > 14 << 20, "it keeps what it can");

    // Something else takes space, while nothing is written.
    disk.set_capacity(24 << 20);
    wal.keep_house();
    assert!(disk.free_bytes().unwrap() >= 16 << 20, "{} bytes", disk.used_bytes());

    // It keeps the files that it needs to carry on.
    disk.set_capacity(16 << 20);
    wal.keep_house();
    disk.set_capacity(disk.used_bytes());
    (0..5).for_each(|_| lap(&mut wal, true));
}

#[test]
fn wanted_batches_give_way_to_the_limit_on_open_files() {
    let disk = new_disk(0);
    let (mut wal, _) = open(&disk, Options::default(), 1).unwrap();
    wal.set_allowance(Allowance { files: 10, ..Allowance::default() });
    for _ in 0..500 {
        write(&mut wal, 20_000).unwrap();
        wal.release(wal.last(), BatchNo(1));
    }
    assert_eq!(disk.list("wal").unwrap().len(), 10 + 2, "two are spare");
}

#[test]
fn on_a_full_disk_the_log_restarts_and_carries_on_in_the_files_that_it_has() {
    let disk = new_disk(0);
    let (mut wal, _) = open(&disk, MEDIUM, 1).unwrap();
    (0..3).for_each(|_| lap(&mut wal, true));
    disk.set_capacity(disk.used_bytes());
    for _ in 0..5 {
        let from = wal.last().0;
        disk.power_loss();
        wal = open(&disk, MEDIUM, from).unwrap().0;
        lap(&mut wal, true);
    }
}

#[test]
fn a_full_disk_with_nothing_to_recycle_fails_cleanly_and_loses_nothing() {
    let disk = new_disk(0);
    disk.set_capacity(100 * KIB);
    let (mut wal, _) = open(&disk, SMALL, 1).unwrap();
    let WriteError(error) =
        std::iter::repeat_with(|| write(&mut wal, 100)).find_map(Result::err).unwrap();
    assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
    disk.set_capacity(200 * KIB);
    assert_eq!(open(&disk, SMALL, 1).unwrap().1, batches(1..wal.last().0, 100));
}
