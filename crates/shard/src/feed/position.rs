//! How much of one shard a consumer has. Consumers store it, so its bytes must stay readable.
//!
//! ```text
//! position   2 │ through │ swept point │ applied │ sweep │ part* │ checksum u32              varints
//!            3 │ through │ swept point │ applied │ epoch │ time │ sweep │ part* │ checksum u32   format 7
//!            5 │ start │ either of those, with one checksum for all                              format 8
//! point      counter − through │ time │ generation
//! sweep      0, or 1 │ began point │ place
//! part       through │ place
//! place      space u8 │ token │ name blob │ position
//! ```
//!
//! The difference is a zigzag. The checksum is a CRC-32 that starts from the shard's number. In format 5
//! a position was `1 │ through │ swept point │ part*`. No bytes stand for a consumer that has
//! nothing, a lone 0 for one that may have anything, and a lone 4 for one that wants nothing older than its first page.
//! In format 8 a lone 6 is as a 4, but its later positions have the `start`.

use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::feed::{Change, Kind};
use flotilla_types::limits::NAME_BYTES;
use flotilla_types::{Epoch, Error, ShardId, ShardTime, Token};

use super::{Standing, Stored};
use crate::Slot;
use crate::header::Header;
use crate::keys::{self, Key, NAME_AT, Partition, Parts, Space};
use crate::pack::{unzigzag, zigzag};

const UNCHECKED: u8 = 1;
const CHECKED: u8 = 2;
const WITH_LAST_PAGE: u8 = 3;
const WITH_START: u8 = 5;
/// Each walk that is cut short can leave one more. Beyond this two are joined, and some changes come again.
/// A group's walk [leaves so few](super::Walk::run) that none of its records does.
const MOST_PARTS: usize = 3;

#[derive(Clone, Debug, Default)]
pub struct Position {
    /// It has been told of all that had expired by then. `None` until its first page.
    pub(super) swept: Option<Point>,
    /// It has every change up to here, of whatever lies before the first of `rest`.
    pub(super) through: u64,
    /// There it also has every trim up to this index of the shard's log, since in format 6 a trim takes no version.
    pub(super) applied: u64,
    /// What the walk has yet to reach, in order. Each goes on up to the next.
    pub(super) rest: Vec<Part>,
    /// It has nothing stale of `rest`, and so need not be told what has gone there. Not stored, since a
    /// consumer that crashes may have more than its cursor says.
    pub(super) lacks_the_rest: bool,
    /// Until its first page: the bytes by which it asked to begin from now.
    from_now: Option<&'static [u8]>,
    /// It wants nothing up to this counter, even after a reset.
    start: u64,
    pub(super) sweep: Option<Box<Sweep>>,
    /// `None` before format 7.
    pub(super) last_page: Option<LastPage>,
}

/// What the counters do not say of the history from which a consumer's last page was read.
#[derive(Clone, Copy, Debug)]
pub(super) struct LastPage {
    /// That of the shard's last recovery or restore. A restored room can take the counter into a later one.
    pub epoch: Epoch,
    /// The consumer may lack whatever had expired by then. It is 0 if nothing could.
    pub time: ShardTime,
}

/// All that decides what has expired. The counter also names the shard's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Point {
    pub(super) counter: u64,
    pub(super) time: ShardTime,
    /// Of the rules for maximum ages.
    pub(super) generation: u64,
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
    /// Within the log, or 0 before it. Among items it is a version, which orders the keys of one name.
    pub position: u64,
}

impl Place {
    pub const AFTER_MARKS: Place =
        Place { space: Space::Items as u8, token: 0, name: Vec::new(), position: 0 };

    pub fn before(space: Space, token: impl Into<u64>) -> Place {
        Place { space: space as u8, token: token.into(), ..Place::default() }
    }

    pub fn of_item(token: u64, name: &[u8], version: u64) -> Place {
        Place { name: name.into(), position: version, ..Place::before(Space::Items, token) }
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
            && (self.position == 0 || is_in_a_log || self.is_among_items())
    }

    fn is_among_items(&self) -> bool {
        self.space == Space::Items as u8
    }

    fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.space);
        out.varint(self.token);
        out.blob(&self.name);
        out.varint(self.position);
    }

    fn decode(input: &mut Decoder) -> Result<Place, Malformed> {
        let (space, token) = (input.byte()?, input.varint()?);
        let place = Place { space, token, name: input.blob()?.into(), position: input.varint()? };
        if place.is_sound() { Ok(place) } else { Err(Malformed("there is no such place")) }
    }
}

impl Point {
    #[inline]
    fn encode(self, through: u64, out: &mut Vec<u8>) {
        for number in [zigzag(self.counter.wrapping_sub(through)), self.time.0, self.generation] {
            out.varint(number);
        }
    }

    fn decode(through: u64, input: &mut Decoder) -> Result<Point, Malformed> {
        let counter = through.wrapping_add(unzigzag(input.varint()?));
        Ok(Point { counter, time: ShardTime(input.varint()?), generation: input.varint()? })
    }
}

impl Position {
    /// The bytes for a consumer that wants nothing older than its first page. They take format 7.
    pub const FROM_NOW: &[u8] = &[4];

    /// The same, even after a reset. They take format 8.
    pub const FROM_NOW_FOR_GOOD: &[u8] = &[6];

    pub(super) fn begin_if_from_now(&mut self, now: Point, shard: Standing) {
        if let Some(asked) = self.from_now.take() {
            self.swept = Some(now);
            self.start = if asked == Position::FROM_NOW_FOR_GOOD { shard.counter } else { 0 };
        }
    }

    /// Whether records stored below `mark` may be among those that the walk has yet to give. A walk from the beginning
    /// awaits every record that its log has ever had.
    pub(super) fn may_await(&self, mark: u64) -> bool {
        self.rest.iter().any(|it| mark > it.through + 1)
    }

    /// Whether a change that is reported as it happens may remove records which were left to the walk.
    pub fn may_miss_by(&self, change: &Change, stored: Stored) -> bool {
        let Some(first) = self.rest.first() else { return false };
        let partition = Partition { slot: Slot(0), token: change.token, name: &change.partition };
        let end = match change.kind {
            Kind::Trimmed => Space::Records.twin(&partition.log(&change.name)),
            Kind::PartitionDropped => partition.keys(Space::Records).end,
            _ => return false,
        };
        end >= first.from.key(Slot(0)) && self.may_await(stored.mark)
    }

    pub(super) fn begin(&mut self, now: Point, shard: &Header) {
        // If the start was lost, a write that survives below it may have been acknowledged only after it.
        self.start = if shard.has_been_at(self.start) { self.start } else { 0 };
        self.rest = vec![Part { from: Place::default(), through: self.start }];
        (self.swept, self.sweep, self.lacks_the_rest) = (Some(now), None, true);
    }

    /// For a consumer that may have missed changes: what it had been given must be walked again, for what
    /// has changed since. A sweep keeps its place.
    pub fn rewind(&mut self) {
        if self.swept.is_none() {
            return;
        }
        self.may_have_more();
        if self.rest.first().is_some_and(|it| it.from == Place::default()) {
            return;
        }
        if let Ok([first, second, third]) = <&[Part; MOST_PARTS]>::try_from(&self.rest[..]) {
            // Two among the marks, or else the two between which the fewest changes were made.
            let gap = |it: &Part| it.through.abs_diff(second.through);
            let at = usize::from(second.from > Place::AFTER_MARKS && gap(third) < gap(first));
            let later = self.rest.remove(at + 1);
            self.rest[at].through = self.rest[at].through.min(later.through);
        }
        self.rest.insert(0, Part { from: Place::default(), through: self.through });
    }

    /// For a page that is read at the index `applied`, with no trim after the index `trimmed_by`. Undoes a
    /// rewind if nothing was missed, or the same trims would come each time, and leave no room for the rest.
    pub fn skip_unchanged(&mut self, shard: Standing, trimmed_by: u64, applied: u64) {
        let has_every_trim = (trimmed_by.max(1)..=applied).contains(&self.applied);
        let has_all = |it: &Part| it.from == Place::default() && it.through == shard.counter;
        if has_every_trim && self.rest.first().is_some_and(has_all) {
            self.rest.remove(0);
        }
        self.applied = applied;
    }

    /// For a consumer that may have been given more than this says.
    pub fn may_have_more(&mut self) {
        self.lacks_the_rest = false;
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

    /// Whether its next page is a sweep's first.
    pub fn begins_sweep(&self) -> bool {
        self.sweep.as_ref().is_some_and(|it| it.began.is_none())
    }

    /// It has been told of all that had expired by then.
    pub fn swept(&self) -> Option<Point> {
        self.swept
    }

    /// What that will be once any sweep has ended.
    pub fn sweeps_to(&self) -> Option<Point> {
        self.sweep.as_ref().and_then(|it| it.began).or(self.swept)
    }

    /// Those that the shard must have had. A blank shard's is 0 in any history, and the start outlasts a reset.
    pub(super) fn counters(&self) -> impl Iterator<Item = u64> {
        let parts = self.rest.iter().map(|it| it.through).filter(|&it| it != self.start);
        let throughs = parts.chain([self.through]);
        let points = self.swept.into_iter().chain(self.sweeps_to());
        throughs.filter(|&it| it > 0).chain(points.map(|it| it.counter))
    }

    #[inline]
    pub fn encode(&self, shard: ShardId, out: &mut Vec<u8>) {
        let Some(swept) = self.swept else {
            let unknown: &[u8] = if self.lacks_the_rest { &[] } else { &[0] };
            return out.extend(self.from_now.unwrap_or(unknown));
        };
        let first = out.len();
        if self.start > 0 {
            out.push(WITH_START);
            out.varint(self.start);
        }
        out.push(if self.last_page.is_some() { WITH_LAST_PAGE } else { CHECKED });
        out.varint(self.through);
        swept.encode(self.through, out);
        out.varint(self.applied);
        if let Some(LastPage { epoch, time }) = self.last_page {
            out.varint(epoch.0.into());
            out.varint(time.0);
        }
        if let Some(Sweep { from, began: Some(began) }) = self.sweep.as_deref() {
            out.push(1);
            began.encode(self.through, out);
            from.encode(out);
        } else {
            out.push(0);
        }
        encode_parts(&self.rest, out);
        out.extend(checksum(shard, &out[first..]));
    }

    pub fn decode(shard: ShardId, bytes: &[u8]) -> Result<Position, Error> {
        let from_now = |asked| Ok(Position { from_now: Some(asked), ..Position::default() });
        let decoded = match (bytes, bytes.split_last_chunk()) {
            ([] | [0], _) => {
                Ok(Position { lacks_the_rest: bytes.is_empty(), ..Position::default() })
            }
            (Position::FROM_NOW, _) => from_now(Position::FROM_NOW),
            (Position::FROM_NOW_FOR_GOOD, _) => from_now(Position::FROM_NOW_FOR_GOOD),
            ([UNCHECKED, ..], _) => Position::decode_known(&mut Decoder(bytes)),
            ([CHECKED | WITH_LAST_PAGE | WITH_START, ..], Some((body, sum)))
                if *sum == checksum(shard, body) =>
            {
                Position::decode_known(&mut Decoder(body))
            }
            _ => Err(Malformed("unknown format, or a wrong checksum")),
        };
        decoded.map_err(|_| Error::Invalid("the cursor is not one that a feed returned".into()))
    }

    fn decode_known(input: &mut Decoder) -> Result<Position, Malformed> {
        let (start, layout) = match input.byte()? {
            WITH_START => (input.varint()?, input.byte()?),
            layout => (0, layout),
        };
        let through = input.varint()?;
        let swept = Some(Point::decode(through, input)?);
        let mut position = Position { swept, through, start, ..Position::default() };
        if layout != UNCHECKED {
            position.applied = input.varint()?;
            if layout == WITH_LAST_PAGE {
                let epoch = input.varint32()?.try_into()?;
                position.last_page = Some(LastPage { epoch, time: ShardTime(input.varint()?) });
            }
            if input.byte()? > 0 {
                let began = Some(Point::decode(through, input)?);
                position.sweep = Some(Sweep { began, from: Place::decode(input)? }.into());
            }
        }
        let rest = &mut position.rest;
        while !input.is_empty() {
            let (through, from) = (input.varint()?, Place::decode(input)?);
            if rest.len() == MOST_PARTS || rest.last().is_some_and(|it| it.from >= from) {
                return Err(Malformed("a part is out of place"));
            }
            rest.push(Part { from, through });
        }
        Ok(position)
    }
}

#[inline]
fn encode_parts(parts: &[Part], out: &mut Vec<u8>) {
    for Part { from, through } in parts {
        out.varint(*through);
        from.encode(out);
    }
}

fn checksum(shard: ShardId, bytes: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(shard.0);
    hasher.update(bytes);
    hasher.finalize().to_le_bytes()
}
