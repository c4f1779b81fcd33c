//! Judges what the feed's consumer was given against the writes, and its copy against the replicas, which
//! [the model](super::order) judges in turn.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use flotilla_shard::Read;
use flotilla_types::feed::{Change, Kind, Mirror, Mirrored};
use flotilla_types::{Answer, Epoch, LogRange, Moment, Mutation, NodeId, Query, ShardId, Token};

use super::LEDGER;
use crate::dice::secs;
use crate::sim::Sim;
use crate::workload::LOGS;

/// Half a second, and the time that its peers' answers may have been on their way.
const DEPOSED_LEADERS_SLACK: Duration = secs(3);

#[derive(Default)]
pub(crate) struct FeedRecord {
    mirror: Mirror,
    /// Those that brought bytes.
    given: Vec<Given>,
    /// By when the feed was opened: how many it had given when it first said that it had caught up.
    caught_up: BTreeMap<Moment, usize>,
    /// By partition and log, which is empty for all of them: the position before which records may have been missed.
    missed: BTreeMap<(Bytes, Bytes), u64>,
}

struct Given {
    change: Change,
    /// It must reflect every edit that was acknowledged before this.
    as_of: Moment,
}

impl FeedRecord {
    pub fn note_caught_up(&mut self, opened_at: Moment) {
        self.caught_up.entry(opened_at).or_insert(self.given.len());
    }
}

impl Sim {
    pub(crate) fn note_fed(&mut self, node: NodeId, change: Change) {
        let Change { kind, partition, token, name, version, .. } = &change;
        if matches!(kind, Kind::Put | Kind::Record(_) | Kind::Replaced) {
            let had = self.consumer.record.mirror.partitions.get(&(*token, partition.clone()));
            let had = had.and_then(|it| it.keys.get(name)).filter(|_| *kind == Kind::Put);
            assert!(
                had.is_none_or(|it| it.0 <= *version),
                "the feed took a key back to {change:?}"
            );
            let shard = self.shard_of(partition);
            let is_latest = self.history.last_acknowledger(shard) == Some(node);
            let slack = if is_latest { 0 } else { DEPOSED_LEADERS_SLACK.as_micros() as u64 };
            let as_of = Moment(self.now().0.saturating_sub(slack));
            self.consumer.record.given.push(Given { change: change.clone(), as_of });
        }
        if *kind == Kind::Missed {
            let before =
                self.consumer.record.missed.entry((partition.clone(), name.clone())).or_default();
            *before = (*before).max(*version);
        }
        self.consumer.record.mirror.apply(change);
    }

    pub(crate) fn judge_feed(&self) {
        if let Some(difference) = self.feed_differs() {
            panic!("the feed's copy differs: {difference}");
        }
        if self.feeds_a_group() {
            self.judge_missed();
        }
        let FeedRecord { mirror, given, caught_up, .. } = &self.consumer.record;
        let (mut sent, mut acknowledged, mut edits) =
            (BTreeSet::new(), BTreeMap::new(), BTreeMap::new());
        for record in self.history.writes.iter().filter(|it| !it.attempts.is_empty()) {
            let (partition, mutations) = (&record.write.partition, &record.write.mutations);
            let (at, effects) = match &record.outcome {
                Some((_, Err(_))) => continue,
                Some((tick, Ok(effects))) => (tick.at, &effects[..]),
                None => (Moment::NEVER, &[][..]),
            };
            sent.extend(mutations.iter().filter_map(|it| Some((partition, value_of(it)?))));
            for (mutation, effect) in mutations.iter().zip(effects) {
                if let Mutation::Erase { position, .. } | Mutation::Replace { position, .. } =
                    mutation
                {
                    edits.insert((partition, *position, effect.version), (at, value_of(mutation)));
                } else if let Some(value) = value_of(mutation) {
                    acknowledged.insert((partition, effect.version), (at, value));
                }
            }
        }
        let mut first_given = BTreeMap::new();
        for (number, Given { change, as_of }) in given.iter().enumerate() {
            let Change { partition, version, value, .. } = change;
            // A consumer ignores the replacement of a record that it does not have yet.
            if change.kind != Kind::Replaced {
                first_given.entry((partition, *version)).or_insert(number);
            }
            let is_a_count = str::from_utf8(value).is_ok_and(|it| it.parse::<i64>().is_ok());
            assert!(
                is_a_count || sent.contains(&(partition, value)),
                "the feed made up {change:?}"
            );
            let mut is_past =
                acknowledged.get(&(partition, *version)).is_some_and(|it| it.1 == value);
            for (_, (at, new)) in edits.range((partition, *version, 0)..(partition, version + 1, 0))
            {
                assert!(
                    !is_past || at >= as_of,
                    "the feed sent bytes that had been erased: {change:?}"
                );
                is_past |= *new == Some(value);
            }
        }
        for ((_, partition), Mirrored { keys, records }) in &mirror.partitions {
            let order =
                records.keys().map(|(log, position)| (log, first_given[&(partition, *position)]));
            assert!(order.is_sorted(), "the feed left a gap in a log of {partition:?}");
            for version in keys.values().map(|it| it.0).chain(records.keys().map(|it| it.1)) {
                let Some(&(at, _)) = acknowledged.get(&(partition, version)) else { continue };
                let owed_by = caught_up.range(Moment(at.0 + 1)..).next();
                assert!(
                    owed_by.is_none_or(|(_, &count)| first_given[&(partition, version)] < count),
                    "the feed was called caught up without {version} of {partition:?}"
                );
            }
        }
    }

    /// Each record that was acknowledged has been given, or said to be missed, unless it may have been erased.
    /// A recovery may lose any from before it, and those were judged then.
    fn judge_missed(&self) {
        let FeedRecord { given, missed, .. } = &self.consumer.record;
        let records =
            given.iter().map(|it| &it.change).filter(|it| matches!(it.kind, Kind::Record(_)));
        let mut settled = BTreeSet::from_iter(records.map(|it| (&it.partition, it.version)));
        for write in self.history.writes.iter().map(|it| &it.write) {
            settled.extend(write.mutations.iter().filter_map(|it| match it {
                Mutation::Erase { position, .. } => Some((&write.partition, *position)),
                _ => None,
            }));
        }
        for record in &self.history.writes {
            let (Some((_, Ok(effects))), partition) = (&record.outcome, &record.write.partition)
            else {
                continue;
            };
            for (mutation, effect) in record.write.mutations.iter().zip(effects) {
                let Mutation::Append { log, .. } = mutation else { continue };
                let is_told = |log: &Bytes| {
                    missed.get(&(partition.clone(), log.clone())) > Some(&effect.version)
                };
                assert!(
                    settled.contains(&(partition, effect.version))
                        || Epoch::of(effect.version) < self.map.epoch()
                        || is_told(log)
                        || is_told(&Bytes::new())
                        || self.shard_of(partition) == ShardId::DIRECTORY,
                    "the group was never told that it had missed {} of {partition:?} {log:?}",
                    effect.version
                );
            }
        }
    }

    pub(crate) fn feed_differs(&self) -> Option<String> {
        let copy = &self.consumer.record.mirror.partitions;
        let written = self.history.writes.iter().map(|it| &it.write.partition);
        let written = written.filter(|it| self.shard_of(it) != ShardId::DIRECTORY);
        BTreeSet::from_iter(written.chain(copy.keys().map(|it| &it.1))).into_iter().find_map(
            |partition| {
                let (copied, held) =
                    (copy.get(&(Token::of(partition), partition.clone())), self.held_in(partition));
                let is_same = copied.map_or(held == Mirrored::default(), |it| *it == held);
                (!is_same).then(|| format!("{partition:?} has {held:?}, and not {copied:?}"))
            },
        )
    }

    fn held_in(&self, partition: &Bytes) -> Mirrored {
        let shard = self.shard_of(partition);
        let peek = |query| match self.host(self.leader(shard)?)?.peek(shard, query)? {
            Read::Ready(answer) => Some(answer),
            Read::Deferred(lookup) => lookup.run().ok(),
        };
        let (mut held, mut next) = (Mirrored::default(), Some(Bytes::new()));
        while let Some(start) = next.take()
            && let Some(Answer::Scan(page)) =
                peek(Query::Scan { partition: partition.clone(), start, end: None, limit: 0 })
        {
            held.keys.extend(page.items.into_iter().map(|it| (it.key, (it.version, it.value))));
            next = page.next;
        }
        for log in LOGS.map(Bytes::from).into_iter().chain([LEDGER]) {
            let mut next = Some(LogRange::From(0));
            while let Some(range) = next.take()
                && let Some(Answer::Log(page)) = peek(Query::Read {
                    partition: partition.clone(),
                    log: log.clone(),
                    range,
                    limit: 0,
                })
            {
                next = page
                    .records
                    .last()
                    .filter(|_| page.more)
                    .map(|it| LogRange::From(it.position + 1));
                let records = page.records.into_iter();
                held.records
                    .extend(records.map(|it| ((log.clone(), it.position), (it.time, it.value))));
            }
        }
        held
    }
}

fn value_of(mutation: &Mutation) -> Option<&Bytes> {
    match mutation {
        Mutation::Put { value, .. } | Mutation::PutWithTtl { value, .. } => Some(value),
        Mutation::Append { record, .. }
        | Mutation::AppendAt { record, .. }
        | Mutation::Replace { record, .. } => Some(record),
        _ => None,
    }
}
