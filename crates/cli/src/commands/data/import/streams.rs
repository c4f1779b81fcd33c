//! Starts the lifetimes of the gateway's streams that an import has brought.
//!
//! A stream ends when its key `alive` does, and a file gives a key no TTL. That is made good once every line is in, so
//! that no stream ends while its records are still coming. It is safe to repeat.

use std::collections::HashSet;
use std::time::Duration;

use bytes::Bytes;
use flotilla_shard::{Lifetime, Terms};
use flotilla_types::{Condition, Error, Guard, Mutation, RequestId, WallTime, Write, stream_keys};
use futures::{TryStreamExt, stream};

use super::ledger::KEYS_LEDGER;
use super::store::Store;
use super::target::CALLS_AT_ONCE;

/// Each of `streams` is a partition and a log.
pub async fn start_lifetimes(
    store: &impl Store,
    streams: HashSet<(Bytes, Bytes)>,
) -> Result<(), Error> {
    let start =
        async |(partition, log): (Bytes, Bytes)| start_lifetime(store, &partition, &log).await;
    stream::iter(streams.into_iter().map(Ok)).try_for_each_concurrent(CALLS_AT_ONCE, start).await
}

async fn start_lifetime(store: &impl Store, partition: &Bytes, log: &[u8]) -> Result<(), Error> {
    let [config, alive] = ["config", "alive"].map(|it| Bytes::from(stream_keys::name(log, it)));
    loop {
        let Some(item) = store.get(partition, &config).await? else { return Ok(()) };
        let ttl = match Terms::parse(&item.value).unwrap_or_default().lifetime {
            Lifetime::Unlimited => return Ok(()),
            Lifetime::Idle(ttl) => ttl,
            // If this machine's clock is ahead, the shard lengthens it.
            Lifetime::Until(date) => {
                Duration::from_millis(date.0.saturating_sub(WallTime::now().0))
            }
        };
        let ttl = ttl.max(Duration::from_millis(1));
        let guard = |key: &Bytes, condition| Guard { key: key.clone(), condition };
        let write = Write {
            id: RequestId::generate(),
            partition: partition.clone(),
            // By the first the shard knows an import, and leaves a stream whose date has passed to the operator.
            guards: vec![
                guard(&KEYS_LEDGER.into(), Condition::Exists),
                guard(&alive, Condition::Exists),
                guard(&config, Condition::Version(item.version)),
            ],
            mutations: [Mutation::PutWithTtl { key: alive.clone(), value: Bytes::new(), ttl }]
                .into(),
        };
        match store.write(|| write.clone()).await {
            Err(Error::GuardFailed { guard: 2, .. }) => {}
            // It has ended, or its partition has been dropped.
            Ok(_) | Err(Error::GuardFailed { .. }) => return Ok(()),
            Err(error) => return Err(error),
        }
    }
}
