//! A and C cannot reach each other, and B reaches both. An image of A's disk starts on C's side.

use std::time::Duration;

use flotilla_multiraft::StopReason;
use flotilla_sim::{
    Fault, Quality, Rare, Restore, Seed, Shape, Sim, ms, secs, with_and_without_a_stamp_file,
};
use flotilla_types::{NodeId, ShardId};

use crate::disks::bounce;
use crate::{ROOM, append, append_many, cast, tell};

/// Tells the story for each choice of leader, and with B both in and out of the clone's reach.
/// It is given A, B and C, and the fault that starts the clone.
fn tell_each_way(story: impl Fn(&mut Sim, [NodeId; 3], Fault)) {
    for (leader, reaches_b) in (0..3).flat_map(|leader| [(leader, false), (leader, true)]) {
        tell(Shape::plain(3, 3), |sim| {
            let mut nodes = cast(sim, ROOM);
            nodes.swap(0, leader);
            let [a, b, c] = nodes;
            append(sim, ROOM, "on all three");
            sim.run_for(secs(2));
            story(sim, nodes, Fault::Clone(a, if reaches_b { vec![b, c] } else { vec![c] }));
        });
    }
}

/// Breaks the connection too, or what is sent meanwhile would only be late.
fn cut(sim: &mut Sim, x: NodeId, y: NodeId) -> Fault {
    let cut = sim.inject(Fault::partition(&[x], &[y]));
    reset(sim, x, y);
    sim.run_for(secs(3));
    cut
}

fn reset(sim: &mut Sim, x: NodeId, y: NodeId) {
    [Fault::Reset(x, y), Fault::Reset(y, x)].into_iter().for_each(|reset| bounce(sim, reset));
}

/// Both copies of A get calls. Only the original is known to be honest, so the run fails if it
/// is the one to be convicted.
fn run_both(sim: &mut Sim) {
    sim.burst(100, secs(6));
    sim.run_for(secs(6));
}

#[test]
fn a_clone_from_during_the_cut_is_kept_out_while_the_original_runs() {
    tell_each_way(|sim, [a, _, c], clone| {
        cut(sim, a, c);
        sim.back_up(a);
        append(sim, ROOM, "after the image");
        sim.inject(clone);
        run_both(sim);
        assert_eq!(sim.read_log(ROOM)[..2], ["on all three", "after the image"]);
    });
}

#[test]
fn a_clone_that_lacks_nothing_yet_is_kept_out_too() {
    tell_each_way(|sim, [a, _, c], clone| {
        cut(sim, a, c);
        sim.back_up(a);
        sim.expect_no_election(|sim| {
            sim.inject(clone);
            sim.run_for(secs(3));
        });
        run_both(sim);
    });
}

#[test]
fn a_clone_from_before_the_cut_does_not_displace_the_original_with_its_new_incarnation() {
    tell_each_way(|sim, [a, _, c], clone| {
        sim.back_up(a);
        append(sim, ROOM, "after the image");
        sim.run_for(ms(500));
        cut(sim, a, c);
        sim.inject(clone);
        run_both(sim);
        assert_eq!(sim.coverage().count(Rare::Convicted), 1);
        assert_eq!(sim.coverage().count(Rare::SnapshotInstalled), 0);
    });
}

#[test]
fn a_clone_of_a_stopped_node_is_convicted_on_the_word_of_a_witness_that_it_cannot_reach() {
    tell_each_way(|sim, [a, _, c], clone| {
        cut(sim, a, c);
        sim.back_up(a);
        // What C leads does not reach A.
        (0..3).for_each(|shard| append(sim, ShardId(shard), "after the image"));
        sim.run_for(ms(500));
        sim.inject(Fault::Kill(a));
        sim.inject(clone);
        run_both(sim);
        assert_eq!(sim.coverage().count(Rare::Convicted), 1);
        assert_eq!(sim.read_log(ROOM)[..2], ["on all three", "after the image"]);
    });
}

#[test]
fn a_clone_that_has_been_found_out_stays_out_when_the_witness_is_lost() {
    tell_each_way(|sim, [a, b, c], clone| {
        cut(sim, a, c);
        sim.back_up(a);
        sim.inject(clone);
        sim.run_for(secs(6));
        cut(sim, b, c);
        run_both(sim);
    });
}

#[test]
fn a_paused_original_that_wakes_after_its_clone_took_over_is_the_one_kept_out() {
    for seed in (0..5).map(Seed) {
        let mut sim = Sim::new(seed, Shape::plain(3, 3));
        let [a, b, c] = cast(&sim, ROOM);
        cut(&mut sim, a, c);
        let pause = sim.inject(Fault::Pause(a));
        sim.back_up(a);
        sim.inject(Fault::Clone(a, vec![c]));
        sim.run_for(secs(3));
        append(&mut sim, ROOM, "without the original");

        sim.heal(&pause);
        run_both(&mut sim);
        let duplicate = sim.host(b).unwrap().condition().duplicate;
        assert_eq!(duplicate.map(|it| (it.node, it.witness)), Some((a, c)));
        assert_eq!(sim.read_log(ROOM)[0], "without the original");
    }
}

/// C is cut off from B too, so no node hears of both copies. Returns whether C and the clone elect
/// a leader of their own.
fn splits_behind_a_full_cut(shape: Shape) -> bool {
    let mut sim = Sim::new(Seed(0), shape);
    let [a, b, c] = cast(&sim, ROOM);
    cut(&mut sim, a, c);
    cut(&mut sim, b, c);
    sim.back_up(a);
    sim.inject(Fault::Clone(a, vec![c]));
    sim.run_for(secs(10));
    sim.host(c).unwrap().shard_report(ROOM).unwrap().leader.is_some()
}

#[test]
fn either_setting_stops_a_clone_that_no_witness_hears_of() {
    let shape = Shape::plain(3, 1);
    assert!(!splits_behind_a_full_cut(Shape { strict_rejoin: true, ..shape.clone() }));
    assert!(!splits_behind_a_full_cut(Shape { stamp_file: true, ..shape }));
}

#[test]
fn the_defaults_stop_a_clone_that_no_witness_hears_of() {
    assert!(!splits_behind_a_full_cut(Shape::plain(3, 1)));
}

/// B restarts, and meanwhile C admits the clone. Once that is stopped and the cut is mended, C's stamp of
/// the clone convicts A. Returns A, B and C.
fn a_clone_comes_and_goes_while_the_witness_restarts(sim: &mut Sim) -> [NodeId; 3] {
    let [a, b, c] = cast(sim, ROOM);
    let cut = cut(sim, a, c);
    sim.back_up(a);
    append_many(sim, ROOM, 100);
    let restart = sim.inject(Fault::Kill(b));
    let clone = sim.inject(Fault::Clone(a, vec![c]));
    sim.run_for(secs(5));
    sim.allow_conviction(a);
    [restart, clone, cut].iter().for_each(|fault| sim.heal(fault));
    sim.run_for(secs(20));
    assert_eq!(sim.coverage().count(Rare::Convicted), 1);
    [a, b, c]
}

pub fn takes_a_write(sim: &mut Sim) -> bool {
    let write = sim.new_append(ROOM, "probe");
    sim.run_until(ms(50), secs(20), |sim| {
        sim.leader(ROOM).into_iter().for_each(|leader| sim.send_to(leader, write));
        sim.is_acknowledged(write)
    })
}

#[test]
fn a_clone_that_comes_and_goes_while_the_witness_restarts_costs_only_a_refill_of_the_original() {
    tell(Shape::plain(3, 1), |sim| {
        a_clone_comes_and_goes_while_the_witness_restarts(sim);
        assert!(takes_a_write(sim));
        assert_eq!(sim.read_log(ROOM).len(), 101);
    });
}

/// The witness's restart then counts as a reboot, and the convicted original cannot confirm it.
#[test]
fn under_strict_rejoin_such_a_clone_costs_a_vouch_and_a_refill_of_the_original() {
    tell(Shape { strict_rejoin: true, ..Shape::plain(3, 1) }, |sim| {
        a_clone_comes_and_goes_while_the_witness_restarts(sim);
        sim.vouch_after_refusal(ROOM);
        assert!(sim.expect_progress());
        assert_eq!(sim.read_log(ROOM).len(), 101);
    });
}

/// A stops as soon as it has acknowledged a write, which it sent to B before its own sync.
#[test]
fn an_image_that_lacks_only_the_last_moment_of_a_stopped_leader_makes_no_majority() {
    tell(Shape::plain(3, 1), |sim| {
        let [a, b, c] = cast(sim, ROOM);
        cut(sim, a, c);
        sim.back_up(a);
        append(sim, ROOM, "on a and b");
        sim.inject(Fault::Kill(a));
        let absence = sim.inject(Fault::Kill(b));
        sim.allow_conviction(a);
        sim.inject(Fault::Clone(a, vec![c]));
        sim.expect_refusal(ROOM);
        sim.heal(&absence);
        assert_eq!(sim.read_log(ROOM), ["on a and b"]);
    });
}

/// No stamp exposes A's image: a power loss during its sync would have left
/// the same bytes. A is put back to that, once `meanwhile` has been given A, B and C. Only B holds the write.
fn the_last_write_outlasts_the_image(meanwhile: impl Fn(&mut Sim, [NodeId; 3])) {
    outlasts_the_image("on a and b", meanwhile);
}

fn outlasts_the_image(record: &str, meanwhile: impl Fn(&mut Sim, [NodeId; 3])) {
    for (seed, follower) in (0..20).flat_map(|seed| [(seed, 1), (seed, 2)]) {
        let sim = &mut Sim::new(Seed(seed), Shape::plain(3, 1));
        let mut nodes = cast(sim, ROOM);
        nodes.swap(1, follower);
        let [a, _, c] = nodes;
        sim.run_for(secs(5));
        let cut = sim.inject(Fault::partition(&[a], &[c]));
        sim.back_up(a);
        append(sim, ROOM, record);
        let restore = sim.inject(Fault::Restore(a, Restore::Blocks));
        reset(sim, a, c);
        meanwhile(sim, nodes);
        [cut, restore].iter().for_each(|fault| sim.heal(fault));
        sim.run_for(secs(5));
        assert_eq!(sim.read_log(ROOM), [record]);
    }
}

#[test]
fn an_image_that_no_stamp_exposes_does_not_outvote_the_follower_that_holds_the_write() {
    the_last_write_outlasts_the_image(|_, _| ());
}

#[test]
fn an_image_outvotes_no_write_when_the_other_follower_restarts_with_it() {
    the_last_write_outlasts_the_image(|sim, [_, _, c]| bounce(sim, Fault::Kill(c)));
}

#[test]
fn an_image_outvotes_no_write_when_both_followers_restart_with_it() {
    the_last_write_outlasts_the_image(|sim, [_, b, c]| {
        [b, c].into_iter().for_each(|node| bounce(sim, Fault::PowerLoss(node)));
    });
}

#[test]
fn an_image_outvotes_no_write_when_it_cannot_reach_the_one_that_holds_the_write() {
    the_last_write_outlasts_the_image(|sim, [a, b, _]| {
        _ = sim.inject(Fault::partition(&[a], &[b]))
    });
}

#[test]
fn an_image_outvotes_no_write_when_the_other_follower_returns_while_its_holder_is_deaf() {
    the_holder_is_deaf_for(ms(1300));
}

/// Until B hears again, nothing tells it from a voter that never will.
#[test]
fn an_image_outvotes_no_write_when_its_holder_is_deaf_for_longer() {
    the_holder_is_deaf_for(secs(6));
}

/// B is quick to ask for pre-votes, and then syncs its own vote for longer than anyone waits.
#[test]
fn an_image_outvotes_no_write_when_the_one_that_holds_the_write_is_slow_to_win() {
    for is_cut_off in [false, true] {
        the_last_write_outlasts_the_image(|sim, [a, b, c]| {
            let slow = sim.inject(Fault::SlowDisk(b, secs(12)));
            is_cut_off.then(|| sim.inject(Fault::partition(&[a], &[b])));
            bounce(sim, Fault::Kill(c));
            sim.heal(&Fault::partition(&[a], &[c]));
            sim.heal(&Fault::Restore(a, Restore::Blocks));
            sim.run_for(secs(6));
            sim.heal(&slow);
        });
    }
}

/// A returns to a B whose syncs take up to 3 s, and `then` is given A, B and C.
fn the_image_returns_beside_a_slow_holder(then: impl Fn(&mut Sim, [NodeId; 3])) {
    the_last_write_outlasts_the_image(|sim, [a, b, c]| {
        sim.inject(Fault::SlowDisk(b, secs(3)));
        then(sim, [a, b, c]);
        sim.heal(&Fault::partition(&[a], &[c]));
        sim.heal(&Fault::Restore(a, Restore::Blocks));
        sim.run_for(secs(6));
        sim.heal_all();
    });
}

#[test]
fn an_image_outvotes_no_write_when_the_other_follower_loses_a_fifth_of_its_frames() {
    let lossy = Quality { live_delay: ms(1), bulk_delay: ms(1), loss: 0.2 };
    for is_cut_off in [false, true] {
        the_image_returns_beside_a_slow_holder(|sim, [a, b, c]| {
            is_cut_off.then(|| sim.inject(Fault::partition(&[a], &[b])));
            sim.inject(Fault::BadNetwork(c, lossy));
        });
    }
}

#[test]
fn an_image_outvotes_no_write_when_its_link_to_the_other_follower_keeps_breaking() {
    the_last_write_outlasts_the_image(|sim, [a, b, c]| {
        sim.inject(Fault::SlowDisk(b, secs(3)));
        bounce(sim, Fault::Kill(c));
        sim.heal(&Fault::partition(&[a], &[c]));
        sim.heal(&Fault::Restore(a, Restore::Blocks));
        for _ in 0..20 {
            sim.run_for(ms(300));
            reset(sim, a, c);
        }
        sim.heal_all();
        sim.run_for(secs(10));
    });
}

#[test]
fn an_image_outvotes_no_write_when_only_the_image_can_fetch_the_write_and_nobody_answers_it() {
    the_image_returns_beside_a_slow_holder(|sim, [_, _, c]| {
        sim.spoil(c, ROOM, StopReason::Malformed);
        sim.stop_replica(c, ROOM, StopReason::Malformed);
    });
}

/// C was handed the shard and cut off before it could ask for votes, so it is still a candidate when A returns.
#[test]
fn an_image_outvotes_no_write_when_the_other_follower_has_stood_since_before_the_write() {
    the_other_follower_has_stood(|sim, _, [from_a, from_b, restore]| {
        sim.run_for(secs(1));
        [from_a, restore].iter().for_each(|fault| sim.heal(fault));
        sim.run_for(secs(5));
        sim.heal(&from_b);
    });
}

#[test]
fn an_image_outvotes_no_write_when_the_other_follower_is_a_term_ahead() {
    the_other_follower_has_stood(|sim, [a, b, c], faults| {
        let slow = sim.inject(Fault::SlowDisk(b, secs(12)));
        sim.inject(Fault::partition(&[a], &[b]));
        bounce(sim, Fault::Kill(c));
        faults.iter().for_each(|fault| sim.heal(fault));
        sim.run_for(secs(6));
        sim.heal(&slow);
        sim.run_for(secs(10));
    });
}

/// `then` is given A, B and C, and must heal C's cuts from A and from B, and A's restoration.
fn the_other_follower_has_stood(then: impl Fn(&mut Sim, [NodeId; 3], [Fault; 3])) {
    for seed in 0..20 {
        let sim = &mut Sim::new(Seed(seed), Shape { sync_time: ms(10), ..Shape::plain(3, 1) });
        let [c, ..] = cast(sim, ROOM);
        let absence = sim.inject(Fault::Kill(c));
        sim.run_for(secs(5));
        let a = sim.leader(ROOM).unwrap();
        let b = sim.nodes().into_iter().find(|it| ![a, c].contains(it)).unwrap();
        let before = term(sim, a);
        sim.heal(&absence);
        assert!(sim.run_until(ms(1), secs(20), |sim| term(sim, c) > before));
        let [from_a, from_b] = [a, b].map(|it| sim.inject(Fault::partition(&[it], &[c])));
        // A has given up on the handover by then, but has not missed C.
        sim.run_for(ms(560));
        sim.back_up(a);
        append(sim, ROOM, "on a and b");
        let restore = sim.inject(Fault::Restore(a, Restore::Blocks));
        [a, b].into_iter().for_each(|node| reset(sim, node, c));
        then(sim, [a, b, c], [from_a, from_b, restore]);
        sim.run_for(secs(5));
        assert_eq!(sim.read_log(ROOM), ["on a and b"]);
    }
}

#[test]
fn an_image_outvotes_no_write_when_the_other_follower_is_short_of_space() {
    the_other_follower_suffers(Fault::CriticalDisk);
}

#[test]
fn an_image_outvotes_no_write_when_the_other_follower_is_congested() {
    the_other_follower_suffers(|node| Fault::CompactionDebt(node, 1.0));
}

#[test]
fn an_image_outvotes_no_write_when_the_other_follower_is_on_a_stalled_disk() {
    the_last_write_outlasts_the_image(|sim, [a, b, c]| {
        sim.inject(Fault::SlowDisk(b, secs(12)));
        sim.inject(Fault::partition(&[a], &[b]));
        bounce(sim, Fault::Kill(c));
        sim.run_for(ms(100));
        let hang = sim.inject(Fault::HungDisk(c));
        sim.run_for(ms(2500));
        sim.heal(&Fault::partition(&[a], &[c]));
        sim.heal(&Fault::Restore(a, Restore::Blocks));
        sim.run_for(secs(4));
        sim.heal(&hang);
        sim.run_for(secs(3));
        sim.heal_all();
    });
}

/// Another shard's writes have filled C's log, and its checkpoint takes long.
#[test]
fn an_image_outvotes_no_write_when_the_other_follower_has_a_full_log() {
    for seed in 0..5 {
        let sim = &mut Sim::new(Seed(seed), Shape::plain(3, 2));
        let [a, b, c] = cast(sim, ROOM);
        sim.inject(Fault::SlowCheckpoints(c, secs(20)));
        (0..30).for_each(|_| append(sim, ShardId(1), &"x".repeat(10_000)));
        sim.run_for(secs(5));
        assert_eq!(sim.leader(ROOM), Some(a));
        let cut = sim.inject(Fault::partition(&[a], &[c]));
        sim.back_up(a);
        append(sim, ROOM, "on a and b");
        let restore = sim.inject(Fault::Restore(a, Restore::Blocks));
        reset(sim, a, c);
        sim.inject(Fault::SlowDisk(b, secs(12)));
        sim.inject(Fault::partition(&[a], &[b]));
        [cut, restore].iter().for_each(|fault| sim.heal(fault));
        sim.run_for(secs(6));
        sim.heal_all();
        sim.run_for(secs(30));
        assert_eq!(sim.read_log(ROOM), ["on a and b"]);
    }
}

#[test]
fn an_image_outvotes_no_write_when_the_other_follower_is_a_term_behind() {
    for (wait, restarts) in [(0, false), (0, true), (1000, false), (1000, true)] {
        the_other_follower_has_missed_the_election(|sim, [_, _, c], _| {
            sim.run_for(ms(wait));
            restarts.then(|| bounce(sim, Fault::Kill(c)));
        });
    }
}

/// B asks for C's vote, and restarts before it has won.
#[test]
fn an_image_outvotes_no_write_when_the_other_follower_is_a_term_ahead_with_no_entry_of_the_writes_term()
 {
    the_other_follower_has_missed_the_election(|sim, [_, b, c], cut| {
        sim.heal(cut);
        let before = term(sim, b);
        assert!(sim.run_until(Duration::from_micros(50), secs(20), |sim| term(sim, c) > before));
        let absence = sim.inject(Fault::Kill(b));
        sim.run_for(ms(100));
        sim.heal(&absence);
    });
}

fn term(sim: &Sim, node: NodeId) -> Option<u64> {
    Some(sim.host(node)?.shard_report(ROOM)?.term)
}

/// C was cut off just as B handed the shard to A. `then` is given A, B and C, and that cut.
fn the_other_follower_has_missed_the_election(then: impl Fn(&mut Sim, [NodeId; 3], &Fault)) {
    for seed in 0..5 {
        let sim = &mut Sim::new(Seed(seed), Shape { sync_time: ms(10), ..Shape::plain(3, 1) });
        let [a, ..] = cast(sim, ROOM);
        let absence = sim.inject(Fault::Kill(a));
        sim.run_for(secs(5));
        let b = sim.leader(ROOM).unwrap();
        let c = sim.nodes().into_iter().find(|it| ![a, b].contains(it)).unwrap();
        let before = term(sim, b);
        sim.heal(&absence);
        assert!(sim.run_until(Duration::from_micros(50), secs(20), |sim| term(sim, a) > before));
        let cut = sim.inject(Fault::partition(&[a, b], &[c]));
        sim.run_for(ms(100));
        assert_eq!((sim.leader(ROOM), term(sim, c)), (Some(a), before));
        sim.back_up(a);
        append(sim, ROOM, "on a and b");
        let restore = sim.inject(Fault::Restore(a, Restore::Blocks));
        [a, b].into_iter().for_each(|node| reset(sim, node, c));
        sim.inject(Fault::partition(&[a], &[b]));
        then(sim, [a, b, c], &cut);
        sim.inject(Fault::SlowDisk(b, secs(12)));
        [cut, restore].iter().for_each(|fault| sim.heal(fault));
        sim.run_for(secs(6));
        sim.heal_all();
        sim.run_for(secs(15));
        assert_eq!(sim.read_log(ROOM), ["on a and b"]);
    }
}

/// C led, and its log ends in an entry that nobody else has. It is congested until it has voted for B,
/// which restarts before it has won.
#[test]
fn an_image_outvotes_no_write_when_the_other_follower_is_a_term_ahead_and_would_have_to_replace_an_entry()
 {
    for seed in 0..5 {
        let sim = &mut Sim::new(Seed(seed), Shape::plain(3, 1));
        let [c, ..] = cast(sim, ROOM);
        let (cut, stray) = (sim.inject(sim.isolation(c)), sim.new_append(ROOM, "on c"));
        sim.send_to(c, stray);
        sim.run_for(ms(50));
        sim.nodes().into_iter().filter(|&it| it != c).for_each(|node| reset(sim, node, c));
        let debt = sim.inject(Fault::CompactionDebt(c, 1.0));
        sim.run_for(secs(5));
        sim.heal(&cut);
        sim.run_for(secs(20));
        let a = sim.leader(ROOM).unwrap();
        let b = sim.nodes().into_iter().find(|it| ![a, c].contains(it)).unwrap();
        let before = term(sim, a);
        let cut = sim.inject(Fault::partition(&[a], &[c]));
        sim.back_up(a);
        append(sim, ROOM, "on a and b");
        let restore = sim.inject(Fault::Restore(a, Restore::Blocks));
        reset(sim, a, c);
        sim.inject(Fault::partition(&[a], &[b]));
        assert!(sim.run_until(Duration::from_micros(50), secs(20), |sim| term(sim, c) > before));
        let absence = sim.inject(Fault::Kill(b));
        sim.heal(&debt);
        sim.run_for(ms(100));
        sim.heal(&absence);
        sim.inject(Fault::SlowDisk(b, secs(12)));
        [cut, restore].iter().for_each(|fault| sim.heal(fault));
        sim.run_for(secs(6));
        sim.heal_all();
        sim.run_for(secs(15));
        assert_eq!(sim.read_log(ROOM), ["on a and b"]);
    }
}

#[test]
fn an_image_outvotes_no_write_when_the_other_follower_is_stopped() {
    the_last_write_outlasts_the_image(|sim, [a, b, c]| {
        let faults =
            [Fault::SlowDisk(b, secs(12)), Fault::partition(&[a], &[b])].map(|it| sim.inject(it));
        bounce(sim, Fault::Kill(c));
        sim.run_until(ms(1), secs(1), |sim| sim.replicas(ROOM).any(|(node, _)| node == c));
        sim.spoil(c, ROOM, StopReason::Malformed);
        sim.stop_replica(c, ROOM, StopReason::Malformed);
        sim.heal(&Fault::partition(&[a], &[c]));
        sim.heal(&Fault::Restore(a, Restore::Blocks));
        sim.run_for(secs(6));
        faults.iter().for_each(|fault| sim.heal(fault));
        sim.run_for(secs(10));
    });
}

/// C was congested, so B has applied three writes that C lacks, and has them in its memory no more.
#[test]
fn an_image_outvotes_no_write_when_the_other_follower_lacks_a_few_before_it() {
    for seed in 0..20 {
        let sim = &mut Sim::new(Seed(seed), Shape::plain(3, 1));
        let [a, b, c] = cast(sim, ROOM);
        sim.run_for(secs(5));
        let debt = sim.inject(Fault::CompactionDebt(c, 1.0));
        sim.run_for(secs(1));
        append_many(sim, ROOM, 3);
        sim.run_for(secs(2));
        let cut = sim.inject(Fault::partition(&[a], &[c]));
        sim.back_up(a);
        append(sim, ROOM, "on a and b");
        let restore = sim.inject(Fault::Restore(a, Restore::Blocks));
        reset(sim, a, c);
        let faults =
            [Fault::SlowDisk(b, secs(12)), Fault::partition(&[a], &[b])].map(|it| sim.inject(it));
        bounce(sim, Fault::Kill(c));
        [debt, cut, restore].iter().for_each(|fault| sim.heal(fault));
        sim.run_for(secs(6));
        faults.iter().for_each(|fault| sim.heal(fault));
        sim.run_for(secs(15));
        assert_eq!(sim.read_log(ROOM)[3..], ["on a and b"]);
    }
}

#[test]
fn an_image_outvotes_no_write_when_the_other_follower_has_voted_for_its_holder() {
    the_other_follower_has_voted(true);
}

/// B has applied the first entry of the write's term, and has it in its memory no more.
#[test]
fn an_image_outvotes_no_write_when_the_other_follower_is_a_term_ahead_and_lacks_an_entry_that_is_evicted()
 {
    the_other_follower_has_voted(false);
}

/// C is congested until B's request for its vote has put it a term ahead of the write.
fn the_other_follower_has_voted(has_an_entry_of_the_term: bool) {
    for seed in 0..20 {
        let sim = &mut Sim::new(Seed(seed), Shape::plain(3, 1));
        let [first, second, c] = cast(sim, ROOM);
        let debt = Fault::CompactionDebt(c, 1.0);
        sim.run_for(secs(5));
        (!has_an_entry_of_the_term).then(|| sim.inject(debt.clone()));
        sim.run_for(secs(2));
        let absence = sim.inject(Fault::Kill(first));
        let cut = sim.inject(sim.isolation(c));
        sim.run_for(secs(2));
        sim.heal(&absence);
        sim.run_for(secs(5));
        sim.heal(&cut);
        sim.run_for(secs(20));
        has_an_entry_of_the_term.then(|| sim.inject(debt.clone()));
        sim.run_for(secs(2));
        let a = sim.leader(ROOM).unwrap();
        let b = if a == first { second } else { first };
        let term = |sim: &Sim| Some(sim.host(c)?.shard_report(ROOM)?.term);
        let before = term(sim);
        let cut = sim.inject(Fault::partition(&[a], &[c]));
        sim.back_up(a);
        append(sim, ROOM, "on a and b");
        let restore = sim.inject(Fault::Restore(a, Restore::Blocks));
        reset(sim, a, c);
        let faults =
            [Fault::SlowDisk(b, secs(12)), Fault::partition(&[a], &[b])].map(|it| sim.inject(it));
        assert!(sim.run_until(ms(1), secs(40), |sim| term(sim) > before));
        sim.run_for(ms(20));
        sim.heal(&debt);
        bounce(sim, Fault::Kill(c));
        [cut, restore].iter().for_each(|fault| sim.heal(fault));
        sim.run_for(secs(6));
        faults.iter().for_each(|fault| sim.heal(fault));
        sim.run_for(secs(15));
        assert_eq!(sim.read_log(ROOM), ["on a and b"]);
    }
}

fn the_other_follower_suffers(trouble: impl Fn(NodeId) -> Fault) {
    the_last_write_outlasts_the_image(|sim, [a, b, c]| {
        let faults = [Fault::SlowDisk(b, secs(12)), trouble(c)].map(|it| sim.inject(it));
        sim.inject(Fault::partition(&[a], &[b]));
        bounce(sim, Fault::Kill(c));
        sim.heal(&Fault::partition(&[a], &[c]));
        sim.heal(&Fault::Restore(a, Restore::Blocks));
        sim.run_for(secs(6));
        faults.iter().for_each(|fault| sim.heal(fault));
    });
}

/// B answers at once, but its link needs over 5 s for the write.
#[test]
fn an_image_outvotes_no_write_when_the_write_takes_long_to_cross_its_holders_link() {
    outlasts_the_image(&"x".repeat(60_000), |sim, [a, b, c]| {
        let faults =
            [Fault::SlowDisk(b, secs(12)), Fault::SlowLink(b, 8000)].map(|it| sim.inject(it));
        sim.heal(&Fault::partition(&[a], &[c]));
        sim.heal(&Fault::Restore(a, Restore::Blocks));
        sim.run_for(secs(6));
        faults.iter().for_each(|fault| sim.heal(fault));
    });
}

fn the_holder_is_deaf_for(time: Duration) {
    the_last_write_outlasts_the_image(|sim, [a, b, c]| {
        let cut = sim.inject(sim.isolation(c));
        sim.run_for(ms(1500));
        sim.heal(&Fault::Restore(a, Restore::Blocks));
        sim.run_for(ms(10));
        let deafness = sim.inject(Fault::one_way(&[a, c], &[b]));
        [cut, Fault::partition(&[a], &[c])].iter().for_each(|cut| sim.heal(cut));
        sim.run_for(time);
        sim.heal(&deafness);
    });
}

/// C must not stand without a pre-vote, to save the round trip. B would take too long to replace it.
#[test]
fn an_image_outvotes_no_write_when_the_followers_are_far_apart() {
    the_followers_are_apart_by(ms(500), |_, _| ());
}

#[test]
fn an_image_outvotes_no_write_when_the_followers_are_further_apart() {
    the_followers_are_apart_by(ms(1500), |sim, cut| {
        // The image does not count, and the other two take longer than a client waits.
        assert!(sim.read(sim.whole_log(ROOM)).is_err() || sim.read_log(ROOM) == ["on a and b"]);
        sim.heal(cut);
        sim.run_for(secs(5));
    });
}

#[test]
#[flotilla_known_issue::known_issue("long-link-beside-dead", fails_with = "no read was served")]
fn followers_that_are_further_apart_serve_beside_an_image_before_its_cut_heals() {
    the_followers_are_apart_by(ms(1500), |sim, _| {
        assert!(sim.read(sim.whole_log(ROOM)).is_ok(), "no read was served");
    });
}

fn the_followers_are_apart_by(delay: Duration, then: impl Fn(&mut Sim, &Fault)) {
    for seed in 0..40 {
        let sim = &mut Sim::new(Seed(seed), Shape::plain(3, 1));
        let [a, b, c] = cast(sim, ROOM);
        sim.inject(Fault::LongLink(b, c, delay));
        sim.run_for(secs(5));
        let cut = sim.inject(Fault::partition(&[a], &[c]));
        sim.back_up(a);
        append(sim, ROOM, "on a and b");
        let restore = sim.inject(Fault::Restore(a, Restore::Blocks));
        reset(sim, a, c);
        let from_b = sim.inject(Fault::partition(&[a], &[b]));
        sim.run_for(ms(200));
        [cut, restore].iter().for_each(|fault| sim.heal(fault));
        sim.run_for(secs(8));
        then(sim, &from_b);
        assert_eq!(sim.read_log(ROOM), ["on a and b"]);
    }
}

#[test]
fn newcomers_wait_no_longer_than_two_seconds_for_a_voter_that_cannot_hear_them() {
    for seed in 0..10 {
        let sim = &mut Sim::new(Seed(seed), Shape::plain(3, 1));
        let [deaf, b, c] = cast(sim, ROOM);
        sim.run_for(secs(3));
        let cuts = [b, c].map(|node| sim.inject(sim.isolation(node)));
        sim.run_for(secs(2));
        sim.inject(Fault::one_way(&[b, c], &[deaf]));
        cuts.iter().for_each(|cut| sim.heal(cut));
        let is_met =
            |sim: &Sim| sim.host(b).unwrap().peers().iter().any(|it| it.node == c && it.up);
        (0..500).for_each(|_| sim.run_for(ms(if is_met(sim) { 0 } else { 10 })));
        sim.run_for(ms(2250));
        assert!(sim.leader(ROOM).is_some_and(|leader| leader != deaf), "seed {seed}");
    }
}

#[test]
fn an_image_outvotes_no_write_when_the_other_follower_then_meets_both_at_once() {
    the_last_write_outlasts_the_image(|sim, [a, b, c]| {
        sim.inject(Fault::partition(&[a], &[b]));
        let stop = sim.inject(Fault::Kill(c));
        sim.heal(&Fault::partition(&[a], &[c]));
        sim.heal(&Fault::Restore(a, Restore::Blocks));
        sim.run_for(secs(3));
        sim.heal(&stop);
    });
}

/// The woken node takes A's old process for a twin of the new one, and says so to B and C, just as they
/// hand A's shards back.
fn a_witness_that_wakes_after_a_restart_causes_no_election(stamp_file: bool) {
    for moment in 0..40 {
        let sim = &mut Sim::new(Seed(moment), Shape { stamp_file, ..Shape::plain(4, 40) });
        let (a, witness) = (NodeId(1), NodeId(4));
        let loss = sim.inject(Fault::PowerLoss(a));
        let pause = sim.inject(Fault::Pause(witness));
        sim.run_for(ms(200));
        sim.heal(&loss);
        let shared = [a, witness].map(|node| Vec::from_iter(sim.map().shards_voting_on(node)));
        sim.vouch_after_refusal(*shared[0].iter().find(|it| shared[1].contains(it)).unwrap());
        sim.run_for(ms(3000 + 25 * moment));
        sim.expect_no_election(|sim| {
            sim.heal(&pause);
            sim.run_for(secs(2));
        });
    }
}
with_and_without_a_stamp_file!(a_witness_that_wakes_after_a_restart_causes_no_election);

#[test]
fn a_clone_is_kept_out_among_many_neighbours_which_then_fall_quiet() {
    let mut sim = Sim::new(Seed(0), Shape::plain(20, 120));
    let [a, _, c] = cast(&sim, ROOM);
    assert!(sim.host(c).unwrap().neighbours().len() >= 12);
    cut(&mut sim, a, c);
    sim.back_up(a);
    sim.inject(Fault::Clone(a, vec![c]));
    run_both(&mut sim);
    assert!(sim.host(c).unwrap().condition().duplicate.is_some());
    sim.finish();
}

/// A is paused while its clone is confirmed by both peers. At that moment B loses power, and A wakes beside
/// it. B is proved by its stamp file, so only what it synced before it answered keeps A out.
#[test]
fn an_original_that_wakes_makes_no_majority_with_a_peer_that_has_confirmed_its_clone() {
    wake_the_original_of_a_confirmed_clone(Shape::plain(3, 1));
}

#[test]
fn any_worker_that_confirms_a_clone_first_syncs_its_stamp() {
    wake_the_original_of_a_confirmed_clone(Shape { workers: &[2, 4], ..Shape::plain(3, 1) });
}

fn wake_the_original_of_a_confirmed_clone(shape: Shape) {
    for (seed, loses_power) in (0..40).flat_map(|seed| [(seed, false), (seed, true)]) {
        let sim = &mut Sim::new(Seed(seed), Shape { stamp_file: true, ..shape.clone() });
        let [c, a, b] = cast(sim, ROOM);
        sim.run_for(secs(3));
        append(sim, ROOM, "on all three");
        sim.run_for(ms(5 * seed));
        let pause = sim.inject(Fault::Pause(a));
        sim.run_for(secs(3));
        sim.back_up(a);
        sim.allow_conviction(a);
        sim.inject(Fault::Clone(a, vec![b, c]));
        assert!(sim.run_until(ms(1) / 10, secs(5), |sim| sim.is_clone_confirmed()));

        sim.inject(Fault::partition(&[a, b], &[c]));
        sim.confine_clone(c);
        [(b, c), (a, c), (a, b)].into_iter().for_each(|(x, y)| reset(sim, x, y));
        loses_power.then(|| bounce(sim, Fault::PowerLoss(b)));
        sim.heal(&pause);
        sim.run_for(secs(8));
        let leader_of = |node| sim.host(node).unwrap().shard_report(ROOM).unwrap().leader;
        assert!(leader_of(c).is_some() && leader_of(b).is_none(), "seed {seed}");
        assert_eq!(sim.coverage().count(Rare::Convicted), 1);
    }
}
