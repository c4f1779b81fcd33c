//! Callers who give up on an attempt and retry with the same id. Only their answers are judged.

use std::time::Duration;

use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::v1::{self, call, reply};
use flotilla_types::{Error, RequestId};
use futures::future::join_all;
use rustix::process::Signal;
use tokio::time::sleep;

use crate::front_end::leader_and_other;
use crate::harness::{Cluster, append, read_all};

const WORKLOAD: &str = "
reads_per_write = 0.2
rooms = { count = 200, keys = 4 }
writes = [
    { op = 'append', size = 100 },
    { op = 'guarded', size = 100 },
    { op = 'batch', writes = [{ op = 'increment' }, { op = 'overwrite', size = 100 }] },
]
reads = [{ op = 'get' }, { op = 'counter' }, { op = 'latest', count = 5 }]
";

async fn sum_of(cluster: &Cluster, metric: &str) -> u64 {
    join_all(cluster.nodes().map(|node| cluster.metric(node, metric))).await.into_iter().sum()
}

/// Two nodes stutter, so that many attempts outlast their timeout however quick the machine is.
async fn assert_a_storm_gets_right_answers(flags: &str) {
    let cluster = Cluster::start().await;
    let workload = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&workload, WORKLOAD).unwrap();
    let load = "--rate 500 --duration 4s --attempt-timeout 100ms --timeout 8s --threads 2 --json";
    let bench = format!("bench --workload {} {load}{flags}", workload.path().display());
    let signal = |signal| {
        (1..3).for_each(|node| rustix::process::kill_process(cluster.pid(node), signal).unwrap())
    };
    let stutter = async {
        for _ in 0..8 {
            sleep(Duration::from_millis(200)).await;
            signal(Signal::STOP);
            sleep(Duration::from_millis(250)).await;
            signal(Signal::CONT);
        }
    };
    let report = tokio::join!(cluster.run(&bench), stutter).0.json();
    assert_eq!(report["wrong_answers"], 0, "{}", report["wrong_answers_by_kind"]);
    assert!(report["useful_writes_per_s"].as_f64() > Some(0.0));
    assert!(report["read_back"]["intact"].as_u64() > Some(0));
    assert!(sum_of(&cluster, "flotilla_retries_joined_total").await > 0);
}

#[tokio::test]
async fn a_storm_of_retries_on_the_stream_gets_right_answers() {
    assert_a_storm_gets_right_answers("").await;
}

#[tokio::test]
async fn a_storm_of_unary_retries_gets_right_answers() {
    assert_a_storm_gets_right_answers(" --unary").await;
}

#[tokio::test]
async fn a_retry_is_answered_from_memory_unless_it_is_another_write() {
    let cluster = Cluster::start().await;
    let (client, write) = (cluster.client().await, append("lobby", "once"));
    let first = client.write(write.clone()).await.unwrap();
    assert_eq!(client.write(write.clone()).await.unwrap().effects, first.effects);
    let remembered = async || sum_of(&cluster, "flotilla_retries_remembered_total").await > 0;
    crate::harness::eventually("the retry is counted", remembered).await;

    let other = flotilla_types::Write { id: write.id, ..append("lobby", "other") };
    assert!(matches!(client.write(other).await, Err(Error::Invalid(_))));
    assert_eq!(read_all(&client, "lobby").await.len(), 1);
}

/// Every write is sent once, with a millisecond to live, and faster than a node can take them.
#[tokio::test]
async fn a_write_that_is_dropped_or_refused_as_not_applied_is_not_in_the_log() {
    let cluster = Cluster::start().await;
    let (leader, _) = leader_and_other(&cluster).await;
    let mut stub = StoreClient::connect(format!("http://{}", cluster.addr(leader))).await.unwrap();
    let (messages, each) = (100, 200);
    let message = move |number: u64| {
        let call = |tag: u64| {
            let (partition, log) = ("lobby".into(), "messages".into());
            let (request_id, record) =
                (RequestId::generate().0.to_vec().into(), tag.to_string().into());
            let append = v1::AppendRequest { partition, request_id, log, record };
            v1::Call { tag, request: Some(call::Request::Append(append)) }
        };
        let calls = (number * each..(number + 1) * each).map(call).collect();
        v1::StreamRequest { timeout_ms: 1 + 5000 * u32::from(number % 10 == 9), calls }
    };
    let requests = Vec::from_iter((0..messages).map(message));
    let mut stream = stub.stream(futures::stream::iter(requests)).await.unwrap().into_inner();
    let mut replies = Vec::new();
    while let Some(message) = stream.message().await.unwrap() {
        replies.extend(message.replies);
    }
    assert_eq!(replies.len() as u64, messages * each);

    let records = read_all(&cluster.client().await, "lobby").await;
    let stored = std::collections::HashSet::<_>::from_iter(records.into_iter().map(|it| it.value));
    let mut not_applied = 0;
    for v1::Reply { tag, result } in replies {
        let is_stored = stored.contains(tag.to_string().as_bytes());
        match result.unwrap() {
            reply::Result::Error(error) if error.outcome() == v1::error::Outcome::NotApplied => {
                not_applied += 1;
                assert!(!is_stored, "write {tag} was applied, and its caller told {error:?}");
            }
            reply::Result::Error(_) => {}
            _ => assert!(is_stored, "write {tag} was acknowledged, and is missing"),
        }
    }
    assert!(not_applied > 0 && !stored.is_empty());
}

/// Waves of impatient calls go on until more have been refused at once than a connection examines.
#[tokio::test]
async fn a_unary_write_that_is_refused_by_its_headers_is_not_in_the_log() {
    let mut cluster = Cluster::start().await;
    let (leader, _) = leader_and_other(&cluster).await;
    let socket = tokio::net::TcpStream::connect(cluster.addr(leader)).await.unwrap();
    // With the default window, `h2` hangs up on a hundred small replies at once.
    let handshake = h2::client::Builder::new()
        .initial_connection_window_size(4 << 20)
        .handshake::<_, bytes::Bytes>(socket);
    let (connection, driver) = handshake.await.unwrap();
    tokio::spawn(driver);
    // A stub would stop listening at its timeout.
    let send = async |record: String, timeout: &str| {
        let (partition, log) = ("lobby".into(), "messages".into());
        let request_id = RequestId::generate().0.to_vec().into();
        let message =
            v1::AppendRequest { partition, request_id, log, record: record.clone().into() };
        let message = prost::Message::encode_to_vec(&message);
        let request = axum::http::Request::post("http://node/flotilla.v1.Store/Append")
            .header("content-type", "application/grpc")
            .header("grpc-timeout", timeout);
        let mut connection = connection.clone().ready().await.unwrap();
        let (response, mut body) =
            connection.send_request(request.body(()).unwrap(), false).unwrap();
        _ = body
            .send_data([&[0, 0, 0, 0, message.len() as u8], &message[..]].concat().into(), true);
        let failure = tonic::Status::from_header_map(response.await.unwrap().headers());
        (record, failure.map_or(Ok(()), |it| Err(flotilla_proto::error_from_status(&it))))
    };
    let is_refusal = |outcome: &_| matches!(outcome, Err(Some(Error::Overloaded(_))));
    let (mut patient, mut impatient) = (Vec::new(), Vec::new());
    for wave in 0.. {
        assert!(wave < 500, "the node never ran out of room");
        // A node keeps up with one calling thread, so patient writes behind paused followers make the queue.
        let followers = [1, 2].map(|step| (leader + step) % 3);
        followers.iter().for_each(|&node| cluster.signal(node, rustix::process::Signal::STOP));
        let (queue, outcomes, ()) = tokio::join!(
            join_all((0..2000).map(|call| send(format!("patient {wave}.{call}"), "5S"))),
            join_all((0..1500).map(|call| send(format!("{wave}.{call}"), "2m"))),
            async {
                tokio::time::sleep(std::time::Duration::from_millis(40)).await;
                followers.iter().for_each(|&it| cluster.signal(it, rustix::process::Signal::CONT));
            },
        );
        let refused = outcomes.iter().filter(|(_, outcome)| is_refusal(outcome)).count();
        patient.extend(queue);
        impatient.extend(outcomes);
        if refused > 1000 {
            break;
        }
    }
    let records = read_all(&cluster.client().await, "lobby").await;
    let stored = std::collections::HashSet::<_>::from_iter(records.iter().map(|it| &it.value[..]));
    assert_eq!(stored.len(), records.len(), "a write is in the log twice");
    for (record, outcome) in patient.iter().chain(&impatient) {
        let is_stored = stored.contains(record.as_bytes());
        match outcome {
            Ok(()) => assert!(is_stored, "write {record} was acknowledged, and is missing"),
            Err(Some(error)) if is_refusal(outcome) || !error.is_outcome_unknown() => {
                assert!(!is_stored, "write {record} was applied, and its caller told {error:?}");
            }
            Err(_) => {}
        }
    }
    assert!(patient.iter().any(|(_, outcome)| outcome.is_ok()));
}
