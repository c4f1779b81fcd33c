//! What the node measures of its own condition, and the [`Health`] that it makes of that.

use std::time::Duration;

use flotilla_placement::NodeState;
use flotilla_shard::Debt;
use flotilla_types::{BatchNo, Moment, Now};

use super::Host;
use super::traffic::Traffic;
use crate::checkpoint::Demand;
use crate::health::Health;
use crate::pace::Stopwatch;
use crate::pressure::{Pressure, SLOWED, Storage, THROTTLED};
use crate::quota::Quota;
use crate::report::Counters;

/// A stall this soon after another belongs to the same spell.
const SPELL_GAP: Duration = Duration::from_secs(60);
const LONGEST_PROBATION: Duration = Duration::from_secs(30);
/// How long a node slows its writers before it lets others lead.
const BACKLOG_PATIENCE: Duration = Duration::from_secs(2);

pub struct Vitals {
    pub now: Now,
    pub awake: AwakeClock,
    pub health: Health,
    pub buffers_full: bool,
    pub stopped_backlog_full: bool,
    pub traffic: Traffic,
    pub quota: Quota,
    pub routine_tick: Duration,
    pub stopwatch: Stopwatch,
    pub fetches: Fetches,
    /// On the awake clock.
    pub disk_slow_until: Moment,
    pub stalls: Stalls,
    backlog: Backlog,
    pub storage: Storage,
    /// As of the last beat.
    pub lacks_leaders: bool,
    pub pressure: Pressure,
    /// What a majority is under, at the last beat.
    pub majority_pressure: f64,
    pub told_to_retire: bool,
}

impl Vitals {
    pub fn new(now: Now, beat_interval: Duration) -> Vitals {
        Vitals {
            now,
            awake: AwakeClock::new(now.moment, beat_interval),
            health: Health::default(),
            buffers_full: false,
            stopped_backlog_full: false,
            traffic: Traffic::default(),
            quota: Quota::default(),
            routine_tick: Duration::from_secs(1),
            stopwatch: Stopwatch::default(),
            fetches: Fetches::default(),
            disk_slow_until: Moment(0),
            stalls: Stalls::default(),
            backlog: Backlog { owed: Duration::ZERO, noted_at: now.moment },
            storage: Storage {
                free_bytes: u64::MAX,
                debt: Debt::default(),
                oldest_batch: BatchNo(0),
            },
            lacks_leaders: true,
            pressure: Pressure::default(),
            majority_pressure: 0.0,
            told_to_retire: false,
        }
    }

    /// Writes to a full disk are refused, not slowed, so that those which free space get through.
    pub fn slowing_pressure(&self) -> f64 {
        if self.health.disk_low { self.pressure.backlog() } else { self.pressure.level() }
    }
}

impl Host {
    /// Weighs up memory and the disk, and starts a checkpoint if they call for one.
    pub(super) fn take_stock(&mut self, awake: Moment) {
        let total = |gauge: fn(&Counters) -> u64| {
            self.lanes.iter().map(|lane| gauge(&lane.out.counters)).sum::<u64>() as usize
        };
        let buffered_bytes = total(|it| it.buffered_bytes);
        let cached_bytes = total(|it| it.cached_bytes);
        self.entry_window.narrow_if_full(cached_bytes, || total(|it| it.replicas));
        self.vitals.stopped_backlog_full =
            total(|it| it.stopped_bytes) >= self.config.stopped_backlog_bytes();
        let unflushed_bytes = self.checkpointer.replay_bytes().max(buffered_bytes);
        self.counters.unflushed_bytes = unflushed_bytes as u64;
        self.vitals.pressure = Pressure::of(unflushed_bytes, self.vitals.storage, &self.config);
        let are_full = buffered_bytes >= self.config.congested_bytes();
        self.needs_review |=
            std::mem::replace(&mut self.vitals.buffers_full, are_full) && !are_full;

        let health = self.assess_health(awake, unflushed_bytes);
        let before = std::mem::replace(&mut self.vitals.health, health);
        self.needs_review |= health != before;
        if before.congested && !health.congested {
            // We have been dropping entries.
            self.sessions.values_mut().for_each(|session| session.link.resync());
        }
        let demand = Demand { buffered_bytes, disk_low: health.disk_low };
        let Host { config, lanes, intake, syncs, vitals, .. } = self;
        self.checkpointer.begin_if_due(vitals.now.moment, config, demand, lanes, intake, syncs);
    }

    fn assess_health(&mut self, awake: Moment, unflushed_bytes: usize) -> Health {
        let (config, was) = (&self.config, self.vitals.health);
        let disk_wait = self.syncs.longest_wait(awake).max(self.vitals.fetches.stuck_for(awake));
        if disk_wait >= config.disk_stall_after / 2 {
            self.vitals.disk_slow_until = awake + config.disk_stall_after / 2;
        }
        let disk_stalled = disk_wait >= config.disk_stall_after;
        if disk_stalled {
            self.vitals.stalls.note(awake, !was.disk_stalled);
        }
        // A stall or a full disk has moved leadership already, and has its own rule for forgiveness.
        let level = self.vitals.slowing_pressure();
        let is_slowed = level > SLOWED || was.congested;
        let owed = self.vitals.backlog.note(awake, is_slowed && !disk_stalled);
        let owes =
            |limit: Duration, owed_before: bool| owed >= limit || (owed_before && !owed.is_zero());
        let state = self.map.as_ref().and_then(|map| map.node(self.me.node)).map(|node| node.state);
        // A disk must gain a little more than it lacked, or it would flap at the threshold.
        let is_below = |bytes: u64, threshold: u64, was_below: bool| {
            bytes < threshold + if was_below { threshold / 8 } else { 0 }
        };
        let (storage, reserve_bytes) = (self.vitals.storage, config.disk_reserve_bytes);
        Health {
            retiring: self.vitals.told_to_retire
                || self.refill.is_retiring()
                || matches!(
                    state,
                    Some(NodeState::Drained | NodeState::Leaving | NodeState::Removed)
                ),
            disk_stalled,
            disk_slow: awake < self.vitals.disk_slow_until,
            disk_erratic: self.vitals.stalls.is_on_probation(awake),
            disk_low: is_below(storage.usable_bytes(), reserve_bytes, was.disk_low),
            disk_critical: is_below(storage.free_bytes, reserve_bytes / 4, was.disk_critical),
            congested: unflushed_bytes >= config.congested_bytes()
                || self.vitals.pressure.compaction >= 1.0
                || self.syncs.unsynced_bytes >= config.unsynced_bytes,
            catching_up: self.intake.is_active(),
            overwhelmed: owes(BACKLOG_PATIENCE, was.overwhelmed),
            falling_behind: owes(BACKLOG_PATIENCE / 8, was.falling_behind)
                || level > if was.falling_behind { THROTTLED / 2.0 } else { THROTTLED },
        }
    }

    /// The hard stop. That for want of space is judged shard by shard, by a majority.
    pub(super) fn is_backlogged(&self) -> bool {
        self.vitals.pressure.backlog() >= 1.0 || self.vitals.health.congested
    }
}

/// The latest spell of disk stalls, on the awake clock.
///
/// One stall, however long, is forgiven at once. After more, the disk must behave for twice as long
/// as the spell has lasted, or leadership would come home between every two of them.
#[derive(Default)]
pub struct Stalls {
    first_began: Option<Moment>,
    last_seen: Moment,
    probation: Duration,
}

impl Stalls {
    fn note(&mut self, awake: Moment, is_new: bool) {
        if is_new {
            self.first_began.take_if(|_| awake - self.last_seen > SPELL_GAP);
            let spell = awake - *self.first_began.get_or_insert(awake);
            self.probation = LONGEST_PROBATION.min(2 * spell);
        }
        self.last_seen = awake;
    }

    fn is_on_probation(&self, awake: Moment) -> bool {
        awake < self.last_seen + self.probation
    }
}

/// The time spent slowing writers, less a quarter of the rest. A disk can be too slow without ever
/// stalling, and each checkpoint may end the backlog for just a moment.
struct Backlog {
    owed: Duration,
    noted_at: Moment,
}

impl Backlog {
    fn note(&mut self, awake: Moment, is_backlogged: bool) -> Duration {
        let elapsed = awake - std::mem::replace(&mut self.noted_at, awake);
        self.owed = if is_backlogged {
            BACKLOG_PATIENCE.min(self.owed + elapsed)
        } else {
            self.owed.saturating_sub(elapsed / 4)
        };
        self.owed
    }
}

/// A clock that runs only while this process does.
///
/// Silence and slow syncs are measured on it. A node that was paused or starved therefore does not
/// wake up to accuse its neighbours, or its disk, of the time that it lost itself.
pub struct AwakeClock {
    last_seen: Moment,
    now: Moment,
    longest_step: Duration,
}

impl AwakeClock {
    /// The host takes a turn at least every `beat_interval`.
    pub fn new(now: Moment, beat_interval: Duration) -> AwakeClock {
        AwakeClock { last_seen: now, now, longest_step: beat_interval * 3 / 2 }
    }

    pub fn advance(&mut self, to: Moment) -> Moment {
        self.now = self.now + (to - self.last_seen).min(self.longest_step);
        self.last_seen = self.last_seen.max(to);
        self.now
    }

    pub fn now(&self) -> Moment {
        self.now
    }
}

/// The reads of the engine that replicas are waiting for. A disk can hang with no sync under way.
#[derive(Default)]
pub struct Fetches {
    open: usize,
    progress_at: Moment,
}

impl Fetches {
    pub fn begin(&mut self, count: usize, awake: Moment) {
        if self.open == 0 {
            self.progress_at = awake;
        }
        self.open += count;
    }

    pub fn end(&mut self, awake: Moment) {
        self.open -= 1;
        self.progress_at = awake;
    }

    /// Since any last ended, so that a long queue which moves is not taken for a stall.
    pub fn stuck_for(&self, awake: Moment) -> Duration {
        if self.open > 0 { awake - self.progress_at } else { Duration::ZERO }
    }
}
