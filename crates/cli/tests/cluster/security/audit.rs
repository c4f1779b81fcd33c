//! The audit log.

use std::fs;

use flotilla_client::{Client, Options};
use futures::future::join_all;
use serde_json::{Value, json};

use super::watching::https_get;
use super::*;
use crate::backup::new_directory;
use crate::harness::eventually;

async fn audit(cluster: &Cluster, flags: &str) -> Vec<Value> {
    let text = cluster.run(format!("audit --json --limit 10000 {flags}").trim()).await.text();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// How often the lines that have all of `fields` say that it happened.
fn count(lines: &[Value], fields: Value) -> u64 {
    let has_them = |line: &&Value| fields.as_object().unwrap().iter().all(|it| line[it.0] == *it.1);
    lines.iter().filter(has_them).map(|line| line["count"].as_u64().unwrap()).sum()
}

fn files(cluster: &Cluster) -> String {
    let folders =
        cluster.nodes().flat_map(|node| fs::read_dir(cluster.data_dir(node).join("audit")));
    folders.flatten().map(|file| fs::read_to_string(file.unwrap().path()).unwrap()).collect()
}

#[tokio::test]
async fn the_audit_log_says_who_did_what_from_where_with_no_secret_and_outlasts_a_crash() {
    const ROOM: &str = "chat/\"}\n\u{1b}[2J";
    let mut secured = Secured::start().await;
    let token = secured.cluster.run("user add ann --role write --prefix chat/").await.text();
    let options =
        Options { timeout: PATIENCE, dialer: secured.token(&token), ..Options::default() };
    let ann = Client::connect(&secured.cluster.addrs(), options).await.unwrap();
    ann.put(ROOM, "key", "a secret value").await.unwrap();
    ann.drop_partition(ROOM).await.unwrap();
    ann.set_max_age("chat/a", "messages", Some(PATIENCE)).await.unwrap();
    ann.get("bank/1", "key").await.unwrap_err();
    // Two of these are forwarded, and each is recorded only where it arrives.
    for node in secured.cluster.nodes() {
        let kinds =
            [v1::mutation::Kind::Put("a secret value".into()), v1::mutation::Kind::DropLog(true)];
        let mutations = kinds.map(|it| v1::Mutation { name: "old".into(), kind: Some(it) });
        let batch = v1::BatchRequest {
            partition: "chat/b".into(),
            mutations: mutations.into(),
            ..<_>::default()
        };
        secured.stub(&secured.token(&token), node).batch(patiently(batch)).await.unwrap();
    }
    let anns_admin = secured.cluster.admin().with_dialer(secured.token(&token));
    let rule = flotilla_types::MaxAgeRule { prefix: "chat/".into(), log: None, max_age: PATIENCE };
    anns_admin.set_max_ages(&[rule]).await.unwrap();
    anns_admin.audit(&Default::default()).await.unwrap_err();
    assert!(secured.all_say(&secured.token("flt_mistyped"), Code::Unauthenticated).await);
    https_get(&secured, "flt_mistyped", "/metrics").await;
    let foreign = tempfile::tempdir().unwrap();
    let authority = flotilla_security::Authority::create(foreign.path(), PATIENCE).unwrap();
    authority.issue_client(foreign.path(), "ann", PATIENCE).unwrap();
    assert!(!secured.all_say(&secured.certificate(foreign.path(), "ann"), Code::Ok).await);
    let (_dir, backup) = new_directory();
    secured.cluster.run(&format!("backup {}", backup.display())).await.text();
    secured.cluster.run("drain 2").await.text();
    secured.cluster.run("user revoke nobody").await.fails(1, "no user");

    audit(&secured.cluster, "").await;
    secured.cluster.kill(0..3);
    secured.cluster.restart_all();
    secured.cluster.await_whole().await;
    let lines = audit(&secured.cluster, "").await;
    let dropped =
        json!({ "user": "ann", "action": "drop", "what": { "partition": "chat/b", "log": "old" } });
    assert_eq!(count(&lines, dropped), 3, "{lines:#?}");
    assert_eq!(count(&lines, json!({ "user": "" })), 0, "what nodes ask of each other is left out");
    let age = json!({ "partition": "chat/a", "log": "messages", "max_age_ms": 90_000 });
    for wanted in [
        json!({ "user": "admin", "action": "Control.Found", "outcome": "ok" }),
        json!({ "user": "admin", "action": "Users.ChangeUsers", "outcome": "ok" }),
        json!({ "user": "admin", "action": "Users.ChangeUsers", "outcome": "refused" }),
        json!({ "user": "admin", "action": "Backup.Export", "outcome": "ok" }),
        json!({ "user": "admin", "outcome": "ok", "what": { "action": "DRAIN", "nodes": [2] } }),
        json!({ "user": "ann", "action": "drop", "what": { "partition": ROOM } }),
        json!({ "user": "ann", "action": "max-age", "what": age }),
        json!({ "user": "ann", "action": "Admin.SetMaxAges", "outcome": "ok" }),
        json!({ "user": "ann", "action": "Oversight.Audit", "outcome": "denied" }),
        json!({ "user": "ann", "action": "read", "what": { "partition": "bank/1" }, "outcome": "denied" }),
        json!({ "user": null, "action": "Store.Routes", "outcome": "unauthenticated" }),
        json!({ "user": null, "action": "http", "outcome": "unauthenticated" }),
        json!({ "user": null, "action": "certificate", "outcome": "unauthenticated" }),
    ] {
        assert!(count(&lines, wanted.clone()) > 0, "{wanted} is not in {lines:#?}");
    }
    let has_address = |it: &Value| it["from"].as_str().is_some_and(|it| it.starts_with("127."));
    assert!(lines.iter().all(|line| has_address(line) || line["action"] == "read"));
    assert!(
        audit(&secured.cluster, "--user ann --log data").await.iter().all(|it| it["user"] == "ann")
    );
    assert_eq!(audit(&secured.cluster, "--since 2999-01-01").await, [] as [Value; 0]);

    let (stored, table) = (files(&secured.cluster), secured.cluster.run("audit").await.text());
    let hash = Token::parse(&token).unwrap().hash().to_string();
    for secret in ["secret", "mistyped", token.trim(), &hash, "\u{1b}"] {
        assert!(!stored.contains(secret) && !table.contains(secret), "{secret}");
    }
}

#[tokio::test]
async fn a_flood_of_drops_neither_fills_the_disk_nor_pushes_out_what_admins_did() {
    const DROPS: u64 = 3000;
    let (cluster, client) = crate::subscribe::one_node("audit_size = '120 KiB'").await;
    cluster.run("max-age --prefix old/ 1day").await.text();
    let drop = async |room: u64| client.drop_partition(format!("{room:0200}")).await.unwrap();
    join_all((0..DROPS).map(drop)).await;
    let lines = audit(&cluster, "").await;
    assert!(count(&lines, json!({ "action": "Admin.SetMaxAges" })) > 0);
    assert!(count(&lines, json!({ "action": "left-out" })) > 0 && files(&cluster).len() < 60 << 10);
    let left_out = async || cluster.metric(0, "flotilla_audit_left_out_total").await > 0;
    eventually("a metric says so", left_out).await;
}

#[tokio::test]
async fn a_denied_listing_has_a_line() {
    let secured = Secured::start().await;
    let request = v1::ListPartitionsRequest { prefix: "bank/".into(), ..Default::default() };
    let mut reader = secured.stub(&secured.token(&secured.reader), 0);
    assert_eq!(code(reader.list_partitions(request).await), Code::PermissionDenied);
    let line = json!({ "user": "reader", "what": { "partition": "bank/" }, "outcome": "denied" });
    eventually("it has a line", async || {
        count(&audit(&secured.cluster, "--log refused").await, line.clone()) > 0
    })
    .await;
}

#[tokio::test]
async fn an_admins_drop_is_in_the_log_that_no_tenant_can_fill() {
    let secured = Secured::start().await;
    secured.cluster.client().await.drop_partition("bank/1").await.unwrap();
    let line = json!({ "user": "admin", "action": "drop" });
    assert!(count(&audit(&secured.cluster, "--log admin").await, line) > 0);
}

#[tokio::test]
async fn an_export_that_its_caller_leaves_is_not_recorded_as_ok() {
    let secured = Secured::start().await;
    let client = secured.cluster.client().await;
    for key in 0..12 {
        let value =
            Vec::from_iter((0..1 << 19).map(|_| rand::random::<u16>()).flat_map(u16::to_le_bytes));
        client.put("bank/1", key.to_string(), value).await.unwrap();
    }
    let shard = client.routes().shard_of(b"bank/1").0;
    let leader = secured.cluster.leader_of("bank/1").await;
    let channel = secured.channel(&secured.cluster.dialer(), leader);
    let request = v1::ExportRequest { shard };
    drop(v1::backup_client::BackupClient::new(channel).export(request).await);
    let exports = async |outcome| {
        let lines = audit(&secured.cluster, "--log admin").await;
        count(&lines, json!({ "action": "Backup.Export", "outcome": outcome }))
    };
    eventually("it has a line", async || exports("ok").await + exports("unknown").await > 0).await;
    assert_eq!(exports("ok").await, 0);
}
