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
    /// Free space is below a quarter of the reserve.
    pub disk_critical: bool,
    /// Checkpoints, compaction or syncs have fallen so far behind that the node takes no entries.
    pub congested: bool,
    pub catching_up: bool,
    /// Set halfway to `disk_stalled`, and for as long afterwards. Disks that stall together never
    /// do so at the same instant, and their nodes must not give way to each other.
    pub disk_slow: bool,
    /// It has stalled again and again of late. The node leads if it must, and otherwise waits.
    pub disk_erratic: bool,
    /// Storage pressure has been slowing its writers for some time.
    pub overwhelmed: bool,
    /// Set well before `overwhelmed`. Under overload all nodes fall behind, and none can help another.
    pub falling_behind: bool,
}

impl Health {
    /// Whether the node should give away what it leads.
    pub fn is_unfit(self) -> bool {
        self.retiring || self.disk_stalled || self.disk_low || self.overwhelmed
    }

    /// Whether the node may be handed leadership.
    pub fn is_willing(self) -> bool {
        self == Health::default()
    }

    pub fn pack(self) -> u64 {
        pack([
            self.retiring,
            self.disk_stalled,
            self.disk_low,
            self.disk_critical,
            self.congested,
            self.catching_up,
            self.disk_slow,
            self.disk_erratic,
            self.overwhelmed,
            self.falling_behind,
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
            disk_slow,
            disk_erratic,
            overwhelmed,
            falling_behind,
        ] = unpack(bits);
        Health {
            retiring,
            disk_stalled,
            disk_low,
            disk_critical,
            congested,
            catching_up,
            disk_slow,
            disk_erratic,
            overwhelmed,
            falling_behind,
        }
    }
}
