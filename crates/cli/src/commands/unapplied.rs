//! The files in which `flotilla recover` saves the writes that it cannot apply: a line of JSON for each.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::File;
use std::io::{self, Write as _};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::Mutex;

use flotilla_control::{Keeper, Unapplied};
use flotilla_shard::Command;
use flotilla_types::{Condition, Guard, Mutation, NodeId, ShardId, WallTime};
use serde_json::{Value, json};

use super::data::show::set_bytes;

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
            let mut line = json!({
                "index": index,
                "committed": index <= committed,
                "guards": Value::from_iter(write.guards.iter().map(guard_json)),
                "steps": Value::from_iter(write.mutations.iter().map(step_json)),
            });
            set_bytes(&mut line, "partition", &write.partition);
            writeln!(text, "{line}")?;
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

fn guard_json(Guard { key, condition }: &Guard) -> Value {
    let mut guard = match condition {
        Condition::Absent => json!({ "step": "if-absent" }),
        Condition::Exists => json!({ "step": "if-exists" }),
        Condition::Version(version) => json!({ "step": "if-version", "version": version }),
        Condition::Below(number) => json!({ "step": "if-below", "number": number }),
        Condition::LogEndsAt(position) => json!({ "step": "if-ends-at", "position": position }),
    };
    set_bytes(&mut guard, "name", key);
    guard
}

/// Steps have the names that `flotilla batch` gives them.
fn step_json(mutation: &Mutation) -> Value {
    use Mutation::*;
    let (step, name, value, mut object) = match mutation {
        Put { key, value } => ("put", Some(key), Some(value), json!({})),
        PutWithTtl { key, value, ttl } => {
            ("put-ttl", Some(key), Some(value), json!({ "ttl_ms": ttl.as_millis() as u64 }))
        }
        Delete { key } => ("delete", Some(key), None, json!({})),
        Increment { key, delta } => ("increment", Some(key), None, json!({ "delta": delta })),
        Append { log, record } => ("append", Some(log), Some(record), json!({})),
        AppendAt { log, record, time } => {
            ("append", Some(log), Some(record), json!({ "time_ms": time.0 }))
        }
        Erase { log, position } => ("erase", Some(log), None, json!({ "position": position })),
        Replace { log, position, record } => {
            ("replace", Some(log), Some(record), json!({ "position": position }))
        }
        Trim { log, before } => ("trim", Some(log), None, json!({ "position": before })),
        SetMaxAge { log, max_age } => (
            "max-age",
            Some(log),
            None,
            json!({ "age_ms": max_age.map(|it| it.as_millis() as u64) }),
        ),
        DropLog { log } => ("drop-log", Some(log), None, json!({})),
        DropKeys { prefix } => ("drop-prefix", Some(prefix), None, json!({})),
        DropPartition => ("drop-partition", None, None, json!({})),
        // The backup has its bytes, and `restore --partition` carries on when it is run again.
        Restore { log, .. } => ("restore", Some(log), None, json!({})),
    };
    object["step"] = step.into();
    for (field, bytes) in [("name", name), ("value", value)] {
        bytes.inspect(|bytes| set_bytes(&mut object, field, bytes));
    }
    object
}
