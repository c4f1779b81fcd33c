//! Records as the engine stores them: those of one log, many to a key (format 5).
//!
//! ```text
//! pack     origin + 2 if checked, u8 │ record │ (gap in positions │ record)*     newest first; varints
//! record   [alias] │ length × 8 + 4 if an era follows + kind │ shard time │ wall time │ [era] │ content
//! content  checksum u32 │ value (kind 3), nothing if erased (1), or the position that a marker names:
//!          that of an erasure (2), or of a replacement (2, with 1 for its length)
//! alias    9 │ the position that it is shown at │ where its target is stored, or 0      format 7
//! ```
//!
//! Only a [restored](crate::apply::restored_log) record has an alias, and the marker of an edit of one.
//!
//! A record of format 3 or 4 is of kind 0, and has only its value. A pack is *checked* if it has
//! kind 3 and no kind 0, so that no flipped bit can make what follows it pass for an old record.
//!
//! The key has the first position. The shard time, and the wall time's lead over it, are zigzag
//! differences from those of the record before, or from 0.
//!
//! Invariant: no record of a log lies between two of one pack. An append is blind, so only the
//! order of writing shows which packs are neighbours. A snapshot is written newest first, and
//! appends oldest first, so the two [origins](Origin) are never joined. A snapshot's packs are joined
//! only within one checkpoint, or by a compaction of every run that seals them (`engine/runs/sealer.rs`).

use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{Record, RecordKind, ShardTime, WallTime};

use crate::checkpoint::Store;
use crate::checksum::Checksum;
use crate::keys::{self, Key};
use crate::values::Erasure;
use crate::{Damage, EngineError};

/// Packs are joined up to this size. It holds a chat room's latest ten, and fits in a block.
const PACK_BYTES: usize = 4000;
const NEW_ERA: u64 = 4;
const CHECKED: u8 = 2;
/// It would be an erased record with a length.
const ALIAS: u64 = 9;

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
    /// Where it is stored. Marks, erasures' keys and checksums go by this.
    pub position: u64,
    /// The position that clients know it by. It is lower only if the record was restored.
    pub shown: u64,
    /// Where a marker's target is stored, while its `kind` has the shown position. It is 0 for any other record,
    /// and for a restored marker, whose edit had been made before the restore.
    pub stored_target: u64,
    pub times: Times,
    pub kind: RecordKind,
    pub value: &'a [u8],
    /// Only data has one.
    pub checksum: Option<Checksum>,
}

impl<'a> Packed<'a> {
    pub fn erased(self) -> Packed<'static> {
        let (Packed { position, shown, times, .. }, kind) = (self, RecordKind::Erased);
        Packed { position, shown, stored_target: 0, times, kind, value: &[], checksum: None }
    }

    /// Where the record that it edited is stored.
    pub fn edited(self) -> Option<u64> {
        Some(self.stored_target).filter(|&it| it > 0)
    }

    #[inline]
    pub fn has_alias(self) -> bool {
        (self.shown, self.stored_target) != (self.position, self.kind.target().unwrap_or(0))
    }

    /// For whoever hands on its value. `log` is the key of the log, in any space.
    #[inline]
    pub fn check(self, log: &[u8]) -> Result<(), Box<Damage>> {
        let fits = self.checksum.is_none_or(|it| it.fits(self.value, log, self.position));
        if fits { Ok(()) } else { Err(Damage::altered(log, "a record")) }
    }

    /// As readers see it, given its erasure, if it has one.
    #[inline]
    pub fn after(self, erasure: Option<Erasure<'a>>) -> Packed<'a> {
        match erasure.map(|it| it.replacement) {
            None => self,
            Some(None) => self.erased(),
            Some(Some((value, checksum))) => {
                Packed { kind: RecordKind::Data, value, checksum: Some(checksum), ..self }
            }
        }
    }

    pub fn to_record(self) -> Record {
        let Packed { shown: position, times, kind, value, .. } = self;
        Record { position, time: times.wall, kind, value: bytes::Bytes::copy_from_slice(value) }
    }

    /// Whether it is data of format 3 or 4.
    #[inline]
    fn is_unchecked(self) -> bool {
        self.kind == RecordKind::Data && self.checksum.is_none()
    }

    /// As a pack by itself.
    #[inline]
    pub fn encode_alone(self, origin: Origin, out: &mut Vec<u8>) {
        out.push(origin as u8 | if self.checksum.is_some() { CHECKED } else { 0 });
        self.encode(Times::default(), out);
    }

    #[inline]
    fn encode(self, before: Times, out: &mut Vec<u8>) {
        let Times { shard, wall, era } = self.times;
        let (kind, length) = match self.kind {
            RecordKind::Data if self.checksum.is_some() => (3, self.value.len() as u64),
            RecordKind::Data => (0, self.value.len() as u64),
            RecordKind::Erased => (1, 0),
            RecordKind::Erasure(_) => (2, 0),
            RecordKind::Replacement(_) => (2, 1),
        };
        if self.has_alias() {
            [ALIAS, self.shown, self.stored_target].into_iter().for_each(|it| out.varint(it));
        }
        let new_era = if era == before.era { 0 } else { NEW_ERA };
        out.varint(length << 3 | new_era | kind);
        let step = shard.0.wrapping_sub(before.shard.0);
        out.varint(zigzag(step));
        out.varint(zigzag(wall.0.wrapping_sub(before.wall.0).wrapping_sub(step)));
        if era != before.era {
            out.varint(era.into());
        }
        if let Some(position) = self.kind.target() {
            out.varint(position);
        }
        if let Some(checksum) = self.checksum {
            out.extend_from_slice(&checksum.0);
        }
        out.extend_from_slice(self.value);
    }

    #[inline]
    fn decode(position: u64, before: Times, input: &mut Decoder<'a>) -> Result<Self, Malformed> {
        let (mut code, mut alias) = (input.varint()?, None);
        if code == ALIAS {
            alias = Some((input.varint()?, input.varint()?));
            code = input.varint()?;
        }
        let (step, lead) = (unzigzag(input.varint()?), unzigzag(input.varint()?));
        let times = Times {
            shard: ShardTime(before.shard.0.wrapping_add(step)),
            wall: WallTime(before.wall.0.wrapping_add(step).wrapping_add(lead)),
            era: if code & NEW_ERA == 0 { before.era } else { input.varint32()? },
        };
        let kind = match (code & 3, code >> 3) {
            (0 | 3, _) => RecordKind::Data,
            (1, 0) => RecordKind::Erased,
            (2, 0) => RecordKind::Erasure(input.varint()?),
            (2, 1) => RecordKind::Replacement(input.varint()?),
            _ => return Err(Malformed("unknown kind of record")),
        };
        let length = if kind == RecordKind::Data { code >> 3 } else { 0 };
        let checksum = (code & 3 == 3).then(|| Checksum::decode(input)).transpose()?;
        let (shown, stored_target) = alias.unwrap_or((position, kind.target().unwrap_or(0)));
        let value = input.take(length as usize)?;
        Ok(Packed { position, shown, stored_target, times, kind, value, checksum })
    }
}

/// Goes through a pack's records, newest first. It ends after an error.
#[derive(Clone, Debug)]
pub(crate) struct Records<'a> {
    rest: Decoder<'a>,
    position: u64,
    /// `None` before the first.
    times: Option<Times>,
    is_checked: bool,
}

#[inline]
pub(crate) fn records(newest: u64, pack: &[u8]) -> Records<'_> {
    Records { rest: Decoder(pack), position: newest, times: None, is_checked: false }
}

/// The record that a pack's key names.
#[inline]
pub(crate) fn newest<'a>(key: &[u8], pack: &'a [u8]) -> Result<Packed<'a>, Malformed> {
    records(keys::position_of(key)?, pack).decode_next()
}

impl<'a> Records<'a> {
    #[inline]
    fn decode_next(&mut self) -> Result<Packed<'a>, Malformed> {
        if self.times.is_none() {
            let head = self.rest.byte()?;
            if head > Origin::Installed as u8 | CHECKED {
                return Err(Malformed("a pack is of an unknown kind"));
            }
            self.is_checked = head & CHECKED != 0;
        } else {
            let gap = self.rest.varint()?;
            let next = self.position.checked_sub(gap).filter(|_| gap > 0);
            self.position = next.ok_or(Malformed("a pack's positions do not fall"))?;
        }
        let record = Packed::decode(self.position, self.times.unwrap_or_default(), &mut self.rest)?;
        if self.is_checked && record.is_unchecked() {
            return Err(Malformed("a record lacks its checksum"));
        }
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
    if pack.first().is_some_and(|head| head & Origin::Installed as u8 != 0) {
        Origin::Installed
    } else {
        Origin::Appended
    }
}

/// Whether it has data of format 3 or 4, which no pack with checksums may take in.
#[inline]
pub(crate) fn has_unchecked(newest: u64, pack: &[u8]) -> bool {
    pack.first().is_some_and(|head| head & CHECKED == 0)
        && records(newest, pack).flatten().any(Packed::is_unchecked)
}

/// Makes a pack from records that it is given newest first.
#[derive(Debug, Default)]
pub(crate) struct Builder {
    bytes: Vec<u8>,
    last: (u64, Times),
    has_unchecked: bool,
}

impl Builder {
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn reserve(&mut self, bytes: usize) {
        self.bytes.reserve(bytes);
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.has_unchecked = false;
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
        self.has_unchecked |= record.is_unchecked();
        if self.has_unchecked {
            self.bytes[0] &= !CHECKED;
        } else if record.checksum.is_some() {
            self.bytes[0] |= CHECKED;
        }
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

    /// Returns false if they overlap, which only a forged snapshot can bring about. Or if one is checked
    /// and the other has old records, which would leave all of them unchecked.
    fn join(&mut self, key: &[u8], pack: &[u8]) -> Result<bool, Malformed> {
        if !std::mem::replace(&mut self.is_decoded, true) {
            for record in records(keys::position_of(&self.key)?, &self.pack.bytes) {
                let record = record?;
                self.pack.last = (record.position, record.times);
                self.pack.has_unchecked |= record.is_unchecked();
            }
        }
        let newest = keys::position_of(key)?;
        let is_checked = |pack: &[u8]| pack.first().is_some_and(|head| head & CHECKED != 0);
        let would_mix = match is_checked(pack) {
            true => self.pack.has_unchecked,
            false => is_checked(&self.pack.bytes) && has_unchecked(newest, pack),
        };
        if newest >= self.pack.last.0 || would_mix {
            return Ok(false);
        }
        for record in records(newest, pack) {
            self.pack.push(record?, origin(pack));
        }
        Ok(true)
    }
}

#[inline]
pub(crate) fn zigzag(difference: u64) -> u64 {
    difference << 1 ^ (difference as i64 >> 63) as u64
}

#[inline]
pub(crate) fn unzigzag(code: u64) -> u64 {
    code >> 1 ^ (code & 1).wrapping_neg()
}
