//! Tells Flotilla's files from anyone else's, so that a node never deletes or sets aside what it did not write.
//!
//! A running node touches only names of its own, and leaves others alone. But a new incarnation moves and
//! deletes whole folders, so it begins only once they hold nothing else.

use std::fs;
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};

const WAL: &str = flotilla_wal::DIRECTORY;
const ENGINE: &str = super::ENGINE;
const SET_ASIDE: &str = flotilla_witness::set_aside::DIRECTORY;
/// A node replaces or removes these, if it cannot read them.
const SMALL_FILES: [&str; 6] =
    ["identity", "identity.condemned", "membership", "founding", "seat", "recovery"];

/// The first file that a new incarnation in `root` would move or delete, though Flotilla did not write it.
pub fn in_the_way(root: &Path) -> io::Result<Option<PathBuf>> {
    let mut has_data = false;
    for folder in [WAL, ENGINE] {
        let path = root.join(folder);
        if let Some(foreign) = within(&path, folder)? {
            return Ok(Some(foreign));
        }
        has_data |= !entries(&path)?.is_empty();
    }
    // Beside a log or an engine of ours, a small file that is not ours by its look is merely damaged.
    for path in SMALL_FILES.map(|name| root.join(name)).into_iter().filter(|_| !has_data) {
        if path.try_exists()? && !may_be_small_file(&path)? {
            return Ok(Some(path));
        }
    }
    // A stamp has no magic. Its last page holds three fields of eight bytes, or six, or none yet.
    let (stamp, page) = (root.join("stamp"), flotilla_disk::PAGE_BYTES as u64);
    let is_foreign = |it: fs::Metadata| !it.is_file() || ![0, 24, 48].contains(&(it.len() % page));
    Ok((!has_data && stamp.metadata().is_ok_and(is_foreign)).then_some(stamp))
}

/// The first file in `set-aside/` that Flotilla did not put there.
pub fn among_set_aside(root: &Path) -> io::Result<Option<PathBuf>> {
    for (name, path) in entries(&root.join(SET_ASIDE))? {
        let original = name.split_once('-').filter(|(number, _)| is_number(number));
        let foreign = match original.map(|(_, original)| original) {
            Some(folder @ (WAL | ENGINE)) => within(&path, folder)?,
            Some("membership") => None,
            _ => (name != "keep").then_some(path),
        };
        if foreign.is_some() {
            return Ok(foreign);
        }
    }
    Ok(None)
}

/// The first entry of `path` that does not belong in the data directory's `folder`.
fn within(path: &Path, folder: &str) -> io::Result<Option<PathBuf>> {
    if path.is_file() {
        return Ok(Some(path.into()));
    }
    for (name, entry) in entries(path)? {
        let is_ours = match (folder, name.rsplit_once('.')) {
            (WAL, Some((sequence, "log"))) => sequence.len() == 12 && is_number(sequence),
            (ENGINE, Some((number, "heap"))) => is_number(number),
            _ => matches!(
                (folder, &*name),
                (WAL, "draft") | (ENGINE, "root-a" | "root-b" | "CONDEMNED")
            ),
        };
        // The file system makes this one. It is ours to move only while it is seen to be empty.
        let is_unused = name == "lost+found" && entries(&entry).is_ok_and(|it| it.is_empty());
        if !is_ours && !is_unused {
            return Ok(Some(entry));
        }
    }
    Ok(None)
}

fn may_be_small_file(path: &Path) -> io::Result<bool> {
    if !path.is_file() {
        return Ok(false);
    }
    let mut start = Vec::new();
    fs::File::open(path)?
        .take(flotilla_disk::SMALL_FILE_MAGIC.len() as u64)
        .read_to_end(&mut start)?;
    Ok(flotilla_disk::SMALL_FILE_MAGIC.starts_with(&start))
}

fn is_number(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// None for a folder that is not there.
fn entries(folder: &Path) -> io::Result<Vec<(String, PathBuf)>> {
    match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        listed => listed?
            .map(|entry| entry.map(|it| (it.file_name().to_string_lossy().into(), it.path())))
            .collect(),
    }
}
