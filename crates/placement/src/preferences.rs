//! What the operator has said about where replicas and leaders should be.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

use flotilla_types::NodeId;

use crate::{NodeInfo, NodeState};

/// A node's share of replicas and leaders is in proportion to this. It is kept in hundredths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Weight(u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a weight is a number from 0.1 to 100")]
pub struct BadWeight;

impl Weight {
    pub fn from_hundredths(hundredths: u32) -> Result<Weight, BadWeight> {
        (10..=10_000).contains(&hundredths).then_some(Weight(hundredths)).ok_or(BadWeight)
    }

    pub fn hundredths(self) -> u32 {
        self.0
    }
}

impl Default for Weight {
    fn default() -> Weight {
        Weight(100)
    }
}

impl From<Weight> for f64 {
    fn from(weight: Weight) -> f64 {
        f64::from(weight.0) / 100.0
    }
}

impl FromStr for Weight {
    type Err = BadWeight;

    fn from_str(text: &str) -> Result<Weight, BadWeight> {
        let number: f64 = text.parse().or(Err(BadWeight))?;
        Weight::from_hundredths((number * 100.0).round() as u32)
    }
}

impl fmt::Display for Weight {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f64::from(*self).fmt(f)
    }
}

/// All are empty before format 7.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Preferences {
    /// Of the nodes whose weight is not 1.
    pub weights: BTreeMap<NodeId, Weight>,
    /// The racks that should lead, best first. Any other rack ranks after the last of these.
    pub ranks: Vec<BTreeSet<String>>,
    /// The racks of the standby region. Their nodes have no voters, and each shard has one learner among them.
    pub standby: BTreeSet<String>,
}

impl Preferences {
    pub fn weight(&self, node: NodeId) -> Weight {
        self.weights.get(&node).copied().unwrap_or_default()
    }

    pub fn set_weight(&mut self, node: NodeId, weight: Weight) {
        self.weights.remove(&node);
        self.weights.extend((weight != Weight::default()).then_some((node, weight)));
    }

    /// Once only the standby region is left, it is the cluster. The ranks were of the racks that are lost.
    /// A node that was taken for dead is left too, since a recovery hears from all that it does not remove.
    pub fn after_loss<'a>(&self, nodes: impl IntoIterator<Item = &'a NodeInfo>) -> Preferences {
        let mut left = nodes.into_iter().filter(|it| it.state != NodeState::Removed).peekable();
        match left.peek().is_some() && left.all(|it| self.standby.contains(&it.rack)) {
            true => Preferences { weights: self.weights.clone(), ..Preferences::default() },
            false => self.clone(),
        }
    }

    /// One for each of `nodes`.
    pub fn roles(&self, nodes: &[NodeInfo]) -> Vec<Role> {
        let role = |node: &NodeInfo| {
            let rank = self.ranks.iter().position(|racks| racks.contains(&node.rack));
            let is_far = self.standby.contains(&node.rack);
            Role {
                weight: self.weight(node.id),
                rank: rank.unwrap_or(self.ranks.len()),
                is_far,
                has_voters: !is_far && node.state.holds_replicas(),
                has_standbys: is_far && node.state.holds_replicas(),
                may_lead: !is_far && node.state == NodeState::Active,
                rivals_weight: 0,
            }
        };
        let mut roles = Vec::from_iter(nodes.iter().map(role));
        let mut up_to_rank = vec![0; self.ranks.len() + 1];
        for role in roles.iter().filter(|role| role.may_lead) {
            up_to_rank[role.rank..].iter_mut().for_each(|sum| *sum += u64::from(role.weight.0));
        }
        roles.iter_mut().for_each(|role| role.rivals_weight = up_to_rank[role.rank]);
        roles
    }
}

/// What a seat's state and the preferences come to. The map keeps these at hand, since elections ask for them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Role {
    pub weight: Weight,
    /// 0 is the best.
    pub rank: usize,
    /// Its rack is in the standby region.
    pub is_far: bool,
    /// It is meant to hold its share of the voters, or of the standbys.
    pub has_voters: bool,
    pub has_standbys: bool,
    pub may_lead: bool,
    /// In hundredths, of all the nodes that may lead and whose rank is no worse.
    rivals_weight: u64,
}

impl Role {
    /// How many of `shards` it would lead, if no worse rank led any and the rest went by weight.
    pub fn share_of_leaders(&self, shards: u32) -> f64 {
        let weight = u64::from(self.weight.0);
        (u64::from(shards) * weight) as f64 / self.rivals_weight.max(weight) as f64
    }
}
