//! A sample of acknowledged writes, to read back at the end of a run or after a power loss.

use std::collections::{HashMap, VecDeque};
use std::fmt;
use std::path::Path;

use anyhow::Context;
use flotilla_client::{Client, Options};
use flotilla_types::{ClusterId, Error, LogRange, WallTime};
use futures::future::join_all;
use rand::RngExt;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use crate::counters;
use crate::judge::Ack;
use crate::value::{Place, Slot, Stamp, room_name};

/// For each thread: this many from the whole run, and this many of the very last.
const SAMPLE_SIZE: usize = 2500;
const READS_AT_ONCE: usize = 1000;

/// Keeps a uniform sample, and also the newest writes, which a crash is likeliest to lose.
pub struct Sampler {
    uniform: Vec<(Place, Ack)>,
    newest: VecDeque<(Place, Ack)>,
    older: usize,
    rng: SmallRng,
}

impl Sampler {
    pub fn new() -> Sampler {
        Sampler { uniform: Vec::new(), newest: VecDeque::new(), older: 0, rng: rand::make_rng() }
    }

    pub fn on_acknowledged(&mut self, place: Place, ack: Ack) {
        self.newest.push_back((place, ack));
        if self.newest.len() <= SAMPLE_SIZE {
            return;
        }
        let write = self.newest.pop_front().expect("just pushed");
        self.older += 1;
        if self.older <= SAMPLE_SIZE {
            self.uniform.push(write);
        } else if let Some(evicted) = self.uniform.get_mut(self.rng.random_range(0..self.older)) {
            *evicted = write;
        }
    }

    pub fn into_writes(self) -> Vec<(Place, Ack)> {
        self.uniform.into_iter().chain(self.newest).collect()
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    pub(crate) cluster: ClusterId,
    pub(crate) writes: Vec<(Place, Ack)>,
    /// For the records that have a maximum age: they are lost if they go before this Unix time, in ms.
    #[serde(default)]
    pub(crate) kept_until: HashMap<Stamp, u64>,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct ReadBack {
    pub sampled: u64,
    pub intact: u64,
    /// Overwritten by a later version, trimmed or expired.
    pub superseded: u64,
    pub lost: u64,
    pub unreadable: u64,
}

enum Fate {
    Intact,
    Superseded,
    Lost,
}

impl Sample {
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        std::fs::write(path, serde_json::to_vec(self)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn load(path: &Path) -> anyhow::Result<Sample> {
        let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
        read().with_context(|| format!("cannot read a sample from {}", path.display()))
    }

    /// Connects to the cluster that the sample came from, and reads it back.
    pub async fn verify(&self, addrs: &[String], options: Options) -> anyhow::Result<ReadBack> {
        let client =
            Client::connect(addrs, Options { cluster: Some(self.cluster), ..options }).await?;
        Ok(self.read_back(&client).await)
    }

    pub(crate) async fn read_back(&self, client: &Client) -> ReadBack {
        let mut counts = ReadBack { sampled: self.writes.len() as u64, ..ReadBack::default() };
        let (mut unread, mut at_once) = (self.writes.clone(), READS_AT_ONCE);
        while !unread.is_empty() {
            let chunk = unread.split_off(unread.len().saturating_sub(at_once));
            let fates =
                join_all(chunk.iter().map(|&(place, ack)| self.fate(client, place, ack))).await;
            let (mut answered, mut refused) = (0, 0);
            for (write, fate) in chunk.into_iter().zip(fates) {
                answered += usize::from(fate.is_ok());
                match fate {
                    Ok(Fate::Intact) => counts.intact += 1,
                    Ok(Fate::Superseded) => counts.superseded += 1,
                    Ok(Fate::Lost) => counts.lost += 1,
                    // A thousand large values are more than a node reads for one client at once.
                    Err(Error::Overloaded(_)) if at_once > 1 => {
                        refused += 1;
                        unread.push(write);
                    }
                    Err(_) => {}
                }
            }
            if refused > 0 {
                at_once = answered.clamp(1, at_once / 2);
            } else if answered == 0 {
                // The cluster is down. Each further chunk would take another timeout to say so.
                break;
            }
        }
        counts.unreadable = counts.sampled - counts.intact - counts.superseded - counts.lost;
        counts
    }

    async fn fate(&self, client: &Client, place: Place, ack: Ack) -> Result<Fate, Error> {
        let (partition, name) = (room_name(place.room), place.name(ack.stamp));
        let found = if place.slot == Slot::Log {
            let page = client.read(partition, name, LogRange::From(ack.version), 1).await?;
            if page.trimmed_before > Some(ack.version) {
                let is_early = self.kept_until.get(&ack.stamp) > Some(&WallTime::now().0);
                return Ok(if is_early { Fate::Lost } else { Fate::Superseded });
            }
            page.records.into_iter().next().map(|record| (record.position, record.value))
        } else {
            client.get(partition, name).await?.map(|item| (item.version, item.value))
        };
        // A counter's count stands in for a stamp.
        let stamp_of = |value: &[u8]| match place.slot {
            Slot::Counter(_) => counters::parse(value).map(|count| Stamp(count as u64)),
            _ => place.stamp_of(value),
        };
        let found =
            found.and_then(|(version, value)| Some(Ack { version, stamp: stamp_of(&value)? }));
        let supersedes = |later: Ack| match place.slot {
            Slot::Key(_) => later.stamp != ack.stamp,
            Slot::Counter(_) => later.stamp.0 > ack.stamp.0,
            _ => false,
        };
        Ok(match found {
            Some(found) if found == ack => Fate::Intact,
            Some(found) if found.version > ack.version && supersedes(found) => Fate::Superseded,
            _ => Fate::Lost,
        })
    }
}

impl fmt::Display for ReadBack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ReadBack { sampled, intact, superseded, lost, unreadable } = self;
        write!(f, "{sampled} writes: {intact} intact, {superseded} superseded, ")?;
        write!(f, "{lost} lost, {unreadable} unreadable")
    }
}
