//! Lets a checkpoint use only the time that nothing else wants, for as long as it can afford to.
//!
//! A niced thread still takes a core for milliseconds. One with Linux's idle policy leaves it the
//! moment that another wakes. But it can starve, and may hold a lock meanwhile. So a second thread
//! watches it, and gives it the usual priority whenever it is starved or its work is urgent.
//!
//! Coming back needs `CAP_SYS_NICE` or an `RLIMIT_NICE` of 20. With neither, nothing is lowered.

use std::sync::LazyLock;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::Pid;

/// A thread is starved for at most twice this long.
const LOOK_INTERVAL: Duration = Duration::from_millis(10);
/// A thread that wants a core is starved if it has had less than this share of one since the last look.
const LEAST_SHARE: f64 = 0.1;

static CAN_COME_BACK: LazyLock<bool> = LazyLock::new(|| {
    let trial = || {
        let me = rustix::thread::gettid();
        // Raising a niceness is always allowed, and lowering it needs the same right as leaving the
        // idle policy. Trying that policy itself could leave this thread too starved to answer.
        let Ok(niceness) = rustix::process::getpriority_process(Some(me)) else { return false };
        let set = |niceness| rustix::process::setpriority_process(Some(me), niceness).is_ok();
        niceness < 19 && set(niceness + 1) && set(niceness)
    };
    thread::Builder::new().spawn(trial).is_ok_and(|trial| trial.join().unwrap_or(false))
});

/// Runs `work` on the calling thread. `is_urgent` must take no lock that `work` takes.
pub fn in_spare_time<T>(is_urgent: impl Fn() -> bool + Send, work: impl FnOnce() -> T) -> T {
    let Some(worker) = Worker::current().filter(|_| *CAN_COME_BACK) else { return work() };
    thread::scope(|scope| {
        let (_working, ended) = mpsc::channel::<()>();
        // Only the watcher lowers the priority, so if it cannot start then nothing is lowered.
        let watcher = thread::Builder::new().name("spare-time".into());
        watcher.spawn_scoped(scope, move || worker.watch(is_urgent, &ended)).ok();
        work()
    })
}

struct Worker {
    id: Pid,
    clock: libc::clockid_t,
}

#[expect(unsafe_code, reason = "no library that we use wraps these calls")]
impl Worker {
    /// `None` if an operator has given the process a policy, which is then left alone.
    fn current() -> Option<Worker> {
        let mut clock = 0;
        // SAFETY: the pointer is to a local, and the thread is this one.
        let is_usual = unsafe {
            libc::sched_getscheduler(0) == libc::SCHED_OTHER
                && libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock) == 0
        };
        is_usual.then(|| Worker { id: rustix::thread::gettid(), clock })
    }

    fn watch(&self, is_urgent: impl Fn() -> bool, ended: &mpsc::Receiver<()>) {
        let (mut looked_at, mut used) = (Instant::now(), self.cpu_time());
        // Work that ends before the first look is never lowered.
        while ended.recv_timeout(LOOK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            let before = (looked_at, used);
            (looked_at, used) = (Instant::now(), self.cpu_time());
            let share = used.saturating_sub(before.1).div_duration_f64(looked_at - before.0);
            let is_starved = share < LEAST_SHARE && self.wants_a_core();
            self.set_policy(if share < flotilla_shard::knob!("LATE", 9.0) && is_urgent() || is_starved {
                libc::SCHED_OTHER
            } else {
                libc::SCHED_IDLE
            });
        }
        self.set_policy(libc::SCHED_OTHER);
    }

    /// In doubt, it does.
    fn wants_a_core(&self) -> bool {
        let stat =
            std::fs::read_to_string(format!("/proc/self/task/{}/stat", self.id.as_raw_pid()));
        stat.ok().and_then(|stat| Some(stat.rsplit_once(") ")?.1.starts_with('R'))).unwrap_or(true)
    }

    fn cpu_time(&self) -> Duration {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: the pointer is to a local.
        unsafe { libc::clock_gettime(self.clock, &mut time) };
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }

    fn set_policy(&self, policy: libc::c_int) {
        // SAFETY: zeroes are valid parameters, and are those of both policies.
        unsafe { libc::sched_setscheduler(self.id.as_raw_pid(), policy, &std::mem::zeroed()) };
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

    use super::*;

    fn is_lowered() -> bool {
        Worker::current().is_none()
    }

    /// Without the right to come back, checks only that the thread stays as it is.
    fn await_lowered(wanted: bool, mut meanwhile: impl FnMut()) {
        let deadline = Instant::now() + Duration::from_secs(30);
        while is_lowered() != (wanted && *CAN_COME_BACK) {
            assert!(Instant::now() < deadline, "lowered should be {wanted}");
            meanwhile();
        }
    }

    fn nap() {
        thread::sleep(LOOK_INTERVAL);
    }

    #[test]
    fn work_is_lowered_only_while_it_is_not_urgent_and_never_stays_lowered() {
        let is_urgent = AtomicBool::new(false);
        in_spare_time(
            || is_urgent.load(Relaxed),
            || {
                for urgent in [false, true, false] {
                    is_urgent.store(urgent, Relaxed);
                    await_lowered(!urgent, || {
                        (0..1_000_000).for_each(|n| _ = std::hint::black_box(n))
                    });
                }
            },
        );
        assert!(!is_lowered());
    }

    #[test]
    fn work_that_another_thread_starves_gets_its_priority_back() {
        let (mut one_core, is_over) = (CpuSet::new(), AtomicBool::new(false));
        one_core.set(sched_getcpu());
        sched_setaffinity(None, &one_core).unwrap();
        thread::scope(|scope| {
            scope.spawn(|| {
                let deadline = Instant::now() + Duration::from_secs(61);
                while !is_over.load(Relaxed) && Instant::now() < deadline {
                    std::hint::spin_loop();
                }
            });
            in_spare_time(
                || false,
                || {
                    await_lowered(true, nap);
                    await_lowered(false, std::hint::spin_loop);
                },
            );
            is_over.store(true, Relaxed);
        });
    }
}
