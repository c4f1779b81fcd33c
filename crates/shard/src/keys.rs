//! Where everything lies in the engine's one ordered key space (format 3).
//!
//! ```text
//! P = slot u32 │ token u32 │ partition blob
//!
//! Host     1 │ number u64
//! Headers  2 │ slot │ first token                 a replica's header
//!          2 │ slot │ first token │ 1             its maximum ages
//! Ids      3 │ slot │ period u64 │ newest id      a pack of request ids
//!          3 │ slot │ period u64 │ 254 │ newest   a pack of one millisecond, in a busy period
//!          3 │ slot │ period u64 │ 255 │ id       a pack of one, among too many to search through
//! Marks    4 │ P │ 0, 1 or 2 ...                  a copy of each mark below
//!          4 │ P │ 1 │ log blob │ !position u64   a record is erased
//! Items    5 │ P │ 0                              mark: all the logs were dropped
//!          5 │ P │ 1 │ log blob                   mark: a log's state
//!          5 │ P │ 2 │ prefix                     mark: keys were dropped
//!          5 │ P │ 3 │ key                        an item
//! Records  6 │ P │ 1 │ log blob │ !position u64   a pack of records, by its newest
//! Tails    7 │ slot │ first token │ index u64     a log-only replica's entries, from that one on
//! ```
//!
//! Integers are big-endian. Positions are inverted, so that the latest records are a forward scan.
//! The space comes first, so that data with like lifetimes share blocks and files. Then come the
//! slot and the token, so that a replica, or any part of one, is one range of each space but Ids.
//!
//! A mark is stored twice. A reader finds it beside the partition's items. Compaction reads ahead
//! through the copies, which are few, without passing over any item.

use std::ops::Range;
use std::time::Duration;

use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{Token, TokenRange, WallTime, limits};
use smallvec::{SmallVec, smallvec};

use crate::View;
use crate::scoped_id::ScopedId;

/// Where a replica's data lies on one node. Never reused. The parts of a shard that split would
/// share its slot, so that no data moved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slot(pub u32);

/// The data of one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SlotRange {
    pub slot: Slot,
    pub tokens: TokenRange,
}

pub(crate) type Key = SmallVec<[u8; 64]>;

/// The length of the space and the slot.
pub(crate) const HEAD: usize = 5;
/// Where a partition's name begins.
pub(crate) const NAME_AT: usize = HEAD + size_of::<Token>();
const POSITION: usize = 8;
/// Sorts after the first byte of any id from before the year 10,800.
const LONE: u8 = u8::MAX;
/// Likewise for the packs of one millisecond.
const NARROW: u8 = LONE - 1;

/// Request ids are grouped in periods of about two seconds.
const PERIOD_BITS: u32 = 11;
pub(crate) const ID_PERIOD: Duration = Duration::from_millis(1 << PERIOD_BITS);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Space {
    Host = 1,
    Headers,
    Ids,
    Marks,
    Items,
    Records,
    Tails,
}

/// Whether it is the key of a mark, an item or a pack of records.
pub fn is_partition_key(key: &[u8]) -> bool {
    matches!(Space::of(key), Some(Space::Marks | Space::Items | Space::Records))
}

/// What a key of a partition stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    LogsDropped = 0,
    Log = 1,
    KeysDropped = 2,
    Item = 3,
    Erasure,
    Pack,
}

impl Space {
    /// Those that a shard has a part of, in key order.
    pub const OF_SHARDS: [Space; 5] =
        [Space::Headers, Space::Ids, Space::Marks, Space::Items, Space::Records];

    #[inline]
    pub fn of(key: &[u8]) -> Option<Space> {
        use Space::*;
        let number = usize::from(*key.first()?);
        [Host, Headers, Ids, Marks, Items, Records, Tails].get(number.checked_sub(1)?).copied()
    }

    pub fn range(self) -> Range<Key> {
        Key::from_slice(&[self as u8])..Key::from_slice(&[self as u8 + 1])
    }

    #[inline]
    pub fn head(self, slot: Slot) -> Key {
        let [a, b, c, d] = slot.0.to_be_bytes();
        Key::from_slice(&[self as u8, a, b, c, d])
    }

    pub fn slot_range(self, slot: Slot) -> Range<Key> {
        starting_with(self.head(slot))
    }

    /// The key that differs from `key` only in lying in this space.
    #[inline]
    pub fn twin(self, key: &[u8]) -> Key {
        let mut twin = Key::from_slice(key);
        twin[0] = self as u8;
        twin
    }

    #[inline]
    fn at(self, slot: Slot, token: Token) -> Key {
        let ([a, b, c, d], [e, f, g, h]) = (slot.0.to_be_bytes(), token.0.to_be_bytes());
        Key::from_slice(&[self as u8, a, b, c, d, e, f, g, h])
    }
}

impl From<Slot> for SlotRange {
    fn from(slot: Slot) -> SlotRange {
        SlotRange { slot, tokens: TokenRange::ALL }
    }
}

impl SlotRange {
    /// Roughly, and with its garbage. It may have to read the engine's index from the disk.
    pub fn stored_bytes(self, view: &dyn View) -> u64 {
        Space::OF_SHARDS.iter().map(|&space| view.approximate_bytes(&self.keys(space))).sum()
    }

    /// Where its keys of `space` lie. Ids lie among those of the whole slot.
    pub(crate) fn keys(self, space: Space) -> Range<Key> {
        let SlotRange { slot, tokens } = self;
        if space == Space::Ids {
            return space.slot_range(slot);
        }
        let start = if tokens.first == Token::MIN {
            space.head(slot)
        } else {
            space.at(slot, tokens.first)
        };
        start..starting_with(space.at(slot, tokens.last)).end
    }

    /// The keys that are its alone, in order.
    pub(crate) fn key_ranges(self) -> impl Iterator<Item = Range<Key>> {
        let is_alone = move |space: &Space| *space != Space::Ids || self.tokens == TokenRange::ALL;
        Space::OF_SHARDS
            .into_iter()
            .chain([Space::Tails])
            .filter(is_alone)
            .map(move |space| self.keys(space))
    }

    pub(crate) fn header(self) -> Key {
        Space::Headers.at(self.slot, self.tokens.first)
    }

    pub(crate) fn max_ages(self) -> Key {
        self.header().into_iter().chain([1]).collect()
    }
}

/// Tells the two kinds of key among the headers apart.
pub(crate) fn is_header(key: &[u8]) -> bool {
    key.len() == NAME_AT
}

/// Makes the keys of one partition.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Partition<'a> {
    pub slot: Slot,
    pub token: Token,
    pub name: &'a [u8],
}

impl<'a> Partition<'a> {
    #[inline]
    pub fn new(slot: Slot, name: &'a [u8]) -> Partition<'a> {
        Partition { slot, token: Token::of(name), name }
    }

    /// What all its keys in `space` begin with.
    #[inline]
    pub fn prefix(self, space: Space) -> Key {
        self.key(space, [])
    }

    pub fn keys(self, space: Space) -> Range<Key> {
        starting_with(self.prefix(space))
    }

    #[inline]
    pub fn item(self, name: &[u8]) -> Key {
        self.key(Space::Items, [Piece::Kind(Kind::Item), Piece::Rest(name)])
    }

    /// The key of the log's state, from which those of its records and erasures are made.
    #[inline]
    pub fn log(self, name: &[u8]) -> Key {
        self.key(Space::Items, [Piece::Kind(Kind::Log), Piece::Name(name)])
    }

    /// The same as [`record`] of its [`log`](Self::log), with less copying.
    #[inline]
    pub fn record(self, log: &[u8], position: u64) -> Key {
        let position = (!position).to_be_bytes();
        self.key(Space::Records, [Piece::Kind(Kind::Log), Piece::Name(log), Piece::Rest(&position)])
    }

    pub fn logs_dropped(self) -> Key {
        self.key(Space::Items, [Piece::Kind(Kind::LogsDropped)])
    }

    pub fn keys_dropped(self, prefix: &[u8]) -> Key {
        self.key(Space::Items, [Piece::Kind(Kind::KeysDropped), Piece::Rest(prefix)])
    }

    /// Sized once and then filled, which costs a third of growing it piece by piece.
    #[inline(always)]
    fn key<const N: usize>(self, space: Space, pieces: [Piece; N]) -> Key {
        let name = Piece::Name(self.name);
        let length = NAME_AT + name.len() + pieces.iter().map(Piece::len).sum::<usize>();
        let mut key = match length <= Key::new().inline_size() {
            true => Key::from_buf_and_len([0; _], length),
            false => smallvec![0; length],
        };
        let (head, rest) = key.split_at_mut(NAME_AT);
        head[0] = space as u8;
        head[1..HEAD].copy_from_slice(&self.slot.0.to_be_bytes());
        head[HEAD..].copy_from_slice(&self.token.0.to_be_bytes());
        pieces.into_iter().fold(name.write(rest), |rest, piece| piece.write(rest));
        key
    }
}

#[derive(Clone, Copy)]
enum Piece<'a> {
    Kind(Kind),
    /// Written as a blob.
    Name(&'a [u8]),
    Rest(&'a [u8]),
}

impl Piece<'_> {
    #[inline(always)]
    fn len(&self) -> usize {
        match self {
            Piece::Kind(_) => 1,
            Piece::Name(name) => (name.len() | 1).ilog2() as usize / 7 + 1 + name.len(),
            Piece::Rest(bytes) => bytes.len(),
        }
    }

    /// Returns the room that is left.
    #[inline(always)]
    fn write(self, room: &mut [u8]) -> &mut [u8] {
        let (room, rest) = room.split_at_mut(self.len());
        match self {
            Piece::Kind(kind) => room[0] = kind as u8,
            Piece::Name(name) if name.len() < 0x80 => {
                room[0] = name.len() as u8;
                room[1..].copy_from_slice(name);
            }
            Piece::Name(name) => {
                let mut blob = Vec::new();
                blob.blob(name);
                room.copy_from_slice(&blob);
            }
            Piece::Rest(bytes) => room.copy_from_slice(bytes),
        }
        rest
    }
}

/// A key of Marks, Items or Records, taken apart.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Parts<'a> {
    pub partition: Partition<'a>,
    pub kind: Kind,
    /// Of the item or log, or the prefix that was dropped.
    pub name: &'a [u8],
}

impl<'a> Parts<'a> {
    #[inline]
    pub fn of(key: &'a [u8]) -> Result<Parts<'a>, Malformed> {
        use Space::{Items, Marks, Records};
        let (slot, token) = (slot_of(key)?, token_of(key)?);
        let mut rest = Decoder(&key[NAME_AT..]);
        let partition = Partition { slot, token, name: decode_name(&mut rest)? };
        let code = rest.byte()?;
        let name = match code {
            0 => &[],
            1 => decode_name(&mut rest)?,
            _ => rest.take(rest.0.len().min(limits::NAME_BYTES))?,
        };
        let kind = match (Space::of(key), code, rest.0.len()) {
            (Some(Marks | Items), 0, 0) => Kind::LogsDropped,
            (Some(Marks | Items), 1, 0) => Kind::Log,
            (Some(Marks | Items), 2, 0) => Kind::KeysDropped,
            (Some(Items), 3, 0) => Kind::Item,
            (Some(Marks), 1, POSITION) => Kind::Erasure,
            (Some(Records), 1, POSITION) => Kind::Pack,
            _ => return Err(Malformed("a key is of no known kind")),
        };
        Ok(Parts { partition, kind, name })
    }
}

pub(crate) fn host(number: u64) -> Key {
    [Space::Host as u8].into_iter().chain(number.to_be_bytes()).collect()
}

/// The key of a pack whose newest record is at `position`.
#[inline]
pub(crate) fn record(log: &[u8], position: u64) -> Key {
    positioned(Space::Records, log, position)
}

/// The keys of the packs whose newest records are at `positions`.
pub(crate) fn records(log: &[u8], positions: Range<u64>) -> Range<Key> {
    record(log, positions.end.saturating_sub(1))..record(log, positions.start.saturating_sub(1))
}

/// The positions that the keys of packs within `keys` can have. Those are all of one log.
pub(crate) fn positions_within(keys: Range<&[u8]>) -> Range<u64> {
    let log = group(keys.start);
    let after = |key: &[u8]| {
        let inverted = key.strip_prefix(log)?.try_into().ok()?;
        Some((!u64::from_be_bytes(inverted)).saturating_add(1))
    };
    after(keys.end).unwrap_or(0)..after(keys.start).unwrap_or(u64::MAX)
}

pub(crate) fn erasure(log: &[u8], position: u64) -> Key {
    positioned(Space::Marks, log, position)
}

pub(crate) fn erasures(log: &[u8], positions: Range<u64>) -> Range<Key> {
    erasure(log, positions.end.saturating_sub(1))..erasure(log, positions.start.saturating_sub(1))
}

#[inline]
fn positioned(space: Space, log: &[u8], position: u64) -> Key {
    let mut key = space.twin(log);
    key.extend_from_slice(&(!position).to_be_bytes());
    key
}

/// The key of the mark that drops an item's key as a prefix. For the end of a partition's items, the end of those marks.
pub(crate) fn drop_of(item: &[u8]) -> Key {
    let mut mark = Space::Marks.twin(item);
    mark[group(item).len()] -= Kind::Item as u8 - Kind::KeysDropped as u8;
    mark
}

/// The key of the log that a pack or an erasure belongs to.
pub(crate) fn log_of(key: &[u8]) -> Key {
    Space::Items.twin(without_position(key))
}

#[inline]
pub(crate) fn without_position(key: &[u8]) -> &[u8] {
    &key[..key.len().saturating_sub(POSITION)]
}

pub(crate) fn id_period(time: WallTime) -> u64 {
    time.0 >> PERIOD_BITS
}

#[inline]
pub(crate) fn id_period_start(time: WallTime) -> WallTime {
    WallTime(id_period(time) << PERIOD_BITS)
}

pub(crate) fn id_pack(slot: Slot, period: u64, newest: ScopedId) -> Key {
    let mut key = Space::Ids.head(slot);
    key.extend_from_slice(&period.to_be_bytes());
    key.extend_from_slice(&newest.0);
    key
}

/// The key of a pack that holds only `id`, and that searches for other ids need not read.
pub(crate) fn lone_id(slot: Slot, period: u64, id: ScopedId) -> Key {
    marked_id_pack(slot, period, LONE, id)
}

/// The key of a pack whose ids all have one date, and that searches for other dates need not read.
pub(crate) fn narrow_id_pack(slot: Slot, period: u64, newest: ScopedId) -> Key {
    marked_id_pack(slot, period, NARROW, newest)
}

fn marked_id_pack(slot: Slot, period: u64, mark: u8, id: ScopedId) -> Key {
    const PERIOD_END: usize = HEAD + size_of::<u64>();
    let mut key = [Space::Ids as u8; PERIOD_END + 1 + size_of::<ScopedId>()];
    key[1..HEAD].copy_from_slice(&slot.0.to_be_bytes());
    key[HEAD..PERIOD_END].copy_from_slice(&period.to_be_bytes());
    key[PERIOD_END] = mark;
    key[PERIOD_END + 1..].copy_from_slice(&id.0);
    Key::from_slice(&key)
}

/// Those of the last dates of all would begin as if they were marked.
pub(crate) fn may_be_packed_narrowly(id: ScopedId) -> bool {
    id.0[0] < NARROW
}

/// The keys of the packs that may hold `id`, besides its [own](lone_id). The second range lies within
/// the first, and has the narrow packs of earlier dates.
pub(crate) fn id_packs_from(slot: Slot, id: ScopedId) -> (Range<Key>, Range<Key>) {
    let pack = |newest| id_pack(slot, id_period(id.time()), newest);
    let narrow = |newest| narrow_id_pack(slot, id_period(id.time()), newest);
    if !may_be_packed_narrowly(id) {
        return (pack(id)..pack(ScopedId::MAX), Range::default());
    }
    let first_narrow = narrow(ScopedId::first_at(WallTime(0)));
    (pack(id)..successor(&narrow(id.last_of_its_date())), first_narrow..narrow(id))
}

/// Every pack that holds an id made at or after `time` has this key or a later one.
pub(crate) fn first_id_pack(slot: Slot, time: WallTime) -> Key {
    id_pack(slot, id_period(time), ScopedId::first_at(time))
}

/// When the newest id of a pack was made.
pub(crate) fn id_date(pack: &[u8]) -> Result<WallTime, Malformed> {
    Ok(ScopedId(suffix(pack)?).time())
}

/// What the keys that are looked up together share, and so what a filter holds: a partition's marks
/// and items, a log's records, or a period's ids. Any other key is a group by itself.
#[inline]
pub(crate) fn group(key: &[u8]) -> &[u8] {
    let after_name = |at: usize| {
        let mut rest = Decoder(key.get(at..)?);
        rest.blob().ok().map(|_| key.len() - rest.0.len())
    };
    let length = match Space::of(key) {
        Some(Space::Marks | Space::Items) => after_name(NAME_AT),
        Some(Space::Records) => after_name(NAME_AT).and_then(|kind| after_name(kind + 1)),
        Some(Space::Ids) => Some(HEAD + size_of::<u64>()),
        _ => None,
    };
    length.and_then(|length| key.get(..length)).unwrap_or(key)
}

/// The group of every key in `range`, if they all have the same.
pub(crate) fn group_of_range(range: &Range<Key>) -> Option<&[u8]> {
    let group = group(&range.start);
    let is_whole = self::group(&successor(group)) == group;
    let is_shared = is_whole && range.end <= starting_with(Key::from_slice(group)).end;
    is_shared.then_some(group)
}

#[inline]
pub(crate) fn slot_of(key: &[u8]) -> Result<Slot, Malformed> {
    let [_, slot @ ..] = Decoder(key).array::<HEAD>()?;
    Ok(Slot(u32::from_be_bytes(slot)))
}

/// Of any key of a shard but a pack of ids.
#[inline]
pub(crate) fn token_of(key: &[u8]) -> Result<Token, Malformed> {
    let [.., a, b, c, d] = Decoder(key).array::<NAME_AT>()?;
    Ok(Token(u32::from_be_bytes([a, b, c, d])))
}

/// Orders the keys of one slot as far as their tokens, without comparing bytes.
#[inline]
pub(crate) fn rank(key: &[u8]) -> u64 {
    let &[space, .., a, b, c, d] = key.first_chunk::<NAME_AT>().expect("it is a partition's key");
    u64::from(space) << 32 | u64::from(u32::from_be_bytes([a, b, c, d]))
}

#[inline]
pub(crate) fn position_of(key: &[u8]) -> Result<u64, Malformed> {
    suffix(key).map(|bytes| !u64::from_be_bytes(bytes))
}

#[inline]
pub(crate) fn suffix<const N: usize>(key: &[u8]) -> Result<[u8; N], Malformed> {
    key.last_chunk().copied().ok_or(Malformed("a key is too short"))
}

/// The first key after `key`.
pub(crate) fn successor(key: &[u8]) -> Key {
    key.iter().copied().chain([0]).collect()
}

pub(crate) fn starting_with(prefix: Key) -> Range<Key> {
    let last = prefix.iter().rposition(|&byte| byte < u8::MAX).expect("no space is 255");
    let mut end = Key::from_slice(&prefix[..=last]);
    end[last] += 1;
    prefix..end
}

pub(crate) fn shared_length(a: &[u8], b: &[u8]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}

/// Reads a partition, a key or a log's name, and holds it to the published limit.
#[inline]
pub(crate) fn decode_name<'a>(decoder: &mut Decoder<'a>) -> Result<&'a [u8], Malformed> {
    let name = decoder.blob()?;
    if name.len() > limits::NAME_BYTES {
        return Err(Malformed("a name is too long"));
    }
    Ok(name)
}
