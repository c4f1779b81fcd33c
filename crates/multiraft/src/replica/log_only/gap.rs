//! What a log-only voter skipped, its *gap*, comes from the leader's WAL for as long as that has it.
//!
//! The voter applies those entries to its old state, and logs none of them. Once a checkpoint has saved
//! that state as of the base, it replays its tail as it would after a snapshot. This reads no state of
//! the leader's, so a leader whose data is damaged can do it too.
//!
//! The rules are numbered as in `docs/internals/log-only-voters.md`.

use std::collections::VecDeque;

use crate::StopReason;
use crate::format::multi_append::Append;
use crate::format::run::Run;
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::{Member, ReplicaId};
use crate::raft_types::numbers::LogIndex;
use crate::replica::Replica;
use crate::replica::env::Env;
use crate::replica::group::Group;
use crate::replica::outbox::Outbox;
use crate::replica::repair::stopped::Stopped;
use crate::replica::replication::followers::{GapFeed, StoppedFollower};
use crate::replica::replication::leadership::Leadership;

/// The voter's side.
#[derive(Default)]
pub struct Gap {
    /// They follow on from its state. The node grants no catch-up while it holds too many.
    unapplied: VecDeque<Run>,
    pub unapplied_bytes: usize,
    /// So many of those, at the front, are from its earlier log. They count as a backlog instead.
    pub own_bytes: usize,
    /// The last that it has taken.
    taken: EntryId,
    pub given_up_for: Option<StopReason>,
    /// Some of them are from its own log, as that was before its rebase.
    is_recovered: bool,
}

impl Gap {
    /// Its old state cannot be read, or a command decoded, so it asks for a snapshot.
    pub fn give_up(&mut self, reason: StopReason) {
        *self = Gap { given_up_for: self.given_up_for.or(Some(reason)), ..Gap::default() };
    }

    /// The error may pass: see `reread`.
    pub fn has_met_a_failed_read(&self) -> bool {
        self.given_up_for == Some(StopReason::Damaged)
    }
}

impl Stopped {
    /// How far this voter has the log before its base, if the rest of that would make it complete.
    pub fn gap_filled_to(&self) -> Option<EntryId> {
        let state = self.log_only.filter(|_| self.takes_gap())?.state;
        Some(if self.gap.unapplied.is_empty() { state } else { self.gap.taken })
    }
}

impl Replica {
    /// Rule 7. Call only for what the leader of this replica's term has sent. That one holds the
    /// base, so its entries up to there are the committed ones.
    pub(in crate::replica) fn take_into_gap(&mut self, previous: EntryId, entries: Run<&[u8]>) {
        let Some((filled, log_only)) = self.group().gap_filled_to().zip(self.log_only()) else {
            return;
        };
        let Some(known) = filled.index.distance_from(previous.index) else { return };
        let lacking = log_only.base.index.distance_from(filled.index).unwrap_or(0);
        let (new, _) = entries.split_at(known as usize).1.split_at(lacking as usize);
        let Some(last) = new.iter().last() else { return };
        let gap = &mut self.stopped.as_mut().expect("it is log-only").gap;
        gap.taken = EntryId { term: last.term, index: filled.index + new.len() as u64 };
        gap.unapplied_bytes += new.byte_len();
        // A copy, so as not to keep the whole frame.
        gap.unapplied.push_back(new.iter().collect());
    }

    /// Its state, if that is short of its base and it has applied all that has come.
    pub(in crate::replica) fn state_awaiting_gap(&self) -> Option<EntryId> {
        let is_idle = |it: &Stopped| it.has_gap() && it.gap.unapplied.is_empty();
        self.group().gap_filled_to().filter(|_| self.stopped.as_deref().is_some_and(is_idle))
    }

    /// For committed entries of its earlier log. Returns those that it takes.
    pub(in crate::replica) fn recover_into_gap(
        &mut self,
        previous: EntryId,
        entries: &Run,
    ) -> Option<Run> {
        self.state_awaiting_gap()?;
        self.take_into_gap(previous, entries.as_slice());
        let gap = &mut self.stopped.as_mut()?.gap;
        let taken = gap.unapplied.front()?.clone();
        (gap.is_recovered, gap.own_bytes) = (true, gap.unapplied_bytes);
        Some(taken)
    }

    pub(in crate::replica) fn is_recovering_gap(&self) -> bool {
        let may_find_more =
            |it: &Stopped| it.takes_gap() && it.has_gap() && it.earlier.may_be_stored;
        self.stopped.as_deref().is_some_and(|it| it.gap.is_recovered || may_find_more(it))
    }

    pub(in crate::replica) fn can_apply_gap(&self, env: &Env) -> bool {
        self.stopped.as_ref().is_some_and(|it| !it.gap.unapplied.is_empty())
            && !self.fetching
            && !self.participation.is_removed()
            && !env.buffers_full
    }

    /// Applies some of what has come, and in the end goes on to the tail.
    pub(in crate::replica) fn fill_gap(&mut self, env: &Env, out: &mut Outbox) {
        // As for any other entries, one turn must not overfill the buffers by itself.
        while self.can_apply_gap(env) && env.config.fits_workers_share(out.spent.applied_bytes) {
            let buffered = self.state.buffered_bytes();
            let entries = self.stopped.as_ref().expect("it is log-only").gap.unapplied[0].clone();
            let rest = entries.skip(self.replay(entries.as_slice(), env, out));
            let read = entries.as_slice().byte_len() - rest.as_slice().byte_len();
            out.spent.applied_bytes +=
                read.max(self.state.buffered_bytes().saturating_sub(buffered));
            out.to_save.has_replayed = true;
            out.to_save.awaits_checkpoint |= self.has_applied_gap();
            let gap = &mut self.stopped.as_mut().expect("it is log-only").gap;
            if gap.unapplied.pop_front().is_some() {
                gap.unapplied_bytes -= read;
                gap.own_bytes = gap.own_bytes.saturating_sub(read);
                if rest.as_slice().len() > 0 {
                    gap.unapplied.push_front(rest);
                }
            }
            // A rescue needs the state on disk.
            out.to_save.awaits_checkpoint |=
                gap.unapplied.is_empty() && std::mem::take(&mut gap.is_recovered);
        }
        self.go_on_with_earlier_log(env, out);
        // Rule 7. Until a checkpoint has saved the state, a crash would open the gap again.
        if self.has_applied_gap() && self.state.is_stored() {
            self.begin_replay(self.log_only().expect("it is log-only").state, env, out);
            out.counters.gaps_filled += 1;
        }
    }

    pub fn has_applied_gap(&self) -> bool {
        self.group().gap_filled_to().is_some()
            && self.log_only().is_some_and(|it| it.state.index >= it.base.index)
    }

    /// As [`Self::repack`], for a follower whose gap is being filled.
    #[cold]
    pub(in crate::replica) fn repack_for_gap<'a>(
        &mut self,
        to: ReplicaId,
        first: LogIndex,
        found: Run<&'a [u8]>,
    ) -> Option<Append<'a>> {
        let feed = self.role.leader()?.followers.gap_feed(to)?;
        let (entries, sent) = self.own_entries_after(feed.sent, feed.base, first, found)?;
        self.role.leader_mut()?.followers.set_gap_feed(to, GapFeed { sent, ..feed });
        Some(self.append(to, feed.sent, entries, false))
    }
}

/// Whether this leader has a gap, and nobody to hand over to, and a follower that is stopped could
/// fill the gap if it led.
pub fn should_yield_for_gap(group: Group, lead: &Leadership, env: &Env) -> bool {
    let Some((filled, log_only)) = group.gap_filled_to().zip(group.log_only()) else {
        return false;
    };
    let stopped = |member: &Member| lead.followers.stopped(member.id);
    let may_take_over = |it: &Member| {
        env.is_up(it)
            && !group.is_discarded(it)
            && stopped(it).is_none_or(StoppedFollower::is_backlogged)
            && !group.beyond_log().contains(&it.id.node)
    };
    let could_fill = |it: &Member| {
        stopped(it).is_some_and(|it| it.logged_from <= filled.index.next())
            && group.is_sound(it, env)
            && group.consensus.follower(it.id).matched == group.consensus.last().index
    };
    let voters = || group.others().filter(|it| it.votes());
    filled.index < log_only.base.index && voters().any(could_fill) && !voters().any(may_take_over)
}
