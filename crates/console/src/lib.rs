//! The console: one page, built into the binary, on which any node shows its whole cluster.
//!
//! The page polls `console/state.json` and draws it. Nothing here runs by itself: a request
//! starts a survey of the nodes only if the last is out of date, so the console costs nothing when
//! nobody looks. Viewers share the survey, and make their own [`lookups`].

mod history;
mod lookups;
mod rates;

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use bytes::Bytes;
use flotilla_control::Overview;
use flotilla_types::WallTime;
use tokio::sync::Mutex;

use crate::history::History;
pub use crate::lookups::lookups;

const FILES: [(&str, &str, &str); 12] = [
    ("/", "text/html; charset=utf-8", include_str!("../page/index.html")),
    ("/console/style.css", "text/css", include_str!("../page/style.css")),
    ("/console/icon.svg", "image/svg+xml", include_str!("../page/icon.svg")),
    ("/console/main.js", "text/javascript", include_str!("../page/main.js")),
    ("/console/chart.js", "text/javascript", include_str!("../page/chart.js")),
    ("/console/draw.js", "text/javascript", include_str!("../page/draw.js")),
    ("/console/ask.js", "text/javascript", include_str!("../page/ask.js")),
    ("/console/node.js", "text/javascript", include_str!("../page/node.js")),
    ("/console/panel.js", "text/javascript", include_str!("../page/panel.js")),
    ("/console/partitions.js", "text/javascript", include_str!("../page/partitions.js")),
    ("/console/refusals.js", "text/javascript", include_str!("../page/refusals.js")),
    ("/console/slow.js", "text/javascript", include_str!("../page/slow.js")),
];

/// The page may load nothing from anywhere else, and run no script that is not one of the files.
const POLICY: &str = "default-src 'self'; frame-ancestors 'none'";

const NO_CLUSTER: (StatusCode, &str) =
    (StatusCode::SERVICE_UNAVAILABLE, "This node is not yet part of a cluster.");

#[derive(Default)]
struct Shared {
    history: History,
    json: Bytes,
    fresh_until: Option<Instant>,
}

/// `survey` gives `None` while the node is not part of a cluster.
pub fn router<S, F>(survey: S) -> Router
where
    S: Fn() -> F + Clone + Send + Sync + 'static,
    F: Future<Output = Option<Overview>> + Send + 'static,
{
    let shared = Arc::<Mutex<Shared>>::default();
    let state = async move || match latest(&shared, survey).await {
        Some(json) => Ok(respond("application/json", json)),
        None => Err(NO_CLUSTER),
    };
    let router = Router::new().route("/console/state.json", get(state));
    FILES.into_iter().fold(router, |router, (path, kind, text)| {
        router.route(path, get(async move || respond(kind, text.into())))
    })
}

/// Viewers that come during a survey wait for the lock, and then find its result fresh.
async fn latest<F: Future<Output = Option<Overview>>>(
    shared: &Mutex<Shared>,
    survey: impl Fn() -> F,
) -> Option<Bytes> {
    let mut shared = shared.lock().await;
    if shared.fresh_until.is_none_or(|until| until <= Instant::now()) {
        let overview = survey().await?;
        let interval = interval(overview.status.nodes.len());
        let state = shared.history.advance(WallTime::now(), interval, overview);
        shared.json = serde_json::to_vec(&state).expect("its keys are strings").into();
        shared.fresh_until = Some(Instant::now() + interval);
    }
    Some(shared.json.clone())
}

/// Between surveys. However large the cluster, at most a hundred nodes are asked in a second.
fn interval(nodes: usize) -> Duration {
    Duration::from_millis(10) * nodes.max(100) as u32
}

fn respond(kind: &'static str, body: Bytes) -> impl IntoResponse {
    let headers = [
        (header::CONTENT_TYPE, kind),
        (header::CACHE_CONTROL, "no-cache"),
        (header::CONTENT_SECURITY_POLICY, POLICY),
    ];
    (headers, body)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn viewers_share_one_survey() {
        let (shared, surveys) = (Mutex::default(), Cell::new(0));
        let survey = || async {
            surveys.set(surveys.get() + 1);
            tokio::task::yield_now().await;
            let mut overview = Overview::default();
            // So many that it stays fresh for longer than any test runs.
            overview.status.nodes.resize(10_000, Default::default());
            Some(overview)
        };
        let (first, second) = tokio::join!(latest(&shared, survey), latest(&shared, survey));
        assert!(first.is_some() && first == second && first == latest(&shared, survey).await);
        assert_eq!(surveys.get(), 1);
    }
}
