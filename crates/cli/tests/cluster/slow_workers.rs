//! A group goes on for a worker that is slow, or that asks only now and then.

use std::time::Duration;

use flotilla_proto::v1::consume_request::Kind as Asked;
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use crate::backup::new_cluster;
use crate::groups::{Plain, await_shares, from_now};
use crate::harness::{Cluster, PATIENCE};

#[tokio::test]
async fn a_worker_that_comes_back_late_gets_a_batch_that_it_can_acknowledge() {
    let cluster = new_cluster(1, 1).await;
    let client = cluster.client().await;
    let mut member = client.group("push", from_now());
    member.next().await.unwrap();
    assert!(member.acknowledge().await);
    client.append("chat/a", "messages", "new").await.unwrap();
    await_shares(&client, &[]).await;
    member.next().await.unwrap();
    assert!(member.acknowledge().await, "it was given a batch whose time was up");
}

/// Passes connections on. What gRPC's send back takes about 4 s for each MB, and links are not slowed.
async fn narrow_port(from: &str, to: String) {
    let listener = TcpListener::bind(from).await.unwrap();
    let pass_on = async move |mut outside: TcpStream, to| -> io::Result<()> {
        let (mut inside, mut preface) = (TcpStream::connect(to).await?, [0; 3]);
        outside.peek(&mut preface).await?;
        if preface != *b"PRI" {
            return io::copy_bidirectional(&mut outside, &mut inside).await.map(drop);
        }
        let ((mut requests, mut caller), (mut replies, mut node)) =
            (outside.split(), inside.split());
        let back = async {
            let mut piece = [0; 8 << 10];
            while let length @ 1.. = replies.read(&mut piece).await? {
                caller.write_all(&piece[..length]).await?;
                sleep(Duration::from_micros(4 * length as u64)).await;
            }
            Ok(())
        };
        tokio::select! { ended = back => ended, ended = io::copy(&mut requests, &mut node) => ended.map(drop) }
    };
    tokio::spawn(async move {
        while let Ok((outside, _)) = listener.accept().await {
            tokio::spawn(pass_on(outside, to.clone()));
        }
    });
}

#[tokio::test]
async fn a_slow_worker_gets_a_reply_that_takes_a_second_to_arrive_though_other_rooms_are_busy() {
    let mut cluster = Cluster::stopped(4, "");
    narrow_port(&cluster.addr(3), cluster.addr(2)).await;
    cluster.set_flags(2, &format!("--advertise {}", cluster.addr(3)));
    cluster.found(3, 6).await;
    let client = cluster.client().await;
    let routes = client.routes();
    let room_led_at = |node| {
        let is_there = |room: &String| {
            routes.addr(routes.replicas(routes.shard_of(room.as_bytes()))[0])
                == Some(&cluster.addr(node))
        };
        (0..1000).map(|it| format!("chat/{it}")).find(is_there).unwrap()
    };
    let (near, far) = (room_led_at(0), room_led_at(3));
    client.append(far, "messages", vec![0; 300_000]).await.unwrap();
    let chat = async {
        loop {
            _ = client.append(near.clone(), "messages", "hi").await;
            sleep(Duration::from_millis(100)).await;
        }
    };
    let work = async {
        let mut member = Plain::open(&cluster, 0, Plain::join()).await;
        loop {
            let reply = member.reply().await.unwrap();
            if reply.changes.iter().any(|it| it.value.len() > 1000) {
                return;
            }
            sleep(Duration::from_millis(600)).await;
            member.ask(Asked::Acknowledge(reply.batch)).await.unwrap();
        }
    };
    tokio::select! { never = chat => never, given = timeout(PATIENCE, work) => given.expect("it never comes") }
}
