//! A replica whose state machine cannot go on, though its log and vote are intact.
//!
//! It applies no more commands and answers no client. It still votes and acknowledges, since its
//! group may have no majority without it, and for that it still obeys changes of membership.
//!
//! Its log may be the only one that can win an election. So it campaigns, after everyone else, and
//! if it wins it only replicates its log and transfers leadership to a complete replica.
//!
//! None of this is durable, so after a restart it runs until it meets the cause again, unless it has
//! become *log-only*. It then stays stopped until it has a state again: see `rebase`, `gap`, `refill`, `tail` and `replay`.
//! A failed read may also turn out to have passed: see `reread`.

use flotilla_types::{BatchNo, NodeId};

use crate::StopReason;
use crate::balance::Reason;
use crate::format::log_only::{LogOnly, Unproven};
use crate::format::message::{Body, Message};
use crate::format::run::EntryKind;
use crate::raft_types::membership::{Member, Membership, ReplicaId};
use crate::raft_types::numbers::{LogIndex, Term};
use crate::replica::Replica;
use crate::replica::env::Env;
use crate::replica::group::Group;
use crate::replica::log_only::earlier_log::EarlierLog;
use crate::replica::log_only::gap::Gap;
use crate::replica::log_only::replay::Replay;
use crate::replica::outbox::Outbox;
use crate::replica::replication::leadership::Leadership;

pub struct Stopped {
    pub reason: StopReason,
    /// As of the last applied entry, which is where a restart begins.
    pub applied_membership: Membership,
    /// The changes of membership up to this index have been obeyed.
    pub obeyed: LogIndex,
    /// Unapplied entries stay in memory, and the node has no room for more of them.
    is_full: bool,
    /// Followers that needed a snapshot from it, each with the term in which it led them.
    beyond_log: Vec<(Term, NodeId)>,
    pub log_only: Option<LogOnly>,
    pub gap: Gap,
    pub earlier: EarlierLog,
    /// Kept until it has a state again.
    pub unproven: Vec<Unproven>,
    pub replay: Replay,
    /// The followers for which the tail is being read, and the borrowers for which that or the WAL is.
    pub reading_for: Vec<ReplicaId>,
    /// A borrower that wants what follows this index need not have earlier batches read again.
    pub lent_to: Option<(LogIndex, BatchNo)>,
    pub is_tail_damaged: bool,
    /// The WAL is being searched for an entry that was altered in memory.
    pub is_reading_back: bool,
    /// The last term whose leader said that it would send a snapshot.
    pub refill_promised_in: Term,
    /// Its state has been changed outside the log: see `give_up`.
    pub has_given_up: bool,
}

impl Stopped {
    fn new(reason: StopReason, applied_membership: Membership, applied: LogIndex) -> Box<Stopped> {
        Box::new(Stopped {
            reason,
            applied_membership,
            obeyed: applied,
            is_full: false,
            beyond_log: Vec::new(),
            log_only: None,
            gap: Gap::default(),
            earlier: EarlierLog::default(),
            unproven: Vec::new(),
            replay: Replay::default(),
            reading_for: Vec::new(),
            lent_to: None,
            is_tail_damaged: false,
            is_reading_back: false,
            refill_promised_in: Term::default(),
            has_given_up: false,
        })
    }

    /// For a change of membership that now counts as applied. Replica `me` passes over its own removal.
    pub fn note_applied(&mut self, change: &[u8], me: ReplicaId) {
        let next = Membership::from_entry(change);
        if !next.has_removed(me) {
            self.applied_membership = next;
        }
    }

    pub fn beyond_log_in(&self, term: Term) -> Vec<NodeId> {
        self.beyond_log.iter().filter(|it| it.0 == term).map(|&(_, node)| node).collect()
    }

    /// Whether its tail begins beyond its state.
    pub fn has_gap(&self) -> bool {
        self.log_only.is_some_and(LogOnly::has_gap)
    }

    /// Whether it could apply what it skipped to its old state.
    pub fn takes_gap(&self) -> bool {
        self.reason == StopReason::Behind && self.gap.given_up_for.is_none()
    }

    /// Whether its entries go to the engine, so that it can take any number.
    #[inline]
    pub fn stores_entries(&self) -> bool {
        self.log_only.is_some() && self.reason != StopReason::Malformed
    }
}

impl Replica {
    /// It stays stopped, for the first reason given, until a snapshot, a restart or a reread ends that.
    pub(in crate::replica) fn stop(&mut self, reason: StopReason, env: &Env, out: &mut Outbox) {
        let applied = self.consensus.entries().applied();
        match &mut self.stopped {
            None => self.stopped = Some(Stopped::new(reason, self.membership.clone(), applied)),
            Some(stopped) if stopped.reason == StopReason::Replaying => {
                stopped.reason = reason;
                // A command that cannot be decoded is tried again after a restart.
                let damaged = stopped.log_only.iter_mut().filter(|_| reason == StopReason::Damaged);
                damaged.for_each(|it| it.reason = reason);
            }
            Some(stopped) if stopped.reason == StopReason::Behind => {
                stopped.gap.give_up(reason);
                return self.tell_leader_stopped(env, out);
            }
            Some(_) => return,
        }
        match self.consensus.leader() {
            Some(leader) if leader == self.id => {
                self.step_down(Reason::Stopped, env, out);
            }
            Some(leader) => self.tell_stopped(leader, env, out),
            None => {}
        }
    }

    /// A replica that may be its group's only usable one serves until it needs the damaged keys.
    pub(in crate::replica) fn stop_if_refillable(&mut self, env: &Env, out: &mut Outbox) {
        let has_donor = match self.role.leader() {
            Some(lead) => self
                .others()
                .any(|it| it.votes() && lead.followers.is_complete(self.group(), it, env)),
            None => self.consensus.leader().is_some(),
        };
        if has_donor {
            self.stop(StopReason::Damaged, env, out);
        }
    }

    /// For a replica whose log has just begun, or been read back from the disk.
    pub(in crate::replica) fn stop_as(&mut self, log_only: LogOnly, unproven: Vec<Unproven>) {
        let applied = self.consensus.entries().applied();
        let mut stopped = Stopped::new(log_only.reason, self.membership.clone(), applied);
        (stopped.log_only, stopped.unproven) = (Some(log_only), unproven);
        self.stopped = Some(stopped);
        self.scrub.end();
    }

    /// Only a leader that has the state may make a damaged replica log-only. So the last copy of a
    /// shard never is, and after a restart it runs again as far as it can.
    pub(in crate::replica) fn on_refill(&mut self, message: &Message, env: &Env, out: &mut Outbox) {
        if self.consensus.follows(message.from, message.term) {
            self.become_log_only_if_damaged();
            self.stopped.iter_mut().for_each(|it| it.refill_promised_in = message.term);
            self.abandon_damaged_tail(out);
            self.tell_if_complete(message.from, env, out);
            self.tell_stopped(message.from, env, out);
        }
    }

    /// It skips nothing. This becomes durable with the first checkpoint that stores any of its tail.
    pub(in crate::replica) fn become_log_only_if_damaged(&mut self) {
        let base = self.consensus.entries().applied_id();
        if let Some(stopped) = self.stopped.as_mut().filter(|it| it.reason == StopReason::Damaged) {
            stopped.is_full = false;
            stopped.log_only.get_or_insert(LogOnly::new(stopped.reason, base, self.state.slot()));
            self.scrub.end();
        }
    }

    #[inline]
    pub(in crate::replica) fn log_only(&self) -> Option<LogOnly> {
        self.stopped.as_ref()?.log_only
    }

    /// Whether it is log-only, and has no state from which to replay its tail.
    pub(in crate::replica) fn lacks_state(&self) -> bool {
        self.log_only().is_some_and(|it| it.reason != StopReason::Replaying)
    }

    /// The fast path's part for a stopped replica. Returns whether that leaves nothing for a visit.
    #[cold]
    pub(in crate::replica) fn pass_over_commands(&mut self) -> bool {
        let (commit, Some(stopped)) = (self.consensus.commit(), &mut self.stopped) else {
            return true;
        };
        let mut entries =
            self.consensus.entries().range(stopped.obeyed.next()..commit.next()).iter();
        let is_routine = stopped.stores_entries()
            && stopped.reason != StopReason::Replaying
            && entries.all(|it| it.kind == EntryKind::Command);
        if is_routine {
            stopped.obeyed = commit;
        }
        is_routine
    }

    pub fn stop_reason(&self) -> Option<StopReason> {
        self.stopped.as_ref().map(|stopped| stopped.reason)
    }

    /// Takes the place of applying. Raft must not campaign under members that have since changed.
    pub(in crate::replica) fn obey_membership_changes(&mut self, env: &Env, out: &mut Outbox) {
        let commit = self.consensus.commit();
        let Some(stopped) = &mut self.stopped else { return };
        let first = std::mem::replace(&mut stopped.obeyed, commit).next();
        let entries = self.consensus.entries().range(first..commit.next()).iter();
        let changes =
            entries.zip(first.onwards()).filter(|(it, _)| it.kind == EntryKind::Membership);
        let changes = changes.map(|(entry, index)| (Membership::from_entry(entry.data), index));
        for (next, index) in changes.collect::<Vec<_>>() {
            if !self.participation.is_removed() {
                self.adopt(next, index, env, out);
            }
        }
        self.consensus.mark_membership_current();
    }

    /// Whether an append's entries must be dropped, to keep memory bounded.
    pub(in crate::replica) fn refuses_entries(&mut self, env: &Env) -> bool {
        let Some(stopped) = &mut self.stopped else { return false };
        stopped.is_full =
            !stopped.stores_entries() && (stopped.is_full || env.stopped_backlog_full);
        stopped.is_full
    }

    /// It follows every answer to a leader, which takes an answer to a ping without it to mean that
    /// the replica runs. So it must not overtake an answer that waits for a sync.
    pub(in crate::replica) fn tell_stopped(
        &mut self,
        leader: ReplicaId,
        env: &Env,
        out: &mut Outbox,
    ) {
        let Some(&Stopped { reason, is_full, log_only, .. }) = self.stopped.as_deref() else {
            return;
        };
        let applied = log_only.map_or(self.consensus.entries().applied(), |it| it.base.index);
        let is_log_only = log_only.is_some();
        let gap_filled_to = self.group().gap_filled_to().map(|it| it.index);
        let logged_from = self.consensus.entries().first_logged();
        let body =
            Body::Stopped { reason, applied, is_full, is_log_only, gap_filled_to, logged_from };
        self.promise(leader, body, env, out);
    }

    pub(in crate::replica) fn tell_leader_stopped(&mut self, env: &Env, out: &mut Outbox) {
        // It may be leading, to pass its tail on.
        let leader = self.consensus.leader().filter(|&it| it != self.id);
        leader.into_iter().for_each(|leader| self.tell_stopped(leader, env, out));
    }

    /// A stopped leader has no snapshot to send. `recover` must know that waiting will not help.
    pub(in crate::replica) fn withhold_snapshot(&mut self, follower: ReplicaId) {
        self.consensus.pause(follower);
        self.forget_beyond_log(follower);
        let beyond_log = &mut self.stopped.as_mut().expect("it is stopped").beyond_log;
        beyond_log.push((self.consensus.term(), follower.node));
    }

    pub(in crate::replica) fn forget_beyond_log(&mut self, follower: ReplicaId) {
        if let Some(stopped) = &mut self.stopped {
            stopped.beyond_log.retain(|&(_, node)| node != follower.node);
        }
    }
}

/// Whether a log-only follower may have what this stopped leader cannot send. Each that takes over
/// has an earlier base than the last, so that ends.
pub fn should_yield_to_longer_tail(group: Group, lead: &Leadership, env: &Env) -> bool {
    let own_base = group.log_only().map_or(LogIndex::MAX, |it| it.base.index);
    let has_longer_tail = |member: &Member| {
        let stopped = lead.followers.stopped(member.id);
        stopped.is_some_and(|it| it.is_log_only && it.applied < own_base)
            && member.votes()
            && group.is_sound(member, env)
    };
    // One that it can make complete will have a snapshot to send.
    !group.beyond_log().is_empty()
        && group.others().any(has_longer_tail)
        && !group
            .others()
            .any(|it| group.is_sound(it, env) && lead.followers.can_fill_gap(group, it.id))
}
