//! The calls that have been submitted and have not finished.

use bytes::Bytes;
use flotilla_types::{Error, Limit, NodeId, ShardId, Token};
use slab::Slab;
use tokio::time::Instant;

/// Names a call in all its attempts: a serial number above a slot in the table. A late reply cannot
/// be taken for that of a later call in the same slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tag(pub u64);

const SLOT_BITS: u32 = 24;
pub const MOST_CALLS: usize = 1 << SLOT_BITS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// In a link's outbox. This attempt cannot have reached the node.
    Queued(NodeId),
    Sent(NodeId, Instant),
    /// Waiting for its shard's leader to be found.
    Held,
    /// Pausing after `Overloaded`.
    BackingOff(Limit),
}

pub struct Call<T> {
    pub token: T,
    /// A `v1::Call`.
    pub encoded: Bytes,
    pub partition: Token,
    /// The owner of that token, by the present routes.
    pub shard: ShardId,
    pub deadline: Instant,
    pub place: Place,
    pub failures: u32,
    pub is_write: bool,
    /// An earlier attempt may have been applied. Never cleared: only the outcome ends the doubt.
    pub in_doubt: bool,
}

impl<T> Call<T> {
    /// Stops waiting for the present attempt.
    pub fn abandon_attempt(&mut self) {
        self.in_doubt |= self.is_write && matches!(self.place, Place::Sent(..));
    }

    /// What the caller is told if the call ends with `error`, which speaks for one attempt.
    pub fn verdict(&self, error: Error) -> Error {
        use Error::*;
        let recorded_under_id = matches!(error, GuardFailed { .. } | NotACounter | CounterOverflow);
        if self.in_doubt && !recorded_under_id && !error.is_outcome_unknown() {
            return Interrupted;
        }
        error
    }
}

pub struct Calls<T> {
    slots: Slab<(Tag, Call<T>)>,
    serial: u64,
    bytes: usize,
}

impl<T> Calls<T> {
    pub fn new() -> Calls<T> {
        Calls { slots: Slab::new(), serial: 0, bytes: 0 }
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn insert(&mut self, make: impl FnOnce(Tag) -> Call<T>) -> Tag {
        let slot = self.slots.vacant_entry();
        assert!(slot.key() < MOST_CALLS, "the pipeline admits no more than this");
        self.serial += 1;
        let tag = Tag(self.serial << SLOT_BITS | slot.key() as u64);
        let call = make(tag);
        self.bytes += call.encoded.len();
        slot.insert((tag, call));
        tag
    }

    pub fn get(&mut self, tag: Tag) -> Option<&mut Call<T>> {
        let (current, call) = self.slots.get_mut(tag.slot())?;
        (*current == tag).then_some(call)
    }

    pub fn remove(&mut self, tag: Tag) -> Option<Call<T>> {
        self.bytes -= self.get(tag)?.encoded.len();
        let (_, call) = self.slots.remove(tag.slot());
        if self.slots.is_empty() {
            // Forgets the free slots, so that scans are short again after a burst.
            self.slots.clear();
        }
        Some(call)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Call<T>> {
        self.slots.iter_mut().map(|(_, (_, call))| call)
    }

    /// The calls for which `wanted` holds, oldest first.
    pub fn select(&self, mut wanted: impl FnMut(&Call<T>) -> bool) -> Vec<Tag> {
        let matching = self.slots.iter().filter(|(_, (_, call))| wanted(call));
        let mut tags: Vec<Tag> = matching.map(|(_, (tag, _))| *tag).collect();
        tags.sort_unstable();
        tags
    }
}

impl Tag {
    fn slot(self) -> usize {
        self.0 as usize % MOST_CALLS
    }
}
