//! Reads a partition back, and compares it with what the backup holds.

use bytes::Bytes;
use flotilla_shard::Contents;
use flotilla_types::{Record, RecordKind};

use super::Positions;
use super::target::Target;
use crate::Error;

/// What a partition holds, beside a backup's keys and records.
pub enum Found {
    /// Just those, and its keys have other versions.
    Copy,
    OriginalOrMore,
    Other,
}

/// A record that was given a new position.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Moved {
    pub log: Bytes,
    pub old: u64,
    pub new: u64,
}

pub async fn compare(
    backup: &Contents,
    positions: Positions,
    target: &Target<'_>,
) -> Result<Found, Error> {
    let items = target.client.scan_prefix(target.name.clone(), "").await?;
    let mut found = items.iter();
    if !backup
        .keys
        .iter()
        .all(|key| found.any(|it| (&it.key, &it.value) == (&key.name, &key.value)))
    {
        return Ok(Found::Other);
    }
    let (mut has_more, mut logs) = (items.len() > backup.keys.len(), 0);
    for (name, log) in backup.logs.iter().filter(|it| !it.1.records.is_empty()) {
        let records = target.records(name).await?;
        let is_same = |wanted: &Record, it: &Record| {
            it.value == wanted.value
                && (positions == Positions::New || it.position == wanted.position)
        };
        let mut found = data(&records);
        if !data(&log.records).all(|wanted| found.next().is_some_and(|it| is_same(wanted, it))) {
            return Ok(Found::Other);
        }
        has_more |= found.next().is_some();
        logs += usize::from(!records.is_empty());
    }
    let is_original = !items.is_empty()
        && items.iter().map(|it| it.version).eq(backup.keys.iter().map(|it| it.version));
    Ok(match has_more || is_original || target.count_logs().await? > logs {
        true => Found::OriginalOrMore,
        false => Found::Copy,
    })
}

/// Where the backup's records now are. No run need have seen them all written, so it goes by the partition alone.
/// Any that have been trimmed or have expired since are left out.
pub async fn moves(backup: &Contents, target: &Target<'_>) -> Result<Vec<Moved>, Error> {
    let mut moves = Vec::new();
    for (name, log) in &backup.logs {
        let old = Vec::from_iter(data(&log.records));
        let Some(last) = old.last() else { continue };
        // What was appended since is dated later.
        let records = target.records(name).await?;
        let new = Vec::from_iter(data(&records).take_while(|it| it.time <= last.time));
        let gone = old.len().checked_sub(new.len()).ok_or(Error::Unmapped)?;
        let is_edited = records.iter().any(|it| it.kind == RecordKind::Erased);
        for (old, new) in old[gone..].iter().zip(new) {
            if old.value != new.value || (gone > 0 && is_edited) {
                return Err(Error::Unmapped);
            }
            moves.push(Moved { log: name.clone(), old: old.position, new: new.position });
        }
    }
    Ok(moves)
}

pub fn data(records: &[Record]) -> impl Iterator<Item = &Record> {
    records.iter().filter(|it| it.kind == RecordKind::Data)
}
