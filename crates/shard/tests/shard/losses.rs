//! Each block of a small store goes bad in turn, and is given up. What is not named must stay, and nothing that was
//! removed may come back.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use flotilla_disk::SimDisk;
use flotilla_shard::{Engine, Loss};
use flotilla_types::{Answer, Error, LogRange, Mutation, Query, Write};

use crate::bad_blocks::{REMOVED, Store};
use crate::replica::*;

const ROOMS: usize = 12;
const LOGS: [&str; 2] = ["a", "b"];

/// A partition, one of its logs or else its keys, and what a read of that gives.
type Contents = Vec<(Bytes, Option<&'static str>, BTreeSet<String>)>;

fn room(number: usize) -> Bytes {
    format!("room/{number}").into()
}

/// Later runs remove, in every way that there is, some of what the first holds. Returns the writes too.
/// With `chunk_bytes`, the first records are sealed before that.
fn filled(chunk_bytes: Option<usize>) -> (Store, Vec<Write>) {
    let fan_in = if chunk_bytes.is_some() { 2 } else { 32 };
    let (mut store, mut writes) =
        (Store::open_sealing(SimDisk::new(0), fan_in, chunk_bytes), Vec::new());
    let replica = &mut store.replica;
    let mut write = |replica: &mut Replica<_>, number, mutation| {
        writes
            .push(Write { partition: room(number), ..replica.new_write(replica.wall(), mutation) });
        replica.send(writes.last().unwrap()).unwrap()[0].version
    };
    let put = |key: &'static str, value: &[u8]| Mutation::Put {
        key: key.into(),
        value: value.to_vec().into(),
    };
    let append = |log: &'static str, record: &[u8]| Mutation::Append {
        log: log.into(),
        record: record.to_vec().into(),
    };
    let mut firsts = Vec::new();
    for number in 0..ROOMS {
        write(replica, number, put("kept", b"the value that stays, and is long enough to matter"));
        write(replica, number, put("old", if number % 6 == 5 { b"stays too" } else { REMOVED }));
        firsts.push(write(
            replica,
            number,
            append("a", if number % 6 < 4 { REMOVED } else { b"stays" }),
        ));
    }
    if chunk_bytes.is_some() {
        for _ in 0..3 {
            store.replica.checkpoint();
            (0..ROOMS).for_each(|number| {
                _ = write(&mut store.replica, number, append("a", b"also stays"))
            });
        }
        store.run_jobs();
        store.purge();
        assert!(store.replica.engine.stats().sealed_bytes >= (ROOMS as u64 / 2) << 12);
    }
    let replica = &mut store.replica;
    for run in 0..2 {
        replica.checkpoint();
        for (number, &first) in firsts.iter().enumerate().filter(|it| run == 0 || it.0 % 2 == 0) {
            let (log, key) = (Bytes::from("a"), Bytes::from("old"));
            let removals = match number % 6 {
                _ if run > 0 => vec![],
                0 => vec![Mutation::Erase { log, position: first }, put("old", b"new")],
                1 => vec![Mutation::Trim { log, before: first + 1 }, Mutation::Delete { key }],
                2 => vec![Mutation::DropLog { log }, Mutation::DropKeys { prefix: key }],
                3 => vec![Mutation::DropPartition],
                4 => vec![Mutation::Delete { key }],
                _ => vec![],
            };
            let appends = LOGS.map(|log| {
                append(log, format!("record {run} of room {number}, and some more").as_bytes())
            });
            removals.into_iter().chain(appends).for_each(|it| _ = write(replica, number, it));
        }
    }
    replica.checkpoint();
    (store, writes)
}

fn contents(store: &Store) -> Contents {
    let read = |query| match finish(store.replica.shard.read(query, &store.replica.view)).unwrap() {
        Answer::Scan(page) => page.items.iter().map(|it| format!("{it:?}")).collect(),
        Answer::Log(page) => page.records.iter().map(|it| format!("{it:?}")).collect(),
        other => panic!("{other:?}"),
    };
    let mut all = Contents::new();
    for partition in (0..ROOMS).map(room) {
        let keys =
            Query::Scan { partition: partition.clone(), start: "".into(), end: None, limit: 0 };
        all.push((partition.clone(), None, read(keys)));
        for log in LOGS {
            let (partition, range) = (partition.clone(), LogRange::From(0));
            let records = read(Query::Read {
                partition: partition.clone(),
                log: log.into(),
                range,
                limit: 0,
            });
            all.push((partition, Some(log), records));
        }
    }
    all
}

#[test]
fn whichever_block_is_given_up_only_what_is_named_is_lost_and_a_purge_then_leaves_nothing() {
    give_up_each_block(filled(None));
}

#[test]
fn whichever_chunk_or_block_of_pointers_is_given_up_only_what_is_named_is_lost() {
    give_up_each_block(filled(Some(16)));
}

fn give_up_each_block((sound, writes): (Store, Vec<Write>)) {
    let (truth, mut kinds, mut narrow) = (contents(&sound), BTreeSet::new(), 0);
    for (case, (path, bit)) in sound.bits().into_iter().enumerate() {
        let (is_flaky, has_warm_caches) = (case % 3 == 0, case % 5 < 2);
        for (is_unreadable, is_purged_first) in [(true, case % 2 == 0), (false, case % 2 == 1)] {
            let case = format!("bit {bit} of {path}, {is_unreadable}, {is_purged_first}");
            let mut store = sound.copy(32);
            if has_warm_caches {
                contents(&store);
            }
            match is_unreadable {
                true => store.disk.spoil_sector(&path, bit / 8),
                false => store.disk.flip_bit(&path, bit),
            }
            if is_purged_first {
                // Going around each block that cannot be read takes it several tries.
                store.replica.engine.purge(Duration::ZERO);
                (0..3).for_each(|_| store.run_jobs());
            }
            // One digest meets only the first bad block.
            let mut named = Vec::new();
            while store.digest().is_err() {
                assert!(named.len() < 3, "{case}: it stays damaged");
                let mut losses = store.replica.engine.find_losses(&[]).unwrap();
                store.replica.engine.close_off(&losses);
                if is_flaky {
                    store.disk.mend_sectors();
                }
                assert!(store.replica.shard.take_losses(&losses.shards[0]), "{case}");
                assert!(!losses.shards[0].are_stored(&*store.replica.view).unwrap());
                store.replica.checkpoint();
                assert!(losses.shards[0].are_stored(&*store.replica.view).unwrap());
                named.append(&mut losses.shards);
                store.replica.engine.give_up(losses);
                store.run_jobs();
            }
            if named.is_empty() {
                continue;
            }
            store.purge();
            let engine = &store.replica.engine;
            assert!(
                !engine.is_purging() && !engine.has_kept_unjudged() && engine.damage().is_empty(),
                "{case}"
            );
            store.disk.mend_sectors();
            assert_eq!(store.find(REMOVED), None, "{case}");

            let mut store = store.copy(32);
            let found = contents(&store);
            for ((partition, log, left), (.., all)) in found.iter().zip(&truth) {
                assert!(left.is_subset(all), "{case}: {left:?} came back to {partition:?}");
                let covers = |it: &Loss| {
                    it.everything || log.map_or(it.keys, |log| it.logs.contains(log.as_bytes()))
                };
                let losses = || named.iter().filter_map(|it| it.partitions.get(partition));
                let has_vanished =
                    log.is_some() && left.is_empty() && losses().any(|it| it.unnamed_logs);
                assert!(
                    left == all || losses().any(covers) || has_vanished,
                    "{case}: {partition:?} {log:?}"
                );
            }
            let losses = named.iter().flat_map(|it| it.partitions.values());
            kinds.extend(losses.map(|it| (it.everything, it.keys, !it.logs.is_empty())));
            narrow += usize::from(named.iter().all(|it| (1..=3).contains(&it.partitions.len())));

            let counter = store.replica.shard.snapshot(&store.replica.view).next_chunk(1).unwrap();
            let counter = flotilla_shard::ChunkHead::of(&counter.unwrap()).unwrap().counter;
            for write in &writes {
                let retry = store.replica.send(write);
                let is_old = retry.as_ref().is_ok_and(|effects| effects[0].version < counter);
                assert!(is_old || retry == Err(Error::ExpiredRequestId), "{case}: {retry:?}");
            }
            let mut increment = store.replica.shard.snapshot(&store.replica.view);
            assert!(!increment.since(1), "{case}: a backup would keep what was lost");
        }
    }
    assert!(kinds.len() >= 4 && narrow > 100, "{kinds:?}, and {narrow} cases lost little");
}

#[test]
fn the_replacement_of_a_record_that_is_given_up_leaves_the_files_and_every_other_stays() {
    const ORIGINAL: &[u8] = b"the record whose block goes bad";
    let mut store = Store::open(SimDisk::new(0), 32);
    let replica = &mut store.replica;
    let lost = replica.write(Mutation::Append { log: LOG, record: ORIGINAL.into() });
    replica.checkpoint();
    let kept = replica.write(append(20));
    replica.checkpoint();
    for (position, record) in [(lost, REMOVED), (kept, b"edited")] {
        replica.write(Mutation::Replace { log: LOG, position, record: record.into() });
    }
    replica.checkpoint();
    let (path, at) = store.find(ORIGINAL).unwrap();
    store.disk.flip_bit(&path, at);
    store.digest().unwrap_err();

    let losses = store.replica.engine.find_losses(&[]).unwrap();
    assert!(store.replica.shard.take_losses(&losses.shards[0]));
    store.replica.checkpoint();
    store.replica.engine.give_up(losses);
    store.run_jobs();
    assert_eq!(store.find(REMOVED), None);
    let query = Query::Read { partition: ROOM, log: LOG, range: LogRange::From(0), limit: 0 };
    let Ok(Answer::Log(page)) = finish(store.replica.shard.read(query, &store.replica.view)) else {
        panic!("the log cannot be read")
    };
    assert!(page.records.iter().map(|it| &it.value).eq(["edited"]), "{page:?}");
}

/// The mark that drops a partition's keys has a copy among them, and so within the range of their hole.
#[test]
fn a_restart_after_the_keys_were_dropped_finds_the_same_losses_and_spares_the_logs() {
    let mut store = Store::open(SimDisk::new(0), 32);
    let replica = &mut store.replica;
    replica.write(Mutation::Put { key: "old".into(), value: REMOVED.into() });
    replica.write(Mutation::Append { log: LOG, record: "stays".into() });
    replica.checkpoint();
    const LOST: &[u8] = b"the value whose block goes bad";
    replica.write(Mutation::DropKeys { prefix: "old".into() });
    replica.write(Mutation::Put { key: "new".into(), value: LOST.into() });
    replica.checkpoint();
    let (path, at) = store.find(LOST).unwrap();
    store.disk.flip_bit(&path, at);
    store.digest().unwrap_err();

    let first = store.replica.engine.find_losses(&[]).unwrap();
    assert!(store.replica.shard.take_losses(&first.shards[0]));
    store.replica.checkpoint();
    let mut store = store.copy(32);
    let again = store.replica.engine.find_losses(&Vec::from_iter(first.keys())).unwrap();
    for losses in [&first, &again] {
        assert_eq!(losses.shards[0].partitions[&ROOM], Loss { keys: true, ..Loss::default() });
    }

    assert!(store.replica.shard.take_losses(&again.shards[0]));
    store.replica.checkpoint();
    drop(first);
    store.replica.engine.give_up(again);
    store.run_jobs();
    store.purge();
    assert_eq!(store.find(REMOVED), None);
    let read = |query| finish(store.replica.shard.read(query, &store.replica.view)).unwrap();
    let keys = read(Query::Scan { partition: ROOM, start: "".into(), end: None, limit: 0 });
    assert!(matches!(&keys, Answer::Scan(page) if page.items.is_empty()), "{keys:?}");
    let log = read(Query::Read { partition: ROOM, log: LOG, range: LogRange::From(0), limit: 0 });
    assert!(matches!(&log, Answer::Log(page) if page.records.len() == 1), "{log:?}");
}
