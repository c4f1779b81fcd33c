//! Live readers get the text that was written, and outlast outages and recoveries.

use super::{Gateway, TEXT, data_of, events_until};
use crate::harness::Cluster;

const FOLLOW: &str = "GET stream/room?offset=-1&live=sse";

#[tokio::test]
async fn events_give_a_character_whole_though_appends_and_a_reconnection_cut_it() {
    let cluster = Cluster::start().await;
    let (gateway, client) = (Gateway::start(&cluster, "").await, cluster.client().await);
    gateway.send("PUT stream/room", &[TEXT], "").await.is(201);
    let (mut events, mut text, mut offsets) =
        (gateway.open(FOLLOW, &[], "").await, String::new(), Vec::new());
    events_until(&mut events, "upToDate").await;
    for byte in "a😀b".bytes() {
        client.append("room", "stream", vec![byte]).await.unwrap();
        text += &data_of(&events_until(&mut events, "upToDate").await);
        offsets.push(gateway.send("HEAD stream/room", &[], "").await.offset());
    }
    assert_eq!(text, "a😀b");
    for offset in &offsets[..4] {
        let mut resumed = gateway.open(FOLLOW, &[&format!("last-event-id: {offset}")], "").await;
        assert_eq!(data_of(&events_until(&mut resumed, "upToDate").await), "😀b");
    }
}

#[tokio::test]
async fn a_browser_that_reconnects_in_an_outage_is_asked_to_try_again() {
    let mut cluster = Cluster::start().await;
    let (patient, hasty) =
        (Gateway::start(&cluster, "").await, Gateway::start(&cluster, "--timeout 4s").await);
    let offset = patient.send("PUT stream/room", &[TEXT], "a").await.is(201).offset();
    cluster.kill(cluster.nodes());
    let reply = hasty.send(FOLLOW, &[&format!("last-event-id: {offset}")], "").await.is(200);
    assert_eq!(reply.headers["content-type"], "text/event-stream");
    assert!(reply.body.contains("retry:") && !reply.body.contains("data"), "{reply:?}");
    let read = hasty.send("GET stream/room", &[&format!("last-event-id: {offset}")], "").await;
    assert!(read.status >= 500, "{read:?}");
}

#[tokio::test]
async fn a_long_poll_ends_after_a_recovery_has_lost_the_last_record() {
    let mut cluster = Cluster::start().await;
    let gateway = Gateway::start(&cluster, "--long-poll 1s --timeout 80s").await;
    gateway.send("PUT stream/room", &[TEXT], "kept").await.is(201);
    let mut events = gateway.open(FOLLOW, &[], "").await;
    cluster.kill(0..3);
    cluster.shell("for n in 0 1 2; do cp -a node-$n copy-$n; done").await;
    cluster.restart_all();
    gateway.send("POST stream/room", &[TEXT], "lost").await.is(204);
    events_until(&mut events, "lost").await;
    cluster.cut_power(0..3);
    cluster.shell("for n in 0 1 2; do rm -r node-$n; mv copy-$n node-$n; done").await;
    cluster.restart_all();
    cluster.await_whole().await;
    // It rescues no shard, so the gateway carries on with all that it has in memory.
    cluster.run("recover --accept-data-loss").await.text();

    let whole = gateway.get("stream/room").await.is(200);
    assert_eq!(whole.body, "kept");
    gateway.get(&format!("stream/room?offset={}&live=long-poll", whole.offset())).await.is(204);
}
