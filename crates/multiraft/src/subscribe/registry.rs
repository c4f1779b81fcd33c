//! One worker's subscriptions: taking them on, telling them of changes, and ending them.
//!
//! Invariant: a row exists only while this node leads its shard. It is added, together with the
//! records that it lacks, between two commands, so no change falls between the two.
//!
//! A leader that hears nothing cannot tell a quiet shard from one that has deposed it. So each add
//! waits for a *probe*, a read that only asks a majority, and polls repeat that every two seconds.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_shard::{Change, ChangeLists, Lacks, Shard, View};
use flotilla_types::{
    Error, Event, Moment, Query, RecordKind, ShardId, ShardTime, Start, Subscription, Target,
    TokenRange,
};
use slab::Slab;

use super::backlog::TOO_SLOW;
use super::fan_out::FanOut;
use super::table::{Ids, Row, Table};
use super::{Audience, Changes, Notice, StreamId};
use crate::feed::Ask;
use crate::feed::taps::{Confirmed, Taps};
use crate::{Config, Map, Operation, Request, Ticket};

const PROBE_AFTER: Duration = Duration::from_millis(1500);
const PROBE_PATIENCE: Duration = Duration::from_secs(2);
/// A poll's probes go in batches, one in each step and 32 at most, so that they hold up no call.
const PROBE_BATCH: usize = 256;
const PROBE_STEP: Duration = Duration::from_millis(16);
/// With a poll each second, a subscription that is owed a change is ended within 5 s.
const LONGEST_DOUBT: Duration = Duration::from_millis(1900);
const CONFIRMED_FOR: Duration = Duration::from_millis(3500);
/// Once a turn has copied this much for new subscriptions, the rest read for themselves.
const COPIED_BYTES_PER_TURN: usize = 1 << 20;

#[derive(Default)]
pub struct Registry {
    table: Table,
    streams: Streams,
    shards: Map<ShardId, Served>,
    taps: Taps,
    probes: Slab<Probe>,
    /// Polls' probes, by when they are due.
    unsent: BTreeMap<Moment, Vec<Request>>,
    pub lists: Arc<ChangeLists>,
    copied_bytes: usize,
}

#[derive(Default)]
pub(super) struct Streams {
    by_id: Map<StreamId, Stream>,
    /// Those that have notices.
    told: Vec<StreamId>,
    /// Since the start.
    turns: u64,
    /// On the changes of this turn.
    spent_bytes: usize,
}

#[derive(Default)]
struct Stream {
    ids: Ids,
    shards: BTreeMap<ShardId, Share>,
    notices: Vec<Notice>,
    /// The last turn in which it was told of changes, and the bytes that they took.
    spent: (u64, usize),
}

/// A stream's part in one shard.
#[derive(Default)]
struct Share {
    rows: u32,
    /// That of the last `Progress`.
    revision: u32,
    /// The last `Time`.
    time: ShardTime,
}

/// A shard that has rows.
struct Served {
    tokens: TokenRange,
    rows: u32,
    /// Rises whenever `counter` changes.
    revision: u32,
    /// As of the last probe.
    counter: u64,
    /// As of the last command, so that an expiry waits for no probe.
    time: ShardTime,
    /// When the last probe that succeeded was sent, and the last of all.
    confirmed_at: Moment,
    probed_at: Moment,
    /// When the first probe after the one that succeeded was sent.
    doubted_since: Option<Moment>,
}

struct Probe {
    shard: ShardId,
    sent_at: Moment,
    stream: StreamId,
    adds: Vec<(u64, Subscription)>,
    ask: Option<Ask>,
}

/// Whether a new subscription can be registered.
#[derive(Clone)]
enum Joins {
    Now(Lacks),
    Later,
    Never(Error),
}

impl Streams {
    #[inline]
    pub fn tell(&mut self, id: StreamId, notice: Notice) {
        let Some(stream) = self.by_id.get_mut(&id) else { return };
        if stream.notices.is_empty() {
            self.told.push(id);
        }
        stream.notices.push(notice);
    }

    /// Those that the stream was last told, if more of the shard's can join them.
    #[inline]
    pub fn last_changes(&mut self, id: StreamId, shard: ShardId) -> Option<&mut Changes> {
        match self.by_id.get_mut(&id)?.notices.last_mut()? {
            Notice::Changes(of, changes) if *of == shard => Some(changes),
            _ => None,
        }
    }

    /// Returns what all streams have then spent in this turn, and what this one has.
    #[inline]
    pub fn spend(&mut self, id: StreamId, bytes: usize) -> (usize, usize) {
        let (turn, spent) = &mut self.by_id.get_mut(&id).expect("a row's stream is open").spent;
        *spent = bytes + if std::mem::replace(turn, self.turns) == self.turns { *spent } else { 0 };
        self.spent_bytes += bytes;
        (self.spent_bytes, *spent)
    }
}

impl Registry {
    #[inline]
    pub fn len(&self) -> usize {
        self.table.len()
    }

    /// Whether anyone wants to be told of changes.
    #[inline]
    pub fn is_listening(&self, shard: ShardId) -> bool {
        self.table.len() > 0 || self.taps.has(shard)
    }

    /// Returns the probe, which the caller must send on its way.
    pub fn add(
        &mut self,
        stream: StreamId,
        shard: ShardId,
        adds: Vec<(u64, Subscription)>,
        now: Moment,
    ) -> Request {
        self.streams.by_id.entry(stream).or_default();
        request(&mut self.probes, Probe { shard, sent_at: now, stream, adds, ask: None })
    }

    /// Likewise, for a feed.
    pub fn ask(&mut self, stream: StreamId, shard: ShardId, ask: Ask, now: Moment) -> Request {
        self.taps.open(stream);
        let probe = Probe { shard, sent_at: now, stream, adds: Vec::new(), ask: Some(ask) };
        request(&mut self.probes, probe)
    }

    pub fn partition_of(&self, stream: StreamId, id: u64) -> Option<&[u8]> {
        let number = self.table.find(id, &self.streams.by_id.get(&stream)?.ids)?;
        Some(self.table.row(number).partition())
    }

    pub fn cancel(&mut self, stream: StreamId, id: u64) {
        let ids = self.streams.by_id.get(&stream).map(|it| &it.ids);
        if let Some(number) = ids.and_then(|ids| self.table.find(id, ids)) {
            self.remove(number, None);
        }
    }

    pub fn close(&mut self, stream: StreamId) {
        self.taps.close(stream);
        let Some(closed) = self.streams.by_id.remove(&stream) else { return };
        for number in closed.ids.rows() {
            let row = self.table.remove(number, &mut Ids::default());
            self.release(row.shard);
        }
    }

    /// Returns whether all the stream's shards have been confirmed lately. Its probes [come due](Self::due_probes).
    pub fn poll(&mut self, id: StreamId, now: Moment) -> bool {
        let Some(stream) = self.streams.by_id.get_mut(&id) else { return true };
        let mut is_sure = true;
        let (had_notices, mut doubted) = (!stream.notices.is_empty(), Vec::new());
        let mut probes = Vec::new();
        for (&shard, share) in &mut stream.shards {
            let served = self.shards.get_mut(&shard).expect("it has rows");
            if served.doubted_since.is_some_and(|since| now > since + LONGEST_DOUBT) {
                doubted.push(shard);
                continue;
            }
            is_sure &= now <= served.confirmed_at + CONFIRMED_FOR;
            if now >= served.probed_at + PROBE_AFTER {
                served.doubted_since.get_or_insert(now);
                served.probed_at = now;
                let probe = Probe { shard, sent_at: now, stream: id, adds: Vec::new(), ask: None };
                probes.push(request(&mut self.probes, probe));
            }
            if std::mem::replace(&mut share.time, served.time) != served.time {
                stream.notices.push(Notice::Time(shard, served.time));
            }
            if std::mem::replace(&mut share.revision, served.revision) != served.revision {
                stream.notices.push(Notice::Progress { shard, through: served.counter });
            }
        }
        if !had_notices && !stream.notices.is_empty() {
            self.streams.told.push(id);
        }
        doubted.into_iter().for_each(|shard| self.end_shard(shard, Error::DeadlinePassed));
        let batch = probes.len().div_ceil(32).max(PROBE_BATCH);
        for (number, probe) in probes.into_iter().enumerate() {
            self.unsent.entry(now + PROBE_STEP * (number / batch) as u32).or_default().push(probe);
        }
        is_sure
    }

    pub fn probes_due_at(&self) -> Moment {
        self.unsent.first_key_value().map_or(Moment::NEVER, |(&at, _)| at)
    }

    /// The caller must send them on their way.
    pub fn due_probes(&mut self, now: Moment) -> impl Iterator<Item = Request> {
        self.unsent.extract_if(..=now, |_, _| true).flat_map(|(_, probes)| probes)
    }

    /// A majority has confirmed the leader, whose `state` has all that was acknowledged before the probe.
    pub fn on_confirmed(
        &mut self,
        probe: Ticket,
        state: &Shard,
        applied: u64,
        view: &Arc<dyn View>,
    ) {
        let Probe { shard, sent_at, stream, adds, ask } = self.probes.remove(probe.tag as usize);
        if let Some(ask) = ask {
            let leader = Confirmed { state, applied, view };
            return self.taps.on_confirmed(stream, shard, ask, leader, &self.lists);
        }
        if self.streams.by_id.contains_key(&stream) {
            for mut alike in adds.chunk_by(|one, next| one.1 == next.1) {
                while !alike.is_empty() {
                    let (count, joins) = self.bring_up_to_date(stream, alike, shard, state, view);
                    for &(id, ref wanted) in alike.split_off(..count).expect("they are among them")
                    {
                        let through = state.counter();
                        let notice = match joins.clone() {
                            Joins::Now(lacks) => {
                                let after = match wanted.start {
                                    Start::Now => through,
                                    start => start.position().saturating_sub(1),
                                };
                                self.insert(
                                    Row::new(stream, id, shard, wanted, after),
                                    state,
                                    sent_at,
                                );
                                Notice::Joined { id, through, lacks }
                            }
                            Joins::Later => {
                                let had = wanted.start.through().unwrap_or(0);
                                let may_be_restored = state.may_have_records_unseen_at(had);
                                Notice::Behind { id, through, may_be_restored }
                            }
                            Joins::Never(error) => Notice::Refused { id, error },
                        };
                        self.streams.tell(stream, notice);
                    }
                }
            }
        }
        if let Some(served) = self.shards.get_mut(&shard) {
            let has_moved = served.counter != state.counter();
            served.revision = served.revision.wrapping_add(has_moved.into());
            (served.counter, served.time) = (state.counter(), state.time());
            served.confirmed_at = served.confirmed_at.max(sent_at);
            served.probed_at = served.probed_at.max(sent_at);
            served.doubted_since.take_if(|since| *since <= sent_at);
        }
    }

    /// Rows outlast it, since an overloaded shard may well answer the next.
    pub fn on_probe_failed(&mut self, probe: Ticket, error: Error) {
        let Probe { shard, stream, adds, ask, .. } = self.probes.remove(probe.tag as usize);
        if let Some(ask) = ask {
            return self.taps.on_failed(stream, shard, ask, error);
        }
        if let Some(served) = self.shards.get_mut(&shard) {
            served.probed_at = served.confirmed_at;
        }
        for (id, _) in adds {
            self.streams.tell(stream, Notice::Refused { id, error: error.clone() });
        }
    }

    /// For when the shard's changes will no longer all be reported here.
    pub fn end_shard(&mut self, shard: ShardId, error: Error) {
        self.taps.end_shard(shard, &error);
        let Some(served) = self.shards.get(&shard) else { return };
        for number in Vec::from_iter(self.table.within(served.tokens)) {
            self.remove(number, Some(error.clone()));
        }
    }

    /// Hands over each stream's notices of this turn.
    pub fn collect(&mut self, news: &mut Vec<(StreamId, Vec<Notice>)>) {
        (self.copied_bytes, self.streams.spent_bytes) = (0, 0);
        self.streams.turns += 1;
        self.taps.collect(news);
        for id in self.streams.told.drain(..) {
            let notices = self.streams.by_id.get_mut(&id).map(|it| std::mem::take(&mut it.notices));
            news.extend(notices.map(|notices| (id, notices)));
        }
    }

    /// Only a leader may call it.
    pub fn on_change(&mut self, shard: ShardId, change: &Change, config: &Config) {
        self.taps.on_change(shard, change);
        if self.table.len() > 0 {
            for number in FanOut::run(change, &self.table, &mut self.streams, config) {
                self.remove(number, Some(TOO_SLOW));
            }
        }
    }

    /// Only a leader may call it, once it has reported all changes up to that time.
    #[inline]
    pub fn on_time(&mut self, shard: ShardId, time: ShardTime) {
        if let Some(served) = self.shards.get_mut(&shard) {
            served.time = time;
        }
    }

    /// Sends what memory has to the first of some equal subscriptions, and to as many more as the turn has
    /// room for. Returns how many it has dealt with.
    fn bring_up_to_date(
        &mut self,
        stream: StreamId,
        alike: &[(u64, Subscription)],
        shard: ShardId,
        state: &Shard,
        view: &Arc<dyn View>,
    ) -> (usize, Joins) {
        let Subscription { partition, name, target, start } = &alike[0].1;
        let through = state.counter();
        let Target::Log { edits } = *target else {
            let lacks = state.watch_lacks(partition, (*target, name), start.through(), &self.lists);
            return (alike.len(), lacks.map_or_else(Joins::Never, Joins::Now));
        };
        let after = if *start == Start::Now { through } else { start.through().unwrap_or(0) };
        let room = COPIED_BYTES_PER_TURN.saturating_sub(self.copied_bytes);
        let page = match state.recent_records(partition, name, after, room > 0, &self.lists, view) {
            Ok(Some(page)) => page,
            Ok(None) => return (alike.len(), Joins::Later),
            Err(error) => return (alike.len(), Joins::Never(error)),
        };
        let records = page.records.into_iter().filter(|it| edits || it.kind == RecordKind::Data);
        let trimmed = page.trimmed_before.map(Event::TrimmedBefore);
        let events = Vec::from_iter(trimmed.into_iter().chain(records.map(Event::Record)));
        let bytes: usize = events.iter().map(|it| size_of::<Notice>() + it.bytes()).sum();
        let count = room.checked_div(bytes).map_or(alike.len(), |fit| fit.clamp(1, alike.len()));
        self.copied_bytes += count * bytes;
        for event in events {
            let audience = Audience::from_iter(alike[..count].iter().map(|it| it.0));
            self.streams.tell(stream, Notice::Event(audience, shard, event));
        }
        (count, Joins::Now(Lacks::Nothing))
    }

    fn insert(&mut self, row: Row, state: &Shard, confirmed_at: Moment) {
        let served = self.shards.entry(row.shard).or_insert_with(|| Served {
            tokens: state.tokens(),
            rows: 0,
            revision: 0,
            counter: state.counter(),
            time: state.time(),
            confirmed_at,
            probed_at: confirmed_at,
            doubted_since: None,
        });
        served.rows += 1;
        let stream = self.streams.by_id.get_mut(&row.stream).expect("the caller has seen it");
        stream.shards.entry(row.shard).or_default().rows += 1;
        self.table.insert(row, &mut stream.ids);
    }

    fn remove(&mut self, number: u32, error: Option<Error>) {
        let id = self.table.row(number).stream;
        let stream = self.streams.by_id.get_mut(&id).expect("a row's stream is open");
        let row = self.table.remove(number, &mut stream.ids);
        let share = stream.shards.get_mut(&row.shard).expect("it has rows");
        share.rows -= 1;
        if share.rows == 0 {
            stream.shards.remove(&row.shard);
        }
        self.release(row.shard);
        self.streams.tell(id, Notice::Left { id: row.id, name_bytes: row.name_bytes(), error });
    }

    fn release(&mut self, shard: ShardId) {
        let served = self.shards.get_mut(&shard).expect("it has rows");
        served.rows -= 1;
        if served.rows == 0 {
            self.shards.remove(&shard);
        }
    }
}

fn request(probes: &mut Slab<Probe>, probe: Probe) -> Request {
    let (shard, deadline) = (probe.shard, probe.sent_at + PROBE_PATIENCE);
    let ticket = Ticket { caller: Ticket::PROBE, tag: probes.insert(probe) as u64 };
    // It is never run.
    let operation = Operation::Read(Query::Get { partition: Bytes::new(), key: Bytes::new() });
    Request { ticket, shard, deadline, operation }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_poll_of_many_shards_probes_each_within_half_a_second_and_few_at_once() {
        let (mut registry, mut stream) = (Registry::default(), Stream::default());
        for shard in (0..16_000).map(ShardId) {
            stream.shards.insert(shard, Share::default());
            let served = Served {
                tokens: TokenRange::ALL,
                rows: 1,
                revision: 0,
                counter: 0,
                time: ShardTime(0),
                confirmed_at: Moment(0),
                probed_at: Moment(0),
                doubted_since: None,
            };
            registry.shards.insert(shard, served);
        }
        registry.streams.by_id.insert(StreamId(0), stream);
        let (polled_at, mut batches) = (Moment(0) + PROBE_AFTER, Vec::new());
        assert!(registry.poll(StreamId(0), polled_at));
        while registry.probes_due_at() < polled_at + Duration::from_millis(500) {
            batches.push(registry.due_probes(registry.probes_due_at()).count());
        }
        assert_eq!(batches, [500; 32]);
    }
}
