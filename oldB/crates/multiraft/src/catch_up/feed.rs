//! Everything that one peer lacks from the groups that we lead, and the order of sending it.
//!
//! Groups that can catch up from the WAL share one scan of it. Others are sent [`Snapshots`]. The
//! shards most at risk go first. Nothing here takes time in proportion to the shards that wait.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use flotilla_shard::{SnapshotReader, View};
use flotilla_types::{BatchNo, Moment, ShardId};

use super::budget::{Budget, Strain};
use super::log::LogFeed;
use super::read::{CatchUpRead, CatchUpReadDone};
use super::scan::Change;
use super::snapshots::{Needs, Snapshots};
use super::stream::Stream;
use super::{Kind, Need, Notice, Scanned, Source};
use crate::format::frame::{SnapshotHeader, Urgency, Want};
use crate::format::lane_of;
use crate::replica::Event;
use crate::replica::raft::membership::ReplicaId;
use crate::worker::lane::Lane;
use crate::{Config, Map};

/// A snapshot sent in full is normally installed by the receiver's next commit.
const INSTALL_TIME: Duration = Duration::from_secs(10);
/// How long writes wait behind another shard's snapshot, before that is given up. Time for a rebase.
const QUEUING_TIME: Duration = Duration::from_secs(1);
const MOST_VAIN_WAITS: u8 = 16;
/// What a sender reads while nothing holds it back. The receiver's budget is the one to be set.
const MOST_BYTES_PER_S: u64 = 1 << 30;

pub struct Feed {
    pub stream: Stream,
    tasks: Tasks,
    log: LogFeed,
    snapshots: Snapshots,
    snapshot_budget: Budget,
    /// How fast the peer must receive if the catch-up is to end.
    floor_bytes_per_s: u64,
    announced: Option<Urgency>,
}

/// How the sender stands, at a heartbeat.
#[derive(Clone, Copy)]
pub struct Surroundings {
    pub strain: Strain,
    pub is_reviewing: bool,
    pub wal_bytes_per_s: u64,
    /// The most that the WAL can hold.
    pub wal_cap_bytes: u64,
}

#[derive(Default)]
struct Tasks {
    by_shard: Map<(ShardId, Kind), Task>,
    /// How many of each urgency are fed from the log, and by snapshot.
    from_log: [usize; 3],
    by_snapshot: [usize; 3],
    bytes: u64,
    /// The snapshots that writes wait for, and that are still to be sent.
    awaited: usize,
    awaited_since: Option<Moment>,
    /// Whether a snapshot has been given up for them since then.
    has_displaced: bool,
    /// The earlier waits for which one has, since any was last sent in full. Each doubles the queuing
    /// time, or stalls that come and go would have snapshots displace each other for ever.
    vain_waits: u8,
    /// Oldest first. Most have ended since.
    installing: VecDeque<(Moment, ShardId)>,
}

#[derive(Clone, Copy)]
struct Task {
    to: ReplicaId,
    need: Need,
    /// Of a snapshot.
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Queued,
    InBatch(u64),
    Installing { since: Moment },
}

impl Task {
    fn kind(&self) -> Kind {
        match self.need.source {
            Source::Log { .. } => Kind::Log,
            Source::Snapshot(_) => Kind::Snapshot,
        }
    }

    fn is_awaited_snapshot(&self) -> bool {
        self.kind() == Kind::Snapshot
            && self.need.urgency == Urgency::Stalled
            && !matches!(self.stage, Stage::Installing { .. })
    }

    fn fail(&self, shard: ShardId, log_gone: bool, lanes: &mut [Lane]) {
        lanes[lane_of(shard)].push(shard, Event::CatchUpFailed { to: self.to, log_gone });
    }
}

impl Tasks {
    fn insert(&mut self, shard: ShardId, task: Task) {
        self.remove(shard, task.kind());
        *self.count_of(&task) += 1;
        self.awaited += usize::from(task.is_awaited_snapshot());
        self.bytes += task.need.bytes;
        self.by_shard.insert((shard, task.kind()), task);
    }

    fn get(&self, shard: ShardId, kind: Kind) -> Option<Task> {
        self.by_shard.get(&(shard, kind)).copied()
    }

    fn remove(&mut self, shard: ShardId, kind: Kind) -> Option<Task> {
        let task = self.by_shard.remove(&(shard, kind))?;
        *self.count_of(&task) -= 1;
        self.awaited -= usize::from(task.is_awaited_snapshot());
        self.bytes -= task.need.bytes;
        Some(task)
    }

    fn count_of(&mut self, task: &Task) -> &mut usize {
        let counts =
            if task.kind() == Kind::Log { &mut self.from_log } else { &mut self.by_snapshot };
        &mut counts[task.need.urgency as usize]
    }

    fn log_urgency(&self) -> Option<Urgency> {
        most_urgent(self.from_log)
    }

    fn urgency(&self) -> Option<Urgency> {
        self.log_urgency().max(most_urgent(self.by_snapshot))
    }

    fn note_waiting(&mut self, now: Moment) {
        self.awaited_since = (self.awaited > 0).then(|| self.awaited_since.unwrap_or(now));
        if self.awaited == 0 && std::mem::take(&mut self.has_displaced) {
            self.vain_waits = MOST_VAIN_WAITS.min(self.vain_waits + 1);
        }
    }

    fn fail_lost_snapshots(&mut self, now: Moment, lanes: &mut [Lane]) {
        while let Some((since, shard)) =
            self.installing.pop_front_if(|it| it.0 + INSTALL_TIME <= now)
        {
            if self
                .get(shard, Kind::Snapshot)
                .is_some_and(|it| it.stage == Stage::Installing { since })
            {
                self.remove(shard, Kind::Snapshot).inspect(|task| task.fail(shard, false, lanes));
            }
        }
    }
}

fn most_urgent(counts: [usize; 3]) -> Option<Urgency> {
    Urgency::ALL.into_iter().rfind(|&urgency| counts[urgency as usize] > 0)
}

impl Feed {
    pub fn new(config: &Config) -> Feed {
        let budget = || Budget::new(config.catch_up_bytes_per_s.map(|_| MOST_BYTES_PER_S));
        Feed {
            stream: Stream::default(),
            tasks: Tasks::default(),
            log: LogFeed::new(budget()),
            snapshots: Snapshots::default(),
            snapshot_budget: budget(),
            floor_bytes_per_s: 0,
            announced: None,
        }
    }

    pub fn is_active(&self) -> bool {
        !self.tasks.by_shard.is_empty() || !self.stream.is_drained()
    }

    /// As the peer was last told.
    pub fn want(&self) -> Option<Want> {
        Some(Want {
            urgency: self.announced?,
            shards: self.tasks.by_shard.len() as u64,
            bytes: self.tasks.bytes,
            floor_bytes_per_s: self.floor_bytes_per_s,
        })
    }

    pub fn wake_at(&self) -> Moment {
        if self.stream.credit_bytes() == 0 {
            return Moment::NEVER;
        }
        let scan_at = if self.is_logs_turn() { self.log.ready_at() } else { Moment::NEVER };
        let repaid_at = self.snapshot_budget.repaid_at();
        scan_at.min(if self.is_snapshots_turn() && repaid_at > Moment(0) {
            repaid_at
        } else {
            Moment::NEVER
        })
    }

    /// Equals share the credit, or the log that some need could expire behind others' snapshots.
    fn is_logs_turn(&self) -> bool {
        self.tasks.log_urgency().is_some_and(|it| Some(it) >= self.snapshots.urgency())
    }

    fn is_snapshots_turn(&self) -> bool {
        self.snapshots.urgency().is_some_and(|it| Some(it) >= self.tasks.log_urgency())
    }

    pub fn update(&mut self, shard: ShardId, to: ReplicaId, notice: Notice) {
        let known = |kind| self.tasks.get(shard, kind).filter(|task| task.to == to);
        let mut task = match notice {
            Notice::Stands(need) => Task { to, need, stage: Stage::Queued },
            Notice::Ended(kind) => {
                if known(kind).is_some() {
                    self.tasks.remove(shard, kind);
                    if kind == Kind::Log {
                        self.log.change(shard, Change::Leave);
                    }
                }
                return;
            }
        };
        let urgency = task.need.urgency;
        // We know better than the replica how far the sending has got.
        match (task.need.source, known(task.kind())) {
            (Source::Log { index, batch }, None) => {
                self.log.change(shard, Change::Join { to, urgency, index, batch })
            }
            (Source::Log { .. }, Some(known)) if known.need.urgency == urgency => {}
            (Source::Log { .. }, Some(_)) => self.log.change(shard, Change::Urgency(urgency)),
            (Source::Snapshot(_), Some(known)) if known.stage != Stage::Queued => {
                (task.need.bytes, task.stage) = (known.need.bytes, known.stage)
            }
            (Source::Snapshot(slot), _) => self.snapshots.queue(shard, slot, urgency),
        }
        self.tasks.insert(shard, task);
    }

    /// The session has ended, and with it whatever was on its way.
    pub fn abandon(self, lanes: &mut [Lane]) {
        self.tasks.by_shard.iter().for_each(|(&(shard, _), task)| task.fail(shard, false, lanes));
    }

    /// Sets the pace. Returns whether to tell the peer of our [want](Self::want): on every heartbeat, and
    /// at once when it becomes more urgent.
    pub fn pace(
        &mut self,
        now: Moment,
        is_heartbeat: bool,
        node: Surroundings,
        lanes: &mut [Lane],
    ) -> bool {
        if !is_heartbeat && self.tasks.urgency() <= self.announced {
            return false;
        }
        self.tasks.fail_lost_snapshots(now, lanes);
        self.tasks.note_waiting(now);
        self.announced = self.tasks.urgency();
        let is_stalled = self.announced == Some(Urgency::Stalled);
        let strain = if is_stalled { Strain::Irrelevant } else { node.strain };
        self.floor_bytes_per_s = 0;
        if self.tasks.log_urgency().is_some() {
            self.log.wait_for_more(node.is_reviewing && !is_stalled, now);
            self.floor_bytes_per_s += self.log.on_heartbeat(strain, node.wal_bytes_per_s, now);
        } else {
            self.log.reset();
        }
        if most_urgent(self.tasks.by_snapshot).is_some() {
            let floor = self.snapshot_floor(node);
            self.snapshot_budget.adjust(strain, floor, now);
            self.floor_bytes_per_s += floor;
        } else {
            self.snapshot_budget.restart();
        }
        true
    }

    /// Snapshots must outrun the growth of the shards that wait for one. And each must arrive before
    /// a third of the WAL has been written over, so that the entries which follow it are still there.
    fn snapshot_floor(&self, node: Surroundings) -> u64 {
        let wal_turns = self.snapshots.largest_bytes() as f64 / node.wal_cap_bytes.max(1) as f64;
        (node.wal_bytes_per_s as f64 * (3.0 * wal_turns).max(0.5)) as u64
    }

    /// Call until it returns `None`. `head` is the last batch synced.
    pub fn next_read(
        &mut self,
        now: Moment,
        head: BatchNo,
        lanes: &mut [Lane],
        view: &Arc<dyn View>,
        config: &Config,
    ) -> Option<CatchUpRead> {
        let credit_bytes = self.stream.credit_bytes();
        if credit_bytes > 0
            && self.is_logs_turn()
            && let Some(step) = self.log.next_step(now, head, credit_bytes, config)
        {
            return Some(CatchUpRead::Log(step));
        }
        self.is_snapshots_turn().then_some(())?;
        let needs = &mut SnapshotTasks { tasks: &mut self.tasks, lanes, view, now };
        let available = self.snapshot_budget.available(now);
        let reading =
            self.snapshots.next_read(&mut self.stream, available, config.chunk_bytes(), needs)?;
        self.snapshot_budget.spend(reading.max_bytes + reading.setup_bytes);
        Some(CatchUpRead::Snapshots(reading))
    }

    /// Adds what is to be repacked to `scanned`. Returns how many snapshots this finished reading.
    pub fn on_read_done(
        &mut self,
        done: CatchUpReadDone,
        now: Moment,
        lanes: &mut [Lane],
        view: &Arc<dyn View>,
        scanned: &mut Vec<Scanned>,
    ) -> usize {
        match done {
            CatchUpReadDone::Log(done) => {
                let mut outcome = self.log.on_step_done(done, now);
                scanned.append(&mut outcome.scanned);
                for shard in outcome.lost {
                    self.tasks
                        .remove(shard, Kind::Log)
                        .inspect(|task| task.fail(shard, true, lanes));
                    self.log.change(shard, Change::Leave);
                }
                0
            }
            CatchUpReadDone::Snapshots(done) => {
                self.snapshot_budget.refund(done.unused_bytes);
                let needs = &mut SnapshotTasks { tasks: &mut self.tasks, lanes, view, now };
                self.snapshots.on_read_done(done, &mut self.stream, needs)
            }
        }
    }
}

struct SnapshotTasks<'a> {
    tasks: &'a mut Tasks,
    lanes: &'a mut [Lane],
    view: &'a Arc<dyn View>,
    now: Moment,
}

impl Needs for SnapshotTasks<'_> {
    fn capture(
        &mut self,
        shard: ShardId,
        urgency: Urgency,
        batch: u64,
    ) -> Option<(SnapshotHeader, SnapshotReader)> {
        let is_due = |task: &&mut Task| task.stage == Stage::Queued && task.need.urgency == urgency;
        let task = self.tasks.by_shard.get_mut(&(shard, Kind::Snapshot)).filter(is_due)?;
        let replica = self.lanes[lane_of(shard)].replica_mut(shard)?;
        replica.take_snapshot(task.to, self.view).inspect(|_| task.stage = Stage::InBatch(batch))
    }

    fn belongs_to(&self, shard: ShardId, batch: u64) -> bool {
        self.tasks
            .get(shard, Kind::Snapshot)
            .is_some_and(|task| task.stage == Stage::InBatch(batch))
    }

    fn displace(&mut self, shard: ShardId) -> bool {
        let queuing_time = QUEUING_TIME * (1 << self.tasks.vain_waits);
        let is_in_the_way = self.tasks.awaited > 0
            && self.tasks.awaited_since.is_some_and(|since| since + queuing_time <= self.now)
            && self.tasks.get(shard, Kind::Snapshot).is_some_and(|it| !it.is_awaited_snapshot());
        if is_in_the_way {
            self.tasks.has_displaced = true;
            self.give_up(shard);
        }
        is_in_the_way
    }

    fn give_up(&mut self, shard: ShardId) {
        self.tasks
            .remove(shard, Kind::Snapshot)
            .inspect(|task| task.fail(shard, false, self.lanes));
    }

    fn set_bytes_left(&mut self, shard: ShardId, bytes: Option<u64>) {
        let mut task = self.tasks.by_shard[&(shard, Kind::Snapshot)];
        task.need.bytes = bytes.unwrap_or(0);
        if bytes.is_none() {
            task.stage = Stage::Installing { since: self.now };
            self.tasks.installing.push_back((self.now, shard));
            (self.tasks.has_displaced, self.tasks.vain_waits) = (false, 0);
        }
        self.tasks.insert(shard, task);
    }
}
