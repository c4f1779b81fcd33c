//! Which replicas wait for a moment or for a sync.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use flotilla_types::{BatchNo, Moment, ShardId};

use super::saving::Changes;
use super::seat::Seat;
use crate::replica::SavedProgress;
use crate::replica::env::Env;

/// Timers fall on this grid, so that many groups share a turn.
const TIMER_GRID_MICROS: u64 = 5000;

#[derive(Default)]
pub struct Agenda {
    /// Stale entries are left in, and skipped when they differ from the seat's `wake_at`.
    timers: BinaryHeap<Reverse<(Moment, ShardId)>>,
    awaiting_sync: BinaryHeap<Reverse<(BatchNo, ShardId)>>,
}

impl Agenda {
    /// Call after anything that may have changed a replica, by either path.
    #[inline]
    pub fn note(
        &mut self,
        shard: ShardId,
        seat: &mut Seat,
        before: SavedProgress,
        wake_at: Moment,
        changes: &mut Changes,
        env: &Env,
    ) {
        let has_changed = seat.replica.progress() != before;
        changes.note(shard, has_changed && !std::mem::replace(&mut seat.unsaved, true));
        self.awaiting_sync.extend(seat.newly_awaited_sync().map(|it| Reverse((it, shard))));
        if wake_at < seat.wake_at && on_grid(wake_at, env.now) < seat.wake_at {
            seat.wake_at = on_grid(wake_at, env.now);
            self.timers.push(Reverse((seat.wake_at, shard)));
        }
    }

    pub fn wake_at(&self) -> Moment {
        self.timers.peek().map_or(Moment::NEVER, |Reverse((moment, _))| *moment)
    }

    pub fn pop_due(&mut self, now: Moment) -> Option<(Moment, ShardId)> {
        self.timers.peek().filter(|it| it.0.0 <= now)?;
        self.timers.pop().map(|Reverse(timer)| timer)
    }

    pub fn pop_synced(&mut self, synced: BatchNo) -> Option<ShardId> {
        self.awaiting_sync.peek().filter(|it| it.0.0 <= synced)?;
        self.awaiting_sync.pop().map(|Reverse((_, shard))| shard)
    }
}

fn on_grid(moment: Moment, now: Moment) -> Moment {
    if moment <= now {
        return now;
    }
    moment.0.checked_next_multiple_of(TIMER_GRID_MICROS).map_or(Moment::NEVER, Moment)
}
