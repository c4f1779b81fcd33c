//! The reply to a request that did not succeed. It is JSON, and says whether anything may have been written.

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use flotilla_types::Error;
use serde_json::{Value, json};

use crate::http::WithHeader;

#[derive(Clone, Debug)]
pub struct Failure {
    pub status: StatusCode,
    body: Value,
}

impl Failure {
    pub fn new(status: StatusCode, why: impl ToString) -> Failure {
        Failure { status, body: json!({ "error": why.to_string(), "outcome": "not_applied" }) }
    }

    pub fn invalid(why: impl ToString) -> Failure {
        Failure::new(StatusCode::BAD_REQUEST, why)
    }

    pub fn conflict(why: impl ToString) -> Failure {
        Failure::new(StatusCode::CONFLICT, why)
    }

    pub fn too_large(why: impl ToString) -> Failure {
        Failure::new(StatusCode::PAYLOAD_TOO_LARGE, why)
    }

    pub fn busy(why: &str) -> Failure {
        Failure::new(StatusCode::TOO_MANY_REQUESTS, format!("{why}; retry after a pause"))
    }

    pub fn why(&self) -> &str {
        self.body["error"].as_str().unwrap_or_default()
    }

    pub fn field(&self, name: &str) -> Option<&serde_json::Value> {
        self.body.get(name)
    }

    pub fn with_field(mut self, name: &str, value: impl Into<Value>) -> Failure {
        self.body[name] = value.into();
        self
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        let failure = |status| Failure::new(status, &error);
        match error {
            _ if error.is_outcome_unknown() => {
                failure(StatusCode::GATEWAY_TIMEOUT).with_field("outcome", "unknown")
            }
            Error::ForeignPosition { resume_from } => {
                failure(StatusCode::GONE).with_field("resume_from", resume_from)
            }
            Error::GuardFailed { guard, version } => failure(StatusCode::CONFLICT)
                .with_field("guard", guard)
                .with_field("version", version),
            _ if error.is_recorded() || error == Error::closed_stream() => {
                failure(StatusCode::CONFLICT)
            }
            Error::Invalid(_) => failure(StatusCode::BAD_REQUEST),
            Error::Unauthenticated => failure(StatusCode::UNAUTHORIZED),
            Error::Denied => failure(StatusCode::FORBIDDEN),
            Error::Overloaded(_) => failure(StatusCode::TOO_MANY_REQUESTS),
            Error::DiskFull => failure(StatusCode::INSUFFICIENT_STORAGE),
            _ => failure(StatusCode::SERVICE_UNAVAILABLE),
        }
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let response = (self.status, format!("{}\n", self.body)).into_response();
        let response = response.with(header::CONTENT_TYPE, "application/json");
        match self.status {
            StatusCode::UNAUTHORIZED => response.with(header::WWW_AUTHENTICATE, "Bearer"),
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
                response.with(header::RETRY_AFTER, 1)
            }
            _ => response,
        }
    }
}
