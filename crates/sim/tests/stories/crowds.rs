//! A sample of the improvised runs in which subscriptions share records, and hear of edits and drops.

use flotilla_sim::{CROWDED_SEEDS, Detail, Seed, run_seed};

#[test]
fn no_seed_with_crowds_of_subscribers_breaks_a_promise() {
    const THREADS: usize = 4;
    std::thread::scope(|scope| {
        for first in 0..THREADS {
            let seeds = CROWDED_SEEDS.take(40).skip(first).step_by(THREADS);
            scope.spawn(|| seeds.for_each(|seed| _ = run_seed(Seed(seed), Detail::Nothing)));
        }
    });
}
