//! Independent batches for many partitions go in one call, and each has its own id and outcome.

use flotilla_client::{
    Client, Condition, Error, FailedWrite, Guard, Mutation, Options, RequestId, Write,
};
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::v1::{self, reply};
use tonic::Code;

use crate::backup::new_cluster;

fn count(key: &'static str) -> Mutation {
    Mutation::Increment { key: key.into(), delta: 1 }
}

fn batch(partition: impl ToString, guards: &[Condition], mutations: &[Mutation]) -> Write {
    let guards = guards.iter().map(|&condition| Guard { key: "text".into(), condition }).collect();
    Write {
        id: RequestId::generate(),
        partition: partition.to_string().into(),
        guards,
        mutations: mutations.into(),
    }
}

fn call(tag: usize, write: Write) -> v1::Call {
    v1::Call { tag: tag as u64, request: Some(write.into()) }
}

#[tokio::test]
async fn a_failed_batch_names_its_step_changes_nothing_and_spoils_no_other_and_a_retry_gets_the_same()
 {
    let mut cluster = new_cluster(3, 8).await;
    let client = cluster.client().await;
    client.put("room", "text", "no number").await.unwrap();
    let erase = || Mutation::Erase { log: "log".into(), position: 1 };
    let mut writes = vec![
        batch("room", &[Condition::Exists, Condition::Absent], &[count("n")]),
        batch("room", &[Condition::Exists, Condition::Below(9)], &[count("n")]),
        batch("room", &[Condition::Exists], &[count("n"), count("text"), erase()]),
        batch("room", &[], &[count("n"), count("n"), count("n"), erase()]),
        batch("room", &[], &[erase()]),
    ];
    writes.extend((5..1000).map(|user| batch(user, &[], &[count("n")])));
    let first = client.write_many(writes.clone()).await;
    let failures = Vec::from_iter(first.iter().filter_map(|it| it.clone().err()));
    let expected =
        [Error::NotACounter, Error::NotACounter, Error::NoSuchRecord, Error::NoSuchRecord];
    let expected = expected
        .into_iter()
        .zip([1, 2, 3, 0])
        .map(|(error, step)| FailedWrite { error, step: Some(step) });
    assert!(matches!(
        failures[0],
        FailedWrite { error: Error::GuardFailed { guard: 1, .. }, step: Some(1) }
    ));
    assert_eq!(failures[1..], Vec::from_iter(expected));
    assert_eq!(client.write(writes[3].clone()).await, Err(Error::NoSuchRecord));

    // A plain stub repeats them, once the room's leader has gone.
    let leader = cluster.leader_of("room").await;
    cluster.kill([leader]);
    let mut stub =
        StoreClient::connect(format!("http://{}", cluster.addr((leader + 1) % 3))).await.unwrap();
    let calls = writes.into_iter().enumerate().map(|(at, write)| call(at + 7, write)).collect();
    let mut request = tonic::Request::new(v1::WriteManyRequest { calls });
    request.set_timeout(crate::harness::PATIENCE);
    let replies = stub.write_many(request).await.unwrap().into_inner().replies;
    assert!(replies.iter().map(|it| it.tag).eq(7..1007));
    for (at, (reply, first)) in replies.into_iter().zip(first).enumerate() {
        match (reply.result.unwrap(), first) {
            (reply::Result::Write(again), Ok(first)) => {
                assert_eq!((again.version, again.counter), (first.effects[0].version, Some(1)))
            }
            (reply::Result::Error(again), Err(first)) => {
                assert_eq!(again.step, first.step.filter(|_| (1..4).contains(&at)));
                assert_eq!(Error::from(again).plain(), first.error);
            }
            differing => panic!("write {at}: {differing:?}"),
        }
    }
    assert_eq!(client.get("room", "n").await, Ok(None));
}

#[tokio::test]
async fn a_call_past_its_limits_changes_nothing_and_a_bad_write_fails_alone() {
    let cluster = new_cluster(1, 1).await;
    let mut stub = StoreClient::connect(format!("http://{}", cluster.addr(0))).await.unwrap();
    for (writes, mutations) in [(1001, 1), (26, 4000)] {
        let calls =
            (0..writes).map(|at| call(at, batch("room", &[], &vec![count("n"); mutations])));
        let refusal =
            stub.write_many(v1::WriteManyRequest { calls: calls.collect() }).await.unwrap_err();
        assert!(
            refusal.code() == Code::InvalidArgument && refusal.message().contains("over the limit"),
            "{refusal}"
        );
    }
    let read =
        v1::Call { tag: 0, request: Some(v1::call::Request::Get(v1::GetRequest::default())) };
    let calls =
        vec![read, call(1, batch("room", &[], &[])), call(2, batch("room", &[], &[count("n")]))];
    let replies =
        stub.write_many(v1::WriteManyRequest { calls }).await.unwrap().into_inner().replies;
    let is_invalid = |it: &v1::Reply| matches!(&it.result, Some(reply::Result::Error(it)) if it.reason() == v1::error::Reason::Invalid);
    assert_eq!(Vec::from_iter(replies.iter().map(is_invalid)), [true, true, false]);
    assert_eq!(cluster.client().await.get("room", "n").await.unwrap().unwrap().value, "1");
}

#[tokio::test]
async fn more_writes_and_bytes_than_a_client_may_have_pending_wait_their_turn() {
    let cluster = new_cluster(1, 4).await;
    let options =
        Options { max_pending_calls: 100, max_pending_bytes: 1 << 20, ..Options::default() };
    let client = Client::connect(&cluster.addrs(), options).await.unwrap();
    for (count, bytes) in [(500, 1), (30, 200_000)] {
        let put = [Mutation::Put { key: "key".into(), value: vec![0; bytes].into() }];
        let outcomes = client.write_many((0..count).map(|room| batch(room, &[], &put))).await;
        assert_eq!(outcomes.iter().filter(|it| it.is_ok()).count(), count);
    }
}

#[tokio::test]
async fn writes_that_wait_for_a_leader_stay_within_the_nodes_memory() {
    let mut cluster = crate::harness::Cluster::with_config("memory = '256 MiB'").await;
    cluster.kill([1, 2]);
    let calls = (0..1000).map(|room| call(room, batch(room, &[], &[count("n")])));
    let request = &v1::WriteManyRequest { calls: calls.collect() };
    let connect = |_| StoreClient::connect(format!("http://{}", cluster.addr(0)));
    let stubs = futures::future::try_join_all((0..16).map(connect)).await.unwrap();
    let calls = stubs.iter().cycle().take(160).map(async |stub| {
        let mut request = tonic::Request::new(request.clone());
        request.set_timeout(std::time::Duration::from_secs(4));
        match stub.clone().write_many(request).await {
            Ok(reply) => reply.into_inner().replies.pop().and_then(|it| match it.result? {
                reply::Result::Error(error) => Some(error.into()),
                _ => None,
            }),
            Err(status) => flotilla_proto::error_from_status(&status),
        }
    });
    let refusals = futures::future::join_all(calls).await;
    let peak = cluster.peak_memory_bytes(0) >> 20;
    assert!(peak < 256, "it took {peak} MiB");
    assert!(refusals.iter().any(|it| matches!(it, Some(Error::Overloaded(_)))), "{refusals:?}");
}
