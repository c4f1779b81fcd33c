//! Bugs that improvised runs found, each retold as a story. See `journal/bugs.md`.
//!
//! Where the bug was a race, the story is told once for each of many moments.

use flotilla_sim::{Change, Fault, Seed, Shape, Sim, WriteNo, ms, secs};
use flotilla_types::{Mutation, NodeId, Query};

use crate::{ROOM, append, append_many, cast, tell};

fn at_each_moment(moments: u64, shape: Shape, story: impl Fn(&mut Sim, u64)) {
    for moment in 0..moments {
        let mut sim = Sim::new(Seed(moment), shape.clone());
        story(&mut sim, moment);
        sim.finish();
    }
}

fn write(sim: &mut Sim, mutation: Mutation) -> WriteNo {
    sim.new_write(sim.partition_in(ROOM), Vec::new(), vec![mutation])
}

#[test]
fn an_idle_shard_goes_home_to_a_node_that_missed_no_write() {
    tell(Shape::plain(3, 2), |sim| {
        let [.., follower] = cast(sim, ROOM);
        let absence = sim.inject(Fault::Kill(follower));
        sim.run_for(secs(1));
        sim.heal(&absence);
        sim.wait_until_settled();
        let report = sim.host(sim.leader(ROOM).unwrap()).unwrap().report();
        assert_eq!(report.under_replicated, []);
    });
}

#[test]
fn a_leader_whose_engine_hangs_in_a_read_is_replaced() {
    tell(Shape::plain(3, 2), |sim| {
        let [leader, ..] = cast(sim, ROOM);
        let increment = write(sim, Mutation::Increment { key: "count".into(), delta: 1 });
        sim.send_to(leader, increment);
        // The write is synced and committed, and the read that it needs is yet to run.
        let is_applying = |sim: &mut Sim| {
            let report = sim.host(leader).unwrap().shard_report(ROOM).unwrap();
            report.committed > report.applied
        };
        assert!(sim.run_until(ms(1) / 100, secs(1), is_applying));
        sim.inject(Fault::HungDisk(leader));
        assert!(sim.expect_progress());
    });
}

#[test]
fn a_leader_that_only_reads_notices_that_its_disk_has_hung() {
    tell(Shape::plain(3, 2), |sim| {
        let [leader, ..] = cast(sim, ROOM);
        append_many(sim, ROOM, 40);
        sim.wait_until_quiet();
        sim.inject(Fault::HungDisk(leader));
        let since = sim.now();
        sim.read(Query::Get { partition: sim.partition_in(ROOM), key: "cold".into() }).unwrap();
        assert!(sim.now() - since < secs(5));
    });
}

#[test]
fn a_hung_leader_resigns_when_it_has_nobody_to_hand_over_to() {
    tell(Shape::plain(3, 2), |sim| {
        let [_, _, drained] = cast(sim, ROOM);
        assert!(sim.change(Change::Drain(drained)));
        sim.wait_until_settled();
        let [leader, b, c] = cast(sim, ROOM);
        sim.inject(Fault::partition(&[leader], &[if b == drained { c } else { b }]));
        sim.inject(Fault::HungDisk(leader));
        let write = sim.new_append(ROOM, "stuck");
        sim.send_to(leader, write);
        assert!(sim.expect_progress());
    });
}

#[test]
fn a_node_paused_at_any_moment_of_an_election_returns_without_another() {
    at_each_moment(100, Shape::plain(3, 4), |sim, moment| {
        let [leader, successor, _] = cast(sim, ROOM);
        let crash = sim.inject(Fault::Kill(leader));
        sim.run_for(ms(moment) / 20);
        sim.inject(Fault::Pause(successor));
        sim.heal(&crash);
        assert!(sim.expect_progress());
        sim.expect_quiet_return(successor);
    });
}

#[test]
fn a_node_paused_at_any_moment_of_a_handover_returns_without_an_election() {
    at_each_moment(60, Shape::plain(3, 4), |sim, moment| {
        let [leader, successor, _] = cast(sim, ROOM);
        let sigterm = sim.inject(Fault::Retire(leader));
        sim.run_for(ms(moment) / 20);
        sim.inject(Fault::Pause(successor));
        sim.heal(&sigterm);
        assert!(sim.expect_progress());
        sim.expect_quiet_return(successor);
    });
}

#[test]
fn a_follower_catches_up_however_much_of_the_log_it_missed() {
    let mut shape = Shape { job_time: ms(50), ..Shape::plain(3, 1) };
    shape.config.entry_cache_bytes = 0;
    at_each_moment(60, shape, |sim, moment| {
        let [.., follower] = cast(sim, ROOM);
        let absence = sim.inject(Fault::Pause(follower));
        append_many(sim, ROOM, moment as usize);
        sim.heal(&absence);
        sim.burst(100, ms(200));
        sim.run_for(secs(1));
    });
}

#[test]
fn founders_that_crash_before_their_first_sync_still_found_their_replicas() {
    let mut sim = Sim::founding(Seed(0), Shape::plain(3, 2));
    sim.inject(Fault::Kill(NodeId(1)));
    sim.inject(Fault::Kill(NodeId(2)));
    assert!(sim.change(Change::Drain(NodeId(3))));
    sim.run_for(secs(1));
    sim.finish();
}

#[test]
fn a_rebuilt_node_that_leads_removes_its_former_life() {
    at_each_moment(60, Shape::plain(3, 1), |sim, moment| {
        let [leader, wiped, _] = cast(sim, ROOM);
        let wipe = sim.inject(Fault::Wipe(wiped));
        sim.heal(&wipe);
        let is_joint = |sim: &mut Sim| sim.replicas(ROOM).any(|(_, it)| it.voters.len() == 4);
        assert!(sim.run_until(ms(1) / 10, secs(10), is_joint));
        sim.run_for(ms(moment) / 10);
        sim.inject(Fault::Retire(leader));
        sim.run_for(secs(2));
    });
}

#[test]
fn a_slow_clock_does_not_have_a_record_trimmed_before_its_age() {
    tell(Shape::plain(3, 2), |sim| {
        let max_age =
            write(sim, Mutation::SetMaxAge { log: "chat".into(), max_age: Some(secs(60)) });
        sim.call(max_age).unwrap();
        sim.run_for(secs(100));

        let [_, slow, absent] = cast(sim, ROOM);
        sim.inject(Fault::Clock(slow, -3_600_000));
        sim.inject(Fault::Kill(absent));
        sim.run_for(secs(1));
        append(sim, ROOM, "young");
        sim.inject(Fault::Clock(slow, 0));
        sim.run_for(secs(50));
        assert_eq!(sim.read_log(ROOM), ["young"]);

        append(sim, ROOM, "takes it along");
        sim.run_for(secs(130));
        assert!(sim.read_log(ROOM).is_empty());
    });
}

#[test]
fn a_shard_moves_even_when_the_only_voter_that_stays_is_drained() {
    tell(Shape::plain(3, 6), |sim| {
        assert!(sim.change(Change::Drain(NodeId(1))));
        sim.wait_until_settled();
        (0..2).for_each(|_| _ = sim.change(Change::Join));
        assert!(sim.change(Change::Dead(NodeId(2))) && sim.change(Change::Dead(NodeId(3))));
        sim.wait_until_settled();
    });
}

#[test]
fn a_move_ends_when_its_target_changes_at_any_moment() {
    at_each_moment(40, Shape::plain(7, 4), |sim, moment| {
        let [a, b, c] = cast(sim, ROOM);
        assert!(sim.change(Change::Dead(c)));
        let is_joint = |sim: &mut Sim| sim.replicas(ROOM).any(|(_, it)| it.voters.len() == 4);
        assert!(sim.run_until(ms(1) / 10, secs(10), is_joint));
        // The next step cannot commit until the new targets are known.
        let [x, y] = [b, c].map(|node| sim.inject(Fault::Pause(node)));
        let newcomer = sim.map().replicas(ROOM).iter().copied().find(|it| ![a, b].contains(it));
        for node in [a, b].into_iter().chain(newcomer) {
            assert!(sim.change(Change::Dead(node)));
        }
        sim.run_for(ms(25 * moment));
        sim.heal(&x);
        sim.heal(&y);
        sim.wait_until_settled();
    });
}

#[test]
fn a_leader_that_slept_through_a_move_votes_for_a_member_that_it_never_knew() {
    tell(Shape { pipe_frames: 1, ..Shape::plain(4, 4) }, |sim| {
        let [sleeper, stays, leaves] = cast(sim, ROOM);
        let sleep = sim.inject(Fault::Pause(sleeper));
        sim.run_for(secs(2));
        assert!(sim.change(Change::Dead(leaves)));
        let has_left = |sim: &mut Sim| sim.replicas(ROOM).all(|(node, _)| node != leaves);
        assert!(sim.run_until(ms(10), secs(10), has_left));
        sim.inject(Fault::partition(&[stays], &sim.nodes()));
        sim.heal(&sleep);
        append(sim, ROOM, "needs the sleeper's vote");
    });
}

#[test]
fn a_node_that_crashes_before_every_checkpoint_keeps_its_log_under_the_cap() {
    let mut sim = Sim::new(Seed(0), Shape { checkpoint_time: secs(1), ..Shape::plain(1, 2) });
    for _ in 0..200 {
        let crash = sim.inject(Fault::PowerLoss(NodeId(1)));
        sim.heal(&crash);
        sim.run_for(ms(20));
    }
    sim.finish();
}

#[test]
fn catch_up_keeps_a_small_log_under_its_cap() {
    let mut shape = Shape { checkpoint_time: ms(100), ..Shape::plain(3, 1) };
    shape.config.checkpoint_bytes = 32 << 10;
    (shape.log.segment_bytes, shape.log.cap_bytes) = (32 << 10, 256 << 10);
    shape.config.catch_up_bytes_per_s = None;
    at_each_moment(20, shape, |sim, moment| {
        let [.., follower] = cast(sim, ROOM);
        append_many(sim, ROOM, moment as usize);
        let absence = sim.inject(Fault::Kill(follower));
        (0..moment).for_each(|_| append(sim, ROOM, &"x".repeat(12_000)));
        sim.heal(&absence);
    });
}
