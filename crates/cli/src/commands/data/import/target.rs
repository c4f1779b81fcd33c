//! Imports the entries of one log, or one partition's keys, each once however often the import is run.
//!
//! Every batch also sets the target's [ledger](super::ledger), under a guard on it. If another import got there
//! first, the file is [placed](super::placing) again, and the entries that are in by then are passed over.

use anyhow::{Context, ensure};
use flotilla_types::{Condition, Error, Guard, Mutation, RequestId, Write, stream_keys};
use tokio::sync::Semaphore;

use super::ledger::{Digest, Ledger, config_mark, meddled_with, progress_key};
use super::lines::Entry;
use super::placing::{Refusal, place};
use super::store::Store;
use super::survey::{File, Share};
use super::{CHANGED, Counts};

/// A batch holds up its shard while it is applied, so it stays well below the limits.
pub const BATCH_ENTRIES: usize = 1000;
const BATCH_BYTES: usize = 512 << 10;
/// Of the batches on their way. Each also counts for `CALL_BYTES`, which bounds their number.
const SENDING_BYTES: usize = 16 << 20;
const CALL_BYTES: usize = 16 << 10;
pub const CALLS_AT_ONCE: usize = SENDING_BYTES / CALL_BYTES;

/// What all targets share.
pub struct Importer<S> {
    pub store: S,
    batch_entries: usize,
    sending: Semaphore,
    pub counts: Counts,
}

impl<S> Importer<S> {
    pub fn new(store: S, batch_entries: usize) -> Importer<S> {
        let (sending, counts) = (Semaphore::new(SENDING_BYTES), Counts::default());
        Importer { store, batch_entries, sending, counts }
    }
}

pub struct Target {
    pub share: Share,
    /// As it was last read or written, and the entries of the file's part that were in by then.
    ledger: Ledger,
    taken: Digest,
    /// The file's entries that have been imported or passed over. They are never more than `taken`.
    done: Digest,
    /// Holds while the log is the closed stream that an import made it. Its shard then lets the records in.
    own_stream: Option<Guard>,
}

impl Target {
    pub fn new(file: &File, share: Share, ledger: Ledger) -> anyhow::Result<Target> {
        let taken = place(file, &share, &ledger).with_context(|| share.at(share.first_line))?;
        Ok(Target { share, ledger, taken, done: Digest::default(), own_stream: None })
    }

    /// Whether only the file's lines can show that it begins with those that are in.
    pub fn needs_comparing(&self, file: &File) -> bool {
        (1..self.share.all.entries).contains(&self.taken.entries)
            && self.ledger.last_of(file).is_none_or(|it| it.whole != self.share.all)
    }

    pub fn rewind(&mut self) {
        self.done = Digest::default();
    }

    /// Whether it has been given all that the survey found for it.
    pub fn is_finished(&self) -> bool {
        self.done == self.share.all
    }

    /// Returns the entries that follow those which are in.
    pub fn pass_over<'a>(&mut self, entries: &'a [Entry]) -> anyhow::Result<&'a [Entry]> {
        let ahead = self.taken.entries - self.done.entries;
        let (old, new) = entries.split_at(ahead.min(entries.len() as u64) as usize);
        self.done = self.done.after(old);
        if self.done.entries == self.taken.entries && self.done != self.taken {
            return Err(Refusal::Differs).context(self.share.at(self.share.first_line));
        }
        Ok(new)
    }

    pub async fn import(
        &mut self,
        importer: &Importer<impl Store>,
        file: &File,
        mut entries: &[Entry],
    ) -> anyhow::Result<()> {
        let (mut most, mut line) = (importer.batch_entries, entries[0].line);
        loop {
            let given = entries.len();
            entries = self.pass_over(entries)?;
            importer.counts.skipped.update(|count| count + (given - entries.len()) as u64);
            // A part that was stopped at a line ends once that line and the rest are taken out.
            let was_longer = self.ledger.last_of(file).is_some_and(|it| it.whole != it.taken);
            if entries.is_empty() && !(self.is_finished() && was_longer) {
                return Ok(());
            }
            line = entries.first().map_or(line, |first| first.line);
            let mut bytes = 0;
            let fits = |it: &&Entry| {
                let had_room = bytes < BATCH_BYTES;
                bytes += if had_room { it.bytes } else { 0 };
                had_room
            };
            let (batch, rest) =
                entries.split_at(entries.iter().take(most).take_while(fits).count());
            let done = self.done.after(batch);
            ensure!(done.entries < self.share.all.entries || done == self.share.all, CHANGED);
            let (part, notes) = self.ledger.enter(file, &self.share, batch, done);
            let turn = importer.sending.acquire_many((bytes + CALL_BYTES) as u32).await;
            let id = RequestId::generate();
            let outcome = importer.store.write(|| self.write(id, batch, &notes)).await;
            drop(turn);
            match outcome {
                Ok(version) => {
                    self.ledger = Ledger::entered(part, version);
                    (self.taken, self.done, entries) = (done, done, rest);
                    importer.counts.imported.update(|count| count + batch.len() as u64);
                }
                Err(Error::GuardFailed { guard: 1.., .. }) => self.own_stream = None,
                Err(Error::GuardFailed { .. }) => {
                    let placed = self.place_again(&importer.store, file).await;
                    placed.with_context(|| self.share.at(line))?;
                }
                // Halving finds the line.
                Err(Error::TimeOutOfOrder) if batch.len() > 1 => most = batch.len() / 2,
                Err(error) if error == Error::closed_stream() && self.own_stream.is_none() => {
                    let guard = self.imported_config(&importer.store, file).await?;
                    self.own_stream =
                        Some(guard.ok_or(error).with_context(|| self.share.at(line))?);
                }
                Err(error) => return Err(error).with_context(|| self.share.at(line)),
            }
        }
    }

    async fn place_again(&mut self, store: &impl Store, file: &File) -> anyhow::Result<()> {
        self.ledger = Ledger::read(store, file, &self.share).await?;
        self.taken = place(file, &self.share, &self.ledger)?;
        let has_our_lines = self.taken == self.done || self.taken.entries > self.done.entries;
        ensure!(has_our_lines, meddled_with(&progress_key(&self.share)));
        Ok(())
    }

    /// A guard on the `config` of the log's stream, if this file or an earlier one gave it its value.
    async fn imported_config(
        &self,
        store: &impl Store,
        file: &File,
    ) -> Result<Option<Guard>, Error> {
        let Share { partition, log: Some(log), .. } = &self.share else { return Ok(None) };
        let key = stream_keys::name(log, "config").into();
        let Some(config) = store.get(partition, &key).await? else { return Ok(None) };
        let put = Mutation::Put { key: key.clone(), value: config.value };
        let Some(mark) = config_mark(&put) else { return Ok(None) };
        let is_imported = file.configs.contains(&(partition.clone(), mark.clone()))
            || store.get(partition, &mark).await?.is_some();
        Ok(is_imported.then_some(Guard { key, condition: Condition::Version(config.version) }))
    }

    fn write(&self, id: RequestId, batch: &[Entry], notes: &[Mutation]) -> Write {
        let unchanged = self.ledger.unchanged(&self.share);
        Write {
            id,
            partition: self.share.partition.clone(),
            guards: [unchanged].into_iter().chain(self.own_stream.clone()).collect(),
            mutations: batch.iter().map(|it| &it.mutation).chain(notes).cloned().collect(),
        }
    }
}
