//! Each block of a small store goes bad in turn, and each kind of background work is the first to meet it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_disk::{Disk, SimDisk};
use flotilla_shard::{Engine, EngineError, RunsEngine, RunsOptions};
use flotilla_types::{Answer, FormatVersion, LogRange, Mutation, Query};

use crate::replica::*;
use crate::runs::with_chunks_of;

const BLOCK_BYTES: usize = 128;
pub const REMOVED: &[u8] = b"what has been removed";
/// The last pack of a compaction is never cut into chunks, so this one takes that place.
pub const LATER_LOG: Mutation =
    Mutation::Append { log: Bytes::from_static(b"the later log"), record: Bytes::new() };
/// Above every position in the log.
const END: u64 = 70;

pub struct Store {
    pub disk: Arc<SimDisk>,
    pub replica: Replica<RunsEngine>,
    now: Duration,
    /// If it seals.
    chunk_bytes: Option<usize>,
}

impl Store {
    pub fn open(disk: SimDisk, fan_in: u32) -> Store {
        Store::open_sealing(disk, fan_in, None)
    }

    /// What a restart would find.
    pub fn copy(&self, fan_in: u32) -> Store {
        Store::open_sealing(self.disk.image(), fan_in, self.chunk_bytes)
    }

    pub fn open_sealing(disk: SimDisk, fan_in: u32, chunk_bytes: Option<usize>) -> Store {
        let mut options = RunsOptions { threads: 0, ..RunsOptions::new(4 << 20) };
        for family in &mut options.store.families {
            (family.fan_in, family.block_bytes, family.compressed) = (fan_in, BLOCK_BYTES, false);
        }
        options.store.segment_bytes = 16 << 10;
        let disk = Arc::new(disk);
        let options = with_chunks_of(chunk_bytes.unwrap_or(0), options);
        let replica = Replica::new(RunsEngine::open(disk.clone(), "state", options).unwrap());
        chunk_bytes.inspect(|_| replica.engine.store().allow_format(FormatVersion::V7));
        Store { disk, replica, now: Duration::ZERO, chunk_bytes }
    }

    /// Small records lie on both sides of large ones, and later runs remove some of what earlier ones hold.
    fn filled() -> Store {
        let mut store = Store::open(SimDisk::new(0), 32);
        let replica = &mut store.replica;
        let erased = replica.write(Mutation::Append { log: LOG, record: REMOVED.into() });
        for key in ["0", "deleted"] {
            replica.write(Mutation::Put { key: key.into(), value: REMOVED.into() });
        }
        for run in 0..3 {
            replica.checkpoint();
            [10, 10, 5000, 10, 10, 5000, 10]
                .into_iter()
                .for_each(|it| _ = replica.write(append(it)));
            (0..6).for_each(|key| _ = replica.write(put(key + 3 * run, 60)));
        }
        replica.write(Mutation::Erase { log: LOG, position: erased });
        replica.write(Mutation::Delete { key: "deleted".into() });
        replica.checkpoint();
        store
    }

    /// The oldest records are in chunks, and one of those is erased. Two later runs are ready to be sealed.
    fn sealed() -> Store {
        let mut store = Store::open_sealing(SimDisk::new(0), 2, Some(100));
        store.replica.write(LATER_LOG);
        let erased = store.replica.write(Mutation::Append { log: LOG, record: REMOVED.into() });
        for run in 0..5 {
            (0..10).for_each(|_| _ = store.replica.write(append(20)));
            if run == 4 {
                store.replica.write(Mutation::Erase { log: LOG, position: erased });
            }
            store.replica.checkpoint();
            if run == 2 {
                // The purge wipes the blocks from before they were sealed.
                store.run_jobs();
                store.purge();
            }
        }
        assert!(store.replica.engine.stats().sealed_bytes > 0);
        store
    }

    pub fn run_jobs(&mut self) {
        for _ in 0..20 {
            self.now += Duration::from_secs(1);
            while let Some(mut job) = self.replica.engine.store().next_job(self.now) {
                while !job.step().unwrap().is_last {}
            }
            self.replica.view = self.replica.engine.view();
        }
    }

    pub fn purge(&mut self) {
        self.replica.engine.purge(Duration::ZERO);
        self.run_jobs();
        assert!(!self.replica.engine.is_purging());
    }

    pub fn heaps(&self) -> Vec<(String, Vec<u8>)> {
        let names = self.disk.list("state").unwrap().into_iter().filter(|it| it.ends_with(".heap"));
        let read = |path: String| {
            let file = self.disk.open(&path).unwrap();
            let mut bytes = vec![0; file.metadata().unwrap().len as usize];
            file.read_at(0, &mut bytes).unwrap();
            (path, bytes)
        };
        names.map(|name| read(format!("state/{name}"))).collect()
    }

    /// Bits that lie closer together than any two blocks or indexes.
    pub fn bits(&self) -> Vec<(String, u64)> {
        let mut bits = Vec::new();
        for (path, bytes) in self.heaps() {
            let pieces = (0..).step_by(32).zip(bytes.chunks(32));
            // Neither padding, nor the middle of a large value.
            let pieces = pieces.filter(|(_, piece)| piece.iter().any(|&it| it != piece[0]));
            bits.extend(pieces.map(|(at, _)| (path.clone(), 8 * at)));
        }
        bits
    }

    pub fn find(&self, text: &[u8]) -> Option<(String, u64)> {
        self.heaps().into_iter().find_map(|(path, bytes)| {
            Some((path, 8 * bytes.windows(text.len()).position(|it| it == text)? as u64))
        })
    }

    fn answers(&self) -> Vec<Result<Answer, EngineError>> {
        let keys = (0..12).map(|key| key.to_string()).chain(["deleted".into()]);
        let of_items = keys.flat_map(|key| {
            let (partition, start, limit) = (ROOM, Bytes::from(key), 2);
            [
                Query::Get { partition: ROOM, key: start.clone() },
                Query::Scan { partition: ROOM, start: start.clone(), end: None, limit },
                Query::ReverseScan { partition, start: "".into(), end: Some(start), limit },
            ]
        });
        let ranges = (0..END).flat_map(|it| [LogRange::From(it), LogRange::Before(it)]);
        let listing = Query::ListLogs { partition: ROOM, after: None, limit: 0 };
        let queries = of_items.chain(ranges.map(|range| read_log(range, 3))).chain([listing]);
        queries.map(|it| finish(self.replica.shard.read(it, &self.replica.view))).collect()
    }

    pub fn digest(&mut self) -> Result<u128, EngineError> {
        self.replica.shard.snapshot(&self.replica.view).digest()
    }
}

#[test]
fn no_bad_block_changes_an_answer_whichever_job_meets_it_first() {
    [Store::filled(), Store::sealed()].iter().for_each(check_answers_after_each_job);
}

fn check_answers_after_each_job(sound: &Store) {
    let merge = |store: &mut Store| store.run_jobs();
    let purge = |store: &mut Store| store.purge();
    // This merge knows of the damage only from the manifest.
    let merge_again = |store: &mut Store| {
        let replica = &mut store.replica;
        replica.now = replica.now + Duration::from_secs(1);
        let mut write = replica.new_write(replica.wall(), append(40_000));
        write.partition = "another room".into();
        let command = replica.stamp(flotilla_shard::Command::write(&write));
        _ = replica.shard.apply(&command, &replica.view, None);
        replica.checkpoint();
        store.run_jobs();
    };
    type Step = fn(&mut Store);
    let works: [(u32, &[Step]); 2] = [(2, &[merge, merge_again, purge]), (32, &[purge])];
    for (path, bit) in sound.bits() {
        for (fan_in, steps) in works {
            let mut store = sound.copy(fan_in);
            let truth = store.answers();
            store.disk.flip_bit(&path, bit);
            for step in steps {
                step(&mut store);
                for (found, truth) in store.answers().iter().zip(&truth) {
                    let is_right = found == truth || matches!(found, Err(EngineError::Damaged(_)));
                    assert!(is_right, "bit {bit} of {path}: {found:?} for {truth:?}");
                }
            }
        }
    }
}

#[test]
fn a_purge_that_a_bad_block_keeps_from_removing_something_says_so_each_time() {
    [Store::filled(), Store::sealed()].iter().for_each(check_what_purges_claim);
}

fn check_what_purges_claim(sound: &Store) {
    let mut failures = 0;
    for (path, bit) in sound.bits() {
        let mut store = sound.copy(32);
        store.disk.flip_bit(&path, bit);
        for _ in 0..2 {
            store.purge();
            if store.find(REMOVED).is_some() {
                assert!(store.replica.engine.has_kept_unjudged(), "bit {bit} of {path}");
                failures += 1;
            }
        }
    }
    assert!(failures > 0, "no damage was in a purge's way");
}

#[test]
fn a_purge_of_a_sound_store_judges_everything() {
    let mut store = Store::filled();
    store.purge();
    assert_eq!((store.find(REMOVED), store.replica.engine.has_kept_unjudged()), (None, false));
}

#[test]
fn a_bad_block_of_one_logs_marks_does_not_keep_other_logs_from_being_purged() {
    let mut store = Store::open(SimDisk::new(0), 32);
    for log in ["a", "b", "c", "d", "e", "f", "g"] {
        let record = if ["a", "g"].contains(&log) { REMOVED } else { b"typo" }.into();
        let position = store.replica.write(Mutation::Append { log: log.into(), record });
        store.replica.checkpoint();
        let record = log.repeat(4 * BLOCK_BYTES).into();
        store.replica.write(Mutation::Replace { log: log.into(), position, record });
    }
    store.replica.checkpoint();
    let (path, bit) = store.find(&[b'd'; BLOCK_BYTES]).unwrap();
    store.disk.flip_bit(&path, bit);
    store.purge();
    assert_eq!((store.find(REMOVED), store.replica.engine.has_kept_unjudged()), (None, true));
}

#[test]
fn a_digest_finds_the_same_damage_whether_or_not_the_blocks_were_cached() {
    [Store::filled(), Store::sealed()].iter().for_each(check_digests);
}

fn check_digests(sound: &Store) {
    let mut found = 0;
    for (path, bit) in sound.bits() {
        let mut warm = sound.copy(32);
        chunks(warm.replica.shard.snapshot(&warm.replica.view), 1 << 20);
        warm.digest().unwrap();
        warm.disk.flip_bit(&path, bit);
        let cold = warm.copy(32).digest();
        assert_eq!(warm.digest().is_err(), cold.is_err(), "bit {bit} of {path}");
        found += usize::from(cold.is_err());
    }
    assert!(found > 0);
}
