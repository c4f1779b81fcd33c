//! Bounds the memory that connections and calls take merely by being open.
//!
//! Each is charged a fixed price for as long as it lasts. As the node fills up it turns away
//! followers first, then connections, and calls last, so the clients that it has can still work.
//! Guests have whatever room is left, and give it up to anyone who needs it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::guests::{Guest, Guests};

/// A guest may be hostile, so it is charged the most that we could make HTTP/2 hold for one.
const GUEST_BYTES: usize = 1 << 20;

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
    guests: Arc<Guests>,
}

/// Given back when it is dropped.
pub struct Place {
    node: Arc<Occupancy>,
    bytes: usize,
}

impl Occupancy {
    pub fn new(limit_bytes: usize) -> Occupancy {
        Occupancy { limit_bytes, bytes: AtomicUsize::new(0), guests: Arc::default() }
    }

    pub fn for_one_call() -> Occupancy {
        Occupancy::new(Occupant::Call.bytes())
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    /// More calls than this never fit.
    pub fn most_calls(&self) -> usize {
        self.limit_bytes / Occupant::Follower.bytes().min(Occupant::Call.bytes())
    }

    pub fn enter(self: &Arc<Self>, occupant: Occupant) -> Option<Place> {
        let place = Place { node: self.clone(), bytes: occupant.bytes() };
        let total = self.bytes.fetch_add(place.bytes, Relaxed) + place.bytes;
        if total > self.limit_bytes / 8 * occupant.eighths() {
            return None;
        }
        self.guests.fit_into(self.room_for_guests());
        Some(place)
    }

    pub fn welcome(&self) -> Guest {
        self.guests.welcome(self.room_for_guests())
    }

    fn room_for_guests(&self) -> usize {
        self.limit_bytes.saturating_sub(self.bytes()) / GUEST_BYTES
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.node.bytes.fetch_sub(self.bytes, Relaxed);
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
