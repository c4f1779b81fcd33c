//! Strikes that the witnesses must expose. Each begins in a healthy cluster, and sees to it that one knows.

use flotilla_types::{NodeId, ShardId};

use crate::control::Change;
use crate::coverage::Rare;
use crate::dice::{ms, secs};
use crate::disks::Restore;
use crate::faults::Fault;
use crate::sim::Sim;

impl Sim {
    /// A's disk is rolled back while B or C, or both, are in reach. They may have restarted since.
    pub(super) fn roll_back_blocks(&mut self, _: NodeId) {
        let Some((shard, [a, b, c])) = self.healthy_group() else { return };
        self.back_up(a);
        if !self.outdate_backup(a, shard) {
            return;
        }
        let rollback = self.inject(Fault::Restore(a, Restore::Blocks));
        if self.dice.chance(0.5) {
            self.burst(100, secs(2));
            self.run_for(secs(2));
            for witness in self.nodes().into_iter().filter(|&node| node != a) {
                let crash = self.crash(witness);
                self.heal(&crash);
            }
        }
        if self.dice.chance(0.5) {
            let absent = self.dice.pick(&[b, c]);
            self.take_away(absent);
        }
        let noticed =
            |sim: &Sim| sim.coverage.count(Rare::Convicted) + sim.coverage.count(Rare::DamageFound);
        let before = noticed(self);
        self.heal(&rollback);
        let is_noticed = self.run_until(ms(100), secs(5), |sim| noticed(sim) > before);
        assert!(is_noticed, "no witness exposed the rollback of node {a}");
    }

    /// A and C cannot reach each other, and an image of A starts on C's side.
    pub(super) fn clone_across_a_cut(&mut self, _: NodeId) {
        let Some((shard, [a, b, c])) = self.healthy_group() else { return };
        self.back_up(a);
        let cut = self.inject(Fault::partition(&[a], &[c]));
        self.run_up_to(secs(3));
        if self.dice.chance(0.7) {
            self.back_up(a);
        }
        // A may stop only once B knows more of it than the image does. The clone then takes its
        // place with a new incarnation, and A is what has to be replaced in the end.
        if self.dice.chance(0.6) && self.outdate_backup(a, shard) && self.dice.chance(0.5) {
            self.crash(a);
            self.machines[a].rebuilding = true;
        }
        let reaches = self.dice.pick(&[vec![c], vec![b, c]]);
        let clone = self.inject(Fault::Clone(a, reaches));
        self.burst(60, secs(3));
        self.run_for(secs(2));
        if self.dice.chance(0.3) {
            self.heal(&cut);
        }
        self.run_up_to(secs(4));
        self.heal(&clone);
    }

    /// B moves to a copy of its disk. C's replica is then replaced by one that may never meet that copy, and
    /// is away while A and B commit. A stops, and B starts from the original.
    pub(super) fn return_to_an_original(&mut self, _: NodeId) {
        let Some((shard, [a, b, c])) = self.healthy_group() else { return };
        let original = self.move_to_a_copy(b);
        if !self.run_until(ms(100), secs(5), |sim| !sim.machines[b].data.suspected) {
            return;
        }
        let apart = if self.dice.chance(0.5) {
            let apart = self.inject(Fault::partition(&[b], &[c]));
            self.wipe_disk(c);
            apart
        } else {
            let apart = self.inject(Fault::Kill(b));
            if self.machines.nodes.len() < 9 {
                self.change(Change::Join);
            }
            self.change(Change::Leave(c));
            apart
        };
        self.run_for(secs(8));
        self.note_rebuilt();
        let mut later = self.map.replicas(shard).to_vec();
        later.retain(|node| ![a, b].contains(node));
        let absences = Vec::from_iter(later.into_iter().map(|node| self.inject(Fault::Kill(node))));
        self.heal(&apart);
        self.burst(20, secs(3));
        self.run_for(secs(3));
        if self.can_lose_a_disk() {
            self.crash(a);
            let stop = self.move_back(original);
            self.heal(&stop);
        }
        absences.iter().for_each(|absence| self.heal(absence));
        self.burst(20, secs(3));
        self.run_for(secs(3));
    }

    /// Heals every fault. Returns a busy shard and its three nodes, in any order, if all is then well.
    fn healthy_group(&mut self) -> Option<(ShardId, [NodeId; 3])> {
        self.can_lose_a_disk().then_some(())?;
        self.heal_all();
        self.run_until(ms(100), secs(5), |sim| sim.is_settled()).then_some(())?;
        let shard = self.busy_shard();
        let mut nodes = self.map.replicas(shard).to_vec();
        self.dice.shuffle(&mut nodes);
        // For links that a fault has only just let through.
        self.run_for(secs(2));
        Some((shard, nodes.try_into().ok()?))
    }

    /// Writes to `shard`. Returns whether `node` took the write, in which case its neighbours have
    /// saved a stamp that its backup cannot honour.
    fn outdate_backup(&mut self, node: NodeId, shard: ShardId) -> bool {
        let last_index = |sim: &Sim| Some(sim.host(node)?.shard_report(shard)?.last_index);
        let before = last_index(self);
        let write = self.new_append(shard, "after the backup");
        let is_outdated = self.call(write).is_ok() && last_index(self) > before;
        self.run_for(secs(1));
        is_outdated
    }
}
