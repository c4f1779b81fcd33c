//! Everything that one peer lacks from the groups that we lead, and the order of sending it.
//!
//! Groups that can catch up from the shared log do so together, in *passes* from the earliest batch
//! that any needs to the head. Snapshots go one after another. The shards most at risk go first.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use flotilla_shard::View;
use flotilla_types::{BatchNo, Moment, ShardId};

use super::errand::{Errand, ErrandDone, Outgoing};
use super::stream::Stream;
use super::{Need, Scanned, Source};
use crate::Map;
use crate::format::frame::{Urgency, Want};
use crate::format::lane_of;
use crate::lane::Lane;
use crate::membership::ReplicaId;
use crate::numbers::LogIndex;
use crate::replica::Event;

/// A pause after reaching the head of the log, for acknowledgements to arrive.
const REST: Duration = Duration::from_millis(10);
/// A snapshot sent in full is normally installed by the receiver's next checkpoint.
const INSTALL_TIME: Duration = Duration::from_secs(10);
/// Small snapshots share an errand, up to this many.
const SNAPSHOTS_PER_ERRAND: usize = 256;

#[derive(Default)]
pub struct Feed {
    pub stream: Stream,
    tasks: Map<ShardId, Task>,
    pass: Option<Pass>,
    snapshots: VecDeque<Outgoing>,
    snapshots_urgency: Urgency,
    on_errand: bool,
    scanned_last: bool,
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
    /// In the current pass, or in `snapshots`.
    Sending,
    Installing {
        since: Moment,
    },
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
        self.need.source != Source::Snapshot
    }

    fn fail(&self, shard: ShardId, log_gone: bool, lanes: &mut [Lane]) {
        lanes[lane_of(shard)].push(shard, Event::CatchUpFailed { to: self.to, log_gone });
    }
}

impl Feed {
    pub fn is_active(&self) -> bool {
        !self.tasks.is_empty() || !self.stream.is_drained()
    }

    pub fn wake_at(&self) -> Moment {
        let is_ready = !self.tasks.is_empty() && !self.on_errand && self.stream.has_credit();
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
        if let Some(pass) = &mut self.pass {
            pass.preempted |= need.urgency > pass.urgency && need.source != Source::Snapshot;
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

    pub fn next_errand(
        &mut self,
        now: Moment,
        lanes: &mut [Lane],
        view: &Arc<dyn View>,
        chunk_bytes: usize,
    ) -> Option<Errand> {
        if self.wake_at() > now {
            return None;
        }
        if self.pass.as_ref().is_some_and(|pass| pass.preempted) {
            self.end_pass();
        }
        self.pass = self.pass.take().or_else(|| self.begin_pass());
        let tasks = &self.tasks;
        self.snapshots.retain(|it| is_sending_snapshot(tasks.get(&it.header.shard)));
        if self.snapshots.is_empty() {
            self.take_snapshots(lanes, view, chunk_bytes);
        }
        // Equals take turns, or the log that some need could expire behind others' snapshots.
        let snapshots =
            (!self.snapshots.is_empty()).then_some((self.snapshots_urgency, self.scanned_last));
        let errand = match &self.pass {
            Some(pass) if Some((pass.urgency, !self.scanned_last)) > snapshots => {
                Errand::Scan { from: pass.next, wanted: pass.wanted.clone() }
            }
            _ if snapshots.is_some() => Errand::Snapshots(std::mem::take(&mut self.snapshots)),
            _ => {
                self.rest_until = now + REST;
                return None;
            }
        };
        self.on_errand = true;
        self.scanned_last = matches!(errand, Errand::Scan { .. });
        Some(errand)
    }

    /// The most urgent of the queued tasks of one kind.
    fn most_urgent(
        &mut self,
        from_log: bool,
    ) -> Option<(Urgency, impl Iterator<Item = (&ShardId, &mut Task)>)> {
        let is_eligible =
            move |task: &Task| task.stage == Stage::Queued && task.is_from_log() == from_log;
        let urgency =
            self.tasks.values().filter(|it| is_eligible(it)).map(|it| it.need.urgency).max()?;
        let tasks = self.tasks.iter_mut();
        Some((urgency, tasks.filter(move |(_, it)| is_eligible(it) && it.need.urgency == urgency)))
    }

    fn begin_pass(&mut self) -> Option<Pass> {
        let (urgency, tasks) = self.most_urgent(true)?;
        let (mut wanted, mut next) = (Map::default(), BatchNo(u64::MAX));
        for (&shard, task) in tasks {
            if let Source::Log { index, batch } = task.need.source {
                wanted.insert(shard, index);
                next = next.min(batch);
                task.stage = Stage::Sending;
            }
        }
        Some(Pass { wanted: Arc::new(wanted), next, urgency, preempted: false })
    }

    /// Its members have all their entries before `pass.next`, so the next pass resumes there.
    fn end_pass(&mut self) {
        let Some(pass) = self.pass.take() else { return };
        for task in self.tasks.values_mut().filter(|task| task.stage == Stage::Sending) {
            if let Source::Log { batch, .. } = &mut task.need.source {
                *batch = pass.next.max(*batch);
                task.stage = Stage::Queued;
            }
        }
    }

    /// Only as many as will be sent straight away, since each pins the state that it captured.
    fn take_snapshots(&mut self, lanes: &mut [Lane], view: &Arc<dyn View>, chunk_bytes: usize) {
        let Some((urgency, tasks)) = self.most_urgent(false) else { return };
        let (mut taken, mut bytes) = (VecDeque::new(), 0);
        for (&shard, task) in tasks.take(SNAPSHOTS_PER_ERRAND) {
            let replica = lanes[lane_of(shard)].replica_mut(shard);
            if let Some((header, reader)) = replica.and_then(|it| it.take_snapshot(task.to, view)) {
                task.stage = Stage::Sending;
                bytes += task.need.bytes;
                taken.push_back(Outgoing {
                    header,
                    reader,
                    begun: false,
                    bytes_left: task.need.bytes,
                });
            }
            if bytes >= chunk_bytes as u64 {
                break;
            }
        }
        self.snapshots = taken;
        self.snapshots_urgency = urgency;
    }

    /// Adds what is to be repacked to `scanned`. Returns how many snapshots this finished sending.
    pub fn on_errand_done(
        &mut self,
        done: ErrandDone,
        now: Moment,
        lanes: &mut [Lane],
        scanned: &mut Vec<Scanned>,
    ) -> usize {
        self.on_errand = false;
        match done {
            ErrandDone::Scanned { found, next, at_head } => {
                for (shard, first, entries) in found {
                    if let Some(task) =
                        self.tasks.get(&shard).filter(|it| it.stage == Stage::Sending)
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
            ErrandDone::Snapshots { sections, finished, rest, .. } => {
                self.stream.outgoing.extend_from_slice(&sections);
                let unfinished =
                    rest.front().map(|it| (it.header.shard, Stage::Sending, it.bytes_left));
                let sent =
                    finished.iter().map(|&shard| (shard, Stage::Installing { since: now }, 0));
                for (shard, stage, bytes) in sent.chain(unfinished) {
                    if let Some(task) =
                        self.tasks.get_mut(&shard).filter(|it| is_sending_snapshot(Some(it)))
                    {
                        task.stage = stage;
                        task.need.bytes = bytes;
                    }
                }
                self.snapshots = rest;
                finished.len()
            }
        }
    }
}

/// False once the replica has withdrawn the need, even if it has filed another since.
fn is_sending_snapshot(task: Option<&Task>) -> bool {
    task.is_some_and(|task| task.stage == Stage::Sending && !task.is_from_log())
}
