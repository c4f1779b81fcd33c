//! Working through a list of things to do to replicas, with their memory fetched just ahead.
//!
//! With tens of thousands of replicas, each has left the cache before it is next needed, and
//! reaching its data takes four dependent misses. So items are taken in groups, and each of those
//! stages is done for a whole group at once. A prefetch holds the processor up until its page has
//! been found, so only those that come close together overlap.

use flotilla_shard::ReadAhead;
use flotilla_types::ShardId;
use flotilla_types::prefetch::Reach;
use smallvec::SmallVec;

use super::Replicas;
use super::table::Table;
use crate::Request;
use crate::replica::Need;
use crate::replica::env::Env;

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
    in_groups(replicas, items, |seats, group| fetch(seats, env, group, &need), act);
}

/// The same for confirmed reads, which also fetch what their queries look at.
#[inline]
pub fn for_each_read_prefetched<T>(
    replicas: &mut Replicas,
    env: &Env,
    reads: &mut Vec<(T, Request)>,
    act: impl FnMut(&mut Replicas, (T, Request)),
) {
    let fetch = |seats: &Table, group: &[(T, Request)]| {
        fetch(seats, env, group, &|(_, it): &(T, Request)| (it.shard, Need::Read));
        let mut ahead = SmallVec::<[_; GROUP]>::new();
        for (_, Request { shard, operation, .. }) in group {
            let replica = seats.get(*shard).map(|seat| &seat.replica);
            replica
                .and_then(|it| it.read_soon(operation, env))
                .into_iter()
                .for_each(|it| ahead.push(it));
        }
        while !ahead.is_empty() {
            ahead.retain(ReadAhead::step);
        }
    };
    in_groups(replicas, reads, fetch, act);
}

#[inline(always)]
fn in_groups<T>(
    replicas: &mut Replicas,
    items: &mut Vec<T>,
    fetch: impl Fn(&Table, &[T]),
    mut act: impl FnMut(&mut Replicas, T),
) {
    let mut rest = items.drain(..);
    while let Some(group) = rest.as_slice().chunks(GROUP).next() {
        fetch(&replicas.seats, group);
        rest.by_ref().take(GROUP).for_each(|item| act(replicas, item));
    }
}

#[inline(always)]
fn fetch<T>(seats: &Table, env: &Env, group: &[T], need: &impl Fn(&T) -> (ShardId, Need)) {
    group.iter().for_each(|item| seats.prefetch(need(item).0));
    let mut found = [None; GROUP];
    for (item, seat) in group.iter().zip(&mut found) {
        *seat = seats.get(need(item).0);
        if let Some(seat) = seat {
            seat.prefetch(need(item).1);
        }
    }
    for reach in [Reach::Near, Reach::Far] {
        for (item, seat) in group.iter().zip(&found) {
            if let Some(seat) = seat.filter(|_| need(item).1.reaches(reach)) {
                seat.replica.prefetch(need(item).1, reach, env);
            }
        }
    }
}
