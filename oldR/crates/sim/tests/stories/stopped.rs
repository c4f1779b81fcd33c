//! Replicas that vote and acknowledge, but neither apply nor answer.

use flotilla_multiraft::{ShardReport, StopReason};
use flotilla_sim::{Fault, Rare, Seed, Shape, Sim, ms, secs};
use flotilla_types::{Mutation, NodeId, ShardId, limits};

use crate::{ROOM, append, append_many, cast, tell};

fn report(sim: &Sim, node: NodeId) -> ShardReport {
    sim.host(node).unwrap().shard_report(ROOM).unwrap()
}

fn restart(sim: &mut Sim, node: NodeId) {
    let crash = sim.inject(Fault::Kill(node));
    sim.heal(&crash);
}

#[test]
fn a_stopped_replica_gives_up_leading_and_still_makes_a_majority() {
    tell(Shape::plain(3, 2), |sim| {
        let [stopped, _, absent] = cast(sim, ROOM);
        append(sim, ROOM, "before");
        sim.stop_replica(stopped, ROOM, StopReason::Malformed);
        let applied = report(sim, stopped).applied;
        sim.inject(Fault::Kill(absent));
        append(sim, ROOM, "after");

        // It is the preferred leader, and yet is not asked again.
        let term = report(sim, stopped).term;
        sim.run_for(secs(10));
        assert_eq!((report(sim, stopped).term, report(sim, stopped).applied), (term, applied));
        assert_ne!(sim.leader(ROOM), Some(stopped));
        assert_eq!(sim.read_log(ROOM), ["before", "after"]);
        restart(sim, stopped);
    });
}

#[test]
fn leadership_reaches_a_complete_replica_although_a_stopped_one_has_the_longest_log() {
    tell(Shape::plain(3, 2), |sim| {
        let [leader, stopped, behind] = cast(sim, ROOM);
        sim.stop_replica(stopped, ROOM, StopReason::Malformed);
        let absence = sim.inject(Fault::Kill(behind));
        append(sim, ROOM, "on two logs");
        sim.inject(Fault::Kill(leader));
        sim.heal(&absence);

        assert_eq!(sim.read_log(ROOM), ["on two logs"]);
        assert_eq!(sim.leader(ROOM), Some(behind));
        restart(sim, stopped);
    });
}

#[test]
fn a_stopped_replica_follows_changes_of_membership_and_can_still_campaign() {
    tell(Shape::plain(3, 2), |sim| {
        let [leader, stopped, wiped] = cast(sim, ROOM);
        sim.stop_replica(stopped, ROOM, StopReason::Malformed);
        append(sim, ROOM, "before the refill");
        let wipe = sim.inject(Fault::Wipe(wiped));
        sim.heal(&wipe);
        sim.run_for(secs(10));

        let absence = sim.inject(Fault::Kill(wiped));
        append(sim, ROOM, "on two logs");
        sim.inject(Fault::Kill(leader));
        sim.heal(&absence);
        assert_eq!(sim.read_log(ROOM), ["before the refill", "on two logs"]);
        restart(sim, stopped);
    });
}

#[test]
fn a_stopped_replica_holds_only_so_many_entries_and_its_leader_goes_quiet() {
    let mut shape = Shape::plain(3, 2);
    shape.config.shard_backlog_bytes = 2000;
    tell(shape, |sim| {
        let [_, stopped, _] = cast(sim, ROOM);
        sim.stop_replica(stopped, ROOM, StopReason::Malformed);
        append_many(sim, ROOM, 300);
        let counters = sim.host(stopped).unwrap().counters();
        assert!(counters.stopped_bytes < 10_000, "{counters:?}");
        assert_eq!((counters.stopped, counters.snapshots_installed), (1, 0));
        sim.wait_until_quiet();
        restart(sim, stopped);
    });
}

#[test]
fn a_damaged_replica_is_repaired_without_the_third() {
    for victim in 0..2 {
        tell(Shape::plain(3, 2), |sim| {
            let nodes = cast(sim, ROOM);
            append(sim, ROOM, "before");
            sim.inject(Fault::Kill(nodes[2]));
            sim.burst(50, ms(500));
            sim.run_for(ms(100));
            sim.stop_replica(nodes[victim], ROOM, StopReason::Damaged);

            let runs = |sim: &mut Sim| report(sim, nodes[victim]).stopped.is_none();
            assert!(sim.run_until(ms(100), secs(5), runs));
            assert_eq!(sim.coverage().count(Rare::SnapshotInstalled), 1);
            append(sim, ROOM, "after");
        });
    }
}

#[test]
fn a_replica_that_cannot_decode_a_committed_command_stops_rather_than_skip_it() {
    tell(Shape::plain(3, 2), |sim| {
        let [leader, victim, _] = cast(sim, ROOM);
        // The kind of mutation and the log's name. It reads a trim, with bytes left over.
        sim.garble(victim, "\x04\x04chat");
        append(sim, ROOM, "misread");
        sim.run_for(secs(2));
        sim.garble(victim, "nothing more");
        let applied = report(sim, victim).applied;

        for _ in 0..2 {
            append(sim, ROOM, "later");
            restart(sim, leader);
            sim.run_for(secs(5));
            let report = report(sim, victim);
            assert_eq!((report.stopped, report.applied), (Some(StopReason::Malformed), applied));
            assert_ne!(sim.leader(ROOM), Some(victim));
            restart(sim, victim);
        }
        assert_eq!(sim.read_log(ROOM), ["misread", "later", "later"]);
        assert_eq!(sim.coverage().count(Rare::SnapshotInstalled), 0);
        let wipe = sim.inject(Fault::Wipe(victim));
        sim.heal(&wipe);
    });
}

/// No client can send this write, since a node checks the limits first.
#[test]
fn a_command_that_no_replica_can_decode_stops_its_shard_and_nothing_else() {
    let sim = &mut Sim::new(Seed(1), Shape::plain(3, 2));
    let delete = Mutation::Delete { key: vec![0; limits::NAME_BYTES + 1].into() };
    let write = sim.new_write(sim.partition_in(ROOM), Vec::new(), vec![delete]);
    sim.send_to(sim.leader(ROOM).unwrap(), write);
    sim.run_for(secs(5));

    for node in sim.nodes() {
        restart(sim, node);
        sim.run_for(secs(10));
        append(sim, ShardId(1), "elsewhere");
        let stopped: Vec<_> = sim.replicas(ROOM).map(|(_, report)| report.stopped).collect();
        assert_eq!(stopped, [Some(StopReason::Malformed); 3]);
        assert!(!sim.host(node).unwrap().condition().damaged);
    }
    assert!(sim.read(sim.whole_log(ROOM)).is_err());
    sim.wait_until_quiet();
}
