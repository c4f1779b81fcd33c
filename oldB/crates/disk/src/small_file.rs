//! Small files that are replaced whole: after a crash they hold the old bytes or the new.
//!
//! ```text
//! | "FLF1" | CRC-32 of the contents: u32, little-endian | contents |
//! ```

use std::io::{self, ErrorKind};

use crate::{Disk, split_path};

/// How every such file begins.
pub const MAGIC: &[u8; 4] = b"FLF1";

/// Durably replaces the file at `path`. Calls for the same path must not overlap.
pub fn write_atomic(disk: &dyn Disk, path: &str, contents: &[u8]) -> io::Result<()> {
    let draft = format!("{path}.new");
    let file = disk.create(&draft)?;
    file.write_at(0, &[MAGIC, &crc32fast::hash(contents).to_le_bytes(), contents].concat())?;
    file.sync()?;
    disk.rename(&draft, path)?;
    disk.sync_dir(split_path(path).0)
}

/// Reads what [`write_atomic`] wrote, or `None` if there is no such file.
/// Damage is an error of kind [`ErrorKind::InvalidData`].
pub fn read_checked(disk: &dyn Disk, path: &str) -> io::Result<Option<Vec<u8>>> {
    let file = match disk.open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    let mut bytes = vec![0; file.metadata()?.len as usize];
    file.read_at(0, &mut bytes)?;
    match bytes.strip_prefix(MAGIC).and_then(|rest| rest.split_first_chunk()) {
        Some((checksum, contents)) if *checksum == crc32fast::hash(contents).to_le_bytes() => {
            Ok(Some(contents.to_vec()))
        }
        _ => Err(io::Error::new(ErrorKind::InvalidData, format!("{path} is damaged"))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{RealDisk, SimDisk};

    #[test]
    fn a_power_cut_at_any_step_leaves_the_old_contents_or_the_new() {
        for (seed, step) in (0..50).flat_map(|seed| (0..6).map(move |step| (seed, step))) {
            let disk = SimDisk::new(seed);
            write_atomic(&disk, "map", b"old").unwrap();
            disk.cut_power_after(step);
            let confirmed = write_atomic(&disk, "map", b"new").is_ok();
            disk.power_loss();
            let found = read_checked(&disk, "map").unwrap().unwrap();
            assert!(found == b"new" || (found == b"old" && !confirmed), "seed {seed}, step {step}");
        }
    }

    #[test]
    fn a_missing_file_is_told_apart_from_a_damaged_one() {
        let dir = tempfile::tempdir().unwrap();
        let disk = RealDisk::new(dir.path().join("a/b")).unwrap();
        assert_eq!(read_checked(&disk, "map").unwrap(), None);
        write_atomic(&disk, "map", b"hello").unwrap();
        assert_eq!(read_checked(&disk, "map").unwrap().unwrap(), b"hello");
        disk.open("map").unwrap().write_at(9, b"a").unwrap();
        assert_eq!(read_checked(&disk, "map").unwrap_err().kind(), ErrorKind::InvalidData);
    }
}
