//! The bytes of what was removed leave every file, and no node says so before they have.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use bytes::Bytes;
use flotilla_multiraft::{Holdup, StopReason};
use flotilla_sim::{
    Change, Detail, FIRST_PURGING_SEED, Fault, Seed, Shape, Sim, ms, run_seed, secs,
};
use flotilla_types::{Mutation, NodeId, ShardId, WallTime};

use crate::log_only::leave_behind;
use crate::{ROOM, append, cast, each_seed};

const LIMIT: Duration = Duration::from_secs(30);
const DAY: Duration = Duration::from_secs(86_400);
const OTHER_ROOM: ShardId = ShardId(1);

fn purging(nodes: u32, erase_within: Duration) -> Shape {
    Shape { erase_within: Some(erase_within), ..Shape::plain(nodes, 2) }
}

/// Compression leaves it as it is.
fn secret(name: &str) -> Bytes {
    let word = |place| {
        let mut hasher = DefaultHasher::new();
        (name, place).hash(&mut hasher);
        hasher.finish().to_le_bytes()
    };
    (0..8).flat_map(word).collect()
}

fn holds(sim: &Sim, node: NodeId, name: &str) -> bool {
    sim.files_hold(node, &secret(name)[8..56])
}

fn write(sim: &mut Sim, shard: ShardId, mutation: Mutation) -> u64 {
    let write = sim.new_write(sim.partition_in(shard), Vec::new(), vec![mutation]);
    sim.call(write).unwrap()[0].version
}

fn add(sim: &mut Sim, shard: ShardId, name: &'static str) -> u64 {
    write(sim, shard, Mutation::Append { log: name.into(), record: secret(name) })
}

/// Returns a time by which it was certainly done, on any node's clock.
fn erase(sim: &mut Sim, shard: ShardId, name: &'static str, position: u64) -> WallTime {
    write(sim, shard, Mutation::Erase { log: name.into(), position });
    sim.true_time() + ms(100)
}

/// Runs until all of `nodes` say that they have purged past `time`, and searches each as soon as it does.
fn await_purge(sim: &mut Sim, nodes: &[NodeId], time: WallTime, names: &[&str], limit: Duration) {
    let mut left = nodes.to_vec();
    let is_done = |sim: &mut Sim| {
        let says_so =
            |node: &mut NodeId| sim.purge_status(*node).and_then(|it| it.through) > Some(time);
        for node in left.extract_if(.., says_so) {
            names.iter().for_each(|it| assert!(!holds(sim, node, it), "node {node} has {it}"));
        }
        left.is_empty()
    };
    assert!(sim.run_until(ms(100), limit, is_done), "{:?}", sim.purge_status(left[0]));
}

#[test]
fn every_kind_of_removal_leaves_the_files_of_an_idle_cluster_in_time_though_nodes_restart() {
    for restarts in [false, true] {
        each_seed(purging(3, LIMIT), |sim| {
            use Mutation::*;
            let logs = ["erased", "replaced", "trimmed", "dropped", "aged", "kept"];
            let keys = ["deleted", "overwritten", "prefixed"];
            let [erased, replaced, trimmed, ..] = logs.map(|name| add(sim, ROOM, name));
            _ = keys.map(|it| write(sim, ROOM, Put { key: it.into(), value: secret(it) }));
            let twice = write(sim, ROOM, Append { log: "replaced".into(), record: "first".into() });
            let replace = |position, record| Replace { log: "replaced".into(), position, record };
            write(sim, ROOM, replace(twice, secret("replaced again")));
            add(sim, OTHER_ROOM, "in a dropped partition");
            write(
                sim,
                ROOM,
                PutWithTtl { key: "lapsed".into(), value: secret("lapsed"), ttl: secs(10) },
            );
            let more = ["replaced again", "in a dropped partition", "lapsed"];
            let (names, nodes) = ([&logs[..5], &keys, &more].concat(), sim.nodes());
            assert!(sim.purge(&nodes, secs(9)));
            assert!(nodes.iter().all(|&node| names.iter().all(|it| holds(sim, node, it))));

            write(sim, ROOM, SetMaxAge { log: "aged".into(), max_age: Some(secs(1)) });
            sim.run_for(secs(10));
            for mutation in [
                replace(replaced, "new".into()),
                replace(twice, "new".into()),
                Trim { log: "trimmed".into(), before: trimmed + 1 },
                DropLog { log: "dropped".into() },
                Delete { key: "deleted".into() },
                Put { key: "overwritten".into(), value: "new".into() },
                DropKeys { prefix: "pre".into() },
            ] {
                write(sim, ROOM, mutation);
            }
            write(sim, OTHER_ROOM, DropPartition);
            let time = erase(sim, ROOM, "erased", erased);
            for &node in nodes.repeat(2).iter().filter(|_| restarts) {
                let crash = sim.inject(Fault::Kill(node));
                sim.heal(&crash);
                sim.run_for(secs(3));
            }
            await_purge(sim, &nodes, time, &names, time + LIMIT - sim.true_time());
            sim.cut_power_everywhere();
            for node in nodes {
                assert!(holds(sim, node, "kept") && !names.iter().any(|it| holds(sim, node, it)));
            }
        });
    }
}

#[test]
fn a_node_that_missed_a_removal_claims_no_purge_until_it_has_applied_it_and_is_overdue_meanwhile() {
    for place in [0, 1] {
        each_seed(purging(3, LIMIT), |sim| {
            let (position, away) = (add(sim, ROOM, "erased"), cast(sim, ROOM)[place]);
            sim.run_for(secs(1));
            let cut = sim.inject(sim.isolation(away));
            let time = erase(sim, ROOM, "erased", position);
            sim.run_for(2 * LIMIT);
            for node in sim.nodes() {
                let status = sim.purge_status(node).unwrap();
                let signs = [
                    holds(sim, node, "erased"),
                    status.through < Some(time),
                    !status.overdue.is_zero(),
                    status.holdup.is_some(),
                ];
                assert_eq!(signs, [node == away; 4], "{status:?}");
            }
            sim.heal(&cut);
            await_purge(sim, &[away], time, &["erased"], LIMIT);
        });
    }
}

#[test]
fn a_snapshot_from_before_a_removal_takes_back_what_its_receiver_had_claimed_even_after_a_crash() {
    each_seed(purging(4, DAY).with_checkpoints_of(32 << 10), |sim| {
        let ([.., leaving], nodes) = (cast(sim, ROOM), sim.nodes());
        let spare = *nodes.iter().find(|it| !sim.map().replicas(ROOM).contains(it)).unwrap();
        let put = |key: String, value| Mutation::Put { key: key.into(), value };
        write(sim, ROOM, put("a".into(), secret("deleted")));
        (0..150).for_each(|it| _ = write(sim, ROOM, put(format!("b{it}"), vec![it; 2000].into())));
        sim.run_for(secs(1));
        let slowness = sim.inject(Fault::SlowCatchUp(spare, secs(2)));
        assert!(sim.purge(&[spare], secs(20)));
        assert!(sim.purge_status(spare).unwrap().through.is_some());

        assert!(sim.change(Change::Dead(leaving)));
        assert!(sim.run_until(ms(100), secs(60), |sim| holds(sim, spare, "deleted")));
        assert!(sim.host(spare).unwrap().shard_report(ROOM).is_none(), "it is half received");
        write(sim, ROOM, Mutation::Delete { key: "a".into() });
        let crash = sim.inject(Fault::Kill(spare));
        let cut = sim.inject(sim.isolation(spare));
        sim.heal(&crash);
        sim.run_for(secs(2));
        assert_eq!(sim.purge_status(spare).unwrap().through, None);

        [cut, slowness].iter().for_each(|fault| sim.heal(fault));
        let has_left = |sim: &mut Sim| sim.replicas(ROOM).all(|(node, _)| node != leaving);
        assert!(sim.run_until(ms(100), secs(60), has_left));
        let nodes = Vec::from_iter(nodes.into_iter().filter(|&it| it != leaving));
        assert!(sim.purge(&nodes, secs(20)));
        assert!(!nodes.iter().any(|&node| holds(sim, node, "deleted")));
    });
}

#[test]
fn a_snapshot_that_is_wholly_on_the_wire_when_a_purge_ends_brings_nothing_back() {
    each_seed(purging(4, DAY), |sim| {
        let ([leader, _, leaving], nodes) = (cast(sim, ROOM), sim.nodes());
        let spare = *nodes.iter().find(|it| !sim.map().replicas(ROOM).contains(it)).unwrap();
        write(sim, ROOM, Mutation::Put { key: "a".into(), value: secret("deleted") });
        let slowness = sim.inject(Fault::SlowCatchUp(spare, DAY));
        assert!(sim.change(Change::Dead(leaving)));
        sim.run_for(secs(3));
        assert!(sim.host(leader).unwrap().counters().snapshots_sent > 0);

        write(sim, ROOM, Mutation::Delete { key: "a".into() });
        assert!(sim.purge(&nodes, secs(60)));
        sim.heal(&slowness);
        let has_moved = |sim: &mut Sim| {
            assert!(!holds(sim, spare, "deleted"));
            sim.replicas(ROOM).all(|(node, _)| node != leaving)
        };
        assert!(sim.run_until(ms(100), secs(60), has_moved));
    });
}

#[test]
fn a_replica_that_cannot_be_repaired_keeps_its_bytes_and_its_node_says_why() {
    each_seed(purging(3, LIMIT), |sim| {
        append(sim, ROOM, "kept");
        let (position, [leader, damaged, _]) = (add(sim, ROOM, "erased"), cast(sim, ROOM));
        let slowness = sim.inject(Fault::SlowCatchUp(damaged, secs(3600)));
        sim.stop_replica(damaged, ROOM, StopReason::Damaged);
        sim.run_for(secs(3));
        let in_tail = add(sim, ROOM, "in its tail");
        erase(sim, ROOM, "in its tail", in_tail);
        let time = erase(sim, ROOM, "erased", position);
        sim.run_for(LIMIT + secs(5));
        let status = sim.purge_status(damaged).unwrap();
        // Damage puts all of the node's replicas in quarantine: both shards' and the directory's.
        assert_eq!(status.holdup, Some(Holdup::Replicas { count: 3, first: ROOM }));
        assert!(!status.overdue.is_zero() && status.through < Some(time));
        assert!(holds(sim, damaged, "erased"));
        assert!(!holds(sim, leader, "erased") && !holds(sim, leader, "in its tail"));

        sim.heal(&slowness);
        await_purge(sim, &sim.nodes(), time, &["erased", "in its tail"], LIMIT);
        assert_eq!(sim.read_log(ROOM), ["kept"]);
    });
}

#[test]
fn a_log_only_voter_keeps_its_bytes_until_it_is_complete_and_its_node_says_why() {
    each_seed(purging(3, LIMIT), |sim| {
        append(sim, ROOM, "kept");
        let (position, [gone, complete, log_only]) = (add(sim, ROOM, "erased"), cast(sim, ROOM));
        let slowness = leave_behind(sim, log_only);
        sim.inject(Fault::Kill(gone));
        let in_tail = add(sim, ROOM, "in its tail");
        erase(sim, ROOM, "in its tail", in_tail);
        let time = erase(sim, ROOM, "erased", position);
        sim.run_for(LIMIT + secs(5));
        assert!(sim.host(log_only).unwrap().shard_report(ROOM).unwrap().log_only.is_some());
        let status = sim.purge_status(log_only).unwrap();
        assert!(matches!(status.holdup, Some(Holdup::Replicas { first: ROOM, .. })));
        assert!(!status.overdue.is_zero() && status.through < Some(time));
        assert!(holds(sim, log_only, "in its tail"));

        sim.heal(&slowness);
        await_purge(sim, &[complete, log_only], time, &["erased", "in its tail"], LIMIT);
        assert_eq!(sim.read_log(ROOM).len(), 101);
    });
}

#[test]
fn what_was_set_aside_holds_a_purge_up_until_the_node_is_reached() {
    what_was_set_aside_holds_a_purge_up(|sim, damaged| sim.isolation(damaged));
}

#[test]
fn what_was_set_aside_holds_a_purge_up_until_the_node_has_caught_up() {
    what_was_set_aside_holds_a_purge_up(|_, damaged| Fault::SlowCatchUp(damaged, secs(3600)));
}

fn what_was_set_aside_holds_a_purge_up(hindrance: impl Fn(&Sim, NodeId) -> Fault) {
    let mut shape = purging(3, DAY).with_checkpoints_of(1 << 20);
    shape.config.checkpoint_interval = DAY;
    each_seed(shape, |sim| {
        let (position, [_, damaged, _]) = (add(sim, ROOM, "erased"), cast(sim, ROOM));
        for record in ["first", "spoilt batch", "later"] {
            append(sim, ROOM, record);
            sim.run_for(ms(100));
        }
        erase(sim, ROOM, "erased", position);
        sim.run_for(ms(100));
        let crash = sim.inject(Fault::Kill(damaged));
        sim.damage_batch(damaged, b"spoilt batch");
        let hindrance = sim.inject(hindrance(sim, damaged));
        sim.heal(&crash);
        sim.run_for(secs(5));
        assert!(sim.host(damaged).unwrap().counters().quarantined > 0);
        assert!(!sim.purge(&[damaged], secs(20)) && holds(sim, damaged, "erased"));

        sim.heal(&hindrance);
        assert!(sim.purge(&[damaged], secs(60)) && !holds(sim, damaged, "erased"));
    });
}

#[test]
fn no_seed_that_purges_under_faults_leaves_its_secret_behind() {
    for seed in (FIRST_PURGING_SEED + 10_003..).step_by(4).take(20) {
        run_seed(Seed(seed), Detail::Nothing);
    }
}

#[test]
fn a_purge_that_has_time_waits_for_a_copy_that_a_move_left_behind() {
    let mut shape = purging(4, secs(600));
    shape.config.keep_moved_for = secs(35);
    let sim = &mut Sim::new(Seed(1), shape);
    let ([_, _, old], position) = (cast(sim, ROOM), add(sim, ROOM, "moved"));
    let is_kept = |sim: &mut Sim| sim.host(old).unwrap().report().departed_behind.contains(&ROOM);
    // The next round begins 400 s after the last.
    let round = |sim: &mut Sim| sim.host(old).unwrap().condition().purge.round;
    let first = round(sim);
    assert!(sim.run_until(secs(1), secs(500), |sim| round(sim) != first));
    sim.run_for(secs(385));
    let before = round(sim);
    assert!(sim.change(Change::Dead(old)));
    sim.run_for(secs(10));
    erase(sim, ROOM, "moved", position);
    sim.run_for(secs(20));
    assert!(round(sim) != before && is_kept(sim), "it was deleted early");
    assert!(sim.run_until(secs(1), secs(200), |sim| !holds(sim, old, "moved")));
}

/// It may leave just after a round has last looked at it. Its node then applies nothing more.
#[test]
fn a_replica_that_moves_away_during_a_purge_is_removed_by_the_next() {
    for (gap, purges_first) in (0..40).flat_map(|step| [true, false].map(|it| (ms(50 * step), it)))
    {
        let sim = &mut Sim::new(Seed(0), Shape { erase_within: Some(DAY), ..Shape::plain(7, 1) });
        let position = add(sim, ROOM, "erased");
        sim.run_for(secs(3));
        let directory = sim.map().replicas(ShardId::DIRECTORY).to_vec();
        let leaving = *cast(sim, ROOM).iter().rfind(|it| !directory.contains(it)).unwrap();
        for is_purge in [purges_first, !purges_first] {
            match is_purge {
                true => _ = sim.purge(&[leaving], Duration::ZERO),
                false => assert!(sim.change(Change::Dead(leaving))),
            }
            sim.run_for(gap);
        }
        let has_left = |sim: &mut Sim| sim.replicas(ROOM).all(|(node, _)| node != leaving);
        assert!(sim.run_until(ms(100), secs(60), has_left));
        sim.run_for(secs(10));

        erase(sim, ROOM, "erased", position);
        assert!(sim.purge(&[leaving], secs(20)));
        assert!(!holds(sim, leaving, "erased"), "{gap:?} apart, purge first: {purges_first}");
    }
}
