//! What wall clocks read. Each node's has an error of its own, and a wrong time source adds the same
//! error to several of them. Monotonic clocks are always right.

use std::time::Duration;

use flotilla_types::{Moment, NodeId, Now, ShardId, Steady, WallTime, limits};

use crate::dice::secs;
use crate::faults::Fault;
use crate::sim::Sim;

/// Less than an id may lead by, since a peer's reading is some seconds old when it is used.
const FAR_BEHIND: Duration = limits::REQUEST_ID_LEAD.saturating_sub(secs(15));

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
        Now {
            moment: Moment(self.now().0 - started.0),
            steady: Steady(self.now().0),
            wall: self.wall_clock(node),
        }
    }

    fn wall_clock(&self, node: NodeId) -> WallTime {
        let wall = self.time_from(|source| source.nodes.contains(&node));
        WallTime(wall.0.saturating_add_signed(self.machines[node].clock_error_ms))
    }

    pub(crate) fn client_time(&self) -> WallTime {
        self.time_from(|source| source.clients)
    }

    /// Whether `node` may rightly say that an id from a right clock is from the future. It has only
    /// the clocks of the shard's voters to go by. It gets as long to notice that a peer's is right
    /// again as it gets after any other failure.
    pub(crate) fn may_be_misled(&self, node: NodeId, shard: ShardId) -> bool {
        let report = self.host(node).and_then(|host| host.shard_report(shard));
        let began = self.machines[node].process.as_ref().map_or(self.now(), |it| it.turn_began);
        let seems_behind = |voter| match voter == self.machines[node].id {
            true => self.machines[node].process.as_ref().is_some_and(|it| it.ran_behind),
            false => self.is_behind(voter) || began < self.machines[voter].seems_behind_until,
        };
        // The turn that refused the id may also have removed the replica.
        let before = || self.machines[node].process.as_ref()?.voters_before_turn.get(&shard);
        report.map(|it| it.voters).or_else(|| before().cloned()).is_some_and(|voters| {
            (self.were_behind_together(began) || voters == [self.machines[node].id])
                && may_refuse(voters.into_iter().map(seems_behind))
        })
    }

    /// Clocks that were behind only one after another are no excuse.
    fn were_behind_together(&self, at: Moment) -> bool {
        self.are_behind(self.nodes()) || at < self.behind_together_until
    }

    /// Call before a turn's workers run.
    pub(crate) fn note_voters(&mut self, node: NodeId) {
        let may_matter = self.were_behind_together(self.now());
        let process = self.machines[node].running();
        let asked = process.pending.values().take_while(|_| may_matter).map(|it| it.0.shard);
        process.voters_before_turn =
            asked.filter_map(|it| Some((it, process.host.shard_report(it)?.voters))).collect();
    }

    pub(crate) fn are_behind(&self, nodes: impl IntoIterator<Item = NodeId>) -> bool {
        may_refuse(nodes.into_iter().map(|node| self.is_behind(node)))
    }

    pub(crate) fn is_behind(&self, node: NodeId) -> bool {
        self.wall_clock(node) < self.true_time() - FAR_BEHIND
    }

    /// Call before any clock is stepped.
    pub(crate) fn note_clocks(&mut self) {
        if self.are_behind(self.nodes()) {
            self.behind_together_until = self.now() + secs(5);
        }
        for node in self.nodes() {
            if self.is_behind(node) {
                self.machines[node].seems_behind_until = self.now() + secs(5);
            }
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

/// Whether clocks, each of them behind or not, may refuse a right id. One among several never may.
fn may_refuse(clocks: impl Iterator<Item = bool>) -> bool {
    let (behind, others): (Vec<_>, Vec<_>) = clocks.partition(|&is_behind| is_behind);
    behind.len() >= 2 || others.is_empty()
}
