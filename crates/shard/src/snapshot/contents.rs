//! What a snapshot's chunks hold, in the terms of the API.

use std::time::Duration;

use bytes::Bytes;
use flotilla_types::codec::Malformed;
use flotilla_types::{Record, ShardTime};

use super::install::{Chunk, Entry};
use crate::keys::{self, Kind, Parts};
use crate::values::{self, Erasure, LogState, StoredItem};
use crate::{Slot, pack};

/// A snapshot has all its replacements first, then its keys and marks, and then its records.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    /// The present bytes of a record, which itself then comes as erased.
    Replacement { position: u64, value: Bytes },
    /// With what is left of its TTL.
    Key { version: u64, value: Bytes, ttl: Option<Duration> },
    /// Only for a log that had more done to it than appends.
    Log { trimmed_before: u64, max_age: Option<Duration> },
    /// All the partition's logs were dropped.
    LogsDropped { version: u64 },
    /// A log's records come newest first.
    Record(Record),
}

/// Visits what `chunk` holds of the partitions that are `wanted`, each with its partition and the name of
/// its key or log.
pub fn visit_chunk(
    chunk: &[u8],
    wanted: impl Fn(&[u8]) -> bool,
    mut visit: impl FnMut(&[u8], &[u8], Content),
) -> Result<(), Malformed> {
    let mut chunk = Chunk::open(chunk)?;
    for entry in chunk.entries(Slot(0))? {
        let Entry::Stored(kind, key, stored) = entry else { continue };
        let Parts { partition, name, .. } = Parts::of(&key)?;
        let mut visit = |content| visit(partition.name, name, content);
        match kind {
            _ if !wanted(partition.name) => {}
            Kind::Erasure => {
                if let Some((value, _)) = Erasure::decode(stored)?.replacement {
                    let value = Bytes::copy_from_slice(value);
                    visit(Content::Replacement { position: keys::position_of(&key)?, value });
                }
            }
            Kind::Item => {
                let StoredItem { version, expiry, value, .. } = StoredItem::decode(stored)?;
                let ttl = (expiry != ShardTime::NEVER).then(|| expiry - chunk.header.time);
                visit(Content::Key { version, value: Bytes::copy_from_slice(value), ttl });
            }
            Kind::Log => {
                let LogState { mark, max_age, .. } = LogState::decode(stored)?;
                visit(Content::Log { trimmed_before: mark, max_age });
            }
            Kind::LogsDropped => visit(Content::LogsDropped { version: values::number(stored)? }),
            Kind::Pack => {
                for record in pack::records(keys::position_of(&key)?, stored) {
                    visit(Content::Record(record?.to_record()));
                }
            }
            Kind::KeysDropped => unreachable!("a chunk that holds one is refused"),
        }
    }
    Ok(())
}
