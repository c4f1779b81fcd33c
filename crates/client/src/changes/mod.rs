//! The change feed, from every leader at once or else through one node.
//!
//! No task reads its replies, and it has connections of its own. So one that is not read takes nothing but what is on its
//! way, and one that is holds up no call.

mod call;
pub mod groups;
mod leaders;

use std::collections::HashMap;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use flotilla_proto::metadata::OnBehalf;
use flotilla_proto::v1::{ChangesReply, ChangesRequest, FeedCursor, GroupFeed};
use flotilla_types::feed::Change;
use flotilla_types::{Error, NodeId, ShardId, Slice};
use tokio::time::{Instant, Interval, MissedTickBehavior, interval};
use tokio_util::task::AbortOnDropHandle;

use self::call::Call;
use self::leaders::Leaders;
use crate::{Client, Routes};

/// These pass only while the consumer waits, so that its own pauses use up no timeout.
const TICK: Duration = Duration::from_millis(100);
const HEARTBEAT_TICKS: u32 = 10;
const NO_LEADER: Error = Error::NotLeader { leader: None };

#[derive(Clone, Debug)]
pub struct FeedOptions {
    /// With none, the feed begins with all that exists.
    pub cursor: Option<FeedCursor>,
    /// Only the partitions whose names begin with it.
    pub prefix: Bytes,
    /// This consumer's share of the shards.
    pub slice: Slice,
    /// A shard counts as behind until what had expired has been announced too. That reads the whole of each
    /// shard that has TTLs or maximum ages, so it is for consumers that run only now and then.
    pub awaits_expiry: bool,
}

impl Default for FeedOptions {
    fn default() -> FeedOptions {
        FeedOptions {
            cursor: None,
            prefix: Bytes::new(),
            slice: Slice::WHOLE,
            awaits_expiry: false,
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct ChangeBatch {
    pub changes: Vec<Change>,
    /// The cursor's shards that have moved, for a consumer that stores each by itself.
    pub moved: HashMap<u32, Bytes>,
    /// At 0, the feed has given every change that was acknowledged before it was opened.
    pub shards_behind: u32,
}

/// All that a cluster holds, and then each change. `docs/using/changes.md` says what it promises.
pub struct Changes {
    feed: Feed,
    source: Source,
    may_relay: bool,
    relays: usize,
    ticks: Interval,
    /// Since the last batch, and since any node was last heard.
    idle_ticks: u32,
    unheard_ticks: u32,
    last_error: Error,
    shards_behind: u32,
    /// Until so many more ticks, a source's word that a shard has no leader stands, though that source has ended.
    missing_ticks: u32,
}

/// What outlasts a source.
struct Feed {
    client: Client,
    /// Those that were known at the last tick.
    routes: Arc<Routes>,
    refresh: Refresh,
    wanted: FeedOptions,
    cursor: FeedCursor,
    /// Stands for each shard that the cursor lacks.
    unknown: Bytes,
    refusal: Result<(), Error>,
    /// When a node first refused the client's name, since the feed last caught up or reported that.
    name_refused_at: Option<Instant>,
    /// On a node that forwards: whom the leaders are to charge.
    user: Option<OnBehalf>,
    /// On a node that serves a group's member, with that member's shards.
    group: Option<(GroupFeed, Vec<ShardId>)>,
}

enum Source {
    Leaders(Box<Leaders>),
    Relay(Call),
}

impl Changes {
    pub(crate) fn new(client: Client, mut wanted: FeedOptions) -> Changes {
        let routes = client.routes();
        let mut cursor = wanted.cursor.take().unwrap_or_default();
        let refusal = cursor.check(routes.cluster(), &wanted.prefix);
        let unknown = Bytes::from_static(if cursor.is_none() { &[] } else { &[0] });
        if refusal.is_ok() {
            cursor.shards.retain(|&shard, _| {
                shard < routes.shard_count() && wanted.slice.has(shard as usize)
            });
            (cursor.cluster_id, cursor.prefix) = (routes.cluster().0, wanted.prefix.clone());
        }
        let feed = Feed {
            client,
            routes,
            refresh: None,
            wanted,
            cursor,
            unknown,
            refusal,
            name_refused_at: None,
            user: None,
            group: None,
        };
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Changes {
            source: Source::Leaders(Leaders::new(&feed, false).into()),
            feed,
            may_relay: true,
            relays: 0,
            ticks,
            idle_ticks: 0,
            unheard_ticks: 0,
            last_error: NO_LEADER,
            shards_behind: u32::MAX,
            missing_ticks: 0,
        }
    }

    /// For a node that forwards. It asks only leaders, and passes on nothing that has waited here for long.
    /// It fails if a leader may be out of its reach, so that the consumer tries another node.
    #[doc(hidden)]
    pub fn for_forwarding(mut self, user: OnBehalf) -> Changes {
        self.feed.user = Some(user);
        Changes {
            source: Source::Leaders(Leaders::new(&self.feed, true).into()),
            may_relay: false,
            ..self
        }
    }

    /// For a node that serves a group's member. Call [`Changes::for_forwarding`] next.
    #[doc(hidden)]
    pub fn for_group(mut self, view: GroupFeed, is_own: impl Fn(ShardId) -> bool) -> Changes {
        self.feed.group = Some((view, self.feed.shards().filter(|&it| is_own(it)).collect()));
        self
    }

    /// The batches so far have had every change from before about then. It cannot tell while a node forwards for it.
    #[doc(hidden)]
    pub fn drained_at(&self) -> Option<Instant> {
        let Source::Leaders(leaders) = &self.source else { return None };
        leaders.drained_at()
    }

    /// Whether it awaits a reply in place of one that was thrown away.
    #[doc(hidden)]
    pub fn is_reading_again(&self) -> bool {
        matches!(&self.source, Source::Leaders(leaders) if leaders.is_any_owed())
    }

    /// Covers every batch that has been returned.
    pub fn cursor(&self) -> &FeedCursor {
        &self.feed.cursor
    }

    /// Whether it has been looking for a shard's leader for longer than an election takes.
    #[doc(hidden)]
    pub fn lacks_a_leader(&self) -> bool {
        self.missing_ticks > 0
    }

    /// A batch, if only an empty one, comes about every second. It fails if the feed is refused, or no node
    /// has answered for the client's timeout. Call it again to carry on. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Result<ChangeBatch, Error> {
        std::future::poll_fn(|context| self.poll_next(context)).await
    }

    pub fn poll_next(&mut self, context: &mut Context) -> Poll<Result<ChangeBatch, Error>> {
        self.feed.refusal.clone()?;
        loop {
            if self.ticks.poll_tick(context).is_ready() {
                self.tick()?;
                continue;
            }
            let polled = match self.poll_source(context) {
                Poll::Pending if self.idle_ticks >= HEARTBEAT_TICKS => {
                    Poll::Ready(Ok(self.heartbeat()))
                }
                polled => polled,
            };
            match ready!(polled) {
                Ok(batch) if self.is_news(&batch) => return Poll::Ready(Ok(self.pass(batch))),
                Ok(_) => {}
                Err(error) if error.is_retryable() => self.last_error = error,
                Err(error) => return Poll::Ready(Err(error)),
            }
        }
    }

    fn poll_source(&mut self, context: &mut Context) -> Poll<Result<ChangeBatch, Error>> {
        let batch = match &mut self.source {
            Source::Leaders(leaders) => ready!(leaders.poll(&mut self.feed, context))?,
            Source::Relay(call) => {
                match ready!(call.poll(context)).and_then(|it: (_, ChangesReply)| {
                    self.feed.hear(call.node, it.1.routes_version, it.1.epoch).map(|()| it)
                }) {
                    Ok((changes, ChangesReply { cursor, shards_behind, lacks_a_leader, .. })) => {
                        if lacks_a_leader {
                            self.missing_ticks = HEARTBEAT_TICKS * 2;
                        }
                        let moved = cursor.unwrap_or_default().shards;
                        ChangeBatch { changes, moved, shards_behind }
                    }
                    Err(error) => {
                        let error = self.feed.weigh(call.node, error);
                        self.source = Source::Leaders(Leaders::new(&self.feed, false).into());
                        return Poll::Ready(Err(error));
                    }
                }
            }
        };
        self.unheard_ticks = 0;
        Poll::Ready(Ok(batch))
    }

    fn heartbeat(&self) -> ChangeBatch {
        let shards_behind = match &self.source {
            Source::Leaders(leaders) => leaders.shards_behind(),
            Source::Relay(_) => self.shards_behind,
        };
        ChangeBatch { shards_behind, ..ChangeBatch::default() }
    }

    fn is_news(&self, batch: &ChangeBatch) -> bool {
        !batch.moved.is_empty()
            || (batch.shards_behind == 0 && self.shards_behind > 0)
            || self.idle_ticks >= HEARTBEAT_TICKS
    }

    fn pass(&mut self, batch: ChangeBatch) -> ChangeBatch {
        // Each would otherwise keep the whole message that it came in.
        let copies =
            batch.moved.iter().map(|(&shard, bytes)| (shard, Bytes::copy_from_slice(bytes)));
        self.feed.cursor.shards.extend(copies);
        self.feed.name_refused_at.take_if(|_| batch.shards_behind == 0);
        (self.idle_ticks, self.shards_behind) = (0, batch.shards_behind);
        batch
    }

    fn tick(&mut self) -> Result<(), Error> {
        self.idle_ticks += 1;
        self.feed.routes = self.feed.client.routes();
        // There may be more slices than shards.
        if self.feed.shards().next().is_none() {
            return Ok(());
        }
        self.unheard_ticks += 1;
        self.missing_ticks = match &self.source {
            Source::Leaders(leaders) if leaders.is_any_missing() => 1,
            _ => self.missing_ticks.saturating_sub(1),
        };
        match &mut self.source {
            Source::Leaders(leaders) if self.may_relay && leaders.are_out_of_reach() => {
                let routes = &self.feed.routes;
                let mut seeds = Vec::from_iter(routes.seeds());
                seeds.extend(routes.nodes().map(|it| it.0).take(usize::from(seeds.is_empty())));
                let relays = relays_among(seeds, leaders.reached(), |it| leaders.has_lost(it));
                self.relay(relays[self.relays % relays.len()])
            }
            Source::Leaders(leaders) if leaders.are_out_of_reach() => {
                let is_full = matches!(self.last_error, Error::Overloaded(_));
                return Err(if is_full { self.last_error.clone() } else { Error::NoQuorum });
            }
            Source::Leaders(leaders) => leaders.tick(&self.feed),
            Source::Relay(call) => call.tick(),
        }
        // However short the timeout, a node gets its chance to forward.
        let until_relayed = TICK * (leaders::OUT_OF_REACH_TICKS + HEARTBEAT_TICKS);
        let least = if self.may_relay { until_relayed } else { call::SILENCE };
        if TICK * self.unheard_ticks > self.feed.client.timeout().max(least) {
            self.unheard_ticks = 0;
            return Err(self.last_error.clone());
        }
        Ok(())
    }

    fn relay(&mut self, node: NodeId) {
        let Feed { wanted, cursor, .. } = &self.feed;
        let request = ChangesRequest {
            cursor: Some(
                cursor.with_shards(self.feed.shards().map(|it| self.feed.position(it)).collect()),
            ),
            prefix: wanted.prefix.clone(),
            slice: wanted.slice.index() as u32,
            slices: wanted.slice.count() as u32,
            awaits_expiry: wanted.awaits_expiry,
        };
        let call = Call::open(
            &self.feed.client,
            None,
            node,
            "/flotilla.v1.Feed/Changes",
            futures::stream::iter([request]),
        );
        (self.source, self.relays) = (Source::Relay(call), self.relays + 1);
    }
}

/// The nodes that take turns to forward a feed. The user's own addresses come first, since no others may be in reach.
fn relays_among(
    seeds: Vec<NodeId>,
    reached: impl Iterator<Item = NodeId>,
    is_lost: impl Fn(NodeId) -> bool,
) -> Vec<NodeId> {
    let hopeful = Vec::from_iter(seeds.iter().copied().filter(|&it| !is_lost(it)));
    [hopeful, reached.collect()].into_iter().find(|it| !it.is_empty()).unwrap_or(seeds)
}

impl Feed {
    fn hear(&mut self, node: NodeId, routes_version: u64, epoch: u32) -> Result<(), Error> {
        self.client.hear(node, routes_version, epoch, &mut self.refresh)
    }

    /// What the end of a call to `node` means. A node refuses a feed by name if any shard would, even one of
    /// another slice, so the search for our own shards may never meet that refusal.
    fn weigh(&mut self, node: NodeId, error: Error) -> Error {
        if !error.is_about_the_name() {
            return error;
        }
        let since = *self.name_refused_at.get_or_insert_with(Instant::now);
        if self.client.known.believes(&error, since) {
            self.name_refused_at = None;
            return error;
        }
        self.client.refresh_from(node, &mut self.refresh);
        Error::NoQuorum
    }

    fn shards(&self) -> impl Iterator<Item = ShardId> {
        let own = self.group.as_ref().map(|it| it.1.iter().copied());
        let all = || self.wanted.slice.of((0..self.routes.shard_count()).map(ShardId));
        own.is_none().then(all).into_iter().flatten().chain(own.into_iter().flatten())
    }

    fn position(&self, ShardId(shard): ShardId) -> (u32, Bytes) {
        let known = self.cursor.shards.get(&shard).filter(|position| !position.is_empty());
        (shard, known.unwrap_or(&self.unknown).clone())
    }
}

/// The task that last asked a node for its routes.
type Refresh = Option<AbortOnDropHandle<()>>;

impl Client {
    /// Notes what a node says of itself in a reply. An error says that it must not be believed.
    fn hear(
        &self,
        node: NodeId,
        routes_version: u64,
        epoch: u32,
        refresh: &mut Refresh,
    ) -> Result<(), Error> {
        if routes_version > 0 {
            self.known.history.admit(epoch).or(Err(Error::NoQuorum))?;
        }
        if routes_version > self.routes().version() {
            self.refresh_from(node, refresh);
        }
        Ok(())
    }

    fn refresh_from(&self, source: NodeId, refresh: &mut Refresh) {
        refresh.take_if(|it| it.is_finished());
        if let (None, Some(addr)) = (&refresh, self.routes().addr(source)) {
            let (addr, client) = (addr.to_string(), self.clone());
            let task = async move { client.refresh_routes(&addr).await };
            *refresh = Some(AbortOnDropHandle::new(tokio::spawn(task)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_feed_that_is_cut_from_a_leader_does_not_ask_that_node_to_forward() {
        let relays = |seeds: &[u32], reached: &[u32]| {
            let [seeds, reached] = [seeds, reached].map(|it| it.iter().copied().map(NodeId));
            let relays = relays_among(seeds.collect(), reached, |it| it == NodeId(1));
            Vec::from_iter(relays.into_iter().map(|it| it.0))
        };
        assert_eq!(relays(&[1, 2, 3], &[2, 3, 4]), [2, 3]);
        assert_eq!(relays(&[1], &[2, 3]), [2, 3]);
        assert_eq!(relays(&[1], &[]), [1]);
    }
}
