//! A leader's side of catching up one follower.
//!
//! When a follower needs an entry that is no longer cached, Raft stops sending to it and the
//! replica files a [`Need`]. The host meets it, within the receiver's budget, from the shared log or
//! with a snapshot. Meanwhile the cache holds on to the newest entries, and Raft takes over again
//! when the follower reaches them.

use std::sync::Arc;

use flotilla_shard::{SnapshotReader, View};

use super::Replica;
use crate::catch_up::{Need, Source};
use crate::entries::EntryId;
use crate::env::Env;
use crate::format::frame::{SnapshotHeader, Urgency};
use crate::format::message::{Body, Message};
use crate::format::multi_append::Append;
use crate::format::run::Run;
use crate::membership::ReplicaId;
use crate::numbers::LogIndex;
use crate::outbox::Outbox;

/// Only for estimating the time left.
const TYPICAL_ENTRY_BYTES: u64 = 200;

pub struct Lag {
    pub to: ReplicaId,
    /// The last entry sent, or covered by the snapshot. `None` until the snapshot is taken.
    sent: Option<EntryId>,
    from_log: bool,
}

impl Replica {
    fn lag(&self, id: ReplicaId) -> Option<&Lag> {
        self.lead.as_ref()?.lags.iter().find(|lag| lag.to == id)
    }

    fn lag_mut(&mut self, id: ReplicaId) -> Option<&mut Lag> {
        self.lead.as_mut()?.lags.iter_mut().find(|lag| lag.to == id)
    }

    pub(super) fn is_lagging(&self, id: ReplicaId) -> bool {
        self.lag(id).is_some()
    }

    pub(super) fn awaits_snapshot(&self, id: ReplicaId) -> bool {
        self.lag(id).is_some_and(|lag| lag.sent.is_none())
    }

    /// Starts or ends the follower's catch-up, as its position calls for.
    pub(super) fn feed(&mut self, id: ReplicaId, env: &Env, out: &mut Outbox) {
        let first_cached = self.consensus.entries().first_cached();
        if let Some(lag) = self.lag(id) {
            let matched = self.consensus.follower(id).matched;
            let installed = !lag.from_log && lag.sent.is_some_and(|sent| matched >= sent.index);
            // Without their terms, what a scan finds cannot be told from entries since replaced.
            let next = lag.sent.filter(|_| lag.from_log).map(|sent| sent.index.next());
            if next.is_some_and(|next| next < self.consensus.entries().first_known()) {
                return self.on_catch_up_failed(id, true, env, out);
            }
            if !installed && matched.next() < first_cached {
                return;
            }
            self.end_lag(id, out);
        }
        let follower = self.consensus.follower(id);
        if follower.next >= first_cached || follower.paused {
            return;
        }
        let entries = self.consensus.entries();
        let previous = entries.id_at(follower.next.previous());
        match previous.filter(|_| entries.locate(follower.next).is_some()) {
            None => self.begin_lag(Lag { to: id, sent: None, from_log: false }, env, out),
            // Entries in flight may have been lost, so go back to what it has acknowledged.
            Some(_) if follower.streaming && follower.matched.next() < follower.next => {
                self.consensus.resume(id);
                self.feed(id, env, out);
            }
            Some(sent) if follower.matched == sent.index => {
                self.begin_lag(Lag { to: id, sent: Some(sent), from_log: true }, env, out);
            }
            // So far this is only a guess at where our logs part.
            Some(guess) => {
                self.tell(id, self.append_after(guess, Run::default()), out);
                self.consensus.pause(id);
            }
        }
    }

    /// Sends a snapshot to a follower whose state is damaged, however much of the log it has.
    pub(super) fn repair(&mut self, id: ReplicaId, env: &Env, out: &mut Outbox) {
        if self.lag(id).is_none_or(|lag| lag.from_log) {
            self.end_lag(id, out);
            self.begin_lag(Lag { to: id, sent: None, from_log: false }, env, out);
        }
    }

    fn begin_lag(&mut self, lag: Lag, env: &Env, out: &mut Outbox) {
        if !lag.from_log && self.stopped.is_some() {
            return self.withhold_snapshot(lag.to);
        }
        self.consensus.suspend(lag.to);
        out.needs.push((self.shard, lag.to, Some(self.need(&lag, env))));
        self.leading().lags.push(lag);
    }

    pub(super) fn end_lag(&mut self, id: ReplicaId, out: &mut Outbox) {
        if self.is_lagging(id) {
            self.leading().lags.retain(|lag| lag.to != id);
            out.needs.push((self.shard, id, None));
            self.consensus.resume(id);
        }
    }

    fn need(&self, lag: &Lag, env: &Env) -> Need {
        let is_sound = |member: &_| self.is_sound(member, env);
        let urgency = if !self.membership.has_quorum(is_sound) {
            Urgency::Stalled
        } else if !self.membership.voters().all(is_sound) {
            Urgency::AtRisk
        } else {
            Urgency::Spare
        };
        let entries = self.consensus.entries();
        let (source, first) = match lag.sent.filter(|_| lag.from_log) {
            Some(sent) => {
                let batch = entries.locate(sent.index.next()).unwrap_or_default();
                (Source::Log { index: sent.index.next(), batch }, sent.index)
            }
            None => (Source::Snapshot, LogIndex::ZERO),
        };
        let missing = entries.last().distance_from(first).unwrap_or(0);
        Need { source, urgency, bytes: missing * TYPICAL_ENTRY_BYTES }
    }

    fn append_after(&self, previous: EntryId, entries: Run) -> Body {
        let (commit, replicated) = (self.consensus.commit(), self.replicated);
        Body::Append { previous, commit, replicated, entries }
    }

    /// Refreshes each need, and asks again for an acknowledgement that may have been lost. Returns
    /// whether any follower lags.
    pub(super) fn nudge_lagging(&self, env: &Env, out: &mut Outbox) -> bool {
        let lags = self.lead.as_ref().map_or(&[][..], |lead| &lead.lags);
        for lag in lags {
            out.needs.push((self.shard, lag.to, Some(self.need(lag, env))));
            if let Some(sent) = lag.sent {
                self.tell(lag.to, self.append_after(sent, Run::default()), out);
            }
        }
        !lags.is_empty()
    }

    pub(super) fn on_absent(&mut self, message: &Message, env: &Env, out: &mut Outbox) {
        let id = message.from;
        if self.consensus.leader() == Some(id) {
            return self.consensus.stand_down();
        }
        let is_reachable = self
            .membership
            .get(id)
            .is_some_and(|member| env.is_up(member) && !self.is_discarded(member));
        // A replica that has acknowledged something and is now gone must not be made again.
        if self.lead.is_some()
            && is_reachable
            && !self.is_lagging(id)
            && self.consensus.follower(id).matched == LogIndex::ZERO
        {
            self.begin_lag(Lag { to: id, sent: None, from_log: false }, env, out);
        }
    }

    /// Whether the catch-up of `id` goes on once it has the log up to `index`.
    #[inline]
    pub(super) fn still_lags_after(&self, id: ReplicaId, index: LogIndex) -> bool {
        self.lag(id).is_some_and(|lag| lag.from_log)
            && index.next() < self.consensus.entries().first_cached()
    }

    /// Makes an append for `to` of what it lacks next, out of entries that a scan of the WAL found.
    ///
    /// The WAL also holds entries that were later replaced. An index and a term identify an entry,
    /// so those are the ones whose term is not ours.
    #[inline]
    pub fn repack<'a>(
        &mut self,
        to: ReplicaId,
        first: LogIndex,
        found: Run<&'a [u8]>,
    ) -> Option<Append<'a>> {
        let &Lag { sent: Some(previous), from_log: true, .. } = self.lag(to)? else { return None };
        let (_, unsent) = found.split_at(previous.index.next().distance_from(first)? as usize);
        let ids = unsent.iter().zip(previous.index.next().onwards());
        let ids = ids.map(|(entry, index)| EntryId { term: entry.term, index });
        let last = ids.take_while(|&id| self.consensus.holds(id)).last()?;
        self.lag_mut(to).expect("just seen").sent = Some(last);
        let (entries, _) = unsent.split_at((last.index - previous.index) as usize);
        // The follower that lags is the last to need these.
        Some(Append { replicated: last.index, ..self.append(to, previous, entries, false) })
    }

    pub(super) fn on_catch_up_failed(
        &mut self,
        to: ReplicaId,
        log_gone: bool,
        env: &Env,
        out: &mut Outbox,
    ) {
        if self.is_lagging(to) {
            self.end_lag(to, out);
            if log_gone {
                self.begin_lag(Lag { to, sent: None, from_log: false }, env, out);
            }
        }
    }

    /// Captures the state for `to`, if it still waits for a snapshot.
    pub fn take_snapshot(
        &mut self,
        to: ReplicaId,
        view: &Arc<dyn View>,
    ) -> Option<(SnapshotHeader, SnapshotReader)> {
        let applied = self.consensus.entries().applied_id();
        self.lag_mut(to).filter(|lag| !lag.from_log)?.sent = Some(applied);
        // From now on the cache keeps what follows the snapshot.
        self.replicated = LogIndex::ZERO;
        let (shard, from, term) = (self.shard, self.id, self.consensus.term());
        let membership = self.membership.clone();
        let header = SnapshotHeader { shard, from, to, term, applied, membership };
        Some((header, self.state.snapshot(view)))
    }
}
