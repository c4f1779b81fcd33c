//! A feed's call to each node that leads any of its shards.
//!
//! Invariant: each shard is on one call, is sought by the [pipeline](crate::leader), or waits to be added. It leaves a call only with that call's last word of
//! it, so no reply from an earlier leader follows one from a later.

use std::collections::{BTreeMap, VecDeque};
use std::task::{Context, Poll};
use std::time::Duration;

use flotilla_proto::v1::{LedChangesReply, LedChangesRequest};
use flotilla_types::feed::Change;
use flotilla_types::{Error, NodeId, ShardId};
use foldhash::{HashMap, HashSet};
use futures::future::{BoxFuture, FutureExt};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tokio_stream::wrappers::UnboundedReceiverStream;

use super::call::Call;
use super::{ChangeBatch, Feed, HEARTBEAT_TICKS, TICK};
use crate::leader::Reach;
use crate::retry::backoff;

/// The replies that a node may have on their way.
const CREDITS: u32 = 3;
/// A node that forwards passes on no reply that may have waited longer than this for its consumer.
const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// Longer than an election takes.
pub(super) const OUT_OF_REACH_TICKS: u32 = 30;
/// Longer than a node with no leader takes to refuse a shard.
const KEPT_TICKS: u32 = 15;
/// Before a shard is sought again, if it has been lost again and again.
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// The other leaders wait at least this long for one whose reply was thrown away.
const LEAST_OWED_TICKS: u32 = HEARTBEAT_TICKS / 2;

/// With when the search ended.
type Found = (ShardId, Result<Option<NodeId>, Error>, Instant);

pub(super) struct Leaders {
    /// They take turns.
    calls: VecDeque<Led>,
    /// By the node to ask at the next tick.
    to_add: BTreeMap<NodeId, Vec<ShardId>>,
    has_ticked: bool,
    /// They go on while the consumer works.
    searches: JoinSet<Found>,
    /// The tick since which each of those shards has had no leader that answers.
    sought: HashMap<ShardId, u32>,
    /// Asked for now and then while any is sought.
    reach: Option<BoxFuture<'static, Reach>>,
    shards: u32,
    is_forwarding: bool,
    ticks: u32,
    heard_at: u32,
    /// Since when each has not answered.
    failing: HashMap<NodeId, Instant>,
    /// Those that have been lost, until a leader serves them again.
    unserved: HashMap<ShardId, Losses>,
    /// The last tick at which one had been refused for longer than an election takes.
    sought_in_vain_at: Option<u32>,
    has_unreachable_leader: bool,
    /// Those that the pipeline last said were out of its reach.
    out: Vec<NodeId>,
}

/// When a shard was first lost, and the ticks at which it was lost since.
struct Losses {
    first: Instant,
    last: u32,
    /// The first since a node last kept it for a while, as a leader does until its turn comes.
    first_in_a_row: u32,
    /// Since then.
    count: u32,
}

impl Losses {
    fn new(now: u32) -> Losses {
        Losses { first: Instant::now(), last: now, first_in_a_row: now, count: 0 }
    }

    /// Returns whether it has been refused all along for longer than an election takes.
    fn add(&mut self, now: u32) -> bool {
        if now > std::mem::replace(&mut self.last, now) + KEPT_TICKS {
            (self.first_in_a_row, self.count) = (now, 0);
        }
        self.count += 1;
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
    /// For how long. It doubles whenever that was not enough, so that any reply gets through in the end.
    owed_ticks: u32,
    /// Its replies have had every change that its node had made by then.
    drained_at: Option<Instant>,
}

impl Leaders {
    pub fn new(feed: &Feed, is_forwarding: bool) -> Leaders {
        let mut to_add = BTreeMap::<_, Vec<_>>::new();
        feed.shards()
            .for_each(|it| to_add.entry(feed.routes.replicas(it)[0]).or_default().push(it));
        Leaders {
            calls: VecDeque::new(),
            to_add,
            has_ticked: false,
            searches: JoinSet::new(),
            sought: HashMap::default(),
            reach: None,
            shards: feed.shards().count() as u32,
            is_forwarding,
            ticks: 0,
            heard_at: 0,
            failing: HashMap::default(),
            unserved: HashMap::default(),
            sought_in_vain_at: None,
            has_unreachable_leader: false,
            out: Vec::new(),
        }
    }

    pub fn shards_behind(&self) -> u32 {
        self.shards.saturating_sub(self.calls.iter().map(|it| it.shards_live).sum())
    }

    pub fn drained_at(&self) -> Option<Instant> {
        (self.shards_behind() == 0).then(|| self.calls.iter().map(|it| it.drained_at).min()?)?
    }

    pub fn is_any_owed(&self) -> bool {
        self.calls.iter().any(|it| it.owed_since.is_some())
    }

    pub fn is_any_missing(&self) -> bool {
        self.sought_in_vain_at.is_some_and(|it| self.ticks <= it + OUT_OF_REACH_TICKS)
    }

    /// Whether another node had better forward. One that does so already can always reach itself.
    pub fn are_out_of_reach(&self) -> bool {
        self.has_unreachable_leader || (!self.is_forwarding && self.is_long_ago(self.heard_at))
    }

    /// Whether a call to `node` would probably only wait to be given up.
    pub fn has_lost(&self, node: NodeId) -> bool {
        self.failing.contains_key(&node) || self.out.contains(&node)
    }

    /// Those that it has a call to, and has not lost.
    pub fn reached(&self) -> impl Iterator<Item = NodeId> {
        self.calls.iter().map(|it| it.node).filter(|&it| !self.has_lost(it))
    }

    pub fn tick(&mut self, feed: &Feed) {
        (self.ticks, self.has_ticked) = (self.ticks + 1, true);
        if !self.sought.is_empty() && self.ticks.is_multiple_of(HEARTBEAT_TICKS / 2) {
            let client = feed.client.clone();
            self.reach.get_or_insert_with(|| async move { client.reach().await }.boxed());
        }
        for led in self.calls.iter_mut().filter(|it| it.credits > 0) {
            led.call.tick();
            if led.owed_since.take_if(|since| self.ticks - *since > led.owed_ticks).is_some() {
                led.owed_ticks = led.owed_ticks.saturating_mul(2);
            }
        }
    }

    fn add_found(&mut self, feed: &Feed) {
        for (node, shards) in std::mem::take(&mut self.to_add) {
            if self.calls.iter().all(|it| it.node != node) {
                self.calls.push_back(Led::open(feed, node));
            }
            self.calls.iter_mut().filter(|it| it.node == node).for_each(|it| it.add(feed, &shards));
        }
    }

    /// Returns each reply, even an empty one, and why each call has failed. It carries on after either.
    pub fn poll(
        &mut self,
        feed: &mut Feed,
        context: &mut Context,
    ) -> Poll<Result<ChangeBatch, Error>> {
        let now = Instant::now();
        while let Poll::Ready(Some(found)) = self.searches.poll_join_next(context) {
            // Only a runtime that is shutting down cancels one.
            self.on_found(found.or(Err(Error::Interrupted))?, feed)?;
        }
        if std::mem::take(&mut self.has_ticked) {
            self.add_found(feed);
        }
        if let Some(Poll::Ready(reach)) = self.reach.as_mut().map(|it| it.poll_unpin(context)) {
            self.reach = None;
            self.on_reach(&reach, feed);
            self.out = reach.out;
            // Nodes that have no leader to name are heard only by the pipeline.
            if reach.answering > 0 {
                self.heard_at = self.ticks;
                return Poll::Ready(Ok(ChangeBatch {
                    shards_behind: self.shards_behind(),
                    ..Default::default()
                }));
            }
        }
        self.give_credits(now);
        for _ in 0..self.calls.len() {
            let mut led = self.calls.pop_front().expect("each is put back");
            led.is_stale |=
                self.is_forwarding && led.credits > 0 && now > led.polled_at + LONGEST_WAIT;
            let waited_since = std::mem::replace(&mut led.polled_at, now);
            let believed = |it: (_, LedChangesReply)| {
                feed.hear(led.node, it.1.routes_version, it.1.epoch).map(|()| it)
            };
            match led.call.poll(context).map(|it| it.and_then(believed)) {
                Poll::Pending => self.calls.push_back(led),
                Poll::Ready(Ok(reply)) => {
                    led.drained_at = reply.1.drained.then_some(waited_since).or(led.drained_at);
                    let batch = self.on_reply(&mut led, reply, feed);
                    self.calls.push_back(led);
                    self.give_credits(now);
                    return Poll::Ready(Ok(ChangeBatch {
                        shards_behind: self.shards_behind(),
                        ..batch
                    }));
                }
                Poll::Ready(Err(error)) => {
                    let since = *self.failing.entry(led.node).or_insert(now);
                    for &shard in &led.shards {
                        // It answers the pipeline as the leader, and yet none of our calls.
                        self.has_unreachable_leader |=
                            outlasts_an_election(since, now) && self.is_long_unserved(shard, now);
                        self.lose(shard, feed);
                    }
                    return Poll::Ready(Err(feed.weigh(led.node, error)));
                }
            }
        }
        Poll::Pending
    }

    /// With one at a time, a reply can be thrown away, since no later one is on its way.
    fn give_credits(&mut self, now: Instant) {
        let most = if self.is_forwarding { 1 } else { CREDITS };
        let is_any_owed = self.is_any_owed();
        for led in self.calls.iter_mut().filter(|it| it.credits < most) {
            if !is_any_owed || led.owed_since.is_some() {
                led.send(LedChangesRequest { credits: most - led.credits, ..Default::default() });
                (led.credits, led.polled_at) = (most, now);
                led.call.await_reply();
            }
        }
    }

    fn on_reply(
        &mut self,
        led: &mut Led,
        (changes, reply): (Vec<Change>, LedChangesReply),
        feed: &Feed,
    ) -> ChangeBatch {
        let LedChangesReply { shards: moved, ended, shards_live, drained, .. } = reply;
        self.heard_at = self.ticks;
        self.failing.remove(&led.node);
        moved.keys().for_each(|&shard| _ = self.unserved.remove(&ShardId(shard)));
        (led.shards_live, led.credits) = (shards_live, led.credits.saturating_sub(1));
        for shard in ended.into_keys().map(ShardId).filter(|it| led.shards.remove(it)) {
            self.lose(shard, feed);
        }
        if std::mem::take(&mut led.is_stale) && !changes.is_empty() {
            led.add(feed, &Vec::from_iter(moved.into_keys().map(ShardId)));
            (led.shards_live, led.owed_since) = (0, Some(self.ticks));
            return ChangeBatch::default();
        }
        if led.owed_since.take_if(|_| drained || !changes.is_empty()).is_some() {
            led.owed_ticks = (led.owed_ticks / 2).max(LEAST_OWED_TICKS);
        }
        ChangeBatch { changes, moved, shards_behind: 0 }
    }

    fn is_long_ago(&self, tick: u32) -> bool {
        self.ticks > tick + OUT_OF_REACH_TICKS
    }

    fn is_long_unserved(&self, shard: ShardId, at: Instant) -> bool {
        self.unserved.get(&shard).is_some_and(|it| outlasts_an_election(it.first, at))
    }

    fn lose(&mut self, shard: ShardId, feed: &Feed) {
        let now = self.ticks;
        let losses = self.unserved.entry(shard).or_insert(Losses::new(now));
        if losses.add(now) {
            self.sought_in_vain_at = Some(now);
        }
        let pause = backoff(losses.count - 1, TICK, LONGEST_PAUSE);
        self.seek(shard, pause, feed);
    }

    fn seek(&mut self, shard: ShardId, pause: Duration, feed: &Feed) {
        self.sought.entry(shard).or_insert(self.ticks);
        let client = feed.client.clone();
        self.searches.spawn(async move {
            sleep(pause).await;
            (shard, client.find_leader(shard).await, Instant::now())
        });
    }

    /// After an error the search goes on.
    fn on_found(&mut self, (shard, found, at): Found, feed: &Feed) -> Result<(), Error> {
        if let Ok(Some(leader)) = found {
            self.sought.remove(&shard);
            self.to_add.entry(leader).or_default().push(shard);
            return Ok(());
        }
        // Just after a leader has failed, another node may forward to its successor.
        self.has_unreachable_leader |= found.is_ok() && self.is_long_unserved(shard, at);
        self.seek(shard, 2 * TICK, feed);
        found.map(drop)
    }

    fn on_reach(&mut self, Reach { out, answering }: &Reach, feed: &Feed) {
        let long_sought = self.sought.iter().filter(|it| self.is_long_ago(*it.1));
        let long_sought = Vec::from_iter(long_sought.map(|it| *it.0));
        if !long_sought.is_empty() {
            self.sought_in_vain_at = Some(self.ticks);
        }
        // From one side of a cut, a majority on the other looks dead, and nobody names its leader.
        // But no other node would do better, unless this one is on the smaller side.
        let reached = self.calls.iter().filter(|it| !self.failing.contains_key(&it.node)).count();
        let lacks_a_majority = |&shard: &ShardId| {
            let replicas = feed.routes.replicas(shard);
            2 * replicas.iter().filter(|it| out.contains(it)).count() > replicas.len()
        };
        self.has_unreachable_leader |= self.is_forwarding
            && out.len() > reached.max(*answering)
            && long_sought.iter().any(lacks_a_majority);
    }
}

/// By the clock, since a busy consumer sees few ticks.
fn outlasts_an_election(from: Instant, to: Instant) -> bool {
    to > from + TICK * OUT_OF_REACH_TICKS
}

impl Led {
    fn open(feed: &Feed, node: NodeId) -> Led {
        let (requests, queue) = mpsc::unbounded_channel();
        let queue = UnboundedReceiverStream::new(queue);
        Led {
            node,
            call: Call::open(
                &feed.client,
                feed.user.as_ref(),
                node,
                "/flotilla.v1.Feed/LedChanges",
                queue,
            ),
            requests,
            shards: HashSet::default(),
            shards_live: 0,
            credits: 0,
            polled_at: Instant::now(),
            is_stale: false,
            owed_since: None,
            owed_ticks: LEAST_OWED_TICKS,
            drained_at: None,
        }
    }

    fn add(&mut self, feed: &Feed, shards: &[ShardId]) {
        self.shards.extend(shards);
        let add = feed.cursor.with_shards(shards.iter().map(|&it| feed.position(it)).collect());
        self.send(LedChangesRequest {
            add: Some(add),
            awaits_expiry: feed.wanted.awaits_expiry,
            credits: 0,
            group: feed.group.as_ref().map(|it| it.0.clone()),
        });
        self.drained_at = None;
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
