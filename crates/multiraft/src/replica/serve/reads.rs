//! Answering reads, and the messages that a leader's [`ReadIndex`](super::read_index::ReadIndex) needs.

use flotilla_shard::Read;
use flotilla_types::Query;

use crate::format::message::{Body, Message};
use crate::raft_types::numbers::LogIndex;
use crate::replica::Replica;
use crate::replica::env::Env;
use crate::replica::outbox::Outbox;
use crate::replica::promise::{self, Sender};
use crate::replica::replication::leadership::Leadership;
use crate::{Reply, Ticket};

impl Replica {
    pub(in crate::replica) fn serve_reads(
        &self,
        lead: &mut Leadership,
        env: &Env,
        out: &mut Outbox,
    ) {
        lead.has_ready_reads = false;
        if lead.reads.is_empty() || !self.consensus.has_committed_in_term() || self.must_skip() {
            return;
        }
        if let Some(round) = lead.reads.begin_round(self.consensus.commit()) {
            // Learners too: one may be a voter by the time that it answers.
            self.others().for_each(|member| self.tell(member.id, Body::ReadIndex { round }, out));
        }
        let applied = self.consensus.entries().applied();
        while !lead.has_ready_reads
            && let Some(read) = lead.reads.pop_ready(self.id, &self.membership, applied)
        {
            self.run_read(read.ticket, read.query, env, out);
            lead.has_ready_reads = out.has_read_enough();
        }
    }

    /// The read must have been confirmed.
    #[inline]
    pub(in crate::replica) fn run_read(
        &self,
        ticket: Ticket,
        query: Query,
        env: &Env,
        out: &mut Outbox,
    ) {
        if ticket.caller == Ticket::PROBE {
            let applied = self.consensus.entries().applied().0;
            return out.subscriptions.on_confirmed(ticket, &self.state, applied, env.view);
        }
        out.counters.reads += 1;
        let read = match self.state.read_raw(query, env.view) {
            Ok(read) => read,
            Err(error) => return out.fail(ticket, error),
        };
        out.spent.read_bytes += read.copied_bytes();
        match read {
            Read::Ready(answer) => out.answers.replies.push((ticket, Reply::from(answer))),
            Read::Deferred(lookup) => out.answers.lookups.push((ticket, self.shard, lookup)),
        }
    }

    pub(in crate::replica) fn on_confirm(&self, message: &Message, round: u64, out: &mut Outbox) {
        if message.term >= self.consensus.term() {
            let confirmed = message.reply(message.term, Body::ReadIndexReply { round });
            promise::send(Sender::unsure(self.shard), &confirmed, None, out);
        } else {
            // Any answer in a later term deposes the asker.
            self.tell(message.from, Body::Pong { commit: LogIndex::ZERO }, out);
        }
    }

    pub(in crate::replica) fn on_confirmed(&mut self, message: &Message, round: u64) {
        if let Some(lead) = self.role.leader_mut()
            && lead.term == message.term
            && self.membership.get(message.from).is_some()
        {
            lead.reads.confirm(message.from, round);
        }
    }
}
