//! How many learners a node's leaders may add.
//!
//! A group of four is dearer on the fast path than a group of three, and a learner gains nothing until its
//! snapshot's turn comes. So a node that has clients keeps only enough waiting to feed its streams.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

const MOST_WAITING: i64 = 1024;
/// On each beat, so that a catch-up that is stuck holds up no other move for ever.
const LEAST: i64 = 16;

/// Lanes draw on it in parallel.
#[derive(Default)]
pub struct LearnerPermits(AtomicI64);

impl LearnerPermits {
    /// Call on every beat, with the followers that are being fed.
    pub fn refill(&mut self, waiting: u64, has_clients: bool) {
        let room = (MOST_WAITING - waiting as i64).max(LEAST);
        *self.0.get_mut() = if has_clients { room } else { i64::MAX };
    }

    pub fn take(&self) -> bool {
        self.0.fetch_sub(1, Relaxed) > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn learners_wait_their_turn_only_on_a_node_with_clients() {
        for (waiting, has_clients, expected) in
            [(0, true, 1024), (5000, true, 16), (5000, false, 9999)]
        {
            let mut permits = LearnerPermits::default();
            permits.refill(waiting, has_clients);
            assert_eq!((0..9999).filter(|_| permits.take()).count(), expected);
        }
    }
}
