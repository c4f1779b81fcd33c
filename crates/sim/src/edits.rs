//! Further load, on rooms of its own: edits, drops, TTLs, dated records, the guards that go with them,
//! and the reads that show them. [`crate::check::edits`] judges it.

use std::time::Duration;

use bytes::Bytes;
use flotilla_types::{
    Condition, Guard, LogRange, Mutation, Query, RequestId, Token, WallTime, Write,
};

use crate::check::{LEDGER, WriteNo};
use crate::clients::Ask;
use crate::dice::{ms, secs};
use crate::sim::Sim;
use crate::workload::LOGS;

/// Seeds from this one on add this load. Those below it tell the stories that they always have.
pub const FIRST_EDITING_SEED: u64 = 1_000_000_000_000;

pub(crate) const ROOMS: [&str; 2] = ["edited-0", "edited-1"];
const KEYS: [&str; 4] = ["pin/a", "pin/b", "pin/b/c", "topic"];
/// The one key that has a TTL.
pub(crate) const LEASE: &str = "lease";
pub(crate) const TTL: Duration = ms(1500);
const EDITED: &str = LOGS[0];
/// Its records bring their own times, from 1970, which no wrong clock reaches.
const DATED: &str = LOGS[2];

impl Sim {
    pub(crate) fn start_editing_call(&mut self) {
        if self.shape.erase_within.is_some() && self.dice.chance(0.1) {
            return self.start_putting_secret();
        }
        let (room, patience) =
            (Bytes::from(self.dice.pick(&ROOMS)), self.dice.span(ms(20), secs(3)));
        let shard = self.shard_of(&room);
        let ask = match self.dice.chance(0.5) {
            true => Ask::Read(self.editing_query(room)),
            false => Ask::Write(self.editing_write(room)),
        };
        self.start_call(shard, ask, patience);
    }

    fn editing_query(&mut self, partition: Bytes) -> Query {
        let limit = if self.dice.chance(0.1) { 0 } else { self.dice.within(1..=6) as u32 };
        let position = self.recent_position(&partition, false);
        let range = self.dice.pick(&[
            LogRange::LATEST,
            LogRange::From(position),
            LogRange::Before(position),
        ]);
        let (log, edits) = (EDITED.into(), self.dice.chance(0.6));
        match self.dice.index(9) {
            0 => Query::Get { partition, key: LEASE.into() },
            1 => {
                let (start, end) = self.dice.pick(&[("", None), ("pin/", Some("pin/b/c"))]);
                Query::ReverseScan {
                    partition,
                    start: start.into(),
                    end: end.map(Bytes::from),
                    limit,
                }
            }
            2 => Query::ListLogs { partition, after: None, limit: 0 },
            3 => {
                let cursor = Token::of(&partition).0.to_be_bytes().to_vec().into();
                Query::ListPartitions { prefixes: vec![partition], cursor, limit }
            }
            4 => {
                let range = LogRange::Since(self.recent_date(4000));
                Query::ReadLog { partition, log: DATED.into(), range, limit, edits }
            }
            5 | 6 => Query::Read { partition, log, range, limit },
            _ => Query::ReadLog { partition, log, range, limit, edits },
        }
    }

    /// A drop of the partition would take the ledger with it. So those come only where every outcome
    /// can be learnt by a retry, and nothing signs.
    fn editing_write(&mut self, partition: Bytes) -> WriteNo {
        let (id, signs) =
            (RequestId::from_parts(self.true_time(), &self.dice.bytes()), self.may_lose_outcomes());
        let count = if self.dice.chance(0.3) { self.dice.within(2..=3) } else { 1 };
        let mut mutations =
            Vec::from_iter((0..count).map(|_| self.editing_mutation(&partition, !signs)));
        if signs {
            mutations.push(Mutation::Append { log: LEDGER, record: id.0.to_vec().into() });
        }
        let (key, condition) = match self.dice.index(3) {
            0 => (EDITED, Condition::LogEndsAt(self.recent_position(&partition, true))),
            1 => (self.dice.pick(&KEYS), Condition::Exists),
            _ => (LEASE, Condition::Exists),
        };
        let guards =
            Vec::from_iter(self.dice.chance(0.25).then(|| Guard { key: key.into(), condition }));
        self.history.add_write(Write { id, partition, guards, mutations: mutations.into() })
    }

    fn editing_mutation(&mut self, room: &Bytes, may_drop_all: bool) -> Mutation {
        let (log, value, position) =
            (EDITED.into(), self.random_value(), self.recent_position(room, false));
        match self.dice.index(80) {
            0..10 => Mutation::Put { key: self.dice.pick(&KEYS).into(), value },
            10..16 => Mutation::PutWithTtl { key: LEASE.into(), value, ttl: TTL },
            16..26 => Mutation::Erase { log, position },
            26..38 => Mutation::Replace { log, position, record: value },
            38..48 => {
                Mutation::AppendAt { log: DATED.into(), record: value, time: self.recent_date(300) }
            }
            48..51 => Mutation::DropKeys { prefix: self.dice.pick(&["", "pin/", "pin/b"]).into() },
            51 => Mutation::DropLog { log: self.dice.pick(&[EDITED, DATED]).into() },
            52 if may_drop_all => Mutation::DropPartition,
            _ => Mutation::Append { log, record: value },
        }
    }

    /// That of one of the edited log's last few acknowledged records and markers, or 0.
    fn recent_position(&mut self, room: &Bytes, is_the_last: bool) -> u64 {
        let back = if is_the_last { 0 } else { self.dice.index(8) };
        let writes = self.history.writes.iter().rev().filter(|it| it.write.partition == room);
        let effects = writes
            .filter_map(|it| Some((&it.write.mutations, it.outcome.as_ref()?.1.as_ref().ok()?)));
        let changes = effects.flat_map(|(mutations, effects)| mutations.iter().zip(effects).rev());
        let mut positions = changes.filter_map(|(mutation, effect)| match mutation {
            Mutation::Append { log, .. } if log == EDITED => Some(effect.version),
            Mutation::Erase { .. } | Mutation::Replace { .. } => Some(effect.version),
            _ => None,
        });
        positions.nth(back).unwrap_or(0)
    }

    /// It rises with the run, in steps, so that some are equal and some out of order.
    fn recent_date(&mut self, most_ms_ago: u64) -> WallTime {
        let ms = (self.now().0 / 1000).saturating_sub(self.dice.within(0..=most_ms_ago));
        WallTime(1 + ms / 100)
    }
}
