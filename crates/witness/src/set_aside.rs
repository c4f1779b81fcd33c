//! Where a node puts files that it cannot read, until its shards are known not to need them.
//!
//! ```text
//! set-aside/N-NAME   what was NAME in the data directory. N counts from 1
//! set-aside/keep     a recovery has gone on without these files, or they are another node's, so only an operator deletes them
//! ```

use std::io;

use flotilla_disk::Disk;

pub const DIRECTORY: &str = "set-aside";
const KEEP: &str = "keep";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cleared {
    Nothing,
    Deleted,
    Kept,
}

pub fn exists(disk: &dyn Disk) -> io::Result<bool> {
    holds(disk, "", DIRECTORY)
}

/// Moves `name` out of the data directory, if it is there.
pub fn put(disk: &dyn Disk, name: &str) -> io::Result<()> {
    if !holds(disk, "", name)? {
        return Ok(());
    }
    disk.create_dir(DIRECTORY)?;
    disk.sync_dir("")?;
    let earlier = disk.list(DIRECTORY)?;
    let numbers = earlier.iter().filter_map(|it| it.split_once('-')?.0.parse::<u32>().ok());
    disk.rename(name, &format!("{DIRECTORY}/{}-{name}", numbers.max().unwrap_or(0) + 1))?;
    disk.sync_dir(DIRECTORY)?;
    disk.sync_dir("")
}

/// The same, for what no refill of this node replaces.
pub fn put_for_good(disk: &dyn Disk, name: &str) -> io::Result<()> {
    disk.create_dir(DIRECTORY)?;
    keep(disk)?;
    put(disk, name)
}

/// The paths of all that once had `name`.
pub fn paths_of(disk: &dyn Disk, name: &str) -> io::Result<Vec<String>> {
    let all = if exists(disk)? { disk.list(DIRECTORY)? } else { Vec::new() };
    let named = all.iter().filter(|it| it.split_once('-').is_some_and(|it| it.1 == name));
    Ok(named.map(|it| format!("{DIRECTORY}/{it}")).collect())
}

/// From now on [`clear`] deletes nothing, if anything has been set aside.
pub fn keep(disk: &dyn Disk) -> io::Result<()> {
    if exists(disk)? {
        disk.create(&format!("{DIRECTORY}/{KEEP}"))?.sync()?;
        disk.sync_dir(DIRECTORY)?;
    }
    Ok(())
}

/// Call only once every shard of the node is whole.
pub fn clear(disk: &dyn Disk) -> io::Result<Cleared> {
    if !exists(disk)? {
        return Ok(Cleared::Nothing);
    }
    if holds(disk, DIRECTORY, KEEP)? {
        return Ok(Cleared::Kept);
    }
    disk.remove(DIRECTORY).map(|()| Cleared::Deleted)
}

fn holds(disk: &dyn Disk, directory: &str, name: &str) -> io::Result<bool> {
    Ok(disk.list(directory)?.iter().any(|present| present == name))
}
