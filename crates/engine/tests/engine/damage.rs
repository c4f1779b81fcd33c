use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use flotilla_disk::{AlignedBuf, Disk, PAGE_BYTES};
use flotilla_engine::{Error, Key};

use crate::rig::*;

const MARKER: &[u8] = b"the value that is to be damaged";

impl Rig {
    fn flip(&self, (path, at): &(String, usize)) {
        self.disk.flip_bit(path, 8 * *at as u64);
    }

    fn reopen(self) -> Result<Rig, Error> {
        Rig::open(self.disk)
    }
}

fn damaged_keys<T: std::fmt::Debug>(outcome: Result<T, Error>) -> Range<Key> {
    let Err(Error::Damaged(damage)) = outcome else { panic!("{outcome:?} is not damage") };
    damage.keys.unwrap()
}

#[test]
fn a_bad_block_fails_only_its_own_keys_and_never_uncovers_older_values() {
    let mut rig = Rig::new(1);
    rig.commit(&[], &puts(PLAIN, 0..500, b"old")).unwrap();
    let (mut changes, victim) = (puts(PLAIN, 0..500, b"new"), key(PLAIN, 7));
    changes.insert(victim.clone(), Some(MARKER.into()));
    rig.commit(&[], &changes).unwrap();
    rig.flip(&rig.find(MARKER)[0]);
    let lost = damaged_keys(rig.store.snapshot().get(&victim, None));

    for round in 1..40 {
        rig.commit(&[], &puts(PLAIN, 1000 * round..1000 * round + 200, b"later")).unwrap();
        rig.idle(1);
    }
    assert!(rig.store.stats().most_runs < 12, "compaction went on");
    let rig = rig.reopen().unwrap();
    assert!(rig.store.damage().iter().any(|it| it.keys == Some(lost.clone())));
    let snapshot = rig.store.snapshot();
    let failed = changes.iter().filter(|(key, value)| match snapshot.get(key, None) {
        Ok(found) => (assert_eq!(found.as_deref(), value.as_deref()), false).1,
        outcome => (assert_eq!(damaged_keys(outcome), lost), true).1,
    });
    assert!((1..100).contains(&failed.count()));

    let snapshot = rig.commit(&[lost.start.to_vec()..lost.end.to_vec()], &Changes::new()).unwrap();
    assert_eq!(snapshot.get(&victim, None), Ok(None));
    assert_eq!(rig.store.damage(), []);
}

#[test]
fn a_block_that_cannot_be_read_is_damage_but_no_compaction_gives_it_up_at_once() {
    let mut rig = Rig::new(1);
    let (mut changes, victim) = (puts(PLAIN, 0..500, b"new"), key(PLAIN, 7));
    changes.insert(victim.clone(), Some(MARKER.into()));
    rig.commit(&[], &changes).unwrap();
    let (path, at) = &rig.find(MARKER)[0];
    rig.disk.spoil_sector(path, *at as u64);
    rig.commit(&[], &puts(PLAIN, 10..500, b"later")).unwrap();
    rig.store.purge(Duration::ZERO);
    rig.idle(1);
    assert!(rig.store.damage()[0].is_unreadable);
    damaged_keys(rig.store.snapshot().get(&victim, None));
    let mut reported = rig.store.damage().into_iter().filter_map(|it| it.keys);
    assert!(reported.any(|keys| keys.contains(&Key::from_slice(&victim))));

    rig.disk.mend_sectors();
    assert_eq!(rig.store.snapshot().get(&victim, None).unwrap().unwrap(), MARKER);
}

#[test]
fn a_block_that_cannot_be_read_for_an_hour_is_not_given_up_while_all_its_keys_are_wanted() {
    let (mut rig, victim) = (Rig::new(1), key(PLAIN, 7));
    rig.commit(&[], &[(victim.clone(), Some(MARKER.into()))].into()).unwrap();
    let (path, at) = &rig.find(MARKER)[0];
    rig.disk.spoil_sector(path, *at as u64);
    rig.store.purge(Duration::ZERO);
    rig.idle(3600);
    rig.disk.mend_sectors();
    assert_eq!(rig.store.snapshot().get(&victim, None).unwrap().unwrap(), MARKER);
}

const SECRET: &[u8] = b"the value that is to be removed";

#[test]
fn a_purge_removes_what_lies_far_from_a_block_that_cannot_be_read() {
    let mut rig = purge_beside_a_bad_sector(&[1; 60]);
    rig.disk.mend_sectors();
    assert!(rig.find(SECRET).is_empty(), "the removed value is still stored");
    assert_eq!(rig.store.snapshot().get(&key(PLAIN, 7), None).unwrap().unwrap(), MARKER);
    rig.store.purge(Duration::ZERO);
    rig.idle(60);
    assert!(!rig.store.is_purging() && !rig.store.has_kept_unjudged());
}

#[test]
fn a_purge_removes_what_shares_a_segment_with_a_block_that_is_given_up() {
    let mut rig = purge_beside_a_bad_sector(b"new");
    let holes = rig.store.snapshot().inspect(EVERYTHING, |_, _| Ok(())).unwrap();
    let given_up = Vec::from_iter(holes.iter().map(|it| it.keys.clone()));
    rig.store.give_up(holes);
    rig.idle(10);
    assert!(!rig.store.is_purging() && !rig.store.has_kept_unjudged());
    assert_eq!(rig.store.damage(), []);
    let rig = rig.reopen().unwrap();
    let (left, mut lost) = (contents(&rig.store.snapshot(), EVERYTHING).unwrap(), 0);
    for key in (0..500).filter(|&it| it != 490).map(|it| key(PLAIN, it)) {
        let is_in_a_hole = given_up.iter().any(|it| it.contains(&Key::from_slice(&key)));
        assert_eq!(left.contains_key(&key), !is_in_a_hole);
        lost += usize::from(is_in_a_hole);
    }
    assert!((1..200).contains(&lost), "{lost} keys were lost");
    rig.disk.mend_sectors();
    assert!(rig.find(SECRET).is_empty(), "the removed value is still stored");
}

#[test]
fn a_hole_that_is_closed_off_or_given_up_stays_one_though_its_sector_can_be_read_again() {
    let (mut rig, victim) = (purge_beside_a_bad_sector(b"new"), key(PLAIN, 7));
    let holes = rig.store.snapshot().inspect(EVERYTHING, |_, _| Ok(())).unwrap();
    rig.disk.mend_sectors();
    rig.store.close_off(&holes);
    rig.idle(60);
    damaged_keys(rig.store.snapshot().get(&victim, None));
    rig.store.close_off(&[]);
    assert_eq!(rig.store.snapshot().get(&victim, None).unwrap().unwrap(), MARKER);

    rig.store.give_up(holes);
    damaged_keys(rig.store.snapshot().get(&victim, None));
    rig.idle(10);
    assert_eq!(rig.store.snapshot().get(&victim, None), Ok(None));
    assert!(rig.find(MARKER).is_empty());
}

#[test]
fn a_block_that_shares_its_segment_with_garbage_is_kept_until_it_is_given_up() {
    let rig = purge_beside_a_bad_sector(b"new");
    rig.disk.mend_sectors();
    assert_eq!(rig.store.snapshot().inspect(EVERYTHING, |_, _| Ok(())), Ok(Vec::new()));
    assert_eq!(rig.store.snapshot().get(&key(PLAIN, 7), None).unwrap().unwrap(), MARKER);
}

fn purge_beside_a_bad_sector(values_between: &[u8]) -> Rig {
    let (mut rig, mut changes) = (Rig::new(1), puts(PLAIN, 0..500, values_between));
    changes.insert(key(PLAIN, 7), Some(MARKER.into()));
    changes.insert(key(PLAIN, 490), Some(SECRET.into()));
    rig.commit(&[], &changes).unwrap();
    assert!(!rig.find(SECRET).is_empty());
    let (path, at) = &rig.find(MARKER)[0];
    rig.disk.spoil_sector(path, *at as u64);
    rig.commit(&[], &[(key(PLAIN, 490), None)].into()).unwrap();
    rig.store.purge(Duration::ZERO);
    rig.idle(3600);
    assert!(!rig.store.is_purging() && rig.store.has_kept_unjudged(), "the purge does not end");
    rig
}

#[test]
fn a_failed_read_is_forgotten_once_it_has_passed_and_no_sooner() {
    let (mut rig, victim) = (Rig::new(1), key(PLAIN, 7));
    rig.commit(&[], &[(victim.clone(), Some(MARKER.into()))].into()).unwrap();
    let (path, at) = &rig.find(MARKER)[0];
    rig.disk.spoil_sector(path, *at as u64);
    damaged_keys(rig.store.snapshot().get(&victim, None));
    rig.idle(600);
    let damage = rig.store.damage();
    assert!(damage.len() == 1 && rig.store.take_mended().is_empty());
    rig.disk.mend_sectors();
    rig.idle(60);
    assert_eq!((rig.store.take_mended(), rig.store.damage()), (damage, Vec::new()));
}

#[test]
fn a_mirrored_family_outlasts_damage_to_either_copy() {
    for copy in 0..2 {
        let rig = Rig::new(1);
        let snapshot = rig.commit(&[], &puts(MIRRORED, 0..1, MARKER)).unwrap();
        rig.flip(&rig.find(MARKER)[copy]);
        assert_eq!(snapshot.get(&key(MIRRORED, 0), None).unwrap().unwrap(), MARKER);
    }
}

#[test]
fn the_manifest_and_a_mirrored_family_outlast_the_loss_of_any_one_file() {
    let mut rig = Rig::new(1);
    for round in 0..30 {
        let mut changes = puts(PLAIN, 500 * round..500 * round + 500, &[1; 100]);
        changes.extend(puts(MIRRORED, 10 * round..10 * round + 50, &[round as u8; 20]));
        rig.commit(&[], &changes).unwrap();
        rig.idle(1);
    }
    let mirrored = |rig: &Rig| contents(&rig.store.snapshot(), &[MIRRORED]..&[MIRRORED + 1]);
    for (path, _) in files(&rig.disk) {
        let disk = rig.disk.image();
        disk.remove(&path).unwrap();
        assert_eq!(mirrored(&Rig::open(Arc::new(disk)).unwrap()), mirrored(&rig), "{path}");
    }
}

#[test]
fn no_page_that_is_flipped_stale_or_misplaced_gives_a_wrong_answer_or_an_older_checkpoint() {
    let mut rig = Rig::new(1);
    let mut earlier = Vec::new();
    for round in 0..12 {
        earlier = files(&rig.disk);
        let mut changes = puts(PLAIN, 50 * round..50 * round + 300, &[round as u8; 20]);
        changes.extend(puts(MIRRORED, 0..50, &[round as u8; 20]));
        rig.commit(&[], &changes).unwrap();
        rig.idle(u64::from(round < 11));
    }
    let expected = contents(&rig.store.snapshot(), EVERYTHING).unwrap();
    let mut failures = 0;
    for (path, bytes) in files(&rig.disk) {
        let pages: Vec<_> = bytes.chunks(PAGE_BYTES).collect();
        for (number, page) in pages.iter().enumerate() {
            let flipped = [&page[..20], &[page[20] ^ 1], &page[21..]].concat();
            let stale = earlier
                .iter()
                .find(|it| it.0 == path)
                .and_then(|it| it.1.chunks(PAGE_BYTES).nth(number));
            for wrong in [&flipped, stale.unwrap_or(page), pages[(number + 1) % pages.len()]] {
                let (disk, mut buffer) = (rig.disk.image(), AlignedBuf::default());
                buffer.extend_from_slice(wrong);
                disk.open(&path).unwrap().write_at((number * PAGE_BYTES) as u64, &buffer).unwrap();
                let snapshot = Rig::open(Arc::new(disk))
                    .expect("one bad page never stops it")
                    .store
                    .snapshot();
                contents(&snapshot, &[MIRRORED]..&[MIRRORED + 1]).expect("it has a mirror");
                match contents(&snapshot, EVERYTHING) {
                    Ok(found) => assert!(found == expected, "page {number} of {path}"),
                    outcome => failures += usize::from(!damaged_keys(outcome).is_empty()),
                }
            }
        }
    }
    assert!(failures > 0);
}

#[test]
fn a_store_that_has_lost_both_roots_or_its_heap_does_not_pass_for_a_new_one() {
    for kind in ["root-", ".heap"] {
        let rig = Rig::new(1);
        rig.commit(&[], &puts(PLAIN, 0..1, b"x")).unwrap();
        let lost = files(&rig.disk).into_iter().filter(|(path, _)| path.contains(kind));
        lost.for_each(|(path, _)| rig.disk.remove(&path).unwrap());
        assert!(matches!(rig.reopen(), Err(Error::Damaged(_))));
    }
}

#[test]
fn a_bad_block_beyond_a_dropped_range_does_not_bring_back_a_deleted_key() {
    let (mut rig, key) = (Rig::new(1), |last: u8| vec![PLAIN, last]);
    rig.commit(&[], &[(key(1), Some(b"old".into()))].into()).unwrap();
    let large = |last| (key(last), Some(vec![0; 2000]));
    let changes = [(key(1), None), (key(2), None), large(3), (key(100), Some(MARKER.into()))];
    rig.commit(&[], &changes.into()).unwrap();
    rig.commit(&[key(2)..key(50)], &Changes::new()).unwrap();
    rig.flip(&rig.find(MARKER)[0]);
    rig.store.purge(Duration::ZERO);
    rig.idle(1);
    assert_eq!(rig.store.snapshot().get(&key(1), None), Ok(None));
}
