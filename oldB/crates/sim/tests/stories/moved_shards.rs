//! A disk that goes back to before its shard moved, and so knows the wrong peers.

use flotilla_sim::{Change, Fault, Restore, Seed, Shape, Sim, secs};
use flotilla_types::NodeId;

use crate::{ROOM, append, cast, tell};

/// The node that has no replica.
fn spare(sim: &Sim) -> NodeId {
    sim.nodes().into_iter().find(|it| !sim.map().replicas(ROOM).contains(it)).unwrap()
}

/// Runs until the voters that `node` knows are the map's.
fn await_move(sim: &mut Sim, node: NodeId) {
    let has_moved = |sim: &mut Sim| {
        let report = sim.host(node).and_then(|host| host.shard_report(ROOM));
        let target = sim.map().replicas(ROOM);
        report
            .is_some_and(|it| it.voters.len() == 3 && target.iter().all(|n| it.voters.contains(n)))
    };
    assert!(sim.run_until(secs(1), secs(20), has_moved));
    sim.run_for(secs(2));
}

/// A is away while the shard moves from C to D, and C is then emptied. So only one member's disk goes bad.
fn b_goes_back_to_before_a_move(sim: &mut Sim) {
    let ([b, a, c], d) = (cast(sim, ROOM), spare(sim));
    let absence = sim.inject(Fault::Kill(a));
    sim.run_for(secs(2));
    sim.back_up(b);
    assert!(sim.change(Change::Dead(c)));
    await_move(sim, b);
    let wipe = sim.inject(Fault::Wipe(c));
    append(sim, ROOM, "on b and d");

    let outage = sim.inject(Fault::Kill(d));
    let restore = sim.inject(Fault::Restore(b, Restore::Blocks));
    [absence, wipe, restore].iter().for_each(|fault| sim.heal(fault));
    sim.expect_refusal(ROOM);
    assert!(sim.host(b).unwrap().awaited_peers().contains_key(&d));
    sim.heal(&outage);
    sim.run_for(secs(5));
    assert_eq!(sim.read_log(ROOM), ["on b and d"]);
}

#[test]
fn an_emptied_node_that_the_shard_has_left_does_not_confirm_an_image() {
    tell(Shape::plain(4, 1), b_goes_back_to_before_a_move);
}

#[test]
fn an_image_takes_no_emptied_node_for_a_member_while_a_peer_has_a_newer_map() {
    for seed in 0..30 {
        let sim = &mut Sim::new(Seed(seed), Shape { map_delay: secs(5), ..Shape::plain(4, 1) });
        b_goes_back_to_before_a_move(sim);
    }
}
