//! A random model of three replicas that elect, restart, go back to copies and are recovered. It has the leader's
//! rules for [`Leap`] in a few lines, and runs every log on a real shard. Readers see all that is ever committed.

use flotilla_shard::{Command, Leap};
use flotilla_types::{Epoch, EpochStart, FormatVersion};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::leaps::{Shard, allows_increment, append_to, refusal_of};
use crate::replica::Replica;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    /// A successor that had all of its leader's log when it was told to stand does not leap.
    HandoverKeepsNumbers,
    /// A term opens with an empty entry, whose commit makes a replica continuous.
    OpeningEntryCounts,
    /// So does a leap that it replays with no leader.
    ReplayCounts,
}

#[derive(Clone, Debug, PartialEq)]
enum Entry {
    Opening,
    Leap(Leap),
    Epoch(EpochStart),
    /// Each has a name of its own.
    Write(u32),
}

type Log = Vec<(u64, Entry)>;

#[derive(Clone, Default)]
struct Node {
    log: Log,
    term: u64,
    commit: usize,
    leads: bool,
    is_continuous: bool,
    was_told_to_stand: bool,
}

impl Node {
    fn rank(&self) -> (u64, usize) {
        (self.log.last().map_or(0, |it| it.0), self.log.len())
    }

    fn restart(&mut self, bug: Option<Bug>) {
        (self.leads, self.is_continuous, self.was_told_to_stand) = Default::default();
        self.is_continuous = bug == Some(Bug::ReplayCounts) && self.commit > 0;
    }

    /// At the word of the live leader of its term.
    fn commit_to(&mut self, commit: usize) {
        self.commit = self.commit.max(commit);
        self.is_continuous |= self.log[..self.commit].iter().any(|it| it.0 == self.term);
    }
}

/// The shard that `log` leads to, and each write's position and name.
fn replay(log: &[(u64, Entry)]) -> (Shard, Vec<(u64, u32)>) {
    let (mut shard, mut records) = (Replica::in_memory(), Vec::new());
    for (_, entry) in log {
        match *entry {
            Entry::Opening => {}
            Entry::Leap(ref leap) => {
                _ = shard.propose(Command::leap(leap).in_format(|| FormatVersion::V8))
            }
            Entry::Epoch(start) => _ = shard.propose(Command::start_epoch_after_loss(start)),
            Entry::Write(name) => records.push((append_to(&mut shard), name)),
        }
    }
    (shard, records)
}

struct Group {
    bug: Option<Bug>,
    nodes: [Node; 3],
    /// No two sums of these are close, so that nothing fails by chance.
    draws: Vec<u32>,
    /// The longest committed log of each history.
    seen: Vec<Log>,
    recoveries: u16,
}

impl Group {
    fn leap(&mut self, node: usize, skips: bool) -> Option<Entry> {
        let Node { log, term, commit, was_told_to_stand, .. } = &self.nodes[node];
        let keeps = *was_told_to_stand && self.bug == Some(Bug::HandoverKeepsNumbers);
        Some(Entry::Leap(Leap {
            term: if keeps { 0 } else { *term },
            settled: replay(&log[..*commit]).0.shard.counter(),
            skips,
            random: if skips { self.draws.pop()? } else { 0 },
            ..Leap::default()
        }))
    }

    fn elect(&mut self, winner: usize, voter: usize) -> Option<()> {
        let term = self.nodes[winner].term.max(self.nodes[voter].term) + 1;
        for node in [winner, voter] {
            (self.nodes[node].term, self.nodes[node].leads) = (term, node == winner);
        }
        let leap = self.leap(winner, !self.nodes[winner].is_continuous)?;
        let empty = (self.bug == Some(Bug::OpeningEntryCounts)).then_some(Entry::Opening);
        self.nodes[winner].log.extend(empty.into_iter().chain([leap]).map(|it| (term, it)));
        self.nodes[winner].was_told_to_stand = false;
        Some(())
    }

    /// The follower takes all but the last `unsent` entries, and hears of their commit or not.
    fn replicate(&mut self, leader: usize, follower: usize, unsent: usize, is_told: bool) {
        let [leader, follower] = self.nodes.get_disjoint_mut([leader, follower]).unwrap();
        let sent = &leader.log[..leader.log.len().saturating_sub(unsent)];
        if sent.last().is_some_and(|it| it.0 == leader.term) {
            if !follower.log.starts_with(sent) {
                follower.log = sent.to_vec();
            }
            (follower.term, follower.leads) = (leader.term, false);
            let (earlier, commit) = (leader.commit.min(sent.len()), sent.len());
            follower.commit_to(if is_told { commit } else { earlier });
            leader.commit_to(commit);
            let seen = self.seen.last_mut().unwrap();
            if seen.len() < commit {
                *seen = leader.log[..commit].to_vec();
            }
        }
    }

    fn recover(&mut self, survivor: usize, random: u64) -> Option<()> {
        self.recoveries += 1;
        self.nodes[survivor].term += 1 << 20;
        let start = Entry::Epoch(EpochStart::drawn(Epoch(self.recoveries), random));
        let entries = [self.leap(survivor, true)?, start];
        let mut node = self.nodes[survivor].clone();
        node.log.extend(entries.map(|it| (node.term, it)));
        (node.commit, node.leads, node.is_continuous) = (node.log.len(), false, true);
        self.seen.push(node.log.clone());
        self.nodes = [(); 3].map(|_| node.clone());
        Some(())
    }

    /// What the readers of every history find in the one that `log` ends.
    fn judge(&self, log: &Log) -> Result<(), &'static str> {
        let (mut shard, kept) = replay(log);
        for seen in self.seen.iter().map(|it| replay(it).1) {
            for (count, &(position, name)) in (1..).zip(&seen) {
                let has = |record| seen[..count].contains(record);
                let misses_any_before = |at| kept.iter().any(|it| it.0 < at && !has(it));
                let is_ours = kept.starts_with(&seen[..count]);
                if kept.iter().any(|it| it.0 == position && it.1 != name) {
                    return Err("a position names two records");
                }
                match refusal_of(&shard, position + 1) {
                    None if misses_any_before(position + 1) => {
                        return Err("a cursor passes over a record");
                    }
                    None if !is_ours => {
                        return Err("a reader is not told that it has lost records");
                    }
                    Some(_) if is_ours => return Err("a sound cursor is refused"),
                    Some(at) if misses_any_before(at) || refusal_of(&shard, at).is_some() => {
                        return Err("a reader cannot go on from where it is told to");
                    }
                    _ => {}
                }
                match allows_increment(&mut shard, position) {
                    true if !is_ours => return Err("an increment follows a lost backup"),
                    false if is_ours && self.recoveries == 0 => return Err("a backup is whole"),
                    _ => {}
                }
            }
        }
        Ok(())
    }
}

fn run(seed: u64, bug: Option<Bug>) -> Result<(), &'static str> {
    let dice = &mut SmallRng::seed_from_u64(seed);
    let founder = Node { term: 1, is_continuous: true, ..Node::default() };
    let (nodes, mut draws) = ([(); 3].map(|_| founder.clone()), Vec::new());
    draws.extend((24..32).map(|bit| 1 << bit));
    draws.shuffle(dice);
    let mut group = Group { bug, nodes, draws, seen: vec![Log::new()], recoveries: 0 };
    let mut copies = Vec::new();
    for name in 0..80 {
        let a = dice.random_range(0..3);
        let b = (a + dice.random_range(1..3)) % 3;
        let (one, other) = (&group.nodes[a], &group.nodes[b]);
        let (leads, may_send) = (one.leads, one.leads && other.term <= one.term);
        let mut goes_on = Some(());
        match dice.random_range(0..100) {
            0..15 if one.rank() >= other.rank() => goes_on = group.elect(a, b),
            15..50 if leads => {
                let entry = (one.term, Entry::Write(name));
                group.nodes[a].log.push(entry);
            }
            50..80 if may_send => {
                let unsent = dice.random_range(0..4usize).saturating_sub(2);
                group.replicate(a, b, unsent, dice.random());
                let (seen, own) = (group.seen.last().unwrap(), &group.nodes[a]);
                // A leader that may have gone back answers nobody until it has skipped.
                if own.is_continuous && seen.len() == own.commit {
                    group.judge(seen)?;
                }
            }
            80..87 if may_send && one.log == other.log => group.nodes[b].was_told_to_stand = true,
            87..90 => {
                let is_told = other.is_continuous && dice.random();
                group.nodes[a].restart(bug);
                group.nodes[a].is_continuous |= is_told;
            }
            90..95 => copies.push(group.nodes.clone()),
            95..98 if !copies.is_empty() => {
                group.nodes = copies[dice.random_range(0..copies.len())].clone();
                group.nodes.iter_mut().for_each(|it| it.restart(bug));
                group.seen.push(Log::new());
            }
            98.. => {
                goes_on = group.recover(a, dice.random());
                goes_on.map_or(Ok(()), |()| group.judge(&group.nodes[a].log))?;
            }
            _ => {}
        }
        if goes_on.is_none() {
            break;
        }
    }
    Ok(())
}

fn first_failure(runs: u64, bug: Option<Bug>) -> Option<(u64, &'static str)> {
    (0..runs).find_map(|seed| Some((seed, run(seed, bug).err()?)))
}

/// `RUNS` asks for a longer search.
#[test]
fn no_number_is_given_twice_and_no_cursor_passes_over_a_record_in_any_history() {
    let runs = std::env::var("RUNS").map_or(10_000, |it| it.parse().unwrap());
    assert_eq!(first_failure(runs, None), None);
}

#[test]
fn the_model_catches_each_weaker_rule() {
    use Bug::*;
    for bug in [HandoverKeepsNumbers, OpeningEntryCounts, ReplayCounts] {
        let failure = first_failure(200_000, Some(bug));
        println!("{bug:?}: {failure:?}");
        assert!(failure.is_some(), "{bug:?} escapes");
    }
}
