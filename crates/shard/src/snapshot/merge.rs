//! Makes one snapshot out of a whole one and the [increments](super::since) that followed it. Each of
//! those is a layer, and the whole one is layer 0.
//!
//! The newest layer gives the header, the items and the marks. Records, replacements and ids come from
//! all of them, through the same sieve that a snapshot of the shard would have put them through. So the
//! result has that snapshot's digest.
//!
//! It keeps the marks, and a key for each edit in the increments, in memory.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use flotilla_types::codec::Malformed;

use super::install::{Chunk, Entry};
use super::reader::{begin_chunk, encode_id, encode_stored, seal_chunk};
use super::since::{Since, was_remembered_at};
use crate::engine::memory;
use crate::garbage::{Sieve, Verdict};
use crate::header::Header;
use crate::keys::{self, Key, Kind, Space};
use crate::max_ages::{Expiry, MaxAges};
use crate::{EngineError, Slot, View, pack};

const SLOT: Slot = Slot(0);
const UNRELATED: Malformed = Malformed("an increment does not follow on from the copy before it");

/// What the increments say has gone from the layers below them. A [`Merge`] needs it before it begins.
#[derive(Debug, Default)]
pub struct Removals {
    layer: usize,
    /// Of that layer.
    newest: Option<(Header, MaxAges)>,
    marks: BTreeMap<Bytes, Bytes>,
    /// By the key of a record's erasure: the last layer that has a marker for it.
    edits: BTreeMap<Bytes, usize>,
}

impl Removals {
    /// Takes every chunk of every increment, in order, from the oldest.
    pub fn note(&mut self, chunk: &[u8]) -> Result<(), Malformed> {
        let mut chunk = Chunk::open(chunk)?;
        if let Some(max_ages) = chunk.max_ages.take() {
            (self.layer, self.newest) = (self.layer + 1, Some((chunk.header.clone(), max_ages)));
            self.marks.clear();
        }
        let (_, max_ages) = self.newest.as_mut().ok_or(UNRELATED)?;
        for entry in chunk.entries(SLOT)? {
            match entry {
                Entry::Lapsed(lapsed) => max_ages.lapsed.push(lapsed),
                Entry::Stored(Kind::Log | Kind::LogsDropped, key, mark) => {
                    let key = Bytes::copy_from_slice(&Space::Marks.twin(&key));
                    self.marks.insert(key, Bytes::copy_from_slice(mark));
                }
                Entry::Stored(Kind::Pack, key, pack) => {
                    for record in pack::records(keys::position_of(&key)?, pack) {
                        if let Some(position) = record?.edited() {
                            let erasure = keys::erasure(keys::without_position(&key), position);
                            self.edits.insert(Bytes::copy_from_slice(&erasure), self.layer);
                        }
                    }
                }
                Entry::Stored(..) | Entry::Id(..) => {}
            }
        }
        Ok(())
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Merged {
    /// Call [`Merge::supply`] with this layer's next chunk.
    Needs(usize),
    Chunk(Bytes),
    Done,
}

/// The same layers always give the same chunks.
#[derive(Debug)]
pub struct Merge {
    header: Header,
    edits: BTreeMap<Bytes, usize>,
    /// The marks, and an erasure for each edit.
    view: Arc<dyn View>,
    sieve: Sieve,
    layers: Vec<Layer>,
    /// The layers that have no entry at hand and have not ended, the oldest last.
    hungry: Vec<usize>,
    /// The key of each other layer's next entry.
    heads: BinaryHeap<Reverse<(Key, usize)>>,
    last_key: Key,
    /// The chunk in the making, until the last has been given.
    chunk: Option<Vec<u8>>,
    chunks_made: u64,
}

#[derive(Debug, Default)]
struct Layer {
    counter: Option<u64>,
    /// Keys and values. Whatever has no key goes into a chunk as it is.
    entries: VecDeque<(Key, Bytes)>,
}

impl Merge {
    pub fn new(removals: Removals) -> Result<Merge, Malformed> {
        let Removals { layer, newest, mut marks, edits } = removals;
        let (header, max_ages) = newest.ok_or(UNRELATED)?;
        // To judge a pack, the sieve reads only the keys of its erasures.
        marks.extend(edits.keys().map(|key| (key.clone(), Bytes::new())));
        let chunk = Some(begin_chunk(0, &header, &max_ages));
        let expiry = Expiry::of(&header, Some(max_ages.into()));
        Ok(Merge {
            sieve: Sieve::of_shard(SLOT, header.clone(), expiry),
            header,
            edits,
            view: memory::view_of(marks),
            layers: (0..=layer).map(|_| Layer::default()).collect(),
            hungry: (0..=layer).rev().collect(),
            heads: BinaryHeap::new(),
            last_key: Key::new(),
            chunk,
            chunks_made: 0,
        })
    }

    /// A chunk ends with the entry that takes it past `max_bytes`.
    pub fn advance(&mut self, max_bytes: usize) -> Result<Merged, Malformed> {
        let (Some(mut chunk), mut scratch) = (self.chunk.take(), Vec::new()) else {
            return Ok(Merged::Done);
        };
        loop {
            if let Some(&layer) = self.hungry.last() {
                self.chunk = Some(chunk);
                return Ok(Merged::Needs(layer));
            }
            let Some(Reverse((key, layer))) = self.heads.pop() else { break };
            let (_, value) = self.layers[layer].entries.pop_front().expect("it has a head");
            self.line_up(layer);
            chunk.extend_from_slice(self.surviving(layer, key, &value, &mut scratch)?);
            if chunk.len() >= max_bytes {
                self.chunks_made += 1;
                self.chunk = Some(begin_chunk(self.chunks_made, &self.header, MaxAges::none()));
                break;
            }
        }
        Ok(Merged::Chunk(seal_chunk(chunk)))
    }

    /// Takes the next chunk of the layer that it [needs](Merged::Needs), or `None` at that layer's end.
    pub fn supply(&mut self, bytes: Option<&Bytes>) -> Result<(), Malformed> {
        let number = self.hungry.pop().expect("a layer was needed");
        let Some(bytes) = bytes else {
            return self.layers[number].counter.map(|_| ()).ok_or(UNRELATED);
        };
        let (mut chunk, mut scratch) = (Chunk::open(bytes)?, Vec::new());
        let below = number.checked_sub(1).and_then(|below| self.layers[below].counter);
        if chunk.header.tokens != self.header.tokens
            || below.is_some_and(|counter| Since::new(counter, &chunk.header).is_none())
        {
            return Err(UNRELATED);
        }
        let (is_newest, layer) = (number + 1 == self.layers.len(), &mut self.layers[number]);
        let counter = *layer.counter.insert(chunk.header.counter);
        for entry in chunk.entries(SLOT)? {
            let keyless = |entry: &[u8]| (Key::new(), Bytes::copy_from_slice(entry));
            layer.entries.push_back(match entry {
                Entry::Stored(kind, key, value)
                    if is_newest || matches!(kind, Kind::Pack | Kind::Erasure) =>
                {
                    (key, bytes.slice_ref(value))
                }
                // The next layer has the others again.
                Entry::Id(id, write)
                    if self.header.keeps(id)
                        && (is_newest || was_remembered_at(counter, write)) =>
                {
                    keyless(encode_id(id, write, &mut scratch))
                }
                Entry::Lapsed(lapsed) if is_newest => {
                    let mut entry = vec![Space::Headers as u8];
                    lapsed.encode(&mut entry);
                    keyless(&entry)
                }
                _ => continue,
            });
        }
        self.line_up(number);
        Ok(())
    }

    fn line_up(&mut self, layer: usize) {
        match self.layers[layer].entries.front_mut() {
            Some((key, _)) => self.heads.push(Reverse((std::mem::take(key), layer))),
            None => self.hungry.push(layer),
        }
    }

    /// What is left of one of a layer's entries, as a chunk holds it.
    fn surviving<'a>(
        &mut self,
        layer: usize,
        key: Key,
        value: &'a [u8],
        scratch: &'a mut Vec<u8>,
    ) -> Result<&'a [u8], Malformed> {
        if key.is_empty() {
            return Ok(value);
        } else if self.edits.get(&key[..]) > Some(&layer) {
            // A replacement, of a record that was edited again.
            return Ok(&[]);
        } else if key <= self.last_key {
            return Err(UNRELATED);
        }
        self.last_key = key;
        let key = &self.last_key[..];
        let verdict = match Space::of(key) {
            Some(Space::Items) => Ok(Verdict::Keep),
            _ => self.sieve.judge(key, value, &*self.view),
        };
        match verdict {
            Ok(Verdict::Keep) => Ok(encode_stored(key, value, scratch)),
            Ok(Verdict::Replace(value)) => Ok(encode_stored(key, value, scratch)),
            Ok(Verdict::Drop | Verdict::Delete) => Ok(&[]),
            Err(EngineError::Malformed(malformed)) => Err(malformed),
            Err(other) => unreachable!("a view in memory cannot fail with {other}"),
        }
    }
}
