//! A test by itself, since it measures the memory of the whole process.

use std::sync::Arc;
use std::time::Duration;

use flotilla_disk::RealDisk;
use flotilla_engine::{Family, Options, Store};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn mib(field: &str) -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix(field)).unwrap();
    line.trim_matches(|it: char| !it.is_ascii_digit()).parse::<u64>().unwrap() >> 10
}

/// The keys are shaped like `chat`'s cursors. `MILLIONS=30` fills a partition as a store of 32 GB would.
#[test]
fn the_memory_of_a_compaction_does_not_grow_with_its_keys() {
    let millions: u32 = std::env::var("MILLIONS").map_or(8, |it| it.parse().unwrap());
    let items = Family { group: Some(|key| &key[..key.len().min(17)]), ..Family::new(5) };
    let (families, partition_bytes) = (vec![items], 1 << 30..=1 << 30);
    let (filter_bytes, cache_bytes) = (8 << 20, 8 << 20);
    let options =
        Options { families, partition_bytes, filter_bytes, cache_bytes, ..Options::default() };
    let directory = std::env::temp_dir().join(format!("flotilla-memory-{}", std::process::id()));
    let disk = Arc::new(RealDisk::new(&directory).unwrap());
    let store = Store::open(disk, "state", options).unwrap();
    let mut peak_before = 0;
    for checkpoint in 0..32u32 {
        let mut batch = store.batch();
        for number in 0..millions * 1_000_000 / 32 {
            let room = (number / 4 * 32 + checkpoint).to_be_bytes();
            let key = [&[5, 0, 0, 0, 1][..], &room, b"room", &room, b"key", &[number as u8 % 4]];
            batch.put(&key.concat(), Some(&[7; 32])).unwrap();
        }
        batch.commit().unwrap();
        peak_before = mib("VmHWM:");
    }
    while let Some(mut job) = store.next_job(Duration::ZERO) {
        while !job.step().unwrap().is_last {}
    }
    let (stats, peak) = (store.stats(), mib("VmHWM:"));
    std::fs::remove_dir_all(directory).unwrap();
    println!("from {peak_before} MiB to {peak}: {stats:?}");
    assert!(stats.most_runs < 32, "nothing was compacted");
    let data = stats.used_bytes.saturating_sub(stats.borrowed_bytes) >> 20;
    assert!(
        peak < peak_before + 64,
        "compacting {data} MiB took the process from {peak_before} MiB to {peak}"
    );
}
