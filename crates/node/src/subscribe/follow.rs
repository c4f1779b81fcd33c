//! The `Follow` call: one subscription to a log's data, on a stream of its own.
//!
//! An empty reply says that the follower has everything, so it is sent only once the subscription has
//! caught up, and for a heartbeat. Unless the client finds leaders for itself, a stream moves with
//! its shard's leadership.

use std::sync::Arc;
use std::task::{self, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use flotilla_control::Membership;
use flotilla_proto::{Request, Response, error_from_status, status_from_error, v1};
use flotilla_security::Role;
use flotilla_types::{Answer, Error, Event, Limit, LogRange, Query, ShardId, Start, Subscription};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use prost::Message;
use tokio::time::{sleep, timeout};
use tonic::Status;

use super::direct::Direct;
use crate::api::forward::{Hop, Sought};
use crate::api::{Context, Front};
use crate::os::clock;
use crate::server::limits::connections::Class;
use crate::server::limits::refusals::refuse;

/// A stream that has had no leader ends this long after its last reply, since others may have one.
const LONGEST_SEARCH: Duration = Duration::from_secs(4);
/// Before asking again, after overload or the loss of a leader.
const PAUSE: Duration = Duration::from_millis(50);
/// A relay's buffer stays as large as the largest reply. Past this size, a lull renews it.
const RELAY_BUFFER_BYTES: usize = 8 << 10;
/// Ends a stream, and has the client look for the leader.
const GO_ELSEWHERE: Error = Error::NotLeader { leader: None };

type Replies = BoxStream<'static, Result<v1::FollowReply, Status>>;

struct Follower {
    direct: Direct,
    shard: ShardId,
    /// `from` is the first position that has not been sent.
    wanted: v1::FollowRequest,
    id: u64,
    /// Whether the subscription of that id has had an event.
    was_served: bool,
    is_live: bool,
    /// It follows the records that came before it.
    failure: Option<Error>,
}

/// Passes on what one leader sends, and then takes up with the next where that one left off.
struct Resuming {
    front: Arc<Front>,
    context: Context,
    wanted: v1::FollowRequest,
    replies: Replies,
}

impl Front {
    pub(crate) async fn follow(
        self: &Arc<Self>,
        context: &Context,
        membership: &Membership,
        request: v1::FollowRequest,
    ) -> Result<Replies, Error> {
        subscription_to(&request).validate()?;
        context.pass.as_ref().map_or(Ok(()), |pass| pass.check(Role::Read, &request.partition))?;
        // The names are kept for long, and would otherwise pin the buffer that they arrived in.
        let [partition, log] =
            [&request.partition, &request.log].map(|name| Bytes::copy_from_slice(name));
        let mut wanted = v1::FollowRequest { partition, log, ..request };

        let deadline = context.deadline.min(clock::moment() + LONGEST_SEARCH);
        let context = Context { deadline, ..context.clone() };
        if Start::at(wanted.from) == Start::Now {
            wanted.from = self.end_of_log(&context, membership, &wanted).await?;
        }
        let mut replies = self.follow_leader(&context, membership, &wanted).await?;
        if context.may_forward {
            let state = Resuming { front: self.clone(), context, wanted, replies };
            replies = futures::stream::try_unfold(state, |mut state| async {
                Ok(Some((state.next_reply().await?, state)))
            })
            .boxed();
        }
        Ok(replies)
    }

    /// No reply says where a follow began, so that is settled here, for every leader that it may come to.
    async fn end_of_log(
        &self,
        context: &Context,
        membership: &Membership,
        wanted: &v1::FollowRequest,
    ) -> Result<u64, Error> {
        let v1::FollowRequest { partition, log, .. } = wanted.clone();
        let latest =
            Query::ReadLog { partition, log, range: LogRange::LATEST, limit: 1, edits: true };
        match self.unary(context, membership, Request::Read(latest)).await? {
            Response::Answer(Answer::Log(page)) => {
                Ok(page.end.map(|it| it + 1).max(page.trimmed_before).unwrap_or(0))
            }
            _ => Err(GO_ELSEWHERE),
        }
    }

    async fn follow_leader(
        self: &Arc<Self>,
        context: &Context,
        membership: &Membership,
        wanted: &v1::FollowRequest,
    ) -> Result<Replies, Error> {
        let shard = membership.map.tokens().shard_of(&wanted.partition);
        let here = || self.follow_here(context, shard, wanted.clone());
        let there = |hop| self.follow_there(context, hop, wanted.clone());
        let sought = Sought { shard, request_bytes: wanted.encoded_len(), is_read: true };
        self.at_leader(&self.relay, context, membership, sought, here, there).await
    }

    async fn follow_here(
        self: &Arc<Self>,
        context: &Context,
        shard: ShardId,
        wanted: v1::FollowRequest,
    ) -> Result<Replies, Error> {
        let direct = Direct::new(self.clone(), context)?;
        direct.add(0, shard, subscription_to(&wanted));
        let mut follower = Follower {
            direct,
            shard,
            wanted,
            id: 0,
            was_served: false,
            is_live: false,
            failure: None,
        };
        let mut replies = stream::poll_fn(move |context| follower.poll_reply(context).map(Some));
        let first = timeout(clock::until(context.deadline), replies.next()).await;
        match first.or(Err(Error::DeadlinePassed))? {
            Some(Err(
                error @ (Error::NotLeader { .. } | Error::NoQuorum | Error::Unconfirmed { .. }),
            )) => Err(error),
            first => Ok(stream::iter(first).chain(replies).map_err(status_from_error).boxed()),
        }
    }

    async fn follow_there(
        &self,
        context: &Context,
        mut hop: Hop,
        wanted: v1::FollowRequest,
    ) -> Result<Replies, Status> {
        let permit = self.connections.acquire(Class::RELAY, context.pass.as_ref());
        let permit = permit.map_err(|limit| status_from_error(refuse(limit)))?;
        let replies = hop.client.follow(hop.headers.on(wanted)).await?.into_inner();
        let explain =
            |status| status_from_error(error_from_status(&status).unwrap_or(GO_ELSEWHERE));
        let mut swollen = false;
        let goes_on = move |reply: &v1::FollowReply| {
            let (_held, bytes) = (&permit, reply.encoded_len());
            swollen |= bytes > RELAY_BUFFER_BYTES;
            std::future::ready(Ok(bytes > 0 || !swollen))
        };
        Ok(self.relays.add(replies).map_err(explain).try_take_while(goes_on).boxed())
    }
}

fn subscription_to(wanted: &v1::FollowRequest) -> Subscription {
    Subscription::log(wanted.partition.clone(), wanted.log.clone(), wanted.from)
}

fn advance(wanted: &mut v1::FollowRequest, sent: &v1::FollowReply) {
    let past_last = sent.records.last().map_or(0, |record| record.position + 1);
    wanted.from = wanted.from.max(sent.trimmed_before).max(past_last);
}

impl Resuming {
    async fn next_reply(&mut self) -> Result<v1::FollowReply, Status> {
        use Error::{Interrupted, NoQuorum, NotLeader, Unconfirmed};
        self.context.deadline = clock::moment() + LONGEST_SEARCH;
        loop {
            match self.replies.try_next().await {
                Ok(Some(reply)) => {
                    advance(&mut self.wanted, &reply);
                    return Ok(reply);
                }
                Ok(None) => {}
                Err(status) => match error_from_status(&status) {
                    Some(NotLeader { .. } | NoQuorum | Unconfirmed { .. } | Interrupted) => {}
                    _ => return Err(status),
                },
            }
            self.resume().await.map_err(status_from_error)?;
        }
    }

    async fn resume(&mut self) -> Result<(), Error> {
        // Gives up its permit before it asks for another.
        self.replies = futures::stream::empty().boxed();
        sleep(PAUSE).await;
        if clock::moment() >= self.context.deadline {
            return Err(Error::DeadlinePassed);
        }
        let membership = self.front.membership()?;
        self.replies = self.front.follow_leader(&self.context, &membership, &self.wanted).await?;
        Ok(())
    }
}

impl Follower {
    fn poll_reply(&mut self, context: &mut task::Context) -> Poll<Result<v1::FollowReply, Error>> {
        loop {
            self.failure.take().map_or(Ok(()), Err)?;
            let mut delivery = ready!(self.direct.poll_next(context))?;
            let (mut reply, mut is_due) =
                (v1::FollowReply::default(), delivery.events.is_empty() && delivery.is_heartbeat);
            for (_, event) in delivery.unshared() {
                is_due |= matches!(event, Event::CaughtUp { .. });
                self.on_event(event, &mut reply);
            }
            if (is_due && self.is_live) || reply != v1::FollowReply::default() {
                return Poll::Ready(Ok(reply));
            }
        }
    }

    fn on_event(&mut self, event: Event, reply: &mut v1::FollowReply) {
        match event {
            Event::Record(record) => reply.records.push(record.into()),
            // A reply's mark lies before its records, which a drop has removed anyway.
            Event::TrimmedBefore(mark) => {
                reply.records.clear();
                reply.trimmed_before = mark;
            }
            Event::CaughtUp { .. } => self.is_live = true,
            // It was read too slowly. If it has had nothing, there is no room for even one reply.
            Event::Ended(Error::Overloaded(Limit::Buffers)) if self.was_served => {
                (self.id, self.was_served, self.is_live) = (self.id + 1, false, false);
                return self.direct.add(self.id, self.shard, subscription_to(&self.wanted));
            }
            Event::Ended(error) => (self.failure, self.is_live) = (Some(error), false),
            _ => unreachable!("only a watch has other events"),
        }
        self.was_served = true;
        advance(&mut self.wanted, reply);
    }
}
