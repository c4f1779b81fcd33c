//! Real nodes whose history is sealed: it is purged, refilled, backed up and given up as any other records are.

use bytes::Bytes;
use flotilla_types::LogRange;

use crate::bad_sectors::{find, flip_at, give_up};
use crate::harness::{Cluster, eventually};
use crate::purge::{holders, secret};

const CONFIG: &str = "checkpoint_bytes = '64 KiB'\ncheckpoint_interval = '100ms'";
const SEALED: &str = "flotilla_engine_sealed_bytes";
/// The first records of the log fill several chunks, and are sealed as soon as any are.
const EARLY: usize = 100;

/// Appends until every node has sealed some, and returns the records with their positions.
async fn fill(cluster: &Cluster) -> Vec<(u64, Bytes)> {
    let (client, mut records) = (cluster.client().await, Vec::new());
    for node in cluster.nodes() {
        while cluster.gauge(node, SEALED).await == 0.0 {
            assert!(records.len() < 50_000, "node {node} seals nothing");
            let appends = (0..100).map(async |_| {
                // Random bytes are left plain, so they can be found in the files.
                let record = Bytes::from([(); 4].map(|()| secret()).concat());
                (client.append("room", "log", record.clone()).await.unwrap(), record)
            });
            records.extend(futures::future::join_all(appends).await);
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    }
    records.sort();
    cluster.run("purge --wait").await.text();
    records
}

async fn read_all(cluster: &Cluster) -> Vec<(u64, Bytes)> {
    let (client, mut records, mut more) =
        (cluster.client().await, Vec::<(u64, Bytes)>::new(), true);
    while more {
        let range = LogRange::From(records.last().map_or(0, |it| it.0 + 1));
        let page = client.read("room", "log", range, 0).await.unwrap();
        more = page.more;
        records.extend(page.records.into_iter().map(|it| (it.position, it.value)));
    }
    records
}

#[tokio::test]
async fn an_erased_record_leaves_its_chunk_and_the_rest_outlast_a_crash_a_refill_and_a_restore() {
    let mut cluster = Cluster::with_config(CONFIG).await;
    let mut records = fill(&cluster).await;
    let (position, erased) = records.remove(EARLY);
    assert_eq!(holders(&cluster, &erased), [0, 1, 2]);
    cluster.client().await.erase("room", "log", position).await.unwrap();
    cluster.run("purge --wait").await.text();
    assert_eq!(
        (holders(&cluster, &erased).len(), holders(&cluster, &records[EARLY].1).len()),
        (0, 3)
    );

    cluster.kill([0, 1, 2]);
    cluster.wipe(2);
    cluster.restart_all();
    cluster.await_whole().await;
    eventually("it is refilled", async || holders(&cluster, &records[0].1).len() == 3).await;
    assert!(read_all(&cluster).await == records);

    let backup = tempfile::tempdir().unwrap();
    cluster.run(&format!("backup {}/whole", backup.path().display())).await.text();
    let restored = Cluster::start().await;
    restored.run(&format!("restore {}/whole", backup.path().display())).await.text();
    assert!(read_all(&restored).await == records);
}

#[tokio::test]
async fn a_lone_node_that_gives_up_a_bad_chunk_loses_only_the_records_in_it() {
    let mut cluster = Cluster::stopped(1, CONFIG);
    cluster.found(1, 4).await;
    let records = fill(&cluster).await;
    let (position, erased) = &records[EARLY];
    cluster.client().await.erase("room", "log", *position).await.unwrap();
    flip_at(find(&cluster, &records[EARLY].1[64..]));
    cluster.run("purge --wait --timeout 5s").await.fails(1, "`flotilla purge --list-damage` shows");

    assert!(give_up(&cluster).await.iter().all(|named| named == "room"));
    assert_eq!(holders(&cluster, erased), [0; 0]);
    let left = read_all(&cluster).await;
    let first_lost = left.iter().zip(&records).take_while(|(a, b)| a == b).count();
    let lost = first_lost..first_lost + records.len() - left.len();
    assert!(
        lost.contains(&EARLY) && lost.len() < EARLY && left[first_lost..] == records[lost.end..]
    );
}
