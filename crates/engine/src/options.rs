//! What a store is told of its keys, and how large its parts may be.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use crate::{Fate, Result, Sealing, Snapshot};

/// Any of these may change from one opening to the next, except a family's `prefix` and `group`. A family
/// that has sealed must go on having a `sealing`.
#[derive(Clone, Debug)]
pub struct Options {
    pub families: Vec<Family>,
    /// Filters stay in memory up to this much. The largest of the rest are read a page at a time.
    /// It also sets how much memory a compaction may take.
    pub filter_bytes: usize,
    /// For indexes, pages of filters, and blocks that were read ahead. They also get what the
    /// filters leave of theirs.
    pub cache_bytes: usize,
    /// A step of a compaction reads about a quarter of this.
    pub segment_bytes: usize,
    /// Of each of the first files. Later ones grow to multiples of this.
    pub file_bytes: u64,
    /// A partition is meant to hold a thirty-second of the store, but within these limits. It
    /// holds less if the disk has little room in which to compact it.
    pub partition_bytes: RangeInclusive<u64>,
    /// How often garbage is looked for in each partition, and spare space is given back.
    pub survey_interval: Duration,
    /// How much merging it is worth to spare a lookup one read. Runs are merged once the lookups
    /// that went to several of them have paid for it at this price, or at four times this
    /// while [CPU is spare](crate::Store::set_cpu_spare).
    pub detour_bytes: u64,
    /// As the room on the disk falls through this range, garbage is collected ever more eagerly.
    /// Compactions leave three eighths of its start free for others.
    pub scarce_disk_bytes: Range<u64>,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            families: Vec::new(),
            filter_bytes: 64 << 20,
            cache_bytes: 64 << 20,
            segment_bytes: 1 << 20,
            file_bytes: 256 << 20,
            partition_bytes: 8 << 20..=1 << 30,
            survey_interval: Duration::from_secs(15),
            detour_bytes: 4 << 10,
            scarce_disk_bytes: 0..0,
        }
    }
}

impl Options {
    /// In the filter of a compaction's output. It holds eight bytes for each until the run ends.
    pub(crate) fn most_hashes(&self) -> usize {
        (self.filter_bytes / 64).max(self.segment_bytes)
    }

    /// Of one compaction. It holds a block of each, which may be as large as the largest value.
    pub(crate) fn most_inputs(&self) -> usize {
        (self.filter_bytes >> 22).max(24)
    }
}

/// The keys that have one first byte.
#[derive(Clone, Copy, Debug)]
pub struct Family {
    /// Below 255.
    pub prefix: u8,
    /// The part of a key that it shares with those that are read along with it. Filters say which
    /// runs hold a group, and blocks end between groups where they can. `None` for no filters.
    pub group: Option<Grouping>,
    pub block_bytes: usize,
    /// How many runs of like size are compacted into one. More means fewer rewrites, and more runs
    /// for a read to look in.
    pub fan_in: u32,
    /// What merging a byte of it takes, where that of entries of some hundred bytes takes 1.
    pub merge_cost: u32,
    /// Whether its blocks are compressed, where that saves a fifth.
    pub compressed: bool,
    /// Whether it is written twice, and so outlasts a bad block.
    pub mirrored: bool,
    /// Whether keys are written again, and read one at a time. If not, surveys need not look for
    /// older values, and filters need not hold whole keys.
    pub overwrites: bool,
    /// If most lookups want only about this much from the start of a group. A merge for their sake
    /// then puts the rest of each group in a run of its own, which the next such merge can leave alone.
    pub head_bytes: Option<usize>,
    pub rule: Option<Rule>,
    /// If its entries expire by date. Each run then knows its latest, and once the rule condemns
    /// all up to that, the run is dropped without being read.
    pub date: Option<Dating>,
    /// If its entries have positions. From format 7 on each run then knows its lowest and highest.
    pub numbering: Option<Numbering>,
    /// Whether its groups are [listed](crate::Access::wants_only_groups). From format 7 on, segments
    /// then have catalogues of them. No key of such a family may ever be deleted singly.
    pub catalogued: bool,
    /// If compactions are to write some of its values once, as chunks, from format 7 on.
    pub sealing: Option<Sealing>,
}

impl Family {
    pub const fn new(prefix: u8) -> Family {
        Family {
            prefix,
            group: Some(|key| key),
            block_bytes: 4 << 10,
            fan_in: 8,
            merge_cost: 1,
            compressed: false,
            mirrored: false,
            overwrites: true,
            head_bytes: None,
            rule: None,
            date: None,
            numbering: None,
            catalogued: false,
            sealing: None,
        }
    }
}

/// How a family's entries are numbered, if later checkpoints mostly bring higher numbers.
#[derive(Clone, Copy, Debug)]
pub struct Numbering {
    /// The keys that share so many first bytes, eight at most, are a *section*, and are numbered together.
    pub section_bytes: usize,
    /// Of a key. It must never change.
    pub position: fn(&[u8]) -> u64,
    /// All that the keys within a range can have, if those are of one group.
    pub positions: fn(Range<&[u8]>) -> Range<u64>,
    /// Of an entry. They are only [hints](crate::Snapshot::landmarks).
    pub clocks: fn(&[u8], &[u8]) -> [u64; 2],
}

/// Returns a prefix of the key. Given only the start of a key, it returns the same if that is within it.
pub type Grouping = fn(&[u8]) -> &[u8];

/// The date of an entry, in any unit. It is given the outline of a value that is sealed.
pub type Dating = fn(&[u8], Option<&[u8]>) -> u64;

/// Makes a rewriter, which knows what is garbage though it has been neither overwritten nor deleted.
/// Only readers of that snapshot, and of later ones, will see its output.
pub type Rule = fn(Arc<Snapshot>) -> Box<dyn Rewriter>;

/// Turns a stretch of the input of a compaction into its output.
///
/// It is given the newest entry for each key in some adjacent runs, in order, and may be given only
/// part of a group. It must emit keys in order, and none outside the span of those it was given.
pub trait Rewriter: Send {
    fn push(&mut self, key: &[u8], value: Option<&[u8]>, output: &mut Sink) -> Result<()>;

    /// Whether `push` would take any garbage out of this entry. It too is given keys in order.
    fn condemns(&mut self, key: &[u8], value: &[u8]) -> bool {
        let mut is_kept = false;
        let outcome = self.push(key, Some(value), &mut |left_key, left| {
            is_kept = (left_key, left) == (key, Some(value));
            Ok(())
        });
        outcome.is_err() || !is_kept
    }

    /// Judges a sealed value by its [outline](crate::Sealer::outline), in its turn among the keys. It has just
    /// been flushed, and must hold nothing back. Unless the value is gone, it emits nothing.
    fn push_outline(&mut self, _key: &[u8], _outline: &[u8], _output: &mut Sink) -> Result<Fate> {
        Ok(Fate::Unknown)
    }

    /// Whether every entry within `keys` that is [dated](Family::date) no later than this is garbage.
    fn condemns_all(&self, _keys: Range<&[u8]>, _date: u64) -> bool {
        false
    }

    /// False if it has kept an entry only because it could not read what might condemn it.
    fn has_judged_all(&self) -> bool {
        true
    }

    /// Emits whatever it has held back. It has come to its end, or entries are missing before the next.
    fn flush(&mut self, _output: &mut Sink) -> Result<()> {
        Ok(())
    }
}

/// Takes a key and its value, or `None` to delete it.
pub type Sink<'a> = dyn FnMut(&[u8], Option<&[u8]>) -> Result<()> + 'a;
