//! Fills a shard from a backup. The log has the steps, and each replica is given the entries apart from it.
//!
//! Only a shard that has never been written to can be claimed. From then until the finish it
//! serves nobody, and takes each chunk once and in order. Any step may therefore be repeated, or
//! arrive late, and the outcome of each says how far the restore has come.
//!
//! Invariant: a replica passes the finish only if it can read every chunk's entries. Any other stops there,
//! and is refilled. Until then replicas differ in what they hold, so snapshots and digests leave it all out.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{
    Effect, Effects, Epoch, Error, FormatVersion, MaxAgeRules, ShardTime, WallTime, limits,
};

use crate::Shard;
use crate::header::{Header, LEAP, LONGEST_JUMP};
use crate::keys::Key;
use crate::request_ids::JOIN;
use crate::shard::ChunkCount;
use crate::snapshot::Chunk;

const OUT_OF_ORDER: Malformed = Malformed("a chunk is out of order");

/// A chunk is restored by one request, which may be no larger than a batch.
pub const MAX_CHUNK_BYTES: usize = limits::BATCH_BYTES;

#[derive(Clone, Copy, Debug)]
pub enum RestoreStep<'a> {
    /// Changes nothing, but fails if a claim would.
    Ask,
    /// The cluster that was backed up carried on, so the shard begins in a later epoch.
    Claim(Epoch),
    /// Of a [snapshot](Shard::snapshot), with its entries. Only the logs of formats 3 and 4 have these.
    Chunk(&'a [u8]),
    /// The [head](CheckedChunk::head) of one.
    Head(&'a [u8]),
    Finish {
        chunks: u32,
    },
}

impl RestoreStep<'_> {
    /// A step that fails this must not be proposed, since it would stop every replica.
    pub fn check(self) -> Result<(), Malformed> {
        match self {
            RestoreStep::Chunk(chunk) | RestoreStep::Head(chunk) => {
                open_chunk(chunk)?.check_entries().map(drop)
            }
            _ => Ok(()),
        }
    }
}

/// A chunk that a restore would take, if it came in its turn.
#[derive(Clone, Debug)]
pub struct CheckedChunk {
    bytes: Bytes,
    /// The oldest in which a cluster can take it.
    pub format: FormatVersion,
    pub number: u32,
    /// What every replica must agree on: the shard's header and its maximum ages.
    pub head: Bytes,
    keys: Option<Arc<RangeInclusive<Key>>>,
}

impl CheckedChunk {
    pub fn new(bytes: Bytes) -> Result<CheckedChunk, Malformed> {
        let mut chunk = open_chunk(&bytes)?;
        let (number, (head, keys)) = (chunk.number, chunk.take_head()?);
        Ok(CheckedChunk { format: chunk.format, bytes, number, head, keys: keys.map(Arc::new) })
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}

/// How far a shard has been restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RestoreProgress {
    pub chunks: u32,
    pub finished: bool,
}

/// The backup that a shard comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(Rust, packed(4))]
pub(crate) struct Origin {
    /// 0 for none.
    backup: u64,
    /// Packed, since a node holds tens of thousands of headers.
    progress: u32,
}

impl RestoreProgress {
    /// Reads the outcome of a step.
    pub fn of(effects: &Effects) -> RestoreProgress {
        RestoreProgress::unpack(effects[0].version)
    }

    fn pack(self) -> u64 {
        u64::from(self.chunks) << 1 | u64::from(self.finished)
    }

    fn unpack(bits: u64) -> RestoreProgress {
        RestoreProgress { chunks: (bits >> 1) as u32, finished: bits & 1 == 1 }
    }
}

impl Origin {
    pub const NONE: Origin = Origin { backup: 0, progress: 0 };

    fn new(backup: u64, progress: RestoreProgress) -> Origin {
        Origin { backup, progress: progress.pack() as u32 }
    }

    #[inline]
    fn progress(self) -> RestoreProgress {
        RestoreProgress::unpack(self.progress.into())
    }

    /// How many chunks the log has brought, while a restore is under way.
    #[inline]
    pub fn chunks_so_far(self) -> Option<u32> {
        (self.backup != 0 && !self.progress().finished).then(|| self.progress().chunks)
    }

    pub fn encode(self, out: &mut Vec<u8>) {
        out.varint(self.backup);
        if self.backup != 0 {
            out.varint(self.progress.into());
        }
    }

    pub fn decode(decoder: &mut Decoder) -> Result<Origin, Malformed> {
        Ok(match decoder.varint()? {
            0 => Origin::NONE,
            backup => Origin { backup, progress: decoder.varint32()? },
        })
    }
}

impl Shard {
    /// That of its last recovery or restore.
    pub fn epoch(&self) -> Epoch {
        self.header.epoch()
    }

    /// The one in which it hands out versions and positions. Skips may have taken it beyond its own.
    pub fn epoch_reached(&self) -> Epoch {
        Epoch::of(self.header.counter)
    }

    pub fn was_restored(&self) -> bool {
        self.header.origin.progress().finished
    }

    /// A shard that holds only part of a backup must answer no read and take no write.
    #[inline]
    pub fn check_serving(&self) -> Result<(), Error> {
        if self.header.origin.chunks_so_far().is_some() {
            return Err(invalid("the shard is being restored; let `flotilla restore` finish"));
        }
        Ok(())
    }

    /// How much of `backup` this replica holds. `None` until it has applied the claim.
    pub fn holding(&self, backup: u64) -> Option<RestoreProgress> {
        let origin =
            Some(self.header.origin).filter(|it| backup != 0 && { it.backup } == backup)?;
        let so_far = RestoreProgress { chunks: self.chunks.held(), finished: false };
        Some(if origin.progress().finished { origin.progress() } else { so_far })
    }

    /// Whether some of those chunks still wait for a checkpoint.
    pub fn has_unsaved_chunks(&self) -> bool {
        self.buffers().any(|buffer| !buffer.chunks().is_empty())
    }

    /// A checkpoint writes its chunks as they come, so their keys must rise.
    pub fn check_order(&self, chunk: &CheckedChunk) -> Result<(), Error> {
        let mut earlier = self.buffers().flat_map(|buffer| buffer.chunks().iter().rev());
        match earlier.find_map(|it| it.keys.as_ref()).zip(chunk.keys.as_ref()) {
            Some((last, next)) if next.start() <= last.end() => {
                Err(invalid("a chunk overlaps the one before it"))
            }
            _ => Ok(()),
        }
    }

    /// Gives the next checkpoint the chunk, and returns true, if it is the next that this replica lacks.
    ///
    /// It takes none before the first head, since compactions would judge the entries by another's time and rules.
    pub fn load_chunk(&mut self, backup: u64, chunk: &CheckedChunk) -> bool {
        let is_next =
            self.holding(backup) == Some(RestoreProgress { chunks: chunk.number, finished: false });
        let has_head = self.header.origin.chunks_so_far() > Some(0);
        // A checkpoint cannot merge chunks with entries that came through the log.
        let is_unmixed =
            self.memory.as_ref().is_none_or(|it| it.active.groups() + it.ids.buffered_bytes() == 0);
        if !(is_next && has_head && is_unmixed) || self.check_order(chunk).is_err() {
            return false;
        }
        for dates in self.header.ids.remembered().within(WallTime(0)..WallTime::END) {
            self.evicted_ids.insert(dates, JOIN, self.header.ids.wall());
        }
        self.chunks = ChunkCount::of_backup(chunk.number + 1);
        self.change().active.add_chunk(chunk.clone());
        true
    }

    /// Whether `step` would open the shard, though this replica cannot read all of it.
    pub(crate) fn lacks_chunks_for(&self, backup: u64, step: RestoreStep) -> bool {
        let RestoreStep::Finish { chunks } = step else { return false };
        self.holding(backup).is_some()
            && self.header.origin.chunks_so_far() == Some(chunks)
            && (self.chunks.held() != chunks || self.has_unsaved_chunks())
    }

    pub(crate) fn restore(&mut self, backup: u64, step: RestoreStep) -> Result<Effects, Error> {
        let Header { origin, ref ids, .. } = self.header;
        let is_ours = backup != 0 && origin.backup == backup;
        let is_blank = self.header.is_blank() && ids.is_empty();
        match step {
            _ if !is_ours && !is_blank => {
                return Err(invalid("the shard already holds data; restore into a new cluster"));
            }
            _ if origin.progress().finished => {}
            RestoreStep::Ask => {}
            RestoreStep::Claim(epoch) => {
                self.header.origin.backup = backup;
                self.header.jump(0, epoch);
            }
            RestoreStep::Chunk(chunk) | RestoreStep::Head(chunk) if is_ours => {
                let is_whole = matches!(step, RestoreStep::Chunk(_));
                self.take_chunk(chunk, is_whole)
                    .map_err(|malformed| invalid(&malformed.to_string()))?;
            }
            RestoreStep::Finish { chunks } if is_ours && chunks == origin.progress().chunks => {
                self.header.origin =
                    Origin::new(backup, RestoreProgress { chunks, finished: true });
                // This cluster has its own rules, and counts their versions from the start.
                if *self.max_ages() != MaxAgeRules::default() {
                    self.replace_max_ages(MaxAgeRules::default());
                }
            }
            _ => return Err(invalid("a step of the restore is out of order")),
        }
        Ok([Effect { version: self.header.origin.progress.into(), counter: None }].into())
    }

    fn take_chunk(&mut self, chunk: &[u8], is_whole: bool) -> Result<(), Malformed> {
        let (chunk, ours) = (open_chunk(chunk)?, &self.header);
        let (theirs, taken) = (&chunk.header, ours.origin.progress().chunks);
        if chunk.number < taken {
            return Ok(());
        }
        if chunk.number > taken {
            return Err(OUT_OF_ORDER);
        }
        if theirs.tokens.intersection(ours.tokens) != Some(ours.tokens) {
            return Err(Malformed("a chunk is of a shard that did not hold all these tokens"));
        }
        let progress = RestoreProgress { chunks: taken + 1, finished: false };
        let origin = Origin::new(ours.origin.backup, progress);
        // The shard's time goes on from the backup's, and ids may have been forgotten since.
        let Header { time, ids, .. } = if chunk.number == 0 { theirs } else { ours };
        // These bound the entries, and those of earlier chunks have been taken already.
        let bounds = |it: &Header| {
            (it.last_drop, it.last_restored(), it.era, it.own_ages(), it.has_streams())
        };
        if theirs.time > *time || (chunk.number > 0 && bounds(theirs) != bounds(ours)) {
            return Err(Malformed("a chunk is from another snapshot"));
        }
        let counter = ours.counter.max(theirs.counter + LEAP);
        let numbering = match chunk.number {
            0 => theirs.numbering_restored(ours, counter),
            _ => ours.numbering.clone(),
        };
        let header = Header {
            tokens: ours.tokens,
            counter,
            numbering,
            time: *time,
            ids: ids.clone(),
            origin,
            lifetimes: theirs.lifetimes.clone(),
            ..*theirs
        };
        let holds = is_whole && self.chunks.held() == taken && !self.has_unsaved_chunks();
        self.absorb(chunk, header, holds)?;
        if holds {
            self.chunks = ChunkCount::of_backup(taken + 1);
        }
        Ok(())
    }
}

/// Checks, without a shard to put it in, that a restore would take `chunk` as its `number`th.
/// Returns the format that a cluster needs for it.
pub fn check_chunk(chunk: &[u8], number: u32) -> Result<FormatVersion, Malformed> {
    let chunk = open_chunk(chunk)?;
    if chunk.number != number {
        return Err(OUT_OF_ORDER);
    }
    chunk.check_entries()
}

/// What a snapshot's first chunk says of its shard.
#[derive(Clone, Debug)]
pub struct ChunkHead {
    /// The last version or position that it had handed out.
    pub counter: u64,
    pub max_ages: Arc<MaxAgeRules>,
    header: Box<Header>,
}

impl ChunkHead {
    pub fn of(chunk: &[u8]) -> Result<ChunkHead, Malformed> {
        let Chunk { header, max_ages, .. } = open_chunk(chunk)?;
        let max_ages = max_ages.ok_or(OUT_OF_ORDER)?.list;
        Ok(ChunkHead { counter: header.counter, max_ages, header: header.into() })
    }

    /// That by which its records had expired.
    pub fn time(&self) -> ShardTime {
        self.header.time
    }

    /// Whether all that had expired in an earlier snapshot has expired in this history too. Expiry takes no number,
    /// so the `counter` alone does not show that a return to copies of the disks has undone one.
    pub fn had_reached(&self, time: ShardTime, counter: u64) -> bool {
        // Format 7 did not always note when it skipped.
        let is_unknown = self.header.numbers().is_some_and(|it| it.left_undated(counter));
        let has_had_ages = self.header.has_own_ages() || self.max_ages.version > 0;
        !(is_unknown && has_had_ages) && self.header.had_reached(time, counter)
    }
}

/// Whatever else a restore requires of a chunk belongs here, so that a backup requires it too.
fn open_chunk(bytes: &[u8]) -> Result<Chunk<'_>, Malformed> {
    if bytes.len() > MAX_CHUNK_BYTES {
        return Err(Malformed("a chunk is too large to restore"));
    }
    let chunk = Chunk::open(bytes)?;
    if chunk.header.counter > LONGEST_JUMP {
        return Err(Malformed("a chunk leaves no versions to use"));
    }
    Ok(chunk)
}

fn invalid(why: &str) -> Error {
    Error::Invalid(why.into())
}
