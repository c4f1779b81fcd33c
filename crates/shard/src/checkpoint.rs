//! What goes into an engine, as one sorted run of changes, and what comes back out at a restart.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Encode};
use flotilla_types::prefetch::{Reach, prefetch};
use flotilla_types::{FormatVersion, WallTime};

use crate::buffer::{Buffer, Entry};
use crate::header::Header;
use crate::keys::{self, Key, Parts, Space};
use crate::max_ages::{Expiry, MaxAges};
use crate::pack::Joiner;
use crate::request_ids::{AHEAD, HORIZON, IdSet, IdSets, JOIN, RecentIds, packs};
use crate::shard::ChunkCount;
use crate::snapshot::write_restored;
use crate::values::StoredItem;
use crate::{
    ChangeList, Direction, Engine, EngineError, Segments, Shard, Slot, SlotRange, TailSegment,
    View, Writers,
};

/// How many shards or entries ahead their memory is fetched.
const LOOK_AHEAD: usize = 4;
/// What the work for a shard counts as, besides its buffer's bytes.
const SHARD_BYTES: usize = 256;
/// A checkpoint's maximum age is judged by the first few entries of so many shards.
const SAMPLED_SHARDS: usize = 64;
const SAMPLED_ENTRIES: usize = 16;

/// What one shard changed between two freezes.
#[derive(Debug)]
pub struct Frozen {
    pub(crate) slot: Slot,
    /// Among its replica's freezes.
    pub(crate) number: u32,
    /// The shard's counter at the freeze before. `None` for a snapshot or a backup, in which deletes have left no trace.
    pub(crate) stored_counter: Option<u64>,
    pub(crate) header: Header,
    /// The wall time of its first change.
    pub(crate) changed_at: WallTime,
    /// If they changed.
    pub(crate) max_ages: Option<Arc<MaxAges>>,
    /// For the row cache, which keeps no expired record.
    pub(crate) expiry: Expiry,
    pub(crate) buffer: Arc<Buffer>,
    pub(crate) ids: IdSets,
}

/// Everything that one commit saves, in any order.
#[derive(Debug, Default)]
pub struct Checkpoint {
    /// At most one for each replica.
    pub shards: Vec<Frozen>,
    /// The host's own records, each number at most once. `None` deletes.
    pub records: Vec<(u64, Option<Vec<u8>>)>,
    pub tails: Vec<TailSegment>,
    /// Data that goes for good, even if it is in `shards` too. Request ids go only with a whole
    /// slot, and otherwise when they are next compacted.
    pub dropped: Vec<SlotRange>,
    /// Replicas that keep their state, and lose their tail. None has a segment in `tails`.
    pub dropped_tails: Vec<SlotRange>,
    /// Nothing waits for it, so it may take much of the time until the next is due.
    pub is_unhurried: bool,
    /// The one in force. From now until it is closed, the engine may write what that adds.
    pub format: FormatVersion,
    /// Set while it is written, since that has each key in the processor's cache anyway.
    pub list: Arc<OnceLock<Arc<ChangeList>>>,
}

/// Counts a checkpoint's work, and lets the engine [give way](Engine::give_way) between steps.
#[derive(Clone)]
pub(crate) struct Pacer<'a> {
    engine: Option<&'a dyn Engine>,
    bytes: usize,
}

impl Pacer<'_> {
    /// Takes a tenth of a millisecond or two.
    const STEP_BYTES: usize = 48 << 10;
    /// What the work for a key counts as, besides its value's bytes.
    const KEY_BYTES: usize = 32;
    /// The same for finding a row in cold memory, rewriting it and making room for it. If it counted for
    /// less than it costs, keeping to time would take a burst of CPU, for which requests would wait.
    const ROW_BYTES: usize = 320;

    #[inline]
    pub fn count(&mut self, value: Option<&[u8]>) {
        self.add(Self::KEY_BYTES + value.map_or(0, <[u8]>::len));
    }

    #[inline]
    pub fn count_row(&mut self) {
        self.add(Self::ROW_BYTES);
    }

    #[inline]
    fn add(&mut self, bytes: usize) {
        self.bytes += bytes;
        if self.bytes >= Self::STEP_BYTES {
            let bytes = std::mem::take(&mut self.bytes);
            self.engine.inspect(|engine| engine.give_way(bytes));
        }
    }
}

/// Takes a key and its value, or `None` to delete it.
pub type Store<'a> = dyn FnMut(&[u8], Option<&[u8]>) -> Result<(), EngineError> + 'a;

impl Checkpoint {
    pub fn join(parts: Vec<Checkpoint>) -> Checkpoint {
        let mut whole = Checkpoint::default();
        whole.shards.reserve(parts.iter().map(|part| part.shards.len()).sum());
        for part in parts {
            whole.is_unhurried |= part.is_unhurried;
            whole.format = whole.format.max(part.format);
            let Checkpoint { shards, records, tails, dropped, dropped_tails, .. } = part;
            whole.shards.extend(shards);
            whole.records.extend(records);
            whole.tails.extend(tails);
            whole.dropped.extend(dropped);
            whole.dropped_tails.extend(dropped_tails);
        }
        whole
    }

    pub(crate) fn pacer<'a>(&self, engine: &'a dyn Engine) -> Pacer<'a> {
        Pacer { engine: self.is_unhurried.then_some(engine), bytes: 0 }
    }

    /// The keys to delete. No change lies within them.
    pub(crate) fn dropped_ranges(&self) -> impl Iterator<Item = Range<Key>> {
        let tails = self.dropped_tails.iter().map(|replica| replica.keys(Space::Tails));
        self.dropped.iter().flat_map(|dropped| dropped.key_ranges()).chain(tails)
    }

    /// The age at which the rules will have removed about seven eighths of its records, if they ever do.
    pub(crate) fn usual_max_age(&self) -> Option<Duration> {
        if self.shards.iter().any(|it| it.buffer.installed) {
            return None;
        }
        // Each with the bytes that it stands for.
        let mut ages = Vec::new();
        for Frozen { buffer, expiry, .. } in
            self.shards.iter().step_by(self.shards.len() / SAMPLED_SHARDS + 1)
        {
            let sample = Vec::from_iter(buffer.entries().take(SAMPLED_ENTRIES));
            let size_of = |it: &Entry| it.key.len() + it.value.map_or(0, <[u8]>::len);
            let scale = buffer.bytes() / sample.iter().map(size_of).sum::<usize>().max(1);
            for record in sample.iter().filter(|it| Space::of(it.key) == Some(Space::Records)) {
                let log = expiry.max_ages.as_ref().zip(Parts::of(record.key).ok());
                let age = log.and_then(|(rules, log)| rules.age_of(log.partition.name, log.name));
                ages.push((age.unwrap_or(Duration::MAX), scale * size_of(record)));
            }
        }
        ages.sort_unstable();
        let mut left = ages.iter().map(|it| it.1).sum::<usize>() / 8 * 7;
        let (age, _) = ages.into_iter().find(|&(_, bytes)| {
            left = left.saturating_sub(bytes);
            left == 0
        })?;
        Some(age).filter(|it| *it < Duration::MAX)
    }

    /// What was written beforehand. Several shards may share the same.
    pub(crate) fn segments(&self) -> impl Iterator<Item = &Segments> {
        let (all, mut seen) =
            (self.shards.iter().flat_map(|it| &it.buffer.segments), BTreeSet::new());
        all.filter(move |it| seen.insert(Arc::as_ptr(it))).map(|it| &**it)
    }

    /// Hands `store` the last change to each key, in order within each space.
    pub(crate) fn write(&mut self, store: &mut Store) -> Result<(), EngineError> {
        self.sort();
        let mut list = ChangeList::default();
        write_shards(&self.shards, &mut list, store)?;
        self.list.get_or_init(|| list.finish());
        self.write_rest(store)
    }

    /// Also leaves out what is dropped. It comes before any writing.
    pub(crate) fn sort(&mut self) {
        self.records.sort_unstable_by_key(|&(number, _)| number);
        self.dropped.sort_unstable();
        self.shards.retain(|frozen| !is_dropped(frozen.slot_range(), &self.dropped));
        self.shards.sort_by_cached_key(|frozen| (frozen.slot, frozen.header.tokens.first));
        self.tails.retain(|segment| !is_dropped(segment.replica, &self.dropped));
        self.tails.sort_unstable_by_key(|segment| (segment.replica, segment.first_index));
    }

    /// The shards that each of `writers` takes. The first also [writes the rest](Self::write_rest).
    pub(crate) fn divide(&self, writers: &Writers) -> Vec<&[Frozen]> {
        let tail_bytes: usize = self.tails.iter().map(|it| it.bytes.len()).sum();
        let rest_bytes = SHARD_BYTES * self.records.len() + tail_bytes;
        writers.divide(
            &self.shards,
            rest_bytes,
            |it| SHARD_BYTES + it.buffer.bytes(),
            |a, b| a.slot == b.slot,
        )
    }

    /// The host's records and the tails.
    pub(crate) fn write_rest(&self, store: &mut Store) -> Result<(), EngineError> {
        let mut records = self.records.iter();
        records.try_for_each(|(number, record)| store(&keys::host(*number), record.as_deref()))?;
        self.tails.iter().try_for_each(|segment| store(&segment.key(), Some(&segment.bytes)))
    }
}

/// `shards` are in order. It visits each one's memory just once.
pub(crate) fn write_shards(
    shards: &[Frozen],
    list: &mut ChangeList,
    store: &mut Store,
) -> Result<(), EngineError> {
    let (mut value, mut sorting, mut pack, mut joiner) = Default::default();
    let (mut entries, mut ids) = (Vec::new(), Vec::new());
    let mut ahead = prefetched(shards, |frozen, reach| {
        frozen.prefetch_ids(reach);
        frozen.prefetch_entries(reach);
    });
    for shards in shards.chunk_by(|a, b| a.slot == b.slot) {
        for frozen in ahead.by_ref().take(shards.len()) {
            frozen.write_header(&mut value, store)?;
            if !frozen.buffer.chunks().is_empty() {
                write_restored(frozen.slot_range(), frozen.buffer.chunks(), store)?;
            }
            entries.extend(frozen.buffer.sorted(&mut sorting));
            let first_record = entries.partition_point(|it| it.key[0] < Space::Records as u8);
            let (others, records) = entries.split_at(first_record);
            prefetched(others, Entry::prefetch)
                .filter(|entry| !frozen.has_dropped(entry))
                .try_for_each(|entry| store(entry.key, entry.value))?;
            write_records(records, &mut joiner, store)?;
            if let Some(before) = frozen.stored_counter {
                list.add(frozen.slot, before..frozen.header.counter, &entries);
            }
            entries.clear();
        }
        // The replicas of a slot share its packs.
        ids.clear();
        ids.extend(shards.iter().flat_map(|frozen| &frozen.ids).flat_map(|set| set.iter()));
        let Frozen { slot, changed_at, ref header, .. } = shards[0];
        let during = changed_at..header.ids.wall();
        packs::write(slot, during, &mut ids, &mut pack, |key, pack| store(key, Some(pack)))?;
    }
    Ok(())
}

/// `dropped` is in order.
fn is_dropped(replica: SlotRange, dropped: &[SlotRange]) -> bool {
    let from_its_slot = &dropped[dropped.partition_point(|it| it.slot < replica.slot)..];
    let mut in_its_slot = from_its_slot.iter().take_while(|it| it.slot == replica.slot);
    in_its_slot.any(|it| it.tokens.contains(replica.tokens.first))
}

/// Packs each log's records together.
fn write_records(
    records: &[Entry],
    joiner: &mut Joiner,
    store: &mut Store,
) -> Result<(), EngineError> {
    let mut ahead = prefetched(records, Entry::prefetch);
    let of_one_log = |a: &Entry, b: &Entry| {
        keys::rank(a.key) == keys::rank(b.key)
            && keys::without_position(a.key) == keys::without_position(b.key)
    };
    for records in records.chunk_by(of_one_log) {
        for &Entry { key, value } in ahead.by_ref().take(records.len()) {
            match value {
                Some(pack) if records.len() > 1 => joiner.push(key, pack, store)?,
                _ => store(key, value)?,
            }
        }
        joiner.flush(store)?;
    }
    Ok(())
}

impl Frozen {
    fn slot_range(&self) -> SlotRange {
        SlotRange { slot: self.slot, tokens: self.header.tokens }
    }

    /// Whether it is an item that a later drop in the same buffer hides.
    #[inline]
    fn has_dropped(&self, &Entry { key, value }: &Entry) -> bool {
        let drops = &self.buffer.drops;
        let item = value.filter(|_| drops.hide(key, 0)).map(|it| StoredItem::checked(key, it));
        item.is_some_and(|item| item.is_ok_and(|it| drops.hide(key, it.version)))
    }

    fn write_header(&self, value: &mut Vec<u8>, store: &mut Store) -> Result<(), EngineError> {
        value.clear();
        self.header.encode(value);
        value.varint(self.number.into());
        if self.header.origin.chunks_so_far().is_some_and(|all| all != self.buffer.chunks_held) {
            value.varint(self.buffer.chunks_held.into());
        }
        store(&self.slot_range().header(), Some(value))?;
        let Some(max_ages) = &self.max_ages else { return Ok(()) };
        value.clear();
        max_ages.encode(value);
        store(&self.slot_range().max_ages(), Some(value))
    }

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
    /// Every replica that was ever frozen and not dropped, in order.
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
    view.scan(&Space::Headers.range(), Direction::Forward, &mut |key, value| {
        if keys::is_header(key) {
            let value = &mut Decoder(value);
            let (header, freezes) = (Header::decode(value)?, value.varint32()?);
            let all = header.origin.chunks_so_far().unwrap_or(0);
            let held = if value.is_empty() { all } else { value.varint32()? };
            let shard = load_shard(&**view, keys::slot_of(key)?, header)?;
            stored.shards.push(Shard { freezes, chunks: ChunkCount::of_backup(held), ..shard });
        } else if let Some(shard) = stored.shards.last_mut() {
            shard.max_ages = Some(Arc::new(MaxAges::decode(&mut Decoder(value))?));
        }
        Ok(true)
    })?;
    Ok(stored)
}

fn load_shard(view: &dyn View, slot: Slot, header: Header) -> Result<Shard, EngineError> {
    let (wall, dates) = (header.ids.wall(), header.ids.remembered());
    let mut shard = Shard { stored_counter: header.counter, ..Shard::new(slot) };
    let has_ahead = dates.within(wall + AHEAD..wall + HORIZON).next().is_some();
    let ahead = match has_ahead.then(|| load_ids(view, slot, wall..wall + HORIZON)) {
        // They only save reads. The write that needs this block will stop this replica, and no other.
        Some(Err(EngineError::Damaged(_) | EngineError::Unreadable(_))) => None,
        loaded => loaded.transpose()?,
    };
    if let Some(ahead) = ahead {
        shard.memory.get_or_insert_default().ids = RecentIds::from_stored(ahead, wall, header.time);
        let rest =
            dates.within(WallTime(0)..wall).chain(dates.within(wall + HORIZON..WallTime::END));
        rest.for_each(|dates| shard.evicted_ids.insert(dates, JOIN, wall));
    } else {
        shard.evicted_ids = dates.clone();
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
                ids.insert_stored(id, outcome);
            }
        })?;
        Ok(true)
    })?;
    Ok(ids)
}
