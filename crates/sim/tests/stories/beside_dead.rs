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
        let (write, began) = (sim.new_append(ROOM, "probe"), sim.now());
        while !sim.is_acknowledged(write) {
            assert!(sim.now() - began < secs(5), "no write was taken in 5 s");
            sim.leader(ROOM).into_iter().for_each(|leader| sim.send_to(leader, write));
            sim.run_for(ms(50));
        }
        sim.finish();
    });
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
