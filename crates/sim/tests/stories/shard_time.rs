//! A shard's time gains nothing in an outage, and loses little to anything else.

use std::time::Duration;

use flotilla_sim::{Change, Fault, Seed, Shape, Sim, TimeSource, WriteNo, ms, secs};
use flotilla_types::{Answer, Error, Moment, Mutation, NodeId, Query};

use crate::{ROOM, append, cast, each_seed};

/// Returns when it is due.
fn append_with_age(sim: &mut Sim, age: Duration) -> Moment {
    let Query::Read { partition, log, .. } = sim.whole_log(ROOM) else { unreachable!() };
    let set = Mutation::SetMaxAge { log, max_age: Some(age) };
    let write = sim.new_write(partition, Vec::new(), vec![set]);
    sim.call(write).unwrap();
    append(sim, ROOM, "record");
    sim.now() + age
}

#[track_caller]
fn assert_goes_within(sim: &mut Sim, due: Moment, late: Duration) {
    sim.run_for(due - ms(100) - sim.now());
    assert!(sim.read_log(ROOM) == ["record"] || due <= sim.now(), "it went early");
    sim.run_for(due + late - sim.now());
    assert!(sim.read_log(ROOM).is_empty(), "it is over {late:?} late");
}

#[test]
fn the_time_that_it_takes_to_notice_each_outage_ages_no_record() {
    for (is_cut, is_written_to) in [(false, false), (false, true), (true, false), (true, true)] {
        each_seed(Shape::plain(3, 1), |sim| {
            let mut due = append_with_age(sim, secs(30));
            while sim.now() + secs(3) < due {
                let [leader, followers @ ..] = cast(sim, ROOM);
                for node in followers {
                    sim.inject(if is_cut { sim.isolation(node) } else { Fault::Pause(node) });
                }
                for _ in 0..20 {
                    sim.run_for(ms(100));
                    if is_written_to {
                        let delete = vec![Mutation::Delete { key: "key".into() }];
                        let write = sim.new_write(sim.partition_in(ROOM), Vec::new(), delete);
                        sim.send_to(leader, write);
                    }
                }
                due = due + secs(2);
                sim.heal_all();
                sim.run_for(secs(1));
                assert_eq!(sim.read_log(ROOM), ["record"], "{:?} early", due - sim.now());
            }
        });
    }
}

/// A write that waits for two syncs may outlast `disk_stall_after`, but for under half the time.
#[test]
fn a_shard_that_serves_on_a_slow_disk_loses_only_the_time_for_which_that_is_stalled() {
    for slow in [0, 1] {
        each_seed(Shape::plain(3, 1), |sim| {
            let due = append_with_age(sim, secs(40));
            let nodes = cast(sim, ROOM);
            sim.inject(Fault::Kill(nodes[2]));
            sim.run_for(secs(2));
            sim.inject(Fault::SlowDisk(nodes[slow], ms(800)));
            while sim.now() + secs(1) < due {
                let delete = vec![Mutation::Delete { key: "key".into() }];
                let write = sim.new_write(sim.partition_in(ROOM), Vec::new(), delete);
                sim.send_to(sim.leader(ROOM).unwrap_or(nodes[0]), write);
                sim.run_for(ms(100));
            }
            sim.heal_all();
            assert_goes_within(sim, due, secs(20));
        });
    }
}

#[test]
fn the_time_that_it_takes_to_notice_each_hung_disk_ages_no_record() {
    each_seed(Shape::plain(3, 1), |sim| {
        let mut due = append_with_age(sim, secs(20));
        let nodes = cast(sim, ROOM);
        sim.inject(Fault::Kill(nodes[2]));
        while sim.now() + secs(4) < due {
            let hung = sim.inject(Fault::HungDisk(nodes[1]));
            let delete = vec![Mutation::Delete { key: "key".into() }];
            let write = sim.new_write(sim.partition_in(ROOM), Vec::new(), delete);
            sim.send_to(nodes[0], write);
            sim.run_for(secs(8));
            due = due + secs(8);
            sim.heal(&hung);
            sim.run_for(secs(1));
            assert_eq!(sim.read_log(ROOM), ["record"], "{:?} early", due - sim.now());
        }
    });
}

#[test]
fn a_quiet_shard_loses_at_most_a_sixteenth_of_an_age_when_all_its_replicas_crash() {
    each_seed(Shape::plain(3, 1), |sim| {
        let due = append_with_age(sim, secs(48));
        sim.run_for(secs(30));
        sim.nodes().into_iter().for_each(|node| _ = sim.inject(Fault::Kill(node)));
        let crashed = sim.now();
        sim.heal_all();
        sim.read_log(ROOM);
        assert_goes_within(sim, due + (sim.now() - crashed), secs(3));
    });
}

/// The age is so long that no routine count comes before the move.
#[test]
fn a_quiet_shard_loses_no_time_when_it_moves() {
    each_seed(Shape::plain(6, 1), |sim| {
        let due = append_with_age(sim, secs(1000));
        sim.run_for(secs(8));
        for node in cast(sim, ROOM) {
            assert!(sim.change(Change::Leave(node)));
            sim.wait_until_settled();
        }
        assert_eq!(sim.read_log(ROOM), ["record"]);
        assert_goes_within(sim, due, secs(1));
    });
}

#[test]
fn a_quiet_shard_loses_no_time_when_all_its_nodes_are_stopped_together() {
    each_seed(Shape::plain(3, 1), |sim| {
        let due = append_with_age(sim, secs(1000));
        sim.run_for(secs(25));
        sim.nodes().into_iter().for_each(|node| _ = sim.inject(Fault::Retire(node)));
        let stopped = sim.now();
        sim.run_for(secs(10));
        sim.heal_all();
        sim.read_log(ROOM);
        assert_goes_within(sim, due, sim.now() - stopped + secs(1));
    });
}

#[test]
fn a_short_age_is_at_most_a_second_late_on_a_node_that_leads_many_shards() {
    let sim = &mut Sim::new(Seed(0), Shape::plain(3, 10_000).with_checkpoints_of(16 << 20));
    // A shard's first writes may not take the fast path, and a read may wake its leader.
    for _ in 0..3 {
        sim.run_for(secs(10));
        append_with_age(sim, secs(1));
        sim.run_for(secs(2));
        assert!(sim.read_log(ROOM).is_empty(), "it is over a second late");
    }
}

#[test]
fn an_id_whose_window_has_passed_in_an_outage_is_refused() {
    let (sim, [late, _]) = &mut make_ids_before_an_outage(Fault::Kill);
    assert!(sim.call(*late) == Err(Error::ExpiredRequestId), "an expired id was not refused");
}

#[test]
fn an_id_whose_window_has_passed_while_every_machine_was_off_runs_at_most_once_and_within_two_hours()
 {
    let (sim, [late, later]) = &mut make_ids_before_an_outage(Fault::PowerLoss);
    let outcome = sim.call(*late);
    assert!(outcome.is_ok() || outcome == Err(Error::ExpiredRequestId), "{outcome:?}");
    for wait in [secs(1), secs(10), secs(7200)] {
        sim.run_for(wait);
        append(sim, ROOM, "later");
        let again = sim.call(*late);
        assert!(again == outcome || again == Err(Error::ExpiredRequestId), "{again:?}");
    }
    assert!(sim.call(*later) == Err(Error::ExpiredRequestId), "an expired id was not refused");
    let runs = sim.read_log(ROOM).iter().filter(|it| **it == "given up on").count();
    assert_eq!(runs, usize::from(outcome.is_ok()));
}

/// The window is 5 s, and the outage 20 s.
fn make_ids_before_an_outage(crash: fn(NodeId) -> Fault) -> (Sim, [WriteNo; 2]) {
    let mut shape = Shape::plain(3, 1);
    shape.config.request_id_window = secs(5);
    let mut sim = Sim::new(Seed(0), shape);
    append(&mut sim, ROOM, "first");
    let writes = [(); 2].map(|()| sim.new_append(ROOM, "given up on"));
    sim.nodes().into_iter().for_each(|node| _ = sim.inject(crash(node)));
    sim.run_for(secs(20));
    sim.heal_all();
    append(&mut sim, ROOM, "later");
    (sim, writes)
}

/// The other run of that pair: the nodes are back at once, with clocks that are 20 s ahead.
#[test]
fn a_fresh_id_is_taken_after_every_node_has_restarted_with_its_clock_ahead() {
    [Fault::Kill, Fault::PowerLoss].into_iter().for_each(send_a_fresh_id_after_a_step);
}

fn send_a_fresh_id_after_a_step(crash: fn(NodeId) -> Fault) {
    let mut shape = Shape::plain(3, 1);
    shape.config.request_id_window = secs(5);
    let sim = &mut Sim::new(Seed(0), shape);
    append(sim, ROOM, "first");
    let fresh = sim.new_append(ROOM, "fresh");
    let crashes = Vec::from_iter(sim.nodes().into_iter().map(|it| sim.inject(crash(it))));
    sim.inject(Fault::TimeSource(TimeSource {
        nodes: sim.nodes(),
        clients: true,
        error_ms: 20_000,
    }));
    crashes.iter().for_each(|crash| sim.heal(crash));
    append(sim, ROOM, "from a client on the same time source");
    sim.call(fresh).unwrap();
}

/// An outage of under 250 ms may count toward the age, and a longer one must not.
fn pause_both_followers_again_and_again(outage: Duration, between: Duration) {
    each_seed(Shape::plain(3, 1), |sim| {
        let mut due = append_with_age(sim, secs(30));
        while sim.now() + secs(3) < due {
            let [_, followers @ ..] = cast(sim, ROOM);
            followers.into_iter().for_each(|node| _ = sim.inject(Fault::Pause(node)));
            sim.run_for(outage);
            due = due + if outage < ms(250) { Duration::ZERO } else { outage };
            sim.heal_all();
            sim.run_for(between);
        }
        // A write brings the shard's time up to date.
        let delete = vec![Mutation::Delete { key: "key".into() }];
        let write = sim.new_write(sim.partition_in(ROOM), Vec::new(), delete);
        sim.call(write).unwrap();
        assert_eq!(sim.read_log(ROOM), ["record"], "it expired early");
        // Each outage may seem to have begun a heartbeat sooner.
        assert_goes_within(sim, due, secs(8));
    });
}

#[test]
fn outages_that_end_before_a_peer_is_given_up_on_age_no_record() {
    pause_both_followers_again_and_again(ms(400), ms(600));
}

#[test]
fn outages_that_miss_no_heartbeat_expire_no_record_before_its_age() {
    pause_both_followers_again_and_again(ms(100), ms(400));
}

/// The age is so long that the leader has no cause to look at its measure meanwhile.
fn an_idle_shard_counts_none_of(outages: fn(&mut Sim) -> Duration) {
    for seed in 0..4 {
        let sim = &mut Sim::new(Seed(seed), Shape::plain(3, 1));
        let due = append_with_age(sim, secs(6000));
        sim.run_for(secs(20));
        let lost = outages(sim);
        sim.run_for(due + lost - secs(1) - sim.now());
        let delete = vec![Mutation::Delete { key: "key".into() }];
        let write = sim.new_write(sim.partition_in(ROOM), Vec::new(), delete);
        sim.call(write).unwrap();
        assert_eq!(sim.read_log(ROOM), ["record"], "it expired early");
        assert_goes_within(sim, due + lost, lost + secs(10));
    }
}

/// Pauses the nodes for 400 ms in each second, and returns for how long in all.
fn hiccups(sim: &mut Sim, nodes: &[NodeId], count: u32) -> Duration {
    for _ in 0..count {
        nodes.iter().for_each(|&node| _ = sim.inject(Fault::Pause(node)));
        sim.run_for(ms(400));
        sim.heal_all();
        sim.run_for(ms(600));
    }
    ms(400) * count
}

#[test]
fn hundreds_of_brief_outages_in_a_row_age_no_record() {
    an_idle_shard_counts_none_of(|sim| {
        let [_, followers @ ..] = cast(sim, ROOM);
        hiccups(sim, &followers, 250)
    });
}

#[test]
fn brief_pauses_of_the_leader_age_no_record() {
    an_idle_shard_counts_none_of(|sim| {
        let pause = |_| {
            // After several in a row it would hand over, and the shard be up through the rest.
            sim.run_for(secs(5));
            let [leader, ..] = cast(sim, ROOM);
            hiccups(sim, &[leader], 1)
        };
        (0..30).map(pause).sum()
    });
}

#[test]
fn silences_of_one_follower_at_a_time_delay_no_expiry() {
    each_seed(Shape::plain(3, 1), |sim| {
        let due = append_with_age(sim, secs(30));
        while sim.now() + secs(3) < due {
            for node in &cast(sim, ROOM)[1..] {
                let pause = sim.inject(Fault::Pause(*node));
                sim.run_for(ms(400));
                sim.heal(&pause);
                sim.run_for(ms(300));
            }
        }
        assert_goes_within(sim, due, secs(1));
    });
}

/// Each crash may make the key later by `allowance`.
fn crash_one_leader_after_another(
    seed: u64,
    crash: fn(NodeId) -> Fault,
    between: Duration,
    allowance: Duration,
) {
    let sim = &mut Sim::new(Seed(seed), Shape::plain(3, 1));
    sim.leave_unjudged();
    let (partition, ttl) = (sim.partition_in(ROOM), secs(40));
    let put = Mutation::PutWithTtl { key: "key".into(), value: "value".into(), ttl };
    let write = sim.new_write(partition.clone(), Vec::new(), vec![put]);
    sim.call(write).unwrap();
    let exists = |sim: &mut Sim| {
        let get = Query::Get { partition: partition.clone(), key: "key".into() };
        sim.read(get).unwrap() != Answer::Item(None)
    };
    let (mut due, mut allowed) = (sim.now() + ttl, ttl / 16 + ttl / 1000);
    while sim.now() + secs(3).max(between) < due {
        let ([leader, ..], crashed) = (cast(sim, ROOM), sim.now());
        sim.inject(crash(leader));
        assert!(exists(sim), "it went early");
        // The whole time without an answer is excused.
        due = due + (sim.now() - crashed);
        allowed += allowance;
        sim.heal_all();
        sim.run_for(between);
    }
    sim.run_for(due + allowed - sim.now());
    assert!(!exists(sim), "it is over {allowed:?} late");
}

#[test]
fn crashes_of_one_node_at_a_time_do_not_add_up_in_a_ttl() {
    (0..20).for_each(|seed| crash_one_leader_after_another(seed, Fault::Kill, secs(2), ms(0)));
}

#[test]
fn power_losses_of_one_node_at_a_time_do_not_add_up_in_a_ttl() {
    (0..20).for_each(|seed| crash_one_leader_after_another(seed, Fault::PowerLoss, secs(4), ms(0)));
}

#[test]
fn power_losses_in_quick_succession_add_at_most_375_ms_each_to_a_ttl() {
    (0..20)
        .for_each(|seed| crash_one_leader_after_another(seed, Fault::PowerLoss, ms(500), ms(375)));
}
