use super::*;
use crate::format::piece::Joiner;
use crate::format::run::{Entry, EntryKind};
use crate::format::sections;
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::ReplicaId;
use crate::raft_types::numbers::LogIndex;

const LARGE: usize = 100_000;
const PING: Body = Body::Ping { commit: LogIndex::FIRST, replicated: LogIndex::FIRST };

fn append(bytes: usize) -> Body {
    append_after(LogIndex::FIRST, bytes)
}

fn append_after(index: LogIndex, bytes: usize) -> Body {
    let entry = Entry { term: Term(2), kind: EntryKind::Command, data: &vec![7; bytes] };
    let (previous, commit) = (EntryId { term: Term(2), index }, LogIndex::FIRST);
    Body::Append { previous, commit, replicated: commit, entries: [entry].into_iter().collect() }
}

/// Returns whether it passed.
fn offer(pieces: &mut Pieces, shard: u32, term: u64, body: Body) -> bool {
    offer_to(1, pieces, shard, term, body)
}

fn offer_to(serial: u32, pieces: &mut Pieces, shard: u32, term: u64, body: Body) -> bool {
    let (id, mut messages) = (ReplicaId { node: NodeId(1), serial }, Vec::new());
    Message { from: id, to: id, term: Term(term), body }.encode(
        ShardId(shard),
        None,
        &mut messages,
    );
    pieces.take_messages(&mut messages, Awake(0));
    !messages.is_empty()
}

/// Over a wide link. Returns the shard of each message that arrives.
fn drain(pieces: &mut Pieces) -> Vec<u32> {
    let (mut joiner, mut shards) = (Joiner::default(), Vec::new());
    while pieces.look_again_after().is_some() {
        let mut frame = Parts::default();
        pieces.fill(&mut frame, Awake(0));
        pieces.on_unsent(0, Awake(0));
        let frame = Bytes::from(Vec::from_iter(frame.finish()).concat());
        for (_, section) in sections(&frame).unwrap() {
            let whole = joiner.add(Piece::decode(&frame.slice_ref(section)).unwrap());
            let decode = |it: Bytes| Message::decode(&mut Decoder(&it), &it, NodeId(1), NodeId(2));
            shards.extend(whole.map(|it| decode(it).unwrap().0.0));
        }
    }
    assert_eq!(pieces.held_bytes(), 0);
    shards
}

#[test]
fn only_its_own_shards_appends_and_pings_wait_behind_a_large_append() {
    let pieces = &mut Pieces::new(&Config::default());
    assert!(!offer(pieces, 1, 2, append(LARGE)));
    assert!(!offer(pieces, 1, 2, append(10)) && !offer(pieces, 1, 2, PING));
    assert!(offer(pieces, 2, 2, append(10)) && offer(pieces, 2, 2, PING));
    assert!(offer(pieces, 1, 2, Body::ReadIndex { round: 1 }));
    assert_eq!(drain(pieces), [1, 1, 1]);
    assert!(offer(pieces, 1, 2, append(10)));
}

#[test]
fn shards_take_turns() {
    let pieces = &mut Pieces::new(&Config::default());
    let appends = [(1, LARGE), (1, 10), (1, LARGE), (1, LARGE), (2, LARGE)];
    for ((shard, bytes), index) in appends.into_iter().zip(LogIndex::FIRST.onwards()) {
        offer(pieces, shard, 2, append_after(index, bytes));
    }
    assert_eq!(drain(pieces), [1, 1, 2, 1, 1]);
}

#[test]
fn an_append_that_is_sent_again_and_again_goes_at_most_twice() {
    let pieces = &mut Pieces::new(&Config::default());
    (0..10).for_each(|_| _ = offer(pieces, 1, 2, append(LARGE)));
    assert_eq!(drain(pieces).len(), 2);
}

#[test]
fn an_append_goes_again_if_another_came_between() {
    let pieces = &mut Pieces::new(&Config::default());
    for index in [1, 3, 2, 3] {
        offer(pieces, 1, 2, append_after(LogIndex(index), LARGE));
    }
    assert_eq!(drain(pieces).len(), 4);
}

#[test]
fn what_waits_is_withdrawn_when_its_sender_has_ceased_to_lead() {
    for (term, body) in [(2, Body::NotLeading), (3, Body::Pong { commit: LogIndex::FIRST })] {
        let pieces = &mut Pieces::new(&Config::default());
        _ = [1, 2].map(|shard| offer(pieces, shard, 2, append(LARGE)));
        pieces.fill(&mut Parts::default(), Awake(0));
        assert!(offer(pieces, 1, term, body));
        assert_eq!(drain(pieces), [2]);
    }
}

#[test]
fn a_leader_that_asks_whether_it_has_been_removed_withdraws_nothing() {
    let pieces = &mut Pieces::new(&Config::default());
    offer(pieces, 1, 2, append(LARGE));
    assert!(offer_to(0, pieces, 1, 2, Body::NotLeading));
    assert_eq!(drain(pieces), [1]);
}

#[test]
fn no_more_waits_than_the_limit_and_one_message() {
    let pieces = &mut Pieces::new(&Config { link_queue_bytes: 5 * LARGE / 2, ..Config::default() });
    for shard in 1..=5 {
        assert!(!offer(pieces, shard, 2, append(LARGE)));
        assert_eq!(pieces.take_dropped(), shard > 3);
    }
    assert_eq!(drain(pieces), [1, 2, 3]);
}

#[test]
fn large_appends_go_whole_once_a_link_has_proved_wide_and_until_it_narrows() {
    let pieces = &mut Pieces::new(&Config::default());
    offer(pieces, 1, 2, append(4 * LARGE));
    drain(pieces);
    assert!(offer(pieces, 1, 2, append(LARGE)));
    for step in 1..=10 {
        pieces.on_unsent(LARGE - LARGE * step / 10, Awake(0) + QUEUE_TIME * step as u32);
    }
    assert_eq!(pieces.allowance.room(), LARGE / 10);
    assert!(!offer(pieces, 1, 2, append(LARGE)));
}
