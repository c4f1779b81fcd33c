//! The `--http` port: metrics, health checks and the console.

use std::sync::Arc;

use axum::Router;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use flotilla_control::Control;
use flotilla_security::Security;
use prometheus_client::registry::Registry;

use crate::front::Front;
use crate::listener::Door;
use crate::local::Local;
use crate::security;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub fn router(registry: Registry, front: Arc<Front>, control: Control<Local>) -> Router {
    let registry = Arc::new(registry);
    let survey = move || {
        let control = control.clone();
        async move { control.overview().await }
    };
    flotilla_console::router(survey)
        .route("/metrics", get(move || metrics(registry)))
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(move || readiness(front)))
}

pub async fn serve(socket: Door, router: Router, security: Option<Arc<Security>>) {
    match security {
        Some(security) => security::serve_http(socket, router, security).await,
        None => _ = axum::serve(socket, router).await,
    }
}

async fn metrics(registry: Arc<Registry>) -> impl IntoResponse {
    let encode = move || {
        let mut page = String::new();
        prometheus_client::encoding::text::encode(&mut page, &registry).map(|()| page).ok()
    };
    let page = tokio::task::spawn_blocking(encode).await.ok().flatten();
    page.map(|page| ([(header::CONTENT_TYPE, OPEN_METRICS)], page))
        .ok_or(StatusCode::INTERNAL_SERVER_ERROR)
}

async fn readiness(front: Arc<Front>) -> impl IntoResponse {
    match front.readiness() {
        Ok(()) => (StatusCode::OK, "ready\n".to_owned()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n")),
    }
}
