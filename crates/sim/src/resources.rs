//! How much disk space, disk speed and bandwidth the faults in force leave a node.

use std::io::{self, ErrorKind};
use std::time::Duration;

use flotilla_multiraft::Storage;
use flotilla_shard::Debt;
use flotilla_types::NodeId;

use crate::coverage::Rare;
use crate::faults::Fault;
use crate::machine::Ending;
use crate::sim::Sim;

impl Sim {
    pub(crate) fn storage(&self, node: NodeId) -> Storage {
        let debt = self.faults.iter().find_map(|fault| match *fault {
            Fault::CompactionDebt(it, compaction) if it == node => {
                Some(Debt { compaction, ..Debt::default() })
            }
            _ => None,
        });
        Storage { free_bytes: self.free_bytes(node), debt: debt.unwrap_or_default() }
    }

    pub(crate) fn free_bytes(&self, node: NodeId) -> u64 {
        let reserve = self.shape.config.disk_reserve_bytes;
        let left = self.faults.iter().filter_map(|fault| match *fault {
            Fault::FullDisk(it) if it == node => Some(reserve / 2),
            Fault::CriticalDisk(it) if it == node => Some(reserve / 8),
            Fault::NoSpace(it) if it == node => Some(0),
            _ => None,
        });
        left.min().unwrap_or(reserve * 1000)
    }

    /// Call before the WAL touches its disk. Whatever room it has made, something else has taken.
    pub(crate) fn limit_space(&self, node: NodeId) {
        let disk = &self.machines[node].data.disk;
        disk.set_capacity(if self.free_bytes(node) == 0 { disk.used_bytes() } else { u64::MAX });
    }

    /// A supervisor restarts a node on a full disk only a few times, and then leaves it to the operator.
    pub(crate) fn waits_for_space(&mut self, node: NodeId) -> bool {
        self.free_bytes(node) == 0 && self.dice.chance(0.4)
    }

    pub(crate) fn run_out_of_space(&mut self, node: NodeId) {
        self.coverage.hit(Rare::OutOfSpace);
        self.end(node, Ending::Exit);
    }

    /// The longest that a read of the engine takes, if that is longer than usual.
    pub(crate) fn slow_read_time(&self, node: NodeId) -> Option<Duration> {
        self.faults.iter().find_map(|fault| match *fault {
            Fault::SlowReads(it, read_time) if it == node => Some(read_time),
            _ => None,
        })
    }

    /// Slow links and slow reads can stall a shard though it has a majority. That is a known limit.
    pub(crate) fn may_stall_its_shards(&self, node: NodeId) -> bool {
        self.network.bandwidth.contains_key(&node) || self.slow_read_time(node).is_some()
    }
}

pub(crate) fn is_out_of_space(error: &(dyn std::error::Error + 'static)) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == ErrorKind::StorageFull)
}
