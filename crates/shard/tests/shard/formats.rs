//! Commands and chunks keep their bytes. See `docs/internals/formats.md` before changing a fixture.

use std::time::Duration;

use bytes::Bytes;
use flotilla_shard::{Command, RestoreStep};
use flotilla_types::{
    Answer, Condition, Epoch, Guard, Item, MaxAgeRule, MaxAgeRules, Mutation, Query, Write,
};

use crate::replica::*;

pub fn hex(all: &[Bytes]) -> String {
    all.iter().map(|bytes| format!("{bytes:x}\n")).collect()
}

fn unhex(lines: &str) -> Vec<Bytes> {
    let byte = |digits: &[u8]| u8::from_str_radix(str::from_utf8(digits).unwrap(), 16).unwrap();
    lines.lines().map(|line| line.as_bytes().chunks(2).map(byte).collect()).collect()
}

/// An old log must lead to the very state that it led to, or replicas would differ.
#[test]
fn commands_of_formats_3_and_4_replay_to_exactly_their_old_chunks() {
    let fixtures = [
        (include_str!("../fixtures/v3/commands.hex"), include_str!("../fixtures/v3/chunks.hex")),
        (include_str!("../fixtures/v4/commands.hex"), include_str!("../fixtures/v4/chunks.hex")),
    ];
    for (commands, expected) in fixtures {
        let (mut replica, commands) = (Replica::in_memory(), unhex(commands));
        // The chunks were made from the first six, with no time between them.
        for command in &commands[..6] {
            _ = replica.apply(&[&command[..1], &[0; 4], &command[5..]].concat().into());
        }
        assert_eq!(hex(&chunks(replica.shard.snapshot(&replica.view), 80)), expected);

        let mut installed = Replica::in_memory();
        installed.install(&unhex(expected)).unwrap();
        for replica in [&mut replica, &mut installed] {
            let get = Query::Get { partition: ROOM, key: "key".into() };
            let item = Item::new("key".into(), vec![7; 2].into(), 2);
            assert_eq!(replica.read(get), Answer::Item(Some(item)));
            assert_eq!(replica.positions(), [1, 6, 7]);
        }
        // The twelfth holds no real chunk.
        for command in commands[6..11].iter().chain(&commands[12..]) {
            assert!(replica.try_apply(command).is_ok());
        }
    }
}

#[test]
fn a_guard_on_a_number_keeps_its_bytes() {
    let mut replica = Replica::in_memory();
    let minus_two = b"\xfe\xff\xff\xff\xff\xff\xff\xff\xff\x01";
    for (bound, number) in [(300, &b"\xac\x02"[..]), (-2, minus_two)] {
        let mut write = replica.new_write(START, append(1));
        write.guards.push(Guard { key: "at".into(), condition: Condition::Below(bound) });
        let guards = [b"\x01\x02at\x04", number].concat();
        let command = replica.stamp(Command::write(&write));
        assert!(command.windows(guards.len()).any(|it| it == guards), "{command:?}");
    }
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
    assert_eq!(
        hex(&chunks(replica.shard.snapshot(&replica.view), 80)),
        include_str!("../fixtures/v5/chunks.hex")
    );

    replica.now = START + Duration::from_secs(5);
    commands.push(Command::tick());
    commands.push(Command::jump(300, Epoch(0)));
    commands.push(Command::start_epoch_after_loss(Epoch(2).into()));
    let finish = RestoreStep::Finish { chunks: 1 };
    let steps =
        [RestoreStep::Ask, RestoreStep::Claim(Epoch(1)), RestoreStep::Chunk(b"chunk"), finish];
    commands.extend(steps.map(|step| Command::restore(7, step)));
    let stamped: Vec<_> =
        commands.into_iter().map(|it| it.stamp(stamp(Duration::from_secs(5), START))).collect();
    assert_eq!(hex(&stamped), include_str!("../fixtures/v5/commands.hex"));
}

#[test]
fn a_write_of_format_3_is_not_run_again_by_a_retry_in_a_later_format() {
    for (move_state, retries_first) in MOVES.into_iter().flat_map(|it| [(it, true), (it, false)]) {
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
                let outcome =
                    if is_old { replica.send_in_format(3, &write) } else { replica.send(&write) };
                done.push((write, outcome));
            }
            move_state(&mut replica);
            retry_all(&mut replica, &done);
            assert_eq!(replica.positions().len(), done.len());
        }
    }
}
