//! Users that the cluster keeps.

use std::time::Duration;

use flotilla_control::Admin;
use futures::StreamExt;
use futures::future::join_all;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::*;
use crate::backup::new_directory;
use crate::harness::{eventually, run};
use crate::io_errors::fit_failing_disks;
use crate::recover::recover_without;

const REFUSED: Code = Code::Unauthenticated;

impl Secured {
    /// Returns what shows its token.
    pub(super) async fn add_user(&self, line: &str) -> Dialer {
        self.token(&self.cluster.run(&format!("user add {line}")).await.text())
    }

    async fn says(&self, node: usize, dialer: &Dialer) -> Code {
        code(self.stub(dialer, node).routes(v1::RoutesRequest::default()).await)
    }

    /// Its first answer, once it has started.
    async fn first_says(&self, node: usize, dialer: &Dialer) -> Code {
        let mut answer = Code::Unavailable;
        eventually("it answers", async || {
            answer = self.says(node, dialer).await;
            [Code::Ok, REFUSED].contains(&answer)
        })
        .await;
        answer
    }

    async fn listed(&self, name: &str) -> Value {
        let list = self.cluster.run("user list --json").await.json();
        list["users"].as_array().unwrap().iter().find(|it| it["name"] == name).unwrap().clone()
    }
}

/// Nothing here waits for a change to spread: each has when its command ends.
#[tokio::test]
async fn every_node_goes_by_a_change_of_users_once_its_command_has_ended() {
    let secured = Secured::start().await;
    let run = async |line: &str| secured.cluster.run(&format!("user {line}")).await;
    let added = run("add ann --role write --prefix ann/ --weight 3 --json").await.json();
    let first = secured.token(added["token"].as_str().unwrap());
    assert!(secured.all_say(&first, Code::Ok).await && added["nodes_behind"] == json!([]));
    let write = async |dialer, room| code(secured.stub(dialer, 2).put(patiently(put(room))).await);
    assert_eq!(write(&first, "ann/a").await, Code::Ok);
    assert_eq!(write(&first, "chat/a").await, Code::PermissionDenied);

    let second = secured.add_user("ann").await;
    secured.cluster.cert("client ann --cluster-user").await;
    let certificate = secured.certificate(&secured.cluster.certs(), "ann");
    run(&format!("revoke ann --token-id {}", added["token_id"].as_str().unwrap())).await.text();
    assert!(secured.all_say(&first, REFUSED).await);
    run("set ann --role read --prefix ann/").await.text();
    for dialer in [&second, &certificate] {
        assert!(secured.all_say(dialer, Code::Ok).await);
        assert_eq!(write(dialer, "ann/a").await, Code::PermissionDenied);
    }
    let ann = secured.listed("ann").await;
    assert_eq!([&ann["role"], &ann["weight"]], [&json!("read"), &json!(3)]);

    let follow = async |node| secured.stub(&second, node).follow(follow("ann/a")).await.unwrap();
    let streams = join_all(secured.cluster.nodes().map(follow)).await;
    run("revoke ann").await.text();
    assert!(
        secured.all_say(&second, REFUSED).await && secured.all_say(&certificate, REFUSED).await
    );
    secured.cluster.run("append ann/a messages secret").await.text();
    for stream in streams {
        let rest = stream.into_inner().map(|it| format!("{it:?}")).collect::<String>();
        let rest = timeout(Duration::from_secs(20), rest).await.expect("the stream has ended");
        assert!(!rest.contains("secret"));
    }

    run("add ann --role read").await.fails(1, "never used again");
    run("add reader --role admin").await.fails(1, "a user of access.toml");
    run("revoke raeder").await.fails(1, "there is no user");
    run("revoke admin").await.fails(1, "its own role");
    let token = added["token"].as_str().unwrap();
    assert!(secured.cluster.nodes().all(|node| !secured.cluster.log_text(node).contains(token)));
}

#[tokio::test]
async fn a_revocation_names_the_nodes_that_lack_it_and_outlasts_the_file_restarts_and_a_recovery() {
    let mut secured = Secured::start().await;
    let (ann, bob) =
        (secured.add_user("ann --role read").await, secured.add_user("bob --role read").await);
    let of_file = secured.token(&secured.writer);
    secured.cluster.run("user revoke writer").await.text();
    assert!(secured.all_say(&of_file, REFUSED).await);

    secured.cluster.signal(2, Signal::STOP);
    let revoked = secured.cluster.run("user revoke ann --json").await;
    assert!(revoked.stderr.contains(&format!("at {} has not confirmed", secured.cluster.addr(2))));
    assert_eq!(revoked.json()["nodes_behind"].as_array().unwrap().len(), 1);
    secured.cluster.signal(2, Signal::CONT);
    let is_whole =
        async || secured.cluster.run("user list --json").await.json()["nodes_behind"] == json!([]);
    eventually("every node has it", is_whole).await;

    // Alone, it has no directory to ask.
    let lost =
        [secured.cluster.id(0).await, secured.cluster.id(1).await].map(|it| it.0 as usize - 1);
    secured.cluster.kill(0..3);
    secured.cluster.restart(2);
    assert_eq!(secured.first_says(2, &of_file).await, REFUSED);
    assert_eq!([secured.says(2, &ann).await, secured.says(2, &bob).await], [REFUSED, Code::Ok]);
    assert_eq!(secured.listed("ann").await["revoked"], true);

    assert!(recover_without(&secured.cluster, &lost).await.text().contains("flotilla user list"));
    for (dialer, answer) in [(&of_file, REFUSED), (&ann, REFUSED), (&bob, Code::Ok)] {
        assert_eq!(secured.says(2, dialer).await, answer);
    }
    secured.cluster.run("user revoke bob").await.text();
    assert_eq!(secured.says(2, &bob).await, REFUSED);
}

#[tokio::test]
async fn a_revocation_does_not_wait_for_a_directory_leader_that_has_just_frozen() {
    let mut secured = Secured::start().await;
    let ann = secured.add_user("ann --role read").await;
    let status = secured.cluster.status().await;
    let leader = status.nodes.iter().find(|it| Some(it.id) == status.directory_leader).unwrap();
    let leader = secured.cluster.addrs().iter().position(|it| *it == leader.addr).unwrap();
    let (other, dialer) =
        ((leader + 1) % 3, secured.certificate(&secured.cluster.certs(), "admin"));
    // A node would give the leader 10 s to decide, and then 2 s to confirm.
    let admin = Admin::new(vec![secured.cluster.addr(other)], Duration::from_secs(12));
    let user = Some(v1::User { name: "ann".into(), ..Default::default() });
    let revoke = v1::UserChange { action: v1::user_change::Action::Revoke.into(), user };

    secured.cluster.signal(leader, Signal::STOP);
    let revoked = admin.with_dialer(dialer).change_users(vec![revoke], false).await;
    secured.cluster.signal(leader, Signal::CONT);
    revoked.unwrap();
    assert_eq!(secured.says(other, &ann).await, REFUSED);
}

#[tokio::test]
async fn a_node_that_missed_a_revocation_never_serves_that_user_when_it_starts() {
    let mut secured = Secured::start().await;
    let ann = secured.add_user("ann --role read").await;
    secured.cluster.kill([2]);
    secured.cluster.run("user revoke ann").await.text();
    let bob = secured.add_user("bob --role read").await;

    secured.cluster.restart(2);
    let answers = tokio::join!(secured.first_says(2, &ann), secured.first_says(2, &bob));
    assert_eq!(answers, (REFUSED, Code::Ok));
}

#[tokio::test]
async fn a_node_that_a_recovery_gave_up_forwards_nothing_for_a_user_who_was_revoked_since() {
    let mut secured = Secured::start().await;
    let ann = secured.add_user("ann --role write").await;
    let lost = secured.cluster.id(2).await.0 as usize - 1;
    secured.cluster.kill([2]);
    recover_without(&secured.cluster, &[lost]).await;
    secured.cluster.run("user revoke ann").await.text();

    secured.cluster.restart(2);
    assert_eq!(secured.first_says(2, &ann).await, Code::Ok, "it never learns of the revocation");
    for _ in 0..3 {
        let mut request = tonic::Request::new(put("lobby"));
        request.set_timeout(Duration::from_secs(2));
        assert_ne!(code(secured.stub(&ann, 2).put(request).await), Code::Ok);
    }
    secured.cluster.kill([2]);
    assert_eq!(secured.cluster.run("get lobby k").await.status, Some(3));
}

#[tokio::test]
async fn a_node_that_has_no_map_yet_sends_the_clusters_users_elsewhere() {
    let mut secured = Secured::start().await;
    let ann = secured.add_user("ann --role read").await;
    secured.cluster.kill(0..3);
    secured.cluster.wipe(2);
    secured.cluster.restart(2);
    let is_listening = async || secured.says(2, &secured.anonymous()).await == REFUSED;
    eventually("it listens", is_listening).await;
    assert_eq!(secured.says(2, &ann).await, Code::Unavailable);
    (0..2).for_each(|node| secured.cluster.restart(node));
    assert_eq!(secured.first_says(2, &ann).await, Code::Ok);
}

#[tokio::test]
async fn a_restore_brings_no_users_and_an_export_carries_them_with_their_revocations() {
    let (old, new) = tokio::join!(Secured::start(), Secured::start());
    let ann = old.cluster.run("user add ann --role read --max-rate 500").await.text();
    old.cluster.run("user revoke writer").await.text();
    let file = old.cluster.certs().join("access.toml");
    old.cluster.run(&format!("user import {}", file.display())).await.text();
    assert_eq!(old.listed("admin").await["kept_in"], "file");
    old.cluster.cert("revoke reader").await;
    eventually("the reload", async || old.all_logged("reloaded the users")).await;
    assert!(old.all_say(&old.token(&old.reader), Code::Ok).await);
    assert!(old.all_say(&old.token(&old.writer), REFUSED).await);

    let (dir, backup) = new_directory();
    let export = dir.path().join("users.toml");
    old.cluster.run(&format!("backup {}", backup.display())).await.text();
    new.cluster.run(&format!("restore {}", backup.display())).await.text();
    assert!(new.all_say(&new.token(&ann), REFUSED).await);
    assert!(new.all_say(&new.token(&new.writer), Code::Ok).await);

    std::fs::write(&export, old.cluster.run("user export").await.text()).unwrap();
    new.cluster.run(&format!("user import {}", export.display())).await.text();
    assert!(new.all_say(&new.token(&ann), Code::Ok).await);
    assert!(new.all_say(&new.token(&new.writer), REFUSED).await);
    assert_eq!(new.listed("ann").await, old.listed("ann").await);
}

#[tokio::test]
async fn an_export_needs_the_directory_and_what_a_failed_one_leaves_is_not_imported() {
    let mut secured = Secured::start().await;
    let export = secured.cluster.certs().join("users.toml");
    std::fs::write(&export, "").unwrap();
    let import = format!("user import {}", export.display());
    secured.cluster.run(&import).await.fails(1, "no list of users");

    secured.add_user("ann --role read").await;
    secured.cluster.kill([1, 2]);
    let failed = secured.cluster.run("user export --timeout 2s").await;
    assert!(failed.status != Some(0) && failed.stdout.is_empty(), "{}", failed.stderr);
    assert!(secured.cluster.run("user list").await.stderr.contains("may be out of date"));
}

#[tokio::test]
async fn an_import_names_the_admins_that_it_has_moved_into_the_cluster() {
    let secured = Secured::start().await;
    let file = secured.cluster.certs().join("not-yet-copied.toml");
    let admin = |name| format!("[users.{name}]\nrole = 'admin'\nprefixes = ['']\n");
    std::fs::write(&file, admin("admin") + &admin("newcomer")).unwrap();
    let said = secured.cluster.run(&format!("user import {}", file.display())).await.text();
    assert!(said.trim().ends_with("shuts them out: newcomer"), "{said}");
}

#[tokio::test]
async fn a_node_whose_disk_hangs_takes_revocations_from_the_cluster_and_from_its_file() {
    let mut cluster = Cluster::stopped(3, "");
    let faults = fit_failing_disks(&mut cluster).await;
    let secured = Secured::found(cluster).await;
    let (ann, cluster) = (secured.add_user("ann --role read").await, &secured.cluster);
    let admin = secured.certificate(&cluster.certs(), "admin");
    let admin = &Admin::new(vec![cluster.addr(1)], PATIENCE).with_dialer(admin);
    let change = async |action: v1::user_change::Action, name: String| {
        let user = Some(v1::User { name, ..Default::default() });
        let change = v1::UserChange { action: action.into(), user };
        admin.change_users(vec![change], true).await.unwrap()
    };

    std::fs::write(faults.join(format!("hung.{}", cluster.pid(0).as_raw_pid())), "").unwrap();
    // Each of these has the node store a map, or read its audit log, on one of its few threads for such work.
    let revoke = v1::user_change::Action::Revoke;
    let changes = join_all((0..6).map(|it| change(revoke, format!("stranger-{it}"))));
    let audits = join_all((0..6).map(async |_| admin.audit(&Default::default()).await));
    tokio::join!(changes, audits);

    assert_eq!(change(revoke, "ann".into()).await.nodes_behind.len(), 1);
    eventually("it refuses ann", async || secured.says(0, &ann).await == REFUSED).await;
    cluster.cert("revoke reader").await;
    let reader = secured.token(&secured.reader);
    eventually("it refuses the reader", async || secured.says(0, &reader).await == REFUSED).await;
}

#[tokio::test]
async fn a_cluster_that_trusts_everyone_takes_no_users() {
    let (cluster, _) = crate::subscribe::one_node("").await;
    cluster.run("user add mallory --role admin").await.fails(1, "not secured");
}

#[tokio::test]
async fn a_promoted_region_has_the_users_and_the_revocations() {
    let mut cluster = Cluster::with_one_seed(2, "memory = '256 MiB'");
    cluster.secure().await;
    cluster.set_flags(0, "--rack home");
    cluster.set_flags(1, "--rack far");
    cluster.restart(0);
    let admin = format!(
        "--tls-ca {0}/ca.crt --tls-cert {0}/client.admin.crt --tls-key {0}/client.admin.key",
        cluster.certs().display()
    );
    run(&format!(
        "init --shards 2 --nodes 1 --addr {} {admin} --timeout {PATIENCE:?}",
        cluster.addr(0)
    ))
    .await
    .text();
    cluster.run("racks --standby far").await.text();
    cluster.restart(1);
    eventually("the far copies are whole", async || {
        let status = cluster.status().await;
        status.nodes.len() == 2 && status.moving == 0 && status.standby.unwrap().shards_behind == 0
    })
    .await;
    let mut secured = Secured { cluster, reader: String::new(), writer: String::new() };
    let (ann, bob) =
        (secured.add_user("ann --role read").await, secured.add_user("bob --role read").await);
    secured.cluster.run("user revoke ann").await.text();
    secured.cluster.kill([0]);
    let promote =
        async || secured.cluster.run("promote --accept-data-loss").await.status == Some(0);
    eventually("the region is promoted", promote).await;
    assert_eq!([secured.says(1, &ann).await, secured.says(1, &bob).await], [REFUSED, Code::Ok]);
}

#[tokio::test]
async fn a_slip_neither_widens_a_user_nor_puts_a_token_in_the_audit_log() {
    let secured = Secured::start().await;
    let run = async |line: &str| secured.cluster.run(line).await;
    let token = run("user add ann --role write --prefix ann/").await.text();
    run("user set ann --role read").await;
    assert_eq!(secured.listed("ann").await["prefixes"], json!(["ann/"]));
    run(&format!("user revoke {token}")).await;
    assert!(!run("audit").await.text().contains(&token));
}

/// The pauses see to it that the followers have the write, and that its leader dies before it answers.
#[tokio::test]
async fn a_forwarded_write_stays_in_doubt_if_its_users_rights_change_as_its_leader_dies() {
    let mut cluster = Cluster::stopped(4, "");
    cluster.secure().await;
    cluster.cert("client app --role write --prefix lobby").await;
    cluster.restart_all();
    cluster.run("init --shards 4 --nodes 4").await.text();
    cluster.await_whole().await;
    let (seats, place) =
        (cluster.status().await.nodes, cluster.admin().locate("lobby".into()).await.unwrap());
    let has_replica = |&node: &usize| {
        seats.iter().any(|it| it.addr == cluster.addr(node) && place.replicas.contains(&it.id))
    };
    let (mut followers, front): (Vec<_>, Vec<_>) = cluster.nodes().partition(has_replica);
    let leader = cluster.leader_of("lobby").await;
    followers.retain(|&it| it != leader);
    let mut secured = Secured { cluster, reader: String::new(), writer: String::new() };
    let mut stub = secured.stub(&secured.certificate(&secured.cluster.certs(), "app"), front[0]);

    // The node hangs up at a whole second of the connection's age, if the rights have changed by then.
    let connected_at = Instant::now();
    for _ in 0..5 {
        let earlier = v1::PutRequest { key: "earlier".into(), ..put("lobby") };
        stub.put(patiently(earlier)).await.unwrap();
        sleep(Duration::from_millis(100)).await;
    }
    sleep_until(connected_at + Duration::from_secs(connected_at.elapsed().as_secs() + 1)).await;
    let cluster = &mut secured.cluster;
    followers.iter().for_each(|&it| cluster.signal(it, Signal::STOP));
    let write = tokio::spawn(async move { stub.put(patiently(put("lobby"))).await });
    sleep(Duration::from_millis(250)).await;
    cluster.signal(leader, Signal::STOP);
    followers.iter().for_each(|&it| cluster.signal(it, Signal::CONT));
    let file = cluster.certs().join("access.toml");
    let wider = std::fs::read_to_string(&file).unwrap().replace(r#""lobby""#, r#""lobby", "more""#);
    std::fs::write(file, wider).unwrap();
    cluster.signal(front[0], Signal::HUP);
    sleep(Duration::from_millis(100)).await;
    cluster.kill([leader]);

    let error = write.await.unwrap().err().and_then(|it| flotilla_proto::error_from_status(&it));
    if let Some(error) = error.filter(|it| !it.is_outcome_unknown()) {
        assert_eq!(cluster.run("get lobby k").await.status, Some(3), "it was refused as {error:?}");
    }
}
