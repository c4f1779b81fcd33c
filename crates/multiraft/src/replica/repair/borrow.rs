//! A replica that is about to be rescued first *borrows* a later log's entries.
//!
//! The lender is log-only or damaged, so no rescue could use them there, and it leads nobody, since
//! its group has no majority. The borrower takes them by Raft's own rule, only where they follow on
//! from an entry that it holds. It acknowledges none, and is quarantined or fenced until its rescue.
//!
//! Only the lender's answer ends a loan: it has no more, or none that follows on. Silence proves nothing.

use std::time::Duration;

use flotilla_types::{BatchNo, Moment};

use super::rescue::RESCUE_TERMS;
use crate::format::message::{Body, LoanMessage, Message};
use crate::format::run::{Entry, Run};
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::ReplicaId;
use crate::raft_types::numbers::{LogIndex, Term};
use crate::replica::Replica;
use crate::replica::env::Env;
use crate::replica::outbox::Outbox;
use crate::storage::job::Logged;
use crate::{Job, LoanReport};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// While it applies or syncs what came last.
const PAUSE: Duration = Duration::from_millis(20);
/// Without an answer.
const GIVE_UP_AFTER: Duration = Duration::from_secs(30);

pub struct Loan {
    lender: ReplicaId,
    /// The two logs agree up to here.
    after: LogIndex,
    ask_at: Moment,
    ends_at: Moment,
    is_over: bool,
}

impl Loan {
    fn new(lender: ReplicaId, after: LogIndex, now: Moment) -> Box<Loan> {
        Box::new(Loan { lender, after, ask_at: now, ends_at: now + GIVE_UP_AFTER, is_over: false })
    }

    pub fn wake_at(&self) -> Moment {
        if self.is_over { Moment::NEVER } else { self.ask_at }
    }
}

impl Replica {
    /// The rescue was planned when no replica was past term `planned_in`.
    pub(in crate::replica) fn borrow_from(
        &mut self,
        lender: ReplicaId,
        planned_in: Term,
        env: &Env,
        out: &mut Outbox,
    ) {
        // A voter takes entries from its leader alone. One that has a new leader may need no rescue after all.
        if !self.is_quarantined() && !self.has_elected_since(planned_in) {
            self.fence(env, out);
        }
        self.loan = Some(Loan::new(lender, self.consensus.commit(), env.now));
    }

    pub(in crate::replica) fn loan_report(&self, synced: BatchNo) -> Option<LoanReport> {
        let loan = self.loan.as_ref()?;
        let is_over = loan.is_over && self.disk.is_synced_by(synced);
        Some(LoanReport { lender: loan.lender.node, is_over })
    }

    #[inline]
    pub(in crate::replica) fn continue_loan(&mut self, env: &Env, out: &mut Outbox) {
        let Some(mut loan) = self.loan.take_if(|it| !it.is_over) else { return };
        if !self.is_quarantined() || self.stopped.is_some() || loan.ends_at <= env.now {
            return;
        }
        if loan.ask_at <= env.now {
            let is_ready = self.consensus.entries().applied() == self.consensus.commit()
                && self.disk.has_synced_all(env)
                && !env.health.congested;
            loan.ask_at = env.now + if is_ready { ASK_AGAIN_AFTER } else { PAUSE };
            if is_ready {
                self.tell(loan.lender, Body::Loan(LoanMessage::Borrow { after: loan.after }), out);
            }
        }
        self.loan = Some(loan);
    }

    /// The first entry that it has in its memory, its tail, or a WAL that begins with batch `oldest`.
    pub fn first_to_lend(&self, oldest: BatchNo) -> LogIndex {
        let entries = self.consensus.entries();
        let logged = entries.marks().iter().find(|it| it.batch >= oldest).map(|it| it.index);
        let in_tail = self.log_only().map(|it| it.base.index.next());
        logged.into_iter().chain(in_tail).fold(entries.first_cached(), LogIndex::min)
    }

    /// Until it runs in a group that has a leader and a second copy. A restart forgets damage, and so
    /// may have it rescued alone in vain.
    pub fn may_have_to_lend(&self, env: &Env) -> bool {
        self.stopped.is_some()
            || self.is_quarantined()
            || self.consensus.leader().is_none()
            || self.membership.voters().count() < env.target(self.shard).len().min(2)
    }

    /// Sends the first entries past `after` that it has in its WAL, its tail or its memory.
    pub(in crate::replica) fn lend(
        &mut self,
        to: ReplicaId,
        after: LogIndex,
        env: &Env,
        out: &mut Outbox,
    ) {
        if self.role.leads() {
            return;
        }
        let entries = self.consensus.entries();
        if after >= entries.last() {
            return self.tell_lent(to, entries.last_id(), Run::default(), out);
        }
        let before_cached = entries.first_cached().previous();
        let before_tail = self.log_only().map_or(before_cached, |it| it.base.index);
        let after =
            after.max(before_cached.min(before_tail).min(entries.first_logged().previous()));
        if after < before_cached {
            return match after < before_tail {
                true => self.read_logged(to, after, env, out),
                false => self.read_tail(to, after, env, out),
            };
        }
        let Some(previous) = entries.id_at(after) else { return };
        let next = entries.from(after.next()).first_chunk(env.config.chunk_bytes());
        self.tell_lent(to, previous, next, out);
    }

    fn read_logged(&mut self, to: ReplicaId, after: LogIndex, env: &Env, out: &mut Outbox) {
        let Some(stopped) = self.stopped.as_mut().filter(|it| !it.reading_for.contains(&to)) else {
            return;
        };
        let resumed = stopped.lent_to.filter(|it| it.0 == after).map(|it| it.1);
        if let Some(from) = resumed.or(self.consensus.entries().locate(after.next())) {
            stopped.reading_for.push(to);
            out.notes.jobs.push(Job::logged(self.shard, to, after, from, env.config.chunk_bytes()));
        }
    }

    pub(in crate::replica) fn on_logged(
        &mut self,
        to: ReplicaId,
        found: Logged,
        env: &Env,
        out: &mut Outbox,
    ) {
        self.stopped.iter_mut().for_each(|it| it.reading_for.retain(|&id| id != to));
        let Some(previous) = self.consensus.entries().id_at(found.after) else { return };
        let (mut last, mut own) = (previous, Vec::new());
        for (first, run) in &found.runs {
            if let Some((more, end)) =
                self.own_entries_after(last, LogIndex::MAX, *first, run.as_slice())
            {
                own.extend(more.iter());
                last = end;
            }
        }
        let Some(stopped) = &mut self.stopped else { return };
        stopped.lent_to = found.next.map(|next| (last.index, next));
        if last != previous {
            return self.tell_lent(to, previous, own.into_iter().collect(), out);
        }
        if found.is_blocked {
            return;
        }
        if found.next.is_none() {
            self.consensus.forget_marks_through(found.after.next());
        }
        self.lend(to, found.after, env, out);
    }

    pub(in crate::replica) fn tell_lent(
        &self,
        to: ReplicaId,
        previous: EntryId,
        entries: Run,
        out: &mut Outbox,
    ) {
        self.tell(
            to,
            Body::Loan(LoanMessage::Lent { previous, commit: self.consensus.commit(), entries }),
            out,
        );
    }

    pub(in crate::replica) fn on_lent(&mut self, message: Message, env: &Env, out: &mut Outbox) {
        let Body::Loan(LoanMessage::Lent { previous, commit, entries }) = message.body else {
            return;
        };
        let has_no_more = entries.as_slice().len() == 0;
        let is_awaited = |it: &&mut Box<Loan>| {
            it.lender == message.from && !it.is_over && (has_no_more || it.after <= previous.index)
        };
        let is_quarantined = self.is_quarantined();
        let Some(loan) = self.loan.as_mut().filter(|it| is_quarantined && is_awaited(it)) else {
            return;
        };
        // Unless these are taken.
        loan.is_over = true;
        // Whatever was logged after an earlier rescue may rest on another state.
        let is_before_rescue = |entry: &Entry| entry.term < previous.term + RESCUE_TERMS;
        // An altered entry would stop the only replica, so it ends the loan as a bad batch would.
        let is_usable = |entry: &Entry| is_before_rescue(entry) && entry.is_intact();
        let entries: Run = entries.as_slice().iter().take_while(is_usable).collect();
        let Some(term) = entries.as_slice().iter().last().map(|entry| entry.term) else { return };
        let end = EntryId { term, index: previous.index + entries.as_slice().len() as u64 };
        // Without what followed that rescue, the lender's log may be the earlier of the two.
        let last = self.consensus.last();
        let may_be_earlier = message.term >= last.term + RESCUE_TERMS / 2;
        let would_go_back = may_be_earlier && end < last && !self.consensus.holds(end);
        if would_go_back || !self.consensus.holds(previous) {
            return;
        }
        let term = message.term.max(self.consensus.term());
        let body = Body::Append { previous, commit, replicated: self.replicated, entries };
        self.consensus.step(Message { term, body, ..message });
        self.consensus.take_messages(self.replicated, |_, _| {});
        self.consensus.forget_leader();
        self.record_changes(env, out);
        self.loan = Some(Loan::new(message.from, end.index, env.now));
    }
}
