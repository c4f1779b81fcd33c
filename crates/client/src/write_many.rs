//! Many independent writes, which share the pipeline's messages.

use flotilla_types::{Error, Write, Written};
use futures::stream::{FuturesUnordered, StreamExt};

use crate::{Client, ManyCalls};

const WRITES_AT_ONCE: usize = 4096;
/// It takes at most one such part of what a client may have pending, so that no write is refused for being one of many.
const PARTS: usize = 8;

/// One write of [`Client::write_many`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{error}{}", step.map(|it| format!(", at step {it}")).unwrap_or_default())]
pub struct FailedWrite {
    pub error: Error,
    /// The guard or mutation that failed, if one did. The guards are counted first, from 0.
    pub step: Option<u32>,
}

impl Client {
    /// Batches of any partitions, with their outcomes in order. Each is applied as by [`Client::write`], and fails by
    /// itself. They are concurrent, so even two of one partition may take effect in either order.
    pub async fn write_many(
        &self,
        writes: impl IntoIterator<Item = Write>,
    ) -> Vec<Result<Written, FailedWrite>> {
        let mut writes = Vec::from_iter(writes.into_iter().map(|it| (it, false)));
        self.write_many_or_redate(&mut writes).await
    }

    /// Likewise, but each that comes with `true` is applied as by [`Client::write_or_redate`].
    pub async fn write_many_or_redate(
        &self,
        writes: &mut [(Write, bool)],
    ) -> Vec<Result<Written, FailedWrite>> {
        let most = (self.options.max_pending_calls / PARTS).min(WRITES_AT_ONCE);
        let most_bytes = self.options.max_pending_bytes / PARTS;
        let many = &ManyCalls::new(self);
        let (mut running, mut running_bytes) = (FuturesUnordered::new(), 0);
        let mut outcomes = Vec::with_capacity(writes.len());
        for (index, (write, may_redate)) in writes.iter_mut().enumerate() {
            let bytes = write.partition.len() + write.byte_count();
            while (running.len() >= most || running_bytes + bytes > most_bytes)
                && let Some((outcome, bytes)) = running.next().await
            {
                outcomes.push(outcome);
                running_bytes -= bytes;
            }
            running_bytes += bytes;
            running.push(async move {
                ((index, Self::write_one(many, write, *may_redate).await), bytes)
            });
        }
        while let Some((outcome, _)) = running.next().await {
            outcomes.push(outcome);
        }
        outcomes.sort_unstable_by_key(|it| it.0);
        outcomes.into_iter().map(|it| it.1).collect()
    }

    async fn write_one(
        many: &ManyCalls<'_>,
        write: &mut Write,
        may_redate: bool,
    ) -> Result<Written, FailedWrite> {
        let outcome = many.write(write, may_redate).await;
        outcome.map_err(|error| {
            let is_one_step = write.guards.len() + write.mutations.len() == 1;
            let step = match error {
                Error::GuardFailed { guard: step, .. } | Error::AtStep { step, .. } => Some(step),
                _ => (is_one_step && error.is_recorded()).then_some(0),
            };
            FailedWrite { error: error.plain(), step }
        })
    }
}
