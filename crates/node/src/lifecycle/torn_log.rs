//! Remembers that a start found part of a write at the end of the log, until the disk is known to be current.
//!
//! A power loss in mid-write leaves that, but so does damage to a write that was acknowledged. Recovery wipes the
//! trace, so an empty file in the data directory stands for it, and an operator is told before vouching.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use flotilla_disk::{Disk, RealDisk};

const FILE: &str = "torn-log";

pub struct TornLog {
    disk: Arc<RealDisk>,
    is_noted: AtomicBool,
}

impl TornLog {
    pub fn read(disk: Arc<RealDisk>) -> io::Result<TornLog> {
        let is_noted = disk.root().join(FILE).try_exists()?.into();
        Ok(TornLog { disk, is_noted })
    }

    pub fn is_noted(&self) -> bool {
        self.is_noted.load(Relaxed)
    }

    /// Durably.
    pub fn note(&self) -> io::Result<()> {
        self.is_noted.store(true, Relaxed);
        self.disk.create(FILE)?.sync()?;
        self.disk.sync_dir("")
    }

    pub fn forget(&self) -> io::Result<()> {
        self.is_noted.store(false, Relaxed);
        match self.disk.remove(FILE) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }
}
