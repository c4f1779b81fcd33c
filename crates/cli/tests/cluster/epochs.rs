//! No position is handed out twice, whatever `recover` and `restore` follow each other.

use std::time::Duration;

use flotilla_client::{Client, Error, Options};
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::{error_from_status, metadata, v1};
use flotilla_types::Epoch;
use tempfile::TempDir;

use crate::greedy::endpoint;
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

pub async fn lose(cluster: &mut Cluster, ids: &[usize]) {
    cluster.kill(ids.iter().map(|id| id - 1));
    let ids: Vec<_> = ids.iter().map(usize::to_string).collect();
    let recover = format!("recover --lost {}", ids.join(","));
    let is_possible = async || cluster.run(&format!("{recover} --dry-run")).await.status == Some(0);
    eventually("the nodes are missed", is_possible).await;
    cluster.run(&format!("{recover} --accept-data-loss --accept-loss-of 0")).await.text();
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
        cluster.set_name(None);
        cluster.restart_all();
        cluster.await_whole().await;
        cluster.run(&format!("recover --accept-data-loss{flags}")).await.text();
        let positions = next_positions(&cluster).await;
        assert!(positions.iter().copied().min() > highest, "{positions:?} follow {highest:?}");
        highest = positions.into_iter().max();
    }
}

/// Both are in one epoch, and nobody passes `--epoch`.
async fn check_kept_apart(cluster: &Cluster, [version, position]: [u64; 2]) {
    let [own_version, own_position] = put_and_append(cluster).await;
    assert_eq!(Epoch::of(own_version), Epoch::of(version));
    cluster.run(&format!("put room key stale --if-version {version}")).await.fails(3, "");
    for stale in ["read room messages --from", "trim room messages"] {
        cluster.run(&format!("{stale} {position}")).await.fails(1, "not from this shard's history");
    }
    // A follower is told, and then passes over nothing that this history has written.
    let followed =
        cluster.run(&format!("follow room messages --from {position} --limit 1 --json")).await;
    assert!(followed.stderr.contains("not from this shard's history"), "{followed:?}");
    assert!(followed.json()["position"].as_u64().unwrap() <= own_position);
    let records = cluster.run("read room messages --from 1").await.text();
    assert!(records.contains(&own_position.to_string()) && records.lines().count() == 2);
}

async fn put_and_append(cluster: &Cluster) -> [u64; 2] {
    [
        cluster.client().await.put("room", "key", "value").await.unwrap(),
        next_position(cluster).await,
    ]
}

#[tokio::test]
async fn a_second_restore_of_one_backup_passes_no_guard_or_cursor_of_the_first() {
    let (old, first, second) = tokio::join!(one_shard_on(1), one_shard_on(1), one_shard_on(1));
    next_position(&old).await;
    let backup = back_up(&old).await;
    for cluster in [&first, &second] {
        cluster.run(&format!("restore {}", backup.path().display())).await.text();
    }
    check_kept_apart(&second, put_and_append(&first).await).await;
}

#[tokio::test]
async fn a_second_recovery_from_the_same_copies_passes_no_guard_or_cursor_of_the_first() {
    let (mut cluster, mut first) = (one_shard_on(3).await, None);
    next_position(&cluster).await;
    cluster.kill(cluster.nodes());
    cluster.shell("for n in 0 1 2; do cp -a node-$n copy-$n; done").await;
    for _ in 0..2 {
        cluster.shell("for n in 0 1 2; do rm -r node-$n; cp -a copy-$n node-$n; done").await;
        cluster.set_name(None);
        cluster.restart_all();
        eventually("all are up", async || cluster.status().await.nodes.iter().all(|it| it.up))
            .await;
        cluster.run("recover --accept-data-loss").await.text();
        match first {
            None => first = Some(put_and_append(&cluster).await),
            Some(first) => check_kept_apart(&cluster, first).await,
        }
        cluster.kill(cluster.nodes());
    }
}

#[tokio::test]
async fn lost_nodes_that_return_cannot_serve_a_client_that_has_met_the_survivor() {
    let mut cluster = one_shard_on(3).await;
    cluster.run("put room key old").await.text();
    let options = Options { timeout: Duration::from_secs(4), ..Options::default() };
    let nameless = Client::connect(&cluster.addrs(), options.clone()).await.unwrap();
    lose(&mut cluster, &[1, 2]).await;
    let is_refused =
        async || matches!(nameless.get("room", "key").await, Err(Error::Renamed { .. }));
    eventually("the client with no name has met the survivor", is_refused).await;
    let client = Client::connect(&[cluster.address()], options).await.unwrap();
    let put = async || client.put("room", "key", "new").await.is_ok();
    eventually("the survivor takes a write", put).await;

    cluster.kill([2]);
    crate::recover::erase_marks(&cluster).await;
    [0, 1].into_iter().for_each(|node| cluster.restart(node));
    // They cannot know, and nor can a client that has no name.
    cluster.set_name(None);
    let newcomer = cluster.client().await;
    assert_eq!(newcomer.get("room", "key").await.unwrap().unwrap().value, "old");

    for client in [client, nameless] {
        let (read, small, large) = tokio::join!(
            client.get("room", "key"),
            client.put("room", "key", "forked"),
            client.put("room", "key", vec![0; 200_000]),
        );
        assert!(
            read.is_err() && small.is_err() && large.is_err(),
            "{read:?}, {small:?}, {large:?}"
        );
    }
    assert_eq!(newcomer.get("room", "key").await.unwrap().unwrap().value, "old");

    let mut get =
        tonic::Request::new(v1::GetRequest { partition: "room".into(), key: "key".into() });
    get.metadata_mut().insert(metadata::EPOCH, 1.into());
    let mut stub = StoreClient::new(endpoint(&cluster, 0).connect().await.unwrap());
    assert_eq!(error_from_status(&stub.get(get).await.unwrap_err()), Some(Error::NoQuorum));
}
