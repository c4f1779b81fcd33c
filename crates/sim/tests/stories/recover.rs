//! Which copy `recover` carries on from when some are damaged, and what becomes of the others.

use std::time::Duration;

use flotilla_known_issue::known_issue;
use flotilla_multiraft::StopReason::{Behind, Damaged, Malformed, Replaying};
use flotilla_multiraft::{HighWater, Host, Remains, Remnant, ShardReport};
use flotilla_sim::{Change, EngineLoss, Fault, Rare, Restore, Shape, Sim, Trap, ms, secs};
use flotilla_types::{Mutation, NodeId, ShardId};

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
        assert_eq!(sim.read_log(ROOM), ["old", "on the damaged ones"]);
    });
}

#[test]
fn a_loan_ends_before_an_entry_that_was_altered() {
    each_seed(Shape::plain(3, 1), |sim| {
        let [a, b, c] = fill(sim);
        sim.back_up(c);
        append(sim, ROOM, "sound");
        append(sim, ROOM, "the truth");
        sim.run_for(ms(500));
        sim.inject(Fault::Restore(c, Restore::Blocks));
        stop_for_damage(sim, a);
        stop_for_damage(sim, b);
        sim.garble(c, "the truth");
        recover(sim);
        assert_eq!(sim.read_log(ROOM), ["old", "sound"]);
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
        sim.run_for(ms(500));
        sim.inject(Fault::Restore(c, Restore::Blocks));
        sim.inject(Fault::Wipe(b));
        sim.stop_replica(a, ROOM, Malformed);
        recover(sim);
        assert_eq!(sim.coverage().count(Rare::Convicted), 1);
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
        sim.run_for(secs(2));
        sim.back_up(a);
        append(sim, ROOM, "after the copy");
        // A knows that it is old, so it waits for B for ever, although A and C are left.
        sim.inject(Fault::Restore(a, Restore::Files));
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
        assert_eq!(sim.read_log(ROOM), ["old", "on a alone"]);
    });
}

/// B goes on alone without A's last write. Then B is damaged, and A returns.
#[test]
fn a_copy_takes_nothing_that_was_logged_after_a_rescue_that_passed_it_over() {
    each_seed(Shape::plain(3, 1).with_checkpoints_of(4 << 20), |sim| {
        let [a, b, c] = fill(sim);
        let cut = sim.inject(sim.isolation(b));
        append(sim, ROOM, "on a");
        sim.inject(Fault::Wipe(c));
        let absence = sim.inject(Fault::Kill(a));
        sim.run_for(secs(2));
        sim.inject(Fault::Reset(a, b));
        sim.heal(&cut);
        sim.recover_shards();
        sim.run_for(secs(5));
        append(sim, ROOM, "after the rescue");
        stop_for_damage(sim, b);
        sim.heal(&absence);
        recover(sim);
        assert_eq!(sim.read_log(ROOM), ["old", "on a"]);
    });
}

/// B logs a write that nobody else has, and A leads in its place. B is rescued, and then damaged.
#[test]
fn a_copy_does_not_take_a_deposed_leaders_entries_over_acknowledged_ones() {
    each_seed(Shape::plain(3, 1).with_checkpoints_of(4 << 20), |sim| {
        let [b, one, other] = fill(sim);
        sim.inject(sim.isolation(b));
        let stale = sim.new_append(ROOM, "never committed");
        sim.send_to(b, stale);
        let leads = |sim: &Sim, node| {
            sim.replicas(ROOM).any(|(at, it)| at == node && it.leader == Some(node))
        };
        assert!(sim.run_until(ms(1) / 20, secs(10), |sim| leads(sim, one) || leads(sim, other)));
        let (a, c) = if leads(sim, one) { (one, other) } else { (other, one) };
        // At once, so that A's disk does not say that anything of its term is committed.
        let write = sim.new_append(ROOM, "on a");
        sim.send_to(a, write);
        assert!(sim.run_until(ms(1) / 20, secs(10), |sim| sim.is_acknowledged(write)));
        sim.inject(Fault::PowerLoss(a));
        sim.inject(Fault::Wipe(c));
        sim.run_for(secs(5));
        sim.recover_shards();
        sim.run_for(secs(5));
        assert_eq!(sim.read_log(ROOM), ["old", "never committed"]);
        stop_for_damage(sim, b);
        recover(sim);
        assert_eq!(sim.read_log(ROOM), ["old", "on a"]);
    });
}

/// Only a damaged replica's WAL has the last 50 writes. `mishap` is given its node, and the old copy's.
fn recover_with_a_loan(mishap: impl Fn(&mut Sim, NodeId, NodeId)) {
    each_seed(Shape::plain(3, 1).with_checkpoints_of(4 << 20), |sim| {
        let [lost, damaged, old] = fill(sim);
        sim.back_up(old);
        (0..50).for_each(|number| append(sim, ROOM, &format!("{number:09000}")));
        sim.run_for(ms(500));
        sim.inject(Fault::Wipe(lost));
        sim.inject(Fault::Restore(old, Restore::Blocks));
        stop_for_damage(sim, damaged);
        sim.heal_all();
        sim.run_for(secs(10));
        mishap(sim, damaged, old);
        sim.recover_shards();
        // A restart stands for an upgrade.
        sim.run_for(secs(1));
        sim.inject(Fault::Kill(old));
        recover(sim);
        assert_eq!(sim.read_log(ROOM).len(), 51);
    });
}

#[test]
fn an_undisturbed_loan_keeps_every_write() {
    recover_with_a_loan(|_, _, _| {});
}

#[test]
fn a_loan_that_stands_still_for_a_while_keeps_every_write() {
    recover_with_a_loan(|sim, lender, borrower| {
        sim.inject(Fault::partition(&[lender], &[borrower]));
    });
}

#[test]
fn a_loan_whose_borrower_restarts_keeps_every_write() {
    recover_with_a_loan(|sim, _, borrower| {
        sim.inject(Fault::Trap(borrower, Trap::PowerCut { operations: 0, everywhere: false }));
    });
}

#[test]
fn a_loan_to_a_copy_that_awaits_an_upgrade_keeps_every_write() {
    recover_with_a_loan(|sim, _, borrower| sim.stop_replica(borrower, ROOM, Malformed));
}

/// A first run leaves the shard down, and the other shard then writes more than a WAL's cap.
fn hold_up_a_loan_for_long(sim: &mut Sim) -> NodeId {
    let [lost, damaged, old] = fill(sim);
    sim.allow_divergence(ShardId(1));
    sim.back_up(old);
    append(sim, ROOM, "in one log");
    sim.run_for(secs(40));
    sim.inject(Fault::Wipe(lost));
    sim.inject(Fault::Restore(old, Restore::Blocks));
    stop_for_damage(sim, damaged);
    sim.heal_all();
    sim.run_for(secs(10));
    let cut = sim.inject(Fault::partition(&[damaged], &[old]));
    sim.recover_shards();
    // Until the borrower has stopped asking.
    sim.run_for(secs(40));
    sim.heal(&cut);
    assert_eq!(sim.leader(ROOM), None);
    append_many(sim, ShardId(1), 300);
    damaged
}

#[test]
fn a_loan_that_stands_still_while_others_fill_the_wal_keeps_every_write() {
    each_seed(Shape::plain(3, 2).with_checkpoints_of(64 << 10), |sim| {
        let lender = hold_up_a_loan_for_long(sim);
        recover(sim);
        assert_eq!(sim.read_log(ROOM), ["old", "in one log"]);
        append_many(sim, ShardId(1), 30);
        assert!(!sim.is_cap_lifted(lender));
    });
}

#[test]
#[known_issue("log-cap-after-recover", fails_with = "past its cap")]
fn a_lender_keeps_to_its_cap() {
    each_seed(Shape::plain(3, 2).with_checkpoints_of(64 << 10), |sim| {
        let lender = hold_up_a_loan_for_long(sim);
        assert_eq!(sim.log_excess_bytes(lender), 0, "the log is past its cap");
    });
}

#[test]
fn a_lender_returns_to_its_cap_once_its_loan_is_abandoned() {
    each_seed(Shape::plain(3, 2).with_checkpoints_of(64 << 10), |sim| {
        let lender = hold_up_a_loan_for_long(sim);
        assert!(sim.is_cap_lifted(lender));
        let others: Vec<_> = sim.nodes().into_iter().filter(|&node| node != lender).collect();
        let cut = sim.inject(Fault::partition(&[lender], &others));
        sim.recover_shards_abandoning_loans();
        sim.run_for(secs(5));
        sim.heal(&cut);
        sim.run_for(secs(20));
        append_many(sim, ShardId(1), 30);
        assert!(!sim.is_cap_lifted(lender));
    });
}

/// With the third node down, the lender cannot be spared for a new incarnation.
#[test]
fn a_lender_that_keeps_running_returns_to_its_cap_once_it_is_refilled() {
    each_seed(Shape::plain(3, 2).with_checkpoints_of(64 << 10), |sim| {
        let lender = hold_up_a_loan_for_long(sim);
        let has_none = |&node: &NodeId| sim.replicas(ROOM).all(|it| it.0 != node);
        let third = sim.nodes().into_iter().find(has_none).unwrap();
        sim.inject(Fault::Kill(third));
        assert!(sim.is_cap_lifted(lender));
        sim.recover_shards();
        sim.run_for(secs(20));
        append_many(sim, ShardId(1), 30);
        assert!(!sim.is_cap_lifted(lender));
    });
}

/// Having forgotten its damage, it is chosen first, and is the lender again in a third run.
#[test]
fn a_loan_keeps_every_write_though_others_fill_the_wal_and_its_lender_restarts() {
    each_seed(Shape::plain(3, 2).with_checkpoints_of(64 << 10), |sim| {
        let lender = hold_up_a_loan_for_long(sim);
        let absence = sim.inject(Fault::Kill(lender));
        sim.heal(&absence);
        append_many(sim, ShardId(1), 30);
        (0..2).for_each(|_| recover(sim));
        assert_eq!(sim.read_log(ROOM), ["old", "in one log"]);
        append_many(sim, ShardId(1), 30);
        assert!(!sim.is_cap_lifted(lender));
    });
}

#[test]
fn a_shard_whose_lender_has_run_out_of_room_stays_down_until_its_entries_are_abandoned() {
    each_seed(Shape::plain(3, 2).with_checkpoints_of(64 << 10), |sim| {
        let lender = hold_up_a_loan_for_long(sim);
        sim.cramp_log(lender);
        append_many(sim, ShardId(1), 30);
        (0..2).for_each(|_| recover(sim));
        assert_eq!(sim.leader(ROOM), None);
        sim.recover_shards_abandoning_loans();
        sim.run_for(secs(10));
        assert_eq!(sim.read_log(ROOM), ["old"]);
    });
}

/// A checkpoint has covered that batch, so the lender's node carries on.
#[test]
fn a_loan_from_a_wal_with_a_bad_batch_of_another_shard_keeps_every_write() {
    let mut shape = Shape::plain(3, 2).with_checkpoints_of(4 << 20);
    shape.config.checkpoint_interval = secs(10);
    each_seed(shape, |sim| {
        let [lost, damaged, old] = fill(sim);
        sim.allow_divergence(ShardId(1));
        sim.back_up(old);
        for (shard, text) in [(ROOM, "before"), (ShardId(1), "in the bad batch"), (ROOM, "after")] {
            append(sim, shard, text);
            sim.run_for(ms(200));
        }
        sim.run_for(secs(15));
        sim.inject(Fault::Wipe(lost));
        sim.inject(Fault::Restore(old, Restore::Blocks));
        stop_for_damage(sim, damaged);
        sim.damage_batch(damaged, b"in the bad batch");
        recover(sim);
        assert_eq!(sim.read_log(ROOM), ["old", "before", "after"]);
    });
}

#[test]
fn a_loan_to_a_voter_that_has_yet_to_miss_its_leader_keeps_every_write() {
    each_seed(Shape::plain(3, 1).with_checkpoints_of(4 << 20), |sim| {
        let [a, b, c] = fill(sim);
        sim.inject(Fault::one_way(&[a], &[c]));
        append(sim, ROOM, "new");
        sim.run_for(ms(20));
        stop_for_damage(sim, b);
        sim.inject(Fault::Wipe(a));
        // As by an earlier run that was interrupted.
        sim.fence(ROOM, vec![b]);
        sim.recover_shards();
        recover(sim);
        assert_eq!(sim.read_log(ROOM), ["old", "new"]);
    });
}

/// Returns a node that knows its own removal to be committed, and has just started. All others are
/// down. Slow reads kept it and its leader from applying that.
fn leave_a_copy_that_holds_its_removal(sim: &mut Sim, reads: Duration) -> NodeId {
    let [a, _, c] = fill(sim);
    assert!(sim.change(Change::Dead(c)));
    let is_joint = |host: &Host| host.shard_report(ROOM).is_some_and(|it| it.voters.len() == 4);
    assert_eq!(sim.run_to_change(secs(5), is_joint), Some(a));
    let slow = [a, c].map(|node| sim.inject(Fault::SlowReads(node, secs(60))));
    // The second append tells C's log of the commit.
    for key in ["never read", "nor this"] {
        let increment = Mutation::Increment { key: key.into(), delta: 1 };
        let write = sim.new_write(sim.partition_in(ROOM), Vec::new(), vec![increment]);
        sim.send_to(a, write);
        sim.run_for(ms(100));
    }
    let report = sim.host(c).unwrap().shard_report(ROOM).unwrap();
    assert!(report.membership.members.iter().all(|it| it.id.node != c));
    for node in sim.nodes() {
        sim.inject(Fault::Kill(node));
    }
    slow.iter().for_each(|fault| sim.heal(fault));
    sim.inject(Fault::SlowReads(c, reads));
    sim.heal(&Fault::Kill(c));
    sim.run_for(secs(1));
    c
}

#[test]
fn a_rescue_that_does_nothing_does_not_end_a_strict_rejoin() {
    each_seed(Shape { strict_rejoin: true, ..Shape::plain(4, 1) }, |sim| {
        let c = leave_a_copy_that_holds_its_removal(sim, secs(60));
        let report = |sim: &Sim| sim.host(c).unwrap().shard_report(ROOM).unwrap();
        assert!(report(sim).rejoining);
        sim.order_rescue(c, ROOM, HighWater { term: u64::MAX, ..Default::default() });
        sim.run_for(secs(1));
        assert!(report(sim).term < 100, "it was rescued after all");
        assert!(report(sim).rejoining, "it may vote again");
    });
}

/// The rescue comes before it has reached that entry, or after.
#[test]
fn a_last_copy_that_holds_its_own_removal_is_kept_and_used() {
    for reads in [secs(3), ms(1)] {
        each_seed(Shape::plain(4, 1), |sim| {
            let c = leave_a_copy_that_holds_its_removal(sim, reads);
            for node in sim.nodes().into_iter().filter(|&node| node != c) {
                sim.inject(Fault::Wipe(node));
            }
            sim.recover_shards();
            sim.run_for(secs(1));
            sim.inject(Fault::PowerLoss(c));
            recover(sim);
            assert_eq!(sim.read_log(ROOM), ["old"]);
        });
    }
}

#[test]
fn a_copy_that_holds_its_own_removal_goes_once_its_group_is_back() {
    each_seed(Shape::plain(4, 1), |sim| {
        let c = leave_a_copy_that_holds_its_removal(sim, ms(1));
        sim.heal_all();
        sim.run_for(secs(10));
        assert!(sim.replicas(ROOM).all(|(node, _)| node != c));
        assert_eq!(sim.read_log(ROOM), ["old"]);
    });
}

#[test]
fn a_group_that_can_read_none_of_its_copies_does_not_tell_an_old_one_to_go() {
    each_seed(Shape::plain(4, 1), |sim| {
        let c = leave_a_copy_that_holds_its_removal(sim, ms(1));
        let others: Vec<_> = sim.nodes().into_iter().filter(|&node| node != c).collect();
        sim.inject(Fault::Kill(c));
        others.iter().for_each(|&node| sim.heal(&Fault::Kill(node)));
        sim.run_for(secs(40));
        others.iter().for_each(|&node| sim.spoil(node, ROOM, Damaged));
        others.iter().for_each(|&node| sim.stop_replica(node, ROOM, Damaged));
        sim.run_for(secs(5));
        recover(sim);
        assert_eq!(sim.read_log(ROOM), ["old"]);
    });
}

#[test]
fn a_copy_that_its_group_has_removed_takes_what_the_damaged_members_logged_since() {
    each_seed(Shape::plain(4, 1).with_checkpoints_of(4 << 20), |sim| {
        let c = leave_a_copy_that_holds_its_removal(sim, ms(1));
        let others: Vec<_> = sim.nodes().into_iter().filter(|&node| node != c).collect();
        sim.inject(Fault::Kill(c));
        others.iter().for_each(|&node| sim.heal(&Fault::Kill(node)));
        sim.run_for(secs(40));
        append(sim, ROOM, "since it left");
        others.iter().for_each(|&node| stop_for_damage(sim, node));
        sim.run_for(secs(5));
        recover(sim);
        assert_eq!(sim.read_log(ROOM), ["old", "since it left"]);
    });
}

/// `last` has a bad batch in its WAL, which holds "in the bad batch". The other disks are lost.
fn recover_from_a_damaged_wal(sim: &mut Sim, last: NodeId) {
    sim.run_for(ms(200));
    sim.map().clone().shards().for_each(|shard| sim.allow_divergence(shard));
    for node in sim.nodes() {
        sim.inject(if node == last { Fault::Kill(node) } else { Fault::Wipe(node) });
    }
    sim.damage_batch(last, b"in the bad batch");
    recover(sim);
}

#[test]
fn a_bad_batch_in_the_last_wal_costs_only_the_shards_that_wrote_to_it() {
    each_seed(Shape::plain(3, 2).with_checkpoints_of(4 << 20), |sim| {
        let other = ShardId(1);
        append(sim, ROOM, "before");
        append(sim, other, "before");
        sim.run_for(ms(200));
        append(sim, other, "in the bad batch");
        sim.run_for(ms(200));
        append(sim, ROOM, "after");
        append(sim, other, "after");
        append(sim, ROOM, "later");
        recover_from_a_damaged_wal(sim, NodeId(1));
        assert_eq!(sim.read_log(ROOM), ["before", "after", "later"]);
        assert_eq!(sim.read_log(other), ["before"]);
    });
}

#[test]
fn a_shard_that_changed_its_leader_after_a_bad_batch_of_another_loses_nothing() {
    each_seed(Shape::plain(3, 2).with_checkpoints_of(4 << 20), |sim| {
        let [leader, last, _] = cast(sim, ROOM);
        append(sim, ROOM, "before");
        sim.run_for(ms(200));
        append(sim, ShardId(1), "in the bad batch");
        sim.run_for(ms(200));
        sim.inject(Fault::Kill(leader));
        append(sim, ROOM, "after");
        recover_from_a_damaged_wal(sim, last);
        assert_eq!(sim.read_log(ROOM), ["before", "after"]);
    });
}

#[test]
fn a_shard_whose_first_election_after_a_bad_batch_of_another_failed_loses_nothing() {
    each_seed(Shape::plain(3, 2).with_checkpoints_of(4 << 20), |sim| {
        let [leader, last, third] = cast(sim, ROOM);
        let term = |sim: &Sim, node| sim.host(node).unwrap().shard_report(ROOM).unwrap().term;
        append(sim, ROOM, "before");
        sim.run_for(ms(200));
        append(sim, ShardId(1), "in the bad batch");
        sim.run_for(ms(200));
        let first = term(sim, last);
        sim.inject(Fault::Kill(leader));
        let is_voting = |sim: &mut Sim| [last, third].iter().all(|&it| term(sim, it) > first);
        assert!(sim.run_until(ms(1) / 20, secs(5), is_voting));
        let absences = [last, third].map(|node| sim.inject(Fault::Kill(node)));
        absences.iter().for_each(|fault| sim.heal(fault));
        append(sim, ROOM, "after");
        assert!(term(sim, last) > first + 1);
        recover_from_a_damaged_wal(sim, last);
        assert_eq!(sim.read_log(ROOM), ["before", "after"]);
    });
}

#[test]
fn a_shard_that_took_a_snapshot_after_a_bad_batch_of_another_loses_nothing() {
    each_seed(Shape::plain(3, 2).with_checkpoints_of(4 << 20), |sim| {
        let last = take_a_snapshot_after_a_bad_batch(sim);
        recover_from_a_damaged_wal(sim, last);
        assert_eq!(sim.read_log(ROOM), ["old", "before", "after"]);
    });
}

#[test]
fn a_snapshot_past_a_bad_batch_is_not_taken_if_the_engine_lacks_it() {
    each_seed(Shape::plain(3, 2).with_checkpoints_of(4 << 20), |sim| {
        let last = take_a_snapshot_after_a_bad_batch(sim);
        sim.inject(Fault::LoseEngine(last, EngineLoss::Restored));
        recover_from_a_damaged_wal(sim, last);
        assert_eq!(sim.read_log(ROOM), ["old"]);
    });
}

/// Returns the node, which was backed up before both.
fn take_a_snapshot_after_a_bad_batch(sim: &mut Sim) -> NodeId {
    let [_, node, _] = fill(sim);
    let is_fenced = |sim: &mut Sim| sim.host(node).unwrap().shard_report(ROOM).unwrap().fenced;
    sim.back_up(node);
    sim.inject(Fault::SlowCheckpoints(node, secs(5)));
    assert!(sim.fence(ROOM, vec![node]));
    append(sim, ROOM, "before");
    sim.run_for(secs(3));
    append(sim, ShardId(1), "in the bad batch");
    assert!(is_fenced(sim) && sim.run_until(ms(10), secs(5), |sim| !is_fenced(sim)));
    append(sim, ROOM, "after");
    sim.run_for(ms(200));
    node
}

#[test]
fn a_copy_that_became_log_only_after_a_bad_batch_and_was_refilled_loses_nothing() {
    each_seed(with_rare_checkpoints(), |sim| {
        let (last, slow) = become_log_only(sim, "in the bad batch");
        refill_and_recover(sim, last, slow);
    });
}

#[test]
fn a_copy_that_was_log_only_before_a_bad_batch_and_was_refilled_loses_nothing() {
    each_seed(with_rare_checkpoints(), |sim| {
        let (last, slow) = become_log_only(sim, "in a sound batch");
        sim.run_for(ms(200));
        append(sim, ShardId(1), "in the bad batch");
        refill_and_recover(sim, last, slow);
    });
}

#[test]
fn one_that_was_never_refilled_keeps_what_it_had_before() {
    each_seed(with_rare_checkpoints(), |sim| {
        let (last, _) = become_log_only(sim, "in the bad batch");
        recover_from_a_damaged_wal(sim, last);
        assert_eq!(sim.read_log(ROOM), ["before"]);
    });
}

/// The replica starts again from its old state, also on a disk that has begun a new incarnation.
#[test]
fn a_rescue_that_gives_up_a_tail_outlasts_a_power_loss() {
    for is_salvaged in [false, true] {
        each_seed(Shape::plain(3, 2).with_checkpoints_of(1 << 20), |sim| {
            let (last, _) = become_log_only(sim, "in a sound batch");
            // Until a checkpoint has saved its old state.
            sim.run_for(secs(35));
            if is_salvaged {
                append(sim, ShardId(1), "in the bad batch");
            }
            append(sim, ROOM, "also in its tail");
            recover_from_a_damaged_wal(sim, last);
            sim.cut_power_everywhere();
            recover(sim);
            assert_eq!(sim.read_log(ROOM), ["before"]);
        });
    }
}

/// The restored replica has the id that the log-only voter knows, but in another incarnation.
#[test]
fn a_copy_from_before_its_own_salvage_does_not_keep_a_shard_from_being_recovered() {
    each_seed(Shape::plain(3, 2).with_checkpoints_of(1 << 20), |sim| {
        let [first, third, last] = fill(sim);
        sim.back_up(first);
        append(sim, ShardId(1), "in the bad batch");
        sim.run_for(ms(200));
        append(sim, ROOM, "later");
        recover_from_a_damaged_wal(sim, first);
        sim.wait_until_settled();
        become_log_only(sim, "in a sound batch");
        sim.run_for(secs(35));
        sim.inject(Fault::Restore(first, Restore::Files));
        sim.inject(Fault::Wipe(third));
        // Or its snapshot would still arrive.
        sim.inject(Fault::Kill(last));
        (0..2).for_each(|_| recover(sim));
        assert_eq!(sim.read_log(ROOM), ["old", "later", "before"]);
    });
}

/// No checkpoint has saved "before", and the rebase has emptied the log that had it.
#[test]
fn a_log_only_voter_that_restarts_keeps_what_its_wal_has_from_before_its_rebase() {
    each_seed(with_rare_checkpoints(), |sim| {
        let (last, _) = become_log_only(sim, "in a sound batch");
        restart_and_recover_alone(sim, last);
        assert_eq!(sim.read_log(ROOM), ["before"]);
    });
}

/// No record of entries says that the last one of the earlier leader was committed.
#[test]
fn a_log_only_voter_that_restarts_keeps_the_last_entry_of_an_earlier_leader() {
    each_seed(with_rare_checkpoints(), |sim| {
        let [leader, _, last] = cast(sim, ROOM);
        append(sim, ROOM, "before");
        sim.run_for(ms(200));
        let cut = sim.inject(sim.isolation(last));
        let absence = sim.inject(Fault::Kill(leader));
        sim.heal(&absence);
        sim.run_for(secs(3));
        let leader = sim.leader(ROOM).unwrap();
        let third = sim.nodes().into_iter().find(|it| ![leader, last].contains(it)).unwrap();
        sim.inject(Fault::SlowCatchUp(last, secs(10_000)));
        skip_to_the_leader(sim, last, cut, third);
        restart_and_recover_alone(sim, last);
        assert_eq!(sim.read_log(ROOM), ["before"]);
    });
}

#[test]
fn a_rebase_keeps_entries_that_waited_for_a_slow_read() {
    rebase_with_a_backlog(10);
}

#[test]
fn a_rebase_keeps_large_entries_that_waited_for_a_slow_read() {
    rebase_with_a_backlog(200_000);
}

fn rebase_with_a_backlog(bytes: usize) {
    each_seed(with_rare_checkpoints(), |sim| {
        let [_, third, last] = cast(sim, ROOM);
        let slow = sim.inject(Fault::SlowReads(last, secs(300)));
        let count = Mutation::Increment { key: "never read".into(), delta: 1 };
        let put = Mutation::Put { key: "key".into(), value: vec![7; bytes].into() };
        let write = sim.new_write(sim.partition_in(ROOM), Vec::new(), vec![count, put]);
        sim.call(write).unwrap();
        append(sim, ROOM, "before");
        sim.run_for(ms(200));
        sim.inject(Fault::SlowCatchUp(last, secs(100_000_000)));
        let cut = sim.inject(sim.isolation(last));
        sim.run_for(secs(2));
        skip_to_the_leader(sim, last, cut, third);
        sim.heal(&slow);
        // A checkpoint lets go of the WAL.
        sim.run_for(secs(1220));
        restart_and_recover_alone(sim, last);
        assert_eq!(sim.read_log(ROOM), ["before"]);
    });
}

fn restart_and_recover_alone(sim: &mut Sim, last: NodeId) {
    sim.map().clone().shards().for_each(|shard| sim.allow_divergence(shard));
    for node in sim.nodes() {
        sim.inject(if node == last { Fault::PowerLoss(node) } else { Fault::Wipe(node) });
    }
    recover(sim);
}

fn with_rare_checkpoints() -> Shape {
    let mut shape = Shape::plain(3, 2).with_checkpoints_of(1 << 20);
    shape.config.checkpoint_interval = secs(600);
    shape
}

fn report(sim: &Sim, node: NodeId) -> ShardReport {
    sim.host(node).unwrap().shard_report(ROOM).unwrap()
}

/// The other shard first writes `text`. Returns the node, and the fault that keeps its snapshot back.
fn become_log_only(sim: &mut Sim, text: &str) -> (NodeId, Fault) {
    let [_, third, last] = cast(sim, ROOM);
    append(sim, ROOM, "before");
    sim.run_for(ms(200));
    append(sim, ShardId(1), text);
    sim.run_for(ms(200));
    let slow = sim.inject(Fault::SlowCatchUp(last, secs(10_000)));
    let cut = sim.inject(sim.isolation(last));
    sim.run_for(secs(2));
    skip_to_the_leader(sim, last, cut, third);
    (last, slow)
}

fn skip_to_the_leader(sim: &mut Sim, last: NodeId, cut: Fault, third: NodeId) {
    // More than the others' WALs hold.
    for _ in 0..100 {
        let put = Mutation::Put { key: "key".into(), value: vec![7; 100_000].into() };
        let write = sim.new_write(sim.partition_in(ROOM), Vec::new(), vec![put]);
        sim.call(write).unwrap();
    }
    sim.inject(Fault::Kill(third));
    sim.heal(&cut);
    append(sim, ROOM, "in its tail");
    assert!(report(sim, last).log_only.is_some());
}

fn refill_and_recover(sim: &mut Sim, last: NodeId, slow: Fault) {
    sim.heal(&slow);
    assert!(sim.run_until(ms(10), secs(20), |sim| report(sim, last).stopped.is_none()));
    append(sim, ROOM, "after");
    recover_from_a_damaged_wal(sim, last);
    assert_eq!(sim.read_log(ROOM), ["before", "in its tail", "after"]);
}

#[test]
fn entries_past_a_bad_batch_are_not_joined_to_those_that_it_replaced() {
    lose_a_batch_that_replaced_entries(|_| {});
}

#[test]
fn a_later_leaders_entries_past_a_bad_batch_are_not_joined_to_those_that_it_replaced() {
    lose_a_batch_that_replaced_entries(|sim| _ = sim.inject(Fault::Kill(cast(sim, ROOM)[0])));
}

/// The bad batch replaced two entries with two others, so the next has the index that would follow.
fn lose_a_batch_that_replaced_entries(before_the_next: impl Fn(&mut Sim)) {
    each_seed(Shape::plain(3, 1).with_checkpoints_of(4 << 20), |sim| {
        let [deposed, ..] = cast(sim, ROOM);
        append(sim, ROOM, "before");
        let cut = sim.inject(sim.isolation(deposed));
        for _ in 0..2 {
            let write = sim.new_append(ROOM, "replaced");
            sim.send_to(deposed, write);
            sim.run_for(ms(20));
        }
        let end = |sim: &Sim| sim.host(deposed).unwrap().shard_report(ROOM).unwrap().last_index;
        let replaced_to = end(sim);
        let absence = sim.inject(Fault::Kill(deposed));
        sim.run_for(secs(3));
        append(sim, ROOM, "in the bad batch");
        [cut, absence].iter().for_each(|fault| sim.heal(fault));
        let has_it = |sim: &mut Sim| sim.peek_log(deposed, ROOM).is_some_and(|it| it.len() == 2);
        assert!(sim.run_until(ms(1), secs(5), has_it));
        assert_eq!(end(sim), replaced_to);
        sim.run_for(ms(20));
        before_the_next(sim);
        append(sim, ROOM, "after");
        recover_from_a_damaged_wal(sim, deposed);
        assert_eq!(sim.read_log(ROOM), ["before", "replaced", "replaced"]);
    });
}

#[test]
fn an_order_that_leaves_no_room_to_leap_is_ignored() {
    for (term, serial) in [(100, u32::MAX - 65535), (u64::MAX - 5, 4), ((1 << 60) - 5, 4)] {
        each_seed(Shape::plain(3, 1), |sim| {
            append(sim, ROOM, "before");
            let [leader, ..] = cast(sim, ROOM);
            sim.order_rescue(leader, ROOM, HighWater { term, serial, ..Default::default() });
            sim.run_for(secs(1));
            assert!(sim.host(leader).unwrap().shard_report(ROOM).unwrap().term < 100);
            assert_eq!(sim.read_log(ROOM), ["before"]);
        });
    }
}

/// The survivor is out of reach from the start, so it can tell them nothing.
#[test]
fn two_damaged_replicas_that_were_passed_over_never_act_as_the_old_group() {
    // With a stamp file, nothing but the fence holds them back after a reboot.
    [false, true].into_iter().for_each(two_damaged_replicas_are_passed_over);
}

fn two_damaged_replicas_are_passed_over(stamp_file: bool) {
    each_seed(Shape { stamp_file, ..Shape::plain(3, 1) }, |sim| {
        let [a, b, c] = fill(sim);
        sim.back_up(c);
        append(sim, ROOM, "on the damaged ones");
        sim.run_for(ms(500));
        sim.inject(Fault::Restore(c, Restore::Blocks));
        stop_for_damage(sim, a);
        stop_for_damage(sim, b);
        sim.heal_all();
        sim.run_for(secs(10));
        sim.inject(sim.isolation(c));
        assert!(sim.recover_shards_abandoning_loans() > 0);

        // First from the log, and then from a checkpoint.
        for _ in 0..2 {
            for node in [a, b] {
                let loss = sim.inject(Fault::PowerLoss(node));
                sim.heal(&loss);
            }
            let leads = |(node, it): (_, ShardReport)| node != c && it.leader == Some(node);
            assert!(!sim.run_until(ms(100), secs(40), |sim| sim.replicas(ROOM).any(leads)));
        }
        sim.heal_all();
        sim.wait_until_settled();
        assert_eq!(sim.read_log(ROOM), ["old"]);
    });
}

/// As when `recover` is interrupted, and the group then finds that it can go on.
#[test]
fn a_replica_that_was_fenced_in_vain_is_replaced() {
    for victim in 0..2 {
        each_seed(Shape::plain(3, 1), |sim| {
            let victim = fill(sim)[victim];
            assert!(sim.fence(ROOM, vec![victim]));
            append(sim, ROOM, "without it");
            sim.run_for(secs(10));
            assert!(!sim.host(victim).unwrap().shard_report(ROOM).unwrap().fenced);
            assert_eq!(sim.peek_log(victim, ROOM).unwrap(), ["old", "without it"]);
        });
    }
}

/// As when `recover` is interrupted before its order reaches the leader.
#[test]
fn a_leader_whose_followers_are_fenced_steps_down_and_its_shard_can_be_recovered() {
    each_seed(Shape::plain(3, 1), |sim| {
        let [leader, b, c] = fill(sim);
        assert!(sim.fence(ROOM, vec![b, c]));
        sim.run_for(secs(5));
        assert_eq!(report(sim, leader).leader, None);
        recover(sim);
        append(sim, ROOM, "new");
        assert_eq!(sim.read_log(ROOM), ["old", "new"]);
    });
}

/// Returns the leader, a follower that the scrub has just found to differ, and the third.
fn find_a_diverged_copy(sim: &mut Sim) -> [NodeId; 3] {
    let [_, victim, _] = cast(sim, ROOM);
    let absence = sim.inject(Fault::Kill(victim));
    append(sim, ROOM, "the truth");
    sim.forge(victim, "the truth");
    sim.heal(&absence);
    sim.wait_until_settled();
    sim.garble(victim, "nothing more");
    let is_found = |sim: &mut Sim| sim.host(victim).unwrap().shard_report(ROOM).unwrap().diverged;
    assert!(sim.run_until(ms(1) / 10, secs(20), is_found));
    let leader = sim.leader(ROOM).unwrap();
    [leader, victim, sim.nodes().into_iter().find(|it| ![leader, victim].contains(it)).unwrap()]
}

fn with_frequent_scrubs() -> Shape {
    let mut shape = Shape::plain(3, 1);
    shape.config.scrub_interval = Some(secs(10));
    shape
}

#[test]
fn a_diverged_copy_is_used_if_it_is_the_last() {
    each_seed(with_frequent_scrubs(), |sim| {
        let [a, _, c] = find_a_diverged_copy(sim);
        sim.inject(Fault::Wipe(a));
        sim.inject(Fault::Wipe(c));
        recover(sim);
        assert_eq!(sim.read_log(ROOM), ["uhe truth"]);
    });
}

#[test]
fn a_sound_copy_is_preferred_to_one_that_has_diverged() {
    for lost in [0, 2] {
        each_seed(with_frequent_scrubs(), |sim| {
            let lost = find_a_diverged_copy(sim)[lost];
            sim.inject(Fault::Wipe(lost));
            recover(sim);
            append(sim, ROOM, "after");
            assert_eq!(sim.read_log(ROOM), ["the truth", "after"]);
        });
    }
}

#[test]
fn a_replica_whose_memory_has_altered_a_record_does_not_serve_it() {
    each_seed(Shape::plain(3, 1), |sim| {
        let [victim, ..] = cast(sim, ROOM);
        let absence = sim.inject(Fault::Kill(victim));
        append(sim, ROOM, "the truth");
        sim.garble(victim, "the truth");
        sim.heal(&absence);
        sim.run_for(secs(20));
        assert_eq!(sim.read_log(ROOM), ["the truth"]);
    });
}

/// The batch that is lost is another shard's.
#[test]
fn a_salvage_keeps_what_a_log_only_voter_had_before_its_rebase() {
    each_seed(with_rare_checkpoints(), |sim| {
        let (last, _) = become_log_only(sim, "in a sound batch");
        append(sim, ShardId(1), "in the bad batch");
        append(sim, ROOM, "also in its tail");
        recover_from_a_damaged_wal(sim, last);
        assert_eq!(sim.read_log(ROOM), ["before"]);
    });
}

#[test]
fn a_second_rebase_keeps_what_the_first_had_kept() {
    each_seed(with_rare_checkpoints(), |sim| {
        let [_, third, last] = cast(sim, ROOM);
        let slow = sim.inject(Fault::SlowReads(last, secs(300)));
        let count = Mutation::Increment { key: "never read".into(), delta: 1 };
        let write = sim.new_write(sim.partition_in(ROOM), Vec::new(), vec![count]);
        sim.call(write).unwrap();
        append(sim, ROOM, "before");
        sim.run_for(ms(200));
        sim.inject(Fault::SlowCatchUp(last, secs(10_000)));
        for rebases in 1..=2 {
            let cut = sim.inject(sim.isolation(last));
            sim.run_for(secs(3));
            skip_to_the_leader(sim, last, cut, third);
            assert!(sim.host(last).unwrap().counters().rebases >= rebases);
            sim.heal(&Fault::Kill(third));
            sim.run_for(secs(5));
        }
        sim.heal(&slow);
        sim.run_for(secs(1220));
        restart_and_recover_alone(sim, last);
        assert_eq!(sim.read_log(ROOM), ["before"]);
    });
}

/// The write has reached it, but it is cut off before it hears that the leader has it too. Both disks
/// that knew the write to be committed are then destroyed.
#[test]
fn a_rescue_from_a_log_only_voter_keeps_what_it_knew_to_be_committed_and_says_where_that_ends() {
    each_seed(with_rare_checkpoints(), |sim| {
        let [leader, _, last] = cast(sim, ROOM);
        append(sim, ROOM, "before");
        sim.run_for(ms(200));
        let (end, write) = (report(sim, last).last_index, sim.new_append(ROOM, "unconfirmed"));
        let slow = sim.inject(Fault::SlowDisk(leader, ms(100)));
        sim.send_to(leader, write);
        assert!(sim.run_until(ms(1), secs(1), |sim| report(sim, last).last_index > end));
        let cut = sim.inject(sim.isolation(last));
        assert!(sim.run_until(ms(1), secs(1), |sim| sim.is_acknowledged(write)));
        // Or what waits on its links would still arrive.
        let death = sim.inject(Fault::Kill(last));
        let absence = sim.inject(Fault::Kill(leader));
        [slow, cut, absence].iter().for_each(|fault| sim.heal(fault));
        sim.run_for(secs(5));
        // A leader that still knew the term of that entry would say that it is committed.
        for _ in 0..200 {
            let put = Mutation::Put { key: "key".into(), value: vec![7; 100_000].into() };
            let write = sim.new_write(sim.partition_in(ROOM), Vec::new(), vec![put]);
            sim.call(write).unwrap();
        }
        let leader = sim.leader(ROOM).unwrap();
        let third = sim.nodes().into_iter().find(|it| ![leader, last].contains(it)).unwrap();
        sim.inject(Fault::SlowCatchUp(last, secs(10_000)));
        skip_to_the_leader(sim, last, death, third);
        sim.run_for(secs(1));
        let survivor = Remains(vec![Remnant::new(last, report(sim, last))]).survivor().unwrap();
        assert_eq!(survivor.last_index, end, "`recover` announces the loss of all that follows");
        restart_and_recover_alone(sim, last);
        assert_eq!(sim.read_log(ROOM), ["before"]);
    });
}

/// Leaves "before" unapplied on a follower, behind a read that takes minutes.
fn hold_up_a_follower(sim: &mut Sim, node: NodeId) -> Fault {
    let slow = sim.inject(Fault::SlowReads(node, secs(300)));
    let count = Mutation::Increment { key: "never read".into(), delta: 1 };
    let write = sim.new_write(sim.partition_in(ROOM), Vec::new(), vec![count]);
    sim.call(write).unwrap();
    append(sim, ROOM, "before");
    sim.run_for(ms(200));
    slow
}

/// Returns the fault that keeps its snapshot back.
fn fall_behind_and_skip(sim: &mut Sim, last: NodeId, third: NodeId) -> Fault {
    let slow = sim.inject(Fault::SlowCatchUp(last, secs(10_000)));
    let rebases = sim.host(last).unwrap().counters().rebases;
    let cut = sim.inject(sim.isolation(last));
    sim.run_for(secs(3));
    skip_to_the_leader(sim, last, cut, third);
    assert!(sim.host(last).unwrap().counters().rebases > rebases);
    slow
}

/// Enough for a checkpoint on each node that is up.
fn fill_the_tail(sim: &mut Sim) {
    for _ in 0..15 {
        let put = Mutation::Put { key: "key".into(), value: vec![7; 100_000].into() };
        let write = sim.new_write(sim.partition_in(ROOM), Vec::new(), vec![put]);
        sim.call(write).unwrap();
    }
    sim.run_for(secs(1));
}

#[test]
fn a_checkpoint_does_not_let_go_of_what_a_log_only_voter_has_yet_to_apply() {
    each_seed(with_rare_checkpoints(), |sim| {
        let [_, third, last] = cast(sim, ROOM);
        hold_up_a_follower(sim, last);
        fall_behind_and_skip(sim, last, third);
        fill_the_tail(sim);
        assert!(sim.stores_a_tail(last, ROOM));
        restart_and_recover_alone(sim, last);
        assert_eq!(sim.read_log(ROOM), ["before"]);
    });
}

/// It was complete again in between, but no checkpoint has said so.
#[test]
fn a_restart_keeps_what_a_voter_had_between_two_rebases() {
    each_seed(with_rare_checkpoints(), |sim| {
        let [_, third, _] = cast(sim, ROOM);
        let (last, slow) = become_log_only(sim, "in a sound batch");
        [slow, Fault::Kill(third)].iter().for_each(|fault| sim.heal(fault));
        assert!(sim.run_until(ms(10), secs(20), |sim| report(sim, last).stopped.is_none()));
        sim.inject(Fault::SlowCheckpoints(last, secs(300)));
        sim.run_for(secs(5));
        append(sim, ROOM, "between");
        sim.run_for(ms(200));
        fall_behind_and_skip(sim, last, third_beside(sim, last));
        restart_and_recover_alone(sim, last);
        assert_eq!(sim.read_log(ROOM), ["before", "in its tail", "between"]);
    });
}

/// Returns a voter that has its snapshot, and the fault that holds up its replay.
fn leave_a_voter_replaying(sim: &mut Sim) -> (NodeId, Fault) {
    let [_, third, _] = cast(sim, ROOM);
    let (last, slow) = become_log_only(sim, "in a sound batch");
    fill_the_tail(sim);
    [slow, Fault::Kill(third)].iter().for_each(|fault| sim.heal(fault));
    assert!(
        sim.run_until(ms(1) / 20, secs(20), |sim| report(sim, last).stopped == Some(Replaying))
    );
    let slow = hold_up_a_follower(sim, last);
    fill_the_tail(sim);
    (last, slow)
}

fn rebase_it_again(sim: &mut Sim, last: NodeId) {
    append(sim, ROOM, "in memory");
    sim.run_for(secs(5));
    assert_eq!(report(sim, last).stopped, Some(Replaying));
    fall_behind_and_skip(sim, last, third_beside(sim, last));
}

fn third_beside(sim: &Sim, last: NodeId) -> NodeId {
    let leader = sim.leader(ROOM).unwrap();
    sim.nodes().into_iter().find(|it| ![leader, last].contains(it)).unwrap()
}

#[test]
fn a_voter_that_is_rebased_while_it_replays_keeps_its_tail() {
    each_seed(with_rare_checkpoints(), |sim| {
        let (last, _) = leave_a_voter_replaying(sim);
        rebase_it_again(sim, last);
        fill_the_tail(sim);
        restart_and_recover_alone(sim, last);
        assert_eq!(sim.read_log(ROOM), ["before", "in its tail", "before", "in memory"]);
    });
}

#[test]
fn a_voter_that_is_rebased_while_it_replays_waits_for_the_tail_that_a_checkpoint_is_writing() {
    each_seed(with_rare_checkpoints(), |sim| {
        let (last, slow_reads) = leave_a_voter_replaying(sim);
        let slow_checkpoints = sim.inject(Fault::SlowCheckpoints(last, secs(400)));
        fill_the_tail(sim);
        rebase_it_again(sim, last);
        sim.map().clone().shards().for_each(|shard| sim.allow_divergence(shard));
        let others = sim.nodes().into_iter().filter(|&node| node != last);
        let losses: Vec<_> = others.map(|node| sim.inject(Fault::Wipe(node))).collect();
        // Not its catch-up, or the snapshot that is on its way would still arrive.
        losses.iter().chain([&slow_reads, &slow_checkpoints]).for_each(|fault| sim.heal(fault));
        sim.run_for(secs(500));
        sim.recover_shards();
        sim.run_for(secs(1));
        sim.heal_all();
        sim.run_for(secs(10));
        assert_eq!(sim.read_log(ROOM), ["before", "in its tail", "before", "in memory"]);
    });
}

#[test]
fn a_salvage_keeps_the_last_entry_of_an_earlier_leader_too() {
    each_seed(with_rare_checkpoints(), |sim| {
        let [leader, _, last] = cast(sim, ROOM);
        append(sim, ROOM, "before");
        sim.run_for(ms(200));
        let cut = sim.inject(sim.isolation(last));
        let absence = sim.inject(Fault::Kill(leader));
        sim.heal(&absence);
        sim.run_for(secs(3));
        let leader = sim.leader(ROOM).unwrap();
        let third = sim.nodes().into_iter().find(|it| ![leader, last].contains(it)).unwrap();
        sim.inject(Fault::SlowCatchUp(last, secs(10_000)));
        skip_to_the_leader(sim, last, cut, third);
        append(sim, ShardId(1), "in the bad batch");
        append(sim, ROOM, "also in its tail");
        recover_from_a_damaged_wal(sim, last);
        assert_eq!(sim.read_log(ROOM), ["before"]);
    });
}

/// The node grants no catch-up while its room for gaps is full.
#[test]
fn a_backlog_that_a_rebase_keeps_takes_none_of_the_room_for_gaps() {
    each_seed(with_rare_checkpoints(), |sim| {
        let [_, third, last] = cast(sim, ROOM);
        hold_up_a_follower(sim, last);
        fall_behind_and_skip(sim, last, third);
        let counters = sim.host(last).unwrap().counters();
        assert_eq!(counters.gap_bytes, 0);
        assert!(counters.read_backlog_bytes > 0);
    });
}

/// The error has passed by the time that it reads its state again.
#[test]
fn a_failed_read_does_not_cost_a_log_only_voter_what_it_had_kept() {
    each_seed(with_rare_checkpoints(), |sim| {
        let [_, third, last] = cast(sim, ROOM);
        let slow = hold_up_a_follower(sim, last);
        fall_behind_and_skip(sim, last, third);
        sim.stop_replica(last, ROOM, Damaged);
        sim.heal(&slow);
        // Time enough to have applied them. Until a checkpoint, a restart finds them in the WAL.
        sim.run_for(secs(320));
        fill_the_tail(sim);
        restart_and_recover_alone(sim, last);
        assert_eq!(sim.read_log(ROOM), ["before"]);
    });
}

/// It runs again before the checkpoint that took those entries out of its memory is written.
#[test]
fn a_failed_read_during_a_slow_checkpoint_does_not_cost_a_log_only_voter_what_it_had_kept() {
    each_seed(with_rare_checkpoints(), |sim| {
        let [_, third, last] = cast(sim, ROOM);
        let slow = hold_up_a_follower(sim, last);
        fall_behind_and_skip(sim, last, third);
        sim.stop_replica(last, ROOM, Damaged);
        let slow_checkpoints = sim.inject(Fault::SlowCheckpoints(last, secs(400)));
        fill_the_tail(sim);
        sim.map().clone().shards().for_each(|shard| sim.allow_divergence(shard));
        let others = sim.nodes().into_iter().filter(|&node| node != last);
        let losses: Vec<_> = others.map(|node| sim.inject(Fault::Wipe(node))).collect();
        losses.iter().chain([&slow, &slow_checkpoints]).for_each(|fault| sim.heal(fault));
        sim.run_for(secs(500));
        sim.recover_shards();
        sim.run_for(secs(1));
        sim.heal_all();
        sim.run_for(secs(10));
        assert_eq!(sim.read_log(ROOM), ["before"]);
    });
}

/// That read waits behind scrubs.
#[test]
fn a_replay_does_not_wait_for_a_read_of_what_came_before_the_rebase() {
    each_seed(with_rare_checkpoints(), |sim| {
        let [_, third, _] = cast(sim, ROOM);
        let (last, slow) = become_log_only(sim, "in a sound batch");
        let slow_reads = sim.inject(Fault::SlowReads(last, secs(300)));
        let death = sim.inject(Fault::Kill(last));
        sim.heal(&death);
        sim.run_for(secs(3));
        fill_the_tail(sim);
        [slow_reads, slow, Fault::Kill(third)].iter().for_each(|fault| sim.heal(fault));
        assert!(sim.run_until(ms(10), secs(20), |sim| report(sim, last).stopped.is_none()));
        // The read ends long after the replay.
        sim.run_for(secs(300));
        assert_eq!(sim.peek_log(last, ROOM).unwrap(), ["before", "in its tail"]);
    });
}

/// The tail that it was replaying fails a read after its next rebase, and so is given up.
#[test]
fn a_rescue_does_not_wait_for_entries_that_went_with_a_damaged_tail() {
    each_seed(with_rare_checkpoints(), |sim| {
        let [_, third, _] = cast(sim, ROOM);
        let (last, slow) = become_log_only(sim, "in a sound batch");
        // Its snapshot begins again, and so has "in its tail", which the first may have come too soon for.
        sim.inject(Fault::Reset(sim.leader(ROOM).unwrap(), last));
        sim.run_for(secs(1));
        let text = "in the bad block".repeat(12);
        append(sim, ROOM, &text);
        fill_the_tail(sim);
        sim.damage_block(last, text.as_bytes(), false);
        let slow_reads = sim.inject(Fault::SlowReads(last, secs(300)));
        [&slow, &Fault::Kill(third)].iter().for_each(|fault| sim.heal(fault));
        assert!(
            sim.run_until(ms(10), secs(20), |sim| report(sim, last).stopped == Some(Replaying))
        );
        sim.run_for(secs(5));
        assert_eq!(report(sim, last).stopped, Some(Replaying));
        sim.inject(slow.clone());
        sim.stop_replica(last, ROOM, Damaged);
        fall_behind_and_skip(sim, last, third_beside(sim, last));
        sim.heal(&slow_reads);
        sim.run_for(secs(310));
        // It reads its state again only in a term whose leader has promised no snapshot.
        let (leader, term) = (sim.leader(ROOM).unwrap(), report(sim, last).term);
        let death = sim.inject(Fault::Kill(leader));
        sim.heal(&death);
        assert!(sim.run_until(ms(1) / 10, secs(20), |sim| report(sim, last).term > term));
        sim.map().clone().shards().for_each(|shard| sim.allow_divergence(shard));
        let others = sim.nodes().into_iter().filter(|&node| node != last);
        others.for_each(|node| _ = sim.inject(Fault::Wipe(node)));
        sim.heal_all();
        sim.run_for(secs(10));
        assert_eq!(report(sim, last).stopped, Some(Behind));
        recover(sim);
        assert_eq!(sim.read_log(ROOM), ["before", "in its tail"]);
    });
}

/// After a restart the engine has the first of them, and the WAL the rest.
#[test]
fn a_restarted_voter_waits_for_that_checkpoint_too() {
    each_seed(with_rare_checkpoints(), |sim| {
        let (last, slow_reads) = leave_a_voter_replaying(sim);
        rebase_it_again(sim, last);
        let death = sim.inject(Fault::Kill(last));
        sim.heal(&death);
        sim.run_for(secs(3));
        sim.stop_replica(last, ROOM, Damaged);
        let slow_checkpoints = sim.inject(Fault::SlowCheckpoints(last, secs(1000)));
        fill_the_tail(sim);
        sim.map().clone().shards().for_each(|shard| sim.allow_divergence(shard));
        let others = sim.nodes().into_iter().filter(|&node| node != last);
        let losses: Vec<_> = others.map(|node| sim.inject(Fault::Wipe(node))).collect();
        losses.iter().chain([&slow_reads, &slow_checkpoints]).for_each(|fault| sim.heal(fault));
        sim.run_for(secs(1100));
        sim.recover_shards();
        sim.run_for(secs(1));
        sim.heal_all();
        sim.run_for(secs(10));
        assert_eq!(sim.read_log(ROOM), ["before", "in its tail", "before", "in memory"]);
    });
}

/// Returns a voter with a gap. Only its engine has `text`, which it had not applied at its rebase.
fn store_an_earlier_log(sim: &mut Sim, text: &str) -> (NodeId, [Fault; 2]) {
    let [_, third, last] = cast(sim, ROOM);
    let slow_reads = hold_up_a_follower(sim, last);
    // It fills a block, so that none of the tail lies there.
    let value = format!("{text}{}", "-".repeat(100_000)).into();
    let put = Mutation::Put { key: "key".into(), value };
    let write = sim.new_write(sim.partition_in(ROOM), Vec::new(), vec![put]);
    sim.call(write).unwrap();
    sim.run_for(ms(200));
    let slow_catch_up = fall_behind_and_skip(sim, last, third);
    fill_the_tail(sim);
    (last, [slow_reads, slow_catch_up])
}

/// The sector can be read again long before the rescue.
#[test]
fn a_log_only_voter_tries_again_to_read_back_what_it_had() {
    each_seed(with_rare_checkpoints(), |sim| {
        let (last, [slow_reads, _]) = store_an_earlier_log(sim, "in the bad sector");
        let death = sim.inject(Fault::Kill(last));
        sim.heal(&death);
        sim.damage_block(last, b"in the bad sector", true);
        sim.map().clone().shards().for_each(|shard| sim.allow_divergence(shard));
        let others = sim.nodes().into_iter().filter(|&node| node != last);
        others.for_each(|node| _ = sim.inject(Fault::Wipe(node)));
        sim.heal(&slow_reads);
        sim.run_for(secs(320));
        sim.mend_sectors(last);
        sim.run_for(secs(120));
        recover(sim);
        assert_eq!(sim.read_log(ROOM), ["before"]);
    });
}

#[test]
fn a_rescue_goes_on_without_entries_that_a_log_only_voter_can_never_read_back() {
    each_seed(with_rare_checkpoints(), |sim| {
        let (last, [slow_reads, _]) = store_an_earlier_log(sim, "in the bad sector");
        let death = sim.inject(Fault::Kill(last));
        sim.heal(&death);
        sim.damage_block(last, b"in the bad sector", true);
        sim.map().clone().shards().for_each(|shard| sim.allow_divergence(shard));
        let others = sim.nodes().into_iter().filter(|&node| node != last);
        others.for_each(|node| _ = sim.inject(Fault::Wipe(node)));
        sim.heal(&slow_reads);
        sim.run_for(secs(440));
        recover(sim);
        append(sim, ROOM, "afterwards");
        assert_eq!(sim.read_log(ROOM), ["afterwards"]);
    });
}

/// That read began before its snapshot came, and ends while it replays. The bad block holds none of the tail.
#[test]
fn a_late_failure_of_that_read_does_not_cost_it_its_tail() {
    each_seed(with_rare_checkpoints(), |sim| {
        let (last, [slow_reads, slow_catch_up]) = store_an_earlier_log(sim, "in the bad block");
        let death = sim.inject(Fault::Kill(last));
        sim.heal(&death);
        sim.damage_block(last, b"in the bad block", false);
        sim.run_for(secs(3));
        fill_the_tail(sim);
        let third = third_beside(sim, last);
        [&slow_reads, &slow_catch_up, &Fault::Kill(third)].iter().for_each(|fault| sim.heal(fault));
        let is_replaying = |sim: &mut Sim| report(sim, last).stopped == Some(Replaying);
        assert!(sim.run_until(ms(1) / 20, secs(20), is_replaying));
        let slow_reads = sim.inject(Fault::SlowReads(last, secs(3000)));
        sim.inject(slow_catch_up);
        append(sim, ROOM, "after its snapshot");
        fill_the_tail(sim);
        sim.heal(&slow_reads);
        sim.run_for(secs(320));
        fill_the_tail(sim);
        restart_and_recover_alone(sim, last);
        assert_eq!(sim.read_log(ROOM), ["before", "in its tail", "after its snapshot"]);
    });
}
