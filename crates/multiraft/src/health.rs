//! What a node admits about itself in every beat.

use crate::format::frame::{pack, unpack};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Health {
    /// About to stop or to be refilled, or drained by an operator.
    pub retiring: bool,
    /// A sync, or a read that a shard waits for, has been under way for too long.
    pub disk_stalled: bool,
    /// Free space is below the reserve.
    pub disk_low: bool,
    /// Free space is below half of the reserve.
    pub disk_very_low: bool,
    /// Free space is below a quarter of the reserve.
    pub disk_critical: bool,
    /// Checkpoints, compaction or syncs have fallen so far behind that the node takes no entries.
    pub congested: bool,
    /// It is being fed what it missed, or has much left to apply.
    pub catching_up: bool,
    /// Its disk is slow and its checkpoints are late. The room that is left before it would be
    /// congested is kept for groups that cannot commit without it.
    pub keeps_room: bool,
}

impl Health {
    /// Whether the node may be handed leadership.
    pub fn is_willing(self) -> bool {
        self == Health::default()
    }

    /// No replica acts on the start of a catch-up.
    pub fn calls_for_review(self, before: Health) -> bool {
        self != before && self != Health { catching_up: true, ..before }
    }

    pub fn pack(self) -> u64 {
        pack([
            self.retiring,
            self.disk_stalled,
            self.disk_low,
            self.disk_critical,
            self.congested,
            self.catching_up,
            self.disk_very_low,
            self.keeps_room,
        ])
    }

    pub fn unpack(bits: u64) -> Health {
        let [
            retiring,
            disk_stalled,
            disk_low,
            disk_critical,
            congested,
            catching_up,
            disk_very_low,
            keeps_room,
        ] = unpack(bits);
        Health {
            retiring,
            disk_stalled,
            disk_low,
            disk_very_low,
            disk_critical,
            congested,
            catching_up,
            keeps_room,
        }
    }
}
