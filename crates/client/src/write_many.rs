//! Many independent writes, which share the pipeline's messages.

use flotilla_types::{Error, Write, Written};
use futures::StreamExt;

use crate::Client;

/// Far below what a client may have pending, so that no write is refused for being one of many.
const WRITES_AT_ONCE: usize = 4096;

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
        let send = |(index, write): (usize, Write)| async move {
            let is_one_step = write.guards.len() + write.mutations.len() == 1;
            let failed = |error: Error| {
                let step = match error {
                    Error::GuardFailed { guard: step, .. } | Error::AtStep { step, .. } => {
                        Some(step)
                    }
                    _ => (is_one_step && error.is_recorded()).then_some(0),
                };
                FailedWrite { error: error.plain(), step }
            };
            (index, self.send(write).await.map_err(failed))
        };
        let writes = futures::stream::iter(writes).enumerate().map(send);
        let mut outcomes: Vec<_> = writes.buffer_unordered(WRITES_AT_ONCE).collect().await;
        outcomes.sort_unstable_by_key(|it| it.0);
        outcomes.into_iter().map(|it| it.1).collect()
    }
}
