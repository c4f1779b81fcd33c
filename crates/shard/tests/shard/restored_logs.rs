//! Logs whose records were restored at their old positions. The model has the rest.

use bytes::Bytes;
use flotilla_shard::{Command, Contents, ContentsReader, MemEngine, check_chunk};
use flotilla_types::*;

use crate::formats::hex;
use crate::replica::*;

fn command(shard: &mut Replica<MemEngine>, mutation: Mutation) -> Command {
    Command::write(&shard.new_write(START, mutation)).in_format(|| FormatVersion::V7)
}

pub fn write(shard: &mut Replica<MemEngine>, mutation: Mutation) -> Outcome {
    let command = command(shard, mutation);
    shard.propose(command)
}

pub fn begin(trimmed_before: u64) -> Mutation {
    Mutation::restore(
        LOG,
        Restoring::Begin { trimmed_before, max_age: None, past_shards: Bytes::new() },
    )
}

pub fn record(position: u64, kind: RecordKind) -> Mutation {
    let value = if kind == RecordKind::Data { "old".into() } else { Bytes::new() };
    Mutation::restore(
        LOG,
        Restoring::Record(Record { position, time: WallTime(1000), kind, value }),
    )
}

pub fn pass(counter: u64) -> Mutation {
    Mutation::restore("", Restoring::PassCounter { counter, random: 7 })
}

/// As `restore --partition` reads the room from a backup.
pub fn back_up(shard: &mut Replica<MemEngine>) -> Contents {
    let mut reader = ContentsReader::new(ROOM);
    chunks(shard.shard.snapshot(&shard.view), 300).iter().for_each(|it| reader.take(it).unwrap());
    reader.finish()
}

pub fn drop_and_restore(shard: &mut Replica<MemEngine>, backup: &Contents) {
    let past_shards = backup.past_shards.clone();
    let room = Restoring::Begin { trimmed_before: 0, max_age: None, past_shards };
    let records = backup.logs[&LOG].records.iter().map(|it| record(it.position, it.kind));
    let first = [
        Mutation::DropPartition,
        pass(backup.counter),
        Mutation::restore(RESTORE_KEY, room),
        begin(0),
    ];
    first.into_iter().chain(records).for_each(|step| _ = write(shard, step).unwrap());
}

#[test]
fn a_log_takes_positions_of_a_shard_that_was_far_ahead_only_once_its_own_has_passed_them() {
    const THEIRS: u64 = 5 << 40;
    for move_it in MOVES {
        let mut shard = Replica::in_memory();
        write(&mut shard, begin(0)).unwrap();
        assert_eq!(write(&mut shard, record(THEIRS, RecordKind::Data)), Err(Error::TimeOutOfOrder));
        let steps =
            [pass(THEIRS), begin(0), record(9, RecordKind::Data), record(THEIRS, RecordKind::Data)];
        steps.into_iter().for_each(|it| _ = write(&mut shard, it).unwrap());
        move_it(&mut shard);
        let new = write(&mut shard, append(1)).unwrap()[0].version;
        assert_eq!(shard.positions(), [9, THEIRS, new]);
        for (cursor, count) in [(9, 3), (1 << 39, 2), (THEIRS, 2), (THEIRS + 1, 1)] {
            let Answer::Log(page) = shard.read(read_log(LogRange::From(cursor), 0)) else {
                panic!()
            };
            assert_eq!((page.records.len(), page.trimmed_before), (count, None), "from {cursor}");
        }
    }
}

#[test]
fn in_format_7_no_value_moves_a_shards_numbers() {
    let mut shard = Replica::in_memory();
    let claim = Mutation::Put { key: RESTORE_KEY, value: "1 0 0 5000 9".into() };
    let guards = vec![Guard { key: RESTORE_KEY, condition: Condition::Absent }];
    let claim = Write { guards, ..shard.new_write(START, claim) };
    shard.send_in_format(7, &claim).unwrap();
    assert_eq!(shard.shard.counter(), 1);
}

#[test]
fn a_restores_commands_and_chunks_keep_their_bytes() {
    let (mut shard, mut stamped) = (Replica::in_memory(), Vec::new());
    (0..9).for_each(|_| _ = write(&mut shard, append(1)).unwrap());
    for mutation in [
        pass(9),
        begin(2),
        record(2, RecordKind::Data),
        record(3, RecordKind::Erased),
        record(5, RecordKind::Erasure(3)),
        record(7, RecordKind::Replacement(2)),
        Mutation::Replace { log: LOG, position: 2, record: "new".into() },
    ] {
        let command = command(&mut shard, mutation);
        stamped.push(shard.stamp(command));
        shard.apply(stamped.last().unwrap()).unwrap();
    }
    let chunks = chunks(shard.shard.snapshot(&shard.view), usize::MAX);
    assert_eq!(check_chunk(&chunks[0], 0), Ok(FormatVersion::V7));
    assert_eq!(hex(&[stamped, chunks].concat()), include_str!("../fixtures/v7/restored-log.hex"));
}
