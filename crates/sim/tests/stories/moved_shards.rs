//! A disk that goes back to before its shard moved, and so knows the wrong peers.

use flotilla_sim::{Change, Fault, Rare, Restore, Seed, Shape, Sim, ms, secs};
use flotilla_types::{AwaitedPeer, FormatVersion, NodeId};

use crate::disks::bounce;
use crate::{ROOM, append, cast, each_seed, tell};

/// The node that has no replica.
fn spare(sim: &Sim) -> NodeId {
    sim.nodes().into_iter().find(|it| !sim.map().replicas(ROOM).contains(it)).unwrap()
}

/// Runs until the voters that `node` knows are the map's.
fn await_move(sim: &mut Sim, node: NodeId) {
    let has_moved = |sim: &mut Sim| {
        let report = sim.host(node).and_then(|host| host.shard_report(ROOM));
        let target = sim.map().replicas(ROOM);
        report
            .is_some_and(|it| it.voters.len() == 3 && target.iter().all(|n| it.voters.contains(n)))
    };
    assert!(sim.run_until(secs(1), secs(20), has_moved));
    sim.run_for(secs(2));
}

/// A is away while the shard moves from C to D, and C is then emptied. So only one member's disk goes bad.
fn b_goes_back_to_before_a_move(sim: &mut Sim) {
    let ([b, a, c], d) = (cast(sim, ROOM), spare(sim));
    let absence = sim.inject(Fault::Kill(a));
    sim.run_for(secs(2));
    sim.back_up(b);
    assert!(sim.change(Change::Dead(c)));
    await_move(sim, b);
    let wipe = sim.inject(Fault::Wipe(c));
    append(sim, ROOM, "on b and d");

    let outage = sim.inject(Fault::Kill(d));
    let restore = sim.inject(Fault::Restore(b, Restore::Blocks));
    [absence, wipe, restore].iter().for_each(|fault| sim.heal(fault));
    sim.expect_refusal(ROOM);
    assert!(sim.host(b).unwrap().awaited_peers().contains_key(&AwaitedPeer::Emptied(c)));
    sim.heal(&outage);
    sim.run_for(secs(5));
    assert_eq!(sim.read_log(ROOM), ["on b and d"]);
}

#[test]
fn an_emptied_node_that_the_shard_has_left_does_not_confirm_an_image() {
    tell(Shape::plain(4, 1), b_goes_back_to_before_a_move);
}

#[test]
fn an_image_takes_no_emptied_node_for_a_member_while_a_peer_has_a_newer_map() {
    for seed in 0..30 {
        let sim = &mut Sim::new(Seed(seed), Shape { map_delay: secs(5), ..Shape::plain(4, 1) });
        b_goes_back_to_before_a_move(sim);
    }
}

/// The three hold the very bytes that they would if B had only rebooted, and C had lost its disk in place.
#[test]
fn an_emptied_node_does_not_confirm_an_image_though_nobody_in_reach_knows_of_the_move() {
    tell(Shape::plain(4, 1), |sim| {
        let ([b, a, c], d, old_map) = (cast(sim, ROOM), spare(sim), sim.map().clone());
        sim.hold_map(a, &old_map);
        let absence = sim.inject(Fault::Kill(a));
        sim.run_for(secs(2));
        sim.back_up(b);
        assert!(sim.change(Change::Dead(c)));
        await_move(sim, b);
        append(sim, ROOM, "on b and d");

        let cut = sim.inject(sim.isolation(d));
        [b, c].into_iter().for_each(|node| sim.hold_map(node, &old_map));
        let wipe = sim.inject(Fault::Wipe(c));
        let restore = sim.inject(Fault::Restore(b, Restore::Blocks));
        [absence, wipe, restore].iter().for_each(|fault| sim.heal(fault));
        sim.expect_refusal(ROOM);
        sim.heal(&cut);
        sim.release_maps();
        sim.run_for(secs(5));
        assert_eq!(sim.read_log(ROOM), ["on b and d"]);
    });
}

/// B misses a move to D. D is emptied and dropped from the map, so only A's report tells B to dial it.
#[test]
fn a_rebooted_node_learns_that_a_member_which_it_never_knew_was_emptied() {
    // With four nodes, D is a neighbour of B anyway.
    tell(Shape::plain(12, 1), |sim| {
        let [a, b, c] = cast(sim, ROOM);
        let outage = sim.inject(Fault::PowerLoss(b));
        assert!(sim.change(Change::Dead(c)));
        await_move(sim, a);
        let d = *sim.map().replicas(ROOM).iter().find(|it| ![a, b].contains(it)).unwrap();
        bounce(sim, Fault::Wipe(d));
        assert!(sim.change(Change::Resume(c)) && sim.change(Change::Dead(d)));
        sim.run_for(secs(2));
        sim.heal(&outage);
        sim.expect_refusal(ROOM);
        assert!(sim.host(b).unwrap().awaited_peers().keys().eq([&AwaitedPeer::Emptied(d)]));
        sim.vouch(b);
        assert!(sim.run_until(ms(50), secs(3), |sim| sim.leader(ROOM).is_some()));
    });
}

/// Returns a new node that holds nothing, not even the directory.
fn add_a_spare(sim: &mut Sim) -> NodeId {
    assert!(sim.change(Change::Join));
    sim.run_for(secs(5));
    assert_eq!(sim.host(spare(sim)).unwrap().counters().replicas, 0);
    spare(sim)
}

/// L has never heard from B, so it takes B for a voter that has yet to be made, and holds no stamp of it.
#[test]
fn an_image_from_when_a_node_was_a_spare_makes_no_majority_with_a_deposed_leader() {
    a_spares_image_meets_a_deposed_leader(FormatVersion::V7);
}

/// A has told L of B's fence.
#[test]
fn an_image_from_when_a_node_was_a_spare_is_convicted_by_a_leader_that_never_met_it() {
    a_spares_image_meets_a_deposed_leader(FormatVersion::newest());
}

fn a_spares_image_meets_a_deposed_leader(format: FormatVersion) {
    let mut shape = Shape { format, ..Shape::plain(3, 1) };
    shape.config.suspect_after = secs(3);
    for restarts in [false, true] {
        each_seed(shape.clone(), |sim| {
            let ([l, a, c], b, old_map) = (cast(sim, ROOM), add_a_spare(sim), sim.map().clone());
            assert!(sim.change(Change::Dead(c)));
            sim.back_up(b);
            let apart = sim.inject(Fault::partition(&[b], &[l]));
            let absence = sim.inject(Fault::Kill(l));
            await_move(sim, b);
            sim.inject(Fault::Kill(c));
            sim.heal(&absence);
            assert!(sim.change(Change::Drain(b)));
            sim.run_for(secs(20));
            assert!(sim.change(Change::Resume(b)) && sim.change(Change::Drain(a)));
            assert!(sim.run_until(ms(100), secs(120), |sim| sim.leader(ROOM) == Some(l)));
            append(sim, ROOM, "old");

            let pause = sim.inject(Fault::Pause(l));
            sim.inject(Fault::partition(&[a], &[l]));
            sim.run_for(secs(10));
            append(sim, ROOM, "on a and b");
            sim.inject(Fault::Pause(a));
            sim.hold_map(b, &old_map);
            bounce(sim, Fault::Restore(b, Restore::Blocks));
            let is_confirmed =
                |sim: &mut Sim| sim.host(b).is_some_and(|it| !it.condition().unproved);
            assert!(
                sim.run_until(ms(100), secs(20), is_confirmed),
                "a spare has nobody to wait for"
            );
            sim.release_maps();
            [apart, pause].iter().for_each(|fault| sim.heal(fault));
            let is_born = |sim: &mut Sim| sim.host(b).unwrap().shard_report(ROOM).is_some();
            let is_convicted = |sim: &mut Sim| sim.coverage().count(Rare::Convicted) == 1;
            assert!(match format {
                FormatVersion::V7 => sim.run_until(ms(1), secs(5), is_born),
                _ => sim.run_until(ms(1), secs(5), is_convicted),
            });
            sim.run_for(ms(200));
            if restarts {
                bounce(sim, Fault::Kill(b));
            }
            sim.expect_refusal(ROOM);
            sim.heal_all();
            sim.run_for(secs(20));
            // The probe may follow.
            assert_eq!(sim.read_log(ROOM)[..2], ["old", "on a and b"]);
        });
    }
}

/// X froze while B was a learner. Others would count the vote of any replica that it made there now.
#[test]
fn a_deposed_leader_does_not_make_a_learner_again_of_a_voter_whose_disk_has_gone_back() {
    let mut shape = Shape::plain(3, 1);
    shape.config.suspect_after = secs(3);
    each_seed(shape, |sim| {
        let ([x, a, c], b, old_map) = (cast(sim, ROOM), add_a_spare(sim), sim.map().clone());
        assert!(sim.change(Change::Dead(c)));
        sim.hold_map(b, &old_map);
        let slow_copy = sim.inject(Fault::SlowCatchUp(b, secs(2)));
        let is_added =
            |sim: &mut Sim| sim.host(x).unwrap().shard_report(ROOM).unwrap().learners == [b];
        assert!(sim.run_until(ms(1), secs(10), is_added));
        let pause = sim.inject(Fault::Pause(x));
        let apart = sim.inject(Fault::partition(&[x], &[b]));
        // Or B's later stamps would only be late.
        bounce(sim, Fault::Reset(b, x));
        sim.inject(Fault::partition(&[x], &[a, c]));
        sim.back_up(b);
        sim.release_maps();
        sim.heal(&slow_copy);
        await_move(sim, b);
        append(sim, ROOM, "on a and b");

        [a, c].into_iter().for_each(|node| _ = sim.inject(Fault::Pause(node)));
        sim.hold_map(b, &old_map);
        bounce(sim, Fault::Restore(b, Restore::Blocks));
        sim.run_for(secs(3));
        sim.release_maps();
        [apart, pause].iter().for_each(|fault| sim.heal(fault));
        let would_vote =
            |sim: &mut Sim| sim.host(b).unwrap().shard_report(ROOM).is_some_and(|it| !it.rejoining);
        assert!(!sim.run_until(ms(1), secs(6), would_vote));
        sim.heal_all();
        sim.run_for(secs(20));
        assert_eq!(sim.read_log(ROOM), ["on a and b"]);
    });
}
