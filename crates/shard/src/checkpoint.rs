//! What goes into an engine, as one sorted run of changes, and what comes back out at a restart.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_types::WallTime;
use flotilla_types::codec::Decoder;
use flotilla_types::prefetch::{Reach, prefetch};

use crate::buffer::{Buffer, Entry};
use crate::header::Header;
use crate::keys::{self, Key, Space};
use crate::request_ids::{AHEAD, HORIZON, IdSet, IdSets, JOIN, RecentIds, packs};
use crate::{Direction, EngineError, Shard, Slot, View};

/// How many shards or entries ahead their memory is fetched.
const LOOK_AHEAD: usize = 4;

/// What one shard changed between two freezes.
#[derive(Debug)]
pub struct Frozen {
    pub(crate) slot: Slot,
    pub(crate) header: Header,
    pub(crate) buffer: Arc<Buffer>,
    pub(crate) ids: IdSets,
}

/// Everything that one commit saves, in any order.
#[derive(Debug, Default)]
pub struct Checkpoint {
    /// At most one for each slot.
    pub shards: Vec<Frozen>,
    /// The host's own records, each number at most once. `None` deletes.
    pub records: Vec<(u64, Option<Vec<u8>>)>,
    /// Slots whose data goes for good, even if they are in `shards` too.
    pub dropped: Vec<Slot>,
}

/// Takes a key and its value, or `None` to delete it.
pub(crate) type Store<'a> = dyn FnMut(&[u8], Option<&[u8]>) -> Result<(), EngineError> + 'a;

impl Checkpoint {
    pub fn join(parts: Vec<Checkpoint>) -> Checkpoint {
        let mut whole = Checkpoint::default();
        whole.shards.reserve(parts.iter().map(|part| part.shards.len()).sum());
        for Checkpoint { shards, records, dropped } in parts {
            whole.shards.extend(shards);
            whole.records.extend(records);
            whole.dropped.extend(dropped);
        }
        whole
    }

    /// The keys to delete. No change lies within them.
    pub(crate) fn dropped_ranges(&self) -> impl Iterator<Item = Range<Key>> {
        self.dropped.iter().flat_map(|&slot| Space::OF_SHARDS.map(|space| space.slot_range(slot)))
    }

    /// Hands `store` the last change to each key, in key order.
    pub(crate) fn write(&mut self, store: &mut Store) -> Result<(), EngineError> {
        self.records.sort_unstable_by_key(|&(number, _)| number);
        self.dropped.sort_unstable();
        self.shards.retain(|frozen| self.dropped.binary_search(&frozen.slot).is_err());
        self.shards.sort_by_cached_key(|frozen| frozen.slot);

        for (number, record) in &self.records {
            store(&keys::host(*number), record.as_deref())?;
        }
        let mut header = Vec::new();
        for frozen in &self.shards {
            header.clear();
            frozen.header.encode(&mut header);
            store(&Space::Headers.head(frozen.slot), Some(&header))?;
        }
        let [logs, items, records] = self.sorted_entries();
        logs.iter().try_for_each(|entry| store(entry.key, entry.value))?;
        let mut scratch = Default::default();
        for Frozen { slot, ids, .. } in prefetched(&self.shards, Frozen::prefetch_ids) {
            packs::write(*slot, ids, &mut scratch, |key, pack| store(key, Some(pack)))?;
        }
        let entries = [&items, &records].map(|entries| prefetched(entries, Entry::prefetch));
        entries.into_iter().flatten().try_for_each(|entry| store(entry.key, entry.value))
    }

    /// Those of logs, of items and of records. Sorting shard by shard keeps the work in the cache.
    fn sorted_entries(&self) -> [Vec<Entry<'_>>; 3] {
        let (mut logs, mut items, mut records) = (Vec::new(), Vec::new(), Vec::new());
        let mut entries = Vec::new();
        for frozen in prefetched(&self.shards, Frozen::prefetch_entries) {
            entries.extend(frozen.buffer.entries());
            // Newest first, which the stable sort preserves and `dedup` keeps.
            entries.reverse();
            entries.sort_by_key(|entry| entry.key);
            entries.dedup_by_key(|entry| entry.key);
            for entry in entries.drain(..) {
                match Space::of(entry.key) {
                    Some(Space::Logs) => logs.push(entry),
                    Some(Space::Items) => items.push(entry),
                    _ => records.push(entry),
                }
            }
        }
        [logs, items, records]
    }
}

impl Frozen {
    pub(crate) fn prefetch_entries(&self, reach: Reach) {
        match reach {
            Reach::Near => prefetch(&*self.buffer),
            Reach::Far => self.buffer.prefetch_entries(),
        }
    }

    fn prefetch_ids(&self, reach: Reach) {
        self.ids.iter().for_each(|set| match reach {
            Reach::Near => prefetch(&**set),
            Reach::Far => set.prefetch_oldest(),
        });
    }
}

/// Goes through `items`, whose memory is scattered and cold, and has it fetched a little ahead.
pub(crate) fn prefetched<T>(items: &[T], fetch: impl Fn(&T, Reach)) -> impl Iterator<Item = &T> {
    items.iter().enumerate().map(move |(index, item)| {
        if let Some(later) = items.get(index + 2 * LOOK_AHEAD) {
            fetch(later, Reach::Near);
        }
        if let Some(sooner) = items.get(index + LOOK_AHEAD) {
            fetch(sooner, Reach::Far);
        }
        item
    })
}

/// The last checkpoint.
#[derive(Debug, Default)]
pub struct Stored {
    /// In order.
    pub records: Vec<(u64, Bytes)>,
    /// Every slot that was ever frozen and not dropped, in order.
    pub shards: Vec<Shard>,
}

/// Takes time in proportion to the number of shards, however much data they hold.
pub fn load(view: &Arc<dyn View>) -> Result<Stored, EngineError> {
    let mut stored = Stored::default();
    view.scan(&Space::Host.range(), Direction::Forward, &mut |key, record| {
        let number = u64::from_be_bytes(keys::suffix(key)?);
        stored.records.push((number, Bytes::copy_from_slice(record)));
        Ok(true)
    })?;
    view.scan(&Space::Headers.range(), Direction::Forward, &mut |key, header| {
        let header = Header::decode(&mut Decoder(header))?;
        stored.shards.push(load_shard(&**view, keys::slot_of(key)?, header)?);
        Ok(true)
    })?;
    Ok(stored)
}

fn load_shard(view: &dyn View, slot: Slot, header: Header) -> Result<Shard, EngineError> {
    let (wall, dates) = (header.ids.wall(), header.ids.remembered());
    let mut shard = Shard { stored_counter: header.counter, ..Shard::new(slot) };
    if dates.within(wall + AHEAD..wall + HORIZON).next().is_none() {
        shard.evicted_ids = dates.clone();
    } else {
        let ahead = load_ids(view, slot, wall..wall + HORIZON)?;
        shard.memory.get_or_insert_default().ids = RecentIds::from_stored(ahead, header.time);
        let rest =
            dates.within(WallTime(0)..wall).chain(dates.within(wall + HORIZON..WallTime::END));
        rest.for_each(|dates| shard.evicted_ids.insert(dates, JOIN, wall));
    }
    Ok(Shard { header, ..shard })
}

fn load_ids(view: &dyn View, slot: Slot, dates: Range<WallTime>) -> Result<IdSet, EngineError> {
    let mut ids = IdSet::default();
    let end = keys::id_period_start(dates.end + keys::ID_PERIOD);
    let range = keys::first_id_pack(slot, dates.start)..keys::first_id_pack(slot, end);
    view.scan(&range, Direction::Forward, &mut |key, pack| {
        packs::for_each(key, pack, |id, outcome| {
            if dates.contains(&id.time()) {
                ids.insert(id, outcome);
            }
        })?;
        Ok(true)
    })?;
    Ok(ids)
}
