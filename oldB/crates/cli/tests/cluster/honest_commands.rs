//! A command does what the documents say, says what it did, and keeps users' text from its terminal.

use serde_json::json;
use tokio::process::Command;

use crate::harness::{BINARY, Cluster, Outcome, finish};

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
        assert!(cluster.run(check).await.text().ends_with(&format!("piped-{number}\n")), "{write}");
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
        let line = format!("f {}", line.replace('N', name));
        assert!(
            shell(&cluster, &line, false).await.text().ends_with(&format!("{text}\n")),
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
