//! Imports one partition's entries, each exactly once however often the import is run.
//!
//! Every batch also sets a progress key in the partition, under a guard on that key. The key is named
//! after the partition's first entry, and holds how many entries are in and a hash of them all. So a file
//! that was renamed, mended further on or extended carries on, and one that differs is noticed.

use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use bytes::Bytes;
use flotilla_client::Client;
use flotilla_types::{Condition, Error, Guard, Mutation, RequestId, Write};
use tokio::sync::Semaphore;

use super::Counts;
use super::lines::{Entry, hash};
use crate::terminal::escaped;

/// A batch holds up its shard while it is applied, so it stays well below the limits.
const BATCH_ENTRIES: usize = 1000;
const BATCH_BYTES: usize = 512 << 10;
/// Of the batches on their way. Each also counts for `CALL_BYTES`, which bounds their number.
pub const SENDING_BYTES: usize = 16 << 20;
pub const CALL_BYTES: usize = 16 << 10;
const PAUSE: Duration = Duration::from_millis(100);

/// What all rooms share.
pub struct Importer<'a> {
    pub client: Client,
    pub sending: Semaphore,
    pub timeout: Duration,
    pub counts: &'a Counts,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Progress {
    entries: u64,
    hash: u64,
}

pub struct Room {
    first_hash: u64,
    /// The entries of this run that have been imported or passed over.
    done: Progress,
    /// What the progress key was last known to hold, and its version.
    stored: Option<(Progress, u64)>,
}

impl Progress {
    fn after(self, entries: &[Entry]) -> Progress {
        let hash =
            entries.iter().fold(self.hash, |it, entry| hash(it, &[&entry.hash.to_le_bytes()]));
        Progress { entries: self.entries + entries.len() as u64, hash }
    }

    fn encode(self) -> Bytes {
        format!("{} {:016x}", self.entries, self.hash).into()
    }

    fn decode(value: &[u8]) -> Option<Progress> {
        let (entries, hash) = str::from_utf8(value).ok()?.split_once(' ')?;
        Some(Progress { entries: entries.parse().ok()?, hash: u64::from_str_radix(hash, 16).ok()? })
    }
}

impl Room {
    pub fn new(first: &Entry) -> Room {
        Room { first_hash: first.hash, done: Progress::default(), stored: None }
    }

    /// How many more entries an earlier run imported than this one has come across.
    pub fn entries_ahead(&self) -> u64 {
        self.stored.map_or(0, |(stored, _)| stored.entries - self.done.entries)
    }

    pub async fn import(
        &mut self,
        importer: &Importer<'_>,
        partition: &Bytes,
        mut entries: &[Entry],
    ) -> anyhow::Result<()> {
        let mut most = BATCH_ENTRIES;
        loop {
            entries = self.pass_over(importer, partition, entries)?;
            let Some(first) = entries.first() else { return Ok(()) };
            let mut bytes = 0;
            let fits = |it: &&Entry| {
                let had_room = bytes < BATCH_BYTES;
                bytes += if had_room { it.bytes } else { 0 };
                had_room
            };
            let (batch, rest) =
                entries.split_at(entries.iter().take(most).take_while(fits).count());
            let _turn = importer.sending.acquire_many((bytes + CALL_BYTES) as u32).await;
            let done = self.done.after(batch);
            let write = self.write(partition, batch, done);
            let at_the_line = || format!("line {}, of {}", first.line, escaped(partition));
            match importer.insist(|| importer.client.write(write.clone())).await {
                Ok(written) => {
                    let version = written.effects[batch.len()].version;
                    (self.done, self.stored, entries) = (done, Some((done, version)), rest);
                    importer.counts.imported.update(|count| count + batch.len() as u64);
                }
                Err(Error::GuardFailed { .. }) => {
                    self.read_progress(importer, partition).await.with_context(at_the_line)?;
                }
                // Halving finds the line.
                Err(Error::TimeOutOfOrder) if batch.len() > 1 => most = batch.len() / 2,
                Err(error) => return Err(error).with_context(at_the_line),
            }
        }
    }

    /// Returns the entries that follow those of an earlier run.
    fn pass_over<'a>(
        &mut self,
        importer: &Importer,
        partition: &Bytes,
        entries: &'a [Entry],
    ) -> anyhow::Result<&'a [Entry]> {
        let (old, new) = entries.split_at(self.entries_ahead().min(entries.len() as u64) as usize);
        self.done = self.done.after(old);
        importer.counts.skipped.update(|count| count + old.len() as u64);
        if let (Some(last), Some((stored, _)), 0) = (old.last(), self.stored, self.entries_ahead())
            && stored != self.done
        {
            bail!(
                "line {}: up to here, the lines of {} differ from those that an earlier import took. \
                 To import them afresh, drop the partition first",
                last.line,
                escaped(partition),
            );
        }
        Ok(new)
    }

    fn key(&self) -> Bytes {
        format!("flotilla/import/{:016x}", self.first_hash).into()
    }

    fn write(&self, partition: &Bytes, batch: &[Entry], done: Progress) -> Write {
        let condition = self.stored.map_or(Condition::Absent, |(_, it)| Condition::Version(it));
        let progress = Mutation::Put { key: self.key(), value: done.encode() };
        Write {
            id: RequestId::generate(),
            partition: partition.clone(),
            guards: vec![Guard { key: self.key(), condition }],
            mutations: batch.iter().map(|it| it.mutation.clone()).chain([progress]).collect(),
        }
    }

    async fn read_progress(
        &mut self,
        importer: &Importer<'_>,
        partition: &Bytes,
    ) -> anyhow::Result<()> {
        let item = importer.insist(|| importer.client.get(partition.clone(), self.key())).await?;
        let stored = item.and_then(|item| Some((Progress::decode(&item.value)?, item.version)));
        let is_ahead = |(stored, _): &(Progress, u64)| stored.entries > self.done.entries;
        self.stored = stored.filter(is_ahead);
        if self.stored.is_none() {
            bail!("something else has changed or removed the key {}", escaped(&self.key()));
        }
        Ok(())
    }
}

impl Importer<'_> {
    /// The client gives up on an overload at once when its retries are spent. An import can wait.
    async fn insist<T, F: Future<Output = Result<T, Error>>>(
        &self,
        call: impl Fn() -> F,
    ) -> Result<T, Error> {
        let began = Instant::now();
        loop {
            match call().await {
                Err(Error::Overloaded(_)) if began.elapsed() < self.timeout => {
                    tokio::time::sleep(PAUSE).await
                }
                result => return result,
            }
        }
    }
}
