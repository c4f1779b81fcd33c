//! What a node's failure and its return may cost the others.

use std::time::Duration;

use flotilla_multiraft::Counters;
use flotilla_sim::{Change, Fault, Quality, Seed, Shape, Sim, ms, secs};
use flotilla_types::{NodeId, ShardId};

use crate::disks::bounce;
use crate::{ROOM, append, append_many, cast, each_seed, tell};

fn counters(sim: &Sim, node: NodeId) -> Counters {
    sim.host(node).unwrap().counters()
}

/// Has each of `nodes` serve so many reads a second, of a shard that stays there.
fn read_for(sim: &mut Sim, nodes: [NodeId; 2], rate: u64, span: Duration) {
    let own = |node| sim.map().shards().find(|&it| sim.map().replicas(it)[0] == node).unwrap();
    let reads = nodes.map(|node| (node, sim.whole_log(own(node))));
    for _ in 0..span.as_millis() / 10 {
        for (node, query) in &reads {
            (0..rate / 100).for_each(|_| sim.ask(*node, query.clone()));
        }
        sim.run_for(ms(10));
    }
}

#[test]
fn a_write_that_reaches_the_successor_of_an_overdue_leader_waits_there_for_the_election() {
    tell(Shape::plain(3, 1), |sim| {
        let [leader, successor, _] = cast(sim, ROOM);
        sim.inject(Fault::Pause(leader));
        sim.run_for(ms(550));
        let write = sim.new_append(ROOM, "sent once");
        sim.send_to(successor, write);
        sim.run_for(ms(450));
        assert!(sim.is_acknowledged(write));
    });
}

#[test]
fn a_request_that_waits_for_an_overdue_leader_is_redirected_soon_after_that_is_heard() {
    tell(Shape::plain(3, 1), |sim| {
        let [leader, follower, _] = cast(sim, ROOM);
        append(sim, ROOM, "heard just now");
        let pause = sim.inject(Fault::Pause(leader));
        sim.run_for(ms(550));
        let refused = counters(sim, follower).refused;
        sim.ask(follower, sim.whole_log(ROOM));
        sim.run_for(ms(20));
        assert_eq!(counters(sim, follower).refused, refused);
        sim.heal(&pause);
        sim.expect_no_election(|sim| sim.run_for(ms(400)));
        assert_eq!(counters(sim, follower).refused, refused + 1);
    });
}

#[test]
fn the_shards_of_a_dead_node_elect_leaders_before_the_others_are_reviewed() {
    let mut shape = Shape::plain(3, 3000).with_checkpoints_of(4 << 20);
    shape.config.review_stride = 64;
    let sim = &mut Sim::new(Seed(0), shape);
    let [dead, a, b] = cast(sim, ROOM);
    read_for(sim, [a, b], 100, secs(1));
    let visits = |sim: &Sim| counters(sim, a).visits + counters(sim, b).visits;
    let (before, began) = (visits(sim), sim.now());
    sim.inject(Fault::Kill(dead));
    while counters(sim, a).leaders + counters(sim, b).leaders <= 3000 {
        read_for(sim, [a, b], 100, ms(10));
        assert!(sim.now() - began <= ms(100));
    }
    // An election takes eight on the two nodes, and the whole review would be four more for each.
    let each = (visits(sim) - before) as f64 / 1000.0;
    assert!(each < 10.0, "{each} visits for each election");
}

#[test]
fn a_busy_node_is_replaced_after_a_silence_of_half_a_second_and_no_sooner() {
    each_seed(Shape::plain(3, 6), |sim| {
        let [leader, other, _] = cast(sim, ROOM);
        sim.expect_no_election(|sim| {
            read_for(sim, [leader, other], 8000, secs(1));
            let pause = sim.inject(Fault::Pause(leader));
            sim.run_for(ms(470));
            sim.heal(&pause);
            read_for(sim, [leader, other], 8000, secs(1));
        });
        sim.inject(Fault::Pause(leader));
        sim.run_for(ms(550));
        assert!(sim.leader(ROOM).is_some_and(|it| it != leader));
    });
}

#[test]
fn a_node_with_little_load_is_not_replaced_for_a_silence_of_700_ms() {
    each_seed(Shape::plain(3, 6), |sim| {
        let [leader, other, _] = cast(sim, ROOM);
        read_for(sim, [leader, other], 1000, secs(1));
        sim.expect_no_election(|sim| {
            let pause = sim.inject(Fault::Pause(leader));
            sim.run_for(ms(700));
            sim.heal(&pause);
            sim.run_for(secs(2));
        });
    });
}

#[test]
fn a_node_that_has_just_returned_parks_no_request_for_a_shard_whose_leader_it_has_yet_to_hear() {
    let mut shape = Shape::plain(3, 3000).with_checkpoints_of(4 << 20);
    (shape.config.entry_cache_bytes, shape.config.review_stride) = (0, 4);
    let sim = &mut Sim::new(Seed(0), shape);
    let [returner, a, b] = cast(sim, ROOM);
    let absence = sim.inject(Fault::Kill(returner));
    sim.run_for(secs(3));
    append_many(sim, ROOM, 3);
    sim.heal(&absence);
    while sim.host(returner).is_none_or(|it| it.condition().catch_up.is_none()) {
        read_for(sim, [a, b], 100, ms(10));
    }
    let is_unheard =
        |&it: &ShardId| sim.host(returner).unwrap().shard_report(it).unwrap().leader.is_none();
    let shard = (0..3000).map(ShardId).rfind(is_unheard).unwrap();
    let refused = counters(sim, returner).refused;
    sim.ask(returner, sim.whole_log(shard));
    sim.run_for(ms(2));
    assert_eq!(counters(sim, returner).refused, refused + 1);
    assert_eq!(sim.host(returner).unwrap().shard_report(shard).unwrap().leader, None);
}

#[test]
fn a_refill_has_each_membership_read_only_as_often_as_it_changes() {
    let sim = &mut Sim::new(Seed(0), Shape::plain(3, 200));
    let [emptied, survivor, _] = cast(sim, ROOM);
    let before = counters(sim, survivor).memberships_read;
    sim.inject(Fault::SlowCatchUp(emptied, ms(200)));
    bounce(sim, Fault::Wipe(emptied));
    sim.wait_until_settled();
    let each = (counters(sim, survivor).memberships_read - before).div_ceil(201);
    assert!((1..=4).contains(&each), "each was read {each} times");
}

#[test]
fn busy_nodes_hand_back_idle_shards_no_faster_than_their_budgets_allow() {
    let sim = &mut Sim::new(Seed(0), Shape::plain(3, 9000).with_checkpoints_of(16 << 20));
    let [returner, a, b] = cast(sim, ROOM);
    let absence = sim.inject(Fault::Kill(returner));
    sim.run_for(secs(3));
    sim.heal(&absence);
    let mut leaders = vec![0];
    while leaders[leaders.len() - 1] < 3000 {
        read_for(sim, [a, b], 6000, ms(250));
        leaders.push(counters(sim, returner).leaders);
        assert!(leaders.len() < 60, "{leaders:?}");
    }
    // Each may give 1,000 a second, and start with a heartbeat's worth.
    assert!(leaders.windows(5).all(|it| it[4] - it[0] <= 2250), "{leaders:?}");
}

fn drain_the_leader(sim: &mut Sim) -> [NodeId; 3] {
    assert!(sim.change(Change::Drain(sim.leader(ROOM).unwrap())));
    cast(sim, ROOM)
}

fn is_accounted_for(sim: &Sim, node: NodeId, shard: ShardId) -> bool {
    let report = sim.host(node).unwrap().report();
    report.led.contains(&shard) || report.handed_over.iter().any(|it| it.0 == shard)
}

#[test]
fn a_shard_that_is_handed_over_is_in_some_report_though_its_successor_is_asked_a_second_earlier() {
    tell(Shape::plain(3, 1), |sim| {
        let [leader, successor, _] = drain_the_leader(sim);
        let ask_both = |_| {
            sim.run_for(ms(1));
            [successor, leader].map(|node| is_accounted_for(sim, node, ROOM))
        };
        let answers = Vec::from_iter((0..4000).map(ask_both));
        assert_eq!([answers[0], answers[3999]], [[false, true], [true, false]]);
        for gap in [0, 1000] {
            assert!(answers.windows(gap + 1).all(|it| it[0][0] || it[gap][1]));
        }
    });
}

#[test]
fn a_handover_is_not_reported_once_the_successor_is_down() {
    tell(Shape::plain(3, 1), |sim| {
        let [leader, successor, third] = drain_the_leader(sim);
        assert!(sim.run_until(ms(1), secs(3), |sim| sim.leader(ROOM) == Some(successor)));
        [successor, third].into_iter().for_each(|node| _ = sim.inject(Fault::Kill(node)));
        sim.run_for(ms(50));
        assert!(!is_accounted_for(sim, leader, ROOM));
    });
}

const MANY_SHARDS: u32 = 3000;

fn visits(sim: &Sim, nodes: &[NodeId]) -> u64 {
    nodes.iter().map(|&node| sim.host(node).unwrap().counters().visits).sum()
}

fn shards_with_learners(sim: &Sim) -> usize {
    let has_learner = |&shard: &ShardId| {
        let report = sim.leader(shard).and_then(|it| sim.host(it)?.shard_report(shard));
        report.is_some_and(|it| it.learners.iter().any(|&node| sim.host(node).is_some()))
    };
    sim.map().shards().filter(has_learner).count()
}

#[test]
fn a_lost_frame_costs_no_visit_to_the_shards_that_it_did_not_concern() {
    let sim = &mut Sim::new(Seed(0), Shape::plain(3, MANY_SHARDS).with_checkpoints_of(16 << 20));
    sim.run_for(secs(2));
    let nodes @ [leader, ..] = cast(sim, ROOM);
    let before = visits(sim, &nodes);
    let lossy = Quality { loss: 1.0, ..Shape::plain(3, 1).network };
    let loss = sim.inject(Fault::BadNetwork(leader, lossy));
    let write = sim.new_append(ROOM, "lost at first");
    sim.send_to(leader, write);
    sim.run_for(ms(10));
    sim.heal(&loss);
    sim.run_for(secs(1));
    assert!(sim.is_acknowledged(write));
    let visits = visits(sim, &nodes) - before;
    assert!(visits < u64::from(MANY_SHARDS) / 10, "{visits} visits");
    sim.finish();
}

#[test]
fn a_returned_node_is_fed_before_its_peers_have_reviewed_their_shards() {
    let mut shape = Shape::plain(3, MANY_SHARDS).with_checkpoints_of(16 << 20);
    (shape.config.entry_cache_bytes, shape.config.review_stride) = (0, 16);
    let sim = &mut Sim::new(Seed(0), shape);
    let [returner, a, b] = cast(sim, ROOM);
    let absence = sim.inject(Fault::Kill(returner));
    sim.run_for(secs(3));
    (0..MANY_SHARDS).map(ShardId).step_by(10).for_each(|shard| append_many(sim, shard, 2));
    read_for(sim, [a, b], 100, secs(1));
    sim.heal(&absence);
    let began = sim.now();
    let fed = |sim: &Sim| sim.host(returner).map_or(0, |it| it.counters().catch_up_bytes_received);
    while fed(sim) == 0 {
        read_for(sim, [a, b], 100, ms(10));
    }
    assert!(sim.now() - began <= ms(500), "{:?}", sim.now() - began);
}

#[test]
fn a_rebuild_adds_a_learner_only_when_its_snapshot_is_among_the_next() {
    let sim = &mut Sim::new(Seed(0), Shape::plain(4, 800).with_checkpoints_of(256 << 10));
    (0..800).for_each(|shard| append(sim, ShardId(shard), &"x".repeat(20_000)));
    let [dead, ..] = cast(sim, ROOM);
    let survivors = Vec::from_iter(sim.nodes().into_iter().filter(|&it| it != dead));
    let delays = survivors.iter().map(|&it| sim.inject(Fault::SlowCatchUp(it, secs(10))));
    let delays = Vec::from_iter(delays);
    sim.inject(Fault::PowerLoss(dead));
    sim.run_for(secs(2));
    let before = visits(sim, &survivors);
    assert!(sim.change(Change::Dead(dead)));
    sim.run_for(secs(3));
    let waiting = shards_with_learners(sim);
    delays.iter().for_each(|it| sim.heal(it));
    sim.wait_until_settled();
    let each = (visits(sim, &survivors) - before) / 600;
    assert!(waiting <= 250, "{waiting} of 600 learners wait for a snapshot");
    assert!(each <= 70, "{each} visits for each move");
}

/// How much of its WAL one node reads, after so many nodes of another rack have missed the same writes.
fn scanned_for(returners: usize) -> u64 {
    let mut shape = Shape { racks: 3, cpu_share: 0.9, job_time: ms(50), ..Shape::plain(9, 90) };
    (shape.config.entry_cache_bytes, shape.log.cap_bytes) = (0, 64 << 20);
    let sim = &mut Sim::new(Seed(0), shape);
    let [away, a, b] = cast(sim, ROOM);
    let rack = |node| sim.map().node(node).unwrap().rack.clone();
    let absent = Vec::from_iter(sim.nodes().into_iter().filter(|&it| rack(it) == rack(away)));
    let absences = Vec::from_iter(absent.iter().map(|&it| sim.inject(Fault::Kill(it))));
    sim.run_for(secs(2));
    (0..3600).for_each(|number| append(sim, ShardId(number % 90), "missed"));
    read_for(sim, [a, b], 100, secs(1));
    absences[..returners].iter().for_each(|it| sim.heal(it));
    read_for(sim, [a, b], 100, secs(8));
    let scanned_bytes = counters(sim, a).scanned_bytes;
    sim.finish();
    scanned_bytes
}

#[test]
fn the_nodes_of_a_rack_that_return_together_share_one_reading_of_the_wal() {
    let [one, three] = [1, 3].map(scanned_for);
    assert!(one > 1 << 20 && three < 2 * one, "{one} bytes for one node, {three} for three");
}

#[test]
fn a_node_that_returns_with_the_longest_log_does_not_wait_for_a_voter_that_has_stalled() {
    tell(Shape::plain(3, 1), |sim| {
        let [leader, other, far] = cast(sim, ROOM);
        _ = [leader, other].map(|node| sim.inject(Fault::LongLink(node, far, secs(2))));
        sim.run_for(secs(15));
        let cut = sim.inject(Fault::partition(&[leader], &[other]));
        let write = sim.new_append(ROOM, "only the leader has this");
        sim.send_to(leader, write);
        sim.run_for(ms(20));
        let crash = sim.inject(Fault::Kill(leader));
        [cut, crash].iter().for_each(|it| sim.heal(it));
        sim.run_for(ms(100));
        let is_met = |sim: &mut Sim| {
            sim.host(other).unwrap().peers().iter().any(|it| it.node == leader && it.up)
        };
        assert!(sim.run_until(ms(10), secs(3), is_met));
        assert!(sim.run_until(ms(10), secs(1), |sim| sim.leader(ROOM).is_some()));
    });
}
