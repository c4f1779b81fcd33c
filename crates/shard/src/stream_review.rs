//! Keeps what a shard's header says of its streams true (format 6).
//!
//! A shard has no index of what ends when, so its header has only bounds. When those no longer suffice, its leader
//! logs a [review](crate::Command::review_streams), which goes through all the logs' states. There are three causes.
//!
//! - A stream's date was turned into a TTL by the clocks of its making, and they have since been set back. The
//!   shard's time then [waits](Dated::hold), until a review has lengthened those that would end before their dates.
//! - A stream with a TTL has been removed, and may have been the last that stops the shard's time on full disks.
//! - One write has dropped the keys of more streams than it could free the logs of. Time waits for that too.
//!
//! ```text
//! dated   origin │ origin of the near ones │ near until │ 0, or 1 + the clocks that hold time      varints
//! ```

use std::time::Duration;

use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{ShardTime, WallTime, limits, stream_keys};

use crate::facts::ItemState;
use crate::header::{CLOCK_JITTER, Header};
use crate::keys::{Key, Kind, Parts, SlotRange, Space};
use crate::stored::{self, STREAM_BYTES};
use crate::stream_terms::Lifetime;
use crate::values::{LogState, StoredItem};
use crate::{Direction, EngineError, Stamp, View};

/// The clocks that were set back may be the wrong ones. So a review lengthens only the streams that end within
/// this time, and only to twice this. Later ones go on for as long as the clocks stay back.
const NEAR: Duration = Duration::from_secs(300);
const BEYOND_ALL_CLOCKS: WallTime = WallTime(1 << 49);
/// What one fetch goes through.
const PAGE_MARKS: usize = 8192;
const PAGE_STREAMS: usize = 64;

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

    pub fn note(&mut self, origin: WallTime, end: ShardTime) {
        self.origin = self.origin.max(origin);
        if end <= self.near_until {
            self.near_origin = self.near_origin.max(origin);
        }
    }

    /// For one that the clocks already show to end early. Time goes on until it is about to.
    pub fn note_short(&mut self, origin: WallTime, end: ShardTime) {
        self.origin = self.origin.max(origin);
        self.near_until = self.near_until.min(end - Duration::from_millis(1));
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

    pub fn encode(&self, out: &mut Vec<u8>) {
        let held_by = self.held_by.map_or(0, |it| it.0 + 1);
        for number in [self.origin.0, self.near_origin.0, self.near_until.0, held_by] {
            out.varint(number);
        }
    }

    pub fn decode(input: &mut Decoder) -> Result<Dated, Malformed> {
        Ok(Dated {
            origin: WallTime(input.varint()?),
            near_origin: WallTime(input.varint()?),
            near_until: ShardTime(input.varint()?),
            held_by: input.varint()?.checked_sub(1).map(WallTime),
        })
    }
}

/// What a review has found so far. It depends only on the shard's state and the stamp, however it was paged.
#[derive(Debug)]
pub(crate) struct Review {
    /// The marks that are left.
    next: Option<Key>,
    end: Key,
    time: ShardTime,
    /// The same with the stamp counted, and how far ahead of that the clocks are.
    now: ShardTime,
    clocks: WallTime,
    pub idle_end: Option<ShardTime>,
    dated: Option<Dated>,
    /// The keys of logs, with the states that they need.
    pub changes: Vec<(Key, LogState)>,
    change_bytes: usize,
    /// It has left some for the next review.
    is_cut_short: bool,
}

impl Review {
    pub fn new(shard: SlotRange, header: &Header, stamp: Stamp) -> Review {
        let time = header.time;
        let (marks, now) = (shard.keys(Space::Marks), time + stamp.elapsed());
        Review {
            next: Some(marks.start),
            end: marks.end,
            time,
            now,
            clocks: header.dated_streams().copied().unwrap_or_default().clocks(stamp, now),
            idle_end: None,
            dated: None,
            changes: Vec::new(),
            change_bytes: 0,
            is_cut_short: false,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.next.is_none()
    }

    /// Changes nothing if it fails.
    pub fn read_page(&mut self, view: &dyn View, last_drop: u64) -> Result<(), EngineError> {
        let Some(start) = self.next.clone() else { return Ok(()) };
        let end_of = |state: &LogState| state.ends_after(self.time);
        let (mut logs, mut marks, mut next) = (Vec::new(), 0..PAGE_MARKS, None);
        view.scan(&(start..self.end.clone()), Direction::Forward, &mut |key, stored| {
            if marks.next().is_none() || logs.len() == PAGE_STREAMS {
                next = Some(Key::from_slice(key));
            } else if Parts::of(key)?.kind == Kind::Log
                && end_of(&LogState::decode(stored)?).is_some()
            {
                logs.push(Space::Items.twin(key));
            }
            Ok(next.is_none())
        })?;
        let mut streams = Vec::new();
        for log in logs {
            let state = stored::log_state(view, &log, last_drop)?;
            if let Some(end) = end_of(&state) {
                streams.push((lifetime_of(view, &log, last_drop, self.time)?, log, state, end));
            }
        }
        for (lifetime, log, state, end) in streams {
            match lifetime {
                Some(Lifetime::Until(date)) => self.take_dated(log, state, end, date),
                Some(_) => self.idle_end = self.idle_end.max(Some(end)),
                None => self.change(log, LogState { stream_end: None, ..state }),
            }
        }
        self.next = next;
        Ok(())
    }

    /// As they are once the changes have been made.
    pub fn dated(&self) -> Option<Dated> {
        if self.is_cut_short { Some(Dated::STOPPED) } else { self.dated }
    }

    fn change(&mut self, log: Key, state: LogState) {
        self.is_cut_short = self.change_bytes > limits::BATCH_READ_BYTES;
        if !self.is_cut_short {
            self.change_bytes += STREAM_BYTES + log.len();
            self.changes.push((log, state));
        }
    }

    fn take_dated(&mut self, log: Key, state: LogState, mut end: ShardTime, date: WallTime) {
        let due = ShardTime(date.0.saturating_sub(self.clocks.0));
        if let Some(longer) = longer_end(end, due, self.now) {
            end = longer;
            self.change(log, LogState { stream_end: Some(end), ..state });
        }
        let dated = self.dated.get_or_insert_default();
        dated.origin = dated.origin.max(origin(date, end));
        dated.near_origin = dated.origin.min(self.clocks);
        if end < due {
            dated.note_short(origin(date, end), end);
        }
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
