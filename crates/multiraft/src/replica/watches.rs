//! Who is told when a record is appended. The front end builds `follow` on this.

use std::collections::BTreeMap;

use bytes::Bytes;
use flotilla_types::{Error, Record};

use crate::outbox::Outbox;
use crate::{Reply, Ticket};

#[derive(Default)]
pub struct Watches {
    /// Each partition's watched logs.
    by_partition: BTreeMap<Bytes, Vec<(Bytes, Ticket)>>,
}

impl Watches {
    pub fn add(&mut self, ticket: Ticket, partition: Bytes, log: Bytes, out: &mut Outbox) {
        // Copied, so that a long watch does not pin the message that it came in.
        let [partition, log] = [partition, log].map(|name| Bytes::copy_from_slice(&name));
        self.by_partition.entry(partition).or_default().push((log, ticket));
        out.replies.push((ticket, Reply::Watching));
    }

    pub fn remove(&mut self, ticket: Ticket) {
        self.by_partition.retain(|_, logs| {
            logs.retain(|(_, watcher)| *watcher != ticket);
            !logs.is_empty()
        });
    }

    pub fn notify(
        &self,
        partition: &[u8],
        log: &[u8],
        position: u64,
        value: &[u8],
        out: &mut Outbox,
    ) {
        let Some(logs) = self.by_partition.get(partition) else { return };
        for (_, ticket) in logs.iter().filter(|(watched, _)| watched == log) {
            let record = Record { position, value: Bytes::copy_from_slice(value) };
            out.replies.push((*ticket, Reply::Appended(record)));
        }
    }

    pub fn end_all(self, out: &mut Outbox) {
        for (_, ticket) in self.by_partition.into_values().flatten() {
            out.replies.push((ticket, Reply::Failed(Error::NotLeader { leader: None })));
        }
    }
}
