//! Which shard owns each token.
//!
//! A cluster is founded with equal ranges, so that finding a token's shard is one multiplication.
//! A later shard is known by its first token, and owns every token from there up to the next
//! shard's first. The ranges therefore always tile the tokens, and a shard's first never changes.

use std::sync::Arc;

use crate::codec::Malformed;
use crate::{ShardId, Token, TokenRange};

/// Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TokenMap {
    equal_shards: u32,
    /// `None` while there are no later shards.
    index: Option<Arc<Index>>,
}

#[derive(Debug, PartialEq, Eq)]
struct Index {
    /// The first tokens of the later shards, in order of id.
    splits: Vec<Token>,
    /// Every shard, in order of first token.
    starts: Vec<(Token, ShardId)>,
    /// The tokens are cut into as many equal buckets as there are shards. This is where each
    /// bucket's first token falls in `starts`, and then the last place. Most span two ranges.
    buckets: Vec<u32>,
}

impl TokenMap {
    /// `shards` equal ranges, in order of id. There must be at least one.
    pub fn equal(shards: u32) -> TokenMap {
        TokenMap::new(shards, Vec::new()).expect("there is a shard")
    }

    /// Shards from 0 begin where `equal_shards` equal ranges do, and the rest at `splits`.
    pub fn new(equal_shards: u32, splits: Vec<Token>) -> Result<TokenMap, Malformed> {
        if equal_shards == 0 {
            return Err(Malformed("no shard has a range of tokens"));
        }
        let index = (!splits.is_empty()).then(|| Index::new(equal_shards, splits)).transpose()?;
        Ok(TokenMap { equal_shards, index: index.map(Arc::new) })
    }

    /// This map with one more shard for each of `splits`.
    pub fn split_at(&self, splits: &[Token]) -> Result<TokenMap, Malformed> {
        if splits.is_empty() {
            return Ok(self.clone());
        }
        TokenMap::new(self.equal_shards, [self.splits(), splits].concat())
    }

    /// How many shards the cluster was founded with.
    pub fn equal_shards(&self) -> u32 {
        self.equal_shards
    }

    /// The first token of each later shard, in order of id.
    pub fn splits(&self) -> &[Token] {
        self.index.as_ref().map_or(&[], |index| &index.splits)
    }

    pub fn shard_count(&self) -> u32 {
        self.equal_shards + self.splits().len() as u32
    }

    #[inline]
    pub fn shard_of(&self, partition: &[u8]) -> ShardId {
        self.shard_at(Token::of(partition))
    }

    #[inline]
    pub fn shard_at(&self, token: Token) -> ShardId {
        match &self.index {
            None => ShardId(equal_part_of(token, self.equal_shards)),
            Some(index) => index.starts[index.place_of(token)].1,
        }
    }

    /// Panics if there is no such shard.
    pub fn range(&self, shard: ShardId) -> TokenRange {
        let Some(index) = &self.index else {
            return TokenRange::equal_part(shard.0, self.equal_shards);
        };
        let first = match shard.0.checked_sub(self.equal_shards) {
            Some(later) => index.splits[later as usize],
            None => TokenRange::equal_part(shard.0, self.equal_shards).first,
        };
        let next = index.starts.get(index.place_of(first) + 1);
        TokenRange { first, last: next.map_or(Token::MAX, |(next, _)| Token(next.0 - 1)) }
    }
}

impl Index {
    fn new(equal_shards: u32, splits: Vec<Token>) -> Result<Index, Malformed> {
        let firsts = |count| (0..count).map(move |part| TokenRange::equal_part(part, count).first);
        let by_id = firsts(equal_shards).chain(splits.iter().copied());
        let mut starts: Vec<_> = by_id.zip((0..).map(ShardId)).collect();
        starts.sort();
        if !starts.is_sorted_by(|one, next| one.0 < next.0) {
            return Err(Malformed("two shards begin at the same token"));
        }
        let place = |token| starts.partition_point(|&(first, _)| first <= token) as u32 - 1;
        let buckets = firsts(starts.len() as u32).chain([Token::MAX]).map(place).collect();
        Ok(Index { splits, starts, buckets })
    }

    #[inline]
    fn place_of(&self, token: Token) -> usize {
        let bucket = equal_part_of(token, self.starts.len() as u32) as usize;
        let (low, high) = (self.buckets[bucket] as usize, self.buckets[bucket + 1] as usize);
        low + self.starts[low + 1..high + 1].partition_point(|&(first, _)| first <= token)
    }
}

/// The inverse of [`TokenRange::equal_part`].
#[inline]
fn equal_part_of(token: Token, count: u32) -> u32 {
    ((u64::from(token.0) * u64::from(count)) >> 32) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_tiles(map: &TokenMap) {
        let mut shards: Vec<_> = (0..map.shard_count()).map(ShardId).collect();
        shards.sort_by_key(|&shard| map.range(shard));
        let mut next = Some(Token::MIN);
        for shard in shards {
            let TokenRange { first, last } = map.range(shard);
            assert_eq!(Some(first), next);
            let middle = Token(first.0.midpoint(last.0));
            assert_eq!([first, middle, last].map(|token| map.shard_at(token)), [shard; 3]);
            next = last.next();
        }
        assert_eq!(next, None);
    }

    #[test]
    fn every_token_has_one_owner_however_the_shards_are_split() {
        let scattered = (0..5000_u32).map(|number| Token::of(&number.to_le_bytes()));
        let crowded = (1..1000).map(Token).chain([Token::MAX]);
        let splits: Vec<_> = scattered.chain(crowded).collect();
        for shards in [1, 3, 64, 40_000] {
            let map = TokenMap::equal(shards);
            assert_tiles(&map);
            assert_tiles(&map.split_at(&splits[..1]).unwrap());
            assert_tiles(&map.split_at(&splits).unwrap());
        }
    }

    #[test]
    fn a_split_takes_the_upper_part_of_a_range_and_never_all_of_it() {
        let map = TokenMap::equal(2).split_at(&[Token(10)]).unwrap();
        assert_eq!(map.range(ShardId(0)), TokenRange { first: Token(0), last: Token(9) });
        assert_eq!(map.range(ShardId(2)).last, Token(0x7fff_ffff));
        assert!([0, 10, 1 << 31].iter().all(|&taken| map.split_at(&[Token(taken)]).is_err()));
    }
}
