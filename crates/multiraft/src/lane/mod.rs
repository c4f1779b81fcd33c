//! A sixteenth of a node's replicas. Lanes share nothing mutable, so a big turn runs them in parallel.
//!
//! A lane's work is proportional to the replicas that something has happened to. It gathers their
//! events, sorts them by shard, and visits each of those replicas once.

mod births;
mod seat;

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use bytes::Bytes;
use flotilla_shard::Slot;
use flotilla_types::codec::Decoder;
use flotilla_types::prefetch::{Reach, prefetch};
use flotilla_types::{BatchNo, Error, Moment, NodeId, ShardId};
use smallvec::SmallVec;

pub use self::births::{Birth, Grave};
use self::seat::Seat;
use crate::checkpoint::LaneChanges;
use crate::env::Env;
use crate::format::message::Message;
use crate::format::record::Saved;
use crate::outbox::Outbox;
use crate::replica::{Event, Purpose, ReadDesk, Replica, answer_absent};
use crate::{Channel, Map};

/// Timers fall on this grid, so that many groups share a turn.
const TIMER_GRID_MICROS: u64 = 5000;

/// Replicas whose memory is fetched together. More would push each other out of the cache.
const PARTY: usize = 32;
/// In `visits`, for a visit with no event.
const NO_EVENT: u32 = u32::MAX;

#[derive(Default)]
#[repr(align(128))] // Keeps lanes off each other's cache lines.
pub struct Lane {
    /// The desk lies in the table itself, so that using it touches none of the replica's memory.
    seats: Map<ShardId, (Box<Seat>, ReadDesk)>,
    graves: Map<ShardId, Grave>,
    births: Vec<Birth>,
    sections: Vec<(NodeId, Channel, Bytes)>,
    events: Vec<Option<Event>>,
    /// Shards to visit, each with an index into `events`.
    visits: Vec<(ShardId, u32)>,
    /// Stale entries are left in, and skipped when they differ from the seat's `wake_at`.
    timers: BinaryHeap<Reverse<(Moment, ShardId)>>,
    awaiting_sync: BinaryHeap<Reverse<(BatchNo, ShardId)>>,
    pub changes: LaneChanges,
    pub out: Outbox,
}

impl Lane {
    pub fn push(&mut self, shard: ShardId, event: Event) {
        self.visits.push((shard, self.events.len() as u32));
        self.events.push(Some(event));
    }

    pub fn push_section(&mut self, peer: NodeId, channel: Channel, section: Bytes) {
        self.sections.push((peer, channel, section));
    }

    pub fn replica(&self, shard: ShardId) -> Option<&Replica> {
        self.seats.get(&shard).map(|(seat, _)| &seat.replica)
    }

    pub fn replica_mut(&mut self, shard: ShardId) -> Option<&mut Replica> {
        let (seat, desk) = self.seats.get_mut(&shard)?;
        *desk = ReadDesk::Closed;
        Some(&mut seat.replica)
    }

    pub fn replicas(&self) -> impl Iterator<Item = (ShardId, &Replica)> {
        self.seats.iter().map(|(&shard, (seat, _))| (shard, &seat.replica))
    }

    /// When [`Self::run`] next has something to do. `Moment(0)` if it has now.
    pub fn wake_at(&self) -> Moment {
        let is_idle = self.visits.is_empty() && self.sections.is_empty() && self.births.is_empty();
        if !is_idle || self.changes.has_work() {
            return Moment(0);
        }
        self.timers.peek().map_or(Moment::NEVER, |Reverse((moment, _))| *moment)
    }

    /// Roughly how many visits the next run will make.
    pub fn workload(&self, reviewing: bool) -> usize {
        let messages: usize = self.sections.iter().map(|(_, _, bytes)| bytes.len() / 64).sum();
        let everyone = if reviewing { self.seats.len() } else { 0 };

        self.visits.len() + self.births.len() + messages + everyone
    }

    pub fn on_synced(&mut self, synced: BatchNo) {
        while let Some(&Reverse((_, shard))) =
            self.awaiting_sync.peek().filter(|it| it.0.0 <= synced)
        {
            self.awaiting_sync.pop();
            self.visits.push((shard, NO_EVENT));
        }
    }

    pub fn run(&mut self, env: &Env) {
        self.out.read_bytes = 0;
        for birth in std::mem::take(&mut self.births) {
            self.deliver(birth, env);
        }
        self.decode_sections(env.me.node);
        self.attend_desks();
        self.fire_timers(env.now);
        if env.review.is_some() {
            self.visits.extend(self.seats.keys().map(|&shard| (shard, NO_EVENT)));
        }
        let mut visits = std::mem::take(&mut self.visits);
        visits.sort_unstable();
        let mut by_shard = visits.chunk_by(|a, b| a.0 == b.0);
        loop {
            let party: SmallVec<[_; PARTY]> = by_shard.by_ref().take(PARTY).collect();
            if party.is_empty() {
                break;
            }
            self.prefetch(party.iter().map(|visit| (visit[0].0, self.purpose(visit))));
            for visit in party {
                self.visit(visit, env);
            }
        }
        visits.clear();
        self.visits = visits;
        self.continue_checkpoint(env.checkpoint_stride);
        self.events.clear();
        self.events.shrink_to(512);
    }

    fn purpose(&self, visit: &[(ShardId, u32)]) -> Purpose {
        let event = |&(_, index): &(_, u32)| self.events.get(index as usize)?.as_ref();
        let purposes = visit.iter().map(|it| event(it).map_or(Purpose::Anything, Event::purpose));
        purposes.max().expect("a visit has a cause")
    }

    fn prefetch(&self, visits: impl Iterator<Item = (ShardId, Purpose)>) {
        let seats =
            visits.filter_map(|(shard, purpose)| Some((&*self.seats.get(&shard)?.0, purpose)));
        let seats: SmallVec<[(&Seat, Purpose); PARTY]> = seats.collect();
        seats.iter().for_each(|&(seat, _)| prefetch(seat));
        seats.iter().for_each(|&(seat, purpose)| seat.replica.prefetch(purpose, Reach::Near));
        seats.iter().for_each(|&(seat, purpose)| seat.replica.prefetch(purpose, Reach::Far));
    }

    fn decode_sections(&mut self, me: NodeId) {
        let mut sections = std::mem::take(&mut self.sections);
        for (peer, channel, section) in sections.drain(..) {
            // A reference count of its own, since other lanes are using the frame's.
            let section = Bytes::from_owner(section);
            let mut input = Decoder(&section);
            while !input.is_empty() {
                let Ok((shard, message)) = Message::decode(&mut input, &section, peer, me) else {
                    self.out.counters.bad_frames += 1;
                    break;
                };
                self.push(shard, Event::Message(message, channel));
            }
        }
        self.sections = sections;
    }

    /// Deals with the messages that need no visit.
    fn attend_desks(&mut self) {
        // A loop this short has many lookups under way at once, so their cache misses overlap.
        for (shard, _) in &self.visits {
            std::hint::black_box(self.seats.get(shard).map(|it| it.1.is_open()));
        }
        self.visits.retain(|&(shard, index)| {
            let Some(Some(Event::Message(message, _))) = self.events.get(index as usize) else {
                return true;
            };
            let desk = self.seats.get(&shard).map(|(_, desk)| desk);
            !desk.is_some_and(|desk| desk.deal_with(shard, message, &mut self.out))
        });
    }

    fn fire_timers(&mut self, now: Moment) {
        while let Some(&Reverse((moment, shard))) = self.timers.peek().filter(|it| it.0.0 <= now) {
            self.timers.pop();
            if let Some((seat, _)) = self.seats.get_mut(&shard).filter(|it| it.0.wake_at == moment)
            {
                seat.wake_at = Moment::NEVER;
                self.visits.push((shard, NO_EVENT));
            }
        }
    }

    fn visit(&mut self, visit: &[(ShardId, u32)], env: &Env) {
        let (shard, purpose) = (visit[0].0, self.purpose(visit));
        let events =
            visit.iter().filter_map(|&(_, index)| self.events.get_mut(index as usize)?.take());
        let out = &mut self.out;
        let Some((seat, desk)) = self.seats.get_mut(&shard) else {
            return events.for_each(|event| turn_away(shard, event, env, out));
        };
        let replica = &mut seat.replica;
        if purpose != Purpose::Anything && replica.leads() {
            events.for_each(|event| replica.handle(event, env, out));
            replica.advance_reads(env, out);
        } else {
            let progress = replica.progress();
            replica.begin_visit(env, out);
            events.for_each(|event| replica.handle(event, env, out));
            replica.advance(env, out);
            let has_changed = replica.progress() != progress;
            self.changes.note(shard, has_changed && !std::mem::replace(&mut seat.unsaved, true));
            self.awaiting_sync.extend(seat.newly_awaited_sync().map(|it| Reverse((it, shard))));
            seat.recount(&mut out.counters);
        }
        let replica = &seat.replica;
        *desk = replica.read_desk();
        let wake_at = on_timer_grid(replica.wake_at(env), env.now);
        if wake_at < seat.wake_at {
            seat.wake_at = wake_at;
            self.timers.push(Reverse((wake_at, shard)));
        }
        if replica.is_removed() {
            self.bury(shard, env);
        }
    }

    pub fn drop_slot(&mut self, slot: Slot) {
        self.changes.drop_slot(slot);
    }

    fn continue_checkpoint(&mut self, stride: usize) {
        let releases = self.changes.take_to_release(stride);
        let saves = self.changes.take_to_save(stride - releases.len());
        self.prefetch(releases.iter().chain(&saves).map(|&shard| (shard, Purpose::Anything)));
        for shard in releases {
            if let Some((seat, _)) = self.seats.get_mut(&shard) {
                seat.replica.state().checkpointed();
            }
        }
        saves.into_iter().for_each(|shard| self.save(shard));
    }

    fn save(&mut self, shard: ShardId) {
        if let Some((seat, _)) = self.seats.get_mut(&shard) {
            let frozen = seat.replica.state().freeze();
            self.changes.saved(shard, seat.replica.save(), frozen);
            seat.recount(&mut self.out.counters);
            seat.unsaved = false;
        } else if let Some(grave) = self.graves.get(&shard) {
            self.changes.saved(shard, Saved::encode(grave.serial, grave.as_of, None), None);
        }
    }
}

fn on_timer_grid(moment: Moment, now: Moment) -> Moment {
    if moment <= now {
        return now;
    }
    moment.0.checked_next_multiple_of(TIMER_GRID_MICROS).map_or(Moment::NEVER, Moment)
}

/// For a shard with no replica here.
fn turn_away(shard: ShardId, event: Event, env: &Env, out: &mut Outbox) {
    match event {
        Event::Message(message, _) => answer_absent(shard, &message, out),
        Event::Request(request) => {
            out.fail(request.ticket, Error::NotLeader { leader: env.likely_holder(shard) });
        }
        _ => {}
    }
}
