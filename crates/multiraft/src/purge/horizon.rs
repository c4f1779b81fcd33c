//! How far a node has purged.

use std::time::Duration;

use flotilla_types::WallTime;
use flotilla_types::codec::{Decoder, Encode, Malformed};

/// A horizon that is further ahead than this was set by a wrong clock.
const MOST_AHEAD: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Horizon {
    /// The next purge is timed from here.
    pub time: WallTime,
    /// Whether nothing that was removed before then is left. If not, it is only when the node began to count.
    pub is_proved: bool,
}

impl Horizon {
    pub(crate) fn proved(time: WallTime) -> Horizon {
        Horizon { time, is_proved: true }
    }

    /// What holds of two sets of bytes together.
    pub(crate) fn and(self, other: Horizon) -> Horizon {
        Horizon { time: self.time.min(other.time), is_proved: self.is_proved && other.is_proved }
    }

    /// Begins to count at `now` if it never has, or if its clock has since been set back.
    pub(crate) fn seen_at(self, now: WallTime) -> Horizon {
        let is_sound = self.time != WallTime::UNKNOWN && self.time <= now + MOST_AHEAD;
        if is_sound { self } else { Horizon { time: now, is_proved: false } }
    }

    /// It comes last, and takes no bytes if it was never set.
    pub(crate) fn encode(self, out: &mut Vec<u8>) {
        if self != Horizon::default() {
            out.varint(self.time.0 << 1 | u64::from(self.is_proved));
        }
    }

    pub(crate) fn decode(input: &mut Decoder) -> Result<Horizon, Malformed> {
        let bits = if input.is_empty() { 0 } else { input.varint()? };
        Ok(Horizon { time: WallTime(bits >> 1), is_proved: bits & 1 == 1 })
    }
}
