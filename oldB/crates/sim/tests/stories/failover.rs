//! The awkward failures. Half the shards are idle in each, and must fail over all the same.

use flotilla_sim::{
    Fault, Quality, Rare, Seed, Shape, Sim, ms, secs, with_and_without_a_stamp_file,
};
use flotilla_types::{Error, NodeId, ShardId};

use crate::{ROOM, append, cast, leaders_on, tell};

fn five_nodes() -> Shape {
    Shape::plain(5, 20)
}

/// Every shard takes writes within 5 s of the fault, and healing it causes no election.
fn survives(fault: impl Fn(&Sim, [NodeId; 3]) -> Fault) {
    tell(five_nodes(), |sim| {
        sim.start_load();
        sim.run_for(ms(500));
        let fault = sim.inject(fault(sim, cast(sim, ROOM)));
        assert!(sim.expect_progress(), "every shard keeps a majority");
        sim.expect_no_election(|sim| {
            sim.heal(&fault);
            sim.run_for(secs(5));
        });
    });
}

#[test]
fn shards_resume_after_their_leader_is_killed() {
    survives(|_, [leader, ..]| Fault::Kill(leader));
}

#[test]
fn shards_resume_after_their_leader_loses_power() {
    survives(|_, [leader, ..]| Fault::PowerLoss(leader));
}

#[test]
fn shards_resume_when_clients_reach_a_leader_that_its_peers_cannot() {
    survives(|sim, [leader, ..]| sim.isolation(leader));
}

#[test]
fn shards_resume_when_their_leader_hears_nobody() {
    survives(|sim, [leader, ..]| Fault::one_way(&sim.nodes(), &[leader]));
}

#[test]
fn shards_resume_when_nobody_hears_their_leader() {
    survives(|sim, [leader, ..]| Fault::one_way(&[leader], &sim.nodes()));
}

#[test]
fn shards_resume_when_their_leaders_disk_hangs() {
    survives(|_, [leader, ..]| Fault::HungDisk(leader));
}

#[test]
fn shards_carry_on_when_a_followers_disk_hangs() {
    survives(|_, [_, follower, _]| Fault::HungDisk(follower));
}

#[test]
fn shards_carry_on_when_their_leaders_disk_is_slow() {
    survives(|_, [leader, ..]| Fault::SlowDisk(leader, secs(3)));
}

#[test]
fn shards_carry_on_when_a_followers_disk_is_slow() {
    survives(|_, [_, follower, _]| Fault::SlowDisk(follower, secs(3)));
}

#[test]
fn a_leader_that_hears_one_follower_keeps_leading() {
    tell(Shape::plain(3, 6), |sim| {
        let [leader, _, unheard] = cast(sim, ROOM);
        sim.start_load();
        sim.expect_no_election(|sim| {
            sim.inject(Fault::partition(&[leader], &[unheard]));
            assert!(sim.expect_progress());
            sim.run_for(secs(10));
        });
    });
}

#[test]
fn a_pause_of_any_length_gives_no_stale_answer() {
    for pause in [ms(10), ms(600), ms(800), secs(2), secs(90)] {
        tell(Shape::plain(3, 2), |sim| {
            let [leader, ..] = cast(sim, ROOM);
            let fault = sim.inject(Fault::Pause(leader));
            let write = sim.new_append(ROOM, "while it slept");
            for _ in 0..10 {
                sim.run_for(pause / 10);
                sim.send_to(sim.leader(ROOM).unwrap_or(leader), write);
                sim.ask(leader, sim.whole_log(ROOM));
            }
            sim.heal(&fault);
        });
    }
}

#[test]
fn a_deposed_leader_that_has_not_noticed_answers_no_read() {
    tell(Shape::plain(3, 2), |sim| {
        let [leader, b, c] = cast(sim, ROOM);
        sim.inject(sim.isolation(leader));
        sim.inject(Fault::Reset(b, leader));
        sim.inject(Fault::Reset(c, leader));
        assert!(sim.run_until(ms(5), secs(5), |sim| sim.leader(ROOM) != Some(leader)));
        let write = sim.new_append(ROOM, "news");
        sim.send_to(sim.leader(ROOM).unwrap(), write);
        assert!(sim.run_until(ms(5), secs(1), |sim| sim.is_acknowledged(write)));
        sim.ask(leader, sim.whole_log(ROOM));
        sim.run_for(secs(1));
    });
}

#[test]
fn a_leader_without_a_quorum_stops_accepting_work() {
    tell(Shape::plain(3, 2), |sim| {
        let [_, b, c] = cast(sim, ROOM);
        sim.inject(Fault::PowerLoss(b));
        sim.inject(Fault::PowerLoss(c));
        sim.run_for(secs(2));
        let write = sim.new_append(ROOM, "refused");
        assert!(sim.call(write).is_err_and(|error| error != Error::Interrupted));
        assert!(sim.read(sim.whole_log(ROOM)).is_err());
        sim.heal_all();
        assert!(sim.read_log(ROOM).is_empty());
    });
}

#[test]
fn a_flapping_node_does_not_keep_shards_down() {
    for period in [ms(100), ms(800), secs(2)] {
        tell(five_nodes(), |sim| {
            let [flapper, ..] = cast(sim, ROOM);
            sim.start_load();
            for _ in 0..8 {
                let (cut, since) = (sim.inject(sim.isolation(flapper)), sim.now());
                sim.run_for(period);
                sim.heal(&cut);
                append(sim, ROOM, "still here");
                assert!(sim.now() - since < secs(5));
                sim.run_for(period);
            }
        });
    }
}

#[test]
fn every_shard_survives_the_loss_of_a_rack() {
    tell(Shape { racks: 3, ..Shape::plain(9, 30) }, |sim| {
        sim.start_load();
        let rack = sim.map().nodes().iter().filter(|node| node.rack == "rack-1");
        for node in rack.map(|node| node.id).collect::<Vec<_>>() {
            sim.inject(Fault::PowerLoss(node));
        }
        assert!(sim.expect_progress(), "racks keep replicas apart");
    });
}

#[test]
fn shards_fail_over_and_nodes_restart_while_the_directory_is_down() {
    tell(Shape::plain(9, 30), |sim| {
        let [a, b, c] = cast(sim, ShardId::DIRECTORY);
        sim.start_load();
        sim.inject(Fault::Kill(a));
        sim.inject(Fault::PowerLoss(b));
        sim.expect_progress();
        assert_eq!(sim.leader(ShardId::DIRECTORY), None);

        let other = sim.nodes().into_iter().find(|node| ![a, b, c].contains(node)).unwrap();
        let restart = sim.inject(Fault::Kill(other));
        sim.expect_progress();
        sim.heal(&restart);
        sim.expect_progress();
        assert!(sim.coverage().count(Rare::PromiseChecked) > 0);
    });
}

fn any_two_replicas_resume_after_every_node_loses_power(stamp_file: bool) {
    for absent in 1..=3 {
        tell(Shape { stamp_file, ..Shape::plain(3, 6) }, |sim| {
            sim.burst(100, ms(500));
            sim.run_for(ms(400));
            sim.cut_power_everywhere();
            for node in (1..=3).filter(|node| *node != absent) {
                sim.heal(&Fault::PowerLoss(NodeId(node)));
            }
            sim.vouch_after_refusal(ROOM);
            assert!(sim.expect_progress());
        });
    }
}
with_and_without_a_stamp_file!(any_two_replicas_resume_after_every_node_loses_power);

#[test]
fn sigterm_hands_leadership_over_without_an_election() {
    tell(five_nodes(), |sim| {
        let [leaving, ..] = cast(sim, ROOM);
        sim.start_load();
        sim.expect_no_election(|sim| {
            sim.inject(Fault::Retire(leaving));
            sim.run_for(ms(100));
            assert_eq!(leaders_on(sim, leaving), 0);
            assert!(sim.expect_progress());
        });
    });
}

#[test]
fn a_lost_nodes_leadership_is_spread_over_the_survivors_and_then_returns() {
    tell(Shape::plain(5, 100), |sim| {
        let before = leaders_on(sim, NodeId(1));
        let crash = sim.inject(Fault::PowerLoss(NodeId(1)));
        sim.run_for(secs(10));
        assert!((2..=5).all(|node| leaders_on(sim, NodeId(node)) <= 101 * 5 / 4 / 4));
        sim.heal(&crash);
        assert!(sim.run_until(ms(100), secs(30), |sim| leaders_on(sim, NodeId(1)) == before));
    });
}

#[test]
fn dropped_frames_are_repaired() {
    tell(Shape::plain(3, 6), |sim| {
        let lossy = Quality { live_delay: ms(2), bulk_delay: ms(2), loss: 0.2 };
        for node in sim.nodes() {
            sim.inject(Fault::BadNetwork(node, lossy));
        }
        (0..30).for_each(|_| append(sim, ROOM, "through the noise"));
    });
}

#[test]
fn overload_is_refused_and_causes_no_election() {
    // Checkpoints cannot keep up, and reads of the engine are as slow.
    let (checkpoint_time, job_time) = (ms(400), ms(400));
    let shape =
        Shape { largest_value_bytes: 8 << 10, checkpoint_time, job_time, ..Shape::plain(3, 2) };
    tell(shape, |sim| {
        sim.expect_no_election(|sim| {
            sim.burst(5000, secs(5));
            sim.run_for(secs(6));
        });
        assert!(sim.coverage().count(Rare::Overloaded) > 0);
    });
}

#[test]
fn a_node_that_leads_two_hot_shards_sheds_one_and_it_stays_away() {
    let mut sim = Sim::new(Seed(0), Shape::plain(3, 6));
    let home = sim.leader(ROOM);
    let hot = sim.map().shards().filter(|shard| sim.leader(*shard) == home);
    let hot: Vec<_> = hot.take(2).collect();
    let transfers = sim.coverage().count(Rare::Transfer);
    for _ in 0..15_000 {
        for &shard in &hot {
            let leader = sim.leader(shard).or(home).unwrap();
            (0..4).for_each(|_| sim.ask(leader, sim.whole_log(shard)));
        }
        sim.run_for(ms(1));
    }
    assert_ne!(sim.leader(hot[0]), sim.leader(hot[1]));
    assert_eq!(sim.coverage().count(Rare::Transfer), transfers + 1);
    sim.finish();
}

#[test]
fn shedding_load_keeps_every_node_within_a_tenth_of_its_share_of_leaders() {
    let mut sim = Sim::new(Seed(0), Shape::plain(3, 60));
    let home = sim.leader(ROOM).unwrap();
    let hot: Vec<_> = (0..60).map(ShardId).filter(|&it| sim.leader(it) == Some(home)).collect();
    for _ in 0..20_000 {
        for &shard in &hot[..8] {
            sim.ask(sim.leader(shard).unwrap_or(home), sim.whole_log(shard));
        }
        sim.run_for(ms(1));
    }
    let still_at_home = hot.iter().filter(|&&shard| sim.leader(shard) == Some(home));
    assert_eq!(still_at_home.count(), 18);
    sim.finish();
}

#[test]
fn leadership_goes_home_after_one_stall_but_not_between_many() {
    tell(Shape::plain(3, 6), |sim| {
        let [home, ..] = cast(sim, ROOM);
        let share = leaders_on(sim, home);
        sim.start_load();
        let stall_and_lead_again = |sim: &mut Sim, within| {
            let hang = sim.inject(Fault::HungDisk(home));
            sim.run_for(secs(3));
            assert_eq!(leaders_on(sim, home), 0);
            sim.heal(&hang);
            sim.run_until(ms(100), within, |sim| leaders_on(sim, home) == share)
        };
        assert!(stall_and_lead_again(sim, secs(4)));
        sim.run_for(secs(8));
        (0..3).for_each(|_| assert!(!stall_and_lead_again(sim, secs(12))));
        assert!(stall_and_lead_again(sim, secs(35)));
    });
}

#[test]
fn catch_up_from_the_wal_leaves_out_entries_that_were_replaced() {
    let mut shape = Shape::plain(3, 1).with_checkpoints_of(1 << 20);
    shape.config.entry_cache_bytes = 0;
    tell(shape, |sim| {
        let [a, b, c] = cast(sim, ROOM);
        let cut = sim.inject(sim.isolation(a));
        let write = sim.new_append(ROOM, "only in a's WAL");
        sim.send_to(a, write);
        // The voter goes before it hears from the winner, so its log ends where a's went astray.
        while sim.leader(ROOM).is_none_or(|leader| leader == a) {
            sim.run_to_change(secs(5), |host| host.shard_report(ROOM).map(|it| it.leader));
        }
        let absence = sim.inject(Fault::Kill(if sim.leader(ROOM) == Some(b) { c } else { b }));
        sim.heal(&cut);
        append(sim, ROOM, "in its place");
        assert!(sim.run_until(ms(100), secs(10), |sim| sim.leader(ROOM) == Some(a)));
        sim.heal(&absence);
        sim.wait_until_settled();
        assert_eq!(sim.read_log(ROOM), ["in its place"]);
    });
}

/// Heartbeats still come from the deaf nodes, and echo nothing new. That must not pass for slow links.
#[test]
fn two_voters_elect_though_their_candidate_and_most_neighbours_stop_hearing_them() {
    tell(Shape::plain(6, 40), |sim| {
        let voters = cast(sim, ROOM);
        let term = |sim: &Sim, node| sim.host(node).unwrap().shard_report(ROOM).unwrap().term;
        let old = term(sim, voters[0]);
        let newer = |sim: &Sim| voters.into_iter().filter(|&it| term(sim, it) > old).collect();
        let cuts = voters.map(|node| sim.inject(sim.isolation(node)));
        sim.run_for(secs(3));
        cuts.iter().for_each(|cut| sim.heal(cut));
        assert!(sim.run_until(ms(1) / 20, secs(5), |sim| !Vec::is_empty(&newer(sim))));
        let candidate = newer(sim)[0];
        assert!(sim.run_until(ms(1) / 20, secs(5), |sim| newer(sim).len() == 3));

        let is_unheard = |node: &_| voters.contains(node) && *node != candidate;
        let (unheard, deaf): (Vec<_>, Vec<_>) = sim.nodes().into_iter().partition(is_unheard);
        sim.inject(Fault::one_way(&unheard, &deaf));
        assert!(sim.expect_progress());
    });
}
