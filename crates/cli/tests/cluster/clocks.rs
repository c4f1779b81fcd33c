//! Wall clocks that are wrong, on real nodes.

use std::collections::BTreeSet;
use std::time::Duration;

use flotilla_proto::v1::PutRequest;
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_types::{Error, RequestId, WallTime};

use crate::backup::{new_cluster, new_directory};
use crate::harness::{Cluster, eventually};

const DAY: i64 = 86_400;

async fn three_nodes(spare: usize, config: &str) -> Cluster {
    let mut cluster = Cluster::stopped(3 + spare, config);
    cluster.fake_clocks();
    cluster.found(3, 8).await;
    cluster
}

async fn await_skew(cluster: &Cluster, node: usize, seconds: i64) {
    eventually("status shows the skew", async || {
        (cluster.status().await.nodes[node].clock_skew_ms - seconds * 1000).abs() < 2000
    })
    .await;
}

#[tokio::test]
async fn the_map_changes_whatever_the_clock_of_the_directorys_leader_says() {
    let mut cluster = three_nodes(1, "").await;
    let leader = cluster.status().await.directory_leader.unwrap() as usize - 1;
    let other = (leader + 1) % 3 + 1;
    for seconds in [DAY, -DAY] {
        cluster.set_clock(leader, seconds).await;
        cluster.run(&format!("drain {other}")).await.text();
        cluster.run(&format!("resume {other}")).await.text();
    }
    cluster.restart(3);
    eventually("the newcomer joins", async || cluster.status().await.nodes.len() == 4).await;
}

/// A node makes an id for a write that has none, as the Rust client does.
#[tokio::test]
async fn request_ids_are_dated_rightly_as_soon_as_their_makers_clock_is_right_again() {
    let cluster = three_nodes(0, "").await;
    let mut stub = StoreClient::connect(format!("http://{}", cluster.addr(0))).await.unwrap();
    let put = PutRequest { partition: "lobby".into(), key: "topic".into(), ..Default::default() };

    cluster.set_clock(0, DAY).await;
    let mut is_future =
        async || stub.put(put.clone()).await.is_err_and(|it| it.message().contains("future"));
    eventually("its ids are refused", &mut is_future).await;
    cluster.set_clock(0, 0).await;
    assert!(!is_future().await);
}

#[tokio::test]
async fn a_step_of_every_clock_leaves_no_mark_on_the_cluster_or_its_backup() {
    let cluster = three_nodes(0, "").await;
    cluster.run("max-age lobby messages 30days").await.text();
    for node in 0..3 {
        cluster.set_clock(node, 400 * DAY).await;
    }
    cluster.run("append lobby messages meanwhile").await.text();
    // Long enough for a sweep, if one thought itself due.
    tokio::time::sleep(Duration::from_secs(3)).await;
    let backup = cluster.data_dir(0).with_extension("backup");
    cluster.run(&format!("backup {}", backup.display())).await.text();
    let status = cluster.run("status").await.text();
    assert!(status.contains("ahead of this machine's"), "{status}");
    for node in 0..3 {
        cluster.set_clock(node, 0).await;
    }

    let restored = Cluster::start().await;
    restored.run(&format!("restore {}", backup.display())).await.text();
    for cluster in [cluster, restored] {
        cluster.run("append lobby messages afterwards").await.text();
        let page = cluster.run("read lobby messages --json").await.json();
        assert_eq!(page["records"].as_array().unwrap().len(), 2);
    }
}

#[tokio::test]
async fn a_clock_that_differs_from_its_neighbours_shows_in_status_and_metrics() {
    let cluster = three_nodes(0, "").await;
    cluster.set_clock(1, -DAY).await;
    for (node, seconds) in [0, -DAY, 0].into_iter().enumerate() {
        await_skew(&cluster, node, seconds).await;
    }
    let table = cluster.run("status").await.text();
    assert_eq!(table.matches("clock").count(), 1, "{table}");
    assert!(table.contains("behind its neighbours'"), "{table}");
    let json = cluster.run("status --json").await.json();
    assert!(json["nodes"][1]["clock_skew_ms"].as_i64().unwrap() < -1000 * DAY / 2);
    eventually("the metric shows it", async || {
        (cluster.gauge(1, "flotilla_clock_skew_seconds").await + DAY as f64).abs() < 2.0
    })
    .await;

    cluster.set_clock(1, 0).await;
    await_skew(&cluster, 1, 0).await;
}

#[tokio::test]
async fn a_record_with_its_own_time_follows_the_last_record_and_not_the_last_edit() {
    let cluster = Cluster::start().await;
    let client = cluster.client().await;
    let append_at = async |ms| client.append_at("room", "messages", "old", WallTime(ms)).await;
    client.erase("room", "messages", append_at(2000).await.unwrap()).await.unwrap();
    assert_eq!(append_at(1000).await, Err(Error::TimeOutOfOrder));
    append_at(3000).await.unwrap();
}

/// A busy machine can only make the key later, and so the other key is its clock.
#[tokio::test]
async fn a_restored_key_of_a_quiet_shard_has_only_what_was_left_of_its_ttl() {
    let (old, new) = tokio::join!(new_cluster(1, 1), new_cluster(1, 1));
    let (_parent, directory) = new_directory();
    old.client().await.put_with_ttl("room", "invite", "", Duration::from_secs(8)).await.unwrap();
    // Metrics are samples, so the first two values may be from before the put and from just after it.
    let mut applied = BTreeSet::new();
    eventually("its time has been counted twice", async || {
        applied.insert(old.metric(0, "flotilla_entries_applied_total").await);
        applied.len() == 4
    })
    .await;
    old.run(&format!("backup {}", directory.display())).await.text();
    new.run(&format!("restore {}", directory.display())).await.text();

    let client = new.client().await;
    client.put_with_ttl("room", "clock", "", Duration::from_secs(7)).await.unwrap();
    let is_gone = async |key: &'static str| client.get("room", key).await.unwrap().is_none();
    eventually("7 s have passed", async || is_gone("clock").await).await;
    assert!(is_gone("invite").await);
}

#[tokio::test]
async fn a_shipped_client_writes_though_every_nodes_clock_has_always_been_wrong() {
    for seconds in [-DAY, DAY] {
        let mut cluster = Cluster::stopped(1, "");
        cluster.fake_clocks();
        crate::harness::faketime::set_offset(&cluster.clock_file(0), seconds);
        cluster.found(1, 1).await;
        let client = cluster.client().await;
        assert_eq!(client.increment("room", "count", 1).await, Ok(1));
        let mut writes = [true, false].map(|it| (crate::harness::append("room", "hello"), it));
        let outcomes = client.write_many_or_redate(&mut writes).await;
        assert!(matches!(outcomes[..], [Ok(_), Err(_)]), "{outcomes:?}");
        cluster.run("put room topic boats").await.text();
    }
}

#[tokio::test]
async fn an_id_whose_window_has_passed_while_the_process_was_down_is_refused() {
    let mut cluster = Cluster::stopped(1, "request_id_window = '60s'");
    cluster.found(1, 1).await;
    cluster.run("put room topic boats").await.text();
    eventually("the node has kept its date", async || {
        let folders = std::fs::read_dir(cluster.runtime_dir(0)).unwrap().flatten();
        let mut files = folders.flat_map(|it| std::fs::read_dir(it.path()).unwrap()).flatten();
        files.any(|it| {
            it.file_name().to_string_lossy().starts_with("date-")
                && it.metadata().unwrap().len() > 0
        })
    })
    .await;
    let mut late = crate::harness::append("room", "given up on");
    late.id = RequestId::from_parts(WallTime::now() - Duration::from_secs(57), &[7; 10]);
    cluster.kill([0]);
    tokio::time::sleep(Duration::from_secs(7)).await;
    cluster.restart(0);
    assert_eq!(cluster.client().await.write(late).await, Err(Error::ExpiredRequestId));
}
