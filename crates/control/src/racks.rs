//! Checks what an operator says of racks. Pure.

use std::collections::BTreeSet;

use flotilla_placement::{NodeInfo, NodeState, Preferences};
use flotilla_proto::v1::{Racks, SetRacksRequest};
use tonic::Status;

use crate::join::MAX_NAME_BYTES;

/// In all of a request's lists together.
const MOST_RACKS: usize = 1000;

/// So that a request which could never be granted takes no room in the controller's queue.
pub(crate) fn check_names(request: &SetRacksRequest) -> Result<(), Status> {
    let ranks = || request.ranks.iter().flat_map(|it| &it.racks);
    let names = Vec::from_iter(ranks().chain(&request.standby).flat_map(|it| &it.names));
    let problem = if names.len() > MOST_RACKS {
        format!("at most {MOST_RACKS} racks can be named")
    } else if names.iter().any(|name| !(1..=MAX_NAME_BYTES).contains(&name.len())) {
        format!("a rack's name has from 1 to {MAX_NAME_BYTES} bytes")
    } else if ranks().any(|rank| rank.names.is_empty()) {
        "a rank has no racks".into()
    } else if BTreeSet::from_iter(&names).len() < names.len() {
        "a rack is named twice".into()
    } else {
        return Ok(());
    };
    Err(Status::failed_precondition(problem))
}

pub(crate) fn amend(
    preferences: &Preferences,
    nodes: &[NodeInfo],
    request: SetRacksRequest,
) -> Result<Preferences, Status> {
    check_names(&request)?;
    let mut next = preferences.clone();
    if let Some(ranks) = request.ranks {
        next.ranks = ranks.racks.into_iter().map(|it| it.names.into_iter().collect()).collect();
        let present = nodes.iter().filter(|node| node.state != NodeState::Removed);
        let known = BTreeSet::from_iter(present.map(|node| &node.rack).filter(|it| !it.is_empty()));
        if let Some(rack) = next.ranks.iter().flatten().find(|rack| !known.contains(rack)) {
            let problem = format!("no node is in rack {rack:?}. The racks are {known:?}");
            return Err(Status::failed_precondition(problem));
        }
    }
    if let Some(standby) = request.standby {
        next.standby = standby.names.into_iter().collect();
        check_regions(preferences, &next, nodes)?;
    }
    Ok(next)
}

/// A misspelt list must not put voters in the far region. So a rack with nodes leaves it only if the regions change places.
fn check_regions(now: &Preferences, next: &Preferences, nodes: &[NodeInfo]) -> Result<(), Status> {
    let changes =
        Vec::from_iter(nodes.iter().zip(now.roles(nodes).into_iter().zip(next.roles(nodes))));
    let stays_home = changes.iter().find(|(_, (now, next))| now.has_voters && next.has_voters);
    let comes_home = changes.iter().find(|(_, (now, next))| now.has_standbys && next.has_voters);
    match stays_home.zip(comes_home) {
        None => Ok(()),
        Some(((home, _), (far, _))) => Err(Status::failed_precondition(format!(
            "voters would be in both regions, on node {} in rack {:?} and on node {} in rack {:?}. To have the regions \
             change places, name every rack that has voters now. To give up a standby rack, decommission its nodes first",
            home.id, home.rack, far.id, far.rack
        ))),
    }
}

pub(crate) fn to_wire(racks: &BTreeSet<String>) -> Racks {
    Racks { names: racks.iter().cloned().collect() }
}
