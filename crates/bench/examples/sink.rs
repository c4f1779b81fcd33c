//! Three "nodes" that acknowledge everything and store nothing, to measure the load generator alone.
//! The generator will rightly report the writes as lost.
//!
//! ```sh
//! cargo run --release -p flotilla-bench --example sink 127.0.0.1:7400 &
//! flotilla bench --workload puts --rate 1000000
//! ```

use std::sync::atomic::{AtomicU64, Ordering};

use flotilla_proto::v1::store_server::{Store, StoreServer};
use flotilla_proto::v1::{self, call, reply};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use tonic::{Request, Response, Status, Streaming};

const SHARDS: u32 = 400;
static VERSION: AtomicU64 = AtomicU64::new(1);

struct Sink {
    addr: String,
}

type Reply<T> = Result<Response<T>, Status>;

fn answer(message: v1::StreamRequest) -> v1::StreamReply {
    let first = VERSION.fetch_add(message.calls.len() as u64, Ordering::Relaxed);
    let reply = |(call, version): (v1::Call, u64)| {
        let result = match call.request {
            Some(call::Request::Get(_)) => reply::Result::Get(Default::default()),
            Some(call::Request::Read(_)) => reply::Result::Read(Default::default()),
            _ => reply::Result::Write(v1::WriteReply { version, ..Default::default() }),
        };
        v1::Reply::new(call.tag, result)
    };
    v1::StreamReply {
        replies: message.calls.into_iter().zip(first..).map(reply).collect(),
        routes_version: 1,
        ..Default::default()
    }
}

/// Implements `Store`, refusing the unary calls.
macro_rules! store {
    ($($call:ident($request:ident) -> $reply:ident),*; $($rest:item)*) => {
        #[tonic::async_trait]
        impl Store for Sink {
            $(async fn $call(&self, _: Request<v1::$request>) -> Reply<v1::$reply> {
                Err(Status::unimplemented(stringify!($call)))
            })*
            $($rest)*
        }
    };
}

store! {
    get(GetRequest) -> GetReply, scan(ScanRequest) -> ScanReply, read(ReadRequest) -> ReadReply,
    put(PutRequest) -> WriteReply, delete(DeleteRequest) -> WriteReply,
    increment(IncrementRequest) -> WriteReply, append(AppendRequest) -> WriteReply,
    reverse_scan(ScanRequest) -> ScanReply, read_log(ReadLogRequest) -> ReadReply,
    list_logs(ListLogsRequest) -> ListReply, list_partitions(ListPartitionsRequest) -> ListReply,
    read_many(ReadManyRequest) -> ReadManyReply,
    write_many(WriteManyRequest) -> WriteManyReply, batch_if(BatchIfRequest) -> WriteReply,
    trim(TrimRequest) -> WriteReply, set_max_age(SetMaxAgeRequest) -> WriteReply,
    batch(BatchRequest) -> WriteReply;

    type StreamStream = BoxStream<'static, Result<v1::StreamReply, Status>>;
    type FollowStream = BoxStream<'static, Result<v1::FollowReply, Status>>;

    async fn stream(&self, request: Request<Streaming<v1::StreamRequest>>) -> Reply<Self::StreamStream> {
        Ok(Response::new(request.into_inner().map_ok(answer).boxed()))
    }

    async fn follow(&self, _: Request<v1::FollowRequest>) -> Reply<Self::FollowStream> {
        Ok(Response::new(stream::pending().boxed()))
    }

    async fn routes(&self, _: Request<v1::RoutesRequest>) -> Reply<v1::RoutesReply> {
        let node = |id| v1::NodeAddress { id, addr: self.addr.clone(), rack: String::new() };
        Ok(Response::new(v1::RoutesReply {
            version: 1,
            shard_count: SHARDS,
            equal_shards: SHARDS,
            nodes: [1, 2, 3].map(node).into(),
            replicas: (0..SHARDS).flat_map(|shard| [0, 1, 2].map(|rank| 1 + (shard + rank) % 3)).collect(),
            ..Default::default()
        }))
    }
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let addr = std::env::args().nth(1).unwrap_or("127.0.0.1:7400".into());
    let listen = addr.parse()?;
    Ok(tonic::transport::Server::builder().serve(listen, StoreServer::new(Sink { addr })).await?)
}
