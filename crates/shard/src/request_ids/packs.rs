//! Request ids as the engine stores them: many to a key (format 3).
//!
//! ```text
//! (last 16 bytes of the scoped id │ outcome)*     in order; the key supplies the first 4
//! ```
//!
//! A pack holds ids of one period from one checkpoint, and is keyed by its newest. An id is in
//! exactly one pack, so keys never collide, and a search reads only the rest of one period.

use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;

use flotilla_types::codec::{Decoder, Malformed};

use super::{IdSet, Outcome, Remembered};
use crate::keys::{self, Key, Slot};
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
    sets: impl Iterator<Item = &'a Arc<IdSet>>,
    (ids, pack): &mut (Vec<(ScopedId, Remembered<'a>)>, Vec<u8>),
    mut store: impl FnMut(&[u8], &[u8]) -> Result<(), EngineError>,
) -> Result<(), EngineError> {
    ids.clear();
    ids.extend(sets.flat_map(|set| set.iter()));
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

/// A search for one id. A client chooses its ids' times, so one period may hold very many.
#[derive(Debug)]
pub(crate) struct Search {
    wanted: ScopedId,
    /// The packs that may hold it, and have not been read.
    unread: Range<Key>,
}

impl Search {
    pub fn new(slot: Slot, wanted: ScopedId) -> Search {
        let pack_key = |newest| keys::id_pack(slot, period(wanted), newest);
        Search { wanted, unread: pack_key(wanted)..pack_key(ScopedId::MAX) }
    }

    /// Reads until it knows the id's outcome or that it has none, or has read `max_bytes`. Also
    /// returns the bytes that it read.
    pub fn advance(
        &mut self,
        view: &dyn View,
        max_bytes: usize,
    ) -> Result<(Poll<Option<Outcome>>, usize), EngineError> {
        let (mut outcome, mut bytes, mut next_key) = (None, 0, None);
        view.scan(&self.unread, Direction::Forward, &mut |key, pack| {
            for_each(key, pack, |id, remembered| {
                if id == self.wanted {
                    outcome = Some(remembered.outcome());
                }
            })?;
            bytes += key.len() + pack.len();
            if outcome.is_none() && bytes >= max_bytes {
                next_key = Some(keys::successor(key));
            }
            Ok(outcome.is_none() && next_key.is_none())
        })?;
        let Some(next_key) = next_key else {
            return Ok((Poll::Ready(outcome.transpose()?), bytes));
        };
        self.unread.start = next_key;
        Ok((Poll::Pending, bytes))
    }
}

fn period(id: ScopedId) -> u64 {
    keys::id_period(id.time())
}
