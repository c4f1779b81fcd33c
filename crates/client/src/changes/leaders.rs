//! A feed's call to each node that leads any of its shards.
//!
//! Invariant: each shard is on one call, or is lost. It leaves a call only with that call's last word of
//! it, so no reply from an earlier leader follows one from a later.

use std::collections::{BTreeMap, VecDeque};
use std::task::{Context, Poll};
use std::time::Duration;

use flotilla_proto::v1::{LedChangesReply, LedChangesRequest};
use flotilla_types::feed::Change;
use flotilla_types::{Error, NodeId, ShardId};
use foldhash::{HashMap, HashSet};
use rand::seq::IteratorRandom;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_stream::wrappers::UnboundedReceiverStream;

use super::call::Call;
use super::{ChangeBatch, Feed, HEARTBEAT_TICKS};

/// The replies that a node may have on their way.
const CREDITS: u32 = 3;
/// A node that forwards passes on no reply that may have waited longer than this for its consumer.
const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// Longer than an election takes.
const OUT_OF_REACH_TICKS: u32 = 30;
/// Longer than a node with no leader takes to refuse a shard.
const KEPT_TICKS: u32 = 15;

pub(super) struct Leaders {
    /// They take turns.
    calls: VecDeque<Led>,
    /// By the node to ask at the next tick.
    lost: BTreeMap<NodeId, Vec<ShardId>>,
    shards: u32,
    is_forwarding: bool,
    ticks: u32,
    heard_at: u32,
    /// The tick since which each has not answered.
    failing: HashMap<NodeId, u32>,
    /// Those that have been lost, until a leader serves them again.
    unserved: HashMap<ShardId, Losses>,
    /// The last tick at which one had been refused for longer than an election takes.
    sought_in_vain_at: Option<u32>,
    has_unreachable_leader: bool,
}

/// The ticks at which a shard was lost.
struct Losses {
    first: u32,
    last: u32,
    /// The first since a node last kept it for a while, as a leader does until its turn comes.
    first_in_a_row: u32,
}

impl Losses {
    fn new(now: u32) -> Losses {
        Losses { first: now, last: now, first_in_a_row: now }
    }

    /// Returns whether it has been refused all along for longer than an election takes.
    fn add(&mut self, now: u32) -> bool {
        if now > std::mem::replace(&mut self.last, now) + KEPT_TICKS {
            self.first_in_a_row = now;
        }
        now > self.first_in_a_row + OUT_OF_REACH_TICKS
    }
}

struct Led {
    node: NodeId,
    call: Call,
    requests: mpsc::UnboundedSender<LedChangesRequest>,
    shards: HashSet<ShardId>,
    shards_live: u32,
    credits: u32,
    polled_at: Instant,
    /// Its next reply may have waited too long.
    is_stale: bool,
    /// The tick at which a reply of its was thrown away. It is served before any other is again, or a slow
    /// consumer would hear only from the nearest node.
    owed_since: Option<u32>,
}

impl Leaders {
    pub fn new(feed: &Feed, is_forwarding: bool) -> Leaders {
        let mut lost = BTreeMap::<_, Vec<_>>::new();
        feed.shards().for_each(|it| lost.entry(feed.routes.replicas(it)[0]).or_default().push(it));
        Leaders {
            calls: VecDeque::new(),
            lost,
            shards: feed.shards().count() as u32,
            is_forwarding,
            ticks: 0,
            heard_at: 0,
            failing: HashMap::default(),
            unserved: HashMap::default(),
            sought_in_vain_at: None,
            has_unreachable_leader: false,
        }
    }

    pub fn shards_behind(&self) -> u32 {
        self.shards.saturating_sub(self.calls.iter().map(|it| it.shards_live).sum())
    }

    pub fn is_any_missing(&self) -> bool {
        self.sought_in_vain_at.is_some_and(|it| self.ticks <= it + OUT_OF_REACH_TICKS)
    }

    /// Whether another node had better forward. One that does so already can always reach itself.
    pub fn are_out_of_reach(&self) -> bool {
        self.has_unreachable_leader
            || (!self.is_forwarding && self.ticks > self.heard_at + OUT_OF_REACH_TICKS)
    }

    pub fn tick(&mut self, feed: &mut Feed) {
        self.ticks += 1;
        if !self.lost.is_empty() && self.ticks.is_multiple_of(HEARTBEAT_TICKS) {
            self.refresh_routes(feed);
        }
        for (node, shards) in std::mem::take(&mut self.lost) {
            if self.calls.iter().all(|it| it.node != node) {
                self.calls.push_back(Led::open(feed, node));
            }
            self.calls.iter_mut().filter(|it| it.node == node).for_each(|it| it.add(feed, &shards));
        }
        for led in self.calls.iter_mut().filter(|it| it.credits > 0) {
            led.call.tick();
            led.owed_since.take_if(|since| self.ticks > *since + HEARTBEAT_TICKS / 2);
        }
    }

    /// Returns each reply, even an empty one, and why each call has failed. It carries on after either.
    pub fn poll(
        &mut self,
        feed: &mut Feed,
        context: &mut Context,
    ) -> Poll<Result<ChangeBatch, Error>> {
        let now = Instant::now();
        self.give_credits(now);
        for _ in 0..self.calls.len() {
            let mut led = self.calls.pop_front().expect("each is put back");
            led.is_stale |=
                self.is_forwarding && led.credits > 0 && now > led.polled_at + LONGEST_WAIT;
            led.polled_at = now;
            let believed = |it: (_, LedChangesReply)| {
                feed.hear(led.node, it.1.routes_version, it.1.epoch).map(|()| it)
            };
            match led.call.poll(context).map(|it| it.and_then(believed)) {
                Poll::Pending => self.calls.push_back(led),
                Poll::Ready(Ok(reply)) => {
                    let batch = self.on_reply(&mut led, reply, feed);
                    self.calls.push_back(led);
                    self.give_credits(now);
                    return Poll::Ready(Ok(ChangeBatch {
                        shards_behind: self.shards_behind(),
                        ..batch
                    }));
                }
                Poll::Ready(Err(error)) => {
                    self.failing.entry(led.node).or_insert(self.ticks);
                    led.shards.iter().for_each(|&shard| self.lose(shard, led.node, None, feed));
                    self.refresh_routes(feed);
                    return Poll::Ready(Err(error));
                }
            }
        }
        Poll::Pending
    }

    /// With one at a time, a reply can be thrown away, since no later one is on its way.
    fn give_credits(&mut self, now: Instant) {
        let most = if self.is_forwarding { 1 } else { CREDITS };
        let is_any_owed = self.calls.iter().any(|it| it.owed_since.is_some());
        for led in self.calls.iter_mut().filter(|it| it.credits < most) {
            if !is_any_owed || led.owed_since.is_some() {
                led.send(LedChangesRequest { credits: most - led.credits, ..Default::default() });
                (led.credits, led.polled_at) = (most, now);
            }
        }
    }

    fn on_reply(
        &mut self,
        led: &mut Led,
        (changes, reply): (Vec<Change>, LedChangesReply),
        feed: &Feed,
    ) -> ChangeBatch {
        let LedChangesReply { shards: moved, ended, shards_live, .. } = reply;
        self.heard_at = self.ticks;
        self.failing.remove(&led.node);
        moved.keys().for_each(|&shard| _ = self.unserved.remove(&ShardId(shard)));
        (led.shards_live, led.credits) = (shards_live, led.credits.saturating_sub(1));
        for (shard, error) in ended.into_iter().filter(|it| led.shards.remove(&ShardId(it.0))) {
            let hint = if let Error::NotLeader { leader } = error.into() { leader } else { None };
            self.lose(ShardId(shard), led.node, hint, feed);
        }
        if std::mem::take(&mut led.is_stale) && !changes.is_empty() {
            led.add(feed, &Vec::from_iter(moved.into_keys().map(ShardId)));
            (led.shards_live, led.owed_since) = (0, Some(self.ticks));
            return ChangeBatch::default();
        }
        led.owed_since.take_if(|_| !changes.is_empty());
        ChangeBatch { changes, moved, shards_behind: 0 }
    }

    /// It goes to the leader that `node` named, or else to the replica after `node`.
    fn lose(&mut self, shard: ShardId, node: NodeId, hint: Option<NodeId>, feed: &Feed) {
        let (replicas, now) = (feed.routes.replicas(shard), self.ticks);
        let is_long_ago = |since: &u32| now > since + OUT_OF_REACH_TICKS;
        let losses = self.unserved.entry(shard).or_insert(Losses::new(now));
        if losses.add(now) {
            self.sought_in_vain_at = Some(now);
        }
        if is_long_ago(&losses.first) {
            let is_out = |node: &&NodeId| self.failing.get(node).is_some_and(is_long_ago);
            // From one side of a cut, a majority on the other looks dead, and nobody names its leader.
            // But no other node would do better, unless this one is on the smaller side.
            let reached = self.calls.iter().filter(|it| !self.failing.contains_key(&it.node));
            let may_be_cut_off = self.is_forwarding
                && 2 * replicas.iter().filter(is_out).count() > replicas.len()
                && self.failing.keys().filter(is_out).count() > reached.count();
            self.has_unreachable_leader |= may_be_cut_off || hint.iter().any(|it| is_out(&it));
        }
        let after = replicas.iter().position(|&it| it == node).map_or(0, |at| at + 1);
        let hint = hint.filter(|&it| feed.routes.is_advertised(it));
        self.lost.entry(hint.unwrap_or(replicas[after % replicas.len()])).or_default().push(shard);
    }

    fn refresh_routes(&self, feed: &mut Feed) {
        let nodes = feed.routes.nodes().map(|it| it.0).chain(feed.routes.seeds());
        let node = nodes.filter(|it| !self.failing.contains_key(it)).choose(&mut rand::rng());
        node.into_iter().for_each(|it| feed.refresh_routes(it));
    }
}

impl Led {
    fn open(feed: &Feed, node: NodeId) -> Led {
        let (requests, queue) = mpsc::unbounded_channel();
        let queue = UnboundedReceiverStream::new(queue);
        Led {
            node,
            call: Call::open(feed, node, "/flotilla.v1.Feed/LedChanges", queue),
            requests,
            shards: HashSet::default(),
            shards_live: 0,
            credits: 0,
            polled_at: Instant::now(),
            is_stale: false,
            owed_since: None,
        }
    }

    fn add(&mut self, feed: &Feed, shards: &[ShardId]) {
        self.shards.extend(shards);
        let add = feed.cursor.with_shards(shards.iter().map(|&it| feed.position(it)).collect());
        self.send(LedChangesRequest {
            add: Some(add),
            awaits_expiry: feed.wanted.awaits_expiry,
            credits: 0,
        });
    }

    /// If the call has ended, its replies say why.
    fn send(&self, request: LedChangesRequest) {
        _ = self.requests.send(request);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_that_waits_its_turn_between_restarts_is_not_missing_but_one_that_is_always_refused_is()
     {
        let is_ever_missing = |ticks_between_losses| {
            let mut losses = Losses::new(0);
            (0..600).step_by(ticks_between_losses).any(|now| losses.add(now))
        };
        assert_eq!([25, 7].map(is_ever_missing), [false, true]);
    }
}
