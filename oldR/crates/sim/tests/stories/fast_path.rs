//! Multi-appends: see `docs/replication.md`.

use flotilla_multiraft::{Counters, Host};
use flotilla_sim::{Change, Fault, Quality, Shape, Sim, ms, secs};
use flotilla_types::{Query, ShardId};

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

fn total(sim: &Sim, count: impl Fn(Counters) -> u64) -> u64 {
    sim.nodes().into_iter().map(|node| count(sim.host(node).unwrap().counters())).sum()
}

/// Sends the leader a write and a read, twice in each millisecond.
fn keep_busy(sim: &mut Sim, millis: u64) {
    for _ in 0..2 * millis {
        let (leader, write) = (sim.leader(ROOM).unwrap(), sim.new_append(ROOM, "busy"));
        sim.send_to(leader, write);
        sim.ask(leader, Query::Get { partition: sim.partition_in(ROOM), key: "key".into() });
        sim.run_for(ms(1) / 2);
    }
}

#[test]
fn a_follower_returns_to_the_fast_path_while_the_load_goes_on() {
    let mut shape = Shape::plain(3, 1).with_checkpoints_of(16 << 20);
    shape.config.entry_cache_bytes = 1 << 20;
    tell(shape, |sim| {
        let [leader, follower, _] = cast(sim, ROOM);
        keep_busy(sim, 20);
        sim.inject(Fault::Reset(follower, leader));
        keep_busy(sim, 400);
        let counts = |sim: &Sim| [total(sim, |it| it.exceptions), total(sim, |it| it.visits)];
        let before = counts(sim);
        keep_busy(sim, 100);
        let [exceptions, visits] = [0, 1].map(|place| counts(sim)[place] - before[place]);
        assert!(exceptions == 0 && visits <= 4, "{exceptions} exceptions and {visits} visits");
    });
}

#[test]
fn a_write_that_waits_only_for_the_leaders_sync_is_answered_when_that_ends() {
    tell(Shape::plain(3, 1), |sim| {
        let [leader, _, absent] = cast(sim, ROOM);
        sim.inject(Fault::Kill(absent));
        sim.run_for(secs(5));
        let hang = sim.inject(Fault::HungDisk(leader));
        let write = sim.new_append(ROOM, "on the follower first");
        sim.send_to(leader, write);
        sim.run_for(ms(50));
        assert!(!sim.is_acknowledged(write));
        sim.heal(&hang);
        sim.run_for(ms(50));
        assert!(sim.is_acknowledged(write));
    });
}

/// No later list comes to show that this one was lost.
#[test]
fn a_read_is_answered_although_both_requests_to_confirm_it_are_lost() {
    let shape = Shape::plain(3, 1);
    let lossy = Quality { loss: 1.0, ..shape.network };
    tell(shape, |sim| {
        let [leader, ..] = cast(sim, ROOM);
        let loss = sim.inject(Fault::BadNetwork(leader, lossy));
        sim.ask(leader, sim.whole_log(ROOM));
        sim.run_for(ms(10));
        sim.heal(&loss);
        sim.run_for(secs(1));
        assert_eq!(total(sim, |it| it.reads), 1);
    });
}

#[test]
fn a_read_is_refused_when_both_followers_die_before_they_confirm_it() {
    tell(Shape::plain(3, 1), |sim| {
        let [leader, b, c] = cast(sim, ROOM);
        sim.inject(Fault::Pause(b));
        sim.inject(Fault::Pause(c));
        sim.ask(leader, sim.whole_log(ROOM));
        sim.run_for(ms(10));
        sim.inject(Fault::Kill(b));
        sim.inject(Fault::Kill(c));
        sim.run_for(secs(1));
        assert_eq!(sim.host(leader).unwrap().counters().refused, 1);
    });
}

/// The learner's disk hangs, so it is not promoted, and no pending change turns the fast path off.
#[test]
fn a_learner_confirms_no_read_on_the_fast_path() {
    tell(Shape::plain(4, 1), |sim| {
        let [leader, b, c] = cast(sim, ROOM);
        assert!(sim.change(Change::Leave(c)));
        let has_replica = |host: &Host| host.shard_report(ROOM).is_some();
        let learner = sim.run_to_change(secs(5), has_replica).expect("it is sent a snapshot");
        sim.inject(Fault::HungDisk(learner));
        sim.inject(Fault::partition(&[leader, learner], &[b, c]));
        sim.ask(leader, sim.whole_log(ROOM));
        sim.run_for(ms(100));
        assert_eq!(total(sim, |it| it.reads), 0);
    });
}

/// One turn finds a multi-append, an ordinary append and another multi-append. The last is checked
/// too early to fit, and must then wait for the one before it.
#[test]
fn a_follower_that_finds_appends_of_both_kinds_in_one_turn_takes_them_all() {
    let mut shape = Shape::plain(3, 1);
    // So a second write waits for the first, and takes the ordinary path.
    shape.config.shard_backlog_bytes = 1;
    tell(shape, |sim| {
        let [leader, follower, _] = cast(sim, ROOM);
        let pause = sim.inject(Fault::Pause(follower));
        for _ in 0..5 {
            let write = sim.new_append(ROOM, "in a crowd");
            sim.send_to(leader, write);
        }
        sim.run_for(ms(100));
        let write = sim.new_append(ROOM, "alone");
        sim.send_to(leader, write);
        sim.run_for(ms(20));
        // It cannot ask for anything again.
        sim.inject(Fault::one_way(&[follower], &[leader]));
        sim.heal(&pause);
        sim.run_for(ms(20));
        let last = |node| sim.host(node).unwrap().pledge(ROOM).unwrap().last_index;
        assert_eq!((last(follower), total(sim, |it| it.exceptions)), (last(leader), 1));
    });
}
