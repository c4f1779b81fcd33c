//! A shard's time gains nothing in an outage, and loses little to anything else.

use std::time::Duration;

use flotilla_known_issue::known_issue;
use flotilla_sim::{Change, Fault, Seed, Shape, Sim, ms, secs};
use flotilla_types::{Answer, Error, Moment, Mutation, Query};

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
#[known_issue("ids-outlive-an-outage", fails_with = "an expired id was not refused")]
fn an_id_whose_window_has_passed_in_an_outage_is_refused() {
    let mut shape = Shape::plain(3, 1);
    shape.config.request_id_window = secs(5);
    let sim = &mut Sim::new(Seed(0), shape);
    append(sim, ROOM, "first");
    let late = sim.new_append(ROOM, "given up on");
    sim.nodes().into_iter().for_each(|node| _ = sim.inject(Fault::Kill(node)));
    sim.run_for(secs(20));
    sim.heal_all();
    append(sim, ROOM, "later");
    assert!(sim.call(late) == Err(Error::ExpiredRequestId), "an expired id was not refused");
}

#[test]
#[known_issue("brief-outages-age-records", fails_with = "it expired early")]
fn outages_that_are_too_short_to_be_noticed_age_no_record() {
    each_seed(Shape::plain(3, 1), |sim| {
        let mut due = append_with_age(sim, secs(30));
        while sim.now() + secs(3) < due {
            let [_, followers @ ..] = cast(sim, ROOM);
            followers.into_iter().for_each(|node| _ = sim.inject(Fault::Pause(node)));
            sim.run_for(ms(400));
            due = due + ms(400);
            sim.heal_all();
            sim.run_for(ms(600));
        }
        // A write brings the shard's time up to date.
        let delete = vec![Mutation::Delete { key: "key".into() }];
        let write = sim.new_write(sim.partition_in(ROOM), Vec::new(), delete);
        sim.call(write).unwrap();
        assert_eq!(sim.read_log(ROOM), ["record"], "it expired early");
    });
}

#[test]
#[known_issue("single-crashes-delay-expiry", fails_with = "over a sixteenth late")]
fn crashes_of_one_node_at_a_time_do_not_add_up_in_a_ttl() {
    let sim = &mut Sim::new(Seed(0), Shape::plain(3, 1));
    sim.leave_unjudged();
    let (partition, ttl) = (sim.partition_in(ROOM), secs(40));
    let put = Mutation::PutWithTtl { key: "key".into(), value: "value".into(), ttl };
    let write = sim.new_write(partition.clone(), Vec::new(), vec![put]);
    sim.call(write).unwrap();
    let exists = |sim: &mut Sim| {
        let get = Query::Get { partition: partition.clone(), key: "key".into() };
        sim.read(get).unwrap() != Answer::Item(None)
    };
    let mut due = sim.now() + ttl;
    while sim.now() + secs(3) < due {
        let ([leader, ..], crashed) = (cast(sim, ROOM), sim.now());
        sim.inject(Fault::Kill(leader));
        assert!(exists(sim), "it went early");
        // The whole time without an answer is excused.
        due = due + (sim.now() - crashed);
        sim.heal_all();
        sim.run_for(secs(2));
    }
    sim.run_for(due + ttl / 16 + ttl / 1000 - sim.now());
    assert!(!exists(sim), "it is over a sixteenth late");
}
