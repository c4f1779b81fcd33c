//! Several disks in doubt at once. [`Sim::suffer_disaster`] checks that what they held survives.

use flotilla_sim::{EngineLoss, Fate, Fault, Rare, Restore, Shape, ms, secs};
use flotilla_types::NodeId;

use crate::{ROOM, append, cast, each_seed};

#[test]
fn nine_nodes_restored_from_different_moments_keep_what_their_disks_held() {
    for how in [Restore::Files, Restore::Blocks] {
        each_seed(Shape::plain(9, 12), |sim| {
            let fates: Vec<_> =
                sim.nodes().into_iter().map(|it| (it, Fate::Restored(how))).collect();
            sim.suffer_disaster(&fates);
            assert!(sim.coverage().count(Rare::Rescued) > 0);
            assert_eq!(sim.coverage().count(Rare::StartedAfresh), 0);
        });
    }
}

#[test]
fn a_disk_that_was_proved_old_is_used_when_it_has_the_only_copy() {
    each_seed(Shape { stamp_file: true, ..Shape::plain(3, 4) }, |sim| {
        let fates = [Fate::Wiped, Fate::Restored(Restore::Blocks), Fate::Wiped];
        sim.suffer_disaster(&(1..).map(NodeId).zip(fates).collect::<Vec<_>>());
        assert_eq!(sim.coverage().count(Rare::StartedAfresh), 0);
    });
}

#[test]
fn a_quarantined_replica_serves_nobody_until_an_operator_chooses_it() {
    each_seed(Shape::plain(3, 1), |sim| {
        let [a, b, c] = cast(sim, ROOM);
        sim.back_up(c);
        append(sim, ROOM, "on all three");
        sim.run_for(ms(500));
        sim.back_up(b);
        append(sim, ROOM, "lost with a");
        sim.run_for(ms(500));
        sim.allow_divergence(ROOM);
        sim.inject(Fault::Restore(b, Restore::Blocks));
        sim.inject(Fault::Restore(c, Restore::Blocks));
        sim.heal_all();
        sim.run_for(secs(3));
        sim.inject(Fault::Wipe(a));
        sim.heal_all();
        sim.run_for(secs(10));
        assert!(sim.read(sim.whole_log(ROOM)).is_err());

        sim.recover_shards();
        assert_eq!(sim.read_log(ROOM), ["on all three"]);
        sim.wait_until_settled();
    });
}

#[test]
fn a_wal_that_reaches_back_to_the_founding_stands_in_for_a_lost_engine() {
    let mut shape = Shape::plain(3, 1);
    shape.config.checkpoint_interval = secs(5);
    shape.log.segment_bytes = shape.log.cap_bytes / 2;
    each_seed(shape, |sim| {
        let [a, b, c] = cast(sim, ROOM);
        append(sim, ROOM, "before a checkpoint");
        assert!(sim.run_until(ms(100), secs(9), |sim| sim.checkpoints(a) > 0));
        append(sim, ROOM, "after it");
        sim.run_for(ms(100));
        sim.inject(Fault::LoseEngine(a, EngineLoss::Deleted));
        sim.inject(Fault::Wipe(b));
        sim.inject(Fault::Wipe(c));
        sim.heal_all();
        sim.run_for(secs(5));

        sim.recover_shards();
        assert_eq!(sim.coverage().count(Rare::DamageFound), 1);
        assert_eq!(sim.read_log(ROOM), ["before a checkpoint", "after it"]);
    });
}
