//! More work than fits, where only the requests that cause it may be refused.

use std::collections::VecDeque;
use std::time::Duration;

use flotilla_multiraft::admission::Load;
use flotilla_sim::{Fault, Rare, Seed, Shape, Sim, ms, secs};
use flotilla_types::{Limit, NodeId, ShardId};

use crate::{ROOM, append};

/// All of a story's traffic shares one connection to each node.
const CLIENT: u64 = 1;

/// Its limit on requests is about what it is offered in 50 ms, as on a busy node.
fn busy(shape: Shape) -> Shape {
    Shape { admission_limits: Load { requests: 16, ..shape.admission_limits }, ..shape }
}

/// Offers a write each millisecond, to each shard in turn, and calls `also` after each. Returns the
/// shards of those that were not acknowledged within 100 ms.
fn offer_writes(
    sim: &mut Sim,
    span: Duration,
    mut also: impl FnMut(&mut Sim, u32),
) -> Vec<ShardId> {
    let (mut open, mut late) = (VecDeque::new(), Vec::new());
    for step in 0..span.as_millis() as u32 {
        let shard = ShardId(step % sim.map().shard_count());
        open.push_back((shard, sim.new_append(shard, "hello"), None));
        // It follows the leader, but never retries a refusal.
        for (shard, write, sent_to) in &mut open {
            if !sim.is_acknowledged(*write)
                && let Some(leader) = sim.leader(*shard)
                && sent_to.replace(leader) != Some(leader)
            {
                sim.send_as(CLIENT, leader, *write);
            }
        }
        also(sim, step);
        sim.run_for(ms(1));
        if open.len() > 100 {
            let (shard, write, _) = open.pop_front().unwrap();
            late.extend((!sim.is_acknowledged(write)).then_some(shard));
        }
    }
    late
}

/// A node is lost, and another is paused for all but 10 ms of each `period`.
fn lose_one_node_and_slow_another(period: u32) -> Sim {
    let (lost, slow) = (NodeId(1), NodeId(2));
    let mut sim = Sim::new(Seed(0), busy(Shape::plain(5, 40)));
    sim.inject(Fault::Kill(lost));
    offer_writes(&mut sim, secs(3), |_, _| {});
    let late = offer_writes(&mut sim, secs(6), |sim, step| match step % period {
        0 => _ = sim.inject(Fault::Pause(slow)),
        at if at == period - 10 => sim.heal(&Fault::Pause(slow)),
        _ => {}
    });
    assert!(!late.is_empty());
    let innocent = late.iter().filter(|&&shard| !sim.map().replicas(shard).contains(&slow));
    assert_eq!(innocent.count(), 0);
    sim
}

#[test]
fn a_slow_peer_that_some_shards_depend_on_holds_up_no_others() {
    for period in [510, 710] {
        let mut sim = lose_one_node_and_slow_another(period);
        assert!(sim.refusals(Limit::Copyset) > 0);
        sim.finish();
    }
}

#[test]
fn a_flood_of_large_cold_reads_costs_no_write_and_moves_no_leader() {
    let mut sim = Sim::new(Seed(0), busy(Shape::plain(3, 6).with_checkpoints_of(1 << 20)));
    append(&mut sim, ROOM, &".".repeat(100 << 10));
    (0..40).for_each(|_| append(&mut sim, ShardId(1), &".".repeat(100 << 10)));
    sim.run_for(secs(3));
    let transfers = sim.coverage().count(Rare::Transfer);
    sim.expect_no_election(|sim| {
        let leader = sim.leader(ROOM).unwrap();
        let slowness = sim.inject(Fault::SlowReads(leader, secs(1)));
        let flood = |sim: &mut Sim, _| sim.ask_as(CLIENT, leader, sim.whole_log(ROOM));
        assert_eq!(offer_writes(sim, secs(4), flood), []);
        sim.heal(&slowness);
    });
    assert!(sim.refusals(Limit::LargeReads) > 1000);
    assert_eq!(sim.coverage().count(Rare::Transfer), transfers);
    sim.run_for(secs(1));
    assert!(sim.read(sim.whole_log(ROOM)).is_ok());
    sim.finish();
}

#[test]
fn a_burst_of_large_writes_is_refused_by_its_bytes() {
    let shape = Shape::plain(3, 1).with_checkpoints_of(1 << 20).with_little_room();
    let (bytes, mut sim) = (shape.admission_limits.bytes / 4, Sim::new(Seed(0), shape));
    for _ in 0..8 {
        let write = sim.new_append(ROOM, ".".repeat(bytes));
        sim.send_as(CLIENT, sim.leader(ROOM).unwrap(), write);
    }
    sim.run_for(secs(1));
    assert!(sim.refusals(Limit::Requests) > 0);
    sim.finish();
}

/// A client takes a refusal for a leader's, and would not look for the new one.
#[test]
fn a_leader_that_steps_down_for_its_links_lets_go_of_its_requests() {
    let mut sim = Sim::new(Seed(0), busy(Shape::plain(3, 1).with_checkpoints_of(4 << 20)));
    let node = sim.leader(ROOM).unwrap();
    sim.inject(Fault::SlowLink(node, 2000));
    let write = sim.new_append(ROOM, vec![7; 1000]);
    let refusals_after = |sim: &mut Sim, millis| {
        for _ in 0..millis / 5 {
            sim.ask_as(CLIENT, node, sim.whole_log(ROOM));
            sim.send_to(node, write);
            sim.run_for(ms(5));
        }
        sim.refusals(Limit::Requests) + sim.refusals(Limit::Copyset)
    };
    let refusals = refusals_after(&mut sim, 3000);
    assert!(refusals > 0 && sim.leader(ROOM) != Some(node));
    assert_eq!(refusals_after(&mut sim, 1500), refusals);
    sim.finish();
}
