//! Whether a node that cannot start its host may give up what it holds. It asks the other nodes.

use flotilla_multiraft::Remains;
use flotilla_placement::ClusterMap;
use flotilla_types::{NodeId, ShardId};

use crate::control::Shared;
use crate::survey::Survey;
use crate::{Membership, recover};

/// How many shards may need what this node holds. `held` is the map that the node started with: it may
/// still have replicas that the newest has moved away.
pub(crate) async fn shards_in_need<L>(node: &Shared<L>, held: &ClusterMap) -> usize {
    let (Membership { node: me, map }, dialer) = (node.member(), &node.settings.dialer);
    let survey = Survey::take(dialer, &map).await;
    let is_ours = |&shard: &ShardId| {
        held.possible_holders(shard).chain(map.possible_holders(shard)).any(|id| id == me)
    };
    let ours: Vec<_> = map.shards().filter(is_ours).collect();
    match recover::find_replicas(dialer, &map, &survey, ours.clone()).await {
        Ok((found, _)) => found.values().filter(|it| !can_do_without(it, me)).count(),
        Err(_) => ours.len(),
    }
}

/// A leader is not enough, since it may be about to notice that both its peers are gone. Replicas that
/// rejoin strictly elect nobody until `me` is back, but between them they hold every write.
fn can_do_without(remains: &Remains, me: NodeId) -> bool {
    let sound = || remains.0.iter().filter(|it| !it.quarantined && !it.damaged);
    let mut others = remains.voters().filter(|&node| node != me);
    sound().next().is_some()
        && (!remains.needs_rescue() || others.all(|node| sound().any(|it| it.node == node)))
}
