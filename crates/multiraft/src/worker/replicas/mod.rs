//! One worker's replicas.
//!
//! The work is proportional to the replicas that something has happened to. After the fast
//! path's steps it gathers events, sorts them by shard, and visits each replica once.

mod agenda;
mod births;
mod departed;
mod fast_path;
mod member_nodes;
mod prefetch;
mod resync;
mod saving;
mod seat;
mod table;

use bytes::Bytes;
use flotilla_shard::Slot;
use flotilla_types::codec::Decoder;
use flotilla_types::{BatchNo, Error, Moment, NodeId, ShardId};

use self::agenda::Agenda;
pub use self::births::{Birth, Tombstone};
use self::departed::Departed;
use self::fast_path::Ready;
use self::member_nodes::MemberNodes;
pub use self::prefetch::for_each_prefetched;
use self::resync::Resync;
use self::saving::Changes;
use self::table::Table;
use crate::format::division::Stripes;
use crate::format::message::{Body, Message};
use crate::replica::env::{Env, Review};
use crate::replica::invariants::{self, Pledged};
use crate::replica::outbox::Outbox;
use crate::replica::{Event, Need, Replica, Step, answer_absent};
use crate::{Channel, Map, ReplicaOrder};

/// In `visits`, for a visit with no event.
const NO_EVENT: u32 = u32::MAX;

#[derive(Default)]
pub struct Replicas {
    seats: Table,
    /// The place in `seats` that the review under way has reached.
    reviewed_until: Option<usize>,
    /// The same for the search for replicas that have lost their leader.
    searched_until: Option<usize>,
    resync: Resync,
    tombstones: Map<ShardId, Tombstone>,
    departed: Departed,
    member_nodes: MemberNodes,
    births: Vec<Birth>,
    ready: Ready,
    sections: Vec<(NodeId, Bytes)>,
    after_messages: Vec<(ShardId, Event)>,
    events: Vec<Option<Event>>,
    /// Shards to visit, each with an index into `events`.
    visits: Vec<(ShardId, u32)>,
    agenda: Agenda,
    pub changes: Changes,
    pub out: Outbox,
}

impl Replicas {
    pub fn new(stripes: Stripes) -> Replicas {
        Replicas { seats: Table::new(stripes), ..Replicas::default() }
    }

    /// The shards that it would hold, if they were on this node.
    #[inline]
    pub fn stripes(&self) -> Stripes {
        self.seats.stripes
    }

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

    /// For a change that came by no entry.
    pub fn on_state_changed(&mut self, shard: ShardId) {
        if let Some(seat) = self.seats.get_mut(shard) {
            seat.recount(&mut self.out.counters);
            self.changes.note(shard, !std::mem::replace(&mut seat.unsaved, true));
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (ShardId, &Replica)> {
        self.seats.from(0).map(|(_, seat)| (seat.replica.shard(), &seat.replica))
    }

    /// Every replica is in one of the `parts`, and stays there.
    pub fn part(&self, part: usize, parts: usize) -> impl Iterator<Item = &Replica> {
        let seats = self.seats.from(0).filter(move |(place, _)| place % parts == part);
        seats.map(|(_, seat)| &seat.replica)
    }

    /// When there is next something to do, apart from a review. `Moment(0)` if there is now.
    pub fn wake_at(&self) -> Moment {
        let is_idle =
            self.ready.is_empty() && self.is_ordinary_path_idle() && !self.changes.has_work();
        if is_idle { self.agenda.wake_at().min(self.departed.wake_at()) } else { Moment(0) }
    }

    /// Whether the fast path has steps to take, and nothing waits for the ordinary path but its timers.
    pub fn has_only_steps(&self) -> bool {
        !self.ready.is_empty() && self.is_ordinary_path_idle()
    }

    fn is_ordinary_path_idle(&self) -> bool {
        self.visits.is_empty()
            && self.sections.is_empty()
            && self.after_messages.is_empty()
            && self.births.is_empty()
            && self.searched_until.is_none()
            && !self.resync.is_due()
            && self.out.list_queue.is_empty()
    }

    pub fn on_synced(&mut self, synced: BatchNo) {
        while let Some(shard) = self.agenda.pop_synced(synced) {
            self.push_step(shard, Step::Advance);
        }
    }

    /// The ordinary path. It visits `review_stride` replicas for the review, if one is under way.
    pub fn run(&mut self, review: &Review, review_stride: usize, env: &Env) {
        for birth in std::mem::take(&mut self.births) {
            self.deliver(birth, env);
        }
        self.decode_sections(env.me.node);
        self.fire_timers(env.now);
        self.expire_departed(env);
        self.find_leaderless(env);
        self.make_visits(env);
        self.continue_resync(env);
        self.continue_review(review, review_stride, env);
        self.continue_lists(env);
    }

    pub fn begin_review(&mut self, review: &Review) {
        self.reviewed_until = Some(0);
        if review.follows_loss {
            self.searched_until = Some(0);
        }
    }

    /// Clients wait for these, so they go ahead of the review.
    fn find_leaderless(&mut self, env: &Env) {
        let Some(place) = self.searched_until else { return };
        let mut rest =
            self.seats.from(place).filter(|(_, seat)| !seat.replica.has_live_leader(env));
        let share = rest.by_ref().take(env.config.review_stride);
        self.visits.extend(share.map(|(_, seat)| (seat.replica.shard(), NO_EVENT)));
        self.searched_until = rest.next().map(|(place, _)| place);
    }

    pub fn is_reviewing(&self) -> bool {
        self.reviewed_until.is_some()
    }

    /// A few replicas at a time, so that no turn visits them all while requests wait.
    fn continue_review(&mut self, review: &Review, stride: usize, env: &Env) {
        let Some(place) = self.reviewed_until.filter(|_| stride > 0) else { return };
        let mut rest = self.seats.from(place);
        let share = rest.by_ref().take(stride);
        self.visits.extend(share.map(|(_, seat)| (seat.replica.shard(), NO_EVENT)));
        self.reviewed_until = rest.next().map(|(place, _)| place);
        drop(rest);
        self.make_visits(&Env { review: Some(review), ..*env });
    }

    /// So much in a turn, so that long lists of maximum ages go no faster than the node can take them.
    fn continue_lists(&mut self, env: &Env) {
        while self.out.spent.list_bytes < env.config.list_bytes_per_turn()
            && let Some((_, shard)) = self.out.list_queue.pop_first()
        {
            self.visits.push((shard, NO_EVENT));
            self.make_visits(env);
        }
        self.out.spent.list_bytes = 0;
    }

    fn decode_sections(&mut self, me: NodeId) {
        for (peer, section) in std::mem::take(&mut self.sections) {
            // A reference count of its own, since other workers are using the frame's.
            let section = Bytes::from_owner(section);
            let mut input = Decoder(&section);
            while !input.is_empty() {
                let Ok((shard, message)) = Message::decode(&mut input, &section, peer, me) else {
                    // It is as good as lost, and groups retransmit nothing without a resync.
                    self.out.counters.bad_frames += 1;
                    self.out.notes.dropped_messages = true;
                    continue;
                };
                let replica = || self.replica(shard);
                let is_news = match message.body {
                    Body::NotLeading => replica().is_none_or(|it| !it.knows_not_leading(&message)),
                    Body::Continuous => replica().is_some_and(Replica::must_skip),
                    _ => true,
                };
                // A smaller node's section goes to each worker here that shares shards with its writer.
                if is_news && self.stripes().contains(shard) {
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
        let need = |visit: &&[(ShardId, u32)]| (visit[0].0, Need::Visit);
        for_each_prefetched(self, env, &mut by_shard, need, |replicas, visit| {
            if !replicas.take_if_no_news(visit, env) {
                replicas.visit(visit, env)
            }
        });
        self.events.clear();
        self.events.shrink_to(512);
    }

    /// Returns whether all that has come for a replica is one message, which has needed no visit.
    fn take_if_no_news(&mut self, visit: &[(ShardId, u32)], env: &Env) -> bool {
        let &[(shard, index)] = visit else { return false };
        let event = self.events.get(index as usize).and_then(Option::as_ref);
        let (Some(Event::Message(message, _)), Some(seat)) = (event, self.seats.get_mut(shard))
        else {
            return false;
        };
        let is_taken = seat.replica.take_if_no_news(message, env, &mut self.out);
        seat.recount_cache(&mut self.out.counters);
        is_taken
    }

    fn visit(&mut self, visit: &[(ShardId, u32)], env: &Env) {
        let shard = visit[0].0;
        let events =
            visit.iter().filter_map(|&(_, index)| self.events.get_mut(index as usize)?.take());
        let out = &mut self.out;
        let Some(seat) = self.seats.get_mut(shard) else {
            let mut is_purged = false;
            for event in events {
                is_purged |= matches!(event, Event::Order(ReplicaOrder::CatchUp { .. }));
                turn_away(shard, event, env, out);
            }
            if is_purged {
                self.delete_departed(shard);
            }
            return;
        };
        let (before, replica) = (seat.replica.progress(), &mut seat.replica);
        out.counters.visits += 1;
        let have_others_changed = std::mem::take(&mut out.notes.membership_changed);
        let pledged = env.config.checks_invariants.then(|| Pledged::by(replica));
        replica.begin_visit(env, out);
        events.for_each(|event| replica.handle(event, env, out));
        replica.advance(env, out);
        pledged.inspect(|&it| invariants::check(replica, it, env));
        if out.notes.membership_changed {
            self.member_nodes.outdate(shard);
        }
        out.notes.membership_changed |= have_others_changed;
        let wake_at = replica.wake_at(env);
        self.agenda.note(shard, seat, before, wake_at, &mut self.changes, env);
        if std::mem::take(&mut out.to_save.has_replayed) {
            self.changes.note(shard, !std::mem::replace(&mut seat.unsaved, true));
            self.changes.is_awaited |= std::mem::take(&mut out.to_save.awaits_checkpoint);
            out.to_save.spent_slots.drain(..).for_each(|slot| self.changes.drop_slot(slot));
        }
        seat.recount(&mut out.counters);
        if seat.replica.is_removed() {
            self.bury(shard, env);
        }
    }

    pub fn drop_slot(&mut self, slot: Slot) {
        self.changes.drop_slot(slot);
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft_types::membership::ReplicaId;
    use crate::raft_types::numbers::Term;

    #[test]
    fn a_message_that_is_not_understood_costs_no_other_and_causes_a_resync() {
        let [from, to] = [1, 2].map(|node| ReplicaId { node: NodeId(node), serial: node });
        let message = Message { from, to, term: Term(2), body: Body::TimeoutNow };
        let mut section = Vec::new();
        message.encode(ShardId(0), None, &mut section);
        *section.last_mut().unwrap() = 0xff;
        message.encode(ShardId(0), None, &mut section);

        let mut replicas = Replicas::default();
        replicas.sections.push((from.node, section.into()));
        replicas.decode_sections(to.node);
        assert!(matches!(&replicas.events[..], [Some(Event::Message(it, _))] if *it == message));
        assert!(replicas.out.notes.dropped_messages);
    }
}
