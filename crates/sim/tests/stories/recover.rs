//! Which copy `recover` carries on from when some are damaged, and what becomes of the others.

use flotilla_multiraft::StopReason::{Damaged, Malformed};
use flotilla_sim::{Fault, Rare, Restore, Shape, Sim, ms, secs};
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
        // A majority need not include C. Unless it has synced this and said so, its copy is not old.
        sim.run_for(ms(500));
        sim.inject(Fault::Restore(c, Restore::Blocks));
        stop_for_damage(sim, a);
        stop_for_damage(sim, b);
        recover(sim);
        assert_eq!(sim.coverage().count(Rare::Convicted), 1);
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

#[test]
fn a_copy_that_was_passed_over_is_kept_in_case_the_chosen_one_cannot_be_read() {
    each_seed(Shape::plain(3, 1), |sim| {
        let [a, b, c] = fill(sim);
        sim.inject(Fault::Kill(c));
        append(sim, ROOM, "on a alone");
        // A waits for B for ever, so the group cannot elect although A and C are left.
        sim.inject(Fault::Move(a));
        sim.inject(Fault::Wipe(b));
        sim.heal_all();
        sim.run_for(secs(5));
        sim.spoil(a, ROOM, Damaged);

        // Nobody knows of the damage until the refill meets it.
        recover(sim);
        assert!(sim.host(a).unwrap().shard_report(ROOM).unwrap().stopped.is_some());
        for _ in 0..2 {
            assert!(sim.host(c).unwrap().shard_report(ROOM).is_some(), "the sound copy is gone");
            sim.inject(Fault::Kill(c));
            sim.heal_all();
            sim.run_for(secs(10));
        }
        recover(sim);
        assert_eq!(sim.read_log(ROOM), ["old"]);
    });
}
