//! The ways to reach the cluster: by stream or by unary calls, as one client or as many.

use flotilla_client::{Completion, Options, Pipeline, Request, Response, Routes};
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::v1::{call, reply};
use flotilla_proto::{MAX_MESSAGE_BYTES, error_from_status};
use flotilla_security::Channel;
use flotilla_types::{Error, Limit, NodeId};
use foldhash::HashMap;
use rand::RngExt;
use rand::rngs::SmallRng;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tonic::Status;

/// Beyond this many in flight, a unary call fails as `Overloaded`.
const MOST_UNARY_CALLS: usize = 16_384;

pub enum Transport<T> {
    Stream(Box<Pipeline<T>>),
    Unary(Box<Unary<T>>),
    Many(Box<Clients<T>>),
}

impl<T: Send + 'static> Transport<T> {
    pub fn new(
        routes: &Routes,
        options: &Options,
        unary: bool,
        clients: usize,
    ) -> anyhow::Result<Transport<T>> {
        let one = || Transport::one(routes.clone(), options.clone(), unary);
        if clients == 1 {
            return one();
        }
        let clients = (0..clients).map(|_| one()).collect::<Result<_, _>>()?;
        Ok(Transport::Many(Box::new(Clients::start(clients))))
    }

    fn one(routes: Routes, options: Options, unary: bool) -> anyhow::Result<Transport<T>> {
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
            Transport::Many(clients) => {
                let client = clients.rng.random_range(0..clients.queues.len());
                clients.submit(client, request, token);
            }
        }
    }

    /// Like `submit`, but not from a client chosen at random.
    pub fn submit_from(&mut self, client: usize, request: Request, token: T) {
        match self {
            Transport::Many(clients) => clients.submit(client, request, token),
            only => only.submit(request, token),
        }
    }

    pub fn pending(&self) -> usize {
        match self {
            Transport::Stream(pipeline) => pipeline.pending(),
            Transport::Unary(unary) => unary.calls.len(),
            Transport::Many(clients) => clients.pending,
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
            Transport::Many(clients) => {
                clients.pending -= clients.completions.recv_many(completions, usize::MAX).await;
            }
        }
    }
}

/// Separate clients, each a task on this thread with its own routes and connections. The queues
/// need no bound of their own, as each client takes a request at once or refuses it.
pub struct Clients<T> {
    queues: Vec<mpsc::UnboundedSender<(Request, T)>>,
    completions: mpsc::UnboundedReceiver<Completion<T>>,
    pending: usize,
    rng: SmallRng,
}

impl<T: Send + 'static> Clients<T> {
    fn start(clients: Vec<Transport<T>>) -> Clients<T> {
        let (done, completions) = mpsc::unbounded_channel();
        let start = |client| {
            let (queue, requests) = mpsc::unbounded_channel();
            tokio::spawn(serve(client, requests, done.clone()));
            queue
        };
        let queues = clients.into_iter().map(start).collect();
        Clients { queues, completions, pending: 0, rng: rand::make_rng() }
    }

    fn submit(&mut self, client: usize, request: Request, token: T) {
        self.pending += 1;
        self.queues[client].send((request, token)).expect("a client runs until it is dropped");
    }
}

async fn serve<T: Send + 'static>(
    mut client: Transport<T>,
    mut requests: mpsc::UnboundedReceiver<(Request, T)>,
    done: mpsc::UnboundedSender<Completion<T>>,
) {
    let mut completions = Vec::new();
    loop {
        tokio::select! {
            biased;
            request = requests.recv() => {
                let Some((request, token)) = request else { return };
                client.submit(request, token);
            }
            () = client.drive(&mut completions) => {
                completions.drain(..).for_each(|completion| drop(done.send(completion)));
            }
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
                return Completion { token, result: Err(Error::Overloaded(Limit::Client)) };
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
