//! Following the busiest rooms, and matching what arrives against what was acknowledged.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use flotilla_client::{Client, Followed, Follower, Options, Routes};
use flotilla_types::{Error, LogRange};
use foldhash::HashMap;
use futures::future::try_join_all;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::judge::{Ack, Judge, Wrong};
use crate::plain_follow::PlainFollows;
use crate::stats::Latencies;
use crate::value::{LOG, Place, Slot, Stamp, room_name};

/// When it is full, followers stop reading.
const QUEUE: usize = 4096;
const FIRST_READS_AT_ONCE: usize = 1024;

/// A follower's number, and what it received.
pub type Delivery = (usize, Result<Followed, Error>);

pub struct Followers {
    audits: Vec<Audit>,
    by_room: HashMap<u32, Range<usize>>,
    deliveries: mpsc::Receiver<Delivery>,
    /// From each record's acknowledgement to its arrival, which is none if that came first.
    pub lag: Latencies,
    /// Keeps the queue open even if there are no followers.
    _sender: mpsc::Sender<Delivery>,
    _tasks: JoinSet<()>,
}

impl Followers {
    /// Starts at the present end of each room's log.
    pub async fn start(
        routes: &Routes,
        options: Options,
        rooms: &[u32],
        per_room: u32,
    ) -> anyhow::Result<Followers> {
        let plain =
            if rooms.is_empty() { None } else { PlainFollows::if_needed(routes, &options).await? };
        let client = Client::new(routes.clone(), options);
        let latest = |&room| client.read(room_name(room), LOG, LogRange::LATEST, 1);
        let mut pages = Vec::new();
        for some in rooms.chunks(FIRST_READS_AT_ONCE) {
            pages.extend(try_join_all(some.iter().map(latest)).await?);
        }
        let (sender, deliveries) = mpsc::channel(QUEUE);
        let (mut audits, mut by_room, mut tasks) = (Vec::new(), HashMap::default(), JoinSet::new());
        for (&room, page) in rooms.iter().zip(pages) {
            let next = page.records.last().map_or(0, |record| record.position + 1);
            let numbers = audits.len()..audits.len() + per_room as usize;
            for number in numbers.clone() {
                audits.push(Audit { room, next, ..Audit::default() });
                let sender = sender.clone();
                match &plain {
                    Some(plain) => tasks.spawn(plain.relay(number, room, next, sender)),
                    None => tasks.spawn(relay(
                        number,
                        client.follow(room_name(room), LOG, next),
                        sender,
                    )),
                };
            }
            by_room.insert(room, numbers);
        }
        Ok(Followers {
            audits,
            by_room,
            deliveries,
            lag: Latencies::default(),
            _sender: sender,
            _tasks: tasks,
        })
    }

    /// Cancel safe.
    pub async fn receive(&mut self, deliveries: &mut Vec<Delivery>) {
        self.deliveries.recv_many(deliveries, QUEUE).await;
    }

    pub fn on_delivered(
        &mut self,
        number: usize,
        followed: Followed,
        judge: &Judge,
        now: Duration,
        is_measured: bool,
    ) -> Result<(), Wrong> {
        let audit = &mut self.audits[number];
        match followed {
            Followed::Trimmed { before } => {
                let mut skipped = audit.awaited.range(..before);
                let verdict = skipped.try_for_each(|(&version, &(stamp, _))| {
                    judge.expiry.check_gone(audit.room, Ack { version, stamp }, now)
                });
                audit.on_trimmed(before);
                verdict
            }
            Followed::Record(record) => {
                let stamp = judge
                    .check_value(Place { room: audit.room, slot: Slot::Log }, &record.value)?;
                if is_measured && judge.is_ours(stamp) {
                    let acknowledged = audit.awaited.get(&record.position).map_or(now, |it| it.1);
                    self.lag.record(now.saturating_sub(acknowledged));
                }
                audit.on_record(Ack { version: record.position, stamp }, judge.is_ours(stamp))
            }
        }
    }

    pub fn on_acknowledged(&mut self, place: Place, ack: Ack, now: Duration) -> Result<(), Wrong> {
        self.audits_of(place)
            .iter_mut()
            .map(|audit| audit.on_acknowledged(ack, now))
            .fold(Ok(()), Result::and)
    }

    pub fn on_outcome_unknown(&mut self, place: Place) {
        self.audits_of(place).iter_mut().for_each(|audit| audit.in_doubt += 1);
    }

    /// Acknowledged records that have yet to arrive.
    pub fn awaited(&self) -> usize {
        self.audits.iter().map(|audit| audit.awaited.len()).sum()
    }

    /// Acknowledged records that a follower has passed over, though they were not trimmed.
    pub fn skipped(&self) -> usize {
        self.audits.iter().map(|audit| audit.skipped).sum()
    }

    /// Once every write has ended: records of ours that no write accounts for.
    pub fn unexplained(&self) -> usize {
        self.audits.iter().map(Audit::unexplained).sum()
    }

    fn audits_of(&mut self, place: Place) -> &mut [Audit] {
        let numbers = (place.slot == Slot::Log).then(|| self.by_room.get(&place.room)).flatten();
        &mut self.audits[numbers.cloned().unwrap_or_default()]
    }
}

async fn relay(number: usize, mut follower: Follower, deliveries: mpsc::Sender<Delivery>) {
    loop {
        let next = follower.next().await;
        let is_final = next.as_ref().is_err_and(|error| !error.is_retryable());
        if deliveries.send((number, next)).await.is_err() || is_final {
            return;
        }
    }
}

/// One follower's account. A record and its acknowledgement may arrive in either order.
#[derive(Default)]
struct Audit {
    room: u32,
    /// The follower has passed every position below this.
    next: u64,
    trimmed_before: u64,
    /// By position: acknowledged, and when, but not yet delivered, and the other way round.
    awaited: BTreeMap<u64, (Stamp, Duration)>,
    early: BTreeMap<u64, Stamp>,
    /// Acknowledged appends that it has passed without getting them.
    skipped: usize,
    /// Appends that may be delivered without ever being acknowledged.
    in_doubt: usize,
}

const GAP: Wrong = "a follower skipped a record";
const MISMATCH: Wrong = "a follower got another record than was acknowledged at its position";

impl Audit {
    fn on_acknowledged(&mut self, Ack { version, stamp }: Ack, now: Duration) -> Result<(), Wrong> {
        if version >= self.next {
            return self.awaited.insert(version, (stamp, now)).map_or(Ok(()), |_| Err(MISMATCH));
        }
        match self.early.remove(&version) {
            Some(delivered) if delivered != stamp => Err(MISMATCH),
            None if version >= self.trimmed_before => {
                self.skipped += 1;
                Err(GAP)
            }
            _ => Ok(()),
        }
    }

    fn on_record(&mut self, Ack { version, stamp }: Ack, is_ours: bool) -> Result<(), Wrong> {
        if version < self.next {
            return Err("a follower got a record twice, or out of order");
        }
        let skipped = self.pass(version);
        self.skipped += skipped;
        self.next = version + 1;
        match self.awaited.remove(&version) {
            Some((acknowledged, _)) if acknowledged != stamp => return Err(MISMATCH),
            None if is_ours => drop(self.early.insert(version, stamp)),
            _ => {}
        }
        if skipped > 0 { Err(GAP) } else { Ok(()) }
    }

    fn on_trimmed(&mut self, before: u64) {
        self.pass(before);
        self.next = before;
        self.trimmed_before = before;
    }

    /// Stops waiting for records below `position`. Returns how many there were.
    fn pass(&mut self, position: u64) -> usize {
        self.awaited.extract_if(..position, |_, _| true).count()
    }

    fn unexplained(&self) -> usize {
        self.early.len().saturating_sub(self.in_doubt)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(version: u64) -> Ack {
        Ack { version, stamp: Stamp(version) }
    }

    #[test]
    fn a_record_and_its_acknowledgement_match_in_either_order() {
        let mut audit = Audit::default();
        assert_eq!(
            audit.on_acknowledged(at(1), Duration::ZERO).and(audit.on_record(at(1), true)),
            Ok(())
        );
        assert_eq!(
            audit.on_record(at(2), true).and(audit.on_acknowledged(at(2), Duration::ZERO)),
            Ok(())
        );
        assert_eq!(audit.on_record(at(3), false), Ok(()), "another generator's");
        assert_eq!((audit.awaited.len(), audit.unexplained()), (0, 0));
    }

    #[test]
    fn gaps_repeats_and_second_copies_are_found() {
        let mut audit = Audit::default();
        audit.on_acknowledged(at(1), Duration::ZERO).unwrap();
        assert_eq!(audit.on_record(at(3), true), Err(GAP));
        assert_eq!(audit.on_acknowledged(at(2), Duration::ZERO), Err(GAP));
        assert!(audit.on_record(at(3), true).is_err());

        audit.on_acknowledged(at(3), Duration::ZERO).unwrap();
        audit.on_record(Ack { version: 4, stamp: Stamp(3) }, true).unwrap();
        assert_eq!(audit.unexplained(), 1);
    }

    #[test]
    fn an_announced_trim_is_not_a_gap() {
        let mut audit = Audit::default();
        audit.on_acknowledged(at(1), Duration::ZERO).unwrap();
        audit.on_trimmed(3);
        assert_eq!(
            audit.on_record(at(3), true).and(audit.on_acknowledged(at(2), Duration::ZERO)),
            Ok(())
        );
    }

    #[test]
    fn a_record_that_is_passed_over_counts_as_missed_whenever_it_is_acknowledged() {
        let mut audit = Audit::default();
        audit.on_acknowledged(at(1), Duration::ZERO).unwrap();
        assert_eq!(audit.on_record(at(3), true), Err(GAP));
        assert_eq!(audit.on_acknowledged(at(2), Duration::ZERO), Err(GAP));
        assert_eq!(audit.skipped, 2);
    }
}
