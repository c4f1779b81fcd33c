//! Working through a list of things to do to replicas, with their memory fetched just ahead.
//!
//! With tens of thousands of replicas, each has left the cache before it is next needed, and
//! reaching its data takes four dependent misses. So each item passes through four stages, a few
//! items apart, and the misses of later items overlap with the work on earlier ones.

use flotilla_types::ShardId;
use flotilla_types::prefetch::{Reach, prefetch};

use super::Lane;
use crate::format::lane_of;
use crate::replica::{Need, Replica};

/// Items between one stage and the next.
const DISTANCE: usize = 3;

/// `lanes` is all of a host's, or an aligned half, quarter and so on that holds the shard.
#[inline]
fn lane(lanes: &mut [Lane], shard: ShardId) -> &mut Lane {
    &mut lanes[lane_of(shard) & (lanes.len() - 1)]
}

/// Empties `items`, calling `act` with each and its shard's lane.
#[inline]
pub fn for_each_prefetched<T>(
    lanes: &mut [Lane],
    items: &mut Vec<T>,
    need: impl Fn(&T) -> (ShardId, Need),
    act: impl FnMut(&mut Lane, T),
) {
    for_each_prefetched_with(lanes, items, need, |_, _, _| {}, act);
}

/// The same, and lets `also` fetch what an item needs besides its replica.
#[inline]
pub fn for_each_prefetched_with<T>(
    lanes: &mut [Lane],
    items: &mut Vec<T>,
    need: impl Fn(&T) -> (ShardId, Need),
    also: impl Fn(&Replica, &T, Reach),
    mut act: impl FnMut(&mut Lane, T),
) {
    let (count, mut done) = (items.len(), 0);
    let mut rest = items.drain(..);
    let last = if count == 0 { 0 } else { count + 4 * DISTANCE };
    for newest in 0..last {
        for stage in 0..4 {
            let place = newest.wrapping_sub(done + stage * DISTANCE);
            if let Some(item) = rest.as_slice().get(place) {
                let (shard, need) = need(item);
                lane(lanes, shard).prefetch(shard, need, stage, |it, reach| also(it, item, reach));
            }
        }
        if newest >= 4 * DISTANCE {
            let item = rest.next().expect("it has passed through every stage");
            act(lane(lanes, need(&item).0), item);
            done += 1;
        }
    }
}

impl Lane {
    #[inline(always)]
    fn prefetch(&self, shard: ShardId, need: Need, stage: usize, also: impl Fn(&Replica, Reach)) {
        if stage == 0 {
            return self.seats.prefetch(shard);
        }
        let Some(seat) = self.seats.get(shard) else { return };
        match stage {
            1 => {
                if need > Need::Members {
                    prefetch(&seat.wake_at);
                }
                seat.replica.prefetch_fields(need);
            }
            _ => {
                let reach = if stage == 2 { Reach::Near } else { Reach::Far };
                seat.replica.prefetch(need, reach);
                also(&seat.replica, reach);
            }
        }
    }
}
