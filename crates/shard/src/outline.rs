//! What the engine's pointer says of a sealed [pack](crate::pack), so that it can be judged unread (format 7).
//!
//! ```text
//! outline   4 │ count │ gap in positions, for each erased record │ pack                       varints
//! ```
//!
//! The pack has the newest and the oldest record of each era, as if they were erased. So an outline holds
//! no value. Its first byte is that of no pack, so it cannot be taken for the records themselves.

use flotilla_types::RecordKind;
use flotilla_types::codec::{Decoder, Encode, Malformed};

use crate::keys;
use crate::pack::{self, Builder, Origin, Packed, Records};

const MARK: u8 = 4;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Outline<'a> {
    newest: u64,
    gaps: &'a [u8],
    pack: &'a [u8],
}

/// `records` are newest first, and there is at least one.
pub(crate) fn encode(records: &[Packed], origin: Origin) -> Vec<u8> {
    let (mut outline, mut pack, mut last) = (vec![MARK], Builder::default(), records[0].position);
    let erased = records.iter().filter(|it| it.kind == RecordKind::Erased);
    outline.varint(erased.clone().count() as u64);
    erased.for_each(|it| outline.varint(std::mem::replace(&mut last, it.position) - it.position));
    for era in records.chunk_by(|a, b| a.times.era == b.times.era) {
        era.iter().step_by((era.len() - 1).max(1)).for_each(|it| pack.push(it.erased(), origin));
    }
    outline.extend_from_slice(pack.bytes());
    outline
}

/// For a scan that [wants outlines](crate::Access::wants_outlines), and may be given either: the pack itself,
/// or the records at the ends of a sealed one's eras, as if they were erased.
#[inline]
pub(crate) fn known_records<'a>(key: &[u8], value: &'a [u8]) -> Result<Records<'a>, Malformed> {
    let newest = keys::position_of(key)?;
    Ok(pack::records(
        newest,
        if is_one(value) { Outline::decode(newest, value)?.pack } else { value },
    ))
}

/// The first of those.
pub(crate) fn newest<'a>(key: &[u8], value: &'a [u8]) -> Result<Packed<'a>, Malformed> {
    known_records(key, value)?.next().ok_or(Malformed("a pack is empty"))?
}

#[inline]
pub(crate) fn is_one(value: &[u8]) -> bool {
    value.first() == Some(&MARK)
}

impl<'a> Outline<'a> {
    /// `newest` is the position in its key.
    pub fn decode(newest: u64, outline: &'a [u8]) -> Result<Outline<'a>, Malformed> {
        let [MARK, rest @ ..] = outline else {
            return Err(Malformed("an outline is of an unknown kind"));
        };
        let mut rest = Decoder(rest);
        let (count, gaps) = (rest.varint()?, rest.0);
        (0..count).try_for_each(|_| rest.varint().map(drop))?;
        Ok(Outline { newest, gaps: &gaps[..gaps.len() - rest.0.len()], pack: rest.0 })
    }

    pub fn origin(self) -> Origin {
        pack::origin(self.pack)
    }

    /// Its newest record and its oldest, as if they were erased.
    pub fn ends(self) -> Result<[Packed<'a>; 2], Malformed> {
        let mut records = pack::records(self.newest, self.pack);
        let newest = records.next().ok_or(Malformed("an outline is empty"))??;
        Ok([newest, records.last().unwrap_or(Ok(newest))?])
    }

    /// The positions of the records that have no value left, newest first.
    pub fn erased(self) -> impl Iterator<Item = u64> {
        let (mut gaps, mut position) = (Decoder(self.gaps), self.newest);
        std::iter::from_fn(move || {
            position = position.checked_sub(gaps.varint().ok()?)?;
            Some(position)
        })
    }
}
