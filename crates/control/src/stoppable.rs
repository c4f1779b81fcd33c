//! The verdict behind `/stoppable` and `drain`.
//!
//! A host judges its groups by the members that they have now. But moves and refills go on after the answer, and may
//! make the node a voter a moment later. So each shard that the map is still bringing here, or is moving around this
//! node, must also be able to do without it at every step that is planned. The host is asked last, since the survey can
//! take seconds, and a verdict stands only if no new moves were planned meanwhile.

use std::collections::BTreeSet;

use flotilla_multiraft::{NotStoppable, Shortfall};
use flotilla_placement::{ClusterMap, NodeState, REPLICAS};
use flotilla_types::{NodeId, ShardId};

use crate::control::Shared;
use crate::survey::{self, Survey};
use crate::{LocalNode, Membership, wire};

const STARTING: &str = "the node is not yet part of a cluster, or is recovering";

pub(crate) async fn check<L: LocalNode>(node: &Shared<L>) -> Result<(), String> {
    // A node whose disk is full may know of maps that it cannot store.
    let newest = || node.seat.heard.borrow().clone().ok_or(STARTING);
    let membership = newest()?;
    let held = BTreeSet::from_iter(node.local.held_shards().await.ok_or(STARTING)?);
    let Membership { node: me, map } = &membership;
    let is_unsettled = |it: &ShardId| !held.contains(it) || !map.previous_replicas(*it).is_empty();
    let unsettled = Vec::from_iter(map.shards_voting_on(*me).filter(is_unsettled));
    let is_dead = membership.state() == NodeState::Dead;
    if is_dead || !unsettled.is_empty() {
        let survey = &survey::shared(node).await.survey;
        let plans = Plans::new(map, survey, *me);
        plans.check(&unsettled)?;
        if is_dead {
            plans.check_return()?;
        }
    }
    node.local.check_stoppable().await?;
    match newest()?.map.moves_version() == map.moves_version() {
        true => Ok(()),
        false => Err("new moves have just been planned, so ask again".into()),
    }
}

struct Plans<'a> {
    map: &'a ClusterMap,
    survey: &'a Survey,
    me: NodeId,
    under_replicated: BTreeSet<ShardId>,
}

impl<'a> Plans<'a> {
    fn new(map: &'a ClusterMap, survey: &'a Survey, me: NodeId) -> Plans<'a> {
        Plans { map, survey, me, under_replicated: survey.under_replicated() }
    }

    fn check(&self, shards: &[ShardId]) -> Result<(), String> {
        let leaders = self.survey.leaders_and_successors();
        let refusal = |&shard: &ShardId| {
            let mut others = self.map.possible_voters(shard).filter(|&it| it != self.me);
            let voter = others.find_map(|it| Some((it, self.shortfall(shard, it)?)));
            let has_enough = self.map.replicas(shard).len() == REPLICAS;
            let goes_on = voter.is_none() && has_enough && leaders.contains_key(&shard);
            (!goes_on).then_some((shard, voter))
        };
        let refusals = Vec::from_iter(shards.iter().filter_map(refusal));
        match refusals.first() {
            None => Ok(()),
            Some(&(shard, voter)) => {
                Err(NotStoppable { shards: refusals.len(), shard, voter }.to_string())
            }
        }
    }

    /// Why `shard` would need this node if it had `other` as a voter beside it.
    fn shortfall(&self, shard: ShardId, other: NodeId) -> Option<Shortfall> {
        let state = self.map.node(other)?.state;
        let previous = self.map.previous_replicas(shard);
        // A newcomer gets no vote until it is complete, and one that was given up is the first to be replaced.
        let is_newcomer = !previous.is_empty() && !previous.contains(&other);
        let is_given_up = !state.holds_replicas() && !self.map.replicas(shard).contains(&other);
        match self.survey.reports.get(&other) {
            _ if state == NodeState::Drained => Some(Shortfall::Retiring),
            Some(it) if it.about_to_stop => Some(Shortfall::Retiring),
            _ if is_newcomer || is_given_up => None,
            None => Some(Shortfall::Silent),
            Some(it) if it.disk_full || it.disk_stalled || it.disk_damaged => Some(Shortfall::Disk),
            Some(it) if self.under_replicated.contains(&shard) && has_incomplete_replicas(it) => {
                Some(Shortfall::Behind)
            }
            Some(_) => None,
        }
    }

    /// A dead node that runs again is about to be given shards, and nothing says which.
    fn check_return(&self) -> Result<(), String> {
        let mut holders = self.map.nodes().iter().filter(|it| self.map.role(it.id).has_voters);
        match holders.find(|it| it.state == NodeState::Drained || !self.survey.is_up(it.id)) {
            None => Ok(()),
            Some(other) => Err(format!(
                "this node is about to be given shards again, and they may need it: node {} is down or drained",
                other.id
            )),
        }
    }
}

fn has_incomplete_replicas(node: &wire::NodeReport) -> bool {
    let counts = [
        node.rejoining_replicas,
        node.stopped_replicas,
        node.log_only_replicas,
        node.quarantined_replicas,
    ];
    node.catch_up.is_some() || counts.iter().any(|&it| it > 0)
}

#[cfg(test)]
mod tests {
    use flotilla_placement::NodeInfo;

    use super::*;

    const SHARD: ShardId = ShardId(0);

    /// Whether node 4 may stop while the shard moves from nodes 1, 2 and 3 to `target`.
    fn verdict(target: [u32; 3], states: &[(u32, NodeState)], down: &[u32]) -> Result<(), String> {
        let mut map = crate::fixtures::map(1, 5);
        for (target, has_settled) in [([1, 2, 3], false), (target, true)] {
            let mut delta = map.next_delta();
            delta.targets = vec![(SHARD, target.map(NodeId).into_iter().collect())];
            delta.settled.extend(has_settled.then_some(SHARD));
            let seat = |&(id, state)| NodeInfo { state, ..map.node(NodeId(id)).unwrap().clone() };
            delta.nodes = states.iter().map(seat).collect();
            map.apply(&delta).unwrap();
        }
        let report = wire::NodeReport { led: vec![SHARD.0], ..Default::default() };
        let up = (1..=5).filter(|id| !down.contains(id));
        let survey = Survey { reports: up.map(|id| (NodeId(id), report.clone())).collect() };
        Plans::new(&map, &survey, NodeId(4)).check(&[SHARD])
    }

    #[test]
    fn a_node_is_needed_if_a_move_will_seat_it_beside_one_that_is_down_or_drained() {
        assert_eq!(verdict([1, 3, 4], &[], &[]), Ok(()));
        assert!(verdict([1, 3, 4], &[], &[3]).unwrap_err().ends_with("node 3 has not answered"));
        let drained = verdict([1, 4, 5], &[(5, NodeState::Drained)], &[]);
        assert!(drained.unwrap_err().contains("node 5 is drained"));
        // Node 2 may be the first to make way.
        assert!(verdict([1, 4, 5], &[], &[3]).is_err());
    }

    #[test]
    fn a_node_is_not_needed_for_a_peer_that_will_never_vote_beside_it() {
        assert_eq!(verdict([1, 2, 4], &[(3, NodeState::Dead)], &[3]), Ok(()));
        assert_eq!(verdict([1, 4, 5], &[], &[5]), Ok(()));
    }
}
