//! Different numbers get different types.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use uuid::{NoContext, Timestamp, Uuid};

use crate::WallTime;
use crate::codec::Malformed;

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($inner:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }
    };
}

id! {
    /// Drawn at random by `init`.
    ClusterId(u64), "{:016x}"
}

id! {
    /// A seat in the cluster, tied to an address. Counted from 1 and never reused.
    NodeId(u32), "{}"
}

id! {
    /// The identity of a data directory, drawn at random when it is first used.
    ///
    /// A replica belongs to one incarnation. A node whose disk was emptied, damaged or rolled back starts
    /// a new incarnation, so nothing that its old replicas promised is ever attributed to it.
    Incarnation(u64), "{:016x}"
}

id! {
    /// One Raft group and the range of tokens that it owns.
    ShardId(u32), "{}"
}

id! {
    /// A position in one node's shared log, never in a shard's Raft log. Counted from 1.
    BatchNo(u64), "{}"
}

id! {
    /// Rises with each `recover` and `restore`, and is the high bits of the versions and positions
    /// that a shard hands out afterwards. So it never repeats those of the history that it has lost.
    Epoch(u16), "{}"
}

impl Epoch {
    const SHIFT: u32 = 44;

    pub fn of(version: u64) -> Epoch {
        Epoch((version >> Epoch::SHIFT).try_into().unwrap_or(u16::MAX))
    }

    /// Every version and position of this epoch is above this.
    pub fn base(self) -> u64 {
        u64::from(self.0) << Epoch::SHIFT
    }

    pub fn plus(self, epochs: u16) -> Epoch {
        Epoch(self.0.saturating_add(epochs))
    }
}

/// For fields that are wider on the wire.
impl TryFrom<u32> for Epoch {
    type Error = Malformed;

    fn try_from(number: u32) -> Result<Epoch, Malformed> {
        number.try_into().map(Epoch).or(Err(Malformed("an epoch is out of range")))
    }
}

impl ShardId {
    /// The group that holds the cluster's map. No partition hashes to it.
    pub const DIRECTORY: ShardId = ShardId(u32::MAX);
}

impl BatchNo {
    pub fn next(self) -> BatchNo {
        BatchNo(self.0 + 1)
    }
}

/// Names a write across its retries. A UUIDv7, so ids sort by age.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub [u8; 16]);

impl RequestId {
    /// For a node's own write, if its guards already keep it from taking effect twice. It has no
    /// date, so no clock can have it refused, and it is not remembered. Clients cannot send it.
    pub const NONE: RequestId = RequestId([0; 16]);

    /// A fresh id, dated by the clock as it is now. `Uuid::now_v7` never goes back, so after a clock
    /// had once been ahead, its ids would be refused until the process restarted.
    pub fn generate() -> RequestId {
        RequestId(Uuid::new_v7(Timestamp::now(NoContext)).into_bytes())
    }

    pub fn from_parts(time: WallTime, random: &[u8; 10]) -> RequestId {
        let uuid = uuid::Builder::from_unix_timestamp_millis(time.0, random).into_uuid();
        RequestId(uuid.into_bytes())
    }

    pub fn from_slice(bytes: &[u8]) -> Result<RequestId, crate::Error> {
        Self::checked(Uuid::from_slice(bytes).ok())
    }

    /// When the id was made, by its maker's clock.
    pub fn time(self) -> WallTime {
        WallTime((u128::from_be_bytes(self.0) >> 80) as u64)
    }

    fn checked(uuid: Option<Uuid>) -> Result<RequestId, crate::Error> {
        uuid.filter(|uuid| uuid.get_version_num() == 7)
            .map(|uuid| RequestId(uuid.into_bytes()))
            .ok_or_else(|| crate::Error::Invalid("a request id must be a UUIDv7".into()))
    }
}

impl FromStr for RequestId {
    type Err = crate::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::checked(text.parse().ok())
    }
}

impl fmt::Display for RequestId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Uuid::from_bytes(self.0).fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_id_carries_its_age() {
        let id = RequestId::from_parts(WallTime(1_700_000_000_123), &[7; 10]);
        assert_eq!(id.time(), WallTime(1_700_000_000_123));
        assert_eq!(id.to_string().parse(), Ok(id));
        assert!(RequestId::from_slice(&[0; 16]).is_err());
    }
}
