//! Decides which requests a node takes on, before any work is spent on them.
//!
//! Requests and bytes in flight are both bounded. The bound on requests follows the node's recent
//! throughput, so that under overload the queue stays short in time, on a slow machine or a fast
//! one. A client may hold only a multiple of what is still free (Choudhury and Hahne's dynamic
//! threshold), so busy clients level out at equal shares and always leave room for a quiet one.

use std::ops::AddAssign;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

/// The most requests in flight are those that the node gets through in this time.
const QUEUE_TIME: Duration = Duration::from_millis(50);
/// Lets an idle node take a burst, and a sudden load.
const LEAST_REQUEST_LIMIT: usize = 4096;
/// A client alone gets four fifths of each limit.
const HELD_PER_FREE: usize = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    pub requests: usize,
    pub bytes: usize,
}

impl Load {
    pub fn one(bytes: usize) -> Load {
        Load { requests: 1, bytes }
    }
}

impl AddAssign for Load {
    fn add_assign(&mut self, other: Load) {
        self.requests += other.requests;
        self.bytes += other.bytes;
    }
}

#[derive(Default)]
struct InFlight {
    requests: AtomicUsize,
    bytes: AtomicUsize,
}

impl InFlight {
    fn get(&self) -> Load {
        Load { requests: self.requests.load(Relaxed), bytes: self.bytes.load(Relaxed) }
    }
}

pub struct Admission {
    in_flight: InFlight,
    request_limit: AtomicUsize,
    byte_limit: usize,
    /// Since the last `adapt`.
    finished: AtomicUsize,
}

impl Admission {
    pub fn new(byte_limit: usize) -> Admission {
        let (in_flight, finished) = Default::default();
        Admission { in_flight, request_limit: LEAST_REQUEST_LIMIT.into(), byte_limit, finished }
    }

    pub fn in_flight(&self) -> Load {
        self.in_flight.get()
    }

    /// Fits the limit to what was finished in the `elapsed` since the last call. It falls only
    /// gradually, so that a short stall does not cause refusals afterwards.
    pub fn adapt(&self, elapsed: Duration) {
        let fitting = self.finished.swap(0, Relaxed) as f64 * QUEUE_TIME.div_duration_f64(elapsed);
        let least = LEAST_REQUEST_LIMIT.max(self.request_limit.load(Relaxed) * 7 / 8);
        self.request_limit.store(least.max(fitting as usize), Relaxed);
    }
}

/// What one client, which is one connection, has in flight.
pub struct Share {
    node: Arc<Admission>,
    in_flight: InFlight,
}

impl Share {
    pub fn new(node: Arc<Admission>) -> Share {
        Share { node, in_flight: InFlight::default() }
    }

    /// Begins judging a batch of requests.
    pub fn gate(&self) -> Gate<'_> {
        let (node, held) = (self.node.in_flight.get(), self.in_flight.get());
        // The most that leaves `held + taken <= HELD_PER_FREE * (free - taken)`.
        let room = |limit: usize, used, held| {
            (HELD_PER_FREE * limit.saturating_sub(used)).saturating_sub(held) / (HELD_PER_FREE + 1)
        };
        let requests = room(self.node.request_limit.load(Relaxed), node.requests, held.requests);
        let bytes = room(self.node.byte_limit, node.bytes, held.bytes);
        Gate { share: self, room: Load { requests, bytes }, taken: Load::default() }
    }

    /// Gives back what a gate admitted.
    pub fn release(&self, load: Load) {
        for in_flight in [&self.in_flight, &self.node.in_flight] {
            in_flight.requests.fetch_sub(load.requests, Relaxed);
            in_flight.bytes.fetch_sub(load.bytes, Relaxed);
        }
        self.node.finished.fetch_add(load.requests, Relaxed);
    }
}

/// Counts locally, and touches the shared counters once, when it is dropped. Gates that are open
/// at the same time do not see each other, so each thread can overshoot by one message.
pub struct Gate<'a> {
    share: &'a Share,
    room: Load,
    taken: Load,
}

impl Gate<'_> {
    pub fn is_full(&self) -> bool {
        self.taken.requests == self.room.requests
    }

    pub fn admit(&mut self, bytes: usize) -> bool {
        let fits = !self.is_full() && self.taken.bytes + bytes <= self.room.bytes;
        if fits {
            self.taken += Load::one(bytes);
        }
        fits
    }
}

impl Drop for Gate<'_> {
    fn drop(&mut self) {
        for in_flight in [&self.share.in_flight, &self.share.node.in_flight] {
            in_flight.requests.fetch_add(self.taken.requests, Relaxed);
            in_flight.bytes.fetch_add(self.taken.bytes, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn clients<const N: usize>(byte_limit: usize) -> (Arc<Admission>, [Share; N]) {
        let node = Arc::new(Admission::new(byte_limit));
        (node.clone(), std::array::from_fn(|_| Share::new(node.clone())))
    }

    /// Returns how many were admitted.
    fn flood(client: &Share, bytes: usize) -> usize {
        let mut gate = client.gate();
        (0..).take_while(|_| gate.admit(bytes)).count()
    }

    #[test]
    fn a_flood_leaves_room_for_a_quiet_client() {
        for bytes in [10, 1 << 20] {
            let (node, [noisy, quiet]) = clients(64 << 20);
            assert!(flood(&noisy, bytes) > 50);
            assert_eq!(flood(&noisy, bytes), 0);
            assert!(flood(&quiet, bytes) > 5);
            let load = node.in_flight();
            assert!(load.requests <= LEAST_REQUEST_LIMIT && load.bytes <= 64 << 20);
        }
    }

    #[test]
    fn a_latecomer_reaches_an_equal_share() {
        let (_, pair @ [_, _]) = &clients(usize::MAX >> 8);
        for _ in 0..100 {
            for client in pair {
                flood(client, 0);
                client.release(Load { requests: client.in_flight.get().requests / 10, bytes: 0 });
            }
        }
        let [first, second] = pair.each_ref().map(|client| client.in_flight.get().requests);
        assert!(first.abs_diff(second) < first / 10, "{first} against {second}");
    }

    #[test]
    fn the_limit_follows_throughput_up_at_once_and_down_slowly() {
        let (node, [client]) = clients(usize::MAX >> 8);
        for _ in 0..100 {
            client.release(Load { requests: flood(&client, 0), bytes: 0 });
        }
        node.adapt(Duration::from_secs(1));
        assert_eq!(node.request_limit.load(Relaxed), 16_380);
        node.adapt(Duration::from_secs(1));
        assert_eq!(node.request_limit.load(Relaxed), 14_332);
        (0..20).for_each(|_| node.adapt(Duration::from_secs(1)));
        assert_eq!(node.request_limit.load(Relaxed), LEAST_REQUEST_LIMIT);
        assert_eq!(node.in_flight(), Load::default());
    }
}
