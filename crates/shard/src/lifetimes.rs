//! A shard's time moves only with commands, so an idle one needs ticks while anything may expire.
//!
//! Appends and puts are blind, so a shard does not know when each record or key is due. It knows
//! roughly when they were written and how long they live. That is enough to be on time for a lone
//! record, and otherwise to be late by no more than a fraction of a lifetime.

use std::time::Duration;

use flotilla_types::ShardTime;
use flotilla_types::codec::{Decoder, Encode, Malformed};

use crate::stream_review::{Dated, Progress};
use crate::ttl_names::TtlNames;

/// The least time between a shard's ticks.
pub(crate) const PAUSE: Duration = Duration::from_secs(1);
/// In an idle shard, a record or a key may outlive its time by this fraction of it.
const TICKS_PER_LIFETIME: u32 = 16;
const PAUSE_MS: u64 = PAUSE.as_millis() as u64;
/// How late a leader's timer may be.
const TIMER_MS: u64 = 150;

/// Those that logs and keys were given for themselves, and not by a rule.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct OwnLifetimes {
    /// Every one that a log ever had.
    pub ages: Lifetimes,
    /// Those that may still be running.
    ttls: Lifetimes,
    puts_with_ttls: Writes,
    /// The header stores this and the rest.
    pub has_streams: bool,
    /// From the first put with a TTL in format 7.
    pub ttl_names: Option<TtlNames>,
    /// By then, every stream that uses renew has ended.
    pub idle_streams_end: Option<ShardTime>,
    /// Some may have been removed before their ends.
    pub doubts_idle_streams: bool,
    pub dated_streams: Option<Dated>,
    pub review: Option<Box<Progress>>,
    pub rules_stopped_at: Option<ShardTime>,
    /// See [`Header::last_restored`](crate::header::Header::last_restored). It is here since few shards have one.
    pub last_restored: u64,
}

impl OwnLifetimes {
    pub fn note_age(&mut self, age: Duration) {
        self.ages = self.ages.with(age);
    }

    pub fn note_ttl(&mut self, ttl: Duration, now: ShardTime) {
        if self.ttls_due(now) == ShardTime::NEVER {
            (self.ttls, self.puts_with_ttls) = Default::default();
        }
        self.ttls = self.ttls.with(ttl);
        self.puts_with_ttls.note(now);
    }

    pub fn has_ttls(&self) -> bool {
        self.ttls != Lifetimes::NONE
    }

    /// By then, every key that has had a TTL has expired.
    pub fn ttls_end(&self) -> ShardTime {
        ShardTime(self.puts_with_ttls.last.saturating_add(self.ttls.longest_ms))
    }

    pub fn ttls_due(&self, now: ShardTime) -> ShardTime {
        self.ttls.tick_due(self.puts_with_ttls, now)
    }

    pub fn ttls_count_interval_ms(&self, now: ShardTime) -> Option<u64> {
        self.ttls.count_interval_ms(self.puts_with_ttls, now)
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        self.ages.encode(out);
        self.ttls.encode(out);
        self.puts_with_ttls.encode(out);
    }

    pub fn decode(input: &mut Decoder) -> Result<OwnLifetimes, Malformed> {
        let (ages, ttls) = (Lifetimes::decode(input)?, Lifetimes::decode(input)?);
        Ok(OwnLifetimes {
            ages,
            ttls,
            puts_with_ttls: Writes::decode(input)?,
            ..OwnLifetimes::default()
        })
    }
}

/// The bounds of some ages or TTLs. Each is a millisecond longer, because times are rounded down.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Lifetimes {
    /// Both are 0 if there are none.
    shortest_ms: u64,
    longest_ms: u64,
}

impl Lifetimes {
    pub const NONE: Lifetimes = Lifetimes { shortest_ms: 0, longest_ms: 0 };

    pub fn with(self, lifetime: Duration) -> Lifetimes {
        let ms = u64::try_from(lifetime.as_millis() + 1).unwrap_or(u64::MAX);
        let shortest_ms = if self == Lifetimes::NONE { ms } else { self.shortest_ms.min(ms) };
        Lifetimes { shortest_ms, longest_ms: self.longest_ms.max(ms) }
    }

    /// Whether one of them that began at `began` may have ended by `now`.
    #[inline]
    pub fn may_have_ended(self, began: ShardTime, now: ShardTime) -> bool {
        self != Lifetimes::NONE && began.0.saturating_add(self.shortest_ms) <= now.0
    }

    /// When the next tick is due, for things that were written during `writes`.
    pub fn tick_due(self, writes: Writes, now: ShardTime) -> ShardTime {
        let [shortest, longest] = [self.shortest_ms, self.longest_ms].map(Duration::from_millis);
        let running = writes.spans().filter(|&(_, last)| now < last + longest);
        let due = running.map(|(first, last)| {
            let step = shortest.max(now - last) / TICKS_PER_LIFETIME;
            let due = if now < first + shortest { first + shortest } else { now + step };
            due.min(last + longest).max(now + PAUSE)
        });
        due.min().unwrap_or(ShardTime::NEVER)
    }

    /// How often time must be counted for things that were written during `writes`, if any may be left.
    #[inline]
    pub fn count_interval_ms(self, writes: Writes, now: ShardTime) -> Option<u64> {
        let interval = |(ShardTime(first), ShardTime(last))| {
            let until = |began: u64, ms| began.saturating_add(ms).saturating_sub(now.0);
            let (soonest, latest) = (until(first, self.shortest_ms), until(last, self.longest_ms));
            let least_lifetime = self.shortest_ms.max(now.0.saturating_sub(last));
            let allowed = least_lifetime / u64::from(TICKS_PER_LIFETIME);
            let interval = allowed.max(PAUSE_MS) - TIMER_MS;
            // A count just before the first is due would put its tick off by a pause.
            (latest > 0).then_some(match soonest.saturating_sub(PAUSE_MS + TIMER_MS) {
                in_time @ TIMER_MS.. => interval.min(in_time),
                _ => interval.max(soonest),
            })
        };
        (self != Lifetimes::NONE).then(|| writes.spans().filter_map(interval).min())?
    }

    fn encode(self, out: &mut Vec<u8>) {
        out.varint(self.shortest_ms);
        out.varint(self.longest_ms);
    }

    fn decode(input: &mut Decoder) -> Result<Lifetimes, Malformed> {
        Ok(Lifetimes { shortest_ms: input.varint()?, longest_ms: input.varint()? })
    }
}

/// When some things were written: the latest burst, and the end of all before it. Each is the shard's
/// time plus one, or 0 for never.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Writes {
    last: u64,
    burst_began: u64,
    last_before_burst: u64,
}

impl Writes {
    #[inline]
    pub fn note(&mut self, now: ShardTime) {
        let now = now.0.saturating_add(1);
        if self.last == 0 || now.saturating_sub(self.last) > PAUSE_MS {
            (self.last_before_burst, self.burst_began) = (self.last, now);
        }
        self.last = now;
    }

    /// Each from its first time to its last.
    fn spans(self) -> impl Iterator<Item = (ShardTime, ShardTime)> {
        let spans = [(1, self.last_before_burst), (self.burst_began, self.last)].into_iter();
        spans.filter_map(|(first, last)| {
            Some((ShardTime(first.saturating_sub(1)), ShardTime(last.checked_sub(1)?)))
        })
    }

    pub fn encode(self, out: &mut Vec<u8>) {
        out.varint(self.last);
        out.varint(self.last.wrapping_sub(self.burst_began));
        out.varint(self.burst_began.wrapping_sub(self.last_before_burst));
    }

    pub fn decode(input: &mut Decoder) -> Result<Writes, Malformed> {
        let last = input.varint()?;
        let burst_began = last.wrapping_sub(input.varint()?);
        Ok(Writes {
            last,
            burst_began,
            last_before_burst: burst_began.wrapping_sub(input.varint()?),
        })
    }
}
