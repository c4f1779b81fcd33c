//! How much of one shard a consumer has. Consumers store it, so its bytes must stay readable.
//!
//! ```text
//! position   1 │ through │ swept counter − through │ swept time │ swept generation │ part*     varints
//! part       through │ space u8 │ token │ name blob │ position in the log
//! ```
//!
//! The difference is a zigzag. No bytes stand for a consumer that has nothing, and a lone 0 for one that
//! may have anything.

use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::feed::{Change, Kind};
use flotilla_types::limits::NAME_BYTES;
use flotilla_types::{Error, ShardTime, Token};

use super::Standing;
use crate::Slot;
use crate::keys::{self, Key, NAME_AT, Partition, Parts, Space};
use crate::pack::{unzigzag, zigzag};

const FORMAT: u8 = 1;
/// Each walk that is cut short can leave one more. Beyond this two are joined, and some changes come again.
const MOST_PARTS: usize = 3;

#[derive(Clone, Debug, Default)]
pub struct Position {
    /// It has been told of all that had expired by then. `None` until its first page.
    pub(super) swept: Option<Point>,
    /// It has every change up to here, of whatever lies before the first of `rest`.
    pub(super) through: u64,
    /// What the walk has yet to reach, in order. Each goes on up to the next.
    pub(super) rest: Vec<Part>,
    /// It has nothing stale of `rest`, and so need not be told what has gone there. Not stored, since a
    /// consumer that crashes may have more than its cursor says.
    pub(super) lacks_the_rest: bool,
    /// Not stored either.
    pub(super) sweep: Option<Box<Sweep>>,
}

/// All that decides what has expired. The counter also names the shard's history.
#[derive(Clone, Copy, Debug)]
pub(super) struct Point {
    pub counter: u64,
    pub time: ShardTime,
    /// Of the rules for maximum ages.
    pub generation: u64,
}

#[derive(Clone, Debug)]
pub(super) struct Part {
    pub from: Place,
    pub through: u64,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Sweep {
    pub from: Place,
    pub began: Option<Point>,
}

/// Somewhere on a walk, the same for every replica. The default is before everything.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    space: u8,
    /// Up to one past the last.
    pub token: u64,
    /// Among marks and logs, what follows the token in the engine's key. Among items, only the key's own
    /// name, since a consumer need not know the order of partitions that share a token.
    pub name: Vec<u8>,
    /// Within the log, or 0 before it.
    pub position: u64,
}

impl Place {
    pub fn before(space: Space, token: impl Into<u64>) -> Place {
        Place { space: space as u8, token: token.into(), ..Place::default() }
    }

    pub fn within_keys(token: u64, name: Vec<u8>) -> Place {
        Place { name, ..Place::before(Space::Items, token) }
    }

    pub fn within_log(self, position: u64) -> Place {
        Place { position, ..self }
    }

    /// Of a mark's key, or of what a log's packs begin with.
    pub fn of(key: &[u8], Token(token): Token) -> Place {
        Place { space: key[0], token: token.into(), name: key[NAME_AT..].into(), position: 0 }
    }

    /// The reverse.
    pub fn key(&self, slot: Slot) -> Key {
        let mut key = Key::from_slice(&[self.space]);
        key.extend(slot.0.to_be_bytes());
        let Ok(token) = u32::try_from(self.token) else { return keys::starting_with(key).end };
        key.extend(token.to_be_bytes());
        key.extend_from_slice(&self.name);
        key
    }

    fn is_sound(&self) -> bool {
        let pack = [&self.key(Slot(0))[..], &[0; 8]].concat();
        let is_in_a_log = Parts::of(&pack).is_ok_and(|it| it.kind == keys::Kind::Pack);
        self.token <= u32::MAX.into()
            && self.name.len() <= 3 * NAME_BYTES
            && (self.position == 0 || is_in_a_log)
    }
}

impl Position {
    pub(super) fn beginning(now: Point) -> Position {
        let rest = vec![Part { from: Place::default(), through: 0 }];
        Position { swept: Some(now), through: 0, rest, lacks_the_rest: true, sweep: None }
    }

    /// For a consumer that may have missed changes: what it had been given must be walked again.
    pub fn rewind(&mut self) {
        if self.swept.is_none() {
            return;
        }
        (self.lacks_the_rest, self.sweep) = (false, None);
        let is_full = self.rest.len() == MOST_PARTS;
        match self.rest.first_mut() {
            Some(first) if is_full || first.from == Place::default() => {
                first.from = Place::default()
            }
            _ => self.rest.insert(0, Part { from: Place::default(), through: self.through }),
        }
    }

    /// Whether its walk has ended.
    pub fn is_whole(&self) -> bool {
        self.swept.is_some() && self.rest.is_empty()
    }

    pub(super) fn has_nothing(&self) -> bool {
        self.swept.is_none() && self.lacks_the_rest
    }

    /// Whether a change that is reported as it happens is to be passed on. A record must follow those
    /// before it, so one of a log that the walk has yet to finish is left to the walk.
    #[inline]
    pub fn wants(&self, change: &Change) -> bool {
        let (Kind::Record(_), Some(first)) = (&change.kind, self.rest.first()) else { return true };
        let partition = Partition { slot: Slot(0), token: change.token, name: &change.partition };
        Space::Records.twin(&partition.log(&change.name)) < first.from.key(Slot(0))
    }

    /// Every change up to `counter` has been passed on or left to the walk. Returns whether that is news.
    #[inline]
    pub fn raise(&mut self, counter: u64) -> bool {
        let is_news = counter > self.through;
        self.through = self.through.max(counter);
        is_news
    }

    /// A new one lacks none at the moment of its first page, but may if `is_later` than that.
    pub fn may_lack_expiry(&self, shard: Standing, is_later: bool) -> bool {
        let since = self.swept.map_or(ShardTime(0), |it| it.time);
        (is_later || self.swept.is_some()) && (shard.has_ages || shard.may_have_lost_keys(since))
    }

    /// Makes its next pages a sweep. It must be whole.
    pub fn begin_sweep(&mut self) {
        self.sweep.get_or_insert_default();
    }

    pub fn is_sweeping(&self) -> bool {
        self.sweep.is_some()
    }

    /// Those that the shard must have had. A blank shard's is 0 in any history.
    pub(super) fn counters(&self) -> impl Iterator<Item = u64> {
        let throughs = self.rest.iter().map(|it| it.through).chain([self.through]);
        throughs.filter(|&it| it > 0).chain(self.swept.map(|it| it.counter))
    }

    #[inline]
    pub fn encode(&self, out: &mut Vec<u8>) {
        let Some(Point { counter, time, generation }) = self.swept else {
            return out.extend((!self.lacks_the_rest).then_some(0));
        };
        out.push(FORMAT);
        for number in [self.through, zigzag(counter.wrapping_sub(self.through)), time.0, generation]
        {
            out.varint(number);
        }
        for Part { from, through } in &self.rest {
            out.varint(*through);
            out.push(from.space);
            out.varint(from.token);
            out.blob(&from.name);
            out.varint(from.position);
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<Position, Error> {
        let decoded = match bytes {
            [] | [0] => Ok(Position { lacks_the_rest: bytes.is_empty(), ..Position::default() }),
            [FORMAT, rest @ ..] => Position::decode_known(&mut Decoder(rest)),
            _ => Err(Malformed("unknown format")),
        };
        decoded.map_err(|_| Error::Invalid("the cursor is not one that a feed returned".into()))
    }

    fn decode_known(input: &mut Decoder) -> Result<Position, Malformed> {
        let (through, mut rest) = (input.varint()?, Vec::<Part>::new());
        let counter = through.wrapping_add(unzigzag(input.varint()?));
        let swept =
            Point { counter, time: ShardTime(input.varint()?), generation: input.varint()? };
        while !input.is_empty() {
            let (through, space, token) = (input.varint()?, input.byte()?, input.varint()?);
            let from =
                Place { space, token, name: input.blob()?.into(), position: input.varint()? };
            let is_next = rest.len() < MOST_PARTS && rest.last().is_none_or(|it| it.from < from);
            if !is_next || !from.is_sound() {
                return Err(Malformed("a part is out of place"));
            }
            rest.push(Part { from, through });
        }
        Ok(Position { swept: Some(swept), through, rest, ..Position::default() })
    }
}
