//! A date that has certainly come, whatever the wall clocks say.
//!
//! A shard believes a later date only as its own time passes, and that stands still in an outage. The machine's
//! steady clock does not. So a node carries its shards' confirmed dates forward on that, and keeps the result from
//! one process to the next. A leader logs it before a write whose id has expired by it.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use flotilla_types::{Steady, WallTime};

/// A smaller rise is not worth a write that all the workers share.
const LEAST_RISE_MS: u64 = 50;

/// It holds only until the machine is rebooted, when the [steady clock](flotilla_types::Now::steady) begins again.
#[derive(Debug, Default)]
pub struct ProvenDate {
    /// The date when that clock read 0, or 0 if none is known.
    origin: AtomicU64,
}

impl ProvenDate {
    pub fn with_origin(origin: WallTime) -> ProvenDate {
        ProvenDate { origin: origin.0.into() }
    }

    pub fn origin(&self) -> WallTime {
        WallTime(self.origin.load(Relaxed))
    }

    #[inline]
    pub(crate) fn at(&self, steady: Steady) -> WallTime {
        self.origin() + (steady - Steady(0))
    }

    /// Some shard had confirmed `date` by `steady`.
    #[inline]
    pub(crate) fn raise(&self, date: WallTime, steady: Steady) {
        if date.0 > self.at(steady).0 + LEAST_RISE_MS {
            self.origin.fetch_max(origin_of(date, steady), Relaxed);
        }
    }

    /// Like a shard's, it falls with the wall clock at once.
    pub(crate) fn lower(&self, wall: WallTime, steady: Steady) {
        self.origin.fetch_min(origin_of(wall, steady), Relaxed);
    }
}

fn origin_of(date: WallTime, steady: Steady) -> u64 {
    date.0.saturating_sub(steady.0.div_ceil(1000))
}
