//! What was removed leaves the files of real nodes.

use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use flotilla_types::WallTime;

use crate::harness::{Cluster, eventually};

/// Compression leaves it as it is.
pub fn secret() -> Bytes {
    (0..64).map(|_| rand::random::<u8>()).collect()
}

fn holds(path: &Path, secret: &[u8]) -> bool {
    match std::fs::read_dir(path) {
        Ok(inside) => inside.flatten().any(|it| holds(&it.path(), secret)),
        Err(_) => std::fs::read(path).is_ok_and(|it| it.windows(48).any(|it| it == &secret[8..56])),
    }
}

pub fn holders(cluster: &Cluster, secret: &[u8]) -> Vec<usize> {
    cluster.nodes().filter(|&node| holds(&cluster.data_dir(node), secret)).collect()
}

#[tokio::test]
async fn purge_waits_until_no_file_has_what_was_removed_and_fails_while_a_node_is_away() {
    let mut cluster = Cluster::start().await;
    let (client, [erased, kept]) = (cluster.client().await, [secret(), secret()]);
    client.put("room", "erased", erased.clone()).await.unwrap();
    client.append("room", "log", kept.clone()).await.unwrap();
    cluster.run("purge --wait").await.text();
    assert_eq!(holders(&cluster, &erased), [0, 1, 2]);

    cluster.kill([2]);
    cluster.run("delete room erased").await.text();
    let removed_at = WallTime::now().0;
    cluster.run("purge --wait --timeout 2s").await.fails(1, "it does not answer");
    assert_eq!(cluster.status().await.purged_through_ms, None);
    eventually("the others purge", async || holders(&cluster, &erased) == [2]).await;

    cluster.restart(2);
    assert_eq!(cluster.run("purge --wait --json").await.json()["done"], true);
    assert_eq!((holders(&cluster, &erased).len(), holders(&cluster, &kept).len()), (0, 3));
    assert!(cluster.status().await.purged_through_ms > Some(removed_at));
    assert!(cluster.run("status").await.text().contains("purged up to 2"));
}

#[tokio::test]
async fn an_idle_cluster_purges_by_itself_and_a_node_that_cannot_says_that_it_is_overdue() {
    let mut cluster = Cluster::with_config("erase_within = \"15s\"").await;
    let (client, dropped) = (cluster.client().await, secret());
    client.append("room", "log", dropped.clone()).await.unwrap();
    eventually("every node has it", async || holders(&cluster, &dropped).len() == 3).await;
    cluster.run("drop room").await.text();
    let (removed_at, began) = (WallTime::now().0, Instant::now());
    while cluster.status().await.purged_through_ms <= Some(removed_at) {
        assert!(began.elapsed() < Duration::from_secs(60), "no purge has ended");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    assert!(holders(&cluster, &dropped).is_empty());

    cluster.kill([1, 2]);
    tokio::time::sleep(Duration::from_secs(12)).await;
    let is_overdue = async || cluster.gauge(0, "flotilla_purge_overdue_seconds").await > 0.0;
    eventually("it is overdue", is_overdue).await;
    assert!(cluster.run("status").await.text().contains("purge overdue by"));
}

#[tokio::test]
async fn a_purge_that_is_late_with_nothing_holding_it_up_says_what_it_is_doing() {
    let mut cluster = Cluster::with_config("erase_within = \"10s\"").await;
    cluster.run("put room key value").await.text();
    cluster.run("purge --wait").await.text();
    // For the checkpoint that saves the horizon.
    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.kill([2]);
    tokio::time::sleep(Duration::from_secs(10)).await;
    cluster.restart(2);
    eventually("it names its step", async || {
        let nodes = cluster.status().await.nodes;
        assert!(nodes.iter().all(|it| it.purge_overdue_ms == 0 || !it.purge_holdup.is_empty()));
        nodes.iter().any(|it| it.purge_holdup.contains("rewriting its data"))
    })
    .await;
}

#[tokio::test]
async fn purge_reaches_the_copies_that_moved_shards_have_left_behind() {
    let mut cluster = Cluster::stopped(4, "");
    cluster.found(3, 4).await;
    let (client, erased) = (cluster.client().await, secret());
    let rooms = || (0..32).map(|it| format!("room-{it}"));
    for room in rooms() {
        client.put(room, "key", erased.clone()).await.unwrap();
    }
    cluster.run("purge --wait").await.text();
    cluster.restart(3);
    crate::abandoned::await_nodes(&cluster, 4).await;
    for room in rooms() {
        client.delete(room, "key").await.unwrap();
    }
    cluster.run("purge --wait").await.text();
    assert_eq!(holders(&cluster, &erased), [0; 0]);
}
