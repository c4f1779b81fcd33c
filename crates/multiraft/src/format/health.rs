//! What a node admits about itself in every heartbeat.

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
    /// Its reads have lately held a shard up. Between two of them, or once it leads nothing, it would seem well.
    pub reads_ail: bool,
    /// The same for its syncs.
    pub syncs_ail: bool,
}

impl Health {
    /// Whether the node may be handed leadership.
    pub fn is_willing(self) -> bool {
        self == Health::default()
    }

    /// Whether it should lead only what no other node can.
    pub fn is_ailing(self) -> bool {
        self.reads_ail || self.syncs_ail
    }

    /// They can wait for the next heartbeat.
    pub fn without_ailments(self) -> Health {
        Health { reads_ail: false, syncs_ail: false, ..self }
    }

    /// No replica acts on the start of a catch-up or of an ailment.
    pub fn calls_for_review(self, before: Health) -> bool {
        let (now, was) = (self.without_ailments(), before.without_ailments());
        now != was && now != Health { catching_up: true, ..was }
            || before.is_ailing() && !self.is_ailing()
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
            self.reads_ail,
            self.syncs_ail,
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
            reads_ail,
            syncs_ail,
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
            reads_ail,
            syncs_ail,
        }
    }
}
