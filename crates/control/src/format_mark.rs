//! The format that a data directory is marked with. A binary that cannot speak it refuses the directory.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use flotilla_types::FormatVersion;
use flotilla_witness::Custody;
use parking_lot::Mutex;

pub(crate) struct FormatMark {
    custody: Arc<Mutex<Custody>>,
    /// A copy, since that lock is held while the disk is awaited.
    durable: AtomicU32,
}

impl FormatMark {
    pub fn new(custody: Arc<Mutex<Custody>>) -> FormatMark {
        let durable = custody.lock().format().0.into();
        FormatMark { custody, durable }
    }

    pub fn get(&self) -> FormatVersion {
        FormatVersion(self.durable.load(Relaxed))
    }

    /// Waits for the disk, unless the mark is as high already.
    pub fn raise(&self, format: FormatVersion) -> io::Result<()> {
        if format > self.get() {
            self.custody.lock().raise_format(format)?;
            self.durable.fetch_max(format.0, Relaxed);
        }
        Ok(())
    }
}
