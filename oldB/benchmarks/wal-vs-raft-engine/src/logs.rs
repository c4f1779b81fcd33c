//! Both logs store one 200-byte entry for each of some groups, sync, and forget old entries.
//!
//! raft-engine does more than ours: it indexes every entry, which Flotilla's host does not need.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use flotilla_disk::RealDisk;
use flotilla_types::BatchNo;
use flotilla_types::codec::Encode;
use flotilla_wal::{Options, Wal};
use raft::eraftpb::Entry;
use raft_engine::{Command, Config, Engine, LogBatch, MessageExt, ReadableSize};

use crate::measure::{self, Round};

const ENTRY_BYTES: usize = 200;
const SYNCS: usize = 2000;
/// A checkpoint makes all earlier entries unneeded. Three come before the measurement starts.
const ENTRIES_PER_CHECKPOINT: usize = 250_000;

trait Log: Sized {
    fn open(dir: &Path) -> Result<Self>;
    /// Takes each entry's group, index and data.
    fn write(&mut self, entries: impl Iterator<Item = (u64, u64, Bytes)>) -> Result<()>;
    fn checkpoint(&mut self, last_indexes: &[u64]) -> Result<()>;
}

impl Log for Wal {
    fn open(dir: &Path) -> Result<Wal> {
        let disk = Arc::new(RealDisk::new(dir)?);
        let mut wal = Wal::open(disk, Options::default(), BatchNo(1), BatchNo(0), |_, _| ())?;
        wal.keep_house_in_background()?;
        Ok(wal)
    }

    fn write(&mut self, entries: impl Iterator<Item = (u64, u64, Bytes)>) -> Result<()> {
        let mut batch = Vec::new();
        for (group, index, data) in entries {
            let (incarnation, term) = (1, 1);
            [group, incarnation, term, index].into_iter().for_each(|field| batch.varint(field));
            batch.blob(&data);
        }
        self.append(self.last().next(), &[batch.into()]);
        self.sync()?;
        Ok(())
    }

    fn checkpoint(&mut self, _: &[u64]) -> Result<()> {
        self.release(self.last(), self.last());
        Ok(())
    }
}

struct RaftEntries;

impl MessageExt for RaftEntries {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

/// raft-engine, with recycling on and compression off. As in TiKV, another thread purges.
struct Rival(Arc<Engine>, Option<std::thread::JoinHandle<Result<()>>>);

impl Rival {
    fn finish_purge(&mut self) -> Result<()> {
        self.1.take().map_or(Ok(()), |purge| purge.join().expect("the purge does not panic"))
    }
}

impl Log for Rival {
    fn open(dir: &Path) -> Result<Rival> {
        let config = Config {
            dir: dir.display().to_string(),
            batch_compression_threshold: ReadableSize(0),
            target_file_size: ReadableSize::mb(16),
            // It recycles nothing until it holds this much.
            purge_threshold: ReadableSize::mb(96),
            enable_log_recycle: true,
            ..Config::default()
        };
        Ok(Rival(Arc::new(Engine::open(config)?), None))
    }

    fn write(&mut self, entries: impl Iterator<Item = (u64, u64, Bytes)>) -> Result<()> {
        let mut batch = LogBatch::with_capacity(entries.size_hint().0);
        for (group, index, data) in entries {
            batch.add_entries::<RaftEntries>(
                group,
                &[Entry { term: 1, index, data, ..Entry::default() }],
            )?;
        }
        self.0.write(&mut batch, true)?;
        Ok(())
    }

    fn checkpoint(&mut self, last_indexes: &[u64]) -> Result<()> {
        self.finish_purge()?;
        let mut batch = LogBatch::default();
        for (group, last) in (0..).zip(last_indexes) {
            batch.add_command(group, Command::Compact { index: last + 1 });
        }
        let engine = self.0.clone();
        self.1 = Some(std::thread::spawn(move || {
            engine.write(&mut batch, false)?;
            engine.purge_expired_files()?;
            Ok(())
        }));
        Ok(())
    }
}

impl Drop for Rival {
    fn drop(&mut self) {
        self.finish_purge().expect("the purge succeeds");
    }
}

pub fn compare(dir: &Path, rounds: usize) -> Result<()> {
    println!("| Groups | Entries a sync | Log | p50 ms | p99 ms | Worst ms | CPU µs an entry |");
    println!("|---|---|---|---|---|---|---|");
    for (groups, per_sync) in [(400, 1), (400, 20), (400, 400), (40_000, 20), (40_000, 500)] {
        let (mut ours, mut theirs) = (Vec::new(), Vec::new());
        for _ in 0..rounds {
            ours.push(run::<Wal>(dir, groups, per_sync)?);
            theirs.push(run::<Rival>(dir, groups, per_sync)?);
        }
        measure::print_row(&format!("{groups} | {per_sync} | ours"), &ours);
        measure::print_row(&format!("{groups} | {per_sync} | raft-engine"), &theirs);
    }
    Ok(())
}

fn run<L: Log>(dir: &Path, groups: usize, per_sync: usize) -> Result<Round> {
    let scratch = tempfile::tempdir_in(dir)?;
    let mut log = L::open(scratch.path())?;
    let data: Bytes = rand::random_iter().take(ENTRY_BYTES).collect();
    let mut last_indexes = vec![0; groups];
    let mut written = 0;
    let mut write = |count: usize| {
        // A prime stride visits every group once before it repeats any.
        log.write((written..written + count).map(|entry| {
            let group = entry * 7919 % groups;
            last_indexes[group] += 1;
            (group as u64, last_indexes[group], data.clone())
        }))?;
        written += count;
        if written % ENTRIES_PER_CHECKPOINT < count {
            log.checkpoint(&last_indexes)
        } else {
            Ok(())
        }
    };
    // Long enough for both to be writing to recycled files.
    (0..3 * ENTRIES_PER_CHECKPOINT / 400 + 100).try_for_each(|_| write(400))?;
    measure::round(SYNCS, per_sync, || write(per_sync))
}
