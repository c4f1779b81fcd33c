//! Chooses which sorted runs to merge.
//!
//! Runs of like size are merged several at once, so a byte is rewritten once for each tier instead
//! of many times for each level. RocksDB's levels serve only as shelves: checkpoints arrive in level
//! 0, and every other level holds one run or nothing, older runs deeper.
//!
//! ```text
//! level   0      …  57  58  59  60  61    62  63
//!         ▪ ▪ ▪      ■       ■       ■■■■      ■■■■■■■■■■■■■■■■
//! ```
//!
//! A merge goes in [pieces](super::pieces), and needs as much free disk as one of them reads. When a
//! run has too few files for that, the runs are instead pushed down level by level. The empty level
//! above each run is where what lies over it gets cut up.
//!
//! Runs cannot be moved, only rewritten. One that lands above a merge under way is left floating
//! over empty levels, so under steady load they would climb until no level was left. Two rules stop
//! that: a merge waits for a like one just below it, and runs that get too high are merged downward.

use std::ops::{Range, RangeInclusive};

pub(super) const LEVELS: usize = 64;
pub(super) const DEEPEST: usize = LEVELS - 1;
const TOO_HIGH: Range<usize> = 1..8;
/// Each run is one more place for a read to look. Writes are refused at this many.
pub(super) const MOST_RUNS: usize = 48;
/// With this many below level 0, the best merge is made even if it is a poor one.
const CROWDED: usize = 12;
const RUNS_PER_TIER: usize = 6;
/// Merging is mostly for the sake of reads. Without any, a wider first tier rewrites less.
const BULK_FIRST_TIER: usize = 18;
/// Smaller runs are all of one tier.
const SMALL_BYTES: u64 = 16 << 20;
/// An old run this small beside the largest holds too little garbage to be worth rewriting that one.
const NEGLIGIBLE_ONE_IN: u64 = 12;
/// Newer runs may all be overwrites, so they may only grow to this many times the oldest.
const MOST_GROWTH: u64 = 2;
/// A merge this many times the size of another is not worth that one's waiting for.
const FAR_LONGER: u64 = 8;

/// A level that is not empty.
#[derive(Clone, Debug)]
pub(super) struct Shelf {
    pub level: usize,
    pub bytes: u64,
    /// Oldest first.
    pub files: Vec<String>,
}

impl Shelf {
    /// Leaves of level 0 only about as many of the oldest checkpoints as fit, but at least two.
    pub fn narrow_if_newest(&mut self, room_bytes: u64) {
        if self.level == 0 && self.bytes > room_bytes {
            let each_bytes = self.bytes.div_ceil(self.files.len() as u64);
            self.files.truncate((room_bytes / each_bytes).max(2) as usize);
            self.bytes = each_bytes * self.files.len() as u64;
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Plan {
    /// These shelves become one run on the last of these levels.
    Merge {
        shelves: Range<usize>,
        levels: RangeInclusive<usize>,
    },
    PushDown,
}

/// The shelves, newest first, and the levels that merges under way have claimed.
pub(super) struct Tiers<'a> {
    pub shelves: &'a [Shelf],
    pub claims: &'a [RangeInclusive<usize>],
    /// Checkpoints are coming fast, and reads are few.
    pub bulk_load: bool,
}

impl Tiers<'_> {
    /// What to do next. `room_bytes` is the disk to borrow for merges below level 0, if there is a
    /// thread for one.
    pub fn plan(&self, room_bytes: Option<u64>) -> Option<Plan> {
        // Level 0 joins no long merge, since checkpoints would pile up on it meanwhile.
        let deep = usize::from(self.shelves.first()?.level == 0)..self.shelves.len();
        let too_high = self.shelves.iter().any(|shelf| TOO_HIGH.contains(&shelf.level));
        let newest = 0..deep.start;
        if !too_high
            && runs(&self.shelves[newest.clone()]) >= self.first_tier()
            && self.may_merge(&newest)
        {
            return Some(self.merge(newest));
        }
        let room_bytes = room_bytes?;
        let fits = |group: &Range<usize>| piece_bytes(&self.shelves[group.clone()]) <= room_bytes;
        let largest = self.shelves[deep.clone()].iter().map(weight).max()?;
        let matters = |&shelf: &usize| weight(&self.shelves[shelf]) * NEGLIGIBLE_ONE_IN > largest;
        let base = deep.clone().rfind(matters)?;
        let has_outgrown =
            bytes(&self.shelves[deep.start..base]) > MOST_GROWTH * weight(&self.shelves[base]);
        let urgent = if too_high {
            let group = self.above_the_widest_gap(deep.clone());
            if !self.may_merge(&group) {
                return self.above_all_claims(deep, room_bytes).map(|group| self.merge(group));
            }
            group
        } else if has_outgrown && self.may_merge(&deep) {
            deep
        } else if deep.len() >= CROWDED && self.claims.is_empty() {
            self.best_within(deep, |_| true)?
        } else {
            let best = self.best_within(deep, fits)?;
            return (self.fan_in(&best) > RUNS_PER_TIER as f64 - 0.25).then(|| self.merge(best));
        };
        if fits(&urgent) {
            Some(self.merge(urgent))
        } else {
            self.claims.is_empty().then_some(Plan::PushDown)
        }
    }

    /// As in [`Debt::compaction`](crate::Debt::compaction).
    pub fn debt(&self) -> f32 {
        let usual = self.first_tier() + RUNS_PER_TIER;
        let debt = runs(self.shelves).saturating_sub(usual) as f32 / (MOST_RUNS - usual) as f32;
        let is_too_high = self.shelves.iter().any(|shelf| TOO_HIGH.contains(&shelf.level));
        debt.clamp(if is_too_high { 0.5 } else { 0.0 }, 1.0)
    }

    fn first_tier(&self) -> usize {
        if self.bulk_load { BULK_FIRST_TIER } else { RUNS_PER_TIER }
    }

    /// The level for a merge of `group`: as deep as it can go while leaving one empty below it.
    pub fn output_level(&self, group: &Range<usize>) -> usize {
        let last = self.shelves[group.end - 1].level;
        let claimed = self.claims.iter().map(|claim| *claim.start()).filter(|&level| level > last);
        let below = self.shelves.get(group.end).map(|shelf| shelf.level).into_iter().chain(claimed);
        below.min().map_or(DEEPEST, |level| level.saturating_sub(2)).max(last).max(1)
    }

    fn merge(&self, group: Range<usize>) -> Plan {
        let levels = self.shelves[group.start].level..=self.output_level(&group);
        Plan::Merge { shelves: group, levels }
    }

    fn may_merge(&self, group: &Range<usize>) -> bool {
        let inputs = &self.shelves[group.clone()];
        let next = self.shelves.get(group.end).map(|shelf| shelf.level);
        !self.claims.iter().any(|claim| {
            let is_claimed = |shelf: &&Shelf| claim.contains(&shelf.level);
            let claimed_bytes: u64 = self.shelves.iter().filter(is_claimed).map(weight).sum();
            let just_below = next == Some(*claim.start());
            inputs.iter().any(|shelf| is_claimed(&shelf))
                || just_below && claimed_bytes < FAR_LONGER * bytes(inputs)
        })
    }

    fn best_within(
        &self,
        all: Range<usize>,
        allowed: impl Fn(&Range<usize>) -> bool,
    ) -> Option<Range<usize>> {
        let groups = all.clone().flat_map(|start| (start + 2..=all.end).map(move |end| start..end));
        let groups = groups.filter(|group| allowed(group) && self.may_merge(group));
        groups.max_by(|a, b| self.fan_in(a).total_cmp(&self.fan_in(b)))
    }

    /// How many equal runs a merge of these is worth: the perplexity of their sizes. The higher it
    /// is, the fewer merges each byte goes through on its way into one run.
    fn fan_in(&self, group: &Range<usize>) -> f64 {
        let weights = self.shelves[group.clone()].iter().map(|shelf| weight(shelf) as f64);
        let total: f64 = weights.clone().sum();
        weights.map(|weight| (weight / total).powf(-weight / total)).product()
    }

    /// Runs that can be merged to free some levels without waiting for a merge below them, which
    /// may take minutes. Writers would wait too, since level 0 is not merged meanwhile.
    fn above_all_claims(&self, all: Range<usize>, room_bytes: u64) -> Option<Range<usize>> {
        let is_claimed = |shelf: &Shelf| self.claims.iter().any(|it| it.contains(&shelf.level));
        let groups = (all.start + RUNS_PER_TIER / 2..=all.end).map(|end| all.start..end);
        let is_possible = |shelves: &[Shelf]| {
            piece_bytes(shelves) <= room_bytes && !shelves.iter().any(is_claimed)
        };
        groups.take_while(|group| is_possible(&self.shelves[group.clone()])).last()
    }

    /// At least two runs if there are two, so that merging them always frees a level.
    fn above_the_widest_gap(&self, all: Range<usize>) -> Range<usize> {
        let gap = |end: usize| self.output_level(&(all.start..end)) - self.shelves[end - 1].level;
        let widest = (all.start + 2..=all.end).rev().max_by_key(|&end| gap(end));
        all.start..widest.unwrap_or(all.end)
    }
}

pub(super) fn runs(shelves: &[Shelf]) -> usize {
    shelves.iter().map(|shelf| if shelf.level == 0 { shelf.files.len() } else { 1 }).sum()
}

pub(super) fn bytes(shelves: &[Shelf]) -> u64 {
    shelves.iter().map(|shelf| shelf.bytes).sum()
}

/// About the least that one piece of their merge reads.
pub(super) fn piece_bytes(shelves: &[Shelf]) -> u64 {
    let newer = shelves.split_last().map_or(&[][..], |(_, newer)| newer);
    let pieces = newer.iter().map(|shelf| shelf.files.len()).min().unwrap_or(usize::MAX);
    bytes(shelves) / pieces.max(1) as u64
}

fn weight(shelf: &Shelf) -> u64 {
    shelf.bytes.max(SMALL_BYTES)
}

#[cfg(test)]
mod tests;
