//! Random histories over so few names that they collide all the time.

use std::time::Duration;

use bytes::Bytes;
use flotilla_types::{Condition, Guard, LogRange, Mutation, Query};
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use proptest::sample::{Index, select};

#[derive(Clone, Debug)]
pub enum Step {
    /// Sent `times` over, each under a new id from a clock that is `skew_ms` off.
    Write {
        batch: Batch,
        skew_ms: i64,
        times: usize,
    },
    Retry(Index),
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
    Read(Query),
    Disturb(Disturbance),
    /// Between the next `Needs` and its supply.
    CheckpointDuringFetch,
}

#[derive(Clone, Debug)]
pub struct Batch {
    pub partition: Bytes,
    pub guards: Vec<Guard>,
    /// Whether version guards are replaced by ones that hold.
    pub informed: bool,
    pub mutations: Vec<Mutation>,
}

/// Something that happens to one replica only, and must never show.
#[derive(Clone, Copy, Debug)]
pub enum Disturbance {
    /// The next of freezing, committing and saying so.
    AdvanceCheckpoint,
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
        10 => any::<Index>().prop_map(Step::Retry),
        4 => (any::<Index>(), partition()).prop_map(|(index, to)| Step::Resend(index, to)),
        8 => wait_ms.prop_map(|ms| Step::Wait { ms }),
        3 => error_ms.prop_map(|error_ms| Step::SetClock { error_ms }),
        3 => Just(Step::Chores),
        1 => (0..20u64).prop_map(Step::Jump),
        30 => query().prop_map(Step::Read),
        25 => disturbance().prop_map(Step::Disturb),
        3 => Just(Step::CheckpointDuringFetch),
    ];
    vec(step, 0..250)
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
    let condition = prop_oneof![Just(Condition::Absent), position().prop_map(Condition::Version)];
    let guard = (name(), condition).prop_map(|(key, condition)| Guard { key, condition });
    let guards = prop_oneof![3 => Just(Vec::new()), 1 => vec(guard, 1..3)];
    let mutations = prop_oneof![vec(mutation(), 1), vec(mutation(), 1..6)];
    (partition(), guards, any::<bool>(), mutations).prop_map(
        |(partition, guards, informed, mutations)| Batch { partition, guards, informed, mutations },
    )
}

fn mutation() -> impl Strategy<Value = Mutation> {
    let delta = select(&[1, -7, i64::MAX][..]);
    let age = option::of((0..30_000u64).prop_map(Duration::from_millis));
    prop_oneof![
        5 => (name(), value()).prop_map(|(key, value)| Mutation::Put { key, value }),
        2 => name().prop_map(|key| Mutation::Delete { key }),
        2 => (name(), delta).prop_map(|(key, delta)| Mutation::Increment { key, delta }),
        12 => (log(), value()).prop_map(|(log, record)| Mutation::Append { log, record }),
        1 => (log(), position()).prop_map(|(log, before)| Mutation::Trim { log, before }),
        1 => (log(), age).prop_map(|(log, max_age)| Mutation::SetMaxAge { log, max_age }),
    ]
}

fn query() -> impl Strategy<Value = Query> {
    let limit = || select(&[0, 1, 2, 10, 5000][..]);
    let range = prop_oneof![
        Just(LogRange::LATEST),
        position().prop_map(LogRange::From),
        position().prop_map(LogRange::Before),
    ];
    prop_oneof![
        1 => (partition(), name()).prop_map(|(partition, key)| Query::Get { partition, key }),
        1 => (partition(), name(), option::of(name()), limit())
            .prop_map(|(partition, start, end, limit)| Query::Scan { partition, start, end, limit }),
        3 => (partition(), log(), range, limit())
            .prop_map(|(partition, log, range, limit)| Query::Read { partition, log, range, limit }),
    ]
}

fn one_of(names: &'static [&'static [u8]]) -> impl Strategy<Value = Bytes> {
    select(names).prop_map(Bytes::from_static)
}

fn partition() -> impl Strategy<Value = Bytes> {
    one_of(&[b"", b"a", b"a", b"a", &[0xff; 255]])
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
        1 => one_of(&[&[1; 30_000]]),
    ]
}

fn position() -> impl Strategy<Value = u64> {
    prop_oneof![2 => 0..3u64, 8 => 0..100u64, 4 => 0..800u64, 1 => Just(u64::MAX)]
}
