//! A tenant with a ceiling floods each method that the descriptors name, so a new one must be added here.

use std::future::poll_fn;
use std::time::{Duration, Instant};

use bytes::Bytes;
use flotilla_proto::error_from_status;
use flotilla_security::{Need, Role};
use flotilla_types::{Error, Limit};
use futures::future::join_all;
use http_body_util::BodyExt;
use prost::Message;
use tonic::codegen::{Service, http};

use super::*;
use crate::every_method::methods;

const CALLS: usize = 300;
const CEILING: u64 = 5;
const MEMORY_MIB: u64 = 256;

#[derive(PartialEq)]
enum Bound {
    /// The call itself is refused at the ceiling.
    Ceiling,
    /// The ceiling refuses its parts, or it is bounded by its user's memory, or by a pace that all callers share.
    Other,
}

fn flood_of(method: &str) -> Option<(Bound, Vec<u8>)> {
    let (partition, name) = (Bytes::from("chat/flood"), Bytes::from("name"));
    let (group, prefix) = (String::from("chat/flood"), Bytes::from("chat/"));
    let calls = |request| vec![v1::Call { tag: 0, request: Some(request) }; 100];
    let (puts, gets) = (
        calls(v1::call::Request::Put(put("chat/flood"))),
        calls(v1::call::Request::Get(get("chat/flood"))),
    );
    let step = v1::Mutation { name: name.clone(), kind: Some(v1::mutation::Kind::Put("".into())) };
    macro_rules! flood {
        ($bound:ident, $request:ident { $($field:ident $(: $value:expr)?),* }) => {{
            #[allow(clippy::needless_update)]
            let request = v1::$request { $($field $(: $value)?,)* ..Default::default() };
            (Bound::$bound, request.encode_to_vec())
        }};
    }
    Some(match method.strip_prefix("/flotilla.v1.")? {
        "Store/Get" => flood!(Ceiling, GetRequest { partition, key: name }),
        "Store/Scan" | "Store/ReverseScan" => flood!(Ceiling, ScanRequest { partition }),
        "Store/Read" => flood!(Ceiling, ReadRequest { partition, log: name }),
        "Store/ReadLog" => flood!(Ceiling, ReadLogRequest { partition, log: name }),
        "Store/ListLogs" => flood!(Ceiling, ListLogsRequest { partition }),
        "Store/ListPartitions" => flood!(Other, ListPartitionsRequest { prefix }),
        "Store/Put" => flood!(Ceiling, PutRequest { partition, key: name }),
        "Store/Delete" => flood!(Ceiling, DeleteRequest { partition, key: name }),
        "Store/Increment" => flood!(Ceiling, IncrementRequest { partition, key: "count".into() }),
        "Store/Append" => flood!(Ceiling, AppendRequest { partition, log: name }),
        "Store/Trim" => flood!(Ceiling, TrimRequest { partition, log: name }),
        "Store/SetMaxAge" => flood!(Ceiling, SetMaxAgeRequest { partition, log: name }),
        "Store/Batch" | "Store/BatchIf" => {
            flood!(Ceiling, BatchRequest { partition, mutations: vec![step] })
        }
        "Store/ReadMany" => flood!(Other, ReadManyRequest { calls: gets }),
        "Store/WriteMany" => flood!(Other, WriteManyRequest { calls: puts }),
        "Store/Stream" => flood!(Other, StreamRequest { calls: puts }),
        "Store/Follow" => flood!(Other, FollowRequest { partition, log: name }),
        "Store/Routes" => flood!(Other, RoutesRequest {}),
        "Subscriptions/Subscribe" => flood!(Other, SubscribeRequest {}),
        "Feed/Changes" => flood!(Other, ChangesRequest { prefix }),
        "Feed/LedChanges" => flood!(Other, LedChangesRequest {}),
        "Groups/Consume" => {
            let join = v1::JoinGroup { group, prefix, ..Default::default() };
            flood!(Ceiling, ConsumeRequest { kind: Some(v1::consume_request::Kind::Join(join)) })
        }
        "Groups/ListGroups" => flood!(Ceiling, ListGroupsRequest {}),
        "Groups/ResetGroup" => flood!(Ceiling, ResetGroupRequest { group, from_now: true }),
        "Groups/DeleteGroup" => flood!(Ceiling, DeleteGroupRequest { group }),
        "Admin/SetMaxAges" => flood!(Ceiling, SetMaxAgesRequest {}),
        "Admin/Locate" => flood!(Ceiling, LocateRequest { partition }),
        "Admin/Status" | "Admin/MaxAges" | "Admin/Top" | "Oversight/ListSlow" => {
            (Bound::Other, Vec::new())
        }
        _ => return None,
    })
}

/// Sends one message, and leaves at the answer's first, or after a while. Returns the error if it fails at once.
async fn call(mut channel: Channel, path: &str, message: &[u8]) -> Option<Error> {
    let body = [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat();
    let request = http::Request::post(path).header("content-type", "application/grpc");
    let request = request.body(tonic::body::Body::new(axum::body::Body::from(body))).unwrap();
    poll_fn(|context| channel.poll_ready(context)).await.ok()?;
    let (head, mut body) = channel.call(request).await.ok()?.into_parts();
    if let Some(status) = Status::from_header_map(&head.headers) {
        return error_from_status(&status);
    }
    _ = tokio::time::timeout(Duration::from_millis(500), body.frame()).await;
    None
}

#[tokio::test]
async fn no_flood_of_any_method_passes_a_nodes_memory_or_fails_a_quiet_users_call() {
    let secured = Secured::with_config(&format!("memory = '{MEMORY_MIB} MiB'")).await;
    let rights =
        format!("--role write --prefix chat/ --prefix flotilla/group/chat/ --max-rate {CEILING}");
    let (tenant, quiet) =
        (secured.add_user(&format!("loud {rights}")).await, secured.token(&secured.writer));
    let mut paths = Vec::from_iter(methods().into_iter().map(|it| it.0));
    paths.retain(|it| matches!(Need::of_grpc(it), Need::Role(Role::Read | Role::Write)));
    for path in paths.iter().filter(|it| !it.starts_with("/grpc.")) {
        let (bound, message) = flood_of(path).unwrap_or_else(|| panic!("{path} has no flood"));
        let channels =
            Vec::from_iter(secured.cluster.nodes().map(|it| secured.channel(&tenant, it)));
        let began = Instant::now();
        let flood = channels.iter().cycle().take(CALLS).map(|it| call(it.clone(), path, &message));
        let quiet = secured.cluster.nodes().map(async |node| {
            code(secured.stub(&quiet, node).put(patiently(put("chat/quiet"))).await)
        });
        let (errors, quiet) = tokio::join!(join_all(flood), join_all(quiet));
        assert_eq!(quiet, [Code::Ok; 3], "{path}");

        let is_refused = |it: &&Option<Error>| matches!(it, Some(Error::Overloaded(_)));
        let taken = (CALLS - errors.iter().filter(is_refused).count()) as u64;
        if bound == Bound::Ceiling {
            assert!(errors.contains(&Some(Error::Overloaded(Limit::Quota))), "{path}: {errors:?}");
            assert!(taken <= 3 * CEILING * (began.elapsed().as_secs() + 2), "{path}: {taken}");
        }
        for node in secured.cluster.nodes() {
            let peak = secured.cluster.peak_memory_bytes(node) >> 20;
            assert!(peak < MEMORY_MIB, "{path}: node {node} took {peak} MiB");
        }
    }
}
