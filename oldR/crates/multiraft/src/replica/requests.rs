//! Clients' requests, from their arrival until a write is in the leader's log.
//!
//! A replica with no leader parks requests for a moment, so that clients resume the instant that
//! an election ends, without polling.

use std::collections::VecDeque;
use std::task::Poll;
use std::time::Duration;

use flotilla_shard::{Command, FAR_AHEAD};
use flotilla_types::{Error, Limit, Moment, ShardId, limits};
use smallvec::SmallVec;

use super::Replica;
use super::leadership::Leadership;
use super::read_index::ClientRead;
use super::time::WallBounds;
use crate::balance::Reason;
use crate::consensus::Standing;
use crate::env::Env;
use crate::membership::Member;
use crate::numbers::LogIndex;
use crate::outbox::Outbox;
use crate::ration::Ration;
use crate::{Job, Operation, Request, Ticket};

const PARK_TIME: Duration = Duration::from_secs(1);
/// A write that has waited this long for reads, its own or other writes', is refused. So none waits much
/// longer behind it.
const READ_PATIENCE: Duration = Duration::from_secs(1);
/// Beyond either of these, one shard's further requests are refused as overloaded.
const MAX_WAITING: usize = 4096;
const MAX_WAITING_BYTES: usize = 8 << 20;
/// Bounds the work that one hot shard can put into a turn, which every other shard waits for.
pub const MAX_UNAPPLIED: u64 = 1024;

/// A write in the leader's log whose client awaits the outcome.
pub struct Proposal {
    pub index: LogIndex,
    pub ticket: Ticket,
    pub proposed_at: Moment,
    pub deadline: Moment,
}

/// Requests that wait for a leader to be known, or for room in its backlog.
#[derive(Default)]
pub struct Waiting {
    queue: VecDeque<(Request, Moment)>,
    bytes: usize,
}

fn command_bytes(request: &Request) -> usize {
    if let Operation::Write(command) = &request.operation { command.len() } else { 0 }
}

impl Waiting {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn push(&mut self, request: Request, now: Moment, out: &mut Outbox) {
        if self.queue.len() >= MAX_WAITING || self.bytes >= MAX_WAITING_BYTES {
            return out.fail(request.ticket, Error::Overloaded(Limit::Shard));
        }
        self.bytes += command_bytes(&request);
        self.queue.push_back((request, now));
    }

    fn pop_if(&mut self, take: impl FnOnce(&Request, Moment) -> bool) -> Option<Request> {
        let (request, _) = self.queue.pop_front_if(|(request, since)| take(request, *since))?;
        self.bytes -= command_bytes(&request);
        Some(request)
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Request> + use<> {
        std::mem::take(self).queue.into_iter().map(|(request, _)| request)
    }

    pub fn fail_all(&mut self, error: Error, out: &mut Outbox) {
        self.take_all().for_each(|request| out.fail(request.ticket, error.clone()));
    }

    pub fn forget_watch(&mut self, ticket: Ticket) {
        self.queue.retain(|(request, _)| request.ticket != ticket);
    }

    pub fn restart_clock(&mut self, now: Moment) {
        self.queue.iter_mut().for_each(|(_, since)| *since = now);
    }

    pub fn parked_until(&self) -> Moment {
        self.queue.front().map_or(Moment::NEVER, |&(_, since)| since + PARK_TIME)
    }
}

impl Replica {
    pub(super) fn on_request(&mut self, request: Request, env: &Env, out: &mut Outbox) {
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
            Operation::Watch { partition, log } => lead.watches.add(ticket, partition, log, out),
        }
    }

    /// On a replica that does not lead.
    pub(super) fn turn_waiting_away(&mut self, env: &Env, out: &mut Outbox) {
        if self.waiting.queue.is_empty() {
            return;
        }
        if let Some(leader) = self.consensus.leader() {
            self.waiting.fail_all(Error::NotLeader { leader: Some(leader.node) }, out);
        } else if !self.reaches_quorum(env) {
            self.waiting.fail_all(Error::NoQuorum, out);
        } else if env.trouble == Some(Reason::LinksStalled)
            && self.consensus.standing() != Standing::Candidate
        {
            // It will hear of no election in time. Parked requests would fill the node, and clients
            // would take its refusals for a busy leader's.
            self.waiting.fail_all(Error::NotLeader { leader: None }, out);
        }
        while let Some(request) = self.waiting.pop_if(|_, since| since + PARK_TIME <= env.now) {
            out.fail(request.ticket, Error::NotLeader { leader: None });
        }
    }

    /// Proposes waiting writes while the shard's backlog has room, all in one append.
    pub(super) fn propose_waiting(&mut self, lead: &mut Leadership, env: &Env, out: &mut Outbox) {
        if self.waiting.is_empty() || !self.has_room_for_write(lead, env) {
            return;
        }
        let wall = self.wall_bounds(env);
        let mut backlog = self.consensus.entries().unapplied_bytes();
        let mut index = self.consensus.last().index;
        let mut commands = SmallVec::<[Command; 2]>::new();
        let last_allowed = self.consensus.entries().applied() + MAX_UNAPPLIED;
        while backlog < env.config.max_unapplied_bytes()
            && index < last_allowed
            && let Some((next, since)) = self.waiting.queue.front()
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
            if let Some(command) = self.admit_write(lead, request, index.next(), wall, env, out) {
                index = index.next();
                backlog += command.len();
                commands.push(command);
            }
        }
        if self.waiting.is_empty() {
            self.waiting = Waiting::default();
        }
        if !commands.is_empty() {
            self.propose_commands(lead, commands, wall, env);
        }
    }

    /// Whether this leader's backlog can take one more.
    #[inline]
    pub(super) fn has_room_for_write(&self, lead: &Leadership, env: &Env) -> bool {
        let entries = self.consensus.entries();
        // Admission has let go of an overdue write, so nothing else would bound them over all shards.
        lead.overdue_index <= self.consensus.commit()
            && entries.unapplied_bytes() < env.config.max_unapplied_bytes()
            && entries.last() < entries.applied() + MAX_UNAPPLIED
    }

    /// Whether this leader's backlog can take what the write may have to read.
    #[inline]
    pub(super) fn may_read_for(&self, lead: &Leadership, request: &Request) -> bool {
        let Operation::Write(command) = &request.operation else { return true };
        let applied = self.consensus.entries().applied();
        lead.read_budget.has_room(self.state.most_read_mib(command), applied)
    }

    /// A trim's mark is never garbage. So once half of the reserve is spent, its log must exist.
    #[inline]
    pub(super) fn must_vet(&self, request: &Request, env: &Env) -> bool {
        matches!(&request.operation, Operation::Write(command) if command.cuts_logs())
            && self.shard != ShardId::DIRECTORY
            && !self.has_disk_room(env)
            && self.has_spent_half_of_reserve(env)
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
        let next = self.waiting.queue.front().filter(|_| !self.fetching);
        let Some((Request { operation: Operation::Write(command), .. }, _)) = next else {
            return Poll::Pending;
        };
        match self.state.cuts_absent_log(command, env.view) {
            Ok(false) => Poll::Ready(Ok(())),
            Ok(true) => Poll::Ready(Err(self.judged_by_majority(Error::DiskFull, env))),
            Err(_) if is_overdue => Poll::Pending,
            Err(fetch) => {
                self.fetching = true;
                out.jobs.push(Job::fetch(self.shard, self.state.slot(), fetch));
                Poll::Pending
            }
        }
    }

    /// Refuses a write, or returns its command, which the caller must append at `index`.
    #[inline]
    pub(super) fn admit_write(
        &self,
        lead: &mut Leadership,
        request: Request,
        index: LogIndex,
        wall: WallBounds,
        env: &Env,
        out: &mut Outbox,
    ) -> Option<Command> {
        let Request { ticket, deadline, operation: Operation::Write(command), .. } = request else {
            unreachable!("only writes are proposed");
        };
        // The directory is small, and it takes a write there to add the nodes that bring more room.
        let is_short = self.shard != ShardId::DIRECTORY && !self.has_disk_room(env);
        let is_rationed = is_short && self.has_spent_half_of_reserve(env);
        // The mark of a maximum age is never garbage.
        let needs_room = !command.only_frees_space() || (is_rationed && command.sets_max_age());
        let rationed_bytes = out.rationed_bytes + Ration::cost_of(&command);
        let error = if deadline <= env.now {
            Error::DeadlinePassed
        } else if env.backlogged {
            Error::Overloaded(Limit::Storage)
        } else if needs_room && is_short {
            self.judged_by_majority(Error::DiskFull, env)
        } else if is_rationed && rationed_bytes > env.ration_bytes {
            Error::Overloaded(Limit::Storage)
        } else if self.is_ahead_by(limits::REQUEST_ID_LEAD, &command, wall, env) {
            self.judged_by_majority(Error::FutureRequestId, env)
        } else if env.ahead_id_bytes >= env.config.ahead_id_bytes
            && self.is_ahead_by(FAR_AHEAD, &command, wall, env)
        {
            Error::Overloaded(Limit::Storage)
        } else {
            if is_rationed {
                out.rationed_bytes = rationed_bytes;
            }
            let applied = self.consensus.entries().applied();
            lead.read_budget.charge(self.state.most_read_mib(&command), index, applied);
            out.counters.proposed_bytes += command.len() as u64;
            if lead.proposals.capacity() == 0 {
                lead.proposals = out.spare_proposals.take();
            }
            lead.proposals.push_back(Proposal { index, ticket, proposed_at: env.now, deadline });
            lead.proposed = true;
            return Some(command);
        };
        out.fail(ticket, error);
        None
    }

    /// For a refusal that rests on the voters' disks or clocks. A leader may have just lost sight
    /// of them, and be about to stand down.
    fn judged_by_majority(&self, error: Error, env: &Env) -> Error {
        if self.reaches_quorum(env) { error } else { Error::NoQuorum }
    }

    /// Whether a majority, and this node for the moment, can store more.
    ///
    /// A shard is full once a majority is known to be below the reserve. Until then a voter that is
    /// below it is fed until it is critically full, and so also while it stands in for one that is down.
    pub(super) fn has_disk_room(&self, env: &Env) -> bool {
        let may_have_room = |member: &Member| env.health_of(member).is_none_or(|it| !it.disk_low);
        let can_store = |member: &Member| env.health_of(member).is_some_and(|it| !it.disk_critical);
        !env.health.disk_critical
            && self.membership.has_quorum(may_have_room)
            && self.membership.has_quorum(can_store)
    }

    /// Of a shard that lacks room. All its members are then sent what it accepts, however full.
    fn has_spent_half_of_reserve(&self, env: &Env) -> bool {
        let has_spent = |member: &Member| env.health_of(member).is_some_and(|it| it.disk_very_low);
        self.membership.members.iter().any(has_spent)
    }

    /// Answers requests whose deadline has passed. Returns whether any others remain.
    pub(super) fn expire_requests(
        &mut self,
        lead: &mut Leadership,
        env: &Env,
        out: &mut Outbox,
    ) -> bool {
        for (request, since) in std::mem::take(&mut self.waiting).queue {
            if request.deadline <= env.now {
                out.fail(request.ticket, Error::DeadlinePassed);
            } else {
                self.waiting.push(request, since, out);
            }
        }
        lead.proposals.retain(|proposal| {
            let is_late = proposal.deadline <= env.now;
            if is_late {
                out.fail(proposal.ticket, Error::Interrupted);
                lead.overdue_index = lead.overdue_index.max(proposal.index);
            }
            !is_late
        });
        lead.proposals.shrink_to(16);
        lead.reads.expire(env.now, |ticket| out.fail(ticket, Error::DeadlinePassed));
        !lead.reads.is_empty() || !self.waiting.is_empty() || !lead.proposals.is_empty()
    }
}
