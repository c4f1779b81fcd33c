//! Streams that several gateways, and other clients, share.

use futures::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use super::{BYTES, Gateway, JSON, Reply, TEXT, data_of, events_until};
use crate::harness::{Cluster, eventually};

async fn produce(gateway: &Gateway, epoch: u64, seq: u64, body: &str) -> Reply {
    let numbers = [format!("producer-epoch: {epoch}"), format!("producer-seq: {seq}")];
    gateway
        .send("POST stream/room", &[TEXT, "producer-id: p", &numbers[0], &numbers[1]], body)
        .await
}

#[tokio::test]
async fn what_one_gateway_remembers_of_a_stream_never_overrules_what_another_has_done() {
    let cluster = Cluster::start().await;
    let (one, other) = (Gateway::start(&cluster, "").await, Gateway::start(&cluster, "").await);
    one.send("PUT stream/room", &[TEXT], "").await.is(201);
    for seq in 0..10 {
        let body = seq.to_string();
        let replies = join_all([&one, &other].map(|it| produce(it, 0, seq, &body))).await;
        let mut statuses = Vec::from_iter(replies.iter().map(|reply| reply.status));
        statuses.sort();
        assert_eq!(statuses, [200, 204]);
    }
    produce(&other, 1, 0, "a").await.is(200);
    produce(&one, 0, 10, "zombie").await.is(403);
    assert_eq!(one.get("stream/room").await.body, "0123456789a");

    // What would have been a duplicate in the old stream is new data in this one.
    other.send("DELETE stream/room", &[], "").await.is(204);
    other.send("PUT stream/room", &[TEXT], "").await.is(201);
    produce(&one, 1, 0, "b").await.is(200);
    other.send("POST stream/room", &["stream-closed: true"], "").await.is(204);
    one.send("POST stream/room", &[TEXT], "late").await.fails(409, "closed");
    assert_eq!(other.get("stream/room").await.body, "b");

    one.send("DELETE stream/room", &[], "").await.is(204);
    assert_eq!(other.get("keys/room").await.json()["items"], json!([]));
}

#[tokio::test]
async fn a_gateway_refuses_an_offset_of_another_cluster_stream_or_history_or_below_a_trim() {
    let (cluster, elsewhere) = tokio::join!(Cluster::start(), Cluster::start());
    let (gateway, foreign) =
        (Gateway::start(&cluster, "").await, Gateway::start(&elsewhere, "").await);
    let is_gone = async |offset: &str, why: &str| {
        for live in ["", "&live=long-poll", "&live=sse"] {
            gateway.get(&format!("stream/room/log?offset={offset}{live}")).await.fails(410, why);
        }
    };
    elsewhere.run("append room log x").await.text();
    cluster.run("append room log a").await.text();
    let first = gateway.get("stream/room/log").await.offset();
    is_gone(&foreign.get("stream/room/log").await.offset(), "another cluster").await;
    is_gone(&format!("{}ffff", &first[..first.len() - 4]), "another history").await;

    cluster.run("append room log b").await.text();
    let last = cluster.run("append room log c --json").await.json()["position"].clone();
    cluster.run(&format!("trim room log --before {last}")).await.text();
    is_gone(&first, "trimmed").await;
    let rest = gateway.get("stream/room/log?offset=-1").await.is(200);
    assert_eq!(rest.body, "c");

    gateway.send("DELETE stream/room/log", &[], "").await.is(204);
    let fresh = gateway.send("PUT stream/room/log", &[TEXT], "").await.is(201).offset();
    gateway.send("POST stream/room/log", &[TEXT], "new").await.is(204);
    is_gone(&rest.offset(), "deleted").await;
    assert_eq!(gateway.get(&format!("stream/room/log?offset={fresh}")).await.is(200).body, "new");
}

#[tokio::test]
async fn a_gateway_refuses_an_offset_from_another_recovery_of_the_same_copies() {
    let mut cluster = Cluster::start().await;
    cluster.run("append room log shared").await.text();
    let shared = Gateway::start(&cluster, "").await.get("stream/room/log").await.offset();
    cluster.kill(cluster.nodes());
    cluster.shell("for n in 0 1 2; do cp -a node-$n copy-$n; done").await;
    let mut abandoned = None;
    for text in ["first", "second"] {
        cluster.shell("for n in 0 1 2; do rm -r node-$n; cp -a copy-$n node-$n; done").await;
        cluster.set_name(None);
        cluster.restart_all();
        cluster.await_whole().await;
        cluster.run("recover --accept-data-loss").await.text();
        cluster.run(&format!("append room log {text}")).await.text();
        let gateway = Gateway::start(&cluster, "").await;
        let after =
            async |offset: &str| gateway.get(&format!("stream/room/log?offset={offset}")).await;
        let rest = after(&shared).await.is(200);
        assert_eq!(rest.body, text);
        if let Some(offset) = abandoned.replace(rest.offset()) {
            after(&offset).await.fails(410, "not from this shard's history");
            let way_on = after(&offset).await.json()["offset"].take();
            assert!(after(way_on.as_str().unwrap()).await.is(200).body.ends_with(text));
        }
        cluster.kill(cluster.nodes());
    }
}

#[tokio::test]
async fn a_gateway_takes_the_offset_that_it_offers_though_another_room_wrote_last() {
    let mut cluster = crate::backup::new_cluster(3, 1).await;
    cluster.run("append room log kept").await.text();
    for _ in 0..10 {
        cluster.run("append other log busy").await.text();
    }
    // A restart here would skip, and the shard could then not tell where the lost writes began.
    cluster.nodes().for_each(|node| cluster.signal(node, Signal::STOP));
    cluster.shell("for n in 0 1 2; do cp -a node-$n copy-$n; done").await;
    cluster.nodes().for_each(|node| cluster.signal(node, Signal::CONT));
    let gateway = Gateway::start(&cluster, "").await;
    let kept = gateway.get("stream/room/log").await.is(200).offset();
    cluster.run("append room log lost").await.text();
    let lost = gateway.get("stream/room/log").await.is(200).offset();
    cluster.cut_power(cluster.nodes());
    cluster.shell("for n in 0 1 2; do rm -r node-$n; mv copy-$n node-$n; done").await;
    cluster.restart_all();
    cluster.await_whole().await;

    let after = async |offset: &str| gateway.get(&format!("stream/room/log?offset={offset}")).await;
    let way_on = after(&lost).await.is(410).json()["offset"].as_str().unwrap().to_owned();
    // It is the start if the new leader did not yet know that the first record was committed.
    assert_eq!(after(&way_on).await.is(200).body, if way_on == kept { "" } else { "kept" });
}

#[tokio::test]
async fn a_gateway_serves_and_follows_a_log_that_other_clients_write_and_edit() {
    let cluster = Cluster::start().await;
    let (gateway, client) = (Gateway::start(&cluster, "").await, cluster.client().await);
    let secret = client.append("room", "log", r#""secret""#).await.unwrap();
    gateway
        .send("PUT stream/room/log", &[JSON, "stream-ttl: 0"], "")
        .await
        .fails(409, "has records");
    gateway.send("PUT stream/room/log", &[JSON], "").await.is(201);

    let follow = "GET stream/room/log?offset=-1&live=sse";
    let mut events = gateway.open(follow, &[], "").await;
    assert_eq!(data_of(&events_until(&mut events, "upToDate").await), r#"["secret"]"#);
    client.append("room", "log", "1,2").await.unwrap();
    assert_eq!(data_of(&events_until(&mut events, "upToDate").await), r#"["1,2"]"#);

    let before = gateway.get("stream/room/log").await;
    client.erase("room", "log", secret).await.unwrap();
    client.append("room", "log", "3").await.unwrap();
    assert_eq!(data_of(&events_until(&mut events, "upToDate").await), "[3]");
    assert_eq!(gateway.get("stream/room/log").await.body, r#"["1,2",3]"#);
    let mut resumed =
        gateway.open(follow, &[&format!("last-event-id: {}", before.offset())], "").await;
    assert_eq!(data_of(&events_until(&mut resumed, "upToDate").await), "[3]");

    // The record is in the same batch as the drop, and belongs to no stream that these readers opened.
    cluster.run("batch room drop-partition append log 4").await.text();
    assert_eq!(data_of(&events_until(&mut events, "upToDate").await), "");
}

#[tokio::test]
async fn a_live_reader_keeps_a_stream_with_a_ttl_and_an_expired_one_leaves_nothing_once_asked_for()
{
    let cluster = Cluster::start().await;
    let gateway = Gateway::start(&cluster, "").await;
    gateway.send("PUT stream/read", &[TEXT, "stream-ttl: 4"], "a").await.is(201);
    let _reader = gateway.open("GET stream/read?offset=now&live=sse", &[], "").await;
    gateway.send("PUT stream/idle", &[TEXT, "stream-ttl: 6"], "a").await.is(201);
    let has_expired = async || gateway.send("HEAD stream/idle", &[], "").await.status == 404;
    eventually("the idle stream has expired", has_expired).await;
    let head = gateway.send("HEAD stream/read", &[], "").await.is(200);
    assert!(!head.headers.contains_key("content-length"));
    assert_eq!(cluster.run("list --json").await.json()["partitions"], json!(["read"]));
}

#[tokio::test]
async fn a_new_stream_has_none_of_the_producers_of_a_log_that_was_emptied() {
    let cluster = Cluster::start().await;
    let gateway = Gateway::start(&cluster, "").await;
    let first = [BYTES, "producer-id: p", "producer-epoch: 0", "producer-seq: 0", "stream-seq: 1"];
    for is_made_by_put in [false, true] {
        cluster.run("batch room drop-partition append stream begun").await.text();
        gateway.send("POST stream/room", &first, "old").await.is(200);
        cluster.run("drop room --log stream").await.text();
        if is_made_by_put {
            gateway.send("PUT stream/room", &[BYTES], "a").await.is(201);
        } else {
            gateway.get("stream/room").await.is(404);
            cluster.run("append room stream a").await.text();
        }
        gateway.send("POST stream/room", &first, "b").await.is(200);
        assert_eq!(gateway.get("stream/room").await.body, "ab");
    }
}

#[tokio::test]
async fn of_requests_that_race_for_a_log_with_no_type_one_deletes_it_and_none_brings_it_back() {
    let cluster = Cluster::start().await;
    let (gateway, client) = (Gateway::start(&cluster, "").await, cluster.client().await);
    for _ in 0..50 {
        client.append("room", "stream", "begun").await.unwrap();
        let requests =
            [("DELETE stream/room", ""), ("DELETE stream/room", ""), ("POST stream/room", "late")];
        let replies =
            join_all(requests.map(|(line, body)| gateway.send(line, &[BYTES], body))).await;
        let statuses = Vec::from_iter(replies.iter().map(|reply| reply.status));
        assert!(
            matches!(statuses[..], [204, 404, 204 | 404] | [404, 204, 204 | 404]),
            "{statuses:?}"
        );
        gateway.get("stream/room").await.is(404);
        assert_eq!(gateway.get("keys/room").await.json()["items"], json!([]));
    }
}

#[tokio::test]
async fn a_closed_stream_takes_no_append_by_any_route() {
    let cluster = Cluster::start().await;
    let gateway = Gateway::start(&cluster, "").await;
    gateway.send("PUT stream/room", &[TEXT, "stream-closed: true"], "a").await.is(201);
    let batch = r#"[{"op": "append", "log": "stream", "value": "b"}]"#;
    let by_batch = gateway.send("POST batch/room", &[JSON], batch).await;
    let by_grpc = cluster.client().await.append("room", "stream", "c").await;
    assert!(by_batch.status == 409 && by_grpc.is_err(), "a closed stream took an append");
}

#[tokio::test]
async fn an_import_fills_a_closed_stream_only_if_an_import_brought_it() {
    let (cluster, file) = (Cluster::start().await, tempfile::NamedTempFile::new().unwrap());
    let (gateway, client) = (Gateway::start(&cluster, "").await, cluster.client().await);
    gateway.send("PUT stream/room", &[TEXT, "stream-closed: true"], "").await.is(201);
    let import = async |line: serde_json::Value| {
        std::fs::write(file.path(), line.to_string()).unwrap();
        cluster.run(&format!("import {}", file.path().display())).await
    };
    let key = "flotilla/stream/6:stream/config";
    let config = client.get("room", key).await.unwrap().unwrap().value;
    let config = str::from_utf8(&config).unwrap();
    import(serde_json::json!({"partition": "copy", "key": key, "value": config})).await.text();
    import(serde_json::json!({"partition": "room", "key": "topic", "value": "news"})).await.text();

    let record = |room| serde_json::json!({"partition": room, "log": "stream", "time_ms": 1_u64 << 40, "value": "a"});
    import(record("room")).await.fails(1, "closed stream");
    import(record("copy")).await.text();
    assert_eq!(gateway.get("stream/copy").await.is(200).body, "a");
    assert_eq!(gateway.get("stream/room").await.is(200).body, "");
}

#[tokio::test]
async fn a_gateway_that_is_told_to_stop_ends_its_event_streams_cleanly() {
    let cluster = Cluster::start().await;
    let mut gateway = Gateway::start(&cluster, "").await;
    gateway.send("PUT stream/room", &[TEXT], "a").await.is(201);
    let events = gateway.open("GET stream/room?offset=-1&live=sse", &[], "").await;
    let pid = Pid::from_raw(gateway.process.id().unwrap() as i32).unwrap();
    kill_process(pid, Signal::TERM).unwrap();
    let all = events.text().await.unwrap();
    assert!(data_of(&all) == "a" && !all.contains("streamClosed"), "{all}");
    assert!(gateway.process.wait().await.unwrap().success());
}

#[tokio::test]
async fn a_gateway_that_is_told_to_stop_waits_beyond_its_timeout_for_a_slow_body() {
    let cluster = Cluster::start().await;
    let gateway = Gateway::start(&cluster, "").await;
    gateway.send("PUT stream/room", &[TEXT], "").await.is(201);
    let mut upload =
        BufReader::new(TcpStream::connect(&gateway.url["http://".len()..]).await.unwrap());
    let head = format!("host: localhost\r\n{TEXT}\r\ncontent-length: 1\r\nexpect: 100-continue");
    upload
        .write_all(format!("POST /v1/stream/room HTTP/1.1\r\n{head}\r\n\r\n").as_bytes())
        .await
        .unwrap();
    let mut replies = String::new();
    upload.read_line(&mut replies).await.unwrap();
    kill_process(Pid::from_raw(gateway.process.id().unwrap() as i32).unwrap(), Signal::TERM)
        .unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(11)).await;
    upload.write_all(b"a").await.unwrap();
    upload.read_to_string(&mut replies).await.ok();
    assert!(replies.contains("HTTP/1.1 204"), "{replies}");
}

#[tokio::test]
async fn the_last_offset_of_a_deleted_stream_that_grpc_began_does_not_read_on_in_the_next() {
    let cluster = Cluster::start().await;
    let gateway = Gateway::start(&cluster, "").await;
    cluster.run("append room stream old").await.text();
    gateway.send("PUT stream/room", &[TEXT], "").await.is(201);
    cluster.run("append room stream older").await.text();
    let offset = gateway.get("stream/room").await.offset();
    gateway.send("DELETE stream/room", &[], "").await.is(204);
    cluster.run("append room stream new").await.text();
    gateway.get(&format!("stream/room?offset={offset}")).await.is(410);
}

#[tokio::test]
async fn a_log_that_grpc_drops_and_begins_again_unseen_has_none_of_the_old_producers() {
    let cluster = Cluster::start().await;
    let gateway = Gateway::start(&cluster, "").await;
    let first = [BYTES, "producer-id: p", "producer-epoch: 0", "producer-seq: 0"];
    for _ in 0..2 {
        cluster.run("batch room drop-log stream append stream a").await.text();
        assert!(gateway.send("POST stream/room", &first, "b").await.status < 300);
    }
    assert_eq!(gateway.get("stream/room").await.body, "ab", "acknowledged and not stored");
}

#[tokio::test]
async fn an_offset_of_another_history_is_refused_though_it_falls_just_past_an_ended_epoch() {
    let (places, mut positions, mut last) = (tempfile::tempdir().unwrap(), Vec::new(), None);
    for round in 0..3 {
        let (cluster, places) = (last.insert(Cluster::stopped(1, "")), places.path().display());
        cluster.found(1, 1).await;
        if round > 0 {
            cluster.run(&format!("restore {places}/{}", round - 1)).await.text();
        }
        let client = cluster.client().await;
        positions.push(client.append("room", "stream", round.to_string()).await.unwrap());
        cluster.run(&format!("backup {places}/{round}")).await.text();
    }
    let gateway = Gateway::start(last.as_ref().unwrap(), "").await;
    let end = gateway.get("stream/room").await.offset();
    let after = |through: u64| format!("stream/room?offset={}{through:016x}", &end[..34]);
    assert_eq!(gateway.get(&after(positions[1])).await.is(200).body, "2");
    gateway.get(&after(positions[1] + 1000)).await.is(410);
}

#[tokio::test]
async fn a_stream_that_is_made_and_deleted_during_a_read_is_never_served_without_its_type() {
    let cluster = Cluster::start().await;
    let gateway = &Gateway::start(&cluster, "").await;
    let remake = (0..3).map(|_| async move {
        for _ in 0..300 {
            gateway.send("PUT stream/room", &[TEXT], "a").await;
            gateway.send("DELETE stream/room", &[], "").await;
        }
    });
    let read = (0..16).map(|_| async move {
        while gateway.get("stream/room").await.headers["content-type"] != "application/octet-stream"
        {
        }
    });
    tokio::select! {
        _ = join_all(remake) => {}
        _ = futures::future::select_all(read.map(Box::pin)) => panic!("it was served as bytes"),
    }
}
