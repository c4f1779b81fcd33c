//! What is erased, dropped or past its TTL is gone at once for readers, and then from the engine.

use std::time::Duration;

use flotilla_shard::{Direction, MemEngine};
use flotilla_types::{Answer, Error, LogRange, Mutation, Query, RecordKind};

use crate::replica::*;

const SECRET: &str = "a secret";

fn engine_holds(replica: &Replica<MemEngine>, text: &str) -> bool {
    let (everything, mut found) = ([0][..].into()..[u8::MAX][..].into(), false);
    let has_it = |bytes: &[u8]| bytes.windows(text.len()).any(|it| it == text.as_bytes());
    let scanned = replica.view.scan(&everything, Direction::Forward, &mut |key, value| {
        found |= has_it(key) || has_it(value);
        Ok(true)
    });
    scanned.map(|()| found).unwrap()
}

#[test]
fn an_erased_record_keeps_its_position_and_loses_its_bytes() {
    let mut replica = Replica::in_memory();
    replica.write(append(1));
    let position = replica.write(Mutation::Append { log: LOG, record: SECRET.into() });
    replica.write(append(1));
    replica.checkpoint();
    assert!(engine_holds(&replica, SECRET));

    replica.write(Mutation::Erase { log: LOG, position });
    for _ in ["buffered", "stored"] {
        let Answer::Log(page) = replica.read(read_log(LogRange::LATEST, 9)) else { panic!() };
        let found = Vec::from_iter(page.records.iter().map(|it| (it.kind, it.value.len())));
        use RecordKind::*;
        assert_eq!(found, [(Data, 1), (Erased, 0), (Data, 1), (Erasure(position), 0)]);
        let again = replica.new_write(replica.now, Mutation::Erase { log: LOG, position });
        assert_eq!(replica.send(&again), Err(Error::NoSuchRecord));
        replica.checkpoint();
    }
    assert!(!engine_holds(&replica, SECRET));
}

#[test]
fn a_drop_reads_nothing_and_writes_little_however_much_it_drops() {
    let drops = [
        vec![Mutation::DropPartition],
        vec![Mutation::DropLog { log: LOG }, Mutation::DropKeys { prefix: SECRET.into() }],
    ];
    for drops in drops {
        let mut replica = Replica::in_memory();
        for key in 0..1000 {
            replica.write(put(format!("{SECRET} {key}"), 100));
            replica.write(Mutation::Append { log: LOG, record: SECRET.into() });
        }
        replica.checkpoint();
        drops.into_iter().for_each(|drop| _ = replica.write(drop));
        assert!(replica.fetches == 0 && replica.shard.buffered_bytes() < 1000);
        let next = replica.write(append(1));
        assert!(next > 2001);
        assert_eq!(replica.positions(), [next]);

        // The mark goes only after the keys that it hid.
        replica.checkpoint();
        replica.checkpoint();
        assert!(!engine_holds(&replica, SECRET));
    }
}

#[test]
fn a_key_lasts_for_its_ttl_though_the_clocks_run_ahead_and_goes_though_the_shard_is_idle() {
    let mut replica = Replica::in_memory();
    let ttl = Duration::from_secs(30);
    replica.write(Mutation::PutWithTtl { key: "key".into(), value: SECRET.into(), ttl });
    let get = Query::Get { partition: ROOM, key: "key".into() };
    replica.clock_error_ms = 1 << 30;
    replica.wait(ttl - Duration::from_millis(1));
    replica.write(put("other", 1));
    assert_ne!(replica.read(get.clone()), Answer::Item(None));

    assert_eq!(replica.wait(Duration::from_secs(1)), 1);
    assert_eq!(replica.read(get), Answer::Item(None));
    replica.checkpoint();
    assert!(!engine_holds(&replica, SECRET));
}
