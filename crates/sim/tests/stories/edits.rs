//! A sample of the improvised runs that also edit, drop, list and expire.

use flotilla_sim::{Detail, FIRST_EDITING_SEED, Seed, run_seed};

#[test]
fn no_seed_that_edits_breaks_a_promise() {
    const THREADS: u64 = 4;
    std::thread::scope(|scope| {
        for first in 0..THREADS {
            let seeds = (first..100).step_by(THREADS as usize).map(|it| FIRST_EDITING_SEED + it);
            scope.spawn(|| seeds.for_each(|seed| _ = run_seed(Seed(seed), Detail::Nothing)));
        }
    });
}
