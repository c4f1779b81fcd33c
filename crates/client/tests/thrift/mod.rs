//! What a client spares a node that has thousands of others: packets, pings and handshakes.

use super::*;

/// Makes 40 calls, each once the one before has had time to leave. Returns the messages that they took.
async fn messages_for_a_trickle(gather_micros: u32) -> usize {
    let cluster = Cluster::start();
    cluster.state().gather_micros = gather_micros;
    let client = cluster.client(PATIENT).await;
    append(&client).await.unwrap();
    cluster.state().messages.clear();
    cluster.state().delay = Duration::from_millis(300);
    let mut calls = Vec::new();
    for _ in 0..40 {
        let client = client.clone();
        calls.push(tokio::spawn(async move { append(&client).await }));
        for _ in 0..10 {
            tokio::task::yield_now().await;
        }
    }
    assert!(join_all(calls).await.into_iter().all(|it| it.unwrap().is_ok()));
    cluster.state().messages.len()
}

#[tokio::test]
async fn calls_wait_for_each_other_only_if_the_node_asks() {
    assert_eq!(messages_for_a_trickle(0).await, 40);
    assert!(messages_for_a_trickle(10_000).await < 30);
}

#[tokio::test]
async fn a_lone_call_never_waits_for_others() {
    let cluster = Cluster::start();
    let options = Options { linger: Duration::from_secs(3600), ..Options::default() };
    let addrs = cluster.state().addrs.clone();
    let client = Client::connect(&addrs, options).await.unwrap();
    for _ in 0..3 {
        append(&client).await.unwrap();
    }
}

#[tokio::test]
async fn an_idle_link_is_pinged_ever_less_often_and_a_node_that_died_meanwhile_is_still_left() {
    let cluster = Cluster::start();
    let client = cluster.client(PATIENT).await;
    append(&client).await.unwrap();
    let pings = cluster.state().pings;
    let connections = cluster.state().connections.len();
    // After 1, 2 and 4 s. The next would come after 8.
    tokio::time::sleep(Duration::from_millis(6900)).await;
    assert!((1..=4).contains(&(cluster.state().pings - pings)));
    assert_eq!(cluster.state().connections.len(), connections, "its quiet was taken for silence");

    cluster.state().silent = 1;
    cluster.state().leader = 2;
    append(&client).await.unwrap();
}

#[tokio::test]
async fn newer_routes_are_fetched_on_the_connection_that_is_open() {
    let cluster = Cluster::start();
    let client = cluster.client(PATIENT).await;
    append(&client).await.unwrap();
    cluster.state().routes_version = 2;
    while client.routes().version() < 2 {
        append(&client).await.unwrap();
    }
    let state = cluster.state();
    assert!(state.connections.contains(state.routes_asked_on.last().unwrap()));
}

#[tokio::test]
async fn addresses_that_refuse_are_asked_ever_less_often() {
    let cluster = Cluster::start();
    cluster.state().down = vec![1, 2, 3];
    assert!(cluster.connect(Duration::from_secs(3)).await.is_err());
    // The shortest pauses are of 0.1, 0.2, 0.4 and then 0.5 s.
    assert!((3..=3 * 8).contains(&cluster.state().routes_asked_on.len()));
}

#[tokio::test]
async fn nodes_that_have_been_down_for_a_while_are_dialled_seldom_though_a_call_waits() {
    let cluster = Cluster::start();
    let client = cluster.client(PATIENT).await;
    cluster.state().down = vec![1, 2, 3];
    let mut call = std::pin::pin!(append(&client));
    let mut dials_after_two_seconds = async || {
        timeout(Duration::from_secs(2), &mut call).await.unwrap_err();
        let state = cluster.state();
        (state.refused_while_down, state.routes_asked_on.len(), std::time::Instant::now())
    };
    let (before, after) = (dials_after_two_seconds().await, dials_after_two_seconds().await);
    let dials = (after.0 - before.0).saturating_sub(after.1 - before.1);
    let per_s = dials as f64 / (after.2 - before.2).as_secs_f64();
    assert!(before.0 > 0 && per_s < 3.0 * 5.0, "they were dialled {per_s:.0} times a second");
}
