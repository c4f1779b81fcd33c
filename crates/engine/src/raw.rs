//! Blocks as they lie, for a copy that neither merges nor encodes.

use std::ops::Range;

use bytes::Bytes;

use crate::run::{BlockCursor, expand};
use crate::storage::{Reader, WINDOW_BYTES};
use crate::{Load, Result, Snapshot};

impl Snapshot {
    /// For each run, oldest first, the stored blocks that may hold keys of `range`. Each has passed its checksum.
    pub fn raw_runs(&self, range: Range<&[u8]>) -> Result<Vec<Vec<Bytes>>> {
        let (mut runs, reader) = (Vec::new(), &mut Reader::new(&self.context.storage, None));
        for partition in &self.version.partitions[self.version.overlapping(range.clone())] {
            for run in &partition.runs {
                let mut blocks = Vec::new();
                for span in partition.visible(run, range.clone()) {
                    let span = &span.start[..]..&span.end[..];
                    for segment in &run.segments[run.segments_within(span.clone())] {
                        let index = segment.index(reader)?;
                        let mut left = segment.blocks_within(&index, span.clone());
                        while !left.is_empty() {
                            let fits = |end: &usize| index.place_of(left.start..*end).len() <= WINDOW_BYTES;
                            let end = (left.start + 1..=left.end).take_while(fits).last().unwrap_or(left.start + 1);
                            let place = index.place_of(left.start..end);
                            let read = segment.blob.read_unchecked(place.clone(), reader)?;
                            for block in left.start..end {
                                blocks.push(segment.blob.check(index.place_of(block..block + 1), (place.start, &read), reader)?);
                            }
                            left.start = end;
                        }
                    }
                }
                // The copy into a frame.
                let frame = Bytes::from(blocks.concat());
                let mut rest = frame.clone();
                runs.extend((!blocks.is_empty()).then(|| blocks.iter().map(|it| rest.split_to(it.len())).collect()));
            }
        }
        Ok(runs)
    }
}

impl Load {
    /// Checks each entry whose key begins with `from`, and stores it under `to`. A plain block that has only
    /// such entries is stored as it came, with its first key changed.
    pub fn put_raw(&mut self, stored: Bytes, from: &[u8], to: &[u8], is_inner: bool, mut check: impl FnMut(&[u8], &[u8]) -> Result<()>) -> Result<bool> {
        let (mut entries, mut key) = (BlockCursor::default(), Vec::new());
        let is_whole = is_inner && stored.last() == Some(&0) && stored[1] < 128;
        entries.reset(expand(stored.clone())?);
        let mut is_first = true;
        while entries.advance()? {
            let Some(rest) = entries.key().strip_prefix(from) else { continue };
            key.clear();
            key.extend_from_slice(to);
            key.extend_from_slice(rest);
            entries.value().map_or(Ok(()), |value| check(&key, value))?;
            match is_whole {
                true => self.writer(&key).note_raw(&key, entries.value(), std::mem::take(&mut is_first))?,
                false => self.put(&key, entries.value())?,
            }
        }
        if is_whole {
            self.writer(&key).take_raw(&stored[..stored.len() - 1], to);
        }
        Ok(is_whole)
    }
}
