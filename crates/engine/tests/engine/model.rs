//! Random histories of commits, jobs, reads and faults.

use std::sync::Arc;

use flotilla_disk::SimDisk;
use rand::RngExt;

use crate::history::{History, for_histories};
use crate::rig::files;

fn run(seed: u64, choices: u8) {
    let mut history = History::new(Arc::new(SimDisk::new(seed)), seed, 600).unwrap();
    for _ in 0..400 {
        let choice = history.load.rng.random_range(0..choices);
        if !history.endure(choice) {
            return;
        }
    }
}

#[test]
fn every_read_is_right_and_every_purge_is_complete() {
    for_histories(20, |seed| run(seed, 90));
}

#[test]
fn every_commit_outlasts_power_losses_failed_syncs_and_a_full_disk() {
    for_histories(40, |seed| run(seed, 100));
}

#[test]
fn with_damage_everywhere_every_read_is_right_or_names_its_keys() {
    for_histories(20, |seed| run(seed, 125));
}

#[test]
fn purges_go_around_bad_sectors_and_give_nothing_up() {
    for_histories(20, |seed| {
        let disk = Arc::new(SimDisk::new(seed));
        let mut history = History::new(disk.clone(), seed, 600).unwrap();
        for _ in 0..3 {
            (0..20).for_each(|_| history.commit().and_then(|()| history.work()).unwrap());
            for (path, bytes) in files(&disk).iter().filter(|it| it.0.ends_with(".heap")) {
                disk.spoil_sector(path, history.load.rng.random_range(0..=bytes.len() as u64));
            }
            history.is_harmed = true;
            history.purge();
            history.settle(1200);
            assert!(!history.rig.store.is_purging());
            (0..200).for_each(|_| history.check_reads().unwrap());

            disk.mend_sectors();
            history.is_harmed = false;
            history.reopen().and_then(|()| history.check_keys()).unwrap();
            assert_eq!(history.check_all(), Ok(Vec::new()));
            history.purge();
            history.settle(120);
        }
    });
}

#[test]
fn an_excerpt_shows_its_checkpoint_or_nothing_while_its_space_is_wanted() {
    for_histories(12, |seed| {
        let disk = Arc::new(SimDisk::new(seed));
        let (mut history, mut readers) = (History::new(disk, seed, 600).unwrap(), Vec::new());
        for round in 0..300 {
            // Commits, jobs and a disk that fills. No reader outlasts a restart.
            let choice = history.load.rng.random_range(0..60);
            assert!(history.endure(if choice < 55 { choice } else { choice + 35 }));
            if round % 10 == 0 {
                readers.push(history.slow_reader());
                readers.retain(|it| it.check() && history.load.rng.random_ratio(5, 6));
            }
        }
    });
}
