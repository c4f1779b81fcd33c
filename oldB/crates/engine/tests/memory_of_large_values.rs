//! A test by itself, since it measures the memory of the whole process.

use std::sync::Arc;
use std::time::Duration;

use flotilla_disk::RealDisk;
use flotilla_engine::{Family, Options, Store};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn peak_mib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_matches(|it: char| !it.is_ascii_digit()).parse::<u64>().unwrap() >> 10
}

/// Compaction has fallen behind, and each run holds a value of 1 MiB.
#[test]
fn the_memory_of_a_compaction_does_not_grow_with_its_runs() {
    let (families, partition_bytes) = (vec![Family::new(5)], 1 << 30..=1 << 30);
    let options = Options { families, partition_bytes, ..Options::default() };
    let directory = std::env::temp_dir().join(format!("flotilla-values-{}", std::process::id()));
    let store =
        Store::open(Arc::new(RealDisk::new(&directory).unwrap()), "state", options).unwrap();
    for number in 0..200 {
        let mut batch = store.batch();
        batch.put(&[5, number], Some(&vec![number; 1 << 20])).unwrap();
        batch.commit().unwrap();
    }
    let peak_before = peak_mib();
    while let Some(mut job) = store.next_job(Duration::ZERO) {
        while !job.step().unwrap().is_last {}
    }
    let (stats, peak) = (store.stats(), peak_mib());
    std::fs::remove_dir_all(directory).unwrap();
    assert!(stats.most_runs < 32, "it did not catch up: {stats:?}");
    assert!(peak < peak_before + 100, "the process went from {peak_before} MiB to {peak}");
}
