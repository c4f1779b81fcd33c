//! A worker's replicas, in an array indexed by shard. It is a third the size of a hash table, so more
//! of it stays in the cache, and a walk through it can be put down and taken up again.

use flotilla_types::ShardId;
use flotilla_types::prefetch::prefetch;

use super::seat::Seat;
use crate::format::division::Stripes;

#[derive(Default)]
pub struct Table {
    pub stripes: Stripes,
    seats: Vec<Option<Box<Seat>>>,
}

impl Table {
    pub fn new(stripes: Stripes) -> Table {
        Table { stripes, seats: Vec::new() }
    }

    #[inline]
    pub fn get(&self, shard: ShardId) -> Option<&Seat> {
        self.seats.get(self.stripes.place_of(shard)?)?.as_deref()
    }

    #[inline]
    pub fn get_mut(&mut self, shard: ShardId) -> Option<&mut Seat> {
        self.seats.get_mut(self.stripes.place_of(shard)?)?.as_deref_mut()
    }

    #[inline]
    pub fn prefetch(&self, shard: ShardId) {
        let place = self.stripes.place_of(shard);
        place.and_then(|it| self.seats.get(it)).into_iter().for_each(prefetch);
    }

    pub fn insert(&mut self, shard: ShardId, seat: Seat) {
        let place = self.stripes.place_of(shard).expect("a replica is born with its owner");
        self.seats.resize_with(self.seats.len().max(place + 1), || None);
        self.seats[place] = Some(Box::new(seat));
    }

    pub fn remove(&mut self, shard: ShardId) -> Option<Box<Seat>> {
        self.seats.get_mut(self.stripes.place_of(shard)?)?.take()
    }

    /// Those at `place` and after, each with its place.
    pub fn from(&self, place: usize) -> impl Iterator<Item = (usize, &Seat)> {
        let seats = self.seats.iter().enumerate().skip(place);
        seats.filter_map(|(place, seat)| Some((place, seat.as_deref()?)))
    }
}
