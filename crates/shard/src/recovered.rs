//! What a recovery must know of the commands in a survivor's log.

use std::collections::BTreeSet;

use bytes::Bytes;
use flotilla_types::codec::Malformed;
use flotilla_types::{Guard, Mutation, Record, RequestId, Restoring, Write};

use crate::Command;
use crate::command::{Batch, Body, Change, RestoredRecord, Undecodable, decode};
use crate::request_ids::IdExpiry;

fn batch_of(stamped: &[u8]) -> Result<Option<Batch<'_>>, Malformed> {
    match decode(stamped, &IdExpiry::default()) {
        Ok((_, Body::Write(batch))) => Ok(Some(batch)),
        Ok(_) => Ok(None),
        Err(Undecodable::Malformed(malformed)) => Err(malformed),
        Err(Undecodable::Altered) => Err(Malformed("a command fails its seal")),
    }
}

impl Command {
    /// Commands that give a new version to each key that any of these may have given one. They take format 6.
    pub fn renewals<'a>(stamped: impl Iterator<Item = &'a [u8]>) -> Vec<Command> {
        let mut keys = BTreeSet::new();
        // A command that cannot be decoded is never applied either.
        for batch in stamped.flat_map(batch_of).flatten() {
            let writes = |it: &&(_, Change)| matches!(it.1, Change::Put(..) | Change::Increment(_));
            keys.extend(batch.changes.iter().filter(writes).map(|it| (batch.partition, it.0)));
        }
        keys.into_iter().map(|(partition, key)| Command::renew(partition, key)).collect()
    }

    /// The write that a client sent, without its request id. `None` for any other command.
    pub fn to_write(stamped: &Bytes) -> Result<Option<Write>, Malformed> {
        let Some(batch) = batch_of(stamped)? else { return Ok(None) };
        let own = |part: &[u8]| stamped.slice_ref(part);
        let mutation = |&(name, change): &(&[u8], Change)| {
            let name = own(name);
            Some(match change {
                Change::Put(it, None) => Mutation::Put { key: name, value: own(it.bytes) },
                Change::Put(it, Some(ttl)) => {
                    Mutation::PutWithTtl { key: name, value: own(it.bytes), ttl }
                }
                Change::Delete => Mutation::Delete { key: name },
                Change::Increment(delta) => Mutation::Increment { key: name, delta },
                Change::Append(it) => Mutation::Append { log: name, record: own(it.bytes) },
                Change::AppendAt(it, time) => {
                    Mutation::AppendAt { log: name, record: own(it.bytes), time }
                }
                Change::Trim(before) => Mutation::Trim { log: name, before },
                Change::SetMaxAge(max_age) => Mutation::SetMaxAge { log: name, max_age },
                Change::Edit(None, position) => Mutation::Erase { log: name, position },
                Change::Edit(Some(it), position) => {
                    Mutation::Replace { log: name, position, record: own(it.bytes) }
                }
                Change::DropLog => Mutation::DropLog { log: name },
                Change::DropKeys => Mutation::DropKeys { prefix: name },
                Change::DropPartition => Mutation::DropPartition,
                Change::PassCounter(counter, random) => {
                    Mutation::restore(name, Restoring::PassCounter { counter, random })
                }
                Change::BeginLog(trimmed_before, max_age, past_shards) => {
                    let past_shards = own(past_shards);
                    Mutation::restore(
                        name,
                        Restoring::Begin { trimmed_before, max_age, past_shards },
                    )
                }
                Change::Restored(RestoredRecord { position, date, kind, value }) => {
                    let record = Record { position, time: date, kind, value: own(value.bytes) };
                    Mutation::restore(name, Restoring::Record(record))
                }
                Change::Renew => return None,
            })
        };
        let guards =
            batch.guards.iter().map(|&(key, condition)| Guard { key: own(key), condition });
        Ok(batch.changes.iter().map(mutation).collect::<Option<_>>().map(|mutations| Write {
            id: RequestId::NONE,
            partition: own(batch.partition),
            guards: guards.collect(),
            mutations,
        }))
    }
}
