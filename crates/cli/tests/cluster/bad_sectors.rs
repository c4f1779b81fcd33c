//! A purge gets past a bad block in `state/`: by a refill if there is another replica, and otherwise on the operator's word.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use bytes::Bytes;
use flotilla_types::{Condition, Guard, LogRange, Mutation, RequestId, Write};

use crate::gateway::Gateway;
use crate::harness::{Cluster, PATIENCE, eventually, flotilla};
use crate::io_errors::with_failing_disks;
use crate::purge::{holders, secret};

const CONFIG: &str = "io_uring = false\ncheckpoint_interval = '1h'";
const ROOMS: usize = 400;

fn room(number: usize) -> String {
    format!("room/{number}")
}

/// Each room has a key and a record. Returns their values, once they are in `state/`.
async fn fill(cluster: &Cluster) -> Vec<[Bytes; 2]> {
    let (client, values) =
        (cluster.client().await, Vec::from_iter((0..ROOMS).map(|_| [secret(), secret()])));
    let writes = values.iter().enumerate().map(async |(number, [value, record])| {
        client.put(room(number), "key", value.clone()).await.unwrap();
        client.append(room(number), "log", record.clone()).await.unwrap();
    });
    futures::future::join_all(writes).await;
    cluster.run("purge --wait").await.text();
    values
}

pub fn find(cluster: &Cluster, secret: &[u8]) -> (PathBuf, u64) {
    find_text(cluster, &secret[8..56])
}

/// The file of node 0's engine that has `text`, and where.
fn find_text(cluster: &Cluster, text: &[u8]) -> (PathBuf, u64) {
    let files =
        fs::read_dir(cluster.data_dir(0).join("state")).unwrap().map(|it| it.unwrap().path());
    let place = |path: PathBuf| {
        let at = fs::read(&path).ok()?.windows(text.len()).position(|it| it == text)?;
        Some((path, at as u64))
    };
    files.filter_map(place).next().expect("it is stored")
}

fn spoil(cluster: &Cluster, faults: &Path, value: &[u8]) {
    let (file, at) = find(cluster, value);
    fs::File::create(faults.join("sector")).unwrap().set_len(at / 4096 * 4096).unwrap();
    fs::hard_link(file, faults.join("unreadable")).unwrap();
}

pub fn flip_at((file, at): (PathBuf, u64)) {
    let byte = fs::read(&file).unwrap()[at as usize];
    let file = fs::OpenOptions::new().write(true).open(file).unwrap();
    file.write_all_at(&[!byte], at).and_then(|()| file.sync_all()).unwrap();
}

/// Returns the partitions that it names, and the code.
async fn list(cluster: &Cluster) -> (Vec<String>, String) {
    let json = cluster.run("purge --list-damage --json").await.json();
    let named = json["losses"].as_array().unwrap().iter().filter_map(|it| it["partition"].as_str());
    (named.map(String::from).collect(), json["code"].as_str().unwrap().into())
}

pub async fn give_up(cluster: &Cluster) -> Vec<String> {
    let (named, code) = list(cluster).await;
    cluster.run(&format!("purge --give-up-damage {code} --wait --timeout 60s")).await.text();
    named
}

/// Each room that is not named must have all that it had, and no room may have anything else.
async fn assert_only_named_are_lost(cluster: &Cluster, values: &[[Bytes; 2]], named: &[String]) {
    let client = cluster.client().await;
    for (number, [value, record]) in values.iter().enumerate() {
        let key = client.get(room(number), "key").await.unwrap().map(|it| it.value);
        let log = client.read(room(number), "log", LogRange::From(0), 0).await.unwrap().records;
        let is_named = named.contains(&room(number));
        assert!(key.as_ref().map_or(is_named, |it| it == value), "the key of room {number}");
        assert!(
            log.iter().map(|it| &it.value).eq([record]) || is_named && log.is_empty(),
            "the log of room {number}"
        );
    }
}

#[tokio::test]
async fn a_lone_node_purges_past_a_bad_sector_only_on_the_operators_word_and_names_what_is_lost() {
    let (mut cluster, faults) = with_failing_disks(1, CONFIG).await;
    let (mut values, removed) = (fill(&cluster).await, secret());
    assert!(cluster.run("purge --list-damage").await.text().contains("knows of no damage"));
    let client = cluster.client().await;
    client.put(room(8), "removed", removed.clone()).await.unwrap();
    for (number, [value, _]) in values.iter_mut().enumerate() {
        *value = secret();
        client.put(room(number), "key", value.clone()).await.unwrap();
    }
    cluster.run("purge --wait").await.text();
    client.delete(room(8), "removed").await.unwrap();
    spoil(&cluster, &faults, &removed);
    cluster.run("purge --wait --timeout 3s").await.fails(1, "`flotilla purge --list-damage` shows");
    cluster.run("purge --give-up-damage 0123").await.fails(1, "Nothing was given up");
    assert_eq!(holders(&cluster, &removed), [0]);

    let named = give_up(&cluster).await;
    assert!(named.contains(&room(8)) && named.len() < ROOMS / 2, "{named:?}");
    assert_eq!(holders(&cluster, &removed), [0; 0]);
    assert_only_named_are_lost(&cluster, &values, &named).await;
    cluster.kill([0]);
    cluster.restart(0);
    assert_only_named_are_lost(&cluster, &values, &named).await;
    cluster.run(&format!("backup {}", faults.with_file_name("backup").display())).await.text();
}

#[tokio::test]
async fn a_shard_that_a_write_to_a_bad_block_has_stopped_goes_on_once_that_is_given_up() {
    let (mut cluster, _) = with_failing_disks(1, CONFIG).await;
    let values = fill(&cluster).await;
    flip_at(find(&cluster, &values[7][0]));
    cluster.kill([0]);
    cluster.restart(0);
    let (client, put) =
        (cluster.client().await, Mutation::Put { key: "other".into(), value: "1".into() });
    let guards = vec![Guard { key: "key".into(), condition: Condition::Exists }];
    let write = Write {
        id: RequestId::generate(),
        partition: room(7).into(),
        guards,
        mutations: vec![put].into(),
    };
    let stuck = tokio::spawn(async move { client.write(write).await });
    eventually("it stops", async || cluster.status().await.nodes[0].stopped_replicas > 0).await;

    let named = give_up(&cluster).await;
    stuck.abort();
    assert!(named.contains(&room(7)), "{named:?}");
    assert_only_named_are_lost(&cluster, &values, &named).await;
    cluster.run("get room/7 other").await.fails(3, "no such key");
    cluster.run("put room/7 key again").await.text();
}

#[tokio::test]
async fn nothing_is_given_up_while_acknowledged_writes_wait_to_be_replayed() {
    let (mut cluster, _) = with_failing_disks(1, CONFIG).await;
    let (values, client) = (fill(&cluster).await, cluster.client().await);
    let guards = vec![Guard { key: "key".into(), condition: Condition::Exists }];
    let mutations = vec![Mutation::Put { key: "other".into(), value: "1".into() }].into();
    let (id, partition) = (RequestId::generate(), room(7).into());
    client.write(Write { id, partition, guards, mutations }).await.unwrap();
    cluster.kill([0]);
    let place = find(&cluster, &values[7][0]);
    flip_at(place.clone());
    cluster.restart(0);
    eventually("it stops", async || cluster.status().await.nodes[0].stopped_replicas > 0).await;

    let (_, code) = list(&cluster).await;
    cluster.run(&format!("purge --give-up-damage {code}")).await.fails(1, "has not replayed");
    cluster.kill([0]);
    flip_at(place);
    cluster.restart(0);
    assert_eq!(cluster.run("get room/7 other").await.text().trim(), "1");
    assert_only_named_are_lost(&cluster, &values, &[]).await;
}

#[tokio::test]
async fn a_stream_whose_keys_are_given_up_keeps_its_records() {
    let (cluster, _) = with_failing_disks(1, CONFIG).await;
    let (client, gateway) = (cluster.client().await, Gateway::start(&cluster, "").await);
    // So many that the block has only keys, and none of the partition's marks.
    let values = Vec::from_iter((0..1000).map(|_| secret()));
    let puts = values.iter().enumerate().map(async |(number, value)| {
        client.put(room(7), format!("member/{number:04}"), value.clone()).await.unwrap();
    });
    futures::future::join_all(puts).await;
    let (headers, ttl) = (["content-type: text/plain", "stream-ttl: 15"], Duration::from_secs(15));
    gateway.send("PUT stream/room%2F7/web", &headers, "hello").await.is(201);
    cluster.run("purge --wait").await.text();
    flip_at(find(&cluster, &values[700]));
    cluster.run("purge --wait --timeout 3s").await;
    assert!(give_up(&cluster).await.contains(&room(7)));

    // A key that outlives the stream's old end, in the same shard.
    cluster.run(&format!("batch room/7 put-ttl later x {ttl:?}")).await.text();
    eventually("that end has passed", async || client.get(room(7), "later").await == Ok(None))
        .await;
    let page = client.read(room(7), "web", LogRange::From(0), 0).await.unwrap();
    assert!(page.records.iter().map(|it| &it.value).eq(["hello"]), "{page:?}");
}

#[tokio::test]
async fn a_partition_that_only_a_recent_write_can_name_is_listed() {
    let (cluster, _) = with_failing_disks(1, CONFIG).await;
    let (client, value) = (cluster.client().await, secret());
    client.put(room(7), "old", value.clone()).await.unwrap();
    cluster.run("purge --wait").await.text();
    flip_at(find(&cluster, &value));
    cluster.run("append lobby log hello").await.text();
    cluster.run("purge --wait --timeout 3s").await;
    let (named, code) = list(&cluster).await;
    assert!(!named.contains(&room(7)), "{named:?}");

    client.put(room(7), "new", "value").await.unwrap();
    cluster.run(&format!("purge --give-up-damage {code}")).await.fails(1, "Nothing was given up");
    assert!(give_up(&cluster).await.contains(&room(7)));
}

/// Returns the rooms that are listed, and the code, once the node has begun to drop them and its caller has left.
async fn begin_to_give_up(cluster: &Cluster) -> (Vec<String>, String) {
    cluster.run("append lobby log hello").await.text();
    cluster.run("purge --wait --timeout 3s").await;
    let (named, code) = list(cluster).await;
    let mut command =
        flotilla(&format!("purge --give-up-damage {code} --addr {}", cluster.address()));
    let mut command = command.spawn().unwrap();
    let deadline = Instant::now() + PATIENCE;
    while !cluster.log_text(0).contains("being given up") {
        assert!(Instant::now() < deadline, "it has not begun");
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    command.kill().await.unwrap();
    (named, code)
}

#[tokio::test]
async fn giving_up_goes_on_when_its_caller_leaves() {
    let (cluster, _) = with_failing_disks(1, CONFIG).await;
    let values = fill(&cluster).await;
    flip_at(find(&cluster, &values[7][0]));
    let (named, _) = begin_to_give_up(&cluster).await;
    assert!(cluster.run("purge --list-damage").await.text().contains("knows of no damage"));
    cluster.run("purge --wait --timeout 60s").await.text();
    assert_only_named_are_lost(&cluster, &values, &named).await;
}

#[tokio::test]
async fn after_a_crash_while_giving_up_the_same_code_finishes_the_work() {
    let (mut cluster, _) = with_failing_disks(1, CONFIG).await;
    let values = fill(&cluster).await;
    flip_at(find(&cluster, &values[7][0]));
    let (named, code) = begin_to_give_up(&cluster).await;
    cluster.kill([0]);
    // On crowded cores the node may have finished first.
    let is_cut_short = cluster.data_dir(0).join("giving-up").exists();
    cluster.restart(0);
    cluster.await_whole().await;
    cluster.run("append lobby log again").await.text();
    cluster.run("purge --wait --timeout 3s").await;
    let again = cluster.run("purge --list-damage --json").await.json();
    if !again["code"].is_null() {
        assert!(!is_cut_short || again["code"] == code, "{again}");
        give_up(&cluster).await;
    }
    assert!(!cluster.data_dir(0).join("giving-up").exists());
    assert_only_named_are_lost(&cluster, &values, &named).await;
}

/// A restart forgets a sector that cannot be read, and nothing here reads it again before the command does.
#[tokio::test]
async fn after_a_crash_the_same_code_finds_an_unreadable_sector_again_by_itself() {
    let (mut cluster, faults) = with_failing_disks(1, CONFIG).await;
    let values = fill(&cluster).await;
    spoil(&cluster, &faults, &values[7][0]);
    let (named, code) = begin_to_give_up(&cluster).await;
    cluster.kill([0]);
    // On crowded cores the node may have finished first.
    let is_cut_short = cluster.data_dir(0).join("giving-up").exists();
    cluster.restart(0);
    cluster.await_whole().await;
    if is_cut_short {
        let again =
            cluster.run(&format!("purge --give-up-damage {code} --wait --timeout 60s")).await;
        assert!(again.status == Some(0) && again.stderr.contains("has been given up"), "{again:?}");
        assert_only_named_are_lost(&cluster, &values, &named).await;
    }
}

#[tokio::test]
async fn the_map_outlasts_giving_up_the_directorys_data() {
    let (mut cluster, _) = with_failing_disks(1, CONFIG).await;
    cluster.run("max-age --prefix first/ log 10days").await.text();
    cluster.run("purge --wait").await.text();
    // Nothing else that the engine holds is named so.
    flip_at(find_text(&cluster, b"history"));
    cluster.run("put lobby topic boats").await.text();
    // It finds the damage, and may end all the same, since the block held nothing that was removed.
    cluster.run("purge --wait --timeout 3s").await;
    assert_eq!(give_up(&cluster).await, [""; 0]);
    cluster.run("max-age --prefix second/ log 20days").await.text();
    cluster.kill([0]);
    cluster.restart(0);
    cluster.run("max-age --prefix third/ log 30days").await.text();
    for prefix in ["first/", "second/", "third/"] {
        assert!(cluster.run(&format!("max-age --prefix {prefix}")).await.text().contains(prefix));
    }
}

#[tokio::test]
async fn a_node_that_has_peers_gives_nothing_up_and_purges_past_a_bad_sector_once_it_is_refilled() {
    let (cluster, faults) = with_failing_disks(3, CONFIG).await;
    let values = fill(&cluster).await;
    spoil(&cluster, &faults, &values[7][0]);
    cluster.run("delete room/7 key").await.text();
    for flag in ["--list-damage", "--give-up-damage 0123"] {
        cluster.run(&format!("purge {flag}")).await.fails(1, "refilled from the others");
    }
    cluster.run("purge --wait --timeout 90s").await.text();
    assert_eq!(holders(&cluster, &values[7][0]), [0; 0]);
    cluster.run("drop room/7").await.text();
    assert_only_named_are_lost(&cluster, &values, &[room(7)]).await;
}
