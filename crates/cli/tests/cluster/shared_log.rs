//! A log so small that it is recycled all the time.

use std::os::unix::fs::FileExt;

use crate::harness::{Cluster, Load, append, eventually, read_all, run};

const CAP_BYTES: u64 = 4 << 20;
const TINY_LOG: &str = "log_cap = '4 MiB'";

/// Writes more than `bytes` to every node, checking all the while that `node` keeps to its cap.
async fn churn(cluster: &Cluster, load: &Load, node: usize, bytes: u64) {
    let written = async || cluster.metric(node, "flotilla_log_written_bytes_total").await;
    // Count from when every shard has a leader, or some could sit all of it out.
    load.progress(1).await;
    let goal = written().await + bytes;
    while written().await < goal {
        load.progress(1).await;
        let on_disk = cluster.metric(node, "flotilla_log_bytes").await;
        assert!(on_disk <= CAP_BYTES, "the log takes {on_disk} bytes");
    }
}

/// Makes node 2 lead every shard, so that all answers come from its own replicas.
async fn leave_node_2_in_charge(cluster: &mut Cluster) {
    cluster.drain(0).await;
    cluster.kill([1]);
    eventually("node 2 leads every replica that it has", async || {
        cluster.metric(2, "flotilla_leaders").await == cluster.metric(2, "flotilla_replicas").await
    })
    .await;
}

#[tokio::test]
async fn a_quiet_room_is_intact_after_its_neighbours_cycle_the_log_and_all_nodes_restart() {
    let mut cluster = Cluster::with_config(TINY_LOG).await;
    let client = cluster.client().await;
    let shard_of = |room: &str| flotilla_types::TokenMap::equal(8).shard_of(room.as_bytes());
    let write = append("quiet", "anyone?");
    let effects = client.write(write.clone()).await.unwrap().effects;
    let version = client.put("quiet", "topic", "silence").await.unwrap();
    let before = read_all(&client, "quiet").await;

    // Nothing more is written to the quiet room's whole shard.
    let busy =
        (0..).map(|room| format!("busy-{room}")).filter(|room| shard_of(room) != shard_of("quiet"));
    let record = bytes::Bytes::from(vec![7; 32 << 10]);
    for room in busy.take(10 * CAP_BYTES as usize / record.len()) {
        client.write(append(&room, record.clone())).await.unwrap();
    }
    cluster.kill(cluster.nodes());
    for node in cluster.nodes() {
        let log = run(&format!("inspect {} --json", cluster.data_dir(node).display())).await.json();
        let segments = log["segments"].as_array().unwrap();
        assert!(log["first_batch"].as_u64() > Some(1), "{log}");
        assert!(
            segments.iter().map(|file| file["bytes"].as_u64().unwrap()).sum::<u64>() <= CAP_BYTES
        );
    }
    cluster.restart_all();

    assert_eq!(client.write(write).await.unwrap().effects, effects);
    assert_eq!(read_all(&client, "quiet").await, before);
    assert_eq!(client.get("quiet", "topic").await.unwrap().unwrap().version, version);
}

#[tokio::test]
async fn nodes_killed_amid_checkpoints_and_recycling_lose_nothing() {
    let mut cluster = Cluster::with_config(TINY_LOG).await;
    let load = Load::start(&cluster, 4000).await;
    for _ in 0..5 {
        churn(&cluster, &load, 0, CAP_BYTES).await;
        cluster.kill(cluster.nodes());
        cluster.restart_all();
        cluster.await_whole().await;
    }
    load.stop().await.verify(&cluster).await;
}

#[tokio::test]
async fn a_node_that_was_briefly_away_catches_up_from_the_log() {
    // Checkpoints come often, so what the node missed is on disk and no longer in memory.
    let mut cluster =
        Cluster::with_config("memory = '128 MiB'\ncheckpoint_bytes = '256 KiB'").await;
    let load = Load::start(&cluster, 4000).await;
    load.progress(200).await;
    cluster.kill([2]);
    load.progress(60).await;
    let acknowledged = load.stop().await;

    cluster.restart(2);
    cluster.await_whole().await;
    leave_node_2_in_charge(&mut cluster).await;
    assert!(cluster.metric(2, "flotilla_catch_up_received_bytes_total").await > 0);
    assert_eq!(cluster.metric(2, "flotilla_snapshots_installed_total").await, 0);
    acknowledged.verify(&cluster).await;
}

#[tokio::test]
async fn a_dead_node_does_not_pin_the_log_and_catches_up_by_snapshot_with_request_ids() {
    let mut cluster = Cluster::with_config(TINY_LOG).await;
    let client = cluster.client().await;
    cluster.kill([2]);
    let write = append("lobby", "hello");
    let effects = client.write(write.clone()).await.unwrap().effects;
    let load = Load::start(&cluster, 4000).await;
    churn(&cluster, &load, 0, 4 * CAP_BYTES).await;

    cluster.restart(2);
    cluster.await_whole().await;
    let acknowledged = load.stop().await;
    leave_node_2_in_charge(&mut cluster).await;
    assert!(cluster.metric(2, "flotilla_snapshots_installed_total").await >= 8);
    acknowledged.verify(&cluster).await;
    assert_eq!(client.write(write).await.unwrap().effects, effects);
}

#[tokio::test]
async fn the_log_that_is_kept_for_a_dead_node_is_given_up_on_a_disk_that_is_short_of_room() {
    const SMALL: &str = "checkpoint_bytes = '256 KiB'\nlog_segment = '256 KiB'";
    let mut cluster = Cluster::with_config(SMALL).await;
    let client = cluster.client().await;
    cluster.kill([2]);
    for room in 0..400 {
        client.write(append(&format!("room-{room}"), vec![7; 64 << 10])).await.unwrap();
    }
    let log_bytes = async |cluster: &Cluster| {
        let page = cluster.http_get(0, "/metrics").await;
        let value = page.lines().find_map(|line| line.strip_prefix("flotilla_log_bytes "));
        value.map_or(0, |it| it.parse::<u64>().unwrap())
    };
    eventually("it keeps all that", async || log_bytes(&cluster).await > 24 << 20).await;

    cluster.kill([0]);
    cluster.configure(&format!("{SMALL}\ndisk_reserve = '1 PiB'"));
    cluster.restart(0);
    eventually("it keeps only what it needs", async || {
        (1..12 << 20).contains(&log_bytes(&cluster).await)
    })
    .await;
}

#[tokio::test]
async fn a_snapshot_survives_a_crash_of_either_side() {
    let mut cluster = Cluster::with_config(&format!("{TINY_LOG}\ncatch_up_rate = '8 MiB'")).await;
    cluster.kill([2]);
    let load = Load::start(&cluster, 4000).await;
    churn(&cluster, &load, 0, 4 * CAP_BYTES).await;
    let acknowledged = load.stop().await;

    cluster.restart(2);
    for victims in [vec![2], vec![0, 1]] {
        eventually("snapshots are under way", async || {
            !cluster.http_get(2, "/metrics").await.is_empty()
                && cluster.metric(2, "flotilla_catch_up_received_bytes_total").await > 1 << 20
        })
        .await;
        cluster.kill(victims.clone());
        victims.into_iter().for_each(|node| cluster.restart(node));
    }
    cluster.await_whole().await;
    leave_node_2_in_charge(&mut cluster).await;
    acknowledged.verify(&cluster).await;
}

#[tokio::test]
async fn inspect_prints_a_stopped_node_s_log_and_finds_damage_in_it() {
    let mut cluster = Cluster::start().await;
    cluster.run("append lobby messages a-needle").await.text();
    cluster.run("append lobby messages and-more").await.text();
    let node = cluster.leader_of("lobby").await;
    cluster.kill(cluster.nodes());

    let dir = cluster.data_dir(node);
    let inspect = format!("inspect {}", dir.display());
    let printed = run(&format!("{inspect} --records")).await.text();
    assert!(printed.starts_with("batch 1,") && printed.contains("The log is intact"), "{printed}");

    let log = run(&format!("{inspect} --json")).await.json();
    let first_segment = dir.join(log["segments"][0]["path"].as_str().unwrap());
    let bytes = std::fs::read(&first_segment).unwrap();
    // An earlier copy may be in the parity of one of the last two groups.
    let groups = 3 * 4096;
    let needle = groups + bytes[groups..].windows(8).position(|it| it == b"a-needle").unwrap();
    let file = std::fs::OpenOptions::new().write(true).open(first_segment).unwrap();
    file.write_all_at(b"A", needle as u64).unwrap();
    run(&inspect).await.fails(1, "damaged");
    run("inspect /nowhere").await.fails(1, "holds no shared log");
}

#[tokio::test]
async fn a_nearly_full_disk_refuses_growth_but_serves_reads_deletes_and_trims() {
    let mut cluster = Cluster::start().await;
    for line in ["put lobby topic boats", "put lobby mood calm", "append lobby messages hello"] {
        cluster.run(line).await.text();
    }
    cluster.kill(cluster.nodes());
    cluster.configure("disk_reserve = '1 PiB'");
    cluster.restart_all();
    eventually("the disks count as full", async || {
        cluster.admin().status().await.unwrap().nodes.iter().all(|node| node.disk_full)
    })
    .await;

    cluster.run("put lobby topic ships").await.fails(1, "disk is nearly full");
    assert_eq!(cluster.run("get lobby topic").await.text(), "boats");
    cluster.run("delete lobby mood").await.text();
    cluster.run(&format!("trim lobby messages {}", 1u64 << 62)).await.text();
    cluster.run("get lobby mood").await.fails(3, "no such key");
    assert_eq!(cluster.run("read lobby messages").await.text(), "");
}
