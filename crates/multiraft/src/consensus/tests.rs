use flotilla_types::{Life, NodeId};

use super::*;
use crate::format::message::{Ballot, Body, Message};
use crate::format::run::{Entry, EntryKind};

#[test]
fn an_append_that_overlaps_the_commit_index_still_adds_its_new_entries() {
    let membership = Membership::founding((1..=3).map(|node| (NodeId(node), Life(0))));
    let [from, to] = [0, 1].map(|member| membership.members[member].id);
    let (vote, start) =
        (Vote { term: Term(2), candidate: None }, EntryId { term: Term(1), index: LogIndex(1) });
    let mut follower = Consensus::new(to, vote, LogIndex(1), &membership, Entries::new(start));
    for count in [2, 5] {
        let entry = Entry { term: Term(2), kind: EntryKind::Command, data: &[] };
        let entries = std::iter::repeat_n(entry, count).collect();
        let body = Body::Append {
            previous: start,
            commit: LogIndex(3),
            replicated: LogIndex::ZERO,
            entries,
        };
        follower.step(Message { from, to, term: Term(2), body });
    }
    assert_eq!(follower.last().index, LogIndex(6));
}

/// Raft is told of a joint configuration in one way when it is entered, and in another at a start.
#[test]
fn a_replica_that_starts_in_a_joint_configuration_needs_a_majority_of_each_half() {
    let old = Membership::founding((1..=3).map(|node| (NodeId(node), Life(0))));
    let grown = old.with_learner(NodeId(4), Life(0));
    let ids = [0, 1, 2, 3].map(|member| grown.members[member].id);
    let joint = grown.entering_joint(Some(ids[3]), Some(ids[2]));
    let (vote, start) =
        (Vote { term: Term(1), candidate: None }, EntryId { term: Term(1), index: LogIndex(1) });
    for subset in 0..8 {
        let grants = |id: ReplicaId| id == ids[0] || subset >> (id.serial - 2) & 1 == 1;
        let mut replica = Consensus::new(ids[0], vote, LogIndex(1), &joint, Entries::new(start));
        replica.campaign();
        for from in ids[1..].iter().copied().filter(|&id| grants(id)) {
            let body = Body::Voted { ballot: Ballot::Trial, granted: true, commit: start };
            replica.step(Message { from, to: ids[0], term: Term(2), body });
        }
        let has_won = replica.standing() == Standing::Candidate;
        assert_eq!(has_won, joint.has_quorum(|member| grants(member.id)), "{subset:03b}");
    }
}

#[test]
fn a_pre_vote_for_an_earlier_term_starts_no_election() {
    let membership = Membership::founding((1..=3).map(|node| (NodeId(node), Life(0))));
    let [from, to] = [0, 1].map(|member| membership.members[member].id);
    let (vote, start) = (
        Vote { term: Term(3), candidate: Some(to) },
        EntryId { term: Term(1), index: LogIndex(1) },
    );
    let mut replica = Consensus::new(to, vote, LogIndex(1), &membership, Entries::new(start));
    replica.campaign();
    for (term, standing) in [(Term(3), Standing::Sounding), (Term(4), Standing::Candidate)] {
        let body = Body::Voted { ballot: Ballot::Trial, granted: true, commit: start };
        replica.step(Message { from, to, term, body });
        assert_eq!(replica.standing(), standing);
    }
}

/// Its members could be two changes old, and a majority of those need not meet the present one.
#[test]
fn a_replica_does_not_campaign_until_it_has_applied_every_committed_change_of_membership() {
    let membership = Membership::founding((1..=3).map(|node| (NodeId(node), Life(0))));
    let data = &membership.with_learner(NodeId(4), Life(0)).to_entry();
    let vote = Vote { term: Term(1), candidate: None };
    for (commit, standing) in [(LogIndex(1), Standing::Sounding), (LogIndex(2), Standing::Follower)]
    {
        let mut entries = Entries::new(EntryId { term: Term(1), index: LogIndex(1) });
        entries.push(Entry { term: Term(1), kind: EntryKind::Membership, data });
        let id = membership.members[0].id;
        let mut replica = Consensus::new(id, vote, commit, &membership, entries);
        replica.campaign();
        assert_eq!(replica.standing(), standing);
    }
}
