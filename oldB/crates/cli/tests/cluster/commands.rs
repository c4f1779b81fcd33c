//! The exit statuses, JSON fields and endpoints that scripts rely on.

use flotilla_proto::v1::GetRequest;
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_types::RequestId;
use serde_json::{Value, json};

use crate::harness::{Cluster, eventually, run};

#[track_caller]
fn assert_numbers(object: &Value, fields: &[&str]) {
    assert!(fields.iter().all(|field| object[field].is_u64()), "{fields:?} in {object}");
}

#[tokio::test]
async fn keys_are_put_guarded_scanned_and_deleted() {
    let cluster = Cluster::start().await;
    let put = cluster.run("put lobby topic boats --if-absent --json").await.json();
    assert_numbers(&put, &["version", "shard", "term", "leader"]);
    let got = cluster.run("get lobby topic --json").await.json();
    assert_eq!((&got["value"], &got["version"]), (&json!("boats"), &put["version"]));

    let taken = format!("topic exists, at version {}", put["version"]);
    cluster.run("put lobby topic ships --if-absent").await.fails(3, &taken);
    cluster.run("delete lobby mood --if-version 1").await.fails(3, "mood does not exist");
    let replace = format!("put lobby topic ships --if-version {}", put["version"]);
    cluster.run(&replace).await.text();
    cluster.run(&replace).await.fails(3, "guard");
    cluster.run("batch lobby put mood calm if-absent topic").await.fails(3, "guard");

    assert_eq!(cluster.run("increment lobby visits 5").await.text(), "5\n");
    assert_eq!(cluster.run("increment lobby visits -2").await.text(), "3\n");
    cluster.run("increment lobby topic").await.fails(1, "not applied");
    assert_eq!(cluster.run("scan lobby").await.text(), "topic\tships\nvisits\t3\n");
    cluster.run("delete lobby topic").await.text();
    cluster.run("get lobby topic").await.fails(3, "no such key");
}

#[tokio::test]
async fn logs_are_appended_to_read_followed_and_trimmed() {
    let cluster = Cluster::start().await;
    let mut records = Vec::new();
    for value in ["one", "two", "three"] {
        let append =
            format!("append lobby messages {value} --json --request-id {}", RequestId::generate());
        let reply = cluster.run(&append).await.json();
        assert_numbers(&reply, &["position", "shard", "term", "leader"]);
        assert_eq!(cluster.run(&append).await.json()["position"], reply["position"]);
        let latest = cluster.run("read lobby messages --json --latest 1").await.json();
        let time = latest["records"][0]["time_ms"].as_u64().unwrap();
        records.push(json!({"position": reply["position"], "value": value, "time_ms": time}));
    }
    let read =
        async |range: &str| cluster.run(&format!("read lobby messages --json{range}")).await.json();
    let second = &records[1]["position"];
    assert_eq!(read("").await["records"], json!(records));
    assert_eq!(read(" --latest 1").await["records"], json!(records[2..]));
    assert_eq!(read(&format!(" --from {second}")).await["records"], json!(records[1..]));

    let (followed, appended) = tokio::join!(
        cluster.run("follow lobby messages --limit 4"),
        cluster.run("append lobby messages four")
    );
    appended.text();
    assert_eq!(followed.text(), cluster.run("read lobby messages").await.text());

    cluster.run(&format!("trim lobby messages {second}")).await.text();
    let trimmed = read("").await;
    assert_eq!((&trimmed["trimmed_before"], &trimmed["records"][0]), (second, &records[1]));
}

#[tokio::test]
async fn status_and_locate_describe_the_cluster_and_notice_a_dead_node() {
    let mut cluster = Cluster::start().await;
    let status = cluster.run("status --json").await.json();
    assert_eq!(status["shards"], 8);
    for node in status["nodes"].as_array().unwrap() {
        assert_numbers(node, &["id", "replicas", "leaders"]);
        assert!(node["addr"].is_string() && !node["neighbours"].is_null(), "{node}");
    }
    let located = cluster.run("locate lobby --json").await.json();
    let replicas = located["replicas"].as_array().unwrap();
    assert!(replicas.len() == 3 && replicas.contains(&located["leader"]), "{located}");
    assert_eq!(located["shard"], cluster.run("put lobby topic boats --json").await.json()["shard"]);

    cluster.kill([0]);
    eventually("status shows the loss", async || {
        let status = cluster.run("status --json").await.json();
        let down: Vec<_> =
            status["nodes"].as_array().unwrap().iter().filter(|node| node["up"] == false).collect();
        down.len() == 1
            && down[0]["addr"] == cluster.addr(0)
            && status["leaderless"] == 0
            && status["under_replicated"] == 8
    })
    .await;
}

#[tokio::test]
async fn any_node_answers_a_plain_stub_and_serves_its_metrics() {
    let cluster = Cluster::start().await;
    cluster.run("put lobby topic boats").await.text();
    for node in cluster.nodes() {
        let mut stub =
            StoreClient::connect(format!("http://{}", cluster.addr(node))).await.unwrap();
        let get = GetRequest { partition: "lobby".into(), key: "topic".into() };
        eventually("the node forwards a call", async || {
            stub.get(get.clone()).await.is_ok_and(|reply| reply.get_ref().value == "boats")
        })
        .await;
        for path in ["/healthz", "/readyz"] {
            eventually(path, async || cluster.http_get(node, path).await.contains("200 OK")).await;
        }
        for counter in ["frames_sent", "fsyncs"] {
            let name = format!("flotilla_{counter}_total");
            eventually(&name, async || cluster.metric(node, &name).await > 0).await;
        }
        cluster.metric(node, "flotilla_elections_total").await;
        cluster.metric(node, "flotilla_writes_total").await;
        assert!(!cluster.http_get(node, "/metrics").await.contains("shard=\""));
    }
}

#[tokio::test]
async fn bad_usage_exits_with_2_and_an_unreachable_cluster_with_1() {
    run("put lobby").await.fails(2, "required");
    run("put lobby topic boats --if-absent --if-version 1").await.fails(2, "cannot be used with");
    run("put lobby topic boats --request-id 7").await.fails(2, "UUIDv7");
    run("status --token secret").await.fails(2, "add --tls-ca\n");
    for addr in ["localhost", "http://127.0.0.1:7400", "127.0.0.1:7400,"] {
        run(&format!("status --addr {addr}")).await.fails(2, "HOST:PORT");
    }
    run("node --data-dir unused --listen 127.0.0.1:0 --join db1").await.fails(2, "HOST:PORT");
    let nobody = Cluster::stopped(1, "");
    for command in ["get lobby topic", "put lobby topic boats", "status"] {
        nobody.run(&format!("{command} --timeout 200ms")).await.fails(1, &nobody.addr(0));
    }
}

#[tokio::test]
async fn bash_completes_a_commands_flags() {
    let script = crate::harness::run("completions bash").await.text();
    let ask = r#"COMP_WORDS=(flotilla recover --dry); COMP_CWORD=2
        _flotilla flotilla --dry recover; echo "${COMPREPLY[@]}""#;
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, script + ask).unwrap();
    let bash = std::process::Command::new("bash").arg(file.path()).output();
    assert_eq!(String::from_utf8(bash.unwrap().stdout).unwrap(), "--dry-run\n");
}
