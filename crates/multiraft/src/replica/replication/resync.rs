//! A replica's part in a resync, by which two nodes make up for any messages that they may have lost.
//!
//! Each node writes the other one list, which says where it stands in every group that they share: a leader pings,
//! and any other replica says that it does not lead. Writing an item takes no visit. Nor does reading or answering
//! one that brings no news. So only the groups in which something was missed are visited.

use flotilla_types::NodeId;

use crate::format::message::{Body, Message};
use crate::raft_types::membership::ReplicaId;
use crate::raft_types::numbers::LogIndex;
use crate::replica::Replica;
use crate::replica::env::Env;
use crate::replica::outbox::Outbox;
use crate::replica::role::Role;

impl Replica {
    /// Writes its items for those `peers` that it shares its group with. Returns whether it has questions
    /// of its own to repeat, which it does when it is reviewed.
    pub fn resync(&mut self, peers: &[NodeId], env: &Env, out: &mut Outbox) -> bool {
        let mut is_shared = false;
        for place in 0..self.membership.members.len() {
            let member = self.membership.members[place];
            if member.id == self.id || !peers.contains(&member.id.node) || self.is_quarantined() {
                continue;
            }
            is_shared = true;
            if !self.role.leads() {
                self.resync_as_follower(member.id, member.votes(), env, out);
            } else if env.is_up(&member) {
                self.resync_as_leader(member.id, out);
            }
        }
        is_shared && (self.rejoin.is_some() || !self.doubts.open().is_empty())
    }

    fn resync_as_leader(&mut self, follower: ReplicaId, out: &mut Outbox) {
        self.consensus.forget_expected_commit(follower);
        self.group().ping(follower, out);
        if let Some(round) = self.role.leader().and_then(|lead| lead.reads.open_round()) {
            self.tell(follower, Body::ReadIndex { round }, out);
        }
    }

    fn resync_as_follower(&self, to: ReplicaId, votes: bool, env: &Env, out: &mut Outbox) {
        self.tell(to, Body::NotLeading, out);
        self.tell_if_continuous(to, env, out);
        // Until its vote is synced, the first request has not left.
        if let Some(election) = self.role.election().filter(|_| votes && self.is_all_durable(env))
            && let Some(request) = election.vote_request(self.group())
        {
            self.send(to, request, env, out);
        }
    }

    /// Does all that a visit would do for `message`, if it brings no news. Returns whether it has.
    pub fn take_if_no_news(&mut self, message: &Message, env: &Env, out: &mut Outbox) -> bool {
        let is_plain = message.to == self.id
            && message.term == self.consensus.term()
            && self.membership.get(message.from).is_some()
            && !self.is_quarantined()
            && self.rejoin.is_none()
            && self.stopped.is_none()
            && self.asker.is_none()
            && self.owed_leap.is_none();
        match message.body {
            Body::Ping { commit, replicated } if is_plain && self.has_heard(message, commit) => {
                self.replicated = replicated;
                self.evict(env, out);
                self.send(message.from, Body::Pong { commit: self.consensus.commit() }, env, out);
                true
            }
            Body::Pong { commit } if is_plain && self.has_nothing_for(message.from, commit) => {
                self.consensus.raise_matched(message.from, LogIndex::ZERO, commit);
                true
            }
            _ => false,
        }
    }

    /// Whether it is content to follow the sender of a ping, and knows of its `commit`.
    fn has_heard(&self, ping: &Message, commit: LogIndex) -> bool {
        matches!(self.role, Role::Follower)
            && self.consensus.follows(ping.from, ping.term)
            && commit <= self.consensus.commit()
            && self.waiting.is_empty()
            && !self.fetching
    }

    /// Whether it leads, and `follower` has committed its whole log, or else is being caught up already.
    fn has_nothing_for(&self, follower: ReplicaId, commit: LogIndex) -> bool {
        let Some(lead) = self.role.leader() else { return false };
        let (progress, last) = (self.consensus.follower(follower), self.consensus.last().index);
        let has_all =
            progress.streaming && !progress.paused && [progress.matched, commit] == [last; 2];
        lead.followers.stopped(follower).is_none()
            && (has_all || lead.followers.is_lagging(follower))
    }
}
