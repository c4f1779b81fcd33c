//! After `recover`, a shard may live on nodes that its target lacks. No decommission may take them from under it.

use flotilla_proto::v1::change_nodes_request::Action;
use flotilla_types::{NodeId, ShardId};

use crate::harness::{Cluster, eventually};
use crate::recover::map_of;

const SHARD: ShardId = ShardId(0);
/// The shard takes a minute to copy.
const CRAWLING: &str = "catch_up_rate = '64 KiB'";

fn index(node: NodeId) -> usize {
    node.0 as usize - 1
}

async fn one_large_shard(nodes: usize) -> Cluster {
    let mut cluster = Cluster::stopped(nodes, "dead_after = '3s'");
    cluster.set_join(&cluster.addrs());
    cluster.found(nodes, 1).await;
    let client = cluster.client().await;
    for key in 0..40 {
        let value = Vec::from_iter((0..100_000).map(|_| rand::random::<u8>()));
        client.put("room", key.to_string(), value).await.unwrap();
    }
    client.put("room", "key", "kept").await.unwrap();
    // So that every replica has applied those.
    cluster.run("purge --wait").await.text();
    cluster
}

/// The shard moves to another node while this one is down.
async fn replace(cluster: &mut Cluster, node: NodeId) {
    cluster.stop(index(node)).await;
    eventually("the shard has moved", async || {
        let status = cluster.status().await;
        status.nodes[index(node)].state == "dead" && status.moving + status.under_replicated == 0
    })
    .await;
}

async fn recover(cluster: &Cluster) {
    let line = "recover --accept-data-loss --accept-loss-of 0 --timeout 5s";
    eventually("it is recovered", async || {
        cluster.run(line).await.status == Some(0) && cluster.status().await.leaderless == 0
    })
    .await;
}

/// `holders` have the only copies, and the shard's other nodes copy it at a crawl until they restart.
async fn decommission_waits_for_the_copy(mut cluster: Cluster, holders: &[NodeId]) {
    cluster.admin().change_nodes(Action::Decommission, holders).await.unwrap();
    let nodes = cluster.status().await.nodes;
    let leaving = nodes.iter().filter(|it| it.state == "leaving").count();
    assert_eq!(leaving, holders.len(), "a node was removed with the only copy");

    cluster.configure("");
    for node in cluster.nodes() {
        cluster.switch_off(node);
        if !cluster.was_removed(node) {
            cluster.restart(node);
        }
    }
    for &holder in holders {
        eventually("it is removed", async || cluster.was_removed(index(holder))).await;
        cluster.switch_off(index(holder));
    }
    assert_eq!(cluster.run("get room key").await.text().trim(), "kept");
}

#[tokio::test]
async fn a_node_on_which_a_shard_was_rescued_is_removed_only_once_that_has_been_copied() {
    let mut cluster = one_large_shard(4).await;
    let rescuer = map_of(&cluster, 0).replicas(SHARD)[0];
    replace(&mut cluster, rescuer).await;
    cluster.configure(CRAWLING);
    cluster.restart(index(rescuer));
    eventually("it knows of the move", async || {
        let map = map_of(&cluster, index(rescuer));
        map.node(rescuer).unwrap().state.holds_replicas()
            && map.possible_voters(SHARD).all(|it| it != rescuer)
    })
    .await;

    let others = Vec::from_iter(cluster.nodes().filter(|&it| it != index(rescuer)));
    cluster.kill(others.clone());
    for node in others {
        cluster.wipe(node);
        cluster.restart(node);
    }
    recover(&cluster).await;
    decommission_waits_for_the_copy(cluster, &[rescuer]).await;
}

/// The two are a majority of the group that they remember, so nothing is rescued.
#[tokio::test]
async fn nodes_whose_old_group_has_resumed_are_removed_only_once_their_shard_has_been_copied() {
    let mut cluster = one_large_shard(6).await;
    let map = map_of(&cluster, 0);
    let old = map.replicas(SHARD).to_vec();
    cluster.kill(cluster.nodes());
    for node in cluster.nodes() {
        cluster.shell(&format!("cp -a node-{node} copy-{node}")).await;
    }
    cluster.restart_all();
    cluster.await_whole().await;
    for &node in &old[..2] {
        replace(&mut cluster, node).await;
    }
    let running =
        Vec::from_iter(cluster.nodes().filter(|&it| old[..2].iter().all(|&n| index(n) != it)));
    let knows = |&node: &usize| {
        map_of(&cluster, node).possible_voters(SHARD).all(|it| !old[..2].contains(&it))
    };
    eventually("every node knows of the moves", async || running.iter().all(knows)).await;
    let new = map_of(&cluster, running[0]).replicas(SHARD).to_vec();

    cluster.cut_power(running);
    old[..2].iter().for_each(|&node| cluster.empty_tmpfs(index(node)));
    // Every disk has heard of the old nodes' later boots, and would convict them. So the rest keep only their maps.
    for node in cluster.nodes().filter(|&it| old.iter().all(|&n| index(n) != it)) {
        let script = match new.iter().any(|&it| index(it) == node) {
            true => format!("rm -r node-{node} copy-{node}"),
            false => format!("cp node-{node}/membership copy-{node}"),
        };
        cluster.shell(&script).await;
    }
    cluster.shell("for it in copy-*; do rm -rf node-${it#*-}; mv $it node-${it#*-}; done").await;
    cluster.configure(CRAWLING);
    cluster.restart_all();
    recover(&cluster).await;
    decommission_waits_for_the_copy(cluster, &old[..2]).await;
}
