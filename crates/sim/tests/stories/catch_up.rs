//! A follower catches up from the WAL while that holds what it lacks, whoever leads and whoever restarted.

use bytes::Bytes;
use flotilla_sim::{Fault, Rare, Seed, Shape, Sim, ms, secs};
use flotilla_types::{Mutation, NodeId, ShardId};

use crate::{ROOM, append, append_many, cast, tell};

/// Checkpoints come often, almost nothing is cached, and the WAL never reaches its cap.
fn roomy_log(shards: u32) -> Shape {
    let mut shape = Shape::plain(3, shards);
    (shape.config.checkpoint_interval, shape.log.cap_bytes) = (ms(100), 64 << 20);
    shape.config.entry_cache_bytes = 1 << 10;
    shape
}

fn write_through_checkpoints(sim: &mut Sim, node: NodeId, count: u64) {
    let until = sim.checkpoints(node) + count;
    while sim.checkpoints(node) < until {
        append_many(sim, ROOM, 5);
        sim.run_for(ms(50));
    }
}

fn restart(sim: &mut Sim, node: NodeId) {
    let crash = sim.inject(Fault::Kill(node));
    sim.heal(&crash);
}

fn settle_without_snapshots(sim: &mut Sim) {
    sim.heal_all();
    sim.wait_until_settled();
    assert_eq!(sim.coverage().count(Rare::SnapshotInstalled), 0);
}

#[test]
fn a_follower_catches_up_from_the_log_though_both_others_restart_while_it_is_away() {
    tell(roomy_log(2), |sim| {
        let [leader, other, absent] = cast(sim, ROOM);
        sim.inject(Fault::Kill(absent));
        for node in [leader, other, leader] {
            write_through_checkpoints(sim, node, 10);
            restart(sim, node);
        }
        write_through_checkpoints(sim, leader, 10);
        settle_without_snapshots(sim);
    });
}

#[test]
fn a_follower_that_missed_one_write_is_sent_only_that_after_the_whole_cluster_has_restarted() {
    tell(roomy_log(2), |sim| {
        let [.., absent] = cast(sim, ROOM);
        append_many(sim, ROOM, 100);
        sim.inject(Fault::Kill(absent));
        append(sim, ROOM, "x");
        sim.run_for(secs(5));
        sim.cut_power_everywhere();
        settle_without_snapshots(sim);
        assert!(sim.host(absent).unwrap().counters().catch_up_bytes_received < 2000);
    });
}

#[test]
fn entries_that_were_replaced_before_a_restart_are_not_sent_from_the_log_after_it() {
    // No checkpoint comes between the entry and its replacement, so a scan meets both.
    let mut shape = Shape::plain(3, 1).with_checkpoints_of(1 << 20);
    shape.config.entry_cache_bytes = 0;
    tell(shape, |sim| {
        let [deposed, b, c] = cast(sim, ROOM);
        append(sim, ROOM, "first");
        let cut = sim.inject(sim.isolation(deposed));
        let doomed = sim.new_append(ROOM, "never committed");
        sim.send_to(deposed, doomed);
        // The voter goes before it hears from the winner, so its log ends where the two part.
        while sim.leader(ROOM).is_none_or(|leader| leader == deposed) {
            sim.run_to_change(secs(5), |host| host.shard_report(ROOM).map(|it| it.leader));
        }
        let (winner, voter) = if sim.leader(ROOM) == Some(b) { (b, c) } else { (c, b) };
        let absence = sim.inject(Fault::Kill(voter));
        sim.heal(&cut);
        append(sim, ROOM, "in its place");
        let checkpoints = sim.checkpoints(deposed);
        assert!(sim.run_until(secs(1), secs(60), |sim| sim.checkpoints(deposed) > checkpoints));
        sim.run_for(secs(1));

        // Only the node whose WAL holds both is left to feed the voter.
        sim.inject(Fault::Kill(winner));
        restart(sim, deposed);
        sim.heal(&absence);
        append(sim, ROOM, "last");
        settle_without_snapshots(sim);
        assert_eq!(sim.read_log(ROOM), ["first", "in its place", "last"]);
    });
}

#[test]
fn the_log_is_kept_for_a_follower_whose_silence_has_yet_to_be_noticed() {
    tell(roomy_log(2), |sim| {
        let [leader, _, absent] = cast(sim, ROOM);
        write_through_checkpoints(sim, leader, 30);
        sim.inject(Fault::PowerLoss(absent));
        write_through_checkpoints(sim, leader, 30);
        settle_without_snapshots(sim);
    });
}

#[test]
fn the_log_is_kept_for_a_follower_that_is_back_but_cannot_reach_its_leader() {
    tell(roomy_log(6), |sim| {
        let [leader, other, absent] = cast(sim, ROOM);
        sim.start_load();
        let absence = sim.inject(Fault::Kill(absent));
        write_through_checkpoints(sim, other, 30);
        // The next leader sees it up, and sees nobody feed it.
        sim.inject(Fault::partition(&[leader], &[absent]));
        sim.heal(&absence);
        write_through_checkpoints(sim, other, 40);
        sim.inject(Fault::Kill(leader));
        append(sim, ROOM, "without the old leader");
        settle_without_snapshots(sim);
    });
}

#[test]
fn the_log_is_let_go_of_once_every_neighbour_is_well() {
    tell(roomy_log(2), |sim| {
        let [leader, _, absent] = cast(sim, ROOM);
        sim.inject(Fault::Kill(absent));
        write_through_checkpoints(sim, leader, 30);
        restart(sim, leader);
        settle_without_snapshots(sim);
        let kept = sim.oldest_batch(leader);
        write_through_checkpoints(sim, leader, 50);
        assert!(sim.oldest_batch(leader) > kept);
    });
}

#[test]
fn a_follower_that_missed_a_byte_in_each_shard_is_sent_only_those_after_its_leaders_restart() {
    const SHARDS: u32 = 12;
    tell(roomy_log(SHARDS), |sim| {
        let [a, b, absent] = cast(sim, ROOM);
        (0..SHARDS).for_each(|shard| append_many(sim, ShardId(shard), 20));
        sim.inject(Fault::Kill(absent));
        (0..SHARDS).for_each(|shard| append(sim, ShardId(shard), "x"));
        for node in [a, b] {
            sim.run_for(secs(1));
            restart(sim, node);
        }
        settle_without_snapshots(sim);
        let received = sim.host(absent).unwrap().counters().catch_up_bytes_received;
        assert!(received < 200 * u64::from(SHARDS), "{received} bytes");
    });
}

#[test]
fn a_follower_catches_up_from_the_log_under_load_although_every_node_is_strained() {
    let mut shape = roomy_log(8);
    (shape.cpu_share, shape.config.catch_up_bytes_per_s) = (0.9, Some(1 << 10));
    (shape.rooms, shape.call_gap, shape.largest_value_bytes) = (8, ms(10), 2000);
    tell(shape, |sim| {
        let [.., absent] = cast(sim, ROOM);
        sim.start_load();
        let absence = sim.inject(Fault::Kill(absent));
        sim.run_for(secs(5));
        sim.heal(&absence);
        let has_caught_up = |sim: &Sim| sim.host(absent).unwrap().condition().catch_up.is_none();
        assert!(sim.run_until(ms(10), secs(2), |sim| !has_caught_up(sim)));
        assert!(sim.run_until(ms(100), secs(20), |sim| has_caught_up(sim)));
        settle_without_snapshots(sim);
    });
}

#[test]
fn one_snapshot_is_enough_for_a_busy_shard_that_is_larger_than_the_log() {
    // At the rate that is set, the log would wrap many times during one snapshot.
    let mut shape = Shape::plain(3, 1).with_checkpoints_of(256 << 10);
    shape.config.catch_up_bytes_per_s = Some(16 << 10);
    tell(shape, |sim| {
        let [.., absent] = cast(sim, ROOM);
        let noise =
            (1..=500u64).map(|it| format!("{:016x}", it.wrapping_mul(0x9e37_79b9_7f4a_7c15)));
        let record: String = noise.collect();
        let absence = sim.inject(Fault::Kill(absent));
        (0..400).for_each(|_| append(sim, ROOM, &record));
        sim.heal(&absence);
        let applied = |sim: &Sim, node| Some(sim.host(node)?.shard_report(ROOM)?.applied);
        let has_caught_up = (0..600).any(|_| {
            append(sim, ROOM, &record);
            sim.run_for(ms(50));
            applied(sim, absent).is_some_and(|it| Some(it + 2) > applied(sim, cast(sim, ROOM)[0]))
        });
        assert!(has_caught_up);
        let received = sim.host(absent).unwrap().counters().catch_up_bytes_received;
        assert!((400 * 8000..2 * 400 * 8000).contains(&received), "{received} bytes");
    });
}

/// 8 KB, to each of `keys` in turn.
fn overwrite(sim: &mut Sim, step: u32, keys: u32) {
    let noise = (1..=500u64).map(|it| format!("{:016x}", it.wrapping_mul(0x9e37_79b9_7f4a_7c15)));
    let value = Bytes::from(noise.collect::<String>());
    let put = Mutation::Put { key: (step % keys).to_string().into(), value };
    let write = sim.new_write(sim.partition_in(ROOM), Vec::new(), vec![put]);
    sim.call(write).unwrap();
    sim.run_for(ms(50));
}

/// The link carries over twice what is written, and needs 20 s for the shard's 8 MB.
fn refill_a_busy_shard(
    log_bytes: u64,
    loss: fn(NodeId) -> Fault,
    meanwhile: fn(&mut Sim, NodeId, u32),
) {
    let mut shape = Shape::plain(3, 1).with_checkpoints_of(256 << 10);
    shape.log.cap_bytes = log_bytes;
    let sim = &mut Sim::new(Seed(1), shape);
    let [.., emptied] = cast(sim, ROOM);
    let loss = sim.inject(loss(emptied));
    (0..1000).for_each(|step| overwrite(sim, step, 1000));
    sim.inject(Fault::SlowLink(emptied, 400_000));
    sim.heal(&loss);
    // What a log-only replica has stored counts as applied.
    let applied = |sim: &Sim, node| {
        Some(sim.host(node)?.shard_report(ROOM).filter(|it| it.log_only.is_none())?.applied)
    };
    let has_caught_up = (0..1500).any(|step| {
        overwrite(sim, step, 1000);
        meanwhile(sim, emptied, step);
        applied(sim, emptied).is_some_and(|it| Some(it + 20) > applied(sim, cast(sim, ROOM)[0]))
    });
    let counters = sim.host(emptied).unwrap().counters();
    let (copies, bytes) = (counters.snapshots_installed, counters.catch_up_bytes_received);
    assert!(has_caught_up, "still behind after {copies} snapshots and {bytes} bytes");
    sim.finish();
}

#[test]
fn a_busy_shard_that_is_copied_before_the_log_wraps_is_refilled() {
    refill_a_busy_shard(16 << 20, Fault::Wipe, |_, _, _| {});
}

#[test]
fn a_busy_shard_that_cannot_be_copied_before_the_log_wraps_is_refilled() {
    refill_a_busy_shard(2 << 20, Fault::Wipe, |_, _, _| {});
}

#[test]
fn a_returning_voter_that_cannot_be_copied_before_the_log_wraps_is_refilled() {
    refill_a_busy_shard(2 << 20, Fault::Kill, |_, _, _| {});
}

#[test]
fn a_voter_that_drops_entries_now_and_then_during_its_refill_is_refilled() {
    refill_a_busy_shard(2 << 20, Fault::Kill, |sim, node, step| match step % 100 {
        90 => drop(sim.inject(Fault::CompactionDebt(node, 1.0))),
        99 => sim.heal(&Fault::CompactionDebt(node, 1.0)),
        _ => {}
    });
}

/// Each pause has it taken for dead, and the copy takes far longer than the time between two.
fn refill_a_node_that_keeps_pausing(loss: fn(NodeId) -> Fault) {
    refill_a_busy_shard(2 << 20, loss, |sim, node, step| match step % 200 {
        140 => drop(sim.inject(Fault::Pause(node))),
        195 => sim.heal(&Fault::Pause(node)),
        _ => {}
    });
}

#[test]
fn a_node_that_pauses_now_and_then_is_refilled() {
    refill_a_node_that_keeps_pausing(Fault::Kill);
    refill_a_node_that_keeps_pausing(Fault::Wipe);
}

/// The preferred leader's disk keeps filling. Each time that it has room again, the shard could return to it.
#[test]
fn a_copy_ends_though_leadership_could_keep_moving() {
    refill_a_busy_shard(2 << 20, Fault::Kill, |sim, emptied, step| {
        let preferred = sim.map().replicas(ROOM)[0];
        assert_ne!(preferred, emptied);
        match step % 200 {
            100 => drop(sim.inject(Fault::FullDisk(preferred))),
            170 => sim.heal(&Fault::FullDisk(preferred)),
            _ => {}
        }
    });
}

/// Until then it has one copy, and then two.
#[test]
fn a_busy_shard_that_the_log_outruns_is_refilled_after_a_recovery_too() {
    let sim = &mut Sim::new(Seed(1), Shape::plain(3, 1));
    let [_, lost @ ..] = cast(sim, ROOM);
    (0..250).for_each(|step| overwrite(sim, step, 250));
    for node in lost {
        let loss = sim.inject(Fault::Wipe(node));
        sim.inject(Fault::SlowLink(node, 400_000));
        sim.heal(&loss);
    }
    sim.run_for(secs(5));
    assert!(sim.recover_shards() > 0);
    let is_whole = (0..1000).any(|step| {
        overwrite(sim, step, 250);
        sim.replicas(ROOM).filter(|(_, it)| it.voters.len() == 3 && it.stopped.is_none()).count()
            == 3
    });
    assert!(is_whole, "{:?}", sim.replicas(ROOM).map(|(_, it)| it.voters).collect::<Vec<_>>());
    sim.finish();
}

/// Scrubs fall due faster than the slow drives can read for them.
#[test]
fn a_refill_does_not_wait_behind_scrubs() {
    let mut shape = Shape::plain(3, 100).with_checkpoints_of(1 << 20);
    (shape.job_threads, shape.config.scrub_interval) = (Some(4), Some(secs(2)));
    let mut sim = Sim::new(Seed(0), shape);
    let [leader, other, emptied] = cast(&sim, ROOM);
    _ = [leader, other].map(|node| sim.inject(Fault::SlowReads(node, ms(500))));
    sim.run_for(secs(10));
    let loss = sim.inject(Fault::Wipe(emptied));
    sim.heal(&loss);
    let is_refilled = |sim: &mut Sim| sim.coverage().count(Rare::SnapshotInstalled) >= 100;
    assert!(sim.run_until(ms(100), secs(5), is_refilled));
}
