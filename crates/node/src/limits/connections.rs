//! Bounds the memory that connections and calls take merely by being open.
//!
//! Each is charged a fixed price for as long as it lasts. As the node fills up it turns away
//! followers first, then connections, and calls last, so the clients that it has can still work.
//! Provisional connections have whatever room is left, and give it up to anyone who needs it.

use std::sync::Arc;

use flotilla_multiraft::admission::{Budget, Load, Permit};
use flotilla_types::Limit;

use super::handshakes::Source;
use super::provisional::{Provisional, ProvisionalPool};

/// It may be hostile, so it is charged the most that we could make HTTP/2 hold for one.
const PROVISIONAL_BYTES: usize = 1 << 20;

/// A kind of thing that stays open.
#[derive(Clone, Copy)]
pub struct Class {
    bytes: usize,
    /// How many eighths of the budget it must leave to others.
    leaves: usize,
}

impl Class {
    /// Anyone at all may ask, and may keep asking for as long as they like.
    pub const HEALTH_CHECK: Class = Class { bytes: 16 << 10, leaves: 4 };
    pub const FOLLOWER: Class = Class { bytes: 10 << 10, leaves: 2 };
    /// The call to the leader, for a follower of a shard that is led elsewhere.
    pub const RELAY: Class = Class { bytes: 16 << 10, leaves: 2 };
    /// With one call, so that a health check always has room.
    pub const CONNECTION: Class = Class { bytes: 48 << 10, leaves: 1 };
    pub const CALL: Class = Class { bytes: 16 << 10, leaves: 0 };

    /// Its task queues several answers, where the limit on buffers cannot see them.
    pub fn for_reflection(self) -> Class {
        Class { bytes: 128 << 10, ..self }
    }
}

pub struct ConnectionBudget {
    budget: Arc<Budget>,
    capacity_bytes: usize,
    provisional: Arc<ProvisionalPool>,
}

impl ConnectionBudget {
    pub fn new(capacity_bytes: usize) -> ConnectionBudget {
        let budget = Budget::new(Limit::Connections, Load::bytes(capacity_bytes));
        ConnectionBudget { budget, capacity_bytes, provisional: Arc::default() }
    }

    pub fn bytes(&self) -> usize {
        self.budget.used().bytes
    }

    /// More calls than this never fit.
    pub fn most_calls(&self) -> usize {
        self.capacity_bytes / Class::FOLLOWER.bytes.min(Class::CALL.bytes)
    }

    pub fn acquire(&self, Class { bytes, leaves }: Class) -> Result<Permit, Limit> {
        self.budget.check(Load::bytes(bytes + self.capacity_bytes / 8 * leaves))?;
        let permit = self.budget.acquire(Load::bytes(bytes))?;
        self.provisional.shrink_to(self.provisional_room());
        Ok(permit)
    }

    pub fn accept(&self, source: Source) -> Provisional {
        self.provisional.add(self.provisional_room(), source)
    }

    fn provisional_room(&self) -> usize {
        self.budget.room().bytes / PROVISIONAL_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn followers_leave_room_for_connections_and_connections_for_calls() {
        let node = ConnectionBudget::new(8 << 20);
        let fill = |class| Vec::from_iter(std::iter::from_fn(|| node.acquire(class).ok()));
        let permits = [Class::FOLLOWER, Class::CONNECTION, Class::CALL].map(fill);
        assert!(permits.iter().all(|permits| permits.len() > 20) && node.bytes() <= 8 << 20);
        drop(permits);
        assert_eq!(node.bytes(), 0);
    }
}
