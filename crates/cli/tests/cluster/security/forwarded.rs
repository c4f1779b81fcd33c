//! A leader believes a node that forwards a call only as to which credential was shown. These tests stand in for a
//! node whose users are out of date.

use std::future::poll_fn;

use bytes::{BufMut, Bytes};
use flotilla_proto::metadata::OnBehalf;
use flotilla_proto::{error_from_status, v1::reply};
use flotilla_security::credential;
use flotilla_types::{Error, NodeId};
use http_body_util::BodyExt;
use prost::Message;
use tonic::codegen::{Service, http};

use super::*;
use crate::harness::eventually;

const ROOM: &str = "chat/a";

fn of_token(user: &str, token: &str) -> String {
    credential(user.as_bytes(), Some(Token::parse(token).unwrap().hash()))
}

impl Secured {
    fn as_node(&self, node: NodeId) -> Dialer {
        let [ca, certificate, key] =
            ["ca.crt", "node.crt", "node.key"].map(|name| self.cluster.certs().join(name));
        Dialer::with_certificate(&ca, &certificate, &key).unwrap().as_node(node)
    }

    /// How a put ends that `sender` passes to its leader as a call of its own, and on a stream.
    async fn forward(&self, sender: NodeId, user: &str, credential: &str) -> [Option<Error>; 2] {
        loop {
            let leader = self.cluster.leader_of(ROOM).await;
            let channel = self.channel(&self.as_node(sender), leader);
            let mut request = patiently(put(ROOM));
            OnBehalf::of(user, credential).mark(request.metadata_mut());
            let alone = StoreClient::new(channel.clone()).put(request).await.err();
            let outcomes = [
                alone.and_then(|it| error_from_status(&it)),
                relay(channel, user, credential).await,
            ];
            if !matches!(outcomes[1], Some(Error::NotLeader { .. })) {
                return outcomes;
            }
        }
    }
}

async fn relay(mut channel: Channel, user: &str, credential: &str) -> Option<Error> {
    let request_id = Bytes::copy_from_slice(&flotilla_types::RequestId::generate().0);
    let request = v1::PutRequest { request_id, ..put(ROOM) };
    let call = v1::Call { tag: 0, request: Some(v1::call::Request::Put(request.clone())) };
    let (field, request) = (call.encode_to_vec()[0] >> 3, request.encode_to_vec());
    let (flag, user) = if credential.is_empty() { (0, user) } else { (0x80, credential) };
    let mut message = vec![0];
    message.put_u32((25 + user.len() + request.len()) as u32);
    message.put_u64(1);
    message.put_u64(PATIENCE.as_micros() as u64);
    message.put_u32(crc32fast::hash(&request));
    message.put_u8(field | flag);
    message.put_u32(user.len() as u32);
    message.extend([user.as_bytes(), &request].concat());

    let call = http::Request::post("/flotilla.internal.v1.Relay/Calls")
        .header("content-type", "application/grpc")
        .header("flotilla-relayed-for", "");
    let call = call.body(tonic::body::Body::new(axum::body::Body::from(message))).unwrap();
    poll_fn(|context| channel.poll_ready(context)).await.unwrap();
    let (head, body) = channel.call(call).await.unwrap().into_parts();
    if let Some(refusal) = Status::from_header_map(&head.headers) {
        return error_from_status(&refusal);
    }
    let replies = v1::StreamReply::decode(body.collect().await.unwrap().to_bytes().slice(5..));
    match replies.unwrap().replies.remove(0).result.unwrap() {
        reply::Result::Error(error) => Some(error.into()),
        _ => None,
    }
}

#[tokio::test]
async fn a_leader_runs_a_forwarded_call_only_under_what_it_knows_of_that_credential() {
    let secured = Secured::start().await;
    let (cluster, sender) = (&secured.cluster, NodeId(1));
    let added = cluster.run("user add ann --role write --prefix chat/ --json").await.json();
    let first = of_token("ann", added["token"].as_str().unwrap());
    let second = of_token("ann", &cluster.run("user add ann").await.text());
    let ends = async |user, credential: &str, error: Option<Error>| {
        assert_eq!(secured.forward(sender, user, credential).await, [error.clone(), error]);
    };
    ends("ann", &first, None).await;
    ends("bob", &credential(b"bob", None), Some(Error::NoQuorum)).await;

    cluster
        .run(&format!("user revoke ann --token-id {}", added["token_id"].as_str().unwrap()))
        .await
        .text();
    ends("ann", &first, Some(Error::NoQuorum)).await;
    // Nor on the word of a node of an earlier release, which does not say which token it was shown.
    ends("ann", "", Some(Error::NoQuorum)).await;
    ends("ann", &second, None).await;

    cluster.run("user set ann --role read --prefix chat/").await.text();
    ends("ann", &second, Some(Error::Denied)).await;
    cluster.run("user revoke ann").await.text();
    ends("ann", &second, Some(Error::Unauthenticated)).await;
}

#[tokio::test]
async fn a_leader_takes_no_call_from_a_node_that_has_been_removed() {
    let mut secured = Secured::found(Cluster::stopped(4, "")).await;
    let (sender, writer) = (secured.cluster.id(3).await, of_token("writer", &secured.writer));
    assert_eq!(secured.forward(sender, "writer", &writer).await, [None, None]);
    secured.cluster.kill([3]);
    secured.cluster.run(&format!("decommission {} --timeout 60s", sender.0)).await.text();
    eventually("its calls are refused", async || {
        secured.forward(sender, "writer", &writer).await
            == [Some(Error::NoQuorum), Some(Error::NoQuorum)]
    })
    .await;
    let member = secured.cluster.id(0).await;
    assert_eq!(secured.forward(member, "writer", &writer).await, [None, None]);
}
