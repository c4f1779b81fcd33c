//! The sending side of a snapshot, and its digest.

use std::sync::Arc;

use bytes::Bytes;
use flotilla_engine::{Access, Windows};
use flotilla_types::codec::Encode;
use flotilla_types::{TokenRange, WallTime};
use xxhash_rust::xxh3::xxh3_128;

use super::format_of;
use super::since::Since;
use crate::drops::Drops;
use crate::garbage::{Sieve, Verdict};
use crate::header::Header;
use crate::keys::{self, Key, Kind, Parts, Space};
use crate::max_ages::MaxAges;
use crate::pack::{self, Origin};
use crate::request_ids::{IdSets, Remembered, packs};
use crate::scoped_id::ScopedId;
use crate::values::{self, Erasure, LogState, StoredItem};
use crate::{Direction, EngineError, Shard, SlotRange, View};

const SPACES: [Space; 4] = [Space::Ids, Space::Marks, Space::Items, Space::Records];
/// Each can take over 4 KiB, and a chunk is limited. The rest follow as entries.
const LAPSED_IN_FIRST_CHUNK: usize = 128;
/// A chunk ends once this much garbage has been passed over, since whoever waits for it takes a long
/// silence for a failure.
const GARBAGE_BYTES_PER_CHUNK: usize = 4 << 20;
const MOST_RESERVED_BYTES: usize = 1 << 20;

/// A shard as it was at one moment. While it exists, the engine keeps what it needs, unless the disk
/// has no room for that. Reads then fail with [`EngineError::Withdrawn`].
#[derive(Debug)]
pub struct SnapshotReader {
    replica: SlotRange,
    header: Header,
    max_ages: Option<Arc<MaxAges>>,
    view: Arc<dyn View>,
    buffered_bytes: usize,
    /// Ids that the view may or may not hold. They are sent last, and skipped in the view.
    unstored_ids: IdSets,
    /// When the oldest of those was made.
    unstored_since: WallTime,
    sieve: Sieve,
    since: Since,
    windows: Windows,
    dropped: Dropped,
    chunks_read: u64,
    digested: u128,
    /// What is left: the lapsed rules from this one on, the rest of `SPACES[space]` from `next_key`,
    /// the later spaces, then the ids.
    next_lapsed: usize,
    space: usize,
    next_key: Key,
    /// Those that are left, newest first, each with the number of its set. `None` until their turn.
    unsent_ids: Option<Vec<(ScopedId, usize)>>,
}

/// The drops of the last partition that had any. They are taken from the same scan as its items,
/// since a mark may vanish from the view once its items have.
#[derive(Debug, Default)]
struct Dropped {
    partition: Key,
    logs: u64,
    keys: Drops,
}

/// Takes an encoded entry, and returns whether it wants more.
type Take<'a> = dyn FnMut(&[u8]) -> bool + 'a;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Packing {
    AsStored,
    /// One entry for each record, which is the same on every replica.
    None,
}

impl Shard {
    /// Takes a bounded amount of work however large the shard is. It has no data while the shard is
    /// [being restored](crate::restore).
    pub fn snapshot(&mut self, view: &Arc<dyn View>) -> SnapshotReader {
        let everything = Space::Marks.range().start..Space::Records.range().end;
        let excerpt = view.excerpt(&Space::OF_SHARDS.map(|space| space.slot_range(self.slot)));
        let is_restoring = self.check_serving().is_err();
        let memory = self.memory.as_mut().filter(|_| !is_restoring);
        let unstored_ids = memory.map(|it| it.ids.unstored()).unwrap_or_default();
        let spans = unstored_ids.iter().filter_map(|set| set.span());
        SnapshotReader {
            replica: self.slot_range(),
            header: self.header.clone(),
            max_ages: self.max_ages.clone(),
            view: self.overlay(&[everything], excerpt.as_ref().unwrap_or(view)),
            buffered_bytes: self.buffers().map(|buffer| buffer.bytes()).sum(),
            unstored_since: spans.map(|(oldest, _)| oldest).min().unwrap_or(WallTime::END),
            unstored_ids,
            sieve: Sieve::of_shard(self.slot, self.header.clone(), self.expiry()),
            since: Since::default(),
            windows: Windows::default(),
            dropped: Dropped::default(),
            chunks_read: 0,
            digested: 0,
            next_lapsed: LAPSED_IN_FIRST_CHUNK,
            space: if is_restoring { SPACES.len() } else { 0 },
            next_key: Key::new(),
            unsent_ids: None,
        }
    }
}

impl SnapshotReader {
    /// Leaves out [what a snapshot must have held](super::since) when the shard's counter was `counter`.
    /// Returns false, and stays whole, if that was before a recovery or a restore.
    pub fn since(&mut self, counter: u64) -> bool {
        assert_eq!(self.chunks_read, 0, "all of a snapshot is from the same counter on");
        Since::new(counter, &self.header).map(|since| self.since = since).is_some()
    }

    /// May wait for the disk. A chunk ends with the entry, or pack of ids, that takes it past
    /// `max_bytes`, so it is longer by little more than the largest value. There is always one.
    /// Amid much garbage a chunk ends sooner, even with no entry. Only `None` is the end.
    pub fn next_chunk(&mut self, max_bytes: usize) -> Result<Option<Bytes>, EngineError> {
        let mut chunk = self.begin_chunk();
        let empty = chunk.len();
        // Growing would copy it. Most shards that fill one chunk fill the next.
        if self.chunks_read > 0 && self.space < SPACES.len() {
            chunk.reserve(max_bytes.min(MOST_RESERVED_BYTES) / 16 * 17);
        }
        self.read_entries(Packing::AsStored, Access::default(), &mut |entry| {
            chunk.extend_from_slice(entry);
            chunk.len() < max_bytes
        })?;
        if chunk.len() == empty && self.chunks_read > 0 && self.space == SPACES.len() {
            return Ok(None);
        }
        self.chunks_read += 1;
        Ok(Some(seal_chunk(chunk)))
    }

    /// What it has read and left out as too old, since this was last asked.
    pub fn take_passed_bytes(&mut self) -> usize {
        std::mem::take(&mut self.since.passed_bytes)
    }

    pub fn tokens(&self) -> TokenRange {
        self.replica.tokens
    }

    /// Roughly the size of all the chunks. It may have to read the engine's index from the disk.
    pub fn estimated_bytes(&self) -> u64 {
        let ids: usize = self.unstored_ids.iter().map(|set| set.bytes()).sum();
        self.replica.stored_bytes(&*self.view) + (self.buffered_bytes + ids) as u64
    }

    /// A hash of the logical state, from a reader that has given no chunk. Replicas that have
    /// applied the same commands agree on it.
    pub fn digest(mut self) -> Result<u128, EngineError> {
        Ok(self.digest_more(usize::MAX)?.expect("there was no limit"))
    }

    /// Reads about `max_bytes` toward the [digest](Self::digest), and returns it if that was all.
    /// It reads the disk and no cache, so a digest also shows that the stored state is sound.
    pub fn digest_more(&mut self, max_bytes: usize) -> Result<Option<u128>, EngineError> {
        assert_eq!(self.chunks_read, 0, "a digest must cover the whole snapshot");
        let (mut sum, mut bytes) = (self.digested, 0);
        let expected_bytes = max_bytes.min(MOST_RESERVED_BYTES);
        let access = Access { is_uncached: true, expected_bytes, ..Access::default() };
        self.read_entries(Packing::None, access, &mut |entry| {
            // A sum, because the order of the ids differs between replicas.
            sum = sum.wrapping_add(xxh3_128(entry));
            bytes += entry.len();
            bytes < max_bytes
        })?;
        self.digested = sum;
        Ok((bytes < max_bytes).then(|| sum.wrapping_add(xxh3_128(&self.begin_chunk()))))
    }

    fn begin_chunk(&self) -> Vec<u8> {
        let max_ages = self.max_ages.as_deref().unwrap_or(MaxAges::none());
        begin_chunk(self.chunks_read, &self.header, max_ages)
    }

    /// Hands entries to `take` until it has had enough or none is left. For a chunk it also stops amid
    /// much garbage, but only while some of `SPACES` is left.
    fn read_entries(
        &mut self,
        packing: Packing,
        mut access: Access,
        take: &mut Take,
    ) -> Result<(), EngineError> {
        let (view, mut entry) = (self.view.clone(), Vec::new());
        while let Some(lapsed) =
            self.max_ages.as_ref().and_then(|it| it.lapsed.get(self.next_lapsed))
        {
            self.next_lapsed += 1;
            entry.clear();
            entry.push(Space::Headers as u8);
            lapsed.encode(&mut entry);
            if !take(&entry) {
                return Ok(());
            }
        }
        let mut garbage_bytes = 0;
        while let Some(&space) = SPACES.get(self.space) {
            let mut range = self.replica.keys(space);
            range.start = range.start.max(self.next_key.clone());
            let (mut going, mut seek) = (true, None);
            let mut windows = std::mem::take(&mut self.windows);
            let least_position = self.since.least_position();
            let access =
                Access { windows: Some(&mut windows), least_position, ..access.reborrow() };
            view.scan_with(&range, Direction::Forward, access, &mut |key, value| {
                let mut is_garbage = true;
                let take = &mut |entry: &[u8]| {
                    is_garbage = false;
                    going &= take(entry);
                };
                match space {
                    Space::Ids => self.read_ids(key, value, &mut entry, take)?,
                    Space::Marks => self.read_replacement(key, value, &mut entry, take)?,
                    Space::Items => self.read_item_or_mark(key, value, &mut entry, take)?,
                    _ if !self.since.wants_pack(key)? => seek = self.since.pass_over(key, value),
                    _ => self.read_pack(key, value, packing, &mut entry, take)?,
                }
                if is_garbage && packing == Packing::AsStored {
                    garbage_bytes += key.len() + value.len();
                    going &= garbage_bytes < GARBAGE_BYTES_PER_CHUNK;
                }
                if !going {
                    self.next_key = keys::successor(key);
                }
                Ok(going && seek.is_none())
            })?;
            self.windows = windows;
            if let Some(key) = seek {
                self.next_key = key;
                if going {
                    continue;
                }
            }
            // The sieve reads only marks, which lie apart.
            if space != Space::Marks {
                view.pass(if going { &range.end } else { &self.next_key });
            }
            if !going {
                return Ok(());
            }
            self.space += 1;
        }
        while let Some((id, set)) = self.next_unstored_id() {
            let outcome = self.unstored_ids[set].get(id).expect("it came from that set");
            if self.wants_id(id, outcome) && !take(encode_id(id, outcome, &mut entry)) {
                break;
            }
        }
        Ok(())
    }

    fn next_unstored_id(&mut self) -> Option<(ScopedId, usize)> {
        let sort = || {
            let sets = self.unstored_ids.iter().enumerate();
            let mut ids =
                Vec::from_iter(sets.flat_map(|(at, set)| set.iter().map(move |it| (it.0, at))));
            ids.sort_unstable_by_key(|&(id, _)| std::cmp::Reverse(id.rank()));
            ids
        };
        self.unsent_ids.get_or_insert_with(sort).pop()
    }

    fn wants_id(&self, id: ScopedId, outcome: Remembered) -> bool {
        self.header.keeps(id) && self.since.wants_id(outcome)
    }

    fn read_ids(
        &self,
        key: &[u8],
        pack: &[u8],
        entry: &mut Vec<u8>,
        take: &mut impl FnMut(&[u8]),
    ) -> Result<(), EngineError> {
        Ok(packs::for_each(key, pack, |id, outcome| {
            let sent_later = id.time() >= self.unstored_since
                && self.unstored_ids.iter().any(|set| set.get(id).is_some());
            if self.wants_id(id, outcome) && !sent_later {
                take(encode_id(id, outcome, entry));
            }
        })?)
    }

    /// Other marks are read beside their items, and other erasures with their packs.
    fn read_replacement(
        &mut self,
        key: &[u8],
        value: &[u8],
        entry: &mut Vec<u8>,
        take: &mut impl FnMut(&[u8]),
    ) -> Result<(), EngineError> {
        if Parts::of(key)?.kind == Kind::Erasure
            && Erasure::decode(value)?.replacement.is_some()
            && self.sieve.judge(key, value, &*self.view)? == Verdict::Keep
            && self.since.wants_replacement(key, &*self.view)?
        {
            Erasure::decode(value)?.check(key)?;
            take(encode_stored(key, value, entry));
        }
        Ok(())
    }

    fn read_item_or_mark(
        &mut self,
        key: &[u8],
        value: &[u8],
        entry: &mut Vec<u8>,
        take: &mut impl FnMut(&[u8]),
    ) -> Result<(), EngineError> {
        let (Parts { partition, kind, name }, dropped) = (Parts::of(key)?, &mut self.dropped);
        if self.header.last_drop > 0 && *dropped.partition != *keys::group(key) {
            *dropped = Dropped { partition: keys::group(key).into(), ..Dropped::default() };
        }
        let is_live = match kind {
            Kind::LogsDropped => {
                dropped.logs = values::number(value)?;
                true
            }
            Kind::KeysDropped => {
                dropped.keys.insert(partition.item(name), values::number(value)?);
                false
            }
            Kind::Log => LogState::decode(value)?.version >= dropped.logs,
            _ => {
                let StoredItem { version, expiry, .. } = StoredItem::checked(key, value)?;
                expiry > self.header.time && !dropped.keys.hide(key, version)
            }
        };
        if is_live {
            take(encode_stored(key, value, entry));
        }
        Ok(())
    }

    fn read_pack(
        &mut self,
        key: &[u8],
        pack: &[u8],
        packing: Packing,
        entry: &mut Vec<u8>,
        take: &mut impl FnMut(&[u8]),
    ) -> Result<(), EngineError> {
        let pack = match self.sieve.judge(key, pack, &*self.view)? {
            Verdict::Keep => pack,
            Verdict::Replace(pack) => pack,
            Verdict::Drop | Verdict::Delete => return Ok(()),
        };
        let (log, pack) = (keys::without_position(key), self.since.cut(key, pack)?);
        for record in pack::records(keys::position_of(key)?, pack) {
            let record = record?;
            record.check(log)?;
            if packing == Packing::None {
                encode_stored(&keys::record(log, record.position), &[], entry);
                record.encode_alone(Origin::Installed, entry);
                take(entry);
            }
        }
        if packing == Packing::AsStored {
            take(encode_stored(key, pack, entry));
        }
        Ok(())
    }
}

pub(super) fn begin_chunk(number: u64, header: &Header, max_ages: &MaxAges) -> Vec<u8> {
    let mut chunk = vec![format_of(header)];
    chunk.varint(number);
    header.encode(&mut chunk);
    if number == 0 {
        max_ages.encode_with_first(LAPSED_IN_FIRST_CHUNK, &mut chunk);
    }
    chunk
}

pub(super) fn seal_chunk(mut chunk: Vec<u8>) -> Bytes {
    chunk.extend(crc32fast::hash(&chunk).to_le_bytes());
    chunk.into()
}

pub(super) fn encode_stored<'a>(key: &[u8], value: &[u8], entry: &'a mut Vec<u8>) -> &'a [u8] {
    entry.clear();
    entry.push(key[0]);
    entry.blob(&key[keys::HEAD..]);
    entry.blob(value);
    entry
}

pub(super) fn encode_id<'a>(id: ScopedId, outcome: Remembered, entry: &'a mut Vec<u8>) -> &'a [u8] {
    entry.clear();
    entry.push(Space::Ids as u8);
    entry.extend_from_slice(&id.0);
    outcome.encode(entry);
    entry
}
