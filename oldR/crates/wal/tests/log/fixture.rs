//! Logs written by earlier versions stay readable. Never regenerate a fixture: add another.

use std::fs;

use flotilla_disk::RealDisk;

use super::*;

#[test]
fn a_log_of_format_version_1_is_replayed_and_can_be_continued() {
    let dir = tempfile::tempdir().unwrap();
    fs::create_dir(dir.path().join("wal")).unwrap();
    for file in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/v1")).unwrap() {
        let file = file.unwrap();
        fs::copy(file.path(), dir.path().join("wal").join(file.file_name())).unwrap();
    }
    let disk = Arc::new(RealDisk::new(dir.path()).unwrap());
    let (mut wal, replayed) = open(&disk, SMALL, 1).unwrap();
    assert_eq!(replayed, batches(1..=4, 50));
    write(&mut wal, 50).unwrap();
    assert_eq!(open(&disk, SMALL, 1).unwrap().1, batches(1..=5, 50));
}
