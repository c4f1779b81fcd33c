//! Commands and chunks keep their bytes. See `docs/formats.md` before changing a fixture.

use std::time::Duration;

use bytes::Bytes;
use expect_test::expect_file;
use flotilla_shard::{Command, RestoreStep};
use flotilla_types::{Condition, Epoch, Guard, MaxAgeRule, MaxAgeRules, Mutation, Write};

use crate::replica::*;

fn hex(all: &[Bytes]) -> String {
    all.iter().map(|bytes| format!("{bytes:x}\n")).collect()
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
    let chunks = chunks(replica.shard.snapshot(&replica.view), 80);
    expect_file!["../fixtures/v3/chunks.hex"].assert_eq(&hex(&chunks));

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
    expect_file!["../fixtures/v3/commands.hex"].assert_eq(&hex(&stamped));
}
