//! Large appends that wait for room on one link, and go in pieces so that other shards' traffic passes them.
//!
//! A large append goes whole, like any other, if the link's [`Allowance`] covers it. Otherwise it waits here
//! as an ordinary message, which Raft may lose, delay or reorder. The follower's replica sees nothing of
//! it until it is whole. Four rules only save time:
//!
//! - A shard's later appends and pings wait behind it. Otherwise their answers would have it sent again.
//! - Shards take turns, each with one large append and the small ones that follow it.
//! - An append that is sent again takes the place of the last one, if that is the same and has yet to begin.
//! - What waits is withdrawn when its sender has ceased to lead.

mod allowance;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use flotilla_types::codec::Decoder;
use flotilla_types::{Awake, NodeId, ShardId};

use self::allowance::{Allowance, QUEUE_TIME};
use crate::format::message::{Body, Message};
use crate::format::multi_append::Append;
use crate::format::parts::Parts;
use crate::format::piece::{MAX_JOINED_BYTES, Piece};
use crate::raft_types::entries::EntryId;
use crate::raft_types::numbers::Term;
use crate::{Config, Map, WorkerCount};

/// More than a message adds to its entries.
const MESSAGE_OVERHEAD_BYTES: usize = 128;

pub struct Pieces {
    /// Invariant: each is in `order` once, and none is empty.
    by_shard: Map<ShardId, VecDeque<Waiting>>,
    order: VecDeque<ShardId>,
    held_bytes: usize,
    /// Of the first shard's first message, and how much of that has gone.
    number: u64,
    offset: usize,
    /// Of the small messages that have followed on in that shard's turn.
    small_bytes: usize,
    allowance: Allowance,
    has_dropped: bool,
    workers: WorkerCount,
    large_bytes: usize,
    limit_bytes: usize,
}

struct Waiting {
    message: Bytes,
    term: Term,
    /// Of an append: its follower's serial, and the entry before its first.
    start: Option<(u32, EntryId)>,
    since: Awake,
}

impl Waiting {
    fn held_bytes(&self) -> usize {
        self.message.len() + size_of::<Waiting>()
    }
}

impl Pieces {
    pub fn new(config: &Config) -> Pieces {
        Pieces {
            by_shard: Map::default(),
            order: VecDeque::new(),
            held_bytes: 0,
            number: 0,
            offset: 0,
            small_bytes: 0,
            allowance: Allowance::new(config),
            has_dropped: false,
            workers: config.workers,
            large_bytes: config.large_append_bytes,
            limit_bytes: config.link_queue_bytes,
        }
    }

    /// Whether a section that has so much in large appends may go as it is. If so, it must.
    #[inline]
    pub fn let_pass(&mut self, large_bytes: usize) -> bool {
        let may_pass = self.order.is_empty() && large_bytes <= self.allowance.room();
        self.allowance.spend(if may_pass { large_bytes } else { 0 });
        may_pass
    }

    /// Returns whether `append`, which lies in `list`, must wait. If so, it has been copied.
    pub fn take_append(&mut self, append: Append, list: &Bytes, awake: Awake) -> bool {
        let (shard, term) = (append.address.shard, append.address.term);
        self.withdraw_before(shard, term);
        let bytes = append.entries.byte_len() + MESSAGE_OVERHEAD_BYTES;
        let must_wait = self.must_wait(shard, bytes);
        if must_wait {
            let start = Some((append.address.follower_serial, append.previous));
            self.push(shard, term, start, awake, || {
                let mut message = Vec::with_capacity(bytes);
                append.to_message(NodeId(0), NodeId(0), list).encode(shard, None, &mut message);
                message
            });
        }
        must_wait
    }

    /// Removes those of a worker's `messages` that must wait.
    #[inline]
    pub fn take_messages(&mut self, messages: &mut Vec<u8>, awake: Awake) {
        let large_bytes = match messages.len() < self.large_bytes {
            true => 0,
            false => split(messages).map(<[u8]>::len).filter(|&it| it >= self.large_bytes).sum(),
        };
        if self.let_pass(large_bytes) {
            return;
        }
        let all = Bytes::from(std::mem::take(messages));
        for bytes in split(&all) {
            let decoded = Message::decode(&mut Decoder(bytes), &all, NodeId(0), NodeId(0));
            let Ok((shard, Message { to, term, body, .. })) = decoded else {
                // Bad memory has altered an entry, which is for the follower to refuse.
                messages.extend_from_slice(bytes);
                continue;
            };
            // To serial 0 it only asks whether the sender has been removed, as a leader may.
            let has_ceased = body == Body::NotLeading && to.serial != 0;
            self.withdraw_before(shard, if has_ceased { term.next() } else { term });
            if matches!(body, Body::Append { .. } | Body::Ping { .. })
                && self.must_wait(shard, bytes.len())
            {
                let start = match body {
                    Body::Append { previous, .. } => Some((to.serial, previous)),
                    _ => None,
                };
                self.push(shard, term, start, awake, || bytes.to_vec());
            } else {
                messages.extend_from_slice(bytes);
            }
        }
    }

    fn must_wait(&mut self, shard: ShardId, bytes: usize) -> bool {
        bytes <= MAX_JOINED_BYTES
            && (self.by_shard.contains_key(&shard)
                || bytes >= self.large_bytes && !self.let_pass(bytes))
    }

    /// Beyond the limit a message is dropped, and the link must resync.
    fn push(
        &mut self,
        shard: ShardId,
        term: Term,
        start: Option<(u32, EntryId)>,
        since: Awake,
        encode: impl FnOnce() -> Vec<u8>,
    ) {
        if self.held_bytes >= self.limit_bytes {
            return self.has_dropped = true;
        }
        let (waiting, queue) = (
            Waiting { message: encode().into(), term, start, since },
            self.by_shard.entry(shard).or_default(),
        );
        if queue.is_empty() {
            self.order.push_back(shard);
        }
        self.held_bytes += waiting.held_bytes();
        // A leader that probes sends its append again for each answer to the pings that waited here.
        let last = queue.iter_mut().skip(1).rfind(|it| it.start.is_some());
        match last.filter(|it| {
            (it.term, it.start) == (term, start) && it.message.len() <= waiting.message.len()
        }) {
            Some(same) => {
                self.held_bytes -= same.held_bytes();
                same.message = waiting.message;
            }
            None => queue.push_back(waiting),
        }
    }

    fn withdraw_before(&mut self, shard: ShardId, term: Term) {
        if self.by_shard.get(&shard).is_some_and(|queue| queue[0].term < term) {
            if self.order[0] == shard {
                (self.number, self.offset) = (self.number + 1, 0);
            }
            self.order.retain(|&it| it != shard);
            let withdrawn = self.by_shard.remove(&shard).into_iter().flatten();
            self.held_bytes -= withdrawn.map(|it| it.held_bytes()).sum::<usize>();
        }
    }

    /// Whether a frame should go for the sake of a piece.
    pub fn is_ready(&self) -> bool {
        !self.order.is_empty() && self.allowance.is_worth_a_frame()
    }

    /// Adds what there is room for. Call for every frame, after its lists and messages.
    #[inline]
    pub fn fill(&mut self, frame: &mut Parts, awake: Awake) {
        let waited = self.longest_wait(awake);
        while let Some(&shard) = self.order.front() {
            let queue = self.by_shard.get_mut(&shard).expect("it is in the order");
            let (message, worker) = (&queue[0].message, self.workers.owner(shard) as u8);
            let (number, length, offset) = (self.number, message.len(), self.offset);
            self.offset = length.min(offset + self.allowance.room());
            self.allowance.spend(self.offset - offset);
            let bytes = message.slice(offset..self.offset);
            Piece { number, worker, waited, length, offset, bytes }.put_section(frame);
            if self.offset < length {
                return;
            }
            (self.number, self.offset) = (number + 1, 0);
            self.held_bytes -= queue.pop_front().expect("it has just gone").held_bytes();
            match queue.front() {
                Some(next)
                    if next.message.len() < self.large_bytes
                        && self.small_bytes < self.large_bytes =>
                {
                    self.small_bytes += next.message.len();
                    continue;
                }
                Some(_) => self.order.rotate_left(1),
                None => {
                    self.order.pop_front();
                    self.by_shard.remove(&shard);
                }
            }
            self.small_bytes = 0;
        }
    }

    pub fn longest_wait(&self, awake: Awake) -> Duration {
        self.order
            .iter()
            .map(|shard| awake - self.by_shard[shard][0].since)
            .max()
            .unwrap_or_default()
    }

    /// Whether the frame that now leaves has any part of a large append.
    pub fn take_watched(&mut self) -> bool {
        self.allowance.take_spent()
    }

    pub fn take_dropped(&mut self) -> bool {
        std::mem::take(&mut self.has_dropped)
    }

    pub fn on_unsent(&mut self, bytes: usize, awake: Awake) {
        self.allowance.on_unsent(bytes, !self.order.is_empty(), awake);
    }

    /// No event says that a socket has drained. So while anything waits, the driver must look this often.
    pub fn look_again_after(&self) -> Option<Duration> {
        (!self.order.is_empty()).then_some(QUEUE_TIME / 4)
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }
}

/// Each with the length that it begins with.
fn split(mut messages: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let mut input = Decoder(messages);
        input.blob().ok()?;
        messages.split_off(..messages.len() - input.0.len())
    })
}
