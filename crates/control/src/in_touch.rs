//! When a node of the standby region last knew all that home had to say of its copies.
//!
//! Only the map can tell a far node that a copy is behind. A stored map with no such record is evidence only for a
//! moment at which it was home's newest, and the node heard home. So this moment stands still while the link is cut,
//! while most of home is out of reach, and while the node's disk is full or hangs. `promote` counts its loss from it.

use std::collections::BTreeSet;
use std::time::Duration;

use flotilla_multiraft::PeerReport;
use flotilla_placement::ClusterMap;
use flotilla_types::NodeId;
use tokio::time::Instant;

use crate::control::Shared;
use crate::{LocalNode, Membership, spread};

const LOOK_EVERY: Duration = Duration::from_millis(250);

pub(crate) async fn run<L: LocalNode>(node: &Shared<L>) {
    let (mut version, mut home) = (0, BTreeSet::new());
    loop {
        node.rest(LOOK_EVERY).await;
        let Membership { node: me, map } = node.member();
        if !map.role(me).is_far {
            *node.in_touch_at.lock() = None;
            continue;
        }
        if version != map.version() {
            (version, home) = (map.version(), neighbours_at_home(&map, me));
        }
        let moment = silence(&home, &node.local.peers(), version)
            .and_then(|silence| Instant::now().checked_sub(silence));
        let mut in_touch_at = node.in_touch_at.lock();
        *in_touch_at = moment.or(*in_touch_at);
    }
}

fn neighbours_at_home(map: &ClusterMap, me: NodeId) -> BTreeSet<NodeId> {
    let mut neighbours = spread::neighbours(map, me);
    neighbours.retain(|&node| map.role(node).has_voters);
    neighbours
}

/// How long ago a majority of `home` was last heard. `None` if none was, or if any has told of a later map than `stored`.
fn silence(home: &BTreeSet<NodeId>, peers: &[PeerReport], stored: u64) -> Option<Duration> {
    let heard = || peers.iter().filter(|peer| home.contains(&peer.node));
    let mut silences = Vec::from_iter(heard().map(|peer| peer.silent_for));
    silences.sort_unstable();
    let is_newest = heard().all(|peer| peer.map_version <= stored);
    silences.get(home.len() / 2).copied().filter(|_| is_newest)
}

#[cfg(test)]
mod tests {
    use flotilla_types::Incarnation;

    use super::*;

    /// Nodes 1 to 3 are at home. Each peer is its id, its map's version and its seconds of silence.
    fn silence_at_version_7(peers: &[(u32, u64, u64)]) -> Option<u64> {
        let peer = |&(node, map_version, seconds): &(u32, u64, u64)| PeerReport {
            node: NodeId(node),
            up: seconds == 0,
            retiring: false,
            incarnation: Incarnation(1),
            map_version,
            silent_for: Duration::from_secs(seconds),
        };
        let peers = Vec::from_iter(peers.iter().map(peer));
        silence(&[1, 2, 3].map(NodeId).into(), &peers, 7).map(|it| it.as_secs())
    }

    #[test]
    fn a_far_node_is_in_touch_only_while_it_hears_most_of_home() {
        assert_eq!(silence_at_version_7(&[(1, 7, 0), (2, 7, 0), (3, 6, 900)]), Some(0));
        assert_eq!(silence_at_version_7(&[(1, 7, 0), (2, 7, 40), (3, 7, 50), (4, 7, 0)]), Some(40));
        assert_eq!(silence_at_version_7(&[(1, 7, 0), (4, 7, 0), (5, 7, 0)]), None);
    }

    #[test]
    fn a_far_node_that_has_not_stored_the_newest_map_is_not_in_touch() {
        assert_eq!(silence_at_version_7(&[(1, 7, 0), (2, 7, 0), (3, 8, 0)]), None);
    }
}
