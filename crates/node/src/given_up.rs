//! Saves the writes that replicas have [given up](GivenUp) after a vouch. Only an operator deletes them.
//!
//! ```text
//! given-up/TIME-SHARD.jsonl   a line for each write, as `recover` saves them, with its shard
//! ```

use std::io::{self, ErrorKind, Write};

use flotilla_disk::Disk;
use flotilla_multiraft::GivenUp;
use flotilla_types::WallTime;

use crate::write_json::write_json;

const DIRECTORY: &str = "given-up";

/// Returns once they are durable. If the disk has no room for them the node still goes on, since its shards may
/// need it, and its WAL has them for a while yet.
pub fn save(disk: &dyn Disk, all: &[GivenUp]) {
    let Some(first) = all.first() else { return };
    let file = format!("{DIRECTORY}/{}-{}.jsonl", WallTime::now().0, first.shard);
    let outcome = match write(disk, &file, all) {
        Ok(()) => format!("They are saved in {file}, and no purge ends until you delete that"),
        Err(error) => format!("They could not be saved in {file} ({error}), so copy wal/ now"),
    };
    for GivenUp { shard, other, writes } in all {
        tracing::warn!(
            %shard, %other, writes = writes.len(),
            "this node and another may have committed different writes: since a vouch, the shard has gone \
             on without some that were logged here. If the vouch was true, those were never \
             acknowledged. {outcome}"
        );
    }
}

fn write(disk: &dyn Disk, name: &str, all: &[GivenUp]) -> io::Result<()> {
    let mut text = Vec::new();
    for GivenUp { shard, writes, .. } in all {
        for (index, write) in writes {
            let mut line = write_json(*index, false, write);
            line["shard"] = shard.0.into();
            writeln!(text, "{line}")?;
        }
    }
    disk.create_dir(DIRECTORY)?;
    let file = disk.create(name)?;
    file.write_at(0, &text)?;
    file.sync()?;
    [DIRECTORY, ""].into_iter().try_for_each(|folder| disk.sync_dir(folder))
}

/// They may hold what a purge is to remove.
pub fn exists(disk: &dyn Disk) -> io::Result<bool> {
    match disk.list(DIRECTORY) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        names => Ok(!names?.is_empty()),
    }
}
