//! The `--http` port: metrics, health checks and the console.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{Next, from_fn};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Extension, Router};
use bytes::Bytes;
use flotilla_control::{Coalescer, Control};
use flotilla_security::{Pass, Role, Security};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use prometheus_client::registry::Registry;

use crate::api::Front;
use crate::api::local::Local;
use crate::groups;
use crate::lifecycle::stops::{RESERVATION_LASTS, Stops};
use crate::server::auth;
use crate::server::limits::connections::ConnectionBudget;
use crate::server::limits::handshakes::Handshakes;
use crate::server::limits::provisional::ProvisionalPool;
use crate::server::listener::Door;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// Each page has the loops walk every replica, and takes one of the few blocking threads.
const METRICS_INTERVAL: Duration = Duration::from_millis(25);

pub fn router(
    registry: Registry,
    front: Arc<Front>,
    control: Control<Local>,
    stops: Arc<Stops>,
) -> Router {
    let (registry, pages) = (Arc::new(registry), Arc::default());
    let lookups = flotilla_console::lookups(control.clone());
    let survey = move || {
        let control = control.clone();
        async move { control.overview().await }
    };
    flotilla_console::router(survey)
        .merge(lookups)
        .route("/metrics", get(move |pass| metrics(registry, pages, pass)))
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(move || readiness(front)))
        .route(
            "/stoppable",
            get(stoppable).put(reserve_stop).delete(release_stop).with_state(stops),
        )
}

/// For a node that trusts whoever can reach its loopback address. A web page can, under a name of its own
/// that it points there.
pub fn for_loopback_names_only(router: Router) -> Router {
    router.layer(from_fn(async |request: Request, next: Next| {
        match request.headers().get(header::HOST).is_none_or(is_ours) {
            true => next.run(request).await,
            false => {
                let advice = "use localhost or an IP address, or secure the node\n";
                (StatusCode::MISDIRECTED_REQUEST, advice).into_response()
            }
        }
    }))
}

/// Nobody else can decide where these lead.
fn is_ours(host: &HeaderValue) -> bool {
    Authority::try_from(host.as_bytes()).is_ok_and(|authority| {
        let name = authority.host();
        name.eq_ignore_ascii_case("localhost")
            || name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    })
}

/// Every connection here is provisional, since none needs to last.
pub async fn serve(
    mut door: Door,
    router: Router,
    security: Option<Arc<Security>>,
    handshakes: Arc<Handshakes>,
    connections: Arc<ConnectionBudget>,
) {
    let pool = Arc::new(ProvisionalPool::for_http());
    loop {
        let (socket, from) = door.accept(&connections).await;
        let handshake = handshakes.begin(from.ip());
        let provisional = pool.add(0, handshake.source, handshake.has_right_of_way);
        let (router, security) = (router.clone(), security.clone());
        let visit = async move {
            match security {
                Some(security) => _ = auth::serve_http(socket, router, security, &handshake).await,
                None => {
                    let service = TowerToHyperService::new(router);
                    _ = server().serve_connection(TokioIo::new(socket), service).await;
                }
            }
        };
        tokio::spawn(async move { provisional.run(visit).await });
    }
}

pub fn server() -> http1::Builder {
    let mut server = http1::Builder::new();
    server.timer(TokioTimer::new()).max_buf_size(32 << 10);
    server
}

async fn metrics(
    registry: Arc<Registry>,
    pages: Arc<Coalescer<Option<Bytes>>>,
    pass: Option<Extension<Arc<Pass>>>,
) -> impl IntoResponse {
    let encode = move || {
        let mut page = String::new();
        prometheus_client::encoding::text::encode(&mut page, &registry).map(|()| page.into()).ok()
    };
    let encode = async { tokio::task::spawn_blocking(encode).await.ok().flatten() };
    let page = Option::clone(&*pages.run(METRICS_INTERVAL, encode).await);
    let page = page.map(|page| match pass {
        Some(pass) => groups::metrics::for_reader(&page, |it| pass.allows(Role::Read, it)).into(),
        None => page,
    });
    page.map(|page| ([(header::CONTENT_TYPE, OPEN_METRICS)], page))
        .ok_or(StatusCode::INTERNAL_SERVER_ERROR)
}

async fn readiness(front: Arc<Front>) -> impl IntoResponse {
    verdict(front.readiness().map_err(|reason| reason.to_string()), "ready")
}

async fn stoppable(State(stops): State<Arc<Stops>>) -> impl IntoResponse {
    verdict(stops.ask().await, "stoppable")
}

async fn reserve_stop(State(stops): State<Arc<Stops>>) -> impl IntoResponse {
    verdict(stops.reserve().await, &format!("reserved for {} s", RESERVATION_LASTS.as_secs()))
}

async fn release_stop(State(stops): State<Arc<Stops>>) -> impl IntoResponse {
    stops.release().await;
    "released\n"
}

fn verdict(answer: Result<(), String>, yes: &str) -> (StatusCode, String) {
    match answer {
        Ok(()) => (StatusCode::OK, format!("{yes}\n")),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n")),
    }
}
