//! Refuses a unary write before it is routed or decoded, if it could not be answered within its timeout.
//!
//! Only its request id is read, to let the retry of a write that was taken go through.
//!
//! A timeout counts from when the node reads the call. So a node that cannot keep up with a socket would
//! work for callers who have left, and never know. It refuses every write there until it has caught up.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::LazyLock;
use std::task::Poll;
use std::time::Duration;

use flotilla_http2::{Incoming, Refusal};
use flotilla_multiraft::admission::{Account, Permit};
use flotilla_proto::status_from_error;
use flotilla_security::{Need, Role};
use flotilla_types::{Error, Limit};
use hyper::{HeaderMap, Request, Response, StatusCode};
use tokio::time::{Sleep, sleep};
use tonic::body::Body;

use super::buffers::PREFIX_BYTES;
use super::refusals;
use crate::api::grpc::paced_refusals::delay_for;
use crate::api::grpc::shedding::request_id;
use crate::api::{DEFAULT_TIMEOUT, parse_timeout};

const NOT_BEHIND: Duration = Duration::from_millis(25);

static REFUSAL: LazyLock<HeaderMap> = LazyLock::new(|| {
    let status = status_from_error(Error::Overloaded(Limit::Requests));
    status.into_http::<Body>().into_parts().0.headers
});
static ENCODED_REFUSAL: LazyLock<Refusal> =
    LazyLock::new(|| Refusal::new(StatusCode::OK, &REFUSAL));

pub struct NoRoom {
    /// Boxed, so that other calls do not carry a timer.
    delay: Pin<Box<Sleep>>,
}

/// Hold the permit until the call has been answered. Only a write gets one.
pub async fn admit<'a>(
    request: &Request<Incoming>,
    account: &'a Account,
    is_forwarded: bool,
) -> Result<Option<Timed<'a>>, NoRoom> {
    if !is_write(request.uri().path()) {
        return Ok(None);
    }
    let behind_for = request.body().behind_for();
    let header = || request.headers().get("grpc-timeout")?.to_str().ok();
    let timeout = timeout(account, behind_for, header).unwrap_or(DEFAULT_TIMEOUT);
    // Another node has already spent work on it, so it goes before those that come directly.
    let allowed = if is_forwarded { timeout + timeout / 2 } else { timeout };
    let is_stale = is_stale(behind_for, timeout);
    if is_stale || account.room_for_writes(allowed) == 0 {
        let mut delay = Box::pin(sleep(delay_for(timeout)));
        let is_retry = poll_fn(|context| match is_retry(request.body(), account) {
            Some(is_retry) => Poll::Ready(is_retry),
            None => delay.as_mut().poll(context).map(|()| false),
        });
        if is_stale || !is_retry.await {
            count_refusal(account);
            return Err(NoRoom { delay });
        }
    }
    let began = std::time::Instant::now() - behind_for.mul_f64(flotilla_http2::knob!("SOCK", 0.0));
    Ok(Some(Timed { _permit: account.count_unary_write(), account, ahead: account.queue_length(), began }))
}

pub struct Timed<'a> { _permit: Permit, account: &'a Account, ahead: usize, began: std::time::Instant }

impl Drop for Timed<'_> {
    fn drop(&mut self) {
        if flotilla_http2::knob!("E2E", 1.0) > 0.0 { self.account.record_forwarded_wait(self.ahead, self.began.elapsed()); }
    }
}

pub fn is_write(path: &str) -> bool {
    path.starts_with("/flotilla.v1.Store/") && Need::of_grpc(path) == Need::Role(Role::Write)
}

/// `None` while the node keeps up with every write, so that their timeouts do not matter.
pub fn timeout<'a>(
    account: &Account,
    behind_for: Duration,
    header: impl FnOnce() -> Option<&'a str>,
) -> Option<Duration> {
    (account.limits_waits() || behind_for > NOT_BEHIND)
        .then(|| header().and_then(parse_timeout).unwrap_or(DEFAULT_TIMEOUT))
}

pub fn is_stale(behind_for: Duration, timeout: Duration) -> bool {
    behind_for > NOT_BEHIND.max(timeout / flotilla_http2::knob!("STALE", 4.0) as u32)
}

/// The answer, and how long to hold it back.
pub fn refuse_unread(account: &Account, timeout: Duration) -> (&'static Refusal, Duration) {
    count_refusal(account);
    (&ENCODED_REFUSAL, delay_for(timeout))
}

fn count_refusal(account: &Account) {
    account.on_refused_writes();
    refusals::count(Limit::Requests, 1);
}

/// `None` until some of the message has come.
fn is_retry(body: &Incoming, account: &Account) -> Option<bool> {
    body.peek(|bytes| {
        let message = bytes.get(PREFIX_BYTES..).filter(|it| !it.is_empty())?;
        Some(request_id(message).is_some_and(|id| account.let_retry_pass(id)))
    })
}

impl NoRoom {
    pub async fn respond(self) -> Response<Body> {
        self.delay.await;
        let mut response = Response::new(Body::default());
        response.headers_mut().clone_from(&REFUSAL);
        response
    }
}
