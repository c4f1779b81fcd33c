//! Pages, increments, listings and copies read what they ask for, and not all that the store holds.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_disk::SimDisk;
use flotilla_shard::*;
use flotilla_types::*;

use crate::batches::run_together;
use crate::replica::*;

const ROOMS: usize = 100;
const CHECKPOINTS: usize = 20;
const RECORD_BYTES: usize = 200;

struct Scene {
    disk: Arc<SimDisk>,
    replica: Replica<RunsEngine>,
    /// Those of the first room's records.
    positions: Vec<u64>,
}

fn room(number: usize) -> Bytes {
    format!("room-{number}").into()
}

fn open(disk: &Arc<SimDisk>, fan_in: u32) -> RunsEngine {
    let mut options = RunsOptions { threads: 0, ..RunsOptions::new(8 << 20) };
    options.store.families.iter_mut().for_each(|it| (it.compressed, it.fan_in) = (false, fan_in));
    RunsEngine::open(disk.clone(), "state", options).unwrap()
}

impl Scene {
    /// Each checkpoint has so many `records` of each room. The engine is then opened again.
    fn new(format: FormatVersion, records: usize) -> Scene {
        let disk = Arc::new(SimDisk::new(0));
        let (mut replica, mut positions) = (Replica::new(open(&disk, 1000)), Vec::new());
        replica.engine.store().allow_format(format);
        for _ in 0..CHECKPOINTS {
            for number in (0..ROOMS).cycle().take(records * ROOMS) {
                replica.now.0 += 1;
                let (partition, id) = (room(number), RequestId::NONE);
                let write =
                    Write { partition, id, ..replica.new_write(START, append(RECORD_BYTES)) };
                let position = replica.send(&write).unwrap()[0].version;
                positions.extend((number == 0).then_some(position));
            }
            replica.checkpoint();
        }
        Scene { replica: Replica::new(open(&disk, 1000)), disk, positions }
    }

    /// With how many reads of the disk it took, once the indexes are cached.
    fn page(&self, range: LogRange) -> (Vec<Record>, u64) {
        let query = || Query::Read { partition: room(0), log: LOG, range, limit: 5 };
        self.replica.read(query());
        let Ok(Read::Deferred(lookup)) = self.replica.shard.read(query(), &self.replica.view)
        else {
            panic!()
        };
        let (mut finished, disk) = run_together(vec![((), lookup)]);
        let Ok(Answer::Log(page)) = finished.remove(0).1.map(Answer::from) else { panic!() };
        (page.records.to_vec(), disk.reads)
    }

    fn bytes_read_by<T>(&mut self, work: impl FnOnce(&mut Replica<RunsEngine>) -> T) -> (T, u64) {
        let before = self.disk.read_bytes();
        (work(&mut self.replica), self.disk.read_bytes() - before)
    }

    fn stored_bytes(&self) -> u64 {
        self.replica.engine.stats().disk_bytes
    }
}

#[test]
fn an_old_page_opens_only_the_runs_that_reach_it_whether_it_is_found_by_position_or_by_date() {
    let (scene, old) = (Scene::new(FormatVersion::V7, 20), Scene::new(FormatVersion::V6, 20));
    for at in [125, 210, 333] {
        let wanted = &scene.positions[at..at + 5];
        let date = scene.page(LogRange::From(wanted[0])).0[0].time;
        for range in
            [LogRange::Before(wanted[4] + 1), LogRange::From(wanted[0]), LogRange::Since(date)]
        {
            let ((records, reads), (same, old_reads)) = (scene.page(range), old.page(range));
            assert!(records.iter().map(|it| &it.position).eq(wanted) && records == same);
            assert!(reads <= 4, "{range:?} took {reads} reads");
            assert!(
                old_reads > 4 || matches!(range, LogRange::From(_)),
                "format 6 has no landmarks"
            );
        }
    }
}

#[test]
fn an_increment_reads_no_run_that_is_older_than_it() {
    let scene = &mut Scene::new(FormatVersion::V7, 10);
    let counter = scene.positions[10 * (CHECKPOINTS - 1)] - 1;
    let (increment, read_bytes) = scene.bytes_read_by(|replica| {
        let mut reader = replica.shard.snapshot(&replica.view);
        assert!(reader.since(counter));
        chunks(reader, 64 << 10).concat().len()
    });
    assert!(increment > 10 * ROOMS * RECORD_BYTES, "it has {increment} bytes");
    assert!(read_bytes < scene.stored_bytes() / 10, "it read {read_bytes} bytes");
}

#[test]
fn a_listing_reads_the_names_of_merged_runs_and_not_their_records() {
    let scene = &mut Scene::new(FormatVersion::V7, 2);
    let (store, mut now) = (open(&scene.disk, 4), Duration::ZERO);
    store.store().allow_format(FormatVersion::V7);
    while let Some(mut job) = store.store().next_job(now) {
        while !job.step().unwrap().is_last {}
        now += Duration::from_millis(1);
    }
    scene.replica = Replica::new(store);
    let (names, read_bytes) = scene.bytes_read_by(|replica| {
        let pages = list_partitions(&replica.shard, &replica.view, &[room(17)], 0);
        Vec::from_iter(pages.into_iter().flat_map(|it| it.1.names))
    });
    assert_eq!(names, [room(17)]);
    let stored_bytes = (2 * CHECKPOINTS * ROOMS * RECORD_BYTES) as u64;
    assert!(read_bytes < stored_bytes / 4, "it read {read_bytes} bytes");
    let pages = list_partitions(&scene.replica.shard, &scene.replica.view, &[Bytes::new()], 7);
    assert_eq!(pages.iter().map(|it| it.1.names.len()).sum::<usize>(), ROOMS);
}

#[test]
fn copies_that_are_read_side_by_side_each_read_their_shard_once() {
    const COPIES: u64 = 12;
    let scene = &mut Scene::new(FormatVersion::V7, 30);
    let (_, read_bytes) = scene.bytes_read_by(|replica| {
        // Each begins once the one before is well ahead, so that none gains by another's reads.
        let mut readers = Vec::new();
        for round in 0.. {
            if round % 30 == 0 && round < 30 * COPIES {
                readers.push(replica.shard.snapshot(&replica.view));
            }
            readers.retain_mut(|reader| reader.next_chunk(32 << 10).unwrap().is_some());
            if readers.is_empty() {
                break;
            }
        }
    });
    let times = read_bytes as f64 / (COPIES * scene.stored_bytes()) as f64;
    assert!(times < 1.2, "each read it {times} times");
}
