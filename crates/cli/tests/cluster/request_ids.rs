//! A request id names one write, however that is sent.

use bytes::Bytes;
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::v1::{BatchRequest, Guard, Mutation, PutRequest, mutation};
use flotilla_types::RequestId;
use tonic::Code;

use crate::harness::Cluster;

#[tokio::test]
async fn an_id_that_is_used_again_for_another_write_is_refused_and_the_first_stands() {
    let (cluster, id) = (Cluster::start().await, RequestId::generate());
    cluster.run("put room key kept").await.text();
    let append = format!("append room log hello --request-id {id}");
    let first = cluster.run(&append).await.text();
    for other in ["delete room key", "trim room log 99", "append room log goodbye"] {
        cluster.run(&format!("{other} --request-id {id}")).await.fails(1, "first write stands");
    }
    assert_eq!(cluster.run(&append).await.text(), first);
    assert_eq!(cluster.run("get room key").await.text().trim(), "kept");
    let position = first.trim().strip_prefix("position ").unwrap();
    assert_eq!(cluster.run("read room log").await.text(), format!("{position}\thello\n"));
}

/// The command uses the stream, and of the unary calls two nodes forward theirs.
#[tokio::test]
async fn a_retry_gets_the_first_outcome_by_any_route_and_as_a_batch() {
    let (cluster, id) = (Cluster::start().await, RequestId::generate());
    let put = format!("put room key value --if-absent --request-id {id}");
    let first = cluster.run(&format!("{put} --json")).await.json()["version"].as_u64().unwrap();
    let [partition, key, value] = ["room", "key", "value"].map(Bytes::from);
    let request_id = Bytes::copy_from_slice(&id.0);
    let batch = BatchRequest {
        partition: partition.clone(),
        request_id: request_id.clone(),
        guards: vec![Guard { key: key.clone(), version: 0 }],
        mutations: vec![Mutation {
            name: key.clone(),
            kind: Some(mutation::Kind::Put(value.clone())),
        }],
    };
    let put = PutRequest { partition, request_id, key, value, if_version: Some(0) };
    for node in 0..3 {
        let mut stub =
            StoreClient::connect(format!("http://{}", cluster.addr(node))).await.unwrap();
        let replies = [stub.put(put.clone()).await, stub.batch(batch.clone()).await];
        for reply in replies {
            assert_eq!(reply.unwrap().into_inner().version, first);
        }
        let refusal = stub.put(PutRequest { if_version: None, ..put.clone() }).await.unwrap_err();
        assert_eq!(refusal.code(), Code::InvalidArgument);
        assert_eq!(refusal.metadata().get("flotilla-reason").unwrap(), "INVALID");
    }
}

/// The command adds a guard, to learn whether there was a key. Libraries and its earlier releases add none.
#[tokio::test]
async fn the_command_can_retry_a_delete_that_was_first_sent_with_no_guard() {
    let (cluster, id) = (Cluster::start().await, RequestId::generate());
    cluster.run("put room key old").await.text();
    cluster.run(&format!("batch room delete key --request-id {id}")).await.text();
    cluster.run("put room key new").await.text();
    let retry = format!("delete room key --request-id {id}");
    assert_eq!(cluster.run(&retry).await.text(), "already done by an earlier attempt\n");
    cluster.run(&format!("{retry} --if-exists")).await.fails(1, "first write stands");
    assert_eq!(cluster.run("get room key").await.text(), "new");
}
