//! Holds a shard to the reference under random checkpoints, restarts, snapshots and retries, and
//! its digest to that of a twin that never touches an engine.

mod steps;
mod subject;

use std::time::Duration;

use bytes::Bytes;
use flotilla_shard::{Command, Engine, MemEngine, Stamp};
use flotilla_types::*;
use proptest::prelude::*;

use self::steps::{Batch, Disturbance, Step, history};
use self::subject::{Appends, Subject};
use crate::reference::Reference;
use crate::replica::{Outcome, Replica, START, request_id};

const WINDOW: Duration = Duration::from_secs(30);

proptest! {
    #[test]
    fn a_shard_in_memory_behaves_like_the_reference(steps in history()) {
        World::new(&MemEngine::new()).run(steps);
    }
}

#[cfg(feature = "rocks")]
proptest! {
    #![proptest_config(ProptestConfig::with_cases(ProptestConfig::default().cases / 8))]

    #[test]
    fn a_shard_on_rocksdb_behaves_like_the_reference(steps in history()) {
        let directory = tempfile::tempdir().unwrap();
        World::new(&crate::replica::open_rocks(directory.path()).unwrap()).run(steps);
    }
}

struct World<'a> {
    reference: Reference,
    subject: Subject<'a>,
    twin: Replica<MemEngine>,
    /// The true time, which the shard's time keeps up with.
    now: ShardTime,
    clock_error_ms: i64,
    sent: Vec<Write>,
}

impl<'a> World<'a> {
    fn new(engine: &'a dyn Engine) -> World<'a> {
        let (subject, twin) = (Subject::new(engine), Replica::in_memory());
        World {
            reference: Reference::default(),
            subject,
            twin,
            now: ShardTime(0),
            clock_error_ms: 0,
            sent: Vec::new(),
        }
    }

    fn run(mut self, steps: Vec<Step>) {
        for step in steps.into_iter().chain([Step::Disturb(Disturbance::RunLookups)]) {
            match step {
                Step::Write { batch, skew_ms, times } => {
                    (0..times).for_each(|_| self.write_anew(batch.clone(), skew_ms));
                }
                Step::Retry(_) | Step::Resend(..) if self.sent.is_empty() => {}
                Step::Retry(index) => self.write(&index.get(&self.sent).clone()),
                Step::Resend(index, partition) => {
                    let write = Write { partition, ..index.get(&self.sent).clone() };
                    self.write(&write);
                    self.sent.push(write);
                }
                Step::Wait { ms } => self.now.0 += u64::from(ms),
                Step::SetClock { error_ms } => self.clock_error_ms = error_ms,
                Step::Chores => self.do_chores(),
                Step::Jump(count) => {
                    self.propose(Command::jump(count, Epoch(0))).0.unwrap();
                    self.reference.data.counter += count;
                }
                Step::Read(query) => self.subject.expect(&query, &self.reference.read(&query)),
                Step::CheckpointDuringFetch => self.subject.checkpoint_during_fetch = true,
                Step::Disturb(disturbance) => {
                    self.subject.disturb(disturbance);
                    let twin = self.twin.shard.snapshot(&self.twin.view).digest().unwrap();
                    assert_eq!(self.subject.digest(), twin, "digests differ after {disturbance:?}");
                }
            }
        }
    }

    fn wall(&self) -> WallTime {
        WallTime((START.0 + self.now.0).strict_add_signed(self.clock_error_ms))
    }

    fn propose(&mut self, command: Command) -> (Outcome, Appends) {
        let stamp = Stamp {
            elapsed_ms: (self.now.0 - self.reference.time.0) as u32,
            wall: self.wall(),
            id_window_ms: WINDOW.as_millis() as u32,
        };
        self.reference.stamp(stamp, WINDOW);
        let command = command.stamp(stamp);
        let (outcome, appends) = self.subject.apply(&command);
        assert_eq!(self.twin.apply(&command), outcome);
        (outcome, appends)
    }

    fn write_anew(&mut self, batch: Batch, skew_ms: i64) {
        let Batch { partition, mut guards, informed, mutations } = batch;
        for guard in guards.iter_mut().filter(|_| informed) {
            let get = Query::Get { partition: partition.clone(), key: guard.key.clone() };
            if let Answer::Item(Some(item)) = self.reference.read(&get) {
                guard.condition = Condition::Version(item.version);
            }
        }
        let id =
            request_id(WallTime(self.wall().0.strict_add_signed(skew_ms)), self.sent.len() as u64);
        let write = Write { id, partition, guards, mutations: mutations.into() };
        self.write(&write);
        self.sent.push(write);
    }

    fn write(&mut self, write: &Write) {
        let command = Command::write(write);
        assert_eq!(command.id(), Some(write.id));
        let (outcome, appends) = self.propose(command);
        let is_expired = outcome == Err(Error::ExpiredRequestId);
        assert!(
            self.reference.allows_expiry(write.id, is_expired, WINDOW),
            "{write:?}: {outcome:?}"
        );
        if is_expired {
            return assert_eq!(appends, []);
        }
        let (expected, ran) = self.reference.write(write);
        assert_eq!(outcome, expected, "{write:?}");
        let effects = outcome.into_iter().flatten().filter(|_| ran);
        let expected = write.mutations.iter().zip(effects).filter_map(|(mutation, effect)| {
            let Mutation::Append { log, record } = mutation.clone() else { return None };
            Some((write.partition.clone(), log, effect.version, record))
        });
        assert_eq!(appends, Vec::from_iter(expected));
    }

    /// When exactly a sweep comes is the shard's choice, so the reference follows it, within bounds.
    fn do_chores(&mut self) {
        let commands = self.twin.shard.chores(self.now, &self.twin.view).run().unwrap();
        assert_eq!(self.subject.chores(self.now), commands);
        commands.into_iter().for_each(|command| _ = self.propose(command).0.unwrap());
        let due = self.twin.shard.chores_due();
        assert!(due.is_none_or(|due| due > self.now), "chores never end");

        for ((partition, name), log) in &mut self.reference.data.logs {
            let mark = trim_mark(&self.twin, partition, name);
            for (time, record) in &log.records {
                let expiry = log.max_age.map(|age| *time + age);
                if record.position < mark {
                    assert!(expiry.is_some_and(|at| at < self.now), "{record:?} went too soon");
                } else if let Some(expiry) = expiry {
                    let latest = expiry.max(self.now) + Duration::from_secs(2);
                    assert!(due.is_some_and(|due| due <= latest), "{record:?} will stay too long");
                }
            }
            log.trim(mark);
        }
    }
}

fn trim_mark(replica: &Replica<MemEngine>, partition: &Bytes, log: &Bytes) -> u64 {
    let (partition, log) = (partition.clone(), log.clone());
    match replica.read(Query::Read { partition, log, range: LogRange::From(0), limit: 1 }) {
        Answer::Log(page) => page.trimmed_before.unwrap_or(0),
        other => panic!("{other:?}"),
    }
}
