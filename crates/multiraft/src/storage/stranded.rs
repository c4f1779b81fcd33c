//! Reads the entries that are left in a WAL which [salvage](super::salvage) has set aside.
//!
//! They follow a batch that cannot be read, so no replica may apply them. `recover` saves them for the operator.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_disk::{Disk, File};
use flotilla_types::codec::Malformed;
use flotilla_types::{BatchNo, Incarnation, ShardId};
use flotilla_wal::DIRECTORY as WAL;
use flotilla_witness::set_aside;

use super::stored_log::PART_BYTES;
use crate::format::batch::read_section;
use crate::format::record::{CHECKPOINTED, Record, TESTIMONY};
use crate::format::run::EntryKind;
use crate::format::sections;

/// Some entries of one shard.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Stranded {
    /// By index, each with its term. A command is empty for any other entry.
    pub entries: BTreeMap<u64, (u64, Bytes)>,
    /// Later ones may have been acknowledged too.
    pub committed: u64,
}

/// Gives `visit` each shard's entries that come after the term and index in `after`, in the order in which they were
/// written. It is called for about every megabyte that is read, even if that had none.
///
/// A WAL that none of the `owners` wrote is passed over, since it may be another cluster's.
pub fn read_stranded(
    disk: &dyn Disk,
    owners: &[Incarnation],
    after: &BTreeMap<ShardId, (u64, u64)>,
    mut visit: impl FnMut(BTreeMap<ShardId, Stranded>),
) -> io::Result<()> {
    for folder in set_aside::paths_of(disk, WAL)? {
        let log = OldWal { disk, folder };
        let mut verdicts = owners.iter().map(|&owner| flotilla_wal::is_foreign(&log, owner));
        if verdicts.find(|it| !matches!(it, Ok(true))).transpose()?.is_none() {
            continue;
        }
        let (mut part, mut bytes, mut expected) = (BTreeMap::new(), 0, BatchNo(1));
        flotilla_wal::salvage(&log, expected, |number, batch| {
            // A missing batch may have replaced the entries so far, so no later commit index speaks for them.
            if std::mem::replace(&mut expected, number.next()) != number || bytes >= PART_BYTES {
                visit(std::mem::take(&mut part));
                bytes = 0;
            }
            bytes += batch.len();
            if read_batch(&batch, after, &mut part, &mut visit).is_err() {
                expected = number;
            }
        })?;
        visit(part);
    }
    Ok(())
}

fn read_batch(
    batch: &[u8],
    after: &BTreeMap<ShardId, (u64, u64)>,
    part: &mut BTreeMap<ShardId, Stranded>,
    visit: &mut impl FnMut(BTreeMap<ShardId, Stranded>),
) -> Result<(), Malformed> {
    for (tag, section) in sections(batch)? {
        if [TESTIMONY, CHECKPOINTED].contains(&tag) {
            continue;
        }
        read_section(tag, section, |shard, _, record| {
            let Some(&after) = after.get(&shard) else { return Ok(()) };
            match record {
                Record::Entries { first, commit, entries, .. } => {
                    let stranded = part.entry(shard).or_default();
                    for (index, entry) in (first.0..).zip(entries.iter()) {
                        let is_command = entry.kind == EntryKind::Command;
                        let command = if is_command { entry.data } else { &[] };
                        stranded.add((entry.term.0, index), command, after);
                    }
                    stranded.committed = stranded.committed.max(commit.0);
                }
                // Another log begins, whose commit index says nothing of this one's end.
                Record::Start(_) | Record::Rebased(..) => {
                    part.remove_entry(&shard).into_iter().for_each(|it| visit([it].into()));
                }
                _ => {}
            }
            Ok::<(), Malformed>(())
        })?;
    }
    Ok(())
}

impl Stranded {
    fn add(&mut self, (term, index): (u64, u64), command: &[u8], after: (u64, u64)) {
        // What a later leader has replaced was never acknowledged.
        if self.entries.get(&index).is_some_and(|it| it.0 != term) {
            self.entries.split_off(&index);
        }
        if (term, index) > after {
            self.entries.insert(index, (term, Bytes::copy_from_slice(command)));
        }
    }
}

/// A data directory in which `folder` has the WAL's name. It can only be read.
#[derive(Debug)]
struct OldWal<'a> {
    disk: &'a dyn Disk,
    folder: String,
}

impl OldWal<'_> {
    fn path(&self, path: &str) -> String {
        path.replacen(WAL, &self.folder, 1)
    }
}

fn read_only<T>() -> io::Result<T> {
    Err(io::ErrorKind::ReadOnlyFilesystem.into())
}

impl Disk for OldWal<'_> {
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open(&self.path(path))
    }

    fn open_direct(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open_direct(&self.path(path))
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        self.disk.list(&self.path(dir))
    }

    fn create(&self, _: &str) -> io::Result<Arc<dyn File>> {
        read_only()
    }

    fn create_dir(&self, _: &str) -> io::Result<()> {
        read_only()
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        read_only()
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        read_only()
    }

    fn sync_dir(&self, _: &str) -> io::Result<()> {
        read_only()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }

    fn salt(&self) -> u64 {
        self.disk.salt()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_that_the_survivor_has_or_that_a_later_leader_replaced_are_left_out() {
        let mut stranded = Stranded::default();
        for id in [(2, 4), (2, 5), (2, 6), (2, 7), (2, 8), (2, 6), (3, 7)] {
            stranded.add(id, &[], (2, 4));
        }
        let ids = Vec::from_iter(stranded.entries.iter().map(|(&index, it)| (it.0, index)));
        assert_eq!(ids, [(2, 5), (2, 6), (3, 7)]);
    }
}
