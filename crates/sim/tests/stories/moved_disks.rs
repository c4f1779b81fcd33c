//! B moves to a copy of its disk, which A and C confirm. C's place then goes to a replica that never meets the copy.
//! B's first machine still has the original, and the stamp that proves it.

use flotilla_sim::{Change, Fault, Original, Rare, Shape, Sim, ms, secs};
use flotilla_types::{FormatVersion, NodeId};

use crate::disks::bounce;
use crate::{ROOM, append, cast, each_seed};

/// Returns A, B and C, and B's original. B leads nothing, so the others can change any group without it.
fn move_a_follower(sim: &mut Sim) -> ([NodeId; 3], Original) {
    let [a, b, c] = cast(sim, ROOM);
    assert!(sim.change(Change::Drain(b)));
    append(sim, ROOM, "on all three");
    sim.run_for(secs(1));
    let confirmed = sim.coverage().count(Rare::RejoinedStrictly);
    let original = sim.move_to_a_copy(b);
    let is_confirmed = |sim: &mut Sim| sim.coverage().count(Rare::RejoinedStrictly) > confirmed;
    assert!(sim.run_until(ms(10), secs(10), is_confirmed));
    ([a, b, c], original)
}

/// Returns the node that is to take the place of `node`. It cannot reach `b`.
fn replace(sim: &mut Sim, node: NodeId, b: NodeId) -> NodeId {
    let newcomer = sim.map().next_node_id();
    sim.inject(Fault::partition(&[b], &[newcomer]));
    assert!(sim.change(Change::Join) && sim.change(Change::Leave(node)));
    newcomer
}

fn await_voters(sim: &mut Sim, voters: [NodeId; 3]) {
    let has_them = |sim: &Sim, node| {
        let report = sim.host(node).and_then(|it| it.shard_report(ROOM));
        report
            .is_some_and(|it| it.voters.len() == 3 && voters.iter().all(|v| it.voters.contains(v)))
    };
    assert!(sim.run_until(ms(100), secs(60), |sim| has_them(sim, voters[2])));
    sim.run_for(secs(3));
}

/// A and the copy take a write while `later` is down. The original then starts beside `later`, with A down.
fn the_original_makes_no_majority(sim: &mut Sim, [a, b, later]: [NodeId; 3], original: Original) {
    let absence = sim.inject(Fault::Kill(later));
    sim.heal(&Fault::partition(&[b], &[later]));
    sim.run_for(secs(3));
    append(sim, ROOM, "on a and the copy");
    let others = Vec::from_iter(sim.nodes().into_iter().filter(|it| ![b, later].contains(it)));
    assert!(others.contains(&a));
    others.into_iter().for_each(|node| _ = sim.inject(Fault::Kill(node)));
    let stop = sim.move_back(original);
    [stop, absence].iter().for_each(|fault| sim.heal(fault));
    sim.expect_refusal(ROOM);
    assert_eq!(sim.coverage().count(Rare::Convicted), 1);

    sim.heal_all();
    assert!(sim.change(Change::Resume(b)));
    sim.run_for(secs(10));
    assert_eq!(sim.read_log(ROOM)[..2], ["on all three", "on a and the copy"]);
    sim.finish();
}

#[test]
fn a_node_that_joins_later_refuses_the_original_of_a_moved_disk() {
    for stamp_file in [false, true] {
        each_seed(Shape { stamp_file, ..Shape::plain(3, 1) }, |sim| {
            let ([a, b, c], original) = move_a_follower(sim);
            let d = replace(sim, c, b);
            await_voters(sim, [a, b, d]);
            the_original_makes_no_majority(sim, [a, b, d], original);
        });
    }
}

#[test]
fn a_peer_that_is_refilled_apart_from_a_moved_disk_refuses_its_original() {
    each_seed(Shape::plain(3, 1), |sim| {
        let ([a, b, c], original) = move_a_follower(sim);
        sim.inject(Fault::partition(&[b], &[c]));
        bounce(sim, Fault::Wipe(c));
        sim.run_for(secs(15));
        await_voters(sim, [a, b, c]);
        the_original_makes_no_majority(sim, [a, b, c], original);
    });
}

/// Its link to the leader is open before the move, and stays so.
#[test]
fn a_learner_that_had_no_part_in_confirming_a_moved_disk_refuses_its_original() {
    each_seed(Shape::plain(3, 1), |sim| {
        let [a, b, c] = cast(sim, ROOM);
        let slow = sim.inject(Fault::SlowCheckpoints(sim.map().next_node_id(), secs(10)));
        let d = replace(sim, c, b);
        let is_learner = |sim: &Sim| sim.replicas(ROOM).any(|(_, it)| it.learners.contains(&d));
        assert!(sim.run_until(ms(1), secs(10), |sim| is_learner(sim)));
        append(sim, ROOM, "on all three");
        let original = sim.move_to_a_copy(b);
        sim.run_for(secs(3));
        assert!(is_learner(sim) && sim.host(b).unwrap().counters().rejoining == 0);
        sim.heal(&slow);
        await_voters(sim, [a, b, d]);
        the_original_makes_no_majority(sim, [a, b, d], original);
    });
}

#[test]
fn the_original_of_a_moved_disk_is_refused_once_both_peers_that_confirmed_it_have_left() {
    each_seed(Shape::plain(3, 1), |sim| {
        let ([a, b, c], original) = move_a_follower(sim);
        let stop = sim.inject(Fault::Kill(b));
        let d = replace(sim, c, b);
        await_voters(sim, [a, b, d]);
        let e = replace(sim, a, b);
        await_voters(sim, [b, d, e]);
        [stop, Fault::partition(&[b], &[d])].iter().for_each(|fault| sim.heal(fault));
        the_original_makes_no_majority(sim, [d, b, e], original);
    });
}

/// The newcomer joins in format 7 too, and the peers restart before the upgrade is finalized.
#[test]
fn a_fence_of_format_7_reaches_later_members_once_the_upgrade_is_finalized() {
    each_seed(Shape { format: FormatVersion::V7, ..Shape::plain(3, 1) }, |sim| {
        let ([a, b, c], original) = move_a_follower(sim);
        let d = replace(sim, c, b);
        await_voters(sim, [a, b, d]);
        let stop = sim.inject(Fault::Kill(b));
        bounce(sim, Fault::Kill(a));
        sim.finalize_upgrade();
        sim.run_for(secs(5));
        sim.heal(&stop);
        the_original_makes_no_majority(sim, [a, b, d], original);
    });
}
