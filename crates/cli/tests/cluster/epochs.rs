//! No position is handed out twice, whatever `recover` and `restore` follow each other.

use tempfile::TempDir;

use crate::harness::{Cluster, append, eventually};

async fn one_shard_on(nodes: usize) -> Cluster {
    let mut cluster = Cluster::stopped(nodes, "");
    cluster.found(nodes, 1).await;
    cluster
}

async fn back_up(cluster: &Cluster) -> TempDir {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    cluster.run(&format!("backup {}", directory.path().display())).await.text();
    directory
}

async fn next_position(cluster: &Cluster) -> u64 {
    cluster.client().await.write(append("room", "record")).await.unwrap().effects[0].version
}

async fn lose(cluster: &mut Cluster, ids: &[usize]) {
    cluster.kill(ids.iter().map(|id| id - 1));
    let ids: Vec<_> = ids.iter().map(usize::to_string).collect();
    let recover = format!("recover --lost {}", ids.join(","));
    let is_possible = async || cluster.run(&format!("{recover} --dry-run")).await.status == Some(0);
    eventually("the nodes are missed", is_possible).await;
    cluster.run(&format!("{recover} --accept-data-loss")).await.text();
}

#[tokio::test]
async fn a_restore_begins_above_what_the_old_cluster_handed_out_after_a_recovery() {
    let mut old = one_shard_on(3).await;
    next_position(&old).await;
    let backup = back_up(&old).await;
    lose(&mut old, &[1, 2]).await;
    let recovered = next_position(&old).await;

    let restore = format!("restore {} --json", backup.path().display());
    let first = one_shard_on(1).await;
    let report = first.run(&restore).await.json();
    let restored = next_position(&first).await;
    assert!(restored > recovered, "{restored} follows {recovered}");

    // Only the operator knows that this backup has been used before.
    let second = one_shard_on(1).await;
    second
        .run(&format!("{restore} --epoch {}", report["epoch"].as_u64().unwrap() + 1))
        .await
        .text();
    let restored_again = next_position(&second).await;
    assert!(restored_again > restored, "{restored_again} follows {restored}");
}

#[tokio::test]
async fn a_restored_shard_that_twice_loses_every_replica_begins_higher_each_time() {
    let old = one_shard_on(1).await;
    let backup = back_up(&old).await;
    let mut cluster = one_shard_on(7).await;
    cluster.run(&format!("restore {}", backup.path().display())).await.text();

    let mut positions = vec![next_position(&cluster).await];
    for _ in 0..2 {
        cluster.await_whole().await;
        eventually("no shard moves", async || cluster.status().await.moving == 0).await;
        let replicas = cluster.run("locate room --json").await.json()["replicas"].take();
        lose(&mut cluster, &serde_json::from_value::<Vec<usize>>(replicas).unwrap()).await;
        positions.push(next_position(&cluster).await);
    }
    let (backup, last) = (back_up(&cluster).await, one_shard_on(1).await);
    last.run(&format!("restore {}", backup.path().display())).await.text();
    positions.push(next_position(&last).await);
    assert!(positions.is_sorted_by(|earlier, later| earlier < later), "{positions:?}");
}

/// No copy convicts another, so every shard keeps its majority. Some are still empty in the copies.
#[tokio::test]
async fn after_every_node_is_restored_recover_moves_every_shard_past_what_it_handed_out() {
    let mut cluster = Cluster::stopped(3, "");
    cluster.found(3, 4).await;
    next_position(&cluster).await;
    cluster.kill(cluster.nodes());
    cluster.shell("for n in 0 1 2; do cp -a node-$n copy-$n; done").await;
    cluster.restart_all();
    let next_positions = async |cluster: &Cluster| {
        let (client, mut positions) = (cluster.client().await, Vec::new());
        for room in 0..20 {
            let written = client.write(append(&format!("room-{room}"), "record")).await.unwrap();
            positions.push(written.effects[0].version);
        }
        positions
    };
    let mut highest = next_positions(&cluster).await.into_iter().max();

    // The second time, the map too has forgotten the first recovery.
    for flags in ["", " --epoch 2"] {
        cluster.kill(cluster.nodes());
        cluster.shell("for n in 0 1 2; do rm -r node-$n; cp -a copy-$n node-$n; done").await;
        cluster.restart_all();
        cluster.await_whole().await;
        cluster.run(&format!("recover --accept-data-loss{flags}")).await.text();
        let positions = next_positions(&cluster).await;
        assert!(positions.iter().copied().min() > highest, "{positions:?} follow {highest:?}");
        highest = positions.into_iter().max();
    }
}
