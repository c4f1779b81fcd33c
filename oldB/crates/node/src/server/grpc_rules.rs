//! The answers that gRPC's own specification gives to a request that breaks it.

use flotilla_proto::{MAX_MESSAGE_BYTES, status_from_error};
use flotilla_types::Error;
use hyper::header::CONTENT_TYPE;
use hyper::{Method, Request, StatusCode};
use tonic::metadata::MetadataValue;
use tonic::{Code, Status};

use crate::server::limits::buffers::PREFIX_BYTES;

/// gRPC sends its errors with the status 200, which other HTTP clients would take for success.
pub fn check_is_grpc<B>(request: &Request<B>) -> Result<(), StatusCode> {
    let content_type = request.headers().get(CONTENT_TYPE).map(|it| it.as_bytes());
    match content_type.and_then(|it| it.strip_prefix(b"application/grpc")) {
        Some([] | [b'+' | b';', ..]) if request.method() == Method::POST => Ok(()),
        Some([] | [b'+' | b';', ..]) => Err(StatusCode::METHOD_NOT_ALLOWED),
        _ => Err(StatusCode::UNSUPPORTED_MEDIA_TYPE),
    }
}

/// Of a message to the method at `path`.
pub fn most_bytes(path: &str) -> usize {
    // Anyone at all may call the health service, and each answer of reflection repeats its question.
    if path.starts_with("/grpc.") { 1 << 10 } else { MAX_MESSAGE_BYTES }
}

/// Of the message that follows `prefix`, unless it is refused.
pub fn length_in(prefix: [u8; PREFIX_BYTES], most_bytes: usize) -> Result<usize, Status> {
    let [is_compressed, length @ ..] = prefix;
    let length = u32::from_be_bytes(length) as usize;
    if is_compressed != 0 {
        let mut status = invalid(Code::Unimplemented, "messages cannot be compressed".into());
        let identity = MetadataValue::from_static("identity");
        status.metadata_mut().insert("grpc-accept-encoding", identity);
        Err(status)
    } else if length > most_bytes {
        let why = format!("a message of {length} bytes is too large: the limit is {most_bytes}");
        Err(invalid(Code::ResourceExhausted, why))
    } else {
        Ok(length)
    }
}

/// Has the trailers of `INVALID`, which say that nothing was applied, and that a retry is pointless.
fn invalid(code: Code, why: String) -> Status {
    let invalid = status_from_error(Error::Invalid(why));
    Status::with_metadata(code, invalid.message(), invalid.metadata().clone())
}
