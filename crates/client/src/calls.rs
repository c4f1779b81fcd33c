//! The calls that have been submitted and have not finished.

use std::time::Duration;

use bytes::Bytes;
use flotilla_types::prefetch::prefetch;
use flotilla_types::{Error, Limit, NodeId, RequestId, ShardId, Token};
use slab::Slab;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::unary::{Bulk, RECHECK};

/// Names a call in all its attempts: a serial number above a slot in the table. A late reply cannot
/// be taken for that of a later call in the same slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tag(pub u64);

const SLOT_BITS: u32 = 24;
/// The other slots are for probes.
pub const MOST_CALLS: usize = 1 << (SLOT_BITS - 1);
/// How long a node that answers pings may sit on a call before another replica is asked.
pub const PATIENCE: Duration = Duration::from_secs(2);
/// On a slow link, a larger call would hold up the stream and its pings.
const LARGE_BYTES: usize = 128 << 10;
/// A larger call is too dear to send round the replicas.
const SCOUT_BYTES: usize = 2 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// In a link's outbox. This attempt cannot have reached the node.
    Queued(NodeId),
    /// With the time at which it is next looked at.
    Sent(NodeId, Instant),
    /// Waiting for its shard's leader to be found.
    Held,
    /// Pausing, or in its line, for want of room at this limit.
    Refused(Limit),
}

pub struct Call<T> {
    /// `None` for a probe: a small read that looks for the leader on behalf of another call.
    pub token: Option<T>,
    /// A `v1::Call`.
    pub encoded: Bytes,
    pub partition: Token,
    /// The owner of that token, by the present routes.
    pub shard: ShardId,
    pub began: Instant,
    pub deadline: Instant,
    pub place: Place,
    pub failures: u32,
    /// Hints followed since it last paused.
    pub redirects: u8,
    /// The last node that left it unanswered, or 0.
    pub ignored_by: NodeId,
    /// For a probe that asks whether this node has been deposed. It is dropped if it fails.
    pub doubts: Option<NodeId>,
    /// The stream that has been given it and has yet to answer, or 0.
    pub unanswered_on: u32,
    /// Its link's count of bytes, at the last look.
    pub received: u64,
    /// The attempt under way, if it is not on a stream.
    pub unary: Option<AbortOnDropHandle<()>>,
    /// The connection of that attempt, if the call is large.
    pub bulk: Option<Box<Bulk>>,
    pub is_write: bool,
    /// A listing of partitions, which covers only one shard if it goes on the stream.
    pub spans_shards: bool,
    /// Of a write.
    pub id: RequestId,
    /// An earlier attempt may have been applied. Never cleared: only the outcome ends the doubt.
    pub in_doubt: bool,
}

impl<T> Call<T> {
    pub fn is_large(&self) -> bool {
        self.encoded.len() > LARGE_BYTES
    }

    pub fn may_scout(&self) -> bool {
        self.encoded.len() <= SCOUT_BYTES
    }

    /// Enough of them would crowd the stream.
    pub fn is_middling(&self) -> bool {
        !self.may_scout() && !self.is_large()
    }

    pub fn is_probe(&self) -> bool {
        self.token.is_none()
    }

    /// When an attempt that begins now is first looked at.
    pub fn due_at(&self, now: Instant) -> Instant {
        match (self.is_probe(), self.is_write) {
            // It stands for a call that has waited already.
            (true, _) => now + PATIENCE / 2,
            (_, true) => now + PATIENCE,
            // That look sends no read again, so its earlier waits count.
            _ => (self.began + PATIENCE).max(now + RECHECK),
        }
    }

    /// Stops waiting for the present attempt. A small one may still succeed.
    pub fn abandon_attempt(&mut self) {
        if let Place::Sent(node, _) = self.place {
            self.in_doubt |= self.is_write;
            self.ignored_by = node;
        }
        if self.is_large() {
            (self.unary, self.bulk) = (None, None);
        }
    }

    /// What the caller is told if the call ends with `error`, which speaks for one attempt.
    pub fn verdict(&self, error: Error) -> Error {
        use Error::*;
        if self.in_doubt && !error.is_recorded() && !error.is_outcome_unknown() {
            return match error {
                Unreachable { tried, .. } => Unreachable { tried, in_doubt: true },
                // A retry will be refused too, so the caller must still be told what to do.
                _ if error.is_about_the_name() => {
                    let why = error.to_string().replacen("not applied: ", "", 1);
                    Unreachable {
                        tried: format!("the shard by this address: {why}").into(),
                        in_doubt: true,
                    }
                }
                _ => Interrupted,
            };
        }
        error
    }
}

/// What one shard's calls take.
#[derive(Clone, Copy, Default)]
pub struct Held {
    pub calls: usize,
    pub bytes: usize,
}

pub struct Calls<T> {
    by_shard: Vec<Held>,
    slots: Slab<(Tag, Call<T>)>,
    serial: u64,
    bytes: usize,
    probes: usize,
    /// Whether the caller with this token has stopped waiting. Its call is then never sent again.
    pub has_left: fn(&T) -> bool,
    /// A call has been kept back for that reason, and has yet to be removed.
    pub awaits_sweep: bool,
}

impl<T> Calls<T> {
    pub fn new() -> Calls<T> {
        Calls {
            by_shard: Vec::new(),
            slots: Slab::new(),
            serial: 0,
            bytes: 0,
            probes: 0,
            has_left: |_| false,
            awaits_sweep: false,
        }
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    /// Those that a caller is waiting for.
    pub fn owed(&self) -> usize {
        self.len() - self.probes
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn held_by(&self, shard: ShardId) -> Held {
        self.by_shard.get(shard.0 as usize).copied().unwrap_or_default()
    }

    pub fn insert(&mut self, make: impl FnOnce(Tag) -> Call<T>) -> Tag {
        let slot = self.slots.vacant_entry();
        assert!(slot.key() < 1 << SLOT_BITS, "the pipeline admits no more than this");
        self.serial += 1;
        let tag = Tag(self.serial << SLOT_BITS | slot.key() as u64);
        let call = make(tag);
        self.bytes += call.encoded.len();
        self.probes += usize::from(call.is_probe());
        count(&mut self.by_shard, &call);
        slot.insert((tag, call));
        tag
    }

    pub fn get(&mut self, tag: Tag) -> Option<&mut Call<T>> {
        let (current, call) = self.slots.get_mut(tag.slot())?;
        (*current == tag).then_some(call)
    }

    /// For a call that is about to be sent. `None` if it has finished, or its caller has left.
    pub fn wanted(&mut self, tag: Tag) -> Option<&mut Call<T>> {
        let (current, call) = self.slots.get_mut(tag.slot())?;
        let is_forsaken = *current == tag && call.token.as_ref().is_some_and(self.has_left);
        self.awaits_sweep |= is_forsaken;
        (*current == tag && !is_forsaken).then_some(call)
    }

    /// By the time of its reply, a call has usually left the cache.
    pub fn prefetch(&self, tag: Tag) {
        self.slots.get(tag.slot()).inspect(|slot| prefetch(*slot));
    }

    pub fn remove(&mut self, tag: Tag) -> Option<Call<T>> {
        self.bytes -= self.get(tag)?.encoded.len();
        let (_, call) = self.slots.remove(tag.slot());
        let held = &mut self.by_shard[call.shard.0 as usize];
        (held.calls, held.bytes) = (held.calls - 1, held.bytes - call.encoded.len());
        self.probes -= usize::from(call.is_probe());
        if self.slots.is_empty() {
            // Forgets the free slots, so that scans are short again after a burst.
            self.slots.clear();
        }
        Some(call)
    }

    /// For when the shards have changed.
    pub fn reshard(&mut self, tokens: &flotilla_types::TokenMap) {
        self.by_shard.clear();
        for (_, (_, call)) in &mut self.slots {
            call.shard = tokens.shard_at(call.partition);
            count(&mut self.by_shard, call);
        }
    }

    /// The calls for which `wanted` holds, oldest first.
    pub fn select(&self, mut wanted: impl FnMut(&Call<T>) -> bool) -> Vec<Tag> {
        let matching = self.slots.iter().filter(|(_, (_, call))| wanted(call));
        let mut tags: Vec<Tag> = matching.map(|(_, (tag, _))| *tag).collect();
        tags.sort_unstable();
        tags
    }
}

fn count<T>(by_shard: &mut Vec<Held>, call: &Call<T>) {
    let at = call.shard.0 as usize;
    by_shard.resize(by_shard.len().max(at + 1), Held::default());
    by_shard[at].calls += 1;
    by_shard[at].bytes += call.encoded.len();
}

impl Tag {
    fn slot(self) -> usize {
        self.0 as usize % (1 << SLOT_BITS)
    }
}
