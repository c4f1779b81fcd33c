//! Decides which records have outlived their maximum age.
//!
//! Nothing is written when a record expires. It carries the shard's time, and is hidden as soon as a
//! command takes that time past its age. So an age costs the same for one log as for millions.
//!
//! Invariant: a log's [`expired_before`](Expiry::expired_before) never falls, or records that
//! compaction has removed on one replica would come back on another. Whenever an age is changed,
//! the time that it had reached is therefore kept: in the log's state for its own age, and in a
//! [`Lapsed`] for a rule.
//!
//! ```text
//! max ages   rules │ generation │ count │ lapsed*                        format 3; varints
//! lapsed     generation │ expired before │ count │ scope │ scope*        its own, then exceptions
//! scope      prefix blob │ 0 (any log), or 1 │ log blob
//! ```

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{MaxAgeRule, MaxAgeRules, ShardTime};

use crate::header::Header;
use crate::keys::{Parts, decode_name};
use crate::pool::Pool;
use crate::values::LogState;

/// Every shard has the same lists, at a few KiB each, and a node may have tens of thousands.
static LISTS: Pool<MaxAgeRules> = Pool::new();
static REACHES: Pool<Reach> = Pool::new();

/// A shard's rules, and what earlier ones have expired.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct MaxAges {
    pub list: Arc<MaxAgeRules>,
    /// How many lists came before this one.
    pub generation: u64,
    pub lapsed: Vec<Lapsed>,
}

/// What a rule had expired when it was raised or removed. It goes once the present rules have caught
/// up with it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Lapsed {
    generation: u64,
    pub expired_before: ShardTime,
    reach: Arc<Reach>,
}

/// The logs that a rule decided for.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Reach {
    scope: Scope,
    /// Those of the rules that won over it.
    exceptions: Vec<Scope>,
}

/// A set of logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Scope<Name = Bytes> {
    prefix: Name,
    log: Option<Name>,
}

/// A shard's rules at one moment, from which to tell what a change would cost it.
#[derive(Clone, Debug)]
pub struct MaxAgeHistory(pub(crate) Expiry);

impl MaxAgeHistory {
    /// What the shard would store for one user's past rules under `list`, and for their rules in it
    /// once those are past too. `is_theirs` is asked about prefixes.
    ///
    /// Another's rule is theirs to pay for if it is kept with an exception of theirs that has gone.
    pub fn bytes_with(&self, list: &MaxAgeRules, is_theirs: impl Fn(&[u8]) -> bool) -> usize {
        let past = self.0.rules_under(list.clone());
        let present = MaxAges { lapsed: Vec::new(), ..past.clone() };
        let present = present.replaced(MaxAgeRules::default(), ShardTime::NEVER, ShardTime::NEVER);
        let has_gone = |scope: &Scope| !list.rules.iter().any(|it| Scope::of(it) == scope.names());
        let mut bytes = Vec::new();
        for lapsed in past.lapsed.iter().chain(&present.lapsed) {
            let Reach { scope, exceptions } = &*lapsed.reach;
            if is_theirs(&scope.prefix)
                || exceptions.iter().any(|it| is_theirs(&it.prefix) && has_gone(it))
            {
                lapsed.encode(&mut bytes);
            }
        }
        bytes.len()
    }
}

/// All that decides, besides a log's own state, which of its records have expired.
#[derive(Clone, Debug, Default)]
pub(crate) struct Expiry {
    pub now: ShardTime,
    pub rules_stopped_at: Option<ShardTime>,
    pub max_ages: Option<Arc<MaxAges>>,
}

impl Expiry {
    #[inline]
    pub fn of(header: &Header, max_ages: Option<Arc<MaxAges>>) -> Expiry {
        Expiry { now: header.time, rules_stopped_at: header.rules_stopped_at(), max_ages }
    }

    #[inline]
    fn time_for_rules(&self) -> ShardTime {
        self.rules_stopped_at.map_or(self.now, |time| time.min(self.now))
    }

    /// What the shard keeps, if it takes `list` now.
    pub fn rules_under(&self, list: MaxAgeRules) -> MaxAges {
        let present = self.max_ages.as_deref().unwrap_or(MaxAges::none());
        present.replaced(list, self.time_for_rules(), self.now)
    }

    /// The records that were appended to `log` before this have expired. `log` is its state's key.
    #[inline]
    pub fn expired_before(&self, log: &[u8], state: &LogState) -> ShardTime {
        let present = match (state.max_age, &self.max_ages) {
            (Some(age), _) => self.now - age,
            (None, None) => ShardTime(0),
            (None, Some(max_ages)) => {
                let Parts { partition, name, .. } = Parts::of(log).expect("it is a log's key");
                max_ages.expired_before(
                    partition.name,
                    name,
                    state.first_generation,
                    self.time_for_rules(),
                )
            }
        };
        present.max(state.expired_before).max(state.ended_by(self.now).unwrap_or_default())
    }
}

impl MaxAges {
    pub fn none() -> &'static MaxAges {
        static NONE: LazyLock<MaxAges> = LazyLock::new(MaxAges::default);
        &NONE
    }

    /// Whether any rule, present or past, may hide a record.
    pub fn has_any(&self) -> bool {
        !self.list.rules.is_empty() || !self.lapsed.is_empty()
    }

    /// By the present rules.
    pub fn age_of(&self, partition: &[u8], log: &[u8]) -> Option<Duration> {
        let own = Scope { prefix: partition, log: Some(log) };
        let rules = self.list.rules.iter().filter(|rule| Scope::of(rule).covers(own));
        rules.max_by_key(|rule| rank(rule)).map(|rule| rule.max_age)
    }

    /// Rules from before `first_generation` ended while the log had an age of its own.
    fn expired_before(
        &self,
        partition: &[u8],
        log: &[u8],
        first_generation: u64,
        now: ShardTime,
    ) -> ShardTime {
        let in_scope =
            |scope: &Scope| scope.names().covers(Scope { prefix: partition, log: Some(log) });
        let present = self.age_of(partition, log).map(|age| now - age);
        let lapsed = self.lapsed.iter().filter(|it| {
            it.generation >= first_generation
                && in_scope(&it.reach.scope)
                && !it.reach.exceptions.iter().any(in_scope)
        });
        lapsed.map(|it| it.expired_before).fold(present.unwrap_or_default(), ShardTime::max)
    }

    /// The present rules have run `until` then.
    fn replaced(&self, list: MaxAgeRules, until: ShardTime, now: ShardTime) -> MaxAges {
        let mut lapsed = self.lapsed.clone();
        for rule in &self.list.rules {
            let winners = self.list.rules.iter().filter(|other| rank(other) > rank(rule));
            let exceptions = winners.filter(|it| Scope::of(it).and(Scope::of(rule)).is_some());
            let owned = |it: &MaxAgeRule| Scope { prefix: it.prefix.clone(), log: it.log.clone() };
            let reach = Reach { scope: owned(rule), exceptions: exceptions.map(owned).collect() };
            let (generation, expired_before) = (self.generation, until - rule.max_age);
            let new = Lapsed { generation, expired_before, reach: reach.into() };
            lapsed.retain(|old| !new.outdoes(old));
            lapsed.push(new);
        }
        lapsed.retain(|it| it.expired_before > ShardTime(0) && !it.is_outdone_by(&list, now));
        lapsed.shrink_to_fit();
        for new in lapsed.iter_mut().filter(|it| it.generation == self.generation) {
            new.reach = REACHES.share(Reach::clone(&new.reach));
        }
        MaxAges { list: LISTS.share(list), generation: self.generation.saturating_add(1), lapsed }
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        self.encode_with_first(self.lapsed.len(), out);
    }

    /// Leaves out all but the first `count` of the lapsed rules.
    pub fn encode_with_first(&self, count: usize, out: &mut Vec<u8>) {
        let lapsed = &self.lapsed[..count.min(self.lapsed.len())];
        self.list.encode(out);
        out.varint(self.generation);
        out.varint(lapsed.len() as u64);
        lapsed.iter().for_each(|it| it.encode(out));
    }

    pub fn decode(input: &mut Decoder) -> Result<MaxAges, Malformed> {
        let (list, generation) = (LISTS.share(MaxAgeRules::decode(input)?), input.varint()?);
        let lapsed = (0..input.varint()?).map(|_| Lapsed::decode(input));
        Ok(MaxAges { list, generation, lapsed: lapsed.collect::<Result<_, _>>()? })
    }

    /// Whether it has expired a record that is yet to be appended, as no command can.
    pub fn is_ahead_of(&self, now: ShardTime) -> bool {
        self.lapsed.iter().any(|it| it.expired_before > now)
    }
}

impl Lapsed {
    pub fn encode(&self, out: &mut Vec<u8>) {
        let Reach { scope, exceptions } = &*self.reach;
        out.varint(self.generation);
        out.varint(self.expired_before.0);
        out.varint(exceptions.len() as u64);
        [scope].into_iter().chain(exceptions).for_each(|scope| scope.encode(out));
    }

    pub fn decode(input: &mut Decoder) -> Result<Lapsed, Malformed> {
        let (generation, expired_before) = (input.varint()?, ShardTime(input.varint()?));
        let (count, scope) = (input.varint()?, Scope::decode(input)?);
        let exceptions = (0..count).map(|_| Scope::decode(input)).collect::<Result<_, _>>()?;
        Ok(Lapsed { generation, expired_before, reach: REACHES.share(Reach { scope, exceptions }) })
    }

    fn outdoes(&self, older: &Lapsed) -> bool {
        self.expired_before >= older.expired_before
            && self.reach.scope.names().covers(older.reach.scope.names())
            && self.reach.exceptions.iter().all(|scope| older.spares(scope.names()))
    }

    /// Whether each of its logs is under a rule that has by `now` expired as much.
    fn is_outdone_by(&self, list: &MaxAgeRules, now: ShardTime) -> bool {
        let scope = self.reach.scope.names();
        let covering = list.rules.iter().filter(|rule| Scope::of(rule).covers(scope));
        covering.map(rank).max().is_some_and(|lowest| {
            let mut winners = list.rules.iter().filter(|rule| rank(rule) >= lowest);
            winners.all(|it| now - it.max_age >= self.expired_before || self.spares(Scope::of(it)))
        })
    }

    /// Whether it applies to no log of `other`.
    fn spares(&self, other: Scope<&[u8]>) -> bool {
        let Reach { scope, exceptions } = &*self.reach;
        let both = scope.names().and(other);
        both.is_none_or(|both| exceptions.iter().any(|it| it.names().covers(both)))
    }
}

impl<'a> Scope<&'a [u8]> {
    fn of(rule: &'a MaxAgeRule) -> Self {
        Scope { prefix: &rule.prefix, log: rule.log.as_deref() }
    }

    fn covers(self, other: Self) -> bool {
        other.prefix.starts_with(self.prefix) && (self.log.is_none() || self.log == other.log)
    }

    /// The logs that are in both, if any are.
    fn and(self, other: Self) -> Option<Self> {
        let prefix = std::cmp::max_by_key(self.prefix, other.prefix, |it| it.len());
        let both = Scope { prefix, log: self.log.or(other.log) };
        (self.covers(both) && other.covers(both)).then_some(both)
    }
}

impl Scope {
    fn names(&self) -> Scope<&[u8]> {
        Scope { prefix: &self.prefix, log: self.log.as_deref() }
    }

    fn encode(&self, out: &mut Vec<u8>) {
        out.blob(&self.prefix);
        out.push(self.log.is_some().into());
        if let Some(log) = &self.log {
            out.blob(log);
        }
    }

    fn decode(input: &mut Decoder) -> Result<Scope, Malformed> {
        let prefix = Bytes::copy_from_slice(decode_name(input)?);
        let log = (input.byte()? != 0).then(|| decode_name(input)).transpose()?;
        Ok(Scope { prefix, log: log.map(Bytes::copy_from_slice) })
    }
}

/// Of two rules for a log, the higher wins.
fn rank(rule: &MaxAgeRule) -> (usize, bool) {
    (rule.prefix.len(), rule.log.is_some())
}
