//! Guards each step of a restore, so that it neither overwrites a client's write nor cuts one short.

use std::time::Duration;

use bytes::Bytes;
use flotilla_shard::{Lifetime, Terms};
use flotilla_types::{self as types, Condition, Guard, Mutation, Restoring, stream_keys};
use futures::future::try_join_all;

use super::Run;
use super::compare::data;
use super::target::{Guarded, Progress};
use crate::Error;

impl Run<'_> {
    /// Writes `steps`, which begin at the plan's `first`, if the progress key is at `version`. Returns its new
    /// version, or `None` if something changed just before TTLs were given.
    pub(super) async fn write_steps(
        &self,
        (progress, version): (&Progress, u64),
        (first, steps): (usize, &[Mutation]),
        note: Mutation,
    ) -> Result<Option<u64>, Error> {
        let guarded = (first..).zip(steps).map(|(at, step)| self.guarded(progress, at, step));
        let batch = Vec::from_iter(try_join_all(guarded).await?.into_iter().flatten());
        let gives_ttls = matches!(steps.last(), Some(Mutation::PutWithTtl { .. }));
        match self.target.write(Condition::Version(version), note, batch).await {
            Err(Error::Call(types::Error::GuardFailed { .. })) if gives_ttls => Ok(None),
            written => written.map(Some),
        }
    }

    /// `None` for a TTL whose key has been written since it was restored, even with the same value.
    async fn guarded(
        &self,
        progress: &Progress,
        at: usize,
        step: &Mutation,
    ) -> Result<Option<Guarded>, Error> {
        let guard = |key: &Bytes, condition| vec![Guard { key: key.clone(), condition }];
        let (mut step, mut guards) = (step.clone(), Vec::new());
        match &mut step {
            Mutation::Put { key, .. } => guards = guard(key, Condition::Absent),
            Mutation::SetMaxAge { log, .. } => guards = guard(log, Condition::LogEndsAt(0)),
            Mutation::Restore { log, step } if matches!(**step, Restoring::Begin { .. }) => {
                guards = guard(log, Condition::LogEndsAt(0))
            }
            Mutation::PutWithTtl { key, ttl, .. } => {
                let is_own = |&version: &u64| progress.is_own(self.plan.put_for(at), version);
                let found = self.target.get(key).await?.map(|it| it.version);
                let Some(version) = found.filter(is_own) else { return Ok(None) };
                guards = guard(key, Condition::Version(version));
                // An append renews its stream, but cannot while `alive` has no TTL.
                if let Some((log, whole_ttl)) = self.idle_stream_of(key) {
                    let page = self.target.end_of(&log).await?;
                    let own = self.contents.logs.get(&log).and_then(|it| data(&it.records).last());
                    let last = page.records.last().map(|it| (it.time, &it.value));
                    if last.is_some() && last != own.map(|it| (it.time, &it.value)) {
                        *ttl = whole_ttl.max(*ttl);
                    } else {
                        guards.extend(guard(&log, Condition::LogEndsAt(page.end.unwrap_or(0))));
                    }
                }
            }
            _ => {}
        }
        Ok(Some((guards, step)))
    }

    /// The log and the TTL of the stream that has one, and whose `alive` this `key` is.
    fn idle_stream_of(&self, key: &[u8]) -> Option<(Bytes, Duration)> {
        let (log, keys) = (stream_keys::log_if_part(key, "alive")?, &self.contents.keys);
        let config = stream_keys::name(log, "config");
        let config = &keys[keys.binary_search_by(|it| it.name[..].cmp(&config)).ok()?];
        let Lifetime::Idle(ttl) = Terms::parse(&config.value)?.lifetime else { return None };
        Some((Bytes::copy_from_slice(log), ttl))
    }
}
