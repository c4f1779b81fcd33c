//! What real and simulated disks must do alike.

use std::io::ErrorKind;

use super::*;

const PAGE: u64 = PAGE_BYTES as u64;

/// The temporary directory may or may not allow direct I/O, and memory seldom has sectors.
fn on_each_disk(test: impl Fn(&dyn Disk)) {
    test(&SimDisk::new(1));
    for dir in [tempfile::tempdir(), tempfile::tempdir_in("/dev/shm")].into_iter().flatten() {
        test(&RealDisk::new(dir.path()).unwrap());
    }
}

/// A direct file of `len` bytes that differ from their neighbours, and those bytes.
fn patterned(disk: &dyn Disk, len: usize) -> (Arc<dyn File>, Vec<u8>) {
    let bytes: Vec<u8> = (0..len).map(|at| (at % 251) as u8 + 1).collect();
    let mut pages = AlignedBuf::default();
    bytes.chunks(1000).for_each(|part| pages.extend_from_slice(part));
    pages.pad_to_page();
    let file = disk.create("f").and_then(|_| disk.open_direct("f")).unwrap();
    file.write_at(0, &pages).and(file.set_len(len as u64)).and(file.sync()).unwrap();
    (file, bytes)
}

#[test]
fn a_direct_file_reads_any_range_and_writes_only_whole_pages() {
    on_each_disk(|disk| {
        let (file, bytes) = patterned(disk, 10_000);
        for range in [0..4096, 1..2, 500..9000, 9990..10_000, 7..7] {
            let mut got = vec![0; range.len()];
            file.read_at(range.start as u64, &mut got).unwrap();
            assert_eq!(got, bytes[range]);
        }
        assert_eq!(file.read_at(9990, &mut [0; 11]).unwrap_err().kind(), ErrorKind::UnexpectedEof);
        let pages = AlignedBuf::zeroed(2 * PAGE_BYTES);
        for (offset, part) in [(512, 0..4096), (0, 0..512), (0, 512..4608)] {
            let refusal = file.write_at(offset, &pages[part]).unwrap_err();
            assert_eq!(refusal.kind(), ErrorKind::InvalidInput);
        }
    });
}

#[test]
fn space_is_taken_by_allocating_and_given_back_by_punching_or_cutting() {
    on_each_disk(|disk| {
        let (file, bytes) = patterned(disk, 4 * PAGE_BYTES);
        let pages =
            || file.metadata().map(|it| (it.len / PAGE, it.allocated_bytes / PAGE)).unwrap();
        file.allocate(0..8 * PAGE).unwrap();
        assert_eq!(pages(), (8, 8));
        file.punch_hole(PAGE..3 * PAGE).unwrap();
        assert_eq!(pages(), (8, 6));
        let mut got = vec![1; 5 * PAGE_BYTES];
        file.read_at(0, &mut got).unwrap();
        let zeros = [0; PAGE_BYTES];
        let (first, last) = (&bytes[..PAGE_BYTES], &bytes[3 * PAGE_BYTES..]);
        assert!(got == [first, &zeros, &zeros, last, &zeros].concat());
        file.set_len(2 * PAGE).unwrap();
        assert_eq!(pages(), (2, 1));
    });
}

#[test]
fn a_full_simulated_disk_refuses_to_fill_a_hole() {
    let disk = SimDisk::new(1);
    let (file, _) = patterned(&disk, 2 * PAGE_BYTES);
    file.punch_hole(0..PAGE).unwrap();
    disk.set_capacity(PAGE);
    let page = AlignedBuf::zeroed(PAGE_BYTES);
    assert_eq!(file.write_at(0, &page).unwrap_err().kind(), ErrorKind::StorageFull);
    assert_eq!(file.allocate(0..PAGE).unwrap_err().kind(), ErrorKind::StorageFull);
    file.write_at(PAGE, &page).unwrap();
}

#[test]
fn a_batch_gives_each_range_its_own_bytes_or_its_own_error() {
    on_each_disk(|disk| {
        let (direct, bytes) = patterned(disk, 1_000_001);
        let files = [direct, disk.open("f").unwrap()];
        // More than the ring or one buffer holds, and the last ends with the file.
        let ranges = || (0..=300).map(|n| (&files[n % 2], 1_000_000 - n * 3001, 1 + n * 17));
        for method in [ReadMethod::IoUring, ReadMethod::Plain] {
            let mut batch = ReadBatch::new(method);
            let mut kept = Vec::new();
            for count in [5, 301, 3] {
                for (file, at, len) in ranges().take(count).chain(ranges().take(2)) {
                    let waits = batch.read(file, 0, at as u64, len).unwrap_err();
                    assert_eq!(waits.kind(), ErrorKind::WouldBlock);
                }
                assert_eq!(batch.submit(), count);
                batch.read(&files[0], 0, 1_000_000, 2).unwrap_err();
                assert_eq!(batch.submit(), 1);
                let past_the_end = batch.read(&files[0], 0, 1_000_000, 2).unwrap_err();
                assert_eq!(past_the_end.kind(), ErrorKind::UnexpectedEof);
                for (file, at, len) in ranges().take(count) {
                    kept.push((batch.read(file, 0, at as u64, len).unwrap(), &bytes[at..][..len]));
                }
                batch.clear();
            }
            assert!(kept.iter().all(|(got, expected)| got == expected));
        }
    });
}

#[test]
fn a_batch_reads_a_range_again_for_its_next_contents() {
    on_each_disk(|disk| {
        let (file, mut batch) = (disk.create("f").unwrap(), ReadBatch::new(ReadMethod::best()));
        for contents in [1, 2] {
            file.write_at(0, &[contents]).unwrap();
            batch.read(&file, contents.into(), 0, 1).unwrap_err();
            batch.submit();
            assert_eq!(batch.read(&file, contents.into(), 0, 1).unwrap(), [contents][..]);
        }
    });
}

#[test]
fn a_batch_that_changes_threads_falls_back_and_still_reads() {
    on_each_disk(|disk| {
        let (file, bytes) = patterned(disk, 100);
        let mut batch = std::thread::spawn(|| ReadBatch::new(ReadMethod::best())).join().unwrap();
        batch.read(&file, 0, 10, 20).unwrap_err();
        batch.submit();
        assert_eq!(batch.read(&file, 0, 10, 20).unwrap(), bytes[10..30]);
    });
}

#[test]
fn other_users_cannot_read_what_a_real_disk_creates() {
    use std::os::unix::fs::PermissionsExt;

    let folder = tempfile::tempdir().unwrap();
    let disk = RealDisk::new(folder.path()).unwrap();
    disk.create_dir("wal").unwrap();
    disk.create("wal/segment").unwrap();
    for path in ["wal", "wal/segment"] {
        let mode = folder.path().join(path).metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o007, 0, "{path}");
    }
}
