//! A `StreamReply` that is encoded one reply at a time, in the buffer that HTTP/2 will send.

use flotilla_multiraft::Reply;
use flotilla_proto::wire::Sink;
use flotilla_proto::{Response, put_page, v1};
use flotilla_types::Error;
use flotilla_types::limits::REPLY_BYTES;
use prost::Message;
use prost::encoding::uint64;

use super::framing::encode_in_parts;
use crate::server::limits::buffers::PREFIX_BYTES;

/// Of `StreamReply`.
const REPLIES_FIELD: u8 = 1;
/// Enough for the few replies that a small client gets in a turn.
const FIRST_CAPACITY: usize = 256;

#[derive(Default)]
pub struct EncodedReplies {
    /// Empty, or room for gRPC's prefix and then the replies.
    bytes: Vec<u8>,
    count: usize,
}

impl EncodedReplies {
    /// They are encoded in `buffer`, which must be empty.
    pub fn within(buffer: Vec<u8>) -> EncodedReplies {
        EncodedReplies { bytes: buffer, count: 0 }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub fn reserve(&mut self, bytes: usize) {
        self.buffer().reserve_exact(bytes);
    }

    pub fn push(&mut self, tag: u64, reply: Reply) {
        let response = match reply {
            Reply::Written(written) => Response::Written(written),
            Reply::Answer(answer) => Response::Answer(answer),
            Reply::Page(page) => {
                self.count += 1;
                return put_page(self.buffer(), REPLIES_FIELD, tag, &page);
            }
            Reply::Failed(error) => return self.push_all([tag].into_iter(), error),
        };
        self.buffer().message(REPLIES_FIELD, &response.tagged(tag));
        self.count += 1;
    }

    pub fn append(&mut self, other: EncodedReplies) {
        match (self.count, other.count) {
            (_, 0) => {}
            (0, _) => *self = other,
            _ => self.extend(other.members(), other.count),
        }
    }

    /// The replies so far, as members of a `StreamReply`.
    pub fn members(&self) -> &[u8] {
        self.bytes.get(PREFIX_BYTES..).unwrap_or_default()
    }

    /// `members` holds `count` replies.
    pub fn extend(&mut self, members: &[u8], count: usize) {
        if count > 0 {
            self.bytes.reserve(members.len() + FIRST_CAPACITY);
            self.buffer().extend_from_slice(members);
            self.count += count;
        }
    }

    /// The same error for each of `tags`. It is encoded only once.
    pub fn push_all(&mut self, tags: impl Iterator<Item = u64>, error: Error) {
        let result = v1::Reply::new(0, error).encode_to_vec();
        for tag in tags {
            let buffer = self.buffer();
            let tag_bytes = if tag == 0 { 0 } else { uint64::encoded_len(1, &tag) };
            buffer.begin(REPLIES_FIELD, tag_bytes + result.len());
            buffer.number(1, tag);
            buffer.extend_from_slice(&result);
            self.count += 1;
        }
    }

    /// The whole gRPC message with its prefix, or several if one would be too large.
    pub fn finish(mut self, routes_version: u64, epoch: u32, gather_micros: u32) -> Vec<u8> {
        let buffer = self.buffer();
        let common = v1::StreamReply { replies: Vec::new(), routes_version, epoch, gather_micros };
        if buffer.len() + common.encoded_len() > REPLY_BYTES {
            return encode_in_parts(&buffer[PREFIX_BYTES..], &common.encode_to_vec()).into();
        }
        common.encode_raw(buffer);
        let length = (buffer.len() - PREFIX_BYTES) as u32;
        buffer[1..PREFIX_BYTES].copy_from_slice(&length.to_be_bytes());
        self.bytes
    }

    fn buffer(&mut self) -> &mut Vec<u8> {
        if self.bytes.is_empty() {
            self.bytes.reserve(FIRST_CAPACITY);
            self.bytes.resize(PREFIX_BYTES, 0);
        }
        &mut self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_error_for_many_calls_reads_as_a_reply_to_each() {
        let (tags, mut encoded) = ([0, 1, 300, u64::MAX], EncodedReplies::default());
        encoded.push_all(tags.into_iter(), Error::NoQuorum);
        let message = v1::StreamReply::decode(&encoded.finish(0, 0, 0)[PREFIX_BYTES..]).unwrap();
        assert_eq!(message.replies, tags.map(|tag| v1::Reply::new(tag, Error::NoQuorum)));
    }

    #[test]
    fn more_refusals_than_a_stub_takes_at_once_come_in_several_messages() {
        let (error, mut encoded) = (Error::Invalid("x".repeat(100)), EncodedReplies::default());
        encoded.push_all(0..100_000, error.clone());
        let (mut rest, mut tags) = (bytes::Bytes::from(encoded.finish(7, 2, 0)), 0..100_000);
        while !rest.is_empty() {
            let length =
                u32::from_be_bytes(rest.split_to(PREFIX_BYTES)[1..].try_into().unwrap()) as usize;
            assert!(length <= REPLY_BYTES, "{length}");
            let message = v1::StreamReply::decode(rest.split_to(length)).unwrap();
            assert_eq!((message.routes_version, message.epoch), (7, 2));
            for reply in message.replies {
                assert_eq!(reply, v1::Reply::new(tags.next().unwrap(), error.clone()));
            }
        }
        assert!(tags.is_empty());
    }

    #[test]
    fn replies_encoded_one_at_a_time_are_what_prost_makes_of_the_whole_message() {
        for count in [0, 1, 300] {
            let error = |tag| Error::Invalid("x".repeat(tag as usize));
            let reply = |tag| v1::Reply::new(tag, error(tag));
            let whole = v1::StreamReply {
                replies: (0..count).map(reply).collect(),
                routes_version: 7,
                epoch: 2,
                gather_micros: 900,
            };
            let mut encoded = EncodedReplies::default();
            (0..count).for_each(|tag| encoded.push(tag, Reply::Failed(error(tag))));
            let length = (whole.encoded_len() as u32).to_be_bytes();
            assert_eq!(
                encoded.finish(7, 2, 900),
                [&[0], &length[..], &whole.encode_to_vec()].concat()
            );
        }
    }
}
