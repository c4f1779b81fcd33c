//! Versions and positions leap at each term, and skip when all of a shard's processes have restarted.

use flotilla_shard::{LEAST_SKIP, STRIDE};
use flotilla_sim::{Fault, Shape, Sim, ms, secs};
use flotilla_types::{Answer, Error, LogRange, Mutation, Query, limits};

use crate::disks::bounce;
use crate::reboots::next_position;
use crate::{ROOM, cast, each_seed, tell};

/// No write tells the restarted nodes that the group has gone on without a break.
#[test]
fn an_idle_shard_skips_after_a_restart_of_all_its_processes_and_not_after_a_rolling_one() {
    tell(Shape::plain(3, 1), |sim| {
        let before = next_position(sim);
        for node in [cast(sim, ROOM); 2].concat() {
            bounce(sim, Fault::Kill(node));
            sim.run_for(secs(5));
        }
        // It may win its place back before it has heard from any leader.
        sim.inject(Fault::Kill(cast(sim, ROOM)[0]));
        sim.heal_all();
        sim.run_for(secs(5));
        let leapt = next_position(sim);
        assert!((STRIDE..LEAST_SKIP).contains(&(leapt - before)), "from {before} to {leapt}");
        sim.nodes().into_iter().for_each(|node| _ = sim.inject(Fault::Kill(node)));
        sim.heal_all();
        sim.run_for(secs(5));
        assert!(next_position(sim) - leapt > LEAST_SKIP, "it did not skip");
    });
}

/// The nodes cannot tell that from a return to copies of their disks and stamps, made at that moment.
#[test]
fn a_shard_skips_if_its_founders_restart_before_they_have_logged_anything() {
    for (seed, shape) in (Shape { stamp_file: true, ..Shape::plain(3, 1) }).tellings() {
        let sim = &mut Sim::founding(seed, shape);
        sim.nodes().into_iter().for_each(|node| _ = sim.inject(Fault::SlowDisk(node, secs(100))));
        sim.run_for(ms(100));
        sim.cut_power_everywhere();
        sim.heal_all();
        sim.wait_until_settled();
        assert!(next_position(sim) > LEAST_SKIP, "it did not skip");
        sim.finish();
    }
}

/// The read waits for the election, so it runs as early as any can.
#[test]
fn the_first_read_after_a_restart_of_all_processes_takes_no_cursor_of_a_lost_history() {
    tell(Shape::plain(3, 1), |sim| {
        let last = next_position(sim);
        sim.run_for(secs(5));
        sim.nodes().into_iter().for_each(|node| _ = sim.inject(Fault::Kill(node)));
        sim.heal_all();
        let (partition, range) = (sim.partition_in(ROOM), LogRange::From(last + 5));
        let read = sim.read(Query::Read { partition, log: "probe".into(), range, limit: 0 });
        assert!(matches!(read, Err(Error::ForeignPosition { .. })), "{read:?}");
    });
}

/// It is sent more than a term's numbers while it is cut off.
#[test]
fn a_survivors_uncommitted_batches_take_none_of_the_next_leaders_numbers() {
    let mut shape = Shape::plain(3, 1).with_checkpoints_of(64 << 20);
    shape.log.cap_bytes = 1 << 30;
    each_seed(shape, |sim| {
        let ([leader, others @ ..], first) = (cast(sim, ROOM), next_position(sim));
        let partition = sim.partition_in(ROOM);
        sim.inject(sim.isolation(leader));
        for _ in 0..40 {
            let put = Mutation::Put { key: "k".into(), value: "".into() };
            let puts = vec![put; limits::BATCH_OPERATIONS - 1];
            let batch = sim.new_write(partition.clone(), Vec::new(), puts);
            sim.send_to(leader, batch);
        }
        sim.run_for(secs(5));
        let anns = next_position(sim);
        sim.allow_divergence(ROOM);
        others.into_iter().for_each(|node| _ = sim.inject(Fault::Kill(node)));
        sim.run_for(secs(5));
        assert!(sim.recover_shards() > 0);
        sim.run_for(ms(3000));
        let Ok(Answer::Item(Some(bobs))) = sim.read(Query::Get { partition, key: "k".into() })
        else {
            panic!("the survivor had logged nothing");
        };
        assert!(bobs.version > first + 20_000, "it logged little: {bobs:?}");
        assert!(bobs.version < anns, "version {anns} was given twice");
    });
}
