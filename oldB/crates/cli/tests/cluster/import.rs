//! `flotilla import` keeps times, and adds nothing twice.

use std::path::Path;
use std::process::Stdio;

use flotilla_types::LogRange;
use serde_json::json;

use crate::harness::{Cluster, eventually, flotilla};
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
    import(altered).await.fails(1, "line 100: up to here, the lines of room/1 differ");
    import(lines(99)).await.fails(1, "took 1 more lines for room/1");
    assert_holds_just(&cluster, 100).await;
    let since = cluster
        .run(&format!("read room/0 log --limit 1 --json --since {}", START_MS + 8))
        .await
        .json();
    assert_eq!(since["records"][0]["value"], "14");

    // Another file, whose second line is for a log that has moved on.
    let key = json!({"partition": "room/0", "key": "topic", "value": "boats"}).to_string();
    import(vec![key, line(7)])
        .await
        .fails(1, "line 2, of room/0: not applied: the record's time is before");
    assert_eq!(cluster.run("get room/0 topic").await.text(), "boats\n");
}
