//! Makes the streams of format 5 known to their shards, which then hold every client to their rules.
//!
//! A shard notes a stream when a write of format 6 changes one of its keys. That makes the whole log the stream's,
//! to expire with it. So a stream is left as it is if any of its log's records may have come after its end.
//! Nothing is removed here.

use std::sync::Arc;

use axum::http::StatusCode;
use bytes::Bytes;
use flotilla_client::Client;
use flotilla_types::{Mutation, prefix_end, stream_keys};
use futures::{StreamExt, TryStreamExt, stream};
use tokio_util::sync::CancellationToken;

use super::expiry::Life;
use super::requests::Lifetime;
use super::state::{Seen, unchanged};
use super::{ATTEMPTS, Stream, Streams, contended};
use crate::budget::Budget;
use crate::failure::Failure;
use crate::sessions::Session;

const PARTITIONS_AT_ONCE: usize = 64;
/// Each reads a record, and those of one page of keys go together.
const KEYS_AT_ONCE: u32 = 16;
const MEMORY_BYTES: usize = 8 << 30;

/// Goes through every partition, and tells `progress` how many it has. It is safe to repeat, and gives each stream
/// its whole TTL again. If some partitions fail it still does the others. `passed_over` is told the partition and log
/// of each that has records, and is left as it was.
pub async fn adopt_streams(
    client: Client,
    mut progress: impl FnMut(usize),
    passed_over: impl Fn(&[u8], &[u8]),
) -> anyhow::Result<()> {
    let budget = Budget::new(MEMORY_BYTES);
    let (streams, ended) = (Streams::new(&budget, 16 << 20), CancellationToken::new());
    let session = &Arc::new(Session { client, budget, streams, ended });
    let (mut cursor, mut done, mut failed, mut example) = (None, 0, 0, None);
    loop {
        let page = session.client.list_partitions("", cursor, 0).await?;
        done += page.names.len();
        let adoptions = page.names.into_iter().map(async |partition| {
            adopt_all_in(session, &partition, &passed_over)
                .await
                .map_err(|failure| (partition, failure))
        });
        let mut outcomes = stream::iter(adoptions).buffer_unordered(PARTITIONS_AT_ONCE);
        while let Some(outcome) = outcomes.next().await {
            if let Err(failure) = outcome {
                (failed, example) = (failed + 1, Some(failure));
            }
        }
        progress(done);
        cursor = page.next;
        if cursor.is_none() {
            break;
        }
    }
    let Some((partition, failure)) = example else { return Ok(()) };
    anyhow::bail!("{failed} of {done} partitions failed, such as {partition:?}: {}", failure.why())
}

async fn adopt_all_in(
    session: &Arc<Session>,
    partition: &Bytes,
    passed_over: &impl Fn(&[u8], &[u8]),
) -> Result<(), Failure> {
    let (mut next, end) = (Some(Bytes::from(stream_keys::START)), prefix_end(stream_keys::START));
    while let Some(start) = next {
        let page = session.client.scan(partition.clone(), start, end.clone(), KEYS_AT_ONCE).await?;
        let streams = page.items.iter().filter_map(|item| {
            let log = Bytes::copy_from_slice(stream_keys::log_of(&item.key)?);
            let stream = Stream { session: session.clone(), partition: partition.clone(), log };
            ["config", "bare"].iter().any(|part| item.key == stream.key(part)).then_some(Ok(stream))
        });
        stream::iter(streams)
            .try_for_each_concurrent(None, async |it| it.adopt(passed_over).await)
            .await?;
        next = page.next;
    }
    Ok(())
}

impl Stream {
    async fn adopt(&self, passed_over: &impl Fn(&[u8], &[u8])) -> Result<(), Failure> {
        for _ in 0..ATTEMPTS {
            match self.look(None, &[]).await {
                // No gateway wrote that `config`.
                Err(failure) if failure.status == StatusCode::CONFLICT => return Ok(()),
                Ok(seen) if !self.adopt_as(&seen, passed_over).await? => {}
                seen => return seen.map(drop),
            }
        }
        Err(contended())
    }

    /// `false` if it is no longer as it was `seen`.
    async fn adopt_as(
        &self,
        Seen { state, life, page, .. }: &Seen,
        passed_over: &impl Fn(&[u8], &[u8]),
    ) -> Result<bool, Failure> {
        match *life {
            Life::Running => {}
            Life::Prolonged if self.has_no_doubtful_record(state).await? => {}
            _ if page.records.is_empty() => return Ok(true),
            _ => {
                passed_over(&self.partition, &self.log);
                return Ok(true);
            }
        }
        let has_config = state.version.is_some();
        if has_config && !state.is_closed && state.lifetime == Lifetime::Unlimited {
            return Ok(true);
        }
        // The renewal stands for other clients' appends. The shard itself lengthens a dated one that is short.
        let (is_alive, mut mutations) = self.touch(state, *life);
        let mut guards = vec![unchanged(self.key("config"), state.version)];
        guards.extend(is_alive);
        let absent = self.key(if has_config { "bare" } else { "config" });
        mutations.push(Mutation::Delete { key: absent });
        Ok(self.write(guards, mutations).await?.is_some())
    }
}
