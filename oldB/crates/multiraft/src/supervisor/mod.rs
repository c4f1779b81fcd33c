//! What a node decides for all of its shards together: liveness, balance, checkpoints and disk space.
//!
//! `inputs` come in through the `gate`, `vitals` weigh up the node, and `outputs` merges what the worker
//! has made. `heartbeat` is the slow housekeeping. The supervisor holds no replica. A method that
//! reaches one takes the [`Worker`], and the worker sees the supervisor only as an [`Env`].

pub mod balance;
mod capacity;
pub mod checkpoint;
mod damage;
mod gate;
pub mod health;
mod heartbeat;
mod inputs;
mod outputs;
pub mod peers;
pub mod pressure;
pub mod refill;
pub mod retention;
mod review;
mod sessions;
mod status;
pub mod stoppable;
mod traffic;
mod vitals;

use std::collections::BTreeMap;
use std::sync::Arc;

use flotilla_placement::ClusterMap;
use flotilla_shard::{Damage, View};
use flotilla_types::{Moment, NodeId, Now, WallTime};
use flotilla_witness::Gate;

use self::balance::TransferBudget;
use self::checkpoint::Checkpointer;
use self::gate::Healing;
use self::heartbeat::EntryWindow;
use self::peers::Peers;
use self::refill::{OtherCopies, Refill};
use self::retention::Retention;
use self::review::Reviews;
use self::sessions::Session;
use self::stoppable::StoppableCheck;
use self::vitals::Vitals;
use crate::api::report::Counters;
use crate::catch_up::Intake;
use crate::replica::raft::entries::LogSpan;
use crate::worker::Worker;
use crate::worker::env::Env;
use crate::worker::syncs::Syncs;
use crate::{Config, Identity, Map, Output, Release, Suspicion};

pub struct Supervisor {
    pub config: Config,
    pub me: Identity,
    seed: u64,
    pub map: Option<Arc<ClusterMap>>,
    pub neighbours: Vec<NodeId>,
    neighbours_are_stale: bool,
    gate: Gate,
    /// Why the disk may have been restored from a copy, until the node has healed or is vouched for.
    suspicion: Option<Suspicion>,
    /// The driver has yet to be told that the stamps may prove the disk current.
    is_unproved: bool,
    healing: Healing,
    pub awaited: BTreeMap<NodeId, u64>,
    pub stoppable: StoppableCheck,
    refill: Refill,
    copies: OtherCopies,
    bad_blocks: Vec<Damage>,
    peers: Peers,
    sessions: Map<NodeId, Session>,
    sessions_begun: u64,
    intake: Intake,
    pub checkpointer: Checkpointer,
    pub syncs: Syncs,
    pub view: Arc<dyn View>,
    pub retention: Retention,
    release: Option<Release>,
    pub vitals: Vitals,
    /// Every replica must look at its surroundings again.
    needs_review: bool,
    pub reviews: Reviews,
    entry_window: EntryWindow,
    transfer_budget: TransferBudget,
    scrubbed_until: WallTime,
    next_heartbeat_at: Moment,
    next_suspicion_at: Moment,
    /// The node's own share. Lanes count the rest.
    counters: Counters,
}

/// What a supervisor starts from, as read back from the disk.
pub(crate) struct Recovered {
    pub checkpointer: Checkpointer,
    pub syncs: Syncs,
    pub view: Arc<dyn View>,
    pub gate: Gate,
    pub retention: Retention,
    pub suspicion: Option<Suspicion>,
}

impl Supervisor {
    pub(crate) fn new(
        config: Config,
        me: Identity,
        seed: u64,
        now: Now,
        recovered: Recovered,
    ) -> Supervisor {
        let Recovered { checkpointer, syncs, view, gate, retention, suspicion } = recovered;
        Supervisor {
            intake: Intake::new(me, &config),
            vitals: Vitals::new(now, config.heartbeat_interval),
            entry_window: EntryWindow::new(config.entry_cache_bytes),
            config,
            me,
            seed,
            map: None,
            neighbours: Vec::new(),
            neighbours_are_stale: true,
            gate,
            suspicion,
            is_unproved: suspicion.is_some(),
            healing: Healing::Underway { check_at: now.moment },
            awaited: BTreeMap::new(),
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
            next_heartbeat_at: now.moment,
            next_suspicion_at: Moment::NEVER,
            counters: Counters::default(),
        }
    }

    fn read_clocks(&mut self, now: Now) {
        let before = std::mem::replace(&mut self.vitals.now, now);
        if now.moment - before.moment >= self.config.suspect_after {
            self.peers.on_waking(now.moment);
            self.vitals.paused_for += now.moment - before.moment;
        }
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
            stopped_backlog_full: self.vitals.stopped_backlog_full,
            ahead_id_bytes: self.vitals.ahead_id_bytes,
            replay_share_bytes: self.vitals.replay_share_bytes,
            read_backlog_share_bytes: self.vitals.read_backlog_share_bytes,
            checkpoint_stride: self.checkpointer.stride(&self.config),
            review_stride: self.reviews.stride,
            entry_window_bytes: self.entry_window.bytes,
            routine_tick: self.vitals.routine_tick,
            heartbeat: self.own_heartbeat(),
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

    /// Does what the node's timers and inputs call for before replicas run. Returns `None` if the disk
    /// is convicted, and the host must do nothing more.
    pub fn begin_turn(&mut self, worker: &mut Worker, now: Now, out: &mut Output) -> Option<Turn> {
        self.read_clocks(now);
        if !self.tend_gate(worker, out) {
            return None;
        }
        let awake = self.vitals.awake.advance(now.moment);
        self.next_suspicion_at =
            now.moment + self.peers.suspect(awake, self.config.suspect_after, &self.neighbours);
        let is_heartbeat = self.next_heartbeat_at <= now.moment;
        if is_heartbeat {
            self.heartbeat(worker, awake);
        }
        self.take_stock(worker, awake);
        // Only this node's own stop refuses writes. Another's must still hold them back.
        let others = self.vitals.majority_pressure.min(0.99);
        worker.tend_throttle(now.moment, self.vitals.slowing_pressure().max(others));
        self.install_snapshots(worker);
        Some(Turn { awake, is_heartbeat, began_review: self.tend_review(worker) })
    }

    /// Makes one log batch and one frame for each peer of what the replicas have produced.
    pub fn end_turn(&mut self, worker: &mut Worker, turn: Turn, fires: bool, out: &mut Output) {
        let (Turn { awake, is_heartbeat, began_review }, now) = (turn, self.vitals.now);
        let was_log_full = self.is_log_full();
        self.collect(worker, awake, out);
        let testimony = self.gate.check.testimony();
        let is_awaited = self.vitals.health.catching_up || self.vitals.health.disk_low;
        let (lanes, retention) = (&mut worker.lanes, &mut self.retention);
        self.checkpointer.advance(lanes, &self.syncs, testimony, retention, is_awaited, out);
        self.let_batches_through(was_log_full);
        self.checkpointer.write_snapshots_if_due(now.moment, &mut self.intake, out);
        self.check_healing(worker, out);
        out.refill_due = self.refill == Refill::Due;
        self.catch_up(worker, is_heartbeat, out);
        self.send_frames(worker, is_heartbeat, fires, out);
        if self.neighbours_are_stale && (is_heartbeat || began_review) {
            out.neighbours_changed |= self.find_neighbours(worker);
        }
    }

    /// When it needs a turn even if no input has come.
    pub fn wake_at(&self, worker: &Worker) -> Moment {
        let feeds = self.sessions.values().map(|it| it.feed.wake_at());
        let has_unhurried = self.sessions.values().any(|it| !it.link.unhurried.is_empty());
        let own = [
            self.review_due_at(worker),
            if has_unhurried { worker.batching.fires_at() } else { Moment::NEVER },
            self.next_heartbeat_at,
            self.next_suspicion_at,
            self.intake.wake_at(),
            self.gate.next_deadline(),
        ];
        feeds.chain(own).min().unwrap_or(Moment::NEVER)
    }
}

/// What the beginning of a turn has to tell its end.
pub struct Turn {
    awake: Moment,
    is_heartbeat: bool,
    began_review: bool,
}
