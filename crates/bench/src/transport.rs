//! The ways to reach the cluster: by stream or by unary calls, as one client or as many.

use std::time::Duration;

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

use crate::lean::Lean;
use crate::workload::{CallerSpec, Calls, ClientKind};

/// Beyond this many in flight, a unary call fails as `Overloaded`.
const MOST_UNARY_CALLS: usize = 16_384;

pub enum Transport<T> {
    Stream(Box<Pipeline<T>>),
    Unary(Box<Unary<T>>),
    Many(Box<Clients<T>>),
    /// With the number of its clients.
    Lean(Box<Lean<T>>, usize),
}

impl<T: Send + 'static> Transport<T> {
    pub fn new(
        routes: &Routes,
        options: &Options,
        CallerSpec { calls, client, .. }: CallerSpec,
        clients: usize,
    ) -> anyhow::Result<Transport<T>> {
        // Where a balancer begins to deal out the clients.
        let first_home = rand::random_range(0..routes.nodes().len());
        let home = |client| (first_home + client) % routes.nodes().len();
        if client == ClientKind::Lean {
            let homes = (0..clients).map(home).collect();
            return Ok(Transport::Lean(
                Box::new(Lean::new(routes, options, calls, homes)),
                clients,
            ));
        }
        let one = |client| Transport::one(routes.clone(), options.clone(), calls, home(client));
        if clients == 1 {
            return one(0);
        }
        let clients = (0..clients).map(one).collect::<Result<_, _>>()?;
        Ok(Transport::Many(Box::new(Clients::start(clients))))
    }

    fn one(
        routes: Routes,
        options: Options,
        calls: Calls,
        home: usize,
    ) -> anyhow::Result<Transport<T>> {
        if calls == Calls::Stream {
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
        let home = routes.nodes().nth(home).map(|(node, _)| node);
        Ok(Transport::Unary(Box::new(Unary {
            home: home.filter(|_| calls == Calls::AnyNode),
            routes,
            stubs,
            timeout: options.timeout,
            calls: JoinSet::new(),
        })))
    }

    pub fn submit(&mut self, request: Request, token: T) {
        match self {
            Transport::Stream(pipeline) => pipeline.submit(request, token),
            Transport::Unary(unary) => unary.submit(request, token),
            Transport::Many(clients) => {
                let client = clients.rng.random_range(0..clients.queues.len());
                clients.submit(client, request, token);
            }
            Transport::Lean(lean, count) => {
                lean.submit(rand::random_range(0..*count), request, token)
            }
        }
    }

    /// Like `submit`, but not from a client chosen at random.
    pub fn submit_from(&mut self, client: usize, request: Request, token: T) {
        match self {
            Transport::Many(clients) => clients.submit(client, request, token),
            Transport::Lean(lean, _) => lean.submit(client, request, token),
            only => only.submit(request, token),
        }
    }

    pub fn pending(&self) -> usize {
        match self {
            Transport::Stream(pipeline) => pipeline.pending(),
            Transport::Unary(unary) => unary.calls.len(),
            Transport::Many(clients) => clients.pending,
            Transport::Lean(lean, _) => lean.pending(),
        }
    }

    /// Waits for some calls to finish. Cancel safe.
    pub async fn drive(&mut self, completions: &mut Vec<Completion<T>>) {
        match self {
            Transport::Stream(pipeline) => pipeline.drive(completions).await,
            Transport::Lean(lean, _) => lean.drive(completions).await,
            Transport::Unary(unary) => match unary.calls.join_next().await {
                Some(first) => {
                    let others = std::iter::from_fn(|| unary.calls.try_join_next());
                    let joined = [first].into_iter().chain(others);
                    completions.extend(joined.map(|it| it.expect("a call does not panic")));
                }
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
    /// If there is one, this node gets every call instead.
    home: Option<NodeId>,
    stubs: HashMap<NodeId, StoreClient<Channel>>,
    timeout: Duration,
    calls: JoinSet<Completion<T>>,
}

impl<T: Send + 'static> Unary<T> {
    fn submit(&mut self, request: Request, token: T) {
        let leader = || self.routes.replicas(self.routes.shard_of(request.partition()))[0];
        let node = self.home.unwrap_or_else(leader);
        let stub = self.stubs.get(&node).filter(|_| self.calls.len() < MOST_UNARY_CALLS).cloned();
        let timeout = self.timeout;
        self.calls.spawn(async move {
            let Some(stub) = stub else {
                return Completion { token, result: Err(Error::Overloaded(Limit::Client)) };
            };
            let result = match call(stub, request.into(), timeout).await {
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
    timeout: Duration,
) -> Result<reply::Result, Status> {
    use call::Request::*;
    let written = match request {
        Get(get) => {
            return Ok(reply::Result::Get(stub.get(within(timeout, get)).await?.into_inner()));
        }
        Scan(scan) => {
            return Ok(reply::Result::Scan(stub.scan(within(timeout, scan)).await?.into_inner()));
        }
        Read(read) => {
            return Ok(reply::Result::Read(stub.read(within(timeout, read)).await?.into_inner()));
        }
        Put(put) => stub.put(within(timeout, put)).await,
        Delete(delete) => stub.delete(within(timeout, delete)).await,
        Increment(increment) => stub.increment(within(timeout, increment)).await,
        Append(append) => stub.append(within(timeout, append)).await,
        Trim(trim) => stub.trim(within(timeout, trim)).await,
        SetMaxAge(set) => stub.set_max_age(within(timeout, set)).await,
        Batch(batch) => stub.batch(within(timeout, batch)).await,
        other => unreachable!("no workload makes {other:?}"),
    };
    Ok(reply::Result::Write(written?.into_inner()))
}

/// Tells the node the timeout, as generated stubs do.
fn within<T>(timeout: Duration, message: T) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    request.set_timeout(timeout);
    request
}
