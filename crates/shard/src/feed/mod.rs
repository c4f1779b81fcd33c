//! The change feed's side of a shard: where a consumer stands, and the pages that bring it up to date.
//!
//! A *walk* goes through the marks, then the keys, then the logs, each in order of token. Every page is
//! read from a moment of its own, so nothing is held between two pages. A *sweep* is a walk that looks only
//! for what has expired. `docs/internals/changes.md` says why nothing is missed.

mod changed;
mod copier;
mod items;
mod logs;
mod position;
mod walker;

use std::sync::Arc;

use bytes::Bytes;
use flotilla_types::feed::{Change, GroupView, Kind};
use flotilla_types::{Error, PackedChanges, ShardTime};

use self::changed::Recent;
pub use self::copier::Stored;
use self::position::{LastPage, Part, Place};
pub use self::position::{Point, Position};
use self::walker::{Search, Walker};
use crate::header::Header;
use crate::keys::Space;
use crate::max_ages::Expiry;
use crate::{ChangeLists, EngineError, Shard, Slot, View};

/// A consumer's wish for its next page.
#[derive(Clone, Debug)]
pub struct PageRequest {
    pub position: Position,
    /// Of the partitions that it wants, and may know of.
    pub prefix: Bytes,
    /// Roughly. A page always has room for one more value.
    pub page_bytes: usize,
    pub group: Option<GroupView>,
}

/// A page that is yet to be read. Whenever it runs, it answers as of the call to [`Shard::walk`].
#[derive(Debug)]
pub struct Walk {
    slot: Slot,
    header: Header,
    expiry: Expiry,
    standing: Standing,
    view: Arc<dyn View>,
    recent: Option<Recent>,
    request: PageRequest,
    begins_with_reset: bool,
}

#[derive(Debug)]
pub struct Page {
    pub changes: PackedChanges,
    /// The consumer's, once it has these and every change that was reported before their moment.
    pub position: Position,
    pub read_bytes: usize,
}

/// What a consumer's [`Position`] is compared with.
#[derive(Clone, Copy, Debug)]
pub struct Standing {
    pub counter: u64,
    time: ShardTime,
    /// By then, every key that has had a TTL has expired.
    ttls_end: ShardTime,
    has_ages: bool,
    /// Their keys are renewed with no change to show for it.
    has_streams: bool,
}

impl Shard {
    pub fn standing(&self) -> Standing {
        Standing::of(&self.header, &self.expiry())
    }

    /// Never waits for the disk, and does a bounded amount of work.
    pub fn walk(
        &self,
        mut request: PageRequest,
        lists: &Arc<ChangeLists>,
        view: &Arc<dyn View>,
    ) -> Result<Walk, Error> {
        self.check_serving()?;
        let position = &mut request.position;
        position.begin_if_from_now(self.point(), self.standing());
        // This may be one of the nodes that a recovery gave up on.
        if position.counters().any(|it| self.header.is_outlived_at(it))
            && position.last_page.is_none_or(|it| it.epoch > self.header.epoch())
        {
            return Err(Error::NoQuorum);
        }
        let is_ours = position.swept.is_some()
            && position.counters().all(|it| self.header.came_from(it))
            && position
                .last_page
                .is_none_or(|it| self.header.had_reached(it.time, position.through));
        let begins_with_reset = !is_ours && !position.has_nothing();
        if !is_ours {
            position.begin(self.point(), &self.header);
        }
        if let Some(sweep) = &mut position.sweep {
            sweep.began.get_or_insert(self.point());
        }
        position.through = self.counter();
        position.last_page = self.header.numbers().map(|numbers| LastPage {
            epoch: numbers.epoch,
            time: if self.may_expire_anything() { self.point().time } else { ShardTime(0) },
        });
        let everything = Space::Marks.range().start..Space::Records.range().end;
        let may_skip = position.rest.iter().any(|it| (1..self.counter()).contains(&it.through));
        Ok(Walk {
            slot: self.slot,
            header: self.header.clone(),
            expiry: self.expiry(),
            standing: self.standing(),
            view: self.overlay(&[everything], view),
            recent: may_skip.then(|| self.recent(lists, view)).flatten(),
            request,
            begins_with_reset,
        })
    }

    pub(crate) fn may_expire_anything(&self) -> bool {
        self.header.lifetimes.is_some() || self.rules().has_any()
    }

    /// A restore gives a blank shard the backup's time, which may be earlier than its own.
    fn point(&self) -> Point {
        let time = if self.header.is_blank() { ShardTime(0) } else { self.header.time };
        Point { counter: self.header.counter, time, generation: self.rules().generation }
    }
}

impl Standing {
    fn of(header: &Header, expiry: &Expiry) -> Standing {
        Standing {
            counter: if header.is_blank() { 0 } else { header.counter },
            time: header.time,
            ttls_end: header.lifetimes.as_ref().map_or(ShardTime(0), |it| it.ttls_end()),
            has_ages: header.has_own_ages()
                || expiry.max_ages.as_ref().is_some_and(|it| it.has_any()),
            has_streams: header.has_streams(),
        }
    }

    pub fn ttls_end(self) -> ShardTime {
        self.ttls_end
    }

    /// For one who knows that each key that a feed can have was put to expire by `end`, or never.
    pub fn with_ttls_ending(self, end: ShardTime) -> Standing {
        if self.has_streams { self } else { Standing { ttls_end: self.ttls_end.min(end), ..self } }
    }

    fn may_have_lost_keys(self, since: ShardTime) -> bool {
        since < self.time.min(self.ttls_end)
    }
}

impl Walk {
    /// As [`Standing::with_ttls_ending`].
    pub fn with_ttls_ending(self, end: ShardTime) -> Walk {
        Walk { standing: self.standing.with_ttls_ending(end), ..self }
    }

    /// May wait for the disk.
    ///
    /// A group finishes a walk that was cut short before it takes the next one past the marks. So its position never
    /// has more parts among the logs than it can keep, and no record comes twice.
    pub fn run(self) -> Result<Page, EngineError> {
        let (mut walker, mut position) = (Walker::new(&self), self.request.position.clone());
        if self.begins_with_reset {
            walker.changes.push(&Change::from(Kind::Reset(self.header.tokens)));
        }
        let after_marks = Place::AFTER_MARKS;
        while let [Part { from, through }, later @ ..] = &position.rest[..] {
            let search = Search::Changes { since: *through, removals: !position.lacks_the_rest };
            let next = later.first().map(|it| &it.from);
            let stop = if self.finishes_first(&position.rest) && next > Some(&after_marks) {
                let stop = walker.walk(search, from, Some(&after_marks))?;
                stop.or_else(|| Some(from.max(&after_marks).clone()))
            } else {
                walker.walk(search, from, next)?
            };
            if let Some(stop) = stop {
                position.rest[0].from = stop;
                break;
            }
            position.rest.remove(0);
        }
        if self.request.position.rest.len() > 1 {
            self.walk_ahead(&mut walker, &mut position.rest)?;
        }
        position.rest.shrink_to_fit();
        if let (Some(sweep), Some(since)) = (&mut position.sweep, position.swept)
            && position.rest.is_empty()
        {
            match walker.walk(Search::Expired { since }, &sweep.from, None)? {
                Some(stop) => sweep.from = stop,
                None => (position.swept, position.sweep) = (sweep.began, None),
            }
        }
        Ok(Page { changes: walker.changes, position, read_bytes: walker.read_bytes })
    }

    fn finishes_first(&self, rest: &[Part]) -> bool {
        self.request.group.is_some()
            && matches!(rest, [.., before, last] if before.through > last.through)
    }

    /// Adds at least half a page of the last part, which a consumer whose walks are always cut short would never reach.
    /// What it covers joins the part before, so it has no records newer than that part's counter.
    fn walk_ahead(&self, walker: &mut Walker, rest: &mut Vec<Part>) -> Result<(), EngineError> {
        // The marks tell a group what it has missed, by the counters of the parts that are left.
        let awaits_marks = |it: &Part| it.from < Place::AFTER_MARKS;
        if self.request.group.is_some() && rest.first().is_some_and(awaits_marks) {
            return Ok(());
        }
        let half = self.request.page_bytes / 2;
        let taken = if self.finishes_first(rest) { walker.bytes.min(half) } else { half };
        let (until, last) = match &mut rest[..] {
            [.., before, last] if before.through > last.through => (before.through, last),
            [last] => (u64::MAX, last),
            _ => return Ok(()),
        };
        let mut ahead = Walker::new(self);
        ahead.changes = std::mem::take(&mut walker.changes);
        (ahead.until, ahead.bytes) = (until, taken);
        let search = Search::Changes { since: last.through, removals: true };
        match ahead.walk(search, &last.from, None)? {
            Some(stop) => last.from = stop,
            None => _ = rest.pop(),
        }
        walker.changes = ahead.changes;
        walker.read_bytes += ahead.read_bytes;
        Ok(())
    }
}
