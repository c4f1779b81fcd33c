//! How often the log may sync.
//!
//! A sync costs a page of log, about 0.1 ms of a core and a few of the disk's operations, however little it
//! holds. On a quick disk a moderate load would have one for nearly every write. So syncs are rationed, and
//! the batches that come meanwhile share the next. A load that needs fewer than the ration never waits.

use std::num::NonZeroU32;
use std::time::{Duration, Instant};

/// Unless the operator gives another. At about three operations each, it fits a cloud disk of 3,000 a second.
const USUAL_PER_S: u32 = 800;
/// So many that were not used may be made later, without a wait.
const SAVED_SYNCS: u32 = 8;
/// A thin crowd is seen only now and then.
const CROWD_LASTS: Duration = Duration::from_millis(100);

pub struct SyncRation {
    spacing: Duration,
    /// The operator's ration holds for any load. The usual one holds only for a crowd, since a few callers
    /// who each wait for their reply have nobody to share a sync with.
    spares_few_callers: bool,
    crowded_until: Instant,
    next_sync: Instant,
}

impl SyncRation {
    pub fn new(per_second: Option<NonZeroU32>, now: Instant) -> SyncRation {
        SyncRation {
            spacing: Duration::from_secs(1) / per_second.map_or(USUAL_PER_S, NonZeroU32::get),
            spares_few_callers: per_second.is_none(),
            crowded_until: now,
            next_sync: now,
        }
    }

    /// Counts a sync that `began`, and returns when the next may.
    pub fn spend(&mut self, began: Instant, is_crowded: bool) -> Instant {
        if is_crowded {
            self.crowded_until = began + CROWD_LASTS;
        }
        if began < self.crowded_until || !self.spares_few_callers {
            let oldest = began.checked_sub(SAVED_SYNCS * self.spacing).unwrap_or(began);
            self.next_sync = self.next_sync.max(oldest) + self.spacing;
        }
        self.next_sync
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In a second, if there is something to sync so long after each, and every so manyth is seen to have a crowd.
    fn syncs(per_second: u32, gap_us: u64, crowd_every: usize) -> usize {
        let start = Instant::now();
        let (mut ration, mut now) = (SyncRation::new(NonZeroU32::new(per_second), start), start);
        let mut count = 0;
        while now < start + Duration::from_secs(1) {
            count += 1;
            let next = ration.spend(now, count % crowd_every == 0);
            now = next.max(now + Duration::from_micros(gap_us));
        }
        count
    }

    #[test]
    fn even_a_thin_crowd_keeps_to_the_ration_and_a_lone_writer_only_to_the_operators() {
        assert_eq!(syncs(0, 100, 1), 800);
        assert!((800..850).contains(&syncs(0, 100, 40)));
        assert_eq!(syncs(0, 2000, 1), 500);
        assert_eq!(syncs(0, 100, usize::MAX), 10_000);
        assert_eq!(syncs(200, 100, usize::MAX), 200);
    }
}
