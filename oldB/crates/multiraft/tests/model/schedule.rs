//! Improvises a run from a seed: single actions, and stories that chance alone would seldom tell.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::cluster::{Action, Change, Cluster};
use crate::log::{NODES, NodeId, Set};
use crate::node::Conditions;

/// Each action, and whether a turn follows it at once.
pub type Trace = Vec<(Action, bool)>;

/// What a run has besides the faults that all runs have.
#[derive(Clone, Copy, PartialEq)]
enum Theme {
    Plain,
    Membership,
    /// With changes of membership, so that a node can hold a lost voter's successor.
    EmptiedDisk,
    RestoredDisk,
}

/// How often each arm of [`Schedule::next_actions`] is taken.
const WEIGHTS: [usize; 25] =
    [8, 5, 5, 50, 20, 3, 2, 1, 4, 1, 3, 1, 4, 2, 3, 1, 1, 3, 6, 2, 2, 1, 1, 1, 1];

struct Schedule {
    rng: SmallRng,
    theme: Theme,
    weights: [usize; WEIGHTS.len()],
    /// Frames flow only among these nodes.
    in_reach: Set,
}

pub fn run(cluster: &mut Cluster, seed: u64) -> Trace {
    let themes = [Theme::Plain, Theme::Membership, Theme::EmptiedDisk, Theme::RestoredDisk];
    let (rng, theme) = (SmallRng::seed_from_u64(seed), themes[seed as usize % themes.len()]);
    let mut schedule = Schedule { rng, theme, weights: WEIGHTS, in_reach: Set::ALL_NODES };
    let usual =
        WEIGHTS.map(|it| it * schedule.pick(if it > 5 { &[1, 2, 4] } else { &[0, 1, 2, 6] }));
    let (mut trace, length) = (Trace::new(), 40 + schedule.below(260));
    for step in 0..=length {
        let actions = match step {
            _ if step == length => schedule.ending(),
            _ if step % 30 == 0 => schedule.change_conditions(usual),
            _ => schedule.next_actions(cluster),
        };
        for &action in &actions {
            let then_turn = actions.len() > 1 || schedule.below(4) > 0;
            trace.push((action, then_turn));
            cluster.act(action, then_turn);
            if cluster.env.failure.is_some() {
                return trace;
            }
        }
    }
    trace
}

impl Schedule {
    fn below(&mut self, limit: usize) -> usize {
        self.rng.random_range(0..limit)
    }

    fn one_in(&mut self, odds: usize) -> bool {
        self.below(odds) == 0
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    fn other_than(&mut self, n: NodeId) -> NodeId {
        (n + 1 + self.below(NODES - 1)) % NODES
    }

    fn changes_membership(&self) -> bool {
        matches!(self.theme, Theme::Membership | Theme::EmptiedDisk)
    }

    fn change_conditions(&mut self, usual: [usize; WEIGHTS.len()]) -> Vec<Action> {
        self.weights =
            usual.map(|it| it * self.pick(if it >= 50 { &[1, 3] } else { &[0, 1, 1, 1, 3] }));
        self.in_reach = Set::ALL_NODES.without(self.below(2 * NODES));
        let mut actions = vec![Action::SlowDisks(Set::of((0..NODES).filter(|_| self.one_in(8))))];
        for n in 0..NODES {
            let [is_slow, refuses, is_transferring, keeps_wal] =
                [8, 12, 12, 2].map(|it| self.one_in(it));
            actions.push(Action::Conditions(
                n,
                Conditions { is_slow, refuses, is_transferring, keeps_wal },
            ));
        }
        if self.theme == Theme::RestoredDisk && self.one_in(2) {
            actions.push(Action::CopyDisk(self.below(3)));
        }
        actions
    }

    fn ending(&mut self) -> Vec<Action> {
        let dead = match self.theme {
            Theme::Plain => self.below(NODES + 1),
            Theme::Membership => NODES,
            Theme::EmptiedDisk | Theme::RestoredDisk => return Vec::new(),
        };
        let recover = Action::Recover(Set::ALL_NODES.without(dead), self.pick(&[1, 1, 2, 3]));
        Vec::from_iter(self.one_in(2).then_some(recover))
    }

    fn next_actions(&mut self, cluster: &Cluster) -> Vec<Action> {
        let n = self.below(NODES);
        let leader = (n..n + NODES).map(|it| it % NODES).find(|&it| cluster.nodes[it].leads());
        let leader = leader.unwrap_or(n);
        let (peer, follower) = (self.other_than(n), self.other_than(leader));
        let (either, first_pair) = (self.pick(&[n, leader]), self.below(NODES * NODES));
        let pairs =
            (first_pair..first_pair + NODES * NODES).map(|it| (it / NODES % NODES, it % NODES));
        let mut pairs = pairs.filter(|(a, b)| a != b);
        let in_reach = self.in_reach;
        let has_frame = |&(a, b): &(NodeId, NodeId)| {
            !cluster.wires[a][b].is_empty() && in_reach.has(a) && in_reach.has(b)
        };
        let is_down = |&(a, b): &(NodeId, NodeId)| !cluster.nodes[a].links[b].is_up;

        let mut rest = self.below(self.weights.iter().sum());
        let arm =
            self.weights.iter().position(|&it| rest.checked_sub(it).map(|it| rest = it).is_none());
        Vec::from_iter(match arm.expect("it is below the sum") {
            0 => Some(Action::Write(leader)),
            1 => Some(Action::Read(leader)),
            2 => Some(Action::OtherShards(either)),
            3 => pairs.find(has_frame).map(|(a, b)| Action::Deliver(a, b)),
            4 => (!cluster.slow_disks.has(n)).then_some(Action::Sync(n)),
            5 => Some(Action::Tick(either)),
            6 => Some(Action::Campaign(n)),
            7 => self.one_in(3).then_some(Action::StepDown(n)),
            8 => Some(Action::Checkpoint(self.pick(&[n, 0, 1]))),
            9 => Some(Action::Evict(leader)),
            10 => Some(Action::CatchUp(either, self.other_than(either), 1 + self.below(4))),
            11 => Some(Action::Snapshot(leader, follower)),
            12 => Some(Action::DeliverCatchUp(n, self.below(6))),
            13 => pairs.find(has_frame).map(|(a, b)| Action::DropFrame(a, b)),
            14 => pairs.find(is_down).map(|(a, b)| Action::Reconnect(a, b)),
            15 => Some(Action::Reconnect(n, peer)),
            16 => Some(Action::PowerLoss(n)),
            17 if self.changes_membership() => Some(Action::Reconfigure(leader, self.change())),
            17 if self.theme == Theme::RestoredDisk => Some(Action::RestoreDisk),
            18 => Some(Action::Run(self.pick(&[in_reach, in_reach, Set::of([n, peer])]))),
            19 => return self.story(Schedule::absence, leader),
            20 => return self.story(Schedule::churn, leader),
            21 => return self.story(Schedule::new_session, leader),
            22 => Some(Action::Feed(leader, follower, 1 + self.below(4))),
            23 if self.changes_membership() => return self.story(Schedule::move_replica, leader),
            24 if leader < 3 => return self.story(Schedule::figure_8, leader),
            _ => None,
        })
    }

    fn change(&mut self) -> Change {
        let swap = Change::Swap(self.below(NODES));
        self.pick(&[swap, swap, swap, Change::Promote, Change::Learner, Change::Learner])
    }

    /// Any part of a story may be left out.
    fn story(
        &mut self,
        tell: fn(&mut Schedule, NodeId) -> Vec<Action>,
        leader: NodeId,
    ) -> Vec<Action> {
        let mut actions = tell(self, leader);
        actions.retain(|_| !self.one_in(12));
        actions
    }

    /// One node is cut off while the others go on, perhaps with a new leader.
    fn absence(&mut self, leader: NodeId) -> Vec<Action> {
        use Action::*;
        let away = if self.one_in(2) { leader } else { self.below(NODES) };
        let next = if away != leader && !self.one_in(3) { leader } else { self.other_than(away) };
        let (run, other) = (Run(Set::ALL_NODES.without(away)), self.other_than(away));
        let pair = Run(Set::of([away, other]));
        let mut actions = vec![self.pick(&[Write(away), Read(away)]); self.below(3)];
        actions.extend([Campaign(next), run, run, Write(next), run]);
        if self.theme == Theme::RestoredDisk {
            actions.push(RestoreDisk);
        }
        actions.extend(
            [Reconnect(next, away), Reconnect(other, away)].into_iter().filter(|_| self.one_in(2)),
        );
        match self.below(4) {
            0 => actions.extend([Read(away), pair]),
            1 => actions.extend([Read(away), DropFrame(away, other), OtherShards(away), pair]),
            2 => actions.extend([Write(away), pair]),
            _ => actions.push(Write(next)),
        }
        actions
    }

    /// Leaders follow each other, and each reaches a follower only with part of a catch-up.
    fn churn(&mut self, mut leader: NodeId) -> Vec<Action> {
        use Action::*;
        let mut actions = Vec::new();
        for _ in 0..1 + self.below(4) {
            actions.extend(vec![Write(leader); self.below(4)]);
            actions.extend([Sync(leader), Sync(leader)]);
            if self.one_in(3) {
                actions.push(DeliverAll(leader, self.other_than(leader)));
            }
            let next = self.below(if self.changes_membership() { NODES } else { 3 });
            let voter = (next + 1 + self.below(2)) % 3;
            let fed = if self.one_in(2) { voter } else { self.other_than(next) };
            let run = Run(Set::ALL_NODES.without(fed));
            actions.extend([Reconnect(next, voter), Elect(next, voter)]);
            if self.one_in(2) {
                actions.extend([Tick(next), run, Write(next), run]);
            }
            if self.changes_membership() && self.one_in(2) {
                let change = Reconfigure(next, self.change());
                actions.extend([run, change, run, change, run]);
            }
            actions.extend(self.one_in(2).then_some(Reconnect(next, fed)));
            actions.extend([Feed(next, fed, 1 + self.below(4)), DeliverAll(fed, next)]);
            match self.below(6) {
                0 => actions.extend([Write(next), Run(Set::of([next, fed]))]),
                1 => actions.extend([Feed(next, fed, 9), PowerLoss(fed)]),
                2 if self.theme == Theme::RestoredDisk => actions.push(RestoreDisk),
                _ => {}
            }
            leader = next;
        }
        actions
    }

    /// Figure 8 of the Raft paper: entries of an older term reach a majority, and are replaced
    /// all the same. Their acknowledgement may not arrive until the sender leads yet again.
    fn figure_8(&mut self, leader: NodeId) -> Vec<Action> {
        use Action::*;
        let hop = 1 + self.below(2);
        let (voter, rival) = ((leader + hop) % 3, (leader + 2 * hop) % 3);
        let (run, ack) = (Run(Set::of([leader, rival])), DeliverAll(voter, leader));
        let mut actions = vec![Write(leader); 6];
        actions.extend([Reconnect(leader, voter), Elect(rival, voter), Elect(leader, voter)]);
        actions.push(Feed(leader, voter, 4));
        actions.extend(self.one_in(3).then_some(ack));
        actions.extend([Elect(rival, voter), run, run, Elect(leader, rival), Tick(leader), run]);
        actions.extend([Write(leader), Write(leader), Run(Set::of([leader])), ack]);
        actions
    }

    /// Two short sessions in a row, so that the same numbers name different things.
    fn new_session(&mut self, leader: NodeId) -> Vec<Action> {
        use Action::*;
        let to = self.other_than(leader);
        let mut actions = Vec::new();
        for _ in 0..2 {
            actions.push(Reconnect(leader, to));
            let choices = [
                Write(leader),
                Write(leader),
                OtherShards(leader),
                Read(leader),
                CatchUp(leader, to, 2),
            ];
            actions.extend([(); 2].map(|()| self.pick(&choices)));
            actions.extend(vec![Deliver(leader, to); self.below(3)]);
        }
        actions
    }

    /// A replica gives way to another, perhaps on the same node, while one node hears nothing.
    fn move_replica(&mut self, leader: NodeId) -> Vec<Action> {
        use Action::*;
        let n = self.other_than(leader);
        let run = Run(Set::ALL_NODES.without(self.below(2 * NODES)));
        let (learner, swap) =
            (Reconfigure(leader, Change::Learner), Reconfigure(leader, Change::Swap(n)));
        let mut actions = Vec::new();
        if self.theme == Theme::EmptiedDisk {
            actions.push(EmptyDisk(n));
            actions.extend(Set::ALL_NODES.without(n).iter().map(|peer| Reconnect(peer, n)));
            actions.extend([learner, run, Tick(leader), run, run, Write(leader), run]);
        }
        let steps = [swap, swap, learner, learner].into_iter().skip(self.pick(&[0, 0, 2]));
        actions.extend(steps.take(self.below(5)).flat_map(|step| [step, run, Write(leader), run]));
        actions
    }
}
