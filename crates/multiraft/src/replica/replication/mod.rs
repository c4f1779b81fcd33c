//! Keeping followers in step with the leader, without heartbeats.

pub mod altered;
pub mod backlog;
pub mod fast_path;
pub mod followers;
mod joint_end;
mod lagging;
pub mod leadership;
mod newborn;
pub mod reconfigure;
mod resync;
pub mod standby;

use self::leadership::Leadership;
use super::Replica;
use crate::Channel;
use crate::format::message::{Body, Message};
use crate::format::run::Run;
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::ReplicaId;
use crate::replica::env::Env;
use crate::replica::outbox::Outbox;
use crate::replica::raft::Standing;
use crate::replica::replication::followers::streaming::takes_entries;

impl Replica {
    /// An append or a ping.
    pub(super) fn on_leader(
        &mut self,
        message: Message,
        channel: Channel,
        env: &Env,
        out: &mut Outbox,
    ) {
        let (replicated, entries) = match &message.body {
            Body::Append { replicated, entries, .. } => (*replicated, entries.as_slice()),
            Body::Ping { replicated, .. } => (*replicated, Run::default()),
            _ => return,
        };
        let (has_entries, bytes) = (entries.len() > 0, entries.byte_len());
        if has_entries && self.refuses_entries(env) {
            return self.tell_stopped(message.from, env, out);
        }
        // What it dropped of a catch-up would never be sent again. Its answer ends that instead.
        if has_entries && channel == Channel::Live && self.is_over_its_share(env) {
            return self.tell_backlog_full(message.from, env, out);
        }
        // A leader serves no read until it has committed an entry of its term.
        let opens_term = || {
            self.consensus.last().term < message.term
                && self.group().may_use_reserve(bytes, env)
                && self.has_room_in_batch(env, out)
        };
        // Bulk frames are bounded by our own grants.
        if has_entries
            && channel == Channel::Live
            && !self.has_room_for_entries(env, out)
            && !opens_term()
        {
            // Otherwise the host resyncs when the congestion ends.
            out.notes.dropped_messages |= !env.health.congested;
            return;
        }
        if self.refuse_if_altered(&message, out) {
            return;
        }
        self.replicated = replicated;
        if let Body::Append { previous, ref entries, .. } = message.body
            && message.term >= self.consensus.term()
        {
            self.uncounted.on_append(message.term, previous, entries.as_slice(), env);
        }
        self.note_conflict(&message, out);
        self.answer_probe_early(&message, env, out);
        if self
            .role
            .election()
            .is_some_and(|it| it.is_pre_candidate_against(self.group(), &message, env))
        {
            return self.consensus.step_as_pre_candidate(message);
        }
        if let Body::Append { previous, ref entries, .. } = message.body
            && channel == Channel::Bulk
            && self.consensus.follows(message.from, message.term)
        {
            self.take_into_gap(previous, entries.as_slice());
        }
        self.consensus.step(message);
    }

    /// A new leader sends nothing more until its first append is answered, which on a slow disk would
    /// cost its clients two more syncs. So that is first told how far the logs agree already.
    fn answer_probe_early(&self, message: &Message, env: &Env, out: &mut Outbox) {
        if let Body::Append { previous, ref entries, .. } = message.body
            && !env.config.is_prompt(env.heartbeat.wait)
            // The first may have been refused, if this log was shorter.
            && (self.consensus.leader().is_none() || entries.as_slice().len() > 0)
            && message.term == self.consensus.term()
            && previous == self.consensus.last()
            && self.is_all_durable(env)
            && self.stopped.is_none()
            && self.rejoin.is_none()
        {
            let body = Body::Appended { index: previous.index, commit: self.consensus.commit() };
            self.send(message.from, body, env, out);
        }
    }

    /// Over a long link it would cost them a round trip. So a candidate that holds all of our log is told that
    /// right after our vote, and can send its clients' writes at once. Its own log ends at `theirs`.
    pub(super) fn answer_probe_with_vote(
        &mut self,
        to: ReplicaId,
        theirs: EntryId,
        env: &Env,
        out: &mut Outbox,
    ) {
        let (ours, commit) = (self.consensus.last(), self.consensus.commit());
        // Two logs that end in one term are both beginnings of the log of that term's leader.
        let is_held = theirs.term == ours.term && theirs.index >= ours.index;
        let is_far = env.peers.up(to.node).is_some_and(|peer| !peer.lag.is_zero());
        let is_running = self.stopped.is_none() && self.rejoin.is_none();
        if is_held && is_far && is_running && !self.is_backlog_full(env) {
            let index = ours.index;
            // The vote must go first, or the candidate would not lead yet.
            self.record_changes(env, out);
            self.send_messages(env, out);
            self.promise(to, Body::Appended { index, commit }, env, out);
        }
    }

    #[inline]
    pub(super) fn has_room_for_entries(&self, env: &Env, out: &Outbox) -> bool {
        !env.health.congested && self.has_room_in_batch(env, out)
    }

    /// Congestion is judged between turns, so one turn must not overrun a small log by itself.
    #[inline]
    pub(super) fn has_room_in_batch(&self, env: &Env, out: &Outbox) -> bool {
        env.config.fits_workers_share(out.records.len() + self.consensus.unrecorded_bytes())
    }

    /// An answer to an append or a ping.
    pub(super) fn on_follower(&mut self, message: Message, out: &mut Outbox) {
        let (from, term) = (message.from, message.term);
        if let Some(lead) = self.role.leader_mut() {
            // An `Appended` may stand for a multi-append's number, which says nothing of this.
            if !matches!(message.body, Body::Appended { .. }) {
                lead.followers.mark_running(from);
            }
            let is_rejection = matches!(message.body, Body::Rejected { .. });
            if is_rejection && term == lead.term && lead.followers.is_lagging(from) {
                // It answers an append from before the catch-up, or a nudge that overtook it.
                return;
            }
        }
        let lacks_base =
            matches!(message.body, Body::Rejected { index, .. } if self.log_begins_after(index));
        self.consensus.step(message);
        if lacks_base
            && self.consensus.standing() == Standing::Leader
            && self.membership.get(from).is_some()
        {
            self.withhold_snapshot(from);
        }
        if !self.role.leads() && term <= self.consensus.term() {
            // A late append may have made it believe in us again.
            self.tell(from, Body::NotLeading, out);
        }
    }

    /// Decides how each follower is fed: as entries are proposed, by catch-up, or not at all.
    pub(super) fn tend_followers(&mut self, lead: &mut Leadership, env: &Env, out: &mut Outbox) {
        self.tend_newborns(lead, env, out);
        for i in 0..self.membership.members.len() {
            let member = self.membership.members[i];
            if member.id == self.id {
                continue;
            }
            let Some(health) =
                env.health_of(&member).filter(|_| !self.group().is_discarded(&member))
            else {
                self.leave_follower(lead, &member, env, out);
                continue;
            };
            if lead.followers.stopped(member.id).is_some_and(|it| it.is_full) {
                self.end_lag(lead, member.id, out);
                self.consensus.pause(member.id);
            } else if lead.followers.is_lagging(member.id)
                || takes_entries(self.group(), health, env)
            {
                self.feed(lead, member.id, env, out);
            } else {
                self.consensus.pause(member.id);
            }
            lead.followers.tend_refill(self.group(), member.id, env, out);
            // The fast path leaves out a follower that has not been sent all before.
            self.consensus.send_unsent(member.id);
        }
        self.replicated = lead.followers.replicated_index(self.group(), env);
        lead.followers.revise_urgency(self.group(), env, out);
        self.rebase_if_stalled(lead, env, out);
    }

    /// Some may have been left out for their nodes' health, which has changed.
    pub(super) fn ping_idle_followers(&self, lead: &Leadership, env: &Env, out: &mut Outbox) {
        for member in self.others().filter(|member| env.is_up(member)) {
            if !self.consensus.follower(member.id).streaming
                && !lead.followers.is_lagging(member.id)
            {
                self.group().ping(member.id, out);
            }
        }
    }
}
