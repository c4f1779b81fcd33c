//! The streams that release 0.2 made: `fixtures/make-cluster.sh` has them. No record of theirs goes on a guess.

use flotilla_client::{Client, LogRange};
use flotilla_types::Error;

use super::{BYTES, Gateway, TEXT};
use crate::backup::new_cluster;
use crate::harness::{Cluster, Outcome};
use crate::old_clusters::{CLUSTER_5, stored_cluster};

/// With what their logs hold.
const DOUBTFUL: [(&str, &str); 4] =
    [("expired", "a"), ("loaded", "history"), ("overdue", "alate"), ("reused", "alate")];

async fn text(client: &Client, room: &'static str) -> String {
    let page = client.read(room, "stream", LogRange::From(0), 0).await.unwrap();
    page.records.iter().map(|it| str::from_utf8(&it.value).unwrap()).collect()
}

async fn no_request_takes_a_doubtful_record(gateway: &Gateway, client: &Client) {
    for (room, records) in DOUBTFUL {
        for method in ["HEAD", "GET", "POST", "PUT"] {
            // Its date has passed, whoever's its records are.
            let status = if room == "overdue" && method != "PUT" { 404 } else { 409 };
            let body = if method.starts_with('P') { "new" } else { "" };
            gateway.send(&format!("{method} stream/{room}"), &[TEXT], body).await.is(status);
            assert_eq!(text(client, room).await, records, "after a {method} of {room}");
        }
    }
    gateway.get("stream/loaded").await.fails(409, "flotilla settle-streams");
}

fn stops_at_the_doubtful(outcome: Outcome) {
    let names = |room| outcome.stderr.contains(&format!("partition \"{room}\""));
    assert!(DOUBTFUL.iter().all(|it| names(it.0)), "{outcome:?}");
    let counts = outcome.stderr.contains("4 of the gateway's streams have ended");
    assert!(outcome.status == Some(1) && counts, "{outcome:?}");
}

async fn the_others_hold_every_client_to_their_rules(
    cluster: &Cluster,
    gateway: &Gateway,
    client: &Client,
) {
    assert_eq!(client.append("closed", "stream", "b").await, Err(Error::closed_stream()));
    client.append("empty", "stream", "new").await.unwrap();
    assert_eq!(gateway.get("stream/empty").await.is(200).body, "new");
    let alive = async || client.get("running", "flotilla/stream/6:stream/alive").await.unwrap();
    let before = alive().await.unwrap().version;
    crate::harness::eventually("another client's append renews it", async || {
        client.append("running", "stream", "b").await.unwrap();
        alive().await.unwrap().version > before
    })
    .await;
    cluster.run("batch bare drop-log stream append stream c").await.text();
    let producer = [BYTES, "producer-id: p", "producer-epoch: 0", "producer-seq: 0"];
    gateway.send("POST stream/bare", &producer, "b").await.is(200);
    assert_eq!(text(client, "bare").await, "cb");
}

#[tokio::test]
async fn doubtful_streams_outlast_every_read_and_finalizing_and_go_on_if_they_are_kept() {
    let (_turn, cluster) = stored_cluster(CLUSTER_5).await;
    let (gateway, client) = (Gateway::start(&cluster, "").await, cluster.client().await);
    no_request_takes_a_doubtful_record(&gateway, &client).await;
    stops_at_the_doubtful(cluster.run("upgrade --finalize").await);
    no_request_takes_a_doubtful_record(&gateway, &client).await;
    the_others_hold_every_client_to_their_rules(&cluster, &gateway, &client).await;

    assert_eq!(cluster.run("settle-streams --keep").await.text().lines().count(), 4);
    for (room, records) in DOUBTFUL {
        let kept = gateway.get(&format!("stream/{room}")).await.is(200);
        assert_eq!(kept.body, records);
        assert!(
            ["stream-ttl", "stream-expires-at"].iter().all(|it| !kept.headers.contains_key(*it))
        );
    }
    gateway.send("POST stream/expired", &[TEXT], "b").await.is(204);
    let offset = std::fs::read_to_string(format!("{CLUSTER_5}/offset")).unwrap();
    assert_eq!(gateway.get(&format!("stream/expired?offset={offset}")).await.is(200).body, "b");
    assert_eq!(cluster.run("upgrade --finalize --json").await.json()["format"], 8);
}

#[tokio::test]
async fn a_restore_stops_at_doubtful_streams_which_go_only_on_somebodys_word() {
    let cluster = new_cluster(1, 4).await;
    let restore = format!("restore {CLUSTER_5}/backup");
    stops_at_the_doubtful(cluster.run(&restore).await);
    let (gateway, client) = (Gateway::start(&cluster, "").await, cluster.client().await);
    no_request_takes_a_doubtful_record(&gateway, &client).await;
    the_others_hold_every_client_to_their_rules(&cluster, &gateway, &client).await;

    assert_eq!(cluster.run("settle-streams loaded other --expire").await.text(), "");
    let kept = cluster.run("settle-streams loaded stream --keep").await.text();
    assert_eq!(kept, "loaded\tstream\tkept\n");
    gateway.send("DELETE stream/reused", &[], "").await.is(204);
    let listed = cluster.run("settle-streams --json").await;
    assert!(listed.status == Some(1) && listed.stdout.lines().count() == 2, "{listed:?}");
    assert_eq!(cluster.run("settle-streams --expire").await.text().lines().count(), 2);
    for room in ["expired", "overdue", "reused"] {
        assert_eq!(text(&client, room).await, "");
        gateway.send(&format!("PUT stream/{room}"), &[TEXT], "new").await.is(201);
    }
    assert_eq!([text(&client, "loaded").await, text(&client, "closed").await], ["history", "a"]);
    assert_eq!(cluster.run("settle-streams").await.text(), "");
}

#[tokio::test]
async fn a_doubtful_stream_is_still_doubtful_once_its_room_has_been_restored() {
    let cluster = new_cluster(1, 1).await;
    let (gateway, client) = (Gateway::start(&cluster, "").await, cluster.client().await);
    for (room, records) in DOUBTFUL {
        cluster.run(&format!("restore {CLUSTER_5}/backup --partition {room}")).await.text();
        gateway.send(&format!("PUT stream/{room}"), &[TEXT], "new").await.is(409);
        assert_eq!(text(&client, room).await, records);
    }
}
