//! Marks that a restore leaves on two files, and that no crash or power loss does.
//!
//! Both files change with every sync of the log, so no restore can skip them. A new copy of either
//! has another inode and birth time. A restore in place keeps those, but then it must either set
//! modification times back or leave them, and one file catches each:
//!
//! - We only ever *write* the stamp file, which leaves it modified when it was last changed.
//! - We only ever *set* the seal's modification time, to a date long before it was last changed.
//!
//! A restore that rewrites only the bytes that differ leaves the seal alone. But its date says how
//! far the log was synced, and is then ahead of the log.
//!
//! The two times reach the disk together. The log's segments would not do in place of these files,
//! because renaming them parts their times too.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use flotilla_disk::{Disk, File};
use flotilla_types::BatchNo;
use xxhash_rust::xxh3::xxh3_64;

pub const SEAL: &str = "seal";
pub const STAMP: &str = "stamp";
/// The seal's dates, in seconds: the years 2001 to 2017.
const FIRST_DATE: u64 = 1_000_000_000;
const DATES: u64 = 500_000_000;

#[derive(Debug)]
pub struct Seal(Arc<dyn File>);

impl Seal {
    pub fn create(disk: &dyn Disk) -> io::Result<Seal> {
        let seal = Seal(disk.create(SEAL)?);
        seal.0.write_at(0, b"If this file is written or copied, Flotilla suspects a restore.\n")?;
        seal.wind(BatchNo(0))?;
        seal.0.sync()?;
        Ok(seal)
    }

    pub fn open(disk: &dyn Disk) -> io::Result<Seal> {
        disk.open(SEAL).map(Seal)
    }

    /// Moves its date on by a second for each batch.
    pub fn wind(&self, batch: BatchNo) -> io::Result<()> {
        self.0.set_modified(UNIX_EPOCH + Duration::from_secs(FIRST_DATE + batch.0 % DATES))
    }

    /// Whether it has been wound beyond `last`. The dates go round, so the nearer way counts.
    pub fn is_ahead_of(&self, last: BatchNo) -> io::Result<bool> {
        let date = self.0.metadata()?.modified.and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        let date = date.and_then(|it| it.as_secs().checked_sub(FIRST_DATE));
        let lead = date.filter(|&it| it < DATES).map(|it| (it + DATES - last.0 % DATES) % DATES);
        Ok(lead.is_some_and(|lead| (1..DATES / 2).contains(&lead)))
    }
}

/// Stays the same until a tripwire fires.
pub fn fingerprint(disk: &dyn Disk) -> io::Result<u64> {
    let marks = [marks(disk, SEAL)?, marks(disk, STAMP)?];
    Ok(xxh3_64(marks.as_flattened().as_flattened()))
}

fn marks(disk: &dyn Disk, name: &str) -> io::Result<[[u8; 8]; 3]> {
    let file = match disk.open(name) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Default::default()),
        file => file?.metadata()?,
    };
    let nanos =
        |time: SystemTime| time.duration_since(UNIX_EPOCH).map_or(0, |t| t.as_nanos() as u64);
    let times_agree = file.modified == file.changed;
    Ok([file.inode, file.born.map_or(0, nanos), times_agree.into()].map(u64::to_le_bytes))
}
