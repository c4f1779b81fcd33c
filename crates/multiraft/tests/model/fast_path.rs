//! Multi-appends, from both ends. The rules' numbers are those of `docs/internals/replication.md`.

use std::array::from_fn;

use crate::bugs::Bug;
use crate::checks::{Count, Env};
use crate::disk::Record;
use crate::link::{
    Accepted, Append, Body, Channel, FastAppend, Frame, Header, Message, MultiAppend, ReadId,
    Receipt, Recipient,
};
use crate::log::{Entry, LogIndex, NODES, NodeId, Payload, ReplicaId, Set};
use crate::node::{Event, FastRead, Node, Path};
use crate::ordinary_path::Role;

/// What a receipt means for the shard.
pub enum Step {
    Acknowledged { header: Header, end: LogIndex, channel: Channel, is_marked: bool },
    Confirmed(Header, ReadId),
}

// The leader.
impl Node {
    /// Rule 1.
    pub fn may_use_fast_path(&self, env: &Env) -> bool {
        let (Role::Leader(leader), row) = (&self.role, &self.row) else { return false };
        let reached =
            if env.has(Bug::FastPathBeforeOwnTermApplied) { row.commit } else { row.applied };
        reached >= leader.term_start
            && (row.membership.voters.count() == 3 || env.has(Bug::FastPathWithFourVoters))
            && (row.membership.old_voters.is_none() || env.has(Bug::FastPathWhileJoint))
            && (!row.has_unapplied_change(row.last()) || env.has(Bug::FastPathWhileChangeIsPending))
            && (!self.conditions.is_transferring || env.has(Bug::FastPathWhileTransferring))
    }

    pub fn send_multi_appends(
        &mut self,
        writes: usize,
        has_large_value: bool,
        read: Option<LogIndex>,
        other_shards: bool,
        env: &mut Env,
    ) {
        let append = (writes > 0).then(|| self.propose_fast(writes, env));
        let read = read.and_then(|must_see| self.begin_fast_read(must_see, env));
        if other_shards {
            self.record(Record::OtherShards, Path::Fast, env);
        }
        let membership = self.row.membership;
        let asked =
            if env.has(Bug::ReadIsSentToLearner) { membership.members } else { membership.voters };
        let batch = if env.has(Bug::SettledBeforeSync) { 0 } else { self.current_batch() };
        for peer in Set::ALL_NODES.without(self.id).iter() {
            let is_there = |id: &ReplicaId| id % NODES == peer;
            let has_member = membership.members.iter().any(|id| is_there(&id));
            let mut appends = Vec::from_iter(append.clone().filter(|_| has_member));
            if (has_large_value || self.links[peer].has_pieces_ahead(env))
                && let Some(append) = appends.pop()
                && let Some(to) = append.recipients[peer]
            {
                let message = (append.header(to), Body::Append(append.append));
                self.links[peer].send(message, has_large_value, env);
            }
            let read = asked.iter().find(is_there).map(|to| self.header(to)).zip(read);
            if other_shards || read.is_some() || !appends.is_empty() {
                let multi_append = self.number(peer, Channel::Live, appends, read);
                self.links[peer].unsettled.push_back((batch, multi_append.number));
                self.links[peer].next_frame.multi_append = Some(multi_append);
            }
        }
    }

    fn propose_fast(&mut self, writes: usize, env: &mut Env) -> FastAppend {
        let term = self.row.term;
        let write = |_| Entry { term, payload: Payload::Write(env.new_id()) };
        let entries = (0..writes).map(write).collect();
        let append = Append { previous: self.row.last_id(), entries, commit: self.row.commit };
        let first = self.row.last() + 1;
        self.row.loose.extend(&append.entries);

        let mut recipients = [None; NODES];
        for (node, recipient) in recipients.iter_mut().enumerate() {
            // Of two members on one node, the earlier was lost with its disk.
            let Some(id) = self.row.others().filter(|id| id % NODES == node).last() else {
                continue;
            };
            let progress = &mut self.leader().expect("rule 1").progress[id];
            // Rule 2.
            if progress.is_replicating && progress.next == first {
                progress.next = append.end() + 1;
            } else if !env.has(Bug::AppendGoesToEveryFollower) {
                continue;
            }
            let is_marked = self.row.membership.voters.has(id) || env.has(Bug::LearnerIsMarked);
            *recipient = Some(Recipient { id, is_marked });
        }
        let append = FastAppend { from: self.row.id, term, recipients, append };
        self.log_multi_append(vec![append.clone()], Set::default(), env);
        append
    }

    fn log_multi_append(&mut self, mut appends: Vec<FastAppend>, skipped: Set, env: &Env) {
        if env.has(Bug::FastRecordOmitsCommit) {
            appends.iter_mut().for_each(|it| it.append.commit = 0);
        }
        self.record(Record::MultiAppend { appends, skipped }, Path::Fast, env);
    }

    fn begin_fast_read(&mut self, must_see: LogIndex, env: &mut Env) -> Option<ReadId> {
        if let Some(earlier) = self.fast_reads.last_mut()
            && env.has(Bug::ReadJoinsEarlierRequest)
        {
            earlier.must_see = must_see;
            return None;
        }
        let id = env.new_id();
        self.fast_reads.push(FastRead { id, must_see, is_overdue: false });
        Some(id)
    }

    /// Repacks entries from the WAL. `first` is only a hint.
    pub fn send_catch_up(&mut self, to: ReplicaId, first: LogIndex, limit: usize, env: &Env) {
        if !self.leads() && !env.has(Bug::CatchUpFromDeposedLeader) {
            return;
        }
        let row = &self.row;
        let is_current = |index, entry: &Entry| {
            row.holds((entry.term, index))
                || env.has(Bug::CatchUpSendsReplacedEntry) && index <= row.last()
        };
        let found = self
            .disk
            .scan(env)
            .filter(|(index, entry)| *index >= first && is_current(*index, entry));
        let is_pair_a_majority = row.membership.is_quorum(Set::of([row.id, to]));
        let repack = |(index, entry)| {
            let is_marked =
                env.has(Bug::CatchUpIsMarked) && is_pair_a_majority && index <= self.durable;
            let recipient = Recipient { id: to, is_marked };
            let previous = row.id_at(index - 1);
            FastAppend {
                from: row.id,
                term: row.term,
                recipients: from_fn(|node| (node == to % NODES).then_some(recipient)),
                append: Append { previous, entries: vec![entry], commit: row.commit },
            }
        };
        let appends: Vec<_> = found.take(limit).map(repack).collect();
        if !appends.is_empty() {
            let multi_append = Some(self.number(to % NODES, Channel::CatchUp, appends, None));
            self.links[to % NODES].catch_up.push(Frame { multi_append, ..Frame::default() });
        }
    }

    /// Makes a multi-append, and remembers what its number names.
    fn number(
        &mut self,
        peer: NodeId,
        channel: Channel,
        appends: Vec<FastAppend>,
        read: Option<(Header, ReadId)>,
    ) -> MultiAppend {
        let link = &mut self.links[peer];
        link.last_number[channel as usize] += 1;
        let number = link.last_number[channel as usize];
        link.unconfirmed.extend(read.map(|(header, id)| (number, header, id)));
        let multi_append = MultiAppend { channel, number, appends, read };
        if !multi_append.appends.is_empty() {
            link.unacknowledged.push(multi_append.clone());
        }
        multi_append
    }

    pub fn sort_receipts(&mut self, from: NodeId, frame: &Frame, steps: &mut Vec<Step>, env: &Env) {
        let member = self.row.others().find(|id| id % NODES == from);
        let assumed = member
            .filter(|_| env.has(Bug::AckCoversPassedOver))
            .map(|id| Recipient { id, is_marked: false });
        let link = &mut self.links[from];
        link.settled_heard = link.settled_heard.max(frame.settled);
        for receipt in &frame.acknowledged {
            let is_named = |it: &mut MultiAppend| {
                (it.channel == receipt.channel || env.has(Bug::CatchUpSharesNumbers))
                    && (it.number == receipt.number
                        || it.number < receipt.number && env.has(Bug::AckIsCumulative))
            };
            for MultiAppend { channel, appends, .. } in link.unacknowledged.extract_if(.., is_named)
            {
                for (position, sent) in appends.into_iter().enumerate() {
                    let Some(to) = sent.recipients[from].or(assumed) else { continue };
                    if !receipt.exceptions.has(position) || env.has(Bug::AckIgnoresExceptions) {
                        let (header, end) = (sent.header(to), sent.append.end());
                        steps.push(Step::Acknowledged {
                            header,
                            end,
                            channel,
                            is_marked: to.is_marked,
                        });
                    }
                }
            }
        }
        for receipt in &frame.confirmed {
            let is_named = |&mut (number, ..): &mut (_, _, _)| {
                number == receipt.number
                    || number < receipt.number && env.has(Bug::ConfirmationIsCumulative)
            };
            for (_, header, id) in link.unconfirmed.extract_if(.., is_named) {
                if !receipt.exceptions.has(0) || env.has(Bug::ConfirmationIgnoresExceptions) {
                    steps.push(Step::Confirmed(header, id));
                }
            }
        }
    }

    pub fn run_steps(&mut self, steps: Vec<Step>, events: &mut Vec<Event>, env: &mut Env) {
        // The leader's own sync may be what completes a majority. Choose its path once: applying
        // can make rule 1 true later in this turn, and then neither path would count it.
        if !self.may_use_fast_path(env) {
            events.insert(0, Event::Synced);
        } else if !env.has(Bug::OwnSyncDoesNotCommit) {
            self.commit_on_two_voters(env);
        }
        for step in steps {
            match step {
                Step::Acknowledged { header, end, channel, is_marked } => {
                    events.extend(self.on_acknowledged(header, end, channel, is_marked, env))
                }
                Step::Confirmed(header, id) => events.extend(self.on_confirmed(header, id, env)),
            }
        }
        self.commit_as_follower(env);
        self.apply(Path::Fast, env);
    }

    /// Rule 4. Returns what is left for the ordinary path.
    fn on_acknowledged(
        &mut self,
        header: Header,
        end: LogIndex,
        channel: Channel,
        is_marked: bool,
        env: &mut Env,
    ) -> Option<Event> {
        if header.term != self.row.term && !env.has(Bug::AckIgnoresTerm) {
            return None;
        }
        let mut follower = header.to;
        if env.has(Bug::AckIgnoresReplica) {
            follower = self.row.others().filter(|id| id % NODES == header.to % NODES).last()?;
        }
        let end = end.min(self.row.last());
        let is_joint = self.row.membership.old_voters.is_some();
        let is_new = !is_joint && self.row.applied < self.leader()?.term_start;
        let is_fast = self.may_use_fast_path(env)
            || is_joint && env.has(Bug::AckCommitsWhileJoint)
            || is_new
                && self.row.membership.voters.count() == 3
                && env.has(Bug::AckCommitsOlderTerm);
        let only_raises_matched = channel == Channel::CatchUp && end <= self.row.applied;
        if !is_fast && !only_raises_matched {
            env.count(Count::AckHandedToRaft);
            let reply = Header { from: follower, to: header.from, term: header.term };
            return Some(Event::Message((reply, Body::Appended { index: end, commit: 0 })));
        }
        let progress = &mut self.leader()?.progress[follower];
        progress.raise_matched(end);
        if is_marked || env.has(Bug::CommitIsAssumedWithoutMark) {
            progress.assumed_commit = progress.assumed_commit.max(end);
        }
        if !only_raises_matched {
            self.commit_on_two_voters(env);
        }
        None
    }

    fn commit_on_two_voters(&mut self, env: &mut Env) {
        let membership = self.row.membership;
        let counted =
            if env.has(Bug::AckOfLearnerCounts) { membership.members } else { membership.voters };
        if let Some(index) = self.highest_held(|holders| holders.shared_with(counted) >= 2, env) {
            env.count(Count::FastCommit);
            self.commit(index, env);
            self.apply(Path::Fast, env);
        }
    }

    /// Rule 5. Returns what is left for the ordinary path.
    fn on_confirmed(&mut self, header: Header, id: ReadId, env: &mut Env) -> Option<Event> {
        let place = self.fast_reads.iter().position(|read| read.id == id)?;
        let must_see = self.fast_reads.remove(place).must_see;
        let still_holds = header.term == self.row.term && self.may_use_fast_path(env);
        if !still_holds && !env.has(Bug::ConfirmedReadAlwaysRuns) {
            return Some(Event::Read { must_see });
        }
        env.count(Count::FastRead);
        env.answer_read(&self.row, must_see);
        None
    }
}

// The follower.
impl Node {
    pub fn receive(
        &mut self,
        from: NodeId,
        multi_append: MultiAppend,
        exceptions: &mut Vec<Message>,
        env: &mut Env,
    ) {
        let MultiAppend { channel, number, appends, read } = multi_append;
        if channel == Channel::Live {
            let is_refused = read.is_some_and(|(header, _)| !self.confirms(header, env));
            let exceptions = Set::of(is_refused.then_some(0));
            self.links[from].next_frame.confirmed.push(Receipt { channel, number, exceptions });
        }
        if appends.is_empty() && read.is_none() {
            self.record(Record::OtherShards, Path::Fast, env);
        }
        let mut receipt = Receipt { channel, number, exceptions: Set::default() };
        let mut skipped = Set::default();
        for (position, sent) in appends.iter().enumerate() {
            let Some(to) = sent.recipients[self.id] else {
                env.count(Count::PassedOver);
                if !env.has(Bug::PassedOverIsLogged) {
                    skipped = skipped.with(position);
                }
                continue;
            };
            let (header, append) = (sent.header(to), &sent.append);
            let is_accepted = self.follows(header, env) && self.log_ends_before(append, env);
            if is_accepted {
                self.accept(header, append, channel, env);
            }
            if to.is_marked && (is_accepted || env.has(Bug::FollowerCommitsException)) {
                // Only a bug marks a catch-up append, and then the leader has synced it already.
                let number = if channel == Channel::Live { number } else { 0 };
                let batch = self.disk.batches.len() + 1;
                self.links[from].accepted.push_back(Accepted {
                    number,
                    batch,
                    last: append.last_id(),
                });
            }
            if !is_accepted {
                let is_duplicate =
                    self.row.holds(append.last_id()) && append.previous.1 >= self.row.commit;
                if !(env.has(Bug::ExceptionIsLogged)
                    || env.has(Bug::CheckLogsDuplicate) && is_duplicate)
                {
                    skipped = skipped.with(position);
                }
                receipt.exceptions = receipt.exceptions.with(position);
                exceptions.extend(self.refuse(header, append.clone(), env));
            }
        }
        // It is logged even if all of it is skipped, since other shards may have accepted theirs.
        if !appends.is_empty() {
            self.log_multi_append(appends, skipped, env);
        }
        // Rule 3.
        let batch = if env.has(Bug::AckBeforeSync) { 0 } else { self.current_batch() };
        self.links[from].acknowledge_after_sync.push_back((batch, receipt));
    }

    /// The follower's check, without the log.
    fn follows(&self, header: Header, env: &Env) -> bool {
        let ignores_both = env.has(Bug::CheckIgnoresSenderAndRejoin);
        let follows_sender = matches!(self.role, Role::Follower(Some(id)) if id == header.from);
        let is_in_term = match header.term.cmp(&self.row.term) {
            std::cmp::Ordering::Less => env.has(Bug::CheckAllowsOlderTerm) && !self.leads(),
            std::cmp::Ordering::Equal => {
                follows_sender || ignores_both || env.has(Bug::CheckIgnoresSender)
            }
            std::cmp::Ordering::Greater => env.has(Bug::CheckAllowsNewerTerm) && !self.leads(),
        };
        is_in_term
            && (header.to == self.row.id || env.has(Bug::CheckIgnoresReplica))
            && (self.rejoin.is_none() || ignores_both || env.has(Bug::CheckIgnoresRejoin))
            && !self.row.is_tombstone
            && !self.conditions.refuses
    }

    fn confirms(&self, mut header: Header, env: &Env) -> bool {
        if env.has(Bug::ReadCheckIgnoresReplica) {
            header.to = self.row.id;
        }
        env.has(Bug::ReadCheckIgnoresTerm) || self.follows(header, env)
    }

    fn log_ends_before(&self, append: &Append, env: &Env) -> bool {
        match env.bug {
            Some(Bug::CheckIgnoresPreviousTerm) => self.row.last() == append.previous.1,
            Some(Bug::CheckCutsTail) => {
                self.row.holds(append.previous) && append.previous.1 >= self.row.commit
            }
            _ => self.row.last_id() == append.previous,
        }
    }

    fn accept(&mut self, header: Header, append: &Append, channel: Channel, env: &mut Env) {
        env.count(if channel == Channel::Live {
            Count::LiveAccepted
        } else {
            Count::CatchUpAccepted
        });
        if append.entries[0].term < header.term {
            env.count(Count::OlderTermAccepted);
        }
        if append.entries[0].membership().is_some() {
            env.count(Count::MembershipAccepted);
        }
        let commit = append.commit.min(append.end());
        if append.previous.1 < self.row.last() {
            // Only a bug comes here.
            self.row.gather();
            self.row.log.truncate(append.previous.1 + 1);
        }
        self.row.loose.extend(&append.entries);
        self.commit(commit, env);
    }

    fn refuse(&mut self, header: Header, append: Append, env: &mut Env) -> Option<Message> {
        env.count(Count::Exception);
        if env.has(Bug::ExceptionRaisesCommit) && self.follows(header, env) {
            self.commit(append.commit.min(append.end()).min(self.row.last()), env);
        }
        (!env.has(Bug::ExceptionIsDropped)).then_some((header, Body::Append(append)))
    }

    /// Rule 7.
    fn commit_as_follower(&mut self, env: &mut Env) {
        let is_early = env.has(Bug::FollowerCommitsBeforeOwnSync);
        let synced = if is_early { usize::MAX } else { self.disk.synced };
        for peer in 0..NODES {
            let settled = self.links[peer].settled_heard;
            let is_ready = |it: &mut Accepted| it.number <= settled && it.batch <= synced;
            while let Some(Accepted { last, .. }) = self.links[peer].accepted.pop_front_if(is_ready)
            {
                let holds = self.row.holds(last) || env.has(Bug::FollowerCommitIgnoresLog);
                if holds && !self.row.is_tombstone && last.1 > self.row.commit {
                    env.count(Count::FollowerCommit);
                    self.commit(last.1, env);
                }
            }
        }
    }
}
