//! The names under which a gateway keeps a stream's state, beside its log. Shards heed some of them.
//!
//! ```text
//! flotilla/stream/LENGTH:LOG/PART
//! ```
//!
//! With the length in it, no stream's prefix begins another's.

pub const START: &[u8] = b"flotilla/stream/";

/// Of a stream's log. It leaves room in a key for a producer's id.
pub const LOG_NAME_BYTES: usize = 512;

pub fn name(log: &[u8], part: &str) -> Vec<u8> {
    [START, log.len().to_string().as_bytes(), b":", log, b"/", part.as_bytes()].concat()
}

/// The log of the stream that `name` belongs to, if it does to any.
#[inline]
pub fn log_of(name: &[u8]) -> Option<&[u8]> {
    let mut halves = name.strip_prefix(START)?.splitn(2, |&byte| byte == b':');
    let length = str::from_utf8(halves.next()?).ok()?.parse().ok()?;
    let (log, part) = halves.next()?.split_at_checked(length)?;
    (length <= LOG_NAME_BYTES && part.starts_with(b"/")).then_some(log)
}

/// The log of the stream whose `part` this is, if it is any's.
pub fn log_if_part<'a>(key: &'a [u8], part: &str) -> Option<&'a [u8]> {
    log_of(key).filter(|log| key == name(log, part))
}

/// Whether keys of more than one stream can begin with `prefix`.
pub fn spans_streams(prefix: &[u8]) -> bool {
    START.starts_with(prefix) || prefix.starts_with(START) && log_of(prefix).is_none()
}
