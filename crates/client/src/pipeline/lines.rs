//! Calls that a node has no room for wait their turn, oldest first.
//!
//! A refusal opens a [`Line`] for the calls that are likely to wait for the same thing. The line sends on a
//! little more than the node answers, so an overload is never multiplied. If calls have to wait for long, the
//! youngest are turned away, so the waits of the others stay short.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::hash::BuildHasher;
use std::time::Duration;

use flotilla_proto::Outcome;
use flotilla_types::{Error, Limit, NodeId, ShardId};
use tokio::time::Instant;

use super::{Pipeline, Timer};
use crate::calls::{Call, Place, Tag};
use crate::retry::backoff;

const MIN_PAUSE: Duration = Duration::from_millis(20);
const MAX_PAUSE: Duration = Duration::from_millis(500);
/// More than one, so that a line finds out when the node has more room.
const CALLS_PER_ANSWER: f64 = 1.25;
/// For a call that the node sends elsewhere. The rest probably belong there too.
const CALLS_PER_REDIRECT: f64 = 8.0;
/// A call is late once it has spent one part in this many of its timeout.
const LATE_PARTS: u32 = 8;
/// For how long a refusal, or a late call, says how the node is.
const MEMORY: Duration = Duration::from_secs(1);
/// A client with fewer calls than this turns none away, since it is not what overloads the node.
const FEW_CALLS: usize = 256;

/// The writes, or the reads, that one node leads for one set of replicas.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct LineId {
    node: NodeId,
    replicas: u64,
    is_write: bool,
}

/// The first in line has the highest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    /// It has spent half of its timeout. If such calls went first, all might be answered too late.
    Stale,
    Usual,
    /// A node can often answer it from memory.
    InDoubt,
}

pub struct Line {
    /// Tags are in order of age.
    waiting: BinaryHeap<(Rank, Reverse<Tag>)>,
    /// How many calls may go.
    credit: f64,
    /// Until then new calls must join it too, or they would take the room that older ones wait for.
    holds_new_until: Instant,
    late_until: Instant,
    ends_at: Instant,
}

impl Line {
    fn new(now: Instant) -> Line {
        let waiting = BinaryHeap::new();
        Line { waiting, credit: 0.0, holds_new_until: now, late_until: now, ends_at: now }
    }

    fn note_late(&mut self, now: Instant) {
        (self.late_until, self.ends_at) = (now + MEMORY, now + MEMORY);
    }

    fn holds_new(&self, now: Instant) -> bool {
        now < self.holds_new_until
    }
}

impl<T> Pipeline<T> {
    fn line_id(&self, node: NodeId, shard: ShardId, is_write: bool) -> LineId {
        // The same whatever their order. Two sets that collide only share a line.
        let hash = |node| foldhash::quality::FixedState::default().hash_one(node);
        let replicas = self.routes().replicas(shard).iter().fold(0, |all, node| all ^ hash(node));
        LineId { node, replicas, is_write }
    }

    /// Whether the call is in doubt, and whether it is late.
    fn seniority(&mut self, tag: Tag, now: Instant) -> (bool, bool) {
        let Some(call) = self.calls.get(tag) else { return (false, false) };
        let in_doubt = call.in_doubt || call.is_write && self.doubts.contains(call.id);
        (in_doubt, now >= call.began + self.options.timeout / LATE_PARTS)
    }

    /// Fails a call that would have to wait, if it is young and others in its line are late.
    fn turn_away(&mut self, tag: Tag, id: LineId, limit: Limit, now: Instant) -> bool {
        let is_young = self.seniority(tag, now) == (false, false);
        let is_owed = self.calls.get(tag).is_some_and(|it| !it.is_probe());
        let Some(line) = self.lines.get_mut(&id) else { return false };
        let is_turned_away =
            is_young && is_owed && now < line.late_until && self.calls.len() > FEW_CALLS;
        if is_turned_away {
            line.note_late(now);
            self.finish(tag, Err(Error::Overloaded(limit)));
        }
        is_turned_away
    }

    /// Sends a new call on its way, unless it has to wait behind older ones.
    #[inline]
    pub(super) fn start(&mut self, tag: Tag, shard: ShardId, is_write: bool, now: Instant) {
        if !self.lines.is_empty() {
            let leader = self.nodes.leader(shard, now);
            let id = self.line_id(leader, shard, is_write);
            if let Some(line) = self.lines.get(&id).filter(|it| it.holds_new(now)) {
                if line.credit >= 1.0 || !self.turn_away(tag, id, Limit::Client, now) {
                    self.join(tag, id, Limit::Client, now);
                }
                return;
            }
        }
        self.route(tag, shard, now);
    }

    /// The call pauses before it joins its line, so that one which is always refused holds up no others.
    pub(super) fn on_refusal(&mut self, tag: Tag, node: NodeId, limit: Limit, now: Instant) {
        let (_, is_late) = self.seniority(tag, now);
        let Some(call) = self.calls.get(tag) else { return };
        call.place = Place::Refused(limit);
        let (shard, is_write, failures) = (call.shard, call.is_write, call.failures);
        let id = self.line_id(node, shard, is_write);
        let line = self.lines.entry(id).or_insert_with(|| Line::new(now));
        (line.credit, line.ends_at) = (0.0, now + MEMORY);
        // Any other limit leaves room for some of the line's calls, and only the node can tell which.
        if matches!(limit, Limit::Requests | Limit::Copyset) {
            line.holds_new_until = now + MEMORY;
        }
        if is_late {
            line.note_late(now);
        }
        if !self.turn_away(tag, id, limit, now) {
            let pause = backoff(failures, MIN_PAUSE, MAX_PAUSE);
            self.timers.push(Reverse((now + pause, Timer::Retry(tag))));
        }
    }

    pub(super) fn end_pause(&mut self, tag: Tag, now: Instant) {
        let Some(call) = self.calls.get(tag) else { return };
        let (Place::Refused(limit), shard, is_write) = (call.place, call.shard, call.is_write)
        else {
            return;
        };
        let leader = self.nodes.leader(shard, now);
        self.join(tag, self.line_id(leader, shard, is_write), limit, now);
    }

    fn join(&mut self, tag: Tag, id: LineId, limit: Limit, now: Instant) {
        let (in_doubt, _) = self.seniority(tag, now);
        let Some(call) = self.calls.get(tag) else { return };
        let Some(line) = self.lines.get_mut(&id) else {
            let shard = call.shard;
            return self.route(tag, shard, now);
        };
        call.place = Place::Refused(limit);
        line.waiting.push((if in_doubt { Rank::InDoubt } else { Rank::Usual }, Reverse(tag)));
        self.advance(id, 0.0, now);
    }

    /// Call before the replies are acted on. Any but a refusal shows that the node has room.
    pub(super) fn credit_lines(&mut self, node: NodeId, replies: &[Outcome], now: Instant) {
        if self.lines.is_empty() {
            return;
        }
        for (tag, result) in replies {
            let credit = match result {
                Err(Error::Overloaded(_)) => continue,
                Err(error) if error.is_retryable() => CALLS_PER_REDIRECT,
                _ => CALLS_PER_ANSWER,
            };
            if let Some(call) = self.calls.get(Tag(*tag)) {
                let (shard, is_write) = (call.shard, call.is_write);
                self.advance(self.line_id(node, shard, is_write), credit, now);
            }
        }
    }

    /// Each tick lets one call go, so that a line with none in flight goes on. A lost node's lines let all go.
    pub(super) fn tend_lines(&mut self, now: Instant) {
        for id in Vec::from_iter(self.lines.keys().copied()) {
            let is_there = self.nodes.link(id.node).is_some_and(|link| !link.is_lost());
            self.advance(id, if is_there { 1.0 } else { f64::INFINITY }, now);
            let line = &self.lines[&id];
            if line.waiting.is_empty() && (line.ends_at <= now || !is_there) {
                self.lines.remove(&id);
            }
        }
    }

    /// Lets go of the calls whose shards have been found to have another leader, or none.
    pub(super) fn sweep_lines(&mut self, now: Instant) {
        let mut moved = Vec::new();
        for (id, line) in &mut self.lines {
            line.waiting.retain(|&(_, Reverse(tag))| {
                let Some(&mut Call { shard, .. }) = self.calls.get(tag) else { return false };
                let stays =
                    self.nodes.leader(shard, now) == id.node && !self.searches.contains_key(&shard);
                moved.extend((!stays).then_some((tag, shard)));
                stays
            });
        }
        moved.sort_unstable();
        moved.into_iter().for_each(|(tag, shard)| self.route(tag, shard, now));
    }

    /// Adds to a line's credit, and spends that on its first calls.
    fn advance(&mut self, id: LineId, credit: f64, now: Instant) {
        let Some(line) = self.lines.get_mut(&id) else { return };
        line.credit += credit;
        while let Some(line) = self.lines.get_mut(&id)
            && let Some(&(rank, Reverse(tag))) = line.waiting.peek()
        {
            let Some(call) = self.calls.get(tag) else {
                line.waiting.pop();
                continue;
            };
            if line.credit < 1.0 {
                if line.holds_new(now) {
                    line.holds_new_until = now + MEMORY;
                }
                if now >= call.began + self.options.timeout / LATE_PARTS {
                    line.note_late(now);
                }
                return;
            }
            line.waiting.pop();
            if rank != Rank::Stale && now >= call.began + self.options.timeout / 2 {
                line.waiting.push((Rank::Stale, Reverse(tag)));
                continue;
            }
            line.credit -= 1.0;
            let shard = call.shard;
            self.route(tag, shard, now);
        }
    }
}
