//! A move that ends while a voter is log-only, under a leader that has not heard of that.

use flotilla_sim::{Change, Fault, Seed, Shape, Sim, ms, secs};
use flotilla_types::{NodeId, ShardId};

const ROOM: ShardId = ShardId(0);

fn append(sim: &mut Sim, count: usize, bytes: usize) {
    for _ in 0..count {
        let write = sim.new_append(ROOM, vec![7; bytes]);
        sim.call(write).expect("the append is acknowledged");
    }
}

fn last_index(sim: &Sim, node: NodeId) -> u64 {
    sim.host(node).and_then(|host| host.shard_report(ROOM)).map_or(0, |it| it.last_index)
}

fn is_log_only(sim: &Sim, node: NodeId) -> bool {
    sim.host(node).and_then(|host| host.shard_report(ROOM)).is_some_and(|it| it.log_only.is_some())
}

/// `is_watched` leaves the simulator's check of every commit on, which fails sooner.
fn story(seed: u64, is_watched: bool) {
    let mut shape = Shape::plain(4, 1).with_checkpoints_of(8 << 20);
    shape.config.entry_cache_bytes = 64 << 20;
    let sim = &mut Sim::new(Seed(seed), shape);
    let [a, b, c] = sim.map().replicas(ROOM).to_vec().try_into().unwrap();
    let d = sim.nodes().into_iter().find(|it| ![a, b, c].contains(it)).unwrap();

    if !is_watched {
        sim.allow_divergence(ROOM);
    }

    // C falls behind.
    sim.inject(Fault::SlowCatchUp(c, secs(10_000)));
    let absence = sim.inject(Fault::Kill(c));
    append(sim, 100, 200);

    // D is to replace B. It gets its snapshot, and is cut off before it can say so.
    assert!(sim.change(Change::Leave(b)));
    assert!(sim.run_until(ms(1) / 20, secs(10), |sim| last_index(sim, d) > 0));
    let cut = sim.inject(sim.isolation(d));
    sim.run_for(secs(2));
    append(sim, 30, 50_000);
    let acknowledged = last_index(sim, a);

    // B crashes and C returns, so A rebases C. Then they swap again, and D is to replace A.
    let crash = sim.inject(Fault::Kill(b));
    sim.heal(&absence);
    assert!(sim.run_until(ms(10), secs(20), |sim| is_log_only(sim, c)));
    sim.run_for(ms(100));
    let absence = sim.inject(Fault::Kill(c));
    sim.heal(&crash);
    assert!(sim.change(Change::Resume(b)) && sim.change(Change::Leave(a)));
    sim.run_for(secs(2));

    // The others crash too. All but C return, and B is elected.
    let crashes = [d, b, a].map(|node| sim.inject(Fault::Kill(node)));
    sim.heal(&cut);
    crashes.iter().for_each(|crash| sim.heal(crash));
    assert!(sim.run_until(ms(1) / 20, secs(20), |sim| sim.leader(ROOM).is_some()));

    // D acknowledges one append, is promoted for it, and loses power. C returns.
    let before = last_index(sim, b);
    sim.run_until(ms(1) / 20, secs(10), |sim| last_index(sim, b) > before);
    let outage = sim.inject(Fault::PowerLoss(d));
    sim.run_for(ms(30));
    sim.heal(&absence);
    sim.run_for(secs(20));

    // Whichever one disk is lost now, another must hold what was acknowledged.
    sim.inject(Fault::Wipe(b));
    sim.heal(&outage);
    sim.run_for(secs(1));
    let holds = |&node: &NodeId| last_index(sim, node) >= acknowledged && !is_log_only(sim, node);
    assert!([a, c, d].iter().any(holds), "entry {acknowledged} is lost:{}", show(sim));
}

fn show(sim: &Sim) -> String {
    let line = |(node, it): (NodeId, flotilla_multiraft::ShardReport)| {
        format!(
            "\n  n{node}: leader {:?}, voters {:?}, learners {:?}, last {}, log-only {:?}",
            it.leader, it.voters, it.learners, it.last_index, it.log_only
        )
    };
    sim.replicas(ROOM).map(line).collect()
}

#[test]
fn a_move_does_not_leave_what_a_log_only_voter_skipped_on_one_disk() {
    (0..5).for_each(|seed| story(seed, true));
}

#[test]
fn one_lost_disk_after_such_a_move_loses_no_write() {
    (0..5).for_each(|seed| story(seed, false));
}
