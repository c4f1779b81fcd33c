//! The engine of the client: many calls in flight, with one owner and no task, timer or lock for
//! each call.
//!
//! ```text
//!  submit ──► Queued ──► Sent ──► completion
//!              ▲ ▲ ▲      │ │ │
//!              │ │ └──────┘ │ │  redirected
//!              │ └── Held ◄─┘ │  no known leader (see `search`)
//!              └─── Refused ◄─┘  overloaded (see `lines`)
//! ```

mod lines;
mod nodes;
mod search;
mod sweep;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::pin::Pin;
use std::time::Duration;

use flotilla_proto::{Outcome, Request, Response};
use flotilla_types::{Error, Limit, NodeId, Query, RequestId, ShardId, Token};
use foldhash::HashMap;
use tokio::sync::mpsc;
use tokio::time::{Instant, Sleep, sleep_until};

use self::lines::{Line, LineId};
pub(crate) use self::nodes::Nodes;
use self::search::Search;
use self::sweep::Detour;
use crate::calls::{Call, Calls, Held, MOST_CALLS, PATIENCE, Place, Tag};
use crate::connection::Event;
use crate::encode::encode_call;
use crate::known::Known;
use crate::options::LONGEST_TIMEOUT;
use crate::retry::{Budget, Doubts};
use crate::{ConnectError, Options, Routes, SeenEpoch};

/// How often deadlines and silence are checked.
const TICK: Duration = Duration::from_millis(50);
/// A call follows this many hints without a pause.
const FREE_REDIRECTS: u8 = 2;
const RESERVE_PARTS: usize = 8;
/// When it is full, connections stop reading.
const EVENT_QUEUE: usize = 1024;

/// The end of the call that was submitted with `token`.
#[derive(Debug)]
pub struct Completion<T> {
    pub token: T,
    pub result: Result<Response, Error>,
}

/// Takes calls with [`submit`](Self::submit), and works on them while [`drive`](Self::drive) is
/// awaited. Each ends in exactly one [`Completion`]. Calls in flight together are concurrent: they
/// may take effect in any order.
pub struct Pipeline<T> {
    options: Options,
    nodes: Nodes,
    events: mpsc::Receiver<Event>,
    calls: Calls<T>,
    searches: HashMap<ShardId, Search>,
    /// The shards whose leader was lately doubted, and when.
    doubted: HashMap<ShardId, Instant>,
    /// The latest of each shard.
    detours: HashMap<ShardId, Detour>,
    /// When a long search last succeeded, which gives the others hope.
    recovered: Instant,
    lines: HashMap<LineId, Line>,
    budget: Budget,
    doubts: Doubts,
    timers: BinaryHeap<Reverse<(Instant, Timer)>>,
    next_tick: Instant,
    /// Kept from one wait to the next, since most end with a reply, and setting it costs more than a call does.
    alarm: Pin<Box<Sleep>>,
    /// No call reaches its deadline, or runs out of patience, before this.
    next_sweep: Instant,
    finished: Vec<Completion<T>>,
    /// Whether a write of which no attempt can take effect may end as `Misdated`, and a batch as `AtStep`.
    pub(crate) tells_details: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Scout(ShardId),
    Retry(Tag),
}

impl<T> Pipeline<T> {
    /// `addrs` are as for [`Client::connect`](crate::Client::connect).
    pub async fn connect(
        addrs: &[impl AsRef<str>],
        options: Options,
    ) -> Result<Pipeline<T>, ConnectError> {
        Ok(Pipeline::new(Routes::discover(addrs, &options).await?, options))
    }

    /// Starts from routes that are already known. Use it within a Tokio runtime.
    pub fn new(routes: Routes, options: Options) -> Pipeline<T> {
        Pipeline::having_seen(routes, options, SeenEpoch::default())
    }

    pub(crate) fn having_seen(
        routes: Routes,
        mut options: Options,
        seen: SeenEpoch,
    ) -> Pipeline<T> {
        options.max_pending_calls = options.max_pending_calls.min(MOST_CALLS);
        options.timeout = options.timeout.min(LONGEST_TIMEOUT);
        let (sender, events) = mpsc::channel(EVENT_QUEUE);
        let now = Instant::now();
        Pipeline {
            nodes: Nodes::new(Known::new(routes, options.clone(), seen), sender, now),
            options,
            events,
            calls: Calls::new(),
            searches: HashMap::default(),
            doubted: HashMap::default(),
            detours: HashMap::default(),
            recovered: now,
            lines: HashMap::default(),
            budget: Budget::new(),
            doubts: Doubts::default(),
            timers: BinaryHeap::new(),
            next_tick: now + TICK,
            alarm: Box::pin(sleep_until(now)),
            next_sweep: now,
            finished: Vec::new(),
            tells_details: false,
        }
    }

    pub fn routes(&self) -> &Routes {
        self.nodes.routes()
    }

    /// A call whose caller `has_left` is not sent again, and soon completes.
    pub(crate) fn drop_calls_if(&mut self, has_left: fn(&T) -> bool) {
        self.calls.has_left = has_left;
    }

    pub(crate) fn nodes(&mut self) -> &mut Nodes {
        &mut self.nodes
    }

    /// Calls whose completions have yet to be handed out.
    pub fn pending(&self) -> usize {
        self.calls.owed() + self.finished.len()
    }

    /// Never waits. If the pipeline is full or the leader is swamped, the call completes as `Overloaded`.
    pub fn submit(&mut self, request: Request, token: T) {
        let (now, partition) = (Instant::now(), request.token());
        let shard = self.routes().tokens().shard_at(partition);
        let full = !self.has_room_for(shard) || self.nodes.is_leader_swamped(shard, now);
        let room = if full { Err(Error::Overloaded(Limit::Client)) } else { Ok(()) };
        if let Err(error) = request.validate().and(request.check_sendable()).and(room) {
            self.finished.push(Completion { token, result: Err(error) });
            return;
        }
        let is_write = matches!(request, Request::Write(_));
        let tag = self.insert(request, Some(token), partition, shard, now + self.options.timeout);
        self.start(tag, shard, is_write, now);
    }

    /// Submits a read that costs next to nothing, and that only `shard`'s leader can answer. It lists the
    /// partitions of one token, since any user who may read anything may do that.
    pub(crate) fn seek(&mut self, shard: ShardId, token: T) {
        let (now, last) = (Instant::now(), self.routes().tokens().range(shard).last);
        let cursor = last.0.to_be_bytes().to_vec().into();
        let probe = Query::ListPartitions { prefixes: vec![Default::default()], cursor, limit: 1 };
        let tag =
            self.insert(Request::Read(probe), Some(token), last, shard, now + self.options.timeout);
        self.calls.get(tag).expect("it is new").spans_shards = false;
        self.route(tag, shard, now);
    }

    /// A shard that has no leader, or a slow one, must leave room for the others. So past the limits
    /// there is a reserve, for shards that hold less than is left of it.
    #[inline]
    fn has_room_for(&self, shard: ShardId) -> bool {
        let is_sought = !self.searches.is_empty() && self.searches.contains_key(&shard);
        let fits = |all: usize, most: usize, of: fn(Held) -> usize| match is_sought {
            true => 2 * all < most,
            false => {
                all < most || all - most + of(self.calls.held_by(shard)) < most / RESERVE_PARTS
            }
        };
        fits(self.calls.len(), self.options.max_pending_calls, |it| it.calls)
            && fits(self.calls.bytes(), self.options.max_pending_bytes, |it| it.bytes)
    }

    fn insert(
        &mut self,
        request: Request,
        token: Option<T>,
        partition: Token,
        shard: ShardId,
        deadline: Instant,
    ) -> Tag {
        let is_write = matches!(request, Request::Write(_));
        let spans_shards =
            token.is_some() && matches!(request, Request::Read(Query::ListPartitions { .. }));
        let id = if let Request::Write(write) = &request { write.id } else { RequestId::NONE };
        self.calls.insert(|tag| Call {
            token,
            encoded: encode_call(tag, request).into(),
            partition,
            shard,
            began: deadline - self.options.timeout,
            deadline,
            place: Place::Held,
            failures: 0,
            redirects: 0,
            ignored_by: NodeId(0),
            doubts: None,
            unanswered_on: 0,
            received: 0,
            unary: None,
            bulk: None,
            is_write,
            spans_shards,
            id,
            in_doubt: false,
        })
    }

    /// Works until some calls have finished, and adds them to `completions`. Cancel safe.
    pub async fn drive(&mut self, completions: &mut Vec<Completion<T>>) {
        loop {
            let now = Instant::now();
            for _ in 0..self.events.len() {
                let Ok(event) = self.events.try_recv() else { break };
                self.on_event(event, now);
            }
            self.run_timers(now);
            let next_flush = self.nodes.flush(&mut self.calls, now);
            if !self.finished.is_empty() {
                if completions.is_empty() {
                    return std::mem::swap(completions, &mut self.finished);
                }
                return completions.append(&mut self.finished);
            }
            let next_timer = self.timers.peek().map(|Reverse((at, _))| *at);
            let wake = next_flush.into_iter().chain(next_timer).fold(self.next_tick, Instant::min);
            if self.alarm.deadline() != wake || self.alarm.is_elapsed() {
                self.alarm.as_mut().reset(wake);
            }
            tokio::select! {
                biased;
                Some(event) = self.events.recv() => self.on_event(event, Instant::now()),
                () = &mut self.alarm => {}
            }
        }
    }

    /// Sends a call to its shard's leader, or holds it until that is found.
    fn route(&mut self, tag: Tag, shard: ShardId, now: Instant) {
        let leader = self.nodes.leader(shard, now);
        if !self.detours.is_empty()
            && let Some(via) = self.way_round(shard, leader, now)
            && let Some(call) = self.calls.wanted(tag)
            && call.ignored_by == leader
            && !call.is_large()
            && now >= call.began + PATIENCE
            && self.nodes.link(via).is_some_and(|link| link.forward(tag, call, now))
        {
            return;
        }
        if self.searches.contains_key(&shard) || !self.send(tag, leader, now) {
            self.hold(tag, leader, now);
        }
    }

    /// False if `node` is lost or unknown.
    fn send(&mut self, tag: Tag, node: NodeId, now: Instant) -> bool {
        let queued = self.nodes.enqueue(node, tag, now);
        if queued && let Some(call) = self.calls.get(tag) {
            call.place = Place::Queued(node);
        }
        queued
    }

    fn finish(&mut self, tag: Tag, result: Result<Response, Error>) {
        if let Some(call) = self.calls.remove(tag) {
            let result = result.map_err(|error| call.verdict(error));
            if result.as_ref().is_err_and(Error::is_outcome_unknown) {
                self.doubts.insert(call.id);
            }
            self.finished.extend(call.token.map(|token| Completion { token, result }));
        }
    }

    fn on_event(&mut self, event: Event, now: Instant) {
        match event {
            Event::Opened(node, open) => self.nodes.on_opened(node, open, now),
            Event::Replies(node, replies) => {
                self.nodes.on_replies(node, &replies, now);
                self.on_replies(node, replies.outcomes, now);
            }
            Event::Unary(node, reply) => self.on_replies(node, vec![reply], now),
            Event::Closed(node, cause) => {
                if self.nodes.on_closed(node, cause) {
                    self.evacuate(node, now);
                }
            }
            Event::Refreshed => self.on_refreshed(now),
        }
    }

    fn on_refreshed(&mut self, now: Instant) {
        let before = self.routes().tokens().clone();
        let removed = self.nodes.on_refreshed(now);
        let tokens = self.nodes.routes().tokens();
        if *tokens != before {
            self.calls.reshard(tokens);
            self.end_all_searches(now);
        }
        removed.into_iter().for_each(|node| self.evacuate(node, now));
    }

    fn on_replies(&mut self, node: NodeId, replies: Vec<Outcome>, now: Instant) {
        replies.iter().for_each(|&(tag, _)| self.calls.prefetch(Tag(tag)));
        if let Some(&(success, _)) = replies.iter().rfind(|(_, result)| result.is_ok())
            && let Some(link) = self.nodes.link(node)
        {
            link.on_served(Tag(success), now);
        }
        self.credit_lines(node, &replies, now);
        replies.into_iter().for_each(|reply| self.on_reply(node, reply, now));
    }

    fn on_reply(&mut self, node: NodeId, (tag, result): Outcome, now: Instant) {
        let tag = Tag(tag);
        let Some(call) = self.calls.get(tag) else { return };
        let (shard, doubts) = (call.shard, call.doubts);
        call.unanswered_on = 0;
        match result {
            // A success is good even from an attempt that we had given up on.
            Ok(response) => {
                self.nodes.note_way(shard, call.unary.is_some() && !call.is_large(), now);
                self.budget.on_success();
                self.finish(tag, Ok(response));
                if doubts.is_some() {
                    self.nodes.set_leader(shard, node);
                }
                self.end_search(shard, node, now);
            }
            Err(error) if doubts.is_some() => self.on_opinion(tag, error, now),
            // This can only be an abandoned attempt's error, in place of the present one's, if the
            // call is already in doubt. So a mix-up costs a retry, and never a false "not applied".
            Err(error) if matches!(call.place, Place::Sent(to, _) if to == node) => {
                self.on_error(tag, node, error, now);
            }
            Err(_) => {}
        }
    }

    fn on_error(&mut self, tag: Tag, node: NodeId, error: Error, now: Instant) {
        let Some(call) = self.calls.get(tag) else { return };
        let error = match (self.tells_details, call.in_doubt) {
            (true, false) => error,
            (true, true) => error.undated(),
            (false, _) => error.plain(),
        };
        call.failures += 1;
        call.in_doubt |= call.is_write && error.is_outcome_unknown();
        let (shard, began) = (call.shard, call.began);
        if matches!(error, Error::Overloaded(limit) if limit.is_node_wide()) {
            self.nodes.on_overloaded(node, now);
        }
        match error {
            Error::NotLeader { leader } => self.redirect(tag, node, leader, now),
            Error::Overloaded(limit) => {
                self.on_refusal(tag, node, limit, now);
                self.end_search(shard, node, now);
            }
            error if error.is_retryable() => {
                if call.is_large()
                    && let Some(link) = self.nodes.link(node)
                {
                    link.distrust_bulk();
                }
                self.nodes.on_failed(node, now);
                self.hold(tag, node, now);
                self.searches.entry(shard).and_modify(|it| match error {
                    Error::Unconfirmed { .. } => it.lack_of_quorum = Some(error),
                    Error::NoQuorum => _ = it.lack_of_quorum.get_or_insert(error),
                    _ => {}
                });
            }
            // This node may be the one that is out of date, so the others are asked first.
            error if error.is_about_the_name() && !self.nodes.known.believes(&error, began) => {
                self.nodes.refresh(Some(node), now);
                self.nodes.on_failed(node, now);
                self.hold(tag, node, now);
                self.searches.entry(shard).and_modify(|it| it.wrong_name = Some(error));
            }
            error => {
                self.finish(tag, Err(error));
                self.end_search(shard, node, now);
            }
        }
    }

    /// Follows `node`'s hint, or has `node` forward the call if we cannot.
    fn redirect(&mut self, tag: Tag, node: NodeId, hint: Option<NodeId>, now: Instant) {
        let Some(call) = self.calls.get(tag) else { return };
        call.redirects = call.redirects.saturating_add(1);
        let (shard, at_once) = (call.shard, call.redirects <= FREE_REDIRECTS);
        let hint = hint.filter(|&leader| leader != node);
        let is_old = now >= call.began + PATIENCE;
        let is_replica = self.nodes.routes().replicas(shard).contains(&node);
        if is_replica && hint.is_none() {
            self.nodes.on_failed(node, now);
        }
        let hint_is_useless = hint.is_some_and(|leader| {
            let is_lost = self.nodes.link(leader).is_some_and(|link| link.is_lost());
            self.nodes.is_out_of_reach(leader, now)
                || (is_old && (is_lost || leader == call.ignored_by))
        });
        // Only a replica knows the leader. Any other node guesses, but could look for it.
        // So could a replica that is cut off from the leader.
        let needs_forwarding = hint_is_useless
            || (hint.is_none() && self.nodes.is_only_way(shard, node, now))
            || (!is_replica
                && self.nodes.has_replica_out_of_reach(shard, now)
                && hint.is_none_or(|guess| {
                    self.nodes.link(guess).is_some_and(|link| link.is_failing())
                }));
        if needs_forwarding
            && let Some(call) = self.calls.wanted(tag)
            && self.nodes.usable(node, now).is_some_and(|link| link.forward(tag, call, now))
        {
            if let Some(leader) = hint.filter(|_| hint_is_useless) {
                self.detours.insert(shard, Detour { leader, via: node, at: now });
            }
            // A leader that answers is probably only slow, and other calls should not wait for this one.
            if let Some(leader) = hint
                && self.searches.contains_key(&shard)
                && self.nodes.link(leader).is_some_and(|it| it.is_answering())
                && hint_is_useless
            {
                self.end_search(shard, node, now);
                self.nodes.set_leader(shard, leader);
            }
            return;
        }
        if let Some(leader) = hint
            && at_once
            && self.send(tag, leader, now)
        {
            self.nodes.set_leader(shard, leader);
        } else {
            self.hold(tag, node, now);
        }
    }

    fn run_timers(&mut self, now: Instant) {
        if now >= self.next_tick {
            self.tick(now);
        }
        while let Some(&Reverse((at, timer))) = self.timers.peek()
            && at <= now
        {
            self.timers.pop();
            match timer {
                Timer::Scout(shard) => self.send_scout(shard, now),
                Timer::Retry(tag) => self.end_pause(tag, now),
            }
        }
    }

    fn tick(&mut self, now: Instant) {
        // If this process was held up, the silence may be our own: read the sockets first.
        let punctual = now < self.next_tick + 2 * TICK;
        self.next_tick = now + TICK;
        self.budget.on_time_passed(TICK);
        for node in self.nodes.find_silent(punctual, now) {
            self.evacuate(node, now);
        }
        self.tend_lines(now);
        // The nodes that have our name may be back, and nothing else would show it.
        if !self.searches.is_empty() && self.routes().are_renamed() {
            self.nodes.refresh(None, now);
        }
        if std::mem::take(&mut self.calls.awaits_sweep) || now >= self.next_sweep {
            self.sweep(now);
        }
    }
}
