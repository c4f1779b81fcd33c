//! A committed command that cannot be decoded stops its replica, and no client can make one.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_disk::RealDisk;
use flotilla_proto::v1::ImportRequest;
use flotilla_proto::v1::backup_client::BackupClient;
use flotilla_proto::v1::import_request::Step;
use flotilla_shard::{is_intact, reseal};
use flotilla_types::{BatchNo, ShardId, TokenMap};
use flotilla_wal::{Options, Wal};

use crate::harness::{Cluster, eventually};

/// Writes the WAL again, with good checksums and seals, and with `new` in any write that ends with `old`.
fn rewrite_wal(data_dir: &Path, old: &[u8], new: &[u8]) {
    let disk = Arc::new(RealDisk::new(data_dir).unwrap());
    let options = Options { segment_bytes: 64 << 10, cap_bytes: 8 << 20 };
    let mut batches = Vec::new();
    let mut open = || {
        let replay = |number, batch: Bytes| batches.push((number, batch.to_vec()));
        Wal::open(disk.clone(), options, BatchNo(1), BatchNo(0), replay).unwrap()
    };
    drop(open());
    fs::remove_dir_all(data_dir.join(flotilla_wal::DIRECTORY)).unwrap();
    let mut wal = open();
    for (number, mut batch) in batches {
        if let Some(at) = batch.windows(old.len()).position(|window| window == old) {
            let end = at + old.len();
            let is_write = |&start: &usize| batch[start] == 0xf0 && is_intact(&batch[start..end]);
            let start = (0..at).find(is_write).unwrap();
            batch[at..][..new.len()].copy_from_slice(new);
            reseal(&mut batch[start..end]);
        }
        wal.append(number, &[batch.into()]);
        wal.sync().unwrap();
    }
}

#[tokio::test]
async fn a_command_from_a_later_version_stops_one_replica_and_says_so() {
    let config = "checkpoint_interval = '1h'\nlog_segment = '64KiB'\nlog_cap = '8MiB'";
    let mut cluster = Cluster::stopped(1, config);
    cluster.found(1, 2).await;
    let room_in = |shard| {
        let mut rooms = (0..).map(|number| format!("room-{number}"));
        rooms.find(|room| TokenMap::equal(2).shard_of(room.as_bytes()) == ShardId(shard)).unwrap()
    };
    let (stopped, other) = (room_in(0), room_in(1));
    cluster.run(&format!("append {stopped} log novel")).await.text();
    cluster.kill([0]);
    // An append becomes a kind of mutation that does not exist yet.
    rewrite_wal(&cluster.data_dir(0), b"\x04\x03log\x05novel", b"\x63");

    for starts in 1..=2 {
        cluster.restart(0);
        cluster.run(&format!("append {other} log fine")).await.text();
        eventually("it is reported", async || {
            cluster.metric(0, "flotilla_stopped_replicas").await == 1
                && cluster.status().await.nodes[0].stopped_replicas == 1
                && cluster.log_text(0).matches("unknown kind of mutation").count() >= starts
        })
        .await;
        cluster.run(&format!("read {stopped} log --timeout 1s")).await.fails(1, "");
        assert!(!cluster.status().await.nodes[0].disk_damaged);
        cluster.stop(0).await;
    }
    assert!(!cluster.data_dir(0).join("set-aside").exists());
}

#[tokio::test]
async fn a_chunk_that_cannot_be_decoded_is_refused_before_it_is_proposed() {
    let mut cluster = Cluster::stopped(1, "");
    cluster.found(1, 1).await;
    cluster.run("get room key").await.fails(3, "no such key");
    let mut node = BackupClient::connect(format!("http://{}", cluster.addr(0))).await.unwrap();
    let step = Some(Step::Chunk("not a chunk".into()));
    let import = ImportRequest { backup: 1, step, ..Default::default() };
    let refusal = node.import(import).await.unwrap_err();
    assert!(refusal.message().contains("fails its checksum"), "{refusal:?}");
    cluster.run("put room key value").await.text();
}
