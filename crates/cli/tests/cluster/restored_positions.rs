//! A restored room's records keep their positions, which are its messages' ids.

use std::collections::BTreeMap;
use std::path::Path;

use bytes::Bytes;
use flotilla_client::feed::Mirror;
use flotilla_client::{Client, Cursor, Event, FeedOptions, Followed, Start, Subscription};
use flotilla_types::{Error, LogPage, LogRange, Record, Token};
use serde_json::Value;

use crate::backup::{add_large_room, begin, new_cluster, new_directory};
use crate::changes::Feed;
use crate::harness::{Cluster, eventually, read_all};
use crate::upgrades::after_format_5;

async fn whole_log(client: &Client, room: &'static str) -> LogPage {
    client.read_log(room, "messages", LogRange::From(0), 0, true).await.unwrap()
}

/// Of every kind, and each with a reaction. Returns their positions.
async fn post_and_edit(client: &Client) -> Vec<u64> {
    let mut ids = Vec::new();
    for number in 0..8 {
        let id = client.append("room", "messages", format!("message {number}")).await.unwrap();
        client.put("room", format!("reaction/{id}"), format!("to {number}")).await.unwrap();
        ids.push(id);
    }
    client.trim("room", "messages", ids[1]).await.unwrap();
    client.erase("room", "messages", ids[2]).await.unwrap();
    client.replace("room", "messages", ids[3], "mended").await.unwrap();
    ids
}

fn messages_in(mirror: &Mirror, room: &'static str) -> Vec<(u64, Bytes)> {
    let records = mirror.partitions.get(&(Token::of(room.as_bytes()), room.into()));
    records.iter().flat_map(|it| &it.records).map(|(at, it)| (at.1, it.1.clone())).collect()
}

async fn messages(client: &Client, room: &str) -> Vec<(u64, Bytes)> {
    read_all(client, room).await.into_iter().map(|it| (it.position, it.value)).collect()
}

#[tokio::test]
async fn a_dropped_room_comes_back_as_it_was_and_its_messages_are_edited_by_their_old_ids() {
    let (mut cluster, (_parent, directory)) = (new_cluster(3, 1).await, new_directory());
    let (client, place) = (cluster.client().await, directory.display());
    let ids = post_and_edit(&client).await;
    let original = whole_log(&client, "room").await;
    cluster.run(&format!("backup {place} --incremental")).await.text();
    client.append("room", "messages", "too late").await.unwrap();
    cluster.run("drop room").await.text();
    cluster.run(&format!("backup {place} --incremental")).await.text();

    cluster.run(&format!("restore {place} --increment 0 --partition room")).await.text();
    assert_eq!(whole_log(&client, "room").await, original);
    assert_eq!(client.scan_prefix("room", "reaction/").await.unwrap().len(), ids.len());
    let before = client.read("room", "messages", LogRange::Before(ids[6]), 2).await.unwrap();
    assert!(before.records.iter().map(|it| it.position).eq([ids[4], ids[5]]));

    cluster.run(&format!("backup {place} --incremental")).await.text();
    cluster.kill([cluster.leader_of("other").await]);
    let end = original.end.unwrap();
    let new =
        cluster.run(&format!("append room messages new --if-ends-at {end} --json")).await.json();
    assert_eq!(client.erase("room", "messages", ids[2]).await.err(), Some(Error::NoSuchRecord));
    client.trim("room", "messages", ids[4]).await.unwrap();
    client.erase("room", "messages", ids[5]).await.unwrap();
    client.replace("room", "messages", ids[6], "edited").await.unwrap();
    let expected = [(ids[4], "message 4"), (ids[6], "edited"), (ids[7], "message 7")];
    let expected = expected.into_iter().chain([(new["position"].as_u64().unwrap(), "new")]);
    assert_eq!(
        messages(&client, "room").await,
        Vec::from_iter(expected.map(|it| (it.0, it.1.into())))
    );

    // The increments have the restored records, though those lie below every earlier copy's counter.
    cluster.run(&format!("backup {place} --incremental")).await.text();
    cluster.run(&format!("restore {place} --increment 2 --partition room --as copy")).await.text();
    assert_eq!(whole_log(&client, "copy").await, original);
    let other = new_cluster(1, 2).await;
    other.run(&format!("restore {place}")).await.text();
    assert_eq!(whole_log(&other.client().await, "room").await, whole_log(&client, "room").await);
}

#[tokio::test]
async fn feeds_get_a_restored_room_whenever_they_last_looked() {
    let (cluster, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    let (client, place) = (cluster.client().await, directory.display());
    let ids = post_and_edit(&client).await;
    let original = messages(&client, "room").await;
    cluster.run(&format!("backup {place}")).await.text();
    let (mut live, mut of_live, mut stopped) =
        (client.changes(FeedOptions::default()), Mirror::default(), Vec::new());
    for line in [
        "append room messages late",
        &format!("erase room messages {}", ids[7]),
        "drop room --log messages",
        "drop room --prefix reaction/",
    ] {
        cluster.run(line).await.text();
        let (mut feed, mut mirror) = (client.changes(FeedOptions::default()), Mirror::default());
        feed.apply_until(&mut mirror, |_| true).await;
        stopped.push((Some(feed.cursor().clone()), mirror));
        live.apply_until(&mut of_live, |_| true).await;
    }

    for name in ["room", "copy"] {
        cluster.run(&format!("restore {place} --partition room --as {name}")).await.text();
    }
    // The two now share their positions.
    client.erase("copy", "messages", ids[4]).await.unwrap();
    let copy = messages(&client, "copy").await;
    let is_exact =
        |it: &Mirror| messages_in(it, "room") == original && messages_in(it, "copy") == copy;
    live.apply_until(&mut of_live, is_exact).await;
    for (cursor, mut mirror) in stopped {
        let mut feed = client.changes(FeedOptions { cursor, ..FeedOptions::default() });
        feed.apply_until(&mut mirror, |_| true).await;
        assert!(is_exact(&mirror), "{mirror:?}");
    }
}

async fn next_record(follower: &mut flotilla_client::Follower) -> Record {
    loop {
        if let Followed::Record(record) = follower.next().await.unwrap() {
            return record;
        }
    }
}

#[tokio::test]
async fn followers_get_each_restored_record_that_they_lack_and_none_twice() {
    let (cluster, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    let (client, place) = (cluster.client().await, directory.display());
    let mut had_all = client.follow("room", "messages", 0);
    for text in ["one", "two", "three"] {
        client.append("room", "messages", text).await.unwrap();
        next_record(&mut had_all).await;
    }
    cluster.run(&format!("backup {place}")).await.text();
    cluster.run("drop room").await.text();
    // Both are told of the drop, and that they have caught up. One then keeps only its cursor.
    let mut wanted = Subscription::log("room", "messages", 0);
    let mut had_none = client.subscribe(wanted.clone());
    for _ in 0..2 {
        wanted.start.pass(&had_none.next().await.unwrap(), Cursor::default());
    }
    assert!(matches!(wanted.start, Start::After(cursor) if cursor.through > 3));

    cluster.run(&format!("restore {place} --partition room")).await.text();
    client.append("room", "messages", "four").await.unwrap();
    assert_eq!(next_record(&mut had_all).await.value, "four");
    for mut follower in [had_none, client.subscribe(wanted)] {
        for record in read_all(&client, "room").await {
            let event = loop {
                match follower.next().await.unwrap() {
                    Event::CaughtUp { .. } => {}
                    event => break event,
                }
            };
            assert_eq!(event, Event::Record(record));
        }
    }
}

/// Reboots the one node twice, and appends to the room's messages each time. Returns a cursor between those two.
async fn cursor_between_two_skips(cluster: &mut Cluster) -> u64 {
    let mut cursor = 0;
    for _ in 0..2 {
        cluster.cut_power([0]);
        cluster.restart(0);
        eventually("it is vouched for", async || {
            cluster.run("vouch 1 --yes").await.status == Some(0)
        })
        .await;
        cursor =
            cluster.client().await.append("room", "messages", "hello").await.unwrap() - (1 << 30);
    }
    cursor
}

#[tokio::test]
async fn a_restored_room_takes_the_cursors_that_its_old_shard_gave_and_no_others_whatever_it_once_held()
 {
    let ((_parent, directory), mut old) = (new_directory(), new_cluster(1, 1).await);
    let (lost, client) = (cursor_between_two_skips(&mut old).await, old.client().await);
    let cursor = client.put("other", "key", "value").await.unwrap() + 1;
    client.put("other", "key", "again").await.unwrap();
    client.append("room", "messages", "unread").await.unwrap();
    let (original, place) = (read_all(&client, "room").await, directory.display());
    old.run(&format!("backup {place}")).await.text();

    let mut cluster = new_cluster(1, 1).await;
    let client = cluster.client().await;
    for (room, log) in [("trimmed", "messages"), ("trimmed", "empty"), ("dropped", "messages")] {
        let position = client.append(room, log, "old").await.unwrap();
        client.trim(room, log, position + 1).await.unwrap();
    }
    cluster.run("drop dropped").await.text();
    cursor_between_two_skips(&mut cluster).await;
    let (client, from) = (cluster.client().await, LogRange::From(cursor));
    let is_refused = |error| matches!(error, Some(Error::ForeignPosition { .. }));
    assert!(is_refused(client.read("room", "messages", from, 0).await.err()));
    assert!(is_refused(client.read("trimmed", "empty", from, 0).await.err()));
    for copy in ["unused", "trimmed", "dropped"] {
        cluster.run(&format!("restore {place} --partition room --as {copy}")).await.text();
        assert!(is_refused(client.read(copy, "messages", LogRange::From(lost), 0).await.err()));
        assert!(is_refused(client.trim(copy, "messages", lost).await.err()));
        let read = async |log: &'static str| {
            let page = client.read(copy, log, from, 0).await.unwrap();
            (page.records, page.trimmed_before)
        };
        assert_eq!(read("messages").await, (original[2..].to_vec(), None));
        assert_eq!(read("empty").await, (Vec::new(), None));
        let followed = client.follow(copy, "messages", cursor).next().await;
        assert_eq!(followed, Ok(Followed::Record(original[2].clone())));
        // Nor does a trim to an older cursor turn it away, whether or not that removes anything.
        for before in [original[0].position, original[0].position + 1, cursor] {
            client.trim(copy, "messages", before).await.unwrap();
            assert_eq!(read("messages").await, (original[2..].to_vec(), None));
        }
        assert_eq!(read_all(&client, copy).await, original[2..]);
    }
}

/// The file must lead from each of the room's messages to the same one in its copy.
pub async fn check_map(file: &Path, client: &Client, room: &str, copy: &str) {
    let line = |line: &str| {
        let line: Value = serde_json::from_str(line).unwrap();
        assert_eq!(line["log"], "messages");
        (line["old"].as_u64().unwrap(), line["new"].as_u64().unwrap())
    };
    let map = BTreeMap::from_iter(std::fs::read_to_string(file).unwrap().lines().map(line));
    let moved = read_all(client, room)
        .await
        .into_iter()
        .map(|it| Record { position: map[&it.position], ..it });
    let copied = read_all(client, copy).await;
    assert!(moved.eq(copied.iter().cloned()) && map.len() == copied.len() && !map.is_empty());
}

#[tokio::test]
async fn new_positions_are_all_listed_though_their_restore_was_killed() {
    let (cluster, (parent, directory)) = (new_cluster(1, 1).await, new_directory());
    let (client, file) = (cluster.client().await, parent.path().join("moved.jsonl"));
    add_large_room(&client).await;
    let erased = read_all(&client, "large").await[3].position;
    client.erase("large", "messages", erased).await.unwrap();
    cluster.run(&format!("backup {}", directory.display())).await.text();
    let keeping = format!("restore {} --partition large --as copy", directory.display());
    cluster
        .run(&format!("{keeping} --new-positions {}/in", file.display()))
        .await
        .fails(1, "cannot write");
    assert_eq!(client.scan_prefix("copy", "").await.unwrap(), []);

    let moving = format!("{keeping} --new-positions {}", file.display());
    let mut first = begin(&cluster, &format!("{moving} --rate 10KiB"));
    client.follow("copy", "messages", 0).next().await.unwrap();
    first.kill().await.unwrap();
    cluster.run(&keeping).await.fails(1, "unfinished restore of something else");
    for was_there in [false, true] {
        std::fs::write(&file, "stale\n".repeat(1000)).unwrap();
        assert_eq!(
            cluster.run(&format!("{moving} --json")).await.json()["already_restored"],
            was_there
        );
        check_map(&file, &client, "large", "copy").await;
    }
    cluster.run(&keeping).await.fails(1, "not empty");
}

#[tokio::test]
async fn until_an_upgrade_is_finalized_a_room_is_restored_only_at_new_positions() {
    after_format_5(async |cluster| {
        let ((parent, directory), client) = (new_directory(), cluster.client().await);
        for number in 0..100 {
            client.append("busy", "messages", format!("read {number}")).await.unwrap();
        }
        cluster.run(&format!("backup {}", directory.display())).await.text();
        let file = parent.path().join("moved.jsonl");
        for copy in (0..6).map(|it| format!("copy-{it}")) {
            let restore = format!("restore {} --partition busy --as {copy}", directory.display());
            cluster.run(&restore).await.fails(1, "upgrade --finalize");
            assert_eq!(client.scan_prefix(copy.clone(), "").await.unwrap(), []);
            cluster.run(&format!("{restore} --new-positions {}", file.display())).await.text();
            check_map(&file, &client, "busy", &copy).await;
        }
    })
    .await;
}
