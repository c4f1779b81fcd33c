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
//! A merge needs as much free disk as it reads. When that is not to be had, the runs are instead
//! pushed down level by level, a bounded piece at a time. The empty level above each run is where
//! what lies over it gets cut into such pieces.
//!
//! Runs cannot be moved, only rewritten. One that lands above a merge under way is left floating
//! over empty levels, so under steady load they would climb until no level was left. Two rules stop
//! that: a merge waits for a like one just below it, and runs that get too high are merged downward.

use std::ops::{Range, RangeInclusive};

pub(super) const LEVELS: usize = 64;
pub(super) const DEEPEST: usize = LEVELS - 1;
const TOO_HIGH: Range<usize> = 1..8;
/// Each run is one more place for a read to look. Commits wait at this many.
pub(super) const MOST_RUNS: usize = 24;
/// With this many below level 0, the best merge is made even if it is a poor one.
const CROWDED: usize = 10;
const RUNS_PER_TIER: usize = 4;
/// Smaller runs are all of one tier.
const SMALL_BYTES: u64 = 16 << 20;
/// Newer runs may all be overwrites, so they may only grow to this many times the oldest.
const MOST_GROWTH: u64 = 2;
/// A merge this many times the size of another is not worth that one's waiting for.
const FAR_LONGER: u64 = 8;

/// A level that is not empty.
#[derive(Clone, Debug)]
pub(super) struct Shelf {
    pub level: usize,
    pub bytes: u64,
    pub files: Vec<String>,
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
            && runs(&self.shelves[newest.clone()]) >= RUNS_PER_TIER
            && self.may_merge(&newest)
        {
            return Some(self.merge(newest));
        }
        let room_bytes = room_bytes?;
        let fits = |group: &Range<usize>| bytes(&self.shelves[group.clone()]) <= room_bytes;
        let (oldest, newer) = self.shelves[deep.clone()].split_last()?;
        let urgent = if too_high {
            Some(self.above_the_widest_gap(deep)).filter(|group| self.may_merge(group))?
        } else if bytes(newer) > MOST_GROWTH * weight(oldest) && self.may_merge(&deep) {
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

fn weight(shelf: &Shelf) -> u64 {
    static SCALE: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| crate::knob("SCALE", 1));
    shelf.bytes.max(SMALL_BYTES / *SCALE as u64)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const MIB: u64 = 1 << 20;

    /// An engine in which each merge rewrites `bytes_per_tick`, with two threads for deep ones.
    #[derive(Default)]
    struct Model {
        shelves: Vec<Shelf>,
        /// Each with its inputs and the bytes that it has left.
        merges: Vec<(RangeInclusive<usize>, Vec<Shelf>, u64)>,
        rewritten: u64,
        stalls: usize,
        runs_seen: usize,
    }

    impl Model {
        fn run(checkpoints: &[u64], bytes_per_tick: u64, room_bytes: u64) -> Model {
            let mut model = Model::default();
            for &checkpoint in checkpoints {
                while runs(&model.shelves) >= MOST_RUNS {
                    assert!(!model.merges.is_empty(), "a commit would wait for ever");
                    model.tick(bytes_per_tick, room_bytes);
                    model.stalls += 1;
                }
                if model.shelves.first().is_none_or(|shelf| shelf.level > 0) {
                    model.shelves.insert(0, Shelf { level: 0, bytes: 0, files: Vec::new() });
                }
                model.shelves[0].bytes += checkpoint;
                model.shelves[0].files.push(String::new());
                model.runs_seen += runs(&model.shelves);
                model.start_merges(room_bytes);
                model.tick(bytes_per_tick, room_bytes);
            }
            model
        }

        fn tick(&mut self, bytes_per_tick: u64, room_bytes: u64) {
            self.merges
                .iter_mut()
                .for_each(|(.., left)| *left = left.saturating_sub(bytes_per_tick));
            for (levels, inputs, _) in self.merges.extract_if(.., |(.., left)| *left == 0) {
                for input in &inputs {
                    let shelf = self.shelves.iter_mut().find(|s| s.level == input.level).unwrap();
                    shelf.bytes -= input.bytes;
                    shelf.files.truncate(shelf.files.len() - input.files.len());
                }
                self.shelves.retain(|shelf| shelf.bytes > 0);
                assert!(!self.shelves.iter().any(|s| s.level > 0 && levels.contains(&s.level)));
                self.shelves.push(Shelf {
                    level: *levels.end(),
                    bytes: bytes(&inputs),
                    files: vec![],
                });
                self.shelves.sort_by_key(|shelf| shelf.level);
                self.rewritten += bytes(&inputs);
            }
            self.start_merges(room_bytes);
        }

        fn start_merges(&mut self, room_bytes: u64) {
            loop {
                let claims: Vec<_> =
                    self.merges.iter().map(|(levels, ..)| levels.clone()).collect();
                let deep = claims.iter().filter(|claim| *claim.start() > 0).count();
                let tiers = Tiers { shelves: &self.shelves, claims: &claims };
                let (levels, inputs) = match tiers.plan((deep < 2).then_some(room_bytes)) {
                    None => return,
                    Some(Plan::PushDown) => (0..=DEEPEST, self.shelves.clone()),
                    Some(Plan::Merge { shelves, levels }) => {
                        let inputs = self.shelves[shelves].to_vec();
                        assert!(*levels.start() == 0 || bytes(&inputs) <= room_bytes);
                        (levels, inputs)
                    }
                };
                let overlaps = |c: &RangeInclusive<usize>| {
                    c.start() <= levels.end() && levels.start() <= c.end()
                };
                assert!(!claims.iter().any(overlaps));
                let work = bytes(&inputs);
                self.merges.push((levels, inputs, work));
            }
        }
    }

    #[test]
    fn filling_a_node_without_a_pause_rewrites_each_byte_only_a_few_times() {
        for speed in [1, 2, 3, 4, 5, 20] {
            let model = Model::run(&[40 * MIB; 1000], speed * 40 * MIB, u64::MAX);
            let rewrites = model.rewritten as f64 / bytes(&model.shelves) as f64;
            let (stalls, runs) = (model.stalls, model.runs_seen as f64 / 1000.0);
            println!("speed {speed}: {rewrites:.1} rewrites, {runs:.1} runs, {stalls} stalls");
            assert!(rewrites < 5.5);
        }
    }

    proptest! {
        #[test]
        fn merges_fit_never_collide_and_always_make_room_whatever_arrives(
            sizes in prop::collection::vec((10..28u32).prop_map(|bits| 1 << bits), 1..600),
            bytes_per_tick in 20 * MIB..500 * MIB,
            room_bytes in 256 * MIB..8192 * MIB,
        ) {
            Model::run(&sizes, bytes_per_tick, room_bytes);
        }
    }
}
