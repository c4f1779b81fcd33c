//! The host: one node's replicas, and everything that they share.
//!
//! [`Host::turn`] is the outline. `inputs` come in through the `gate`, `vitals` weigh up the node,
//! multi-appends are checked and made, the lanes run, and `outputs` merges what they made. `beat` is
//! the slow housekeeping, and `status` answers questions between turns.

mod beat;
mod capacity;
mod damage;
mod gate;
mod inputs;
mod outputs;
mod review;
mod status;
mod traffic;
mod vitals;

use std::sync::Arc;
use std::time::Duration;

use flotilla_placement::ClusterMap;
use flotilla_shard::{Damage, View};
use flotilla_types::{BatchNo, Moment, NodeId, Now, WallTime};
use flotilla_witness::Gate;

use self::beat::EntryWindow;
use self::gate::Healing;
use self::review::Reviews;
use self::vitals::Vitals;
use crate::balance::TransferBudget;
use crate::catch_up::{Feed, Intake};
use crate::checkpoint::Checkpointer;
use crate::entries::LogSpan;
use crate::env::Env;
use crate::lane::Lane;
use crate::links::Link;
use crate::multi_append::{Batching, MultiAppends};
use crate::peers::Peers;
use crate::refill::{OtherCopies, Refill};
use crate::report::Counters;
use crate::retention::Retention;
use crate::stoppable::StoppableCheck;
use crate::syncs::Syncs;
use crate::throttle::Throttle;
use crate::{Config, Cores, Identity, Map, Output, Release, Request, Suspicion};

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
    copies: OtherCopies,
    bad_blocks: Vec<Damage>,
    peers: Peers,
    sessions: Map<NodeId, Session>,
    sessions_begun: u64,
    intake: Intake,
    checkpointer: Checkpointer,
    syncs: Syncs,
    view: Arc<dyn View>,
    retention: Retention,
    release: Option<Release>,
    vitals: Vitals,
    /// Every replica must look at its surroundings again.
    needs_review: bool,
    reviews: Reviews,
    entry_window: EntryWindow,
    transfer_budget: TransferBudget,
    scrubbed_until: WallTime,
    multi_appends: MultiAppends,
    batching: Batching,
    throttle: Throttle<Request>,
    next_beat_at: Moment,
    next_suspicion_at: Moment,
    /// The node's own share. Lanes count the rest.
    counters: Counters,
}

/// Everything that lasts as long as one connection to a peer.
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
    pub retention: Retention,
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
        let Recovered { lanes, checkpointer, syncs, view, gate, retention, suspicion } = recovered;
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
            copies: OtherCopies::default(),
            bad_blocks: Vec::new(),
            peers: Peers::default(),
            sessions: Map::default(),
            sessions_begun: 0,
            checkpointer,
            syncs,
            view,
            retention,
            release: None,
            needs_review: false,
            reviews: Reviews::default(),
            transfer_budget: TransferBudget::default(),
            scrubbed_until: now.wall,
            multi_appends: MultiAppends::default(),
            batching: Batching::default(),
            throttle: Throttle::new(now.moment),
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
        self.next_suspicion_at =
            now.moment + self.peers.suspect(awake, self.config.suspect_after, &self.neighbours);
        let is_beat = self.next_beat_at <= now.moment;
        if is_beat {
            self.beat(awake);
        }
        self.take_stock(awake);
        self.tend_throttle();
        self.install_snapshots();

        let began_review = self.tend_review();
        let fires = self.tend_batching_timer();
        self.run_replicas(fires, cores);

        let was_log_full = self.is_log_full();
        self.collect(awake, out);
        let testimony = self.gate.check.testimony();
        let is_awaited = self.vitals.health.catching_up || self.vitals.health.disk_low;
        let (lanes, retention) = (&mut self.lanes, &mut self.retention);
        self.checkpointer.advance(lanes, &self.syncs, testimony, retention, is_awaited, out);
        self.let_batches_through(was_log_full);
        self.checkpointer.write_snapshots_if_due(now.moment, &mut self.intake, out);
        self.check_healing(out);
        out.refill_due = self.refill == Refill::Due;
        self.catch_up(is_beat, out);
        self.send_frames(is_beat, fires, out);
        if self.neighbours_are_stale && (is_beat || began_review) {
            out.neighbours_changed |= self.find_neighbours();
        }
    }

    /// The driver keeps any later [batch](Output::batch) back, in order, until a turn raises this.
    /// Those that it then lets go should share one sync, after that turn's release.
    pub fn writable_through(&self) -> BatchNo {
        self.syncs.writable
    }

    /// Requests given before this moment wait until then, so the driver need not hurry with them.
    pub fn takes_requests_at(&self) -> Moment {
        self.batching.fires_at()
    }

    /// How long the node lets work gather at present. Zero unless it is busy.
    pub fn batching_period(&self) -> Duration {
        self.batching.period(self.vitals.now.moment)
    }

    /// The next turn should not begin before this, whatever arrives. Call it after a turn.
    pub fn rests_until(&self) -> Moment {
        self.batching.rests_until(self.vitals.now.moment)
    }

    /// Whether frames are held for a sync, whose report then ends the rest early. Peers and clients
    /// are best left out of that turn, since what they bring would need a sync of its own.
    pub fn awaits_sync(&self) -> bool {
        self.batching.is_holding()
    }

    /// When to take a turn even if no input has come. In the past if work is left over.
    pub fn next_turn(&self) -> Moment {
        let lanes = self.lanes.iter().map(Lane::wake_at);
        let sessions = self.sessions.values().map(|it| it.feed.wake_at());
        let own = [
            self.review_due_at(),
            if self.waits_for_batching_timer() { self.batching.fires_at() } else { Moment::NEVER },
            self.throttle.wake_at(),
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
            self.vitals.paused_for += now.moment - before.moment;
        }
    }

    fn waits_for_batching_timer(&self) -> bool {
        self.multi_appends.sender.has_requests()
            || self.batching.is_holding()
            || self.sessions.values().any(|it| !it.link.unhurried.is_empty())
    }

    /// Returns whether the timer has come due. It starts again only if there are requests to send.
    fn tend_batching_timer(&mut self) -> bool {
        let (now, sender) = (self.vitals.now.moment, &self.multi_appends.sender);
        let fires = self.batching.fires_at() <= now;
        if fires && sender.has_requests() {
            self.batching.fire(now, sender.in_flight(), self.neighbours.len(), &self.config);
        }
        fires
    }

    fn run_replicas(&mut self, fires: bool, cores: &impl Cores) {
        // Taken out for the while, since `env` borrows the rest of the host.
        let mut lanes = std::mem::take(&mut self.lanes);
        let mut multi_appends = std::mem::take(&mut self.multi_appends);
        let env = self.env();
        let review = &self.reviews.current;
        multi_appends.run(fires, &mut lanes, &env, cores, |lane| {
            if lane.wake_at() <= env.now || (env.review_stride > 0 && lane.is_reviewing()) {
                lane.run(review, &env);
            }
        });
        (self.lanes, self.multi_appends) = (lanes, multi_appends);
    }

    pub(crate) fn env(&self) -> Env<'_> {
        Env {
            config: &self.config,
            me: self.me,
            seed: self.seed,
            now: self.vitals.now.moment,
            unpaused: self.vitals.now.moment - self.vitals.paused_for,
            wall: self.vitals.now.wall,
            peers: &self.peers,
            gate: &self.gate.check,
            map: self.map.as_deref(),
            view: &self.view,
            log: LogSpan {
                oldest: self.retention.wanted().max(self.vitals.storage.oldest_batch),
                checkpoint: self.checkpointer.began(),
                current: self.syncs.issued.next(),
            },
            synced: self.syncs.synced,
            suspicion: self.suspicion,
            awaits_witnesses: !self.gate.check.is_open(),
            health: self.vitals.health,
            backlogged: self.is_backlogged(),
            ration_bytes: self.vitals.ration.bytes(),
            buffers_full: self.vitals.buffers_full,
            log_congested: self.vitals.log_congested,
            stopped_backlog_full: self.vitals.stopped_backlog_full,
            ahead_id_bytes: self.vitals.ahead_id_bytes,
            replay_share_bytes: self.vitals.replay_share_bytes,
            read_backlog_share_bytes: self.vitals.read_backlog_share_bytes,
            checkpoint_stride: self.checkpointer.stride(&self.config),
            review_stride: self.reviews.stride,
            entry_window_bytes: self.entry_window.bytes,
            routine_tick: self.vitals.routine_tick,
            beat: self.own_beat(),
            trouble: self.vitals.meter.trouble,
            cut_for: self.vitals.meter.controller.reason,
            even_share: self.vitals.even_share,
            transfer_budget: &self.transfer_budget,
            review: None,
        }
    }

    fn is_feeding(&self) -> bool {
        self.sessions.values().any(|session| session.feed.is_active())
    }
}
