//! A guard on a number lets workers deliver a log's records to other partitions again and again, and each counts once.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use flotilla_client::{Client, Condition, Error, Guard, LogRange, Mutation, RequestId, Write};
use flotilla_proto::v1;
use flotilla_proto::v1::store_client::StoreClient;
use futures::future::join_all;
use tonic::{Code, Status};

use crate::gateway::Gateway;
use crate::harness::Cluster;

const MEMBERS: usize = 24;
const MESSAGES: usize = 20;

/// Each has a new id, so only the guard can tell that it is a repeat.
fn delivery(member: &str, position: u64) -> Write {
    let (key, number) = ("at/room", position.to_string());
    let condition = Condition::Below(position.try_into().unwrap());
    let mutations = vec![
        Mutation::Put { key: key.into(), value: number.clone().into() },
        Mutation::Increment { key: "unread".into(), delta: 1 },
        Mutation::Append { log: "inbox".into(), record: number.into() },
    ];
    Write {
        id: RequestId::generate(),
        partition: member.to_owned().into(),
        guards: vec![Guard { key: key.into(), condition }],
        mutations: mutations.into(),
    }
}

/// Sends each record only once the last has succeeded, and counts those that were not repeats.
async fn deliver(
    client: &Client,
    member: &str,
    positions: &[u64],
    applied: &AtomicUsize,
) -> Result<(), Error> {
    for &position in positions {
        loop {
            match client.write(delivery(member, position)).await {
                Ok(_) => _ = applied.fetch_add(1, Relaxed),
                Err(Error::GuardFailed { guard: 0, .. }) => {}
                Err(error) if error.is_outcome_unknown() => continue,
                Err(error) => return Err(error),
            }
            break;
        }
    }
    Ok(())
}

async fn assert_has(client: &Client, member: &str, positions: &[u64]) {
    let inbox = client.read(member.to_owned(), "inbox", LogRange::From(0), 100).await.unwrap();
    let inbox = Vec::from_iter(inbox.records.into_iter().map(|it| it.value));
    assert_eq!(inbox, Vec::from_iter(positions.iter().map(u64::to_string)), "{member}");
    let unread = client.get(member.to_owned(), "unread").await.unwrap().unwrap();
    assert_eq!(unread.value, positions.len().to_string(), "{member}");
}

/// Delivers in plain gRPC through one node, which forwards it unless it leads the member's shard.
pub async fn deliver_through(
    cluster: &Cluster,
    node: usize,
    member: &str,
    position: u64,
) -> Result<(), Status> {
    let mut stub = StoreClient::connect(format!("http://{}", cluster.addr(node))).await.unwrap();
    stub.batch_if(v1::BatchIfRequest::from(delivery(member, position))).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fan_out_that_fails_in_parts_and_is_repeated_reaches_each_member_once() {
    let mut cluster = Cluster::start().await;
    let (client, applied) = (cluster.client().await, AtomicUsize::new(0));
    let members = Vec::from_iter((0..MEMBERS).map(|it| format!("user/{it}")));
    let mut positions = Vec::new();
    for _ in 0..MESSAGES {
        positions.push(client.append("room", "messages", "hello").await.unwrap());
    }

    // A worker ends when half of the members have the third message. Another member's key is spoiled.
    for (number, member) in members.iter().enumerate() {
        deliver(&client, member, &positions[..2 + number % 2], &applied).await.unwrap();
    }
    client.put(members[0].clone(), "at/room", "soon").await.unwrap();

    // Two workers race from the start, and a leader is killed under them.
    let worker = async || {
        join_all(members.iter().map(|it| deliver(&client, it, &positions, &applied))).await
    };
    let (leader, before) = (cluster.leader_of(&members[1]).await, applied.load(Relaxed));
    let fault = async {
        while applied.load(Relaxed) < before + MEMBERS {
            tokio::task::yield_now().await;
        }
        cluster.kill([leader]);
    };
    let (first, second, ()) = tokio::join!(worker(), worker(), fault);
    for outcomes in [first, second] {
        assert_eq!(outcomes[0], Err(Error::NotACounter));
        assert!(outcomes[1..].iter().all(Result::is_ok), "{outcomes:?}");
    }
    assert_has(&client, &members[0], &positions[..2]).await;

    // The key is mended, and everything is delivered once more.
    cluster.restart(leader);
    client.put(members[0].clone(), "at/room", positions[1].to_string()).await.unwrap();
    assert!(worker().await.iter().all(Result::is_ok));
    for member in &members {
        assert_has(&client, member, &positions).await;
    }

    // This is why the order matters.
    deliver(&client, "late", &[positions[5], positions[4]], &applied).await.unwrap();
    assert_has(&client, "late", &positions[5..6]).await;
}

#[tokio::test]
async fn a_number_is_guarded_in_plain_grpc_the_command_and_the_gateway() {
    let cluster = Cluster::start().await;
    // No position is higher, and a float cannot tell these apart.
    let positions = [2, 1, 0].map(|less| (1 << 62) - less);
    for (node, position) in cluster.nodes().zip(positions) {
        deliver_through(&cluster, node, "ann", position).await.unwrap();
        let repeat = deliver_through(&cluster, node, "ann", position).await.unwrap_err();
        assert_eq!(repeat.code(), Code::FailedPrecondition, "{repeat}");
    }
    assert_has(&cluster.client().await, "ann", &positions).await;

    cluster.run("put room n -5 --if-below -5").await.text();
    cluster.run("put room n -5 --if-below -5").await.fails(3, "n is not below -5");
    cluster.run("batch room if-below n -4 increment n 14").await.text();
    cluster.run("batch room if-below n 10 put n 10 put topic boats").await.text();
    cluster.run("batch room if-below n 9 delete n").await.fails(3, "n is not below 9");
    cluster.run("batch room if-below topic 9 delete n").await.fails(1, "not a 64-bit decimal");
    cluster.run("batch room if-below n 9223372036854775808 delete n").await.fails(2, "too large");
    cluster.run("put room n 1 --if-below 1 --if-absent").await.fails(2, "cannot be used with");

    let gateway = Gateway::start(&cluster, "").await;
    let steps =
        r#"[{"op": "if-below", "key": "n", "number": 11}, {"op": "put", "key": "n", "value": 11}]"#;
    gateway.send("POST batch/room", &[], steps).await.is(200);
    gateway.send("POST batch/room", &[], steps).await.is(409);
    assert_eq!(cluster.run("get room n").await.text(), "11");
}

#[tokio::test]
async fn a_guard_on_a_number_is_refused_until_the_upgrade_is_finalized() {
    crate::upgrades::after_format_5(async |cluster| {
        let put = "put ann at/room 5 --if-below 5";
        cluster.run(put).await.fails(1, "needs a finalized upgrade to format 7");
        assert_eq!(cluster.client().await.get("ann", "at/room").await, Ok(None));
        cluster.run("upgrade --finalize").await.text();
        cluster.run(put).await.text();
    })
    .await;
}
