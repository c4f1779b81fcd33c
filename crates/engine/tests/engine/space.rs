use std::sync::Arc;
use std::time::Duration;

use flotilla_disk::{Disk, SimDisk};
use flotilla_engine::{Dating, Direction, Error, Family, Options, Scan};

use crate::rig::*;

const VALUE_BYTES: usize = 2000;
const PER_COMMIT: u32 = 500;
const COMMIT_BYTES: u64 = (VALUE_BYTES as u64 + 8) * PER_COMMIT as u64;

impl Rig {
    /// One commit a second, of new keys that expire at `expiry(round)`.
    fn fill(&mut self, rounds: std::ops::Range<u32>, expiry: impl Fn(u32) -> u8) {
        for round in rounds {
            let numbers = round * PER_COMMIT..(round + 1) * PER_COMMIT;
            let entry = |number| (key(EXPIRING, number), Some(vec![expiry(number); VALUE_BYTES]));
            self.commit(&[], &numbers.map(entry).collect()).unwrap();
            self.idle(1);
        }
    }

    fn raise_floor(&self, floor: u8) {
        self.commit(&[], &[(FLOOR.to_vec(), Some(vec![floor]))].into()).unwrap();
    }
}

#[test]
fn overwrites_reuse_space_and_give_little_back() {
    let mut rig = Rig::roomy();
    for round in 0..400 {
        let first = round % 40 * PER_COMMIT;
        rig.commit(&[], &puts(PLAIN, first..first + PER_COMMIT, &[1; VALUE_BYTES])).unwrap();
        rig.idle(1);
    }
    assert!(rig.disk.used_bytes() < 2 * 40 * COMMIT_BYTES, "{:?}", rig.store.stats());
    assert!(rig.released_bytes < rig.written_bytes / 20, "{}", rig.released_bytes);
}

#[test]
fn space_comes_back_when_most_data_expires_while_writes_go_on() {
    let mut rig = Rig::roomy();
    rig.fill(0..100, |number| if number % 10 == 0 { 9 } else { 0 });
    rig.raise_floor(1);
    for round in 0..60 {
        rig.commit(&[], &puts(PLAIN, round..round + 10, b"more")).unwrap();
        rig.idle(1);
    }
    assert!(rig.disk.used_bytes() < 15 * COMMIT_BYTES, "{:?}", rig.store.stats());
}

/// Like [`Rig::roomy`], with a family that is only added to, as logs and request ids are.
fn appending(fan_in: u32, date: Option<Dating>) -> Options {
    let mut options = roomy_options();
    let family = options.families.iter_mut().find(|it| it.prefix == EXPIRING).unwrap();
    *family = Family { overwrites: false, fan_in, date, ..*family };
    Options { survey_interval: Duration::from_secs(2), ..options }
}

#[test]
fn runs_that_die_young_are_not_merged_first() {
    const LIFETIME: u32 = 14;
    let mut rig = Rig::open_with(Arc::new(SimDisk::new(1)), appending(8, None)).unwrap();
    for round in 0..200 {
        let mut changes =
            puts(EXPIRING, round * 500..(round + 1) * 500, &[round as u8; VALUE_BYTES]);
        changes.insert(FLOOR.to_vec(), Some(vec![round.saturating_sub(LIFETIME) as u8]));
        rig.commit(&[], &changes).unwrap();
        rig.idle(1);
        if round == 100 {
            rig.written_bytes = 0;
        }
    }
    assert!(rig.written_bytes < 40 * COMMIT_BYTES, "{}", rig.written_bytes);
}

#[test]
fn a_tier_of_more_runs_than_one_compaction_takes_leaves_none_behind_its_output() {
    let options = Options { partition_bytes: 1 << 30..=1 << 30, ..appending(40, None) };
    let mut rig = Rig::open_with(Arc::new(SimDisk::new(1)), options).unwrap();
    for round in 0..200 {
        // The later ones are a little smaller.
        let numbers = round * 100..round * 100 + 40 - round / 50;
        rig.commit(&[], &puts(EXPIRING, numbers, &[1; VALUE_BYTES])).unwrap();
        rig.idle(1);
    }
    let most_runs = rig.store.stats().most_runs;
    assert!(most_runs <= 200 / 24 + 50, "{most_runs}");
}

#[test]
fn a_run_whose_dates_have_all_passed_is_dropped_unread_even_after_a_restart() {
    let disk = Arc::new(SimDisk::new(1));
    let open = || Rig::open_with(disk.clone(), appending(32, Some(date))).unwrap();
    let mut rig = open();
    rig.fill(0..20, |number| (number / 250) as u8);
    drop(rig);
    let mut rig = open();
    // The sixteenth run is half alive.
    rig.raise_floor(31);
    rig.idle(10);
    let left = contents(&rig.store.snapshot(), &[EXPIRING]..&[EXPIRING + 1]).unwrap();
    assert_eq!(left.values().filter(|value| value[0] >= 31).count(), 9 * 250);
    assert!(left.len() <= 10 * 250 && rig.read_bytes < 3 * COMMIT_BYTES, "{}", rig.read_bytes);
}

#[test]
fn compactions_borrow_only_part_of_the_room_while_an_old_snapshot_keeps_their_inputs() {
    let disk = Arc::new(SimDisk::new(1));
    let options = Options { scarce_disk_bytes: 4 << 20..40 << 20, ..roomy_options() };
    let mut rig = Rig::open_with(disk.clone(), options).unwrap();
    rig.fill(0..100, |number| (number % 2) as u8);
    disk.set_capacity(disk.used_bytes() + (24 << 20));
    let old = rig.store.snapshot();
    rig.raise_floor(1);
    rig.idle(60);
    assert!(disk.free_bytes().unwrap() > 12 << 20, "{:?}", rig.store.stats());
    drop(old);
    rig.idle(45);
    assert!(disk.used_bytes() < 75 * COMMIT_BYTES, "{:?}", rig.store.stats());
}

#[test]
fn a_dropped_range_is_freed_without_being_rewritten() {
    let mut rig = Rig::roomy();
    rig.fill(0..64, |_| 0);
    let all = [EXPIRING].as_slice()..[EXPIRING + 1].as_slice();
    let half = rig.store.snapshot().approximate_bytes(&[EXPIRING]..&[EXPIRING, 128]);
    assert!((30 * COMMIT_BYTES..34 * COMMIT_BYTES).contains(&half));
    let written_bytes = rig.written_bytes;
    rig.commit(&[all.start.to_vec()..all.end.to_vec()], &Changes::new()).unwrap();
    assert_eq!(rig.store.snapshot().approximate_bytes(all), 0);
    rig.idle(45);
    assert_eq!((rig.written_bytes, rig.store.stats().partitions), (written_bytes, 4));
    assert!(rig.disk.used_bytes() < COMMIT_BYTES, "{:?}", rig.store.stats());
}

#[test]
fn a_purge_takes_condemned_bytes_out_of_the_files_once_no_snapshot_needs_them() {
    let mut rig = Rig::roomy();
    let old = rig.commit(&[], &puts(PLAIN, 0..1, b"a secret")).unwrap();
    rig.fill(0..20, |_| 0);
    rig.commit(&[], &[(key(PLAIN, 0), None)].into()).unwrap();
    rig.store.purge(Duration::from_secs(60));
    rig.idle(45);
    assert!(rig.store.is_purging());
    assert_eq!(old.get(&key(PLAIN, 0), None).unwrap().unwrap(), &b"a secret"[..]);
    drop(old);
    rig.idle(1);
    assert!(!rig.store.is_purging());
    rig.disk.power_loss();
    assert_eq!(rig.find(b"a secret"), []);
}

#[test]
fn a_purge_rewrites_only_the_segments_that_hold_garbage() {
    let mut options = roomy_options();
    // So that no compaction falls due.
    options.families.iter_mut().for_each(|family| family.fan_in = 24);
    let mut rig = Rig::open_with(Arc::new(SimDisk::new(1)), options).unwrap();
    let secret = |expiry: u8| Some([&[expiry][..], b"a secret"].concat());
    rig.fill(0..100, |_| 9);
    let [expired, deleted, overwritten, dropped] =
        [5, 15_005, 25_005, 35_005].map(|it| key(EXPIRING, it));
    let mut changes =
        Changes::from([&deleted, &overwritten, &dropped].map(|it| (it.clone(), secret(9))));
    changes.insert(expired, secret(0));
    rig.commit(&[], &changes).unwrap();
    let purge = |rig: &mut Rig| {
        let before = rig.written_bytes;
        rig.store.purge(Duration::ZERO);
        rig.idle(60);
        assert!(!rig.store.is_purging());
        rig.written_bytes - before
    };
    let first_bytes = purge(&mut rig);
    assert!(rig.find(b"a secret").len() >= 4);
    assert_eq!(purge(&mut rig), 0);

    let range = dropped.clone()..[dropped, vec![0]].concat();
    rig.commit(&[range], &[(deleted, None), (overwritten, Some(vec![9]))].into()).unwrap();
    rig.raise_floor(1);
    let written_bytes = purge(&mut rig);
    println!("{first_bytes} and then {written_bytes} of {} bytes", 100 * COMMIT_BYTES);
    assert!(written_bytes < 5 * COMMIT_BYTES, "{written_bytes}");
    assert_eq!(rig.find(b"a secret"), []);
    let left = contents(&rig.store.snapshot(), &[EXPIRING]..&[EXPIRING + 1]).unwrap();
    assert_eq!(left.len(), 100 * PER_COMMIT as usize - 3);
}

#[test]
fn a_full_disk_refuses_commits_and_still_lets_garbage_be_collected() {
    let mut rig = Rig::roomy();
    rig.fill(0..100, |number| (number % 2) as u8);
    rig.raise_floor(1);
    rig.disk.set_capacity(rig.disk.used_bytes());
    let large = puts(PLAIN, 0..30 * PER_COMMIT, &[1; VALUE_BYTES]);
    assert_eq!(rig.commit(&[], &large).unwrap_err(), Error::Full);
    rig.idle(120);
    rig.commit(&[], &large).unwrap();
}

#[test]
fn a_purge_is_not_done_by_compacting_a_value_and_its_deletion_apart() {
    let mut rig = Rig::roomy();
    for (expiry, secret) in [(0, Some(b"\xff a secret".to_vec())), (1, None)] {
        let mut changes =
            puts(EXPIRING, 1 + 200 * expiry..200 * (expiry + 1), &[expiry as u8; 2000]);
        changes.extend(puts(EXPIRING, 1000 + 30 * expiry..1030 + 30 * expiry, &[9; 2000]));
        changes.insert(key(EXPIRING, 0), secret);
        rig.commit(&[], &changes).unwrap();
    }
    rig.store.purge(Duration::from_secs(600));
    for floor in [1, 2] {
        rig.raise_floor(floor);
        rig.idle(30);
    }
    rig.idle(540);
    assert!(!rig.store.is_purging());
    assert_eq!(rig.find(b"a secret"), []);
}

#[test]
fn a_drop_makes_room_on_a_full_disk_even_after_a_restart() {
    drop_on_a_full_disk(|disk| {
        disk.set_capacity(disk.used_bytes());
        Rig::roomy_on(disk)
    });
}

#[test]
fn a_drop_makes_room_on_a_disk_that_fills_some_time_after_a_restart() {
    drop_on_a_full_disk(|disk| {
        let mut rig = Rig::roomy_on(disk);
        rig.commit(&[], &puts(LOGS, 0..2 * PER_COMMIT, &[1; VALUE_BYTES])).unwrap();
        rig.idle(60);
        rig.disk.set_capacity(rig.disk.used_bytes());
        rig
    });
}

fn drop_on_a_full_disk(restart_and_fill: impl Fn(Arc<SimDisk>) -> Rig) {
    let mut rig = Rig::roomy();
    for family in [PLAIN, EXPIRING] {
        rig.commit(&[], &puts(family, 0..8 * PER_COMMIT, &[1; VALUE_BYTES])).unwrap();
    }
    // This leaves holes low in the files, which are no use once the disk is full.
    rig.commit(&[vec![PLAIN]..vec![PLAIN, 100]], &Changes::new()).unwrap();
    rig.idle(60);
    let disk = rig.disk.clone();
    drop(rig);
    let mut rig = restart_and_fill(disk);
    let large = puts(PLAIN, 0..4 * PER_COMMIT, &[1; VALUE_BYTES]);
    assert_eq!(rig.commit(&[], &large).unwrap_err(), Error::Full);
    rig.idle(1);
    rig.commit(&[vec![EXPIRING]..vec![EXPIRING + 1]], &puts(MIRRORED, 0..9, b"x")).unwrap();
    rig.commit(&[], &large).unwrap();
}

#[test]
fn a_log_that_lies_in_several_partitions_keeps_its_order_when_they_are_small_enough_to_join() {
    let (mut rig, log) = (Rig::new(1), [LOGS, 0, 0]);
    for checkpoint in 1..=30 {
        let key = |number| [&log[..], &log_suffix(checkpoint), &[number]].concat();
        rig.commit(&[], &(0..50).map(|it| (key(it), Some(vec![0; 200]))).collect()).unwrap();
        rig.idle(3);
    }
    assert!(rig.store.stats().partitions > 4);
    let mut rig = Rig::roomy_on({ rig }.disk);
    drop(rig.store.next_job(rig.now));
    for _ in 0..2 {
        let (keys, direction) = (&log[..]..&[LOGS, 0, 1], Direction::Forward);
        let mut found = Vec::new();
        let visit = |key: &[u8], _: &[u8]| Ok::<_, Error>((found.push(key.to_vec()), true).1);
        rig.store
            .snapshot()
            .scan(Scan { keys, direction, group: Some(&log) }, None, visit)
            .unwrap();
        assert!(found.len() == 1500 && found.is_sorted());
        rig.idle(30);
    }
}

#[test]
fn a_purge_ends_in_time_beside_a_slow_reader() {
    for seconds in [60, 16] {
        let mut rig = Rig::roomy();
        let family = [PLAIN][..].into()..[PLAIN + 1][..].into();
        let _excerpt = rig.commit(&[], &puts(PLAIN, 0..1, b"a secret")).unwrap().excerpt(&[family]);
        rig.commit(&[], &[(key(PLAIN, 0), None)].into()).unwrap();
        rig.store.purge(Duration::from_secs(seconds));
        rig.idle(seconds);
        assert_eq!(rig.find(b"a secret"), [], "the purge is late");
    }
}

/// The first try is withdrawn, and the second outlasts the next purge. Says too if that purge ended with its bytes still there.
fn purge_beside_a_copy_that_begins_again() -> (Rig, bool) {
    let mut rig = Rig::roomy();
    let family = [[PLAIN][..].into()..[PLAIN + 1][..].into()];
    let mut tries = Vec::new();
    for secret in [b"first secret", b"later secret"] {
        tries.push(rig.commit(&[], &puts(PLAIN, 0..1, secret)).unwrap().excerpt(&family));
        rig.commit(&[], &[(key(PLAIN, 0), None)].into()).unwrap();
        rig.store.purge(Duration::from_secs(60));
        rig.idle(60);
    }
    assert!(tries[0].snapshot().is_none() && tries[1].snapshot().is_some());
    let is_claimed_early = !rig.store.is_purging() && !rig.find(b"later secret").is_empty();
    (rig, is_claimed_early)
}

#[test]
fn purges_interrupt_a_copy_only_once_and_end_when_it_does() {
    let (mut rig, _) = purge_beside_a_copy_that_begins_again();
    rig.idle(5);
    assert!(!rig.store.is_purging() && rig.find(b" secret").is_empty());
}

#[test]
fn a_purge_that_a_copy_makes_late_is_not_claimed_meanwhile() {
    assert!(!purge_beside_a_copy_that_begins_again().1);
}

#[test]
fn a_purge_that_has_no_deadline_waits_for_a_reader() {
    let mut rig = Rig::roomy();
    let family = [PLAIN][..].into()..[PLAIN + 1][..].into();
    let excerpt = rig.commit(&[], &puts(PLAIN, 0..1, b"a secret")).unwrap().excerpt(&[family]);
    rig.commit(&[], &[(key(PLAIN, 0), None)].into()).unwrap();
    rig.store.purge(Duration::ZERO);
    rig.idle(600);
    assert!(rig.store.is_purging() && excerpt.snapshot().is_some());
}

/// Its keys are long, so its manifest is many segments' worth.
#[test]
fn no_commit_writes_a_large_manifest_again_even_after_a_restart_or_for_a_purge() {
    let long = |number| [key(PLAIN, number), vec![0; 1000]].concat();
    let mut rig = Rig::new(1);
    for first in (0..6000).step_by(100) {
        let changes = (first..first + 100).map(|number| (long(number), Some(vec![7; 100])));
        rig.commit(&[], &changes.collect()).unwrap();
        rig.idle(1);
    }
    let mut rig = Rig::open(rig.disk).unwrap();
    let bytes_of_a_commit = |rig: &Rig| {
        let before = rig.disk.written_bytes();
        rig.commit(&[], &puts(MIRRORED, 0..1, b"vote")).unwrap();
        rig.disk.written_bytes() - before
    };
    let after_the_restart = bytes_of_a_commit(&rig);
    rig.idle(1);
    let manifest_bytes = std::mem::take(&mut rig.written_bytes);
    assert!(manifest_bytes > 8 * options().segment_bytes as u64, "a job wrote {manifest_bytes}");

    rig.store.purge(Duration::ZERO);
    for bytes in [after_the_restart, bytes_of_a_commit(&rig)] {
        assert!(
            bytes < manifest_bytes / 2,
            "a commit wrote {bytes}, and the manifest has {manifest_bytes}"
        );
    }
    rig.idle(10);
    assert!(!rig.store.is_purging());
    let found = contents(&Rig::open(rig.disk).unwrap().store.snapshot(), EVERYTHING).unwrap();
    assert!((0..6000).all(|number| found.contains_key(&long(number))));
}
