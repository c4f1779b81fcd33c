//! Retries, request ids, clocks and `follow`.

use flotilla_sim::{Fault, Rare, Shape, Sim, ms, secs};
use flotilla_types::{Error, NodeId};

use crate::{ROOM, append, append_many, cast, tell};

#[test]
fn retry_after_power_loss_takes_effect_once() {
    tell(Shape::plain(3, 2), |sim| {
        // The write commits, but the client never hears.
        let write = sim.new_append(ROOM, "hello");
        sim.send_to(sim.leader(ROOM).unwrap(), write);
        assert!(sim.run_until(ms(1), secs(1), |sim| sim.is_acknowledged(write)));

        sim.cut_power_everywhere();
        sim.heal_all();

        sim.call(write).expect("the retry is acknowledged");
        assert_eq!(sim.read_log(ROOM), ["hello"]);
    });
}

#[test]
fn a_replica_keeps_its_tokens_across_a_crash_before_its_first_checkpoint() {
    tell(Shape::plain(3, 2), |sim| {
        sim.cut_power_everywhere();
        sim.heal_all();
        sim.wait_until_settled();
        for shard in sim.map().shards() {
            assert!(sim.replicas(shard).all(|(_, report)| report.tokens == sim.map().range(shard)));
        }
    });
}

#[test]
fn a_replica_built_from_a_snapshot_remembers_request_ids() {
    tell(Shape::plain(3, 2), |sim| {
        let [preferred, ..] = cast(sim, ROOM);
        let absence = sim.inject(Fault::Kill(preferred));
        let write = sim.new_append(ROOM, "once");
        sim.call(write).unwrap();
        append_many(sim, ROOM, 300);
        sim.heal(&absence);
        sim.wait_until_settled();
        assert!(sim.coverage().count(Rare::SnapshotInstalled) > 0);

        sim.call(write).unwrap();
        assert_eq!(sim.read_log(ROOM).len(), 301);
    });
}

#[test]
fn a_retry_after_the_window_is_refused_and_not_run_again() {
    let mut shape = Shape::plain(3, 2);
    shape.config.request_id_window = secs(5);
    tell(shape, |sim| {
        let write = sim.new_append(ROOM, "once");
        sim.call(write).unwrap();
        sim.run_for(secs(20));
        assert_eq!(sim.call(write), Err(Error::ExpiredRequestId));
        assert_eq!(sim.read_log(ROOM), ["once"]);
    });
}

#[test]
fn one_wrong_clock_cannot_poison_a_shard() {
    const YEAR_MS: i64 = 365 * 86_400_000;
    for error_ms in [YEAR_MS, -YEAR_MS] {
        tell(Shape::plain(3, 2), |sim| {
            let [leader, follower, _] = cast(sim, ROOM);
            sim.inject(Fault::Clock(leader, error_ms));
            append(sim, ROOM, "with three clocks");
            sim.inject(Fault::Kill(follower));
            sim.run_for(secs(2));
            append(sim, ROOM, "with two");
            sim.inject(Fault::Clock(leader, 0));
            append(sim, ROOM, "after the fix");
        });
    }
}

#[test]
fn follow_has_no_gap_or_repeat_across_failovers() {
    let faults: [fn(&Sim, NodeId) -> Fault; 3] =
        [|_, node| Fault::Kill(node), |_, node| Fault::Retire(node), Sim::isolation];
    tell(Shape::plain(3, 2), |sim| {
        sim.follow(sim.partition_in(ROOM), "chat".into());
        for fault in faults {
            append_many(sim, ROOM, 5);
            let fault = sim.inject(fault(sim, sim.leader(ROOM).unwrap()));
            append_many(sim, ROOM, 5);
            sim.heal(&fault);
            sim.wait_until_settled();
        }
        append(sim, ROOM, "the end");
        assert!(sim.coverage().count(Rare::FollowResumed) > 0);
    });
}

#[test]
fn a_watch_that_is_given_up_during_an_election_does_not_outlive_it() {
    tell(Shape::plain(3, 2), |sim| {
        let [leader, b, c] = cast(sim, ROOM);
        sim.inject(Fault::Kill(leader));
        assert!(sim.run_until(ms(1) / 10, secs(1), |sim| {
            sim.replicas(ROOM).all(|(_, it)| it.leader.is_none())
        }));
        for node in [b, c] {
            sim.abandon_watch(node, sim.partition_in(ROOM), "chat".into());
        }
        append(sim, ROOM, "for nobody");
    });
}

#[test]
fn a_write_that_is_not_admitted_is_not_applied_and_the_room_comes_back() {
    tell(Shape::plain(3, 1).with_little_room(), |sim| {
        for node in sim.nodes() {
            sim.inject(Fault::SlowDisk(node, ms(200)));
        }
        sim.burst(200, ms(100));
        sim.run_for(secs(3));
        assert!(sim.coverage().count(Rare::NotAdmitted) > 0);
    });
}
