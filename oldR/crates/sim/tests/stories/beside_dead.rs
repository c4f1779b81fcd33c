//! One replica is dead, and the other two are connected but poorly off. They owe a write within 5 s.

use flotilla_known_issue::known_issue;
use flotilla_sim::{Fault, Quality, Seed, Shape, Sim, ms, secs};
use flotilla_types::NodeId;

use crate::{ROOM, cast, each_seed};

/// The leader dies once `harm` has been done to its followers.
fn resumes_in_time(harm: impl Fn(&mut Sim, [NodeId; 2])) {
    each_seed(Shape::plain(3, 1).with_checkpoints_of(4 << 20), |sim| {
        let [leader, followers @ ..] = cast(sim, ROOM);
        harm(sim, followers);
        sim.run_for(secs(10));
        sim.inject(Fault::Kill(leader));
        write_in_time(sim);
        sim.finish();
    });
}

fn write_in_time(sim: &mut Sim) {
    let (write, began) = (sim.new_append(ROOM, "probe"), sim.now());
    while !sim.is_acknowledged(write) {
        assert!(sim.now() - began < secs(5), "no write was taken in 5 s");
        sim.leader(ROOM).into_iter().for_each(|leader| sim.send_to(leader, write));
        sim.run_for(ms(50));
    }
}

/// Two replicas with slow disks were cut off, and return once `harm` has been done to the third.
fn return_in_time(harm: impl Fn(NodeId, [NodeId; 2]) -> Fault) {
    for seed in 0..100 {
        let sim = &mut Sim::new(Seed(seed), Shape::plain(3, 1).with_checkpoints_of(4 << 20));
        let [third, slow @ ..] = cast(sim, ROOM);
        _ = slow.map(|node| sim.inject(Fault::SlowDisk(node, ms(700))));
        sim.run_for(secs(3));
        let cuts = slow.map(|node| sim.inject(sim.isolation(node)));
        sim.run_for(secs(2));
        sim.inject(harm(third, slow));
        cuts.iter().for_each(|cut| sim.heal(cut));
        write_in_time(sim);
    }
}

#[test]
fn two_sound_replicas_resume() {
    resumes_in_time(|_, _| {});
}

#[test]
fn two_replicas_with_a_round_trip_of_over_a_second_resume() {
    let quality = Quality { live_delay: ms(700), bulk_delay: ms(700), loss: 0.0 };
    resumes_in_time(|sim, [far, _]| drop(sim.inject(Fault::BadNetwork(far, quality))));
}

#[test]
#[known_issue("A long link beside a dead node delays writes")]
fn two_replicas_that_are_up_to_a_second_apart_resume() {
    let quality = Quality { live_delay: secs(1), bulk_delay: secs(1), loss: 0.0 };
    resumes_in_time(|sim, [far, _]| drop(sim.inject(Fault::BadNetwork(far, quality))));
}

#[test]
fn two_replicas_whose_syncs_take_up_to_a_second_resume() {
    resumes_in_time(|sim, slow| _ = slow.map(|node| sim.inject(Fault::SlowDisk(node, secs(1)))));
}

#[test]
#[known_issue("A slow disk beside a dead node delays writes")]
fn two_replicas_whose_syncs_take_up_to_two_seconds_resume() {
    resumes_in_time(|sim, slow| _ = slow.map(|node| sim.inject(Fault::SlowDisk(node, secs(2)))));
}

#[test]
#[known_issue("A very lossy link beside a dead node delays writes")]
fn two_replicas_whose_link_loses_half_its_frames_resume() {
    let quality = Quality { live_delay: ms(5), bulk_delay: ms(5), loss: 0.5 };
    for seed in 0..40 {
        let sim = &mut Sim::new(Seed(seed), Shape::plain(3, 1).with_checkpoints_of(4 << 20));
        let [leader, lossy, _] = cast(sim, ROOM);
        sim.inject(Fault::BadNetwork(lossy, quality));
        sim.run_for(secs(10));
        sim.inject(Fault::Kill(leader));
        write_in_time(sim);
    }
}

/// Either alone leaves time to spare.
#[test]
#[known_issue("Delays add up beside a node that is dead or keeps crashing")]
fn two_replicas_with_both_slow_disks_and_a_long_link_resume() {
    resumes_in_time(|sim, [b, c]| {
        _ = [b, c].map(|node| sim.inject(Fault::SlowDisk(node, secs(1))));
        sim.inject(Fault::LongLink(b, c, ms(700)));
    });
}

#[test]
fn two_slow_replicas_that_return_resume() {
    return_in_time(|third, _| Fault::Kill(third));
}

#[test]
#[known_issue("Slow disks beside a voter that is half alive delay writes")]
fn two_slow_replicas_resume_beside_a_voter_that_cannot_hear_them() {
    return_in_time(|third, slow| Fault::one_way(&slow, &[third]));
}

#[test]
#[known_issue("Slow disks beside a voter that is half alive delay writes")]
fn two_slow_replicas_resume_beside_a_voter_that_loses_frames() {
    let quality = Quality { live_delay: ms(5), bulk_delay: ms(5), loss: 0.3 };
    return_in_time(|third, _| Fault::BadNetwork(third, quality));
}

#[test]
#[known_issue("Slow disks beside a voter that is half alive delay writes")]
fn a_leader_that_restarts_resumes_beside_a_distant_voter() {
    for seed in 0..40 {
        let sim = &mut Sim::new(Seed(seed), Shape::plain(3, 1).with_checkpoints_of(4 << 20));
        let [leader, far, near] = cast(sim, ROOM);
        _ = [leader, near].map(|node| sim.inject(Fault::SlowDisk(node, ms(300))));
        _ = [leader, near].map(|node| sim.inject(Fault::LongLink(node, far, secs(1))));
        sim.run_for(secs(8));
        let crash = sim.inject(Fault::Kill(leader));
        sim.run_for(ms(100));
        sim.heal(&crash);
        write_in_time(sim);
    }
}

#[test]
fn two_replicas_resume_though_one_has_only_its_reserve_left() {
    resumes_in_time(|sim, [full, _]| drop(sim.inject(Fault::FullDisk(full))));
}

#[test]
fn two_replicas_whose_clocks_are_behind_resume() {
    resumes_in_time(|sim, late| _ = late.map(|node| sim.inject(Fault::Clock(node, -120_000))));
}

/// Neither has heard the only right clock since it started.
#[test]
#[known_issue("Clocks that are far behind stop writes")]
fn two_replicas_whose_clocks_are_behind_resume_after_a_restart_too() {
    let mut sim = Sim::new(Seed(0), Shape::plain(3, 1));
    let [right, late @ ..] = cast(&sim, ROOM);
    sim.inject(Fault::Kill(right));
    for node in late {
        sim.inject(Fault::Clock(node, -120_000));
        let crash = sim.inject(Fault::Kill(node));
        sim.heal(&crash);
    }
    sim.run_for(secs(10));
    let write = sim.new_append(ROOM, "probe");
    sim.call(write).unwrap();
}
