//! The Rust client does what its public types say, or refuses. It never answers wrongly, and never panics.

use std::time::Duration;

use flotilla_client::{
    Client, Condition, Error, Mutation, Options, Pipeline, Request, RequestId, Write,
};

use crate::harness::{Cluster, append};

#[tokio::test]
async fn a_guard_that_holds_is_never_reported_as_failed() {
    let cluster = Cluster::start().await;
    let client = cluster.client().await;
    client.put("room", "topic", "Boats").await.unwrap();
    let position = client.append("room", "log", "Ahoy").await.unwrap();
    for (name, condition) in [("topic", Condition::Exists), ("log", Condition::LogEndsAt(position))]
    {
        let outcome = client.put_if("room", name, "Sails", condition).await;
        assert!(outcome.is_ok(), "{condition:?}: {outcome:?}");
    }
}

#[tokio::test]
async fn a_large_batch_may_drop_a_log() {
    let cluster = Cluster::start().await;
    let client = cluster.client().await;
    let put = Mutation::Put { key: "archive".into(), value: vec![0; 200_000].into() };
    let mutations = vec![put, Mutation::DropLog { log: "log".into() }].into();
    let write =
        Write { id: RequestId::generate(), partition: "room".into(), guards: vec![], mutations };
    let outcome = client.clone().write(write).await;
    let next = client.put("room", "topic", "Boats").await;
    assert!(next.is_ok(), "after {outcome:?}, another caller got {next:?}");
    assert!(outcome.is_ok(), "{outcome:?}");
}

#[tokio::test]
async fn a_malformed_request_id_fails_alone() {
    let cluster = Cluster::start().await;
    let client = cluster.client().await;
    let write = Write { id: RequestId([0; 16]), ..append("room", vec![0; 200_000]) };
    assert!(matches!(client.write(write).await, Err(Error::Invalid(_))));
    client.put("room", "topic", "Boats").await.unwrap();
}

#[tokio::test]
async fn the_longest_timeout_works_like_any_other() {
    let cluster = Cluster::start().await;
    let options = Options { timeout: Duration::MAX, ..Options::default() };
    let client = Client::connect(&cluster.addrs(), options).await.unwrap();
    client.put("room", "topic", "Boats").await.unwrap();
    assert_eq!(client.get("room", "topic").await.unwrap().unwrap().value, "Boats");
}

#[tokio::test]
async fn the_longest_timeout_works_in_a_pipeline_and_for_a_large_call() {
    let cluster = Cluster::start().await;
    let options = Options { timeout: Duration::MAX, ..Options::default() };
    let mut pipeline = Pipeline::connect(&cluster.addrs(), options).await.unwrap();
    let mutations = [Mutation::Put { key: "key".into(), value: vec![0; 200_000].into() }].into();
    let (id, partition) = (RequestId::generate(), "room".into());
    pipeline.submit(Request::Write(Write { id, partition, guards: vec![], mutations }), ());
    let mut completions = Vec::new();
    pipeline.drive(&mut completions).await;
    assert!(completions[0].result.is_ok(), "{completions:?}");
}
