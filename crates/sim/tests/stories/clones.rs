//! A and C cannot reach each other, and B reaches both. An image of A's disk starts on C's side.

use flotilla_sim::{Fault, Rare, Shape, Sim, ms, secs};
use flotilla_types::{NodeId, ShardId};

use crate::{ROOM, append, cast, tell};

/// Tells the story for each choice of leader, and with B both in and out of the clone's reach.
/// It is given A, B and C, and the fault that starts the clone.
fn tell_each_way(story: impl Fn(&mut Sim, [NodeId; 3], Fault)) {
    for (leader, reaches_b) in (0..3).flat_map(|leader| [(leader, false), (leader, true)]) {
        tell(Shape::plain(3, 3), |sim| {
            let mut nodes = cast(sim, ROOM);
            nodes.swap(0, leader);
            let [a, b, c] = nodes;
            append(sim, ROOM, "on all three");
            sim.run_for(secs(2));
            story(sim, nodes, Fault::Clone(a, if reaches_b { vec![b, c] } else { vec![c] }));
        });
    }
}

/// Breaks the connection too, or what is sent meanwhile would only be late.
fn cut(sim: &mut Sim, x: NodeId, y: NodeId) -> Fault {
    let cut = sim.inject(Fault::partition(&[x], &[y]));
    for reset in [Fault::Reset(x, y), Fault::Reset(y, x)] {
        sim.inject(reset.clone());
        sim.heal(&reset);
    }
    sim.run_for(secs(3));
    cut
}

/// Both copies of A get calls. Only the original is known to be honest, so the run fails if it
/// is the one to be convicted.
fn run_both(sim: &mut Sim) {
    sim.burst(100, secs(6));
    sim.run_for(secs(6));
}

#[test]
fn a_clone_from_during_the_cut_is_kept_out_while_the_original_runs() {
    tell_each_way(|sim, [a, _, c], clone| {
        cut(sim, a, c);
        sim.back_up(a);
        append(sim, ROOM, "after the image");
        sim.inject(clone);
        run_both(sim);
        assert_eq!(sim.read_log(ROOM)[..2], ["on all three", "after the image"]);
    });
}

#[test]
fn a_clone_that_lacks_nothing_yet_is_kept_out_too() {
    tell_each_way(|sim, [a, _, c], clone| {
        cut(sim, a, c);
        sim.back_up(a);
        sim.expect_no_election(|sim| {
            sim.inject(clone);
            sim.run_for(secs(3));
        });
        run_both(sim);
    });
}

#[test]
fn a_clone_from_before_the_cut_does_not_displace_the_original_with_its_new_life() {
    tell_each_way(|sim, [a, _, c], clone| {
        sim.back_up(a);
        append(sim, ROOM, "after the image");
        sim.run_for(ms(500));
        cut(sim, a, c);
        sim.inject(clone);
        run_both(sim);
        assert_eq!(sim.coverage().count(Rare::Convicted), 1);
        assert_eq!(sim.coverage().count(Rare::SnapshotInstalled), 0);
    });
}

#[test]
fn a_clone_of_a_stopped_node_is_convicted_on_the_word_of_a_witness_that_it_cannot_reach() {
    tell_each_way(|sim, [a, _, c], clone| {
        cut(sim, a, c);
        sim.back_up(a);
        // What C leads does not reach A.
        (0..3).for_each(|shard| append(sim, ShardId(shard), "after the image"));
        sim.run_for(ms(500));
        sim.inject(Fault::Kill(a));
        sim.inject(clone);
        run_both(sim);
        assert_eq!(sim.coverage().count(Rare::Convicted), 1);
        assert_eq!(sim.read_log(ROOM)[..2], ["on all three", "after the image"]);
    });
}

#[test]
fn a_clone_that_has_been_found_out_stays_out_when_the_witness_is_lost() {
    tell_each_way(|sim, [a, b, c], clone| {
        cut(sim, a, c);
        sim.back_up(a);
        sim.inject(clone);
        sim.run_for(secs(6));
        cut(sim, b, c);
        run_both(sim);
    });
}
