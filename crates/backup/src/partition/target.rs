//! The partition that a restore fills, and its progress key.
//!
//! ```text
//! progress   hash of the plan │ steps of it that are done │ (steps │ version)*      in decimal, with spaces
//! ```

use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;
use flotilla_client::Client;
use flotilla_types::{
    self as types, Condition, Guard, Item, LogPage, LogRange, Mutation,
    RESTORE_KEY as PROGRESS_KEY, Record, RequestId, WallTime, Write,
};

use crate::{Error, Settings};

const PAUSE: Duration = Duration::from_millis(100);

/// A mutation, with what must hold for it to overwrite nobody's write.
pub type Guarded = (Vec<Guard>, Mutation);

pub struct Target<'a> {
    pub client: Client,
    pub name: Bytes,
    pub settings: &'a Settings<'a>,
}

/// What the progress key holds.
#[derive(Clone)]
pub struct Progress {
    pub hash: u64,
    pub steps: usize,
    /// For each batch that put keys which are to expire: the steps that were then done, and the version that it
    /// gave the progress key. The last batch's is missing until the next is written.
    pub batches: Vec<(usize, u64)>,
}

impl Progress {
    /// Ends a restore.
    pub const REMOVAL: Mutation = Mutation::Delete { key: PROGRESS_KEY };

    pub fn put(&self) -> Mutation {
        let batches = self.batches.iter().map(|(steps, version)| format!(" {steps} {version}"));
        let value = format!("{} {}{}", self.hash, self.steps, String::from_iter(batches));
        Mutation::Put { key: PROGRESS_KEY, value: value.into() }
    }

    /// Releases before 0.4 wrote other numbers, after a hash that no plan has.
    fn parse(value: &[u8]) -> Option<Progress> {
        let mut numbers = str::from_utf8(value).ok()?.split(' ').map(|it| it.parse::<u64>().ok());
        let (hash, steps) = (numbers.next()??, numbers.next()?? as usize);
        let batches = std::iter::from_fn(|| Some((numbers.next()?? as usize, numbers.next()??)));
        Some(Progress { hash, steps, batches: batches.collect() })
    }

    /// Call with the progress key's `version` before that is written again.
    pub fn note_batch(&mut self, expiring_puts: Range<usize>, version: u64) {
        let noted = self.batches.last().map_or(expiring_puts.start, |it| it.0);
        if noted < self.steps.min(expiring_puts.end) {
            self.batches.push((self.steps, version));
        }
    }

    /// Whether a key that has this `version` is as the step `put` left it. It was absent before that batch, and any
    /// later write has a higher version than the batch gave the progress key.
    pub fn is_own(&self, put: usize, version: u64) -> bool {
        let batch = self.batches.get(self.batches.partition_point(|it| it.0 <= put));
        batch.is_some_and(|it| version < it.1)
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

    pub async fn get(&self, key: &Bytes) -> Result<Option<Item>, Error> {
        self.despite_overload(|| self.client.get(self.name.clone(), key.clone())).await
    }

    /// With its last record that is neither erased nor a marker.
    pub async fn end_of(&self, log: &Bytes) -> Result<LogPage, Error> {
        let read =
            || self.client.read_log(self.name.clone(), log.clone(), LogRange::LATEST, 1, false);
        self.despite_overload(read).await
    }

    /// Makes `steps` and then `note`, a change to the progress key, if that meets `condition`. Returns its version.
    pub async fn write(
        &self,
        condition: Condition,
        note: Mutation,
        steps: Vec<Guarded>,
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
