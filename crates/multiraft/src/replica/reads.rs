//! ReadIndex (Raft thesis, section 6.4), for the reads that the fast path cannot confirm.
//!
//! Having committed in its term, the leader notes its commit index and starts a *round*: it asks
//! the voters whether a later term has begun. Once a majority has said no to a round that began
//! after a read arrived, no other leader can have acknowledged anything before that read, and it
//! is answered as soon as the noted index is applied. No clock is involved.

use std::collections::VecDeque;

use flotilla_shard::Read;
use flotilla_types::{Error, Moment, Query, ShardId};
use smallvec::SmallVec;

use super::Replica;
use crate::env::Env;
use crate::format::message::{Body, Message};
use crate::membership::{Member, ReplicaId};
use crate::numbers::LogIndex;
use crate::outbox::{Outbox, Route};
use crate::{Operation, Reply, Request, Ticket};

/// Beyond this, one shard's further reads are refused as overloaded.
const MAX_PENDING: usize = 8192;

#[derive(Default)]
pub struct Reads {
    pending: VecDeque<PendingRead>,
    /// The latest round begun in this term.
    round: u64,
    /// The latest round that each voter has confirmed.
    confirmed: SmallVec<[(ReplicaId, u64); 2]>,
    /// The last visit may have left some that are ready.
    pub cut_short: bool,
}

struct PendingRead {
    ticket: Ticket,
    query: Query,
    deadline: Moment,
    /// The first round to begin after it arrived.
    round: u64,
    /// The commit index when that round began, and out of reach until it has.
    index: LogIndex,
}

impl Reads {
    pub fn push(&mut self, ticket: Ticket, query: Query, deadline: Moment, out: &mut Outbox) {
        if self.pending.len() >= MAX_PENDING {
            return out.fail(ticket, Error::Overloaded);
        }
        let round = self.round + 1;
        self.pending.push_back(PendingRead {
            ticket,
            query,
            deadline,
            round,
            index: LogIndex::MAX,
        });
    }

    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    /// Returns whether any reads remain.
    pub fn expire(&mut self, now: Moment, out: &mut Outbox) -> bool {
        self.pending.retain(|read| {
            let is_late = read.deadline <= now;
            if is_late {
                out.fail(read.ticket, Error::DeadlinePassed);
            }
            !is_late
        });
        self.pending.shrink_to(4);
        !self.pending.is_empty()
    }

    /// The round that pending reads wait for, to ask again after a frame was lost.
    pub fn open_round(&self) -> Option<u64> {
        self.pending.front().filter(|read| read.round <= self.round).map(|_| self.round)
    }

    pub fn into_requests(self, shard: ShardId) -> impl Iterator<Item = Request> {
        self.pending.into_iter().map(move |PendingRead { ticket, query, deadline, .. }| Request {
            ticket,
            shard,
            deadline,
            operation: Operation::Read(query),
        })
    }

    fn begin_round(&mut self, commit: LogIndex) -> u64 {
        self.round += 1;
        let new = self.pending.iter_mut().rev().take_while(|read| read.round == self.round);
        new.for_each(|read| read.index = commit);
        self.round
    }

    fn has_confirmed(&self, voter: ReplicaId, round: u64) -> bool {
        self.confirmed.iter().any(|&(id, latest)| id == voter && latest >= round)
    }
}

impl Replica {
    pub(super) fn serve_reads(&mut self, env: &Env, out: &mut Outbox) {
        let reads = &mut self.lead.as_mut().expect("called only on a leader").reads;
        reads.cut_short = false;
        let Some(newest) = reads.pending.back() else { return };
        let begins = newest.round > reads.round && self.consensus.has_committed_in_term();
        let begun = begins.then(|| reads.begin_round(self.consensus.commit()));
        while let Some(PendingRead { ticket, query, .. }) = self.pop_ready_read() {
            self.run_read(ticket, query, env, out);
            self.leading().reads.cut_short = out.has_read_enough();
        }
        if let Some(round) = begun {
            // Learners too: one may be a voter by the time that it answers.
            self.others().for_each(|member| self.tell(member.id, Body::Confirm { round }, out));
        }
    }

    fn pop_ready_read(&mut self) -> Option<PendingRead> {
        let reads = &mut self.lead.as_mut()?.reads;
        let read = reads.pending.front().filter(|_| !reads.cut_short)?;
        let confirms =
            |voter: &Member| voter.id == self.id || reads.has_confirmed(voter.id, read.round);
        let is_applied = read.index <= self.consensus.entries().applied();
        (is_applied && self.membership.has_quorum(confirms)).then(|| reads.pending.pop_front())?
    }

    /// The read must have been confirmed.
    #[inline]
    pub(super) fn run_read(&self, ticket: Ticket, query: Query, env: &Env, out: &mut Outbox) {
        out.counters.reads += 1;
        if let Err(error) = self.state.check_serving() {
            return out.fail(ticket, error);
        }
        let read = self.state.read(query, env.view);
        out.read_bytes += read.copied_bytes();
        match read {
            Read::Ready(answer) => out.replies.push((ticket, Reply::Answer(answer))),
            Read::Deferred(lookup) => out.lookups.push((ticket, self.shard, lookup)),
        }
    }

    /// Needs no sync: any vote that this replica has cast is for a term that it still knows.
    pub(super) fn on_confirm(&self, message: &Message, round: u64, out: &mut Outbox) {
        if message.term >= self.consensus.term() {
            let confirmed = message.reply(message.term, Body::Confirmed { round });
            out.send(Route::Now, self.shard, &confirmed);
        } else {
            // Any answer in a later term deposes the asker.
            self.tell(message.from, Body::Pong { commit: LogIndex::ZERO }, out);
        }
    }

    pub(super) fn on_confirmed(&mut self, message: &Message, round: u64) {
        let Some(lead) = self.lead.as_mut().filter(|lead| lead.term == message.term) else {
            return;
        };
        let Reads { confirmed, round: latest_begun, .. } = &mut lead.reads;
        if round > *latest_begun || self.membership.get(message.from).is_none() {
            return;
        }
        match confirmed.iter_mut().find(|(id, _)| *id == message.from) {
            Some((_, latest)) => *latest = round.max(*latest),
            None => confirmed.push((message.from, round)),
        }
    }
}
