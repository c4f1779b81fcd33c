//! Merges what a turn's workers have produced into one log batch and one frame for each peer.

use std::time::Duration;

use flotilla_types::{Awake, BatchNo, NodeId};

use super::Supervisor;
use super::desk::Desk;
use super::pressure::CATCH_UP_YIELDS;
use super::sessions::Session;
use crate::catch_up::{Convoy, Notice, Reach, Surroundings};
use crate::format::frame::Heartbeat;
use crate::format::parts::{Parts, recycle};
use crate::format::put_section;
use crate::format::record::TESTIMONY;
use crate::replica::Event;
use crate::replica::outbox::Queues;
use crate::worker::Worker;
use crate::{Channel, Frame, Job, JobKind, Map, Output};

const IDLE_DISK_TEST_EVERY: Duration = Duration::from_secs(5);
/// A slow disk asks for no more in one sync, since a vote may soon have to wait behind it. Two senders
/// may each have 3 MiB on the way by then.
const SLOW_CATCH_UP_BYTES: usize = 10 << 20;

/// What a worker has for any other session than the one that it knew is dropped. The next begins with a resync.
fn known_session<'a>(
    sessions: &'a mut Map<NodeId, Session>,
    desk: &Desk,
    peer: NodeId,
) -> Option<&'a mut Session> {
    sessions.get_mut(&peer).filter(|_| !desk.new_sessions.contains(&peer))
}

impl Supervisor {
    /// Call once the turn's batch has been issued.
    pub(super) fn collect(&mut self, workers: &mut [&mut Worker], out: &mut Output) {
        // Older held messages go first, to keep each replica's in order.
        self.sessions.values_mut().for_each(|it| it.link.release(self.syncs.synced));
        for worker in workers {
            self.collect_lists(worker);
            self.collect_messages(worker);
            self.collect_needs(worker);
            self.collect_notes(worker, out);
            self.checkpointer.collect(worker);
        }
        if self.syncs.synced == self.syncs.issued {
            self.sessions.values_mut().for_each(|it| it.link.release(self.syncs.synced));
        }
    }

    fn collect_lists(&mut self, worker: &mut Worker) {
        let (sessions, desk) = (&mut self.sessions, &self.desks[worker.number()]);
        let awake = self.vitals.awake.now();
        worker.sender.sift_appends(|peer, list| {
            if let Some(Session { pieces, .. }) = known_session(sessions, desk, peer)
                && !pieces.let_pass(list.large_bytes)
            {
                list.remove_if(|append, bytes| pieces.take_append(append, bytes, awake));
            }
        });
        let overdue = worker.sender.close_lists(|peer, channel, tag, list| {
            match (known_session(sessions, desk, peer), channel) {
                (Some(it), Channel::Live) => {
                    it.link.outgoing.begin_section(tag, list.len());
                    it.link.outgoing.append(list);
                }
                (Some(it), Channel::Bulk) => {
                    assert_eq!(list.len(), list.open.len(), "a catch-up shares no bytes");
                    put_section(&mut it.feed.stream.outgoing, tag, &list.open);
                }
                (None, _) => {}
            }
        });
        for peer in overdue {
            sessions.entry(peer).and_modify(|it| it.link.resync());
        }
        self.settled[worker.number()] = worker.sender.settled();
        for (peer, send) in worker.receiver.take_replies(self.syncs.issued) {
            if let Some(session) = known_session(sessions, desk, peer) {
                send(&mut session.link);
            }
        }
    }

    fn collect_messages(&mut self, worker: &mut Worker) {
        let (desk, tag) = (&self.desks[worker.number()], worker.number() as u8);
        let made = &mut worker.replicas.out;
        for peer in made.addressed.drain(..) {
            let Queues { now, after_sync } =
                made.messages.get_mut(&peer).expect("it was addressed");
            if let Some(Session { link, pieces, .. }) =
                known_session(&mut self.sessions, desk, peer)
            {
                pieces.take_messages(now, self.vitals.awake.now());
                if !now.is_empty() {
                    link.outgoing.take_section(tag, now);
                }
                if !after_sync.is_empty() {
                    link.hold(self.syncs.issued, |held| put_section(held, tag, after_sync));
                }
            }
            [now, after_sync].into_iter().for_each(recycle);
        }
    }

    fn collect_needs(&mut self, worker: &mut Worker) {
        // A session's beginning brings a review, at which each leader asks again.
        for (shard, node, urgency) in worker.replicas.out.notes.moves.drain(..) {
            self.sessions.entry(node).and_modify(|it| it.feed.update_move(shard, urgency));
        }
        for (shard, to, notice) in worker.replicas.out.notes.needs.drain(..) {
            match (self.sessions.get_mut(&to.node), notice) {
                (Some(session), _) => session.feed.update(shard, to, notice),
                // The feed that it was meant for has ended meanwhile, and failed all that it knew of.
                (None, Notice::Stands(_))
                    if self.desks.of(shard).ended_sessions.contains(&to.node) =>
                {
                    self.desks.post(shard, Event::CatchUpFailed { to, log_gone: false })
                }
                (None, _) => {}
            }
        }
    }

    fn collect_notes(&mut self, worker: &mut Worker, out: &mut Output) {
        let (made, awake) = (&mut worker.replicas.out, self.vitals.awake.now());
        let fetches = made.notes.jobs.iter().filter(|job| job.kind() == JobKind::Fetch);
        self.vitals.fetches.begin(fetches.count(), awake);
        out.jobs.append(&mut made.notes.jobs);
        out.given_up.append(&mut made.notes.given_up);
        if std::mem::take(&mut made.notes.has_apply_backlog) {
            self.vitals.fetches.backlog_until = awake + 2 * self.config.disk_stall_after;
        }
        if std::mem::take(&mut made.notes.is_held_up) {
            self.vitals.note_hold_up(awake);
        }
        self.vitals.ration.spend(std::mem::take(&mut made.spent.rationed_bytes));
        self.neighbour_search.is_due |= std::mem::take(&mut made.notes.membership_changed);
        if std::mem::take(&mut made.notes.dropped_messages) {
            self.sessions.values_mut().for_each(|session| session.link.resync());
        }
        for (shard, from, status) in made.notes.statuses.drain(..) {
            self.stoppable.on_answer(shard, from, status);
        }
        made.notes.readable_elsewhere.drain(..).for_each(|shard| self.copies.on_readable(shard));
    }

    /// `name` is what the workers' replicas have called it.
    pub(super) fn issue_batch(
        &mut self,
        workers: &mut [&mut Worker],
        name: BatchNo,
        out: &mut Output,
    ) {
        let awake = self.vitals.awake.now();
        let has_records = workers.iter().any(|it| !it.replicas.out.records.is_empty());
        // Or else a node that keeps losing power would outgrow the cap, by a fence for each start.
        let is_fence_due = self.gate.needs_batch() && !self.is_log_full();
        let is_needed = has_records || is_fence_due || self.should_test_disk(workers, awake);
        for worker in workers.iter_mut() {
            if std::mem::take(&mut worker.replicas.out.notes.has_attested) {
                self.gate.save_stamps();
            }
            if std::mem::take(&mut worker.replicas.out.notes.doubts_disk) {
                self.doubt_disk(out);
            }
        }
        let testimony =
            self.gate.record(self.vitals.now.moment, self.syncs.issued.next(), is_needed);
        if !is_needed && testimony.is_none() {
            return;
        }
        let mut batch = Parts::default();
        self.checkpointer.log_if_written(&mut batch.open);
        if let Some(testimony) = &testimony {
            put_section(&mut batch.open, TESTIMONY, testimony);
        }
        for worker in workers.iter_mut().filter(|it| !it.replicas.out.records.is_empty()) {
            self.desks[worker.number()].on_batch(name, self.syncs.issued.next());
            let number = worker.number();
            worker.replicas.out.records.move_to(&mut batch, number);
        }
        let bytes = batch.len();
        self.checkpointer.on_batch(bytes);
        self.vitals.traffic.on_batch(bytes);
        let unsent = out.batch.replace((self.syncs.issue(awake, bytes), batch.finish().collect()));
        assert!(unsent.is_none(), "the last turn's batch was never taken");
    }

    /// A congested node takes no entries, but each vote still costs it a page of log. So once that is
    /// full, batches wait for a checkpoint to end, just as they would for a slow disk. The checkpoint
    /// itself is never kept waiting, and one is always under way while the log is full.
    pub(super) fn let_batches_through(&mut self, was_log_full: bool) {
        let through =
            if was_log_full { self.checkpointer.awaited_batch() } else { Some(self.syncs.issued) };
        self.syncs.writable = self.syncs.writable.max(through.unwrap_or_default());
    }

    /// A hung disk shows as a sync that does not end. A node that only reads, or refuses writes
    /// until a checkpoint ends, would never find out, so it syncs an empty batch now and then.
    /// So does an idle one that knows of maximum ages, since records must not age while their shard is down.
    fn should_test_disk(&mut self, workers: &[&mut Worker], awake: Awake) -> bool {
        let reads = workers.iter().any(|it| it.has_looked_up);
        let patience = if reads || self.is_backlogged() {
            Some(self.config.disk_stall_after / 2)
        } else {
            let has_max_ages = self.map.as_ref().is_some_and(|it| !it.max_ages().rules.is_empty())
                || self.desks.total(|it| it.with_own_ages) > 0;
            has_max_ages.then_some(IDLE_DISK_TEST_EVERY)
        };
        self.syncs.is_test_due(awake, patience)
    }

    pub(super) fn catch_up(
        &mut self,
        workers: &mut [&mut Worker],
        is_heartbeat: bool,
        out: &mut Output,
    ) {
        let now = self.vitals.now.moment;
        let (vitals, config) = (&self.vitals, &self.config);
        let node = Surroundings {
            budget: &self.repair_budget,
            replicas: self.desks.total(|it| it.replicas) as u64,
            wal_bytes_per_s: vitals.traffic.wal_bytes_per_s,
            wal_cap_bytes: vitals.storage.wal_cap_bytes,
        };
        let caught_up = self.caught_up();
        let reach = &mut Reach { desks: &mut self.desks, workers, view: &self.view, caught_up };
        for (&peer, Session { number, link, feed, .. }) in &mut self.sessions {
            link.want =
                feed.pace(now, is_heartbeat, node, reach.desks).then(|| feed.want()).flatten();
            while let Some(reading) = feed.next_read(now, reach, config) {
                out.jobs.push(Job::snapshots((peer, *number), reading, config.chunk_bytes()));
            }
            feed.begin_moves(peer, now, node.budget, reach.desks, config);
            let send = |parts| out.frames.push(Frame::new(peer, Channel::Bulk, parts));
            if self.gate.check.has_told_fences(peer) {
                feed.stream.take_frames(now, send);
            }
        }
        let feeds = self.sessions.iter_mut();
        let scans =
            feeds.filter_map(|(&peer, it)| it.feed.scanning((peer, it.number), &self.desks));
        let convoys = Convoy::form(&mut Vec::from_iter(scans), now, self.syncs.synced, config);
        out.jobs.extend(convoys.into_iter().map(Job::scan));
        let is_keeping_up =
            (self.counters.unflushed_bytes as usize) < self.config.catch_up_yields_bytes();
        let is_applying = self.desks.total(|it| it.gap_bytes) < self.config.stopped_backlog_bytes();
        let is_slow = self.config.is_slow_sync(self.syncs.usual_wait);
        let is_in_debt = self.vitals.pressure.compaction > CATCH_UP_YIELDS;
        let holds_back = (self.vitals.health.keeps_room || is_in_debt) && !self.intake.is_awaited()
            || is_slow && self.syncs.unsynced_bytes >= SLOW_CATCH_UP_BYTES;
        let room_for =
            self.least_urgency_for_disk().filter(|_| is_keeping_up && is_applying && !holds_back);
        self.intake.set_pace(&self.repair_budget, now, &self.config);
        self.intake.set_slow(is_slow, &self.config);
        self.intake.grant(now, room_for, |peer, grant| {
            if let Some(session) = self.sessions.get_mut(&peer) {
                session.link.grant = Some(grant);
            }
        });
    }

    pub(super) fn own_heartbeat(&self) -> Heartbeat {
        let meter = &self.vitals.meter;
        Heartbeat {
            health: self.vitals.health,
            wall: self.vitals.now.wall,
            awake: self.vitals.awake.now(),
            capacity: meter.capacity(),
            commit: meter.commit,
            wait: meter.wait,
            load: self.vitals.traffic.requests_per_s,
            leaders: self.vitals.leaders,
            utilisation: (meter.utilisation * 100.0) as u8,
            pressure: (self.vitals.slowing_pressure() * 100.0) as u8,
            lacks_leaders: self.vitals.lacks_leaders,
            map_version: self.map.as_ref().map_or(0, |map| map.version()),
            workers: self.config.workers,
        }
    }

    pub(super) fn send_frames(&mut self, is_heartbeat: bool, fires: bool, out: &mut Output) {
        let now = self.vitals.now;
        if fires {
            self.sessions.values_mut().for_each(|session| session.link.hurry());
        }
        if self.batching.hold(now.moment, fires, self.syncs.synced, self.syncs.issued)
            && !is_heartbeat
        {
            return;
        }
        let heartbeat = self.own_heartbeat();
        let quiet_since = is_heartbeat.then(|| now.moment - self.config.heartbeat_interval / 2);
        let (mut stamp, settled, is_mute) = (None, &self.settled, self.has_stuck_worker());
        self.counters.piece_bytes = 0;
        for (&peer, session) in &mut self.sessions {
            let hears = self.peers.hears(peer);
            session.link.excused = self.peers.excused(peer);
            let Session { link, pieces, joiner, .. } = session;
            if pieces.take_dropped() {
                link.resync();
            }
            if !is_mute && (pieces.is_ready() || link.is_due(quiet_since, hears, heartbeat.health))
            {
                pieces.fill(&mut link.outgoing, heartbeat.awake);
            }
            if pieces.longest_wait(heartbeat.awake) >= self.config.suspect_after / 2 {
                self.peers.note_narrow(peer, heartbeat.awake);
            }
            self.counters.piece_bytes += (pieces.held_bytes() + joiner.held_bytes()) as u64;
            let can_wait = !session.link.has_news(hears, heartbeat.health)
                && session.link.unhurried.is_empty();
            if let Some(frame) =
                session.link.take_frame(now.moment, quiet_since, hears, heartbeat, settled)
                && !is_mute
            {
                let stamp = self.gate.prefix_with_fences(peer).unwrap_or_else(|| {
                    stamp.get_or_insert_with(|| self.gate.frame_prefix()).clone()
                });
                let parts = [stamp].into_iter().chain(frame).collect();
                let is_watched = session.pieces.take_watched();
                out.frames.push(Frame {
                    peer,
                    channel: Channel::Live,
                    parts,
                    can_wait,
                    is_watched,
                });
                self.counters.frames_sent += 1;
            }
        }
    }
}
