//! What an upgrade relies on: files of the current format stay readable, others are left alone, and
//! nodes can be restarted one by one unnoticed.
//!
//! See `docs/internals/formats.md` before changing a fixture.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::SystemTime;

use flotilla_client::{Client, Followed, LogRange, Options};
use flotilla_disk::{RealDisk, read_checked, write_atomic};
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::{Request, v1};
use flotilla_types::{Item, LogPage, Query, Record};
use tokio::net::{TcpListener, TcpStream};

use crate::gateway::Gateway;
use crate::harness::{Cluster, eventually, flotilla, undated};

/// Released builds made these, so they are never made again.
const FIXTURES_6: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/v6");
const FIXTURES_5: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/v5");
const FIXTURES_4: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/v4");
const FIXTURES_3: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/v3");
const OLD_FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/v");
const OLD_FORMATS: [u8; 2] = [1, 2];
pub const FIXTURE_ADDR: &str = "127.70.76.1:13000";
/// Only one test at a time can listen there.
pub static FIXTURE_ADDR_TURN: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

/// The positions and versions that a fixture's `room` was given.
pub struct Numbers {
    pub second: u64,
    pub third: u64,
    pub topic: u64,
    pub logged: u64,
    pub count: u64,
}

/// From format 7 on they leap, and differ each time that a fixture is made.
const COUNTED: Numbers = Numbers { second: 2, third: 3, topic: 4, logged: 7, count: 8 };

async fn holds_the_fixtures_data(cluster: &Cluster) {
    holds_the_room(cluster, &COUNTED).await;
}

/// Reads at the first node itself, whatever its routes say.
pub async fn holds_the_room(cluster: &Cluster, numbers: &Numbers) {
    let &Numbers { second, third, topic, logged, count } = numbers;
    let endpoint = format!("http://{}", cluster.addr(0)).parse().unwrap();
    let mut store = StoreClient::new(cluster.dialer().connect(endpoint).await.unwrap());
    let (partition, log, range) = ("room".into(), "messages".into(), LogRange::From(0));
    let v1::call::Request::Read(read) =
        Request::Read(Query::Read { partition, log, range, limit: 0 }).into()
    else {
        unreachable!()
    };
    let records = [(second, "second"), (third, "third"), (logged, "logged")];
    let records = records.map(|(position, value)| Record::undated(position, value.into())).into();
    let page = LogPage::from(store.read(read).await.unwrap().into_inner());
    assert_eq!(
        LogPage { records: undated(page.records), ..page },
        LogPage { records, trimmed_before: Some(second), more: false, end: None }
    );
    for (key, expected) in
        [("topic", Some((topic, "boats"))), ("count", Some((count, "7"))), ("gone", None)]
    {
        let get = v1::GetRequest { partition: "room".into(), key: key.into() };
        let item = |(version, value): (_, &'static str)| (version, value.into());
        let found = Option::<Item>::from(store.get(get).await.unwrap().into_inner());
        assert_eq!(found.map(|it| (it.version, it.value)), expected.map(item), "{key}");
    }
}

pub fn copy(from: &str, to: &Path) {
    assert!(Command::new("cp").arg("-r").arg(from).arg(to).status().unwrap().success());
}

#[tokio::test]
async fn a_data_directory_of_format_3_is_opened_and_read() {
    is_opened_and_read(FIXTURES_3).await;
}

#[tokio::test]
async fn a_data_directory_of_format_4_is_opened_and_read() {
    is_opened_and_read(FIXTURES_4).await;
}

#[tokio::test]
async fn a_data_directory_of_format_5_or_6_opens_whole_and_its_cursor_and_offset_go_on() {
    let _turn = FIXTURE_ADDR_TURN.lock().await;
    for fixtures in [FIXTURES_5, FIXTURES_6] {
        let (cluster, _node) = is_opened_and_read(fixtures).await;
        at_the_fixtures_address(&cluster, goes_on_from(fixtures, &cluster)).await;
    }
}

#[tokio::test]
async fn a_cluster_of_format_5_is_finalized_and_holds_everything_after_a_crash() {
    is_finalized_and_outlasts_a_crash(FIXTURES_5).await;
}

#[tokio::test]
async fn a_cluster_of_format_6_is_finalized_and_holds_everything_after_a_crash() {
    is_finalized_and_outlasts_a_crash(FIXTURES_6).await;
}

async fn is_finalized_and_outlasts_a_crash(fixtures: &str) {
    let _turn = FIXTURE_ADDR_TURN.lock().await;
    let (cluster, mut node) = is_opened_and_read(fixtures).await;
    at_the_fixtures_address(&cluster, async {
        assert_eq!(cluster.run("upgrade --json").await.json()["format"], 6);
        assert_eq!(cluster.run("upgrade --finalize --json").await.json()["format"], 8);
        holds_the_fixtures_data(&cluster).await;
        cluster.run("put upgraded format eight").await.text();

        node.kill().await.unwrap();
        node = start_fixture(&cluster).await;
        let formats = cluster.run("upgrade --json").await.json();
        assert!(
            formats["format"] == 8 && formats["nodes"][0]["directory_format"] == 8,
            "{formats}"
        );
        assert_eq!(cluster.run("get upgraded format").await.text(), "eight");
        holds_the_fixtures_data(&cluster).await;
        goes_on_from(fixtures, &cluster).await;
    })
    .await;
}

#[tokio::test]
async fn a_cluster_of_format_6_takes_no_chunk_of_format_7() {
    use flotilla_shard::{Applied, Command, Engine, MemEngine, Shard, Slot, Stamp};
    use flotilla_types::{FormatVersion, Mutation, Restoring, Write};
    let (mut shard, view) = (Shard::new(Slot(1)), MemEngine::new().view());
    let begin = Restoring::Begin { trimmed_before: 0, max_age: None, past_shards: "".into() };
    let mutations = [Mutation::restore("log", begin)].into();
    let write = Command::write(&Write { mutations, ..crate::harness::append("room", "new") });
    let write = write.in_format(|| FormatVersion::V7).stamp(Stamp::default());
    while let Applied::Needs(fetch) = shard.apply(&write, &view, None) {
        shard.supply(fetch.run().unwrap());
    }
    let chunk = shard.snapshot(&view).next_chunk(1 << 20).unwrap().unwrap();
    after_format_5(async |cluster| {
        let node = v1::backup_client::BackupClient::connect(format!("http://{}", cluster.addr(0)));
        let step = Some(v1::import_request::Step::Chunk(chunk));
        let request = v1::ImportRequest { backup: 7, step, ..Default::default() };
        let refusal = node.await.unwrap().import(request).await.unwrap_err();
        assert!(refusal.message().contains("--finalize"), "{refusal}");
    })
    .await;
}

#[tokio::test]
async fn a_backup_of_format_7_is_refused_by_a_cluster_of_format_6_before_any_shard_is_asked() {
    let (new, (_parent, directory)) =
        (crate::backup::new_cluster(1, 1).await, crate::backup::new_directory());
    new.run(&format!("restore {FIXTURES_6}/backup --partition room")).await.text();
    new.run(&format!("backup {}", directory.display())).await.text();
    after_format_5(async |old| {
        old.run(&format!("restore {}", directory.display()))
            .await
            .fails(1, "Nothing was changed: upgrade every node");
    })
    .await;
}

/// Runs `test` on a cluster that has been upgraded from release 0.2, and not finalized.
pub async fn after_format_5(test: impl AsyncFnOnce(&Cluster)) {
    let _turn = FIXTURE_ADDR_TURN.lock().await;
    let (cluster, _node) = is_opened_and_read(FIXTURES_5).await;
    at_the_fixtures_address(&cluster, test(&cluster)).await;
}

/// Feeds and surveys go where the routes say.
pub async fn at_the_fixtures_address(cluster: &Cluster, test: impl Future<Output = ()>) {
    let (advertised, addr) = (TcpListener::bind(FIXTURE_ADDR).await.unwrap(), cluster.addr(0));
    let forward = async move {
        while let Ok((mut near, _)) = advertised.accept().await {
            let Ok(mut far) = TcpStream::connect(&addr).await else { continue };
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    };
    tokio::select! {
        () = forward => panic!("nothing listens at {FIXTURE_ADDR} any more"),
        () = test => {}
    }
}

async fn goes_on_from(fixtures: &str, cluster: &Cluster) {
    let cursor = cluster.data_dir(0).with_file_name("cursor");
    copy(&format!("{fixtures}/cursor"), &cursor);
    let changes =
        cluster.run(&format!("changes --once --cursor {}", cursor.display())).await.text();
    // The key of version 5 was deleted, so it is not among those kept.
    assert!(changes.contains("late\tlasting") && changes.contains("\t4,8,15,"), "{changes}");
    assert!(changes.contains("closed") && !changes.contains("boats"), "{changes}");
    let offset = fs::read_to_string(format!("{fixtures}/offset")).unwrap();
    holds_what_format_5_added(cluster, &offset, "twothree").await;
}

#[tokio::test]
async fn a_backup_of_format_5_or_6_is_restored_with_its_increment() {
    for fixtures in [FIXTURES_5, FIXTURES_6] {
        let mut cluster = Cluster::stopped(1, "");
        cluster.found(1, 2).await;
        cluster.run(&format!("restore {fixtures}/backup")).await.text();
        holds_the_fixtures_data(&cluster).await;
        holds_what_format_5_added(&cluster, "-1", "onetwothree").await;
    }
}

/// `fixtures/make.sh` says what that is. The stream must have `rest` after `offset`, once its producer has gone on.
pub async fn holds_what_format_5_added(cluster: &Cluster, offset: &str, rest: &str) {
    let client = cluster.client().await;
    let log = async |room: &'static str, log: &'static str| {
        let page = client.read_log(room, log, LogRange::From(0), 0, true).await.unwrap();
        Vec::from_iter(page.records.into_iter().map(|record| record.value))
    };
    for room in ["early", "late"] {
        assert_eq!(log(room, "messages").await, ["hello", "", "", ""]);
        assert!(log(room, "dropped").await.is_empty());
        assert_eq!(client.get(room, "old/1").await, Ok(None));
        assert_eq!(client.get(room, "lasting").await.unwrap().unwrap().value, "here");
        eventually("a TTL runs out", async || client.get(room, "brief").await == Ok(None)).await;
    }
    assert_eq!(client.get("closed", "topic").await, Ok(None));

    cluster.run(&format!("import {FIXTURES_5}/../history.jsonl")).await.text();
    assert_eq!(log("history", "messages").await, ["one", "two", "three"]);
    assert_eq!(client.get("history", "topic").await.unwrap().unwrap().value, "sails");

    let gateway = Gateway::start(cluster, "").await;
    for (seq, status) in [("producer-seq: 1", 204), ("producer-seq: 2", 200)] {
        let headers = ["content-type: text/plain", "producer-id: ann", "producer-epoch: 0", seq];
        gateway.send("POST stream/web", &headers, "three").await.is(status);
    }
    assert_eq!(gateway.get(&format!("stream/web?offset={offset}")).await.is(200).body, rest);
}

async fn start_fixture(cluster: &Cluster) -> tokio::process::Child {
    let (addr, directory) = (cluster.addr(0), cluster.data_dir(0));
    let line = format!("node --listen {addr} --advertise {FIXTURE_ADDR} --join {FIXTURE_ADDR}");
    let mut node = flotilla(&line);
    node.arg("--data-dir").arg(&directory).stderr(Stdio::null()).kill_on_drop(true);
    let node = node.spawn().unwrap();
    // No stamp proves a disk that has come from another machine, and it has no peer to ask.
    eventually("it is vouched for", async || cluster.admin().vouch(1, &addr).await.is_ok()).await;
    eventually("the node serves", async || {
        let Ok(mut store) = StoreClient::connect(format!("http://{addr}")).await else {
            return false;
        };
        store.get(v1::GetRequest { partition: "room".into(), key: "key".into() }).await.is_ok()
    })
    .await;
    node
}

async fn is_opened_and_read(fixtures: &str) -> (Cluster, tokio::process::Child) {
    let cluster = Cluster::stopped(1, "");
    let directory = cluster.data_dir(0);
    copy(&format!("{fixtures}/node"), &directory);
    let half_recycled = directory.join("wal/draft");
    if [FIXTURES_3, FIXTURES_4].contains(&fixtures) {
        std::fs::write(&half_recycled, "old records").unwrap();
    }
    let node = start_fixture(&cluster).await;
    holds_the_fixtures_data(&cluster).await;
    assert!(!half_recycled.exists());
    // Or an earlier version would take what is written from now on for damage.
    let identity = read_checked(&RealDisk::new(&directory).unwrap(), "identity").unwrap().unwrap();
    assert_eq!(identity[..4], 6u32.to_le_bytes());
    (cluster, node)
}

#[tokio::test]
async fn a_backup_of_format_3_is_restored() {
    let mut cluster = Cluster::stopped(1, "");
    cluster.found(1, 2).await;
    cluster.run(&format!("restore {FIXTURES_3}/backup")).await.text();
    holds_the_fixtures_data(&cluster).await;
}

#[tokio::test]
async fn a_backup_of_format_4_is_restored() {
    let mut cluster = Cluster::stopped(1, "");
    cluster.found(1, 2).await;
    cluster.run(&format!("restore {FIXTURES_4}/backup")).await.text();
    holds_the_fixtures_data(&cluster).await;
}

/// Every file and directory, with when it last changed and what it holds.
pub fn survey(path: &Path) -> BTreeMap<PathBuf, (SystemTime, Vec<u8>)> {
    let modified = path.metadata().unwrap().modified().unwrap();
    let itself = (path.into(), (modified, fs::read(path).unwrap_or_default()));
    let entries = fs::read_dir(path).into_iter().flatten();
    entries.flat_map(|entry| survey(&entry.unwrap().path())).chain([itself]).collect()
}

#[tokio::test]
async fn a_directory_of_an_earlier_format_is_refused_and_left_untouched() {
    for format in OLD_FORMATS {
        let cluster = Cluster::stopped(1, "");
        let directory = cluster.data_dir(0);
        copy(&format!("{OLD_FIXTURES}{format}/node"), &directory);
        // The old version may have stopped just before it set its files aside.
        for identity in ["identity", "identity.condemned"] {
            fs::rename(directory.join("identity"), directory.join(identity)).unwrap();
            let before = survey(&directory);
            let complaint =
                format!("it has format {format}, and this version reads only formats 3 to 8");
            cluster.try_node(0, 0).await.fails(1, &complaint);
            assert!(before == survey(&directory), "the directory was touched");
        }
    }
}

#[tokio::test]
async fn a_directory_whose_state_is_rocksdbs_is_refused_and_left_untouched() {
    let cluster = Cluster::stopped(1, "");
    let directory = cluster.data_dir(0);
    copy(&format!("{FIXTURES_3}/node"), &directory);
    fs::remove_dir_all(directory.join("state")).unwrap();
    copy(&format!("{OLD_FIXTURES}2/node/state"), &directory);
    // Each of these would otherwise begin a new incarnation.
    for harm in ["true", "touch node-0/state/CONDEMNED", "rm node-0/identity node-0/state/CURRENT"]
    {
        cluster.shell(harm).await;
        let before = survey(&directory);
        cluster.try_node(0, 0).await.fails(1, "state/ was written by RocksDB");
        assert!(before == survey(&directory), "the directory was touched");
    }
}

#[tokio::test]
async fn a_backup_of_an_earlier_format_is_refused_and_left_untouched() {
    let mut cluster = Cluster::stopped(1, "");
    cluster.found(1, 2).await;
    for format in OLD_FORMATS {
        let backup = PathBuf::from(format!("{OLD_FIXTURES}{format}/backup"));
        let before = survey(&backup);
        let refused = cluster.run(&format!("restore {}", backup.display())).await;
        refused.fails(
            1,
            &format!("the backup has format {format}, and this version reads only formats 3 to 5"),
        );
        assert!(before == survey(&backup), "the backup was touched");
    }
    cluster.run(&format!("restore {FIXTURES_3}/backup")).await.text();
}

#[tokio::test]
async fn a_directory_of_a_later_format_is_refused_and_left_untouched() {
    let mut cluster = Cluster::start().await;
    let load = crate::harness::Load::start(&cluster, 10).await;
    load.progress(5).await;
    cluster.stop(0).await;
    let disk = RealDisk::new(cluster.data_dir(0)).unwrap();
    let identity = read_checked(&disk, "identity").unwrap().unwrap();
    // All that a later version has to keep is the number at the front.
    write_atomic(&disk, "identity", b"\x09\0\0\0anything").unwrap();

    let before = survey(disk.root());
    cluster
        .try_node(0, 0)
        .await
        .fails(1, "it has format 9, and this version reads only formats 3 to 8");
    assert!(before == survey(disk.root()), "the directory was touched");

    write_atomic(&disk, "identity", &identity).unwrap();
    cluster.restart(0);
    cluster.await_whole().await;
    assert!(!cluster.log_text(0).contains("cannot be trusted"));
    load.stop().await.verify(&cluster).await;
}

/// The client has its default settings, and nothing is tried again on its behalf.
#[tokio::test(flavor = "multi_thread")]
async fn a_rolling_restart_under_load_fails_no_request() {
    const ROOMS: usize = 32;
    let mut cluster = Cluster::start().await;
    let client = Client::connect(&cluster.addrs(), Options::default()).await.unwrap();
    let (stopping, writes) = (AtomicBool::new(false), AtomicUsize::new(0));
    let chat = async |room: usize| {
        let room = format!("room-{room}");
        let mut follower = client.follow(room.clone(), "log", 0);
        while !stopping.load(Relaxed) {
            let value = writes.fetch_add(1, Relaxed).to_string();
            let position = client.append(room.clone(), "log", value.clone()).await.unwrap();
            let record = Record::undated(position, value.into());
            let latest = client.read(room.clone(), "log", LogRange::LATEST, 1).await.unwrap();
            assert_eq!(undated(latest.records.clone()), [record]);
            assert_eq!(follower.next().await.unwrap(), Followed::Record(latest.records[0].clone()));
        }
    };
    let roll = async {
        let progress = async || {
            let goal = writes.load(Relaxed) + 20 * ROOMS;
            eventually("writes go on", async || writes.load(Relaxed) >= goal).await;
        };
        for node in cluster.nodes().chain(cluster.nodes()) {
            progress().await;
            cluster.stop(node).await;
            progress().await;
            cluster.restart(node);
            cluster.await_whole().await;
        }
        stopping.store(true, Relaxed);
    };
    tokio::join!(futures::future::join_all((0..ROOMS).map(chat)), roll);
}
