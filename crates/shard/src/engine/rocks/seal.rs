//! A small file beside RocksDB's, which says how far its manifest must reach (format 1).
//!
//! ```text
//! checkpoint u64 │ estimated garbage in each of four key spaces, u64 │ CRC-32
//! ```
//!
//! It is rewritten in place after each commit. It lies within one sector, so it is never torn.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use flotilla_types::codec::{Decoder, Encode};

use super::janitor::Garbage;
use crate::EngineError;

pub(super) const NAME: &str = "SEAL";

#[derive(Debug)]
pub(super) struct Seal {
    file: File,
    pub checkpoint: u64,
    pub garbage: Garbage,
}

impl Seal {
    /// A new engine's seal is durable before RocksDB makes any file.
    pub fn open(directory: &Path) -> Result<Seal, EngineError> {
        if !directory.join(NAME).try_exists()? {
            if directory.join("CURRENT").try_exists()? {
                return Err(EngineError::Damaged(format!("the file {NAME} is missing")));
            }
            return Ok(Seal::create(directory)?);
        }
        let mut file = File::options().read(true).write(true).open(directory.join(NAME))?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let (content, _) = bytes
            .split_last_chunk()
            .filter(|(content, sum)| crc32fast::hash(content) == u32::from_le_bytes(**sum))
            .ok_or_else(|| EngineError::Damaged(format!("the file {NAME} fails its checksum")))?;
        let mut decoder = Decoder(content);
        let mut seal = Seal { file, checkpoint: decoder.fixed()?, garbage: Garbage::default() };
        for bytes in &mut seal.garbage {
            *bytes = decoder.fixed()?;
        }
        Ok(seal)
    }

    pub fn save(&self) -> io::Result<()> {
        let mut bytes = Vec::new();
        bytes.fixed(self.checkpoint);
        self.garbage.iter().for_each(|&garbage| bytes.fixed(garbage));
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        self.file.write_all_at(&bytes, 0)?;
        self.file.sync_data()
    }

    fn create(directory: &Path) -> io::Result<Seal> {
        fs::create_dir_all(directory)?;
        let draft = directory.join(NAME).with_extension("new");
        let seal = Seal { file: File::create(&draft)?, checkpoint: 0, garbage: Garbage::default() };
        seal.save()?;
        fs::rename(draft, directory.join(NAME))?;
        File::open(directory)?.sync_all()?;
        File::open(directory.join(".."))?.sync_all()?;
        Ok(seal)
    }
}
