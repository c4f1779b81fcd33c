//! Gathers the signs that set this node's leader capacity, from itself and from its neighbours' heartbeats.

use std::time::Duration;

use flotilla_types::{Awake, Moment};

use super::Supervisor;
use super::pressure::{SLOWED, THROTTLED};
use crate::Config;
use crate::api::report::Counters;
use crate::balance::{BUSY_LOAD, Capacity, Controller, Neighbours, Reason, Signs};
use crate::peers::Peer;

#[derive(Default)]
pub struct CapacityMeter {
    pub controller: Controller,
    /// The mean over the last step, or zero if that had no writes.
    pub commit: Duration,
    /// The longest that a sync, a read or most links have kept the node waiting of late. It fades,
    /// since disks that stall together never recover at the same instant.
    pub wait: Duration,
    /// Of its cores or of its busiest loop, whichever is fuller.
    pub utilisation: f64,
    /// While there is any, the node's capacity is none.
    pub trouble: Option<Reason>,
    pub links_stalled: bool,
    stall: Option<Reason>,
    pressed_for: Duration,
    /// Since when the node has refused every write.
    backlogged_since: Option<Awake>,
    /// For how long it has refused them of late. A break takes off three times its own length.
    refused_for: Duration,
    /// The writes of each heartbeat of this step, and their commit times summed.
    heartbeats: Vec<(u64, u64)>,
    sampled: Counters,
    /// On the real clock, and on the awake one.
    stepped_at: (Moment, Awake),
}

impl CapacityMeter {
    pub fn capacity(&self) -> Capacity {
        if self.trouble.is_some() { Capacity::NONE } else { self.controller.capacity }
    }
}

impl Supervisor {
    /// Call in every turn, once the node's health is known.
    pub(super) fn note_trouble(&mut self, awake: Awake) {
        let (health, limit) = (self.vitals.health, self.config.disk_stall_after);
        let is_backlogged = self.is_backlogged();
        let have_others_room = self.vitals.majority_pressure < THROTTLED;
        let meter = &mut self.vitals.meter;
        meter.backlogged_since = is_backlogged.then(|| meter.backlogged_since.unwrap_or(awake));
        // A shorter backlog is only a checkpoint that is late, unless the node has no other load left to shed.
        let is_spared = health.keeps_room && health.catching_up;
        let is_stuck = meter.backlogged_since.is_some_and(|since| awake - since >= 2 * limit)
            || (meter.refused_for >= 2 * limit || is_backlogged && is_spared) && have_others_room;
        let stall = match health.disk_stalled {
            _ if meter.links_stalled => Some(Reason::LinksStalled),
            true if self.vitals.fetches.stuck_for(awake) >= limit => Some(Reason::ReadsStalled),
            true => Some(Reason::SyncsStalled),
            false => None,
        };
        meter.stall = meter.stall.or(stall);
        let trouble = (stall.or(is_stuck.then_some(Reason::StoragePressure)))
            .or(health.retiring.then_some(Reason::Retiring))
            .or(health.disk_low.then_some(Reason::DiskFull));
        self.needs_review |= std::mem::replace(&mut meter.trouble, trouble) != trouble;
    }

    /// Call at every heartbeat.
    pub(super) fn measure_capacity(&mut self, counters: Counters, awake: Awake) {
        let lag = self.peers.judge_progress(awake, &self.config);
        let wait = lag.max(self.disk_wait(awake));
        let health = self.vitals.health;
        let is_pressed = self.vitals.slowing_pressure() > SLOWED || health.congested;
        let (meter, step) = (&mut self.vitals.meter, self.config.heartbeat_interval);
        meter.refused_for = match meter.backlogged_since {
            Some(_) => (meter.refused_for + step).min(3 * self.config.disk_stall_after),
            None => meter.refused_for.saturating_sub(3 * step),
        };
        if lag >= self.config.suspect_after {
            meter.stall = Some(Reason::LinksStalled);
        }
        // Its followers act first. By now their heartbeats would show if they were just as slow.
        meter.links_stalled = lag >= 2 * self.config.suspect_after;
        let waited = meter.wait;
        meter.wait = wait.max(waited * 3 / 4);
        self.needs_review |= self.config.is_prompt(waited) != self.config.is_prompt(meter.wait);
        // A disk that was stalled already may have hung by now. Look again after 4 s, 8 s and so on.
        let doublings = |wait: Duration| (wait.as_secs() / 4).checked_ilog2();
        self.needs_review |= health.disk_stalled && doublings(meter.wait) > doublings(waited);
        meter.pressed_for +=
            self.config.heartbeat_interval * u32::from(is_pressed && !health.disk_stalled);
        let before = std::mem::replace(&mut meter.sampled, counters);
        let heartbeat =
            (counters.writes - before.writes, counters.commit_micros - before.commit_micros);
        meter.heartbeats.extend(Some(heartbeat).filter(|&(writes, _)| writes > 0));
        // Not on the awake clock, which hardly runs on a node that is starved.
        let elapsed = self.vitals.now.moment - meter.stepped_at.0;
        if elapsed < Controller::STEP {
            return;
        }
        let is_starved = awake - meter.stepped_at.1 < elapsed * 3 / 4;
        let was_pressed = std::mem::take(&mut meter.pressed_for) >= Controller::STEP / 4;
        meter.stepped_at = (self.vitals.now.moment, awake);
        let mut heartbeats = std::mem::take(&mut meter.heartbeats);
        heartbeats.sort_by_key(|&(writes, micros)| micros / writes);
        // With a node down, some shards wait for their one follower. Those writes end in bursts, and
        // are not this node's fault.
        if self.peers.is_any_down(&self.neighbours) {
            heartbeats.truncate(heartbeats.len().div_ceil(2));
        }
        let (writes, micros) =
            heartbeats.iter().fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        meter.commit = Duration::from_micros(micros / writes.max(1));
        let signs = Signs {
            writes: writes as u32,
            commit: if self.config.yield_when_slow { meter.commit } else { Duration::ZERO },
            strain: was_pressed
                .then_some(Reason::StoragePressure)
                .or(is_starved.then_some(Reason::Starved)),
            stall: meter.stall.take(),
        };
        let had_some = meter.controller.capacity > Capacity::NONE;
        meter.controller.step(signs, neighbours(self.peers.all_heard(), &self.config));
        // Until then a shard leaves only when it is used.
        self.needs_review |= had_some && meter.controller.capacity == Capacity::NONE;
    }
}

fn neighbours<'a>(peers: impl Iterator<Item = &'a Peer>, config: &Config) -> Neighbours {
    let peers: Vec<_> = peers.filter(|it| !it.heartbeat.health.retiring).collect();
    let median = |figure: &dyn Fn(&Peer) -> Option<u64>| {
        let mut known: Vec<_> = peers.iter().filter_map(|it| figure(it)).collect();
        known.sort_unstable();
        known.get(known.len() / 2).copied()
    };
    // One that has shed its load looks quick and idle, and would not be with ours.
    let is_full = |it: &Peer| {
        it.heartbeat.capacity < Capacity(12) || f64::from(it.heartbeat.pressure) > 100.0 * THROTTLED
    };
    let utilisation =
        median(&|it| Some(if is_full(it) { 100 } else { it.heartbeat.utilisation.into() }));
    Neighbours {
        commit: median(&|it| Some(it.heartbeat.commit.as_micros() as u64).filter(|&it| it > 0))
            .map(Duration::from_micros),
        utilisation: utilisation.map_or(1.0, |it| it as f64 / 100.0),
        are_prompt: median(&|it| Some((!config.is_prompt(it.heartbeat.wait)).into())) == Some(0),
        are_busy: median(&|it| Some(it.heartbeat.load)) >= Some(BUSY_LOAD / 5),
    }
}
