//! Gives the change feed a cursor, and walks a shard from wherever that says.
//!
//! The input is a byte of flags, the size of a page, and then one shard's position or a whole cursor.

#![no_main]

use bytes::Bytes;
use flotilla_fuzz::replica::{KINDS, Replica, START, write};
use flotilla_fuzz::sow;
use flotilla_proto::v1::FeedCursor;
use flotilla_shard::Command;
use flotilla_shard::feed::{PageRequest, Position};
use flotilla_types::{ClusterId, ShardId, Write};

const REWIND: u8 = 1;
const SWEEP: u8 = 2;
const ONE_ROOM: u8 = 4;
const MOST_PAGES: usize = 1000;

thread_local! {
    /// The same shard, with its last writes in memory and with all of them stored.
    static REPLICAS: [Replica; 2] = [20, 0].map(filled);
}

fn filled(unsaved: u8) -> Replica {
    let (mut replica, last) = (Replica::default(), 5 * KINDS + 8);
    for serial in 0..=last {
        let write = Write { partition: format!("room{}", serial % 3).into(), ..write(serial) };
        let now = START + std::time::Duration::from_millis(100) * serial.into();
        _ = replica.apply(Command::write(&write), now);
        if serial + unsaved == last {
            replica.restart();
        }
    }
    replica
}

fn encode(position: &Position) -> Vec<u8> {
    let mut bytes = Vec::new();
    position.encode(ShardId(0), &mut bytes);
    bytes
}

/// Returns the position after each page.
fn walk(replica: &Replica, mut position: Position, flags: u8, page_bytes: usize) -> Vec<Vec<u8>> {
    if flags & REWIND != 0 {
        position.rewind();
    }
    if flags & SWEEP != 0 && position.is_whole() {
        position.begin_sweep();
    }
    let (prefix, mut stops) = (if flags & ONE_ROOM != 0 { "room1" } else { "" }, Vec::new());
    while let Ok(page) = replica.page(PageRequest { position, prefix: prefix.into(), page_bytes, group: None }) {
        for partition in page.changes.iter().map(|it| it.partition).filter(|it| !it.is_empty()) {
            assert!(partition.starts_with(prefix.as_bytes()), "{partition:?} was not asked for");
        }
        position = page.position;
        let stop = encode(&position);
        assert_eq!(Position::decode(ShardId(0), &stop).map(|it| encode(&it)).as_ref(), Ok(&stop));
        stops.push(stop);
        assert!(stops.len() < MOST_PAGES, "the walk never ends");
        if position.is_whole() && !position.is_sweeping() {
            break;
        }
    }
    stops
}

fn seeds() -> Vec<Vec<u8>> {
    let mut stops =
        REPLICAS.with(|it| walk(&it[0], Position::decode(ShardId(0), &[]).unwrap(), 0, 1));
    let cursor = FeedCursor { cluster_id: 1, ..FeedCursor::default() };
    stops.push(cursor.with_shards([(0, stops[0].clone().into())].into()).to_bytes());
    stops.iter().map(|stop| [&[0, 0], &stop[..]].concat()).collect()
}

libfuzzer_sys::fuzz_target!(init: sow("feed", seeds()), |input: &[u8]| {
    let &[flags, page_size, ref bytes @ ..] = input else { return };
    if let Ok(cursor) = FeedCursor::from_bytes(Bytes::copy_from_slice(bytes)) {
        _ = cursor.check(ClusterId(1), b"room");
        assert_eq!(FeedCursor::from_bytes(cursor.to_bytes()), Ok(cursor));
    }
    let Ok(position) = Position::decode(ShardId(0), bytes) else { return };
    REPLICAS.with(|replicas| {
        for replica in replicas {
            walk(replica, position.clone(), flags, 1 + 16 * usize::from(page_size));
        }
    });
});
