//! Estimates a partition's garbage by sampling, and finds the runs that are best compacted for it.
//!
//! Writes are blind, and records may expire with no write at all, so no commit can say what it made
//! obsolete. A sample finds every kind of garbage alike, and needs no counter to outlast a restart.

use std::ops::Range;
use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::chunks::Pointer;
use crate::key::successor;
use crate::partition::Partition;
use crate::run::{BlockCursor, ReadAhead, Run, Segment, expand};
use crate::storage::Reader;
use crate::store::Shared;
use crate::{Direction, Error, Fate, Result};

/// A few samples are taken first. Only if they show garbage are more taken, to tell where it is.
const FIRST_SAMPLES: u64 = 6;
const MORE_SAMPLES: u64 = 40;
const WORTH_A_LOOK: f64 = 0.15;
/// What reading a byte costs, where writing it costs 1.
const READ_COST: f64 = 0.25;

pub(super) struct Survey {
    partition: Arc<Partition>,
    seed: u64,
    /// How many samples this round takes, and has taken.
    planned: u64,
    taken: u64,
    /// Those that fell on the partition's own keys.
    counted: u64,
    finds: Vec<Find>,
}

/// A sample that was garbage.
struct Find {
    /// How much of it, from 0 to 1.
    share: f64,
    /// What must be compacted together to be rid of it.
    runs: Range<usize>,
}

/// Adjacent runs, and the share of them that is garbage.
#[derive(Clone, Debug)]
pub(super) struct Harvest {
    pub runs: Range<usize>,
    pub share: f64,
}

impl Survey {
    pub fn new(partition: Arc<Partition>, checkpoint: u64, is_thorough: bool) -> Survey {
        let seed = xxh3_64_with_seed(&partition.keys.start, checkpoint);
        let planned = if is_thorough { MORE_SAMPLES } else { FIRST_SAMPLES };
        Survey { partition, seed, planned, taken: 0, counted: 0, finds: Vec::new() }
    }

    /// Takes one sample, and returns whether it was the last.
    pub fn step(&mut self, shared: &Shared, reader: &mut Reader) -> Result<bool> {
        // Evenly spaced, since garbage goes with age: each run then gets its fair share of samples.
        let stride = self.partition.bytes() / self.planned;
        let random = xxh3_64_with_seed(&self.taken.to_le_bytes(), self.seed);
        match self.sample(self.taken * stride + random % stride.max(1), shared, reader) {
            // Whoever needs those keys will report it.
            Ok(()) | Err(Error::Damaged(_)) => self.taken += 1,
            Err(error) => return Err(error),
        }
        if self.taken == FIRST_SAMPLES
            && self.planned == FIRST_SAMPLES
            && self.share() >= WORTH_A_LOOK
        {
            *self = Survey::new(self.partition.clone(), self.seed, true);
        }
        Ok(self.taken == self.planned)
    }

    /// Of the partition.
    pub fn start(&self) -> &[u8] {
        &self.partition.keys.start
    }

    fn share(&self) -> f64 {
        self.finds.iter().map(|find| find.share).sum::<f64>() / self.counted.max(1) as f64
    }

    pub fn garbage_bytes(&self) -> u64 {
        (self.share() * self.partition.bytes() as f64) as u64
    }

    /// The runs whose compaction frees the most for its cost, of those that free a good part of all.
    pub fn best(&self) -> Option<Harvest> {
        let runs = &self.partition.runs;
        let bytes_per_sample = self.partition.bytes() as f64 / self.counted.max(1) as f64;
        let starts = self.finds.iter().map(|find| find.runs.start);
        let windows =
            starts.flat_map(|start| self.finds.iter().map(move |find| start..find.runs.end));
        let scored = windows.filter(|window| !window.is_empty()).filter_map(|window| {
            let is_within =
                |find: &&Find| window.start <= find.runs.start && find.runs.end <= window.end;
            let share: f64 = self.finds.iter().filter(is_within).map(|find| find.share).sum();
            let sum = |size: fn(&Run) -> u64| {
                runs[window.clone()].iter().map(|it| size(it)).sum::<u64>() as f64
            };
            let freed = (share * bytes_per_sample).min(sum(Run::stored_bytes));
            // The chunks that stay cost a compaction nothing.
            let bytes = sum(Run::stored_bytes).min(freed + sum(|run| run.bytes));
            let score = freed / (bytes - freed + READ_COST * bytes);
            let harvest = Harvest { runs: window, share: freed / bytes };
            // A single find says little of a small run: it may be the only garbage there.
            (share > 1.0 && 3.0 * freed >= self.garbage_bytes() as f64).then_some((score, harvest))
        });
        scored.max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, harvest)| harvest)
    }

    /// Judges the entry that is `offset` bytes into the partition.
    fn sample(&mut self, offset: u64, shared: &Shared, reader: &mut Reader) -> Result<()> {
        let Some((run, segment, offset)) = locate(&self.partition, offset) else { return Ok(()) };
        let entry = read_entry(segment, offset, reader)?;
        let (key, end) = (entry.key(), successor(entry.key()));
        let partition = &self.partition;
        let own = &partition.runs[run].keys;
        if key < &own.start[..] || key >= &own.end[..] {
            return Ok(());
        }
        let find = if partition.visible(&partition.runs[run], key..&end).is_empty() {
            Find { share: 1.0, runs: run..run + 1 }
        } else if let Some(newer) = self.next_holder(key, run, shared, reader)? {
            Find { share: 1.0, runs: run..newer + 1 }
        } else if let Some(value) = entry.value() {
            let sealed = partition.runs[run].sealed(Some(value))?;
            let outline = sealed.map(|it| it.pointer.outline);
            Find { share: share_by_rule(key, value, outline, shared)?, runs: run..run + 1 }
        } else {
            Find { share: 1.0, runs: 0..run + 1 }
        };
        self.counted += 1;
        self.finds.extend(Some(find).filter(|find| find.share > 0.0));
        Ok(())
    }

    /// The first run after `run` that has an entry for `key`.
    fn next_holder(
        &self,
        key: &[u8],
        run: usize,
        shared: &Shared,
        reader: &mut Reader,
    ) -> Result<Option<usize>> {
        if !shared.context.family(&self.partition).overwrites {
            return Ok(None);
        }
        let (end, probe) = (successor(key), shared.context.probe_for(key));
        let mut candidates = self.partition.candidates(key..&end, probe);
        candidates.retain(|newer| *newer > run);
        for newer in self.partition.confirm(&candidates, probe, reader)? {
            let mut cursor =
                self.partition.cursor(newer, key..&end, Direction::Forward, ReadAhead::Growing(0));
            if cursor.advance(reader)? {
                return Ok(Some(newer));
            }
        }
        Ok(None)
    }
}

/// The run and the segment that `offset` falls in, and how far through the segment's entries it is.
fn locate(partition: &Partition, mut offset: u64) -> Option<(usize, &Segment, usize)> {
    for (number, run) in partition.runs.iter().enumerate() {
        for segment in &run.segments {
            let bytes = segment.blob.disk_bytes() + segment.sealed_bytes;
            if offset < bytes {
                let within = u128::from(offset) * segment.index_offset as u128 / u128::from(bytes);
                return Some((number, segment, within as usize));
            }
            offset -= bytes;
        }
    }
    None
}

fn read_entry(segment: &Segment, offset: usize, reader: &mut Reader) -> Result<BlockCursor> {
    let index = segment.index(reader)?;
    // The rest is its catalogue.
    let offset = offset * index.blocks_end() / segment.index_offset;
    let block = index.count_while(|block| index.place_of(0..block + 1).end <= offset);
    let place = index.place_of(block..block + 1);
    let entries = expand(segment.blob.read(place.clone(), reader)?)?;
    // A pointer counts for its chunk too.
    let chunk_bytes = |entry: &BlockCursor| match entry.value() {
        Some(value) if segment.sealed_bytes > 0 && Pointer::is_one(value) => {
            Pointer::decode(value).map(|it| it.disk_bytes() as usize)
        }
        _ => Ok(0),
    };
    let (mut entry, mut bytes, mut passed) = (BlockCursor::default(), entries.len(), 0);
    entry.reset(entries.clone());
    while segment.sealed_bytes > 0 && entry.advance()? {
        bytes += chunk_bytes(&entry)?;
    }
    let offset = (offset - place.start) as u128 * bytes as u128 / place.len() as u128;
    entry.reset(entries);
    while entry.advance()? {
        passed += chunk_bytes(&entry)?;
        if entry.offset + passed > offset as usize {
            break;
        }
    }
    Ok(entry)
}

/// A chunk counts only if its `outline` shows all of it to be garbage, since only a purge would open it.
fn share_by_rule(key: &[u8], value: &[u8], outline: Option<&[u8]>, shared: &Shared) -> Result<f64> {
    /// About what a key takes in a block, after its shared prefix.
    const KEY_BYTES: usize = 12;
    let Some(rule) = shared.context.family_of(key).and_then(|family| family.rule) else {
        return Ok(0.0);
    };
    let (mut rewriter, mut kept) = (rule(shared.snapshot()), 0);
    let mut output = |_: &[u8], value: Option<&[u8]>| {
        kept += KEY_BYTES + value.map_or(0, <[u8]>::len);
        Ok(())
    };
    if let Some(outline) = outline {
        return Ok(f64::from(rewriter.push_outline(key, outline, &mut output)? == Fate::Gone));
    }
    rewriter.push(key, Some(value), &mut output)?;
    rewriter.flush(&mut output)?;
    Ok((1.0 - kept as f64 / (KEY_BYTES + value.len()) as f64).max(0.0))
}
