//! What a data directory says about itself after restores, power cuts and convictions.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use flotilla_disk::{Disk, RealDisk, SimDisk, read_checked, write_atomic};
use flotilla_types::{BatchNo, Life};
use flotilla_witness::{
    Custody, CustodyError, Place, Safeguards, StampFiles, Suspicion, set_aside,
};

const DATA: &[&str] = &["log", "state"];

fn open(disk: &Arc<SimDisk>) -> Result<(Custody, StampFiles), CustodyError> {
    Custody::open(disk.clone(), DATA, &Safeguards::default())
}

fn open_real(dir: &Path) -> (Custody, StampFiles) {
    let disk = Arc::new(RealDisk::new(dir.join("data")).unwrap());
    Custody::open(disk, DATA, &Safeguards::default()).unwrap()
}

fn shell(dir: &Path, script: &str) {
    let status = Command::new("sh").args(["-ec", script]).current_dir(dir).status().unwrap();
    assert!(status.success(), "`{script}` failed. Are tar and rsync installed?");
}

#[test]
fn every_usual_way_to_restore_a_directory_fires_a_tripwire() {
    for restore in [
        "rm -r data; cp -a copy data",
        "rm -r data; mv copy data",
        "cp -a copy/. data",
        "cp -r copy/. data",
        "tar -C copy -cf - . | tar -C data -xf -",
        "tar -C copy -cf - . | tar -C data -xmf - --overwrite",
        "rsync -a --delete copy/ data",
        "rsync -a --delete --inplace copy/ data",
        "rsync -ac --inplace copy/ data",
        "rsync -r --inplace copy/ data",
        "rsync -rc copy/ data",
    ] {
        let dir = tempfile::tempdir().unwrap();
        let (first, mut stamps) = open_real(dir.path());
        stamps.record(BatchNo(1)).unwrap();
        shell(dir.path(), "cp -a data copy");
        stamps.record(BatchNo(2)).unwrap();
        assert_eq!(open_real(dir.path()).0.suspicion(), None, "taking a copy is harmless");

        // rsync compares times in whole seconds, so make the copy a minute old.
        let stamp = fs::File::open(dir.path().join("copy/stamp")).unwrap();
        stamp.set_modified(SystemTime::now() - Duration::from_secs(60)).unwrap();
        shell(dir.path(), "until touch now; [ now -nt data/identity ]; do :; done");
        shell(dir.path(), restore);

        let (restored, _) = open_real(dir.path());
        assert_eq!(restored.suspicion(), Some(Suspicion::Tripwire), "{restore}");
        assert_eq!((restored.life(), restored.must_reach()), (first.life(), BatchNo(1)));
    }
}

#[test]
fn a_seal_that_is_dated_beyond_the_log_is_suspicious_and_one_that_trails_is_not() {
    for (wound, last) in
        [(7, 5), (7, 7), (7, 9), (500_000_001, 499_999_999), (499_999_999, 500_000_001)]
    {
        let dir = tempfile::tempdir().unwrap();
        open_real(dir.path()).1.record(BatchNo(wound)).unwrap();
        let (mut custody, _) = open_real(dir.path());
        custody.check_log(BatchNo(last), None).unwrap();
        assert_eq!(custody.suspicion(), (wound > last).then_some(Suspicion::Outrun));
    }
}

#[test]
fn a_stamp_outside_is_suspicious_if_it_is_ahead_or_a_later_lifes() {
    for (is_ours, batch, last, is_suspicious) in [
        (true, 7, 5, true),
        (true, 7, 7, false),
        (true, 7, 9, false),
        (false, 0, 9, true),
        (false, 7, 0, false),
    ] {
        let disk = Arc::new(SimDisk::new(1));
        let (mut custody, _) = open(&disk).unwrap();
        let life = if is_ours { custody.life() } else { Life(1) };
        custody.check_log(BatchNo(last), Some((life, BatchNo(batch)))).unwrap();
        assert_eq!(custody.suspicion().is_some(), is_suspicious);
        disk.power_loss();
        assert_eq!(open(&disk).unwrap().0.suspicion().is_some(), is_suspicious);
    }
}

#[test]
fn a_stamp_outside_that_was_set_back_accuses_other_copies_and_spares_the_restored_one() {
    let disk = Arc::new(SimDisk::new(1));
    let (mut custody, _) = open(&disk).unwrap();
    let other_copy = Arc::new(disk.image());
    custody.check_log(BatchNo(5), Some((custody.outside_name(), BatchNo(9)))).unwrap();
    let set_back = Some((custody.outside_name(), BatchNo(5)));
    custody.rejoined().unwrap();
    disk.power_loss();

    for (disk, suspicion) in [(disk, None), (other_copy, Some(Suspicion::Outrun))] {
        let (mut custody, _) = open(&disk).unwrap();
        custody.check_log(BatchNo(7), set_back).unwrap();
        assert_eq!(custody.suspicion(), suspicion);
    }
}

#[test]
fn a_power_cut_at_any_step_raises_no_suspicion_and_claims_no_unsynced_batch() {
    for (seed, step) in (0..30).flat_map(|seed| (0..30).map(move |step| (seed, step))) {
        let [disk, other] = [seed, !seed].map(|seed| Arc::new(SimDisk::new(seed)));
        let stamp_file = Some(Place { disk: other.clone(), name: "stamp".into() });
        let safeguards = Safeguards { stamp_file, strict_rejoin: false };
        let (_, mut stamps) = Custody::open(disk.clone(), DATA, &safeguards).unwrap();
        other.cut_power_after(step);
        let failed = (1..).map(BatchNo).find(|&batch| stamps.record(batch).is_err()).unwrap();
        disk.power_loss();
        other.power_loss();

        let (custody, _) = Custody::open(disk, DATA, &safeguards).unwrap();
        assert_eq!(custody.suspicion(), None, "seed {seed}, step {step}");
        assert!((failed.0 - 1..=failed.0).contains(&custody.must_reach().0));
    }
}

#[test]
fn a_suspicion_survives_any_power_cut_until_the_node_has_rejoined() {
    for (seed, step) in (0..30).flat_map(|seed| (0..20).map(move |step| (seed, step))) {
        let disk = Arc::new(SimDisk::new(seed));
        open(&disk).unwrap();
        write_atomic(&*disk, "seal", b"a copy").unwrap();
        disk.cut_power_after(step);
        open(&disk).ok();
        disk.power_loss();

        let (mut custody, _) = open(&disk).unwrap();
        assert!(custody.suspicion().is_some(), "seed {seed}, step {step}");
        custody.rejoined().unwrap();
        assert_eq!(open(&disk).unwrap().0.suspicion(), None);
    }
}

#[test]
fn a_stamp_file_exposes_a_block_level_rollback_and_its_loss_is_suspicious() {
    let [disk, other] = [1, 2].map(|seed| Arc::new(SimDisk::new(seed)));
    let stamp_file = Some(Place { disk: other.clone(), name: "stamp".into() });
    let safeguards = Safeguards { stamp_file, strict_rejoin: false };
    let (_, mut stamps) = Custody::open(disk.clone(), DATA, &safeguards).unwrap();
    let snapshot = Arc::new(disk.image());
    stamps.record(BatchNo(9)).unwrap();

    let (custody, _) = Custody::open(snapshot.clone(), DATA, &safeguards).unwrap();
    assert_eq!((custody.must_reach(), custody.suspicion()), (BatchNo(9), None));
    other.remove("stamp").unwrap();
    let (custody, _) = Custody::open(snapshot, DATA, &safeguards).unwrap();
    assert_eq!(custody.suspicion(), Some(Suspicion::StampFile));
}

#[test]
fn a_new_life_begins_only_once_the_old_files_are_salvaged_whenever_the_power_is_cut() {
    for (seed, step) in (0..30).flat_map(|seed| (0..40).map(move |step| (seed, step))) {
        let disk = Arc::new(SimDisk::new(seed));
        let old = open(&disk).unwrap().0.life();
        for name in ["log", "state"] {
            write_atomic(&*disk, name, b"precious").unwrap();
        }
        let reincarnate = || {
            Custody::reincarnate(disk.clone(), &Safeguards::default(), |life| {
                set_aside::put(&*disk, "log")?;
                Ok::<_, CustodyError>(write_atomic(&*disk, "owner", &life.0.to_le_bytes())?)
            })
        };
        flotilla_witness::condemn(&*disk).unwrap();
        disk.cut_power_after(step);
        reincarnate().ok();
        disk.power_loss();
        if let Err(CustodyError::Nameless) = open(&disk) {
            reincarnate().unwrap();
        }

        let (custody, _) = open(&disk).unwrap();
        assert!(custody.life() != old && custody.suspicion().is_none(), "seed {seed}, step {step}");
        assert_eq!(read_checked(&*disk, "owner").unwrap().unwrap(), custody.life().0.to_le_bytes());
        let exists = |path: &str| disk.open(path).is_ok();
        assert!(exists("state") && !exists("log") && exists("set-aside/1-log"));
    }
}

#[test]
fn data_is_never_given_a_new_identity_and_a_later_format_is_refused() {
    let disk = Arc::new(SimDisk::new(1));
    disk.create_dir("state").unwrap();
    assert!(matches!(open(&disk), Err(CustodyError::Nameless)));
    write_atomic(&*disk, "identity", &[5, 0, 0, 0, 9]).unwrap();
    assert!(matches!(open(&disk), Err(CustodyError::Format(5))));
}
