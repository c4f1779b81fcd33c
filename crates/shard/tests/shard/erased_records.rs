//! Only the first read walks a long stretch of erased records.

use std::sync::Arc;

use flotilla_disk::SimDisk;
use flotilla_shard::*;
use flotilla_types::{Answer, LogRange, Mutation};

use crate::replica::*;

/// With the row cache in front of it.
struct Cached(RunsEngine, RowCache);

impl Engine for Cached {
    fn view(&self) -> Arc<dyn View> {
        self.1.in_front_of(self.0.view())
    }

    fn commit(&self, checkpoint: Checkpoint) -> Result<Arc<dyn View>, EngineError> {
        self.1.commit(&self.0, checkpoint)
    }

    fn write_segments(&self, write: &mut Entries) -> Result<Segments, EngineError> {
        self.0.write_segments(write)
    }
}

fn positions(answer: Result<Answer, EngineError>) -> Vec<u64> {
    let Answer::Log(page) = answer.unwrap() else { panic!() };
    page.records.iter().map(|record| record.position).collect()
}

#[test]
fn later_reads_jump_over_many_erased_records_and_earlier_ones_still_see_them() {
    let disk = Arc::new(SimDisk::new(0));
    let mut options = RunsOptions { threads: 0, ..RunsOptions::new(1 << 20) };
    options.store.families.iter_mut().for_each(|family| family.compressed = false);
    let engine = RunsEngine::open(disk.clone(), "state", options).unwrap();
    // So small a cache keeps no blocks.
    let mut replica = Replica::new(Cached(engine, RowCache::new(64 << 10, 1)));
    for position in 1..=6000 {
        let record = if position == 3000 { "the middle" } else { "one of many" }.into();
        replica.write(Mutation::Append { log: LOG, record });
    }
    replica.write(Mutation::Erase { log: LOG, position: 2 });
    replica.checkpoint();
    let earlier = replica.shard.read(read_log(LogRange::From(0), 3), &replica.view);
    (3..6000).for_each(|position| _ = replica.write(Mutation::Erase { log: LOG, position }));
    replica.checkpoint();
    let read = |replica: &Replica<_>, range| {
        positions(finish(replica.shard.read(read_log(range, 10), &replica.view)))
    };
    assert_eq!(read(&replica, LogRange::LATEST), [1, 6000]);
    assert_eq!(positions(finish(earlier)), [1, 3, 4]);

    // Whoever walks them again meets a bad block.
    spoil(&disk, b"the middle");
    let newest = replica.write(append(1));
    for range in [LogRange::LATEST, LogRange::From(0), LogRange::Before(newest + 1)] {
        assert_eq!(read(&replica, range), [1, 6000, newest]);
    }
}

fn spoil(disk: &SimDisk, text: &[u8]) {
    use flotilla_disk::Disk;
    let mut paths = disk.list("state").unwrap().into_iter().map(|name| format!("state/{name}"));
    let found = paths.find_map(|path| {
        let file = disk.open(&path).unwrap();
        let mut bytes = vec![0; file.metadata().unwrap().len as usize];
        file.read_at(0, &mut bytes).unwrap();
        Some((path, bytes.windows(text.len()).position(|it| it == text)?))
    });
    let (path, at) = found.unwrap();
    disk.flip_bit(&path, 8 * at as u64);
}

#[test]
fn records_that_a_read_since_a_time_passes_over_are_not_remembered_as_erased() {
    let options = RunsOptions { threads: 0, ..RunsOptions::new(1 << 20) };
    let engine = RunsEngine::open(Arc::new(SimDisk::new(0)), "state", options).unwrap();
    let mut replica = Replica::new(Cached(engine, RowCache::new(1 << 20, 1)));
    let mut kept = Vec::new();
    for _ in 0..2 {
        replica.clock_error_ms = 86_400_000;
        for _ in 0..600 {
            let position = replica.write(append(1));
            replica.write(Mutation::Erase { log: LOG, position });
        }
        replica.clock_error_ms = 0;
        kept.extend([(); 3].map(|()| replica.write(append(1))));
    }
    replica.checkpoint();
    let positions_in = |range| {
        let Answer::Log(page) = replica.read(read_log(range, 0)) else { panic!() };
        Vec::from_iter(page.records.iter().map(|it| it.position))
    };
    assert_eq!(positions_in(LogRange::Since(replica.now + std::time::Duration::from_secs(60))), []);
    assert_eq!(positions_in(LogRange::From(0)), kept);
}
