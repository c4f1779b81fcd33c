//! Strikes that wait for the next step of a move, a snapshot or an election, and fall just then.
//!
//! Each of those is over in milliseconds, so a fault at a random time seldom meets one.

use flotilla_multiraft::Host;
use flotilla_placement::NodeState;
use flotilla_types::{NodeId, ShardId};

use crate::control::Change;
use crate::coverage::Rare;
use crate::dice::{ms, secs, us};
use crate::faults::Fault;
use crate::sim::Sim;

impl Sim {
    pub(super) fn disrupt_move(&mut self, _: NodeId) {
        let shard = self.busy_shard();
        for _ in 0..self.dice.within(1..=2) {
            let holder = self.dice.pick(self.map.replicas(shard));
            if self.machines.nodes.len() < 9 {
                self.change(Change::Join);
            }
            if self.map.node(holder).is_some_and(|info| info.state == NodeState::Active) {
                self.change(Change::Leave(holder));
            }
        }
        self.disrupt(shard, Rare::StruckInMove, |host| {
            host.shard_report(shard).map(|it| (it.voters, it.learners))
        });
    }

    pub(super) fn disrupt_snapshot(&mut self, _: NodeId) {
        let shard = self.busy_shard();
        let node = self.dice.pick(self.map.replicas(shard));
        let absence = self.take_away(node);
        self.run_for(secs(1));
        self.burst(200, secs(2));
        self.run_for(secs(2));
        self.heal(&absence);
        self.disrupt(shard, Rare::StruckInCatchUp, |host| {
            let it = host.counters();
            let saved = if host.condition().catch_up.is_some() { it.checkpoints } else { 0 };
            (it.snapshots_sent, it.catch_up_bytes_received, saved, it.snapshots_installed)
        });
    }

    pub(super) fn disrupt_election(&mut self, node: NodeId) {
        let shard = self.busy_shard();
        self.strike_replica(shard, self.leader(shard).unwrap_or(node));
        self.disrupt(shard, Rare::StruckInElection, |host| {
            let vote = host.pledge(shard).map(|it| (it.term, it.voted_for));
            (vote, host.shard_report(shard).map(|it| it.leader))
        });
    }

    /// A step is a turn that changes what `view` shows of a host.
    pub(super) fn disrupt<T: PartialEq>(
        &mut self,
        shard: ShardId,
        path: Rare,
        view: impl Fn(&Host) -> T,
    ) {
        for _ in 0..self.dice.within(2..=6) {
            self.burst(8, ms(400));
            let steps = self.dice.pick(&[1, 1, 2, 3, 5]);
            let actor = (0..steps).map_while(|_| self.run_to_change(secs(2), &view)).last();
            if let Some(actor) = actor {
                self.coverage.hit(path);
                self.strike_after_step(shard, actor);
            }
            if !self.faults.is_empty() && (actor.is_none() || self.faults.len() > 2) {
                self.heal(&self.faults[0].clone());
            }
        }
    }

    fn strike_after_step(&mut self, shard: ShardId, actor: NodeId) {
        // At once, or while what the step logged and sent is on its way.
        if self.dice.chance(0.6) {
            let delay = self.shape.sync_time + 2 * self.shape.network.live_delay;
            let delay = self.dice.span(us(20), delay);
            self.run_for(delay);
        }
        let mut victims: Vec<_> = self.replicas(shard).map(|(node, _)| node).collect();
        victims.extend(self.leader(shard).into_iter().chain([actor, actor]));
        let victim = self.dice.pick(&victims);
        self.strike_replica(shard, victim);
    }

    fn strike_replica(&mut self, shard: ShardId, node: NodeId) {
        let peer = self.dice.pick(&self.nodes());
        let (these, those): (Vec<_>, Vec<_>) =
            self.nodes().into_iter().partition(|it| [node, peer].contains(it));
        let faults = [
            Fault::Kill(node),
            Fault::PowerLoss(node),
            Fault::PowerLoss(node),
            Fault::Pause(node),
            Fault::HungDisk(node),
            Fault::SlowReads(node, secs(2)),
            self.isolation(node),
            Fault::partition(&[node], &[peer]),
            Fault::partition(&these, &those),
        ];
        let fault = self.dice.pick(&faults);
        self.inject(fault.clone());
        if matches!(fault, Fault::Cut(_)) && self.dice.chance(0.7) {
            self.strand(shard, node);
        }
        if self.dice.chance(0.5) {
            self.run_up_to(ms(1200));
            self.heal(&fault);
        }
    }

    /// Those that cannot reach `node` know it at once, while it is asked for reads as if nothing were wrong.
    fn strand(&mut self, shard: ShardId, node: NodeId) {
        for peer in self.nodes() {
            if !self.network.connects(peer, node) {
                self.reset(peer, node);
            }
        }
        let rooms = self.workload.rooms.iter().filter(|room| self.shard_of(room) == shard);
        let rooms: Vec<_> = rooms.cloned().collect();
        for _ in 0..self.dice.pick(&[0, 14]) {
            self.burst(2, ms(50));
            self.run_for(ms(50));
            let room = self.dice.pick(&rooms);
            let query = self.random_query(room);
            self.ask(node, query);
        }
    }
}
