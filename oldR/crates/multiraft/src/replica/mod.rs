//! One member of one group.
//!
//! A replica is visited only when something has happened to it. A visit hands it each [`Event`]
//! and then calls [`Replica::advance`], which does whatever has become possible. Routine writes and
//! reads need no visit: they take the `fast_path`.
//!
//! | To follow | Read |
//! |---|---|
//! | A write | `fast_path`, `requests`, `time`, `durability`, `replication`, `apply` |
//! | A read | `fast_path`, `read_index`, `reads`, or `watches` for a follow |
//! | A change of leader | `role`, `election`, `last_moment`, `leadership`, `transfer` |
//! | A replica that is behind, or must move | `followers`, `backlog`, `lagging`, `reconfigure` |
//! | A log-only voter | `stopped`, `rebase`, `doubts`, `tail`, `gap`, `earlier_log`, `refill`, `replay` |
//! | A disk that cannot be trusted, or is gone | `rejoin`, `quarantine`, `scrub`, `stopped`, `reread`, `borrow`, `rescue` |

mod apply;
mod backlog;
mod borrow;
mod doubts;
mod durability;
mod earlier_log;
mod election;
mod fast_path;
mod followers;
mod gap;
mod lagging;
mod last_moment;
mod leadership;
mod max_ages;
mod quarantine;
mod read_budget;
mod read_index;
mod reads;
mod rebase;
mod reconfigure;
mod refill;
mod rejoin;
mod replay;
mod replication;
mod requests;
mod reread;
mod rescue;
mod role;
mod scrub;
mod status;
mod stopped;
mod tail;
#[cfg(test)]
mod tests;
mod time;
mod transfer;
mod watches;

use std::hash::BuildHasher;
use std::mem::offset_of;
use std::time::Duration;

use flotilla_shard::{Fetched, Shard, Slot, SlotRange};
use flotilla_types::prefetch::{Reach, prefetch, prefetch_start};
use flotilla_types::{Epoch, Moment, ShardId};

use self::borrow::Loan;
use self::doubts::Doubts;
use self::durability::Durability;
pub use self::durability::SavedProgress;
pub use self::earlier_log::EarlierLog;
pub use self::fast_path::{Outcome, Sent, Step};
use self::followers::StoppedFollower;
use self::last_moment::BEYOND_ANY_LOG;
use self::rejoin::Rejoin;
pub use self::requests::Proposal;
use self::requests::Waiting;
use self::reread::Reread;
use self::role::Role;
pub use self::scrub::Digested;
use self::scrub::Scrub;
pub use self::status::Footprint;
use self::stopped::Stopped;
use self::time::Uncounted;
use crate::consensus::Consensus;
use crate::entries::EntryId;
use crate::env::Env;
use crate::format::message::{Body, Message};
use crate::format::record::Image;
use crate::format::run::Run;
use crate::job::Logged;
use crate::membership::{Member, Membership, ReplicaId};
use crate::numbers::{LogIndex, Term};
use crate::outbox::{Outbox, Route};
use crate::{Channel, HighWater, Operation, Request, StopReason, Ticket};

/// In the order of [`Need`], so that each use of a replica fetches only its first few cache lines.
#[repr(C)]
pub struct Replica {
    shard: ShardId,
    id: ReplicaId,
    /// The next entry cannot be applied until a read of the engine returns.
    fetching: bool,
    /// Since that read began, it has told a leader to send no more.
    has_said_full: bool,
    /// Its group has said that it is removed, and the lane will bury it after this visit.
    removed: bool,
    /// It belongs to an earlier life of this node, and takes no part in its group.
    quarantined: bool,
    /// Its group has gone on without it. It is treated as quarantined.
    fenced: bool,
    rejoin: Option<Box<Rejoin>>,
    stopped: Option<Box<Stopped>>,
    consensus: Consensus,
    /// As of the last applied entry, or the last committed one once the replica is stopped.
    membership: Membership,
    role: Role,
    /// Every follower in touch with the leader has the entries up to here.
    replicated: LogIndex,
    disk: Durability,
    uncounted: Uncounted,
    waiting: Waiting,
    scrub: Option<Box<Scrub>>,
    reread: Option<Box<Reread>>,
    loan: Option<Box<Loan>>,
    doubts: Option<Box<Doubts>>,
    /// It has already doubted its peers for any promotion up to here.
    promoted_at: LogIndex,
    /// It was log-only, and that tail still lies in the slot of its state.
    has_spent_tail: bool,
    state: Shard,
}

pub enum Event {
    Message(Message, Channel),
    Request(Request),
    Unwatch(Ticket),
    Stop(StopReason),
    /// A block that another read could not use spans some of the keys in this slot.
    InBadBlock(Slot),
    Rescue(HighWater, Epoch),
    Excuse,
    Fence,
    Borrow(ReplicaId, Term),
    /// The host has something to say to another member.
    Tell(ReplicaId, Body),
    Fetched(Slot, Fetched),
    /// This and a failed read of the tail each follow a `Stop`.
    FetchFailed(Slot),
    /// Entries for this follower, or for this replica itself, and the one before them.
    TailRead(ReplicaId, Option<(EntryId, Run)>),
    TailReadFailed(ReplicaId),
    EarlierLogReadFailed,
    /// What the WAL has for this borrower.
    Logged(ReplicaId, Logged),
    /// It is this shard's turn.
    Scrub,
    /// A step of the scrub at this index.
    Digested(LogIndex, Digested),
    /// A step of reading all of the state in this slot. `None` if it failed, which follows a `Stop`.
    Reread(Slot, Option<Digested>),
    /// The catch-up of `to` cannot finish as it was begun.
    CatchUpFailed {
        to: ReplicaId,
        log_gone: bool,
    },
}

/// How much of a replica's memory is about to be used. Each includes those before it, but the first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// Only its state's, to release those that are checkpointed.
    Buffers,
    /// To tell whom it follows.
    Term,
    /// To tell whether it leads steadily, and whom.
    Members,
    /// To append.
    Log,
    Read,
    Apply,
    /// For a visit.
    Everything,
}

impl Need {
    /// The dependent misses that it takes to reach.
    #[inline(always)]
    pub fn stages(self) -> usize {
        match self {
            Need::Term => 2,
            Need::Buffers | Need::Members | Need::Log => 3,
            Need::Read | Need::Apply | Need::Everything => 4,
        }
    }
}

impl Replica {
    fn new(shard: ShardId, id: ReplicaId, image: Image, state: Shard, disk: Durability) -> Self {
        let Image {
            vote, commit, membership, entries, doubts, log_only, fenced, promoted_at, ..
        } = image;
        let mut replica = Replica {
            shard,
            id,
            replicated: LogIndex::ZERO,
            consensus: Consensus::new(id, vote, commit, &membership, entries),
            membership,
            state,
            uncounted: Uncounted::UNSTARTED,
            fetching: false,
            has_said_full: false,
            removed: false,
            disk,
            role: Role::Follower,
            waiting: Waiting::default(),
            rejoin: None,
            quarantined: false,
            fenced,
            scrub: None,
            reread: None,
            loan: None,
            stopped: None,
            promoted_at,
            has_spent_tail: false,
            doubts: (!doubts.is_empty()).then(|| Doubts::of(doubts, true)),
        };
        log_only.inspect(|&it| replica.stop_as(it));
        replica
    }

    #[inline(always)]
    pub fn prefetch_fields(&self, need: Need) {
        let bytes = match need {
            Need::Buffers => return prefetch(&self.state),
            Need::Term => offset_of!(Replica, consensus) + Consensus::TERM_BYTES,
            Need::Members => offset_of!(Replica, replicated),
            Need::Log => offset_of!(Replica, state),
            Need::Read | Need::Apply | Need::Everything => size_of::<Replica>(),
        };
        prefetch_start(self, bytes);
    }

    #[inline(always)]
    pub fn prefetch(&self, need: Need, reach: Reach) {
        if need == Need::Buffers {
            return self.state.prefetch_for_freeze(reach);
        }
        let entries = self.consensus.entries();
        let will_apply = need >= Need::Apply && entries.applied() < entries.last();
        if will_apply {
            self.state.prefetch(reach);
        } else if need == Need::Read {
            self.state.prefetch_for_read(reach);
        }
        match (reach, self.role.leader()) {
            (Reach::Near, lead) => {
                lead.into_iter().for_each(prefetch);
                if will_apply {
                    entries.prefetch();
                }
                if need == Need::Everything {
                    self.consensus.prefetch_raft();
                }
            }
            (Reach::Far, Some(lead)) if will_apply => {
                lead.proposals.front().into_iter().for_each(prefetch)
            }
            (Reach::Far, _) => {}
        }
    }

    #[inline]
    pub fn prefetch_row(&self, operation: &Operation, env: &Env, reach: Reach) {
        if let Operation::Read(query) = operation {
            self.state.prefetch_row(query, &**env.view, reach);
        }
    }

    pub fn begin_visit(&mut self, env: &Env, out: &mut Outbox) {
        // A follower logs a whole append at once, and that must fit a small log too.
        self.consensus.limit_appends(env.config.checkpoint_bytes / 2);
        self.note_synced(env.synced);
        self.track_leadership(env, out);
    }

    pub fn handle(&mut self, event: Event, env: &Env, out: &mut Outbox) {
        match event {
            Event::Message(message, channel) => self.on_message(message, channel, env, out),
            Event::Request(request) => self.on_request(request, env, out),
            Event::Unwatch(ticket) => {
                if let Some(lead) = self.role.leader_mut() {
                    lead.watches.remove(ticket);
                } else {
                    self.waiting.forget_watch(ticket);
                }
            }
            Event::Stop(reason) => self.stop(reason, env, out),
            // The checkpoint that reported the block may also have brought its new state.
            Event::InBadBlock(slot) if slot != self.state.slot() => {}
            Event::InBadBlock(_) => self.stop_if_refillable(env, out),
            Event::Rescue(high_water, epoch) => self.rescue(high_water, epoch, env, out),
            Event::Excuse => self.excuse_silent_peers(),
            Event::Fence => self.fence(env, out),
            Event::Borrow(lender, planned_in) => self.borrow_from(lender, planned_in, env, out),
            Event::Tell(to, body) => self.tell(to, body, out),
            Event::Fetched(slot, fetched) => self.on_fetched(slot, fetched, env, out),
            Event::FetchFailed(slot) => self.fetching &= slot != self.state.slot(),
            Event::TailRead(to, found) => self.on_tail_read(to, found, env, out),
            Event::TailReadFailed(to) => self.on_tail_read_failed(to, env, out),
            Event::EarlierLogReadFailed => self.on_earlier_log_read_failed(env, out),
            Event::Logged(to, found) => self.on_logged(to, found, env, out),
            Event::Scrub => self.begin_scrub(env, out),
            Event::Digested(index, step) => self.on_digested(index, step, env, out),
            Event::Reread(slot, step) => self.on_reread(slot, step, env, out),
            Event::CatchUpFailed { to, log_gone } => {
                self.as_leader(|this, lead| this.on_catch_up_failed(lead, to, log_gone, env, out));
            }
        }
    }

    /// Ends a visit.
    pub fn advance(&mut self, env: &Env, out: &mut Outbox) {
        self.continue_rejoin(env, out);
        self.keep_quorum(env, out);
        self.seek_leader(env, out);
        self.record_changes(env, out);
        self.apply_committed(env, out);
        self.obey_membership_changes(env, out);
        self.fill_gap(env, out);
        self.replay_tail(env, out);
        self.continue_scrub(env, out);
        self.reread_if_due(env, out);
        self.continue_loan(env, out);
        if let Some(Some(reason)) = self.as_leader(|this, lead| this.lead_on(lead, env, out)) {
            self.step_down(reason, env, out);
        }
        if self.role.leads() {
            self.record_changes(env, out);
        } else {
            self.turn_waiting_away(env, out);
        }
        self.count_time_if_up(env);
        self.tend_doubts(env, out);
        self.send_messages(env, out);
        self.evict(env, out);
    }

    /// When to visit next, if nothing happens before.
    pub fn wake_at(&self, env: &Env) -> Moment {
        if self.can_apply(env) || self.role.leader().is_some_and(|lead| lead.has_ready_reads) {
            return env.now;
        }
        let wake_at = match &self.role {
            Role::Leader(lead) => lead.wake_at(),
            Role::Candidate(election) => election.wake_at().min(self.waiting.parked_until()),
            Role::Follower | Role::Lent => self.waiting.parked_until(),
        };
        let rare = [
            self.rejoin.as_deref().map(Rejoin::wake_at),
            self.scrub.as_deref().map(Scrub::wake_at),
            self.reread.as_deref().map(Reread::wake_at),
            self.loan.as_deref().map(Loan::wake_at),
            self.replay_at(env),
            self.earlier_log_at(),
            self.can_apply_gap(env).then_some(env.now),
            self.doubts.as_deref().map(Doubts::wake_at),
        ];
        rare.into_iter().flatten().fold(wake_at, Moment::min)
    }

    fn on_message(&mut self, message: Message, channel: Channel, env: &Env, out: &mut Outbox) {
        match message.body {
            Body::Borrow { .. } | Body::Lent { .. } if message.to != self.id => return,
            Body::Borrow { after: BEYOND_ANY_LOG } => {
                return self.on_asked_for_log_end(message.from, env, out);
            }
            Body::Borrow { after } => return self.lend(message.from, after, env, out),
            Body::Lent { .. } if !self.is_quarantined() => {
                return self.on_later_entries(message, env, out);
            }
            Body::Lent { commit: BEYOND_ANY_LOG, .. } => return,
            Body::Lent { .. } => return self.on_lent(message, env, out),
            _ => {}
        }
        if self.is_quarantined() {
            return self.on_message_in_quarantine(message, env, out);
        }
        if matches!(message.body, Body::Removed | Body::Fenced) {
            return self.on_removed(&message, env, out);
        }
        // After a rescue, a replica that was passed over may take its own successor's leader for removed.
        let is_for_successor = message.to.serial >= self.membership.next_serial();
        if self.membership.has_removed(message.from) && !is_for_successor {
            return self.on_message_from_removed(&message, env, out);
        }
        if message.to != self.id {
            return answer_absent(self.shard, &message, out);
        }
        if !self.rejoin_allows(&message, out) {
            return;
        }
        match message.body {
            Body::Append { .. } | Body::Ping { .. } => self.on_leader(message, channel, env, out),
            Body::Appended { .. } | Body::Rejected { .. } | Body::Pong { .. } => {
                self.on_follower(message, out)
            }
            Body::Vote { .. } => self.on_vote_request(message, env, out),
            Body::Voted { .. } => self.on_voted(message, env, out),
            Body::TakeOver => self.on_take_over(message, env, out),
            Body::NotLeading => self.on_not_leading(&message),
            Body::Confirm { round } => self.on_confirm(&message, round, out),
            Body::Confirmed { round } => self.on_confirmed(&message, round),
            Body::Absent => self.on_absent(&message, env, out),
            Body::Enquire { round } => self.on_enquire(message.from, round, env, out),
            Body::Attest { .. } => self.on_attest(message, env),
            Body::Scrub { index } => self.on_scrub(message.from, index, env),
            Body::Digest { index, digest } => self.on_digest(message.from, index, digest, env, out),
            Body::Diverged { replica } => self.on_diverged(replica, env, out),
            Body::Stopped { reason, applied, is_full, is_log_only, gap_filled_to, logged_from } => {
                if is_log_only {
                    self.doubt(message.from, applied);
                }
                if let Some(lead) = self.role.leader_mut() {
                    let stopped = StoppedFollower {
                        reason,
                        applied,
                        is_full,
                        is_log_only,
                        gap_filled_to,
                        logged_from,
                    };
                    lead.followers.mark_stopped(message.from, stopped);
                }
                // It may have dropped part of its catch-up, and ask for more before this visit ends.
                if is_full {
                    self.as_leader(|this, lead| this.end_lag(lead, message.from, out));
                }
            }
            Body::Rebase { .. } => self.on_rebase(message, env, out),
            Body::Refill => self.on_refill(&message, env, out),
            Body::AskIfComplete => self.tell_if_complete(message.from, env, out),
            Body::Complete { through } => self.on_complete(message.from, through),
            Body::AskStatus { round, membership } => {
                self.on_ask_status(message.from, round, &membership, env, out)
            }
            Body::Status(status) => out.statuses.push((self.shard, message.from, *status)),
            Body::AskIfReadable => self.on_ask_if_readable(message.from, env),
            Body::Readable => out.readable_elsewhere.push(self.shard),
            Body::Removed | Body::Fenced | Body::Borrow { .. } | Body::Lent { .. } => {
                unreachable!("handled above")
            }
        }
        self.track_leadership(env, out);
    }

    /// Sends something that promises nothing about our disk.
    fn tell(&self, to: ReplicaId, body: Body, out: &mut Outbox) {
        out.send(Route::Now, self.shard, &self.message(to, body));
    }

    fn message(&self, to: ReplicaId, body: Body) -> Message {
        Message { from: self.id, to, term: self.consensus.term(), body }
    }

    fn others(&self) -> impl Iterator<Item = &Member> {
        self.membership.members.iter().filter(|member| member.id != self.id)
    }

    fn is_voter(&self) -> bool {
        self.membership.get(self.id).is_some_and(Member::votes)
    }

    /// A follower that is being discarded is sent no entries, so it could commit none.
    fn reaches_quorum(&self, env: &Env) -> bool {
        let takes_part = |member: &Member| member.id == self.id || !self.is_discarded(member);
        self.membership.has_quorum(|member| env.is_up(member) && takes_part(member))
    }

    /// Below `span`, and different for each node, shard and moment.
    fn jitter(&self, span: Duration, env: &Env) -> Duration {
        let random =
            foldhash::quality::FixedState::with_seed(env.seed).hash_one((self.shard, env.now));
        Duration::from_micros(random % (span.as_micros() as u64).max(1))
    }

    pub fn shard(&self) -> ShardId {
        self.shard
    }

    pub fn id(&self) -> ReplicaId {
        self.id
    }

    pub fn is_removed(&self) -> bool {
        self.removed
    }

    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    pub fn slot_range(&self) -> SlotRange {
        self.state.slot_range()
    }

    pub fn state(&mut self) -> &mut Shard {
        &mut self.state
    }
}

/// Tells a leader that it must send a snapshot, or a follower that its leader is no more.
pub fn answer_absent(shard: ShardId, message: &Message, out: &mut Outbox) {
    let leads = matches!(message.body, Body::Append { .. } | Body::Ping { .. });
    let asks = leads || message.body.answers_a_leader() || message.body == Body::NotLeading;
    if asks && message.to.serial != 0 {
        out.send(Route::Now, shard, &message.reply(message.term, Body::Absent));
    }
}
