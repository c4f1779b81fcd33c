//! A history has a name, and a caller is served only by nodes that have had the one that it was given.

use std::time::Duration;

use flotilla_client::{Client, Followed, Options};
use flotilla_known_issue::known_issue;
use flotilla_proto::v1::backup_client::BackupClient;
use flotilla_proto::v1::feed_client::FeedClient;
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::v1::subscriptions_client::SubscriptionsClient;
use flotilla_proto::{error_from_status, metadata, v1};
use flotilla_types::{Error, HistoryName, ShardId};
use futures::{StreamExt, stream};

use crate::abandoned::{await_nodes, await_stranger};
use crate::greedy::endpoint;
use crate::harness::{Cluster, Outcome, eventually, run};
use crate::recover::{erase_marks, map_of, recover_naming, recover_without};

const RENAMED: &str = "takes only the cluster's new address";
const UNKNOWN: &str = "has never had the name";

/// Clients are given the name that `init` prints.
pub async fn found_named(cluster: &mut Cluster, nodes: usize, shards: u32) {
    (0..nodes).for_each(|node| cluster.restart(node));
    let init = format!("init --shards {shards} --nodes {nodes} --addr {}", cluster.addr(0));
    let name = run(&format!("{init} --timeout 90s")).await.printed_name();
    cluster.set_name(Some(name.expect("`init` prints an address")));
    cluster.await_whole().await;
}

/// Runs a command that knows only `nodes`, and the name that clients were last given.
pub async fn run_at(cluster: &Cluster, nodes: &[usize], line: &str) -> Outcome {
    run(&format!("{line} --addr {}", cluster.address_of(nodes.iter().copied()))).await
}

/// The same with no name. It waits until the nodes serve.
async fn get_with_no_name(cluster: &Cluster, node: usize) -> String {
    let get = format!("get room key --timeout 90s --addr {}", cluster.addr(node));
    run(&get).await.text().trim().into()
}

/// Sees that `nodes` serve a caller with the name that they hold, and none that has no name.
async fn check_only_their_name_is_served(cluster: &Cluster, nodes: &[usize], value: &str) {
    let addrs = Vec::from_iter(nodes.iter().map(|&node| cluster.addr(node))).join(",");
    let name = cluster.name_of(nodes[0]).unwrap();
    let named = run(&format!("get room key --timeout 90s --addr {name}@{addrs}")).await;
    assert_eq!(named.text().trim(), value);
    let lines = ["get room key", "put room key lost", "max-age --prefix room 1day"]
        .map(|line| format!("{line} --timeout 2s --addr {addrs}"));
    for outcome in futures::future::join_all(lines.iter().map(|line| run(line))).await {
        // The client goes on to any survivor that runs.
        let is_refused = ["no majority", RENAMED].iter().any(|it| outcome.stderr.contains(it));
        assert!(outcome.status != Some(0) && is_refused, "{outcome:?}");
    }
}

#[tokio::test]
async fn nodes_given_up_by_mistake_serve_only_named_callers_until_the_survivor_is_emptied() {
    let mut cluster = Cluster::stopped(3, "");
    cluster.found(3, 1).await;
    cluster.run("put room key old").await.text();
    cluster.kill([0, 1]);
    // It leaves no mark, so they can only hear.
    let recover = "recover --lost 1,2 --accept-data-loss --disks-are-gone";
    eventually("it is recovered", async || cluster.run(recover).await.status == Some(0)).await;
    cluster.kill([2]);
    [0, 1].into_iter().for_each(|node| cluster.restart(node));
    cluster.set_name(None);
    let running = cluster.client().await;
    running.get("room", "key").await.unwrap();

    cluster.restart(2);
    let has_heard = |node| cluster.data_dir(node).join(flotilla_control::DOUBTS_FILE).exists();
    eventually("both have heard", async || has_heard(0) && has_heard(1)).await;
    let late = tokio::time::timeout(Duration::from_secs(2), running.put("room", "key", "lost"));
    assert!(!matches!(late.await, Ok(Ok(_))));
    drop(running);
    cluster.kill(0..3);
    [0, 1].into_iter().for_each(|node| cluster.restart(node));
    check_only_their_name_is_served(&cluster, &[0, 1], "old").await;

    cluster.wipe(2);
    cluster.restart(2);
    assert_eq!(get_with_no_name(&cluster, 0).await, "old");
}

#[tokio::test]
#[known_issue("lost-nodes-return", fails_with = "they took a write")]
async fn lost_nodes_that_reach_no_survivor_take_no_write_from_a_caller_with_no_name() {
    let mut cluster = Cluster::stopped(3, "");
    cluster.found(3, 1).await;
    cluster.await_proved().await;
    cluster.kill([0, 1]);
    recover_without(&cluster, &[0, 1]).await;
    erase_marks(&cluster).await;
    cluster.kill([2]);
    [0, 1].into_iter().for_each(|node| cluster.restart(node));
    let put = run(&format!("put room key lost --timeout 90s --addr {}", cluster.addr(0))).await;
    assert_ne!(put.status, Some(0), "they took a write");
}

#[tokio::test]
async fn init_and_status_print_the_address_and_no_node_takes_another_name() {
    let mut cluster = Cluster::stopped(3, "");
    found_named(&mut cluster, 3, 1).await;
    let (name, status) = (cluster.name().unwrap(), cluster.run("status --json").await.json());
    assert_eq!(status["name"], name.as_str());
    let address = status["address"].as_str().unwrap();
    assert!(address.starts_with(&format!("{name}@")));
    assert!(cluster.run("status").await.text().contains(address));
    run(&format!("put room key value --addr {address}")).await.text();
    assert_eq!(get_with_no_name(&cluster, 0).await, "value");

    cluster.set_name(Some(HistoryName::drawn(7)));
    for line in ["get room key", "put room key other", "status", "drain 1", "recover --dry-run"] {
        cluster.run(&format!("{line} --timeout 3s")).await.fails(1, UNKNOWN);
    }
    assert_eq!(get_with_no_name(&cluster, 0).await, "value");
}

#[tokio::test]
async fn a_restore_prints_the_address_of_the_new_cluster_which_refuses_the_old_ones_name() {
    let (mut old, mut new) = (Cluster::stopped(1, ""), Cluster::stopped(1, ""));
    tokio::join!(found_named(&mut old, 1, 1), new.found(1, 1));
    old.run("put room key old").await.text();
    let backup = old.data_dir(0).with_file_name("backup");
    old.run(&format!("backup {}", backup.display())).await.text();
    new.set_name(new.run(&format!("restore {}", backup.display())).await.printed_name());
    assert!(new.name().is_some());
    assert_eq!(new.run("get room key").await.text().trim(), "old");
    new.set_name(old.name());
    new.run("get room key --timeout 3s").await.fails(1, UNKNOWN);
}

#[tokio::test]
async fn finalizing_the_upgrade_gives_a_name_and_callers_without_one_are_still_served() {
    crate::upgrades::after_format_5(async |cluster| {
        assert_eq!(cluster.run("status --json").await.json()["name"], "");
        let running = cluster.client().await;
        cluster.run("upgrade --finalize").await.text();
        running.put("room", "key", "value").await.unwrap();
        cluster.set_name(cluster.run("status").await.printed_name());
        assert!(cluster.name().is_some());
        assert_eq!(cluster.run("get room key").await.text().trim(), "value");
    })
    .await;
}

#[tokio::test]
async fn a_recovery_before_the_upgrade_is_finalized_says_that_it_finalizes_and_gives_a_name() {
    crate::upgrades::after_format_5(async |cluster| {
        cluster.run("put room key value").await.text();
        let plan = cluster.run("recover --dry-run").await;
        assert!(plan.status == Some(0) && plan.stderr.contains("also finalizes"), "{plan:?}");
        let formats = cluster.run("upgrade --json").await.json();
        assert!(formats["format"] == 6 && formats["nodes"][0]["directory_format"] == 6);
        cluster.run("recover --accept-data-loss --went-back").await.text();
        assert_eq!(cluster.run("upgrade --json").await.json()["format"], 7);
        assert_eq!(cluster.run("get room key").await.text().trim(), "value");
        cluster.set_name(None);
        cluster.run("get room key --timeout 3s").await.fails(1, RENAMED);
    })
    .await;
}

#[tokio::test]
async fn lost_nodes_that_return_serve_no_client_of_the_new_name() {
    let mut cluster = Cluster::stopped(3, "");
    found_named(&mut cluster, 3, 1).await;
    cluster.run("put room key old").await.text();
    cluster.kill([0, 1]);
    recover_without(&cluster, &[0, 1]).await;
    cluster.run("put room key new").await.text();
    cluster.kill([2]);
    [0, 1].into_iter().for_each(|node| cluster.restart(node));
    check_only_their_name_is_served(&cluster, &[0, 1], "old").await;
    for line in ["get room key --timeout 3s", "put room key lost --timeout 3s"] {
        run_at(&cluster, &[0, 1], line).await.fails(1, UNKNOWN);
    }
    cluster.restart(2);
    await_stranger(&cluster, 0).await;
    assert_eq!(cluster.run("get room key").await.text().trim(), "new");
}

#[tokio::test]
async fn all_of_a_shards_nodes_that_were_lost_serve_no_client_of_the_new_name() {
    let mut cluster = Cluster::stopped(4, "");
    cluster.found(4, 1).await;
    cluster.run("put room key old").await.text();
    let replicas = Vec::from(map_of(&cluster, 0).replicas(ShardId(0)));
    let lost = Vec::from_iter(replicas.iter().map(|id| id.0 as usize - 1));
    cluster.cut_power(lost.clone());
    recover_naming(&cluster, &lost, &[0]).await;
    cluster.run("put room key new").await.text();
    lost.iter().for_each(|&node| cluster.restart(node));
    check_only_their_name_is_served(&cluster, &lost, "old").await;
    run_at(&cluster, &lost, "get room key --timeout 3s").await.fails(1, UNKNOWN);
    assert_eq!(cluster.run("get room key").await.text().trim(), "new");
}

/// Nodes 4 and 5 joined while node 1 was dead, and are a majority of the shard.
#[tokio::test]
async fn nodes_that_the_survivor_never_knew_serve_no_client_of_the_new_name() {
    let mut cluster = Cluster::stopped(5, "dead_after = '2s'");
    cluster.found(3, 1).await;
    cluster.kill([0]);
    (3..5).for_each(|node| cluster.restart(node));
    eventually("it is dead", async || cluster.status().await.nodes[0].state == "dead").await;
    await_nodes(&cluster, 5).await;
    cluster.run("decommission 2").await.text();
    cluster.await_removal(1).await;
    cluster.run("put room key old").await.text();
    cluster.kill(2..5);
    cluster.restart(0);
    recover_without(&cluster, &[1, 2]).await;
    cluster.run("put room key new").await.text();
    cluster.kill([0]);
    (3..5).for_each(|node| cluster.restart(node));
    assert_eq!(get_with_no_name(&cluster, 3).await, "old", "they do not even run");
    run_at(&cluster, &[3, 4], "get room key --timeout 3s").await.fails(1, UNKNOWN);
    cluster.restart(0);
    await_stranger(&cluster, 0).await;
    assert_eq!(cluster.run("get room key").await.text().trim(), "new");
    // The survivor is in reach when they start again.
    cluster.kill(3..5);
    cluster.shell("rm -f node-[34]/doubts").await;
    (3..5).for_each(|node| cluster.restart(node));
    check_only_their_name_is_served(&cluster, &[3, 4], "old").await;
}

/// Node 1 was down while nodes 2 and 3 were replaced, and is recovered while it reaches no other.
#[tokio::test]
async fn a_stale_node_that_is_recovered_by_mistake_neither_stops_the_real_cluster_nor_serves_its_clients()
 {
    let mut cluster = Cluster::stopped(6, "dead_after = '2s'");
    found_named(&mut cluster, 3, 1).await;
    cluster.run("put room key old").await.text();
    let (real, running) = (cluster.name(), cluster.client().await);
    cluster.kill([0]);
    (3..6).for_each(|node| cluster.restart(node));
    eventually("it is dead", async || cluster.status().await.nodes[0].state == "dead").await;
    await_nodes(&cluster, 6).await;
    cluster.run("decommission 2 3").await.text();
    cluster.await_removal(1).await;
    cluster.await_removal(2).await;
    running.put("room", "key", "new").await.unwrap();
    cluster.kill(3..6);
    cluster.restart(0);
    recover_without(&cluster, &[1, 2]).await;
    assert_eq!(cluster.run("get room key").await.text().trim(), "old");

    for name in [None, real] {
        cluster.set_name(name);
        for line in ["get room key", "put room key lost", "max-age --prefix room 1day"] {
            run_at(&cluster, &[0], &format!("{line} --timeout 3s")).await.fails(1, RENAMED);
        }
    }
    // It can reach only the stale node for now, and is given the time to meet that.
    let early = tokio::time::timeout(Duration::from_secs(2), running.get("room", "key")).await;
    assert!(!matches!(early, Ok(Ok(_))), "{early:?}");
    (3..6).for_each(|node| cluster.restart(node));
    await_stranger(&cluster, 0).await;
    assert_eq!(cluster.run("get room key").await.text().trim(), "new");
    assert_eq!(running.get("room", "key").await.unwrap().unwrap().value, "new");
    let is_told = async || cluster.status().await.nodes[0].other_name.is_some();
    eventually("`status` shows the stale node", is_told).await;
    cluster.run("recover --dry-run").await.fails(1, "different recoveries");

    // Nothing more than that is needed.
    cluster.kill([0]);
    cluster.wipe(0);
    cluster.set_join(&[cluster.addr(3)]);
    cluster.restart(0);
    cluster.await_whole().await;
}

#[tokio::test]
async fn a_second_cluster_on_a_wholly_new_machine_at_the_only_seeds_address_serves_no_client_of_the_first()
 {
    let mut cluster = Cluster::with_one_seed(3, "");
    found_named(&mut cluster, 3, 1).await;
    cluster.run("put room key old").await.text();
    cluster.cut_power(0..3);
    cluster.wipe(0);
    cluster.forget(0);
    cluster.restart(0);
    run_at(&cluster, &[0], "init --shards 1 --nodes 1 --timeout 90s").await.text();
    run_at(&cluster, &[0], "get room key --timeout 3s").await.fails(1, UNKNOWN);
    (1..3).for_each(|node| cluster.restart(node));
    eventually("the first cluster serves", async || {
        cluster.run("vouch 2 3 --yes --timeout 5s").await;
        cluster.run("get room key --timeout 2s").await.stdout.trim() == "old"
    })
    .await;
}

/// The only seed starts first, on a disk from when it was the only node.
#[tokio::test]
async fn a_seed_that_moves_alone_from_an_old_disk_stops_no_node_and_serves_no_client_of_the_cluster()
 {
    let (mut old, mut new) = (Cluster::with_one_seed(3, ""), Cluster::with_one_seed(3, ""));
    found_named(&mut old, 1, 1).await;
    old.run("put room key old").await.text();
    old.stop(0).await;
    new.shell(&format!("cp -a {} node-0", old.data_dir(0).display())).await;
    old.restart_all();
    await_nodes(&old, 3).await;
    old.run("put room key new").await.text();
    old.kill(0..3);
    new.set_name(old.name());
    for node in 1..3 {
        new.shell(&format!("cp -a {} node-{node}", old.data_dir(node).display())).await;
        new.set_flags(node, &format!("--moved-from {}", old.addr(node)));
    }

    new.set_flags(0, &format!("--moved-from {} --nodes 3", old.addr(0)));
    new.restart(0);
    eventually("it waits", async || new.log_text(0).contains("only 1 of 3 nodes")).await;
    new.kill([0]);
    new.set_flags(0, &format!("--moved-from {}", old.addr(0)));
    new.restart(0);
    eventually("it moves", async || new.log_text(0).contains("the cluster's address is")).await;
    (1..3).for_each(|node| new.restart(node));
    for node in 1..3 {
        eventually("it waits", async || new.log_text(node).contains("without this disk")).await;
    }
    eventually("it is vouched for", async || new.run("vouch 1 --yes").await.status == Some(0))
        .await;
    assert_eq!(get_with_no_name(&new, 0).await, "old", "it does not even run");
    run_at(&new, &[0], "get room key --timeout 3s").await.fails(1, RENAMED);

    // The sound disks are as they were.
    new.kill(0..3);
    new.shell(&format!("rm -r node-0; cp -a {} node-0", old.data_dir(0).display())).await;
    new.restart_all();
    new.await_whole().await;
    new.set_name(new.name_of(0));
    assert_eq!(new.run("get room key").await.text().trim(), "new");
}

#[tokio::test]
async fn copies_of_disks_on_which_a_move_was_once_tried_do_not_get_the_real_moves_name() {
    let (mut old, mut new) = (Cluster::stopped(2, ""), Cluster::stopped(2, ""));
    found_named(&mut old, 2, 1).await;
    old.kill(0..2);
    for node in 0..2 {
        new.shell(&format!("cp -a {} node-{node}", old.data_dir(node).display())).await;
        new.set_flags(node, &format!("--moved-from {} --nodes 3", old.addr(node)));
        new.restart(node);
    }
    eventually("both wait", async || new.log_text(0).contains("only 2 of 3 nodes")).await;
    new.kill(0..2);
    new.shell("for n in 0 1; do mv node-$n copy-$n; done").await;
    (0..2).for_each(|node| new.set_flags(node, &format!("--moved-from {}", old.addr(node))));

    let mut names = Vec::new();
    for _ in 0..2 {
        new.shell("for n in 0 1; do rm -rf node-$n; cp -a copy-$n node-$n; done").await;
        new.restart_all();
        let have_moved = async || (0..2).all(|node| new.name_of(node) != old.name());
        eventually("both have moved", have_moved).await;
        assert_eq!(new.name_of(0), new.name_of(1));
        names.push(new.name_of(0));
        new.cut_power(0..2);
    }
    assert_ne!(names[0], names[1]);
}

/// They keep a removed node's seat, and invite the node that has since taken its address.
#[tokio::test]
async fn copies_that_are_moved_leave_the_real_cluster_serving_callers_with_no_name() {
    let (mut real, mut copies) = (Cluster::stopped(4, ""), Cluster::stopped(4, ""));
    found_named(&mut real, 4, 1).await;
    real.run("put room key real").await.text();
    real.run(&format!("decommission {} --timeout 90s", real.id(3).await)).await.text();
    real.await_removal(3).await;
    real.wipe(3);
    real.forget(3);
    real.restart(3);
    await_nodes(&real, 4).await;
    real.await_whole().await;
    real.kill(0..4);
    for node in 0..4 {
        copies.shell(&format!("cp -a {} node-{node}", real.data_dir(node).display())).await;
        copies.set_flags(node, &format!("--moved-from {} --nodes 4", real.addr(node)));
    }
    // A node keeps only its last invitation, and the real directory invites that address at the same pace.
    real.restart(3);
    copies.restart_all();
    eventually("they meet", async || real.log_text(3).contains("is of another history")).await;
    copies.kill(0..4);
    (0..3).for_each(|node| real.restart(node));
    let get = run(&format!("get room key --timeout 90s --addr {}", real.addr(3))).await;
    assert!(!real.data_dir(3).join(flotilla_control::DOUBTS_FILE).exists());
    assert_eq!(get.text().trim(), "real");
}

/// Two of six nodes are lost. Returns a room whose shard has lost its majority, one whose shard has not, and those nodes.
async fn lose_two_of_six() -> (Cluster, [String; 2], [usize; 2]) {
    let mut cluster = Cluster::stopped(6, "");
    found_named(&mut cluster, 6, 32).await;
    let map = map_of(&cluster, 0);
    let holders = |room: &String| map.replicas(map.tokens().shard_of(room.as_bytes()));
    let rooms = || (0..).map(|number| format!("room-{number}"));
    let shares = |nodes: &[_], lost: &[_]| nodes.iter().filter(|it| lost.contains(*it)).count();
    let spares_directory =
        |room: &String| shares(map.replicas(ShardId::DIRECTORY), &holders(room)[..2]) < 2;
    let rescued = rooms().find(spares_directory).unwrap();
    let lost = &holders(&rescued)[..2];
    let sound = rooms().find(|room| shares(holders(room), lost) < 2).unwrap();
    for room in [&rescued, &sound] {
        cluster.run(&format!("batch {room} put key old append log old")).await.text();
    }
    (cluster, [rescued, sound], [0, 1].map(|rank| lost[rank].0 as usize - 1))
}

#[tokio::test]
async fn only_rescued_shards_refuse_a_caller_with_the_old_name_or_none_whatever_it_calls() {
    let (mut cluster, [rescued, sound], lost) = lose_two_of_six().await;
    let (old, map) = (cluster.name(), map_of(&cluster, 0));
    cluster.kill(lost);
    recover_without(&cluster, &lost).await;
    let (new, left) =
        (cluster.name(), Vec::from_iter(cluster.nodes().filter(|it| !lost.contains(it))));
    let renamed = Some(Error::Renamed { name: new.unwrap() });

    for name in [None, old] {
        cluster.set_name(name);
        let client = cluster.client().await;
        assert_eq!(client.get(rescued.clone(), "key").await.err(), renamed);
        assert_eq!(client.put(rescued.clone(), "key", "lost").await.err(), renamed);
        assert_eq!(client.follow(rescued.clone(), "log", 0).next().await.err(), renamed);
        client.put(sound.clone(), "key", "new").await.unwrap();
        let first = client.follow(sound.clone(), "log", 0).next().await.unwrap();
        assert!(matches!(first, Followed::Record(record) if record.value == "old"));
        // The directory has lost nothing.
        cluster.run("max-age --prefix other 1day").await.text();

        for &node in &left {
            let channel = endpoint(&cluster, node).connect().await.unwrap();
            let mut store = StoreClient::new(channel.clone());
            let get = |room: &String| v1::GetRequest {
                partition: room.clone().into(),
                key: "key".into(),
            };
            let refusal =
                store.get(metadata::named(tonic::Request::new(get(&rescued)), name)).await;
            assert_eq!(error_from_status(&refusal.unwrap_err()), renamed);
            store.get(metadata::named(tonic::Request::new(get(&sound)), name)).await.unwrap();

            let call = |room| v1::Call { tag: 0, request: Some(v1::call::Request::Get(get(room))) };
            let many = v1::ReadManyRequest { calls: vec![call(&sound), call(&rescued)] };
            let many = store.read_many(metadata::named(tonic::Request::new(many), name)).await;
            let errors = many.unwrap().into_inner().replies.into_iter().map(|it| match it.result {
                Some(v1::reply::Result::Error(error)) => Some(Error::from(error)),
                _ => None,
            });
            assert_eq!(Vec::from_iter(errors), [None, renamed.clone()]);

            let follow = v1::FollowRequest {
                partition: rescued.clone().into(),
                log: "log".into(),
                ..Default::default()
            };
            let refusal = store.follow(metadata::named(tonic::Request::new(follow), name)).await;
            assert_eq!(error_from_status(&refusal.unwrap_err()), renamed);

            let changes = metadata::named(tonic::Request::new(Default::default()), name);
            let refusal = FeedClient::new(channel.clone()).changes(changes).await;
            assert_eq!(error_from_status(&refusal.unwrap_err()), renamed);

            let shard = map.tokens().shard_of(rescued.as_bytes()).0;
            let export = tonic::Request::new(flotilla_proto::v1::ExportRequest { shard });
            let refusal = BackupClient::new(channel).export(metadata::named(export, name)).await;
            assert_eq!(error_from_status(&refusal.unwrap_err()), renamed);
        }
    }

    // Any node passes a subscription or a feed on for a caller that has the new name.
    for (&node, name) in left.iter().flat_map(|node| [(node, None), (node, old), (node, new)]) {
        let channel = endpoint(&cluster, node).connect().await.unwrap();
        let add = vec![v1::Subscription {
            id: 1,
            partition: rescued.clone().into(),
            target: Some(v1::subscription::Target::Key("key".into())),
            ..Default::default()
        }];
        let wishes = stream::iter([v1::SubscribeRequest { add, ..Default::default() }]);
        let wishes = metadata::named(tonic::Request::new(wishes.chain(stream::pending())), name);
        let replies = SubscriptionsClient::new(channel.clone()).subscribe(wishes).await;
        let events = replies.unwrap().into_inner().flat_map(|it| stream::iter(it.unwrap().events));
        let mut events = events.skip_while(|it| {
            std::future::ready(matches!(it.kind, Some(v1::event::Kind::Reset(_))))
        });
        match events.next().await.unwrap().kind.unwrap() {
            v1::event::Kind::Item(item) => assert!(name == new && item.value == "old"),
            v1::event::Kind::Ended(error) => assert!(name != new && Some(error.into()) == renamed),
            other => panic!("{other:?}"),
        }
        if name == new {
            let changes = metadata::named(tonic::Request::new(Default::default()), name);
            let replies = FeedClient::new(channel).changes(changes).await.unwrap().into_inner();
            let changes = replies.flat_map(|it| stream::iter(it.unwrap().changes));
            let is_found = changes.any(|change| std::future::ready(change.partition == rescued));
            assert_eq!(tokio::time::timeout(crate::harness::PATIENCE, is_found).await, Ok(true));
        }
    }

    // A later recovery takes nothing back, and shuts nobody else out.
    cluster.set_name(new);
    assert_eq!(cluster.run(&format!("get {rescued} key")).await.text().trim(), "old");
    cluster.run("recover --accept-data-loss").await.text();
    cluster.set_name(new);
    cluster.run(&format!("get {rescued} key")).await.text();
    cluster.set_name(old);
    cluster.run(&format!("get {rescued} key")).await.fails(1, RENAMED);
    cluster.run(&format!("get {sound} key")).await.text();
    cluster.run("recover --accept-data-loss --went-back").await.text();
    cluster.set_name(new);
    cluster.run(&format!("get {sound} key")).await.fails(1, RENAMED);
}

/// Its connections, its stream and its subscription were all open before the recovery.
#[tokio::test]
async fn a_running_client_gets_nothing_more_from_a_rescued_shard_and_carries_on_with_the_others() {
    let (mut cluster, [rescued, sound], lost) = lose_two_of_six().await;
    let options = Options { dialer: cluster.dialer(), ..Options::default() };
    let options = Options { timeout: crate::harness::PATIENCE, ..options };
    let client = Client::connect(&cluster.addrs(), options).await.unwrap();
    let mut followers = [&rescued, &sound].map(|room| client.follow(room.clone(), "log", 0));
    for follower in &mut followers {
        follower.next().await.unwrap();
    }
    for room in 0..200 {
        client.get(format!("room-{room}"), "key").await.unwrap();
    }
    cluster.kill(lost);
    recover_without(&cluster, &lost).await;
    for room in [&rescued, &sound] {
        cluster.run(&format!("append {room} log new")).await.text();
    }
    let renamed = Some(Error::Renamed { name: cluster.name().unwrap() });
    assert_eq!(client.get(rescued, "key").await.err(), renamed);
    assert_eq!(followers[0].next().await.err(), renamed);
    let next = followers[1].next().await.unwrap();
    assert!(matches!(next, Followed::Record(record) if record.value == "new"));
    client.put(sound, "key", "new").await.unwrap();
}

#[tokio::test]
async fn a_new_node_joins_neither_of_two_histories_that_both_serve() {
    let mut cluster = Cluster::stopped(4, "");
    cluster.found(3, 1).await;
    cluster.kill([0, 1]);
    recover_without(&cluster, &[0, 1]).await;
    [0, 1].into_iter().for_each(|node| cluster.restart(node));
    let status = format!("status --json --addr {}", cluster.addr(0));
    let is_led = async || !run(&status).await.json()["directory_leader"].is_null();
    eventually("the lost nodes have a directory", is_led).await;
    cluster.restart(3);
    eventually("it waits", async || cluster.log_text(3).contains("of different histories")).await;
    cluster.kill([0, 1]);
    eventually("it joins", async || cluster.log_text(3).contains("recovered")).await;
    assert_eq!(cluster.name_of(3), cluster.name());
}
