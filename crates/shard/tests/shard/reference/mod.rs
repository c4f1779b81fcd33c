//! What a shard means, in the plainest terms: maps in memory, copied to roll back.

mod data;
mod log;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use flotilla_shard::Stamp;
use flotilla_types::*;

use self::data::Data;
use crate::replica::{Outcome, reused_id};

/// Each with its partition and log.
pub type Appends = Vec<(Bytes, Bytes, Record)>;

/// No step forward of the wall clock is believed sooner.
const PROBATION: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Reference {
    pub data: Data,
    /// The earliest wall time that any stamp so far implies. An id a window older has expired.
    earliest: Option<WallTime>,
    /// The wall times stamped within the probation, each with the shard's time.
    readings: Vec<(ShardTime, WallTime)>,
    /// No id from this date on has expired.
    highest_floor: WallTime,
    outcomes: BTreeMap<(Bytes, RequestId), (Write, Outcome)>,
    first_used_in_format_5: BTreeSet<(Bytes, RequestId)>,
}

impl Reference {
    pub fn stamp(&mut self, Stamp { elapsed_ms, wall, .. }: Stamp, window: Duration) {
        let elapsed = Duration::from_millis(elapsed_ms.into());
        self.data.advance(elapsed, wall);
        let time = self.data.time;
        let earliest = self.earliest.map_or(wall, |earliest| wall.min(earliest + elapsed));
        self.earliest = Some(earliest);
        self.readings.retain(|&(at, _)| at + PROBATION > time);
        let implied = self.readings.iter().map(|&(at, wall)| wall + (time - at));
        let believed = implied.fold(wall, WallTime::min);
        self.readings.push((time, wall));
        self.highest_floor = self.highest_floor.max(believed - window);
    }

    /// After a step of the clock, the shard has a choice.
    pub fn allows_expiry(&self, id: RequestId, is_expired: bool, window: Duration) -> bool {
        match is_expired {
            true => id.time() < self.highest_floor,
            false => self.earliest.is_some_and(|earliest| id.time() + window >= earliest),
        }
    }

    /// Whether it repeats one of format 5, of which too little is kept for a later format to be sure of that.
    pub fn cannot_recognize(&self, write: &Write) -> bool {
        let id = (write.partition.clone(), write.id);
        self.data.is_of_format_6
            && self.first_used_in_format_5.contains(&id)
            && self.outcomes[&id].0 == *write
    }

    /// Also gives the records that it appended now.
    pub fn write(&mut self, write: &Write) -> (Outcome, Appends) {
        let id = (write.partition.clone(), write.id);
        if let Some((first, outcome)) = self.outcomes.get(&id) {
            return (if first == write { outcome.clone() } else { reused_id() }, Appends::new());
        }
        let mut data = self.data.clone();
        let outcome = data.run(write);
        if outcome.is_ok() {
            self.data = data;
        }
        self.first_used_in_format_5.extend((!self.data.is_of_format_6).then(|| id.clone()));
        self.outcomes.insert(id, (write.clone(), outcome.clone()));
        (outcome, std::mem::take(&mut self.data.appended))
    }
}
