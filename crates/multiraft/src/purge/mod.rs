//! Takes the bytes of whatever has been removed out of a node's files. docs/internals/purging.md says why
//! these steps are enough.
//!
//! ```text
//! Idle ─► CatchingUp ─► LeavingLog ─► Checkpointing ─► Sifting ─► DeletingLog ─► Idle
//!         each replica applies all that was committed when the round began
//!                       the WAL goes on in files that never held older batches
//!                                     the engine learns of the removals, and no replay needs the old files
//!                                                      the engine rewrites what holds garbage
//! ```
//!
//! The driver runs a [`Purger`] beside the host, which it knows only by reports and orders.

mod horizon;

use std::fmt;
use std::time::Duration;

use flotilla_shard::Engine;
use flotilla_types::{Moment, Now, ShardId, WallTime};

pub use self::horizon::Horizon;
use crate::{Counters, Input, Order, PurgeOrder, PurgeReport, ReplicaOrder, Report};

/// Replicas that are told to catch up in one step, if there is time for so few.
const ORDERS_PER_STEP: usize = 512;
const STEP_INTERVAL: Duration = Duration::from_millis(100);
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// How long a round that was asked for waits for its replicas, before it purges what it can without them.
const HURRIED_PATIENCE: Duration = Duration::from_secs(10);
/// The longest pause before replicas that are behind ask again.
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// How long the old log stays for a follower that is being fed, which would otherwise need snapshots.
const FEED_PATIENCE: Duration = Duration::from_secs(30);
/// A step whose work does not grow with the data counts as held up after this long.
const DISK_PATIENCE: Duration = Duration::from_secs(30);

/// What a node stores.
pub struct Files<'a> {
    pub engine: &'a dyn Engine,
    pub log: &'a flotilla_wal::Purger,
    pub has_set_aside: bool,
}

/// Why a node keeps bytes that may have been removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holdup {
    /// They may lack a removal, or be their shard's last copy.
    Replicas {
        count: usize,
        first: ShardId,
    },
    Damage,
    SetAside,
    Recovery,
    Snapshots,
    Disk,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PurgeStatus {
    /// Nothing that was removed before this is in the node's files.
    pub through: Option<WallTime>,
    /// For how long past the limit it may have held some bytes.
    pub overdue: Duration,
    pub holdup: Option<Holdup>,
    /// What the round is waiting for, in words. Empty between rounds.
    pub step: &'static str,
}

impl PurgeStatus {
    /// Why it keeps bytes, if it is held up or late.
    pub fn reason(&self) -> Option<String> {
        let step = if self.step.is_empty() {
            "its last purge ended late, or met snapshots"
        } else {
            self.step
        };
        let lateness = || (!self.overdue.is_zero()).then(|| step.into());
        self.holdup.map(|it| it.to_string()).or_else(lateness)
    }
}

pub struct Purger {
    erase_within: Duration,
    /// Rounds count on from a random number, so that no other process's ticket or answer passes for ours.
    before_first: u64,
    begun: u64,
    wanted: u64,
    round: Option<Round>,
    /// The last round that left nothing behind, and what had happened by then.
    clean: Option<(u64, Changes)>,
    /// A round that cannot finish purges what it can, but no more often than whole rounds would.
    next_partial_at: Moment,
    next_round_at: Moment,
    /// A round is due by then, whatever the wall clock does.
    due_at: Moment,
    holdup: Option<Holdup>,
    /// How many rounds in a row have kept what they could not judge, because of damage.
    blind_rounds: u32,
    is_disk_stalled: bool,
    /// It is taken to, until a step has shown otherwise.
    has_set_aside: bool,
}

struct Round {
    stage: Stage,
    stage_began: Moment,
    is_hurried: bool,
    /// It has gone on in spite of a holdup, so it keeps the old log and proves nothing.
    is_partial: bool,
    changes: Changes,
}

enum Stage {
    CatchingUp {
        to_order: Vec<ShardId>,
        look_at: Moment,
        looks: u32,
    },
    /// The counters of the report that showed it are older than its replicas, so it takes another.
    CaughtUp,
    LeavingLog,
    Checkpointing,
    Sifting,
    DeletingLog,
}

impl Stage {
    fn in_words(&self) -> &'static str {
        match self {
            Stage::CatchingUp { .. } | Stage::CaughtUp => {
                "it is checking that each replica is up to date"
            }
            Stage::LeavingLog => "its log is moving to new files",
            Stage::Checkpointing => "it is writing a checkpoint",
            Stage::Sifting => "it is rewriting its data, or a scrub or a copy still reads the old",
            Stage::DeletingLog => "it is deleting its old log",
        }
    }
}

/// Stays the same for as long as nothing can have become garbage.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Changes {
    counts: [u64; 4],
    snapshots: u64,
}

impl Changes {
    fn of(Report { counters, condition, .. }: &Report) -> Changes {
        let counts = [
            counters.entries_applied,
            counters.replicas,
            counters.rebases,
            counters.departed_deleted,
        ];
        Changes { counts, snapshots: condition.purge.snapshots_begun }
    }
}

impl Purger {
    pub fn new(erase_within: Duration, random: u32) -> Purger {
        let before_first = u64::from(random) << 20;
        Purger {
            erase_within,
            before_first,
            begun: before_first,
            wanted: before_first,
            round: None,
            clean: None,
            next_partial_at: Moment(0),
            next_round_at: Moment(0),
            due_at: Moment::NEVER,
            holdup: None,
            blind_rounds: 0,
            is_disk_stalled: false,
            has_set_aside: true,
        }
    }

    pub fn status(&self, now: WallTime, host: &PurgeReport) -> PurgeStatus {
        let disk = self.is_disk_stalled.then_some(Holdup::Disk);
        let Horizon { time, is_proved } = host.horizon;
        PurgeStatus {
            through: (is_proved && !self.has_set_aside).then_some(time),
            overdue: (now - time).saturating_sub(self.erase_within),
            holdup: disk.or(self.holdup).or((self.blind_rounds > 0).then_some(Holdup::Damage)),
            step: self.round.as_ref().map_or("", |it| it.stage.in_words()),
        }
    }

    /// Asks that all that has been removed so far leave the files now. Returns a ticket, and whether that
    /// has been done. Ask again with the ticket, or begin with 0.
    ///
    /// A snapshot may still be on its way. So once every node is done, give each [`PurgeOrder::Seal`] and
    /// ask it once more.
    pub fn ask(&mut self, ticket: u64, host: &PurgeReport) -> (u64, bool) {
        if (self.before_first + 1..=self.wanted).contains(&ticket) {
            match self.clean.filter(|&(round, _)| round >= ticket) {
                None => return (ticket, false),
                Some((_, then)) if then.snapshots == host.snapshots_begun => return (ticket, true),
                // A snapshot may have brought some of it back.
                Some(_) => {}
            }
        }
        (self.wanted, self.next_partial_at) = (self.begun + 1, Moment(0));
        self.next_round_at = Moment(0);
        // Any other ends soon, and would never end if calls kept coming.
        let is_held = self.holdup.is_some();
        self.round.take_if(|round| !round.is_hurried || is_held && !round.is_partial);
        (self.wanted, false)
    }

    /// Whether the next step needs a report that the replicas have been added to.
    pub fn wants_replicas(&self, now: Moment) -> bool {
        matches!(
            self.round.as_ref().map(|it| &it.stage),
            Some(Stage::CatchingUp { to_order, look_at, .. }) if to_order.is_empty() && *look_at <= now
        )
    }

    /// How soon to take the next step.
    pub fn interval(&self) -> Duration {
        if self.round.is_some() || self.is_asked() { STEP_INTERVAL } else { IDLE_INTERVAL }
    }

    /// Never waits. The host must take the inputs before it makes the next `report`.
    pub fn step(
        &mut self,
        now: Now,
        report: &Report,
        has_replicas: bool,
        files: &Files,
    ) -> Vec<Input> {
        let mut inputs = Vec::new();
        self.round = match self.round.take() {
            Some(round) => self.advance(round, now, report, has_replicas, files, &mut inputs),
            None => self.begin_if_due(now, &report.condition.purge, &mut inputs),
        };
        self.has_set_aside = files.has_set_aside;
        self.is_disk_stalled = self.round.as_ref().is_some_and(|it| {
            matches!(it.stage, Stage::LeavingLog | Stage::Checkpointing)
                && now.moment - it.stage_began >= DISK_PATIENCE
        });
        self.due_at = self.due_at.min(now.moment + self.sixths(4));
        inputs
    }

    fn is_asked(&self) -> bool {
        self.wanted > self.clean.map_or(self.before_first, |(round, _)| round)
    }

    /// A round begins when two thirds of the time are gone, and aims to end with a sixth to spare.
    fn sixths(&self, count: u32) -> Duration {
        self.erase_within / 6 * count
    }

    /// All are given within a quarter of the time that a round has.
    fn orders_per_step(&self, replicas: u64) -> usize {
        let steps = (self.sixths(2) / 4).div_duration_f64(STEP_INTERVAL) as u64;
        ORDERS_PER_STEP.max(replicas.div_ceil(steps.max(1)) as usize)
    }

    fn begin_if_due(
        &mut self,
        now: Now,
        host: &PurgeReport,
        inputs: &mut Vec<Input>,
    ) -> Option<Round> {
        let is_hurried = self.is_asked() && !host.is_receiving_snapshots;
        if self.is_asked() && !is_hurried {
            self.holdup = Some(Holdup::Snapshots);
        }
        let is_due = is_hurried
            || host.horizon.time + self.sixths(4) <= now.wall
            || self.due_at <= now.moment;
        (is_due && self.next_round_at <= now.moment).then_some(())?;
        (self.begun, self.due_at) = (self.begun + 1, now.moment + self.sixths(4));
        inputs.push(Input::Purge(PurgeOrder::Begin { round: self.begun }));
        Some(Round {
            stage: Stage::CatchingUp { to_order: Vec::new(), look_at: now.moment, looks: 0 },
            stage_began: now.moment,
            is_hurried,
            is_partial: false,
            changes: Changes::default(),
        })
    }

    /// Returns the round unless it has ended.
    fn advance(
        &mut self,
        mut round: Round,
        now: Now,
        report: &Report,
        has_replicas: bool,
        files: &Files,
        inputs: &mut Vec<Input>,
    ) -> Option<Round> {
        let (host, waited) = (&report.condition.purge, now.moment - round.stage_began);
        round.stage = match &mut round.stage {
            Stage::CatchingUp { to_order, look_at, .. } if !to_order.is_empty() => {
                let order = Order::Replica(ReplicaOrder::CatchUp { round: self.begun });
                let count = self.orders_per_step(report.counters.replicas);
                let some = to_order.drain(to_order.len().saturating_sub(count)..);
                inputs.extend(some.map(|shard| Input::Order(shard, order)));
                *look_at = now.moment + (waited / 4).min(LONGEST_PAUSE);
                return Some(round);
            }
            Stage::CatchingUp { to_order, look_at, looks } if has_replicas => {
                *to_order = report.not_caught_up.clone();
                (*look_at, *looks) = (now.moment + (waited / 4).min(LONGEST_PAUSE), *looks + 1);
                let behind = to_order.iter().min();
                let behind = behind.map(|&first| Holdup::Replicas { count: to_order.len(), first });
                let holdup = behind.or_else(|| last_copies(report, files));
                // Every replica is behind until its peers have had time to answer.
                let is_early = *looks < 3 || waited < IDLE_INTERVAL;
                self.holdup = holdup.and(if is_early { self.holdup } else { holdup });
                let patience = if round.is_hurried { HURRIED_PATIENCE } else { self.sixths(1) / 4 };
                // A set of snapshots may need them, and they go by themselves.
                let stay = (self.sixths(1) / 2).saturating_sub(HURRIED_PATIENCE);
                if round.is_hurried || waited >= stay {
                    to_order.extend(&report.departed_behind);
                }
                if holdup.is_none() && report.departed_behind.is_empty() {
                    inputs.push(Input::Purge(PurgeOrder::CaughtUp));
                } else if holdup.is_some()
                    && !is_early
                    && waited >= patience
                    && self.next_partial_at <= now.moment
                {
                    (round.is_partial, self.next_partial_at) = (true, now.moment + self.sixths(4));
                } else {
                    return Some(round);
                }
                Stage::CaughtUp
            }
            Stage::CaughtUp => {
                round.changes = Changes::of(report);
                if self.clean.is_some_and(|(_, then)| then == round.changes) {
                    return self.end(&round, now, host, inputs);
                }
                files.log.begin();
                Stage::LeavingLog
            }
            Stage::LeavingLog if files.log.has_moved_on() => {
                inputs.push(Input::Purge(PurgeOrder::Checkpoint));
                Stage::Checkpointing
            }
            // Under a tight cap it needs room to move on.
            Stage::LeavingLog if host.is_checkpointed && waited >= IDLE_INTERVAL => {
                inputs.push(Input::Purge(PurgeOrder::Checkpoint));
                Stage::LeavingLog
            }
            Stage::Checkpointing if host.is_checkpointed => {
                let time_left = host.horizon.time + self.sixths(5) - now.wall;
                files.engine.purge(if round.is_hurried { Duration::ZERO } else { time_left });
                Stage::Sifting
            }
            Stage::Sifting if !files.engine.is_purging() => {
                let is_blind = files.engine.has_kept_unjudged();
                self.blind_rounds = if is_blind { self.blind_rounds + 1 } else { 0 };
                if is_blind {
                    (round.is_partial, self.holdup) = (true, Some(Holdup::Damage));
                }
                Stage::DeletingLog
            }
            Stage::DeletingLog => {
                if let Some(holdup) = last_copies(report, files).filter(|_| !round.is_partial) {
                    (round.is_partial, self.holdup) = (true, Some(holdup));
                }
                if round.is_partial || files.log.is_done() {
                    return self.end(&round, now, host, inputs);
                }
                if !host.is_feeding || waited >= FEED_PATIENCE.min(self.sixths(1) / 2) {
                    files.log.stop_wanting_old_files();
                }
                return Some(round);
            }
            _ => return Some(round),
        };
        Some(Round { stage_began: now.moment, ..round })
    }

    fn end(
        &mut self,
        round: &Round,
        now: Now,
        host: &PurgeReport,
        inputs: &mut Vec<Input>,
    ) -> Option<Round> {
        if !round.is_partial {
            inputs.push(Input::Purge(PurgeOrder::Finish));
        }
        if round.is_partial || host.has_met_snapshots {
            // The next may be due at once, and fare no better.
            let pause = if self.is_asked() { IDLE_INTERVAL } else { self.sixths(1) / 4 };
            // Each reads all the data, and damage that no peer can repair lasts.
            let doublings = self.blind_rounds.saturating_sub(1).min(16);
            self.next_round_at = now.moment + self.sixths(4).min(pause * (1 << doublings));
        } else {
            self.clean = Some((self.begun, round.changes));
        }
        None
    }
}

/// Why the files may hold what no other node does.
fn last_copies(report: &Report, files: &Files) -> Option<Holdup> {
    let Counters { stopped, log_only, quarantined, .. } = report.counters;
    [
        (report.condition.purge.keeps_log_for_recovery, Holdup::Recovery),
        (stopped + log_only + quarantined > 0 || report.condition.damaged, Holdup::Damage),
        (files.has_set_aside, Holdup::SetAside),
    ]
    .into_iter()
    .find_map(|(holds, holdup)| holds.then_some(holdup))
}

impl fmt::Display for Holdup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Holdup::Replicas { count, first } => {
                match first {
                    ShardId::DIRECTORY => write!(f, "its replica of the directory")?,
                    shard => write!(f, "its replica of shard {shard}")?,
                }
                write!(f, " is behind, stopped, in quarantine or without a majority")?;
                if count > 1 { write!(f, ", and so are {} more", count - 1) } else { Ok(()) }
            }
            Holdup::Damage => write!(f, "some of its replicas have yet to be repaired"),
            Holdup::Disk => write!(f, "its disk is hung, or very slow"),
            Holdup::SetAside => write!(f, "it keeps files in set-aside/ or given-up/"),
            Holdup::Recovery => write!(f, "it keeps its log for a recovery"),
            Holdup::Snapshots => write!(f, "it is receiving snapshots"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_replicas_are_hurried_only_if_the_limit_is_short() {
        let per_step =
            |seconds| Purger::new(Duration::from_secs(seconds), 0).orders_per_step(40_000);
        assert_eq!([15, 86_400].map(per_step), [3334, ORDERS_PER_STEP]);
    }
}
