//! ReadIndex (Raft thesis, section 6.4), for the reads that the fast path cannot confirm.
//!
//! Having committed in its term, the leader notes its commit index and starts a *round*: it asks
//! the voters whether a later term has begun. Once a majority has said no to a round that began
//! after a read arrived, no other leader can have acknowledged anything before that read, and it
//! is answered as soon as the noted index is applied. No clock is involved.

use std::collections::VecDeque;

use flotilla_types::{Error, Limit, Moment, Query};
use smallvec::SmallVec;

use crate::Ticket;
use crate::raft_types::membership::{Member, Membership, ReplicaId};
use crate::raft_types::numbers::LogIndex;

/// Beyond this, one shard's further reads are refused as overloaded.
const MAX_PENDING: usize = 8192;

/// One leader's reads, in one term.
#[derive(Default)]
pub struct ReadIndex {
    pending: VecDeque<PendingRead>,
    /// The latest round begun.
    round: u64,
    /// The latest round that each member has confirmed.
    confirmed: SmallVec<[(ReplicaId, u64); 2]>,
}

pub struct ClientRead {
    pub ticket: Ticket,
    pub query: Query,
    pub deadline: Moment,
}

struct PendingRead {
    read: ClientRead,
    /// The first round to begin after it arrived.
    round: u64,
    /// The commit index when that round began, and out of reach until it has.
    index: LogIndex,
}

impl ReadIndex {
    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn push(&mut self, read: ClientRead) -> Result<(), Error> {
        if self.pending.len() >= MAX_PENDING {
            return Err(Error::Overloaded(Limit::Shard));
        }
        self.pending.push_back(PendingRead { read, round: self.round + 1, index: LogIndex::MAX });
        Ok(())
    }

    /// Begins a round, if any read waits for one. `commit` must be an entry of this term.
    pub fn begin_round(&mut self, commit: LogIndex) -> Option<u64> {
        self.round = self.pending.back().map(|it| it.round).filter(|&it| it > self.round)?;
        let new = self.pending.iter_mut().rev().take_while(|it| it.round == self.round);
        new.for_each(|it| it.index = commit);
        Some(self.round)
    }

    /// The round that pending reads wait for, to ask again after a frame was lost.
    pub fn open_round(&self) -> Option<u64> {
        self.pending.front().filter(|it| it.round <= self.round).map(|_| self.round)
    }

    pub fn confirm(&mut self, member: ReplicaId, round: u64) {
        if round > self.round {
            return;
        }
        match self.confirmed.iter_mut().find(|(id, _)| *id == member) {
            Some((_, latest)) => *latest = round.max(*latest),
            None => self.confirmed.push((member, round)),
        }
    }

    /// The oldest read, if it may now be answered from the leader's state.
    pub fn pop_ready(
        &mut self,
        leader: ReplicaId,
        membership: &Membership,
        applied: LogIndex,
    ) -> Option<ClientRead> {
        let &PendingRead { round, index, .. } = self.pending.front()?;
        let confirms = |voter: &Member| voter.id == leader || self.has_confirmed(voter.id, round);
        let is_ready = index <= applied && membership.has_quorum(confirms);
        self.pending.pop_front_if(|_| is_ready).map(|it| it.read)
    }

    pub fn expire(&mut self, now: Moment, mut on_late: impl FnMut(Ticket)) {
        self.pending.retain(|PendingRead { read, .. }| {
            let is_late = read.deadline <= now;
            if is_late {
                on_late(read.ticket);
            }
            !is_late
        });
        self.pending.shrink_to(4);
    }

    pub fn into_unanswered(self) -> impl Iterator<Item = ClientRead> {
        self.pending.into_iter().map(|it| it.read)
    }

    fn has_confirmed(&self, voter: ReplicaId, round: u64) -> bool {
        self.confirmed.iter().any(|&(id, latest)| id == voter && latest >= round)
    }
}

#[cfg(test)]
mod tests {
    use flotilla_types::{Incarnation, NodeId};

    use super::*;

    const COMMIT: LogIndex = LogIndex(7);

    /// Member 0 leads, 1 and 2 vote, and 3 is a learner.
    fn group() -> Membership {
        let voters = Membership::founding((1..=3).map(|node| (NodeId(node), Incarnation(0))));
        voters.with_learner(NodeId(4), Incarnation(0))
    }

    fn member(place: usize) -> ReplicaId {
        group().members[place].id
    }

    fn read(deadline: u64) -> ClientRead {
        let query = Query::Get { partition: "room".into(), key: "topic".into() };
        ClientRead { ticket: Ticket { caller: 0, tag: 0 }, query, deadline: Moment(deadline) }
    }

    fn with_a_round_begun() -> ReadIndex {
        let mut reads = ReadIndex::default();
        reads.push(read(10)).unwrap();
        assert_eq!(reads.begin_round(COMMIT), Some(1));
        reads
    }

    fn count_ready(reads: &mut ReadIndex, applied: LogIndex) -> usize {
        std::iter::from_fn(|| reads.pop_ready(member(0), &group(), applied)).count()
    }

    #[test]
    fn a_read_waits_for_a_majority_of_the_voters() {
        let mut reads = with_a_round_begun();
        reads.confirm(member(3), 1);
        assert_eq!(count_ready(&mut reads, COMMIT), 0);
        reads.confirm(member(1), 1);
        assert_eq!(count_ready(&mut reads, COMMIT), 1);
    }

    #[test]
    fn a_read_waits_until_what_was_committed_is_applied() {
        let mut reads = with_a_round_begun();
        reads.confirm(member(1), 1);
        assert_eq!(count_ready(&mut reads, COMMIT.previous()), 0);
        assert_eq!(count_ready(&mut reads, COMMIT), 1);
    }

    #[test]
    fn a_read_counts_only_answers_given_after_it_arrived() {
        let mut reads = with_a_round_begun();
        reads.push(read(10)).unwrap();
        reads.confirm(member(1), 1);
        reads.confirm(member(1), 2);
        assert_eq!(reads.begin_round(COMMIT), Some(2));
        assert_eq!(count_ready(&mut reads, COMMIT), 1);
        reads.confirm(member(2), 2);
        assert_eq!(count_ready(&mut reads, COMMIT), 1);
    }

    #[test]
    fn a_round_is_begun_and_repeated_only_while_a_read_waits_for_it() {
        let mut reads = with_a_round_begun();
        assert_eq!((reads.begin_round(COMMIT), reads.open_round()), (None, Some(1)));
        reads.push(read(20)).unwrap();
        let mut late = 0;
        reads.expire(Moment(10), |_| late += 1);
        assert_eq!((late, reads.open_round()), (1, None));
        assert_eq!(reads.into_unanswered().count(), 1);
    }

    #[test]
    fn a_flood_of_reads_is_refused() {
        let mut reads = ReadIndex::default();
        (0..MAX_PENDING).for_each(|_| reads.push(read(10)).unwrap());
        assert_eq!(reads.push(read(10)), Err(Error::Overloaded(Limit::Shard)));
    }
}
