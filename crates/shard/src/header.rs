//! The few numbers of a shard's replicated state that are always in memory.
//!
//! Stored as varints, in the order of the fields (format 2). The origin is a backup's id or 0, and
//! after an id, `chunks taken << 1 | finished`.

use std::time::Duration;

use flotilla_types::WallTime;
use flotilla_types::codec::{Decoder, Encode, Malformed};

use crate::restore::Origin;
use crate::values::{age_code, decode_age};

/// Jumps stop here, which leaves more versions than any shard will use and a spare bit above them.
pub(crate) const LONGEST_JUMP: u64 = 1 << 61;
const LARGEST_COUNTER: u64 = 1 << 62;

pub(crate) const NEVER: WallTime = WallTime(u64::MAX);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    /// The last version or position handed out.
    pub counter: u64,
    /// The latest time stamped on any command.
    pub time: WallTime,
    /// Ids made before this are refused, and so may be forgotten. Never falls.
    pub id_floor: WallTime,
    /// Every remembered id was made before this.
    pub id_ceiling: WallTime,
    /// No record outlives its log's maximum age before this, give or take the sweeps' spacing.
    pub sweep_due: WallTime,
    /// The counter when a maximum age last changed.
    pub ages_changed_at: u64,
    /// No log has a shorter maximum age.
    pub shortest_age: Option<Duration>,
    pub origin: Origin,
}

impl Header {
    pub const EMPTY: Header = Header {
        counter: 0,
        time: WallTime(0),
        id_floor: WallTime(0),
        id_ceiling: WallTime(0),
        sweep_due: NEVER,
        ages_changed_at: 0,
        shortest_age: None,
        origin: Origin::NONE,
    };

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.varint(self.counter);
        out.varint(self.time.0);
        out.varint(self.id_floor.0);
        out.varint(self.id_ceiling.0);
        out.varint(self.sweep_due.0.wrapping_add(1));
        out.varint(self.ages_changed_at);
        out.varint(age_code(self.shortest_age));
        self.origin.encode(out);
    }

    pub fn decode(decoder: &mut Decoder) -> Result<Header, Malformed> {
        let header = Header {
            counter: decoder.varint()?,
            time: WallTime(decoder.varint()?),
            id_floor: WallTime(decoder.varint()?),
            id_ceiling: WallTime(decoder.varint()?),
            sweep_due: WallTime(decoder.varint()?.wrapping_sub(1)),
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
