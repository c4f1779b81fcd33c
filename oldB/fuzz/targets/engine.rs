//! Gives the engine any sequence of commits, jobs, reads, purges, restarts, faults and damage.
//!
//! The first byte seeds its sizes. Each further two are a step, and a seed for its details. The model
//! of the engine's own tests judges every read, restart and purge.

#![no_main]

#[allow(dead_code)]
#[path = "../../crates/engine/tests/engine/history.rs"]
mod history;
#[allow(dead_code)]
#[path = "../../crates/engine/tests/engine/rig.rs"]
mod rig;
#[path = "../../crates/engine/tests/engine/workload.rs"]
mod workload;

use std::sync::Arc;

use flotilla_disk::SimDisk;
use flotilla_fuzz::sow;
use rand::SeedableRng;
use rand::rngs::SmallRng;

const MOST_STEPS: usize = 120;

fn seeds() -> Vec<Vec<u8>> {
    let seed =
        |seed: u8| (0..120u8).map(|at| (at ^ seed).wrapping_mul(167) % (90 + seed)).collect();
    (0..20).map(seed).collect()
}

libfuzzer_sys::fuzz_target!(init: sow("engine", seeds()), |input: &[u8]| {
    let [seed, steps @ ..] = input else { return };
    let disk = Arc::new(SimDisk::new(0));
    let mut history = history::History::new(disk, (*seed).into(), 120).unwrap();
    for &[step, seed] in steps.as_chunks().0.iter().take(MOST_STEPS) {
        history.load.rng = SmallRng::seed_from_u64(u16::from_le_bytes([step, seed]).into());
        if !history.endure(step % 110) {
            return;
        }
    }
});
