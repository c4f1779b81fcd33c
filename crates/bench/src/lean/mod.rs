//! Many clients that cost the generator little more than their sockets.
//!
//! Each has connections of its own, and to a node looks like a program with generated stubs. But none has a
//! task, a timer or a table of shards: one loop writes every call straight to its socket.
//!
//! They follow a hint to a leader, and dial again when a connection breaks. They never retry, ping or look
//! for a leader, so they are for measuring speed, and not for timing a failover.

mod connection;
mod methods;
mod pending;
mod session;

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use flotilla_client::{Completion, Options, Request, Response, Routes};
use flotilla_proto::{Replies, error_from_status, v1};
use flotilla_security::Stream;
use flotilla_types::{Error, Limit, NodeId, ShardId};
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::task::coop::unconstrained;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use self::connection::{Open, STREAM_TAG};
use self::pending::{Call, Pending};
use self::session::{Event, Session};
use crate::workload::Calls;

const MOST_REDIRECTS: u8 = 2;
const READ_BYTES: usize = 64 << 10;
/// gRPC's own limit on a dial.
const DIAL_TIMEOUT: Duration = Duration::from_secs(20);
/// A pause before a further dial is random, up to a bound that doubles from the first of these to the second.
const REDIAL_PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(2)];

pub struct Lean<T> {
    routes: Routes,
    options: Options,
    kind: Calls,
    /// In order of id.
    nodes: Vec<NodeId>,
    /// By shard, as an index in `nodes`. All the clients learn together.
    leaders: Vec<usize>,
    /// By client, likewise: the only node that it calls with [`Calls::AnyNode`].
    homes: Vec<usize>,
    /// By client, and then by node.
    connections: Vec<Connection>,
    calls: Pending<T>,
    dials: JoinSet<(usize, io::Result<Stream>)>,
    woken: Arc<Woken>,
    /// The connections that have something new to send.
    unsent: Vec<usize>,
    finished: Vec<Completion<T>>,
    events: Vec<Event>,
    incoming: Box<[u8]>,
    outgoing: Vec<u8>,
}

struct Connection {
    state: State,
    /// The tags of the calls that have yet to be sent.
    queue: VecDeque<u64>,
    /// Since it last carried a reply.
    failures: u32,
    waker: Waker,
}

enum State {
    Closed,
    Dialling,
    Open(Box<Open>),
}

/// The connections whose sockets are ready, and whom to tell.
#[derive(Default)]
struct Woken {
    connections: Mutex<Vec<usize>>,
    driver: AtomicWaker,
}

struct Bell(usize, Arc<Woken>);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.1.connections.lock().push(self.0);
        self.1.driver.wake();
    }
}

impl<T> Lean<T> {
    pub fn new(routes: &Routes, options: &Options, kind: Calls, homes: Vec<usize>) -> Lean<T> {
        let nodes: Vec<NodeId> = routes.nodes().map(|(node, _)| node).collect();
        let leader = |shard| nodes.binary_search(&routes.replicas(ShardId(shard))[0]).unwrap_or(0);
        let woken = Arc::<Woken>::default();
        let connection = |index| Connection {
            state: State::Closed,
            queue: VecDeque::new(),
            failures: 0,
            waker: Arc::new(Bell(index, woken.clone())).into(),
        };
        Lean {
            routes: routes.clone(),
            options: options.clone(),
            kind,
            leaders: (0..routes.shard_count()).map(leader).collect(),
            connections: (0..homes.len() * nodes.len()).map(connection).collect(),
            homes,
            nodes,
            calls: Pending::new(),
            dials: JoinSet::new(),
            woken,
            unsent: Vec::new(),
            finished: Vec::new(),
            events: Vec::new(),
            incoming: vec![0; READ_BYTES].into(),
            outgoing: Vec::new(),
        }
    }

    pub fn pending(&self) -> usize {
        self.calls.count() + self.finished.len()
    }

    pub fn submit(&mut self, client: usize, request: Request, token: T) {
        if self.calls.count() >= self.options.max_pending_calls {
            let result = Err(Error::Overloaded(Limit::Client));
            return self.finished.push(Completion { token, result });
        }
        let shard = self.routes.shard_of(request.partition());
        let node = match self.kind {
            Calls::AnyNode => self.homes[client],
            Calls::Stream | Calls::Unary => self.leaders[shard.0 as usize],
        };
        let connection = client * self.nodes.len() + node;
        let tag = self.calls.insert(Call {
            token,
            wire: v1::Call { tag: 0, request: Some(request.into()) },
            shard,
            deadline: Instant::now() + self.options.timeout,
            connection,
            sent_on: None,
            redirects: 0,
        });
        self.enqueue(connection, tag);
    }

    fn enqueue(&mut self, connection: usize, tag: u64) {
        self.connections[connection].queue.push_back(tag);
        self.unsent.push(connection);
    }

    /// Waits for some calls to finish. Cancel safe.
    pub async fn drive(&mut self, completions: &mut Vec<Completion<T>>) {
        while self.finished.is_empty() {
            let deadline = self.calls.iter().next().map(|oldest| oldest.deadline);
            // One poll serves hundreds of sockets, which is past a task's usual ration.
            let working = unconstrained(poll_fn(|context| self.poll(context)));
            match deadline {
                Some(deadline) => _ = timeout_at(deadline, working).await,
                None => working.await,
            }
        }
        completions.append(&mut self.finished);
    }

    fn poll(&mut self, context: &mut Context) -> Poll<()> {
        self.woken.driver.register(context.waker());
        while let Poll::Ready(Some(dialled)) = self.dials.poll_join_next(context) {
            let (index, socket) = dialled.expect("a dial does not panic");
            self.on_dialled(index, socket);
        }
        let now = Instant::now();
        let woken = std::mem::take(&mut *self.woken.connections.lock());
        woken.into_iter().for_each(|index| self.read(index));
        self.expire(now);
        // Oldest first. A failure may add more.
        while !self.unsent.is_empty() {
            std::mem::take(&mut self.unsent).into_iter().for_each(|index| self.send(index, now));
        }
        if self.finished.is_empty() { Poll::Pending } else { Poll::Ready(()) }
    }

    fn addr(&self, connection: usize) -> &str {
        self.routes.addr(self.nodes[connection % self.nodes.len()]).expect("it is in the routes")
    }

    fn dial(&mut self, index: usize) {
        let (dialer, addr) = (self.options.dialer.clone(), self.addr(index).to_string());
        let connection = &mut self.connections[index];
        connection.state = State::Dialling;
        let pause = connection.failures.checked_sub(1).map(|doublings| {
            let bound = REDIAL_PAUSES[0] * (1 << doublings.min(16));
            bound.min(REDIAL_PAUSES[1]).mul_f64(rand::random())
        });
        // A set of tasks that was empty when it was polled would wake nobody.
        self.woken.driver.wake();
        self.dials.spawn(async move {
            if let Some(pause) = pause {
                sleep(pause).await;
            }
            let dial = async { dialer.open_grpc(dialer.connect_by_name(&addr).await?).await };
            (index, timeout(DIAL_TIMEOUT, dial).await.unwrap_or_else(|late| Err(late.into())))
        });
    }

    fn on_dialled(&mut self, index: usize, socket: io::Result<Stream>) {
        let Ok(socket) = socket else { return self.close(index) };
        let session = Session::new(self.addr(index), self.options.dialer.authorization());
        let open = Open::new(socket, session, self.kind != Calls::Stream);
        self.connections[index].state = State::Open(Box::new(open));
        self.read(index);
    }

    fn send(&mut self, index: usize, now: Instant) {
        let Connection { state, queue, waker, .. } = &mut self.connections[index];
        let State::Open(open) = state else {
            while queue.pop_front_if(|tag| self.calls.get(*tag).is_none()).is_some() {}
            if matches!(state, State::Closed) && !queue.is_empty() {
                self.dial(index);
            }
            return;
        };
        if open.send(waker, queue, &mut self.calls, &mut self.outgoing, now).is_err() {
            self.close(index);
        }
    }

    fn read(&mut self, index: usize) {
        let Connection { state: State::Open(open), waker, failures, .. } =
            &mut self.connections[index]
        else {
            return;
        };
        let mut events = std::mem::take(&mut self.events);
        let mut is_sound = open.read(waker, &mut self.incoming, &mut events).is_ok();
        if events.iter().any(|event| matches!(event, Event::Message(..))) {
            *failures = 0;
        }
        for event in events.drain(..) {
            is_sound &= self.on_event(event);
        }
        self.events = events;
        // There may be room for more now, or a ping to answer.
        if is_sound { self.unsent.push(index) } else { self.close(index) }
    }

    /// False if the connection is of no more use.
    fn on_event(&mut self, event: Event) -> bool {
        match event {
            Event::Message(STREAM_TAG, message) => {
                let Ok(Replies { outcomes, .. }) = Replies::decode(message) else { return false };
                outcomes.into_iter().for_each(|(tag, result)| self.on_reply(tag, result));
            }
            Event::Ended(STREAM_TAG, _) => return false,
            Event::Message(tag, message) => {
                let request = self.calls.get(tag).and_then(|call| call.wire.request.as_ref());
                match request.map(|request| methods::decode(request, message)) {
                    Some(Ok(reply)) => self.finish(tag, Response::try_from(reply)),
                    Some(Err(_)) => return false,
                    None => {}
                }
            }
            // After its reply, a call is no longer there.
            Event::Ended(tag, status) => {
                let error = status.as_ref().and_then(error_from_status);
                self.finish(tag, Err(error.unwrap_or(Error::Interrupted)));
            }
        }
        true
    }

    fn on_reply(&mut self, tag: u64, result: Result<Response, Error>) {
        if let Err(Error::NotLeader { leader: Some(leader) }) = result
            && let Ok(node) = self.nodes.binary_search(&leader)
            && let Some(call) = self.calls.get(tag).filter(|call| call.redirects < MOST_REDIRECTS)
        {
            self.leaders[call.shard.0 as usize] = node;
            let connection = call.connection - call.connection % self.nodes.len() + node;
            (call.connection, call.sent_on, call.redirects) =
                (connection, None, call.redirects + 1);
            return self.enqueue(connection, tag);
        }
        self.finish(tag, result);
    }

    fn finish(&mut self, tag: u64, result: Result<Response, Error>) {
        if let Some(call) = self.calls.remove(tag) {
            self.finished.push(Completion { token: call.token, result });
        }
    }

    /// The calls that it had not sent wait for the next connection.
    fn close(&mut self, index: usize) {
        let connection = &mut self.connections[index];
        connection.failures += 1;
        self.unsent.push(index);
        if let State::Open(_) = std::mem::replace(&mut connection.state, State::Closed) {
            let sent =
                self.calls.iter().filter(|it| it.connection == index && it.sent_on.is_some());
            for tag in sent.map(|call| call.wire.tag).collect::<Vec<_>>() {
                self.finish(tag, Err(Error::Interrupted));
            }
        }
    }

    fn expire(&mut self, now: Instant) {
        loop {
            let oldest = self.calls.iter().next().filter(|call| call.deadline <= now);
            let Some(&Call { connection, sent_on, wire: v1::Call { tag, .. }, .. }) = oldest else {
                return;
            };
            if let (Some(id), State::Open(open)) =
                (sent_on, &mut self.connections[connection].state)
                && self.kind != Calls::Stream
            {
                open.session.cancel(id);
                self.unsent.push(connection);
            }
            // Only a call that was never sent is known not to have been applied.
            self.finish(tag, Err(sent_on.map_or(Error::DeadlinePassed, |_| Error::Interrupted)));
        }
    }
}
