//! The few numbers of a shard's replicated state that are always in memory.
//!
//! Stored as varints, in the order of the fields (format 4). The origin is a backup's id or 0, and
//! after an id, `chunks taken << 1 | finished`. The lifetimes follow a 1, or are a 0. In the engine, the number of the freeze follows.

use std::time::Duration;

use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{Epoch, ShardTime, TokenRange, WallTime};

use crate::lifetimes::{Lifetimes, OwnLifetimes, Writes};
use crate::pack::Times;
use crate::request_ids::IdExpiry;
use crate::restore::Origin;
use crate::scoped_id::ScopedId;

/// The least that a shard skips when it has lost some history. The epoch normally takes it further,
/// but this holds even for a shard that has used up an epoch. It may be less than the lost history
/// [skipped](Header::enter_epoch), so only a later epoch is sure to be above that.
pub(crate) const LEAP: u64 = 1 << 40;
/// Jumps stop here, which leaves more versions than any shard will use and a spare bit above them.
pub(crate) const LONGEST_JUMP: u64 = 1 << 61;
const LARGEST_COUNTER: u64 = 1 << 62;
const START_OF_2026: WallTime = WallTime(1_767_225_600_000);
/// Clocks in good order differ by less. Records' dates stand still through so small a step back.
const CLOCK_JITTER: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    /// Those of the partitions that the shard holds.
    pub tokens: TokenRange,
    /// The last version or position handed out.
    pub counter: u64,
    /// The sum of the time that commands have counted.
    pub time: ShardTime,
    pub ids: IdExpiry,
    /// The version of the last drop of keys or of a partition. No mark hides anything newer.
    pub last_drop: u64,
    pub appends: Writes,
    /// The date and era of the newest record.
    pub last_date: WallTime,
    pub era: u32,
    /// Most shards have none.
    pub lifetimes: Option<Box<OwnLifetimes>>,
    pub origin: Origin,
}

impl Header {
    pub fn new(tokens: TokenRange) -> Header {
        Header {
            tokens,
            counter: 0,
            time: ShardTime(0),
            ids: IdExpiry::default(),
            last_drop: 0,
            appends: Writes::default(),
            last_date: WallTime::UNKNOWN,
            era: 0,
            lifetimes: None,
            origin: Origin::NONE,
        }
    }

    /// Skips `count` versions, and any more that lie before `epoch`.
    pub fn jump(&mut self, count: u64, epoch: Epoch) {
        let start = epoch.base() + u64::from(!self.is_unused());
        let target = self.counter.saturating_add(count).max(start);
        self.counter = self.counter.max(target.min(LONGEST_JUMP));
    }

    /// Before the first write of any epoch but 0, skips 8,000 versions for each second since 2026, and
    /// half of the epoch at most.
    ///
    /// Two restores of one backup, or two recoveries from the same copies, know nothing of each other
    /// and take the same epoch. This puts the later above the earlier, unless that took writes faster
    /// or a clock is wrong. A wrong clock does no other harm.
    #[inline]
    pub fn enter_epoch(&mut self, date: WallTime) {
        let base = Epoch::of(self.counter).base();
        if base > 0 && self.counter <= base + 1 {
            let skipped = date.0.saturating_sub(START_OF_2026.0).saturating_mul(8);
            self.counter += skipped.min(Epoch(1).base() / 2);
        }
    }

    /// Whether no version has been handed out. Only then does a jump end at an epoch's very base.
    pub fn is_unused(&self) -> bool {
        self.counter == Epoch::of(self.counter).base()
    }

    /// Whether the id, if it was ever applied, is this shard's and must still be kept.
    pub fn keeps(&self, id: ScopedId) -> bool {
        self.tokens.contains(id.token()) && self.ids.keeps(id.time())
    }

    /// Dates a new record by the latest reading, so that a clock that was wrong leaves no mark.
    #[inline]
    pub fn note_append(&mut self) -> Times {
        let reading = self.ids.wall();
        if reading + CLOCK_JITTER < self.last_date {
            (self.last_date, self.era) = (reading, self.era.saturating_add(1));
        }
        self.last_date = self.last_date.max(reading);
        self.appends.note(self.time);
        Times { shard: self.time, wall: self.last_date, era: self.era }
    }

    #[inline]
    pub fn own_ages(&self) -> Lifetimes {
        self.lifetimes.as_ref().map_or(Lifetimes::NONE, |own| own.ages)
    }

    /// When what is written now has certainly lasted for `ttl`. Times are rounded down.
    pub fn expiry_after(&self, ttl: Duration) -> ShardTime {
        self.time + ttl + Duration::from_millis(1)
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        self.tokens.encode(out);
        out.varint(self.counter);
        out.varint(self.time.0);
        self.ids.encode(out);
        out.varint(self.last_drop);
        self.appends.encode(out);
        out.varint(self.last_date.0);
        out.varint(self.era.into());
        out.push(self.lifetimes.is_some().into());
        if let Some(lifetimes) = &self.lifetimes {
            lifetimes.encode(out);
        }
        self.origin.encode(out);
    }

    pub fn decode(decoder: &mut Decoder) -> Result<Header, Malformed> {
        let header = Header {
            tokens: TokenRange::decode(decoder)?,
            counter: decoder.varint()?,
            time: ShardTime(decoder.varint()?),
            ids: IdExpiry::decode(decoder)?,
            last_drop: decoder.varint()?,
            appends: Writes::decode(decoder)?,
            last_date: WallTime(decoder.varint()?),
            era: decoder.varint32()?,
            lifetimes: match decoder.byte()? {
                0 => None,
                _ => Some(OwnLifetimes::decode(decoder)?.into()),
            },
            origin: Origin::decode(decoder)?,
        };
        if header.counter > LARGEST_COUNTER || header.last_drop > header.counter {
            return Err(Malformed("a shard's counter is out of range"));
        }
        Ok(header)
    }

    /// As the engine holds it, with the number of the [freeze](crate::Shard::freeze) that saved it.
    pub fn decode_stored(stored: &[u8]) -> Result<(Header, u32), Malformed> {
        let decoder = &mut Decoder(stored);
        Ok((Header::decode(decoder)?, decoder.varint32()?))
    }
}
