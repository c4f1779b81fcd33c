//! The batched stream. Calls are [gathered](super::gathering) into one submission for each worker, and
//! the replies of a turn come back as one buffer, with no task, timer or lock for each call.
//!
//! The calls that find no room are [shed](shedding) first. What is left of a plain message goes to the
//! workers as its bytes. Any other is decoded here, so that neither a hostile message nor an overload costs a loop anything extra.
//!
//! Requests are read only while replies are being sent, so a client that stops reading stops
//! being served, and holds a bounded amount of memory.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{self, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use flotilla_multiraft::admission::{Account, Admitted, Load, OVERHEAD_BYTES};
use flotilla_proto::{PlainMessage, v1};
use flotilla_security::Pass;
use flotilla_types::{Error, Limit, TokenMap};
use futures::Stream;
use tokio_util::sync::WaitForCancellationFutureOwned;
use tonic::Status;

use super::framing::Messages;
use super::gathering::{Gathering, cost_of};
use super::paced_refusals::PacedRefusals;
use super::shedding::{self, Room, Shed};
use crate::api::grpc::encoded_replies::EncodedReplies;
use crate::api::{CallerName, Context, DEFAULT_TIMEOUT, Front};
use crate::driver::{Call, Mailbox};
use crate::os::clock;
use crate::server::limits::refusals::{self, refuse};

/// Calls can be two bytes long, and their refusals must fit in a message too.
const CALLS_PER_MESSAGE: usize = 100_000;
/// With a tag and a partition. Shorter ones that do not fit are refused later, and are cheap to decode.
const SHORTEST_CALL_BYTES: usize = 16;

/// Its items are messages of replies. It ends once no more calls will be taken and all are answered.
/// So an error that ends it speaks only for the calls that it never took.
pub struct Exchange {
    front: Arc<Front>,
    account: Arc<Account>,
    /// `None` on a node that is not secured.
    pass: Option<Arc<Pass>>,
    name: CallerName,
    mailbox: Arc<Mailbox>,
    refusals: PacedRefusals,
    requests: Messages,
    /// Only while the stream is being polled.
    gathering: Option<Box<Gathering>>,
    /// Of a token of its own, since each poll takes the token's lock.
    closing: Pin<Box<WaitForCancellationFutureOwned>>,
    awaits_closing: bool,
    host_runs: bool,
    taking_requests: bool,
    /// Why no more are taken, if a message was refused.
    failure: Option<Status>,
    unanswered: usize,
}

impl Front {
    pub(in crate::api) fn stream(
        self: &Arc<Self>,
        Context { account, buffers, pass, name, .. }: Context,
        requests: Messages,
    ) -> Exchange {
        Exchange {
            front: self.clone(),
            mailbox: Arc::new(Mailbox::for_stream(&buffers)),
            refusals: PacedRefusals::new(buffers.permit()),
            account,
            pass,
            name,
            requests,
            gathering: None,
            closing: Box::pin(self.closing.child_token().cancelled_owned()),
            awaits_closing: false,
            host_runs: false,
            taking_requests: true,
            failure: None,
            unanswered: 0,
        }
    }
}

impl Stream for Exchange {
    type Item = Result<Bytes, Status>;

    fn poll_next(
        mut self: Pin<&mut Self>,
        context: &mut task::Context,
    ) -> Poll<Option<Self::Item>> {
        let replies = self.poll_replies(context);
        self.submit_gathered();
        let replies = ready!(replies)?;
        let (routes_version, epoch) = self.front.routes_version_and_epoch();
        let gather_micros = self.front.host.gather_micros.load(Relaxed);
        Poll::Ready(replies.map(|replies| Ok(replies.finish(routes_version, epoch, gather_micros))))
    }
}

impl Exchange {
    fn poll_replies(
        &mut self,
        context: &mut task::Context,
    ) -> Poll<Result<Option<EncodedReplies>, Status>> {
        loop {
            if let Poll::Ready(refusals) = self.refusals.poll_due(context) {
                return Poll::Ready(Ok(Some(refusals)));
            }
            if self.unanswered > 0
                && let Poll::Ready((replies, refusals)) = self.mailbox.poll_encoded(context)
            {
                self.unanswered -= replies.count() + refusals.count();
                self.refusals.waiting.append(refusals);
                if replies.count() > 0 {
                    return Poll::Ready(Ok(Some(replies)));
                }
                continue;
            }
            if !self.taking_requests {
                let is_done = self.unanswered == 0 && self.refusals.is_empty();
                return match is_done {
                    true => Poll::Ready(self.failure.take().map_or(Ok(None), Err)),
                    false => Poll::Pending,
                };
            }
            match self.requests.poll_next(context) {
                Poll::Ready(Ok(Some(message))) => match self.on_message(message) {
                    Ok(0) => return Poll::Ready(Ok(Some(EncodedReplies::default()))),
                    Ok(_) => {}
                    Err(failure) => self.fail(failure),
                },
                Poll::Ready(Ok(None)) => self.taking_requests = false,
                Poll::Ready(Err(failure)) => self.fail(failure),
                Poll::Pending => {
                    ready!(self.poll_closing(context));
                    self.taking_requests = false;
                }
            }
        }
    }

    /// What else the client has sent is dropped, so that it holds no memory and no window meanwhile.
    fn fail(&mut self, failure: Status) {
        (self.taking_requests, self.failure) = (false, Some(failure));
        self.requests = Messages::new(Default::default());
    }

    /// A call keeps its waker, so until the node retires there is no need to look again.
    fn poll_closing(&mut self, context: &mut task::Context) -> Poll<()> {
        if std::mem::replace(&mut self.awaits_closing, true) && !self.front.retiring.load(Relaxed) {
            return Poll::Pending;
        }
        self.closing.as_mut().poll(context)
    }

    /// Returns how many calls it had. With none it is a ping.
    fn on_message(&mut self, message: Bytes) -> Result<usize, Status> {
        let Some(Shed { kept, refused_tags }) = self.shed(&message) else {
            return self.take_calls(message);
        };
        // First, since a message that is malformed gets no replies.
        let count = self.take_calls(kept.into())? + refused_tags.len();
        refusals::count(Limit::Requests, refused_tags.len());
        self.refusals
            .waiting
            .push_all(refused_tags.into_iter(), Error::Overloaded(Limit::Requests));
        Ok(count)
    }

    fn shed(&mut self, message: &[u8]) -> Option<Shed> {
        let calls = self.account.room().requests;
        let is_roomy = calls >= message.len() / SHORTEST_CALL_BYTES && !self.account.limits_waits();
        if is_roomy || self.front.host.is_cut_off() {
            return None;
        }
        let timeout = timeout_of(shedding::timeout_ms(message)?);
        let room = Room { calls, writes: self.account.room_for_writes(timeout) };
        let shed =
            shedding::shed(message, room, CALLS_PER_MESSAGE, |id| self.account.let_retry_pass(id))?;
        if room.writes < room.calls {
            self.account.on_refused_writes();
            self.refusals.slow_down(timeout);
        }
        Some(shed)
    }

    fn take_calls(&mut self, message: Bytes) -> Result<usize, Status> {
        let tokens = self.tokens();
        // Only a decoded call can be judged by its shard.
        if !self.name.may_be_refused()
            && let Some(mut message) = PlainMessage::check(&message)
        {
            let count = message.call_count();
            match tokens {
                Ok(tokens) => self.submit_plain(message, tokens),
                Err(error) => self.refusals.waiting.push_all(message.split_off(0), error),
            }
            return Ok(count);
        }
        let message: v1::StreamRequest = flotilla_proto::decode(message)?;
        let count = message.calls.len();
        if count > CALLS_PER_MESSAGE {
            return Err(Status::invalid_argument("a message holds too many calls"));
        }
        self.submit_decoded(message, tokens);
        Ok(count)
    }

    /// Of the calls that do not fit, only the tags are read.
    fn submit_plain(&mut self, mut message: PlainMessage, tokens: TokenMap) {
        while let count @ 1.. = message.call_count() {
            let cost = cost_of(&message);
            match self.account.admit(cost) {
                Ok(admitted) => return self.gather(&message, admitted, tokens),
                Err(limit) => {
                    let room = self.account.room();
                    let fitting = room.requests.min(room.bytes * count / cost.bytes).min(count - 1);
                    refusals::count(limit, count - fitting);
                    self.refusals
                        .waiting
                        .push_all(message.split_off(fitting), Error::Overloaded(limit));
                }
            }
        }
    }

    fn gather(&mut self, message: &PlainMessage, admitted: Admitted, tokens: TokenMap) {
        let timeout = timeout_of(message.timeout_ms());
        let deadline = clock::moment() + timeout;
        if self.gathering.as_ref().is_some_and(|it| !it.can_take(deadline, timeout)) {
            self.submit_gathered();
        }
        let begin = || Box::new(Gathering::new(tokens, self.front.host.workers()));
        self.gathering.get_or_insert_with(begin).add(message, admitted, deadline);
        self.unanswered += message.call_count();
    }

    fn submit_gathered(&mut self) {
        if let Some(gathering) = self.gathering.take() {
            self.front.host.submit_sorted(gathering.into_submissions(&self.pass, &self.mailbox));
        }
    }

    fn submit_decoded(&mut self, message: v1::StreamRequest, tokens: Result<TokenMap, Error>) {
        let mut admitted = self.account.admit(Load::default()).expect("nothing always fits");
        let mut admit = |call: v1::Call| {
            let tag = call.tag;
            self.account.check(Load::one(OVERHEAD_BYTES)).map_err(|limit| (tag, refuse(limit)))?;
            let tokens = tokens.as_ref().map_err(|error| (tag, error.clone()))?;
            let call = Call::check(call, self.pass.as_deref(), tokens)?;
            self.name.check_shard(call.shard).map_err(|error| (tag, error))?;
            admitted.add(call.operation.cost()).map(|()| call).map_err(|limit| (tag, refuse(limit)))
        };
        let mut calls = Vec::new();
        for call in message.calls {
            match admit(call) {
                Ok(call) => calls.push(call),
                Err((tag, error)) => self.refusals.waiting.push_all([tag].into_iter(), error),
            }
        }
        // First, so that each shard gets its calls in the order of the stream.
        self.submit_gathered();
        self.unanswered += calls.len();
        let deadline = clock::moment() + timeout_of(message.timeout_ms);
        self.front.host.submit(calls, admitted, deadline, &self.mailbox);
    }

    /// Looked up for each message, since a stream outlasts many maps.
    fn tokens(&mut self) -> Result<TokenMap, Error> {
        if !self.host_runs {
            self.front.host.check_running()?;
            self.host_runs = true;
        }
        if self.front.host.is_cut_off() {
            return Err(Error::NoQuorum);
        }
        self.front.with_membership(|membership| membership.map.tokens().clone())
    }
}

fn timeout_of(timeout_ms: u32) -> Duration {
    match timeout_ms {
        0 => DEFAULT_TIMEOUT,
        milliseconds => Duration::from_millis(milliseconds.into()),
    }
}
