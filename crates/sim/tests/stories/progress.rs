//! A node that is up and makes little progress. Its shards must resume without its help.

use std::time::Duration;

use flotilla_known_issue::known_issue;
use flotilla_multiraft::Reason;
use flotilla_sim::{Change, Fault, Quality, Rare, Seed, Shape, Sim, is_in_time, ms, secs};
use flotilla_types::{Mutation, NodeId, ShardId};

use crate::{ROOM, cast, leaders_on, tell};

/// Sends a write every `gap`, to each shard in turn, and again until it is acknowledged.
/// Returns the longest that one waited.
fn longest_stall(sim: &mut Sim, span: Duration, gap: Duration, bytes: usize) -> Duration {
    let (until, mut longest, mut waiting) = (sim.now() + span, Duration::ZERO, Vec::new());
    let shards: Vec<_> = sim.map().shards().collect();
    for &shard in shards.iter().cycle() {
        if sim.now() < until {
            waiting.push((shard, sim.new_append(shard, vec![7; bytes]), sim.now(), None));
        } else if waiting.is_empty() || longest > secs(30) {
            break;
        }
        waiting.retain_mut(|(shard, write, since, sent)| {
            longest = longest.max(sim.now() - *since);
            let is_due = |leader: &NodeId| {
                sent.is_none_or(|(to, at)| to != *leader || at + ms(500) <= sim.now())
            };
            if let Some(leader) = sim.leader(*shard).filter(is_due) {
                sim.send_to(leader, *write);
                *sent = Some((leader, sim.now()));
            }
            !sim.is_acknowledged(*write)
        });
        sim.run_for(gap);
    }
    longest
}

fn changes(sim: &Sim, reason: Reason) -> u64 {
    let hosts = sim.nodes().into_iter().filter_map(|node| sim.host(node));
    hosts.map(|host| host.counters().leader_changes.of(reason)).sum()
}

fn moves(sim: &Sim) -> u64 {
    sim.coverage().count(Rare::Transfer) + sim.coverage().count(Rare::Election)
}

pub fn roomy(shards: u32) -> Shape {
    Shape::plain(3, shards).with_checkpoints_of(4 << 20)
}

#[test]
fn a_leader_whose_link_crawls_is_replaced_within_three_seconds_and_does_not_flap() {
    // The node's own writes need about 20 kB/s.
    for (seed, bytes_per_s) in [(0, 2000), (1, 8000), (2, 16_000), (3, 40_000)] {
        let mut sim = Sim::new(Seed(seed), roomy(48));
        let (node, before) = (sim.leader(ROOM).unwrap(), moves(&sim));
        let share = leaders_on(&sim, node) as u64;
        sim.inject(Fault::SlowLink(node, bytes_per_s));
        let stall = longest_stall(&mut sim, secs(40), ms(20), 1000);
        assert!(stall < secs(3), "{stall:?} at {bytes_per_s} B/s");
        assert!(moves(&sim) - before <= 2 * share, "{} at {bytes_per_s} B/s", moves(&sim) - before);
        sim.finish();
    }
}

#[test]
fn followers_replace_a_hung_leader_that_can_reach_only_one_of_them() {
    tell(Shape::plain(3, 1), |sim| {
        let [leader, _, unheard] = cast(sim, ROOM);
        sim.inject(Fault::partition(&[leader], &[unheard]));
        sim.inject(Fault::HungDisk(leader));
        assert!(longest_stall(sim, secs(1), ms(100), 10) < secs(4));
        assert_ne!(sim.leader(ROOM), Some(leader));
    });
}

#[test]
fn nobody_is_replaced_while_every_link_crawls() {
    tell(roomy(48), |sim| {
        sim.expect_no_election(|sim| {
            sim.nodes()
                .into_iter()
                .for_each(|node| drop(sim.inject(Fault::SlowLink(node, 13_000))));
            let mut last = None;
            for shard in (0..300).map(|step| ShardId(step * 17 % 48)) {
                let write = *last.insert(sim.new_append(shard, vec![7; 1000]));
                sim.send_to(sim.leader(shard).unwrap(), write);
                sim.run_for(ms(20));
            }
            sim.run_for(ms(1500));
            assert!(!sim.is_acknowledged(last.unwrap()), "the links should be seconds behind");
        });
    });
}

#[test]
fn writes_resume_within_five_syncs_when_the_deciding_voter_is_slow() {
    for sync_time in [ms(1200), secs(3)] {
        tell(roomy(6), |sim| {
            let [leader, _, slow] = cast(sim, ROOM);
            sim.inject(Fault::SlowDisk(slow, sync_time));
            longest_stall(sim, secs(5), ms(50), 10);
            sim.inject(Fault::Kill(leader));
            let stall = longest_stall(sim, secs(2), ms(50), 10);
            assert!(stall < 5 * sync_time, "{stall:?} with syncs of {sync_time:?}");
        });
    }
}

#[test]
fn a_follower_that_applies_slowly_does_not_hold_its_shard_up_when_the_leader_dies() {
    // With `None` the leader dies with appends on their way, so either follower may get more of them.
    for other_is_behind in [None, Some(false), Some(true)] {
        tell(Shape { job_time: ms(1), ..roomy(1) }, |sim| {
            let &[leader, slow, other] = sim.map().replicas(ROOM) else { panic!("three replicas") };
            sim.inject(Fault::SlowReads(slow, ms(600)));
            for key in 0..4000 {
                increment(sim, ROOM, key);
                sim.run_for(ms(1) / 2);
            }
            if let Some(is_behind) = other_is_behind {
                is_behind.then(|| sim.inject(Fault::one_way(&[leader], &[other])));
                increment(sim, ROOM, 0);
                sim.run_for(ms(20));
            }
            let report = sim.host(slow).unwrap().shard_report(ROOM).unwrap();
            assert!(report.committed - report.applied > 2000);
            sim.inject(Fault::Kill(leader));
            let stall = longest_stall(sim, secs(3), ms(50), 10);
            assert!(stall < secs(2), "{stall:?}");
            let handovers = changes(sim, Reason::ApplyBacklog);
            assert_eq!(handovers, other_is_behind.map_or(handovers.min(1), u64::from));
        });
    }
}

/// Some read ends every second, so the node has not stalled, but each shard needs many in a row.
#[test]
fn a_leader_whose_reads_are_slow_but_never_stall_hands_over_a_shard_that_waits_for_them() {
    tell(roomy(1), |sim| {
        let leader = sim.leader(ROOM).unwrap();
        (0..800).for_each(|key| increment(sim, ROOM, key));
        sim.run_for(secs(40));
        sim.inject(Fault::SlowReads(leader, ms(950)));
        (0..800).for_each(|key| increment(sim, ROOM, key));
        sim.run_for(ms(50));
        let stall = longest_stall(sim, secs(1), ms(50), 10);
        assert!(stall < secs(4), "{stall:?}");
    });
}

#[test]
fn a_leader_with_slow_reads_hands_over_though_both_followers_are_drained() {
    tell(roomy(1), |sim| {
        let [leader, b, c] = cast(sim, ROOM);
        (0..800).for_each(|key| increment(sim, ROOM, key));
        assert!(sim.change(Change::Drain(b)) && sim.change(Change::Drain(c)));
        sim.run_for(secs(40));
        sim.inject(Fault::SlowReads(leader, ms(950)));
        (0..800).for_each(|key| increment(sim, ROOM, key));
        sim.run_for(ms(50));
        let stall = longest_stall(sim, secs(1), ms(50), 10);
        assert!(stall < secs(5), "{stall:?}");
    });
}

/// The new nodes get no replicas meanwhile, so the map wants the slow one alone to lead.
#[test]
fn a_leader_with_slow_reads_hands_over_though_both_followers_are_being_decommissioned() {
    tell(Shape::plain(5, 1).with_checkpoints_of(4 << 20), |sim| {
        let [leader, b, c] = cast(sim, ROOM);
        (0..800).for_each(|key| increment(sim, ROOM, key));
        sim.run_for(secs(40));
        for node in sim.nodes().into_iter().filter(|it| ![leader, b, c].contains(it)) {
            sim.inject(Fault::SlowCatchUp(node, secs(10_000)));
        }
        assert!(sim.change(Change::Leave(b)) && sim.change(Change::Leave(c)));
        sim.run_for(secs(3));
        sim.inject(Fault::SlowReads(leader, ms(950)));
        (0..800).for_each(|key| increment(sim, ROOM, key));
        sim.run_for(ms(50));
        let stall = longest_stall(sim, secs(10), ms(50), 10);
        assert!(stall < secs(5), "{stall:?}");
    });
}

#[test]
fn a_drain_ends_beside_busy_disks_that_once_stalled() {
    tell(roomy(1), |sim| {
        let [leader, b, c] = cast(sim, ROOM);
        (0..800).for_each(|key| increment(sim, ROOM, key));
        sim.run_for(secs(40));
        let mut keys = 0..;
        let mut write = |sim: &mut Sim, count| {
            for key in keys.by_ref().take(count) {
                increment(sim, ROOM, key);
                sim.run_for(ms(300));
            }
        };
        let stalls = [b, c].map(|it| sim.inject(Fault::SlowReads(it, secs(4))));
        write(sim, 15);
        stalls.iter().for_each(|it| sim.heal(it));
        _ = [b, c].map(|it| sim.inject(Fault::SlowReads(it, ms(400))));
        assert!(sim.change(Change::Drain(leader)));
        write(sim, 100);
        assert_ne!(sim.leader(ROOM), Some(leader));
    });
}

/// Returns the leader, whose followers both ail by then.
fn give_both_followers_slow_reads(sim: &mut Sim) -> NodeId {
    let [leader, b, c] = cast(sim, ROOM);
    _ = [b, c].map(|it| sim.inject(Fault::SlowReads(it, ms(1200))));
    for key in 0..40 {
        increment(sim, ROOM, key);
        sim.run_for(ms(300));
    }
    leader
}

#[test]
fn a_graceful_stop_beside_two_disks_that_ail_stalls_no_write() {
    tell(roomy(1), |sim| {
        let leader = give_both_followers_slow_reads(sim);
        sim.inject(Fault::Retire(leader));
        let stall = longest_stall(sim, secs(4), ms(100), 10);
        assert!(stall < secs(5), "{stall:?}");
        assert!(sim.host(leader).is_none());
    });
}

#[test]
#[known_issue("drain-waits", fails_with = "still leads")]
fn a_drain_ends_beside_two_disks_that_ail() {
    tell(roomy(1), |sim| {
        let leader = give_both_followers_slow_reads(sim);
        assert!(sim.change(Change::Drain(leader)));
        for key in 40..240 {
            increment(sim, ROOM, key);
            sim.run_for(ms(300));
        }
        assert_ne!(sim.leader(ROOM), Some(leader), "the drained node still leads");
    });
}

/// The follower acknowledged all that is committed, so there is nothing that it could skip.
#[test]
fn writes_go_on_while_the_only_live_follower_applies_slowly() {
    tell(Shape::plain(3, 1).with_checkpoints_of(64 << 10), |sim| {
        let [leader, slow, dead] = cast(sim, ROOM);
        sim.inject(Fault::Kill(dead));
        sim.inject(Fault::SlowReads(slow, secs(4)));
        for key in 0..3000 {
            let increment = Mutation::Increment { key: format!("{key:0200}").into(), delta: 1 };
            let write = sim.new_write(sim.partition_in(ROOM), Vec::new(), vec![increment]);
            sim.send_to(leader, write);
            sim.run_for(ms(2));
        }
        let stall = longest_stall(sim, secs(1), ms(50), 10);
        assert!(is_in_time(stall), "{stall:?}");
    });
}

/// Were it to become log-only, nothing would hold writers to its pace, and its tail would grow without a bound.
#[test]
fn writes_resume_when_the_leader_dies_after_a_long_load_beside_a_follower_with_slow_reads() {
    tell(Shape::plain(3, 1).with_checkpoints_of(64 << 10), |sim| {
        let [leader, slow, dead] = cast(sim, ROOM);
        let absence = sim.inject(Fault::Kill(dead));
        sim.inject(Fault::SlowReads(slow, ms(200)));
        for key in (0..3000).cycle().take(10_000) {
            let increment = Mutation::Increment { key: format!("{key:0200}").into(), delta: 1 };
            let write = sim.new_write(sim.partition_in(ROOM), Vec::new(), vec![increment]);
            sim.send_to(leader, write);
            sim.run_for(ms(2));
        }
        assert!(sim.replicas(ROOM).all(|(_, it)| it.stopped.is_none()), "it is log-only");
        sim.inject(Fault::Kill(leader));
        sim.heal(&absence);
        let stall = longest_stall(sim, secs(1), ms(50), 10);
        assert!(is_in_time(stall), "{stall:?}");
    });
}

/// The preferred node returns at each of many moments, so that the leader begins to hand the shard back by choice.
#[test]
fn a_transfer_by_choice_does_not_wait_for_the_backlog_of_a_leader_with_slow_reads() {
    for moment in 0..20 {
        let mut sim = Sim::new(Seed(moment), roomy(1));
        let preferred = sim.leader(ROOM).unwrap();
        (0..800).for_each(|key| increment(&mut sim, ROOM, key));
        sim.run_for(secs(1));
        let absence = sim.inject(Fault::Kill(preferred));
        sim.run_for(secs(40));
        let leader = sim.leader(ROOM).unwrap();
        sim.heal(&absence);
        sim.run_for(ms(1000 + 100 * moment));
        sim.inject(Fault::SlowReads(leader, ms(950)));
        (0..800).for_each(|key| increment(&mut sim, ROOM, key));
        sim.run_for(ms(50));
        let stall = longest_stall(&mut sim, secs(1), ms(50), 10);
        assert!(stall < secs(4), "{stall:?} at moment {moment}");
        sim.finish();
    }
}

#[test]
fn a_slow_followers_backlog_is_bounded_and_its_shard_resumes_though_it_is_needed() {
    for victim in [0, 2] {
        tell(Shape { job_time: ms(1), ..roomy(1) }, |sim| {
            let replicas = sim.map().replicas(ROOM).to_vec();
            sim.inject(Fault::SlowReads(replicas[1], ms(200)));
            for key in 0..10_000 {
                increment(sim, ROOM, key);
                sim.run_for(ms(1) / 2);
                let report = sim.host(replicas[1]).unwrap().shard_report(ROOM).unwrap();
                assert!(report.last_index - report.applied < 8000, "{report:?}");
            }
            sim.inject(Fault::Kill(replicas[victim]));
            let stall = longest_stall(sim, secs(3), ms(50), 10);
            assert!(stall < secs(2), "{stall:?}");
        });
    }
}

#[test]
fn a_rolling_restart_that_waits_until_each_node_is_stoppable_stalls_no_write() {
    tell(roomy(12), |sim| {
        let run = |sim: &mut Sim| {
            let stall = longest_stall(sim, secs(1), ms(10), 100);
            assert!(stall < ms(200), "{stall:?}");
        };
        for node in sim.nodes() {
            while sim.check_stoppable(node).is_err() {
                run(sim);
            }
            let stop = sim.inject(Fault::Retire(node));
            (0..3).for_each(|_| run(sim));
            sim.heal(&stop);
            run(sim);
        }
    });
}

/// A write to each shard in turn, with no retries.
fn offer_writes(sim: &mut Sim, span: Duration) {
    let shards: Vec<_> = sim.map().shards().collect();
    for &shard in shards.iter().cycle().take(span.as_millis() as usize / 2) {
        let write = sim.new_append(shard, "hello");
        sim.leader(shard).into_iter().for_each(|leader| sim.send_to(leader, write));
        sim.run_for(ms(2));
    }
}

#[test]
fn a_node_that_hardly_runs_sheds_its_leaders_while_another_is_dead() {
    let mut sim = Sim::new(Seed(0), Shape::plain(5, 80).with_checkpoints_of(4 << 20));
    let slow = NodeId(4);
    sim.inject(Fault::Kill(NodeId(5)));
    offer_writes(&mut sim, secs(3));
    let share = leaders_on(&sim, slow);
    for _ in 0..16 {
        let pause = sim.inject(Fault::Pause(slow));
        offer_writes(&mut sim, ms(500));
        sim.heal(&pause);
        offer_writes(&mut sim, ms(10));
    }
    assert!(leaders_on(&sim, slow) < share / 2, "{} of {share}", leaders_on(&sim, slow));
    sim.finish();
}

#[test]
fn a_slow_node_gives_nothing_to_neighbours_that_are_full() {
    let mut sim = Sim::new(Seed(0), Shape { cpu_share: 0.9, ..roomy(48) });
    sim.run_for(secs(20));
    let (before, delay) = (moves(&sim), ms(30));
    sim.inject(Fault::BadNetwork(
        NodeId(1),
        Quality { live_delay: delay, bulk_delay: delay, loss: 0.0 },
    ));
    offer_writes(&mut sim, secs(8));
    assert_eq!(moves(&sim), before);
    sim.finish();
}

#[test]
fn leaders_stay_put_while_every_nodes_reads_queue() {
    let mut sim = Sim::new(Seed(0), roomy(48));
    offer_writes(&mut sim, secs(3));
    let before = moves(&sim);
    for (node, millis) in sim.nodes().into_iter().zip([900, 600, 400]) {
        sim.inject(Fault::SlowReads(node, ms(millis)));
    }
    for key in 0..2000 {
        increment(&mut sim, ShardId(key % 48), key);
        sim.run_for(ms(5));
    }
    assert_eq!(moves(&sim), before);
    sim.finish();
}

pub fn increment(sim: &mut Sim, shard: ShardId, key: u32) {
    let increment = Mutation::Increment { key: format!("{key}").into(), delta: 1 };
    let write = sim.new_write(sim.partition_in(shard), Vec::new(), vec![increment]);
    sim.send_to(sim.leader(shard).unwrap(), write);
}
