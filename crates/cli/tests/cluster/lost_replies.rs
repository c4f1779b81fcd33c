//! Every command that changes anything says that its outcome is unknown if the reply to that change is lost.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use axum::http::{Request, Response};
use bytes::Bytes;
use flotilla_proto::v1;
use futures::future::join_all;
use h2::RecvStream;
use h2::client::SendRequest;
use h2::server::SendResponse;
use prost::Message;
use tokio::net::{TcpListener, TcpStream};

use crate::harness::{Cluster, run};

/// `FILE` stands for a file of records, and `USERS` for one of users.
const CHANGES: &[&str] = &[
    "put room key value",
    "delete room key",
    "increment room count",
    "append room log record",
    "trim room log 1",
    "erase room log 1",
    "replace room log 1 record",
    "drop room",
    "batch room put key value",
    "import FILE",
    "max-age room log 90days",
    "max-age --prefix room 90days",
    "groups push --reset",
    "groups push --delete",
    "drain 1",
    "resume 1",
    "decommission 1",
    "racks --no-ranks",
    "rebalance",
    "hold",
    "release --abandon",
    "upgrade --finalize",
    "purge",
    "purge --give-up-damage 0123",
    "vouch 1 --yes",
    "user add ann --role read",
    "user set ann --weight 2",
    "user revoke ann",
    "user import USERS",
    "init --shards 1",
];

const CHANGE_NO_CLUSTER: &str = "get scan read follow watch list top slow audit status locate backup inspect cert \
                                 completions man help user_list user_export user_help";
/// Each runs on, or takes many steps and goes on from where it stopped when it is run again.
const HAVE_NO_ONE_OUTCOME: &str =
    "node local gateway bench changes settle-streams restore recover promote";

/// Any other call counts as a change.
const READS: &[&str] = &[
    "Routes",
    "Status",
    "Locate",
    "MaxAges",
    "ListUsers",
    "ListGroups",
    "Probe",
    "Recall",
    "Promise",
];

#[tokio::test]
async fn the_table_of_changes_lacks_no_command() {
    let commands = async |line| {
        let help = run(line).await.text();
        let listed = help.lines().skip_while(|it| *it != "Commands:").skip(1);
        let names = listed.map_while(|it| it.split_whitespace().next().map(String::from));
        Vec::from_iter(names)
    };
    let mut all = BTreeSet::from_iter(commands("--help").await);
    all.extend(commands("user --help").await.iter().map(|it| format!("user_{it}")));
    all.remove("user");
    let changes = CHANGES.iter().map(|it| it.replace("user ", "user_")).collect::<Vec<_>>();
    let changes = changes.iter().filter_map(|it| it.split(' ').next());
    let others = CHANGE_NO_CLUSTER.split(' ').chain(HAVE_NO_ONE_OUTCOME.split(' '));
    assert_eq!(all, changes.chain(others).map(String::from).collect());
}

#[tokio::test]
async fn a_change_whose_reply_is_lost_exits_as_unknown() {
    let (mut cluster, mut unfounded) = (Cluster::stopped(1, ""), Cluster::stopped(1, ""));
    unfounded.restart(0);
    cluster.found(1, 1).await;
    let [file, users] = ["jsonl", "toml"].map(|it| cluster.data_dir(0).with_extension(it));
    let record =
        r#"{"partition": "old", "log": "log", "value": "a", "time": "2020-01-01T00:00:00Z"}"#;
    std::fs::write(&file, record).unwrap();
    std::fs::write(&users, "[users.bob]\nrole = 'read'\nprefixes = ['']\n").unwrap();

    let check = async |line: &str| {
        let node = if line.starts_with("init") { unfounded.addr(0) } else { cluster.addr(0) };
        let proxy = Proxy::start(node).await;
        let line = line.replace("FILE", file.to_str().unwrap());
        let line = line.replace("USERS", users.to_str().unwrap());
        // On a busy machine it may run out of time before it has sent its change.
        for seconds in [3, 10, 30] {
            let outcome = run(&format!("{line} --addr {} --timeout {seconds}s", proxy.addr)).await;
            if proxy.has_dropped.load(SeqCst) || seconds == 30 {
                // Such a command has no request id to offer.
                let is_misleading =
                    line.starts_with("groups") && outcome.stderr.contains("request id");
                let is_right = proxy.has_dropped.load(SeqCst) && outcome.status == Some(4);
                return (!is_right || is_misleading).then_some((line, outcome));
            }
        }
        unreachable!("the last round returns")
    };
    let wrong = join_all(CHANGES.iter().map(|line| check(line))).await;
    let wrong = Vec::from_iter(wrong.into_iter().flatten());
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[tokio::test]
async fn a_group_that_does_not_exist_is_not_found() {
    let mut cluster = Cluster::stopped(1, "");
    cluster.found(1, 1).await;
    for line in ["groups none", "groups none --reset", "groups none --delete"] {
        cluster.run(line).await.fails(3, "there is no group none");
    }
}

/// Stands in for a node, whose address it replaces by its own. It passes every call on, and drops the reply to each change.
struct Proxy {
    node: String,
    addr: String,
    has_dropped: AtomicBool,
}

impl Proxy {
    async fn start(node: String) -> Arc<Proxy> {
        let listener = TcpListener::bind((node.split_once(':').unwrap().0, 0)).await.unwrap();
        let addr = listener.local_addr().unwrap().to_string();
        assert_eq!(addr.len(), node.len(), "one is written over the other");
        let proxy = Arc::new(Proxy { node, addr, has_dropped: false.into() });
        let shared = proxy.clone();
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(shared.clone().serve(socket));
            }
        });
        proxy
    }

    async fn serve(self: Arc<Self>, socket: TcpStream) -> Option<()> {
        let (node, connection) =
            h2::client::handshake(TcpStream::connect(&self.node).await.ok()?).await.ok()?;
        tokio::spawn(connection);
        let mut caller = h2::server::handshake(socket).await.ok()?;
        loop {
            let (request, respond) = caller.accept().await?.ok()?;
            tokio::spawn(self.clone().pass(node.clone(), request, respond));
        }
    }

    async fn pass(
        self: Arc<Self>,
        node: SendRequest<Bytes>,
        request: Request<RecvStream>,
        mut respond: SendResponse<Bytes>,
    ) -> Option<()> {
        let (head, mut requests) = request.into_parts();
        let method = head.uri.path().rsplit('/').next()?.to_string();
        let is_change = AtomicBool::new(method != "Stream" && !READS.contains(&&*method));
        let (response, mut to_node) =
            node.ready().await.ok()?.send_request(Request::from_parts(head, ()), false).ok()?;
        let up = async {
            let mut unparsed = Vec::new();
            while let Some(Ok(bytes)) = requests.data().await {
                _ = requests.flow_control().release_capacity(bytes.len());
                unparsed.extend_from_slice(&bytes);
                is_change.fetch_or(method == "Stream" && takes_a_write(&mut unparsed), SeqCst);
                self.has_dropped.fetch_or(is_change.load(SeqCst), SeqCst);
                _ = to_node.send_data(replaced(&bytes, &self.addr, &self.node), false);
            }
            _ = to_node.send_data(Bytes::new(), true);
            std::future::pending().await
        };
        let down = async {
            let (head, mut replies) = response.await.ok()?.into_parts();
            let passes = || (!is_change.load(SeqCst)).then_some(());
            passes()?;
            let response = Response::from_parts(head, ());
            let mut to_caller = respond.send_response(response, replies.is_end_stream()).ok()?;
            while let Some(Ok(bytes)) = replies.data().await {
                passes()?;
                _ = replies.flow_control().release_capacity(bytes.len());
                to_caller.send_data(replaced(&bytes, &self.node, &self.addr), false).ok()?;
            }
            to_caller.send_trailers(replies.trailers().await.ok()??).ok()
        };
        tokio::select! {
            ended = up => ended,
            ended = down => ended,
        }
    }
}

/// Takes the whole messages from `unparsed`, and says whether any has a write.
fn takes_a_write(unparsed: &mut Vec<u8>) -> bool {
    let mut calls = Vec::new();
    while let Some(length) = unparsed.get(1..5)
        && let end = 5 + u32::from_be_bytes(length.try_into().unwrap()) as usize
        && end <= unparsed.len()
    {
        calls.extend(v1::StreamRequest::decode(&unparsed[5..end]).unwrap().calls);
        unparsed.drain(..end);
    }
    calls.into_iter().any(|it| matches!(it.try_into(), Ok(flotilla_proto::Request::Write(_))))
}

fn replaced(bytes: &[u8], old: &str, new: &str) -> Bytes {
    let mut bytes = bytes.to_vec();
    for at in 0..bytes.len() {
        if bytes[at..].starts_with(old.as_bytes()) {
            bytes[at..][..new.len()].copy_from_slice(new.as_bytes());
        }
    }
    bytes.into()
}
