//! The host's part in a [purge](crate::Purger): it keeps the node's horizon true.
//!
//! A snapshot may hold what was removed after its sender last caught up. So it names that time, and takes
//! the receiver's horizon back to it. A commit saves that horizon before any of its bytes are written.

use flotilla_types::NodeId;

use super::Supervisor;
use crate::purge::Horizon;

#[derive(Clone, Copy, Debug)]
pub enum PurgeOrder {
    Begin {
        round: u64,
    },
    /// Every replica has applied what was committed when the round began.
    CaughtUp,
    Checkpoint,
    /// What they had removed has left the files.
    Finish,
    /// Refuses every snapshot that has been taken, and has not begun to arrive.
    Seal,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct PurgeReport {
    pub horizon: Horizon,
    /// The last to begin, or 0.
    pub round: u64,
    /// A checkpoint has been written that began after the last order for one.
    pub is_checkpointed: bool,
    /// Some snapshot has been on its way in since the round began.
    pub has_met_snapshots: bool,
    pub is_receiving_snapshots: bool,
    pub snapshots_begun: u64,
    pub is_feeding: bool,
    pub keeps_log_for_recovery: bool,
}

#[derive(Default)]
pub struct Purges {
    round: u64,
    /// What the round will have proved when it ends.
    reaches: Horizon,
    /// Every replica has applied what was committed before this.
    caught_up: Horizon,
    awaited_checkpoint: u64,
    has_met_snapshots: bool,
    snapshots_begun: u64,
}

impl Supervisor {
    pub(super) fn on_purge_order(&mut self, order: PurgeOrder) {
        let purges = &mut self.purges;
        match order {
            PurgeOrder::Begin { round } => {
                self.intake.abandon_stalled_snapshots(&self.peers);
                let arriving = self.intake.headers().map(|header| header.caught_up);
                purges.reaches = arriving.fold(Horizon::proved(self.vitals.now.wall), Horizon::and);
                purges.has_met_snapshots = self.intake.headers().next().is_some();
                purges.round = round;
            }
            PurgeOrder::CaughtUp => purges.caught_up = purges.reaches,
            PurgeOrder::Checkpoint => {
                purges.awaited_checkpoint = self.counters.checkpoints + self.checkpointer.ask();
            }
            PurgeOrder::Finish => {
                self.checkpointer.set_horizon(purges.reaches);
                self.checkpointer.ask();
            }
            PurgeOrder::Seal => self.intake.seal(),
        }
    }

    /// Call once the intake has its header.
    pub(super) fn on_snapshot_begun(&mut self, peer: NodeId) {
        let Some(theirs) = self.intake.header_from(peer).map(|it| it.caught_up) else { return };
        let ours = self.checkpointer.horizon();
        self.checkpointer.set_horizon(ours.and(theirs));
        if ours.is_proved && ours != self.checkpointer.horizon() {
            self.intake.arrivals.on_horizon_lowered();
        }
        let Purges { reaches, caught_up, has_met_snapshots, snapshots_begun, .. } =
            &mut self.purges;
        (*reaches, *caught_up) = (reaches.and(theirs), caught_up.and(theirs));
        (*has_met_snapshots, *snapshots_begun) = (true, *snapshots_begun + 1);
    }

    /// Call at every heartbeat. Until its first snapshot, a node that founds no shard has nothing to purge.
    pub(super) fn tend_horizon(&mut self) {
        let now = self.vitals.now.wall;
        let is_blank =
            !self.checkpointer.has_used_a_slot() && !self.is_founder && self.map.is_some();
        let horizon =
            if is_blank { Horizon::proved(now) } else { self.checkpointer.horizon().seen_at(now) };
        self.checkpointer.set_horizon(horizon);
    }

    /// For the snapshots that it takes now.
    pub(super) fn caught_up(&self) -> Horizon {
        let both = [self.checkpointer.horizon(), self.purges.caught_up];
        let sound = both.into_iter().filter(|it| it.seen_at(self.vitals.now.wall) == *it);
        sound.max_by_key(|it| it.time).unwrap_or_default().seen_at(self.vitals.now.wall)
    }

    pub(super) fn purge_report(&self) -> PurgeReport {
        let Purges { round, awaited_checkpoint, has_met_snapshots, snapshots_begun, .. } =
            self.purges;
        PurgeReport {
            horizon: self.checkpointer.horizon().seen_at(self.vitals.now.wall),
            round,
            is_checkpointed: awaited_checkpoint <= self.counters.checkpoints,
            has_met_snapshots,
            is_receiving_snapshots: self
                .intake
                .headers()
                .any(|it| self.peers.up(it.from.node).is_some()),
            snapshots_begun,
            is_feeding: self.is_feeding(),
            keeps_log_for_recovery: !self.retention.lenders.is_empty(),
        }
    }
}
