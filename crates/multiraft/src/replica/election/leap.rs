//! A replica that was vouched for takes no part in the next [`Term::LEAP`] terms.
//!
//! If the vouch is false, they may have had leaders already. Two histories with the same terms would pass
//! for one, and their [split](crate::replica::repair) would go unnoticed.
//!
//! Entering a later term takes a sync, which a slow disk cannot spare before an election. So there the leap
//! waits for that election, and shares its sync.

use crate::format::message::{Ballot, Body, LogOnlyMessage, Message};
use crate::raft_types::numbers::Term;
use crate::replica::Replica;
use crate::replica::env::Env;

/// Each boot adds a random part of this, since one image may be vouched for twice.
const SPREAD: u64 = 1 << 14;

fn landing(from: Term, env: &Env) -> Term {
    Term(from.0 + Term::LEAP + env.seed % SPREAD)
}

impl Replica {
    pub(super) fn leap_after_vouch(&mut self, env: &Env) {
        let from = self.consensus.term();
        if env.config.is_slow_sync(env.last_sync) && self.group().reaches_quorum(env) {
            self.leaps_from = Some(from);
        } else {
            self.consensus.enter_term_without_vote(landing(from, env));
        }
    }

    /// Where it must still go before it takes part in `term`. A peer's leap serves as well as its own.
    fn take_leap(&mut self, term: Term, env: &Env) -> Option<Term> {
        let from = self.leaps_from.take().filter(|from| term.0 < from.0 + Term::LEAP)?;
        Some(landing(from, env))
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

    /// Call when it has just won a pre-vote.
    pub(super) fn leap_as_candidate(&mut self, env: &Env) {
        if let Some(term) = self.take_leap(self.consensus.term(), env) {
            self.consensus.stand_in(term);
        }
    }
}
