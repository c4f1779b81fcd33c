//! Looks through RocksDB's manifests for damage that RocksDB does not report as such.
//!
//! A manifest is made of 32 KiB blocks, and a block of records:
//!
//! ```text
//! checksum u32 │ length u16 │ kind u8 │ content
//! ```
//!
//! RocksDB 11.12 looks at the kind before the checksum. If a flipped bit has made it one that only
//! recycled logs use, it retries that record for ever, and the engine never opens.

use std::fs;
use std::path::Path;

use crate::EngineError;

const BLOCK_BYTES: usize = 32 << 10;
/// Padding, a whole record, and the first, a middle and the last part of one.
const LAST_KIND: u8 = 4;

pub(super) fn check(directory: &Path, must_exist: bool) -> Result<(), EngineError> {
    if must_exist && !directory.join("CURRENT").try_exists()? {
        return Err(EngineError::Damaged("the file CURRENT is missing".into()));
    }
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.starts_with("MANIFEST-") && !fs::read(entry.path())?.chunks(BLOCK_BYTES).all(sound)
        {
            return Err(EngineError::Damaged(format!("{name} has a record of an unknown kind")));
        }
    }
    Ok(())
}

fn sound(mut block: &[u8]) -> bool {
    while let [_, _, _, _, low, high, kind, rest @ ..] = block {
        if *kind > LAST_KIND {
            return false;
        }
        block = rest.get(u16::from_le_bytes([*low, *high]).into()..).unwrap_or_default();
    }
    true
}
