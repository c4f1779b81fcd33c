//! Finding a shard's leader without a retry storm.
//!
//! While a shard has no leader that we can reach, its calls are held and only one of them, the
//! scout, is in flight. It visits the replicas in turn and follows their hints, except to a node
//! that is lost. The first answer from a leader releases the rest. So the cost of a failover to the
//! survivors depends on the number of shards, and not on the load.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use flotilla_types::{NodeId, ShardId};
use tokio::time::Instant;

use super::{Pipeline, Timer};
use crate::calls::{Call, Place, Tag};
use crate::retry::backoff;

const MIN_PAUSE: Duration = Duration::from_millis(2);
const MAX_PAUSE: Duration = Duration::from_millis(50);
/// With thousands of searches the longest pause grows, to bound their total rate.
const PAUSE_PER_SEARCH: Duration = Duration::from_micros(20);

/// Invariant: either `scout` is in flight, or a `Timer::Scout` is set.
pub struct Search {
    held: VecDeque<Tag>,
    scout: Option<Tag>,
    last_tried: NodeId,
}

impl<T> Pipeline<T> {
    /// Holds a call that `node` could not serve, starting a search if there is none.
    pub(super) fn hold(&mut self, tag: Tag, node: NodeId, now: Instant) {
        let Some(call) = self.calls.get(tag) else { return };
        call.place = Place::Held;
        let (shard, failures) = (call.shard, call.failures);
        match self.searches.get_mut(&shard) {
            Some(search) if search.scout != Some(tag) => return search.held.push_back(tag),
            Some(search) => {
                search.scout = None;
                search.last_tried = node;
                search.held.push_front(tag);
            }
            None => {
                let search = Search { held: [tag].into(), scout: None, last_tried: node };
                self.searches.insert(shard, search);
            }
        }
        let pause = backoff(failures.saturating_sub(1), MIN_PAUSE, self.longest_pause());
        self.timers.push(Reverse((now + pause, Timer::Scout(shard))));
    }

    pub(super) fn send_scout(&mut self, shard: ShardId, now: Instant) {
        let Some(search) = self.searches.get_mut(&shard).filter(|search| search.scout.is_none())
        else {
            return;
        };
        while search.held.pop_front_if(|tag| self.calls.get(*tag).is_none()).is_some() {}
        let Some(&scout) = search.held.front() else {
            self.searches.remove(&shard);
            return;
        };
        match self.nodes.next_replica(shard, search.last_tried, now) {
            Some(node) => {
                search.scout = search.held.pop_front();
                let sent = self.send(scout, node, now);
                assert!(sent, "node {node} was usable a moment ago");
            }
            None => self.timers.push(Reverse((now + self.longest_pause(), Timer::Scout(shard)))),
        }
    }

    pub(super) fn is_scout(&self, tag: Tag, shard: ShardId) -> bool {
        self.searches.get(&shard).is_some_and(|search| search.scout == Some(tag))
    }

    /// Carries the search on if `expired` was its scout.
    pub(super) fn replace_scout(&mut self, expired: Tag, shard: ShardId, now: Instant) {
        if let Some(search) = self.searches.get_mut(&shard)
            && search.scout.take_if(|scout| *scout == expired).is_some()
        {
            self.timers.push(Reverse((now, Timer::Scout(shard))));
        }
    }

    /// `leader` has answered for `shard`: sends it the held calls.
    pub(super) fn end_search(&mut self, shard: ShardId, leader: NodeId, now: Instant) {
        if self.searches.is_empty() {
            return;
        }
        let Some(search) = self.searches.remove(&shard) else { return };
        self.nodes.set_leader(shard, leader);
        for tag in search.held {
            self.route(tag, shard, now);
        }
    }

    /// The shards have changed, so the calls of one search may now have different leaders.
    pub(super) fn end_all_searches(&mut self, now: Instant) {
        for tag in std::mem::take(&mut self.searches).into_values().flat_map(|search| search.held) {
            if let Some(&mut Call { shard, .. }) = self.calls.get(tag) {
                self.route(tag, shard, now);
            }
        }
    }

    fn longest_pause(&self) -> Duration {
        MAX_PAUSE.max(PAUSE_PER_SEARCH * self.searches.len() as u32)
    }
}
