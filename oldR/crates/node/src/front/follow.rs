//! Streams a log to one follower, in order, with no gap or repeat.
//!
//! The follower first joins the log's tail, and then reads the shard up to the present. A record
//! was applied either before the last of those reads, which then returned it, or after the watch
//! began, and so reached the tail. A follower is only advanced when its client has room for more.
//! An empty reply says that the follower has everything, so it is sent only by a [confirmed](super::confirm)
//! leader, and a follower that cannot be served gets an error.
//! Unless the client finds leaders for itself, a stream moves with its shard's leadership.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_control::Membership;
use flotilla_multiraft::Operation;
use flotilla_proto::{Request, Response, error_from_status, status_from_error, v1};
use flotilla_types::{Answer, Error, LogPage, LogRange, Query, Record, ShardId};
use futures::stream::{BoxStream, StreamExt, TryStreamExt};
use prost::Message;
use tokio::sync::watch;
use tokio::time::{Instant, Sleep, sleep, timeout};
use tonic::Status;

use super::forward::Hop;
use super::tail::Tail;
use super::{Context, DEFAULT_TIMEOUT, Front};
use crate::clock;
use crate::host::{Call, authorise};
use crate::limits::connections::Class;
use crate::limits::refusals::refuse;

/// After this long without a record, an empty reply shows that the stream is alive.
const SIGN_OF_LIFE: Duration = Duration::from_secs(1);
/// A stream that has had no leader ends this long after its last reply, since others may have one.
const LONGEST_SEARCH: Duration = Duration::from_secs(4);
/// Before asking again, after overload or the loss of a leader.
const PAUSE: Duration = Duration::from_millis(50);
/// Small enough to count as a short read, and to keep little for a client that stops reading.
const PAGE_RECORDS: u32 = 100;
/// A relay's buffer stays as large as the largest reply. Past this size, a lull renews it.
const RELAY_BUFFER_BYTES: usize = 8 << 10;
/// Ends a stream, and has the client look for the leader.
const GO_ELSEWHERE: Error = Error::NotLeader { leader: None };

type Replies = BoxStream<'static, Result<v1::FollowReply, Status>>;

struct Follower {
    front: Arc<Front>,
    context: Context,
    shard: ShardId,
    /// `from` is the first position that has not been sent.
    wanted: v1::FollowRequest,
    tail: watch::Receiver<Tail>,
    /// Whether the shard may hold records that the tail does not.
    behind: bool,
    /// Kept, since putting a timer off is far cheaper than making one.
    quiet: Pin<Box<Sleep>>,
}

/// Passes on what one leader sends, and then takes up with the next where that one left off.
struct Resuming {
    front: Arc<Front>,
    context: Context,
    wanted: v1::FollowRequest,
    replies: Replies,
}

impl Front {
    pub(super) async fn follow(
        self: &Arc<Self>,
        context: &Context,
        membership: &Membership,
        request: v1::FollowRequest,
    ) -> Result<Replies, Error> {
        next_page(&request).validate()?;
        authorise(context.pass.as_deref(), &Request::Read(next_page(&request)))?;
        // The names are kept for long, and would otherwise pin the buffer that they arrived in.
        let [partition, log] =
            [&request.partition, &request.log].map(|name| Bytes::copy_from_slice(name));
        let wanted = v1::FollowRequest { partition, log, ..request };

        let deadline = context.deadline.min(clock::moment() + LONGEST_SEARCH);
        let context = Context { deadline, ..context.clone() };
        let mut replies = self.follow_leader(&context, membership, &wanted).await?;
        if context.may_forward {
            let state = Resuming { front: self.clone(), context, wanted, replies };
            replies = futures::stream::try_unfold(state, |mut state| async {
                Ok(Some((state.next_reply().await?, state)))
            })
            .boxed();
        }
        let farewell = futures::stream::iter([Err(status_from_error(GO_ELSEWHERE))]);
        Ok(replies.take_until(self.closing.child_token().cancelled_owned()).chain(farewell).boxed())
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
        self.at_leader(&self.relay, context, membership, shard, here, there).await
    }

    async fn follow_here(
        self: &Arc<Self>,
        context: &Context,
        shard: ShardId,
        wanted: v1::FollowRequest,
    ) -> Result<Replies, Error> {
        self.host.check_running()?;
        let mut tail = self.tails.subscribe(shard, (wanted.partition.clone(), wanted.log.clone()));
        let settled = tail.wait_for(|tail| tail.begun || tail.ended.is_some());
        let settled = timeout(clock::until(context.deadline), settled).await;
        let ended = settled.or(Err(Error::DeadlinePassed))?.or(Err(GO_ELSEWHERE))?.ended.clone();
        if let Some(error) = ended {
            return Err(error);
        }
        let (front, context) = (self.clone(), context.clone());
        let quiet = Box::pin(sleep(SIGN_OF_LIFE));
        let follower = Follower { front, context, shard, wanted, tail, behind: true, quiet };
        let replies = futures::stream::try_unfold(Box::new(follower), |mut follower| async {
            Ok(Some((follower.next_reply().await?, follower)))
        });
        Ok(replies.map_err(status_from_error).boxed())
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

fn next_page(wanted: &v1::FollowRequest) -> Query {
    let v1::FollowRequest { partition, log, from } = wanted.clone();
    Query::Read { partition, log, range: LogRange::From(from), limit: PAGE_RECORDS }
}

fn advance(wanted: &mut v1::FollowRequest, sent: &v1::FollowReply) {
    let past_last = sent.records.last().map_or(0, |record| record.position + 1);
    wanted.from = wanted.from.max(sent.trimmed_before).max(past_last);
}

impl Resuming {
    async fn next_reply(&mut self) -> Result<v1::FollowReply, Status> {
        use Error::{Interrupted, NoQuorum, NotLeader};
        self.context.deadline = clock::moment() + LONGEST_SEARCH;
        loop {
            match self.replies.try_next().await {
                Ok(Some(reply)) => {
                    advance(&mut self.wanted, &reply);
                    return Ok(reply);
                }
                Ok(None) => {}
                Err(status) => match error_from_status(&status) {
                    Some(NotLeader { .. } | NoQuorum | Interrupted) => {}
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
    async fn next_reply(&mut self) -> Result<v1::FollowReply, Error> {
        if !self.behind {
            match self.wait_for_tail().await? {
                Some(records) => return Ok(self.send(records, None)),
                None => self.behind = true,
            }
        }
        let give_up_at = clock::moment() + SIGN_OF_LIFE;
        let page = loop {
            match self.read_page().await {
                Err(Error::Overloaded(_)) if clock::moment() < give_up_at => sleep(PAUSE).await,
                page => break page?,
            }
        };
        self.behind = page.more;
        Ok(self.send(page.records, page.trimmed_before))
    }

    /// Returns no records if none come for a while, and `None` if the tail has moved on too far.
    async fn wait_for_tail(&mut self) -> Result<Option<Vec<Record>>, Error> {
        self.quiet.as_mut().reset(Instant::now() + SIGN_OF_LIFE);
        loop {
            let (records, ended) = {
                let tail = self.tail.borrow_and_update();
                (tail.since(self.wanted.from), tail.ended.clone())
            };
            if records.as_ref().is_none_or(|records| !records.is_empty()) {
                return Ok(records);
            }
            ended.map_or(Ok(()), Err)?;
            let is_quiet = async {
                self.quiet.as_mut().await;
                self.front.confirmations.confirm(self.shard, &self.wanted.partition).await
            };
            tokio::select! {
                biased;
                changed = self.tail.changed() => changed.or(Err(GO_ELSEWHERE))?,
                confirmed = is_quiet => return confirmed.map(|()| records),
            }
        }
    }

    async fn read_page(&mut self) -> Result<LogPage, Error> {
        let call =
            Call { tag: 0, shard: self.shard, operation: Operation::Read(next_page(&self.wanted)) };
        self.context.deadline = clock::moment() + DEFAULT_TIMEOUT;
        match self.front.call_host(&self.context, call).await? {
            Response::Answer(Answer::Log(page)) => Ok(page),
            _ => unreachable!("a read of a log is answered with a page of it"),
        }
    }

    fn send(&mut self, records: Vec<Record>, trimmed_before: Option<u64>) -> v1::FollowReply {
        let records = records.into_iter().map(Into::into).collect();
        let reply = v1::FollowReply { records, trimmed_before: trimmed_before.unwrap_or(0) };
        advance(&mut self.wanted, &reply);
        reply
    }
}
