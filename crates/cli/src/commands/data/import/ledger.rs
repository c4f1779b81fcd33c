//! What has been imported into one target, which is a log or a partition's keys. It is kept in that partition.
//!
//! ```text
//! flotilla/import/T               the last part, as JSON. T is `keys`, or the hash of the log's name
//! flotilla/import/T/part-HASH     a part that another has followed, by the hash of its name. The first file's is `part-`
//! flotilla/import/T/old           what T held when release 0.2 or 0.3 last wrote it: see `old_ledger.rs`
//! flotilla/import/config/HASH     empty: an import put this `config` of a stream
//! ```
//!
//! Every batch sets T under a guard on T, and the others change only along with it. So no key grows with the
//! number of lines or parts. Releases 0.2 and 0.3 cannot read T's JSON, and stop.

use anyhow::Context;
use bytes::Bytes;
use flotilla_types::{Condition, Guard, Mutation, stream_keys};
use serde::{Deserialize, Serialize};

use super::lines::{Entry, LEDGER_PREFIX, hash};
use super::old_ledger::OldLedger;
use super::store::Store;
use super::survey::{File, Share};
use crate::terminal::escaped;

pub const KEYS_LEDGER: &str = "flotilla/import/keys";
/// Of [`Part::ties`].
const MOST_TIES: usize = 100;

/// Stands for a sequence of entries.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Digest {
    pub entries: u64,
    pub hash: u64,
}

/// What one file has given a target.
#[derive(Clone, Serialize, Deserialize)]
pub struct Part {
    pub name: Option<String>,
    /// The entries that are in, and all that the file had.
    pub taken: Digest,
    pub whole: Digest,
    /// The time and the hash of the last entry that is in.
    pub last_ms: u64,
    pub last: u64,
    /// Short hashes of the log's other records of that time. `None` if they are too many, or were not all noted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    ties: Option<Vec<u32>>,
    /// The hash of the whole file, and the time of its latest record.
    pub file: u64,
    pub latest_ms: Option<u64>,
    #[serde(default)]
    pub earlier: Earlier,
    /// Whether the target has the key `old`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_old: bool,
}

/// Sums up the parts that came before one. A new part must follow them all, and not only the last.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Earlier {
    pub highest: Option<u64>,
    /// Of their records. It is `u64::MAX` if a part had none, since no time then shows that a file is later.
    pub latest_ms: u64,
}

/// As much of a target's ledger as concerns one file.
#[derive(Default)]
pub struct Ledger {
    /// The version and the value of T.
    stored: Option<(u64, Bytes)>,
    pub last: Option<Part>,
    /// The file's own part, if another has followed it.
    pub own: Option<Part>,
    pub old: Option<OldLedger>,
}

impl Digest {
    pub fn after(self, entries: &[Entry]) -> Digest {
        entries.iter().map(Entry::hash).fold(self, Digest::then)
    }

    pub fn then(self, entry: u64) -> Digest {
        Digest { entries: self.entries + 1, hash: hash(self.hash, &[&entry.to_le_bytes()]) }
    }
}

impl Ledger {
    pub async fn read(store: &impl Store, file: &File, share: &Share) -> anyhow::Result<Ledger> {
        let key = progress_key(share);
        let get = async |key: &str| store.get(&share.partition, &key.to_owned().into()).await;
        let Some(item) = get(&key).await? else { return Ok(Ledger::default()) };
        // It would otherwise keep the reply that shares its memory.
        let value = Bytes::copy_from_slice(&item.value);
        let last = serde_json::from_slice::<Part>(&value).ok();
        let (mut own, mut old) = (None, last.is_none().then(|| value.clone()));
        if let Some(last) = last.as_ref().filter(|it| it.name != file.part) {
            let (own_key, old_key) = (part_key(&key, &file.part), format!("{key}/old"));
            let found = get(&own_key).await?.map(|it| serde_json::from_slice(&it.value));
            own = found.transpose().with_context(|| meddled_with(&own_key))?;
            if own.is_none() && last.has_old {
                old = Some(get(&old_key).await?.with_context(|| meddled_with(&old_key))?.value);
            }
        }
        let old = match old {
            Some(text) => Some(OldLedger::read(store, share, &key, &text).await?),
            None => None,
        };
        Ok(Ledger { stored: Some((item.version, value)), last, own, old })
    }

    /// The last part, if it is the file's.
    pub fn last_of(&self, file: &File) -> Option<&Part> {
        self.last.as_ref().filter(|it| it.name == file.part)
    }

    pub fn unchanged(&self, share: &Share) -> Guard {
        let condition =
            self.stored.as_ref().map_or(Condition::Absent, |it| Condition::Version(it.0));
        Guard { key: progress_key(share).into(), condition }
    }

    /// The file's part once `batch` has taken it to `taken`, and the puts that store that. T's is the last.
    /// Only a part that has begun may be given an empty batch.
    pub fn enter(
        &self,
        file: &File,
        share: &Share,
        batch: &[Entry],
        taken: Digest,
    ) -> (Part, Vec<Mutation>) {
        let key = progress_key(share);
        let put = |key: Bytes, value| Mutation::Put { key, value };
        let marks = batch.iter().filter_map(|it| config_mark(&it.mutation));
        let mut puts = Vec::from_iter(marks.map(|mark| put(mark, Bytes::new())));
        if let Some((_, value)) = self.stored.as_ref().filter(|_| self.last_of(file).is_none()) {
            let moved =
                self.last.as_ref().map_or(format!("{key}/old"), |it| part_key(&key, &it.name));
            puts.push(put(moved.into(), value.clone()));
        }
        let last = batch.last().map(|it| (it.time_ms(), it.hash()));
        let (last_ms, last) =
            last.or(self.last_of(file).map(|it| (it.last_ms, it.last))).expect("it has begun");
        let earlier = match (&self.last, &self.old) {
            (Some(last), _) if last.name == file.part => last.earlier,
            (Some(last), _) => last.with_earlier(),
            (None, Some(old)) => Earlier { highest: None, latest_ms: old.latest_ms() },
            (None, None) => Earlier::default(),
        };
        let part = Part {
            name: file.part.clone(),
            taken,
            whole: share.all,
            last_ms,
            last,
            ties: share.log.as_ref().and_then(|_| self.ties_after(batch)),
            file: file.hash,
            latest_ms: file.span_ms.map(|(_, latest)| latest),
            earlier,
            has_old: self.last.as_ref().map_or(self.stored.is_some(), |it| it.has_old),
        };
        puts.push(put(key.into(), part.encode()));
        (part, puts)
    }

    fn ties_after(&self, batch: &[Entry]) -> Option<Vec<u32>> {
        let Some((last, others)) = batch.split_last() else {
            return self.last.as_ref()?.ties.clone();
        };
        let tied = others.iter().rev().take_while(|it| it.time_ms() == last.time_ms());
        let mut ties = Vec::from_iter(tied.map(|it| it.hash() as u32));
        match &self.last {
            _ if ties.len() < others.len() => {}
            Some(part) if part.last_ms == last.time_ms() => {
                ties.extend(part.ties.as_ref()?.iter().chain([&(part.last as u32)]))
            }
            None if self
                .old
                .as_ref()
                .and_then(|it| it.end)
                .is_some_and(|it| it.time_ms == last.time_ms()) =>
            {
                return None;
            }
            _ => {}
        }
        (ties.len() <= MOST_TIES).then_some(ties)
    }

    /// After the puts for `part` were written, the last with this `version`.
    pub fn entered(part: Part, version: u64) -> Ledger {
        // A part is moved only as it has been read.
        Ledger { stored: Some((version, Bytes::new())), last: Some(part), own: None, old: None }
    }
}

impl Part {
    pub fn with_earlier(&self) -> Earlier {
        // The first file comes before any other, with or without times.
        let undated = if self.name.is_some() { u64::MAX } else { 0 };
        Earlier {
            highest: self.earlier.highest.max(number(&self.name)),
            latest_ms: self.earlier.latest_ms.max(self.latest_ms.unwrap_or(undated)),
        }
    }

    /// Whether a record with one of these hashes may be among the log's last, which share their time.
    pub fn may_end_with_any(&self, hashes: &[u64]) -> bool {
        let has = |ties: &Vec<u32>| {
            hashes.iter().any(|&it| it == self.last || ties.contains(&(it as u32)))
        };
        self.ties.as_ref().is_none_or(has)
    }

    fn encode(&self) -> Bytes {
        serde_json::to_vec(self).expect("it has only numbers and text").into()
    }
}

/// The key that shows that an import made this put, if it is of a stream's `config`.
pub fn config_mark(put: &Mutation) -> Option<Bytes> {
    let Mutation::Put { key, value } = put else { return None };
    let is_config = stream_keys::log_if_part(key, "config").is_some();
    is_config.then(|| format!("{LEDGER_PREFIX}config/{:016x}", hash(0, &[key, value])).into())
}

pub fn number(name: &Option<String>) -> Option<u64> {
    name.as_ref()?.parse().ok()
}

/// Releases 0.2 and 0.3 stored only this of a name.
pub fn name_hash(name: &str) -> u64 {
    hash(0, &[name.as_bytes()])
}

pub fn progress_key(share: &Share) -> String {
    match &share.log {
        Some(log) => format!("{LEDGER_PREFIX}{:016x}", hash(0, &[log])),
        None => KEYS_LEDGER.into(),
    }
}

fn part_key(progress: &str, name: &Option<String>) -> String {
    let hash = name.as_ref().map(|name| format!("{:016x}", name_hash(name)));
    format!("{progress}/part-{}", hash.unwrap_or_default())
}

pub fn meddled_with(key: &str) -> String {
    format!("something else has changed or removed the key {}", escaped(key.as_bytes()))
}
