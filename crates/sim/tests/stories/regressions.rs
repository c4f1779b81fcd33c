//! Bugs that improvised runs found, each retold as a story. See `journal/bugs/README.md`.
//!
//! Where the bug was a race, the story is told once for each of many moments.

use flotilla_multiraft::StopReason;
use flotilla_sim::{Change, Fault, Rare, Restore, Seed, Shape, Sim, WriteNo, ms, secs};
use flotilla_types::{Mutation, NodeId, Query, ShardId};

use crate::{ROOM, append, append_many, cast, leaders_on, tell};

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
    // Its backlog is full, so it proposes nothing more and no sync can give the disk away.
    let mut shape = Shape::plain(3, 1);
    shape.config.shard_backlog_bytes = 1;
    tell(shape, |sim| {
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
        sim.run_for(secs(2));
        assert_ne!(sim.leader(ROOM), Some(leader));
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
        // Half the time the third node takes over, whose link to the paused one has never broken.
        assert!(moment % 2 == 0 || sim.change(Change::Drain(leader)));
        sim.heal(&crash);
        assert!(sim.expect_progress());
        sim.expect_quiet_return(successor);
    });
}

#[test]
fn a_node_paused_at_any_moment_of_a_handover_returns_without_an_election() {
    at_each_moment(30, Shape::plain(3, 1), |sim, moment| {
        let [home, ..] = cast(sim, ROOM);
        let crash = sim.inject(Fault::Kill(home));
        sim.run_for(secs(1));
        sim.heal(&crash);
        sim.run_for(ms(1500 + 100 * moment));
        sim.inject(Fault::Pause(home));
        assert!(sim.expect_progress());
        sim.expect_quiet_return(home);
    });
}

#[test]
fn a_follower_catches_up_however_much_of_the_log_it_missed() {
    for moment in 0..60 {
        let mut shape = Shape { job_time: ms(50), rooms: 1, ..Shape::plain(3, 1) };
        shape.config.checkpoint_bytes = 32 << 10;
        shape.config.entry_cache_bytes = 256 * moment as usize;
        let mut sim = Sim::new(Seed(moment), shape);
        let [.., follower] = cast(&sim, ROOM);
        append_many(&mut sim, ROOM, 20);
        // Too short for the leader to give it up, or to keep old log for it.
        let pause = sim.inject(Fault::Pause(follower));
        let until = sim.now() + ms(600);
        while sim.now() < until {
            append(&mut sim, ROOM, "missed");
        }
        sim.heal(&pause);
        sim.finish();
    }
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
fn a_rebuilt_node_that_leads_removes_its_former_incarnation() {
    at_each_moment(60, Shape::plain(3, 1), |sim, moment| {
        let [.., drained] = cast(sim, ROOM);
        assert!(sim.change(Change::Drain(drained)));
        sim.wait_until_settled();
        let [leader, b, c] = cast(sim, ROOM);
        let wiped = if b == drained { c } else { b };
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
    tell(Shape { map_delay: ms(1), ..Shape::plain(5, 10) }, |sim| {
        assert!(sim.change(Change::Drain(NodeId(1))));
        sim.wait_until_settled();
        assert!(sim.change(Change::Dead(NodeId(2))) && sim.change(Change::Dead(NodeId(3))));
        sim.wait_until_settled();
        assert!(sim.coverage().count(Rare::Transfer) < 60);
    });
}

#[test]
fn a_move_ends_when_its_target_changes_during_the_joint_step() {
    tell(Shape { map_delay: ms(1), ..Shape::plain(7, 4) }, |sim| {
        let [a, b, c] = cast(sim, ROOM);
        assert!(sim.change(Change::Dead(c)));
        let learner = |sim: &Sim| sim.host(a)?.shard_report(ROOM)?.learners.pop();
        assert!(sim.run_until(ms(1) / 10, secs(10), |sim| learner(sim).is_some()));
        // The joint step is proposed, and cannot commit until no voter in it is wanted.
        let pauses = [b, c].map(|node| sim.inject(Fault::Pause(node)));
        sim.run_for(ms(500));
        let unwanted = [a, b, learner(sim).unwrap()];
        for node in unwanted {
            assert!(sim.change(Change::Dead(node)));
        }
        sim.run_for(ms(10));
        pauses.iter().for_each(|pause| sim.heal(pause));
        let term = sim.host(a).unwrap().pledge(ROOM).unwrap().term;
        // A voter that the map wants may take over as soon as there is one. No other may.
        let is_no_better = |node| node == c || unwanted.contains(&node);
        let passed_around = sim.run_until(ms(1) / 10, ms(50), |sim| {
            sim.replicas(ROOM).any(|(_, it)| it.term != term && it.leader.is_some_and(is_no_better))
        });
        assert!(!passed_around, "an unwanted voter was handed the shard");
        assert!(sim.replicas(ROOM).all(|(_, it)| it.term <= term + 1), "one handover is enough");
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
fn a_backlog_that_arrives_all_at_once_fits_in_a_small_log() {
    tell(Shape::plain(3, 1), |sim| {
        let [leader, b, c] = cast(sim, ROOM);
        let pauses = [b, c].map(|node| sim.inject(Fault::Pause(node)));
        for _ in 0..30 {
            let write = sim.new_append(ROOM, "x".repeat(20_000));
            sim.send_to(leader, write);
            sim.run_for(ms(20));
        }
        pauses.iter().for_each(|pause| sim.heal(pause));
    });
}

#[test]
fn a_snapshot_that_a_shard_depends_on_outlasts_a_long_pause_of_its_sender() {
    let mut shape = Shape::plain(3, 1);
    shape.config.catch_up_bytes_per_s = Some(1 << 20);
    tell(shape, |sim| {
        let [sender, third, receiver] = cast(sim, ROOM);
        let absence = sim.inject(Fault::Kill(receiver));
        (0..150).for_each(|_| append(sim, ROOM, &"x".repeat(2000)));
        sim.heal(&absence);
        let has_begun =
            |sim: &mut Sim| sim.host(receiver).unwrap().counters().catch_up_bytes_received > 50_000;
        assert!(sim.run_until(ms(1), secs(5), has_begun));
        let pause = sim.inject(Fault::Pause(sender));
        sim.inject(Fault::Kill(third));
        sim.run_for(secs(6));
        sim.heal(&pause);
        assert!(sim.expect_progress());
    });
}

#[test]
fn a_burst_of_writes_that_each_need_the_disk_does_not_stall_their_shard() {
    tell(Shape { job_time: ms(40), ..Shape::plain(3, 1) }, |sim| {
        for key in 0..1000 {
            let increment = Mutation::Increment { key: format!("{key}").into(), delta: 1 };
            let write = sim.new_write(sim.partition_in(ROOM), Vec::new(), vec![increment]);
            sim.send_to(sim.leader(ROOM).unwrap(), write);
        }
        assert!(sim.expect_progress());
    });
}

#[test]
fn writes_that_time_out_do_not_pile_up_in_a_shard_that_cannot_commit() {
    tell(Shape::plain(3, 1), |sim| {
        let [leader, b, c] = cast(sim, ROOM);
        let hangs = [b, c].map(|node| sim.inject(Fault::HungDisk(node)));
        let [early, late] = [(); 2].map(|()| {
            for _ in 0..40 {
                let write = sim.new_append(ROOM, "stuck");
                sim.send_to(leader, write);
                sim.run_for(ms(500));
            }
            sim.host(leader).unwrap().shard_report(ROOM).unwrap().last_index
        });
        assert_eq!(late, early);
        hangs.iter().for_each(|hang| sim.heal(hang));
        assert!(sim.expect_progress());
    });
}

#[test]
fn a_successor_takes_over_at_once_just_after_a_change_of_membership() {
    at_each_moment(30, Shape { map_delay: ms(1), ..Shape::plain(7, 1) }, |sim, _| {
        let leaving @ [leader, ..] = cast(sim, ROOM);
        leaving.iter().for_each(|&node| assert!(sim.change(Change::Dead(node))));
        let is_joint = |sim: &mut Sim| sim.replicas(ROOM).any(|(_, it)| it.voters.len() == 4);
        assert!(sim.run_until(ms(1) / 10, secs(10), is_joint));
        assert!(
            sim.run_until(ms(1), ms(300), |sim| sim.leader(ROOM).is_some_and(|it| it != leader))
        );
    });
}

#[test]
fn all_that_a_follower_missed_fits_in_a_small_log_when_it_arrives_at_once() {
    let mut shape = Shape { turn_time: ms(3), ..Shape::plain(3, 1) };
    shape.config.entry_cache_bytes = 4 << 20;
    at_each_moment(20, shape, |sim, moment| {
        let [.., follower] = cast(sim, ROOM);
        let pause = sim.inject(Fault::Pause(follower));
        // Less than a megabyte in all, since the model knows no limit on the bytes in a page.
        (0..20 + moment % 14).for_each(|_| append(sim, ROOM, &"x".repeat(30_000)));
        sim.heal(&pause);
    });
}

#[test]
fn a_leader_that_slept_while_its_whole_group_moved_away_is_removed() {
    tell(Shape { pipe_frames: 1, ..Shape::plain(7, 1) }, |sim| {
        let leaving @ [sleeper, ..] = cast(sim, ROOM);
        let sleep = sim.inject(Fault::Pause(sleeper));
        sim.run_for(secs(2));
        leaving.iter().for_each(|&node| assert!(sim.change(Change::Dead(node))));
        let have_left =
            |sim: &mut Sim| sim.replicas(ROOM).all(|(node, _)| !leaving[1..].contains(&node));
        assert!(sim.run_until(ms(10), secs(30), have_left));
        sim.heal(&sleep);
    });
}

#[test]
fn a_replica_made_by_a_late_snapshot_from_a_leader_since_removed_is_removed_too() {
    let shape = Shape { map_delay: ms(1), checkpoint_time: ms(50), ..Shape::plain(7, 1) };
    tell(shape, |sim| {
        let [leader, _, leaves] = cast(sim, ROOM);
        assert!(sim.change(Change::Dead(leaves)));
        let learner = |sim: &Sim| sim.host(leader)?.shard_report(ROOM)?.learners.pop();
        assert!(sim.run_until(ms(1) / 10, secs(10), |sim| learner(sim).is_some()));
        // Its snapshot arrives, and waits for a checkpoint.
        let late = learner(sim).unwrap();
        let hang = sim.inject(Fault::HungDisk(late));
        sim.run_for(ms(500));

        assert!(sim.change(Change::Dead(late)) && sim.change(Change::Dead(leader)));
        let holds = |sim: &Sim, node| sim.replicas(ROOM).any(|(holder, _)| holder == node);
        assert!(sim.run_until(ms(10), secs(10), |sim| !holds(sim, leader)));
        sim.heal(&hang);
        assert!(sim.run_until(ms(1) / 10, secs(1), |sim| holds(sim, late)));
        assert!(sim.run_until(ms(10), secs(10), |sim| !holds(sim, late)));
    });
}

#[test]
fn a_node_that_returns_with_a_short_log_does_not_make_a_voter_upset_an_election() {
    at_each_moment(40, Shape::plain(3, 1), |sim, moment| {
        let [home, ..] = cast(sim, ROOM);
        let absence = sim.inject(Fault::Kill(home));
        append(sim, ROOM, "missed");
        sim.wait_until_quiet();
        let [leader, b, c] = cast(sim, ROOM);
        let voter = if b == home { c } else { b };
        let term = |sim: &Sim| sim.replicas(ROOM).map(|(_, it)| it.term).max().unwrap();
        let before = term(sim);

        // The vote is given, and takes a while to sync.
        let crash = sim.inject(Fault::Kill(leader));
        let hang = sim.inject(Fault::HungDisk(voter));
        sim.heal(&crash);
        let has_voted =
            |sim: &mut Sim| sim.host(voter).unwrap().pledge(ROOM).unwrap().term > before;
        assert!(sim.run_until(ms(1), secs(5), has_voted));
        sim.heal(&absence);
        sim.run_for(ms(10 * moment));
        sim.heal(&hang);
        assert!(sim.run_until(ms(1), secs(5), |sim| sim.leader(ROOM).is_some()));
        assert_eq!(term(sim), before + 1);
    });
}

#[test]
fn a_shard_is_served_where_it_was_until_one_of_three_new_nodes_has_it() {
    tell(Shape { map_delay: ms(1), ..Shape::plain(7, 1) }, |sim| {
        let leaving = cast(sim, ROOM);
        let others = sim.nodes().into_iter().filter(|node| !leaving.contains(node));
        others.for_each(|node| drop(sim.inject(Fault::HungDisk(node))));
        leaving.iter().for_each(|&node| assert!(sim.change(Change::Dead(node))));
        sim.run_for(ms(100));
        append(sim, ROOM, "finds the old nodes");
    });
}

#[test]
fn a_follower_catches_up_when_its_leader_forgets_the_terms_that_it_is_scanning_for() {
    // One segment holds it all, so a scan still finds what the leader has let go of.
    let log = flotilla_wal::Options { segment_bytes: 2 << 20, cap_bytes: 16 << 20 };
    let shape = Shape { log, pipe_frames: 1, job_time: ms(200), ..Shape::plain(3, 1) };
    at_each_moment(60, shape, |sim, moment| {
        let [.., follower] = cast(sim, ROOM);
        let pause = sim.inject(Fault::Pause(follower));
        // About two checkpoints.
        (0..26 + moment % 10).for_each(|_| append(sim, ROOM, &"x".repeat(2000)));
        sim.heal(&pause);
        (0..40).for_each(|_| append(sim, ROOM, &"x".repeat(2000)));
    });
}

#[test]
fn two_nodes_with_different_maps_do_not_pass_a_leadership_back_and_forth() {
    at_each_moment(20, Shape { map_delay: secs(2), ..Shape::plain(5, 1) }, |sim, _| {
        let [leader, drained, absent] = cast(sim, ROOM);
        assert!(sim.change(Change::Drain(drained)));
        sim.inject(Fault::Kill(absent));
        sim.run_for(secs(3));
        // By the new map the leader is in the way. By the old one it is the only node fit to lead.
        assert!(sim.change(Change::Dead(leader)));
        let term = |sim: &Sim| sim.replicas(ROOM).map(|(_, report)| report.term).max().unwrap();
        let before = term(sim);
        sim.run_for(secs(3));
        assert!(term(sim) <= before + 3, "the term went from {before} to {}", term(sim));
    });
}

#[test]
fn a_strict_rejoin_does_not_wait_for_a_voter_that_was_removed_after_the_leader_had_reported() {
    tell(Shape::plain(4, 1), |sim| {
        let [_, leaving, rejoining] = cast(sim, ROOM);
        sim.back_up(rejoining);
        sim.inject(Fault::partition(&[rejoining], &[leaving]));
        let restore = sim.inject(Fault::Restore(rejoining, Restore::Blocks));
        sim.heal(&restore);
        sim.run_for(secs(3));
        let report = |sim: &Sim| sim.host(rejoining).unwrap().shard_report(ROOM).unwrap();
        assert!(report(sim).rejoining);

        assert!(sim.change(Change::Leave(leaving)));
        assert!(sim.run_until(ms(100), secs(30), |sim| !report(sim).rejoining));
    });
}

#[test]
fn a_leader_and_a_lagging_follower_do_not_keep_each_other_ticking() {
    let mut shape = Shape::plain(3, 12).with_checkpoints_of(4 << 20);
    // So little credit that most shards are sent nothing, and miss no acknowledgement.
    shape.config.checkpoint_bytes = 16 << 10;
    let sim = &mut Sim::new(Seed(0), shape);
    let [leader, _, behind] = cast(sim, ROOM);
    sim.inject(Fault::SlowCatchUp(behind, secs(10_000)));
    let absence = sim.inject(Fault::Kill(behind));
    sim.run_for(secs(3));
    sim.map().clone().shards().for_each(|shard| append_many(sim, shard, 100));
    sim.heal(&absence);
    sim.run_for(secs(20));

    let visits = |sim: &Sim| sim.host(leader).unwrap().counters().visits;
    let (before, led) = (visits(sim), leaders_on(sim, leader) as u64);
    sim.run_for(secs(30));
    assert!(sim.host(behind).unwrap().shard_report(ShardId(11)).unwrap().last_index < 100);
    let each = (visits(sim) - before) / led;
    // A tick a second, and a few answers.
    assert!(each < 50, "{each} visits to each leader in 30 s");
}

/// Otherwise both of the other voters are needed, and one of them waits for its own lost self if it reboots.
#[test]
fn a_refilled_replica_replaces_its_lost_self_before_a_damaged_voter_that_is_leaving() {
    for swaps_roles in [false, true] {
        tell(Shape::plain(4, 1), |sim| {
            let [leader, one, other] = cast(sim, ROOM);
            let (damaged, emptied) = if swaps_roles { (other, one) } else { (one, other) };
            append(sim, ROOM, "kept");
            let newcomer = sim.nodes().into_iter().find(|it| ![leader, one, other].contains(it));
            sim.inject(Fault::Kill(newcomer.unwrap()));
            sim.inject(Fault::SlowCatchUp(damaged, secs(10_000)));
            sim.spoil(damaged, ROOM, StopReason::Damaged);
            sim.stop_replica(damaged, ROOM, StopReason::Damaged);
            assert!(sim.change(Change::Leave(damaged)));
            let wipe = sim.inject(Fault::Wipe(emptied));
            sim.heal(&wipe);
            let voters = |sim: &Sim| sim.host(leader).unwrap().shard_report(ROOM).unwrap().voters;
            assert!(sim.run_until(ms(1) / 50, secs(10), |sim| voters(sim).len() == 4));
            assert!(sim.run_until(ms(1) / 50, secs(10), |sim| voters(sim).len() == 3));
            assert!(voters(sim).contains(&damaged), "{:?}", voters(sim));
        });
    }
}
