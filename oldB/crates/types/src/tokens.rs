//! A partition hashes to a token, and a shard owns a range of tokens.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::codec::{Decoder, Encode, Malformed};

/// The top 32 bits of a partition's XXH3-64. Data is ordered and divided among shards by token.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Token(pub u32);

impl Token {
    pub const MIN: Token = Token(0);
    pub const MAX: Token = Token(u32::MAX);

    /// Clients in every language compute this, so it can never change.
    #[inline]
    pub fn of(partition: &[u8]) -> Token {
        Token((xxhash_rust::xxh3::xxh3_64(partition) >> 32) as u32)
    }

    /// The token after this one, unless it is the last.
    pub fn next(self) -> Option<Token> {
        self.0.checked_add(1).map(Token)
    }
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}", self.0)
    }
}

/// The tokens from `first` to `last`, both included. It is never empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TokenRange {
    pub first: Token,
    pub last: Token,
}

impl TokenRange {
    pub const ALL: TokenRange = TokenRange { first: Token::MIN, last: Token::MAX };

    /// Range number `index` of the `count` that divide the tokens equally. It holds the tokens for
    /// which `token * count / 2^32`, rounded down, is `index`.
    pub fn equal_part(index: u32, count: u32) -> TokenRange {
        assert!(index < count, "there is no range {index} among {count}");
        let start = |index: u32| (u64::from(index) << 32).div_ceil(count.into());
        TokenRange { first: Token(start(index) as u32), last: Token((start(index + 1) - 1) as u32) }
    }

    #[inline]
    pub fn contains(self, token: Token) -> bool {
        self.first <= token && token <= self.last
    }

    /// The tokens that are in both, if any are.
    pub fn intersection(self, other: TokenRange) -> Option<TokenRange> {
        let (first, last) = (self.first.max(other.first), self.last.min(other.last));
        (first <= last).then_some(TokenRange { first, last })
    }

    /// A partition whose token is in here. It takes about as many hashes as there are such ranges.
    pub fn any_partition(self) -> [u8; 8] {
        let mut names = (0..=u64::MAX).map(u64::to_le_bytes);
        names.find(|name| self.contains(Token::of(name))).expect("every token has many")
    }

    /// Two varints: the first token, and how many follow it.
    pub fn encode(self, out: &mut Vec<u8>) {
        out.varint(self.first.0.into());
        out.varint((self.last.0 - self.first.0).into());
    }

    pub fn decode(input: &mut Decoder) -> Result<TokenRange, Malformed> {
        let first = input.varint32()?;
        let last = first.checked_add(input.varint32()?);
        let last = last.ok_or(Malformed("a range runs past the last token"))?;
        Ok(TokenRange { first: Token(first), last: Token(last) })
    }
}

impl fmt::Display for TokenRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.first, self.last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_is_the_top_of_the_published_hash() {
        assert_eq!(Token::of(b""), Token(0x2d06_8005));
    }

    #[test]
    fn equal_parts_tile_the_tokens() {
        for count in [1, 2, 3, 7, 400, 40_000] {
            let mut next = Some(Token::MIN);
            for range in (0..count).map(|index| TokenRange::equal_part(index, count)) {
                assert_eq!(Some(range.first), next);
                next = range.last.next();

                let mut bytes = Vec::new();
                range.encode(&mut bytes);
                assert_eq!(TokenRange::decode(&mut Decoder(&bytes)), Ok(range));
            }
            assert_eq!(next, None);
        }
    }
}
