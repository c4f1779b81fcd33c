//! What a node decides for all of its shards together: liveness, balance, checkpoints and disk space.
//!
//! `inputs` come in through the `gate`, and go to a worker's `desk`. `turn` is the outline: `vitals` weigh up
//! the node, and `outputs` merges what workers have made. `heartbeat` is the slow housekeeping.
//!
//! The supervisor has no thread and holds no replica. Workers' threads take turns with it, so what it does
//! for a frame or a batch must not grow with the writes in it.

mod batching;
mod capacity;
pub mod checkpoint;
mod damage;
pub mod desk;
pub mod errands;
mod gate;
mod heartbeat;
mod inputs;
pub mod link;
mod neighbours;
mod outputs;
pub mod pieces;
pub mod pressure;
pub mod purge;
pub mod refill;
pub mod restore;
pub mod retention;
mod review;
mod routing;
mod sessions;
mod status;
pub mod stoppable;
pub mod syncs;
mod traffic;
pub mod turn;
mod vitals;

use std::collections::BTreeMap;
use std::sync::Arc;

use flotilla_placement::ClusterMap;
use flotilla_shard::{Damage, View};
use flotilla_types::{AwaitedPeer, Awake, Moment, NodeId, Now, WallTime};
use flotilla_witness::Gate;

use self::batching::Batching;
use self::checkpoint::Checkpointer;
use self::desk::Desks;
use self::gate::Healing;
use self::heartbeat::EntryWindow;
use self::neighbours::NeighbourSearch;
use self::purge::Purges;
use self::refill::{OtherCopies, Refill};
use self::retention::Retention;
use self::review::Reviews;
use self::sessions::Session;
use self::stoppable::StoppableCheck;
use self::syncs::Syncs;
use self::vitals::Vitals;
use crate::api::report::Counters;
use crate::balance::TransferBudget;
use crate::catch_up::{Budget, Intake};
use crate::format::frame::Settled;
use crate::peers::Peers;
use crate::raft_types::entries::LogSpan;
use crate::replica::env::{Env, Facts};
use crate::{Config, Identity, Map, Outlook, Release, Suspicion, Worker};

pub struct Supervisor {
    config: Arc<Config>,
    desks: Desks,
    /// The worker that ended a turn last. It is the one to wake for the node's own timers.
    timekeeper: usize,
    /// Some input has come since any turn began.
    has_news: bool,
    batching: Batching,
    settled: Settled,
    me: Identity,
    seed: u64,
    map: Option<Arc<ClusterMap>>,
    neighbours: Vec<NodeId>,
    neighbour_search: NeighbourSearch,
    gate: Gate,
    /// Why the disk may have been restored from a copy, until the node has healed or is vouched for.
    suspicion: Option<Suspicion>,
    /// The driver has yet to be told that the stamps may prove the disk current.
    is_unproved: bool,
    vouch: gate::Vouch,
    vouches: u32,
    healing: Healing,
    /// By worker.
    awaited: Vec<BTreeMap<AwaitedPeer, u64>>,
    stoppable: StoppableCheck,
    purges: Purges,
    /// The founding map names this very disk.
    is_founder: bool,
    founds_late: bool,
    refill: Refill,
    copies: OtherCopies,
    bad_blocks: Vec<Damage>,
    /// Those that may have held any of the host's own records.
    bad_host_blocks: Vec<Damage>,
    peers: Peers,
    sessions: Map<NodeId, Session>,
    sessions_begun: u64,
    intake: Intake,
    /// For the feeds of all sessions, and the intake.
    repair_budget: Budget,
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
    transfer_budget: Arc<TransferBudget>,
    proven_date: Arc<crate::ProvenDate>,
    scrubbed_until: WallTime,
    next_heartbeat_at: Moment,
    /// The next turn that ends sends it.
    owes_heartbeat: bool,
    next_suspicion_at: Moment,
    /// The node's own share. Workers count the rest.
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
    pub proven_date: Arc<crate::ProvenDate>,
}

impl Supervisor {
    pub(crate) fn new(
        config: Config,
        me: Identity,
        seed: u64,
        now: Now,
        recovered: Recovered,
        workers: &[Worker],
    ) -> Supervisor {
        let Recovered { checkpointer, syncs, view, gate, retention, suspicion, proven_date } =
            recovered;
        Supervisor {
            intake: Intake::new(me, &config),
            repair_budget: Budget::new(&config),
            vitals: Vitals::new(now, config.heartbeat_interval),
            entry_window: EntryWindow::new(config.entry_cache_bytes),
            config: Arc::new(config),
            desks: Desks::new(workers),
            timekeeper: 0,
            has_news: false,
            batching: Batching::default(),
            settled: Settled::default(),
            me,
            seed,
            map: None,
            neighbours: Vec::new(),
            neighbour_search: NeighbourSearch::default(),
            gate,
            suspicion,
            is_unproved: suspicion.is_some(),
            vouch: gate::Vouch::Recorded(flotilla_types::BatchNo(0)),
            vouches: 0,
            healing: Healing::Underway { check_at: now.moment },
            awaited: vec![BTreeMap::new(); workers.len()],
            stoppable: StoppableCheck::default(),
            purges: Purges::default(),
            is_founder: false,
            founds_late: false,
            refill: Refill::NotNeeded,
            copies: OtherCopies::default(),
            bad_blocks: Vec::new(),
            bad_host_blocks: Vec::new(),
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
            transfer_budget: Arc::default(),
            proven_date,
            scrubbed_until: now.wall,
            next_heartbeat_at: now.moment,
            owes_heartbeat: false,
            next_suspicion_at: Moment::NEVER,
            counters: Counters::default(),
        }
    }

    /// Returns the moment, and the same on the awake clock. Another thread may have read a later one.
    fn read_clocks(&mut self, mut now: Now) -> (Moment, Awake) {
        now.moment = now.moment.max(self.vitals.now.moment);
        now.steady = now.steady.max(self.vitals.now.steady);
        let before = std::mem::replace(&mut self.vitals.now, now);
        let awake = self.vitals.awake.advance(now.moment);
        // To its peers, a node with a stuck worker is paused. Nor do reviews tell its replicas that they are down.
        let (gap, is_stuck) = (now.moment - before.moment, self.has_stuck_worker());
        if gap >= self.config.suspect_after || is_stuck {
            self.peers.on_waking(now.moment);
        }
        if gap > crate::peers::OVERDUE_HEARTBEATS * self.config.heartbeat_interval || is_stuck {
            self.vitals.paused_for += now.steady - before.steady;
        }
        (now.moment, awake)
    }

    /// For a worker to run with, or to report from.
    pub fn outlook(&self) -> Outlook {
        Outlook {
            config: self.config.clone(),
            peers: self.peers.clone(),
            map: self.map.clone(),
            view: self.view.clone(),
            transfer_budget: self.transfer_budget.clone(),
            proven_date: self.proven_date.clone(),
            facts: self.facts(),
        }
    }

    /// For asking a replica something between turns. No replica may run with it.
    pub(crate) fn env(&self) -> Env<'_> {
        Env {
            config: &self.config,
            peers: &self.peers,
            map: self.map.as_deref(),
            view: &self.view,
            transfer_budget: &self.transfer_budget,
            proven_date: &self.proven_date,
            review: None,
            synced: self.desks.iter().fold(self.syncs.synced, |synced, desk| desk.synced(synced)),
            facts: self.facts(),
        }
    }

    fn facts(&self) -> Facts {
        Facts {
            me: self.me,
            seed: self.seed,
            now: self.vitals.now.moment,
            steady: self.vitals.now.steady,
            unpaused: self.vitals.unpaused(),
            wall: self.vitals.now.wall,
            log: LogSpan {
                oldest: self.retention.wanted().max(self.vitals.storage.oldest_batch),
                checkpoint: self.checkpointer.began(),
                current: self.syncs.issued.next(),
            },
            suspicion: self.suspicion,
            vouches: self.vouches,
            last_sync: self.syncs.last_wait,
            awaits_witnesses: !self.gate.check.is_open(),
            health: self.vitals.health,
            is_disk_scarce: self.vitals.storage.usable_bytes()
                < self.config.scarce_disk_bytes().end,
            busy_workers: self.desks.busy(self.vitals.now.moment),
            backlogged: self.is_backlogged(),
            log_reserve_bytes: self.log_reserve_bytes(),
            ration_bytes: self.vitals.ration.bytes(),
            buffers_full: self.vitals.buffers_full,
            stopped_backlog_full: self.vitals.stopped_backlog_full,
            ahead_id_bytes: self.vitals.ahead_id_bytes,
            replay_share_bytes: self.vitals.replay_share_bytes,
            spare_bytes: self.vitals.spare_bytes,
            read_backlog_share_bytes: self.vitals.read_backlog_share_bytes,
            entry_window_bytes: self.entry_window.bytes,
            routine_tick: self.vitals.routine_tick,
            heartbeat: self.own_heartbeat(),
            trouble: self.vitals.meter.trouble,
            cut_for: self.vitals.meter.controller.reason,
            even_share: self.vitals.even_share,
            leaderless: self.vitals.leaderless,
        }
    }

    fn is_feeding(&self) -> bool {
        self.sessions.values().any(|session| session.feed.is_active())
    }
}
