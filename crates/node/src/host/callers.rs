//! The host thread's record of who is waiting for which replies.
//!
//! There is one entry for each submission, not for each request. A ticket names the entry and
//! carries the request's cost, so that admission can be repaid without looking the request up.

use std::sync::Arc;
use std::time::Instant;

use flotilla_multiraft::{Input, Operation, Reply, Request, Ticket};
use flotilla_types::ShardId;
use foldhash::HashMap;

use super::mailbox::{Mailbox, Submission};
use crate::admission::Load;
use crate::latency::Latencies;

/// The low bits of `Ticket::caller` are the cost, and the rest the entry's number.
const COST_BITS: u32 = 23;

pub fn cost_of(ticket: Ticket) -> usize {
    (ticket.caller % (1 << COST_BITS)) as usize
}

#[derive(Default)]
pub struct Callers {
    entries: HashMap<u64, Entry>,
    last_number: u64,
    /// The entries with replies that are not yet delivered.
    touched: Vec<u64>,
}

struct Entry {
    mailbox: Arc<Mailbox>,
    submitted: Instant,
    unanswered: usize,
    /// A watch is submitted alone.
    watch: Option<(ShardId, Ticket)>,
    replies: Vec<(u64, Reply)>,
    finished: Load,
}

impl Callers {
    /// Gives each call a ticket, and passes it to `host`.
    pub fn enter(
        &mut self,
        submission: Submission,
        submitted: Instant,
        mut host: impl FnMut(Input),
    ) {
        let Submission { calls, deadline, reply_to: mailbox } = submission;
        let (unanswered, mut watch) = (calls.len(), None);
        self.last_number = (self.last_number + 1) % (1 << (64 - COST_BITS));
        for call in calls {
            assert!(call.cost() < 1 << COST_BITS, "a request is within the published limits");
            let caller = self.last_number << COST_BITS | call.cost() as u64;
            let (ticket, shard) = (Ticket { caller, tag: call.tag }, call.shard);
            if matches!(call.operation, Operation::Watch { .. }) {
                watch = Some((shard, ticket));
            }
            host(Input::Request(Request { ticket, shard, deadline, operation: call.operation }));
        }
        self.entries.insert(
            self.last_number,
            Entry {
                mailbox,
                submitted,
                unanswered,
                watch,
                replies: Vec::new(),
                finished: Load::default(),
            },
        );
    }

    /// Keeps a reply for the next `deliver`.
    pub fn reply(&mut self, ticket: Ticket, reply: Reply) {
        let number = ticket.caller >> COST_BITS;
        // It is missing if it was a watch that has just been abandoned.
        let Some(entry) = self.entries.get_mut(&number) else { return };
        if entry.replies.is_empty() {
            self.touched.push(number);
            entry.replies.reserve(entry.unanswered);
        }
        if !matches!(reply, Reply::Watching | Reply::Appended(_)) {
            entry.unanswered -= 1;
            entry.finished += Load::one(cost_of(ticket));
        }
        entry.replies.push((ticket.tag, reply));
    }

    /// Whether `deliver` has anything to do.
    pub fn are_owed(&self) -> bool {
        !self.touched.is_empty()
    }

    pub fn deliver(&mut self, latencies: &Latencies) {
        let now = Instant::now();
        for number in self.touched.drain(..) {
            let Some(Entry { mailbox, submitted, unanswered, replies, finished, .. }) =
                self.entries.get_mut(&number)
            else {
                continue;
            };
            latencies.record(replies, now - *submitted);
            mailbox.deliver(std::mem::take(replies), std::mem::take(finished));
            if *unanswered == 0 {
                self.entries.remove(&number);
            }
        }
    }

    /// Ends the watches whose mailbox nobody else holds.
    pub fn end_abandoned_watches(&mut self, mut host: impl FnMut(Input)) {
        self.entries.retain(|_, entry| match entry.watch {
            Some((shard, ticket)) if Arc::strong_count(&entry.mailbox) == 1 => {
                host(Input::Unwatch { shard, ticket });
                false
            }
            _ => true,
        });
    }
}
