//! The record of who is waiting for which of a worker's replies.
//!
//! There is one entry for each part of a submission, not for each request. A ticket names the entry and
//! carries the request's charge, so that admission can be repaid without looking the request up.

use std::sync::Weak;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Waker;
use std::time::Instant;

use flotilla_multiraft::admission::{Admitted, Charge, Ledger, OVERHEAD_BYTES, Turnstile};
use flotilla_multiraft::{Reply, Request, Ticket};
use flotilla_types::prefetch::{Reach, prefetch_counts};
use flotilla_types::{Error, Limit, Moment, ShardId};
use foldhash::HashMap;
use smallvec::SmallVec;

use super::handle::HostHandle;
use super::mailbox::Mailbox;
use super::submission::{Call, Part, Refusal, Requester, Submission};
use super::subscribers::Subscribers;
use super::tray::Post;
use super::turnstile::Piece;
use crate::os::clock;
use crate::server::limits::refusals::{self, refuse};
use crate::telemetry::slow::{Late, Notes, SLOW};

/// The low bits of `Ticket::caller` are the charge, and the rest the entry's number.
fn ticket_for(number: u64, charge: Charge, tag: u64) -> Ticket {
    Ticket { caller: number << Charge::BITS | charge.to_bits(), tag }
}

pub fn charge_of(ticket: Ticket) -> Charge {
    Charge::from_bits(ticket.caller)
}

/// Whom a lookup is for.
pub struct Reader {
    pub ticket: Ticket,
    pub shard: ShardId,
    mailbox: Weak<Mailbox>,
    queued_at: Moment,
    deadline: Moment,
}

impl Reader {
    /// Whether its lookup is still worth running as it leaves the queue. Were one begun at its last
    /// moment, a long queue would keep the disk busy and answer nobody in time.
    pub fn check(&self, now: Moment) -> Result<(), Error> {
        if now >= self.deadline || self.mailbox.strong_count() == 0 {
            Err(Error::DeadlinePassed)
        } else if now.max(self.queued_at) - self.queued_at <= self.deadline - now {
            Ok(())
        } else if charge_of(self.ticket).is_large_read() {
            Err(Error::Overloaded(Limit::LargeReads))
        } else {
            Err(Error::Overloaded(Limit::ColdReads))
        }
    }
}

pub struct Callers {
    pub ledger: Ledger,
    pub turnstile: Turnstile<Piece>,
    pub subscribers: Subscribers,
    /// Since the last `deliver`.
    dropped: u64,
    entries: HashMap<u64, Entry>,
    last_number: u64,
    /// The entries with replies that are not yet delivered.
    touched: Vec<u64>,
}

struct Entry {
    mailbox: Weak<Mailbox>,
    deadline: Moment,
    admitted: Admitted,
    submitted: Instant,
    notes: Notes,
    /// Whether `replies` ends a write that has waited in the log.
    has_waited: bool,
    /// Likewise for a read that has only queued.
    has_read: bool,
    unanswered: usize,
    replies: SmallVec<[(u64, Reply); 1]>,
}

impl Callers {
    pub fn new(ledger: Ledger) -> Callers {
        Callers {
            ledger,
            turnstile: Turnstile::default(),
            subscribers: Subscribers::default(),
            dropped: 0,
            entries: HashMap::default(),
            last_number: 0,
            touched: Vec::new(),
        }
    }

    /// Gives each admitted call a ticket, and passes it to `host`. Returns what they all cost.
    ///
    /// Calls whose time is up, or whose caller has left, are not even parsed.
    pub fn enter(
        &mut self,
        submission: Submission,
        submitted: Instant,
        now: Moment,
        mut host: impl FnMut(Request),
    ) -> usize {
        let is_wanted = |it: &Requester| now < it.deadline && it.reply_to.strong_count() > 0;
        match submission {
            Submission::Checked(calls, requester) if is_wanted(&requester) => {
                self.enter_calls(calls.into_iter().map(Ok), requester, (submitted, now), &mut host)
            }
            Submission::Checked(calls, requester) => {
                self.drop_calls(calls.iter().map(|call| call.tag), requester, (submitted, now))
            }
            Submission::Plain { message, tokens, parts } => {
                for Part { requester, .. } in &parts {
                    prefetch_counts(requester.reply_to.as_ptr());
                    requester.admitted.prefetch(Reach::Near);
                }
                let (mut all, mut cost) = (message.encoded_calls(), 0);
                for Part { count, pass, requester } in parts {
                    let own = all.by_ref().take(count);
                    let check =
                        |call| Call::check_plain(message.parse(call), pass.as_deref(), &tokens);
                    cost += match is_wanted(&requester) {
                        true => {
                            self.enter_calls(own.map(check), requester, (submitted, now), &mut host)
                        }
                        false => {
                            self.drop_calls(own.map(|call| call.tag()), requester, (submitted, now))
                        }
                    };
                }
                cost
            }
        }
    }

    #[inline]
    fn enter_calls(
        &mut self,
        calls: impl Iterator<Item = Result<Call, Refusal>>,
        Requester { admitted, deadline, reply_to: mailbox }: Requester,
        (submitted, now): (Instant, Moment),
        host: &mut impl FnMut(Request),
    ) -> usize {
        let number = self.next_number();
        let (replies, mut total_bytes) = (SmallVec::new(), 0);
        let mut entry = Entry {
            mailbox,
            deadline,
            admitted,
            submitted,
            notes: Notes::new(now),
            has_waited: false,
            has_read: false,
            unanswered: 0,
            replies,
        };
        calls.for_each(|call| {
            let charged = call.and_then(|call| {
                match self.ledger.enter(&mut entry.admitted, call.shard, &call.operation) {
                    Ok(charge) => Ok((call, charge)),
                    Err(limit) => Err((call.tag, refuse(limit))),
                }
            });
            match charged {
                Ok((Call { tag, shard, operation }, charge)) => {
                    let ticket = ticket_for(number, charge, tag);
                    entry.unanswered += 1;
                    entry.notes.add(tag, &operation);
                    total_bytes += charge.amount();
                    host(Request { ticket, shard, deadline, operation });
                }
                Err((tag, error)) => {
                    entry.replies.push((tag, Reply::Failed(error)));
                    total_bytes += OVERHEAD_BYTES;
                }
            }
        });
        if entry.admitted.has_spare_requests() {
            entry.admitted.settle();
        }
        if !entry.replies.is_empty() {
            self.touched.push(number);
        }
        self.entries.insert(number, entry);
        total_bytes
    }

    /// None of them has been proposed, so none will be applied.
    #[cold]
    fn drop_calls(
        &mut self,
        tags: impl Iterator<Item = u64>,
        requester: Requester,
        (submitted, now): (Instant, Moment),
    ) -> usize {
        let late = Vec::from_iter(tags.map(|tag| Err((tag, Error::DeadlinePassed))));
        self.dropped += late.len() as u64;
        let waited = submitted.elapsed();
        self.ledger.record_wait(&requester.admitted, waited);
        self.ledger.record_read_wait(&requester.admitted, waited);
        self.enter_calls(late.into_iter(), requester, (submitted, now), &mut drop);
        0
    }

    /// The host keeps the top bit of a caller for itself, and the caller of all ones.
    fn next_number(&mut self) -> u64 {
        loop {
            self.last_number = (self.last_number + 1) % (Ticket::PROBE >> (Charge::BITS + 1));
            if !self.entries.contains_key(&self.last_number) {
                return self.last_number;
            }
        }
    }

    /// Charges a read for the disk, and gives it a new ticket. Returns false if it is refused instead.
    pub fn look_up(&mut self, ticket: &mut Ticket) -> bool {
        let number = ticket.caller >> Charge::BITS;
        let entry = self.entries.get_mut(&number).expect("it is unanswered");
        let moved = self.ledger.look_up(&mut entry.admitted, charge_of(*ticket));
        let outcome = moved.and_then(|charge| {
            entry.admitted.settle();
            self.turnstile.on_left(&mut entry.admitted, 1, clock::moment);
            entry.notes.on_lookup(clock::moment);
            *ticket = ticket_for(number, charge, ticket.tag);
            // Refusing it once it has been read would cost as much as answering it.
            let is_wasted = charge.is_large_read()
                && entry.mailbox.upgrade().is_some_and(|it| it.is_backed_up());
            if is_wasted { Err(Limit::Buffers) } else { Ok(()) }
        });
        outcome
            .map_err(|limit| self.reply(*ticket, Reply::Failed(Error::Overloaded(limit))))
            .is_ok()
    }

    /// For a read that is about to queue for the disk.
    pub fn reader(&self, ticket: Ticket, shard: ShardId, now: Moment) -> Reader {
        let Entry { mailbox, deadline, .. } = &self.entries[&(ticket.caller >> Charge::BITS)];
        Reader { ticket, shard, mailbox: mailbox.clone(), queued_at: now, deadline: *deadline }
    }

    /// Keeps a reply for the next `deliver`.
    pub fn reply(&mut self, ticket: Ticket, reply: Reply) {
        let (ticket, is_retry) = ticket.split_retry();
        if is_retry {
            self.ledger.on_retry_answered();
        }
        if let Reply::Failed(Error::Overloaded(limit)) = reply {
            refusals::count(limit, 1);
        }
        let number = ticket.caller >> Charge::BITS;
        let entry = self.entries.get_mut(&number).expect("it is unanswered");
        if entry.replies.is_empty() {
            self.touched.push(number);
            entry.replies.reserve(entry.unanswered);
            // For `deliver`.
            prefetch_counts(entry.mailbox.as_ptr());
            entry.admitted.prefetch(Reach::Far);
        }
        entry.unanswered -= 1;
        if let Reply::Failed(
            Error::NotLeader { .. } | Error::NoQuorum | Error::Unconfirmed { .. },
        ) = reply
        {
            entry.admitted.uncount_call();
        }
        self.ledger.finish(&mut entry.admitted, charge_of(ticket), &reply);
        entry.has_waited |= !is_retry && reply.ends_a_proposal();
        entry.has_read |= charge_of(ticket).is_queued_read() && reply.answers_a_read();
        entry.replies.push((ticket.tag, reply));
    }

    /// Whether `deliver` has anything to do.
    pub fn are_owed(&self) -> bool {
        !self.touched.is_empty()
    }

    /// Wakes nobody until all is delivered, so that each client's replies leave together.
    pub fn deliver(&mut self, handle: &HostHandle) {
        if self.dropped > 0 {
            handle.dropped.fetch_add(std::mem::take(&mut self.dropped), Relaxed);
        }
        let (now, mut to_wake, mut post) =
            (Instant::now(), Vec::new(), Post::for_callers(self.touched.len()));
        for number in self.touched.drain(..) {
            let Some(Entry {
                mailbox,
                submitted,
                has_waited,
                has_read,
                unanswered,
                replies,
                admitted,
                notes,
                ..
            }) = self.entries.get_mut(&number)
            else {
                continue;
            };
            let took = now - *submitted;
            handle.latencies.record(replies, took);
            if took > SLOW
                && let Some(user) = admitted.user_name()
            {
                handle.slow.offer(Late { user, notes, replies, took }, clock::moment());
            }
            if std::mem::take(has_waited) {
                self.ledger.record_wait(admitted, took);
            }
            if std::mem::take(has_read) {
                self.ledger.record_read_wait(admitted, took);
            }
            self.turnstile.on_left(admitted, replies.len(), clock::moment);
            admitted.settle();
            let replies = std::mem::take(replies);
            to_wake.extend(mailbox.upgrade().and_then(|it| it.deliver(replies, &mut post)));
            if *unanswered == 0 {
                self.entries.remove(&number);
            }
        }
        to_wake.extend(post.send());
        to_wake.into_iter().for_each(Waker::wake);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[test]
    fn a_queued_read_is_run_only_while_its_caller_is_there_and_has_half_of_its_time() {
        let mailbox = Arc::new(Mailbox::default());
        let reader = Reader {
            ticket: Ticket { caller: 0, tag: 0 },
            shard: ShardId(0),
            mailbox: Arc::downgrade(&mailbox),
            queued_at: Moment(100),
            deadline: Moment(200),
        };
        let refusals = [150, 151, 200].map(|now| reader.check(Moment(now)).err());
        assert_eq!(
            refusals,
            [None, Some(Error::Overloaded(Limit::ColdReads)), Some(Error::DeadlinePassed)]
        );
        drop(mailbox);
        assert_eq!(reader.check(Moment(100)), Err(Error::DeadlinePassed));
    }
}
