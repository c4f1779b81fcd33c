//! Our log at its worst: growing from nothing, because a follower wants all of it. Then a restart.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use flotilla_disk::RealDisk;
use flotilla_types::BatchNo;
use flotilla_wal::{Options, Wal};

use crate::measure;

/// About 100 MB/s.
const BATCH_BYTES: usize = 200_000;
const PAUSE: Duration = Duration::from_micros(1700);
/// 64 MB.
const BATCHES_PER_CHECKPOINT: u64 = 320;

pub fn measure(dir: &Path, rounds: usize) -> Result<()> {
    println!("| MB kept | Restart ms | Read MB/s | p50 ms | p99 ms | Worst ms | CPU µs a sync |");
    println!("|---|---|---|---|---|---|---|");
    for checkpoints in [1, 14] {
        let (mut restarts, mut reads, mut syncs) = (Vec::new(), Vec::new(), Vec::new());
        let batches = checkpoints * BATCHES_PER_CHECKPOINT;
        let megabytes = batches as f64 * BATCH_BYTES as f64 / 1e6;
        for _ in 0..rounds {
            let scratch = tempfile::tempdir_in(dir)?;
            let disk = Arc::new(RealDisk::new(&scratch)?);
            let open =
                |from| Wal::open(disk.clone(), Options::default(), from, BatchNo(0), |_, _| ());
            syncs.push(grow(open(BatchNo(1))?, batches)?);

            let start = Instant::now();
            let wal = open(BatchNo(batches - BATCHES_PER_CHECKPOINT + 1))?;
            restarts.push(start.elapsed().as_secs_f64() * 1e3);

            let (start, mut from) = (Instant::now(), BatchNo(1));
            while let Some((last, _)) = wal.reader().read(from, 1 << 20)?.last() {
                from = last.next();
            }
            reads.push(megabytes / start.elapsed().as_secs_f64());
        }
        let (restarts, reads) = (measure::summary(restarts, 0), measure::summary(reads, 0));
        measure::print_row(&format!("{megabytes} | {restarts} | {reads}"), &syncs);
    }
    Ok(())
}

fn grow(mut wal: Wal, batches: u64) -> Result<measure::Round> {
    wal.keep_house_in_background()?;
    let batch: [Bytes; 1] = [rand::random_iter().take(BATCH_BYTES).collect()];
    measure::paced_round(batches as usize, 1, PAUSE, || {
        if wal.last().0.is_multiple_of(BATCHES_PER_CHECKPOINT) {
            wal.release(wal.last(), BatchNo(1));
        }
        wal.append(wal.last().next(), &batch);
        wal.sync()?;
        Ok(())
    })
}
