//! A request that has been let in. Whatever it holds is charged to its token's share of the memory.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::{FromRequest, Request};
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::StreamExt;
use tokio::time::{Instant, timeout, timeout_at};

use super::WithHeader;
use super::activity::{Activity, Open, TRANSFER, Unsent};
use crate::Gateway;
use crate::budget::Charge;
use crate::failure::Failure;
use crate::sessions::Session;

/// It leaves room in a batch for the names, and for a stream's own keys.
pub const BODY_BYTES: usize = 3 << 20;
/// How much of a body that is refused is still read, and for how long.
const DISCARDED_BYTES: usize = 16 << 20;
const DISCARDING: Duration = Duration::from_secs(10);
/// What an open request costs, beside its head.
const REQUEST_BYTES: usize = 4 << 10;

pub struct Call {
    pub caller: Caller,
    pub uri: Uri,
    pub headers: HeaderMap,
    body: Body,
}

/// The part of a call that a long reply keeps.
pub struct Caller {
    pub gateway: Arc<Gateway>,
    pub session: Arc<Session>,
    open: Open,
    charge: Charge,
}

impl FromRequest<Arc<Gateway>> for Call {
    type Rejection = Failure;

    async fn from_request(request: Request, gateway: &Arc<Gateway>) -> Result<Call, Failure> {
        let (mut head, body) = request.into_parts();
        let session = gateway.sessions.find(bearer(&head.headers)).await?;
        let headers = head.headers.iter().map(|(name, value)| name.as_str().len() + value.len());
        let target = head.uri.path_and_query().map_or(0, |it| it.as_str().len());
        let charge = match session.budget.charge(REQUEST_BYTES + target + headers.sum::<usize>()) {
            Ok(charge) => charge,
            Err(failure) => {
                discard(body.into_data_stream()).await;
                return Err(failure);
            }
        };
        if !head.method.is_safe()
            && let Err(failure) =
                refuse_conditions(&head.headers).and(refuse_encodings(&head.headers))
        {
            discard(body.into_data_stream()).await;
            return Err(failure);
        }
        let activity: Arc<Activity> = head.extensions.remove().expect("the server adds it");
        let caller = Caller { gateway: gateway.clone(), session, open: activity.open(), charge };
        Ok(Call { caller, uri: head.uri, headers: head.headers, body })
    }
}

/// No write is guarded by HTTP's own conditions, such as `If-Match`. One that ignored them would go ahead unguarded.
fn refuse_conditions(headers: &HeaderMap) -> Result<(), Failure> {
    // HTTP defines these two for reads alone, and has a write ignore them.
    let is_for_reads = |name| [header::IF_MODIFIED_SINCE, header::IF_RANGE].contains(name);
    match headers.keys().find(|&name| name.as_str().starts_with("if-") && !is_for_reads(name)) {
        Some(name) => Err(Failure::invalid(format!(
            "a write takes no {name} header; guard a key with `?if_version=`, or use a batch"
        ))),
        None => Ok(()),
    }
}

/// A body is stored as it comes, so a compressed one would be served as if it were the text.
fn refuse_encodings(headers: &HeaderMap) -> Result<(), Failure> {
    let mut encodings = headers.get_all(header::CONTENT_ENCODING).into_iter();
    let why = "a body may have no Content-Encoding; send it uncompressed";
    match encodings.all(|it| it.as_bytes().eq_ignore_ascii_case(b"identity")) {
        true => Ok(()),
        false => Err(Failure::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, why)),
    }
}

/// Basic authentication is not taken, since a browser would add it to any page's requests.
fn bearer(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token.trim())
}

impl Call {
    pub async fn body(&mut self) -> Result<Bytes, Failure> {
        let too_large = || Failure::too_large(format!("a body may have {BODY_BYTES} bytes"));
        let body = std::mem::take(&mut self.body);
        let will_wait = self.headers.contains_key(header::EXPECT);
        if body.size_hint().lower() > if will_wait { BODY_BYTES } else { DISCARDED_BYTES } as u64 {
            return Err(too_large());
        }
        let mut pieces = body.into_data_stream();
        let read = async {
            let (mut whole, mut charge) = (Vec::new(), self.caller.session.budget.charge(0)?);
            while let Some(piece) = pieces.next().await {
                let piece = piece.map_err(|_| Failure::invalid("the body was cut short"))?;
                if whole.len() + piece.len() > BODY_BYTES {
                    return Err(too_large());
                }
                // The client makes a copy to send.
                charge.add(2 * piece.len())?;
                whole.extend_from_slice(&piece);
            }
            self.caller.charge.absorb(charge);
            Ok(Bytes::from(whole))
        };
        let late = |_| Failure::new(StatusCode::REQUEST_TIMEOUT, "the body came too slowly");
        let whole = timeout(TRANSFER, read).await.map_err(late)?;
        if whole.is_err() {
            discard(pieces).await;
        }
        whole
    }
}

/// Reads the rest of a body that is refused, since many clients look for a reply only after sending all.
async fn discard(mut pieces: BodyDataStream) {
    let (mut bytes, deadline) = (0, Instant::now() + DISCARDING);
    while bytes <= DISCARDED_BYTES
        && let Ok(Some(Ok(piece))) = timeout_at(deadline, pieces.next()).await
    {
        bytes += piece.len();
    }
}

impl Caller {
    /// Counts `bytes` more against the call, until it ends.
    pub fn hold(&mut self, bytes: usize) -> Result<(), Failure> {
        self.charge.add(bytes)
    }

    /// Makes a piece of a reply, which stays charged until it has been sent.
    pub fn piece(&self, bytes: Vec<u8>) -> Result<Bytes, Failure> {
        let charge = self.session.budget.charge(bytes.capacity())?;
        Ok(Bytes::from_owner(Piece { bytes, _held: (charge, self.open.send()) }))
    }

    pub fn json(&self, value: &serde_json::Value) -> Result<Response, Failure> {
        let body = Body::from(self.piece(format!("{value}\n").into())?);
        Ok(body.into_response().with(header::CONTENT_TYPE, "application/json"))
    }
}

struct Piece {
    bytes: Vec<u8>,
    _held: (Charge, Unsent),
}

impl AsRef<[u8]> for Piece {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
