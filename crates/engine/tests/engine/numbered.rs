//! Scans that skip runs by their landmarks, list groups by catalogues, or pause with windows, miss nothing.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use flotilla_disk::SimDisk;
use flotilla_engine::*;
use flotilla_types::FormatVersion;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::rig::{self, Changes, Contents, LOGS, Rig, for_seeds, group};

/// After the family come a section and a log, which make a group.
fn record(log: u8, position: u16) -> Vec<u8> {
    [&[LOGS, log / 8, log][..], &(!position).to_be_bytes()].concat()
}

fn position(key: &[u8]) -> u64 {
    (!u16::from_be_bytes([key[3], key[4]])).into()
}

fn open(disk: Arc<SimDisk>, format: FormatVersion) -> Rig {
    let numbering = Numbering {
        section_bytes: 2,
        position,
        positions: |keys| position(keys.end) + 1..position(keys.start) + 1,
        clocks: |key, _| [position(key); 2],
    };
    let family = Family {
        group: Some(group),
        block_bytes: 256,
        fan_in: 3,
        overwrites: false,
        head_bytes: Some(300),
        numbering: Some(numbering),
        catalogued: true,
        ..Family::new(LOGS)
    };
    let rig = Rig::open_with(disk, Options { families: vec![family], ..rig::options() }).unwrap();
    rig.store.allow_format(format);
    rig
}

fn keys_of(snapshot: &Snapshot, scan: Scan, access: Access, most: usize) -> Vec<Vec<u8>> {
    let mut keys = Vec::new();
    let visit = |key: &[u8], _: &[u8]| {
        keys.push(key.to_vec());
        Ok::<_, Error>(keys.len() < most)
    };
    snapshot.scan(scan, access, visit).unwrap();
    keys
}

/// Returns how many keys the listing was spared.
fn check(snapshot: &Snapshot, all: &Contents, last: u16, rng: &mut SmallRng) -> usize {
    let within =
        |keys: &Range<Vec<u8>>| Vec::from_iter(all.range(keys.clone()).map(|it| it.0.clone()));
    for _ in 0..10 {
        let (log, oldest) = (rng.random_range(0..24), rng.random_range(0..=last));
        let keys = record(log, oldest + rng.random_range(0..400))..record(log, oldest);
        let direction = [Direction::Forward, Direction::Backward][rng.random_range(0..2)];
        let scan = Scan { keys: &keys.start..&keys.end, direction, group: Some(&keys.start[..3]) };
        let mut found = keys_of(snapshot, scan, Access::default(), usize::MAX);
        found.sort();
        assert_eq!(found, within(&keys));
    }

    let keys = record(rng.random_range(0..12), rng.random_range(0..=last))..vec![LOGS + 1];
    let wide =
        |start| Scan { keys: start..&keys.end[..], direction: Direction::Forward, group: None };
    let access = Access { wants_only_groups: true, ..Access::default() };
    let (listed, expected) =
        (keys_of(snapshot, wide(&keys.start), access, usize::MAX), within(&keys));
    let groups = |keys: &[Vec<u8>]| BTreeSet::from_iter(keys.iter().map(|it| group(it).to_vec()));
    assert_eq!(groups(&listed), groups(&expected));

    let least_position = rng.random_range(0..2) * u64::from(rng.random_range(0..=last));
    let (mut windows, mut found, mut start) = (Windows::default(), Vec::new(), keys.start.clone());
    loop {
        let access = Access { windows: Some(&mut windows), least_position, ..Access::default() };
        let scan = Scan { keys: &start..&keys.end, direction: Direction::Forward, group: None };
        let more = keys_of(snapshot, scan, access, rng.random_range(1..100));
        let Some(last) = more.last() else { break };
        start = [&last[..], &[0]].concat();
        found.extend(more);
    }
    let is_wanted = |key: &&Vec<u8>| position(key) >= least_position;
    assert!(found.iter().filter(is_wanted).eq(expected.iter().filter(is_wanted)));
    expected.len() - listed.len()
}

#[test]
fn no_scan_misses_a_key_through_drops_merges_purges_and_restarts_in_either_format() {
    for_seeds(8, |seed| {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut rig = open(Arc::new(SimDisk::new(seed)), FormatVersion::V6);
        let (mut all, mut last, mut spared) = (Contents::new(), 0, 0);
        for round in 0..60 {
            let [a, b] = [(); 2].map(|()| rng.random_range(0..=last));
            let log = rng.random_range(0..24);
            let dropped = record(log, a.max(b))..record(log + rng.random_range(0..2), a.min(b));
            let dropped = Vec::from_iter(Some(dropped).filter(|_| rng.random_ratio(1, 3)));
            all.retain(|key, _| !dropped.iter().any(|it| it.contains(key)));
            let mut changes = Changes::new();
            for _ in 0..rng.random_range(0..150) {
                last += 1;
                let key = record(rng.random_range(0..24), last);
                all.insert(key.clone(), vec![7; 100]);
                changes.insert(key, Some(vec![7; 100]));
            }
            let mut batch = rig.store.batch();
            dropped.iter().for_each(|it| batch.drop_range(&it.start..&it.end));
            batch.promise_prepended(&[LOGS]..&[LOGS + 1]);
            changes.iter().for_each(|(key, value)| batch.put(key, value.as_deref()).unwrap());
            batch.commit().unwrap();
            match rng.random_range(0..12) {
                _ if round == 5 => rig.store.allow_format(FormatVersion::V7),
                0 => rig.store.purge(Duration::ZERO),
                1 => {
                    let disk = rig.disk.clone();
                    drop(rig);
                    rig = open(disk, if round < 5 { FormatVersion::V6 } else { FormatVersion::V7 });
                }
                _ => rig.idle(1),
            }
            let snapshot = rig.store.snapshot();
            let spared_now = check(&snapshot, &all, last, rng);
            let has_landmarks = !snapshot.landmarks(&[LOGS]..&[LOGS + 1]).is_empty();
            assert!(round > 5 || (spared_now == 0 && !has_landmarks), "format 6 has neither");
            spared += spared_now;
        }
        assert!(spared > 0 && !rig.store.snapshot().landmarks(&[LOGS]..&[LOGS + 1]).is_empty());
    });
}
