//! Wall clocks that go wrong together.

use std::time::Duration;

use bytes::Bytes;
use flotilla_sim::{Change, Fault, Quality, Rare, Seed, Shape, Sim, TimeSource, WriteNo, ms, secs};
use flotilla_types::{Error, Limit, Mutation, NodeId, ShardId};

use crate::{ROOM, append, cast, tell};

const YEAR_MS: i64 = 365 * 86_400_000;

fn mislead(sim: &mut Sim, nodes: &[NodeId], clients: bool, error_ms: i64) -> Fault {
    sim.inject(Fault::TimeSource(TimeSource { nodes: nodes.to_vec(), clients, error_ms }))
}

fn set_max_age(sim: &mut Sim, age: Duration) {
    let mutation = Mutation::SetMaxAge { log: "chat".into(), max_age: Some(age) };
    let write = sim.new_write(sim.partition_in(ROOM), Vec::new(), vec![mutation]);
    sim.call(write).unwrap();
}

fn with_short_window() -> Shape {
    let mut shape = Shape::plain(3, 2);
    shape.config.request_id_window = secs(5);
    shape
}

/// Appends once a second, each time with success.
fn keep_writing(sim: &mut Sim, seconds: u64) -> Vec<WriteNo> {
    let write = |_| {
        sim.run_for(secs(1));
        let write = sim.new_append(ROOM, "");
        sim.call(write).expect("the append is acknowledged");
        write
    };
    (0..seconds).map(write).collect()
}

#[test]
fn clocks_that_step_together_trim_nothing_and_expire_nothing() {
    for (count, error_ms) in [(2, YEAR_MS), (3, YEAR_MS), (2, -YEAR_MS), (3, -YEAR_MS)] {
        tell(Shape::plain(3, 2), |sim| {
            set_max_age(sim, secs(30 * 86_400));
            let young = sim.new_append(ROOM, "young");
            let outcome = sim.call(young);

            let step = mislead(sim, &sim.nodes()[..count], false, error_ms);
            sim.run_for(secs(70));
            sim.heal(&step);
            sim.run_for(secs(1));

            assert_eq!(sim.call(young), outcome);
            append(sim, ROOM, "after");
            assert_eq!(sim.read_log(ROOM), ["young", "after"]);
        });
    }
}

#[test]
fn a_record_written_while_every_clock_is_wrong_lives_for_its_maximum_age() {
    for error_ms in [YEAR_MS, -YEAR_MS] {
        tell(Shape::plain(3, 2), |sim| {
            let step = mislead(sim, &sim.nodes(), true, error_ms);
            sim.run_for(secs(1));
            set_max_age(sim, secs(60));
            append(sim, ROOM, "record");
            sim.heal(&step);
            sim.run_for(secs(59));
            assert_eq!(sim.read_log(ROOM), ["record"]);
            sim.run_for(secs(5));
            assert_eq!(sim.read_log(ROOM), [] as [Bytes; 0]);
        });
    }
}

#[test]
fn writes_go_on_when_the_time_that_the_clocks_had_jumped_to_comes_for_real() {
    tell(with_short_window(), |sim| {
        let step = mislead(sim, &sim.nodes(), true, 90_000);
        let from_the_future = keep_writing(sim, 30);
        sim.heal(&step);
        keep_writing(sim, 100);
        from_the_future.into_iter().for_each(|write| _ = sim.call(write));
        assert_eq!(sim.read_log(ROOM).len(), 130);
    });
}

#[test]
fn a_cluster_that_was_founded_in_the_future_takes_writes_once_its_clocks_are_right() {
    let mut sim = Sim::founding(Seed(0), with_short_window());
    let nodes = sim.nodes();
    let step = mislead(&mut sim, &nodes, true, YEAR_MS);
    sim.wait_until_settled();
    keep_writing(&mut sim, 30);
    sim.heal(&step);
    keep_writing(&mut sim, 30);
    sim.finish();
}

/// Clocks that are wrong from the founding on are believed at once, as others are after an hour.
#[test]
fn a_right_client_writes_while_two_clocks_stay_ahead_and_its_retries_take_effect_once() {
    for (right, error_ms) in [(0, 20_000), (1, 1_200_000), (2, 3_600_000)] {
        let mut sim = Sim::founding(Seed(0), with_short_window());
        let mut wrong = sim.nodes();
        let right = wrong.remove(right);
        let step = mislead(&mut sim, &wrong, false, error_ms);
        sim.wait_until_settled();
        let mut writes = keep_writing(&mut sim, 15);
        assert_eq!(sim.call(writes[0]), Err(Error::ExpiredRequestId));
        sim.call(writes[13]).unwrap();

        let crash = sim.inject(Fault::Kill(right));
        writes.extend(keep_writing(&mut sim, 15));
        sim.heal(&crash);
        sim.heal(&step);
        writes.extend(keep_writing(&mut sim, 15));
        writes.into_iter().for_each(|write| _ = sim.call(write));
        assert_eq!(sim.read_log(ROOM).len(), 45);
        sim.finish();
    }
}

#[test]
fn one_clock_that_is_far_behind_keeps_no_id_for_longer() {
    tell(with_short_window(), |sim| {
        let [_, follower, _] = cast(sim, ROOM);
        sim.inject(Fault::Clock(follower, -7_200_000));
        let writes = keep_writing(sim, 10);
        assert_eq!(sim.call(writes[0]), Err(Error::ExpiredRequestId));
    });
}

#[test]
fn time_that_an_idle_shard_has_counted_survives_restarts() {
    let mut sim = Sim::new(Seed(0), Shape::plain(3, 1));
    set_max_age(&mut sim, secs(300));
    append(&mut sim, ROOM, "record");
    for node in cast(&sim, ROOM).repeat(2) {
        assert_eq!(sim.read_log(ROOM), ["record"]);
        sim.run_for(secs(50));
        let crash = sim.inject(Fault::Kill(node));
        sim.run_for(secs(2));
        sim.heal(&crash);
    }
    sim.run_for(secs(30));
    assert_eq!(sim.read_log(ROOM), [] as [Bytes; 0]);
    sim.finish();
}

#[test]
fn request_ids_leave_memory_with_a_node_down_and_two_clocks_apart() {
    for error_ms in [2_000, -2_000, YEAR_MS, -YEAR_MS] {
        let mut sim = Sim::new(Seed(0), Shape::plain(3, 1));
        let [leader, follower, absent] = cast(&sim, ROOM);
        append(&mut sim, ROOM, "dated by three clocks");
        sim.inject(Fault::Kill(absent));
        sim.inject(Fault::Clock(follower, error_ms));
        keep_writing(&mut sim, 20);
        sim.run_for(secs(90));
        assert!(sim.host(leader).unwrap().shard_report(ROOM).unwrap().is_idle);
        sim.finish();
    }
}

/// A shard believes its first stamp, so it must not wait for one until the clocks have gone wrong.
#[test]
fn a_shard_that_is_founded_while_checkpoints_are_behind_is_told_the_time_at_once() {
    let shape = Shape { checkpoint_time: ms(400), strict_rejoin: true, ..Shape::plain(4, 20) };
    tell(shape.with_checkpoints_of(32 << 10), |sim| {
        let (nodes, error_ms) = (sim.nodes(), 86_400_000);
        sim.inject(Fault::TimeSource(TimeSource { nodes, clients: false, error_ms }));
        sim.run_for(secs(2));
        (0..20).for_each(|shard| append(sim, ShardId(shard), "from a right clock"));
    });
}

#[test]
fn a_fast_client_is_refused_once_its_ids_fill_their_share_of_memory_and_others_are_not() {
    const SHARE: u64 = 16 << 10;
    let mut shape = Shape::plain(3, 1).with_checkpoints_of(32 << 10);
    shape.config.ahead_id_bytes = SHARE as usize;
    let mut sim = Sim::new(Seed(0), shape);
    let [leader, ..] = cast(&sim, ROOM);
    let most_bytes = |sim: &Sim| {
        let bytes = |node| sim.host(node).unwrap().counters().ahead_id_bytes;
        sim.nodes().into_iter().map(bytes).max().unwrap()
    };
    let fast = mislead(&mut sim, &[], true, 55_000);
    for _ in 0..3000 {
        let write = sim.new_append(ROOM, "");
        sim.send_to(leader, write);
        sim.run_for(ms(5));
        assert!(most_bytes(&sim) < 2 * SHARE);
    }
    assert!(most_bytes(&sim) >= SHARE && sim.refusals(Limit::Storage) > 1500);
    sim.heal(&fast);
    append(&mut sim, ROOM, "from a right clock");

    sim.run_for(secs(100));
    assert_eq!(most_bytes(&sim), 0);
    sim.finish();
}

#[test]
fn an_id_that_only_one_clock_vouches_for_takes_effect_once() {
    for error_ms in [120_000, 3_000_000] {
        for is_alone_right in [true, false] {
            tell(with_short_window(), |sim| {
                let nodes = sim.nodes();
                let step = match is_alone_right {
                    true => mislead(sim, &nodes[..2], false, -error_ms),
                    false => mislead(sim, &nodes[2..], true, error_ms),
                };
                sim.run_for(secs(1));
                let writes = keep_writing(sim, 10);
                sim.heal(&step);
                keep_writing(sim, 130);
                writes.into_iter().for_each(|write| _ = sim.call(write));
                assert_eq!(sim.read_log(ROOM).len(), 140);
            });
        }
    }
}

#[test]
fn a_right_client_is_not_refused_for_the_memory_that_its_ids_take_while_two_clocks_are_behind() {
    const SHARE: u64 = 16 << 10;
    let mut shape = Shape::plain(3, 1).with_checkpoints_of(32 << 10);
    shape.config.ahead_id_bytes = SHARE as usize;
    for error_ms in [-10_000, -90_000] {
        let mut sim = Sim::new(Seed(0), shape.clone());
        let [leader, follower, _] = cast(&sim, ROOM);
        mislead(&mut sim, &[leader, follower], false, error_ms);
        sim.run_for(secs(1));
        for _ in 0..3000 {
            append(&mut sim, ROOM, "");
            assert!(sim.host(leader).unwrap().counters().ahead_id_bytes < 3 * SHARE);
        }
        assert_eq!(sim.refusals(Limit::Storage), 0);
        sim.finish();
    }
}

/// One turn may both refuse the write and learn of the removal.
#[test]
fn a_leader_that_was_removed_while_paused_may_refuse_an_id_by_clocks_that_are_all_behind() {
    let refusals = (0..20).map(|seed| {
        let sim = &mut Sim::new(Seed(seed), Shape { turn_time: ms(20), ..Shape::plain(4, 1) });
        let [leader, ..] = cast(sim, ROOM);
        mislead(sim, &sim.nodes(), false, -3_600_000);
        let clients = mislead(sim, &[], true, -3_600_000);
        sim.run_for(secs(2));
        // Its last append comes late, and is answered with the news of its removal.
        let quality = Quality { live_delay: secs(3), bulk_delay: secs(3), loss: 0.0 };
        sim.inject(Fault::BadNetwork(leader, quality));
        let last = sim.new_append(ROOM, "");
        sim.send_to(leader, last);
        sim.run_for(ms(50));
        let pause = sim.inject(Fault::Pause(leader));
        sim.heal(&clients);
        assert!(sim.change(Change::Dead(leader)));
        sim.run_for(secs(7));
        let write = sim.new_append(ROOM, "");
        sim.send_to(leader, write);
        sim.run_for(ms(50));
        sim.heal(&pause);
        sim.run_for(secs(1));
        sim.coverage().count(Rare::IdFromFuture)
    });
    assert!(refusals.sum::<u64>() > 0);
}

/// Appends once a second, and then retries all. A few are in doubt after a hasty attempt, and keep their ids.
fn keep_redating(sim: &mut Sim, seconds: usize) {
    sim.let_clients_redate();
    let append = |number| {
        sim.run_for(secs(1));
        let write = sim.new_append(ROOM, format!("{number}"));
        (write, sim.call(write).is_ok())
    };
    let writes = Vec::from_iter((0..seconds).map(append));
    let acknowledged = writes.iter().filter(|it| it.1).count();
    assert!(acknowledged >= seconds * 9 / 10, "{acknowledged} of {seconds} were acknowledged");
    assert!(sim.coverage().count(Rare::Redated) as usize >= seconds / 2);
    writes.into_iter().for_each(|(write, _)| _ = sim.call(write));
}

/// To a shard, a client that is behind is a right one whose nodes have long been ahead.
#[test]
fn clients_that_redate_write_once_whichever_clocks_are_wrong() {
    for (nodes, error_ms) in [(3, -YEAR_MS), (2, -YEAR_MS), (0, YEAR_MS), (0, -YEAR_MS)] {
        tell(with_short_window(), |sim| {
            let step = mislead(sim, &sim.nodes()[..nodes], nodes == 0, error_ms);
            keep_redating(sim, 100);
            sim.heal(&step);
        });
    }
}

#[test]
fn clients_that_redate_write_once_while_forgotten_dates_pass_again() {
    tell(with_short_window(), |sim| {
        keep_writing(sim, 120);
        mislead(sim, &sim.nodes(), true, -100_000);
        keep_redating(sim, 100);
    });
}

#[test]
fn a_write_whose_reply_was_lost_gets_no_new_id_when_its_own_expires() {
    tell(with_short_window(), |sim| {
        sim.let_clients_redate();
        let write = sim.new_append(ROOM, "once");
        sim.send_to(cast(sim, ROOM)[0], write);
        sim.run_for(secs(10));
        assert_eq!(sim.call(write), Err(Error::ExpiredRequestId));
        assert_eq!(sim.read_log(ROOM), ["once"]);
    });
}
