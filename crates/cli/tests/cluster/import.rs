//! `flotilla import` keeps times, and adds nothing twice.

use std::path::Path;
use std::process::Stdio;

use flotilla_types::LogRange;
use serde_json::json;

use crate::harness::{Cluster, Outcome, eventually, flotilla};
use crate::honest_commands::shell;

const ROOMS: u64 = 7;
const START_MS: u64 = 1_600_000_000_000;

fn line(number: u64) -> String {
    let room = format!("room/{}", number % ROOMS);
    json!({"partition": room, "log": "log", "time_ms": START_MS + number, "value": number})
        .to_string()
}

fn save(file: &Path, lines: impl IntoIterator<Item = String>) -> String {
    std::fs::write(file, Vec::from_iter(lines).join("\n")).unwrap();
    format!("import {} --json", file.display())
}

async fn assert_holds_just(cluster: &Cluster, lines: u64) {
    let client = cluster.client().await;
    for room in 0..ROOMS {
        let (mut found, mut from) = (Vec::new(), Some(0));
        while let Some(position) = from {
            let page = client
                .read(format!("room/{room}"), "log", LogRange::From(position), 0)
                .await
                .unwrap();
            from = page.records.last().map(|last| last.position + 1);
            found.extend(page.records.into_iter().map(|it| (it.time.0, it.value)));
        }
        let expected =
            (room..lines).step_by(ROOMS as usize).map(|it| (START_MS + it, it.to_string().into()));
        assert!(found.iter().cloned().eq(expected), "room/{room} has {} records", found.len());
    }
}

#[tokio::test]
async fn an_import_that_is_killed_and_then_run_twice_at_once_through_a_failover_adds_each_line_once()
 {
    const LINES: u64 = 400_000;
    let (mut cluster, file) = (Cluster::start().await, tempfile::NamedTempFile::new().unwrap());
    let (client, leader) = (cluster.client().await, cluster.leader_of("room/0").await);
    let import = save(file.path(), (0..LINES).map(line));
    let import = format!("{import} --timeout 90s --addr {}", cluster.addrs().join(","));
    let start = || flotilla(&import).stdout(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    let end = async || client.read("room/0", "log", LogRange::LATEST, 1).await.unwrap().end;

    let (mut first, mut follower) = (start(), client.follow("room/0", "log", 0));
    follower.next().await.unwrap();
    first.kill().await.unwrap();
    let (killed_at, mut others) = (end().await, [start(), start()]);
    eventually("the reruns are under way", async || {
        end().await > killed_at || others[0].try_wait().unwrap().is_some()
    })
    .await;
    cluster.kill([leader]);
    for mut other in others {
        assert!(other.wait().await.unwrap().success());
    }
    assert_holds_just(&cluster, LINES).await;
}

#[tokio::test]
async fn a_rerun_takes_only_what_is_new_and_a_file_that_differs_or_has_a_bad_line_changes_nothing()
{
    let (cluster, file) = (Cluster::start().await, tempfile::NamedTempFile::new().unwrap());
    let import = async |lines: Vec<String>| cluster.run(&save(file.path(), lines)).await;
    let lines = |count| Vec::from_iter((0..count).map(line));

    import([lines(70), vec!["{oops".into()]].concat())
        .await
        .fails(1, "nothing was imported: line 71");
    assert_holds_just(&cluster, 0).await;
    assert_eq!(
        import(lines(70)).await.json(),
        json!({"imported": 70, "skipped": 0, "partitions": 7})
    );
    assert_eq!(
        import(lines(100)).await.json(),
        json!({"imported": 30, "skipped": 70, "partitions": 7})
    );
    let piped = format!("cat {} | f import - --json", file.path().display());
    assert_eq!(shell(&cluster, &piped, false).await.json()["skipped"], 100);

    let mut altered = lines(100);
    altered[50] = altered[50].replace("\"value\":50", "\"value\":5");
    import(altered)
        .await
        .fails(1, "nothing was imported: line 2, for the log log of room/1: the lines differ");
    import(lines(99))
        .await
        .fails(1, "the log log of room/1: an earlier import of this part took 1 more lines");
    assert_holds_just(&cluster, 100).await;
    let since = cluster
        .run(&format!("read room/0 log --limit 1 --json --since {}", START_MS + 8))
        .await
        .json();
    assert_eq!(since["records"][0]["value"], "14");

    // Another file, for a log that has taken a live record since.
    cluster.run("append room/0 log live").await.text();
    let key = json!({"partition": "room/0", "key": "topic", "value": "boats"}).to_string();
    cluster
        .run(&(save(file.path(), [key, line(700)]) + " --part next"))
        .await
        .fails(1, "line 2, for the log log of room/0: not applied: the record's time is before");
    assert_eq!(cluster.run("get room/0 topic").await.text(), "boats");
}

/// Imports records into a log of `room`. Each is given as `TEXT@SECONDS`.
async fn import_records(cluster: &Cluster, room: &str, log: &str, records: &str) -> Outcome {
    import_records_with(cluster, room, log, records, "").await
}

async fn import_records_with(
    cluster: &Cluster,
    room: &str,
    log: &str,
    records: &str,
    flags: &str,
) -> Outcome {
    let file = tempfile::NamedTempFile::new().unwrap();
    let lines = records.split(' ').map(|record| {
        let (text, seconds) = record.split_once('@').unwrap();
        let time = START_MS + 1000 * seconds.parse::<u64>().unwrap();
        json!({"partition": room, "log": log, "time_ms": time, "value": text}).to_string()
    });
    cluster.run(format!("{} {flags}", save(file.path(), lines)).trim_end()).await
}

async fn texts(cluster: &Cluster, room: &str, log: &str) -> String {
    let page = cluster.run(&format!("read {room} {log} --from 0 --json")).await.json();
    page["records"].as_array().unwrap().iter().map(|it| it["value"].as_str().unwrap()).collect()
}

#[tokio::test]
async fn a_rerun_after_the_first_line_was_edited_is_refused_and_repeats_no_record() {
    let cluster = Cluster::start().await;
    for (room, first, edited) in [
        ("text", "a@1 b@1 c@1", "x@1 b@1 c@1"),
        ("only-line", "a@1", "x@1"),
        ("removed", "a@1 b@2", "b@2 c@3"),
        ("inserted", "a@1", "x@1 a@1"),
        ("later", "a@1", "a@2"),
        ("time-zone", "a@1 b@2", "a@3601 b@3602 c@3603"),
        ("later-and-text", "a@1 b@2 c@3", "x@3601 b@3602 c@3603"),
    ] {
        import_records(&cluster, room, "log", first).await.json();
        let before = texts(&cluster, room, "log").await;
        let rerun = import_records(&cluster, room, "log", edited).await;
        assert_eq!(texts(&cluster, room, "log").await, before, "{room}");
        rerun.fails(1, "may be an edited copy of one that was imported");
    }

    // What was dropped no longer shows in the log, and must not come back either.
    import_records(&cluster, "dropped", "log", "a@1 b@2").await.json();
    cluster.run("drop dropped --log log").await.text();
    import_records(&cluster, "dropped", "log", "x@1 b@2").await.fails(1, "may be an edited copy");
    assert_eq!(texts(&cluster, "dropped", "log").await, "");
}

#[tokio::test]
async fn several_files_go_into_one_partition_once_each_whether_rerun_renamed_or_joined() {
    let cluster = Cluster::start().await;
    for (log, records, flags, imported) in [
        ("log", "a@1 b@2", "", Ok(2)),
        ("other", "a@1 z@2", "", Ok(2)),
        ("log", "c@3", "--part second", Ok(1)),
        ("log", "a@1 b@2", "", Ok(0)),
        ("log", "c@3", "", Err("took 1 more lines")),
        ("log", "c@3", "--part second", Ok(0)),
        ("log", "a@1 b@2", "--part renamed", Err("its time is before")),
        ("log", "a@1 b@2 c@3", "", Err("a further part has been imported since")),
        ("log", "c@3 d@3", "--part second", Ok(1)),
        ("log", "a@3 e@5", "--part third", Ok(2)),
    ] {
        let outcome = import_records_with(&cluster, "room", log, records, flags).await;
        match imported {
            Ok(count) => assert_eq!(outcome.json()["imported"], count, "{records}"),
            Err(cause) => outcome.fails(1, cause),
        }
    }
    assert_eq!(texts(&cluster, "room", "log").await, "abcdae");
    assert_eq!(texts(&cluster, "room", "other").await, "az");
}

#[tokio::test]
async fn a_rerun_of_a_named_part_after_any_edit_is_refused_and_repeats_no_record() {
    let cluster = Cluster::start().await;
    for (room, part) in [("alone", "b@2 c@3"), ("joined", "z@0 a@1 b@2 c@3")] {
        import_records(&cluster, room, "log", "z@0 a@1").await.json();
        import_records_with(&cluster, room, "log", part, "--part may").await;
        import_records_with(&cluster, room, "log", "b@2 c@3", "--part may").await.json();
        for flags in ["--part may", ""] {
            let rerun = import_records_with(&cluster, room, "log", "x@3602 c@3603", flags).await;
            assert_eq!(texts(&cluster, room, "log").await, "zabc", "{room} {flags}");
            rerun.fails(1, "give it a number of its own: --part 2");
        }
    }
}

#[tokio::test]
async fn a_new_part_that_may_or_may_not_repeat_the_last_lines_is_refused_until_it_is_joined() {
    let cluster = Cluster::start().await;
    for (room, imported, part, joined, whole) in [
        ("vote", "a@1", "a@1 b@2", "a@1 a@1 b@2", "aab"),
        ("joined", "a@1 b@2", "b@2", "a@1 b@2", "ab"),
    ] {
        import_records(&cluster, room, "log", imported).await.json();
        let refused = import_records_with(&cluster, room, "log", part, "--part next").await;
        refused.fails(1, "add this file to the end of the last one");
        import_records(&cluster, room, "log", joined).await.json();
        assert_eq!(texts(&cluster, room, "log").await, whole);
    }
}

#[tokio::test]
async fn a_file_that_one_room_refuses_fills_no_other() {
    let (cluster, file) = (Cluster::start().await, tempfile::NamedTempFile::new().unwrap());
    cluster.run(&save(file.path(), [line(0)])).await.json();
    let next = save(file.path(), (1..70).map(line));
    cluster.run(&next).await.fails(1, "nothing was imported: line 7, for the log log of room/0");
    assert_holds_just(&cluster, 1).await;
    cluster.run(&format!("{next} --part 2")).await.json();
    assert_holds_just(&cluster, 70).await;
}

#[tokio::test]
async fn no_rerun_of_files_with_keys_undoes_a_live_write_whether_alone_joined_or_edited() {
    let (cluster, file) = (Cluster::start().await, tempfile::NamedTempFile::new().unwrap());
    let import = async |keys: &[(&str, &str)], flags: &str| {
        let line =
            |(key, value): &_| json!({"partition": "room", "key": key, "value": value}).to_string();
        cluster.run(&(save(file.path(), keys.iter().map(line)) + flags)).await
    };
    let (topic, member) = (("topic", "boats"), ("member", "eve"));
    import(&[topic], "").await.json();
    import(&[member], " --part members").await.json();
    assert_eq!(cluster.run("get room topic").await.text().trim_end(), "boats");
    cluster.run("batch room put topic live if-exists member delete member").await.text();
    for (keys, flags) in [(&[topic][..], ""), (&[member], " --part members")] {
        assert_eq!(import(keys, flags).await.json()["imported"], 0);
    }
    for joined in [[topic, member], [member, topic]] {
        import(&joined, "").await.fails(1, "a further part has been imported since");
    }
    import(&[topic, ("mood", "calm")], " --part mood").await.fails(1, "add --after");
    import(&[("topic", "ships")], "").await.fails(1, "may be an edited copy");
    assert_eq!(cluster.run("get room topic").await.text().trim_end(), "live");
    cluster.run("get room member").await.fails(3, "no such key");
    import(&[("topic", "ships")], " --part ships --after members").await.json();
    assert_eq!(cluster.run("get room topic").await.text().trim_end(), "ships");
}

#[tokio::test]
async fn an_export_that_holds_an_imports_bookkeeping_is_imported_whole() {
    let (cluster, file) = (Cluster::start().await, tempfile::NamedTempFile::new().unwrap());
    let records = |count| (0..count).map(|number| line(number * ROOMS));
    cluster.run(&save(file.path(), records(5000))).await.json();
    let ledger = cluster.run("scan room/0 --json").await.json()["items"][0].clone();
    cluster.run("batch room/0 drop-partition").await.text();
    let key = json!({"partition": "room/0", "key": ledger["key"], "value": ledger["value"]});
    let export = save(file.path(), [key.to_string()].into_iter().chain(records(5003)));
    assert_eq!(
        cluster.run(&export).await.json(),
        json!({"imported": 5003, "skipped": 0, "partitions": 1})
    );
}

#[tokio::test]
async fn a_short_pipe_needs_no_temporary_folder() {
    let piped = format!("export TMPDIR=/missing; echo '{}' | f import - --json", line(0));
    assert_eq!(shell(&Cluster::start().await, &piped, false).await.json()["imported"], 1);
}

#[tokio::test]
async fn a_part_that_overlaps_the_last_undoes_no_live_write_though_it_is_later_than_the_first() {
    let (cluster, file) = (Cluster::start().await, tempfile::NamedTempFile::new().unwrap());
    let import = async |part: &str, month: u64, keys: [&str; 2]| {
        let keys = keys.map(|key| json!({"partition": "room", "key": key, "value": "old"}));
        let record =
            json!({"partition": "room", "log": part, "time_ms": START_MS + month, "value": 1});
        let lines = keys.into_iter().chain([record]).map(|line| line.to_string());
        cluster.run(&format!("{} --part {part}", save(file.path(), lines))).await
    };
    import("january", 1, ["ann", "bob"]).await.json();
    import("february", 2, ["topic", "eve"]).await.json();
    cluster.run("put room topic live").await.text();
    import("more", 2, ["pin", "topic"]).await.fails(1, "comes after part february");
}

#[tokio::test]
async fn a_part_that_comes_late_changes_nothing_though_the_later_one_had_no_record() {
    let (cluster, file) = (Cluster::start().await, tempfile::NamedTempFile::new().unwrap());
    let role = |value| json!({"partition": "room/0", "key": "role", "value": value}).to_string();
    cluster.run(&(save(file.path(), [role("member")]) + " --part 3")).await.json();
    let late = save(file.path(), [role("admin"), line(0)]) + " --part 2";
    cluster.run(&late).await.fails(1, "part 3 came first");
    assert_eq!(cluster.run("get room/0 role").await.text(), "member");
    assert_holds_just(&cluster, 0).await;
}

#[tokio::test]
async fn a_file_with_a_time_that_the_servers_have_yet_to_reach_is_refused_whole() {
    let cluster = crate::backup::new_cluster(1, 1).await;
    let (file, now) = (tempfile::NamedTempFile::new().unwrap(), flotilla_types::WallTime::now());
    let ahead = json!({"partition": "other", "log": "log", "time_ms": now.0 + 55_000, "value": 1});
    let refused = cluster.run(&save(file.path(), [line(0), ahead.to_string()])).await;
    refused.fails(1, "nothing was imported: line 2: its time is in the future");
    assert_holds_just(&cluster, 0).await;
}
