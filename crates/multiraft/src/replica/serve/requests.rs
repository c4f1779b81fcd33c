//! Clients' requests, from their arrival until a write is in the leader's log.
//!
//! A replica with no leader, or with one that has fallen silent, parks requests for a moment, so that
//! clients resume the instant that an election ends, without polling.

use std::task::Poll;
use std::time::Duration;

use flotilla_shard::Command;
use flotilla_types::{Error, Limit, Moment, ShardId};
use smallvec::SmallVec;

use super::proposals::Proposal;
use super::read_index::ClientRead;
use super::waiting::PARK_TIME;
use crate::balance::Reason;
use crate::raft_types::numbers::LogIndex;
use crate::replica::Replica;
use crate::replica::election::policy::is_leader_overdue;
use crate::replica::env::Env;
use crate::replica::outbox::Outbox;
use crate::replica::raft::Standing;
use crate::replica::replication::leadership::Leadership;
use crate::replica::serve::conditions::{
    Conditions, has_disk_room, has_spent_half_of_reserve, judged_by_majority,
};
use crate::replica::time::{WallBounds, has_outlived_its_window};
use crate::{Job, Operation, Request};

/// A write that has waited this long for reads, its own or other writes', is refused. So none waits much
/// longer behind it.
const READ_PATIENCE: Duration = Duration::from_secs(1);
pub const MAX_UNAPPLIED: u64 = 4096;

/// Bounds the work that one hot shard can put into a turn, which every other shard waits for. It bounds
/// the shard's rate too, so a node with few `leaders` must allow each more, or it could not fill its cores.
#[inline]
fn most_unapplied(leaders: u64) -> u64 {
    (4 * MAX_UNAPPLIED / leaders.max(1)).clamp(MAX_UNAPPLIED / 4, MAX_UNAPPLIED)
}

impl Replica {
    pub(in crate::replica) fn on_request(&mut self, request: Request, env: &Env, out: &mut Outbox) {
        let Request { ticket, deadline, .. } = request;
        if deadline <= env.now {
            return out.fail(ticket, Error::DeadlinePassed);
        }
        if self.is_quarantined() {
            return out.fail(ticket, Error::NotLeader { leader: env.likely_holder(self.shard) });
        }
        let Some(lead) = self.role.leader_mut() else {
            return self.waiting.push(request, env.now, out);
        };
        if self.stopped.is_some() {
            return out.fail(ticket, Error::NotLeader { leader: None });
        }
        lead.requests += 1;
        match request.operation {
            Operation::Write(_) => self.waiting.push(request, env.now, out),
            Operation::Read(query) => {
                if let Err(error) = lead.reads.push(ClientRead { ticket, query, deadline }) {
                    out.fail(ticket, error);
                }
            }
        }
    }

    /// When to look at parked requests again. No visit follows if an overdue leader is heard after all.
    pub(in crate::replica) fn parked_until(&self, env: &Env) -> Moment {
        match self.consensus.leader().filter(|_| !self.waiting.is_empty()) {
            Some(_) => self.waiting.parked_until().min(env.now + env.config.suspect_after / 2),
            None => self.waiting.parked_until(),
        }
    }

    /// On a replica that does not lead.
    pub(in crate::replica) fn turn_waiting_away(&mut self, env: &Env, out: &mut Outbox) {
        if self.waiting.is_empty() {
            return;
        }
        if let Some(leader) =
            self.consensus.leader().filter(|_| !is_leader_overdue(self.group(), env))
        {
            self.waiting.fail_all(Error::NotLeader { leader: Some(leader.node) }, out);
        } else if let Some(error) = self.unconfirmed(env) {
            self.waiting.fail_all(error, out);
        } else if !self.group().reaches_quorum(env) {
            self.waiting.fail_all(Error::NoQuorum, out);
        } else if env.trouble == Some(Reason::LinksStalled)
            && self.consensus.standing() != Standing::Candidate
            || self.role.election().is_some_and(|it| it.is_out_of_touch(self.group(), env))
        {
            // It will hear of no election in time. Parked requests would fill the node, and clients
            // would take its refusals for a busy leader's.
            self.waiting.fail_all(Error::NotLeader { leader: None }, out);
        }
        while let Some(request) = self.waiting.pop_if(|_, since| since + PARK_TIME <= env.now) {
            out.fail(request.ticket, Error::NotLeader { leader: None });
        }
    }

    /// Proposes waiting writes while the shard's backlog has room.
    pub(in crate::replica) fn propose_waiting(
        &mut self,
        lead: &mut Leadership,
        env: &Env,
        out: &mut Outbox,
    ) {
        if self.waiting.is_empty() || !self.has_room_for_write(lead, env) {
            return;
        }
        // These may take indexes of their own.
        self.chores(lead).spare_records_the_wait(env);
        self.prove_date_to_old_ids(lead, env);
        // In an append of their own, or they would cross the link no sooner than the large ones.
        if let Some(small) =
            self.waiting.put_small_ones_first(env.config.large_append_bytes, env.now)
        {
            self.propose_next(small, lead, env, out);
        }
        self.propose_next(usize::MAX, lead, env, out);
    }

    /// Call before waiting writes are proposed. The shard still refuses them itself, after any earlier attempt.
    fn prove_date_to_old_ids(&mut self, lead: &mut Leadership, env: &Env) {
        let proven = env.proven_date.at(env.steady);
        if self.state.confirmed_date() < proven
            && self.waiting.iter().any(|it| has_outlived_its_window(&self.state, it, env))
        {
            let date = proven.min(WallBounds::of(self.group(), env).slowest);
            self.chores(lead).propose_now(Command::confirm_date(date), env);
        }
    }

    /// At most `count` of them, all in one append.
    fn propose_next(&mut self, count: usize, lead: &mut Leadership, env: &Env, out: &mut Outbox) {
        let mut conditions = Conditions::of(self.group(), env);
        let mut backlog = self.consensus.entries().unapplied_bytes();
        let mut index = self.consensus.last().index;
        let (mut commands, mut turns) = (SmallVec::<[Command; 2]>::new(), 0..count);
        let last_allowed =
            self.consensus.entries().applied() + most_unapplied(env.heartbeat.leaders);
        while backlog < env.config.max_unapplied_bytes()
            && index < last_allowed
            && turns.next().is_some()
            && let Some((next, since)) = self.waiting.front()
            && self.has_numbers_for(lead, next)
        {
            let is_overdue = *since + READ_PATIENCE <= env.now;
            let verdict = match (self.may_read_for(lead, next), self.must_vet(next, env)) {
                (true, false) => Poll::Ready(Ok(())),
                (true, true) => self.vet_next(is_overdue, env, out),
                (false, _) => Poll::Pending,
            };
            let verdict = match verdict {
                Poll::Ready(verdict) => verdict,
                Poll::Pending if is_overdue => Err(Error::Overloaded(Limit::Shard)),
                Poll::Pending => break,
            };
            let request = self.waiting.pop_if(|_, _| true).expect("it has just been seen");
            if let Err(error) = verdict {
                out.fail(request.ticket, error);
                continue;
            }
            if let Some(command) =
                self.admit_write(lead, request, index.next(), conditions, env, out)
            {
                index = index.next();
                backlog += command.len();
                conditions.batched_bytes += command.len();
                commands.push(command);
            }
        }
        if !commands.is_empty() {
            self.chores(lead).propose(commands, conditions.wall, env);
        }
    }

    /// Whether this leader's backlog can take one more.
    #[inline]
    pub(in crate::replica) fn has_room_for_write(&self, lead: &Leadership, env: &Env) -> bool {
        let entries = self.consensus.entries();
        // Admission has let go of an overdue write, so nothing else would bound them over all shards.
        lead.proposals.overdue_index() <= self.consensus.commit()
            && entries.unapplied_bytes() < env.config.max_unapplied_bytes()
            && entries.last() < entries.applied() + most_unapplied(env.heartbeat.leaders)
    }

    /// Whether this leader's backlog can take what the write may have to read.
    #[inline]
    pub(in crate::replica) fn may_read_for(&self, lead: &Leadership, request: &Request) -> bool {
        let Operation::Write(command) = &request.operation else { return true };
        let applied = self.consensus.entries().applied();
        lead.read_budget.has_room(self.state.most_read_mib(command), applied)
    }

    /// A trim's mark is never garbage. So once half of the reserve is spent, its log must exist.
    #[inline]
    pub(in crate::replica) fn must_vet(&self, request: &Request, env: &Env) -> bool {
        matches!(&request.operation, Operation::Write(command) if command.cuts_logs())
            && self.shard != ShardId::DIRECTORY
            && !has_disk_room(self.group(), env)
            && has_spent_half_of_reserve(self.group(), env)
    }

    /// Looks for the logs that the first waiting write trims. The read takes its turn with those of
    /// committed entries, and its end brings another visit.
    #[cold]
    fn vet_next(
        &mut self,
        is_overdue: bool,
        env: &Env,
        out: &mut Outbox,
    ) -> Poll<Result<(), Error>> {
        let next = self.waiting.front().filter(|_| !self.fetching);
        let Some((Request { operation: Operation::Write(command), .. }, _)) = next else {
            return Poll::Pending;
        };
        match self.state.cuts_absent_log(command, env.view) {
            Ok(false) => Poll::Ready(Ok(())),
            Ok(true) => Poll::Ready(Err(judged_by_majority(self.group(), Error::DiskFull, env))),
            Err(_) if is_overdue => Poll::Pending,
            Err(fetch) => {
                self.fetching = true;
                out.notes.jobs.push(Job::fetch(self.shard, self.state.slot(), fetch));
                Poll::Pending
            }
        }
    }

    /// Refuses a write, or returns its command, which the caller must append at `index`.
    #[inline]
    pub(in crate::replica) fn admit_write(
        &self,
        lead: &mut Leadership,
        request: Request,
        index: LogIndex,
        conditions: Conditions,
        env: &Env,
        out: &mut Outbox,
    ) -> Option<Command> {
        let Request { ticket, deadline, operation: Operation::Write(command), .. } = request else {
            unreachable!("only writes are proposed");
        };
        let verdict = match deadline <= env.now {
            true => Err(Error::DeadlinePassed),
            false => conditions.admit(self.group(), &command, &self.state, env, out),
        };
        if let Err(error) = verdict {
            out.fail(ticket, error);
            return None;
        }
        let applied = self.consensus.entries().applied();
        lead.read_budget.charge(self.state.most_read_mib(&command), index, applied);
        lead.numbering.charge(command.further_numbers(), index, applied);
        out.counters.proposed_bytes += command.len() as u64;
        lead.proposals.push(Proposal { index, ticket, proposed_at: env.now, deadline });
        lead.proposed = true;
        Some(command.in_format(|| env.map.map(|map| map.format()).unwrap_or_default()))
    }

    /// Answers requests whose deadline has passed. Returns whether any others remain.
    pub(in crate::replica) fn expire_requests(
        &mut self,
        lead: &mut Leadership,
        env: &Env,
        out: &mut Outbox,
    ) -> bool {
        self.waiting.expire(env.now, out);
        lead.proposals.expire(env.now, |ticket| out.fail(ticket, Error::Interrupted));
        lead.reads.expire(env.now, |ticket| out.fail(ticket, Error::DeadlinePassed));
        !lead.reads.is_empty()
            || !self.waiting.is_empty()
            || !lead.proposals.unanswered().is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_may_have_more_writes_under_way_only_if_its_node_leads_few() {
        assert_eq!([0, 4, 8, 16, 13_333].map(most_unapplied), [4096, 4096, 2048, 1024, 1024]);
    }
}
