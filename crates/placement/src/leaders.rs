//! Orders each shard's nodes: who should lead it, and who takes over when that node fails.
//!
//! A shard's nodes of a better rank come first. Within a rank, leaders are as nearly in proportion to the nodes'
//! weights as the placement allows, and each node's shards name each of its neighbours as first successor
//! about equally often.

use std::collections::{BTreeMap, VecDeque};

use flotilla_types::NodeId;

use crate::budget::Budget;
use crate::{Replicas, Role};

/// Beyond this, leaders stay as uneven as they are until the next plan.
const STEPS: usize = 200_000_000;

/// Ranks every shard of `placement`. An order in `old` stands unless there is cause to change it.
pub(crate) fn rank(roles: &[Role], placement: Vec<Vec<usize>>, old: &[Replicas]) -> Vec<Replicas> {
    let (led, budget) = (vec![Vec::new(); roles.len()], Budget::new(STEPS));
    let mut ranking =
        Ranking { roles, led, is_candidate: vec![false; roles.len()], placement, budget };
    ranking.choose_leaders(old);
    while !ranking.budget.is_spent() && ranking.shift_one_leader() {}
    ranking.choose_successors(old);
    ranking.placement.iter().map(|order| replicas(order)).collect()
}

/// Lowest first. Of two nodes that are level by this, either may lead a shard that they share.
pub(crate) fn standing(role: Role) -> (bool, usize) {
    (!role.may_lead, role.rank)
}

pub(crate) fn replicas(order: &[usize]) -> Replicas {
    order.iter().map(|&node| NodeId(node as u32 + 1)).collect()
}

struct Ranking<'a> {
    roles: &'a [Role],
    /// Whether the node may lead, and has a shard in which no other stands better.
    is_candidate: Vec<bool>,
    /// The shards that each node leads, not counting the directory.
    led: Vec<Vec<usize>>,
    /// Each shard's nodes, with the leader first.
    placement: Vec<Vec<usize>>,
    budget: Budget,
}

impl Ranking<'_> {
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
                    (
                        standing(self.roles[node]),
                        Some(node) != incumbent,
                        turns,
                        self.led[node].len(),
                    )
                })
                .expect("a shard has a node");
            for &node in copyset.iter().filter(|&&node| self.roles[node].may_lead) {
                self.is_candidate[node] |= self.roles[node].rank == self.roles[leader].rank;
            }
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

    /// A key that sorts nodes by what they would lead with `more` shards, for their weight.
    fn level(&self, node: usize, more: usize) -> u64 {
        // The bits of positive floats sort as the floats do.
        ((self.led[node].len() + more) as f64 / f64::from(self.roles[node].weight)).to_bits()
    }

    /// Passes one leadership along a chain of shards, from a busy node to one that is less busy even with it.
    /// Returns false when no such chain is left.
    fn shift_one_leader(&mut self) -> bool {
        self.budget.spend(self.led.len());
        let mut busiest_first: Vec<_> =
            (0..self.led.len()).filter(|&n| self.is_candidate[n]).collect();
        busiest_first.sort_by_key(|&node| std::cmp::Reverse(self.level(node, 0)));
        let lowest = busiest_first.iter().map(|&node| self.level(node, 1)).min().unwrap_or(0);
        // What a busier node reached in vain is of no use to a later one, so `seen` is shared.
        let mut seen = vec![false; self.led.len()];
        for source in busiest_first {
            if self.level(source, 0) <= lowest {
                break;
            }
            if let Some(chain) = self.find_chain(source, lowest, &mut seen) {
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
        lowest: u64,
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
                    let is_level = standing(self.roles[heir]) == standing(self.roles[node]);
                    if is_level && !std::mem::replace(&mut seen[heir], true) {
                        reached_by.insert(heir, shard);
                        queue.push_back(heir);
                        if self.level(heir, 1) == lowest {
                            break 'shards;
                        }
                    }
                }
            }
            let idlest = queue.range(first_new..).min_by_key(|&&heir| self.level(heir, 1));
            if let Some(&end) = idlest.filter(|&&end| self.level(end, 1) < self.level(source, 0)) {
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
            let [first, second] = [1, 2].map(|place| self.roles[order[place]]);
            if was(order) && first.may_lead && standing(first) <= standing(second) {
                *inherits.entry((order[0], order[1])).or_default() += 1;
            } else {
                undecided.push(shard);
            }
        }
        for shard in undecided {
            let (leader, heirs) =
                self.placement[shard].split_first_mut().expect("it has three nodes");
            heirs.sort_by_key(|&heir| {
                (standing(self.roles[heir]), inherits.get(&(*leader, heir)).copied())
            });
            *inherits.entry((*leader, heirs[0])).or_default() += 1;
        }
    }
}
