//! Following a log across failovers.
//!
//! The only state that matters is the next position wanted. Whenever a stream ends, for any reason,
//! a new one starts from there, so nothing is missed or repeated.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::v1::{FollowReply, FollowRequest};
use flotilla_proto::{MAX_MESSAGE_BYTES, error_from_status, metadata};
use flotilla_types::{Error, LogRange, Record};
use tokio::sync::watch;
use tokio::time::sleep;
use tonic::{Status, Streaming};

use crate::Client;
use crate::link::Attachment;
use crate::retry::backoff;

const MIN_PAUSE: Duration = Duration::from_millis(5);
const MAX_PAUSE: Duration = Duration::from_millis(250);
/// After this many, the leader is taken to be out of our reach, and another replica may relay.
const DIRECT_ATTEMPTS: u32 = 8;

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
    client: Client,
    /// `from` is one past everything that has been received.
    request: FollowRequest,
    received: VecDeque<Followed>,
    stream: Option<(Streaming<FollowReply>, watch::Receiver<()>)>,
    /// Streams opened since one last said anything.
    attempts: u32,
}

impl Follower {
    pub(crate) fn new(client: Client, partition: Bytes, log: Bytes, from: u64) -> Follower {
        let request = FollowRequest { partition, log, from };
        Follower { client, request, received: VecDeque::new(), stream: None, attempts: 0 }
    }

    /// Waits for the next record, for as long as it takes.
    ///
    /// Fails if the shard has had no leader for the client's timeout; calling again carries on from
    /// the same place. Cancel safe.
    pub async fn next(&mut self) -> Result<Followed, Error> {
        loop {
            if let Some(followed) = self.received.pop_front() {
                return Ok(followed);
            }
            let Some((stream, alive)) = &mut self.stream else {
                self.resume().await?;
                continue;
            };
            let message = tokio::select! {
                message = stream.message() => message,
                _ = alive.changed() => Ok(None),
            };
            match message {
                Ok(Some(reply)) => self.accept(reply),
                ended => {
                    self.stream = None;
                    ended.err().map_or(Ok(()), unless_final)?;
                }
            }
        }
    }

    fn accept(&mut self, reply: FollowReply) {
        self.attempts = 0;
        let from = &mut self.request.from;
        if reply.trimmed_before > *from {
            *from = reply.trimmed_before;
            self.received.push_back(Followed::Trimmed { before: *from });
        }
        for record in reply.records {
            *from = record.position.saturating_add(1);
            self.received.push_back(Followed::Record(record.into()));
        }
    }

    /// Makes one attempt to open a stream.
    async fn resume(&mut self) -> Result<(), Error> {
        if self.attempts > 0 {
            sleep(backoff(self.attempts, MIN_PAUSE, MAX_PAUSE)).await;
        }
        self.attempts += 1;

        // A read that succeeds has found the leader, with all the care that any call takes.
        let FollowRequest { partition, log, .. } = self.request.clone();
        self.client.read(partition.clone(), log, LogRange::From(u64::MAX), 1).await?;
        let Some(Attachment { channel, mut alive }) = self.client.attach(partition).await else {
            return Ok(());
        };
        let mut store = StoreClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
        let mut request = metadata::pinned(self.request.clone(), self.client.cluster());
        // Through a relay, we would be watching the wrong node for silence.
        if self.attempts <= DIRECT_ATTEMPTS {
            request.metadata_mut().insert(metadata::NO_FORWARD, 1.into());
        }
        tokio::select! {
            opened = store.follow(request) => match opened {
                Ok(stream) => self.stream = Some((stream.into_inner(), alive)),
                Err(status) => unless_final(status)?,
            },
            _ = alive.changed() => {}
        }
        Ok(())
    }
}

fn unless_final(status: Status) -> Result<(), Error> {
    error_from_status(&status).filter(|error| !error.is_retryable()).map_or(Ok(()), Err)
}
