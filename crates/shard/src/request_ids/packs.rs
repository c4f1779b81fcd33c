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
//! gets packs only from the few checkpoints of its own time, and few from each. If a checkpoint has
//! more, each millisecond gets [narrow packs](keys::narrow_id_pack) on the same terms. Every other id is a
//! pack by itself, under a [lone key](keys::lone_id) that one read finds. Both kinds follow their period's
//! other packs, so the searches of earlier builds, which read on through them, find those ids too.

use std::ops::Range;
use std::task::Poll;

use flotilla_types::WallTime;
use flotilla_types::codec::{Decoder, Malformed};

use super::{FirstWrite, Remembered};
use crate::fetch::READ_BYTES;
use crate::keys::{self, Key, Slot};
use crate::scoped_id::ScopedId;
use crate::{Direction, EngineError, View};

/// A pack ends with the id that takes it past this size, which is about the 200th of plain writes.
/// The outcome of a batch can take 80 KiB, so a count of ids would bound neither a pack nor a chunk.
const PACK_BYTES: usize = 5 << 10;
/// The most that a checkpoint packs for one period, or else for one millisecond: about 1,500 plain writes.
const SEARCHED_BYTES: usize = 32 << 10;
/// The leading bytes that all the ids of a period share.
const SHARED: usize = 4;

/// Packs `ids`, and hands `store` each key and value in order. Only periods that are about
/// as old as the commands, which were stamped `during` these dates, may have many ids to a key.
pub(crate) fn write(
    slot: Slot,
    during: Range<WallTime>,
    ids: &mut Vec<(ScopedId, Remembered)>,
    pack: &mut Vec<u8>,
    mut store: impl FnMut(&[u8], &[u8]) -> Result<(), EngineError>,
) -> Result<(), EngineError> {
    ids.sort_by_key(|&(id, _)| id.rank());
    ids.dedup_by_key(|(id, _)| *id);
    let timely = keys::id_period(during.start).saturating_sub(1)..=keys::id_period(during.end) + 1;
    let mut write = |ids: &[(ScopedId, Remembered)], key: KeyOfPack, pack_bytes| {
        for (count, &(id, outcome)) in (1..).zip(ids) {
            pack.extend_from_slice(&id.0[SHARED..]);
            outcome.encode(pack);
            if pack.len() >= pack_bytes || count == ids.len() {
                store(&key(slot, period(id), id), pack)?;
                pack.clear();
            }
        }
        Ok::<_, EngineError>(())
    };
    for ids in ids.chunk_by(|a, b| period(a.0) == period(b.0)) {
        let is_timely = timely.contains(&period(ids[0].0));
        if is_timely && are_few(ids) {
            write(ids, keys::id_pack, PACK_BYTES)?;
            continue;
        }
        let is_timely = is_timely && keys::may_be_packed_narrowly(ids[0].0);
        for ids in ids.chunk_by(|a, b| a.0.time() == b.0.time()) {
            match crate::knob!("OLD_PACK", 0.0) == 0.0 && is_timely && are_few(ids) {
                true => write(ids, keys::narrow_id_pack, PACK_BYTES)?,
                false => write(ids, keys::lone_id, 0)?,
            }
        }
    }
    Ok(())
}

type KeyOfPack = fn(Slot, u64, ScopedId) -> Key;

fn are_few(ids: &[(ScopedId, Remembered)]) -> bool {
    let bytes = ids.iter().map(|(_, it)| size_of::<ScopedId>() + it.outcome.details_bytes());
    bytes.sum::<usize>() <= SEARCHED_BYTES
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
    /// Those among them that it passes over.
    of_other_dates: Range<Key>,
}

impl Search {
    pub fn new(slot: Slot, wanted: ScopedId) -> Search {
        let (unread, of_other_dates) = keys::id_packs_from(slot, wanted);
        Search { slot, wanted, unread, of_other_dates }
    }

    /// Reads until it knows the id's outcome or that it has none, or has read `max_bytes`. Also
    /// returns the bytes that it read.
    pub fn advance(
        &mut self,
        view: &dyn View,
        max_bytes: usize,
    ) -> Result<(Poll<Option<FirstWrite>>, usize), EngineError> {
        let (wanted, mut bytes) = (self.wanted, 0);
        let lone = keys::lone_id(self.slot, period(wanted), wanted);
        if let Some(pack) = view.get(&lone)? {
            return Ok((Poll::Ready(find(wanted, &lone, &pack)?), lone.len() + pack.len()));
        }
        // An attempt that fails for want of a block is repeated, and must leave the search as it was.
        let mut unread = self.unread.clone();
        loop {
            let (mut outcome, mut next_key) = (None, None);
            view.scan(&unread, Direction::Forward, &mut |key, pack| {
                if self.of_other_dates.start[..] <= *key && *key < self.of_other_dates.end[..] {
                    (bytes, next_key) = (bytes + READ_BYTES, Some(self.of_other_dates.end.clone()));
                    return Ok(false);
                }
                outcome = find(wanted, key, pack)?;
                bytes += key.len() + pack.len();
                next_key = (bytes >= max_bytes).then(|| keys::successor(key));
                Ok(outcome.is_none() && next_key.is_none())
            })?;
            match next_key.filter(|_| outcome.is_none()) {
                None => return Ok((Poll::Ready(outcome), bytes)),
                Some(key) => unread.start = key,
            }
            if bytes >= max_bytes {
                self.unread = unread;
                return Ok((Poll::Pending, bytes));
            }
        }
    }
}

fn find(wanted: ScopedId, key: &[u8], pack: &[u8]) -> Result<Option<FirstWrite>, Malformed> {
    let mut outcome = None;
    for_each(key, pack, |id, remembered| {
        if id == wanted {
            outcome = Some(remembered.first_write());
        }
    })?;
    outcome.transpose()
}

fn period(id: ScopedId) -> u64 {
    keys::id_period(id.time())
}
