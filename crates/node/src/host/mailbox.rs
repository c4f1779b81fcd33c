//! How requests reach the host in batches, and how their replies come back in batches.

use std::collections::VecDeque;
use std::sync::Arc;

use flotilla_multiraft::{Operation, Reply};
use flotilla_types::{Answer, Error, Item, Moment, Query, Record, ShardId};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::admission::{Load, Share};
use crate::transit::{Allowance, Claim, FREE_BYTES};

/// About what a request, reply, item or record takes beyond its own bytes.
pub const OVERHEAD_BYTES: usize = 128;
/// A read that may return more than this many items is a scan.
const SCAN_ITEMS: u32 = 100;
/// What a scan is charged. Whatever costs this much is kept off the threads of the short reads.
pub const SCAN_COST: usize = 64 << 10;
/// While this much waits uncollected, data is turned away.
const MAILBOX_BYTES: usize = 8 << 20;
/// One collection ends with the reply that takes it past this size.
const COLLECTION_BYTES: usize = 1 << 20;

/// One request. Its reply carries the same tag.
pub struct Call {
    pub tag: u64,
    pub shard: ShardId,
    pub operation: Operation,
}

pub struct Submission {
    pub calls: Vec<Call>,
    pub deadline: Moment,
    pub reply_to: Arc<Mailbox>,
}

impl Call {
    /// The bytes that admission charges for it.
    pub fn cost(&self) -> usize {
        match &self.operation {
            Operation::Write(command) => OVERHEAD_BYTES + command.footprint(),
            Operation::Read(Query::Scan { limit, .. } | Query::Read { limit, .. })
                if !(1..=SCAN_ITEMS).contains(limit) =>
            {
                SCAN_COST
            }
            Operation::Read(_) | Operation::Watch { .. } => OVERHEAD_BYTES,
        }
    }
}

/// Replies waiting for one caller. The host never waits for it to collect them: once it is full,
/// answers and records become `Overloaded`. The outcome of a write is always kept.
#[derive(Default)]
pub struct Mailbox {
    /// Where the caller's requests were admitted, unless they are exempt.
    share: Option<Arc<Share>>,
    waiting: Mutex<Waiting>,
    arrived: Notify,
}

#[derive(Default)]
struct Waiting {
    replies: VecDeque<(u64, Reply)>,
    bytes: usize,
    /// For `bytes`, if the caller collects only as fast as its client reads.
    claim: Option<Claim>,
}

impl Mailbox {
    pub fn charged_to(share: Arc<Share>) -> Mailbox {
        Mailbox { share: Some(share), ..Mailbox::default() }
    }

    /// Makes it full as soon as its connection has no more room in transit.
    pub fn within(mut self, allowance: &Arc<Allowance>) -> Mailbox {
        self.waiting.get_mut().claim = Some(allowance.count(0));
        self
    }

    /// `finished` is what the requests were charged.
    pub(super) fn deliver(&self, replies: Vec<(u64, Reply)>, finished: Load) {
        if let Some(share) = &self.share {
            share.release(finished);
        }
        let mut waiting = self.waiting.lock();
        let room = waiting.claim.as_ref().map_or(usize::MAX, Claim::room);
        let most_bytes = waiting.bytes.saturating_add(room).max(FREE_BYTES);
        for (tag, mut reply) in replies {
            let mut bytes = size_of_reply(&reply);
            let is_full = waiting.bytes > MAILBOX_BYTES || waiting.bytes + bytes > most_bytes;
            if is_full && matches!(reply, Reply::Answer(_) | Reply::Appended(_)) {
                (reply, bytes) = (Reply::Failed(Error::Overloaded), OVERHEAD_BYTES);
            }
            waiting.bytes += bytes;
            waiting.replies.push_back((tag, reply));
        }
        waiting.update_claim();
        drop(waiting);
        self.arrived.notify_one();
    }

    /// Waits for at least one reply. Cancelling it loses none.
    pub async fn collect(&self) -> Vec<(u64, Reply)> {
        loop {
            let replies = self.waiting.lock().take();
            if !replies.is_empty() {
                return replies;
            }
            self.arrived.notified().await;
        }
    }
}

impl Waiting {
    fn take(&mut self) -> Vec<(u64, Reply)> {
        if self.bytes <= COLLECTION_BYTES {
            self.bytes = 0;
            self.update_claim();
            return std::mem::take(&mut self.replies).into();
        }
        let (mut replies, stop_at) = (Vec::new(), self.bytes - COLLECTION_BYTES);
        while let Some(reply) = self.replies.pop_front_if(|_| self.bytes > stop_at) {
            self.bytes -= size_of_reply(&reply.1);
            replies.push(reply);
        }
        self.update_claim();
        replies
    }

    fn update_claim(&mut self) {
        self.claim.iter_mut().for_each(|claim| claim.resize(self.bytes));
    }
}

fn size_of_reply(reply: &Reply) -> usize {
    let size_of_item = |item: &Item| OVERHEAD_BYTES + item.key.len() + item.value.len();
    let size_of_record = |record: &Record| OVERHEAD_BYTES + record.value.len();
    OVERHEAD_BYTES
        + match reply {
            Reply::Written(written) => size_of_val(&written.effects[..]),
            Reply::Answer(Answer::Item(item)) => item.iter().map(size_of_item).sum(),
            Reply::Answer(Answer::Scan(page)) => page.items.iter().map(size_of_item).sum(),
            Reply::Answer(Answer::Log(page)) => page.records.iter().map(size_of_record).sum(),
            Reply::Appended(record) => record.value.len(),
            Reply::Watching | Reply::Failed(_) => 0,
        }
}

#[cfg(test)]
mod tests {
    use flotilla_types::{NodeId, Written};

    use super::*;

    #[tokio::test]
    async fn a_caller_that_stops_collecting_loses_answers_but_no_outcome_of_a_write() {
        let item = Item { key: "key".into(), value: vec![0; 1 << 20].into(), version: 1 };
        let answers = (0..99).map(|tag| (tag, Reply::Answer(Answer::Item(Some(item.clone())))));
        let written = Written {
            effects: [].into_iter().collect(),
            shard: ShardId(0),
            term: 1,
            leader: NodeId(1),
        };
        let mailbox = Mailbox::default();
        mailbox.deliver(answers.chain([(99, Reply::Written(written))]).collect(), Load::default());

        let mut replies = Vec::new();
        while replies.len() < 100 {
            replies.extend(mailbox.collect().await);
        }
        assert_eq!(
            replies.iter().filter(|(_, reply)| matches!(reply, Reply::Answer(_))).count(),
            8
        );
        assert!(matches!(replies[98], (98, Reply::Failed(Error::Overloaded))));
        assert!(matches!(replies[99], (99, Reply::Written(_))));
    }
}
