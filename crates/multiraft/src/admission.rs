//! Decides which requests a node takes on, before any work is spent on them.
//!
//! Requests and bytes in flight are both bounded. The bound on requests follows the node's recent
//! throughput, so that under overload the queue stays short in time, on a slow machine or a fast
//! one. As in CoDel, a queue that soon drains may be longer than one that stays.
//!
//! A client may hold only a multiple of what is still free (Choudhury and Hahne's dynamic
//! threshold), so busy clients level out at equal shares and always leave room for a quiet one.
//!
//! The host's driver runs this, on any of its threads. It reads no clock, so the simulator does too.

use std::ops::AddAssign;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use flotilla_types::Query;

use crate::Operation;

/// About what a request, reply, item or record takes beyond its own bytes.
pub const OVERHEAD_BYTES: usize = 128;
/// A read that may return more than this many items is a scan.
const SCAN_ITEMS: u32 = 100;
/// What a scan is charged. Whatever costs this much is kept off the threads of the short reads.
pub const SCAN_COST: usize = 64 << 10;
/// Under overload, the requests in flight are those that the node gets through in this time.
const QUEUE_TIME: Duration = Duration::from_millis(50);
/// The limit is this many times higher until the node has been crowded for `BURST_TIME`, so that
/// one slow sync makes requests late and does not fail them.
const BURST_ALLOWANCE: usize = 10;
const BURST_TIME: Duration = Duration::from_secs(1);
/// Lets an idle node take a sudden load.
pub const LEAST_REQUEST_LIMIT: usize = 4096;
/// A client alone gets four fifths of each limit.
const HELD_PER_FREE: usize = 4;

impl Operation {
    /// The bytes that admission charges for it.
    pub fn cost(&self) -> usize {
        match self {
            Operation::Write(command) => OVERHEAD_BYTES + command.footprint(),
            Operation::Read(Query::Scan { limit, .. } | Query::Read { limit, .. })
                if !(1..=SCAN_ITEMS).contains(limit) =>
            {
                SCAN_COST
            }
            Operation::Read(_) | Operation::Watch { .. } => OVERHEAD_BYTES,
        }
    }
}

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
    least_request_limit: usize,
    byte_limit: usize,
    /// Since the last `adapt`.
    finished: AtomicUsize,
    trend: Mutex<Trend>,
}

#[derive(Default)]
struct Trend {
    usual_limit: usize,
    crowded_for: Duration,
}

impl Admission {
    pub fn new(byte_limit: usize) -> Admission {
        Admission::with_limits(LEAST_REQUEST_LIMIT, byte_limit)
    }

    pub fn with_limits(least_request_limit: usize, byte_limit: usize) -> Admission {
        Admission {
            in_flight: InFlight::default(),
            request_limit: AtomicUsize::new(least_request_limit * BURST_ALLOWANCE),
            least_request_limit,
            byte_limit,
            finished: AtomicUsize::new(0),
            trend: Mutex::default(),
        }
    }

    pub fn in_flight(&self) -> Load {
        self.in_flight.get()
    }

    /// Fits the limit to what happened in the `elapsed` since the last call.
    pub fn adapt(&self, elapsed: Duration) {
        let Trend { usual_limit, crowded_for } =
            &mut *self.trend.lock().expect("nothing panics here");
        let fitting = self.finished.swap(0, Relaxed) as f64 * QUEUE_TIME.div_duration_f64(elapsed);
        // It falls only gradually, so that a stall does not cause refusals afterwards.
        *usual_limit = (*usual_limit * 7 / 8).max(fitting as usize).max(self.least_request_limit);
        *crowded_for = if self.in_flight().requests > *usual_limit / 2 {
            (*crowded_for + elapsed).min(2 * BURST_TIME)
        } else {
            crowded_for.saturating_sub(elapsed)
        };
        let allowance = if *crowded_for > BURST_TIME { 1 } else { BURST_ALLOWANCE };
        self.request_limit.store(*usual_limit * allowance, Relaxed);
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
        let (taken, reserved) = Default::default();
        Gate { share: self, room: Load { requests, bytes }, taken, reserved }
    }

    /// Admits all of `load` or none of it, for requests whose exact costs are not known yet.
    pub fn reserve(&self, load: Load) -> Option<Reservation> {
        let mut gate = self.gate();
        let fits = load.requests <= gate.room.requests && load.bytes <= gate.room.bytes;
        fits.then(|| {
            gate.taken = load;
            Reservation(load)
        })
    }

    /// A gate that has the reserved room, and whatever is free besides. What it does not use goes back.
    pub fn redeem(&self, Reservation(reserved): Reservation) -> Gate<'_> {
        let mut gate = self.gate();
        gate.room += reserved;
        gate.reserved = reserved;
        gate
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

/// Room that is counted as in flight until it is redeemed.
#[must_use]
pub struct Reservation(Load);

/// Counts locally, and touches the shared counters once, when it is dropped. Gates that are open
/// at the same time do not see each other, so each thread can overshoot by one message.
pub struct Gate<'a> {
    share: &'a Share,
    room: Load,
    taken: Load,
    /// Already in the shared counters.
    reserved: Load,
}

impl Gate<'_> {
    /// All that it may admit.
    pub fn room(&self) -> Load {
        self.room
    }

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
        let Gate { share, taken, reserved, .. } = self;
        for in_flight in [&share.in_flight, &share.node.in_flight] {
            in_flight.requests.fetch_add(taken.requests.wrapping_sub(reserved.requests), Relaxed);
            in_flight.bytes.fetch_add(taken.bytes.wrapping_sub(reserved.bytes), Relaxed);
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
            assert!(load.requests <= node.request_limit.load(Relaxed) && load.bytes <= 64 << 20);
        }
    }

    #[test]
    fn a_reservation_outlasts_a_flood_and_what_is_left_of_it_goes_back() {
        let (node, [client]) = clients(1 << 20);
        let reservation = client.reserve(Load { requests: 3, bytes: 3000 }).unwrap();
        let flooded = flood(&client, 1000);
        assert!(client.reserve(Load::one(1000)).is_none());

        let mut gate = client.redeem(reservation);
        assert!(gate.admit(1000) && gate.admit(1000) && !gate.admit(5000));
        drop(gate);
        client.release(Load { requests: flooded + 2, bytes: (flooded + 2) * 1000 });
        assert_eq!(node.in_flight(), Load::default());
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
    fn a_burst_is_absorbed_but_a_standing_queue_is_cut_back() {
        let (node, [client]) = clients(usize::MAX >> 8);
        let burst = flood(&client, 0);
        assert!(burst > 3 * LEAST_REQUEST_LIMIT);
        node.adapt(2 * BURST_TIME);
        client.release(Load { requests: burst, bytes: 0 });
        assert!(flood(&client, 0) < LEAST_REQUEST_LIMIT);
    }

    #[test]
    fn the_limit_follows_throughput_up_at_once_and_down_slowly() {
        let (node, [client]) = clients(usize::MAX >> 8);
        let limit_after = |elapsed| {
            node.adapt(elapsed);
            node.request_limit.load(Relaxed) / BURST_ALLOWANCE
        };
        for _ in 0..8000 {
            assert!(client.gate().admit(0));
            client.release(Load::one(0));
        }
        assert_eq!([(); 3].map(|()| limit_after(QUEUE_TIME)), [8000, 7000, 6125]);
        assert_eq!(node.in_flight(), Load::default());
    }
}
