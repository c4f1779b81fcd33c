//! Puts the streams that their shards know nothing of under the shards' rules. Format 5 left all streams so.
//!
//! A shard notes a stream when a write changes one of its keys. That makes the whole log the stream's, to expire
//! with it, which is right as long as the stream has never ended. If it has, and its log still has records, nothing
//! shows whether those came before the end. Such a stream is *doubtful*, and only a [`Verdict`] changes it.

use std::sync::Arc;

use axum::http::StatusCode;
use bytes::Bytes;
use flotilla_client::Client;
use flotilla_types::{Mutation, prefix_end, stream_keys};
use futures::{StreamExt, TryStreamExt, stream};
use tokio_util::sync::CancellationToken;

use super::expiry::Life;
use super::requests::Lifetime;
use super::state::{Seen, State, unchanged};
use super::{ATTEMPTS, Stream, Streams, contended};
use crate::budget::Budget;
use crate::failure::Failure;
use crate::sessions::Session;

const PARTITIONS_AT_ONCE: usize = 64;
/// Each reads a record, and those of one page of keys go together.
const KEYS_AT_ONCE: u32 = 16;
const MEMORY_BYTES: usize = 8 << 30;

/// What an operator says of doubtful streams.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It goes on with all its records, and has no lifetime any more.
    Keep,
    /// It goes, with every record of its log.
    Expire,
}

pub struct Settling<'a> {
    /// With none, doubtful streams stay as they are.
    pub verdict: Option<Verdict>,
    /// With none, it goes through them all.
    pub partition: Option<Bytes>,
    pub log: Option<Bytes>,
    /// Is told the partition and log of each doubtful stream, once any verdict has been carried out.
    pub on_doubtful: &'a dyn Fn(&[u8], &[u8]),
    /// Is told how many partitions it has been through.
    pub on_progress: &'a dyn Fn(usize),
}

impl Settling<'_> {
    /// It is safe to repeat. If some partitions fail it still does the others.
    pub async fn run(&self, client: Client) -> anyhow::Result<()> {
        let budget = Budget::new(MEMORY_BYTES);
        let (streams, ended) = (Streams::new(&budget, 16 << 20), CancellationToken::new());
        let used_at = tokio::time::Instant::now().into();
        let session = &Arc::new(Session { client, budget, streams, ended, used_at });
        let (mut cursor, mut done, mut failed, mut example) = (None, 0, 0, None);
        loop {
            let names;
            (names, cursor) = match &self.partition {
                Some(only) => (vec![only.clone()], None),
                None => {
                    let page = session.client.list_partitions("", cursor, 0).await?;
                    (page.names, page.next)
                }
            };
            done += names.len();
            let runs = names.into_iter().map(async |partition| {
                self.settle_all_in(session, &partition).await.map_err(|why| (partition, why))
            });
            let mut outcomes = stream::iter(runs).buffer_unordered(PARTITIONS_AT_ONCE);
            while let Some(outcome) = outcomes.next().await {
                if let Err(failure) = outcome {
                    (failed, example) = (failed + 1, Some(failure));
                }
            }
            (self.on_progress)(done);
            if cursor.is_none() {
                break;
            }
        }
        let Some((partition, failure)) = example else { return Ok(()) };
        let why = failure.why();
        anyhow::bail!("{failed} of {done} partitions failed, such as {partition:?}: {why}")
    }

    async fn settle_all_in(
        &self,
        session: &Arc<Session>,
        partition: &Bytes,
    ) -> Result<(), Failure> {
        let prefix = match &self.log {
            Some(log) => stream_keys::name(log, "").into(),
            None => Bytes::from(stream_keys::START),
        };
        let (end, mut next) = (prefix_end(&prefix), Some(prefix));
        while let Some(start) = next {
            let page =
                session.client.scan(partition.clone(), start, end.clone(), KEYS_AT_ONCE).await?;
            // Any key will do, since release 0.2 gave a log with no type only those of its producers.
            let mut logs =
                Vec::from_iter(page.items.iter().filter_map(|it| stream_keys::log_of(&it.key)));
            logs.dedup();
            let streams = logs.iter().map(|log| {
                let log = Bytes::copy_from_slice(log);
                Ok(Stream { session: session.clone(), partition: partition.clone(), log })
            });
            stream::iter(streams).try_for_each_concurrent(None, |it| self.settle(it)).await?;
            let past_last = logs.last().and_then(|log| prefix_end(&stream_keys::name(log, "")));
            next = page.next.map(|next| past_last.unwrap_or_default().max(next));
            next.take_if(|next| end.as_ref().is_some_and(|end| *next >= *end));
        }
        Ok(())
    }

    async fn settle(&self, stream: Stream) -> Result<(), Failure> {
        for _ in 0..ATTEMPTS {
            let seen = match stream.look(None, &[stream.key("alive")]).await {
                // No gateway wrote that `config`.
                Err(failure) if failure.status == StatusCode::CONFLICT => return Ok(()),
                seen => seen?,
            };
            let is_settled = match seen.life {
                Life::Running => stream.adopt(&seen).await?,
                // Or the next append by another client would make it doubtful.
                Life::Ended => stream.clear_away(&seen.state).await?,
                Life::Overdue if seen.end() == 0 || stream.is_over_by_its_shard().await? => true,
                Life::Overdue | Life::Doubtful => self.decide(&stream, &seen).await?,
            };
            if is_settled {
                return Ok(());
            }
        }
        Err(contended())
    }

    /// `false` if it is no longer as it was `seen`.
    async fn decide(&self, stream: &Stream, seen: &Seen) -> Result<bool, Failure> {
        let is_done = match self.verdict {
            None => true,
            Some(Verdict::Keep) => stream.keep(&seen.state).await?,
            Some(Verdict::Expire) => {
                stream.remove(&seen.state, vec![stream.ends_at(seen.end())]).await?
            }
        };
        if is_done {
            (self.on_doubtful)(&stream.partition, &stream.log);
        }
        Ok(is_done)
    }
}

impl Stream {
    /// Has the shard note one that is running. `false` if it is no longer as it was `seen`, with its key `alive`.
    async fn adopt(&self, seen: &Seen) -> Result<bool, Failure> {
        let Seen { state, items, .. } = seen;
        let (is_alive, renewal) = self.touch(state);
        let mut guards = vec![unchanged(self.key("config"), state.version)];
        guards.extend(is_alive);
        // The renewal stands for other clients' appends. The shard itself lengthens a dated one that is short.
        let may_owe_renewal = items[0].as_ref().is_none_or(|alive| alive.version < seen.end());
        let mut mutations = Vec::from_iter(renewal.filter(|_| may_owe_renewal));
        // A delete of an absent key counts as a change.
        mutations.push(match (state.version, seen.bare) {
            (Some(_), _) if !state.is_closed && state.lifetime == Lifetime::Unlimited => {
                return Ok(true);
            }
            (Some(_), _) => Mutation::Delete { key: self.key("bare") },
            (None, Some(_)) => Mutation::Delete { key: self.key("config") },
            (None, None) => Mutation::Put { key: self.key("bare"), value: Bytes::new() },
        });
        Ok(self.write(guards, mutations).await?.is_some())
    }

    /// Its id stays, and with it the offsets of its readers.
    async fn keep(&self, state: &State) -> Result<bool, Failure> {
        let (key, lasting) =
            (self.key("config"), State { lifetime: Lifetime::Unlimited, ..state.clone() });
        let guards = vec![unchanged(key.clone(), state.version)];
        let mut mutations = vec![
            Mutation::Put { key, value: lasting.encode() },
            Mutation::Delete { key: self.key("alive") },
        ];
        mutations.extend(self.drop_of_uses(state).await?);
        Ok(self.write(guards, mutations).await?.is_some())
    }
}
