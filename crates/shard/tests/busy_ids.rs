//! The request ids of a shard that takes very many writes.

use flotilla_shard::Direction;
use flotilla_types::{WallTime, Write};

#[expect(dead_code, reason = "the other tests use the rest")]
#[path = "shard/replica.rs"]
mod replica;

use replica::*;

type Replica = replica::Replica<flotilla_shard::MemEngine>;

/// Some ids are a little late, as those of a second client would be.
fn write(replica: &mut Replica, per_ms: u64, ms: u64) -> Vec<(Write, Outcome)> {
    let writes = (0..per_ms * ms).map(|number| {
        replica.now.0 += u64::from(number % per_ms == 0);
        let made = WallTime(replica.wall().0 - if number % 7 == 0 { 40 } else { 0 });
        let write = replica.new_write(made, append(0));
        let outcome = replica.send(&write);
        assert!(outcome.is_ok());
        (write, outcome)
    });
    writes.collect()
}

#[test]
fn every_id_is_found_however_many_share_its_period_or_its_millisecond() {
    for r#move in &MOVES[..4] {
        let (mut replica, mut all) = (Replica::in_memory(), Vec::new());
        for (per_ms, ms) in [(1, 50), (30, 100), (700, 3), (2000, 1), (1, 2500)] {
            all.extend(write(&mut replica, per_ms, ms));
            r#move(&mut replica);
        }
        for (write, first) in all {
            assert_eq!(replica.send(&write), first);
        }
    }
}

#[test]
fn a_busy_shards_ids_share_keys() {
    let mut replica = Replica::in_memory();
    write(&mut replica, 50, 200);
    replica.checkpoint();
    let (ids, mut keys) = ([3][..].into()..[4][..].into(), 0);
    let mut count = |_: &[u8], _: &[u8]| {
        keys += 1;
        Ok(true)
    };
    replica.view.scan(&ids, Direction::Forward, &mut count).unwrap();
    assert!((1..=240).contains(&keys), "{keys} keys for the ids of 240 ms");
}
