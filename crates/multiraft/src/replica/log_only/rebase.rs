//! A voter that is too far behind to wait for skips to its leader's log, and becomes log-only.
//!
//! The *base* that it skips to is committed, and it does not hold that entry. So the other two
//! voters do, and `doubts` sees to it that both of them are complete. Everything up to the base is
//! thus on two disks, and so is everything after it that this voter helps to commit.
//!
//! A follower whose snapshot takes longer than the WAL lasts skips too, so as to store what follows
//! the next one. That may be a learner, which is not promoted until it is complete.
//!
//! The rules are numbered as in `docs/internals/log-only-voters.md`.

use flotilla_types::FormatVersion;

use super::earlier_log::EarlierLog;
use crate::StopReason;
use crate::balance::Reason;
use crate::format::log_only::{LogOnly, Unproven};
use crate::format::message::{Body, LogOnlyMessage, Message};
use crate::format::run::{Entry, EntryKind, Run};
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::{Member, Membership, ReplicaId};
use crate::raft_types::numbers::{LogIndex, Term};
use crate::replica::Replica;
use crate::replica::env::Env;
use crate::replica::group::Group;
use crate::replica::log_only::doubts::Doubts;
use crate::replica::outbox::Outbox;
use crate::replica::replication::followers::Lag;
use crate::replica::replication::leadership::Leadership;

/// A third voter that is up, but overloaded or stalled, usually comes back by itself.
const PATIENCE_WITH_THIRD_UP: u32 = 3;
/// A node's shards stall together, and so many snapshots would be an overload of their own. So each
/// thousand that it leads adds to the wait, as far as promise 4 allows.
const LEADERS_PER_PATIENCE: u64 = 1000;
const MOST_ADDED_PATIENCE: u64 = 3;
/// A follower with nothing to skip holds writers to the pace of its reads. Once it is log-only nothing does, and
/// the next failover may wait for all of its tail. So it becomes so only when promise 4 is at stake.
const PATIENCE_WITH_BACKLOG: u32 = 5;

impl Replica {
    /// A short catch-up is worth waiting for, since a rebase may cost a whole snapshot later.
    pub(in crate::replica) fn rebase_if_stalled(
        &mut self,
        lead: &mut Leadership,
        env: &Env,
        out: &mut Outbox,
    ) {
        let Some((follower, third)) = follower_to_rebase(self.group(), lead, &self.doubts, env)
        else {
            lead.followers.rebase_at = None;
            return;
        };
        let (now, is_third_up) = (env.heartbeat.awake, env.is_up(&third));
        let added = MOST_ADDED_PATIENCE.min(env.heartbeat.leaders / LEADERS_PER_PATIENCE) as u32;
        let patience = added + if is_third_up { PATIENCE_WITH_THIRD_UP } else { 1 };
        let is_pacing = lead.followers.stopped(follower.id).is_some_and(|it| it.is_backlogged())
            && self.consensus.follower(follower.id).matched >= self.consensus.entries().applied();
        let patience = if is_pacing { PATIENCE_WITH_BACKLOG } else { patience };
        let next_at = now + patience * env.config.log_only_after;
        let needs_snapshot = lead.followers.lag(follower.id) == Some(Lag::AwaitsSnapshot);
        // A catch-up would use up its room, and take more of its syncs.
        let keeps_room = env.health_of(&follower).is_some_and(|it| it.keeps_room);
        let is_urgent = (needs_snapshot || keeps_room) && !is_third_up && !is_pacing;
        let first_at = if is_urgent { now } else { next_at };
        if !is_pacing || lead.followers.paced_through <= self.consensus.commit() {
            lead.followers.paced_through = self.consensus.last().index;
            lead.followers.rebase_at.take_if(|_| is_pacing);
        }
        let due = lead.followers.rebase_at.get_or_insert(first_at);
        // Each try carries entries, and over a long link the tries would queue behind each other.
        let again_at = next_at + 2 * env.peers.lag(follower.id.node);
        *due = if shares_overload(&follower, &third, env) { next_at } else { again_at.min(*due) };
        if *due <= now {
            *due = again_at;
            self.send_rebase(follower.id, env, out);
        }
        let wait = *due - now;
        lead.tick_by(env.now + wait);
    }

    /// Call at each tick. Another snapshot alone would be just as much too late as the last.
    pub(in crate::replica) fn rebase_the_outrun(
        &mut self,
        lead: &mut Leadership,
        env: &Env,
        out: &mut Outbox,
    ) {
        let is_due = |&(id, lag): &(ReplicaId, Lag)| {
            is_outrun(self.group(), lead, id, lag)
                && may_rebase_at_leisure(self.group(), lead, &self.doubts, id, env)
        };
        let due: Vec<_> = lead.followers.lags().filter(is_due).collect();
        for (id, _) in due {
            let asked = lead.followers.copied(id).flatten();
            lead.followers.set_copied(id, asked.or(Some(self.consensus.entries().applied())));
            self.send_rebase(id, env, out);
        }
    }

    fn send_rebase(&mut self, to: ReplicaId, env: &Env, out: &mut Outbox) {
        let base = self.consensus.entries().applied_id();
        // Rule 3.
        self.doubts.doubt(to, base.index);
        // These share its frame, so that it never comes without them: see `split`.
        for leap in self.leaps() {
            self.promise(to, self.group().append_after(leap, Run::default()), env, out);
        }
        let membership = Box::new(self.membership.clone());
        self.promise(to, Body::LogOnly(LogOnlyMessage::Rebase { base, membership }), env, out);
        // The first entries go with it, so that one sync of the follower's serves both.
        let waiting = self.consensus.entries().from(base.index.next());
        if (1..=env.config.chunk_bytes()).contains(&waiting.byte_len()) {
            self.promise(to, self.group().append_after(base, waiting.iter().collect()), env, out);
        }
    }

    pub(in crate::replica) fn on_rebase(&mut self, message: Message, env: &Env, out: &mut Outbox) {
        let Body::LogOnly(LogOnlyMessage::Rebase { base, ref membership }) = message.body else {
            return;
        };
        if message.term >= self.consensus.term() && self.may_skip_to(base, message.from, membership)
        {
            self.give_up_if_contradicted(message.from.node, out);
            self.rebase(message.term, base, membership, env, out);
        } else if self.consensus.follows(message.from, message.term) {
            self.store_backlog_if_full(message.from, env, out);
        }
        // The leader is answered as if it had asked whether we hold the base.
        let (commit, replicated, entries) = (base.index, LogIndex::ZERO, Run::default());
        let body = Body::Append { previous: base, commit, replicated, entries };
        self.consensus.step(Message { body, ..message });
    }

    fn may_skip_to(&self, base: EntryId, leader: ReplicaId, membership: &Membership) -> bool {
        // Rule 2. A log that holds the base may hold later entries that were acknowledged.
        let lacks_base = base.index > self.consensus.commit() && !self.consensus.holds(base);
        // Nothing counts on a learner's copy, however few the voters are.
        let is_spare = |me: &Member| !me.votes() || membership.other_two_voters(leader).is_some();
        // Rule 4. A new voter has no doubts until it has applied its own promotion.
        let is_steady = self.membership.get(self.id).is_some_and(is_spare)
            && self.committed_membership() == self.membership
            && membership.get(self.id) == self.membership.get(self.id);
        lacks_base
            && is_steady
            && self.doubts.trusts_all_but(leader, membership)
            // Rule 5. It may have held the base, and been one of the two copies.
            && self.rejoin.is_none()
            && self.stop_reason() != Some(StopReason::Malformed)
    }

    fn rebase(
        &mut self,
        term: Term,
        base: EntryId,
        membership: &Membership,
        env: &Env,
        out: &mut Outbox,
    ) {
        self.step_down(Reason::Stopped, env, out);
        self.become_log_only_if_damaged();
        let applied = self.consensus.entries().applied_id();
        let log_only =
            self.log_only().unwrap_or(LogOnly::new(StopReason::Behind, applied, self.state.slot()));
        let unproven = self.keep_unproven(base, env, out);
        let kept = self.keep_through_rebase(base, env, out);
        self.restart_log(term, base, membership, env, out);
        self.records(out).rebased(base, membership);
        self.stop_as(log_only.rebased(base), unproven);
        self.set_earlier_log(kept);
        out.notes.membership_changed = true;
        out.counters.rebases += 1;
    }

    /// Adds the rest of what a rebase takes out of its log to what earlier ones took.
    fn keep_unproven(&mut self, base: EntryId, env: &Env, out: &mut Outbox) -> Vec<Unproven> {
        let earlier = self.stopped.as_mut().map(|it| std::mem::take(&mut it.unproven));
        let mut unproven = earlier.unwrap_or_default();
        let entries = self.consensus.entries();
        let (applied, kept) = entries.committed_before(base, self.consensus.commit());
        let before_tail = self.log_only().filter(|it| it.has_gap()).map(|it| it.base.index);
        let after = before_tail.unwrap_or(applied.index + kept.len() as u64);
        // It does not hold the base, so nothing that it has from there on was committed.
        let indexes = after.next()..base.index.min(entries.last().next());
        if env.is_in_force(FormatVersion::V8) && !indexes.is_empty() {
            self.record_changes(env, out);
            self.records(out).unproven(&indexes);
            unproven.push(Unproven::of(self.consensus.entries(), indexes));
        }
        unproven
    }

    /// A rescue may find what this log has committed nowhere else.
    fn keep_through_rebase(&mut self, base: EntryId, env: &Env, out: &mut Outbox) -> EarlierLog {
        if let Some(stopped) = self.stopped.as_mut().filter(|it| it.has_gap()) {
            // Its tail is of no use to its state, but what it had before that still is.
            return std::mem::take(&mut stopped.earlier).read_again();
        }
        self.record_changes(env, out);
        let (last, commit) = (self.consensus.last(), self.consensus.commit());
        if last.term != base.term {
            // Or a restart could not tell that the last entries were committed.
            self.records(out).entries(last.index.next(), commit, Run::default());
        }
        let (previous, kept) = self.consensus.entries().committed_before(base, commit);
        let state = self.log_only().map_or(previous, |it| it.state);
        EarlierLog::at_rebase(state, previous, kept.iter().collect())
    }
}

/// Whether this node or the follower's is about as badly off as the third's. A rebase would then wait
/// as long as the third does, and add a snapshot to the load.
fn shares_overload(follower: &Member, third: &Member, env: &Env) -> bool {
    let Some(third) = env.heartbeat_of(third) else { return false };
    [Some(&env.heartbeat), env.heartbeat_of(follower)].into_iter().flatten().any(|heartbeat| {
        // A third that is congested takes no entries, however quick its disk.
        let is_stalled = !env.config.is_prompt(heartbeat.wait)
            && 2 * heartbeat.wait >= third.wait
            && !third.health.congested;
        is_stalled || (heartbeat.health.congested && !third.health.disk_stalled)
    })
}

/// Whether the WAL has lost what follows the last snapshot that `id` was sent.
fn is_outrun(group: Group, lead: &Leadership, id: ReplicaId, lag: Lag) -> bool {
    let entries = group.consensus.entries();
    let is_gone = |index| index < entries.first_cached() && entries.locate(index).is_none();
    // A new learner has no replica until its first snapshot has come.
    let exists = group.membership.get(id).is_some_and(Member::votes)
        || group.consensus.follower(id).matched > LogIndex::ZERO;
    let is_too_late = matches!(lag, Lag::FromSnapshot(taken) if is_gone(taken.index.next()));
    exists && (is_too_late || !lag.is_from_log() && lead.followers.copied(id).is_some())
}

/// For a follower that no write waits for.
fn may_rebase_at_leisure(
    group: Group,
    lead: &Leadership,
    doubts: &Doubts,
    id: ReplicaId,
    env: &Env,
) -> bool {
    let Some(member) = group.membership.get(id) else { return false };
    let mut others = group.others().filter(|it| it.votes() && it.id != id);
    // A full disk could take no snapshot.
    env.health_of(member).is_some_and(|it| !it.disk_critical)
        && has_steady_voters(group)
        && match member.votes() {
            true => {
                group.membership.other_two_voters(group.id).is_some()
                    && others.all(|it| lead.followers.is_complete(group, it, env))
                    && doubts.trusts_all_but(id, group.membership)
            }
            // Rule 8. No earlier leader's promotion of it can commit any more.
            false => group.consensus.entries().applied_id().term == lead.term,
        }
}

/// Rule 4. Whether this leader has a state, and the voters are not changing or about to.
fn has_steady_voters(group: Group) -> bool {
    let entries = group.consensus.entries();
    // A learner more or less leaves the voters as they are.
    let changes_voters = |entry: Entry| {
        entry.kind == EntryKind::Membership
            && !Membership::from_entry(entry.data).voters().eq(group.membership.voters())
    };
    let mut unapplied = entries.from(entries.applied().next()).iter();
    group.stopped.is_none() && !group.membership.is_joint() && !unapplied.any(changes_voters)
}

/// The follower whose catch-up the group is waiting for, if the rules allow it to be rebased.
/// With it, the third voter.
fn follower_to_rebase(
    group: Group,
    lead: &Leadership,
    doubts: &Doubts,
    env: &Env,
) -> Option<(Member, Member)> {
    let is_sound = |member: &Member| group.is_sound(member, env);
    let is_backlogged = |id| lead.followers.stopped(id).is_some_and(|it| it.is_backlogged());
    let any_trails =
        lead.followers.needs().next().is_some() || group.others().any(|it| is_backlogged(it.id));
    if !any_trails || group.membership.has_quorum(is_sound) {
        return None;
    }
    let entries = group.consensus.entries();
    let [a, b] =
        group.membership.other_two_voters(group.id).filter(|_| has_steady_voters(group))?;
    let may_rebase = |&(id, third): &(ReplicaId, ReplicaId)| {
        let matched = group.consensus.follower(id).matched;
        let is_awaited = match is_backlogged(id) {
            true => matched < entries.last(),
            false => {
                lead.followers.needs().any(|to| to == id) && matched.next() < entries.first_cached()
            }
        };
        // Or what is acknowledged from now on could be used only with this leader's disk.
        let has_copy = |it: &Member| !env.has_lost(it) && !group.is_discarded(it);
        // A backlog is no damage. But of two followers that have one, writers wait for the quicker.
        let is_intact = |it: &Member| match is_backlogged(it.id) {
            true => !is_backlogged(id) || !env.is_up(it),
            false => lead.followers.stopped(it.id).is_none(),
        };
        is_awaited
            && group.membership.get(id).is_some_and(|it| env.is_up(it))
            && group.membership.get(third).is_some_and(|it| has_copy(it) && is_intact(it))
            && doubts.trusts_all_but(id, group.membership)
    };
    let members = |(id, third)| Some((*group.membership.get(id)?, *group.membership.get(third)?));
    let pairs = [(a, b), (b, a)].into_iter().filter(may_rebase).filter_map(members);
    pairs.min_by_key(|(follower, third)| shares_overload(follower, third, env))
}
