//! Judges keys one at a time, in order.
//!
//! Headers and marks lie in spaces of their own, in the same order as what they condemn. So they are
//! read ahead in batches, and a partition with no mark costs no read at all.

use std::ops::Range;
use std::sync::Arc;

use flotilla_types::codec::{Decoder, Malformed};
use flotilla_types::{RecordKind, ShardTime, Token};

use super::lookahead::Lookahead;
use crate::drops::Drops;
use crate::header::Header;
use crate::keys::{self, Key, Kind, Partition, Parts, Space};
use crate::max_ages::{Expiry, MaxAges};
use crate::outline::Outline;
use crate::pack::{self, Builder, Packed};
use crate::request_ids::packs;
use crate::values::{self, LogState, StoredItem};
use crate::{Direction, EngineError, Slot, View, stored};

/// A mark stays if more items than this would have to be read to show that it hides none.
const ITEMS_READ_FOR_A_MARK: usize = 4096;
const MARKS_AT_A_TIME: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict<'a> {
    Keep,
    /// Any older value of the key is garbage too, so nothing need take its place.
    Drop,
    /// An older value must not show again, so a tombstone takes its place.
    Delete,
    Replace(&'a [u8]),
}

/// Calls garbage what no reader of a view, or of any later one, can ask for.
#[derive(Debug)]
pub(crate) struct Sieve {
    headers: Lookahead,
    marks: Lookahead,
    /// The replicas in one slot, or why they could not be read.
    slot: Option<(Slot, Result<(), EngineError>)>,
    owners: Vec<Owner>,
    /// The last partition's mark, with the key that it was looked for under.
    logs_dropped: (Key, u64),
    /// Some items' keys, and the marks that reach them.
    drops: (Range<Key>, Drops),
    log: LogGarbage,
    rewritten: Builder,
}

#[derive(Debug)]
struct Owner {
    header: Header,
    expiry: Expiry,
}

/// What has gone from the last log that was judged.
#[derive(Debug, Default)]
struct LogGarbage {
    /// What the keys of its packs or erasures begin with.
    prefix: Key,
    state: LogState,
    expired_before: ShardTime,
    /// The newest expired record stays, without its value, so that readers learn where the log now
    /// begins. Once it has been seen, the rest can go.
    has_stub: bool,
}

impl Default for Sieve {
    fn default() -> Sieve {
        Sieve {
            headers: Lookahead::until(Space::Headers.range().end),
            marks: Lookahead::until(Space::Marks.range().end),
            slot: None,
            owners: Vec::new(),
            logs_dropped: Default::default(),
            drops: Default::default(),
            log: LogGarbage::default(),
            rewritten: Builder::default(),
        }
    }
}

impl Sieve {
    /// For the keys of one shard, as it is now. It reads no other's, so their damage cannot fail it.
    pub fn of_shard(slot: Slot, header: Header, expiry: Expiry) -> Sieve {
        let marks = keys::SlotRange { slot, tokens: header.tokens }.keys(Space::Marks);
        Sieve {
            marks: Lookahead::until(marks.end),
            slot: Some((slot, Ok(()))),
            owners: vec![Owner { header, expiry }],
            ..Sieve::default()
        }
    }

    /// `view` must be the same in every call: an age from one view, with the time from another, could
    /// condemn a live record.
    #[inline]
    pub fn judge(
        &mut self,
        key: &[u8],
        value: &[u8],
        view: &dyn View,
    ) -> Result<Verdict<'_>, EngineError> {
        let Some(space) = Space::of(key).filter(|it| !matches!(it, Space::Host | Space::Headers))
        else {
            return Ok(Verdict::Keep);
        };
        self.enter_slot(keys::slot_of(key)?, view)?;
        let verdict = match space {
            Space::Ids => self.judge_ids(key, value).map_err(EngineError::from),
            Space::Records => self.judge_pack(key, value, view),
            _ => self.judge_item_or_mark(key, value, view),
        };
        Ok(match verdict? {
            Verdict::Replace(_) => Verdict::Replace(self.rewritten.bytes()),
            verdict => verdict,
        })
    }

    /// The same for a sealed pack. `None` if only its records can tell, since some of them may have gone.
    pub fn judge_outline(
        &mut self,
        key: &[u8],
        outline: &[u8],
        view: &dyn View,
    ) -> Result<Option<Verdict<'_>>, EngineError> {
        self.enter_slot(keys::slot_of(key)?, view)?;
        self.enter_log(key, view)?;
        let LogGarbage { state, expired_before, has_stub, .. } = self.log;
        let outline = Outline::decode(keys::position_of(key)?, outline)?;
        let [newest, oldest] = outline.ends()?;
        if has_stub || newest.position < state.mark {
            return Ok(Some(Verdict::Drop));
        } else if newest.times.shard < expired_before {
            self.log.has_stub = true;
            self.rewritten.clear();
            self.rewritten.push(newest, outline.origin());
            return Ok(Some(Verdict::Replace(self.rewritten.bytes())));
        } else if oldest.position < state.mark || oldest.times.shard < expired_before {
            return Ok(None);
        }
        // An erasure lasts as long as its record, so most have been applied before.
        let (erasures, mut applied) =
            (self.erasures_from(oldest.position, key, view)?, outline.erased());
        Ok(erasures.iter().all(|at| applied.any(|it| it == *at)).then_some(Verdict::Keep))
    }

    /// The state of a pack's log, and the time before which its records have expired. Ask in key order.
    #[inline]
    pub fn log_of(
        &mut self,
        pack: &[u8],
        view: &dyn View,
    ) -> Result<(LogState, ShardTime), EngineError> {
        self.enter_log(pack, view).map(|()| (self.log.state, self.log.expired_before))
    }

    #[inline]
    fn enter_slot(&mut self, slot: Slot, view: &dyn View) -> Result<(), EngineError> {
        match &self.slot {
            Some((current, state)) if *current == slot => state.clone(),
            _ => {
                let state = self.read_owners(slot, view);
                self.slot.insert((slot, state)).1.clone()
            }
        }
    }

    fn read_owners(&mut self, slot: Slot, view: &dyn View) -> Result<(), EngineError> {
        self.owners.clear();
        self.headers.scan(Space::Headers.slot_range(slot), view, |key, stored| {
            if keys::is_header(key) {
                let (header, _) = Header::decode_stored(stored)?;
                let expiry = Expiry::of(&header, None);
                self.owners.push(Owner { header, expiry });
            } else if let Some(owner) = self.owners.last_mut() {
                owner.expiry.max_ages = Some(Arc::new(MaxAges::decode(&mut Decoder(stored))?));
            }
            Ok(())
        })
    }

    /// A pack goes once every id in it has been forgotten by the replica that it belongs to.
    fn judge_ids(&self, key: &[u8], pack: &[u8]) -> Result<Verdict<'static>, Malformed> {
        let date = keys::id_date(key)?;
        let has_forgotten = |owner: &Owner| owner.header.ids.forgotten().contains(date);
        let is_garbage = match &self.owners[..] {
            // The slot is newer than the view.
            [] => false,
            [only] if has_forgotten(only) => true,
            _ => {
                let mut is_garbage = true;
                packs::for_each(key, pack, |id, _| {
                    is_garbage &= owner_of(&self.owners, id.token()).is_none_or(has_forgotten);
                })?;
                is_garbage
            }
        };
        Ok(if is_garbage { Verdict::Drop } else { Verdict::Keep })
    }

    #[inline]
    fn judge_item_or_mark(
        &mut self,
        key: &[u8],
        value: &[u8],
        view: &dyn View,
    ) -> Result<Verdict<'static>, EngineError> {
        let Some(owner) = owner_of(&self.owners, keys::token_of(key)?) else {
            return Ok(Verdict::Keep);
        };
        let Header { counter, time, last_drop, .. } = owner.header;
        let Parts { partition, kind, name } = Parts::of(key)?;
        let is_garbage = match kind {
            Kind::Item => {
                let StoredItem { version, expiry, .. } = StoredItem::decode(value)?;
                if expiry <= time {
                    return Ok(Verdict::Delete);
                }
                version < last_drop && self.drops(partition, key, view)?.hide(key, version)
            }
            Kind::Log => {
                let version = LogState::decode(value)?.version;
                version < last_drop && version < self.logs_dropped(partition, view)?
            }
            Kind::KeysDropped => {
                let version = values::number(value)?;
                version <= counter && !may_hide_an_item(partition.item(name), version, view)?
            }
            Kind::Erasure => {
                self.enter_log(key, view)?;
                // A snapshot brings a log's state, and so its own age, only after its erasures.
                let knows_age = self.log.state.last_erased > 0;
                keys::position_of(key)? < self.log.state.mark
                    || (knows_age && ShardTime(values::number(value)?) < self.log.expired_before)
            }
            // Readers must always be told that a log's records were dropped.
            Kind::LogsDropped | Kind::Pack => false,
        };
        Ok(if is_garbage { Verdict::Drop } else { Verdict::Keep })
    }

    /// Leaves a replacement in `self.rewritten`.
    #[inline]
    fn judge_pack(
        &mut self,
        key: &[u8],
        pack: &[u8],
        view: &dyn View,
    ) -> Result<Verdict<'static>, EngineError> {
        self.enter_log(key, view)?;
        let LogGarbage { state, expired_before, has_stub, .. } = self.log;
        let LogState { mark, last_erased, .. } = state;
        let newest = keys::position_of(key)?;
        if has_stub || newest < mark {
            return Ok(Verdict::Drop);
        }
        if (mark, expired_before, last_erased) == (0, ShardTime(0), 0) {
            return Ok(Verdict::Keep);
        }
        let records = pack::records(newest, pack);
        let oldest = records.clone().last().ok_or(Malformed("a pack is empty"))??;
        let erased = self.erasures_from(oldest.position, key, view)?;
        if oldest.position >= mark && oldest.times.shard >= expired_before && erased.is_empty() {
            return Ok(Verdict::Keep);
        }
        self.rewritten.clear();
        for record in records {
            let record: Packed = record?;
            if record.position < mark || self.log.has_stub {
                break;
            }
            self.log.has_stub = record.times.shard < expired_before;
            let is_erased = record.kind == RecordKind::Data && erased.contains(&record.position);
            let left = if self.log.has_stub || is_erased { record.erased() } else { record };
            self.rewritten.push(left, pack::origin(pack));
        }
        Ok(if self.rewritten.bytes() == pack { Verdict::Keep } else { Verdict::Replace(&[]) })
    }

    /// The positions that are erased, from `oldest` to that of `pack`, whose log has been entered. Newest first.
    #[inline]
    fn erasures_from(
        &mut self,
        oldest: u64,
        pack: &[u8],
        view: &dyn View,
    ) -> Result<Vec<u64>, EngineError> {
        let mut erased = Vec::new();
        if oldest <= self.log.state.last_erased {
            let positions = oldest..keys::position_of(pack)? + 1;
            let erasures = keys::erasures(keys::without_position(pack), positions);
            self.marks
                .scan(erasures, view, |key, _| keys::position_of(key).map(|p| erased.push(p)))?;
        }
        Ok(erased)
    }

    /// Finds out what has gone from the log of a pack or an erasure.
    #[inline]
    fn enter_log(&mut self, key: &[u8], view: &dyn View) -> Result<(), EngineError> {
        let prefix = keys::without_position(key);
        if *self.log.prefix == *prefix {
            return Ok(());
        }
        let token = keys::token_of(key)?;
        let mut state = LogState::default();
        let mut expired_before = ShardTime(0);
        if let Some(last_drop) = owner_of(&self.owners, token).map(|it| it.header.last_drop) {
            let dropped_at = match last_drop {
                0 => 0,
                _ => self.logs_dropped(Parts::of(key)?.partition, view)?,
            };
            let log = Space::Marks.twin(prefix);
            let stored = self.marks.get(&log, view)?.map(LogState::decode).transpose()?;
            state = stored.unwrap_or_default().after_drop(dropped_at);
            let owner = owner_of(&self.owners, token).expect("it was just found");
            expired_before = owner.expiry.expired_before(&log, &state);
        }
        let prefix = Key::from_slice(prefix);
        self.log = LogGarbage { prefix, state, expired_before, has_stub: false };
        Ok(())
    }

    fn logs_dropped(&mut self, partition: Partition, view: &dyn View) -> Result<u64, EngineError> {
        let key = Space::Marks.twin(&partition.logs_dropped());
        if self.logs_dropped.0 != key {
            let version = self.marks.get(&key, view)?.map_or(Ok(0), values::number)?;
            self.logs_dropped = (key, version);
        }
        Ok(self.logs_dropped.1)
    }

    /// A survey judges one item at a time, so of many marks it reads only the nearest.
    fn drops(
        &mut self,
        partition: Partition,
        item: &[u8],
        view: &dyn View,
    ) -> Result<&Drops, EngineError> {
        let (known, drops) = &mut self.drops;
        if (&known.start[..]..&known.end[..]).contains(&item) {
            return Ok(drops);
        }
        let (all, marks) =
            (keys::starting_with(partition.item(&[])), stored::drop_marks(partition));
        let is_new = !known.start.starts_with(&all.start);
        *known = Range::default();
        if is_new && self.marks.holds(&marks, view)? {
            drops.clear();
            self.marks.scan(marks, view, |mark, version| {
                drops.insert(partition.item(Parts::of(mark)?.name), values::number(version)?);
                Ok(())
            })?;
            *known = all;
        } else {
            let rest = Key::from_slice(item)..all.end;
            (*known, *drops) =
                stored::first_drops(view, &rest, Direction::Forward, MARKS_AT_A_TIME)?;
        }
        Ok(drops)
    }
}

#[inline]
fn owner_of(owners: &[Owner], token: Token) -> Option<&Owner> {
    owners.iter().find(|owner| owner.header.tokens.contains(token))
}

fn may_hide_an_item(prefix: Key, dropped_at: u64, view: &dyn View) -> Result<bool, EngineError> {
    let (mut read, mut may_hide) = (0, false);
    view.scan(&keys::starting_with(prefix), Direction::Forward, &mut |_, stored| {
        read += 1;
        may_hide = read > ITEMS_READ_FOR_A_MARK || StoredItem::decode(stored)?.version < dropped_at;
        Ok(!may_hide)
    })?;
    Ok(may_hide)
}
