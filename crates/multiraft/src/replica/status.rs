//! What a replica shows of itself to gauges, operators and checks.

use std::sync::Arc;

use flotilla_shard::{Read, View};
use flotilla_types::Query;

use super::Replica;
use crate::env::Env;
use crate::membership::Role;
use crate::report::{Pledge, Report, ShardReport};

/// What a replica adds to its node's gauges.
#[derive(Clone, Copy, Default)]
pub struct Footprint {
    pub leads: bool,
    pub leaderless: bool,
    pub rejoining: bool,
    pub stopped: bool,
    /// Entries that wait in memory because the replica is stopped.
    pub stopped_bytes: usize,
    pub quarantined: bool,
    pub buffered_bytes: usize,
    pub cached_bytes: usize,
}

impl Replica {
    #[inline]
    pub fn footprint(&self) -> Footprint {
        Footprint {
            leads: self.lead.is_some(),
            leaderless: self.consensus.leader().is_none(),
            rejoining: self.rejoin.is_some(),
            stopped: self.stopped.is_some(),
            stopped_bytes: (self.stopped.as_ref())
                .map_or(0, |_| self.consensus.entries().unapplied_bytes()),
            quarantined: self.quarantined,
            buffered_bytes: self.state.buffered_bytes(),
            cached_bytes: self.consensus.entries().applied_bytes(),
        }
    }

    pub fn add_to_report(&self, env: &Env, report: &mut Report) {
        let serves = self.consensus.has_committed_in_term() && self.stopped.is_none();
        let Some(lead) = self.lead.as_ref().filter(|_| serves) else { return };
        report.led.push(self.shard);
        if let load @ 1.. = lead.load(env.now) {
            report.loads.push((self.shard, load));
        }
        // Until a group that is growing has left its joint configuration, it needs all its old voters.
        let seated = self.membership.voters().filter(|voter| voter.role != Role::Incoming).count();
        let all_complete = self.membership.voters().all(|voter| self.is_complete(voter, env));
        if !all_complete || seated < env.target(self.shard).len() {
            report.under_replicated.push(self.shard);
        }
        if !self.is_placed(env) {
            report.moving.push(self.shard);
        }
    }

    pub fn peek(&self, query: Query, view: &Arc<dyn View>) -> Read {
        self.state.read(query, view)
    }

    pub fn pledge(&self) -> Pledge {
        let (vote, last) = (self.consensus.vote(), self.consensus.last());
        Pledge {
            serial: self.id.serial,
            term: vote.term,
            voted_for: vote.candidate.map(|candidate| candidate.node),
            last_term: last.term,
            last_index: last.index,
        }
    }

    pub fn report(&self) -> ShardReport {
        ShardReport {
            is_idle: self.state.is_idle(),
            leader: self.consensus.leader().map(|leader| leader.node),
            term: self.consensus.term(),
            voters: self.membership.voters().map(|member| member.id.node).collect(),
            learners: self.membership.learners().map(|member| member.id.node).collect(),
            serial: self.id.serial,
            membership: self.committed_membership(),
            rejoining: self.rejoin.is_some(),
            stopped: self.stop_reason(),
            slot: self.state.slot(),
            quarantined: self.quarantined,
            last_term: self.consensus.last().term,
            last_index: self.consensus.last().index,
            committed: self.consensus.commit(),
            applied: self.consensus.entries().applied(),
        }
    }
}
