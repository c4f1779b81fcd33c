//! The writes in a leader's log whose clients await the outcome, in the order of their indexes.

use flotilla_types::Moment;
use smallvec::SmallVec;

use crate::Ticket;
use crate::raft_types::numbers::LogIndex;

#[derive(Clone, Copy)]
pub struct Proposal {
    pub index: LogIndex,
    pub ticket: Ticket,
    pub proposed_at: Moment,
    pub deadline: Moment,
}

/// Most leaders have one at a time, which takes no memory of its own.
#[derive(Default)]
pub struct Proposals {
    queue: SmallVec<[Proposal; 1]>,
    /// So many at its start have been answered.
    answered: usize,
    /// The last that outlasted its deadline.
    overdue_index: LogIndex,
}

impl Proposals {
    #[inline]
    pub fn unanswered(&self) -> &[Proposal] {
        &self.queue[self.answered..]
    }

    #[inline]
    pub fn overdue_index(&self) -> LogIndex {
        self.overdue_index
    }

    /// For the last entry.
    #[inline]
    pub fn push(&mut self, proposal: Proposal) {
        self.queue.push(proposal);
    }

    /// For a retry of any entry.
    pub fn join(&mut self, retry: Proposal) {
        let place = self.unanswered().partition_point(|it| it.index <= retry.index);
        self.queue.insert(self.answered + place, retry);
    }

    /// The first, if it has this `index`.
    #[inline]
    pub fn pop_at(&mut self, index: LogIndex) -> Option<Proposal> {
        let proposal = *self.unanswered().first().filter(|it| it.index == index)?;
        self.answered += 1;
        if self.answered == self.queue.len() {
            (self.queue, self.answered) = Default::default();
        } else if 2 * self.answered > self.queue.len() {
            self.queue.drain(..std::mem::take(&mut self.answered));
        }
        Some(proposal)
    }

    pub fn expire(&mut self, now: Moment, mut on_late: impl FnMut(Ticket)) {
        self.queue.drain(..std::mem::take(&mut self.answered));
        self.queue.retain(|proposal| {
            let is_late = proposal.deadline <= now;
            if is_late {
                on_late(proposal.ticket);
                self.overdue_index = self.overdue_index.max(proposal.index);
            }
            !is_late
        });
        self.queue.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_proposal_is_answered_or_expires_once_and_a_retry_with_its_first_attempt() {
        let proposal = |index, tag| Proposal {
            index: LogIndex(index),
            ticket: Ticket { caller: 0, tag },
            proposed_at: Moment(0),
            deadline: Moment(tag),
        };
        let (mut proposals, mut late) = (Proposals::default(), Vec::new());
        let answer = |proposals: &mut Proposals, index| {
            let answered = std::iter::from_fn(|| proposals.pop_at(LogIndex(index)));
            Vec::from_iter(answered.map(|it| it.ticket.tag))
        };
        (1..=5).for_each(|index| proposals.push(proposal(index, index)));
        assert_eq!(answer(&mut proposals, 1), [1]);
        proposals.join(proposal(3, 9));
        proposals.expire(Moment(2), |ticket| late.push(ticket.tag));
        assert_eq!((late, proposals.overdue_index()), (vec![2], LogIndex(2)));
        let rest = [2, 3, 4, 5].map(|index| answer(&mut proposals, index));
        assert_eq!(rest, [vec![], vec![3, 9], vec![4], vec![5]]);
        assert!(proposals.unanswered().is_empty());
    }
}
