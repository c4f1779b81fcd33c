//! Three scripted nodes on real sockets, with one log between them.

use std::collections::{HashMap, HashSet, VecDeque};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use flotilla_client::{Client, ConnectError, Options, Request};
use flotilla_proto::v1::store_server::{Store, StoreServer};
use flotilla_proto::{metadata, status_from_error, v1};
use flotilla_types::{
    Answer, ClusterId, Effect, Error, LogPage, LogRange, Mutation, NodeId, Query, Record,
    RequestId, ShardId, Written,
};
use futures::{Stream, StreamExt, future, stream};
use parking_lot::{Mutex, MutexGuard};
use tonic::transport::Server;
use tonic::transport::server::TcpIncoming;
use tonic::{Status, Streaming};

#[derive(Default)]
pub struct State {
    pub leader: u32,
    /// A node that reads calls, and even applies them, but says nothing.
    pub silent: u32,
    /// A node that belongs to another cluster.
    pub foreign: u32,
    /// What the leader does with the next calls, instead of serving them.
    pub script: VecDeque<Step>,
    /// What the leader answers once the script is over, instead of serving.
    pub refusal: Option<Error>,
    /// How long each answer to a call takes.
    pub delay: Duration,
    pub delay_if_forwarded: Duration,
    /// How long a new connection hears nothing.
    pub handshake: Duration,
    pub forwarded: usize,
    /// What every node does with a follow, instead of serving it.
    pub on_follow: Option<Step>,
    /// Three for each shard.
    pub replicas: Vec<u32>,
    pub equal_shards: u32,
    pub first_tokens: Vec<u32>,
    pub routes_version: u64,
    pub epoch: u32,
    pub log: Vec<Record>,
    /// The nodes that received each call, and each message with calls in it.
    pub calls: Vec<u32>,
    pub messages: Vec<u32>,
    /// The connections that streams and follows have come on.
    pub connections: HashSet<Option<SocketAddr>>,
    outcomes: HashMap<RequestId, u64>,
    pub addrs: Vec<String>,
    /// What the routes give for every node, in place of its address.
    pub advertised: Option<&'static str>,
}

pub enum Step {
    Fail(Error),
    ApplyAndHangUp,
    Ignore,
}

#[derive(Clone)]
pub struct Cluster(Arc<Mutex<State>>);

impl Cluster {
    /// Node 1 leads.
    pub fn start() -> Cluster {
        Cluster::with_signs_of_life(None)
    }

    /// The nodes send a few bytes on each connection so often, as real ones do while they take in a large call.
    pub fn with_signs_of_life(every: Option<Duration>) -> Cluster {
        let state = State {
            leader: 1,
            replicas: vec![1, 2, 3],
            equal_shards: 1,
            routes_version: 1,
            ..State::default()
        };
        let cluster = Cluster(Arc::new(Mutex::new(state)));
        for id in 1..=3 {
            let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
            cluster.state().addrs.push(incoming.local_addr().unwrap().to_string());
            let service = StoreServer::new(Node { id, cluster: cluster.clone() });
            let shared = cluster.clone();
            let greet = move |socket| {
                let handshake = shared.state().handshake;
                async move {
                    if !handshake.is_zero() {
                        tokio::time::sleep(handshake).await;
                    }
                    socket
                }
            };
            let incoming = incoming.with_nodelay(Some(true)).map(greet).buffer_unordered(64);
            let server = Server::builder().http2_keepalive_interval(every);
            tokio::spawn(server.serve_with_incoming(service, incoming));
        }
        cluster
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock()
    }

    pub async fn client(&self, timeout: Duration) -> Client {
        self.connect(timeout).await.unwrap()
    }

    pub async fn connect(&self, timeout: Duration) -> Result<Client, ConnectError> {
        let addrs = self.state().addrs.clone();
        Client::connect(&addrs, Options { timeout, ..Options::default() }).await
    }
}

impl State {
    fn on_message(
        &mut self,
        id: u32,
        calls: Vec<v1::Call>,
    ) -> Option<Result<v1::StreamReply, Status>> {
        let is_ping = calls.is_empty();
        self.messages.extend((!is_ping).then_some(id));
        let mut replies = Vec::new();
        for call in calls {
            self.calls.push(id);
            let tag = call.tag;
            let request = Request::try_from(call).unwrap();
            let result = match self.next_step(id) {
                None => self.apply(request),
                Some(Step::Fail(error)) => error.into(),
                Some(Step::Ignore) => continue,
                Some(Step::ApplyAndHangUp) => {
                    self.apply(request);
                    return Some(Err(Status::unavailable("connection reset")));
                }
            };
            replies.push(v1::Reply::new(tag, result));
        }
        (id != self.silent).then_some(Ok(v1::StreamReply {
            replies,
            routes_version: self.routes_version,
            epoch: self.epoch,
        }))
    }

    fn next_step(&mut self, id: u32) -> Option<Step> {
        if id != self.leader {
            let knows = self
                .replicas
                .chunks(3)
                .any(|nodes| nodes.contains(&id) && nodes.contains(&self.leader));
            let leader = knows.then_some(NodeId(self.leader));
            return Some(Step::Fail(Error::NotLeader { leader }));
        }
        self.script.pop_front().or_else(|| self.refusal.clone().map(Step::Fail))
    }

    fn apply(&mut self, request: Request) -> v1::reply::Result {
        let write = match request {
            Request::Write(write) => write,
            Request::Read(Query::Read { range: LogRange::From(from), .. }) => {
                let records = self.log.iter().filter(|it| it.position >= from).cloned().collect();
                return Answer::Log(LogPage { records, ..LogPage::default() }).into();
            }
            Request::Read(_) => return Answer::Log(LogPage::default()).into(),
        };
        let Mutation::Append { record, .. } = &write.mutations[0] else { panic!("only appends") };
        let version = *self.outcomes.entry(write.id).or_insert_with(|| {
            let position = 10 * (self.log.len() as u64 + 1);
            self.log.push(Record::undated(position, record.clone()));
            position
        });
        let effects = [Effect { version, counter: None }].into();
        Written { effects, shard: ShardId(0), term: 1, leader: NodeId(self.leader) }.into()
    }
}

struct Node {
    id: u32,
    cluster: Cluster,
}

type Reply<T> = Result<tonic::Response<T>, Status>;
type Replies<T> = Pin<Box<dyn Stream<Item = Result<T, Status>> + Send>>;

impl Node {
    fn check_pin<T>(&self, request: &tonic::Request<T>) -> Result<(), Status> {
        let ours = if self.cluster.state().foreign == self.id { 8 } else { 7 };
        metadata::check_pin(request.metadata(), ClusterId(ours)).map_err(status_from_error)
    }
}

/// Implements `Store`, refusing the unary calls that no test needs.
macro_rules! store {
    ($($call:ident($request:ident) -> $reply:ident),*; $($rest:item)*) => {
        #[tonic::async_trait]
        impl Store for Node {
            $(async fn $call(&self, _: tonic::Request<v1::$request>) -> Reply<v1::$reply> {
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
    trim(TrimRequest) -> WriteReply, set_max_age(SetMaxAgeRequest) -> WriteReply;

    type StreamStream = Replies<v1::StreamReply>;
    type FollowStream = Replies<v1::FollowReply>;

    async fn stream(
        &self,
        request: tonic::Request<Streaming<v1::StreamRequest>>,
    ) -> Reply<Self::StreamStream> {
        self.check_pin(&request)?;
        let (id, cluster) = (self.id, self.cluster.clone());
        cluster.state().connections.insert(request.remote_addr());
        let replies = request.into_inner().map(move |message| {
            let reply = message.ok().and_then(|message| cluster.state().on_message(id, message.calls));
            let is_pong = matches!(&reply, Some(Ok(reply)) if reply.replies.is_empty());
            let delay = if is_pong { Duration::ZERO } else { cluster.state().delay };
            async move {
                if !delay.is_zero() {
                    tokio::time::sleep(delay).await;
                }
                reply
            }
        });
        let replies = replies.buffer_unordered(10_000).filter_map(future::ready);
        Ok(tonic::Response::new(Box::pin(replies)))
    }

    async fn follow(&self, request: tonic::Request<v1::FollowRequest>) -> Reply<Self::FollowStream> {
        let (id, cluster) = (self.id, self.cluster.clone());
        cluster.state().connections.insert(request.remote_addr());
        let replies = stream::try_unfold(request.get_ref().from, move |from| {
            next_record(cluster.clone(), id, from)
        });
        Ok(tonic::Response::new(Box::pin(replies)))
    }

    /// As if forwarded to the leader.
    async fn batch(&self, request: tonic::Request<v1::BatchRequest>) -> Reply<v1::WriteReply> {
        let delay = self.cluster.state().delay_if_forwarded;
        self.cluster.state().forwarded += 1;
        tokio::time::sleep(delay).await;
        let call = v1::Call { tag: 0, request: Some(v1::call::Request::Batch(request.into_inner())) };
        match self.cluster.state().apply(Request::try_from(call).unwrap()) {
            v1::reply::Result::Write(reply) => Ok(tonic::Response::new(reply)),
            _ => unreachable!("a batch is a write"),
        }
    }

    async fn routes(&self, _: tonic::Request<v1::RoutesRequest>) -> Reply<v1::RoutesReply> {
        let state = self.cluster.state();
        let node = |(id, addr)| {
            let addr = state.advertised.map_or(addr, String::from);
            v1::NodeAddress { id, addr, rack: String::new() }
        };
        Ok(tonic::Response::new(v1::RoutesReply {
            cluster_id: 7,
            version: state.routes_version,
            epoch: state.epoch,
            shard_count: state.replicas.len() as u32 / 3,
            equal_shards: state.equal_shards,
            first_tokens: state.first_tokens.clone(),
            nodes: (1..).zip(state.addrs.clone()).map(node).collect(),
            replicas: state.replicas.clone(),
            ..Default::default()
        }))
    }
}

async fn next_record(
    cluster: Cluster,
    id: u32,
    from: u64,
) -> Result<Option<(v1::FollowReply, u64)>, Status> {
    loop {
        tokio::time::sleep(Duration::from_millis(1)).await;
        let state = cluster.state();
        if state.silent == id || matches!(state.on_follow, Some(Step::Ignore)) {
            continue;
        }
        if let Some(Step::Fail(error)) = &state.on_follow {
            return Err(status_from_error(error.clone()));
        }
        if state.leader != id {
            return Err(status_from_error(Error::NotLeader { leader: None }));
        }
        if let Some(record) = state.log.iter().find(|record| record.position >= from) {
            let reply = v1::FollowReply { records: vec![record.clone().into()], trimmed_before: 0 };
            return Ok(Some((reply, record.position + 1)));
        }
    }
}
