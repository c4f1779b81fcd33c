//! Making up requests.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use flotilla_client::Request;
use flotilla_types::{
    Condition, Guard, LogPage, LogRange, Mutation, Query, RequestId, ShardId, TokenMap, WallTime,
    Write,
};
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, RngExt};

use crate::history::{Histories, Page};
use crate::judge::{Floor, GuardedPut, Judge, Wrong};
use crate::rooms::{Popularity, Rooms};
use crate::scans::{KeyOrder, Scan};
use crate::value::{LOG, Place, Slot, Stamp, room_name};
use crate::workload::{ReadOp, RoomSpec, Size, Values, Workload, WriteOp, shares};

/// How many snapshots of the shards' positions span the greatest age that is trimmed.
const SNAPSHOTS: u32 = 30;
/// So that what the judge knows of a place is in the cache when a read of it is made.
const DRAWN_AT_ONCE: usize = 64;

/// What a request is for, and so how its reply is checked.
pub enum Purpose {
    Write(Change),
    Batch(Vec<Change>),
    Guarded(Box<GuardedPut>),
    Read(Place, Floor),
    /// The get that a guarded write of this many bytes follows.
    ReadForUpdate(Place, Floor, u32),
    /// With how many increments had been acknowledged.
    ReadCounter(Place, u64),
    Scan(Box<Scan>),
    History(Page),
    Probe,
    /// The first call from this client to the leader of this shard.
    Connect(usize, ShardId),
}

/// One mutation of a write.
#[derive(Clone, Copy, Debug)]
pub enum Change {
    Value(Place, Stamp),
    /// With how many increments had been acknowledged.
    Increment(Place, u64),
    /// With the version below which it removes all.
    Delete(Place, u64),
    Trim,
}

#[derive(Clone, Copy)]
enum Op<'a> {
    Write(&'a WriteOp),
    Read(&'a ReadOp),
}

pub struct Traffic<'a> {
    popularity: Option<Popularity<'a>>,
    spec: RoomSpec,
    values: Values,
    histories: Histories,
    key_order: &'a KeyOrder,
    ops: Vec<Op<'a>>,
    op_index: WeightedIndex<f64>,
    /// The next operations, with their rooms and keys.
    drawn: VecDeque<(Op<'a>, u32, u16)>,
    positions: Positions,
    rng: SmallRng,
}

impl<'a> Traffic<'a> {
    pub fn new(
        workload: &'a Workload,
        rooms: &'a Rooms,
        key_order: &'a KeyOrder,
        tokens: TokenMap,
    ) -> Self {
        let writes = shares(&workload.writes, 1.0).map(|(op, share)| (Op::Write(op), share));
        let reads = shares(&workload.reads, workload.reads_per_write)
            .map(|(op, share)| (Op::Read(op), share));
        let (ops, weights): (Vec<Op>, Vec<f64>) = writes.chain(reads).unzip();
        let ages = workload.single_writes().filter_map(|write| match *write {
            WriteOp::Trim { older_than } => Some(older_than),
            _ => None,
        });
        let spec = workload.rooms;
        let histories =
            workload.history.map(|it| Histories::new(it, rooms.below(spec.count, &spec)));
        Traffic {
            popularity: rooms.popularity(),
            spec,
            values: workload.values,
            histories: histories.unwrap_or_default(),
            key_order,
            ops,
            op_index: WeightedIndex::new(weights).expect("weights are validated"),
            drawn: VecDeque::new(),
            positions: Positions::new(tokens, ages.max()),
            rng: rand::make_rng(),
        }
    }

    pub fn next(&mut self, judge: &mut Judge, now: Duration, wall: WallTime) -> (Request, Purpose) {
        if self.drawn.is_empty() {
            (0..DRAWN_AT_ONCE).for_each(|_| self.draw());
            judge.prefetch(self.drawn.iter().filter_map(|&(op, room, key)| match op {
                Op::Read(ReadOp::Get {}) => Some(Place { room, slot: Slot::Key(key) }),
                Op::Read(ReadOp::Latest { .. }) => Some(Place { room, slot: Slot::Log }),
                _ => None,
            }));
        }
        let (op, room, key) = self.drawn.pop_front().expect("just refilled");
        match op {
            Op::Read(&op) => self.read(op, room, key, judge),
            Op::Write(WriteOp::Guarded { size }) => {
                let place = Place { room, slot: Slot::Key(key) };
                let bytes = size.draw(&mut self.rng) as u32;
                (get(place), Purpose::ReadForUpdate(place, judge.floor(place), bytes))
            }
            Op::Write(WriteOp::Batch { writes }) => {
                let keys = (0..self.spec.keys).cycle().skip(key.into());
                let part = |(op, key)| self.mutation(op, room, key, judge, now);
                let (mutations, changes): (Vec<_>, _) = writes.iter().zip(keys).map(part).unzip();
                let write = new_write(room_name(room), mutations, wall, &mut self.rng);
                (Request::Write(write), Purpose::Batch(changes))
            }
            Op::Write(op) => {
                let (mutation, change) = self.mutation(op, room, key, judge, now);
                let write = new_write(room_name(room), [mutation], wall, &mut self.rng);
                (Request::Write(write), Purpose::Write(change))
            }
        }
    }

    fn draw(&mut self) {
        let popularity = self.popularity.as_mut().expect("a thread without rooms has no arrivals");
        let op = self.ops[self.rng.sample(&self.op_index)];
        let rank = match op {
            Op::Write(WriteOp::Insert { scattered: true, .. }) => {
                popularity.draw_any(&mut self.rng)
            }
            _ => popularity.draw(&mut self.rng),
        };
        let (room, key) = (self.spec.room(rank), self.spec.key(rank, &mut self.rng));
        self.drawn.push_back((op, room, key));
    }

    /// The write that follows a `ReadForUpdate`, which found the key at `version`.
    pub fn guarded(
        &mut self,
        place: Place,
        version: Option<u64>,
        bytes: u32,
        judge: &mut Judge,
    ) -> (Request, Purpose) {
        let stamp = judge.next_stamp();
        let (key, value) = (
            place.name(stamp),
            place.make_value(stamp, bytes as usize, self.values, &mut self.rng),
        );
        let condition = version.map_or(Condition::Absent, Condition::Version);
        let guards = vec![Guard { key: key.clone(), condition }];
        let write = new_write(
            room_name(place.room),
            [Mutation::Put { key, value }],
            WallTime::now(),
            &mut self.rng,
        );
        let put = GuardedPut { place, stamp, version, floor: judge.floor(place) };
        (Request::Write(Write { guards, ..write }), Purpose::Guarded(Box::new(put)))
    }

    pub fn probe(&mut self, partition: Bytes, wall: WallTime) -> Request {
        let put = Mutation::Put { key: "probe".into(), value: Bytes::new() };
        Request::Write(new_write(partition, [put], wall, &mut self.rng))
    }

    pub fn on_acknowledged(&mut self, shard: ShardId, version: u64, now: Duration) {
        self.positions.note(shard, version, now);
    }

    pub fn check_history(&mut self, page: Page, got: &LogPage) -> Result<bool, Wrong> {
        self.histories.check(page, got, &mut self.rng)
    }

    fn read(&mut self, op: ReadOp, room: u32, key: u16, judge: &Judge) -> (Request, Purpose) {
        match op {
            ReadOp::Get {} => {
                let place = Place { room, slot: Slot::Key(key) };
                (get(place), Purpose::Read(place, judge.floor(place)))
            }
            ReadOp::Counter {} => {
                let place = Place { room, slot: Slot::Counter(key) };
                (get(place), Purpose::ReadCounter(place, judge.counters.acknowledged(place)))
            }
            ReadOp::Latest { count } => {
                let (place, partition) = (Place { room, slot: Slot::Log }, room_name(room));
                let read =
                    Query::Read { partition, log: LOG, range: LogRange::LATEST, limit: count };
                (Request::Read(read), Purpose::Read(place, judge.floor(place)))
            }
            ReadOp::History { count } | ReadOp::Older { count } => {
                let read = match op {
                    ReadOp::History { .. } => self.histories.latest(count, &mut self.rng),
                    _ => self.histories.older(count, &mut self.rng),
                };
                match read {
                    Some((query, page)) => (Request::Read(query), Purpose::History(page)),
                    None => self.read(ReadOp::Latest { count }, room, key, judge),
                }
            }
            ReadOp::Scan { min, max } => {
                let limit = self.rng.random_range(min..=max);
                let (query, scan) = self.key_order.scan(room, key, limit, judge);
                (Request::Read(query), Purpose::Scan(Box::new(scan)))
            }
        }
    }

    fn mutation(
        &mut self,
        op: &WriteOp,
        room: u32,
        key: u16,
        judge: &mut Judge,
        now: Duration,
    ) -> (Mutation, Change) {
        let at = |slot| Place { room, slot };
        match *op {
            WriteOp::Append { size } => self.value(at(Slot::Log), size, judge),
            WriteOp::Overwrite { size } => self.value(at(Slot::Key(key)), size, judge),
            WriteOp::Insert { size, scattered } => {
                let slot = if scattered { Slot::NewKeyAfter(key) } else { Slot::NewKey };
                self.value(at(slot), size, judge)
            }
            WriteOp::Increment {} => {
                let place = at(Slot::Counter(key));
                let increment = Mutation::Increment { key: place.name(Stamp::default()), delta: 1 };
                (increment, Change::Increment(place, judge.counters.on_sent(place)))
            }
            WriteOp::Delete {} => {
                let place = at(Slot::Key(key));
                let delete = Mutation::Delete { key: place.name(Stamp::default()) };
                (delete, Change::Delete(place, judge.on_delete_sent(place)))
            }
            WriteOp::Trim { older_than } => {
                let before =
                    self.positions.next_as_of(&room_name(room), now.checked_sub(older_than));
                judge.expiry.on_trim_sent(room, before);
                (Mutation::Trim { log: LOG, before }, Change::Trim)
            }
            WriteOp::Guarded { .. } | WriteOp::Batch { .. } => {
                unreachable!("batches are validated")
            }
        }
    }

    fn value(&mut self, place: Place, size: Size, judge: &mut Judge) -> (Mutation, Change) {
        let stamp = judge.next_stamp();
        let value = place.make_value(stamp, size.draw(&mut self.rng), self.values, &mut self.rng);
        let mutation = match place.slot {
            Slot::Log => Mutation::Append { log: LOG, record: value },
            _ => Mutation::Put { key: place.name(stamp), value },
        };
        (mutation, Change::Value(place, stamp))
    }
}

fn get(place: Place) -> Request {
    Request::Read(Query::Get {
        partition: room_name(place.room),
        key: place.name(Stamp::default()),
    })
}

pub fn new_write(
    partition: Bytes,
    mutations: impl IntoIterator<Item = Mutation>,
    wall: WallTime,
    rng: &mut impl Rng,
) -> Write {
    let random = rng.random::<u128>().to_le_bytes();
    let id = RequestId::from_parts(wall, &random[..10].try_into().expect("10 bytes"));
    Write { id, partition, guards: Vec::new(), mutations: mutations.into_iter().collect() }
}

/// Turns an age into a position. A shard's logs share one counter, so this needs a history for each
/// shard, and not for each of millions of rooms.
struct Positions {
    tokens: TokenMap,
    /// By shard: one past the highest acknowledged.
    next: Vec<u64>,
    /// Oldest first.
    history: VecDeque<(Duration, Vec<u64>)>,
    /// `None` if nothing is trimmed.
    snapshot_every: Option<Duration>,
}

impl Positions {
    fn new(tokens: TokenMap, greatest_age: Option<Duration>) -> Positions {
        let next = vec![0; tokens.shard_count() as usize];
        let snapshot_every =
            greatest_age.map(|age| (age / SNAPSHOTS).max(Duration::from_millis(10)));
        Positions { tokens, history: [(Duration::ZERO, next.clone())].into(), next, snapshot_every }
    }

    fn note(&mut self, shard: ShardId, version: u64, now: Duration) {
        let Some(every) = self.snapshot_every else { return };
        if let Some(next) = self.next.get_mut(shard.0 as usize) {
            *next = (version + 1).max(*next);
        }
        if self.history.back().is_some_and(|(taken, _)| now >= *taken + every) {
            self.history.push_back((now, self.next.clone()));
            if self.history.len() > SNAPSHOTS as usize + 2 {
                self.history.pop_front();
            }
        }
    }

    /// Every record below the result was written before `time`.
    fn next_as_of(&self, partition: &[u8], time: Option<Duration>) -> u64 {
        let shard = self.tokens.shard_of(partition);
        let snapshot = self.history.iter().rfind(|(taken, _)| Some(*taken) <= time);
        snapshot.map_or(0, |(_, next)| next[shard.0 as usize])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trim_reaches_nearly_to_its_age_and_never_past_it() {
        let mut positions = Positions::new(TokenMap::equal(1), Some(Duration::from_secs(60)));
        for second in 1..=300 {
            let now = Duration::from_secs(second);
            positions.note(ShardId(0), second, now);
            let before = positions.next_as_of(b"room", now.checked_sub(Duration::from_secs(60)));
            assert!((second.saturating_sub(62)..=second.saturating_sub(59)).contains(&before));
        }
    }
}
