//! Random histories over so few names that they collide all the time.

use std::time::Duration;

use bytes::Bytes;
use flotilla_types::{
    Condition, Guard, LogRange, MaxAgeRule, Mutation, Query, Record, RecordKind, Restoring,
    WallTime,
};
use proptest::collection::{btree_map, vec};
use proptest::option;
use proptest::prelude::*;
use proptest::sample::{Index, select};

/// The shard holds the tokens from that of `""` to that of `"a"`, and so every partition but this.
pub const ELSEWHERE: &[u8] = b"away";

#[derive(Clone, Debug)]
pub enum Step {
    /// Sent `times` over, each under a new id from a clock that is `skew_ms` off.
    Write {
        batch: Batch,
        skew_ms: i64,
        times: usize,
    },
    Retry(Index),
    /// An earlier write is sent with the id of what may be another.
    Reuse(Index, Index),
    /// An earlier write, with its id, is sent to what may be another partition.
    Resend(Index, Bytes),
    Wait {
        ms: u32,
    },
    /// From now on the servers' and the clients' clocks are off by this much.
    SetClock {
        error_ms: i64,
    },
    Chores,
    Jump(u64),
    /// The list's version is this far above the shard's.
    SetMaxAges {
        newer_by: u64,
        rules: Vec<MaxAgeRule>,
    },
    /// For a list whose version is this far above the shard's.
    StopMaxAges {
        newer_by: u64,
    },
    Read(Query),
    /// Its lookup, if it needs one, runs only with the next `RunLookups`.
    ReadLater(Query),
    /// From about the time of one of the log's records.
    ReadSince {
        partition: Bytes,
        log: Bytes,
        record: Index,
        offset_ms: i64,
        limit: u32,
    },
    ListPartitions {
        prefixes: Vec<Bytes>,
        limit: u32,
    },
    /// Notes what the partition's logs hold.
    BackUp(Bytes),
    /// Gives the partition's logs what was last noted, whatever they hold. Only so many steps are taken at once.
    Restore(Bytes, usize),
    /// Takes so many more.
    RestoreMore(usize),
    Disturb(Disturbance),
    /// Between the next `Needs` and its supply.
    CheckpointDuringFetch,
}

#[derive(Clone, Debug)]
pub struct Batch {
    pub partition: Bytes,
    pub guards: Vec<Guard>,
    /// Whether guards are replaced by ones that hold, and edits aimed at records.
    pub informed: bool,
    pub mutations: Vec<Mutation>,
}

/// Something that happens to one replica only, and must never show.
#[derive(Clone, Copy, Debug)]
pub enum Disturbance {
    /// The next of freezing, committing and saying so.
    AdvanceCheckpoint,
    /// Commits what is frozen, while the shard goes on with the view before.
    CommitUnheard,
    Restart,
    TakeSnapshot,
    InstallSnapshot {
        chunk_bytes: usize,
        checkpoint_every: usize,
    },
    RunLookups,
}

pub fn history() -> impl Strategy<Value = Vec<Step>> {
    let skew_ms = prop_oneof![8 => Just(0), 2 => -3_000..300i64, 1 => -40_000..60_000i64];
    let times = prop_oneof![30 => Just(1), 1 => 60..150usize];
    let write = (batch(), skew_ms, times);
    let wait_ms =
        prop_oneof![5 => 0..5u32, 5 => 0..4_000u32, 5 => 0..20_000u32, 1 => 0..9_000_000u32];
    let error_ms =
        prop_oneof![Just(0), -1_000..1_000i64, -200_000..200_000i64, -1i64 << 40..1 << 40];
    let step = prop_oneof![
        30 => write.prop_map(|(batch, skew_ms, times)| Step::Write { batch, skew_ms, times }),
        4 => restoring().prop_map(|batch| Step::Write { batch, skew_ms: 0, times: 1 }),
        2 => partition().prop_map(Step::BackUp),
        2 => (partition(), 1..400usize).prop_map(|(to, steps)| Step::Restore(to, steps)),
        2 => (1..400usize).prop_map(Step::RestoreMore),
        10 => any::<Index>().prop_map(Step::Retry),
        4 => any::<(Index, Index)>().prop_map(|(write, id)| Step::Reuse(write, id)),
        4 => (any::<Index>(), partition()).prop_map(|(index, to)| Step::Resend(index, to)),
        8 => wait_ms.prop_map(|ms| Step::Wait { ms }),
        3 => error_ms.prop_map(|error_ms| Step::SetClock { error_ms }),
        3 => Just(Step::Chores),
        1 => (0..20u64).prop_map(Step::Jump),
        2 => (0..3u64).prop_map(|newer_by| Step::StopMaxAges { newer_by }),
        3 => (0..3u64, rules()).prop_map(|(newer_by, rules)| Step::SetMaxAges { newer_by, rules }),
        6 => (partition(), log(), any::<Index>(), -1..2i64, limit()).prop_map(
            |(partition, log, record, offset_ms, limit)| {
                Step::ReadSince { partition, log, record, offset_ms, limit }
            }
        ),
        3 => (prop_oneof![Just(vec![Bytes::new()]), vec(partition(), 1..3)], limit())
            .prop_map(|(prefixes, limit)| Step::ListPartitions { prefixes, limit }),
        30 => query().prop_map(Step::Read),
        25 => disturbance().prop_map(Step::Disturb),
        3 => Just(Step::CheckpointDuringFetch),
    ];
    vec(step, 0..250)
}

/// With many more checkpoints, and reads of what the row cache holds.
pub fn cached_history() -> impl Strategy<Value = Vec<Step>> {
    let range = LogRange::LATEST;
    let cached = || {
        prop_oneof![
            (partition(), name()).prop_map(|(partition, key)| Query::Get { partition, key }),
            (partition(), log(), select(&[2, 10][..])).prop_map(move |(partition, log, limit)| {
                Query::Read { partition, log, range, limit }
            }),
            (partition(), log(), select(&[2, 10][..])).prop_map(move |(partition, log, limit)| {
                Query::ReadLog { partition, log, range, limit, edits: true }
            }),
        ]
    };
    let extra = prop_oneof![
        6 => cached().prop_map(Step::Read),
        3 => cached().prop_map(Step::ReadLater),
        4 => Just(Step::Disturb(Disturbance::AdvanceCheckpoint)),
        1 => Just(Step::Disturb(Disturbance::CommitUnheard)),
        1 => Just(Step::Disturb(Disturbance::RunLookups)),
    ];
    (history(), vec(extra, 500)).prop_map(|(steps, extra)| {
        let mixed = steps.into_iter().zip(extra.chunks(2));
        mixed.flat_map(|(step, extra)| [step].into_iter().chain(extra.to_vec())).collect()
    })
}

/// With one room restored again and again, and its records edited and trimmed by their positions.
pub fn restored_history() -> impl Strategy<Value = Vec<Step>> {
    let (room, log) = (|| Bytes::from_static(b"a"), || Bytes::from_static(b"a"));
    let edit = (0..100u64, value(), 0..8).prop_map(move |(position, record, kind)| match kind {
        0 => Mutation::Trim { log: log(), before: position },
        1..4 => Mutation::Erase { log: log(), position },
        _ => Mutation::Replace { log: log(), position, record },
    });
    let write = move |mutation| {
        let batch = Batch {
            partition: room(),
            guards: Vec::new(),
            informed: true,
            mutations: vec![mutation],
        };
        Step::Write { batch, skew_ms: 0, times: 1 }
    };
    let extra = prop_oneof![
        1 => Just(Step::BackUp(room())),
        1 => Just(Step::Restore(room(), 399)),
        5 => edit.prop_map(write),
    ];
    (history(), vec(option::weighted(0.5, extra), 250)).prop_map(|(steps, extra)| {
        steps
            .into_iter()
            .zip(extra)
            .flat_map(|(step, extra)| [step].into_iter().chain(extra))
            .collect()
    })
}

fn disturbance() -> impl Strategy<Value = Disturbance> {
    let install = (select(&[1, 300, 1 << 20][..]), 1..20usize);
    prop_oneof![
        16 => Just(Disturbance::AdvanceCheckpoint),
        1 => Just(Disturbance::Restart),
        2 => Just(Disturbance::TakeSnapshot),
        2 => install.prop_map(|(chunk_bytes, checkpoint_every)| {
            Disturbance::InstallSnapshot { chunk_bytes, checkpoint_every }
        }),
        1 => Just(Disturbance::RunLookups),
    ]
}

fn batch() -> impl Strategy<Value = Batch> {
    let of_a_key = prop_oneof![
        Just(Condition::Absent),
        Just(Condition::Exists),
        position().prop_map(Condition::Version),
        select(&[i64::MIN, -12, -11, 0, 1, 5, 6, i64::MAX][..]).prop_map(Condition::Below)
    ];
    let guard = prop_oneof![(name(), of_a_key), (log(), position().prop_map(Condition::LogEndsAt))];
    let guard = guard.prop_map(|(key, condition)| Guard { key, condition });
    let guards = prop_oneof![3 => Just(Vec::new()), 1 => vec(guard, 1..3)];
    let mutations = prop_oneof![vec(mutation(), 1), vec(mutation(), 1..6)];
    (partition(), guards, any::<bool>(), mutations).prop_map(
        |(partition, guards, informed, mutations)| Batch { partition, guards, informed, mutations },
    )
}

/// Steps that no backup need have. If it is informed, a record's position counts from the first that is free.
fn restoring() -> impl Strategy<Value = Batch> {
    let kinds = [RecordKind::Erased, RecordKind::Erasure(0), RecordKind::Replacement(0)];
    let content = prop_oneof![
        6 => value().prop_map(|value| (RecordKind::Data, value)),
        1 => select(kinds.to_vec()).prop_map(|kind| (kind, Bytes::new())),
    ];
    let step = prop_oneof![
        1 => (prop_oneof![3 => 0..3u64, 1 => position()], option::weighted(0.2, age()))
            .prop_map(|(trimmed_before, max_age)| Restoring::Begin { trimmed_before, max_age, past_shards: Bytes::new() }),
        4 => (prop_oneof![6 => 1..4u64, 1 => 1..800u64], content).prop_map(|(position, (kind, value))| {
            Restoring::Record(Record { position, time: WallTime(1), kind, value })
        }),
    ];
    let mutations = vec((log(), step).prop_map(|(log, step)| Mutation::restore(log, step)), 1..4);
    (partition(), proptest::bool::weighted(0.8), mutations).prop_map(
        |(partition, informed, mutations)| Batch {
            partition,
            guards: Vec::new(),
            informed,
            mutations,
        },
    )
}

fn mutation() -> impl Strategy<Value = Mutation> {
    let delta = select(&[1, -7, i64::MAX][..]);
    prop_oneof![
        16 => (name(), value()).prop_map(|(key, value)| Mutation::Put { key, value }),
        6 => (name(), value(), age())
            .prop_map(|(key, value, ttl)| Mutation::PutWithTtl { key, value, ttl }),
        8 => name().prop_map(|key| Mutation::Delete { key }),
        8 => (name(), delta).prop_map(|(key, delta)| Mutation::Increment { key, delta }),
        48 => (log(), value()).prop_map(|(log, record)| Mutation::Append { log, record }),
        4 => (log(), position()).prop_map(|(log, before)| Mutation::Trim { log, before }),
        4 => (log(), option::of(age())).prop_map(|(log, max_age)| Mutation::SetMaxAge { log, max_age }),
        8 => (log(), position()).prop_map(|(log, position)| Mutation::Erase { log, position }),
        8 => (log(), position(), value())
            .prop_map(|(log, position, record)| Mutation::Replace { log, position, record }),
        // Its time is how long before the present it is, plus a millisecond.
        8 => (log(), value(), prop_oneof![0..3u64, 0..20_000u64])
            .prop_map(|(log, record, ago)| Mutation::AppendAt { log, record, time: WallTime(ago) }),
        1 => log().prop_map(|log| Mutation::DropLog { log }),
        3 => name().prop_map(|prefix| Mutation::DropKeys { prefix }),
        1 => Just(Mutation::DropPartition),
    ]
}

fn query() -> impl Strategy<Value = Query> {
    let range = prop_oneof![
        Just(LogRange::LATEST),
        position().prop_map(LogRange::From),
        position().prop_map(LogRange::Before),
    ];
    prop_oneof![
        1 => (partition(), name()).prop_map(|(partition, key)| Query::Get { partition, key }),
        1 => (partition(), name(), option::of(name()), limit())
            .prop_map(|(partition, start, end, limit)| Query::Scan { partition, start, end, limit }),
        1 => (partition(), name(), option::of(name()), limit())
            .prop_map(|(partition, start, end, limit)| Query::ReverseScan { partition, start, end, limit }),
        3 => (partition(), log(), range.clone(), limit(), any::<bool>())
            .prop_map(|(partition, log, range, limit, edits)| Query::ReadLog { partition, log, range, limit, edits }),
        3 => (partition(), log(), range, limit())
            .prop_map(|(partition, log, range, limit)| Query::Read { partition, log, range, limit }),
        1 => (partition(), option::of(log()), limit())
            .prop_map(|(partition, after, limit)| Query::ListLogs { partition, after, limit }),
    ]
}

fn rules() -> impl Strategy<Value = Vec<MaxAgeRule>> {
    let scope = (one_of(&[b"", b"a", b"ab", b"\xff"]), option::of(log()));
    btree_map(scope, age(), 0..4).prop_map(|rules| {
        let rule = |((prefix, log), max_age)| MaxAgeRule { prefix, log, max_age };
        rules.into_iter().map(rule).collect()
    })
}

fn age() -> impl Strategy<Value = Duration> {
    (0..30_000u64).prop_map(Duration::from_millis)
}

fn limit() -> impl Strategy<Value = u32> {
    select(&[0, 1, 2, 10, 5000][..])
}

fn one_of(names: &'static [&'static [u8]]) -> impl Strategy<Value = Bytes> {
    select(names).prop_map(Bytes::from_static)
}

fn partition() -> impl Strategy<Value = Bytes> {
    one_of(&[b"", b"a", b"a", b"a", b"a", b"a", b"a", b"ab", &[0xff; 255], ELSEWHERE])
}

fn name() -> impl Strategy<Value = Bytes> {
    one_of(&[b"", b"a", b"a\0", b"ab", b"\xff", &[0xff; 1024]])
}

fn log() -> impl Strategy<Value = Bytes> {
    one_of(&[b"", b"a", b"a", b"a", &[0xff; 130]])
}

fn value() -> impl Strategy<Value = Bytes> {
    prop_oneof![
        60 => one_of(&[b"", b"5", b"-12", b"text", &[b'9'; 30]]),
        8 => one_of(&[&[2; 900]]),
        1 => one_of(&[&[1; 30_000]]),
    ]
}

fn position() -> impl Strategy<Value = u64> {
    prop_oneof![2 => 0..3u64, 8 => 0..100u64, 4 => 0..800u64, 1 => Just(u64::MAX)]
}
