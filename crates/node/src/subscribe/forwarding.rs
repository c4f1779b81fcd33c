//! Serves a stream's subscriptions whoever leads their shards, by being a client of the cluster.
//!
//! Each stream has its own streams to the leaders, so that one that is not read holds up no other.
//! One client finds the leaders for all, and the node keeps it only while a stream uses it.
//!
//! Follows and watches have calls of their own. A record that has waited too long is discarded and read again,
//! which must not have to wait for a watch's events, since those cannot be discarded without a reset.

use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{self, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use flotilla_client::{Client, Key, Options, Subscriptions};
use flotilla_control::Membership;
use flotilla_multiraft::subscribe::{Audience, Delivery, LONGEST_WAIT, delivery_bytes, weight};
use flotilla_security::Dialer;
use flotilla_types::{Error, Event, HistoryName, Subscription, Target};
use foldhash::HashMap;
use tokio::sync::Mutex;
use tokio::time::{Instant, Interval, MissedTickBehavior, Sleep, interval_at, sleep};

use super::leaders::Leaders;
use super::most_reply_bytes;
use crate::api::{Context, Front};
use crate::server::limits::buffers::Buffers;

/// With the client's own slack, a subscription that finds no leader is ended within 5 s.
const LONGEST_SEARCH: Duration = Duration::from_millis(3500);
const HEARTBEAT: Duration = Duration::from_secs(1);

pub struct OwnClient {
    dialer: Dialer,
    /// With the name that it calls under.
    client: Mutex<(Weak<Client>, Option<HistoryName>)>,
}

impl OwnClient {
    pub fn new(dialer: Dialer) -> OwnClient {
        OwnClient { dialer, client: Mutex::default() }
    }

    pub async fn get(
        &self,
        Membership { node, map, .. }: &Membership,
    ) -> Result<Arc<Client>, Error> {
        let mut shared = self.client.lock().await;
        if let Some(client) = shared.0.upgrade().filter(|_| shared.1 == map.name()) {
            return Ok(client);
        }
        let (cluster, dialer) =
            (Some(map.cluster()), self.dialer.clone().naming(map.name()).as_node(*node));
        let options = Options { timeout: LONGEST_SEARCH, cluster, dialer, ..Options::default() };
        let ourselves = &map.node(*node).ok_or(Error::NoQuorum)?.addr;
        let client =
            Arc::new(Client::connect(&[ourselves], options).await.or(Err(Error::NoQuorum))?);
        *shared = (Arc::downgrade(&client), map.name());
        Ok(client)
    }
}

struct Forwarded {
    id: u64,
    /// What it is charged.
    bytes: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Lane {
    Follows,
    Watches,
}

pub struct Forwarding {
    _client: Arc<Client>,
    lanes: [Subscriptions<Forwarded>; 2],
    /// The lane that last filled a delivery comes last.
    turns: [Lane; 2],
    keys: HashMap<u64, (Lane, Key)>,
    refusals: Vec<(u64, Event)>,
    pub held_bytes: usize,
    /// When the client was given a message, until it asks for the next.
    delivered_at: Option<Instant>,
    /// Watches wait while a discarded record is read again. A slow client would otherwise take their events
    /// meanwhile, and the record would be stale again each time.
    rereading: Option<Pin<Box<Sleep>>>,
    leaders: Arc<Leaders>,
    buffers: Buffers,
    most_reply_bytes: usize,
    heartbeat: Interval,
}

impl Forwarding {
    /// What a subscription takes of this node's memory, besides its names.
    pub const SUBSCRIPTION_BYTES: usize = 320;

    pub async fn new(
        front: &Arc<Front>,
        context: &Context,
        membership: &Membership,
    ) -> Result<Forwarding, Error> {
        let client = front.own_client.get(membership).await?;
        let leaders = Leaders::new(front.clone(), context.clone());
        let us = (!context.is_relayed).then_some(membership.node);
        let lane = |_| {
            let leaders = leaders.clone();
            let relay = Box::new(move |leader, requests| leaders.clone().call(leader, requests));
            client.subscriptions().only_at_leaders().with_detours_from(us).through(relay)
        };
        Ok(Forwarding {
            lanes: std::array::from_fn(lane),
            turns: [Lane::Follows, Lane::Watches],
            leaders,
            buffers: context.buffers.clone(),
            most_reply_bytes: most_reply_bytes(context),
            rereading: None,
            _client: client,
            keys: HashMap::default(),
            refusals: Vec::new(),
            held_bytes: 0,
            delivered_at: None,
            heartbeat: heartbeats(),
        })
    }

    pub fn add(&mut self, id: u64, wanted: Subscription) {
        let [partition, name] =
            [&wanted.partition, &wanted.name].map(|it| Bytes::copy_from_slice(it));
        let bytes = Self::SUBSCRIPTION_BYTES + partition.len() + name.len();
        self.held_bytes += bytes;
        let lane = match wanted.target {
            Target::Log { .. } => Lane::Follows,
            Target::Key | Target::Prefix => Lane::Watches,
        };
        let key = self.lanes[lane as usize]
            .add(Subscription { partition, name, ..wanted }, Forwarded { id, bytes: bytes as u32 });
        self.keys.insert(id, (lane, key));
    }

    /// Counts the time that an add took to be read toward its [`LONGEST_SEARCH`].
    pub fn note_wait(&mut self, id: u64, waited: Duration) {
        if let Some(&(lane, key)) = self.keys.get(&id) {
            self.lanes[lane as usize].note_wait(key, waited);
        }
    }

    pub fn refuse(&mut self, id: u64, error: Error) {
        self.refusals.push((id, Event::Ended(error)));
    }

    pub fn cancel(&mut self, id: u64) {
        if let Some((lane, key)) = self.keys.remove(&id) {
            self.held_bytes -= self.lanes[lane as usize].remove(key).1.bytes as usize;
        }
    }

    /// Call it only when the client can take a message.
    pub fn poll_next(&mut self, context: &mut task::Context) -> Poll<Delivery> {
        let mut events = std::mem::take(&mut self.refusals);
        if let Some(away) = self.delivered_at.take().map(|it| it.elapsed()) {
            self.lanes.iter_mut().for_each(|it| it.excuse(away));
        }
        let most_bytes = delivery_bytes(self.buffers.room_bytes()).min(self.most_reply_bytes);
        let (mut bytes, mut idle_lanes) = (0, 0);
        while bytes < most_bytes && idle_lanes < self.turns.len() {
            let before = events.len();
            let has_worked = self.poll_lane(self.turns[0], context, &mut events).is_ready();
            idle_lanes = if has_worked { 0 } else { idle_lanes + 1 };
            bytes += events[before..].iter().map(|(_, event)| weight(event)).sum::<usize>();
            // A turn lasts for all that is ready, or one large record would count as much as one small change.
            if !has_worked || bytes >= most_bytes {
                self.turns.reverse();
            }
        }
        if events.is_empty() {
            ready!(poll_timely_tick(&mut self.heartbeat, context));
        }
        self.delivered_at = Some(Instant::now());
        self.heartbeat.reset();
        for (id, _) in events.iter().filter(|(_, event)| matches!(event, Event::Ended(_))) {
            self.cancel(*id);
        }
        let events =
            events.into_iter().map(|(id, event)| (Audience::from_slice(&[id]), event)).collect();
        Poll::Ready(Delivery { events, ..Delivery::default() })
    }

    fn poll_lane(
        &mut self,
        lane: Lane,
        context: &mut task::Context,
        events: &mut Vec<(u64, Event)>,
    ) -> Poll<()> {
        if lane == Lane::Watches
            && let Some(rereading) = &mut self.rereading
        {
            ready!(rereading.as_mut().poll(context));
            self.rereading = None;
        }
        let (subscriptions, mut discarded) = (&mut self.lanes[lane as usize], Vec::new());
        let polled = subscriptions.poll(context, |key, it, event| {
            if let Event::Record(_) = event {
                if self.leaders.last_wait() > LONGEST_WAIT {
                    self.rereading.get_or_insert_with(|| Box::pin(sleep(LONGEST_WAIT)));
                    discarded.push(key);
                    return false;
                }
                self.rereading = None;
            }
            events.push((it.id, event));
            true
        });
        discarded.into_iter().for_each(|key| subscriptions.resume(key));
        polled
    }
}

fn heartbeats() -> Interval {
    let mut heartbeat = interval_at(Instant::now() + HEARTBEAT, HEARTBEAT);
    heartbeat.set_missed_tick_behavior(MissedTickBehavior::Delay);
    heartbeat
}

/// A node that wakes from a pause has yet to look at its leaders, so it must not reassure its client.
fn poll_timely_tick(heartbeat: &mut Interval, context: &mut task::Context) -> Poll<()> {
    while ready!(heartbeat.poll_tick(context)).elapsed() > HEARTBEAT / 2 {}
    Poll::Ready(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_node_that_was_paused_runs_for_a_period_before_its_next_heartbeat() {
        let mut heartbeat = heartbeats();
        tokio::time::advance(2 * HEARTBEAT).await;
        let woke_at = Instant::now();
        std::future::poll_fn(|context| poll_timely_tick(&mut heartbeat, context)).await;
        assert_eq!(woke_at.elapsed(), HEARTBEAT);
    }
}
