//! Who is told when a record is appended. The front end builds `follow` on this.

use std::collections::BTreeMap;

use bytes::Bytes;
use flotilla_shard::Appended;
use flotilla_types::Error;

use crate::outbox::Outbox;
use crate::{Reply, Ticket};

/// Indexed both ways, since thousands of watches may end in one turn.
#[derive(Default)]
pub struct Watches {
    /// By partition, and then by log.
    watchers: BTreeMap<Bytes, BTreeMap<Bytes, Vec<Ticket>>>,
    /// The partition and log that each ticket watches.
    names: BTreeMap<Ticket, [Bytes; 2]>,
}

impl Watches {
    pub fn add(&mut self, ticket: Ticket, partition: Bytes, log: Bytes, out: &mut Outbox) {
        // Copied, so that a long watch does not pin the message that it came in.
        let [partition, log] = [partition, log].map(|name| Bytes::copy_from_slice(&name));
        self.names.insert(ticket, [partition.clone(), log.clone()]);
        self.watchers.entry(partition).or_default().entry(log).or_default().push(ticket);
        out.replies.push((ticket, Reply::Watching));
    }

    pub fn remove(&mut self, ticket: Ticket) {
        let Some([partition, log]) = self.names.remove(&ticket) else { return };
        let logs = self.watchers.get_mut(&partition).expect("a watch is in both indexes");
        let tickets = logs.get_mut(&log).expect("a watch is in both indexes");
        // Short, because the front end shares one watch among a log's subscribers.
        tickets.retain(|watcher| *watcher != ticket);
        if tickets.is_empty() {
            logs.remove(&log);
        }
        if logs.is_empty() {
            self.watchers.remove(&partition);
        }
    }

    pub fn notify(&self, appended: &Appended, out: &mut Outbox) {
        let logs = self.watchers.get(appended.partition);
        for ticket in logs.and_then(|logs| logs.get(appended.log)).into_iter().flatten() {
            out.replies.push((*ticket, Reply::Appended(appended.record())));
        }
    }

    pub fn end_all(self, error: Error, out: &mut Outbox) {
        self.names.into_keys().for_each(|ticket| out.fail(ticket, error.clone()));
    }
}
