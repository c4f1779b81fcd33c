//! The simulated world, and the loop that moves it from one event to the next.

use std::sync::Arc;
use std::time::Duration;

use flotilla_multiraft::{Host, NotStoppable, ShardReport};
use flotilla_placement::ClusterMap;
use flotilla_types::{Moment, NodeId, ShardId, WallTime};

use crate::agenda::Agenda;
use crate::check::{Groups, History};
use crate::clients::{ClientEvent, Clients};
use crate::coverage::{Coverage, Rare};
use crate::dice::{Dice, Seed, ms};
use crate::driver::ProcessEvent;
use crate::faults::Fault;
use crate::feed::Consumer;
use crate::follow::Follower;
use crate::machine::{Machine, Machines};
use crate::network::{Network, Route};
use crate::shape::Shape;
use crate::trace::{Detail, Trace, trace};
use crate::workload::Workload;

/// What a true wall clock reads when a run begins.
const EPOCH: WallTime = WallTime(1_800_000_000_000);

pub(crate) enum Event {
    /// Forgotten if the process `boot` has ended by then.
    Process {
        node: NodeId,
        boot: u64,
        event: ProcessEvent,
    },
    Restart(NodeId),
    Arrival(Route),
    Map(NodeId, Arc<ClusterMap>),
    ConfirmMoves,
    Client(ClientEvent),
    Follow(usize),
    Feed,
}

/// What nodes have told their operator about histories that differ.
#[derive(Default)]
pub struct Alarms {
    pub split: Vec<(NodeId, ShardId)>,
    pub given_up: Vec<(NodeId, flotilla_types::Write)>,
}

pub struct Sim {
    pub(crate) seed: Seed,
    pub(crate) shape: Shape,
    pub(crate) dice: Dice,
    pub(crate) agenda: Agenda<Event>,
    pub(crate) network: Network,
    pub(crate) machines: Machines,
    pub(crate) founding_map: Arc<ClusterMap>,
    /// The newest map. Nodes learn of it late.
    pub(crate) map: Arc<ClusterMap>,
    pub(crate) clients: Clients,
    pub(crate) workload: Workload,
    pub(crate) followers: Vec<Follower>,
    pub(crate) consumer: Consumer,
    /// Those injected and not yet healed.
    pub(crate) faults: Vec<Fault>,
    pub(crate) most_free_bytes: u64,
    /// When something last failed or came back. The 5 s promise runs from here.
    pub(crate) disturbed_at: Moment,
    /// Until then, nodes may go by readings from when several clocks were far behind at once.
    pub(crate) behind_together_until: Moment,
    /// Whether the cluster has been at rest at least once.
    pub(crate) has_settled: bool,
    /// Whether the final check has begun, or is to be left out.
    pub(crate) is_judged: bool,
    /// The length of the history when it was last checked.
    pub(crate) judged_operations: usize,
    pub(crate) history: History,
    pub(crate) groups: Groups,
    pub(crate) coverage: Coverage,
    pub alarms: Alarms,
    pub(crate) trace: Trace,
}

impl Sim {
    /// A cluster that has been founded, and has a leader for every shard.
    pub fn new(seed: Seed, shape: Shape) -> Sim {
        let mut sim = Sim::founding(seed, shape);
        sim.wait_until_settled();
        sim
    }

    /// A cluster whose nodes are about to learn that they are one.
    pub fn founding(seed: Seed, shape: Shape) -> Sim {
        let trace = Trace::new(Detail::from_environment(), std::io::stdout());
        Sim::unstarted(seed, Dice::new(seed), shape, trace)
    }

    pub(crate) fn unstarted(seed: Seed, mut dice: Dice, shape: Shape, trace: Trace) -> Sim {
        let ids = (1..=shape.nodes).map(NodeId);
        let nodes = ids.map(|id| Machine::new(id, &shape, &mut dice)).collect();
        let machines = Machines { nodes, clone: None };
        let map = crate::control::founding_map(&shape, &machines);
        let mut sim = Sim {
            seed,
            agenda: Agenda::new(),
            network: Network::new(shape.network, shape.pipe_frames),
            founding_map: map.clone(),
            map,
            machines,
            clients: Clients::default(),
            workload: Workload::new(&shape, &mut dice),
            followers: Vec::new(),
            consumer: Consumer::default(),
            faults: Vec::new(),
            most_free_bytes: u64::MAX,
            disturbed_at: Moment(0),
            behind_together_until: Moment(0),
            has_settled: false,
            is_judged: false,
            judged_operations: 0,
            history: History::default(),
            groups: Groups::default(),
            coverage: Coverage::default(),
            alarms: Alarms::default(),
            trace,
            dice,
            shape,
        };
        trace!(sim, Story, "{:?}", sim.shape);
        sim.coverage.hit_if(sim.shape.shards >= 100, Rare::ManyShards);
        sim.spread_map(ms(50));
        sim.confirm_moves();
        sim
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now() + span;
        while let Some(event) = self.agenda.advance(end) {
            self.dispatch(event);
        }
    }

    /// Asks `done` after every `step`. Returns whether it held within `limit`.
    pub fn run_until(
        &mut self,
        step: Duration,
        limit: Duration,
        mut done: impl FnMut(&mut Sim) -> bool,
    ) -> bool {
        let end = self.now() + limit;
        while !done(self) {
            if self.now() >= end {
                return false;
            }
            self.run_for(step);
        }
        true
    }

    /// Runs until some turn changes what `view` shows of its host, and returns whose it was.
    pub fn run_to_change<T: PartialEq>(
        &mut self,
        limit: Duration,
        view: impl Fn(&Host) -> T,
    ) -> Option<NodeId> {
        let end = self.now() + limit;
        while let Some(event) = self.agenda.advance(end) {
            let Event::Process { node, event: ProcessEvent::Turn(_), .. } = event else {
                self.dispatch(event);
                continue;
            };
            let before = self.host(node).map(&view);
            self.dispatch(event);
            if self.host(node).map(&view) != before {
                return Some(node);
            }
        }
        None
    }

    fn dispatch(&mut self, event: Event) {
        match event {
            Event::Process { node, boot, event } => self.on_process_event(node, boot, event),
            Event::Restart(node) if self.waits_for_space(node) => {}
            Event::Restart(node) => self.boot(node),
            Event::Arrival(route) => self.on_arrival(route),
            Event::Map(node, map) => self.on_map(node, map),
            Event::ConfirmMoves => self.confirm_moves(),
            Event::Client(event) => self.on_client_event(event),
            Event::Follow(follower) => self.wake_follower(follower),
            Event::Feed => self.wake_consumer(),
        }
    }

    pub fn now(&self) -> Moment {
        self.agenda.now()
    }

    pub fn true_time(&self) -> WallTime {
        EPOCH + (self.now() - Moment(0))
    }

    pub fn map(&self) -> &ClusterMap {
        &self.map
    }

    pub fn coverage(&self) -> &Coverage {
        &self.coverage
    }

    /// Every node that has not been removed from the cluster.
    pub fn nodes(&self) -> Vec<NodeId> {
        self.machines.iter().filter(|machine| !machine.removed).map(|machine| machine.id).collect()
    }

    pub fn host(&self, node: NodeId) -> Option<&Host> {
        Some(&self.machines[node].process.as_ref()?.host)
    }

    /// What `/stoppable` would say on `node`.
    pub fn check_stoppable(&mut self, node: NodeId) -> Result<(), NotStoppable> {
        let round = self.machines[node].running().host.check_stoppable();
        let verdict = |sim: &Sim| sim.host(node)?.condition().stoppable.since(round);
        self.run_until(ms(10), ms(10_000), |sim| verdict(sim).is_some());
        verdict(self).expect("a round ends within seconds")
    }

    /// What each running replica of `shard` believes.
    pub fn replicas(&self, shard: ShardId) -> impl Iterator<Item = (NodeId, ShardReport)> {
        let report = move |machine: &Machine| machine.process.as_ref()?.host.shard_report(shard);
        self.machines.iter().filter_map(move |machine| Some((machine.id, report(machine)?)))
    }

    /// Of the nodes that believe they lead `shard`, the one with the latest term.
    pub fn leader(&self, shard: ShardId) -> Option<NodeId> {
        let claims = self.replicas(shard).filter(|(node, report)| report.leader == Some(*node));
        claims.max_by_key(|(_, report)| report.term).map(|(node, _)| node)
    }
}

impl Drop for Sim {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let seconds = self.now().0 as f64 / 1e6;
            eprintln!("seed {} failed at {seconds:.6} s, under {:?}", self.seed.0, self.faults);
        }
        // A known issue may end its story early, and must not hide a lost write or a wrong answer.
        if !self.is_judged && !self.groups.may_diverge() {
            flotilla_known_issue::check_despite_the_mark(|| self.finish());
        }
        self.report_unjudged();
    }
}
