//! Streams whose partition is being restored.

use std::time::Duration;

use serde_json::json;

use super::{Gateway, TEXT};
use crate::backup::{begin, new_cluster, new_directory};
use crate::harness::{eventually, read_all};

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
        let date = jiff::Timestamp::now() + Duration::from_secs(3);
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

#[tokio::test]
async fn a_restore_gives_the_backups_ttl_to_no_key_or_stream_that_a_client_has_renewed_meanwhile() {
    let (cluster, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    let (gateway, client) = (Gateway::start(&cluster, "").await, cluster.client().await);
    let (alive, brief) = ("flotilla/stream/4:talk/alive", Duration::from_secs(3));
    // The restore pauses after this key, which comes after the brief ones.
    client.put("room", "bulk", vec![0; 300 << 10]).await.unwrap();
    // They must be caught alive, which on a busy machine may take another increment.
    eventually("the backup has the brief keys", async || {
        gateway.send("PUT stream/room/talk", &[TEXT, "stream-ttl: 3600"], "old").await;
        for key in [alive, "renewed", "untouched"] {
            client.put_with_ttl("room", key, "", brief).await.unwrap();
        }
        cluster.run(&format!("backup {} --incremental", directory.display())).await.text();
        client.get("room", alive).await.unwrap().is_some()
    })
    .await;

    let restore = format!("restore {} --partition room --as copy", directory.display());
    let mut first = begin(&cluster, &format!("{restore} --rate 1KiB"));
    let has = async |key| client.get("copy", key).await.unwrap().is_some();
    eventually("the keys are being put", async || has("bulk").await).await;
    first.kill().await.unwrap();
    client.put_with_ttl("copy", "renewed", "", Duration::from_secs(3600)).await.unwrap();
    client.append("copy", "talk", ", new").await.unwrap();
    cluster.run(&restore).await.text();

    eventually("the backup's TTLs are over", async || !has("untouched").await).await;
    assert!(has("renewed").await);
    assert_eq!(gateway.get("stream/copy/talk").await.is(200).body, "old, new");
}

#[tokio::test]
async fn a_stream_is_not_served_until_a_restore_has_brought_all_its_producers() {
    let (cluster, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    let (gateway, client) = (Gateway::start(&cluster, "").await, cluster.client().await);
    let producer = [TEXT, "producer-id: ada", "producer-epoch: 0", "producer-seq: 0"];
    gateway.send("PUT stream/room/talk", &[TEXT], "").await.is(201);
    gateway.send("POST stream/room/talk", &producer, "once").await.is(200);
    // By its name it comes between the `config` and the producers, and it ends a batch.
    let bulk = "flotilla/stream/4:talk/d";
    client.put("room", bulk, vec![0; 300 << 10]).await.unwrap();
    cluster.run(&format!("backup {}", directory.display())).await.text();

    let restore = format!("restore {} --partition room --as copy", directory.display());
    let mut first = begin(&cluster, &format!("{restore} --rate 1KiB"));
    let has_bulk = async || client.get("copy", bulk).await.unwrap().is_some();
    eventually("the keys are being put", has_bulk).await;
    first.kill().await.unwrap();
    gateway.send("POST stream/copy/talk", &producer, "once").await.fails(503, "being restored");
    cluster.run(&restore).await.text();
    gateway.send("POST stream/copy/talk", &producer, "once").await.is(204);
}

#[tokio::test]
async fn an_imported_stream_expires_with_its_records() {
    let (cluster, file) = (new_cluster(1, 1).await, tempfile::NamedTempFile::new().unwrap());
    let (client, mut lines) = (cluster.client().await, String::new());
    let date = jiff::Timestamp::now() + Duration::from_secs(4);
    let lifetimes = [
        ("idle", r#""ttl_s":2,"expires_at":null"#.into()),
        ("dated", format!(r#""ttl_s":null,"expires_at":"{date}""#)),
        ("lasting", r#""ttl_s":3600,"expires_at":null"#.into()),
    ];
    for (room, lifetime) in lifetimes {
        let config = format!(r#"{{"id":1,"content_type":"text/plain",{lifetime},"closed":false}}"#);
        for line in [
            json!({"partition": room, "key": "flotilla/stream/8:messages/alive", "value": ""}),
            json!({"partition": room, "key": "flotilla/stream/8:messages/config", "value": config}),
            json!({"partition": room, "log": "messages", "time_ms": 1_u64 << 40, "value": "a"}),
        ] {
            lines += &format!("{line}\n");
        }
    }
    std::fs::write(file.path(), lines).unwrap();
    cluster.run(&format!("import {}", file.path().display())).await.text();
    let has_gone = async |room| read_all(&client, room).await.is_empty();
    eventually("the idle one has gone", async || has_gone("idle").await).await;
    // On a busy machine it may have been imported after its date, and is then left to the operator.
    let is_listed = async || cluster.run("settle-streams dated").await.status == Some(1);
    eventually("the dated one has gone", async || has_gone("dated").await || is_listed().await)
        .await;
    assert!(!has_gone("lasting").await);
}

#[tokio::test]
async fn an_import_keeps_the_keys_of_a_stream_with_no_config_that_came_before_its_records() {
    let (cluster, file) = (new_cluster(1, 1).await, tempfile::NamedTempFile::new().unwrap());
    let key = |part| json!({"partition": "room", "key": format!("flotilla/stream/4:talk/{part}"), "value": ""});
    let record = json!({"partition": "room", "log": "talk", "time_ms": 1_u64 << 40, "value": "a"});
    for (part, lines) in [(1, format!("{}\n{}", key("bare"), key("seq"))), (2, record.to_string())]
    {
        std::fs::write(file.path(), lines).unwrap();
        cluster.run(&format!("import {} --part {part}", file.path().display())).await.text();
    }
    let keys = cluster.client().await.scan_prefix("room", "flotilla/stream/").await.unwrap();
    assert_eq!(keys.len(), 2);
}
