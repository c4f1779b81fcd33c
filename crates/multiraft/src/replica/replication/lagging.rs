//! A leader's side of catching up one follower.
//!
//! When a follower needs an entry that is no longer cached, Raft stops sending to it and the
//! replica files a [`Need`]. The host meets it, within the receiver's budget, from the shared log or
//! with a snapshot. Toward the end the cache holds on to the newest entries, and Raft takes over again
//! when the follower reaches them.

use std::sync::Arc;
use std::time::Duration;

use flotilla_shard::{SnapshotReader, View};

use super::followers::{Lag, LagStatus};
use super::leadership::Leadership;
use crate::catch_up::Notice;
use crate::format::frame::SnapshotHeader;
use crate::format::message::Message;
use crate::format::multi_append::Append;
use crate::format::run::Run;
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::{Member, ReplicaId};
use crate::raft_types::numbers::LogIndex;
use crate::replica::Replica;
use crate::replica::env::Env;
use crate::replica::outbox::Outbox;

/// How long a snapshot waits for a follower that has fallen silent. It keeps its state's files meanwhile.
const SNAPSHOT_PATIENCE: Duration = Duration::from_secs(10);

impl Replica {
    /// Starts or ends the follower's catch-up, as its position calls for.
    pub(in crate::replica) fn feed(
        &mut self,
        lead: &mut Leadership,
        id: ReplicaId,
        env: &Env,
        out: &mut Outbox,
    ) {
        let entries = self.consensus.entries();
        let (first_known, first_cached) = (entries.first_known(), entries.first_cached());
        let matched = self.consensus.follower(id).matched;
        if let Some(lag) = lead.followers.lag(id) {
            let has_skipped = lead.followers.copied(id).flatten().is_some_and(|it| it <= matched);
            match lag.status(matched, first_known, first_cached) {
                LagStatus::Continues if !has_skipped => return,
                LagStatus::LogGone => return self.on_catch_up_failed(lead, id, true, env, out),
                LagStatus::Continues | LagStatus::CaughtUp => self.end_lag(lead, id, out),
            }
            if has_skipped || !lag.is_from_log() {
                lead.followers.set_copied(id, None);
            }
        }
        if matched.next() >= first_cached {
            lead.followers.forget_copied(id);
        }
        let follower = self.consensus.follower(id);
        if follower.next >= first_cached || follower.paused {
            return;
        }
        let entries = self.consensus.entries();
        let previous = entries.id_at(follower.next.previous());
        match previous.filter(|_| entries.locate(follower.next).is_some()) {
            None => self.begin_lag(lead, id, Lag::AwaitsSnapshot, env, out),
            // Entries in flight may have been lost, so go back to what it has acknowledged.
            Some(_) if follower.streaming && follower.matched.next() < follower.next => {
                self.consensus.resume(id);
                self.feed(lead, id, env, out);
            }
            Some(sent) if follower.matched == sent.index => {
                self.begin_lag(lead, id, Lag::FromLog(sent), env, out);
            }
            // So far this is only a guess at where our logs part.
            Some(guess) => {
                self.group().send_append(id, guess, Run::default(), env, out);
                self.consensus.pause(id);
            }
        }
    }

    pub(super) fn begin_lag(
        &mut self,
        lead: &mut Leadership,
        id: ReplicaId,
        lag: Lag,
        env: &Env,
        out: &mut Outbox,
    ) {
        if !lag.is_from_log() && self.stopped.is_some() {
            return match self.log_only() {
                Some(log_only) => self.send_tail(id, log_only.base, env, out),
                None => self.withhold_snapshot(id),
            };
        }
        if !lag.is_from_log() && self.puts_off_snapshot(lead, id, env) {
            return self.consensus.pause(id);
        }
        // A refill that has begun goes on, or a large one might never end. Nor can the log wait for it.
        if lead.followers.refill(id).flatten().is_none() {
            lead.followers.end_refill(self.group(), id, out);
        } else if !lag.is_from_log() {
            return self.consensus.pause(id);
        }
        if !lag.is_from_log() {
            self.show_leaps(id, env, out);
        }
        self.consensus.suspend(id);
        lead.followers.set_lag(id, lag);
        lead.followers.renew_lag(self.group(), id, lag, env, out);
    }

    pub(in crate::replica) fn end_lag(
        &mut self,
        lead: &mut Leadership,
        id: ReplicaId,
        out: &mut Outbox,
    ) {
        if let Some(lag) = lead.followers.lag(id) {
            lead.followers.end_lag(id);
            out.notes.needs.push((self.shard, id, Notice::Ended(lag.kind())));
            self.consensus.resume(id);
        }
    }

    /// For one that is out of reach, or is being discarded. A snapshot cannot be taken up where it stopped,
    /// so it outlasts a short silence. It ends with its session in any case.
    pub(super) fn leave_follower(
        &mut self,
        lead: &mut Leadership,
        member: &Member,
        env: &Env,
        out: &mut Outbox,
    ) {
        let (id, absence) =
            (member.id, env.peers.absence(member.id.node, env.heartbeat.awake, env.config));
        let keeps_snapshot = lead.followers.is_copying_to(id)
            && absence < SNAPSHOT_PATIENCE
            && !self.group().is_discarded(member);
        if !keeps_snapshot {
            lead.followers.end_refill(self.group(), id, out);
        }
        if !keeps_snapshot || !matches!(lead.followers.lag(id), Some(Lag::FromSnapshot(_))) {
            self.end_lag(lead, id, out);
            self.consensus.pause(id);
        }
    }

    pub(in crate::replica) fn on_absent(&mut self, message: &Message, env: &Env, out: &mut Outbox) {
        let id = message.from;
        self.stop_following(id);
        let is_reachable = self
            .membership
            .get(id)
            .is_some_and(|member| env.is_up(member) && !self.group().is_discarded(member));
        self.as_leader(|this, lead| {
            // A replica that has acknowledged something and is now gone must not be made again.
            if is_reachable
                && !lead.followers.is_lagging(id)
                && this.consensus.follower(id).matched == LogIndex::ZERO
            {
                this.begin_lag(lead, id, Lag::AwaitsSnapshot, env, out);
            }
        });
    }

    /// Whether the catch-up of `id` goes on once it has the log up to `index`.
    #[inline]
    pub(in crate::replica) fn still_lags_after(&self, id: ReplicaId, index: LogIndex) -> bool {
        self.role.leader().and_then(|lead| lead.followers.lag(id)).is_some_and(Lag::is_from_log)
            && index.next() < self.consensus.entries().first_cached()
    }

    /// Makes an append for `to` of what it lacks next, out of entries that a scan of the WAL found.
    #[inline]
    pub fn repack<'a>(
        &mut self,
        to: ReplicaId,
        first: LogIndex,
        found: Run<&'a [u8]>,
        is_near_head: bool,
    ) -> Option<Append<'a>> {
        let Some(lag) = self.role.leader()?.followers.lag(to) else {
            return self.repack_for_gap(to, first, found);
        };
        let previous = lag.sent().filter(|_| lag.is_from_log())?;
        let (entries, last) = self.own_entries_after(previous, LogIndex::MAX, first, found)?;
        let followers = &mut self.role.leader_mut()?.followers;
        followers.set_lag(to, if is_near_head { Lag::NearHead(last) } else { Lag::FromLog(last) });
        if is_near_head {
            self.replicated = self.replicated.min(last.index);
        }
        // The follower that lags is the last to need these.
        Some(Append { replicated: last.index, ..self.append(to, previous, entries, false) })
    }

    /// Those of `found`, which begins at `first`, that follow `previous` in this log, up to `through`.
    /// With them, the last one's id.
    ///
    /// The WAL also holds entries that were later replaced. An index and a term identify an entry,
    /// so those are the ones whose term is not ours.
    #[inline]
    pub(in crate::replica) fn own_entries_after<'a>(
        &self,
        previous: EntryId,
        through: LogIndex,
        first: LogIndex,
        found: Run<&'a [u8]>,
    ) -> Option<(Run<&'a [u8]>, EntryId)> {
        let (_, unsent) = found.split_at(previous.index.next().distance_from(first)? as usize);
        let ids = unsent.iter().zip(previous.index.next().onwards());
        let ids = ids.map(|(entry, index)| EntryId { term: entry.term, index });
        let ids = ids.take_while(|id| id.index <= through);
        let last = ids.take_while(|&id| self.consensus.holds(id)).last()?;
        Some((unsent.split_at((last.index - previous.index) as usize).0, last))
    }

    pub(in crate::replica) fn on_catch_up_failed(
        &mut self,
        lead: &mut Leadership,
        to: ReplicaId,
        log_gone: bool,
        env: &Env,
        out: &mut Outbox,
    ) {
        if let Some(feed) = lead.followers.gap_feed(to).filter(|_| log_gone) {
            // Or the same scan would be tried again.
            self.consensus.forget_marks_through(feed.sent.index.next());
        }
        lead.followers.end_refill(self.group(), to, out);
        if lead.followers.is_lagging(to) {
            self.end_lag(lead, to, out);
            if log_gone {
                self.begin_lag(lead, to, Lag::AwaitsSnapshot, env, out);
            }
        }
    }

    /// Captures the state for `to`, if it still waits for a snapshot.
    pub fn take_snapshot(
        &mut self,
        to: ReplicaId,
        view: &Arc<dyn View>,
        seals: u64,
        caught_up: crate::Horizon,
    ) -> Option<(SnapshotHeader, SnapshotReader)> {
        let applied = self.consensus.entries().applied_id();
        let followers = &mut self.role.leader_mut()?.followers;
        if followers.refill(to).is_some() {
            followers.set_refill(to, Some(applied.index));
        } else {
            followers.lag(to).filter(|lag| !lag.is_from_log())?;
            followers.set_lag(to, Lag::FromSnapshot(applied));
        }
        // From now on the cache keeps what follows the snapshot.
        self.replicated = LogIndex::ZERO;
        let (shard, from, term) = (self.shard, self.id, self.consensus.term());
        let membership = self.membership.clone();
        let header =
            SnapshotHeader { shard, from, to, term, applied, membership, seals, caught_up };
        Some((header, self.state.snapshot(view)))
    }
}
