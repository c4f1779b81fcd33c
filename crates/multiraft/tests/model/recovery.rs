//! Once faults end, an idle shard finishes its work, and a busy one stays on the fast path.

use crate::checks::Count;
use crate::cluster::{Action, Change, Cluster};
use crate::log::{NODES, NodeId, Set};
use crate::node::{Conditions, Event};
use crate::ordinary_path::Role;
use crate::pieces::PIECES;

const PATIENCE: usize = 400;
const ROUNDS_PER_TICK: usize = 8;
const STEADY_ROUNDS: usize = 2 * ROUNDS_PER_TICK;

impl Cluster {
    /// Followers have a turn once in `stride` rounds, so that they find several frames waiting.
    pub fn check_recovery(&mut self, nodes: Set, stride: usize) {
        self.slow_disks = Set::default();
        for node in &mut self.nodes {
            let keeps_wal = node.conditions.keeps_wal;
            node.conditions = Conditions { keeps_wal, ..Conditions::default() };
        }
        self.reconnect_all(nodes);
        // A follower may owe its commit index to the ordinary path or to rule 7. Try both.
        if stride == 1 {
            self.check_idle(nodes);
        }
        self.check_busy(nodes, stride, false);
        self.check_busy(nodes, stride, true);
        self.check_idle(nodes);
        self.env.count(Count::RecoveryChecked);
    }

    fn check_idle(&mut self, nodes: Set) {
        let finishes = (0..PATIENCE).any(|round| {
            let leader = self.keep_going(nodes, round);
            self.round(nodes);
            self.env.failure.is_some() || leader.is_some_and(|n| self.has_finished(n, nodes))
        });
        self.env.check(finishes, "an idle shard never finishes its work");
    }

    fn check_busy(&mut self, nodes: Set, stride: usize, has_large_values: bool) {
        let lag = 4 * stride + if has_large_values { 2 * PIECES } else { 0 };
        let slow_work = |cluster: &Cluster| {
            let kinds: &[_] = match has_large_values {
                // They are ordinary messages, but none may have to be sent twice.
                true => &[Count::Rejected, Count::OrdinaryRead],
                false => &[Count::Exception, Count::OrdinaryAccepted, Count::OrdinaryRead],
            };
            kinds.iter().map(|&kind| cluster.env.counts[kind as usize]).sum::<u64>()
        };
        let mut steady = 0;
        let settles = (0..PATIENCE).any(|round| {
            let (leader, before) = (self.keep_going(nodes, round), slow_work(self));
            if let Some(n) = leader {
                if has_large_values && round % 5 == 0 {
                    self.act(Action::LargeWrite(n), true);
                }
                self.act(Action::Write(n), false);
                self.act(Action::Read(n), false);
            }
            let alone = leader.filter(|_| round % stride != 0);
            self.round_with_turns(nodes, alone.map_or(nodes, |n| Set::of([n])));
            let is_fast = leader.is_some_and(|n| self.is_on_fast_path(n, nodes, lag));
            steady = if is_fast && slow_work(self) == before { steady + 1 } else { 0 };
            self.env.failure.is_some() || steady == STEADY_ROUNDS
        });
        self.env.check(settles, "a busy shard never stays on the fast path");
        if has_large_values {
            self.check_busy(nodes, stride, false);
        }
    }

    /// Stands in for timers and for placement. Returns the leader, if there is one.
    fn keep_going(&mut self, nodes: Set, round: usize) -> Option<NodeId> {
        let (tick, phase) = (round / ROUNDS_PER_TICK, round % ROUNDS_PER_TICK);
        if phase == 0 {
            nodes.iter().for_each(|n| self.push(n, Event::Tick));
        }
        let leaders = nodes.iter().filter(|&n| self.nodes[n].leads());
        let leader = leaders.max_by_key(|&n| self.nodes[n].row.term);
        let is_due = phase == ROUNDS_PER_TICK - 1;
        let Some(n) = leader else {
            if is_due && nodes.has(tick % NODES) {
                self.push(tick % NODES, Event::Campaign);
            }
            return None;
        };
        let (id, membership) = (self.nodes[n].row.id, self.nodes[n].row.membership);
        let term = self.nodes[n].row.term;
        if nodes.iter().any(|other| self.is_member(n, other) && self.nodes[other].row.term > term) {
            // An idle leader learns of a later term from the resync.
            self.push(n, Event::StepDown);
            return None;
        }
        if !membership.voters.has(id) && self.nodes[n].may_change_membership() {
            self.push(n, Event::StepDown);
        } else if membership.old_voters.is_some() || membership.voters.count() == 4 {
            self.reconfigure(n, Change::Swap((n + 1 + tick % 3) % NODES));
        }
        leader
    }

    fn is_member(&self, leader: NodeId, n: NodeId) -> bool {
        let id = self.nodes[n].row.id;
        self.nodes[leader].row.membership.members.has(id) && !self.is_lost(id)
    }

    /// Whether every member in reach exists, and has applied all but `lag` of the leader's log.
    fn have_applied(&self, leader: NodeId, nodes: Set, lag: usize) -> bool {
        let own = &self.nodes[leader].row;
        let members = own.membership.members.iter();
        members.filter(|&id| nodes.has(id % NODES) && !self.is_lost(id)).all(|id| {
            let row = &self.nodes[id % NODES].row;
            row.id == id && row.applied + lag >= own.last()
        })
    }

    fn has_finished(&self, n: NodeId, nodes: Set) -> bool {
        matches!(&self.nodes[n].role, Role::Leader(leader) if leader.reads.is_empty())
            && self.nodes[n].fast_reads.is_empty()
            && self.have_applied(n, nodes, 0)
    }

    fn is_on_fast_path(&self, n: NodeId, nodes: Set, lag: usize) -> bool {
        self.nodes[n].may_use_fast_path(&self.env) && self.have_applied(n, nodes, lag + 2)
    }
}
