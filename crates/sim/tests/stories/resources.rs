//! Nodes that are short of space or bandwidth, and values as large as they come.

use std::time::Duration;

use flotilla_sim::{Fault, Rare, Seed, Shape, Sim, ms, secs};
use flotilla_types::{Answer, Error, Limit, Mutation, ShardId, limits};

use crate::{ROOM, append, append_many, cast, leaders_on, tell};

/// That of [`Shape::plain`].
const RESERVE_BYTES: u64 = 1 << 20;

#[test]
fn a_node_that_runs_out_of_space_stops_and_loses_nothing() {
    tell(Shape::plain(3, 2), |sim| {
        let [leader, ..] = cast(sim, ROOM);
        append(sim, ROOM, "before");
        sim.inject(Fault::NoSpace(leader));
        append_many(sim, ROOM, 20);
        sim.run_for(secs(5));
        assert!(sim.coverage().count(Rare::OutOfSpace) > 0);
        assert_eq!(sim.read_log(ROOM).len(), 21);
    });
}

#[test]
fn a_cluster_whose_disks_all_filled_up_comes_back_once_there_is_room() {
    tell(Shape::plain(3, 2), |sim| {
        append(sim, ROOM, "before");
        sim.start_load();
        sim.nodes().into_iter().for_each(|node| drop(sim.inject(Fault::NoSpace(node))));
        sim.run_for(secs(10));
        sim.heal_all();
        assert!(sim.expect_progress());
        assert_eq!(sim.read_log(ROOM)[0], "before");
    });
}

#[test]
fn a_critically_full_follower_is_left_behind_until_it_has_room() {
    tell(Shape::plain(3, 2), |sim| {
        let [.., follower] = cast(sim, ROOM);
        let last = |sim: &Sim| sim.host(follower).unwrap().shard_report(ROOM).unwrap().last_index;
        let full = sim.inject(Fault::CriticalDisk(follower));
        sim.run_for(secs(2));
        let before = last(sim);
        append_many(sim, ROOM, 10);
        assert_eq!(last(sim), before);
        sim.heal(&full);
        sim.wait_until_settled();
        assert!(last(sim) >= before + 10);
    });
}

#[test]
fn writers_are_slowed_by_their_followers_debt_and_not_refused() {
    tell(Shape::plain(3, 1).with_checkpoints_of(8 << 20), |sim| {
        let [_, followers @ ..] = cast(sim, ROOM);
        let time_taken = |sim: &mut Sim| {
            let began = sim.now();
            (0..50).for_each(|_| append(sim, ROOM, &".".repeat(20_000)));
            sim.now() - began
        };
        sim.inject(Fault::CompactionDebt(followers[0], 0.95));
        sim.run_for(secs(2));
        assert!(time_taken(sim) < secs(1));
        sim.inject(Fault::CompactionDebt(followers[1], 0.95));
        sim.run_for(secs(2));
        assert!((secs(3)..secs(6)).contains(&time_taken(sim)));
    });
}

#[test]
fn a_node_that_is_alone_in_its_debt_lets_the_others_lead() {
    tell(Shape::plain(3, 6), |sim| {
        let [node, ..] = cast(sim, ROOM);
        sim.inject(Fault::CompactionDebt(node, 0.8));
        sim.run_for(secs(5));
        assert_eq!(leaders_on(sim, node), 0);
    });
}

/// Each checkpoint of a refill adds a run, and at a debt of 1 the node takes no entries for any shard.
fn a_refill_waits_for_compaction(sync: Duration) {
    let mut sim = Sim::new(Seed(0), Shape::plain(3, 1));
    let [.., follower] = cast(&sim, ROOM);
    let absence = sim.inject(Fault::Kill(follower));
    (0..400).for_each(|_| append(&mut sim, ROOM, &".".repeat(10_000)));
    sim.inject(Fault::SlowDisk(follower, sync));
    let debt = sim.inject(Fault::CompactionDebt(follower, 0.9));
    sim.heal(&absence);
    let received =
        |sim: &Sim| sim.host(follower).map_or(0, |it| it.counters().catch_up_bytes_received);
    sim.run_for(secs(60));
    assert!(received(&sim) < 1_000_000, "it took {} bytes", received(&sim));
    sim.heal(&debt);
    assert!(sim.run_until(secs(1), secs(120), |sim| received(sim) > 4_000_000));
}

#[test]
fn a_refill_on_a_slow_disk_waits_while_compaction_is_far_behind() {
    a_refill_waits_for_compaction(ms(300));
}

#[test]
fn a_refill_on_a_quick_disk_waits_while_compaction_is_far_behind() {
    a_refill_waits_for_compaction(ms(1));
}

#[test]
fn what_a_paused_follower_missed_in_many_shards_fits_in_a_small_log() {
    let mut shape = Shape { pipe_frames: 4096, ..Shape::plain(3, 320) };
    (shape.config.scrub_interval, shape.config.entry_cache_bytes) = (None, 64 << 20);
    let sim = &mut Sim::new(Seed(0), shape.with_checkpoints_of(256 << 10));
    sim.run_for(secs(5));
    let follower = sim.nodes()[2];
    let led = sim.map().shards().filter_map(|shard| Some((shard, sim.leader(shard)?)));
    let led: Vec<_> = led.filter(|it| it.1 != follower).collect();
    let pause = sim.inject(Fault::Pause(follower));
    for &(shard, leader) in led.iter().cycle().take(560) {
        let write = sim.new_append(shard, "x".repeat(20_000));
        sim.send_to(leader, write);
        sim.run_for(ms(1));
    }
    sim.heal(&pause);
    sim.run_for(secs(3));
}

#[test]
fn writes_stop_while_compaction_is_too_far_behind_and_reads_go_on() {
    tell(Shape::plain(3, 2), |sim| {
        append(sim, ROOM, "before");
        sim.nodes().into_iter().for_each(|node| _ = sim.inject(Fault::CompactionDebt(node, 1.0)));
        sim.run_for(secs(2));
        let write = sim.new_append(ROOM, "after");
        assert!(sim.call(write).is_err());
        assert_eq!(sim.read_log(ROOM), ["before"]);
        sim.heal_all();
        sim.call(write).expect("it recovers by itself");
    });
}

#[test]
fn a_follower_behind_a_slow_link_trails_and_holds_up_no_write() {
    tell(Shape::plain(3, 1), |sim| {
        let [.., follower] = cast(sim, ROOM);
        sim.inject(Fault::SlowLink(follower, 2000));
        append_many(sim, ROOM, 50);
        assert!(sim.host(follower).unwrap().shard_report(ROOM).unwrap().last_index < 25);
    });
}

#[test]
fn a_page_ends_with_the_record_that_takes_it_past_a_mebibyte() {
    tell(Shape::plain(3, 1).with_checkpoints_of(8 << 20), |sim| {
        for bytes in [limits::VALUE_BYTES, 1, 1] {
            append(sim, ROOM, &".".repeat(bytes));
        }
        let Ok(Answer::Log(page)) = sim.read(sim.whole_log(ROOM)) else { panic!("no page") };
        assert_eq!((page.records.len(), page.more), (2, true));
    });
}

#[test]
fn a_snapshot_that_its_sender_has_no_room_to_keep_is_sent_afresh() {
    let mut shape = Shape::plain(3, 1);
    shape.config.catch_up_bytes_per_s = Some(50_000);
    tell(shape, |sim| {
        let [leader, _, follower] = cast(sim, ROOM);
        let absence = sim.inject(Fault::Kill(follower));
        append_many(sim, ROOM, 1000);
        sim.heal(&absence);
        let received =
            |sim: &Sim| sim.host(follower).map_or(0, |it| it.counters().catch_up_bytes_received);
        assert!(sim.run_until(ms(10), secs(30), |sim| received(sim) > 100_000));
        sim.withdraw_excerpts(leader);
        sim.wait_until_settled();
        assert!(received(sim) > 300_000, "it began again");
        let installed = sim.host(follower).unwrap().counters().snapshots_installed;
        assert!((1..=2).contains(&installed), "{installed}, for one shard and the directory");
        assert_eq!(sim.host(leader).unwrap().counters().snapshots_installed, 0);
    });
}

#[test]
fn a_scrub_that_a_replica_has_no_room_for_accuses_nobody_and_the_next_one_ends() {
    let mut shape = Shape { job_time: ms(20), ..Shape::plain(3, 1) };
    shape.config.scrub_interval = Some(secs(2));
    for place in [0, 1] {
        tell(shape.clone(), |sim| {
            append_many(sim, ROOM, 50);
            let nodes = cast(sim, ROOM);
            let scrubbed = |sim: &Sim| sim.host(nodes[0]).unwrap().counters().scrubs;
            let before = scrubbed(sim);
            for _ in 0..5000 {
                sim.withdraw_excerpts(nodes[place]);
                sim.run_for(ms(1));
            }
            let meanwhile = scrubbed(sim) - before;
            sim.run_for(secs(5));
            assert!(scrubbed(sim) - before - meanwhile > meanwhile);
            for counters in nodes.map(|node| sim.host(node).unwrap().counters()) {
                assert_eq!((counters.scrub_mismatches, counters.snapshots_installed), (0, 0));
            }
        });
    }
}

/// Each entry is short, and stores its long partition name with every key.
#[test]
fn a_returning_node_does_not_apply_an_entry_of_every_shard_at_once() {
    const CHECKPOINT_BYTES: usize = 1 << 20;
    let mut shape = Shape::plain(3, 320).with_checkpoints_of(CHECKPOINT_BYTES);
    // So that it is sent them all at once.
    (shape.config.catch_up_bytes_per_s, shape.config.entry_cache_bytes) = (None, 32 << 20);
    let mut sim = Sim::new(Seed(1), shape);
    let [.., absent] = cast(&sim, ROOM);
    let absence = sim.inject(Fault::Kill(absent));
    for number in 0..320 {
        let put = |key: u8| Mutation::Put { key: vec![key].into(), value: "".into() };
        let partition = format!("{number:01000}").into();
        let write = sim.new_write(partition, Vec::new(), (0..200).map(put).collect());
        sim.call(write).unwrap();
    }
    sim.heal(&absence);
    let mut most_bytes = 0;
    for _ in 0..10_000 {
        sim.run_for(ms(1));
        most_bytes = most_bytes.max(sim.host(absent).map_or(0, |it| it.counters().buffered_bytes));
    }
    let (least, most) = (CHECKPOINT_BYTES as u64, 12 * CHECKPOINT_BYTES as u64);
    assert!((least..most).contains(&most_bytes), "{most_bytes} bytes were buffered");
    sim.finish();
}

fn deletes(count: usize) -> Vec<Mutation> {
    (0..count).map(|key| Mutation::Delete { key: format!("{key:01000}").into() }).collect()
}

#[test]
fn a_cluster_that_is_filling_up_slows_puts_and_not_deletes() {
    tell(Shape::plain(3, 1).with_checkpoints_of(8 << 20), |sim| {
        sim.leave_free(RESERVE_BYTES + (4 << 20));
        sim.run_for(secs(2));
        let mut time_taken = |mutations: Vec<Mutation>| {
            let began = sim.now();
            for _ in 0..20 {
                let write = sim.new_write(sim.partition_in(ROOM), Vec::new(), mutations.clone());
                sim.call(write).unwrap();
            }
            sim.now() - began
        };
        let put = Mutation::Put { key: "key".into(), value: vec![0; 20_000].into() };
        assert!(time_taken(vec![put]) > secs(3));
        assert!(time_taken(deletes(20)) < secs(1));
    });
}

#[test]
fn deletes_are_rationed_once_half_of_the_reserve_is_spent_and_a_small_one_still_passes() {
    tell(Shape::plain(3, 1).with_checkpoints_of(8 << 20), |sim| {
        sim.leave_free(RESERVE_BYTES / 8 * 3);
        sim.run_for(secs(5));
        let [leader, ..] = cast(sim, ROOM);
        let write = |sim: &mut Sim, what| sim.new_write(sim.partition_in(ROOM), Vec::new(), what);
        let mut writes = Vec::new();
        for _ in 0..100 {
            writes.push(write(sim, deletes(100)));
            sim.send_to(leader, writes[writes.len() - 1]);
            sim.run_for(ms(100));
        }
        let taken = writes.iter().filter(|it| sim.is_acknowledged(**it)).count();
        assert!((10..20).contains(&taken), "{taken} batches of 100 kB in 10 s");
        assert!(sim.refusals(Limit::Storage) > 0);

        let small = write(sim, deletes(1));
        sim.call(small).expect("a full cluster can delete its way out");
        let max_age = Mutation::SetMaxAge { log: "chat".into(), max_age: Some(secs(60)) };
        let max_age = write(sim, vec![max_age]);
        assert_eq!(sim.call(max_age), Err(Error::DiskFull));
        sim.leave_free(u64::MAX);
    });
}

#[test]
fn a_consumer_group_keeps_its_state_until_half_of_the_reserve_is_spent() {
    tell(Shape::plain(3, 1).with_checkpoints_of(8 << 20), |sim| {
        let save = |sim: &mut Sim, partition: &'static str| {
            let put = Mutation::Put { key: "cursor/0".into(), value: vec![0; 20_000].into() };
            sim.new_write(partition.into(), Vec::new(), vec![put])
        };
        sim.leave_free(RESERVE_BYTES / 4 * 3);
        sim.run_for(secs(5));
        let [leader, ..] = cast(sim, ROOM);
        for _ in 0..10 {
            let write = save(sim, "flotilla/group/sweeper");
            sim.send_to(leader, write);
            sim.run_for(ms(200));
            assert!(sim.is_acknowledged(write));
        }
        let growth = save(sim, "flotilla/groupies");
        assert_eq!(sim.call(growth), Err(Error::DiskFull));

        sim.leave_free(RESERVE_BYTES / 8 * 3);
        sim.run_for(secs(5));
        let write = save(sim, "flotilla/group/sweeper");
        assert_eq!(sim.call(write), Err(Error::DiskFull));
        sim.leave_free(u64::MAX);
    });
}

#[test]
fn cutting_logs_that_never_existed_cannot_spend_the_rest_of_the_reserve() {
    tell(Shape::plain(3, 1), |sim| {
        append_many(sim, ROOM, 100);
        sim.leave_free(RESERVE_BYTES / 8 * 3);
        sim.run_for(secs(5));
        let [leader, ..] = cast(sim, ROOM);
        let write = |sim: &mut Sim, it| sim.new_write(sim.partition_in(ROOM), Vec::new(), vec![it]);
        for number in 0..20 {
            let log = bytes::Bytes::from(format!("{number:01000}"));
            let trim = Mutation::Trim { log: log.clone(), before: 1 };
            for cut in [trim, Mutation::DropLog { log }] {
                let cut = write(sim, cut);
                assert_eq!(sim.call(cut), Err(Error::DiskFull));
            }
        }
        let trim = |before| write(sim, Mutation::Trim { log: "chat".into(), before });
        let trims: Vec<_> = (1..=50).map(trim).collect();
        trims.iter().for_each(|&trim| sim.send_to(leader, trim));
        sim.run_for(secs(1));
        assert!(trims.iter().all(|&trim| sim.is_acknowledged(trim)));
        sim.leave_free(u64::MAX);
    });
}

/// Each batch is short, and reads keys that no other has.
#[test]
fn a_flood_of_batches_that_read_much_holds_up_no_other_write() {
    let shape = Shape { job_time: ms(50), ..Shape::plain(3, 1).with_checkpoints_of(8 << 20) };
    let mut sim = Sim::new(Seed(1), shape);
    let [leader, ..] = cast(&sim, ROOM);
    let counts = |sim: &mut Sim, keys: std::ops::Range<u32>| {
        let count = |key: u32| Mutation::Increment { key: key.to_string().into(), delta: 1 };
        sim.new_write(sim.partition_in(ROOM), Vec::new(), keys.map(count).collect())
    };
    let others = [sim.new_append(ROOM, "blind"), counts(&mut sim, 0..1)];
    for batch in 1..=400 {
        let write = counts(&mut sim, 64 * batch..64 * (batch + 1));
        sim.send_to(leader, write);
    }
    sim.run_for(ms(100));
    others.iter().for_each(|&write| sim.send_to(leader, write));
    sim.run_for(secs(3));
    assert!(others.iter().all(|&write| sim.is_acknowledged(write)));
    assert!(sim.refusals(Limit::Shard) > 0);
    sim.finish();
}

/// The disk is measured once a second, and always has a quarter of the reserve to spare.
#[test]
fn a_refill_takes_no_more_than_the_room_that_was_last_measured() {
    tell(Shape::plain(3, 1), |sim| {
        let [.., follower] = cast(sim, ROOM);
        let absence = sim.inject(Fault::Kill(follower));
        (0..400).for_each(|_| append(sim, ROOM, &".".repeat(10_000)));
        sim.inject(Fault::FullDisk(follower));
        sim.heal(&absence);
        let received =
            |sim: &Sim| sim.host(follower).map_or(0, |it| it.counters().catch_up_bytes_received);
        for _ in 0..30 {
            let before = received(sim);
            sim.run_for(secs(1));
            let bytes = received(sim) - before;
            assert!(bytes < RESERVE_BYTES, "{bytes} bytes in a second");
        }
        assert!(received(sim) > 4_000_000);
    });
}

/// The simulator checks the cap at every sync.
#[test]
fn elections_during_a_slow_checkpoint_do_not_take_the_log_over_its_cap() {
    let shape = Shape { job_time: secs(600), ..Shape::plain(3, 1) };
    let mut sim = Sim::new(Seed(1), shape);
    for _ in 0..60 {
        let pause = sim.leader(ROOM).map(|leader| sim.inject(Fault::Pause(leader)));
        sim.run_for(secs(2));
        pause.iter().for_each(|pause| sim.heal(pause));
        sim.run_for(secs(1));
    }
}

/// Every node's log is full, so each must sync what its next checkpoint waits for, and no more.
#[test]
fn votes_that_wait_for_room_in_the_log_are_written_when_a_checkpoint_ends() {
    let shape = Shape { checkpoint_time: secs(400), ..Shape::plain(3, 1) };
    let mut sim = Sim::new(Seed(1), shape);
    append(&mut sim, ROOM, "before");
    let is_full = |sim: &Sim, node| {
        sim.host(node).is_some_and(|it| it.counters().unflushed_bytes >= 4 * (64 << 10))
    };
    let are_all_full = |sim: &Sim| sim.nodes().into_iter().all(|node| is_full(sim, node));
    for _ in 0..30 {
        let pause = sim.leader(ROOM).map(|leader| sim.inject(Fault::Pause(leader)));
        sim.run_for(secs(2));
        pause.iter().for_each(|pause| sim.heal(pause));
        sim.run_for(secs(1));
    }
    assert!(are_all_full(&sim));
    let has_room = |sim: &Sim, node| sim.host(node).unwrap().counters().unflushed_bytes < 64 << 10;
    let have_room = |sim: &mut Sim| sim.nodes().into_iter().all(|node| has_room(sim, node));
    assert!(sim.run_until(secs(1), secs(2000), have_room));
    append(&mut sim, ROOM, "after");
    let Ok(Answer::Log(page)) = sim.read(sim.whole_log(ROOM)) else { panic!("no page") };
    assert_eq!(page.records.len(), 2);
}

/// Each write must read a counter before it is applied. No shard's own backlog is large.
#[test]
fn a_follower_with_slow_reads_bounds_the_backlog_of_all_its_shards_together() {
    const CHECKPOINT_BYTES: u64 = 256 << 10;
    const VALUE_BYTES: u64 = 8 << 10;
    let shape = Shape::plain(3, 64).with_checkpoints_of(CHECKPOINT_BYTES as usize);
    let mut sim = Sim::new(Seed(1), shape);
    let [.., slow] = cast(&sim, ROOM);
    sim.inject(Fault::SlowReads(slow, secs(10)));
    for step in 0..1500 {
        let shard = ShardId(step % 64);
        let count = Mutation::Increment { key: step.to_string().into(), delta: 1 };
        let value = vec![7; VALUE_BYTES as usize].into();
        let mutations = vec![count, Mutation::Put { key: "key".into(), value }];
        let write = sim.new_write(sim.partition_in(shard), Vec::new(), mutations);
        sim.leader(shard).into_iter().for_each(|leader| sim.send_to(leader, write));
        sim.run_for(ms(10));
        let reports = sim.map().shards().filter_map(|it| sim.host(slow)?.shard_report(it));
        let in_memory = reports.filter(|it| it.stopped.is_none() && it.log_only.is_none());
        let bytes = in_memory.map(|it| it.last_index - it.applied).sum::<u64>() * VALUE_BYTES;
        assert!(bytes < 12 * CHECKPOINT_BYTES, "{bytes} bytes wait to be applied");
    }
    sim.finish();
}

/// Its read ends before its sync, so its leader hears at once that it is full and that it has room.
#[test]
fn a_follower_that_dropped_part_of_its_catch_up_is_sent_it_again() {
    let mut shape = Shape::plain(3, 1).with_checkpoints_of(32 << 10);
    (shape.config.shard_backlog_bytes, shape.config.entry_cache_bytes) = (2 << 10, 0);
    tell(shape, |sim| {
        let [leader, _, slow] = cast(sim, ROOM);
        let cut = sim.inject(sim.isolation(slow));
        sim.run_for(secs(2));
        let count = Mutation::Increment { key: "never read".into(), delta: 1 };
        let put = Mutation::Put { key: "key".into(), value: vec![7; 9000].into() };
        for mutation in [count].into_iter().chain(vec![put; 11]) {
            let write = sim.new_write(sim.partition_in(ROOM), Vec::new(), vec![mutation]);
            sim.call(write).unwrap();
        }
        sim.inject(Fault::SlowReads(slow, ms(50)));
        sim.inject(Fault::SlowDisk(slow, ms(400)));
        sim.heal(&cut);
        sim.run_for(secs(20));
        let applied = |node| sim.host(node).unwrap().shard_report(ROOM).unwrap().applied;
        assert_eq!(applied(slow), applied(leader));
    });
}

#[test]
fn the_first_checkpoint_after_a_restart_does_not_save_a_hot_shards_whole_replay_unapplied() {
    let mut sim = Sim::new(Seed(0), Shape::plain(3, 1).with_checkpoints_of(20 << 20));
    let [.., follower] = cast(&sim, ROOM);
    let late = sim.inject(Fault::SlowCheckpoints(follower, secs(600)));
    (0..80).for_each(|_| append(&mut sim, ROOM, &".".repeat(500_000)));
    let absence = sim.inject(Fault::Kill(follower));
    let before = sim.checkpoints(follower);
    [late, absence].iter().for_each(|fault| sim.heal(fault));
    assert!(sim.run_until(ms(1), secs(10), |sim| sim.checkpoints(follower) > before));
    // What was saved unapplied would fill the buffers again, and call for another.
    sim.run_for(secs(1));
    let counters = sim.host(follower).unwrap().counters();
    assert!(counters.entries_applied >= 80 && counters.buffered_bytes < 20 << 20);
    assert_eq!(sim.checkpoints(follower), before + 1);
}

/// The cap is the least that a node accepts.
#[test]
#[flotilla_known_issue::known_issue("large-writes-pass-log-cap", fails_with = "over its cap")]
fn a_burst_of_large_writes_keeps_each_log_within_its_cap() {
    let sim = &mut Sim::new(Seed(0), Shape::plain(3, 12).with_checkpoints_of(128 << 10));
    // The simulator checks the cap at every turn, so it cannot go on.
    sim.leave_unjudged();
    for shard in (0..12).map(ShardId) {
        let write = sim.new_append(shard, "x".repeat(limits::VALUE_BYTES));
        sim.send_to(sim.leader(shard).unwrap(), write);
    }
    sim.run_for(secs(2));
}
