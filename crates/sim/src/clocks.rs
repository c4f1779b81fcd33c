//! What wall clocks read. Each node's has an error of its own, and a wrong time source adds the same
//! error to several of them. Monotonic clocks are always right.

use flotilla_types::{Moment, NodeId, Now, WallTime};

use crate::dice::secs;
use crate::faults::Fault;
use crate::sim::Sim;

/// A time server that some nodes follow, and perhaps the clients.
#[derive(Clone, Debug, PartialEq)]
pub struct TimeSource {
    pub nodes: Vec<NodeId>,
    pub clients: bool,
    pub error_ms: i64,
}

impl Sim {
    /// What `node`'s clocks read, for a process that began at `started`.
    pub(crate) fn clocks(&self, node: NodeId, started: Moment) -> Now {
        let wall = self.time_from(|source| source.nodes.contains(&node));
        let wall = wall.0.saturating_add_signed(self.machines[node].clock_error_ms);
        Now { moment: Moment(self.now().0 - started.0), wall: WallTime(wall) }
    }

    pub(crate) fn client_time(&self) -> WallTime {
        self.time_from(|source| source.clients)
    }

    /// Whether servers may rightly say that an id from a right clock is from the future. They get as
    /// long to notice that their clocks are right again as they get after any other failure.
    pub(crate) fn servers_may_be_behind(&self) -> bool {
        self.servers_are_behind() || self.now() < self.servers_behind_until
    }

    pub(crate) fn servers_are_behind(&self) -> bool {
        self.wrong_sources().any(TimeSource::sets_servers_back)
    }

    pub(crate) fn note_source_righted(&mut self, source: &TimeSource) {
        if source.sets_servers_back() {
            self.servers_behind_until = self.now() + secs(5);
        }
    }

    /// A strike: the clocks of any of the nodes, often all, go wrong together.
    pub(crate) fn mislead_clocks(&mut self, _: NodeId) {
        // A shard has to believe the first time that it is told. A story covers a wrong one.
        if !self.has_settled {
            return;
        }
        let share = self.dice.pick(&[0.0, 0.7, 1.0, 1.0]);
        let nodes = self.nodes().into_iter().filter(|_| self.dice.chance(share)).collect();
        let most_ms = self.dice.pick(&[30, 900, 86_400, 1 << 30]) * 1000;
        let error_ms = self.dice.within(0..=2 * most_ms) as i64 - most_ms as i64;
        let clients = self.dice.chance(0.6);
        self.inject(Fault::TimeSource(TimeSource { nodes, clients, error_ms }));
    }

    fn time_from(&self, is_followed: impl Fn(&TimeSource) -> bool) -> WallTime {
        let source = self.wrong_sources().filter(|source| is_followed(source)).last();
        WallTime(self.true_time().0.saturating_add_signed(source.map_or(0, |it| it.error_ms)))
    }

    fn wrong_sources(&self) -> impl Iterator<Item = &TimeSource> {
        self.faults.iter().filter_map(|fault| match fault {
            Fault::TimeSource(source) => Some(source),
            _ => None,
        })
    }
}

impl TimeSource {
    fn sets_servers_back(&self) -> bool {
        self.error_ms < 0 && !self.nodes.is_empty()
    }
}
