//! Nodes that run several loops, and differ in how many.

use flotilla_client::Followed;

use crate::harness::{Cluster, Load, eventually};

/// A node reads its settings before it answers, so the file may then change for the next.
async fn restart_with(cluster: &mut Cluster, node: usize, loops: u64) {
    cluster.configure(&format!("loops = {loops}\ncheckpoint_bytes = \"256KiB\""));
    cluster.restart(node);
    let is_up = async || tokio::net::TcpStream::connect(cluster.http(node)).await.is_ok();
    eventually("the node listens", is_up).await;
    assert_eq!(cluster.metric(node, "flotilla_loops").await, loops);
}

#[tokio::test]
async fn nodes_of_different_sizes_work_together_and_may_change_size_when_they_are_killed() {
    let mut cluster = Cluster::stopped(3, "");
    for (node, loops) in [(0, 1), (1, 3), (2, 8)] {
        restart_with(&mut cluster, node, loops).await;
    }
    cluster.run("init --shards 64 --nodes 3").await.text();
    cluster.await_whole().await;
    let mut follower = cluster.client().await.follow("room-0", "messages", 0);
    let load = Load::start(&cluster, 2000).await;
    for (node, loops) in [(0, 16), (1, 2), (2, 1)] {
        load.progress(20).await;
        cluster.kill([node]);
        load.progress(20).await;
        restart_with(&mut cluster, node, loops).await;
        cluster.await_whole().await;
    }

    let acknowledged = load.stop().await;
    acknowledged.verify(&cluster).await;
    for record in &acknowledged.0[0] {
        assert_eq!(follower.next().await.unwrap(), Followed::Record(record.clone()));
    }
    let page = cluster.http_get(0, "/metrics").await;
    let busy = page.lines().filter(|it| it.starts_with("flotilla_loop_busy_seconds_total"));
    assert_eq!(busy.filter(|line| !line.ends_with(" 0.0")).count(), 17);
}
