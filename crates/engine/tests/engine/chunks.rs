//! What sealed values cost, and what becomes of their pages. The histories check what they read.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use flotilla_disk::{PAGE_BYTES, SimDisk};
use flotilla_engine::{Error, Key, Options};
use flotilla_types::FormatVersion;

use crate::rig::*;

/// With its trailer it just fits in two pages. Its length is even, so its outline can judge it.
const VALUE_BYTES: usize = 2 * PAGE_BYTES - 8;
const CHUNK_BYTES: u64 = 2 * PAGE_BYTES as u64;
const PER_COMMIT: u32 = 100;
const SECRET: &[u8] = b"the value that is to be removed";

fn open(disk: Arc<SimDisk>) -> Rig {
    let options = Options { segment_bytes: 256 << 10, ..roomy_options() };
    let rig = Rig::open_with(disk, with_sealing(options, 1000, false)).unwrap();
    rig.store.allow_format(FormatVersion::V7);
    rig
}

fn value(number: u32, expiry: u8) -> Vec<u8> {
    let mut value = [&[expiry][..], format!("value {number:08}").as_bytes()].concat();
    value.resize(VALUE_BYTES, 1);
    value
}

impl Rig {
    fn add_values(&mut self, rounds: std::ops::Range<u32>, value: impl Fn(u32) -> Vec<u8>) {
        for numbers in rounds.map(|round| round * PER_COMMIT..(round + 1) * PER_COMMIT) {
            let changes = numbers.map(|it| (key(EXPIRING, it), Some(value(it)))).collect();
            self.commit(&[], &changes).unwrap();
            self.idle(1);
        }
    }

    fn set_floor(&self, floor: u8) {
        self.commit(&[], &[(FLOOR.to_vec(), Some(vec![floor]))].into()).unwrap();
    }

    /// Returns what it read and wrote.
    fn purge_now(&mut self) -> (u64, u64) {
        let before = (self.read_bytes, self.written_bytes);
        self.store.purge(Duration::ZERO);
        self.idle(30);
        assert!(!self.store.is_purging());
        (self.read_bytes - before.0, self.written_bytes - before.1)
    }

    fn count(&self) -> usize {
        contents(&self.store.snapshot(), &[EXPIRING]..&[EXPIRING + 1]).unwrap().len()
    }
}

/// 3,000 values, of which the seventh is `SECRET`, expires first, and must be read to be judged.
fn with_a_secret() -> Rig {
    let mut rig = open(Arc::new(SimDisk::new(1)));
    let secret = [&[0][..], SECRET, &[1; 4001]].concat();
    rig.add_values(0..30, |it| if it == 7 { secret.clone() } else { value(it, 9) });
    rig.idle(60);
    assert!(rig.store.stats().sealed_bytes > 2500 * CHUNK_BYTES, "{:?}", rig.store.stats());
    // So that no freed space has a copy.
    rig.purge_now();
    rig
}

#[test]
fn nothing_is_sealed_until_its_format_is_allowed_and_an_old_store_converts_as_it_is_merged() {
    let options = with_sealing(roomy_options(), 1000, false);
    let mut rig = Rig::open_with(Arc::new(SimDisk::new(1)), options).unwrap();
    rig.add_values(0..8, |it| value(it, 9));
    rig.purge_now();
    assert!(rig.written_bytes > 0 && rig.store.stats().sealed_bytes == 0);
    rig.store.allow_format(FormatVersion::V7);
    rig.add_values(8..40, |it| value(it, 9));
    assert!(rig.store.stats().sealed_bytes > 3300 * CHUNK_BYTES, "{:?}", rig.store.stats());
    assert_eq!(open({ rig }.disk).count(), 4000);
}

#[test]
fn compactions_write_a_value_once_however_often_they_merge_its_run() {
    let mut rig = open(Arc::new(SimDisk::new(1)));
    rig.add_values(0..80, |it| value(it, 9));
    assert!(rig.written_bytes < 8000 * CHUNK_BYTES / 10 * 11, "{}", rig.written_bytes);
    let bytes = rig.store.snapshot().approximate_bytes(&[EXPIRING]..&[EXPIRING, 128]);
    assert!((3800..4200).contains(&(bytes / CHUNK_BYTES)), "{bytes}");
}

#[test]
fn a_purge_reads_and_removes_one_chunk_and_leaves_its_neighbours_where_they_are() {
    let mut rig = with_a_secret();
    let places = |rig: &Rig| [6, 8, 100].map(|it| rig.find(&value(it, 9)[..20]));
    let before = places(&rig);
    assert_eq!(rig.find(SECRET).len(), 1);
    rig.set_floor(1);
    let (read_bytes, written_bytes) = rig.purge_now();
    rig.disk.power_loss();
    assert_eq!((rig.find(SECRET), places(&rig)), (Vec::new(), before));
    let (most, stats) = (rig.store.stats().sealed_bytes / 20, rig.store.stats());
    assert!(read_bytes < most + 2 * (stats.used_bytes - stats.sealed_bytes), "{read_bytes}");
    assert!(written_bytes < most, "{written_bytes}");
    assert_eq!(open({ rig }.disk).count(), 2999);
}

#[test]
fn a_snapshot_keeps_a_chunk_that_a_purge_has_removed_and_the_purge_waits_for_it() {
    let mut rig = with_a_secret();
    let old = rig.store.snapshot();
    rig.set_floor(1);
    rig.store.purge(Duration::ZERO);
    rig.add_values(30..40, |it| value(it, 9));
    assert!(rig.store.is_purging());
    assert!(old.get(&key(EXPIRING, 7), None).unwrap().unwrap()[1..].starts_with(SECRET));
    drop(old);
    rig.idle(10);
    assert!(!rig.store.is_purging() && rig.find(SECRET).is_empty());
}

#[test]
fn expired_chunks_give_their_space_back_unread_with_no_purge_and_the_last_few_move_together() {
    let mut rig = open(Arc::new(SimDisk::new(1)));
    rig.add_values(0..40, |it| value(it, if it % 10 == 0 { 9 } else { 0 }));
    rig.set_floor(1);
    rig.read_bytes = 0;
    rig.idle(120);
    assert!(rig.store.stats().used_bytes < 900 * CHUNK_BYTES, "{:?}", rig.store.stats());
    assert!(rig.read_bytes < 2000 * CHUNK_BYTES, "{}", rig.read_bytes);
    rig.purge_now();
    let places = |rig: &Rig| {
        let mut places = BTreeSet::new();
        for (path, bytes) in files(&rig.disk) {
            let pages = bytes.chunks(PAGE_BYTES).enumerate();
            let first =
                pages.filter(|(_, page)| page.starts_with(b"\x09value 0000") && page[11] < b'4');
            places.extend(first.map(|(number, page)| (page[..15].to_vec(), path.clone(), number)));
        }
        places
    };
    let before = places(&rig);
    rig.add_values(40..70, |it| value(it, 9));
    rig.purge_now();
    let moved = places(&rig).difference(&before).count();
    assert!(moved > 100, "{moved} of {}", before.len());
    assert_eq!(open({ rig }.disk).count(), 3400);
}

#[test]
fn a_dropped_range_frees_its_chunks_though_they_share_volumes_with_others() {
    let rig = with_a_secret();
    let dropped = (0..16).map(|it| vec![EXPIRING, 16 * it]..vec![EXPIRING, 16 * it + 15]);
    rig.commit(&Vec::from_iter(dropped), &Changes::new()).unwrap();
    let mut rig = open({ rig }.disk);
    rig.idle(120);
    let (left, stats) = (rig.count() as u64, rig.store.stats());
    assert!((150..230).contains(&left) && stats.used_bytes < 2 * left * CHUNK_BYTES, "{stats:?}");
}

#[test]
fn a_bad_chunk_fails_only_its_own_key_stops_no_job_and_goes_when_it_is_given_up() {
    for is_unreadable in [false, true] {
        let mut rig = with_a_secret();
        let (victim, (path, at)) = (key(EXPIRING, 7), rig.find(SECRET).remove(0));
        match is_unreadable {
            true => rig.disk.spoil_sector(&path, at as u64),
            false => rig.disk.flip_bit(&path, 8 * at as u64),
        }
        rig.set_floor(1);
        rig.add_values(30..40, |it| value(it, 9));
        rig.purge_now();
        assert!(rig.store.has_kept_unjudged() && rig.store.take_mended().is_empty());
        let keys = Key::from_slice(&victim)..victim.iter().copied().chain([0]).collect();
        let Err(Error::Damaged(damage)) = rig.store.snapshot().get(&victim, None) else { panic!() };
        assert_eq!((&damage.keys, damage.is_unreadable), (&Some(keys.clone()), is_unreadable));
        assert_eq!(rig.store.damage(), [*damage]);

        let holes = rig.store.snapshot().inspect(EVERYTHING, |_, _| Ok(())).unwrap();
        assert_eq!(Vec::from_iter(holes.iter().map(|it| &it.keys)), [&keys]);
        rig.store.give_up(holes);
        rig.idle(10);
        assert!(!rig.store.is_purging() && !rig.store.has_kept_unjudged());
        rig.disk.mend_sectors();
        assert_eq!(rig.find(&SECRET[1..]), []);
        assert_eq!(open({ rig }.disk).count(), 3999);
    }
}

#[test]
fn a_chunk_that_could_not_be_read_is_forgotten_once_it_can_and_no_sooner() {
    let mut rig = with_a_secret();
    let (path, at) = rig.find(SECRET).remove(0);
    rig.disk.spoil_sector(&path, at as u64);
    rig.store.snapshot().get(&key(EXPIRING, 7), None).unwrap_err();
    rig.idle(600);
    let damage = rig.store.damage();
    assert!(damage.len() == 1 && rig.store.take_mended().is_empty());
    rig.disk.mend_sectors();
    rig.idle(60);
    assert_eq!((rig.store.take_mended(), rig.store.damage()), (damage, Vec::new()));
}

#[test]
fn a_value_that_would_pass_for_a_pointer_is_refused() {
    let rig = open(Arc::new(SimDisk::new(1)));
    assert!(matches!(rig.commit(&[], &puts(LOGS, 0..1, &[255; 20])), Err(Error::Malformed(_))));
    rig.commit(&[], &puts(PLAIN, 0..1, &[255; 20])).unwrap();
}

#[test]
fn a_chunk_that_was_loaded_before_a_purge_began_is_judged_by_that_purge() {
    let mut rig = open(Arc::new(SimDisk::new(1)));
    let (mut load, mut secret) = (rig.store.load(), [&[0][..], SECRET].concat());
    // It comes ready, and must be read to be judged.
    secret.resize(7 * 569, 1);
    load.put(&key(EXPIRING, 7), Some(&secret)).unwrap();
    let segments = load.finish().unwrap();
    rig.set_floor(1);
    rig.store.purge(Duration::ZERO);
    let mut batch = rig.store.batch();
    batch.adopt([&segments]).and_then(|()| batch.commit()).unwrap();
    drop(segments);
    assert_eq!((rig.store.stats().sealed_bytes, rig.find(SECRET).len()), (PAGE_BYTES as u64, 1));
    rig.idle(30);
    assert!(!rig.store.is_purging() && rig.find(SECRET).is_empty());
}
