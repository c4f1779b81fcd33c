//! Which calls are recorded, and what is said of each.

use std::net::IpAddr;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_proto::Request;
use flotilla_security::{Need, Pass, Role};
use flotilla_types::{Error, Mutation, Restoring, lifetime_ms};
use http_body_util::BodyExt;
use hyper::body::Body as _;
use hyper::{HeaderMap, Response};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tonic::body::Body;
use tonic::{Code, Status};

use super::summary::{self, name};
use super::{AUDIT, Caller, Event, Log, record};
use crate::api::Context;
use crate::server::limits::buffers::PREFIX_BYTES;

const CONTROL: &str = "/flotilla.internal.v1.Control/";
const BACKUP: &str = "/flotilla.v1.Backup/";
/// They need an admin and only look, and commands call them again and again.
const POLLS: [&str; 6] =
    ["Probe", "Recall", "FetchMap", "Report", "ReportShards", "CheckStoppable"];
/// Beside those that need an admin.
const WRITERS_CHANGES: [&str; 3] = [
    "/flotilla.v1.Admin/SetMaxAges",
    "/flotilla.v1.Groups/ResetGroup",
    "/flotilla.v1.Groups/DeleteGroup",
];

fn caller(pass: Option<&Pass>, from: Option<IpAddr>) -> Caller {
    Caller { user: pass.map(|it| it.user.clone()), from: from.map(|it| it.to_canonical()) }
}

/// As `Admin.ChangeNodes`. A path that names no method is not quoted, since anything may be in it.
fn action_at(path: &str) -> String {
    match summary::request_type(path).and(path.rsplit_once('.')) {
        Some((_, method)) => method.replace('/', "."),
        None => "unknown".into(),
    }
}

/// A call that is recorded when this is dropped, so also if its caller leaves without an answer.
pub struct AuditedCall {
    log: Log,
    caller: Caller,
    path: String,
    /// The pieces of its request are kept only while that is arriving, and is charged to the caller.
    what: Arc<Mutex<Value>>,
    outcome: Option<Code>,
}

impl AuditedCall {
    /// `None` if it is not a call that is recorded. What one node asks of another never is.
    pub fn of(path: &str, pass: Option<&Pass>, from: Option<IpAddr>) -> Option<AuditedCall> {
        let is_audited = match path.strip_prefix(CONTROL) {
            // A node that is not secured cannot tell its peers from `flotilla recover`.
            Some(method) if POLLS.contains(&method) || method == "Submit" && pass.is_none() => {
                false
            }
            _ => Need::of_grpc(path) == Need::Role(Role::Admin) || WRITERS_CHANGES.contains(&path),
        };
        let has_role = |role| pass.map(|it| it.covers_data(role));
        (is_audited && has_role(Role::Node) != Some(true) && AUDIT.get().is_some()).then(|| {
            let log = if has_role(Role::Admin) == Some(false) { Log::Data } else { Log::Admin };
            let what = Arc::new(Mutex::new(json!({})));
            AuditedCall { log, caller: caller(pass, from), path: path.into(), what, outcome: None }
        })
    }

    /// Notes what the request asks for, as its handler reads it.
    pub fn watch(&self, body: Body) -> Body {
        // A backup makes a call for each shard, and all of them count as one event.
        let schema = summary::request_type(&self.path).filter(|_| !self.path.starts_with(BACKUP));
        let Some(schema) = schema else { return body };
        let (what, mut message) = (self.what.clone(), Some(FirstMessage::default()));
        Body::new(body.map_frame(move |frame| {
            if let Some(whole) =
                message.as_mut().zip(frame.data_ref()).and_then(|(it, data)| it.add(data))
            {
                (*what.lock(), message) = (summary::of(&schema, &whole), None);
            }
            frame
        }))
    }

    /// It is recorded with the answer's status, which is in its headers or else in its trailers.
    pub fn finish(self, answer: Response<Body>) -> Response<Body> {
        let mut call = Some(self);
        let mut note = move |headers: &HeaderMap| {
            if let Some(status) = Status::from_header_map(headers) {
                call.take().into_iter().for_each(|mut it| it.outcome = Some(status.code()));
            }
        };
        note(answer.headers());
        answer.map(|body| match body.is_end_stream() {
            true => body,
            false => Body::new(body.map_frame(move |frame| {
                frame.trailers_ref().into_iter().for_each(&mut note);
                frame
            })),
        })
    }
}

impl Drop for AuditedCall {
    fn drop(&mut self) {
        let outcome = match self.outcome {
            Some(Code::Ok) => "ok",
            Some(Code::PermissionDenied | Code::Unauthenticated) => "denied",
            Some(Code::FailedPrecondition | Code::InvalidArgument | Code::Aborted) => "refused",
            _ => "unknown",
        };
        let (action, what) = (action_at(&self.path), self.what.lock().take());
        record(self.log, self.caller.clone(), || Event { action, what, outcome: outcome.into() });
    }
}

#[derive(Default)]
struct FirstMessage(Vec<u8>);

impl FirstMessage {
    /// Returns the message once it is whole.
    fn add(&mut self, piece: &[u8]) -> Option<Bytes> {
        self.0.extend_from_slice(piece);
        let [_, length @ ..]: [u8; PREFIX_BYTES] = *self.0.first_chunk()?;
        let end = PREFIX_BYTES + u32::from_be_bytes(length) as usize;
        (self.0.len() >= end)
            .then(|| Bytes::from(std::mem::take(&mut self.0)).slice(PREFIX_BYTES..end))
    }
}

/// For a decoded request that its caller is allowed to make, at the node where it first arrives. No plain write
/// has any of these steps.
#[inline]
pub fn note_write(context: &Context, request: &Request) {
    let Request::Write(write) = request else { return };
    for mutation in &write.mutations {
        let (action, mut what) = match mutation {
            Mutation::DropPartition => ("drop", json!({})),
            Mutation::DropLog { log } => ("drop", json!({ "log": name(log) })),
            Mutation::DropKeys { prefix } => ("drop", json!({ "prefix": name(prefix) })),
            Mutation::SetMaxAge { log, max_age } => (
                "max-age",
                json!({ "log": name(log), "max_age_ms": max_age.map_or(0, lifetime_ms) }),
            ),
            Mutation::Restore { log, step } if matches!(**step, Restoring::Begin { .. }) => {
                ("restore", json!({ "log": name(log) }))
            }
            _ => continue,
        };
        let pass = context.pass.as_deref();
        if !context.is_relayed && !pass.is_some_and(|it| it.covers_data(Role::Node)) {
            // No tenant can then push it out.
            let is_admins = pass.is_some_and(|it| it.covers_data(Role::Admin));
            record(
                if is_admins { Log::Admin } else { Log::Data },
                caller(pass, context.from),
                || {
                    what["partition"] = name(&write.partition);
                    Event { action: action.into(), what, outcome: "allowed".into() }
                },
            );
        }
    }
}

/// For a request to a secured node's `--http` port that has been let in.
pub fn note_http_call<B>(request: &hyper::Request<B>, pass: Option<&Pass>, from: Option<IpAddr>) {
    let action = match (request.method().as_str(), request.uri().path()) {
        ("PUT", "/stoppable") => "reserve-stop".into(),
        ("DELETE", "/stoppable") => "release-stop".into(),
        _ => return,
    };
    record(Log::Admin, caller(pass, from), || Event {
        action,
        what: json!({}),
        outcome: "allowed".into(),
    });
}

/// For a caller whose credentials did not allow `action`, which is a gRPC path or a few words. It may have a `pass`.
pub fn note_refusal(action: &str, error: &Error, pass: Option<&Pass>, from: Option<IpAddr>) {
    let outcome = match error {
        Error::Unauthenticated => "unauthenticated",
        Error::Denied => "denied",
        _ => return,
    };
    record(Log::Refused, caller(pass, from), || {
        let action = if action.starts_with('/') { action_at(action) } else { action.into() };
        Event { action, what: json!({}), outcome: outcome.into() }
    });
}

/// For a call outside its user's prefixes or role. A worker may find that, and knows no address.
pub(super) fn note_denial(pass: &Pass, role: Role, partition: &[u8]) {
    record(Log::Refused, caller(Some(pass), None), || {
        let partition = &partition[..partition.len().min(flotilla_types::limits::NAME_BYTES)];
        let what = json!({ "partition": name(partition) });
        Event { action: role.name().into(), what, outcome: "denied".into() }
    });
}
