//! What the node measures of its own condition, and the [`Health`] that it makes of that.

use std::time::Duration;

use flotilla_placement::NodeState;
use flotilla_shard::Debt;
use flotilla_types::{Awake, BatchNo, Moment, Now, Unpaused};

use super::Supervisor;
use super::capacity::CapacityMeter;
use super::checkpoint::Demand;
use super::pressure::{Pressure, Storage, THROTTLED};
use super::traffic::Traffic;
use crate::api::report::Counters;
use crate::format::frame::Urgency;
use crate::format::health::Health;
use crate::replica::ration::Ration;

/// How long a node counts as ailing after the last sign of it.
const AILING_TIME: Duration = Duration::from_millis(2500);
/// For how long after a hold-up lesser reads are such a sign. A disk that is merely busy has them for ever.
const RELAPSE_TIME: Duration = Duration::from_secs(20);

pub struct Vitals {
    pub now: Now,
    pub awake: AwakeClock,
    /// The sum of the pauses in which it missed a heartbeat, whereas the awake clock misses every delay.
    pub paused_for: Duration,
    pub health: Health,
    pub buffers_full: bool,
    pub stopped_backlog_full: bool,
    pub log_congested: bool,
    pub ahead_id_bytes: usize,
    pub read_backlog_share_bytes: Option<usize>,
    pub replay_share_bytes: usize,
    pub spare_bytes: usize,
    pub ration: Ration,
    pub traffic: Traffic,
    pub even_share: f64,
    pub leaderless: u32,
    pub leaders: u64,
    pub routine_tick: Duration,
    pub meter: CapacityMeter,
    pub fetches: Fetches,
    pub reads_held_up_at: Awake,
    pub reads_ail_until: Awake,
    pub syncs_ail_until: Awake,
    pub storage: Storage,
    /// The catch-up that has arrived since that was measured.
    pub unmeasured_bytes: u64,
    /// All that had arrived when the disk last had room for it.
    received_with_room_bytes: u64,
    /// As of the last heartbeat.
    pub lacks_leaders: bool,
    pub pressure: Pressure,
    /// What a majority is under, at the last heartbeat.
    pub majority_pressure: f64,
    pub told_to_retire: bool,
    pub stop_reserved_until: Moment,
}

impl Vitals {
    pub fn unpaused(&self) -> Unpaused {
        Unpaused((self.now.steady - self.paused_for).0)
    }

    pub fn note_hold_up(&mut self, awake: Awake) {
        (self.reads_held_up_at, self.reads_ail_until) = (awake, awake + AILING_TIME);
    }

    pub fn new(now: Now, heartbeat_interval: Duration) -> Vitals {
        Vitals {
            now,
            awake: AwakeClock::new(now.moment, heartbeat_interval),
            paused_for: Duration::ZERO,
            health: Health::default(),
            buffers_full: false,
            stopped_backlog_full: false,
            log_congested: false,
            ahead_id_bytes: 0,
            read_backlog_share_bytes: None,
            replay_share_bytes: 0,
            spare_bytes: usize::MAX,
            ration: Ration::new(now.moment),
            traffic: Traffic::default(),
            even_share: 0.0,
            leaderless: 0,
            leaders: 0,
            routine_tick: Duration::from_secs(1),
            meter: CapacityMeter::default(),
            fetches: Fetches::default(),
            reads_held_up_at: Awake(0),
            reads_ail_until: Awake(0),
            syncs_ail_until: Awake(0),
            storage: Storage {
                damage_count: 0,
                free_bytes: u64::MAX,
                debt: Debt::default(),
                oldest_batch: BatchNo(0),
                wal_cap_bytes: u64::MAX,
            },
            unmeasured_bytes: 0,
            received_with_room_bytes: 0,
            lacks_leaders: true,
            pressure: Pressure::default(),
            majority_pressure: 0.0,
            told_to_retire: false,
            stop_reserved_until: Moment(0),
        }
    }

    /// Writes to a full disk are refused, not slowed, so that those which free space get through.
    pub fn slowing_pressure(&self) -> f64 {
        if self.health.disk_low { self.pressure.backlog() } else { self.pressure.level() }
    }
}

impl Supervisor {
    /// Weighs up memory and the disk, and starts a checkpoint if they call for one.
    pub(super) fn take_stock(&mut self, awake: Awake) {
        let total = |gauge: fn(&Counters) -> u64| self.desks.total(gauge);
        let buffered_bytes = total(|it| it.buffered_bytes);
        let cached_bytes = total(|it| it.cached_bytes);
        self.entry_window.narrow_if_full(cached_bytes, || total(|it| it.replicas));
        self.vitals.stopped_backlog_full =
            total(|it| it.stopped_bytes) >= self.config.stopped_backlog_bytes();
        self.vitals.ahead_id_bytes = total(|it| it.ahead_id_bytes);
        let most_bytes = self.config.read_backlog_bytes();
        self.vitals.read_backlog_share_bytes = (total(|it| it.read_backlog_bytes) >= most_bytes)
            .then(|| most_bytes / total(|it| it.replicas));
        let room = self.config.checkpoint_bytes.saturating_sub(total(|it| it.replay_read_bytes));
        // The first to come leave some for the next.
        self.vitals.replay_share_bytes = room / total(|it| it.replaying).max(4);
        let unflushed_bytes = self.checkpointer.replay_bytes().max(buffered_bytes);
        self.counters.unflushed_bytes = unflushed_bytes as u64;
        self.vitals.pressure = Pressure::of(unflushed_bytes, self.vitals.storage, &self.config);
        let are_full = buffered_bytes >= self.config.congested_bytes();
        if std::mem::replace(&mut self.vitals.buffers_full, are_full) && !are_full {
            (self.needs_review, self.reviews.is_urgent) = (true, true);
        }
        self.vitals.ration.settle(self.vitals.now.moment);

        self.note_ailments(awake);
        self.vitals.log_congested = unflushed_bytes >= self.config.congested_bytes()
            || self.syncs.unsynced_bytes >= self.config.unsynced_bytes;
        let health = self.assess_health(awake);
        let before = std::mem::replace(&mut self.vitals.health, health);
        self.needs_review |= health.calls_for_review(before);
        self.note_trouble(awake);
        if before.congested && !health.congested {
            // We have been dropping entries.
            self.sessions.values_mut().for_each(|session| session.link.resync());
        }
        let demand = Demand {
            buffered_bytes,
            disk_low: health.disk_low,
            has_unsaved_lenders: self.retention.is_unsaved(),
        };
        let Supervisor { config, desks, intake, syncs, vitals, .. } = self;
        self.checkpointer.begin_if_due(vitals.now.moment, config, demand, desks, intake, syncs);
    }

    /// Once a node ails, a lesser wait shows that it still does.
    fn note_ailments(&mut self, awake: Awake) {
        let (read, sync) = (self.vitals.fetches.stuck_for(awake), self.syncs.longest_wait(awake));
        let (was, limit) = (self.vitals.health, self.config.disk_stall_after);
        let is_recent = was.reads_ail && awake < self.vitals.reads_held_up_at + RELAPSE_TIME;
        if read >= limit {
            self.vitals.note_hold_up(awake);
        } else if is_recent && read >= limit / 8 {
            self.vitals.reads_ail_until = awake + AILING_TIME;
        }
        if sync >= if was.syncs_ail { limit } else { 2 * limit } {
            self.vitals.syncs_ail_until = awake + AILING_TIME;
        }
    }

    pub(super) fn is_about_to_stop(&self) -> bool {
        self.vitals.told_to_retire
            || self.vitals.now.moment < self.vitals.stop_reserved_until
            || self.refill.is_retiring()
    }

    fn assess_health(&self, awake: Awake) -> Health {
        let (config, was) = (&self.config, self.vitals.health);
        let state = self.map.as_ref().and_then(|map| map.node(self.me.node)).map(|node| node.state);
        // A disk must gain a little more than it lacked, or it would flap at the threshold.
        let is_below = |bytes: u64, threshold: u64, was_below: bool| {
            bytes < threshold + if was_below { threshold / 8 } else { 0 }
        };
        let (storage, reserve_bytes) = (self.vitals.storage, config.disk_reserve_bytes);
        let pressure = self.vitals.pressure;
        Health {
            retiring: self.is_about_to_stop()
                || matches!(
                    state,
                    Some(NodeState::Drained | NodeState::Leaving | NodeState::Removed)
                ),
            disk_stalled: self.disk_wait(awake) >= config.disk_stall_after,
            disk_low: is_below(storage.usable_bytes(), reserve_bytes, was.disk_low),
            disk_very_low: is_below(storage.usable_bytes(), reserve_bytes / 2, was.disk_very_low),
            disk_critical: is_below(
                storage.free_bytes,
                config.critical_disk_bytes(),
                was.disk_critical,
            ),
            congested: self.vitals.log_congested || self.vitals.pressure.compaction >= 1.0,
            keeps_room: (pressure.checkpoints > 0.0 || pressure.compaction > THROTTLED)
                && (was.keeps_room || config.is_slow_sync(self.syncs.usual_wait))
                // A debt outlasts many syncs, so a disk that is only rather slow cannot pay it off either.
                || pressure.compaction > THROTTLED && config.is_slow_sync(4 * self.syncs.usual_wait),
            catching_up: self.intake.is_active() || awake < self.vitals.fetches.backlog_until,
            reads_ail: awake < self.vitals.reads_ail_until,
            syncs_ail: awake < self.vitals.syncs_ail_until,
        }
    }

    /// An idle node measures its disk once a second, and a refill can fill it in less.
    fn free_bytes(&self) -> u64 {
        self.vitals.storage.free_bytes.saturating_sub(self.vitals.unmeasured_bytes)
    }

    pub(super) fn has_disk_room_for_catch_up(&self) -> bool {
        !self.vitals.health.disk_critical && self.free_bytes() >= self.config.critical_disk_bytes()
    }

    /// The least urgent catch-up that may use the disk. Without room, only shards that are down until then get
    /// any, and no more than a quarter of what stays free. Those that lack more are rebased.
    pub(super) fn least_urgency_for_disk(&mut self) -> Option<Urgency> {
        let received_bytes = self.counters.catch_up_bytes_received;
        if self.has_disk_room_for_catch_up() {
            self.vitals.received_with_room_bytes = received_bytes;
            return Some(Urgency::Spare);
        }
        let spent_bytes = received_bytes - self.vitals.received_with_room_bytes;
        let fits = spent_bytes + self.config.chunk_bytes() as u64 <= self.free_bytes() / 4;
        fits.then_some(Urgency::Stalled)
    }

    /// One large append can spend all of the reserve. A vote and an empty entry fit until the log is full.
    pub(super) fn log_reserve_bytes(&self) -> usize {
        let (config, reserve_bytes) = (&self.config, self.config.checkpoint_bytes / 2);
        let is_left = (self.counters.unflushed_bytes as usize)
            < config.congested_bytes() + reserve_bytes
            && self.syncs.unsynced_bytes < config.unsynced_bytes + reserve_bytes;
        match is_left {
            true => usize::MAX,
            false if self.is_log_full() => 0,
            false => flotilla_wal::footprint(0),
        }
    }

    pub(super) fn is_log_full(&self) -> bool {
        let full_bytes = self.config.full_log_bytes(self.vitals.storage.wal_cap_bytes);
        self.checkpointer.replay_bytes() as u64 >= full_bytes
    }

    pub(super) fn disk_wait(&self, awake: Awake) -> Duration {
        self.syncs.longest_wait(awake).max(self.vitals.fetches.stuck_for(awake))
    }

    /// The hard stop. That for want of space is judged shard by shard, by a majority.
    pub(super) fn is_backlogged(&self) -> bool {
        self.vitals.pressure.backlog() >= 1.0 || self.vitals.health.congested
    }
}

/// A clock that runs only while this process does.
///
/// Silence and slow syncs are measured on it. A node that was paused or starved therefore does not
/// wake up to accuse its neighbours, or its disk, of the time that it lost itself.
pub struct AwakeClock {
    last_seen: Moment,
    now: Awake,
    longest_step: Duration,
}

impl AwakeClock {
    /// The host takes a turn at least every `heartbeat_interval`.
    pub fn new(now: Moment, heartbeat_interval: Duration) -> AwakeClock {
        AwakeClock { last_seen: now, now: Awake(now.0), longest_step: heartbeat_interval * 3 / 2 }
    }

    pub fn advance(&mut self, to: Moment) -> Awake {
        self.now = self.now + (to - self.last_seen).min(self.longest_step);
        self.last_seen = self.last_seen.max(to);
        self.now
    }

    pub fn now(&self) -> Awake {
        self.now
    }
}

/// The reads of the engine that replicas are waiting for. A disk can hang with no sync under way.
#[derive(Default)]
pub struct Fetches {
    open: usize,
    progress_at: Awake,
    /// Some replica had a long backlog when it last read, and may have until then.
    pub backlog_until: Awake,
}

impl Fetches {
    pub fn begin(&mut self, count: usize, awake: Awake) {
        if self.open == 0 {
            self.progress_at = awake;
        }
        self.open += count;
    }

    pub fn end(&mut self, awake: Awake) {
        self.open -= 1;
        self.progress_at = awake;
    }

    /// Since any last ended, so that a long queue which moves is not taken for a stall.
    pub fn stuck_for(&self, awake: Awake) -> Duration {
        if self.open > 0 { awake - self.progress_at } else { Duration::ZERO }
    }
}
