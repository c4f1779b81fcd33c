//! Clients, and the front end that stands between them and a host.
//!
//! A call is retried with the same request id until it has an answer or its client gives up. Clients
//! reach every running node whatever the partitions, and remember leaders for too long, so deposed
//! leaders get plenty of requests.

use std::collections::BTreeMap;
use std::time::Duration;

use flotilla_multiraft::subscribe::StreamId;
use flotilla_multiraft::{Operation, Reply, Request, Ticket};
use flotilla_shard::Command;
use flotilla_types::{
    Answer, Effects, Error, Limit, Moment, NodeId, Query, ShardId, Write, limits,
};

use crate::check::{ReadRecord, Tick, WriteNo, is_decision};
use crate::coverage::Rare;
use crate::dice::{ms, secs, us};
use crate::driver::ProcessEvent;
use crate::redating::Redating;
use crate::sim::{Event, Sim};
use crate::trace::trace;

const CLIENTS: u64 = 3;
/// How long a story's calls keep trying.
const STORY_PATIENCE: Duration = secs(10);

#[derive(Clone, Debug)]
pub(crate) enum Ask {
    Write(WriteNo),
    Read(Query),
}

/// Who waits for the reply.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Asker {
    Call { client: u64, call: u64, attempt: u32 },
    Follower { stream: StreamId, id: u64 },
    Nobody,
}

#[derive(Debug)]
pub(crate) struct Attempt {
    pub asker: Asker,
    pub shard: ShardId,
    pub ask: Ask,
    pub timeout: Duration,
}

struct Call {
    client: u64,
    shard: ShardId,
    ask: Ask,
    attempt: u32,
    give_up_at: Moment,
}

pub(crate) enum ClientEvent {
    /// The steady load's next call.
    Load,
    /// One call of a burst.
    Extra,
    Retry {
        call: u64,
        attempt: u32,
    },
    Reply {
        call: u64,
        attempt: u32,
        from: NodeId,
        reply: Reply,
    },
}

#[derive(Default)]
pub(crate) struct Clients {
    calls: BTreeMap<u64, Call>,
    /// Numbers calls, tickets and subscriptions.
    serial: u64,
    /// Where each client thinks each shard's leader is.
    hints: BTreeMap<(u64, ShardId), NodeId>,
    /// The call that a story waits for, and its latest reply.
    awaited: (u64, Option<Reply>),
    refusals: BTreeMap<Limit, usize>,
    /// The calls of [`Sim::send_as`] that are open, with their deadlines.
    lone_writes: BTreeMap<u64, (WriteNo, Moment)>,
    timely: Vec<WriteNo>,
    pub redating: Option<Redating>,
}

impl Clients {
    pub fn open_calls(&self) -> usize {
        self.calls.len()
    }

    pub fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }
}

impl Sim {
    /// Sends a write, with retries, and runs until it has an outcome or ten seconds have passed.
    pub fn call(&mut self, write: WriteNo) -> Result<Effects, Error> {
        match self.await_call(self.shard_of_write(write), Ask::Write(write))? {
            Reply::Written(written) => Ok(written.effects),
            _ => unreachable!("replies are checked against their requests"),
        }
    }

    /// The same for a read.
    pub fn read(&mut self, query: Query) -> Result<Answer, Error> {
        match self.await_call(self.shard_of(query.partition()), Ask::Read(query))? {
            Reply::Answer(answer) => Ok(answer),
            _ => unreachable!("replies are checked against their requests"),
        }
    }

    /// Sends a write to one node, once. The client never hears the reply.
    pub fn send_to(&mut self, node: NodeId, write: WriteNo) {
        self.send_with_timeout(node, write, secs(5));
    }

    pub fn send_with_timeout(&mut self, node: NodeId, write: WriteNo, timeout: Duration) {
        let (shard, ask) = (self.shard_of_write(write), Ask::Write(write));
        self.send_attempt(node, Attempt { asker: Asker::Nobody, shard, ask, timeout });
    }

    /// The same for a read. The answer, if there is one, is judged with all the others.
    pub fn ask(&mut self, node: NodeId, query: Query) {
        let (shard, ask) = (self.shard_of(query.partition()), Ask::Read(query));
        self.send_attempt(node, Attempt { asker: Asker::Nobody, shard, ask, timeout: secs(5) });
    }

    /// Like [`Self::send_to`], but on the connection of `client`, and so subject to admission.
    pub fn send_as(&mut self, client: u64, node: NodeId, write: WriteNo) {
        self.send_as_with_timeout(client, node, write, secs(5));
    }

    pub fn send_as_with_timeout(
        &mut self,
        client: u64,
        node: NodeId,
        write: WriteNo,
        timeout: Duration,
    ) {
        self.send_once(client, node, self.shard_of_write(write), Ask::Write(write), timeout);
    }

    /// The same for a read.
    pub fn ask_as(&mut self, client: u64, node: NodeId, query: Query) {
        self.send_once(client, node, self.shard_of(query.partition()), Ask::Read(query), secs(5));
    }

    fn send_once(
        &mut self,
        client: u64,
        node: NodeId,
        shard: ShardId,
        ask: Ask,
        timeout: Duration,
    ) {
        let call = self.clients.next_serial();
        if let Ask::Write(write) = ask {
            self.clients.lone_writes.insert(call, (write, self.now() + timeout));
        }
        let asker = Asker::Call { client, call, attempt: 1 };
        self.send_attempt(node, Attempt { asker, shard, ask, timeout });
    }

    /// How many requests all nodes have refused at `limit`.
    pub fn refusals(&self, limit: Limit) -> usize {
        self.clients.refusals.get(&limit).copied().unwrap_or(0)
    }

    /// The writes of [`Self::send_as`] that have had their outcome within an attempt's timeout, since
    /// this was last called. A caller that had left would have heard nothing.
    pub fn take_timely(&mut self) -> Vec<WriteNo> {
        std::mem::take(&mut self.clients.timely)
    }

    /// Whether some host has acknowledged `write`, heard or not.
    pub fn is_acknowledged(&self, write: WriteNo) -> bool {
        matches!(self.history.writes[write.0].outcome, Some((_, Ok(_))))
    }

    pub(crate) fn shard_of_write(&self, write: WriteNo) -> ShardId {
        self.shard_of(&self.history.writes[write.0].write.partition)
    }

    fn await_call(&mut self, shard: ShardId, ask: Ask) -> Result<Reply, Error> {
        let call = self.start_call(shard, ask, STORY_PATIENCE);
        self.clients.awaited = (call, None);
        self.run_until(ms(1), 2 * STORY_PATIENCE, |sim| !sim.clients.calls.contains_key(&call));
        match self.clients.awaited.1.take() {
            Some(Reply::Failed(error)) => Err(error.plain()),
            Some(reply) => Ok(reply),
            None => Err(Error::Interrupted),
        }
    }

    pub(crate) fn start_call(&mut self, shard: ShardId, ask: Ask, patience: Duration) -> u64 {
        let (call, client) = (self.clients.next_serial(), self.dice.within(1..=CLIENTS));
        let give_up_at = self.now() + patience;
        self.clients.calls.insert(call, Call { client, shard, ask, attempt: 0, give_up_at });
        self.attempt(call);
        call
    }

    fn attempt(&mut self, number: u64) {
        let call = self.clients.calls.get_mut(&number).expect("the call is open");
        call.attempt += 1;
        let Call { client, attempt, shard, .. } = *call;
        let ask = call.ask.clone();
        // A hint is good for one attempt. An answer renews it.
        let hint = self.clients.hints.remove(&(client, shard));
        let node = match hint {
            Some(node) => node,
            None if self.dice.chance(0.9) => self.dice.pick(self.map.replicas(shard)),
            None => self.dice.pick(&self.nodes()),
        };
        if attempt == 1 {
            self.clients.hints.insert((client, shard), node);
        }
        let hasty = self.dice.chance(0.05);
        let timeout =
            if hasty { self.dice.span(us(100), ms(50)) } else { self.dice.span(ms(300), secs(1)) };
        if !self.dice.chance(self.shape.client_loss) {
            let asker = Asker::Call { client, call: number, attempt };
            self.send_attempt(node, Attempt { asker, shard, ask, timeout });
        } else if let Ask::Write(write) = ask {
            self.count_attempt(write);
        }
        let wait = if self.host(node).is_some() { timeout } else { timeout / 8 };
        self.agenda.after(wait, Event::Client(ClientEvent::Retry { call: number, attempt }));
    }

    fn send_attempt(&mut self, node: NodeId, attempt: Attempt) {
        if let Ask::Write(write) = attempt.ask {
            self.count_attempt(write);
        }
        let delay = self.dice.span(us(10), self.shape.network.live_delay);
        let machine = self.machine_for_client(node);
        self.plan(machine, delay, ProcessEvent::Request(attempt));
    }

    pub(crate) fn on_client_event(&mut self, event: ClientEvent) {
        match event {
            ClientEvent::Load => self.continue_load(),
            ClientEvent::Extra => self.start_random_call(),
            ClientEvent::Retry { call, attempt } => match self.clients.calls.get(&call) {
                Some(open) if open.attempt != attempt => {}
                Some(open) if self.now() < open.give_up_at => self.attempt(call),
                _ => drop(self.clients.calls.remove(&call)),
            },
            ClientEvent::Reply { call, attempt, from, reply } => {
                self.hear(call, attempt, from, reply)
            }
        }
    }

    fn hear(&mut self, number: u64, attempt: u32, from: NodeId, reply: Reply) {
        if let Some((write, deadline)) = self.clients.lone_writes.remove(&number)
            && matches!(reply, Reply::Written(_) | Reply::Failed(Error::GuardFailed { .. }))
            && self.now() <= deadline
        {
            self.clients.timely.push(write);
        }
        let Some(call) = self.clients.calls.get(&number) else { return };
        let (route, ask) = ((call.client, call.shard), call.ask.clone());
        if let (&Ask::Write(write), Reply::Failed(error)) = (&ask, &reply)
            && self.redate_after(write, error)
        {
            self.clients.hints.insert(route, from);
            let retry = ClientEvent::Retry { call: number, attempt };
            return self.agenda.after(us(100), Event::Client(retry));
        }
        match &reply {
            Reply::Failed(error) if error.is_retryable() => {
                match error {
                    Error::NotLeader { leader: Some(leader) } => {
                        self.clients.hints.insert(route, *leader)
                    }
                    _ => self.clients.hints.remove(&route),
                };
                let pause = self
                    .dice
                    .span(us(100), ms(4 << attempt.min(7)))
                    .max(ms(10) * (attempt - 1).min(10));
                self.agenda
                    .after(pause, Event::Client(ClientEvent::Retry { call: number, attempt }));
            }
            _ => {
                self.workload.learn(&ask, &reply, &self.history);
                self.clients.hints.insert(route, from);
                self.clients.calls.remove(&number);
            }
        }
        if self.clients.awaited.0 == number {
            self.clients.awaited.1 = Some(reply);
        }
    }

    /// Hands a request to the host, if there is room for it.
    pub(crate) fn admit(&mut self, node: NodeId, attempt: Attempt) {
        let began = self.history.tick(self.now());
        let ticket = Ticket { caller: 0, tag: self.clients.next_serial() };
        let operation = match &attempt.ask {
            Ask::Read(query) => Operation::Read(query.clone()),
            Ask::Write(write) => {
                let id = self.present_id(*write);
                let record = &mut self.history.writes[write.0];
                record.attempts.push(began);
                Operation::Write(Command::write(&Write { id, ..record.write.clone() }))
            }
        };
        trace!(
            self,
            Everything, "n{node} s{} request {}: {:?}", attempt.shard, ticket.tag, attempt.ask
        );
        let deadline = self.host_clocks(node).moment + attempt.timeout;
        let now = self.now();
        let (process, shard) = (self.machines[node].running(), attempt.shard);
        let request = Request { ticket, shard, deadline, operation };
        let verdict = process.front_end.admit(&attempt, request, now);
        process.pending.insert(ticket.tag, (attempt, began));
        match verdict {
            Some(verdict) => self.follow_verdict(node, verdict),
            None => self.release_requests(node),
        }
    }

    /// Gives the host what no longer has to wait at its turnstile.
    pub(crate) fn release_requests(&mut self, node: NodeId) {
        let now = self.now();
        let released = self.machines[node].running().front_end.release(now);
        released.into_iter().for_each(|verdict| self.follow_verdict(node, verdict));
    }

    fn follow_verdict(&mut self, node: NodeId, verdict: crate::admission::Verdict) {
        match verdict {
            Ok(request) => self.give_request(node, request),
            Err((ticket, limit)) => {
                self.coverage.hit(Rare::NotAdmitted);
                let ended = self.history.tick(self.now());
                self.on_reply(node, ticket, Reply::Failed(Error::Overloaded(limit)), ended);
            }
        }
    }

    /// Records a host's reply, and sends it on.
    pub(crate) fn on_reply(&mut self, node: NodeId, ticket: Ticket, reply: Reply, ended: Tick) {
        trace!(self, Everything, "n{node} reply {}: {:.300}", ticket.tag, format!("{reply:?}"));
        let (_, is_retry) = ticket.split_retry();
        if let Reply::Failed(Error::Overloaded(limit)) = reply {
            *self.clients.refusals.entry(limit).or_default() += 1;
        }
        let now = self.now();
        let process = self.machines[node].running();
        process.front_end.on_reply(ticket.tag, &reply, is_retry, now);
        let Some((attempt, began)) = process.pending.remove(&ticket.tag) else {
            panic!("node {node} replied twice to one request: {reply:?}");
        };
        match (attempt.ask, &reply) {
            (Ask::Write(write), Reply::Written(written)) => {
                self.coverage.hit_if(self.is_acknowledged(write), Rare::RetryAnswered);
                self.history.acknowledged(
                    write,
                    self.machines[node].id,
                    attempt.shard,
                    written,
                    ended,
                );
            }
            (ask, Reply::Failed(error @ Error::ForeignPosition { resume_from })) => {
                self.note_foreign_position(&ask, attempt.shard, *resume_from);
                if let Ask::Write(write) = ask {
                    self.history.decided(write, Err(error.clone()), ended);
                }
            }
            (Ask::Write(write), Reply::Failed(error)) => {
                self.check_refusal(node, write, &error.clone().plain());
                self.history.failed(write, error, began, ended);
            }
            (Ask::Read(query), Reply::Answer(answer)) => {
                if let Answer::Log(page) = answer {
                    let bytes: usize = page.records.iter().map(|it| it.value.len()).sum();
                    self.coverage.hit_if(bytes > limits::PAGE_BYTES, Rare::PageFull);
                }
                self.history.reads.push(ReadRecord { query, answer: answer.clone(), began, ended });
            }
            (Ask::Read(_), Reply::Failed(error)) if error.is_retryable() => {}
            (ask, _) => panic!("node {node} answered {ask:?} with {reply:?}"),
        }
        match attempt.asker {
            Asker::Call { call, attempt, .. } if !self.dice.chance(self.shape.client_loss) => {
                let delay = self.dice.span(us(10), self.shape.network.live_delay);
                let from = self.machines[node].id;
                self.agenda
                    .after(delay, Event::Client(ClientEvent::Reply { call, attempt, from, reply }));
            }
            Asker::Follower { stream, id } => self.on_subscribers_read(stream, id, reply),
            _ => {}
        }
    }

    /// No clock may make an id expire early, and one alone must not make a right id seem future.
    fn check_refusal(&mut self, node: NodeId, write: WriteNo, error: &Error) {
        let made = self.present_id(write).time();
        let path = match error {
            Error::ExpiredRequestId => {
                let (age, window) = (self.true_time() - made, self.shape.config.request_id_window);
                assert!(
                    age + 2 * self.shape.clock_skew >= window,
                    "node {node} called an id of {age:?} expired"
                );
                Rare::IdExpired
            }
            Error::FutureRequestId => {
                let shard = self.shard_of(&self.history.writes[write.0].write.partition);
                assert!(
                    made > self.true_time() || self.may_be_misled(node, shard),
                    "node {node} said that a past id is from the future"
                );
                Rare::IdFromFuture
            }
            Error::Interrupted => Rare::Interrupted,
            Error::NoQuorum | Error::Unconfirmed { .. } => Rare::NoQuorum,
            Error::Overloaded(_) => Rare::Overloaded,
            Error::DiskFull => Rare::DiskFull,
            Error::DeadlinePassed => Rare::DeadlinePassed,
            Error::NotLeader { .. } => return,
            _ if is_decision(error) => Rare::GuardFailed,
            _ => panic!("node {node} refused a valid write: {error}"),
        };
        self.coverage.hit(path);
    }
}
