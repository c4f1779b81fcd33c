//! Request ids as the engine stores them: many to a key (format 2).
//!
//! ```text
//! (last 16 bytes of the scoped id │ outcome)*     in order; the key supplies the first 4
//! ```
//!
//! A pack holds ids of one period from one checkpoint, and is keyed by its newest. An id is in
//! exactly one pack, so keys never collide, and a search reads only the rest of one period.

use std::sync::Arc;

use flotilla_types::codec::{Decoder, Malformed};

use super::{IdSet, Outcome, Remembered};
use crate::keys::{self, Slot};
use crate::scoped_id::ScopedId;
use crate::{Direction, EngineError, View};

/// A pack ends with the id that takes it past this size, which is about the 250th of plain writes.
/// The outcome of a batch can take 80 KiB, so a count of ids would bound neither a pack nor a chunk.
const PACK_BYTES: usize = 5 << 10;
/// The leading bytes that all the ids of a period share.
const SHARED: usize = 4;

/// Packs the ids of `sets`, and hands `store` each key and value in order.
pub(crate) fn write<'a>(
    slot: Slot,
    sets: &'a [Arc<IdSet>],
    (ids, pack): &mut (Vec<(ScopedId, Remembered<'a>)>, Vec<u8>),
    mut store: impl FnMut(&[u8], &[u8]) -> Result<(), EngineError>,
) -> Result<(), EngineError> {
    ids.clear();
    ids.extend(sets.iter().flat_map(|set| set.iter()));
    ids.sort_by_key(|&(id, _)| id.rank());
    ids.dedup_by_key(|(id, _)| *id);
    for ids in ids.chunk_by(|a, b| period(a.0) == period(b.0)) {
        for (count, &(id, outcome)) in (1..).zip(ids) {
            pack.extend_from_slice(&id.0[SHARED..]);
            outcome.encode(pack);
            if pack.len() >= PACK_BYTES || count == ids.len() {
                store(&keys::id_pack(slot, period(id), id), pack)?;
                pack.clear();
            }
        }
    }
    Ok(())
}

pub(crate) fn for_each<'a>(
    key: &[u8],
    pack: &'a [u8],
    mut visit: impl FnMut(ScopedId, Remembered<'a>),
) -> Result<(), Malformed> {
    let mut id = ScopedId(keys::suffix(key)?);
    let mut decoder = Decoder(pack);
    while !decoder.is_empty() {
        id.0[SHARED..].copy_from_slice(decoder.take(size_of::<ScopedId>() - SHARED)?);
        visit(id, Remembered::decode(&mut decoder)?);
    }
    Ok(())
}

pub(crate) fn find(
    view: &dyn View,
    slot: Slot,
    wanted: ScopedId,
) -> Result<Option<Outcome>, EngineError> {
    let pack_key = |newest| keys::id_pack(slot, period(wanted), newest);
    let range = pack_key(wanted)..pack_key(ScopedId::MAX);
    let mut outcome = None;
    view.scan(&range, Direction::Forward, &mut |key, pack| {
        for_each(key, pack, |id, remembered| {
            if id == wanted {
                outcome = Some(remembered.outcome());
            }
        })?;
        Ok(outcome.is_none())
    })?;
    Ok(outcome.transpose()?)
}

fn period(id: ScopedId) -> u64 {
    keys::id_period(id.time())
}
