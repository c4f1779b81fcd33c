//! The files in which `flotilla recover` saves the writes that it cannot apply: a line of JSON for each.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::File;
use std::io::{self, Write as _};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::Mutex;

use flotilla_control::{Keeper, Unapplied};
use flotilla_node::write_json::write_json;
use flotilla_shard::Command;
use flotilla_types::{NodeId, ShardId, WallTime};

#[derive(Debug)]
pub struct Files {
    directory: PathBuf,
    saved: Mutex<BTreeMap<(ShardId, NodeId), Saved>>,
}

#[derive(Clone, Debug, serde::Serialize)]
pub struct Saved {
    pub shard: ShardId,
    pub node: NodeId,
    pub writes: usize,
    pub first_index: u64,
    pub last_index: u64,
    pub file: String,
    #[serde(skip)]
    path: PathBuf,
}

impl Files {
    pub fn new(directory: PathBuf) -> Files {
        Files { directory, saved: Mutex::default() }
    }

    pub fn saved(&self) -> Vec<Saved> {
        self.saved.lock().expect("no holder panics").values().cloned().collect()
    }

    fn append(&self, Unapplied { shard, node, commands, committed }: Unapplied) -> io::Result<()> {
        let (mut text, mut indexes) = (Vec::new(), Vec::new());
        for (&index, command) in commands.iter().filter(|(_, command)| !command.is_empty()) {
            let Some(write) = Command::to_write(command).map_err(io::Error::other)? else {
                continue;
            };
            writeln!(text, "{}", write_json(index, index <= committed, &write))?;
            indexes.push(index);
        }
        let (Some(&first_index), Some(&last_index)) = (indexes.first(), indexes.last()) else {
            return Ok(());
        };
        let mut all = self.saved.lock().expect("no holder panics");
        let saved = match all.entry((shard, node)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let name =
                    format!("unapplied-shard-{shard}-node-{node}-{}.jsonl", WallTime::now().0);
                let path = std::path::absolute(self.directory.join(name))?;
                File::options().write(true).create_new(true).mode(0o600).open(&path)?;
                File::open(&self.directory)?.sync_all()?;
                let file = path.display().to_string();
                entry.insert(Saved { shard, node, writes: 0, first_index, last_index, file, path })
            }
        };
        let mut file = File::options().append(true).open(&saved.path)?;
        file.write_all(&text).and_then(|()| file.sync_all())?;
        saved.writes += indexes.len();
        saved.first_index = saved.first_index.min(first_index);
        saved.last_index = saved.last_index.max(last_index);
        Ok(())
    }
}

impl Keeper for Files {
    fn keep(&self, entries: Unapplied) -> io::Result<()> {
        self.append(entries).map_err(|error| {
            io::Error::other(format!("{error}, in {} (see --save-to)", self.directory.display()))
        })
    }
}
