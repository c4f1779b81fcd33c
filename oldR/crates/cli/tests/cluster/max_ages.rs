//! Maximum ages that are set by a prefix or a name.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use flotilla_client::Client;
use flotilla_control::{Recovery, stored_map};
use flotilla_disk::RealDisk;
use flotilla_known_issue::known_issue;
use flotilla_placement::ClusterMap;
use flotilla_proto::v1::SetMaxAgesRequest;
use flotilla_proto::v1::admin_client::AdminClient;
use flotilla_types::{Epoch, MaxAgeRule, NodeId, RequestId, ShardId};
use futures::future::join_all;
use rustix::process::Signal;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::backup::roles;
use crate::greedy::endpoint;
use crate::harness::{Cluster, eventually, read_all};

/// Enough to have some in every shard.
fn rooms(prefix: &str) -> impl Iterator<Item = String> {
    (0..50).map(move |number| format!("{prefix}{number}"))
}

async fn fill(client: &Client, prefix: &str) {
    for appended in join_all(rooms(prefix).map(|room| client.append(room, "messages", "hi"))).await
    {
        appended.unwrap();
    }
}

async fn count(client: &Client, prefix: &str) -> usize {
    let counts = rooms(prefix).map(async |room| read_all(client, &room).await.len());
    join_all(counts).await.into_iter().sum()
}

#[tokio::test]
async fn the_most_specific_setting_decides_and_is_read_back() {
    let cluster = Cluster::start().await;
    let client = cluster.client().await;
    assert_eq!(cluster.run("max-age --prefix room/").await.text(), "none\n");
    cluster.run("max-age room/0 messages 1day").await.text();
    cluster.run("max-age --prefix room/legal/ 10years").await.text();
    for prefix in ["room/legal/", "other/", "room/"] {
        fill(&client, prefix).await;
    }
    client.append("room/1", "audit", "kept").await.unwrap();

    cluster.run("max-age --prefix room/ messages 1s").await.text();
    eventually("the records expire", async || count(&client, "room/").await == 1).await;
    assert_eq!(count(&client, "room/legal/").await + count(&client, "other/").await, 100);
    assert!(cluster.run("read room/1 audit").await.text().contains("kept"));

    let shown = cluster.run("max-age --prefix room/7 messages").await.text();
    assert_eq!(shown, "1s\n  prefix \"room/\", log \"messages\": 1s\n");
    let shown = cluster.run("max-age --prefix room/ --json").await.json();
    assert_eq!((&shown["max_age_ms"], &shown["shards_behind"]), (&json!(null), &json!(0)));
    assert_eq!(
        shown["rules"][0],
        json!({"prefix": "room/", "log": "messages", "max_age_ms": 1000})
    );
    cluster.run("max-age --prefix room/ 30").await.fails(2, "is not an age");

    // What has expired stays so, and nothing else does.
    cluster.run("max-age --prefix room/ messages 0s").await.text();
    fill(&client, "room/").await;
    cluster.run("max-age --prefix other/ 1s").await.text();
    eventually("later records expire", async || count(&client, "other/").await == 0).await;
    assert_eq!(count(&client, "room/").await, 51);
}

#[tokio::test]
async fn settings_that_are_made_at_once_all_outlive_the_loss_of_every_node() {
    let mut cluster = Cluster::start().await;
    fill(&cluster.client().await, "7/").await;
    cluster.kill([0]);
    let set = async |number| cluster.run(&format!("max-age --prefix {number}/ 2s")).await.text();
    join_all((0..8).map(set)).await;

    cluster.kill([1, 2]);
    [0, 1].into_iter().for_each(|node| cluster.restart(node));
    let client = cluster.client().await;
    fill(&client, "3/").await;
    assert_eq!(cluster.admin().max_ages().await.unwrap().rules.len(), 8);
    let left = async || count(&client, "7/").await + count(&client, "3/").await;
    eventually("the records expire", async || left().await == 0).await;
}

#[tokio::test]
async fn a_backup_keeps_the_settings_but_those_of_the_new_cluster_stand() {
    let parent = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let directory = parent.path().join("backup");
    let [mut old, mut new] = [1, 1].map(|nodes| Cluster::stopped(nodes, ""));
    tokio::join!(old.found(1, 4), new.found(1, 4));
    for setting in ["a/ 1s", "b/ 1s", "b/legal/ 1day"] {
        old.run(&format!("max-age --prefix {setting}")).await.text();
    }
    fill(&old.client().await, "b/legal/").await;
    old.run(&format!("backup {}", directory.display())).await.text();

    new.run("max-age --prefix a/ 1day").await.text();
    new.run(&format!("restore {}", directory.display())).await.text();
    let client = new.client().await;
    fill(&client, "a/").await;
    fill(&client, "b/").await;
    eventually("the records expire", async || count(&client, "b/").await == 0).await;
    assert_eq!(count(&client, "a/").await + count(&client, "b/legal/").await, 100);
}

/// The directory is recovered from a node that missed the raising of a rule. Two that know of it
/// return later, and other rules may be changed before they do.
async fn recover_from_before_a_raise(are_others_changed: bool) {
    let mut cluster = Cluster::stopped(5, "");
    cluster.found(5, 40).await;
    let map = stored_map(&RealDisk::new(cluster.data_dir(0)).unwrap()).unwrap().unwrap();
    let holds = |shard, node: usize| map.replicas(shard).contains(&NodeId(node as u32 + 1));
    let (holders, absent): (Vec<_>, Vec<_>) = (0..5).partition(|&it| holds(ShardId::DIRECTORY, it));
    let [a, b, survivor] = holders.try_into().unwrap();
    let is_spared = |room: &String| {
        absent.iter().all(|&node| holds(map.tokens().shard_of(room.as_bytes()), node))
    };
    let room = rooms("room/").find(is_spared).unwrap();
    cluster.run("max-age --prefix other/ 1day").await.text();
    cluster.run("max-age --prefix room/ 1ms").await.text();
    let has_rule = async || {
        let map = stored_map(&RealDisk::new(cluster.data_dir(survivor)).unwrap()).unwrap();
        map.unwrap().max_ages().rules.len() == 2
    };
    eventually("the survivor has the rule", has_rule).await;

    cluster.kill([survivor]);
    cluster.run("max-age --prefix room/ 10years").await.text();
    cluster.run(&format!("append {room} messages kept")).await.text();
    cluster.kill([a, b, absent[0], absent[1]]);
    cluster.restart(survivor);
    let recover = format!("recover --lost {},{} --accept-data-loss", a + 1, b + 1);
    // It does what it can, and fails for the shards that wait for the absent nodes.
    let is_recovered = async || {
        let run = cluster.run(&recover).await;
        let awaited = format!("left down, since nodes [{}, {}] did", absent[0] + 1, absent[1] + 1);
        run.status == Some(1) && run.stderr.contains(&awaited)
    };
    eventually("it is recovered", is_recovered).await;
    let shown = async |cluster: &Cluster, prefix| {
        cluster.run(&format!("max-age --prefix {prefix}")).await.text()
    };
    if are_others_changed {
        eventually("a raise is saved", async || {
            cluster.run("max-age --prefix other/ 2days --timeout 2s").await;
            shown(&cluster, "other/").await.starts_with("2days")
        })
        .await;
        eventually("a new rule is saved or put off", async || {
            let outcome = cluster.run("max-age --prefix new/ 1day --timeout 2s").await;
            outcome.stderr.contains("has been recovered")
                || shown(&cluster, "new/").await.starts_with("1day")
        })
        .await;
        // The reason is not hidden by the nodes that are down.
        cluster.run("max-age --prefix new/ 1h --timeout 5s").await.fails(4, "has been recovered");
    }

    absent.iter().for_each(|&node| cluster.restart(node));
    eventually("every shard is back", async || {
        cluster.run(&recover).await.status == Some(0) && cluster.status().await.leaderless == 0
    })
    .await;
    let is_kept = async || {
        cluster.run(&format!("put {room} key value")).await.text();
        cluster.run(&format!("read {room} messages")).await.text().contains("kept")
    };
    assert!(is_kept().await, "the record has expired");
    let has_raise = async || shown(&cluster, "room/").await.starts_with("10years");
    eventually("the map has the raise", has_raise).await;
    cluster.run("max-age --prefix third/ 1day").await.text();
    assert!(is_kept().await, "the next change has expired it");
    assert!(shown(&cluster, "third/").await.starts_with("1day"), "that change was undone");
    let other = if are_others_changed { "2days" } else { "1day" };
    assert!(shown(&cluster, "other/").await.starts_with(other));
}

#[tokio::test]
async fn a_recovered_directory_learns_of_a_raised_rule_from_the_shards() {
    recover_from_before_a_raise(false).await;
}

#[tokio::test]
async fn it_does_so_even_if_another_rule_is_set_first() {
    recover_from_before_a_raise(true).await;
}

fn map_of(cluster: &Cluster, node: usize) -> ClusterMap {
    stored_map(&RealDisk::new(cluster.data_dir(node)).unwrap()).unwrap().unwrap()
}

async fn await_list(cluster: &Cluster, node: usize) {
    let version = cluster.admin().latest_max_ages().await.unwrap().version;
    eventually("it has the list", async || map_of(cluster, node).max_ages().version >= version)
        .await;
}

/// Recovers the directory while some shards are away, and raises the rule for `other/`. Returns the command.
async fn recover_and_raise(cluster: &Cluster, [a, b]: [usize; 2]) -> String {
    let recover = format!("recover --lost {},{} --accept-data-loss", a + 1, b + 1);
    let is_recovered = async || cluster.run(&recover).await.stderr.contains("left down");
    eventually("it is recovered", is_recovered).await;
    eventually("the raise is saved", async || {
        cluster.run("max-age --prefix other/ 2days --timeout 2s").await;
        cluster.run("max-age --prefix other/").await.text().starts_with("2days")
    })
    .await;
    recover
}

/// The room's shard knows of one raise and the map of another, and the directory is not there to join them.
async fn hold_back_a_raise(config: &str) -> (Cluster, String) {
    let mut cluster = Cluster::stopped(5, config);
    cluster.found(5, 40).await;
    let ([a, b, survivor, c, d], map) = (roles(&cluster), map_of(&cluster, 0));
    let holds = |room: &String, node: usize| {
        map.replicas(map.tokens().shard_of(room.as_bytes())).contains(&NodeId(node as u32 + 1))
    };
    let mut rooms = (0..1000).map(|it| format!("other/{it}"));
    let room = rooms.find(|it| holds(it, c) && holds(it, d) && !holds(it, survivor)).unwrap();
    cluster.run("max-age --prefix other/ 1s").await.text();
    cluster.run("max-age --prefix room/ 1day").await.text();
    await_list(&cluster, survivor).await;
    cluster.kill([survivor]);
    cluster.run("max-age --prefix room/ 10years").await.text();
    cluster.kill([a, b, c, d]);
    cluster.restart(survivor);
    recover_and_raise(&cluster, [a, b]).await;

    cluster.restart(c);
    await_list(&cluster, c).await;
    cluster.kill([survivor]);
    cluster.restart(d);
    let has_list = async || map_of(&cluster, d).max_ages() == map_of(&cluster, c).max_ages();
    eventually("the other has it too", has_list).await;
    (cluster, room)
}

#[tokio::test]
async fn a_shard_that_holds_back_a_raise_expires_nothing_meanwhile() {
    let (cluster, room) = hold_back_a_raise("").await;
    cluster.run(&format!("append {room} messages kept")).await.text();
    sleep(Duration::from_secs(3)).await;
    cluster.run(&format!("put {room} key value")).await.text();
    assert!(cluster.run(&format!("read {room} messages")).await.text().contains("kept"));
}

/// An id stays on disk for as long as a retry would be answered.
#[tokio::test]
#[known_issue("Request ids pile up while a shard holds back rules")]
async fn it_forgets_request_ids_all_the_same() {
    let (cluster, room) = hold_back_a_raise("request_id_window = '1s'").await;
    let other = format!("put {room} key other");
    eventually("it takes writes", async || cluster.run(&other).await.status == Some(0)).await;
    let write = format!("put {room} key value --request-id {}", RequestId::generate());
    cluster.run(&write).await.text();
    for _ in 0..8 {
        sleep(Duration::from_millis(500)).await;
        cluster.run(&other).await.text();
    }
    let retry = cluster.run(&write).await;
    assert!(retry.stderr.contains("too old"), "it is remembered long after its window");
}

#[tokio::test]
#[known_issue("A recovery can undo a shortening of a maximum age")]
async fn a_shard_that_is_rescued_from_an_old_copy_undoes_no_shortening() {
    let mut cluster = Cluster::stopped(5, "");
    cluster.found(5, 40).await;
    let [a, b, survivor, stale, _] = roles(&cluster);
    cluster.run("max-age --prefix room/ 10years").await.text();
    cluster.run("max-age --prefix other/ 1day").await.text();
    await_list(&cluster, stale).await;
    cluster.kill([stale]);
    cluster.run("max-age --prefix room/ 1day").await.text();
    await_list(&cluster, survivor).await;
    cluster.kill([a, b]);
    let recover = recover_and_raise(&cluster, [a, b]).await;

    cluster.restart(stale);
    eventually("every shard is back, and has the list", async || {
        cluster.run(&recover).await.status == Some(0)
            && cluster.admin().max_ages().await.unwrap().shards_behind == 0
    })
    .await;
    let shown = cluster.run("max-age --prefix room/").await.text();
    assert!(shown.starts_with("1day"), "{shown}");
}

/// Both leap from the same version, and the second must not use the versions of the first again.
#[tokio::test]
async fn a_second_recovery_from_a_node_that_missed_the_first_undoes_no_raise() {
    let mut cluster = Cluster::stopped(7, "");
    cluster.found(7, 80).await;
    let map = map_of(&cluster, 0);
    let holds = |shard, node: usize| map.replicas(shard).contains(&NodeId(node as u32 + 1));
    let (holders, rest): (Vec<_>, Vec<_>) = (0..7).partition(|&it| holds(ShardId::DIRECTORY, it));
    let ([a, b, c], stale, absent) = (holders.try_into().unwrap(), rest[0], &rest[1..]);
    let is_spared = |room: &String| {
        absent.iter().filter(|&&it| holds(map.tokens().shard_of(room.as_bytes()), it)).count() > 1
    };
    let room = (0..1000).map(|it| format!("room/{it}")).find(is_spared).unwrap();
    cluster.run("max-age --prefix other/ 1day").await.text();
    cluster.run("max-age --prefix room/ 1ms").await.text();
    await_list(&cluster, stale).await;
    cluster.kill([a, b, stale]);
    recover_and_raise(&cluster, [a, b]).await;
    cluster.run("max-age --prefix room/ 10years --timeout 4s").await;
    cluster.run(&format!("append {room} messages kept")).await.text();
    let forgotten = map_of(&cluster, c).version();

    cluster.kill([c, absent[0], absent[1], absent[2]]);
    cluster.restart(stale);
    let recover = format!("recover --lost {},{},{} --accept-data-loss", a + 1, b + 1, c + 1);
    let is_recovered = async || cluster.run(&recover).await.stderr.contains("left down");
    eventually("it is recovered again", is_recovered).await;
    let mut admin = AdminClient::new(endpoint(&cluster, stale).connect().await.unwrap());
    eventually("the list has a later version", async || {
        let reply = admin.set_max_ages(SetMaxAgesRequest::default()).await;
        reply.is_ok_and(|it| it.get_ref().map_version > forgotten)
    })
    .await;
    absent.iter().for_each(|&node| cluster.restart(node));
    eventually("every shard is back, and has the list", async || {
        cluster.run(&recover).await.status == Some(0)
            && cluster.admin().max_ages().await.unwrap().shards_behind == 0
    })
    .await;
    let shown = cluster.run("max-age --prefix room/").await.text();
    assert!(shown.starts_with("10years"), "{shown}");
    cluster.run(&format!("put {room} key value")).await.text();
    assert!(cluster.run(&format!("read {room} messages")).await.text().contains("kept"));
}

/// The first has read the map, and is suspended while it waits for a node that does not answer.
#[tokio::test]
async fn a_suspended_recovery_does_not_put_its_old_map_over_a_later_one() {
    let mut cluster = Cluster::stopped(5, "");
    cluster.found(5, 8).await;
    let [a, b, survivor, silent, _] = roles(&cluster);
    cluster.kill([a, b]);
    let recover = format!("recover --lost {},{} --accept-data-loss", a + 1, b + 1);
    let (dialer, addrs, mut first) = (cluster.dialer(), [cluster.addr(survivor)], None);
    eventually("it has a plan", async || {
        let lost = [a, b].map(|it| NodeId(it as u32 + 1));
        first = Recovery::plan(&dialer, &addrs, lost.into()).await.ok();
        first.as_ref().is_some_and(|it| it.rescues.iter().any(|it| it.shard == ShardId::DIRECTORY))
    })
    .await;
    cluster.signal(silent, Signal::STOP);
    let first = first.unwrap();
    let mut first = pin!(first.carry_out(Epoch(0), Duration::from_secs(2)));
    let has_ended = timeout(Duration::from_millis(300), &mut first).await.is_ok();
    cluster.signal(silent, Signal::CONT);

    let second = format!("{recover} --epoch 20");
    eventually("it is recovered", async || cluster.run(&second).await.status == Some(0)).await;
    sleep(Duration::from_secs(1)).await;
    if !has_ended {
        first.await.ok();
    }
    assert!(map_of(&cluster, survivor).epoch() >= Epoch(20));
}

/// Both are suspended so, and the one that began first is the first to go on. On busy cores the
/// other may not have read the map in time, and then this passes.
#[tokio::test]
#[known_issue(
    "Under a wrong clock, a recovery that forgets an earlier one can undo a raise",
    sometimes
)]
async fn nor_does_one_that_began_later_but_read_the_same_map() {
    let mut cluster = Cluster::stopped(5, "");
    cluster.found(5, 8).await;
    let [a, b, survivor, silent, _] = roles(&cluster);
    cluster.kill([a, b]);
    let (dialer, addrs, mut plan) = (cluster.dialer(), [cluster.addr(survivor)], None);
    eventually("it has a plan", async || {
        let lost = [a, b].map(|it| NodeId(it as u32 + 1));
        plan = Recovery::plan(&dialer, &addrs, lost.into()).await.ok();
        plan.as_ref().is_some_and(|it| it.rescues.iter().any(|it| it.shard == ShardId::DIRECTORY))
    })
    .await;
    cluster.signal(silent, Signal::STOP);
    let plan = plan.unwrap();
    let mut first = pin!(plan.carry_out(Epoch(20), Duration::from_secs(20)));
    let mut second = pin!(plan.carry_out(Epoch(0), Duration::from_secs(2)));
    timeout(Duration::from_millis(300), &mut first).await.expect_err("it waits");
    // A leap goes by whole seconds.
    sleep(Duration::from_secs(1)).await;
    timeout(Duration::from_millis(300), &mut second).await.expect_err("it waits");
    cluster.signal(silent, Signal::CONT);

    assert_eq!(first.await.unwrap(), Epoch(20));
    second.await.ok();
    let epoch = map_of(&cluster, survivor).epoch();
    assert!(epoch >= Epoch(20), "the map went back to epoch {epoch}");
}

#[tokio::test]
async fn a_change_that_may_yet_be_made_is_not_said_to_have_failed() {
    let mut cluster = Cluster::start().await;
    cluster.kill([1, 2]);
    for change in ["max-age --prefix a/ 1s", "resume 1"] {
        cluster.run(&format!("{change} --timeout 5s")).await.fails(4, "may still");
    }
    cluster.kill([0]);
    cluster.run("max-age --prefix a/ 1s --timeout 1s").await.fails(1, "timed out");
}

/// Replaces 60 rules by 60 others. Four long ones win over each, so every shard keeps 200 KB more.
fn costly_change(change: u32) -> Vec<MaxAgeRule> {
    let rule = |prefix: String, log, max_age| MaxAgeRule { prefix: prefix.into(), log, max_age };
    let narrow = (0..4).map(|it| rule(format!("room{it:0850}"), None, Duration::from_secs(86_400)));
    let wide = |change: u32, max_age| {
        (0..60).map(move |it| rule("room".into(), Some(format!("{change}-{it}").into()), max_age))
    };
    let (old, new) = (wide(change - 1, Duration::ZERO), wide(change, Duration::from_millis(1)));
    old.chain(new).chain(narrow).collect()
}

#[tokio::test]
async fn past_rules_are_limited_even_for_an_admin_until_the_limit_is_raised() {
    let mut cluster = Cluster::stopped(1, "");
    cluster.found(1, 1).await;
    let mut change = 1;
    let refusal = loop {
        match cluster.admin().set_max_ages(&costly_change(change)).await {
            Ok(()) => change += 1,
            Err(error) => break error.to_string(),
        }
        assert!(change < 8, "no change is ever refused");
    };
    assert!(change > 3 && refusal.contains("max_age_history"), "{change}: {refusal}");

    cluster.configure("max_age_history = '2 MiB'");
    cluster.kill([0]);
    cluster.restart(0);
    cluster.admin().set_max_ages(&costly_change(change)).await.unwrap();
}

/// They take more than a chunk of a backup may.
#[tokio::test]
async fn a_cluster_with_a_large_pile_of_past_rules_is_backed_up_and_restored() {
    let parent = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let directory = parent.path().join("backup");
    let [mut old, mut new] = ["max_age_history = '1 GiB'", ""].map(|it| Cluster::stopped(1, it));
    tokio::join!(old.found(1, 1), new.found(1, 1));
    let client = old.client().await;
    client.append("room", "messages", "kept").await.unwrap();
    client.append("room", "22-59", "expired").await.unwrap();
    for change in 1..=23 {
        old.admin().set_max_ages(&costly_change(change)).await.unwrap();
    }
    old.configure("");
    old.kill([0]);
    old.restart(0);
    old.run(&format!("backup {}", directory.display())).await.text();
    new.run(&format!("restore {}", directory.display())).await.text();

    for cluster in [old, new] {
        assert!(cluster.run("read room messages").await.text().contains("kept"));
        assert!(!cluster.run("read room 22-59").await.text().contains("expired"));
        // Over the limit, a rule can still be doubled or removed, and a log be given its own age.
        cluster.run("max-age --prefix room 23-0 2ms").await.text();
        cluster.run("max-age --prefix room 23-0 0s").await.text();
        cluster.run("max-age room 23-1 1day").await.text();
        cluster.run("max-age --prefix other/ 1day").await.fails(1, "max_age_history");
    }
}

#[tokio::test]
#[ignore = "part of `make known-stalls`"]
async fn changes_of_long_rules_hold_up_no_write_on_overloaded_cores() {
    // The nodes and the busy threads inherit these.
    let (allowed, mut cores) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    (0..CpuSet::MAX_CPU).filter(|&it| allowed.is_set(it)).take(4).for_each(|it| cores.set(it));
    sched_setaffinity(None, &cores).unwrap();
    let mut cluster = Cluster::stopped(3, "memory = '1 GiB'\nlog_cap = '512 MiB'");
    cluster.found(3, 40_000).await;
    // Leaders are still being handed to their places.
    sleep(Duration::from_secs(10)).await;
    let client = cluster.client().await;
    let mut admin = AdminClient::new(endpoint(&cluster, 0).connect().await.unwrap());
    let running = Arc::new(());
    for running in (0..32).map(|_| Arc::downgrade(&running)) {
        std::thread::spawn(move || while running.strong_count() > 0 {});
    }

    let write = async |room: String| loop {
        let began = Instant::now();
        client.append(room.clone(), "messages", "hello").await.unwrap();
        assert!(began.elapsed() < Duration::from_secs(5), "it took {:?}", began.elapsed());
        sleep(Duration::from_millis(100)).await;
    };
    let changes = async {
        for change in 0..8 {
            let max_age = Duration::from_secs(86_400 + change);
            let rule = |it| MaxAgeRule { prefix: vec![it; 1000].into(), log: None, max_age }.into();
            let request = SetMaxAgesRequest { rules: b"wxyz".map(rule).into(), if_version: None };
            admin.set_max_ages(request).await.unwrap();
        }
        sleep(Duration::from_secs(20)).await;
    };
    tokio::select! {
        _ = join_all(rooms("room").map(write)) => {}
        () = changes => {}
    }
}
