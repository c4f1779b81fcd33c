//! Harm to synced data is reported, never mistaken for a torn tail.

use flotilla_disk::PAGE_BYTES;
use flotilla_wal::{Damage, inspect, salvage};

use super::*;

const LEN: usize = 3000;

/// Ten synced batches over four segments, and the paths of those and the spares.
fn healthy_log(sealed: bool) -> (Arc<SimDisk>, Vec<String>) {
    let disk = new_disk(1);
    let (mut wal, _) = open(&disk, SMALL, 1).unwrap();
    (1..=10).for_each(|_| _ = write(&mut wal, LEN).unwrap());
    if sealed {
        wal.seal().unwrap();
    }
    let segments = inspect(&*disk, |_, _| ()).unwrap().segments;
    (disk, segments.into_iter().map(|segment| segment.path).collect())
}

/// Whether opening reports damage. If it does not, it must replay everything.
fn is_reported(disk: &SimDisk, harm: impl FnOnce(&SimDisk)) -> bool {
    let disk = Arc::new(disk.image());
    harm(&disk);
    let operations = disk.operations();
    match open(&disk, SMALL, 1) {
        Ok((_, replayed)) => {
            assert!(replayed == batches(1..=10, LEN), "batches were silently lost")
        }
        Err(OpenError::Damaged(_)) => {
            assert_eq!(disk.operations(), operations, "a damaged log is left as it is");
            return true;
        }
        Err(error) => panic!("{error}"),
    }
    false
}

fn locate(disk: &SimDisk, paths: &[String], no: u64) -> (String, u64) {
    let find = |path: &String| {
        let mut bytes = vec![0; SMALL.segment_bytes as usize];
        disk.open(path).unwrap().read_at(0, &mut bytes).unwrap();
        let batch = payload(no, LEN);
        Some((path.clone(), bytes.windows(LEN).position(|window| window == batch)? as u64))
    };
    paths.iter().find_map(find).unwrap()
}

#[test]
fn a_flipped_bit_is_reported_unless_it_lies_in_unused_space() {
    let (disk, paths) = healthy_log(true);
    for path in &paths {
        for bit in (0..SMALL.segment_bytes * 8).step_by(331) {
            let reported = is_reported(&disk, |disk| disk.flip_bit(path, bit));
            assert!(reported || bit / 8 >= PAGE_BYTES as u64, "{path}, bit {bit}");
        }
    }
    for no in 1..=10 {
        let (path, offset) = locate(&disk, &paths, no);
        for byte in offset - 36..offset + 4 {
            assert!(
                is_reported(&disk, |disk| disk.flip_bit(&path, byte * 8)),
                "batch {no}, byte {byte}"
            );
        }
    }
}

#[test]
fn any_segment_that_is_cut_short_or_blank_is_reported() {
    let (disk, paths) = healthy_log(false);
    for path in &paths {
        for len in (0..SMALL.segment_bytes).step_by(512) {
            assert!(is_reported(&disk, |disk| disk.truncate(path, len)), "{path} cut to {len}");
        }
        let zeros = vec![0; SMALL.segment_bytes as usize];
        assert!(is_reported(&disk, |disk| disk.open(path).unwrap().write_at(0, &zeros).unwrap()));
    }
}

#[test]
fn any_set_of_missing_segments_is_reported_unless_it_is_only_the_newest_spare() {
    let (disk, paths) = healthy_log(false);
    for missing in 1..1u32 << paths.len() {
        let gone = paths.iter().enumerate().filter(|(index, _)| missing >> index & 1 == 1);
        let reported =
            is_reported(&disk, |disk| gone.for_each(|(_, path)| disk.remove(path).unwrap()));
        assert_eq!(reported, missing != 1 << (paths.len() - 1), "missing {missing:b}");
    }
}

#[test]
fn damage_to_the_last_unsealed_batch_shows_only_if_the_log_must_reach_it() {
    let (disk, paths) = healthy_log(false);
    let (path, offset) = locate(&disk, &paths, 10);
    disk.flip_bit(&path, offset * 8);
    assert!(inspect(&*disk, |_, _| ()).unwrap().torn_tail);
    let strict = Wal::open(disk.clone(), SMALL, BatchNo(1), BatchNo(10), |_, _| ());
    assert!(matches!(strict, Err(OpenError::Damaged(Damage::Lacks(BatchNo(10))))));
    assert_eq!(open(&disk, SMALL, 1).unwrap().1, batches(1..=9, LEN));
}

#[test]
fn a_checkpoint_without_its_log_is_reported() {
    assert!(matches!(open(&new_disk(0), SMALL, 5), Err(OpenError::Damaged(Damage::Missing(_)))));
}

#[test]
fn damage_to_released_segments_does_not_prevent_a_restart() {
    let (disk, paths) = healthy_log(false);
    disk.truncate(&paths[1], 100);
    assert!(matches!(inspect(&*disk, |_, _| ()), Err(OpenError::Damaged(Damage::Truncated(_)))));
    let (wal, replayed) = open(&disk, SMALL, 8).unwrap();
    assert_eq!(replayed, batches(8..=10, LEN));
    assert_eq!(wal.reader().oldest(), BatchNo(5));
}

#[test]
fn a_damaged_batch_that_was_released_before_the_start_is_merely_gone() {
    let (disk, paths) = healthy_log(false);
    let (path, offset) = locate(&disk, &paths, 4);
    disk.flip_bit(&path, offset * 8);
    let (wal, _) = open(&disk, SMALL, 8).unwrap();
    let read = wal.reader().read(wal.reader().oldest(), usize::MAX);
    assert!(matches!(read, Err(flotilla_wal::ReadError::Gone { oldest: BatchNo(8) })), "{read:?}");
}

#[test]
fn damage_to_a_released_batch_spares_the_needed_ones_in_its_segment() {
    let (disk, paths) = healthy_log(false);
    let (wal, _) = open(&disk, SMALL, 7).unwrap();
    let (path, offset) = locate(&disk, &paths, 6);
    assert_eq!([5, 7].map(|no| locate(&disk, &paths, no).0), [path.clone(), path.clone()]);
    disk.flip_bit(&path, offset * 8);
    assert!(wal.reader().read(BatchNo(7), usize::MAX).unwrap() == batches(7..=10, LEN));
    assert!(open(&disk, SMALL, 7).unwrap().1 == batches(7..=10, LEN));
    assert!(matches!(open(&disk, SMALL, 6), Err(OpenError::Damaged(_))));
}

#[test]
fn a_reader_reports_damage_instead_of_skipping_it() {
    let (disk, paths) = healthy_log(false);
    let (wal, _) = open(&disk, SMALL, 1).unwrap();
    let (path, offset) = locate(&disk, &paths, 4);
    disk.flip_bit(&path, offset * 8);
    let read = wal.reader().read(BatchNo(1), usize::MAX);
    assert!(matches!(
        read,
        Err(flotilla_wal::ReadError::Damaged(Damage::Unreadable { batch: BatchNo(4), .. }))
    ));
}

#[test]
fn a_salvage_reads_all_but_the_damage_and_says_that_some_is_missing() {
    let (disk, paths) = healthy_log(true);
    let read_from = |from| {
        let mut found = Vec::new();
        let is_all = salvage(&*disk, BatchNo(from), |no, batch| found.push((no, batch))).unwrap();
        (found, is_all)
    };
    assert!(read_from(3) == (batches(3..=10, LEN), true));
    for damaged in [10, 6] {
        let (path, offset) = locate(&disk, &paths, damaged);
        disk.flip_bit(&path, offset * 8);
        let intact = [batches(3..damaged, LEN), batches(damaged + 1..10, LEN)].concat();
        assert!(read_from(3) == (intact, false));
    }
}
