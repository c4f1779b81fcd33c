//! The batched stream. A message of calls becomes one submission to the host, and the replies of
//! a turn become one message, with no task, timer or lock for each call.
//!
//! Requests are read only while replies are being sent, so a client that stops reading stops
//! being served, and holds a bounded amount of memory.

use std::sync::Arc;
use std::time::Duration;

use flotilla_multiraft::Reply;
use flotilla_proto::{Request, v1};
use flotilla_security::Pass;
use flotilla_types::Error;
use futures::stream::{BoxStream, StreamExt};
use tonic::Status;

use super::framing::Messages;
use super::{Context, DEFAULT_TIMEOUT, Front, authorise, call_for};
use crate::admission::{Gate, Share};
use crate::clock;
use crate::host::{Call, Mailbox, Submission};

/// Calls can be two bytes long, and their refusals must fit in a message too.
const CALLS_PER_MESSAGE: usize = 100_000;

struct Exchange {
    front: Arc<Front>,
    share: Arc<Share>,
    pass: Option<Arc<Pass>>,
    mailbox: Arc<Mailbox>,
    requests: Messages,
    taking_requests: bool,
    unanswered: usize,
}

impl Front {
    pub(super) fn stream(
        self: &Arc<Self>,
        Context { share, allowance, pass, .. }: Context,
        requests: Messages,
    ) -> BoxStream<'static, Result<v1::StreamReply, Status>> {
        let mailbox = Arc::new(Mailbox::charged_to(share.clone()).within(&allowance));
        let front = self.clone();
        let exchange = Exchange {
            front,
            share,
            pass,
            mailbox,
            requests,
            taking_requests: true,
            unanswered: 0,
        };
        futures::stream::try_unfold(Box::new(exchange), |mut exchange| async {
            let Some(replies) = exchange.next_replies().await? else { return Ok(None) };
            let membership = exchange.front.membership();
            let routes_version = membership.map_or(0, |membership| membership.map.version());
            Ok(Some((v1::StreamReply { replies, routes_version }, exchange)))
        })
        .boxed()
    }
}

impl Exchange {
    /// `None` once no more calls will be taken and all are answered.
    async fn next_replies(&mut self) -> Result<Option<Vec<v1::Reply>>, Status> {
        loop {
            tokio::select! {
                biased;
                replies = self.mailbox.collect(), if self.unanswered > 0 => {
                    self.unanswered -= replies.len();
                    return Ok(Some(replies.into_iter().map(encode).collect()));
                }
                message = self.requests.next::<v1::StreamRequest>(), if self.taking_requests => match message? {
                    None => self.taking_requests = false,
                    Some(ping) if ping.calls.is_empty() => return Ok(Some(Vec::new())),
                    Some(message) if message.calls.len() > CALLS_PER_MESSAGE => {
                        return Err(Status::invalid_argument("a message holds too many calls"));
                    }
                    Some(message) => {
                        let refusals = self.submit(message);
                        if !refusals.is_empty() {
                            return Ok(Some(refusals));
                        }
                    }
                },
                () = self.front.closing.cancelled(), if self.taking_requests => {
                    self.taking_requests = false;
                }
                else => return Ok(None),
            }
        }
    }

    /// Returns the replies to the calls that never reach the host.
    fn submit(&mut self, message: v1::StreamRequest) -> Vec<v1::Reply> {
        let timeout = match message.timeout_ms {
            0 => DEFAULT_TIMEOUT,
            milliseconds => Duration::from_millis(milliseconds.into()),
        };
        let membership = self.front.host.check_running().and_then(|()| self.front.membership());
        let shard_count = membership.map(|membership| membership.map.shard_count());

        let (mut calls, mut refusals) = (Vec::with_capacity(message.calls.len()), Vec::new());
        let mut gate = self.share.gate();
        for call in message.calls {
            let tag = call.tag;
            match shard_count.clone().and_then(|shards| self.admit(call, shards, &mut gate)) {
                Ok(call) => calls.push(call),
                Err(error) => refusals.push(v1::Reply::new(tag, error)),
            }
        }
        // The calls must be charged before the host can repay them.
        drop(gate);

        self.unanswered += calls.len();
        let (deadline, reply_to) = (clock::moment() + timeout, self.mailbox.clone());
        self.front.host.submit(Submission { calls, deadline, reply_to });
        refusals
    }

    fn admit(&self, call: v1::Call, shard_count: u32, gate: &mut Gate) -> Result<Call, Error> {
        if gate.is_full() {
            return Err(self.front.overloaded());
        }
        let (tag, request) = (call.tag, Request::try_from(call)?);
        authorise(self.pass.as_deref(), &request)?;
        let call = call_for(tag, request, shard_count);
        if gate.admit(call.cost()) { Ok(call) } else { Err(self.front.overloaded()) }
    }
}

fn encode((tag, reply): (u64, Reply)) -> v1::Reply {
    match reply {
        Reply::Written(written) => v1::Reply::new(tag, written),
        Reply::Answer(answer) => v1::Reply::new(tag, answer),
        Reply::Failed(error) => v1::Reply::new(tag, error),
        Reply::Watching | Reply::Appended(_) => unreachable!("the stream has no watches"),
    }
}
