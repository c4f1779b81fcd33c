//! The faults after which large clusters of real nodes have resumed late, retold with few shards.

use std::time::Duration;

use flotilla_sim::{
    ExcusedStall, Fault, Rare, Seed, Shape, Sim, ms, secs, with_and_without_a_stamp_file,
};
use flotilla_types::NodeId;

use crate::{ROOM, cast, tell};

/// How long a node that leads 40,000 shards waits before a rebase.
const PATIENCE: Duration = secs(2);
/// What 20,000 elections took on two cores. The simulator charges nothing for work.
const ELECTIONS: Duration = ms(2600);

fn shape() -> Shape {
    Shape::plain(3, 12).with_checkpoints_of(1 << 20)
}

fn write_to_every_shard_within(sim: &mut Sim, limit: Duration) {
    let shards: Vec<_> = sim.map().shards().collect();
    let mut writes: Vec<_> =
        shards.into_iter().map(|it| (it, sim.new_append(it, vec![7; 2000]))).collect();
    let mut send = |sim: &mut Sim| {
        writes.retain(|(_, write)| !sim.is_acknowledged(*write));
        for &(shard, write) in &writes {
            sim.leader(shard).into_iter().for_each(|leader| sim.send_to(leader, write));
        }
        writes.is_empty()
    };
    let in_time = sim.run_until(ms(50), limit, &mut send);
    let mut is_excused =
        |sim: &mut Sim| sim.resumes_as_excused(|sim, it| sim.run_until(ms(50), it, &mut send));
    assert!(in_time || is_excused(sim), "some shards took no write in time");
}

/// `node` misses writes to every shard, and has been back for a second without catching up.
fn leave_behind(sim: &mut Sim, node: NodeId) {
    sim.inject(Fault::SlowCatchUp(node, secs(10_000)));
    let absence = sim.inject(Fault::PowerLoss(node));
    (0..5).for_each(|_| write_to_every_shard_within(sim, secs(5)));
    sim.heal(&absence);
    sim.run_for(secs(1));
}

fn lose_a_node_as_another_returns(patience: Duration, elections: Duration, stamp_file: bool) {
    let mut shape = Shape { stamp_file, ..shape() };
    shape.config.log_only_after = patience;
    let silence = shape.config.suspect_after;
    tell(shape, |sim| {
        let [lost, survivor, behind] = cast(sim, ROOM);
        leave_behind(sim, behind);
        sim.inject(Fault::PowerLoss(lost));
        sim.run_for(silence);
        sim.vouch_after_refusal(ROOM);
        let busy = sim.inject(Fault::Pause(survivor));
        sim.run_for(elections);
        sim.heal(&busy);
        write_to_every_shard_within(sim, secs(5) - silence - elections);
        assert!(sim.coverage().count(Rare::Rebased) > 0);
    });
}

fn a_survivor_that_is_either_patient_or_busy_stands_in_when_a_second_node_loses_power(
    stamp_file: bool,
) {
    lose_a_node_as_another_returns(PATIENCE, Duration::ZERO, stamp_file);
    lose_a_node_as_another_returns(shape().config.log_only_after, ELECTIONS, stamp_file);
}
with_and_without_a_stamp_file!(
    a_survivor_that_is_either_patient_or_busy_stands_in_when_a_second_node_loses_power
);

/// Its wait for the catch-up begins only once it has won the election.
fn a_survivor_that_is_both_patient_and_busy_stands_in_when_a_second_node_loses_power(
    stamp_file: bool,
) {
    lose_a_node_as_another_returns(PATIENCE, ELECTIONS, stamp_file);
}
with_and_without_a_stamp_file!(
    #[flotilla_known_issue::known_issue("large-node-returns", stalls_up_to = 8)]
    a_survivor_that_is_both_patient_and_busy_stands_in_when_a_second_node_loses_power
);

fn writes_resume_after_a_power_loss_on_all_whichever_node_stays_away_beside_a_log_only_voter(
    stamp_file: bool,
) {
    for away in [0, 2] {
        tell(Shape { stamp_file, ..shape() }, |sim| {
            let nodes @ [lost, _, behind] = cast(sim, ROOM);
            leave_behind(sim, behind);
            let loss = sim.inject(Fault::PowerLoss(lost));
            sim.vouch_after_refusal(ROOM);
            write_to_every_shard_within(sim, secs(5));
            assert!(sim.coverage().count(Rare::Rebased) > 0);
            sim.heal(&loss);

            let losses = nodes.map(|node| sim.inject(Fault::PowerLoss(node)));
            (0..3).filter(|it| *it != away).for_each(|it| sim.heal(&losses[it]));
            sim.vouch_after_refusal(ROOM);
            write_to_every_shard_within(sim, secs(5));
        });
    }
}
with_and_without_a_stamp_file!(
    writes_resume_after_a_power_loss_on_all_whichever_node_stays_away_beside_a_log_only_voter
);

/// The survivor and one that is behind return after a power loss on all, and take `start` to recover.
fn all_lose_power_with_one_behind(start: Duration, sync: Duration, shape: Shape) {
    tell(shape, |sim| lose_power_with_one_behind(sim, start, sync));
}

fn lose_power_with_one_behind(sim: &mut Sim, start: Duration, sync: Duration) {
    let [away, survivor, behind] = cast(sim, ROOM);
    sim.inject(Fault::SlowCatchUp(behind, secs(10_000)));
    let absence = sim.inject(Fault::PowerLoss(behind));
    (0..5).for_each(|_| write_to_every_shard_within(sim, secs(5)));
    sim.run_for(secs(2));
    sim.inject(Fault::PowerLoss(away));
    let loss = sim.inject(Fault::PowerLoss(survivor));
    sim.inject(Fault::SlowDisk(survivor, sync));
    sim.inject(Fault::SlowDisk(behind, sync));
    sim.run_for(start);
    [absence, loss].iter().for_each(|fault| sim.heal(fault));
    sim.vouch_after_refusal(ROOM);
    write_to_every_shard_within(sim, secs(5) - start);
    assert!(sim.coverage().count(Rare::Rebased) > 0);
}

fn writes_resume_after_a_power_loss_on_all_though_one_is_behind_and_another_stays_away(
    stamp_file: bool,
) {
    all_lose_power_with_one_behind(secs(1), ms(100), Shape { stamp_file, ..shape() });
}
with_and_without_a_stamp_file!(
    writes_resume_after_a_power_loss_on_all_though_one_is_behind_and_another_stays_away
);

/// The start, the gate, an election and the wait for a rebase come one after another.
#[test]
#[flotilla_known_issue::known_issue("restart-of-all", stalls_up_to = 9)]
fn writes_resume_on_slower_disks_after_a_power_loss_on_all_with_one_behind_and_one_away() {
    all_lose_power_with_one_behind(secs(1), ms(700), Shape { stamp_file: true, ..shape() });
}

/// One run in five is late, when five long syncs follow one another. That is the known issue `restart-of-all`.
#[test]
fn vouching_mostly_resumes_writes_in_time_on_slower_disks_after_a_power_loss_on_all() {
    let is_late = |&seed: &u64| {
        ExcusedStall::UpTo(secs(9)).shows_in(|| {
            let sim = &mut Sim::new(Seed(seed), Shape { most_loops: 1, ..shape() });
            lose_power_with_one_behind(sim, secs(1), ms(700));
            sim.finish();
        })
    };
    let late = (0..100).filter(is_late).count();
    assert!(late <= 32, "{late} runs of 100");
}

/// Only some timings show it.
#[test]
#[flotilla_known_issue::known_issue("restart-of-all", stalls_up_to = 9, sometimes)]
fn vouching_resumes_writes_on_slower_disks_with_several_loops_too() {
    let shape = Shape { workers: &[1, 2, 2, 3, 4, 4, 5, 8], ..shape() };
    all_lose_power_with_one_behind(secs(1), ms(700), shape);
}
