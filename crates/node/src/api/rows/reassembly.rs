//! Cuts a row's request into [gRPC's messages](crate::api::grpc::framing).
//!
//! A message that has come whole is read where it lies. Any other is charged from its prefix on, and must be
//! finished in time, like [those of other calls](crate::server::limits::buffers).

use std::ops::Deref;

use bytes::Bytes;
use flotilla_multiraft::admission::Permit;
use flotilla_proto::{MAX_MESSAGE_BYTES, status_from_error};
use flotilla_types::Moment;
use tonic::Status;

use crate::os::clock;
use crate::server::grpc_rules::length_in;
use crate::server::limits::buffers::{ARRIVAL_LIMIT, Buffers, PREFIX_BYTES, grow};

#[derive(Default)]
pub struct Reassembly(Option<Box<Partial>>);

struct Partial {
    /// Of the prefix, and once that has been read, of the message.
    bytes: Vec<u8>,
    length: Option<usize>,
    permit: Permit,
    due_at: Moment,
}

pub enum Message<'a> {
    InPlace(&'a [u8]),
    Gathered(Vec<u8>, Permit),
}

impl Deref for Message<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Message::InPlace(bytes) => bytes,
            Message::Gathered(bytes, _) => bytes,
        }
    }
}

impl Message<'_> {
    pub fn into_bytes(self) -> Bytes {
        match self {
            Message::InPlace(bytes) => Bytes::copy_from_slice(bytes),
            Message::Gathered(bytes, _) => bytes.into(),
        }
    }
}

impl Reassembly {
    /// `None` once it has taken all of `input`.
    #[inline]
    pub fn next<'a>(
        &mut self,
        input: &mut &'a [u8],
        buffers: &Buffers,
    ) -> Result<Option<Message<'a>>, Status> {
        if self.0.is_none()
            && let Some((prefix, mut rest)) = input.split_first_chunk()
            && let Some(message) = rest.split_off(..length_in(*prefix, MAX_MESSAGE_BYTES)?)
        {
            *input = rest;
            return Ok(Some(Message::InPlace(message)));
        }
        if input.is_empty() { Ok(None) } else { self.gather(input, buffers) }
    }

    fn gather<'a>(
        &mut self,
        input: &mut &[u8],
        buffers: &Buffers,
    ) -> Result<Option<Message<'a>>, Status> {
        let partial = self.0.get_or_insert_with(|| {
            let due_at = clock::moment() + ARRIVAL_LIMIT;
            Box::new(Partial { bytes: Vec::new(), length: None, permit: buffers.permit(), due_at })
        });
        loop {
            let missing = partial.length.unwrap_or(PREFIX_BYTES) - partial.bytes.len();
            let piece =
                input.split_off(..missing.min(input.len())).expect("it is no longer than that");
            partial.bytes.extend_from_slice(piece);
            if piece.len() < missing {
                return Ok(None);
            }
            if partial.length.is_some() {
                return Ok(self.0.take().map(|it| Message::Gathered(it.bytes, it.permit)));
            }
            let prefix = partial.bytes[..].try_into().expect("so many bytes were taken");
            let length = length_in(prefix, MAX_MESSAGE_BYTES)?;
            grow(&mut partial.permit, length).map_err(status_from_error)?;
            (partial.bytes, partial.length) = (Vec::with_capacity(length), Some(length));
        }
    }

    /// What has come of the message that is under way.
    pub fn start(&self) -> &[u8] {
        self.0.as_ref().filter(|it| it.length.is_some()).map_or(&[], |it| &it.bytes)
    }

    /// When that must be whole. `None` between messages.
    pub fn due_at(&self) -> Option<Moment> {
        self.0.as_ref().map(|it| it.due_at)
    }

    /// For a request that has ended.
    pub fn check_finished(&self) -> Result<(), Status> {
        self.0
            .as_ref()
            .map_or(Ok(()), |_| Err(Status::internal("the request ends inside a message")))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use prost::Message;

    use super::*;
    use crate::api::grpc::framing::encode;
    use crate::server::limits::buffers::{BufferBudget, ConnectionBuffers};

    fn buffers() -> Buffers {
        ConnectionBuffers::new(Arc::new(BufferBudget::new(1 << 20))).of(None)
    }

    #[test]
    fn messages_arrive_whole_however_they_are_cut_and_then_hold_no_room() {
        let sent = ["ahoy", "", "all hands on deck", ""].map(String::from);
        let (bytes, buffers) = (sent.each_ref().map(encode).concat(), buffers());
        let room = buffers.room_bytes();
        for size in 1..=bytes.len() {
            let (mut reassembly, mut got) = (Reassembly::default(), Vec::new());
            for mut piece in bytes.chunks(size) {
                while let Some(message) = reassembly.next(&mut piece, &buffers).unwrap() {
                    got.push(message.to_vec());
                }
                assert!(piece.is_empty());
            }
            assert_eq!(got, sent.each_ref().map(|it| it.encode_to_vec()), "in pieces of {size}");
            assert!(reassembly.check_finished().is_ok() && buffers.room_bytes() == room);
        }
    }

    #[test]
    fn a_message_is_refused_at_its_prefix_if_it_is_compressed_too_long_or_has_no_room() {
        for prefix in [[1, 0, 0, 0, 0], [0, 255, 0, 0, 0], [0, 0, 16, 0, 0]] {
            assert!(Reassembly::default().next(&mut &prefix[..], &buffers()).is_err());
        }
        let mut reassembly = Reassembly::default();
        assert!(matches!(reassembly.next(&mut &[0, 0, 1, 0, 0, 7][..], &buffers()), Ok(None)));
        assert!(reassembly.check_finished().is_err() && reassembly.due_at().is_some());
    }
}
