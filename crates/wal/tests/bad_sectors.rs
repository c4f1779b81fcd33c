//! A page that cannot be read fails a start, and costs nothing once it can be read again.

use std::sync::Arc;

use bytes::Bytes;
use flotilla_disk::{Disk, PAGE_BYTES, SimDisk};
use flotilla_types::BatchNo;
use flotilla_wal::{DIRECTORY, OpenError, Options, Reach, Wal};

const SMALL: Options = Options { segment_bytes: 32 << 10, cap_bytes: 512 << 10 };

fn open(disk: &Arc<SimDisk>) -> Result<Wal, OpenError> {
    Wal::open(disk.clone(), SMALL, BatchNo(1), BatchNo(0), |_, _| {})
}

/// Six batches of a page each, and every page of their log.
fn written() -> (Arc<SimDisk>, Vec<(String, u64)>) {
    let disk = Arc::new(SimDisk::new(1));
    let mut wal = open(&disk).unwrap();
    for number in 1..=6 {
        wal.append(BatchNo(number), &[Bytes::from(vec![number as u8; 3000])]);
        wal.sync().unwrap();
    }
    let paths = disk.list(DIRECTORY).unwrap().into_iter().map(|it| format!("{DIRECTORY}/{it}"));
    let pages = paths.flat_map(|path| {
        let len = disk.open(&path).unwrap().metadata().unwrap().len;
        (0..len).step_by(PAGE_BYTES).map(move |at| (path.clone(), at))
    });
    let pages = pages.collect();
    (disk, pages)
}

#[test]
fn a_log_with_any_one_unreadable_page_says_so_and_is_whole_once_that_has_passed() {
    let (sound, pages) = written();
    for (path, at) in pages {
        let disk = Arc::new(sound.image());
        disk.spoil_sector(&path, at);
        let error = open(&disk).map(|it| it.last()).unwrap_err();
        assert!(error.is_bad_sector(), "{error}");
        assert!(error.to_string().ends_with(&format!("byte {at} of {path}")), "{error}");
        disk.mend_sectors();
        assert_eq!(open(&disk).unwrap().last(), BatchNo(6), "byte {at} of {path}");
    }
}

#[test]
fn last_batches_that_a_start_could_not_read_are_not_taken_for_a_torn_tail() {
    let (disk, pages) = written();
    for (path, at) in pages {
        let mut middle = [0; 100];
        disk.open(&path).unwrap().read_at(at + 1000, &mut middle).unwrap();
        if [[5; 100], [6; 100]].contains(&middle) {
            disk.spoil_sector(&path, at);
        }
    }
    assert!(open(&disk).is_err_and(|it| it.is_bad_sector()));
    disk.mend_sectors();
    assert_eq!(open(&disk).unwrap().last(), BatchNo(6));
}

#[test]
fn a_log_of_which_nothing_can_be_read_is_left_as_it_is_and_the_error_names_a_file() {
    let (disk, pages) = written();
    for (path, at) in pages {
        [at, at + PAGE_BYTES as u64 - 1].into_iter().for_each(|at| disk.spoil_sector(&path, at));
    }
    assert!(matches!(open(&disk), Err(OpenError::Io(error)) if error.to_string().contains(".log")));
    disk.mend_sectors();
    assert_eq!(open(&disk).unwrap().last(), BatchNo(6));
}

#[test]
fn a_spare_that_cannot_be_read_is_replaced_only_if_the_rest_is_known_to_hold_every_write() {
    let (sound, pages) = written();
    let mut replaced = 0;
    for ((path, at), known) in pages.iter().flat_map(|it| [(it, 5), (it, 6), (it, 7)]) {
        let disk = Arc::new(sound.image());
        disk.spoil_sector(path, *at);
        let reach = Reach {
            must_reach: BatchNo(6),
            last_acknowledged: Some(BatchNo(known)),
            on_partial_group: &|| Ok(()),
        };
        match Wal::open_for(None, disk.clone(), SMALL, false, BatchNo(1), reach, |_, _| {}) {
            Ok(mut wal) => {
                assert_eq!((known, wal.last()), (6, BatchNo(6)), "byte {at} of {path}");
                for number in 7..=30 {
                    wal.append(BatchNo(number), &[Bytes::from(vec![0; 3000])]);
                    wal.sync().unwrap();
                }
                drop(wal);
                disk.power_loss();
                assert_eq!(open(&disk).unwrap().last(), BatchNo(30));
                replaced += 1;
            }
            Err(error) => {
                assert!(error.is_bad_sector(), "{error}");
                disk.mend_sectors();
                assert_eq!(open(&disk).unwrap().last(), BatchNo(6));
            }
        }
    }
    assert!(replaced > 0);
}
