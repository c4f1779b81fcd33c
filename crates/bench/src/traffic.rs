//! Making up requests.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use flotilla_client::Request;
use flotilla_types::{LogRange, Mutation, Query, RequestId, ShardId, WallTime, Write};
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;

use crate::judge::{Ack, Judge};
use crate::rooms::Popularity;
use crate::value::{LOG, Place, Slot, Stamp, room_name};
use crate::workload::{ReadOp, Weighted, Workload, WriteOp};

/// How many snapshots of the shards' positions span the greatest age that is trimmed.
const SNAPSHOTS: u32 = 30;

/// What a request is for, and so how its reply is checked.
#[derive(Clone, Copy, Debug)]
pub enum Purpose {
    Write(Place, Stamp),
    /// With the newest write to the place that had been acknowledged when the read was made.
    Read(Place, Option<Ack>),
    Trim,
    Probe,
}

#[derive(Clone, Copy)]
enum Op {
    Write(WriteOp),
    Read(ReadOp),
}

pub struct Traffic<'a> {
    popularity: Option<Popularity<'a>>,
    keys: u16,
    ops: Vec<Op>,
    op_index: WeightedIndex<f64>,
    positions: Positions,
    rng: SmallRng,
}

impl<'a> Traffic<'a> {
    pub fn new(workload: &Workload, popularity: Option<Popularity<'a>>, shard_count: u32) -> Self {
        let writes = shares(&workload.writes, 1.0).map(|(op, share)| (Op::Write(op), share));
        let reads = shares(&workload.reads, workload.reads_per_write)
            .map(|(op, share)| (Op::Read(op), share));
        let (ops, weights): (Vec<Op>, Vec<f64>) = writes.chain(reads).unzip();
        let ages = workload.writes.iter().filter_map(|write| match write.op {
            WriteOp::Trim { older_than } => Some(older_than),
            _ => None,
        });
        Traffic {
            popularity,
            keys: workload.rooms.keys,
            ops,
            op_index: WeightedIndex::new(weights).expect("weights are validated"),
            positions: Positions::new(shard_count, ages.max()),
            rng: rand::make_rng(),
        }
    }

    pub fn next(&mut self, judge: &mut Judge, now: Duration, wall: WallTime) -> (Request, Purpose) {
        let popularity = self.popularity.as_mut().expect("a thread without rooms has no arrivals");
        let room = popularity.draw(&mut self.rng);
        let key = Slot::Key(self.rng.random_range(0..self.keys));
        let partition = room_name(room);
        match self.ops[self.rng.sample(&self.op_index)] {
            Op::Write(op) => {
                let (slot, size) = match op {
                    WriteOp::Append { size } => (Slot::Log, size),
                    WriteOp::Overwrite { size } => (key, size),
                    WriteOp::Insert { size } => (Slot::NewKey, size),
                    WriteOp::Trim { older_than } => {
                        let before =
                            self.positions.next_as_of(&partition, now.checked_sub(older_than));
                        let trim = Mutation::Trim { log: LOG, before };
                        return (self.write(partition, trim, wall), Purpose::Trim);
                    }
                };
                let (place, stamp) = (Place { room, slot }, judge.next_stamp());
                let value = place.make_value(stamp, size.draw(&mut self.rng), &mut self.rng);
                let mutation = match slot {
                    Slot::Log => Mutation::Append { log: LOG, record: value },
                    _ => Mutation::Put { key: place.name(stamp), value },
                };
                (self.write(partition, mutation, wall), Purpose::Write(place, stamp))
            }
            Op::Read(ReadOp::Get {}) => {
                let place = Place { room, slot: key };
                let get = Query::Get { partition, key: place.name(Stamp::default()) };
                (Request::Read(get), Purpose::Read(place, judge.newest(place)))
            }
            Op::Read(ReadOp::Latest { count }) => {
                let place = Place { room, slot: Slot::Log };
                let read =
                    Query::Read { partition, log: LOG, range: LogRange::LATEST, limit: count };
                (Request::Read(read), Purpose::Read(place, judge.newest(place)))
            }
        }
    }

    pub fn probe(&mut self, partition: Bytes, wall: WallTime) -> Request {
        self.write(partition, Mutation::Put { key: "probe".into(), value: Bytes::new() }, wall)
    }

    pub fn on_acknowledged(&mut self, shard: ShardId, version: u64, now: Duration) {
        self.positions.note(shard, version, now);
    }

    fn write(&mut self, partition: Bytes, mutation: Mutation, wall: WallTime) -> Request {
        let id = RequestId::from_parts(
            wall,
            &self.rng.random::<u128>().to_le_bytes()[..10].try_into().expect("10 bytes"),
        );
        Request::Write(Write { id, partition, guards: Vec::new(), mutations: [mutation].into() })
    }
}

/// Scales weights so that they add up to `total`.
fn shares<T: Copy>(ops: &[Weighted<T>], total: f64) -> impl Iterator<Item = (T, f64)> {
    let sum: f64 = ops.iter().map(|op| op.weight).sum();
    ops.iter().map(move |op| (op.op, op.weight / sum * total))
}

/// Turns an age into a position. A shard's logs share one counter, so this needs a history for each
/// shard, and not for each of millions of rooms.
struct Positions {
    /// By shard: one past the highest acknowledged.
    next: Vec<u64>,
    /// Oldest first.
    history: VecDeque<(Duration, Vec<u64>)>,
    /// `None` if nothing is trimmed.
    snapshot_every: Option<Duration>,
}

impl Positions {
    fn new(shard_count: u32, greatest_age: Option<Duration>) -> Positions {
        let next = vec![0; shard_count as usize];
        let snapshot_every =
            greatest_age.map(|age| (age / SNAPSHOTS).max(Duration::from_millis(10)));
        Positions { history: [(Duration::ZERO, next.clone())].into(), next, snapshot_every }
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
        let shard = ShardId::of(partition, self.next.len() as u32);
        let snapshot = self.history.iter().rfind(|(taken, _)| Some(*taken) <= time);
        snapshot.map_or(0, |(_, next)| next[shard.0 as usize])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trim_reaches_nearly_to_its_age_and_never_past_it() {
        let mut positions = Positions::new(1, Some(Duration::from_secs(60)));
        for second in 1..=300 {
            let now = Duration::from_secs(second);
            positions.note(ShardId(0), second, now);
            let before = positions.next_as_of(b"room", now.checked_sub(Duration::from_secs(60)));
            assert!((second.saturating_sub(62)..=second.saturating_sub(59)).contains(&before));
        }
    }
}
