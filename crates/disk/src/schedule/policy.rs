//! How fast each class of background I/O may go.
//!
//! The classes that are at work share one budget. As in LEDBAT, the budget is cut when the WAL's
//! syncs take longer than they do on a quiet disk, and otherwise grows slowly. Two things override
//! it, since work that is put off for too long stops writes altogether: checkpoints and compaction
//! keep pace with the WAL, and a class that is urgent gets a multiple of its share.

use std::time::Duration;

use super::IoClass;
use super::timetable::Timetable;

/// The budget is revised this often.
const ROUND: Duration = Duration::from_millis(100);
const LEAST_BUDGET_BYTES_PER_S: f64 = 16e6;
const MOST_BUDGET_BYTES_PER_S: f64 = 640e6;
const GROWTH_BYTES_PER_S: f64 = 8e6;
const CUT: f64 = 0.7;
/// A sync is slow if it takes twice as long as on a quiet disk, and this much more.
const TOLERANCE: Duration = Duration::from_millis(2);
/// The quiet disk's latency creeps up by this in a round, so that a lasting change is accepted.
const CREEP: f64 = 1.002;
/// A checkpoint is written in about a third of the time that the WAL took to call for it.
const CHECKPOINT_LEAD: f64 = 3.0;
/// However busy the cores are, a checkpoint and its rows take little over half of that time.
const LEAST_CHECKPOINT_LEAD: f64 = 2.4;
/// Compaction may always read and write again what the WAL has brought, and half as much besides.
const COMPACTION_LEAD: f64 = 3.0;
/// A checkpoint that has not been heard from for this long is over.
const CHECKPOINT_SILENCE: Duration = Duration::from_millis(100);
/// While one is under way, a step of compaction waits this long.
const WAIT_FOR_CHECKPOINT: Duration = Duration::from_millis(20);
/// Checkpoints that are this urgent leave compaction no time between them.
const CEASELESS_URGENCY: f64 = 0.75;
/// A shard may be waiting for its snapshot, and its receiver has a budget of its own.
const LEAST_SNAPSHOT_BYTES_PER_S: f64 = 64e6;
/// So that ten gigabytes which were trimmed at once are back within a minute.
const LEAST_DELETION_BYTES_PER_S: f64 = 256e6;
/// Discarding costs a disk about as much as writing this share of the bytes.
const DELETION_WEIGHT: f64 = 0.25;

/// Times count from any fixed moment.
#[derive(Debug)]
pub struct Policy {
    budget_bytes_per_s: f64,
    /// The least mean latency of any recent round. `None` before the first sync.
    quiet_latency: Option<Duration>,
    wal_bytes_per_s: f64,
    round: Round,
    classes: [Class; 4],
    /// When the checkpoint will count as over, if it does no more.
    checkpoint_ends_at: Duration,
}

#[derive(Debug, Default)]
struct Round {
    began: Duration,
    syncs: u32,
    sync_time: Duration,
    longest_sync: Duration,
    wal_bytes: usize,
    has_background_io: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct Class {
    urgency: f64,
    /// When all that it has been admitted is paid for.
    paid_at: Option<Duration>,
    timetable: Timetable,
}

impl Default for Policy {
    fn default() -> Policy {
        Policy {
            budget_bytes_per_s: MOST_BUDGET_BYTES_PER_S,
            quiet_latency: None,
            wal_bytes_per_s: 0.0,
            round: Round::default(),
            classes: Default::default(),
            checkpoint_ends_at: Duration::ZERO,
        }
    }
}

impl Policy {
    pub fn budget_bytes_per_s(&self) -> f64 {
        self.budget_bytes_per_s
    }

    pub fn set_urgency(&mut self, class: IoClass, urgency: f64) {
        self.classes[class as usize].urgency = urgency.clamp(0.0, 1.0);
    }

    pub fn on_sync(&mut self, now: Duration, bytes: usize, latency: Duration) {
        self.quiet_latency.get_or_insert(latency);
        self.round.syncs += 1;
        self.round.sync_time += latency;
        self.round.longest_sync = self.round.longest_sync.max(latency);
        self.round.wal_bytes += bytes;
        self.revise_if_due(now);
    }

    /// Returns how long the step must wait.
    pub fn admit(&mut self, now: Duration, class: IoClass, bytes: usize) -> Duration {
        if self.quiet_latency.is_none() {
            return Duration::ZERO;
        }
        self.revise_if_due(now);
        self.round.has_background_io = true;
        // The work itself takes some of the time, but time left unused is not saved up.
        let begins_at = self.classes[class as usize].paid_at.unwrap_or(now).max(now);
        self.classes[class as usize].paid_at = Some(begins_at);
        let price = Duration::from_secs_f64(bytes as f64 / self.bytes_per_s(now, class));
        self.classes[class as usize].paid_at = Some(begins_at + price);
        begins_at - now
    }

    /// Whether a class that has worked through `bytes` more can spare its core.
    pub fn is_ahead(&mut self, now: Duration, class: IoClass, bytes: usize) -> bool {
        if class == IoClass::Checkpoint {
            self.checkpoint_ends_at = now + CHECKPOINT_SILENCE;
        }
        let lead =
            if class == IoClass::Checkpoint { LEAST_CHECKPOINT_LEAD } else { COMPACTION_LEAD };
        let bytes_per_s = (lead * self.wal_bytes_per_s).max(LEAST_BUDGET_BYTES_PER_S);
        let Class { urgency, timetable, .. } = &mut self.classes[class as usize];
        let allowed = bytes as f64 / bytes_per_s * (1.0 - *urgency).powi(2);
        self.quiet_latency.is_some() && timetable.advance(now, Duration::from_secs_f64(allowed))
    }

    /// How long a class leaves the cores alone after a step. A checkpoint runs in idle time until it is
    /// behind, and then takes its time from requests. So compaction must not use that idle time up.
    pub fn rest(&self, now: Duration, class: IoClass) -> Duration {
        let urgency = |class: IoClass| self.classes[class as usize].urgency;
        let waits = class == IoClass::Compaction
            && self.quiet_latency.is_some()
            && now < self.checkpoint_ends_at
            && urgency(IoClass::Compaction) == 0.0
            && urgency(IoClass::Checkpoint) < CEASELESS_URGENCY;
        if waits { WAIT_FOR_CHECKPOINT } else { Duration::ZERO }
    }

    /// When the class stops being [ahead](Self::is_ahead), if it does no more.
    pub fn due_at(&self, class: IoClass) -> Duration {
        self.classes[class as usize].timetable.due_at
    }

    fn bytes_per_s(&self, now: Duration, class: IoClass) -> f64 {
        let is_at_work = |it: &&Class| it.paid_at.is_some_and(|paid_at| now < paid_at + ROUND);
        let share = self.budget_bytes_per_s / self.classes.iter().filter(is_at_work).count() as f64;
        let compaction = share.max(COMPACTION_LEAD * self.wal_bytes_per_s);
        let unhurried = match class {
            IoClass::Checkpoint => share.max(CHECKPOINT_LEAD * self.wal_bytes_per_s),
            IoClass::Snapshot => share.max(LEAST_SNAPSHOT_BYTES_PER_S),
            IoClass::Compaction => compaction,
            IoClass::Deletion => (compaction / DELETION_WEIGHT).max(LEAST_DELETION_BYTES_PER_S),
        };
        unhurried / (1.0 - self.classes[class as usize].urgency).powi(2)
    }

    fn revise_if_due(&mut self, now: Duration) {
        let elapsed = now.saturating_sub(self.round.began);
        let Some(quiet) = self.quiet_latency.as_mut().filter(|_| elapsed >= ROUND) else { return };
        let round = std::mem::replace(&mut self.round, Round { began: now, ..Round::default() });
        let wal_bytes_per_s = round.wal_bytes as f64 / elapsed.as_secs_f64();
        self.wal_bytes_per_s += (wal_bytes_per_s - self.wal_bytes_per_s) / 8.0;
        if let Some(mean) = round.sync_time.checked_div(round.syncs) {
            *quiet = mean.min(quiet.mul_f64(CREEP));
        }
        // Going slower would not help with a delay that was none of our doing.
        let is_harmful = round.has_background_io && round.longest_sync > 2 * *quiet + TOLERANCE;
        let budget = match is_harmful {
            true => self.budget_bytes_per_s * CUT,
            false => self.budget_bytes_per_s + GROWTH_BYTES_PER_S * elapsed.div_duration_f64(ROUND),
        };
        self.budget_bytes_per_s = budget.clamp(LEAST_BUDGET_BYTES_PER_S, MOST_BUDGET_BYTES_PER_S);
    }
}

#[cfg(test)]
mod tests {
    use super::IoClass::*;
    use super::*;
    use crate::STEP_BYTES;

    const MS: Duration = Duration::from_millis(1);

    /// A node that syncs its WAL every millisecond, while each of some classes asks for all it can get.
    #[derive(Default)]
    struct Node {
        policy: Policy,
        now: Duration,
        wal_mb_per_s: usize,
    }

    impl Node {
        /// Returns each class's MB/s in the last of the seconds.
        fn run(&mut self, seconds: u32, sync_ms: u32, classes: &[IoClass]) -> Vec<usize> {
            let (mut bytes, mut ready_at) = (vec![0; classes.len()], vec![self.now; classes.len()]);
            for left in (0..seconds * 1000).rev() {
                self.policy.on_sync(self.now, self.wal_mb_per_s * 1000, sync_ms * MS);
                self.now += MS;
                for (place, &class) in classes.iter().enumerate() {
                    while ready_at[place] < self.now {
                        let now = ready_at[place];
                        ready_at[place] += self.policy.admit(now, class, STEP_BYTES) + MS / 20;
                        bytes[place] += if left < 1000 { STEP_BYTES } else { 0 };
                    }
                }
            }
            bytes.iter().map(|bytes| (bytes + 2_000_000) / 4_000_000 * 4).collect()
        }
    }

    #[test]
    fn each_class_gets_what_the_disk_can_spare_and_what_it_needs() {
        #[rustfmt::skip]
        let table: [(_, _, _, &[_], &[_]); 9] = [
            // Sync ms, WAL MB/s, urgency, the classes at work, and their MB/s.
            (1, 0, 0.0, &[Compaction], &[640]),
            (3, 0, 0.0, &[Compaction, Snapshot], &[320, 320]),
            (1, 0, 0.0, &[Deletion], &[2560]),
            (20, 0, 0.0, &[Compaction], &[16]),
            (20, 0, 0.0, &[Deletion], &[256]),
            (20, 0, 0.0, &[Checkpoint, Compaction], &[8, 8]),
            (20, 40, 0.0, &[Checkpoint, Compaction], &[120, 120]),
            (20, 0, 0.5, &[Compaction, Snapshot], &[32, 64]),
            (20, 0, 1.0, &[Compaction, Snapshot], &[5244, 64]),
        ];
        for (sync_ms, wal_mb_per_s, urgency, classes, expected) in table {
            let mut node = Node { wal_mb_per_s, ..Node::default() };
            node.policy.set_urgency(classes[0], urgency);
            node.run(4, 1, &[]);
            assert_eq!(node.run(3, sync_ms, classes), expected, "{classes:?} at {sync_ms} ms");
        }
    }

    #[test]
    fn the_budget_is_cut_within_a_second_and_comes_back_over_several() {
        let mut node = Node::default();
        let budgets = [(1, 1), (1, 20), (2, 1), (7, 1)].map(|(seconds, sync_ms)| {
            node.run(seconds, sync_ms, &[Compaction]);
            (node.policy.budget_bytes_per_s() / 1e8).round()
        });
        assert_eq!(budgets, [6.0, 0.0, 2.0, 6.0]);
    }

    #[test]
    fn a_disk_that_is_slow_by_itself_costs_no_budget() {
        assert_eq!(Node::default().run(2, 20, &[Compaction]), [640]);

        let mut node = Node::default();
        node.run(1, 1, &[]);
        node.run(1, 20, &[]);
        assert_eq!(node.policy.budget_bytes_per_s(), MOST_BUDGET_BYTES_PER_S);
    }

    #[test]
    fn compaction_leaves_idle_time_to_a_checkpoint_unless_either_is_urgent() {
        let mut policy = Policy::default();
        policy.on_sync(MS, 1000, MS);
        let rests = |policy: &Policy, at_ms, class| !policy.rest(at_ms * MS, class).is_zero();
        assert!(!rests(&policy, 10, Compaction));
        policy.is_ahead(10 * MS, Checkpoint, STEP_BYTES);
        assert!(rests(&policy, 20, Compaction) && !rests(&policy, 20, Checkpoint));
        assert!(!rests(&policy, 200, Compaction), "the checkpoint is over");
        for (urgent, urgency) in [(Checkpoint, 0.9), (Compaction, 0.1)] {
            policy.set_urgency(urgent, urgency);
            assert!(!rests(&policy, 20, Compaction), "{urgent:?} is urgent");
            policy.set_urgency(urgent, 0.0);
        }
    }

    #[test]
    fn nothing_waits_before_the_first_sync() {
        let mut policy = Policy::default();
        assert_eq!([(); 2].map(|()| policy.admit(MS, Compaction, 1 << 30)), [Duration::ZERO; 2]);
    }
}
