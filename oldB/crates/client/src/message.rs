//! A `v1::StreamRequest` that is made of calls that are already encoded.
//!
//! The bytes on the wire are the same. A call that is kept for retries is then one buffer instead of
//! four, and copying it costs less than sharing it would.

use bytes::{Buf, BufMut};
use flotilla_proto::v1::StreamReply;
use prost::Message;
use prost::encoding::uint32;
use tonic::Status;
use tonic::codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};

use crate::encode::begin_delimited;

const TIMEOUT_MS_FIELD: u32 = 1;
const CALLS_FIELD: u32 = 2;

/// An empty one is a ping.
#[derive(Default)]
pub struct StreamRequest {
    pub timeout_ms: u32,
    /// Each after its field's key and its length.
    calls: Vec<u8>,
    count: usize,
}

impl StreamRequest {
    pub fn with_capacity(bytes: usize) -> StreamRequest {
        StreamRequest { calls: Vec::with_capacity(bytes), ..Default::default() }
    }

    /// `call` is a `v1::Call`.
    pub fn push(&mut self, call: &[u8]) {
        begin_delimited(CALLS_FIELD, call.len(), &mut self.calls);
        self.calls.extend_from_slice(call);
        self.count += 1;
    }

    pub fn count(&self) -> usize {
        self.count
    }

    fn encode(&self, buffer: &mut impl BufMut) {
        if self.timeout_ms != 0 {
            uint32::encode(TIMEOUT_MS_FIELD, &self.timeout_ms, buffer);
        }
        buffer.put_slice(&self.calls);
    }
}

pub struct StreamCodec;

impl Codec for StreamCodec {
    type Encode = StreamRequest;
    type Decode = StreamReply;
    type Encoder = StreamCodec;
    type Decoder = StreamCodec;

    fn encoder(&mut self) -> StreamCodec {
        StreamCodec
    }

    fn decoder(&mut self) -> StreamCodec {
        StreamCodec
    }
}

impl Encoder for StreamCodec {
    type Item = StreamRequest;
    type Error = Status;

    fn encode(&mut self, message: StreamRequest, buffer: &mut EncodeBuf) -> Result<(), Status> {
        message.encode(buffer);
        Ok(())
    }
}

impl Decoder for StreamCodec {
    type Item = StreamReply;
    type Error = Status;

    /// Stepping through a `Bytes` costs less than through tonic's buffer. Neither copies a value.
    fn decode(&mut self, buffer: &mut DecodeBuf) -> Result<Option<StreamReply>, Status> {
        let message = buffer.copy_to_bytes(buffer.remaining());
        StreamReply::decode(message).map(Some).map_err(|error| Status::internal(error.to_string()))
    }
}

#[cfg(test)]
mod tests {
    use flotilla_proto::v1::{self, call};

    use super::*;

    #[test]
    fn a_message_has_the_bytes_of_the_generated_one() {
        let call = |bytes| {
            let get = v1::GetRequest { partition: "room".into(), key: vec![7; bytes].into() };
            v1::Call { tag: 9, request: Some(call::Request::Get(get)) }
        };
        for (timeout_ms, calls) in [(0, vec![]), (300, vec![call(1), call(200), call(20_000)])] {
            let (mut ours, mut bytes) = (StreamRequest::default(), Vec::new());
            ours.timeout_ms = timeout_ms;
            calls.iter().for_each(|call| ours.push(&call.encode_to_vec()));
            ours.encode(&mut bytes);
            assert_eq!(ours.count(), calls.len());
            assert_eq!(bytes, v1::StreamRequest { timeout_ms, calls }.encode_to_vec());
        }
    }
}
