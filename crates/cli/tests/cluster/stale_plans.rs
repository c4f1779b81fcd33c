//! `recover` goes by what is true once it has fenced a group, and not by its plan.

use std::pin::pin;

use flotilla_control::Recovery;
use flotilla_types::{Epoch, ShardId};
use rustix::process::Signal;

use crate::harness::{Cluster, PATIENCE, eventually};

/// Two rebooted nodes wait for the third, whose log is the longest but is in quarantine. They are vouched for
/// when the run has reached the directory, and has yet to reach the shard.
#[tokio::test]
async fn a_group_that_resumes_after_the_plan_keeps_its_writes() {
    let mut cluster = Cluster::stopped(3, "");
    cluster.found(3, 1).await;
    let third = cluster.leader_of("lobby").await;
    let two = [1, 2].map(|step| (third + step) % 3);
    two.into_iter().for_each(|node| cluster.signal(node, Signal::STOP));
    let put = format!("put lobby doomed 1 --timeout 1s --addr {}", cluster.addr(third));
    crate::harness::run(&put).await;
    cluster.cut_power(0..3);
    cluster.shell(&format!("rm node-{third}/identity")).await;
    cluster.restart_all();
    let mut plan = None;
    eventually("the shard and the directory need a rescue", async || {
        plan = Recovery::plan(&cluster.dialer(), &cluster.addrs(), Default::default()).await.ok();
        plan.as_ref().is_some_and(|it| it.rescues.len() == 2)
    })
    .await;

    let (mut plan, old) = (plan.unwrap(), cluster.name_of(0));
    {
        let mut run = pin!(plan.carry_out(Epoch(0), PATIENCE));
        let has_begun = |node| cluster.log_text(node).contains("rescuing 1 shards");
        tokio::select! {
            biased;
            () = eventually("it has begun", async || cluster.nodes().any(has_begun)) => {}
            outcome = &mut run => panic!("it ended with {outcome:?}"),
        }
        let is_renamed = async || cluster.nodes().all(|node| cluster.name_of(node) != old);
        eventually("every node has the new name", is_renamed).await;
        cluster.set_name(cluster.name_of(0));
        cluster.run(&format!("vouch {} {} --yes", two[0] + 1, two[1] + 1)).await.text();
        cluster.run("put lobby topic new").await.text();
        // A call that was under way may have timed out meanwhile.
        run.await.ok();
    }
    assert!(plan.rescues.iter().all(|it| it.shard != ShardId(0)), "it went by its old plan");
    assert_eq!(cluster.run("get lobby topic").await.text().trim(), "new");
    cluster.run("put lobby topic newer").await.text();
}
