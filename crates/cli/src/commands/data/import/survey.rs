//! What a first pass learns of the whole file. All decisions rest on it, so none depends on where a window ends.

use std::collections::{HashMap, HashSet};

use bytes::Bytes;
use flotilla_types::stream_keys;

use super::ledger::{Digest, config_mark};
use super::lines::{Lines, TargetId};
use crate::terminal::escaped;

pub struct Survey {
    pub file: File,
    pub shares: HashMap<TargetId, Share>,
    /// Lines that were left out, since their keys are bookkeeping.
    pub ignored: u64,
    /// The time, partition and line of its latest record.
    pub latest: Option<(u64, Bytes, u64)>,
    /// The partition and log of each stream whose `config` or `alive` it puts.
    pub streams: HashSet<(Bytes, Bytes)>,
}

pub struct File {
    /// `--part`.
    pub part: Option<String>,
    /// `--after`.
    pub after: Vec<String>,
    /// Of its entries, however they were spelt, and however the targets were mixed. Ledgers store it.
    pub hash: u64,
    /// The times of its earliest and its latest record.
    pub span_ms: Option<(u64, u64)>,
    /// The partition and the [mark](config_mark) of each stream's `config` that it puts.
    pub configs: HashSet<(Bytes, Bytes)>,
    /// Release 0.2 noted its name for one of its logs. That is learnt from the ledgers.
    pub was_run_by_0_2: bool,
}

/// What the file has for one target: a log, or a partition's keys.
pub struct Share {
    pub partition: Bytes,
    /// Without one, this is the partition's keys.
    pub log: Option<Bytes>,
    pub first_line: u64,
    pub all: Digest,
    /// The time of a log's first record, and the hashes of all its records of that time.
    pub first_ms: u64,
    pub head: Vec<u64>,
}

impl Share {
    /// For a message.
    pub fn at(&self, line: u64) -> String {
        let partition = escaped(&self.partition);
        match &self.log {
            Some(log) => format!("line {line}, for the log {} of {partition}", escaped(log)),
            None => format!("line {line}, for the keys of {partition}"),
        }
    }
}

impl Survey {
    pub fn of(
        mut lines: Lines,
        part: Option<String>,
        after: Vec<String>,
    ) -> anyhow::Result<Survey> {
        let (mut shares, mut span_ms, mut configs) = (HashMap::new(), None, HashSet::new());
        let (mut latest, mut streams) = (None::<(u64, _, _)>, HashSet::new());
        while lines.next(|target, partition, entry| {
            let (time, hash) = (entry.time_ms(), entry.hash());
            // The names are copied, or they would keep the lines that share their memory.
            let share = shares.entry(target).or_insert_with(|| Share {
                partition: Bytes::copy_from_slice(partition),
                log: entry.log().map(|it| Bytes::copy_from_slice(it)),
                first_line: entry.line,
                all: Digest::default(),
                first_ms: time,
                head: Vec::new(),
            });
            share.all = share.all.then(hash);
            configs.extend(config_mark(&entry.mutation).map(|it| (share.partition.clone(), it)));
            if entry.log().is_none() {
                let key = entry.mutation.name_and_value().0;
                let log =
                    ["config", "alive"].iter().find_map(|it| stream_keys::log_if_part(key, it));
                streams.extend(log.map(|it| (share.partition.clone(), Bytes::copy_from_slice(it))));
            } else {
                if latest.as_ref().is_none_or(|it| it.0 < time) {
                    latest = Some((time, share.partition.clone(), entry.line));
                }
                share.head.extend((time == share.first_ms).then_some(hash));
                let (earliest, latest) = span_ms.unwrap_or((time, time));
                span_ms = Some((time.min(earliest), time.max(latest)));
            }
        })? {}
        let hashes = shares.iter().map(|(id, share)| share.all.then(id[0]).hash);
        let hash = hashes.fold(0, u64::wrapping_add);
        let file = File { part, after, hash, span_ms, configs, was_run_by_0_2: false };
        Ok(Survey { file, shares, ignored: lines.ignored, latest, streams })
    }
}
