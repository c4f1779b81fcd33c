//! A purge leaves no byte of a released batch in any file.

use super::*;

const LEN: usize = 3000;

/// The batches up to `last` whose first bytes are in some file.
fn traces(disk: &SimDisk, last: u64) -> Vec<u64> {
    let mut all = Vec::new();
    for name in disk.list("wal").unwrap() {
        let (file, end) = (disk.open(&format!("wal/{name}")).unwrap(), all.len());
        all.resize(end + file.metadata().unwrap().len as usize, 0);
        file.read_at(0, &mut all[end..]).unwrap();
    }
    let is_found = |start: Bytes| all.windows(start.len()).any(|it| it == start);
    (1..=last).filter(|&no| is_found(payload(no, 256))).collect()
}

/// Its spares, and the segment in use, have been recycled.
fn worn_log(disk: &Arc<SimDisk>) -> Wal {
    let (mut wal, _) = open(disk, SMALL, 1).unwrap();
    for _ in 0..40 {
        let last = write(&mut wal, LEN).unwrap();
        wal.release(last, last);
    }
    wal
}

fn purge(wal: &mut Wal, needed: BatchNo) -> Result<bool, WriteError> {
    let purger = wal.purger();
    purger.begin();
    wal.release(needed, BatchNo(0));
    (0..10).try_for_each(|_| wal.tend_purge())?;
    assert!(!purger.is_done());
    purger.stop_wanting_old_files();
    wal.tend_purge()?;
    Ok(purger.is_done())
}

#[test]
fn a_purge_empties_an_idle_log_and_a_power_cut_at_any_step_loses_nothing() {
    for operations in 0.. {
        let disk = new_disk(operations);
        let mut wal = worn_log(&disk);
        assert!(traces(&disk, 40).len() > 3);
        disk.cut_power_after(operations);
        let is_done = purge(&mut wal, BatchNo(41)).unwrap_or(false);
        drop(wal);
        disk.power_loss();
        assert!(!is_done || traces(&disk, 40).is_empty());

        let (mut wal, _) = open(&disk, SMALL, 41).unwrap();
        write(&mut wal, LEN).unwrap();
        drop(wal);
        assert_eq!(open(&disk, SMALL, 41).unwrap().1, batches([41], LEN));
        if is_done {
            break;
        }
    }
}

#[test]
fn a_purge_waits_for_batches_that_are_needed_or_kept_beyond_the_cap() {
    for (needed, is_lifted) in [(40, false), (41, true)] {
        let disk = new_disk(0);
        let mut wal = worn_log(&disk);
        wal.lift_cap(is_lifted);
        assert!(!purge(&mut wal, BatchNo(needed)).unwrap());
        assert_eq!(wal.reader().read(BatchNo(40), 1).unwrap(), batches([40], LEN));
    }
}
