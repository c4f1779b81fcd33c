//! What the row cache answers without a lookup, and that it is never stale.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use flotilla_disk::SimDisk;
use flotilla_shard::*;
use flotilla_types::*;
use parking_lot::Mutex;

use crate::batches::run_together;
use crate::replica::*;

/// An engine as a host uses it.
pub struct Cached<E> {
    engine: E,
    rows: RowCache,
}

impl<E: Engine> Cached<E> {
    pub fn new(engine: E, bytes: usize) -> Cached<E> {
        Cached { rows: RowCache::new(bytes, 1), engine }
    }
}

impl<E: Engine> Engine for Cached<E> {
    fn view(&self) -> Arc<dyn View> {
        self.rows.in_front_of(self.engine.view())
    }

    fn commit(&self, checkpoint: Checkpoint) -> Result<Arc<dyn View>, EngineError> {
        self.rows.commit(&self.engine, checkpoint)
    }

    fn write_segments(&self, write: &mut Entries) -> Result<Segments, EngineError> {
        self.engine.write_segments(write)
    }
}

type CachedReplica = Replica<Cached<MemEngine>>;

fn replica_after(changes: impl IntoIterator<Item = Mutation>) -> CachedReplica {
    let mut replica = Replica::new(Cached::new(with_filters(), 8 << 20));
    changes.into_iter().for_each(|change| _ = replica.write(change));
    replica.checkpoint();
    replica
}

fn get(key: impl ToString) -> Query {
    Query::Get { partition: ROOM, key: key.to_string().into() }
}

fn from_memory<E>(replica: &Replica<E>, query: &Query) -> Option<Answer> {
    match replica.shard.read(query.clone(), &replica.view).unwrap() {
        Read::Ready(answer) => Some(answer),
        Read::Deferred(_) => None,
    }
}

#[test]
fn what_was_read_once_needs_no_lookup_and_keeps_up_with_every_change() {
    // The room's row holds one item, all of them, or none since it is large.
    for (others_bytes, others_read) in [(1, 0), (1, 3), (10_000, 3)] {
        let first = [put("other", others_bytes), append(1)];
        let (mut replica, mut twin) = (replica_after(first.clone()), Replica::in_memory());
        first.into_iter().for_each(|change| _ = twin.write(change));
        (0..others_read).for_each(|key| _ = replica.read(get(key)));
        let queries = [get("key"), read_log(LogRange::LATEST, 3)];
        queries.iter().for_each(|query| _ = replica.read(query.clone()));

        let (delete, trim) =
            (Mutation::Delete { key: "key".into() }, |before| Mutation::Trim { log: LOG, before });
        let appends = [0, 1, 2, 3, 4].map(append);
        let rest = [put("key", 0), put("key", 9), delete, trim(2), trim(6), append(5), trim(99)];
        for change in appends.into_iter().chain(rest) {
            twin.write(change.clone());
            replica.write(change);
            for _ in ["buffered", "stored"] {
                for query in &queries {
                    assert_eq!(from_memory(&replica, query), Some(twin.read(query.clone())));
                }
                replica.checkpoint();
            }
        }
    }
}

#[test]
fn three_lookups_answer_for_all_of_a_small_room_but_only_for_their_keys_in_a_large_one() {
    for (keys, is_small) in [(16, true), (10_000, false)] {
        let replica = replica_after((0..keys).map(|key| put(key, 32)));
        for query in [get(1), get("none"), get(3)] {
            assert_eq!(from_memory(&replica, &query), None);
            let answer = replica.read(query.clone());
            assert_eq!(from_memory(&replica, &query), Some(answer));
        }
        for other in [get(4), get("absent")] {
            assert_eq!(from_memory(&replica, &other).is_some(), is_small);
        }
    }
}

const AGE: Duration = Duration::from_secs(60);

/// Has an age of its own, and has been read, so a checkpoint gives it a row.
fn begin_log(replica: &mut CachedReplica, number: usize) -> Bytes {
    let log = Bytes::from(number.to_string());
    replica.write(Mutation::SetMaxAge { log: log.clone(), max_age: Some(AGE) });
    replica.checkpoint();
    replica.read(latest_of(&log));
    log
}

fn latest_of(log: &Bytes) -> Query {
    Query::Read { partition: ROOM, log: log.clone(), range: LogRange::LATEST, limit: 10 }
}

fn store_a_record_in_each(replica: &mut CachedReplica, logs: &[Bytes]) -> Vec<u64> {
    let append = |log: &Bytes| Mutation::Append { log: log.clone(), record: vec![7; 3900].into() };
    let positions = logs.iter().map(|log| replica.write(append(log))).collect();
    replica.checkpoint();
    positions
}

/// The positions of its records, and where it begins.
fn outline(answer: Answer) -> (Vec<u64>, Option<u64>) {
    let Answer::Log(page) = answer else { panic!("{answer:?}") };
    (page.records.iter().map(|it| it.position).collect(), page.trimmed_before)
}

#[test]
fn expired_records_take_no_room_among_the_rows() {
    let mut replica = Replica::new(Cached::new(with_filters(), 1 << 20));
    let logs = Vec::from_iter((0..100).map(|number| begin_log(&mut replica, number)));
    let mut begins = vec![None; logs.len()];
    for _ in 0..8 {
        let positions = store_a_record_in_each(&mut replica, &logs);
        for ((log, position), begin) in logs.iter().zip(positions).zip(&mut begins) {
            let answer = from_memory(&replica, &latest_of(log)).expect("its row was evicted");
            assert_eq!(outline(answer), (vec![position], begin.replace(position + 1)));
        }
        replica.wait(2 * AGE);
    }
}

#[test]
fn an_evicted_tail_answers_once_its_records_have_expired_and_not_before() {
    let mut replica = Replica::new(Cached::new(with_filters(), 1 << 20));
    let logs = Vec::from_iter((0..400).map(|number| begin_log(&mut replica, number)));
    replica.wait(2 * AGE);
    let positions = store_a_record_in_each(&mut replica, &logs);
    let in_memory = |replica: &CachedReplica| {
        logs.iter().filter_map(|log| from_memory(replica, &latest_of(log))).count()
    };
    for (log, &position) in logs.iter().zip(&positions) {
        let Answer::Log(page) = replica.read(latest_of(log)) else { panic!() };
        assert_eq!((page.records[0].position, page.records[0].value.len()), (position, 3900));
    }
    assert!(in_memory(&replica) < 260);

    replica.wait(2 * AGE);
    assert!(in_memory(&replica) > 330, "{}", in_memory(&replica));
    for (log, position) in logs.iter().zip(positions) {
        assert_eq!(outline(replica.read(latest_of(log))), (vec![], Some(position + 1)));
    }
}

#[test]
fn filters_answer_for_absent_keys_of_a_room_whose_row_has_only_others() {
    let folder = tempfile::tempdir().unwrap();
    let mut replica = Replica::new(Cached::new(open_on_disk(folder.path()).unwrap(), 8 << 20));
    for keys in [0..8, 8..16] {
        keys.for_each(|key| _ = replica.write(put(key, 32)));
        replica.checkpoint();
    }
    replica.read(get(0));
    assert!(from_memory(&replica, &get("absent")).is_some());
    assert_eq!(from_memory(&replica, &get(1)), None);
}

#[test]
fn a_room_is_read_whole_as_soon_as_that_takes_no_more_reads_than_it_has_had_misses() {
    for (runs, misses) in [(1, 1), (2, 2), (3, 3), (4, 3)] {
        let options = RunsOptions { threads: 0, ..RunsOptions::new(1 << 20) };
        let engine = RunsEngine::open(Arc::new(SimDisk::new(0)), "state", options).unwrap();
        let mut replica = Replica::new(Cached::new(engine, 8 << 20));
        for run in 0..runs {
            (8 * run..8 * run + 8).for_each(|key| _ = replica.write(put(key, 32)));
            replica.checkpoint();
        }
        let is_missed = |key: &usize| {
            let is_missed = from_memory(&replica, &get(key)).is_none();
            replica.read(get(key));
            is_missed
        };
        assert_eq!((0..8).filter(is_missed).count(), misses, "{runs} runs");
    }
}

#[test]
fn a_drop_in_a_large_room_forgets_the_rows_of_its_items() {
    let mut replica = replica_after([put("large", 10_000), put("key", 1)]);
    replica.read(get("large"));
    replica.read(get("key"));
    replica.write(Mutation::DropKeys { prefix: "k".into() });
    replica.checkpoint();
    replica.read(get("large"));
    assert_eq!(replica.read(get("key")), Answer::Item(None));
}

#[test]
fn new_rooms_of_a_shard_that_is_being_read_need_no_lookup() {
    let mut replica = replica_after([]);
    let queries = |room: u32| {
        let partition = bytes::Bytes::from(room.to_string());
        let (range, key) = (LogRange::LATEST, "key".into());
        [
            Query::Read { partition: partition.clone(), log: LOG, range, limit: 10 },
            Query::Get { partition, key },
        ]
    };
    queries(0).into_iter().for_each(|query| _ = replica.read(query));
    for room in 1..=100 {
        for change in [put("key", 1), append(1)] {
            let write = replica.new_write(START, change);
            replica.send(&Write { partition: room.to_string().into(), ..write }).unwrap();
        }
    }
    replica.checkpoint();
    // This engine's filters are often wrong.
    let ready = (1..=100).flat_map(queries).filter_map(|query| from_memory(&replica, &query));
    assert!(ready.count() > 100);
}

#[test]
fn increments_and_guards_wait_only_for_the_first_fetches_of_a_room() {
    let mut replica = replica_after([put("other", 1)]);
    for key in (0..30).map(|round| (round % 6).to_string()) {
        replica.write(Mutation::Increment { key: key.into(), delta: 1 });
        replica.checkpoint();
    }
    assert_eq!(replica.fetches, 3);
    let Answer::Item(Some(item)) = replica.read(get(0)) else { panic!() };
    assert_eq!(item.value, "5");
}

#[test]
fn a_shard_that_is_no_longer_read_forgets_its_rows_rather_than_let_them_go_stale() {
    let mut replica = replica_after([put("key", 0)]);
    replica.read(get("key"));
    for bytes in 1..=100 {
        replica.write(put("key", bytes));
        replica.checkpoint();
    }
    assert_eq!(from_memory(&replica, &get("key")), None);
    let Answer::Item(Some(item)) = replica.read(get("key")) else { panic!() };
    assert_eq!(item.value.len(), 100);
}

#[test]
fn a_slow_lookup_does_not_answer_from_a_newer_row() {
    let mut replica = replica_after([put("key", 1)]);
    let slow = replica.shard.read(get("key"), &replica.view);
    let before = replica.read(get("key"));
    replica.write(put("key", 2));
    replica.checkpoint();
    assert_eq!(finish(slow), Ok(before));
}

#[test]
fn the_cache_keeps_no_view_of_the_engine_alive() {
    let Replica { engine: Cached { engine, rows }, view, .. } = replica_after([put("key", 0)]);
    let last = Arc::downgrade(&engine.view());
    drop((engine, view));
    assert!(last.upgrade().is_none());
    drop(rows);
}

#[test]
fn lookups_that_race_with_commits_and_evictions_leave_no_stale_row() {
    let engine = Cached::new(MemEngine::new(), 1 << 20);
    let (rows, done) = (engine.rows.clone(), AtomicBool::new(false));
    let queries = [get("key"), read_log(LogRange::LATEST, 1)];
    let (mut replica, waiting) = (Replica::new(engine), Mutex::new(Vec::new()));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Ordering::Relaxed) {
                let lookup = waiting.lock().pop();
                lookup.map_or_else(std::thread::yield_now, |read| drop(finish(read)));
            }
        });
        let versions = (0..3000).map(|_| {
            rows.set_capacity(0);
            rows.set_capacity(1 << 20);
            let read = |query: &Query| replica.shard.read(query.clone(), &replica.view);
            *waiting.lock() = queries.iter().cycle().take(20).map(read).collect();
            let written = [put("key", 0), append(0)].map(|change| replica.write(change));
            replica.checkpoint();
            let found = queries.clone().map(|query| match replica.read(query) {
                Answer::Item(item) => item.map(|item| item.version),
                Answer::Log(page) => page.records.last().map(|record| record.position),
                _ => None,
            });
            (written.map(Some), found)
        });
        let stale = { versions }.find(|(written, found)| written != found);
        done.store(true, Ordering::Relaxed);
        assert_eq!(stale, None);
    });
}

#[test]
fn scans_old_records_and_large_values_read_the_disk_once_and_still_see_later_writes() {
    let options = RunsOptions { threads: 0, ..RunsOptions::new(1 << 20) };
    let engine = RunsEngine::open(Arc::new(SimDisk::new(0)), "state", options).unwrap();
    let mut replica = Replica::new(Cached::new(engine, 8 << 20));
    let scan = Query::Scan { partition: ROOM, start: "".into(), end: None, limit: 50 };
    for bytes in [1000, 1001] {
        replica.write(put("large", 100 * bytes));
        (0..60).for_each(|key| _ = [put(key, bytes), append(bytes)].map(|it| replica.write(it)));
        replica.checkpoint();
        for query in [scan.clone(), read_log(LogRange::From(0), 100), get("large")] {
            let [first, second] = [(); 2].map(|()| {
                let Ok(Read::Deferred(lookup)) = replica.shard.read(query.clone(), &replica.view)
                else {
                    panic!("no row answers {query:?}");
                };
                let (mut finished, disk) = run_together(vec![((), lookup)]);
                (finished.remove(0).1.unwrap(), disk.reads)
            });
            let uncached = finish(replica.shard.read(query, &replica.engine.engine.view()));
            assert!(first.1 > 0 && second.1 == 0, "{} reads, then {}", first.1, second.1);
            assert!(first.0 == second.0 && Ok(first.0.into()) == uncached);
        }
    }
}
