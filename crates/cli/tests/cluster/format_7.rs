//! All that format 7 added is read from files that release 0.4 wrote. `fixtures/make.sh` says what they hold.

use std::collections::BTreeSet;
use std::process::Stdio;

use flotilla_client::LogRange;
use flotilla_control::stored_map;
use flotilla_disk::RealDisk;
use flotilla_types::NodeId;
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::backup::new_cluster;
use crate::harness::{Cluster, Outcome, PATIENCE, eventually, finish, flotilla};
use crate::upgrades::{
    FIXTURE_ADDR, FIXTURE_ADDR_TURN, Numbers, at_the_fixtures_address, copy, holds_the_room,
    holds_what_format_5_added,
};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/v7");

/// What a command printed as the fixtures were made.
fn answer(name: &str) -> String {
    let answers: Value = serde_json::from_str(include_str!("../fixtures/v7/answers.json")).unwrap();
    answers[name].as_str().unwrap().into()
}

fn numbers() -> Numbers {
    let [second, third, topic, logged, count] =
        ["second", "third", "topic", "logged", "count"].map(|name| answer(name).parse().unwrap());
    Numbers { second, third, topic, logged, count }
}

/// Its node has yet to start.
fn copy_of_the_fixture() -> Cluster {
    let mut cluster = Cluster::stopped(1, "");
    copy(&format!("{FIXTURES}/node"), &cluster.data_dir(0));
    cluster.set_flags(0, &format!("--advertise {FIXTURE_ADDR} --rack near --weight 2.5"));
    cluster.set_join(&[FIXTURE_ADDR.into()]);
    cluster.set_name(Some(answer("name").parse().unwrap()));
    cluster
}

async fn start(cluster: &mut Cluster) {
    cluster.restart(0);
    // No stamp proves a disk that has come from another machine, and it has no peer to ask.
    let addr = cluster.addr(0);
    eventually("it is vouched for", async || cluster.admin().vouch(1, &addr).await.is_ok()).await;
}

async fn values(cluster: &Cluster, room: &'static str) -> Vec<(u64, String)> {
    let (client, mut records, mut more) = (cluster.client().await, Vec::<(u64, _)>::new(), true);
    while more {
        let range = LogRange::From(records.last().map_or(0, |it| it.0 + 1));
        let page = client.read(room, "messages", range, 0).await.unwrap();
        more = page.more;
        let text = |value: &[u8]| String::from_utf8_lossy(value).into();
        records.extend(page.records.iter().map(|it| (it.position, text(&it.value))));
    }
    records
}

/// The first record that a member of the fixture's group is given.
async fn first_job(cluster: &Cluster) -> String {
    let line = "changes --group workers --prefix queue --log jobs --addr";
    let mut member = flotilla(&format!("{line} {}", cluster.address()));
    let mut member = member.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(member.stdout.take().unwrap()).lines();
    loop {
        let line = tokio::time::timeout(PATIENCE, lines.next_line()).await.unwrap();
        let line = line.unwrap().expect("the member has ended");
        if line.starts_with("record") {
            return line.rsplit('\t').next().unwrap().into();
        }
    }
}

async fn holds_all_the_data(cluster: &Cluster) {
    let numbers = numbers();
    assert_eq!(cluster.run("get room topic").await.text(), "boats");
    holds_the_room(cluster, &numbers).await;

    let archive = values(cluster, "archive").await.into_iter().map(|it| it.1);
    assert!(archive.eq((2..=2000u64).map(|n| format!("message {}", n.pow(4)))));

    let restored =
        [(numbers.second, "second"), (numbers.third, "third"), (numbers.logged, "logged")];
    for room in ["early-copy", "late-copy"] {
        assert_eq!(values(cluster, room).await, restored.map(|it| (it.0, it.1.into())), "{room}");
    }
    for room in ["early", "late"] {
        assert_eq!(cluster.run(&format!("get {room} delivered")).await.text(), "5");
    }
    let group = cluster.run("groups --json").await.json();
    assert!(group["prefix"] == "queue" && group["log"] == "jobs", "{group}");
}

#[test]
fn its_map_has_the_names_the_weight_the_ranks_the_standby_region_and_the_hold() {
    let cluster = copy_of_the_fixture();
    let map = stored_map(&RealDisk::new(cluster.data_dir(0)).unwrap()).unwrap().unwrap();
    assert_eq!((map.format().0, map.name()), (7, cluster.name()));
    assert!(map.lineage().has_had(Some(answer("first_name").parse().unwrap())));
    let preferences = map.preferences();
    assert_eq!(preferences.weight(NodeId(1)).hundredths(), 250);
    assert_eq!(preferences.ranks, [BTreeSet::from(["near".into()])]);
    assert_eq!(preferences.standby, BTreeSet::from(["far".into()]));
    assert!(map.hold().is_some());
}

#[tokio::test]
async fn its_data_directory_opens_whole_and_its_cursor_offset_and_group_go_on() {
    let _turn = FIXTURE_ADDR_TURN.lock().await;
    let mut cluster = copy_of_the_fixture();
    start(&mut cluster).await;
    at_the_fixtures_address(&cluster, async {
        holds_all_the_data(&cluster).await;
        assert!(cluster.gauge(0, "flotilla_engine_sealed_bytes").await > 0.0);
        assert_eq!(first_job(&cluster).await, "unseen");
        let audited = cluster.run("audit --user ops --log admin --json").await.text();
        assert!(audited.contains("REVOKE"), "{audited}");

        let cursor = cluster.data_dir(0).with_file_name("cursor");
        copy(&format!("{FIXTURES}/cursor"), &cursor);
        let changes = format!("changes --once --cursor {}", cursor.display());
        let changes = cluster.run(&changes).await.text();
        assert!(changes.contains("late\tlasting") && changes.contains("closed"), "{changes}");
        assert!(!changes.contains("archive") && !changes.contains("reset"), "{changes}");
        let offset = include_str!("../fixtures/v7/offset");
        holds_what_format_5_added(&cluster, offset, "twothree").await;

        // The recovery said that the disks had gone back, so every shard refuses the name from before it.
        let stale = format!("get room topic --addr {}@{}", answer("first_name"), cluster.addr(0));
        finish(flotilla(&stale)).await.fails(1, "recover");
    })
    .await;
}

#[tokio::test]
async fn it_is_finalized_and_keeps_its_name_and_all_its_data_through_a_crash() {
    let _turn = FIXTURE_ADDR_TURN.lock().await;
    let mut cluster = copy_of_the_fixture();
    start(&mut cluster).await;
    at_the_fixtures_address(&cluster, async {
        assert_eq!(cluster.run("upgrade --json").await.json()["format"], 7);
        assert_eq!(cluster.run("upgrade --finalize --json").await.json()["format"], 8);
        cluster.run("put upgraded format eight").await.text();
    })
    .await;
    cluster.kill([0]);
    start(&mut cluster).await;
    at_the_fixtures_address(&cluster, async {
        holds_all_the_data(&cluster).await;
        assert_eq!(first_job(&cluster).await, "unseen");
        assert_eq!(cluster.run("get upgraded format").await.text(), "eight");
    })
    .await;
}

#[tokio::test]
async fn its_users_keep_their_tokens_their_rights_and_their_revocation() {
    let _turn = FIXTURE_ADDR_TURN.lock().await;
    let mut cluster = copy_of_the_fixture();
    cluster.set_host(*FIXTURE_ADDR.parse::<std::net::SocketAddrV4>().unwrap().ip());
    cluster.secure().await;
    start(&mut cluster).await;
    let run_as = async |token: &str, line: &str| -> Outcome {
        let mut command = flotilla(&format!("{line} --addr {}", cluster.address()));
        command.env("FLOTILLA_TLS_CA", cluster.certs().join("ca.crt"));
        command.env("FLOTILLA_TOKEN", answer(token));
        finish(command).await
    };
    at_the_fixtures_address(&cluster, async {
        assert_eq!(cluster.run("get room topic").await.text(), "boats");
        assert_eq!(run_as("token", "get room topic").await.text(), "boats");
        run_as("token", "put room topic ships").await.fails(1, "role");
        run_as("token", "get early lasting").await.fails(1, "prefix");
        run_as("revoked_token", "get room topic").await.fails(1, "token");
        let users = cluster.run("user export").await.text();
        let lines = ["revoked = [\"former\"]", "weight = 4", "max_rate = 2000"];
        assert!(lines.iter().all(|line| users.contains(line)), "{users}");
    })
    .await;
}

#[tokio::test]
async fn its_backup_and_its_encrypted_backup_have_their_digests_and_are_restored() {
    for options in [
        format!("backup --digest {}", answer("digest")),
        format!(
            "encrypted --digest {} --key-file {FIXTURES}/backup.key",
            answer("encrypted_digest")
        ),
    ] {
        let cluster = new_cluster(1, 2).await;
        cluster.run(&format!("restore {FIXTURES}/{options}")).await.text();
        holds_all_the_data(&cluster).await;
        assert_eq!(first_job(&cluster).await, "seen");
        holds_what_format_5_added(&cluster, "-1", "onetwothree").await;
    }
}
