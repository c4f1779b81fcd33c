//! Everything that can go wrong, and how it is put right.
//!
//! To add a fault: add a variant, say what [`Sim::inject`] and [`Sim::heal`] do with it, and give it a
//! strike in `scenario.rs`. If it can make a node useless, teach `Sim::is_working` about it.

use std::time::Duration;

use flotilla_disk::SimDisk;
use flotilla_multiraft::Input;
use flotilla_types::NodeId;

use crate::clocks::TimeSource;
use crate::coverage::Rare;
use crate::dice::secs;
use crate::disks::{EngineLoss, Restore};
use crate::machine::{DataDirectory, Ending};
use crate::network::Quality;
use crate::sim::Sim;
use crate::trace::trace;

#[derive(Clone, Debug, PartialEq)]
pub enum Fault {
    /// `kill -9`: the page cache survives.
    Kill(NodeId),
    /// Unsynced writes are lost or torn, the tmpfs is emptied, and no peer is told.
    PowerLoss(NodeId),
    /// SIGTERM.
    Retire(NodeId),
    /// SIGSTOP.
    Pause(NodeId),
    /// The node stops, and comes back with an empty disk.
    Wipe(NodeId),
    /// The node stops, and comes back with the copy that [`Sim::back_up`] took.
    Restore(NodeId, Restore),
    /// The copy that [`Sim::back_up`] took runs on a second machine, which reaches only these nodes.
    Clone(NodeId, Vec<NodeId>),
    /// The node is killed, and its directory is copied, intact, to where it finds no stamp in memory.
    Move(NodeId),
    /// The node is killed, and one of its files is damaged.
    Damage(NodeId),
    /// The node is killed, and comes back with its WAL but without the engine that goes with it.
    LoseEngine(NodeId, EngineLoss),
    /// The node will crash at a chosen point, and be restarted at once.
    Trap(NodeId, Trap),
    /// Nothing arrives in these directions, each (from, to).
    Cut(Vec<(NodeId, NodeId)>),
    /// The first node's connection to the second breaks.
    Reset(NodeId, NodeId),
    BadNetwork(NodeId, Quality),
    /// Frames between these two, and no others, take up to this long.
    LongLink(NodeId, NodeId, Duration),
    /// Its link to each peer carries this many bytes a second, each way.
    SlowLink(NodeId, u64),
    /// The catch-up connections to and from it take up to this long, while live ones are as quick as ever.
    SlowCatchUp(NodeId, Duration),
    /// A read of the engine takes up to this long, while syncs are as quick as ever.
    SlowReads(NodeId, Duration),
    /// A checkpoint takes this long, as on a drive where each of its writes waits behind a sync.
    SlowCheckpoints(NodeId, Duration),
    /// A sync takes up to this long.
    SlowDisk(NodeId, Duration),
    HungDisk(NodeId),
    /// Free space is below the reserve.
    FullDisk(NodeId),
    /// Free space is below a quarter of the reserve.
    CriticalDisk(NodeId),
    /// The engine reports this much compaction debt, from 0 to 1.
    CompactionDebt(NodeId, f32),
    /// Checkpoints, and writes that would grow the WAL's files, fail with `ENOSPC`.
    NoSpace(NodeId),
    /// The wall clock steps, to be off by this many milliseconds from now on.
    Clock(NodeId, i64),
    /// Several wall clocks are off by the same amount.
    TimeSource(TimeSource),
}

/// `everywhere` has the other nodes lose power in the same instant.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trap {
    /// After this many more writes, syncs, creations, renames and removals by the WAL.
    PowerCut {
        operations: u64,
        everywhere: bool,
    },
    /// One operation fails, after this many more.
    DiskError {
        operations: u64,
    },
    /// The same two, counting the operations of the engine rather than the WAL.
    EnginePowerCut {
        operations: u64,
        everywhere: bool,
    },
    EngineError {
        operations: u64,
    },
    /// Each checkpoint has two steps: just before the engine commits it, and just after.
    CheckpointPowerCut {
        steps: u64,
        everywhere: bool,
    },
}

impl Fault {
    /// Cuts both ways between each of `these` and each of `those`.
    pub fn partition(these: &[NodeId], those: &[NodeId]) -> Fault {
        let pairs = directions(these, those).chain(directions(those, these));
        Fault::Cut(pairs.collect())
    }

    /// `those` stop hearing `these`.
    pub fn one_way(these: &[NodeId], those: &[NodeId]) -> Fault {
        Fault::Cut(directions(these, those).collect())
    }
}

fn directions(from: &[NodeId], to: &[NodeId]) -> impl Iterator<Item = (NodeId, NodeId)> {
    from.iter()
        .flat_map(move |from| to.iter().map(move |to| (*from, *to)))
        .filter(|(from, to)| from != to)
}

impl Sim {
    /// The fault lasts until it is healed. It is returned for that purpose.
    pub fn inject(&mut self, fault: Fault) -> Fault {
        self.note_clocks();
        trace!(self, Story, "FAULT {fault:?}");
        self.coverage.hit(Rare::Fault);
        self.disturbed_at = self.now();
        self.faults.push(fault.clone());
        match fault {
            Fault::Kill(node) => self.stop(node, Ending::Exit),
            Fault::PowerLoss(node) => self.stop(node, Ending::PowerLoss),
            Fault::Retire(node) => self.retire(node),
            Fault::Pause(node) => self.machines[node].paused = self.host(node).is_some(),
            Fault::Wipe(node) => self.wipe(node),
            Fault::Restore(node, how) => {
                self.stop(
                    node,
                    if how == Restore::Files { Ending::Exit } else { Ending::PowerLoss },
                );
                self.restore(node);
            }
            Fault::Clone(node, ref reaches) => self.start_clone(node, reaches.clone()),
            Fault::Move(node) => {
                self.stop(node, Ending::Exit);
                self.machines[node].lose_memory_stamp();
            }
            Fault::Damage(node) => {
                self.stop(node, Ending::Exit);
                self.damage(node);
            }
            Fault::LoseEngine(node, how) => {
                self.stop(node, Ending::Exit);
                self.lose_engine(node, how);
            }
            Fault::Trap(node, trap) => self.arm(node, trap),
            Fault::Cut(ref directions) => self.network.cuts.extend(directions),
            Fault::Reset(node, peer) => self.reset(node, peer),
            Fault::BadNetwork(node, quality) => drop(self.network.degraded.insert(node, quality)),
            Fault::SlowDisk(node, sync_time) => self.machines[node].slow_disk = Some(sync_time),
            Fault::HungDisk(node) => self.machines[node].hung_disk = true,
            Fault::LongLink(a, b, delay) => {
                self.network.long_links.extend([((a, b), delay), ((b, a), delay)])
            }
            Fault::SlowLink(node, bytes_per_s) => self.network.limit_bandwidth(node, bytes_per_s),
            Fault::SlowCatchUp(node, delay) => drop(self.network.slow_bulk.insert(node, delay)),
            // `resources.rs` looks for these among the faults in force.
            Fault::SlowReads(..)
            | Fault::SlowCheckpoints(..)
            | Fault::FullDisk(_)
            | Fault::CriticalDisk(_)
            | Fault::CompactionDebt(..)
            | Fault::NoSpace(_) => {}
            Fault::Clock(node, error_ms) => self.machines[node].clock_error_ms = error_ms,
            Fault::TimeSource(_) => {}
        }
        fault
    }

    pub fn heal(&mut self, fault: &Fault) {
        self.note_clocks();
        trace!(self, Story, "HEAL {fault:?}");
        self.disturbed_at = self.now();
        self.faults.retain(|active| active != fault);
        match *fault {
            Fault::Kill(node)
            | Fault::PowerLoss(node)
            | Fault::Retire(node)
            | Fault::Restore(node, _)
            | Fault::Move(node)
            | Fault::Damage(node)
            | Fault::LoseEngine(node, _)
            | Fault::Wipe(node) => {
                self.machines[node].wanted = true;
                self.boot(node);
            }
            Fault::Pause(node) => {
                self.machines[node].paused = false;
                self.release_held(node);
            }
            Fault::Clone(..) => self.stop_clone(),
            Fault::Trap(node, _) => self.disarm(node),
            Fault::Cut(_) => {
                self.network.cuts.clear();
                for fault in &self.faults {
                    if let Fault::Cut(directions) = fault {
                        self.network.cuts.extend(directions);
                    }
                }
            }
            Fault::BadNetwork(node, _) => drop(self.network.degraded.remove(&node)),
            Fault::SlowDisk(node, _) => self.machines[node].slow_disk = None,
            Fault::HungDisk(node) => {
                self.machines[node].hung_disk = false;
                self.release_held(node);
                self.boot(node);
            }
            Fault::LongLink(a, b, _) => {
                self.network.long_links.retain(|&link, _| link != (a, b) && link != (b, a))
            }
            Fault::SlowLink(node, _) => self.network.lift_bandwidth_limit(node, self.agenda.now()),
            Fault::SlowCatchUp(node, _) => self.network.lift_bulk_delay(node, self.agenda.now()),
            Fault::NoSpace(node) => self.boot(node),
            Fault::SlowReads(..)
            | Fault::SlowCheckpoints(..)
            | Fault::FullDisk(_)
            | Fault::CriticalDisk(_)
            | Fault::CompactionDebt(..) => {}
            Fault::Reset(..) | Fault::Clock(..) | Fault::TimeSource(_) => {}
        }
        self.flush_pipes();
    }

    pub fn heal_all(&mut self) {
        while let Some(fault) = self.faults.first().cloned() {
            self.heal(&fault);
        }
    }

    /// A fault that cuts `node` off from every other, though not from clients.
    pub fn isolation(&self, node: NodeId) -> Fault {
        Fault::partition(&[node], &self.nodes())
    }

    pub fn cut_power_everywhere(&mut self) {
        for node in self.nodes() {
            self.inject(Fault::PowerLoss(node));
        }
    }

    fn stop(&mut self, node: NodeId, ending: Ending) {
        self.machines[node].wanted = false;
        self.end(node, ending);
    }

    fn retire(&mut self, node: NodeId) {
        let limit = self.now() + secs(2);
        let machine = &mut self.machines[node];
        machine.wanted = false;
        if let Some(process) = &mut machine.process {
            process.retire_by.get_or_insert(limit);
            self.give(node, Input::Retire);
        }
    }

    fn wipe(&mut self, node: NodeId) {
        self.stop(node, Ending::PowerLoss);
        let machine = &mut self.machines[node];
        machine.data = DataDirectory::empty(&mut self.dice, &machine.safeguards);
        machine.rebuilding = true;
        self.send_map(node, self.shape.map_delay);
    }

    fn arm(&mut self, node: NodeId, trap: Trap) {
        self.disarm(node);
        let machine = &mut self.machines[node];
        machine.trap = Some(trap);
        let (wal, engine) = (&machine.data.disk, &machine.data.engine.disk);
        let (disk, operations, plan): (_, _, fn(&SimDisk, u64)) = match trap {
            Trap::PowerCut { operations, .. } => (wal, operations, SimDisk::cut_power_after),
            Trap::DiskError { operations } => (wal, operations, SimDisk::fail_after),
            Trap::EnginePowerCut { operations, .. } => {
                (engine, operations, SimDisk::cut_power_after)
            }
            Trap::EngineError { operations } => (engine, operations, SimDisk::fail_after),
            Trap::CheckpointPowerCut { .. } => return,
        };
        plan(disk, operations);
        machine.trap_at = Some((disk.clone(), disk.operations() + operations));
    }

    pub(crate) fn disarm(&mut self, node: NodeId) {
        const NEVER: u64 = 1 << 60;
        let machine = &mut self.machines[node];
        machine.trap = None;
        machine.trap_at = None;
        for disk in [&machine.data.disk, &machine.data.engine.disk] {
            disk.cut_power_after(NEVER);
            disk.fail_after(NEVER);
        }
    }

    /// Whether `node` has a trap that is yet to spring.
    pub fn is_armed(&self, node: NodeId) -> bool {
        self.machines[node].trap.is_some()
    }

    pub(crate) fn spring_trap(&mut self, node: NodeId) {
        match self.machines[node].trap.expect("only a trap makes a disk fail") {
            Trap::PowerCut { everywhere, .. }
            | Trap::EnginePowerCut { everywhere, .. }
            | Trap::CheckpointPowerCut { everywhere, .. } => {
                for victim in if everywhere { self.nodes() } else { vec![node] } {
                    self.end(victim, Ending::PowerLoss);
                }
            }
            Trap::DiskError { .. } | Trap::EngineError { .. } => {
                self.coverage.hit(Rare::DiskError);
                self.end(node, Ending::Exit);
                self.disarm(node);
            }
        }
    }
}
