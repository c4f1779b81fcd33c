//! Finds out whether this node still leads a shard, before its followers are told that they have
//! everything.
//!
//! A watch stays quiet both when nothing is appended and when a starved host has yet to notice that it
//! was deposed. Only a read can tell them apart, since a majority confirms it. A shard's followers
//! share one.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_multiraft::Operation;
use flotilla_multiraft::admission::Admitted;
use flotilla_types::{Error, LogRange, Moment, Query, ShardId};
use futures::future::{BoxFuture, FutureExt, Shared};
use parking_lot::Mutex;

use crate::clock;
use crate::host::{Call, HostHandle, Mailbox};

/// With these two and a second of quiet, a follower that is owed a record is told within 5 s.
const GOOD_FOR: Duration = Duration::from_millis(1500);
const PATIENCE: Duration = Duration::from_secs(2);
/// Before asking again, if the shard had no room for another read.
const PAUSE: Duration = Duration::from_millis(5);

pub type Confirmation = Shared<BoxFuture<'static, Result<(), Error>>>;

pub struct Confirmations {
    host: Arc<HostHandle>,
    /// The latest, and when it was asked for.
    by_shard: Mutex<HashMap<ShardId, (Moment, Confirmation)>>,
}

impl Confirmations {
    pub fn new(host: Arc<HostHandle>) -> Confirmations {
        Confirmations { host, by_shard: Mutex::default() }
    }

    /// Succeeds if this node led `shard`, which holds `partition`, a moment ago.
    pub fn confirm(&self, shard: ShardId, partition: &Bytes) -> Confirmation {
        let (mut by_shard, now) = (self.by_shard.lock(), clock::moment());
        if let Some((asked, latest)) = by_shard.get(&shard)
            && now < *asked + GOOD_FOR
            && latest.peek().is_none_or(Result::is_ok)
        {
            return latest.clone();
        }
        let (partition, range) = (partition.clone(), LogRange::From(u64::MAX));
        let read = Query::Read { partition, log: "probe".into(), range, limit: 1 };
        let (host, deadline) = (self.host.clone(), now + PATIENCE);
        // An overload must not end the follows that are open. So like a watch it needs no admission,
        // and it waits for room among the shard's reads.
        let read = async move {
            loop {
                let call = Call { tag: 0, shard, operation: Operation::Read(read.clone()) };
                match host.call(call, Admitted::default(), deadline, Mailbox::default()).await {
                    Err(Error::Overloaded(_)) => tokio::time::sleep(PAUSE).await,
                    outcome => return outcome.map(drop),
                }
            }
        };
        let confirmation = read.boxed().shared();
        by_shard.insert(shard, (now, confirmation.clone()));
        confirmation
    }
}
