//! The change feed, and a sample of the improvised runs that have a consumer.

use flotilla_sim::{Detail, FEEDING_SEEDS, Seed, Shape, ms, run_seed, secs};
use flotilla_types::Mutation;

use crate::tell;

/// One of the rooms whose edits are judged.
const EDITED: &str = "edited-0";

#[test]
fn no_seed_with_a_feed_breaks_a_promise() {
    const THREADS: usize = 4;
    std::thread::scope(|scope| {
        for first in 0..THREADS {
            let seeds = FEEDING_SEEDS.take(80).skip(first).step_by(THREADS);
            scope.spawn(|| seeds.for_each(|seed| _ = run_seed(Seed(seed), Detail::Nothing)));
        }
    });
}

#[test]
fn a_record_that_is_erased_while_it_waits_for_a_feeds_consumer_is_not_sent() {
    tell(Shape::plain(3, 1), |sim| {
        sim.start_feed();
        sim.run_for(secs(2));
        sim.stall_feed(secs(9));
        let mut write = |mutation| {
            let write = sim.new_write(EDITED.into(), Vec::new(), vec![mutation]);
            sim.call(write).unwrap()[0].version
        };
        let position = write(Mutation::Append { log: "chat".into(), record: "secret".into() });
        write(Mutation::Erase { log: "chat".into(), position });
        sim.stall_feed(ms(0));
    });
}
