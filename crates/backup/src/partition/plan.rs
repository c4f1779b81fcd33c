//! The order of a partition's writes, by which it does not matter how long they take.
//!
//! 1. Each log is begun, and gets its age before a rule can expire anything. The first brings the past shards.
//! 2. The records follow, in their original order across the logs.
//! 3. Then come the keys, which may speak of those records. Those that expire are first, but with no TTL yet,
//!    since the absence of one beside the others would say that its time was up. Each stream's `config` is last,
//!    since a gateway serves a stream once that is there.
//! 4. Those keys get their TTLs, in the same order.
//!
//! The progress key counts these steps, and has their hash.

use std::ops::Range;

use bytes::Bytes;
use flotilla_shard::{Contents, CopiedKey, CopiedLog};
use flotilla_types::{Mutation, RESTORE_KEY, Record, RecordKind, Restoring, stream_keys};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Positions;

/// A batch holds up its shard while it is applied, so it stays well below the limits.
const BATCH_MUTATIONS: usize = 500;
const BATCH_BYTES: usize = 256 << 10;
/// Keeps release 0.4, which began at 0, from carrying on this one's work.
const HASH_SEED: u64 = 1;

pub struct Plan {
    steps: Vec<Mutation>,
    /// Where the records begin, the keys, and the TTLs. No batch spans one of these.
    breaks: [usize; 3],
    pub earlier: EarlierPlan,
}

/// The plan that release 0.4 made of the same contents.
pub struct EarlierPlan {
    pub hash: u64,
    /// A run can take its work over until it has gone further than this. It put each `config` among the other keys, and
    /// its progress key does not show which keys that await a TTL are as it put them.
    pub common_steps: usize,
}

impl Plan {
    pub fn new(Contents { keys, logs, past_shards, .. }: &Contents, positions: Positions) -> Plan {
        let (none, others) = (CopiedLog::default(), logs.iter().filter(|it| *it.0 != RESTORE_KEY));
        let own = logs.get(&RESTORE_KEY).unwrap_or(&none);
        let mut steps = Vec::from_iter(begin(&RESTORE_KEY, own, past_shards.clone(), positions));
        steps.extend(others.filter_map(|(name, log)| begin(name, log, Bytes::new(), positions)));
        let begun = steps.len();
        let all = logs.iter().flat_map(|(name, log)| log.records.iter().map(move |it| (name, it)));
        let mut records = Vec::from_iter(all);
        records.sort_by_key(|it| it.1.position);
        steps.extend(records.into_iter().filter_map(|(log, it)| append(log, it, positions)));

        let breaks = [begun, steps.len(), steps.len() + keys.len()];
        let (expiring, lasting): (Vec<_>, Vec<_>) =
            keys.iter().cloned().partition(|it| it.ttl.is_some());
        let first_lasting = steps.len() + expiring.len();
        let put = |CopiedKey { name, value, .. }| Mutation::Put { key: name, value };
        steps.extend(expiring.iter().cloned().chain(lasting).map(put));
        let give_ttl = |CopiedKey { name, value, ttl, .. }| {
            Some(Mutation::PutWithTtl { key: name, value, ttl: ttl? })
        };
        steps.extend(expiring.into_iter().filter_map(give_ttl));

        let is_config =
            |it: &Mutation| stream_keys::log_if_part(it.name_and_value().0, "config").is_some();
        let puts = steps[breaks[1]..breaks[2]].iter().take_while(|it| !is_config(it));
        let common_steps = breaks[1] + if first_lasting == breaks[1] { puts.count() } else { 0 };
        let earlier = EarlierPlan { hash: Plan::hash_of(&steps, 0), common_steps };
        steps[first_lasting..breaks[2]].sort_by_key(is_config);
        Plan { steps, breaks, earlier }
    }

    /// The same for every run that may carry on another's work. So it leaves out the times, which a run may have
    /// changed by its own clock, what is left of TTLs, and the past shards, which other rooms' writes change.
    pub fn hash(&self) -> u64 {
        Plan::hash_of(&self.steps, HASH_SEED)
    }

    fn hash_of(steps: &[Mutation], seed: u64) -> u64 {
        let numbers = |step: &Mutation| match step {
            Mutation::Restore { step, .. } => match **step {
                Restoring::Record(Record { position, kind, .. }) => {
                    [position, kind.target().unwrap_or(0)]
                }
                Restoring::Begin { trimmed_before, .. } => [trimmed_before, u64::MAX],
                Restoring::PassCounter { .. } => unreachable!("it goes with the claim"),
            },
            _ => [0; 2],
        };
        steps.iter().fold(seed, |hash, step| {
            let ((name, value), numbers) =
                (step.name_and_value(), numbers(step).map(u64::to_le_bytes));
            let is_begin = matches!(step, Mutation::Restore { step, .. } if matches!(**step, Restoring::Begin { .. }));
            [name, if is_begin { &[] } else { value }, numbers.as_flattened()]
                .iter()
                .fold(hash, |hash, it| xxh3_64_with_seed(it, hash))
        })
    }

    /// The steps that put the keys which are to expire.
    pub fn expiring_puts(&self) -> Range<usize> {
        let [_, keys, ttls] = self.breaks;
        keys..keys + self.len() - ttls
    }

    /// The step that put the key to which `step` gives a TTL.
    pub fn put_for(&self, step: usize) -> usize {
        let [_, keys, ttls] = self.breaks;
        step - ttls + keys
    }

    /// The steps that give TTLs to the keys that the first `done` steps have left without.
    pub fn ttls_owed(&self, done: usize) -> Range<usize> {
        let [_, keys, ttls] = self.breaks;
        ttls.max(done)..self.len().min(ttls + done.saturating_sub(keys))
    }

    pub fn len(&self) -> usize {
        self.steps.len()
    }

    /// The first of `steps` that go together, and their bytes.
    pub fn batch(&self, steps: Range<usize>) -> (&[Mutation], usize) {
        let done = steps.start;
        let limit = self.breaks.into_iter().filter(|&it| it > done).fold(steps.end, usize::min);
        let (mut end, mut bytes) = (done, 0);
        while end < limit.min(done + BATCH_MUTATIONS) && bytes < BATCH_BYTES {
            let (name, value) = self.steps[end].name_and_value();
            (end, bytes) = (end + 1, bytes + name.len() + value.len());
        }
        (&self.steps[done..end], bytes)
    }
}

fn begin(
    name: &Bytes,
    log: &CopiedLog,
    past_shards: Bytes,
    positions: Positions,
) -> Option<Mutation> {
    let &CopiedLog { trimmed_before, max_age, ref records } = log;
    match positions {
        Positions::Kept => Some(Mutation::restore(
            name.clone(),
            Restoring::Begin { trimmed_before, max_age, past_shards },
        )),
        Positions::New if *name == RESTORE_KEY => None,
        // An age that is left over may be the very mistake that emptied the log.
        Positions::New if max_age.is_some() || !records.is_empty() => {
            Some(Mutation::SetMaxAge { log: name.clone(), max_age })
        }
        Positions::New => None,
    }
}

fn append(log: &Bytes, record: &Record, positions: Positions) -> Option<Mutation> {
    let (log, record) = (log.clone(), record.clone());
    match (positions, record.kind) {
        (Positions::Kept, _) => Some(Mutation::restore(log, Restoring::Record(record))),
        (Positions::New, RecordKind::Data) => {
            Some(Mutation::AppendAt { log, record: record.value, time: record.time })
        }
        (Positions::New, _) => None,
    }
}
