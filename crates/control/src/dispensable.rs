//! Whether shards can do without a node whose host cannot tell. It asks the other nodes.

use std::sync::Arc;
use std::time::Duration;

use flotilla_disk::Disk;
use flotilla_multiraft::Remains;
use flotilla_placement::ClusterMap;
use flotilla_security::Dialer;
use flotilla_types::ShardId;
use futures::future::join_all;
use rand::seq::IteratorRandom;

use crate::control::Shared;
use crate::seat::last_seat;
use crate::survey::Survey;
use crate::{Membership, founding_map, recover, spread, stored_map};

const ASK_AT_ONCE: usize = 8;
const PATIENCE: Duration = Duration::from_secs(3);

/// How many shards may need what this node holds. `held` is the map that the node started with: it may
/// still have replicas that the newest has moved away.
pub(crate) async fn shards_in_need<L>(node: &Shared<L>, held: &ClusterMap) -> usize {
    count_in_need(&node.settings.dialer, node.member(), held).await
}

/// Whether every shard is known to be able to do without the node at `addr`, which cannot read a file that
/// it needs to open its control plane. It asks `seeds`, and the nodes that `disk` still names, for the map.
pub async fn is_dispensable(
    disk: &dyn Disk,
    dialer: &Dialer,
    addr: &str,
    seeds: &[String],
) -> bool {
    let stored = stored_map(disk).ok().flatten();
    let known = stored.clone().or_else(|| founding_map(disk).ok().flatten());
    let Some(cluster) =
        known.as_ref().map(ClusterMap::cluster).or(last_seat(disk).map(|it| it.cluster))
    else {
        return false;
    };
    let members = known.iter().flat_map(ClusterMap::nodes).map(|it| &it.addr);
    let others =
        members.chain(seeds).filter(|&it| it != addr).sample(&mut rand::rng(), ASK_AT_ONCE);
    let maps = join_all(others.into_iter().map(|it| spread::whole_map(dialer, it, PATIENCE))).await;
    let name = stored.as_ref().map_or(last_seat(disk).and_then(|it| it.name), ClusterMap::name);
    let maps = maps.into_iter().flatten().filter(|it| (it.cluster(), it.name()) == (cluster, name));
    let Some(map) = maps.max_by_key(ClusterMap::version).map(Arc::new) else { return false };
    let Some(node) = map.node_at(addr).map(|it| it.id) else { return false };
    let held = stored.as_ref().unwrap_or(&map);
    count_in_need(dialer, Membership { node, map: map.clone() }, held).await == 0
}

async fn count_in_need(dialer: &Dialer, membership: Membership, held: &ClusterMap) -> usize {
    let Membership { node: me, map } = membership;
    let survey = Survey::take(dialer, &map).await;
    let is_ours =
        |&shard: &ShardId| held.all_holders(shard).chain(map.all_holders(shard)).any(|id| id == me);
    let ours: Vec<_> = map.shards().filter(is_ours).collect();
    match recover::find_replicas(dialer, &map, &survey, ours.clone()).await {
        Ok((found, _)) => found.values().filter(|it| !can_do_without(it)).count(),
        Err(_) => ours.len(),
    }
}

/// A leader is not enough, since it may be about to notice that both its peers are gone. Nor are replicas
/// that rejoin, since only this node's disk can confirm them.
fn can_do_without(remains: &Remains) -> bool {
    remains.0.iter().any(|it| !it.quarantined && !it.damaged) && !remains.needs_rescue()
}
