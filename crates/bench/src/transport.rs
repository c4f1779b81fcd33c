//! The two ways to reach the cluster.

use flotilla_client::{Completion, Options, Pipeline, Request, Response, Routes};
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::v1::{call, reply};
use flotilla_proto::{MAX_MESSAGE_BYTES, error_from_status};
use flotilla_security::Channel;
use flotilla_types::{Error, NodeId};
use foldhash::HashMap;
use tokio::task::JoinSet;
use tonic::Status;

/// Beyond this many in flight, a unary call fails as `Overloaded`.
const MOST_UNARY_CALLS: usize = 16_384;

pub enum Transport<T> {
    Stream(Box<Pipeline<T>>),
    Unary(Box<Unary<T>>),
}

impl<T: Send + 'static> Transport<T> {
    pub fn new(routes: Routes, options: Options, unary: bool) -> anyhow::Result<Transport<T>> {
        if !unary {
            return Ok(Transport::Stream(Box::new(Pipeline::new(routes, options))));
        }
        let mut stubs = HashMap::default();
        for (node, addr) in routes.nodes() {
            let channel =
                options.dialer.connect_lazy(options.endpoint(addr)?.timeout(options.timeout));
            stubs.insert(
                node,
                StoreClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES),
            );
        }
        Ok(Transport::Unary(Box::new(Unary { routes, stubs, calls: JoinSet::new() })))
    }

    pub fn submit(&mut self, request: Request, token: T) {
        match self {
            Transport::Stream(pipeline) => pipeline.submit(request, token),
            Transport::Unary(unary) => unary.submit(request, token),
        }
    }

    pub fn pending(&self) -> usize {
        match self {
            Transport::Stream(pipeline) => pipeline.pending(),
            Transport::Unary(unary) => unary.calls.len(),
        }
    }

    /// Waits for some calls to finish. Cancel safe.
    pub async fn drive(&mut self, completions: &mut Vec<Completion<T>>) {
        match self {
            Transport::Stream(pipeline) => pipeline.drive(completions).await,
            Transport::Unary(unary) => match unary.calls.join_next().await {
                Some(joined) => completions.push(joined.expect("a call does not panic")),
                None => std::future::pending().await,
            },
        }
    }
}

/// One gRPC call for each request, made to the shard's preferred leader and never retried: what a
/// program with nothing but generated stubs and the routes would do.
pub struct Unary<T> {
    routes: Routes,
    stubs: HashMap<NodeId, StoreClient<Channel>>,
    calls: JoinSet<Completion<T>>,
}

impl<T: Send + 'static> Unary<T> {
    fn submit(&mut self, request: Request, token: T) {
        let node = self.routes.replicas(self.routes.shard_of(request.partition()))[0];
        let stub = self.stubs.get(&node).filter(|_| self.calls.len() < MOST_UNARY_CALLS).cloned();
        self.calls.spawn(async move {
            let Some(stub) = stub else {
                return Completion { token, result: Err(Error::Overloaded) };
            };
            let result = match call(stub, request.into()).await {
                Ok(reply) => Response::try_from(reply),
                Err(status) => Err(error_from_status(&status).unwrap_or(Error::Interrupted)),
            };
            Completion { token, result }
        });
    }
}

async fn call(
    mut stub: StoreClient<Channel>,
    request: call::Request,
) -> Result<reply::Result, Status> {
    use call::Request::*;
    let written = match request {
        Get(get) => return Ok(reply::Result::Get(stub.get(get).await?.into_inner())),
        Scan(scan) => return Ok(reply::Result::Scan(stub.scan(scan).await?.into_inner())),
        Read(read) => return Ok(reply::Result::Read(stub.read(read).await?.into_inner())),
        Put(put) => stub.put(put).await,
        Delete(delete) => stub.delete(delete).await,
        Increment(increment) => stub.increment(increment).await,
        Append(append) => stub.append(append).await,
        Trim(trim) => stub.trim(trim).await,
        SetMaxAge(set) => stub.set_max_age(set).await,
        Batch(batch) => stub.batch(batch).await,
    };
    Ok(reply::Result::Write(written?.into_inner()))
}
