//! Shows that a replica has applied all that its group had committed at some moment, for a purge.
//!
//! It asks the voters where their logs end. Whatever was committed before it asked is in the log of one
//! voter of any majority, so it has applied that once it has applied as far as a majority's logs went. An
//! entry that was never committed is passed by the first of a later term.

use smallvec::SmallVec;

use super::Replica;
use crate::format::message::{Body, SurveyMessage};
use crate::replica::raft::entries::EntryId;
use crate::replica::raft::membership::{Member, ReplicaId};
use crate::worker::outbox::Outbox;

pub struct Barrier {
    round: u64,
    /// Where some members' logs have ended since the round began.
    ends: SmallVec<[(ReplicaId, EntryId); 3]>,
}

impl Replica {
    /// Asks every voter that it is not yet level with.
    pub(super) fn ask_where_logs_end(&mut self, round: u64, out: &mut Outbox) {
        if self.barrier.as_ref().is_none_or(|it| it.round != round) {
            self.barrier = Some(Box::new(Barrier { round, ends: SmallVec::new() }));
        }
        if let Some(last) = self.trusted_end() {
            self.on_log_end(self.id, round, last);
        }
        for voter in self.others().filter(|it| it.votes() && !self.is_level_with(it, round)) {
            if !self.is_quarantined() {
                self.tell(voter.id, Body::Survey(SurveyMessage::AskLogEnd { round }), out);
            }
        }
    }

    pub(super) fn on_ask_log_end(&self, from: ReplicaId, round: u64, out: &mut Outbox) {
        if let Some(last) = self.trusted_end() {
            self.tell(from, Body::Survey(SurveyMessage::LogEnd { round, last }), out);
        }
    }

    pub(super) fn on_log_end(&mut self, from: ReplicaId, round: u64, last: EntryId) {
        if let Some(barrier) = self.barrier.as_mut().filter(|it| it.round == round) {
            barrier.ends.retain(|(id, _)| *id != from);
            barrier.ends.push((from, last));
        }
    }

    pub(super) fn has_passed_barrier(&self, round: u64) -> bool {
        self.stopped.is_none()
            && !self.is_quarantined()
            && self.membership.has_quorum(|voter| self.is_level_with(voter, round))
    }

    /// A disk that may be an old copy may have lost the end of its log.
    fn trusted_end(&self) -> Option<EntryId> {
        self.rejoin.is_none().then(|| self.consensus.last())
    }

    fn is_level_with(&self, voter: &Member, round: u64) -> bool {
        let applied = self.consensus.entries().applied_id();
        let mut ends = self.barrier.iter().filter(|it| it.round == round).flat_map(|it| &it.ends);
        ends.any(|&(id, last)| id == voter.id && last <= applied)
    }
}
