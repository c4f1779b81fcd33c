//! Holds every client to the rules of the gateway's streams (format 6).
//!
//! A stream's state is in [keys](stream_keys) that gateways write. A batch that changes one notes in the log's own
//! state whether it is a stream with rules, and when its key `alive` runs out. So:
//!
//! - Its records expire at the very moment that `alive` does.
//! - An append renews `alive`, if the stream has a TTL.
//! - An append is refused while the stream is closed, unless it is a restore's, or an import's with a guard on the `config`.
//! - An append after the stream's end begins a plain log, and first drops the stream's keys. A stream with no
//!   `config` has ended once its log is empty, but from format 8 on not for an import. In format 7 so has one with a lifetime and no `alive`.
//! - An outage can let a stream's date pass long before `alive` runs out. In format 7 it counts as closed meanwhile.
//!   In format 6 it is taken, and the shard forgets the stream, whose records then stay.
//!
//! Only a write of format 6 makes a shard's first such note. Until then appends are blind, as in format 5.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use flotilla_types::{Effects, Error, IMPORT_PREFIX, ShardTime, WallTime, stream_keys};

use super::plan::{Steps, forget_items};
use crate::change::Listener;
use crate::checksum::Value;
use crate::command::{Batch, Change};
use crate::facts::{Facts, Need};
use crate::keys::{Key, Partition};
use crate::request_ids::Outcome;
use crate::stream_terms::{Lifetime, Terms};
use crate::values::LogState;
use crate::{Fetch, Shard, View};

/// How far a shard's time may have fallen behind a stream's date, and still bear it out.
const DATE_LAG: Duration = Duration::from_secs(5);

/// What a batch does to a log, or to its stream's keys.
#[derive(Clone, Copy, Default)]
struct Touch {
    appends: bool,
    changes_keys: bool,
    drops: bool,
}

/// A log that is a stream's, or that the batch may make one.
pub(super) struct Stream {
    name: Key,
    touch: Touch,
    /// Its terms hold past its date, for as long as `alive` is there.
    outlasts_its_date: bool,
    is_in_format_7: bool,
    /// An import may have brought its keys before its records, so an empty log does not show that it has ended.
    may_await_records: bool,
    log: Key,
    config: Key,
    alive: Key,
    bare: Key,
}

fn touched<'a>(batch: &Batch<'a>) -> BTreeMap<&'a [u8], Touch> {
    let mut logs = BTreeMap::<_, Touch>::new();
    for &(name, change) in &batch.changes {
        if let Some(log) = stream_keys::log_of(name) {
            logs.entry(log).or_default().changes_keys = true;
        }
        match change {
            Change::Append(_) | Change::AppendAt(..) | Change::Restored(_) => {
                logs.entry(name).or_default().appends = true
            }
            Change::DropLog => logs.entry(name).or_default().drops = true,
            Change::Edit(..) => _ = logs.entry(name).or_default(),
            _ => {}
        }
    }
    logs
}

impl Batch<'_> {
    fn is_of_an_import(&self) -> bool {
        self.guards.first().is_some_and(|it| it.0.starts_with(IMPORT_PREFIX.as_bytes()))
    }
}

impl Stream {
    /// Whether an earlier format has left it counting down with no note. Its log may then have records that are not its own.
    fn runs_unnoted(&self, facts: &Facts) -> bool {
        let can_end = |end: Option<ShardTime>| end.is_some_and(|end| end != ShardTime::NEVER);
        facts.items[&self.config].is_some()
            && can_end(facts.items[&self.alive].map(|it| it.expiry))
            && !can_end(facts.logs[&self.log].stream_end)
    }

    /// Whether it has a lifetime and nothing that counts it down, as the copy of one that had ended does.
    fn has_run_out(&self, facts: &Facts) -> bool {
        self.is_in_format_7
            && facts.items[&self.alive].is_none()
            && facts.items[&self.config].is_some_and(|it| it.terms.lifetime != Lifetime::Unlimited)
    }

    fn is_bare(&self, facts: &Facts) -> bool {
        facts.items[&self.config].is_none() && facts.items[&self.bare].is_some()
    }
}

impl Shard {
    #[inline]
    pub(super) fn may_touch_streams(&self, batch: &Batch) -> bool {
        let has_streams = self.header.has_streams();
        (has_streams || batch.is_of_format_6)
            && !matches!(batch.changes[..], [(_, Change::Renew)])
            && batch.changes.iter().any(|&(name, change)| {
                has_streams && !matches!(change, Change::Put(..))
                    || stream_keys::log_of(name).is_some()
            })
    }

    /// Adds what the rules depend on to the batch's own `facts`. Each round's answers say what the next needs.
    pub(super) fn gather_streams(
        &self,
        batch: &Batch,
        facts: &mut Facts,
        command: &[u8],
        view: &Arc<dyn View>,
    ) -> Result<Vec<Stream>, Fetch> {
        let partition = self.partition_of(batch);
        let learn = |facts: &mut Facts, mut needs: Vec<Need>| {
            needs.retain(|need| !facts.knows(need) && !facts.is_over_limit());
            self.gather_needs(
                partition,
                None,
                |it| needs.into_iter().for_each(it),
                facts,
                command,
                view,
            )
            .map(|()| !facts.is_over_limit())
        };
        let drops_many =
            |it: &&(_, _)| matches!(it.1, Change::DropKeys) && stream_keys::spans_streams(it.0);
        let prefixes =
            Box::<[Key]>::from_iter(batch.changes.iter().filter(drops_many).map(|it| it.0.into()));
        let drops_partition =
            || batch.changes.iter().any(|it| matches!(it.1, Change::DropPartition));
        if !prefixes.is_empty() && !drops_partition() {
            learn(facts, vec![Need::EndingStreams { marks: partition.logs_dropped(), prefixes }])?;
        }
        let mut touched = touched(batch);
        if !learn(facts, touched.keys().map(|log| Need::Log(partition.log(log))).collect())? {
            return Ok(Vec::new());
        }
        touched.retain(|log, touch| {
            touch.changes_keys || facts.logs[&partition.log(log)].stream_end.is_some()
        });
        let mut streams = Vec::from_iter(touched.into_iter().map(|(log, touch)| {
            let [config, alive, bare] =
                ["config", "alive", "bare"].map(|it| partition.item(&stream_keys::name(log, it)));
            let (name, log) = (log.into(), partition.log(log));
            Stream {
                name,
                touch,
                outlasts_its_date: false,
                is_in_format_7: batch.is_of_format_7,
                may_await_records: batch.is_of_format_8 && batch.is_of_an_import(),
                log,
                config,
                alive,
                bare,
            }
        }));
        let keys = streams.iter().flat_map(|it| [&it.config, &it.alive, &it.bare]);
        if !learn(facts, keys.cloned().map(Need::Item).collect())? {
            return Ok(Vec::new());
        }
        for stream in streams.iter_mut().filter(|_| batch.is_of_format_7) {
            // An import cannot say whether its source had a note, and so whether the records are the stream's own.
            let is_imported = batch.is_of_an_import() && stream.touch.changes_keys;
            stream.outlasts_its_date = !is_imported && !stream.runs_unnoted(facts);
        }
        let may_be_over = streams
            .iter()
            .filter(|it| it.touch.appends && (it.is_bare(facts) || it.has_run_out(facts)));
        let ends =
            may_be_over.map(|it| Need::Record { log: it.log.clone(), at_most: u64::MAX }).collect();
        learn(facts, ends)?;
        Ok(streams)
    }

    /// Runs the batch, after whatever changes its streams or its restore call for. Those have no effects in its outcome.
    pub(super) fn write_by_rules(
        &mut self,
        batch: &Batch,
        streams: &[Stream],
        facts: &mut Facts,
        tell: &mut Listener,
    ) -> Outcome {
        let partition = self.partition_of(batch);
        let written =
            Vec::from_iter(streams.iter().filter(|it| it.touch.appends || it.touch.drops).map(
                |it| (it, ["", "used", "alive"].map(|part| stream_keys::name(&it.name, part))),
            ));
        let mut whole = Batch {
            guards: batch.guards.clone(),
            changes: self.leftover_ages(batch, facts).into(),
            ..*batch
        };
        let with_ttls = batch.changes.iter().filter(|it| matches!(it.1, Change::Put(_, Some(_))));
        let (renewed, mut closed) = (BTreeSet::from_iter(with_ttls.map(|it| it.0)), Vec::new());
        // A copy may have brought the keys before the records.
        let is_its_own = |stream: &Stream| {
            let config = stream_keys::name(&stream.name, "config");
            batch.is_of_an_import() && batch.guards.iter().any(|it| it.0 == config)
        };
        let mut is_too_late = false;
        for (stream, [prefix, used, alive]) in &written {
            let removal = [(&prefix[..], Change::DropKeys), (&used[..], Change::DropLog)];
            if !stream.touch.appends {
                // A drop of the log forgets that its stream has ended.
                if facts.logs[&stream.log].ended_by(self.header.time).is_some() {
                    whole.changes.extend(removal);
                }
                continue;
            }
            let is_due = self.has_just_passed_its_date(stream, facts);
            if is_due || self.has_ended(stream, facts) {
                whole.changes.extend(is_due.then_some((&stream.name[..], Change::Trim(u64::MAX))));
                whole.changes.extend(removal);
                // No guard may hold on the strength of them.
                forget_items(facts, &partition.item(prefix));
                continue;
            }
            match self.terms_in_force(stream, facts) {
                Terms { lifetime: Lifetime::Until(date), .. }
                    if self.has_passed(date) && !is_its_own(stream) =>
                {
                    // Guards find it gone, as they soon will anyway.
                    forget_items(facts, &partition.item(prefix));
                    is_too_late = true;
                }
                Terms { is_closed: true, .. } => closed.push(stream),
                Terms { lifetime: Lifetime::Idle(ttl), .. }
                    if !renewed.contains(&alive[..])
                        && self.end_of(stream, facts) < self.header.expiry_after(ttl) =>
                {
                    whole.changes.push((alive, Change::Put(Value::computed(&[], true), Some(ttl))));
                }
                _ => {}
            }
        }
        let (added, mut steps) = (whole.changes.len(), Steps::new());
        whole.changes.extend_from_slice(&batch.changes);
        self.keep_longer_ages(&mut whole, facts);
        let effects = self.plan(partition, &whole, facts, &mut steps);
        if facts.step as usize >= batch.guards.len() + added {
            facts.step -= added as u32;
        }
        let effects = effects?;
        if is_too_late {
            return Err(Error::closed_stream());
        }
        if !batch.is_of_a_restore()
            && closed.iter().any(|it| self.terms_in_force(it, facts).is_closed && !is_its_own(it))
        {
            return Err(Error::closed_stream());
        }
        self.carry_out(partition, &whole, &effects, steps, tell);
        self.free_ending_streams(partition, streams, facts);
        streams.iter().for_each(|stream| self.note_end_of(partition, stream, facts, tell));
        Ok(Effects::from_slice(&effects[added..]))
    }

    /// Their keys have been dropped, so their logs are plain ones. `streams` may have been given new keys.
    fn free_ending_streams(&mut self, partition: Partition, streams: &[Stream], facts: &mut Facts) {
        if facts.has_too_many_streams {
            self.header.stop_until_reviewed();
        }
        for (name, found) in facts.ending_streams.take().unwrap_or_default() {
            if streams.binary_search_by(|it| it.name[..].cmp(&name)).is_err() {
                let state = *facts.logs.get(&partition.log(&name)).unwrap_or(&found);
                self.put_log(partition, &name, LogState { stream_end: None, ..state });
            }
        }
    }

    fn has_ended(&self, stream: &Stream, facts: &Facts) -> bool {
        let last = || self.readable_record(&stream.log, u64::MAX, facts);
        facts.logs[&stream.log].ended_by(self.header.time).is_some()
            || stream.is_bare(facts)
                && (stream.touch.drops || !stream.may_await_records && last().is_none())
            || stream.has_run_out(facts) && last().is_none()
    }

    /// `alive` always outlasts the date by a little. If by more, the clocks may be wrong.
    fn has_just_passed_its_date(&self, stream: &Stream, facts: &Facts) -> bool {
        let (lifetime, now) = (
            facts.items[&stream.config].map(|it| it.terms.lifetime),
            self.header.times(self.lag_ms()),
        );
        matches!(lifetime, Some(Lifetime::Until(date)) if date < now.wall)
            && facts.logs[&stream.log].stream_end.is_some_and(|end| end <= now.shard + DATE_LAG)
    }

    fn has_passed(&self, date: WallTime) -> bool {
        date < self.header.times(self.lag_ms()).wall
    }

    /// A stream has none once its lifetime is over.
    fn terms_in_force(&self, stream: &Stream, facts: &Facts) -> Terms {
        let terms = facts.items[&stream.config].map(|it| it.terms).filter(|it| match it.lifetime {
            Lifetime::Unlimited => true,
            Lifetime::Until(date) if self.has_passed(date) && !stream.outlasts_its_date => false,
            _ => facts.items[&stream.alive].is_some(),
        });
        terms.unwrap_or_default()
    }

    fn end_of(&self, stream: &Stream, facts: &Facts) -> ShardTime {
        let can_end = self.terms_in_force(stream, facts).lifetime != Lifetime::Unlimited;
        facts.items[&stream.alive].filter(|_| can_end).map_or(ShardTime::NEVER, |it| it.expiry)
    }

    /// `facts` are as the batch has left them.
    fn note_end_of(
        &mut self,
        partition: Partition,
        stream: &Stream,
        facts: &Facts,
        tell: &mut Listener,
    ) {
        let old = facts.logs[&stream.log];
        let terms = self.terms_in_force(stream, facts);
        let has_rules = terms != Terms::default()
            || stream.is_bare(facts)
            || stream.has_run_out(facts) && old.ended_by(self.header.time).is_none();
        let mut new = LogState { stream_end: has_rules.then(|| self.end_of(stream, facts)), ..old };
        if let Some(end) = old.ended_by(self.header.time) {
            if !has_rules
                && facts.items[&stream.config]
                    .is_some_and(|it| it.terms.lifetime != Lifetime::Unlimited)
            {
                // The next append must still drop its keys.
                return;
            }
            (new.version, new.expired_before) = (self.header.counter, old.expired_before.max(end));
        }
        // A read of buffered records relies on finding the state of a log that can end beside them.
        let can_end = new.stream_end.is_some_and(|end| end != ShardTime::NEVER);
        match (terms.lifetime, new.stream_end) {
            (Lifetime::Idle(_), Some(end)) => self.header.note_idle_stream(end),
            (Lifetime::Until(date), Some(end)) => {
                new.stream_end = Some(self.note_dated(partition, &stream.name, (date, end), tell));
            }
            _ => {}
        }
        let now = self.header.time;
        if stream.touch.drops || old.ends_after(now) > new.ends_after(now) {
            self.header.doubt_idle_streams();
        }
        if new != old || can_end {
            self.header.note_stream();
            self.put_log(partition, &stream.name, new);
        }
    }
}
