//! What a bad block must not cost, once the replicas in it have been dropped, and what a trim must not.

#[allow(dead_code)]
#[path = "shard/replica.rs"]
mod replica;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_disk::{Disk, SimDisk};
use flotilla_shard::{Checkpoint, Engine, RunsEngine, RunsOptions, Shard, Slot, SlotRange};
use flotilla_types::Mutation;

use self::replica::*;

/// Commits now and then, as a node does, and runs every job.
fn idle(replica: &mut Replica<RunsEngine>, now: &mut Duration, seconds: u32) {
    for _ in 0..seconds {
        *now += Duration::from_secs(1);
        replica.view = replica.engine.commit(Checkpoint::default()).unwrap();
        while let Some(mut job) = replica.engine.store().next_job(*now) {
            while !job.step().unwrap().is_last {}
        }
    }
    replica.view = replica.engine.view();
}

/// `backup` gives a node 3 s for each chunk, however many gigabytes were trimmed.
#[test]
fn a_chunk_of_a_snapshot_does_not_wait_for_all_that_was_trimmed_to_be_read() {
    let disk = Arc::new(SimDisk::new(0));
    let mut options = RunsOptions { threads: 0, ..RunsOptions::new(1 << 20) };
    options.store.families.iter_mut().for_each(|family| family.compressed = false);
    let mut replica = Replica::new(RunsEngine::open(disk.clone(), "state", options).unwrap());
    (0..8000).for_each(|_| _ = replica.write(append(4000)));
    replica.checkpoint();
    replica.write(Mutation::Trim { log: LOG, before: 7990 });
    replica.checkpoint();
    let (mut reader, mut before) = (replica.shard.snapshot(&replica.view), disk.read_bytes());
    while reader.next_chunk(1 << 20).unwrap().is_some() {
        let read_bytes = disk.read_bytes() - std::mem::replace(&mut before, disk.read_bytes());
        assert!(read_bytes < 16 << 20, "one chunk read {} MiB", read_bytes >> 20);
    }
}

/// A chunk with no entry is not the last, wherever the garbage lies.
#[test]
fn a_snapshot_misses_nothing_that_lies_beyond_or_amid_much_garbage() {
    let open = || {
        let options = RunsOptions { threads: 0, ..RunsOptions::new(1 << 20) };
        Replica::new(RunsEngine::open(Arc::new(SimDisk::new(0)), "state", options).unwrap())
    };
    let mut replica = open();
    let logs = ["a", "b", "c", "d"].map(Bytes::from);
    for (log, kept) in logs.into_iter().zip([0, 10, 0, 1]) {
        let mut record = append(4000);
        let Mutation::Append { log: name, .. } = &mut record else { unreachable!() };
        *name = log.clone();
        let positions = Vec::from_iter((0..2500).map(|_| replica.write(record.clone())));
        replica.checkpoint();
        replica.write(Mutation::Trim { log, before: positions[2499] + 1 - kept });
    }
    replica.write(put("key", 10));
    replica.checkpoint();
    let digest = replica.shard.snapshot(&replica.view).digest().unwrap();
    for max_bytes in [1, 1 << 20] {
        let chunks = chunks(replica.shard.snapshot(&replica.view), max_bytes);
        assert!(chunks.len() >= 9, "{} chunks", chunks.len());
        let mut copy = open();
        chunks.iter().for_each(|chunk| copy.shard.install(chunk).unwrap());
        assert_eq!(copy.shard.snapshot(&copy.view).digest().unwrap(), digest);
    }
}

/// Slots 5 and 7 are in the bad block. Slot 6 was that of a replica which has since moved away.
#[test]
fn a_bad_block_of_marks_does_not_keep_other_shards_trimmed_records_for_ever() {
    for is_damaged in [false, true] {
        let disk = Arc::new(SimDisk::new(0));
        let open = || {
            let mut options = RunsOptions { threads: 0, ..RunsOptions::new(1 << 20) };
            // These values would take no space otherwise.
            options.store.families.iter_mut().for_each(|family| family.compressed = false);
            RunsEngine::open(disk.clone(), "state", options).unwrap()
        };
        let (mut replica, now) = (Replica::new(open()), &mut { Duration::ZERO });
        let shards = [5, 7].map(|slot| {
            replica.shard = Shard::new(Slot(slot));
            replica.write(Mutation::Trim { log: LOG, before: 1 + replica.shard.slot().0 as u64 });
            replica.shard.freeze().unwrap()
        });
        let checkpoint = Checkpoint { shards: shards.into(), ..Checkpoint::default() };
        replica.engine.commit(checkpoint).unwrap();
        if is_damaged {
            let file = disk.open("state/00000.heap").unwrap();
            let mut heap = vec![0; file.metadata().unwrap().len as usize];
            file.read_at(0, &mut heap).unwrap();
            // A block's first key is whole.
            let is_block = |page: &[u8]| page[0] == 0 && page[2..].starts_with(&[4, 0, 0, 0, 5]);
            let page = heap.chunks(4096).position(is_block).unwrap();
            disk.flip_bit("state/00000.heap", 8 * (4096 * page as u64 + 20));
        }

        // A compaction finds it, and the host refills every replica that it names, in new slots.
        replica.engine.purge(Duration::ZERO);
        idle(&mut replica, now, 2);
        assert_eq!(replica.engine.damage().len(), usize::from(is_damaged));
        let dropped: Vec<SlotRange> = vec![Slot(5).into(), Slot(7).into()];
        let view = replica.engine.commit(Checkpoint { dropped, ..Checkpoint::default() }).unwrap();
        assert!(!replica.engine.damage().iter().any(|damage| damage.matters(&*view)));
        drop((replica, view));

        // After a restart, a replica that never was near that block trims all that it has.
        let mut replica = Replica::new(open());
        replica.shard = Shard::new(Slot(1));
        (0..2000).for_each(|_| _ = replica.write(append(4000)));
        replica.checkpoint();
        replica.write(Mutation::Trim { log: LOG, before: u64::MAX });
        replica.checkpoint();
        idle(&mut replica, now, 600);
        assert_eq!(replica.positions(), []);
        let used_bytes = replica.engine.store().stats().used_bytes;
        assert!(used_bytes < 1 << 20, "{used_bytes} bytes are left; with damage: {is_damaged}");
    }
}
