//! Request ids as the engine stores them: many to a key (format 3).
//!
//! ```text
//! (last 16 bytes of the scoped id │ outcome)*     in order; the key supplies the first 4
//! ```
//!
//! A pack holds ids of one period from one checkpoint, and is keyed by its newest. An id is in
//! exactly one pack, so keys never collide, and a search reads only the rest of one period.
//!
//! Packs overlap, so a search cannot skip any, and a client chooses its ids' dates. A period therefore
//! gets packs only from the few checkpoints of its own time, and few from each. Every other id is a
//! pack by itself, under a [lone key](keys::lone_id) that one read finds. Those keys end their period,
//! so a search that reads all of it, as earlier builds do, finds them too.

use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;

use flotilla_types::WallTime;
use flotilla_types::codec::{Decoder, Malformed};

use super::{FirstWrite, IdSet, Remembered};
use crate::keys::{self, Key, Slot};
use crate::scoped_id::ScopedId;
use crate::{Direction, EngineError, View};

/// A pack ends with the id that takes it past this size, which is about the 200th of plain writes.
/// The outcome of a batch can take 80 KiB, so a count of ids would bound neither a pack nor a chunk.
const PACK_BYTES: usize = 5 << 10;
/// If a checkpoint has more than this for one period, which is about 1,500 plain writes, it packs none.
const PERIOD_BYTES: usize = 32 << 10;
/// The leading bytes that all the ids of a period share.
const SHARED: usize = 4;

/// Packs the ids of `sets`, and hands `store` each key and value in order. Only periods that are about
/// as old as the commands, which were stamped `during` these dates, may have many ids to a key.
pub(crate) fn write<'a>(
    slot: Slot,
    during: Range<WallTime>,
    sets: impl Iterator<Item = &'a Arc<IdSet>>,
    (ids, pack): &mut (Vec<(ScopedId, Remembered<'a>)>, Vec<u8>),
    mut store: impl FnMut(&[u8], &[u8]) -> Result<(), EngineError>,
) -> Result<(), EngineError> {
    ids.clear();
    ids.extend(sets.flat_map(|set| set.iter()));
    ids.sort_by_key(|&(id, _)| id.rank());
    ids.dedup_by_key(|(id, _)| *id);
    let timely = keys::id_period(during.start).saturating_sub(1)..=keys::id_period(during.end) + 1;
    for ids in ids.chunk_by(|a, b| period(a.0) == period(b.0)) {
        let bytes = ids.iter().map(|(_, it)| size_of::<ScopedId>() + it.outcome.details_bytes());
        let are_lone = !timely.contains(&period(ids[0].0)) || bytes.sum::<usize>() > PERIOD_BYTES;
        let key = if are_lone { keys::lone_id } else { keys::id_pack };
        for (count, &(id, outcome)) in (1..).zip(ids) {
            pack.extend_from_slice(&id.0[SHARED..]);
            outcome.encode(pack);
            if are_lone || pack.len() >= PACK_BYTES || count == ids.len() {
                store(&key(slot, period(id), id), pack)?;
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

/// A search for one id. An earlier build may have left very many packs in one period.
#[derive(Debug)]
pub(crate) struct Search {
    slot: Slot,
    wanted: ScopedId,
    /// The packs that may hold it, and have not been read.
    unread: Range<Key>,
}

impl Search {
    pub fn new(slot: Slot, wanted: ScopedId) -> Search {
        Search { slot, wanted, unread: keys::id_packs_from(slot, wanted) }
    }

    /// Reads until it knows the id's outcome or that it has none, or has read `max_bytes`. Also
    /// returns the bytes that it read.
    pub fn advance(
        &mut self,
        view: &dyn View,
        max_bytes: usize,
    ) -> Result<(Poll<Option<FirstWrite>>, usize), EngineError> {
        let (mut outcome, mut bytes, mut next_key) = (None, 0, None);
        let mut visit = |key: &[u8], pack: &[u8]| {
            for_each(key, pack, |id, remembered| {
                if id == self.wanted {
                    outcome = Some(remembered.first_write());
                }
            })?;
            bytes += key.len() + pack.len();
            if outcome.is_none() && bytes >= max_bytes {
                next_key = Some(keys::successor(key));
            }
            Ok(outcome.is_none() && next_key.is_none())
        };
        let lone = keys::lone_id(self.slot, period(self.wanted), self.wanted);
        match view.get(&lone)? {
            Some(pack) => _ = visit(&lone, &pack)?,
            None => view.scan(&self.unread, Direction::Forward, &mut visit)?,
        }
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
