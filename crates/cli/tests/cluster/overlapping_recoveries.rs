//! However runs of `recover` overlap, every node ends with one map, and no run undoes another.

use std::pin::pin;
use std::time::Duration;

use flotilla_control::Recovery;
use flotilla_proto::internal::v1::control_client::ControlClient;
use flotilla_proto::internal::v1::{RecoveryBallot, RescueOrder};
use flotilla_proto::metadata::named;
use flotilla_types::{Epoch, NodeId};
use futures::future::join_all;
use rustix::process::Signal;
use tokio::time::{sleep, timeout};
use tonic::Request;

use crate::backup::roles;
use crate::greedy::endpoint;
use crate::harness::{Cluster, PATIENCE, eventually};
use crate::recover::{map_of, recover_without};

/// Five nodes, of which two of the directory's are lost. Returns those, and the others with its survivor first.
async fn lose_the_directory() -> (Cluster, [usize; 2], [usize; 3]) {
    let mut cluster = Cluster::stopped(5, "");
    cluster.found(5, 8).await;
    let [a, b, left @ ..] = roles(&cluster);
    cluster.kill([a, b]);
    (cluster, [a, b], left)
}

pub async fn plan(cluster: &Cluster, lost: [usize; 2]) -> Recovery {
    let (dialer, addrs, mut plan) = (cluster.dialer(), cluster.addrs(), None);
    eventually("it has a plan", async || {
        let lost = lost.map(|it| NodeId(it as u32 + 1));
        plan = Recovery::plan(&dialer, &addrs, lost.into()).await.ok();
        plan.as_ref().is_some_and(Recovery::rescues_directory)
    })
    .await;
    plan.unwrap()
}

async fn await_one_map(cluster: &Cluster, left: [usize; 3], least_epoch: Epoch) {
    eventually("there is one map", async || {
        let [first, second, third] = left.map(|node| map_of(cluster, node));
        first == second && second == third
    })
    .await;
    let epoch = map_of(cluster, left[0]).epoch();
    assert!(epoch >= least_epoch, "the map went back to epoch {epoch}");
    cluster.set_name(cluster.name_of(left[0]));
    cluster.run("put room key value").await.text();
}

/// The first has read the map, and is suspended while it waits for a node that does not answer.
#[tokio::test]
async fn a_suspended_recovery_does_not_put_its_old_map_over_a_later_one() {
    let (mut cluster, lost, left) = lose_the_directory().await;
    let mut first = plan(&cluster, lost).await;
    cluster.signal(left[1], Signal::STOP);
    let mut first = pin!(first.carry_out(Epoch(0), Duration::from_secs(2)));
    timeout(Duration::from_millis(300), &mut first).await.expect_err("it waits");
    cluster.signal(left[1], Signal::CONT);

    let second = plan(&cluster, lost).await.carry_out(Epoch(20), PATIENCE).await;
    assert_eq!(second.unwrap(), Epoch(20));
    sleep(Duration::from_secs(1)).await;
    first.await.ok();
    await_one_map(&cluster, left, Epoch(20)).await;
}

#[tokio::test]
async fn a_later_recovery_that_read_the_same_map_does_not_put_it_over_a_newer_one() {
    let (cluster, lost, left) = lose_the_directory().await;
    let (mut first, mut second) = tokio::join!(plan(&cluster, lost), plan(&cluster, lost));
    assert_eq!(first.carry_out(Epoch(20), PATIENCE).await.unwrap(), Epoch(20));
    cluster.set_name(first.address().name);
    cluster.run("max-age --confirm").await.text();

    assert_eq!(second.carry_out(Epoch(0), PATIENCE).await.unwrap(), Epoch(21));
    assert!(second.rescues.is_empty(), "it went by its old plan");
    await_one_map(&cluster, left, Epoch(21)).await;
    assert!(!cluster.status().await.max_ages_unconfirmed);
}

/// Each begins at another stage of the others.
#[tokio::test]
async fn recoveries_that_race_leave_one_map_in_the_latest_epoch_that_any_announced() {
    let (cluster, lost, left) = lose_the_directory().await;
    let plans = join_all((0..8).map(|_| plan(&cluster, lost))).await;
    let race = async |(mut plan, number): (Recovery, u16)| {
        sleep(Duration::from_millis(number.pow(3).into())).await;
        plan.carry_out(Epoch(100 - 10 * number), Duration::from_secs(10)).await.ok()
    };
    let announced = join_all(plans.into_iter().zip(0..).map(race)).await.into_iter().flatten();
    let latest = announced.max().unwrap_or_default();
    recover_without(&cluster, &lost).await;
    await_one_map(&cluster, left, latest).await;
}

/// The first run got its promises and stopped. Its order arrives after all that the second did, and a restart.
#[tokio::test]
async fn a_late_order_of_an_earlier_recovery_is_refused() {
    let (mut cluster, lost, left @ [survivor, ..]) = lose_the_directory().await;
    let (ballot, mut map) = (50_000_000, map_of(&cluster, survivor));
    let mut node = ControlClient::new(endpoint(&cluster, left[2]).connect().await.unwrap());
    let promise = Request::new(RecoveryBallot { ballot, name: "first".into() });
    node.promise_recovery(named(promise, map.name())).await.unwrap();
    recover_without(&cluster, &lost).await;
    assert!(map_of(&cluster, survivor).version() > ballot, "one node knew of that run");

    cluster.kill([survivor]);
    cluster.restart(survivor);
    cluster.await_whole().await;
    map.leap(ballot, Default::default());
    let order = RescueOrder { map: map.encode().into(), ballot, ..Default::default() };
    let mut node = ControlClient::new(endpoint(&cluster, survivor).connect().await.unwrap());
    let refusal = node.rescue(named(Request::new(order), cluster.name())).await.unwrap_err();
    assert!(refusal.message().contains("has taken over"), "{refusal}");
    await_one_map(&cluster, left, Epoch(1)).await;
}
