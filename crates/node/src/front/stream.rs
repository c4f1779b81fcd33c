//! The batched stream. A message of calls becomes one submission to the host, and the replies of
//! a turn come back as one buffer, with no task, timer or lock for each call.
//!
//! A plain message that has room goes to the host as its bytes. Any other is decoded and admitted
//! here, so that neither a hostile message nor an overload costs the host's thread anything extra.
//!
//! Requests are read only while replies are being sent, so a client that stops reading stops
//! being served, and holds a bounded amount of memory.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{self, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use flotilla_proto::{PlainMessage, v1};
use flotilla_types::{Error, TokenMap};
use futures::Stream;
use tokio_util::sync::WaitForCancellationFutureOwned;
use tonic::Status;

use super::framing::Messages;
use super::{Context, DEFAULT_TIMEOUT, Front};
use crate::clock;
use crate::encoded_replies::EncodedReplies;
use crate::host::{Calls, Client, Mailbox, Submission};

/// Calls can be two bytes long, and their refusals must fit in a message too.
const CALLS_PER_MESSAGE: usize = 100_000;

/// Its items are messages of replies. It ends once no more calls will be taken and all are answered.
pub struct Exchange {
    front: Arc<Front>,
    client: Arc<Client>,
    mailbox: Arc<Mailbox>,
    requests: Messages,
    /// Of a token of its own, since each poll takes the token's lock.
    closing: Pin<Box<WaitForCancellationFutureOwned>>,
    host_runs: bool,
    taking_requests: bool,
    unanswered: usize,
}

impl Front {
    pub(super) fn stream(
        self: &Arc<Self>,
        Context { share, allowance, pass, .. }: Context,
        requests: Messages,
    ) -> Exchange {
        Exchange {
            front: self.clone(),
            mailbox: Arc::new(Mailbox::for_stream(share.clone(), &allowance)),
            client: Arc::new(Client { share, pass }),
            requests,
            closing: Box::pin(self.closing.child_token().cancelled_owned()),
            host_runs: false,
            taking_requests: true,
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
        Poll::Ready(replies.map(|replies| Ok(replies.finish(self.front.routes_version()))))
    }
}

impl Exchange {
    fn poll_replies(
        &mut self,
        context: &mut task::Context,
    ) -> Poll<Result<Option<EncodedReplies>, Status>> {
        loop {
            if self.unanswered > 0
                && let Poll::Ready(replies) = self.mailbox.poll_encoded(context)
            {
                self.unanswered -= replies.count();
                return Poll::Ready(Ok(Some(replies)));
            }
            if !self.taking_requests {
                return if self.unanswered > 0 { Poll::Pending } else { Poll::Ready(Ok(None)) };
            }
            match self.requests.poll_next(context)? {
                Poll::Ready(Some(message)) => {
                    if let Some(replies) = self.on_message(message)? {
                        return Poll::Ready(Ok(Some(replies)));
                    }
                }
                Poll::Ready(None) => self.taking_requests = false,
                Poll::Pending => {
                    ready!(self.closing.as_mut().poll(context));
                    self.taking_requests = false;
                }
            }
        }
    }

    /// Returns what is to be said at once: refusals, or the empty answer to a ping.
    fn on_message(&mut self, message: Bytes) -> Result<Option<EncodedReplies>, Status> {
        if self.submit_plain(&message).is_some() {
            return Ok(None);
        }
        let message: v1::StreamRequest = flotilla_proto::decode(message)?;
        if message.calls.len() > CALLS_PER_MESSAGE {
            return Err(Status::invalid_argument("a message holds too many calls"));
        }
        let is_ping = message.calls.is_empty();
        let refusals = self.submit_decoded(message);
        Ok((is_ping || refusals.count() > 0).then_some(refusals))
    }

    fn submit_plain(&mut self, message: &[u8]) -> Option<()> {
        let tokens = self.tokens().ok()?;
        let message = PlainMessage::check(message).filter(|message| message.call_count() > 0)?;
        let (count, timeout_ms) = (message.call_count(), message.timeout_ms());
        self.submit(Calls::plain(message, &self.client, tokens)?, count, timeout_ms);
        Some(())
    }

    /// Returns the replies to the calls that never reach the host.
    fn submit_decoded(&mut self, message: v1::StreamRequest) -> EncodedReplies {
        let tokens = self.tokens();
        let (mut calls, mut refusals) = (Vec::new(), EncodedReplies::default());
        let mut gate = self.client.share.gate();
        for call in message.calls {
            let tokens = tokens.as_ref().map_err(|error| (call.tag, error.clone()));
            match tokens.and_then(|tokens| self.client.admit(call, tokens, &mut gate)) {
                Ok(call) => calls.push(call),
                Err((tag, error)) => refusals.push(&v1::Reply::new(tag, error)),
            }
        }
        // The calls must be charged before the host can repay them.
        drop(gate);
        if let count @ 1.. = calls.len() {
            self.submit(Calls::Admitted(calls), count, message.timeout_ms);
        }
        refusals
    }

    fn submit(&mut self, calls: Calls, count: usize, timeout_ms: u32) {
        let timeout = match timeout_ms {
            0 => DEFAULT_TIMEOUT,
            milliseconds => Duration::from_millis(milliseconds.into()),
        };
        self.unanswered += count;
        let (deadline, reply_to) = (clock::moment() + timeout, self.mailbox.clone());
        self.front.host.submit(Submission { calls, deadline, reply_to });
    }

    /// Looked up for each message, since a stream outlasts many maps.
    fn tokens(&mut self) -> Result<TokenMap, Error> {
        if !self.host_runs {
            self.front.host.check_running()?;
            self.host_runs = true;
        }
        self.front.with_membership(|membership| membership.map.tokens().clone())
    }
}
