//! Which of the rows' calls the node takes on. Every question that they put to their [`Account`] is put here.
//!
//! A call is refused before it is routed or decoded, if it could not be answered within its timeout. Only a write's
//! request id is read, to let the retry of one that was taken go through.
//!
//! A timeout counts from when the node reads the call. So a node that cannot keep up with a socket would
//! work for callers who have left, and never know. It refuses every unary write there until it has caught up.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use flotilla_http2::Refusal;
use flotilla_multiraft::admission::{Account, Admitted, Load, OVERHEAD_BYTES, Permit};
use flotilla_proto::{PlainMessage, status_from_error};
use flotilla_security::{Need, Role};
use flotilla_types::{Error, Limit, Moment, RequestId};
use hyper::StatusCode;

use super::Terms;
use super::paced_refusals::{PacedRefusals, delay_for};
use super::shedding::{self, Room, Shed, request_id};
use crate::api::grpc::methods::Kind;
use crate::api::{DEFAULT_TIMEOUT, parse_timeout};
use crate::os::clock;
use crate::server::limits::refusals;

/// Calls can be two bytes long, and their refusals must fit in a message too.
pub(super) const CALLS_PER_MESSAGE: usize = 100_000;
/// With a tag and a partition. Shorter ones that do not fit are refused later, and are cheap to decode.
const SHORTEST_CALL_BYTES: usize = 16;
/// About what a command adds to its request. Without it, each worker would have to ask for more room.
const STAMP_BYTES: usize = 24;
const NOT_BEHIND: Duration = Duration::from_millis(25);

static REFUSAL: LazyLock<Refusal> = LazyLock::new(|| {
    let status = status_from_error(Error::Overloaded(Limit::Requests));
    Refusal::new(StatusCode::OK, status.into_http::<()>().headers())
});

pub(super) fn cost_of(message: &PlainMessage<&[u8]>) -> Load {
    cost(message.call_count(), message.byte_count())
}

/// Of so many plain calls, whose requests have so many bytes in all.
pub(super) fn cost(requests: usize, bytes: usize) -> Load {
    Load { requests, bytes: bytes + requests * (OVERHEAD_BYTES + STAMP_BYTES) }
}

/// Of a stream's message.
pub(super) fn timeout_of(timeout_ms: u32) -> Duration {
    match timeout_ms {
        0 => DEFAULT_TIMEOUT,
        milliseconds => Duration::from_millis(milliseconds.into()),
    }
}

/// Takes out of a stream's message the calls that would wait too long, or that there are too many of. `None` if it has none.
pub(super) fn shed(
    message: &[u8],
    account: &Account,
    refusals: &mut PacedRefusals,
) -> Option<Shed> {
    let calls = account.room().requests;
    let all_fit = calls >= message.len() / SHORTEST_CALL_BYTES;
    if all_fit && !account.limits_waits() && !account.limits_reads() {
        return None;
    }
    let timeout = timeout_of(shedding::timeout_ms(message)?);
    let (writes, reads) = (account.room_for_writes(timeout), account.room_for_reads(timeout));
    let room = Room { calls, writes, reads };
    // A call has at least two bytes.
    if all_fit && writes.min(reads) >= message.len() / 2 {
        return None;
    }
    let shed = shedding::shed(message, room, CALLS_PER_MESSAGE, |id| account.let_retry_pass(id))?;
    if shed.has_late_writes {
        account.on_refused_writes();
    }
    if shed.has_late_reads {
        account.on_refused_reads();
    }
    if shed.has_late_writes || shed.has_late_reads {
        refusals.slow_down(timeout);
    }
    Some(shed)
}

/// Keeps as many of the first calls as fit. Of the others, only the tags are read.
pub(super) fn admit_first(
    message: &mut PlainMessage<&[u8]>,
    account: &Arc<Account>,
    refused: &mut PacedRefusals,
) -> Option<Admitted> {
    while let count @ 1.. = message.call_count() {
        let cost = cost_of(message);
        let limit = match account.admit(cost) {
            Ok(mut admitted) => {
                admitted.count_reads(reads_in(message));
                return Some(admitted);
            }
            Err(limit) => limit,
        };
        let room = account.room();
        let fitting = room.requests.min(room.bytes * count / cost.bytes).min(count - 1);
        refusals::count(limit, count - fitting);
        refused.waiting.push_all(message.split_off(fitting), Error::Overloaded(limit));
    }
    None
}

/// For a unary call that is served here. A write must have been [let through](admit_write) already.
pub(super) fn admit_one(
    message: &PlainMessage<&[u8]>,
    account: &Arc<Account>,
    deadline: Moment,
) -> Result<Admitted, Limit> {
    match reads_in(message) {
        0 => account.admit(cost_of(message)),
        _ => account.admit_reads(cost_of(message), || clock::until(deadline)),
    }
}

#[inline]
fn reads_in(message: &PlainMessage<&[u8]>) -> usize {
    message.encoded_calls().filter(|call| !Kind::is_write_field(call.kind())).count()
}

/// For a unary write, of which `request` may be only the start. Hold the permit until it has been answered.
pub(super) fn admit_write(
    request: &[u8],
    terms: &Terms,
    timeout: Duration,
    behind_for: Duration,
) -> Result<Permit, Error> {
    let account = &terms.context.account;
    if is_stale(behind_for, timeout) {
        count_refusal(account);
        return Err(Error::Overloaded(Limit::Requests));
    }
    // Another node has already spent work on it, so it goes before those that come directly.
    let allowed = if terms.is_forwarded { timeout + timeout / 2 } else { timeout };
    admit_in_time(account, allowed, || request_id(request))
}

/// For a `WriteMany` that has yet to be decoded. It is taken whole if there is room for any of it, since decoding
/// writes only to refuse them would leave a busy node no time for those that it has taken.
pub fn admit_many_writes(
    request: &[u8],
    account: &Account,
    timeout: Duration,
) -> Result<(), Error> {
    admit_in_time(account, timeout, || shedding::first_request_id(request)).map(drop)
}

fn admit_in_time(
    account: &Account,
    timeout: Duration,
    id: impl FnOnce() -> Option<RequestId>,
) -> Result<Permit, Error> {
    if account.room_for_writes(timeout) == 0 && !id().is_some_and(|id| account.let_retry_pass(id)) {
        count_refusal(account);
        return Err(Error::Overloaded(Limit::Requests));
    }
    Ok(account.count_unary_write())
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
    behind_for > NOT_BEHIND.max(timeout / 4)
}

/// The answer, and how long to hold it back.
pub fn refuse_unread(account: &Account, timeout: Duration) -> (&'static Refusal, Duration) {
    count_refusal(account);
    (&REFUSAL, delay_for(timeout))
}

fn count_refusal(account: &Account) {
    account.on_refused_writes();
    refusals::count(Limit::Requests, 1);
}

#[cfg(test)]
mod tests {
    use flotilla_multiraft::admission::{Admission, Ledger};
    use flotilla_types::NodeId;

    use super::*;

    #[test]
    fn many_writes_are_refused_undecoded_once_those_ahead_of_them_would_make_them_late() {
        let admission = Arc::new(Admission::new(Load { requests: 4096, bytes: 64 << 20 }));
        let (account, mut ledger) = (admission.open_account(), Ledger::new(admission, NodeId(1)));
        let admit = |seconds| admit_many_writes(b"", &account, Duration::from_secs(seconds));
        let queue = account.admit(Load::requests(1000)).unwrap();
        assert_eq!(admit(1), Ok(()));
        for _ in 0..5 {
            ledger.record_wait(&queue, Duration::from_secs(1));
            ledger.adapt(Duration::from_millis(100), 1.0, None);
        }
        assert_eq!([admit(1), admit(60)], [Err(Error::Overloaded(Limit::Requests)), Ok(())]);
    }
}
