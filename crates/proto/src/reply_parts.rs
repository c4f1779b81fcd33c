//! Takes a `StreamReply` apart without decoding its successes, each of which is just what a unary call would return.

use flotilla_types::Error;
use prost::Message;

use crate::v1;
use crate::wire::Value::{Blob, Varint};
use crate::wire::field;

/// Of `Reply`.
const ERROR: u8 = 6;

/// The tag and the outcome of the next reply in `message`. `None` at its end, and at anything that no node would write.
#[inline]
pub fn next_reply<'a>(message: &mut &'a [u8]) -> Option<(u64, Result<&'a [u8], Error>)> {
    let mut reply = loop {
        if let (1, Blob(reply)) = field(message)? {
            break reply;
        }
    };
    let mut tag = 0;
    loop {
        match field(&mut reply)? {
            (1, Varint(number)) => tag = number,
            (ERROR, Blob(error)) => return Some((tag, Err(v1::Error::decode(error).ok()?.into()))),
            (_, Blob(success)) => return Some((tag, Ok(success))),
            _ => return None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_reply_is_found_with_the_bytes_of_its_unary_answer() {
        let get = v1::GetReply { found: true, value: "ahoy".into(), version: 7 };
        let success = |tag, get| v1::Reply { tag, result: Some(v1::reply::Result::Get(get)) };
        let failure = v1::Reply::new(300, Error::NoQuorum);
        let replies = vec![success(0, get.clone()), failure, success(2, Default::default())];
        let message = v1::StreamReply { replies, epoch: 3, ..Default::default() }.encode_to_vec();
        let (mut rest, get) = (&message[..], get.encode_to_vec());
        let found = Vec::from_iter(std::iter::from_fn(|| next_reply(&mut rest)));
        assert_eq!(found, [(0, Ok(&get[..])), (300, Err(Error::NoQuorum)), (2, Ok(&[][..]))]);
    }
}
