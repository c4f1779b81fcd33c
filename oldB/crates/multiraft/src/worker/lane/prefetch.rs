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
    let count = items.len();
    let mut rest = items.drain(..);
    // The first few steps have nothing to act on yet.
    let lead = if count == 0 { 0 } else { 4 * DISTANCE };
    for step in 0..lead + count {
        let ahead = |stage| {
            let place = step.min(lead).wrapping_sub(stage * DISTANCE);
            rest.as_slice().get(place).map(|item| (item, need(item)))
        };
        fetch::<T, 0>(lanes, ahead(0), &also);
        fetch::<T, 1>(lanes, ahead(1), &also);
        fetch::<T, 2>(lanes, ahead(2), &also);
        fetch::<T, 3>(lanes, ahead(3), &also);
        if step < lead {
            continue;
        }
        let item = rest.next().expect("they were counted");
        act(lane(lanes, need(&item).0), item);
    }
}

#[inline(always)]
fn fetch<T, const STAGE: usize>(
    lanes: &mut [Lane],
    item: Option<(&T, (ShardId, Need))>,
    also: &impl Fn(&Replica, &T, Reach),
) {
    let Some((item, (shard, need))) = item.filter(|(_, (_, need))| STAGE < need.stages()) else {
        return;
    };
    let Lane { seats, out, .. } = lane(lanes, shard);
    if STAGE == 0 {
        return seats.prefetch(shard);
    }
    let Some(seat) = seats.get(shard) else { return };
    if STAGE == 1 {
        if need > Need::Members {
            prefetch(&seat.wake_at);
        }
        return seat.replica.prefetch_fields(need);
    }
    let reach = if STAGE == 2 { Reach::Near } else { Reach::Far };
    if need == Need::Log {
        out.prefetch_for_append();
    }
    seat.replica.prefetch(need, reach);
    also(&seat.replica, item, reach);
}
