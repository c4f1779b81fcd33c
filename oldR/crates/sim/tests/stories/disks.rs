//! Disks that come back old, moved or damaged.

use flotilla_known_issue::known_issue;
use flotilla_sim::{Change, EngineLoss, Fault, Rare, Restore, Seed, Shape, Sim, ms, secs};
use flotilla_types::NodeId;

use crate::{ROOM, append, append_many, cast, tell};

#[derive(Clone, Copy, PartialEq)]
enum Copied {
    BeforeTheCut,
    AfterTheCut,
}

pub fn bounce(sim: &mut Sim, fault: Fault) {
    sim.inject(fault.clone());
    sim.heal(&fault);
}

/// Breaks its connections too, or what is sent meanwhile would only be late.
fn cut_off(sim: &mut Sim, node: NodeId) -> Fault {
    let cut = sim.inject(sim.isolation(node));
    sim.nodes().into_iter().for_each(|peer| bounce(sim, Fault::Reset(node, peer)));
    cut
}

fn assert_refuses(sim: &mut Sim) {
    let write = sim.new_append(ROOM, "too soon");
    assert!(sim.call(write).is_err());
    assert!(sim.read(sim.whole_log(ROOM)).is_err());
}

/// C is cut off while A and B commit. A stops, B goes back in time, and C returns. Told for each
/// choice of leader, and with A both killed and without power.
fn the_shard_waits_for_a(shape: Shape, copied: Copied, how: Restore) {
    for (leader, crash) in
        (0..3).flat_map(|n| [(n, Fault::Kill as fn(_) -> _), (n, Fault::PowerLoss)])
    {
        tell(shape.clone(), |sim| {
            let mut nodes = cast(sim, ROOM);
            nodes.swap(0, leader);
            let [a, b, c] = nodes;
            sim.back_up(b);
            append(sim, ROOM, "on all three");
            sim.run_for(ms(500));
            let cut = cut_off(sim, c);
            if copied == Copied::AfterTheCut {
                sim.back_up(b);
            }
            append(sim, ROOM, "on a and b");
            // A neighbour outside the group hears of it with the next beat.
            sim.run_for(if shape.nodes > 3 { ms(200) } else { ms(0) });
            let stop = sim.inject(crash(a));
            bounce(sim, Fault::Restore(b, how));
            sim.heal(&cut);
            assert_refuses(sim);

            sim.heal(&stop);
            assert_eq!(sim.read_log(ROOM), ["on all three", "on a and b"]);
        });
    }
}

#[test]
fn a_restored_directory_makes_no_majority_with_one_that_missed_writes() {
    the_shard_waits_for_a(Shape::plain(3, 2), Copied::BeforeTheCut, Restore::Files);
    the_shard_waits_for_a(Shape::plain(3, 2), Copied::AfterTheCut, Restore::Files);
}

#[test]
fn a_block_level_rollback_is_caught_by_the_peer_that_holds_a_later_stamp() {
    the_shard_waits_for_a(Shape::plain(3, 2), Copied::BeforeTheCut, Restore::Blocks);
}

#[test]
fn a_block_level_rollback_is_caught_by_a_neighbour_from_outside_the_group() {
    the_shard_waits_for_a(Shape::plain(5, 20), Copied::AfterTheCut, Restore::Blocks);
}

#[test]
fn two_stale_replicas_cannot_outrun_a_witness_that_is_slow_to_answer() {
    tell(Shape::plain(5, 20), |sim| {
        let [a, b, c] = cast(sim, ROOM);
        let cut = cut_off(sim, c);
        sim.back_up(b);
        append(sim, ROOM, "on a and b");
        sim.run_for(secs(1));
        let stop = sim.inject(Fault::Kill(a));
        let outsiders = sim.nodes().into_iter().filter(|node| ![a, b, c].contains(node));
        let pauses: Vec<_> = outsiders.map(|node| sim.inject(Fault::Pause(node))).collect();
        sim.heal(&cut);
        bounce(sim, Fault::Restore(b, Restore::Blocks));
        sim.run_for(ms(700));
        assert_eq!(sim.leader(ROOM), None);

        pauses.iter().for_each(|pause| sim.heal(pause));
        assert_refuses(sim);
        sim.heal(&stop);
        assert_eq!(sim.read_log(ROOM), ["on a and b"]);
    });
}

#[test]
fn a_rejoining_replica_enters_the_latest_term_with_its_vote_spent() {
    tell(Shape::plain(3, 2), |sim| {
        let [moved, ..] = cast(sim, ROOM);
        let absence = sim.inject(Fault::Move(moved));
        append(sim, ROOM, "in a later term");
        sim.heal(&absence);
        sim.run_for(secs(1));

        let pledge = |node| sim.host(node).unwrap().pledge(ROOM).unwrap();
        let term = pledge(sim.leader(ROOM).unwrap()).term;
        assert_eq!((pledge(moved).term, pledge(moved).voted_for), (term, Some(moved)));
    });
}

#[test]
fn a_rejoining_replica_confirms_no_read_until_it_knows_the_latest_term() {
    tell(Shape::plain(3, 2), |sim| {
        let [_, b, c] = cast(sim, ROOM);
        sim.inject(Fault::partition(&[b], &[c]));
        bounce(sim, Fault::Move(b));
        sim.run_for(secs(3));
        assert!(sim.read(sim.whole_log(ROOM)).is_ok());

        // For all that A can tell, C leads a later term with a vote that B has forgotten.
        sim.inject(sim.isolation(c));
        assert!(sim.read(sim.whole_log(ROOM)).is_err());
    });
}

/// A loses power before it has saved B's stamp, so nobody can convict B. It returns for just long
/// enough to tell B of its log, at some of these moments.
#[test]
fn a_rejoining_replica_votes_only_for_the_best_log_that_it_was_told_of() {
    for moment in 0..100 {
        let mut sim = Sim::new(Seed(moment), Shape::plain(3, 1));
        let [a, b, c] = cast(&sim, ROOM);
        let cut = cut_off(&mut sim, c);
        sim.run_for(secs(2));
        sim.back_up(b);
        append(&mut sim, ROOM, "on a and b");
        let outage = sim.inject(Fault::PowerLoss(a));
        bounce(&mut sim, Fault::Restore(b, Restore::Files));
        sim.heal(&cut);
        sim.run_for(secs(3));
        sim.heal(&outage);
        sim.run_for(ms(moment) / 10);
        sim.inject(Fault::Kill(a));
        // The end of the run judges this read, if it is answered.
        _ = sim.read(sim.whole_log(ROOM));
        sim.finish();
    }
}

#[test]
fn a_witness_still_convicts_once_its_stamp_is_in_a_checkpoint_alone() {
    tell(Shape::plain(3, 2), |sim| {
        let [a, b, c] = cast(sim, ROOM);
        sim.back_up(b);
        append(sim, ROOM, "on all three");
        sim.run_for(ms(500));
        let restore = sim.inject(Fault::Restore(b, Restore::Blocks));
        append_many(sim, ROOM, 100);
        [a, c].into_iter().for_each(|node| bounce(sim, Fault::Kill(node)));
        sim.heal(&restore);
        sim.run_for(secs(5));
        assert_eq!(sim.coverage().count(Rare::Convicted), 1);
    });
}

#[test]
fn strict_rejoin_makes_a_rollback_safe_without_a_witness() {
    let shape = Shape { strict_rejoin: true, ..Shape::plain(3, 2) };
    the_shard_waits_for_a(shape, Copied::AfterTheCut, Restore::Blocks);
}

#[test]
fn a_stamp_file_makes_a_rollback_safe_without_a_witness() {
    let shape = Shape { stamp_file: true, ..Shape::plain(3, 2) };
    the_shard_waits_for_a(shape, Copied::AfterTheCut, Restore::Blocks);
}

/// It also shows that the stories above can fail. A simulated node has no stamp outside its volume, so
/// this stands as well for a volume whose stamp is gone, or has gone back as far in a power loss.
#[test]
#[known_issue("A machine that is rolled back or cloned with no witness in reach loses writes")]
fn without_either_a_rollback_that_nobody_in_reach_witnessed_is_safe_too() {
    the_shard_waits_for_a(Shape::plain(3, 2), Copied::AfterTheCut, Restore::Blocks);
}

#[test]
#[known_issue("A machine that is rolled back or cloned with no witness in reach loses writes")]
fn two_machines_that_are_rolled_back_together_wait_for_the_third() {
    tell(Shape::plain(3, 1), |sim| {
        let [a, b, c] = cast(sim, ROOM);
        [b, c].into_iter().for_each(|node| sim.back_up(node));
        append(sim, ROOM, "since the copies");
        let stop = sim.inject(Fault::Kill(a));
        let restores = [b, c].map(|node| sim.inject(Fault::Restore(node, Restore::Blocks)));
        restores.iter().for_each(|restore| sim.heal(restore));
        assert_refuses(sim);
        sim.heal(&stop);
    });
}

#[test]
fn a_witness_that_was_out_of_reach_convicts_a_running_node() {
    tell(Shape::plain(3, 2), |sim| {
        let [a, b, c] = cast(sim, ROOM);
        sim.back_up(b);
        append(sim, ROOM, "on all three");
        sim.run_for(ms(500));
        let cut = sim.inject(Fault::partition(&[b], &[a, c]));
        bounce(sim, Fault::Restore(b, Restore::Blocks));
        sim.run_for(secs(5));
        assert_eq!(sim.coverage().count(Rare::Convicted), 0);

        sim.heal(&cut);
        sim.wait_until_settled();
        assert_eq!(sim.coverage().count(Rare::Convicted), 1);
    });
}

#[test]
fn moving_every_directory_keeps_every_life_and_every_write() {
    tell(Shape::plain(5, 20), |sim| {
        sim.start_load();
        sim.run_for(ms(700));
        let moves: Vec<_> =
            sim.nodes().into_iter().map(|node| sim.inject(Fault::Move(node))).collect();
        moves.iter().for_each(|fault| sim.heal(fault));
        sim.run_for(secs(3));
        assert_eq!(sim.coverage().count(Rare::RejoinedStrictly), 5);
        assert!(sim.expect_progress());
    });
}

#[test]
fn a_moved_node_rejoins_groups_whose_other_members_have_all_changed() {
    tell(Shape::plain(3, 4), |sim| {
        let moved = sim.inject(Fault::Move(NodeId(1)));
        for leaver in [2, 3].map(NodeId) {
            assert!(sim.change(Change::Join) && sim.change(Change::Leave(leaver)));
            assert!(sim.run_until(ms(100), secs(60), |sim| !sim.nodes().contains(&leaver)));
        }
        sim.heal(&moved);
        sim.wait_until_settled();
        sim.inject(Fault::Kill(NodeId(4)));
        append(sim, ROOM, "needs the moved node");
    });
}

#[test]
fn a_moved_node_rejoins_peers_that_it_last_knew_as_learners() {
    tell(Shape::plain(3, 1), |sim| {
        // Each newcomer is paused before it can be promoted.
        let pauses = [(2, 4), (3, 5)].map(|(leaver, newcomer)| {
            assert!(sim.change(Change::Join) && sim.change(Change::Leave(NodeId(leaver))));
            let is_learner = |sim: &mut Sim| {
                sim.replicas(ROOM).any(|(_, it)| it.learners.contains(&NodeId(newcomer)))
            };
            assert!(sim.run_until(ms(1) / 10, secs(60), is_learner));
            sim.inject(Fault::Pause(NodeId(newcomer)))
        });
        append(sim, ROOM, "with two learners");
        sim.run_for(secs(2));
        let moved = sim.inject(Fault::Move(NodeId(1)));
        pauses.iter().for_each(|pause| sim.heal(pause));
        assert!(sim.run_until(ms(100), secs(60), |sim| sim.nodes().len() == 3));
        sim.heal(&moved);
        sim.wait_until_settled();
    });
}

#[test]
fn after_all_lose_power_any_two_resume_without_the_third() {
    for absent in (1..=3).map(NodeId) {
        tell(Shape { stamp_file: true, ..Shape::plain(3, 6) }, |sim| {
            sim.burst(200, ms(600));
            sim.run_for(ms(300));
            sim.cut_power_everywhere();
            for node in sim.nodes().into_iter().filter(|&node| node != absent) {
                sim.heal(&Fault::PowerLoss(node));
            }
            assert!(sim.expect_progress());
        });
    }
}

#[test]
fn damage_to_any_file_of_one_node_heals_unaided() {
    for attempt in 0..20 {
        tell(Shape::plain(3, 4), |sim| {
            sim.burst(100, ms(500));
            sim.run_for(ms(300 + attempt));
            bounce(sim, Fault::Damage(NodeId(2)));
        });
    }
}

#[test]
fn a_replica_that_came_by_snapshot_is_not_made_empty_when_its_engine_is_lost() {
    for how in [EngineLoss::Deleted, EngineLoss::Restored, EngineLoss::MixedUp(NodeId(1))] {
        tell(Shape::plain(3, 1), |sim| {
            append(sim, ROOM, "before the move");
            let newcomer = NodeId(4);
            assert!(sim.change(Change::Join));
            sim.back_up(newcomer);
            assert!(sim.change(Change::Leave(NodeId(2))));
            sim.wait_until_settled();

            bounce(sim, Fault::LoseEngine(newcomer, how));
            sim.wait_until_settled();
            sim.inject(Fault::Kill(NodeId(1)));
            assert_eq!(sim.read_log(ROOM), ["before the move"]);
            assert_eq!(sim.coverage().count(Rare::DamageFound), 1);
        });
    }
}

#[test]
fn the_scrub_replaces_a_replica_that_has_diverged_even_if_it_leads() {
    let mut shape = Shape::plain(3, 2);
    shape.config.scrub_interval = Some(secs(30));
    for victim in 0..2 {
        tell(shape.clone(), |sim| {
            let victim = cast(sim, ROOM)[victim];
            let absence = sim.inject(Fault::Kill(victim));
            append(sim, ROOM, "the truth");
            sim.garble(victim, "the truth");
            sim.heal(&absence);
            sim.wait_until_settled();
            sim.garble(victim, "nothing more");

            let found = |sim: &mut Sim| sim.coverage().count(Rare::ScrubMismatch) > 0;
            assert!(sim.run_until(ms(100), secs(60), found));
            sim.run_for(secs(70));
            assert_eq!(sim.coverage().count(Rare::ScrubMismatch), 1);
            assert_eq!(sim.read_log(ROOM), ["the truth"]);
        });
    }
}
