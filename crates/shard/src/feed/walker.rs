//! Fills one page: chooses the stretches to read, keeps to the page's limits, and reads the marks.
//!
//! A consumer with a prefix may have no right to other partitions. So no place and no scope names one,
//! nor gives more of its token than a [bucket](BUCKET), since that would confirm a guess at its name.

use std::ops::Range;

use flotilla_types::feed::{Change, Kind, covers};
use flotilla_types::{PackedChanges, ShardTime, TokenRange};

use super::Walk;
use super::changed::Changed;
use super::position::{Place, Point};
use crate::garbage::Sieve;
use crate::keys::{self, Key, Parts, Space};
use crate::values::{self, LogState};
use crate::{Access, Direction, EngineError};

/// In tokens. Which of 65,536 shards has a partition would say as much.
const BUCKET: u64 = 1 << 16;
/// A seek costs about as much as reading this.
pub(super) const SEEK_BYTES: usize = 16 << 10;
/// A page also ends once it has read so many times its size.
const READ_PER_PAGE: usize = 8;

/// Where the page ended, or `None` if it got to the end of what it was given.
pub(super) type Stop = Result<Option<Place>, EngineError>;

#[derive(Clone, Copy)]
pub(super) enum Search {
    /// What was written after a counter. With `removals`, also what was removed or edited.
    Changes {
        since: u64,
        removals: bool,
    },
    Expired {
        since: Point,
    },
}

pub(super) enum Flow {
    Next,
    Seek(Key),
    Stop(Place),
}

pub(super) struct Walker<'a> {
    pub walk: &'a Walk,
    pub changes: PackedChanges,
    pub bytes: usize,
    pub read_bytes: usize,
    pub sieve: Sieve,
    /// Records that are stored beyond this are left for a later page.
    pub until: u64,
    /// No older record is of interest to the scan that is under way, so old runs need not be read.
    least_position: u64,
}

impl<'a> Walker<'a> {
    pub fn new(walk: &'a Walk) -> Walker<'a> {
        let sieve = Sieve::of_shard(walk.slot, walk.header.clone(), walk.expiry.clone());
        Walker {
            walk,
            changes: PackedChanges::default(),
            bytes: 0,
            read_bytes: 0,
            sieve,
            until: u64::MAX,
            least_position: 0,
        }
    }

    pub fn walk(&mut self, search: Search, from: &Place, to: Option<&Place>) -> Stop {
        let Walk { slot, header, standing, recent, request, .. } = self.walk;
        let changed = match (search, recent) {
            (Search::Changes { since, .. }, _) if since >= standing.counter => {
                Some(Changed::default())
            }
            (Search::Changes { since: since @ 1.., .. }, Some(it)) => it.since(*slot, since)?,
            _ => None,
        };
        for space in [Space::Marks, Space::Items, Space::Records] {
            let search = match (search, space) {
                (_, Space::Items) if request.group.as_ref().is_some_and(|it| it.log.is_some()) => {
                    continue;
                }
                // A group has nothing to remove then, but the marks also say what it has missed.
                (Search::Changes { removals: false, .. }, Space::Marks)
                    if request.group.is_none() =>
                {
                    continue;
                }
                (Search::Changes { since, removals: true }, Space::Items) => {
                    let has_deletes = changed.as_ref().is_none_or(|it| it.has_deletes);
                    // A key that was overwritten may have expired too, and have left no trace of either.
                    let swept = request.position.swept.map_or(ShardTime(0), |it| it.time);
                    let removals = has_deletes
                        || header.last_drop > since
                        || standing.may_have_lost_keys(swept);
                    Search::Changes { since, removals }
                }
                (Search::Changes { .. }, _) => search,
                (Search::Expired { since }, Space::Items)
                    if standing.may_have_lost_keys(since.time) =>
                {
                    search
                }
                (Search::Expired { .. }, Space::Records) if standing.has_ages => search,
                (Search::Expired { .. }, _) => continue,
            };
            self.least_position = match (search, space) {
                (Search::Changes { since, .. }, Space::Records) => since + 1,
                _ => 0,
            };
            // In format 6 a trim takes no version, so only the marks themselves show that there has been none.
            for tokens in self.stretches(space, changed.as_ref().filter(|_| space != Space::Marks))
            {
                let (start, end) =
                    (Place::before(space, tokens.start), Place::before(space, tokens.end));
                let places = from.max(&start)..to.map_or(&end, |to| to.min(&end));
                let stop = match space {
                    _ if places.is_empty() => continue,
                    _ if self.is_full() => Some(places.start.clone()),
                    Space::Marks => self.marks(search, places)?,
                    Space::Items => self.items(search, places)?,
                    _ => self.logs(search, places)?,
                };
                self.read_bytes += SEEK_BYTES / 4;
                if stop.is_some() {
                    return Ok(stop);
                }
            }
        }
        Ok(None)
    }

    /// The ranges of tokens to read. Two are one if reading on costs less than a seek.
    fn stretches(&self, space: Space, changed: Option<&Changed>) -> Vec<Range<u64>> {
        let Walk { slot, header, view, request, .. } = self.walk;
        let TokenRange { first, last } = header.tokens;
        let all = u64::from(first.0)..u64::from(last.0) + 1;
        let tokens = match changed {
            None => return Vec::from([all]),
            Some(changed) if changed.tokens.is_empty() => return Vec::new(),
            Some(changed) => &changed.tokens,
        };
        let stored_bytes = view.approximate_bytes(&space.slot_range(*slot));
        let seek_bytes = SEEK_BYTES.min(request.page_bytes) as u64;
        let gap = (all.end - all.start) * seek_bytes / stored_bytes.max(SEEK_BYTES as u64);
        let width = if request.prefix.is_empty() { 1 } else { BUCKET };
        let mut stretches = Vec::<Range<u64>>::new();
        for start in tokens.iter().map(|token| u64::from(token.0) / width * width) {
            let end = all.end.min(start + width);
            match stretches.last_mut() {
                Some(last) if start <= last.end + gap => last.end = end,
                _ => stretches.push(start.max(all.start)..end),
            }
        }
        stretches
    }

    fn marks(&mut self, search: Search, places: Range<&Place>) -> Stop {
        let Search::Changes { since, .. } = search else { return Ok(None) };
        let keys = places.start.key(self.walk.slot)..places.end.key(self.walk.slot);
        self.scan(keys, |this, parts, key, stored| {
            match parts.kind {
                _ if this.is_full() => {
                    return Ok(Flow::Stop(Place::of(key, parts.partition.token)));
                }
                keys::Kind::LogsDropped if values::number(stored)? > since => {
                    let version = values::number(stored)?;
                    this.tell_if_missed(parts, version, version);
                    this.push(parts, Kind::PartitionDropped, version, &[]);
                }
                keys::Kind::Log => {
                    let LogState { version, mark: stored_mark, shown_mark, restored_at, .. } =
                        LogState::decode(stored)?;
                    // All that it had from before a restore goes. The restored records are newer, and follow.
                    let mark = shown_mark.max(if restored_at > since { restored_at } else { 0 });
                    // One at the consumer's own counter may have been made after it was there.
                    if version >= since && mark > 0 {
                        this.tell_if_missed(parts, stored_mark, mark);
                        this.push(parts, Kind::Trimmed, mark, &[]);
                    }
                }
                _ => {}
            }
            Ok(Flow::Next)
        })
    }

    /// Visits the keys of the partitions that have the prefix. Among others, it ends a full page by itself.
    pub fn scan(
        &mut self,
        mut keys: Range<Key>,
        mut visit: impl FnMut(&mut Self, Parts, &[u8], &[u8]) -> Result<Flow, EngineError>,
    ) -> Stop {
        let Walk { view, request, .. } = self.walk;
        let space = Space::of(&keys.start).expect("it is one of a walk's");
        let (mut last_bucket, mut other) = (u64::MAX, (Key::new(), 0));
        loop {
            let mut flow = Flow::Next;
            let access = Access {
                expected_bytes: request.page_bytes / 4,
                least_position: self.least_position,
                ..Access::default()
            };
            view.scan_with(&keys, Direction::Forward, access, &mut |key, stored| {
                let parts @ Parts { partition, .. } = Parts::of(key)?;
                let bucket = u64::from(partition.token.0) / BUCKET * BUCKET;
                if covers(&request.prefix, partition.name) {
                    flow = visit(self, parts, key, stored)?;
                } else if bucket > last_bucket && self.is_full() {
                    flow = Flow::Stop(Place::before(space, bucket));
                } else if other.0.is_empty() || !key.starts_with(&other.0) {
                    other = (partition.prefix(space), self.read_bytes);
                } else if self.read_bytes > other.1 + SEEK_BYTES {
                    flow = Flow::Seek(partition.keys(space).end);
                }
                last_bucket = bucket;
                self.read_bytes += key.len() + stored.len();
                Ok(matches!(flow, Flow::Next))
            })?;
            match flow {
                Flow::Next => return Ok(None),
                Flow::Seek(key) => keys.start = key,
                Flow::Stop(place) => return Ok(Some(place)),
            }
        }
    }

    pub fn is_full(&self) -> bool {
        self.fill() >= self.walk.request.page_bytes
    }

    /// Whether the token or log that it is in is too large to finish in this page.
    pub fn is_overfull(&self) -> bool {
        self.fill() > self.walk.request.page_bytes / 4 * 5
    }

    fn fill(&self) -> usize {
        self.bytes.max(self.read_bytes / READ_PER_PAGE)
    }

    #[inline]
    pub fn push(&mut self, parts: Parts, kind: Kind, version: u64, value: &[u8]) {
        let (partition, name) = (parts.partition.name, parts.name);
        let change = Change { kind, partition, token: parts.partition.token, name, version, value };
        if self.walk.request.group.as_ref().is_none_or(|it| it.has(&change)) {
            self.bytes += change.bytes();
            self.changes.push(&change);
        }
    }

    /// For records that have gone below a mark, as it is stored and as it is shown.
    pub fn tell_if_missed(&mut self, parts: Parts, stored: u64, shown: u64) {
        let request = &self.walk.request;
        if request.group.is_some() && request.position.may_await(stored) {
            self.push(parts, Kind::Missed, shown, &[]);
        }
    }
}
