//! Imports the entries of one log, or one partition's keys, each once however often the import is run.
//!
//! Every batch also sets a progress key in the partition, under a guard on that key. It holds a
//! [ledger](super::ledger) of what each file gave. From where the file is [placed](super::placing) in that,
//! its entries must be those of the ledger's runs, and are passed over. Only those beyond the last run are written.

use std::collections::HashSet;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use flotilla_types::{Condition, Error, Guard, Mutation, RequestId, Write};
use tokio::sync::Semaphore;

use super::Counts;
use super::ledger::{Claim, Digest, Ledger, Run, Tail, decode_spill};
use super::lines::{Entry, LEDGER_PREFIX, dated_hash, hash};
use super::placing::{Refusal, place};
use super::store::Store;
use super::survey::{File, Share};
use crate::terminal::escaped;

/// A batch holds up its shard while it is applied, so it stays well below the limits.
const BATCH_ENTRIES: usize = 1000;
const BATCH_BYTES: usize = 512 << 10;
/// Of the batches on their way. Each also counts for `CALL_BYTES`, which bounds their number.
pub const SENDING_BYTES: usize = 16 << 20;
pub const CALL_BYTES: usize = 16 << 10;

/// What all targets share.
pub struct Importer<S> {
    pub store: S,
    pub file: File,
    pub batch_entries: usize,
    pub sending: Semaphore,
    pub counts: Counts,
}

impl<S> Importer<S> {
    pub fn new(store: S, file: File) -> Importer<S> {
        let (sending, counts) = (Semaphore::new(SENDING_BYTES), Counts::default());
        Importer { store, file, batch_entries: BATCH_ENTRIES, sending, counts }
    }
}

pub struct Target {
    pub partition: Bytes,
    /// Without one, this is the partition's keys.
    log: Option<Bytes>,
    share: Share,
    /// Of the file's entries so far.
    seen: Digest,
    /// What the progress key was last known to hold, and its version.
    ledger: Ledger,
    version: Option<u64>,
    /// All the hashes of the ledger's tail, when it was last read.
    tail: Vec<u64>,
    /// Of the keys that are in, if the file may repeat some.
    keys_in: HashSet<u64>,
    /// Of those lines, the ones that later files gave.
    later_keys: HashSet<u64>,
    /// If there are such, the names of all the keys that are in.
    names_in: HashSet<u64>,
    /// `None` until an entry has been imported or passed over.
    at: Option<Place>,
}

#[derive(Clone, Copy)]
struct Place {
    first_run: usize,
    /// The run that the file has come to, and those of its entries that were imported or passed over.
    run: usize,
    done: Digest,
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
    pub fn new(partition: Bytes, first: &Entry, share: Share) -> Target {
        // It would otherwise keep the lines that share its memory.
        let log = first.log().map(|it| Bytes::copy_from_slice(it));
        let (seen, ledger, tail, keys_in) = Default::default();
        Target {
            partition,
            log,
            share,
            seen,
            ledger,
            version: None,
            tail,
            keys_in,
            later_keys: HashSet::new(),
            names_in: HashSet::new(),
            at: None,
        }
    }

    /// Whether it has been given all that the survey found for it.
    pub fn is_finished(&self) -> bool {
        self.seen == self.share.all
    }

    pub async fn import(
        &mut self,
        importer: &Importer<impl Store>,
        mut entries: &[Entry],
    ) -> anyhow::Result<()> {
        self.seen = self.seen.after(entries);
        let (mut most, mut line) = (importer.batch_entries, entries[0].line);
        loop {
            let mut at = match self.at {
                Some(at) => at,
                None => self.place(importer).await.with_context(|| self.name(line))?,
            };
            entries = self.pass_over(importer, &mut at, entries)?;
            line = entries.first().map_or(line, |first| first.line);
            let mut ledger = self.ledger.clone();
            let File { part, hash: file, .. } = importer.file;
            let is_news = ledger.note(Claim { part, file, run: at.first_run });
            // Even a name that adds nothing is kept, or it would still be new to an edited copy.
            if entries.is_empty() && !(self.has_ended(at)? && is_news && part.is_some()) {
                return Ok(());
            }
            let mut bytes = 0;
            let fits = |it: &&Entry| {
                let had_room = bytes < BATCH_BYTES;
                bytes += if had_room { it.bytes } else { 0 };
                had_room
            };
            let (batch, rest) =
                entries.split_at(entries.iter().take(most).take_while(fits).count());
            if let Some((line, why)) = self.first_to_undo_a_write(&importer.store, batch).await? {
                // Unless that write was another import's.
                let known = self.version;
                self.read_ledger(importer).await?;
                ensure!(self.version != known, "{}: {why}. Take the line out", self.name(line),);
                continue;
            }
            let notes = self.enter(importer, batch, &mut ledger, &mut at);
            let turn = importer.sending.acquire_many((bytes + CALL_BYTES) as u32).await;
            let id = RequestId::generate();
            let outcome = importer.store.write(|| self.write(id, batch, &notes)).await;
            drop(turn);
            match outcome {
                Ok(version) => {
                    (self.version, self.at, self.ledger, entries) =
                        (Some(version), Some(at), ledger, rest);
                    if !self.keys_in.is_empty() {
                        self.keys_in.extend(batch.iter().map(Entry::hash));
                    }
                    importer.counts.imported.update(|count| count + batch.len() as u64);
                }
                Err(Error::GuardFailed { .. }) => {
                    self.read_ledger(importer).await.with_context(|| self.name(line))?;
                }
                // Halving finds the line.
                Err(Error::TimeOutOfOrder) if batch.len() > 1 => most = batch.len() / 2,
                Err(error) => return Err(error).with_context(|| self.name(line)),
            }
        }
    }

    fn name(&self, line: u64) -> String {
        format!("line {line}, for {self}")
    }

    async fn place(&self, importer: &Importer<impl Store>) -> anyhow::Result<Place> {
        let run = place(&importer.file, &self.share, &self.ledger, &self.tail)?;
        let is_from_0_2 = self.ledger.parts_from_0_2().next().is_some();
        if self.log.is_none() && is_from_0_2 && run == self.ledger.runs.len() {
            // That release forgot which files had given keys, but the logs' ledgers still name them.
            let items = importer.store.ledgers(&self.partition).await?;
            let mut ledgers = items.iter().filter_map(|item| Ledger::decode(&item.value));
            // Only its last may have keys left to give, and only until another file has given some.
            let (unfinished, part) = (usize::from(self.ledger.tail.is_none()), importer.file.part);
            let names_it = |it: Ledger| it.parts_from_0_2().skip(unfinished).any(|it| it == part);
            ensure!(!ledgers.any(names_it), Refusal::Ambiguous);
        }
        Ok(Place { first_run: run, run, done: Digest::default() })
    }

    /// Returns the entries that follow those of earlier imports.
    fn pass_over<'a>(
        &mut self,
        importer: &Importer<impl Store>,
        at: &mut Place,
        mut entries: &'a [Entry],
    ) -> anyhow::Result<&'a [Entry]> {
        while let (Some(first), Some(run)) = (entries.first(), self.ledger.runs.get(at.run)) {
            let ahead = run.all.entries - at.done.entries;
            if ahead == 0 && at.run + 1 == self.ledger.runs.len() {
                break;
            } else if ahead == 0 {
                ensure!(
                    run.file != importer.file.hash,
                    "{}: a further part was imported there before this one was finished. \
                     Drop the partition to import it afresh",
                    self.name(first.line),
                );
                // Files that were imported one by one may come again joined.
                (at.run, at.done) = (at.run + 1, Digest::default());
                continue;
            }
            let (old, new) = entries.split_at(ahead.min(entries.len() as u64) as usize);
            at.done = at.done.after(old);
            ensure!(
                at.done.entries < run.all.entries || at.done == run.all,
                "{}: up to here, the lines differ from those that an earlier import took. \
                 Undo the edit, or drop the partition to import it afresh",
                self.name(old[old.len() - 1].line),
            );
            importer.counts.skipped.update(|count| count + old.len() as u64);
            (self.at, entries) = (Some(*at), new);
        }
        Ok(entries)
    }

    /// The first line that repeats one that is in, though its key has since been deleted, or given a value that no import gave it.
    /// Or, if a later file came first, that would replace a value which no earlier one gave, or undo a deletion.
    async fn first_to_undo_a_write(
        &self,
        store: &impl Store,
        batch: &[Entry],
    ) -> Result<Option<(u64, &'static str)>, Error> {
        for entry in batch {
            let is_repeat = self.keys_in.contains(&entry.hash());
            if let Mutation::Put { key, .. } = &entry.mutation
                && (is_repeat || !self.later_keys.is_empty())
            {
                let item = store.get(&self.partition, key).await?;
                let present = item.map(|item| dated_hash(hash(0, &[key, &item.value]), 0));
                if is_repeat && !present.is_some_and(|hash| self.keys_in.contains(&hash)) {
                    let why =
                        "the same line was imported before, and its key has been changed since";
                    return Ok(Some((entry.line, why)));
                }
                if present.is_none() && self.names_in.contains(&hash(0, &[key])) {
                    let why = "a file with later records came first, and the key has been deleted since it was imported";
                    return Ok(Some((entry.line, why)));
                }
                let is_later = |it| self.later_keys.contains(&it) || !self.keys_in.contains(&it);
                if present.is_some_and(|it| it != entry.hash() && is_later(it)) {
                    let why = "a file with later records came first, and the key has a later value";
                    return Ok(Some((entry.line, why)));
                }
            }
        }
        Ok(None)
    }

    /// Whether the file has no more for this target. What ends within a run has not been checked against it.
    fn has_ended(&self, at: Place) -> anyhow::Result<bool> {
        let ahead = self.ledger.runs[at.run].all.entries - at.done.entries;
        if self.is_finished() && ahead > 0 {
            bail!(
                "an earlier import took {ahead} more lines for {self} than there are here, from a file that began the same way"
            );
        }
        Ok(self.is_finished())
    }

    /// Adds `batch` to `ledger`, and returns the puts that store that. The progress key's is the last.
    fn enter(
        &self,
        importer: &Importer<impl Store>,
        batch: &[Entry],
        ledger: &mut Ledger,
        at: &mut Place,
    ) -> Vec<Mutation> {
        let mut notes = Vec::new();
        if !batch.is_empty() {
            let File { hash: file, span_ms, .. } = importer.file;
            let latest_ms = span_ms.map_or(u64::MAX, |(_, latest)| latest);
            at.done = at.done.after(batch);
            let opening = Digest::default().after(&batch[..1]);
            let new = Run { opening, all: at.done, file, latest_ms };
            match ledger.runs.get_mut(at.run) {
                Some(run) => {
                    *run =
                        Run { opening: run.opening, latest_ms: latest_ms.max(run.latest_ms), ..new }
                }
                None => ledger.runs.push(new),
            }
            let tail = ledger.tail.get_or_insert_default();
            batch.iter().for_each(|entry| tail.push(entry.time_ms(), entry.hash()));
            tail.names.extend(batch.iter().filter_map(|entry| match &entry.mutation {
                Mutation::Put { key, .. } => Some(hash(0, &[key])),
                _ => None,
            }));
            if tail.hashes.len() >= importer.batch_entries {
                let (number, value) = tail.spill();
                notes.push(Mutation::Put { key: self.spill_key(number), value });
            }
        }
        notes.push(Mutation::Put { key: self.key().into(), value: ledger.encode() });
        notes
    }

    fn key(&self) -> String {
        match &self.log {
            Some(log) => format!("{LEDGER_PREFIX}{:016x}", hash(0, &[log])),
            None => format!("{LEDGER_PREFIX}keys"),
        }
    }

    fn spill_key(&self, number: u64) -> Bytes {
        format!("{}/{number}", self.key()).into()
    }

    fn write(&self, id: RequestId, batch: &[Entry], notes: &[Mutation]) -> Write {
        let condition = self.version.map_or(Condition::Absent, Condition::Version);
        Write {
            id,
            partition: self.partition.clone(),
            guards: vec![Guard { key: self.key().into(), condition }],
            mutations: batch.iter().map(|it| &it.mutation).chain(notes).cloned().collect(),
        }
    }

    async fn read_ledger(&mut self, importer: &Importer<impl Store>) -> anyhow::Result<()> {
        let store = &importer.store;
        let key = self.key().into();
        let stored = store.get(&self.partition, &key).await?;
        let stored = stored.and_then(|item| Some((Ledger::decode(&item.value)?, item.version)));
        let has_our_run = |(ledger, _): &(Ledger, u64)| {
            self.at.is_none_or(|Place { run: at, done, .. }| {
                ledger.runs.get(at).is_some_and(|run| {
                    run.opening == self.ledger.runs[at].opening
                        && (run.all == done || run.all.entries > done.entries)
                })
            })
        };
        let (mut ledger, version) =
            stored.filter(has_our_run).with_context(|| meddled_with(&key))?;
        if let (None, Some(log)) = (&ledger.tail, &self.log) {
            // Release 0.2 kept no tail, so the log itself is the best evidence.
            let tail = ledger.tail.insert(Tail::default());
            for record in store.latest(&self.partition, log).await? {
                tail.push(record.time.0, dated_hash(hash(0, &[log, &record.value]), record.time.0));
            }
        }
        self.tail.clear();
        let mut all_names = Vec::new();
        if let Some(tail) = &ledger.tail {
            for number in 0..tail.spills {
                let key = self.spill_key(number);
                let stored = store.get(&self.partition, &key).await?;
                let spill = stored.and_then(|item| decode_spill(&item.value));
                let (hashes, names) = spill.with_context(|| meddled_with(&key))?;
                self.tail.extend(hashes);
                all_names.extend(names);
            }
            self.tail.extend(&tail.hashes);
            all_names.extend(&tail.names);
        }
        if self.log.is_none() && !ledger.runs.iter().all(|run| importer.file.is_after(run)) {
            self.keys_in.extend(&self.tail);
        }
        if self.log.is_none() {
            self.later_keys.extend(importer.file.later_in(&ledger, &self.tail));
        }
        if !self.later_keys.is_empty() {
            self.names_in.extend(all_names);
        }
        (self.ledger, self.version) = (ledger, Some(version));
        Ok(())
    }
}

fn meddled_with(key: &Bytes) -> String {
    format!("something else has changed or removed the key {}", escaped(key))
}
