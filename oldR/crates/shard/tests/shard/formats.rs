//! Commands and chunks keep their bytes. See `docs/formats.md` before changing a fixture.

use std::time::Duration;

use bytes::Bytes;
use expect_test::expect_file;
use flotilla_shard::{Command, MemEngine, RestoreStep};
use flotilla_types::{Condition, Epoch, Guard, MaxAgeRule, MaxAgeRules, Mutation, Write};

use crate::replica::*;

fn hex(all: &[Bytes]) -> String {
    all.iter().map(|bytes| format!("{bytes:x}\n")).collect()
}

/// Only the kind of a write differs.
fn of_format_3(command: &Bytes) -> Bytes {
    [&[if command[0] == 5 { 1 } else { command[0] }], &command[1..]].concat().into()
}

#[test]
fn commands_and_chunks_keep_their_bytes() {
    let mut replica = Replica::in_memory();
    let mut write = replica.new_write(START, append(2));
    write.guards.push(Guard { key: "absent".into(), condition: Condition::Absent });
    write.mutations.extend([
        put("key", 2),
        Mutation::Delete { key: "gone".into() },
        Mutation::Increment { key: "count".into(), delta: -3 },
        Mutation::Trim { log: LOG, before: 1 },
        Mutation::SetMaxAge { log: LOG, max_age: Some(Duration::from_secs(1)) },
    ]);
    let mut refused = replica.new_write(START, put("key", 1));
    refused.guards.push(Guard { key: "key".into(), condition: Condition::Version(9) });
    let plain = replica.new_write(START, append(1));
    let mut rest = replica.new_write(START, Mutation::Erase { log: LOG, position: 1 });
    rest.guards.push(Guard { key: "key".into(), condition: Condition::Exists });
    rest.guards.push(Guard { key: LOG, condition: Condition::LogEndsAt(6) });
    rest.mutations.extend([
        Mutation::PutWithTtl {
            key: "brief".into(),
            value: "v".into(),
            ttl: Duration::from_secs(9),
        },
        Mutation::DropLog { log: "old".into() },
        Mutation::DropKeys { prefix: "co".into() },
    ]);
    let drop =
        Write { partition: "closed".into(), ..replica.new_write(START, Mutation::DropPartition) };
    let mut commands = Vec::from([&write, &refused, &plain, &rest, &drop].map(Command::write));
    let rule = MaxAgeRule { prefix: "ro".into(), log: Some(LOG), max_age: Duration::from_secs(60) };
    commands.push(Command::set_max_ages(&MaxAgeRules { version: 4, rules: vec![rule] }));
    commands.iter().for_each(|command| _ = replica.propose(command.clone()));
    expect_file!["../fixtures/v4/chunks.hex"]
        .assert_eq(&hex(&chunks(replica.shard.snapshot(&replica.view), 80)));

    // An old log must lead to the very state that it led to, or replicas would differ.
    let mut old = Replica::in_memory();
    for command in &commands {
        let stamped = old.stamp(command.clone());
        _ = old.apply(&of_format_3(&stamped));
    }
    let chunks = chunks(old.shard.snapshot(&old.view), 80);
    assert_eq!(hex(&chunks), include_str!("../fixtures/v3/chunks.hex"));

    replica.now = START + Duration::from_secs(5);
    commands.push(Command::tick());
    commands.push(Command::jump(300, Epoch(0)));
    commands.push(Command::begin_epoch(Epoch(2)));
    let finish = RestoreStep::Finish { chunks: 1 };
    let steps =
        [RestoreStep::Ask, RestoreStep::Claim(Epoch(1)), RestoreStep::Chunk(b"chunk"), finish];
    commands.extend(steps.map(|step| Command::restore(7, step)));
    let stamped: Vec<_> =
        commands.into_iter().map(|it| it.stamp(stamp(Duration::from_secs(5), START))).collect();
    expect_file!["../fixtures/v4/commands.hex"].assert_eq(&hex(&stamped));
    let old: Vec<_> = stamped.iter().map(of_format_3).collect();
    assert_eq!(hex(&old), include_str!("../fixtures/v3/commands.hex"));
}

#[test]
fn a_write_of_format_3_is_not_run_again_by_a_retry_in_format_4() {
    let moves: [fn(&mut Replica<MemEngine>); 4] = [
        |_| {},
        Replica::reload,
        |replica| {
            let mut copy = Replica::in_memory();
            let chunks = chunks(replica.shard.snapshot(&replica.view), 80);
            chunks.iter().for_each(|chunk| copy.shard.install(chunk).unwrap());
            (replica.engine, replica.view, replica.shard) = (copy.engine, copy.view, copy.shard);
        },
        |replica| {
            let mut copy = Replica::in_memory();
            let chunks = chunks(replica.shard.snapshot(&replica.view), 80);
            let loads = chunks.iter().map(|chunk| RestoreStep::Chunk(chunk));
            let finish = RestoreStep::Finish { chunks: chunks.len() as u32 };
            for step in [RestoreStep::Claim(Epoch(32))].into_iter().chain(loads).chain([finish]) {
                copy.propose(Command::restore(7, step)).unwrap();
            }
            (replica.engine, replica.view, replica.shard) = (copy.engine, copy.view, copy.shard);
        },
    ];
    for (move_state, retries_first) in moves.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let (mut replica, mut done) = (Replica::in_memory(), Vec::new());
        // Old and new writes take turns, with dates before, among and after the first ones.
        let rounds = [(true, [10, 20]), (false, [30, 15]), (true, [40, 30]), (false, [5, 20])];
        for (is_old, seconds) in rounds {
            let retry_all = |replica: &mut Replica<_>, done: &[(Write, Outcome)]| {
                done.iter().for_each(|(write, first)| assert_eq!(replica.send(write), *first));
            };
            if retries_first {
                retry_all(&mut replica, &done);
            }
            for second in seconds {
                let write = replica.new_write(START + Duration::from_secs(second), append(1));
                let stamped = replica.stamp(Command::write(&write));
                let outcome = replica.apply(&if is_old { of_format_3(&stamped) } else { stamped });
                done.push((write, outcome));
            }
            move_state(&mut replica);
            retry_all(&mut replica, &done);
            assert_eq!(replica.positions().len(), done.len());
        }
    }
}
