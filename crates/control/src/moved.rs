//! Gives a cluster whose every address has changed a map with the new ones, on its operator's word.
//!
//! A node that is started with `--moved-from` has no seat, and so no host, until that map exists. Its seeds ask all
//! that wait for their stored maps. Once every live node of the newest has answered, the new map follows from that one
//! and the addresses alone, so whoever makes it makes the same. The others then take their seats in it.
//! Every seed of those nodes must answer too, and a dead node moves only if it is one.
//!
//! Clones of all the disks would pass too, and so would old disks that know of no other nodes. So the map begins an epoch,
//! at a place that the addresses decide, and has a new name, which is made from a random lot of each process. Each node
//! must promise that, so no other disk can take its seat later. A process promises only one name, and a node that has
//! restarted in its new seat counts as missing, so two names cannot both come into force. The directory
//! may hold a version that no node has stored, so the map leaps as after a recovery.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flotilla_placement::{ClusterMap, Delta, NodeInfo, NodeState, leap_past};
use flotilla_types::{EpochStart, HistoryName, NodeId};
use futures::{StreamExt, stream};
use tonic::{Code, Status};

use crate::control::Shared;
use crate::dial::{Client, FAN_OUT, call};
use crate::{Membership, names, wire};

const ASK_TIMEOUT: Duration = Duration::from_secs(5);
const TWO_NAMES: &str = "two nodes have drawn different names for the move. If this lasts, stop every node, and start them all again";

/// What this node tells another that has moved. Its map is left out if the asker has the same.
pub(crate) async fn describe<L>(
    node: &Shared<L>,
    asker: &wire::MovedQuestion,
) -> Result<wire::MovedNode, Status> {
    let left = node.seat.left_behind.as_ref().filter(|it| it.map.cluster().0 == asker.cluster);
    let Membership { node: me, map } =
        left.ok_or(Status::failed_precondition("it has not moved"))?;
    let agreed = &node.seat.name_of_move;
    // It may have promised before a restart, and taken its seat since.
    if let Some(name) = node.seat.membership().and_then(|seat| seat.map.name()) {
        agreed.get_or_init(|| name);
    }
    if let Ok(name) = asker.name.parse() {
        if *agreed.get_or_init(|| name) != name {
            return Err(Status::unavailable(TWO_NAMES));
        }
        if node.seat.membership().is_none() {
            node.change_seat(move |seat| Ok(seat.promise_names(&[name])?)).await?;
        }
    }
    let is_known = (map.epoch_start().0, map.version()) == (asker.epoch_start, asker.version);
    let map = if is_known { Default::default() } else { map.encode().into() };
    Ok(wire::MovedNode {
        node: me.0,
        addr: node.settings.advertise.clone(),
        map,
        join: node.settings.join.clone(),
        names: names::to_wire(node.seat.names_at_start.clone()),
        lot: node.seat.lot,
        new_name: HistoryName::to_field(agreed.get().copied()),
    })
}

/// For a node that had the map `own` at its old address.
pub(crate) async fn make_map<L>(node: &Shared<L>, own: &ClusterMap) -> Result<ClusterMap, Status> {
    let mut addrs = node.waiting.lock().clone();
    addrs.extend(node.settings.join.iter().chain([&node.settings.advertise]).cloned());
    let question = wire::MovedQuestion {
        cluster: own.cluster().0,
        epoch_start: own.epoch_start().0,
        version: own.version(),
        name: String::new(),
    };
    let ask = |addr: String, question: wire::MovedQuestion| async move {
        let ask = |mut peer: Client| async move { peer.find_moved(question).await };
        (call(&node.settings.dialer, &addr, ASK_TIMEOUT, ask).await, addr)
    };
    let (mut answers, mut silent, mut next) =
        (Vec::new(), BTreeSet::new(), Vec::from_iter(addrs.clone()));
    while !next.is_empty() {
        let asks = stream::iter(std::mem::take(&mut next)).map(|addr| ask(addr, question.clone()));
        for (answer, addr) in asks.buffer_unordered(FAN_OUT).collect::<Vec<_>>().await {
            match answer {
                Ok(answer) => {
                    next.extend(answer.join.iter().filter(|&it| addrs.insert(it.clone())).cloned());
                    answers.push(answer);
                }
                // It has not moved.
                Err(status) if status.code() == Code::FailedPrecondition => {}
                Err(_) => _ = silent.insert(addr),
            }
        }
    }
    let mut found = BTreeMap::new();
    for wire::MovedNode { node: id, addr, map, join, names, lot, new_name } in answers {
        let map = (!map.is_empty()).then(|| ClusterMap::decode(&map)).transpose();
        let map = map.map_err(|error| Status::internal(error.to_string()))?;
        let theirs = names::from_wire(&names);
        let is_ahead = map.as_ref().is_some_and(|it| it.lineage().includes(&node.seat.names()));
        if !is_ahead && !own.lineage().includes(&theirs) {
            let [theirs, ours] = [theirs.held, own.name()].map(names::in_words);
            return Err(Status::unavailable(format!(
                "{addr} has {theirs}, and this node has {ours}. Stop whichever holds the history that was given up"
            )));
        }
        let new_name = new_name.parse().ok();
        if let Some(Moved { addr: other, .. }) = found
            .insert(NodeId(id), Moved { addr: addr.clone(), map, join, lot, new_name })
            .filter(|it| it.addr != addr)
        {
            return Err(Status::unavailable(format!(
                "{addr} and {other} are both node {id}. Stop one"
            )));
        }
    }
    if found.len() < node.settings.moved_nodes {
        let (found, wanted) = (found.len(), node.settings.moved_nodes);
        return Err(Status::unavailable(format!("only {found} of {wanted} nodes have been found")));
    }
    let map = readdress(own, &found, &silent).map_err(Status::unavailable)?;
    if let Some(name) = map.name() {
        let question = wire::MovedQuestion { name: name.to_string(), ..question };
        let seated = found.into_values().filter(|it| map.node_at(&it.addr).is_some());
        let asks = stream::iter(Vec::from_iter(seated)).map(|it| ask(it.addr, question.clone()));
        let answers: Vec<_> = asks.buffer_unordered(FAN_OUT).collect().await;
        answers.into_iter().try_for_each(|(answer, _)| answer.map(drop))?;
    }
    Ok(map)
}

struct Moved {
    addr: String,
    /// Unless it is the asker's own.
    map: Option<ClusterMap>,
    join: Vec<String>,
    /// Its share in drawing the new name.
    lot: u64,
    /// That name, if it has promised one.
    new_name: Option<HistoryName>,
}

fn readdress(
    own: &ClusterMap,
    found: &BTreeMap<NodeId, Moved>,
    silent: &BTreeSet<String>,
) -> Result<ClusterMap, String> {
    let is_live = |seat: &&NodeInfo| !matches!(seat.state, NodeState::Dead | NodeState::Removed);
    let recency = |map: &&ClusterMap| (map.epoch(), map.version(), map.epoch_start().0);
    // A node that need not answer must have no say, or two seeds could make different maps.
    let mut newest = own;
    loop {
        let theirs =
            newest.nodes().iter().filter(is_live).filter_map(|it| found.get(&it.id)?.map.as_ref());
        match theirs.max_by_key(recency) {
            Some(map) if recency(&map) > recency(&newest) => newest = map,
            _ => break,
        }
    }
    // These nodes' disks are all old, or that one is of a history that was given up.
    let is_later =
        |map: &Option<ClusterMap>| map.as_ref().is_some_and(|it| recency(&it) > recency(&newest));
    if let Some(Moved { addr, .. }) = found.values().find(|it| is_later(&it.map)) {
        return Err(format!("{addr} has a later map, and no live seat in this one"));
    }
    let (mut nodes, mut missing) = (Vec::new(), Vec::new());
    for seat in newest.nodes().iter().filter(is_live) {
        match found.get(&seat.id) {
            Some(Moved { addr, .. }) => nodes.push(NodeInfo { addr: addr.clone(), ..seat.clone() }),
            None => missing.push(seat.addr.as_str()),
        }
    }
    if !missing.is_empty() {
        return Err(format!(
            "the nodes that were at {} have yet to be started with --moved-from",
            missing.join(", ")
        ));
    }
    let seeds = BTreeSet::from_iter(nodes.iter().flat_map(|it| &found[&it.id].join));
    if let Some(seed) = seeds.iter().find(|&&it| silent.contains(it)) {
        return Err(format!(
            "the seed {seed} does not answer. Start it, or take it out of every node's --join"
        ));
    }
    let mut taken = BTreeSet::new();
    for seat in newest.nodes().iter().filter(|seat| seat.state == NodeState::Dead) {
        let is_awaited =
            || newest.shards().any(|shard| newest.all_holders(shard).any(|it| it == seat.id));
        match found.get(&seat.id) {
            Some(Moved { addr, .. }) if seeds.contains(addr) => {
                nodes.push(NodeInfo { addr: addr.clone(), ..seat.clone() })
            }
            Some(Moved { addr, .. }) if is_awaited() => {
                return Err(format!(
                    "{addr} was taken for dead, but has replicas. To move it too, add it to another node's --join, spelled just so. Or stop it"
                ));
            }
            _ => _ = taken.insert(&seat.addr),
        }
    }
    nodes.sort_by_key(|it| it.id);
    for shard in newest.shards() {
        let holders = newest.possible_voters(shard).filter_map(|it| newest.node(it));
        let left = holders.filter(|it| it.state == NodeState::Dead && taken.contains(&it.addr));
        let left = BTreeSet::from_iter(left.map(|it| it.addr.as_str()));
        if left.len() > 1 {
            return Err(format!(
                "the nodes that were at {} were taken for dead, and shard {shard} needs one of them. Start it with \
                 --moved-from, and add it to another node's --join, spelled as it advertises itself",
                Vec::from_iter(left).join(" and ")
            ));
        }
    }
    if let Some(seat) = nodes.iter().find(|seat| taken.contains(&seat.addr)) {
        return Err(format!(
            "a dead node has a seat at {}. Give node {} another address",
            seat.addr, seat.id
        ));
    }
    let addrs = Vec::from_iter(nodes.iter().map(|it| it.addr.as_str())).join(" ");
    let random = u64::from(crc32fast::hash(addrs.as_bytes())) << 11;
    let epoch = EpochStart::drawn(newest.epoch().plus(1), random);
    // A node may have restarted, and drawn another lot, since the others promised.
    let promised = nodes.iter().find_map(|it| found[&it.id].new_name);
    let lots = nodes.iter().fold(0, |lots, it| lots ^ found[&it.id].lot);
    let name = promised.unwrap_or(HistoryName::drawn(lots));
    let mut map = newest.clone();
    map.apply(&Delta { nodes, epoch, ..map.next_delta() })
        .expect("the delta was made for this map");
    map.leap(leap_past(map.version()), Default::default());
    if map.name().is_some() {
        map.rename_for_move(name);
    }
    Ok(map)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn moved(addr: String, map: Option<&ClusterMap>) -> Moved {
        Moved { addr, map: map.cloned(), join: Vec::new(), lot: 0, new_name: None }
    }

    fn all_with(map: &ClusterMap) -> BTreeMap<NodeId, Moved> {
        map.nodes().iter().map(|it| (it.id, moved(format!("new-{}", it.id), Some(map)))).collect()
    }

    fn readdress(own: &ClusterMap, found: &BTreeMap<NodeId, Moved>) -> Result<ClusterMap, String> {
        super::readdress(own, found, &BTreeSet::new())
    }

    #[test]
    fn two_moves_from_copies_of_the_same_disks_get_different_names_and_refuse_the_old_one() {
        let (mut old, name) = (crate::fixtures::map(1, 3), HistoryName::drawn(0));
        old.rename(&flotilla_placement::Naming { name, rescued: Vec::new() });
        let [first, again, second] = [1, 1, 2].map(|random| {
            let mut found = all_with(&old);
            found.get_mut(&NodeId(2)).unwrap().lot = random;
            readdress(&old, &found).unwrap()
        });
        assert!(first == again && first.name() != second.name());
        assert!(first.lineage().check_all_shards(Some(name)).is_err());

        let mut after_a_restart = all_with(&old);
        after_a_restart.get_mut(&NodeId(3)).unwrap().new_name = first.name();
        assert_eq!(readdress(&old, &after_a_restart).unwrap(), first);
    }

    #[test]
    fn no_node_moves_before_its_seeds_have_answered() {
        let (old, seeds) = (crate::fixtures::map(1, 1), ["new-2".to_string()]);
        let found = [(NodeId(1), Moved { join: seeds.to_vec(), ..moved("new-1".into(), None) })];
        let refusal = super::readdress(&old, &found.into(), &seeds.into()).unwrap_err();
        assert!(refusal.contains("the seed new-2 does not answer"));
    }

    #[test]
    fn a_disk_from_when_the_cluster_had_one_node_does_not_move_alone() {
        let (old, mut grown) = (crate::fixtures::map(1, 1), crate::fixtures::map(1, 3));
        grown.apply(&grown.next_delta()).unwrap();
        let mut found = all_with(&grown);
        found.insert(NodeId(1), moved("new-1".into(), None));
        assert!(readdress(&old, &found).unwrap_err().contains("has a later map"));
    }

    #[test]
    fn a_dead_node_that_still_has_replicas_moves_with_the_others() {
        let mut map = crate::fixtures::map(1, 3);
        let dead = NodeInfo { state: NodeState::Dead, ..map.nodes()[2].clone() };
        map.apply(&Delta { nodes: vec![dead], ..map.next_delta() }).unwrap();
        let mut found = all_with(&map);
        assert!(readdress(&map, &found).unwrap_err().contains("add it to another node's --join"));
        found.get_mut(&NodeId(1)).unwrap().join.push("new-3".into());
        let made = readdress(&map, &found).unwrap();
        assert!(made.node_at("new-3").is_some(), "it was left behind");
    }

    #[test]
    fn no_move_leaves_most_of_a_shard_on_dead_nodes() {
        let mut map = crate::fixtures::map(1, 5);
        let (shard, mut found) = (map.shards().next().unwrap(), all_with(&map));
        let old = map.replicas(shard).to_vec();
        let dead = |&id| NodeInfo { state: NodeState::Dead, ..map.node(id).unwrap().clone() };
        let mut nodes = Vec::from_iter(old[..2].iter().map(dead));
        nodes.sort_by_key(|it| it.id);
        let live = || (1..=5).map(NodeId).filter(|it| !old[..2].contains(it)).collect();
        let targets = map.shards().map(|it| (it, live())).collect();
        map.apply(&Delta { nodes, targets, ..map.next_delta() }).unwrap();
        let [first, _] = [0, 1].map(|it| found.remove(&old[it]).unwrap());
        assert!(readdress(&map, &found).unwrap_err().contains("needs one of them"));
        found.get_mut(&old[2]).unwrap().join.push(first.addr.clone());
        found.insert(old[0], first);
        assert!(readdress(&map, &found).unwrap().node_at(&format!("new-{}", old[0])).is_some());
    }

    #[test]
    fn every_node_makes_the_same_map_from_the_newest_and_none_while_a_live_node_is_missing() {
        let old = crate::fixtures::map(1, 4);
        let (mut new, dead) =
            (old.clone(), NodeInfo { state: NodeState::Dead, ..old.nodes()[3].clone() });
        let targets = old.shards().map(|it| (it, (1..=3).map(NodeId).collect())).collect();
        new.apply(&Delta { nodes: vec![dead], targets, ..old.next_delta() }).unwrap();
        new.apply(&Delta { settled: new.moving().collect(), ..new.next_delta() }).unwrap();
        let found = |ids: &[u32], host: &str| {
            let node = |&id: &u32| {
                (NodeId(id), moved(format!("{host}-{id}"), Some(if id == 2 { &new } else { &old })))
            };
            BTreeMap::from_iter(ids.iter().map(node))
        };
        assert!(readdress(&old, &found(&[1, 2, 4], "new")).unwrap_err().contains("node-3"));
        let made = readdress(&old, &found(&[1, 2, 3, 4], "new")).unwrap();
        assert_eq!(made.encode(), readdress(&new, &found(&[1, 2, 3], "new")).unwrap().encode());
        assert!(made.nodes().iter().map(|it| &it.addr).eq(["new-1", "new-2", "new-3", "node-4"]));
        let clones = readdress(&old, &found(&[1, 2, 3], "clone")).unwrap();
        assert!(made.epoch() > new.epoch() && made.disowns(NodeId(1), clones.epoch_start()));
    }
}
