//! Walks that the model's few names do not reach.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_shard::feed::{Page, PageRequest, Position};
use flotilla_shard::*;
use flotilla_types::feed::{GroupView, Kind, Mirror};
use flotilla_types::*;
use rand::prelude::*;

use crate::changes::checkpoint;
use crate::model::consumer::Consumer;
use crate::reference::Reference;
use crate::replica::{LOG, Replica, append, put};

fn write_to(
    replica: &mut Replica<MemEngine>,
    partition: impl ToString,
    mutation: Mutation,
) -> Write {
    let write = replica.new_write(replica.wall(), mutation);
    let write = Write { partition: partition.to_string().into(), ..write };
    replica.send(&write).unwrap();
    write
}

/// From a stored cursor, to the end of a walk and of any sweep. Leaves the cursor there.
fn pages(
    replica: &Replica<MemEngine>,
    lists: &ChangeLists,
    cursor: &mut Vec<u8>,
    prefix: &'static str,
) -> Vec<Page> {
    let (mut position, mut pages) = (Position::decode(ShardId(0), cursor).unwrap(), Vec::new());
    position.rewind();
    let mut owes_sweep = position.may_lack_expiry(replica.shard.standing(), false);
    while !position.is_whole() || position.is_sweeping() {
        let request =
            PageRequest { position, prefix: prefix.into(), page_bytes: 4 << 10, group: None };
        let page = match replica.shard.walk(request, &lists.clone().into(), &replica.view) {
            Err(Error::NoQuorum) => return pages,
            walk => walk.unwrap().run().unwrap(),
        };
        position = page.position.clone();
        pages.push(page);
        if position.is_whole() && std::mem::take(&mut owes_sweep) {
            position.begin_sweep();
        }
    }
    cursor.clear();
    position.encode(ShardId(0), cursor);
    pages
}

fn kinds(pages: Vec<Page>) -> Vec<(Kind, u64)> {
    pages.into_iter().flat_map(|it| it.changes.unpack()).map(|it| (it.kind, it.version)).collect()
}

#[test]
fn large_partitions_that_share_a_token_are_copied_exactly() {
    let mut names = HashMap::new();
    let mut rooms = (0..).map(|number| format!("room-{number}"));
    let twins = rooms
        .find_map(|name| Some([names.insert(Token::of(name.as_bytes()), name.clone())?, name]))
        .unwrap();
    for seed in 0..20 {
        let (mut replica, mut reference) = (Replica::in_memory(), Reference::default());
        let (mut dice, mut consumer) = (StdRng::seed_from_u64(seed), Consumer::new(seed, "", 500));
        let lists = Arc::default();
        for _ in 0..50 {
            consumer.stop_listening();
            for _ in 0..10 {
                let key = dice.random_range(0..40).to_string();
                let mutation = match dice.random_range(0..20) {
                    0 => Mutation::DropKeys { prefix: key.into() },
                    1..6 => Mutation::Delete { key: key.into() },
                    _ => put(key, dice.random_range(0..100)),
                };
                let write = write_to(&mut replica, twins.choose(&mut dice).unwrap(), mutation);
                reference.data.run(&write).unwrap();
            }
            (0..20).for_each(|_| {
                consumer.step((&replica.shard, &lists, &replica.view), || reference.data.mirror())
            });
        }
        consumer.check((&replica.shard, &lists, &replica.view), reference.data.mirror());
    }
}

/// As for a consumer so slow that all but one page of each walk is thrown away.
fn assert_a_record_comes_to_walks_of_one_page(overwrites_between_them: usize) {
    let (mut replica, lists) = (Replica::in_memory(), Arc::<ChangeLists>::default());
    replica.write(append(10));
    (0..10).for_each(|key| _ = replica.write(put(key, 1000)));
    let mut position = Position::decode(ShardId(0), &[]).unwrap();
    let walks = std::iter::repeat_with(|| {
        (0..overwrites_between_them).for_each(|key| _ = replica.write(put(key, 1000)));
        position.rewind();
        let request = PageRequest {
            position: position.clone(),
            prefix: Bytes::new(),
            page_bytes: 4 << 10,
            group: None,
        };
        let page = replica.shard.walk(request, &lists, &replica.view).unwrap().run().unwrap();
        position = page.position.clone();
        page
    });
    let kinds = kinds(walks.take(100).collect());
    assert!(kinds.iter().any(|it| matches!(it.0, Kind::Record(_))), "the record never comes");
}

#[test]
fn walks_that_are_cut_short_reach_the_records_behind_quiet_keys() {
    assert_a_record_comes_to_walks_of_one_page(0);
}

#[test]
fn walks_that_are_cut_short_reach_the_records_behind_a_page_of_keys_that_are_overwritten() {
    assert_a_record_comes_to_walks_of_one_page(10);
}

#[test]
fn a_feed_that_is_a_little_behind_reads_only_the_rooms_that_changed() {
    let (mut replica, mut lists, mut cursor) =
        (Replica::in_memory(), ChangeLists::default(), Vec::new());
    (0..5000).for_each(|room| _ = write_to(&mut replica, room, put("key", 1000)));
    checkpoint(&mut replica, &mut lists);
    pages(&replica, &lists, &mut cursor, "");
    write_to(&mut replica, 7, put("key", 1));
    checkpoint(&mut replica, &mut lists);
    write_to(&mut replica, 7, put("other", 1));

    let narrow = pages(&replica, &lists, &mut cursor, "");
    assert!(narrow.iter().map(|it| it.read_bytes).sum::<usize>() < 50_000);
    assert_eq!(kinds(narrow), [(Kind::Put, 5001), (Kind::Put, 5002)]);
}

#[test]
fn a_feed_of_one_prefix_learns_neither_the_names_nor_the_tokens_of_other_partitions() {
    let (mut replica, mut lists, mut cursor) =
        (Replica::in_memory(), ChangeLists::default(), Vec::new());
    write_to(&mut replica, "mine", put("key", 1));
    pages(&replica, &lists, &mut cursor, "mine");
    let others = Vec::from_iter((0..200).map(|room| format!("secret-{room}")));
    for room in &others {
        for mutation in
            [put("key", 20_000), append(20_000), Mutation::Delete { key: "gone".into() }]
        {
            write_to(&mut replica, room, mutation);
        }
    }
    checkpoint(&mut replica, &mut lists);
    let pages = pages(&replica, &lists, &mut cursor, "mine");
    assert!(pages.len() > 100, "a page passed over too much");
    let told = format!("{pages:?}");
    assert!(
        !told.contains("secret")
            && !told.contains(format!("{:?}", b"secret").trim_matches(['[', ']']))
    );
    assert!(others.iter().all(|room| !told.contains(&Token::of(room.as_bytes()).0.to_string())));
}

#[test]
fn the_expiry_of_a_long_log_is_announced_once_without_reading_it_all() {
    let (mut replica, lists, mut cursor) =
        (Replica::in_memory(), ChangeLists::default(), Vec::new());
    replica.write(Mutation::SetMaxAge { log: LOG, max_age: Some(Duration::from_secs(60)) });
    let expiring = replica.write(append(10));
    replica.wait(Duration::from_secs(40));
    (0..1000).for_each(|_| _ = replica.write(append(2000)));
    pages(&replica, &lists, &mut cursor, "");
    replica.wait(Duration::from_secs(30));
    replica.checkpoint();
    let sweep = pages(&replica, &lists, &mut cursor, "");
    assert!(sweep.iter().map(|it| it.read_bytes).sum::<usize>() < 300_000);
    assert_eq!(kinds(sweep), [(Kind::Trimmed, expiring + 1)]);
    replica.wait(Duration::from_secs(5));
    replica.propose(Command::tick()).unwrap();
    assert_eq!(kinds(pages(&replica, &lists, &mut cursor, "")), []);
}

#[test]
fn a_walk_removes_what_was_overwritten_or_erased_even_if_that_write_has_since_expired() {
    let (mut replica, lists, mut cursor) =
        (Replica::in_memory(), ChangeLists::default(), Vec::new());
    let (ttl, mut mirror) = (Duration::from_secs(5), Mirror::default());
    replica.write(Mutation::SetMaxAge { log: LOG, max_age: Some(ttl) });
    replica.write(put("lease", 1));
    let position = replica.write(append(1));
    pages(&replica, &lists, &mut cursor, "")
        .remove(0)
        .changes
        .unpack()
        .for_each(|it| mirror.apply(it));
    replica.write(Mutation::PutWithTtl { key: "lease".into(), value: Bytes::new(), ttl });
    replica.write(Mutation::Erase { log: LOG, position });
    replica.wait(2 * ttl);

    let mut position = Position::decode(ShardId(0), &cursor).unwrap();
    position.rewind();
    let request = PageRequest { position, prefix: Bytes::new(), page_bytes: 1 << 20, group: None };
    let page = replica.shard.walk(request, &lists.into(), &replica.view).unwrap().run().unwrap();
    page.changes.unpack().for_each(|it| mirror.apply(it));
    assert_eq!(mirror, Mirror::default());
}

#[test]
fn a_cursor_from_another_history_gets_a_reset_and_one_from_a_later_epoch_gets_nothing() {
    let history = |random: Option<u64>, key| {
        let mut replica = Replica::in_memory();
        replica.write(put("shared", 1));
        if let Some(random) = random {
            replica.propose(Command::start_epoch(EpochStart::drawn(Epoch(1), random))).unwrap();
        }
        replica.write(put(key, 1));
        replica
    };
    let (old, one, other) = (
        history(None, "lost"),
        history(Some(1 << 41), "one"),
        history(Some((1 << 41) + 9), "other"),
    );
    let (lists, mut cursor, mut mirror) = (ChangeLists::default(), Vec::new(), Mirror::default());
    for (replica, key) in [(&old, "lost"), (&one, "one"), (&other, "other"), (&one, "one")] {
        let pages = pages(replica, &lists, &mut cursor, "");
        pages.into_iter().flat_map(|it| it.changes.unpack()).for_each(|it| mirror.apply(it));
        assert_eq!(
            Vec::from_iter(mirror.partitions.values().flat_map(|it| it.keys.keys())),
            [key, "shared"]
        );
    }
    let request = PageRequest {
        position: Position::decode(ShardId(0), &cursor).unwrap(),
        prefix: Bytes::new(),
        page_bytes: 1,
        group: None,
    };
    assert_eq!(old.shard.walk(request, &lists.into(), &old.view).err(), Some(Error::NoQuorum));
}

#[test]
fn a_skip_resets_only_a_cursor_that_has_seen_lost_writes() {
    for (writes, lost) in [(0, 0), (1, 0), (1, 1)] {
        let (lists, mut cursor) = (ChangeLists::default(), Vec::new());
        let [mut ahead, mut replica] = [writes + lost, writes].map(|count| {
            let mut replica = Replica::in_memory();
            (0..count).for_each(|_| _ = replica.write(put("old", 1)));
            replica
        });
        ahead.checkpoint();
        pages(&ahead, &lists, &mut cursor, "");
        (0..2).for_each(|random| _ = replica.propose(Command::skip(random)).unwrap());
        replica.write(put("new", 1));
        let kinds = kinds(pages(&replica, &lists, &mut cursor, ""));
        let puts = kinds.iter().filter(|it| it.0 == Kind::Put).count();
        assert_eq!(puts, 1 + lost, "{kinds:?}");
        assert_eq!(matches!(kinds[0].0, Kind::Reset(_)), lost > 0);
    }
}

#[test]
fn a_stored_cursor_of_the_first_format_goes_on_in_the_middle_of_its_log() {
    let mut replica = Replica::in_memory();
    (0..3).for_each(|_| _ = replica.write(append(10)));
    replica.write(put("key", 10));
    let mut cursor = vec![1, 3, 0, 0, 0, 0, 6];
    codec::Encode::varint(&mut cursor, Token::of(b"room").0.into());
    cursor.extend(b"\x0a\x04room\x01\x03log\x03");
    let changes = kinds(pages(&replica, &ChangeLists::default(), &mut cursor, ""));
    assert!(matches!(changes[..], [(Kind::Put, 4), (Kind::Record(_), 3)]), "{changes:?}");
    assert_eq!(cursor, [2, 4, 1, 0, 0, 0, 0, 241, 165, 2, 172]);
}

#[test]
fn an_altered_cursor_neither_stops_a_node_nor_reaches_beyond_its_prefix() {
    let (mut replica, lists, mut dice) =
        (Replica::in_memory(), ChangeLists::default(), StdRng::seed_from_u64(1));
    for (room, number) in
        ["mine", "secret"].into_iter().flat_map(|room| (0..8).map(move |it| (room, it)))
    {
        write_to(&mut replica, room, append(1500));
        write_to(&mut replica, room, put(number, 1500));
    }
    for page in pages(&replica, &lists, &mut Vec::new(), "") {
        for changes in (0..3).cycle().take(1500) {
            let mut cursor = Vec::new();
            page.position.encode(ShardId(0), &mut cursor);
            cursor.truncate(cursor.len() - 4);
            (0..changes).for_each(|_| {
                *cursor.choose_mut(&mut dice).unwrap() =
                    dice.random::<u8>() >> dice.random_range(0..8)
            });
            // One of the first format has no checksum, and anybody can make one for the second.
            if cursor[0] != 1 {
                cursor.extend(crc32fast::hash(&cursor).to_le_bytes());
            }
            if Position::decode(ShardId(0), &cursor).is_ok() {
                let mut changes = pages(&replica, &lists, &mut cursor, "mine")
                    .into_iter()
                    .flat_map(|it| it.changes.unpack());
                assert!(changes.all(|it| it.partition != "secret"));
            }
        }
    }
}

/// One page from a stored cursor, as a consumer gets that connects anew for each. Returns whether it was the last.
fn resume(replica: &Replica<MemEngine>, cursor: &mut Vec<u8>, mirror: &mut Mirror) -> bool {
    let mut position = Position::decode(ShardId(0), &std::mem::take(cursor)).unwrap();
    position.rewind();
    let request = PageRequest { position, prefix: Bytes::new(), page_bytes: 4 << 10, group: None };
    let page = replica.shard.walk(request, &Arc::default(), &replica.view).unwrap().run().unwrap();
    assert!(
        page.changes.iter().map(|it| it.bytes()).sum::<usize>() < 12 << 10,
        "a page is too large"
    );
    page.changes.unpack().for_each(|it| mirror.apply(it));
    page.position.encode(ShardId(0), cursor);
    page.position.is_whole()
}

#[test]
fn a_walk_that_is_cut_short_after_every_page_ends_once_writes_have_stopped() {
    let (mut replica, mut cursor, mut mirror) =
        (Replica::in_memory(), Vec::new(), Mirror::default());
    // Each walk ends before the last one did, and so leaves one more part.
    for bytes in [10, 100, 300, 600, 1000, 1000] {
        resume(&replica, &mut cursor, &mut mirror);
        (0..100).for_each(|room| _ = write_to(&mut replica, room, put("key", bytes)));
    }
    assert!((0..40).any(|_| resume(&replica, &mut cursor, &mut mirror)), "it gets nowhere");
    assert_eq!(mirror.partitions.values().filter(|it| it.keys[&b"key"[..]].0 > 500).count(), 100);
}

#[test]
fn many_partitions_that_share_a_token_and_a_key_come_in_small_pages() {
    // In a name of 32 bytes, these make XXH3 ignore the last eight.
    let cancelling = b"----------------\xde\xd4\x6d\xe9\x83\x90\x97\xdb";
    let rooms = (0..50_u64).map(|it| Bytes::from([&cancelling[..], &it.to_be_bytes()].concat()));
    let (rooms, mut reference) = (Vec::from_iter(rooms), Reference::default());
    assert!(rooms.iter().all(|it| Token::of(it) == Token::of(&rooms[0])));
    let (mut replica, mut cursor, mut mirror) =
        (Replica::in_memory(), Vec::new(), Mirror::default());
    let (mut dice, lists) = (StdRng::seed_from_u64(1), Arc::default());
    let mut consumers = [0, 1].map(|seed| Consumer::new(seed, "", 4 << 10));
    for writes in [300].into_iter().chain([3; 100]) {
        for _ in 0..writes {
            let key = dice.random_range(0..3).to_string();
            let mutation = match dice.random_range(0..4) {
                0 => Mutation::Delete { key: key.into() },
                _ => put(key, 1000),
            };
            let partition = rooms.choose(&mut dice).unwrap().clone();
            let write = Write { partition, ..replica.new_write(replica.wall(), mutation) };
            replica.send(&write).unwrap();
            reference.data.run(&write).unwrap();
        }
        if (0..dice.random_range(0..80)).any(|_| resume(&replica, &mut cursor, &mut mirror)) {
            assert_eq!(mirror, reference.data.mirror());
        }
        for consumer in &mut consumers {
            consumer.stop_listening();
            (0..10).for_each(|_| {
                consumer.step((&replica.shard, &lists, &replica.view), || reference.data.mirror())
            });
        }
    }
    assert!((0..200).any(|_| resume(&replica, &mut cursor, &mut mirror)));
    assert_eq!(mirror, reference.data.mirror());
}

#[test]
fn a_cursor_with_any_bit_flipped_or_of_another_shard_is_refused() {
    let (mut replica, mut cursor) = (Replica::in_memory(), Vec::new());
    (0..9).for_each(|_| _ = replica.write(append(1000)));
    resume(&replica, &mut cursor, &mut Mirror::default());
    assert!(Position::decode(ShardId(0), &cursor).is_ok());
    assert!(Position::decode(ShardId(1), &cursor).is_err());
    for bit in 0..8 * cursor.len() {
        let mut flipped = cursor.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        assert!(Position::decode(ShardId(0), &flipped).is_err(), "bit {bit}");
    }
}

#[test]
fn a_stored_cursor_of_the_second_format_goes_on_in_the_middle_of_its_sweep() {
    let stored = [2, 9, 1, 5, 0, 12, 1, 0, 7, 1, 6, 40, 0, 0, 114, 208, 29, 56];
    let (mut position, mut again) = (Position::decode(ShardId(3), &stored).unwrap(), Vec::new());
    position.encode(ShardId(3), &mut again);
    assert_eq!(again, stored);
    position.rewind();
    assert!(position.is_sweeping() && !position.begins_sweep());
}

#[test]
fn a_page_has_only_so_many_edited_logs_since_each_is_a_read_of_its_own() {
    let mut replica = Replica::in_memory();
    for number in 0..600 {
        let log = Bytes::from(number.to_string());
        let append = Mutation::Append { log: log.clone(), record: "hi".into() };
        replica.write(append.clone());
        replica.write(append);
        replica.write(Mutation::Erase { log, position: replica.shard.counter() });
    }
    let position = Position::decode(ShardId(0), &[]).unwrap();
    let request =
        PageRequest { position, prefix: Bytes::new(), page_bytes: 512 << 10, group: None };
    let page =
        replica.shard.walk(request, &Default::default(), &replica.view).unwrap().run().unwrap();
    assert!((100..=256).contains(&page.changes.len()), "{}", page.changes.len());
}

fn page_for_a_group(replica: &Replica<MemEngine>, position: &mut Position) -> PackedChanges {
    let request = PageRequest {
        position: position.clone(),
        prefix: Bytes::new(),
        page_bytes: 4 << 10,
        group: Some(GroupView { log: Some(LOG) }),
    };
    let page = replica.shard.walk(request, &Arc::default(), &replica.view).unwrap().run().unwrap();
    *position = page.position;
    page.changes
}

/// Its records are shown at 1 to 200, below the counter at which the group was last whole.
fn group_amid_a_restored_log() -> (Replica<MemEngine>, Position) {
    let mut replica = Replica::in_memory();
    (0..300).for_each(|_| _ = replica.write(put("key", 1)));
    let mut position = Position::decode(ShardId(0), Position::FROM_NOW).unwrap();
    page_for_a_group(&replica, &mut position);
    let max_age = Some(Duration::from_secs(60));
    let begin = Restoring::Begin { trimmed_before: 0, max_age, past_shards: Bytes::new() };
    let restore = |replica: &mut Replica<MemEngine>, step| {
        let write = replica.new_write(replica.wall(), Mutation::restore(LOG, step));
        replica.send_in_format(7, &write).unwrap();
    };
    restore(&mut replica, begin);
    for position in 1..=200 {
        let (time, kind) = (replica.wall(), RecordKind::Data);
        let record = Record { position, time, kind, value: "hello".into() };
        restore(&mut replica, Restoring::Record(record));
    }
    position.rewind();
    page_for_a_group(&replica, &mut position);
    assert!(!position.is_whole());
    (replica, position)
}

#[test]
fn a_group_is_told_of_restored_records_that_expire_before_it_has_them() {
    let (mut replica, mut position) = group_amid_a_restored_log();
    replica.wait(Duration::from_secs(61));
    replica.propose(Command::tick()).unwrap();
    let mut changes = page_for_a_group(&replica, &mut position).unpack();
    assert!(changes.any(|it| (it.kind, it.version) == (Kind::Missed, 201)));
}

#[test]
fn a_group_is_told_of_restored_records_that_are_trimmed_before_it_has_them() {
    let (mut replica, position) = group_amid_a_restored_log();
    let trim = replica.new_write(replica.wall(), Mutation::Trim { log: LOG, before: 150 });
    let (command, mut told) = (replica.stamp(Command::write(&trim)), Vec::new());
    let mut note = |it: &Change| {
        let change = it.for_feed(&mut Copier::default()).unwrap();
        told.push((change.version, position.may_miss_by(&change, it.stored())));
    };
    while let Applied::Needs(fetch) = replica.shard.apply(&command, &replica.view, Some(&mut note))
    {
        replica.shard.supply(fetch.run().unwrap());
    }
    assert_eq!(told, [(150, true)]);
}

#[test]
fn a_group_whose_walks_are_cut_short_gets_each_record_once_or_is_told_that_it_has_gone() {
    for seed in 0..20 {
        let (mut replica, mut dice) = (Replica::in_memory(), StdRng::seed_from_u64(seed));
        let mut position = Position::decode(ShardId(0), &[]).unwrap();
        let (mut awaited, mut given) = (HashSet::new(), HashSet::new());
        for turn in 0.. {
            let appends = if turn < 60 { dice.random_range(0..80) } else { 0 };
            for _ in 0..appends {
                let room = dice.random_range(0..100);
                write_to(&mut replica, room, append(10));
                let position = replica.shard.standing().counter;
                awaited.insert((Bytes::from(room.to_string()), position));
                if dice.random_ratio(1, 5) && seed % 2 == 1 {
                    write_to(&mut replica, room, Mutation::Trim { log: LOG, before: position });
                }
            }
            if appends > 0 {
                position.rewind();
            } else if turn >= 60 && position.is_whole() {
                break;
            }
            for change in page_for_a_group(&replica, &mut position).unpack() {
                let (room, at) = (change.partition, change.version);
                match change.kind {
                    Kind::Record(_) => assert!(given.insert((room, at)), "seed {seed}: a repeat"),
                    Kind::Missed => awaited.retain(|it| it.0 != room || it.1 >= at),
                    _ => {}
                }
            }
        }
        assert!(awaited.is_subset(&given), "seed {seed}: a record has gone in silence");
    }
}

#[test]
fn after_a_recovery_a_group_from_now_gets_all_but_what_is_shown_to_precede_its_start() {
    let history = |appends| {
        let mut replica = Replica::in_memory();
        replica.propose(Command::leap(&Leap { term: 1, ..Leap::default() })).unwrap();
        let positions = Vec::from_iter((0..appends).map(|_| replica.write(append(10))));
        (replica, positions)
    };
    // The survivor has 100 records, and so lacks the last start.
    for (before_the_start, is_left_out) in [(40, true), (100, true), (120, false)] {
        let mut position = Position::decode(ShardId(0), Position::FROM_NOW_FOR_GOOD).unwrap();
        page_for_a_group(&history(before_the_start).0, &mut position);
        let (mut survivor, mut wanted) = history(100);
        wanted.drain(..if is_left_out { before_the_start } else { 0 });
        for epoch in 1..=2 {
            survivor
                .propose(Command::start_epoch(EpochStart::drawn(Epoch(epoch), 1 << 41)))
                .unwrap();
            wanted.push(survivor.write(append(10)));
            let mut changes = Vec::new();
            while changes.is_empty() || !position.is_whole() {
                let mut cursor = Vec::new();
                position.encode(ShardId(0), &mut cursor);
                position = Position::decode(ShardId(0), &cursor).unwrap();
                changes.extend(page_for_a_group(&survivor, &mut position).unpack());
            }
            assert!(matches!(changes[0].kind, Kind::Reset(_)));
            assert_eq!(Vec::from_iter(changes[1..].iter().map(|it| it.version)), wanted);
        }
    }
}

#[test]
fn a_cursor_with_a_start_keeps_its_bytes() {
    let mut replica = Replica::in_memory();
    (0..3).for_each(|_| _ = replica.write(append(10)));
    let (mut position, mut cursor) = (Position::decode(ShardId(0), &[6]).unwrap(), Vec::new());
    page_for_a_group(&replica, &mut position);
    position.encode(ShardId(0), &mut cursor);
    expect_test::expect_file!["../fixtures/v8/feed-position.hex"]
        .assert_eq(&format!("{:x}\n", Bytes::from(cursor)));
}
