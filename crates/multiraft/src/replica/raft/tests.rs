use flotilla_types::{Incarnation, NodeId};

use super::*;
use crate::format::message::{Ballot, Body, Message};
use crate::format::run::{Entry, EntryKind};

#[test]
fn an_append_that_overlaps_the_commit_index_still_adds_its_new_entries() {
    let membership = Membership::founding((1..=3).map(|node| (NodeId(node), Incarnation(0))));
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
    let old = Membership::founding((1..=3).map(|node| (NodeId(node), Incarnation(0))));
    let grown = old.with_learner(NodeId(4), Incarnation(0));
    let ids = [0, 1, 2, 3].map(|member| grown.members[member].id);
    let joint = grown.entering_joint(Some(ids[3]), Some(ids[2]));
    let (vote, start) =
        (Vote { term: Term(1), candidate: None }, EntryId { term: Term(1), index: LogIndex(1) });
    for subset in 0..8 {
        let grants = |id: ReplicaId| id == ids[0] || subset >> (id.serial - 2) & 1 == 1;
        let mut replica = Consensus::new(ids[0], vote, LogIndex(1), &joint, Entries::new(start));
        replica.campaign();
        for from in ids[1..].iter().copied().filter(|&id| grants(id)) {
            let body = Body::Voted { ballot: Ballot::PreVote, granted: true, commit: start };
            replica.step(Message { from, to: ids[0], term: Term(2), body });
        }
        let has_won = replica.standing() == Standing::Candidate;
        assert_eq!(has_won, joint.has_quorum(|member| grants(member.id)), "{subset:03b}");
    }
}

#[test]
fn a_pre_vote_for_an_earlier_term_starts_no_election() {
    let membership = Membership::founding((1..=3).map(|node| (NodeId(node), Incarnation(0))));
    let [from, to] = [0, 1].map(|member| membership.members[member].id);
    let (vote, start) = (
        Vote { term: Term(3), candidate: Some(to) },
        EntryId { term: Term(1), index: LogIndex(1) },
    );
    let mut replica = Consensus::new(to, vote, LogIndex(1), &membership, Entries::new(start));
    replica.campaign();
    for (term, standing) in [(Term(3), Standing::PreCandidate), (Term(4), Standing::Candidate)] {
        let body = Body::Voted { ballot: Ballot::PreVote, granted: true, commit: start };
        replica.step(Message { from, to, term, body });
        assert_eq!(replica.standing(), standing);
    }
}

/// Its members could be two changes old, and a majority of those need not meet the present one.
#[test]
fn a_replica_does_not_campaign_until_it_has_applied_every_committed_change_of_membership() {
    let membership = Membership::founding((1..=3).map(|node| (NodeId(node), Incarnation(0))));
    let data = &membership.with_learner(NodeId(4), Incarnation(0)).to_entry();
    let vote = Vote { term: Term(1), candidate: None };
    for (commit, standing) in
        [(LogIndex(1), Standing::PreCandidate), (LogIndex(2), Standing::Follower)]
    {
        let mut entries = Entries::new(EntryId { term: Term(1), index: LogIndex(1) });
        entries.push(Entry { term: Term(1), kind: EntryKind::Membership, data });
        let id = membership.members[0].id;
        let mut replica = Consensus::new(id, vote, commit, &membership, entries);
        replica.campaign();
        assert_eq!(replica.standing(), standing);
    }
}

#[test]
fn a_stopped_replica_campaigns_once_it_has_made_every_committed_change_of_membership() {
    let membership = Membership::founding((1..=3).map(|node| (NodeId(node), Incarnation(0))));
    let data = &membership.with_learner(NodeId(4), Incarnation(0)).to_entry();
    let mut entries = Entries::new(EntryId { term: Term(1), index: LogIndex(1) });
    entries.push(Entry { term: Term(1), kind: EntryKind::Membership, data });
    let (id, vote) = (membership.members[0].id, Vote { term: Term(1), candidate: None });
    let mut replica = Consensus::new(id, vote, LogIndex(2), &membership, entries);
    replica.mark_membership_current();
    replica.campaign();
    assert_eq!(replica.standing(), Standing::PreCandidate);
}

/// A leader of term 2 whose log ends with that term's first entry, at index 2, and a follower that
/// has acknowledged it.
fn new_leader() -> (Consensus, ReplicaId) {
    let membership = Membership::founding((1..=3).map(|node| (NodeId(node), Incarnation(0))));
    let [to, from] = [0, 1].map(|member| membership.members[member].id);
    let (vote, start) =
        (Vote { term: Term(1), candidate: None }, EntryId { term: Term(1), index: LogIndex(1) });
    let mut leader = Consensus::new(to, vote, start.index, &membership, Entries::new(start));
    leader.campaign();
    let voted = |ballot| Body::Voted { ballot, granted: true, commit: start };
    let appended = Body::Appended { index: LogIndex(2), commit: start.index };
    for body in [voted(Ballot::PreVote), voted(Ballot::Election), appended] {
        leader.step(Message { from, to, term: Term(2), body });
    }
    (leader, from)
}

#[test]
fn a_leader_is_established_only_once_it_has_applied_an_entry_of_its_term() {
    let (mut leader, _) = new_leader();
    assert!(!leader.is_established_leader());
    leader.on_durable(leader.last());
    assert!(leader.has_committed_in_term() && !leader.is_established_leader());
    leader.mark_next_applied();
    assert!(leader.is_established_leader());
}

/// Forgetting some of this loses nothing, but sends entries twice or pings for nothing.
#[test]
fn the_row_and_raft_each_learn_what_the_other_knows_of_a_follower() {
    let (mut leader, id) = new_leader();
    (0..32).for_each(|_| leader.propose(EntryKind::Command, &[b"fills the window"]));
    let (acknowledged, Progress { next, paused, .. }) = (leader.last().index, leader.follower(id));
    assert_eq!((next, paused), (acknowledged.next(), true));
    leader.raise_matched(id, acknowledged, acknowledged);
    leader.append_command(b"in flight", &mut Pool::default());
    leader.mark_sent(id);

    leader.with_raft(|_| {});
    let Progress { matched, next, commit, paused, .. } = leader.follower(id);
    assert_eq!((matched, commit), (acknowledged, acknowledged));
    assert_eq!((next, paused), (leader.last().index.next(), false));
}

/// An idle leader takes a pong without Raft, so the simulator's seeds do not notice if this is forgotten.
#[test]
fn the_row_learns_from_raft_what_a_follower_has_committed() {
    let (mut leader, from) = new_leader();
    leader.on_durable(leader.last());
    let (to, commit) = (leader.vote().candidate.unwrap(), leader.commit());
    assert!(leader.follower(from).commit < commit);
    leader.step(Message { from, to, term: Term(2), body: Body::Pong { commit } });
    assert_eq!(leader.follower(from).commit, commit);
}

#[test]
fn an_entry_that_replaces_a_synced_one_is_not_durable() {
    let (mut replica, from) = new_leader();
    replica.propose(EntryKind::Command, &[b"never committed"]);
    replica.on_durable(replica.last());
    let (to, previous) = (replica.vote().candidate.unwrap(), replica.entries.id_at(LogIndex(2)));
    let body = Body::Append {
        previous: previous.unwrap(),
        commit: LogIndex(2),
        replicated: LogIndex::ZERO,
        entries: [Entry { term: Term(3), kind: EntryKind::Command, data: &[] }]
            .into_iter()
            .collect(),
    };
    replica.step(Message { from, to, term: Term(3), body });
    assert_eq!((replica.last().term, replica.durable), (Term(3), LogIndex(2)));
}

/// It would log the entries, and acknowledge them, without ever having entered their term.
#[test]
fn a_follower_takes_the_fast_path_only_in_its_own_term() {
    let (mut replica, from) = new_leader();
    let to = replica.vote().candidate.unwrap();
    let body = Body::Ping { commit: LogIndex::ZERO, replicated: LogIndex::ZERO };
    replica.step(Message { from, to, term: Term(3), body });
    assert_eq!([2, 3, 4].map(|term| replica.follows(from, Term(term))), [false, true, false]);
}

/// Raft answers an append of an earlier term with index 0, in the present one. Streaming from there
/// would start before anything that the WAL holds, and so with a snapshot.
#[test]
fn an_answer_to_an_append_of_an_earlier_term_says_nothing_of_a_followers_log() {
    let (mut leader, voter) = new_leader();
    let to = leader.vote().candidate.unwrap();
    let from = leader.followers().iter().map(|it| it.id).find(|&id| id != voter).unwrap();
    let membership = Membership::founding((1..=3).map(|node| (NodeId(node), Incarnation(0))));
    let (vote, start) = (
        Vote { term: Term(2), candidate: Some(to) },
        EntryId { term: Term(1), index: LogIndex(1) },
    );
    let mut follower = Consensus::new(from, vote, start.index, &membership, Entries::new(start));
    let body = Body::Ping { commit: LogIndex::ZERO, replicated: LogIndex::ZERO };
    follower.step(Message { from: to, to: from, term: Term(1), body });
    let mut answers = Vec::new();
    follower.take_messages(LogIndex::ZERO, |answer, _| answers.push(answer.clone()));
    assert!(matches!(answers[..], [Message { body: Body::Appended { .. }, .. }]));

    answers.into_iter().for_each(|answer| leader.step(answer));
    let Progress { next, streaming, .. } = leader.follower(from);
    assert_eq!((next, streaming), (LogIndex(2), false));
}
