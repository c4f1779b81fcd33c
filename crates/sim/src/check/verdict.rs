//! The end of every run: heal everything, let the cluster come to rest, and judge the whole history.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use bytes::Bytes;
use flotilla_shard::Read;
use flotilla_types::{Answer, LogRange, Query};

use super::{LEDGER, ReadRecord, WriteNo, order};
use crate::clients::Ask;
use crate::dice::{ms, secs};
use crate::sim::Sim;
use crate::workload::{LOGS, MAX_AGE};

thread_local! {
    static LEFT_UNJUDGED: Cell<usize> = const { Cell::new(0) };
}

/// How many reads and writes the last run that ended on this thread left out of the check of its history.
pub fn unjudged_operations() -> usize {
    LEFT_UNJUDGED.get()
}

impl Sim {
    /// Every story ends with this.
    pub fn finish(&mut self) {
        self.end_faults();
        self.check_outcome();
    }

    /// For a marked story whose writes the judge has no model of, or that fails one of its checks.
    pub fn leave_unjudged(&mut self) {
        self.is_judged = true;
    }

    /// Call as the run ends. A failure that came first may hide a lost write or a wrong answer.
    pub(crate) fn report_unjudged(&self) {
        let count = self.operations() - self.judged_operations;
        LEFT_UNJUDGED.set(count);
        if count > 0 && std::thread::panicking() {
            eprintln!("its last {count} operations were NOT JUDGED");
        }
    }

    pub(crate) fn operations(&self) -> usize {
        self.history.writes.len() + self.history.reads.len()
    }

    pub(crate) fn end_faults(&mut self) {
        self.stop_load();
        self.heal_all();
        self.revive_dead_nodes();
        self.expect_progress();
    }

    pub(crate) fn check_outcome(&mut self) {
        self.is_judged = true;
        self.refill_spoiled_nodes();
        self.shape.client_loss = 0.0;
        self.learn_outcomes();
        let rest = catch_unwind(AssertUnwindSafe(|| {
            self.wait_until_settled();
            self.finish_feed();
            self.expect_secret_purged();
            // Before the probe, since new requests could free one that is stuck, and again for its own.
            self.expect_rest();
            self.expect_fast_path();
            self.expect_rest();
        }));
        // A cluster that will not rest must not hide a lost write or a wrong answer, which would come first.
        if rest.is_ok() || self.run_until(ms(100), secs(60), |sim| sim.is_settled()) {
            self.read_every_replica();
            self.judged_operations = self.operations();
            order::check(&self.history, MAX_AGE);
            self.check_refused_positions();
        }
        rest.unwrap_or_else(|panic| resume_unwind(panic));
    }

    /// The cluster falls quiet without an election, and owes nobody anything.
    fn expect_rest(&mut self) {
        self.expect_no_election(Sim::wait_until_quiet);
        self.wait_until_settled();

        assert!(self.followers_are_live(), "a follow stream never resumed");
        self.check_subscription_count();
        for machine in self.machines.iter() {
            assert!(
                machine.removed || !machine.data.suspected,
                "node {} never rejoined",
                machine.id
            );
            let owed = machine.process.iter().flat_map(|process| process.pending.values()).next();
            assert!(owed.is_none(), "node {} never replied to {owed:?}", machine.id);
            machine.process.iter().for_each(|process| process.front_end.check_idle(machine.id));
        }
    }

    /// Retries each write that may have run and would have left no signature.
    fn learn_outcomes(&mut self) {
        let calls_ended = |sim: &mut Sim| sim.clients.open_calls() == 0;
        self.run_until(ms(50), secs(10), calls_ended);
        let unknown = |sim: &Sim| -> Vec<WriteNo> {
            let records = sim.history.writes.iter().enumerate();
            let open = records
                .filter(|(_, record)| record.outcome.is_none() && !record.attempts.is_empty());
            open.filter(|(_, record)| !order::signs_ledger(&record.write))
                .map(|(no, _)| WriteNo(no))
                .collect()
        };
        for write in unknown(self) {
            self.start_call(self.shard_of_write(write), Ask::Write(write), secs(30));
        }
        self.run_until(ms(50), secs(40), calls_ended);
        assert_eq!(unknown(self), [], "a healthy cluster never answered these retries");
    }

    /// Reads all that each replica holds. Judging those as ordinary reads shows that all are equal.
    fn read_every_replica(&mut self) {
        let partitions: BTreeSet<Bytes> =
            self.history.writes.iter().map(|record| record.write.partition.clone()).collect();
        for partition in partitions {
            for node in Vec::from_iter(self.map.all_holders(self.shard_of(&partition))) {
                let mut from = Some(Bytes::new());
                while let Some(start) = from {
                    let scan =
                        Query::Scan { partition: partition.clone(), start, end: None, limit: 0 };
                    let Answer::Scan(page) = self.peek(node, scan) else {
                        unreachable!("it scanned")
                    };
                    from = page.next;
                }
                for log in [LOGS[1].into(), LOGS[2].into(), LEDGER] {
                    let mut from = Some(0);
                    while let Some(position) = from {
                        let (partition, log) = (partition.clone(), Bytes::clone(&log));
                        let query = Query::Read {
                            partition,
                            log,
                            range: LogRange::From(position),
                            limit: PAGE,
                        };
                        let Answer::Log(page) = self.peek(node, query) else {
                            unreachable!("it read a log")
                        };
                        from =
                            page.records.last().filter(|_| page.more).map(|last| last.position + 1);
                    }
                }
            }
        }
    }

    fn peek(&mut self, node: flotilla_types::NodeId, query: Query) -> Answer {
        let began = self.history.tick(self.now());
        let shard = self.shard_of(query.partition());
        let read = self.host(node).and_then(|host| host.peek(shard, query.clone()));
        let answer = match read.expect("a settled shard has all its replicas") {
            Read::Ready(answer) => answer,
            Read::Deferred(lookup) => lookup.run().expect("an undamaged engine answers"),
        };
        let ended = self.history.tick(self.now());
        self.history.reads.push(ReadRecord { query, answer: answer.clone(), began, ended });
        answer
    }
}

/// Records in each read of a replica.
const PAGE: u32 = 100;
