//! The engine of runs on a simulated disk, with parts so small that a few writes exercise it.

use std::sync::Arc;
use std::time::Duration;

use flotilla_disk::SimDisk;
use flotilla_shard::{
    Checkpoint, Direction, Engine, EngineError, Entries, RunsEngine, RunsOptions, Segments, Shard,
    Slot, View,
};
use flotilla_types::{FormatVersion, LogRange};

use crate::replica::{Replica, WINDOW, append, chunks, put, read_log};

/// They are left plain, so that a search of the files finds what they hold.
pub fn with_chunks_of(chunk_bytes: usize, mut options: RunsOptions) -> RunsOptions {
    for sealing in options.store.families.iter_mut().flat_map(|it| &mut it.sealing) {
        (sealing.chunk_bytes, sealing.compressed) = (chunk_bytes, false);
    }
    options
}

/// Runs every job that is due, after each commit.
pub struct Compacting(RunsEngine);

impl Compacting {
    pub fn new(fan_in: u32) -> Compacting {
        Compacting::with_chunks_of(usize::MAX >> 8, fan_in)
    }

    pub fn with_chunks_of(chunk_bytes: usize, fan_in: u32) -> Compacting {
        let mut options = RunsOptions { threads: 0, ..RunsOptions::new(1 << 20) };
        (options.store.segment_bytes, options.store.partition_bytes) = (512, 16 << 10..=1 << 20);
        for family in &mut options.store.families {
            (family.fan_in, family.block_bytes) = (fan_in, 128);
        }
        let engine = RunsEngine::open(
            Arc::new(SimDisk::new(0)),
            "state",
            with_chunks_of(chunk_bytes, options),
        );
        Compacting(engine.inspect(|it| it.store().allow_format(FormatVersion::V7)).unwrap())
    }

    fn run_jobs(&self) {
        let store = self.0.store();
        let now = Duration::from_secs(5 * store.snapshot().checkpoint());
        while let Some(mut job) = store.next_job(now) {
            while !job.step().unwrap().is_last {}
        }
    }
}

impl Engine for Compacting {
    fn view(&self) -> Arc<dyn View> {
        self.0.view()
    }

    fn commit(&self, checkpoint: Checkpoint) -> Result<Arc<dyn View>, EngineError> {
        self.0.commit(checkpoint).inspect(|_| self.run_jobs())
    }

    fn write_segments(&self, write: &mut Entries) -> Result<Segments, EngineError> {
        self.0.write_segments(write)
    }
}

#[test]
fn a_snapshot_misses_no_record_when_a_compaction_joins_packs_between_its_chunks() {
    for chunks_before in 1..12 {
        let (mut source, mut copy) = (Replica::new(Compacting::new(2).0), Replica::in_memory());
        for _ in 0..8 {
            source.write(append(10));
            source.checkpoint();
        }
        let mut reader = source.shard.snapshot(&source.view);
        let before =
            Vec::from_iter((0..chunks_before).map(|_| reader.next_chunk(1).unwrap().unwrap()));
        let engine = Compacting(source.engine);
        engine.run_jobs();
        copy.install(&[before, chunks(reader, 1)].concat()).unwrap();
        assert_eq!(copy.positions().len(), 8);
    }
}

#[test]
fn a_run_of_request_ids_is_dropped_unread_only_once_every_shard_has_forgotten_its_own() {
    for laggard in [None, Some(0), Some(1), Some(2)] {
        let mut replica = Replica::new(Compacting::new(32).0);
        let shards = (0..3).map(|slot| {
            replica.shard = Shard::new(Slot(slot));
            (0..20).for_each(|_| _ = replica.write(put("key", 1)));
            std::mem::replace(&mut replica.shard, Shard::new(Slot(9)))
        });
        let mut shards = Vec::from_iter(shards);
        let save = |shards: &mut [Shard], engine: &RunsEngine| {
            let frozen = shards.iter_mut().filter_map(Shard::freeze).collect();
            engine.commit(Checkpoint { shards: frozen, ..Checkpoint::default() }).unwrap();
            shards.iter_mut().for_each(Shard::checkpointed);
        };
        save(&mut shards, &replica.engine);
        for (_, shard) in (0..).zip(&mut shards).filter(|(slot, _)| Some(*slot) != laggard) {
            std::mem::swap(&mut replica.shard, shard);
            replica.wait(WINDOW * 2);
            std::mem::swap(&mut replica.shard, shard);
        }
        save(&mut shards, &replica.engine);
        let engine = Compacting(replica.engine);
        (0..6).for_each(|_| _ = engine.commit(Checkpoint::default()).unwrap());
        let has_ids = |slot| {
            let ids = [3, 0, 0, 0, slot][..].into()..[3, 0, 0, 0, slot + 1][..].into();
            let mut has_any = false;
            let visit = &mut |_: &[u8], _: &[u8]| Ok((has_any = true, false).1);
            engine.view().scan(&ids, Direction::Forward, visit).unwrap();
            has_any
        };
        assert!(laggard.map_or(!(0..3).any(has_ids), has_ids), "{laggard:?}");
    }
}

#[test]
fn a_checkpoint_that_waits_for_room_is_written_whole_when_there_is_some() {
    let disk = Arc::new(SimDisk::new(0));
    let open = || RunsEngine::open(disk.clone(), "state", RunsOptions::new(1 << 20)).unwrap();
    let mut replica = Replica::new(open());
    for number in 0..100 {
        replica.write(append(100));
        replica.write(put(number, 100));
    }
    let digest = replica.shard.snapshot(&replica.view).digest();
    // Some of its runs fit, and must be written again.
    disk.set_capacity(disk.used_bytes() + (12 << 10));
    std::thread::scope(|scope| {
        let checkpoint = scope.spawn(|| replica.checkpoint());
        std::thread::sleep(Duration::from_millis(700));
        assert!(!checkpoint.is_finished());
        disk.set_capacity(u64::MAX);
    });
    drop(replica);
    disk.power_loss();
    let mut replica = Replica::new(open());
    assert_eq!(replica.shard.snapshot(&replica.view).digest(), digest);
}

#[test]
fn a_log_whose_head_is_merged_while_its_snapshot_arrives_keeps_every_record() {
    let (v6, v7) = (FormatVersion::V6, FormatVersion::V7);
    // Which runs the lookups pay for depends on how many there are after each piece.
    for reads in 2..8 {
        merge_a_head_amid_a_snapshot([v6, v6], &[3200], reads);
        merge_a_head_amid_a_snapshot([v7, v7], &[3200], reads);
        // The head is then still inline, and a chunk could take its last records along with the oldest.
        merge_a_head_amid_a_snapshot([v6, v7], &[100; 31], reads);
    }
}

/// The second format is in force once the large record, which follows the `head`, has arrived.
fn merge_a_head_amid_a_snapshot(
    [format, later_format]: [FormatVersion; 2],
    head: &[usize],
    reads: usize,
) {
    let options = RunsOptions { threads: 0, ..RunsOptions::new(1 << 20) };
    let mut options = with_chunks_of(256, options);
    // One lookup pays for two small runs, and not for the large record.
    options.store.detour_bytes = 70 << 10;
    options.store.families.iter_mut().for_each(|family| family.compressed = false);
    let engine = RunsEngine::open(Arc::new(SimDisk::new(0)), "state", options).unwrap();
    engine.store().allow_format(format);
    let (mut source, mut copy) = (Replica::in_memory(), Replica::new(Compacting(engine)));
    [10, 200_000].iter().chain(head).for_each(|&bytes| _ = source.write(append(bytes)));
    let latest = || read_log(LogRange::LATEST, 0);
    for chunk in chunks(source.shard.snapshot(&source.view), 1) {
        let is_large = chunk.len() > 200_000;
        copy.install(&[chunk]).unwrap();
        for _ in 0..reads {
            copy.read(latest());
            copy.engine.run_jobs();
            copy.view = copy.engine.view();
        }
        if is_large {
            copy.engine.0.store().allow_format(later_format);
        }
    }
    assert!(copy.read(latest()) == source.read(latest()));
}
