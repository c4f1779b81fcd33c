//! A lane's replicas, in an array indexed by shard. It is a third the size of a hash table, so more
//! of it stays in the cache, and a walk through it can be put down and taken up again.

use flotilla_types::ShardId;
use flotilla_types::prefetch::prefetch;

use super::seat::Seat;
use crate::format::place_in_lane;

#[derive(Default)]
pub struct Table(Vec<Option<Box<Seat>>>);

impl Table {
    #[inline]
    pub fn get(&self, shard: ShardId) -> Option<&Seat> {
        self.0.get(place_in_lane(shard))?.as_deref()
    }

    #[inline]
    pub fn get_mut(&mut self, shard: ShardId) -> Option<&mut Seat> {
        self.0.get_mut(place_in_lane(shard))?.as_deref_mut()
    }

    #[inline]
    pub fn prefetch(&self, shard: ShardId) {
        self.0.get(place_in_lane(shard)).into_iter().for_each(prefetch);
    }

    pub fn insert(&mut self, shard: ShardId, seat: Seat) {
        let place = place_in_lane(shard);
        self.0.resize_with(self.0.len().max(place + 1), || None);
        self.0[place] = Some(Box::new(seat));
    }

    pub fn remove(&mut self, shard: ShardId) -> Option<Box<Seat>> {
        self.0.get_mut(place_in_lane(shard))?.take()
    }

    /// Those at `place` and after, each with its place.
    pub fn from(&self, place: usize) -> impl Iterator<Item = (usize, &Seat)> {
        let seats = self.0.iter().enumerate().skip(place);
        seats.filter_map(|(place, seat)| Some((place, seat.as_deref()?)))
    }
}
