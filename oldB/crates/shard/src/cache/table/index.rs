//! Finds rows by their hashes, with linear probing.
//!
//! A bucket is eight bytes and its address follows from the hash. So a search touches one cache
//! line, which can be fetched ahead. `hashbrown` touches two, and does not say which.

use flotilla_types::prefetch::prefetch;

use super::slab::Cell;

const CREDIT_BITS: u32 = 3;
pub(super) const MOST_CREDIT: u8 = (1 << CREDIT_BITS) - 1;
const FEWEST_BUCKETS: usize = 8;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Bucket {
    /// Most of the hash, and then the credit. Zero if the bucket is empty.
    word: u32,
    pub cell: Cell,
}

#[derive(Debug)]
pub(super) struct Index {
    /// A power of two of them, at most three quarters in use.
    buckets: Box<[Bucket]>,
    len: usize,
}

impl Bucket {
    pub fn new(hash: u32, cell: Cell, credit: u8) -> Bucket {
        Bucket { word: tag(hash) << CREDIT_BITS | u32::from(credit), cell }
    }

    pub fn credit(self) -> u8 {
        self.word as u8 & MOST_CREDIT
    }

    pub fn set_credit(&mut self, credit: u8) {
        self.word = self.tag() << CREDIT_BITS | u32::from(credit);
    }

    pub fn is_empty(self) -> bool {
        self.word == 0
    }

    fn tag(self) -> u32 {
        self.word >> CREDIT_BITS
    }
}

fn tag(hash: u32) -> u32 {
    (hash >> CREDIT_BITS).max(1)
}

impl Index {
    pub fn new() -> Index {
        Index { buckets: [Bucket::default(); FEWEST_BUCKETS].into(), len: 0 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.buckets)
    }

    /// Any number names a bucket.
    #[inline]
    pub fn at(&mut self, place: usize) -> &mut Bucket {
        &mut self.buckets[self.wrap(place)]
    }

    #[inline]
    pub fn prefetch(&self, hash: u32) {
        prefetch(&self.buckets[self.wrap(tag(hash) as usize)]);
    }

    /// The places and cells of the rows that may have this hash.
    #[inline]
    pub fn candidates(&self, hash: u32) -> impl Iterator<Item = (usize, Cell)> {
        let run = (tag(hash) as usize..).map(|place| (place, self.buckets[self.wrap(place)]));
        run.take_while(|(_, bucket)| !bucket.is_empty())
            .filter(move |(_, bucket)| bucket.tag() == tag(hash))
            .map(|(place, bucket)| (place, bucket.cell))
    }

    pub fn insert(&mut self, bucket: Bucket) {
        self.len += 1;
        if self.len > self.buckets.len() / 4 * 3 {
            self.resize(2 * self.buckets.len());
        }
        self.settle(bucket);
    }

    /// Other buckets may change places.
    pub fn remove(&mut self, mut hole: usize) -> Bucket {
        let removed = *self.at(hole);
        for place in hole + 1.. {
            let bucket = *self.at(place);
            if bucket.is_empty() {
                break;
            }
            // It may move back, but not to before where a search for it begins.
            if self.wrap(place.wrapping_sub(bucket.tag() as usize)) >= place - hole {
                *self.at(hole) = bucket;
                hole = place;
            }
        }
        *self.at(hole) = Bucket::default();
        self.len -= 1;
        if self.len < self.buckets.len() / 8 && self.buckets.len() > FEWEST_BUCKETS {
            self.resize(self.buckets.len() / 2);
        }
        removed
    }

    fn settle(&mut self, bucket: Bucket) {
        let mut place = bucket.tag() as usize;
        while !self.at(place).is_empty() {
            place += 1;
        }
        *self.at(place) = bucket;
    }

    fn resize(&mut self, count: usize) {
        let old = std::mem::replace(&mut self.buckets, vec![Bucket::default(); count].into());
        old.iter().filter(|bucket| !bucket.is_empty()).for_each(|&bucket| self.settle(bucket));
    }

    #[inline]
    fn wrap(&self, place: usize) -> usize {
        place & (self.buckets.len() - 1)
    }
}
