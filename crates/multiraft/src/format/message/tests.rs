use super::*;
use crate::Shortfall;
use crate::format::run::{Entry, EntryKind};
use crate::raft_types::membership::Membership;

#[test]
fn every_message_round_trips_and_keeps_its_bytes() {
    let id = EntryId { term: Term(2), index: LogIndex(300) };
    let entry = Entry { term: Term(3), kind: EntryKind::Command, data: b"hi" };
    let membership = Membership::founding([(NodeId(1), Default::default())].into_iter());
    let bodies = [
        Body::Append {
            previous: id,
            commit: LogIndex(9),
            replicated: LogIndex(8),
            entries: Run::from_iter([entry]),
        },
        Body::Appended { index: LogIndex(1), commit: LogIndex(2) },
        Body::Rejected { index: LogIndex(1), hint: id, commit: LogIndex(2) },
        Body::Ping { commit: LogIndex(1), replicated: LogIndex(2) },
        Body::Pong { commit: LogIndex(1) },
        Body::Vote { ballot: Ballot::Handover, last: id, commit: EntryId::default() },
        Body::Voted { ballot: Ballot::PreVote, granted: true, commit: id },
        Body::TimeoutNow,
        Body::NotLeading,
        Body::ReadIndex { round: 4 },
        Body::ReadIndexReply { round: 5 },
        Body::Absent,
        Body::Removed,
        Body::Fenced,
        Body::Rejoin(RejoinMessage::Enquire { round: 6 }),
        Body::Rejoin(RejoinMessage::Attest {
            round: 6,
            last: id,
            commit: LogIndex(7),
            membership: Box::new(membership.clone()),
            is_unproved: false,
        }),
        Body::Scrub(ScrubMessage::Scrub { index: LogIndex(8) }),
        Body::Scrub(ScrubMessage::Digest { index: LogIndex(8), digest: u128::MAX - 9 }),
        Body::Scrub(ScrubMessage::Diverged { replica: ReplicaId { node: NodeId(3), serial: 4 } }),
        Body::Stopped {
            reason: StopReason::Malformed,
            applied: LogIndex(9),
            is_full: true,
            is_log_only: true,
            gap_filled_to: Some(LogIndex(5)),
            logged_from: LogIndex(10),
        },
        Body::LogOnly(LogOnlyMessage::Rebase {
            base: id,
            membership: Box::new(membership.clone()),
        }),
        Body::LogOnly(LogOnlyMessage::Refill),
        Body::Scrub(ScrubMessage::AskIfReadable),
        Body::Scrub(ScrubMessage::Readable),
        Body::Loan(LoanMessage::Borrow { after: LogIndex(9) }),
        Body::Loan(LoanMessage::Lent {
            previous: id,
            commit: LogIndex(9),
            entries: Run::from_iter([entry]),
        }),
        Body::LogOnly(LogOnlyMessage::AskIfComplete),
        Body::Altered,
        Body::LogOnly(LogOnlyMessage::Complete { through: LogIndex(9) }),
        Body::Survey(SurveyMessage::AskStatus { round: 10, membership: Box::new(membership) }),
        Body::Survey(SurveyMessage::Status(Box::new(ReplicaStatus {
            round: 10,
            last: id,
            committed: id,
            shortfall: Some(Shortfall::CutOff),
        }))),
    ];
    assert_eq!(round_trip(bodies), include_str!("../../../tests/fixtures/v5/messages.hex"));
}

#[test]
fn the_messages_of_version_6_round_trip_and_keep_their_bytes() {
    let id = EntryId { term: Term(2), index: LogIndex(300) };
    let entries = Run::from_iter([Entry { term: Term(3), kind: EntryKind::Command, data: b"hi" }]);
    let bodies = [
        Body::Synced { through: LogIndex(9) },
        Body::Rejoin(RejoinMessage::AskForRest { after: id }),
        Body::Rejoin(RejoinMessage::Rest { previous: id, commit: LogIndex(9), entries }),
    ];
    let hex = "06070607033309\n08070607033402ac02\n0e070607033502ac0209010c026869\n";
    assert_eq!(round_trip(bodies), hex);
}

#[test]
fn the_messages_of_version_7_round_trip_and_keep_their_bytes() {
    assert_eq!(round_trip([Body::Continuous]), "050706070337\n");
}

#[test]
fn the_messages_of_version_8_round_trip_and_keep_their_bytes() {
    let leaps = vec![EntryId { term: Term(2), index: LogIndex(300) }];
    assert_eq!(round_trip([Body::RemovedAfter { leaps }]), "0907060703380102ac02\n");
}

/// Returns a line of hex for each.
fn round_trip(bodies: impl IntoIterator<Item = Body>) -> String {
    let [from, to] = [1, 2].map(|n| ReplicaId { node: NodeId(n), serial: n + 5 });
    let mut hex = String::new();
    for body in bodies {
        let message = Message { from, to, term: Term(3), body };
        let mut bytes = Vec::new();
        message.encode(ShardId(7), None, &mut bytes);
        let bytes = Bytes::from(bytes);
        let decoded = Message::decode(&mut Decoder(&bytes), &bytes, from.node, to.node);
        assert_eq!(decoded, Ok((ShardId(7), message)));
        hex += &format!("{bytes:x}\n");
    }
    hex
}
