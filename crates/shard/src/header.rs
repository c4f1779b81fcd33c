//! The few numbers of a shard's replicated state that are always in memory.
//!
//! Stored as varints, in the order of the fields (format 2). The origin is a backup's id or 0, and
//! after an id, `chunks taken << 1 | finished`.

use std::time::Duration;

use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{Epoch, ShardTime};

use crate::request_ids::IdExpiry;
use crate::restore::Origin;
use crate::values::{age_code, decode_age};

/// The least that a shard skips when it has lost some history. The epoch normally takes it further,
/// but this holds even for a shard that has used up an epoch, or is rescued twice in one.
pub(crate) const LEAP: u64 = 1 << 40;
/// Jumps stop here, which leaves more versions than any shard will use and a spare bit above them.
pub(crate) const LONGEST_JUMP: u64 = 1 << 61;
const LARGEST_COUNTER: u64 = 1 << 62;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    /// The last version or position handed out.
    pub counter: u64,
    /// The sum of the time that commands have counted.
    pub time: ShardTime,
    pub ids: IdExpiry,
    /// No record outlives its log's maximum age before this, give or take the sweeps' spacing.
    pub sweep_due: ShardTime,
    /// The counter when a maximum age last changed.
    pub ages_changed_at: u64,
    /// No log has a shorter maximum age.
    pub shortest_age: Option<Duration>,
    pub origin: Origin,
}

impl Default for Header {
    fn default() -> Header {
        Header {
            counter: 0,
            time: ShardTime(0),
            ids: IdExpiry::default(),
            sweep_due: ShardTime::NEVER,
            ages_changed_at: 0,
            shortest_age: None,
            origin: Origin::NONE,
        }
    }
}

impl Header {
    /// Skips `count` versions, and any more that lie before `epoch`.
    pub fn jump(&mut self, count: u64, epoch: Epoch) {
        let start = epoch.base() + u64::from(!self.is_unused());
        let target = self.counter.saturating_add(count).max(start);
        self.counter = self.counter.max(target.min(LONGEST_JUMP));
    }

    /// Whether no version has been handed out. Only then does a jump end at an epoch's very base.
    pub fn is_unused(&self) -> bool {
        self.counter == Epoch::of(self.counter).base()
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.varint(self.counter);
        out.varint(self.time.0);
        self.ids.encode(out);
        out.varint(self.sweep_due.0.wrapping_add(1));
        out.varint(self.ages_changed_at);
        out.varint(age_code(self.shortest_age));
        self.origin.encode(out);
    }

    pub fn decode(decoder: &mut Decoder) -> Result<Header, Malformed> {
        let header = Header {
            counter: decoder.varint()?,
            time: ShardTime(decoder.varint()?),
            ids: IdExpiry::decode(decoder)?,
            sweep_due: ShardTime(decoder.varint()?.wrapping_sub(1)),
            ages_changed_at: decoder.varint()?,
            shortest_age: decode_age(decoder)?,
            origin: Origin::decode(decoder)?,
        };
        if header.counter > LARGEST_COUNTER {
            return Err(Malformed("a shard's counter is out of range"));
        }
        Ok(header)
    }
}
