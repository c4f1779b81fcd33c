//! A connection's calls, by their streams.
//!
//! Most connections have only one or two at a time. The first few lie in the connection itself, so
//! that they can be fetched into the cache with it, and found with no hashing.

use flotilla_types::prefetch::prefetch;
use foldhash::HashMap;

const SEATS: usize = 4;
/// No call has this stream.
const VACANT: u32 = 0;

#[repr(C)] // The seats come last, since most are seldom used.
pub struct Table<T> {
    /// Of the calls in `seats`.
    streams: [u32; SEATS],
    others: HashMap<u32, T>,
    seats: [Option<T>; SEATS],
}

impl<T> Default for Table<T> {
    fn default() -> Table<T> {
        Table { streams: [VACANT; SEATS], others: HashMap::default(), seats: Default::default() }
    }
}

impl<T> Table<T> {
    /// They are at its end.
    pub const SEAT_BYTES: usize = size_of::<[Option<T>; SEATS]>();

    #[inline]
    fn seat_of(&self, stream: u32) -> Option<usize> {
        self.streams.iter().position(|&it| it == stream)
    }

    pub fn len(&self) -> usize {
        self.streams.iter().filter(|&&it| it != VACANT).count() + self.others.len()
    }

    #[inline]
    pub fn get(&self, stream: u32) -> Option<&T> {
        self.seat_of(stream).map_or_else(|| self.others.get(&stream), |it| self.seats[it].as_ref())
    }

    #[inline]
    pub fn get_mut(&mut self, stream: u32) -> Option<&mut T> {
        match self.seat_of(stream) {
            Some(seat) => self.seats[seat].as_mut(),
            None => self.others.get_mut(&stream),
        }
    }

    /// `stream` must be new.
    #[inline]
    pub fn insert(&mut self, stream: u32, call: T) {
        match self.seat_of(VACANT) {
            Some(seat) => (self.streams[seat], self.seats[seat]) = (stream, Some(call)),
            None => _ = self.others.insert(stream, call),
        }
    }

    /// A burst of calls leaves little behind.
    #[inline]
    pub fn remove(&mut self, stream: u32) -> Option<T> {
        if let Some(seat) = self.seat_of(stream) {
            self.streams[seat] = VACANT;
            return self.seats[seat].take();
        }
        let call = self.others.remove(&stream);
        if self.others.capacity() > 8 * self.others.len() + 32 {
            self.others.shrink_to(2 * self.others.len() + 8);
        }
        call
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (u32, &mut T)> {
        let seated = self.streams.iter().zip(&mut self.seats);
        let seated = seated.filter_map(|(stream, seat)| Some((stream, seat.as_mut()?)));
        seated.chain(&mut self.others).map(|(&stream, call)| (stream, call))
    }

    /// It reads no vacant seat.
    #[inline]
    pub fn seated(&self) -> impl Iterator<Item = &T> {
        self.streams
            .iter()
            .zip(&self.seats)
            .filter(|it| *it.0 != VACANT)
            .filter_map(|it| it.1.as_ref())
    }

    /// Starts to load the seated calls, and perhaps the seat of the next.
    #[inline]
    pub fn prefetch(&self, expects_another: bool) {
        let next = self.seat_of(VACANT).filter(|_| expects_another);
        for seat in (0..SEATS).filter(|&it| self.streams[it] != VACANT || Some(it) == next) {
            prefetch(&self.seats[seat]);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn it_agrees_with_a_map_whether_a_call_has_a_seat_or_not() {
        let (mut table, mut map) = (Table::default(), BTreeMap::new());
        for step in 0..2000_u32 {
            let stream = step.wrapping_mul(2_654_435_761) % 11;
            assert_eq!(table.get(stream), map.get(&stream));
            assert_eq!(table.get_mut(stream), map.get_mut(&stream));
            match map.contains_key(&stream) || stream == VACANT {
                true => assert_eq!(table.remove(stream), map.remove(&stream)),
                false => _ = (table.insert(stream, step), map.insert(stream, step)),
            }
            assert_eq!(BTreeMap::from_iter(table.iter_mut().map(|(it, step)| (it, *step))), map);
            assert_eq!(table.len(), map.len());
        }
    }
}
