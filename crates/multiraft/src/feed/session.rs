//! One stream's shards, between the host and the consumer.
//!
//! Invariant: a shard's queue has every change since its first page, or the shard has *fallen behind*:
//! the queue is emptied, and a walk begins again from what the consumer was given. So whatever finds no
//! room can be thrown away, and nobody waits for the consumer.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use flotilla_shard::feed::{Page, PageRequest, Point, Position, Standing, Walk};
use flotilla_types::feed::GroupView;
use flotilla_types::{Copier, Epoch, Error, Moment, PackedChanges, ShardId};

use super::queue::{Batch, Held, Queue};
use super::{Ask, Notice};
use crate::Map;
use crate::subscribe::{LONGEST_WAIT, Wish};

const MOST_CHANGE_BYTES: usize = 16 << 20;
/// Pages that are being read or wait for the consumer, counted by their size.
const MOST_PAGES: usize = 6;
/// A feed takes no more than this fraction of its room for changes, and as much for pages. Calls need the rest.
const SHARE: usize = 4;
/// Pages that have been asked for in one tick, or wait to be read. Most shards' are small. An earlier ask
/// does not count, since it may be waiting for an election.
const MOST_ASKED_PAGES: usize = 64;
const MOST_URGENT_PROBES: usize = 1024;
/// Of the shards whose end one delivery tells, each with an error of up to a few hundred bytes.
const MOST_ENDED: usize = 512;
const HEARTBEAT: Duration = Duration::from_secs(1);
/// Each tick looks after a share of the shards, so that each is probed once in `ROUND_TICKS`.
const TICK: Duration = Duration::from_millis(50);
const ROUND_TICKS: u32 = 40;
/// A leader that takes longer over an ask may have been deposed.
const ASK_PATIENCE: Duration = Duration::from_secs(2);
/// How long the other shards keep their places behind one that waits to be confirmed.
const HEAD_PATIENCE: Duration = Duration::from_millis(200);
const LONGEST_KEPT: Duration = Duration::from_secs(10);
const SWEPT_BYTES_PER_S: f64 = (2 << 20) as f64;

#[derive(Clone, Debug)]
pub struct Settings {
    pub prefix: Bytes,
    /// A shard is not live before its first sweep, which is not paced.
    pub awaits_expiry: bool,
    /// A delivery is about as large.
    pub page_bytes: usize,
    pub group: Option<GroupView>,
}

/// One message to the consumer.
#[derive(Debug, Default)]
pub struct Delivery {
    pub changes: PackedChanges,
    /// Encoded. It has every shard that any of the changes is of.
    pub positions: Vec<(ShardId, Bytes)>,
    pub ended: Vec<(ShardId, Error)>,
    pub live_shards: usize,
    /// Every shard is live, and nothing more is waiting.
    pub is_last: bool,
}

/// Names a walk that is being run.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub shard: ShardId,
    serial: u64,
}

pub struct Session {
    settings: Settings,
    shards: Map<ShardId, Fed>,
    /// Every shard that it has ever had, by the tick of the round in which it is looked after.
    rounds: Vec<Vec<ShardId>>,
    ticks: usize,
    ticked_at: Moment,
    /// The last that was asked before this process was last found to have been paused.
    stale_serial: u64,
    /// These three may name shards that no longer want their turn.
    ready: VecDeque<ShardId>,
    to_walk: VecDeque<ShardId>,
    to_sweep: VecDeque<ShardId>,
    asked_pages: usize,
    /// As far as the node has room, and the consumer is reading.
    most_pages: usize,
    taken_at: Moment,
    /// Each holds a view of the engine, so none waits for long.
    unread: VecDeque<(Moment, Reading, Box<Walk>)>,
    reading: usize,
    wishes: Vec<Wish>,
    last_serial: u64,
    paused_until: Moment,
    sweeps_at: Moment,
    held: Held,
    live_shards: usize,
    fell_behind: u64,
    ended: Vec<(ShardId, Error)>,
    /// When the last delivery was made, and how many shards it called live.
    delivered: Option<(Moment, usize)>,
    copier: Copier,
}

#[derive(Default)]
struct Fed {
    /// As far as the consumer has been given.
    position: Position,
    queue: Queue,
    /// The serial of the page since which the queue has had every change, or 0.
    tapped: u64,
    asked: Option<Asked>,
    /// When its last page came. The wait for the disk is not held against the consumer.
    read_at: Moment,
    confirmed_at: Moment,
    confirmed_serial: u64,
    /// The counter and the applied index that it was last confirmed at.
    confirmed: (u64, u64),
    is_ready: bool,
    is_live: bool,
    /// It is in line for a page, or has one under way.
    is_paging: bool,
    owes_sweep: bool,
    /// With `awaits_expiry`: how far the first sweep that began on this stream takes it. It outlasts a rewind.
    awaited: Option<Box<Point>>,
}

#[derive(Clone, Copy)]
struct Asked {
    serial: u64,
    at: Moment,
    /// If it is for a page: the tick in which it was made.
    page_tick: Option<usize>,
}

impl Session {
    /// What a shard takes of a node's memory, here and in the host.
    pub const SHARD_BYTES: usize = 2 * size_of::<Fed>() + 64;

    pub fn new(settings: Settings, now: Moment) -> Session {
        Session {
            settings,
            shards: Map::default(),
            rounds: vec![Vec::new(); ROUND_TICKS as usize],
            ticks: 0,
            ticked_at: now,
            stale_serial: 0,
            ready: VecDeque::new(),
            to_walk: VecDeque::new(),
            to_sweep: VecDeque::new(),
            asked_pages: 0,
            most_pages: 1,
            taken_at: now,
            unread: VecDeque::new(),
            reading: 0,
            wishes: Vec::new(),
            last_serial: 0,
            paused_until: now,
            sweeps_at: now,
            held: Held::default(),
            live_shards: 0,
            fell_behind: 0,
            ended: Vec::new(),
            delivered: None,
            copier: Copier::default(),
        }
    }

    /// How many it has, and how many of those have caught up.
    pub fn shards(&self) -> (usize, usize) {
        (self.shards.len(), self.live_shards)
    }

    /// Of what waits for the consumer, or is being read for it.
    pub fn backlog_bytes(&self) -> usize {
        self.held.change_bytes + self.held.page_bytes + self.reading * 2 * self.settings.page_bytes
    }

    /// How often a shard has fallen behind since this was last asked.
    pub fn take_fell_behind(&mut self) -> u64 {
        std::mem::take(&mut self.fell_behind)
    }

    /// Adds a shard, or begins it again.
    pub fn add(&mut self, shard: ShardId, position: Position) {
        let awaited = self.shards.get_mut(&shard).and_then(|it| it.awaited.take());
        self.remove(shard);
        let round = &mut self.rounds[(shard.0 % ROUND_TICKS) as usize];
        if let Err(at) = round.binary_search(&shard) {
            round.insert(at, shard);
        }
        let mut fed = Fed { position, awaited, is_paging: true, ..Fed::default() };
        fed.position.rewind();
        self.shards.insert(shard, fed);
        self.to_walk.push_back(shard);
    }

    /// `room_bytes` is how much more the node lets it hold. Never waits.
    pub fn on_notices(&mut self, notices: Vec<(ShardId, Notice)>, room_bytes: usize, now: Moment) {
        let most_bytes = self.held.change_bytes.saturating_add(room_bytes) / SHARE;
        let most_bytes = most_bytes.clamp(self.settings.page_bytes / 64, MOST_CHANGE_BYTES);
        for (shard, notice) in notices {
            let Some(fed) = self.shards.get_mut(&shard) else { continue };
            match notice {
                Notice::Changed(..) if fed.tapped == 0 => {}
                Notice::Changed(change, _)
                    if self.held.change_bytes + change.bytes() > most_bytes =>
                {
                    self.fall_behind(shard)
                }
                Notice::Changed(_, stored) if fed.leaves_its_epoch(stored.counter) => {
                    self.walk_again(shard)
                }
                Notice::Changed(change, stored) => {
                    fed.queue.push_change(change, stored, now, &mut self.held);
                    self.ready.extend(fed.becomes_ready().then_some(shard));
                }
                Notice::Confirmed { serial, standing, applied, walk } => {
                    if let Some(asked) = fed.asked.take_if(|it| it.serial == serial) {
                        self.asked_pages -= usize::from(asked.page_tick == Some(self.ticks));
                        self.on_confirmed(Reading { shard, serial }, standing, applied, walk, now);
                    }
                }
                Notice::Failed { serial, error } => {
                    if let Some(asked) = fed.asked.take_if(|it| it.serial == serial) {
                        self.asked_pages -= usize::from(asked.page_tick == Some(self.ticks));
                        self.on_failed(shard, asked, error, now);
                    }
                }
                Notice::Ended(error) => self.end(shard, error),
            }
        }
    }

    /// For each walk that [`Self::start`] handed out.
    pub fn on_page(
        &mut self,
        Reading { shard, serial }: Reading,
        page: Result<Page, Error>,
        now: Moment,
    ) {
        self.reading -= 1;
        let Some(fed) = self.shards.get_mut(&shard) else { return };
        match page {
            Ok(page) => {
                if fed.is_live {
                    let pause = Duration::from_secs_f64(page.read_bytes as f64 / SWEPT_BYTES_PER_S);
                    self.sweeps_at = self.sweeps_at.max(now) + pause;
                }
                fed.read_at = now;
                fed.queue.fill(serial, Some(page), &mut self.held);
                self.ready.extend(fed.becomes_ready().then_some(shard));
            }
            Err(error) => self.end(shard, error),
        }
    }

    /// Begins what is due, whether or not the consumer is reading. `room_bytes` is as above, or 0 under overload.
    pub fn start(
        &mut self,
        now: Moment,
        room_bytes: usize,
        wishes: &mut Vec<Wish>,
        walks: &mut Vec<(Reading, Box<Walk>)>,
    ) {
        self.notice_pause(now);
        let ticks = (now.max(self.ticked_at) - self.ticked_at).as_millis() / TICK.as_millis();
        self.ticked_at = self.ticked_at + TICK * ticks as u32;
        (0..ticks.min(ROUND_TICKS.into())).for_each(|_| self.tick(now));
        let pages =
            self.held.page_bytes.saturating_add(room_bytes) / SHARE / self.settings.page_bytes;
        self.most_pages = if now < self.taken_at + HEARTBEAT { pages.min(MOST_PAGES) } else { 0 };
        while let Some((since, reading, walk)) = self.unread.pop_front() {
            if self.can_read() {
                self.reading += 1;
                walks.push((reading, walk));
            } else if now > since + LONGEST_WAIT {
                self.give_up_page(reading);
            } else {
                self.unread.push_front((since, reading, walk));
                break;
            }
        }
        while self.can_sweep(now)
            && let Some(shard) = self.to_sweep.pop_front()
        {
            self.ask_for_page(shard, now);
        }
        while self.can_ask(now)
            && let Some(shard) = self.to_walk.pop_front()
        {
            self.ask_for_page(shard, now);
        }
        wishes.append(&mut self.wishes);
    }

    /// Whether [`Self::start`] has anything to do before [`Self::wake_at`].
    pub fn has_work(&self, now: Moment) -> bool {
        !self.wishes.is_empty()
            || (!self.unread.is_empty() && self.can_read())
            || (!self.to_walk.is_empty() && self.can_ask(now))
            || (!self.to_sweep.is_empty() && self.can_sweep(now))
    }

    /// When to call [`Self::start`] and [`Self::take`] again, if nothing arrives.
    pub fn wake_at(&self) -> Moment {
        self.ticked_at + TICK
    }

    /// Call it only when the consumer can take a message.
    pub fn take(&mut self, now: Moment) -> Option<Delivery> {
        self.taken_at = now;
        self.notice_pause(now);
        let (mut delivery, mut batch, mut encoded) =
            (Delivery::default(), Batch::default(), Vec::new());
        let most_bytes = self.settings.page_bytes;
        batch.tells_missed = self.settings.group.is_some();
        while batch.bytes < most_bytes
            && let Some(shard) = self.next_ready(now)
        {
            let fed = self.shards.get_mut(&shard).expect("it is ready");
            let begins_sweep = fed.position.begins_sweep();
            let taken = fed.queue.take(&mut fed.position, &mut batch, most_bytes, &mut self.held);
            if taken.has_moved {
                encoded.clear();
                fed.position.encode(shard, &mut encoded);
                batch.bytes += encoded.len();
                delivery.positions.push((shard, self.copier.copy(&encoded)));
            }
            self.ready.extend(fed.becomes_ready().then_some(shard));
            if taken.ends_a_page {
                self.after_page(shard, begins_sweep);
            }
        }
        let is_due = self
            .delivered
            .is_none_or(|(at, live)| now >= at + HEARTBEAT || live != self.live_shards);
        (is_due || !delivery.positions.is_empty() || !self.ended.is_empty()).then(|| {
            self.delivered = Some((now, self.live_shards));
            // One that has been added again since is carried after all.
            self.ended.retain(|(shard, _)| !self.shards.contains_key(shard));
            let ended = Vec::from_iter(self.ended.drain(..self.ended.len().min(MOST_ENDED)));
            let is_waiting = !self.ready.is_empty() || !self.ended.is_empty();
            let is_last = !is_waiting && self.live_shards == self.shards.len();
            let changes = batch.changes;
            Delivery { changes, ended, live_shards: self.live_shards, is_last, ..delivery }
        })
    }

    /// What a node hears as it wakes may have been said long ago, before another leader was elected.
    fn notice_pause(&mut self, now: Moment) {
        if now > self.ticked_at + LONGEST_WAIT {
            self.stale_serial = self.last_serial;
        }
    }

    /// Another leader may have erased what has waited long, so this one must first be confirmed. The others
    /// wait behind it for a while, or a slow consumer would only ever get the shards that answer soonest.
    fn next_ready(&mut self, now: Moment) -> Option<ShardId> {
        loop {
            let shard = *self.ready.front()?;
            let Some(fed) = self.shards.get_mut(&shard) else {
                self.ready.pop_front();
                continue;
            };
            let is_in_doubt = fed.is_in_doubt(now, self.stale_serial);
            if is_in_doubt && fed.asked.is_none() {
                let next = Vec::from_iter(self.ready.iter().take(MOST_URGENT_PROBES).copied());
                for shard in next {
                    if self
                        .shards
                        .get(&shard)
                        .is_some_and(|it| it.is_in_doubt(now, self.stale_serial))
                    {
                        self.probe(shard, now);
                    }
                }
                return None;
            } else if is_in_doubt && fed.asked.is_some_and(|it| now < it.at + HEAD_PATIENCE) {
                return None;
            }
            self.ready.pop_front();
            fed.is_ready = false;
            if !is_in_doubt && fed.queue.ready_since().is_some() {
                return Some(shard);
            }
        }
    }

    fn on_confirmed(
        &mut self,
        reading @ Reading { shard, serial }: Reading,
        standing: Standing,
        applied: u64,
        walk: Option<Box<Walk>>,
        now: Moment,
    ) {
        let fed = self.shards.get_mut(&shard).expect("it has asked");
        if walk.is_none() && fed.leaves_its_epoch(standing.counter) {
            return self.walk_again(shard);
        }
        let before = std::mem::replace(&mut fed.confirmed, (standing.counter, applied));
        (fed.confirmed_at, fed.confirmed_serial) = (now, serial);
        fed.owes_sweep |=
            applied != before.1 && fed.position.may_lack_expiry(standing, fed.tapped > 0);
        if let Some(walk) = walk {
            fed.tapped = if fed.tapped == 0 { serial } else { fed.tapped };
            fed.queue.push_unread(serial, now);
            self.unread.push_back((now, reading, walk));
        } else if standing.counter != before.0 {
            fed.queue.push_progress(standing.counter, now);
        }
        if fed.becomes_ready() {
            self.ready.push_front(shard);
        }
        if fed.owes_sweep && !std::mem::replace(&mut fed.is_paging, true) {
            self.to_sweep.push_back(shard);
        }
    }

    /// An overloaded shard may well answer the next ask.
    fn on_failed(&mut self, shard: ShardId, asked: Asked, error: Error, now: Moment) {
        let is_stuck = self.shards[&shard].is_in_doubt(now, self.stale_serial);
        if !matches!(error, Error::Overloaded(_)) || is_stuck {
            return self.end(shard, error);
        }
        self.paused_until = now + TICK;
        self.to_walk.extend(asked.page_tick.map(|_| shard));
    }

    /// A shard finishes its walk before others begin theirs, so that few positions are long.
    fn after_page(&mut self, shard: ShardId, began_sweep: bool) {
        let fed = self.shards.get_mut(&shard).expect("it has had a page");
        if self.settings.awaits_expiry && began_sweep && fed.awaited.is_none() {
            fed.awaited = fed.position.sweeps_to().map(Box::new);
        }
        // A new age can come within one point, so its sweep may begin where the last one ended.
        let is_under_way = |it| fed.position.is_sweeping() && fed.position.sweeps_to() == Some(it);
        let awaits_sweep = self.settings.awaits_expiry
            && (fed.position.is_sweeping() || fed.owes_sweep)
            && fed
                .awaited
                .as_deref()
                .is_none_or(|&it| fed.position.swept() < Some(it) || is_under_way(it));
        let is_live = fed.position.is_whole() && (fed.is_live || !awaits_sweep);
        self.live_shards = self.live_shards + usize::from(is_live) - usize::from(fed.is_live);
        fed.is_live = is_live;
        if !is_live {
            self.to_walk.push_front(shard);
        } else if fed.position.is_sweeping() {
            self.to_sweep.push_front(shard);
        } else if fed.owes_sweep {
            self.to_sweep.push_back(shard);
        } else {
            fed.is_paging = false;
        }
    }

    fn tick(&mut self, now: Moment) {
        (self.ticks, self.asked_pages) = (self.ticks + 1, 0);
        let round = self.ticks % self.rounds.len();
        for at in 0..self.rounds[round].len() {
            let shard = self.rounds[round][at];
            let Some(fed) = self.shards.get(&shard) else { continue };
            if fed.asked.is_some_and(|it| now >= it.at + ASK_PATIENCE) {
                self.end(shard, Error::DeadlinePassed);
            } else if fed
                .queue
                .ready_since()
                .is_some_and(|it| now >= it.max(fed.read_at) + LONGEST_KEPT)
            {
                self.fall_behind(shard);
            } else if fed.tapped > 0 {
                self.probe(shard, now);
            }
        }
        // A consumer that does not read, or adds the same shards again and again, leaves repeats.
        let most = 2 * self.rounds.iter().map(Vec::len).sum::<usize>();
        for line in [&mut self.ready, &mut self.to_walk, &mut self.to_sweep] {
            if line.len() > most {
                let mut seen = Map::default();
                line.retain(|&shard| seen.insert(shard, ()).is_none());
            }
        }
        if self.ended.len() > most {
            self.ended.sort_by_key(|it| it.0);
            self.ended.dedup_by_key(|it| it.0);
        }
    }

    fn can_read(&self) -> bool {
        self.reading + self.held.page_bytes / self.settings.page_bytes < self.most_pages
    }

    fn can_ask(&self, now: Moment) -> bool {
        now >= self.paused_until
            && self.asked_pages + self.unread.len() < MOST_ASKED_PAGES
            && self.held.page_bytes < self.most_pages * self.settings.page_bytes
    }

    /// One page at a time, which is paid for afterwards.
    fn can_sweep(&self, now: Moment) -> bool {
        let is_idle = self.asked_pages + self.unread.len() + self.reading == 0;
        is_idle && self.can_ask(now) && now + TICK >= self.sweeps_at
    }

    /// It takes the place of any probe that is under way.
    fn ask_for_page(&mut self, shard: ShardId, now: Moment) {
        let wants_one = |it: &&mut Fed| {
            it.is_paging && it.asked.is_none_or(|it| it.page_tick.is_none()) && !it.queue.has_page()
        };
        let Some(fed) = self.shards.get_mut(&shard).filter(wants_one) else { return };
        if fed.position.is_whole() && !fed.position.is_sweeping() {
            fed.position.begin_sweep();
            fed.owes_sweep = false;
        }
        let Settings { prefix, page_bytes, group, .. } = self.settings.clone();
        let page = PageRequest { position: fed.position.clone(), prefix, page_bytes, group };
        self.asked_pages += 1;
        self.ask(shard, Some(page.into()), now);
    }

    fn probe(&mut self, shard: ShardId, now: Moment) {
        if self.shards[&shard].asked.is_none() {
            self.ask(shard, None, now);
        }
    }

    fn ask(&mut self, shard: ShardId, page: Option<Box<PageRequest>>, now: Moment) {
        self.last_serial += 1;
        let (fed, serial) = (self.shards.get_mut(&shard).expect("it is here"), self.last_serial);
        fed.asked =
            Some(Asked { serial, at: now, page_tick: page.is_some().then_some(self.ticks) });
        self.wishes.push(Wish::Feed(shard, Ask { serial, page }));
    }

    fn give_up_page(&mut self, Reading { shard, serial }: Reading) {
        let Some(fed) = self.shards.get_mut(&shard) else { return };
        if fed.tapped == serial {
            self.walk_again(shard);
        } else if fed.queue.fill(serial, None, &mut self.held) {
            self.ready.extend(fed.becomes_ready().then_some(shard));
            self.to_walk.push_front(shard);
        }
    }

    fn fall_behind(&mut self, shard: ShardId) {
        self.fell_behind += 1;
        self.walk_again(shard);
    }

    fn walk_again(&mut self, shard: ShardId) {
        self.add(shard, self.shards[&shard].position.clone());
    }

    /// No edit would be noticed from now on, so what it has waiting goes too.
    fn end(&mut self, shard: ShardId, error: Error) {
        self.remove(shard);
        self.ended.push((shard, error));
    }

    fn remove(&mut self, shard: ShardId) {
        let Some(mut fed) = self.shards.remove(&shard) else { return };
        fed.queue.clear(&mut self.held);
        self.asked_pages -=
            usize::from(fed.asked.is_some_and(|it| it.page_tick == Some(self.ticks)));
        self.live_shards -= usize::from(fed.is_live);
    }
}

impl Fed {
    /// Only a page can tell its position whether a recovery took the counter there.
    #[inline]
    fn leaves_its_epoch(&self, counter: u64) -> bool {
        Epoch::of(counter) != Epoch::of(self.confirmed.0)
    }

    /// Whether the caller must now put it in line for the consumer.
    #[inline]
    fn becomes_ready(&mut self) -> bool {
        self.queue.ready_since().is_some() && !std::mem::replace(&mut self.is_ready, true)
    }

    #[inline]
    fn is_in_doubt(&self, now: Moment, stale_serial: u64) -> bool {
        self.queue.ready_since().is_some_and(|since| {
            now > since.max(self.confirmed_at) + LONGEST_WAIT
                || self.confirmed_serial <= stale_serial
        })
    }
}
