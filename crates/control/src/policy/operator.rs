//! Whether an operator may drain, resume or decommission nodes, or change what racks are for.

use std::collections::BTreeSet;

use flotilla_placement::{NodeState, Preferences, Role, have_room};
use flotilla_proto::v1::change_nodes_request::Action;
use flotilla_proto::v1::{ChangeNodesRequest, SetRacksRequest};
use flotilla_types::{NodeId, ShardId};
use tonic::Status;

use super::{Draft, Verdict, refusal};
use crate::racks;

impl Draft<'_> {
    pub(super) fn obey(&mut self, request: &ChangeNodesRequest) -> Verdict {
        use NodeState::*;
        let mut changed = BTreeSet::new();
        for &id in &request.nodes {
            let node = self.node(NodeId(id))?;
            let state = match (request.action(), node.state) {
                (Action::Unspecified, _) => return Err(refusal("no action was given")),
                (Action::Drain, Active | Drained) => Drained,
                (Action::Resume, Active | Drained | Leaving) => Active,
                (Action::Decommission, Removed) => Removed,
                (Action::Decommission, _) => Leaving,
                (_, state) => return Err(refusal(format!("node {id} is {}", state.name()))),
            };
            if node.state != state {
                node.state = state;
                changed.insert(node.id);
            }
        }
        match request.action() {
            // One that was drained earlier is about to be called safe to stop all over again.
            Action::Drain => self.check_drain(&request.nodes.iter().copied().map(NodeId).collect()),
            Action::Decommission => {
                self.check_decommission(&changed)?;
                self.check_stops_stay_safe(&changed)
            }
            _ => Ok(()),
        }
    }

    pub(super) fn set_racks(&mut self, request: SetRacksRequest) -> Verdict {
        self.check_format("setting racks")?;
        let next = racks::amend(&self.preferences, &self.nodes, request)?;
        let [now, then] = [&self.preferences, &next].map(|it| it.roles(&self.nodes));
        let changes = || now.iter().zip(&then);
        if changes().any(|(now, then)| now.has_voters && !then.has_voters) {
            self.check_room_for_voters(&next)?;
        }
        if changes().any(|(now, then)| now.has_standbys && then.has_voters) {
            self.check_far_copies_keep_up(&then)?;
        }
        self.preferences = next;
        Ok(())
    }

    /// Once the regions have changed places, the map no longer says that these copies are behind, and a recovery would
    /// take them unnamed. A shard whose voters have yet to leave that region does not count, so that a change of places
    /// can be taken back. `roles` are those after the change.
    fn check_far_copies_keep_up(&self, roles: &[Role]) -> Verdict {
        let comes_home =
            |node: &NodeId| self.map.role(*node).is_far && roles[node.0 as usize - 1].has_voters;
        let is_behind = |&shard: &ShardId| {
            self.map.lacks_far_copy(shard)
                && !self.map.settled_replicas(shard).iter().any(comes_home)
        };
        match self.map.shards().filter(is_behind).count() {
            0 => Ok(()),
            shards => Err(refusal(format!(
                "the standby region is behind with {shards} shards; wait until `flotilla status` says that none is"
            ))),
        }
    }

    fn check_room_for_voters(&self, preferences: &Preferences) -> Verdict {
        let (needed, roles) =
            (self.map.replicas(ShardId::DIRECTORY).len(), preferences.roles(&self.nodes));
        let holders = self.nodes.iter().zip(roles).filter(|(_, role)| role.has_voters);
        let remaining = holders.filter(|(node, _)| self.survey.is_up(node.id)).count();
        if remaining < needed {
            return Err(refusal(format!(
                "{remaining} live nodes would remain, and each shard needs {needed}; add a node first"
            )));
        }
        match have_room(&self.nodes, preferences, self.map.shard_count(), self.planner.capacities())
        {
            true => Ok(()),
            false => Err(refusal("the other nodes' disks have too little room; add a node first")),
        }
    }

    /// A drained node is about to be stopped, so each of its shards must be able to do without it
    /// and without every other drained node.
    fn check_drain(&self, drained: &BTreeSet<NodeId>) -> Verdict {
        let lagging = self.survey.under_replicated();
        for shard in self.shards_touching(drained) {
            let target = self.map.replicas(shard);
            let stays = |id: NodeId| self.nodes[id.0 as usize - 1].state == NodeState::Active;
            check_majority(shard, target, |id| stays(id) && self.survey.is_up(id))?;
            let all_up = target.iter().all(|&id| self.survey.is_up(id));
            if (all_up && lagging.contains(&shard)) || !self.map.previous_replicas(shard).is_empty()
            {
                let shard = describe(shard);
                return Err(Status::aborted(format!("{shard} is still moving or catching up")));
            }
        }
        Ok(())
    }

    /// A leaving node serves until it is replaced, so its shards need only a majority now, and
    /// somewhere to go.
    fn check_decommission(&self, leaving: &BTreeSet<NodeId>) -> Verdict {
        if leaving.iter().any(|&node| !self.map.role(node).is_far) {
            self.check_room_for_voters(&self.preferences)?;
        }
        let (leaders, is_up) = (self.survey.leaders(), |id| self.survey.is_up(id));
        self.shards_touching(leaving).try_for_each(|shard| {
            // A move needs a leader. Without one, the shard may still depend on the nodes that it had.
            let previous = self.map.previous_replicas(shard);
            if !previous.is_empty() && !leaders.contains_key(&shard) {
                check_majority(shard, previous, is_up)?;
            }
            check_majority(shard, self.map.replicas(shard), is_up)
        })
    }

    /// Nodes that are drained, or have reserved a stop, were called safe to stop. So no shard may be moved to where it
    /// would need one of them.
    fn check_stops_stay_safe(&mut self, leaving: &BTreeSet<NodeId>) -> Verdict {
        let (map, nodes, survey) = (self.map, &self.nodes, self.survey);
        let may_stop = |id: &NodeId| {
            nodes[id.0 as usize - 1].state == NodeState::Drained || survey.is_about_to_stop(*id)
        };
        if leaving.is_empty() || !nodes.iter().any(|it| may_stop(&it.id)) {
            return Ok(());
        }
        let changed = nodes.iter().filter(|it| map.node(it.id) != Some(it)).cloned().collect();
        let targets = self.planner.plan(map, changed).targets;
        for (shard, target) in targets.into_iter().filter(|it| it.1.iter().any(may_stop)) {
            check_majority(shard, &target, |id| !may_stop(&id) && survey.is_up(id)).map_err(
                |it| refusal(format!("{}; resume them first, or let them restart", it.message())),
            )?;
        }
        Ok(())
    }

    fn shards_touching(&self, nodes: &BTreeSet<NodeId>) -> impl Iterator<Item = ShardId> {
        let map = self.map;
        map.shards().filter(move |&shard| map.possible_voters(shard).any(|id| nodes.contains(&id)))
    }
}

fn check_majority(shard: ShardId, nodes: &[NodeId], counts: impl Fn(NodeId) -> bool) -> Verdict {
    let absent: Vec<_> = nodes.iter().filter(|&&id| !counts(id)).map(NodeId::to_string).collect();
    if absent.len() * 2 < nodes.len() {
        return Ok(());
    }
    let (shard, absent) = (describe(shard), absent.join(" and "));
    Err(refusal(format!(
        "{shard} would have no majority, with nodes {absent} down, drained or about to stop"
    )))
}

fn describe(shard: ShardId) -> String {
    match shard {
        ShardId::DIRECTORY => "the directory".into(),
        _ => format!("shard {shard}"),
    }
}
