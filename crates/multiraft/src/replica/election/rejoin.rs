//! Strict rejoin, for a replica whose node cannot prove its disk current.
//!
//! [`StrictRejoin`] has the rules. This carries its questions and reports, and keeps up with a
//! membership that may have changed since the copy was made.
//!
//! A peer that is back with another disk is as silent as one that is away. The group may have left it
//! before it was emptied, for a node of which this replica has never heard. Only an operator ends the wait.
//! The same goes for an only voter, since its group may have grown.
//!
//! The best log may be on a node that cannot stand, since its disk has hung. That node still has the end of its
//! log in memory, so this replica asks for the *rest* of it.

use std::time::Duration;

use flotilla_types::{AwaitedPeer, Error, Moment, NodeId};
use flotilla_witness::{StrictRejoin, Suspicion, Voters};

use crate::format::health::Health;
use crate::format::message::{Body, LogOnlyMessage, Message, RejoinMessage, SurveyMessage};
use crate::format::run::{EntryKind, Run};
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::{Member, Membership, ReplicaId};
use crate::raft_types::numbers::{LogIndex, Term};
use crate::replica::Replica;
use crate::replica::env::Env;
use crate::replica::group::{Group, group};
use crate::replica::outbox::Outbox;

/// For a peer that is up but has no replica yet. Lost frames are repaired sooner, by a resync.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
const ASK_FOR_REST_EVERY: Duration = Duration::from_millis(500);

pub struct Rejoin {
    rules: StrictRejoin<ReplicaId, EntryId>,
    /// The newest that anyone knows to be committed, and how far that one had committed.
    membership: Membership,
    commit: LogIndex,
    ask_at: Moment,
    /// An operator has given up on those that have not reported, and on the logs of lost disks.
    excuses_all: bool,
    /// The node's count when it began. Only a later vouch ends it.
    vouches: u32,
}

impl Rejoin {
    pub fn wake_at(&self) -> Moment {
        self.ask_at
    }

    /// The voters in reach whose report or log it lacks, and whose health is `such`.
    fn awaited(
        &self,
        group: Group,
        env: &Env,
        such: fn(Health) -> bool,
    ) -> impl Iterator<Item = ReplicaId> {
        let (me, last) = (group.id, group.consensus.last());
        let voters = self.membership.voters().filter(move |it| env.health_of(it).is_some_and(such));
        voters.map(|it| it.id).filter(move |&it| it != me && self.rules.waits_for(it, last))
    }
}

struct Witnesses<'a> {
    membership: &'a Membership,
    me: ReplicaId,
    excuses_all: bool,
}

impl Voters<ReplicaId> for Witnesses<'_> {
    fn others(&self) -> impl Iterator<Item = ReplicaId> {
        self.membership.voters().map(|voter| voter.id).filter(|&id| id != self.me)
    }

    fn is_quorum(&self, agrees: impl Fn(ReplicaId) -> bool) -> bool {
        self.membership.has_quorum(|voter| agrees(voter.id))
    }

    fn is_excused(&self, _: ReplicaId) -> bool {
        self.excuses_all
    }
}

fn silent_voters(membership: &Membership, env: &Env) -> impl Iterator<Item = AwaitedPeer> {
    let silent = membership.voters().filter(|it| it.id.node != env.me.node && !env.is_up(it));
    silent.map(|it| match env.has_lost(it) {
        true => AwaitedPeer::Emptied(it.id.node),
        false => AwaitedPeer::Absent(it.id.node),
    })
}

impl Replica {
    /// Call before the replica's first visit.
    pub fn rejoin_strictly(&mut self, vouches: u32) {
        self.rejoin = Some(Box::new(Rejoin {
            rules: StrictRejoin::default(),
            membership: self.committed_membership(),
            commit: self.consensus.commit(),
            ask_at: Moment(0),
            excuses_all: false,
            vouches,
        }));
    }

    /// A snapshot finds an earlier self, or makes a learner. So one that makes a voter shows that the disk
    /// may have lost that voter, whoever has confirmed the replicas that it did hold.
    pub fn inherit_rejoin(&mut self, earlier: Option<Replica>, env: &Env, out: &mut Outbox) {
        match earlier.filter(|earlier| earlier.is_member(self.id)) {
            Some(earlier) => {
                (self.rejoin, self.is_continuous) = (earlier.rejoin, earlier.is_continuous);
                self.owed_leap = earlier.owed_leap;
            }
            None if self.group().is_voter() => {
                self.rejoin_strictly(env.vouches);
                out.notes.doubts_disk = true;
            }
            // The sender's members may be out of date, and this learner may have voted since.
            None if env.suspicion.is_some() => self.rejoin_strictly(env.vouches),
            None => {}
        }
    }

    /// For an operator, who has seen that a majority is left and that the rest will never report.
    pub(in crate::replica) fn excuse_silent_peers(&mut self) {
        self.rejoin.iter_mut().for_each(|rejoin| rejoin.excuses_all = true);
    }

    /// The nodes of its members, and of the later ones that its rejoin has been told of.
    pub fn member_nodes(&self) -> impl Iterator<Item = NodeId> {
        let later = self.rejoin.iter().flat_map(|rejoin| &rejoin.membership.members);
        self.membership.members.iter().chain(later).map(|member| member.id.node)
    }

    /// The nodes that this replica's rejoin waits for, and that cannot answer.
    pub fn awaited_peers(&self, env: &Env) -> impl Iterator<Item = AwaitedPeer> {
        let operator = match env.suspicion {
            Some(Suspicion::Restored) => AwaitedPeer::Recovery(self.id.node),
            _ => AwaitedPeer::Vouch(self.id.node),
        };
        self.rejoin.iter().flat_map(move |rejoin| {
            let is_alone = rejoin.membership.voters().all(|it| it.id == self.id);
            // A sync that is merely slow is no reason to vouch.
            let has_hung = |it: Health| it.disk_stalled && it.syncs_ail;
            let hung = rejoin
                .awaited(self.group(), env, has_hung)
                .filter(|_| self.consensus.leader().is_none());
            silent_voters(&rejoin.membership, env)
                .chain(hung.map(|it| AwaitedPeer::Absent(it.node)))
                .chain(is_alone.then_some(operator))
        })
    }

    /// Why the shard can have no leader, if one replica waits to be confirmed by another that cannot answer.
    pub(in crate::replica) fn unconfirmed(&self, env: &Env) -> Option<Error> {
        let (node, peer) = match self.rejoin {
            Some(_) => (self.id.node, self.awaited_peers(env).next()?),
            None => {
                let asker = self.asker.filter(|&it| env.peers.up(it).is_some())?;
                let counts = |it: &Member| it.id.node != asker && env.is_up(it);
                let peer = silent_voters(&self.membership, env).find(|it| it.node() != asker);
                (asker, peer.filter(|_| !self.membership.has_quorum(counts))?)
            }
        };
        Some(Error::Unconfirmed { node, peer })
    }

    /// A peer that rejoins takes no part in Raft until it has been confirmed. After that it stands in no
    /// election, and may vote for no other log than this one, until it has caught up.
    pub(in crate::replica) fn note_asker(&mut self, message: &Message) {
        match message.body {
            Body::Rejoin(RejoinMessage::Enquire { .. }) => self.asker = Some(message.from.node),
            Body::Rejoin(_)
            | Body::Survey(SurveyMessage::AskStatus { .. })
            | Body::Survey(SurveyMessage::Status(_))
            | Body::NotLeading => {}
            Body::LogOnly(LogOnlyMessage::AskIfComplete)
            | Body::LogOnly(LogOnlyMessage::Complete { .. }) => {}
            Body::Survey(SurveyMessage::AskLogEnd { .. })
            | Body::Survey(SurveyMessage::LogEnd { .. }) => {}
            _ => _ = self.asker.take_if(|it| *it == message.from.node),
        }
    }

    /// Whether it is a full member, in a group that is not changing.
    pub fn is_seated(&self) -> bool {
        self.group().is_voter() && !self.membership.is_joint()
    }

    /// Whether Raft may see `message`.
    pub(in crate::replica) fn rejoin_allows(&self, message: &Message, out: &mut Outbox) -> bool {
        let Some(rejoin) = self.rejoin.as_deref() else { return true };
        match message.body {
            Body::Rejoin(RejoinMessage::Enquire { .. })
            | Body::Rejoin(RejoinMessage::Attest { .. })
            | Body::Rejoin(RejoinMessage::AskForRest { .. }) => true,
            Body::Survey(SurveyMessage::AskStatus { .. })
            | Body::Survey(SurveyMessage::Status(_)) => true,
            _ if rejoin.rules.is_asking() => {
                // The group has moved on, perhaps from every voter that we know. A leader that has
                // reported already may also have removed, since then, a voter that we wait for.
                let is_ping = matches!(message.body, Body::Ping { .. });
                if is_ping || !rejoin.membership.get(message.from).is_some_and(Member::votes) {
                    self.tell(message.from, Body::Rejoin(RejoinMessage::Enquire { round: 0 }), out);
                }
                false
            }
            Body::Vote { last, .. } => rejoin.rules.is_good_enough(last),
            _ => true,
        }
    }

    pub(in crate::replica) fn continue_rejoin(&mut self, env: &Env, out: &mut Outbox) {
        let Some(mut rejoin) = self.rejoin.take() else { return };
        if env.vouches > rejoin.vouches {
            // An operator has vouched for the disk, so it has forgotten nothing.
            let may_have_missed_terms =
                rejoin.rules.is_asking() && rejoin.membership.voters().count() > 1;
            if may_have_missed_terms {
                self.leap_after_vouch(env);
            }
            out.notes.dropped_messages |= rejoin.rules.is_asking();
            return;
        }
        if rejoin.rules.is_asking() {
            let (membership, excuses_all) = (&rejoin.membership, rejoin.excuses_all);
            let witnesses = Witnesses { membership, me: self.id, excuses_all };
            // Nobody is confirmed by having no witnesses.
            let may_conclude = witnesses.others().next().is_some() || excuses_all;
            if may_conclude && let Some(term) = rejoin.rules.conclude(&witnesses) {
                self.consensus.enter_term_without_vote(Term(term));
                rejoin.ask_at = Moment::NEVER;
                out.notes.dropped_messages = true;
            } else if env.review.is_some() || rejoin.ask_at <= env.now {
                self.ask(&mut rejoin, env, out);
            }
        }
        if let Rejoin { rules, membership, excuses_all: true, .. } = &mut *rejoin {
            rules.forget(|peer| membership.get(peer).is_some_and(|it| env.has_lost(it)));
        }
        if rejoin.rules.is_good_enough(self.consensus.last()) {
            self.doubts.doubt_everyone(group!(self), &rejoin.membership);
        } else {
            self.ask_for_rest(&mut rejoin, env, out);
            self.rejoin = Some(rejoin);
        }
    }

    fn ask_for_rest(&self, rejoin: &mut Rejoin, env: &Env, out: &mut Outbox) {
        let is_due = rejoin.ask_at <= env.now || rejoin.ask_at == Moment::NEVER;
        if rejoin.rules.is_asking() || !is_due {
            return;
        }
        // Either brings a review when it begins.
        let cannot_stand = |it: Health| it.disk_stalled || it.congested;
        let owners = Vec::from_iter(rejoin.awaited(self.group(), env, cannot_stand));
        rejoin.ask_at =
            if owners.is_empty() { Moment::NEVER } else { env.now + ASK_FOR_REST_EVERY };
        if self.consensus.leader().is_none() {
            let after = self.consensus.last();
            for owner in owners {
                self.tell(owner, Body::Rejoin(RejoinMessage::AskForRest { after }), out);
            }
        }
    }

    /// The answer promises nothing about our disk, and so does not wait for it.
    pub(in crate::replica) fn on_ask_for_rest(
        &self,
        from: ReplicaId,
        previous: EntryId,
        env: &Env,
        out: &mut Outbox,
    ) {
        let (log, first) = (self.consensus.entries(), previous.index.next());
        // A sole voter leads before its term is synced, and after a crash could use the same ids again.
        let is_sole = self.membership.has_quorum(|it| it.id == self.id);
        if self.consensus.holds(previous)
            && (log.first_cached()..=log.last()).contains(&first)
            && (!is_sole || self.disk.has_synced_vote(env))
        {
            let entries = log.from(first).first_chunk(env.config.chunk_bytes());
            let commit = self.consensus.commit();
            self.tell(from, Body::Rejoin(RejoinMessage::Rest { previous, commit, entries }), out);
        }
    }

    /// Only ever extends the log, which stays a beginning of some leader's. Cutting it could drop an entry that
    /// a leader counts on. Nothing is acknowledged.
    pub(in crate::replica) fn on_rest(
        &mut self,
        previous: EntryId,
        commit: LogIndex,
        entries: Run<&[u8]>,
        env: &Env,
        out: &mut Outbox,
    ) {
        let may_take = self.rejoin.is_some()
            && self.consensus.leader().is_none()
            && previous == self.consensus.last()
            && entries.iter().all(|it| it.term <= self.consensus.term() && it.is_intact())
            && self.has_room_for_entries(env, out)
            && !self.refuses_entries(env);
        if let Some(rejoin) = self.rejoin.as_mut().filter(|_| may_take) {
            self.consensus.extend(previous, entries, commit, &mut out.spare_entries);
            rejoin.ask_at = env.now;
        }
    }

    fn ask(&self, rejoin: &mut Rejoin, env: &Env, out: &mut Outbox) {
        let in_reach = rejoin.membership.voters().filter(|it| it.id != self.id && env.is_up(it));
        let in_reach: Vec<_> = in_reach.map(|voter| voter.id).collect();
        let (peers, round) = rejoin.rules.ask(&in_reach);
        rejoin.ask_at = if peers.is_empty() { Moment::NEVER } else { env.now + ASK_AGAIN_AFTER };
        for peer in peers {
            self.tell(peer, Body::Rejoin(RejoinMessage::Enquire { round }), out);
        }
    }

    pub(in crate::replica) fn on_enquire(
        &mut self,
        from: ReplicaId,
        round: u64,
        env: &Env,
        out: &mut Outbox,
    ) {
        let (last, commit) = (self.consensus.last(), self.consensus.commit());
        let membership = Box::new(self.committed_membership());
        let is_unproved = self.rejoin.is_some() || self.must_skip();
        let report = RejoinMessage::Attest { round, last, commit, membership, is_unproved };
        self.promise(from, Body::Rejoin(report), env, out);
        out.notes.has_attested = true;
    }

    pub(in crate::replica) fn on_attest(&mut self, message: Message, env: &Env, out: &mut Outbox) {
        let Some(rejoin) = self.rejoin.as_mut().filter(|it| it.rules.is_asking()) else { return };
        let Body::Rejoin(RejoinMessage::Attest { round, last, commit, membership, .. }) =
            message.body
        else {
            return;
        };
        rejoin.rules.on_report(message.from, round, message.term.0, last);
        if commit > rejoin.commit {
            if *membership != rejoin.membership {
                rejoin.membership = *membership;
                rejoin.ask_at = env.now;
                out.notes.membership_changed = true;
            }
            rejoin.commit = commit;
        }
    }

    pub fn committed_membership(&self) -> Membership {
        let entries = self.consensus.entries();
        let committed =
            entries.range(entries.applied().next()..self.consensus.commit().next()).iter();
        match committed.filter(|entry| entry.kind == EntryKind::Membership).last() {
            Some(change) => Membership::from_entry(change.data),
            None => self.membership.clone(),
        }
    }
}
