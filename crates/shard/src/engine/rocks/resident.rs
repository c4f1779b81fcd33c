//! Keeps a checkpoint's file in the page cache while RocksDB writes it.
//!
//! RocksDB's file writer tells the kernel to drop what it has written, and its C interface cannot
//! turn that off. But a checkpoint holds the data most likely to be read, and is compacted within
//! seconds. The kernel does not drop pages that are mapped.

use std::fs::File;
use std::io;
use std::path::Path;

use memmap2::{MmapOptions, MmapRaw};

/// Well under the megabyte between the writer's requests.
const STEP_BYTES: u64 = 256 << 10;

pub(super) struct Resident {
    file: File,
    checked_at: u64,
    mapped_bytes: u64,
    mappings: Vec<MmapRaw>,
}

impl Resident {
    pub fn new(path: &Path) -> io::Result<Resident> {
        Ok(Resident {
            file: File::open(path)?,
            checked_at: 0,
            mapped_bytes: 0,
            mappings: Vec::new(),
        })
    }

    /// `written_bytes` includes what the writer still buffers.
    #[inline]
    pub fn extend_to(&mut self, written_bytes: u64) -> io::Result<()> {
        if written_bytes < self.checked_at + STEP_BYTES {
            return Ok(());
        }
        self.checked_at = written_bytes;
        let new_bytes = self.file.metadata()?.len() - self.mapped_bytes;
        if new_bytes > 0 {
            let mut options = MmapOptions::new();
            options.offset(self.mapped_bytes).len(new_bytes as usize).populate();
            self.mappings.push(options.map_raw_read_only(&self.file)?);
            self.mapped_bytes += new_bytes;
        }
        Ok(())
    }
}
