//! Strikes that make a log-only voter, and then try to make another or to lose what it holds.

use std::time::Duration;

use flotilla_placement::NodeState;
use flotilla_types::{NodeId, ShardId};

use crate::control::Change;
use crate::coverage::Rare;
use crate::dice::{ms, secs};
use crate::faults::Fault;
use crate::sim::Sim;

/// Far longer than any promise allows.
const CATCH_UP_TIME: Duration = secs(600);
const RESUMES_WITHIN: Duration = secs(2);

impl Sim {
    /// C misses many writes and cannot catch up. Then A or B goes.
    pub(super) fn leave_only_a_laggard(&mut self, _: NodeId) {
        let shard = self.busy_shard();
        let mut replicas = self.map.replicas(shard).to_vec();
        self.dice.shuffle(&mut replicas);
        let &[a, b, c] = &replicas[..] else { return };
        if self.dice.chance(0.3) && self.machines[b].backup.is_none() {
            self.back_up(b);
        }
        let was_well = self.faults.is_empty()
            && self.nodes().into_iter().all(|node| self.is_healthy(node))
            && self.run_until(ms(50), secs(1), |sim| sim.is_settled());
        let slow = self.inject(Fault::SlowCatchUp(c, CATCH_UP_TIME));
        let absence = self.take_away(c);
        self.run_for(secs(2));
        self.write_to(shard);
        self.heal(&absence);
        self.run_for(secs(1));
        self.run_up_to(secs(1));
        let is_promised =
            was_well && self.faults.len() == 1 && self.is_healthy(a) && self.is_healthy(b);
        let loss = self.take_away(a);
        if is_promised && self.dice.chance(0.5) {
            self.expect_laggard_to_vote(shard, c);
        }
        match self.dice.index(4) {
            0 => self.swap_roles(shard, loss, [a, b, c]),
            1 => self.move_a_replica(shard, loss),
            _ => {}
        }
        if self.dice.chance(0.7) {
            self.heal(&slow);
        }
        self.disrupt(shard, Rare::StruckWhileLogOnly, |host| {
            let replica =
                host.shard_report(shard).map(|it| it.stopped.map(|why| (why, it.applied)));
            (replica, host.counters().rebases, host.counters().snapshots_sent)
        });
        if self.faults.contains(&slow) {
            self.heal(&slow);
        }
    }

    fn write_to(&mut self, shard: ShardId) {
        self.burst(100, secs(1));
        for _ in 0..self.dice.pick(&[5, 20]) {
            if let Some(leader) = self.leader(shard) {
                let probe = self.new_probe(shard);
                self.send_to(leader, probe);
            }
            self.run_for(ms(60));
        }
    }

    fn expect_laggard_to_vote(&mut self, shard: ShardId, laggard: NodeId) {
        let is_rejoining = |sim: &Sim| sim.replicas(shard).any(|(_, it)| it.rejoining);
        if self.shape.strict_rejoin || is_rejoining(self) || self.are_behind(self.nodes()) {
            return;
        }
        // The figure is for ordinary hardware, and this may be far slower.
        let slack = 10 * (self.shape.sync_time + self.shape.network.live_delay)
            + self.shape.checkpoint_time;
        let probe = self.new_probe(shard);
        let resume_within = |sim: &mut Sim, limit| {
            sim.run_until(ms(50), limit, |sim| {
                if let Some(leader) = sim.leader(shard) {
                    sim.send_to(leader, probe);
                }
                sim.is_acknowledged(probe)
            })
        };
        if resume_within(self, RESUMES_WITHIN + slack) {
            return self.coverage.hit(Rare::LaggardChecked);
        }
        let state = self.describe(shard);
        assert!(
            self.resumes_as_excused(resume_within),
            "shard {shard} waited for node {laggard} to catch up: {state}"
        );
    }

    /// A has missed what B and C committed. It returns, and either of those goes.
    fn swap_roles(&mut self, shard: ShardId, loss: Fault, [a, b, c]: [NodeId; 3]) {
        self.run_for(secs(2));
        self.write_to(shard);
        if self.dice.chance(0.3) {
            let restart = self.crash(b);
            self.heal(&restart);
        } else if self.dice.chance(0.3) && self.machines[b].backup.is_some() {
            self.restore_backup(b);
        }
        let slow = self.inject(Fault::SlowCatchUp(a, CATCH_UP_TIME));
        let next = self.dice.pick(&[b, c, c]);
        self.heal(&loss);
        self.run_up_to(secs(2));
        let absence = self.take_away(next);
        self.burst(20, secs(2));
        self.run_for(secs(3));
        self.heal(&slow);
        self.run_up_to(secs(2));
        self.heal(&absence);
    }

    /// The members change while one of them is log-only.
    fn move_a_replica(&mut self, shard: ShardId, loss: Fault) {
        self.run_for(secs(2));
        let holder = self.dice.pick(self.map.replicas(shard));
        if self.machines.nodes.len() < 9 {
            self.change(Change::Join);
        }
        if self.map.node(holder).is_some_and(|info| info.state == NodeState::Active) {
            self.change(Change::Leave(holder));
        }
        if self.dice.chance(0.7) {
            self.heal(&loss);
        }
        self.run_up_to(secs(5));
        let &[a, b, c] = self.map.replicas(shard) else { return };
        let mut nodes = [a, b, c];
        self.dice.shuffle(&mut nodes);
        let loss = self.take_away(nodes[0]);
        self.swap_roles(shard, loss, nodes);
    }
}
