//! A write of a leader's last moment, which may be on one follower's disk alone.
//!
//! The leader's machine may come back as an image from just before, which no stamp can expose. With
//! the other follower it is a majority that lacks the write. So while a node is a *newcomer*, neither
//! of the two takes part in a pre-vote with the other over the head of a third voter that it hears.
//!
//! That wait must end, and the third may be slow to win. So they also *fetch* its entries, after which
//! Raft itself refuses any candidate that lacks them. A log that ends in some term is a beginning of
//! the log of that term's leader. So its entries are taken exactly as a late append from that leader would be.

use std::time::Duration;

use flotilla_types::Moment;

use super::Replica;
use super::election::Election;
use super::rescue::RESCUE_TERMS;
use super::transfer::{STEADY_TIME, has_stayed};
use crate::consensus::Standing;
use crate::entries::EntryId;
use crate::env::Env;
use crate::format::LANES;
use crate::format::message::{Body, Message};
use crate::format::run::Run;
use crate::health::Health;
use crate::membership::{Member, ReplicaId};
use crate::numbers::{LogIndex, Term};
use crate::outbox::Outbox;

/// Whoever is asked for the entries after this one says where its log ends. That answer has this in place
/// of a commit index, so that however late it comes, it cannot pass for the end of a rescue's loan.
pub const BEYOND_ANY_LOG: LogIndex = LogIndex(1 << 59);
/// A voter that has a later log mostly leads by then, and sends its entries as any leader does.
const TIME_TO_WIN: Duration = Duration::from_millis(300);

/// A part of [`Election`].
#[derive(Default)]
pub struct Enquiries {
    /// Where each voter's log ended, and when it said so.
    log_ends: Vec<(ReplicaId, EntryId, Moment)>,
    /// The voters that hold more, and when to fetch that. Never, until a newcomer is about.
    later_logs: Vec<(ReplicaId, EntryId, Moment)>,
    /// The voters that have asked where this log ends.
    askers: Vec<ReplicaId>,
    /// Whether its last request for pre-votes came with that question.
    pub has_asked: bool,
    /// A request for a pre-vote that waits for them, and when its sender is no longer a newcomer.
    held: Option<(Message, Moment)>,
}

impl Enquiries {
    pub fn wake_at(&self) -> Option<Moment> {
        self.held.iter().map(|it| it.1).chain(self.later_logs.iter().map(|it| it.2)).min()
    }

    pub fn log_end(&self, voter: ReplicaId, since: Moment) -> Option<EntryId> {
        self.log_ends.iter().find(|it| it.0 == voter && it.2 >= since).map(|it| it.1)
    }
}

fn is_newcomer(voter: &Member, env: &Env) -> bool {
    env.peers.holding(voter).is_some() && !has_stayed(voter, env)
}

/// Whether `voter` is on another node, which is heard and could answer soon. Its disk may have hung.
pub fn may_answer(voter: &Member, env: &Env) -> bool {
    let lag = env.peers.holding(voter).map(|peer| peer.lag);
    lag.map_or(env.is_arriving(voter), |it| it < env.config.suspect_after)
}

impl Replica {
    /// Whether some other voter is out of this replica's reach, though perhaps not out of a newcomer's.
    pub(super) fn misses_a_voter(&self, env: &Env) -> bool {
        self.membership.voters().any(|it| it.id != self.id && !may_answer(it, env))
    }

    /// Call before each request for pre-votes. A candidate that cannot wait for every voter itself asks
    /// newcomers where their logs end, which has them [ask the rest](Self::holds_request).
    pub(super) fn ask_newcomers(&self, enquiries: &mut Enquiries, env: &Env, out: &mut Outbox) {
        enquiries.has_asked = self.consensus.term() > Term::FIRST && self.misses_a_voter(env);
        if enquiries.has_asked {
            for voter in self.membership.voters().filter(|it| is_newcomer(it, env)) {
                self.ask_for_later_entries(enquiries, voter.id, None, env, out);
            }
        }
    }

    /// A candidate that gets no pre-vote at all may be the only one that can fetch what `voter` holds.
    pub(super) fn ask_silent_voter(
        &self,
        enquiries: &Enquiries,
        voter: &Member,
        env: &Env,
        out: &mut Outbox,
    ) {
        let has_been_led = self.consensus.term() > Term::FIRST;
        if has_been_led && may_answer(voter, env) && self.may_be_overtaken(voter.id, env) {
            self.ask_for_later_entries(enquiries, voter.id, None, env, out);
        }
    }

    pub(super) fn on_asked_for_log_end(&mut self, from: ReplicaId, env: &Env, out: &mut Outbox) {
        // A leader lends nothing, and must not be waited for by those who would replace it.
        let nothing = EntryId { term: Term::FIRST, index: LogIndex::FIRST };
        let end = if self.role.leads() { nothing } else { self.consensus.last() };
        let (commit, entries) = (BEYOND_ANY_LOG, Run::default());
        self.tell(from, Body::Lent { previous: end, commit, entries }, out);
        if self.membership.get(from).is_some_and(|it| is_newcomer(it, env)) {
            self.as_candidate(|_, election| {
                election.enquiries.askers.retain(|&it| it != from);
                election.enquiries.askers.push(from);
            });
        }
    }

    /// Keeps back a newcomer's request for a pre-vote, until the other voters have shown that they hold no
    /// more than its `last` entry. One that hears them all waits for their pre-votes itself.
    pub(super) fn holds_request(
        &mut self,
        request: &Message,
        last: EntryId,
        env: &Env,
        out: &mut Outbox,
    ) -> bool {
        let newcomer = self.membership.get(request.from).filter(|it| !has_stayed(it, env));
        let since = newcomer.and_then(|it| env.peers.holding(it)?.up_since);
        let would_grant = self.consensus.leader().is_none() && last >= self.consensus.last();
        let has_asked =
            self.role.election().is_some_and(|it| it.enquiries.askers.contains(&request.from));
        let Some(since) = since.filter(|_| would_grant && has_asked) else { return false };
        let mut is_held = false;
        self.as_candidate(|this, election| {
            let others = this.membership.voters().filter(|it| it.id != request.from);
            for voter in others.filter(|it| may_answer(it, env)) {
                let end = election.enquiries.log_end(voter.id, since);
                if end.is_none_or(|it| it > last) {
                    is_held = true;
                    this.ask_for_later_entries(&election.enquiries, voter.id, end, env, out);
                }
            }
            if is_held {
                election.enquiries.held = Some((request.clone(), since + STEADY_TIME));
            }
        });
        is_held
    }

    /// Does what is due, and looks at a held request again if it `has_news`.
    pub(super) fn tend_enquiries(&mut self, has_news: bool, env: &Env, out: &mut Outbox) {
        let due = self.role.election().and_then(|it| it.enquiries.wake_at());
        if !due.is_some_and(|it| has_news || it <= env.now) {
            return;
        }
        let mut held = None;
        self.as_candidate(|this, Election { enquiries, .. }| {
            this.fetch_when_due(enquiries, env, out);
            held = enquiries.held.take_if(|it| has_news || it.1 <= env.now);
        });
        if let Some((request, _)) = held
            && !self.is_quarantined()
            && env.peers.up(request.from.node).is_some()
        {
            self.on_vote_request(request, env, out);
        }
    }

    /// Again and again, since a frame may be lost, or the newcomer's link be down just then.
    fn fetch_when_due(&self, enquiries: &mut Enquiries, env: &Env, out: &mut Outbox) {
        let mut later_logs = std::mem::take(&mut enquiries.later_logs);
        later_logs.retain(|it| it.1 > self.consensus.last());
        for (voter, end, due) in &mut later_logs {
            if !self.may_be_overtaken(*voter, env) {
                *due = if *due <= env.now { Moment::NEVER } else { *due };
            } else if *due <= env.now || *due == Moment::NEVER {
                self.ask_for_later_entries(enquiries, *voter, Some(*end), env, out);
                *due = env.now + TIME_TO_WIN;
            }
        }
        enquiries.later_logs = later_logs;
    }

    fn may_be_overtaken(&self, voter: ReplicaId, env: &Env) -> bool {
        self.membership.voters().any(|it| it.id != voter && is_newcomer(it, env))
    }

    /// The log of `voter` ends at `end`. If it is slow to win with that, a newcomer may overtake it.
    pub(super) fn note_log_end(&mut self, voter: ReplicaId, end: EntryId, env: &Env) {
        if end > self.consensus.last() {
            self.as_candidate(|_, Election { enquiries, .. }| {
                match enquiries.later_logs.iter_mut().find(|it| it.0 == voter) {
                    Some(known) => known.1 = end,
                    None => enquiries.later_logs.push((voter, end, env.now + TIME_TO_WIN)),
                }
            });
        }
    }

    /// Or where the voter's log ends, if that is not known.
    pub(super) fn ask_for_later_entries(
        &self,
        enquiries: &Enquiries,
        voter: ReplicaId,
        end: Option<EntryId>,
        env: &Env,
        out: &mut Outbox,
    ) {
        let last = self.consensus.last();
        // After an entry that both must hold, or a late answer could pass for the end of a rescue's loan.
        let after = match end {
            None => BEYOND_ANY_LOG,
            Some(end) if !self.may_fetch(enquiries, end, env, out) => return,
            Some(end) if end.term == last.term => last.index,
            Some(_) => self.consensus.commit(),
        };
        self.tell(voter, Body::Borrow { after }, out);
    }

    /// Only a replica that could then lead, or the entries would be no nearer to winning.
    fn may_fetch(&self, enquiries: &Enquiries, end: EntryId, env: &Env, out: &Outbox) -> bool {
        // A newcomer mostly asks because it misses a voter, and then any leader would need this disk.
        let Health { disk_critical, disk_stalled, congested, .. } = env.health;
        let is_strained = disk_critical || disk_stalled || congested;
        // It may be far behind in all its shards, and every lane may get its answers in the same turn.
        let has_share_left = out.records.len() < env.config.checkpoint_bytes / LANES;
        let may_use_disk = !is_strained || !enquiries.askers.is_empty() && has_share_left;
        let last = self.consensus.last();
        // A rescue removes every other replica, though they may not know it yet.
        let is_past_rescue = end.term >= last.term + RESCUE_TERMS / 2;
        end > last
            && !is_past_rescue
            && self.consensus.leader().is_none()
            && self.consensus.standing() != Standing::Candidate
            && self.may_lead()
            && !self.is_quarantined()
            && self.stopped.is_none()
            && may_use_disk
            && !env.log_congested
            && self.has_room_in_batch(env, out)
    }

    /// An answer to [`Self::ask_for_later_entries`].
    pub(super) fn on_later_entries(&mut self, message: Message, env: &Env, out: &mut Outbox) {
        let (from, Body::Lent { previous, commit, entries }) = (message.from, message.body) else {
            return;
        };
        if self.role.election().is_none() || !self.membership.get(from).is_some_and(Member::votes) {
            return;
        }
        let Some(term) = entries.as_slice().iter().last().map(|entry| entry.term) else {
            self.as_candidate(|_, election| {
                election.enquiries.log_ends.retain(|it| it.0 != from);
                election.enquiries.log_ends.push((from, previous, env.now));
            });
            self.note_log_end(from, previous, env);
            return self.tend_enquiries(true, env, out);
        };
        let end = EntryId { term, index: previous.index + entries.as_slice().len() as u64 };
        let is_sound = self.diverged() != Some(from);
        let may_fetch =
            self.role.election().is_some_and(|it| self.may_fetch(&it.enquiries, end, env, out));
        let last = self.consensus.last();
        let ids = entries.as_slice().iter().zip(previous.index.next().onwards());
        let ids = ids.map(|(entry, index)| EntryId { term: entry.term, index });
        let only_grows = ids.chain([previous]).any(|it| it == last);
        // In a later term the log may only grow, since that term's leader may have matched any of it.
        let fits = self.consensus.holds(previous) && (only_grows || term >= self.consensus.term());
        if is_sound && may_fetch && fits {
            // Only what this step says is dropped, since the sender is no leader.
            self.record_changes(env, out);
            self.send_messages(env, out);
            let replicated = self.replicated;
            // With the lender's commit index, or it could hold two changes of membership and obey neither.
            let body = Body::Append { previous, commit, replicated, entries };
            let term = self.consensus.term().max(end.term);
            self.consensus.step(Message { from, to: self.id, term, body });
            self.consensus.take_messages(replicated, |_, _| {});
            self.consensus.forget_leader();
            self.record_changes(env, out);
            if let Some(Election { enquiries, .. }) = self.role.election()
                && let Some(end) = enquiries.log_end(from, Moment(0))
            {
                self.ask_for_later_entries(enquiries, from, Some(end), env, out);
            }
            self.tend_enquiries(true, env, out);
        }
    }
}
