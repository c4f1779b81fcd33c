//! A replica's part in multi-appends: routine writes and reads, with no visit and no call to `raft`.
//!
//! Each method does the routine case or nothing, and says in its [`Outcome`] what is left for the
//! ordinary path. The numbered rules are those of `docs/internals/replication.md`.

use flotilla_types::{Moment, NodeId};
use smallvec::SmallVec;

use crate::format::message::{Body, Message};
use crate::format::multi_append::{Address, Append, Recipient, SharedAppend};
use crate::format::run::Run;
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::ReplicaId;
use crate::raft_types::numbers::{LogIndex, Term};
use crate::replica::env::Env;
use crate::replica::group::group;
use crate::replica::outbox::Outbox;
use crate::replica::raft::Standing;
use crate::replica::replication::followers::streaming::may_send_entries;
use crate::replica::serve::conditions::Conditions;
use crate::replica::time::has_outlived_its_window;
use crate::replica::{Event, Replica};
use crate::{Channel, Operation, Request, Ticket};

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

impl Sent {
    #[inline]
    pub fn of(append: &Append) -> Sent {
        let last_index = append.last_index();
        let commit = if append.marked { last_index } else { append.commit.min(last_index) };
        Sent { address: append.address, last_index, commit }
    }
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
        let is_steady = self.consensus.is_established_leader()
            && !is_transferring
            && self.stopped.is_none()
            && !self.must_skip();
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

    /// Takes at least one of `writes`, and makes one append of as many as it can. `send` must log
    /// that, and send it to its recipients.
    #[inline]
    pub fn propose_fast(
        &mut self,
        writes: impl Iterator<Item = Request>,
        env: &Env,
        out: &mut Outbox,
        send: impl FnOnce(&SharedAppend),
    ) -> Outcome {
        let is_clear = self.waiting.is_empty() && self.is_all_recorded();
        let voters = self.fast_path_voters().filter(|_| is_clear);
        let (conditions, previous) = (Conditions::of(self.group(), env), self.consensus.last());
        let (mut outcome, mut stamp) = (Outcome::Done, None);
        for request in writes {
            if self.take_retry(&request, env, out) {
                continue;
            }
            if voters.is_none() || !self.may_propose_at_once(&request, env) {
                outcome = Outcome::Ordinary(Event::Request(request).into());
                break;
            }
            let admitted = self.as_leader(|this, lead| {
                lead.count_request(this.shard, env);
                let index = this.consensus.entries().last().next();
                this.admit_write(lead, request, index, conditions, env, out)
            });
            let Some(command) = admitted.flatten() else { continue };
            out.counters.fast_writes += 1;
            let next =
                self.uncounted.next_stamp(group!(self), stamp, &command, conditions.wall, env);
            self.consensus.append_command(&command.stamp(next), &mut out.spare_entries);
            stamp = Some(next);
            // A follower logs a whole append at once, and that must fit a small log too.
            if self.consensus.unrecorded_bytes() >= env.config.chunk_bytes() {
                break;
            }
        }
        let Some(voters) = voters.filter(|_| self.consensus.last() != previous) else {
            return outcome;
        };
        self.note_append_logged(env, out);
        match (self.send_entries_after(previous, voters, env, send), outcome) {
            (sent, Outcome::Done) => sent,
            (_, brings_a_visit) => brings_a_visit,
        }
    }

    #[inline]
    fn may_propose_at_once(&self, request: &Request, env: &Env) -> bool {
        self.role.leader().is_some_and(|lead| {
            self.has_room_for_write(lead, env)
                && self.may_read_for(lead, request)
                && self.has_numbers_for(lead, request)
                && !self.must_vet(request, env)
                && !has_outlived_its_window(&self.state, request, env)
                && !lead.list_wait.is_running()
        })
    }

    #[inline]
    fn send_entries_after(
        &mut self,
        previous: EntryId,
        voters: [ReplicaId; 2],
        env: &Env,
        send: impl FnOnce(&SharedAppend),
    ) -> Outcome {
        let (mut outcome, mut recipients) = (Outcome::Done, SmallVec::<[Recipient; 4]>::new());
        for place in 0..self.consensus.followers().len() {
            let follower = self.consensus.followers()[place];
            // Rule 2.
            let has_all_before = follower.streaming && follower.next == previous.index.next();
            if has_all_before
                && may_send_entries(self.group(), follower.id, env)
                && let Err(place) =
                    recipients.binary_search_by_key(&follower.id.node, |it| it.id.node)
            {
                let marked = voters.contains(&follower.id);
                recipients.insert(place, Recipient { id: follower.id, marked });
                self.consensus.mark_sent(follower.id);
            } else if follower.streaming || !follower.paused {
                outcome = Outcome::Visit;
            }
        }
        send(&SharedAppend {
            shard: self.shard,
            leader_serial: self.id.serial,
            term: self.consensus.term(),
            recipients: &recipients,
            previous,
            commit: self.consensus.commit(),
            replicated: self.replicated,
            entries: self.consensus.entries().from(previous.index.next()),
        });
        outcome
    }

    #[inline]
    pub(in crate::replica) fn append<'a>(
        &self,
        to: ReplicaId,
        previous: EntryId,
        entries: Run<&'a [u8]>,
        marked: bool,
    ) -> Append<'a> {
        let (commit, replicated) = (self.consensus.commit(), self.replicated);
        Append { address: self.address(to), previous, commit, replicated, marked, entries }
    }

    /// The follower's check. If it passes, the caller must log `append`, and may acknowledge it by number.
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
            && self.is_all_recorded()
            && self.stopped.as_ref().is_none_or(|it| it.stores_entries())
            && !self.is_over_its_share(env)
            && (channel == Channel::Bulk || self.has_room_for_entries(env, out))
            && append.entries.is_intact();
        if is_routine {
            self.replicated = append.replicated;
            self.uncounted.on_append(append.address.term, append.previous, append.entries, env);
            self.consensus.extend(
                append.previous,
                append.entries,
                append.commit,
                &mut out.spare_entries,
            );
            self.note_append_logged(env, out);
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
            out.counters.fast_reads += u64::from(request.ticket.caller != Ticket::PROBE);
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
            self.replicated = lead.followers.replicated_index(self.group(), env);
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
            && self.scrub.is_idle()
            && (self.stopped.is_none() || self.pass_over_commands())
            && self.rejoin.is_none()
    }

    /// The one timer that the fast path can bring forward.
    #[inline]
    pub fn tick_at(&self) -> Moment {
        self.role.leader().map_or(Moment::NEVER, |lead| lead.wake_at())
    }
}
