//! Imports the entries of one log, or one partition's keys, each once however often the import is run.
//!
//! Every batch also sets a progress key in the partition, under a guard on that key. It holds a
//! [ledger](super::ledger) of what each file gave. Records are passed over only if they are those of a run
//! in it. They are written only if they follow on from its last run, or the user calls them a part that it does not name.

use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use bytes::Bytes;
use flotilla_client::Client;
use flotilla_types::{Condition, Error, Guard, Mutation, RequestId, Write};
use tokio::sync::Semaphore;

use super::Counts;
use super::ledger::{self, Digest, Run};
use super::lines::{Entry, hash};
use crate::terminal::escaped;

/// A batch holds up its shard while it is applied, so it stays well below the limits.
const BATCH_ENTRIES: usize = 1000;
const BATCH_BYTES: usize = 512 << 10;
/// Of the batches on their way. Each also counts for `CALL_BYTES`, which bounds their number.
pub const SENDING_BYTES: usize = 16 << 20;
pub const CALL_BYTES: usize = 16 << 10;
const PAUSE: Duration = Duration::from_millis(100);

/// What all targets share.
pub struct Importer<'a> {
    pub client: Client,
    pub sending: Semaphore,
    pub timeout: Duration,
    /// The hash of `--part`.
    pub part: Option<u64>,
    pub counts: &'a Counts,
}

pub struct Target {
    pub partition: Bytes,
    /// Without one, this is the partition's keys.
    log: Option<Bytes>,
    /// What the progress key was last known to hold, and its version.
    runs: Vec<Run>,
    version: Option<u64>,
    /// The run that the file has come to, and those of its entries that were imported or passed over.
    at: Option<(usize, Digest)>,
}

impl std::fmt::Display for Target {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        match &self.log {
            Some(log) => write!(out, "the log {} of {}", escaped(log), escaped(&self.partition)),
            None => write!(out, "the keys of {}", escaped(&self.partition)),
        }
    }
}

impl Target {
    pub fn new(partition: Bytes, first: &Entry) -> Target {
        // It would otherwise keep the lines that share its memory.
        let log = first.log().map(|it| Bytes::copy_from_slice(it));
        Target { partition, log, runs: Vec::new(), version: None, at: None }
    }

    /// How many more entries an earlier import took than this one has come across.
    pub fn entries_ahead(&self) -> u64 {
        self.at.map_or(0, |(run, done)| self.runs[run].all.entries - done.entries)
    }

    pub async fn import(
        &mut self,
        importer: &Importer<'_>,
        mut entries: &[Entry],
    ) -> anyhow::Result<()> {
        let mut most = BATCH_ENTRIES;
        loop {
            entries = self.pass_over(importer, entries)?;
            let Some(first) = entries.first() else { return Ok(()) };
            let mut bytes = 0;
            let fits = |it: &&Entry| {
                let had_room = bytes < BATCH_BYTES;
                bytes += if had_room { it.bytes } else { 0 };
                had_room
            };
            let (batch, rest) =
                entries.split_at(entries.iter().take(most).take_while(fits).count());
            let (mut runs, mut run) =
                self.run_for(entries, importer.part).with_context(|| self.name(first))?;
            run.all = run.all.after(batch);
            runs.push(run);
            let _turn = importer.sending.acquire_many((bytes + CALL_BYTES) as u32).await;
            let id = RequestId::generate();
            match importer.insist(|| importer.client.write(self.write(id, batch, &runs))).await {
                Ok(written) => {
                    self.version = Some(written.effects[batch.len()].version);
                    (self.at, self.runs, entries) = (Some((runs.len() - 1, run.all)), runs, rest);
                    importer.counts.imported.update(|count| count + batch.len() as u64);
                }
                Err(Error::GuardFailed { .. }) => {
                    self.read_ledger(importer).await.with_context(|| self.name(first))?;
                }
                // Halving finds the line.
                Err(Error::TimeOutOfOrder) if batch.len() > 1 => most = batch.len() / 2,
                Err(error) => return Err(error).with_context(|| self.name(first)),
            }
        }
    }

    fn name(&self, entry: &Entry) -> String {
        format!("line {}, for {self}", entry.line)
    }

    /// Returns the entries that follow those of earlier imports.
    fn pass_over<'a>(
        &mut self,
        importer: &Importer,
        mut entries: &'a [Entry],
    ) -> anyhow::Result<&'a [Entry]> {
        while let Some((run, done)) = self.run_that_took(entries) {
            let ahead = self.runs[run].all.entries - done.entries;
            let (old, new) = entries.split_at(ahead.min(entries.len() as u64) as usize);
            let done = done.after(old);
            if let Some(last) = old.last()
                && old.len() as u64 == ahead
                && done != self.runs[run].all
            {
                bail!(
                    "{}: up to here, the lines differ from those that an earlier import took. \
                     Undo the edit, or drop the partition to import it afresh",
                    self.name(last),
                );
            }
            importer.counts.skipped.update(|count| count + old.len() as u64);
            (self.at, entries) = (Some((run, done)), new);
        }
        Ok(entries)
    }

    /// The run that should hold the first of `entries`, with what comes before that in it.
    fn run_that_took(&self, entries: &[Entry]) -> Option<(usize, Digest)> {
        entries.first()?;
        if self.entries_ahead() > 0 {
            return self.at;
        }
        // Files that were imported one by one may come again joined.
        let mut later = self.at.map_or(0, |(run, _)| run + 1)..self.runs.len();
        let run = later.find(|&run| self.runs[run].opens_like(entries));
        Some((run?, Digest::default()))
    }

    /// The run that new entries go into, after those that the ledger keeps before it.
    fn run_for(&self, entries: &[Entry], part: Option<u64>) -> anyhow::Result<(Vec<Run>, Run)> {
        // A name is good once for each log, so a rerun of the same command is checked like any other.
        let is_new_part = part.is_some_and(|part| self.runs.iter().all(|run| run.part != part));
        if self.log.is_some() && (is_new_part || self.runs.is_empty()) {
            Ok((self.runs.clone(), Run::opening_with(&entries[..1], part.unwrap_or(0))))
        } else if let Some((run, _)) = self.at.filter(|(run, _)| run + 1 == self.runs.len()) {
            Ok((self.runs[..run].into(), self.runs[run]))
        } else if self.log.is_none() {
            // These may overwrite what earlier files put, which then no longer count as imported.
            Ok((Vec::new(), Run::opening_with(entries, 0)))
        } else {
            bail!(
                "the lines do not begin with those that were last imported there, so this file may be \
                 an edited copy of one that was imported. If it is, undo the edit, or drop the \
                 partition to import it afresh. If it is a further part of the history, say so by \
                 giving it a new name: --part NAME"
            )
        }
    }

    fn key(&self) -> Bytes {
        match &self.log {
            Some(log) => format!("flotilla/import/{:016x}", hash(0, &[log])).into(),
            None => "flotilla/import/keys".into(),
        }
    }

    fn write(&self, id: RequestId, batch: &[Entry], runs: &[Run]) -> Write {
        let condition = self.version.map_or(Condition::Absent, Condition::Version);
        let progress = Mutation::Put { key: self.key(), value: ledger::encode(runs) };
        Write {
            id,
            partition: self.partition.clone(),
            guards: vec![Guard { key: self.key(), condition }],
            mutations: batch.iter().map(|it| it.mutation.clone()).chain([progress]).collect(),
        }
    }

    async fn read_ledger(&mut self, importer: &Importer<'_>) -> anyhow::Result<()> {
        let get = || importer.client.get(self.partition.clone(), self.key());
        let stored = importer.insist(get).await?;
        let stored = stored.and_then(|item| Some((ledger::decode(&item.value)?, item.version)));
        let has_our_run = |(runs, _): &(Vec<Run>, u64)| {
            self.at.is_none_or(|(at, done)| {
                runs.get(at).is_some_and(|run| {
                    run.opening == self.runs[at].opening
                        && (run.all == done || run.all.entries > done.entries)
                })
            })
        };
        let Some((runs, version)) = stored.filter(has_our_run) else {
            bail!("something else has changed or removed the key {}", escaped(&self.key()));
        };
        (self.runs, self.version) = (runs, Some(version));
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
