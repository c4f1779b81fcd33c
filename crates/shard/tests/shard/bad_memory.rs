//! A value that is altered in memory is never handed on. Whatever meets it reports damage instead.

use bytes::Bytes;
use flotilla_known_issue::known_issue;
use flotilla_shard::*;
use flotilla_types::*;

use crate::cache::Cached;
use crate::replica::*;

/// It is a counter too, and still is with its first bit flipped.
const TRUTH: &str = "4815162342";
const KEY: Bytes = Bytes::from_static(b"key");

/// Each way for a value to enter, and the reads that would return it.
fn cases() -> Vec<(Vec<Mutation>, Vec<Query>)> {
    let (value, ttl) = (Bytes::from(TRUTH), WINDOW);
    let of_key = || {
        let (partition, start) = (ROOM, Bytes::new());
        vec![
            Query::Get { partition: ROOM, key: KEY },
            Query::Scan { partition: ROOM, start: start.clone(), end: None, limit: 0 },
            Query::ReverseScan { partition, start, end: None, limit: 0 },
        ]
    };
    let ranges = [LogRange::LATEST, LogRange::From(0), LogRange::Before(9), LogRange::Since(START)];
    let of_log = || ranges.map(|range| read_log(range, 10)).to_vec();
    let record = value.clone();
    vec![
        (vec![Mutation::Put { key: KEY, value: value.clone() }], of_key()),
        (vec![Mutation::PutWithTtl { key: KEY, value, ttl }], of_key()),
        (vec![Mutation::Increment { key: KEY, delta: TRUTH.parse().unwrap() }], of_key()),
        (vec![Mutation::Append { log: LOG, record: record.clone() }, append(3)], of_log()),
        (vec![Mutation::AppendAt { log: LOG, record: record.clone(), time: START }], of_log()),
        (vec![append(3), Mutation::Replace { log: LOG, position: 1, record }], of_log()),
    ]
}

fn after<E: Engine>(engine: E, mutations: &[Mutation]) -> Replica<E> {
    let mut replica = Replica::new(engine);
    mutations.iter().for_each(|it| _ = replica.write(it.clone()));
    replica
}

#[track_caller]
fn assert_damaged<T: std::fmt::Debug>(outcome: Result<T, EngineError>, replica: &Shard) {
    let Err(EngineError::Damaged(damage)) = outcome else { panic!("{outcome:?}") };
    assert!(damage.touches(replica.slot_range()) && !damage.touches_host());
    assert!(!damage.touches(Slot(2).into()) && damage.to_string().contains("altered in memory"));
}

fn try_apply(replica: &mut Replica<impl Engine>, command: &[u8]) -> Result<Outcome, EngineError> {
    loop {
        match replica.shard.apply(command, &replica.view, None) {
            Applied::Done(outcome) => return Ok(outcome),
            Applied::Malformed(error) => return Err(error.into()),
            Applied::Needs(fetch) => replica.shard.supply(fetch.run()?),
        }
    }
}

fn increment(replica: &mut Replica<impl Engine>) -> Result<Outcome, EngineError> {
    let write = replica.new_write(replica.now, Mutation::Increment { key: KEY, delta: 1 });
    let command = replica.stamp(Command::write(&write));
    try_apply(replica, &command)
}

/// No read, increment, snapshot, backup or scrub gets past it.
fn assert_never_handed_on(replica: &mut Replica<impl Engine>, queries: &[Query]) {
    // A read may leave a row for the next.
    for query in queries.iter().flat_map(|it| [it; 4]) {
        assert_damaged(finish(replica.shard.read(query.clone(), &replica.view)), &replica.shard);
    }
    if matches!(queries[0], Query::Get { .. }) {
        assert_damaged(increment(replica), &replica.shard);
    }
    assert_damaged(replica.shard.snapshot(&replica.view).next_chunk(usize::MAX), &replica.shard);
    assert_damaged(replica.shard.snapshot(&replica.view).digest(), &replica.shard);
}

#[test]
fn a_value_that_is_altered_in_a_buffer_is_not_handed_on_before_or_after_its_checkpoint() {
    for (mutations, queries) in cases() {
        let folder = tempfile::tempdir().unwrap();
        let engine = Cached::new(open_on_disk(folder.path()).unwrap(), 8 << 20);
        let mut replica = after(engine, &mutations);
        assert!(replica.shard.flip_in_buffer(TRUTH.as_bytes()));
        assert_never_handed_on(&mut replica, &queries);
        replica.checkpoint();
        assert_never_handed_on(&mut replica, &queries);
        replica.reload();
        assert_never_handed_on(&mut replica, &queries);
    }
}

#[test]
fn a_value_that_is_altered_in_a_compaction_is_not_handed_on() {
    for (mutations, queries) in cases() {
        let mut replica = after(MemEngine::new(), &mutations);
        replica.checkpoint();
        assert!(replica.engine.flip_in_compaction(TRUTH.as_bytes()));
        replica.view = replica.engine.view();
        assert_never_handed_on(&mut replica, &queries);

        // Packs are joined and cut, and no checksum is made afresh.
        replica.write(append(5));
        replica.write(Mutation::Trim { log: LOG, before: 1 });
        replica.checkpoint();
        assert_never_handed_on(&mut replica, &queries);
    }
}

#[test]
fn a_value_that_is_altered_in_the_row_cache_is_not_served_and_its_row_goes() {
    for (mutations, queries) in cases() {
        let mut replica = after(Cached::new(MemEngine::new(), 8 << 20), &mutations);
        replica.checkpoint();
        let (query, truth) = (&queries[0], replica.read(queries[0].clone()));
        let name = if matches!(query, Query::Get { .. }) { KEY } else { LOG };
        let flip =
            |it: &Replica<_>| it.shard.flip_in_rows(&ROOM, &name, TRUTH.as_bytes(), &*it.view);
        assert!(flip(&replica));
        assert_damaged(finish(replica.shard.read(query.clone(), &replica.view)), &replica.shard);
        assert_eq!(replica.read(query.clone()), truth);
        if name == KEY {
            assert!(flip(&replica));
            assert_damaged(increment(&mut replica), &replica.shard);
            assert_eq!(increment(&mut replica).unwrap().unwrap()[0].counter, Some(4815162343));
        }
    }
}

/// The flip comes before the chunk's own checksum is made, or after that has been checked.
#[test]
fn a_value_that_is_altered_in_a_snapshot_is_neither_installed_nor_restored_nor_handed_on() {
    for (mutations, queries) in cases() {
        let mut sender = after(MemEngine::new(), &mutations);
        let sound = chunks(sender.shard.snapshot(&sender.view), usize::MAX).remove(0);
        let mut chunk = sound[..sound.len() - 4].to_vec();
        assert!(flip(&mut chunk, TRUTH.as_bytes()));
        chunk.extend(crc32fast::hash(&chunk).to_le_bytes());
        let mut receiver = Replica::in_memory();
        let refusal = Err(codec::Malformed("a value in a chunk fails its checksum"));
        assert_eq!(check_chunk(&chunk, 0).map(drop), refusal);
        assert_eq!(RestoreStep::Chunk(&chunk).check(), refusal);
        assert_eq!(Replica::in_memory().install(&[chunk.into()]), refusal.map_err(Into::into));

        receiver.install(&[sound]).unwrap();
        assert!(receiver.engine.flip_in_compaction(TRUTH.as_bytes()));
        receiver.view = receiver.engine.view();
        assert_never_handed_on(&mut receiver, &queries);
    }
}

#[test]
fn a_checksum_survives_every_move_of_its_value() {
    for move_state in MOVES {
        for (mutations, queries) in cases() {
            let mut replica = after(MemEngine::new(), &mutations);
            let truth = replica.read(queries[0].clone());
            move_state(&mut replica);
            assert_eq!(replica.read(queries[0].clone()), truth);
            replica.checkpoint();
            assert!(replica.engine.flip_in_compaction(TRUTH.as_bytes()));
            replica.view = replica.engine.view();
            assert_never_handed_on(&mut replica, &queries);
        }
    }
}

#[test]
fn a_value_whose_name_is_altered_is_not_served_under_the_other_name() {
    let mut replica = after(MemEngine::new(), &[put("key", 9), append(9)]);
    replica.checkpoint();
    assert!([b"key", b"log"].iter().all(|it| replica.engine.flip_key_in_compaction(*it)));
    replica.view = replica.engine.view();
    let get = Query::Get { partition: ROOM, key: "jey".into() };
    let read =
        Query::Read { partition: ROOM, log: "mog".into(), range: LogRange::LATEST, limit: 9 };
    for query in [get, read] {
        assert_damaged(finish(replica.shard.read(query, &replica.view)), &replica.shard);
    }
}

#[test]
fn a_command_with_any_bit_flipped_fails_its_seal_and_changes_nothing() {
    let mut replica = Replica::in_memory();
    let mut write = replica.new_write(START, put("key", 3));
    write.guards.push(Guard { key: KEY, condition: Condition::Absent });
    write.mutations.extend([append(300), append(0), Mutation::Trim { log: LOG, before: 1 }]);
    let rules = Command::set_max_ages(&MaxAgeRules::default());
    let restore = Command::restore(7, RestoreStep::Ask);
    for command in [Command::write(&write), Command::tick(), rules, restore] {
        let sound = replica.stamp(command);
        assert!(is_intact(&sound));
        for bit in 0..8 * sound.len() {
            let mut command = sound.to_vec();
            command[bit / 8] ^= 1 << (bit % 8);
            assert!(!is_intact(&command), "bit {bit}");
            assert_damaged(try_apply(&mut replica, &command), &replica.shard);
            assert!(replica.shard.is_idle());
        }
    }
}

#[test]
fn values_of_formats_3_and_4_are_read_beside_new_ones_and_stay_unchecked() {
    for (format, move_state) in MOVES.into_iter().flat_map(|it| [(3, it), (4, it)]) {
        let mut replica = Replica::in_memory();
        let value = Bytes::from(TRUTH);
        let old = [
            Mutation::Put { key: KEY, value: value.clone() },
            Mutation::Append { log: LOG, record: value },
        ];
        for mutation in old {
            let write = replica.new_write(START, mutation);
            replica.send_in_format(format, &write).unwrap();
        }
        replica.write(append(1));
        move_state(&mut replica);
        replica.checkpoint();
        assert!(replica.engine.flip_in_compaction(TRUTH.as_bytes()));
        replica.view = replica.engine.view();
        assert_eq!(replica.positions(), [2, 3]);
        assert_eq!(increment(&mut replica).unwrap().unwrap()[0].counter, Some(5815162343));

        // What a new command writes is checked, whatever it was made from.
        assert!(replica.shard.flip_in_buffer(b"5815162343"));
        assert_damaged(increment(&mut replica), &replica.shard);
    }
}

#[test]
#[should_panic = "a key was altered in memory"]
fn an_item_whose_key_is_altered_in_a_buffer_is_not_taken_for_absent() {
    let mut replica = after(MemEngine::new(), &[put(TRUTH, 3)]);
    assert!(replica.shard.flip_in_buffer(TRUTH.as_bytes()));
    let get = Query::Get { partition: ROOM, key: TRUTH.into() };
    let answer = finish(replica.shard.read(get, &replica.view));
    assert_ne!(answer, Ok(Answer::Item(None)), "it looks absent");
}

#[test]
#[should_panic = "a key was altered in memory"]
fn a_key_that_is_altered_in_a_buffer_is_not_checkpointed() {
    let mut replica = after(MemEngine::new(), &[put(TRUTH, 3)]);
    assert!(replica.shard.flip_in_buffer(TRUTH.as_bytes()));
    replica.checkpoint();
}

#[test]
#[known_issue("unchecked-memory", fails_with = "it looks absent")]
fn an_item_whose_key_is_altered_in_a_compaction_is_not_taken_for_absent() {
    let mut replica = after(MemEngine::new(), &[put(TRUTH, 3)]);
    replica.checkpoint();
    assert!(replica.engine.flip_key_in_compaction(TRUTH.as_bytes()));
    replica.view = replica.engine.view();
    let get = Query::Get { partition: ROOM, key: TRUTH.into() };
    let answer = finish(replica.shard.read(get, &replica.view));
    assert_ne!(answer, Ok(Answer::Item(None)), "it looks absent");
}
