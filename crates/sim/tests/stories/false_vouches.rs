//! A and B acknowledge writes while C is away. A stops, and an image of B from before them is vouched for.
//! However A's copy then comes to be replaced, A says so first.

use flotilla_sim::{Change, Fault, Quality, Rare, Restore, Seed, Shape, Sim, ms, secs};
use flotilla_types::{Mutation, NodeId};

use crate::disks::bounce;
use crate::open_outages::{outrun_the_log, with_a_short_log};
use crate::reboots::next_position;
use crate::{ROOM, append, append_many, cast, tell};

const LOST: &str = "lost to the vouch";

/// Returns A, B and C. A logs the commit of a write only with the next.
fn lose(sim: &mut Sim, writes: usize) -> [NodeId; 3] {
    let [a, b, c] = cast(sim, ROOM);
    let absence = sim.inject(Fault::Kill(c));
    sim.run_for(secs(2));
    sim.back_up(b);
    (0..writes).for_each(|_| append(sim, ROOM, LOST));
    sim.inject(Fault::Kill(a));
    bounce(sim, Fault::Restore(b, Restore::Blocks));
    sim.heal(&absence);
    sim.run_for(secs(2));
    sim.map().clone().shards().for_each(|shard| sim.allow_divergence(shard));
    sim.vouch(b);
    sim.run_for(secs(5));
    assert!(sim.read_log(ROOM).is_empty());
    [a, b, c]
}

/// Returns the nodes that take their places.
fn rebuild_elsewhere(sim: &mut Sim, nodes: &[NodeId]) -> Vec<NodeId> {
    let mut newcomers = Vec::new();
    for &node in nodes {
        newcomers.push(sim.map().next_node_id());
        assert!(sim.change(Change::Join) && sim.change(Change::Dead(node)));
        sim.run_for(secs(15));
    }
    newcomers
}

fn bring_back(sim: &mut Sim, node: NodeId) {
    sim.heal(&Fault::Kill(node));
    sim.run_for(secs(20));
}

fn times_given_up(sim: &Sim, node: NodeId) -> usize {
    let writes = sim.alarms.given_up.iter().filter(|it| it.0 == node);
    let is_lost = |it: &&Mutation| matches!(it, Mutation::Append { record, .. } if record == LOST);
    writes.flat_map(|it| &it.1.mutations).filter(is_lost).count()
}

/// `meanwhile` is given A, B and C. Unless something else replaces A's log, an append does.
fn the_last_write_is_given_up(
    shape: Shape,
    by: Option<Rare>,
    meanwhile: impl Fn(&mut Sim, [NodeId; 3]),
) {
    for (seed, shape) in shape.tellings() {
        let sim = &mut Sim::new(seed, shape);
        let nodes @ [a, ..] = lose(sim, 1);
        meanwhile(sim, nodes);
        let ways =
            [Rare::Rebased, Rare::SnapshotInstalled].map(|it| (it, sim.coverage().count(it)));
        bring_back(sim, a);
        let way = ways.into_iter().find(|&(way, before)| sim.coverage().count(way) > before);
        assert_eq!(way.map(|it| it.0), by, "the story has gone another way");
        assert_eq!(times_given_up(sim, a), 1, "{seed:?}");
        append(sim, ROOM, "it still serves");
        sim.leave_unjudged();
    }
}

#[test]
fn the_last_write_before_a_false_vouch_is_saved_before_an_append_replaces_it() {
    the_last_write_is_given_up(Shape::plain(3, 1), None, |_, _| ());
}

#[test]
fn the_last_write_before_a_false_vouch_is_saved_before_a_snapshot_replaces_it() {
    the_last_write_is_given_up(with_a_short_log(), Some(Rare::SnapshotInstalled), |sim, _| {
        outrun_the_log(sim);
    });
}

#[test]
fn the_last_write_before_a_false_vouch_is_saved_before_a_rebase_replaces_it() {
    the_last_write_is_given_up(with_a_short_log(), Some(Rare::Rebased), |sim, [a, b, c]| {
        outrun_the_log(sim);
        sim.inject(Fault::SlowCatchUp(a, secs(10_000)));
        sim.inject(Fault::Kill(if sim.leader(ROOM) == Some(b) { c } else { b }));
    });
}

#[test]
fn the_last_write_before_a_false_vouch_is_saved_before_its_replica_is_removed() {
    for (seed, shape) in Shape::plain(3, 1).tellings() {
        let sim = &mut Sim::new(seed, shape);
        let [a, ..] = lose(sim, 1);
        rebuild_elsewhere(sim, &[a]);
        bring_back(sim, a);
        assert!(sim.host(a).unwrap().shard_report(ROOM).is_none());
        assert_eq!(times_given_up(sim, a), 1, "{seed:?}");
        sim.leave_unjudged();
    }
}

#[test]
fn a_copy_with_the_writes_of_a_false_vouch_outlasts_a_rebuild_of_its_shard() {
    for (seed, shape) in Shape::plain(3, 1).tellings() {
        let sim = &mut Sim::new(seed, shape);
        let [a, ..] = lose(sim, 3);
        rebuild_elsewhere(sim, &[a]);
        for starts in 1..=2 {
            bring_back(sim, a);
            assert_eq!(sim.alarms.split, [(a, ROOM)].repeat(starts), "{seed:?}");
            assert!(sim.host(a).unwrap().shard_report(ROOM).is_some_and(|it| it.fenced));
            assert!(sim.peek_log(a, ROOM).unwrap().len() >= 2);
            sim.inject(Fault::Kill(a));
        }
        sim.leave_unjudged();
    }
}

/// Its group sends the snapshot to a successor of A's replica, and so asks that replica nothing.
#[test]
fn the_split_of_a_false_vouch_is_announced_though_the_shard_has_left_and_comes_back() {
    for (seed, shape) in Shape::plain(3, 1).tellings() {
        let sim = &mut Sim::new(seed, shape);
        let [a, b, _] = lose(sim, 3);
        let newcomers = rebuild_elsewhere(sim, &[a]);
        assert!(sim.change(Change::Resume(a)) && sim.change(Change::Leave(newcomers[0])));
        sim.inject(Fault::partition(&[a], &[b]));
        sim.run_for(secs(2));
        bring_back(sim, a);
        sim.heal_all();
        sim.run_for(secs(20));
        assert!(sim.alarms.split.contains(&(a, ROOM)), "{seed:?}");
        sim.leave_unjudged();
    }
}

/// B has left, so that A's stamp of it convicts nobody. C may yet be the one to find the split, and then A keeps its copy.
#[test]
fn the_split_of_a_false_vouch_is_announced_whichever_frames_are_lost() {
    let mut replaced = 0;
    for seed in (0..30).map(Seed) {
        let sim = &mut Sim::new(seed, with_a_short_log());
        let [a, b, _] = lose(sim, 3);
        assert!(sim.change(Change::Join) && sim.change(Change::Leave(b)));
        sim.run_for(secs(10));
        sim.inject(Fault::Kill(b));
        outrun_the_log(sim);
        let lossy = Quality { live_delay: ms(1), bulk_delay: ms(1), loss: 0.4 };
        sim.inject(Fault::BadNetwork(a, lossy));
        bring_back(sim, a);
        sim.heal(&Fault::BadNetwork(a, lossy));
        sim.run_for(secs(10));
        let is_replaced = sim.host(a).unwrap().shard_report(ROOM).unwrap().last_term > 1 << 10;
        let is_told = |it: &(NodeId, _)| it.1 == ROOM && (it.0 == a || !is_replaced);
        assert!(sim.alarms.split.iter().any(is_told), "{seed:?}");
        replaced += u32::from(is_replaced);
        sim.leave_unjudged();
    }
    assert!(replaced >= 10, "its copy was replaced in only {replaced} runs");
}

/// C's process runs throughout, and so sees no sign that the shard has gone back.
#[test]
fn a_shard_skips_after_a_vouch_though_another_of_its_nodes_has_stayed_up() {
    tell(Shape::plain(3, 1), |sim| {
        let ([a, b, _], before) = (cast(sim, ROOM), next_position(sim));
        sim.run_for(secs(1));
        sim.inject(Fault::Kill(a));
        bounce(sim, Fault::PowerLoss(b));
        sim.vouch_after_refusal(ROOM);
        assert!(next_position(sim) - before > flotilla_shard::LEAST_SKIP, "it did not skip");
    });
}

/// The restart comes before the leap is due, while it is being synced, or afterwards.
#[test]
fn a_slow_node_that_restarts_before_the_election_makes_the_leap_of_its_vouch_all_the_same() {
    let mut restarts_with_proof = 0;
    for moment in 0..20 {
        let sim = &mut Sim::new(Seed(moment), Shape::plain(3, 1));
        let [a, b, c] = cast(sim, ROOM);
        sim.inject(Fault::Kill(a));
        sim.inject(Fault::SlowDisk(b, ms(700)));
        bounce(sim, Fault::PowerLoss(b));
        sim.run_for(secs(5));
        let cut = sim.inject(Fault::partition(&[b], &[c]));
        sim.vouch(b);
        sim.run_for(ms(10 + 100 * moment));
        bounce(sim, Fault::Kill(b));
        sim.heal(&cut);
        sim.run_for(secs(10));
        if sim.host(b).unwrap().condition().unproved {
            sim.vouch(b);
            sim.run_for(secs(10));
        } else {
            restarts_with_proof += 1;
        }
        append(sim, ROOM, "after the vouch");
        let term = sim.host(c).unwrap().shard_report(ROOM).unwrap().last_term;
        assert!(term > 1 << 10, "it was elected in term {term}, with seed {moment}");
        sim.finish();
    }
    assert!(restarts_with_proof >= 5, "the vouch outlasted only {restarts_with_proof} restarts");
}

#[test]
fn a_write_that_a_true_vouch_passes_over_keeps_no_replica_from_serving() {
    tell(Shape::plain(3, 1), |sim| {
        let [a, b, c] = cast(sim, ROOM);
        let losses = [b, c].map(|node| sim.inject(Fault::PowerLoss(node)));
        let write = sim.new_append(ROOM, LOST);
        sim.send_to(a, write);
        sim.run_for(ms(50));
        sim.inject(Fault::Kill(a));
        losses.iter().for_each(|loss| sim.heal(loss));
        sim.vouch_after_refusal(ROOM);
        append_many(sim, ROOM, 3);
        sim.inject(Fault::Kill(b));
        sim.heal(&Fault::Kill(a));
        assert!(sim.expect_progress());
        assert_eq!(times_given_up(sim, a), 1);
    });
}
