//! Files and flags as people save and type them mean what was meant, or get a message that says why not.

use std::fs;

use crate::harness::{Cluster, eventually, finish, flotilla};

#[tokio::test]
async fn credentials_may_begin_with_a_byte_order_mark_or_an_accented_comment() {
    let mut cluster = Cluster::stopped(1, "\u{feff}memory = '256 MiB'\r\n");
    cluster.secure().await;
    let token = cluster.cert("token reader --role read").await;
    let resave = |name: &str, start: &str| {
        let path = cluster.certs().join(name);
        let text = format!("{start}{}", fs::read_to_string(&path).unwrap());
        fs::write(path, text.replace('\n', "\r\n")).unwrap();
    };
    for name in ["ca.crt", "ca.key", "node.key", "client.admin.crt", "access.toml"] {
        resave(name, "\u{feff}");
    }
    ["node.crt", "client.admin.key"].into_iter().for_each(|name| resave(name, "# Zürich\n"));
    // As when two such files are joined, to change from one authority to another.
    let mut other = Cluster::stopped(0, "");
    other.secure().await;
    resave("ca.crt", &fs::read_to_string(other.certs().join("ca.crt")).unwrap());
    cluster.restart_all();
    cluster.run("init --shards 1").await.text();

    let path = cluster.certs().join("token");
    let get = format!("get room key --token-file {}", path.display());
    fs::write(&path, format!("\u{feff}{token}\r\n")).unwrap();
    assert_eq!(cluster.run(&get).await.status, Some(3));
    fs::write(&path, format!("é{token}")).unwrap();
    cluster.run(&get).await.fails(2, "accent");
}

#[tokio::test]
async fn a_setting_that_could_mean_something_else_is_refused() {
    let cluster = Cluster::stopped(1, "");
    for (setting, complaint) in [
        ("stamp_dir = '~/stamps'", "`~` is not expanded"),
        ("stamp_dir = ''", "the path is empty"),
        ("dead_after = '5M'", "minutes or months"),
        ("request_id_window = '10M'", "minutes or months"),
        ("catch_up_rate = '100 Mb'", "bits or bytes"),
        ("catch_up_rate = '1 MB'\ncatch_up_budget = false", "limits nothing"),
    ] {
        cluster.configure(setting);
        cluster.try_node(0, 0).await.fails(2, complaint);
    }
    for (line, complaint) in [
        ("max-age room log 5M", "minutes or months"),
        ("backup ~/backup", "`~` is not expanded"),
        ("backup backup --rate 100Mb", "bits or bytes"),
        ("cert ca --dir=~/certs", "`~` is not expanded"),
        ("local --dir=$HOME/data", "`$` is not expanded"),
        ("node --data-dir=~/data --listen x --join x:1", "`~` is not expanded"),
    ] {
        let mut command = flotilla(line);
        command
            .current_dir(cluster.data_dir(0).parent().unwrap())
            .env("FLOTILLA_ADDR", cluster.addr(0));
        finish(command).await.fails(2, complaint);
    }
}

#[tokio::test]
async fn a_node_logs_its_memory_and_points_out_settings_that_are_probably_slips() {
    let mut cluster =
        Cluster::stopped(1, "memory = '1 TiB'\ncatch_up_rate = 100\ndead_after = '5ms'");
    cluster.set_env("FLOTILLA_LOG", "warning");
    cluster.restart(0);
    eventually("it listens", async || cluster.log_text(0).contains("listening")).await;
    let log = cluster.log_text(0);
    for wanted in
        ["memory=1.0 TiB", "memory is more than", "catch_up_rate", "dead_after", "FLOTILLA_LOG"]
    {
        assert!(log.contains(wanted), "no {wanted}");
    }
}
