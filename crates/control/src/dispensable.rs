//! Whether a node that cannot start its host may give up what it holds. It asks the other nodes.

use flotilla_multiraft::Remains;
use flotilla_placement::ClusterMap;
use flotilla_types::{NodeId, ShardId};

use crate::control::Shared;
use crate::survey::Survey;
use crate::{Membership, recover};

/// How many shards may have writes on this node and on no other that answers. `held` is the map that
/// the node started with: it may still have replicas that the newest has moved away.
pub(crate) async fn shards_in_need<L>(node: &Shared<L>, held: &ClusterMap) -> usize {
    let (Membership { node: me, map }, dialer) = (node.member(), &node.settings.dialer);
    let survey = Survey::take(dialer, &map).await;
    let leaders = survey.leaders();
    let is_ours = |&shard: &ShardId| {
        held.possible_holders(shard).chain(map.possible_holders(shard)).any(|id| id == me)
    };
    let leaderless: Vec<_> =
        map.shards().filter(is_ours).filter(|shard| !leaders.contains_key(shard)).collect();
    if leaderless.is_empty() {
        return 0;
    }
    match recover::find_replicas(dialer, &map, &survey, leaderless.clone()).await {
        Ok((found, _)) => found.values().filter(|it| !has_every_other_voter(it, me)).count(),
        Err(_) => leaderless.len(),
    }
}

/// Replicas that rejoin strictly elect nobody until `me` is back. But between them they hold every write.
fn has_every_other_voter(remains: &Remains, me: NodeId) -> bool {
    let is_sound =
        |node| remains.0.iter().any(|it| it.node == node && !it.quarantined && !it.damaged);
    let mut others = remains.voters().filter(|&node| node != me).peekable();
    others.peek().is_some() && others.all(is_sound)
}
