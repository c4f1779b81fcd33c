//! The batched stream. A message of calls becomes one submission to the host, and the replies of
//! a turn come back as one buffer, with no task, timer or lock for each call.
//!
//! As much of a plain message as has room goes to the host as its bytes. Any other is decoded
//! here, so that neither a hostile message nor an overload costs the host's thread anything extra.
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
use flotilla_types::{Error, TokenMap};
use futures::Stream;
use tokio_util::sync::WaitForCancellationFutureOwned;
use tonic::Status;

use super::framing::Messages;
use super::paced_refusals::PacedRefusals;
use super::{Context, DEFAULT_TIMEOUT, Front};
use crate::clock;
use crate::encoded_replies::EncodedReplies;
use crate::host::{Call, Calls, Mailbox, Submission};
use crate::limits::refusals::{self, refuse};

/// Calls can be two bytes long, and their refusals must fit in a message too.
const CALLS_PER_MESSAGE: usize = 100_000;

/// Its items are messages of replies. It ends once no more calls will be taken and all are answered.
/// So an error that ends it speaks only for the calls that it never took.
pub struct Exchange {
    front: Arc<Front>,
    account: Arc<Account>,
    /// `None` on a node that is not secured.
    pass: Option<Arc<Pass>>,
    mailbox: Arc<Mailbox>,
    refusals: PacedRefusals,
    requests: Messages,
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
    pub(super) fn stream(
        self: &Arc<Self>,
        Context { account, buffers, pass, .. }: Context,
        requests: Messages,
    ) -> Exchange {
        Exchange {
            front: self.clone(),
            mailbox: Arc::new(Mailbox::for_stream(&buffers)),
            refusals: PacedRefusals::new(buffers.permit()),
            account,
            pass,
            requests,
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
        let replies = ready!(self.poll_replies(context))?;
        let (routes_version, epoch) = self.front.routes_version_and_epoch();
        Poll::Ready(replies.map(|replies| Ok(replies.finish(routes_version, epoch))))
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
        let tokens = self.tokens();
        if let Some(mut message) = PlainMessage::check(&message) {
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
            let bytes = message.byte_count() + count * OVERHEAD_BYTES;
            match self.account.admit(Load { requests: count, bytes }) {
                Ok(admitted) => {
                    let (timeout_ms, pass) = (message.timeout_ms(), self.pass.clone());
                    let calls = Calls::Plain { message, pass, tokens };
                    return self.submit(calls, admitted, count, timeout_ms);
                }
                Err(limit) => {
                    let room = self.account.room();
                    let fitting = room.requests.min(room.bytes * count / bytes).min(count - 1);
                    refusals::count(limit, count - fitting);
                    self.refusals
                        .waiting
                        .push_all(message.split_off(fitting), Error::Overloaded(limit));
                }
            }
        }
    }

    fn submit_decoded(&mut self, message: v1::StreamRequest, tokens: Result<TokenMap, Error>) {
        let mut admitted = self.account.admit(Load::default()).expect("nothing always fits");
        let mut admit = |call: v1::Call| {
            let tag = call.tag;
            self.account.check(Load::one(OVERHEAD_BYTES)).map_err(|limit| (tag, refuse(limit)))?;
            let tokens = tokens.as_ref().map_err(|error| (tag, error.clone()))?;
            let call = Call::check(call, self.pass.as_deref(), tokens)?;
            admitted.add(call.operation.cost()).map(|()| call).map_err(|limit| (tag, refuse(limit)))
        };
        let mut calls = Vec::new();
        for call in message.calls {
            match admit(call) {
                Ok(call) => calls.push(call),
                Err((tag, error)) => self.refusals.waiting.push(&v1::Reply::new(tag, error)),
            }
        }
        if let count @ 1.. = calls.len() {
            self.submit(Calls::Checked(calls), admitted, count, message.timeout_ms);
        }
    }

    fn submit(&mut self, calls: Calls, admitted: Admitted, count: usize, timeout_ms: u32) {
        let timeout = match timeout_ms {
            0 => DEFAULT_TIMEOUT,
            milliseconds => Duration::from_millis(milliseconds.into()),
        };
        self.unanswered += count;
        let (deadline, reply_to) = (clock::moment() + timeout, self.mailbox.clone());
        self.front.host.submit(Submission { calls, admitted, deadline, reply_to });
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
