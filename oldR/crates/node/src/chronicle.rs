//! Tells the operator's log what happens to the node as a whole.
//!
//! No replica logs anything. This compares the host's status with the one before, and reports
//! *episodes*: a line when trouble begins, a reminder now and then, and a line when it is over. So
//! a failover of 130 groups, or of 13,000, takes the same few lines as a failover of one.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use flotilla_multiraft::{Condition, Counters, Duplicate, Reason};
use flotilla_types::NodeId;
use tracing::field::display;
use tracing::{error, info, warn};

use crate::host::Status;
use crate::limits::refusals::Refusals;

/// An episode is over after this long without a sign of it, so what flaps is one episode.
const CALM: Duration = Duration::from_secs(2);
const REMINDER: Duration = Duration::from_secs(30);
/// Neighbours that come or go within this time share a line.
const ROLL_CALL: Duration = Duration::from_millis(500);
/// An election takes less, and is no cause for a warning.
const LEADERLESS_GRACE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Chronicle {
    before: Totals,
    peers_up: BTreeSet<NodeId>,
    roll_call_at: Option<Instant>,
    leaderless_since: Option<Instant>,
    leaderless: Episode,
    elections: Episode,
    catch_up: Episode,
    disk_full: Episode,
    disk_stalled: Episode,
    damaged: Episode,
    stopped: Episode,
    log_only: Episode,
    slow: Episode,
    overload: Episode,
    duplicate: Episode,
}

#[derive(Clone, Copy, Default)]
struct Totals {
    host: Counters,
    refusals: Refusals,
}

impl Chronicle {
    pub fn observe(&mut self, now: Instant, status: &Status, refusals: Refusals) {
        self.call_the_roll(now, status);
        self.watch_leadership(now, &status.counters);
        self.watch_catch_up(now, status);
        self.watch_disk(now, status);
        self.watch_damage(now, status);
        self.watch_admission(now, refusals);
        self.watch_capacity(now, &status.condition);
        self.watch_duplicates(now, status.condition.duplicate);
        if status.counters.scrub_mismatches > self.before.host.scrub_mismatches {
            error!("a scrub found that a shard's replicas differ");
        }
        self.before = Totals { host: status.counters, refusals };
    }

    fn call_the_roll(&mut self, now: Instant, status: &Status) {
        if self.roll_call_at.is_some_and(|at| now < at) {
            return;
        }
        self.roll_call_at = Some(now + ROLL_CALL);
        let was_up = std::mem::replace(&mut self.peers_up, status.neighbours_up().collect());
        let came: Vec<_> = self.peers_up.difference(&was_up).map(|node| node.0).collect();
        let went = was_up.difference(&self.peers_up).filter(|it| status.neighbours.contains(it));
        let went: Vec<_> = went.map(|node| node.0).collect();
        if !went.is_empty() {
            warn!(nodes = ?went, "peers down");
        }
        if !came.is_empty() {
            info!(nodes = ?came, "peers up");
        }
    }

    fn watch_leadership(&mut self, now: Instant, host: &Counters) {
        let Counters { elections, transfers, leaders, leaderless, .. } = *host;
        let was = &self.before.host;
        let is_moving =
            (elections, transfers, leaders) != (was.elections, was.transfers, was.leaders);
        if let Some(Turn::Lasting(from) | Turn::Ended(from, _)) =
            self.elections.step(now, is_moving, &self.before)
        {
            let elected = elections - from.host.elections;
            let handed = transfers - from.host.transfers;
            let gave_up = (from.host.leaders + elected + handed).saturating_sub(leaders);
            let reasons = host.leader_changes.since(from.host.leader_changes);
            let reasons: Vec<_> =
                reasons.map(|(it, count)| format!("{}:{count}", it.name())).collect();
            let reasons = (!reasons.is_empty()).then(|| display(reasons.join(",")));
            info!(elected, handed, gave_up, leaders, reasons, "leadership changed");
        }

        self.leaderless_since = (leaderless > 0).then(|| self.leaderless_since.unwrap_or(now));
        let is_stuck = self.leaderless_since.is_some_and(|since| now - since >= LEADERLESS_GRACE);
        match self.leaderless.step(now, is_stuck, &self.before) {
            Some(Turn::Began | Turn::Lasting(_)) => {
                warn!(shards = leaderless, "shards have no leader")
            }
            Some(Turn::Ended(..)) => info!("shards have leaders again"),
            None => {}
        }
    }

    fn watch_catch_up(&mut self, now: Instant, status: &Status) {
        let (host, left) = (&status.counters, status.condition.catch_up);
        // A short one may begin and end between two looks.
        let has_received = host.catch_up_bytes_received > self.before.host.catch_up_bytes_received;
        let turn = self.catch_up.step(now, left.is_some() || has_received, &self.before);
        let left = left.unwrap_or_default();
        let (shards_left, bytes_left) = (left.shards_left, left.bytes_left);
        match turn {
            Some(Turn::Began) => info!(shards_left, bytes_left, "catch-up began"),
            Some(Turn::Lasting(_)) => {
                info!(shards_left, bytes_left, bytes_per_s = left.bytes_per_s, "still catching up")
            }
            Some(Turn::Ended(from, seconds)) => {
                let bytes = host.catch_up_bytes_received - from.host.catch_up_bytes_received;
                let snapshots = host.snapshots_installed - from.host.snapshots_installed;
                info!(seconds, bytes, snapshots, "catch-up ended")
            }
            None => {}
        }
    }

    fn watch_disk(&mut self, now: Instant, status: &Status) {
        match self.disk_full.step(now, status.condition.disk_full, &self.before) {
            Some(Turn::Began | Turn::Lasting(_)) => {
                warn!("disk nearly full: free space is below disk_reserve")
            }
            Some(Turn::Ended(_, seconds)) => info!(seconds, "disk has room again"),
            None => {}
        }
        match self.disk_stalled.step(now, status.condition.disk_stalled, &self.before) {
            Some(Turn::Began | Turn::Lasting(_)) => warn!("disk stalled: giving leadership away"),
            Some(Turn::Ended(_, seconds)) => info!(seconds, "disk answers again"),
            None => {}
        }
    }

    fn watch_damage(&mut self, now: Instant, status: &Status) {
        if self.damaged.step(now, status.condition.damaged, &self.before).is_some() {
            error!("the state engine is damaged: the node will be refilled once it is stoppable")
        }
        let replicas = status.counters.stopped;
        match self.stopped.step(now, replicas > 0, &self.before) {
            Some(Turn::Began | Turn::Lasting(_)) => {
                error!(replicas, "replicas are stopped: they vote, but neither apply nor answer")
            }
            Some(Turn::Ended(_, seconds)) => info!(seconds, "no replica is stopped any more"),
            None => {}
        }
        let replicas = status.counters.log_only;
        match self.log_only.step(now, replicas > 0, &self.before) {
            Some(Turn::Began | Turn::Lasting(_)) => {
                warn!(replicas, "replicas are log-only: they vote while they are refilled")
            }
            Some(Turn::Ended(_, seconds)) => info!(seconds, "no replica is log-only any more"),
            None => {}
        }
    }

    fn watch_capacity(&mut self, now: Instant, condition: &Condition) {
        let reason =
            condition.limited_by.filter(|it| !matches!(it, Reason::Retiring | Reason::DiskFull));
        let (capacity, reason) = (condition.capacity.0, reason.map(|it| display(it.name())));
        match self.slow.step(now, reason.is_some(), &self.before) {
            Some(Turn::Began | Turn::Lasting(_)) => {
                warn!(capacity, reason, "slower than its neighbours: giving leadership away")
            }
            Some(Turn::Ended(_, seconds)) => info!(seconds, "as quick as its neighbours again"),
            None => {}
        }
    }

    fn watch_duplicates(&mut self, now: Instant, duplicate: Option<Duplicate>) {
        match (self.duplicate.step(now, duplicate.is_some(), &self.before), duplicate) {
            (Some(Turn::Ended(_, seconds)), _) => info!(seconds, "no node runs twice any more"),
            (Some(_), Some(Duplicate { node, witness })) => error!(
                %node, %witness,
                "a node runs twice: keeping out the copy that reaches us, since the witness hears another"
            ),
            _ => {}
        }
    }

    fn watch_admission(&mut self, now: Instant, refusals: Refusals) {
        let new = refusals.since(self.before.refusals);
        match self.overload.step(now, new.total() > 0, &self.before) {
            Some(Turn::Began) => warn!(limits = %new, "overloaded: refusing some requests"),
            Some(Turn::Lasting(from)) => {
                let all = refusals.since(from.refusals);
                warn!(refused = all.total(), limits = %all, "still overloaded")
            }
            Some(Turn::Ended(from, seconds)) => {
                let all = refusals.since(from.refusals);
                info!(seconds, refused = all.total(), limits = %all, "no longer overloaded")
            }
            None => {}
        }
    }
}

#[derive(Default)]
struct Episode(Option<Underway>);

struct Underway {
    began: Instant,
    last_seen: Instant,
    remind_at: Instant,
    from: Totals,
}

/// What is worth a line. Each has the totals from before the episode began.
enum Turn {
    Began,
    Lasting(Totals),
    /// After so many seconds.
    Ended(Totals, f64),
}

impl Episode {
    fn step(&mut self, now: Instant, is_seen: bool, before: &Totals) -> Option<Turn> {
        let Some(episode) = &mut self.0 else {
            let begin = || Underway {
                began: now,
                last_seen: now,
                remind_at: now + REMINDER,
                from: *before,
            };
            self.0 = is_seen.then(begin);
            return is_seen.then_some(Turn::Began);
        };
        if is_seen {
            episode.last_seen = now;
            (episode.remind_at <= now).then(|| {
                episode.remind_at = now + REMINDER;
                Turn::Lasting(episode.from)
            })
        } else {
            let ended = self.0.take_if(|episode| now - episode.last_seen >= CALM)?;
            Some(Turn::Ended(ended.from, (ended.last_seen - ended.began).as_millis() as f64 / 1e3))
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, pipe};
    use std::sync::Mutex;

    use super::*;

    /// What is logged when `script` changes the status ten times a second.
    fn logged(seconds: u32, mut script: impl FnMut(u32, &mut Status)) -> Vec<String> {
        let (mut reader, writer) = pipe().unwrap();
        let logger = tracing_subscriber::fmt().without_time().with_target(false).with_ansi(false);
        tracing::subscriber::with_default(logger.with_writer(Mutex::new(writer)).finish(), || {
            let (start, mut chronicle) = (Instant::now(), Chronicle::default());
            let mut status = Status::default();
            for tenth in 0..seconds * 10 {
                script(tenth, &mut status);
                chronicle.observe(
                    start + Duration::from_millis(100) * tenth,
                    &status,
                    Refusals::default(),
                );
            }
        });
        let mut text = String::new();
        reader.read_to_string(&mut text).unwrap();
        text.lines().map(|line| line.trim().to_owned()).collect()
    }

    #[test]
    fn a_wave_of_elections_is_one_line() {
        let lines = logged(10, |tenth, Status { counters, .. }| {
            let won = u64::from(tenth.min(13)) * 10;
            (counters.elections, counters.leaders, counters.leaderless) = (won, won, 130 - won);
        });
        assert_eq!(lines, ["INFO leadership changed elected=130 handed=0 gave_up=0 leaders=130"]);
    }

    #[test]
    fn a_disk_that_keeps_stalling_is_one_episode_with_reminders() {
        let lines = logged(60, |tenth, status| {
            status.condition.disk_stalled = tenth <= 400 && tenth % 10 == 0;
        });
        let stalled = "WARN disk stalled: giving leadership away";
        assert_eq!(lines, [stalled, stalled, "INFO disk answers again seconds=40.0"]);
    }

    #[test]
    fn shards_that_stay_leaderless_are_reported() {
        let lines = logged(20, |tenth, status| status.counters.leaderless = (tenth < 100).into());
        assert_eq!(
            lines,
            ["WARN shards have no leader shards=1", "INFO shards have leaders again"]
        );
    }
}
