//! One disk is slow while the other two are well, and then a shard cannot do without it.

use std::time::Duration;

use flotilla_known_issue::known_issue;
use flotilla_sim::{Fault, Quality, Seed, Shape, Sim, is_in_time, ms, secs};
use flotilla_types::{Mutation, ShardId};

use crate::{ROOM, cast};

const CHECKPOINT_BYTES: usize = 1 << 20;
const SHARDS: u32 = 3;

fn cluster(seed: u64) -> Sim {
    Sim::new(Seed(seed), Shape::plain(3, SHARDS).with_checkpoints_of(CHECKPOINT_BYTES))
}

/// Writes `bytes` to each shard in turn, one in each `gap`. Returns the longest that a shard took none.
fn write_for(sim: &mut Sim, time: Duration, gap: Duration, bytes: usize) -> Duration {
    write_beside(sim, time, gap, bytes, |_| {})
}

/// The same, with something else done before each.
fn write_beside(
    sim: &mut Sim,
    time: Duration,
    gap: Duration,
    bytes: usize,
    meanwhile: impl Fn(&mut Sim),
) -> Duration {
    let (began, mut longest) = (sim.now(), Duration::ZERO);
    let mut shards: Vec<_> = (0..SHARDS).map(|_| (began, Vec::new())).collect();
    for shard in (0..SHARDS).cycle().take(time.div_duration_f64(gap) as usize) {
        meanwhile(sim);
        let (served_at, writes) = &mut shards[shard as usize];
        if writes.extract_if(.., |write| sim.is_acknowledged(*write)).count() > 0 {
            *served_at = sim.now();
        }
        longest = longest.max(sim.now() - *served_at);
        if let Some(leader) = sim.leader(ShardId(shard)) {
            let write = sim.new_append(ShardId(shard), vec![7; bytes]);
            sim.send_to(leader, write);
            writes.push(write);
        }
        sim.run_for(gap);
    }
    longest
}

#[test]
fn batches_that_share_a_slow_sync_count_only_for_what_it_writes() {
    let mut sim = cluster(0);
    let [.., slow] = cast(&sim, ROOM);
    sim.inject(Fault::SlowDisk(slow, ms(400)));
    sim.inject(Fault::SlowCheckpoints(slow, secs(10)));
    write_for(&mut sim, secs(4), ms(5), 10);
    let unflushed = |sim: &Sim| sim.host(slow).unwrap().counters().unflushed_bytes as usize;
    assert!(unflushed(&sim) < CHECKPOINT_BYTES / 4, "{} bytes", unflushed(&sim));

    let kill = sim.inject(Fault::Kill(slow));
    sim.heal(&kill);
    sim.run_for(secs(1));
    assert!(unflushed(&sim) < CHECKPOINT_BYTES / 4, "{} bytes after a restart", unflushed(&sim));
    sim.finish();
}

#[test]
fn a_slow_disk_that_has_fallen_behind_takes_writes_when_it_is_needed() {
    for (seed, sync) in [ms(400), secs(1)].into_iter().cycle().take(6).enumerate() {
        let mut sim = cluster(seed as u64);
        let [dead, _, slow] = cast(&sim, ROOM);
        sim.inject(Fault::SlowDisk(slow, sync));
        sim.inject(Fault::SlowCheckpoints(slow, secs(20)));
        write_for(&mut sim, secs(8), ms(20), 10_000);
        sim.inject(Fault::Kill(dead));
        let stall = write_for(&mut sim, secs(20), ms(20), 1000);
        assert!(is_in_time(stall), "a shard took no write for {stall:?} with syncs of {sync:?}");
        sim.finish();
    }
}

/// The longest stall within `span`, once `count` disks have been slow for a while and the third dies.
fn stall_beside_dead(seed: u64, count: usize, sync: Duration, span: Duration) -> Duration {
    let mut sim = cluster(seed);
    let [dead, others @ ..] = cast(&sim, ROOM);
    others[..count].iter().for_each(|&node| drop(sim.inject(Fault::SlowDisk(node, sync))));
    write_for(&mut sim, secs(4), ms(50), 10);
    sim.inject(Fault::Kill(dead));
    let stall = write_for(&mut sim, span, ms(50), 10);
    sim.finish();
    stall
}

fn longest_stall_beside_dead(seeds: u64, count: usize, sync: Duration) -> Duration {
    (0..seeds).map(|seed| stall_beside_dead(seed, count, sync, 7 * sync)).max().unwrap()
}

#[test]
fn a_busy_disk_whose_syncs_take_up_to_a_second_resumes_in_time() {
    let stall = longest_stall_beside_dead(20, 1, secs(1));
    assert!(stall <= secs(5), "{stall:?}");
}

#[test]
fn two_busy_slow_disks_resume_within_six_syncs() {
    for (seeds, sync) in [(30, secs(1)), (30, secs(2))] {
        let stall = longest_stall_beside_dead(seeds, 2, sync);
        assert!(stall <= 6 * sync, "{stall:?} with syncs of {sync:?}");
    }
    // And most often in time. About one seed in 30 is not.
    let is_late = |&seed: &u64| stall_beside_dead(seed, 2, secs(1), secs(7)) > secs(5);
    let late = (0..100).filter(is_late).count();
    assert!(late <= 8, "{late} runs of 100");
}

#[test]
#[known_issue("slow-disk-beside-dead", fails_with = "with syncs of 4 s", sometimes)]
fn two_busy_disks_whose_syncs_take_up_to_four_seconds_resume_within_six_syncs() {
    let stall = longest_stall_beside_dead(10, 2, secs(4));
    assert!(stall <= secs(24), "{stall:?} with syncs of 4 s");
}

#[test]
fn two_busy_disks_whose_syncs_take_up_to_four_seconds_seldom_need_over_six_syncs() {
    let stall = |seed, span| stall_beside_dead(seed, 2, secs(4), span);
    let late: Vec<_> = (0..200).filter(|&seed| stall(seed, secs(28)) > secs(24)).collect();
    assert!(late.len() <= 12, "{} runs of 200", late.len());
    // Most of these are still stalled as their run ends.
    let stalls: Vec<_> = late.into_iter().map(|seed| stall(seed, secs(80))).collect();
    assert!(stalls.iter().all(|&it| it <= secs(60)), "{stalls:?}");
}

/// Leaders move as the two stall in turn. Now and then a successor is so long about its vote that
/// the leader carries on, and the election that it then asks for is lost.
#[test]
fn two_slow_disks_and_no_other_fault_stall_no_shard() {
    for seed in 0..100 {
        let mut sim = cluster(seed);
        let [_, slow @ ..] = cast(&sim, ROOM);
        _ = slow.map(|node| sim.inject(Fault::SlowDisk(node, ms(700))));
        let stall = write_for(&mut sim, secs(9), ms(50), 10);
        assert!(is_in_time(stall), "{stall:?} with seed {seed}");
    }
}

/// How many elections all shards together hold in 30 s of writes, over ten tellings, and the longest stall.
fn elections_among(syncs: [u64; 3], is_cut: bool) -> (u64, Duration) {
    let (mut elections, mut longest) = (0, Duration::ZERO);
    for seed in 0..10 {
        let mut sim = cluster(seed);
        let nodes = cast(&sim, ROOM);
        for (node, sync) in nodes.into_iter().zip(syncs) {
            sim.inject(Fault::SlowDisk(node, ms(sync)));
        }
        if is_cut {
            sim.inject(Fault::partition(&nodes[..1], &nodes[2..]));
        }
        let terms = |sim: &Sim| -> u64 {
            let term = |shard| sim.replicas(shard).map(|(_, it)| it.term).max().unwrap();
            sim.map().shards().map(term).sum()
        };
        let before = terms(&sim);
        longest = longest.max(write_for(&mut sim, secs(30), ms(50), 10));
        elections += terms(&sim) - before;
    }
    (elections, longest)
}

#[test]
fn slow_disks_on_both_sides_of_a_cut_do_not_depose_each_other_in_turn() {
    let (elections, stall) = elections_among([600, 600, 400], true);
    assert!(elections <= 30 && stall <= secs(5), "{elections} elections, {stall:?}");
}

/// The leader's disk hangs while it reaches only the first of its followers.
fn stall_behind_hung_leader(seed: u64, syncs: &[Duration]) -> Duration {
    let mut sim = cluster(seed);
    let [leader, followers @ ..] = cast(&sim, ROOM);
    for (node, &sync) in followers.into_iter().zip(syncs) {
        sim.inject(Fault::SlowDisk(node, sync));
    }
    sim.inject(Fault::partition(&[leader], &followers[1..]));
    write_for(&mut sim, secs(4), ms(50), 10);
    sim.inject(Fault::HungDisk(leader));
    write_for(&mut sim, secs(10), ms(50), 10)
}

fn replace_hung_leader_in_time(syncs: &[Duration]) {
    for seed in 0..10 {
        let stall = stall_behind_hung_leader(seed, syncs);
        assert!(is_in_time(stall), "{stall:?} with seed {seed}");
    }
}

#[test]
fn a_slow_follower_seldom_needs_over_five_seconds_to_replace_a_hung_leader() {
    let stalls = (0..200).map(|seed| stall_behind_hung_leader(seed, &[secs(1)]));
    let late: Vec<_> = stalls.filter(|&it| it > secs(5)).collect();
    assert!(late.len() <= 12 && late.iter().all(|&it| it <= secs(6)), "of 200 runs: {late:?}");
}

#[test]
#[known_issue("slow-disk-beside-dead", stalls_up_to = 6, sometimes)]
fn a_slow_follower_replaces_a_leader_whose_disk_hangs_behind_a_cut() {
    replace_hung_leader_in_time(&[secs(1)]);
}

#[test]
#[known_issue("several-slow-disks", stalls_up_to = 9)]
fn two_slow_followers_replace_a_leader_whose_disk_hangs_behind_a_cut() {
    replace_hung_leader_in_time(&[ms(600); 2]);
}

#[test]
fn three_disks_that_stall_in_turn_do_not_pass_leadership_round() {
    let (elections, _) = elections_among([700; 3], false);
    assert!(elections <= 30, "{elections} elections");
}

#[test]
#[known_issue("several-slow-disks", stalls_up_to = 12)]
fn two_slow_disks_beside_a_cut_stall_no_shard() {
    let (_, stall) = elections_among([2000, 2000, 0], true);
    assert!(is_in_time(stall), "a shard took no write for {stall:?}");
}

#[test]
fn three_slow_disks_stall_no_shard() {
    let (_, stall) = elections_among([2000; 3], false);
    assert!(is_in_time(stall), "a shard took no write for {stall:?}");
}

#[test]
fn a_slow_disk_is_not_spared_while_the_other_follower_is_behind_a_stalled_link() {
    let tell = |seed| {
        let mut sim = cluster(seed);
        let [_, far, slow] = cast(&sim, ROOM);
        sim.inject(Fault::SlowDisk(slow, ms(300)));
        sim.inject(Fault::CompactionDebt(slow, 0.6));
        write_for(&mut sim, secs(4), ms(50), 1000);
        let quality = Quality { live_delay: secs(2), bulk_delay: secs(2), loss: 0.0 };
        sim.inject(Fault::BadNetwork(far, quality));
        write_for(&mut sim, secs(8), ms(100), 10);
        let probe = |shard| {
            let write = sim.new_append(ShardId(shard), "probe");
            sim.send_to(sim.leader(ShardId(shard)).unwrap(), write);
            write
        };
        let writes: Vec<_> = (0..SHARDS).map(probe).collect();
        let began = sim.now();
        while !writes.iter().all(|&it| sim.is_acknowledged(it)) && sim.now() - began < secs(10) {
            write_for(&mut sim, ms(300), ms(100), 10);
        }
        sim.now() - began
    };
    let waits: Vec<_> = (0..20).map(tell).collect();
    assert!(waits.iter().all(|&it| it <= secs(2)), "writes waited for {waits:.1?}");
}

/// The most that a node has unflushed while it catches up on `bytes`, if its disk is slow by the time that it may.
fn unflushed_in_catch_up(checkpoint_bytes: usize, bytes: usize, then_hangs: bool) -> usize {
    let mut shape = Shape::plain(3, SHARDS).with_checkpoints_of(checkpoint_bytes);
    shape.config.catch_up_bytes_per_s = None;
    let mut sim = Sim::new(Seed(0), shape);
    let [.., slow] = cast(&sim, ROOM);
    sim.inject(Fault::SlowDisk(slow, ms(800)));
    sim.inject(Fault::SlowCheckpoints(slow, secs(60)));
    write_for(&mut sim, secs(4), ms(50), 10);
    let cut = sim.inject(sim.isolation(slow));
    write_for(&mut sim, secs(2), ms(50), 10);
    write_for(&mut sim, secs(4), ms(10), bytes / 400);
    sim.heal(&cut);
    let unflushed = |sim: &Sim| sim.host(slow).unwrap().counters().unflushed_bytes as usize;
    let mut most = 0;
    for _ in 0..500 {
        sim.run_for(ms(10));
        most = most.max(unflushed(&sim));
        if then_hangs && most > 1 << 20 {
            sim.inject(Fault::HungDisk(slow));
            sim.run_for(secs(5));
            return unflushed(&sim);
        }
    }
    most
}

#[test]
fn a_catch_up_leaves_a_slow_disk_the_room_that_it_keeps() {
    let most = unflushed_in_catch_up(CHECKPOINT_BYTES, 4 * CHECKPOINT_BYTES, false);
    assert!((CHECKPOINT_BYTES..2 * CHECKPOINT_BYTES).contains(&most), "{most} bytes");
}

/// A vote would wait behind all of it.
#[test]
fn a_slow_disk_takes_little_catch_up_into_one_sync() {
    let most = unflushed_in_catch_up(64 << 20, 48 << 20, true);
    assert!((1 << 20..16 << 20).contains(&most), "{most} bytes");
}

/// Its leader ignores refusals during a catch-up, and may not hear that the follower is full.
#[test]
fn a_catch_up_ends_though_the_follower_is_over_its_share_of_what_waits_for_reads() {
    for seed in 0..20 {
        let mut shape = Shape::plain(3, SHARDS).with_checkpoints_of(64 << 10);
        (shape.config.shard_backlog_bytes, shape.config.entry_cache_bytes) = (2048, 0);
        let mut sim = Sim::new(Seed(seed), shape);
        let [.., slow] = cast(&sim, ROOM);
        let kill = sim.inject(Fault::Kill(slow));
        for key in 0..60 {
            let count = Mutation::Increment { key: key.to_string().into(), delta: 1 };
            let put = Mutation::Put { key: "key".into(), value: vec![7; 1000].into() };
            let write = sim.new_write(sim.partition_in(ROOM), Vec::new(), vec![count, put]);
            sim.call(write).expect("the write is acknowledged");
        }
        sim.heal(&kill);
        sim.inject(Fault::SlowReads(slow, ms(20)));
        sim.inject(Fault::SlowDisk(slow, secs(2)));
        let quality = Quality { live_delay: ms(1), bulk_delay: ms(1), loss: 0.3 };
        sim.inject(Fault::BadNetwork(slow, quality));
        sim.run_for(secs(10));
        sim.finish();
    }
}

/// One shard is sent far more than the nodes that it needs can checkpoint. The others are sent small writes.
fn stall_beside_large_values(seed: u64, value_bytes: usize, small_bytes: usize) -> Duration {
    let mut sim = cluster(seed);
    let [a, b, c] = cast(&sim, ROOM);
    let (slow, dead) = [(a, b), (b, c), (b, a)][seed as usize % 3];
    sim.inject(Fault::SlowDisk(slow, ms(400)));
    sim.inject(Fault::SlowCheckpoints(slow, secs(20)));
    sim.inject(Fault::Kill(dead));
    sim.run_for(secs(4));
    let stall = write_beside(&mut sim, secs(30), ms(100), small_bytes, |sim| {
        if let Some(leader) = sim.leader(ROOM) {
            let large = sim.new_append(ROOM, vec![7; value_bytes]);
            sim.send_to(leader, large);
        }
    });
    sim.finish();
    stall
}

#[test]
fn large_values_on_a_slow_disk_that_is_needed_starve_no_write_of_a_few_kilobytes() {
    for seed in 0..3 {
        let stall = stall_beside_large_values(seed, 400_000, 16_000);
        assert!(is_in_time(stall), "{stall:?} with seed {seed}");
    }
}

#[test]
fn large_values_on_a_slow_disk_that_is_needed_starve_no_shard() {
    for (seed, bytes) in (0..24).zip([20_000, 100_000, 400_000, 1 << 20].into_iter().cycle()) {
        let stall = stall_beside_large_values(seed, bytes, 10);
        assert!(is_in_time(stall), "{stall:?} beside values of {bytes} bytes, with seed {seed}");
    }
}
