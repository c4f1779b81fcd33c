//! Which keys of a shard may have had a TTL, by how their names begin (format 7).
//!
//! Expiry writes nothing, so a watch that resumes cannot be told which keys expired meanwhile. But most prefixes
//! never have such a key: a room's `online/` keys say nothing of its `member/` keys.
//!
//! ```text
//! since × 2, + 1 if that is a time │ count │ start blob*        varints
//! ```

use flotilla_types::ShardTime;
use flotilla_types::codec::{Decoder, Encode, Malformed};

/// Replicas must agree on these, so they are part of the format.
const MOST_STARTS: usize = 4;
const START_BYTES: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct TtlNames {
    since: Since,
    /// In order, and none begins with another.
    starts: Vec<Vec<u8>>,
}

/// Keys that got their TTLs in an earlier format may have any names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Since {
    /// They had all expired by this version.
    Version(u64),
    /// They will have by then.
    Time(ShardTime),
}

impl TtlNames {
    /// `others_end` is when every key that has had a TTL so far has expired, if any has.
    pub fn new(others_end: Option<ShardTime>) -> TtlNames {
        let storable = |end: ShardTime| Since::Time(end.min(ShardTime(u64::MAX >> 1)));
        TtlNames { since: others_end.map_or(Since::Version(0), storable), starts: Vec::new() }
    }

    /// For a key that is put with a TTL, at `version`.
    #[inline]
    pub fn note(&mut self, name: &[u8], version: u64, now: ShardTime) {
        if matches!(self.since, Since::Time(end) if end <= now) {
            self.since = Since::Version(version);
        }
        if !self.starts.iter().any(|it| name.starts_with(it)) {
            self.add(&name[..name.len().min(START_BYTES)]);
            if self.starts.len() > MOST_STARTS {
                self.join_nearest();
            }
        }
    }

    /// Whether a key that begins with `prefix` may have had a TTL at any version from `version` on.
    pub fn may_include(&self, prefix: &[u8], version: u64) -> bool {
        !matches!(self.since, Since::Version(since) if since <= version)
            || self.starts.iter().any(|it| it.starts_with(prefix) || prefix.starts_with(it))
    }

    fn add(&mut self, start: &[u8]) {
        self.starts.retain(|it| !it.starts_with(start));
        self.starts.insert(self.starts.partition_point(|it| **it < *start), start.into());
    }

    /// So the names of many users come down to what they share, such as `online/`.
    fn join_nearest(&mut self) {
        let shared = self.starts.windows(2).map(|pair| {
            &pair[0][..pair[0].iter().zip(&pair[1]).take_while(|(a, b)| a == b).count()]
        });
        let longest = shared.max_by_key(|it| it.len()).expect("there are several").to_vec();
        self.add(&longest);
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.varint(match self.since {
            Since::Version(version) => version << 1,
            Since::Time(time) => time.0 << 1 | 1,
        });
        out.varint(self.starts.len() as u64);
        self.starts.iter().for_each(|it| out.blob(it));
    }

    pub fn decode(input: &mut Decoder) -> Result<TtlNames, Malformed> {
        let (since, count) = (input.varint()?, input.varint()?);
        if count > MOST_STARTS as u64 {
            return Err(Malformed("a shard notes too many names with TTLs"));
        }
        let starts = (0..count).map(|_| input.blob().map(Vec::from)).collect::<Result<_, _>>()?;
        let since = match since & 1 {
            0 => Since::Version(since >> 1),
            _ => Since::Time(ShardTime(since >> 1)),
        };
        Ok(TtlNames { since, starts })
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn no_name_is_ever_forgotten_and_what_is_stored_is_read_back() {
        for seed in 0..200 {
            let (dice, mut names) = (&mut StdRng::seed_from_u64(seed), TtlNames::new(None));
            let mut noted = Vec::new();
            for version in 1..30 {
                let length = dice.random_range(1..20);
                noted.push(Vec::from_iter((0..length).map(|_| dice.random_range(0..3))));
                names.note(noted.last().unwrap(), version, ShardTime(0));
                for name in &noted {
                    assert!((0..=name.len()).all(|end| names.may_include(&name[..end], 99)));
                }
                let mut bytes = Vec::new();
                names.encode(&mut bytes);
                assert_eq!(TtlNames::decode(&mut Decoder(&bytes)).unwrap(), names);
            }
        }
    }

    #[test]
    fn a_few_kinds_of_key_with_ttls_say_nothing_of_another() {
        let mut names = TtlNames::new(None);
        for user in 0..1000 {
            for kind in ["lease", "online", "typing"] {
                names.note(format!("{kind}/{user}").as_bytes(), 1, ShardTime(0));
            }
        }
        assert!(!names.may_include(b"member/", 0) && !names.may_include(b"topic", 0));
    }

    #[test]
    fn any_key_may_have_expired_until_those_of_an_earlier_format_have_all_gone() {
        let mut names = TtlNames::new(Some(ShardTime(100)));
        names.note(b"online/a", 5, ShardTime(99));
        assert!(names.may_include(b"member/", 5));
        names.note(b"online/a", 7, ShardTime(100));
        assert_eq!([6, 7].map(|version| names.may_include(b"member/", version)), [true, false]);
    }
}
