//! Commands and chunks come from other nodes, so no bytes may make a shard panic, then or later.

use std::time::Duration;

use bytes::Bytes;
use flotilla_shard::{Applied, Command, MemEngine, Shard, Slot, is_intact, reseal};
use flotilla_types::limits::{BATCH_OPERATIONS, NAME_BYTES, VALUE_BYTES};
use flotilla_types::{
    Condition, Guard, LogRange, MaxAgeRule, MaxAgeRules, Mutation, Query, Token, Write,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};

use crate::replica::*;

/// A replica that has applied every kind of mutation, and the write that did it.
fn with_some_of_everything() -> (Replica<MemEngine>, Write) {
    let mut replica = Replica::in_memory();
    replica.write(Mutation::DropPartition);
    replica.write(append(2));
    let erased = replica.write(append(2));
    replica.propose(set_rules(1)).unwrap();
    replica.now = replica.now + Duration::from_secs(1);
    replica.propose(set_rules(2)).unwrap();
    let mut write = replica.new_write(START, put("key", 2));
    write.guards.push(Guard { key: "other".into(), condition: Condition::Absent });
    write.guards.push(Guard { key: LOG, condition: Condition::LogEndsAt(erased) });
    write.mutations.extend([
        Mutation::PutWithTtl {
            key: "brief".into(),
            value: "7".into(),
            ttl: Duration::from_secs(7),
        },
        Mutation::Erase { log: LOG, position: erased },
        Mutation::DropKeys { prefix: "o".into() },
        Mutation::DropLog { log: "other".into() },
        Mutation::Increment { key: "count".into(), delta: 3 },
        Mutation::Delete { key: "other".into() },
        Mutation::Trim { log: LOG, before: 3 },
        Mutation::SetMaxAge { log: LOG, max_age: Some(Duration::from_secs(1)) },
        append(2),
    ]);
    replica.send(&write).unwrap();
    (replica, write)
}

/// Each version raises the age, which leaves the one before to be remembered.
fn set_rules(version: u64) -> Command {
    let rule =
        |log, ms| MaxAgeRule { prefix: "ro".into(), log, max_age: Duration::from_millis(ms) };
    let rules = vec![rule(None, 500 * version), rule(Some(LOG), 9000)];
    Command::set_max_ages(&MaxAgeRules { version, rules })
}

/// Uses all of the state, before and after a trip through the engine and through a snapshot.
fn exercise(mut replica: Replica<MemEngine>, write: &Write) {
    for _ in 0..2 {
        let ranges =
            [LogRange::LATEST, LogRange::From(0), LogRange::Before(4), LogRange::Since(START)];
        let queries = [
            Query::Get { partition: ROOM, key: "key".into() },
            Query::Scan { partition: ROOM, start: Bytes::new(), end: None, limit: 0 },
            Query::ListLogs { partition: ROOM, after: None, limit: 0 },
            Query::ListPartitions { prefixes: vec![Bytes::new()], cursor: Bytes::new(), limit: 0 },
        ];
        let queries = queries.into_iter().chain(ranges.map(|range| read_log(range, 9)));
        let reads = queries.map(|query| replica.shard.read(query, &replica.view));
        // A mangled header may leave the partition to another shard.
        reads.filter(Result::is_ok).for_each(|read| _ = finish(read).unwrap());
        _ = replica.send(write);
        _ = replica.send(&Write { id: request_id(START, 99), ..write.clone() });
        replica.now = replica.now + Duration::from_secs(5);
        _ = replica.propose(Command::tick());
        let mut copy = Shard::new(Slot(2));
        for chunk in chunks(replica.shard.snapshot(&replica.view), 50) {
            copy.install(&chunk, &MemEngine::new()).unwrap();
        }
        replica.reload();
    }
}

fn edits() -> impl Strategy<Value = Vec<(Index, Vec<u8>, usize)>> {
    let byte = prop_oneof![0..8u8, Just(0xff), any::<u8>()];
    let huge_number = Just([[0xff; 9].as_slice(), &[1]].concat());
    vec((any::<Index>(), prop_oneof![4 => vec(byte, 0..3), 1 => huge_number], 0..3usize), 1..3)
}

fn mangle(bytes: &[u8], edits: Vec<(Index, Vec<u8>, usize)>) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for (at, inserted, removed) in edits {
        let at = at.index(bytes.len());
        bytes.splice(at..bytes.len().min(at + removed), inserted);
    }
    bytes
}

/// Writes on and just beyond each limit.
fn extreme_writes() -> impl Strategy<Value = Write> {
    let name = || select(&[0, 127, 128, NAME_BYTES, NAME_BYTES + 1][..]).prop_map(zeros);
    let value = || select(&[0, 128, VALUE_BYTES, VALUE_BYTES + 1][..]).prop_map(zeros);
    let number = || select(&[0, 1, 1 << 63, u64::MAX][..]);
    let count =
        || select(&[0, 1, 2, BATCH_OPERATIONS - 1, BATCH_OPERATIONS, BATCH_OPERATIONS + 1][..]);
    let age = select(&[None, Some(Duration::ZERO), Some(Duration::MAX)][..]);
    let mutation = prop_oneof![
        (name(), value()).prop_map(|(key, value)| Mutation::Put { key, value }),
        name().prop_map(|key| Mutation::Delete { key }),
        (name(), number()).prop_map(|(key, n)| Mutation::Increment { key, delta: n as i64 }),
        (name(), value()).prop_map(|(log, record)| Mutation::Append { log, record }),
        (name(), number()).prop_map(|(log, before)| Mutation::Trim { log, before }),
        (name(), age).prop_map(|(log, max_age)| Mutation::SetMaxAge { log, max_age }),
        (name(), value(), select(&[Duration::ZERO, Duration::MAX][..]))
            .prop_map(|(key, value, ttl)| Mutation::PutWithTtl { key, value, ttl }),
        (name(), number()).prop_map(|(log, position)| Mutation::Erase { log, position }),
        name().prop_map(|log| Mutation::DropLog { log }),
        name().prop_map(|prefix| Mutation::DropKeys { prefix }),
        Just(Mutation::DropPartition),
    ];
    let condition = prop_oneof![
        Just(Condition::Absent),
        Just(Condition::Exists),
        number().prop_map(|it| Condition::Below(it as i64)),
        number().prop_map(Condition::Version),
        number().prop_map(Condition::LogEndsAt)
    ];
    let guard = (name(), condition).prop_map(|(key, condition)| Guard { key, condition });
    (name(), guard, count(), mutation, count()).prop_map(
        |(partition, guard, guards, mutation, mutations)| Write {
            id: request_id(START, 1),
            partition,
            guards: vec![guard; guards],
            mutations: vec![mutation; mutations].into(),
        },
    )
}

fn zeros(length: usize) -> Bytes {
    vec![0; length].into()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(ProptestConfig::default().cases * 4))]

    /// Otherwise a client could stop every replica of a shard.
    #[test]
    fn every_write_that_a_node_accepts_can_be_decoded(write in extreme_writes()) {
        if write.validate().is_ok() {
            let mut replica = Replica::in_memory();
            let command = replica.stamp(Command::write(&write));
            prop_assert!(replica.try_apply(&command).is_ok());
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(ProptestConfig::default().cases * 20))]

    #[test]
    fn a_mangled_command_does_no_harm(of_rules: bool, edits in edits()) {
        let (mut replica, write) = with_some_of_everything();
        replica.now = replica.now + Duration::from_secs(5);
        let command = match of_rules {
            true => set_rules(9),
            false => Command::write(&Write { id: request_id(START, 98), ..write.clone() }),
        };
        let command = command.stamp(stamp(Duration::from_secs(5), replica.now));
        let digest = |it: &mut Replica<_>| it.shard.snapshot(&it.view).digest().unwrap();
        let before = digest(&mut replica);
        let mut command = mangle(&command, edits);
        reseal(&mut command);
        if !is_intact(&command) {
            let applied = replica.shard.apply(&command, &replica.view, None);
            assert!(matches!(applied, Applied::Needs(_)), "{applied:?}");
            assert_eq!(digest(&mut replica), before);
        } else if replica.try_apply(&command.into()).is_err() {
            assert_eq!(digest(&mut replica), before);
        }
        exercise(replica, &write);
    }

    #[test]
    fn a_mangled_chunk_with_a_good_checksum_does_no_harm(edits in edits()) {
        let (mut sender, write) = with_some_of_everything();
        let chunk = chunks(sender.shard.snapshot(&sender.view), usize::MAX).remove(0);
        let mut chunk = mangle(&chunk[..chunk.len() - 4], edits);
        chunk.extend(crc32fast::hash(&chunk).to_le_bytes());
        let mut receiver = Replica::in_memory();
        match receiver.install(&[chunk.clone().into()]) {
            Ok(()) => exercise(receiver, &write),
            Err(_) => assert!(flotilla_shard::check_chunk(&chunk, 0).is_err()),
        }
    }
}

#[test]
fn chunks_that_are_damaged_missing_or_repeated_are_refused() {
    let (mut sender, _) = with_some_of_everything();
    let chunks = chunks(sender.shard.snapshot(&sender.view), 1);
    let mut shard = Shard::new(Slot(2));
    for (number, chunk) in chunks.iter().enumerate() {
        for at in 0..chunk.len() {
            let mut flipped = chunk.to_vec();
            flipped[at] ^= 1;
            assert!(shard.receive(&flipped).is_err());
            assert!(shard.receive(&chunk.slice(..at)).is_err());
        }
        assert!(chunks.get(number + 1).is_none_or(|next| shard.receive(next).is_err()));
        shard.receive(chunk).unwrap();
        assert!(shard.receive(chunk).is_err());
    }
}

/// Its first record, at position 1, would be born trimmed.
#[test]
fn a_chunk_with_a_trim_mark_beyond_the_next_position_is_refused() {
    let mut empty = Replica::in_memory();
    let chunk = chunks(empty.shard.snapshot(&empty.view), 1).remove(0);
    for mark in [1, 2] {
        let key = [&Token::of(b"p").0.to_be_bytes()[..], b"\x01p\x01\x01l"].concat();
        let state = [6, 0, mark, 0, 0, 0, 0];
        let mut chunk = [&chunk[..chunk.len() - 4], &[5, 9], &key, &state].concat();
        chunk.extend(crc32fast::hash(&chunk).to_le_bytes());
        assert_eq!(Replica::in_memory().install(&[chunk.into()]).is_ok(), mark == 1);
    }
}
