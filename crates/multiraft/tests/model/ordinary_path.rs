//! A small Raft in place of the `raft` crate, with the host's snapshots, ReadIndex and strict rejoin.
//!
//! There are no pre-votes and no timeouts: any voter may campaign at any time.

use crate::bugs::Bug;
use crate::checks::{Count, Env};
use crate::disk::Record;
use crate::link::{Append, Body, Frame, Header, ReadId};
use crate::log::{
    Entry, EntryId, LogIndex, Membership, NODES, Payload, REPLICAS, ReplicaId, Row, Set, Term,
};
use crate::node::{Event, Node, Path};

#[derive(Clone)]
pub enum Role {
    Follower(Option<ReplicaId>),
    Candidate(Set),
    Leader(Box<Leader>),
}

impl Default for Role {
    fn default() -> Role {
        Role::Follower(None)
    }
}

#[derive(Clone)]
pub struct Leader {
    pub term_start: LogIndex,
    pub progress: [Progress; REPLICAS],
    pub reads: Vec<Read>,
}

#[derive(Clone, Copy, Default)]
pub struct Progress {
    pub matched: LogIndex,
    pub next: LogIndex,
    /// Otherwise it is being probed.
    pub is_replicating: bool,
    /// The commit index that it reported, and the one that it will reach by rule 7.
    reported_commit: LogIndex,
    pub assumed_commit: LogIndex,
}

impl Progress {
    pub fn raise_matched(&mut self, index: LogIndex) {
        (self.matched, self.next) = (self.matched.max(index), self.next.max(index + 1));
    }
}

#[derive(Clone)]
pub struct Read {
    id: ReadId,
    must_see: LogIndex,
    confirmed_by: Set,
}

#[derive(Clone, Copy)]
pub enum Rejoin {
    Asking { round: u32, answered: Set, term: Term, floor: EntryId },
    CatchingUp { floor: EntryId },
}

impl Rejoin {
    pub fn asking(round: u32) -> Rejoin {
        Rejoin::Asking { round, answered: Set::default(), term: 0, floor: (0, 0) }
    }
}

impl Node {
    pub fn run_ordinary_path(&mut self, events: Vec<Event>, env: &mut Env) {
        let is_append =
            |it: &Event| matches!(it, Event::Synced | Event::Message((_, Body::Append(_))));
        let forgets = env.has(Bug::OrdinaryAppendDoesNotGather) && events.iter().all(is_append);
        // A sync changes only the row.
        let visits = events.iter().any(|it| !matches!(it, Event::Synced));
        if visits && !forgets && !self.row.loose.is_empty() {
            env.count(Count::Gathered);
            self.row.gather();
        }
        for event in events {
            match event {
                Event::Message((header, body)) => self.on_message(header, body, env),
                Event::Write => self.propose(Payload::Write(env.new_id()), env),
                Event::Read { must_see } => self.begin_read(must_see, env),
                Event::Synced => self.commit_by_quorum(env),
                Event::Tick => self.tick(env),
                Event::Campaign => self.campaign(env),
                Event::StepDown => self.role = Role::Follower(None),
                Event::Reconfigure(next) => self.propose_membership(next, env),
                Event::Resync(peer) => self.resync(peer, env),
                Event::SendSnapshot(to) => self.send_snapshot(to, env),
                Event::CatchUp { to, first, limit } => self.send_catch_up(to, first, limit, env),
            }
        }
        self.apply(Path::Ordinary, env);
        self.answer_reads(env);
        env.check(
            self.quorum_index(env).is_none(),
            "an entry that a majority holds is not committed",
        );
    }

    fn send(&mut self, to: ReplicaId, body: Body, env: &Env) {
        let batch = match body {
            Body::ReadIndex(_) | Body::ReadIndexReply(_) | Body::RejoinQuestion(_) => 0,
            Body::Append(_) => self.hard_state_batch,
            _ if env.has(Bug::ReplyIgnoresFastRecords) => self.ordinary_batch,
            _ => self.last_batch,
        };
        let (message, link) = ((self.header(to), body), &mut self.links[to % NODES]);
        if batch <= self.disk.synced {
            link.send(message, false, env);
        } else {
            link.messages_after_sync.push_back((batch, message));
        }
    }

    fn broadcast(&mut self, body: &Body, env: &Env) {
        self.row.others().for_each(|to| self.send(to, body.clone(), env));
    }

    fn on_message(&mut self, header: Header, body: Body, env: &mut Env) {
        let Header { from, to, term } = header;
        if self.row.membership.has_removed(from) {
            return;
        }
        if to > self.row.id {
            match &body {
                Body::Snapshot(snapshot) => {
                    env.count(Count::ReplicaReplaced);
                    self.replace_row(Row { id: to, term, vote: None, ..*snapshot.clone() }, env);
                }
                Body::Append(_) => {
                    let reply = (Header { from: to, to: from, term }, Body::Absent);
                    self.links[from % NODES].next_frame.messages.push(reply);
                }
                _ => {}
            }
        }
        if to != self.row.id || self.row.is_tombstone || !self.rejoin_allows(header, &body, env) {
            return;
        }
        if term < self.row.term {
            if matches!(body, Body::Append(_) | Body::ReadIndex(_)) {
                self.send(from, Body::StaleTerm, env);
            }
            return;
        }
        if term > self.row.term {
            self.set_hard_state(term, None, env);
        }
        match body {
            Body::Append(append) => self.on_append(from, append, env),
            Body::Appended { index, commit } => self.on_appended(from, index, commit, env),
            Body::Rejected { index, hint } => self.on_rejected(from, index, hint, env),
            Body::Absent => self.send_snapshot(from, env),
            Body::Snapshot(snapshot) => self.on_snapshot(from, *snapshot, env),
            Body::Vote(last) => self.on_vote(from, last, env),
            Body::Voted => self.on_voted(from, env),
            Body::ReadIndex(id) => self.send(from, Body::ReadIndexReply(id), env),
            Body::ReadIndexReply(id) => self.on_read_index_reply(from, id),
            Body::StaleTerm | Body::RejoinQuestion(_) | Body::RejoinAnswer(..) => {}
        }
    }

    fn tick(&mut self, env: &mut Env) {
        // A heartbeat repeats "settled".
        self.links.iter_mut().for_each(|link| link.settled_told = 0);
        if let Some(Rejoin::Asking { .. }) = self.rejoin {
            let round = env.new_id();
            self.rejoin = Some(Rejoin::asking(round));
            self.broadcast(&Body::RejoinQuestion(round), env);
        }
        if !env.has(Bug::UnconfirmedReadIsForgotten) {
            let overdue: Vec<_> = self.fast_reads.extract_if(.., |read| read.is_overdue).collect();
            overdue.iter().for_each(|read| self.begin_read(read.must_see, env));
            self.fast_reads.iter_mut().for_each(|read| read.is_overdue = true);
        }
        let Some(leader) = self.leader() else { return };
        let (progress, read) = (leader.progress, leader.reads.last().map(|read| read.id));
        for to in self.row.others() {
            let Progress { matched, is_replicating, reported_commit, assumed_commit, .. } =
                progress[to];
            let knows_commit = reported_commit.max(assumed_commit) >= self.row.commit;
            if matched < self.row.last() || !is_replicating || !knows_commit {
                self.send_append(to, env);
            }
        }
        if let Some(id) = read {
            self.broadcast(&Body::ReadIndex(id), env);
        }
    }

    /// The neighbour may have restarted, and has certainly dropped its list for rule 7.
    fn resync(&mut self, peer: usize, env: &Env) {
        let Some(leader) = self.leader() else { return };
        for progress in leader.progress.iter_mut().skip(peer).step_by(NODES) {
            progress.reported_commit = 0;
            if !env.has(Bug::AssumedCommitOutlivesSession) {
                progress.assumed_commit = 0;
            }
        }
    }
}

// Elections.
impl Node {
    fn set_hard_state(&mut self, term: Term, vote: Option<ReplicaId>, env: &Env) {
        (self.row.term, self.row.vote, self.role) = (term, vote, Role::Follower(None));
        self.record(Record::HardState(term, vote), Path::Ordinary, env);
    }

    fn campaign(&mut self, env: &Env) {
        let row = &self.row;
        let is_ready = self.durable == row.last() && !row.has_unapplied_change(row.commit);
        if is_ready && row.membership.votes(row.id) && !self.leads() && self.rejoin.is_none() {
            self.set_hard_state(row.term + 1, Some(row.id), env);
            self.role = Role::Candidate(Set::of([self.row.id]));
            self.broadcast(&Body::Vote(self.row.last_id()), env);
        }
    }

    fn on_vote(&mut self, from: ReplicaId, last: EntryId, env: &Env) {
        if self.row.vote.is_none_or(|vote| vote == from) && last >= self.row.last_id() {
            self.set_hard_state(self.row.term, Some(from), env);
            self.send(from, Body::Voted, env);
        }
    }

    fn on_voted(&mut self, from: ReplicaId, env: &mut Env) {
        let Role::Candidate(votes) = &mut self.role else { return };
        *votes = votes.with(from);
        if self.row.membership.is_quorum(*votes) {
            let term_start = self.row.last() + 1;
            let progress = [Progress { next: term_start, ..Progress::default() }; REPLICAS];
            self.role = Role::Leader(Box::new(Leader { term_start, progress, reads: Vec::new() }));
            self.propose(Payload::Empty, env);
            self.row.others().for_each(|to| self.send_append(to, env));
        }
    }

    /// Handles strict rejoin's own messages, and says whether Raft may see any other.
    fn rejoin_allows(&mut self, header: Header, body: &Body, env: &mut Env) -> bool {
        match (body, &mut self.rejoin) {
            (&Body::RejoinQuestion(round), _) => {
                self.send(header.from, Body::RejoinAnswer(round, self.row.last_id()), env);
            }
            (
                &Body::RejoinAnswer(asked, last),
                Some(Rejoin::Asking { round, answered, term, floor }),
            ) if asked == *round && self.row.membership.votes(header.from) => {
                *answered = answered.with(header.from);
                (*term, *floor) = (header.term.max(*term), last.max(*floor));
                if answered.count() == 2 {
                    env.count(Count::Rejoined);
                    let (term, floor) = (self.row.term.max(*term), *floor);
                    let vote = self.row.vote.filter(|_| term == self.row.term);
                    self.rejoin =
                        (self.row.last_id() < floor).then_some(Rejoin::CatchingUp { floor });
                    self.set_hard_state(term, vote.or(Some(self.row.id)), env);
                }
            }
            (Body::RejoinAnswer(..), _) | (_, Some(Rejoin::Asking { .. })) => {}
            (Body::Vote(last), Some(Rejoin::CatchingUp { floor })) if last < floor => {}
            _ => return true,
        }
        false
    }
}

// Replication and membership.
impl Node {
    fn propose(&mut self, payload: Payload, env: &mut Env) {
        let Some(progress) = self.leader().map(|leader| leader.progress) else { return };
        let entry = Entry { term: self.row.term, payload };
        self.append(self.row.last() + 1, &[entry], self.row.commit, env);
        for to in self.row.others().filter(|&to| progress[to].is_replicating) {
            self.send_append(to, env);
        }
    }

    pub fn may_change_membership(&self) -> bool {
        matches!(&self.role, Role::Leader(leader) if self.row.applied >= leader.term_start)
            && !self.row.has_unapplied_change(self.row.last())
    }

    fn propose_membership(&mut self, next: Membership, env: &mut Env) {
        if self.may_change_membership() {
            self.propose(Payload::Membership(next), env);
        }
    }

    pub fn adopt(&mut self, next: Membership, env: &mut Env) {
        self.row.membership = next;
        if next.has_removed(self.row.id) {
            self.replace_row(Row::tombstone(self.row.id), env);
        } else if self.leads() && !next.votes(self.row.id) {
            self.role = Role::Follower(None);
        }
        self.commit_by_quorum(env);
    }

    fn replace_row(&mut self, row: Row, env: &Env) {
        (self.row, self.role) = (row.clone(), Role::Follower(None));
        self.fast_reads.clear();
        self.record(Record::Start(row), Path::Ordinary, env);
    }

    fn send_append(&mut self, to: ReplicaId, env: &Env) {
        let (Role::Leader(leader), row) = (&mut self.role, &self.row) else { return };
        let progress = &mut leader.progress[to];
        let next = progress.next;
        progress.is_replicating &= next > row.evicted;
        if progress.is_replicating {
            progress.next = row.last() + 1;
        }
        if next > row.evicted {
            let (previous, entries) = (row.id_at(next - 1), row.log[next..].to_vec());
            self.send(to, Body::Append(Append { previous, entries, commit: row.commit }), env);
        } else if next > row.snapshot && self.conditions.keeps_wal {
            self.send_catch_up(to, next, 16, env);
        } else {
            self.send_snapshot(to, env);
        }
    }

    fn send_snapshot(&mut self, to: ReplicaId, env: &Env) {
        if !self.leads() || !self.row.membership.members.has(to) {
            return;
        }
        let is_old = env.has(Bug::SnapshotMissesFastApply);
        let at = if is_old { self.ordinary_applied } else { self.row.applied };
        let log = self.row.log[..=at].to_vec();
        let snapshot = Row {
            log,
            loose: Vec::new(),
            evicted: at,
            snapshot: at,
            commit: at,
            applied: at,
            ..self.row
        };
        let messages = vec![(self.header(to), Body::Snapshot(Box::new(snapshot)))];
        self.links[to % NODES].catch_up.push(Frame { messages, ..Frame::default() });
    }

    fn on_snapshot(&mut self, from: ReplicaId, snapshot: Row, env: &mut Env) {
        let previous = snapshot.last_id();
        if previous.1 > self.row.commit && !self.row.holds(previous) {
            env.count(Count::SnapshotInstalled);
            let Row { id, term, vote, .. } = self.row;
            self.replace_row(Row { id, term, vote, ..snapshot }, env);
        }
        self.on_append(from, Append { previous, entries: Vec::new(), commit: previous.1 }, env);
    }

    fn on_append(&mut self, from: ReplicaId, append: Append, env: &mut Env) {
        self.role = Role::Follower(Some(from));
        let (previous, end) = (append.previous.1, append.end());
        if !self.row.holds(append.previous) {
            let hint = if previous > self.row.last() { self.row.last() } else { self.row.commit };
            return self.send(from, Body::Rejected { index: previous, hint }, env);
        }
        let commit = append.commit.min(end);
        let mut entries = append.entries.iter().zip(previous + 1..);
        if let Some(held) = entries.position(|(entry, index)| !self.row.holds((entry.term, index)))
        {
            env.count(Count::OrdinaryAccepted);
            self.append(previous + 1 + held, &append.entries[held..], commit, env);
        }
        self.commit(commit, env);
        let last = self.row.last_id();
        self.rejoin.take_if(|it| matches!(it, Rejoin::CatchingUp { floor } if last >= *floor));
        self.send(from, Body::Appended { index: end, commit: self.row.commit }, env);
    }

    fn on_appended(&mut self, from: ReplicaId, index: LogIndex, commit: LogIndex, env: &mut Env) {
        let last = self.row.last();
        let Some(leader) = self.leader() else { return };
        let progress = &mut leader.progress[from];
        progress.raise_matched(index.min(last));
        progress.reported_commit = progress.reported_commit.max(commit);
        progress.is_replicating = true;
        if progress.next <= last {
            self.send_append(from, env);
        }
        self.commit_by_quorum(env);
    }

    fn on_rejected(&mut self, from: ReplicaId, index: LogIndex, hint: LogIndex, env: &Env) {
        let Some(leader) = self.leader() else { return };
        let progress = &mut leader.progress[from];
        if index > progress.matched && (progress.is_replicating || index + 1 >= progress.next) {
            progress.next = index.min(hint + 1).min(progress.next).max(progress.matched + 1);
            progress.is_replicating = false;
            self.send_append(from, env);
        }
    }

    fn quorum_index(&self, env: &Env) -> Option<LogIndex> {
        let index = self.highest_held(|holders| self.row.membership.is_quorum(holders), env)?;
        (self.row.entry(index).term == self.row.term).then_some(index)
    }

    fn commit_by_quorum(&mut self, env: &mut Env) {
        if let Some(index) = self.quorum_index(env) {
            self.commit(index, env);
        }
    }
}

// ReadIndex.
impl Node {
    fn begin_read(&mut self, must_see: LogIndex, env: &mut Env) {
        let (id, confirmed_by) = (env.new_id(), Set::of([self.row.id]));
        let Some(leader) = self.leader() else { return };
        leader.reads.push(Read { id, must_see, confirmed_by });
        self.broadcast(&Body::ReadIndex(id), env);
    }

    fn on_read_index_reply(&mut self, from: ReplicaId, id: ReadId) {
        let Some(leader) = self.leader() else { return };
        for read in leader.reads.iter_mut().filter(|read| read.id <= id) {
            read.confirmed_by = read.confirmed_by.with(from);
        }
    }

    fn answer_reads(&mut self, env: &mut Env) {
        let (Role::Leader(leader), row) = (&mut self.role, &self.row) else { return };
        let has_applied = row.applied >= leader.term_start;
        let may_run = |read: &mut Read| has_applied && row.membership.is_quorum(read.confirmed_by);
        for read in leader.reads.extract_if(.., may_run) {
            env.count(Count::OrdinaryRead);
            env.answer_read(row, read.must_see);
        }
    }
}
