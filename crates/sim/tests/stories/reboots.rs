//! A machine that has rebooted cannot tell itself from an old image, and a process that has restarted can.

use flotilla_sim::{
    Fault, Rare, Restore, Seed, Shape, Sim, ms, secs, with_and_without_a_stamp_file,
};
use flotilla_types::{Mutation, NodeId, ShardId};

use crate::disks::bounce;
use crate::{ROOM, append, cast, tell};

/// Every node suffers `crash` under load, and all but `absent` return.
fn two_return(sim: &mut Sim, crash: fn(NodeId) -> Fault, absent: NodeId) {
    sim.burst(100, ms(500));
    sim.run_for(ms(400));
    sim.nodes().into_iter().for_each(|node| _ = sim.inject(crash(node)));
    sim.nodes().into_iter().filter(|&it| it != absent).for_each(|node| sim.heal(&crash(node)));
}

#[test]
fn any_two_replicas_resume_after_every_process_is_killed() {
    for absent in (1..=3).map(NodeId) {
        tell(Shape::plain(3, 6), |sim| {
            two_return(sim, Fault::Kill, absent);
            assert!(sim.expect_progress());
        });
    }
}

#[test]
fn after_a_power_loss_on_all_two_replicas_refuse_until_the_third_returns() {
    for absent in (1..=3).map(NodeId) {
        tell(Shape::plain(3, 6), |sim| {
            two_return(sim, Fault::PowerLoss, absent);
            sim.expect_refusal(ROOM);
            sim.heal(&Fault::PowerLoss(absent));
            assert!(sim.expect_progress());
        });
    }
}

#[test]
fn a_node_that_dies_before_any_turn_has_seen_its_vouch_waits_again() {
    tell(Shape::plain(3, 6), |sim| {
        two_return(sim, Fault::PowerLoss, NodeId(3));
        sim.run_for(secs(3));
        // A turn of each loop would save the vouch, and every worker owns one of these.
        let stall = |shard| sim.inject(Fault::StuckLoop(NodeId(1), ShardId(shard)));
        let stalls = Vec::from_iter((0..64).map(stall));
        [1, 2].into_iter().for_each(|node| sim.vouch(NodeId(node)));
        sim.run_for(ms(100));
        bounce(sim, Fault::Kill(NodeId(1)));
        stalls.iter().for_each(|it| sim.heal(it));
        sim.vouch_after_refusal(ROOM);
        assert!(sim.expect_progress());
    });
}

#[test]
fn a_node_that_has_been_vouched_for_restarts_without_waiting_again() {
    tell(Shape::plain(3, 6), |sim| {
        two_return(sim, Fault::PowerLoss, NodeId(3));
        sim.vouch_after_refusal(ROOM);
        sim.run_for(ms(100));
        [1, 2].into_iter().for_each(|node| bounce(sim, Fault::Kill(NodeId(node))));
        assert!(sim.expect_progress());
    });
}

#[test]
fn a_node_that_has_been_confirmed_restarts_without_its_third_peer() {
    tell(Shape::plain(3, 6), |sim| {
        let [a, b, _] = cast(sim, ROOM);
        bounce(sim, Fault::PowerLoss(a));
        let is_confirmed = |sim: &mut Sim| sim.coverage().count(Rare::RejoinedStrictly) == 1;
        assert!(sim.run_until(ms(10), secs(2), is_confirmed));
        sim.inject(Fault::Kill(b));
        bounce(sim, Fault::Kill(a));
        assert!(sim.expect_progress());
    });
}

/// C misses a write, A stops, and B goes back to before it. Returns B.
fn lose_a_write_that_c_missed(sim: &mut Sim, how: Restore) -> NodeId {
    let [a, b, c] = cast(sim, ROOM);
    let absence = sim.inject(Fault::Kill(c));
    sim.run_for(secs(2));
    sim.back_up(b);
    append(sim, ROOM, "on a and b");
    sim.inject(Fault::Kill(a));
    bounce(sim, Fault::Restore(b, how));
    sim.heal(&absence);
    sim.run_for(secs(2));
    b
}

#[test]
fn an_image_does_not_become_trusted_by_a_restart_of_its_process() {
    tell(Shape::plain(3, 1), |sim| {
        let image = lose_a_write_that_c_missed(sim, Restore::Blocks);
        bounce(sim, Fault::Kill(image));
        sim.expect_refusal(ROOM);
    });
}

#[test]
fn vouching_does_nothing_for_a_node_that_knows_its_disk_to_be_old() {
    tell(Shape::plain(3, 1), |sim| {
        let restored = lose_a_write_that_c_missed(sim, Restore::Files);
        sim.vouch(restored);
        sim.expect_refusal(ROOM);
        sim.heal_all();
        sim.run_for(secs(5));
        assert_eq!(sim.read_log(ROOM), ["on a and b"]);
    });
}

fn a_rebooted_node_resumes_beside_a_peer_that_is_back_with_an_empty_disk(stamp_file: bool) {
    tell(Shape { stamp_file, ..Shape::plain(3, 1) }, |sim| {
        let [a, b, _] = cast(sim, ROOM);
        append(sim, ROOM, "before");
        sim.run_for(ms(500));
        let faults = [Fault::PowerLoss(a), Fault::Wipe(b)].map(|it| sim.inject(it));
        faults.iter().for_each(|fault| sim.heal(fault));
        sim.vouch_after_refusal(ROOM);
        sim.run_for(secs(3));
        assert!(sim.leader(ROOM).is_some());
        assert_eq!(sim.read_log(ROOM), ["before"]);
    });
}
with_and_without_a_stamp_file!(
    a_rebooted_node_resumes_beside_a_peer_that_is_back_with_an_empty_disk
);

/// The old process's last frames take many seconds to reach a neighbour outside the group.
#[test]
fn a_process_that_restarts_is_admitted_though_a_witness_on_a_crawling_link_still_hears_the_old_one()
{
    tell(Shape::plain(4, 24), |sim| {
        let nodes @ [a, b, c] = cast(sim, ROOM);
        let witness = sim.nodes().into_iter().find(|it| !nodes.contains(it)).unwrap();
        let is_busy = |it: &_| sim.leader(*it) == Some(a) && !sim.map().replicas(*it).contains(&c);
        let busy = sim.map().shards().find(is_busy).unwrap();
        sim.inject(Fault::SlowLink(witness, 2048));
        (0..60).for_each(|_| append(sim, busy, &"x".repeat(600)));
        sim.inject(Fault::Kill(b));
        bounce(sim, Fault::Kill(a));
        // The gate and the cross-check may each wait a second for a node that is silent.
        assert!(sim.run_until(ms(10), secs(3), |sim| sim.leader(ROOM).is_some()));
        sim.expect_progress();
    });
}

/// All lose power while only the leader, which is returned first, holds the last entry.
fn lose_power_with_an_entry_on_the_leader_alone(sim: &mut Sim) -> [NodeId; 3] {
    let nodes @ [a, b, c] = cast(sim, ROOM);
    append(sim, ROOM, "on all three");
    sim.run_for(ms(500));
    let losses = [b, c].map(|node| sim.inject(Fault::PowerLoss(node)));
    let write = sim.new_append(ROOM, "never acknowledged");
    sim.send_to(a, write);
    sim.run_for(ms(50));
    sim.inject(Fault::PowerLoss(a));
    losses.iter().for_each(|loss| sim.heal(loss));
    nodes
}

/// The disk is lost before it has reported, after that, or once its log has been copied.
fn rebooted_replicas_resume_though_the_disk_with_the_best_log_is_lost(stamp_file: bool) {
    for moment in 0..10 {
        tell(Shape { stamp_file, ..Shape::plain(3, 1) }, |sim| {
            let [a, b, c] = lose_power_with_an_entry_on_the_leader_alone(sim);
            sim.heal(&Fault::PowerLoss(a));
            let report = |sim: &Sim, node| sim.host(node).unwrap().shard_report(ROOM).unwrap();
            let best = report(sim, a).last_index;
            sim.run_for(ms(2 * moment));
            bounce(sim, Fault::Wipe(a));
            sim.run_for(secs(3));
            if [b, c].iter().any(|&node| report(sim, node).last_index < best) {
                assert!(!stamp_file, "no leader was elected");
                sim.vouch_after_refusal(ROOM);
                assert!(sim.expect_progress());
            } else if !stamp_file {
                assert_eq!(sim.read_log(ROOM), ["on all three", "never acknowledged"]);
            }
            assert_eq!(sim.read_log(ROOM)[0], "on all three");
            // The directory's group may have been less far along.
            sim.vouch_beside_emptied_peers();
        });
    }
}
with_and_without_a_stamp_file!(rebooted_replicas_resume_though_the_disk_with_the_best_log_is_lost);

/// It would rather leave the shard to the others, but they vote only for a log as good as its own.
#[test]
fn a_replica_whose_disk_has_just_stalled_stands_if_rebooted_peers_must_match_its_log() {
    tell(Shape::plain(3, 1), |sim| {
        let [a, ..] = lose_power_with_an_entry_on_the_leader_alone(sim);
        let hang = Fault::HungDisk(a);
        sim.heal(&Fault::PowerLoss(a));
        sim.inject(hang.clone());
        sim.run_for(secs(2));
        sim.heal(&hang);
        assert!(sim.run_until(ms(10), secs(2), |sim| sim.leader(ROOM).is_some()));
    });
}

pub fn next_position(sim: &mut Sim) -> u64 {
    let append = Mutation::Append { log: "probe".into(), record: "record".into() };
    let write = sim.new_write(sim.partition_in(ROOM), Vec::new(), vec![append]);
    sim.call(write).unwrap()[0].version
}

/// It cannot be told from a rollback. Whoever leads first may die at any moment.
#[test]
fn a_shard_skips_versions_after_a_power_loss_on_all_its_nodes_and_not_on_fewer() {
    for seed in 0..60 {
        let sim = &mut Sim::new(Seed(seed), Shape::plain(3, 1));
        for count in [1, 2, 3, 3, 2] {
            let (nodes, before) = (cast(sim, ROOM), next_position(sim));
            nodes[..count].iter().for_each(|&node| _ = sim.inject(Fault::PowerLoss(node)));
            sim.heal_all();
            assert!(sim.run_until(ms(1), secs(10), |sim| sim.leader(ROOM).is_some()));
            let first = sim.leader(ROOM).unwrap();
            sim.run_for(ms(seed % 4));
            sim.inject(sim.isolation(first));
            sim.run_for(secs(3));
            sim.heal_all();
            sim.run_for(secs(5));
            let gap = next_position(sim) - before;
            assert_eq!(gap > 1 << 32, count == 3, "seed {seed}: {gap} after {count} nodes");
        }
    }
}

/// By then some of their disks count as proved.
#[test]
fn a_shard_skips_though_its_nodes_restart_between_a_power_loss_and_its_first_write() {
    for seed in 0..100 {
        let sim = &mut Sim::new(Seed(seed), Shape::plain(3, 1));
        let (nodes, before) = (cast(sim, ROOM), next_position(sim));
        nodes.iter().for_each(|&node| _ = sim.inject(Fault::PowerLoss(node)));
        sim.heal_all();
        let is_confirmed = |sim: &Sim| sim.replicas(ROOM).any(|it| !it.1.rejoining);
        assert!(sim.run_until(ms(1) / 10, secs(10), |sim| is_confirmed(sim)));
        nodes.iter().for_each(|&node| _ = sim.inject(sim.isolation(node)));
        sim.run_for(secs(seed % 10 + 1));
        nodes.iter().for_each(|&node| _ = sim.inject(Fault::Kill(node)));
        sim.heal_all();
        sim.run_for(secs(5));
        assert!(next_position(sim) - before > 1 << 32, "seed {seed}: it did not skip");
    }
}

/// The third is away, and the two restart before they can elect or make a checkpoint.
#[test]
fn a_shard_skips_though_its_slow_nodes_restart_between_a_vouch_and_their_election() {
    let sim = &mut Sim::new(Seed(0), Shape::plain(3, 1));
    let (nodes, before) = (cast(sim, ROOM), next_position(sim));
    let losses = nodes.map(|node| sim.inject(Fault::PowerLoss(node)));
    for (&node, loss) in nodes.iter().zip(&losses).take(2) {
        sim.inject(Fault::SlowDisk(node, ms(700)));
        sim.heal(loss);
    }
    sim.run_for(secs(5));
    sim.vouch_after_refusal(ROOM);
    sim.inject(sim.isolation(nodes[0]));
    sim.run_for(secs(3));
    nodes[..2].iter().for_each(|&node| _ = sim.inject(Fault::Kill(node)));
    sim.heal_all();
    sim.run_for(secs(10));
    assert!(next_position(sim) - before > 1 << 32, "it did not skip");
}

/// The review takes a turn for each replica, so the stamp could be written before this one has heard of the vouch.
#[test]
fn a_shard_skips_though_its_nodes_are_killed_just_after_a_vouch() {
    for seed in 0..20 {
        let mut shape = Shape::plain(3, 1);
        shape.config.review_stride = 1;
        let sim = &mut Sim::new(Seed(seed), shape);
        let (nodes, before) = (cast(sim, ROOM), next_position(sim));
        let losses = nodes.map(|node| sim.inject(Fault::PowerLoss(node)));
        losses[..2].iter().for_each(|loss| sim.heal(loss));
        sim.run_for(secs(3));
        nodes[..2].iter().for_each(|&node| sim.vouch(node));
        sim.run_for(ms(1) / 50 * seed as u32);
        let kills = [0, 1].map(|it| sim.inject(Fault::Kill(nodes[it])));
        kills.iter().for_each(|kill| sim.heal(kill));
        sim.run_for(secs(3));
        nodes[..2].iter().for_each(|&node| sim.vouch(node));
        sim.run_for(secs(5));
        assert!(next_position(sim) - before > 1 << 32, "seed {seed}: it did not skip");
    }
}
