//! The shared log, checkpoints, snapshots, and disks that fail or fill.

use flotilla_sim::{Change, Fault, Quality, Rare, Seed, Shape, Sim, Trap, ms, secs};
use flotilla_types::{BatchNo, Error, Mutation, NodeId, ShardId};

use crate::{ROOM, append, append_many, cast, tell};

const QUIET_ROOM: ShardId = ShardId(1);
/// Enough appends to go once around the log of [`Shape::plain`].
const LAP: usize = 150;

/// Has `node` append, checkpoint, recycle, recover, and install a snapshot.
fn a_full_life(sim: &mut Sim, node: NodeId) {
    append(sim, QUIET_ROOM, "early");
    append_many(sim, ROOM, 50);
    let absence = sim.inject(Fault::Kill(node));
    append_many(sim, ROOM, 80);
    sim.heal(&absence);
    sim.wait_until_settled();
    append_many(sim, ROOM, 30);
}

/// Springs the trap that `trap` makes for 0, 1, 2 and so on, until the story ends before it springs.
fn at_every_step(trap: impl Fn(u64) -> Trap) {
    let mut shape = Shape::plain(3, 2);
    shape.config.checkpoint_bytes = 32 << 10;
    (shape.log.segment_bytes, shape.log.cap_bytes) = (32 << 10, 256 << 10);
    let node = NodeId(1);
    for step in 0.. {
        let mut sim = Sim::new(Seed(1), shape.clone());
        sim.inject(Fault::Trap(node, trap(step)));
        a_full_life(&mut sim, node);
        if sim.is_armed(node) {
            assert!(sim.checkpoints(node) > 2 && sim.oldest_batch(node) > Some(BatchNo(1)));
            assert!(sim.host(node).unwrap().counters().snapshots_installed > 0);
            return;
        }
        assert_eq!(
            (sim.read_log(QUIET_ROOM).len(), sim.read_log(ROOM).len()),
            (1, 160),
            "step {step}"
        );
        sim.finish();
    }
}

#[test]
fn nothing_is_lost_when_one_node_loses_power_at_any_disk_operation() {
    at_every_step(|operations| Trap::PowerCut { operations, everywhere: false });
}

#[test]
fn nothing_is_lost_when_all_nodes_lose_power_at_any_disk_operation() {
    at_every_step(|operations| Trap::PowerCut { operations, everywhere: true });
}

#[test]
fn nothing_is_lost_when_any_disk_operation_fails() {
    at_every_step(|operations| Trap::DiskError { operations });
}

#[test]
fn nothing_is_lost_when_all_nodes_lose_power_in_a_checkpoint_or_a_compaction() {
    at_every_step(|step| Trap::EnginePowerCut { operations: 3 * step, everywhere: true });
}

#[test]
fn nothing_is_lost_when_an_operation_of_the_engine_fails() {
    at_every_step(|step| Trap::EngineError { operations: 3 * step });
}

#[test]
fn nothing_is_lost_when_power_fails_just_before_or_after_any_checkpoint() {
    for everywhere in [false, true] {
        at_every_step(|steps| Trap::CheckpointPowerCut { steps, everywhere });
    }
}

/// On ordinary hardware the sync ends first anyway, so a checkpoint that did not wait would pass.
#[test]
fn a_checkpoint_that_is_quicker_than_a_sync_waits_for_the_log() {
    let mut shape = Shape::plain(3, 2);
    (shape.sync_time, shape.checkpoint_time) = (ms(80), ms(1));
    shape.config.checkpoint_interval = ms(100);
    tell(shape, |sim| {
        sim.start_load();
        for node in sim.nodes().repeat(4) {
            sim.inject(Fault::Trap(node, Trap::CheckpointPowerCut { steps: 1, everywhere: false }));
            assert!(sim.run_until(ms(10), secs(10), |sim| !sim.is_armed(node)));
            sim.run_for(secs(1));
        }
    });
}

#[test]
fn recovery_can_be_interrupted_again_and_again() {
    tell(Shape::plain(1, 2), |sim| {
        let node = NodeId(1);
        sim.start_load();
        for operations in 0..12 {
            append_many(sim, ROOM, 10);
            let crash = sim.inject(Fault::PowerLoss(node));
            sim.inject(Fault::Trap(node, Trap::PowerCut { operations, everywhere: false }));
            sim.heal(&crash);
        }
        assert_eq!(sim.read_log(ROOM).len(), 120);
        assert!(sim.coverage().count(Rare::CrashDuringRecovery) > 0);
    });
}

#[test]
fn a_quiet_room_outlasts_many_laps_of_the_log() {
    tell(Shape::plain(3, 2), |sim| {
        append(sim, QUIET_ROOM, "long ago");
        append_many(sim, ROOM, 5 * LAP);
        sim.cut_power_everywhere();
        sim.heal_all();
        assert_eq!(sim.read_log(QUIET_ROOM), ["long ago"]);
    });
}

#[test]
fn a_node_catches_up_from_the_log_however_many_checkpoints_it_has_missed() {
    let mut shape = Shape::plain(3, 2);
    (shape.config.checkpoint_interval, shape.log.cap_bytes) = (ms(100), 16 << 20);
    shape.config.entry_cache_bytes = 1 << 10;
    tell(shape, |sim| {
        let [leader, _, absent] = cast(sim, ROOM);
        let absence = sim.inject(Fault::Kill(absent));
        while sim.checkpoints(leader) < 100 {
            append_many(sim, ROOM, 2);
            sim.run_for(ms(100));
        }
        sim.heal(&absence);
        sim.wait_until_settled();
        let counters = sim.host(absent).unwrap().counters();
        assert_eq!(counters.snapshots_installed, 0);
    });
}

#[test]
fn an_overwritten_suffix_stays_overwritten_in_replay() {
    tell(Shape::plain(3, 2), |sim| {
        let [old_leader, ..] = cast(sim, ROOM);
        let cut = sim.inject(sim.isolation(old_leader));
        for _ in 0..5 {
            let doomed = sim.new_append(ROOM, "never committed");
            sim.send_to(old_leader, doomed);
        }
        sim.run_for(secs(3));
        // What the old leader sent meanwhile went down with its connections.
        sim.nodes().into_iter().for_each(|node| _ = sim.inject(Fault::Reset(node, old_leader)));
        append(sim, ROOM, "committed");
        sim.heal(&cut);
        sim.wait_until_settled();

        sim.cut_power_everywhere();
        sim.heal_all();
        assert_eq!(sim.read_log(ROOM), ["committed"]);
    });
}

#[test]
fn removed_and_re_created_replicas_replay_correctly() {
    let mut shape = Shape::plain(4, 4);
    shape.config.checkpoint_bytes = 1 << 20;
    shape.log.cap_bytes = 8 << 20;
    tell(shape, |sim| {
        let [node, ..] = cast(sim, ROOM);
        for change in [Change::Dead(node), Change::Resume(node)].repeat(2) {
            append(sim, ROOM, "between moves");
            assert!(sim.change(change));
            sim.wait_until_settled();
            let crash = sim.inject(Fault::PowerLoss(node));
            sim.heal(&crash);
        }
        assert_eq!(sim.read_log(ROOM).len(), 4);
    });
}

/// The simulator checks the cap after every sync. A pinned log would break it, or stop the writes.
#[test]
fn no_idle_group_stuck_group_or_dead_follower_pins_the_log() {
    tell(Shape::plain(5, 20), |sim| {
        let [node, _, dead] = cast(sim, ROOM);
        let outsider = |other: &NodeId| !sim.map().replicas(ROOM).contains(other);
        let (stuck, [a, b, c]) = (sim.map().shards().map(|shard| (shard, cast(sim, shard))))
            .find(|(_, nodes)| nodes.contains(&node) && nodes.iter().any(outsider))
            .expect("the node is in more than one copyset");

        let lost = [a, b, c].into_iter().filter(|other| *other != node).collect::<Vec<_>>();
        sim.inject(Fault::partition(
            &[node],
            &lost.into_iter().filter(outsider).collect::<Vec<_>>(),
        ));
        sim.inject(Fault::PowerLoss(dead));
        let unfinished = sim.new_append(stuck, "stuck in the log");
        sim.send_to(a, unfinished);

        append_many(sim, ROOM, LAP);
        let oldest = sim.oldest_batch(node);
        append_many(sim, ROOM, 3 * LAP);
        assert!(sim.oldest_batch(node) > oldest);
    });
}

#[test]
fn a_full_disk_refuses_growth_and_still_reads_frees_space_and_restarts() {
    tell(Shape::plain(3, 2), |sim| {
        let old = sim.new_append(ROOM, "old");
        let old = sim.call(old).unwrap()[0].version;
        sim.nodes().into_iter().for_each(|node| _ = sim.inject(Fault::FullDisk(node)));
        sim.run_for(secs(2));
        let write = sim.new_append(ROOM, "new");
        assert_eq!(sim.call(write), Err(Error::DiskFull));

        sim.cut_power_everywhere();
        sim.nodes().into_iter().for_each(|node| sim.heal(&Fault::PowerLoss(node)));
        assert_eq!(sim.read_log(ROOM), ["old"]);
        let frees = vec![
            Mutation::Delete { key: "a".into() },
            Mutation::Trim { log: "chat".into(), before: old + 1 },
        ];
        let frees = sim.new_write(sim.partition_in(ROOM), Vec::new(), frees);
        sim.call(frees).expect("deletes and trims are let through");

        sim.heal_all();
        sim.run_for(secs(2));
        sim.call(write).expect("it recovers by itself");
        assert_eq!(sim.read_log(ROOM), ["new"]);
    });
}

#[test]
fn a_dead_node_does_not_let_puts_take_the_room_that_deletes_need() {
    let fills: [fn([NodeId; 2]) -> Vec<Fault>; 2] =
        [|both| both.map(Fault::FullDisk).into(), |[_, one]| vec![Fault::CriticalDisk(one)]];
    for fill in fills {
        tell(Shape::plain(3, 1), |sim| {
            let [leader, follower, dead] = cast(sim, ROOM);
            sim.inject(Fault::Kill(dead));
            fill([leader, follower]).into_iter().for_each(|fault| drop(sim.inject(fault)));
            sim.run_for(secs(2));
            let growth = sim.new_append(ROOM, "new");
            assert_eq!(sim.call(growth), Err(Error::DiskFull));
            let delete = vec![Mutation::Delete { key: "a".into() }];
            let delete = sim.new_write(sim.partition_in(ROOM), Vec::new(), delete);
            sim.call(delete).expect("deletes are let through");
        });
    }
}

#[test]
fn the_directory_takes_writes_on_full_disks_so_that_nodes_can_be_added() {
    tell(Shape::plain(3, 2), |sim| {
        sim.nodes().into_iter().for_each(|node| _ = sim.inject(Fault::FullDisk(node)));
        sim.run_for(secs(2));
        let growth = sim.new_append(ROOM, "new");
        assert_eq!(sim.call(growth), Err(Error::DiskFull));

        append(sim, ShardId::DIRECTORY, "a fourth node");
        assert_eq!(sim.read_log(ShardId::DIRECTORY), ["a fourth node"]);
    });
}

#[test]
fn a_snapshot_survives_a_crash_of_either_side_at_any_moment() {
    let mut shape = Shape::plain(3, 1);
    shape.network = Quality { bulk_delay: ms(40), ..shape.network };
    let mut interrupted = 0;
    for (moment, sender_crashes) in (0..150).flat_map(|moment| [(moment, false), (moment, true)]) {
        let mut sim = Sim::new(Seed(moment), shape.clone());
        let [sender, _, receiver] = cast(&sim, ROOM);
        let absence = sim.inject(Fault::Kill(receiver));
        (0..LAP).for_each(|_| append(&mut sim, ROOM, &"x".repeat(4000)));
        sim.heal(&absence);
        let is_catching_up =
            |sim: &mut Sim| sim.host(receiver).unwrap().condition().catch_up.is_some();
        assert!(sim.run_until(ms(1), secs(5), is_catching_up));
        sim.run_for(ms(2 * moment));

        interrupted += u32::from(sim.coverage().count(Rare::SnapshotInstalled) == 0);
        let crash = sim.inject(Fault::PowerLoss(if sender_crashes { sender } else { receiver }));
        sim.heal(&crash);
        sim.finish();
        assert!(sim.coverage().count(Rare::SnapshotInstalled) > 0);
    }
    assert!(interrupted >= 10);
}

#[test]
fn a_short_absence_is_made_up_from_the_log() {
    tell(Shape::plain(3, 2), |sim| {
        let [.., follower] = cast(sim, ROOM);
        append_many(sim, ROOM, LAP);
        let absence = sim.inject(Fault::Kill(follower));
        append_many(sim, ROOM, 40);
        sim.heal(&absence);
        sim.wait_until_settled();
        assert_eq!(sim.coverage().count(Rare::SnapshotInstalled), 0);
    });
}

#[test]
fn entries_do_not_pile_up_in_memory_behind_a_sync() {
    let mut shape = Shape::plain(3, 1);
    shape.config.unsynced_bytes = 20_000;
    tell(shape, |sim| {
        let [.., follower] = cast(sim, ROOM);
        let last_index = |sim: &Sim| sim.host(follower).unwrap().pledge(ROOM).unwrap().last_index;
        let before = last_index(sim);
        let hang = sim.inject(Fault::HungDisk(follower));
        (0..25).for_each(|_| append(sim, ROOM, &"x".repeat(2000)));
        assert!(last_index(sim) - before <= 12);
        sim.heal(&hang);
    });
}
