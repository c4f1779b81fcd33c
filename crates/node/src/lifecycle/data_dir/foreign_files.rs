//! Tells Flotilla's files from anyone else's, so that a node never deletes or sets aside what it did not write.
//!
//! A running node touches only names of its own, and leaves others alone. But a new incarnation moves and
//! deletes whole folders, so it takes others' files out of them first, and later puts those back. It does not
//! begin at all where the folders hold nothing of ours, since they may be another program's.

use std::fs;
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};

use flotilla_disk::{Disk, RealDisk};

use crate::lifecycle::stamp_places;

const WAL: &str = flotilla_wal::DIRECTORY;
const ENGINE: &str = super::ENGINE;
const SET_ASIDE: &str = flotilla_witness::set_aside::DIRECTORY;
const STRAYS: &str = "strays";
/// A node replaces or removes these, if it cannot read them.
const SMALL_FILES: [&str; 9] = [
    "identity",
    "identity.condemned",
    "membership",
    "founding",
    "seat",
    "recovery",
    flotilla_control::PROMISED_FILE,
    flotilla_control::DOUBTS_FILE,
    stamp_places::FILE,
];

/// The first file that a new incarnation in `root` would move or delete, though Flotilla did not write it.
pub fn in_the_way(root: &Path) -> io::Result<Option<PathBuf>> {
    let (mut has_data, mut strays) = (false, Vec::new());
    for folder in [WAL, ENGINE] {
        let path = root.join(folder);
        if path.is_file() {
            return Ok(Some(path));
        }
        strays.extend(within(&path, folder)?);
        has_data |= entries(&path)?.iter().any(|(name, _)| is_ours(folder, name));
    }
    if !has_data && !strays.is_empty() {
        return Ok(strays.pop());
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
            Some(folder @ (WAL | ENGINE)) => within(&path, folder)?.pop(),
            Some("membership") => None,
            _ => (name != "keep").then_some(path),
        };
        if foreign.is_some() {
            return Ok(foreign);
        }
    }
    Ok(None)
}

/// Durably takes others' files out of the folders that a new incarnation may move or delete.
pub fn shelter(disk: &RealDisk) -> io::Result<()> {
    for folder in [WAL, ENGINE] {
        let shelter = format!("{STRAYS}/{folder}");
        for stray in within(&disk.root().join(folder), folder)? {
            [STRAYS, &shelter].into_iter().try_for_each(|it| disk.create_dir(it))?;
            ["", STRAYS].into_iter().try_for_each(|it| disk.sync_dir(it))?;
            move_into(&stray, &disk.root().join(&shelter))?;
            [&shelter, folder].into_iter().try_for_each(|it| disk.sync_dir(it))?;
        }
    }
    Ok(())
}

/// Undoes [`shelter`], in this run or a later one.
pub fn put_back(root: &Path) -> io::Result<()> {
    for folder in [WAL, ENGINE] {
        let shelter = root.join(STRAYS).join(folder);
        if shelter.is_dir() {
            let strays = within(&shelter, folder)?;
            strays.iter().try_for_each(|stray| move_into(stray, &root.join(folder)))?;
            fs::remove_dir(shelter)?;
            // It may hold more.
            _ = fs::remove_dir(root.join(STRAYS));
        }
    }
    Ok(())
}

/// Never in place of another file.
fn move_into(path: &Path, folder: &Path) -> io::Result<()> {
    let target = folder.join(path.file_name().expect("it was listed"));
    let moved = match target.symlink_metadata() {
        Ok(_) => Err(ErrorKind::AlreadyExists.into()),
        Err(_) => fs::rename(path, &target),
    };
    moved.map_err(|it| {
        io::Error::new(it.kind(), format!("cannot move {path:?} to {target:?}: {it}"))
    })
}

/// The entries of `path` that do not belong in the data directory's `folder`.
fn within(path: &Path, folder: &str) -> io::Result<Vec<PathBuf>> {
    if path.is_file() {
        return Ok(vec![path.into()]);
    }
    let is_foreign = |(name, entry): &(String, PathBuf)| {
        // The file system makes this one. It is ours to move only while it is seen to be empty.
        let is_unused = name == "lost+found" && entries(entry).is_ok_and(|it| it.is_empty());
        !is_ours(folder, name) && !is_unused
    };
    Ok(entries(path)?.into_iter().filter(is_foreign).map(|(_, entry)| entry).collect())
}

fn is_ours(folder: &str, name: &str) -> bool {
    match (folder, name.rsplit_once('.')) {
        (WAL, Some((sequence, "log"))) => sequence.len() == 12 && is_number(sequence),
        (ENGINE, Some((number, "heap"))) => is_number(number),
        (WAL, Some((_, "flotilla-draft"))) => true,
        _ => matches!((folder, name), (ENGINE, "root-a" | "root-b" | "CONDEMNED")),
    }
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
