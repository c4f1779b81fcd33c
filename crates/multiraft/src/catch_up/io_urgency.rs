//! How hard snapshots may press on the disk.
//!
//! The [scheduler](flotilla_disk::IoScheduler) holds background work back to keep the WAL's syncs
//! quick. That is no use while no client waits for those syncs, and does harm while clients wait for
//! the snapshot itself.

use crate::format::frame::{Urgency, Want};

/// Four times the least that the scheduler allows, which is what it allows a sender. Commits of
/// snapshots are not in the WAL, so they get no lead over it as checkpoints do.
const WHILE_SERVING: f64 = 0.5;

/// With a higher floor than this, the scheduler could keep a catch-up from ending.
const MODEST_BYTES_PER_S: u64 = 32 << 20;

/// Urgencies for the scheduler, from 0 to 1.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct IoUrgency {
    pub reading: f64,
    pub writing: f64,
}

/// Whether this node, and whether any neighbour, has requests from clients.
#[derive(Clone, Copy)]
pub struct Clients {
    pub here: bool,
    pub nearby: bool,
}

impl IoUrgency {
    /// Given all that the node is sending, and all that it is receiving if snapshots are among that.
    ///
    /// A neighbour's writes wait for a sender's syncs, since the third replica is the one that lags.
    /// They do not wait for a receiver's. A receiver's own clients do, and its checkpoints would hurry too, and
    /// take their cores. So it presses only once the snapshots `are_held_up`.
    pub fn of(
        sending: Option<Want>,
        receiving: Option<Want>,
        are_held_up: bool,
        clients: Clients,
    ) -> IoUrgency {
        let of = |want: Option<Want>, is_waited_for: bool, otherwise| match want {
            None => 0.0,
            Some(want) if is_pressing(want) || !is_waited_for => 1.0,
            Some(_) => otherwise,
        };
        IoUrgency {
            reading: of(sending, clients.here || clients.nearby, 0.0),
            writing: of(receiving, clients.here, if are_held_up { WHILE_SERVING } else { 0.0 }),
        }
    }
}

fn is_pressing(want: Want) -> bool {
    want.urgency == Urgency::Stalled || want.floor_bytes_per_s > MODEST_BYTES_PER_S
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn snapshots_give_way_only_to_clients_that_do_not_need_them() {
        let want = |urgency, floor_bytes_per_s| {
            Some(Want { urgency, floor_bytes_per_s, ..<_>::default() })
        };
        let (at_risk, stalled) = (want(Urgency::AtRisk, 0), want(Urgency::Stalled, 0));
        for (want, here, nearby, reading, writing) in [
            (None, false, false, 0.0, 0.0),
            (at_risk, false, false, 1.0, 1.0),
            (at_risk, false, true, 0.0, 1.0),
            (at_risk, true, true, 0.0, 0.5),
            (stalled, true, true, 1.0, 1.0),
            (want(Urgency::AtRisk, 100 << 20), true, true, 1.0, 1.0),
        ] {
            let given = IoUrgency::of(want, want, true, Clients { here, nearby });
            assert_eq!(given, IoUrgency { reading, writing });
        }
        let while_serving =
            IoUrgency::of(None, at_risk, false, Clients { here: true, nearby: true });
        assert_eq!(while_serving, IoUrgency::default());
    }
}
