//! Wakes a loop, but only for what it is waiting for, since each wake-up costs about 20 µs.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// From the least pressing to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ring {
    /// It can wait while requests gather.
    Requests,
    /// It can wait while the loop rests.
    Work,
    /// It may be the sync that frames are waiting for.
    Message,
}

#[derive(Default)]
#[repr(align(128))] // Keeps bells off each other's cache lines.
pub struct Bell {
    state: Mutex<State>,
    rung: Condvar,
    /// For a loop that also waits for sockets.
    waker: Option<mio::Waker>,
}

#[derive(Default)]
struct State {
    /// The most pressing since the last `clear`.
    rung: Option<Ring>,
    /// The least that the loop is to be woken for.
    awaited: Option<Ring>,
    is_polling: bool,
}

impl Bell {
    pub fn beside_sockets(waker: mio::Waker) -> Bell {
        Bell { waker: Some(waker), ..Bell::default() }
    }

    /// Call it after leaving the work where the loop will look.
    pub fn ring(&self, ring: Ring) {
        let mut state = self.state.lock();
        state.rung = state.rung.max(Some(ring));
        if state.awaited.take_if(|least| *least <= ring).is_some() {
            let waker = self.waker.as_ref().filter(|_| state.is_polling);
            drop(state);
            match waker {
                Some(waker) => waker.wake().expect("an event file can always be written"),
                None => _ = self.rung.notify_one(),
            }
        }
    }

    /// The loop calls it before it looks for work.
    pub fn clear(&self) {
        *self.state.lock() = State::default();
    }

    /// Returns whether it has rung for `least` or more in time.
    pub fn wait(&self, least: Ring, patience: Duration) -> bool {
        let mut state = self.state.lock();
        if state.rung < Some(least) && !patience.is_zero() {
            (state.awaited, state.is_polling) = (Some(least), false);
            self.rung.wait_while_for(&mut state, |state| state.rung < Some(least), patience);
            state.awaited = None;
        }
        state.rung >= Some(least)
    }

    /// Returns false if it has rung for `least` or more. Otherwise the next such ring ends the poll.
    pub fn prepare_to_poll(&self, least: Ring) -> bool {
        let mut state = self.state.lock();
        (state.awaited, state.is_polling) = ((state.rung < Some(least)).then_some(least), true);
        state.awaited.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ring_counts_until_it_is_cleared_and_only_if_it_is_pressing_enough() {
        let bell = Bell::default();
        bell.ring(Ring::Work);
        bell.ring(Ring::Requests);
        assert!(bell.wait(Ring::Work, Duration::ZERO) && !bell.prepare_to_poll(Ring::Work));
        assert!(!bell.wait(Ring::Message, Duration::from_millis(1)));
        bell.clear();
        assert!(!bell.wait(Ring::Requests, Duration::ZERO));
    }

    #[test]
    fn two_loops_that_wake_each_other_miss_no_ring() {
        let bells = [Bell::default(), Bell::default()];
        let play = |me: usize| {
            for _ in 0..2000 {
                assert!(bells[me].wait(Ring::Work, Duration::from_secs(3600)));
                bells[me].clear();
                bells[1 - me].ring(Ring::Work);
            }
        };
        bells[0].ring(Ring::Work);
        std::thread::scope(|scope| {
            scope.spawn(|| play(0));
            play(1);
        });
    }
}
