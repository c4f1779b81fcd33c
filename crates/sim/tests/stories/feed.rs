//! The change feed, and a sample of the improvised runs that have a consumer.

use flotilla_sim::{Detail, FEEDING_SEEDS, Fault, Seed, Shape, Sim, ms, run_seed, secs};
use flotilla_types::Mutation;

use crate::{ROOM, tell};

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

/// While the consumer is not reading. Returns what erases it.
fn append_a_secret(sim: &mut Sim) -> Mutation {
    sim.start_feed();
    sim.run_for(secs(2));
    sim.stall_feed(secs(9));
    let append = Mutation::Append { log: "chat".into(), record: "secret".into() };
    let write = sim.new_write(EDITED.into(), Vec::new(), vec![append]);
    Mutation::Erase { log: "chat".into(), position: sim.call(write).unwrap()[0].version }
}

#[test]
fn a_leader_that_wakes_from_a_pause_feeds_nothing_that_its_successor_has_erased() {
    // The pause falls at each point of a round of probes, and so between a probe and its answer.
    for wait in 0..100 {
        let mut sim = Sim::new(Seed(wait), Shape::plain(3, 1));
        let (erase, [leader, a, b]) = (append_a_secret(&mut sim), crate::cast(&sim, ROOM));
        for follower in [a, b] {
            sim.inject(Fault::LongLink(leader, follower, ms(50)));
        }
        sim.run_for(ms(20 * wait));
        let (pause, erase) = (
            sim.inject(Fault::Pause(leader)),
            sim.new_write(EDITED.into(), Vec::new(), vec![erase]),
        );
        sim.call(erase).unwrap();
        sim.run_for(ms(3100));
        sim.stall_feed(ms(0));
        sim.heal(&pause);
        sim.finish();
    }
}

#[test]
fn a_record_that_is_erased_while_it_waits_for_a_feeds_consumer_is_not_sent() {
    tell(Shape::plain(3, 1), |sim| {
        let erase = append_a_secret(sim);
        let erase = sim.new_write(EDITED.into(), Vec::new(), vec![erase]);
        sim.call(erase).unwrap();
        sim.stall_feed(ms(0));
    });
}
