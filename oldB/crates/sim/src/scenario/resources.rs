//! Strikes that leave a node running, but short of bandwidth, disk speed or disk space.

use flotilla_types::NodeId;

use crate::dice::{ms, secs};
use crate::faults::Fault;
use crate::sim::Sim;

impl Sim {
    pub(super) fn slow_link(&mut self, node: NodeId) {
        let bytes_per_s = 1 << self.dice.within(9..=20);
        self.inject(Fault::SlowLink(node, bytes_per_s));
        self.burst(60, secs(1));
    }

    pub(super) fn slow_reads(&mut self, node: NodeId) {
        let read_time = self.dice.span(ms(20), secs(2));
        self.inject(Fault::SlowReads(node, read_time));
        self.burst(60, secs(1));
    }

    /// The leader goes, and the election turns on a voter whose syncs may outlast a ballot.
    pub(super) fn slow_voter(&mut self, node: NodeId) {
        let shard = self.busy_shard();
        let voter = self.dice.pick(self.map.replicas(shard));
        let sync_time = self.dice.span(ms(300), secs(3));
        self.inject(Fault::SlowDisk(voter, sync_time));
        self.take_away(self.leader(shard).unwrap_or(node));
        self.burst(30, secs(3));
        self.run_for(secs(3));
    }

    /// Compaction falls so far behind that the node refuses every write, and takes no entries.
    pub(super) fn run_into_debt(&mut self, node: NodeId) {
        self.inject(Fault::CompactionDebt(node, 1.0));
        self.burst(60, secs(1));
    }

    pub(super) fn fill_disk(&mut self, node: NodeId) {
        let fault: fn(NodeId) -> Fault = self.dice.pick(&[Fault::CriticalDisk, Fault::NoSpace]);
        let everywhere = self.dice.chance(0.2);
        for node in self.nodes().into_iter().filter(|&it| everywhere || it == node) {
            self.inject(fault(node));
        }
        self.burst(60, secs(1));
    }
}
