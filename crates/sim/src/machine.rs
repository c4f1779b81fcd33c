//! A node's hardware, which outlives its processes, and how a process starts and ends on it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::error::Error;
use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::time::Duration;

use flotilla_disk::SimDisk;
use flotilla_multiraft::{
    Config, Counters, Host, Identity, Input, JobKind, OneCore, Recovery, RecoveryError, inspect,
};
use flotilla_placement::ClusterMap;
use flotilla_shard::Engine;
use flotilla_types::{BatchNo, Incarnation, Moment, NodeId, ShardId};
use flotilla_wal::{OpenError, Reach, Wal};
use flotilla_witness::{Custody, Place, Safeguards, StampFiles};

use crate::admission::FrontEnd;
use crate::check::{OrdersToKeep, Pledges, Tick, WalModel};
use crate::clients::Attempt;
use crate::clones::{CLONE, ClonedNode};
use crate::coverage::Rare;
use crate::dice::{Dice, ms};
use crate::driver::ProcessEvent;
use crate::engine::{SimEngine, State};
use crate::faults::Trap;
use crate::loops::Loop;
use crate::network::Session;
use crate::shape::Shape;
use crate::sim::{Event, Sim};
use crate::storage::LogWriter;
use crate::trace::trace;

/// Everything that a node has stored.
pub(crate) struct DataDirectory {
    pub incarnation: Incarnation,
    pub disk: Arc<SimDisk>,
    /// The witness's files, kept apart so that traps and caps count only the log's.
    pub papers: Arc<SimDisk>,
    pub engine: State,
    pub map: Option<Arc<ClusterMap>>,
    /// What the host was told is durable here.
    pub pledges: Pledges,
    pub wal_model: WalModel,
    pub last_handed_out: BatchNo,
    pub checkpoints: u64,
    pub starts_since_checkpoint: u64,
    pub orders_to_keep: OrdersToKeep,
    /// By its start, or its last release since.
    pub is_cap_lifted: bool,
    /// It has been restored or damaged, so the node may give it up at any time.
    pub tainted: bool,
    /// The next start begins a new incarnation.
    pub condemned: bool,
    /// A strict rejoin is due or under way.
    pub suspected: bool,
    /// That ended with a vouch, and the host has yet to confirm its stamps. So the disk does not know of it.
    pub has_unsaved_vouch: bool,
}

impl DataDirectory {
    pub fn empty(dice: &mut Dice, safeguards: &Safeguards) -> DataDirectory {
        let papers = Arc::new(SimDisk::new(dice.bits()));
        let (custody, _) = Custody::open(papers.clone(), &[], safeguards).expect("it is empty");
        let seed = dice.bits();
        DataDirectory {
            incarnation: custody.incarnation(),
            papers,
            disk: Arc::new(SimDisk::new(seed)),
            engine: State::empty(!seed),
            map: None,
            pledges: Pledges::default(),
            wal_model: WalModel::default(),
            last_handed_out: BatchNo(0),
            checkpoints: 0,
            starts_since_checkpoint: 0,
            orders_to_keep: OrdersToKeep::default(),
            is_cap_lifted: false,
            tainted: false,
            condemned: false,
            suspected: false,
            has_unsaved_vouch: false,
        }
    }
}

pub(crate) struct Machine {
    pub id: NodeId,
    pub data: DataDirectory,
    pub backup: Option<DataDirectory>,
    pub safeguards: Safeguards,
    /// For the stamp file.
    pub other_disk: Arc<SimDisk>,
    pub garbled: Option<&'static [u8]>,
    /// Whether what it garbles passes its checksums.
    pub forges: bool,
    /// Only so many may fail to decode.
    pub misread_frames: u64,
    pub process: Option<Process>,
    pub boots: u64,
    /// Whether its supervisor restarts the process when it stops.
    pub wanted: bool,
    pub removed: bool,
    /// It lost its data, and some group may still count its old incarnation as a voter.
    pub rebuilding: bool,
    /// It is told of no newer map than this.
    pub map_held_at: Option<Arc<ClusterMap>>,
    pub paused: bool,
    pub slow_disk: Option<Duration>,
    pub hung_disk: bool,
    pub trap: Option<Trap>,
    /// The disk, and the operation on it, that the trap makes fail.
    pub trap_at: Option<(Arc<SimDisk>, u64)>,
    pub clock_error_ms: i64,
    /// It lasts as the tmpfs does.
    proven_date: Arc<flotilla_multiraft::ProvenDate>,
    /// Until then, peers may go by a reading from when its clock was far behind.
    pub seems_behind_until: Moment,
}

impl Machine {
    /// Its safeguards, and the disk for its stamp file.
    pub fn blank_stamps(id: NodeId, shape: &Shape) -> (Safeguards, Arc<SimDisk>) {
        let disk = Arc::new(SimDisk::new(id.0.into()));
        let stamp_file =
            shape.stamp_file.then(|| Place { disk: disk.clone(), name: "stamp".into() });
        let safeguards = Safeguards {
            strict_rejoin: shape.strict_rejoin,
            memory: empty_tmpfs(),
            stamp_file,
            syncs_own_stamp: false,
        };
        (safeguards, disk)
    }

    pub fn new(id: NodeId, shape: &Shape, dice: &mut Dice) -> Machine {
        let skew_ms = shape.clock_skew.as_millis() as u64;
        let (safeguards, disk) = Machine::blank_stamps(id, shape);
        Machine {
            id,
            data: DataDirectory::empty(dice, &safeguards),
            safeguards,
            backup: None,
            other_disk: disk,
            garbled: None,
            forges: false,
            misread_frames: 0,
            process: None,
            boots: 0,
            wanted: true,
            removed: false,
            rebuilding: false,
            map_held_at: None,
            paused: false,
            slow_disk: None,
            hung_disk: false,
            trap: None,
            trap_at: None,
            clock_error_ms: dice.within(0..=2 * skew_ms) as i64 - skew_ms as i64,
            proven_date: Arc::default(),
            seems_behind_until: Moment(0),
        }
    }

    /// As at a reboot. A strict rejoin is then due, unless the stamp file proves the disk.
    pub fn lose_memory_stamp(&mut self) {
        (self.safeguards.memory, self.proven_date) = (empty_tmpfs(), Arc::default());
        self.data.suspected |= self.safeguards.stamp_file.is_none();
    }

    pub fn disk_has_failed(&self) -> bool {
        self.trap_at.as_ref().is_some_and(|(disk, at)| disk.operations() > *at)
    }

    pub fn running(&mut self) -> &mut Process {
        self.process.as_mut().expect("events reach only running processes")
    }
}

fn empty_tmpfs() -> Option<Place> {
    Some(Place { disk: Arc::new(SimDisk::new(0)), name: "stamp".into() })
}

pub(crate) struct Machines {
    pub nodes: Vec<Machine>,
    pub clone: Option<ClonedNode>,
}

impl Machines {
    pub fn iter(&self) -> impl Iterator<Item = &Machine> {
        self.nodes.iter()
    }
}

impl Index<NodeId> for Machines {
    type Output = Machine;
    fn index(&self, node: NodeId) -> &Machine {
        match &self.clone {
            Some(clone) if node == CLONE => &clone.machine,
            _ => &self.nodes[node.0 as usize - 1],
        }
    }
}

impl IndexMut<NodeId> for Machines {
    fn index_mut(&mut self, node: NodeId) -> &mut Machine {
        match &mut self.clone {
            Some(clone) if node == CLONE => &mut clone.machine,
            _ => &mut self.nodes[node.0 as usize - 1],
        }
    }
}

pub(crate) struct Process {
    pub host: Host,
    pub front_end: FrontEnd,
    pub log: LogWriter,
    pub engine: SimEngine,
    pub custody: Custody,
    /// The host's monotonic clock counts from here.
    pub started: Moment,
    pub loops: Vec<Loop>,
    /// The wall clock was far behind when the turn began that has ended last.
    pub ran_behind: bool,
    /// When it did. A pause may have held it up since.
    pub turn_began: Moment,
    /// While clocks are behind: the voters of each shard that had a request, before that turn ran.
    pub voters_before_turn: BTreeMap<ShardId, Vec<NodeId>>,
    /// When it exits at the latest, after SIGTERM.
    pub retire_by: Option<Moment>,
    /// When each thread for jobs is free again, if their number is limited.
    pub job_threads: Vec<(JobKind, Moment)>,
    pub links: BTreeMap<NodeId, Session>,
    /// Every session that it has had. Their Bulk frames may still arrive.
    pub sessions: BTreeSet<Session>,
    pub watched_links: BTreeSet<NodeId>,
    /// The requests that are owed a reply, by their ticket's tag.
    pub pending: BTreeMap<u64, (Attempt, Tick)>,
    /// Events that came due while it was paused or its disk hung.
    pub held: VecDeque<ProcessEvent>,
    /// Mere heartbeats, which do not wake the host.
    pub unread: Vec<Input>,
    pub purger: flotilla_multiraft::Purger,
    pub frames: inspect::Frames,
    pub checkpointing: bool,
    /// Damage that names no shard.
    pub has_reported_damage: bool,
    /// As of the last turn.
    pub counters: Counters,
    /// Of its first loop.
    pub turns: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ending {
    /// The page cache and the tmpfs survive, and peers see their connections close.
    Exit,
    PowerLoss,
}

type Recovered = (Host, Wal, SimEngine, Custody, StampFiles);

impl Sim {
    /// Starts the process, unless it runs already or something keeps it from starting.
    pub(crate) fn boot(&mut self, node: NodeId) {
        let machine = &mut self.machines[node];
        let can_start =
            machine.wanted && !machine.removed && !machine.hung_disk && machine.process.is_none();
        let Some(map) = machine.data.map.clone().filter(|_| can_start) else { return };
        machine.boots += 1;
        machine.data.starts_since_checkpoint += 1;
        self.disturbed_at = self.now();
        self.limit_space(node);
        let (host, wal, engine, custody, stamps) = match self.recover(node) {
            Ok(recovered) => recovered,
            Err(_) if self.machines[node].disk_has_failed() => {
                self.coverage.hit(Rare::CrashDuringRecovery);
                return self.spring_trap(node);
            }
            Err(error) if self.is_out_of_space(node, &*error) => {
                return self.run_out_of_space(node);
            }
            Err(damage) => {
                self.coverage.hit(Rare::DamageFound);
                let data = &mut self.machines[node].data;
                data.tainted |= data.engine.is_damaged;
                if let Some(RecoveryError::ForeignEngine | RecoveryError::Engine(_)) =
                    damage.downcast_ref()
                {
                    data.engine.clear();
                }
                return self.begin_new_incarnation(node, damage);
            }
        };
        trace!(self, Story, "n{node} starts, with its log at batch {}", wal.last());

        self.coverage.hit_if(host.counters().quarantined > 0, Rare::Salvaged);
        self.check_restart(node, &host, wal.last());
        let started = self.now();
        let data = &mut self.machines[node].data;
        let recovered = Pledges::of(&host, wal.last(), &self.map);
        data.pledges.check(node, &recovered);
        self.coverage.hit_if(wal.last() > data.pledges.batch, Rare::UnsyncedBatchSurvived);
        self.coverage.hit_if(wal.last() < data.last_handed_out, Rare::UnsyncedBatchLost);
        data.last_handed_out = wal.last();
        data.pledges = recovered;
        let (erase_within, boot) =
            (self.shape.erase_within.unwrap_or_default(), self.machines[node].boots);
        self.machines[node].process = Some(Process {
            purger: flotilla_multiraft::Purger::new(erase_within, boot as u32),
            front_end: FrontEnd::new(&self.shape, host.node()),
            loops: Loop::deal(host.workers(), self.shape.most_loops, &mut self.dice),
            host,
            log: LogWriter::new(wal, stamps),
            engine,
            custody,
            started,
            ran_behind: false,
            turn_began: started,
            voters_before_turn: BTreeMap::new(),
            retire_by: None,
            job_threads: Vec::new(),
            links: BTreeMap::new(),
            sessions: BTreeSet::new(),
            watched_links: BTreeSet::new(),
            pending: BTreeMap::new(),
            held: VecDeque::new(),
            unread: Vec::new(),
            frames: inspect::Frames::default(),
            checkpointing: false,
            has_reported_damage: false,
            counters: Counters::default(),
            turns: 0,
        });
        if boot > 1 || node == CLONE {
            self.machines[node].running().host.note_late_founding();
        }
        // The host founds replicas only if the map names this very disk, and only once.
        self.give(node, Input::Map(self.founding_map.clone()));
        self.give(node, Input::Map(map));
        self.plan(node, Duration::ZERO, ProcessEvent::Housekeeping);
    }

    /// An error means damage, unless the disk is full or a trap has made it fail.
    fn recover(&mut self, node: NodeId) -> Result<Recovered, Box<dyn Error>> {
        let now = self.clocks(node, self.now());
        let (mut custody, mut stamps) = self.take_custody(node)?;
        let config = Config { workers: self.draw_workers(), ..self.shape.config.clone() };
        let Machine { id, data, .. } = &self.machines[node];
        let identity = Identity { node: *id, incarnation: data.incarnation };
        let engine = data.engine.open(&self.shape).map_err(RecoveryError::Engine)?;
        let mut recovery = Recovery::begin(config, identity, self.dice.bits(), engine.view())?;
        let from = recovery.replay_from();
        let must_reach = recovery.must_reach().max(custody.must_reach());
        let reach = Reach {
            must_reach,
            last_acknowledged: custody.last_acknowledged(&stamps),
            on_partial_group: &|| Ok(()),
        };
        let (disk, options, lifts_cap) = (data.disk.clone(), self.shape.log, recovery.lifts_cap());
        self.check_cap_at_start(node, lifts_cap);
        let replay = |no, payload| recovery.replay(no, payload, &OneCore);
        let owner = Some(identity.incarnation);
        let wal = match Wal::open_for(owner, disk, options, lifts_cap, from, reach, replay) {
            _ if self.machines[node].disk_has_failed() => return Err("a trap".into()),
            Err(OpenError::Damaged(damage)) => return Err(damage.into()),
            Err(error @ OpenError::Foreign) => return Err(error.into()),
            Err(OpenError::Io(error)) if self.is_out_of_space(node, &error) => {
                return Err(error.into());
            }
            opened => opened.expect("a healthy disk can be read"),
        };
        recovery.succeed(stamps.predecessor());
        recovery.share_date(self.machines[node].proven_date.clone());
        let suspicion = custody.judge(recovery.log_end(wal.last()), &mut stamps);
        let suspicion = suspicion.expect("no trap is set here");
        self.check_suspicion(node, suspicion);
        suspicion.into_iter().for_each(|it| recovery.rejoin_strictly(it));
        recovery.set_replayed_bytes(wal.replayed_bytes());
        let host = recovery.finish(wal.last(), now, &OneCore);
        assert!(!matches!(host, Err(RecoveryError::Malformed(_))), "an undamaged log replays");
        Ok((host?, wal, engine, custody, stamps))
    }

    /// Ends the process at once, in the middle of whatever it was doing.
    pub(crate) fn end(&mut self, node: NodeId, ending: Ending) {
        trace!(self, Story, "n{node} ends: {ending:?}");
        self.disturbed_at = self.now();
        // The last sync is interrupted at a point of our choosing, not the trap's.
        let is_syncing = self.machines[node].process.as_ref().is_some_and(|it| it.log.is_syncing());
        if is_syncing {
            self.disarm(node);
        }
        let machine = &mut self.machines[node];
        machine.paused = false;
        if let Some(mut process) = machine.process.take() {
            process.log.interrupt(&machine.data.disk, ending, &mut self.dice);
            self.coverage.hit_if(is_syncing, Rare::CrashDuringSync);
            self.coverage.hit_if(process.checkpointing, Rare::CrashDuringCheckpoint);
            self.coverage
                .hit_if(process.host.condition().catch_up.is_some(), Rare::CrashDuringCatchUp);
            if is_syncing {
                self.disarm(node);
            }
            if ending == Ending::Exit {
                for (peer, session) in process.links {
                    self.close(node, peer, session);
                }
            }
            self.disconnect_followers(node);
        }
        if ending == Ending::PowerLoss {
            let Machine { data, other_disk, .. } = &self.machines[node];
            let disks = [&data.disk, &data.engine.disk, &data.papers, other_disk];
            disks.into_iter().for_each(|disk| disk.power_loss());
            self.machines[node].lose_memory_stamp();
            self.disarm(node);
        }
        let delay = self.dice.span(ms(1), ms(500));
        self.agenda.after(delay, Event::Restart(node));
        self.flush_pipes();
    }
}
