//! All that comes before a route's own work, and the list of routes.

mod activity;
pub mod browsers;
pub mod call;
pub mod server;
pub mod target;

use std::sync::Arc;

use axum::Router;
use axum::http::{HeaderName, HeaderValue, StatusCode};
use axum::response::Response;
use axum::routing::{get, post};

use crate::Gateway;
use crate::failure::Failure;
use crate::json::{batch, keys};
use crate::stream::{append, lifecycle, read};

fn router(gateway: Arc<Gateway>) -> Router {
    let stream = get(read::get)
        .head(lifecycle::head)
        .put(lifecycle::put)
        .delete(lifecycle::delete)
        .post(append::post);
    let routes = "the routes are /v1/stream/PARTITION/LOG, /v1/key/PARTITION/KEY, \
                  /v1/keys/PARTITION and /v1/batch/PARTITION; write a / within a name as %2F";
    Router::new()
        .route("/v1/stream/{partition}", stream.clone())
        .route("/v1/stream/{partition}/{log}", stream)
        .route("/v1/key/{partition}/{key}", get(keys::get).put(keys::put).delete(keys::delete))
        .route("/v1/keys/{partition}", get(keys::scan))
        .route("/v1/batch/{partition}", post(batch::post))
        .route("/healthz", get("ok\n"))
        .fallback(async move || Failure::new(StatusCode::NOT_FOUND, routes))
        .with_state(gateway)
}

pub trait WithHeader: Sized {
    /// `value` must be one that a header can hold: made here, or checked when it was parsed.
    fn with(self, name: HeaderName, value: impl ToString) -> Self;

    fn with_some(self, name: HeaderName, value: Option<impl ToString>) -> Self {
        match value {
            Some(value) => self.with(name, value),
            None => self,
        }
    }

    /// The protocol's flags are `true` or absent.
    fn with_flag(self, name: HeaderName, is_set: bool) -> Self {
        self.with_some(name, is_set.then_some(true))
    }
}

impl WithHeader for Response {
    fn with(mut self, name: HeaderName, value: impl ToString) -> Response {
        let value = HeaderValue::try_from(value.to_string()).expect("it was checked");
        self.headers_mut().insert(name, value);
        self
    }
}
