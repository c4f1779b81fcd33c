//! The host: one node's replicas, and everything that they share.
//!
//! [`Host::turn`] is the outline. `inputs` come in through the `gate`, `vitals` weigh up the node,
//! the lanes run, and `outputs` merges what they made. `beat` is the slow housekeeping, and `status`
//! answers questions between turns.

mod beat;
mod gate;
mod inputs;
mod outputs;
mod status;
mod traffic;
mod vitals;

use std::sync::Arc;
use std::time::Duration;

use flotilla_placement::ClusterMap;
use flotilla_shard::View;
use flotilla_types::{Moment, NodeId, Now, WallTime};
use flotilla_witness::Gate;

use self::beat::{EntryWindow, ShedPermit};
use self::gate::Healing;
use self::vitals::Vitals;
use crate::catch_up::{Feed, Intake};
use crate::checkpoint::Checkpointer;
use crate::env::{Env, Review};
use crate::lane::Lane;
use crate::links::Link;
use crate::peers::Peers;
use crate::refill::Refill;
use crate::report::Counters;
use crate::stoppable::StoppableCheck;
use crate::syncs::Syncs;
use crate::{Config, Cores, Identity, Map, Output, Release, Suspicion};

/// A turn with fewer visits than this is over sooner than other cores could be woken for it.
const PARALLEL_VISITS: usize = 512;
/// Each further thread is one more that may lose its core while the turn waits for it.
const VISITS_PER_THREAD: usize = 170;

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
    suspicion: Option<Suspicion>,
    healing: Healing,
    stoppable: StoppableCheck,
    refill: Refill,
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
    entry_window: EntryWindow,
    shed_permit: ShedPermit,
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

/// What a host starts from, as read back from the disk.
pub(crate) struct Recovered {
    pub lanes: Vec<Lane>,
    pub checkpointer: Checkpointer,
    pub syncs: Syncs,
    pub view: Arc<dyn View>,
    pub gate: Gate,
    pub suspicion: Option<Suspicion>,
}

impl Host {
    pub(crate) fn new(
        config: Config,
        me: Identity,
        seed: u64,
        now: Now,
        recovered: Recovered,
    ) -> Host {
        let Recovered { lanes, checkpointer, syncs, view, gate, suspicion } = recovered;
        Host {
            intake: Intake::new(me, &config),
            vitals: Vitals::new(now, config.beat_interval),
            entry_window: EntryWindow::new(config.entry_cache_bytes),
            config,
            me,
            seed,
            lanes,
            map: None,
            neighbours: Vec::new(),
            neighbours_are_stale: true,
            gate,
            suspicion,
            healing: Healing::Underway { check_at: now.moment },
            stoppable: StoppableCheck::default(),
            refill: Refill::NotNeeded,
            peers: Peers::default(),
            sessions: Map::default(),
            sessions_begun: 0,
            checkpointer,
            syncs,
            view,
            release: None,
            needs_review: false,
            shed_permit: ShedPermit::new(now.moment),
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
        self.run_lanes(review.as_ref(), cores);

        self.collect(awake, out);
        let testimony = self.gate.check.testimony();
        self.checkpointer.advance(&mut self.lanes, &mut self.intake, &self.syncs, testimony, out);
        self.check_healing(out);
        out.refill_due = self.refill == Refill::Due;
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

    fn run_lanes(&mut self, review: Option<&Review>, cores: &impl Cores) {
        // Taken out for the while, since `env` borrows the rest of the host.
        let mut lanes = std::mem::take(&mut self.lanes);
        let env = self.env(review);
        let run = |lane: &mut Lane| {
            if review.is_some() || lane.wake_at() <= env.now {
                lane.run(&env);
            }
        };
        let workload: usize = lanes.iter().map(|lane| lane.workload(review.is_some())).sum();
        let worth_threads =
            if workload < PARALLEL_VISITS { 1 } else { workload / VISITS_PER_THREAD };
        cores.for_each(&mut lanes, worth_threads, run);
        self.lanes = lanes;
    }

    fn env<'a>(&'a self, review: Option<&'a Review>) -> Env<'a> {
        Env {
            config: &self.config,
            me: self.me,
            seed: self.seed,
            now: self.vitals.now.moment,
            wall: self.vitals.now.wall,
            peers: &self.peers,
            map: self.map.as_deref(),
            view: &self.view,
            log: self.checkpointer.log_span(self.syncs.issued.next()),
            synced: self.syncs.synced,
            suspicion: self.suspicion,
            awaits_witnesses: !self.gate.check.is_open(),
            health: self.vitals.health,
            backlogged: self.is_backlogged(),
            buffers_full: self.vitals.buffers_full,
            stopped_backlog_full: self.vitals.stopped_backlog_full,
            checkpoint_stride: self.checkpointer.stride(&self.config),
            entry_window_bytes: self.entry_window.bytes,
            load: self.vitals.traffic.requests_per_s,
            quota: self.vitals.quota,
            pace: self.vitals.stopwatch.pace,
            shed_permit: &self.shed_permit.available,
            review,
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

    fn is_feeding(&self) -> bool {
        self.sessions.values().any(|session| session.feed.is_active())
    }
}
