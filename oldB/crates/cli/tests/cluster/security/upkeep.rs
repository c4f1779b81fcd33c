//! Changing certificates and users while the cluster runs, and keeping secrets.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use futures::StreamExt;
use rustix::process::Signal;

use super::*;
use crate::harness::{Load, eventually, finish, flotilla, run};

#[tokio::test]
async fn a_revoked_user_loses_its_open_streams_and_others_keep_theirs() {
    let secured = Secured::start().await;
    let (reader, writer) = (secured.token(&secured.reader), secured.token(&secured.writer));
    let follow_as = async |dialer, node| {
        let replies = secured.stub(dialer, node).follow(patiently(follow("chat/a"))).await;
        replies.unwrap().into_inner()
    };
    let mut kept = follow_as(&reader, 0).await;
    let lost =
        futures::future::join_all(secured.cluster.nodes().map(|n| follow_as(&writer, n))).await;
    let (calls, queue) = futures::channel::mpsc::unbounded();
    let mut replies = secured.stub(&writer, 0).stream(queue).await.unwrap().into_inner();
    calls.unbounded_send(v1::StreamRequest::default()).unwrap();
    replies.message().await.unwrap().unwrap();

    let newcomer = secured.token(&secured.cluster.cert("token new --role read").await);
    secured.cluster.cert("revoke writer").await;
    eventually("the reload", async || secured.all_say(&writer, Code::Unauthenticated).await).await;
    assert!(secured.all_say(&newcomer, Code::Ok).await);

    _ = calls.unbounded_send(v1::StreamRequest::default());
    assert!(replies.message().await.is_err());
    secured.cluster.run("append chat/a messages news").await.text();
    for mut replies in lost {
        while let Some(Ok(reply)) = replies.next().await {
            assert!(reply.records.is_empty());
        }
    }
    while kept.message().await.unwrap().unwrap().records.is_empty() {}
}

#[tokio::test]
async fn the_authority_is_replaced_under_load_without_a_restart() {
    let mut secured = Secured::start().await;
    let mut next = Cluster::stopped(0, "");
    next.secure().await;
    let (ours, theirs) = (secured.cluster.certs(), next.certs());
    let read = |dir: &Path, name: &str| fs::read_to_string(dir.join(name)).unwrap();
    let install = |name: &str, text: String| {
        fs::write(ours.join("draft"), text).unwrap();
        fs::rename(ours.join("draft"), ours.join(name)).unwrap();
    };
    let old_admin_files = tempfile::tempdir().unwrap();
    for name in ["client.admin.crt", "client.admin.key"] {
        fs::copy(ours.join(name), old_admin_files.path().join(name)).unwrap();
    }

    install("ca.crt", read(&theirs, "ca.crt") + &read(&ours, "ca.crt"));
    let new_admin = secured.certificate(&theirs, "admin");
    eventually("both are trusted", async || secured.all_say(&new_admin, Code::Ok).await).await;
    for name in ["client.admin.crt", "client.admin.key"] {
        install(name, read(&theirs, name));
    }
    let load = Load::start(&secured.cluster, 20_000).await;

    // A key without its certificate is refused, and the old pair serves on.
    install("node.key", read(&theirs, "node.key"));
    secured.cluster.signal(0, Signal::HUP);
    eventually("a warning", async || secured.all_logged("keeping the old certificates")).await;
    assert!(secured.all_say(&new_admin, Code::Ok).await);
    install("node.crt", read(&theirs, "node.crt"));
    eventually("the new pair serves", async || secured.all_say(&next.dialer(), Code::Ok).await)
        .await;

    install("ca.crt", read(&theirs, "ca.crt"));
    let old_admin = secured.certificate(old_admin_files.path(), "admin");
    for node in secured.cluster.nodes() {
        let ask =
            async || secured.stub(&old_admin, node).routes(v1::RoutesRequest::default()).await;
        eventually("the old authority is distrusted", async || ask().await.is_err()).await;
    }

    // A node with an empty disk needs new links, control calls and snapshots from the other two.
    load.progress(200).await;
    secured.cluster.kill([2]);
    secured.cluster.wipe(2);
    load.progress(200).await;
    secured.cluster.restart(2);
    let acknowledged = load.stop().await;
    secured.cluster.await_whole().await;
    acknowledged.verify(&secured.cluster).await;
}

#[tokio::test]
async fn a_command_says_that_its_certificate_has_expired() {
    let mut cluster = Cluster::stopped(1, "");
    cluster.secure().await;
    cluster.cert("client admin --lifetime 0s").await;
    eventually("it has expired", async || {
        cluster.run("get lobby topic --timeout 100ms").await.stderr.contains("expired on")
    })
    .await;
}

#[tokio::test]
async fn cert_says_which_step_is_missing() {
    let mut cluster = Cluster::stopped(0, "");
    let dir = format!("--dir {}", cluster.certs().display());
    run(&format!("cert node --host db1 {dir}")).await.fails(1, "`flotilla cert ca`");
    cluster.secure().await;
    let revoked = run(&format!("cert revoke admin {dir}")).await;
    assert!(revoked.stderr.contains("once it has a copy of"), "{revoked:?}");
}

/// Names on stderr each file or folder that a process syncs.
const SYNC_TRACER: &str = r#"
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0) fprintf(stderr, "synced %s\n", path);
    return syscall(SYS_fsync, file);
}
"#;

/// Until the folder is synced, a power loss can take back the rename of the new list of users.
#[tokio::test]
async fn a_revocation_is_on_disk_when_cert_returns() {
    let mut cluster = Cluster::stopped(0, "");
    cluster.secure().await;
    let certs = cluster.certs().canonicalize().unwrap();
    fs::write(certs.with_file_name("tracer.c"), SYNC_TRACER).unwrap();
    cluster.shell("cc -shared -fPIC -o tracer.so tracer.c").await;
    let mut revoke = flotilla(&format!("cert revoke admin --dir {}", certs.display()));
    revoke.env("LD_PRELOAD", certs.with_file_name("tracer.so"));
    let said = finish(revoke).await.stderr;
    let last = said.lines().filter_map(|line| line.strip_prefix("synced ")).next_back();
    assert_eq!(last, certs.to_str());

    // A new folder is itself an entry in the one above, whether or not that is named.
    let above = certs.parent().unwrap();
    for (dir, folders) in [("new/ca", vec!["new/ca", "new", ""]), (".", vec![""])] {
        let mut create = flotilla(&format!("cert ca --dir {dir}"));
        create.current_dir(above).env("LD_PRELOAD", above.join("tracer.so"));
        let said = finish(create).await.stderr;
        assert!(said.contains("made an authority"), "{said}");
        let synced = Vec::from_iter(said.lines().filter_map(|line| line.strip_prefix("synced ")));
        for folder in folders {
            assert!(
                synced.iter().any(|it| above.join(folder) == std::path::Path::new(it)),
                "{said}"
            );
        }
    }
}

#[tokio::test]
async fn no_log_file_or_message_holds_a_secret() {
    let secured = Secured::start().await;
    let (cluster, certs, token) = (&secured.cluster, secured.cluster.certs(), &secured.writer);
    let mut seen = fs::read_to_string(certs.join("access.toml")).unwrap();
    for line in [
        format!("put chat/a k v --token {token}"),
        format!("put bank/a k v --token {token}"),
        format!("status --token {token}x"),
        format!("status --token {token}\u{7f}"),
        format!("status --token-file {token}"),
        format!("status --tls-ca {}", certs.join("node.key").display()),
    ] {
        seen += &format!("{:?}", cluster.run(&line).await);
    }
    let help = flotilla("get --help").env("FLOTILLA_TOKEN", token).output().await.unwrap();
    seen += std::str::from_utf8(&help.stdout).unwrap();

    fs::write(certs.join("access.toml"), format!("[users.x]\ntoken = '{token}'")).unwrap();
    eventually("a warning", async || secured.all_logged("line 2 is not understood")).await;
    assert!(secured.all_say(&secured.token(token), Code::Ok).await, "the old users stay");

    seen.extend(cluster.nodes().map(|node| cluster.log_text(node)));
    assert!(!seen.contains(token.as_str()));
    for key in ["ca.key", "node.key", "client.admin.key"].map(|name| certs.join(name)) {
        assert_eq!(fs::metadata(&key).unwrap().permissions().mode() & 0o077, 0);
        let text = fs::read_to_string(key).unwrap();
        assert!(text.lines().all(|line| line.starts_with('-') || !seen.contains(line)));
    }
}
