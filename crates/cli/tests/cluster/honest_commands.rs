//! A command does what the documents say, says what it did, and keeps users' text from its terminal.

use std::time::Duration;

use flotilla_client::{Options, Routes};
use flotilla_known_issue::known_issue;
use rustix::process::Signal;
use serde_json::json;
use tokio::process::Command;

use crate::changes::balancer;
use crate::harness::{BINARY, Cluster, Outcome, PATIENCE, finish, run, run_into_a_closed_pipe};

/// Runs `script` in a shell, where `f` is the command. With `on_a_terminal`, its output goes to one.
pub async fn shell(cluster: &Cluster, script: &str, on_a_terminal: bool) -> Outcome {
    let script = format!("f() {{ '{BINARY}' \"$@\"; }}; {script}");
    let mut command = Command::new(if on_a_terminal { "script" } else { "sh" });
    match on_a_terminal {
        true => command.args(["--quiet", "--return", "--command", &script, "/dev/null"]),
        false => command.args(["-c", &script]),
    };
    command.env("FLOTILLA_ADDR", cluster.addrs().join(",")).env("SHELL", "/bin/sh");
    command.stdin(std::process::Stdio::null());
    finish(command).await
}

#[tokio::test]
async fn a_value_of_dash_is_standard_input_in_every_command_and_step() {
    let cluster = Cluster::start().await;
    let position = cluster.run("append room log first --json").await.json()["position"].clone();
    let (get, read) = ("get room k", "read room log --latest 1");
    for (number, (write, check)) in [
        ("put room k -".into(), get),
        ("batch room put k - put other 1".into(), get),
        ("batch room put-ttl k - 1h".into(), get),
        (format!("replace room log {position} -"), read),
        (format!("batch room replace log {position} -"), read),
        ("append room log -".into(), read),
        (String::from("batch room append log -"), read),
    ]
    .iter()
    .enumerate()
    {
        shell(&cluster, &format!("printf piped-{number} | f {write}"), false).await.text();
        let expected = format!("piped-{number}{}", if *check == get { "" } else { "\n" });
        assert!(cluster.run(check).await.text().ends_with(&expected), "{write}");
    }
    cluster.run("batch room put a - put b -").await.fails(2, "only one value");
    cluster.run("get room a").await.fails(3, "no such key");
}

#[tokio::test]
async fn a_command_that_removes_nothing_says_so_and_names_what_was_probably_meant() {
    let cluster = Cluster::start().await;
    cluster.run("batch room append messages hello put topic boats").await.text();

    let of_a_log = cluster.run("delete room messages").await;
    assert!(of_a_log.stderr.contains("flotilla drop --log"), "{of_a_log:?}");
    assert_eq!(of_a_log.text(), "nothing to delete: no key messages\n");
    let of_nothing = cluster.run("delete room absent --json").await.json();
    assert!(of_nothing["deleted"] == false && of_nothing["leader"].is_u64(), "{of_nothing}");
    assert!(cluster.run("delete room absent --if-absent").await.text().starts_with("nothing"));
    cluster.run("delete room absent --if-exists").await.fails(3, "absent does not exist");
    for line in ["drop room --log topic", "trim room topic 1"] {
        let of_a_key = cluster.run(line).await;
        assert!(of_a_key.stderr.contains("flotilla delete"), "{of_a_key:?}");
    }
    for line in ["drop room --log topic", "drop room --prefix messages", "drop elsewhere"] {
        assert!(cluster.run(line).await.text().starts_with("found nothing"), "{line}");
    }
    cluster.run("erase room messages 999").await.fails(3, "no record at that position");

    let delete =
        format!("delete room topic --request-id {}", flotilla_types::RequestId::generate());
    assert_eq!(cluster.run(&delete).await.text(), "deleted\n");
    assert_eq!(cluster.run(&format!("{delete} --json")).await.json()["deleted"], json!(true));
    assert_eq!(cluster.run("drop room").await.text(), "dropped the partition room\n");
}

#[tokio::test]
async fn users_text_is_escaped_on_a_terminal_and_untouched_in_a_pipe() {
    let cluster = Cluster::start().await;
    let client = cluster.client().await;
    let text = "é\n999\tforged\x1b[2J\u{9b}2J\u{202e}\\n";
    client.put(text, text, text).await.unwrap();
    client.append(text, text, text).await.unwrap();
    let name = r#""$(f list)""#;
    for line in ["list", "list N", "get N N", "scan N", "read N N", "follow N N --limit 1"] {
        let end = if line.starts_with("get") { "" } else { "\n" };
        let line = format!("f {}", line.replace('N', name));
        assert!(
            shell(&cluster, &line, false).await.text().ends_with(&format!("{text}{end}")),
            "{line}"
        );
        let shown = shell(&cluster, &line, true).await.text();
        let escaped = r"é\n999\tforged\u{1b}[2J\u{9b}2J\u{202e}\\n";
        assert!(
            shown.trim_end().ends_with(escaped) && shown.lines().count() == 1,
            "{line}: {shown:?}"
        );
    }
    let json = shell(&cluster, &format!("f get {name} {name} --json"), true).await.text();
    assert_eq!(serde_json::from_str::<serde_json::Value>(&json).unwrap()["value"], text);
    let error = shell(&cluster, &format!("f put {name} {name} v --if-absent"), true).await.stdout;
    for shown in [json, error] {
        assert!(
            shown.contains("forged")
                && !shown.trim_end().contains(['\n', '\x1b', '\u{9b}', '\u{202e}']),
            "{shown:?}"
        );
    }
}

#[tokio::test]
async fn the_exit_status_tells_what_became_of_a_write_though_nothing_can_be_printed() {
    let cluster = Cluster::start().await;
    let counted = shell(&cluster, "f increment room count 41 >/dev/full", false).await;
    assert!(counted.status == Some(0) && counted.stderr.ends_with("\n41\n"), "{counted:?}");
    for (line, status) in [
        ("increment room count", 0),
        ("trim room count 1", 0), // It notes that this is a key.
        ("max-age --prefix elsewhere/ 90days", 0),
        ("put room count 0 --if-absent", 3),
        ("get room count", 1),
    ] {
        let outcome =
            shell(&cluster, &format!("f {line} --timeout 90s >/dev/full 2>&1"), false).await;
        assert_eq!(outcome.status, Some(status), "{line}");
    }
    assert_eq!(cluster.run("get room count --json").await.json()["value"], "42");
}

#[tokio::test]
async fn a_value_that_looks_like_a_call_for_help_is_bad_usage() {
    for line in [
        "append room log -hello",
        "put room key -h",
        "put help key --help",
        "put -h key value",
        "batch room put key -hi",
        "drop -hall",
    ] {
        run(line).await.fails(2, "put `--` before");
    }
    for line in ["-h", "--help", "help", "help put", "put -h", "cert token --help", "cert help"] {
        assert!(run(line).await.text().contains("Usage:"), "{line}");
    }
}

#[tokio::test]
async fn a_read_since_a_time_goes_by_the_zone_that_it_names() {
    let cluster = Cluster::start().await;
    cluster.run("append room log Ahoy").await.text();
    let read = async |hours, zone| {
        let time = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(hours);
        let since = format!("{}[{zone}]", time.strftime("%FT%T"));
        shell(&cluster, &format!("export TZ=UTC; f read room log --since '{since}'"), false).await
    };
    // Tokyo is nine hours ahead.
    assert!(read(8, "Asia/Tokyo").await.text().contains("Ahoy"));
    assert_eq!(read(10, "Asia/Tokyo").await.text(), "");
    read(8, "Asia/Nowhere").await.fails(2, "Asia/Nowhere");
}

#[tokio::test]
async fn a_read_of_many_logs_says_which_were_trimmed() {
    let cluster = Cluster::start().await;
    cluster.run("batch room append cut old append whole old").await.text();
    let mark = cluster.run("append room cut new --json").await.json()["position"].clone();
    cluster.run(&format!("trim room cut {mark}")).await.text();
    let script = r"printf 'room\tcut\nroom\twhole\n' | f read --many - --from 1";
    let note = format!("note: cut of room: the records before position {mark} were trimmed\n");
    assert_eq!(shell(&cluster, script, false).await.stderr, note);
}

#[tokio::test]
async fn a_value_that_is_copied_through_a_pipe_keeps_its_bytes() {
    let cluster = Cluster::start().await;
    let client = cluster.client().await;
    for value in [&b"\0\xffbytes"[..], b"a line\n", b""] {
        client.put("room", "original", value).await.unwrap();
        shell(&cluster, "f get room original | f put room copy -", false).await.text();
        assert_eq!(client.get("room", "copy").await.unwrap().unwrap().value, value);
    }
}

#[tokio::test]
async fn a_closed_pipe_hides_neither_a_failed_read_nor_a_damaged_log() {
    let mut cluster = Cluster::stopped(1, "");
    cluster.found(1, 1).await;
    // More than `inspect` buffers.
    let client = cluster.client().await;
    for _ in 0..300 {
        client.append("room", "log", "hay").await.unwrap();
    }
    for record in ["a-needle", "more", "and-more"] {
        client.append("room", "log", record).await.unwrap();
    }
    let logs = cluster.data_dir(0).with_extension("logs");
    std::fs::write(&logs, format!("{}\tlog\nroom\tlog\n", "x".repeat(2000))).unwrap();
    let read = format!("read --many {} --addr {}", logs.display(), cluster.addr(0));
    run_into_a_closed_pipe(&read).await.fails(1, "could not be read");

    cluster.kill([0]);
    let inspect = format!("inspect {}", cluster.data_dir(0).display());
    let log = run(&format!("{inspect} --json")).await.json();
    assert_eq!(run_into_a_closed_pipe(&format!("{inspect} --records")).await.status, Some(0));
    for segment in log["segments"].as_array().unwrap() {
        let path = cluster.data_dir(0).join(segment["path"].as_str().unwrap());
        let mut bytes = std::fs::read(&path).unwrap();
        while let Some(at) = bytes.windows(8).position(|it| it == b"a-needle") {
            bytes[at] = b'A';
        }
        std::fs::write(path, bytes).unwrap();
    }
    run_into_a_closed_pipe(&format!("{inspect} --records")).await.fails(1, "damaged");
}

#[tokio::test]
async fn changes_once_fails_if_its_reader_has_gone() {
    let mut cluster = Cluster::stopped(1, "");
    cluster.found(1, 1).await;
    cluster.run("put room topic Boats").await.text();
    let once = format!("changes --once --addr {}", cluster.addr(0));
    run_into_a_closed_pipe(&once).await.fails(1, "stopped before it had caught up");
}

#[tokio::test]
async fn changes_once_fails_beside_a_shard_with_no_majority_while_another_is_written() {
    changes_once_fails_while_written(|cluster, node| cluster.kill([node]), false, PATIENCE).await;
}

#[tokio::test]
async fn changes_once_fails_beside_a_shard_with_no_majority_while_a_node_forwards_for_it() {
    changes_once_fails_while_written(|cluster, node| cluster.kill([node]), true, PATIENCE / 2)
        .await;
}

#[tokio::test]
#[known_issue("once-waits-beside-writes", fails_with = "it is still waiting", sometimes)]
async fn changes_once_fails_beside_a_shard_whose_majority_is_frozen_while_another_is_written() {
    let freeze = |cluster: &mut Cluster, node| cluster.signal(node, Signal::STOP);
    changes_once_fails_while_written(freeze, false, Duration::from_secs(15)).await;
}

#[tokio::test]
async fn changes_once_fails_beside_a_shard_whose_majority_is_frozen_while_a_node_forwards_for_it() {
    let freeze = |cluster: &mut Cluster, node| cluster.signal(node, Signal::STOP);
    changes_once_fails_while_written(freeze, true, PATIENCE / 2).await;
}

async fn changes_once_fails_while_written(
    fail: fn(&mut Cluster, usize),
    is_forwarded: bool,
    within: Duration,
) {
    let mut cluster = Cluster::stopped(5, "");
    cluster.found(5, 12).await;
    cluster.await_whole().await;
    let client = &cluster.client().await;
    let routes = Routes::discover(&cluster.addrs(), &Options::default()).await.unwrap();
    let replicas = |room: &str| routes.replicas(routes.shard_of(room.as_bytes()));
    // A balancer leads to the first node.
    let mut doomed = replicas("lobby").to_vec();
    doomed.retain(|&it| !is_forwarded || routes.addr(it) != Some(&cluster.addr(0)));
    let doomed = &doomed[..2];
    let addrs = if is_forwarded { balancer(&cluster).await } else { cluster.addrs().join(",") };
    let mut rooms = (0..1000).map(|it| format!("room-{it}"));
    let live = rooms.find(|room| !doomed.iter().all(|it| replicas(room).contains(it))).unwrap();
    let is_doomed = |addr: String| doomed.iter().any(|&it| routes.addr(it) == Some(&addr));
    for node in Vec::from_iter(cluster.nodes().filter(|&it| is_doomed(cluster.addr(it)))) {
        fail(&mut cluster, node);
    }
    let write = async {
        loop {
            _ = client.put(live.clone(), "topic", "Boats").await;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    // It asks a node to forward only after 3 s.
    let seconds = if is_forwarded { 6 } else { 3 };
    let line = format!("changes --once --timeout {seconds}s --addr {addrs}");
    tokio::select! {
        once = tokio::time::timeout(within, run(&line)) => {
            let once = once.expect("it is still waiting");
            assert!(once.status == Some(1) && once.stderr.contains("want of a leader"), "{once:?}")
        }
        () = write => {}
    }
}
