//! Everything that one peer lacks from the groups that we lead, and the order of sending it.
//!
//! Groups that can catch up from the shared log do so together, in *passes* from the earliest batch
//! that any needs to the head. Others are sent [`Snapshots`]. The shards most at risk go first.

use std::sync::Arc;
use std::time::Duration;

use flotilla_shard::{SnapshotReader, View};
use flotilla_types::{BatchNo, Moment, ShardId};

use super::errand::{Errand, ErrandDone};
use super::snapshots::{Needs, Snapshots};
use super::stream::Stream;
use super::{Need, Scanned, Source};
use crate::Map;
use crate::format::frame::{SnapshotHeader, Urgency, Want};
use crate::format::lane_of;
use crate::lane::Lane;
use crate::membership::ReplicaId;
use crate::numbers::LogIndex;
use crate::replica::Event;

/// A pause after reaching the head of the log, for acknowledgements to arrive.
const REST: Duration = Duration::from_millis(10);
/// A snapshot sent in full is normally installed by the receiver's next commit.
const INSTALL_TIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Feed {
    pub stream: Stream,
    tasks: Map<ShardId, Task>,
    pass: Option<Pass>,
    snapshots: Snapshots,
    is_scanning: bool,
    rest_until: Moment,
    /// The peer has not been told of its most urgent need.
    has_news: bool,
    announced: Option<Urgency>,
}

struct Task {
    to: ReplicaId,
    need: Need,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Queued,
    InPass,
    InBatch(u64),
    Installing { since: Moment },
}

struct Pass {
    wanted: Arc<Map<ShardId, LogIndex>>,
    next: BatchNo,
    urgency: Urgency,
    /// Something more urgent has come up.
    preempted: bool,
}

impl Task {
    fn is_from_log(&self) -> bool {
        matches!(self.need.source, Source::Log { .. })
    }

    fn awaits_snapshot(&self) -> bool {
        self.stage == Stage::Queued && !self.is_from_log()
    }

    fn fail(&self, shard: ShardId, log_gone: bool, lanes: &mut [Lane]) {
        lanes[lane_of(shard)].push(shard, Event::CatchUpFailed { to: self.to, log_gone });
    }
}

impl Feed {
    pub fn is_active(&self) -> bool {
        !self.tasks.is_empty() || !self.stream.is_drained()
    }

    /// That of the most urgent need, as the peer was last told.
    pub fn urgency(&self) -> Option<Urgency> {
        self.announced
    }

    pub fn wake_at(&self) -> Moment {
        let is_ready =
            !self.tasks.is_empty() && !self.is_scanning && self.stream.credit_bytes() > 0;
        if is_ready { self.rest_until } else { Moment::NEVER }
    }

    pub fn update(&mut self, shard: ShardId, to: ReplicaId, need: Option<Need>) {
        let known = self.tasks.get_mut(&shard).filter(|task| task.to == to);
        let Some(mut need) = need else {
            if known.is_some() {
                self.tasks.remove(&shard);
            }
            return;
        };
        self.has_news |= Some(need.urgency) > self.announced;
        match (need.source, &mut self.pass) {
            (Source::Log { .. }, Some(pass)) => pass.preempted |= need.urgency > pass.urgency,
            (Source::Snapshot(slot), _)
                if known.as_ref().is_none_or(|it| it.stage == Stage::Queued) =>
            {
                self.snapshots.queue(shard, slot, need.urgency)
            }
            _ => {}
        }
        let Some(task) = known else {
            self.tasks.insert(shard, Task { to, need, stage: Stage::Queued });
            return;
        };
        // We know better than the replica how far the sending has got.
        match (&mut need.source, task.need.source) {
            (Source::Log { batch, .. }, Source::Log { batch: reached, .. }) => {
                *batch = reached.max(*batch)
            }
            _ if task.stage != Stage::Queued => need.bytes = task.need.bytes,
            _ => {}
        }
        task.need = need;
    }

    /// The session has ended, and with it whatever was on its way.
    pub fn abandon(self, lanes: &mut [Lane]) {
        self.tasks.iter().for_each(|(&shard, task)| task.fail(shard, false, lanes));
    }

    /// What to ask the peer for: on every beat, and at once when it becomes more urgent.
    pub fn want(&mut self, now: Moment, is_beat: bool, lanes: &mut [Lane]) -> Option<Want> {
        if !is_beat && !self.has_news {
            return None;
        }
        self.tasks.retain(|&shard, task| {
            let is_lost =
                matches!(task.stage, Stage::Installing { since } if since + INSTALL_TIME <= now);
            if is_lost {
                task.fail(shard, false, lanes);
            }
            !is_lost
        });
        self.has_news = false;
        self.announced = self.tasks.values().map(|task| task.need.urgency).max();
        Some(Want {
            urgency: self.announced?,
            shards: self.tasks.len() as u64,
            bytes: self.tasks.values().map(|task| task.need.bytes).sum(),
            ..Want::default()
        })
    }

    /// Call until it returns `None`. Equals share the credit, or the log that some need could expire
    /// behind others' snapshots.
    pub fn next_errand(
        &mut self,
        now: Moment,
        lanes: &mut [Lane],
        view: &Arc<dyn View>,
        chunk_bytes: usize,
    ) -> Option<Errand> {
        if self.wake_at() <= now {
            if self.pass.as_ref().is_some_and(|pass| pass.preempted) {
                self.end_pass();
            }
            self.pass = self.pass.take().or_else(|| self.begin_pass());
            match self.pass.as_ref().filter(|pass| Some(pass.urgency) >= self.snapshots.urgency()) {
                Some(pass) => {
                    self.is_scanning = true;
                    return Some(Errand::Scan { from: pass.next, wanted: pass.wanted.clone() });
                }
                None => self.rest_until = now + REST,
            }
        }
        if self.pass.as_ref().map(|pass| pass.urgency) > self.snapshots.urgency() {
            return None;
        }
        let needs = &mut Tasks { tasks: &mut self.tasks, lanes, view, now };
        self.snapshots.next_errand(&mut self.stream, chunk_bytes, needs).map(Errand::Snapshots)
    }

    fn begin_pass(&mut self) -> Option<Pass> {
        let is_eligible = |task: &Task| task.stage == Stage::Queued && task.is_from_log();
        let urgency =
            self.tasks.values().filter(|it| is_eligible(it)).map(|it| it.need.urgency).max()?;
        let tasks =
            self.tasks.iter_mut().filter(|(_, it)| is_eligible(it) && it.need.urgency == urgency);
        let (mut wanted, mut next) = (Map::default(), BatchNo(u64::MAX));
        for (&shard, task) in tasks {
            if let Source::Log { index, batch } = task.need.source {
                wanted.insert(shard, index);
                next = next.min(batch);
                task.stage = Stage::InPass;
            }
        }
        Some(Pass { wanted: Arc::new(wanted), next, urgency, preempted: false })
    }

    /// Its members have all their entries before `pass.next`, so the next pass resumes there.
    fn end_pass(&mut self) {
        let Some(pass) = self.pass.take() else { return };
        for task in self.tasks.values_mut().filter(|task| task.stage == Stage::InPass) {
            if let Source::Log { batch, .. } = &mut task.need.source {
                *batch = pass.next.max(*batch);
                task.stage = Stage::Queued;
            }
        }
    }

    /// Adds what is to be repacked to `scanned`. Returns how many snapshots this finished reading.
    pub fn on_errand_done(
        &mut self,
        done: ErrandDone,
        now: Moment,
        lanes: &mut [Lane],
        view: &Arc<dyn View>,
        scanned: &mut Vec<Scanned>,
    ) -> usize {
        self.is_scanning &= matches!(done, ErrandDone::Snapshots(_));
        match done {
            ErrandDone::Scanned { found, next, at_head } => {
                for (shard, first, entries) in found {
                    if let Some(task) =
                        self.tasks.get(&shard).filter(|it| it.stage == Stage::InPass)
                    {
                        scanned.push(Scanned { shard, to: task.to, first, entries });
                    }
                }
                if let Some(pass) = &mut self.pass {
                    pass.next = next;
                }
                if at_head {
                    self.end_pass();
                    self.rest_until = now + REST;
                }
                0
            }
            ErrandDone::LogGone { oldest } => {
                self.end_pass();
                self.tasks.retain(|&shard, task| {
                    let is_gone =
                        matches!(task.need.source, Source::Log { batch, .. } if batch < oldest);
                    if is_gone {
                        task.fail(shard, true, lanes);
                    }
                    !is_gone
                });
                0
            }
            ErrandDone::Snapshots(done) => {
                let needs = &mut Tasks { tasks: &mut self.tasks, lanes, view, now };
                self.snapshots.on_errand_done(done, &mut self.stream, needs)
            }
        }
    }
}

struct Tasks<'a> {
    tasks: &'a mut Map<ShardId, Task>,
    lanes: &'a mut [Lane],
    view: &'a Arc<dyn View>,
    now: Moment,
}

impl Needs for Tasks<'_> {
    fn capture(
        &mut self,
        shard: ShardId,
        urgency: Urgency,
        batch: u64,
    ) -> Option<(SnapshotHeader, SnapshotReader)> {
        let is_due = |task: &&mut Task| task.awaits_snapshot() && task.need.urgency == urgency;
        let task = self.tasks.get_mut(&shard).filter(is_due)?;
        let replica = self.lanes[lane_of(shard)].replica_mut(shard)?;
        replica.take_snapshot(task.to, self.view).inspect(|_| task.stage = Stage::InBatch(batch))
    }

    fn belongs_to(&self, shard: ShardId, batch: u64) -> bool {
        self.tasks.get(&shard).is_some_and(|task| task.stage == Stage::InBatch(batch))
    }

    fn set_bytes_left(&mut self, shard: ShardId, bytes: Option<u64>) {
        let task = self.tasks.get_mut(&shard).expect("it belongs to a batch");
        task.need.bytes = bytes.unwrap_or(0);
        if bytes.is_none() {
            task.stage = Stage::Installing { since: self.now };
        }
    }
}
