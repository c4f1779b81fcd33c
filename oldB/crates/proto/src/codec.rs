//! Protocol buffers for gRPC, with a limit on the length of a request's lists.
//!
//! An empty call or mutation takes two bytes on the wire and a hundred times that in memory, so one
//! message of legal size could take gigabytes to decode. Its lists are counted first, in no memory.

use std::any::TypeId;

use bytes::{Buf, Bytes};
use prost::Message;
use tonic::Status;
use tonic::codec::{DecodeBuf, Decoder};
use tonic_prost::{ProstDecoder, ProstEncoder};

use crate::v1;

/// Calls, guards and mutations in one message.
const MOST_PARTS: usize = 250_000;

/// Sends `T` and receives `U`.
pub struct Codec<T, U>(std::marker::PhantomData<(T, U)>);

impl<T, U> Default for Codec<T, U> {
    fn default() -> Self {
        Codec(std::marker::PhantomData)
    }
}

impl<T: Message + 'static, U: Message + Default + 'static> tonic::codec::Codec for Codec<T, U> {
    type Encode = T;
    type Decode = U;
    type Encoder = ProstEncoder<T>;
    type Decoder = CountingDecoder<U>;

    fn encoder(&mut self) -> Self::Encoder {
        ProstEncoder::new(Default::default())
    }

    fn decoder(&mut self) -> Self::Decoder {
        CountingDecoder(ProstDecoder::default())
    }
}

pub struct CountingDecoder<U>(ProstDecoder<U>);

impl<U: Message + Default + 'static> Decoder for CountingDecoder<U> {
    type Item = U;
    type Error = Status;

    fn decode(&mut self, bytes: &mut DecodeBuf<'_>) -> Result<Option<U>, Status> {
        check_parts::<U>(bytes.chunk())?;
        self.0.decode(bytes)
    }
}

/// Decodes one whole message, under the same limit.
pub fn decode<U: Message + Default + 'static>(message: Bytes) -> Result<U, Status> {
    check_parts::<U>(&message)?;
    U::decode(message).map_err(|error| Status::internal(error.to_string()))
}

fn check_parts<U: 'static>(message: &[u8]) -> Result<(), Status> {
    // A shorter message cannot hold too many.
    if message.len() > 2 * MOST_PARTS && parts::<U>(message) > MOST_PARTS {
        let complaint = "a message holds too many calls, guards or mutations";
        return Err(crate::status_from_error(flotilla_types::Error::Invalid(complaint.into())));
    }
    Ok(())
}

/// Of a malformed message, those before the fault, since decoding would get as far.
fn parts<U: 'static>(message: &[u8]) -> usize {
    let is_among = |types: &[TypeId]| types.contains(&TypeId::of::<U>());
    if is_among(&[TypeId::of::<v1::BatchRequest>(), TypeId::of::<v1::BatchIfRequest>()]) {
        outline::<Batch>(message).parts()
    } else if is_among(&[TypeId::of::<v1::ListPartitionsRequest>()]) {
        outline::<Listing>(message).any_of.len()
    } else if is_among(&[TypeId::of::<v1::StreamRequest>(), TypeId::of::<v1::ReadManyRequest>()]) {
        let Call { batch, batch_if, listing } = outline::<MergedCalls>(message).calls;
        outline::<Calls>(message).calls.len()
            + batch.parts()
            + batch_if.parts()
            + listing.any_of.len()
    } else {
        0
    }
}

fn outline<M: Message + Default>(message: &[u8]) -> M {
    let mut outline = M::default();
    _ = outline.merge(message);
    outline
}

/// `v1::ListPartitionsRequest`.
#[derive(Message)]
struct Listing {
    #[prost(message, repeated, tag = 3)]
    any_of: Vec<()>,
}

/// `v1::BatchRequest` or `v1::BatchIfRequest`.
#[derive(Message)]
struct Batch {
    #[prost(message, repeated, tag = 3)]
    guards: Vec<()>,
    #[prost(message, repeated, tag = 4)]
    mutations: Vec<()>,
}

impl Batch {
    fn parts(&self) -> usize {
        self.guards.len() + self.mutations.len()
    }
}

/// `v1::StreamRequest` or `v1::ReadManyRequest`.
#[derive(Message)]
struct Calls {
    #[prost(message, repeated, tag = 2)]
    calls: Vec<()>,
}

/// The same. A field that is not `repeated` merges its repeats, which joins all the batches' lists.
#[derive(Message)]
struct MergedCalls {
    #[prost(message, required, tag = 2)]
    calls: Call,
}

/// `v1::Call`.
#[derive(Message)]
struct Call {
    #[prost(message, required, tag = 11)]
    batch: Batch,
    #[prost(message, required, tag = 15)]
    listing: Listing,
    #[prost(message, required, tag = 16)]
    batch_if: Batch,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_are_counted_at_every_depth_even_in_a_message_that_is_cut_short() {
        let (guards, mutations) = (vec![Default::default(); 2], vec![Default::default(); 3]);
        let batch = v1::BatchRequest { guards, mutations, ..Default::default() };
        assert_eq!(parts::<v1::BatchRequest>(&batch.encode_to_vec()), 5);

        let call = v1::Call { tag: 7, request: Some(v1::call::Request::Batch(batch)) };
        let bytes = v1::StreamRequest { timeout_ms: 1, calls: vec![call; 10] }.encode_to_vec();
        assert_eq!(parts::<v1::StreamRequest>(&bytes), 60);
        assert_eq!(parts::<v1::StreamRequest>(&bytes[..bytes.len() - 1]), 54);
    }
}
