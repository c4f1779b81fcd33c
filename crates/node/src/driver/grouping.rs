//! How many loops run a node's workers.
//!
//! Each loop makes frames and batches of its own, and must be woken. So a node runs as few as
//! keep up: it doubles them once one stays busy, and halves them once that has long been safe.
//! It also leaves the front end its part of the cores, since threads that queue for a core cost more than they do.

use std::time::Duration;

use flotilla_multiraft::{WorkerCount, WorkerSet};

use crate::os::affinity::CoreShare;

/// With this share of its time in turns a loop is busy, and with that one it is far behind.
const BUSY: f64 = 0.7;
const FULL: f64 = 0.9;
/// For so long, half as many loops must have been able to do the work without being busy.
const CALM_FOR: Duration = Duration::from_secs(2);
/// A loop is added only for each such share of a core that the process gets.
const CORES_PER_LOOP: f64 = 0.25;
/// Loops that could each have less of a core than this would take more from the front end than they add.
const LEAST_PART_OF_A_CORE: f64 = 2.0 / 3.0;
const READINGS_AVERAGED: f64 = 4.0;
/// The sockets take about a thirtieth of a core for each loop.
const MOST_WITHOUT_SOCKET_LOOP: usize = 4;

/// Loop 0 has the sockets. It also runs its share of the workers, unless there are many loops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grouping {
    pub workers: WorkerCount,
    /// Those that run workers.
    pub loops: usize,
    /// The front end's threads that have [cores of their own](super::seating).
    pub fronts: usize,
}

impl Grouping {
    pub fn loop_of(self, worker: usize) -> usize {
        usize::from(self.loops > MOST_WITHOUT_SOCKET_LOOP)
            + worker * self.loops / self.workers.get()
    }

    pub fn cores_of(self, number: usize) -> CoreShare {
        let number = number.checked_sub(self.loop_of(0)).filter(|&it| it < self.loops);
        number.map_or(CoreShare::ALL, |number| CoreShare { number, of: self.loops + self.fronts })
    }

    pub fn workers_of(self, number: usize) -> WorkerSet {
        (0..self.workers.get()).filter(|&worker| self.loop_of(worker) == number).collect()
    }
}

#[derive(Default)]
pub struct Regrouping {
    was_busy: bool,
    calm_for: Duration,
    /// The cores that all the loops have been at work on, and all the front end's threads. Both are averaged.
    work: [f64; 2],
}

/// A loop that mostly waits for a core looks busy too, and further loops would only wait beside it.
pub fn loops_worth_having(cores_used: f64) -> usize {
    ((cores_used / CORES_PER_LOOP) as usize).next_power_of_two()
}

impl Regrouping {
    /// The loops' part of the `cores`, if those are divided in proportion to the work of the loops and of the front end.
    /// It is the `workers`, halved as often as need be, so that each loop has as many.
    pub fn fair_loops(
        &mut self,
        loops_work: f64,
        front_work: f64,
        cores: usize,
        workers: usize,
    ) -> usize {
        let [loops, front] = &mut self.work;
        *loops += (loops_work - *loops) / READINGS_AVERAGED;
        *front += (front_work - *front) / READINGS_AVERAGED;
        let part = cores as f64 * *loops / (*loops + *front).max(f64::EPSILON);
        let halved = |&it: &usize| (it > 1).then(|| it.div_ceil(2));
        let mut counts = std::iter::successors(Some(workers), halved);
        counts.find(|&it| part >= it as f64 * LEAST_PART_OF_A_CORE).unwrap_or(1)
    }

    /// Returns how many loops there should be, if they have spent these `shares` of `elapsed` in turns.
    /// More than the `most` are taken away as slowly as idle ones.
    pub fn loops_after(&mut self, shares: &[f64], most: usize, elapsed: Duration) -> usize {
        let (loops, share) = (shares.len(), shares.iter().copied().fold(0.0, f64::max));
        let if_halved = shares.iter().sum::<f64>() / loops.div_ceil(2) as f64;
        let is_calm = share.max(if_halved) < BUSY || loops > most;
        self.calm_for = if is_calm { self.calm_for + elapsed } else { Duration::ZERO };
        let was_busy = std::mem::replace(&mut self.was_busy, share >= BUSY);
        if self.calm_for >= CALM_FOR {
            self.calm_for = Duration::ZERO;
            return loops.div_ceil(2);
        }
        match share {
            _ if loops >= most => loops,
            FULL.. => most,
            BUSY.. if was_busy => most.min(2 * loops),
            _ => loops,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sockets_get_a_loop_of_their_own_only_beside_many_others() {
        let loops_of = |loops| {
            let grouping = Grouping { workers: WorkerCount::new(6), loops, fronts: 0 };
            [0, 1, 2, 3, 4, 5].map(|worker| grouping.loop_of(worker))
        };
        assert_eq!([1, 2, 6].map(loops_of), [[0; 6], [0, 0, 0, 1, 1, 1], [1, 2, 3, 4, 5, 6]]);
    }

    #[test]
    fn only_loops_with_workers_divide_the_cores() {
        let cores_of = |loops, number| {
            let share =
                Grouping { workers: WorkerCount::new(8), loops, fronts: 0 }.cores_of(number);
            (share.number, share.of)
        };
        assert_eq!([0, 1, 2].map(|it| cores_of(2, it)), [(0, 2), (1, 2), (0, 1)]);
        assert_eq!([0, 1, 8].map(|it| cores_of(8, it)), [(0, 1), (0, 8), (7, 8)]);
    }

    #[test]
    fn a_node_that_gets_little_of_the_cores_is_worth_few_loops() {
        assert_eq!([0.0, 0.4, 0.5, 1.0, 1.3, 3.0].map(loops_worth_having), [1, 1, 2, 4, 8, 16]);
    }

    #[test]
    fn the_loops_leave_the_front_end_its_part_of_the_cores() {
        // The work of the loops and of the front end, the cores, and the loops that there may be.
        for (loops, front, cores, fair) in [
            (0.9, 0.2, 2, 2),
            (0.9, 0.7, 2, 1),
            (3.0, 3.0, 8, 4),
            (6.0, 2.0, 8, 8),
            (0.0, 0.0, 8, 1),
        ] {
            assert_eq!(Regrouping::default().fair_loops(loops, front, cores, cores), fair);
        }
        let (mut regrouping, tenth) = (Regrouping::default(), Duration::from_millis(100));
        let loops = Vec::from_iter((0..20).map(|_| regrouping.loops_after(&[0.95; 2], 1, tenth)));
        assert_eq!(loops[18..], [2, 1]);
    }

    #[test]
    fn loops_are_added_soon_and_taken_away_slowly() {
        let mut regrouping = Regrouping::default();
        // The work in cores, for how many tenths of a second, and the loops after that.
        let story = [
            (0.6, 99, 1),
            (0.8, 1, 1),
            (0.8, 99, 2),
            (5.0, 1, 8),
            (1.5, 19, 8),
            (1.5, 99, 4),
            (0.1, 40, 1),
        ];
        let mut loops = 1;
        for (cores, tenths, expected) in story {
            for _ in 0..tenths {
                let shares = vec![f64::min(cores / loops as f64, 1.0); loops];
                loops = regrouping.loops_after(&shares, 8, Duration::from_millis(100));
            }
            assert_eq!(loops, expected, "at {cores} cores");
        }
    }
}
