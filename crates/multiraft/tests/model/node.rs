//! One node, with its replica of the one shard: the turn, and what both paths share.

use std::collections::VecDeque;
use std::mem::take;

use crate::bugs::Bug;
use crate::checks::{Count, Env};
use crate::disk::{BatchNo, Checkpoint, Disk, Record};
use crate::link::{Body, Frame, Header, Link, Message, ReadId};
use crate::log::{Entry, LogIndex, Membership, NODES, NodeId, Payload, ReplicaId, Row, Set};
use crate::ordinary_path::{Leader, Rejoin, Role};

/// Work for the ordinary path.
#[derive(Clone)]
pub enum Event {
    Message(Message),
    Write,
    Read { must_see: LogIndex },
    Synced,
    Tick,
    Campaign,
    StepDown,
    Reconfigure(Membership),
    Resync(NodeId),
    SendSnapshot(ReplicaId),
    CatchUp { to: ReplicaId, first: LogIndex, limit: usize },
}

#[derive(Clone, Copy, PartialEq)]
pub enum Path {
    Fast,
    Ordinary,
}

/// A read that waits for a multi-append to be confirmed.
#[derive(Clone)]
pub struct FastRead {
    pub id: ReadId,
    pub must_see: LogIndex,
    pub is_overdue: bool,
}

/// What has arrived since the last turn.
#[derive(Clone, Default)]
pub struct Inbox {
    pub frames: Vec<(NodeId, Frame)>,
    pub events: Vec<Event>,
    pub writes: usize,
    /// Some of the writes stand for the pieces of one large value.
    pub has_large_value: bool,
    /// What the latest read must see. A turn's reads share their fate.
    pub read: Option<LogIndex>,
    /// Other shards have something for every neighbour.
    pub other_shards: bool,
    pub checkpoint: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Conditions {
    /// It applies nothing, and holds back "settled".
    pub is_slow: bool,
    /// Stopped or quarantined, as far as the fast path can tell.
    pub refuses: bool,
    pub is_transferring: bool,
    /// It feeds a follower from the WAL where it can, rather than by snapshot.
    pub keeps_wal: bool,
}

#[derive(Clone)]
enum CheckpointStage {
    Begun { replay_from: BatchNo, must_save: bool },
    Saved { next: Checkpoint, after_sync: BatchNo },
}

#[derive(Clone, Default)]
pub struct Node {
    pub id: NodeId,
    pub disk: Disk,
    pub row: Row,
    pub role: Role,
    pub rejoin: Option<Rejoin>,
    pub links: [Link; NODES],
    pub inbox: Inbox,
    pub conditions: Conditions,
    pub fast_reads: Vec<FastRead>,
    /// The log is synced up to here.
    pub durable: LogIndex,
    pub hard_state_batch: BatchNo,
    pub last_batch: BatchNo,
    /// `last_batch` and `applied` without the fast path's changes. Only bugs use them.
    pub ordinary_batch: BatchNo,
    pub ordinary_applied: LogIndex,
    batch: Vec<(Path, Record)>,
    unsynced: VecDeque<(BatchNo, LogIndex)>,
    is_unsaved: bool,
    checkpoint: Option<CheckpointStage>,
}

impl Node {
    /// `row` is what `disk` replays to.
    pub fn start(id: NodeId, mut disk: Disk, row: Row) -> Node {
        disk.batches.truncate(disk.synced);
        Node {
            id,
            durable: row.last(),
            last_batch: disk.synced,
            ordinary_batch: disk.synced,
            ordinary_applied: row.applied,
            is_unsaved: true,
            disk,
            row,
            ..Node::default()
        }
    }

    pub fn turn(&mut self, env: &mut Env) {
        let Inbox { frames, mut events, writes, has_large_value, read, other_shards, checkpoint } =
            take(&mut self.inbox);
        self.note_synced();

        let mut steps = Vec::new();
        for (from, frame) in &frames {
            self.sort_receipts(*from, frame, &mut steps, env);
        }
        let mut exceptions = Vec::new();
        for (from, frame) in frames {
            if let Some(multi_append) = frame.multi_append {
                if self.links[from].partial.is_some() {
                    env.count(Count::PiecesOvertaken);
                }
                self.receive(from, multi_append, &mut exceptions, env);
            }
            if frame.messages.iter().any(|(_, body)| matches!(body, Body::Rejected { .. })) {
                env.count(Count::Rejected);
            }
            events.extend(frame.messages.into_iter().map(Event::Message));
            let joined =
                frame.pieces.into_iter().filter_map(|it| self.receive_piece(from, it, env));
            events.extend(joined.map(Event::Message));
        }
        let place = if env.has(Bug::ExceptionsGoFirst) { 0 } else { events.len() };
        events.splice(place..place, exceptions.into_iter().map(Event::Message));

        if self.may_use_fast_path(env) {
            self.send_multi_appends(writes, has_large_value, read, other_shards, env);
        } else {
            self.send_multi_appends(0, false, None, other_shards, env);
            events.extend(std::iter::repeat_n(Event::Write, writes));
            events.extend(read.map(|must_see| Event::Read { must_see }));
        }
        self.run_steps(steps, &mut events, env);

        let saves_early = env.has(Bug::CheckpointSavesBetweenPaths);
        if checkpoint && saves_early {
            self.continue_checkpoint(env);
        }
        self.run_ordinary_path(events, env);
        if checkpoint && !saves_early {
            self.continue_checkpoint(env);
        }
        self.links.iter_mut().for_each(Link::send_pieces);
        self.check_catch_up(env);
        self.write_batch(env);
    }

    /// Only a log that was cut or begun again can have taken an entry twice.
    fn check_catch_up(&self, env: &mut Env) {
        let frames = self.links.iter().flat_map(|link| &link.catch_up);
        let mut lists = frames.flat_map(|frame| &frame.multi_append);
        if lists.any(|it| !it.appends.is_sorted_by(|a, b| a.append.end() < b.append.end())) {
            let taken = self.disk.batches.iter().flatten().flat_map(|record| record.runs(false));
            let was_cut = !taken.is_sorted_by(|a, b| a.0 + a.2.len() <= b.0);
            env.check(was_cut, "a catch-up repeats an entry");
        }
    }

    pub fn leader(&mut self) -> Option<&mut Leader> {
        match &mut self.role {
            Role::Leader(leader) => Some(leader),
            _ => None,
        }
    }

    pub fn leads(&self) -> bool {
        matches!(self.role, Role::Leader(_))
    }

    pub fn header(&self, to: ReplicaId) -> Header {
        Header { from: self.row.id, to, term: self.row.term }
    }

    /// The highest index above the commit index whose holders are `enough`.
    pub fn highest_held(&self, enough: impl Fn(Set) -> bool, env: &Env) -> Option<LogIndex> {
        let Role::Leader(leader) = &self.role else { return None };
        let own =
            if env.has(Bug::OwnCopyCountsBeforeSync) { self.row.last() } else { self.durable };
        let matched =
            |id: ReplicaId| if id == self.row.id { own } else { leader.progress[id].matched };
        let members = self.row.membership.members;
        let holders = |index| Set::of(members.iter().filter(|&id| matched(id) >= index));
        (self.row.commit + 1..=self.row.last()).rfind(|&index| enough(holders(index)))
    }

    pub fn commit(&mut self, through: LogIndex, env: &mut Env) {
        env.commit(&mut self.row, through);
        if env.has(Bug::WriteIsAnsweredBeforeApplying) && self.leads() {
            env.answer_write(through);
        }
    }

    pub fn apply(&mut self, path: Path, env: &mut Env) {
        while self.row.applied < self.row.commit && !self.conditions.is_slow {
            let index = self.row.applied + 1;
            let entry = self.row.entry(index);
            let change = entry.membership();
            if change.is_some() && path == Path::Fast && !env.has(Bug::FastPathAppliesMembership) {
                return;
            }
            (self.row.applied, self.row.state) = (index, entry.apply_to(self.row.state));
            env.check_state(&self.row);
            if index >= self.row.log.len() {
                env.count(Count::AppliedLoose);
            }
            self.note_change(path, env);
            let is_own = self.leads() && entry.term == self.row.term;
            if is_own && matches!(entry.payload, Payload::Write(_)) {
                env.answer_write(index);
            }
            if path == Path::Ordinary {
                self.ordinary_applied = index;
                if let Some(next) = change {
                    env.count(Count::MembershipApplied);
                    self.adopt(next, env);
                }
            }
        }
    }

    /// Replaces the log from `first` on, and logs that with the commit index.
    pub fn append(&mut self, first: LogIndex, entries: &[Entry], commit: LogIndex, env: &mut Env) {
        if !env.check(first > self.row.commit, "a committed entry is replaced") {
            return;
        }
        self.row.log.truncate(first);
        self.row.log.extend(entries);
        let commit = commit.max(self.row.commit);
        self.record(
            Record::Entries { first, commit, entries: entries.to_vec() },
            Path::Ordinary,
            env,
        );
    }

    pub fn record(&mut self, record: Record, path: Path, env: &Env) {
        let batch = self.disk.batches.len() + 1;
        match &record {
            Record::OtherShards => return self.batch.push((path, record)),
            Record::HardState(..) => self.hard_state_batch = batch,
            Record::Entries { .. } | Record::MultiAppend { .. } => {
                let runs = record.runs(false);
                if runs.is_empty() {
                    return self.batch.push((path, record));
                }
                for (first, _, entries) in runs {
                    self.durable = self.durable.min(first - 1);
                    self.unsynced.retain(|&(_, last)| last < first);
                    self.unsynced.push_back((batch, first + entries.len() - 1));
                }
            }
            Record::Start(row) => {
                (self.durable, self.hard_state_batch) = (0, batch);
                self.unsynced = [(batch, row.last())].into();
                self.ordinary_applied = row.applied;
            }
        }
        self.batch.push((path, record));
        self.last_batch = batch;
        if path == Path::Ordinary {
            self.ordinary_batch = batch;
        }
        self.note_change(path, env);
    }

    /// The batch whose sync covers everything logged so far.
    pub fn current_batch(&self) -> BatchNo {
        self.disk.batches.len() + usize::from(!self.batch.is_empty())
    }

    /// What this turn has for `to` on the live connection.
    pub fn take_frame(&mut self, to: NodeId) -> Option<Frame> {
        let link = &mut self.links[to];
        if link.next_frame.is_empty() && link.settled == link.settled_told {
            return None;
        }
        link.settled_told = link.settled;
        let frame = Frame { settled: link.settled, ..take(&mut link.next_frame) };
        link.is_up.then_some(frame)
    }

    /// Rule 6.
    pub fn begin_session(&mut self, peer: NodeId, env: &Env) {
        let old = take(&mut self.links[peer]);
        let link = &mut self.links[peer];
        link.is_up = true;
        match env.bug {
            Some(Bug::SentListOutlivesSession) => link.unacknowledged = old.unacknowledged,
            Some(Bug::ReadListOutlivesSession) => link.unconfirmed = old.unconfirmed,
            Some(Bug::AckOutlivesSession) => {
                link.acknowledge_after_sync = old.acknowledge_after_sync
            }
            Some(Bug::AcceptedListOutlivesSession) => link.accepted = old.accepted,
            Some(Bug::SettledOutlivesSession) => link.settled_heard = old.settled_heard,
            Some(Bug::PiecesOutliveSession) => link.partial = old.partial,
            Some(Bug::UnsentPiecesOutliveSession) => link.unsent_pieces = old.unsent_pieces,
            Some(Bug::LooseEntriesDieWithSession) => self.row.lose_unapplied_loose(),
            _ => {}
        }
        for (from, frame) in &mut self.inbox.frames {
            if *from == peer && !env.has(Bug::InputOutlivesSession) {
                frame.keep_only_messages();
            }
        }
        self.inbox.events.push(Event::Resync(peer));
    }

    /// Frees the multi-appends, whoever has yet to acknowledge them, and empties the cache.
    pub fn evict(&mut self, env: &Env) {
        if env.has(Bug::EvictionTakesUnappliedEntries) {
            self.row.lose_unapplied_loose();
        }
        self.row.gather();
        self.row.evicted = self.row.evicted.max(self.row.applied.min(self.durable));
    }

    fn note_change(&mut self, path: Path, env: &Env) {
        self.is_unsaved |= path == Path::Ordinary || !env.has(Bug::CheckpointSkipsShard);
    }

    fn note_synced(&mut self) {
        let synced = self.disk.synced;
        while let Some((_, last)) = self.unsynced.pop_front_if(|it| it.0 <= synced) {
            self.durable = last;
        }
        for link in &mut self.links {
            while let Some((_, it)) = link.messages_after_sync.pop_front_if(|it| it.0 <= synced) {
                link.next_frame.messages.push(it);
            }
            while let Some((_, it)) = link.acknowledge_after_sync.pop_front_if(|it| it.0 <= synced)
            {
                link.next_frame.acknowledged.push(it);
            }
            let may_settle = |it: &mut (BatchNo, _)| it.0 <= synced && !self.conditions.is_slow;
            while let Some((_, number)) = link.unsettled.pop_front_if(may_settle) {
                link.settled = number;
            }
        }
    }

    fn write_batch(&mut self, env: &Env) {
        if env.has(Bug::FastRecordsAreLoggedLast) {
            self.batch.sort_by_key(|(path, _)| *path == Path::Fast);
        }
        if !self.batch.is_empty() {
            self.disk.batches.push(self.batch.drain(..).map(|(_, record)| record).collect());
        }
    }

    /// One stage of three: note where the WAL ends; save the replica; after the sync, take effect.
    fn continue_checkpoint(&mut self, env: &Env) {
        self.checkpoint = match self.checkpoint.take() {
            None => {
                let replay_from = self.current_batch() + 1;
                Some(CheckpointStage::Begun { replay_from, must_save: self.is_unsaved })
            }
            Some(CheckpointStage::Begun { replay_from, must_save }) => {
                let mut next = Checkpoint { replay_from, ..self.disk.checkpoint.clone() };
                if must_save {
                    let is_old = env.has(Bug::CheckpointKeepsOldAsOf);
                    next.as_of = if is_old { self.ordinary_batch } else { self.last_batch };
                    next.row = Row { evicted: self.row.applied, ..self.row.clone() };
                    if env.has(Bug::CheckpointMissesLooseEntries) {
                        next.row.lose_unapplied_loose();
                    }
                    next.row.gather();
                    self.is_unsaved = false;
                }
                Some(CheckpointStage::Saved { next, after_sync: self.current_batch() })
            }
            Some(CheckpointStage::Saved { next, after_sync }) if after_sync <= self.disk.synced => {
                self.disk.checkpoint = next;
                None
            }
            waiting => waiting,
        };
    }
}
