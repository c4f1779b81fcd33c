//! Multi-appends: see `docs/replication.md`.

use flotilla_sim::{Fault, Shape, ms, secs};
use flotilla_types::ShardId;

use crate::{ROOM, append, cast, tell};

/// The leader expects the follower to commit by rule 7, but that needs the session to last.
#[test]
fn an_idle_follower_applies_what_it_acknowledged_in_a_session_that_ended_before_the_commit() {
    tell(Shape::plain(3, 1), |sim| {
        let [leader, quick, slow] = cast(sim, ROOM);
        append(sim, ROOM, "first");
        sim.wait_until_quiet();
        for node in [leader, slow] {
            sim.inject(Fault::HungDisk(node));
        }
        let write = sim.new_append(ROOM, "last");
        sim.send_to(leader, write);
        sim.run_for(ms(20));
        sim.inject(Fault::Reset(quick, leader));
        sim.run_for(ms(200));
        sim.heal_all();
        sim.run_for(secs(5));
        assert!(sim.is_acknowledged(write));
        for (node, replica) in sim.replicas(ROOM) {
            assert_eq!(replica.applied, replica.last_index, "on node {node}");
        }
    });
}

/// The fast path runs first in a turn, so it meets a leader that has yet to stand down.
#[test]
fn a_leader_that_has_just_lost_its_peers_does_not_judge_an_id_by_its_own_clock() {
    // Its writes need no room on disks, so nothing else asks whether a majority is in reach.
    tell(Shape::plain(3, 1), |sim| {
        let [leader, b, c] = cast(sim, ShardId::DIRECTORY);
        sim.inject(Fault::Clock(leader, -3_600_000));
        append(sim, ShardId::DIRECTORY, "two clocks outvote one");
        for _ in 0..50 {
            let write = sim.new_append(ShardId::DIRECTORY, "from a right clock");
            sim.send_to(leader, write);
        }
        sim.run_for(ms(1) / 10);
        sim.inject(sim.isolation(leader));
        sim.inject(Fault::Reset(leader, b));
        sim.inject(Fault::Reset(leader, c));
        sim.run_for(secs(1));
    });
}
