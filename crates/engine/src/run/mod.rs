//! A sorted run of entries that never change.
//!
//! Only its list of segments is always in memory. Runs may share segments and a filter, so one can
//! be cut in two, or lose a range of keys, without being read.

mod block;
mod compression;
mod cursor;
mod filter;
mod landmarks;
mod segment;
mod writer;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use flotilla_types::codec::Malformed;

pub(crate) use self::block::BlockCursor;
pub(crate) use self::compression::expand;
pub(crate) use self::cursor::{Cursor, ReadAhead, Spans};
pub(crate) use self::filter::{Filter, Probe, Resident};
pub use self::landmarks::Landmark;
pub(crate) use self::landmarks::Landmarks;
pub(crate) use self::segment::Segment;
pub(crate) use self::writer::{RunWriter, Stretch};
use crate::blob::Blob;
use crate::chunks::{Holds, Pointer, Sealed};
use crate::key::{borrowed, intersection, owned, rank_in_family};
use crate::storage::Reader;
use crate::{Key, Result};

#[derive(Debug)]
pub(crate) struct Run {
    /// It holds no change from a later checkpoint, and no key that was dropped by this one or before.
    pub checkpoint: u64,
    /// Its first and last segments may hold other keys too, which are not its own.
    pub keys: Range<Key>,
    pub segments: Vec<Arc<Segment>>,
    /// The [rank](rank_in_family) of each one's end, so that a search visits none but the one it finds.
    pub ends: Box<[u64]>,
    pub filter: Option<Arc<Filter>>,
    /// Within each group, its keys come before those of every older run.
    pub prepends: bool,
    /// It has the [heads](crate::Family::head_bytes) of its groups. A restart forgets that.
    pub has_heads: bool,
    /// From its commit until most of it is [expected](crate::Batch::expect_lifetime) to be garbage. A restart forgets it.
    pub life: Option<Range<Duration>>,
    /// The latest of its entries', if its family dates them.
    pub date: Option<u64>,
    pub landmarks: Option<Landmarks>,
    /// Of its segments, on disk.
    pub bytes: u64,
    /// Of the chunks that those name.
    pub sealed_bytes: u64,
    pub holds: Holds,
    /// How many lookups went to it after a newer run. A restart forgets them.
    pub detours: AtomicU64,
}

impl Run {
    pub fn new(
        checkpoint: u64,
        keys: Range<Key>,
        segments: Vec<Arc<Segment>>,
        filter: Option<Arc<Filter>>,
    ) -> Run {
        let bytes = segments.iter().map(|segment| segment.blob.disk_bytes()).sum();
        let sealed_bytes = segments.iter().map(|segment| segment.sealed_bytes).sum();
        Run {
            checkpoint,
            keys,
            ends: segments.iter().map(|segment| rank_in_family(&segment.keys.end)).collect(),
            segments,
            filter,
            prepends: false,
            has_heads: false,
            life: None,
            date: None,
            landmarks: None,
            bytes,
            sealed_bytes,
            holds: Holds::default(),
            detours: 0.into(),
        }
    }

    /// `segments` must be some of its own, and `holds` must hold all that their pointers within `keys` name.
    pub fn part(&self, keys: Range<Key>, segments: Vec<Arc<Segment>>, holds: Holds) -> Arc<Run> {
        let landmarks = self.landmarks.as_ref().map(|it| it.clip(borrowed(&keys)));
        self.rewritten(keys, segments, landmarks, holds)
    }

    /// The same with segments that may have other keys, and so need other `landmarks`.
    pub fn rewritten(
        &self,
        keys: Range<Key>,
        segments: Vec<Arc<Segment>>,
        landmarks: Option<Landmarks>,
        holds: Holds,
    ) -> Arc<Run> {
        let part = Run::new(self.checkpoint, keys, segments, self.filter.clone());
        let share = part.bytes as f64 / self.bytes.max(1) as f64;
        let detours = AtomicU64::new((self.detours.load(Relaxed) as f64 * share) as u64);
        Arc::new(Run {
            prepends: self.prepends,
            has_heads: self.has_heads,
            life: self.life.clone(),
            date: self.date,
            landmarks,
            detours,
            holds,
            ..part
        })
    }

    pub fn count_detour(&self) {
        self.detours.fetch_add(1, Relaxed);
    }

    /// The part of it that is within `range`, if any.
    pub fn clip(self: &Arc<Run>, range: &Range<Key>) -> Option<Arc<Run>> {
        let keys = intersection(borrowed(&self.keys), borrowed(range))?;
        if keys == borrowed(&self.keys) {
            return Some(self.clone());
        }
        let segments = self.segments[self.segments_within(keys.clone())].to_vec();
        let holds = self.holds.narrowed(|held| intersection(held, keys.clone()).is_some());
        (!segments.is_empty()).then(|| self.part(owned(keys), segments, holds))
    }

    /// Lets go of the segments and the volumes whose keys all lie within `range`.
    pub fn without(self: &Arc<Run>, range: &Range<Key>) -> Arc<Run> {
        let sticks_out = |keys: Range<&[u8]>| {
            intersection(keys, borrowed(&self.keys))
                .is_some_and(|own| own.start < &range.start[..] || own.end > &range.end[..])
        };
        let is_kept = |segment: &&Arc<Segment>| sticks_out(borrowed(&segment.keys));
        if self.segments[self.segments_within(borrowed(range))].iter().all(|it| is_kept(&it))
            && !self.holds.reaches(range)
        {
            return self.clone();
        }
        let segments = Vec::from_iter(self.segments.iter().filter(is_kept).cloned());
        let holds = self.holds.narrowed(|held| !segments.is_empty() && sticks_out(held));
        self.part(self.keys.clone(), segments, holds)
    }

    pub fn segments_within(&self, range: Range<&[u8]>) -> Range<usize> {
        let first = self.first_ending_after(range.start);
        let mut end = first;
        for segment in self.segments[first..].iter().take_while(|it| &it.keys.start[..] < range.end)
        {
            end += 1;
            if range.end <= &segment.keys.end[..] {
                break;
            }
        }
        first..end
    }

    fn first_ending_after(&self, key: &[u8]) -> usize {
        let has_passed = |segment: &Arc<Segment>| &segment.keys.end[..] <= key;
        if key.first() != self.keys.start.first() {
            return self.segments.partition_point(has_passed);
        }
        let rank = rank_in_family(key);
        let first = self.ends.partition_point(|end| *end < rank);
        let ties = self.ends[first..].partition_point(|end| *end == rank);
        first + self.segments[first..first + ties].partition_point(has_passed)
    }

    /// The number of the segment that holds `key`, which has been read from this run.
    pub fn segment_of(&self, key: &[u8]) -> Result<usize, Malformed> {
        let number = self.first_ending_after(key);
        (number < self.segments.len()).then_some(number).ok_or(Malformed("a key is beyond its run"))
    }

    pub fn blobs(&self) -> impl Iterator<Item = &Blob> {
        let filter = self.filter.iter().map(|filter| &filter.blob);
        filter.chain(self.segments.iter().map(|segment| &segment.blob))
    }

    /// Of its oldest part.
    pub fn epoch(&self) -> u32 {
        self.blobs().map(Blob::epoch).fold(self.holds.epoch(), u32::min)
    }

    /// The chunk that one of its visible values stands for, if that is a pointer.
    #[inline]
    pub fn sealed<'a>(&'a self, value: Option<&'a [u8]>) -> Result<Option<Sealed<'a>>, Malformed> {
        let pointer = value.filter(|it| self.sealed_bytes > 0 && Pointer::is_one(it));
        pointer.map(|it| self.holds.resolve(Pointer::decode(it)?)).transpose()
    }

    /// Of its segments and their chunks.
    pub fn stored_bytes(&self) -> u64 {
        self.bytes + self.sealed_bytes
    }

    /// About what it holds of chunks that are no longer its own.
    pub fn stray_bytes(&self) -> u64 {
        self.holds.bytes.saturating_sub(self.sealed_bytes)
    }

    /// Counts the blocks that end within `range`, so the sizes of adjacent ranges add up. Each block
    /// counts for an even share of its segment's chunks.
    pub fn bytes_within(&self, range: Range<&[u8]>, reader: &mut Reader) -> Result<u64> {
        let mut bytes = 0;
        for segment in &self.segments[self.segments_within(range.clone())] {
            let reaches_end = range.end >= &segment.keys.end[..];
            let own = if reaches_end && range.start <= &segment.keys.start[..] {
                segment.index_offset
            } else {
                let index = segment.index(reader)?;
                let blocks = segment.blocks_within(&index, range.clone());
                let end = blocks.end.saturating_sub(usize::from(!reaches_end));
                index.place_of(blocks.start..end).len()
            };
            let share = own as f64 / segment.index_offset.max(1) as f64;
            bytes += own as u64 + (share * segment.sealed_bytes as f64) as u64;
        }
        Ok(bytes)
    }
}
