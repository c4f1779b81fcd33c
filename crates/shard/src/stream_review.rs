//! Keeps what a shard's header says of its streams true (format 6).
//!
//! A shard has no index of what ends when, so its header has only bounds. When those no longer suffice, its leader
//! logs a [review](crate::Shard::next_review), which goes through all the logs' states, one step for each
//! command. There are three causes.
//!
//! - A stream's date was turned into a TTL by the clocks of its making, and they have since been set back. The
//!   shard's time then [waits](Dated::hold), until a review has lengthened those that would end before their dates.
//! - A stream with a TTL has been removed, and may have been the last that stops the shard's time on full disks.
//! - One write of format 6 or 7 has dropped the keys of more streams than it could free the logs of. Time waits for that too.
//!
//! Writes wait for each step, so a step must be short, and it must end at the same place on every replica. Those
//! differ in the dead marks that they still hold, so none can count marks. Instead each step also looks a page ahead, and the
//! leader puts the end that it saw in the next command. One that has seen none logs a step that only looks.
//!
//! ```text
//! dated   origin │ origin of the near ones │ near until │ 0, or 1 + the clocks that hold time; + 2^62 if a review follows
//! review  next mark blob │ which follow u8 │ [end of the idle streams (1)] │ [dated (2)]
//! ```

use std::ops::Range;
use std::time::Duration;

use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{ShardTime, WallTime, stream_keys};

use crate::facts::ItemState;
use crate::header::{CLOCK_JITTER, Header};
use crate::keys::{self, Key, Kind, Parts, SlotRange, Space};
use crate::stored;
use crate::stream_terms::Lifetime;
use crate::values::{self, LogState, StoredItem};
use crate::{Direction, EngineError, Stamp, View};

/// The clocks that were set back may be the wrong ones. So a review lengthens only the streams that end within
/// this time, and only to twice this. Later ones go on for as long as the clocks stay back.
const NEAR: Duration = Duration::from_secs(300);
const BEYOND_ALL_CLOCKS: WallTime = WallTime(1 << 49);
const REVIEW_FOLLOWS: u64 = 1 << 62;
/// Writes wait for one step at a time.
pub(crate) const STEP_STREAMS: usize = 256;
/// What one fetch goes through.
const PAGE_MARKS: usize = 8192;
const PAGE_STREAMS: usize = 64;
/// In place of the end of a step that goes through all the marks that are left. No key is so short.
const TO_THE_LAST: [u8; 1] = [u8::MAX];

/// Bounds on the streams that have dates. A stream's *origin* is its date less its end: it ends on time if
/// the clocks are that far ahead of the shard's time, and early if they are less so.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Dated {
    /// None has a later one.
    origin: WallTime,
    /// The same, of those that end by `near_until`.
    near_origin: WallTime,
    near_until: ShardTime,
    /// How little the clocks were ahead, if they have held time up. They may disagree with the review's own.
    pub held_by: Option<WallTime>,
}

impl Default for Dated {
    fn default() -> Dated {
        let (origin, near_until) = (WallTime(0), ShardTime::NEVER);
        Dated { origin, near_origin: origin, near_until, held_by: None }
    }
}

pub(crate) fn origin(date: WallTime, time: ShardTime) -> WallTime {
    WallTime(date.0.saturating_sub(time.0))
}

/// The end that a stream needs for the present, if the clocks say that it is `due` later.
pub(crate) fn longer_end(end: ShardTime, due: ShardTime, now: ShardTime) -> Option<ShardTime> {
    (end < due && end <= now + NEAR).then(|| due.min(now + 2 * NEAR))
}

impl Dated {
    /// No clock lets any time pass.
    pub const STOPPED: Dated = Dated {
        origin: BEYOND_ALL_CLOCKS,
        near_origin: BEYOND_ALL_CLOCKS,
        near_until: ShardTime(0),
        held_by: Some(BEYOND_ALL_CLOCKS),
    };

    /// It `is_short` if the clocks already show that it would end early. Time then goes on until it is about to.
    pub fn note(&mut self, origin: WallTime, end: ShardTime, is_short: bool) {
        self.origin = self.origin.max(origin);
        if is_short {
            self.near_until = self.near_until.min(end - Duration::from_millis(1));
        } else if end <= self.near_until {
            self.near_origin = self.near_origin.max(origin);
        }
    }

    /// As much of `stamp`'s time as can pass after `time`, with no stream ending before its date.
    pub fn hold(&self, stamp: Stamp, time: ShardTime) -> u32 {
        let now = stamp.reading().unwrap_or(WallTime(0));
        let time_by = |origin: WallTime| (now + CLOCK_JITTER).0.saturating_sub(origin.0);
        let limit = time_by(self.near_origin).min(self.near_until.0).max(time_by(self.origin));
        limit.saturating_sub(time.0).min(stamp.elapsed_ms.into()) as u32
    }

    /// `stamp` could take the shard only to `time`.
    #[cold]
    pub fn note_hold(&mut self, stamp: Stamp, time: ShardTime) {
        self.held_by = Some(self.clocks(stamp, time));
    }

    /// How far ahead of `time` the slowest are.
    fn clocks(&self, stamp: Stamp, time: ShardTime) -> WallTime {
        let own = stamp.reading().map(|reading| origin(reading, time));
        own.into_iter().chain(self.held_by).min().unwrap_or(BEYOND_ALL_CLOCKS)
    }

    pub fn encode(&self, review: Option<&Progress>, out: &mut Vec<u8>) {
        let held_by = self.held_by.map_or(0, |it| it.0 + 1) | review.map_or(0, |_| REVIEW_FOLLOWS);
        for number in [self.origin.0, self.near_origin.0, self.near_until.0, held_by] {
            out.varint(number);
        }
        review.iter().for_each(|it| it.encode(out));
    }

    /// Also returns whether a review follows.
    pub fn decode(input: &mut Decoder) -> Result<(Dated, bool), Malformed> {
        let (origin, near_origin) = (WallTime(input.varint()?), WallTime(input.varint()?));
        let (near_until, last) = (ShardTime(input.varint()?), input.varint()?);
        let held_by = (last & !REVIEW_FOLLOWS).checked_sub(1).map(WallTime);
        Ok((Dated { origin, near_origin, near_until, held_by }, last & REVIEW_FOLLOWS != 0))
    }
}

/// A review that is under way. Writes between its steps are noted here too.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Progress {
    /// The key of the next mark, without its space and slot.
    next: Vec<u8>,
    pub idle_end: Option<ShardTime>,
    pub dated: Option<Dated>,
}

impl Progress {
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.blob(&self.next);
        out.push(u8::from(self.idle_end.is_some()) | u8::from(self.dated.is_some()) << 1);
        self.idle_end.iter().for_each(|end| out.varint(end.0));
        self.dated.iter().for_each(|dated| dated.encode(None, out));
    }

    pub fn decode(input: &mut Decoder) -> Result<Progress, Malformed> {
        let (next, parts) = (input.blob()?.into(), input.byte()?);
        let idle_end = (parts & 1 != 0).then(|| input.varint().map(ShardTime)).transpose()?;
        let dated = (parts & 2 != 0).then(|| Dated::decode(input)).transpose()?.map(|it| it.0);
        Ok(Progress { next, idle_end, dated })
    }
}

/// One step of a review. What it finds depends only on the shard's state and the stamp, however it was paged.
#[derive(Debug)]
pub(crate) struct Review {
    /// The marks that are left of this step, and where the shard's end.
    marks: Range<Key>,
    end_of_all: Key,
    has_yet_to_look_ahead: bool,
    /// Where the next step should end, as far as this replica can see.
    pub next_end: Option<Key>,
    streams_left: usize,
    /// What the keys begin with of the last partition that it found dropped, and the version of that drop.
    dropped: (Key, u64),
    time: ShardTime,
    /// The same with the stamp counted, and how far ahead of that the clocks are.
    now: ShardTime,
    clocks: WallTime,
    /// As it is once the changes have been made.
    pub progress: Progress,
    /// The keys of logs, with the states that they need.
    pub changes: Vec<(Key, LogState)>,
}

impl Review {
    /// `end` is the key of the first mark that it leaves, without its space and slot.
    pub fn new(shard: SlotRange, header: &Header, stamp: Stamp, end: Option<&[u8]>) -> Review {
        let progress = header.review().cloned().unwrap_or_default();
        let key = |rest: &[u8]| Key::from_vec([&Space::Marks.head(shard.slot), rest].concat());
        let Range { start, end: end_of_all } = shard.keys(Space::Marks);
        let start = start.max(key(&progress.next));
        let until = end
            .filter(|it| *it != TO_THE_LAST)
            .map_or_else(|| end_of_all.clone(), key)
            .max(start.clone());
        let marks = start..until.min(end_of_all.clone());
        let now = header.time + stamp.elapsed();
        Review {
            marks,
            end_of_all,
            has_yet_to_look_ahead: end.is_some(),
            next_end: None,
            streams_left: STEP_STREAMS,
            dropped: Default::default(),
            time: header.time,
            now,
            clocks: header.dated_streams().copied().unwrap_or_default().clocks(stamp, now),
            progress,
            changes: Vec::new(),
        }
    }

    pub fn is_finished(&self) -> bool {
        self.is_at_its_end() && (self.is_last() || !self.has_yet_to_look_ahead)
    }

    fn is_at_its_end(&self) -> bool {
        self.streams_left == 0 || self.marks.is_empty()
    }

    /// Of one that is finished.
    pub fn is_last(&self) -> bool {
        self.streams_left > 0 && self.marks.end == self.end_of_all
    }

    /// It can be tried again if it fails.
    pub fn read_page(&mut self, view: &dyn View, last_drop: u64) -> Result<(), EngineError> {
        if self.is_at_its_end() {
            return self.look_ahead(view);
        }
        let (mut logs, mut marks, mut next) = (Vec::new(), 0..PAGE_MARKS, None);
        let (time, dropped) = (self.time, &mut self.dropped);
        view.scan(&self.marks, Direction::Forward, &mut |key, stored| {
            let Parts { partition, kind, .. } = Parts::of(key)?;
            if marks.next().is_none() || logs.len() == PAGE_STREAMS {
                next = Some(Key::from_slice(key));
            } else if kind == Kind::LogsDropped {
                *dropped = (partition.prefix(Space::Marks), values::number(stored)?);
            } else if kind == Kind::Log {
                // This only saves reads.
                let dropped_at = if key.starts_with(&dropped.0) { dropped.1 } else { 0 };
                let end = LogState::decode(stored)?.after_drop(dropped_at).ends_after(time);
                logs.extend(end.map(|_| Space::Items.twin(key)));
            }
            Ok(next.is_none())
        })?;
        for log in logs {
            let state = stored::log_state(view, &log, last_drop)?;
            let after = keys::successor(&Space::Marks.twin(&log));
            if let Some(end) = state.ends_after(time) {
                match lifetime_of(view, &log, last_drop, time)? {
                    Some(Lifetime::Until(date)) => self.take_dated(log, state, end, date),
                    Some(_) => self.progress.idle_end = self.progress.idle_end.max(Some(end)),
                    None => self.changes.push((log, LogState { stream_end: None, ..state })),
                }
                (self.streams_left, self.progress.next) =
                    (self.streams_left - 1, after[keys::HEAD..].into());
            }
            self.marks.start = after;
            if self.streams_left == 0 {
                return Ok(());
            }
        }
        self.marks.start = next.unwrap_or_else(|| self.marks.end.clone());
        if self.marks.is_empty() && !self.is_last() {
            self.progress.next = self.marks.end[keys::HEAD..].into();
        }
        Ok(())
    }

    fn look_ahead(&mut self, view: &dyn View) -> Result<(), EngineError> {
        let (mut marks, mut end) = (0..PAGE_MARKS, Key::from_slice(&TO_THE_LAST));
        let rest = self.marks.start.clone()..self.end_of_all.clone();
        view.scan(&rest, Direction::Forward, &mut |key, _| {
            let has_room = marks.next().is_some();
            if !has_room {
                end = Key::from_slice(&key[keys::HEAD..]);
            }
            Ok(has_room)
        })?;
        (self.next_end, self.has_yet_to_look_ahead) = (Some(end), false);
        Ok(())
    }

    fn take_dated(&mut self, log: Key, state: LogState, mut end: ShardTime, date: WallTime) {
        let due = ShardTime(date.0.saturating_sub(self.clocks.0));
        if let Some(longer) = longer_end(end, due, self.now) {
            end = longer;
            self.changes.push((log, LogState { stream_end: Some(end), ..state }));
        }
        self.progress.dated.get_or_insert_default().note(origin(date, end), end, end < due);
    }
}

/// `None` if it has no `config`.
fn lifetime_of(
    view: &dyn View,
    log: &[u8],
    last_drop: u64,
    time: ShardTime,
) -> Result<Option<Lifetime>, EngineError> {
    let Parts { partition, name, .. } = Parts::of(log)?;
    let key = partition.item(&stream_keys::name(name, "config"));
    let Some(stored) = stored::item(view, &key, last_drop)? else { return Ok(None) };
    let StoredItem { version, expiry, value, .. } = StoredItem::checked(&key, &stored)?;
    Ok((expiry > time).then(|| ItemState::of(&key, version, expiry, value).terms.lifetime))
}
