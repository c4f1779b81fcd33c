//! Which of the front end's threads have [cores of their own](crate::os::affinity), as the loops do.
//!
//! They do only on a busy node that has a core for each of them and for each loop. A node that uses little of its cores
//! may be sharing them with others, which would all choose the same ones.

use crate::os::affinity::CoreShare;

/// From the first of these shares of its cores a node is busy, until it falls below the second.
const NODE_IS_BUSY: [f64; 2] = [0.5, 0.35];
/// Likewise for the share of its time that a thread is awake.
const THREAD_IS_BUSY: [f64; 2] = [0.3, 0.15];

#[derive(Default)]
pub struct Seating {
    is_busy: bool,
    /// For each of the front end's threads.
    seats: Vec<CoreShare>,
}

impl Seating {
    /// `awake` has each thread's share of the time. Calls `confine` with the number of each whose cores change.
    /// Returns how many have their own.
    pub fn revise(
        &mut self,
        cpu_share: f64,
        awake: &[f64],
        loops: usize,
        cores: usize,
        mut confine: impl FnMut(usize, CoreShare),
    ) -> usize {
        self.is_busy = cpu_share >= NODE_IS_BUSY[usize::from(self.is_busy)];
        self.seats.resize(awake.len(), CoreShare::ALL);
        let is_busy = |&it: &usize| {
            awake[it] >= THREAD_IS_BUSY[usize::from(self.seats[it] != CoreShare::ALL)]
        };
        let mut seated = Vec::from_iter((0..awake.len()).filter(is_busy));
        if !self.is_busy || loops + seated.len() > cores {
            seated.clear();
        }
        for (thread, seat) in self.seats.iter_mut().enumerate() {
            let own = |place| CoreShare { number: loops + place, of: loops + seated.len() };
            let new = seated.iter().position(|&it| it == thread).map_or(CoreShare::ALL, own);
            if std::mem::replace(seat, new) != new {
                confine(thread, new);
            }
        }
        seated.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_thread_has_cores_of_its_own_while_the_node_is_busy_and_there_are_enough() {
        // The node's share of its two cores, each thread's share of the time, the loops, and each thread's share of the cores.
        let story = [
            (0.4, [0.6, 0.0], 1, [(0, 1), (0, 1)]),
            (0.6, [0.6, 0.0], 1, [(1, 2), (0, 1)]),
            (0.4, [0.2, 0.2], 1, [(1, 2), (0, 1)]),
            (0.9, [0.6, 0.6], 1, [(0, 1), (0, 1)]),
            (0.9, [0.1, 0.6], 1, [(0, 1), (1, 2)]),
            (0.9, [0.1, 0.6], 2, [(0, 1), (0, 1)]),
        ];
        let (mut seating, mut seats) = (Seating::default(), [(0, 1); 2]);
        for (cpu_share, awake, loops, expected) in story {
            let confine = |thread: usize, it: CoreShare| seats[thread] = (it.number, it.of);
            let seated = seating.revise(cpu_share, &awake, loops, 2, confine);
            assert_eq!((seats, seated), (expected, expected.iter().filter(|it| it.1 > 1).count()));
        }
    }
}
