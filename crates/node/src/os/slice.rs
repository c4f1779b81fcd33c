//! Lets the threads that requests wait for go first, without any privilege.
//!
//! A thread that wakes on a busy core waits until the other's time slice has run out and a tick has noticed, which can
//! take 4 ms. Since Linux 6.12 any thread may ask for a shorter slice, and it then takes the core from one with a longer.
//! Its share of the CPU stays the same, so nothing starves, and the holder of a lock runs as much as it did.
//! Older kernels ignore the request. See journal/decisions/two-threads-on-two-cores.md.

use std::time::Duration;

/// From the most pressing to the least.
#[derive(Clone, Copy, Debug)]
pub enum Slice {
    /// A sync wakes its thread several times, each for a few microseconds.
    Log,
    /// A loop, or a thread that reads from the engine for one.
    Loop,
    Front,
    /// The kernel's own, of a few milliseconds. A new thread inherits its parent's, so it must ask for this.
    Usual,
}

impl Slice {
    /// It changes nothing else, nor anything if an operator has set a policy. A refusal costs only speed.
    pub fn give_to_this_thread(self) {
        if let Some(old) = attributes().filter(|it| it.sched_policy == libc::SCHED_OTHER as u32) {
            set_attributes(libc::sched_attr {
                sched_runtime: self.length().as_nanos() as u64,
                ..old
            });
        }
    }

    fn length(self) -> Duration {
        Duration::from_micros(match self {
            Slice::Log => 100,
            Slice::Loop => 400,
            Slice::Front => 650,
            Slice::Usual => 0,
        })
    }
}

#[expect(unsafe_code, reason = "no library that we use wraps this call")]
fn attributes() -> Option<libc::sched_attr> {
    // SAFETY: all its fields are integers, and the kernel writes no more than the size that it is given.
    unsafe {
        let mut it: libc::sched_attr = std::mem::zeroed();
        let status = libc::syscall(libc::SYS_sched_getattr, 0, &raw mut it, size_of_val(&it), 0);
        (status == 0).then_some(it)
    }
}

#[expect(unsafe_code, reason = "no library that we use wraps this call")]
fn set_attributes(attributes: libc::sched_attr) {
    let attributes = libc::sched_attr { size: size_of_val(&attributes) as u32, ..attributes };
    // SAFETY: it points to a local, which holds its own size.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::lifecycle::failure;

    #[test]
    fn a_slice_leaves_the_niceness_alone_and_is_not_passed_on_to_the_threads_that_a_loop_starts() {
        let seen = || attributes().map(|it| (it.sched_nice, it.sched_runtime)).unwrap();
        let (tell, told) = std::sync::mpsc::channel();
        let parent = std::thread::spawn(move || {
            crate::os::process::be_nice(1);
            let (niceness, usual) = seen();
            Slice::Loop.give_to_this_thread();
            // A kernel that has no slices reports none.
            assert_eq!(seen(), (niceness, if usual == 0 { 0 } else { 400_000 }));
            failure::spawn("test", move || tell.send(seen()).unwrap());
            (niceness, usual)
        });
        assert_eq!(Ok(parent.join().unwrap()), told.recv());
    }
}
