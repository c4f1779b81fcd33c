//! Keys, which are ordered as bytes, and half-open ranges of them.

use std::ops::Range;

use smallvec::SmallVec;

pub type Key = SmallVec<[u8; 48]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Forward,
    Backward,
}

impl Direction {
    pub(crate) fn take_next(self, range: &mut Range<usize>) -> Option<usize> {
        match self {
            Direction::Forward => range.next(),
            Direction::Backward => range.next_back(),
        }
    }
}

/// The first key after `key`.
pub(crate) fn successor(key: &[u8]) -> Key {
    let mut next = Key::with_capacity(key.len() + 1);
    next.extend_from_slice(key);
    next.push(0);
    next
}

#[inline]
pub(crate) fn common_prefix_len(a: &[u8], b: &[u8]) -> usize {
    let mut len = 0;
    for (a, b) in a.as_chunks().0.iter().zip(b.as_chunks().0) {
        match u64::from_le_bytes(*a) ^ u64::from_le_bytes(*b) {
            0 => len += 8,
            difference => return len + difference.trailing_zeros() as usize / 8,
        }
    }
    len + a[len..].iter().zip(&b[len..]).take_while(|(a, b)| a == b).count()
}

/// Keys whose abbreviations differ are in the order of their abbreviations.
#[inline]
pub(crate) fn abbreviate(key: &[u8]) -> u128 {
    u128::from_be_bytes(key.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; 16];
        padded[..key.len()].copy_from_slice(key);
        padded
    }))
}

/// Keys of one family whose ranks differ are in the order of their ranks.
#[inline]
pub(crate) fn rank_in_family(key: &[u8]) -> u64 {
    (abbreviate(key) >> 56) as u64
}

pub(crate) fn borrowed(range: &Range<Key>) -> Range<&[u8]> {
    &range.start..&range.end
}

pub(crate) fn owned(range: Range<&[u8]>) -> Range<Key> {
    Key::from_slice(range.start)..Key::from_slice(range.end)
}

pub(crate) fn intersection<'a>(a: Range<&'a [u8]>, b: Range<&'a [u8]>) -> Option<Range<&'a [u8]>> {
    Some(a.start.max(b.start)..a.end.min(b.end)).filter(|both| !both.is_empty())
}

pub(crate) fn overlap(a: &Range<Key>, b: &Range<Key>) -> bool {
    a.start < b.end && b.start < a.end
}
