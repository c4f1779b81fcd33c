//! The unary form of each call that a workload makes.

use bytes::Bytes;
use flotilla_proto::v1::{call, reply};
use prost::{DecodeError, Message};

/// Appends the request's message to `buffer`, and returns its method's path.
pub fn encode(request: &call::Request, buffer: &mut Vec<u8>) -> &'static str {
    macro_rules! methods {
        ($($name:ident)*) => {
            match request {
                $(call::Request::$name(message) => {
                    message.encode(buffer).expect("the buffer grows");
                    concat!("/flotilla.v1.Store/", stringify!($name))
                })*
                other => unreachable!("no workload makes {other:?}"),
            }
        };
    }
    methods!(Get Scan Read Put Delete Increment Append Trim Batch)
}

pub fn decode(request: &call::Request, reply: Bytes) -> Result<reply::Result, DecodeError> {
    match request {
        call::Request::Get(_) => Message::decode(reply).map(reply::Result::Get),
        call::Request::Scan(_) => Message::decode(reply).map(reply::Result::Scan),
        call::Request::Read(_) => Message::decode(reply).map(reply::Result::Read),
        _ => Message::decode(reply).map(reply::Result::Write),
    }
}
