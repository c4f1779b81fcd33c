//! Random histories of commits, jobs, reads and faults.

use std::sync::Arc;

use flotilla_disk::SimDisk;
use rand::RngExt;

use crate::history::History;
use crate::rig::for_seeds;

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
    for_seeds(20, |seed| run(seed, 90));
}

#[test]
fn every_commit_outlasts_power_losses_failed_syncs_and_a_full_disk() {
    for_seeds(40, |seed| run(seed, 100));
}

#[test]
fn with_damage_everywhere_every_read_is_right_or_names_its_keys() {
    for_seeds(20, |seed| run(seed, 125));
}

#[test]
fn an_excerpt_shows_its_checkpoint_or_nothing_while_its_space_is_wanted() {
    for_seeds(12, |seed| {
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
