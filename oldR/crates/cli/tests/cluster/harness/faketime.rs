//! libfaketime offsets one process's wall clock by what a file says. The machine's is never touched.

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};

pub fn environment(offset_file: &Path) -> [(&'static str, OsString); 7] {
    [
        ("LD_PRELOAD", library().into()),
        ("FAKETIME_TIMESTAMP_FILE", offset_file.into()),
        ("FAKETIME_CACHE_DURATION", "1".into()),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into()),
        ("FAKETIME_FORCE_MONOTONIC_FIX", "0".into()),
        ("FAKETIME_DISABLE_SHM", "1".into()),
        ("NO_FAKE_STAT", "1".into()),
    ]
}

/// The process notices within a second or two.
pub fn set_offset(offset_file: &Path, seconds: i64) {
    let draft = offset_file.with_extension("draft");
    fs::write(&draft, format!("{seconds:+}\n")).unwrap();
    fs::rename(draft, offset_file).unwrap();
}

fn library() -> PathBuf {
    let debian = format!("/usr/lib/{}-linux-gnu", std::env::consts::ARCH);
    let places = [&debian, "/usr/lib", "/usr/lib64", "/usr/local/lib"];
    let paths = places.map(|place| Path::new(place).join("faketime/libfaketimeMT.so.1"));
    paths.into_iter().find(|path| path.exists()).expect("these tests need libfaketime")
}
