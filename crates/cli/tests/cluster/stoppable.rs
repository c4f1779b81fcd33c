//! `/stoppable` allows for the moves that are planned, since they go on after its answer.

use rustix::process::Signal;

use crate::harness::{Cluster, eventually};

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
