//! Stamps, and the history that a disk checks them against.
//!
//! A node's shared log is a line of numbered batches, each written by one boot. A restored disk
//! forks that line: it writes the same numbers again, but under a new boot. So, as with a term and
//! an index in Raft, a boot and a batch number name one batch for ever, and a disk that holds that
//! batch holds everything before it.
//!
//! A machine that is reverted with its memory forks the line within one boot. So a stamp's boot also
//! carries, in its upper half, a mark of the moment at which the batch was made.

use std::collections::VecDeque;
use std::fmt;

use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{BatchNo, Moment};

/// A stamp from before the oldest of these boots can no longer be checked, and passes.
const REMEMBERED_BOOTS: usize = 256;
/// The mark of an older batch, or of an earlier boot's, can no longer be checked, and passes.
const REMEMBERED_MARKS: usize = 1 << 16;

/// Drawn at random each time that a node starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct BootId(pub u64);

impl BootId {
    /// The half that no mark alters.
    pub(crate) fn name(self) -> BootId {
        BootId(self.0 & u64::from(u32::MAX))
    }
}

/// A node's word that its disk durably holds `batch`, as written by `boot`.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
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

/// Without the mark, so that a transcript does not change with its timing.
impl fmt::Debug for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Stamp")
            .field("boot", &self.boot.name())
            .field("batch", &self.batch)
            .finish()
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
        let is_named = |boot: BootId| boot.name() == stamp.boot.name();
        stamp.batch <= synced && self.writer_of(stamp.batch).is_none_or(is_named)
    }

    pub(crate) fn firsts(&self) -> &[Stamp] {
        &self.firsts
    }

    fn writer_of(&self, batch: BatchNo) -> Option<BootId> {
        self.firsts.iter().rev().find(|first| first.batch <= batch).map(|first| first.boot)
    }
}

/// When this boot made its latest batches. It lives in memory alone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Marks {
    newest: BatchNo,
    /// Newest first.
    marks: VecDeque<u32>,
}

impl Marks {
    /// Call once for each batch, in order.
    pub fn note(&mut self, batch: BatchNo, now: Moment) {
        assert!(self.marks.is_empty() || batch == self.newest.next(), "each batch is marked once");
        self.newest = batch;
        self.marks.truncate(REMEMBERED_MARKS - 1);
        self.marks.push_front(now.0 as u32);
    }

    /// `None` if its batch has no mark.
    pub fn put_on(&self, Stamp { boot, batch }: Stamp) -> Option<Stamp> {
        let mark = *self.marks.get(self.newest.0.checked_sub(batch.0)? as usize)?;
        Some(Stamp { boot: BootId(boot.0 ^ u64::from(mark) << 32), batch })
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
