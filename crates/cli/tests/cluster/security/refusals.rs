//! Every way in, tried by callers who should not get through, beside one who should.

use flotilla_client::{Client, Event, Options, Subscription};
use flotilla_control::AdminError;
use flotilla_proto::v1::admin_client::AdminClient;
use flotilla_security::NODE_NAME;
use flotilla_types::{Error, MaxAgeRule};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tonic::body::Body;
use tonic::codegen::{Service, http};

use super::*;
use crate::every_method::methods;
use crate::harness::{eventually, run};
use crate::subscribe::{Plain, Via};

/// Sends no message, so that a call that is let in does nothing.
async fn knock(channel: &mut Channel, path: &str) -> Code {
    let request = http::Request::post(path).header("content-type", "application/grpc");
    std::future::poll_fn(|context| channel.poll_ready(context)).await.unwrap();
    let response = channel.call(request.body(Body::empty()).unwrap()).await.unwrap();
    Status::from_header_map(response.headers()).map_or(Code::Ok, |status| status.code())
}

#[tokio::test]
async fn each_method_admits_only_the_roles_that_it_is_for() {
    let secured = Secured::start().await;
    secured.cluster.cert("client unlisted --role admin").await;
    secured.cluster.cert("revoke unlisted").await;
    let unlisted = secured.certificate(&secured.cluster.certs(), "unlisted");
    eventually("the user is gone", async || {
        secured.all_say(&unlisted, Code::Unauthenticated).await
    })
    .await;
    let mut paths = Vec::from_iter(methods().into_iter().map(|(path, _)| path));
    paths.push("/flotilla.v1.Future/Method".into());

    for stranger in [Dialer::default(), secured.anonymous(), secured.token("guess"), unlisted] {
        let mut channel = secured.channel(&stranger, 0);
        for path in &paths {
            assert_eq!(knock(&mut channel, path).await, Code::Unauthenticated, "{path}");
        }
        assert_ne!(
            knock(&mut channel, "/grpc.health.v1.Health/Check").await,
            Code::Unauthenticated
        );
    }

    let admitted = async |dialer: Dialer| {
        let (mut channel, mut names) = (secured.channel(&dialer, 0), Vec::new());
        for path in &paths {
            if knock(&mut channel, path).await != Code::PermissionDenied {
                names.push(path.rsplit('.').next().unwrap());
            }
        }
        names.sort_unstable();
        names
    };
    let mut allowed = vec!["Admin/Locate", "Admin/MaxAges", "Admin/Status", "Store/Follow"];
    allowed.extend(["Store/Get", "Store/Read", "Store/Routes", "Store/Scan", "Store/Stream"]);
    allowed.extend(["Store/ListLogs", "Store/ListPartitions", "Store/ReadLog", "Store/ReadMany"]);
    allowed.extend(["Store/ReverseScan", "Admin/Top", "Oversight/ListSlow"]);
    allowed.extend([
        "Subscriptions/Subscribe",
        "Feed/Changes",
        "Feed/LedChanges",
        "Groups/ListGroups",
    ]);
    allowed.sort_unstable();
    assert_eq!(admitted(secured.token(&secured.reader)).await, allowed);
    allowed.extend([
        "Store/Append",
        "Store/Batch",
        "Store/BatchIf",
        "Store/Delete",
        "Store/Increment",
    ]);
    allowed.extend(["Store/Put", "Store/SetMaxAge", "Store/Trim", "Admin/SetMaxAges"]);
    allowed.extend([
        "Groups/Consume",
        "Groups/ResetGroup",
        "Groups/DeleteGroup",
        "Store/WriteMany",
    ]);
    allowed.sort_unstable();
    assert_eq!(admitted(secured.token(&secured.writer)).await, allowed);

    let for_admin = admitted(secured.cluster.dialer()).await;
    assert!(for_admin.contains(&"Admin/ChangeNodes"));
    assert!(
        ["Control/Join", "Control/Invite", "Future/Method"].iter().all(|m| !for_admin.contains(m))
    );
}

#[tokio::test]
async fn maximum_ages_are_set_and_seen_only_within_a_users_prefixes() {
    let secured = Secured::start().await;
    for prefix in ["bank/", "c"] {
        secured.cluster.run(&format!("max-age --prefix {prefix} 1day")).await.text();
    }
    let admin = |token| secured.cluster.admin().with_dialer(secured.token(token));
    let (reader, writer) = (admin(&secured.reader), admin(&secured.writer));
    let rule =
        |prefix: &'static str| MaxAgeRule { prefix: prefix.into(), log: None, max_age: PATIENCE };

    writer.set_max_ages(&[rule("chat/a")]).await.unwrap();
    for (user, rules) in [
        (&writer, vec![rule("chat/b"), rule("bank/")]),
        (&writer, vec![rule("chat")]),
        (&reader, vec![rule("chat/b")]),
    ] {
        assert!(matches!(user.set_max_ages(&rules).await, Err(AdminError::Refused(_))));
    }
    let seen = reader.max_ages().await.unwrap().rules;
    assert_eq!(seen.iter().map(|rule| &rule.prefix).collect::<Vec<_>>(), ["c", "chat/a"]);
}

#[tokio::test]
async fn a_users_removed_rules_are_limited_and_keep_nobody_else_from_setting_any() {
    let secured = Secured::start().await;
    let writer = secured.cluster.admin().with_dialer(secured.token(&secured.writer));
    let rules = |change: u32, max_age_ms| {
        (0..4).map(move |it| MaxAgeRule {
            prefix: format!("chat/{change}-{it:0900}").into(),
            log: None,
            max_age: std::time::Duration::from_millis(max_age_ms),
        })
    };
    let mut change = 1;
    let refusal = loop {
        let replacement = Vec::from_iter(rules(change - 1, 0).chain(rules(change, 1)));
        match writer.set_max_ages(&replacement).await {
            Ok(()) => change += 1,
            Err(error) => break error.to_string(),
        }
        assert!(change < 15, "every shard keeps 3.6 KB for each change");
    };
    assert!(change > 5 && refusal.contains("this user's rules"), "{change}: {refusal}");

    writer.set_max_ages(&Vec::from_iter(rules(change - 1, 0))).await.unwrap();
    secured.cluster.run("max-age --prefix chat/ 1day").await.text();
}

/// Two changes' rules would be too many together, and each node has yet to hear of the last change.
#[tokio::test]
async fn a_users_change_of_rules_is_not_refused_for_those_that_it_has_just_removed() {
    let secured = Secured::start().await;
    let rules = |change: usize, days: u64| {
        (0..40).map(move |it| MaxAgeRule {
            prefix: format!("chat/{change}-{it:02}").into(),
            log: None,
            max_age: std::time::Duration::from_secs(days * 86_400),
        })
    };
    let writer = secured.token(&secured.writer);
    for change in 1..=9 {
        let mut node = AdminClient::new(secured.channel(&writer, change % 3));
        let rules = rules(change - 1, 0).chain(rules(change, 1)).map(Into::into).collect();
        let request = v1::SetMaxAgesRequest { rules, ..Default::default() };
        eventually("the change is made", async || {
            let answer = node.set_max_ages(request.clone()).await;
            assert!(
                !matches!(&answer, Err(it) if it.code() == Code::FailedPrecondition),
                "{answer:?}"
            );
            answer.is_ok()
        })
        .await;
    }
}

#[tokio::test]
async fn a_user_who_is_over_the_limit_cannot_set_a_rule_again_through_a_node_that_is_behind() {
    let secured = Secured::start().await;
    let narrow = |number: usize, days: u64| MaxAgeRule {
        prefix: format!("chat/{number:0900}").into(),
        log: None,
        max_age: std::time::Duration::from_secs(days * 86_400),
    };
    let wide = |log: u32| MaxAgeRule {
        prefix: "chat/".into(),
        log: Some(log.to_string().into()),
        ..narrow(0, 1)
    };
    let list = Vec::from_iter((0..4).map(|it| narrow(it, 1)).chain((0..40).map(wide)));
    secured.cluster.admin().set_max_ages(&list).await.unwrap();

    let writer = secured.token(&secured.writer);
    let set = async |node: usize, rule: MaxAgeRule| {
        let request = v1::SetMaxAgesRequest { rules: vec![rule.into()], ..Default::default() };
        code(AdminClient::new(secured.channel(&writer, node % 3)).set_max_ages(request).await)
    };
    eventually("its age is doubled", async || set(0, narrow(3, 2)).await == Code::Ok).await;
    for node in 0..3 {
        eventually("it is removed", async || set(node, narrow(node, 0)).await == Code::Ok).await;
        let again = tokio::join!(set(node + 1, narrow(node, 1)), set(node + 2, narrow(node, 1)));
        assert!(again.0 != Code::Ok && again.1 != Code::Ok);
    }
}

#[tokio::test]
async fn prefixes_hold_at_the_leader_through_a_forwarder_and_on_the_stream() {
    let secured = Secured::start().await;
    let writers =
        [secured.token(&secured.writer), secured.certificate(&secured.cluster.certs(), "writer")];

    // At most one of the nodes leads a partition, so the others forward.
    for (node, writer) in secured.cluster.nodes().flat_map(|n| writers.iter().map(move |w| (n, w)))
    {
        let mut stub = secured.stub(writer, node);
        for (partition, wanted) in [("chat/a", Code::Ok), ("bank/a", Code::PermissionDenied)] {
            assert_eq!(code(stub.put(patiently(put(partition))).await), wanted);
            assert_eq!(code(stub.get(patiently(get(partition))).await), wanted);
            assert_eq!(code(stub.follow(patiently(follow(partition))).await), wanted);
        }
        for via in [Via::Leader, Via::AnyNode] {
            let mut plain = Plain::on(secured.channel(writer, node), via).await;
            let id = plain.add(Subscription::prefix("bank/a", ""));
            assert_eq!(plain.next().await, (id, Event::Ended(Error::Denied)));
            if via == Via::AnyNode {
                let id = plain.add(Subscription::prefix("chat/a", ""));
                assert_eq!(plain.next().await, (id, Event::Reset));
            }
        }
    }

    let connect = async |token| {
        let options =
            Options { dialer: secured.token(token), timeout: PATIENCE, ..Options::default() };
        Client::connect(&secured.cluster.addrs(), options).await.unwrap()
    };
    let (reader, writer) = (connect(&secured.reader).await, connect(&secured.writer).await);
    writer.append("chat/a", "messages", "hello").await.unwrap();
    reader.follow("chat/a", "messages", 0).next().await.unwrap();
    assert_eq!(reader.put("chat/b", "k", "v").await, Err(Error::Denied));
    assert_eq!(reader.get("bank/a", "k").await, Err(Error::Denied));
    assert_eq!(reader.follow("bank/a", "messages", 0).next().await, Err(Error::Denied));
    assert_eq!(writer.put("bank/a", "k", "v").await, Err(Error::Denied));

    let admin = secured.cluster.client().await;
    assert_eq!(admin.get("bank/a", "k").await, Ok(None));
    assert_eq!(admin.get("chat/b", "k").await, Ok(None));
}

/// A `Call` in which fields may repeat.
#[derive(Clone, prost::Message)]
struct LooseCall {
    #[prost(message, repeated, tag = 4)]
    puts: Vec<LoosePut>,
}

#[derive(Clone, prost::Message)]
struct LoosePut {
    #[prost(string, repeated, tag = 1)]
    partitions: Vec<String>,
}

#[derive(Clone, prost::Message)]
struct LooseRequest {
    #[prost(message, required, tag = 2)]
    call: LooseCall,
    #[prost(bool, tag = 15)]
    unknown: bool,
}

#[tokio::test]
async fn a_call_that_names_two_partitions_is_judged_by_the_one_that_it_writes_to() {
    let secured = Secured::start().await;
    let (admin, writer) = (secured.cluster.client().await, secured.token(&secured.writer));
    // The first form is parsed in place, and the others by prost.
    for (form, puts, unknown) in [(0, 1, false), (1, 2, false), (2, 1, true)] {
        for prefixes in [["bank", "chat"], ["chat", "bank"]] {
            let names = prefixes.map(|prefix| format!("{prefix}/{form}/{}", prefixes[0]));
            let puts = names.chunks(2 / puts).map(|names| LoosePut { partitions: names.into() });
            let request = LooseRequest { call: LooseCall { puts: puts.collect() }, unknown };
            let wanted = if prefixes[1] == "chat" { None } else { Some(Error::Denied) };
            let is_judged = async || {
                let leader = secured.cluster.leader_of(&names[1]).await;
                let mut grpc = tonic::client::Grpc::new(secured.channel(&writer, leader));
                grpc.ready().await.unwrap();
                let path = "/flotilla.v1.Store/Stream".parse().unwrap();
                let codec = tonic_prost::ProstCodec::<_, v1::StreamReply>::default();
                let reply = grpc.unary(tonic::Request::new(request.clone()), path, codec).await;
                let result = reply.unwrap().into_inner().replies.remove(0).result.unwrap();
                flotilla_proto::Response::try_from(result).err() == wanted
            };
            eventually("the last partition decides", is_judged).await;

            for (name, is_written) in names.into_iter().zip([false, wanted.is_none()]) {
                assert_eq!(admin.get(name, "").await.unwrap().is_some(), is_written);
            }
        }
    }
}

async fn exchange(mut stream: impl AsyncRead + AsyncWrite + Unpin, bytes: &[u8]) -> String {
    let mut answer = Vec::new();
    _ = stream.write_all(bytes).await;
    _ = stream.flush().await;
    _ = stream.read_to_end(&mut answer).await;
    String::from_utf8_lossy(&answer).into()
}

#[tokio::test]
async fn only_a_nodes_certificate_opens_a_link() {
    let secured = Secured::start().await;
    let certs = secured.cluster.certs();
    // A node answers a greeting of an unknown version with its own, if it listens at all.
    let is_answered = async |dialer: Dialer| {
        let socket = TcpStream::connect(secured.cluster.addr(0)).await.unwrap();
        let Ok(stream) = dialer.open_link(socket).await else { return false };
        let greeting = [&b"FLOTILLA\xff\xff"[..], &[0; 64]].concat();
        exchange(stream, &greeting).await.starts_with("FLOTILLA")
    };
    let node_from = |dir: &Path| {
        Dialer::with_certificate(
            &certs.join("ca.crt"),
            &dir.join("node.crt"),
            &dir.join("node.key"),
        )
    };
    assert!(is_answered(node_from(&certs).unwrap()).await);

    let mut foreign = Cluster::stopped(1, "");
    foreign.secure().await;
    secured.cluster.cert(&format!("client {NODE_NAME} --role admin")).await;
    for impostor in [
        Dialer::default(),
        secured.anonymous(),
        secured.cluster.dialer(),
        secured.certificate(&certs, NODE_NAME),
        node_from(&foreign.certs()).unwrap(),
    ] {
        assert!(!is_answered(impostor).await);
    }

    // Another authority's admin is nobody here, and does not believe our nodes either.
    assert!(!secured.all_say(&secured.certificate(&foreign.certs(), "admin"), Code::Ok).await);
    assert!(secured.all_say(&foreign.dialer(), Code::Unavailable).await);

    // Nor does a node start with a client's certificate.
    let (certificate, key) = client_files(&foreign.certs(), "admin");
    std::fs::copy(certificate, foreign.certs().join("node.crt")).unwrap();
    std::fs::copy(key, foreign.certs().join("node.key")).unwrap();
    foreign.try_node(0, 0).await.fails(1, "not a node's certificate");
}

#[tokio::test]
async fn the_http_port_shows_strangers_only_its_health() {
    let secured = Secured::start().await;
    let status = async |dialer: &Dialer, authorization: Option<&str>, line: &str| {
        let socket = TcpStream::connect(secured.cluster.http(0)).await.unwrap();
        let header = authorization.map(|value| format!("authorization: {value}\r\n"));
        let request = format!("{line} HTTP/1.0\r\n{}\r\n", header.unwrap_or_default());
        exchange(dialer.open_http(socket).await.unwrap(), request.as_bytes()).await[9..12]
            .to_owned()
    };
    let (plain, tls, bearer) =
        (Dialer::default(), secured.anonymous(), format!("Bearer {}", secured.reader));
    for line in ["GET /metrics", "GET /", "GET /console/state.json", "GET /healthz/../metrics"] {
        assert_eq!(status(&plain, Some(&bearer), line).await, "403");
        assert_eq!(status(&tls, None, line).await, "401");
        assert_eq!(status(&tls, Some("Bearer guess"), line).await, "401");
    }
    assert_eq!(status(&tls, Some(&bearer), "GET /metrics").await, "200");
    assert_eq!(status(&secured.cluster.dialer(), None, "GET /metrics").await, "200");
    assert_eq!(status(&tls, Some(&bearer), "POST /").await, "403");
    for dialer in [plain, tls] {
        assert_eq!(status(&dialer, None, "GET /healthz").await, "200");
        eventually("it is ready", async || status(&dialer, None, "GET /readyz").await == "200")
            .await;
    }
}

#[tokio::test]
async fn only_an_admin_may_confirm_the_rules_of_a_recovered_directory() {
    let mut secured = Secured::start().await;
    secured.cluster.kill([0, 1]);
    crate::recover::recover_without(&secured.cluster, &[0, 1]).await;
    let mut writer = AdminClient::new(secured.channel(&secured.token(&secured.writer), 2));
    let answer = writer.confirm_max_ages(v1::SetMaxAgesRequest::default()).await;
    assert_eq!(code(answer), Code::PermissionDenied);
    assert!(secured.cluster.run("max-age --confirm").await.text().starts_with("confirmed"));
}

#[tokio::test]
async fn commands_say_at_once_what_they_lack() {
    let Secured { cluster, writer, .. } = Secured::start().await;
    // Were a refusal retried, this timeout would outlast the test's patience.
    for command in ["init --shards 8", "drain 1", "purge", "purge --list-damage", "put bank/a k v"]
    {
        let as_writer = format!("{command} --token {writer} --timeout 1h");
        cluster.run(&as_writer).await.fails(1, "permission denied");
        let plain = format!("{command} --addr {} --timeout 1h", cluster.addr(0));
        run(&plain).await.fails(1, "needs TLS");
    }
    cluster.run(&format!("recover --dry-run --token {writer}")).await.fails(1, "permission denied");
    for command in ["recover --dry-run", "drain 1", "resume 1", "purge --wait"] {
        cluster.run(command).await.text();
    }
    cluster.run(&format!("put chat/a k v --token {writer}")).await.text();
    run(&format!("get chat/a k --token {writer}")).await.fails(2, "only sent under TLS");
}

#[tokio::test]
async fn a_user_cannot_make_nodes_report_bad_memory_with_a_header() {
    let secured = Secured::start().await;
    for node in secured.cluster.nodes() {
        let mut request = tonic::Request::new(put("chat/lobby"));
        request.metadata_mut().insert("flotilla-fingerprint", 1.into());
        _ = secured.stub(&secured.token(&secured.writer), node).put(request).await;
        assert!(!secured.cluster.log_text(node).contains("altered in memory"));
    }
}
