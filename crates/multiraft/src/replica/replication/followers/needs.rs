//! What a leader asks of catch-up for each follower that lags, and how urgently.

use super::{Followers, Lag};
use crate::catch_up::{Need, Notice, Source};
use crate::format::frame::Urgency;
use crate::format::run::Run;
use crate::raft_types::membership::{Member, ReplicaId};
use crate::raft_types::numbers::LogIndex;
use crate::replica::env::Env;
use crate::replica::group::Group;
use crate::replica::outbox::Outbox;

/// Only for estimating the time left.
const TYPICAL_ENTRY_BYTES: u64 = 200;

impl Followers {
    pub fn renew_lag(&self, group: Group, id: ReplicaId, lag: Lag, env: &Env, out: &mut Outbox) {
        let mut need = need_of(group, id, lag, env);
        if self.refill(id).is_some() {
            need.urgency = need.urgency.max(Urgency::AtRisk);
        }
        out.notes.needs.push((group.shard, id, Notice::Stands(need)));
    }

    /// Once writes wait for a catch-up, or no longer do, its need must not wait for a tick to say so.
    pub fn revise_urgency(&mut self, group: Group, env: &Env, out: &mut Outbox) {
        let are_awaited = self.needs().next().is_some()
            && !group.membership.has_quorum(|it| group.is_sound(it, env));
        if std::mem::replace(&mut self.are_awaited, are_awaited) != are_awaited {
            self.lags().for_each(|(id, lag)| self.renew_lag(group, id, lag, env, out));
            self.renew_refills(group, env, out);
        }
    }

    /// Refreshes each need, and asks again for an acknowledgement that may have been lost. Returns
    /// whether any follower lags.
    pub fn nudge_lagging(&self, group: Group, env: &Env, out: &mut Outbox) -> bool {
        for (id, lag) in self.lags() {
            self.renew_lag(group, id, lag, env, out);
            // The answer is a visit, which brings the next tick forward, so ask only with cause.
            let matched = group.consensus.follower(id).matched;
            if let Some(sent) = lag.sent().filter(|sent| matched < sent.index) {
                group.send_append(id, sent, Run::default(), env, out);
            }
        }
        self.lags().len() > 0
    }
}

pub fn need_of(group: Group, id: ReplicaId, lag: Lag, env: &Env) -> Need {
    let is_sound = |member: &_| group.is_sound(member, env);
    // No write waits for a learner.
    let votes = group.membership.get(id).is_some_and(Member::votes);
    let urgency = if votes && !group.membership.has_quorum(is_sound) {
        Urgency::Stalled
    } else if !group.membership.voters().all(is_sound) {
        Urgency::AtRisk
    } else {
        Urgency::Spare
    };
    let entries = group.consensus.entries();
    let (source, first) = match lag {
        Lag::FromLog(sent) | Lag::NearHead(sent) => {
            let batch = entries.locate(sent.index.next()).unwrap_or_default();
            (Source::Log { index: sent.index.next(), batch }, sent.index)
        }
        Lag::AwaitsSnapshot | Lag::FromSnapshot(_) => {
            (Source::Snapshot(group.state.slot()), LogIndex::ZERO)
        }
    };
    let missing = entries.last().distance_from(first).unwrap_or(0);
    Need { source, urgency, bytes: missing * TYPICAL_ENTRY_BYTES }
}
