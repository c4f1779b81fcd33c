//! What a node says when asked whether its shards can do without it.

use flotilla_multiraft::{Shortfall, StopReason};
use flotilla_sim::{Change, Fault, Quality, Shape, Sim, ms, secs};
use flotilla_types::{NodeId, ShardId};

use crate::{ROOM, append, cast, tell};

fn blamed(sim: &mut Sim, node: NodeId) -> (NodeId, Shortfall) {
    sim.check_stoppable(node).expect_err("the node is needed").voter.expect("it has other voters")
}

#[test]
fn every_node_of_a_whole_cluster_is_stoppable_however_busy() {
    tell(Shape::plain(5, 20), |sim| {
        for node in sim.nodes() {
            sim.burst(100, ms(500));
            assert_eq!(sim.check_stoppable(node), Ok(()));
        }
    });
}

#[test]
fn a_node_of_a_cluster_of_one_or_two_is_never_stoppable() {
    for nodes in [1, 2] {
        tell(Shape::plain(nodes, 2), |sim| {
            let refusal = sim.check_stoppable(NodeId(1)).unwrap_err();
            assert_eq!((refusal.shards, refusal.voter), (3, None));
        });
    }
}

#[test]
fn a_peer_that_froze_an_instant_ago_is_not_counted() {
    tell(Shape::plain(3, 2), |sim| {
        let [node, _, frozen] = cast(sim, ROOM);
        assert_eq!(sim.check_stoppable(node), Ok(()));
        sim.inject(Fault::Pause(frozen));
        assert_eq!(blamed(sim, node), (frozen, Shortfall::Silent));
    });
}

#[test]
fn a_peer_is_not_counted_until_it_has_caught_up_or_been_refilled() {
    let mut shape = Shape::plain(3, 1);
    shape.network = Quality { bulk_delay: secs(2), ..shape.network };
    for (fault, shortfall) in
        [(Fault::Kill as fn(_) -> _, Shortfall::Behind), (Fault::Wipe, Shortfall::Lost)]
    {
        tell(shape.clone(), |sim| {
            let [_, node, absent] = cast(sim, ROOM);
            let absence = sim.inject(fault(absent));
            (0..300).for_each(|_| append(sim, ROOM, &"x".repeat(4000)));
            sim.heal(&absence);
            sim.run_for(ms(500));
            assert_eq!(blamed(sim, node), (absent, shortfall));
            sim.wait_until_settled();
            assert_eq!(sim.check_stoppable(node), Ok(()));
        });
    }
}

#[test]
fn peers_that_cannot_reach_each_other_are_no_majority() {
    tell(Shape::plain(3, 2), |sim| {
        let [node, b, c] = cast(sim, ROOM);
        sim.inject(Fault::partition(&[b], &[c]));
        sim.run_for(secs(2));
        assert_eq!(blamed(sim, node).1, Shortfall::CutOff);
    });
}

#[test]
fn a_drained_peer_is_not_counted_and_is_itself_stoppable() {
    tell(Shape::plain(3, 2), |sim| {
        let [node, _, drained] = cast(sim, ROOM);
        assert!(sim.change(Change::Drain(drained)));
        sim.wait_until_settled();
        assert_eq!(blamed(sim, node), (drained, Shortfall::Retiring));
        assert_eq!(sim.check_stoppable(drained), Ok(()));
    });
}

#[test]
fn the_directory_counts_like_any_shard() {
    tell(Shape::plain(3, 2), |sim| {
        let [node, _, peer] = cast(sim, ShardId::DIRECTORY);
        sim.stop_replica(peer, ShardId::DIRECTORY, StopReason::Malformed);
        let refusal = sim.check_stoppable(node).unwrap_err().to_string();
        assert!(refusal.starts_with("the directory would") && refusal.ends_with("is stopped"));
        let crash = sim.inject(Fault::Kill(peer));
        sim.heal(&crash);
    });
}
