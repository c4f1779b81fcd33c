//! Orders each shard's nodes: who should lead it, and who takes over when that node fails.
//!
//! Leaders come out as even as the placement allows, and each node's shards name each of its
//! neighbours as first successor about equally often.

use std::collections::{BTreeMap, VecDeque};

use flotilla_types::NodeId;

use crate::budget::Budget;
use crate::{NodeInfo, NodeState, Replicas};

/// Beyond this, leaders stay as uneven as they are until the next plan.
const STEPS: usize = 200_000_000;

/// Ranks every shard of `placement`. An order in `old` stands unless there is cause to change it.
pub(crate) fn rank(
    nodes: &[NodeInfo],
    placement: Vec<Vec<usize>>,
    old: &[Replicas],
) -> Vec<Replicas> {
    let may_lead: Vec<_> = nodes.iter().map(|node| node.state == NodeState::Active).collect();
    let (led, budget) = (vec![Vec::new(); nodes.len()], Budget::new(STEPS));
    let mut ranking = Ranking { led, may_lead, placement, budget };
    ranking.choose_leaders(old);
    while !ranking.budget.is_spent() && ranking.shift_one_leader() {}
    ranking.choose_successors(old);
    ranking.placement.iter().map(|order| replicas(order)).collect()
}

fn replicas(order: &[usize]) -> Replicas {
    order.iter().map(|&node| NodeId(node as u32 + 1)).collect()
}

struct Ranking {
    may_lead: Vec<bool>,
    /// The shards that each node leads, not counting the directory.
    led: Vec<Vec<usize>>,
    /// Each shard's nodes, with the leader first.
    placement: Vec<Vec<usize>>,
    budget: Budget,
}

impl Ranking {
    /// Keeps the old leaders that may stay. Within a copyset, the others take turns.
    fn choose_leaders(&mut self, old: &[Replicas]) {
        let mut turns = BTreeMap::<(Vec<usize>, usize), u32>::new();
        for shard in 0..self.placement.len() {
            let incumbent = old.get(shard).map(|target| target[0].0 as usize - 1);
            let copyset = &mut self.placement[shard];
            copyset.sort_unstable();
            let leader = *(copyset.iter())
                .min_by_key(|&&node| {
                    let turns = turns.get(&(copyset.clone(), node)).copied().unwrap_or(0);
                    (!self.may_lead[node], Some(node) != incumbent, turns, self.led[node].len())
                })
                .expect("a shard has a node");
            *turns.entry((copyset.clone(), leader)).or_default() += 1;
            self.appoint(shard, leader);
        }
    }

    fn appoint(&mut self, shard: usize, leader: usize) {
        self.placement[shard].sort_by_key(|&node| node != leader);
        if shard + 1 < self.placement.len() {
            self.led[leader].push(shard);
        }
    }

    /// Passes one leadership along a chain of shards, from a busy node to one that leads at least
    /// two fewer. Returns false when no such chain is left.
    fn shift_one_leader(&mut self) -> bool {
        self.budget.spend(self.led.len());
        let mut busiest_first: Vec<_> = (0..self.led.len()).filter(|&n| self.may_lead[n]).collect();
        busiest_first.sort_by_key(|&node| std::cmp::Reverse(self.led[node].len()));
        let fewest = busiest_first.last().map_or(0, |&node| self.led[node].len());
        // What a busier node reached in vain is of no use to a later one, so `seen` is shared.
        let mut seen = vec![false; self.led.len()];
        for source in busiest_first {
            if self.led[source].len() < fewest + 2 {
                break;
            }
            if let Some(chain) = self.find_chain(source, fewest, &mut seen) {
                for (shard, heir) in chain {
                    let led = &mut self.led[self.placement[shard][0]];
                    led.swap_remove(led.iter().rposition(|&s| s == shard).expect("it leads it"));
                    self.appoint(shard, heir);
                }
                return true;
            }
        }
        false
    }

    /// Searches breadth first, and returns each shard of the chain with its new leader.
    fn find_chain(
        &self,
        source: usize,
        fewest: usize,
        seen: &mut [bool],
    ) -> Option<Vec<(usize, usize)>> {
        if std::mem::replace(&mut seen[source], true) {
            return None;
        }
        let mut reached_by = BTreeMap::new();
        let mut queue = VecDeque::from([source]);
        while let Some(node) = queue.pop_front() {
            let first_new = queue.len();
            'shards: for &shard in self.led[node].iter().rev() {
                self.budget.spend(1);
                for &heir in &self.placement[shard][1..] {
                    if self.may_lead[heir] && !std::mem::replace(&mut seen[heir], true) {
                        reached_by.insert(heir, shard);
                        queue.push_back(heir);
                        if self.led[heir].len() == fewest {
                            break 'shards;
                        }
                    }
                }
            }
            let idlest = queue.range(first_new..).min_by_key(|&&heir| self.led[heir].len());
            if let Some(&end) =
                idlest.filter(|&&end| self.led[end].len() + 2 <= self.led[source].len())
            {
                let link = |heir| reached_by.get(&heir).map(|&shard| (shard, heir));
                let chain =
                    std::iter::successors(link(end), |&(shard, _)| link(self.placement[shard][0]));
                return Some(chain.collect());
            }
        }
        None
    }

    fn choose_successors(&mut self, old: &[Replicas]) {
        let mut inherits = BTreeMap::<(usize, usize), u32>::new();
        let mut undecided = Vec::new();
        for (shard, order) in self.placement.iter_mut().enumerate().filter(|(_, o)| o.len() > 2) {
            let was = |order: &[usize]| old.get(shard) == Some(&replicas(order));
            if !was(order) {
                order.swap(1, 2);
            }
            if was(order) && self.may_lead[order[1]] {
                *inherits.entry((order[0], order[1])).or_default() += 1;
            } else {
                undecided.push(shard);
            }
        }
        for shard in undecided {
            let (leader, heirs) =
                self.placement[shard].split_first_mut().expect("it has three nodes");
            heirs.sort_by_key(|&heir| {
                (!self.may_lead[heir], inherits.get(&(*leader, heir)).copied())
            });
            *inherits.entry((*leader, heirs[0])).or_default() += 1;
        }
    }
}
