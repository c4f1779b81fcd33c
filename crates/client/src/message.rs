//! The gRPC messages of the `Stream` call.
//!
//! A `v1::StreamRequest` is made of calls that are already encoded. The bytes on the wire are the same. A call
//! that is kept for retries is then one buffer instead of four, and copying it costs less than sharing it would.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use flotilla_proto::MAX_MESSAGE_BYTES;
use flotilla_proto::wire::Sink;
use prost::encoding::uint32;

const TIMEOUT_MS_FIELD: u32 = 1;
const CALLS_FIELD: u8 = 2;
/// Before each message: a flag for compression, and the length.
const PREFIX_BYTES: usize = 5;
/// For the prefix and the longest timeout, which are known last and go first.
const HEAD_ROOM: usize = PREFIX_BYTES + 6;

pub struct StreamRequest {
    pub timeout_ms: u32,
    /// The head room, and then each call after its field's key and its length.
    bytes: Vec<u8>,
    count: usize,
}

impl StreamRequest {
    pub fn ping() -> StreamRequest {
        StreamRequest::with_capacity(0)
    }

    pub fn with_capacity(call_bytes: usize) -> StreamRequest {
        let mut bytes = Vec::with_capacity(HEAD_ROOM + call_bytes);
        bytes.resize(HEAD_ROOM, 0);
        StreamRequest { timeout_ms: 0, bytes, count: 0 }
    }

    /// `call` is a `v1::Call`.
    pub fn push(&mut self, call: &[u8]) {
        self.bytes.optional_blob(CALLS_FIELD, Some(call));
        self.count += 1;
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// With its prefix.
    pub fn finish(mut self) -> Bytes {
        let timeout = Some(self.timeout_ms).filter(|&ms| ms != 0);
        let body_at =
            HEAD_ROOM - timeout.map_or(0, |ms| uint32::encoded_len(TIMEOUT_MS_FIELD, &ms));
        let (start, length) = (body_at - PREFIX_BYTES, self.bytes.len() - body_at);
        let mut head = &mut self.bytes[start + 1..];
        head.put_u32(length as u32);
        timeout.inspect(|ms| uint32::encode(TIMEOUT_MS_FIELD, ms, &mut head));
        let mut message = Bytes::from(self.bytes);
        message.advance(start);
        message
    }
}

/// Cuts a reply's body into messages. One that has come in a single piece is not copied.
#[derive(Default)]
pub struct Splitter {
    partial: BytesMut,
}

impl Splitter {
    /// Takes bytes off `piece`, until a message is whole or none are left.
    pub fn next(&mut self, piece: &mut Bytes) -> Result<Option<Bytes>, &'static str> {
        while !piece.is_empty() {
            let mut message = if self.partial.is_empty() && known_length(piece)? <= piece.len() {
                piece.split_to(known_length(piece)?)
            } else {
                let missing = known_length(&self.partial)? - self.partial.len();
                self.partial.reserve(missing);
                self.partial.put(piece.take(missing));
                if self.partial.len() < known_length(&self.partial)? {
                    continue;
                }
                std::mem::take(&mut self.partial).freeze()
            };
            message.advance(PREFIX_BYTES);
            return Ok(Some(message));
        }
        Ok(None)
    }
}

/// The length of the message that begins so, or until that is known, of its prefix.
fn known_length(start: &[u8]) -> Result<usize, &'static str> {
    let Some(&[flag, a, b, c, d]) = start.first_chunk() else { return Ok(PREFIX_BYTES) };
    match (flag, u32::from_be_bytes([a, b, c, d]) as usize) {
        (0, length @ ..=MAX_MESSAGE_BYTES) => Ok(PREFIX_BYTES + length),
        _ => Err("its reply is compressed, or too large"),
    }
}

#[cfg(test)]
mod tests {
    use flotilla_proto::v1::{self, call};
    use prost::Message;

    use super::*;

    #[test]
    fn a_message_has_the_bytes_of_the_generated_one() {
        let call = |bytes| {
            let get = v1::GetRequest { partition: "room".into(), key: vec![7; bytes].into() };
            v1::Call { tag: 9, request: Some(call::Request::Get(get)) }
        };
        let several = vec![call(1), call(200), call(20_000)];
        for (timeout_ms, calls) in [(0, vec![]), (300, several.clone()), (u32::MAX, several)] {
            let mut ours = StreamRequest::ping();
            ours.timeout_ms = timeout_ms;
            calls.iter().for_each(|call| ours.push(&call.encode_to_vec()));
            assert_eq!(ours.count(), calls.len());
            let theirs = v1::StreamRequest { timeout_ms, calls }.encode_to_vec();
            assert_eq!(ours.finish(), prefixed(&theirs));
        }
    }

    fn prefixed(message: &[u8]) -> Vec<u8> {
        [&[0], &(message.len() as u32).to_be_bytes()[..], message].concat()
    }

    #[test]
    fn messages_come_out_whole_however_the_body_is_cut() {
        let sent = ["first", "", "", "a longer second", ""];
        let body = sent.map(|it| prefixed(it.as_bytes())).concat();
        for size in 1..=body.len() {
            let (mut splitter, mut got) = (Splitter::default(), Vec::new());
            for mut piece in body.chunks(size).map(Bytes::copy_from_slice) {
                got.extend(std::iter::from_fn(|| splitter.next(&mut piece).unwrap()));
            }
            assert_eq!(got, sent, "in pieces of {size}");
        }
    }

    #[test]
    fn a_message_that_is_compressed_or_too_large_is_refused_by_its_prefix() {
        for prefix in [&[1, 0, 0, 0, 1], &[0, 0xff, 0, 0, 0]] {
            assert!(Splitter::default().next(&mut Bytes::from_static(prefix)).is_err());
        }
    }
}
