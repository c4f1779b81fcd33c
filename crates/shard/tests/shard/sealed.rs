//! A log whose history is in chunks: what a purge takes out of them, and what they cost.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_disk::SimDisk;
use flotilla_shard::{Checkpoint, Command, Engine, RunsEngine, RunsOptions};
use flotilla_types::{Answer, FormatVersion, LogRange, MaxAgeRule, MaxAgeRules, Mutation};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::bad_blocks::{LATER_LOG, Store};
use crate::replica::*;

const FIRST: u64 = 2;
const RECORDS: u64 = 300;

fn text(number: u64) -> Bytes {
    format!("<record {number:05} of the log>").into()
}

/// Record `n` is at position `n`, and is appended `n` seconds in. All but the last few are in chunks of about five.
fn sealed() -> Store {
    let mut store = Store::open_sealing(SimDisk::new(0), 2, Some(200));
    store.replica.write(LATER_LOG);
    for number in FIRST..=RECORDS {
        store.replica.now.0 += 999;
        assert_eq!(
            store.replica.write(Mutation::Append { log: LOG, record: text(number) }),
            number
        );
        if number % 20 == 0 {
            store.replica.checkpoint();
            store.run_jobs();
        }
    }
    store.purge();
    let stats = store.replica.engine.stats();
    assert!(stats.sealed_bytes > 20 << 12, "{stats:?}");
    store
}

impl Store {
    fn remove_and_purge(&mut self, mutation: Mutation) {
        self.replica.write(mutation);
        self.replica.checkpoint();
        self.purge();
        assert!(!self.replica.engine.has_kept_unjudged());
    }

    /// Those that are in the files, each with where it lies.
    fn places(&self) -> Vec<(u64, (String, u64))> {
        let heaps = self.heaps();
        let starts = heaps.iter().flat_map(|(path, bytes)| {
            let windows = (0..).zip(bytes.windows(text(0).len()));
            windows.filter(|it| it.1.starts_with(b"<record ")).map(move |(at, found)| {
                (str::from_utf8(&found[8..13]).unwrap().parse().unwrap(), (path.clone(), at))
            })
        });
        let mut places = Vec::from_iter(starts);
        places.sort();
        places
    }

    fn stored(&self) -> Vec<u64> {
        self.places().into_iter().map(|it| it.0).collect()
    }

    fn values(&self) -> Vec<Bytes> {
        let Answer::Log(page) = self.replica.read(read_log(LogRange::From(0), 0)) else { panic!() };
        page.records.into_iter().map(|it| it.value).collect()
    }
}

#[test]
fn a_purge_rewrites_only_the_chunk_of_an_erased_record_and_only_once() {
    let mut store = sealed();
    for (erased, left) in [(100, RECORDS - 2), (101, RECORDS - 3), (FIRST, RECORDS - 4)] {
        let before = store.places();
        store.remove_and_purge(Mutation::Erase { log: LOG, position: erased });
        let after = store.places();
        assert!(after.len() as u64 == left && after.iter().all(|it| it.0 != erased));
        let moved = after.iter().filter(|it| !before.contains(it) && it.0 < RECORDS - 30);
        assert!(moved.clone().all(|it| it.0.abs_diff(erased) < 24), "{:?}", Vec::from_iter(moved));
    }
    let (mut store, places) = (store.copy(2), store.places());
    store.purge();
    assert_eq!(store.places(), places);
    let left = (FIRST..=RECORDS).filter(|it| ![FIRST, 100, 101].contains(it));
    assert_eq!(store.values(), Vec::from_iter(left.map(text)));
}

#[test]
fn a_purge_takes_a_replaced_records_first_bytes_out_of_its_chunk() {
    let mut store = sealed();
    store.remove_and_purge(Mutation::Replace { log: LOG, position: 50, record: text(999) });
    assert!(!store.stored().contains(&50));
    assert_eq!(store.values()[47..50], [49, 999, 51].map(text));
}

#[test]
fn a_purge_cuts_a_chunk_at_a_trim_mark_wherever_that_falls() {
    let mut store = sealed();
    for before in (3..12).chain([150, RECORDS]) {
        store.remove_and_purge(Mutation::Trim { log: LOG, before });
        assert_eq!(store.stored(), Vec::from_iter(before..=RECORDS));
    }
}

#[test]
fn a_purge_cuts_a_chunk_where_its_records_have_expired_and_readers_learn_where_the_log_begins() {
    let mut store = sealed();
    for first in (101..112).chain([200]) {
        let max_age = Some(Duration::from_millis((RECORDS - first) * 1000 + 500));
        store.remove_and_purge(Mutation::SetMaxAge { log: LOG, max_age });
        assert_eq!(store.stored(), Vec::from_iter(first..=RECORDS));
        let Answer::Log(page) = store.replica.read(read_log(LogRange::From(1), 1)) else {
            panic!()
        };
        assert_eq!((page.trimmed_before, page.records[0].position), (Some(first), first));
    }
}

#[test]
fn a_snapshot_is_sealed_where_it_arrives_however_its_pieces_are_merged_meanwhile() {
    let mut source = sealed();
    let digest = source.digest().unwrap();
    for chunk_bytes in [1, 700, 1 << 20] {
        let mut copy = Store::open_sealing(SimDisk::new(1), 2, Some(300));
        for chunk in chunks(source.replica.shard.snapshot(&source.replica.view), chunk_bytes) {
            copy.replica.install(&[chunk]).unwrap();
            copy.values();
            copy.run_jobs();
        }
        assert_eq!((copy.digest(), copy.values()), (Ok(digest), source.values()));
        let stats = copy.replica.engine.stats();
        assert!(chunk_bytes > 700 || stats.sealed_bytes > 5 << 12, "{chunk_bytes}: {stats:?}");
    }
}

#[test]
fn records_of_old_formats_are_sealed_apart_from_those_with_checksums() {
    let (mut store, mut twin) =
        (Store::open_sealing(SimDisk::new(0), 2, Some(200)), Replica::in_memory());
    assert_eq!(store.replica.write(LATER_LOG), twin.write(LATER_LOG));
    for number in FIRST..=RECORDS {
        let write = twin.new_write(START, Mutation::Append { log: LOG, record: text(number) });
        let format = if number / 37 % 2 == 0 { 3 } else { 5 };
        assert_eq!(
            store.replica.send_in_format(format, &write),
            twin.send_in_format(format, &write)
        );
        if number % 20 == 0 {
            store.replica.checkpoint();
            store.run_jobs();
        }
    }
    let stats = store.replica.engine.stats();
    assert!(stats.sealed_bytes > 20 << 12, "{stats:?}");
    assert_eq!(store.digest(), twin.shard.snapshot(&twin.view).digest());
}

/// With the sizes that a node has, and more merges.
fn node() -> Replica<RunsEngine> {
    let mut options = RunsOptions { threads: 0, ..RunsOptions::new(1 << 20) };
    options.store.families.iter_mut().for_each(|family| family.fan_in = 3);
    Replica::new(RunsEngine::open(Arc::new(SimDisk::new(0)), "state", options).unwrap())
}

/// The bytes that its records take, and how many of those are sealed.
fn sizes(replica: &Replica<RunsEngine>) -> (u64, u64) {
    let records = [6][..].into()..[7][..].into();
    (replica.engine.view().approximate_bytes(&records), replica.engine.stats().sealed_bytes)
}

/// The bytes of its values, and then its [`sizes`].
fn history_of(format: FormatVersion, record: impl FnMut() -> Vec<u8>) -> (u64, u64, u64) {
    let (replica, value_bytes) = filled(format, record);
    let (stored, sealed) = sizes(&replica);
    (value_bytes, stored, sealed)
}

/// It saves a checkpoint with `format` in force after each 500 records. Returns the bytes of their values too.
fn filled(
    format: FormatVersion,
    mut record: impl FnMut() -> Vec<u8>,
) -> (Replica<RunsEngine>, u64) {
    let (mut replica, mut value_bytes) = (node(), 0);
    for second in 0..40 {
        for _ in 0..500 {
            let record = Bytes::from(record());
            value_bytes += record.len() as u64;
            replica.write(Mutation::Append { log: LOG, record });
        }
        let shards = replica.shard.freeze().into_iter().collect();
        replica.view =
            replica.engine.commit(Checkpoint { shards, format, ..Checkpoint::default() }).unwrap();
        replica.shard.checkpointed();
        while let Some(mut job) = replica.engine.store().next_job(Duration::from_secs(second)) {
            while !job.step().unwrap().is_last {}
        }
    }
    (replica, value_bytes)
}

/// Each second it appends so many messages and saves a checkpoint. Returns the bytes that jobs wrote.
fn write_for(replica: &mut Replica<RunsEngine>, seconds: Range<u64>, count: usize) -> u64 {
    let (mut rng, mut written_bytes) = (SmallRng::seed_from_u64(seconds.start), 0);
    for second in seconds {
        for _ in 0..count {
            let hex = (0..1000).map(|_| b"0123456789abcdef"[rng.random_range(0..16)]);
            replica.write(Mutation::Append { log: LOG, record: hex.collect() });
        }
        replica.wait(Duration::from_secs(1));
        replica.checkpoint();
        while let Some(mut job) = replica.engine.store().next_job(Duration::from_secs(second)) {
            loop {
                let step = job.step().unwrap();
                written_bytes += step.written_bytes;
                if step.is_last {
                    break;
                }
            }
        }
        replica.view = replica.engine.view();
    }
    written_bytes
}

fn node_on(disk: Arc<SimDisk>, scarce_disk_bytes: Range<u64>) -> Replica<RunsEngine> {
    let mut options = RunsOptions { threads: 0, ..RunsOptions::new(1 << 20) };
    options.store.scarce_disk_bytes = scarce_disk_bytes;
    let engine = RunsEngine::open(disk, "state", options).unwrap();
    engine.store().allow_format(FormatVersion::V7);
    Replica::new(engine)
}

#[test]
fn records_that_a_rule_will_soon_remove_are_neither_merged_nor_sealed() {
    for (age_s, is_soon) in [(60, true), (86_400, false)] {
        let mut replica = node_on(Arc::new(SimDisk::new(0)), 0..0);
        let rule =
            MaxAgeRule { prefix: Bytes::new(), log: None, max_age: Duration::from_secs(age_s) };
        let rules = MaxAgeRules { version: 1, rules: vec![rule] };
        replica.propose(Command::set_max_ages(&rules)).unwrap();
        write_for(&mut replica, 0..50, 50);
        assert_eq!(sizes(&replica).1 == 0, is_soon);
        if is_soon {
            // It is given 7.5 MB more, and the other families are merged too.
            let written_bytes = write_for(&mut replica, 50..200, 50);
            let (stored, sealed) = sizes(&replica);
            assert!(written_bytes < 2 << 20 && sealed == 0, "{written_bytes}, {sealed}");
            assert!(stored < 80 * 52_000, "{stored}");
        }
    }
}

#[test]
fn a_disk_that_fills_before_any_tier_has_formed_gains_room_by_sealing() {
    for (capacity, is_filling) in [(100 << 20, false), (24 << 20, true)] {
        let disk = Arc::new(SimDisk::new(0));
        disk.set_capacity(capacity);
        let mut replica = node_on(disk, 4 << 20..20 << 20);
        write_for(&mut replica, 0..8, 1000);
        let (stored, sealed) = sizes(&replica);
        assert_eq!((sealed > 0, stored < 6 << 20), (is_filling, is_filling), "{stored}, {sealed}");
    }
}

#[test]
fn a_refill_and_a_restore_take_no_more_room_than_their_source_before_any_job_has_run() {
    let mut rng = SmallRng::seed_from_u64(1);
    let hex = || Vec::from_iter((0..200).map(|_| b"0123456789abcdef"[rng.random_range(0..16)]));
    let (mut source, _) = filled(FormatVersion::V7, hex);
    let (all, (stored, sealed)) =
        (chunks(source.shard.snapshot(&source.view), 256 << 10), sizes(&source));
    let oldest = || read_log(LogRange::From(0), 0);
    type Copy = fn(&mut Replica<RunsEngine>, &[Bytes]);
    let ways: [Copy; 2] = [|it, all| it.install(all).unwrap(), Replica::restore];
    for (way, format) in ways.into_iter().flat_map(|it| [6, 7].map(|format| (it, format))) {
        let mut copy = node();
        copy.engine.store().allow_format(FormatVersion(format));
        way(&mut copy, &all);
        let (copy_stored, copy_sealed) = sizes(&copy);
        assert!(copy.read(oldest()) == source.read(oldest()));
        match format {
            6 => assert_eq!(copy_sealed, 0),
            _ => assert!(
                copy_sealed > sealed / 10 * 9 && copy_stored < stored / 20 * 21,
                "{copy_stored} for {stored}, with {copy_sealed} for {sealed} sealed"
            ),
        }
    }
}

#[test]
fn messages_are_sealed_only_once_format_7_is_in_force_and_then_take_less_room() {
    let messages = || {
        let (mut rng, prose) =
            (SmallRng::seed_from_u64(1), include_str!("../../../../CONTRIBUTING.md").as_bytes());
        move || {
            let (id, author) = (rng.random::<u32>(), rng.random_range(0..16));
            let head = format!(
                r#"{{"id":"{id}","author":"u{author}","type":"text","mentions":[],"text":""#
            );
            [
                head.as_bytes(),
                &prose[rng.random_range(0..prose.len() - 200)..][..rng.random_range(5..120)],
            ]
            .concat()
        }
    };
    let (_, before, unsealed) = history_of(FormatVersion::V6, messages());
    let (_, after, sealed) = history_of(FormatVersion::V7, messages());
    assert!(
        unsealed == 0 && sealed > after / 2 && after < before / 4 * 3,
        "{before}, {after}, {sealed}"
    );
}

#[test]
fn chunks_of_records_that_do_not_compress_waste_little_of_their_pages_whatever_their_size() {
    for bytes in [100, 1500, 4200] {
        let mut rng = SmallRng::seed_from_u64(1);
        let record = || Vec::from_iter((0..bytes).map(|_| rng.random::<u8>()));
        let (value_bytes, stored, sealed) = history_of(FormatVersion::V7, record);
        let unpadded = value_bytes + value_bytes / bytes * 10;
        assert!(
            sealed > stored / 2 && stored < unpadded / 7 * 8,
            "{bytes}: {stored} for {unpadded}"
        );
    }
}
