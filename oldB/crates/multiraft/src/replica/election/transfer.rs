//! Leader transfer: asks [`choose`] who should lead, and carries that out.
//!
//! A transfer fails no request. The leader stops proposing, finishes what it has begun, and only
//! then tells its successor to campaign. Requests that arrive meanwhile wait and are redirected.

use std::time::Duration;

use flotilla_types::Moment;
use smallvec::SmallVec;

use crate::format::message::Body;
use crate::replica::Replica;
use crate::replica::raft::membership::{Member, MemberRole, ReplicaId};
use crate::replica::replication::leadership::Leadership;
use crate::supervisor::balance::{Capacity, Choice, Group, Reason, Voter, choose};
use crate::supervisor::health::Health;
use crate::supervisor::peers::Progress;
use crate::worker::env::Env;
use crate::worker::outbox::Outbox;

/// And two commits more, on a node that is slow.
const TRANSFER_TIME: Duration = Duration::from_millis(500);
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A node must have been up and prompt, and a leader have led, this long before leadership moves by choice.
const STEADY_TIME: Duration = Duration::from_secs(2);
/// How long a new leader may spend on applying what earlier ones committed.
const APPLY_PATIENCE: Duration = Duration::from_millis(250);
/// More transfers would queue behind each other, with their clients waiting. So a node that leads
/// more and can still serve leaves them to its leaders' ticks, which are spread over a second.
const MOST_AT_ONCE: u64 = 1000;

pub struct Transfer {
    to: ReplicaId,
    reason: Reason,
    /// Of the map that `to` was chosen by.
    map_version: u64,
    pub told: bool,
    pub abandon_at: Moment,
}

/// Whether `member` is on another node, which has been up for a while.
pub fn has_stayed(member: &Member, env: &Env) -> bool {
    let since = env.peers.holding(member).and_then(|peer| peer.up_since);
    since.is_some_and(|since| since + STEADY_TIME <= env.now)
}

impl Replica {
    /// Returns a reason to step down. Only a tick begins a transfer that could wait.
    pub(in crate::replica) fn choose_leader(
        &self,
        lead: &mut Leadership,
        is_tick: bool,
        env: &Env,
    ) -> Option<Reason> {
        if let Some(failed) = lead.transfer.take_if(|it| it.abandon_at <= env.now) {
            lead.failed_successor = Some(failed.to);
            lead.next_transfer_at = env.now + RETRY_AFTER;
        }
        // A newer map may no longer want the successor.
        lead.transfer.take_if(|it| !it.told && it.map_version != env.map_version());
        if self.fetching {
            lead.first_fetch_at.get_or_insert(env.now);
        }
        let trouble = self.trouble(lead, is_tick, env);
        if lead.transfer.is_some() || !(is_tick || lead.misplaced || trouble.is_some()) {
            return None;
        }
        let is_held_up = self.is_held_up_by_reads(lead, env);
        let cannot_apply = match trouble {
            Some(Reason::ApplyBacklog) => is_held_up,
            other => other == Some(Reason::ReadsStalled),
        };
        let awaits_better = self.awaits_better_successor(lead, env);
        let can_succeed = |it: &&Member| match self.is_complete(lead, it, env) {
            true => it.votes() && !(awaits_better && env.is_ailing(it)),
            false => cannot_apply && env.health.reads_ail && self.could_pass_on(lead, it, env),
        };
        let (ids, mut others): (SmallVec<[_; 4]>, SmallVec<[_; 4]>) =
            self.others().filter(can_succeed).map(|it| (it.id, self.voter(it, env))).unzip();
        for (id, voter) in ids.iter().zip(&mut others) {
            voter.has_failed = lead.failed_successor == Some(*id);
        }
        if lead.next_transfer_at > env.now {
            others.clear();
        }
        let can_commit = |it: &Member| {
            env.peers.holding(it).is_some_and(|peer| {
                let Health { congested, syncs_ail, .. } = peer.heartbeat.health;
                let is_slower = syncs_ail && peer.heartbeat.wait > env.heartbeat.wait;
                peer.progress != Progress::Stalled && !congested && !is_slower
            })
        };
        let group = Group {
            shard: self.shard,
            load: lead.load(env),
            trouble,
            refuses_writes: env.trouble == Some(Reason::StoragePressure)
                || env.health.disk_low && !self.has_disk_room(env),
            is_held_up,
            may_go_round: lead.was_handed && !env.health.catching_up && !is_held_up,
            cut_for: env.cut_for,
            is_steady: is_tick && lead.since + STEADY_TIME <= env.now,
            others_can_commit: self
                .membership
                .has_quorum(|it| has_stayed(it, env) && can_commit(it)),
            others_can_elect: self.can_elect_without(self.id, env),
            even_share: env.even_share,
        };
        match choose(&group, &self.voter(self.membership.get(self.id)?, env), &others) {
            Choice::Stay if self.stopped.is_some() => {
                let should_yield = self.should_yield_to_longer_tail(lead, env)
                    || self.should_yield_for_gap(lead, env);
                return should_yield.then_some(Reason::Stopped);
            }
            Choice::Stay => {}
            Choice::StepDown(reason) => return Some(reason),
            Choice::Transfer(_, Reason::Preferred | Reason::HotShard)
                if !env.transfer_budget.take(group.load) => {}
            Choice::Transfer(index, reason) => {
                let abandon_at =
                    env.now + TRANSFER_TIME + TRANSFER_TIME.min(env.heartbeat.commit) * 2;
                let (to, map_version) = (ids[index], env.map_version());
                lead.transfer = Some(Transfer { to, reason, map_version, told: false, abandon_at });
            }
        }
        None
    }

    /// Whether `member` is log-only, and its tail has all that a voter which lags still lacks. This leader
    /// would have to read a snapshot for that one.
    fn could_pass_on(&self, lead: &Leadership, member: &Member, env: &Env) -> bool {
        let Some(tail) = lead.followers.stopped(member.id).filter(|it| it.is_log_only) else {
            return false;
        };
        let joins_up = |it: &Member| {
            let follower = self.consensus.follower(it.id);
            // Where its log ends is a guess, and may be why the shard has come back.
            follower.matched.max(follower.commit) >= tail.applied
                || follower.next > tail.applied && !lead.was_handed
        };
        let needs_snapshot =
            |it: &Member| lead.followers.lag(it.id).is_some_and(|it| !it.is_from_log());
        member.votes()
            && self.is_sound(member, env)
            && self
                .others()
                .any(|it| self.could_serve(lead, it, env) && needs_snapshot(it) && joins_up(it))
    }

    /// For a while a stopped leader does not give the shard to a voter that ails, if it is feeding another.
    fn awaits_better_successor(&self, lead: &Leadership, env: &Env) -> bool {
        let can_feed = |it: &Member| !self.beyond_log().contains(&it.id.node);
        self.stopped.is_some()
            && env.now < lead.since + STEADY_TIME
            && self.others().any(|it| self.could_serve(lead, it, env) && can_feed(it))
    }

    /// Whether `member` could, once it had caught up.
    fn could_serve(&self, lead: &Leadership, member: &Member, env: &Env) -> bool {
        member.votes()
            && env.is_up(member)
            && !env.is_ailing(member)
            && !self.is_discarded(member)
            && lead.followers.stopped(member.id).is_none()
    }

    fn trouble(&self, lead: &Leadership, is_tick: bool, env: &Env) -> Option<Reason> {
        let is_behind = self.fetching && self.has_applied_for_too_long(lead, env);
        let stopped = self.stopped.as_ref().map(|_| Reason::Stopped);
        let is_due =
            |it: &Reason| it.is_stall() || is_tick || env.heartbeat.leaders <= MOST_AT_ONCE;
        stopped.or(env.trouble.filter(is_due)).or(is_behind.then_some(Reason::ApplyBacklog))
    }

    fn has_applied_for_too_long(&self, lead: &Leadership, env: &Env) -> bool {
        let entries = self.consensus.entries();
        let is_inherited = lead.first_fetch_at.is_some_and(|it| it + APPLY_PATIENCE <= env.now)
            && entries.id_at(entries.applied().next()).is_some_and(|it| it.term < lead.term);
        is_inherited || self.is_held_up_by_reads(lead, env)
    }

    /// Reads that are each short of a stall add up to one. Those that only queue would do so anywhere.
    /// But a node on which other shards read too always seems prompt, so there is a limit.
    pub(in crate::replica) fn is_held_up_by_reads(&self, lead: &Leadership, env: &Env) -> bool {
        let is_very_old = lead.to_apply.1 + 2 * env.config.disk_stall_after <= env.now;
        self.has_old_backlog(lead, env)
            && (is_very_old || !env.config.is_prompt(env.heartbeat.wait))
    }

    fn has_old_backlog(&self, lead: &Leadership, env: &Env) -> bool {
        let (index, since) = lead.to_apply;
        self.consensus.entries().applied() < index && since + env.config.disk_stall_after <= env.now
    }

    pub(in crate::replica) fn voter(&self, member: &Member, env: &Env) -> Voter {
        let Some(heartbeat) = env.heartbeat_of(member) else { return Voter::default() };
        let place = env.target(self.shard).iter().position(|&node| node == member.id.node);
        let takes_writes =
            !(heartbeat.health.disk_low || heartbeat.health.congested || heartbeat.pressure >= 100);
        let is_ailing = heartbeat.health.is_ailing() || env.is_stalled(member);
        let is_fit =
            takes_writes && env.is_prompt(member) && !is_ailing && !heartbeat.health.retiring;
        let peer =
            env.peers.holding(member).filter(|it| it.slow_at + STEADY_TIME <= env.heartbeat.awake);
        let up_since = peer.and_then(|peer| peer.up_since);
        // By another map the successor may be the one in the way, or take us for its own successor.
        let is_wanted = place.is_some() && heartbeat.map_version == env.map_version();
        let is_leaving = member.role == MemberRole::Outgoing;
        Voter {
            place,
            capacity: heartbeat.capacity,
            takes_writes,
            is_ailing,
            is_fit,
            is_willing: is_fit && heartbeat.health.is_willing(),
            is_steady: up_since.is_some_and(|since| since + STEADY_TIME <= env.now),
            ends_move: !is_leaving
                && (is_wanted || self.membership.is_joint())
                && self.is_in_the_way(env),
            is_leaving,
            has_failed: false,
            wait: heartbeat.wait,
            commit: heartbeat.commit,
            load: heartbeat.load,
            leaders: heartbeat.leaders,
        }
    }

    /// Whether a later tick may choose otherwise, though nothing brings a review.
    pub(in crate::replica) fn may_transfer_later(&self, env: &Env) -> bool {
        let preferred = env.target(self.shard).first();
        let peer = preferred.and_then(|&node| env.peers.up(node));
        !env.heartbeat.capacity.covers(self.shard)
            || peer.is_some_and(|it| {
                it.heartbeat.health.is_willing() && it.heartbeat.capacity > Capacity::NONE
            })
    }

    pub(in crate::replica) fn continue_transfer(
        &self,
        lead: &mut Leadership,
        env: &Env,
        out: &mut Outbox,
    ) {
        let has_old_backlog = lead.transfer.is_some() && self.has_old_backlog(lead, env);
        let Some(transfer) = lead.transfer.as_mut().filter(|it| !it.told) else { return };
        let (to, last) = (transfer.to, self.consensus.last().index);
        // A leader that cannot apply may never finish what it has begun.
        let has_finished = self.consensus.entries().applied() == last
            || matches!(transfer.reason, Reason::Stopped | Reason::ApplyBacklog)
            || has_old_backlog
            || env.health.disk_stalled
            || env.buffers_full;
        if self.membership.get(to).is_some()
            && has_finished
            && self.consensus.follower(to).matched == last
        {
            self.ping(to, out);
            self.tell(to, Body::TimeoutNow, out);
            out.counters.leader_changes.count(transfer.reason);
            transfer.told = true;
            // An entry that is proposed while it syncs its vote would cost it the election.
            let successor = self.membership.get(to).and_then(|it| env.heartbeat_of(it));
            let wait = successor.map_or(Duration::ZERO, |it| it.wait.min(TRANSFER_TIME));
            transfer.abandon_at = transfer.abandon_at.max(env.now + TRANSFER_TIME + 2 * wait);
        }
    }
}
