//! Faults that stall a shard although it has a connected majority. Each story shows that the stall
//! is real, that it gives no wrong answer, and that it ends with the fault. Whoever mends one
//! should turn its first assertion around.

use flotilla_sim::{Fault, Quality, Rare, Shape, Sim, ms, secs};

use crate::{ROOM, append, append_many, cast, tell};

#[test]
fn a_follower_with_a_critically_full_disk_is_not_caught_up_even_if_its_shard_needs_it() {
    tell(Shape::plain(3, 1), |sim| {
        let [_, other, full] = cast(sim, ROOM);
        let fault = sim.inject(Fault::CriticalDisk(full));
        sim.run_for(secs(2));
        append_many(sim, ROOM, 100);
        sim.inject(Fault::Kill(other));
        sim.run_for(secs(10));
        let last = |sim: &Sim, node| sim.host(node).unwrap().shard_report(ROOM).unwrap().last_index;
        assert!(last(sim, full) < 100);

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

/// Gaps between frames are taken for silence, so it may take many tries.
#[test]
fn an_election_ends_though_a_round_trip_takes_seconds() {
    tell(Shape::plain(3, 1), |sim| {
        let [leader, far, _] = cast(sim, ROOM);
        let quality = Quality { live_delay: secs(3), bulk_delay: secs(3), loss: 0.0 };
        let fault = sim.inject(Fault::BadNetwork(far, quality));
        sim.run_for(secs(5));
        sim.inject(Fault::Kill(leader));
        assert!(sim.run_until(ms(100), secs(300), |sim| sim.leader(ROOM).is_some()));

        sim.heal(&fault);
        append(sim, ROOM, "nearby again");
    });
}
