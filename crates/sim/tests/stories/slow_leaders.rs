//! All three nodes are up, and the leader is slow. Only some timings stall, so each story is told with many.

use std::time::Duration;

use flotilla_known_issue::known_issue;
use flotilla_sim::{Fault, Seed, Shape, Sim, is_in_time, ms, secs};
use flotilla_types::NodeId;

use crate::progress::{increment, roomy};
use crate::{ROOM, cast};

/// `story` returns the longest that a write waited.
fn holds_no_write(seeds: u64, shape: Shape, story: impl Fn(&mut Sim, [NodeId; 3]) -> Duration) {
    let tell = |seed| {
        let sim = &mut Sim::new(Seed(seed), shape.clone());
        let wait = story(sim, cast(sim, ROOM));
        sim.finish();
        wait
    };
    let waits = Vec::from_iter((0..seeds).map(tell));
    assert!(waits.iter().all(|&wait| is_in_time(wait)), "writes waited for {waits:.1?}");
}

/// Makes small writes one after another for 10 s, each until it is acknowledged. `load` runs every `gap`.
fn longest_wait_beside(sim: &mut Sim, gap: Duration, mut load: impl FnMut(&mut Sim)) -> Duration {
    let (until, mut longest, mut load_at) = (sim.now() + secs(10), Duration::ZERO, sim.now());
    while sim.now() < until {
        let (write, began, mut sent) = (sim.new_append(ROOM, "probe"), sim.now(), None);
        while !sim.is_acknowledged(write) && sim.now() - began < secs(40) {
            let is_due = |leader: &NodeId| {
                sent.is_none_or(|(to, at)| to != *leader || at + ms(500) <= sim.now())
            };
            if let Some(leader) = sim.leader(ROOM).filter(is_due) {
                sim.send_to(leader, write);
                sent = Some((leader, sim.now()));
            }
            if load_at <= sim.now() {
                load(sim);
                load_at = sim.now() + gap;
            }
            sim.run_for(ms(10));
        }
        longest = longest.max(sim.now() - began);
    }
    longest
}

fn offer(sim: &mut Sim, bytes: usize) {
    let write = sim.new_append(ROOM, vec![7; bytes]);
    sim.leader(ROOM).into_iter().for_each(|leader| sim.send_to(leader, write));
}

#[test]
#[known_issue("slow-reads-on-all", stalls_up_to = 12)]
fn writes_go_on_behind_a_burst_though_every_replica_has_slow_reads() {
    holds_no_write(16, roomy(1), |sim, nodes| {
        for key in 0..3000 {
            increment(sim, ROOM, key);
            sim.run_for(ms(1) / 5);
        }
        sim.run_for(secs(40));
        _ = nodes.map(|node| sim.inject(Fault::SlowReads(node, ms(900))));
        (0..3000).for_each(|key| increment(sim, ROOM, key));
        longest_wait_beside(sim, secs(10), |_| {})
    });
}

/// The followers are well enough to count as a majority.
#[test]
#[known_issue("slow-leader-kept", stalls_up_to = 10)]
fn a_leader_whose_link_carries_little_but_heartbeats_is_replaced_by_sluggish_followers() {
    holds_no_write(20, roomy(1), |sim, [leader, b, c]| {
        _ = [b, c].map(|node| sim.inject(Fault::SlowDisk(node, ms(280))));
        sim.inject(Fault::LongLink(b, c, ms(280)));
        sim.run_for(secs(3));
        sim.inject(Fault::SlowLink(leader, 4000));
        longest_wait_beside(sim, ms(50), |sim| offer(sim, 250))
    });
}

#[test]
#[known_issue("slow-checkpoints", stalls_up_to = 10)]
fn writes_go_on_though_the_leader_has_slow_checkpoints_and_a_distant_follower() {
    holds_no_write(
        40,
        Shape::plain(3, 1).with_checkpoints_of(32 << 10),
        |sim, [leader, far, _]| {
            sim.inject(Fault::SlowCheckpoints(leader, ms(460)));
            sim.inject(Fault::LongLink(leader, far, secs(1)));
            longest_wait_beside(sim, ms(10), |sim| offer(sim, 800))
        },
    );
}
