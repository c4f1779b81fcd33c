//! The newest records of each followed log, from one watch that all of its followers share.
//!
//! A tail is small, and never waits for a follower. One that falls behind it can tell, and reads
//! what it missed from the shard.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use flotilla_multiraft::admission::{Admitted, Budget, Load, OVERHEAD_BYTES, Permit};
use flotilla_multiraft::{Operation, Reply};
use flotilla_types::{Error, Limit, Moment, Record, ShardId};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::host::{Call, HostHandle, Mailbox, Submission};

const TAIL_BYTES: usize = 64 << 10;
/// While all tails together are over their budget. It is part of a follower's price.
const LEAST_TAIL_BYTES: usize = 2 << 10;

/// Invariant: `records` holds every record applied since the watch began whose position is above
/// `forgotten`. After `ended` is set, nothing changes.
#[derive(Default)]
pub struct Tail {
    pub begun: bool,
    pub ended: Option<Error>,
    records: VecDeque<Record>,
    bytes: usize,
    forgotten: Option<u64>,
}

impl Tail {
    /// The records at or after `position`, or `None` if some have been forgotten.
    pub fn since(&self, position: u64) -> Option<Vec<Record>> {
        // Most followers want only the newest, and the older ones have left the CPU's cache.
        let older = self.records.iter().rposition(|record| record.position < position);
        let start = older.map_or(0, |last| last + 1);
        (self.forgotten < Some(position)).then(|| self.records.range(start..).cloned().collect())
    }

    fn extend(&mut self, replies: Vec<(u64, Reply)>, permit: &mut Permit) {
        let most_bytes = if permit.room().bytes > 0 { TAIL_BYTES } else { LEAST_TAIL_BYTES };
        replies.into_iter().for_each(|(_, reply)| self.note(reply, most_bytes));
        permit.resize(Load::bytes(self.bytes));
    }

    fn note(&mut self, reply: Reply, most_bytes: usize) {
        match reply {
            _ if self.ended.is_some() => {}
            Reply::Watching => self.begun = true,
            Reply::Failed(error) => self.ended = Some(error),
            Reply::Appended(record) => {
                self.bytes += OVERHEAD_BYTES + record.value.len();
                self.records.push_back(record);
                while let Some(oldest) = self.records.pop_front_if(|_| self.bytes > most_bytes) {
                    self.bytes -= OVERHEAD_BYTES + oldest.value.len();
                    self.forgotten = Some(oldest.position);
                }
            }
            Reply::Written(_) | Reply::Answer(_) => unreachable!("not a reply to a watch"),
        }
    }
}

/// A partition, and a log in it.
type Name = (Bytes, Bytes);

pub struct Tails {
    host: Arc<HostHandle>,
    by_name: Mutex<HashMap<Name, watch::Sender<Tail>>>,
    budget: Arc<Budget>,
}

impl Tails {
    pub fn new(host: Arc<HostHandle>, budget_bytes: usize) -> Tails {
        let budget = Budget::new(Limit::Buffers, Load::bytes(budget_bytes));
        Tails { host, by_name: Mutex::default(), budget }
    }

    pub fn subscribe(self: &Arc<Self>, shard: ShardId, name: Name) -> watch::Receiver<Tail> {
        let mut by_name = self.by_name.lock();
        if let Some(tail) = by_name.get(&name) {
            return tail.subscribe();
        }
        let (tail, subscription) = watch::channel(Tail::default());
        by_name.insert(name.clone(), tail.clone());
        tokio::spawn(self.clone().feed(shard, name, tail));
        subscription
    }

    /// Runs until the watch fails or the last follower leaves. Being a task of its own, it spares
    /// the host thread the waking of every follower.
    async fn feed(self: Arc<Self>, shard: ShardId, name: Name, tail: watch::Sender<Tail>) {
        let (mailbox, mut permit) = (Arc::new(Mailbox::default()), self.budget.permit());
        let operation = Operation::Watch { partition: name.0.clone(), log: name.1.clone() };
        let call = Call { tag: 0, shard, operation };
        self.host.submit(Submission::of(call, Admitted::default(), Moment::NEVER, mailbox.clone()));
        loop {
            tokio::select! {
                replies = mailbox.collect() => tail.send_modify(|tail| tail.extend(replies, &mut permit)),
                () = tail.closed() => {}
            }
            let ended = tail.borrow().ended.is_some();
            if ended || tail.is_closed() {
                // Followers arrive only under the lock, so the second look is final.
                let mut by_name = self.by_name.lock();
                if ended || tail.is_closed() {
                    by_name.remove(&name);
                    break;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn appended(position: u64) -> Reply {
        Reply::Appended(Record::undated(position, vec![0; TAIL_BYTES / 3].into()))
    }

    fn positions(tail: &Tail, since: u64) -> Option<Vec<u64>> {
        Some(tail.since(since)?.iter().map(|record| record.position).collect())
    }

    #[test]
    fn a_follower_is_told_when_it_has_missed_a_record() {
        let mut tail = Tail::default();
        [10, 20].into_iter().for_each(|position| tail.note(appended(position), TAIL_BYTES));
        assert_eq!(positions(&tail, 0), Some(vec![10, 20]));

        tail.note(appended(30), TAIL_BYTES);
        assert_eq!(positions(&tail, 10), None);
        assert_eq!(positions(&tail, 11), Some(vec![20, 30]));
        assert_eq!(positions(&tail, 31), Some(vec![]));
    }

    #[test]
    fn no_record_is_offered_from_beyond_a_gap() {
        let mut tail = Tail::default();
        [appended(10), Reply::Failed(Error::Overloaded(Limit::Buffers)), appended(30)]
            .into_iter()
            .for_each(|reply| tail.note(reply, TAIL_BYTES));
        assert_eq!(positions(&tail, 0), Some(vec![10]));
    }
}
