//! Keys and batches.

use flotilla_types::{RequestId, WallTime};
use serde_json::json;

use super::Gateway;
use crate::harness::{Cluster, faketime};

#[tokio::test]
async fn a_gateways_keys_and_batches_are_guarded_and_a_mistake_in_one_writes_nothing() {
    let cluster = Cluster::start().await;
    let gateway = Gateway::start(&cluster, "").await;
    let send = async |line: &str, body: &str| gateway.send(line, &[], body).await;

    let put = "PUT key/room%2F1/topic";
    let first = send(&format!("{put}?if_absent"), r#"{"value": "boats"}"#).await.is(200).json();
    let second = send(&format!("{put}?if_absent"), r#"{"value": "x"}"#).await.is(409).json();
    assert_eq!(
        (&second["version"], &second["outcome"]),
        (&first["version"], &json!("not_applied"))
    );
    send(&format!("{put}?ifAbsent"), r#"{"value": "x"}"#).await.fails(400, "not a parameter");
    send(put, r#"{"value": "x", "if_absent": true}"#).await.fails(400, "no field `if_absent`");
    send(put, "x").await.fails(400, "the body must be");
    let bad_step = r#"[{"op": "delete", "key": "topic"}, {"op": "drop-partition", "log": "a"}]"#;
    send("POST batch/room%2F1", bad_step).await.fails(400, "step 1: it has no field `log`");
    assert_eq!(cluster.run("get room/1 topic").await.text(), "boats");

    let steps = json!([
        {"op": "if-version", "key": "topic", "version": first["version"]},
        {"op": "increment", "key": "m/count", "delta": 2},
        {"op": "put", "key_base64": "bS//", "value": {"a": 1}},
        {"op": "append", "log": "messages", "value": "hello"},
    ]);
    let batch = format!("POST batch/room%2F1?request_id={}", RequestId::generate());
    for _retry in 0..2 {
        assert_eq!(
            send(&batch, &steps.to_string()).await.is(200).json()["effects"][0]["counter"],
            2
        );
    }
    assert_eq!(gateway.get("stream/room%2F1/messages").await.is(200).body, "hello");
    assert_eq!(gateway.get("key/room%2F1/m%2F%FF").await.is(200).json()["value"], r#"{"a":1}"#);
    let page = gateway.get("keys/room%2F1?prefix=m/&limit=1").await.is(200).json();
    assert_eq!(page["items"][0]["key"], "m/count");
    assert!(page["next"].is_string());
    let rest = gateway.get("keys/room%2F1?prefix=m/&start=m/d").await.is(200).json();
    assert_eq!((&rest["items"][0]["key_base64"], &rest["next"]), (&json!("bS//"), &json!(null)));

    send("DELETE key/room%2F1/topic?if_version=999", "").await.is(409);
    send("DELETE key/room%2F1/topic", "").await.is(200);
    gateway.get("key/room%2F1/topic").await.is(404);
    gateway.get("key/room/1/topic").await.fails(404, "as %2F");
}

#[tokio::test]
async fn a_gateway_whose_clock_is_wrong_writes_once_and_refuses_only_an_id_that_the_caller_gave() {
    let (cluster, clock) = (Cluster::start().await, tempfile::NamedTempFile::new().unwrap());
    let step = r#"[{"op": "increment", "key": "count", "delta": 1}]"#;
    for (seconds, count) in [(3600, "1"), (-3600, "2")] {
        faketime::set_offset(clock.path(), seconds);
        let mut command = Gateway::command(&cluster, "");
        command.envs(faketime::environment(clock.path()));
        let gateway = Gateway::spawn(&cluster, command).await;
        gateway.send(&format!("PUT stream/room{count}"), &[], "a").await.is(201);
        gateway.send("POST batch/room", &[], step).await.is(200);
        let counted = cluster.client().await.increment("room", "count", 0).await.unwrap();
        assert_eq!(counted.to_string(), count);

        let ahead = WallTime(RequestId::generate().time().0 + 3_600_000);
        let with_id =
            format!("DELETE key/room/key?request_id={}", RequestId::from_parts(ahead, &[7; 10]));
        gateway.send(&with_id, &[], "").await.fails(400, "from the future");
    }
}

#[tokio::test]
async fn a_gateways_write_without_a_majority_names_an_id_under_which_a_retry_takes_effect_once() {
    let mut cluster = Cluster::start().await;
    let hasty = Gateway::start(&cluster, "--timeout 3s").await;
    let step = r#"[{"op": "increment", "key": "count", "delta": 1}]"#;
    let leader = cluster.leader_of("room").await;
    let others = Vec::from_iter(cluster.nodes().filter(|&node| node != leader));
    cluster.kill(others.clone());
    let failed = hasty.send("POST batch/room", &[], step).await;
    others.into_iter().for_each(|node| cluster.restart(node));
    cluster.await_whole().await;

    let other = Gateway::start(&cluster, "").await;
    match (failed.status, failed.json()["outcome"].as_str().unwrap()) {
        (503, "not_applied") => drop(other.get("key/room/count").await.is(404)),
        outcome => assert_eq!(outcome, (504, "unknown")),
    }
    let retry =
        format!("POST batch/room?request_id={}", failed.json()["request_id"].as_str().unwrap());
    assert_eq!(other.send(&retry, &[], step).await.is(200).json()["effects"][0]["counter"], 1);
}

#[tokio::test]
async fn a_guard_that_a_gateways_write_cannot_honour_is_refused() {
    let cluster = Cluster::start().await;
    let gateway = Gateway::start(&cluster, "").await;
    gateway.send("PUT stream/room/log", &[super::JSON], "1").await.is(201);
    let (value, step) = (r#"{"value": "x"}"#, r#"[{"op": "drop-partition"}]"#);
    let on_streams = ["PUT stream/room/new", "POST stream/room/log", "DELETE stream/room/log"];
    let others =
        [("PUT key/room/key", value), ("DELETE key/room/key", ""), ("POST batch/room", step)];
    for (line, body) in on_streams.map(|line| (line, "2")).into_iter().chain(others) {
        for header in ["if-match: \"7\"", "if-none-match: *", "if-unmodified-since: 0"] {
            gateway
                .send(line, &[super::JSON, header], body)
                .await
                .fails(400, "a write takes no if-");
        }
    }
    for line in on_streams {
        for guard in ["if_version=7", "if_absent", "ifVersion=7"] {
            let guarded = format!("{line}?{guard}");
            gateway.send(&guarded, &[super::JSON], "2").await.fails(400, "a stream takes no");
        }
    }
    for (line, body) in others {
        gateway.send(line, &["producer-id: ann"], body).await.fails(400, "only a stream");
    }
    let compressed = [super::JSON, "content-encoding: gzip"];
    gateway.send("POST stream/room/log", &compressed, "2").await.fails(415, "uncompressed");
    assert_eq!(gateway.get("stream/room/log?other=1").await.is(200).body, "[1]");
    gateway.get("key/room/key").await.is(404);
}
