//! A randomised model of `docs/internals/replication.md`: one shard that uses both multi-appends and
//! ordinary Raft. It shares no code with the host, so change it whenever that design changes.
//! It allows more than the host does: appends that a node passes over, skipped positions in the WAL,
//! and loose entries. `journal/decisions/encoding-once.md` says why the host has none of these.
//!
//! Four nodes, at first three voters and a learner, have unsynced batches, power loss, checkpoints
//! and replay, lost frames, new sessions, an unordered catch-up connection, snapshots, changes of
//! membership, and an emptied or a restored disk. Empty multi-appends stand for other shards.
//!
//! Start with `fast_path.rs`, `pieces.rs` and `Node::turn`, which are the design. `checks.rs` and `recovery.rs`
//! judge it, and `bugs.rs` lists the departures that show each rule to be needed or redundant.
//!
//! `FLOTILLA_MODEL_RUNS` and `FLOTILLA_MODEL_THREADS` make a long run. Add `--nocapture` to see
//! what the runs reached, and the shortest trace found for each bug.

mod bugs;
mod checks;
mod cluster;
mod disk;
mod fast_path;
mod link;
mod log;
mod node;
mod ordinary_path;
mod pieces;
mod recovery;
mod schedule;

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bugs::{Bug, HARMFUL, REDUNDANT};
use checks::COUNTS;
use cluster::Cluster;
use schedule::Trace;

#[test]
fn the_design_passes_every_check() {
    let outcome = search(None, setting("FLOTILLA_MODEL_RUNS", 20_000));
    assert_eq!(outcome.failure, None);
    println!("{} actions", outcome.actions);
    for (what, count) in COUNTS.iter().zip(outcome.counts) {
        println!("{what:?}: {count}");
        assert!(count > 0, "no run reached {what:?}");
    }
}

#[test]
fn the_design_passes_without_each_redundant_clause() {
    for &bug in REDUNDANT {
        let outcome = search(Some(bug), setting("FLOTILLA_MODEL_RUNS", 20_000) / 10);
        assert_eq!(outcome.failure, None, "{bug:?}");
    }
}

#[test]
fn every_planted_bug_is_caught() {
    let is_missed = |bug: &&Bug| {
        let failure = search(Some(**bug), 200_000).failure;
        println!("{bug:?}: {}", failure.as_deref().unwrap_or("missed"));
        failure.is_none()
    };
    let missed: Vec<_> = HARMFUL.iter().filter(is_missed).collect();
    assert!(missed.is_empty(), "{missed:?}");
}

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().expect("a number"))
}

#[derive(Default)]
struct Outcome {
    /// Of the lowest seed that fails.
    failure: Option<String>,
    actions: usize,
    counts: [u64; COUNTS.len()],
}

fn search(bug: Option<Bug>, runs: u64) -> Outcome {
    let mut start = Cluster::new();
    start.env.bug = bug;
    let (next_seed, failing_seed) = (AtomicU64::new(0), AtomicU64::new(runs));
    let outcome = Mutex::new(Outcome::default());
    let work = || {
        let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Relaxed));
        for seed in seeds.take_while(|&seed| seed < failing_seed.load(Relaxed)) {
            let mut cluster = start.clone();
            let actions = schedule::run(&mut cluster, seed).len();
            if cluster.env.failure.is_some() {
                failing_seed.fetch_min(seed, Relaxed);
            }
            let mut outcome = outcome.lock().unwrap();
            outcome.actions += actions;
            outcome.counts.iter_mut().zip(cluster.env.counts).for_each(|(sum, it)| *sum += it);
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..setting("FLOTILLA_MODEL_THREADS", 4) {
            scope.spawn(work);
        }
    });
    let seed = failing_seed.into_inner();
    let failure = (seed < runs).then(|| explain(&start, seed));
    Outcome { failure, ..outcome.into_inner().unwrap() }
}

/// Shrinks the seed's trace. An action followed by `+` shares its turn with later ones.
fn explain(start: &Cluster, seed: u64) -> String {
    let failure_of = |trace: &Trace| {
        let mut cluster = start.clone();
        trace.iter().find_map(|&(action, then_turn)| {
            cluster.act(action, then_turn);
            cluster.env.failure
        })
    };
    let mut trace = schedule::run(&mut start.clone(), seed);
    let failure = failure_of(&trace).expect("runs are deterministic");
    for width in [32, 8, 3, 1, 1] {
        for at in (0..trace.len()).step_by(width).rev() {
            let shorter = [&trace[..at], &trace[trace.len().min(at + width)..]].concat();
            if failure_of(&shorter) == Some(failure) {
                trace = shorter;
            }
        }
    }
    let describe = |(action, then_turn): &(_, bool)| {
        format!(" {action:?}{}", if *then_turn { "" } else { "+" })
    };
    format!("seed {seed}: {failure}:{}", trace.iter().map(describe).collect::<String>())
}
