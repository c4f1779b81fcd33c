//! Faults that stall a shard although it has a connected majority, or once did. No story here takes a
//! stall for right: each shows that it does no harm and ends, and a marked test demands the 5 s.

use std::time::Duration;

use flotilla_known_issue::known_issue;
use flotilla_sim::{Fault, Quality, Rare, Shape, is_in_time, ms, secs};

use crate::{ROOM, append, append_many, cast, tell};

/// The 5 s are demanded in `tests/repair.rs`.
#[test]
fn a_critically_full_follower_that_is_needed_catches_up_once_it_has_room() {
    tell(Shape::plain(3, 1), |sim| {
        let [_, other, full] = cast(sim, ROOM);
        let fault = sim.inject(Fault::CriticalDisk(full));
        sim.run_for(secs(2));
        append_many(sim, ROOM, 100);
        sim.inject(Fault::Kill(other));
        sim.run_for(secs(10));

        sim.heal(&fault);
        sim.run_for(secs(5));
        append(sim, ROOM, "with room again");
    });
}

#[test]
fn one_large_frame_on_a_slow_link_is_not_taken_for_silence() {
    let mut shape = Shape::plain(3, 1);
    (shape.config.checkpoint_bytes, shape.log.cap_bytes) = (1 << 20, 8 << 20);
    tell(shape, |sim| {
        let [leader, ..] = cast(sim, ROOM);
        let elections = sim.coverage().count(Rare::Election);
        sim.inject(Fault::SlowLink(leader, 100_000));
        let write = sim.new_append(ROOM, vec![7; 200_000]);
        sim.send_to(leader, write);
        sim.run_for(ms(1800));
        assert!(sim.coverage().count(Rare::Election) == elections);
        sim.run_for(ms(400));
        assert!(sim.is_acknowledged(write));
    });
}

fn a_distant_voter_helps_to_elect(is_in_time: impl Fn(Duration) -> bool) {
    tell(Shape::plain(3, 1), |sim| {
        let [leader, far, _] = cast(sim, ROOM);
        let quality = Quality { live_delay: secs(3), bulk_delay: secs(3), loss: 0.0 };
        let fault = sim.inject(Fault::BadNetwork(far, quality));
        sim.run_for(secs(5));
        sim.inject(Fault::Kill(leader));
        let began = sim.now();
        assert!(sim.run_until(ms(100), secs(30), |sim| sim.leader(ROOM).is_some()));
        assert!(is_in_time(sim.now() - began), "it took {:?}", sim.now() - began);

        sim.heal(&fault);
        append(sim, ROOM, "nearby again");
    });
}

#[test]
fn an_election_ends_though_a_round_trip_takes_seconds() {
    a_distant_voter_helps_to_elect(|wait| wait <= secs(30));
}

#[test]
#[known_issue("long-link-beside-dead", stalls_up_to = 12)]
fn an_election_whose_round_trips_take_seconds_ends_in_time_for_writes_to_resume() {
    a_distant_voter_helps_to_elect(is_in_time);
}
