//! Files that say how far the log is synced. They are written after each sync, before anything
//! relies on it, so they may trail the log but never lead it. A log that ends sooner has lost data.
//!
//! The one in the data directory is never synced, and costs one small write to the page cache. It
//! tells a damaged last batch from a torn one, and is a tripwire. The optional one on another disk
//! is synced, so no rollback of the data directory gets past it.
//!
//! ```text
//! two pages, written in turn so that a torn write spares one:
//! | life: 8 | batch: 8 | XXH3 of both: 8 |, little-endian
//! ```

use std::io::{self, ErrorKind};
use std::sync::Arc;

use flotilla_disk::{Disk, File, PAGE_BYTES};
use flotilla_types::{BatchNo, Life};
use xxhash_rust::xxh3::xxh3_64;

use crate::tripwires::Seal;

pub const STAMP_BYTES: usize = 24;

/// A file in the root of a disk.
#[derive(Clone, Debug)]
pub struct Place {
    pub disk: Arc<dyn Disk>,
    pub name: String,
}

#[derive(Debug)]
pub struct StampFiles {
    pub(crate) life: Life,
    pub(crate) local: StampFile,
    pub(crate) seal: Seal,
    pub(crate) elsewhere: Option<StampFile>,
}

impl StampFiles {
    /// Call it when the log has synced `batch`, and tell nobody so until it has returned.
    pub fn record(&mut self, batch: BatchNo) -> io::Result<()> {
        self.local.write(self.life, batch)?;
        self.seal.wind(batch)?;
        let Some(elsewhere) = &mut self.elsewhere else { return Ok(()) };
        elsewhere.write(self.life, batch)?;
        elsewhere.file.sync()
    }
}

#[derive(Debug)]
pub(crate) struct StampFile {
    file: Arc<dyn File>,
    /// What it said when it was opened, if that was legible.
    pub found: Option<(Life, BatchNo)>,
    next_page: usize,
}

impl StampFile {
    pub fn create(
        disk: &dyn Disk,
        name: &str,
        life: Life,
        batch: BatchNo,
    ) -> io::Result<StampFile> {
        let mut created = StampFile { file: disk.create(name)?, found: None, next_page: 0 };
        (0..2).try_for_each(|_| created.write(life, batch))?;
        created.file.sync()?;
        disk.sync_dir("")?;
        Ok(created)
    }

    pub fn open(disk: &dyn Disk, name: &str) -> io::Result<Option<StampFile>> {
        let file = match disk.open(name) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let pages = [read_page(&*file, 0)?, read_page(&*file, 1)?];
        let newest = usize::from(pages[1].map(|page| page.1) > pages[0].map(|page| page.1));
        Ok(Some(StampFile { file, found: pages[newest], next_page: 1 - newest }))
    }

    fn write(&mut self, life: Life, batch: BatchNo) -> io::Result<()> {
        let offset = (self.next_page * PAGE_BYTES) as u64;
        self.next_page = 1 - self.next_page;
        self.file.write_at(offset, &encode_stamp(life, batch))
    }
}

pub fn encode_stamp(life: Life, batch: BatchNo) -> [u8; STAMP_BYTES] {
    let fields = [life.0, batch.0].map(u64::to_le_bytes);
    let stamp = [fields[0], fields[1], xxh3_64(fields.as_flattened()).to_le_bytes()];
    stamp.as_flattened().try_into().expect("it has three fields")
}

pub fn decode_stamp(bytes: &[u8; STAMP_BYTES]) -> Option<(Life, BatchNo)> {
    let field = |number: usize| u64::from_le_bytes(bytes.as_chunks().0[number]);
    let (life, batch) = (Life(field(0)), BatchNo(field(1)));
    (*bytes == encode_stamp(life, batch)).then_some((life, batch))
}

fn read_page(file: &dyn File, page: usize) -> io::Result<Option<(Life, BatchNo)>> {
    let mut bytes = [0; STAMP_BYTES];
    match file.read_at((page * PAGE_BYTES) as u64, &mut bytes) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(None),
        read => read.map(|()| decode_stamp(&bytes)),
    }
}
