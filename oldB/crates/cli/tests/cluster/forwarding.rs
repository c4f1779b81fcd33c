//! A node that forwards finds new leaders by itself, however short its callers' deadlines are.

use std::time::Duration;

use flotilla_proto::v1;
use flotilla_proto::v1::store_client::StoreClient;
use futures::future::join_all;
use rustix::process::Signal;
use tonic::transport::Channel;

use crate::harness::{Cluster, eventually};

/// Shorter than any node's patience with another.
const DEADLINE: Duration = Duration::from_millis(400);

async fn every_room_answers(stub: &StoreClient<Channel>) -> bool {
    let get = async |room: u32| {
        let get = v1::GetRequest { partition: format!("room{room}").into(), key: "key".into() };
        let mut request = tonic::Request::new(get);
        request.set_timeout(DEADLINE);
        stub.clone().get(request).await.is_ok()
    };
    join_all((0..100).map(get)).await.into_iter().all(|answered| answered)
}

#[tokio::test]
async fn calls_with_short_deadlines_get_past_a_frozen_leader() {
    let mut cluster = Cluster::stopped(6, "");
    cluster.found(6, 48).await;
    let stub = async |node| StoreClient::connect(format!("http://{}", cluster.addr(node))).await;
    let (used, fresh) = (stub(1).await.unwrap(), stub(2).await.unwrap());
    eventually("all is well", async || every_room_answers(&used).await).await;

    cluster.signal(0, Signal::STOP);
    eventually("the node that had a connection leaves it", async || {
        every_room_answers(&used).await
    })
    .await;
    eventually("one that had none sends nothing there", async || every_room_answers(&fresh).await)
        .await;
}
