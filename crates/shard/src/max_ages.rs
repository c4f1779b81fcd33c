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

use std::sync::Arc;

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{MaxAgeRule, MaxAgeRules, ShardTime};

use crate::keys::{Parts, decode_name};
use crate::values::LogState;

/// A shard's rules, and what earlier ones have expired.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct MaxAges {
    pub list: MaxAgeRules,
    /// How many lists came before this one.
    pub generation: u64,
    lapsed: Vec<Lapsed>,
}

/// What a rule had expired when it was raised or removed. It goes once the present rules have caught
/// up with it.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Lapsed {
    generation: u64,
    expired_before: ShardTime,
    scope: Scope,
    /// Those of the rules that won over it.
    exceptions: Vec<Scope>,
}

/// A set of logs.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Scope {
    prefix: Bytes,
    log: Option<Bytes>,
}

/// All that decides, besides a log's own state, which of its records have expired.
#[derive(Clone, Debug, Default)]
pub(crate) struct Expiry {
    pub now: ShardTime,
    pub max_ages: Option<Arc<MaxAges>>,
}

impl Expiry {
    /// The records that were appended to `log` before this have expired. `log` is its state's key.
    #[inline]
    pub fn expired_before(&self, log: &[u8], state: &LogState) -> ShardTime {
        let present = match (state.max_age, &self.max_ages) {
            (Some(age), _) => self.now - age,
            (None, None) => ShardTime(0),
            (None, Some(max_ages)) => {
                let Parts { partition, name, .. } = Parts::of(log).expect("it is a log's key");
                max_ages.expired_before(partition.name, name, state.first_generation, self.now)
            }
        };
        present.max(state.expired_before)
    }
}

impl MaxAges {
    pub const NONE: &MaxAges = &MaxAges {
        list: MaxAgeRules { version: 0, rules: Vec::new() },
        generation: 0,
        lapsed: Vec::new(),
    };

    /// Rules from before `first_generation` ended while the log had an age of its own.
    fn expired_before(
        &self,
        partition: &[u8],
        log: &[u8],
        first_generation: u64,
        now: ShardTime,
    ) -> ShardTime {
        let holds = |prefix: &Bytes, name: &Option<Bytes>| {
            partition.starts_with(prefix) && name.as_ref().is_none_or(|name| name == log)
        };
        let in_scope = |scope: &Scope| holds(&scope.prefix, &scope.log);
        let rules = self.list.rules.iter().filter(|rule| holds(&rule.prefix, &rule.log));
        let present = rules.max_by_key(|rule| rank(rule)).map(|rule| now - rule.max_age);
        let lapsed = self.lapsed.iter().filter(|it| {
            it.generation >= first_generation
                && in_scope(&it.scope)
                && !it.exceptions.iter().any(in_scope)
        });
        lapsed.map(|it| it.expired_before).fold(present.unwrap_or_default(), ShardTime::max)
    }

    pub fn replaced(&self, list: MaxAgeRules, now: ShardTime) -> MaxAges {
        let mut lapsed = self.lapsed.clone();
        for rule in &self.list.rules {
            let scope = Scope::of(rule);
            let winners = self.list.rules.iter().filter(|other| rank(other) > rank(rule));
            let exceptions = winners.map(Scope::of).filter(|it| it.and(&scope).is_some()).collect();
            let (generation, expired_before) = (self.generation, now - rule.max_age);
            let new = Lapsed { generation, expired_before, scope, exceptions };
            lapsed.retain(|old| !new.outdoes(old));
            lapsed.push(new);
        }
        lapsed.retain(|it| it.expired_before > ShardTime(0) && !it.is_outdone_by(&list, now));
        MaxAges { list, generation: self.generation.saturating_add(1), lapsed }
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        self.list.encode(out);
        out.varint(self.generation);
        out.varint(self.lapsed.len() as u64);
        for Lapsed { generation, expired_before, scope, exceptions } in &self.lapsed {
            out.varint(*generation);
            out.varint(expired_before.0);
            out.varint(exceptions.len() as u64);
            [scope].into_iter().chain(exceptions).for_each(|scope| scope.encode(out));
        }
    }

    pub fn decode(input: &mut Decoder) -> Result<MaxAges, Malformed> {
        let (list, generation) = (MaxAgeRules::decode(input)?, input.varint()?);
        let lapsed = (0..input.varint()?).map(|_| {
            let (generation, expired_before) = (input.varint()?, ShardTime(input.varint()?));
            let (count, scope) = (input.varint()?, Scope::decode(input)?);
            let exceptions = (0..count).map(|_| Scope::decode(input)).collect::<Result<_, _>>()?;
            Ok(Lapsed { generation, expired_before, scope, exceptions })
        });
        Ok(MaxAges { list, generation, lapsed: lapsed.collect::<Result<_, _>>()? })
    }

    /// Whether it has expired a record that is yet to be appended, as no command can.
    pub fn is_ahead_of(&self, now: ShardTime) -> bool {
        self.lapsed.iter().any(|it| it.expired_before > now)
    }
}

impl Lapsed {
    fn outdoes(&self, older: &Lapsed) -> bool {
        self.expired_before >= older.expired_before
            && self.scope.covers(&older.scope)
            && self.exceptions.iter().all(|scope| older.spares(scope))
    }

    /// Whether each of its logs is under a rule that has by `now` expired as much.
    fn is_outdone_by(&self, list: &MaxAgeRules, now: ShardTime) -> bool {
        let covering = list.rules.iter().filter(|rule| Scope::of(rule).covers(&self.scope));
        covering.map(rank).max().is_some_and(|lowest| {
            let mut winners = list.rules.iter().filter(|rule| rank(rule) >= lowest);
            winners.all(|it| now - it.max_age >= self.expired_before || self.spares(&Scope::of(it)))
        })
    }

    /// Whether it applies to no log of `scope`.
    fn spares(&self, scope: &Scope) -> bool {
        self.scope.and(scope).is_none_or(|both| self.exceptions.iter().any(|it| it.covers(&both)))
    }
}

impl Scope {
    fn of(rule: &MaxAgeRule) -> Scope {
        Scope { prefix: rule.prefix.clone(), log: rule.log.clone() }
    }

    fn covers(&self, other: &Scope) -> bool {
        other.prefix.starts_with(&self.prefix) && (self.log.is_none() || self.log == other.log)
    }

    /// The logs that are in both, if any are.
    fn and(&self, other: &Scope) -> Option<Scope> {
        let prefix = std::cmp::max_by_key(&self.prefix, &other.prefix, |it| it.len()).clone();
        let both = Scope { prefix, log: self.log.clone().or_else(|| other.log.clone()) };
        (self.covers(&both) && other.covers(&both)).then_some(both)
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
