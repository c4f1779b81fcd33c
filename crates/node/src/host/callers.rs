//! The host thread's record of who is waiting for which replies.
//!
//! There is one entry for each submission, not for each request. A ticket names the entry and
//! carries the request's cost, so that admission can be repaid without looking the request up.

use std::sync::Arc;
use std::task::Waker;
use std::time::Instant;

use flotilla_multiraft::admission::{Load, OVERHEAD_BYTES};
use flotilla_multiraft::{Input, Operation, Reply, Request, Ticket};
use flotilla_types::{Error, ShardId};
use foldhash::HashMap;

use super::handle::HostHandle;
use super::mailbox::Mailbox;
use super::submission::{Call, Submission};
use crate::refusals;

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

impl Entry {
    fn new(mailbox: Arc<Mailbox>, submitted: Instant) -> Entry {
        let (replies, finished) = Default::default();
        Entry { mailbox, submitted, unanswered: 0, watch: None, replies, finished }
    }
}

impl Callers {
    /// Gives each admitted call a ticket, and passes it to `host`. Returns what they all cost.
    pub fn enter(
        &mut self,
        submission: Submission,
        submitted: Instant,
        mut host: impl FnMut(Input),
    ) -> usize {
        let Submission { calls, deadline, reply_to: mailbox } = submission;
        let number = (self.last_number + 1) % (1 << (64 - COST_BITS));
        let (mut entry, mut total_cost) = (Entry::new(mailbox, submitted), 0);
        calls.for_each(|call| match call {
            Ok(call) => {
                let cost = call.operation.cost();
                assert!(cost < 1 << COST_BITS, "a request is within the published limits");
                let Call { tag, shard, operation } = call;
                let ticket = Ticket { caller: number << COST_BITS | cost as u64, tag };
                if matches!(operation, Operation::Watch { .. }) {
                    entry.watch = Some((shard, ticket));
                }
                entry.unanswered += 1;
                total_cost += cost;
                host(Input::Request(Request { ticket, shard, deadline, operation }));
            }
            Err((tag, error)) => {
                entry.replies.push((tag, Reply::Failed(error)));
                total_cost += OVERHEAD_BYTES;
            }
        });
        if !entry.replies.is_empty() {
            self.touched.push(number);
        }
        self.entries.insert(number, entry);
        self.last_number = number;
        total_cost
    }

    /// Keeps a reply for the next `deliver`.
    pub fn reply(&mut self, ticket: Ticket, reply: Reply) {
        if let Reply::Failed(Error::Overloaded(limit)) = reply {
            refusals::count(limit, 1);
        }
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

    /// Wakes nobody until all is delivered, so that each client's replies leave together.
    pub fn deliver(&mut self, handle: &HostHandle) {
        let (now, mut to_wake) = (Instant::now(), Vec::new());
        for number in self.touched.drain(..) {
            let Some(Entry { mailbox, submitted, unanswered, replies, finished, .. }) =
                self.entries.get_mut(&number)
            else {
                continue;
            };
            handle.latencies.record(replies, now - *submitted);
            to_wake.extend(mailbox.deliver(std::mem::take(replies), std::mem::take(finished)));
            if *unanswered == 0 {
                self.entries.remove(&number);
            }
        }
        to_wake.into_iter().for_each(Waker::wake);
        handle.front_pause.end();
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
