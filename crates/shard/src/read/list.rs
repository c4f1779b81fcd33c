//! Lists the logs and partitions that hold anything. Appends and puts are blind, so there is no
//! catalogue: it seeks from each name to the next, and passes over those with only garbage. So a page
//! also ends once it has done enough work, even amid one partition's garbage.
//!
//! ```text
//! cursor   token u32, big-endian │ [partition blob │ place]      of a listing of partitions
//! place    0 │ key to go on from,   1 │ log to go on after,   or 2 (after the partition)
//! ```
//!
//! A cursor names only a partition that has one of the prefixes. Beside any other it is a bare token,
//! and the roundest that will do, since the token of a name would confirm a guess at it.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::limits::NAME_BYTES;
use flotilla_types::{Error, NamePage, Token, TokenRange};

use super::Room;
use crate::keys::{self, Key, Partition, Parts, Space};
use crate::max_ages::Expiry;
use crate::values::StoredItem;
use crate::{Access, Direction, EngineError, SlotRange, View, outline, stored};

/// What one page may do, in steps from an item to the next. It is enough for a full page of
/// small partitions.
const PAGE_STEPS: usize = 1 << 16;
const SEEK_STEPS: usize = 16;
/// A seek opens every run again, and each may have a key of any partition. So it is worth passing over this
/// much of one partition first, with each key counted as at least [`KEY_BYTES`].
const BYTES_BEFORE_SEEK: usize = 64 << 10;
const KEY_BYTES: usize = 256;
/// The partitions that one scan finds.
const NAMES_PER_SCAN: usize = 64;

#[derive(Clone, Debug)]
pub(super) enum Listing {
    /// Those with a pack in `packs`.
    Logs { marks: Range<Key>, packs: Range<Key> },
    /// `replica` begins at the cursor's token.
    Partitions { replica: SlotRange, prefixes: Vec<Bytes>, within: Option<(Bytes, Place)> },
}

/// How far a partition has been searched for something that is not garbage.
#[derive(Clone, Debug)]
pub(super) enum Place {
    FromKey(Bytes),
    AfterLog(Bytes),
    Passed,
}

impl Listing {
    pub fn logs(partition: Partition, after: Option<&[u8]>) -> Listing {
        Listing::Logs { marks: partition.keys(Space::Marks), packs: packs_after(partition, after) }
    }

    /// The cursor's token must be one of `replica`'s.
    pub fn partitions(
        mut replica: SlotRange,
        prefixes: Vec<Bytes>,
        cursor: &[u8],
    ) -> Result<Listing, Error> {
        let invalid = |_| Error::Invalid("the cursor is not one that a listing returned".into());
        let (first, within) = decode_cursor(cursor).map_err(invalid)?;
        replica.tokens = TokenRange { first, ..replica.tokens };
        Ok(Listing::Partitions { replica, prefixes, within })
    }

    /// The keys that it may read.
    pub fn ranges(&self) -> Vec<Range<Key>> {
        match self {
            Listing::Logs { marks, packs } => vec![marks.clone(), packs.clone()],
            Listing::Partitions { replica, .. } => {
                [Space::Marks, Space::Items, Space::Records].map(|it| replica.keys(it)).into()
            }
        }
    }
}

/// Makes one page, from a shard as it was at one moment.
#[derive(Debug)]
pub(super) struct Lister<'a> {
    view: &'a dyn View,
    expiry: &'a Expiry,
    last_drop: u64,
    room: Room,
    names: Vec<Bytes>,
    steps: usize,
}

/// The partitions that have any key in one space, if only of garbage, in order.
struct Names {
    /// What has yet to be scanned.
    range: Range<Key>,
    space: Space,
    /// Each after the prefix of its items, which gives the order.
    found: VecDeque<(Key, Bytes)>,
}

impl Names {
    fn new(replica: SlotRange, space: Space, after: Option<&[u8]>) -> Names {
        let mut range = replica.keys(space);
        if let Some(after) = after {
            range.start = range.start.max(Partition::new(replica.slot, after).keys(space).end);
        }
        Names { range, space, found: VecDeque::new() }
    }

    /// Finds more if it has run out. Returns the steps that it took.
    fn refill(&mut self, view: &dyn View) -> Result<usize, EngineError> {
        if !self.found.is_empty() || self.range.is_empty() {
            return Ok(0);
        }
        let (mut steps, mut within, mut has_more) = (SEEK_STEPS, 0, false);
        let access = Access { wants_only_groups: true, ..Access::default() };
        view.scan_with(&self.range, Direction::Forward, access, &mut |key, value| {
            let partition = Parts::of(key)?.partition;
            if self.found.back().is_none_or(|(_, last)| last != partition.name) {
                let name = Bytes::copy_from_slice(partition.name);
                self.found.push_back((partition.prefix(Space::Items), name));
                within = 0;
            }
            (steps, within) = (steps + 1 + value.len() / 1024, within + value.len().max(KEY_BYTES));
            has_more = within > BYTES_BEFORE_SEEK || self.found.len() == NAMES_PER_SCAN;
            Ok(!has_more)
        })?;
        self.range.start = match self.found.back() {
            Some((last, _)) if has_more => keys::starting_with(self.space.twin(last)).end,
            _ => self.range.end.clone(),
        };
        Ok(steps)
    }
}

impl<'a> Lister<'a> {
    pub fn new(view: &'a dyn View, expiry: &'a Expiry, last_drop: u64, room: Room) -> Lister<'a> {
        Lister { view, expiry, last_drop, room, names: Vec::new(), steps: 0 }
    }

    pub fn page(mut self, listing: Listing) -> Result<NamePage, EngineError> {
        let next = match listing {
            Listing::Logs { packs, .. } => self.logs(packs)?,
            Listing::Partitions { replica, prefixes, within } => {
                self.partitions(replica, &prefixes, within)?
            }
        };
        Ok(NamePage { names: self.names, next })
    }

    fn push(&mut self, name: Bytes) {
        self.room.spend(name.len());
        self.names.push(name);
    }

    fn is_done(&self) -> bool {
        self.room.is_spent() || self.steps >= PAGE_STEPS
    }

    /// Returns the cursor of the next page.
    fn logs(&mut self, mut packs: Range<Key>) -> Result<Option<Bytes>, EngineError> {
        while let Some((name, has_a_record)) = self.next_log(&mut packs)? {
            if has_a_record {
                self.push(name.clone());
            }
            if self.is_done() {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }

    /// Returns the cursor of the next page, which may be in the next shard.
    fn partitions(
        &mut self,
        replica: SlotRange,
        prefixes: &[Bytes],
        within: Option<(Bytes, Place)>,
    ) -> Result<Option<Bytes>, EngineError> {
        let from_its_start = |name| (name, Place::FromKey(Bytes::new()));
        let after = within.as_ref().map(|(name, _)| &name[..]);
        let mut names = [Space::Items, Space::Records].map(|it| Names::new(replica, it, after));
        let mut current = match within {
            None => self.next_partition(&mut names)?.map(from_its_start),
            within => within,
        };
        while let Some((name, place)) = current {
            let partition = Partition::new(replica.slot, &name);
            self.steps += prefixes.len() / SEEK_STEPS;
            let is_wanted = prefixes.iter().any(|prefix| name.starts_with(prefix));
            if is_wanted {
                let place = self.search(partition, place)?;
                if self.is_done() {
                    return Ok(Some(encode_cursor(partition.token, Some((&name, &place)))));
                }
            }
            current = self.next_partition(&mut names)?.map(from_its_start);
            if let Some((next, _)) = current.as_ref().filter(|_| !is_wanted && self.is_done())
                && let Some(token) = roundest_between(partition.token, Token::of(next))
            {
                return Ok(Some(encode_cursor(token, None)));
            }
        }
        Ok(replica.tokens.last.next().map(|token| encode_cursor(token, None)))
    }

    /// Lists the partition if it holds anything. It stops short of `Passed` only if the page is done.
    fn search(&mut self, partition: Partition, place: Place) -> Result<Place, EngineError> {
        let mut packs = match place {
            Place::Passed => return Ok(place),
            Place::AfterLog(log) => packs_after(partition, Some(&log)),
            Place::FromKey(key) => match self.search_items(partition, &key)? {
                Some(place) => return Ok(place),
                None => packs_after(partition, None),
            },
        };
        while let Some((log, has_a_record)) = self.next_log(&mut packs)? {
            if has_a_record {
                self.push(Bytes::copy_from_slice(partition.name));
                break;
            } else if self.is_done() {
                return Ok(Place::AfterLog(log));
            }
        }
        Ok(Place::Passed)
    }

    /// `None` if all the items from `start` on are garbage.
    fn search_items(
        &mut self,
        partition: Partition,
        start: &[u8],
    ) -> Result<Option<Place>, EngineError> {
        let all = keys::starting_with(partition.item(&[]));
        let (first, name_at, mut place) = (partition.item(start), all.start.len(), None);
        let (view, range) = (self.view, first.clone()..all.end);
        stored::with_drops(view, range, Direction::Forward, self.last_drop, |part, drops| {
            self.steps += SEEK_STEPS + drops.len();
            view.scan(part, Direction::Forward, &mut |key, stored| {
                let item = StoredItem::decode(stored)?;
                self.steps += 1 + stored.len() / 1024;
                if item.expiry > self.expiry.now && !drops.hide(key, item.version) {
                    self.push(Bytes::copy_from_slice(partition.name));
                    place = Some(Place::Passed);
                } else if self.is_done() && *key != *first {
                    place = Some(Place::FromKey(Bytes::copy_from_slice(&key[name_at..])));
                }
                Ok(place.is_none())
            })?;
            Ok(place.is_none())
        })?;
        Ok(place)
    }

    /// The name of the first log among `packs`, and whether it has a record. It moves `packs` past that log.
    fn next_log(&mut self, packs: &mut Range<Key>) -> Result<Option<(Bytes, bool)>, EngineError> {
        let mut first = None;
        self.steps += SEEK_STEPS;
        let access = Access { wants_outlines: true, ..Access::default() };
        self.view.scan_with(packs, Direction::Forward, access, &mut |key, pack| {
            self.steps += pack.len() / 1024;
            let newest = outline::newest(key, pack)?;
            first = Some((keys::log_of(key), newest.position, newest.times.shard));
            Ok(false)
        })?;
        let Some((log, position, time)) = first else { return Ok(None) };
        packs.start = keys::starting_with(Space::Records.twin(&log)).end;
        let state = stored::log_state(self.view, &log, self.last_drop)?;
        let is_live = position >= state.mark && time >= self.expiry.expired_before(&log, &state);
        Ok(Some((Bytes::copy_from_slice(Parts::of(&log)?.name), is_live)))
    }

    fn next_partition(&mut self, spaces: &mut [Names]) -> Result<Option<Bytes>, EngineError> {
        for names in &mut *spaces {
            self.steps += names.refill(self.view)?;
        }
        let Some(next) = spaces.iter().filter_map(|it| it.found.front()).min().cloned() else {
            return Ok(None);
        };
        spaces.iter_mut().for_each(|it| _ = it.found.pop_front_if(|first| *first == next));
        Ok(Some(next.1))
    }
}

fn packs_after(partition: Partition, log: Option<&[u8]>) -> Range<Key> {
    let mut packs = partition.keys(Space::Records);
    if let Some(log) = log {
        packs.start = keys::starting_with(Space::Records.twin(&partition.log(log))).end;
    }
    packs
}

/// The token above `passed`, and up to `next`, that ends in the most zeros. `None` if they are equal.
fn roundest_between(passed: Token, next: Token) -> Option<Token> {
    let zeros = (passed.0 ^ next.0).checked_ilog2()?;
    Some(Token(next.0 >> zeros << zeros))
}

fn encode_cursor(token: Token, within: Option<(&[u8], &Place)>) -> Bytes {
    let mut cursor = Vec::from(token.0.to_be_bytes());
    if let Some((partition, place)) = within {
        cursor.blob(partition);
        let (kind, name): (u8, &[u8]) = match place {
            Place::FromKey(key) => (0, key),
            Place::AfterLog(log) => (1, log),
            Place::Passed => (2, &[]),
        };
        cursor.push(kind);
        cursor.extend_from_slice(name);
    }
    cursor.into()
}

fn decode_cursor(cursor: &[u8]) -> Result<(Token, Option<(Bytes, Place)>), Malformed> {
    let mut rest = Decoder(if cursor.is_empty() { &[0; 4] } else { cursor });
    let token = Token(u32::from_be_bytes(rest.array()?));
    if rest.is_empty() {
        return Ok((token, None));
    }
    let (partition, kind) = (keys::decode_name(&mut rest)?, rest.byte()?);
    let place = match (kind, Bytes::copy_from_slice(rest.0)) {
        _ if Token::of(partition) != token || rest.0.len() > NAME_BYTES => None,
        (0, key) => Some(Place::FromKey(key)),
        (1, log) => Some(Place::AfterLog(log)),
        (2, _) => Some(Place::Passed),
        _ => None,
    };
    let place = place.ok_or(Malformed("unknown place"))?;
    Ok((token, Some((Bytes::copy_from_slice(partition), place))))
}
