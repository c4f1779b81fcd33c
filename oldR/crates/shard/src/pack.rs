//! Records as the engine stores them: those of one log, many to a key (format 3).
//!
//! ```text
//! pack     origin u8 │ record │ (gap in positions │ record)*       newest first; varints
//! record   length × 8 + 4 if an era follows + kind │ shard time │ wall time │ [era] │ content
//! content  the value (kind 0), nothing if erased (1), or the position that a marker names (2)
//! ```
//!
//! The key has the first position. The shard time, and the wall time's lead over it, are zigzag
//! differences from those of the record before, or from 0.
//!
//! Invariant: no record of a log lies between two of one pack. An append is blind, so only the
//! order of writing shows which packs are neighbours. A snapshot is written newest first, and
//! appends oldest first, so the two [origins](Origin) are never joined.

use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{Record, RecordKind, ShardTime, WallTime};

use crate::EngineError;
use crate::checkpoint::Store;
use crate::keys::{self, Key};

/// Packs are joined up to this size. It holds a chat room's latest ten, and fits in a block.
const PACK_BYTES: usize = 4000;
const NEW_ERA: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    Appended,
    Installed,
}

/// When a record was appended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Times {
    /// Never falls as positions rise. Ages are measured by it.
    pub shard: ShardTime,
    /// What users see. Never falls within an era.
    pub wall: WallTime,
    /// How often the shard's wall clocks had been set back.
    pub era: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Packed<'a> {
    pub position: u64,
    pub times: Times,
    pub kind: RecordKind,
    pub value: &'a [u8],
}

impl<'a> Packed<'a> {
    pub fn erased(self) -> Packed<'static> {
        Packed { position: self.position, times: self.times, kind: RecordKind::Erased, value: &[] }
    }

    pub fn to_record(self) -> Record {
        let Packed { position, times, kind, value } = self;
        Record { position, time: times.wall, kind, value: bytes::Bytes::copy_from_slice(value) }
    }

    /// As a pack by itself.
    #[inline]
    pub fn encode_alone(self, origin: Origin, out: &mut Vec<u8>) {
        out.push(origin as u8);
        self.encode(Times::default(), out);
    }

    #[inline]
    fn encode(self, before: Times, out: &mut Vec<u8>) {
        let Times { shard, wall, era } = self.times;
        let kind = match self.kind {
            RecordKind::Data => 0,
            RecordKind::Erased => 1,
            RecordKind::Erasure(_) => 2,
        };
        let new_era = if era == before.era { 0 } else { NEW_ERA };
        out.varint((self.value.len() as u64) << 3 | new_era | kind);
        let step = shard.0.wrapping_sub(before.shard.0);
        out.varint(zigzag(step));
        out.varint(zigzag(wall.0.wrapping_sub(before.wall.0).wrapping_sub(step)));
        if era != before.era {
            out.varint(era.into());
        }
        if let RecordKind::Erasure(position) = self.kind {
            out.varint(position);
        }
        out.extend_from_slice(self.value);
    }

    #[inline]
    fn decode(position: u64, before: Times, input: &mut Decoder<'a>) -> Result<Self, Malformed> {
        let code = input.varint()?;
        let (step, lead) = (unzigzag(input.varint()?), unzigzag(input.varint()?));
        let times = Times {
            shard: ShardTime(before.shard.0.wrapping_add(step)),
            wall: WallTime(before.wall.0.wrapping_add(step).wrapping_add(lead)),
            era: if code & NEW_ERA == 0 { before.era } else { input.varint32()? },
        };
        let kind = match (code & 3, code >> 3) {
            (0, _) => RecordKind::Data,
            (1, 0) => RecordKind::Erased,
            (2, 0) => RecordKind::Erasure(input.varint()?),
            _ => return Err(Malformed("unknown kind of record")),
        };
        Ok(Packed { position, times, kind, value: input.take((code >> 3) as usize)? })
    }
}

/// Goes through a pack's records, newest first. It ends after an error.
#[derive(Clone, Debug)]
pub(crate) struct Records<'a> {
    rest: Decoder<'a>,
    position: u64,
    /// `None` before the first.
    times: Option<Times>,
}

#[inline]
pub(crate) fn records(newest: u64, pack: &[u8]) -> Records<'_> {
    Records { rest: Decoder(pack), position: newest, times: None }
}

/// The record that a pack's key names.
#[inline]
pub(crate) fn newest<'a>(key: &[u8], pack: &'a [u8]) -> Result<Packed<'a>, Malformed> {
    records(keys::position_of(key)?, pack).decode_next()
}

impl<'a> Records<'a> {
    #[inline]
    fn decode_next(&mut self) -> Result<Packed<'a>, Malformed> {
        // The origin stands where the first gap would.
        let gap = self.rest.varint()?;
        if self.times.is_some() {
            let next = self.position.checked_sub(gap).filter(|_| gap > 0);
            self.position = next.ok_or(Malformed("a pack's positions do not fall"))?;
        }
        let record = Packed::decode(self.position, self.times.unwrap_or_default(), &mut self.rest)?;
        self.times = Some(record.times);
        Ok(record)
    }
}

impl<'a> Iterator for Records<'a> {
    type Item = Result<Packed<'a>, Malformed>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        (!self.rest.is_empty()).then(|| self.decode_next().inspect_err(|_| self.rest.0 = &[]))
    }
}

pub(crate) fn origin(pack: &[u8]) -> Origin {
    if pack.first() == Some(&(Origin::Installed as u8)) {
        Origin::Installed
    } else {
        Origin::Appended
    }
}

/// Makes a pack from records that it is given newest first.
#[derive(Debug, Default)]
pub(crate) struct Builder {
    bytes: Vec<u8>,
    last: (u64, Times),
}

impl Builder {
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
    }

    /// Only the first record's `origin` counts.
    #[inline]
    pub fn push(&mut self, record: Packed, origin: Origin) {
        if self.bytes.is_empty() {
            record.encode_alone(origin, &mut self.bytes);
        } else {
            let (position, times) = self.last;
            assert!(record.position < position, "records are packed newest first");
            self.bytes.varint(position - record.position);
            record.encode(times, &mut self.bytes);
        }
        self.last = (record.position, record.times);
    }
}

/// Joins small packs of one log. It must be given neighbours, in key order.
#[derive(Debug, Default)]
pub(crate) struct Joiner {
    /// Of the pack that is held back. Empty if none is.
    key: Key,
    pack: Builder,
    /// Until another joins it, the pack is only copied and `pack.last` is unknown.
    is_decoded: bool,
}

impl Joiner {
    #[inline]
    pub fn push(&mut self, key: &[u8], pack: &[u8], out: &mut Store) -> Result<(), EngineError> {
        let held = self.pack.bytes();
        if held.len() + pack.len() <= PACK_BYTES
            && keys::without_position(&self.key) == keys::without_position(key)
            && origin(held) == origin(pack)
            && self.join(key, pack)?
        {
            return Ok(());
        }
        self.flush(out)?;
        if pack.len() > PACK_BYTES * 7 / 8 {
            return out(key, Some(pack));
        }
        self.key.extend_from_slice(key);
        self.pack.bytes.extend_from_slice(pack);
        Ok(())
    }

    #[inline]
    pub fn flush(&mut self, out: &mut Store) -> Result<(), EngineError> {
        if !self.key.is_empty() {
            out(&self.key, Some(self.pack.bytes()))?;
            self.key.clear();
            self.pack.clear();
            self.is_decoded = false;
        }
        Ok(())
    }

    /// Returns false if they overlap, which only a forged snapshot can bring about.
    fn join(&mut self, key: &[u8], pack: &[u8]) -> Result<bool, Malformed> {
        if !std::mem::replace(&mut self.is_decoded, true) {
            for record in records(keys::position_of(&self.key)?, &self.pack.bytes) {
                self.pack.last = record.map(|record| (record.position, record.times))?;
            }
        }
        let newest = keys::position_of(key)?;
        if newest >= self.pack.last.0 {
            return Ok(false);
        }
        for record in records(newest, pack) {
            self.pack.push(record?, origin(pack));
        }
        Ok(true)
    }
}

#[inline]
fn zigzag(difference: u64) -> u64 {
    difference << 1 ^ (difference as i64 >> 63) as u64
}

#[inline]
fn unzigzag(code: u64) -> u64 {
    code >> 1 ^ (code & 1).wrapping_neg()
}
