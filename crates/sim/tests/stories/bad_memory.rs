//! A value that is altered in a node's memory is never served, and its replica is refilled.

use flotilla_multiraft::Memory;
use flotilla_sim::{Fault, Rare, Seed, Shape, Sim, WriteNo, ms, secs};
use flotilla_types::{Answer, LogRange, Mutation, NodeId, Query};

use crate::{ROOM, append, append_many, cast, tell};

fn with_rare_checkpoints() -> Shape {
    let mut shape = Shape::plain(3, 1);
    shape.config.checkpoint_interval = secs(3600);
    shape
}

/// For stories whose faults showed in only a few timings.
fn tell_often(shape: Shape, story: impl Fn(&mut Sim)) {
    for seed in 0..60 {
        let mut sim = Sim::new(Seed(seed), shape.clone());
        story(&mut sim);
        sim.finish();
    }
}

fn installed(sim: &Sim, node: NodeId) -> u64 {
    sim.host(node).unwrap().counters().snapshots_installed
}

fn refused(sim: &Sim, node: NodeId) -> u64 {
    sim.host(node).unwrap().counters().altered_appends
}

/// Afterwards every replica runs, and holds just these records.
fn assert_refilled(sim: &mut Sim, victim: NodeId, records: &[&str]) {
    assert!(sim.run_until(ms(100), secs(20), |sim| installed(sim, victim) > 0));
    sim.expect_engine_mended(victim);
    assert_all_hold(sim, records);
}

fn assert_all_hold(sim: &mut Sim, records: &[&str]) {
    sim.wait_until_settled();
    sim.run_for(secs(2));
    assert!(sim.replicas(ROOM).all(|(_, report)| report.stopped.is_none()));
    for node in sim.nodes() {
        assert_eq!(sim.peek_log(node, ROOM).unwrap(), records);
    }
}

/// In the first moment that `text` is there.
fn flip_on_arrival(sim: &mut Sim, node: NodeId, text: &str) {
    let is_flipped = |sim: &mut Sim| sim.flip(node, ROOM, Memory::Entries, text);
    assert!(sim.run_until(ms(1) / 100, secs(5), is_flipped));
}

#[test]
fn a_record_that_is_altered_in_the_leaders_buffer_is_read_from_another_replica() {
    tell(with_rare_checkpoints(), |sim| {
        let [leader, ..] = cast(sim, ROOM);
        append(sim, ROOM, "the truth");
        assert!(sim.flip(leader, ROOM, Memory::Buffer, "the truth"));
        assert_eq!(sim.read_log(ROOM), ["the truth"]);
        assert_refilled(sim, leader, &["the truth"]);
    });
}

#[test]
fn a_record_that_is_altered_in_the_leaders_row_cache_is_read_from_another_replica() {
    let mut shape = Shape::plain(3, 1);
    (shape.config.row_cache_bytes, shape.config.checkpoint_interval) = (1 << 20, secs(1));
    tell(shape, |sim| {
        let [leader, ..] = cast(sim, ROOM);
        append(sim, ROOM, "the truth");
        sim.run_for(secs(5));
        let Query::Read { partition, log, .. } = sim.whole_log(ROOM) else { panic!() };
        let rows = Memory::Rows { partition: &partition.clone(), name: &log.clone() };
        let latest = Query::Read { partition, log, range: LogRange::LATEST, limit: 10 };
        let truth = sim.read(latest.clone()).unwrap();
        assert!(matches!(&truth, Answer::Log(page) if page.records[0].value == "the truth"));
        assert!(sim.flip(leader, ROOM, rows, "the truth"));
        assert_eq!(sim.read(latest).unwrap(), truth);
        assert_refilled(sim, leader, &["the truth"]);
    });
}

/// The engine's own checksums are made after the flip, so every checkpoint and compaction keeps it.
#[test]
fn the_scrub_finds_an_altered_record_in_the_engine_and_needs_no_vote_on_it() {
    let mut shape = Shape::plain(3, 1);
    (shape.config.scrub_interval, shape.config.checkpoint_interval) = (Some(secs(30)), secs(1));
    tell(shape, |sim| {
        let [_, victim, _] = cast(sim, ROOM);
        append(sim, ROOM, "the truth");
        assert!(sim.run_until(ms(1), secs(1), |sim| sim.flip(
            victim,
            ROOM,
            Memory::Buffer,
            "truth"
        )));
        for _ in 0..10 {
            append(sim, ROOM, "more");
            sim.run_for(ms(1500));
        }
        assert!(sim.run_until(ms(100), secs(60), |sim| installed(sim, victim) > 0));
        assert_eq!(sim.coverage().count(Rare::ScrubMismatch), 0);
        assert_refilled(sim, victim, &[&["the truth"], &["more"; 10][..]].concat());
    });
}

#[test]
fn an_altered_record_is_not_copied_to_a_new_replica() {
    tell(with_rare_checkpoints(), |sim| {
        let [leader, _, wiped] = cast(sim, ROOM);
        append(sim, ROOM, "the truth");
        assert!(sim.flip(leader, ROOM, Memory::Buffer, "the truth"));
        let wipe = sim.inject(Fault::Wipe(wiped));
        sim.heal(&wipe);
        assert_refilled(sim, leader, &["the truth"]);
    });
}

#[test]
fn an_altered_counter_is_not_incremented() {
    for victim in 0..2 {
        tell(with_rare_checkpoints(), |sim| {
            let victim = cast(sim, ROOM)[victim];
            let add = |sim: &mut Sim, delta| {
                let increment = Mutation::Increment { key: "count".into(), delta };
                let write = sim.new_write(sim.partition_in(ROOM), Vec::new(), vec![increment]);
                sim.call(write).unwrap()[0].counter
            };
            add(sim, 4815162342);
            sim.run_for(secs(1));
            assert!(sim.flip(victim, ROOM, Memory::Buffer, "4815162342"));
            assert_eq!(add(sim, 1), Some(4815162343));
            assert_refilled(sim, victim, &[]);
        });
    }
}

#[test]
fn an_entry_that_is_altered_after_it_was_logged_is_not_applied() {
    for victim in 0..2 {
        tell(with_rare_checkpoints(), |sim| {
            let nodes = cast(sim, ROOM);
            let write = sim.new_append(ROOM, "the truth");
            sim.send_to(nodes[0], write);
            flip_on_arrival(sim, nodes[victim], "the truth");
            sim.call(write).unwrap();
            assert_refilled(sim, nodes[victim], &["the truth"]);
        });
    }
}

#[test]
fn a_follower_does_not_acknowledge_an_entry_that_was_altered_on_its_way() {
    tell_often(with_rare_checkpoints(), |sim| {
        let [leader, victim, third] = cast(sim, ROOM);
        let absence = sim.inject(Fault::Kill(third));
        sim.garble(victim, "the truth");
        let write = sim.new_append(ROOM, "the truth");
        sim.send_to(leader, write);
        sim.run_for(secs(1));
        assert!(!sim.is_acknowledged(write) && (1..50).contains(&refused(sim, victim)));

        sim.garble(victim, "nothing more");
        assert!(sim.run_until(ms(10), secs(1), |sim| sim.is_acknowledged(write)));
        assert_eq!((sim.leader(ROOM), installed(sim, victim)), (Some(leader), 0));
        sim.heal(&absence);
        assert_all_hold(sim, &["the truth"]);
    });
}

/// Returns the leader, and the write.
fn alter_the_only_copy_of_an_entry(sim: &mut Sim) -> (NodeId, WriteNo) {
    let [leader, one, other] = cast(sim, ROOM);
    // Its first copies are refused, so it sends the one that it kept.
    [one, other].into_iter().for_each(|node| sim.garble(node, "the truth"));
    let write = sim.new_append(ROOM, "the truth");
    sim.send_to(leader, write);
    assert!(sim.run_until(ms(1), secs(1), |sim| refused(sim, one).min(refused(sim, other)) > 0));
    assert!(sim.flip(leader, ROOM, Memory::Entries, "the truth"));
    [one, other].into_iter().for_each(|node| sim.garble(node, "nothing more"));
    (leader, write)
}

#[test]
fn a_leader_whose_only_copy_of_an_entry_is_altered_gives_way() {
    tell_often(with_rare_checkpoints(), |sim| {
        let (leader, write) = alter_the_only_copy_of_an_entry(sim);
        let began = sim.now();
        sim.call(write).unwrap();
        assert!(sim.now() - began < secs(5));
        assert_refilled(sim, leader, &["the truth"]);
    });
}

#[test]
fn a_leader_with_an_altered_entry_does_not_stand_again_before_it_has_read_that_back() {
    tell_often(with_rare_checkpoints(), |sim| {
        let (leader, write) = alter_the_only_copy_of_an_entry(sim);
        let slowness = sim.inject(Fault::SlowReads(leader, secs(15)));
        let won = |sim: &Sim| sim.host(leader).unwrap().counters().elections;
        let before = won(sim);
        sim.call(write).unwrap();
        assert_eq!(won(sim), before, "it was elected again");
        sim.heal(&slowness);
        assert_refilled(sim, leader, &["the truth"]);
    });
}

#[test]
fn a_catch_up_from_the_log_that_brings_an_altered_entry_gives_way_to_a_snapshot() {
    tell(with_rare_checkpoints(), |sim| {
        let [_, victim, _] = cast(sim, ROOM);
        let absence = sim.inject(Fault::Kill(victim));
        append(sim, ROOM, "the truth");
        append_many(sim, ROOM, 50);
        sim.garble(victim, "the truth");
        sim.heal(&absence);
        assert!(sim.run_until(ms(1) / 100, secs(5), |sim| refused(sim, victim) > 0));
        sim.garble(victim, "nothing more");
        let others = Vec::from_iter((0..50).map(|number| format!("{number:0200}")));
        let records = ["the truth"].into_iter().chain(others.iter().map(String::as_str));
        assert_refilled(sim, victim, &Vec::from_iter(records));
    });
}

#[test]
fn a_snapshot_that_is_altered_on_its_way_is_sent_again() {
    tell(with_rare_checkpoints(), |sim| {
        let [_, victim, _] = cast(sim, ROOM);
        append(sim, ROOM, "the truth");
        let wipe = sim.inject(Fault::Wipe(victim));
        sim.garble(victim, "the truth");
        sim.heal(&wipe);
        sim.run_for(secs(10));
        let host = sim.host(victim).unwrap();
        assert!(host.counters().bad_frames > 0 && host.shard_report(ROOM).is_none());
        sim.garble(victim, "nothing more");
        assert_all_hold(sim, &["the truth"]);
    });
}

/// The final check holds every answer of the load against the history.
#[test]
fn a_node_whose_memory_keeps_failing_under_load_gives_no_wrong_answer() {
    let mut shape = Shape::plain(3, 2);
    (shape.config.row_cache_bytes, shape.config.scrub_interval) = (1 << 20, Some(secs(5)));
    for victim in 0..2 {
        tell(shape.clone(), |sim| {
            let (victim, mut flips) = (cast(sim, ROOM)[victim], 0);
            let Query::Read { partition, log, .. } = sim.whole_log(ROOM) else { panic!() };
            let rows = Memory::Rows { partition: &partition, name: &log };
            sim.start_load();
            for round in 0..30 {
                let write = sim.new_append(ROOM, format!("the truth {round}"));
                sim.send_to(sim.leader(ROOM).unwrap_or(victim), write);
                sim.run_for(ms(1) / 8 * round);
                let memory = [Memory::Entries, Memory::Buffer, rows][round as usize % 3];
                flips += usize::from(
                    sim.host(victim).is_some() && sim.flip(victim, ROOM, memory, "the truth"),
                );
                sim.call(write).unwrap();
                assert!(sim.read_log(ROOM).iter().all(|it| !it.starts_with(b"uhe")));
                sim.run_for(ms(300));
            }
            sim.stop_load();
            assert!(flips >= 5, "only {flips} flips");
        });
    }
}
