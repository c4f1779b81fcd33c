//! Copies a shard's whole replicated state to another node, in chunks (format 2).
//!
//! ```text
//! chunk   format u8 │ number, from 0 │ header │ entries │ CRC-32 of all before it
//! entry   space u8 │ key after its slot, blob │ value blob       a log, an item or a record
//!         space u8 │ scoped id │ outcome                         a remembered request
//! ```
//!
//! The entries are the logical state: no slot, no trimmed record, no expired id, and nothing that
//! shows how ids were packed. Only their order depends on the replica that sends them.

use std::sync::Arc;

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::limits;
use xxhash_rust::xxh3::xxh3_128;

use crate::garbage::Sieve;
use crate::header::Header;
use crate::keys::{self, Key, Space};
use crate::request_ids::{IdSets, Remembered, packs};
use crate::scoped_id::ScopedId;
use crate::values::{self, LogState};
use crate::{Direction, EngineError, Shard, Slot, View};

const FORMAT: u8 = 2;
const SPACES: [Space; 4] = [Space::Logs, Space::Ids, Space::Items, Space::Records];

/// A shard as it was at one moment. While it exists, the engine keeps what it needs.
#[derive(Debug)]
pub struct SnapshotReader {
    slot: Slot,
    header: Header,
    view: Arc<dyn View>,
    buffered_bytes: usize,
    /// Ids that the view may or may not hold. They are sent last, and skipped in the view.
    unstored_ids: IdSets,
    sieve: Sieve,
    chunks_read: u64,
    digested: u128,
    /// What is left: the rest of `SPACES[space]` from `next_key`, the later spaces, then the ids.
    space: usize,
    next_key: Key,
    unstored_ids_read: usize,
}

impl Shard {
    /// Takes a bounded amount of work however large the shard is.
    pub fn snapshot(&mut self, view: &Arc<dyn View>) -> SnapshotReader {
        let everything = Space::Headers.range().start..Space::Records.range().end;
        SnapshotReader {
            slot: self.slot,
            header: self.header.clone(),
            view: self.overlay(&everything, view),
            buffered_bytes: self.buffers().map(|buffer| buffer.bytes()).sum(),
            unstored_ids: self.memory.as_mut().map(|m| m.ids.unstored()).unwrap_or_default(),
            sieve: Sieve::within(self.slot),
            chunks_read: 0,
            digested: 0,
            space: 0,
            next_key: Key::new(),
            unstored_ids_read: 0,
        }
    }

    /// Takes a snapshot's chunks, in order, into a new shard. A chunk that is refused changes
    /// nothing.
    pub fn install(&mut self, chunk: &Bytes) -> Result<(), Malformed> {
        let chunk = Chunk::open(chunk)?;
        let (number, header) = (chunk.number, chunk.header.clone());
        let header_so_far = if number == 0 { &Header::default() } else { &header };
        if number != self.chunks_installed || self.header != *header_so_far {
            return Err(Malformed("a chunk is out of order, or from another snapshot"));
        }
        self.absorb(chunk, header)?;
        self.chunks_installed += 1;
        Ok(())
    }

    /// Takes all of the chunk's entries and `header`, or else changes nothing.
    pub(crate) fn absorb(&mut self, mut chunk: Chunk, header: Header) -> Result<(), Malformed> {
        let mut entries = Vec::new();
        while !chunk.entries.is_empty() {
            entries.push(decode_entry(&mut chunk.entries, self.slot, &chunk.header)?);
        }

        self.header = header;
        let memory = self.change();
        memory.active.installed = true;
        for entry in entries {
            match entry {
                Entry::Id(id, outcome) => memory.ids.insert(id, outcome),
                Entry::Stored(key, value) => memory.active.put(&key, |out| out.extend(value)),
            }
        }
        Ok(())
    }
}

/// A chunk that has passed its checksum.
pub(crate) struct Chunk<'a> {
    pub number: u32,
    pub header: Header,
    entries: Decoder<'a>,
}

impl Chunk<'_> {
    pub fn open(chunk: &[u8]) -> Result<Chunk<'_>, Malformed> {
        let (content, checksum) = chunk.split_last_chunk().ok_or(Malformed("a chunk is empty"))?;
        if crc32fast::hash(content) != u32::from_le_bytes(*checksum) {
            return Err(Malformed("a chunk fails its checksum"));
        }
        let mut decoder = Decoder(content);
        if decoder.byte()? != FORMAT {
            return Err(Malformed("a chunk is in an unknown format"));
        }
        let (number, header) = (decoder.varint32()?, Header::decode(&mut decoder)?);
        Ok(Chunk { number, header, entries: decoder })
    }

    /// Checks each entry, as [`Shard::absorb`] does.
    pub fn check_entries(mut self) -> Result<(), Malformed> {
        while !self.entries.is_empty() {
            decode_entry(&mut self.entries, Slot(0), &self.header)?;
        }
        Ok(())
    }
}

impl SnapshotReader {
    /// May wait for the disk. A chunk ends with the entry, or pack of ids, that takes it past
    /// `max_bytes`, so it is longer by little more than the largest value. There is always one.
    pub fn next_chunk(&mut self, max_bytes: usize) -> Result<Option<Bytes>, EngineError> {
        let mut chunk = vec![FORMAT];
        chunk.varint(self.chunks_read);
        self.header.encode(&mut chunk);
        let empty = chunk.len();
        self.read_entries(&mut |entry| {
            chunk.extend_from_slice(entry);
            chunk.len() < max_bytes
        })?;
        if chunk.len() == empty && self.chunks_read > 0 {
            return Ok(None);
        }
        self.chunks_read += 1;
        chunk.extend(crc32fast::hash(&chunk).to_le_bytes());
        Ok(Some(chunk.into()))
    }

    /// Roughly the size of all the chunks. It may have to read the engine's index from the disk.
    pub fn estimated_bytes(&self) -> u64 {
        let stored = SPACES.map(|space| self.view.approximate_bytes(&space.slot_range(self.slot)));
        let ids: usize = self.unstored_ids.iter().map(|set| set.bytes()).sum();
        stored.iter().sum::<u64>() + (self.buffered_bytes + ids) as u64
    }

    /// A hash of the logical state, from a reader that has given no chunk. Replicas that have
    /// applied the same commands agree on it.
    pub fn digest(mut self) -> Result<u128, EngineError> {
        Ok(self.digest_more(usize::MAX)?.expect("there was no limit"))
    }

    /// Reads about `max_bytes` toward the [digest](Self::digest), and returns it if that was all.
    pub fn digest_more(&mut self, max_bytes: usize) -> Result<Option<u128>, EngineError> {
        assert_eq!(self.chunks_read, 0, "a digest must cover the whole snapshot");
        let (mut sum, mut bytes) = (self.digested, 0);
        self.read_entries(&mut |entry| {
            // A sum, because the order of the ids differs between replicas.
            sum = sum.wrapping_add(xxh3_128(entry));
            bytes += entry.len();
            bytes < max_bytes
        })?;
        self.digested = sum;
        let mut header = Vec::new();
        self.header.encode(&mut header);
        Ok((bytes < max_bytes).then(|| sum.wrapping_add(xxh3_128(&header))))
    }

    /// Hands encoded entries to `take` until it has had enough or none is left.
    fn read_entries(&mut self, take: &mut dyn FnMut(&[u8]) -> bool) -> Result<(), EngineError> {
        let mut entry = Vec::new();
        while let Some(&space) = SPACES.get(self.space) {
            if !self.read_space(space, &mut entry, take)? {
                return Ok(());
            }
            self.space += 1;
        }
        let ids = self.unstored_ids.iter().flat_map(|set| set.iter());
        for (id, outcome) in ids.skip(self.unstored_ids_read) {
            self.unstored_ids_read += 1;
            if self.header.ids.keeps(id.time()) && !take(encode_id(id, outcome, &mut entry)) {
                break;
            }
        }
        Ok(())
    }

    /// Returns whether `take` wants more.
    fn read_space(
        &mut self,
        space: Space,
        entry: &mut Vec<u8>,
        take: &mut dyn FnMut(&[u8]) -> bool,
    ) -> Result<bool, EngineError> {
        let mut range = space.slot_range(self.slot);
        range.start = range.start.max(self.next_key.clone());
        let mut going = true;
        self.view.scan(&range, Direction::Forward, &mut |key, value| {
            if space == Space::Ids {
                packs::for_each(key, value, |id, outcome| {
                    let sent_later = self.unstored_ids.iter().any(|set| set.get(id).is_some());
                    if self.header.ids.keeps(id.time()) && !sent_later {
                        going &= take(encode_id(id, outcome, entry));
                    }
                })?;
            } else if !self.sieve.is_garbage(key, &*self.view)? {
                entry.clear();
                entry.push(space as u8);
                entry.blob(&key[keys::HEAD..]);
                entry.blob(value);
                going = take(entry);
            }
            if !going {
                self.next_key = keys::successor(key);
            }
            Ok(going)
        })?;
        Ok(going)
    }
}

enum Entry<'a> {
    Stored(Key, &'a [u8]),
    Id(ScopedId, Remembered<'a>),
}

fn encode_id<'a>(id: ScopedId, outcome: Remembered, entry: &'a mut Vec<u8>) -> &'a [u8] {
    entry.clear();
    entry.push(Space::Ids as u8);
    entry.extend_from_slice(&id.0);
    outcome.encode(entry);
    entry
}

/// Admits only what commands could have made, since the rest of the crate trusts the buffers.
fn decode_entry<'a>(
    decoder: &mut Decoder<'a>,
    slot: Slot,
    header: &Header,
) -> Result<Entry<'a>, Malformed> {
    const IMPOSSIBLE: Malformed = Malformed("a chunk holds an entry that no command makes");
    let space = Space::of(decoder.take(1)?).ok_or(IMPOSSIBLE)?;
    if space == Space::Ids {
        let (id, outcome) = (ScopedId(decoder.array()?), Remembered::decode(decoder)?);
        let possible = outcome.outcome().is_ok() && header.ids.keeps(id.time());
        return possible.then_some(Entry::Id(id, outcome)).ok_or(IMPOSSIBLE);
    }
    let (rest_of_key, value) = (decoder.blob()?, decoder.blob()?);
    let mut names = Decoder(rest_of_key);
    let partition = keys::decode_name(&mut names)?;
    let is_issued = |number| (1..=header.counter).contains(&number);
    let (key, is_in_range) = match space {
        Space::Items if names.0.len() <= limits::NAME_BYTES => {
            (keys::item(slot, partition, names.0), is_issued(values::split(value)?.0))
        }
        Space::Logs => {
            let log = keys::log(slot, partition, keys::decode_name(&mut names)?);
            (log, LogState::decode(value)?.mark <= header.counter + 1)
        }
        Space::Records => {
            values::split(value)?;
            let log = keys::log(slot, partition, keys::decode_name(&mut names)?);
            let position = keys::position_of(names.0)?;
            (keys::record(&log, position), is_issued(position))
        }
        _ => return Err(IMPOSSIBLE),
    };
    let possible = key[keys::HEAD..] == *rest_of_key && is_in_range;
    possible.then_some(Entry::Stored(key, value)).ok_or(IMPOSSIBLE)
}
