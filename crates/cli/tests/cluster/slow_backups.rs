//! Backups and restores that make progress, but slowly.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};

use crate::backup::{begin, new_cluster, new_directory, noise};
use crate::harness::{Cluster, PATIENCE, S3, finish, read_all};

/// Returns an address at which each connection to `target` pauses so long after every `step` bytes, there and back.
async fn narrow_link(target: String, step: usize, [there, back]: [Duration; 2]) -> String {
    let carry = move |mut from: OwnedReadHalf, mut to: OwnedWriteHalf, pause: Duration| async move {
        let (mut buffer, mut carried) = (vec![0; 16 << 10], 0);
        while let Ok(length @ 1..) = from.read(&mut buffer).await {
            tokio::time::sleep(pause * ((carried + length) / step) as u32).await;
            carried = (carried + length) % step;
            to.write_all(&buffer[..length]).await.ok()?;
        }
        Some(())
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addr = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let Ok(far) = TcpStream::connect(&target).await else { continue };
            let (near, far) = (near.into_split(), far.into_split());
            tokio::spawn(carry(near.0, far.1, there));
            tokio::spawn(carry(far.0, near.1, back));
        }
    });
    addr
}

async fn distant_cluster(shards: u32, step: usize, pause: Duration) -> Cluster {
    let mut cluster = Cluster::stopped(1, "");
    let addr = narrow_link(cluster.addr(0), step, [pause; 2]).await;
    cluster.set_flags(0, &format!("--advertise {addr}"));
    cluster.found(1, shards).await;
    cluster
}

#[tokio::test]
async fn a_restore_and_a_backup_end_though_each_chunk_takes_seconds() {
    restore_and_back_up(distant_cluster(1, 16 << 10, Duration::from_millis(70)).await).await;
}

/// As when the node reads much that an increment leaves out.
#[tokio::test]
async fn a_call_that_falls_silent_is_waited_for_while_its_node_serves_the_shard() {
    restore_and_back_up(distant_cluster(1, 600 << 10, Duration::from_secs(6)).await).await;
}

/// Each chunk alone would take ten seconds. Whether they share the link evenly is up to the transport.
#[tokio::test]
async fn a_restore_ends_though_many_shards_share_a_narrow_link() {
    let (near, (_parent, directory)) = (new_cluster(1, 32).await, new_directory());
    let client = near.client().await;
    for room in 0..12 {
        client.append(format!("room/{room}"), "messages", noise(1 << 20)).await.unwrap();
    }
    near.run(&format!("backup {}", directory.display())).await.text();
    let distant = distant_cluster(32, 16 << 10, Duration::from_millis(150)).await;
    let restore = begin(&distant, &format!("restore {}", directory.display())).wait_with_output();
    let output = tokio::time::timeout(Duration::from_secs(600), restore).await.unwrap().unwrap();
    assert!(output.status.success(), "{output:?}");
}

async fn restore_and_back_up(distant: Cluster) {
    let (parent, first) = new_directory();
    let (first, second) = (first.display(), parent.path().join("second"));
    let near = new_cluster(1, 1).await;
    let client = near.client().await;
    client.append("room", "messages", noise(1 << 20)).await.unwrap();
    near.run(&format!("backup {first}")).await.text();
    distant.run(&format!("restore {first}")).await.text();
    distant.run(&format!("backup {}", second.display())).await.text();
    let third = new_cluster(1, 1).await;
    third.run(&format!("restore {}", second.display())).await.text();
    let copy = read_all(&third.client().await, "room").await;
    assert!(copy[0].value == read_all(&client, "room").await[0].value);
}

/// The storage library would give it up after 30 s.
#[tokio::test]
async fn a_backup_to_s3_ends_though_one_upload_takes_over_half_a_minute() {
    let (cluster, s3) = tokio::join!(new_cluster(1, 1), S3::start());
    cluster.client().await.append("room", "messages", noise(1 << 20)).await.unwrap();
    let (bucket, addr) = (S3::BUCKET, cluster.addr(0));
    let mut backup = s3.flotilla(&format!("backup {bucket} --addr {addr} --timeout {PATIENCE:?}"));
    let uplink =
        narrow_link(s3.addr().into(), 16 << 10, [Duration::from_millis(490), Duration::ZERO]).await;
    backup.env("AWS_ENDPOINT_URL", format!("http://{uplink}"));
    finish(backup).await.text();
    finish(s3.flotilla(&format!("restore {bucket} --verify-only"))).await.text();
}
