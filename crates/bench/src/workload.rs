//! Workload files.

use std::time::Duration;

use anyhow::{Context, ensure};
use flotilla_types::limits::{BATCH_BYTES, BATCH_OPERATIONS, PAGE_BYTES, PAGE_ITEMS, VALUE_BYTES};
use flotilla_types::settings;
use rand::{Rng, RngExt};
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

use crate::value::MIN_VALUE_BYTES;

const BUILT_IN: [(&str, &str); 9] = [
    ("chat", include_str!("../../../workloads/chat.toml")),
    ("chat-steady", include_str!("../../../workloads/chat-steady.toml")),
    ("crowd", include_str!("../../../workloads/crowd.toml")),
    ("fleet", include_str!("../../../workloads/fleet.toml")),
    ("puts", include_str!("../../../workloads/puts.toml")),
    ("ycsb-a", include_str!("../../../workloads/ycsb-a.toml")),
    ("ycsb-b", include_str!("../../../workloads/ycsb-b.toml")),
    ("ycsb-e", include_str!("../../../workloads/ycsb-e.toml")),
    ("ycsb-f", include_str!("../../../workloads/ycsb-f.toml")),
];

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    #[serde(skip)]
    pub(crate) name: String,
    #[serde(default)]
    pub(crate) arrivals: Arrivals,
    #[serde(default)]
    pub(crate) reads_per_write: f64,
    /// Of the records in every room.
    #[serde(default, deserialize_with = "settings::duration")]
    pub(crate) max_age: Option<Duration>,
    #[serde(default)]
    pub values: Values,
    /// Of a run, unless the command says otherwise.
    #[serde(default, deserialize_with = "settings::duration")]
    pub warmup: Duration,
    #[serde(default, deserialize_with = "settings::duration")]
    duration: Option<Duration>,
    #[serde(default, deserialize_with = "settings::duration")]
    pub probe_interval: Option<Duration>,
    #[serde(default)]
    pub callers: CallerSpec,
    pub(crate) rooms: RoomSpec,
    pub(crate) preload: Option<Preload>,
    pub(crate) history: Option<History>,
    pub(crate) writes: Vec<Weighted<WriteOp>>,
    #[serde(default)]
    pub(crate) reads: Vec<Weighted<ReadOp>>,
    #[serde(default)]
    pub(crate) phases: Vec<Phase>,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Arrivals {
    #[default]
    Poisson,
    Even,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Values {
    /// Bytes that do not compress.
    #[default]
    Random,
    /// Chat messages.
    Json,
}

/// Who makes the calls, and how.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CallerSpec {
    /// How many separate clients share the load. By default, each thread is one.
    pub count: Option<u16>,
    pub calls: Calls,
    pub client: ClientKind,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Calls {
    /// On one stream to each leader.
    #[default]
    Stream,
    /// One gRPC call for each request, to the preferred leader.
    Unary,
    /// Likewise, but each client calls only the node that a balancer has given it.
    AnyNode,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum ClientKind {
    /// The Rust client for streams, and tonic's stubs for unary calls.
    #[default]
    Library,
    /// The generator's own, which costs far less and never retries.
    Lean,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RoomSpec {
    pub count: u32,
    #[serde(default)]
    pub zipf: f64,
    #[serde(default)]
    pub offset: f64,
    #[serde(default)]
    pub skew: Skew,
    /// How many keys each room has, and how many counters.
    #[serde(default = "one")]
    pub keys: u16,
    /// How many of the busiest rooms have a follower.
    #[serde(default)]
    pub followed: u32,
    #[serde(default = "one")]
    pub followers_per_room: u32,
}

/// What is ranked by popularity.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Skew {
    /// A room's keys are equally popular.
    #[default]
    Rooms,
    /// The keys of all rooms together, with the popular ones in different rooms.
    Keys,
}

/// Gives every key of every room a value before the load begins.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Preload {
    pub size: usize,
}

/// Gives one room in `every` a log of old messages before the load begins. They never expire.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct History {
    #[serde(default = "one")]
    pub every: u32,
    pub records: u32,
    pub size: Size,
}

impl History {
    pub fn covers(&self, room: u32) -> bool {
        room.is_multiple_of(self.every)
    }
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Weighted<T> {
    #[serde(default = "one")]
    pub weight: f64,
    #[serde(flatten)]
    pub op: T,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(tag = "op", rename_all = "lowercase", deny_unknown_fields)]
pub enum WriteOp {
    Append {
        size: Size,
    },
    Overwrite {
        size: Size,
    },
    Insert {
        size: Size,
        /// Puts it among the keys of any room, whatever their popularity.
        #[serde(default)]
        scattered: bool,
    },
    /// Gets a key, then overwrites it if it is still at the version that was read.
    Guarded {
        size: Size,
    },
    Increment {},
    Delete {},
    Batch {
        writes: Vec<WriteOp>,
    },
    Trim {
        #[serde(deserialize_with = "settings::duration")]
        older_than: Duration,
    },
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(tag = "op", rename_all = "lowercase", deny_unknown_fields)]
pub enum ReadOp {
    Get {},
    Latest {
        count: u32,
    },
    Counter {},
    Scan {
        min: u32,
        max: u32,
    },
    /// The latest page of a room's history, with every such room equally likely.
    History {
        count: u32,
    },
    /// The page before one of those.
    Older {
        count: u32,
    },
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(untagged, deny_unknown_fields)]
#[serde(expecting = "a size is a number of bytes, { min, max } or { median, mean }")]
pub enum Size {
    Fixed(usize),
    Uniform { min: usize, max: usize },
    LogNormal { median: f64, mean: f64 },
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    #[serde(deserialize_with = "settings::duration")]
    pub duration: Duration,
    /// Multiplies the rate.
    pub load: f64,
}

fn one<T: From<u8>>() -> T {
    1.into()
}

impl Workload {
    /// `name` is that of a built-in workload, or a file's path.
    pub fn load(name: &str) -> anyhow::Result<Workload> {
        let text = match BUILT_IN.iter().find(|(built_in, _)| *built_in == name) {
            Some((_, text)) => text.to_string(),
            None => std::fs::read_to_string(name).with_context(|| {
                format!("`{name}` is not a built-in workload or a readable file")
            })?,
        };
        let workload = Workload::parse(&text).with_context(|| format!("in workload {name}"))?;
        Ok(Workload { name: name.into(), ..workload })
    }

    /// How long it asks to be run, or else how long its phases take.
    pub fn duration(&self) -> Option<Duration> {
        let phases = self.phases.iter().map(|phase| phase.duration);
        self.duration.or(phases.reduce(Duration::saturating_add))
    }

    /// Changes the number of rooms, so that the preloaded values add up to `bytes`.
    pub fn resize(&mut self, bytes: u64) -> anyhow::Result<()> {
        ensure!(self.preloaded_bytes() > 0, "this workload has no [preload] or [history]");
        let rooms = (bytes as f64 / self.preloaded_bytes_per_room()).ceil() as u64;
        self.rooms.count = rooms.try_into().unwrap_or(u32::MAX);
        self.validate()
    }

    pub(crate) fn preloaded_bytes(&self) -> u64 {
        (f64::from(self.rooms.count) * self.preloaded_bytes_per_room()) as u64
    }

    fn preloaded_bytes_per_room(&self) -> f64 {
        let keys = self.preload.map_or(0, |Preload { size }| size * usize::from(self.rooms.keys));
        let history = |it: History| it.size.mean() * f64::from(it.records) / f64::from(it.every);
        keys as f64 + self.history.map_or(0.0, history)
    }

    /// Roughly what a write and its reads cost the generator, in small requests.
    pub fn cost_per_write(&self) -> f64 {
        let writes = shares(&self.writes, 1.0).map(|(op, share)| match op {
            WriteOp::Guarded { .. } => 2.0 * share,
            _ => share,
        });
        let reads = shares(&self.reads, self.reads_per_write).map(|(op, share)| match op {
            ReadOp::Scan { min, max } => (1.0 + f64::from(min + max) / 4.0) * share,
            _ => share,
        });
        writes.chain(reads).sum()
    }

    /// How many requests are planned for each write. A guarded write and its read are one.
    pub(crate) fn arrivals_per_write(&self) -> f64 {
        1.0 + self.reads_per_write
    }

    /// Every kind of write, with batches taken apart.
    pub(crate) fn single_writes(&self) -> impl Iterator<Item = &WriteOp> {
        self.writes.iter().flat_map(|write| match &write.op {
            WriteOp::Batch { writes } => writes,
            single => std::slice::from_ref(single),
        })
    }

    fn parse(text: &str) -> anyhow::Result<Workload> {
        let workload: Workload = toml::from_str(text)?;
        workload.validate().map(|()| workload)
    }

    fn validate(&self) -> anyhow::Result<()> {
        let RoomSpec { count, zipf, offset, keys, followed, followers_per_room, .. } = self.rooms;
        ensure!((1..=1_000_000_000).contains(&count), "rooms.count must be from 1 to a billion");
        ensure!(keys > 0, "rooms.keys must be above 0");
        ensure!(self.rooms.ranks() <= 1_000_000_000, "at most a billion keys can be ranked");
        ensure!((0.0..=10.0).contains(&zipf), "rooms.zipf must be from 0 to 10");
        ensure!((0.0..1e12).contains(&offset), "rooms.offset must be 0 or more");
        let followers = u64::from(followed) * u64::from(followers_per_room);
        ensure!(followers <= 1_000_000, "there can be at most a million followers");

        ensure!(self.max_age != Some(Duration::ZERO), "max_age must be above 0");
        ensure!(!self.writes.is_empty(), "there must be at least one [[writes]]");
        ensure!((0.0..1e6).contains(&self.reads_per_write), "reads_per_write must be 0 or more");
        ensure!(
            self.reads_per_write == 0.0 || !self.reads.is_empty(),
            "reads_per_write needs a [[reads]]"
        );
        let weights = self.writes.iter().map(|write| write.weight);
        for weight in weights.chain(self.reads.iter().map(|read| read.weight)) {
            ensure!(weight > 0.0 && weight < 1e12, "a weight must be above 0");
        }
        self.preload.map_or(Ok(()), |Preload { size }| Size::Fixed(size).validate())?;
        self.writes.iter().try_for_each(|write| write.op.validate())?;
        self.reads.iter().try_for_each(|read| read.op.validate(self.history))?;
        if let Some(History { every, records, size }) = self.history {
            ensure!(every > 0 && records > 0, "history.every and history.records must be above 0");
            size.validate()?;
        }
        ensure!(self.callers.count != Some(0), "callers.count must be above 0");
        for phase in &self.phases {
            ensure!(phase.duration.as_millis() > 0, "a phase must last at least 1ms");
            ensure!((0.0..1e6).contains(&phase.load), "a phase's load must be 0 or more");
        }
        Ok(())
    }
}

/// Scales weights so that they add up to `total`.
pub fn shares<T>(ops: &[Weighted<T>], total: f64) -> impl Iterator<Item = (&T, f64)> {
    let sum: f64 = ops.iter().map(|op| op.weight).sum();
    ops.iter().map(move |op| (&op.op, op.weight / sum * total))
}

impl WriteOp {
    fn size(&self) -> Option<Size> {
        use WriteOp::*;
        match *self {
            Append { size } | Overwrite { size } | Insert { size, .. } | Guarded { size } => {
                Some(size)
            }
            Trim { .. } | Increment {} | Delete {} | Batch { .. } => None,
        }
    }

    fn validate(&self) -> anyhow::Result<()> {
        let WriteOp::Batch { writes } = self else {
            return self.size().map_or(Ok(()), Size::validate);
        };
        for write in writes {
            ensure!(
                !matches!(write, WriteOp::Batch { .. } | WriteOp::Guarded { .. }),
                "a batch cannot hold a batch or a guarded write"
            );
            write.validate()?;
        }
        let bytes: f64 = writes.iter().filter_map(WriteOp::size).map(|size| size.bounds().1).sum();
        ensure!(
            (1..=BATCH_OPERATIONS).contains(&writes.len()) && bytes < BATCH_BYTES as f64,
            "a batch holds from 1 to {BATCH_OPERATIONS} writes, and under {BATCH_BYTES} bytes"
        );
        Ok(())
    }
}

impl ReadOp {
    fn validate(self, history: Option<History>) -> anyhow::Result<()> {
        let (min, max) = match self {
            ReadOp::History { count } | ReadOp::Older { count } => {
                let History { size, .. } =
                    history.context("a read of history needs a [history]")?;
                // A page that its bytes had cut short would look wrong.
                let fits = size.bounds().1 * f64::from(count) <= PAGE_BYTES as f64 / 8.0;
                ensure!(fits, "a page of history must hold at most {} bytes", PAGE_BYTES / 8);
                (count, count)
            }
            ReadOp::Get {} | ReadOp::Counter {} => return Ok(()),
            ReadOp::Latest { count } => (count, count),
            ReadOp::Scan { min, max } => (min, max),
        };
        ensure!(min <= max, "a scan's min must not exceed its max");
        ensure!(min >= 1 && max <= PAGE_ITEMS, "a count must be from 1 to {PAGE_ITEMS}");
        Ok(())
    }
}

impl RoomSpec {
    /// How many rooms or keys are ranked. Rank 0 is the busiest.
    pub fn ranks(&self) -> u64 {
        match self.skew {
            Skew::Rooms => self.count.into(),
            Skew::Keys => u64::from(self.count) * u64::from(self.keys),
        }
    }

    pub fn weight(&self, rank: f64) -> f64 {
        (rank + 1.0 + self.offset).powf(-self.zipf)
    }

    /// A room's number is its best rank.
    pub fn room(&self, rank: u32) -> u32 {
        rank % self.count
    }

    pub fn key(&self, rank: u32, rng: &mut impl Rng) -> u16 {
        match self.skew {
            Skew::Rooms => rng.random_range(0..self.keys),
            // Adding the room keeps the popular keys from all coming first in theirs.
            Skew::Keys => ((rank / self.count + self.room(rank)) % u32::from(self.keys)) as u16,
        }
    }
}

impl Size {
    pub fn draw(self, rng: &mut impl Rng) -> usize {
        match self {
            Size::Fixed(bytes) => bytes,
            Size::Uniform { min, max } => rng.random_range(min..=max),
            Size::LogNormal { median, mean } => {
                let sigma = (2.0 * (mean / median).ln()).sqrt();
                let bytes = median * (sigma * rng.sample::<f64, _>(StandardNormal)).exp();
                (bytes.round() as usize).clamp(MIN_VALUE_BYTES, VALUE_BYTES)
            }
        }
    }

    pub fn mean(self) -> f64 {
        match self {
            Size::Uniform { min, max } => (min + max) as f64 / 2.0,
            _ => self.bounds().1,
        }
    }

    fn bounds(self) -> (f64, f64) {
        match self {
            Size::Fixed(bytes) => (bytes as f64, bytes as f64),
            Size::Uniform { min, max } => (min as f64, max as f64),
            Size::LogNormal { median, mean } => (median, mean),
        }
    }

    fn validate(self) -> anyhow::Result<()> {
        let (low, high) = self.bounds();
        ensure!(low <= high, "a size's min must not exceed its max, nor its median its mean");
        ensure!(
            low >= MIN_VALUE_BYTES as f64 && high <= VALUE_BYTES as f64,
            "a size must be from {MIN_VALUE_BYTES} to {VALUE_BYTES} bytes"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    #[test]
    fn the_built_in_workloads_load() {
        assert!(BUILT_IN.iter().all(|(name, _)| Workload::load(name).is_ok()));
    }

    #[test]
    fn unknown_keys_and_impossible_values_are_refused() {
        let chat = BUILT_IN[0].1;
        for (good, bad) in [
            ("arrivals =", "arivals ="),
            ("offset =", "ofset ="),
            ("size = 32", "size = 32\nsise = 3"),
            ("weight = 80", "weight = 80\ncount = 3"),
            ("mean = 196", "mean = 196, max = 300"),
            ("size = 32", "size = 3"),
            ("mean = 196", "mean = 100"),
            ("weight = 80", "weight = nan"),
            ("\"get\"", "\"scan\"\nmin = 2\nmax = 1"),
            ("\"overwrite\"\nweight = 49.95\nsize = 32", "\"batch\"\nwrites = []"),
            ("[rooms]", "preload = { size = 3 }\n[rooms]"),
            ("[rooms]", "callers = { count = 0 }\n[rooms]"),
            ("[rooms]", "history = { every = 0, records = 1, size = 30 }\n[rooms]"),
            ("\"latest\"", "\"older\""),
        ] {
            assert!(Workload::parse(&chat.replace(good, bad)).is_err(), "{bad}");
        }
    }

    #[test]
    fn chat_steady_is_chat_with_a_maximum_age() {
        let [chat, steady] = ["chat", "chat-steady"].map(|name| Workload::load(name).unwrap());
        let expected =
            Workload { name: steady.name.clone(), max_age: Some(Duration::from_secs(120)), ..chat };
        assert_eq!(format!("{steady:?}"), format!("{expected:?}"));
    }

    #[test]
    fn crowd_is_chat_with_three_reads_a_write_from_a_thousand_callers() {
        let [chat, crowd] = ["chat", "crowd"].map(|name| Workload::load(name).unwrap());
        let Workload { name, warmup, duration, probe_interval, callers, .. } = crowd.clone();
        let expected = Workload {
            name,
            warmup,
            duration,
            probe_interval,
            callers,
            reads_per_write: 3.0,
            ..chat
        };
        assert_eq!((format!("{crowd:?}"), callers.count), (format!("{expected:?}"), Some(1000)));
    }

    #[test]
    fn fleet_keeps_over_four_gigabytes_and_most_of_that_is_history() {
        let fleet = Workload::load("fleet").unwrap();
        let keys = Workload { history: None, ..fleet.clone() }.preloaded_bytes();
        assert!(fleet.preloaded_bytes() > 4_000_000_000.max(2 * keys));
    }

    #[test]
    fn the_ycsb_mixes_preload_ten_gib_and_rank_each_key_once() {
        for name in ["ycsb-a", "ycsb-b", "ycsb-e", "ycsb-f"] {
            let mut workload = Workload::load(name).unwrap();
            let rooms = workload.rooms.count;
            workload.resize(10 << 30).unwrap();
            assert_eq!(workload.rooms.count, rooms);

            workload.resize(700_000).unwrap();
            let spec = workload.rooms;
            let key = |rank| (spec.room(rank), spec.key(rank, &mut rand::rng()));
            let keys: foldhash::HashSet<_> = (0..spec.ranks() as u32).map(key).collect();
            assert_eq!(keys.len(), 700);
        }
    }

    #[test]
    fn a_log_normal_size_has_its_median_and_mean() {
        let size = Size::LogNormal { median: 150.0, mean: 196.0 };
        let mut rng = SmallRng::seed_from_u64(1);
        let mut sizes: Vec<usize> = (0..100_000).map(|_| size.draw(&mut rng)).collect();
        sizes.sort_unstable();
        assert!(sizes[50_000].abs_diff(150) <= 2);
        assert!((sizes.iter().sum::<usize>() / 100_000).abs_diff(196) <= 3);
    }
}
