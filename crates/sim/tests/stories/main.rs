//! Each test tells one story. Whatever it asserts itself, [`Sim::finish`] then checks every promise.
//!
//! To watch one: `FLOTILLA_SIM_TRACE=story cargo test --release -p flotilla-sim NAME -- --nocapture`

mod bad_memory;
mod beside_dead;
mod catch_up;
mod clocks;
mod clones;
mod crowds;
mod damage;
mod disasters;
mod disks;
mod edits;
mod failover;
mod false_vouches;
mod fast_path;
mod feed;
mod known_stalls;
mod late_resumptions;
mod log_only;
mod loops;
mod max_ages;
mod membership;
mod moved_disks;
mod moved_shards;
mod numbers;
mod open_outages;
mod overload;
mod pieces;
mod progress;
mod purges;
mod ranks;
mod reboots;
mod recover;
mod regressions;
mod requests;
mod resources;
mod retry_storms;
mod returns;
mod second_faults;
mod seeds;
mod shard_time;
mod slow_disks;
mod slow_leaders;
mod slow_nodes;
mod sole_voter;
mod standby;
mod stoppable;
mod stopped;
mod storage;
mod verdicts;

use flotilla_known_issue::past_the_known_failure;
use flotilla_sim::{Shape, Sim};
use flotilla_types::{NodeId, ShardId};

const ROOM: ShardId = ShardId(0);

/// Tells the story a few times, with different timing.
fn tell(shape: Shape, story: impl Fn(&mut Sim)) {
    each_seed(shape, |sim| {
        story(sim);
        sim.finish();
    });
}

/// The same without the final check, for a story in which `recover` may lose writes.
fn each_seed(shape: Shape, story: impl Fn(&mut Sim)) {
    for (seed, shape) in shape.tellings() {
        past_the_known_failure(|| story(&mut Sim::new(seed, shape)));
    }
}

/// The leader of `shard`, and its two followers.
fn cast(sim: &Sim, shard: ShardId) -> [NodeId; 3] {
    let mut nodes = sim.map().replicas(shard).to_vec();
    nodes.sort_by_key(|node| sim.leader(shard) != Some(*node));
    nodes.try_into().expect("a shard has three replicas")
}

fn append(sim: &mut Sim, shard: ShardId, record: &str) {
    let write = sim.new_append(shard, record.to_owned());
    sim.call(write).expect("the append is acknowledged");
}

/// One at a time, so that each takes a page of every replica's log.
fn append_many(sim: &mut Sim, shard: ShardId, count: usize) {
    (0..count).for_each(|number| append(sim, shard, &format!("{number:0200}")));
}

fn leaders_on(sim: &Sim, node: NodeId) -> usize {
    sim.map().shards().filter(|shard| sim.leader(*shard) == Some(node)).count()
}
