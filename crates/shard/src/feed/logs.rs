//! A walk among the logs.
//!
//! They are stored newest first. One scan takes each short log's new records and turns them round. A log
//! that is long or has been edited is read as a client reads it.
//!
//! Counters and places go by where records are stored, and only the changes have their shown positions.

use std::ops::Range;

use flotilla_types::feed::{Kind, covers};
use flotilla_types::{Record, RecordKind, ShardTime};

use super::Walk;
use super::position::{Place, Point};
use super::walker::{Flow, SEEK_BYTES, Search, Stop, Walker};
use crate::batch::through;
use crate::keys::{self, Key, Parts, Space};
use crate::log::Log;
use crate::max_ages::Expiry;
use crate::read::{Places, StoredPage};
use crate::values::LogState;
use crate::{Access, EngineError, pack, read};

/// About what a short record takes of a page.
const RECORD_BYTES: usize = 256;

/// The log that a scan is in.
#[derive(Default)]
struct Current {
    /// What the keys of its packs begin with.
    prefix: Key,
    state: LogState,
    expired_before: ShardTime,
    /// The page's changes, bytes and bytes read, before it.
    before: (usize, usize, usize),
    /// Its older packs are of no interest.
    is_done: bool,
}

impl Walker<'_> {
    pub(super) fn logs(&mut self, search: Search, places: Range<&Place>) -> Stop {
        let mut packs = places.start.key(self.walk.slot)..places.end.key(self.walk.slot);
        if let (Search::Changes { since, removals }, from @ 1..) = (search, places.start.position) {
            if let Some(stop) = self.long_log(&packs.start, from.max(since + 1), removals)? {
                return Ok(Some(stop));
            }
            packs.start = keys::starting_with(packs.start).end;
        }
        let mut log = Current { is_done: true, ..Current::default() };
        let group = self.walk.request.group.as_ref();
        let is_first = |prefix: &[u8]| *prefix == *packs.start;
        let stop = self.scan(packs.clone(), |this, parts, key, pack| {
            let prefix = keys::without_position(key);
            if *log.prefix != *prefix {
                this.finish(&mut log);
                if this.is_full() && !is_first(prefix) {
                    return Ok(Flow::Stop(Place::of(prefix, parts.partition.token)));
                }
                let (state, expired_before) = this.sieve.log_of(key, &*this.walk.view)?;
                let before = (this.changes.len(), this.bytes, this.read_bytes);
                log = Current {
                    prefix: prefix.into(),
                    state,
                    expired_before,
                    before,
                    is_done: group.is_some_and(|it| !it.has_log(parts.name)),
                };
            }
            let stop = match search {
                _ if log.is_done && this.read_bytes > log.before.2 + SEEK_BYTES => {
                    return Ok(Flow::Seek(keys::starting_with(prefix.into()).end));
                }
                _ if log.is_done => None,
                Search::Changes { since, removals } => {
                    this.new_records(&mut log, parts, key, pack, since, removals)?
                }
                Search::Expired { since } => {
                    this.expired_records(&mut log, parts, key, pack, since).map(|()| None)?
                }
            };
            Ok(stop.map_or(Flow::Next, Flow::Stop))
        })?;
        self.finish(&mut log);
        Ok(stop)
    }

    fn finish(&mut self, log: &mut Current) {
        if !std::mem::replace(&mut log.is_done, true) {
            self.changes.reverse_from(log.before.0);
            log.before.2 = self.read_bytes;
        }
    }

    #[inline]
    fn new_records(
        &mut self,
        log: &mut Current,
        parts: Parts,
        key: &[u8],
        pack: &[u8],
        since: u64,
        removals: bool,
    ) -> Stop {
        let (newest, start) = (keys::position_of(key)?, log.state.mark.max(since + 1));
        if newest >= start && (log.state.last_erased > 0 || self.is_overfull()) {
            self.changes.truncate(log.before.0);
            (self.bytes, log.is_done) = (log.before.1, true);
            return self.long_log(&log.prefix, start, removals);
        }
        for record in pack::records(newest, pack) {
            let record = record?;
            if record.position < start || record.times.shard < log.expired_before {
                if record.position >= start {
                    self.tell_if_missed(parts, record.position + 1, record.shown + 1);
                }
                self.finish(log);
                break;
            }
            record.check(&log.prefix)?;
            // A restore brings others, whose edits no consumer has to make.
            if record.kind == RecordKind::Data && record.position <= self.until {
                self.push(parts, Kind::Record(record.times.wall), record.shown, record.value);
            }
        }
        Ok(None)
    }

    /// Reads at least one record. `prefix` may have come from a consumer.
    fn long_log(&mut self, prefix: &[u8], start: u64, removals: bool) -> Stop {
        let (log, mut from) = (Space::Items.twin(prefix), start);
        let parts = Parts::of(&log)?;
        if !covers(&self.walk.request.prefix, parts.partition.name) {
            return Ok(None);
        }
        loop {
            let room = self.walk.request.page_bytes.saturating_sub(self.bytes);
            let StoredPage { records, mut more, trimmed_before } =
                self.read(&log, from, room / RECORD_BYTES + 2)?;
            if let Some((stored, shown)) = trimmed_before {
                self.tell_if_missed(parts, stored, shown);
                // The marker of an edit may be among what has expired.
                if removals {
                    self.push(parts, Kind::Trimmed, shown, &[]);
                }
            }
            for (Record { position, time, kind, value }, places) in records {
                let Places { own, target: edited } = places;
                if own > self.until {
                    more = false;
                    break;
                }
                if self.is_full() && from > start {
                    let before = Place::of(prefix, parts.partition.token);
                    return Ok(Some(before.within_log(own)));
                }
                (from, self.read_bytes) = (own + 1, self.read_bytes + RECORD_BYTES);
                match kind {
                    RecordKind::Data => self.push(parts, Kind::Record(time), position, &value),
                    RecordKind::Erasure(target) if removals && edited > 0 => {
                        self.push(parts, Kind::Erased, target, &[])
                    }
                    RecordKind::Replacement(target) if removals && (1..start).contains(&edited) => {
                        self.read_bytes += SEEK_BYTES;
                        let present = self.read(&log, edited, 1)?.records.pop().map(|it| it.0);
                        if let Some(Record { position, kind: RecordKind::Data, value, .. }) =
                            present
                            && position == target
                        {
                            self.push(parts, Kind::Replaced, target, &value);
                        }
                    }
                    _ => {}
                }
            }
            if !more {
                // Thousands of short logs would otherwise make a page of as many waits for the disk.
                self.read_bytes += SEEK_BYTES;
                return Ok(None);
            }
        }
    }

    fn read(&self, log: &Key, from: u64, limit: usize) -> Result<StoredPage, EngineError> {
        let Walk { view, header, expiry, .. } = self.walk;
        let access = Access { expected_bytes: limit * RECORD_BYTES / 2, ..Access::default() };
        through(&**view, access, |view| {
            read::log_page(view, header, expiry, log, from, limit as u32)
        })
    }

    /// The newest expired record is always kept, without its value. So it can be found at any later time.
    fn expired_records(
        &mut self,
        log: &mut Current,
        parts: Parts,
        key: &[u8],
        pack: &[u8],
        since: Point,
    ) -> Result<(), EngineError> {
        let (Walk { view, expiry, .. }, key_of_state) = (self.walk, keys::log_of(key));
        let generation = expiry.max_ages.as_ref().map_or(0, |it| it.generation);
        let has_same_age = generation == since.generation && log.state.version < since.counter;
        let then = Expiry { now: since.time, ..expiry.clone() };
        let known_before = if has_same_age {
            then.expired_before(&key_of_state, &log.state)
        } else {
            ShardTime(0)
        };
        let (mut newest, mut records) = (None, pack::records(keys::position_of(key)?, pack));
        log.is_done = log.expired_before <= known_before;
        while !log.is_done
            && let Some(record) = records.next().transpose()?
        {
            log.is_done = record.times.shard < log.expired_before;
            newest = log.is_done.then(|| record.into());
        }
        if !log.is_done && self.read_bytes > log.before.2 + 4 * SEEK_BYTES {
            let whole = Log { view: &**view, key: &key_of_state };
            newest = whole.last_expired(log.state.mark, log.expired_before)?;
            (log.is_done, self.read_bytes) = (true, self.read_bytes + 4 * SEEK_BYTES);
        }
        if let Some(newest) = newest
            && newest.position >= log.state.mark
            && newest.times.shard >= known_before
        {
            self.push(parts, Kind::Trimmed, newest.shown + 1, &[]);
        }
        Ok(())
    }
}
