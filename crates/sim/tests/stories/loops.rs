//! Nodes with several workers, whose turns overlap: see `docs/internals/loops.md`.

use flotilla_multiraft::WorkerCount;
use flotilla_sim::{
    Detail, FIRST_SEED_WITH_LOOPS, Fault, Quality, Rare, Seed, Shape, Sim, ms, run_seed, secs,
};
use flotilla_types::{NodeId, Query, ShardId};

use crate::{ROOM, append, append_many, cast, tell};

fn three_nodes(workers: &'static [usize]) -> Shape {
    Shape { workers, ..Shape::plain(3, 24) }
}

/// A shard that `node` leads, on another worker than the room's.
fn beside_the_room(sim: &Sim, node: NodeId) -> ShardId {
    let workers = sim.host(node).unwrap().workers();
    let mut led = (0..24).map(ShardId).filter(|&it| sim.leader(it) == Some(node));
    led.find(|&it| workers.owner(it) != workers.owner(ROOM)).unwrap()
}

#[test]
fn no_seed_with_loops_breaks_a_promise() {
    const THREADS: u64 = 4;
    std::thread::scope(|scope| {
        for first in 0..THREADS {
            let seeds =
                (first..200).step_by(THREADS as usize).map(|it| Seed(FIRST_SEED_WITH_LOOPS + it));
            scope.spawn(|| seeds.for_each(|seed| _ = run_seed(seed, Detail::Nothing)));
        }
    });
}

#[test]
fn nodes_that_change_their_number_of_workers_at_every_start_keep_their_data_and_the_fast_path() {
    tell(three_nodes(&[1, 2, 3, 7, 16]), |sim| {
        let mut counts = Vec::new();
        for _ in 0..3 {
            counts.extend(sim.nodes().into_iter().map(|it| sim.host(it).unwrap().workers()));
            (0..24).for_each(|shard| append_many(sim, ShardId(shard), 2));
            sim.cut_power_everywhere();
            sim.heal_all();
            sim.wait_until_settled();
        }
        assert!(counts.iter().any(|&it| it != counts[0]));
        assert!((0..24).all(|shard| sim.read_log(ShardId(shard)).len() == 6));
        assert!(sim.coverage().count(Rare::OverlappingTurns) > 0);
    });
}

#[test]
fn a_node_with_one_stuck_loop_loses_its_shards_though_its_other_loops_are_busy() {
    tell(three_nodes(&[4]), |sim| {
        let [leader, ..] = cast(sim, ROOM);
        let busy = beside_the_room(sim, leader);
        sim.inject(Fault::StuckLoop(leader, ROOM));
        for _ in 0..60 {
            let query = sim.whole_log(busy);
            sim.ask(leader, query);
            sim.run_for(ms(50));
        }
        assert_ne!(sim.leader(ROOM), Some(leader));
        assert!(sim.expect_progress());
    });
}

#[test]
fn a_loop_that_stands_still_for_a_moment_holds_up_no_other_and_causes_no_election() {
    let mut answered = 0;
    for seed in 0..10 {
        let sim = &mut Sim::new(Seed(seed), three_nodes(&[2]));
        let [leader, ..] = cast(sim, ROOM);
        let writes = [ROOM, beside_the_room(sim, leader)].map(|it| sim.new_append(it, "hello"));
        sim.expect_no_election(|sim| {
            let stall = sim.inject(Fault::StuckLoop(leader, ROOM));
            writes.into_iter().for_each(|write| sim.send_to(leader, write));
            sim.run_for(ms(300));
            assert!(!sim.is_acknowledged(writes[0]));
            answered += usize::from(sim.is_acknowledged(writes[1]));
            sim.heal(&stall);
            sim.run_for(secs(2));
        });
        assert!(writes.into_iter().all(|write| sim.is_acknowledged(write)));
    }
    // One time in five, both workers are on one loop.
    assert!(answered >= 5, "{answered}");
}

#[test]
fn what_a_stuck_loop_had_logged_outlives_the_checkpoints_that_the_others_call_for() {
    tell(three_nodes(&[4]), |sim| {
        let [leader, follower, _] = cast(sim, ROOM);
        let busy = beside_the_room(sim, leader);
        append(sim, ROOM, "only in the log");
        sim.run_for(ms(20));
        sim.inject(Fault::StuckLoop(follower, ROOM));
        append_many(sim, busy, 100);
        sim.inject(Fault::Kill(follower));
        sim.heal_all();
    });
}

#[test]
fn a_lost_frame_is_made_good_in_the_idle_shards_of_every_worker() {
    tell(three_nodes(&[WorkerCount::MAX]), |sim| {
        let [leader, follower, _] = cast(sim, ROOM);
        let cut = sim.inject(Fault::BadNetwork(
            follower,
            Quality { live_delay: ms(1), bulk_delay: ms(1), loss: 1.0 },
        ));
        for shard in (0..24).map(ShardId) {
            let write = sim.new_append(shard, "missed");
            sim.send_to(leader, write);
        }
        sim.run_for(ms(100));
        sim.heal(&cut);
        sim.run_for(ms(700));
        for shard in (0..24).map(ShardId) {
            let last = |node| sim.host(node).unwrap().shard_report(shard).unwrap().last_index;
            assert_eq!(last(follower), last(leader), "in shard {shard}");
        }
    });
}

/// A leader that has restarted would take it for the reply to its new list with that number.
#[test]
fn a_reply_from_a_turn_that_outlasted_its_session_is_not_sent_in_the_next() {
    for moment in 0..40 {
        let shape = Shape { workers: &[4], turn_time: ms(5), ..Shape::plain(3, 4) };
        let sim = &mut Sim::new(Seed(moment), shape);
        let [leader, follower, _] = cast(sim, ROOM);
        for _ in 0..20 {
            let write = sim.new_append(ROOM, "in a list");
            sim.send_to(leader, write);
            sim.run_for(ms(1) / 2);
        }
        let stall = sim.inject(Fault::StuckLoop(follower, ROOM));
        sim.inject(Fault::Reset(follower, leader));
        for shard in (0..4).map(ShardId).cycle().take(100) {
            let query = sim.whole_log(shard);
            sim.ask(follower, query);
            sim.run_for(ms(5));
        }
        sim.heal(&stall);
        sim.run_for(secs(1));
    }
}

#[test]
fn a_light_load_costs_eight_workers_on_one_loop_no_more_frames_or_syncs_than_one_worker() {
    let [one, eight] = [&[1], &[8]].map(|workers| {
        let shape = Shape::plain(5, 200).with_checkpoints_of(64 << 20);
        let sim = &mut Sim::new(Seed(0), Shape { workers, most_loops: 1, ..shape });
        let before = sim.syncs_and_frames();
        for shard in (0..200).map(ShardId).cycle().step_by(7).take(5000) {
            let (leader, write) = (sim.leader(shard).unwrap(), sim.new_append(shard, "light"));
            sim.send_to(leader, write);
            sim.ask(leader, Query::Get { partition: sim.partition_in(shard), key: "key".into() });
            sim.run_for(ms(1) / 20);
        }
        [0, 1].map(|it| sim.syncs_and_frames()[it] - before[it])
    });
    assert!((0..2).all(|it| eight[it] <= one[it] * 21 / 20), "{eight:?} against {one:?}");
}
