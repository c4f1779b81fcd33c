//! Fills a shard from a backup, by commands, so that a restore is as durable as any write.
//!
//! Only a shard that has never been written to can be claimed. From then until the finish it
//! serves nobody, and takes each chunk once and in order. Any step may therefore be repeated, or
//! arrive late, and the outcome of each says how far the restore has come.

use std::sync::Arc;

use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{Effect, Effects, Epoch, Error, MaxAgeRules, limits};

use crate::Shard;
use crate::header::{Header, LEAP, LONGEST_JUMP};
use crate::snapshot::Chunk;

const OUT_OF_ORDER: Malformed = Malformed("a chunk is out of order");

/// A chunk is restored as one command, which may be no larger than a batch.
pub const MAX_CHUNK_BYTES: usize = limits::BATCH_BYTES;

#[derive(Clone, Copy, Debug)]
pub enum RestoreStep<'a> {
    /// Changes nothing, but fails if a claim would.
    Ask,
    /// The cluster that was backed up carried on, so the shard begins in a later epoch.
    Claim(Epoch),
    /// Of a [snapshot](Shard::snapshot).
    Chunk(&'a [u8]),
    Finish {
        chunks: u32,
    },
}

impl RestoreStep<'_> {
    /// A step that fails this must not be proposed, since it would stop every replica.
    pub fn check(self) -> Result<(), Malformed> {
        match self {
            RestoreStep::Chunk(chunk) => open_chunk(chunk)?.check_entries(),
            _ => Ok(()),
        }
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
pub(crate) struct Origin {
    /// 0 for none.
    backup: u64,
    progress: RestoreProgress,
}

impl RestoreProgress {
    const NONE: RestoreProgress = RestoreProgress { chunks: 0, finished: false };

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
    pub const NONE: Origin = Origin { backup: 0, progress: RestoreProgress::NONE };

    pub fn encode(self, out: &mut Vec<u8>) {
        out.varint(self.backup);
        if self.backup != 0 {
            out.varint(self.progress.pack());
        }
    }

    pub fn decode(decoder: &mut Decoder) -> Result<Origin, Malformed> {
        Ok(match decoder.varint()? {
            0 => Origin::NONE,
            backup => Origin { backup, progress: RestoreProgress::unpack(decoder.varint()?) },
        })
    }
}

impl Shard {
    /// The epoch in which it hands out versions and positions.
    pub fn epoch(&self) -> Epoch {
        Epoch::of(self.header.counter)
    }

    /// A shard that holds only part of a backup must answer no read and take no write.
    #[inline]
    pub fn check_serving(&self) -> Result<(), Error> {
        let Origin { backup, progress } = self.header.origin;
        if backup != 0 && !progress.finished {
            return Err(invalid("the shard is being restored; let `flotilla restore` finish"));
        }
        Ok(())
    }

    pub(crate) fn restore(&mut self, backup: u64, step: RestoreStep) -> Result<Effects, Error> {
        let Header { origin, ref ids, .. } = self.header;
        let is_ours = backup != 0 && origin.backup == backup;
        let is_blank = origin == Origin::NONE && self.header.is_unused() && ids.is_empty();
        match step {
            _ if !is_ours && !is_blank => {
                return Err(invalid("the shard already holds data; restore into a new cluster"));
            }
            _ if origin.progress.finished => {}
            RestoreStep::Ask => {}
            RestoreStep::Claim(epoch) => {
                self.header.origin.backup = backup;
                self.header.jump(0, epoch);
            }
            RestoreStep::Chunk(chunk) if is_ours => {
                self.take_chunk(chunk).map_err(|malformed| invalid(&malformed.to_string()))?;
            }
            RestoreStep::Finish { chunks } if is_ours && chunks == origin.progress.chunks => {
                self.header.origin.progress.finished = true;
                // This cluster has its own rules, and counts their versions from the start.
                if *self.max_ages() != MaxAgeRules::default() {
                    self.replace_max_ages(MaxAgeRules::default());
                }
            }
            _ => return Err(invalid("a step of the restore is out of order")),
        }
        Ok([Effect { version: self.header.origin.progress.pack(), counter: None }].into())
    }

    fn take_chunk(&mut self, chunk: &[u8]) -> Result<(), Malformed> {
        let (chunk, ours) = (open_chunk(chunk)?, &self.header);
        let (theirs, mut origin) = (&chunk.header, ours.origin);
        if chunk.number < origin.progress.chunks {
            return Ok(());
        }
        if chunk.number > origin.progress.chunks {
            return Err(OUT_OF_ORDER);
        }
        if theirs.tokens.intersection(ours.tokens) != Some(ours.tokens) {
            return Err(Malformed("a chunk is of a shard that did not hold all these tokens"));
        }
        origin.progress.chunks = chunk.number.saturating_add(1);
        // The shard's time goes on from the backup's, and ids may have been forgotten since.
        let Header { time, ids, .. } = if chunk.number == 0 { theirs } else { ours };
        // These bound the entries, and those of earlier chunks have been taken already.
        let bounds = |it: &Header| (it.last_drop, it.era, it.own_ages());
        if theirs.time > *time || (chunk.number > 0 && bounds(theirs) != bounds(ours)) {
            return Err(Malformed("a chunk is from another snapshot"));
        }
        let header = Header {
            tokens: ours.tokens,
            counter: ours.counter.max(theirs.counter + LEAP),
            time: *time,
            ids: ids.clone(),
            origin,
            lifetimes: theirs.lifetimes.clone(),
            ..*theirs
        };
        self.absorb(chunk, header)
    }
}

/// Checks, without a shard to put it in, that a restore would take `chunk` as its `number`th.
pub fn check_chunk(chunk: &[u8], number: u32) -> Result<(), Malformed> {
    let chunk = open_chunk(chunk)?;
    if chunk.number != number {
        return Err(OUT_OF_ORDER);
    }
    chunk.check_entries()
}

/// The rules that the shard went by, if `chunk` is a sound first chunk.
pub fn max_ages_of_chunk(chunk: &[u8]) -> Option<Arc<MaxAgeRules>> {
    Some(open_chunk(chunk).ok()?.max_ages?.list)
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
