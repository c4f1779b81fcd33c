//! Reads items and logs' states from a view, less what drops have hidden. All may wait for the disk.
//!
//! `last_drop` is the [header's](crate::header::Header::last_drop). While it is 0, no mark is looked
//! for. A mark is read before its items, since it may vanish from the view once they have.

use std::ops::Range;

use bytes::Bytes;
use flotilla_types::{ShardTime, limits, stream_keys};

use crate::drops::Drops;
use crate::facts::NamedLog;
use crate::keys::{self, Key, Partition, Parts, Space};
use crate::values::{self, LogState, StoredItem};
use crate::{Direction, EngineError, View};

/// What a stream that a search has found counts for, besides its name and its partition's.
const STREAM_BYTES: usize = 128;
/// At first, and once a scan has gone on for long.
const MARKS_AT_A_TIME: Range<usize> = 16..4096;

/// As it is stored. It may have expired, and the caller must check it.
pub(crate) fn item(
    view: &dyn View,
    key: &[u8],
    last_drop: u64,
) -> Result<Option<Bytes>, EngineError> {
    let dropped_at = if last_drop == 0 { 0 } else { dropped_at(view, Parts::of(key)?)? };
    let Some(stored) = view.get(key)? else { return Ok(None) };
    let is_hidden = dropped_at > 0 && StoredItem::checked(key, &stored)?.version < dropped_at;
    Ok((!is_hidden).then_some(stored))
}

/// Visits the items of one partition within `range`, in `direction`, until `visit` returns false. They may
/// have expired.
pub(crate) fn items(
    view: &dyn View,
    range: &Range<Key>,
    direction: Direction,
    last_drop: u64,
    mut visit: impl FnMut(&[u8], StoredItem) -> bool,
) -> Result<(), EngineError> {
    with_drops(view, range.clone(), direction, last_drop, |part, drops| {
        let mut going = true;
        view.scan(part, direction, &mut |key, stored| {
            let item = StoredItem::checked(key, stored)?;
            going = drops.hide(key, item.version) || visit(key, item);
            Ok(going)
        })?;
        Ok(going)
    })
}

/// Goes through a range of one partition's items in parts, each with the marks that reach into it, until
/// `visit` returns false. So it reads no mark of other keys, and few beyond where the caller stops.
pub(crate) fn with_drops(
    view: &dyn View,
    mut left: Range<Key>,
    direction: Direction,
    last_drop: u64,
    mut visit: impl FnMut(&Range<Key>, &Drops) -> Result<bool, EngineError>,
) -> Result<(), EngineError> {
    if last_drop == 0 {
        return visit(&left, &Drops::default()).map(drop);
    }
    let mut most = MARKS_AT_A_TIME.start;
    while !left.is_empty() {
        let (part, drops) = first_drops(view, &left, direction, most)?;
        if !visit(&part, &drops)? {
            break;
        }
        match direction {
            Direction::Forward => left.start = part.end,
            Direction::Backward => left.end = part.start,
        }
        most = MARKS_AT_A_TIME.end.min(4 * most);
    }
    Ok(())
}

/// The first part of a range of one partition's items, which has about so many marks at `most`, and all that reach into it.
pub(crate) fn first_drops(
    view: &dyn View,
    left: &Range<Key>,
    direction: Direction,
    most: usize,
) -> Result<(Range<Key>, Drops), EngineError> {
    let (mut part, mut drops) = (left.clone(), Drops::default());
    view.scan(
        &(keys::drop_of(&left.start)..keys::drop_of(&left.end)),
        direction,
        &mut |mark, version| {
            let Parts { partition, name, .. } = Parts::of(mark)?;
            let (prefix, has_room) = (partition.item(name), drops.len() < most);
            match direction {
                _ if has_room => {}
                Direction::Forward => part.end = prefix.clone(),
                Direction::Backward => part.start = prefix.clone(),
            }
            drops.insert(prefix, values::number(version)?);
            Ok(has_room)
        },
    )?;
    // A mark of any shorter prefix lies before the part.
    if keys::group(&part.start).len() + 1 < part.start.len() {
        let first = Parts::of(&part.start[..part.start.len() - 1])?;
        marks_over(view, first, |name, version| drops.insert(first.partition.item(name), version))?;
    }
    Ok((part, drops))
}

pub(crate) fn log_state(
    view: &dyn View,
    log: &[u8],
    last_drop: u64,
) -> Result<LogState, EngineError> {
    // The copies are so few that a filter usually answers.
    let state = view
        .get(&Space::Marks.twin(log))?
        .map(|stored| LogState::decode(&stored))
        .transpose()?
        .unwrap_or_default();
    if state.version >= last_drop {
        return Ok(state);
    }
    Ok(state.after_drop(logs_dropped_at(view, log)?))
}

/// The version of the last drop of the log's partition, or 0.
pub(crate) fn logs_dropped_at(view: &dyn View, log: &[u8]) -> Result<u64, EngineError> {
    let dropped = view.get(&Space::Marks.twin(&Parts::of(log)?.partition.logs_dropped()))?;
    Ok(dropped.map_or(Ok(0), |version| values::number(&version))?)
}

/// The mark of a drop of all the partition's logs, and then their states.
pub(crate) fn log_marks(partition: Partition) -> Range<Key> {
    partition.logs_dropped()..partition.keys_dropped(&[])
}

/// The logs whose streams will end after `now` and have their keys under one of `prefixes`, and the bytes that
/// they count for. It stops once those are more than a batch may read.
pub(crate) fn ending_streams(
    view: &dyn View,
    partition: Partition,
    prefixes: &[Key],
    now: ShardTime,
) -> Result<(Vec<NamedLog>, usize), EngineError> {
    let (marks, mut dropped_at, mut drops) = (log_marks(partition), 0, Drops::default());
    prefixes.iter().for_each(|prefix| drops.insert(prefix.clone(), u64::MAX));
    let (mut logs, mut bytes) = (Vec::new(), 0);
    view.scan(&marks, Direction::Forward, &mut |key, stored| {
        if *key == *marks.start {
            dropped_at = values::number(stored)?;
        } else if let state = LogState::decode(stored)?.after_drop(dropped_at)
            && state.ends_after(now).is_some()
            && let name = Parts::of(key)?.name
            && drops.hide(&stream_keys::name(name, ""), 0)
        {
            logs.push((name.into(), state));
            bytes += STREAM_BYTES + partition.name.len() + name.len();
        }
        Ok(bytes <= limits::BATCH_READ_BYTES)
    })?;
    Ok((logs, bytes))
}

/// The marks of the keys that `partition` has dropped.
pub(crate) fn drop_marks(partition: Partition) -> Range<Key> {
    keys::starting_with(Space::Marks.twin(&partition.keys_dropped(&[])))
}

/// The latest drop of any prefix of the item's key.
fn dropped_at(view: &dyn View, item: Parts) -> Result<u64, EngineError> {
    let mut latest = 0;
    marks_over(view, item, |_, version| latest = latest.max(version))?;
    Ok(latest)
}

/// Visits each dropped prefix of the item's key, with its version. It skips the marks of other prefixes.
fn marks_over(
    view: &dyn View,
    item: Parts,
    mut visit: impl FnMut(&[u8], u64),
) -> Result<(), EngineError> {
    let longest = Space::Marks.twin(&item.partition.keys_dropped(item.name));
    let mut next = Some(drop_marks(item.partition).start);
    while let Some(start) = next.take() {
        view.scan(
            &(start..keys::successor(&longest)),
            Direction::Forward,
            &mut |mark, version| {
                let shared = keys::shared_length(mark, &longest);
                if shared < mark.len() {
                    next = Some(Key::from_slice(&longest[..=shared]));
                    return Ok(false);
                }
                visit(Parts::of(mark)?.name, values::number(version)?);
                Ok(true)
            },
        )?;
    }
    Ok(())
}
