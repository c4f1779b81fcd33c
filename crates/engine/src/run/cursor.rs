//! Goes through one run's entries in some ranges of keys, in either direction.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use smallvec::SmallVec;

use super::segment::Index;
use super::{BlockCursor, Run, expand};
use crate::key::{borrowed, intersection, owned, successor};
use crate::storage::{Cached, Reader, WINDOW_BYTES};
use crate::windows::Window;
use crate::{BlockId, Direction, Error, Grouping, Key, Result};

/// [`ReadAhead::Shared`] caches together the blocks that begin in one stretch of a segment.
const LONGEST_STRETCH_BYTES: usize = WINDOW_BYTES * 3 / 4;
const SHORTEST_STRETCH_BYTES: usize = LONGEST_STRETCH_BYTES / 32;
/// A small shard has a short range in each of this many families, and the next shard wants them all again.
const FAMILIES_IN_TURN: usize = 4;

/// A listing reads no further ahead in a group that goes on for this many blocks.
const LONG_GROUP_BLOCKS: usize = 3;

/// Ranges of keys that do not overlap, in order.
pub(crate) type Spans = SmallVec<[Range<Key>; 1]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadAhead {
    /// This many bytes or one block at first, and then more each time, since the caller may stop early.
    Growing(usize),
    /// Fixed stretches, through the cache, of which the run may take about this much. So a series of scans
    /// of neighbouring ranges, or one that stops and is opened again, reads the disk like one long scan.
    Shared(usize),
    /// So many `bytes` at a time, which the scan [keeps](crate::Windows) while it pauses. A short range is
    /// still `shared`, if it may be.
    Own { bytes: usize, shared: Option<usize> },
    /// As much as possible, for a job that rewrites the entries. So they are also [guarded](BlockCursor::guard).
    Full,
}

/// There are few lengths, so that scans agree on them.
fn stretch_within(bytes: usize) -> usize {
    let divisor = LONGEST_STRETCH_BYTES.div_ceil(bytes.max(1)).next_power_of_two();
    SHORTEST_STRETCH_BYTES.max(LONGEST_STRETCH_BYTES / divisor)
}

/// Starts before the first entry. It works through what remains at each of four levels.
#[derive(Debug)]
pub(crate) struct Cursor {
    run: Arc<Run>,
    direction: Direction,
    read_ahead: ReadAhead,
    /// The next is last.
    spans: Spans,
    span: Range<Key>,
    segments: Range<usize>,
    segment: usize,
    index: Index,
    blocks: Range<usize>,
    /// Whether the block may hold keys that come before the span, or after it.
    may_start_early: bool,
    may_end_late: bool,
    entries: BlockCursor,
    /// If only one key of each group is wanted.
    listed: Option<Grouping>,
    /// Of the segment.
    window: Window,
    reads: u32,
}

impl Cursor {
    pub fn new(
        run: Arc<Run>,
        mut spans: Spans,
        direction: Direction,
        read_ahead: ReadAhead,
    ) -> Cursor {
        if direction == Direction::Forward {
            spans.reverse();
        }
        Cursor {
            run,
            direction,
            read_ahead,
            spans,
            span: Range::default(),
            segments: 0..0,
            segment: 0,
            index: Index::default(),
            blocks: 0..0,
            may_start_early: false,
            may_end_late: false,
            entries: BlockCursor::default(),
            listed: None,
            window: Window::default(),
            reads: 0,
        }
    }

    /// Going forward, it reads catalogues where it can, and reads less ahead where it cannot.
    pub fn listing(self, groups: Option<Grouping>) -> Cursor {
        Cursor { listed: groups.filter(|_| self.direction == Direction::Forward), ..self }
    }

    pub fn window(&self) -> &Window {
        &self.window
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        self.entries.key()
    }

    #[inline]
    pub fn value(&self) -> Option<&[u8]> {
        self.entries.value()
    }

    pub fn shared_value(&self) -> Option<Bytes> {
        self.entries.shared_value()
    }

    pub fn run(&self) -> &Run {
        &self.run
    }

    /// The range that it is in.
    pub fn span(&self) -> &Range<Key> {
        &self.span
    }

    /// Returns whether there was another entry. If it would block, it stays where it is. After damage
    /// it can go on, past the keys named.
    #[inline]
    pub fn advance(&mut self, reader: &mut Reader) -> Result<bool> {
        loop {
            if !self.entries.advance()? {
                if !self.next_block(reader)? {
                    return Ok(false);
                }
            } else if self.may_start_early && self.is_outside(Direction::Backward) {
                continue;
            } else if self.may_end_late && self.is_outside(Direction::Forward) {
                self.entries.reset(Bytes::new());
            } else {
                self.may_start_early = false;
                return Ok(true);
            }
        }
    }

    /// Whether the entry is past the span (`Forward`) or short of it, as the cursor moves.
    #[inline]
    fn is_outside(&self, side: Direction) -> bool {
        match side == self.direction {
            true => self.key() >= &self.span.end[..],
            false => self.key() < &self.span.start[..],
        }
    }

    fn next_block(&mut self, reader: &mut Reader) -> Result<bool> {
        loop {
            let before = (self.blocks.clone(), self.segments.clone());
            let loaded = if let Some(block) = self.direction.take_next(&mut self.blocks) {
                self.may_end_late = self.blocks.is_empty() && self.segments.is_empty();
                self.load_block(block, reader).map(|()| true)
            } else if let Some(segment) = self.direction.take_next(&mut self.segments) {
                self.load_segment(segment, reader)
            } else if let Some(span) = self.spans.pop() {
                self.segments = self.run.segments_within(borrowed(&span));
                (self.span, self.may_start_early) = (span, true);
                continue;
            } else {
                return Ok(false);
            };
            match loaded {
                Ok(false) => continue,
                Err(Error::WouldBlock) => (self.blocks, self.segments) = before,
                _ => {}
            }
            return loaded;
        }
    }

    /// Returns whether it has loaded the catalogue, in place of all the blocks.
    fn load_segment(&mut self, number: usize, reader: &mut Reader) -> Result<bool> {
        if std::mem::replace(&mut self.segment, number) != number {
            self.window.blocks = 0..0;
        }
        let segment = &self.run.segments[number];
        self.index = segment.index(reader).map_err(|error| self.blame(error, &segment.keys))?;
        if let Some(catalogue) = self.read_catalogue(reader)? {
            reader.opened_bytes += catalogue.len();
            self.entries.reset(catalogue);
            self.entries.seek(&self.span.start)?;
            self.may_end_late = self.segments.is_empty();
            return Ok(true);
        }
        self.blocks = segment.blocks_within(&self.index, borrowed(&self.span));
        Ok(false)
    }

    fn read_catalogue(&self, reader: &mut Reader) -> Result<Option<Bytes>> {
        let (segment, start) = (&self.run.segments[self.segment], &self.span.start);
        let Some((group, place)) = self.listed.zip(segment.catalogue(&self.index)) else {
            return Ok(None);
        };
        if reader.storage.closed.has_any_in(segment.blob.id) {
            return Ok(None);
        }
        // It would have that group under a key that comes before the span.
        if segment.keys.start < *start && group(start).len() < start.len() {
            return Ok(None);
        }
        let load = |reader: &mut Reader| segment.blob.read(place.clone(), reader);
        match reader.cached(Cached::ReadAhead, &segment.blob, place.clone(), load) {
            Ok(stored) => Ok(Some(expand(stored)?)),
            // The blocks say the same.
            Err(Error::Damaged(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn load_block(&mut self, block: usize, reader: &mut Reader) -> Result<()> {
        if reader.storage.closed.has_any() {
            let segment = &self.run.segments[self.segment];
            let keys = segment.keys_of(&self.index, block);
            let own = intersection(borrowed(&keys), borrowed(&self.run.keys));
            own.map_or(Ok(()), |own| reader.storage.closed.check(segment.blob.id, own))?;
        }
        let offset = self.index.place_of(block..block + 1).start as u32;
        let id = BlockId { blob: self.run.segments[self.segment].blob.id, offset };
        let entries = match reader.blocks.and_then(|cache| cache.get(id)) {
            Some(entries) => entries,
            None if reader
                .windows
                .as_ref()
                .is_some_and(|it| it.ends_before(id.blob, block, &self.span.start)) =>
            {
                Bytes::new()
            }
            None => {
                let entries = self.read_block(block, reader)?;
                reader.blocks.inspect(|cache| cache.offer(id, &entries));
                entries
            }
        };
        reader.opened_bytes += entries.len();
        self.entries.reset(entries);
        if self.direction == Direction::Backward {
            self.entries.reverse()?;
        } else if self.read_ahead == ReadAhead::Full {
            self.entries.guard()?;
        } else if self.may_start_early {
            self.entries.seek(&self.span.start)?;
        }
        Ok(())
    }

    fn read_block(&mut self, block: usize, reader: &mut Reader) -> Result<Bytes> {
        if !self.window.blocks.contains(&block) {
            self.read_window(block, reader)?;
        }
        let segment = &self.run.segments[self.segment];
        let window = (self.index.place_of(self.window.blocks.clone()).start, &self.window.bytes);
        match segment.blob.check(self.index.place_of(block..block + 1), window, reader) {
            Ok(contents) => Ok(expand(contents)?),
            Err(error) => Err(self.blame(error, &segment.keys_of(&self.index, block))),
        }
    }

    fn read_window(&mut self, block: usize, reader: &mut Reader) -> Result<()> {
        let blob = &self.run.segments[self.segment].blob;
        if let Some(kept) = reader.windows.as_mut().and_then(|it| it.take(blob.id, block)) {
            self.window = kept;
            return Ok(());
        }
        let stretch = self
            .stretch_of(block)
            .filter(|it| self.index.place_of(it.clone()).len() <= WINDOW_BYTES);
        let (bytes, blocks) = if let Some(blocks) = stretch {
            let place = self.index.place_of(blocks.clone());
            let load = |reader: &mut Reader| blob.read_unchecked(place.clone(), reader);
            (reader.cached(Cached::ReadAhead, blob, place.clone(), load)?, blocks)
        } else {
            let blocks = self.blocks_ahead(block);
            let read = blob.read_unchecked(self.index.place_of(blocks.clone()), reader)?;
            // It may lie in a much larger buffer.
            let is_kept = matches!(self.read_ahead, ReadAhead::Own { .. });
            let is_copied = is_kept && read.len() < WINDOW_BYTES / 4 * 3;
            (if is_copied { Bytes::copy_from_slice(&read) } else { read }, blocks)
        };
        let has_floor = reader.windows.is_some() && self.direction == Direction::Forward;
        let floor = has_floor.then(|| successor(self.key()).max(self.span.start.clone()));
        self.window = Window { blob: blob.id, blocks, bytes, floor };
        self.reads += 1;
        Ok(())
    }

    fn stretch_of(&self, block: usize) -> Option<Range<usize>> {
        let (ReadAhead::Shared(bytes) | ReadAhead::Own { shared: Some(bytes), .. }) =
            self.read_ahead
        else {
            return None;
        };
        if self.is_listing_a_long_group(block) {
            return Some(block..block + 1);
        }
        let short_bytes = stretch_within(bytes / FAMILIES_IN_TURN);
        let is_short = self.segments.is_empty()
            && self.index.place_of(self.blocks.clone()).len() < short_bytes;
        if !is_short && matches!(self.read_ahead, ReadAhead::Own { .. }) {
            return None;
        }
        let stretch_bytes = if is_short { short_bytes } else { stretch_within(bytes) };
        let number = |block| self.index.place_of(block..block).start / stretch_bytes;
        let own = number(block);
        let first = self.index.count_while(|it| number(it) < own);
        Some(first..self.index.count_while(|it| number(it) <= own))
    }

    /// Its caller is then about to seek past the rest.
    fn is_listing_a_long_group(&self, block: usize) -> bool {
        let Some(group) = self.listed.filter(|_| self.blocks.len() >= LONG_GROUP_BLOCKS) else {
            return false;
        };
        let fence = |block| self.run.segments[self.segment].keys_of(&self.index, block).end;
        group(&fence(block)) == group(&fence(block + LONG_GROUP_BLOCKS - 1))
    }

    /// `block`, and as many of those that remain as are worth reading with it.
    fn blocks_ahead(&self, block: usize) -> Range<usize> {
        let most_bytes = match (self.read_ahead, self.reads) {
            _ if self.is_listing_a_long_group(block) => 0,
            (ReadAhead::Own { bytes, .. }, _) => bytes.min(WINDOW_BYTES),
            (ReadAhead::Growing(first), 0) => first.min(WINDOW_BYTES),
            (ReadAhead::Growing(first), 1) => (2 * first).clamp(WINDOW_BYTES / 16, WINDOW_BYTES),
            (ReadAhead::Growing(first), 2) => (4 * first).clamp(WINDOW_BYTES / 4, WINDOW_BYTES),
            _ => WINDOW_BYTES,
        };
        let (mut chosen, mut remaining) = (block..block + 1, self.blocks.clone());
        while let Some(next) = self.direction.take_next(&mut remaining) {
            let wider = chosen.start.min(next)..chosen.end.max(next + 1);
            if self.index.place_of(wider.clone()).len() > most_bytes {
                break;
            }
            chosen = wider;
        }
        chosen
    }

    /// Names the keys of the run that were lost with a block or a segment.
    fn blame(&self, error: Error, keys: &Range<Key>) -> Error {
        let own = intersection(borrowed(keys), borrowed(&self.run.keys));
        error.within(own.map_or_else(|| self.span.clone(), owned))
    }
}
