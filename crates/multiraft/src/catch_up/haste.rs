//! How hard snapshots may press on the disk.
//!
//! The [scheduler](flotilla_disk::IoScheduler) holds background work back to keep the WAL's syncs
//! quick. That is no use while no client waits for those syncs, and does harm while clients wait for
//! the snapshot itself.

use crate::format::frame::Urgency;

/// Four times the least that the scheduler allows, which is what it allows a sender. Commits of
/// snapshots are not in the WAL, so they get no lead over it as checkpoints do.
const WHILE_SERVING: f64 = 0.5;

/// Urgencies for the scheduler, from 0 to 1.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Haste {
    pub reading: f64,
    pub writing: f64,
}

/// Whether this node, and whether any neighbour, has requests from clients.
#[derive(Clone, Copy)]
pub struct Clients {
    pub here: bool,
    pub nearby: bool,
}

impl Haste {
    /// Given the most urgent of what the node is sending, and of the snapshots that it is receiving.
    ///
    /// A neighbour's writes wait for a sender's syncs, since the third replica is the one that lags.
    /// They do not wait for a receiver's, and if they came to, the senders would report strain.
    pub fn of(sending: Option<Urgency>, receiving: Option<Urgency>, clients: Clients) -> Haste {
        let haste = |urgency, is_waited_for: bool, otherwise| match urgency {
            None => 0.0,
            Some(urgency) if urgency == Urgency::Stalled || !is_waited_for => 1.0,
            Some(_) => otherwise,
        };
        Haste {
            reading: haste(sending, clients.here || clients.nearby, 0.0),
            writing: haste(receiving, clients.here, WHILE_SERVING),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn snapshots_give_way_only_to_clients_that_do_not_need_them() {
        let (at_risk, stalled) = (Some(Urgency::AtRisk), Some(Urgency::Stalled));
        for (urgency, here, nearby, reading, writing) in [
            (None, false, false, 0.0, 0.0),
            (at_risk, false, false, 1.0, 1.0),
            (at_risk, false, true, 0.0, 1.0),
            (at_risk, true, true, 0.0, 0.5),
            (stalled, true, true, 1.0, 1.0),
        ] {
            let haste = Haste::of(urgency, urgency, Clients { here, nearby });
            assert_eq!(haste, Haste { reading, writing });
        }
    }
}
