//! A replica that was vouched for takes no part in the next [`Term::LEAP`] terms.
//!
//! If the vouch is false, they may have had leaders already. Two histories with the same terms would pass
//! for one, and their [split](crate::replica::repair) would go unnoticed.
//!
//! Entering a later term takes a sync, which a slow disk cannot spare before an election. So there the leap
//! waits for that election, and shares its sync. A restart would forget it meanwhile, so the disk is not proved
//! until every leap is recorded. So a leap does not wait for an election that fails to begin.

use std::time::Duration;

use flotilla_types::Moment;

use super::STAGGER;
use crate::format::message::{Ballot, Body, LogOnlyMessage, Message};
use crate::raft_types::numbers::Term;
use crate::replica::Replica;
use crate::replica::env::Env;

/// Each boot adds a random part of this, since one image may be vouched for twice.
const SPREAD: u64 = 1 << 14;
/// By then the last in rank has asked for pre-votes too.
const ELECTION_BEGINS_WITHIN: Duration = STAGGER.saturating_mul(5).checked_div(2).unwrap();

#[derive(Clone, Copy)]
pub struct OwedLeap {
    /// The replica's term when it was vouched for.
    from: Term,
    pub due_at: Moment,
}

fn landing(from: Term, env: &Env) -> Term {
    Term(from.0 + Term::LEAP + env.seed % SPREAD)
}

impl Replica {
    pub(super) fn leap_after_vouch(&mut self, env: &Env) {
        let from = self.consensus.term();
        if env.config.is_slow_sync(env.last_sync) && self.group().reaches_quorum(env) {
            self.owed_leap = Some(OwedLeap { from, due_at: env.now + ELECTION_BEGINS_WITHIN });
        } else {
            self.consensus.enter_term_without_vote(landing(from, env));
        }
    }

    /// Where it must still go before it takes part in `term`. A peer's leap serves as well as its own.
    fn take_leap(&mut self, term: Term, env: &Env) -> Option<Term> {
        let OwedLeap { from, .. } = self.owed_leap.take()?;
        (term.0 < from.0 + Term::LEAP).then(|| landing(from, env))
    }

    pub(in crate::replica) fn leap_if_due(&mut self, env: &Env) {
        let Some(owed) = self.owed_leap.filter(|it| it.due_at <= env.now) else { return };
        if self.role.election().is_some_and(|it| it.has_rival(self.group(), env)) {
            // The rival is syncing a leap of its own, which ours could only spoil.
            self.owed_leap = Some(OwedLeap { due_at: env.now + STAGGER, ..owed });
        } else if let Some(term) = self.take_leap(self.consensus.term(), env) {
            self.consensus.enter_term_without_vote(term);
        }
    }

    /// Call before Raft sees `message`.
    pub(in crate::replica) fn leap_before(&mut self, message: &Message, env: &Env) {
        let takes_part = match message.body {
            Body::Vote { ballot, .. } => ballot != Ballot::PreVote,
            Body::Append { .. }
            | Body::Ping { .. }
            | Body::TimeoutNow
            | Body::LogOnly(LogOnlyMessage::Rebase { .. }) => true,
            _ => false,
        };
        if takes_part && let Some(term) = self.take_leap(message.term, env) {
            self.consensus.enter_term_without_vote(term);
        }
    }

    /// Call when it has just won an election. If a vouch has come before, this process may have run on while another
    /// history gave out numbers without it.
    pub(in crate::replica) fn doubt_continuity_after_leap(&mut self) {
        let opening = self.consensus.last();
        let before = self.consensus.entries().id_at(opening.index.previous());
        self.is_continuous &= before.is_none_or(|it| opening.term.0 < it.term.0 + Term::LEAP);
    }

    /// Call when it has just won a pre-vote.
    pub(super) fn leap_as_candidate(&mut self, env: &Env) {
        if let Some(term) = self.take_leap(self.consensus.term(), env) {
            self.consensus.stand_in(term);
        }
    }
}
