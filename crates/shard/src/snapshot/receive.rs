//! The receiving side of a snapshot. Its entries go from the chunks to the engine's segments, and through no buffer.
//!
//! ```text
//! Shard::receive ─► write_pieces ─► Shard::take_written ─► a checkpoint
//! each chunk        on any thread    each piece, in order    only then can it be read
//! ```

use std::sync::Arc;

use bytes::Bytes;
use flotilla_types::WallTime;
use flotilla_types::codec::Malformed;

use super::install::{Chunk, Entry};
use crate::checkpoint::Store;
use crate::header::Header;
use crate::keys::{ID_PERIOD, Key, Kind, Space};
use crate::max_ages::Lapsed;
use crate::pack::{Joiner, Origin};
use crate::request_ids::{IdSet, JOIN, packs};
use crate::shard::ChunkCount;
use crate::{CheckedChunk, Engine, EngineError, Segments, Shard, Slot, SlotRange};

/// Some consecutive chunks, which the shard in this slot has [received](Shard::receive).
#[derive(Debug)]
pub struct Piece {
    pub slot: Slot,
    pub chunks: Vec<Bytes>,
}

/// A piece that has been checked and written.
#[derive(Debug)]
pub struct WrittenPiece {
    segments: Arc<Segments>,
    rest: Rest,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    Snapshot,
    /// Its chunks were [checked](CheckedChunk) when they came, and none of it stays in memory.
    Backup,
}

/// What belongs in a shard's memory.
#[derive(Debug, Default)]
struct Rest {
    lapsed: Vec<Lapsed>,
    /// Those that are not older than the shard's clock.
    ids: IdSet,
}

/// For each piece, and the memory that they take until their checkpoint.
type Outcomes = (Vec<Result<WrittenPiece, Malformed>>, usize);

/// Checks every entry, and writes them. `pieces` are in the order of their slots.
///
/// They share segments, so one checkpoint must have all their shards. That goes for a piece that is refused
/// too, whose slot must be dropped afterwards: it may hold the entries before the bad one.
pub fn write_pieces(pieces: &[Piece], engine: &dyn Engine) -> Result<Outcomes, EngineError> {
    let mut rests = Vec::new();
    let segments = Arc::new(engine.write_segments(&mut |store| {
        for Piece { slot, chunks } in pieces {
            rests.push(match write_chunks((*slot).into(), chunks, Source::Snapshot, store) {
                Err(EngineError::Malformed(malformed)) => Err(malformed),
                rest => Ok(rest?),
            });
        }
        Ok(())
    })?);
    let id_bytes: usize = rests.iter().flatten().map(|rest| rest.ids.bytes()).sum();
    let written = |rest| WrittenPiece { segments: segments.clone(), rest };
    Ok((rests.into_iter().map(|it| it.map(written)).collect(), segments.memory_bytes() + id_bytes))
}

/// Stores the part of a backup's chunks that is within the replica's tokens.
pub(crate) fn write_restored(
    replica: SlotRange,
    chunks: &[CheckedChunk],
    store: &mut Store,
) -> Result<(), EngineError> {
    let chunks = Vec::from_iter(chunks.iter().map(|it| it.bytes().clone()));
    write_chunks(replica, &chunks, Source::Backup, store).map(drop)
}

fn write_chunks(
    SlotRange { slot, tokens }: SlotRange,
    chunks: &[Bytes],
    source: Source,
    store: &mut Store,
) -> Result<Rest, EngineError> {
    let (mut rest, mut joiner, mut last_key) = (Rest::default(), Joiner::default(), Key::new());
    // Neither comes in the order of its keys.
    let (mut marks, mut ids, mut pack) = (Vec::new(), Vec::new(), Vec::new());
    let mut is_first = false;
    for chunk in chunks {
        let mut chunk = Chunk::open(chunk)?;
        (chunk.last_key, chunk.is_known) = (last_key, source == Source::Backup);
        let wall = chunk.header.ids.wall();
        is_first |= chunk.number == 0;
        while let Some((token, entry)) = chunk.next_entry(slot)? {
            match entry {
                _ if token.is_some_and(|token| !tokens.contains(token)) => {}
                Entry::Lapsed(lapsed) => rest.lapsed.push(lapsed),
                Entry::Id(id, it) if source == Source::Backup || id.time() < wall => {
                    ids.push((id, it))
                }
                Entry::Id(id, outcome) => rest.ids.insert(id, outcome),
                Entry::Stored(Kind::Pack, key, value) => {
                    value.clone_into(&mut pack);
                    pack[0] |= Origin::Installed as u8;
                    joiner.push(&key, &pack, store)?;
                }
                Entry::Stored(Kind::Item, key, value) => store(&key, Some(value))?,
                Entry::Stored(Kind::Erasure, key, value) => marks.push((key, value)),
                Entry::Stored(_, key, mark) => {
                    store(&key, Some(mark))?;
                    marks.push((Space::Marks.twin(&key), mark));
                }
            }
        }
        last_key = chunk.last_key;
    }
    joiner.flush(store)?;
    marks.sort();
    marks.iter().try_for_each(|(key, mark)| store(key, Some(mark)))?;
    // A period must get few packs, and an earlier piece may have had some of the first.
    let oldest = ids.iter().map(|(id, _)| id.time()).min().filter(|_| !is_first);
    let during = oldest.map_or(WallTime(0), |time| time + 2 * ID_PERIOD)..WallTime::END;
    packs::write(slot, during, &mut ids, &mut Vec::new(), |key, pack| store(key, Some(pack)))?;
    Ok(rest)
}

impl Shard {
    /// Takes the headers of a snapshot's chunks, in order, into a new shard. It reads no entry, and a chunk
    /// that it refuses changes nothing.
    pub fn receive(&mut self, chunk: &[u8]) -> Result<(), Malformed> {
        let Chunk { number, header, max_ages, .. } = Chunk::open(chunk)?;
        let header_so_far = if number == 0 { &Header::new(self.header.tokens) } else { &header };
        if number != self.chunks.received() || self.header != *header_so_far {
            return Err(Malformed("a chunk is out of order, or from another snapshot"));
        }
        self.chunks = ChunkCount::of_snapshot(number + 1);
        if let Some(max_ages) = max_ages {
            let (wall, dates) = (header.ids.wall(), header.ids.remembered());
            dates.within(WallTime(0)..wall).for_each(|it| self.evicted_ids.insert(it, JOIN, wall));
            self.header = header;
            self.set_rules(max_ages);
        }
        self.change().active.installed = true;
        Ok(())
    }

    /// Pieces must be taken in order. A log's own maximum age comes before its records, and without it
    /// a compaction would expire them by the rules.
    pub fn take_written(&mut self, WrittenPiece { segments, rest }: WrittenPiece) {
        rest.lapsed.into_iter().for_each(|lapsed| self.add_lapsed_rule(lapsed));
        let memory = self.change();
        rest.ids.iter().for_each(|(id, outcome)| memory.ids.insert(id, outcome));
        memory.active.segments.push(segments);
        memory.active.installed = true;
    }

    /// Receives, writes and takes one chunk, for a caller that may wait.
    pub fn install(&mut self, chunk: &Bytes, engine: &dyn Engine) -> Result<(), EngineError> {
        self.receive(chunk)?;
        let piece = Piece { slot: self.slot, chunks: vec![chunk.clone()] };
        for written in write_pieces(&[piece], engine)?.0 {
            self.take_written(written?);
        }
        Ok(())
    }
}
