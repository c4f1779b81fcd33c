//! A replica's part in multi-appends: routine writes and reads, with no visit and no call to `raft`.
//!
//! Each method does the routine case or nothing, and says in its [`Outcome`] what is left for the
//! ordinary path. The numbered rules are those of `docs/replication.md`.

use flotilla_types::{Moment, NodeId};

use super::{Event, Replica};
use crate::consensus::Standing;
use crate::entries::EntryId;
use crate::env::Env;
use crate::format::message::{Body, Message};
use crate::format::multi_append::{Address, Append};
use crate::format::run::Run;
use crate::membership::ReplicaId;
use crate::numbers::{LogIndex, Term};
use crate::outbox::Outbox;
use crate::{Channel, Operation, Request};

#[must_use]
pub enum Outcome {
    Done,
    /// It is done, and has made something possible that takes a visit.
    Visit,
    /// Nothing was done.
    Ordinary(Box<Event>),
}

/// What a leader remembers of an append, until the number that covers it comes back.
#[derive(Clone, Copy)]
pub struct Sent {
    pub address: Address,
    pub last_index: LogIndex,
    /// What the follower will know to be committed, once it has acknowledged.
    pub commit: LogIndex,
}

/// What becomes possible on the fast path after a sync or a reply.
#[derive(Clone, Copy)]
pub enum Step {
    /// This node's own sync has ended, or its commit index has risen.
    Advance,
    Acknowledged(NodeId, Sent),
    /// This follower and its leader have both synced a marked entry.
    Committed(EntryId),
}

impl Replica {
    /// The other two voters, if this replica may use the fast path as a leader (rule 1).
    #[inline]
    fn fast_path_voters(&self) -> Option<[ReplicaId; 2]> {
        let is_transferring = self.role.leader()?.transfer.is_some();
        let is_steady =
            self.consensus.is_established_leader() && !is_transferring && self.stopped.is_none();
        self.membership.other_two_voters(self.id).filter(|_| is_steady)
    }

    /// Whether this replica takes part in its group, and follows the sender of `address`.
    #[inline]
    pub fn follows(&self, sender: NodeId, address: Address) -> bool {
        self.id.serial == address.follower_serial
            && self.consensus.follows(address.leader(sender), address.term)
            && self.rejoin.is_none()
            && !self.is_quarantined()
    }

    #[inline]
    fn address(&self, follower: ReplicaId) -> Address {
        Address {
            shard: self.shard,
            leader_serial: self.id.serial,
            follower_serial: follower.serial,
            term: self.consensus.term(),
        }
    }

    /// Appends a client's write to the leader's log, and calls `send` for each follower that is to
    /// get it at once.
    #[inline]
    pub fn propose_fast(
        &mut self,
        request: Request,
        env: &Env,
        out: &mut Outbox,
        mut send: impl FnMut(NodeId, &Append),
    ) -> Outcome {
        let has_room = self.role.leader().is_some_and(|lead| {
            self.has_room_for_write(lead, env)
                && self.may_read_for(lead, &request)
                && !self.must_vet(&request, env)
                && lead.queued_since.is_none()
        });
        let voters = self.fast_path_voters().filter(|_| has_room);
        let Some(voters) = voters.filter(|_| self.waiting.is_empty()) else {
            return Outcome::Ordinary(Event::Request(request).into());
        };
        let (wall, previous) = (self.wall_bounds(env), self.consensus.last());
        let admitted = self.as_leader(|this, lead| {
            lead.count_request(this.shard, env);
            this.admit_write(lead, request, previous.index.next(), wall, env, out)
        });
        let Some(command) = admitted.flatten() else { return Outcome::Done };
        out.counters.fast_writes += 1;
        let stamped = self.stamp(command, wall, env);
        self.consensus.append_command(&stamped, &mut out.spare_entries);
        self.record_changes(env, out);

        let mut outcome = Outcome::Done;
        for place in 0..self.consensus.followers().len() {
            let follower = self.consensus.followers()[place];
            // Rule 2.
            let has_all_before = follower.streaming && follower.next == previous.index.next();
            if has_all_before && self.may_send_entries(follower.id, env) {
                let entries = self.consensus.entries().from(previous.index.next());
                let marked = voters.contains(&follower.id);
                send(follower.id.node, &self.append(follower.id, previous, entries, marked));
                self.consensus.mark_sent(follower.id);
            } else if follower.streaming || !follower.paused {
                outcome = Outcome::Visit;
            }
        }
        outcome
    }

    #[inline]
    pub(super) fn append<'a>(
        &self,
        to: ReplicaId,
        previous: EntryId,
        entries: Run<&'a [u8]>,
        marked: bool,
    ) -> Append<'a> {
        let (commit, replicated) = (self.consensus.commit(), self.replicated);
        Append { address: self.address(to), previous, commit, replicated, marked, entries }
    }

    /// The follower's check. Returns whether `append` was logged, and may be acknowledged by number.
    #[inline]
    pub fn accept(
        &mut self,
        sender: NodeId,
        append: &Append,
        channel: Channel,
        env: &Env,
        out: &mut Outbox,
    ) -> bool {
        let is_routine = self.follows(sender, append.address)
            && self.consensus.last() == append.previous
            && self.stopped.as_ref().is_none_or(|it| it.stores_entries())
            && !self.is_over_its_share(env)
            && (channel == Channel::Bulk || self.has_room_for_entries(env, out));
        if is_routine {
            self.replicated = append.replicated;
            self.consensus.extend(
                append.previous,
                append.entries,
                append.commit,
                &mut out.spare_entries,
            );
            self.record_changes(env, out);
        }
        is_routine
    }

    /// Whom to ask for a read's confirmation (rule 5). `None` if the ordinary ReadIndex must do it.
    #[inline]
    pub fn read_confirmers(&self) -> Option<[(NodeId, Address); 2]> {
        Some(self.fast_path_voters()?.map(|voter| (voter.node, self.address(voter))))
    }

    /// A voter has said, since `request` arrived, that it was still in `term`. Writes are answered
    /// only after they are applied, so the state already holds all that the read must see.
    #[inline]
    pub fn finish_read(
        &mut self,
        term: Term,
        request: Request,
        env: &Env,
        out: &mut Outbox,
    ) -> Outcome {
        let may_run = self.consensus.term() == term && self.fast_path_voters().is_some();
        if let Some(lead) = self.role.leader_mut().filter(|_| may_run && !out.has_read_enough())
            && let Operation::Read(query) = request.operation
        {
            lead.count_request(self.shard, env);
            out.counters.fast_reads += 1;
            self.run_read(request.ticket, query, env, out);
            return Outcome::Done;
        }
        Outcome::Ordinary(Event::Request(request).into())
    }

    #[inline]
    pub fn step(&mut self, step: Step, env: &Env, out: &mut Outbox) -> Outcome {
        let voters = self.fast_path_voters();
        match step {
            Step::Advance => {}
            Step::Committed(id) => {
                self.consensus.learn_commit(id);
                self.replicated = self.replicated.max(id.index);
            }
            Step::Acknowledged(node, Sent { address, last_index, commit }) => {
                let from = address.follower(node);
                if voters.is_none() || !self.is_routine_ack(from, address.term, last_index) {
                    let (to, body) =
                        (address.leader(env.me.node), Body::Appended { index: last_index, commit });
                    let message = Message { from, to, term: address.term, body };
                    return Outcome::Ordinary(Event::Message(message, Channel::Live).into());
                }
                self.consensus.raise_matched(from, last_index, commit);
            }
        }
        if voters.is_none() && self.consensus.standing() != Standing::Follower {
            return Outcome::Visit;
        }
        if let Some(through) = self.disk.take_synced(env.synced) {
            self.consensus.raise_durable(through);
        }
        if let Some((voters, lead)) = voters.zip(self.role.leader()) {
            self.consensus.commit_by_majority(voters);
            self.replicated = self.replicated_index(lead, env);
        }
        self.apply_commands(env, out);
        self.evict(env, out);
        if self.is_at_rest(env) { Outcome::Done } else { Outcome::Visit }
    }

    /// Whether raising `matched` is all that an acknowledgement calls for (rule 4).
    #[inline]
    fn is_routine_ack(&self, from: ReplicaId, term: Term, index: LogIndex) -> bool {
        let progress = self.consensus.followers().iter().find(|it| it.id == from);
        let Some(progress) = progress.filter(|_| term == self.consensus.term()) else {
            return false;
        };
        match progress.streaming {
            true => !progress.paused && progress.next > self.consensus.entries().last(),
            false => self.still_lags_after(from, index),
        }
    }

    /// Whether a visit would find nothing to do.
    #[inline]
    fn is_at_rest(&mut self, env: &Env) -> bool {
        !self.can_apply(env)
            && self.waiting.is_empty()
            && self.role.leader().is_none_or(|lead| lead.reads.is_empty())
            && self.scrub.is_none()
            && (self.stopped.is_none() || self.pass_over_commands())
            && self.rejoin.is_none()
    }

    /// The one timer that the fast path can bring forward.
    #[inline]
    pub fn tick_at(&self) -> Moment {
        self.role.leader().map_or(Moment::NEVER, |lead| lead.wake_at())
    }
}
