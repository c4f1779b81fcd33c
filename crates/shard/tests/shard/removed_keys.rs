//! A scan costs no more for the keys that were removed before it, and still misses none that are there.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use flotilla_disk::SimDisk;
use flotilla_shard::*;
use flotilla_types::{Answer, Mutation, Query};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use smallvec::SmallVec;

use crate::replica::*;

type Keys = Range<SmallVec<[u8; 64]>>;

/// Counts the entries that scans visit.
#[derive(Debug)]
struct Counting(Arc<dyn View>, AtomicUsize);

impl View for Counting {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, EngineError> {
        self.0.get(key)
    }

    fn scan(&self, keys: &Keys, way: Direction, visit: &mut Visitor) -> Result<(), EngineError> {
        self.0.scan(keys, way, &mut |key, value| {
            self.1.fetch_add(1, Relaxed);
            visit(key, value)
        })
    }

    fn approximate_bytes(&self, _: &Keys) -> u64 {
        0
    }
}

fn scan(keys: Range<&str>, is_forward: bool, limit: u32) -> Query {
    let (start, end) = (keys.start.to_owned().into(), Some(keys.end.to_owned().into()));
    match is_forward {
        true => Query::Scan { partition: ROOM, start, end, limit },
        false => Query::ReverseScan { partition: ROOM, start, end, limit },
    }
}

fn names(answer: Answer) -> Vec<String> {
    let Answer::Scan(page) = answer else { panic!() };
    page.items.iter().map(|it| String::from_utf8(it.key.to_vec()).unwrap()).collect()
}

/// The keys that it finds, and how many of the engine's entries it visits.
fn counted(replica: &Replica<MemEngine>, query: Query) -> (Vec<String>, usize) {
    let counting = Arc::new(Counting(replica.view.clone(), 0.into()));
    let view: Arc<dyn View> = counting.clone();
    (names(finish(replica.shard.read(query, &view)).unwrap()), counting.1.load(Relaxed))
}

#[test]
fn a_scan_reads_only_the_marks_that_it_comes_to() {
    let replica = &mut Replica::in_memory();
    replica.write(put("pin/1", 0));
    for number in 0..3000 {
        replica.write(put(format!("reaction/{number:04}/ann"), 0));
        if number % 2 == 1 {
            replica.write(Mutation::DropKeys { prefix: format!("reaction/{number:04}/").into() });
        }
    }
    replica.checkpoint();
    let table = [
        (scan("pin/".."pin0", true, 0), "pin/1"),
        (scan("a".."z", true, 1), "pin/1"),
        (scan("a".."z", false, 1), "reaction/2998/ann"),
        (scan("reaction/1001/a".."z", true, 1), "reaction/1002/ann"),
    ];
    for (query, first) in table {
        let (found, visited) = counted(replica, query);
        assert!(found == [first] && visited < 40, "{found:?} after {visited} entries");
    }
}

#[test]
fn only_the_first_look_at_a_queue_passes_over_the_jobs_that_are_gone() {
    let job = |number: u32| format!("job/{number:05}");
    for (is_forward, expires) in [(true, false), (true, true), (false, false)] {
        let replica = &mut Replica::in_memory();
        for key in (0..5000).map(|number| Bytes::from(job(number))) {
            replica.write(Mutation::PutWithTtl {
                key,
                value: Bytes::new(),
                ttl: Duration::from_secs(60),
            });
        }
        replica.checkpoint();
        if expires {
            replica.now = replica.now + Duration::from_secs(60);
        } else {
            (0..5000)
                .for_each(|number| _ = replica.write(Mutation::Delete { key: job(number).into() }));
        }
        replica.write(put("other", 0));
        let head = || scan("job/".."job0", is_forward, 1);
        assert_eq!(counted(replica, head()), (vec![], 5000));
        for number in [6000, 17] {
            assert_eq!(counted(replica, head()), (vec![], 0));
            replica.write(put(job(number), 0));
            assert_eq!(counted(replica, head()), (vec![job(number)], 0));
            replica.write(Mutation::Delete { key: job(number).into() });
        }
    }
}

/// Lookups run late, and checkpoints are under way for a while, as on a node.
#[test]
fn scans_are_right_amid_mass_removals_and_checkpoints() {
    for seed in 0..12 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let options = RunsOptions { threads: 0, ..RunsOptions::new(1 << 20) };
        let engine = RunsEngine::open(Arc::new(SimDisk::new(0)), "state", options).unwrap();
        let (mut replica, mut model) = (Replica::new(engine), BTreeMap::new());
        let (mut frozen, mut late) = (None, Vec::new());
        let key = |number: u32| format!("{number:04}");
        for _ in 0..1500 {
            let first = rng.random_range(0..1200);
            let many = first..first + rng.random_range(1..300);
            match rng.random_range(0..40) {
                0..6 => {
                    let (ttl, count) =
                        (Duration::from_millis(rng.random_range(1..3000)), rng.random_range(0..2));
                    for number in many.take([1, 300][count]) {
                        let (value, name) = (vec![7; 100].into(), key(number));
                        replica.write(Mutation::PutWithTtl {
                            key: name.clone().into(),
                            value,
                            ttl,
                        });
                        let get = Query::Get { partition: ROOM, key: name.clone().into() };
                        let Answer::Item(Some(item)) = replica.read(get) else { panic!() };
                        model.insert(name, item.expiry);
                    }
                }
                6 => many.for_each(|number| {
                    replica.write(Mutation::Delete { key: key(number).into() });
                    model.remove(&key(number));
                }),
                7 | 8 => {
                    let len = rng.random_range(2..5);
                    for prefix in
                        many.take([1, 1, 1, 20, 100][len]).map(|it| key(it)[..len].to_owned())
                    {
                        model.retain(|key, _| !key.starts_with(&prefix));
                        replica.write(Mutation::DropKeys { prefix: prefix.into() });
                    }
                }
                9 | 10 => match frozen.take() {
                    None => frozen = replica.shard.freeze(),
                    Some(frozen) => {
                        let checkpoint =
                            Checkpoint { shards: vec![frozen], ..Checkpoint::default() };
                        replica.view = replica.engine.commit(checkpoint).unwrap();
                        replica.shard.checkpointed();
                        let store = replica.engine.store();
                        if rng.random_ratio(1, 4) {
                            store.purge(Duration::ZERO);
                        }
                        while let Some(mut job) = store.next_job(replica.now - START) {
                            while !job.step().unwrap().is_last {}
                        }
                    }
                },
                _ => {
                    let Range { start, end } = if rng.random() { 0..2000 } else { many };
                    let (keys, is_forward) = (key(start)..key(end), rng.random_bool(0.5));
                    let limit = [1, 5, 1000][rng.random_range(0..3)];
                    let live = model.range(keys.clone()).filter(|it| *it.1 > replica.shard.time());
                    let mut expected = Vec::from_iter(live.map(|it| it.0.clone()));
                    if !is_forward {
                        expected.reverse();
                    }
                    expected.truncate(limit);
                    let query = scan(&keys.start..&keys.end, is_forward, limit as u32);
                    late.push((replica.shard.read(query, &replica.view), expected));
                    while !late.is_empty() && rng.random_bool(0.6) {
                        let (read, expected) = late.swap_remove(rng.random_range(0..late.len()));
                        assert_eq!(names(finish(read).unwrap()), expected, "seed {seed}");
                    }
                }
            }
        }
    }
}

#[test]
fn scans_of_an_idle_shard_pay_for_the_compaction_of_what_they_pass_over() {
    let options = RunsOptions { threads: 0, ..RunsOptions::new(1 << 20) };
    let disk = Arc::new(SimDisk::new(0));
    let replica = &mut Replica::new(RunsEngine::open(disk.clone(), "state", options).unwrap());
    let rng = &mut SmallRng::seed_from_u64(1);
    // Beside these the jobs are too little for a survey to call for a compaction.
    for number in 0..1000 {
        let value = Vec::from_iter((0..2000).map(|_| rng.random::<u8>())).into();
        replica.write(Mutation::Put { key: format!("pin/{number}").into(), value });
    }
    for key in (0..3000).map(|number| format!("job/{number}").into()) {
        replica.write(Mutation::PutWithTtl {
            key,
            value: Bytes::new(),
            ttl: Duration::from_secs(60),
        });
    }
    replica.wait(Duration::from_secs(61));
    let mut now = Duration::ZERO;
    let mut bytes_after = |polls| {
        replica.reload();
        let poll = |replica: &Replica<_>| {
            let before = disk.read_bytes();
            assert!(names(replica.read(scan("job/".."job0", true, 1))).is_empty());
            disk.read_bytes() - before
        };
        (0..polls).for_each(|_| _ = poll(replica));
        now += Duration::from_secs(60);
        while let Some(mut job) = replica.engine.store().next_job(now) {
            while !job.step().unwrap().is_last {}
        }
        replica.reload();
        poll(replica)
    };
    let [first, last] = [1, 40].map(&mut bytes_after);
    assert!(last < first / 3, "a poll read {first} bytes, and then {last}");
}
