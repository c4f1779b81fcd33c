//! Copies every shard of one store to another on one thread, as chunks or as raw blocks, to compare the two.

use std::sync::Arc;
use std::time::Instant;

use super::{Piece, write_pieces};
use crate::keys::{self, Kind, Parts, Space};
use crate::values::StoredItem;
use crate::{Checkpoint, Engine, RunsEngine, RunsOptions, Shard, Slot, pack};

fn cpu_s() -> f64 {
    // The counter is brought up to date by a yield.
    std::thread::yield_now();
    let stat = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    stat.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e9
}

fn check(key: &[u8], value: &[u8]) -> flotilla_engine::Result<()> {
    match Space::of(key) {
        Some(Space::Records) => {
            for record in pack::records(keys::position_of(key)?, value) {
                record?.check(keys::without_position(key)).unwrap();
            }
        }
        Some(Space::Items) if Parts::of(key)?.kind == Kind::Item => _ = StoredItem::checked(key, value).unwrap(),
        Some(Space::Ids) => crate::request_ids::packs::for_each(key, value, |_, _| {})?,
        _ => {}
    }
    Ok(())
}

pub fn compare_copies(from: &str, to: &str, is_raw: bool) {
    let open = |dir: &str| {
        let disk = Arc::new(flotilla_disk::RealDisk::new(dir).unwrap());
        RunsEngine::open(disk, "state", RunsOptions { threads: 0, ..RunsOptions::new(400 << 20) }).unwrap()
    };
    let (sender, receiver, began) = (open(from), open(to), Instant::now());
    let (view, snapshot) = (sender.view(), sender.store().snapshot());
    let (mut cpu, mut last, mut bytes, mut saved, mut blocks) = ([0.0; 2], cpu_s(), 0, 0, [0; 2]);
    let mut charge = |end: usize| {
        let now = cpu_s();
        cpu[end] += now - std::mem::replace(&mut last, now);
    };
    let (mut loads, mut frozen) = (Vec::new(), Vec::new());
    let shards = crate::load(&view).unwrap().shards;
    let count = shards.len();
    for (number, mut shard) in shards.into_iter().enumerate() {
        let slot = Slot(shard.slot().0 + 100_000);
        if is_raw {
            for space in [Space::Ids, Space::Marks, Space::Items, Space::Records] {
                let range = space.slot_range(shard.slot());
                let runs = snapshot.raw_runs(&range.start[..]..&range.end[..]).unwrap();
                charge(0);
                for run in runs {
                    let (mut load, len) = (receiver.store().load(), run.len());
                    for (at, block) in run.into_iter().enumerate() {
                        bytes += block.len();
                        let (from, to) = (space.head(shard.slot()), space.head(slot));
                        blocks[usize::from(load.put_raw(block, &from, &to, 0 < at && at + 1 < len, check).unwrap())] += 1;
                    }
                    loads.push(load.finish().unwrap());
                }
                charge(1);
            }
        } else {
            let mut reader = shard.snapshot(&view);
            let chunks = Vec::from_iter(std::iter::from_fn(|| reader.next_chunk(256 << 10).unwrap().map(|it| bytes::Bytes::copy_from_slice(&it))));
            charge(0);
            let mut copy = Shard::new(slot);
            for chunks in chunks.chunks(8) {
                chunks.iter().for_each(|it| (bytes += it.len(), copy.receive(it).unwrap()).1);
                for written in write_pieces(&[Piece { slot, chunks: chunks.to_vec() }], &receiver).unwrap().0 {
                    copy.take_written(written.unwrap());
                }
            }
            frozen.extend(copy.freeze());
        }
        if bytes - saved > 128 << 20 || number + 1 == count {
            saved = bytes;
            if is_raw {
                let mut batch = receiver.store().batch();
                batch.adopt(loads.iter()).unwrap();
                batch.commit().unwrap();
                loads.clear();
            } else {
                receiver.commit(Checkpoint { shards: std::mem::take(&mut frozen), ..Checkpoint::default() }).unwrap();
            }
        }
        charge(1);
    }
    let (gb, stats) = (bytes as f64 / 1e9, receiver.store().stats());
    println!(
        "raw {is_raw}: {gb:.2} GB, {:.1} s, CPU s {:.2} + {:.2}, blocks re-encoded/whole {blocks:?}, runs {} -> {}, due {} MB",
        began.elapsed().as_secs_f64(), cpu[0], cpu[1], sender.store().stats().most_runs, stats.most_runs, stats.due_bytes >> 20
    );
    let before = cpu_s();
    while let Some(mut job) = receiver.store().next_job(std::time::Duration::ZERO) {
        while !job.step().unwrap().is_last {}
    }
    println!("  then merges: CPU s {:.2}, runs {}", cpu_s() - before, receiver.store().stats().most_runs);
}
