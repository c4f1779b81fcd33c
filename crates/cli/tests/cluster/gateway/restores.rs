//! Streams whose partition is being restored.

use super::{Gateway, TEXT};
use crate::backup::{begin, new_cluster, new_directory};
use crate::harness::eventually;

#[tokio::test]
async fn a_half_restored_stream_is_not_served_and_regains_its_lifetime_at_the_end() {
    let (cluster, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    let (gateway, client) = (Gateway::start(&cluster, "").await, cluster.client().await);
    gateway.send("PUT stream/room/talk", &[TEXT, "stream-ttl: 3600"], "").await.is(201);
    for _ in 0..4 {
        gateway.send("POST stream/room/talk", &[TEXT], &"x".repeat(200 << 10)).await.is(204);
    }
    gateway.send("POST stream/room/talk", &["stream-closed: true"], "").await.is(204);
    // A brief key must be caught alive, which on a busy machine may take another increment.
    eventually("the backup has a brief key", async || {
        cluster.run("put room typing ada --ttl 3s").await.text();
        cluster.run(&format!("backup {} --incremental", directory.display())).await.text();
        client.get("room", "typing").await.unwrap().is_some()
    })
    .await;

    let restore = format!("restore {} --partition room --as copy", directory.display());
    let mut first = begin(&cluster, &format!("{restore} --rate 10KiB"));
    client.follow("copy", "talk", 0).next().await.unwrap();
    first.kill().await.unwrap();
    gateway.get("stream/copy/talk").await.fails(503, "being restored");

    cluster.run(&restore).await.text();
    eventually("the brief key has gone", async || client.get("copy", "typing").await == Ok(None))
        .await;
    let whole = gateway.get("stream/copy/talk").await.is(200);
    assert!(whole.body.len() == 800 << 10 && whole.headers.contains_key("stream-closed"));
}

#[tokio::test]
async fn a_stream_is_not_renewed_while_a_restore_has_yet_to_give_it_its_ttl() {
    let cluster = new_cluster(1, 1).await;
    let gateway = Gateway::start(&cluster, "").await;
    gateway.send("PUT stream/room/talk", &[TEXT, "stream-ttl: 3600"], "kept").await.is(201);
    cluster.run("put room flotilla/restore unfinished").await.text();
    gateway.get("stream/room/talk").await.fails(503, "being restored");
    gateway
        .send("PUT stream/room/new", &[TEXT, "stream-ttl: 8"], "")
        .await
        .fails(503, "being restored");
    cluster.run("delete room flotilla/restore").await.text();
    gateway.get("stream/room/talk").await.is(200);
}

#[tokio::test]
async fn a_reader_goes_on_from_its_offset_in_a_stream_that_was_dropped_and_restored() {
    let (cluster, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    let (gateway, place) = (Gateway::start(&cluster, "").await, directory.display());
    gateway.send("PUT stream/room/talk", &[TEXT], "read").await.is(201);
    let offset = gateway.get("stream/room/talk").await.is(200).offset();
    gateway.send("POST stream/room/talk", &[TEXT], "unread").await.is(204);
    for line in
        [&format!("backup {place}"), "drop room", &format!("restore {place} --partition room")]
    {
        cluster.run(line).await.text();
    }
    gateway.send("POST stream/room/talk", &[TEXT], ", new").await.is(204);
    let rest = gateway.get(&format!("stream/room/talk?offset={offset}")).await.is(200);
    assert_eq!(rest.body, "unread, new");
}

#[tokio::test]
async fn a_stream_whose_date_has_passed_since_the_backup_is_restored_as_ended() {
    let (cluster, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    let (gateway, client) = (Gateway::start(&cluster, "").await, cluster.client().await);
    let has_a_key =
        async |room| client.get(room, "flotilla/stream/6:stream/alive").await != Ok(None);
    // It must be caught alive, which on a busy machine may take another increment.
    eventually("the backup has the stream", async || {
        let date = jiff::Timestamp::now() + std::time::Duration::from_secs(3);
        gateway.send("PUT stream/room", &[TEXT, &format!("stream-expires-at: {date}")], "a").await;
        cluster.run(&format!("backup {} --incremental", directory.display())).await.text();
        has_a_key("room").await
    })
    .await;
    eventually("it has expired", async || !has_a_key("room").await).await;
    cluster
        .run(&format!("restore {} --partition room --as copy", directory.display()))
        .await
        .text();
    eventually("the copy has expired", async || !has_a_key("copy").await).await;
    gateway.get("stream/copy").await.is(404);
}

#[tokio::test]
async fn a_reader_goes_on_from_its_offset_in_a_restored_stream_that_had_no_record() {
    let (cluster, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    let (gateway, place) = (Gateway::start(&cluster, "").await, directory.display());
    gateway.send("PUT stream/room/talk", &[TEXT], "hello").await.is(201);
    let offset = gateway.send("PUT stream/room/thread", &[TEXT], "").await.is(201).offset();
    for line in
        [&format!("backup {place}"), "drop room", &format!("restore {place} --partition room")]
    {
        cluster.run(line).await.text();
    }
    gateway.send("POST stream/room/thread", &[TEXT], "new").await.is(204);
    assert_eq!(gateway.get(&format!("stream/room/thread?offset={offset}")).await.body, "new");
}
