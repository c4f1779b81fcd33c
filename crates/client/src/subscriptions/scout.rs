//! Has the [pipeline](crate::leader) find the node at which one shard's subscriptions are to be added.

use std::time::Duration;

use flotilla_types::{Error, LogPage, LogRange, NodeId, Start, Subscription, Target, TokenMap};
use tokio::time::sleep;

use super::NO_LEADER;
use crate::Client;
use crate::link::Attachment;
use crate::retry::backoff;

const MIN_PAUSE: Duration = Duration::from_millis(5);
const MAX_PAUSE: Duration = Duration::from_millis(250);
/// The most that the read which finds the leader brings along.
const OWED_RECORDS: u32 = 100;

/// Where to subscribe and the latest ranges of tokens, and any records that the scout came by.
pub(super) type Outcome = Result<(Option<(Attachment, TokenMap)>, LogPage), Error>;

/// The subscription that searches for its shard's others.
pub(super) struct Scout {
    pub wanted: Subscription,
    pub failures: u8,
    /// Its streams were not refused for lack of room. The next may fail as they did, where reads get through.
    pub reads_owed: bool,
}

impl Scout {
    pub async fn search(&self, client: &Client, us: Option<NodeId>) -> Outcome {
        let Subscription { partition, name, target, start } = self.wanted.clone();
        if self.failures == 0
            && let Some(hinted) = client.attach(partition.clone(), us).await
        {
            return Ok((Some(hinted), LogPage::default()));
        }
        if self.failures > 1 {
            sleep(backoff(u32::from(self.failures) - 1, MIN_PAUSE, MAX_PAUSE)).await;
        }
        let reads_owed =
            self.reads_owed && target == Target::Log { edits: false } && start != Start::Now;
        let (from, limit) =
            if reads_owed { (start.position(), OWED_RECORDS) } else { (u64::MAX, 1) };
        // A read that succeeds has found the leader, with all the care that any call takes.
        let page = client.read(partition.clone(), name, LogRange::From(from), limit).await?;
        match client.attach(partition, us).await {
            None if page.records.is_empty() => Err(NO_LEADER),
            attachment => Ok((attachment, page)),
        }
    }
}
