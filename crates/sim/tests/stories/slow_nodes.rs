//! A node that has not failed, and is only slower than the others.

use std::time::Duration;

use flotilla_sim::{Fault, Quality, Rare, Seed, Shape, Sim, ms, secs};
use flotilla_types::{NodeId, ShardId};

use crate::{ROOM, leaders_on};

const SHARDS: u32 = 160;

/// Each shard in turn gets a write and a read, at whichever node leads it.
fn run_under_load(sim: &mut Sim, span: Duration) {
    for shard in (0..span.as_millis() as u32 / 2).map(|step| ShardId(step % SHARDS)) {
        if let Some(leader) = sim.leader(shard) {
            let write = sim.new_append(shard, "hello");
            sim.send_to(leader, write);
            sim.ask(leader, sim.whole_log(shard));
        }
        sim.run_for(ms(2));
    }
}

fn slow_down(sim: &mut Sim, node: NodeId) -> Fault {
    let quality = Quality { live_delay: ms(30), bulk_delay: ms(30), loss: 0.0 };
    sim.inject(Fault::BadNetwork(node, quality))
}

#[test]
fn a_slow_node_gives_most_leadership_away_and_gets_it_back_without_an_election() {
    let mut sim = Sim::new(Seed(0), Shape::plain(5, SHARDS));
    let node = sim.leader(ROOM).unwrap();
    let share = leaders_on(&sim, node);
    sim.expect_no_election(|sim| {
        let slowness = slow_down(sim, node);
        run_under_load(sim, secs(8));
        assert!(leaders_on(sim, node) < share / 2, "it still leads {}", leaders_on(sim, node));
        sim.heal(&slowness);
        run_under_load(sim, secs(20));
    });
    assert_eq!(leaders_on(&sim, node), share);
    sim.finish();
}

#[test]
fn nodes_that_are_all_slow_keep_what_they_lead() {
    let mut sim = Sim::new(Seed(0), Shape::plain(5, SHARDS));
    let transfers = sim.coverage().count(Rare::Transfer);
    (1..=5).for_each(|node| drop(slow_down(&mut sim, NodeId(node))));
    run_under_load(&mut sim, secs(10));
    assert_eq!(sim.coverage().count(Rare::Transfer), transfers);
    sim.finish();
}

#[test]
fn no_node_yields_when_even_the_quickest_are_in_trouble() {
    let mut sim = Sim::new(Seed(0), Shape::plain(5, SHARDS));
    let transfers = sim.coverage().count(Rare::Transfer);
    for (node, delay) in (1..=5).zip([400, 100, 100, 100, 100]) {
        let quality = Quality { live_delay: ms(delay), bulk_delay: ms(delay), loss: 0.0 };
        sim.inject(Fault::BadNetwork(NodeId(node), quality));
    }
    run_under_load(&mut sim, secs(10));
    assert_eq!(sim.coverage().count(Rare::Transfer), transfers);
    sim.finish();
}

/// Returns whether the slow node leads in the end, and whether over 1% of the second half's writes were refused.
/// A checkpoint that is a moment late can cost one.
fn write_while_checkpoints_crawl(seed: u64, write_bytes: usize) -> (bool, bool) {
    let mut sim = Sim::new(Seed(seed), Shape::plain(3, 6));
    let node = sim.leader(ROOM).unwrap();
    // Too quick to count as stalled.
    sim.inject(Fault::SlowDisk(node, ms(400)));
    let [refused_early, refused] = [0..400, 400..800].map(|half| {
        for shard in half.map(|step| ShardId(step % 6)) {
            let write = sim.new_append(shard, "x".repeat(write_bytes));
            sim.send_to(sim.leader(shard).unwrap_or(node), write);
            sim.run_for(ms(10));
        }
        sim.coverage().count(Rare::Overloaded)
    });
    assert!(refused > 0);
    let leads = leaders_on(&sim, node) > 0;
    sim.finish();
    (leads, refused > refused_early + 4)
}

#[test]
fn a_node_that_refuses_writes_while_its_checkpoints_crawl_lets_others_lead() {
    let (leads, _) = write_while_checkpoints_crawl(0, 8000);
    assert!(!leads);
}

/// These writes are about what its disk can take, once it is spared as a follower. In one run of six it keeps a shard.
#[test]
fn a_node_whose_checkpoints_crawl_goes_on_leading_only_if_it_has_stopped_refusing() {
    let runs = Vec::from_iter((0..16).map(|seed| write_while_checkpoints_crawl(seed, 4000)));
    assert!(!runs.contains(&(true, true)), "{runs:?}");
    assert!(runs.iter().filter(|(leads, _)| *leads).count() <= 7, "{runs:?}");
}

/// Its successor's answer to a read deposes it, well before the request for its vote is synced.
#[test]
fn a_leader_that_has_handed_over_does_not_campaign_against_its_successor() {
    let mut sim = Sim::new(Seed(0), Shape { sync_time: ms(20), ..Shape::plain(3, 6) });
    let home = sim.leader(ROOM);
    let hot = sim.map().shards().filter(|shard| sim.leader(*shard) == home);
    let hot: Vec<_> = hot.take(2).collect();
    sim.expect_no_election(|sim| {
        for _ in 0..8000 {
            for &shard in &hot {
                let leader = sim.leader(shard).or(home).unwrap();
                (0..4).for_each(|_| sim.ask(leader, sim.whole_log(shard)));
            }
            sim.run_for(ms(1));
        }
    });
    assert_ne!(sim.leader(hot[0]), sim.leader(hot[1]));
    sim.finish();
}

/// Its followers take it for stalled and for merely slow by turns.
#[test]
fn a_leader_whose_links_are_on_the_edge_of_too_slow_stalls_no_shard() {
    for seed in 0..400 {
        let sim = &mut Sim::new(Seed(seed), Shape { sync_time: ms(27), ..Shape::plain(3, 90) });
        sim.run_for(secs(3));
        let quality = Quality { live_delay: ms(560), bulk_delay: ms(146), loss: 0.02 };
        sim.inject(Fault::BadNetwork(NodeId(2), quality));
        sim.expect_progress();
    }
}
