//! Workload files.

use std::time::Duration;

use anyhow::{Context, ensure};
use flotilla_types::limits::{PAGE_ITEMS, VALUE_BYTES};
use rand::{Rng, RngExt};
use rand_distr::StandardNormal;
use serde::Deserialize;

use crate::value::MIN_VALUE_BYTES;

const BUILT_IN: [(&str, &str); 2] = [
    ("chat", include_str!("../../../workloads/chat.toml")),
    ("puts", include_str!("../../../workloads/puts.toml")),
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
    pub(crate) rooms: RoomSpec,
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

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RoomSpec {
    pub count: u32,
    #[serde(default)]
    pub zipf: f64,
    #[serde(default)]
    pub offset: f64,
    /// How many keys each room has for `overwrite` and `get`.
    #[serde(default = "one")]
    pub keys: u16,
    /// How many of the busiest rooms have a follower.
    #[serde(default)]
    pub followed: u32,
    #[serde(default = "one")]
    pub followers_per_room: u32,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Weighted<T> {
    #[serde(default = "one")]
    pub weight: f64,
    #[serde(flatten)]
    pub op: T,
}

#[derive(Clone, Copy, Debug, Deserialize)]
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
    },
    Trim {
        #[serde(with = "humantime_serde")]
        older_than: Duration,
    },
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(tag = "op", rename_all = "lowercase", deny_unknown_fields)]
pub enum ReadOp {
    Get {},
    Latest { count: u32 },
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
    #[serde(with = "humantime_serde")]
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
            None => std::fs::read_to_string(name)
                .with_context(|| format!("`{name}` is not `chat`, `puts` or a readable file"))?,
        };
        let workload = Workload::parse(&text).with_context(|| format!("in workload {name}"))?;
        Ok(Workload { name: name.into(), ..workload })
    }

    /// How long its phases take, if it has any.
    pub fn cycle(&self) -> Option<Duration> {
        self.phases.iter().map(|phase| phase.duration).reduce(Duration::saturating_add)
    }

    pub fn requests_per_write(&self) -> f64 {
        1.0 + self.reads_per_write
    }

    fn parse(text: &str) -> anyhow::Result<Workload> {
        let workload: Workload = toml::from_str(text)?;
        workload.validate().map(|()| workload)
    }

    fn validate(&self) -> anyhow::Result<()> {
        let RoomSpec { count, zipf, offset, keys, followed, followers_per_room } = self.rooms;
        ensure!((1..=1_000_000_000).contains(&count), "rooms.count must be from 1 to a billion");
        ensure!(keys > 0, "rooms.keys must be above 0");
        ensure!((0.0..=10.0).contains(&zipf), "rooms.zipf must be from 0 to 10");
        ensure!((0.0..1e12).contains(&offset), "rooms.offset must be 0 or more");
        let followers = u64::from(followed) * u64::from(followers_per_room);
        ensure!(followers <= 100_000, "there can be at most 100,000 followers");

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
        for write in &self.writes {
            if let WriteOp::Append { size }
            | WriteOp::Overwrite { size }
            | WriteOp::Insert { size } = write.op
            {
                size.validate()?;
            }
        }
        for read in &self.reads {
            if let ReadOp::Latest { count } = read.op {
                ensure!(
                    (1..=PAGE_ITEMS).contains(&count),
                    "a count must be from 1 to {PAGE_ITEMS}"
                );
            }
        }
        for phase in &self.phases {
            ensure!(phase.duration.as_millis() > 0, "a phase must last at least 1ms");
            ensure!((0.0..1e6).contains(&phase.load), "a phase's load must be 0 or more");
        }
        Ok(())
    }
}

impl RoomSpec {
    /// Rooms are numbered from 0, the busiest first.
    pub fn weight(&self, room: f64) -> f64 {
        (room + 1.0 + self.offset).powf(-self.zipf)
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

    fn validate(self) -> anyhow::Result<()> {
        let (low, high) = match self {
            Size::Fixed(bytes) => (bytes as f64, bytes as f64),
            Size::Uniform { min, max } => (min as f64, max as f64),
            Size::LogNormal { median, mean } => (median, mean),
        };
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
        ] {
            assert!(Workload::parse(&chat.replace(good, bad)).is_err(), "{bad}");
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
