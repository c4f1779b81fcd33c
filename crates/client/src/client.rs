//! The convenient interface: a handle to a task that drives a pipeline.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use flotilla_proto::{Request, Response, prefix_end};
use flotilla_types::{
    Answer, ClusterId, Condition, Effect, Error, Guard, Item, LogPage, LogRange, Mutation, Query,
    RequestId, ScanPage, ShardId, Subscription, TokenMap, WallTime, Write, Written,
};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

use crate::follow::Hub;
use crate::known::Known;
use crate::options::LONGEST_TIMEOUT;
use crate::pipeline::Nodes;
use crate::{
    Changes, Completion, ConnectError, FeedOptions, Follower, Options, Pipeline, Routes, SeenEpoch,
    Subscriber, Subscriptions,
};

/// When it is full, callers wait.
const COMMAND_QUEUE: usize = 1024;
/// A date that one leader has named may not suit the next, whose clock differs.
const MOST_NEW_IDS: usize = 3;

/// A connection to a cluster. Clones are cheap, and share it.
///
/// The methods for single writes make their own request ids. To retry a write whose outcome is
/// unknown, or to learn who acknowledged it, use [`write`](Self::write). Dropping a write's future
/// leaves its outcome unknown, and it is not sent after that.
#[derive(Clone, Debug)]
pub struct Client {
    pub(crate) options: Arc<Options>,
    commands: mpsc::Sender<Command>,
    pub(crate) known: Known,
    runtime: Handle,
    /// Started by the first subscriber.
    hub: Arc<OnceLock<Hub>>,
}

pub(crate) type Caller = oneshot::Sender<Result<Response, Error>>;

pub(crate) enum Command {
    Call(Request, Caller),
    Seek(ShardId, Caller),
    Consult(Box<dyn FnOnce(&mut Nodes) + Send>),
}

impl Client {
    /// `addrs` are the cluster's address, `NAME@HOST:PORT[,HOST:PORT...]`, as one string or in parts.
    ///
    /// Every call carries the name, and nothing changes it. Without `NAME@` the client trusts whichever cluster
    /// answers, and fails to connect if the addresses lead to two.
    pub async fn connect(
        addrs: &[impl AsRef<str>],
        options: Options,
    ) -> Result<Client, ConnectError> {
        Ok(Client::new(Routes::discover(addrs, &options).await?, options))
    }

    /// Starts from routes that are already known. Use it within a Tokio runtime.
    pub fn new(routes: Routes, options: Options) -> Client {
        Client::having_seen(routes, options, SeenEpoch::default())
    }

    /// All clients that share `seen` must be of one cluster, and have been given the same name or none.
    #[doc(hidden)]
    pub fn having_seen(routes: Routes, options: Options, seen: SeenEpoch) -> Client {
        let options = Options { timeout: options.timeout.min(LONGEST_TIMEOUT), ..options };
        let (commands, queue) = mpsc::channel(COMMAND_QUEUE);
        let mut pipeline = Pipeline::having_seen(routes, options, seen);
        pipeline.tells_details = true;
        pipeline.drop_calls_if(Caller::is_closed);
        let known = pipeline.nodes().known.clone();
        tokio::spawn(serve(pipeline, queue));
        Client {
            options: known.options.clone(),
            commands,
            known,
            runtime: Handle::current(),
            hub: Arc::default(),
        }
    }

    pub fn cluster(&self) -> ClusterId {
        self.known.routes().cluster()
    }

    /// All that the cluster holds, and then each change. Use it within a Tokio runtime.
    pub fn changes(&self, wanted: FeedOptions) -> Changes {
        Changes::new(self.clone(), wanted)
    }

    pub async fn get(
        &self,
        partition: impl Into<Bytes>,
        key: impl Into<Bytes>,
    ) -> Result<Option<Item>, Error> {
        let key: Bytes = key.into();
        match self.query(Query::Get { partition: partition.into(), key: key.clone() }).await? {
            Answer::Item(item) => Ok(item.map(|item| Item { key, ..item })),
            _ => Err(mismatch()),
        }
    }

    /// One page of the keys from `start` up to but excluding `end`. A `limit` of 0 is a full page.
    pub async fn scan(
        &self,
        partition: impl Into<Bytes>,
        start: impl Into<Bytes>,
        end: Option<Bytes>,
        limit: u32,
    ) -> Result<ScanPage, Error> {
        let query = Query::Scan { partition: partition.into(), start: start.into(), end, limit };
        match self.query(query).await? {
            Answer::Scan(page) => Ok(page),
            _ => Err(mismatch()),
        }
    }

    /// Every key that starts with `prefix`. Each page of them comes from one moment.
    pub async fn scan_prefix(
        &self,
        partition: impl Into<Bytes>,
        prefix: impl Into<Bytes>,
    ) -> Result<Vec<Item>, Error> {
        let (partition, prefix): (Bytes, Bytes) = (partition.into(), prefix.into());
        let end = prefix_end(&prefix);
        let (mut items, mut next) = (Vec::new(), Some(prefix));
        while let Some(start) = next {
            let page = self.scan(partition.clone(), start, end.clone(), 0).await?;
            items.extend(page.items);
            next = page.next;
        }
        Ok(items)
    }

    /// Returns the key's new version.
    pub async fn put(
        &self,
        partition: impl Into<Bytes>,
        key: impl Into<Bytes>,
        value: impl Into<Bytes>,
    ) -> Result<u64, Error> {
        let put = Mutation::Put { key: key.into(), value: value.into() };
        Ok(self.mutate(partition.into(), None, put).await?.version)
    }

    /// The key is absent some time after `ttl` has passed, and never before. Returns its new version.
    pub async fn put_with_ttl(
        &self,
        partition: impl Into<Bytes>,
        key: impl Into<Bytes>,
        value: impl Into<Bytes>,
        ttl: Duration,
    ) -> Result<u64, Error> {
        let put = Mutation::PutWithTtl { key: key.into(), value: value.into(), ttl };
        Ok(self.mutate(partition.into(), None, put).await?.version)
    }

    /// Fails with [`Error::GuardFailed`] unless `condition` holds.
    pub async fn put_if(
        &self,
        partition: impl Into<Bytes>,
        key: impl Into<Bytes>,
        value: impl Into<Bytes>,
        condition: Condition,
    ) -> Result<u64, Error> {
        let guard = Guard { key: key.into(), condition };
        let put = Mutation::Put { key: guard.key.clone(), value: value.into() };
        Ok(self.mutate(partition.into(), Some(guard), put).await?.version)
    }

    pub async fn delete(
        &self,
        partition: impl Into<Bytes>,
        key: impl Into<Bytes>,
    ) -> Result<(), Error> {
        self.mutate(partition.into(), None, Mutation::Delete { key: key.into() }).await.map(drop)
    }

    /// Fails with [`Error::GuardFailed`] unless the key is at `version`.
    pub async fn delete_if(
        &self,
        partition: impl Into<Bytes>,
        key: impl Into<Bytes>,
        version: u64,
    ) -> Result<(), Error> {
        let guard = Guard { key: key.into(), condition: Condition::Version(version) };
        let delete = Mutation::Delete { key: guard.key.clone() };
        self.mutate(partition.into(), Some(guard), delete).await.map(drop)
    }

    /// Returns the counter's new value.
    pub async fn increment(
        &self,
        partition: impl Into<Bytes>,
        key: impl Into<Bytes>,
        delta: i64,
    ) -> Result<i64, Error> {
        let increment = Mutation::Increment { key: key.into(), delta };
        self.mutate(partition.into(), None, increment).await?.counter.ok_or(Error::Interrupted)
    }

    /// Returns the record's position.
    pub async fn append(
        &self,
        partition: impl Into<Bytes>,
        log: impl Into<Bytes>,
        record: impl Into<Bytes>,
    ) -> Result<u64, Error> {
        let append = Mutation::Append { log: log.into(), record: record.into() };
        Ok(self.mutate(partition.into(), None, append).await?.version)
    }

    /// Appends a record with its original time. Fails with [`Error::TimeOutOfOrder`] if that is before
    /// the time of the log's last record, or in the future.
    pub async fn append_at(
        &self,
        partition: impl Into<Bytes>,
        log: impl Into<Bytes>,
        record: impl Into<Bytes>,
        time: WallTime,
    ) -> Result<u64, Error> {
        let append = Mutation::AppendAt { log: log.into(), record: record.into(), time };
        Ok(self.mutate(partition.into(), None, append).await?.version)
    }

    /// One page of a log's data, with no erased record or marker. A `limit` of 0 is a full page.
    pub async fn read(
        &self,
        partition: impl Into<Bytes>,
        log: impl Into<Bytes>,
        range: LogRange,
        limit: u32,
    ) -> Result<LogPage, Error> {
        let query = Query::Read { partition: partition.into(), log: log.into(), range, limit };
        match self.query(query).await? {
            Answer::Log(page) => Ok(page),
            _ => Err(mismatch()),
        }
    }

    /// Drops the records at positions below `before`. Returns the log's trim mark.
    pub async fn trim(
        &self,
        partition: impl Into<Bytes>,
        log: impl Into<Bytes>,
        before: u64,
    ) -> Result<u64, Error> {
        let trim = Mutation::Trim { log: log.into(), before };
        Ok(self.mutate(partition.into(), None, trim).await?.version)
    }

    /// With `None` or zero the log falls back on the cluster's rules, which may trim it. To keep it whatever
    /// they say, give it [`Duration::MAX`].
    pub async fn set_max_age(
        &self,
        partition: impl Into<Bytes>,
        log: impl Into<Bytes>,
        max_age: Option<Duration>,
    ) -> Result<(), Error> {
        let set = Mutation::SetMaxAge { log: log.into(), max_age };
        self.mutate(partition.into(), None, set).await.map(drop)
    }

    /// Streams a log's records at positions from `from` on.
    pub fn follow(
        &self,
        partition: impl Into<Bytes>,
        log: impl Into<Bytes>,
        from: u64,
    ) -> Follower {
        Follower(self.subscribe(Subscription::log(partition, log, from)))
    }

    /// Gives a key's state, and then its changes.
    pub fn watch(&self, partition: impl Into<Bytes>, key: impl Into<Bytes>) -> Subscriber {
        self.subscribe(Subscription::key(partition, key))
    }

    /// Gives the state of all keys that start with `prefix`, and then their changes.
    pub fn watch_prefix(
        &self,
        partition: impl Into<Bytes>,
        prefix: impl Into<Bytes>,
    ) -> Subscriber {
        self.subscribe(Subscription::prefix(partition, prefix))
    }

    /// Any kind of subscription. All that are made so share one stream to each node.
    pub fn subscribe(&self, wanted: Subscription) -> Subscriber {
        let start = || Hub::start(Client { hub: Arc::default(), ..self.clone() }, &self.runtime);
        Subscriber::new(self.hub.get_or_init(start).clone(), wanted)
    }

    /// An empty set with streams of its own, for a program that would rather have one queue of events.
    pub fn subscriptions<T>(&self) -> Subscriptions<T> {
        let _entered = self.runtime.enter();
        Subscriptions::new(self.clone())
    }

    pub(crate) fn first_tokens(&self) -> TokenMap {
        self.known.routes().tokens().clone()
    }

    /// Applies a batch, all or nothing, and at most once for its id.
    pub async fn write(&self, write: Write) -> Result<Written, Error> {
        self.send(write).await.map_err(Error::plain)
    }

    /// Likewise, but goes on while clocks are wrong: if the shard refuses the id's date, and no attempt can
    /// take effect, `write.id` is replaced.
    ///
    /// Use it only for an id that is new, or whose earlier calls all ended as not applied. With any other,
    /// the write could take effect twice.
    pub async fn write_or_redate(&self, write: &mut Write) -> Result<Written, Error> {
        self.send_or_redate(write).await.map_err(Error::plain)
    }

    pub(crate) async fn send_or_redate(&self, write: &mut Write) -> Result<Written, Error> {
        let deadline = Instant::now() + self.timeout();
        let mut outcome = self.send(write.clone()).await;
        for _ in 0..MOST_NEW_IDS {
            let Err(Error::Misdated { usable, .. }) = outcome else { break };
            write.id = RequestId::from_parts(usable, &rand::random());
            let again = timeout_at(deadline, self.send(write.clone()));
            outcome = again.await.unwrap_or(Err(Error::Interrupted));
        }
        outcome
    }

    pub(crate) async fn send(&self, write: Write) -> Result<Written, Error> {
        match self.call(Request::Write(write)).await? {
            Response::Written(written) => Ok(written),
            Response::Answer(_) => Err(Error::Interrupted),
        }
    }

    pub(crate) fn timeout(&self) -> Duration {
        self.options.timeout
    }

    /// Looks at what the pipeline knows of the nodes. `None` if its runtime has shut down.
    pub(crate) async fn consult<T: Send + 'static>(
        &self,
        look: impl FnOnce(&mut Nodes, Instant) -> T + Send + 'static,
    ) -> Option<T> {
        let (caller, reply) = oneshot::channel();
        let consult = move |nodes: &mut Nodes| drop(caller.send(look(nodes, Instant::now())));
        self.commands.send(Command::Consult(Box::new(consult))).await.ok()?;
        reply.await.ok()
    }

    pub(crate) async fn mutate(
        &self,
        partition: Bytes,
        guard: Option<Guard>,
        mutation: Mutation,
    ) -> Result<Effect, Error> {
        let (id, guards) = (RequestId::generate(), Vec::from_iter(guard));
        let written = self
            .write_or_redate(&mut Write { id, partition, guards, mutations: [mutation].into() })
            .await?;
        Ok(written.effects[0])
    }

    /// Makes any read. The item of a get comes without its key.
    pub async fn query(&self, query: Query) -> Result<Answer, Error> {
        match self.call(Request::Read(query)).await? {
            Response::Answer(answer) => Ok(answer),
            Response::Written(_) => Err(mismatch()),
        }
    }

    async fn call(&self, request: Request) -> Result<Response, Error> {
        self.submit(|caller| Command::Call(request, caller)).await
    }

    pub(crate) async fn submit(
        &self,
        command: impl FnOnce(Caller) -> Command,
    ) -> Result<Response, Error> {
        let (caller, reply) = oneshot::channel();
        let stopped = |_| Error::Invalid("the client's runtime has shut down".into());
        self.commands.send(command(caller)).await.map_err(stopped)?;
        reply.await.unwrap_or(Err(Error::Interrupted))
    }
}

pub(crate) fn mismatch() -> Error {
    Error::Invalid("the node's reply is of the wrong kind".into())
}

/// Runs until the last handle is dropped.
async fn serve(mut pipeline: Pipeline<Caller>, mut queue: mpsc::Receiver<Command>) {
    let (mut commands, mut completions) = (Vec::new(), Vec::new());
    loop {
        tokio::select! {
            () = pipeline.drive(&mut completions) => {}
            count = queue.recv_many(&mut commands, COMMAND_QUEUE) => if count == 0 { return },
        }
        // A caller that has gone away needs no answer.
        for Completion { token, result } in completions.drain(..) {
            let _ = token.send(result);
        }
        for command in commands.drain(..) {
            match command {
                Command::Call(request, caller) => pipeline.submit(request, caller),
                Command::Seek(shard, caller) => pipeline.seek(shard, caller),
                Command::Consult(consult) => consult(pipeline.nodes()),
            }
        }
    }
}
