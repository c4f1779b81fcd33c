//! `/stoppable` allows for the moves that are planned, since they go on after its answer, and for other stops.

use futures::future::join_all;
use rustix::process::Signal;

use crate::harness::{Cluster, Load, eventually};

#[tokio::test]
async fn a_joining_node_is_not_stoppable_while_a_node_that_will_share_its_shards_is_away() {
    for is_frozen in [true, false] {
        let mut cluster = Cluster::stopped(4, "");
        cluster.found(3, 12).await;
        if is_frozen {
            cluster.signal(2, Signal::STOP)
        } else {
            cluster.kill([2])
        }
        cluster.restart(3);
        eventually("it listens", async || cluster.log_text(3).contains("listening")).await;
        // From before it has a seat until its host, too, knows that it is needed.
        let mut refusals = 0;
        eventually("it has refused often", async || {
            let answer = cluster.http_get(3, "/stoppable").await;
            assert!(answer.contains(" 503 "), "{answer}");
            refusals += usize::from(answer.contains("node 3 has not answered"));
            refusals == 3
        })
        .await;

        if is_frozen {
            cluster.signal(2, Signal::CONT)
        } else {
            cluster.restart(2)
        }
        let says_yes = async || cluster.http_get(3, "/stoppable").await.contains(" 200 ");
        eventually("it is stoppable", says_yes).await;
        cluster.kill([3]);
        let client = cluster.client().await;
        for room in 0..24 {
            client.put(format!("room-{room}"), "key", "after").await.unwrap();
        }
    }
}

async fn says_yes(cluster: &Cluster, node: usize, method: &str) -> bool {
    cluster.http_call(node, method, "/stoppable").await.contains(" 200 ")
}

async fn await_all_stoppable(cluster: &Cluster) {
    for node in cluster.nodes() {
        eventually("it is stoppable", async || says_yes(cluster, node, "GET").await).await;
    }
}

#[tokio::test]
async fn of_neighbours_that_reserve_their_stops_at_once_only_one_is_granted_until_it_releases() {
    let cluster = Cluster::start().await;
    for _ in 0..3 {
        await_all_stoppable(&cluster).await;
        let granted = std::cell::RefCell::new(Vec::new());
        join_all(cluster.nodes().map(async |node| {
            eventually("one has a reservation", async || {
                if says_yes(&cluster, node, "PUT").await {
                    granted.borrow_mut().push(node);
                }
                !granted.borrow().is_empty()
            })
            .await;
        }))
        .await;
        let [holder] = granted.borrow()[..] else { panic!("it was granted to {granted:?}") };

        let refusal = cluster.http_get((holder + 1) % 3, "/stoppable").await;
        assert!(refusal.contains(" 503 "), "{refusal}");
        eventually("it renews", async || says_yes(&cluster, holder, "PUT").await).await;
        assert_eq!(cluster.run("status").await.text().matches("about to stop").count(), 1);
        assert!(says_yes(&cluster, holder, "DELETE").await);
    }
}

#[tokio::test]
async fn nodes_that_all_said_yes_and_are_all_told_to_stop_take_turns_and_fail_no_request() {
    let mut cluster = Cluster::start().await;
    let load = Load::start(&cluster, 200).await;
    await_all_stoppable(&cluster).await;
    cluster.nodes().for_each(|node| cluster.signal(node, Signal::TERM));
    let mut waiting = Vec::from_iter(cluster.nodes());
    while !waiting.is_empty() {
        eventually("one stops", async || waiting.iter().any(|&it| cluster.has_stopped(it))).await;
        load.progress(50).await;
        let stopped = Vec::from_iter(waiting.extract_if(.., |it| cluster.has_stopped(*it)));
        assert_eq!(stopped.len(), 1, "{stopped:?}");
        cluster.empty_tmpfs(stopped[0]);
        cluster.restart(stopped[0]);
    }
    load.progress(10).await;
    load.stop().await.verify(&cluster).await;
}

#[tokio::test]
async fn a_reserved_node_checks_again_at_sigterm_and_sigint_stops_it_regardless() {
    let mut cluster = Cluster::start().await;
    eventually("it reserves", async || says_yes(&cluster, 0, "PUT").await).await;
    cluster.kill([1]);
    cluster.signal(0, Signal::TERM);
    eventually("it says why it waits", async || cluster.log_text(0).contains("it serves on")).await;
    cluster.run("put lobby topic news").await.text();
    assert!(cluster.is_running(0));
    cluster.signal(0, Signal::INT);
    eventually("it exits", async || cluster.has_stopped(0)).await;
}
