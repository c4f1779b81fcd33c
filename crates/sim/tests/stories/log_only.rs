//! A replica that is too far behind to wait for votes with its log alone.

use flotilla_multiraft::{ShardReport, StopReason};
use flotilla_sim::{Fault, Rare, Restore, Seed, Shape, Sim, ms, secs};
use flotilla_types::NodeId;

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

fn takes_a_write_within(sim: &mut Sim, seconds: u64) -> bool {
    let write = sim.new_append(ROOM, "probe");
    sim.run_until(ms(50), secs(seconds), |sim| {
        sim.leader(ROOM).into_iter().for_each(|leader| sim.send_to(leader, write));
        sim.is_acknowledged(write)
    })
}

/// `node` misses 100 writes, and catches up on none of them until the fault is healed.
fn leave_behind(sim: &mut Sim, node: NodeId) -> Fault {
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
            assert_eq!(sim.read_log(ROOM).len(), 101);

            // It is refilled under load, without the third.
            sim.start_load();
            sim.heal(&slow);
            assert!(sim.run_until(ms(100), secs(5), |sim| report(sim, nodes[2]).stopped.is_none()));
        });
    }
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

#[test]
fn a_log_only_voter_passes_on_what_only_its_disk_has() {
    // From the WAL, and then so much that it must come from the engine.
    for writes in [10, 500] {
        tell(Shape::plain(3, 2), |sim| {
            let Scene { complete, log_only, loss, slow, .. } = make_a_log_only_voter(sim);
            append_many(sim, ROOM, writes);
            let wipe = sim.inject(Fault::Wipe(complete));
            restart(sim, log_only);
            sim.heal(&slow);
            sim.heal(&loss);
            assert!(takes_a_write_within(sim, 5));
            assert_eq!(sim.read_log(ROOM).len(), 102 + writes);
            sim.heal(&wipe);
        });
    }
}

#[test]
fn a_voter_replays_what_it_stored_while_its_snapshot_was_on_the_way_through_any_power_loss() {
    let mut struck = 0;
    for steps in 1..40 {
        let sim = &mut Sim::new(Seed(steps), Shape::plain(3, 1));
        let Scene { log_only, slow, .. } = make_a_log_only_voter(sim);
        sim.run_for(secs(2));
        append_many(sim, ROOM, 200);
        sim.start_load();
        sim.heal(&slow);
        let is_replaying =
            |sim: &mut Sim| report(sim, log_only).stopped == Some(StopReason::Replaying);
        assert!(sim.run_until(ms(1), secs(5), is_replaying));
        sim.run_for(ms(steps));
        struck += u32::from(is_replaying(sim));
        restart(sim, log_only);
        assert!(takes_a_write_within(sim, 3));
        sim.finish();
    }
    assert!(struck >= 10, "{struck}");
}

#[test]
fn no_second_voter_becomes_log_only_whoever_leads_and_whoever_has_restarted() {
    for (restarts, leads) in [(false, false), (true, false), (true, true)] {
        tell(Shape::plain(3, 2), |sim| {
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
            }
            assert!(!takes_a_write_within(sim, 10));
            assert!(!is_log_only(sim, laggard));
        });
    }
}

#[test]
fn a_voter_that_has_been_refilled_lets_another_become_log_only() {
    tell(Shape::plain(3, 2), |sim| {
        let Scene { gone, complete, log_only, .. } = make_a_log_only_voter(sim);
        sim.heal_all();
        sim.wait_until_settled();
        leave_behind(sim, gone);
        restart(sim, complete);
        sim.inject(Fault::Kill(log_only));
        assert!(takes_a_write_within(sim, 3));
    });
}

#[test]
fn a_replica_on_an_old_or_empty_disk_catches_up_before_it_votes() {
    for is_wiped in [false, true] {
        tell(Shape::plain(3, 2), |sim| {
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
        assert!(!takes_a_write_within(sim, 10));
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
