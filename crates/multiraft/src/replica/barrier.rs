//! Shows that a replica has applied all that its group had committed at some moment, for a purge.
//!
//! It asks the voters where their logs end. Whatever was committed before it asked is in the log of one
//! voter of any majority, so it has applied that once it has applied as far as a majority's logs went. An
//! entry that was never committed is passed by the first of a later term.

use smallvec::SmallVec;

use crate::format::message::{Body, SurveyMessage};
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::{Member, ReplicaId};
use crate::replica::group::Group;
use crate::replica::outbox::Outbox;

#[derive(Default)]
pub struct Barrier(Option<Box<Round>>);

struct Round {
    number: u64,
    /// Where some members' logs have ended since the round began.
    ends: SmallVec<[(ReplicaId, EntryId); 3]>,
}

impl Barrier {
    /// Asks every voter that it is not yet level with.
    pub fn ask_where_logs_end(&mut self, group: Group, round: u64, out: &mut Outbox) {
        if self.0.as_ref().is_none_or(|it| it.number != round) {
            self.0 = Some(Box::new(Round { number: round, ends: SmallVec::new() }));
        }
        if let Some(last) = trusted_end(group) {
            self.on_log_end(group.id, round, last);
        }
        for voter in group.others().filter(|it| it.votes() && !self.is_level_with(group, it, round))
        {
            if !group.is_quarantined {
                group.tell(voter.id, Body::Survey(SurveyMessage::AskLogEnd { round }), out);
            }
        }
    }

    pub fn on_log_end(&mut self, from: ReplicaId, round: u64, last: EntryId) {
        if let Some(round) = self.0.as_mut().filter(|it| it.number == round) {
            round.ends.retain(|(id, _)| *id != from);
            round.ends.push((from, last));
        }
    }

    pub fn is_passed(&self, group: Group, round: u64) -> bool {
        !group.is_quarantined && self.reached(group) == Some(round)
    }

    /// The round for which it has applied enough, if any.
    pub fn reached(&self, group: Group) -> Option<u64> {
        let round = self.0.as_ref().filter(|_| group.stopped.is_none())?.number;
        group
            .membership
            .has_quorum(|voter| self.is_level_with(group, voter, round))
            .then_some(round)
    }

    fn is_level_with(&self, group: Group, voter: &Member, round: u64) -> bool {
        let applied = group.consensus.entries().applied_id();
        let mut ends = self.0.iter().filter(|it| it.number == round).flat_map(|it| &it.ends);
        ends.any(|&(id, last)| id == voter.id && last <= applied)
    }
}

pub fn tell_log_end(group: Group, to: ReplicaId, round: u64, out: &mut Outbox) {
    if let Some(last) = trusted_end(group) {
        group.tell(to, Body::Survey(SurveyMessage::LogEnd { round, last }), out);
    }
}

/// A disk that may be an old copy may have lost the end of its log.
fn trusted_end(group: Group) -> Option<EntryId> {
    (!group.is_rejoining).then(|| group.consensus.last())
}
