//! The log's promises, tested through its public API on a disk that can lose power.

mod crashes;
mod damage;
mod fixture;
mod last_write;
mod reading;
mod slow_housekeeping;
mod space;

use std::sync::Arc;

use bytes::Bytes;
use flotilla_disk::{Disk, SimDisk};
use flotilla_types::BatchNo;
use flotilla_wal::{OpenError, Options, Wal, WriteError};

const KIB: u64 = 1024;
const SMALL: Options = Options { segment_bytes: 16 * KIB, cap_bytes: 256 * KIB };

type Batches = Vec<(BatchNo, Bytes)>;

fn new_disk(seed: u64) -> Arc<SimDisk> {
    Arc::new(SimDisk::new(seed))
}

/// Bytes that tell which batch they belong to, and where in it.
fn payload(no: u64, len: usize) -> Bytes {
    (0..len as u64)
        .map(|i| ((no * 1_000_003 + i).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8)
        .collect()
}

fn open(
    disk: &Arc<impl Disk + 'static>,
    options: Options,
    from: u64,
) -> Result<(Wal, Batches), OpenError> {
    let mut replayed = Vec::new();
    let replay = |no, batch| replayed.push((no, batch));
    let wal = Wal::open(disk.clone(), options, BatchNo(from), BatchNo(from - 1), replay)?;
    Ok((wal, replayed))
}

/// Appends and syncs one batch.
fn write(wal: &mut Wal, len: usize) -> Result<BatchNo, WriteError> {
    let no = wal.last().next();
    wal.append(no, &[payload(no.0, len)]);
    wal.sync()
}

fn batches(numbers: impl IntoIterator<Item = u64>, len: usize) -> Batches {
    numbers.into_iter().map(|no| (BatchNo(no), payload(no, len))).collect()
}
