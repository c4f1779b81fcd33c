//! Which runs to compact, and where partitions should end. These are pure functions of sizes.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::room::Room;
use crate::partition::{Lifetime, Partition};
use crate::run::{Filter, Run};
use crate::{Family, Key, Options};

/// A partition is meant to hold this fraction of the store.
const PARTITIONS: u64 = 32;
/// Or as little as this, for want of room.
const MOST_PARTITIONS: u64 = 1024;
/// More range tombstones than this are cleared by compacting the whole partition.
const MOST_TOMBSTONES: usize = 256;
/// In fan-ins. Beyond this many runs, sizes so uneven that no tier forms are compacted anyway.
const MOST_RUNS: usize = 4;
/// All the runs are merged for the sake of sealing once the young ones are this many, and this large beside the
/// oldest: from the least share at a full yield, to the most at none.
const LEAST_YOUNG_RUNS: usize = 4;
const YOUNG_SHARES: Range<f64> = 0.5..4.0;
/// A chunk of text is smaller than its records were inline, so no yield comes to 1.
const FULL_YIELD: f64 = 0.6;

/// Adjacent runs that should be compacted.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Due {
    pub runs: Range<usize>,
    /// 1 when they have just come due.
    pub urgency: f64,
}

/// Runs are due when together they are `fan_in` times the largest of them. So a byte is rewritten
/// only to enter a run that much larger, whatever the sizes of checkpoints.
pub(super) fn due(partition: &Partition, family: &Family, options: &Options) -> Option<Due> {
    partition.memo.due.get_or_init(|| find_due(partition, family, options)).clone()
}

fn find_due(partition: &Partition, family: &Family, options: &Options) -> Option<Due> {
    let all = 0..partition.runs.len();
    let is_empty = |run: usize| partition.runs[run].segments.is_empty();
    let is_mostly_strays =
        |run: usize| partition.runs[run].stray_bytes() > partition.runs[run].bytes;
    if let Some(run) = all.clone().find(|&run| is_empty(run) || is_mostly_strays(run)) {
        return Some(Due { runs: run..run + 1, urgency: 1.0 });
    }
    if partition.dropped.len() > MOST_TOMBSTONES {
        return Some(Due { runs: all, urgency: 1.0 });
    }
    let least = least_run_bytes(options);
    let survivors = survivors(partition, family);
    // What outlives its run is little, and cheap to merge more often.
    let fan_in =
        if survivors.len() < all.len() { (family.fan_in / 2).max(2) } else { family.fan_in };
    let sizes: Vec<u64> = survivors.iter().map(|run| run.bytes.max(least)).collect();
    // Every partition gains a run at each checkpoint. Without jitter all would come due together.
    let jitter = |run: usize| {
        let random = xxh3_64_with_seed(&partition.keys.start, partition.runs[run].checkpoint);
        0.75 + 0.5 * (random as f64 / u64::MAX as f64)
    };
    let most_runs = MOST_RUNS * fan_in as usize;
    let is_crowded = sizes.len() > most_runs;
    let tiers = tiers(&sizes).filter(|(runs, _)| runs.len() > 1).map(|(runs, growth)| {
        let urgency = growth / (f64::from(fan_in) * jitter(runs.start));
        Due { runs, urgency }
    });
    let lasting =
        &survivors[..survivors.iter().take_while(|run| !has_died(run, partition)).count()];
    let best = tiers
        .chain(due_for_sealing(lasting, partition.sealing_yield))
        .max_by(|a, b| a.urgency.total_cmp(&b.urgency))?;
    match is_crowded {
        true => {
            Some(Due { urgency: best.urgency.max(sizes.len() as f64 / most_runs as f64), ..best })
        }
        false => Some(best).filter(|best| best.urgency >= 1.0),
    }
}

/// Most logs fill a chunk only over many checkpoints, so it takes a merge with the oldest run to seal them. That
/// rewrites what the oldest run has inline, and is worth it the sooner, the more the last such merge yielded.
fn due_for_sealing(runs: &[Arc<Run>], last_yield: Option<f64>) -> Option<Due> {
    runs.first().filter(|oldest| oldest.sealed_bytes > 0)?;
    let (all_bytes, young_bytes) =
        (runs.iter().map(|run| run.bytes).sum::<u64>(), young_bytes(runs));
    let shortfall = FULL_YIELD / last_yield.unwrap_or(FULL_YIELD / 2.0).max(f64::EPSILON);
    let share =
        (YOUNG_SHARES.start * shortfall.powi(2)).clamp(YOUNG_SHARES.start, YOUNG_SHARES.end);
    let is_due = runs.len() > LEAST_YOUNG_RUNS
        && young_bytes as f64 >= share * (all_bytes - young_bytes) as f64;
    is_due.then_some(Due { runs: 0..runs.len(), urgency: 1.0 })
}

/// The same on a disk that is filling, where whatever sealing saves is wanted now. A store that has had too few
/// checkpoints for any tier has sealed nothing yet. Returns the runs, and the bytes that have had no such merge.
pub(super) fn worth_sealing_for_room(
    partition: &Partition,
    family: &Family,
    options: &Options,
) -> Option<(Range<usize>, u64)> {
    family.sealing.filter(|it| it.compressed)?;
    let runs = survivors(partition, family);
    let (all_bytes, young_bytes) =
        (runs.iter().map(|run| run.bytes).sum::<u64>(), young_bytes(runs));
    let is_worth_it = young_bytes >= (all_bytes / 3).max(options.segment_bytes as u64 / 4)
        && partition.sealing_yield.is_none_or(|it| it >= FULL_YIELD / 4.0);
    is_worth_it.then_some((0..runs.len(), young_bytes))
}

/// Of a merge of the oldest `inputs`, whose output has `sealed_bytes`: how much the chunks grew, for each byte that
/// the young runs brought. Records that are trimmed or expire as fast as they come make that nothing.
pub(super) fn sealing_yield(inputs: &[Arc<Run>], sealed_bytes: u64) -> Option<f64> {
    let growth = sealed_bytes.saturating_sub(inputs.iter().map(|run| run.sealed_bytes).sum());
    Some(young_bytes(inputs)).filter(|&bytes| bytes > 0).map(|bytes| growth as f64 / bytes as f64)
}

/// In the segments of all but the oldest run. Heads were cut from an old run, and are not young.
fn young_bytes(runs: &[Arc<Run>]) -> u64 {
    runs.iter().skip(1).filter(|run| !run.has_heads).map(|run| run.bytes).sum()
}

/// Whether its expected life was over when the newest of the partition's runs was committed.
pub(super) fn has_died(run: &Run, partition: &Partition) -> bool {
    let newest = partition.runs.last().and_then(|it| it.life.as_ref());
    run.life.as_ref().zip(newest).is_some_and(|(own, newest)| own.end <= newest.start)
}

/// How many of the newest runs are expected to be garbage before there are too many of them.
pub(super) fn doomed(partition: &Partition, family: &Family) -> usize {
    let alive = partition.runs.iter().rev().take_while(|run| !has_died(run, partition));
    let lives = Vec::from_iter(alive.map_while(|run| run.life.as_ref()));
    let [newest, .., oldest] = lives[..] else { return 0 };
    let period = newest.start.saturating_sub(oldest.start) / (lives.len() as u32 - 1);
    let is_short = newest.end - newest.start <= period * MOST_RUNS as u32 * family.fan_in;
    if is_short { lives.len() } else { 0 }
}

/// The newest runs, if lookups have paid for merging them, and by how many bytes they have overpaid.
///
/// A lookup makes a *detour* to each run that it reads after a newer one. Had the runs from some run
/// on been one, it would have made none to those. So merging never costs more than detours already have.
/// Passing over removed entries counts as detours to the oldest run, even if it is the only one.
pub(super) fn paid_for(
    partition: &Partition,
    family: &Family,
    options: &Options,
    detour_bytes: u64,
) -> Option<(Range<usize>, i64)> {
    let cost =
        |run: &Run| (run.bytes.max(least_run_bytes(options)) * u64::from(family.merge_cost)) as i64;
    let surpluses = |runs: Range<usize>| {
        runs.clone().rev().scan(0, move |surplus, first| {
            // The newest one's were made after runs that are not among these.
            let counts = first + 1 < runs.end || partition.runs.len() == 1;
            let detours = if counts { partition.runs[first].detours.load(Relaxed) } else { 0 };
            *surplus += (detours * detour_bytes) as i64 - cost(&partition.runs[first]);
            Some((first..runs.end, *surplus))
        })
    };
    // Doomed runs are merged only with each other, so that they still go together.
    let (survivors, all) = (survivors(partition, family).len(), partition.runs.len());
    let both = surpluses(0..survivors).chain(surpluses(all - doomed(partition, family)..all));
    both.max_by_key(|it| it.1).filter(|it| it.1 > 0)
}

/// Below some size, rewriting a run costs next to nothing, so all such runs count as equal.
fn least_run_bytes(options: &Options) -> u64 {
    options.segment_bytes as u64 / 32
}

/// The runs that are worth merging. The younger ones are expected to die as they are, since their commits
/// said so or those before them did. Merging them would waste a rewrite, and tie garbage to live data.
fn survivors<'a>(partition: &'a Partition, family: &Family) -> &'a [Arc<Run>] {
    let now = partition.runs.last().map_or(0, |run| run.checkpoint);
    let is_recent = |it: &Lifetime| now <= it.seen_at + it.checkpoints + u64::from(family.fan_in);
    let lifetime = partition.lifetime.filter(is_recent).map_or(0, |it| it.checkpoints);
    let runs = &partition.runs[..partition.runs.len() - doomed(partition, family)];
    &runs[..runs.partition_point(|run| run.checkpoint + lifetime <= now)]
}

/// What to expect, now that runs of `age` checkpoints were mostly garbage. Waiting for a long
/// lifetime would leave reads too many runs. Overwritten values go only by being merged.
pub(super) fn lifetime(
    before: Option<Lifetime>,
    age: u64,
    now: u64,
    family: &Family,
) -> Option<Lifetime> {
    // A merged run dies before its newest entries do, so the first estimate is a low one.
    let most = u64::from(family.fan_in) * if before.is_some() { 4 } else { 2 };
    (!family.overwrites && age <= most).then_some(Lifetime { checkpoints: age, seen_at: now })
}

/// For each run: the adjacent runs among which it is the largest, and their size as a multiple of its.
fn tiers(sizes: &[u64]) -> impl Iterator<Item = (Range<usize>, f64)> {
    sizes.iter().enumerate().map(|(at, &largest)| {
        let is_larger = |size: &u64| *size > largest;
        let start = sizes[..at].iter().rposition(is_larger).map_or(0, |larger| larger + 1);
        let end = sizes[at..].iter().position(is_larger).map_or(sizes.len(), |larger| at + larger);
        (start..end, sizes[start..end].iter().sum::<u64>() as f64 / largest.max(1) as f64)
    })
}

/// From 0 to 1: how far compaction has fallen behind in a partition where `due` is waiting. It must
/// be both well overdue and of many runs, since only many runs do any harm.
pub(super) fn debt(due: &Due) -> f32 {
    let share = |value: f64, Range { start, end }| (value - start) / (end - start);
    share(due.urgency, 1.5..5.0).min(share(due.runs.len() as f64, 40.0..120.0)).clamp(0.0, 1.0)
        as f32
}

/// How much of some runs must be garbage for them to be compacted, when `garbage` of the store is.
/// Waiting makes a compaction cheaper, so the bar falls only as space is wasted, or grows scarce.
pub(super) fn least_share(garbage: f64, scarcity: f64) -> f64 {
    (1.0 - 3.2 * garbage).max(0.2).min(0.8 - 1.4 * scarcity).max(0.1)
}

/// The same for dated runs, when `garbage` of their partition is. They go for nothing once they have
/// wholly expired, which is worth a wait that wastes little.
pub(super) fn least_share_if_dated(usual: f64, garbage: f64) -> f64 {
    if usual > 0.4 && garbage < 0.2 { 0.95 } else { usual }
}

/// Enough to hurry compaction tenfold. A half would let it loose, and more would slow writers.
pub(super) fn garbage_debt(garbage: f64) -> f32 {
    (2.0 * (garbage - 0.2)).clamp(0.0, 0.35) as f32
}

/// A partition is split at one and a half times this, and two are joined if they hold half of it.
pub(super) fn partition_bytes(store_bytes: u64, room: Room, options: &Options) -> u64 {
    let limits = &options.partition_bytes;
    let affordable = room.partition_bytes().max(store_bytes / MOST_PARTITIONS);
    affordable.min(store_bytes / PARTITIONS).clamp(*limits.start(), *limits.end())
}

/// Halves that share little, if it can be cut into such between two segments.
pub(super) fn split(partition: &Partition) -> Option<[Partition; 2]> {
    let segments = partition.runs.iter().flat_map(|run| &run.segments);
    let mut ends: Vec<(&Key, u64)> =
        segments.map(|it| (&it.keys.end, it.blob.disk_bytes() + it.sealed_bytes)).collect();
    ends.sort_unstable();
    let (bytes, mut before) = (partition.bytes(), 0);
    let (middle, _) = ends.into_iter().find(|(_, segment_bytes)| {
        before += segment_bytes;
        before >= bytes * 9 / 20
    })?;
    let Range { start, end } = partition.keys.clone();
    if *middle <= start || *middle >= end {
        return None;
    }
    let halves = [start..middle.clone(), middle.clone()..end].map(|keys| partition.clip(keys));
    halves.iter().all(|half| half.bytes() <= bytes * 3 / 4).then_some(halves)
}

/// Whether the two together have so many keys that a compaction might soon split them again.
pub(super) fn have_many_keys(partitions: &[Arc<Partition>], options: &Options) -> bool {
    let bytes: u64 = partitions.iter().map(|it| it.filter_bytes()).sum();
    bytes > Filter::bytes_for(options.most_hashes()) as u64 / 2
}

/// Whether one group may have keys in each of the first two. If so they must not be joined. That
/// would shuffle the group's runs, and both scans and rewriters rely on their order of age.
pub(super) fn share_a_group(partitions: &[Arc<Partition>], family: &Family) -> bool {
    let (left, right) = (&partitions[0], &partitions[1]);
    family.group.map(|group| group(&right.keys.start)).is_some_and(|group| {
        left.runs.iter().any(|run| &run.keys.end[..] > group)
            && right.runs.iter().any(|run| run.keys.start.starts_with(group))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tier_takes_in_smaller_runs_on_both_sides_and_stops_at_larger_ones() {
        let tiers: Vec<_> = tiers(&[100, 5, 10, 10, 5, 40]).collect();
        assert_eq!(tiers[0], (0..6, 1.7));
        assert_eq!(tiers[1], (1..2, 1.0));
        assert_eq!(tiers[2], (1..5, 3.0));
    }
}
