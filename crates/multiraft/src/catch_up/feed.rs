//! Everything that one peer lacks from the groups that we lead, and the order of sending it.
//!
//! Groups that can catch up from the WAL share one scan of it. Others are sent [`Snapshots`], for which
//! [`Moves`] wait their turn. The shards most at risk go first. Nothing here takes time in proportion to the shards that wait.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use flotilla_shard::{SnapshotReader, View};
use flotilla_types::{Moment, NodeId, ShardId};

use super::budget::{Budget, Claim, Pace};
use super::convoy::{Recipient, Scanning};
use super::log::LogFeed;
use super::moves::Moves;
use super::scan::{Change, ScanStepDone};
use super::snapshots::{Needs, Reading, ReadingDone, Snapshots};
use super::stream::Stream;
use super::{Kind, Need, Notice, Scanned, Source};
use crate::format::frame::{Grant, SnapshotHeader, Urgency, Want};
use crate::raft_types::membership::ReplicaId;
use crate::replica::Event;
use crate::supervisor::desk::Desks;
use crate::supervisor::errands::Errand;
use crate::worker::mail::Mail;
use crate::{Config, Map, Worker, WorkerCount};

/// A snapshot sent in full is normally installed by the receiver's next commit.
const INSTALL_TIME: Duration = Duration::from_secs(10);
/// How long writes wait behind another shard's snapshot, before that is given up. Time for a rebase.
const QUEUING_TIME: Duration = Duration::from_secs(1);
const MOST_VAIN_WAITS: u8 = 16;
/// Of the sender's CPU: to capture and read a snapshot, apart from its bytes, and for a move's changes of membership.
const SNAPSHOT_COST: Duration = Duration::from_micros(20);
const MOVE_COST: Duration = Duration::from_micros(150);
/// Any budget buys this many moves their turn, so that their snapshots share a batch.
const MOVES_TOGETHER: usize = 8;

#[derive(Default)]
pub struct Feed {
    pub stream: Stream,
    tasks: Tasks,
    log: LogFeed,
    snapshots: Snapshots,
    moves: Moves,
    /// Moves are charged to it too.
    snapshot_pace: Pace,
    /// How fast the peer must receive if the catch-up is to end.
    floor_bytes_per_s: u64,
    announced: Option<Urgency>,
    /// The workers that have what the scan last found, each with the turn in which it will repack that.
    /// Until then it has not been taken from the credit.
    repacking: Vec<(usize, u64)>,
}

/// How a feed reaches replicas: any by mail, and directly those of the workers whose turn is ending.
pub struct Reach<'a, 'w> {
    pub desks: &'a mut Desks,
    pub workers: &'a mut [&'w mut Worker],
    pub view: &'a Arc<dyn View>,
    pub caught_up: crate::Horizon,
}

/// How the sender stands, at a heartbeat.
#[derive(Clone, Copy)]
pub struct Surroundings<'a> {
    pub budget: &'a Budget,
    pub replicas: u64,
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
    /// The same, of the snapshots that are still to be sent.
    unsent: [usize; 3],
    bytes: u64,
    /// Since when writes have waited for one of those.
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

    fn is_unsent_snapshot(&self) -> bool {
        self.kind() == Kind::Snapshot && !matches!(self.stage, Stage::Installing { .. })
    }

    fn is_awaited_snapshot(&self) -> bool {
        self.is_unsent_snapshot() && self.need.urgency == Urgency::Stalled
    }

    fn fail(&self, shard: ShardId, log_gone: bool, desks: &mut Desks) {
        desks.post(shard, Event::CatchUpFailed { to: self.to, log_gone });
    }
}

impl Tasks {
    fn insert(&mut self, shard: ShardId, task: Task) {
        self.remove(shard, task.kind());
        *self.count_of(&task) += 1;
        self.unsent[task.need.urgency as usize] += usize::from(task.is_unsent_snapshot());
        self.bytes += task.need.bytes;
        self.by_shard.insert((shard, task.kind()), task);
    }

    fn get(&self, shard: ShardId, kind: Kind) -> Option<Task> {
        self.by_shard.get(&(shard, kind)).copied()
    }

    fn remove(&mut self, shard: ShardId, kind: Kind) -> Option<Task> {
        let task = self.by_shard.remove(&(shard, kind))?;
        *self.count_of(&task) -= 1;
        self.unsent[task.need.urgency as usize] -= usize::from(task.is_unsent_snapshot());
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

    /// The snapshots that are still to be sent, and at least so urgent.
    fn unsent_from(&self, urgency: Urgency) -> usize {
        self.unsent[urgency as usize..].iter().sum()
    }

    fn note_waiting(&mut self, now: Moment) {
        let is_awaited = self.unsent_from(Urgency::Stalled) > 0;
        self.awaited_since = is_awaited.then(|| self.awaited_since.unwrap_or(now));
        if !is_awaited && std::mem::take(&mut self.has_displaced) {
            self.vain_waits = MOST_VAIN_WAITS.min(self.vain_waits + 1);
        }
    }

    fn fail_lost_snapshots(&mut self, now: Moment, desks: &mut Desks) {
        while let Some((since, shard)) =
            self.installing.pop_front_if(|it| it.0 + INSTALL_TIME <= now)
        {
            if self
                .get(shard, Kind::Snapshot)
                .is_some_and(|it| it.stage == Stage::Installing { since })
            {
                self.remove(shard, Kind::Snapshot).inspect(|task| task.fail(shard, false, desks));
            }
        }
    }
}

fn most_urgent(counts: [usize; 3]) -> Option<Urgency> {
    Urgency::ALL.into_iter().rfind(|&urgency| counts[urgency as usize] > 0)
}

impl Feed {
    pub fn is_active(&self) -> bool {
        self.shards_left() > 0 || !self.stream.is_drained()
    }

    fn shards_left(&self) -> u64 {
        (self.tasks.by_shard.len() + self.moves.len()) as u64
    }

    fn snapshot_urgency(&self) -> Option<Urgency> {
        most_urgent(self.tasks.by_snapshot).max(self.moves.urgency())
    }

    /// As the peer was last told.
    pub fn want(&self) -> Option<Want> {
        Some(Want {
            urgency: self.announced?,
            shards: self.shards_left(),
            bytes: self.tasks.bytes + self.moves.len() as u64 * self.snapshots.usual_bytes(),
            floor_bytes_per_s: self.floor_bytes_per_s,
        })
    }

    pub fn wake_at(&self, config: &Config) -> Moment {
        if self.stream.credit_bytes() == 0 {
            return Moment::NEVER;
        }
        let may_scan = self.is_scans_turn() && self.repacking.is_empty();
        let scan_at = if may_scan { self.log.ready_at() } else { Moment::NEVER };
        let repaid_at = self.snapshot_pace.repaid_at();
        let has_more = self.is_snapshots_turn() || self.room_for_moves(config) > 0;
        scan_at.min(if has_more && repaid_at > Moment(0) { repaid_at } else { Moment::NEVER })
    }

    /// Equals share the credit, or the log that some need could expire behind others' snapshots.
    fn is_scans_turn(&self) -> bool {
        self.tasks.log_urgency().is_some_and(|it| Some(it) >= self.snapshots.urgency())
    }

    fn is_snapshots_turn(&self) -> bool {
        self.snapshots.urgency().is_some_and(|it| Some(it) >= self.tasks.log_urgency())
    }

    /// How many could begin, and find their snapshots among the next to be sent.
    fn room_for_moves(&self, config: &Config) -> usize {
        let Some(urgency) = self.moves.next_urgency() else { return 0 };
        let ahead = self.moves.called() + self.tasks.unsent_from(urgency);
        self.snapshots.appetite(config.chunk_bytes()).saturating_sub(ahead)
    }

    /// The shard's leader would add a learner on the peer, or no longer would.
    pub fn update_move(&mut self, shard: ShardId, urgency: Option<Urgency>) {
        self.moves.update(shard, urgency);
    }

    /// Gives as many moves their turn as there is room and budget for.
    pub fn begin_moves(
        &mut self,
        peer: NodeId,
        now: Moment,
        budget: &Budget,
        desks: &mut Desks,
        config: &Config,
    ) {
        while self.room_for_moves(config) > 0 && self.snapshot_pace.available(now) > 0 {
            let count = self.room_for_moves(config).min(MOVES_TOGETHER);
            for shard in std::iter::from_fn(|| self.moves.call_next(now)).take(count) {
                self.snapshot_pace.spend(budget.price_of(MOVE_COST));
                desks.post(shard, Event::TurnToMove(peer));
            }
        }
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
            (Source::Snapshot(slot), _) => {
                self.moves.on_snapshot_asked(shard);
                self.snapshots.queue(shard, slot, urgency)
            }
        }
        self.tasks.insert(shard, task);
    }

    /// After a seal the peer refuses the snapshots that have been taken, so they are taken again.
    pub fn on_grant(&mut self, grant: Grant, now: Moment, desks: &mut Desks) {
        if grant.seals != self.stream.seals() {
            let taken = self.tasks.by_shard.iter().filter(|(_, task)| task.stage != Stage::Queued);
            for (shard, kind) in Vec::from_iter(taken.map(|(&key, _)| key)) {
                self.tasks.remove(shard, kind).inspect(|task| task.fail(shard, false, desks));
            }
        }
        self.stream.on_grant(grant, now);
    }

    /// The session has ended, and with it whatever was on its way.
    pub fn abandon(self, desks: &mut Desks) {
        self.tasks.by_shard.iter().for_each(|(&(shard, _), task)| task.fail(shard, false, desks));
    }

    /// What its scan and its snapshots ask of the node's budget.
    pub fn claims(&mut self, now: Moment) -> impl Iterator<Item = Claim> + use<> {
        let claim = |urgency: Option<Urgency>, pace: &mut Pace, is_for_snapshots| {
            Some(Claim { urgency: urgency?, is_used: pace.is_used(now), is_for_snapshots })
        };
        let scan = claim(self.tasks.log_urgency(), &mut self.log.pace, false);
        scan.into_iter().chain(claim(self.snapshot_urgency(), &mut self.snapshot_pace, true))
    }

    /// Sets the pace. Returns whether to tell the peer of our [want](Self::want): on every heartbeat, and
    /// at once when it becomes more urgent.
    pub fn pace(
        &mut self,
        now: Moment,
        is_heartbeat: bool,
        node: Surroundings,
        desks: &mut Desks,
    ) -> bool {
        let for_snapshots = most_urgent(self.tasks.by_snapshot).max(self.moves.next_urgency());
        if !is_heartbeat && self.tasks.log_urgency().max(for_snapshots) <= self.announced {
            return false;
        }
        self.tasks.fail_lost_snapshots(now, desks);
        self.tasks.note_waiting(now);
        self.moves.forget_unused_turns(now);
        self.announced = self.tasks.log_urgency().max(self.snapshot_urgency());
        let share = node.budget.share(self.announced.unwrap_or_default());
        if self.tasks.log_urgency().is_none() {
            self.log.reset();
        }
        let for_log = self.log.set_pace(share, node.wal_bytes_per_s, now);
        let for_snapshots = self.snapshot_floor(node);
        self.snapshot_pace.set_rate(share.map(|it| it + for_snapshots), now);
        self.floor_bytes_per_s = self.tasks.log_urgency().map_or(0, |_| for_log) + for_snapshots;
        true
    }

    /// Snapshots must outrun the growth of the shards that wait for one. And each must arrive before
    /// a third of the WAL has been written over, so that the entries which follow it are still there.
    fn snapshot_floor(&self, node: Surroundings) -> u64 {
        let shards = self.tasks.by_snapshot.iter().sum::<usize>() + self.moves.len();
        if shards == 0 {
            return 0;
        }
        let share_of_growth = shards as f64 / node.replicas.max(1) as f64;
        let wal_turns = self.snapshots.largest_bytes() as f64 / node.wal_cap_bytes.max(1) as f64;
        (node.wal_bytes_per_s as f64 * (3.0 * wal_turns).max(share_of_growth)) as u64
    }

    /// What a [convoy](super::Convoy) needs of it, if it has anything to send from the WAL just now.
    pub fn scanning(&mut self, recipient: Recipient, desks: &Desks) -> Option<Scanning<'_>> {
        self.repacking.retain(|&(worker, turn)| !desks[worker].has_ended_turn(turn));
        let urgency = self.tasks.log_urgency().filter(|_| self.is_scans_turn())?;
        let (credit_bytes, is_repacking) = (self.stream.credit_bytes(), !self.repacking.is_empty());
        Some(Scanning { recipient, log: &mut self.log, urgency, credit_bytes, is_repacking })
    }

    pub fn on_scanned(&mut self, done: ScanStepDone, peer: NodeId, now: Moment, desks: &mut Desks) {
        let outcome = self.log.on_step_done(done, now);
        self.deal(peer, outcome.scanned, desks);
        for shard in outcome.lost {
            self.tasks.remove(shard, Kind::Log).inspect(|task| task.fail(shard, true, desks));
            self.log.change(shard, Change::Leave);
        }
    }

    /// Of snapshots. Call until it returns `None`.
    pub fn next_read(
        &mut self,
        now: Moment,
        reach: &mut Reach,
        config: &Config,
    ) -> Option<Reading> {
        self.is_snapshots_turn().then_some(())?;
        let seals = self.stream.seals();
        let needs = &mut SnapshotTasks { tasks: &mut self.tasks, reach, now, seals };
        let available = self.snapshot_pace.available(now);
        let reading =
            self.snapshots.next_read(&self.stream, available, config.chunk_bytes(), needs)?;
        self.snapshot_pace.spend(reading.max_bytes);
        Some(reading)
    }

    /// Returns how many snapshots this finished reading.
    pub fn on_read_done(
        &mut self,
        done: ReadingDone,
        now: Moment,
        budget: &Budget,
        reach: &mut Reach,
    ) -> usize {
        self.snapshot_pace.refund(done.unused_bytes);
        let seals = self.stream.seals();
        let needs = &mut SnapshotTasks { tasks: &mut self.tasks, reach, now, seals };
        let count = self.snapshots.on_read_done(done, &mut self.stream, needs);
        self.snapshot_pace.spend(count * budget.price_of(SNAPSHOT_COST));
        count
    }

    fn deal(&mut self, peer: NodeId, scanned: Vec<Scanned>, desks: &mut Desks) {
        let mut shares = Vec::from_iter(desks.iter().map(|_| Vec::new()));
        let workers = WorkerCount::new(desks.len());
        scanned.into_iter().for_each(|it| shares[workers.owner(it.shard)].push(it));
        for (worker, share) in shares.into_iter().enumerate().filter(|it| !it.1.is_empty()) {
            desks[worker].mail.push(Mail::Scanned(peer, share));
            self.repacking.push((worker, desks[worker].turns + 1));
        }
    }
}

struct SnapshotTasks<'a, 'r, 'w> {
    tasks: &'a mut Tasks,
    reach: &'a mut Reach<'r, 'w>,
    now: Moment,
    seals: u64,
}

impl Needs for SnapshotTasks<'_, '_, '_> {
    fn is_in_reach(&self, shard: ShardId) -> bool {
        self.reach.workers.iter().any(|it| it.replicas.stripes().contains(shard))
    }

    fn send_for(&mut self, shard: ShardId) {
        let errands = &mut self.reach.desks.of(shard).errands;
        errands.extend(errands.is_empty().then_some(Errand::Capture));
    }

    fn capture(
        &mut self,
        shard: ShardId,
        urgency: Urgency,
        batch: u64,
    ) -> Option<(SnapshotHeader, SnapshotReader)> {
        let is_due = |task: &&mut Task| task.stage == Stage::Queued && task.need.urgency == urgency;
        let task = self.tasks.by_shard.get_mut(&(shard, Kind::Snapshot)).filter(is_due)?;
        let Reach { workers, view, caught_up, .. } = self.reach;
        let replica = workers.iter_mut().find_map(|it| it.replicas.replica_mut(shard))?;
        replica
            .take_snapshot(task.to, view, self.seals, *caught_up)
            .inspect(|_| task.stage = Stage::InBatch(batch))
    }

    fn belongs_to(&self, shard: ShardId, batch: u64) -> bool {
        self.tasks
            .get(shard, Kind::Snapshot)
            .is_some_and(|task| task.stage == Stage::InBatch(batch))
    }

    fn displace(&mut self, shard: ShardId) -> bool {
        let queuing_time = QUEUING_TIME * (1 << self.tasks.vain_waits);
        let is_in_the_way = self.tasks.unsent_from(Urgency::Stalled) > 0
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
            .inspect(|task| task.fail(shard, false, self.reach.desks));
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
