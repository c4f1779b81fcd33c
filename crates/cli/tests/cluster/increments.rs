//! Backups that are incremental, resumed, sliced, or kept in S3.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use flotilla_client::Client;
use flotilla_types::{Item, LogRange, Mutation, Record, RequestId, TokenMap, WallTime, Write};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::backup::{add_large_room, begin, files_named, new_cluster, new_directory, noise};
use crate::harness::{Cluster, PATIENCE, S3, eventually, finish, flotilla, read_all, run, seeds};
use crate::recover::recover_without;

const ROOMS: usize = 6;
const NAMES: [&str; 2] = ["a", "b"];

/// What the rooms should hold: each log's records by position, and each key's value.
#[derive(Debug, Default, PartialEq)]
struct Model {
    records: BTreeMap<(usize, &'static str, u64), Bytes>,
    keys: BTreeMap<(usize, &'static str), Bytes>,
}

impl Model {
    async fn write_at_random(&mut self, client: &Client, rng: &mut SmallRng) {
        let (room, name) = (rng.random_range(0..ROOMS), NAMES[rng.random_range(0..2)]);
        let in_log = Vec::from_iter(self.records.range((room, name, 0)..(room, name, u64::MAX)));
        let position = in_log.get(rng.random_range(0..=in_log.len())).map(|(at, _)| at.2);
        let (log, key) = (Bytes::from(name), Bytes::from(name));
        let value = Bytes::from(format!("text {}", rng.random::<u64>()));
        let mutation = match (rng.random_range(0..100), position) {
            (0..8, Some(position)) => {
                self.records.remove(&(room, name, position));
                Mutation::Erase { log, position }
            }
            (8..24, Some(position)) => {
                self.records.insert((room, name, position), value.clone());
                Mutation::Replace { log, position, record: value }
            }
            (24..27, Some(before)) => {
                self.records.retain(|at, _| (at.0, at.1) != (room, name) || at.2 >= before);
                Mutation::Trim { log, before }
            }
            (27, _) => {
                self.records.retain(|at, _| (at.0, at.1) != (room, name));
                Mutation::DropLog { log }
            }
            (28, _) => {
                self.records.retain(|at, _| at.0 != room);
                self.keys.retain(|at, _| at.0 != room);
                Mutation::DropPartition
            }
            (29..36, _) => {
                self.keys.remove(&(room, name));
                if rng.random() {
                    Mutation::Delete { key }
                } else {
                    Mutation::DropKeys { prefix: key }
                }
            }
            (36..50, _) => {
                self.keys.insert((room, name), value.clone());
                Mutation::Put { key, value }
            }
            _ => {
                let position = client.append(format!("room/{room}"), log, value.clone()).await;
                self.records.insert((room, name, position.unwrap()), value);
                return;
            }
        };
        let (id, partition) = (RequestId::generate(), format!("room/{room}").into());
        client
            .write(Write { id, partition, guards: Vec::new(), mutations: [mutation].into() })
            .await
            .unwrap();
    }

    /// Lets one log's records and one key expire, and then lifts the log's age.
    async fn expire(&mut self, client: &Client, room: usize) {
        let (name, moment) = (format!("room/{room}"), Duration::from_millis(1));
        client.put_with_ttl(name.clone(), "a", "brief", moment).await.unwrap();
        client.set_max_age(name.clone(), "a", Some(moment)).await.unwrap();
        eventually("they have expired", async || {
            client.delete(name.clone(), "moves the shard's time").await.unwrap();
            let page = client.read(name.clone(), "a", LogRange::LATEST, 1).await.unwrap();
            page.records.is_empty() && client.get(name.clone(), "a").await == Ok(None)
        })
        .await;
        client.set_max_age(name, "a", None).await.unwrap();
        self.records.retain(|at, _| (at.0, at.1) != (room, "a"));
        self.keys.remove(&(room, "a"));
    }
}

/// Versions, times, markers and where each log begins.
type Details = Vec<(Vec<Record>, Option<u64>, Option<Item>)>;

async fn contents(cluster: &Cluster) -> (Model, Details) {
    let (client, mut model, mut details) = (cluster.client().await, Model::default(), Vec::new());
    for (room, name) in (0..ROOMS).flat_map(|room| NAMES.map(|name| (room, name))) {
        let read =
            |edits| client.read_log(format!("room/{room}"), name, LogRange::From(0), 0, edits);
        let records = read(false).await.unwrap().records.into_iter();
        model.records.extend(records.map(|it| ((room, name, it.position), it.value)));
        let (page, item) =
            (read(true).await.unwrap(), client.get(format!("room/{room}"), name).await.unwrap());
        model.keys.extend(item.clone().map(|it| ((room, name), it.value)));
        details.push((page.records, page.trimmed_before, item));
    }
    (model, details)
}

async fn restored(backup: &str, shards: u32) -> Cluster {
    let cluster = new_cluster(1, shards).await;
    cluster.run(&format!("restore {backup}")).await.text();
    cluster
}

#[tokio::test]
async fn a_base_and_ten_increments_restore_as_a_whole_backup_does_through_a_failover_a_recovery_and_a_restore()
 {
    for seed in seeds(1) {
        let (parent, directory) = new_directory();
        let mut chain = directory.display().to_string();
        let (mut rng, mut model) = (SmallRng::seed_from_u64(seed), Model::default());
        let (mut cluster, mut at_the_fifth) = (new_cluster(3, 2).await, None);
        for increment in 0..=14 {
            match increment {
                4 => cluster.kill([cluster.leader_of("room/0").await]),
                7 => {
                    let dead = cluster.nodes().find(|&node| !cluster.is_running(node)).unwrap();
                    cluster.restart(dead);
                    cluster.await_whole().await;
                }
                // This node misses what the tenth increment holds, and is then the only one left.
                10 => cluster.kill([0]),
                11 => {
                    cluster.kill([1, 2]);
                    cluster.restart(0);
                    recover_without(&cluster, &[1, 2]).await;
                    let (left, _) = contents(&cluster).await;
                    assert!(
                        std::mem::replace(&mut model, left) != model,
                        "the recovery lost nothing"
                    );
                }
                13 => {
                    cluster = restored(&chain, 4).await;
                    chain += "-restored";
                }
                _ => {}
            }
            let client = cluster.client().await;
            model.expire(&client, rng.random_range(0..ROOMS)).await;
            for _ in 0..60 {
                model.write_at_random(&client, &mut rng).await;
            }
            let report = cluster.run(&format!("backup {chain} --incremental --json")).await.json();
            assert_eq!(report["increment"], increment % 13);
            let live = contents(&cluster).await;
            assert_eq!(live.0, model);
            if [10, 12, 14].contains(&increment) {
                let whole = format!("{}/whole-{increment}", parent.path().display());
                cluster.run(&format!("backup {whole}")).await.text();
                let (from_chain, from_whole) =
                    tokio::join!(restored(&chain, 4), restored(&whole, 4));
                assert_eq!(contents(&from_chain).await, live, "increment {increment}");
                assert_eq!(contents(&from_whole).await, live);
            } else if increment == 5 {
                at_the_fifth = Some(live);
            }
        }
        let earlier = restored(&format!("{} --increment 5", directory.display()), 2).await;
        assert_eq!(Some(contents(&earlier).await), at_the_fifth);
    }
}

#[tokio::test]
async fn a_chain_with_any_part_damaged_missing_or_foreign_is_refused_before_anything_is_written() {
    let ((parent, directory), old, new) =
        (new_directory(), new_cluster(1, 2).await, new_cluster(1, 2).await);
    let other = parent.path().join("other");
    for record in ["first", "second", "third"] {
        old.run(&format!("append room log {record}")).await.text();
        for place in [&directory, &other] {
            old.run(&format!("backup {} --incremental", place.display())).await.text();
        }
    }
    let restore = format!("restore {}", directory.display());
    let is_refused = async |why| {
        new.run(&restore).await.fails(1, why);
        new.run(&format!("{restore} --partition room")).await.fails(1, why);
    };
    let shard = format!("shard-{}", TokenMap::equal(2).shard_of(b"room"));
    for (folder, name) in ["", "increment-1", "increment-2"]
        .into_iter()
        .flat_map(|it| [(it, "manifest"), (it, &shard)])
    {
        let [path, foreign] =
            [&directory, &other].map(|it| files_named(&it.join(folder), name).remove(0));
        let whole = fs::read(&path).unwrap();
        let mut flipped = whole.clone();
        flipped[whole.len() / 2] ^= 1;
        let foreign = (name == "manifest").then(|| fs::read(foreign).unwrap());
        for damaged in [flipped, whole[..whole.len() - 1].into()].into_iter().chain(foreign) {
            fs::write(&path, damaged).unwrap();
            is_refused("the backup is damaged").await;
        }
        fs::remove_file(&path).unwrap();
        is_refused(if path.ends_with("increment-2/manifest") {
            "add --increment 1"
        } else {
            "is missing"
        })
        .await;
        fs::write(&path, whole).unwrap();
    }
    let swap = |from: &Path, to: &Path| {
        fs::rename(from.join("increment-1"), to.join("increment-1")).unwrap()
    };
    swap(&directory, parent.path());
    is_refused("increment-1/manifest is missing").await;
    swap(&other, &directory);
    is_refused("does not follow on").await;
    swap(&directory, &other);
    swap(parent.path(), &directory);
    new.run(&format!("{restore}/increment-2")).await.fails(1, "only an increment");
    new.run(&format!("{restore} --increment 3")).await.fails(1, "last increment is 2");
    new.run(&format!("backup {} --incremental", directory.display()))
        .await
        .fails(1, "another cluster");

    // An increment does not rest on a file that has gone. Nothing above had claimed the new cluster.
    fs::remove_file(files_named(&directory, &shard).remove(0)).unwrap();
    old.run(&format!("backup {} --incremental", directory.display())).await.text();
    new.run(&restore).await.text();
    assert_eq!(new.run("read room log").await.text(), old.run("read room log").await.text());
}

#[tokio::test]
async fn a_backup_that_is_killed_keeps_the_shards_that_it_copied_and_then_catches_up_with_them() {
    let (old, (_parent, directory)) = (new_cluster(1, 2).await, new_directory());
    let shard_of = |room: &str| TokenMap::equal(2).shard_of(room.as_bytes());
    let small =
        (0..).map(|it| format!("room/{it}")).find(|it| shard_of(it) != shard_of("large")).unwrap();
    let client = old.client().await;
    add_large_room(&client).await;
    let position = client.append(small.clone(), "messages", "regretted").await.unwrap();
    let backup = format!("backup {}", directory.display());
    let mut first = begin(&old, &format!("{backup} --rate 150KiB"));
    eventually("one shard is copied", async || {
        files_named(&directory, "receipt").iter().any(|it| !it.to_string_lossy().contains('#'))
    })
    .await;
    first.kill().await.unwrap();
    run(&format!("restore {} --verify-only", directory.display())).await.fails(1, "incomplete");
    new_cluster(1, 2).await.run(&backup).await.fails(1, "another cluster");
    assert_eq!(old.metric(0, "flotilla_last_backup_timestamp_seconds").await, 0);

    let copy = || files_named(&directory, &format!("shard-{}", shard_of(&small)));
    let (copied, before) = (copy(), WallTime::now().0 / 1000);
    old.run(&format!("erase {small} messages {position}")).await.text();
    old.run(&backup).await.text();
    assert_eq!(copy(), copied);
    assert_eq!(files_named(&directory, "").len(), 4, "a manifest, two shards and an increment");
    let completed = old.metric(0, "flotilla_last_backup_timestamp_seconds").await;
    assert!((before..=WallTime::now().0 / 1000).contains(&completed));
    let new = restored(&directory.display().to_string(), 2).await;
    assert_eq!(read_all(&new.client().await, &small).await, []);
    assert!(read_all(&new.client().await, "large").await == read_all(&client, "large").await);
}

#[tokio::test]
async fn slices_make_one_compressed_backup_and_its_increments_in_a_directory_and_in_s3() {
    let ((_parent, directory), s3) = (new_directory(), S3::start().await);
    let run =
        async |cluster: &Cluster, line: String| {
            finish(s3.flotilla(&format!(
                "{line} --json --timeout {PATIENCE:?} --addr {}",
                cluster.addr(0)
            )))
            .await
        };
    for place in [directory.display().to_string(), format!("{}/chat/", S3::BUCKET)] {
        let (old, new) = tokio::join!(new_cluster(1, 30), new_cluster(1, 30));
        let client = old.client().await;
        // More than one part of an upload, even when compressed.
        for _ in 0..18 {
            client.append("large", "messages", noise(1 << 20)).await.unwrap();
            client.append("large", "messages", vec![7; 1 << 20]).await.unwrap();
        }
        let slice = |number| run(&old, format!("backup {place} --incremental --slice {number}/3"));
        for number in [1, 2, 1] {
            assert_eq!(slice(number).await.json()["complete"], false);
        }
        run(&new, format!("restore {place}")).await.fails(1, "incomplete");
        let base = slice(3).await.json();
        assert!(base["complete"] == true && base["bytes"].as_u64() < Some(19 << 20), "{base}");

        let rooms = || (0..100).map(|it| format!("room/{it}"));
        for room in rooms() {
            client.append(room, "messages", noise(1000)).await.unwrap();
        }
        let reports = futures::future::join_all([1, 2, 3].map(slice)).await;
        let reports = Vec::from_iter(reports.into_iter().map(|it| it.json()));
        let last = reports.iter().find(|it| it["complete"] == true).unwrap();
        assert!(last["increment"] == 1 && last["bytes"].as_u64() < Some(120_000), "{last}");

        run(&new, format!("restore {place}")).await.json();
        let restored = new.client().await;
        for room in rooms().chain(["large".into()]) {
            assert!(read_all(&restored, &room).await == read_all(&client, &room).await, "{room}");
        }
        assert_eq!(
            run(&old, format!("restore {place} --partition room/1 --as copy")).await.json()["records"],
            1
        );
    }
    let mut stranger = s3.flotilla(&format!("restore {}/chat --verify-only", S3::BUCKET));
    stranger.envs([("AWS_SECRET_ACCESS_KEY", "wrong"), ("AWS_REGION", "us-east-1\r")]);
    finish(stranger).await.fails(1, "SignatureDoesNotMatch");
    finish(s3.flotilla("restore s3://misspelt/chat --verify-only")).await.fails(1, "NoSuchBucket");
}

#[tokio::test]
async fn four_slices_restore_what_one_does_and_no_shard_serves_before_its_own_slice_has_run() {
    let (_parent, directory) = new_directory();
    let (old, whole, sliced) =
        tokio::join!(new_cluster(1, 6), new_cluster(1, 12), new_cluster(3, 12));
    let (client, place) = (old.client().await, directory.display());
    let (mut model, mut rng) =
        (Model::default(), SmallRng::seed_from_u64(seeds(1).next().unwrap()));
    old.run("max-age --prefix room/ 30days").await.text();
    for _ in 0..3 {
        for _ in 0..150 {
            model.write_at_random(&client, &mut rng).await;
        }
        old.run(&format!("backup {place} --incremental")).await.text();
    }
    whole.run(&format!("restore {place}")).await.text();

    let slice =
        async |number| sliced.run(&format!("restore {place} --slice {number}/4 --json")).await;
    for _ in 0..2 {
        assert_eq!(slice(1).await.json()["complete"], false);
    }
    // The backup's shards 1 and 5 have each become two.
    eventually("the others wait", async || sliced.status().await.restoring == 8).await;
    let reports = futures::future::join_all([2, 3, 4].map(slice)).await;
    let reports = Vec::from_iter(reports.into_iter().map(|it| it.json()));
    assert!(reports.iter().any(|it| it["complete"] == true && it["address"].is_string()));

    let restored = contents(&sliced).await;
    assert_eq!(restored.0, model);
    assert_eq!(restored, contents(&whole).await);
    assert!(sliced.run("max-age --prefix room/").await.text().starts_with("30days"));
    slice(2).await.fails(1, "already");
}

#[tokio::test]
async fn without_keys_for_s3_nobody_is_asked_for_any() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let ours = format!("http://{}", listener.local_addr().unwrap());
    let mut restore = flotilla("restore s3://backups/chat --verify-only");
    restore.env_clear().envs([("AWS_ENDPOINT_URL", &ours), ("AWS_METADATA_ENDPOINT", &ours)]);
    finish(restore).await.fails(1, "set AWS_ACCESS_KEY_ID");
    assert!(listener.accept().is_err());
    run("restore gs://backups/chat --verify-only").await.fails(1, "gs:// is not supported");
}

/// Records may have expired in the time that is undone, and the last copy would then lack them.
#[tokio::test]
async fn a_shard_is_copied_whole_once_a_return_to_a_copy_of_its_disk_has_set_its_time_back() {
    let (mut cluster, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    add_large_room(&cluster.client().await).await;
    cluster.run("max-age large messages 1day").await.text();
    let copied_bytes = async |cluster: &Cluster| {
        let backup = format!("backup {} --incremental --json", directory.display());
        cluster.run(&backup).await.json()["bytes"].as_u64().unwrap()
    };
    cluster.signal(0, rustix::process::Signal::STOP);
    cluster.shell("cp -a node-0 copy").await;
    cluster.signal(0, rustix::process::Signal::CONT);
    // A write that fails counts time, and takes no number.
    tokio::time::sleep(std::time::Duration::from_millis(1100)).await;
    let erased = cluster.client().await.erase("large", "absent", 1).await;
    assert_eq!(erased.err(), Some(flotilla_types::Error::NoSuchRecord));
    let whole = copied_bytes(&cluster).await;

    for goes_back in [true, false] {
        cluster.cut_power([0]);
        if goes_back {
            cluster.shell("rm -r node-0 && mv copy node-0").await;
        }
        cluster.restart(0);
        let is_vouched = async || cluster.run("vouch 1 --yes").await.status == Some(0);
        eventually("it is vouched for", is_vouched).await;
        cluster.run("max-age large messages 2days").await.text();
        assert_eq!(copied_bytes(&cluster).await > whole / 2, goes_back);
    }
}
