//! The partition that a restore fills, and its progress key.
//!
//! ```text
//! progress   hash of the plan │ steps of it that are done          in decimal, with a space
//! ```

use std::time::{Duration, Instant};

use bytes::Bytes;
use flotilla_client::Client;
use flotilla_types::{
    self as types, Condition, Guard, LogRange, Mutation, RESTORE_KEY as PROGRESS_KEY, Record,
    RequestId, Restoring, WallTime, Write,
};
use futures::future::try_join_all;

use crate::{Error, Settings};

const PAUSE: Duration = Duration::from_millis(100);

pub struct Target<'a> {
    pub client: Client,
    pub name: Bytes,
    pub settings: &'a Settings<'a>,
}

/// What the progress key holds.
#[derive(Clone, Copy)]
pub struct Progress {
    pub hash: u64,
    pub steps: usize,
}

impl Progress {
    /// Ends a restore.
    pub const REMOVAL: Mutation = Mutation::Delete { key: PROGRESS_KEY };

    pub fn put(self) -> Mutation {
        Mutation::Put { key: PROGRESS_KEY, value: format!("{} {}", self.hash, self.steps).into() }
    }

    /// Earlier releases wrote more numbers, after a hash that no plan of this one has.
    fn parse(value: &[u8]) -> Option<Progress> {
        let mut words = str::from_utf8(value).ok()?.split(' ');
        Some(Progress { hash: words.next()?.parse().ok()?, steps: words.next()?.parse().ok()? })
    }
}

impl Target<'_> {
    /// What the progress key holds, and its version.
    pub async fn progress(&self) -> Result<Option<(Progress, u64)>, Error> {
        let Some(item) = self.client.get(self.name.clone(), PROGRESS_KEY).await? else {
            return Ok(None);
        };
        Ok(Some((Progress::parse(&item.value).ok_or(Error::PartitionNotEmpty)?, item.version)))
    }

    /// By the shard's clocks, which name it when they refuse an id from the future. Release 0.2 names none.
    pub async fn present(&self) -> Result<WallTime, Error> {
        const FAR_FUTURE: WallTime = WallTime(1 << 46);
        let ask = || async {
            let mut probe = Write {
                id: RequestId::from_parts(FAR_FUTURE, &Default::default()),
                partition: self.name.clone(),
                guards: vec![Guard { key: PROGRESS_KEY, condition: Condition::Version(1 << 62) }],
                mutations: [Mutation::Delete { key: PROGRESS_KEY }].into_iter().collect(),
            };
            match self.client.write_or_redate(&mut probe).await {
                Ok(_) | Err(types::Error::GuardFailed { .. }) => Ok(probe.id.time()),
                Err(types::Error::FutureRequestId) => Ok(WallTime::now()),
                Err(error) => Err(error),
            }
        };
        self.despite_overload(ask).await
    }

    /// But for the progress key.
    pub async fn is_empty(&self) -> Result<bool, Error> {
        let page = self.client.scan(self.name.clone(), "", None, 2).await?;
        Ok(page.items.iter().all(|item| item.key == PROGRESS_KEY) && self.count_logs().await? == 0)
    }

    pub async fn count_logs(&self) -> Result<usize, Error> {
        let (mut count, mut cursor) = (0, None);
        loop {
            let page = self.client.list_logs(self.name.clone(), cursor, 0).await?;
            (count, cursor) = (count + page.names.len(), page.next);
            if cursor.is_none() {
                return Ok(count);
            }
        }
    }

    /// With the erased ones and the markers.
    pub async fn records(&self, log: &Bytes) -> Result<Vec<Record>, Error> {
        let mut records = Vec::<Record>::new();
        loop {
            let from = LogRange::From(records.last().map_or(0, |last| last.position + 1));
            let read = || self.client.read_log(self.name.clone(), log.clone(), from, 0, true);
            let page = self.despite_overload(read).await?;
            records.extend(page.records);
            if !page.more {
                return Ok(records);
            }
        }
    }

    /// Returns the progress key's new version, or `None` if a key changed just before TTLs were given.
    pub async fn write_steps(
        &self,
        version: u64,
        note: Mutation,
        steps: &[Mutation],
    ) -> Result<Option<u64>, Error> {
        let batch = try_join_all(steps.iter().map(|step| self.guarded(step))).await?;
        let batch = Vec::from_iter(batch.into_iter().flatten());
        let gives_ttls = matches!(steps.last(), Some(Mutation::PutWithTtl { .. }));
        match self.write(Condition::Version(version), note, batch).await {
            Err(Error::Call(types::Error::GuardFailed { .. })) if gives_ttls => Ok(None),
            written => written.map(Some),
        }
    }

    /// So that it overwrites nobody's write. `None` for a TTL whose key has been changed since it was restored.
    async fn guarded(&self, step: &Mutation) -> Result<Option<(Option<Guard>, Mutation)>, Error> {
        let (key, condition) = match step {
            Mutation::Put { key, .. } => (key.clone(), Condition::Absent),
            Mutation::SetMaxAge { log, .. } => (log.clone(), Condition::LogEndsAt(0)),
            Mutation::Restore { log, step } if matches!(**step, Restoring::Begin { .. }) => {
                (log.clone(), Condition::LogEndsAt(0))
            }
            Mutation::PutWithTtl { key, value, .. } => {
                let get = || self.client.get(self.name.clone(), key.clone());
                match self.despite_overload(get).await? {
                    Some(it) if it.value == value => (key.clone(), Condition::Version(it.version)),
                    _ => return Ok(None),
                }
            }
            _ => return Ok(Some((None, step.clone()))),
        };
        Ok(Some((Some(Guard { key, condition }), step.clone())))
    }

    /// Makes `steps` and then `note`, a change to the progress key, if that meets `condition`. Returns its version.
    pub async fn write(
        &self,
        condition: Condition,
        note: Mutation,
        steps: Vec<(Option<Guard>, Mutation)>,
    ) -> Result<u64, Error> {
        let (count, (guards, mutations)): (_, (Vec<_>, Vec<_>)) =
            (steps.len(), steps.into_iter().unzip());
        let own = Guard { key: PROGRESS_KEY, condition };
        let write = Write {
            id: RequestId::generate(),
            partition: self.name.clone(),
            guards: [own].into_iter().chain(guards.into_iter().flatten()).collect(),
            mutations: mutations.into_iter().chain([note]).collect(),
        };
        // An overload is reported only if no attempt can take effect.
        let send = || async { self.client.write_or_redate(&mut write.clone()).await };
        Ok(self.despite_overload(send).await?.effects[count].version)
    }

    async fn despite_overload<T, F: Future<Output = Result<T, types::Error>>>(
        &self,
        call: impl Fn() -> F,
    ) -> Result<T, Error> {
        let began = Instant::now();
        loop {
            match call().await {
                Err(types::Error::Overloaded(_))
                    if began.elapsed() < self.settings.client.timeout =>
                {
                    tokio::time::sleep(PAUSE).await
                }
                answer => return Ok(answer?),
            }
        }
    }
}
