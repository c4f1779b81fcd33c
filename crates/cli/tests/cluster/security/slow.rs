//! `flotilla slow`.

use std::time::Duration;

use flotilla_client::{Client, Options};
use flotilla_proto::v1::ListSlowRequest;
use rustix::process::Signal;

use super::watching::https_get;
use super::*;
use crate::harness::append;

#[tokio::test]
async fn a_write_that_waited_for_its_followers_is_shown_with_its_id_to_its_user_and_to_admins_only()
{
    const ROOM: &str = "chat/\u{1b}[2J";
    let mut secured = Secured::with_config("suspect_after = '10s'").await;
    let leader = secured.cluster.leader_of(ROOM).await;
    let dialer = secured.token(&secured.writer);
    let options = Options { timeout: PATIENCE, dialer: dialer.clone(), ..Options::default() };
    let writer = Client::connect(&secured.cluster.addrs(), options).await.unwrap();
    writer.write(append(ROOM, "first")).await.unwrap();

    let write = append(ROOM, "late");
    let (id, followers) =
        (write.id.to_string(), secured.cluster.nodes().filter(|&it| it != leader));
    followers.clone().for_each(|node| secured.cluster.signal(node, Signal::STOP));
    let resume = async {
        tokio::time::sleep(Duration::from_millis(600)).await;
        followers.for_each(|node| secured.cluster.signal(node, Signal::CONT));
    };
    tokio::join!(writer.write(write), resume).0.unwrap();

    let listed = secured.cluster.run("slow --json --limit 1000").await.json();
    let slow = listed["requests"].as_array().unwrap().iter().find(|it| it["request_id"] == id);
    let slow = slow.unwrap_or_else(|| panic!("{id} is not in {listed}"));
    assert!(
        slow["user"] == "writer" && slow["partition"] == ROOM && slow["kind"] == "write",
        "{slow}"
    );
    assert_eq!(slow["node"], secured.cluster.id(leader).await.0);
    let ms = |stage: &str| slow[format!("{stage}_ms")].as_f64().unwrap();
    let stages = ["queueing", "syncing", "replicating", "reading"].map(ms);
    assert!(
        (stages.iter().sum::<f64>() - ms("total")).abs() < 0.01 && ms("total") >= 25.0,
        "{slow}"
    );
    let table = secured.cluster.run("slow --limit 1000").await.text();
    assert!(table.contains(&id) && !table.contains('\u{1b}'), "{table}");
    assert_eq!(secured.cluster.run("slow --over 1h").await.text(), "no request was slow\n");

    for (token, may_see) in [(&secured.writer, true), (&secured.reader, false)] {
        let asker = secured.cluster.admin().with_dialer(secured.token(token));
        for user in [None, Some("writer".into())] {
            let reply = asker.slow(&ListSlowRequest { user, ..Default::default() }).await.unwrap();
            assert_eq!(!reply.requests.is_empty(), may_see);
        }
        assert_eq!(https_get(&secured, token, "/console/slow.json").await.contains(&id), may_see);
    }
}
