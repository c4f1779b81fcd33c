//! Leaders live in the racks that the operator ranks first.

use flotilla_sim::{Fault, Shape, Sim, ms, secs};
use flotilla_types::NodeId;

use crate::{leaders_on, tell};

const SHARDS: u32 = 16;
const NEAR: [NodeId; 2] = [NodeId(1), NodeId(2)];
const FAR: NodeId = NodeId(3);

fn tell_beside_a_far_node(story: impl Fn(&mut Sim)) {
    tell(Shape { racks: 3, ..Shape::plain(3, SHARDS) }, |sim| {
        for near in NEAR {
            sim.inject(Fault::LongLink(near, FAR, ms(30)));
        }
        sim.rank_racks(&[&["rack-1", "rack-2"]]);
        sim.wait_until_settled();
        sim.start_load();
        story(sim);
    });
}

#[test]
fn a_node_that_dies_leaves_its_shards_to_its_own_rank() {
    tell_beside_a_far_node(|sim| {
        sim.inject(Fault::Kill(NEAR[0]));
        sim.expect_progress();
        // The far node may have had the longer log, and then hands the shard on.
        let has_all = |sim: &mut Sim| leaders_on(sim, NEAR[1]) == SHARDS as usize + 1;
        assert!(sim.run_until(ms(100), secs(5), has_all));
    });
}

#[test]
fn slow_leaders_shed_nothing_to_a_worse_rank() {
    tell_beside_a_far_node(|sim| {
        sim.inject(Fault::SlowDisk(NEAR[0], ms(150)));
        for _ in 0..15 {
            sim.burst(100, secs(1));
            sim.run_for(secs(1));
            assert_eq!(leaders_on(sim, FAR), 0);
        }
    });
}

#[test]
fn trouble_moves_shards_to_a_worse_rank_until_a_better_one_is_fit_again() {
    tell_beside_a_far_node(|sim| {
        let [_, second] = NEAR.map(|near| sim.inject(Fault::FullDisk(near)));
        assert!(sim.run_until(ms(100), secs(5), |sim| leaders_on(sim, FAR) > SHARDS as usize));
        sim.stop_load();
        sim.heal(&second);
        assert!(sim.run_until(ms(100), secs(10), |sim| leaders_on(sim, NEAR[1]) > SHARDS as usize));
    });
}
