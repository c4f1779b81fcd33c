//! Records' times, and a sample of the improvised runs that also edit, drop, list and expire.

use flotilla_sim::{Detail, FIRST_EDITING_SEED, Fault, Seed, Shape, run_seed, secs};
use flotilla_types::Answer;

use crate::{ROOM, append, tell};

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

#[test]
fn a_late_retry_that_a_waking_leader_takes_is_dated_by_the_servers_and_not_by_its_id() {
    tell(Shape::plain(3, 2), |sim| {
        append(sim, ROOM, "before");
        let (late, leader) = (sim.new_append(ROOM, "late"), sim.leader(ROOM).unwrap());
        let pauses = Vec::from_iter(sim.nodes().into_iter().map(|it| sim.inject(Fault::Pause(it))));
        sim.run_for(secs(4));
        sim.send_to(leader, late);
        sim.run_for(secs(1));
        pauses.iter().for_each(|pause| sim.heal(pause));
        sim.call(late).unwrap();

        let Ok(Answer::Log(page)) = sim.read(sim.whole_log(ROOM)) else { panic!("no page") };
        assert!(page.records[1].time - page.records[0].time > secs(4), "{page:?}");
    });
}
