//! Dividing shards and rooms among load generators and their threads, and drawing rooms.

use std::ops::Range;
use std::str::FromStr;

use flotilla_client::Routes;
use flotilla_types::{NodeId, ShardId, TokenMap};
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, RngExt};

use crate::value::write_room_name;
use crate::workload::RoomSpec;

/// Rooms whose weights differ by less than about one part in this many are drawn as equals.
const BAND_FINENESS: f64 = 128.0;

/// One load generator's share of the nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slice {
    index: usize,
    count: usize,
}

impl Slice {
    pub const WHOLE: Slice = Slice { index: 0, count: 1 };
}

impl FromStr for Slice {
    type Err = &'static str;

    /// `N/N` is the same as `0/N`, so that slices can be counted from 0 or from 1.
    fn from_str(text: &str) -> Result<Slice, Self::Err> {
        let parse = |(index, count): (&str, &str)| {
            Some((index.parse::<usize>().ok()?, count.parse().ok()?))
        };
        match text.split_once('/').and_then(parse) {
            Some((index, count)) if count > 0 && index <= count => {
                Ok(Slice { index: index % count, count })
            }
            _ => Err("expected I/N, with I at most N"),
        }
    }
}

/// The thread that owns each shard, or `None` for a shard of another slice. With `spread`, every
/// thread gets shards of every node.
pub fn owners(routes: &Routes, slice: Slice, threads: usize, spread: bool) -> Vec<Option<usize>> {
    let leaders = (0..routes.shard_count()).map(|shard| routes.replicas(ShardId(shard))[0]);
    owners_by_leader(&leaders.collect::<Vec<_>>(), slice, threads, spread)
}

fn owners_by_leader(
    leaders: &[NodeId],
    slice: Slice,
    threads: usize,
    spread: bool,
) -> Vec<Option<usize>> {
    let mut nodes = leaders.to_vec();
    nodes.sort_unstable();
    nodes.dedup();
    let ours: Vec<NodeId> = nodes.into_iter().skip(slice.index).step_by(slice.count).collect();
    // One thread for each node makes fewer, larger messages, if the nodes can be shared fairly.
    let by_node = !spread && (ours.len().is_multiple_of(threads) || ours.len() >= 4 * threads);
    let mut shards_so_far = vec![0; ours.len()];
    let owner = |leader| {
        let node = ours.binary_search(leader).ok()?;
        shards_so_far[node] += 1;
        Some(if by_node { node } else { node + shards_so_far[node] } % threads)
    };
    leaders.iter().map(owner).collect()
}

/// One thread's shards, and the rooms in them.
#[derive(Debug, Default)]
pub struct Rooms {
    pub shards: Vec<ShardId>,
    /// Of the rooms, or of their keys. The busiest first.
    pub ranks: Vec<u32>,
    pub weight: f64,
    /// Runs of `ranks` that are about equally popular, and the weight of each run.
    bands: Vec<(Range<usize>, f64)>,
}

impl Rooms {
    pub fn divide(
        spec: &RoomSpec,
        tokens: &TokenMap,
        owners: &[Option<usize>],
        threads: usize,
    ) -> Vec<Rooms> {
        let mut all: Vec<Rooms> = (0..threads).map(|_| Rooms::default()).collect();
        for (shard, owner) in (0..).map(ShardId).zip(owners) {
            if let Some(owner) = *owner {
                all[owner].shards.push(shard);
            }
        }
        let (mut name, mut start) = (Vec::new(), 0);
        let ranks = spec.ranks() as u32;
        while start < ranks {
            let width = (f64::from(start) + spec.offset) / BAND_FINENESS;
            let end = start.saturating_add((width as u32).max(1)).min(ranks);
            for rank in start..end {
                name.clear();
                write_room_name(spec.room(rank), &mut name);
                let shard = tokens.shard_of(&name);
                if let Some(owner) = owners[shard.0 as usize] {
                    all[owner].ranks.push(rank);
                }
            }
            let weight = spec.weight(f64::from(start + end - 1) / 2.0);
            all.iter_mut().for_each(|rooms| rooms.end_band(weight));
            start = end;
        }
        all
    }

    /// The numbers of the rooms below `end`.
    pub fn below(&self, end: u32, spec: &RoomSpec) -> &[u32] {
        &self.ranks[..self.ranks.partition_point(|&rank| rank < end.min(spec.count))]
    }

    /// `None` if there are no rooms here.
    pub fn popularity(&self) -> Option<Popularity<'_>> {
        let band = WeightedIndex::new(self.bands.iter().map(|(_, weight)| weight)).ok()?;
        Some(Popularity { rooms: self, band, drawn: Vec::new() })
    }

    fn end_band(&mut self, weight_of_each: f64) {
        let band = self.bands.last().map_or(0, |(band, _)| band.end)..self.ranks.len();
        let weight = weight_of_each * band.len() as f64;
        self.weight += weight;
        if !band.is_empty() {
            self.bands.push((band, weight));
        }
    }
}

pub struct Popularity<'a> {
    rooms: &'a Rooms,
    band: WeightedIndex<f64>,
    drawn: Vec<u32>,
}

impl Popularity<'_> {
    /// A rank, whatever its popularity.
    pub fn draw_any(&self, rng: &mut impl Rng) -> u32 {
        self.rooms.ranks[rng.random_range(0..self.rooms.ranks.len())]
    }

    /// A rank.
    pub fn draw(&mut self, rng: &mut impl Rng) -> u32 {
        if self.drawn.is_empty() {
            // Many at once, so that the cache misses in the long list of rooms overlap.
            let Rooms { bands, ranks, .. } = self.rooms;
            let indexes: [usize; 64] = std::array::from_fn(|_| {
                let (band, _) = &bands[rng.sample(&self.band)];
                rng.random_range(band.clone())
            });
            self.drawn.extend(indexes.map(|index| ranks[index]));
        }
        self.drawn.pop().expect("just refilled")
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    #[test]
    fn every_shard_belongs_to_exactly_one_slice() {
        let leaders: Vec<NodeId> = (0..100).map(|shard| NodeId(1 + shard % 7)).collect();
        let slices = ["1/3", "2/3", "3/3"]
            .map(|slice| owners_by_leader(&leaders, slice.parse().unwrap(), 2, false));
        assert!(
            (0..100).all(|shard| slices.iter().filter_map(|owners| owners[shard]).count() == 1)
        );
    }

    #[test]
    fn rooms_keep_their_popularity_when_divided_among_threads() {
        let spec = RoomSpec {
            count: 100_000,
            zipf: 1.0,
            offset: 40.0,
            skew: Default::default(),
            keys: 1,
            followed: 0,
            followers_per_room: 1,
        };
        let threads = Rooms::divide(&spec, &TokenMap::equal(3), &[Some(0), Some(1), Some(1)], 2);
        let total: f64 = threads.iter().map(|rooms| rooms.weight).sum();
        let mut rng = SmallRng::seed_from_u64(1);
        let mut top_share = 0.0;
        for rooms in &threads {
            let mut popularity = rooms.popularity().unwrap();
            let top = (0..100_000).filter(|_| popularity.draw(&mut rng) < 1000).count();
            top_share += top as f64 / 100_000.0 * rooms.weight / total;
        }
        let weight = |rooms| (0..rooms).map(|room| spec.weight(f64::from(room))).sum::<f64>();
        assert!((top_share - weight(1000) / weight(spec.count)).abs() < 0.005);
    }
}
