//! Following a log across failovers.
//!
//! The only state that matters is the next position wanted. Whenever a stream ends, for any reason,
//! a new one starts from there, so nothing is missed or repeated. Only a reply on a stream, or a
//! record, shows that the log is being followed: if none can be had for the client's timeout, the caller is told.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::v1::{FollowReply, FollowRequest};
use flotilla_proto::{MAX_MESSAGE_BYTES, error_from_status, metadata};
use flotilla_types::{Error, LogRange, Record};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use prost::Message;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tonic::{Status, Streaming};

use crate::Client;
use crate::link::Attachment;
use crate::retry::backoff;

const MIN_PAUSE: Duration = Duration::from_millis(5);
const MAX_PAUSE: Duration = Duration::from_millis(250);
/// After this many, the leader is taken to be out of our reach, and another replica may relay.
const DIRECT_ATTEMPTS: u32 = 8;
/// The most that the read which finds the leader brings along.
const OWED_RECORDS: u32 = 100;
/// Ends a stream. A leader sends a sign of life every second.
const SILENCE_LIMIT: Duration = Duration::from_secs(3);
const NO_LEADER: Error = Error::NotLeader { leader: None };
/// As much as a stream's window.
const UNREAD_BYTES: usize = 4 << 20;
/// What a reply takes beyond its own.
const OVERHEAD_BYTES: usize = 1 << 10;

type Replies = BoxStream<'static, Result<FollowReply, Status>>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Followed {
    Record(Record),
    /// Any records between the last one delivered and this position were trimmed unseen.
    Trimmed {
        before: u64,
    },
}

/// Made by [`Client::follow`].
pub struct Follower {
    /// It keeps the attempt under way, and its timers, when a call of `next` is cancelled.
    followed: BoxStream<'static, Result<Followed, Error>>,
}

impl Follower {
    pub(crate) fn new(client: Client, partition: Bytes, log: Bytes, from: u64) -> Follower {
        let request = FollowRequest { partition, log, from };
        let subscription = Subscription {
            client,
            request,
            stream: None,
            attempts: 0,
            search: Search::Probe,
            patience: SILENCE_LIMIT,
        };
        let batches = stream::unfold(subscription, |mut subscription| async {
            let batch = match subscription.next_reply().await {
                Ok(reply) => subscription.accept(reply).map(Ok).collect(),
                Err(error) => vec![Err(error)],
            };
            Some((stream::iter(batch), subscription))
        });
        Follower { followed: batches.flatten().boxed() }
    }

    /// Waits for the next record, for as long as a node is serving the log.
    ///
    /// Fails if it is refused for good, or if no node has served it for the client's timeout, as when
    /// the shard has no leader or the leader has no room. Calling again carries on from the same
    /// place. Cancel safe.
    pub async fn next(&mut self) -> Result<Followed, Error> {
        self.followed.next().await.expect("a subscription never ends")
    }
}

/// How the leader is found for the next stream.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Search {
    Probe,
    /// The last stream was not refused for lack of room. The next may fail as it did, where reads get through.
    ReadOwed,
    Done,
}

struct Subscription {
    client: Client,
    /// `from` is one past everything that has been received.
    request: FollowRequest,
    /// With the signal that its node is lost.
    stream: Option<(Replies, watch::Receiver<()>)>,
    /// Streams opened since one last said anything.
    attempts: u32,
    search: Search,
    /// Doubles whenever it runs out, since a large reply on a slow link looks like silence.
    patience: Duration,
}

impl Subscription {
    async fn next_reply(&mut self) -> Result<FollowReply, Error> {
        let mut give_up_at = self.stream.is_none().then(|| Instant::now() + self.client.timeout());
        loop {
            let error = match self.receive().await {
                Ok(reply) => return Ok(reply),
                Err(error) => error,
            };
            self.search = match error {
                Error::Overloaded(_) => Search::Probe,
                _ => Search::ReadOwed,
            };
            let now = Instant::now();
            let deadline = *give_up_at.get_or_insert(now + self.client.timeout());
            if !error.is_retryable() || now >= deadline {
                return Err(error);
            }
        }
    }

    /// Takes a reply from the stream, or from a new one. A failure leaves no stream.
    async fn receive(&mut self) -> Result<FollowReply, Error> {
        let is_first = self.stream.is_none();
        if is_first
            && self.search != Search::Done
            && let Some(owed) = Box::pin(self.find_leader()).await?
        {
            return Ok(owed);
        }
        let (mut stream, mut alive) = match self.stream.take() {
            Some(stream) => stream,
            // Boxed, so that a quiet subscription does not keep room for it.
            None => Box::pin(self.open()).await?,
        };
        let reply = self.wait(stream.try_next(), &mut alive).await?.ok_or(NO_LEADER)?;
        if reply.records.is_empty() && !is_first {
            self.patience = SILENCE_LIMIT;
        }
        (self.stream, self.attempts) = (Some((stream, alive)), 0);
        Ok(reply)
    }

    /// Returns any records that it came by.
    async fn find_leader(&mut self) -> Result<Option<FollowReply>, Error> {
        if self.attempts > 0 {
            sleep(backoff(self.attempts, MIN_PAUSE, MAX_PAUSE)).await;
        }
        self.attempts = self.attempts.saturating_add(1);

        // A read that succeeds has found the leader, with all the care that any call takes.
        let FollowRequest { partition, log, from } = self.request.clone();
        let (from, limit) = match std::mem::replace(&mut self.search, Search::Done) {
            Search::ReadOwed => (from, OWED_RECORDS),
            _ => (u64::MAX, 1),
        };
        let page = self.client.read(partition, log, LogRange::From(from), limit).await?;
        let records = Vec::from_iter(page.records.into_iter().map(Into::into));
        let trimmed_before = page.trimmed_before.unwrap_or(0);
        Ok((!records.is_empty()).then_some(FollowReply { records, trimmed_before }))
    }

    async fn open(&mut self) -> Result<(Replies, watch::Receiver<()>), Error> {
        let partition = self.request.partition.clone();
        let Attachment { channel, has_window, history, mut alive, may_forward } =
            self.client.attach(partition).await.ok_or(NO_LEADER)?;
        let mut store = StoreClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
        let mut request = history.request(self.request.clone());
        // Through a relay, we would be watching the wrong node for silence.
        if !may_forward && self.attempts <= DIRECT_ATTEMPTS {
            request.metadata_mut().insert(metadata::NO_FORWARD, 1.into());
        }
        let stream = self.wait(store.follow(request), &mut alive).await?.into_inner();
        Ok((if has_window { stream.boxed() } else { read_ahead(stream) }, alive))
    }

    fn accept(&mut self, reply: FollowReply) -> impl Iterator<Item = Followed> + use<> {
        let (from, before) = (&mut self.request.from, reply.trimmed_before);
        let trimmed = (before > *from).then_some(Followed::Trimmed { before });
        let past_last = reply.records.last().map_or(0, |last| last.position.saturating_add(1));
        *from = past_last.max(before).max(*from);
        let records = reply.records.into_iter().map(|record| Followed::Record(record.into()));
        trimmed.into_iter().chain(records)
    }

    /// Waits for `answer`, unless the node is lost or stays silent.
    async fn wait<T>(
        &mut self,
        answer: impl Future<Output = Result<T, Status>>,
        alive: &mut watch::Receiver<()>,
    ) -> Result<T, Error> {
        let answer = tokio::select! {
            answer = timeout(self.patience, answer) => answer,
            _ = alive.changed() => return Err(NO_LEADER),
        };
        let Ok(answer) = answer else {
            self.patience = (2 * self.patience).min(self.client.timeout()).max(SILENCE_LIMIT);
            return Err(Error::DeadlinePassed);
        };
        // A follow has no outcome that could be unknown.
        let definite = |error: &Error| !error.is_outcome_unknown();
        answer.map_err(|status| error_from_status(&status).filter(definite).unwrap_or(NO_LEADER))
    }
}

/// The same replies, taken out of the connection's window as they come. They end early if too many
/// are left unread, and the follower then starts again where it is.
fn read_ahead(mut replies: Streaming<FollowReply>) -> Replies {
    let (sender, mut queue) = mpsc::unbounded_channel();
    let reader = AbortOnDropHandle::new(tokio::spawn(async move {
        let room = Arc::new(Semaphore::new(UNREAD_BYTES));
        while let Some(reply) = replies.next().await {
            let bytes = OVERHEAD_BYTES + reply.as_ref().map_or(0, Message::encoded_len);
            let bytes = bytes.min(UNREAD_BYTES) as u32;
            let Ok(permit) = room.clone().try_acquire_many_owned(bytes) else { return };
            _ = sender.send((reply, permit));
        }
    }));
    let unread = stream::poll_fn(move |context| {
        let _kept = &reader;
        queue.poll_recv(context)
    });
    unread.map(|(reply, _permit)| reply).boxed()
}
