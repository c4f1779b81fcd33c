//! Working through a list of things to do to replicas, with their memory fetched just ahead.
//!
//! With tens of thousands of replicas, each has left the cache before it is next needed, and
//! reaching its data takes four dependent misses. So items are taken in groups, and each of those
//! stages is done for a whole group at once. A prefetch holds the processor up until its page has
//! been found, so only those that come close together overlap.

use flotilla_types::ShardId;
use flotilla_types::prefetch::Reach;

use super::Replicas;
use super::table::Table;
use crate::replica::{Need, Replica};
use crate::worker::env::Env;

const GROUP: usize = 32;

/// Empties `items`, calling `act` with each.
#[inline]
pub fn for_each_prefetched<T>(
    replicas: &mut Replicas,
    env: &Env,
    items: &mut Vec<T>,
    need: impl Fn(&T) -> (ShardId, Need),
    act: impl FnMut(&mut Replicas, T),
) {
    for_each_prefetched_with(replicas, env, items, need, |_, _, _| {}, act);
}

/// The same, and lets `also` fetch what an item needs besides its replica.
#[inline]
pub fn for_each_prefetched_with<T>(
    replicas: &mut Replicas,
    env: &Env,
    items: &mut Vec<T>,
    need: impl Fn(&T) -> (ShardId, Need),
    also: impl Fn(&Replica, &T, Reach),
    mut act: impl FnMut(&mut Replicas, T),
) {
    let mut rest = items.drain(..);
    let mode = flotilla_types::prefetch::mode() / 2;
    let size = [32, 12, 32, 12, 32][mode];
    if mode == 4 {
        // A pipeline: each stage runs a few items ahead of the next.
        let stage = |seats: &Table, item: Option<&T>, stage: usize| {
            let Some(item) = item else { return };
            let (shard, need) = need(item);
            if stage == 0 { return seats.prefetch(shard) }
            let Some(seat) = seats.get(shard).filter(|_| stage < need.stages()) else { return };
            if stage == 1 { return seat.prefetch(need) }
            let reach = if stage == 2 { Reach::Near } else { Reach::Far };
            seat.replica.prefetch(need, reach, env);
            also(&seat.replica, item, reach);
        };
        const AHEAD: [usize; 4] = [16, 8, 4, 2];
        for s in 0..4 { for at in 0..AHEAD[s] { stage(&replicas.seats, rest.as_slice().get(at), s) } }
        while rest.len() > 0 {
            for s in 0..4 { stage(&replicas.seats, rest.as_slice().get(AHEAD[s]), s) }
            act(replicas, rest.next().unwrap());
        }
    }
    while let Some(group) = rest.as_slice().chunks(size).next() {
        fetch(&replicas.seats, env, group, &need, &also);
        for _ in 0..group.len() {
            if mode >= 2 && let Some(item) = rest.as_slice().get(2) && let Some(seat) = replicas.seats.get(need(item).0) {
                seat.prefetch(need(item).1);
            }
            act(replicas, rest.next().unwrap());
        }
    }
}

#[inline(always)]
fn fetch<T>(
    seats: &Table,
    env: &Env,
    group: &[T],
    need: &impl Fn(&T) -> (ShardId, Need),
    also: &impl Fn(&Replica, &T, Reach),
) {
    group.iter().for_each(|item| seats.prefetch(need(item).0));
    let mut found = [None; GROUP];
    for (item, seat) in group.iter().zip(&mut found) {
        *seat = seats.get(need(item).0);
        if let Some(seat) = seat {
            seat.prefetch(need(item).1);
        }
    }
    for (stage, reach) in [(2, Reach::Near), (3, Reach::Far)] {
        for (item, seat) in group.iter().zip(&found) {
            if let Some(seat) = seat.filter(|_| stage < need(item).1.stages()) {
                seat.replica.prefetch(need(item).1, reach, env);
                also(&seat.replica, item, reach);
            }
        }
    }
}
