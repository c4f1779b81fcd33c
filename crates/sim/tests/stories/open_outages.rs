//! Outages that are still open. Each story is told without its trigger too, and must then pass.

use std::time::Duration;

use flotilla_known_issue::known_issue;
use flotilla_multiraft::Memory;
use flotilla_sim::{Fault, Restore, Seed, Shape, Sim, ms, secs};
use flotilla_types::{NodeId, ShardId};

use crate::clones::takes_a_write;
use crate::disks::bounce;
use crate::{ROOM, append, append_many, cast, tell};

fn is_read_after_a_restart_beside(absence: fn(NodeId) -> Fault, crash: fn(NodeId) -> Fault) {
    tell(Shape::plain(3, 1), |sim| {
        let [_, restarted, absent] = cast(sim, ROOM);
        append(sim, ROOM, "kept");
        sim.inject(absence(absent));
        bounce(sim, crash(restarted));
        if let wipe @ Fault::Wipe(_) = absence(absent) {
            sim.heal(&wipe);
        }
        sim.run_for(secs(5));
        let read = sim.read(sim.whole_log(ROOM));
        sim.vouch(restarted);
        sim.finish();
        assert!(read.is_ok(), "no read was served");
    });
}

#[test]
fn two_sound_replicas_resume_after_a_restart_beside_a_dead_or_emptied_third() {
    is_read_after_a_restart_beside(Fault::Kill, Fault::Kill);
    is_read_after_a_restart_beside(Fault::Wipe, Fault::Kill);
}

#[test]
#[known_issue("reboot-waits", fails_with = "no read was served")]
fn two_sound_replicas_resume_after_a_reboot_beside_a_dead_third() {
    is_read_after_a_restart_beside(Fault::Kill, Fault::PowerLoss);
}

#[test]
#[known_issue("reboot-waits", fails_with = "no read was served")]
fn two_sound_replicas_resume_after_a_reboot_beside_an_emptied_third() {
    is_read_after_a_restart_beside(Fault::Wipe, Fault::PowerLoss);
}

/// B goes back to before writes that C missed, while A is away. Then B goes for good, and A returns.
/// A false vouch loses those writes, so the history is not judged.
fn resumes_once_an_image_has_gone(is_vouched_for: bool) {
    let sim = &mut Sim::new(Seed(0), Shape::plain(3, 1));
    let [a, b, c] = cast(sim, ROOM);
    sim.inject(Fault::Kill(c));
    sim.run_for(secs(2));
    sim.back_up(b);
    append_many(sim, ROOM, 100);
    sim.inject(Fault::Kill(a));
    bounce(sim, Fault::Restore(b, Restore::Blocks));
    sim.heal(&Fault::Kill(c));
    sim.run_for(secs(2));
    if is_vouched_for {
        sim.allow_divergence(ROOM);
        sim.vouch(b);
        sim.run_for(secs(5));
        assert!(sim.leader(ROOM).is_some());
    }
    sim.inject(Fault::Kill(b));
    sim.heal(&Fault::Kill(a));
    sim.run_for(secs(5));
    sim.recover_shards();
    let resumes = takes_a_write(sim);
    if !resumes {
        [b, c].into_iter().for_each(|node| _ = sim.inject(Fault::Wipe(node)));
        sim.heal_all();
        sim.run_for(secs(5));
        assert_eq!(sim.recover_shards(), 2, "the shard and the directory");
        assert!(takes_a_write(sim), "the remedy failed");
        assert_eq!(sim.read_log(ROOM).iter().filter(|it| *it != "probe").count(), 100);
    }
    assert!(resumes, "the shard stays split");
}

#[test]
fn a_shard_resumes_once_an_image_that_never_counted_has_gone() {
    resumes_once_an_image_has_gone(false);
}

#[test]
fn a_shard_can_be_recovered_once_an_image_that_split_it_has_gone() {
    resumes_once_an_image_has_gone(true);
}

/// B's image is vouched for while A is away, and `meanwhile` follows. The image is still there when A returns.
fn keeps_what_a_false_vouch_gave_up(
    seed: u64,
    shape: Shape,
    sync: Duration,
    meanwhile: impl Fn(&mut Sim),
) {
    let sim = &mut Sim::new(Seed(seed), shape);
    let [a, b, c] = cast(sim, ROOM);
    sim.inject(Fault::Kill(c));
    sim.run_for(secs(2));
    sim.back_up(b);
    // The image then forgets a vote too, so both histories could have the same term.
    if seed % 4 == 1 {
        bounce(sim, Fault::Kill(a));
    } else if seed % 4 == 3 {
        // So could two vouches for it.
        bounce(sim, Fault::PowerLoss(b));
        sim.run_for(secs(2));
        sim.vouch(b);
    }
    append_many(sim, ROOM, 100);
    sim.run_for(secs(2));
    let copy_on_a = |sim: &Sim| {
        let copy = sim.replicas(ROOM).find(|it| it.0 == a);
        copy.map(|(_, it)| (it.last_term, it.last_index))
    };
    let before = copy_on_a(sim);
    assert!(before.is_some(), "it never had a copy, with seed {seed}");
    sim.inject(Fault::Kill(a));
    let slowness = (!sync.is_zero()).then(|| sim.inject(Fault::SlowDisk(b, sync)));
    bounce(sim, Fault::Restore(b, Restore::Blocks));
    sim.heal(&Fault::Kill(c));
    sim.run_for(secs(2) + 4 * sync);
    sim.map().clone().shards().for_each(|shard| sim.allow_divergence(shard));
    sim.vouch(b);
    sim.run_for(secs(5));
    slowness.inspect(|it| sim.heal(it));
    meanwhile(sim);

    sim.heal(&Fault::Kill(a));
    sim.run_for(secs(20));
    assert_eq!(copy_on_a(sim), before, "its copy has gone, with seed {seed}");
    assert!(!takes_a_write(sim), "seed {seed}");
    assert!(sim.recover_shards() > 0 && takes_a_write(sim), "seed {seed}");
}

/// The image has committed fewer entries than A, or more.
#[test]
fn the_node_that_was_away_keeps_the_writes_that_a_false_vouch_gave_up() {
    for (seed, later_writes) in (0..10).flat_map(|seed| [(seed, 0), (seed, 5), (seed, 200)]) {
        keeps_what_a_false_vouch_gave_up(seed, Shape::plain(3, 1), Duration::ZERO, |sim| {
            append_many(sim, ROOM, later_writes);
        });
    }
}

#[test]
fn the_split_of_a_false_vouch_is_noticed_on_a_slow_disk_too() {
    for seed in 0..20 {
        let meanwhile = |sim: &mut Sim| append_many(sim, ROOM, 200);
        keeps_what_a_false_vouch_gave_up(seed, Shape::plain(3, 1), ms(700), meanwhile);
    }
}

/// In about half the seeds an honest vouch draws the later term, so the node that was away leads when it returns.
#[test]
fn a_follower_keeps_the_writes_of_a_false_vouch_if_the_other_history_leads() {
    let mut told = 0;
    for seed in 0..20 {
        let sim = &mut Sim::new(Seed(seed), Shape::plain(3, 1));
        let [a, b, c] = cast(sim, ROOM);
        sim.inject(Fault::Kill(c));
        sim.run_for(secs(2));
        sim.back_up(b);
        let copy_on = |sim: &Sim, node| sim.replicas(ROOM).find(|it| it.0 == node).unwrap().1;
        bounce(sim, Fault::PowerLoss(b));
        sim.run_for(secs(2));
        sim.vouch(b);
        append_many(sim, ROOM, 100);
        sim.run_for(secs(2));
        let first_history = copy_on(sim, a).last_term;
        sim.inject(Fault::Kill(a));
        bounce(sim, Fault::Restore(b, Restore::Blocks));
        sim.heal(&Fault::Kill(c));
        sim.run_for(secs(2));
        sim.map().clone().shards().for_each(|shard| sim.allow_divergence(shard));
        sim.vouch(b);
        append_many(sim, ROOM, 5);
        sim.run_for(secs(5));

        let before = copy_on(sim, c);
        if before.last_term >= first_history {
            continue;
        }
        told += 1;
        sim.heal(&Fault::Kill(a));
        sim.run_for(secs(20));
        let after = copy_on(sim, c);
        let ends = [before, after].map(|it| (it.last_term, it.last_index));
        assert_eq!(ends[0], ends[1], "its copy has gone, with seed {seed}");
    }
    assert!(told > 2);
}

pub fn with_a_short_log() -> Shape {
    let mut shape = Shape::plain(3, 1).with_checkpoints_of(64 << 10);
    shape.log.cap_bytes = 1 << 20;
    shape
}

pub fn outrun_the_log(sim: &mut Sim) {
    (0..400).for_each(|_| append(sim, ROOM, &"x".repeat(10_000)));
}

#[test]
fn the_split_of_a_false_vouch_is_noticed_after_the_log_has_moved_on() {
    for seed in 0..20 {
        keeps_what_a_false_vouch_gave_up(seed, with_a_short_log(), Duration::ZERO, outrun_the_log);
    }
}

#[test]
fn the_split_of_a_false_vouch_is_noticed_after_many_elections() {
    keeps_what_a_false_vouch_gave_up(0, with_a_short_log(), Duration::ZERO, |sim| {
        for _ in 0..40 {
            let leader = sim.leader(ROOM).unwrap();
            bounce(sim, Fault::Kill(leader));
            append(sim, ROOM, "another term");
        }
        outrun_the_log(sim);
    });
}

/// One append takes a follower whose checkpoint is slow far beyond its reserve. Then the leader dies.
fn is_read_beside_a_follower_that_has_logged(checkpoints: usize, cap_in_checkpoints: u64) {
    const CHECKPOINT_BYTES: usize = 64 << 10;
    let mut shape = Shape::plain(3, 1).with_checkpoints_of(CHECKPOINT_BYTES);
    shape.log.cap_bytes = cap_in_checkpoints * CHECKPOINT_BYTES as u64;
    for seed in 0..20 {
        let sim = &mut Sim::new(Seed(seed), shape.clone());
        let [leader, _, slow] = cast(sim, ROOM);
        sim.inject(Fault::SlowCheckpoints(slow, secs(30)));
        append(sim, ROOM, &"x".repeat(checkpoints * CHECKPOINT_BYTES));
        sim.run_for(secs(2));
        sim.inject(Fault::Kill(leader));
        sim.run_for(secs(5));
        let read = sim.read(sim.whole_log(ROOM));
        sim.finish();
        assert!(read.is_ok(), "no read was served");
    }
}

#[test]
fn reads_go_on_beside_a_dead_node_and_one_that_has_spent_its_reserve() {
    is_read_beside_a_follower_that_has_logged(4, 32);
}

#[test]
#[known_issue("full-disk-beside-dead", fails_with = "no read was served")]
fn reads_go_on_beside_a_dead_node_and_one_whose_wal_is_full() {
    is_read_beside_a_follower_that_has_logged(5, 10);
}

/// Only the leader has the entry, since its follower refuses each copy. Another shard's writes then push it out of the WAL.
fn resumes_with_an_entry_that_the_wal_lacks(is_altered: bool) {
    let sim = &mut Sim::new(Seed(0), Shape::plain(3, 2));
    let [leader, follower, dead] = cast(sim, ROOM);
    sim.inject(Fault::Kill(dead));
    sim.run_for(secs(2));
    sim.garble(follower, "the truth");
    let write = sim.new_append(ROOM, "the truth");
    sim.send_to(leader, write);
    append_many(sim, ShardId(1), 500);
    assert!(!is_altered || sim.flip(leader, ROOM, Memory::Entries, "the truth"));
    sim.garble(follower, "nothing more");
    let resumes = takes_a_write(sim);
    sim.heal_all();
    sim.run_for(secs(20));
    sim.expect_engine_mended(leader);
    sim.finish();
    assert!(resumes, "no write was taken");
}

#[test]
fn writes_resume_beside_a_dead_node_with_an_entry_that_no_wal_holds() {
    resumes_with_an_entry_that_the_wal_lacks(false);
}

#[test]
#[known_issue("damage-beside-dead", fails_with = "no write was taken")]
fn writes_resume_beside_a_dead_node_though_an_entry_is_altered_and_no_wal_has_a_good_copy() {
    resumes_with_an_entry_that_the_wal_lacks(true);
}

/// Of the other two logs, one parts from the best, and one ends before what its owner has in memory.
fn resumes_after_a_power_loss_with_three_different_logs(hangs: bool) {
    let mut shape = Shape::plain(3, 1);
    shape.config.log_only_after = secs(3600);
    shape.log.cap_bytes = 64 << 20;
    let sim = &mut Sim::new(Seed(0), shape);
    let [parted, best, behind] = cast(sim, ROOM);
    sim.inject(Fault::SlowCatchUp(behind, secs(10_000)));
    let absence = sim.inject(Fault::Kill(behind));
    append_many(sim, ROOM, 100);
    sim.heal(&absence);
    sim.inject(sim.isolation(parted));
    let only_the_leaders = sim.new_append(ROOM, "unknown");
    sim.send_to(parted, only_the_leaders);
    sim.run_for(secs(40));
    let term = sim.replicas(ROOM).map(|(_, it)| it.term).max().unwrap();
    sim.cut_power_everywhere();
    sim.heal_all();
    let campaigns = |sim: &mut Sim| sim.replicas(ROOM).any(|(_, it)| it.term > term);
    assert!(sim.run_until(ms(1) / 50, secs(10), campaigns));
    if hangs {
        sim.inject(Fault::HungDisk(best));
    }
    sim.run_for(secs(5));
    let read = sim.read(sim.whole_log(ROOM));
    sim.finish();
    assert!(read.is_ok(), "no read was served");
}

#[test]
fn a_shard_resumes_after_a_power_loss_that_left_three_different_logs() {
    resumes_after_a_power_loss_with_three_different_logs(false);
}

#[test]
#[known_issue("reboot-waits", fails_with = "no read was served")]
fn a_shard_resumes_after_a_power_loss_though_no_log_joins_that_on_a_disk_which_then_hangs() {
    resumes_after_a_power_loss_with_three_different_logs(true);
}
