//! A replica that is too far behind to wait for votes with its log alone.

use flotilla_multiraft::{ShardReport, StopReason};
use flotilla_shard::Slot;
use flotilla_sim::{
    Fault, Rare, Restore, Seed, Shape, Sim, ms, secs, with_and_without_a_stamp_file,
};
use flotilla_types::{Mutation, NodeId};

use crate::open_outages::{outrun_the_log, with_a_short_log};
use crate::{ROOM, append, append_many, cast, each_seed, tell};

fn report(sim: &Sim, node: NodeId) -> ShardReport {
    sim.host(node).unwrap().shard_report(ROOM).unwrap()
}

fn is_log_only(sim: &Sim, node: NodeId) -> bool {
    report(sim, node).log_only.is_some()
}

fn restart(sim: &mut Sim, node: NodeId) {
    let crash = sim.inject(Fault::PowerLoss(node));
    sim.heal(&crash);
}

fn restart_process(sim: &mut Sim, node: NodeId) {
    crate::disks::bounce(sim, Fault::Kill(node));
}

fn takes_a_write_within(sim: &mut Sim, seconds: u64) -> bool {
    let write = sim.new_append(ROOM, "probe");
    sim.run_until(ms(50), secs(seconds), |sim| {
        sim.leader(ROOM).into_iter().for_each(|leader| sim.send_to(leader, write));
        sim.is_acknowledged(write)
    })
}

/// The only follower that is up may not skip. That writes then wait is a known issue, which
/// `tests/repair.rs` shows. What matters here is that none is taken without all that came before.
fn takes_no_write_ahead_of(sim: &mut Sim, follower: NodeId) {
    let committed = sim.replicas(ROOM).map(|(_, it)| it.committed).max().unwrap();
    assert!(!takes_a_write_within(sim, 10) || report(sim, follower).applied >= committed);
}

/// `node` misses 100 writes, and catches up on none of them until the fault is healed.
pub fn leave_behind(sim: &mut Sim, node: NodeId) -> Fault {
    let slow = sim.inject(Fault::SlowCatchUp(node, secs(10_000)));
    let absence = sim.inject(Fault::Kill(node));
    append_many(sim, ROOM, 100);
    sim.heal(&absence);
    sim.run_for(secs(1));
    slow
}

struct Scene {
    gone: NodeId,
    complete: NodeId,
    log_only: NodeId,
    loss: Fault,
    slow: Fault,
}

fn make_a_log_only_voter(sim: &mut Sim) -> Scene {
    let [gone, complete, log_only] = cast(sim, ROOM);
    let slow = leave_behind(sim, log_only);
    let loss = sim.inject(Fault::PowerLoss(gone));
    assert!(takes_a_write_within(sim, 2));
    assert!(is_log_only(sim, log_only));
    Scene { gone, complete, log_only, loss, slow }
}

#[test]
fn writes_resume_within_two_seconds_though_the_only_other_replica_cannot_catch_up() {
    for victim in 0..2 {
        tell(Shape::plain(3, 2), |sim| {
            let nodes = cast(sim, ROOM);
            let slow = leave_behind(sim, nodes[2]);
            sim.inject(Fault::PowerLoss(nodes[victim]));
            assert!(takes_a_write_within(sim, 2));
            assert!(sim.host(nodes[2]).unwrap().counters().log_only > 0);
            assert!(is_log_only(sim, nodes[2]));
            assert_eq!(sim.read_log(ROOM).len(), 101);

            // It is refilled under load, without the third.
            sim.start_load();
            sim.heal(&slow);
            assert!(sim.run_until(ms(100), secs(5), |sim| report(sim, nodes[2]).stopped.is_none()));
        });
    }
}

/// It is killed before it learns that its last write is committed, and the others go on in a later term.
#[test]
fn a_voter_keeps_its_last_write_for_a_recovery_though_a_rebase_cannot_prove_it() {
    each_seed(with_a_short_log(), |sim| {
        let [leader, other, voter] = cast(sim, ROOM);
        let absence = sim.inject(Fault::Kill(other));
        append(sim, ROOM, "on the leader and the voter");
        let crash = sim.inject(Fault::Kill(voter));
        sim.inject(Fault::SlowCatchUp(voter, secs(10_000)));
        restart_process(sim, leader);
        sim.heal(&absence);
        outrun_the_log(sim);
        sim.inject(Fault::Kill(other));
        sim.heal(&crash);
        assert!(takes_a_write_within(sim, 5) && is_log_only(sim, voter));

        let offers_it = |sim: &Sim| {
            let (_, state) = report(sim, voter).log_only.unwrap();
            let log = sim.host(voter).unwrap().stored_log(ROOM, state).unwrap();
            let is_it = |command: &[u8]| command.windows(13).any(|it| it == b"and the voter");
            log.is_unproven && log.read().unwrap().unwrap().iter().any(|it| is_it(&it.1))
        };
        assert!(offers_it(sim), "from its memory");
        restart_process(sim, voter);
        assert!(offers_it(sim), "from its WAL");
        let checkpoints = sim.checkpoints(voter);
        while sim.checkpoints(voter) < checkpoints + 2 {
            append_many(sim, ROOM, 10);
        }
        restart_process(sim, voter);
        assert!(offers_it(sim), "from a checkpoint");
        sim.finish();
    });
}

/// Some of its first tail is in the engine by then, and the rest only in its WAL.
#[test]
fn a_voter_that_is_rebased_twice_keeps_its_first_tail_for_a_recovery() {
    each_seed(Shape { stamp_file: true, ..Shape::plain(3, 1) }, |sim| {
        let Scene { gone, log_only, loss, .. } = make_a_log_only_voter(sim);
        let (checkpoints, mut written) = (sim.checkpoints(log_only), 0);
        while sim.checkpoints(log_only) < checkpoints + 2 {
            append(sim, ROOM, &format!("first tail {written:0200}"));
            written += 1;
        }
        let crash = sim.inject(Fault::Kill(log_only));
        sim.heal(&loss);
        sim.run_for(secs(5));
        append_many(sim, ROOM, 100);
        sim.run_for(secs(5));
        sim.inject(Fault::Kill(gone));
        let rebases = sim.coverage().count(Rare::Rebased);
        sim.heal(&crash);
        assert!(takes_a_write_within(sim, 10) && sim.coverage().count(Rare::Rebased) > rebases);

        for _ in 0..3 {
            let (mut after, mut found) = (report(sim, log_only).log_only.unwrap().1, 0);
            let host = sim.host(log_only).unwrap();
            while let Some(part) = host.stored_log(ROOM, after).unwrap().read().unwrap()
                && let Some(&(last, _)) = part.last()
            {
                let is_ours = |command: &[u8]| command.windows(10).any(|it| it == b"first tail");
                (after, found) = (last, found + part.iter().filter(|it| is_ours(&it.1)).count());
            }
            assert_eq!(found, written);
            restart_process(sim, log_only);
            sim.run_for(secs(5));
            append_many(sim, ROOM, 50);
        }
        sim.finish();
    });
}

#[test]
fn a_short_catch_up_is_waited_for() {
    tell(Shape::plain(3, 2), |sim| {
        let [leader, _, behind] = cast(sim, ROOM);
        let absence = sim.inject(Fault::Kill(behind));
        append_many(sim, ROOM, 30);
        sim.inject(Fault::Kill(leader));
        sim.heal(&absence);
        assert!(takes_a_write_within(sim, 2));
        assert_eq!(sim.coverage().count(Rare::Rebased), 0);
    });
}

#[test]
fn a_stall_that_the_leader_shares_turns_no_catch_up_into_a_snapshot() {
    for count in [2, 3] {
        tell(Shape::plain(3, 2), |sim| {
            let [leader, other, behind] = cast(sim, ROOM);
            leave_behind(sim, behind);
            let stalled = [leader, other, behind].into_iter().take(count);
            let stalls: Vec<_> = stalled.map(|node| sim.inject(Fault::HungDisk(node))).collect();
            assert!(!takes_a_write_within(sim, 10));
            stalls.iter().for_each(|stall| sim.heal(stall));
            assert!(takes_a_write_within(sim, 3));
            sim.run_for(secs(3));
            assert_eq!(sim.coverage().count(Rare::Rebased), 0);
        });
    }
}

#[test]
fn a_log_only_voter_stays_on_the_fast_path_and_its_memory_stays_flat() {
    let shape = Shape::plain(3, 1);
    let most_bytes = 2 * shape.config.checkpoint_bytes as u64 / 200;
    tell(shape, |sim| {
        let Scene { log_only, .. } = make_a_log_only_voter(sim);
        sim.run_for(secs(2));
        let before = sim.host(log_only).unwrap().counters();
        let fast_writes = sim.coverage().count(Rare::FastWrite);
        append_many(sim, ROOM, 1000);

        let (after, replica) = (sim.host(log_only).unwrap().counters(), report(sim, log_only));
        assert!(sim.coverage().count(Rare::FastWrite) >= fast_writes + 1000);
        assert_eq!(after.exceptions, before.exceptions);
        assert!(after.visits < before.visits + 100, "{after:?}");
        assert!(replica.last_index - replica.applied < most_bytes && after.cached_bytes < 5000);
    });
}

fn a_log_only_voter_passes_on_what_only_its_disk_has(stamp_file: bool) {
    // From the WAL, and then so much that it must come from the engine.
    for writes in [10, 500] {
        tell(Shape { stamp_file, ..Shape::plain(3, 2) }, |sim| {
            let Scene { complete, log_only, loss, slow, .. } = make_a_log_only_voter(sim);
            append_many(sim, ROOM, writes);
            let wipe = sim.inject(Fault::Wipe(complete));
            restart(sim, log_only);
            sim.heal(&slow);
            sim.heal(&loss);
            sim.vouch_after_refusal(ROOM);
            assert!(takes_a_write_within(sim, 5));
            assert_eq!(sim.read_log(ROOM).len(), 102 + writes);
            sim.heal(&wipe);
        });
    }
}
with_and_without_a_stamp_file!(a_log_only_voter_passes_on_what_only_its_disk_has);

fn a_voter_replays_what_it_stored_while_its_snapshot_was_on_the_way_through_any_power_loss(
    stamp_file: bool,
) {
    let mut struck = 0;
    for steps in 1..40 {
        let sim = &mut Sim::new(Seed(steps), Shape { stamp_file, ..Shape::plain(3, 1) });
        let Scene { log_only, slow, .. } = make_a_log_only_voter(sim);
        sim.run_for(secs(2));
        append_many(sim, ROOM, 500);
        sim.start_load();
        sim.heal(&slow);
        let is_replaying =
            |sim: &mut Sim| report(sim, log_only).stopped == Some(StopReason::Replaying);
        assert!(sim.run_until(ms(1), secs(5), is_replaying));
        sim.run_for(ms(steps));
        struck += u32::from(is_replaying(sim));
        restart(sim, log_only);
        sim.vouch_after_refusal(ROOM);
        assert!(takes_a_write_within(sim, 3));
        sim.finish();
    }
    assert!(struck >= 10, "{struck}");
}
with_and_without_a_stamp_file!(
    a_voter_replays_what_it_stored_while_its_snapshot_was_on_the_way_through_any_power_loss
);

fn no_second_voter_becomes_log_only_whoever_leads_and_whoever_has_restarted(stamp_file: bool) {
    for (restarts, leads) in [(false, false), (true, false), (true, true)] {
        tell(Shape { stamp_file, ..Shape::plain(3, 2) }, |sim| {
            let Scene { gone, complete, log_only, loss, .. } = make_a_log_only_voter(sim);
            let laggard = if leads { complete } else { gone };
            if leads {
                sim.heal(&loss);
                sim.run_for(secs(5));
            }
            leave_behind(sim, laggard);
            sim.inject(Fault::Kill(log_only));
            if restarts {
                restart(sim, gone);
                restart(sim, complete);
                sim.vouch_after_refusal(ROOM);
            }
            takes_no_write_ahead_of(sim, laggard);
            assert!(!is_log_only(sim, laggard));
        });
    }
}
with_and_without_a_stamp_file!(
    no_second_voter_becomes_log_only_whoever_leads_and_whoever_has_restarted
);

fn a_voter_that_has_been_refilled_lets_another_become_log_only(stamp_file: bool) {
    tell(Shape { stamp_file, ..Shape::plain(3, 2) }, |sim| {
        let Scene { gone, complete, log_only, .. } = make_a_log_only_voter(sim);
        sim.heal_all();
        sim.wait_until_settled();
        leave_behind(sim, gone);
        restart(sim, complete);
        sim.inject(Fault::Kill(log_only));
        sim.vouch_after_refusal(ROOM);
        assert!(takes_a_write_within(sim, 3));
    });
}
with_and_without_a_stamp_file!(a_voter_that_has_been_refilled_lets_another_become_log_only);

#[test]
fn a_replica_on_an_old_or_empty_disk_catches_up_before_it_votes() {
    for (is_wiped, strict_rejoin) in [(false, false), (false, true), (true, false)] {
        tell(Shape { strict_rejoin, ..Shape::plain(3, 2) }, |sim| {
            let [_, other, victim] = cast(sim, ROOM);
            sim.back_up(victim);
            append_many(sim, ROOM, 100);
            sim.inject(Fault::SlowCatchUp(victim, secs(10_000)));
            let fault =
                if is_wiped { Fault::Wipe(victim) } else { Fault::Restore(victim, Restore::Files) };
            sim.inject(fault.clone());
            sim.heal(&fault);
            sim.run_for(secs(3));
            sim.inject(Fault::Kill(other));
            assert!(!takes_a_write_within(sim, 10));
            assert_eq!(sim.coverage().count(Rare::Rebased), 0);
            if strict_rejoin {
                sim.heal_all();
                sim.vouch_after_refusal(ROOM);
                assert!(takes_a_write_within(sim, 5));
            }
        });
    }
}

#[test]
fn a_replica_that_cannot_know_its_disk_to_be_its_own_does_not_skip() {
    tell(Shape { strict_rejoin: true, ..Shape::plain(3, 2) }, |sim| {
        let [_, other, rejoining] = cast(sim, ROOM);
        leave_behind(sim, rejoining);
        sim.run_for(secs(3));
        sim.inject(Fault::Kill(other));
        takes_no_write_ahead_of(sim, rejoining);
        assert_eq!(sim.coverage().count(Rare::Rebased), 0);
    });
}

#[test]
fn a_damaged_replica_keeps_its_group_going_for_as_long_as_its_refill_takes() {
    let mut shape = Shape::plain(3, 2);
    shape.config.shard_backlog_bytes = 2000;
    tell(shape, |sim| {
        let [_, damaged, absent] = cast(sim, ROOM);
        sim.inject(Fault::SlowCatchUp(damaged, secs(10_000)));
        sim.inject(Fault::Kill(absent));
        sim.stop_replica(damaged, ROOM, StopReason::Damaged);
        sim.run_for(secs(1));
        append_many(sim, ROOM, 500);
        assert!(is_log_only(sim, damaged));
    });
}

#[test]
fn a_rescue_from_a_log_only_voter_goes_on_from_its_old_state() {
    each_seed(Shape::plain(3, 1), |sim| {
        append(sim, ROOM, "old");
        sim.run_for(secs(40));
        let Scene { gone, complete, log_only, .. } = make_a_log_only_voter(sim);
        sim.run_for(secs(40));
        sim.map().clone().shards().for_each(|shard| sim.allow_divergence(shard));
        sim.inject(Fault::Wipe(gone));
        sim.inject(Fault::Wipe(complete));
        restart(sim, log_only);
        sim.heal_all();
        sim.run_for(secs(5));
        assert!(sim.recover_shards() > 0);
        sim.run_for(secs(5));
        restart(sim, log_only);
        sim.wait_until_settled();
        assert_eq!(sim.read_log(ROOM), ["old"]);
    });
}

#[test]
fn a_voter_that_replays_more_slowly_than_it_is_written_to_keeps_its_tail_on_disk() {
    [false, true].into_iter().for_each(replay_more_slowly_than_the_writes_come);
}

fn replay_more_slowly_than_the_writes_come(needs_snapshot: bool) {
    let mut sim = Sim::new(Seed(0), Shape::plain(3, 1).with_checkpoints_of(1 << 20));
    let Scene { log_only, slow, .. } = make_a_log_only_voter(&mut sim);
    let increment = |sim: &mut Sim, key: u32| {
        let increment = Mutation::Increment { key: format!("{key:0200}").into(), delta: 1 };
        let write = sim.new_write(sim.partition_in(ROOM), Vec::new(), vec![increment]);
        sim.send_to(sim.leader(ROOM).unwrap(), write);
        sim.run_for(ms(2));
    };
    (0..500).for_each(|key| increment(&mut sim, key));
    sim.run_for(secs(40));
    let old = slot(&sim, log_only);
    if needs_snapshot {
        sim.stop_replica(log_only, ROOM, StopReason::Damaged);
        sim.run_for(ms(500));
    }
    // So little follows the snapshot that the replay begins near its end.
    (0..20).for_each(|key| increment(&mut sim, key));
    sim.inject(Fault::SlowReads(log_only, secs(30)));
    sim.heal(&slow);
    sim.run_for(secs(1));
    for key in 0..3000 {
        increment(&mut sim, key % 500);
        let replica = report(&sim, log_only);
        assert!(replica.last_index - replica.applied < 1500, "{replica:?}");
    }
    assert_eq!(report(&sim, log_only).stopped, Some(StopReason::Replaying));
    assert_eq!(slot(&sim, log_only) != old, needs_snapshot);
    sim.finish();
}

#[test]
fn a_bad_block_in_its_tail_does_not_keep_a_busy_voter_log_only() {
    tell(Shape::plain(3, 1), |sim| {
        let Scene { log_only, slow, .. } = make_a_log_only_voter(sim);
        let text = "in the bad block".repeat(12);
        (0..100).for_each(|_| append(sim, ROOM, &text));
        sim.damage_block(log_only, text.as_bytes(), false);
        sim.heal(&slow);
        // So that a checkpoint comes between the capture of any snapshot and its arrival.
        sim.inject(Fault::SlowCatchUp(log_only, ms(100)));
        let is_complete = (0..100).any(|_| {
            append_many(sim, ROOM, 20);
            report(sim, log_only).stopped.is_none()
        });
        assert!(is_complete, "{:?}", sim.host(log_only).unwrap().counters());
    });
}

/// Both followers are log-only, with 100 records in their tails, and the leader's disk is lost.
fn leave_only_tails(sim: &mut Sim) -> [NodeId; 2] {
    let [leader, followers @ ..] = cast(sim, ROOM);
    for node in followers {
        sim.inject(Fault::SlowCatchUp(node, secs(10_000)));
        // A read fails, and would succeed the next time.
        sim.stop_replica(node, ROOM, StopReason::Damaged);
    }
    sim.run_for(secs(1));
    append_many(sim, ROOM, 100);
    sim.inject(Fault::Wipe(leader));
    followers.into_iter().for_each(|node| restart(sim, node));
    sim.heal_all();
    followers
}

#[test]
fn a_rescue_keeps_the_tail_of_a_voter_that_skipped_nothing() {
    each_seed(Shape::plain(3, 1), |sim| {
        let followers = leave_only_tails(sim);
        sim.map().clone().shards().for_each(|shard| sim.allow_divergence(shard));
        // Before either has read its state again.
        let are_up = |sim: &mut Sim| sim.nodes().iter().all(|&node| sim.host(node).is_some());
        assert!(sim.run_until(ms(10), secs(1), are_up));
        assert!(followers.iter().all(|&node| is_log_only(sim, node)));
        assert!(sim.recover_shards() > 0);
        sim.wait_until_settled();
        assert_eq!(sim.read_log(ROOM).len(), 100);
    });
}

fn voters_that_skipped_nothing_need_no_rescue_once_they_can_read_their_state_again(
    stamp_file: bool,
) {
    tell(Shape { stamp_file, ..Shape::plain(3, 1) }, |sim| {
        leave_only_tails(sim);
        sim.vouch_after_refusal(ROOM);
        assert!(takes_a_write_within(sim, 5));
        assert_eq!(sim.read_log(ROOM).len(), 101);
    });
}
with_and_without_a_stamp_file!(
    voters_that_skipped_nothing_need_no_rescue_once_they_can_read_their_state_again
);

#[test]
fn a_rescue_does_not_go_on_from_an_old_state_that_a_power_loss_could_take_back() {
    each_seed(Shape::plain(3, 1).with_checkpoints_of(4 << 20), |sim| {
        let [gone, complete, log_only] = cast(sim, ROOM);
        append(sim, ROOM, "old");
        sim.run_for(secs(1));
        sim.inject(Fault::SlowCatchUp(log_only, secs(10_000)));
        let cut = sim.inject(sim.isolation(log_only));
        append_many(sim, ROOM, 100);
        sim.heal(&cut);
        sim.run_for(secs(1));
        sim.inject(Fault::PowerLoss(gone));
        assert!(takes_a_write_within(sim, 2) && is_log_only(sim, log_only));
        sim.run_for(secs(3));
        let old = sim.peek_log(log_only, ROOM).unwrap();

        sim.map().clone().shards().for_each(|shard| sim.allow_divergence(shard));
        for node in [gone, complete] {
            let wipe = sim.inject(Fault::Wipe(node));
            sim.heal(&wipe);
        }
        assert!(sim.run_until(secs(2), secs(60), |sim| {
            sim.recover_shards();
            sim.leader(ROOM).is_some()
        }));
        sim.heal_all();
        assert_eq!(sim.read_log(ROOM), old);
        restart(sim, log_only);
        sim.wait_until_settled();
        for node in sim.nodes() {
            assert_eq!(sim.peek_log(node, ROOM).unwrap().len(), old.len(), "on node {node}");
        }
    });
}

#[test]
fn recover_waits_while_a_damaged_voter_passes_on_its_log_from_before_the_damage() {
    tell(Shape::plain(3, 1).with_checkpoints_of(4 << 20), |sim| {
        append(sim, ROOM, "old");
        sim.run_for(secs(40));
        let [leader, damaged, behind] = cast(sim, ROOM);
        let slow = sim.inject(Fault::SlowCatchUp(damaged, secs(10_000)));
        let absence = sim.inject(Fault::Kill(behind));
        append_many(sim, ROOM, 100);
        sim.run_for(secs(3));
        sim.spoil(damaged, ROOM, StopReason::Damaged);
        sim.stop_replica(damaged, ROOM, StopReason::Damaged);
        sim.run_for(secs(1));
        sim.inject(Fault::Kill(leader));
        sim.heal(&absence);
        sim.run_for(secs(6));
        assert_eq!(sim.leader(ROOM), Some(damaged));
        assert!(is_log_only(sim, damaged));
        assert_eq!(sim.recover_shards(), 0);
        sim.heal(&slow);
        assert!(takes_a_write_within(sim, 5));
    });
}

#[test]
fn recover_uses_a_copy_that_neither_of_two_damaged_voters_can_bring_up_to_date() {
    each_seed(Shape::plain(3, 1), |sim| {
        let [leader, damaged, behind] = cast(sim, ROOM);
        append(sim, ROOM, "old");
        sim.run_for(secs(3));
        let absence = sim.inject(Fault::Kill(behind));
        append_many(sim, ROOM, 200);
        sim.inject(Fault::SlowCatchUp(damaged, secs(10_000)));
        for node in [damaged, leader] {
            sim.spoil(node, ROOM, StopReason::Damaged);
            sim.stop_replica(node, ROOM, StopReason::Damaged);
            sim.run_for(secs(1));
        }
        sim.heal(&absence);
        sim.run_for(secs(10));
        sim.allow_divergence(ROOM);
        assert_eq!(sim.recover_shards(), 1);
        sim.run_for(secs(2));
        assert_eq!(sim.read_log(ROOM), ["old"]);
    });
}

fn a_damaged_leader_makes_way_for_a_log_only_voter_whose_tail_the_third_needs(stamp_file: bool) {
    tell(Shape { stamp_file, ..Shape::plain(3, 1) }, |sim| {
        let Scene { complete, log_only, loss, .. } = make_a_log_only_voter(sim);
        append_many(sim, ROOM, 300);
        sim.inject(Fault::Kill(log_only));
        sim.spoil(complete, ROOM, StopReason::Damaged);
        sim.stop_replica(complete, ROOM, StopReason::Damaged);
        sim.heal(&loss);
        sim.vouch_after_refusal(ROOM);
        sim.run_for(secs(5));
        assert_eq!(sim.leader(ROOM), Some(complete));
        sim.heal_all();
        assert!(takes_a_write_within(sim, 5));
    });
}
with_and_without_a_stamp_file!(
    a_damaged_leader_makes_way_for_a_log_only_voter_whose_tail_the_third_needs
);

/// A WAL that holds all that a story writes.
fn with_a_long_log() -> Shape {
    let mut shape = Shape::plain(3, 1);
    shape.log.cap_bytes = 64 << 20;
    shape
}

fn becomes_complete_within(sim: &mut Sim, node: NodeId, seconds: u64) -> bool {
    sim.run_until(ms(1), secs(seconds), |sim| report(sim, node).stopped.is_none())
}

/// A snapshot comes in a new slot.
fn slot(sim: &Sim, node: NodeId) -> Slot {
    report(sim, node).slot
}

fn increment(sim: &mut Sim, key: u32) {
    let increment = Mutation::Increment { key: format!("{key:0200}").into(), delta: 1 };
    let write = sim.new_write(sim.partition_in(ROOM), Vec::new(), vec![increment]);
    sim.call(write).expect("the increment is acknowledged");
}

#[test]
fn what_a_voter_skipped_comes_from_the_log_and_its_tail_is_then_dropped() {
    tell(with_a_long_log(), |sim| {
        let Scene { log_only, slow, .. } = make_a_log_only_voter(sim);
        let old = slot(sim, log_only);
        append_many(sim, ROOM, 200);
        assert!(sim.stores_a_tail(log_only, ROOM));
        sim.heal(&slow);
        assert!(becomes_complete_within(sim, log_only, 3));
        assert_eq!(slot(sim, log_only), old);
        sim.run_for(secs(40));
        assert!(!sim.stores_a_tail(log_only, ROOM));
        restart(sim, log_only);
        sim.run_for(secs(3));
        assert_eq!(sim.peek_log(log_only, ROOM).unwrap().len(), 301);
    });
}

fn a_gap_is_filled_through_any_power_loss(stamp_file: bool) {
    for steps in 0..60 {
        let sim = &mut Sim::new(Seed(steps), Shape { stamp_file, ..with_a_long_log() });
        let Scene { complete, log_only, slow, .. } = make_a_log_only_voter(sim);
        let old = slot(sim, log_only);
        sim.start_load();
        sim.heal(&slow);
        let before = report(sim, log_only).gap_filled_to;
        assert!(sim.run_until(ms(1), secs(3), |sim| report(sim, log_only).gap_filled_to != before));
        sim.run_for(ms(steps * steps / 8));
        restart(sim, if steps % 3 == 0 { complete } else { log_only });
        sim.vouch_after_refusal(ROOM);
        assert!(takes_a_write_within(sim, 3) && becomes_complete_within(sim, log_only, 5));
        assert_eq!(slot(sim, log_only), old);
        sim.finish();
    }
}
with_and_without_a_stamp_file!(a_gap_is_filled_through_any_power_loss);

/// Its peers stop doubting it, and one of them may then skip the same entries.
#[test]
fn a_voter_that_has_filled_its_gap_is_complete_only_once_its_state_is_saved() {
    tell(
        Shape { checkpoint_time: ms(500), ..Shape::plain(3, 1).with_checkpoints_of(4 << 20) },
        |sim| {
            let Scene { complete, log_only, slow, .. } = make_a_log_only_voter(sim);
            sim.heal(&slow);
            assert!(becomes_complete_within(sim, log_only, 3));
            sim.run_for(ms(20));
            let absence = sim.inject(Fault::Kill(complete));
            restart(sim, log_only);
            sim.run_for(secs(2));
            assert!(sim.peek_log(log_only, ROOM).unwrap().len() >= 100);
            sim.heal(&absence);
        },
    );
}

fn a_damaged_voter_fills_a_gap_whichever_of_the_two_leads_and_recover_waits_for_that(
    stamp_file: bool,
) {
    let mut first_leaders = [0, 0];
    for seed in 0..6 {
        let sim = &mut Sim::new(Seed(seed), Shape { stamp_file, ..with_a_long_log() });
        append(sim, ROOM, "old");
        sim.run_for(secs(40));
        let Scene { complete, log_only, slow, .. } = make_a_log_only_voter(sim);
        sim.spoil(complete, ROOM, StopReason::Damaged);
        // What is on its way must not be all that it needs.
        restart(sim, log_only);
        sim.vouch_after_refusal(ROOM);
        sim.run_for(secs(2));
        if seed % 2 == 1 {
            // The leader loses an entry that its follower has synced.
            let (hang, write) = (sim.inject(Fault::HungDisk(complete)), sim.new_append(ROOM, "x"));
            sim.send_to(complete, write);
            sim.run_for(ms(50));
            let outage = sim.inject(Fault::PowerLoss(complete));
            [hang, outage].iter().for_each(|fault| sim.heal(fault));
        }
        sim.stop_replica(complete, ROOM, StopReason::Damaged);
        if seed % 2 == 1 {
            sim.vouch_after_refusal(ROOM);
        }
        assert!(sim.run_until(ms(1), secs(5), |sim| sim.leader(ROOM).is_some()));
        first_leaders[usize::from(sim.leader(ROOM) == Some(log_only))] += 1;
        for _ in 0..20 {
            assert_eq!(sim.recover_shards(), 0);
            sim.run_for(ms(300));
        }
        sim.heal(&slow);
        assert!(takes_a_write_within(sim, 5));
        assert!(sim.read_log(ROOM).len() >= 103);
        sim.finish();
    }
    assert!(!first_leaders.contains(&0), "{first_leaders:?}");
}
with_and_without_a_stamp_file!(
    a_damaged_voter_fills_a_gap_whichever_of_the_two_leads_and_recover_waits_for_that
);

fn a_gap_that_the_log_no_longer_has_is_left_to_a_snapshot(stamp_file: bool) {
    tell(Shape { stamp_file, ..Shape::plain(3, 1) }, |sim| {
        let Scene { log_only, slow, .. } = make_a_log_only_voter(sim);
        let old = slot(sim, log_only);
        append_many(sim, ROOM, 500);
        restart(sim, log_only);
        sim.vouch_after_refusal(ROOM);
        sim.heal(&slow);
        sim.run_for(secs(3));
        assert!(becomes_complete_within(sim, log_only, 3));
        assert_ne!(slot(sim, log_only), old);
    });
}
with_and_without_a_stamp_file!(a_gap_that_the_log_no_longer_has_is_left_to_a_snapshot);

#[test]
fn a_voter_whose_old_state_cannot_be_read_is_sent_a_snapshot() {
    tell(with_a_long_log(), |sim| {
        let [_, absent, behind] = cast(sim, ROOM);
        let old = slot(sim, behind);
        increment(sim, 0);
        sim.run_for(secs(40));
        sim.spoil(behind, ROOM, StopReason::Damaged);
        let slow = leave_behind(sim, behind);
        increment(sim, 0);
        sim.inject(Fault::Kill(absent));
        assert!(takes_a_write_within(sim, 2) && is_log_only(sim, behind));
        sim.heal(&slow);
        assert!(becomes_complete_within(sim, behind, 3));
        assert_ne!(slot(sim, behind), old);
    });
}

#[test]
fn a_voter_that_applies_its_gap_slowly_holds_little_of_it_in_memory() {
    let mut shape = with_a_long_log();
    shape.config.shard_backlog_bytes = 4 << 10;
    let most_bytes = 2 * shape.config.checkpoint_bytes as u64;
    let sim = &mut Sim::new(Seed(0), shape);
    let [_, absent, behind] = cast(sim, ROOM);
    let old = slot(sim, behind);
    (0..200).for_each(|key| increment(sim, key));
    sim.run_for(secs(40));
    let slow = sim.inject(Fault::SlowCatchUp(behind, secs(10_000)));
    let absence = sim.inject(Fault::Kill(behind));
    (0..2000).for_each(|key| increment(sim, key % 200));
    sim.heal(&absence);
    sim.inject(Fault::Kill(absent));
    assert!(takes_a_write_within(sim, 3) && is_log_only(sim, behind));
    let reads = sim.inject(Fault::SlowReads(behind, secs(20)));
    sim.heal(&slow);
    sim.run_for(secs(10));
    let waiting = sim.host(behind).unwrap().counters().gap_bytes;
    assert!((1..most_bytes).contains(&waiting), "{waiting}");
    sim.heal(&reads);
    assert!(becomes_complete_within(sim, behind, 30));
    assert_eq!(slot(sim, behind), old);
    sim.finish();
}

/// The first leader logs a write that no other disk gets, and sends it to a voter that cannot catch
/// up. The second replaces it. Returns them in that order, and the delay of the catch-up.
fn replace_an_entry_that_is_on_its_way(sim: &mut Sim) -> ([NodeId; 3], Fault) {
    let [first, second, behind] = cast(sim, ROOM);
    let slow = sim.inject(Fault::SlowCatchUp(behind, secs(10_000)));
    let absence = sim.inject(Fault::Kill(behind));
    append_many(sim, ROOM, 30);
    sim.heal(&absence);
    sim.run_for(secs(1));
    let cut = sim.inject(Fault::partition(&[first], &[second]));
    let write = sim.new_append(ROOM, "replaced");
    sim.send_to(first, write);
    sim.run_for(ms(200));
    let reset = sim.inject(Fault::Reset(first, second));
    let pause = sim.inject(Fault::Pause(first));
    assert!(sim.run_until(ms(1), secs(5), |sim| report(sim, second).leader == Some(second)));
    [reset, cut, pause].iter().for_each(|fault| sim.heal(fault));
    append_many(sim, ROOM, 5);
    assert!(!is_log_only(sim, behind));
    ([first, second, behind], slow)
}

fn has_all_but_the_replaced_entry(sim: &mut Sim, node: NodeId, old: Slot) {
    assert!(becomes_complete_within(sim, node, 10));
    assert_eq!(slot(sim, node), old);
    sim.run_for(secs(40));
    let log = sim.read_log(ROOM);
    assert!(log.iter().all(|record| record != "replaced"));
    assert_eq!(sim.peek_log(node, ROOM), Some(log));
}

fn with_a_long_log_and_no_cache() -> Shape {
    let mut shape = with_a_long_log();
    shape.config.entry_cache_bytes = 0;
    shape
}

#[test]
fn a_gap_is_not_taken_from_a_leader_of_an_earlier_term() {
    tell(with_a_long_log_and_no_cache(), |sim| {
        let ([first, second, behind], slow) = replace_an_entry_that_is_on_its_way(sim);
        let old = slot(sim, behind);
        sim.inject(Fault::Pause(first));
        assert!(takes_a_write_within(sim, 5) && is_log_only(sim, behind));
        let before = report(sim, behind).gap_filled_to;
        let received = |sim: &Sim| sim.host(behind).unwrap().counters().catch_up_bytes_received;
        // Only what the first leader sent arrives.
        let (cut, bytes) = (sim.inject(Fault::one_way(&[second], &[behind])), received(sim));
        sim.heal(&slow);
        sim.run_for(ms(100));
        assert!(received(sim) > bytes);
        assert_eq!(report(sim, behind).gap_filled_to, before);
        sim.heal(&cut);
        has_all_but_the_replaced_entry(sim, behind, old);
    });
}

fn a_gap_is_filled_from_a_log_that_also_holds_replaced_entries(stamp_file: bool) {
    tell(Shape { stamp_file, ..with_a_long_log_and_no_cache() }, |sim| {
        let ([_, second, behind], slow) = replace_an_entry_that_is_on_its_way(sim);
        let old = slot(sim, behind);
        sim.inject(Fault::Kill(second));
        assert!(takes_a_write_within(sim, 5) && is_log_only(sim, behind));
        // What is on its way is lost.
        restart(sim, behind);
        sim.vouch_after_refusal(ROOM);
        sim.run_for(secs(2));
        sim.heal(&slow);
        has_all_but_the_replaced_entry(sim, behind, old);
    });
}
with_and_without_a_stamp_file!(a_gap_is_filled_from_a_log_that_also_holds_replaced_entries);

/// A voter that is trying to replace its leader drops what that one sends, and no link breaks.
#[test]
fn a_gap_that_was_dropped_is_sent_again() {
    let mut dropped = 0;
    for seed in 0..6 {
        let sim = &mut Sim::new(Seed(seed), with_a_long_log());
        let Scene { log_only, slow, loss, .. } = make_a_log_only_voter(sim);
        sim.heal(&loss);
        sim.run_for(secs(3));
        let (leader, before) = (sim.leader(ROOM).unwrap(), report(sim, log_only));
        let cut = sim.inject(Fault::one_way(&[log_only], &[leader]));
        sim.run_for(ms(1600));
        sim.heal(&slow);
        sim.run_for(ms(20));
        dropped += u32::from(report(sim, log_only).gap_filled_to == before.gap_filled_to);
        sim.heal(&cut);
        assert!(becomes_complete_within(sim, log_only, 8));
        assert_eq!(slot(sim, log_only), before.slot);
        sim.finish();
    }
    assert!(dropped > 0);
}

/// No snapshot can come, so the gap is all that can give the shard a state.
#[test]
fn a_voter_goes_on_with_its_gap_once_a_read_error_has_passed() {
    tell(with_a_long_log(), |sim| {
        append(sim, ROOM, "old");
        sim.run_for(secs(40));
        let Scene { complete, log_only, slow, .. } = make_a_log_only_voter(sim);
        sim.spoil(complete, ROOM, StopReason::Damaged);
        sim.stop_replica(complete, ROOM, StopReason::Damaged);
        sim.run_for(secs(3));
        sim.stop_replica(log_only, ROOM, StopReason::Damaged);
        assert_eq!(report(sim, log_only).gap_filled_to, None);
        sim.heal(&slow);
        assert!(takes_a_write_within(sim, 5));
        assert_eq!(sim.read_log(ROOM).len(), 103);
    });
}

/// `recover` must not wait for a gap that can never be applied.
#[test]
fn a_voter_whose_old_state_stays_unreadable_does_not_ask_for_its_gap_again() {
    each_seed(with_a_long_log(), |sim| {
        append(sim, ROOM, "old");
        sim.run_for(secs(40));
        let Scene { log_only, .. } = make_a_log_only_voter(sim);
        sim.spoil(log_only, ROOM, StopReason::Damaged);
        sim.stop_replica(log_only, ROOM, StopReason::Damaged);
        let asks = |sim: &mut Sim| report(sim, log_only).gap_filled_to.is_some();
        assert!(!sim.run_until(ms(10), secs(20), asks));
    });
}

/// The leader's restart ends the snapshot that it may have read before its own damage.
fn resumes_from_the_gap_alone(has_met_a_read_error: bool, stamp_file: bool) {
    tell(Shape { stamp_file, ..with_a_long_log() }, |sim| {
        append(sim, ROOM, "old");
        sim.run_for(secs(40));
        let [gone, complete, behind] = cast(sim, ROOM);
        let slow = leave_behind(sim, behind);
        if has_met_a_read_error {
            sim.stop_replica(behind, ROOM, StopReason::Damaged);
        }
        sim.inject(Fault::PowerLoss(gone));
        assert!(takes_a_write_within(sim, 5) && is_log_only(sim, behind));
        sim.spoil(complete, ROOM, StopReason::Damaged);
        sim.stop_replica(complete, ROOM, StopReason::Damaged);
        sim.run_for(secs(3));
        restart(sim, complete);
        sim.vouch_after_refusal(ROOM);
        sim.run_for(secs(3));
        sim.heal(&slow);
        assert!(takes_a_write_within(sim, 5), "the shard stays down");
    });
}

fn a_damaged_leader_still_fills_a_gap_after_a_restart(stamp_file: bool) {
    resumes_from_the_gap_alone(false, stamp_file);
}
with_and_without_a_stamp_file!(a_damaged_leader_still_fills_a_gap_after_a_restart);

fn a_voter_takes_its_gap_once_a_read_error_from_before_its_rebase_has_passed(stamp_file: bool) {
    resumes_from_the_gap_alone(true, stamp_file);
}
with_and_without_a_stamp_file!(
    a_voter_takes_its_gap_once_a_read_error_from_before_its_rebase_has_passed
);
