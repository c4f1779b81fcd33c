//! Makes any call of the stream as a unary call.

use bytes::Bytes;
use tonic::client::GrpcService;
use tonic::codegen::{Body, StdError};
use tonic::{Request, Response, Status};

use crate::request::has_plain_guards;
use crate::v1::store_client::StoreClient;
use crate::v1::{call, reply};

/// Sends `request`'s headers with it.
pub async fn call_unary<T>(
    store: &mut StoreClient<T>,
    request: Request<crate::Request>,
) -> Result<reply::Result, Status>
where
    T: GrpcService<tonic::body::Body, Error: Into<StdError>>,
    T::ResponseBody: Body<Data = Bytes, Error: Into<StdError> + Send> + Send + 'static,
{
    let (headers, extensions, call) = request.into_parts();
    let call = match call {
        crate::Request::Write(write) if has_plain_guards(&write) => {
            call::Request::Batch(write.into())
        }
        other => other.into(),
    };
    macro_rules! dispatch {
        ($($call:ident => $method:ident -> $reply:ident,)*) => {
            match call {
                $(call::Request::$call(message) => {
                    let reply = store.$method(Request::from_parts(headers, extensions, message)).await;
                    reply.map(Response::into_inner).map(reply::Result::$reply)
                })*
                _ => unreachable!("a write goes as a batch"),
            }
        };
    }
    dispatch! {
        Get => get -> Get,
        Scan => scan -> Scan,
        ReverseScan => reverse_scan -> Scan,
        Read => read -> Read,
        ReadLog => read_log -> Read,
        ListLogs => list_logs -> List,
        ListPartitions => list_partitions -> List,
        Batch => batch -> Write,
        BatchIf => batch_if -> Write,
    }
}
