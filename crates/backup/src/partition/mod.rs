//! Restores one partition into a live cluster, by ordinary writes.
//!
//! It first sets a progress key, and only then relies on the partition being empty. Each batch moves that key
//! on under a guard, and the last deletes it. So a rerun carries on, and two runs at once add nothing twice.
//!
//! ```text
//! progress   hash │ mutations written in their own order │ steps of the plan │ the backup's counter │ random
//! ```
//!
//! They are in decimal, with spaces. Release 0.2 left out the last three, and later ones leave the second as they find it.
//! The shard does its part: see `shard/apply/restored_partition.rs`.

mod plan;

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use bytes::Bytes;
use flotilla_client::Client;
use flotilla_shard::{Content, LEAST_SKIP, visit_chunk};
use flotilla_types::{
    self as types, Condition, Epoch, Guard, LogRange, Mutation, RESTORE_KEY as PROGRESS_KEY,
    RecordKind, RequestId, Token, WallTime, Write,
};
use futures::future::try_join_all;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::plan::Plan;
use crate::pace::Meter;
use crate::{Chain, Error, Settings, Warning};

const PAUSE: Duration = Duration::from_millis(100);
/// A claim that an earlier release left may not have taken the shard past the backup's counter.
const ASKS_TO_CATCH_UP: usize = 2;
const LOGS_AT_ONCE: usize = 64;

#[derive(Clone, Copy, Debug, Default)]
pub struct RestoredPartition {
    pub keys: usize,
    pub records: usize,
    /// Records that were given a neighbour's time, since a wrong clock had left their own out of order.
    pub redated: usize,
    /// The partition held just this already.
    pub was_there: bool,
}

/// What a backup holds of one partition, as the writes that would make it.
pub struct Partition {
    /// Puts in the order of their keys, then each log's records, then the logs' own ages.
    mutations: Vec<Mutation>,
    /// Those that the records had.
    positions: Vec<u64>,
    times: Vec<WallTime>,
    hash: u64,
    /// Of its keys and records, in the backup.
    last_version: u64,
    /// Its shard's.
    counter: u64,
    counts: RestoredPartition,
}

/// What a partition holds, beside a backup's keys and records.
enum Found {
    /// Just those, at other versions.
    Copy,
    OriginalOrMore,
    Other,
}

/// What the progress key holds.
#[derive(Clone, Copy)]
struct Progress {
    hash: u64,
    unplanned: usize,
    steps: usize,
    counter: u64,
}

struct Target<'a> {
    client: Client,
    name: Bytes,
    settings: &'a Settings<'a>,
}

impl Partition {
    /// Reads and checks all of its shard's files, and no other's.
    pub async fn read(
        chain: &Chain,
        name: &[u8],
        settings: &Settings<'_>,
    ) -> Result<Partition, Error> {
        let mut shards = chain.shards().zip(&chain.newest().copies);
        let (shard, copy) =
            shards.find(|(_, it)| it.tokens.contains(Token::of(name))).expect("they tile");
        let (mut mutations, mut ages, mut replacements) = (Vec::new(), Vec::new(), HashMap::new());
        let mut logs = BTreeMap::<Bytes, Vec<(u64, (WallTime, Bytes))>>::new();
        let (mut last_version, mut unfinished_at) = (0, None);
        let mut take = |_: &[u8], name: &[u8], content| {
            let name = Bytes::copy_from_slice(name);
            match content {
                Content::Key { version, .. } if name == PROGRESS_KEY => {
                    unfinished_at = Some(version)
                }
                Content::Key { version, value, ttl } => {
                    last_version = last_version.max(version);
                    mutations.push(match ttl {
                        Some(ttl) => Mutation::PutWithTtl { key: name, value, ttl },
                        None => Mutation::Put { key: name, value },
                    });
                }
                Content::Log { max_age: None, .. } | Content::LogsDropped { .. } => {}
                Content::Log { max_age, .. } => {
                    ages.push(Mutation::SetMaxAge { log: name, max_age })
                }
                Content::Replacement { position, value } => {
                    _ = replacements.insert(position, value)
                }
                Content::Record(record) => {
                    let own = (record.kind == RecordKind::Data).then_some(record.value);
                    if let Some(value) = replacements.remove(&record.position).or(own) {
                        last_version = last_version.max(record.position);
                        logs.entry(name).or_default().push((record.position, (record.time, value)));
                    }
                }
            }
        };
        let (mut reader, meter) =
            (chain.read(shard).await?, Meter::new("reading", 1, u64::MAX, settings.progress));
        while let Some(chunk) = reader.next_chunk().await? {
            visit_chunk(&chunk, |partition| partition == name, &mut take)
                .expect("it has been checked");
            meter.pace(chunk.len()).await;
        }

        match unfinished_at {
            Some(version) if version > last_version => return Err(Error::HalfRestored),
            // No other backup has what was written to it afterwards.
            Some(_) => (settings.warn)(Warning::HalfRestored),
            None => {}
        }
        let mut counts = RestoredPartition { keys: mutations.len(), ..Default::default() };
        let (mut positions, mut times) = (Vec::new(), Vec::new());
        for (log, records) in logs {
            counts.records += records.len();
            for (position, (time, record)) in records.into_iter().rev() {
                positions.push(position);
                times.push(time);
                mutations.push(Mutation::AppendAt { log: log.clone(), record, time });
            }
        }
        if mutations.is_empty() {
            return Err(Error::NoSuchPartition);
        }
        mutations.extend(ages);
        let hash =
            mutations.iter().flat_map(parts).fold(0, |hash, part| xxh3_64_with_seed(part, hash));
        let counter = copy.counter.max(last_version);
        let mut partition =
            Partition { mutations, positions, times, hash, last_version, counter, counts };
        partition.redate(WallTime::now());
        Ok(partition)
    }

    /// Gives the records the times that they had, as far as a log takes those at `now`.
    fn redate(&mut self, now: WallTime) {
        let records = &mut self.mutations[self.counts.keys..][..self.counts.records];
        let mut originals = self.times.iter().copied();
        self.counts.redated = 0;
        for log in records.chunk_by_mut(|a, b| parts(a)[0] == parts(b)[0]) {
            let mut times = Vec::from_iter(originals.by_ref().take(log.len()));
            self.counts.redated += put_in_order(&mut times, now);
            for (record, new) in log.iter_mut().zip(times) {
                if let Mutation::AppendAt { time, .. } = record {
                    *time = new;
                }
            }
        }
    }

    pub fn counts(&self) -> RestoredPartition {
        self.counts
    }

    /// Changes nothing unless the partition `name` is empty, or holds an unfinished restore of this.
    pub async fn restore(
        mut self,
        name: Bytes,
        settings: &Settings<'_>,
    ) -> Result<RestoredPartition, Error> {
        let client = Client::connect(settings.addrs, settings.client.clone()).await?;
        let target = Target { client, name, settings };
        // It may be this machine's clock that is wrong.
        if self.counts.redated > 0 {
            self.redate(target.present().await?.max(WallTime::now()));
        }
        let meter = Meter::new("writing", 1, settings.bytes_per_s, settings.progress);
        let (mut has_taken_part, mut has_lower_positions) = (false, false);
        // Another run at once makes a guard on the progress key fail.
        loop {
            let result = match target.progress().await? {
                Some((progress, version)) if progress.hash == self.hash => {
                    has_taken_part = true;
                    self.write_from(progress, version, &target, &meter, &mut has_lower_positions)
                        .await
                }
                Some(_) => return Err(Error::OtherRestore),
                None if target.is_empty().await? => {
                    if has_taken_part {
                        return Err(Error::DroppedMeanwhile);
                    }
                    let claim =
                        Progress { hash: self.hash, unplanned: 0, steps: 0, counter: self.counter }
                            .put();
                    let claimed = target.write(Condition::Absent, claim, Vec::new()).await;
                    has_taken_part = claimed.is_ok();
                    claimed.map(|_| false)
                }
                None if target.progress().await?.is_some() => Ok(false),
                None => match (self.compare(&target).await?, has_taken_part) {
                    (Found::Copy, false) => {
                        return Ok(RestoredPartition { was_there: true, ..self.counts });
                    }
                    // Another run has ended it, and it may be in use by now.
                    (Found::Copy | Found::OriginalOrMore, true) => Ok(true),
                    _ => return Err(Error::PartitionNotEmpty),
                },
            };
            match result {
                Ok(true) => {
                    if has_lower_positions {
                        (settings.warn)(Warning::LowerPositions);
                    }
                    return Ok(self.counts);
                }
                Ok(false) | Err(Error::Call(types::Error::GuardFailed { guard: 0, .. })) => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// Returns false if it must look again at how things stand.
    async fn write_from(
        &self,
        mut progress: Progress,
        mut version: u64,
        target: &Target<'_>,
        meter: &Meter<'_>,
        has_lower_positions: &mut bool,
    ) -> Result<bool, Error> {
        let end = Mutation::Delete { key: PROGRESS_KEY };
        if (progress.unplanned, progress.steps) == (0, 0) {
            // The shard went past the backup's counter, if it could, only after it had given the claim its version.
            for _ in 0..ASKS_TO_CATCH_UP {
                if version > self.counter {
                    break;
                }
                version =
                    target.write(Condition::Version(version), progress.put(), Vec::new()).await?;
            }
            let refusal = match target.is_empty().await? {
                false => Some(Error::PartitionNotEmpty),
                true if version < self.counter => {
                    Some(Error::LowerPositions(Epoch::of(self.counter).plus(1)))
                }
                true => None,
            };
            if let Some(refusal) = refusal {
                target.write(Condition::Version(version), end, Vec::new()).await?;
                return Err(refusal);
            }
            version = self.raise_old_marks(progress, version, target).await?;
        }
        let plan = Plan::new(self, progress.unplanned);
        if progress.steps >= plan.len() {
            return Err(Error::OtherRestore);
        }
        while progress.steps < plan.len() {
            let (steps, bytes) = plan.batch(progress.steps);
            let next = Progress { steps: progress.steps + steps.len(), ..progress };
            let note = if next.steps == plan.len() { end.clone() } else { next.put() };
            let begun = plan.ageless_logs_begun(progress.steps..next.steps);
            (progress, version) = match target.write_steps(version, note, steps, begun).await {
                Ok(Some(version)) => (next, version),
                Ok(None) => return Ok(false),
                Err(Error::Call(
                    types::Error::GuardFailed { guard: 1.., .. } | types::Error::TimeOutOfOrder,
                )) => return target.give_up(&plan, progress, version).await,
                Err(error) => return Err(error),
            };
            *has_lower_positions |= version <= self.counter + steps.len() as u64;
            meter.pace(bytes).await;
        }
        Ok(true)
    }

    /// A shard that has skipped refuses a stored cursor if its log once lost records below it. So such a log is trimmed
    /// past all those cursors, to the claim's `version`. It held nothing then. Returns the progress key's new version.
    async fn raise_old_marks(
        &self,
        progress: Progress,
        mut version: u64,
        target: &Target<'_>,
    ) -> Result<u64, Error> {
        let before = version;
        let records = &self.mutations[self.counts.keys..][..self.counts.records];
        let logs =
            records.chunk_by(|a, b| parts(a)[0] == parts(b)[0]).filter(|_| before > LEAST_SKIP);
        let logs = Vec::from_iter(logs.map(|it| Bytes::copy_from_slice(parts(&it[0])[0])));
        let trim = async |log: &Bytes| {
            let read =
                || target.client.read(target.name.clone(), log.clone(), LogRange::From(0), 1);
            let mark = target.despite_overload(read).await?.trimmed_before;
            let is_low = mark.is_some_and(|it| it <= self.counter);
            Ok::<_, Error>(is_low.then(|| (None, Mutation::Trim { log: log.clone(), before })))
        };
        for some in logs.chunks(LOGS_AT_ONCE) {
            let trims =
                Vec::from_iter(try_join_all(some.iter().map(&trim)).await?.into_iter().flatten());
            if !trims.is_empty() {
                version = target.write(Condition::Version(version), progress.put(), trims).await?;
            }
        }
        Ok(version)
    }

    async fn compare(&self, target: &Target<'_>) -> Result<Found, Error> {
        let Target { client, name, .. } = target;
        let (keys, rest) = self.mutations.split_at(self.counts.keys);
        let items = client.scan_prefix(name.clone(), "").await?;
        let mut found = items.iter().map(|it| [&it.key[..], &it.value]);
        if !keys.iter().all(|key| found.any(|it| it == parts(key))) {
            return Ok(Found::Other);
        }
        let mut versions = Vec::from_iter(items.iter().map(|it| it.version));
        let logs = rest[..self.counts.records].chunk_by(|a, b| parts(a)[0] == parts(b)[0]);
        for records in logs.clone() {
            let log = Bytes::copy_from_slice(parts(&records[0])[0]);
            let (mut values, mut from) = (records.iter().map(|it| parts(it)[1]), Some(0));
            while let Some(position) = from {
                let page =
                    client.read(name.clone(), log.clone(), LogRange::From(position), 0).await?;
                from = page.records.last().map(|last| last.position + 1);
                if !page.records.iter().zip(&mut values).all(|(it, value)| it.value == value) {
                    return Ok(Found::Other);
                }
                versions.extend(page.records.iter().map(|it| it.position));
            }
            if values.next().is_some() {
                return Ok(Found::Other);
            }
        }
        let has_more = versions.len() > keys.len() + self.counts.records
            || target.count_logs().await? > logs.count();
        Ok(match has_more {
            false if versions.iter().max() != Some(&self.last_version) => Found::Copy,
            _ => Found::OriginalOrMore,
        })
    }
}

impl Progress {
    fn put(self) -> Mutation {
        let Progress { hash, unplanned, steps, counter } = self;
        Mutation::Put {
            key: PROGRESS_KEY,
            value: format!("{hash} {unplanned} {steps} {counter} {}", rand::random::<u32>()).into(),
        }
    }

    fn parse(value: &[u8]) -> Option<Progress> {
        let (hash, counts) = str::from_utf8(value).ok()?.split_once(' ')?;
        let (unplanned, steps) = counts.split_once(' ').unwrap_or((counts, "0"));
        let (steps, counter) = steps.split_once(' ').unwrap_or((steps, "0"));
        let counter = counter.split(' ').next()?;
        Some(Progress {
            counter: counter.parse().ok()?,
            hash: hash.parse().ok()?,
            unplanned: unplanned.parse().ok()?,
            steps: steps.parse().ok()?,
        })
    }
}

impl Target<'_> {
    /// What the progress key holds, and its version.
    async fn progress(&self) -> Result<Option<(Progress, u64)>, Error> {
        let Some(item) = self.client.get(self.name.clone(), PROGRESS_KEY).await? else {
            return Ok(None);
        };
        Ok(Some((Progress::parse(&item.value).ok_or(Error::PartitionNotEmpty)?, item.version)))
    }

    /// By the shard's clocks, which name it when they refuse an id from the future. Release 0.2 names none.
    async fn present(&self) -> Result<WallTime, Error> {
        const FAR_FUTURE: WallTime = WallTime(1 << 46);
        let ask = || async {
            let mut probe = Write {
                id: RequestId::from_parts(FAR_FUTURE, &Default::default()),
                partition: self.name.clone(),
                guards: vec![Guard { key: PROGRESS_KEY, condition: Condition::Version(1 << 62) }],
                mutations: [Mutation::Delete { key: PROGRESS_KEY }].into_iter().collect(),
            };
            match self.client.write_or_redate(&mut probe).await {
                Ok(_) | Err(types::Error::GuardFailed { .. }) => Ok(probe.id.time()),
                Err(types::Error::FutureRequestId) => Ok(WallTime::now()),
                Err(error) => Err(error),
            }
        };
        self.despite_overload(ask).await
    }

    /// But for the progress key.
    async fn is_empty(&self) -> Result<bool, Error> {
        let page = self.client.scan(self.name.clone(), "", None, 2).await?;
        Ok(page.items.iter().all(|item| item.key == PROGRESS_KEY) && self.count_logs().await? == 0)
    }

    async fn count_logs(&self) -> Result<usize, Error> {
        let (mut count, mut cursor) = (0, None);
        loop {
            let page = self.client.list_logs(self.name.clone(), cursor, 0).await?;
            (count, cursor) = (count + page.names.len(), page.next);
            if cursor.is_none() {
                return Ok(count);
            }
        }
    }

    /// Leaves an ordinary partition to whoever is using it, and fails. Returns false if it must look again.
    async fn give_up(
        &self,
        plan: &Plan,
        progress: Progress,
        mut version: u64,
    ) -> Result<bool, Error> {
        let (ttls, mut done) = (plan.ttls_owed(progress.steps), 0);
        while done < ttls.len() {
            let (steps, _) = ttls.batch(done);
            let Some(next) = self.write_steps(version, progress.put(), steps, Vec::new()).await?
            else {
                return Ok(false);
            };
            (done, version) = (done + steps.len(), next);
        }
        self.write_steps(version, Mutation::Delete { key: PROGRESS_KEY }, &[], Vec::new()).await?;
        Err(Error::WrittenMeanwhile)
    }

    /// Returns the progress key's new version, or `None` if a key changed just before TTLs were given.
    async fn write_steps(
        &self,
        version: u64,
        note: Mutation,
        steps: &[Mutation],
        begun: Vec<(usize, Guard)>,
    ) -> Result<Option<u64>, Error> {
        let batch = try_join_all(steps.iter().map(|step| self.guarded(step))).await?;
        let mut batch = Vec::from_iter(batch.into_iter().flatten());
        begun.into_iter().for_each(|(step, guard)| batch[step].0 = Some(guard));
        let gives_ttls = matches!(steps.last(), Some(Mutation::PutWithTtl { .. }));
        match self.write(Condition::Version(version), note, batch).await {
            Err(Error::Call(types::Error::GuardFailed { .. })) if gives_ttls => Ok(None),
            written => written.map(Some),
        }
    }

    /// So that it overwrites nobody's write. `None` for a TTL whose key has been changed since it was restored.
    async fn guarded(&self, step: &Mutation) -> Result<Option<(Option<Guard>, Mutation)>, Error> {
        let (key, condition) = match step {
            Mutation::Put { key, .. } => (key.clone(), Condition::Absent),
            Mutation::PutWithTtl { key, value, .. } => {
                let get = || self.client.get(self.name.clone(), key.clone());
                match self.despite_overload(get).await? {
                    Some(it) if it.value == value => (key.clone(), Condition::Version(it.version)),
                    _ => return Ok(None),
                }
            }
            _ => return Ok(Some((None, step.clone()))),
        };
        Ok(Some((Some(Guard { key, condition }), step.clone())))
    }

    /// Makes `steps` and then `note`, a change to the progress key, if that meets `condition`. Returns its version.
    async fn write(
        &self,
        condition: Condition,
        note: Mutation,
        steps: Vec<(Option<Guard>, Mutation)>,
    ) -> Result<u64, Error> {
        let (count, (guards, mutations)): (_, (Vec<_>, Vec<_>)) =
            (steps.len(), steps.into_iter().unzip());
        let own = Guard { key: PROGRESS_KEY, condition };
        let write = Write {
            id: RequestId::generate(),
            partition: self.name.clone(),
            guards: [own].into_iter().chain(guards.into_iter().flatten()).collect(),
            mutations: mutations.into_iter().chain([note]).collect(),
        };
        // An overload is reported only if no attempt can take effect.
        let send = || async { self.client.write_or_redate(&mut write.clone()).await };
        Ok(self.despite_overload(send).await?.effects[count].version)
    }

    async fn despite_overload<T, F: Future<Output = Result<T, types::Error>>>(
        &self,
        call: impl Fn() -> F,
    ) -> Result<T, Error> {
        let began = Instant::now();
        loop {
            match call().await {
                Err(types::Error::Overloaded(_))
                    if began.elapsed() < self.settings.client.timeout =>
                {
                    tokio::time::sleep(PAUSE).await
                }
                answer => return Ok(answer?),
            }
        }
    }
}

/// Its name and its value.
fn parts(mutation: &Mutation) -> [&[u8]; 2] {
    match mutation {
        Mutation::Put { key, value } | Mutation::PutWithTtl { key, value, .. } => [key, value],
        Mutation::AppendAt { log, record, .. } => [log, record],
        Mutation::SetMaxAge { log, .. } => [log, &[]],
        _ => unreachable!("a partition is made of no others"),
    }
}

/// A log takes no time that is before its last, or in the future. This changes as few as it can, to that of
/// the record before, and returns how many.
fn put_in_order(times: &mut [WallTime], now: WallTime) -> usize {
    // The longest subsequence that never falls: where the best one of each length ends, and what precedes each time.
    let (mut ends, mut before) = (Vec::<usize>::new(), vec![None; times.len()]);
    for (at, &time) in times.iter().enumerate().filter(|(_, time)| **time <= now) {
        let length = ends.partition_point(|&end| times[end] <= time);
        before[at] = length.checked_sub(1).map(|shorter| ends[shorter]);
        match ends.get_mut(length) {
            Some(end) => *end = at,
            None => ends.push(at),
        }
    }
    let mut kept = Vec::from_iter(std::iter::successors(ends.last().copied(), |&at| before[at]));
    let mut last = kept.last().map_or(now, |&first| times[first]);
    for (at, time) in times.iter_mut().enumerate() {
        if kept.pop_if(|next| *next == at).is_some() {
            last = *time;
        }
        *time = last;
    }
    times.len() - ends.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_records_that_a_wrong_clock_dated_lose_their_times() {
        for (times, expected, redated) in [
            ([1, 2, 2, 3, 4], [1, 2, 2, 3, 4], 0),
            ([1, 90, 2, 3, 4], [1, 1, 2, 3, 4], 1),
            ([5, 6, 7, 8, 1], [5, 6, 7, 8, 8], 1),
            ([200, 201, 202, 3, 4], [3, 3, 3, 3, 4], 3),
        ] {
            let mut times = times.map(WallTime);
            assert_eq!(put_in_order(&mut times, WallTime(100)), redated);
            assert_eq!(times, expected.map(WallTime));
        }
    }
}
