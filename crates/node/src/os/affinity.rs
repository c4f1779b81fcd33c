//! Keeps loops, and the front end's busy threads, off each other's cores.
//!
//! Left alone, the kernel can keep two of them on one core for seconds, while the other is idle or has a checkpoint.
//! So each gets an equal share of the process's cores. All other threads may use any of them.

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// One of so many equal shares of the cores.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CoreShare {
    pub number: usize,
    pub of: usize,
}

impl CoreShare {
    pub const ALL: CoreShare = CoreShare { number: 0, of: 1 };

    pub fn confine_this_thread(self) {
        self.confine(rustix::thread::gettid());
    }

    /// The process's cores are those of its first thread. A refusal costs only speed.
    pub fn confine(self, thread: Pid) {
        if let Ok(all) = sched_getaffinity(Some(rustix::process::getpid())) {
            sched_setaffinity(Some(thread), &self.among(all)).ok();
        }
    }

    fn among(self, all: CpuSet) -> CpuSet {
        if self.of > all.count() as usize {
            return all;
        }
        let (cores, mut share) = ((0..CpuSet::MAX_CPU).filter(|&it| all.is_set(it)), CpuSet::new());
        cores.skip(self.number).step_by(self.of).for_each(|core| share.set(core));
        share
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set_of(cores: &[usize]) -> CpuSet {
        let mut set = CpuSet::new();
        cores.iter().for_each(|&core| set.set(core));
        set
    }

    #[test]
    fn shares_divide_the_cores_unless_there_are_too_few() {
        let all = set_of(&[2, 3, 6, 7, 9]);
        let share = |number, of| CoreShare { number, of }.among(all);
        assert_eq!([share(0, 2), share(1, 2)], [set_of(&[2, 6, 9]), set_of(&[3, 7])]);
        assert_eq!([share(0, 1), share(5, 6)], [all; 2]);
    }

    #[test]
    fn a_thread_that_a_loop_starts_may_use_every_core() {
        let all = sched_getaffinity(None).unwrap();
        let (tell, told) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            CoreShare { number: 0, of: all.count() as usize }.confine_this_thread();
            assert_eq!(sched_getaffinity(None).unwrap().count(), 1);
            crate::lifecycle::failure::spawn("test", move || {
                tell.send(sched_getaffinity(None).unwrap()).unwrap()
            });
        });
        assert_eq!(told.recv(), Ok(all));
    }
}
