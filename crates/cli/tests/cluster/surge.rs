//! What is served in an overload, and what it leaves behind.

use std::time::Duration;

use bytes::Bytes;
use flotilla_client::{LogRange, Subscription};
use flotilla_known_issue::known_issue;
use flotilla_proto::MAX_MESSAGE_BYTES;
use flotilla_proto::v1;
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::v1::subscriptions_client::SubscriptionsClient;
use flotilla_types::{Mutation, Query};
use futures::future::join_all;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::crowded_rooms::batch;
use crate::greedy::endpoint;
use crate::harness::{Cluster, flotilla};

/// Large appends, large reads, batches of small puts and streams that nobody reads, all at once.
async fn floods_of_every_kind_stay_within(mib: u64) {
    let mut cluster = Cluster::stopped(3, &format!("memory = '{mib} MiB'"));
    cluster.found(3, 6).await;
    let client = cluster.client().await;
    let large = Bytes::from_iter(std::iter::repeat_with(rand::random).take(1_000_000));
    let room = |number: usize| (number % 8).to_string();
    for number in 0..32 {
        client.append(room(number), "messages", large.clone()).await.unwrap();
    }
    let (mut unread, mut floods) = (Vec::new(), JoinSet::new());
    for number in 0..std::env::var("UNREAD").map_or(150, |it| it.parse().unwrap()) {
        let wanted = [
            Subscription::log(room(number), "messages", 0),
            Subscription::prefix(room(number), ""),
        ];
        let add = (1..).zip(wanted).map(|(id, it)| v1::Subscription::new(id, it)).collect();
        let requests = futures::stream::iter([v1::SubscribeRequest { add, ..Default::default() }]);
        let endpoint = endpoint(&cluster, 0).initial_stream_window_size(1 << 16);
        let mut stub = SubscriptionsClient::new(endpoint.connect().await.unwrap());
        unread.extend(stub.subscribe(requests).await);
    }
    for number in (0..96)
        .filter(|it| std::env::var("KINDS").map_or(true, |k| k.contains(&(it % 3).to_string())))
    {
        let channel = endpoint(&cluster, 0).connect().await.unwrap();
        let mut stub = StoreClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
        let (room, large) = (room(number / 3), large.clone());
        floods.spawn(async move {
            for round in 0.. {
                let put = |key| Mutation::Put {
                    key: format!("{number}/{round}/{key}").into(),
                    value: "here".into(),
                };
                let append = Mutation::Append { log: "messages".into(), record: large.clone() };
                let (partition, log, range) =
                    (room.clone().into(), "messages".into(), LogRange::From(0));
                let read = Some(Query::Read { partition, log, range, limit: 10 }.into());
                let is_served = match number % 3 {
                    0 => stub
                        .batch(v1::BatchRequest::from(batch(&room, [append].into_iter())))
                        .await
                        .is_ok(),
                    1 => stub
                        .batch(v1::BatchRequest::from(batch(&room, (0..2000).map(put))))
                        .await
                        .is_ok(),
                    _ => stub
                        .read_many(v1::ReadManyRequest {
                            calls: vec![v1::Call { tag: 0, request: read }],
                        })
                        .await
                        .is_ok(),
                };
                sleep(Duration::from_millis(if is_served { 0 } else { 20 })).await;
            }
        });
    }
    sleep(Duration::from_secs(std::env::var("SECS").map_or(8, |it| it.parse().unwrap()))).await;
    floods.shutdown().await;
    let peaks = Vec::from_iter(cluster.nodes().map(|node| cluster.peak_memory_bytes(node) >> 20));
    println!("{peaks:?} {}", cluster.metric(0, "flotilla_entries_applied_total").await);
    assert!(peaks.iter().all(|&peak| peak < mib), "the nodes took {peaks:?} MiB");
    client.put("lobby", "topic", "boats").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn floods_of_every_kind_at_once_take_no_small_node_past_its_memory() {
    floods_of_every_kind_stay_within(std::env::var("MIB").map_or(128, |it| it.parse().unwrap()))
        .await;
}

/// Each node has one core, which the load mostly fills. It needs four idle cores, and six minutes.
#[tokio::test]
#[ignore = "part of `make known-stalls`"]
#[known_issue("refusals-after-surge", fails_with = "refused from 40 s after", sometimes)]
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

/// The nodes share one core, on which they can serve 25,000 such writes a second. The callers need six idle ones.
#[tokio::test]
#[ignore = "part of `make known-stalls`"]
#[known_issue("unary-storm", fails_with = "useful work fell in the storm", sometimes)]
async fn half_the_capacity_is_acknowledged_all_through_a_storm_of_unary_retries() {
    let (mut others, mut shared) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    let core = (0..CpuSet::MAX_CPU).rfind(|&it| others.is_set(it)).unwrap();
    others.unset(core);
    shared.set(core);
    sched_setaffinity(None, &shared).unwrap();
    let mut cluster = Cluster::stopped(3, "memory = '1 GiB'");
    cluster.found(3, 96).await;
    sched_setaffinity(None, &others).unwrap();

    let workload = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/retry-storm.toml");
    let load = "--rate 25000 --warmup 0s --duration 20s --threads 28 --json";
    let callers = "--unary --attempt-timeout 100ms --timeout 1s";
    let addrs = cluster.addrs().join(",");
    let mut bench = flotilla(&format!("bench --addr {addrs} {load} {callers}"));
    let output = bench.args(["--workload", workload]).output().await.unwrap();
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["wrong_answers"], 0, "{}", report["wrong_answers_by_kind"]);
    let useful = |second: usize| report["seconds"][second]["useful_writes_per_s"].as_f64().unwrap();
    assert!((0..5).map(useful).sum::<f64>() > 40_000.0, "it was overloaded before the storm");
    let surge = Vec::from_iter((5..20).map(useful));
    let silence_ms = report["longest_silence_ms"].as_f64().unwrap();
    assert!(
        surge.iter().all(|&writes| writes >= 12_500.0) && silence_ms < 5000.0,
        "useful work fell in the storm: {surge:?} a second, and a silence of {silence_ms} ms"
    );
}
