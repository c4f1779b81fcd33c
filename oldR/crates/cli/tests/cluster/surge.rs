//! What an overload leaves behind.

use std::time::Duration;

use flotilla_known_issue::known_issue;
use futures::future::join_all;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::time::sleep;

use crate::harness::{Cluster, flotilla};

/// Each node has one core, which the load mostly fills. It needs four idle cores, and six minutes.
#[tokio::test]
#[ignore = "part of `make known-stalls`"]
#[known_issue("Refusals can come back after a surge", sometimes)]
async fn a_load_that_was_served_before_a_surge_is_served_after_it() {
    let allowed = sched_getaffinity(None).unwrap();
    let mut cores = (0..CpuSet::MAX_CPU).filter(|&it| allowed.is_set(it));
    // Whatever is started next inherits it.
    let mut take_a_core = || {
        let mut core = CpuSet::new();
        core.set(cores.next().expect("there are four cores"));
        sched_setaffinity(None, &core).unwrap();
    };
    let config = "memory = '700 MiB'\ncheckpoint_bytes = '44 MiB'\nlog_cap = '512 MiB'";
    let mut cluster = Cluster::stopped(3, config);
    for node in cluster.nodes() {
        take_a_core();
        cluster.restart(node);
    }
    take_a_core();
    cluster.run("init --shards 16000 --nodes 3").await.text();
    cluster.await_whole().await;

    let dir = tempfile::tempdir().unwrap();
    let bench = |workload: &str, rate: u32, seconds: u32| {
        let path = dir.path().join(format!("{rate}.toml"));
        std::fs::write(&path, workload).unwrap();
        let (path, addrs) = (path.display(), cluster.addrs().join(","));
        let load = format!("--workload {path} --rate {rate} --duration {seconds}s --threads 1");
        flotilla(&format!("bench --addr {addrs} {load}")).kill_on_drop(true).spawn().unwrap()
    };
    let refused_after = async |seconds| {
        sleep(Duration::from_secs(seconds)).await;
        let counts = cluster.nodes().map(|it| cluster.metric(it, "flotilla_overloaded_total"));
        join_all(counts).await.into_iter().sum::<u64>()
    };
    let workload = include_str!("../../../../workloads/chat-steady.toml");
    let workload = workload.replace("10_000_000", "3_500_000");
    let _steady = bench(&workload, 52_000, 330);
    let before = refused_after(150).await;
    let _surge = bench(&workload.replace("followed = 1000", ""), 39_000, 50);
    let (settled, last) = (refused_after(90).await, refused_after(90).await);
    assert_eq!(last - settled, 0, "refused from 40 s after the surge, and {before} before it");
}
