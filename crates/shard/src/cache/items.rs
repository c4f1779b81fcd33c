//! The rows of items. They hold what is stored, less what drops have hidden, and judge no TTL.
//!
//! ```text
//! a whole partition   1 │ (name blob │ stored blob)*     all its items, in order
//! a few of its items  2 │ (name blob │ stored blob)*     in order; nothing is stored for an absent one
//! a large partition   0
//! an item of that     stored, or nothing if it is absent
//! ```
//!
//! A whole partition's row also answers for the keys that are absent. But reading it takes a block from
//! every run that has any of its items, and most cold rooms are read only once. So the first misses in
//! a partition read one item each, and only then is it read whole. That comes sooner if it takes no more
//! reads than the partition has had misses.
//!
//! An item's own row is valid only if it is no older than its partition's, so forgetting that one
//! forgets them all.

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Encode};

use super::{Number, Rows, store, valid};
use crate::buffer::Entry;
use crate::keys::{self, Key};
use crate::values::StoredItem;
use crate::{Direction, EngineError, View, stored};

/// A partition whose items take more than this is large.
const SMALL_BYTES: usize = 4 << 10;
/// So is one in which a read finds an item this large. A row for each such item wastes little.
const LARGE_ITEM_BYTES: usize = SMALL_BYTES / 8;
/// After this many misses in a partition, the next reads all of it.
const FEW_ITEMS: usize = 2;
const LARGE: u8 = 0;
pub(super) const WHOLE: u8 = 1;
const FEW: u8 = 2;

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
    /// With how many of the partition's other items are known.
    Missed(usize),
}

/// Gives `read` the item as it is stored, if memory can tell. For a shard whose buffers cannot.
#[inline]
pub(crate) fn recall<T>(
    view: &dyn View,
    key: &[u8],
    asker: Asker,
    mut read: impl FnMut(Option<&[u8]>) -> T,
) -> Option<T> {
    let probe = view.rows().map_or(Probe::Missed(0), |rows| {
        let slot = rows.cache.slots.of(key);
        slot.in_use.renew();
        if asker == Asker::Read {
            slot.in_items.renew();
        }
        rows.item(key, &mut read)
    });
    match probe {
        Probe::Found(found) => Some(found),
        Probe::Missed(_) => (!view.may_contain_key(key)).then(|| read(None)),
        Probe::InLargePartition(_) => None,
    }
}

/// As [`stored::item`], and leaves a row behind.
pub(crate) fn read(
    view: &dyn View,
    key: &[u8],
    last_drop: u64,
) -> Result<Option<Bytes>, EngineError> {
    let Some(rows) = view.rows() else { return stored::item(view, key, last_drop) };
    let probe = rows.item(key, &mut |stored| stored.map(Bytes::copy_from_slice));
    let (partition, name) = split(key);
    let partition_since = match probe {
        Probe::Found(stored) if rows.is_newest() => return Ok(stored),
        Probe::Found(_) => return stored::item(view, key, last_drop),
        Probe::InLargePartition(since) => Some(since),
        Probe::Missed(known @ ..FEW_ITEMS) if view.runs_with_group(key) > known + 1 => None,
        Probe::Missed(_) => {
            let row = read_partition(view, &key[..key.len() - name.len()], last_drop)?;
            rows.offer_to_partition(partition, |_| row.clone());
            if let [WHOLE, items @ ..] = &row[..] {
                return Ok(find(items, name).map(Bytes::copy_from_slice));
            }
            Some(rows.number)
        }
    };
    let stored = stored::item(view, key, last_drop)?;
    let value = stored.as_deref().unwrap_or_default();
    let is_large = value.len() > LARGE_ITEM_BYTES;
    if partition_since.is_none() {
        rows.offer_to_partition(partition, |few| {
            let mut row = vec![LARGE];
            if !is_large {
                row.reserve(few.len() + name.len() + value.len() + 8);
                merge(FEW, few, [(name, value)].into_iter(), &mut row);
            }
            row
        });
    }
    if let Some(since) = partition_since.or(is_large.then_some(rows.number)) {
        rows.offer(key, |old| is_missing(old, since).then_some(value));
    }
    Ok(stored)
}

fn read_partition(view: &dyn View, prefix: &[u8], last_drop: u64) -> Result<Vec<u8>, EngineError> {
    let (mut row, mut stored) = (Vec::with_capacity(SMALL_BYTES), Vec::new());
    row.push(WHOLE);
    stored::items(
        view,
        &keys::starting_with(Key::from_slice(prefix)),
        Direction::Forward,
        last_drop,
        |key, item| {
            stored.clear();
            // No more of a large value than shows that it is large.
            StoredItem { value: &item.value[..item.value.len().min(SMALL_BYTES)], ..item }
                .encode(&mut stored);
            push(&mut row, &key[prefix.len()..], &stored)
        },
    )?;
    Ok(row)
}

impl Rows<'_> {
    #[inline]
    fn item<T>(self, key: &[u8], read: &mut impl FnMut(Option<&[u8]>) -> T) -> Probe<T> {
        let (partition, name) = split(key);
        let mut read = |stored: &[u8]| read((!stored.is_empty()).then_some(stored));
        let probe =
            self.probe(partition, self.cache.slots.of(key).valid_from(), |since, row| {
                match (row[0], find(&row[1..], name)) {
                    (LARGE, _) => Probe::InLargePartition(since),
                    (FEW, None) => Probe::Missed(entries(&row[1..]).count()),
                    (_, stored) => Probe::Found(read(stored.unwrap_or_default())),
                }
            });
        let Some(Probe::InLargePartition(since)) = probe else {
            return probe.unwrap_or(Probe::Missed(0));
        };
        self.probe(key, since, |_, stored| read(stored))
            .map_or(Probe::InLargePartition(since), Probe::Found)
    }

    /// `improve` makes a better row from the few items that are known. Any other row is left alone.
    fn offer_to_partition(self, partition: &[u8], improve: impl FnOnce(&[u8]) -> Vec<u8>) {
        let valid_from = self.cache.slots.of(partition).valid_from();
        self.offer(partition, |old| match old.filter(|_| !is_missing(old, valid_from)) {
            None => Some(improve(&[])),
            Some((_, [FEW, items @ ..])) => Some(improve(items)),
            Some(_) => None,
        });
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
        let named =
            changes.iter().map(|it| (&it.key[partition.len() + 1..], it.value.unwrap_or_default()));
        let hash = table.hash(partition);
        let entry = table.entry(partition, hash);
        match valid(&entry, self.cache.slots.of(partition).valid_from()) {
            Some((since, [kind @ (WHOLE | FEW), items @ ..])) => {
                let is_kept =
                    |&(name, _): &(&[u8], _)| *kind == WHOLE || find(items, name).is_some();
                let is_small = merge(*kind, items, named.filter(is_kept), row);
                store(entry, if is_small { since } else { self.number }, &[row]);
            }
            Some((partition_since, _)) => {
                drop(entry);
                changes.iter().for_each(|change| self.update_item(change, partition_since));
            }
            None => {
                drop(entry);
                if is_new() && merge(WHOLE, &[], named, row) {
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

fn is_missing(row: Option<(Number, &[u8])>, valid_from: Number) -> bool {
    row.is_none_or(|(since, _)| since < valid_from)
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
        row.splice(.., [LARGE]);
        return false;
    }
    row.blob(name);
    row.blob(stored);
    true
}

/// Makes a `row` of this kind from `items` and their `changes`, and returns whether it is still small.
fn merge<'a>(
    kind: u8,
    items: &[u8],
    changes: impl Iterator<Item = (&'a [u8], &'a [u8])>,
    row: &mut Vec<u8>,
) -> bool {
    row.clear();
    row.push(kind);
    let mut old = entries(items).peekable();
    for (name, stored) in changes {
        while let Some((other, stored)) = old.next_if(|&(other, _)| other <= name) {
            if other != name && !push(row, other, stored) {
                return false;
            }
        }
        let is_implied = kind == WHOLE && stored.is_empty();
        if !is_implied && !push(row, name, stored) {
            return false;
        }
    }
    old.all(|(name, stored)| push(row, name, stored))
}
