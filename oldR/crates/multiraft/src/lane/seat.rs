//! A replica, with what its lane has noted about it.
//!
//! Each seat remembers what it has added to the lane's gauges, so they stay exact without a walk.

use flotilla_types::{BatchNo, Moment};

use crate::replica::{Footprint, Replica};
use crate::report::Counters;

/// The lane's notes take the first cache line.
#[repr(C, align(64))]
pub struct Seat {
    pub wake_at: Moment,
    awaited_sync: BatchNo,
    /// It has changed since it was last saved, and the lane's `changes` knows.
    pub unsaved: bool,
    footprint: Footprint,
    pub replica: Replica,
}

impl Seat {
    pub fn new(replica: Replica, unsaved: bool, gauges: &mut Counters) -> Seat {
        let footprint = replica.footprint();
        account(gauges, Footprint::default(), footprint);
        gauges.replicas += 1;
        Seat { replica, wake_at: Moment::NEVER, awaited_sync: BatchNo(0), footprint, unsaved }
    }

    /// Call whenever the replica may have changed.
    #[inline]
    pub fn recount(&mut self, gauges: &mut Counters) {
        let footprint = self.replica.footprint();
        account(gauges, self.footprint, footprint);
        self.footprint = footprint;
    }

    /// Enough after the fast path, which changes nothing else without asking for a visit.
    #[inline]
    pub fn recount_bytes(&mut self, gauges: &mut Counters) {
        let (buffered_bytes, cached_bytes) =
            (self.replica.buffered_bytes(), self.replica.cached_bytes());
        let has_own_ages = self.replica.has_own_ages();
        let read_backlog_bytes =
            self.replica.read_backlog_bytes() + self.replica.earlier_log_bytes();
        let footprint = Footprint {
            buffered_bytes,
            cached_bytes,
            has_own_ages,
            read_backlog_bytes,
            ..self.footprint
        };
        account(gauges, self.footprint, footprint);
        self.footprint = footprint;
    }

    #[inline]
    pub fn has_evicted(&self) -> bool {
        self.replica.cached_bytes() != self.footprint.cached_bytes
    }

    /// The batch whose sync should bring a visit, unless that has been arranged already.
    #[inline]
    pub fn newly_awaited_sync(&mut self) -> Option<BatchNo> {
        let batch = self.replica.awaited_sync()?;
        (std::mem::replace(&mut self.awaited_sync, batch) != batch).then_some(batch)
    }

    pub fn vacate(self, gauges: &mut Counters) -> Replica {
        account(gauges, self.footprint, Footprint::default());
        gauges.replicas -= 1;
        self.replica
    }
}

#[inline(always)]
fn account(gauges: &mut Counters, old: Footprint, new: Footprint) {
    let change =
        |gauge: &mut u64, old: usize, new: usize| *gauge = *gauge + new as u64 - old as u64;
    change(&mut gauges.leaders, old.leads.into(), new.leads.into());
    change(&mut gauges.leaderless, old.leaderless.into(), new.leaderless.into());
    change(&mut gauges.rejoining, old.rejoining.into(), new.rejoining.into());
    change(&mut gauges.stopped, old.stopped.into(), new.stopped.into());
    change(&mut gauges.log_only, old.log_only.into(), new.log_only.into());
    change(&mut gauges.replaying, old.replaying.into(), new.replaying.into());
    change(&mut gauges.replay_read_bytes, old.replay_read_bytes, new.replay_read_bytes);
    change(&mut gauges.stopped_bytes, old.stopped_bytes, new.stopped_bytes);
    change(&mut gauges.read_backlog_bytes, old.read_backlog_bytes, new.read_backlog_bytes);
    change(&mut gauges.gap_bytes, old.gap_bytes, new.gap_bytes);
    change(&mut gauges.quarantined, old.quarantined.into(), new.quarantined.into());
    change(&mut gauges.with_own_ages, old.has_own_ages.into(), new.has_own_ages.into());
    change(&mut gauges.buffered_bytes, old.buffered_bytes, new.buffered_bytes);
    change(&mut gauges.cached_bytes, old.cached_bytes, new.cached_bytes);
    change(&mut gauges.ahead_id_bytes, old.ahead_id_bytes, new.ahead_id_bytes);
}
