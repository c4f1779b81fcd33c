//! Storage pressure: one number from 0 to 1 for how far the disk is behind the writers.
//!
//! ```text
//! 0 ───────────────────────── 0.5 ──────────── 0.75 ──────────── 1
//!   background work hurries       writers may    writers must     writes
//!   more and more                 not speed up   slow down        are refused
//! ```
//!
//! It is the highest of three parts. [`crate::worker::throttle`] does the slowing.

use flotilla_disk::IoClass;
use flotilla_shard::Debt;
use flotilla_types::BatchNo;

use crate::Config;

/// From here on writers are throttled, and background work goes as fast as it can.
pub const THROTTLED: f64 = 0.5;
/// Above this, writers get less than they have been getting.
pub const SLOWED: f64 = 0.75;
/// A debt of compaction above this holds back any catch-up that no shard waits for. Writers have
/// been slowed before, so they cannot hold the debt here for ever.
pub const CATCH_UP_YIELDS: f64 = 0.85;

/// What the driver measures.
#[derive(Clone, Copy, Debug)]
pub struct Storage {
    pub free_bytes: u64,
    pub debt: Debt,
    /// See [`flotilla_shard::Engine::damage_count`].
    pub damage_count: u64,
    /// The first that the WAL still holds.
    pub oldest_batch: BatchNo,
    /// The most that it can hold, by its cap and the free space.
    pub wal_cap_bytes: u64,
}

impl Storage {
    /// What a compaction has borrowed counts, so that writers feel only what they have taken. But the
    /// WAL cannot use the engine's room, so a third of it all must be really free.
    pub(crate) fn usable_bytes(&self) -> u64 {
        self.free_bytes
            .saturating_add(self.debt.reusable_bytes.min(self.free_bytes.saturating_mul(2)))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Pressure {
    pub checkpoints: f64,
    pub compaction: f64,
    pub space: f64,
}

impl Pressure {
    pub(crate) fn of(unflushed_bytes: usize, storage: Storage, config: &Config) -> Pressure {
        let scarce = config.scarce_disk_bytes();
        let until_stop = config.backlogged_bytes().saturating_sub(unflushed_bytes) as u64;
        let until_reserve = storage.usable_bytes().saturating_sub(scarce.start);
        let nearness = |room: u64, warning: u64| (1.0 - room as f64 / warning as f64).max(0.0);
        Pressure {
            checkpoints: nearness(until_stop, config.checkpoint_bytes as u64),
            compaction: storage.debt.compaction.clamp(0.0, 1.0).into(),
            space: nearness(until_reserve, scarce.end - scarce.start),
        }
    }

    pub fn level(self) -> f64 {
        self.backlog().max(self.space)
    }

    /// The parts that pass with time alone.
    pub fn backlog(self) -> f64 {
        self.checkpoints.max(self.compaction)
    }

    /// Whether those parts make writers queue.
    pub fn is_backlogged(self) -> bool {
        self.backlog() > THROTTLED
    }

    /// For the [scheduler](flotilla_disk::IoScheduler). Checkpoints are seconds from their stop where
    /// compaction is minutes from its, so they come first.
    pub fn urgencies(self) -> [(IoClass, f64); 3] {
        let [checkpoints, compaction, space] =
            [self.checkpoints, self.compaction, self.space].map(|part| (part / THROTTLED).min(1.0));
        [
            (IoClass::Checkpoint, checkpoints),
            (IoClass::Compaction, compaction.max(space) * (1.0 - checkpoints)),
            (IoClass::Deletion, space),
        ]
    }
}

/// A write needs a majority, so one neighbour alone slows nobody. With more than three nodes, the
/// median stands in for each copyset's own majority.
pub fn of_majority(own: f64, neighbours: impl Iterator<Item = f64>) -> f64 {
    let mut all: Vec<f64> = neighbours.chain([own]).collect();
    all.sort_by(f64::total_cmp);
    all[all.len() / 2]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_part_rises_evenly_to_its_stop() {
        let config =
            Config { checkpoint_bytes: 100, disk_reserve_bytes: 1000, ..Config::default() };
        #[rustfmt::skip]
        let table = [
            // Unflushed, debt, free, reusable; and the three parts.
            (150, 0.0, 4200, 0, [0.0, 0.0, 0.0]),
            (200, 0.0, 9000, 0, [0.5, 0.0, 0.0]),
            (250, 0.25, 9000, 0, [1.0, 0.25, 0.0]),
            (900, 7.0, 9000, 0, [1.0, 1.0, 0.0]),
            (0, 0.0, 1800, 0, [0.0, 0.0, 0.75]),
            (0, 0.0, 1800, 800, [0.0, 0.0, 0.5]),
            (0, 0.0, 1000, 0, [0.0, 0.0, 1.0]),
            (0, 0.0, 600, 9000, [0.0, 0.0, 0.75]),
            (0, 0.0, 330, 9000, [0.0, 0.0, 1.0]),
        ];
        for (unflushed, compaction, free_bytes, reusable_bytes, parts) in table {
            let debt = Debt { compaction, reusable_bytes };
            let storage = Storage {
                free_bytes,
                debt,
                damage_count: 0,
                oldest_batch: BatchNo(1),
                wal_cap_bytes: 0,
            };
            let pressure = Pressure::of(unflushed, storage, &config);
            assert_eq!([pressure.checkpoints, pressure.compaction, pressure.space], parts);
            assert_eq!(pressure.level(), parts.into_iter().fold(0.0, f64::max));
        }
    }

    #[test]
    fn what_the_log_leaves_free_slows_no_writer() {
        for checkpoint_bytes in [64 << 10, 16 << 20, 128 << 20] {
            let config = Config { checkpoint_bytes, ..Config::default() };
            let free_bytes = config.unthrottled_disk_bytes() - config.congested_bytes() as u64;
            let (debt, oldest_batch) = (Debt::default(), BatchNo(1));
            let storage =
                Storage { free_bytes, debt, damage_count: 0, oldest_batch, wal_cap_bytes: 0 };
            assert!(Pressure::of(0, storage, &config).space < THROTTLED);
            assert!(free_bytes > config.disk_reserve_bytes / 8 * 9);
        }
    }

    #[test]
    fn background_work_is_at_full_speed_before_writers_are_throttled() {
        let table = [
            ([0.0, THROTTLED, 0.0], [0.0, 1.0, 0.0]),
            ([0.0, 0.1, 0.25], [0.0, 0.5, 0.5]),
            ([0.25, 0.9, 0.0], [0.5, 0.5, 0.0]),
            ([THROTTLED, 0.9, 0.9], [1.0, 0.0, 1.0]),
        ];
        for ([checkpoints, compaction, space], expected) in table {
            let urgencies = Pressure { checkpoints, compaction, space }.urgencies();
            assert_eq!(urgencies.map(|(_, urgency)| urgency), expected);
        }
    }

    #[test]
    fn one_disk_of_three_does_not_make_a_majority() {
        let table: [(_, &[_], _); 5] = [
            (0.2, &[], 0.2),
            (0.9, &[0.0, 0.0], 0.0),
            (0.1, &[0.9, 0.0], 0.1),
            (0.1, &[0.9, 0.8], 0.8),
            (0.1, &[0.9], 0.9),
        ];
        for (own, neighbours, expected) in table {
            assert_eq!(of_majority(own, neighbours.iter().copied()), expected);
        }
    }
}
