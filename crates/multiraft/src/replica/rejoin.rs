//! Strict rejoin: how a replica that may have been restored from a copy takes part again.
//!
//! It may have forgotten votes and entries. But it shared each with a majority, so any majority
//! that leaves it out still knows of them all. In a group of three that means both peers.
//!
//! 1. It ignores Raft until such a majority has reported, all of it linked before any was asked.
//!    Otherwise a leader could still count a forgotten acknowledgement after the first report.
//! 2. It enters their highest term, with its vote already spent.
//! 3. Until its own log is as good as the best reported, it votes only for one that is.
//!
//! Nothing here is durable but the term and the vote. After a restart it begins again.

use std::time::Duration;

use flotilla_types::Moment;

use super::Replica;
use crate::Suspicion;
use crate::entries::EntryId;
use crate::env::Env;
use crate::format::message::{Body, Message};
use crate::format::run::EntryKind;
use crate::membership::{Member, Membership, ReplicaId};
use crate::outbox::{Outbox, Route};

/// For a peer that is up but has no replica yet. Lost frames are repaired sooner, by a resync.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub enum Rejoin {
    Asking(Enquiry),
    CatchingUp { floor: EntryId },
}

pub struct Enquiry {
    /// The newest that anyone knows to be committed, and how far that one had committed.
    membership: Membership,
    commit: u64,
    /// The voters that were in reach when this round began, and the last entry of each that
    /// has answered it.
    panel: Vec<(ReplicaId, Option<EntryId>)>,
    round: u64,
    ask_at: Moment,
    term: u64,
}

impl Rejoin {
    pub fn wake_at(&self) -> Moment {
        match self {
            Rejoin::Asking(enquiry) => enquiry.ask_at,
            Rejoin::CatchingUp { .. } => Moment::NEVER,
        }
    }
}

impl Enquiry {
    fn answer_of(&self, member: &Member) -> Option<EntryId> {
        self.panel.iter().find(|(id, _)| *id == member.id)?.1
    }

    /// The best log among the voters. A learner's may be better, but nothing that only a learner
    /// holds was committed, and no voter could ever match it.
    fn floor(&self) -> EntryId {
        self.membership.voters().filter_map(|voter| self.answer_of(voter)).max().unwrap_or_default()
    }

    fn has_heard_enough(&self, me: ReplicaId, env: &Env) -> bool {
        // A peer whose disk is gone will never answer. Without any sign that ours is the second
        // bad disk of the group, that must not stop the shard for ever.
        let is_excused = |member| env.suspicion == Some(Suspicion::Policy) && env.has_lost(member);
        let answered = |member: &Member| self.answer_of(member).is_some();
        // A group of one or two has no majority without us.
        self.membership.has_quorum(answered)
            || self
                .membership
                .voters()
                .all(|voter| voter.id == me || answered(voter) || is_excused(voter))
    }
}

impl Replica {
    /// Call before the replica's first visit.
    pub fn rejoin_strictly(&mut self) {
        self.rejoin = Some(Box::new(Rejoin::Asking(Enquiry {
            membership: self.committed_membership(),
            commit: self.consensus.commit(),
            panel: Vec::new(),
            round: 0,
            ask_at: Moment(0),
            term: 0,
        })));
    }

    /// A replica is born a learner. One that is born a voter, on a disk that may have been
    /// restored, may have lived and voted before.
    pub fn inherit_suspicion(&mut self, earlier: Option<Replica>, env: &Env) {
        match earlier.filter(|earlier| earlier.id == self.id) {
            Some(earlier) => self.rejoin = earlier.rejoin,
            None if env.suspicion.is_some() && self.is_voter() => self.rejoin_strictly(),
            None => {}
        }
    }

    /// Whether it is a full member, in a group that is not changing.
    pub fn is_seated(&self) -> bool {
        self.is_voter() && !self.membership.is_joint()
    }

    /// Whether Raft may see `message`.
    pub(super) fn rejoin_allows(&self, message: &Message, out: &mut Outbox) -> bool {
        match (self.rejoin.as_deref(), &message.body) {
            (None, _) | (_, Body::Enquire { .. } | Body::Attest { .. }) => true,
            (Some(Rejoin::Asking(enquiry)), _) => {
                // The group has moved on, perhaps from every voter that we know.
                if !enquiry.membership.get(message.from).is_some_and(Member::votes) {
                    self.tell(message.from, Body::Enquire { round: 0 }, out);
                }
                false
            }
            (Some(Rejoin::CatchingUp { floor }), Body::Vote { last, .. }) => last >= floor,
            (Some(Rejoin::CatchingUp { .. }), _) => true,
        }
    }

    pub(super) fn continue_rejoin(&mut self, env: &Env, out: &mut Outbox) {
        let Some(mut rejoin) = self.rejoin.take() else { return };
        if let Rejoin::Asking(enquiry) = &mut *rejoin {
            if enquiry.has_heard_enough(self.id, env) {
                self.consensus.enter_term_without_vote(enquiry.term);
                *rejoin = Rejoin::CatchingUp { floor: enquiry.floor() };
                out.dropped_messages = true;
            } else if env.review.is_some() || enquiry.ask_at <= env.now {
                self.ask(enquiry, env, out);
            }
        }
        if !matches!(*rejoin, Rejoin::CatchingUp { floor } if self.consensus.last() >= floor) {
            self.rejoin = Some(rejoin);
        }
    }

    fn ask(&self, enquiry: &mut Enquiry, env: &Env, out: &mut Outbox) {
        let in_reach = enquiry.membership.voters().filter(|it| it.id != self.id && env.is_up(it));
        let in_reach: Vec<_> = in_reach.map(|voter| voter.id).collect();
        if !enquiry.panel.iter().map(|(id, _)| id).eq(&in_reach) {
            enquiry.panel = in_reach.into_iter().map(|id| (id, None)).collect();
            enquiry.round += 1;
        }
        enquiry.ask_at = Moment::NEVER;
        for &(peer, _) in enquiry.panel.iter().filter(|(_, answer)| answer.is_none()) {
            self.tell(peer, Body::Enquire { round: enquiry.round }, out);
            enquiry.ask_at = env.now + ASK_AGAIN_AFTER;
        }
    }

    /// The answer waits for our disk: a log that nobody turns out to hold could never be matched.
    pub(super) fn on_enquire(&mut self, from: ReplicaId, round: u64, env: &Env, out: &mut Outbox) {
        self.record_changes(env, out);
        let (last, commit) = (self.consensus.last(), self.consensus.commit());
        let membership = Box::new(self.committed_membership());
        let route = if self.has_synced_all(env) { Route::Now } else { Route::AfterSync };
        let answer = self.message(from, Body::Attest { round, last, commit, membership });
        out.send(route, self.shard, &answer);
    }

    pub(super) fn on_attest(&mut self, message: Message, env: &Env) {
        let Some(Rejoin::Asking(enquiry)) = self.rejoin.as_deref_mut() else { return };
        let Body::Attest { round, last, commit, membership } = message.body else { return };
        enquiry.term = enquiry.term.max(message.term);

        if commit > enquiry.commit {
            if *membership != enquiry.membership {
                enquiry.membership = *membership;
                enquiry.ask_at = env.now;
            }
            enquiry.commit = commit;
        }
        for (peer, answer) in &mut enquiry.panel {
            if *peer == message.from && round == enquiry.round {
                *answer = Some(last);
            }
        }
    }

    pub(super) fn committed_membership(&self) -> Membership {
        let entries = self.consensus.entries();
        let committed = entries.range(entries.applied() + 1..self.consensus.commit() + 1).iter();
        match committed.filter(|entry| entry.kind == EntryKind::Membership).last() {
            Some(change) => Membership::from_entry(change.data),
            None => self.membership.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use flotilla_types::{Life, NodeId};

    use super::*;

    #[test]
    fn a_voter_that_has_become_a_learner_does_not_set_the_floor() {
        let founded = Membership::founding((1..=3).map(|node| (NodeId(node), Life(0))));
        let [_, stays, demoted] = [0, 1, 2].map(|member| founded.members[member].id);
        let membership = founded.entering_joint(None, Some(demoted)).leaving_joint();
        let at = |index| EntryId { term: 2, index };
        let panel = vec![(stays, Some(at(67))), (demoted, Some(at(68)))];
        let enquiry =
            Enquiry { membership, commit: 67, panel, round: 1, ask_at: Moment(0), term: 2 };
        assert_eq!(enquiry.floor(), at(67));
    }
}
