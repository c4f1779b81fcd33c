//! `flotilla recover` brings back shards that have lost their majority for good.

use std::time::Duration;

use flotilla_control::stored_map;
use flotilla_disk::RealDisk;
use flotilla_placement::ClusterMap;
use flotilla_types::{Epoch, NodeId, ShardId};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::harness::{Cluster, Load, Outcome, PATIENCE, append, eventually, read_all};

pub fn map_of(cluster: &Cluster, node: usize) -> ClusterMap {
    stored_map(&RealDisk::new(cluster.data_dir(node)).unwrap()).unwrap().unwrap()
}

/// As if the lost nodes were on other machines, which were only cut off when `recover` ran.
pub async fn erase_marks(cluster: &Cluster) {
    cluster.shell(&format!("rm /dev/shm/flotilla-lost-{}-*", map_of(cluster, 0).cluster())).await;
}

/// Waits until the `lost` nodes are missed and the others are up, and then recovers in one run.
pub async fn recover_without(cluster: &Cluster, lost: &[usize]) -> Outcome {
    recover_naming(cluster, lost, &[]).await
}

/// The same, where `shards` may begin empty or from before a move.
pub async fn recover_naming(cluster: &Cluster, lost: &[usize], shards: &[u64]) -> Outcome {
    let ids: Vec<_> = lost.iter().map(|node| (node + 1).to_string()).collect();
    let named = String::from_iter(shards.iter().map(|it| format!(" --accept-loss-of {it}")));
    let recover = format!("recover --lost {}{named}", ids.join(","));
    let is_possible = async || cluster.run(&format!("{recover} --dry-run")).await.status == Some(0);
    eventually("a recovery is possible", is_possible).await;
    let outcome = cluster.run(&format!("{recover} --accept-data-loss")).await;
    assert_eq!(outcome.status, Some(0), "{outcome:?}");
    outcome
}

#[tokio::test]
async fn a_lone_survivor_carries_on_and_reuses_no_position() {
    let mut cluster = Cluster::stopped(5, "");
    cluster.found(3, 8).await;
    let load = Load::start(&cluster, 200).await;
    load.progress(20).await;
    // One more write that the survivor must acknowledge shows that it has all before it.
    cluster.kill([1]);
    load.progress(2).await;
    let known = load.stop().await;

    cluster.kill([2]);
    cluster.restart(1);
    let doomed = cluster.client().await.write(append("room-0", "doomed")).await.unwrap();
    cluster.kill([0, 1]);
    cluster.restart(2);

    cluster.run("recover --lost 1,2").await.fails(2, "--accept-data-loss");
    eventually("the survivor is up", async || cluster.status().await.nodes[2].up).await;
    cluster.run("recover --lost 1,3 --dry-run").await.fails(1, "node 3 is alive");
    cluster.run("recover --lost 1 --dry-run").await.fails(1, "waits for nodes [2]");
    let plan = cluster.run("recover --lost 1,2 --dry-run --json").await.json();
    assert_eq!(plan["rescued"].as_array().unwrap().len(), 8 + 1);
    assert_eq!(cluster.status().await.leaderless, 8);

    cluster.run("recover --lost 1,2 --accept-data-loss").await.text();
    known.verify(&cluster).await;
    cluster.kill([2]);
    cluster.restart(2);
    let next = cluster.client().await.write(append("room-0", "next")).await.unwrap();
    assert!(next.effects[0].version > doomed.effects[0].version && next.term > doomed.term);

    // Together they would be a majority of the old groups.
    for lost in [0, 1] {
        cluster.restart(lost);
    }
    for lost in [0, 1] {
        crate::abandoned::await_stranger(&cluster, lost).await;
    }
    cluster.kill([0, 1]);
    cluster.restart(3);
    cluster.restart(4);
    eventually("every shard has three replicas", async || {
        let status = cluster.status().await;
        status.nodes.len() == 3 && status.moving == 0 && status.under_replicated == 0
    })
    .await;
    cluster.kill([2]);
    let records = read_all(&cluster.client().await, "room-0").await;
    assert_eq!(
        (records.len(), &records.last().unwrap().value),
        (known.0[0].len() + 1, &"next".into())
    );
}

#[tokio::test]
async fn shards_with_no_replica_left_begin_again_and_the_others_lose_only_what_they_must() {
    let mut cluster = Cluster::stopped(6, "");
    cluster.found(6, 64).await;
    let load = Load::start(&cluster, 200).await;
    load.progress(20).await;
    let before = load.stop().await;
    let mut homes = Vec::new();
    for room in 0..before.0.len() {
        let replicas =
            cluster.run(&format!("locate room-{room} --json")).await.json()["replicas"].take();
        homes.push(serde_json::from_value::<Vec<usize>>(replicas).unwrap());
    }
    let lost = homes[0].clone();
    cluster.kill(lost.iter().map(|id| id - 1));
    let command = format!("recover --lost {},{},{} --accept-data-loss", lost[0], lost[1], lost[2]);
    let refusal = cluster.run(&command).await;
    assert_eq!(refusal.status, Some(1), "{refusal:?}");
    let (_, flag) =
        refusal.stderr.trim().split_once("what they lack, add ").expect(&refusal.stderr);
    let report = cluster.run(&format!("{command} {flag}")).await.text();
    assert!(
        report.contains("which --json lists") && report.contains("lose everything"),
        "{report}"
    );
    cluster.await_whole().await;

    let client = cluster.client().await;
    for (room, (home, written)) in homes.iter().zip(&before.0).enumerate() {
        let room = format!("room-{room}");
        let found = read_all(&client, &room).await;
        match home.iter().filter(|id| lost.contains(id)).count() {
            3 => assert_eq!(found, []),
            2 => assert!(written.starts_with(&found) && !found.is_empty()),
            _ => assert_eq!(found, *written),
        }
        let next = client.write(append(&room, "next")).await.unwrap();
        assert!(next.effects[0].version > written.last().unwrap().position);
    }
}

/// Of the shard's three nodes two are lost, and the third is silent. The directory keeps its majority.
#[tokio::test]
async fn recover_changes_nothing_while_a_node_neither_answers_nor_is_declared_lost() {
    let mut cluster = Cluster::stopped(6, "");
    cluster.found(6, 64).await;
    cluster.await_whole().await;
    let map = stored_map(&RealDisk::new(cluster.data_dir(0)).unwrap()).unwrap().unwrap();
    let directory = map.replicas(ShardId::DIRECTORY);
    let spares_directory =
        |nodes: &&[NodeId]| nodes.iter().filter(|it| directory.contains(it)).count() < 2;
    let nodes = map.shards().map(|shard| map.replicas(shard)).find(spares_directory).unwrap();
    let [a, b, silent] = [0, 1, 2].map(|at| nodes[at].0 as usize);
    cluster.kill([a - 1, b - 1, silent - 1]);
    let recover = format!("recover --lost {a},{b} --accept-data-loss");
    let waits = format!("waits for nodes [{silent}]");
    eventually("the nodes are missed", async || {
        cluster.run(&recover).await.stderr.contains(&waits)
    })
    .await;
    let left = cluster.nodes().find(|node| ![a, b, silent].contains(&(node + 1))).unwrap();
    assert_eq!(map_of(&cluster, left), map);

    cluster.restart(silent - 1);
    eventually("it is up", async || cluster.status().await.nodes[silent - 1].up).await;
    assert!(cluster.run(&recover).await.text().contains("Done."));
    eventually("every shard is led", async || cluster.status().await.leaderless == 0).await;
}

#[tokio::test]
async fn two_emptied_disks_are_refilled_from_the_third_only_on_an_operators_word() {
    let mut cluster = Cluster::start().await;
    cluster.kill([1]);
    let load = Load::start(&cluster, 200).await;
    load.progress(20).await;
    let acknowledged = load.stop().await;
    cluster.kill([0]);
    for node in [0, 1] {
        cluster.wipe(node);
        cluster.restart(node);
    }
    eventually("all are up, and none leads", async || {
        let status = cluster.status().await;
        status.leaderless == 8 && status.nodes.iter().all(|n| n.up)
    })
    .await;
    cluster.run("get room-0 key --timeout 1s").await.fails(1, "");

    cluster.run("recover --accept-data-loss").await.text();
    cluster.await_whole().await;
    cluster.kill([2]);
    acknowledged.verify(&cluster).await;
}

/// A lost node's port takes calls and answers none, once the run has checked that it is closed.
#[tokio::test]
async fn recover_offers_no_change_to_a_lost_machine_whose_silence_would_hold_it_up() {
    let mut cluster = Cluster::start().await;
    cluster.kill([0, 1]);
    let mut plan = crate::overlapping_recoveries::plan(&cluster, [0, 1]).await;
    plan.confirm_silence().await.unwrap();
    let (calls, mut called) = tokio::sync::mpsc::unbounded_channel();
    let listener = tokio::net::TcpListener::bind(cluster.addr(0)).await.unwrap();
    let nodes_host = listener.local_addr().unwrap().ip();
    tokio::spawn(async move {
        while let Ok((socket, caller)) = listener.accept().await {
            let calls = calls.clone();
            tokio::spawn(async move {
                let mut connection = h2::server::handshake(socket).await.ok()?;
                let (request, _unanswered) = connection.accept().await?.ok()?;
                if caller.ip() != nodes_host {
                    calls.send(request.uri().path().to_owned()).ok()?;
                }
                connection.accept().await.map(drop)
            });
        }
    });
    plan.carry_out(Epoch(0), PATIENCE).await.unwrap();
    let paths = Vec::from_iter(std::iter::from_fn(|| called.try_recv().ok()));
    assert!(!paths.is_empty() && !paths.iter().any(|it| it.ends_with("/Submit")), "{paths:?}");
}

#[tokio::test]
async fn a_run_that_fails_late_still_says_what_it_may_have_lost() {
    let mut cluster = Cluster::start().await;
    cluster.cut_power(0..3);
    (0..2).for_each(|node| cluster.restart(node));
    let is_possible = async || cluster.run("recover --lost 3 --dry-run").await.status == Some(0);
    eventually("a recovery is possible", is_possible).await;
    let hasty = cluster.run("recover --lost 3 --accept-data-loss --timeout 1ms").await;
    assert!((hasty.stdout + &hasty.stderr).contains("8 shards may lose their latest writes"));
}

#[tokio::test]
async fn recover_refuses_the_addresses_of_two_clusters() {
    let (mut first, mut second) = (Cluster::stopped(1, ""), Cluster::stopped(1, ""));
    tokio::join!(first.found(1, 1), second.found(1, 1));
    let recover = format!("recover --dry-run --addr {},{}", first.addr(0), second.addr(0));
    crate::harness::run(&recover).await.fails(1, "two clusters");
}

#[tokio::test]
async fn recover_does_not_give_up_a_node_whose_queue_of_connections_is_full() {
    let mut cluster = Cluster::start().await;
    cluster.kill([0, 1]);
    let mut plan = crate::overlapping_recoveries::plan(&cluster, [0, 1]).await;
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(cluster.addr(0).parse().unwrap()).unwrap();
    let (_frozen, mut queue) = (socket.listen(1).unwrap(), Vec::new());
    let connect = || timeout(Duration::from_secs(1), TcpStream::connect(cluster.addr(0)));
    while let Ok(connection) = connect().await {
        queue.push(connection.unwrap());
    }
    let refusal = plan.carry_out(Epoch(0), PATIENCE).await.unwrap_err();
    assert!(refusal.to_string().contains("may only be frozen"), "{refusal}");
}

/// Nodes 2 and 3 come back with certificates of another authority, so neither the survivor nor the admin is heard.
#[tokio::test]
async fn recover_does_not_give_up_running_nodes_that_answer_it_with_an_error() {
    let mut cluster = Cluster::stopped(3, "");
    cluster.secure().await;
    cluster.restart_all();
    cluster.run("init --shards 1 --nodes 3").await.text();
    cluster.await_whole().await;
    cluster.kill([1, 2]);
    let other = cluster.certs().with_file_name("other-certs");
    let host = cluster.addr(0).split(':').next().unwrap().to_owned();
    for line in ["ca".into(), format!("node --host {host}")] {
        crate::harness::run(&format!("cert {line} --dir {}", other.display())).await.text();
    }
    for node in [1, 2] {
        cluster.shell(&format!("cp -a other-certs node-{node}.certs")).await;
        cluster.restart(node);
        eventually("it listens", async || TcpStream::connect(cluster.addr(node)).await.is_ok())
            .await;
    }
    eventually("it says why it refuses", async || {
        let outcome = cluster.run("recover --lost 2,3 --accept-data-loss").await;
        assert_eq!(outcome.status, Some(1), "{outcome:?}");
        outcome.stderr.contains("may be running")
    })
    .await;
    cluster.kill([1, 2]);
    recover_without(&cluster, &[1, 2]).await;
}
