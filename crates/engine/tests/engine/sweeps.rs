//! One short history, run again with a fault at each operation of the disk, or each byte on it.

use std::sync::Arc;

use flotilla_disk::{Disk, PAGE_BYTES, SimDisk, Stray};
use flotilla_engine::{Error, Result};
use rand::RngExt;

use crate::history::{History, ROOMY, for_histories};
use crate::rig::*;

const SCALE: usize = 240;

/// Ends with a purge, and then a drop whose space is given back.
fn live_through(history: &mut History, mut between: impl FnMut(&History) -> bool) -> Result<()> {
    for step in 0..60 {
        match step {
            30 => history.purge(),
            36 => history.reopen()?,
            50 => history.drop_range(vec![PLAIN]..vec![LOGS, 121])?,
            51.. => history.work()?,
            _ if step % 2 == 0 => history.commit()?,
            _ => history.work()?,
        }
        if !between(history) {
            break;
        }
    }
    Ok(())
}

/// Calls `check` soon after each fault, with the error that it caused.
fn sweep(
    is_harm: bool,
    fault: impl Fn(&SimDisk, u64) + Sync,
    check: impl Fn(&mut History, Result<()>) + Sync,
) {
    for_histories(2, |seed| {
        let disk = Arc::new(SimDisk::new(seed));
        let (mut history, mut has_sealed) =
            (History::new(disk.clone(), seed, SCALE).unwrap(), false);
        let note_chunks =
            |it: &History| (has_sealed |= it.rig.store.stats().sealed_bytes > 0, true).1;
        live_through(&mut history, note_chunks).unwrap();
        assert_eq!(has_sealed, history.load.seals);
        println!("seed {seed} has {} operations", disk.operations());
        for_each("operation", 0..disk.operations(), |operation| {
            let disk = Arc::new(SimDisk::new(seed));
            fault(&disk, operation);
            let Ok(mut history) = History::new(disk.clone(), seed, SCALE) else {
                disk.power_loss();
                disk.set_capacity(ROOMY);
                return go_on(&mut History::new(disk, seed, SCALE).expect("it can be created"));
            };
            history.is_harmed = is_harm;
            let outcome =
                live_through(&mut history, |it| it.rig.disk.operations() <= operation + 100);
            history.load.rng = rand::SeedableRng::seed_from_u64(seed << 32 | operation);
            // The disk's draws must differ too.
            (0..operation).for_each(|_| _ = disk.salt());
            check(&mut history, outcome);
        });
    });
}

fn go_on(history: &mut History) {
    history.commit().and_then(|()| history.work()).unwrap();
    history.rig.disk.power_loss();
    history.reopen().unwrap();
}

#[test]
fn a_power_loss_at_any_operation_leaves_the_last_checkpoint_or_the_one_under_way() {
    sweep(false, SimDisk::cut_power_after, |history, outcome| {
        assert!(matches!(outcome, Err(Error::Io(_))), "{outcome:?}");
        history.recover().unwrap();
        go_on(history);
    });
}

/// The sweep tries only one way of tearing at each operation, and some ways are rare.
#[test]
fn a_commit_is_atomic_however_its_pages_are_torn() {
    for_seeds(1000, |seed| {
        for operations in 0.. {
            let rig = Rig::new(seed);
            rig.commit(&[], &puts(PLAIN, 0..1, b"old")).unwrap();
            rig.disk.cut_power_after(operations);
            let is_confirmed = rig.commit(&[], &puts(PLAIN, 0..1, b"new")).is_ok();
            rig.disk.power_loss();
            let snapshot = Rig::open(rig.disk).unwrap().store.snapshot();
            let found = snapshot.get(&key(PLAIN, 0), None).unwrap().unwrap();
            assert!(found == "new" || (found == "old" && !is_confirmed));
            if is_confirmed {
                break;
            }
        }
    });
}

/// After a failed sync, what can be read may never reach the device.
#[test]
fn a_failure_of_any_operation_and_a_power_loss_after_the_restart_lose_nothing() {
    sweep(false, SimDisk::fail_after, |history, outcome| {
        assert!(matches!(outcome, Err(Error::Io(_))), "{outcome:?}");
        history.rig.disk.cut_power_after(history.load.rng.random_range(0..24));
        _ = history.reopen().and_then(|()| history.drop_range(vec![PLAIN]..vec![PLAIN, 9]));
        history.recover().unwrap();
        go_on(history);
    });
}

#[test]
fn a_disk_that_fills_at_any_operation_loses_nothing_and_works_when_space_returns() {
    sweep(false, SimDisk::fill_after, |history, outcome| {
        assert!(matches!(outcome, Ok(()) | Err(Error::Full)), "{outcome:?}");
        history.work().and_then(|()| history.check_all()).unwrap();
        if history.load.rng.random() {
            history.recover().unwrap();
        }
        history.rig.disk.set_capacity(ROOMY);
        go_on(history);
    });
}

/// The harm was to one file, so it has left a copy of the manifest.
fn check_harm(history: &mut History, outcome: Result<()>) {
    outcome.and_then(|()| history.reopen()).and_then(|()| history.check_keys()).unwrap();
    history.work().and_then(|()| history.repair()).unwrap();
    assert_eq!(history.check_all(), Ok(Vec::new()));
}

#[test]
fn any_write_that_is_lost_costs_only_the_keys_that_are_named() {
    let lose = |disk: &SimDisk, after| disk.stray_after(after, Stray::Lost);
    sweep(true, lose, check_harm);
}

#[test]
fn any_write_that_is_misdirected_gives_no_wrong_answer_and_no_older_checkpoint() {
    let misdirect = |disk: &SimDisk, after| disk.stray_after(after, Stray::Misdirected);
    sweep(true, misdirect, check_harm);
}

/// Few bytes, in every kind of block: both roots, a chain of records, filters, indexes and entries.
fn small_history(seed: u64, commits: usize) -> History {
    let mut history = History::new(Arc::new(SimDisk::new(seed)), seed, 12).unwrap();
    for commit in 0..commits {
        history.commit().unwrap();
        if commit < 6 {
            history.work().unwrap();
        } else if commit == 7 && history.load.seals {
            history.settle(1);
        }
    }
    assert!(commits < 9 || history.load.seals == (history.rig.store.stats().sealed_bytes > 0));
    history
}

#[test]
fn a_flipped_bit_in_any_byte_costs_at_most_one_segment_and_never_a_mirrored_key() {
    for_histories(1, |seed| {
        let mut bytes = Vec::new();
        for (path, contents) in files(&small_history(seed, 9).rig.disk) {
            for (start, page) in (0..).step_by(PAGE_BYTES).zip(contents.chunks(PAGE_BYTES)) {
                let used = page.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 9);
                // A page that is full is inside a large value.
                let places =
                    (0..used.min(PAGE_BYTES)).step_by(if used > PAGE_BYTES { 61 } else { 1 });
                bytes.extend(places.map(|at| (path.clone(), (start + at) as u64)));
            }
        }
        println!("seed {seed} has {} bytes", bytes.len());
        for_each("byte", 0..bytes.len() as u64, |number| {
            let (mut history, (path, at)) = (small_history(seed, 9), &bytes[number as usize]);
            history.rig.disk.flip_bit(path, 8 * at + number % 8);
            history.is_harmed = true;
            history.reopen().and_then(|()| history.check_keys()).unwrap();
            let mut damaged = history.check_all().unwrap();
            damaged.dedup();
            assert!(damaged.len() <= 1 && damaged.iter().all(|keys| keys.start[0] != MIRRORED));
            // Filters are loaded, and then everything is compacted.
            history.settle(1);
            history.check_keys().unwrap();
            history.purge();
            history.settle(51);
            assert!(!history.rig.store.is_purging());
            history.repair().unwrap();
            assert_eq!(history.check_all(), Ok(Vec::new()));
        });
    });
}

#[test]
fn a_file_that_is_missing_old_or_cut_short_gives_no_wrong_answer_and_no_older_checkpoint() {
    for_histories(4, |seed| {
        for (path, bytes) in files(&small_history(seed, 12).rig.disk) {
            let older = (0..12).flat_map(|commits| files(&small_history(seed, commits).rig.disk));
            let older = older.filter(|it| it.0 == path).map(|it| it.1);
            let cut = (0..bytes.len()).step_by(PAGE_BYTES / 2).map(|len| bytes[..len].to_vec());
            for wrong in older.chain(cut).map(Some).chain([None]) {
                let mut history = small_history(seed, 12);
                let disk = &history.rig.disk;
                match wrong {
                    Some(wrong) => disk.create(&path).unwrap().write_at(0, &wrong).unwrap(),
                    None => disk.remove(&path).unwrap(),
                }
                history.is_harmed = true;
                check_harm(&mut history, Ok(()));
            }
        }
    });
}
