//! The busiest partitions, from the command and on the console.

use std::convert::Infallible;

use flotilla_client::Client;
use futures::future::join_all;
use serde_json::json;

use crate::harness::{Browser, Cluster, eventually};

const HOSTILE: &str = "<img src=x>\n\u{1b}[2J\u{202e}";

/// One room has the most writes, one the most reads, and one the most deliveries.
pub async fn keep_busy(
    client: &Client,
    [written, read, followed]: [&'static str; 3],
) -> Infallible {
    let mut followers = Vec::from_iter((0..20).map(|_| client.follow(followed, "log", 0)));
    loop {
        join_all((0..5).map(|_| client.put(written, "key", "value"))).await;
        join_all((0..10).map(|_| client.get(read, "key"))).await;
        client.append(followed, "log", "record").await.unwrap();
        join_all(followers.iter_mut().map(|it| it.next())).await;
    }
}

#[tokio::test]
async fn top_names_the_room_with_the_most_writes_reads_and_deliveries() {
    let cluster = Cluster::start().await;
    assert_eq!(cluster.run("top").await.text(), "no partition was in use\n");
    let client = cluster.client().await;
    let look = async {
        for (by, room) in [("writes", HOSTILE), ("reads", "read"), ("deliveries", "followed")] {
            let line = format!("top --by {by} --limit 1 --json");
            eventually(&format!("{room:?} has the most {by}"), async || {
                let listed = cluster.run(&line).await.json()["partitions"].take();
                assert!(listed[1].is_null());
                listed[0]["partition"] == room && listed[0][format!("{by}_per_s")] != 0
            })
            .await;
        }
        eventually("a name keeps to its line", async || {
            let table = cluster.run("top --prefix <").await.text();
            table.lines().count() == 2 && table.ends_with("<img src=x>\\n\\u{1b}[2J\\u{202e}\n")
        })
        .await;
    };
    tokio::select! {
        never = keep_busy(&client, [HOSTILE, "read", "followed"]) => match never {},
        () = look => {}
    }
}

async fn look_up(page: &mut Browser, kind: &str, wanted: &str) {
    let script = format!(
        "{{ const form = document.getElementById('lookup');
        [form.kind.value, form.wanted.value] = {}; form.requestSubmit() }}",
        json!([kind, wanted])
    );
    page.evaluate(&script).await;
}

#[tokio::test]
async fn the_console_names_hot_rooms_and_opens_a_room_its_shard_and_its_leader() {
    const ROOM: &str = "a+b&c=é/<b>#";
    let mut cluster = Cluster::start().await;
    let client = cluster.client().await;
    let mut page = Browser::open(&format!("http://{}/", cluster.http(0))).await;
    let look = async {
        page.await_text("#cluster", env!("COMMIT")).await;
        page.await_text("#partitions td", "<img src=x>\\u{a}\\u{1b}[2J\\u{202e}").await;
        look_up(&mut page, "partition", ROOM).await;
        let shard = cluster.admin().locate(ROOM.into()).await.unwrap().shard;
        page.await_text("#panel-title", ROOM).await;
        page.await_text("#panel", &format!("It is in shard {shard}.")).await;
        page.evaluate("document.querySelector('#panel p a').click()").await;
        page.await_text("#panel-title", &format!("Shard {shard}")).await;
        page.await_text("#panel td", "leader").await;
        page.evaluate("document.querySelector('#panel td a').click()").await;
        page.await_text("#panel", &cluster.addr(0)).await;
        page.await_text("#panel", "It refuses no work").await;
    };
    tokio::select! {
        never = keep_busy(&client, [HOSTILE, ROOM, "followed"]) => match never {},
        () = look => {}
    }

    cluster.kill([1, 2]);
    look_up(&mut page, "shard", "3").await;
    page.await_text("#panel", "It has no leader").await;
    page.await_text("#panel td", "Node 2 no answer").await;
    page.await_text("#refusals", "8 shards without a leader").await;
    page.assert_no_complaints();
    look_up(&mut page, "shard", "8").await;
    page.await_text("#panel", "There is no such shard").await;
    page.close().await;
}
