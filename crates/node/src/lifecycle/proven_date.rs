//! Keeps the [`ProvenDate`] beside the memory stamp, so that it outlives the process and not the machine's boot.
//!
//! ```text
//! date-HASH   its origin u64
//! ```
//!
//! Without the file, request ids only expire later after an outage. So no failure here is reported.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use flotilla_multiraft::ProvenDate;
use flotilla_types::WallTime;

const SAVE_INTERVAL: Duration = Duration::from_millis(500);

/// Its name must not begin as a stamp's does, or it would pass for one that was left behind.
pub fn path_beside(stamp: &Path) -> PathBuf {
    stamp.with_file_name(format!("date-{}", stamp.file_stem().unwrap_or_default().display()))
}

/// Loads it, and saves it from then on.
pub fn keep_beside(stamp: &Path) -> Arc<ProvenDate> {
    let path = path_beside(stamp);
    let saved = fs::read(&path).ok().and_then(|bytes| bytes.try_into().ok());
    let mut saved = WallTime(saved.map_or(0, u64::from_le_bytes));
    let date = Arc::new(ProvenDate::with_origin(saved));
    let Ok(file) = File::options().create(true).write(true).truncate(false).open(path) else {
        return date;
    };
    let kept = date.clone();
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(SAVE_INTERVAL).await;
            let origin = kept.origin();
            if origin != saved && file.write_all_at(&origin.0.to_le_bytes(), 0).is_ok() {
                saved = origin;
            }
        }
    });
    date
}
