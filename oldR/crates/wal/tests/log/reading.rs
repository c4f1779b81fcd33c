//! Readers on other threads.

use flotilla_wal::ReadError;

use super::*;

#[test]
fn a_reader_pages_from_any_batch_and_sees_only_synced_ones() {
    let (mut wal, _) = open(&new_disk(0), Options::default(), 1).unwrap();
    let all = batches(1..=500, 1000);
    for (no, batch) in all.clone() {
        wal.append(no, &[batch]);
        if no.0 % 7 == 0 {
            wal.sync().unwrap();
        }
    }
    let reader = wal.reader();
    for from in (1..=500).rev().chain(1..=500) {
        let expected = &all[from.min(498) - 1..(from + 2).min(497)];
        assert_eq!(reader.read(BatchNo(from as u64), 2500).unwrap(), expected);
    }
}

#[test]
fn a_reader_racing_with_recycling_gets_the_right_bytes_or_hears_that_they_are_gone() {
    let (mut wal, _) = open(&new_disk(0), SMALL, 1).unwrap();
    wal.keep_house_in_background().unwrap();
    let reader = wal.reader();
    let writer = std::thread::spawn(move || {
        for _ in 0..20_000 {
            let no = write(&mut wal, 100).unwrap();
            wal.release(no, no);
        }
    });
    while !writer.is_finished() {
        let from = reader.oldest();
        match reader.read(from, usize::MAX) {
            Ok(read) => assert!(read == batches(from.0..from.0 + read.len() as u64, 100)),
            Err(ReadError::Gone { oldest }) => assert!(oldest > from),
            Err(error) => panic!("{error}"),
        }
    }
    writer.join().unwrap();
}
