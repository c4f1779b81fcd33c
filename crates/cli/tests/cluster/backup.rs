//! Backups of running clusters, and restores into new ones.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use flotilla_client::Client;
use flotilla_control::stored_map;
use flotilla_disk::{RealDisk, read_checked, write_atomic};
use flotilla_proto::v1::ImportRequest;
use flotilla_proto::v1::backup_client::BackupClient;
use flotilla_proto::v1::import_request::Step;
use flotilla_types::{
    Mutation, NodeId, RequestId, ShardId, Slice, TokenMap, WallTime, Write, limits,
};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use crate::harness::{
    BINARY, Cluster, Load, PATIENCE, eventually, finish, flotilla, read_all, run,
};
use crate::recover::recover_without;

const SHARDS: u32 = 8;

pub fn new_directory() -> (TempDir, PathBuf) {
    let parent = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let directory = parent.path().join("backup");
    (parent, directory)
}

pub async fn new_cluster(nodes: usize, shards: u32) -> Cluster {
    let mut cluster = Cluster::stopped(nodes, "");
    cluster.found(nodes, shards).await;
    cluster
}

/// It cannot be compressed.
pub fn noise(bytes: usize) -> Vec<u8> {
    rand::random_iter().take(bytes).collect()
}

/// Several chunks, all in one shard.
pub async fn add_large_room(client: &Client) {
    for _ in 0..12 {
        client.append("large", "messages", noise(200 << 10)).await.unwrap();
    }
}

pub fn begin(cluster: &Cluster, line: &str) -> tokio::process::Child {
    let line = format!("{line} --addr {} --timeout {PATIENCE:?}", cluster.addrs().join(","));
    flotilla(&line).stdout(Stdio::null()).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap()
}

/// Those whose names begin so.
pub fn files_named(directory: &Path, start: &str) -> Vec<PathBuf> {
    let files = fs::read_dir(directory).into_iter().flatten().map(Result::unwrap);
    files
        .filter(|it| it.file_name().to_string_lossy().starts_with(start))
        .map(|it| it.path())
        .collect()
}

fn bytes_in(directory: &Path) -> u64 {
    let files = fs::read_dir(directory).into_iter().flatten();
    files.map(|file| file.unwrap().metadata().map_or(0, |it| it.len())).sum()
}

#[tokio::test]
async fn a_backup_under_load_outlives_a_leader_and_is_restored_onto_more_nodes() {
    let (mut old, (_parent, directory)) = (Cluster::start().await, new_directory());
    let client = old.client().await;
    // More than the connection buffers, so that the leader dies partway through this shard.
    for _ in 0..5 {
        add_large_room(&client).await;
    }
    let version = client.put("room", "key", "value").await.unwrap();
    let load = Load::start(&old, 100).await;
    load.progress(20).await;

    let leader = old.leader_of("large").await;
    let mut backup = begin(&old, &format!("backup {} --rate 4MiB", directory.display()));
    eventually("the backup is under way", async || bytes_in(&directory) > 1 << 20).await;
    old.kill([leader]);
    assert!(backup.wait().await.unwrap().success());
    load.progress(5).await;
    let acknowledged = load.stop().await;

    let mut new = new_cluster(5, SHARDS).await;
    new.run(&format!("restore {}", directory.display())).await.text();
    new.kill(new.nodes());
    (1..5).for_each(|node| new.restart(node));

    let restored = new.client().await;
    assert!(read_all(&restored, "large").await == read_all(&client, "large").await);
    assert_eq!(restored.get("room", "key").await.unwrap().unwrap().version, version);
    for (room, records) in acknowledged.0.iter().enumerate() {
        let room = format!("room-{room}");
        let found = read_all(&restored, &room).await;
        assert!(found.len() >= 20 && records.starts_with(&found), "{room}");
        let next = restored.append(room, "messages", "new").await.unwrap();
        assert!(next > records.last().unwrap().position, "a position is used twice");
    }
}

#[tokio::test]
async fn an_interrupted_restore_serves_nothing_and_can_be_run_again() {
    let (old, (_parent, directory)) = (new_cluster(1, SHARDS).await, new_directory());
    let client = old.client().await;
    add_large_room(&client).await;
    old.run(&format!("backup {}", directory.display())).await.text();

    let (mut new, restore) = (Cluster::start().await, format!("restore {}", directory.display()));
    let mut first = begin(&new, &format!("{restore} --rate 300KiB"));
    let backup = u64::from_le_bytes(
        *fs::read(directory.join("manifest")).unwrap()[9..].first_chunk().unwrap(),
    );
    let ask = ImportRequest {
        shard: TokenMap::equal(SHARDS).shard_of(b"large").0,
        backup,
        ..Default::default()
    };
    eventually("part of the room is in", async || {
        let mut chunks = 0;
        for addr in new.addrs() {
            let mut node = BackupClient::connect(format!("http://{addr}")).await.unwrap();
            chunks += node.import(ask.clone()).await.map_or(0, |reply| reply.get_ref().chunks);
        }
        chunks > 0
    })
    .await;
    first.kill().await.unwrap();
    new.run("get large key").await.fails(1, "being restored");
    new.run("put large key value").await.fails(1, "being restored");
    let says_so = async || new.run("status").await.text().contains("shards serve nothing until");
    eventually("`status` says so", says_so).await;

    let mut second = begin(&new, &format!("{restore} --rate 1MiB"));
    new.kill([0]);
    assert!(second.wait().await.unwrap().success());
    assert!(read_all(&new.client().await, "large").await == read_all(&client, "large").await);
    let again = new.run(&restore).await;
    assert!(again.stderr.contains("give clients this address"), "{again:?}");
    again.fails(1, "already been restored");
}

/// Kills a restore that has claimed the shards, and removes the rule that it had copied.
async fn interrupt_a_restore_and_remove_its_rule(directory: &Path) -> Cluster {
    let (old, new) = tokio::join!(new_cluster(1, 1), new_cluster(3, 1));
    old.run("max-age --prefix room/ 1day").await.text();
    add_large_room(&old.client().await).await;
    old.run(&format!("backup {}", directory.display())).await.text();
    let mut first = begin(&new, &format!("restore {} --rate 1KiB", directory.display()));
    let is_told = async |line| new.run(line).await.stderr.contains("being restored");
    eventually("the shard is claimed", async || is_told("get large key").await).await;
    first.kill().await.unwrap();
    let remove = "max-age --prefix room/ 0s --timeout 1s";
    eventually("the change is saved, and waits", async || is_told(remove).await).await;
    new
}

#[tokio::test]
async fn a_restore_that_is_run_again_does_not_put_back_a_rule_that_was_removed() {
    let (_parent, directory) = new_directory();
    let new = interrupt_a_restore_and_remove_its_rule(&directory).await;
    new.run(&format!("restore {}", directory.display())).await.text();
    assert_eq!(read_all(&new.client().await, "large").await.len(), 12);
    assert_eq!(new.admin().latest_max_ages().await.unwrap().rules, []);
}

#[tokio::test]
async fn the_slices_of_a_restore_share_one_epoch_and_one_with_no_shard_succeeds() {
    let (_parent, directory) = new_directory();
    let (old, new) = tokio::join!(new_cluster(1, 2), new_cluster(1, 2));
    old.run(&format!("backup {}", directory.display())).await.text();
    let has_none = |it: &u32| format!("{it}/3").parse::<Slice>().unwrap().of(0..2).count() == 0;
    for slice in (1..=3).filter(|it| !has_none(it)).chain((1..=3).filter(has_none)) {
        let restore = format!("restore {} --slice {slice}/3 --json", directory.display());
        assert_eq!(new.run(&restore).await.json()["epoch"], 32);
    }
}

#[tokio::test]
async fn a_restore_can_be_run_again_after_the_directory_has_been_recovered() {
    let (_parent, directory) = new_directory();
    let mut new = interrupt_a_restore_and_remove_its_rule(&directory).await;
    let leader = new.status().await.nodes.into_iter().find(|it| it.leaders > 0).unwrap();
    let survivor = new.nodes().find(|&node| new.addr(node) == leader.addr).unwrap();
    let disk = RealDisk::new(new.data_dir(survivor)).unwrap();
    eventually("the survivor knows of the restore and the removal", async || {
        let map = stored_map(&disk).unwrap().unwrap();
        map.epoch().0 > 0 && map.max_ages().rules.is_empty()
    })
    .await;
    let [a, b] = [1, 2].map(|step| (survivor + step) % 3);
    let lost = format!("{},{}", new.id(a).await, new.id(b).await);
    new.kill([a, b]);
    new.run(&format!("recover --lost {lost} --accept-data-loss")).await.text();

    let addr = new.address_of([survivor]);
    run(&format!("restore {} --addr {addr} --timeout {PATIENCE:?}", directory.display()))
        .await
        .text();
    new.run("max-age --confirm").await.text();
    assert_eq!(new.admin().latest_max_ages().await.unwrap().rules, []);
    assert_eq!(read_all(&new.client().await, "large").await.len(), 12);
}

#[tokio::test]
async fn a_restore_bypasses_the_log_outlasts_crashes_and_reaches_a_node_that_missed_it() {
    let (old, (_parent, directory)) = (new_cluster(1, SHARDS).await, new_directory());
    let client = old.client().await;
    add_large_room(&client).await;
    client.append("small", "messages", "loaded before the crash").await.unwrap();
    old.run(&format!("backup {}", directory.display())).await.text();

    let mut new = new_cluster(3, SHARDS).await;
    new.await_proved().await;
    let mut restore = begin(&new, &format!("restore {} --rate 1MiB", directory.display()));
    let is_midway = async || new.gauge(0, "flotilla_unflushed_bytes").await > 1.2e6;
    eventually("some chunks are only in memory", is_midway).await;
    new.kill(new.nodes());
    (0..2).for_each(|node| new.restart(node));
    assert!(restore.wait().await.unwrap().success());

    new.kill(0..2);
    new.restart_all();
    new.await_whole().await;
    eventually("the third is refilled", async || {
        new.metric(2, "flotilla_snapshots_installed_total").await >= SHARDS.into()
    })
    .await;
    new.await_whole().await;
    let (restored, records) = (new.client().await, read_all(&client, "large").await);
    assert!(read_all(&restored, "large").await == records);
    assert_eq!(read_all(&restored, "small").await, read_all(&client, "small").await);
    for (node, record) in new.nodes().zip(records.iter().rev()) {
        let has_record = |file| {
            fs::read(file).is_ok_and(|it| it.windows(32).any(|it| *it == record.value[..32]))
        };
        let holds =
            |folder| files_named(&new.data_dir(node).join(folder), "").into_iter().any(has_record);
        assert_eq!(["wal", "state"].map(holds), [false, true]);
        assert_eq!(new.metric(node, "flotilla_bad_blocks_total").await, 0);
    }
}

#[tokio::test]
async fn a_backup_is_restored_into_a_multiple_of_its_shards() {
    let (old, (_parent, directory)) = (new_cluster(1, 3).await, new_directory());
    let rooms: Vec<_> = (0..60).map(|number| format!("room-{number}")).collect();
    let greet = |room: &String| Write {
        id: RequestId::generate(),
        partition: room.clone().into(),
        guards: Vec::new(),
        mutations: [Mutation::Append { log: "messages".into(), record: room.clone().into() }]
            .into(),
    };
    let (client, writes) = (old.client().await, rooms.iter().map(greet).collect::<Vec<_>>());
    let mut effects = Vec::new();
    for write in &writes {
        effects.push(client.write(write.clone()).await.unwrap().effects);
    }
    add_large_room(&client).await;
    old.run(&format!("backup {}", directory.display())).await.text();

    let new = new_cluster(1, 15).await;
    new.run(&format!("restore {}", directory.display())).await.text();
    let restored = new.client().await;
    for (write, effects) in writes.into_iter().zip(effects) {
        assert_eq!(restored.write(write).await.unwrap().effects, effects, "a retry ran again");
    }
    for room in rooms.iter().map(String::as_str).chain(["large"]) {
        assert!(read_all(&restored, room).await == read_all(&client, room).await, "{room}");
    }
}

#[tokio::test]
async fn one_request_id_is_applied_once_in_each_room_even_across_a_restore() {
    let (old, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    let id = RequestId::generate();
    let greet_both_rooms = async |cluster: &Cluster| {
        for (room, position) in [("one", 1), ("other", 2)] {
            let append = format!("append {room} log hello --request-id {id}");
            assert_eq!(cluster.run(&append).await.text(), format!("position {position}\n"));
            let records = cluster.run(&format!("read {room} log")).await.text();
            assert_eq!(records, format!("{position}\thello\n"));
        }
    };
    greet_both_rooms(&old).await;
    greet_both_rooms(&old).await;
    old.run(&format!("backup {}", directory.display())).await.text();
    let new = new_cluster(1, 1).await;
    new.run(&format!("restore {}", directory.display())).await.text();
    greet_both_rooms(&new).await;
}

/// The shard remembers over 4 MiB of outcomes, under ids of one moment.
#[tokio::test]
async fn a_backup_taken_after_a_bulk_load_is_restored() {
    let (_parent, directory) = new_directory();
    let mut old = Cluster::stopped(1, "checkpoint_interval = '3s'");
    old.found(1, 1).await;
    let (client, now) = (old.client().await, WallTime::now());
    let decrement = Mutation::Increment { key: "stock".into(), delta: -1 };
    for serial in 0..100 {
        let id = RequestId::from_parts(now, &[serial; 10]);
        let mutations = vec![decrement.clone(); limits::BATCH_OPERATIONS].into();
        let write = Write { id, partition: "room".into(), guards: Vec::new(), mutations };
        client.write(write).await.unwrap();
    }
    let is_stored = async || old.metric(0, "flotilla_unflushed_bytes").await == 0;
    eventually("a checkpoint has packed the ids", is_stored).await;

    old.run(&format!("backup {}", directory.display())).await.text();
    let new = new_cluster(1, 1).await;
    new.run(&format!("restore {}", directory.display())).await.text();
    assert_eq!(new.run("get room stock").await.text(), "-409600");
}

#[tokio::test]
async fn a_backup_fails_if_one_of_its_files_is_removed_meanwhile() {
    let (cluster, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    add_large_room(&cluster.client().await).await;
    let mut backup = begin(&cluster, &format!("backup {} --rate 500KiB", directory.display()));
    eventually("the copy has begun", async || bytes_in(&directory) > 100 << 10).await;
    fs::remove_file(files_named(&directory, "shard-0").remove(0)).unwrap();

    assert!(!backup.wait().await.unwrap().success());
    run(&format!("restore {} --verify-only", directory.display())).await.fails(1, "incomplete");
}

#[tokio::test]
async fn a_rule_that_is_set_during_a_backup_expires_no_log_that_was_spared_from_it() {
    let (old, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    let client = old.client().await;
    client.append("room/legal", "messages", "kept").await.unwrap();
    add_large_room(&client).await;
    let mut backup = begin(&old, &format!("backup {} --rate 1MiB", directory.display()));
    eventually("the copy has begun", async || bytes_in(&directory) > 100 << 10).await;
    old.run("max-age room/legal messages 10years").await.text();
    old.run("max-age --prefix room/ 1ms").await.text();
    assert!(backup.wait().await.unwrap().success());

    let new = new_cluster(1, 1).await;
    new.run(&format!("restore {}", directory.display())).await.text();
    for cluster in [old, new] {
        cluster.run("max-age --prefix other/ 1day").await.text();
        assert!(cluster.run("read room/legal messages").await.text().contains("kept"));
    }
}

#[tokio::test]
async fn a_rule_that_is_raised_and_lowered_during_a_backup_expires_no_log_that_was_spared() {
    let (old, (_parent, directory)) = (new_cluster(1, 9).await, new_directory());
    let client = old.client().await;
    let room_on = |shard| {
        let mut rooms = (0..).map(|number| format!("room/{number}"));
        rooms.find(|it| TokenMap::equal(9).shard_of(it.as_bytes()).0 == shard).unwrap()
    };
    // The last shard is copied only once one of the others has been.
    for shard in 0..9 {
        client.put(room_on(shard), "large", noise(1 << 20)).await.unwrap();
    }
    let own_age = |age| format!("max-age {} messages {age}", room_on(8));
    old.run(&own_age("10years")).await.text();
    old.run("max-age --prefix room/ 1ms").await.text();
    client.append(room_on(8), "messages", "kept").await.unwrap();

    let mut backup = begin(&old, &format!("backup {} --rate 2MiB", directory.display()));
    let pid = Pid::from_raw(backup.id().unwrap() as i32).unwrap();
    let raise = ["max-age --prefix room/ 10years".into(), own_age("0s")];
    let lower = [own_age("10years"), "max-age --prefix room/ 1ms".into()];
    for (files, lines) in [(1, raise), (9, lower)] {
        let has_begun = async || files_named(&directory, "shard-").len() >= files;
        eventually("so many copies have begun", has_begun).await;
        kill_process(pid, Signal::STOP).unwrap();
        for line in lines {
            old.run(&line).await.text();
        }
        kill_process(pid, Signal::CONT).unwrap();
    }
    assert!(backup.wait().await.unwrap().success());

    let new = new_cluster(1, 9).await;
    new.run(&format!("restore {}", directory.display())).await.text();
    for cluster in [old, new] {
        cluster.run("max-age --prefix other/ 1day").await.text();
        assert!(
            cluster.run(&format!("read {} messages", room_on(8))).await.text().contains("kept")
        );
    }
}

#[tokio::test]
async fn a_leader_that_has_missed_the_rules_of_a_restore_expires_nothing() {
    restore_under_a_leader_that_missed_the_rules(0, false).await;
}

#[tokio::test]
async fn a_leader_that_missed_a_restores_rules_expires_nothing_though_already_in_its_epoch() {
    restore_under_a_leader_that_missed_the_rules(32, false).await;
}

#[tokio::test]
async fn a_leader_that_missed_a_restores_rules_expires_nothing_though_the_routes_are_stale() {
    restore_under_a_leader_that_missed_the_rules(32, true).await;
}

/// Keeps the node from storing a new map, until the folder that it returns is removed.
pub fn obstruct_maps(cluster: &Cluster, node: usize) -> PathBuf {
    let obstacle = cluster.data_dir(node).join("membership.flotilla-draft");
    fs::remove_file(&obstacle).ok();
    fs::create_dir(&obstacle).unwrap();
    obstacle
}

/// As an earlier restore would. `recover` would insist that every node stores the map.
async fn raise_epoch(cluster: &Cluster, epoch: u16) {
    use flotilla_proto::internal::v1::{Change, change::Kind, control_client::ControlClient};
    let mut nodes = cluster.nodes().cycle();
    eventually("the directory's leader has raised it", async || {
        let channel = crate::greedy::endpoint(cluster, nodes.next().unwrap()).connect().await;
        let change = tonic::Request::new(Change { kind: Some(Kind::Epoch(epoch.into())) });
        let change = flotilla_proto::metadata::named(change, cluster.name_of(0));
        ControlClient::new(channel.unwrap()).submit(change).await.is_ok()
    })
    .await;
}

/// The new cluster is in `epoch` beforehand. The first node to answer the restore may have missed that.
async fn restore_under_a_leader_that_missed_the_rules(epoch: u16, are_routes_stale: bool) {
    let (_parent, directory) = new_directory();
    let (old, mut new) = tokio::join!(new_cluster(1, SHARDS), Cluster::start());
    let (client, rooms) = (old.client().await, (0..50).map(|it| format!("room/legal/{it}")));
    old.run("max-age --prefix room/legal/ 10years").await.text();
    for room in rooms.clone() {
        client.append(room, "messages", vec![0; 20 << 10]).await.unwrap();
    }
    old.run(&format!("backup {}", directory.display())).await.text();
    if are_routes_stale {
        new.run(&format!("drain {}", new.id(1).await)).await.text();
        eventually("it knows that it is drained", async || {
            let status = new.status().await;
            status.nodes.iter().all(|node| node.map_version > 1)
        })
        .await;
        obstruct_maps(&new, 1);
    }
    if epoch > 0 {
        raise_epoch(&new, epoch).await;
    }
    new.run("max-age --prefix room/ 1ms").await.text();
    let disk = RealDisk::new(new.data_dir(0)).unwrap();
    let has_rule = async || !stored_map(&disk).unwrap().unwrap().max_ages().rules.is_empty();
    eventually("the node has the short rule", has_rule).await;

    // It is away while the rules spread, and cannot store a new map when it returns.
    new.kill([0]);
    let obstacle = obstruct_maps(&new, 0);
    let mut restore = begin(&new, &format!("restore {} --rate 300KiB", directory.display()));
    let pid = Pid::from_raw(restore.id().unwrap() as i32).unwrap();
    let disk = RealDisk::new(new.data_dir(if are_routes_stale { 2 } else { 1 })).unwrap();
    let is_claimed = async || {
        let map = stored_map(&disk).unwrap().unwrap();
        map.epoch().0 > 0 && map.max_ages().rules.len() == 2
    };
    eventually("the shards are being claimed", is_claimed).await;
    sleep(Duration::from_millis(500)).await;
    kill_process(pid, Signal::STOP).unwrap();
    new.restart(0);
    eventually("it leads", async || new.status().await.nodes[0].leaders > 0).await;
    kill_process(pid, Signal::CONT).unwrap();
    if timeout(Duration::from_secs(4), restore.wait()).await.is_ok() {
        // Longer than the error that a record's date may have.
        sleep(Duration::from_secs(4)).await;
    }

    fs::remove_dir(obstacle).unwrap();
    assert!(restore.wait().await.unwrap().success());
    new.run("max-age --prefix other/ 1day").await.text();
    let client = new.client().await;
    for room in rooms {
        assert_eq!(read_all(&client, &room).await.len(), 1, "{room}");
    }
}

#[tokio::test]
async fn a_user_who_replaces_many_rules_does_not_fail_a_backup() {
    let (cluster, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    add_large_room(&cluster.client().await).await;
    let set_long_rules = async |letters: &str, age: &str| {
        for letter in letters.chars() {
            let prefix = format!("room/{}", letter.to_string().repeat(1000));
            cluster.run(&format!("max-age --prefix {prefix} {age}")).await.text();
        }
    };
    cluster.run("max-age --prefix room/ 1day").await.text();
    set_long_rules("abc", "2days").await;
    let mut backup = begin(&cluster, &format!("backup {} --rate 1MiB", directory.display()));
    let pid = Pid::from_raw(backup.id().unwrap() as i32).unwrap();
    eventually("the copy has begun", async || bytes_in(&directory) > 100 << 10).await;
    kill_process(pid, Signal::STOP).unwrap();
    set_long_rules("ab", "0s").await;
    set_long_rules("de", "2days").await;
    kill_process(pid, Signal::CONT).unwrap();
    assert!(backup.wait().await.unwrap().success());
    new_cluster(1, 1).await.run(&format!("restore {}", directory.display())).await.text();
}

#[tokio::test]
async fn two_backups_do_not_share_a_directory() {
    let (cluster, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    fs::create_dir(&directory).unwrap();
    let other_backup = fs::File::open(&directory).unwrap();
    other_backup.lock().unwrap();
    cluster.run(&format!("backup {}", directory.display())).await.fails(1, "another backup");
}

#[tokio::test]
async fn a_restore_that_is_refused_writes_nothing() {
    let (old, (_parent, directory)) = (new_cluster(1, SHARDS).await, new_directory());
    old.run("put room key old").await.text();
    old.run(&format!("backup {}", directory.display())).await.text();
    old.run(&format!("backup {}", directory.display())).await.fails(1, "is not empty");
    let (new, restore) = (new_cluster(1, SHARDS).await, format!("restore {}", directory.display()));

    let shard = files_named(&directory, "shard-7").remove(0);
    let shard = shard.file_name().unwrap().to_str().unwrap();
    for (name, if_missing) in [("manifest", "incomplete"), (shard, &format!("{shard} is missing"))]
    {
        let path = directory.join(name);
        let whole = fs::read(&path).unwrap();
        let flipped = (0..whole.len()).step_by(5).map(|at| {
            let mut bytes = whole.clone();
            bytes[at] ^= 1;
            bytes
        });
        for damaged in flipped.chain([whole[..whole.len() - 1].into(), whole.repeat(2), vec![]]) {
            fs::write(&path, damaged).unwrap();
            new.run(&restore).await.fails(1, "the backup is damaged");
        }
        fs::remove_file(&path).unwrap();
        new.run(&restore).await.fails(1, if_missing);
        fs::write(&path, whole).unwrap();
    }
    run(&format!("{restore} --verify-only")).await.text();
    new_cluster(1, SHARDS + 1).await.run(&restore).await.fails(1, "Found one with 8");

    new.run("put elsewhere key new").await.text();
    new.run(&restore).await.fails(1, "already holds data");
    let client = new.client().await;
    assert_eq!(client.get("room", "key").await, Ok(None));
    for room in 0..64 {
        client.put(format!("room-{room}"), "key", "no shard was claimed").await.unwrap();
    }
}

/// A mount in a namespace of the command's own, since root may write whatever the files' modes say.
#[tokio::test]
async fn a_backup_is_verified_and_restored_from_a_read_only_mount() {
    let (old, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    old.run("put room key old").await.text();
    old.run(&format!("backup {}", directory.display())).await.text();
    let new = new_cluster(1, 1).await;
    let script = format!(
        "mount --bind -o ro $1 $1 && ! touch $1/manifest && $0 restore $1 --verify-only && \
         $0 restore $1 --addr {} --timeout {PATIENCE:?}",
        new.addr(0)
    );
    let mut command = tokio::process::Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", &script, BINARY]).arg(&directory);
    finish(command).await.text();
    assert_eq!(new.run("get room key").await.text(), "old");
}

#[tokio::test]
async fn only_an_admin_may_back_up_or_restore() {
    let (mut cluster, (_parent, directory)) = (Cluster::stopped(3, ""), new_directory());
    cluster.secure().await;
    cluster.cert("client writer --role write").await;
    cluster.restart_all();
    cluster.run(&format!("init --shards {SHARDS}")).await.text();
    let as_writer = async |command: &str| {
        let (certs, addr) = (cluster.certs().display().to_string(), cluster.addr(0));
        let files =
            format!("--tls-cert {certs}/client.writer.crt --tls-key {certs}/client.writer.key");
        run(&format!(
            "{command} {} --addr {addr} --tls-ca {certs}/ca.crt {files}",
            directory.display()
        ))
        .await
    };
    as_writer("backup").await.fails(1, "permission denied");
    cluster.run(&format!("backup {}", directory.display())).await.text();
    as_writer("restore").await.fails(1, "permission denied");
    cluster.run(&format!("restore {}", directory.display())).await.text();
}

/// Waiting for the node once for each of its shards would outlast anyone's patience.
#[tokio::test]
async fn a_backup_learns_to_avoid_a_paused_node() {
    let (mut cluster, (_parent, directory)) = (new_cluster(3, 2400).await, new_directory());
    cluster.signal(0, Signal::STOP);
    cluster.run(&format!("backup {}", directory.display())).await.text();
}

/// Of five nodes: two of the directory's, its third, and the other two.
pub fn roles(cluster: &Cluster) -> [usize; 5] {
    let map = stored_map(&RealDisk::new(cluster.data_dir(0)).unwrap()).unwrap().unwrap();
    let mut nodes = [0, 1, 2, 3, 4];
    nodes.sort_by_key(|&it| !map.replicas(ShardId::DIRECTORY).contains(&NodeId(it as u32 + 1)));
    nodes
}

/// Keeps the map of each node that is not the directory's.
async fn save_maps(cluster: &Cluster, [.., c, d]: [usize; 5]) {
    cluster.shell(&format!("for n in {c} {d}; do cp node-$n/membership map-$n; done")).await;
}

/// The survivor is down, and the others that are left go back to their saved maps. So only shards know of a restore.
async fn recover_the_directory(cluster: &mut Cluster, [a, b, survivor, c, d]: [usize; 5]) {
    cluster.kill([a, b, c, d]);
    cluster.shell(&format!("for n in {c} {d}; do cp map-$n node-$n/membership; done")).await;
    [survivor, c, d].into_iter().for_each(|node| cluster.restart(node));
    recover_without(cluster, &[a, b]).await;
}

#[tokio::test]
async fn a_first_rule_is_taken_though_the_directory_has_gone_back_to_before_the_restore() {
    let (_parent, directory) = new_directory();
    let (old, mut new) = tokio::join!(new_cluster(1, SHARDS), new_cluster(5, 40));
    old.run(&format!("backup {}", directory.display())).await.text();
    let roles @ [_, _, survivor, ..] = roles(&new);
    save_maps(&new, roles).await;
    new.kill([survivor]);
    new.run(&format!("restore {}", directory.display())).await.text();
    recover_the_directory(&mut new, roles).await;
    new.run("max-age --confirm").await.text();
    new.run("max-age --prefix room/ 1day").await.text();
}

/// A backup of format 4 recorded the map's epoch, which a recovery could leave behind the shards'.
#[tokio::test]
async fn a_restore_begins_above_the_shards_of_a_backup_whose_map_was_behind_them() {
    let (_parent, directory) = new_directory();
    let (old, new) = tokio::join!(new_cluster(1, 1), new_cluster(1, 1));
    old.run("recover --epoch 100 --accept-data-loss").await.text();
    old.run(&format!("backup {}", directory.display())).await.text();
    let disk = RealDisk::new(&directory).unwrap();
    let mut manifest = read_checked(&disk, "manifest").unwrap().unwrap();
    assert_eq!(std::mem::replace(&mut manifest[23], 2), 100, "the epoch is elsewhere");
    write_atomic(&disk, "manifest", &manifest).unwrap();

    let report = new.run(&format!("restore {} --json", directory.display())).await.json();
    assert_eq!(report["epoch"], 132);
    new.run("max-age --prefix room/ 1day").await.text();
}

/// One shard ends its restore only afterwards, so it never has the list that spares its room.
#[tokio::test]
async fn a_rule_from_before_a_forgotten_restore_is_proposed_and_expires_nothing_that_the_backup_spared()
 {
    let mut new = new_cluster(5, 40).await;
    let roles @ [_, _, survivor, c, d] = roles(&new);
    new.run("max-age --prefix room/ 1ms").await.text();
    let disk = RealDisk::new(new.data_dir(survivor)).unwrap();
    let map = || stored_map(&disk).unwrap().unwrap();
    eventually("the survivor has the rule", async || !map().max_ages().rules.is_empty()).await;
    let founded = map();
    let shard_of = |room: &String| founded.tokens().shard_of(room.as_bytes());
    let holds =
        |room: &_, node| founded.replicas(shard_of(room)).contains(&NodeId(node as u32 + 1));
    let mut rooms = (0..1000).map(|it| format!("room/legal/{it}"));
    let room = rooms.find(|it| holds(it, c) && holds(it, d)).unwrap();
    let import = async |cluster: &Cluster, step: Step| {
        let (shard, step) = (shard_of(&room).0, Some(step));
        let request = ImportRequest { shard, backup: 1, step, epoch: 32 };
        eventually("the step is taken", async || {
            let location = cluster.admin().locate(room.clone().into()).await.unwrap();
            let Some(leader) = location.leader else { return false };
            let leader = cluster.addr(leader as usize - 1);
            let mut leader = BackupClient::connect(format!("http://{leader}")).await.unwrap();
            leader.import(request.clone()).await.is_ok()
        })
        .await
    };

    save_maps(&new, roles).await;
    new.kill([survivor]);
    import(&new, Step::Claim(true)).await;
    recover_the_directory(&mut new, roles).await;
    import(&new, Step::Finish(0)).await;
    new.run(&format!("append {room} messages kept")).await.text();
    sleep(Duration::from_secs(4)).await;
    assert_eq!(map().proposed_max_ages(), Some(&founded.max_ages().rules[..]));
    // Nor does a later list bring the short rule to that shard.
    new.run("max-age --prefix other/ 1day").await.fails(1, "max-age --confirm");
    new.run(&format!("put {room} key value")).await.text();
    assert!(new.run(&format!("read {room} messages")).await.text().contains("kept"));
}

#[tokio::test]
async fn a_slice_claims_no_shard_if_another_slices_file_is_missing() {
    let (_parent, directory) = new_directory();
    let (old, new) = tokio::join!(new_cluster(1, 2), new_cluster(1, 2));
    old.run(&format!("backup {}", directory.display())).await.text();
    fs::remove_file(files_named(&directory, "shard-1").remove(0)).unwrap();
    for slice in ["1/2", "2/2"] {
        let restore = format!("restore {} --slice {slice}", directory.display());
        new.run(&restore).await.fails(1, "is missing");
    }
    new.run("put room key value").await.text();
}
