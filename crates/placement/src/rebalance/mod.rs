//! Evens out what nodes store and what they serve, from measurements of each shard.
//!
//! The rest of the planner deals out replicas and leaders by number. This keeps those numbers within their tolerances,
//! mostly by exchanging a heavy shard for a light one, so neither undoes the other's work.
//!
//! Each step relieves the node that is worst off, and leaves every node that gains clearly better off than that one
//! was. So a plan ends, and a second plan from the same measurements is empty.

mod bytes;
mod load;

use std::collections::BTreeMap;

use flotilla_types::NodeId;

pub(crate) use self::bytes::even_out_bytes;
pub(crate) use self::load::even_out_load;
use crate::shares::Shares;
use crate::{ClusterMap, Replicas};

/// The part of a disk that replicas may be planned to fill. Compactions and growth need the rest.
pub const FILL: f64 = 0.75;
/// As multiples of its allowance: a node is relieved once it stores more than the first, until it stores the second.
const BYTES: Limits = Limits { act_above: 1.1, goal: 1.05 };
/// Load comes and goes, and a new leader has cold caches.
const LOAD: Limits = Limits { act_above: 1.25, goal: 1.1 };
/// Requests a second that any node can serve.
const LEAST_LOAD: f64 = 2000.0;
/// Shares of bytes are worked out as if the data were this many equal shards.
const PARTS: usize = 1 << 20;

#[derive(Clone, Copy)]
struct Limits {
    act_above: f64,
    goal: f64,
}

impl Limits {
    /// How much a node may have, once it has taken something from one that had `worst`.
    fn ceiling(self, worst: f64) -> f64 {
        self.goal.max(worst - 0.1)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Measures {
    /// What one replica of each shard takes on a disk. It has an entry for every shard, and so has `shard_loads`.
    pub shard_bytes: Vec<u64>,
    /// Requests a second.
    pub shard_loads: Vec<u64>,
    /// What each node's replicas could take before its disk reached its reserve. A node that is left out has no limit.
    pub disk_bytes: BTreeMap<NodeId, u64>,
    /// A node that stores less than this is relieved only if its disk is filling.
    pub least_bytes: u64,
}

/// What a node has, beside its share.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Burden {
    pub bytes: u64,
    /// By weight, as far as racks and disks allow.
    pub share_bytes: f64,
    /// Of the shards that it leads.
    pub load: u64,
    pub share_load: f64,
}

impl Measures {
    /// For each seat, as it will be when every shard is at its target and led by its preferred leader.
    pub fn burdens(&self, map: &ClusterMap) -> Vec<Burden> {
        self.burdens_under(map, &map.targets)
    }

    fn burdens_under(&self, map: &ClusterMap, targets: &[Replicas]) -> Vec<Burden> {
        let mut burdens = vec![Burden::default(); map.nodes.len()];
        for ((target, bytes), load) in targets.iter().zip(&self.shard_bytes).zip(&self.shard_loads)
        {
            target.iter().for_each(|&node| burdens[seat(node)].bytes += bytes);
            burdens[seat(target[0])].load += load;
        }
        self.add_shares(map, targets, &mut burdens);
        burdens
    }

    /// A first look, which needs only `totals` of each seat: its bytes and its load. If it finds none that has too
    /// much, the shards need not be measured.
    pub fn is_any_overburdened(&self, map: &ClusterMap, totals: &[(u64, u64)]) -> bool {
        let burden = |&(bytes, load)| Burden { bytes, load, ..Burden::default() };
        let mut burdens = Vec::from_iter(totals.iter().map(burden));
        self.add_shares(map, &map.targets, &mut burdens);
        (0..burdens.len()).filter(|&node| map.roles[node].has_voters).any(|node| {
            let it = &burdens[node];
            it.bytes as f64 > BYTES.act_above * self.allowance(node, it)
                || it.load as f64 > LOAD.act_above * it.share_load.max(LEAST_LOAD)
        })
    }

    /// Whether `bytes` are so near to filling the disk of `node` that their move cannot wait.
    pub fn is_filling(&self, node: NodeId, bytes: u64) -> bool {
        bytes as f64 > BYTES.act_above * self.room(seat(node))
    }

    fn add_shares(&self, map: &ClusterMap, targets: &[Replicas], burdens: &mut [Burden]) {
        let (shares, part_bytes) = self.shares_of_bytes(map, burdens);
        let load: u64 = burdens.iter().map(|it| it.load).sum();
        let mut leaders = vec![0_u32; burdens.len()];
        targets[..map.shard_count() as usize].iter().for_each(|it| leaders[seat(it[0])] += 1);
        for ((burden, parts), leaders) in burdens.iter_mut().zip(shares.share).zip(leaders) {
            burden.share_bytes = parts * part_bytes;
            burden.share_load = load as f64 * f64::from(leaders) / f64::from(map.shard_count());
        }
    }

    /// In [`PARTS`], with the size of one.
    fn shares_of_bytes(&self, map: &ClusterMap, burdens: &[Burden]) -> (Shares, f64) {
        let on_voters = burdens.iter().zip(&map.roles).filter(|(_, role)| role.has_voters);
        let total: u64 = on_voters.map(|(burden, _)| burden.bytes).sum();
        let part_bytes = total.max(1) as f64 / (map.targets[0].len() * PARTS) as f64;
        let limit = |node, _| (self.room(seat(node)) / part_bytes) as u32;
        (Shares::with_limits(&map.nodes, &map.roles, PARTS, limit), part_bytes)
    }

    fn room(&self, seat: usize) -> f64 {
        let disk_bytes = self.disk_bytes.get(&NodeId(seat as u32 + 1));
        disk_bytes.map_or(f64::INFINITY, |&bytes| FILL * bytes as f64)
    }

    /// What a node's bytes are weighed against.
    fn allowance(&self, seat: usize, burden: &Burden) -> f64 {
        burden.share_bytes.max(self.room(seat).min(self.least_bytes as f64)).max(1.0)
    }
}

fn seat(node: NodeId) -> usize {
    node.0 as usize - 1
}

/// Each node's bytes or load, and whose turn it is to be relieved.
struct Scales {
    limits: Limits,
    amounts: Vec<f64>,
    allowances: Vec<f64>,
    turns: Vec<Turn>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Turn {
    NotNeeded,
    /// It has been above the limit, and is taken all the way to the goal.
    Due,
    /// Nothing that was tried would help it, and nothing has changed for the better since.
    Stuck,
}

impl Scales {
    fn new(limits: Limits, nodes: impl Iterator<Item = (f64, f64)>) -> Scales {
        let (amounts, allowances): (Vec<_>, Vec<_>) = nodes.unzip();
        Scales { limits, turns: vec![Turn::NotNeeded; amounts.len()], amounts, allowances }
    }

    /// As a multiple of its allowance, if it had `more`.
    fn ratio(&self, node: usize, more: f64) -> f64 {
        (self.amounts[node] + more) / self.allowances[node]
    }

    /// The node to relieve next.
    fn worst(&mut self) -> Option<usize> {
        for node in 0..self.turns.len() {
            let ratio = self.ratio(node, 0.0);
            self.turns[node] = match self.turns[node] {
                Turn::NotNeeded if ratio > self.limits.act_above => Turn::Due,
                _ if ratio <= self.limits.goal => Turn::NotNeeded,
                turn => turn,
            };
        }
        let due = (0..self.turns.len()).filter(|&node| self.turns[node] == Turn::Due);
        due.max_by(|&a, &b| self.ratio(a, 0.0).total_cmp(&self.ratio(b, 0.0)))
    }

    fn give_up_on(&mut self, node: usize) {
        self.turns[node] = Turn::Stuck;
    }

    /// Has the nodes that were stuck looked at again, since later steps may have made room for them.
    fn begin_round(&mut self) {
        self.turns.fill(Turn::NotNeeded);
    }

    fn can_take(&self, node: usize, more: f64, worst: usize) -> bool {
        self.ratio(node, more) <= self.limits.ceiling(self.ratio(worst, 0.0))
    }

    /// What it is worth that `node` gets `more`, which is negative for a relief. The further a node is above its
    /// allowance, the more each byte or request counts.
    fn gain(&self, node: usize, more: f64) -> f64 {
        let excess = |more| (self.ratio(node, more) - 1.0).max(0.0).powi(2);
        self.allowances[node] * (excess(0.0) - excess(more))
    }
}
