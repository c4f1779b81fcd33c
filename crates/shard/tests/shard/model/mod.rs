//! Holds a shard to the reference under random checkpoints, restarts, snapshots and retries, and
//! its digest to that of a twin that never touches an engine. Consumers of its feed must have exact copies.

pub mod consumer;
mod restores;
mod steps;
mod subject;

use std::time::Duration;

use bytes::Bytes;
use flotilla_shard::{Command, Contents, Engine, MemEngine, Shard, Slot, SlotRange, Stamp};
use flotilla_types::*;
use proptest::prelude::*;

use self::consumer::Consumer;
use self::steps::{Batch, Disturbance, ELSEWHERE, Step, cached_history, history, restored_history};
use self::subject::Subject;
use crate::batches::Cold;
use crate::cache::Cached;
use crate::reference::{Appends, Reference};
use crate::replica::{Outcome, Replica, START, request_id};

const WINDOW: Duration = Duration::from_secs(30);
const MISSED: Error = Error::NotLeader { leader: None };

proptest! {
    #[test]
    fn a_shard_in_memory_behaves_like_the_reference(steps in history()) {
        World::new(&MemEngine::new()).run(steps);
    }

    #[test]
    fn a_shard_behind_the_row_cache_behaves_like_the_reference(
        steps in cached_history(),
        cache_bytes in prop::sample::select(&[0, 2 << 10, 64 << 10, 4 << 20, 4 << 20][..]),
    ) {
        World::new(&Cached::new(Cold::new(), cache_bytes)).run(steps);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(ProptestConfig::default().cases / 4))]

    #[test]
    fn a_shard_on_runs_behaves_like_the_reference(steps in history(), fan_in in 2..5u32) {
        World::new(&crate::runs::Compacting::new(fan_in)).run(steps);
    }

    #[test]
    fn a_shard_whose_records_are_sealed_behaves_like_the_reference(
        steps in prop_oneof![history(), restored_history()],
        (chunk_bytes, fan_in) in (8..80usize, 2..4u32),
    ) {
        let engine = crate::runs::Compacting::with_chunks_of(chunk_bytes, fan_in);
        World::new(&Cached::new(engine, 64 << 10)).run(steps);
    }

    #[test]
    fn a_room_that_is_often_restored_behaves_like_the_reference(steps in restored_history()) {
        World::new(&Cached::new(crate::runs::Compacting::new(2), 64 << 10)).run(steps);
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
    backup: Contents,
    /// A partition that is being restored, and the steps that are left.
    restoring: (Bytes, Vec<Mutation>),
}

impl<'a> World<'a> {
    fn new(engine: &'a dyn Engine) -> World<'a> {
        let tokens = TokenRange { first: Token::of(b""), last: Token::of(b"a") };
        let (subject, mut twin) = (Subject::new(engine, tokens), Replica::in_memory());
        twin.shard = Shard::new(SlotRange { slot: Slot(1), tokens });
        World {
            reference: Reference::default(),
            subject,
            twin,
            now: ShardTime(0),
            clock_error_ms: 0,
            sent: Vec::new(),
            backup: Contents::default(),
            restoring: Default::default(),
        }
    }

    fn run(mut self, steps: Vec<Step>) {
        let (seeds, feeds) = (3 * steps.len() as u64.., [("", 1), ("a", 600), ("", 1 << 20)]);
        let consumers =
            seeds.zip(feeds).map(|(seed, (prefix, bytes))| Consumer::new(seed, prefix, bytes));
        self.subject.consumers = consumers.collect();
        for step in steps.into_iter().chain([Step::Disturb(Disturbance::RunLookups)]) {
            match step {
                Step::Write { batch, skew_ms, times } => {
                    (0..times).for_each(|_| self.write_anew(batch.clone(), skew_ms));
                }
                Step::Retry(_) | Step::Reuse(..) | Step::Resend(..) if self.sent.is_empty() => {}
                Step::Retry(index) => self.write(&index.get(&self.sent).clone()),
                Step::Reuse(write, id) => {
                    let id = id.get(&self.sent).id;
                    self.write(&Write { id, ..write.get(&self.sent).clone() });
                }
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
                Step::SetMaxAges { newer_by, rules } => {
                    let version = self.twin.shard.max_ages().version + newer_by;
                    let list = MaxAgeRules { version, rules };
                    self.propose(Command::set_max_ages(&list)).0.unwrap();
                    if newer_by > 0 {
                        self.reference.data.set_rules(list.rules);
                    }
                }
                Step::StopMaxAges { newer_by } => {
                    let version = self.twin.shard.max_ages().version + newer_by;
                    self.propose(Command::stop_max_ages(version)).0.unwrap();
                    if newer_by > 0 {
                        self.reference.data.stop_rules();
                    }
                }
                Step::Read(query) => self.read(query),
                Step::ReadLater(query) if *query.partition() == ELSEWHERE => {}
                Step::ReadLater(query) => {
                    self.subject.expect_later(query.clone(), self.reference.data.read(&query));
                }
                Step::ReadSince { partition, log, record, offset_ms, limit } => {
                    let records = self.reference.data.records(&partition, &log);
                    let time =
                        if records.is_empty() { self.wall() } else { record.get(&records).time };
                    let range = LogRange::Since(WallTime(time.0.strict_add_signed(offset_ms)));
                    self.read(Query::ReadLog {
                        partition,
                        log,
                        range,
                        limit,
                        edits: offset_ms != 0,
                    });
                }
                Step::ListPartitions { prefixes, limit } => {
                    let names = self.reference.data.partitions(&prefixes);
                    self.subject.expect_partitions(prefixes, limit, names);
                }
                Step::BackUp(partition) => self.back_up(partition),
                Step::Restore(partition, steps) => self.restore(partition, steps),
                Step::RestoreMore(steps) => self.restore_more(steps),
                Step::CheckpointDuringFetch => self.subject.checkpoint_during_fetch = true,
                Step::Disturb(disturbance) => {
                    self.subject.disturb(disturbance);
                    let twin = self.twin.shard.snapshot(&self.twin.view).digest().unwrap();
                    assert_eq!(self.subject.digest(), twin, "digests differ after {disturbance:?}");
                }
            }
            self.subject
                .for_each_consumer(|it, source| it.step(source, || self.reference.data.mirror()));
        }
        self.subject.for_each_consumer(|it, source| it.check(source, self.reference.data.mirror()));
    }

    fn read(&mut self, query: Query) {
        let answer = match query.partition() == ELSEWHERE {
            true => Err(MISSED),
            false => Ok(self.reference.data.read(&query)),
        };
        self.subject.expect(&query, answer);
    }

    fn wall(&self) -> WallTime {
        WallTime((START.0 + self.now.0).strict_add_signed(self.clock_error_ms))
    }

    fn propose(&mut self, command: Command) -> (Outcome, Appends) {
        let stamp = Stamp {
            elapsed_ms: (self.now.0 - self.reference.data.time.0) as u32,
            wall: self.wall(),
            lag_ms: Some(0),
            id_window_ms: WINDOW.as_millis() as u32,
        };
        self.reference.stamp(stamp, WINDOW);
        let command = command.stamp(stamp);
        let (outcome, appends) = self.subject.apply(&command);
        assert_eq!(self.twin.apply(&command), outcome);
        (outcome, appends)
    }

    fn write_anew(&mut self, batch: Batch, skew_ms: i64) {
        let Batch { partition, mut guards, informed, mut mutations } = batch;
        if informed {
            self.inform(&partition, &mut guards, &mut mutations);
        }
        self.aim_restored_records(&partition, &mut mutations, informed);
        for mutation in &mut mutations {
            if let Mutation::AppendAt { time, .. } = mutation {
                *time = WallTime(self.wall().0 + 1 - time.0);
            }
        }
        self.send(partition, guards, mutations, skew_ms);
    }

    fn send(
        &mut self,
        partition: Bytes,
        guards: Vec<Guard>,
        mutations: Vec<Mutation>,
        skew_ms: i64,
    ) {
        let id =
            request_id(WallTime(self.wall().0.strict_add_signed(skew_ms)), self.sent.len() as u64);
        let write = Write { id, partition, guards, mutations: mutations.into() };
        self.write(&write);
        self.sent.push(write);
    }

    fn inform(&self, partition: &Bytes, guards: &mut [Guard], mutations: &mut [Mutation]) {
        let data = &self.reference.data;
        for Guard { key, condition } in guards {
            let get = Query::Get { partition: partition.clone(), key: key.clone() };
            if let Condition::LogEndsAt(end) = condition {
                *end = data.records(partition, key).last().map_or(0, |last| last.position);
            } else if let Answer::Item(Some(item)) = data.read(&get) {
                let number = String::from_utf8_lossy(&item.value).parse::<i64>();
                *condition = match (*condition, number) {
                    // The two bounds between which the outcome changes.
                    (Condition::Below(bound), Ok(number)) => {
                        Condition::Below(number.saturating_add(bound & 1))
                    }
                    (unchanged @ Condition::Below(_), Err(_)) => unchanged,
                    _ => Condition::Version(item.version),
                };
            }
        }
        for mutation in mutations {
            if let Mutation::Erase { log, position } | Mutation::Replace { log, position, .. } =
                mutation
            {
                let records = data.records(partition, log);
                let record = records.get(*position as usize % records.len().max(1));
                *position = record.map_or(*position, |record| record.position);
            }
        }
    }

    fn write(&mut self, write: &Write) {
        // A retry may come in another format than its first attempt.
        let command = Command::write(write);
        let is_new = command.restores() || command.compares_numbers();
        let format = FormatVersion(if is_new { 7 } else { 5 + self.sent.len() as u32 % 3 });
        self.reference.data.is_of_format_6 = format >= FormatVersion::V6;
        self.reference.data.is_of_format_7 = format >= FormatVersion::V7;
        let command = command.in_format(|| format);
        assert_eq!(command.id(), Some(write.id));
        let (outcome, appends) = self.propose(command);
        if write.partition == ELSEWHERE {
            return assert_eq!((outcome, appends), (Err(MISSED), Vec::new()));
        }
        let is_expired = outcome == Err(Error::ExpiredRequestId);
        if self.reference.cannot_recognize(write) {
            return assert!(is_expired && appends.is_empty(), "{write:?}: {outcome:?}");
        }
        assert!(
            self.reference.allows_expiry(write.id, is_expired, WINDOW),
            "{write:?}: {outcome:?}"
        );
        if is_expired {
            return assert_eq!(appends, []);
        }
        assert_eq!((outcome, appends), self.reference.write(write), "{write:?}");
    }

    /// Nothing expires unless the shard's time moves, so it must ask for a tick soon enough.
    fn do_chores(&mut self) {
        if self.twin.shard.chores_due().is_some_and(|due| due <= self.now) {
            self.propose(Command::tick()).0.unwrap();
        }
        let due = self.twin.shard.chores_due();
        assert_eq!(self.subject.chores_due(), due, "a restart or a snapshot moved the next tick");
        assert!(due.is_none_or(|due| due > self.now), "chores never end");
        if let Some(expiry) = self.reference.data.next_expiry() {
            let latest = expiry.max(self.now) + Duration::from_secs(2);
            assert!(due.is_some_and(|due| due <= latest), "what expires at {expiry:?} will stay");
        }
    }
}
