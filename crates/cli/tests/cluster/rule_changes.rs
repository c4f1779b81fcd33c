//! A change of the rules for maximum ages, or of a node, is a write like any other.

use std::time::Duration;

use flotilla_control::{Admin, AdminError};
use flotilla_proto::v1::change_nodes_request::Action;
use flotilla_types::{MaxAgeRule, NodeId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::backup::{begin, new_cluster, new_directory, noise, obstruct_maps};
use crate::harness::{Cluster, PATIENCE, eventually, read_all};
use crate::recover::{map_of, recover_without};

const ROOM: &str = "room/";

fn rule(prefix: &'static str, seconds: u64) -> MaxAgeRule {
    MaxAgeRule { prefix: prefix.into(), log: None, max_age: Duration::from_secs(seconds) }
}

async fn age_of_rooms(cluster: &Cluster) -> Option<u64> {
    let rules = cluster.admin().latest_max_ages().await.unwrap().rules;
    rules.iter().find(|it| it.prefix == ROOM).map(|it| it.max_age_ms / 1000)
}

#[derive(Clone, Copy, PartialEq)]
enum Mishap {
    /// The first change arrives, and its connection ends with no answer.
    LostReply,
    /// Every change is held up on its way.
    Delay,
}

/// Gives the rooms 10 s.
async fn set_through(
    cluster: &Cluster,
    mishap: Mishap,
    meanwhile: impl AsyncFn(),
) -> Result<(), AdminError> {
    let set = async |admin: Admin| admin.set_max_ages(&[rule(ROOM, 10)]).await;
    change_through(cluster, ROOM, set, mishap, meanwhile).await
}

/// Makes a change, whose request has `bytes`, by way of a relay. That waits for `meanwhile` in the middle of each mishap.
async fn change_through<T>(
    cluster: &Cluster,
    bytes: &str,
    change: impl AsyncFnOnce(Admin) -> T,
    mishap: Mishap,
    meanwhile: impl AsyncFn(),
) -> T {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let admin = Admin::new(vec![listener.local_addr().unwrap().to_string()], PATIENCE);
    let relay = async {
        let mut mishap = Some(mishap);
        // With one address, the admin has one connection at a time.
        loop {
            let mut caller = listener.accept().await.unwrap().0;
            let mut node = TcpStream::connect(cluster.addr(0)).await.unwrap();
            let (mut up, mut down) = ([0; 4096], [0; 4096]);
            loop {
                tokio::select! {
                    read = caller.read(&mut up) => {
                        let Ok(count @ 1..) = read else { break };
                        let is_change = String::from_utf8_lossy(&up[..count]).contains(bytes);
                        if is_change && mishap == Some(Mishap::Delay) {
                            meanwhile().await;
                        }
                        node.write_all(&up[..count]).await.ok();
                        if mishap.take_if(|it| is_change && *it == Mishap::LostReply).is_some() {
                            break meanwhile().await;
                        }
                    }
                    read = node.read(&mut down) => {
                        let Ok(count @ 1..) = read else { break };
                        caller.write_all(&down[..count]).await.ok();
                    }
                }
            }
        }
    };
    tokio::select! {
        outcome = change(admin) => outcome,
        never = relay => never,
    }
}

async fn await_saved(cluster: &Cluster) {
    eventually("the rule is saved", async || age_of_rooms(cluster).await == Some(10)).await;
}

#[tokio::test]
async fn a_change_whose_reply_is_lost_undoes_no_later_one_and_is_not_said_to_have_failed() {
    for later in [Some(86_400), None] {
        let cluster = Cluster::start().await;
        let change_again = async || {
            await_saved(&cluster).await;
            cluster.admin().set_max_ages(&[rule(ROOM, later.unwrap_or(0))]).await.unwrap();
        };
        let outcome = set_through(&cluster, Mishap::LostReply, change_again).await;
        assert_eq!(age_of_rooms(&cluster).await, later);
        assert!(outcome.as_ref().is_err_and(AdminError::is_outcome_unknown), "{outcome:?}");
    }
}

#[tokio::test]
async fn changes_of_other_rules_keep_no_change_from_succeeding() {
    for mishap in [Mishap::Delay, Mishap::LostReply] {
        // The directory keeps its leader.
        let mut cluster = Cluster::stopped(1, "");
        cluster.found(1, 1).await;
        let change_another = async || {
            if mishap == Mishap::LostReply {
                await_saved(&cluster).await;
            }
            cluster.admin().set_max_ages(&[rule("other/", 60)]).await.unwrap();
        };
        set_through(&cluster, mishap, change_another).await.unwrap();
        assert_eq!(age_of_rooms(&cluster).await, Some(10));
    }
}

#[tokio::test]
async fn a_leader_that_missed_a_raise_during_a_restore_expires_nothing() {
    let (_parent, directory) = new_directory();
    let (old, mut new) = tokio::join!(new_cluster(1, 8), new_cluster(3, 8));
    let (client, rooms) = (old.client().await, (0..50).map(|it| format!("{ROOM}{it}")));
    for room in rooms.clone() {
        client.append(room, "messages", noise(20 << 10)).await.unwrap();
    }
    old.run(&format!("backup {}", directory.display())).await.text();
    new.run("max-age --prefix room/ 1ms").await.text();

    // So slowly that it cannot finish before the raise, however late that comes.
    let restore = format!("restore {}", directory.display());
    let mut first_try = begin(&new, &format!("{restore} --rate 1KiB"));
    let client = new.client().await;
    for room in rooms.clone() {
        eventually("it is claimed", async || client.get(room.clone(), "key").await.is_err()).await;
    }
    first_try.kill().await.unwrap();
    eventually("the node has the restore's epoch", async || map_of(&new, 0).epoch().0 > 0).await;
    new.kill([0]);
    obstruct_maps(&new, 0);
    let raised = new.admin().save_max_ages(&[rule(ROOM, 86_400)]).await.unwrap();
    let has_spread = async || [1, 2].iter().all(|&it| map_of(&new, it).version() >= raised);
    eventually("the others have the raise", has_spread).await;
    new.restart(0);
    eventually("it leads", async || new.status().await.nodes[0].leaders > 0).await;

    new.run(&restore).await.text();
    assert!(map_of(&new, 0).version() < raised, "the node did not miss the raise");
    // Long enough for each leader to have proposed the rules that it has.
    for room in rooms.clone() {
        client.put_with_ttl(room, "clock", "", Duration::from_secs(2)).await.unwrap();
    }
    for room in rooms {
        let has_passed = async || client.get(room.clone(), "clock").await.unwrap().is_none();
        eventually("that time has passed", has_passed).await;
        assert_eq!(read_all(&client, &room).await.len(), 1, "{room}");
    }
}

#[tokio::test]
async fn a_resume_whose_reply_is_lost_undoes_no_later_drain() {
    const RESUME_NODE_2: &str = "\x08\x02\x12\x01\x02";
    let cluster = Cluster::start().await;
    let is_drained = || map_of(&cluster, 0).node(NodeId(2)).unwrap().state.name() == "drained";
    let drain = async || {
        cluster.admin().change_nodes(Action::Drain, &[NodeId(2)]).await.unwrap();
        eventually("it is drained", async || is_drained()).await;
    };
    drain().await;
    let resume = async |admin: Admin| admin.change_nodes(Action::Resume, &[NodeId(2)]).await;
    let drain_again = async || {
        eventually("it is resumed", async || !is_drained()).await;
        drain().await;
    };
    change_through(&cluster, RESUME_NODE_2, resume, Mishap::LostReply, drain_again).await.unwrap();
    assert!(is_drained());
}

#[tokio::test]
async fn a_backup_keeps_the_rules_that_await_confirmation() {
    let (_parent, directory) = new_directory();
    let (mut old, new) = tokio::join!(new_cluster(3, 1), new_cluster(1, 1));
    old.run("max-age --prefix room/ 10years").await.text();
    let has_rule = async || !map_of(&old, 2).max_ages().rules.is_empty();
    eventually("the survivor has the rule", has_rule).await;
    old.kill([0, 1]);
    recover_without(&old, &[0, 1]).await;
    old.run(&format!("backup {}", directory.display())).await.text();

    new.run("max-age --prefix r 1s").await.text();
    new.run(&format!("restore {}", directory.display())).await.text();
    let restored = new.admin().latest_max_ages().await.unwrap();
    assert_eq!((restored.rules.len(), restored.proposed.len()), (0, 2), "the rule is forgotten");
    new.run("max-age --confirm").await.text();
    assert_eq!(new.admin().latest_max_ages().await.unwrap().rules, restored.proposed);
}
