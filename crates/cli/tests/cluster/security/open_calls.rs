//! What a caller can do, and can hold, with calls that it opens and does not finish.

use std::convert::Infallible;
use std::fs;

use flotilla_proto::v1::change_nodes_request::Action;
use flotilla_types::limits::VALUE_BYTES;
use futures::StreamExt;
use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::future::{join_all, poll_fn};
use prost::Message;
use rustix::process::{Resource, Rlimit, prlimit};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tonic::codegen::{Service, http};

use super::*;
use crate::harness::eventually;

const CRAMPED: &str = "memory = '128 MiB'";

/// A call whose body is sent by hand.
struct OpenCall {
    body: UnboundedSender<Vec<u8>>,
    /// Whether the node answered with anything but an error.
    succeeded: JoinHandle<bool>,
}

impl OpenCall {
    async fn new(channel: &mut Channel, path: &str, first_bytes: Vec<u8>) -> OpenCall {
        let (body, pieces) = unbounded();
        body.unbounded_send(first_bytes).unwrap();
        let pieces = axum::body::Body::from_stream(pieces.map(Ok::<_, Infallible>));
        let request = http::Request::post(path).header("content-type", "application/grpc");
        let request = request.body(tonic::body::Body::new(pieces)).unwrap();
        poll_fn(|context| channel.poll_ready(context)).await.unwrap();
        let response = channel.call(request);
        let succeeded = tokio::spawn(async {
            response.await.is_ok_and(|response| !response.headers().contains_key("grpc-status"))
        });
        OpenCall { body, succeeded }
    }

    async fn finish(self, last_bytes: Vec<u8>) -> bool {
        _ = self.body.unbounded_send(last_bytes);
        drop(self.body);
        self.succeeded.await.unwrap()
    }
}

fn prefix(length: usize) -> Vec<u8> {
    [&[0][..], &(length as u32).to_be_bytes()].concat()
}

/// Returns once the node has seen the calls that were made on `channel`, or has hung up.
async fn flush(channel: &Channel) {
    _ = StoreClient::new(channel.clone()).routes(v1::RoutesRequest::default()).await;
}

/// Opens two calls to drain a node, one lacking its message and one only its end. Finishes them
/// after `lose_rights`.
async fn assert_cannot_drain(secured: &Secured, admin: &Dialer, lose_rights: impl AsyncFnOnce()) {
    let drain =
        v1::ChangeNodesRequest { action: Action::Drain.into(), nodes: vec![3], change_id: 0 };
    let message = [prefix(drain.encoded_len()), drain.encode_to_vec()].concat();
    let (mut channel, path) = (secured.channel(admin, 0), "/flotilla.v1.Admin/ChangeNodes");
    let unsent = OpenCall::new(&mut channel, path, Vec::new()).await;
    let unended = OpenCall::new(&mut channel, path, message.clone()).await;
    StoreClient::new(channel.clone()).routes(v1::RoutesRequest::default()).await.unwrap();

    lose_rights().await;
    assert_eq!([unsent.finish(message).await, unended.finish(Vec::new()).await], [false; 2]);
    assert!(!secured.cluster.run("status").await.text().contains("drain"));
}

async fn new_user(secured: &Secured, rights: &str) -> Dialer {
    let user = secured.token(&secured.cluster.cert(&format!("token mallory {rights}")).await);
    eventually("the user is known", async || secured.all_say(&user, Code::Ok).await).await;
    user
}

#[tokio::test]
async fn a_revoked_admin_cannot_finish_a_call_that_it_had_opened() {
    let secured = Secured::start().await;
    let admin = new_user(&secured, "--role admin").await;
    let revoke = async || {
        secured.cluster.cert("revoke mallory").await;
        eventually("the reload", async || secured.all_say(&admin, Code::Unauthenticated).await)
            .await;
    };
    assert_cannot_drain(&secured, &admin, revoke).await;
}

#[tokio::test]
async fn a_demoted_admin_cannot_finish_a_call_that_it_had_opened() {
    let secured = Secured::start().await;
    let admin = new_user(&secured, "--role admin").await;
    let demote = async || {
        let path = secured.cluster.certs().join("access.toml");
        let [old, new] = ["admin", "read"].map(|role| format!("mallory]\nrole = \"{role}\""));
        fs::write(&path, fs::read_to_string(&path).unwrap().replace(&old, &new)).unwrap();
        let write = async || code(secured.stub(&admin, 0).put(put("chat/a")).await);
        eventually("the reload", async || write().await == Code::PermissionDenied).await;
    };
    assert_cannot_drain(&secured, &admin, demote).await;
}

#[tokio::test]
async fn a_connection_ends_with_its_certificate() {
    let secured = Secured::start().await;
    secured.cluster.cert("client admin2 --role admin").await;
    let certs = secured.cluster.certs();
    let lasting = secured.certificate(&certs, "admin2");
    eventually("the user is known", async || secured.all_say(&lasting, Code::Ok).await).await;
    secured.cluster.cert("client admin2 --lifetime 8s").await;
    let admin = secured.certificate(&certs, "admin2");

    let mut stub = secured.stub(&admin, 0);
    let mut replies = stub.follow(follow("chat/a")).await.unwrap().into_inner();
    let expire = async || {
        let ended = async { while let Some(Ok(_)) = replies.next().await {} };
        timeout(PATIENCE, ended).await.expect("the follow outlives its certificate");
        assert!(stub.routes(v1::RoutesRequest::default()).await.is_err());
    };
    assert_cannot_drain(&secured, &admin, expire).await;
}

async fn assert_node_serves(secured: &Secured) {
    let mut writer = secured.stub(&secured.token(&secured.writer), 0);
    let large = v1::PutRequest { value: vec![7; VALUE_BYTES].into(), ..put("chat/a") };
    writer.put(patiently(large)).await.unwrap();
    let _follower = writer.follow(patiently(follow("chat/a"))).await.unwrap();
    assert!(writer.get(patiently(get("chat/a"))).await.unwrap().into_inner().found);
}

#[tokio::test]
async fn one_users_unfinished_messages_leave_room_for_others_and_end_with_its_rights() {
    let secured = Secured::with_config(CRAMPED).await;
    let mut calls = Vec::new();
    for _ in 0..20 {
        let mut channel = secured.channel(&secured.token(&secured.reader), 0);
        for bits in (13..=24).rev() {
            let path = "/flotilla.v1.Store/Get";
            calls.push(OpenCall::new(&mut channel, path, prefix(1 << bits)).await);
        }
        flush(&channel).await;
    }
    assert_node_serves(&secured).await;

    secured.cluster.cert("revoke reader").await;
    let ends = join_all(calls.iter_mut().map(|call| &mut call.succeeded));
    timeout(PATIENCE, ends).await.expect("a call outlives its user");
}

#[tokio::test]
async fn a_user_who_may_see_no_data_cannot_fill_a_node_with_calls() {
    let secured = Secured::with_config(CRAMPED).await;
    let monitor = new_user(&secured, "--role read --no-data").await;
    let mut calls = Vec::new();
    for _ in 0..50 {
        let mut channel = secured.channel(&monitor, 0);
        for _ in 0..40 {
            calls.push(OpenCall::new(&mut channel, "/flotilla.v1.Store/Get", Vec::new()).await);
        }
        flush(&channel).await;
    }
    assert_node_serves(&secured).await;
    // It has only a stranger's room, which is far less than a user's.
    let writer = secured.stub(&secured.token(&secured.writer), 0);
    let follow = async |_| writer.clone().follow(patiently(follow("chat/a"))).await.unwrap();
    join_all((0..200).map(follow)).await;
}

#[tokio::test]
async fn reflection_calls_are_charged_for_the_answers_that_they_can_hold() {
    use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
    let secured = Secured::with_config(CRAMPED).await;
    let monitor = new_user(&secured, "--role read --no-data").await;
    for (node, user) in [monitor, secured.token(&secured.reader)].into_iter().enumerate() {
        let mut calls = Vec::new();
        'filling: loop {
            let mut client = ServerReflectionClient::new(secured.channel(&user, node));
            for _ in 0..30 {
                match client.server_reflection_info(futures::stream::pending()).await {
                    Ok(call) => calls.push(call),
                    Err(_) => break 'filling,
                }
            }
        }
        // Each can hold 63 KB, and the node has 24 MiB for all connections and calls.
        assert!(calls.len() * 63_000 < 24 << 20, "node {node}: {} calls are open", calls.len());
    }
}

#[tokio::test]
async fn replies_that_a_reader_leaves_unread_leave_room_for_others() {
    let secured = Secured::with_config(CRAMPED).await;
    let deaf = Endpoint::from_shared(format!("http://{}", secured.cluster.addr(0))).unwrap();
    let deaf = deaf.initial_stream_window_size(1024).initial_connection_window_size(1 << 30);
    let channel = secured.token(&secured.reader).connect_lazy(deaf);
    let mut streams = Vec::new();
    for _ in 0..600 {
        // Each is refused in many more bytes than it takes.
        let calls = vec![v1::Call::default(); 4000];
        let message = futures::stream::iter([v1::StreamRequest { timeout_ms: 0, calls }]);
        streams.push(StoreClient::new(channel.clone()).stream(message).await.unwrap());
    }
    assert_node_serves(&secured).await;
}

#[tokio::test]
async fn relayed_follows_that_a_reader_leaves_unread_leave_room_for_others() {
    let secured = Secured::with_config("memory = '1 GiB'").await;
    let client = secured.cluster.client().await;
    let leader = secured.cluster.leader_of("chat/room").await;
    let relays = [1, 2].map(|step| (leader + step) % 3);

    let (reader, mut unread) = (secured.token(&secured.reader), Vec::new());
    for node in relays {
        let endpoint = crate::greedy::endpoint(&secured.cluster, node);
        let endpoint =
            endpoint.initial_stream_window_size(1).initial_connection_window_size(1 << 30);
        let mut stub = StoreClient::new(reader.connect_lazy(endpoint));
        for _ in 0..400 {
            unread.push(stub.follow(follow("chat/room")).await.unwrap().into_inner());
        }
    }
    client.append("chat/room", "messages", vec![7; 100_000]).await.unwrap();

    // Its first reply is larger than the room that any of those could leave.
    for _ in 0..2 {
        client.append("chat/room", "other", vec![7; 400_000]).await.unwrap();
    }
    let other = v1::FollowRequest { log: "other".into(), ..follow("chat/room") };
    let mut writer = secured.stub(&secured.token(&secured.writer), relays[0]);
    let mut replies = writer.follow(other).await.unwrap().into_inner();
    assert_eq!(replies.message().await.unwrap().unwrap().records.len(), 2);
}

#[tokio::test]
async fn one_users_connections_leave_room_for_others() {
    let secured = Secured::with_config(CRAMPED).await;
    let (reader, mut stubs) = (secured.token(&secured.reader), Vec::new());
    while stubs.len() < 900 {
        let mut stub = secured.stub(&reader, 0);
        match stub.routes(v1::RoutesRequest::default()).await {
            Ok(_) => stubs.push(stub),
            Err(_) => break,
        }
    }
    assert_node_serves(&secured).await;
}

#[tokio::test]
async fn one_users_connections_leave_files_for_others() {
    let secured = Secured::with_config("memory = '1 GiB'").await;
    let files = Rlimit { current: Some(400), maximum: Some(400) };
    prlimit(Some(secured.cluster.pid(0)), Resource::Nofile, files).unwrap();
    let (reader, mut stubs) = (secured.token(&secured.reader), Vec::new());
    for _ in 0..400 {
        let mut stub = secured.stub(&reader, 0);
        _ = stub.routes(v1::RoutesRequest::default()).await;
        stubs.push(stub);
    }
    assert_node_serves(&secured).await;
}

#[tokio::test]
async fn two_users_connections_leave_files_for_an_admin() {
    let secured = Secured::with_config("memory = '1 GiB'").await;
    let files = Rlimit { current: Some(1000), maximum: Some(1000) };
    prlimit(Some(secured.cluster.pid(0)), Resource::Nofile, files).unwrap();
    let mut stubs = Vec::new();
    for user in [&secured.reader, &secured.writer].map(|it| secured.token(it)) {
        for _ in 0..380 {
            let mut stub = secured.stub(&user, 0);
            _ = stub.routes(v1::RoutesRequest::default()).await;
            stubs.push(stub);
        }
    }
    let mut admin = secured.stub(&secured.cluster.dialer(), 0);
    admin.routes(v1::RoutesRequest::default()).await.unwrap();
}

#[tokio::test]
async fn one_users_calls_leave_room_for_others() {
    let secured = Secured::with_config(CRAMPED).await;
    let (mut stub, mut streams) = (secured.stub(&secured.token(&secured.reader), 0), Vec::new());
    while let Ok(stream) = stub.stream(futures::stream::pending()).await {
        streams.push(stream);
    }
    assert_node_serves(&secured).await;
}

#[tokio::test]
async fn one_users_relayed_follows_leave_room_at_the_leader_for_anothers() {
    let secured = Secured::with_config(CRAMPED).await;
    let leader = secured.cluster.leader_of("chat/room").await;
    let relays = [1, 2].map(|step| (leader + step) % 3);
    let (reader, mut follows) = (secured.token(&secured.reader), Vec::new());
    // With the leader half full, it runs out of room before the relays do.
    let mut idle = Vec::new();
    let mut stub = secured.stub(&new_user(&secured, "--role read --prefix chat/").await, leader);
    for _ in 0..750 {
        idle.push(stub.stream(futures::stream::pending()).await.unwrap());
    }
    for node in relays {
        let mut stub = secured.stub(&reader, node);
        while let Ok(replies) = stub.follow(follow("chat/room")).await {
            follows.push(replies);
        }
    }

    let mut writer = secured.stub(&secured.token(&secured.writer), relays[1]);
    let mut others = Vec::new();
    for _ in 0..50 {
        others.push(writer.follow(follow("chat/room")).await.unwrap());
    }
}

#[tokio::test]
async fn one_users_forwarded_calls_leave_room_at_the_leader_for_anothers() {
    let secured = Secured::with_config(CRAMPED).await;
    let relay = (secured.cluster.leader_of("chat/room").await + 1) % 3;
    let [reader, mut writer] =
        [&secured.reader, &secured.writer].map(|it| secured.stub(&secured.token(it), relay));
    let large = v1::PutRequest { value: vec![7; VALUE_BYTES].into(), ..put("chat/room") };
    writer.put(patiently(large)).await.unwrap();

    let flood = async |_| loop {
        _ = reader.clone().get(get("chat/room")).await;
    };
    let refusals = async {
        let mut refusals = 0;
        for _ in 0..20 {
            let answer = writer.get(patiently(get("chat/room"))).await;
            refusals += usize::from(code(answer) == Code::ResourceExhausted);
        }
        refusals
    };
    tokio::select! {
        _ = join_all((0..200).map(flood)) => {}
        refusals = refusals => assert_eq!(refusals, 0),
    }
}
