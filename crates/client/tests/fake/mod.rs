//! Three scripted nodes on real sockets, with one log between them.

use std::collections::{HashMap, HashSet, VecDeque};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use flotilla_client::{Client, ConnectError, Options, Request};
use flotilla_proto::v1::feed_server::{Feed, FeedServer};
use flotilla_proto::v1::store_server::{Store, StoreServer};
use flotilla_proto::v1::subscriptions_server::{Subscriptions, SubscriptionsServer};
use flotilla_proto::{metadata, status_from_error, v1};
use flotilla_types::{
    Answer, ClusterId, Effect, Error, Event, LogPage, LogRange, Mutation, NodeId, Query, Record,
    RequestId, ShardId, Subscription, Written,
};
use futures::{FutureExt, Stream, StreamExt, future, stream};
use parking_lot::{Mutex, MutexGuard};
use tonic::transport::Server;
use tonic::transport::server::TcpIncoming;
use tonic::{Status, Streaming};

#[derive(Default)]
pub struct State {
    pub leader: u32,
    /// A node that reads calls, and even applies them, but says nothing.
    pub silent: u32,
    /// A node that is heard on each new stream, and then hangs up.
    pub flapping: u32,
    /// A node that belongs to another cluster.
    pub foreign: u32,
    /// What the routes give, but for the nodes below.
    pub name: &'static str,
    /// Nodes that have been recovered, and so have the name [`LATER`], a later epoch and no shard for us.
    pub renamed: Vec<u32>,
    /// Those nodes still serve calls, since only some other shard was rescued.
    pub spares_our_shard: bool,
    /// Nodes that refuse to open a stream or give routes, as if they were down.
    pub down: Vec<u32>,
    /// How often they have.
    pub refused_while_down: usize,
    /// What each call has had for the caller's name.
    pub names_heard: HashSet<String>,
    /// A follow from after this position is told to go on from it.
    pub history_ends_before: Option<u64>,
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
    /// So many of the next unary calls are never answered, as if a balancer gave them to a frozen node.
    pub lost_forwards: u32,
    /// What every node does with a follow, instead of serving it.
    pub on_follow: Option<Step>,
    /// Every node begins each watch, and then loses its majority.
    pub only_resets: bool,
    /// Before it does, it sends part of the state.
    pub sends_part: bool,
    /// Streams get heartbeats and nothing else.
    pub only_heartbeats: bool,
    /// The leader next ends every subscription so, once.
    pub ends_with: Option<Error>,
    /// Three for each shard.
    pub replicas: Vec<u32>,
    pub equal_shards: u32,
    pub first_tokens: Vec<u32>,
    pub routes_version: u64,
    pub epoch: u32,
    pub gather_micros: u32,
    pub pings: usize,
    /// The connections on which routes have been asked for, once for each time.
    pub routes_asked_on: Vec<Option<SocketAddr>>,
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

pub const LATER: &str = "later";

pub fn renamed() -> Error {
    Error::Renamed { name: LATER.parse().unwrap() }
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
            let subscriptions = SubscriptionsServer::new(Node { id, cluster: cluster.clone() });
            let server = Server::builder().http2_keepalive_interval(every).add_service(service);
            let server = server.add_service(FeedServer::new(Node { id, cluster: cluster.clone() }));
            tokio::spawn(server.add_service(subscriptions).serve_with_incoming(incoming));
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
        self.pings += usize::from(is_ping);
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
        let (_, routes_version, epoch) = self.standing(id);
        let reply =
            v1::StreamReply { replies, routes_version, epoch, gather_micros: self.gather_micros };
        (id != self.silent).then_some(Ok(reply))
    }

    /// Its name, the version of its routes, and its epoch.
    fn standing(&self, id: u32) -> (&'static str, u64, u32) {
        match self.renamed.contains(&id) {
            true => (LATER, self.routes_version + 1000, self.epoch + 1),
            false => (self.name, self.routes_version, self.epoch),
        }
    }

    fn next_step(&mut self, id: u32) -> Option<Step> {
        if self.renamed.contains(&id) && !self.spares_our_shard {
            return Some(Step::Fail(renamed()));
        }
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
    async fn unless_lost(&self) {
        let left = self.cluster.state().lost_forwards.checked_sub(1);
        if let Some(left) = left {
            self.cluster.state().lost_forwards = left;
            future::pending().await
        }
    }

    fn admit<T>(&self, request: &tonic::Request<T>) -> Result<(), Status> {
        let name = request.metadata().get(metadata::NAME).map_or("", |it| it.to_str().unwrap());
        let mut state = self.cluster.state();
        state.names_heard.insert(name.into());
        if state.down.contains(&self.id) {
            state.refused_while_down += 1;
            return Err(Status::unavailable("connection refused"));
        }
        Ok(())
    }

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
    get(GetRequest) -> GetReply, scan(ScanRequest) -> ScanReply,
    put(PutRequest) -> WriteReply, delete(DeleteRequest) -> WriteReply,
    increment(IncrementRequest) -> WriteReply, append(AppendRequest) -> WriteReply,
    reverse_scan(ScanRequest) -> ScanReply, read_log(ReadLogRequest) -> ReadReply,
    list_logs(ListLogsRequest) -> ListReply, list_partitions(ListPartitionsRequest) -> ListReply,
    read_many(ReadManyRequest) -> ReadManyReply, write_many(WriteManyRequest) -> WriteManyReply,
    batch_if(BatchIfRequest) -> WriteReply,
    trim(TrimRequest) -> WriteReply, set_max_age(SetMaxAgeRequest) -> WriteReply;

    type StreamStream = Replies<v1::StreamReply>;
    type FollowStream = Replies<v1::FollowReply>;

    async fn stream(
        &self,
        request: tonic::Request<Streaming<v1::StreamRequest>>,
    ) -> Reply<Self::StreamStream> {
        self.admit(&request)?;
        self.check_pin(&request)?;
        let (id, cluster) = (self.id, self.cluster.clone());
        cluster.state().connections.insert(request.remote_addr());
        if cluster.state().flapping == id {
            let glimpse = [Ok(v1::StreamReply::default()), Err(Status::unavailable("connection reset"))];
            return Ok(tonic::Response::new(Box::pin(stream::iter(glimpse))));
        }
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

    async fn follow(&self, _: tonic::Request<v1::FollowRequest>) -> Reply<Self::FollowStream> {
        Err(Status::unimplemented("follow"))
    }

    async fn read(&self, _: tonic::Request<v1::ReadRequest>) -> Reply<v1::ReadReply> {
        self.unless_lost().await;
        Ok(tonic::Response::new(v1::ReadReply::default()))
    }

    /// As if forwarded to the leader.
    async fn batch(&self, request: tonic::Request<v1::BatchRequest>) -> Reply<v1::WriteReply> {
        self.unless_lost().await;
        let delay = self.cluster.state().delay_if_forwarded;
        self.cluster.state().forwarded += 1;
        tokio::time::sleep(delay).await;
        let call = v1::Call { tag: 0, request: Some(v1::call::Request::Batch(request.into_inner())) };
        match self.cluster.state().apply(Request::try_from(call).unwrap()) {
            v1::reply::Result::Write(reply) => Ok(tonic::Response::new(reply)),
            _ => unreachable!("a batch is a write"),
        }
    }

    async fn routes(&self, request: tonic::Request<v1::RoutesRequest>) -> Reply<v1::RoutesReply> {
        self.cluster.state().routes_asked_on.push(request.remote_addr());
        self.admit(&request)?;
        let state = self.cluster.state();
        let (name, version, epoch) = state.standing(self.id);
        let node = |(id, addr)| {
            let addr = state.advertised.map_or(addr, String::from);
            v1::NodeAddress { id, addr, rack: String::new() }
        };
        Ok(tonic::Response::new(v1::RoutesReply {
            cluster_id: 7,
            name: name.into(),
            version,
            epoch,
            shard_count: state.replicas.len() as u32 / 3,
            equal_shards: state.equal_shards,
            first_tokens: state.first_tokens.clone(),
            nodes: (1..).zip(state.addrs.clone()).map(node).collect(),
            replicas: state.replicas.clone(),
            ..Default::default()
        }))
    }
}

#[tonic::async_trait]
impl Subscriptions for Node {
    type SubscribeStream = Replies<v1::SubscribeReply>;

    async fn subscribe(
        &self,
        request: tonic::Request<Streaming<v1::SubscribeRequest>>,
    ) -> Reply<Self::SubscribeStream> {
        self.admit(&request)?;
        let (id, cluster) = (self.id, self.cluster.clone());
        cluster.state().connections.insert(request.remote_addr());
        let followers = (request.into_inner(), HashMap::new());
        let replies =
            stream::try_unfold(followers, move |it| next_records(cluster.clone(), id, it));
        Ok(tonic::Response::new(Box::pin(replies)))
    }
}

/// A stream's requests, and the next position of each id.
type Followers = (Streaming<v1::SubscribeRequest>, HashMap<u64, u64>);

async fn next_records(
    cluster: Cluster,
    id: u32,
    (mut requests, mut wanted): Followers,
) -> Result<Option<(v1::SubscribeReply, Followers)>, Status> {
    loop {
        tokio::time::sleep(Duration::from_millis(1)).await;
        while let Some(Some(Ok(request))) = requests.next().now_or_never() {
            for add in request.add {
                wanted.insert(add.id, Subscription::try_from(add).unwrap().start.position());
            }
        }
        let mut state = cluster.state();
        if let Some(error) = state.ends_with.take() {
            let end = |(id, _)| v1::Event::new(id, Event::Ended(error.clone()));
            let reply = v1::SubscribeReply {
                events: wanted.drain().map(end).collect(),
                ..Default::default()
            };
            return Ok(Some((reply, (requests, wanted))));
        }
        if state.renamed.contains(&id) {
            return Err(status_from_error(renamed()));
        }
        if let Some(resume_from) = state.history_ends_before
            && let Some((id, _)) = wanted.extract_if(|_, from| *from > resume_from).next()
        {
            state.history_ends_before = None;
            let events =
                vec![v1::Event::new(id, Event::Ended(Error::ForeignPosition { resume_from }))];
            return Ok(Some((
                v1::SubscribeReply { events, ..Default::default() },
                (requests, wanted),
            )));
        }
        if state.silent == id || matches!(state.on_follow, Some(Step::Ignore)) {
            continue;
        }
        if let Some(Step::Fail(error)) = &state.on_follow {
            return Err(status_from_error(error.clone()));
        }
        if state.leader != id {
            return Err(status_from_error(Error::NotLeader { leader: None }));
        }
        if state.only_heartbeats {
            return Ok(Some((v1::SubscribeReply::default(), (requests, wanted))));
        }
        if state.only_resets && !wanted.is_empty() {
            let part = state.sends_part.then(|| Event::Absent("key".into()));
            let each = [Some(Event::Reset), part, Some(Event::Ended(Error::NoQuorum))];
            let all = |id| each.clone().into_iter().flatten().map(move |it| v1::Event::new(id, it));
            let events = wanted.drain().flat_map(|(id, _)| all(id)).collect();
            return Ok(Some((
                v1::SubscribeReply { events, ..Default::default() },
                (requests, wanted),
            )));
        }
        let events = Vec::from_iter(wanted.iter_mut().filter_map(|(&id, from)| {
            let record = state.log.iter().find(|record| record.position >= *from)?;
            *from = record.position + 1;
            Some(v1::Event::new(id, Event::Record(record.clone())))
        }));
        if !events.is_empty() {
            return Ok(Some((
                v1::SubscribeReply { events, ..Default::default() },
                (requests, wanted),
            )));
        }
    }
}

#[tonic::async_trait]
impl Feed for Node {
    type ChangesStream = Replies<v1::ChangesReply>;
    type LedChangesStream = Replies<v1::LedChangesReply>;

    async fn changes(&self, _: tonic::Request<v1::ChangesRequest>) -> Reply<Self::ChangesStream> {
        Err(status_from_error(Error::NoQuorum))
    }

    /// Says that the one shard has caught up.
    async fn led_changes(
        &self,
        request: tonic::Request<Streaming<v1::LedChangesRequest>>,
    ) -> Reply<Self::LedChangesStream> {
        self.admit(&request)?;
        if self.cluster.state().renamed.contains(&self.id) {
            return Err(status_from_error(renamed()));
        }
        let State { routes_version, epoch, .. } = *self.cluster.state();
        let reply =
            v1::LedChangesReply { shards_live: 1, routes_version, epoch, ..Default::default() };
        Ok(tonic::Response::new(stream::iter([Ok(reply)]).chain(stream::pending()).boxed()))
    }
}
