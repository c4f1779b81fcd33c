//! The rows of items. They hold what is stored, less what drops have hidden, and judge no TTL.
//!
//! ```text
//! a small partition   1 │ (name blob │ stored blob)*     all its items, in order
//! a large partition   0
//! an item of that     stored, or nothing if it is absent
//! ```
//!
//! A small partition's row costs no more to read from the engine than one item, and also answers for
//! the keys that are absent. An item's own row is valid only if it is no older than its partition's,
//! so forgetting that one forgets them all.

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Encode};

use super::{Number, Rows, store, valid};
use crate::buffer::Entry;
use crate::keys::{self, Key};
use crate::{EngineError, View, stored};

/// A partition whose items take more than this is large.
const SMALL_BYTES: usize = 4 << 10;
const SMALL: u8 = 1;
const LARGE: &[u8] = &[0];

/// Who asks for an item.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Asker {
    Read,
    /// On followers too, which should not fill the cache with what is merely written.
    Write,
}

enum Probe<T> {
    Found(T),
    /// With the number of the partition's row.
    InLargePartition(Number),
    Unknown,
}

/// Gives `read` the item as it is stored, if memory can tell. For a shard whose buffers cannot.
#[inline]
pub(crate) fn recall<T>(
    view: &dyn View,
    key: &[u8],
    asker: Asker,
    mut read: impl FnMut(Option<&[u8]>) -> T,
) -> Option<T> {
    let probe = view.rows().map_or(Probe::Unknown, |rows| {
        let slot = rows.cache.slots.of(key);
        slot.in_use.renew();
        if asker == Asker::Read {
            slot.in_items.renew();
        }
        rows.item(key, &mut read)
    });
    match probe {
        Probe::Found(found) => Some(found),
        Probe::InLargePartition(_) => None,
        Probe::Unknown => (!view.may_contain(key)).then(|| read(None)),
    }
}

/// As [`stored::item`], and leaves a row behind.
pub(crate) fn read(
    view: &dyn View,
    key: &[u8],
    last_drop: u64,
) -> Result<Option<Bytes>, EngineError> {
    let Some(rows) = view.rows() else { return stored::item(view, key, last_drop) };
    let (partition, name) = split(key);
    let valid_from = rows.cache.slots.of(key).valid_from();
    let partition_since = match rows.item(key, &mut |stored| stored.map(Bytes::copy_from_slice)) {
        Probe::Found(stored) if rows.is_newest() => return Ok(stored),
        Probe::Found(_) => return stored::item(view, key, last_drop),
        Probe::InLargePartition(since) => since,
        Probe::Unknown => {
            let row = read_partition(view, &key[..key.len() - name.len()], last_drop)?;
            rows.offer(partition, valid_from, &[&row]);
            if let Some(items) = small(&row) {
                return Ok(find(items, name).map(Bytes::copy_from_slice));
            }
            rows.number
        }
    };
    let stored = stored::item(view, key, last_drop)?;
    rows.offer(key, partition_since, &[stored.as_deref().unwrap_or_default()]);
    Ok(stored)
}

fn read_partition(view: &dyn View, prefix: &[u8], last_drop: u64) -> Result<Vec<u8>, EngineError> {
    let (mut row, mut stored) = (Vec::with_capacity(SMALL_BYTES), Vec::new());
    row.push(SMALL);
    stored::items(view, &keys::starting_with(Key::from_slice(prefix)), last_drop, |key, item| {
        stored.clear();
        if item.value.len() > SMALL_BYTES {
            row.splice(.., LARGE.iter().copied());
            return false;
        }
        item.encode(&mut stored);
        push(&mut row, &key[prefix.len()..], &stored)
    })?;
    Ok(row)
}

impl Rows<'_> {
    #[inline]
    fn item<T>(self, key: &[u8], read: &mut impl FnMut(Option<&[u8]>) -> T) -> Probe<T> {
        let (partition, name) = split(key);
        let probe = self.probe(partition, self.cache.slots.of(key).valid_from(), |since, row| {
            let found = small(row).map(|items| read(find(items, name)));
            Some(found.map_or(Probe::InLargePartition(since), Probe::Found))
        });
        let Some(Probe::InLargePartition(since)) = probe else {
            return probe.unwrap_or(Probe::Unknown);
        };
        let found = self.probe(key, since, |_, row| Some(read((!row.is_empty()).then_some(row))));
        found.map_or(Probe::InLargePartition(since), Probe::Found)
    }

    /// Applies the `changes` to one partition's items, which are in order. If the partition has no
    /// row and `is_new`, they make one.
    pub(super) fn update_items(
        self,
        changes: &[Entry],
        is_new: impl FnOnce() -> bool,
        row: &mut Vec<u8>,
    ) {
        let (table, (partition, _)) = (&self.cache.table, split(changes[0].key));
        let (hash, valid_from) =
            (table.hash(partition), self.cache.slots.of(partition).valid_from());
        let entry = table.entry(partition, hash);
        match valid(&entry, valid_from).map(|(since, row)| (since, small(row))) {
            Some((since, Some(items))) => {
                let since = if merge(items, changes, row) { since } else { self.number };
                store(entry, since, &[row]);
            }
            Some((partition_since, None)) => {
                drop(entry);
                changes.iter().for_each(|change| self.update_item(change, partition_since));
            }
            None => {
                drop(entry);
                if is_new() && merge(&[], changes, row) {
                    store(table.entry(partition, hash), self.number, &[row]);
                }
            }
        }
    }

    fn update_item(self, change: &Entry, partition_since: Number) {
        let entry = self.cache.table.entry(change.key, self.cache.table.hash(change.key));
        if let Some((since, _)) = valid(&entry, partition_since) {
            store(entry, since, &[change.value.unwrap_or_default()]);
        }
    }
}

/// The key of an item's partition, and the item's name.
#[inline]
pub(super) fn split(key: &[u8]) -> (&[u8], &[u8]) {
    let partition = keys::group(key);
    (partition, &key[partition.len() + 1..])
}

#[inline]
fn small(row: &[u8]) -> Option<&[u8]> {
    row.strip_prefix(&[SMALL])
}

#[inline]
fn entries(items: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    let mut items = Decoder(items);
    std::iter::from_fn(move || Some((items.blob().ok()?, items.blob().ok()?)))
}

#[inline]
fn find<'a>(items: &'a [u8], name: &[u8]) -> Option<&'a [u8]> {
    // Most names in a partition differ at their ends, which saves a call to compare them.
    let is_it = |other: &[u8]| other.last() == name.last() && other == name;
    entries(items).find(|&(other, _)| is_it(other)).map(|(_, stored)| stored)
}

/// Returns false if that has made the partition large.
fn push(row: &mut Vec<u8>, name: &[u8], stored: &[u8]) -> bool {
    if row.len() + name.len() + stored.len() > SMALL_BYTES {
        row.splice(.., LARGE.iter().copied());
        return false;
    }
    row.blob(name);
    row.blob(stored);
    true
}

/// Makes `row` from `items` and their `changes`, and returns whether the partition is still small.
fn merge(items: &[u8], changes: &[Entry], row: &mut Vec<u8>) -> bool {
    row.clear();
    row.push(SMALL);
    let name_at = changes[0].key.len() - split(changes[0].key).1.len();
    let mut old = entries(items).peekable();
    for &Entry { key, value } in changes {
        let name = &key[name_at..];
        while let Some((other, stored)) = old.next_if(|&(other, _)| other <= name) {
            if other != name && !push(row, other, stored) {
                return false;
            }
        }
        if value.is_some_and(|stored| !push(row, name, stored)) {
            return false;
        }
    }
    old.all(|(name, stored)| push(row, name, stored))
}
