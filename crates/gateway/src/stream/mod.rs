//! Logs, by the Durable Streams protocol: <https://github.com/durable-streams/durable-streams>.
//!
//! A stream's data is an ordinary log. The rest is in keys of the same partition, so one batch changes both.
//!
//! ```text
//! flotilla/stream/LENGTH:LOG/config        its type, its lifetime and whether it is closed, as JSON
//!                           /alive         has the stream's TTL, if it has one
//!                           /bare          stands in for `config` in guards, if there is none
//!                           /seq           the last Stream-Seq
//!                           /producer/ID   [epoch, last sequence number]
//! ```
//!
//! A log that has records and no `config` is an open stream of bytes. Shards read `config`, `alive`
//! and `bare` too, and hold other clients to them: see `shard/apply/streams.rs`.

pub mod append;
pub mod content;
pub mod events;
mod expiry;
pub mod lifecycle;
mod live;
pub mod offset;
pub mod read;
pub mod requests;
pub mod settle;
pub mod state;
mod text;
mod turns;

use std::sync::Arc;

use bytes::Bytes;
use flotilla_types::stream_keys::{self, LOG_NAME_BYTES};
use flotilla_types::{Error, Guard, Item, Mutation, RequestId, Write, Written};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use crate::budget::Budget;
use crate::failure::Failure;
use crate::http::call::Call;
use crate::http::target::{Params, names};
use crate::sessions::Session;

const DEFAULT_LOG: &str = "stream";

/// What one session's requests share.
pub struct Streams {
    /// What streams' keys held at some time, by partition and key. A hint is only ever a guess at a guard.
    hints: Cache<(Bytes, Bytes), Item, HintBytes>,
    tails: live::Tails,
    /// For the records that tails keep. Those only save reads, so they must not crowd out requests.
    recent: Arc<Budget>,
    producers: turns::Turns,
}

impl Streams {
    /// `budget` is the session's, of `bytes`.
    pub fn new(budget: &Arc<Budget>, bytes: usize) -> Streams {
        let (hint_bytes, recent) = (bytes / 16, budget.share(bytes / 8));
        let hints = Cache::with_weighter(hint_bytes / 512, hint_bytes as u64, HintBytes);
        Streams { hints, recent, tails: Default::default(), producers: Default::default() }
    }
}

#[derive(Clone)]
struct HintBytes;

impl Weighter<(Bytes, Bytes), Item> for HintBytes {
    fn weight(&self, (partition, key): &(Bytes, Bytes), item: &Item) -> u64 {
        (256 + partition.len() + key.len() + item.value.len()) as u64
    }
}

#[derive(Clone)]
struct Stream {
    session: Arc<Session>,
    partition: Bytes,
    log: Bytes,
}

impl Stream {
    fn of(call: &Call) -> Result<Stream, Failure> {
        Params(&call.uri).refuse_guards()?;
        if Params(&call.uri).bytes("request_id")?.is_some() {
            let why =
                "a stream takes no `request_id`; to append once, send Producer-Id, -Epoch and -Seq";
            return Err(Failure::invalid(why));
        }
        let (partition, log) = names(&call.uri);
        let log = log.unwrap_or(DEFAULT_LOG.into());
        if log.len() > LOG_NAME_BYTES {
            return Err(Failure::invalid(format!("a log's name may have {LOG_NAME_BYTES} bytes")));
        }
        Ok(Stream { session: call.caller.session.clone(), partition, log })
    }

    fn key(&self, part: &str) -> Bytes {
        stream_keys::name(&self.log, part).into()
    }

    fn hint(&self, key: &Bytes) -> Option<Item> {
        self.session.streams.hints.get(&(self.partition.clone(), key.clone()))
    }

    fn remember(&self, key: &Bytes, value: &[u8], version: u64) -> Item {
        // A copy, since a slice would keep the whole message that it came in.
        let item = Item::new(key.clone(), Bytes::copy_from_slice(value), version);
        self.session.streams.hints.insert((self.partition.clone(), key.clone()), item.clone());
        item
    }

    async fn fetch(&self, key: &Bytes) -> Result<Option<Item>, Error> {
        let item = self.session.client.get(self.partition.clone(), key.clone()).await?;
        if item.is_none() {
            self.session.streams.hints.remove(&(self.partition.clone(), key.clone()));
        }
        Ok(item.map(|item| self.remember(key, &item.value, item.version)))
    }

    /// `None` if a guard has failed, so that the caller must look again.
    async fn write(
        &self,
        guards: Vec<Guard>,
        mutations: Vec<Mutation>,
    ) -> Result<Option<Written>, Error> {
        match self.send(guards, mutations).await {
            Err(Error::GuardFailed { .. }) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    async fn send(&self, guards: Vec<Guard>, mutations: Vec<Mutation>) -> Result<Written, Error> {
        let (id, partition) = (RequestId::generate(), self.partition.clone());
        let mut write = Write { id, partition, guards, mutations: mutations.into() };
        self.session.client.write_or_redate(&mut write).await
    }

    fn drop_keys(&self) -> Mutation {
        Mutation::DropKeys { prefix: self.key("") }
    }

    fn appends(&self, records: &[Bytes]) -> impl Iterator<Item = Mutation> {
        records.iter().map(|it| Mutation::Append { log: self.log.clone(), record: it.clone() })
    }
}

/// How often a request looks again after others have changed the stream, before it is refused.
const ATTEMPTS: usize = 32;

fn contended() -> Failure {
    Failure::busy("other requests keep changing the stream")
}
