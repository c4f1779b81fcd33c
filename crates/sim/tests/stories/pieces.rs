//! Large values cross narrow links in pieces, and other shards' writes pass them.

use std::time::Duration;

use flotilla_sim::{Fault, Quality, Rare, Shape, Sim, WriteNo, ms, secs};
use flotilla_types::{NodeId, ShardId};

use crate::{ROOM, tell};

/// A megabyte takes 8 s.
const NARROW: u64 = 125_000;

/// Leaves two nodes and one narrow link. Returns those nodes, and another shard of the room's leader.
fn narrow_the_only_link(sim: &mut Sim) -> ([NodeId; 2], ShardId) {
    let [leader, follower, dead] = sim.map().replicas(ROOM).try_into().unwrap();
    sim.inject(Fault::Kill(dead));
    sim.run_for(secs(5));
    sim.inject(Fault::SlowLink(follower, NARROW));
    let other = sim.map().shards().find(|&it| it != ROOM && sim.leader(it) == Some(leader));
    ([leader, follower], other.unwrap())
}

fn roomy() -> Shape {
    Shape::plain(3, 12).with_checkpoints_of(8 << 20)
}

fn send(sim: &mut Sim, shard: ShardId, value: Vec<u8>) -> WriteNo {
    let write = sim.new_append(shard, value);
    sim.send_with_timeout(sim.leader(shard).unwrap(), write, secs(60));
    write
}

fn time_to_write(sim: &mut Sim, shard: ShardId) -> Duration {
    let (began, write) = (sim.now(), send(sim, shard, vec![1; 100]));
    assert!(sim.run_until(ms(1), secs(60), |sim| sim.is_acknowledged(write)));
    sim.now() - began
}

fn piece_bytes(sim: &Sim, node: NodeId) -> u64 {
    sim.host(node).unwrap().counters().piece_bytes
}

#[test]
fn small_writes_to_another_shard_pass_a_run_of_large_ones() {
    tell(roomy(), |sim| {
        let (nodes, other) = narrow_the_only_link(sim);
        let large = [7, 8, 9].map(|byte| send(sim, ROOM, vec![byte; 1_000_000]));
        let began = sim.now();
        sim.expect_no_election(|sim| {
            while !large.iter().all(|&it| sim.is_acknowledged(it)) {
                let wait = time_to_write(sim, other);
                assert!(wait < ms(200), "a small write waited for {wait:?}");
                assert!(sim.now() - began < secs(28), "the large writes did not have the link");
                sim.run_for(ms(100));
            }
        });
        assert_eq!(nodes.map(|it| piece_bytes(sim, it)), [0, 0]);
    });
}

#[test]
fn a_large_write_crosses_only_once_though_its_shard_is_written_and_pinged_meanwhile() {
    tell(roomy(), |sim| {
        let ([leader, _], _) = narrow_the_only_link(sim);
        let large = send(sim, ROOM, vec![7; 1_000_000]);
        sim.run_for(secs(4));
        assert!(time_to_write(sim, ROOM) < secs(5) && sim.is_acknowledged(large));
        assert_eq!(piece_bytes(sim, leader), 0);
    });
}

#[test]
fn a_large_write_is_not_acknowledged_until_a_follower_has_all_of_it() {
    let lossy =
        |node| Fault::BadNetwork(node, Quality { live_delay: ms(1), bulk_delay: ms(1), loss: 1.0 });
    for fault in [Fault::Kill, lossy] {
        tell(roomy(), |sim| {
            let ([_, follower], _) = narrow_the_only_link(sim);
            let large = send(sim, ROOM, vec![7; 1_000_000]);
            sim.run_for(secs(6));
            assert!(piece_bytes(sim, follower) > 0);
            let fault = sim.inject(fault(follower));
            sim.run_for(ms(200));
            sim.heal(&fault);
            assert!(!sim.run_until(ms(10), secs(7), |sim| sim.is_acknowledged(large)));
            sim.run_for(secs(20));
            sim.call(large).expect("it has been sent again");
        });
    }
}

#[test]
fn large_values_go_whole_once_a_link_has_proved_wide() {
    tell(roomy(), |sim| {
        let joined = [0, 1, 2, 3, 4].map(|byte| {
            let write = sim.new_append(ROOM, vec![byte; 256 << 10]);
            sim.call(write).expect("all is well");
            sim.run_for(ms(100));
            sim.coverage().count(Rare::Joined)
        });
        assert!(joined[0] > 0 && joined[2] == joined[4], "{joined:?}");
    });
}
