//! Who may call a gateway, and how much they can make it hold.

use std::time::Duration;

use futures::future::join_all;
use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use super::{Gateway, JSON, TEXT, data_of, events_until};
use crate::harness::{Cluster, PATIENCE, eventually, flotilla, run};

#[tokio::test]
async fn a_gateway_refuses_to_start_open_to_strangers() {
    run("gateway --listen 0.0.0.0:0").await.fails(2, "beyond loopback");
    run("gateway --listen 0.0.0.0:0 --tls-ca ca.crt").await.fails(2, "beyond loopback");
    run("gateway --listen 0.0.0.0:0 --https-cert a --https-key b")
        .await
        .fails(2, "beyond loopback");
    run("gateway --allow-origin *").await.fails(2, "any page that you visit");
}

#[tokio::test]
async fn a_gateways_callers_have_just_their_tokens_rights_until_those_are_revoked() {
    let mut cluster = Cluster::stopped(3, "");
    cluster.secure().await;
    let bearer = async |line| format!("authorization: Bearer {}", cluster.cert(line).await.trim());
    let reader = &*bearer("token reader --role read --prefix chat").await;
    let writer = &*bearer("token writer --role write --prefix chat").await;
    let certs = cluster.certs().display().to_string();
    cluster.cert(&format!("node --host 127.0.0.1 --out {certs}/site")).await;
    cluster.restart_all();
    cluster.run("init --shards 8 --nodes 3").await.text();
    let https = format!("--https-cert {certs}/site/node.crt --https-key {certs}/site/node.key");
    let gateway = Gateway::start(&cluster, &format!("--tls-ca {certs}/ca.crt {https}")).await;

    gateway.send("PUT stream/chat", &[TEXT, writer], "a").await.is(201);
    gateway.send("PUT stream/bank", &[TEXT, writer], "a").await.is(403);
    gateway.send("POST stream/chat", &[TEXT, reader], "x").await.is(403);
    gateway.send("PUT key/chat/k", &[reader], r#"{"value": 1}"#).await.is(403);
    let mut events = gateway.open("GET stream/chat?offset=-1&live=sse", &[reader], "").await;
    assert_eq!(events.version(), reqwest::Version::HTTP_2);
    assert_eq!(data_of(&events_until(&mut events, "upToDate").await), "a");
    for line in ["GET stream/chat?offset=-1&live=sse", "GET keys/chat", "POST batch/chat"] {
        gateway.send(line, &[], "").await.is(401);
        gateway.send(line, &["authorization: Bearer flt_wrong"], "").await.is(401);
    }

    cluster.cert("revoke reader").await;
    assert_eq!(data_of(&events.text().await.unwrap()), "");
    let is_refused = async || gateway.send("GET stream/chat", &[reader], "").await.status == 401;
    eventually("the token is refused", is_refused).await;
    gateway.send("POST stream/chat", &[TEXT, writer], "b").await.is(204);
}

#[tokio::test]
async fn a_gateway_serves_no_uninvited_page_and_makes_no_page_or_header_of_stored_text() {
    let cluster = Cluster::start().await;
    let gateway = Gateway::start(&cluster, "--allow-origin https://chat.example/").await;
    let (invited, stranger) = ("origin: https://chat.example", "origin: https://other.example");
    let html = "content-type: text/html";
    let made = gateway.send("PUT stream/room", &[html, invited], "<script>").await.is(201);
    assert_eq!(made.headers["access-control-allow-origin"], "https://chat.example");
    gateway.send("POST stream/room", &[html, stranger], "x").await.fails(403, "--allow-origin");
    let preflight = gateway.send("OPTIONS stream/room", &[stranger], "").await;
    assert!(!preflight.headers.contains_key("access-control-allow-origin"));
    gateway.send("GET stream/room", &["host: other.example"], "").await.fails(403, "localhost");

    let page = gateway.get("stream/room").await.is(200);
    assert_eq!(page.body, "<script>");
    assert_eq!(page.headers["content-disposition"], "attachment");
    assert_eq!(page.headers["content-security-policy"], "sandbox; default-src 'none'");
    let forged = r#"{"id":1,"content_type":"text/plain\r\nset-cookie: a=b","closed":false}"#;
    cluster.client().await.put("room", "flotilla/stream/6:stream/config", forged).await.unwrap();
    gateway.get("stream/room").await.fails(409, "something other than a gateway");
}

#[tokio::test]
async fn a_gateway_refuses_bodies_beyond_its_memory_and_hangs_up_on_a_silent_connection() {
    let cluster = Cluster::start().await;
    let gateway = Gateway::start(&cluster, "--memory 32MiB").await;
    let connect = async || TcpStream::connect(&gateway.url["http://".len()..]).await.unwrap();
    let (mut silent, largest) = (connect().await, "x".repeat(3 << 20));
    gateway.send("PUT stream/room", &[TEXT], "").await.is(201);
    gateway.send("POST stream/room", &[TEXT], &format!("{largest}x")).await.is(413);

    let upload = async || {
        let head = format!("host: localhost\r\n{TEXT}\r\ncontent-length: {}", largest.len());
        let all_but_a_byte =
            format!("POST /v1/stream/room HTTP/1.1\r\n{head}\r\n\r\n{}", &largest[1..]);
        let mut socket = connect().await;
        socket.write_all(all_but_a_byte.as_bytes()).await.unwrap();
        socket
    };
    let mut uploads = Vec::new();
    for _ in 0..40 {
        uploads.push(upload().await);
    }
    let status = async || gateway.send("POST stream/room", &[TEXT], &largest).await.status;
    // Bodies that are read side by side can all be refused, and leave room. So each is made again in its turn.
    eventually("the unfinished bodies fill the memory", async || {
        let is_full = status().await == 429;
        uploads.remove(0);
        uploads.push(upload().await);
        is_full
    })
    .await;
    drop(uploads);
    eventually("the memory is free again", async || status().await == 204).await;
    assert_eq!(timeout(PATIENCE, silent.read(&mut [0])).await.unwrap().unwrap(), 0);
}

#[tokio::test]
async fn an_event_stream_that_is_not_read_holds_up_nobody_and_later_gets_every_record_once() {
    let cluster = Cluster::start().await;
    let gateway = Gateway::start(&cluster, "--memory 32MiB").await;
    gateway.send("PUT stream/room", &[TEXT], "").await.is(201);
    let follow = async || gateway.open("GET stream/room?offset=-1&live=sse", &[], "").await;
    let (slow, quick) = (follow().await, tokio::spawn(follow().await.text()));
    let bodies = Vec::from_iter(('a'..='t').map(|letter| letter.to_string().repeat(2 << 20)));
    for body in &bodies {
        gateway.send("POST stream/room", &[TEXT], body).await.is(204);
    }
    gateway.send("POST stream/room", &["stream-closed: true"], "").await.is(204);
    assert!(data_of(&quick.await.unwrap().unwrap()) == bodies.concat());
    assert!(data_of(&slow.text().await.unwrap()) == bodies.concat());
}

#[tokio::test]
async fn a_post_counts_against_a_gateways_memory_after_its_caller_has_left() {
    let mut cluster = Cluster::start().await;
    let gateway = Gateway::start(&cluster, "--memory 32MiB --timeout 5m").await;
    gateway.send("PUT stream/room", &[TEXT], "").await.is(201);
    cluster.nodes().for_each(|node| cluster.signal(node, Signal::STOP));
    let largest = "x".repeat(3 << 20);
    for _ in 0..40 {
        let post = gateway.send("POST stream/room", &[TEXT], &largest);
        if let Ok(reply) = timeout(PATIENCE / 100, post).await {
            return reply.fails(429, "the gateway's memory");
        }
    }
    panic!("120 MiB were taken in");
}

#[tokio::test]
async fn a_gateway_takes_no_token_to_another_cluster_than_the_first() {
    let mut cluster = Cluster::stopped(1, "");
    cluster.secure().await;
    let bearer = async |line| format!("authorization: Bearer {}", cluster.cert(line).await.trim());
    let ann = &*bearer("token ann --role write --prefix chat").await;
    let bob = &*bearer("token bob --role write --prefix chat").await;
    cluster.restart_all();
    cluster.run("init --shards 1").await.text();
    let gateway =
        Gateway::start(&cluster, &format!("--tls-ca {}/ca.crt", cluster.certs().display())).await;
    gateway.send("PUT key/chat/topic", &[ann], r#"{"value": 1}"#).await.is(200);

    let first = cluster.client().await.cluster();
    cluster.kill([0]);
    cluster.wipe(0);
    cluster.restart(0);
    cluster.run(&format!("init --shards 1 --abandon {first}")).await.text();
    gateway.send("GET key/chat/topic", &[bob], "").await.fails(503, "cannot reach the cluster");
}

#[tokio::test]
async fn a_new_token_is_let_in_though_the_given_node_is_gone_and_a_crowd_retries_a_revoked_one() {
    let mut cluster = Cluster::stopped(3, "");
    cluster.secure().await;
    let bearer = async |name| {
        let token = cluster.cert(&format!("token {name} --role write --prefix chat")).await;
        format!("authorization: Bearer {}", token.trim())
    };
    let (ann, bob, eve) = (bearer("ann").await, bearer("bob").await, bearer("eve").await);
    cluster.cert("revoke eve").await;
    cluster.restart_all();
    cluster.run("init --shards 1 --nodes 3").await.text();
    cluster.await_whole().await;
    let flags = format!("--addr {} --tls-ca {}/ca.crt", cluster.addr(0), cluster.certs().display());
    let command = flotilla(&format!("gateway --listen 127.0.0.1:0 {flags}"));
    let gateway = Gateway::spawn(&cluster, command).await;
    gateway.send("GET keys/chat", &[&ann], "").await.is(200);

    cluster.kill([0]);
    let ask = async |token: &str| gateway.send("GET keys/chat", &[token], "").await.status;
    let statuses = join_all([&*eve; 60].into_iter().chain([&*bob]).map(ask)).await;
    assert_eq!(statuses, [&[401; 60][..], &[200]].concat());
}

#[tokio::test]
async fn a_body_within_all_of_a_gateways_limits_is_taken() {
    let cluster = Cluster::start().await;
    let (gateway, log) = (Gateway::start(&cluster, "").await, "n".repeat(512));
    let body = serde_json::to_string(&vec!["x".repeat(780); 4000]).unwrap();
    gateway.send(&format!("PUT stream/room/{log}"), &[JSON], &body).await.is(201);
}

#[tokio::test]
async fn wrong_tokens_do_not_keep_a_new_caller_out() {
    let mut cluster = Cluster::stopped(1, "");
    cluster.secure().await;
    let token = cluster.cert("token writer --role write --prefix chat").await;
    cluster.restart_all();
    cluster.run("init --shards 1 --nodes 1").await.text();
    let flags = format!("--tls-ca {}/ca.crt --timeout 60s", cluster.certs().display());
    let gateway = Gateway::start(&cluster, &flags).await;
    let (addr, mut strangers) = (gateway.url.trim_start_matches("http://"), Vec::new());
    for number in 0..200 {
        let head = format!("host: {addr}\r\nauthorization: Bearer flt_wrong{number}");
        let mut stranger = TcpStream::connect(addr).await.unwrap();
        let request = format!("GET /v1/stream/chat HTTP/1.1\r\n{head}\r\n\r\n");
        stranger.write_all(request.as_bytes()).await.unwrap();
        strangers.push(stranger);
    }
    timeout(PATIENCE, strangers[8].read_u8()).await.unwrap().unwrap();
    let headers = [TEXT, &format!("authorization: Bearer {}", token.trim())];
    let create = gateway.send("PUT stream/chat", &headers, "a");
    timeout(std::time::Duration::from_secs(5), create)
        .await
        .expect("the right token waits")
        .is(201);
}

#[tokio::test]
async fn a_post_is_refused_a_request_id_that_would_protect_nothing() {
    let cluster = Cluster::start().await;
    let gateway = Gateway::start(&cluster, "").await;
    gateway.send("PUT stream/room", &[JSON], "").await.is(201);
    gateway.send("POST stream/room?request_id=1", &[JSON], "1").await.fails(400, "Producer-Id");
}

#[tokio::test]
async fn a_type_that_a_browser_could_take_for_html_is_served_as_an_attachment() {
    let cluster = Cluster::start().await;
    let gateway = Gateway::start(&cluster, "").await;
    let header = r#"content-type: text/plain; a="\"; b=",text/html;""#;
    gateway.send("PUT stream/room", &[header], "<h1>Sign in</h1>").await.is(201);
    assert!(gateway.get("stream/room").await.headers.contains_key("content-disposition"));
}

#[tokio::test]
async fn a_gateway_lets_go_of_idle_tokens_connections_and_earns_their_users_no_refusals() {
    const USERS: usize = 20;
    let mut cluster = Cluster::stopped(1, "");
    cluster.secure().await;
    let mut bearers = Vec::new();
    for user in 0..USERS {
        let token = cluster.cert(&format!("token user-{user} --role write --prefix chat")).await;
        bearers.push(format!("authorization: Bearer {}", token.trim()));
    }
    cluster.restart_all();
    cluster.run("init --shards 1").await.text();
    let gateway =
        Gateway::start(&cluster, &format!("--tls-ca {}/ca.crt", cluster.certs().display())).await;
    let sockets = || {
        let files = std::fs::read_dir(format!("/proc/{}/fd", cluster.pid(0).as_raw_pid())).unwrap();
        let targets = files.flat_map(|it| std::fs::read_link(it.ok()?.path()).ok());
        targets.filter(|it| it.to_string_lossy().starts_with("socket:")).count()
    };
    let before = sockets();
    for bearer in &bearers {
        gateway.send("PUT key/chat/topic", &[bearer], r#"{"value": 1}"#).await.is(200);
    }
    eventually("their connections have gone", async || sockets() < before + USERS / 2).await;
    gateway.send("GET key/chat/topic", &[&bearers[0]], "").await.is(200);
    assert_eq!(cluster.run("audit --log refused --json").await.text().trim(), "");
}

/// With a header for each of two writers.
async fn secured_with_a_gateway(nodes: usize) -> (Cluster, Gateway, Vec<String>) {
    let mut cluster = Cluster::stopped(nodes, "");
    cluster.secure().await;
    let mut bearers = Vec::new();
    for user in ["ann", "bob"] {
        let token = cluster.cert(&format!("token {user} --role write --prefix chat")).await;
        bearers.push(format!("authorization: Bearer {}", token.trim()));
    }
    cluster.restart_all();
    cluster.run(&format!("init --shards 1 --nodes {nodes}")).await.text();
    cluster.set_name(None);
    let flags = format!("--tls-ca {}/ca.crt --timeout 4s", cluster.certs().display());
    let gateway = Gateway::start(&cluster, &flags).await;
    let put = async || gateway.send("PUT key/chat/topic", &[&bearers[0]], r#"{"value": 1}"#).await;
    eventually("it serves", async || put().await.status == 200).await;
    (cluster, gateway, bearers)
}

#[tokio::test]
async fn lost_nodes_that_return_serve_no_new_session_of_a_gateway_that_has_met_the_survivor() {
    let (mut cluster, gateway, bearers) = secured_with_a_gateway(3).await;
    cluster.await_proved().await;
    crate::epochs::lose(&mut cluster, &[1, 2]).await;
    let get = async |user: usize| gateway.send("GET key/chat/topic", &[&bearers[user]], "").await;
    eventually("it has met the survivor", async || get(0).await.body.contains("new address")).await;

    cluster.kill([2]);
    crate::recover::erase_marks(&cluster).await;
    [0, 1].into_iter().for_each(|node| cluster.restart(node));
    cluster.set_name(None);
    eventually("they serve", async || cluster.run("get chat topic").await.status == Some(0)).await;
    get(1).await.is(503);
    gateway.send("PUT key/chat/topic", &[&bearers[1]], r#"{"value": 2}"#).await.is(503);
}

#[tokio::test]
async fn a_gateway_with_no_callers_goes_on_asking_for_the_clusters_nodes() {
    let (mut cluster, _gateway, _) = secured_with_a_gateway(1).await;
    // Longer than an idle session lasts.
    sleep(Duration::from_secs(15)).await;
    cluster.kill([0]);
    let in_its_place = TcpListener::bind(cluster.addr(0).to_string()).await.unwrap();
    timeout(PATIENCE, in_its_place.accept()).await.expect("it no longer asks").unwrap();
}
