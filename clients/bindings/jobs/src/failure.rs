//! Why a job failed, and whether its write may have been applied.

use flotilla_client::{Error, RequestId};
use flotilla_proto::v1;

#[derive(Clone, Default)]
pub struct Failure {
    /// One of store.proto's, or `CANNOT_CONNECT`, `ABORTED`, `CLOSED` or `INTERNAL`.
    pub reason: &'static str,
    pub message: String,
    pub outcome_unknown: bool,
    pub request_id: Option<RequestId>,
    pub guard: Option<u32>,
    /// Of one of many writes.
    pub step: Option<u32>,
    pub version: Option<u64>,
    pub limit: Option<&'static str>,
    pub resume_from: Option<u64>,
}

impl Failure {
    /// One that no node gave.
    pub(crate) fn local(reason: &'static str, message: &str) -> Failure {
        Failure { reason, message: message.into(), ..Failure::default() }
    }

    pub(crate) fn in_doubt(self) -> Failure {
        Failure { outcome_unknown: true, ..self }
    }

    pub(crate) fn of_write(self, id: RequestId) -> Failure {
        Failure { request_id: Some(id), ..self }
    }

    /// Only this ends a doubt.
    pub(crate) fn of_read(self) -> Failure {
        Failure { outcome_unknown: false, ..self }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        let reason = v1::Error::from(error.clone()).reason().as_str_name();
        let plain = Failure {
            outcome_unknown: error.is_outcome_unknown(),
            ..Failure::local(reason, &error.to_string())
        };
        match error {
            Error::GuardFailed { guard, version } => {
                Failure { guard: Some(guard), version: version.or(Some(0)), ..plain }
            }
            Error::Overloaded(limit) => Failure { limit: Some(limit.name()), ..plain },
            Error::ForeignPosition { resume_from } => {
                Failure { resume_from: Some(resume_from), ..plain }
            }
            _ => plain,
        }
    }
}
