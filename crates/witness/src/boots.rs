//! Stamps, and the history that a disk checks them against.
//!
//! A node's shared log is a line of numbered batches, each written by one boot. A restored disk
//! forks that line: it writes the same numbers again, but under a new boot. So, as with a term and
//! an index in Raft, a boot and a batch number name one batch for ever, and a disk that holds that
//! batch holds everything before it.

use std::fmt;

use flotilla_types::BatchNo;
use flotilla_types::codec::{Decoder, Encode, Malformed};

/// A stamp from before the oldest of these boots can no longer be checked, and passes.
const REMEMBERED_BOOTS: usize = 256;

/// Drawn at random each time that a node starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct BootId(pub u64);

/// A node's word that its disk durably holds `batch`, as written by `boot`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Stamp {
    pub boot: BootId,
    pub batch: BatchNo,
}

impl Stamp {
    /// `boot: fixed | batch: varint`
    pub fn encode(self, out: &mut Vec<u8>) {
        out.fixed(self.boot.0);
        out.varint(self.batch.0);
    }

    pub fn decode(input: &mut Decoder) -> Result<Stamp, Malformed> {
        Ok(Stamp { boot: BootId(input.fixed()?), batch: BatchNo(input.varint()?) })
    }
}

impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "batch {} of boot {:016x}", self.batch, self.boot.0)
    }
}

/// Which boot wrote which batches of one disk's log. A boot that wrote nothing is not listed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Boots {
    /// Each boot's first batch, oldest first.
    firsts: Vec<Stamp>,
}

impl Boots {
    /// Notes a boot's first batch. Replaying one that is already known changes nothing.
    pub fn begin(&mut self, first: Stamp) {
        if self.firsts.last().is_some_and(|newest| newest.batch >= first.batch) {
            return;
        }
        if self.firsts.len() == REMEMBERED_BOOTS {
            self.firsts.remove(0);
        }
        self.firsts.push(first);
    }

    pub fn stamp(&self, batch: BatchNo) -> Stamp {
        Stamp { boot: self.writer_of(batch).unwrap_or_default(), batch }
    }

    /// Whether a log that is synced up to `synced` holds what `stamp` promised.
    pub fn honours(&self, stamp: Stamp, synced: BatchNo) -> bool {
        stamp.batch <= synced && self.writer_of(stamp.batch).is_none_or(|boot| boot == stamp.boot)
    }

    pub(crate) fn firsts(&self) -> &[Stamp] {
        &self.firsts
    }

    fn writer_of(&self, batch: BatchNo) -> Option<BootId> {
        self.firsts.iter().rev().find(|first| first.batch <= batch).map(|first| first.boot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stamp(boot: u64, batch: u64) -> Stamp {
        Stamp { boot: BootId(boot), batch: BatchNo(batch) }
    }

    #[test]
    fn a_restored_disk_cannot_count_its_way_past_a_stamp() {
        let mut boots = Boots::default();
        boots.begin(stamp(1, 1));
        let promised = boots.stamp(BatchNo(20));
        assert!(boots.honours(promised, BatchNo(20)));

        // The copy ends at batch 10.
        assert!(!boots.honours(promised, BatchNo(10)));
        boots.begin(stamp(2, 11));
        assert!(!boots.honours(promised, BatchNo(500)));
        assert!(boots.honours(stamp(1, 10), BatchNo(500)));
    }

    #[test]
    fn a_stamp_older_than_every_remembered_boot_never_convicts() {
        let mut boots = Boots::default();
        (1..=1000).for_each(|boot| boots.begin(stamp(boot, boot * 10)));
        assert!(boots.honours(stamp(1, 15), BatchNo(10_000)));
    }
}
