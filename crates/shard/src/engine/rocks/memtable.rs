//! On trial: blind writes applied straight to RocksDB's memtable, one batch a turn, with no buffers.
//! Request ids are neither checked nor stored, which favours this side.

use std::sync::Arc;

use bytes::Bytes;
use flotilla_types::codec::Encode;
use rocksdb::{WriteBatch, WriteOptions};

use super::RocksEngine;
use crate::command::{self, Body, Change};
use crate::{Shard, View, keys};

impl RocksEngine {
    #[doc(hidden)]
    pub fn apply_to_memtable(
        &self,
        shards: &mut [Shard],
        turn: &[(usize, Bytes)],
    ) -> Arc<dyn View> {
        let mut entries = Vec::new();
        for (shard, command) in turn {
            let Ok((stamp, Body::Write(write))) = command::decode(command) else { continue };
            let shard = &mut shards[*shard];
            shard.header.counter += 1;
            shard.stored_counter = shard.header.counter;
            let (name, change) = write.changes[0];
            let (log, version) =
                (keys::log(shard.slot, write.partition, name), shard.header.counter);
            entries.push(match change {
                Change::Put(value) => {
                    (keys::item(shard.slot, write.partition, name), version, value)
                }
                Change::Append(value) => (keys::record(&log, version), stamp.time.0, value),
                Change::Trim(before) => (log, before, &[0][..]),
                _ => continue,
            });
        }
        entries.sort_by(|a, b| a.0.cmp(&b.0));
        let (mut batch, mut stored) = (WriteBatch::default(), Vec::new());
        for (key, number, value) in entries {
            stored.clear();
            stored.varint(number);
            stored.extend_from_slice(value);
            batch.put(key, &stored);
        }
        let mut options = WriteOptions::default();
        options.disable_wal(true);
        self.db.write_opt(&batch, &options).expect("a write to the memtable");
        let view = self.views.create(self.db.clone(), 0);
        *self.current.lock() = view.clone();
        view
    }
}
