//! Batches that a checkpoint has released are kept only for followers, who can be sent a snapshot.

use std::sync::Arc;

use bytes::Bytes;
use flotilla_disk::{Disk, SimDisk};
use flotilla_types::BatchNo;
use flotilla_wal::{Options, ReadError, Wal, inspect};

const SMALL: Options = Options { segment_bytes: 16 << 10, cap_bytes: 256 << 10 };

/// Writes ten batches, releases seven, harms the fourth, and reads from the first.
fn read_after(harm: impl Fn(&SimDisk, &str, u64)) -> Result<usize, ReadError> {
    let disk = Arc::new(SimDisk::new(1));
    let mut wal = Wal::open(disk.clone(), SMALL, BatchNo(1), BatchNo(0), |_, _| {}).unwrap();
    for number in 1..=10 {
        wal.append(BatchNo(number), &[Bytes::from(vec![number as u8; 3000])]);
        wal.sync().unwrap();
    }
    wal.release(BatchNo(8), BatchNo(1));
    for segment in inspect(&*disk, |_, _| ()).unwrap().segments {
        let mut bytes = vec![0; SMALL.segment_bytes as usize];
        disk.open(&segment.path).unwrap().read_at(0, &mut bytes).unwrap();
        if let Some(at) = bytes.windows(3000).position(|it| it == [4; 3000]) {
            harm(&disk, &segment.path, at as u64);
        }
    }
    wal.reader().read(BatchNo(1), usize::MAX).map(|batches| batches.len())
}

#[test]
fn a_damaged_batch_that_was_released_since_the_start_is_merely_gone() {
    let read = read_after(|disk, path, at| disk.flip_bit(path, 8 * at));
    assert!(matches!(read, Err(ReadError::Gone { oldest: BatchNo(8) })), "{read:?}");
}

#[test]
fn so_is_one_that_cannot_be_read() {
    let read = read_after(|disk, path, at| disk.spoil_sector(path, at));
    assert!(matches!(read, Err(ReadError::Gone { oldest: BatchNo(8) })), "{read:?}");
}
