//! Bits are flipped in the memory of running nodes, and no client sees that.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use flotilla_proto::v1::PutRequest;
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_types::RequestId;
use rustix::process::Signal;

use crate::front_end::leader_and_other;
use crate::harness::{Cluster, eventually};

/// It is a counter too, and still is with its first bit flipped.
const TRUTH: &str = "4815162342108";
const PAGE: u64 = 4096;

/// Flips a bit in every copy of [`TRUTH`] that the node has in memory, and returns how many there were.
async fn flip(cluster: &mut Cluster, node: usize) -> usize {
    let folder = format!("/proc/{}", cluster.pid(node).as_raw_nonzero());
    cluster.signal(node, Signal::STOP);
    let is_stopped =
        async || fs::read_to_string(format!("{folder}/stat")).unwrap().contains(") T ");
    eventually("it has paused", is_stopped).await;
    let memory = File::options().read(true).write(true).open(format!("{folder}/mem")).unwrap();
    let (pagemap, mut flipped) = (File::open(format!("{folder}/pagemap")).unwrap(), 0);
    let maps = fs::read_to_string(format!("{folder}/maps")).unwrap();
    for line in maps.lines().filter(|line| line.contains(" rw-p ")) {
        let mut bounds = line.split(['-', ' ']).map(|it| u64::from_str_radix(it, 16).unwrap());
        let (start, end) = (bounds.next().unwrap(), bounds.next().unwrap());
        let mut entries = vec![0; ((end - start) / PAGE * 8) as usize];
        pagemap.read_exact_at(&mut entries, start / PAGE * 8).unwrap();
        let pages = (start..).step_by(PAGE as usize).zip(entries.chunks(8));
        for (page, _) in pages.filter(|(_, entry)| entry[7] & 0x80 != 0) {
            let mut bytes = vec![0; (PAGE + TRUTH.len() as u64 - 1).min(end - page) as usize];
            memory.read_exact_at(&mut bytes, page).unwrap();
            for (at, _) in
                (page..).zip(bytes.windows(TRUTH.len())).filter(|it| it.1 == TRUTH.as_bytes())
            {
                memory.write_all_at(&[TRUTH.as_bytes()[0] ^ 1], at).unwrap();
                flipped += 1;
            }
        }
    }
    cluster.signal(node, Signal::CONT);
    flipped
}

#[tokio::test]
async fn no_call_returns_a_value_that_was_altered_in_its_leaders_memory() {
    // If its pause cost a leader its place, nothing would read its altered copy.
    let mut cluster = Cluster::stopped(3, "checkpoint_interval = '1h'\nsuspect_after = '30s'");
    cluster.found(3, 1).await;
    let (put, append) = (format!("put room key {TRUTH}"), format!("append room log {TRUTH}"));
    let backup = tempfile::tempdir().unwrap();
    let back_up = format!("backup {}", backup.path().join("copy").display());
    let cases = [
        (&put, "get room key", TRUTH),
        (&put, "scan room", TRUTH),
        (&put, "increment room key", "4815162342109"),
        (&append, "read room log", TRUTH),
        (&append, &back_up, ""),
    ];
    for (write, call, expected) in cases {
        // There is one shard, and any other leader of it is about to hand over.
        let (leader, _) = leader_and_other(&cluster).await;
        cluster.run(write).await.text();
        let found = |cluster: &Cluster| {
            cluster
                .nodes()
                .map(|it| cluster.log_text(it).matches("altered in memory").count())
                .sum()
        };
        let (before, installed): (usize, _) =
            (found(&cluster), cluster.metric(leader, "flotilla_snapshots_installed_total").await);
        assert!(flip(&mut cluster, leader).await > 0);
        let answer = cluster.run(call).await.text();
        assert!(answer.contains(expected) && !answer.contains("5815162342"), "{call}: {answer}");
        eventually("it is found and refilled", async || {
            // The call may not have read the copy that was altered.
            cluster.run("scan room").await.text();
            cluster.run("read room log").await.text();
            cluster.metric(leader, "flotilla_snapshots_installed_total").await > installed
                && cluster.metric(leader, "flotilla_stopped_replicas").await == 0
        })
        .await;
        assert!(found(&cluster) > before);
        // Three would have the whole node refilled.
        cluster.stop(leader).await;
        cluster.restart(leader);
        cluster.await_whole().await;
    }
}

#[tokio::test]
async fn a_write_that_is_altered_while_its_first_node_seeks_a_leader_is_not_stored() {
    let mut cluster = Cluster::stopped(3, "");
    cluster.found(3, 1).await;
    let first = (cluster.leader_of("room").await + 1) % 3;
    let others = Vec::from_iter(cluster.nodes().filter(|&it| it != first));
    let mut stub = StoreClient::connect(format!("http://{}", cluster.addr(first))).await.unwrap();
    cluster.kill(others.clone());
    let put = PutRequest {
        partition: "room".into(),
        request_id: RequestId::generate().0.to_vec().into(),
        key: "key".into(),
        value: TRUTH.into(),
        ..Default::default()
    };
    let mut request = tonic::Request::new(put.clone());
    request.set_timeout(Duration::from_secs(8));
    let mut caller = stub.clone();
    let call = tokio::spawn(async move { caller.put(request).await });
    // It answers only once it has read what came before on the connection.
    tokio::task::yield_now().await;
    stub.put(PutRequest { request_id: "short".into(), ..Default::default() }).await.unwrap_err();
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert!(flip(&mut cluster, first).await > 0);
    others.into_iter().for_each(|node| cluster.restart(node));

    assert!(call.await.unwrap().is_err());
    cluster.await_whole().await;
    cluster.run("get room key").await.fails(3, "");
    stub.put(put).await.unwrap();
    assert_eq!(cluster.run("get room key").await.text().trim(), TRUTH);
}
