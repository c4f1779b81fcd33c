//! One replica is dead, and the other two are connected but poorly off. They owe a write within 5 s.

use flotilla_known_issue::known_issue;
use flotilla_sim::{Fault, Quality, Seed, Shape, Sim, is_in_time, ms, secs};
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
        let wait = sim.now() - began;
        // The write is seen to be acknowledged only after the next step.
        assert!(is_in_time(wait + ms(50)), "no write was taken in {wait:?}");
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
#[known_issue("long-link-beside-dead", stalls_up_to = 9)]
fn two_replicas_that_are_up_to_a_second_apart_resume() {
    let quality = Quality { live_delay: secs(1), bulk_delay: secs(1), loss: 0.0 };
    resumes_in_time(|sim, [far, _]| drop(sim.inject(Fault::BadNetwork(far, quality))));
}

#[test]
fn two_replicas_whose_syncs_take_up_to_a_second_resume() {
    resumes_in_time(|sim, slow| _ = slow.map(|node| sim.inject(Fault::SlowDisk(node, secs(1)))));
}

#[test]
#[known_issue("slow-disk-beside-dead", stalls_up_to = 10)]
fn two_replicas_whose_syncs_take_up_to_two_seconds_resume() {
    resumes_in_time(|sim, slow| _ = slow.map(|node| sim.inject(Fault::SlowDisk(node, secs(2)))));
}

#[test]
#[known_issue("lossy-link-beside-dead", stalls_up_to = 35)]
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
#[known_issue("delays-add-up", stalls_up_to = 9)]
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
fn two_slow_replicas_resume_beside_a_voter_that_cannot_hear_them() {
    return_in_time(|third, slow| Fault::one_way(&slow, &[third]));
}

#[test]
fn two_slow_replicas_resume_beside_a_voter_that_loses_frames() {
    let quality = Quality { live_delay: ms(5), bulk_delay: ms(5), loss: 0.3 };
    return_in_time(|third, _| Fault::BadNetwork(third, quality));
}

#[test]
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
#[known_issue("clocks-behind", fails_with = "FutureRequestId")]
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
