//! Damage to the last group, when a power loss has left nothing else to say that it was synced.

use flotilla_disk::PAGE_BYTES;
use flotilla_wal::{footprint, inspect, salvage};

use super::*;

const PAGE: u64 = PAGE_BYTES as u64;
/// The smallest log that a node can have.
const LEAST: Options = Options { segment_bytes: 64 * KIB, cap_bytes: 1024 * KIB };
/// Its parity follows each group, as in the logs of earlier versions.
const UNSLOTTED: Options = Options { segment_bytes: 32 * KIB, cap_bytes: 512 * KIB };
const SLOTS: [u64; 2] = [PAGE, 2 * PAGE];
/// Where a segment's header gives its size.
const SIZE_FIELD: usize = 40;

/// A log of `count` synced batches, and the file and the pages that hold the last, and the one behind.
fn log_of(options: Options, count: u64, len: usize) -> (Arc<SimDisk>, String, Vec<u64>) {
    let disk = new_disk(count);
    let (mut wal, _) = open(&disk, options, 1).unwrap();
    (0..count).for_each(|_| _ = write(&mut wal, len).unwrap());
    disk.power_loss();
    let (path, pages) = locate(&disk, count, len);
    (disk, path, pages)
}

fn locate(disk: &SimDisk, no: u64, len: usize) -> (String, Vec<u64>) {
    let start = payload(no, 50);
    let find = |name: String| {
        let path = format!("wal/{name}");
        let file = disk.open(&path).unwrap();
        let mut bytes = vec![0; file.metadata().unwrap().len as usize];
        file.read_at(0, &mut bytes).unwrap();
        // The parity of a group of one page looks just like it.
        let size = u64::from_le_bytes(*bytes[SIZE_FIELD..].first_chunk().unwrap());
        let is_slot = |at: &u64| size >= LEAST.segment_bytes && SLOTS.contains(at);
        let mut pages = (0..).step_by(PAGE_BYTES).zip(bytes.chunks(PAGE_BYTES));
        let (at, _) = pages.find(|(at, page)| !is_slot(at) && page[36..].starts_with(&start))?;
        Some((path, at))
    };
    let (path, offset) = disk.list("wal").unwrap().into_iter().find_map(find).unwrap();
    (path, (offset..=offset + footprint(len) as u64).step_by(PAGE_BYTES).collect())
}

fn overwrite(disk: &SimDisk, path: &str, offset: u64, bytes: &[u8]) {
    let file = disk.open(path).unwrap();
    file.write_at(offset, bytes).and_then(|()| file.sync()).unwrap();
}

/// Each page of the last group in turn: wherever it lies, and whatever its size.
fn with_one_bad_page(check: impl Fn(Arc<SimDisk>, Options, Batches, &str)) {
    let sizes = (1..=6).flat_map(|n| [100, 4052, 4060, 9000, 30_000].map(|len| (n, len)));
    for (options, (count, len)) in sizes.flat_map(|size| [(LEAST, size), (UNSLOTTED, size)]) {
        let (healthy, path, mut pages) = log_of(options, count, len);
        if options.segment_bytes == LEAST.segment_bytes {
            pages.extend(SLOTS);
        }
        pages.retain(|&page| page < healthy.open(&path).unwrap().metadata().unwrap().len);
        for (page, harm) in pages.iter().flat_map(|&page| (0..5).map(move |harm| (page, harm))) {
            let disk = Arc::new(healthy.image());
            match harm {
                0 => overwrite(&disk, &path, page, &[0; PAGE_BYTES]),
                1 => overwrite(&disk, &path, page, &payload(99, PAGE_BYTES)),
                _ => disk.flip_bit(&path, 8 * (page + [17, 40, PAGE - 1][harm - 2])),
            }
            let story = format!("{count} of {len} bytes, harm {harm} at {page}");
            check(disk, options, batches(1..=count, len), &story);
        }
    }
}

#[test]
fn one_bad_page_in_the_last_write_loses_nothing() {
    with_one_bad_page(|disk, options, all, story| {
        assert_eq!(inspect(&*disk, |_, _| ()).unwrap().last.0, all.len() as u64, "{story}");
        for _ in 0..2 {
            let (wal, replayed) = open(&disk, options, 1).unwrap();
            assert!(replayed == all, "{story}");
            assert!(wal.reader().read(BatchNo(1), usize::MAX).unwrap() == all, "{story}");
            disk.power_loss();
        }
        let mut salvaged = Vec::new();
        let is_all = salvage(&*disk, BatchNo(1), |no, batch| salvaged.push((no, batch))).unwrap();
        assert!(is_all && salvaged == all, "{story}");
    });
}

#[test]
fn a_power_cut_at_any_step_of_the_last_writes_repair_loses_nothing() {
    with_one_bad_page(|damaged, options, all, story| {
        for step in 0.. {
            let disk = Arc::new(damaged.image());
            disk.cut_power_after(step);
            open(&disk, options, 1).ok();
            if disk.fault_pending() {
                break;
            }
            disk.power_loss();
            assert!(open(&disk, options, 1).unwrap().1 == all, "{story}, step {step}");
        }
    });
}

/// The first page of each of the last two groups is destroyed, so no header shows that either was written.
fn with_two_hidden_groups(check: impl Fn(Arc<SimDisk>, Batches, &str)) {
    for (count, len) in (2..=16).flat_map(|n| [100, 9000, 30_000].map(|len| (n, len))) {
        let (disk, ..) = log_of(LEAST, count, len);
        for (path, pages) in [count - 1, count].map(|no| locate(&disk, no, len)) {
            overwrite(&disk, &path, pages[0], &payload(99, PAGE_BYTES));
        }
        check(disk, batches(1..=count, len), &format!("{count} of {len} bytes"));
    }
}

#[test]
fn one_bad_page_in_each_of_the_last_two_writes_loses_nothing() {
    with_two_hidden_groups(|disk, all, story| {
        for _ in 0..2 {
            let (wal, replayed) = open(&disk, LEAST, 1).unwrap();
            assert!(replayed == all, "{story}");
            for (skipped, &(first, _)) in all.iter().enumerate() {
                assert!(wal.reader().read(first, usize::MAX).unwrap() == all[skipped..], "{story}");
            }
            disk.power_loss();
        }
    });
}

#[test]
fn a_power_cut_at_any_step_of_the_repair_of_two_writes_loses_nothing() {
    with_two_hidden_groups(|damaged, all, story| {
        for step in 0.. {
            let disk = Arc::new(damaged.image());
            disk.cut_power_after(step);
            open(&disk, LEAST, 1).ok();
            if disk.fault_pending() {
                break;
            }
            disk.power_loss();
            assert!(open(&disk, LEAST, 1).unwrap().1 == all, "{story}, step {step}");
        }
    });
}

#[test]
fn a_bad_page_and_a_power_loss_during_the_next_write_lose_nothing() {
    for (count, len) in (1..=6).flat_map(|n| [100, 9000, 30_000].map(|len| (n, len))) {
        for (seed, step) in (0..40).flat_map(|seed| [(seed, 1), (seed, 2)]) {
            let disk = new_disk(seed);
            let (mut wal, _) = open(&disk, LEAST, 1).unwrap();
            (0..count).for_each(|_| _ = write(&mut wal, len).unwrap());
            let (path, pages) = locate(&disk, count, len);
            disk.cut_power_after(step);
            write(&mut wal, len).ok();
            disk.power_loss();
            disk.flip_bit(&path, 8 * (pages[0] + [17, 40][seed as usize % 2]));
            match open(&disk, LEAST, 1) {
                Ok((wal, _)) => assert!(wal.last().0 >= count, "{count} of {len}, seed {seed}"),
                Err(error) => assert!(matches!(error, OpenError::Damaged(_))),
            }
        }
    }
}

#[test]
fn a_bad_page_a_kill_in_the_next_write_and_a_power_loss_in_the_restart_lose_nothing() {
    for (seed, step) in (0..100).flat_map(|seed| (2..5).map(move |step| (seed, step))) {
        let disk = new_disk(seed);
        let (mut wal, _) = open(&disk, LEAST, 1).unwrap();
        let count = 1 + seed % 2;
        (0..count).for_each(|_| _ = write(&mut wal, 100).unwrap());
        let (path, pages) = locate(&disk, count, 100);
        // The group reaches the page cache, and nothing more happens.
        disk.fail_after(1);
        write(&mut wal, 100).unwrap_err();
        disk.cut_power_after(step);
        open(&disk, LEAST, 1).ok();
        disk.power_loss();
        disk.flip_bit(&path, 8 * (pages[0] + 40));
        match open(&disk, LEAST, 1) {
            Ok((wal, _)) => assert!(wal.last().0 >= count, "seed {seed}, step {step}"),
            Err(error) => assert!(matches!(error, OpenError::Damaged(_))),
        }
    }
}

/// The restart writes the unsynced group again, and the power loss may keep nothing of either but parity.
#[test]
fn what_a_restart_has_dropped_does_not_take_the_place_of_a_later_write() {
    for (seed, options) in (0..1000).flat_map(|seed| [(seed, LEAST), (seed, UNSLOTTED)]) {
        let disk = new_disk(seed);
        let (mut wal, _) = open(&disk, options, 1).unwrap();
        wal.append(BatchNo(1), &[payload(99, 100)]);
        disk.fail_after(1);
        wal.sync().unwrap_err();
        disk.cut_power_after(3);
        assert!(open(&disk, options, 1).is_err());
        disk.power_loss();
        let (mut wal, mut all) = open(&disk, options, 1).unwrap();
        let no = write(&mut wal, 100).unwrap();
        all.extend(batches([no.0], 100));
        let (path, pages) = locate(&disk, no.0, 100);
        disk.flip_bit(&path, 8 * (pages[0] + 17));
        assert!(open(&disk, options, 1).unwrap().1 == all, "seed {seed}");
    }
}

#[test]
fn a_log_whose_groups_begin_where_the_slots_would_be_is_continued_without_them() {
    let (disk, path, pages) = log_of(UNSLOTTED, 3, 100);
    assert!(pages[0] > SLOTS[1]);
    // As an earlier version would have made it.
    let file = disk.open(&path).unwrap();
    let mut header = [0; PAGE_BYTES];
    file.read_at(0, &mut header).and_then(|()| file.set_len(LEAST.segment_bytes)).unwrap();
    header[SIZE_FIELD..][..8].copy_from_slice(&LEAST.segment_bytes.to_le_bytes());
    let checksum = xxhash_rust::xxh3::xxh3_64(&header[16..]);
    header[8..16].copy_from_slice(&checksum.to_le_bytes());
    overwrite(&disk, &path, 0, &header);

    for count in 3..20 {
        let (mut wal, replayed) = open(&disk, LEAST, 1).unwrap();
        assert!(replayed == batches(1..=count, 100));
        write(&mut wal, 100).unwrap();
        let (path, pages) = locate(&disk, count + 1, 100);
        disk.flip_bit(&path, 8 * (pages[0] + 40));
    }
}

/// Recovery wipes that header, and puts its copy of the last group further on in the same segment.
fn after_a_failed_wipe(seed: u64) -> Arc<SimDisk> {
    let disk = new_disk(seed);
    write(&mut open(&disk, LEAST, 1).unwrap().0, 30_000).unwrap();
    // As an earlier version would have begun batch 2, in the next segment.
    let (path, mut salt) = ("wal/000000000002.log", [0; 8]);
    disk.open(path).unwrap().read_at(SIZE_FIELD as u64 - 8, &mut salt).unwrap();
    let fields = [2u64, 20_000, 0].map(u64::to_le_bytes).concat();
    let group_seed = u64::from_le_bytes(salt).wrapping_add(PAGE);
    let checksum = xxhash_rust::xxh3::xxh3_64_with_seed(&fields, group_seed);
    overwrite(&disk, path, PAGE, &[&checksum.to_le_bytes(), &fields[..]].concat());

    disk.fail_after(3);
    assert!(open(&disk, LEAST, 1).is_err());
    open(&disk, LEAST, 1).unwrap();
    disk.power_loss();
    disk
}

#[test]
fn a_torn_write_where_the_slots_would_be_is_no_damage_though_wiping_it_has_failed() {
    for seed in 0..20 {
        let disk = after_a_failed_wipe(seed);
        let (wal, replayed) = open(&disk, LEAST, 1).unwrap();
        assert!(replayed == batches([1], 30_000));
        assert!(wal.reader().read(BatchNo(1), 1).unwrap() == replayed);
    }
}

#[test]
fn a_torn_write_where_the_slots_would_be_hides_no_copy_from_a_salvage() {
    for seed in 0..20 {
        let disk = after_a_failed_wipe(seed);
        disk.remove("wal/000000000001.log").unwrap();
        let mut salvaged = Vec::new();
        salvage(&*disk, BatchNo(1), |no, batch| salvaged.push((no, batch))).unwrap();
        assert!(salvaged == batches([1], 30_000), "seed {seed}");
    }
}

#[test]
fn a_next_write_of_which_any_pages_have_landed_hides_no_copy_from_a_salvage() {
    let (disk, options) = (new_disk(0), Options::default());
    let (mut wal, _) = open(&disk, options, 1).unwrap();
    write(&mut wal, 100).unwrap();
    let (before, (path, pages)) = (disk.image(), locate(&disk, 1, 100));
    write(&mut wal, 100).unwrap();
    let at = pages[1];
    let mut next = [[0; PAGE_BYTES]; 2];
    disk.open(&path).unwrap().read_at(at, next.as_flattened_mut()).unwrap();
    let garbled = [7; PAGE_BYTES];
    for (header, parity) in [
        (None, Some(&next[1])),
        (None, Some(&garbled)),
        (Some(&next[0]), None),
        (Some(&next[0]), Some(&garbled)),
        (Some(&garbled), Some(&next[1])),
    ] {
        let disk = Arc::new(before.image());
        header.inspect(|page| overwrite(&disk, &path, at, *page));
        parity.inspect(|page| overwrite(&disk, &path, at + PAGE, *page));
        disk.flip_bit(&path, 8 * (pages[0] + 40));
        match open(&disk, options, 1) {
            Ok((_, replayed)) => assert!(replayed == batches([1], 100)),
            Err(error) => assert!(header.is_some() && matches!(error, OpenError::Damaged(_))),
        }
    }
}

#[test]
fn a_torn_write_that_was_dropped_stays_dropped_though_a_later_one_supplies_a_page() {
    let (disk, options) = (new_disk(0), Options::default());
    let (mut wal, _) = open(&disk, options, 1).unwrap();
    (0..22).for_each(|_| _ = write(&mut wal, 100).unwrap());
    write(&mut wal, 30_000).unwrap();
    let (path, pages) = locate(&disk, 23, 30_000);
    assert_eq!(pages[0], 3 * PAGE, "it begins a segment, so the recovery does not write over it");

    let mut missing = [0; PAGE_BYTES];
    disk.open(&path).unwrap().read_at(pages[2], &mut missing).unwrap();
    [pages[0], pages[2]].into_iter().for_each(|at| overwrite(&disk, &path, at, &[0; PAGE_BYTES]));
    assert_eq!(open(&disk, options, 1).unwrap().0.last(), BatchNo(22));
    overwrite(&disk, &path, pages[2], &missing);
    assert_eq!(open(&disk, options, 1).unwrap().0.last(), BatchNo(22));
}

#[test]
fn a_log_never_ends_before_its_checkpoint_though_a_torn_write_follows_a_bad_page() {
    let (disk, options) = (new_disk(0), Options::default());
    let (mut wal, _) = open(&disk, options, 1).unwrap();
    [100, 100, 9000].into_iter().for_each(|len| _ = write(&mut wal, len).unwrap());
    let (path, released) = locate(&disk, 2, 100);
    let (_, torn) = locate(&disk, 3, 9000);
    torn[1..].iter().for_each(|&at| overwrite(&disk, &path, at, &[0; PAGE_BYTES]));
    disk.flip_bit(&path, 8 * (released[0] + 40));
    match open(&disk, options, 3) {
        Ok((wal, _)) => assert_eq!(wal.last(), BatchNo(2)),
        Err(error) => assert!(matches!(error, OpenError::Damaged(_))),
    }
}

/// Nothing in the log tells this from a torn write. So the node's stamps say how far it must reach, and a
/// node without any waits for its peers.
#[test]
fn several_bad_pages_in_the_last_write_are_reported_if_a_stamp_says_that_it_was_synced() {
    let (disk, path, pages) = log_of(LEAST, 2, 9000);
    pages[1..].iter().for_each(|&at| overwrite(&disk, &path, at, &[0; PAGE_BYTES]));
    let opened = Wal::open(disk, LEAST, BatchNo(1), BatchNo(2), |_, _| {});
    assert!(matches!(opened, Err(OpenError::Damaged(_))));
}
