//! Every reply fits in the 4 MiB, and the 8 KiB of trailers, that generated stubs take by default.

use flotilla_client::{Event, LogRange, Subscription};
use flotilla_proto::v1::feed_client::FeedClient;
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::v1::subscriptions_client::SubscriptionsClient;
use flotilla_proto::v1::{self, reply};
use flotilla_types::limits::VALUE_BYTES;
use flotilla_types::{Error, Limit, Query};
use futures::stream;
use tonic::Code;

use crate::greedy::endpoint;
use crate::harness::Cluster;
use crate::subscribe::one_node;

#[tokio::test]
async fn many_reads_that_overfill_a_reply_are_answered_in_parts() {
    let cluster = Cluster::start().await;
    let client = cluster.client().await;
    let rooms = Vec::from_iter((0..6).map(|it| format!("room/{it}")));
    // The largest page has two records of the largest size.
    for room in rooms.iter().chain(&rooms) {
        client.append(room.clone(), "log", vec![7; VALUE_BYTES]).await.unwrap();
    }
    let read = |room: &String| {
        let (partition, log, range) = (room.clone().into(), "log".into(), LogRange::From(0));
        v1::Call { tag: 0, request: Some(Query::Read { partition, log, range, limit: 0 }.into()) }
    };
    let mut stub = StoreClient::new(endpoint(&cluster, 0).connect().await.unwrap());
    let mut calls = Vec::from_iter(rooms.iter().map(read));
    while !calls.is_empty() {
        let reply = stub.read_many(v1::ReadManyRequest { calls: calls.clone() }).await.unwrap();
        let (mut replies, before) = (reply.into_inner().replies.into_iter(), calls.len());
        calls.retain(|_| match replies.next().unwrap().result.unwrap() {
            reply::Result::Read(page) => page.records.len() != 2,
            other => {
                assert_eq!(other, Error::Overloaded(Limit::Buffers).into());
                true
            }
        });
        assert!(calls.len() < before, "no read was answered");
    }
}

#[tokio::test]
async fn a_hundred_thousand_subscriptions_that_end_at_once_are_all_told() {
    let (cluster, _) = one_node("memory = '4 GiB'").await;
    let nothing = |id| v1::Subscription { id, ..Default::default() };
    let mut add = Vec::from_iter((1..100_000).map(nothing));
    add.push(v1::Subscription::new(100_000, Subscription::log("room", "log", 0)));
    let requests = stream::iter([v1::SubscribeRequest { add, ..Default::default() }]);
    let mut stub = SubscriptionsClient::new(endpoint(&cluster, 0).connect().await.unwrap());
    let (mut replies, mut ended) = (stub.subscribe(requests).await.unwrap().into_inner(), 0);
    while ended < 99_999 {
        let reply = replies.message().await.unwrap().unwrap();
        assert_ne!(reply.cluster_id, 0);
        let events = reply.events.into_iter().filter_map(v1::Event::into_event);
        ended += events.filter(|it| matches!(it, Event::Ended(Error::Invalid(_)))).count();
    }
}

#[tokio::test]
async fn an_error_that_quotes_long_names_fits_in_its_trailers() {
    let (cluster, client) = one_node("").await;
    let channel = endpoint(&cluster, 0).http2_max_header_list_size(8 << 10).connect().await;
    let (cluster_id, prefix) = (client.cluster().0, vec![0xfe; 1024].into());
    let cursor = Some(v1::FeedCursor { cluster_id, prefix, ..Default::default() });
    let request =
        v1::ChangesRequest { cursor, prefix: vec![0xff; 1024].into(), ..Default::default() };
    let refusal = FeedClient::new(channel.unwrap()).changes(request).await.unwrap_err();
    assert_eq!(refusal.code(), Code::InvalidArgument, "{refusal}");
    assert!(refusal.message().contains("the cursor is for the prefix"), "{refusal}");
}
