//! Bounds the memory that connections and calls take merely by being open.
//!
//! Each is charged a fixed price for as long as it lasts. As the node fills up it turns away
//! followers first, then connections, and calls last, so the clients that it has can still work.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

const MOST_GUESTS: usize = 128;

#[derive(Clone, Copy)]
pub enum Occupant {
    /// Anyone at all may ask, and may keep asking for as long as they like.
    HealthCheck,
    Follower,
    /// The call to the leader, for a follower of a shard that is led elsewhere.
    Relay,
    /// With one call, so that a health check always has room.
    Connection,
    Call,
}

impl Occupant {
    fn bytes(self) -> usize {
        match self {
            Occupant::Follower => 10 << 10,
            Occupant::HealthCheck | Occupant::Relay | Occupant::Call => 16 << 10,
            Occupant::Connection => 48 << 10,
        }
    }

    /// How many eighths of the limit its kind may fill.
    fn eighths(self) -> usize {
        match self {
            Occupant::HealthCheck => 4,
            Occupant::Follower | Occupant::Relay => 6,
            Occupant::Connection => 7,
            Occupant::Call => 8,
        }
    }
}

pub struct Occupancy {
    limit_bytes: usize,
    bytes: AtomicUsize,
}

/// Given back when it is dropped.
pub struct Place {
    node: Arc<Occupancy>,
    bytes: usize,
}

impl Occupancy {
    pub fn new(limit_bytes: usize) -> Occupancy {
        Occupancy { limit_bytes, bytes: AtomicUsize::new(0) }
    }

    pub fn for_one_call() -> Occupancy {
        Occupancy::new(Occupant::Call.bytes())
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    pub fn enter(self: &Arc<Self>, occupant: Occupant) -> Option<Place> {
        let place = Place { node: self.clone(), bytes: occupant.bytes() };
        let total = self.bytes.fetch_add(place.bytes, Relaxed) + place.bytes;
        (total <= self.limit_bytes / 8 * occupant.eighths()).then_some(place)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.node.bytes.fetch_sub(self.bytes, Relaxed);
    }
}

/// Connections that have no place. A newcomer pushes the oldest out, so however many linger, one
/// that needs only a moment gets it.
#[derive(Default)]
pub struct Guests(Mutex<VecDeque<CancellationToken>>);

impl Guests {
    /// `None` if it was pushed out before `visit` ended.
    pub async fn host<T>(&self, visit: impl Future<Output = T>) -> Option<T> {
        let gone = CancellationToken::new();
        {
            let mut guests = self.0.lock();
            guests.retain(|guest| !guest.is_cancelled());
            guests.push_back(gone.clone());
            if guests.len() > MOST_GUESTS {
                guests[0].cancel();
            }
        }
        let _leaving = gone.drop_guard_ref();
        gone.run_until_cancelled(visit).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn followers_leave_room_for_connections_and_connections_for_calls() {
        let node = Arc::new(Occupancy::new(8 << 20));
        let fill = |occupant| Vec::from_iter(std::iter::from_fn(|| node.enter(occupant)));
        let places = [Occupant::Follower, Occupant::Connection, Occupant::Call].map(fill);
        assert!(places.iter().all(|places| places.len() > 20) && node.bytes() <= 8 << 20);
        drop(places);
        assert_eq!(node.bytes(), 0);
    }
}
