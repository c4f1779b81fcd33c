//! How a node divides its shards among its workers. Peers must agree on it, so it is part of the format.
//!
//! A shard is in one of 64 *stripes*, and a worker owns adjacent stripes. So a worker shares shards with
//! one worker of a node of its own size, and with as few as can be on a node of any other.

use std::ops::Range;

use flotilla_types::ShardId;

const STRIPES: usize = 64;
/// Bits reversed, so that any few consecutive shards are spread evenly over any number of workers.
const SPREAD: [u8; STRIPES] = {
    let (mut table, mut place) = ([0; STRIPES], 0);
    while place < STRIPES {
        table[place] = (place as u8).reverse_bits() >> 2;
        place += 1;
    }
    table
};

/// Each *row* of 64 shards has one in every stripe. The directory, whose id is the highest, comes first.
#[inline]
fn row_and_stripe(shard: ShardId) -> (usize, usize) {
    let place = shard.0.wrapping_add(1);
    let row = place / STRIPES as u32;
    // Mixed, because placement deals shards out in strides.
    let mixed = place ^ row.wrapping_mul(0x9e37_79b1) >> 26;
    (row as usize, SPREAD[mixed as usize % STRIPES].into())
}

/// How many workers a node has. They are numbered from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WorkerCount(u8);

impl Default for WorkerCount {
    fn default() -> WorkerCount {
        WorkerCount(1)
    }
}

impl WorkerCount {
    pub const MAX: usize = 16;

    /// The nearest count that is possible.
    pub fn new(count: usize) -> WorkerCount {
        WorkerCount(count.clamp(1, WorkerCount::MAX) as u8)
    }

    #[inline]
    pub fn get(self) -> usize {
        self.0.into()
    }

    #[inline]
    pub fn owner(self, shard: ShardId) -> usize {
        self.owner_of_stripe(row_and_stripe(shard).1)
    }

    #[inline]
    fn owner_of_stripe(self, stripe: usize) -> usize {
        stripe * self.get() / STRIPES
    }

    pub fn all(self) -> WorkerSet {
        (0..self.get()).collect()
    }

    pub(crate) fn stripes_of(self, worker: usize) -> Stripes {
        let [first, end] = [worker, worker + 1].map(|it| (it * STRIPES).div_ceil(self.get()));
        Stripes { first, count: end - first }
    }

    /// The workers that own any of `stripes`.
    pub(crate) fn owners_of(self, Stripes { first, count }: Stripes) -> Range<usize> {
        self.owner_of_stripe(first)..self.owner_of_stripe(first + count - 1) + 1
    }
}

/// The shards of one worker.
#[derive(Clone, Copy, Debug)]
pub struct Stripes {
    first: usize,
    count: usize,
}

/// All of them.
impl Default for Stripes {
    fn default() -> Stripes {
        Stripes { first: 0, count: STRIPES }
    }
}

impl Stripes {
    /// Counts these shards from 0, with no gaps. `None` for any other shard.
    #[inline]
    pub fn place_of(self, shard: ShardId) -> Option<usize> {
        let (row, stripe) = row_and_stripe(shard);
        let column = stripe.wrapping_sub(self.first);
        (column < self.count).then(|| row * self.count + column)
    }

    #[inline]
    pub fn contains(self, shard: ShardId) -> bool {
        self.place_of(shard).is_some()
    }
}

/// Some of a node's workers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WorkerSet(u16);

impl WorkerSet {
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn contains(self, worker: usize) -> bool {
        self.0 >> worker & 1 == 1
    }

    pub fn insert(&mut self, worker: usize) {
        self.0 |= 1 << worker;
    }

    /// Returns whether it was there.
    pub fn remove(&mut self, worker: usize) -> bool {
        let was_there = self.contains(worker);
        self.0 &= !(1 << worker);
        was_there
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        (0..WorkerCount::MAX).filter(move |&worker| self.contains(worker))
    }
}

impl FromIterator<usize> for WorkerSet {
    fn from_iter<I: IntoIterator<Item = usize>>(workers: I) -> WorkerSet {
        WorkerSet(workers.into_iter().fold(0, |bits, worker| bits | 1 << worker))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn counts() -> impl Iterator<Item = WorkerCount> {
        (1..=WorkerCount::MAX).map(WorkerCount::new)
    }

    #[test]
    fn each_shard_has_a_place_of_its_own_with_its_owner_and_with_no_other_worker() {
        for count in counts() {
            for worker in 0..count.get() {
                let (stripes, mut places) = (count.stripes_of(worker), Vec::new());
                for shard in (0..639).map(ShardId).chain([ShardId::DIRECTORY]) {
                    assert_eq!(stripes.contains(shard), count.owner(shard) == worker);
                    places.extend(stripes.place_of(shard));
                    let is_found =
                        |it: WorkerCount| it.owners_of(stripes).contains(&it.owner(shard));
                    assert!(!stripes.contains(shard) || counts().all(is_found));
                }
                places.sort_unstable();
                assert!(places.iter().copied().eq(0..places.len()));
            }
        }
    }

    #[test]
    fn a_few_shards_and_shards_in_strides_are_spread_evenly_over_eight_workers() {
        let spread = |shards: &mut dyn Iterator<Item = u32>| {
            let mut held = [0; 8];
            shards.for_each(|shard| held[WorkerCount::new(8).owner(ShardId(shard))] += 1);
            (*held.iter().min().unwrap(), *held.iter().max().unwrap())
        };
        assert_eq!(spread(&mut (0..12)), (1, 2));
        for stride in [1, 3, 8, 64, 100] {
            let (least, most) = spread(&mut (0..40_000).step_by(stride));
            assert!(2 * most <= 3 * least, "stride {stride}: from {least} to {most}");
        }
    }
}
