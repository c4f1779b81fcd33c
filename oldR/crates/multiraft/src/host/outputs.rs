//! Merges what the lanes produced into one log batch and one frame for each peer.

use std::time::Duration;

use flotilla_types::Moment;

use super::{Host, Session};
use crate::catch_up::Surroundings;
use crate::format::frame::Beat;
use crate::format::put_section;
use crate::format::record::TESTIMONY;
use crate::lane::Lane;
use crate::outbox::recycle;
use crate::{Channel, Frame, Job, JobKind, Output};

const IDLE_DISK_TEST_EVERY: Duration = Duration::from_secs(5);
/// A slow disk takes no more in one sync, since a vote may soon have to wait behind it.
const SLOW_CATCH_UP_BYTES: usize = 12 << 20;

impl Host {
    pub(super) fn collect(&mut self, awake: Moment, out: &mut Output) {
        self.issue_batch(awake, out);
        out.release = self.release.take().or(out.release);
        // Multi-appends and older held messages go first, to keep each replica's in order.
        for (&peer, Session { link, feed, .. }) in &mut self.sessions {
            self.multi_appends.flush(peer, link, &mut feed.stream.outgoing, self.syncs.issued);
            link.release(self.syncs.synced);
        }
        for (lane, tag) in self.lanes.iter_mut().map(|lane| &mut lane.out).zip(0..) {
            (lane.read_bytes, lane.applied_bytes) = (0, 0);
            out.replies.append(&mut lane.replies);
            out.lookups.append(&mut lane.lookups);
            out.malformed.append(&mut lane.malformed);
            let fetches = lane.jobs.iter().filter(|job| job.kind() == JobKind::Fetch);
            self.vitals.fetches.begin(fetches.count(), awake);
            out.jobs.append(&mut lane.jobs);
            if std::mem::take(&mut lane.has_apply_backlog) {
                self.vitals.fetches.backlog_until = awake + 2 * self.config.disk_stall_after;
            }
            if std::mem::take(&mut lane.is_held_up) {
                self.vitals.note_hold_up(awake);
            }
            self.neighbours_are_stale |= std::mem::take(&mut lane.membership_changed);
            if std::mem::take(&mut lane.dropped_messages) {
                self.sessions.values_mut().for_each(|session| session.link.resync());
            }
            for (shard, to, need) in lane.needs.drain(..) {
                if let Some(session) = self.sessions.get_mut(&to.node) {
                    session.feed.update(shard, to, need);
                }
            }
            for (shard, from, status) in lane.statuses.drain(..) {
                self.stoppable.on_answer(shard, from, status);
            }
            lane.readable_elsewhere.drain(..).for_each(|shard| self.copies.on_readable(shard));
            for peer in lane.addressed.drain(..) {
                let routes = lane.messages.get_mut(&peer).expect("it was addressed");
                // Without a session they are dropped. The next one begins with a resync.
                if let Some(session) = self.sessions.get_mut(&peer) {
                    let [now, after_sync] = &*routes;
                    if !now.is_empty() {
                        put_section(&mut session.link.outgoing, tag, now);
                    }
                    if !after_sync.is_empty() {
                        session
                            .link
                            .hold(self.syncs.issued, |held| put_section(held, tag, after_sync));
                    }
                }
                routes.iter_mut().for_each(recycle);
            }
        }
    }

    fn issue_batch(&mut self, awake: Moment, out: &mut Output) {
        let bytes: usize = self.lanes.iter().map(|lane| lane.out.records.len()).sum();
        let is_needed = bytes > 0 || self.should_test_disk(awake);
        let testimony =
            self.gate.record(self.vitals.now.moment, self.syncs.issued.next(), is_needed);
        if !is_needed && testimony.is_none() {
            return;
        }
        let testimony_bytes = testimony.as_ref().map_or(0, Vec::len);
        let mut batch = Vec::with_capacity(bytes + testimony_bytes + 6 * (self.lanes.len() + 3));
        self.checkpointer.log_if_written(&mut batch);
        if let Some(testimony) = &testimony {
            put_section(&mut batch, TESTIMONY, testimony);
        }
        for (records, tag) in self.lanes.iter_mut().map(|lane| &mut lane.out.records).zip(0..) {
            if !records.is_empty() {
                put_section(&mut batch, tag, records);
                recycle(records);
            }
        }
        self.checkpointer.on_batch(batch.len());
        self.vitals.traffic.on_batch(batch.len());
        let unsent = out.batch.replace((self.syncs.issue(awake, batch.len()), vec![batch.into()]));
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
    fn should_test_disk(&mut self, awake: Moment) -> bool {
        let reads = self.lanes.iter().any(|lane| !lane.out.lookups.is_empty());
        let patience = if reads || self.is_backlogged() {
            Some(self.config.disk_stall_after / 2)
        } else {
            let has_max_ages = self.map.as_ref().is_some_and(|it| !it.max_ages().rules.is_empty())
                || self.lanes.iter().any(|lane| lane.out.counters.with_own_ages > 0);
            has_max_ages.then_some(IDLE_DISK_TEST_EVERY)
        };
        self.syncs.is_test_due(awake, patience)
    }

    pub(super) fn catch_up(&mut self, is_beat: bool, out: &mut Output) {
        let now = self.vitals.now.moment;
        let Host { vitals, config, view, lanes, .. } = self;
        let node = Surroundings {
            strain: vitals.traffic.strain,
            is_reviewing: lanes.iter().any(Lane::is_reviewing),
            wal_bytes_per_s: vitals.traffic.wal_bytes_per_s,
            wal_cap_bytes: vitals.storage.wal_cap_bytes,
        };
        for (&peer, Session { number, link, feed }) in &mut self.sessions {
            link.want = feed.pace(now, is_beat, node, lanes).then(|| feed.want()).flatten();
            while let Some(read) = feed.next_read(now, self.syncs.synced, lanes, view, config) {
                out.jobs.push(Job::catch_up(peer, *number, read, config.chunk_bytes()));
            }
            let send = |parts| {
                out.frames.push(Frame { peer, channel: Channel::Bulk, parts, can_wait: false })
            };
            feed.stream.take_frames(now, self.peers.lag(peer), send);
        }
        let is_keeping_up =
            (self.counters.unflushed_bytes as usize) < self.config.catch_up_yields_bytes();
        let gap_bytes: u64 = self.lanes.iter().map(|lane| lane.out.counters.gap_bytes).sum();
        let is_applying = (gap_bytes as usize) < self.config.stopped_backlog_bytes();
        let has_room = is_keeping_up && is_applying && self.has_disk_room_for_catch_up();
        let is_slow = self.config.is_slow_sync(self.syncs.usual_wait);
        let holds_back = self.vitals.health.keeps_room && !self.intake.is_awaited()
            || is_slow && self.syncs.unsynced_bytes >= SLOW_CATCH_UP_BYTES;
        let has_room = has_room && !holds_back;
        self.intake.set_slow(is_slow, &self.config);
        self.intake.grant(now, has_room, |peer, grant| {
            if let Some(session) = self.sessions.get_mut(&peer) {
                session.link.grant = Some(grant);
            }
        });
    }

    pub(super) fn own_beat(&self) -> Beat {
        let meter = &self.vitals.meter;
        Beat {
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
        }
    }

    pub(super) fn send_frames(&mut self, is_beat: bool, fires: bool, out: &mut Output) {
        let now = self.vitals.now;
        if fires {
            self.sessions.values_mut().for_each(|session| session.link.hurry());
        }
        if self.batching.hold(now.moment, fires, self.syncs.synced, self.syncs.issued) && !is_beat {
            return;
        }
        let beat = self.own_beat();
        let quiet_since = is_beat.then(|| now.moment - self.config.beat_interval / 2);
        let (mut stamp, settled) = (None, self.multi_appends.sender.settled());
        let (synced, issued) = (self.syncs.synced, self.syncs.issued);
        // While a neighbour is away, a write may rest on this disk and one other. Unless that other
        // is told of our sync, it cannot expose an image of this disk that lacks the write.
        let owes_stamps = self.sessions.values().any(|it| it.link.owes_stamp(synced))
            && self.neighbours.iter().any(|&it| self.peers.up(it).is_none());
        for (&peer, session) in &mut self.sessions {
            let hears = self.peers.hears(peer);
            let is_stamp_due = owes_stamps && session.link.owes_stamp(synced);
            let quiet_since = if is_stamp_due { Some(now.moment) } else { quiet_since };
            let has_sections =
                !session.link.outgoing.is_empty() || !session.link.unhurried.is_empty();
            session.link.excused = self.peers.excused(peer);
            let can_wait =
                !session.link.has_news(hears, beat.health) && session.link.unhurried.is_empty();
            if let Some(mut parts) =
                session.link.take_frame(now.moment, quiet_since, hears, beat, settled)
            {
                session.link.stamped_through = synced;
                if has_sections {
                    session.link.sent_through = issued;
                }
                parts.insert(0, stamp.get_or_insert_with(|| self.gate.frame_prefix()).clone());
                out.frames.push(Frame { peer, channel: Channel::Live, parts, can_wait });
                self.counters.frames_sent += 1;
            }
        }
    }
}
