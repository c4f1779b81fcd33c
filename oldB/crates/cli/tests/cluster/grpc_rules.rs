//! The answers that gRPC's own specification asks for.

use std::time::Duration;

use flotilla_proto::{MAX_MESSAGE_BYTES, metadata};
use futures::future::poll_fn;
use tonic::body::Body;
use tonic::codegen::http::{HeaderMap, Request};
use tonic::codegen::{Body as _, Service};
use tonic::transport::{Channel, Endpoint};
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;

use crate::harness::Cluster;

const GRPC: (&str, &str) = ("content-type", "application/grpc");

async fn start() -> (Cluster, Channel) {
    let mut cluster = Cluster::stopped(1, "");
    cluster.found(1, 1).await;
    let endpoint = Endpoint::from_shared(format!("http://{}", cluster.addr(0))).unwrap();
    (cluster, endpoint.connect().await.unwrap())
}

/// Returns the HTTP status, and the headers with the trailers.
async fn ask(
    channel: &mut Channel,
    (method, path): (&str, &str),
    headers: &[(&str, &str)],
    body: &[u8],
) -> (u16, HeaderMap) {
    let request = Request::builder().method(method).uri(path);
    let request = headers.iter().fold(request, |it, &(name, value)| it.header(name, value));
    let body = Body::new(http_body_util::Full::new(bytes::Bytes::copy_from_slice(body)));
    poll_fn(|context| channel.poll_ready(context)).await.unwrap();
    let (mut head, mut body) =
        channel.call(request.body(body).unwrap()).await.unwrap().into_parts();
    while let Some(frame) = poll_fn(|it| std::pin::Pin::new(&mut body).poll_frame(it)).await {
        head.headers.extend(frame.unwrap().into_trailers().unwrap_or_default());
    }
    (head.status.as_u16(), head.headers)
}

#[tokio::test]
async fn a_request_that_is_not_grpc_gets_an_http_error() {
    let (_cluster, mut channel) = start().await;
    let routes = "/flotilla.v1.Store/Routes";
    assert_eq!(ask(&mut channel, ("GET", "/readyz"), &[], &[]).await.0, 415);
    assert_eq!(ask(&mut channel, ("GET", routes), &[GRPC], &[0; 5]).await.0, 405);
    for (kind, status) in
        [("text/plain", 415), ("application/grpc-web", 415), ("application/grpc+proto", 200)]
    {
        let answer = ask(&mut channel, ("POST", routes), &[("content-type", kind)], &[0; 5]).await;
        assert_eq!(answer.0, status, "{kind}");
    }
}

#[tokio::test]
async fn every_kind_of_call_refuses_a_message_that_is_too_large_or_compressed_alike() {
    let (_cluster, mut channel) = start().await;
    let huge = [&[0][..], &(MAX_MESSAGE_BYTES as u32 + 1).to_be_bytes()].concat();
    let store = ["Put", "Follow", "Stream"].map(|method| format!("/flotilla.v1.Store/{method}"));
    let others = ["/flotilla.v1.Admin/Status", "/grpc.health.v1.Health/Check"];
    for path in store.iter().map(String::as_str).chain(others) {
        let (_, large) = ask(&mut channel, ("POST", path), &[GRPC], &huge).await;
        let gzip = [GRPC, ("grpc-encoding", "gzip")];
        let (_, packed) = ask(&mut channel, ("POST", path), &gzip, &[1, 0, 0, 0, 0]).await;
        let field = |of: &HeaderMap, name| Some(of.get(name)?.to_str().unwrap().to_string());
        let said = [
            field(&large, "grpc-status"),
            field(&large, metadata::OUTCOME),
            field(&packed, "grpc-status"),
            field(&packed, metadata::OUTCOME),
            field(&packed, "grpc-accept-encoding"),
        ];
        let wanted = ["8", "NOT_APPLIED", "12", "NOT_APPLIED", "identity"];
        assert_eq!(said.map(Option::unwrap_or_default), wanted, "{path}");
    }
}

#[tokio::test]
async fn a_watch_of_an_unknown_service_says_so_and_stays_open() {
    let (_cluster, channel) = start().await;
    let request = HealthCheckRequest { service: "nope".into() };
    let mut watch = HealthClient::new(channel).watch(request).await.unwrap().into_inner();
    assert_eq!(watch.message().await.unwrap().unwrap().status(), ServingStatus::ServiceUnknown);
    assert!(tokio::time::timeout(Duration::from_millis(200), watch.message()).await.is_err());
}
