//! Decides exactly, and without a search, whether a finished history is linearizable.
//!
//! Versions put a partition's writes in one order. A write whose outcome nobody learnt has signed the
//! partition's [`LEDGER`] if it ran, which gives its place too. Replaying that order gives every state
//! that the partition was in. Each read, and each write that a guard refused, must then match a state
//! that was possible while it ran. Giving each the earliest such state leaves the most room for those
//! after it, so one pass is enough. Linearizability is local, so partitions are judged one by one.
//!
//! A lone trim reports no version. A trim mark only rises, so it is judged by its bounds instead.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::time::Duration;

use bytes::Bytes;
use flotilla_types::{Answer, Effect, Effects, Error, LogPage, Mutation, Query, Write};

use super::edits::{self, EditedRoom};
use super::history::{History, ReadRecord, Stream, Tick, WriteRecord};
use super::model::{Model, ignores_trim};
use super::{deliveries, edited_deliveries};

/// A log that is never trimmed. A write signs it by appending its request id, as its last mutation.
pub(crate) const LEDGER: Bytes = Bytes::from_static(b"ledger");

/// `youngest_aged` is the least true age at which a record may be trimmed for its maximum age.
/// The history must end with reads of every ledger, whole.
pub(crate) fn check(history: &History, youngest_aged: Duration) {
    let mut partitions: BTreeMap<&Bytes, Partition> = BTreeMap::new();
    for record in &history.writes {
        partitions.entry(&record.write.partition).or_default().writes.push(record);
    }
    for record in &history.reads {
        partitions.entry(edits::subject(&record.query)).or_default().reads.push(record);
    }
    for stream in &history.streams {
        partitions.entry(&stream.wanted.partition).or_default().streams.push(stream);
    }
    for (name, partition) in &mut partitions {
        partition.edited = EditedRoom::of(name).inspect(|_| edits::check_across(&partition.reads));
        partition.replay();
        partition.place_observations();
        partition.check_trims(youngest_aged);
        for stream in &partition.streams {
            match &partition.edited {
                Some(room) => edited_deliveries::check(room.mutations(), stream),
                None => deliveries::check(&partition.model, stream),
            }
        }
    }
}

#[derive(Default)]
struct Partition<'a> {
    writes: Vec<&'a WriteRecord>,
    reads: Vec<&'a ReadRecord>,
    streams: Vec<&'a Stream>,
    model: Model,
    /// In place of `model`.
    edited: Option<EditedRoom>,
    /// For each state after the first, the earliest that it can have begun.
    not_before: Vec<Tick>,
    /// From each of these ticks on, someone knew that the partition had reached that state.
    known: BTreeMap<Tick, usize>,
}

/// Something that says what state the partition was in, and changes nothing.
#[derive(Debug)]
enum Observation<'a> {
    Read(&'a ReadRecord),
    Refusal(&'a WriteRecord),
}

impl<'a> Partition<'a> {
    fn applied_writes(&self) -> Vec<(u64, &'a WriteRecord, Effects)> {
        let mut signed = BTreeMap::new();
        for (_, page, _) in self.log_reads().filter(|(log, ..)| **log == LEDGER) {
            for record in &page.records {
                let first = *signed.entry(&record.value[..]).or_insert(record.position);
                assert_eq!(first, record.position, "a write took effect twice: {record:?}");
            }
        }
        let mut applied = Vec::new();
        for &record in &self.writes {
            let effects = match (&record.outcome, signed.get(&record.write.id.0[..])) {
                (Some((_, Ok(effects))), _) => effects.clone(),
                (None, Some(&position)) => infer_effects(&record.write, position),
                (Some(_), Some(_)) => panic!("a refused write took effect: {record:?}"),
                (_, None) => continue,
            };
            assert!(!record.attempts.is_empty(), "\"not applied\" was untrue: {record:?}");
            let mut effects_of = record.write.mutations.iter().zip(&effects);
            if let Some((_, first)) = effects_of.find(|(mutation, _)| reports_version(mutation)) {
                applied.push((first.version, record, effects));
            }
        }
        applied.sort_by_key(|(version, ..)| *version);
        applied
    }

    fn replay(&mut self) {
        let mut previous: Option<(u64, &WriteRecord)> = None;
        for (version, record, effects) in self.applied_writes() {
            if let Some((_, other)) = previous.filter(|(last, _)| *last == version) {
                panic!("a write was lost, and its version used again: {other:?} and {record:?}");
            }
            let began = record.attempts[0].max(self.not_before.last().copied().unwrap_or_default());
            let applied = match &mut self.edited {
                Some(room) => room.apply(&record.write, &effects, began.at),
                None => self.model.apply(&record.write, &effects),
            };
            if let Err(why) = applied {
                panic!("a write does not follow from those before it, since {why}: {record:?}");
            }
            self.not_before.push(began);
            if let Some((ended, _)) = record.outcome {
                assert!(began < ended, "a write was ordered after a later one: {record:?}");
                self.known.insert(ended, self.not_before.len());
            }
            previous = Some((version, record));
        }
    }

    fn place_observations(&mut self) {
        let reads = self.reads.iter().map(|read| (read.began, read.ended, Observation::Read(read)));
        let refusals = self.writes.iter().filter_map(|record| match record.outcome {
            // No state explains it. It is judged by the numbers that the whole shard gave out.
            Some((_, Err(Error::ForeignPosition { .. }))) => None,
            Some((ended, Err(_))) => {
                Some((record.attempts[0], ended, Observation::Refusal(record)))
            }
            _ => None,
        });
        let mut observations: Vec<_> = reads.chain(refusals).collect();
        observations.sort_by_key(|(began, ..)| *began);

        let mut oldest = 0;
        for (began, ended, observation) in observations {
            while let Some(known) = self.known.first_entry().filter(|known| *known.key() < began) {
                oldest = oldest.max(known.remove());
            }
            let newest = self.not_before.partition_point(|not_before| *not_before < ended);
            let Some(state) = (oldest..=newest).find(|state| self.explains(*state, &observation))
            else {
                let verdict = match (0..oldest).rfind(|state| self.explains(*state, &observation)) {
                    Some(state) => format!("a stale answer, or a lost write (state {state}"),
                    None => "an answer that no order of the writes explains (no state".into(),
                };
                panic!("{verdict} fits; it had to be in {oldest}..={newest}): {observation:?}");
            };
            self.known.insert(ended, state);
        }
    }

    fn explains(&self, state: usize, observation: &Observation) -> bool {
        if let Some(room) = &self.edited {
            return match observation {
                Observation::Read(read) => room.explains_read(state, read),
                Observation::Refusal(WriteRecord { write, outcome, .. }) => {
                    matches!(outcome, Some((ended, Err(error))) if room.explains_refusal(state, write, error, ended.at))
                }
            };
        }
        let model = &self.model;
        match observation {
            Observation::Refusal(record) => {
                let refusal = model.refusal(state, &record.write).map(Err);
                refusal.as_ref() == record.outcome.as_ref().map(|(_, outcome)| outcome)
            }
            Observation::Read(read) => match (&read.query, &read.answer) {
                (Query::Get { key, .. }, Answer::Item(item)) => {
                    model.get(state, key) == item.as_ref()
                }
                (Query::Scan { start, end, limit, .. }, Answer::Scan(page)) => {
                    model.scan_gives(state, start, end.as_ref(), *limit, page)
                }
                (Query::Read { log, range, limit, .. }, Answer::Log(page)) => {
                    model.read_gives(state, log, *range, *limit, page)
                }
                _ => false,
            },
        }
    }

    fn log_reads(&self) -> impl Iterator<Item = (&'a Bytes, &'a LogPage, &'a ReadRecord)> {
        self.reads.iter().filter_map(|&read| match (&read.query, &read.answer) {
            (Query::Read { log, .. }, Answer::Log(page)) => Some((log, page, read)),
            _ => None,
        })
    }

    /// A read sees every trim that was known before it, and misses no record without a reason.
    fn check_trims(&self, youngest_aged: Duration) {
        // Each as (log, mark, when it may have begun, when it was known).
        let mut trims = Vec::new();
        let mut ages = BTreeMap::new();
        for record in self.writes.iter().filter(|record| !record.attempts.is_empty()) {
            let known = match record.outcome {
                Some((ended, Ok(_))) => ended,
                Some(_) => continue,
                None => Tick::NEVER,
            };
            for mutation in &record.write.mutations {
                match mutation {
                    Mutation::Trim { log, before } => {
                        trims.push((log, *before, record.attempts[0], known))
                    }
                    Mutation::SetMaxAge { log, max_age: Some(_) } => {
                        _ = ages.insert(log, youngest_aged)
                    }
                    _ => {}
                }
            }
        }
        let seen = self.log_reads().filter_map(|(log, page, read)| {
            Some((log, page.trimmed_before?, Tick::NEVER, read.ended))
        });
        trims.extend(seen);

        for (log, page, read) in self.log_reads() {
            let trims = || trims.iter().filter(|(trimmed, ..)| *trimmed == log);
            let missed = trims()
                .find(|(_, mark, _, known)| *known < read.began && ignores_trim(page, *mark));
            assert!(missed.is_none(), "a read missed the trim {missed:?}: {read:?}");

            let Some(mark) = page.trimmed_before else { continue };
            let Some((state, gone)) =
                self.model.records(log).iter().rfind(|(_, record)| record.position < mark)
            else {
                continue;
            };
            let asked =
                trims().any(|(_, mark, began, _)| *began < read.ended && *mark > gone.position);
            let aged = ages
                .get(log)
                .is_some_and(|age| read.ended.at - self.not_before[state - 1].at >= *age);
            assert!(asked || aged, "{gone:?} was trimmed for no reason: {read:?}");
        }
    }
}

pub(super) fn reports_version(mutation: &Mutation) -> bool {
    !matches!(mutation, Mutation::Trim { .. } | Mutation::SetMaxAge { .. })
}

/// The effects of a write that nobody saw acknowledged. Within one batch, versions are consecutive.
fn infer_effects(write: &Write, signed_at: u64) -> Effects {
    let takes_version = |mutation: &Mutation| !matches!(mutation, Mutation::Trim { .. });
    let mut version =
        signed_at - write.mutations.iter().filter(|m| takes_version(m)).count() as u64;
    let effect = |mutation| {
        version += u64::from(takes_version(mutation));
        Effect { version, counter: None }
    };
    write.mutations.iter().map(effect).collect()
}

pub(super) fn signs_ledger(write: &Write) -> bool {
    matches!(write.mutations.last(), Some(Mutation::Append { log, .. }) if *log == LEDGER)
}
