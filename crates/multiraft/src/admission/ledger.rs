//! Moves each admitted request's charge to the budget of what it waits for, until it is answered.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use flotilla_placement::ClusterMap;
use flotilla_types::{Limit, NodeId, Query, ShardId};

use super::budget::Load;
use super::copysets::Copysets;
use super::node_limits::Tally;
use super::wait_limit::Kind;
use super::{Account, Admission, Admitted, LARGE_READ_BYTES};
use crate::{Operation, Reply};

/// A read that may return more than this many items is a scan.
const SCAN_ITEMS: u32 = 100;
/// On the disk, a read counts as one more request for each this much that it is expected to return.
const READ_UNIT_BYTES: usize = 8 << 10;
/// Expected until a connection has had an answer, so that it cannot begin with gigabytes of reading.
const UNKNOWN_ANSWER_BYTES: usize = 256 << 10;
/// The mean is of about this many answers, so one large value among small ones changes little.
const ANSWERS_AVERAGED: usize = 32;
/// After this many large reads of the disk in a row, a connection's next read is taken to be another.
/// It is charged as one on arrival, so a flood is refused before anything is spent on it.
const LARGE_STREAK: usize = 32;

/// What one request is charged, and to which budget. It is small enough to ride in the ticket.
///
/// ```text
/// | is a read: 1 bit | is looked up: 1 | is a scan: 1 | payer: 2 | copyset: 8 | amount: 23 |
/// ```
#[derive(Clone, Copy, Debug)]
pub struct Charge(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Payer {
    Node,
    Copyset,
    ColdReads,
    LargeReads,
}

impl Charge {
    pub const BITS: u32 = 36;
    const READ: u64 = 1 << 35;
    const LOOKED_UP: u64 = 1 << 34;
    const SCAN: u64 = 1 << 33;

    #[inline]
    pub fn to_bits(self) -> u64 {
        self.0
    }

    /// Ignores the higher bits.
    #[inline]
    pub fn from_bits(bits: u64) -> Charge {
        Charge(bits % (1 << Charge::BITS))
    }

    /// Whether its lookup must be kept off the threads of the short ones.
    pub fn is_large_read(self) -> bool {
        self.has(Charge::SCAN) || self.payer() == Payer::LargeReads
    }

    /// Whether it is a read that has waited only for the node, and neither for the disk nor for a slow copyset.
    #[inline]
    pub fn is_queued_read(self) -> bool {
        self.has(Charge::READ) && self.payer() == Payer::Node
    }

    /// Bytes, or for a read of the disk the requests that it counts as.
    #[inline]
    pub fn amount(self) -> usize {
        self.0 as usize % (1 << 23)
    }

    fn has(self, flag: u64) -> bool {
        self.0 & flag != 0
    }

    fn payer(self) -> Payer {
        [Payer::Node, Payer::Copyset, Payer::ColdReads, Payer::LargeReads]
            [self.0 as usize >> 31 & 3]
    }

    fn copyset(self) -> u8 {
        (self.0 >> 23) as u8
    }

    fn moved_to(self, payer: Payer, amount: usize) -> Charge {
        Charge(self.0 & !(3 << 31 | ((1 << 23) - 1)) | (payer as u64) << 31 | amount as u64)
    }
}

/// Each worker has one.
pub struct Ledger {
    admission: Arc<Admission>,
    number: usize,
    copysets: Copysets,
    tally: Tally,
    retries_answered: u64,
    /// Its part of the node's count.
    joined_retries: usize,
}

impl Ledger {
    pub fn new(admission: Arc<Admission>, me: NodeId) -> Ledger {
        let number = admission.limits.lock().expect("nothing panics under it").add_ledger();
        Ledger {
            number,
            copysets: Copysets::new(me, admission.first_limit),
            tally: Tally::default(),
            retries_answered: 0,
            joined_retries: 0,
            admission,
        }
    }

    /// For a request that is about to go to the host.
    #[inline]
    pub fn enter(
        &mut self,
        admitted: &mut Admitted,
        shard: ShardId,
        operation: &Operation,
    ) -> Result<Charge, Limit> {
        let (cost, place) = (operation.cost(), self.copysets.place_of(shard));
        assert!(cost.bytes < 1 << 23, "a request is within the published limits");
        let is_read = matches!(operation, Operation::Read(_));
        let flags =
            u64::from(is_read) * Charge::READ + u64::from(is_scan(operation)) * Charge::SCAN;
        let charge = Charge(flags | u64::from(place) << 23 | cost.bytes as u64);
        let Some(account) = &admitted.account else { return Ok(charge) };
        if account.is_impatient.load(Relaxed)
            && account.limits_waits()
            && let Operation::Write(command) = operation
            && let Some(id) = command.id()
        {
            self.admission.taken_ids.insert(id);
        }
        if self.copysets.at(place).is_slow() {
            return self.charge_copyset(charge);
        }
        if account.large_streak.load(Relaxed) >= LARGE_STREAK && is_read {
            return self.charge_for_disk(account, charge);
        }
        let held = admitted.held + cost;
        if !held.fits_in(admitted.taken) {
            admitted.add(held.beyond(admitted.taken))?;
        }
        admitted.held = held;
        admitted.reads_held += usize::from(is_read);
        self.copysets.at(place).on_node += 1;
        Ok(charge)
    }

    /// For a read that the host has confirmed, and that needs the disk. If it is refused, `charge` stands.
    pub fn look_up(&mut self, admitted: &mut Admitted, charge: Charge) -> Result<Charge, Limit> {
        let Some(account) = &admitted.account else { return Ok(charge) };
        let is_paid = matches!(charge.payer(), Payer::ColdReads | Payer::LargeReads);
        let moved = if is_paid { Ok(charge) } else { self.charge_for_disk(account, charge) };
        let is_large = moved.map_or_else(|limit| limit == Limit::LargeReads, Charge::is_large_read);
        let streak = if is_large { account.large_streak.load(Relaxed) + 1 } else { 0 };
        account.large_streak.store(streak, Relaxed);
        let moved = moved?;
        if !is_paid {
            self.release(admitted, charge, true);
        }
        Ok(Charge(moved.0 | Charge::LOOKED_UP))
    }

    /// For a request's last reply. [Settle](Admitted::settle) before the client hears of it.
    #[inline]
    pub fn finish(&mut self, admitted: &mut Admitted, charge: Charge, reply: &Reply) {
        let Some(account) = &admitted.account else { return };
        match reply {
            Reply::Answer(_) | Reply::Page(_) if charge.has(Charge::LOOKED_UP) => {
                let mean = &account.answer_bytes[usize::from(charge.has(Charge::SCAN))];
                let (old, bytes) = (mean.load(Relaxed), reply.answer_bytes());
                let new = (old * (ANSWERS_AVERAGED - 1) + bytes) / ANSWERS_AVERAGED;
                mean.store(if old == 0 { bytes } else { new }.max(1), Relaxed);
            }
            // A store for every read would pass the line from core to core.
            Reply::Answer(_) | Reply::Page(_) if account.large_streak.load(Relaxed) > 0 => {
                account.large_streak.store(0, Relaxed)
            }
            _ => {}
        }
        self.release(admitted, charge, !matches!(reply, Reply::Failed(_)));
    }

    /// For each reply that the host has marked as a retry's.
    pub fn on_retry_answered(&mut self) {
        self.retries_answered += 1;
    }

    /// Call it after a turn's replies, with [`Worker::retries_found`](crate::Worker::retries_found).
    #[inline]
    pub fn count_retries(&mut self, found: u64) {
        let joined = (found - self.retries_answered) as usize;
        let before = std::mem::replace(&mut self.joined_retries, joined);
        if joined != before {
            self.admission.joined_retries.fetch_add(joined.wrapping_sub(before), Relaxed);
        }
    }

    /// Says how long some of `admitted` waited: writes that went through the log, or requests that
    /// ran out of time before they reached the host. Once for all that end together is enough.
    #[inline]
    pub fn record_wait(&mut self, admitted: &Admitted, wait: Duration) {
        self.record(Kind::Write, admitted, wait);
    }

    /// Likewise for [queued reads](Charge::is_queued_read).
    #[inline]
    pub fn record_read_wait(&mut self, admitted: &Admitted, wait: Duration) {
        self.record(Kind::Read, admitted, wait);
    }

    #[inline]
    fn record(&mut self, kind: Kind, admitted: &Admitted, wait: Duration) {
        if admitted.account.is_some() {
            self.tally.waits[kind as usize].record(admitted.ahead[kind as usize], wait);
        }
    }

    #[cold]
    fn charge_copyset(&mut self, charge: Charge) -> Result<Charge, Limit> {
        let (budget, one) = (&self.copysets.at(charge.copyset()).budget, Load::requests(1));
        budget.check(one)?;
        self.admission.slow_bytes.take(Load::bytes(charge.amount())).or(Err(Limit::Copyset))?;
        budget.take(one).map(|()| charge.moved_to(Payer::Copyset, charge.amount()))
    }

    /// Nobody knows a read's size beforehand, so it is taken to be like the connection's last ones.
    fn charge_for_disk(&self, account: &Account, charge: Charge) -> Result<Charge, Limit> {
        let is_scan = charge.has(Charge::SCAN);
        let mean_bytes = account.answer_bytes[usize::from(is_scan)].load(Relaxed);
        let is_large = is_scan || mean_bytes >= LARGE_READ_BYTES;
        let bytes = if mean_bytes == 0 { UNKNOWN_ANSWER_BYTES } else { mean_bytes };
        // One that could never fit would never correct the mean.
        let amount = 1 + (bytes / READ_UNIT_BYTES).min(self.admission.least_requests / 4);
        account.reads[usize::from(is_large)].take(Load::requests(amount))?;
        Ok(charge.moved_to(if is_large { Payer::LargeReads } else { Payer::ColdReads }, amount))
    }

    #[inline]
    fn release(&mut self, admitted: &mut Admitted, charge: Charge, has_succeeded: bool) {
        let (copyset, done) = (self.copysets.at(charge.copyset()), usize::from(has_succeeded));
        match charge.payer() {
            Payer::Node => {
                admitted.held -= Load::one(charge.amount());
                admitted.reads_held -= usize::from(charge.has(Charge::READ));
                copyset.on_node -= 1;
                copyset.finished += done;
                self.tally.finished[0] += done;
            }
            Payer::Copyset => {
                self.admission.slow_bytes.give_back(Load::bytes(charge.amount()));
                copyset.budget.give_back(Load::requests(1));
                copyset.finished += done;
            }
            payer => {
                let account = admitted.account.as_ref().expect("somebody was charged");
                let kind = usize::from(payer == Payer::LargeReads);
                account.reads[kind].give_back(Load::requests(charge.amount()));
                self.tally.finished[1 + kind] += done * charge.amount();
            }
        }
    }

    /// Fits the limits to what happened in the `elapsed` since the last call, about ten times a second.
    /// The worker's loop spent `host_share` of that time in turns.
    pub fn adapt(&mut self, elapsed: Duration, host_share: f64, map: Option<&Arc<ClusterMap>>) {
        map.inspect(|map| self.copysets.follow(map));
        let node = &*self.admission;
        let mut limits = node.limits.lock().expect("nothing panics under it");
        let stuck = self.copysets.adapt(elapsed, node.least_requests.div_ceil(limits.ledgers()));
        limits.report(
            self.number,
            std::mem::take(&mut self.tally),
            stuck,
            host_share,
            elapsed,
            node,
        );
    }

    /// Whether every budget has all of its room back.
    pub fn is_clear(&self) -> bool {
        let mut budgets = self
            .admission
            .reads
            .iter()
            .chain([&self.admission.requests, &self.admission.queued_reads]);
        budgets.all(|budget| budget.used() == Load::default()) && self.copysets.in_flight() == 0
    }
}

#[inline]
fn is_scan(operation: &Operation) -> bool {
    let Operation::Read(query) = operation else { return false };
    match query {
        Query::Get { .. } => false,
        Query::Scan { limit, .. }
        | Query::ReverseScan { limit, .. }
        | Query::Read { limit, .. }
        | Query::ReadLog { limit, .. } => !(1..=SCAN_ITEMS).contains(limit),
        // Whatever their limit, they may pass over much.
        Query::ListLogs { .. } | Query::ListPartitions { .. } => true,
    }
}

#[cfg(test)]
mod tests {
    use flotilla_types::{Answer, Item};

    use super::*;

    struct Node {
        ledger: Ledger,
        account: Arc<Account>,
    }

    impl Node {
        fn new() -> Node {
            let admission = Arc::new(Admission::new(Load { requests: 1000, bytes: 64 << 20 }));
            Node { account: admission.open_account(), ledger: Ledger::new(admission, NodeId(1)) }
        }

        fn enter(&mut self, limit: u32) -> Result<(Admitted, Charge), Limit> {
            let (partition, start) = Default::default();
            let read = Operation::Read(Query::Scan { partition, start, end: None, limit });
            let mut admitted = self.account.admit(Load::default())?;
            self.ledger.enter(&mut admitted, ShardId(0), &read).map(|charge| (admitted, charge))
        }

        fn cold_read(&mut self, limit: u32) -> Result<(Admitted, Charge), Limit> {
            let (mut admitted, charge) = self.enter(limit)?;
            let moved = self.ledger.look_up(&mut admitted, Charge::from_bits(charge.to_bits()));
            moved.inspect_err(|_| self.ledger.release(&mut admitted, charge, false))?;
            admitted.settle();
            moved.map(|charge| (admitted, Charge::from_bits(charge.to_bits())))
        }

        fn answer(&mut self, (mut admitted, charge): (Admitted, Charge), bytes: usize) {
            let item = Item::new("".into(), vec![0; bytes].into(), 1);
            self.ledger.finish(&mut admitted, charge, &Reply::Answer(Answer::Item(Some(item))));
        }
    }

    #[test]
    fn a_flood_of_large_reads_is_refused_on_arrival_until_one_is_answered_from_memory() {
        let mut node = Node::new();
        let first = node.cold_read(1).unwrap();
        node.answer(first, 1 << 20);
        let mut flood = Vec::from_iter(std::iter::from_fn(|| node.cold_read(1).ok()));
        assert_eq!(node.enter(1).err(), Some(Limit::LargeReads));

        node.answer(flood.pop().unwrap(), 1 << 20);
        let from_memory = node.enter(1).unwrap();
        node.answer(from_memory, 100);
        assert!((0..1000).all(|_| node.enter(1).is_ok()));
    }

    #[test]
    fn cold_reads_are_admitted_by_what_they_cost_and_take_no_room_from_writes() {
        const MIB: usize = 1 << 20;
        // The items asked for and the earlier answers; how many more get in, and what stops them.
        let cases: [(u32, &[usize], usize, Limit); 7] = [
            (1, &[], 242, Limit::ColdReads),
            (1, &[100], 8000, Limit::ColdReads),
            (1, &[32 << 10], 1600, Limit::ColdReads),
            (1, &[MIB], 62, Limit::LargeReads),
            (1, &[100, MIB], 1600, Limit::ColdReads),
            (1, &[100, MIB, MIB, MIB], 666, Limit::LargeReads),
            (0, &[MIB / 8], 470, Limit::LargeReads),
        ];
        for (items, answers, count, limit) in cases {
            let mut node = Node::new();
            let room = node.account.room();
            for &bytes in answers {
                let read = node.cold_read(items).unwrap();
                node.answer(read, bytes);
            }
            let reads = Vec::from_iter(std::iter::from_fn(|| node.cold_read(items).ok()));
            let refusal = node.cold_read(items).err();
            assert_eq!((reads.len(), refusal), (count, Some(limit)), "{answers:?}");
            assert_eq!(node.account.room(), room);
            reads.into_iter().for_each(|read| node.answer(read, 0));
            assert!(node.ledger.is_clear());
        }
    }
}
