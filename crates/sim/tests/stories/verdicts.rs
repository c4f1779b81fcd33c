//! What the simulator says of a run that fails before its history is judged.

use std::panic::catch_unwind;

use flotilla_sim::{Seed, Shape, Sim, secs, unjudged_operations};

fn busy_cluster() -> Sim {
    let mut sim = Sim::new(Seed(1), Shape::plain(3, 2));
    sim.wait_until_settled();
    sim.start_load();
    sim.run_for(secs(1));
    sim
}

#[test]
fn a_run_that_fails_early_says_that_its_history_was_not_judged() {
    let failure = catch_unwind(|| {
        let _sim = busy_cluster();
        panic!("a check fails");
    });
    assert!(failure.is_err());
    assert!(unjudged_operations() > 0);

    busy_cluster().finish();
    assert_eq!(unjudged_operations(), 0);
}
