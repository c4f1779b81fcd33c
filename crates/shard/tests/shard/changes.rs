//! Applying reports each change once, and nothing else.

use std::time::Duration;

use flotilla_shard::*;
use flotilla_types::*;

use crate::replica::{LOG, ROOM, Replica, append, chunks, put};

fn describe(change: &Change) -> String {
    assert_eq!((change.token, change.partition), (Token::of(&ROOM), &ROOM[..]));
    let what = match change.kind {
        ChangeKind::Appended(new) => format!("{:?}", new.to_record().kind),
        ChangeKind::Put { value, expiry: ShardTime::NEVER } => format!("Put {value:?}"),
        ChangeKind::Put { expiry, .. } => format!("Put until {}", expiry.0),
        other => format!("{other:?}"),
    };
    format!("{} {} {what}", change.version, change.name.escape_ascii())
}

fn reported(replica: &mut Replica<MemEngine>, write: &Write) -> Vec<String> {
    let (command, mut changes) = (replica.stamp(Command::write(write)), Vec::new());
    let mut note = |change: &Change| changes.push(describe(change));
    while let Applied::Needs(fetch) = replica.shard.apply(&command, &replica.view, Some(&mut note))
    {
        replica.shard.supply(fetch.run().unwrap());
    }
    changes
}

#[test]
fn every_kind_of_change_is_reported_in_order() {
    let mut replica = Replica::in_memory();
    let ttl = Duration::from_secs(1);
    let changes = [
        (append(1), "1 log Data"),
        (put("a", 1), "2 a Put [7]"),
        (Mutation::Increment { key: "n".into(), delta: 1 }, "3 n Put [49]"),
        (Mutation::PutWithTtl { key: "t".into(), value: "".into(), ttl }, "4 t Put until 1001"),
        (Mutation::Delete { key: "a".into() }, "5 a Deleted"),
        (Mutation::Erase { log: LOG, position: 1 }, "6 log Erasure(1)"),
        (Mutation::Trim { log: LOG, before: 2 }, "6 log Trimmed { before: 2, stored: 2 }"),
        (Mutation::DropLog { log: LOG }, "7 log LogDropped"),
        (Mutation::DropKeys { prefix: "p".into() }, "8 p KeysDropped"),
        (Mutation::DropPartition, "9  PartitionDropped"),
    ];
    for (mutation, expected) in changes {
        let write = replica.new_write(replica.wall(), mutation);
        assert_eq!(reported(&mut replica, &write), [expected]);
    }
}

#[test]
fn a_retry_or_a_failed_guard_reports_no_change() {
    let mut replica = Replica::in_memory();
    let write = replica.new_write(replica.wall(), put("a", 1));
    assert_eq!(reported(&mut replica, &write).len(), 1);
    assert_eq!(reported(&mut replica, &write), [""; 0]);

    let mut guarded = replica.new_write(replica.wall(), append(1));
    guarded.guards.push(Guard { key: "a".into(), condition: Condition::Absent });
    assert_eq!(reported(&mut replica, &guarded), [""; 0]);
}

/// Checkpoints as a host does, and keeps the list.
pub fn checkpoint(replica: &mut Replica<MemEngine>, lists: &mut ChangeLists) {
    let shards = replica.shard.freeze().into_iter().collect();
    let checkpoint = Checkpoint { shards, ..Checkpoint::default() };
    let list = checkpoint.list.clone();
    replica.view = replica.engine.commit(checkpoint).unwrap();
    replica.shard.checkpointed();
    *lists = lists.with(list.get().unwrap().clone(), usize::MAX);
}

#[test]
fn a_room_is_known_to_be_quiet_only_as_far_back_as_the_lists_reach() {
    let (mut replica, mut lists) = (Replica::in_memory(), ChangeLists::default());
    let first = replica.write(put("a", 1));
    checkpoint(&mut replica, &mut lists);
    let last = replica.write(Mutation::Delete { key: "a".into() });
    checkpoint(&mut replica, &mut lists);
    let is_quiet = |shard: &Shard, room: &[u8], after, lists: &ChangeLists| {
        shard.watch_lacks(room, (Target::Prefix, b""), Some(after), lists) == Ok(Lacks::Nothing)
    };
    assert!(is_quiet(&replica.shard, b"other", 0, &lists));
    assert!(is_quiet(&replica.shard, &ROOM, last, &lists));
    assert!(!is_quiet(&replica.shard, &ROOM, first, &lists));
    assert!(!is_quiet(&replica.shard, b"other", first, &ChangeLists::default()));

    // The delete has left no trace in a snapshot.
    let (mut copy, mut lists) = (Replica::in_memory(), ChangeLists::default());
    for chunk in chunks(replica.shard.snapshot(&replica.view), 1 << 20) {
        copy.shard.install(&chunk, &copy.engine).unwrap();
    }
    checkpoint(&mut copy, &mut lists);
    assert_eq!(copy.shard.counter(), last);
    assert!(!is_quiet(&copy.shard, &ROOM, first, &lists));
}

#[test]
fn a_watch_that_resumes_learns_of_each_delete_under_its_prefix_or_else_gets_its_state() {
    let (mut replica, mut lists) = (Replica::in_memory(), ChangeLists::default());
    replica.propose(Command::leap(&Leap { term: 2, ..Leap::default() })).unwrap();
    let delete = |key: &str| Mutation::Delete { key: key.to_string().into() };
    let lacks = |shard: &Shard, prefix: &str, after, lists: &ChangeLists| {
        shard.watch_lacks(&ROOM, (Target::Prefix, prefix.as_bytes()), Some(after), lists).unwrap()
    };
    let after = replica.write(put("member/a", 1));
    let ttl = Duration::from_secs(1);
    replica.write(Mutation::PutWithTtl { key: "online/a".into(), value: "".into(), ttl });
    ["member/b", "members", "m"].into_iter().for_each(|it| _ = replica.write(delete(it)));
    checkpoint(&mut replica, &mut lists);
    replica.write(delete("member/a"));
    let deleted = vec!["member/a".into(), "member/b".into()];
    assert_eq!(lacks(&replica.shard, "member/", after, &lists), Lacks::Changes { deleted });
    assert_eq!(lacks(&replica.shard, "member/", after, &ChangeLists::default()), Lacks::State);
    for prefix in ["", "on", "online/", "online/a"] {
        assert_eq!(lacks(&replica.shard, prefix, after, &lists), Lacks::State, "it may expire");
    }

    // Those of other keys fill a buffer's list, and then a checkpoint's.
    (0..1100).for_each(|it| _ = replica.write(delete(&format!("{it:0300}"))));
    assert_eq!(lacks(&replica.shard, "member/", after, &lists), Lacks::State);
    checkpoint(&mut replica, &mut lists);
    assert_eq!(lacks(&replica.shard, "member/", after, &lists), Lacks::State);

    let after = replica.shard.counter();
    replica.write(put("member/c", 1));
    let deleted = Vec::new();
    assert_eq!(lacks(&replica.shard, "member/", after, &lists), Lacks::Changes { deleted });
    replica.write(Mutation::DropKeys { prefix: "mem".into() });
    assert_eq!(lacks(&replica.shard, "member/", after, &lists), Lacks::State);
}

/// The buffers are then out of order until the next checkpoint, and cannot be searched.
#[test]
fn a_follower_that_has_everything_needs_no_read_just_after_a_state_was_installed() {
    let (mut replica, mut copy) = (Replica::in_memory(), Replica::in_memory());
    let last = replica.write(append(1));
    for chunk in chunks(replica.shard.snapshot(&replica.view), 1 << 20) {
        copy.shard.install(&chunk, &copy.engine).unwrap();
    }
    let lists = ChangeLists::default();
    let page = copy.shard.recent_records(&ROOM, &LOG, last, true, &lists, &copy.view);
    assert_eq!(page, Ok(Some(LogPage::default())));
}
