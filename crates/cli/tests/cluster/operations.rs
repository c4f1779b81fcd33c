//! Edits, drops, TTLs, listings and many reads, from the commands and from plain stubs at any node.

use bytes::Bytes;
use flotilla_proto::v1::mutation::Kind;
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::v1::{self, call, reply};
use flotilla_types::{Error, LogRange, Mutation, Query, RequestId, Write, limits};
use serde_json::{Value, json};
use tonic::Code;
use tonic::transport::Channel;

use crate::harness::{Cluster, eventually};

async fn stub(cluster: &Cluster, node: usize) -> StoreClient<Channel> {
    let stub = StoreClient::connect(format!("http://{}", cluster.addr(node))).await.unwrap();
    stub.max_decoding_message_size(16 << 20)
}

fn batch_of(name: &'static str, kind: Kind) -> v1::BatchRequest {
    let mutations = vec![v1::Mutation { name: name.into(), kind: Some(kind) }];
    v1::BatchRequest { partition: "room".into(), mutations, ..Default::default() }
}

fn values(records: &[v1::Record]) -> Vec<Bytes> {
    records.iter().map(|it| it.value.clone()).collect()
}

fn latest(tag: u64, partition: String) -> v1::Call {
    let read =
        v1::ReadRequest { partition: partition.into(), log: "log".into(), range: None, limit: 1 };
    v1::Call { tag, request: Some(call::Request::Read(read)) }
}

fn error_of(reply: &v1::Reply) -> Option<Error> {
    let Some(reply::Result::Error(error)) = reply.result.clone() else { return None };
    Some(error.into())
}

async fn sorted_lines(cluster: &Cluster, line: &str) -> Vec<String> {
    let mut lines = Vec::from_iter(cluster.run(line).await.text().lines().map(String::from));
    lines.sort();
    lines
}

#[tokio::test]
async fn read_and_follow_never_show_an_erased_record_or_a_marker_at_any_node() {
    let cluster = Cluster::start().await;
    for node in cluster.nodes() {
        let mut stub = stub(&cluster, node).await;
        let from =
            stub.batch(batch_of("log", Kind::DropLog(true))).await.unwrap().get_ref().version;
        let follow = v1::FollowRequest { partition: "room".into(), log: "log".into(), from };
        let mut early = stub.follow(follow.clone()).await.unwrap().into_inner();
        let mut write =
            async |kind| stub.batch(batch_of("log", kind)).await.map(|it| it.get_ref().version);
        let first = write(Kind::Append("helo".into())).await.unwrap();
        let second = write(Kind::Append("secret".into())).await.unwrap();
        let mut seen = Vec::new();
        while seen.len() < 2 {
            seen.extend(early.message().await.unwrap().unwrap().records);
        }
        write(Kind::Replace(v1::Replace { position: first, record: "hello".into() }))
            .await
            .unwrap();
        let marker = write(Kind::Erase(second)).await.unwrap();
        assert_eq!(write(Kind::Erase(second)).await.unwrap_err().code(), Code::NotFound);

        let read =
            v1::ReadRequest { partition: "room".into(), log: "log".into(), range: None, limit: 1 };
        let page = stub.read(read).await.unwrap().into_inner();
        assert_eq!((values(&page.records), page.end), (vec!["hello".into()], Some(marker)));

        // The node still has the old bytes in memory for the early follower.
        let mut late = stub.follow(follow).await.unwrap().into_inner();
        let kind = Some(v1::condition::Kind::LogEndsAt(marker));
        let conditions = vec![v1::Condition { name: "log".into(), kind }];
        let mutations = batch_of("log", Kind::Append("last".into())).mutations;
        let guarded = v1::BatchIfRequest {
            partition: "room".into(),
            conditions,
            mutations,
            ..Default::default()
        };
        stub.batch_if(guarded.clone()).await.unwrap();
        assert_eq!(stub.batch_if(guarded).await.unwrap_err().code(), Code::FailedPrecondition);
        for (follower, expected) in [(&mut early, &["last"][..]), (&mut late, &["hello", "last"])] {
            let mut seen = Vec::new();
            while seen.last().is_none_or(|last| last != "last") {
                seen.extend(values(&follower.message().await.unwrap().unwrap().records));
            }
            assert_eq!(seen, expected);
        }
    }
}

#[tokio::test]
async fn edits_drops_times_and_ttls_outlive_a_restart_a_refill_and_a_restore() {
    let mut cluster = Cluster::start().await;
    let client = cluster.client().await;
    let mut positions = Vec::new();
    for number in 0..20 {
        positions.push(client.append("room", "log", format!("first {number}")).await.unwrap());
    }
    // Small records share a pack, and together these are far larger than any chunk.
    for &position in &positions[3..] {
        client.replace("room", "log", position, vec![b'x'; limits::VALUE_BYTES]).await.unwrap();
    }
    for line in [
        format!("replace room log {} second", positions[0]),
        format!("batch room replace log {0} second erase log {0}", positions[1]),
        "batch room put pin/1 a put pin/2 b put topic boats append typing ann".into(),
        "batch closed put topic cars append log hello".into(),
        "put room invite ann --ttl 1h".into(),
        "put room online ann --ttl 1ms".into(),
        "drop room --prefix pin/".into(),
        "drop room --log typing".into(),
        "drop closed".into(),
    ] {
        cluster.run(&line).await.text();
    }
    eventually("the key expires", async || client.get("room", "online").await.unwrap().is_none())
        .await;
    let contents = async |cluster: &Cluster| {
        let mut all = Vec::new();
        for line in ["read room log --edits", "scan room --reverse --limit 9", "list", "list room"]
        {
            all.push(cluster.run(&format!("{line} --json")).await.json());
        }
        all
    };
    let before = contents(&cluster).await;
    let column = |list: &Value, field| {
        Value::from_iter(list.as_array().unwrap().iter().take(3).map(|it| Value::clone(&it[field])))
    };
    assert_eq!(column(&before[0]["records"], "value"), json!(["second", null, "first 2"]));
    assert_eq!(column(&before[1]["items"], "key"), json!(["topic", "invite"]));
    assert_eq!((&before[2]["partitions"], &before[3]["logs"]), (&json!(["room"]), &json!(["log"])));

    for node in cluster.nodes() {
        cluster.stop(node).await;
        cluster.wipe(node);
        cluster.restart(node);
        cluster.await_whole().await;
    }
    assert!(contents(&cluster).await == before, "after every node was refilled");

    let parent = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let backup = parent.path().join("backup");
    cluster.run(&format!("backup {}", backup.display())).await.text();
    let mut restored = Cluster::stopped(1, "");
    restored.found(1, 16).await;
    restored.run(&format!("restore {}", backup.display())).await.text();
    restored.stop(0).await;
    restored.restart(0);
    assert!(contents(&restored).await == before, "after a restore");
    restored.run(&format!("erase room log {}", positions[0])).await.text();
    restored.run(&format!("erase room log {}", positions[1])).await.fails(3, "no record");
}

#[tokio::test]
async fn listings_and_reverse_scans_cross_pages_and_shards_at_any_node() {
    let cluster = Cluster::start().await;
    let client = cluster.client().await;
    let names = |prefix| Vec::from_iter((0..1100).map(|number| format!("{prefix}{number:04}")));
    let (rooms, keys) = (names("room/"), names("key"));
    futures::future::try_join_all(rooms.iter().map(|room| client.put(room.clone(), "k", "")))
        .await
        .unwrap();
    let both = |name: &String| {
        let (key, log) = (name.clone().into(), name.clone().into());
        [Mutation::Put { key, value: "".into() }, Mutation::Append { log, record: "".into() }]
    };
    let (id, mutations) = (RequestId::generate(), keys.iter().flat_map(both).collect());
    client.write(Write { id, partition: "wide".into(), guards: vec![], mutations }).await.unwrap();

    assert_eq!(sorted_lines(&cluster, "list --prefix room/").await, rooms);
    assert_eq!(sorted_lines(&cluster, "list --limit 300").await.len(), 300);
    assert_eq!(sorted_lines(&cluster, "list wide").await, keys);
    let reversed = cluster.run("scan wide --reverse --start key0001 --end key1099").await.text();
    assert!(reversed.split_whitespace().eq(keys[1..1099].iter().rev()));

    for node in cluster.nodes() {
        let (mut stub, mut listed, mut next) =
            (stub(&cluster, node).await, Vec::new(), Some(Bytes::new()));
        while let Some(cursor) = next {
            let list = v1::ListPartitionsRequest {
                prefix: "room/00".into(),
                cursor,
                limit: 5,
                any_of: vec![],
            };
            let page = stub.list_partitions(list).await.unwrap().into_inner();
            listed.extend(page.names);
            next = page.next;
        }
        listed.sort();
        assert_eq!(listed, rooms[..100]);
        let forged =
            v1::ListPartitionsRequest { cursor: "not a cursor".into(), ..Default::default() };
        assert_eq!(stub.list_partitions(forged).await.unwrap_err().code(), Code::InvalidArgument);
        let scan = v1::ScanRequest {
            partition: "wide".into(),
            prefix: "key00".into(),
            limit: 1,
            ..Default::default()
        };
        assert_eq!(stub.reverse_scan(scan).await.unwrap().into_inner().next.unwrap(), "key0099");
        let logs = v1::ListLogsRequest { partition: "wide".into(), cursor: None, limit: 7 };
        assert_eq!(stub.list_logs(logs).await.unwrap().into_inner().names.len(), 7);
    }
}

#[tokio::test]
async fn a_listing_takes_far_fewer_calls_than_there_are_shards_even_with_a_node_down() {
    const SHARDS: usize = 600;
    let mut cluster = Cluster::stopped(3, "");
    cluster.found(3, SHARDS as _).await;
    let client = cluster.client().await;
    let rooms = Vec::from_iter((0..1500).map(|number| format!("room/{number:04}")));
    let puts = rooms.iter().map(|room| client.put(room.clone(), "k", ""));
    futures::future::try_join_all(puts).await.unwrap();
    for is_one_down in [false, true] {
        cluster.kill(is_one_down.then_some(0));
        for (limit, most_names) in [(0, 1000), (40, 40)] {
            let (mut listed, mut calls, mut next) = (Vec::new(), 0, Some(Bytes::new()));
            while next.is_some() {
                let page = client.list_partitions("room/", next, limit).await.unwrap();
                assert!(page.names.len() <= most_names);
                listed.extend(page.names);
                (calls, next) = (calls + 1, page.next);
            }
            listed.sort();
            assert_eq!(listed, rooms);
            assert!(calls < SHARDS / 2, "{calls} calls");
        }
    }
}

#[tokio::test]
async fn each_of_many_reads_is_answered_or_fails_by_itself_even_with_nodes_down() {
    let mut cluster = Cluster::stopped(5, "");
    cluster.found(5, 20).await;
    let client = cluster.client().await;
    let room = |number| format!("room/{number}");
    for number in 0..200 {
        client.append(room(number), "log", room(number)).await.unwrap();
    }
    let calls = Vec::from_iter((0..200).map(|number| latest(number + 7, room(number))));
    let ask = async |cluster: &Cluster, calls: Vec<v1::Call>, seconds| {
        let mut request = tonic::Request::new(v1::ReadManyRequest { calls });
        request.set_timeout(std::time::Duration::from_secs(seconds));
        stub(cluster, 0).await.read_many(request).await.map(|it| it.into_inner().replies)
    };
    let count_right = |replies: &[v1::Reply]| {
        let answers = (0..200).zip(replies).filter(|(number, reply)| {
            assert_eq!(reply.tag, number + 7);
            let Some(reply::Result::Read(page)) = &reply.result else { return false };
            assert_eq!(values(&page.records), [room(*number)]);
            true
        });
        answers.count()
    };

    let put = v1::PutRequest { partition: "room".into(), key: "k".into(), ..Default::default() };
    let bad =
        [v1::Call { tag: 0, request: Some(call::Request::Put(put)) }, latest(1, "x".repeat(2000))];
    let replies = ask(&cluster, [&calls[..], &bad].concat(), 90).await.unwrap();
    assert_eq!(count_right(&replies), 200);
    assert!(
        replies.len() == 202
            && replies[200..].iter().all(|it| matches!(error_of(it), Some(Error::Invalid(_))))
    );
    assert_eq!(client.get("room", "k").await, Ok(None));
    let too_many = ask(&cluster, vec![calls[0].clone(); 1001], 90).await;
    assert_eq!(too_many.unwrap_err().code(), Code::InvalidArgument);

    client.append("large", "log", vec![0; limits::VALUE_BYTES]).await.unwrap();
    let replies = ask(&cluster, vec![latest(0, "large".into()); 30], 90).await.unwrap();
    let refused =
        replies.iter().filter(|it| matches!(error_of(it), Some(Error::Overloaded(_)))).count();
    assert!((21..30).contains(&refused), "{refused} were refused");

    cluster.kill([1]);
    assert_eq!(count_right(&ask(&cluster, calls.clone(), 90).await.unwrap()), 200);
    let read = |number| Query::Read {
        partition: room(number).into(),
        log: "log".into(),
        range: LogRange::LATEST,
        limit: 1,
    };
    let answers = client.read_many((0..200).map(read)).await.into_iter().zip(7..);
    assert_eq!(
        count_right(&Vec::from_iter(answers.map(|(it, tag)| v1::Reply::new(tag, it.unwrap())))),
        200
    );

    // Now some shards have no majority.
    let mut with_a_majority = 0;
    let dead = [cluster.id(1).await.0, cluster.id(2).await.0];
    for number in 0..200 {
        let replicas = cluster.admin().locate(room(number).into()).await.unwrap().replicas;
        with_a_majority += usize::from(!dead.iter().all(|node| replicas.contains(node)));
    }
    assert!((1..200).contains(&with_a_majority));
    cluster.kill([2]);
    eventually("the others are answered", async || {
        count_right(&ask(&cluster, calls.clone(), 3).await.unwrap()) == with_a_majority
    })
    .await;
}

#[tokio::test]
async fn the_command_reads_many_logs_from_a_file_as_windows_saves_it() {
    let (cluster, file) = (Cluster::start().await, tempfile::NamedTempFile::new().unwrap());
    let client = cluster.client().await;
    client.append("a", "log", "old").await.unwrap();
    let first = client.append("a", "log", "new").await.unwrap();
    let second = client.append("b c", "log", "hi").await.unwrap();
    let read = async |lines: &str, flags: &str| {
        std::fs::write(&file, lines).unwrap();
        cluster.run(&format!("read --many {} --latest 1{flags}", file.path().display())).await
    };
    let text = read("\u{feff}b c\tlog\r\n\r\nempty\tlog\r\na\tlog\r\n", "").await.text();
    assert_eq!(text, format!("b c\tlog\t{second}\thi\na\tlog\t{first}\tnew\n"));
    read("a\tlog\na log\n", "").await.fails(2, "line 2");

    let partly = read(&format!("{}\tlog\na\tlog\n", "x".repeat(2000)), " --json").await;
    let lines = Vec::from_iter(partly.stdout.lines().map(|it| it.parse::<Value>().unwrap()));
    assert!(partly.status == Some(1) && lines[0]["error"].is_string(), "{partly:?}");
    assert_eq!((&lines[1]["partition"], &lines[1]["end"]), (&json!("a"), &json!(first)));
}
