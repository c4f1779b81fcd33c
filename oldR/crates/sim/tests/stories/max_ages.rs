//! Maximum ages that come by way of the map.

use std::time::Duration;

use flotilla_sim::{Fault, Shape, Sim, WriteNo, ms, secs};
use flotilla_types::{MaxAgeRule, Mutation, NodeId, Query, ShardId};

use crate::{ROOM, append, cast, each_seed};

fn set_for_all(sim: &mut Sim, max_age: Duration) {
    sim.set_max_ages(vec![MaxAgeRule { prefix: "".into(), log: None, max_age }]);
}

fn new_delete(sim: &mut Sim) -> WriteNo {
    sim.new_write(sim.partition_in(ROOM), Vec::new(), vec![Mutation::Delete { key: "key".into() }])
}

#[test]
fn a_shard_that_was_down_takes_only_the_latest_ages_and_the_directory_none() {
    each_seed(Shape::plain(3, 2), |sim| {
        append(sim, ROOM, "old");
        append(sim, ShardId::DIRECTORY, "map");
        let [leader, follower, _] = cast(sim, ROOM);
        sim.inject(Fault::Kill(leader));
        sim.inject(Fault::Kill(follower));
        sim.run_for(secs(3));
        set_for_all(sim, secs(1));
        sim.run_for(secs(3));
        set_for_all(sim, secs(60));
        sim.run_for(secs(3));

        sim.heal_all();
        sim.run_for(secs(20));
        assert_eq!(sim.read_log(ROOM), ["old"]);
        sim.run_for(secs(120));
        append(sim, ROOM, "new");
        assert_eq!(sim.read_log(ROOM), ["new"]);
        assert_eq!(sim.read_log(ShardId::DIRECTORY), ["map"]);
    });
}

/// A record is 1 s old, under a rule of 20 s, when `outage` begins. The rule is raised meanwhile,
/// or else the shard's nodes hear of that only once it is back.
fn outage_does_not_count(outage: impl Fn(&mut Sim, [NodeId; 3]), is_raised_meanwhile: bool) {
    each_seed(Shape::plain(3, 2), |sim| {
        set_for_all(sim, secs(20));
        sim.run_for(secs(3));
        append(sim, ROOM, "kept");
        sim.run_for(secs(1));
        outage(sim, cast(sim, ROOM));
        sim.run_for(secs(3));
        if is_raised_meanwhile {
            set_for_all(sim, secs(3600));
        }
        sim.run_for(secs(30));
        sim.heal_all();
        sim.run_for(secs(5));
        set_for_all(sim, secs(3600));
        sim.run_for(secs(30));
        assert_eq!(sim.read_log(ROOM), ["kept"]);
    });
}

#[test]
fn time_without_a_majority_does_not_age_records() {
    for (survivor, is_raised_meanwhile) in [(0, true), (1, true), (0, false), (1, false)] {
        let kill_the_others = |sim: &mut Sim, nodes: [NodeId; 3]| {
            let others = nodes.into_iter().filter(|&node| node != nodes[survivor]);
            others.for_each(|node| _ = sim.inject(Fault::Kill(node)));
        };
        outage_does_not_count(kill_the_others, is_raised_meanwhile);
    }
}

#[test]
fn time_in_which_every_replica_is_paused_does_not_age_records() {
    let pause = |sim: &mut Sim, nodes: [NodeId; 3]| {
        nodes.into_iter().for_each(|node| _ = sim.inject(Fault::Pause(node)));
    };
    outage_does_not_count(pause, true);
}

#[test]
fn time_in_which_a_leader_waits_for_a_hung_disk_does_not_age_records() {
    for (hung, is_written_to) in [(0, false), (1, false), (0, true), (1, true)] {
        let outage = |sim: &mut Sim, nodes: [NodeId; 3]| {
            sim.inject(Fault::Kill(nodes[2]));
            sim.inject(Fault::HungDisk(nodes[hung]));
            if is_written_to {
                sim.run_for(secs(5));
                let write = new_delete(sim);
                sim.send_to(nodes[0], write);
            }
        };
        outage_does_not_count(outage, false);
    }
}

fn hang_two_idle_disks(sim: &mut Sim, nodes: [NodeId; 3]) {
    sim.run_for(secs(3));
    nodes[1..].iter().for_each(|&node| _ = sim.inject(Fault::HungDisk(node)));
}

#[test]
fn nor_does_time_in_which_nothing_is_written_to_the_hung_disks() {
    outage_does_not_count(hang_two_idle_disks, false);
}

#[test]
fn nor_does_it_count_against_a_logs_own_age() {
    each_seed(Shape::plain(3, 2), |sim| {
        let Query::Read { partition, log, .. } = sim.whole_log(ROOM) else { unreachable!() };
        let set = Mutation::SetMaxAge { log, max_age: Some(secs(20)) };
        let write = sim.new_write(partition, Vec::new(), vec![set]);
        sim.call(write).unwrap();
        append(sim, ROOM, "kept");
        hang_two_idle_disks(sim, cast(sim, ROOM));
        sim.run_for(secs(30));
        sim.heal_all();
        sim.run_for(secs(5));
        assert_eq!(sim.read_log(ROOM), ["kept"]);
    });
}

#[test]
fn a_longer_rule_saves_records_from_hung_disks_that_had_gone_unnoticed() {
    outage_does_not_count(hang_two_idle_disks, true);
}

/// Every sync of the followers outlasts `disk_stall_after`, and the next always waits behind it.
#[test]
fn records_expire_in_a_shard_that_takes_writes_on_stalled_disks() {
    let mut shape = Shape::plain(3, 2);
    shape.config.disk_stall_after = ms(100);
    each_seed(shape, |sim| {
        set_for_all(sim, secs(20));
        append(sim, ROOM, "old");
        let [leader, followers @ ..] = cast(sim, ROOM);
        followers.into_iter().for_each(|node| _ = sim.inject(Fault::SlowDisk(node, ms(600))));
        let keep_writing = |_| {
            let write = new_delete(sim);
            sim.send_to(leader, write);
            sim.run_for(ms(50));
            write
        };
        let writes: Vec<_> = (0..1200).map(keep_writing).collect();
        assert!(writes[..1100].iter().all(|&write| sim.is_acknowledged(write)), "the shard is up");
        assert!(sim.read_log(ROOM).is_empty(), "a record is three times its maximum age");
    });
}

#[test]
fn they_stop_ageing_once_a_stalled_disk_hangs() {
    for (nodes, hung) in [(3, 0), (3, 1), (1, 0)] {
        let mut shape = Shape::plain(nodes, 2);
        shape.config.disk_stall_after = ms(100);
        each_seed(shape, |sim| {
            set_for_all(sim, secs(30));
            append(sim, ROOM, "kept");
            let mut nodes = sim.nodes();
            nodes.sort_by_key(|node| sim.leader(ROOM) != Some(*node));
            nodes.iter().skip(2).for_each(|&node| _ = sim.inject(Fault::Kill(node)));
            sim.run_for(secs(2));
            nodes.iter().for_each(|&node| _ = sim.inject(Fault::SlowDisk(node, ms(600))));
            for step in 0..200 {
                if step == 100 {
                    sim.inject(Fault::HungDisk(nodes[hung]));
                }
                let write = new_delete(sim);
                sim.send_to(sim.leader(ROOM).unwrap_or(nodes[0]), write);
                sim.run_for(ms(50));
            }
            sim.run_for(secs(40));
            sim.heal_all();
            sim.run_for(secs(5));
            set_for_all(sim, secs(3600));
            sim.run_for(secs(5));
            assert_eq!(sim.read_log(ROOM), ["kept"]);
        });
    }
}

#[test]
fn time_between_outages_still_ages_the_records_of_an_idle_shard() {
    each_seed(Shape::plain(3, 2), |sim| {
        set_for_all(sim, secs(40));
        append(sim, ROOM, "old");
        for _ in 0..10 {
            sim.run_for(secs(7));
            sim.nodes().into_iter().for_each(|node| _ = sim.inject(sim.isolation(node)));
            sim.run_for(secs(3));
            sim.heal_all();
        }
        sim.run_for(secs(5));
        assert!(sim.read_log(ROOM).is_empty());
    });
}

#[test]
fn long_lists_of_ages_are_taken_a_few_shards_at_a_time_and_hold_up_no_write() {
    each_seed(Shape::plain(3, 90), |sim| {
        let behind = |sim: &Sim| -> usize {
            let hosts = sim.nodes().into_iter().filter_map(|node| sim.host(node));
            hosts.map(|host| host.report().stale_max_ages.len()).sum()
        };
        for change in 0..20 {
            let rule = |letter| MaxAgeRule {
                prefix: vec![letter; 1000].into(),
                log: None,
                max_age: secs(3600 + change),
            };
            sim.set_max_ages(b"wxyz".map(rule).into());
            sim.run_for(Duration::from_millis(400));
            assert!(behind(sim) > 60, "more than a checkpoint's worth was proposed at once");
            let began = sim.now();
            append(sim, ROOM, "meanwhile");
            assert!(sim.now() - began < secs(1));
        }
        sim.run_for(secs(12));
        assert_eq!(behind(sim), 0);
    });
}
