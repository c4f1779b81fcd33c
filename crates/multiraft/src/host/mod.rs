//! The host: one node's replicas, and everything that they share.

mod gate;
mod inputs;
mod outputs;
mod status;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use flotilla_placement::{ClusterMap, NodeState};
use flotilla_shard::View;
use flotilla_types::{Moment, NodeId, Now, ShardId, WallTime};
use flotilla_witness::Gate;

use self::gate::Healing;
use crate::catch_up::{Feed, Intake};
use crate::checkpoint::{Checkpointer, Pressure};
use crate::env::{Env, Review};
use crate::health::{AwakeClock, Fetches, Health, Syncs, Traffic};
use crate::lane::Lane;
use crate::links::Link;
use crate::peers::Peers;
use crate::replica::Event;
use crate::report::Counters;
use crate::{Config, Cores, Identity, Map, OneCore, Output, Release};

/// A turn with fewer visits than this is over sooner than other cores could be woken for it.
const PARALLEL_VISITS: usize = 256;
/// Between moves of leadership for load, so that each shows in the loads before the next.
const SHED_INTERVAL: Duration = Duration::from_secs(3);

pub struct Host {
    config: Config,
    me: Identity,
    seed: u64,
    lanes: Vec<Lane>,
    map: Option<Arc<ClusterMap>>,
    neighbours: Vec<NodeId>,
    neighbours_are_stale: bool,
    gate: Gate,
    /// Why the disk may have been restored from a copy, until the node has healed.
    pub(crate) suspicion: Option<crate::Suspicion>,
    healing: Healing,
    peers: Peers,
    sessions: Map<NodeId, Session>,
    sessions_begun: u64,
    intake: Intake,
    checkpointer: Checkpointer,
    syncs: Syncs,
    view: Arc<dyn View>,
    release: Option<Release>,
    vitals: Vitals,
    /// Every replica must look at its surroundings again.
    needs_review: bool,
    entry_window_bytes: usize,
    shed_permit: AtomicBool,
    next_shed_at: Moment,
    scrubbed_until: WallTime,
    frame_gap: Duration,
    next_beat_at: Moment,
    next_suspicion_at: Moment,
    /// The node's own share. Lanes count the rest.
    counters: Counters,
}

/// Everything that lasts as long as one connection to a peer.
#[derive(Default)]
struct Session {
    number: u64,
    link: Link,
    feed: Feed,
}

/// What the node knows of its own condition.
struct Vitals {
    now: Now,
    awake: AwakeClock,
    health: Health,
    traffic: Traffic,
    fetches: Fetches,
    free_bytes: u64,
    told_to_retire: bool,
}

/// An [`Env`] that borrows only what lanes do not, so that both can be held at once.
macro_rules! env {
    ($host:expr, $review:expr) => {
        $crate::env::Env {
            config: &$host.config,
            me: $host.me,
            seed: $host.seed,
            now: $host.vitals.now.moment,
            wall: $host.vitals.now.wall,
            peers: &$host.peers,
            map: $host.map.as_deref(),
            view: &$host.view,
            log: $host.checkpointer.log_span($host.syncs.issued.next()),
            synced: $host.syncs.synced,
            suspicion: $host.suspicion,
            health: $host.vitals.health,
            backlogged: $host.is_backlogged(),
            entry_window_bytes: $host.entry_window_bytes,
            load: $host.vitals.traffic.requests_per_s,
            shed_permit: &$host.shed_permit,
            review: $review,
        }
    };
}
use env;

impl Host {
    pub(crate) fn new(
        config: Config,
        me: Identity,
        seed: u64,
        now: Now,
        lanes: Vec<Lane>,
        (checkpointer, syncs, view, gate): (Checkpointer, Syncs, Arc<dyn View>, Gate),
    ) -> Host {
        let vitals = Vitals {
            now,
            awake: AwakeClock::new(now.moment, config.beat_interval),
            health: Health::default(),
            traffic: Traffic::default(),
            fetches: Fetches::default(),
            free_bytes: u64::MAX,
            told_to_retire: false,
        };
        Host {
            intake: Intake::new(me, &config),
            entry_window_bytes: config.entry_cache_bytes,
            config,
            me,
            seed,
            lanes,
            map: None,
            neighbours: Vec::new(),
            neighbours_are_stale: true,
            gate,
            suspicion: None,
            healing: Healing::Underway { check_at: now.moment },
            peers: Peers::default(),
            sessions: Map::default(),
            sessions_begun: 0,
            checkpointer,
            syncs,
            view,
            release: None,
            vitals,
            needs_review: false,
            shed_permit: AtomicBool::new(false),
            next_shed_at: now.moment,
            scrubbed_until: now.wall,
            frame_gap: Duration::ZERO,
            next_beat_at: now.moment,
            next_suspicion_at: Moment::NEVER,
            counters: Counters::default(),
        }
    }

    /// Works through everything that [`Self::handle`] has queued, and whatever timers are due.
    pub fn turn(&mut self, now: Now, cores: &impl Cores, out: &mut Output) {
        self.read_clocks(now);
        if !self.tend_gate(out) {
            return;
        }
        let awake = self.vitals.awake.advance(now.moment);
        self.next_suspicion_at = now.moment + self.peers.suspect(awake, self.config.suspect_after);
        let is_beat = self.next_beat_at <= now.moment;
        if is_beat {
            self.beat(awake);
        }
        self.take_stock(awake);

        let review = self.take_review();
        let env = env!(self, review.as_ref());
        let workload: usize = self.lanes.iter().map(|lane| lane.workload(review.is_some())).sum();
        if workload >= PARALLEL_VISITS {
            run_lanes(&mut self.lanes, &env, cores);
        } else {
            run_lanes(&mut self.lanes, &env, &OneCore);
        }

        self.collect(awake, out);
        let testimony = self.gate.testimony();
        self.checkpointer.advance(&mut self.lanes, &mut self.intake, &self.syncs, testimony, out);
        self.check_healing(out);
        self.catch_up(is_beat, out);
        self.send_frames(is_beat, out);
        if self.neighbours_are_stale && (is_beat || review.is_some()) {
            out.neighbours_changed |= self.find_neighbours();
        }
    }

    /// Sets the least time between two small frames to one peer.
    pub fn space_frames(&mut self, gap: Duration) {
        self.frame_gap = gap;
    }

    /// When to take a turn even if no input has come. In the past if work is left over.
    pub fn next_turn(&self) -> Moment {
        let lanes = self.lanes.iter().map(Lane::wake_at);
        let sessions = self
            .sessions
            .values()
            .map(|it| it.link.resync_due().min(it.link.frame_due()).min(it.feed.wake_at()));
        let own = [
            self.next_beat_at,
            self.next_suspicion_at,
            self.intake.wake_at(),
            self.gate.next_deadline(),
        ];
        lanes.chain(sessions).chain(own).min().unwrap_or(Moment::NEVER)
    }

    fn read_clocks(&mut self, now: Now) {
        let before = std::mem::replace(&mut self.vitals.now, now);
        if now.moment - before.moment >= self.config.suspect_after {
            self.peers.on_waking(now.moment);
        }
    }

    /// The node's slow housekeeping shares the beat's wake-up.
    fn beat(&mut self, awake: Moment) {
        let now = self.vitals.now.moment;
        self.next_beat_at = now + self.config.beat_interval;
        let counters = self.counters();
        let is_catching_up = self.intake.is_active() || self.is_feeding();
        self.vitals.traffic.sample(now, counters, is_catching_up);
        let strained = self.vitals.traffic.strained;
        self.intake.on_beat(awake, self.config.beat_interval, strained, &self.peers);
        if (counters.cached_bytes as usize) < self.config.entry_cache_bytes * 3 / 4 {
            let wider = self.entry_window_bytes * 5 / 4 + 1;
            self.entry_window_bytes = wider.min(self.config.entry_cache_bytes);
        }
        if !self.shed_permit.load(Ordering::Relaxed) && self.next_shed_at <= now {
            self.shed_permit.store(true, Ordering::Relaxed);
        }
        if self.shed_permit.load(Ordering::Relaxed) {
            self.next_shed_at = now + SHED_INTERVAL;
        }
        self.begin_scrubs();
    }

    /// Shards take turns by the wall clock, so the cluster scrubs about one at a time, and no
    /// restart or change of leader sends it back to the beginning.
    fn begin_scrubs(&mut self) {
        let since = std::mem::replace(&mut self.scrubbed_until, self.vitals.now.wall);
        let (Some(interval), Some(map)) = (self.config.scrub_interval, &self.map) else { return };
        let count = u64::from(map.shard_count());
        let turn_millis = (interval.as_millis() as u64 / (count + 1)).max(1);
        // If the clock has leapt, most are skipped.
        for turn in (since.0 / turn_millis..self.scrubbed_until.0 / turn_millis).take(4) {
            let shard = Some(turn % (count + 1)).filter(|&shard| shard < count);
            self.push(
                shard.map_or(ShardId::DIRECTORY, |shard| ShardId(shard as u32)),
                Event::Scrub,
            );
        }
    }

    /// Weighs up memory and the disk, and starts a checkpoint if they call for one.
    fn take_stock(&mut self, awake: Moment) {
        let total = |gauge: fn(&Counters) -> u64| {
            self.lanes.iter().map(|lane| gauge(&lane.out.counters)).sum::<u64>() as usize
        };
        let (buffered_bytes, cached_bytes) =
            (total(|it| it.buffered_bytes), total(|it| it.cached_bytes));
        if cached_bytes > self.config.entry_cache_bytes {
            let fair_share = self.config.entry_cache_bytes / total(|it| it.replicas).max(1);
            self.entry_window_bytes = (self.entry_window_bytes * 15 / 16).max(fair_share);
        }
        let unflushed_bytes = self.checkpointer.replay_bytes().max(buffered_bytes);
        self.counters.unflushed_bytes = unflushed_bytes as u64;

        let health = self.assess_health(awake, unflushed_bytes);
        let before = std::mem::replace(&mut self.vitals.health, health);
        self.needs_review |= health != before;
        if before.congested && !health.congested {
            // We have been dropping entries.
            self.sessions.values_mut().for_each(|session| session.link.resync());
        }
        let pressure = Pressure { buffered_bytes, disk_low: health.disk_low };
        let Host { config, lanes, intake, syncs, vitals, .. } = self;
        self.checkpointer.begin_if_due(vitals.now.moment, config, pressure, lanes, intake, syncs);
    }

    fn assess_health(&self, awake: Moment, unflushed_bytes: usize) -> Health {
        let (config, was) = (&self.config, self.vitals.health);
        let state = self.map.as_ref().and_then(|map| map.node(self.me.node)).map(|node| node.state);
        // A disk must gain a little more than it lacked, or it would flap at the threshold.
        let is_below = |threshold: u64, was_below: bool| {
            self.vitals.free_bytes < threshold + if was_below { threshold / 8 } else { 0 }
        };
        let disk_wait = self.syncs.longest_wait(awake).max(self.vitals.fetches.stuck_for(awake));
        Health {
            retiring: self.vitals.told_to_retire
                || matches!(
                    state,
                    Some(NodeState::Drained | NodeState::Leaving | NodeState::Removed)
                ),
            disk_stalled: disk_wait >= config.disk_stall_after,
            disk_low: is_below(config.disk_reserve_bytes, was.disk_low),
            disk_critical: is_below(config.disk_reserve_bytes / 4, was.disk_critical),
            congested: unflushed_bytes >= 3 * config.checkpoint_bytes,
            catching_up: self.intake.is_active(),
        }
    }

    fn take_review(&mut self) -> Option<Review> {
        let now = self.vitals.now.moment;
        let sessions = self.sessions.iter_mut();
        let resync: Vec<_> =
            sessions.filter_map(|(&peer, it)| it.link.take_resync(now).then_some(peer)).collect();
        let has_changed = self.peers.take_changed() | std::mem::take(&mut self.needs_review);
        (has_changed || !resync.is_empty()).then_some(Review { resync })
    }

    fn is_backlogged(&self) -> bool {
        self.counters.unflushed_bytes as usize >= self.config.checkpoint_bytes * 5 / 2
    }

    fn is_feeding(&self) -> bool {
        self.sessions.values().any(|session| session.feed.is_active())
    }
}

fn run_lanes(lanes: &mut [Lane], env: &Env, cores: &impl Cores) {
    cores.for_each(lanes, |lane| {
        if env.review.is_some() || lane.wake_at() <= env.now {
            lane.run(env);
        }
    });
}
