//! What a pipeline knows of the cluster: the routes, each shard's likely leader, and the links.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use flotilla_proto::Replies;
use flotilla_security::names;
use flotilla_types::{NodeId, ShardId};
use foldhash::HashMap;
use rand::seq::IteratorRandom;
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::Routes;
use crate::calls::{Calls, Tag};
use crate::connection::{Connection, Event, NO_ANSWER, Open};
use crate::known::Known;
use crate::leader::Reach;
use crate::link::{Attachment, Link};

/// The least time between two refreshes of the routes.
const REFRESH_PAUSE: Duration = Duration::from_millis(200);
/// For so long, subscriptions go the way that an answer came.
const DETOUR_LIFETIME: Duration = Duration::from_secs(1);
/// In `leaders`, a shard that has not been used yet.
const UNUSED: NodeId = NodeId(0);

pub struct Nodes {
    events: mpsc::Sender<Event>,
    /// Those that were known at the last refresh.
    routes: Arc<Routes>,
    pub known: Known,
    /// `None` while a refresh is under way.
    next_refresh: Option<Instant>,
    /// By shard.
    leaders: Vec<NodeId>,
    /// The shards whose last answer was forwarded, and when it came.
    detours: HashMap<ShardId, Instant>,
    /// Dialled on first use.
    links: HashMap<NodeId, Link>,
    /// The links that have calls to send.
    unflushed: Vec<NodeId>,
}

impl Nodes {
    pub fn new(known: Known, events: mpsc::Sender<Event>, now: Instant) -> Nodes {
        let leaders = vec![UNUSED; known.routes().shard_count() as usize];
        let (links, unflushed, detours) = Default::default();
        Nodes {
            events,
            routes: known.routes(),
            known,
            next_refresh: Some(now),
            leaders,
            detours,
            links,
            unflushed,
        }
    }

    pub fn routes(&self) -> &Routes {
        &self.routes
    }

    pub fn is_out_of_reach(&self, node: NodeId, now: Instant) -> bool {
        self.links.get(&node).is_some_and(|link| link.is_out_of_reach(now))
    }

    /// Whether the shard may have a leader that only other nodes can reach. If the routes name a node
    /// that has been removed, the shard is somewhere that they do not say.
    pub fn has_replica_out_of_reach(&self, shard: ShardId, now: Instant) -> bool {
        let is_out = |&node| self.routes.addr(node).is_none() || self.is_out_of_reach(node, now);
        self.routes.replicas(shard).iter().any(is_out)
    }

    /// Whether `node` is the only one of the shard's several replicas that is within reach.
    pub fn is_only_way(&self, shard: ShardId, node: NodeId, now: Instant) -> bool {
        let replicas = self.routes.replicas(shard);
        replicas.len() > 1 && replicas.iter().all(|&it| it == node || self.is_out_of_reach(it, now))
    }

    /// For an answer, which `was_forwarded` if it did not come from the shard's leader itself.
    #[inline]
    pub fn note_way(&mut self, shard: ShardId, was_forwarded: bool, now: Instant) {
        if was_forwarded {
            self.detours.insert(shard, now);
        } else if !self.detours.is_empty() {
            self.detours.remove(&shard);
        }
    }

    /// The addresses that were tried for `shard`, and their faults, unless some node answers.
    pub fn why_unreachable(&self, shard: ShardId) -> Option<String> {
        if self.links.values().any(Link::is_answering) {
            return None;
        }
        let replicas = self.routes.replicas(shard);
        let seeds = self.routes.seeds().filter(|seed| !replicas.contains(seed)).take(3);
        let describe = |node| {
            let (cause, addr) = (self.links.get(&node)?.why_lost()?, self.routes.addr(node)?);
            Some(format!("{addr} ({})", names::why_unresolved(addr).as_deref().unwrap_or(cause)))
        };
        let tried: Vec<_> = replicas.iter().copied().chain(seeds).filter_map(describe).collect();
        (!tried.is_empty()).then(|| tried.join(", "))
    }

    /// The best guess.
    pub fn leader(&mut self, shard: ShardId, now: Instant) -> NodeId {
        if self.leaders[shard.0 as usize] == UNUSED {
            self.set_leader(shard, self.routes.replicas(shard)[0]);
            self.warm(shard, now);
        }
        self.leaders[shard.0 as usize]
    }

    fn warm(&mut self, shard: ShardId, now: Instant) {
        if self.known.options.keep_warm {
            for replica in self.routes.replicas(shard).to_vec() {
                self.usable(replica, now);
            }
        }
    }

    pub fn set_leader(&mut self, shard: ShardId, leader: NodeId) {
        self.leaders[shard.0 as usize] = leader;
    }

    /// Whom a search asks next: the replicas in a circle, with a gateway as its last stop.
    pub fn next_stop(&mut self, shard: ShardId, turn: &mut usize, now: Instant) -> Option<NodeId> {
        // All are dialled at once, so that the silent ones are waited for together.
        let replicas = self.routes.replicas(shard).to_vec();
        let usable: Vec<_> =
            replicas.into_iter().map(|node| self.usable(node, now).map(|_| node)).collect();
        for _ in 0..=usable.len() {
            *turn = (*turn + 1) % (usable.len() + 1);
            let stop = usable.get(*turn).copied().unwrap_or_else(|| self.gateway(shard, now));
            if stop.is_some() {
                return stop;
            }
        }
        self.refresh(None, now);
        None
    }

    /// Any replica that is usable, other than `but`.
    pub fn another_replica(&mut self, shard: ShardId, but: NodeId, now: Instant) -> Option<NodeId> {
        let replicas = self.routes.replicas(shard).to_vec().into_iter();
        replicas
            .filter(|&node| node != but && self.usable(node, now).is_some())
            .choose(&mut rand::rng())
    }

    /// A node or seed that holds no replica of `shard` and could forward its calls, if that may help.
    fn gateway(&mut self, shard: ShardId, now: Instant) -> Option<NodeId> {
        if !self.has_replica_out_of_reach(shard, now) {
            return None;
        }
        let replicas = self.routes.replicas(shard).to_vec();
        let pick = |nodes: &Nodes, fit: fn(&Link) -> bool| {
            let fit =
                nodes.links.iter().filter(|(node, link)| fit(link) && !replicas.contains(node));
            fit.map(|(&node, _)| node).choose(&mut rand::rng())
        };
        pick(self, |link| link.is_answering() && !link.is_failing()).or_else(|| {
            let any = self.routes.nodes().map(|(node, _)| node).choose(&mut rand::rng());
            for node in self.routes.seeds().chain(any).collect::<Vec<_>>() {
                self.usable(node, now);
            }
            pick(self, Link::is_answering)
        })
    }

    /// The node believed to lead `shard`, or to reach its leader, unless that node is lost.
    ///
    /// A node, `us`, has another forward only if the leader is out of reach, since their delays add up.
    pub fn attach(
        &mut self,
        shard: ShardId,
        us: Option<NodeId>,
        now: Instant,
    ) -> Option<Attachment> {
        let (leader, is_cut) = (self.leader(shard, now), self.has_replica_out_of_reach(shard, now));
        let is_detour =
            is_cut && self.detours.get(&shard).is_some_and(|&at| now < at + DETOUR_LIFETIME);
        let (node, may_forward) = match us {
            None => (leader, is_cut),
            Some(us) if is_detour => (self.another_replica(shard, us, now)?, true),
            Some(_) => (leader, false),
        };
        self.usable(node, now)?.attach(may_forward)
    }

    /// The node believed to lead `shard`, unless it is lost, or the shard's last answer had to be forwarded.
    pub fn direct_leader(&mut self, shard: ShardId, now: Instant) -> Option<NodeId> {
        let leader = self.leader(shard, now);
        let is_lost = self.links.get(&leader).is_some_and(Link::is_lost);
        (!is_lost && !self.detours.contains_key(&shard) && self.routes.is_advertised(leader))
            .then_some(leader)
    }

    pub fn reach(&self, now: Instant) -> Reach {
        let nodes = || self.links.iter().filter(|(node, _)| self.routes.is_advertised(**node));
        Reach {
            out: nodes().filter(|it| it.1.is_out_of_reach(now)).map(|it| *it.0).collect(),
            answering: nodes().filter(|it| it.1.is_answering()).count(),
        }
    }

    pub fn link(&mut self, node: NodeId) -> Option<&mut Link> {
        self.links.get_mut(&node)
    }

    /// The link to `node`, dialled if need be, unless the node is lost or not in the routes.
    pub fn usable(&mut self, node: NodeId, now: Instant) -> Option<&mut Link> {
        let link = match self.links.entry(node) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let connection = Connection {
                    node,
                    is_shared: !self.routes.is_advertised(node),
                    timeout: self.known.options.timeout,
                    history: self.known.history.at(node, &self.routes),
                    endpoint: self.known.options.endpoint(self.routes.addr(node)?).ok()?,
                    dialer: self.known.options.dialer.clone(),
                    events: self.events.clone(),
                    signals: Default::default(),
                };
                entry.insert(Link::dial(connection, now))
            }
        };
        if link.is_lost() {
            link.hurry();
            return None;
        }
        Some(link)
    }

    /// False if `node` is not usable.
    pub fn enqueue(&mut self, node: NodeId, tag: Tag, now: Instant) -> bool {
        let Some(link) = self.usable(node, now) else { return false };
        if link.enqueue(tag) {
            self.unflushed.push(node);
        }
        true
    }

    /// Sends what is due. Returns when more will be.
    pub fn flush<T>(&mut self, calls: &mut Calls<T>, now: Instant) -> Option<Instant> {
        let mut next = None;
        self.unflushed.retain(|node| {
            let Some(link) = self.links.get_mut(node).filter(|link| link.has_queued()) else {
                return false;
            };
            next = next.into_iter().chain(link.flush(calls, self.known.options.linger, now)).min();
            link.has_queued()
        });
        next
    }

    /// Pings quiet nodes. If `judge`, gives up on those that have not answered, and returns them.
    pub fn find_silent(&mut self, judge: bool, now: Instant) -> Vec<NodeId> {
        let mut silent = Vec::new();
        for (&node, link) in &mut self.links {
            if link.check_silence(judge, now) {
                link.lose(NO_ANSWER.into());
                silent.push(node);
            }
        }
        silent
    }

    pub fn on_opened(&mut self, node: NodeId, open: Open, now: Instant) {
        if let Some(link) = self.links.get_mut(&node) {
            link.on_opened(open, now);
        }
    }

    pub fn on_replies(&mut self, node: NodeId, replies: &Replies, now: Instant) {
        if let Some(link) = self.links.get_mut(&node) {
            link.on_replies(replies, now);
        }
        if replies.routes_version > self.routes.version() {
            self.refresh(Some(node), now);
        }
    }

    pub fn on_overloaded(&mut self, node: NodeId, now: Instant) {
        if let Some(link) = self.links.get_mut(&node) {
            link.on_overloaded(now);
        }
    }

    pub fn on_failed(&mut self, node: NodeId, now: Instant) {
        if let Some(link) = self.links.get_mut(&node) {
            link.on_failed(now);
        }
    }

    pub fn is_leader_swamped(&self, shard: ShardId, now: Instant) -> bool {
        self.links.get(&self.leaders[shard.0 as usize]).is_some_and(|link| link.is_swamped(now))
    }

    /// True if the node was not lost already.
    pub fn on_closed(&mut self, node: NodeId, cause: String) -> bool {
        let Some(link) = self.links.get_mut(&node) else { return false };
        let newly_lost = !link.is_lost();
        link.on_closed();
        link.lose(cause);
        newly_lost
    }

    /// Returns the nodes that we had links to and that have left the cluster, or their address.
    pub fn on_refreshed(&mut self, now: Instant) -> Vec<NodeId> {
        self.next_refresh = Some(now + REFRESH_PAUSE);
        let before = std::mem::replace(&mut self.routes, self.known.routes());
        if Arc::ptr_eq(&before, &self.routes) {
            return Vec::new();
        }
        self.leaders.resize(self.routes.shard_count() as usize, UNUSED);
        // Routes say where a shard is going. Its leader serves until it gets there, and then redirects.
        for shard in (0..self.routes.shard_count()).map(ShardId) {
            let leader = &mut self.leaders[shard.0 as usize];
            if self.routes.addr(*leader).is_none() {
                *leader = UNUSED;
            } else {
                self.warm(shard, now);
            }
        }
        let removed = self.links.extract_if(|&node, _| self.routes.addr(node) != before.addr(node));
        removed.map(|(node, _)| node).collect()
    }

    /// Asks `source` for newer routes; failing that a node that answers, or else any node or seed.
    pub fn refresh(&mut self, source: Option<NodeId>, now: Instant) {
        if self.next_refresh.is_none_or(|next| now < next) {
            return;
        }
        let answering = self.links.iter().filter(|(_, link)| link.is_answering());
        let source = source
            .or_else(|| answering.map(|(&node, _)| node).choose(&mut rand::rng()))
            .or_else(|| {
                self.routes
                    .nodes()
                    .map(|(node, _)| node)
                    .chain(self.routes.seeds())
                    .choose(&mut rand::rng())
            });
        let Some(addr) = source.and_then(|node| self.routes.addr(node)) else { return };

        self.next_refresh = None;
        let (addr, known, events) = (addr.to_string(), self.known.clone(), self.events.clone());
        // When the routes change, every client asks at once, and a handshake for each would be dear.
        let line = source.and_then(|node| self.links.get(&node)?.line());
        tokio::spawn(async move {
            known.refresh(&addr, line).await;
            let _ = events.send(Event::Refreshed).await;
        });
    }
}
