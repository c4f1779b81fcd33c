//! Which copy `recover` carries on from when some are damaged, and what becomes of the others.

use flotilla_multiraft::StopReason::{Damaged, Malformed};
use flotilla_sim::{Fault, Restore, Shape, Sim, ms, secs};
use flotilla_types::NodeId;

use crate::{ROOM, append, append_many, cast, each_seed};

/// Leaves a record where only the engines have it.
fn fill(sim: &mut Sim) -> [NodeId; 3] {
    append(sim, ROOM, "old");
    sim.run_for(secs(40));
    sim.allow_divergence(ROOM);
    cast(sim, ROOM)
}

fn stop_for_damage(sim: &mut Sim, node: NodeId) {
    sim.spoil(node, ROOM, Damaged);
    sim.stop_replica(node, ROOM, Damaged);
}

fn recover(sim: &mut Sim) {
    sim.heal_all();
    sim.run_for(secs(10));
    sim.recover_shards();
    sim.run_for(secs(10));
}

#[test]
fn a_quarantined_copy_is_used_when_the_majority_is_damaged() {
    each_seed(Shape::plain(3, 1), |sim| {
        let [a, b, c] = fill(sim);
        sim.back_up(c);
        append(sim, ROOM, "on the damaged ones");
        sim.inject(Fault::Restore(c, Restore::Blocks));
        stop_for_damage(sim, a);
        stop_for_damage(sim, b);
        recover(sim);
        assert_eq!(sim.read_log(ROOM), ["old"]);
    });
}

#[test]
fn a_sound_copy_is_used_when_a_damaged_leader_has_no_log_to_bring_it_up_to_date() {
    each_seed(Shape::plain(3, 1).with_checkpoints_of(64 << 10), |sim| {
        let [a, b, c] = fill(sim);
        sim.inject(Fault::Kill(c));
        append_many(sim, ROOM, 300);
        sim.inject(Fault::Wipe(b));
        stop_for_damage(sim, a);
        recover(sim);
        assert_eq!(sim.read_log(ROOM), ["old"]);
    });
}

#[test]
fn a_damaged_replica_that_can_still_pass_its_log_on_is_left_to_do_so() {
    each_seed(Shape::plain(3, 1), |sim| {
        let [a, b, c] = fill(sim);
        let absence = sim.inject(Fault::Kill(c));
        append(sim, ROOM, "on a alone");
        sim.inject(Fault::Wipe(b));
        stop_for_damage(sim, a);
        sim.heal(&absence);
        for _ in 0..500 {
            sim.run_for(ms(10));
            if sim.host(c).is_some() {
                assert_eq!(sim.recover_shards(), 0);
            }
        }
        assert_eq!(sim.read_log(ROOM), ["old", "on a alone"]);
    });
}

#[test]
fn a_replica_that_awaits_an_upgrade_is_not_passed_over() {
    each_seed(Shape::plain(3, 1), |sim| {
        let [a, b, c] = fill(sim);
        sim.back_up(c);
        append(sim, ROOM, "on a alone");
        sim.inject(Fault::Restore(c, Restore::Blocks));
        sim.inject(Fault::Wipe(b));
        sim.stop_replica(a, ROOM, Malformed);
        recover(sim);
        sim.inject(Fault::Kill(a));
        sim.heal_all();
        sim.run_for(secs(10));
        assert_eq!(sim.read_log(ROOM), ["old", "on a alone"]);
    });
}
