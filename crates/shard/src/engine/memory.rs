//! An engine in memory, for simulations. A commit takes time in proportion to all that is stored.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::{Bound, Range};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::garbage::Compaction;
use crate::keys::{self, Key, Space};
use crate::{Checkpoint, Direction, Engine, EngineError, Entries, Segments, Slot, View, Visitor};

/// Compacts everything at each commit, the earliest that any engine may.
#[derive(Debug, Default)]
pub struct MemEngine(Mutex<Arc<Image>>);

#[derive(Default)]
struct Image(BTreeMap<Bytes, Bytes>, Arc<Faults>, Arc<HasFilters>);

/// The slots whose marks, items and records cannot be read, in any of an engine's views.
type Faults = Mutex<BTreeMap<Slot, EngineError>>;

type HasFilters = AtomicBool;

impl MemEngine {
    pub fn new() -> MemEngine {
        MemEngine::default()
    }

    /// From now on its views can tell that most absent keys are absent.
    pub fn use_filters(&self) {
        self.0.lock().2.store(true, Relaxed);
    }

    /// From now on, reading a mark, item or record that is stored in `slot` fails with `error`.
    pub fn spoil(&self, slot: Slot, error: EngineError) {
        self.0.lock().1.lock().insert(slot, error);
    }

    /// Compacts again, and [flips](crate::flip) `text` in what that writes.
    pub fn flip_in_compaction(&self, text: &[u8]) -> bool {
        let (mut current, mut found) = (self.0.lock(), false);
        let mut output = compact(current.clone()).expect("it has been compacted before");
        for value in output.values_mut() {
            let mut bytes = value.to_vec();
            found |= crate::flip(&mut bytes, text);
            *value = bytes.into();
        }
        *current = Arc::new(Image(output, current.1.clone(), current.2.clone()));
        found
    }

    /// The same, in the keys.
    pub fn flip_key_in_compaction(&self, text: &[u8]) -> bool {
        let (mut current, mut found) = (self.0.lock(), false);
        let output = compact(current.clone()).expect("it has been compacted before");
        let flipped = output.into_iter().map(|(key, value)| {
            let mut key = key.to_vec();
            found |= crate::flip(&mut key, text);
            (key.into(), value)
        });
        *current = Arc::new(Image(flipped.collect(), current.1.clone(), current.2.clone()));
        found
    }

    pub fn is_spoiled(&self) -> bool {
        !self.0.lock().1.lock().is_empty()
    }

    pub fn is_slot_spoiled(&self, slot: Slot) -> bool {
        self.0.lock().1.lock().contains_key(&slot)
    }

    /// Of all the keys and values.
    pub fn stored_bytes(&self) -> u64 {
        self.0.lock().0.iter().map(|(key, value)| (key.len() + value.len()) as u64).sum()
    }
}

/// Like copying a disk: later commits to one do not show in the other.
impl Clone for MemEngine {
    fn clone(&self) -> MemEngine {
        let Image(keys, faults, _) = &**self.0.lock();
        let faults = Arc::new(Mutex::new(faults.lock().clone()));
        MemEngine(Mutex::new(Arc::new(Image(keys.clone(), faults, Arc::default()))))
    }
}

impl Engine for MemEngine {
    fn view(&self) -> Arc<dyn View> {
        self.0.lock().clone()
    }

    fn commit(&self, mut checkpoint: Checkpoint) -> Result<Arc<dyn View>, EngineError> {
        let mut current = self.0.lock();
        let mut image = Image(current.0.clone(), Arc::default(), Arc::default());
        let mut last_by_space = BTreeMap::new();
        checkpoint.write(&mut |key, value| {
            let previous: &mut Bytes = last_by_space.entry(key[0]).or_default();
            assert!(*previous < key, "a checkpoint names the key {key:?} twice, or out of order");
            *previous = Bytes::copy_from_slice(key);
            match value {
                Some(value) => image.0.insert(previous.clone(), Bytes::copy_from_slice(value)),
                None => image.0.remove(key),
            };
            Ok(())
        })?;
        for segments in checkpoint.segments() {
            let Segments::InMemory(entries) = segments else { panic!("another engine wrote them") };
            image.0.extend(entries.iter().cloned());
        }
        for range in checkpoint.dropped_ranges() {
            let doomed: Vec<_> = image.within(&range).map(|(key, _)| key.clone()).collect();
            doomed.iter().for_each(|key| _ = image.0.remove(key));
        }
        *current = Arc::new(Image(compact(Arc::new(image))?, current.1.clone(), current.2.clone()));
        Ok(current.clone())
    }

    fn write_segments(&self, write: &mut Entries) -> Result<Segments, EngineError> {
        let mut entries: Vec<(Bytes, Bytes)> = Vec::new();
        write(&mut |key, value| {
            let previous = entries.iter().rfind(|it| it.0[0] == key[0]);
            assert!(previous.is_none_or(|it| it.0 < key), "the key {key:?} is out of order");
            let copy = Bytes::copy_from_slice;
            entries.extend(value.map(|value| (copy(key), copy(value))));
            Ok(())
        })?;
        Ok(Segments::InMemory(entries))
    }
}

fn compact(image: Arc<Image>) -> Result<BTreeMap<Bytes, Bytes>, EngineError> {
    let (mut compaction, mut left) = (Compaction::new(image.clone()), Vec::new());
    // What comes out as it went in is shared with the older views.
    let mut keep = |input: Option<(&Bytes, &Bytes)>, key: &[u8], value: Option<&[u8]>| {
        let copy = Bytes::copy_from_slice;
        left.extend(value.map(|value| match input {
            Some((old_key, old)) if std::ptr::eq(&**old, value) => (old_key.clone(), old.clone()),
            _ => (copy(key), copy(value)),
        }));
        Ok(())
    };
    for input @ (key, value) in &image.0 {
        compaction.push(key, Some(value), &mut |key, value| keep(Some(input), key, value))?;
    }
    compaction.flush(&mut |key, value| keep(None, key, value))?;
    Ok(left.into_iter().collect())
}

impl Image {
    fn check_readable(&self, key: &[u8]) -> Result<(), EngineError> {
        let Some(Space::Marks | Space::Items | Space::Records) = Space::of(key) else {
            return Ok(());
        };
        self.1.lock().get(&keys::slot_of(key)?).cloned().map_or(Ok(()), Err)
    }

    fn within(&self, range: &Range<Key>) -> impl DoubleEndedIterator<Item = (&Bytes, &Bytes)> {
        let (start, end) = (&range.start[..], &range.end[..]);
        self.0.range::<[u8], _>((Bound::Included(start), Bound::Excluded(end.max(start))))
    }
}

pub(crate) fn view_of(entries: BTreeMap<Bytes, Bytes>) -> Arc<dyn View> {
    Arc::new(Image(entries, Arc::default(), Arc::default()))
}

impl View for Image {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, EngineError> {
        self.0.get(key).map(|value| self.check_readable(key).map(|()| value.clone())).transpose()
    }

    fn scan(
        &self,
        range: &Range<Key>,
        direction: Direction,
        visit: &mut Visitor,
    ) -> Result<(), EngineError> {
        let mut entries = self.within(range);
        loop {
            let next = match direction {
                Direction::Forward => entries.next(),
                Direction::Backward => entries.next_back(),
            };
            let Some((key, value)) = next else { return Ok(()) };
            self.check_readable(key)?;
            if !visit(key, value)? {
                return Ok(());
            }
        }
    }

    /// Wrong now and then, as a filter is.
    fn may_contain(&self, key: &[u8]) -> bool {
        let group = keys::group(key);
        let is_false_positive = !self.2.load(Relaxed) || crc32fast::hash(group).is_multiple_of(4);
        is_false_positive || self.within(&keys::starting_with(group.into())).next().is_some()
    }

    fn approximate_bytes(&self, range: &Range<Key>) -> u64 {
        self.within(range).map(|(key, value)| (key.len() + value.len()) as u64).sum()
    }
}

impl fmt::Debug for Image {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Image({} keys)", self.0.len())
    }
}
