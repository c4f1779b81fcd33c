//! A sixteenth of a node's replicas. Lanes share nothing mutable, so a big turn runs them in parallel.
//!
//! A lane's work is proportional to the replicas that something has happened to. After the fast
//! path's steps it gathers events, sorts them by shard, and visits each replica once.

mod agenda;
mod births;
mod fast_path;
mod prefetch;
mod seat;
mod table;

use std::slice;

use bytes::Bytes;
use flotilla_shard::Slot;
use flotilla_types::codec::Decoder;
use flotilla_types::{BatchNo, Error, Moment, NodeId, ShardId};

use self::agenda::Agenda;
pub use self::births::{Birth, Grave};
pub use self::fast_path::Ready;
pub use self::prefetch::{for_each_prefetched, for_each_prefetched_with};
use self::table::Table;
use crate::checkpoint::LaneChanges;
use crate::env::{Env, Review};
use crate::format::message::{Body, Message};
use crate::format::record::Saved;
use crate::outbox::Outbox;
use crate::replica::{Event, Need, Replica, Step, answer_absent};
use crate::{Channel, Map};

/// In `visits`, for a visit with no event.
const NO_EVENT: u32 = u32::MAX;

#[derive(Default)]
#[repr(align(128))] // Keeps lanes off each other's cache lines.
pub struct Lane {
    seats: Table,
    /// The place in `seats` that the review under way has reached.
    reviewed_until: Option<usize>,
    graves: Map<ShardId, Grave>,
    births: Vec<Birth>,
    ready: Ready,
    sections: Vec<(NodeId, Bytes)>,
    after_messages: Vec<(ShardId, Event)>,
    events: Vec<Option<Event>>,
    /// Shards to visit, each with an index into `events`.
    visits: Vec<(ShardId, u32)>,
    agenda: Agenda,
    pub changes: LaneChanges,
    pub out: Outbox,
}

impl Lane {
    pub fn push(&mut self, shard: ShardId, event: Event) {
        self.visits.push((shard, self.events.len() as u32));
        self.events.push(Some(event));
    }

    pub fn push_section(&mut self, peer: NodeId, section: Bytes) {
        self.sections.push((peer, section));
    }

    /// For an event that may follow on from a message which has arrived and is not yet decoded.
    pub fn push_after_messages(&mut self, shard: ShardId, event: Event) {
        self.after_messages.push((shard, event));
    }

    #[inline]
    pub fn holds(&self, shard: ShardId) -> bool {
        self.seats.get(shard).is_some()
    }

    #[inline]
    pub fn replica(&self, shard: ShardId) -> Option<&Replica> {
        self.seats.get(shard).map(|seat| &seat.replica)
    }

    #[inline]
    pub fn replica_mut(&mut self, shard: ShardId) -> Option<&mut Replica> {
        self.seats.get_mut(shard).map(|seat| &mut seat.replica)
    }

    pub fn replicas(&self) -> impl Iterator<Item = (ShardId, &Replica)> {
        self.seats.from(0).map(|(_, seat)| (seat.replica.shard(), &seat.replica))
    }

    /// When [`Self::run`] next has something to do, apart from a review. `Moment(0)` if it has now.
    pub fn wake_at(&self) -> Moment {
        let is_idle =
            self.workload() == 0 && self.out.list_queue.is_empty() && !self.changes.has_work();
        if is_idle { self.agenda.wake_at() } else { Moment(0) }
    }

    /// Roughly how much the next run has to do, in steps.
    pub fn workload(&self) -> usize {
        let messages: usize = self.sections.iter().map(|(_, bytes)| 1 + bytes.len() / 64).sum();
        let visits = self.visits.len() + self.after_messages.len() + self.births.len();
        self.ready.len() + 2 * (visits + messages)
    }

    pub fn on_synced(&mut self, synced: BatchNo) {
        while let Some(shard) = self.agenda.pop_synced(synced) {
            self.push_step(shard, Step::Advance);
        }
    }

    pub fn run(&mut self, review: &Review, env: &Env) {
        for birth in std::mem::take(&mut self.births) {
            self.deliver(birth, env);
        }
        self.decode_sections(env.me.node);
        self.fire_timers(env.now);
        self.make_visits(env);
        self.continue_review(review, env);
        self.continue_lists(env);
        self.continue_checkpoint(env);
    }

    pub fn begin_review(&mut self) {
        self.reviewed_until = Some(0);
    }

    /// What a review adds to the [workload](Self::workload).
    pub fn review_workload(&self, env: &Env) -> usize {
        if self.is_reviewing() { 2 * env.review_stride } else { 0 }
    }

    pub fn is_reviewing(&self) -> bool {
        self.reviewed_until.is_some()
    }

    /// A few replicas at a time, so that no turn visits them all while requests wait.
    fn continue_review(&mut self, review: &Review, env: &Env) {
        let Some(place) = self.reviewed_until else { return };
        let mut rest = self.seats.from(place);
        let share = rest.by_ref().take(env.review_stride);
        self.visits.extend(share.map(|(_, seat)| (seat.replica.shard(), NO_EVENT)));
        self.reviewed_until = rest.next().map(|(place, _)| place);
        drop(rest);
        self.make_visits(&Env { review: Some(review), ..*env });
    }

    /// So much in a turn, so that long lists of maximum ages go no faster than the node can take them.
    fn continue_lists(&mut self, env: &Env) {
        while self.out.list_bytes < env.config.list_bytes_per_turn()
            && let Some((_, shard)) = self.out.list_queue.pop_first()
        {
            self.visits.push((shard, NO_EVENT));
            self.make_visits(env);
        }
        self.out.list_bytes = 0;
    }

    fn decode_sections(&mut self, me: NodeId) {
        for (peer, section) in std::mem::take(&mut self.sections) {
            // A reference count of its own, since other lanes are using the frame's.
            let section = Bytes::from_owner(section);
            let mut input = Decoder(&section);
            while !input.is_empty() {
                let Ok((shard, message)) = Message::decode(&mut input, &section, peer, me) else {
                    self.out.counters.bad_frames += 1;
                    break;
                };
                let is_news = message.body != Body::NotLeading
                    || self.replica(shard).is_none_or(|it| !it.knows_not_leading(&message));
                if is_news {
                    self.push(shard, Event::Message(message, Channel::Live));
                }
            }
        }
        for (shard, event) in std::mem::take(&mut self.after_messages) {
            self.push(shard, event);
        }
    }

    fn fire_timers(&mut self, now: Moment) {
        while let Some((moment, shard)) = self.agenda.pop_due(now) {
            if let Some(seat) = self.seats.get_mut(shard).filter(|it| it.wake_at == moment) {
                seat.wake_at = Moment::NEVER;
                self.visits.push((shard, NO_EVENT));
            }
        }
    }

    fn make_visits(&mut self, env: &Env) {
        if self.visits.is_empty() {
            return;
        }
        let mut visits = std::mem::take(&mut self.visits);
        visits.sort_unstable();
        let mut by_shard: Vec<_> = visits.chunk_by(|a, b| a.0 == b.0).collect();
        let need = |visit: &&[(ShardId, u32)]| (visit[0].0, Need::Everything);
        for_each_prefetched(slice::from_mut(self), &mut by_shard, need, |lane, visit| {
            lane.visit(visit, env)
        });
        self.events.clear();
        self.events.shrink_to(512);
    }

    fn visit(&mut self, visit: &[(ShardId, u32)], env: &Env) {
        let shard = visit[0].0;
        let events =
            visit.iter().filter_map(|&(_, index)| self.events.get_mut(index as usize)?.take());
        let out = &mut self.out;
        let Some(seat) = self.seats.get_mut(shard) else {
            return events.for_each(|event| turn_away(shard, event, env, out));
        };
        let (before, replica) = (seat.replica.progress(), &mut seat.replica);
        out.counters.visits += 1;
        replica.begin_visit(env, out);
        events.for_each(|event| replica.handle(event, env, out));
        replica.advance(env, out);
        let wake_at = replica.wake_at(env);
        self.agenda.note(shard, seat, before, wake_at, &mut self.changes, env);
        if std::mem::take(&mut out.has_replayed) {
            self.changes.note(shard, !std::mem::replace(&mut seat.unsaved, true));
            self.changes.is_awaited |= std::mem::take(&mut out.awaits_checkpoint);
            out.spent_slots.drain(..).for_each(|slot| self.changes.drop_slot(slot));
        }
        seat.recount(&mut out.counters);
        if seat.replica.is_removed() {
            self.bury(shard, env);
        }
    }

    pub fn drop_slot(&mut self, slot: Slot) {
        self.changes.drop_slot(slot);
    }

    fn continue_checkpoint(&mut self, env: &Env) {
        let stride = env.checkpoint_stride;
        assert!(
            self.visits.is_empty() && self.sections.is_empty(),
            "a saved replica must reflect all of its records in this turn's batch"
        );
        let mut releases = self.changes.take_to_release(stride);
        let mut saves = self.changes.take_to_save(stride - releases.len());
        let (lanes, need) = (slice::from_mut(self), |&shard: &ShardId| (shard, Need::Buffers));
        for_each_prefetched(lanes, &mut releases, need, |lane, shard| {
            if let Some(seat) = lane.seats.get_mut(shard) {
                seat.replica.state().checkpointed();
                // The leaders on other nodes go by their own memory.
                if env.ahead_id_bytes >= 2 * env.config.ahead_id_bytes {
                    seat.replica.state().let_go_of_ids_ahead();
                }
                seat.recount(&mut lane.out.counters);
                lane.visits.extend(seat.replica.has_applied_gap().then_some((shard, NO_EVENT)));
            }
        });
        let need = |&shard: &ShardId| (shard, Need::Read);
        let also = |replica: &Replica, _: &ShardId, reach| replica.prefetch_for_save(reach);
        for_each_prefetched_with(lanes, &mut saves, need, also, |lane, shard| {
            lane.save(shard, env)
        });
    }

    fn save(&mut self, shard: ShardId, env: &Env) {
        if let Some(seat) = self.seats.get_mut(shard) {
            let frozen = seat.replica.state().freeze();
            let tail = seat.replica.take_tail(env, &mut self.out);
            self.changes.saved(shard, seat.replica.save(), frozen);
            self.changes.saved_tail(tail, seat.replica.take_spent_tail());
            seat.recount(&mut self.out.counters);
            seat.unsaved = false;
        } else if let Some(grave) = self.graves.get(&shard) {
            self.changes.saved(shard, Saved::encode(grave.serial, grave.as_of, None), None);
        }
    }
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
