//! What tells one history of a cluster from another.

use crate::Epoch;
use crate::codec::Malformed;

/// Where an epoch's versions and positions begin: its base, and an offset that is drawn at random.
///
/// Two recoveries from the same copies, or two restores of one backup, know nothing of each other and
/// count to the same [`Epoch`]. They differ in this. With the cluster's id it names a history.
///
/// Epoch 0 has no offset, nor has one that began before format 5.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EpochStart(pub u64);

impl EpochStart {
    /// Half of an epoch is left for writes, wherever it starts.
    const OFFSETS: u64 = 1 << 43;
    /// A shard of format 4 that is at 0 or 1 has yet to make its first write in the epoch.
    const LEAST_OFFSET: u64 = 2;

    pub fn drawn(epoch: Epoch, random: u64) -> EpochStart {
        EpochStart(epoch.base() + (random % Self::OFFSETS).max(Self::LEAST_OFFSET))
    }

    pub fn from_parts(epoch: Epoch, offset: u64) -> Result<EpochStart, Malformed> {
        let start = (offset < Self::OFFSETS).then(|| EpochStart(epoch.base() + offset));
        start.ok_or(Malformed("an epoch starts too late"))
    }

    pub fn epoch(self) -> Epoch {
        Epoch::of(self.0)
    }

    pub fn offset(self) -> u64 {
        self.0 - self.epoch().base()
    }
}

impl From<Epoch> for EpochStart {
    fn from(epoch: Epoch) -> EpochStart {
        EpochStart(epoch.base())
    }
}
