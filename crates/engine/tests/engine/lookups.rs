//! How many reads a lookup takes, and the merges that lookups pay for.

use std::sync::Arc;
use std::time::Duration;

use flotilla_disk::{ReadBatch, ReadMethod, SimDisk};
use flotilla_engine::{Access, Direction, Error, Options, Scan, Trail};

use crate::rig::*;

const LOG_COUNT: u8 = 200;

/// No merge ever comes due with these. A log's head is three records.
fn unmerging() -> Options {
    let mut options = Options { filter_bytes: 1 << 20, detour_bytes: 1 << 10, ..roomy_options() };
    options.families.iter_mut().for_each(|it| (it.fan_in, it.overwrites) = (1000, false));
    options
}

fn rig_with_records(count: usize) -> Rig {
    let rig = Rig::open_with(Arc::new(SimDisk::new(1)), unmerging()).unwrap();
    (0..count).for_each(|_| append_to_all(&rig));
    rig
}

fn append_to_all(rig: &Rig) {
    append_for(rig, None);
}

fn append_for(rig: &Rig, lifetime: Option<Duration>) {
    let [a, b] = log_suffix(rig.store.snapshot().checkpoint() + 1);
    let record = |log| (vec![LOGS, log, 0, a, b], Some(vec![b; 100]));
    let mut batch = write(&rig.store, &[], &(0..LOG_COUNT).map(record).collect()).unwrap();
    lifetime.into_iter().for_each(|it| batch.expect_lifetime(LOGS, it));
    batch.commit().unwrap();
}

/// Reads every log's latest records, and returns the reads that the median one took.
fn read_latest(rig: &Rig, count: usize) -> usize {
    let snapshot = rig.store.snapshot();
    let newest = (1..=snapshot.checkpoint()).rev().take(count).map(|it| log_suffix(it)[1]);
    let read = |log| {
        let (mut batch, mut trail) = (ReadBatch::new(ReadMethod::Plain), Trail::default());
        let (start, end, mut reads) = ([LOGS, log, 0], [LOGS, log, 1], 0);
        loop {
            let scan =
                Scan { keys: &start..&end, direction: Direction::Forward, group: Some(&start) };
            let (access, mut found) =
                (Access { trail: Some(&mut trail), ..Some(&mut batch).into() }, Vec::new());
            let outcome = snapshot.scan(scan, access, |_, value| {
                found.push(value[0]);
                Ok::<_, Error>(found.len() < count)
            });
            if outcome != Err(Error::WouldBlock) {
                assert!(found.into_iter().eq(newest.clone()));
                return reads;
            }
            reads += batch.submit();
        }
    };
    let mut reads = Vec::from_iter((0..LOG_COUNT).map(read));
    *reads.select_nth_unstable(usize::from(LOG_COUNT / 2)).1
}

#[test]
fn a_lookup_that_the_newest_run_answers_reads_no_other() {
    assert_eq!(read_latest(&rig_with_records(20), 1), 1);
}

#[test]
fn runs_are_merged_once_lookups_have_paid_for_it_and_not_before() {
    let mut rig = rig_with_records(10);
    read_latest(&rig, 1);
    rig.idle(30);
    assert_eq!((rig.written_bytes, read_latest(&rig, 10)), (0, 10));
    rig.idle(1);
    assert_eq!((read_latest(&rig, 3), read_latest(&rig, 10)), (1, 2));
}

#[test]
fn runs_that_will_soon_die_are_merged_for_lookups_only_with_each_other() {
    let mut rig = rig_with_records(1);
    for _ in 0..10 {
        append_for(&rig, Some(Duration::from_secs(100)));
        rig.idle(1);
    }
    assert_eq!(read_latest(&rig, 11), 11);
    rig.idle(1);
    assert_eq!(read_latest(&rig, 11), 2);
}

#[test]
fn lookups_pay_for_no_merge_by_reading_filters_that_a_start_has_yet_to_load() {
    let disk = rig_with_records(10).disk;
    let mut rig = Rig::open_with(disk, unmerging()).unwrap();
    for log in 0..5000u16 {
        let [a, b] = log.to_be_bytes();
        let absent = [LOGS, b % LOG_COUNT, 1 + a, 0, 0];
        assert_eq!(rig.store.snapshot().get(&absent, None), Ok(None));
    }
    rig.idle(5);
    assert_eq!(rig.store.stats().runs, 10);
}

#[test]
fn a_merge_for_the_latest_records_leaves_the_older_ones_alone() {
    let mut rig = rig_with_records(20);
    read_latest(&rig, 20);
    rig.idle(1);
    let whole_bytes = std::mem::take(&mut rig.written_bytes);
    append_to_all(&rig);
    assert!(read_latest(&rig, 3) > 1);
    rig.idle(1);
    assert_eq!(read_latest(&rig, 3), 1);
    assert!(rig.written_bytes < whole_bytes / 3, "{} of {whole_bytes}", rig.written_bytes);
    read_latest(&rig, 21);
}
