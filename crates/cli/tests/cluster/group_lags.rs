//! What an operator sees of groups while nodes are restarted, dead or cut off.

use flotilla_client::Client;
use rustix::process::Signal;

use crate::backup::new_cluster;
use crate::groups::messages;
use crate::harness::{Cluster, eventually};

async fn make_group(client: &Client, name: &str) {
    let mut member = client.group(name, messages());
    member.next().await.unwrap();
    member.leave().await;
}

async fn has_lag(cluster: &Cluster, node: usize) -> bool {
    cluster.http_get(node, "/metrics").await.contains("flotilla_group_lag_seconds{group=\"push\"}")
}

#[tokio::test]
async fn a_node_has_a_groups_lag_after_a_restart_and_claims_none_while_it_is_cut_off() {
    let mut cluster = new_cluster(3, 1).await;
    make_group(&cluster.client().await, "push").await;
    cluster.stop(0).await;
    cluster.restart(0);
    cluster.await_whole().await;
    eventually("it has the lag", async || has_lag(&cluster, 0).await).await;
    (1..3).for_each(|node| cluster.signal(node, Signal::STOP));
    eventually("it claims no lag", async || !has_lag(&cluster, 0).await).await;
}

#[tokio::test]
async fn a_group_whose_shard_is_down_is_listed_as_unavailable_and_hides_no_other() {
    let mut cluster = new_cluster(5, 20).await;
    let client = cluster.client().await;
    let routes = client.routes();
    let replicas =
        |name: &str| routes.replicas(routes.shard_of(format!("flotilla/group/{name}").as_bytes()));
    let names = || (0..1000).map(|it| format!("g{it}"));
    let is_ill_with = |name: &str, lost: &[_]| lost.iter().all(|it| replicas(name).contains(it));
    let ill = names().find(|it| !is_ill_with("", &replicas(it)[..2])).unwrap();
    let lost = &replicas(&ill)[..2];
    let well = names().find(|it| !is_ill_with(it, lost)).unwrap();
    for name in [&ill, &well] {
        make_group(&client, name).await;
    }
    let is_lost =
        |node: &usize| lost.iter().any(|&it| routes.addr(it) == Some(&cluster.addr(*node)));
    cluster.kill(Vec::from_iter(cluster.nodes().filter(is_lost)));

    let well_line = format!("{well}\t0\t");
    eventually("both are listed", async || {
        let listed = cluster.run("groups").await;
        let lines = [&format!("{ill}\t?\tunavailable"), &well_line];
        listed.status == Some(0)
            && lines.iter().all(|it| String::from_utf8_lossy(listed.stdout.as_ref()).contains(*it))
    })
    .await;
    assert!(cluster.run(&format!("groups {well}")).await.text().contains(&well_line));
}
