//! Each shard keeps a learner in a far region, for which nothing waits.

use std::time::Duration;

use flotilla_sim::{Change, Fault, Quality, Shape, Sim, ms, secs};
use flotilla_types::NodeId;

use crate::{ROOM, append, cast, each_seed, tell};

fn shape(nodes: u32) -> Shape {
    Shape { racks: 3, ..Shape::plain(nodes, 6) }
}

/// Returns the far nodes, and those at home.
fn add_region(sim: &mut Sim, nodes: usize) -> (Vec<NodeId>, Vec<NodeId>) {
    append(sim, ROOM, "before");
    sim.add_standby_region(nodes);
    sim.wait_until_settled();
    sim.regions()
}

fn lag(sim: &Sim) -> Duration {
    sim.host(sim.leader(ROOM).unwrap()).unwrap().report().standbys.lag
}

#[test]
fn no_write_waits_and_no_leader_falls_however_bad_the_far_link_is() {
    // Each node at home has more far neighbours than near ones.
    tell(shape(3), |sim| {
        let (far, home) = add_region(sim, 6);
        let crawling = Quality { live_delay: secs(4), bulk_delay: secs(4), loss: 0.0 };
        let slow = Vec::from_iter(far.iter().map(|&node| Fault::BadNetwork(node, crawling)));
        let hung = Vec::from_iter(far.iter().copied().map(Fault::HungDisk));
        let full = Vec::from_iter(far.iter().copied().map(Fault::CriticalDisk));
        for faults in [vec![Fault::partition(&home, &far)], slow, hung, full] {
            sim.expect_no_election(|sim| {
                faults.into_iter().for_each(|fault| drop(sim.inject(fault)));
                for _ in 0..60 {
                    let began = sim.now();
                    append(sim, ROOM, "at home");
                    assert!(sim.now() - began < ms(100), "a write took {:?}", sim.now() - began);
                    sim.run_for(ms(200));
                }
                sim.heal_all();
                sim.wait_until_settled();
            });
        }
    });
}

#[test]
fn a_standby_is_no_part_of_a_majority() {
    tell(shape(3), |sim| {
        add_region(sim, 1);
        let [_, b, c] = cast(sim, ROOM);
        [b, c].into_iter().for_each(|node| drop(sim.inject(Fault::Kill(node))));
        sim.expect_refusal(ROOM);
    });
}

#[test]
fn a_far_copy_that_lags_is_recorded_in_the_map_until_it_has_caught_up() {
    tell(shape(3), |sim| {
        let (far, home) = add_region(sim, 1);
        let cut = sim.inject(Fault::partition(&home, &far));
        sim.run_for(secs(10));
        assert!(lag(sim).is_zero() && !sim.map().lacks_far_copy(ROOM), "it lacks nothing");
        append(sim, ROOM, "only at home");
        sim.run_for(secs(8));
        assert!((secs(6)..=secs(8)).contains(&lag(sim)) && sim.map().lacks_far_copy(ROOM));
        sim.heal(&cut);
        assert!(sim.run_until(ms(100), secs(10), |sim| !sim.map().lacks_far_copy(ROOM)));
        assert_eq!(sim.peek_log(far[0], ROOM).unwrap(), ["before", "only at home"]);
    });
}

#[test]
fn a_node_at_home_is_decommissioned_while_the_far_region_is_cut_off() {
    tell(shape(4), |sim| {
        let (far, home) = add_region(sim, 2);
        sim.inject(Fault::partition(&home, &far));
        assert!(sim.change(Change::Leave(home[0])));
        assert!(sim.run_until(ms(100), secs(30), |sim| !sim.nodes().contains(&home[0])));
    });
}

#[test]
fn a_far_node_that_leaves_keeps_its_copy_until_another_has_one() {
    tell(shape(3), |sim| {
        let (far, _) = add_region(sim, 2);
        let old = sim.map().standby(ROOM).unwrap();
        let new = far.into_iter().find(|&node| node != old).unwrap();
        let absence = sim.inject(Fault::Kill(new));
        assert!(sim.change(Change::Leave(old)));
        append(sim, ROOM, "meanwhile");
        sim.run_for(secs(10));
        assert_eq!(sim.peek_log(old, ROOM).unwrap(), ["before", "meanwhile"]);
        sim.heal(&absence);
        sim.wait_until_settled();
        assert!(sim.run_until(ms(100), secs(5), |sim| !sim.nodes().contains(&old)));
    });
}

#[test]
fn the_regions_change_places_under_load_and_lose_nothing() {
    tell(shape(3), |sim| {
        let (far, _) = add_region(sim, 3);
        sim.start_load();
        assert!(sim.swap_regions());
        sim.run_for(secs(5));
        sim.stop_load();
        sim.wait_until_settled();
        assert!(far.contains(&sim.leader(ROOM).unwrap()));
    });
}

#[test]
fn a_promoted_region_has_all_that_had_reached_it() {
    each_seed(shape(4), |sim| {
        add_region(sim, 3);
        sim.lose_home_region();
        assert_eq!(sim.read_log(ROOM)[0], "before");
    });
}

#[test]
fn a_shard_that_loses_all_its_voters_is_recovered_from_its_standby_and_goes_home_again() {
    each_seed(shape(3), |sim| {
        let (far, home) = add_region(sim, 1);
        let fates = home.iter().map(|&node| (node, flotilla_sim::Fate::Wiped));
        sim.suffer_disaster(&Vec::from_iter(fates.chain([(far[0], flotilla_sim::Fate::Spared)])));
        assert!(home.contains(&sim.leader(ROOM).unwrap()));
    });
}
