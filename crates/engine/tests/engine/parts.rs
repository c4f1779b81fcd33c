//! Checkpoints that several threads write. The random histories write theirs in parts too.

use flotilla_engine::{Error, Result};

use crate::rig::*;

fn commit_on_threads(rig: &Rig, pieces: &[&[Vec<u8>]]) -> Result<()> {
    let mut batch = rig.store.batch();
    let mut parts = Vec::from_iter(pieces.iter().map(|_| batch.part()));
    std::thread::scope(|scope| {
        for (part, keys) in parts.iter_mut().zip(pieces) {
            scope.spawn(|| {
                keys.iter().for_each(|key| part.put(key, Some(b"new")).unwrap());
                part.flush().unwrap();
            });
        }
    });
    parts.into_iter().try_for_each(|part| batch.join(part))?;
    batch.commit().map(drop)
}

#[test]
fn a_checkpoint_in_many_parts_adds_one_run_to_each_partition() {
    let mut rig = Rig::new(1);
    rig.commit(&[], &puts(PLAIN, 0..3000, &[1; 100])).unwrap();
    rig.idle(1);
    let (before, keys) = (rig.store.stats(), Vec::from_iter(puts(PLAIN, 0..6000, b"").into_keys()));
    assert!(before.runs > 2 && before.most_runs == 1);

    commit_on_threads(&rig, &Vec::from_iter(keys.chunks(350))).unwrap();
    assert_eq!(rig.store.stats().runs, 2 * before.runs);
    rig.disk.power_loss();
    let snapshot = Rig::open(rig.disk.clone()).unwrap().store.snapshot();
    assert!(keys.iter().all(|key| snapshot.get(key, None).unwrap().is_some_and(|it| it == "new")));
}

#[test]
fn parts_that_overlap_are_refused() {
    let (rig, keys) = (Rig::new(1), Vec::from_iter(puts(PLAIN, 0..10, b"").into_keys()));
    let outcome = commit_on_threads(&rig, &[&keys[..6], &keys[5..]]);
    assert!(matches!(outcome, Err(Error::Malformed(_))));
    assert_eq!(rig.store.snapshot().checkpoint(), 0);
}

#[test]
fn loads_count_only_once_they_are_adopted_and_then_make_one_run() {
    let (rig, keys) = (Rig::new(1), Vec::from_iter(puts(PLAIN, 0..600, b"").into_keys()));
    let load = |keys: &[Vec<u8>]| {
        let mut load = rig.store.load();
        keys.iter().for_each(|key| load.put(key, Some(b"new")).unwrap());
        load.finish().unwrap()
    };
    let used_bytes = rig.store.stats().used_bytes;
    drop(load(&keys));
    assert_eq!(rig.store.stats().used_bytes, used_bytes);

    let loads = Vec::from_iter(keys.chunks(35).rev().map(load));
    assert_eq!(rig.store.batch().commit().unwrap().get(&keys[0], None), Ok(None));
    let mut batch = rig.store.batch();
    batch.adopt(&loads).unwrap();
    batch.commit().unwrap();
    assert_eq!(rig.store.stats().runs, 1);
    rig.disk.power_loss();
    let snapshot = Rig::open(rig.disk.clone()).unwrap().store.snapshot();
    assert!(keys.iter().all(|key| snapshot.get(key, None).unwrap().is_some_and(|it| it == "new")));
}
