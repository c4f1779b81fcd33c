//! Refuses a node whose rack looks like a mistake. Pure.
//!
//! A shard's replicas go to different racks, so in a cluster of one or two racks a further one is
//! asked to hold a replica of every shard, however few nodes it has. A missing or misspelt `--rack`
//! would set off that copying. An operator who does mean to begin a rack says so with `--new-rack`.

use std::collections::BTreeMap;

use flotilla_placement::{NodeInfo, NodeState, Preferences, Weight, skews};
use flotilla_types::{Incarnation, NodeId};

use crate::wire::Newcomer;

/// How many times the mean number of replicas a new rack may ask of its node, unannounced.
const TOLERATED_SKEW: f64 = 1.5;

pub(crate) fn seat_for(newcomer: &Newcomer, id: NodeId) -> NodeInfo {
    let (addr, rack) = (newcomer.addr.clone(), newcomer.rack.clone());
    NodeInfo {
        id,
        addr,
        rack,
        incarnation: Incarnation(newcomer.incarnation),
        state: NodeState::Active,
    }
}

pub(crate) fn weight_of(newcomer: &Newcomer) -> Weight {
    Weight::from_hundredths(newcomer.weight).unwrap_or_default()
}

/// The newcomers that are decided on at once, by address. A rack that arrives whole is no mistake.
pub(crate) struct Arrivals(BTreeMap<String, f64>);

impl Arrivals {
    pub fn new<'a>(
        nodes: &[NodeInfo],
        preferences: &Preferences,
        newcomers: impl Iterator<Item = &'a Newcomer>,
    ) -> Arrivals {
        let newcomers: BTreeMap<_, _> = newcomers.map(|it| (it.addr.clone(), it)).collect();
        let ids = (nodes.len() as u32 + 1..).map(NodeId);
        let mut preferences = preferences.clone();
        newcomers
            .values()
            .zip(ids.clone())
            .for_each(|(it, id)| preferences.set_weight(id, weight_of(it)));
        let seats = newcomers.values().zip(ids).map(|(newcomer, id)| seat_for(newcomer, id));
        let skews = skews(&nodes.iter().cloned().chain(seats).collect::<Vec<_>>(), &preferences);
        Arrivals(newcomers.into_keys().zip(skews.into_iter().skip(nodes.len())).collect())
    }

    /// The error says why `newcomer`, which is one of these, may not join `nodes`.
    pub fn check(&self, nodes: &[NodeInfo], newcomer: &Newcomer) -> Result<(), String> {
        let Newcomer { addr, rack, new_rack, .. } = newcomer;
        let members = nodes.iter().filter(|node| node.state != NodeState::Removed);
        let mut racks: Vec<_> = members.map(|it| &it.rack).filter(|it| !it.is_empty()).collect();
        let skew = self.0[addr];
        if *new_rack || racks.contains(&rack) || skew <= TOLERATED_SKEW {
            return Ok(());
        }
        racks.sort_unstable();
        racks.dedup();
        let cause = match rack.as_str() {
            "" => "it has no --rack, so it is a rack of its own".into(),
            _ => format!("its rack, {rack:?}, is new"),
        };
        Err(format!(
            "{cause}, and keeping racks apart would take {skew:.1} times the average number of \
             replicas on it. Give it a --rack of {racks:?}; or, to begin a new rack, name that and \
             add --new-rack"
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the first of `arriving` may join nodes in `racks`. Each letter is a node's rack, and
    /// `-` is none.
    fn may_join(racks: &str, arriving: &str, new_rack: bool) -> bool {
        let newcomer = |(n, rack): (usize, char)| Newcomer {
            addr: format!("node-{n}"),
            rack: rack.to_string().replace('-', ""),
            new_rack,
            ..Newcomer::default()
        };
        let all: Vec<_> = racks.chars().chain(arriving.chars()).enumerate().map(newcomer).collect();
        let (members, arriving) = all.split_at(racks.len());
        let nodes: Vec<_> =
            members.iter().zip(1..).map(|(it, id)| seat_for(it, NodeId(id))).collect();
        Arrivals::new(&nodes, &Preferences::default(), arriving.iter())
            .check(&nodes, &arriving[0])
            .is_ok()
    }

    #[test]
    fn only_a_new_rack_that_would_take_an_outsized_share_is_refused() {
        for (racks, arriving) in [("aabb", "-"), ("aabb", "c"), ("aaaaaa", "b"), ("aaaabbbbc", "d")]
        {
            assert!(!may_join(racks, arriving, false), "{racks} {arriving}");
            assert!(may_join(racks, arriving, true), "{racks} {arriving}");
        }
        let harmless = [
            ("a", "-"),
            ("ab", "c"),
            ("------", "-"),
            ("aabb", "a"),
            ("aabb", "cc"),
            ("aaabbbccc", "-"),
            ("aaaabbbbc", "c"),
        ];
        for (racks, arriving) in harmless {
            assert!(may_join(racks, arriving, false), "{racks} {arriving}");
        }
    }
}
