//! A replica, with what its worker has noted about it.
//!
//! Each seat remembers what it has added to the worker's gauges, so they stay exact without a walk.

use flotilla_types::prefetch::prefetch;
use flotilla_types::{BatchNo, Moment};

use crate::api::report::Counters;
use crate::replica::{Footprint, Need, Replica, Usage};

/// The notes that the fast path needs share the first cache line with the replica.
#[repr(C, align(64))]
pub struct Seat {
    pub wake_at: Moment,
    awaited_sync: BatchNo,
    /// It has changed since it was last saved, and the worker's `changes` knows.
    pub unsaved: bool,
    usage: Usage,
    pub replica: Replica,
    footprint: Footprint,
}

const _: () = assert!(std::mem::offset_of!(Seat, replica) == Replica::LINE_OFFSET);

impl Seat {
    pub fn new(replica: Replica, unsaved: bool, gauges: &mut Counters) -> Seat {
        let (wake_at, (awaited_sync, usage, footprint)) = (Moment::NEVER, Default::default());
        let mut seat = Seat { wake_at, awaited_sync, unsaved, usage, replica, footprint };
        seat.recount(gauges);
        gauges.replicas += 1;
        seat
    }

    #[inline(always)]
    pub fn prefetch(&self, need: Need) {
        self.replica.prefetch_fields(need);
        if matches!(need, Need::Save | Need::Release | Need::Visit) {
            prefetch(&self.footprint);
        }
    }

    /// Call whenever the replica may have changed.
    #[inline]
    pub fn recount(&mut self, gauges: &mut Counters) {
        let footprint = self.replica.footprint();
        account(gauges, self.footprint, footprint);
        self.footprint = footprint;
        self.recount_usage(gauges);
    }

    /// Enough after the fast path, which changes nothing else without asking for a visit.
    #[inline]
    pub fn recount_usage(&mut self, gauges: &mut Counters) {
        let usage = self.replica.usage();
        account_usage(gauges, self.usage, usage);
        self.usage = usage;
    }

    /// Enough if it has applied nothing either. Its buffers are then not in the processor's cache.
    #[inline]
    pub fn recount_cache(&mut self, gauges: &mut Counters) {
        if self.replica.cached_bytes() != self.usage.cached_bytes {
            let usage = self.replica.usage_beside(self.usage.buffered_bytes);
            account_usage(gauges, std::mem::replace(&mut self.usage, usage), usage);
        }
    }

    /// The batch whose sync should bring a visit, unless that has been arranged already.
    #[inline]
    pub fn newly_awaited_sync(&mut self) -> Option<BatchNo> {
        let batch = self.replica.awaited_sync()?;
        (std::mem::replace(&mut self.awaited_sync, batch) != batch).then_some(batch)
    }

    pub fn vacate(self, gauges: &mut Counters) -> Replica {
        account(gauges, self.footprint, Footprint::default());
        account_usage(gauges, self.usage, Usage::default());
        gauges.replicas -= 1;
        self.replica
    }
}

#[inline(always)]
fn change(gauge: &mut u64, old: usize, new: usize) {
    *gauge = *gauge + new as u64 - old as u64;
}

#[inline(always)]
fn account_usage(gauges: &mut Counters, old: Usage, new: Usage) {
    change(&mut gauges.read_backlog_bytes, old.read_backlog_bytes, new.read_backlog_bytes);
    change(&mut gauges.with_own_ages, old.has_own_ages.into(), new.has_own_ages.into());
    change(&mut gauges.buffered_bytes, old.buffered_bytes, new.buffered_bytes);
    change(&mut gauges.cached_bytes, old.cached_bytes, new.cached_bytes);
}

#[inline(always)]
fn account(gauges: &mut Counters, old: Footprint, new: Footprint) {
    change(&mut gauges.leaders, old.leads.into(), new.leads.into());
    change(&mut gauges.leaderless, old.leaderless.into(), new.leaderless.into());
    change(&mut gauges.rejoining, old.rejoining.into(), new.rejoining.into());
    change(&mut gauges.stopped, old.stopped.into(), new.stopped.into());
    change(&mut gauges.log_only, old.log_only.into(), new.log_only.into());
    change(&mut gauges.replaying, old.replaying.into(), new.replaying.into());
    change(&mut gauges.replay_read_bytes, old.replay_read_bytes, new.replay_read_bytes);
    change(&mut gauges.stopped_bytes, old.stopped_bytes, new.stopped_bytes);
    change(&mut gauges.gap_bytes, old.gap_bytes, new.gap_bytes);
    change(&mut gauges.quarantined, old.quarantined.into(), new.quarantined.into());
    change(&mut gauges.ahead_id_bytes, old.ahead_id_bytes, new.ahead_id_bytes);
}
