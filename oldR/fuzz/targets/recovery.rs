//! Starts a node on a real log directory that has been tampered with.
//!
//! The first byte chooses the node, and one of three attacks:
//!
//! 0. Edits to the files. The log is refused, or replays exactly what was written.
//! 1. The same, with checksums repaired. The log is refused, or opens.
//! 2. One batch is replaced, under good checksums. Recovery refuses it, or gives a host.

#![no_main]

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_disk::{Disk, PAGE_BYTES, SimDisk};
use flotilla_fuzz::cluster::{Cluster, LOG, Node, STEPS, clock};
use flotilla_fuzz::{lies, sow};
use flotilla_multiraft::{Identity, describe_batch};
use flotilla_shard::MemEngine;
use flotilla_types::BatchNo;
use flotilla_wal::{DIRECTORY, Wal};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

type Files = BTreeMap<String, Vec<u8>>;

/// What a node has stored. Its log still begins at batch 1.
struct Sample {
    me: Identity,
    engine: MemEngine,
    files: Files,
    batches: Vec<Bytes>,
}

thread_local!(static SAMPLES: Vec<Sample> = samples());

fn samples() -> Vec<Sample> {
    let (mut cluster, mut samples) = (Cluster::default(), Vec::new());
    for step in 1..=STEPS {
        cluster.advance(&mut |_, frame| frame);
        let Some(node) = [(20, 0), (36, 2), (STEPS, 1)].iter().find(|it| it.0 == step) else {
            continue;
        };
        let Node { me, disk, engine, .. } = &cluster.nodes[node.1];
        let files = read_files(disk);
        let batches = replay(disk_with(&files), BatchNo(0)).expect("the log is whole");
        samples.push(Sample { me: *me, engine: engine.clone(), files, batches });
    }
    samples
}

fn read_files(disk: &SimDisk) -> Files {
    let read = |name| {
        let path = format!("{DIRECTORY}/{name}");
        let file = disk.open(&path).unwrap();
        let mut bytes = vec![0; file.metadata().unwrap().len as usize];
        file.read_at(0, &mut bytes).unwrap();
        (path, bytes)
    };
    disk.list(DIRECTORY).unwrap().into_iter().map(read).collect()
}

fn disk_with(files: &Files) -> Arc<SimDisk> {
    let disk = SimDisk::new(1);
    disk.create_dir(DIRECTORY).unwrap();
    files.iter().for_each(|(path, bytes)| disk.create(path).unwrap().write_at(0, bytes).unwrap());
    Arc::new(disk)
}

fn replay(disk: Arc<SimDisk>, must_reach: BatchNo) -> Option<Vec<Bytes>> {
    let mut batches = Vec::new();
    Wal::open(disk, LOG, BatchNo(1), must_reach, |_, batch| batches.push(batch)).ok()?;
    Some(batches)
}

/// Five bytes an edit: kind, file, page, offset and value. Most of a page is padding.
fn edit(files: &mut Files, edits: &[u8]) {
    for &[kind, file, page, offset, value] in edits.as_chunks().0 {
        let nth = |number: u8| files.keys().nth(usize::from(number) % files.len().max(1)).cloned();
        let (Some(path), Some(other)) = (nth(file), nth(value)) else { return };
        let bytes = files.get_mut(&path).unwrap();
        let page = usize::from(page) % (bytes.len() / PAGE_BYTES).max(1) * PAGE_BYTES;
        let (at, length) = (page + usize::from(offset), bytes.len());
        match kind % 16 {
            0 => _ = files.remove(&path),
            1 => _ = files.insert(path, files[&other].clone()),
            2 => bytes.truncate(at),
            3 => bytes[page..length.min(page + PAGE_BYTES)].fill(0),
            4 => bytes.iter_mut().skip(at).take(8).for_each(|byte| *byte = value),
            _ => bytes.iter_mut().skip(at).take(1).for_each(|byte| *byte = value),
        }
    }
}

/// Follows the drawing in `crates/wal/src/format.rs`.
fn repair_checksums(file: &mut [u8]) {
    let get = |file: &[u8], at: usize| u64::from_le_bytes(*file[at..].first_chunk().unwrap());
    let put = |file: &mut [u8], at, sum: u64| file[at..][..8].copy_from_slice(&sum.to_le_bytes());
    let Some(header) = file.get(16..PAGE_BYTES) else { return };
    put(file, 8, xxh3_64(header));
    for at in (1..file.len() / PAGE_BYTES).map(|page| page * PAGE_BYTES) {
        let seed = get(file, 32).wrapping_add(at as u64);
        if let Some(body) = file[at + 32..].get(..get(file, at + 16) as usize) {
            put(file, at + 24, xxh3_64_with_seed(body, seed));
        }
        if get(file, at + 8) != 0 {
            put(file, at, xxh3_64_with_seed(&file[at + 8..at + 32], seed));
        }
    }
}

fn with_batch_replaced(sample: &Sample, which: u8, forgery: &[u8]) -> Arc<SimDisk> {
    let (disk, mut batches) = (Arc::new(SimDisk::new(1)), sample.batches.clone());
    let forgery = Bytes::copy_from_slice(forgery);
    _ = describe_batch(&forgery);
    batches[usize::from(which) % sample.batches.len()] = forgery;
    let mut wal = Wal::open(disk.clone(), LOG, BatchNo(1), BatchNo(0), |_, _| {}).unwrap();
    (1..).zip(batches).for_each(|(number, batch)| wal.append(BatchNo(number), &[batch]));
    wal.sync().unwrap();
    disk
}

fn attack(sample: &Sample, attack: u8, input: &[u8]) {
    let (mut files, last) = (sample.files.clone(), BatchNo(sample.batches.len() as u64));
    let disk = match (attack, input) {
        (0, edits) => {
            edit(&mut files, edits);
            assert!(replay(disk_with(&files), last).is_none_or(|found| found == sample.batches));
            let found = replay(disk_with(&files), BatchNo(0));
            return assert!(found.is_none_or(|found| sample.batches.starts_with(&found)));
        }
        (1, edits) => {
            edit(&mut files, edits);
            files.values_mut().for_each(|file| repair_checksums(file));
            disk_with(&files)
        }
        (_, [which, forgery @ ..]) => with_batch_replaced(sample, *which, forgery),
        _ => return,
    };
    let now = clock(STEPS);
    if let Some(mut node) = Node::start(sample.me, disk, sample.engine.clone(), BatchNo(0), now) {
        lies::tolerate(|| _ = (1..8).try_for_each(|step| node.turn(clock(STEPS + step)).map(drop)));
    }
}

fn seeds(samples: &[Sample]) -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for (number, sample) in (0..).zip(samples) {
        seeds.extend([0, 1].map(|attack| vec![number * 3 + attack, 9, 0, 1, 40, 0]));
        let replaced =
            |(which, batch): (u8, &Bytes)| [&[number * 3 + 2, which], &batch[..]].concat();
        seeds.extend((0..).zip(&sample.batches).map(replaced));
    }
    seeds
}

libfuzzer_sys::fuzz_target!(init: sow("recovery", SAMPLES.with(|it| seeds(it))), |input: &[u8]| {
    let [first, rest @ ..] = input else { return };
    SAMPLES.with(|all| attack(&all[usize::from(first / 3) % all.len()], first % 3, rest));
});
