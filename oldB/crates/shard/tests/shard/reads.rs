//! What a read needs from the engine, and what it returns.

use flotilla_shard::Read;
use flotilla_types::limits::VALUE_BYTES;
use flotilla_types::{Answer, LogRange, Query};

use crate::replica::*;

#[test]
fn reads_that_the_buffers_can_answer_do_not_wait_for_the_engine() {
    let mut replica = Replica::in_memory();
    replica.write(append(1));
    replica.checkpoint();
    let first = replica.write(append(1));
    (0..9).for_each(|_| _ = replica.write(append(1)));
    (0..10_000).for_each(|key| _ = replica.write(put(key, 100)));

    let is_ready = |query| matches!(replica.shard.read(query, &replica.view), Ok(Read::Ready(_)));
    assert!(is_ready(Query::Get { partition: ROOM, key: "7".into() }));
    assert!(is_ready(read_log(LogRange::LATEST, 10)));
    assert!(is_ready(read_log(LogRange::From(first), 0)));
    assert!(!is_ready(read_log(LogRange::LATEST, 11)));
    assert_eq!(replica.fetches, 0);
}

#[test]
fn a_page_ends_with_the_entry_that_takes_it_past_the_size_limit() {
    let mut replica = Replica::in_memory();
    for key in 0..3 {
        replica.write(append(VALUE_BYTES));
        replica.write(put(key, VALUE_BYTES / 2));
    }
    for _ in ["buffered", "stored"] {
        let Answer::Log(page) = replica.read(read_log(LogRange::LATEST, 0)) else { panic!() };
        assert_eq!((page.records.len(), page.records[0].position, page.more), (2, 3, true));
        let scan = Query::Scan { partition: ROOM, start: "".into(), end: None, limit: 0 };
        let Answer::Scan(page) = replica.read(scan) else { panic!() };
        assert_eq!((page.items.len(), page.next), (2, Some("2".into())));
        replica.checkpoint();
    }
}

#[test]
fn digests_differ_when_one_byte_of_state_does() {
    let digest = |value_bytes| {
        let mut replica = Replica::in_memory();
        replica.write(put("key", value_bytes));
        replica.shard.snapshot(&replica.view).digest().unwrap()
    };
    assert_eq!(digest(1), digest(1));
    assert_ne!(digest(1), digest(2));
}
