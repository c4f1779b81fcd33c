//! Applying reports each change once, and nothing else.

use std::time::Duration;

use flotilla_shard::*;
use flotilla_types::*;

use crate::replica::{LOG, ROOM, Replica, append, put};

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
        (Mutation::Trim { log: LOG, before: 2 }, "6 log Trimmed { before: 2 }"),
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
