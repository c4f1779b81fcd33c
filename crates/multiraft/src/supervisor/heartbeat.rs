//! The node's slow housekeeping, which shares the heartbeat's wake-up.

use std::hash::BuildHasher;
use std::time::Duration;

use flotilla_types::{Awake, NodeId, ShardId};

use super::Supervisor;
use super::pressure::of_majority;
use super::refill::Refill;
use crate::format::health::Health;
use crate::replica::Event;
use crate::worker::Worker;

/// A tick is a visit, so a node with very many leaders has each tick less often.
const ROUTINE_TICKS_PER_S: u64 = 1000;
/// If the wall clock has leapt, any further scrubs that fell due are skipped.
const MAX_SCRUBS_PER_HEARTBEAT: usize = 4;

impl Supervisor {
    pub(super) fn heartbeat(&mut self, awake: Awake) {
        let now = self.vitals.now.moment;
        self.next_heartbeat_at = now + self.config.heartbeat_interval;
        self.owes_heartbeat = true;
        self.proven_date.lower(self.vitals.now.wall, self.vitals.now.steady);
        for desk in self.desks.iter_mut() {
            desk.missed_heartbeat = true;
            desk.called_at.get_or_insert(awake);
        }
        self.begin_search_if_due();
        let counters = self.counters();
        let is_catching_up = self.intake.is_active() || self.is_feeding();
        self.vitals.traffic.sample(now, counters, is_catching_up);
        self.measure_capacity(counters, awake);
        self.vitals.majority_pressure =
            of_majority(self.vitals.slowing_pressure(), self.peers.pressures());
        self.intake.on_heartbeat(awake, self.config.heartbeat_interval, &self.peers);
        let sending = self.sessions.values_mut().flat_map(|it| it.feed.claims(now));
        self.repair_budget
            .adjust(self.vitals.traffic.strain, sending.chain(self.intake.claims(now)));
        self.entry_window.widen_if_roomy(counters.cached_bytes as usize);
        if let Some(map) = &self.map {
            let leads_directory = self.desks.of(ShardId::DIRECTORY).last.leads_directory;
            self.vitals.leaders = counters.leaders - u64::from(leads_directory);
            self.vitals.even_share = map.role(self.me.node).share_of_leaders(map.shard_count());
        }
        let seconds = (counters.leaders / ROUTINE_TICKS_PER_S).clamp(1, 10);
        self.vitals.routine_tick = Duration::from_secs(seconds);
        self.vitals.lacks_leaders = counters.leaderless > 0;
        self.vitals.leaderless = counters.leaderless as u32;
        if self.may_neighbour_be_behind() {
            self.retention.hold();
        }
        self.transfer_budget
            .refill(self.config.heartbeat_interval, self.vitals.traffic.requests_per_s);
        self.tend_horizon();
        self.begin_scrubs();
        self.stoppable.on_heartbeat(now, self.config.workers.all());
        let random = foldhash::quality::FixedState::with_seed(self.seed).hash_one(now);
        let are_copies_read = self.copies.take_proved() == self.config.workers.all();
        self.refill.on_heartbeat(now, random, &mut self.stoppable, are_copies_read);
    }

    /// The part that needs replicas, at the start of their worker's next turn.
    pub(super) fn heartbeat_for(&mut self, worker: &mut Worker) {
        let now = self.vitals.now.moment;
        self.stoppable.ask(now, worker, &self.peers);
        if self.refill == Refill::Proving {
            self.copies.ask(now, worker, self.config.workers);
        }
    }

    /// Heartbeats must not vouch for shards that nothing runs. So such a node's frames are dropped,
    /// and its peers carry on as if it had been cut off.
    pub(super) fn has_stuck_worker(&self) -> bool {
        self.desks.longest_stall(self.vitals.awake.now()) >= self.config.suspect_after
    }

    /// Where a replica knows no leader, nobody has found out yet what it lacks.
    fn may_neighbour_be_behind(&self) -> bool {
        let may_be_behind = |&node: &NodeId| {
            self.peers.up(node).is_none_or(|peer| {
                let Health { catching_up, congested, disk_stalled, disk_critical, .. } =
                    peer.heartbeat.health;
                let is_left_out = congested || disk_critical || peer.heartbeat.health.keeps_room;
                peer.heartbeat.lacks_leaders || catching_up || disk_stalled || is_left_out
            })
        };
        self.vitals.lacks_leaders || self.is_feeding() || self.neighbours.iter().any(may_be_behind)
    }

    /// Shards take turns by the wall clock, so the cluster scrubs about one at a time, and no
    /// restart or change of leader sends it back to the beginning.
    fn begin_scrubs(&mut self) {
        let since = std::mem::replace(&mut self.scrubbed_until, self.vitals.now.wall);
        let (Some(interval), Some(map)) = (self.config.scrub_interval, &self.map) else { return };
        // The directory's turn is the last.
        let count = u64::from(map.shard_count());
        let turn_millis = (interval.as_millis() as u64 / (count + 1)).max(1);
        let turns = since.0 / turn_millis..self.scrubbed_until.0 / turn_millis;
        for place in turns.take(MAX_SCRUBS_PER_HEARTBEAT).map(|turn| turn % (count + 1)) {
            let shard = if place < count { ShardId(place as u32) } else { ShardId::DIRECTORY };
            self.desks.post(shard, Event::Scrub);
        }
    }
}

/// How many bytes of applied entries each replica may cache, so that together they fit the budget.
pub struct EntryWindow {
    pub bytes: usize,
    budget_bytes: usize,
}

impl EntryWindow {
    pub fn new(budget_bytes: usize) -> EntryWindow {
        EntryWindow { bytes: budget_bytes, budget_bytes }
    }

    /// Call in every turn.
    pub fn narrow_if_full(&mut self, cached_bytes: usize, replicas: impl FnOnce() -> usize) {
        if cached_bytes > self.budget_bytes {
            let fair_share = self.budget_bytes / replicas().max(1);
            self.bytes = (self.bytes * 15 / 16).max(fair_share);
        }
    }

    fn widen_if_roomy(&mut self, cached_bytes: usize) {
        if cached_bytes < self.budget_bytes * 3 / 4 {
            self.bytes = (self.bytes * 5 / 4 + 1).min(self.budget_bytes);
        }
    }
}
