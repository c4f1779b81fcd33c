//! Leader transfer: asks [`choose`] who should lead, and carries that out.
//!
//! A transfer fails no request. The leader stops proposing, finishes what it has begun, and only
//! then tells its successor to campaign. Requests that arrive meanwhile wait and are redirected.

use std::time::Duration;

use flotilla_types::Moment;
use smallvec::SmallVec;

use crate::Report;
use crate::balance::{self, Capacity, Choice, Reason, Voter, choose};
use crate::format::health::Health;
use crate::format::message::Body;
use crate::peers::Progress;
use crate::raft_types::membership::{Member, MemberRole, ReplicaId};
use crate::raft_types::numbers::LogIndex;
use crate::replica::Replica;
use crate::replica::election::policy::can_elect_without;
use crate::replica::env::Env;
use crate::replica::group::Group;
use crate::replica::log_only::gap::should_yield_for_gap;
use crate::replica::outbox::Outbox;
use crate::replica::repair::stopped::should_yield_to_longer_tail;
use crate::replica::replication::leadership::Leadership;
use crate::replica::replication::reconfigure::is_in_the_way;
use crate::replica::serve::conditions::{has_disk_room, is_full};
use crate::replica::status::is_under_replicated;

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

/// Longer than a transfer takes, together with the time between two nodes' answers to one survey.
const HANDOVER_REPORTED_FOR: Duration = Duration::from_secs(2);

pub struct Transfer {
    to: ReplicaId,
    reason: Reason,
    /// Of the map that `to` was chosen by.
    map_version: u64,
    pub told: bool,
    pub abandon_at: Moment,
}

/// What a leader remembers in order to tell whether to hand over, and to whom.
pub struct Succession {
    /// A transfer that failed is not tried again before this.
    next_transfer_at: Moment,
    /// Whom that transfer was to.
    failed_successor: Option<ReplicaId>,
    /// When it first read for an entry. Those that it inherits may have had to commit first.
    first_fetch_at: Option<Moment>,
    /// The commit index at a tick, and when that was. It stays until that much is applied.
    to_apply: (LogIndex, Moment),
}

impl Succession {
    pub fn new(now: Moment) -> Succession {
        Succession {
            next_transfer_at: now,
            failed_successor: None,
            first_fetch_at: None,
            to_apply: (LogIndex::ZERO, now),
        }
    }

    pub fn on_tick(&mut self, group: Group, env: &Env) {
        if self.to_apply.0 <= group.consensus.entries().applied() {
            self.to_apply = (group.consensus.commit(), env.now);
        }
    }

    /// Reads that are each short of a stall add up to one. Those that only queue would do so anywhere.
    /// But a node on which other shards read too always seems prompt, so there is a limit.
    pub fn is_held_up_by_reads(&self, group: Group, env: &Env) -> bool {
        let is_very_old = self.to_apply.1 + 2 * env.config.disk_stall_after <= env.now;
        self.has_old_backlog(group, env)
            && (is_very_old || !env.config.is_prompt(env.heartbeat.wait))
    }

    fn has_old_backlog(&self, group: Group, env: &Env) -> bool {
        let (index, since) = self.to_apply;
        group.consensus.entries().applied() < index
            && since + env.config.disk_stall_after <= env.now
    }
}

/// What a leader that was serving remembers of the last transfer that it set off.
pub struct Handover {
    to: ReplicaId,
    at: Moment,
    was_under_replicated: bool,
}

/// Whether `member` is on another node, which has been up for a while.
pub fn has_stayed(member: &Member, env: &Env) -> bool {
    let since = env.peers.holding(member).and_then(|peer| peer.up_since);
    since.is_some_and(|since| since + STEADY_TIME <= env.now)
}

impl Replica {
    /// No two nodes report at the same instant, so neither may have led the shard when it was asked.
    pub(in crate::replica) fn report_handover(&self, env: &Env, report: &mut Report) {
        if let Some(&Handover { to, at, was_under_replicated }) = self.handover.as_deref()
            && env.now < at + HANDOVER_REPORTED_FOR
            && self.consensus.leader().is_none_or(|it| it == to)
            && env.peers.up(to.node).is_some()
        {
            report.handed_over.push((self.shard, to.node));
            report.under_replicated.extend(was_under_replicated.then_some(self.shard));
        }
    }

    /// Makes the last proposal before a transfer that has just been chosen, unless that cannot spare a commit.
    pub(in crate::replica) fn prepare_transfer(&mut self, lead: &mut Leadership, env: &Env) {
        let can_wait = lead.succession.failed_successor.is_none()
            && env.trouble.is_none_or(|it| it == Reason::Retiring);
        if let Some(transfer) = lead.transfer.take_if(|_| can_wait) {
            self.chores(lead).count_time_before_leaving(env);
            lead.transfer = Some(transfer);
        }
    }

    pub(in crate::replica) fn continue_transfer(
        &mut self,
        lead: &mut Leadership,
        env: &Env,
        out: &mut Outbox,
    ) {
        let has_old_backlog =
            lead.transfer.is_some() && lead.succession.has_old_backlog(self.group(), env);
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
            self.group().ping(to, out);
            self.tell(to, Body::TimeoutNow, out);
            out.counters.leader_changes.count(transfer.reason);
            transfer.told = true;
            // An entry that is proposed before its request arrives would cost it the election. That takes its sync and a
            // round trip, as a commit does.
            let successor = self.membership.get(to).and_then(|it| env.heartbeat_of(it));
            let wait = successor
                .map_or(Duration::ZERO, |it| it.wait.max(env.heartbeat.commit).min(TRANSFER_TIME));
            transfer.abandon_at = transfer.abandon_at.max(env.now + TRANSFER_TIME + 2 * wait);
            let (at, was_under_replicated) =
                (env.now, is_under_replicated(self.group(), lead, env));
            self.handover =
                self.group().serves().then(|| Handover { to, at, was_under_replicated }.into());
        }
    }
}

/// Returns a reason to step down. Only a tick begins a transfer that could wait.
pub fn choose_leader(
    group: Group,
    lead: &mut Leadership,
    is_tick: bool,
    env: &Env,
) -> Option<Reason> {
    if let Some(failed) = lead.transfer.take_if(|it| it.abandon_at <= env.now) {
        lead.succession.failed_successor = Some(failed.to);
        lead.succession.next_transfer_at = env.now + RETRY_AFTER;
    }
    // A newer map may no longer want the successor.
    lead.transfer.take_if(|it| !it.told && it.map_version != env.map_version());
    if group.fetching {
        lead.succession.first_fetch_at.get_or_insert(env.now);
    }
    let trouble = trouble_of(group, lead, is_tick, env);
    if lead.transfer.is_some()
        || !(is_tick || lead.reconfiguration.is_pending() || trouble.is_some())
    {
        return None;
    }
    let is_held_up = lead.succession.is_held_up_by_reads(group, env);
    let cannot_apply = match trouble {
        Some(Reason::ApplyBacklog) => is_held_up,
        other => other == Some(Reason::ReadsStalled),
    };
    let awaits_better = awaits_better_successor(group, lead, env);
    let can_succeed = |it: &&Member| match lead.followers.is_complete(group, it, env) {
        true => it.votes() && !(awaits_better && env.is_ailing(it)),
        false => cannot_apply && env.health.reads_ail && could_pass_on(group, lead, it, env),
    };
    let (ids, mut others): (SmallVec<[_; 4]>, SmallVec<[_; 4]>) =
        group.others().filter(can_succeed).map(|it| (it.id, as_voter(group, it, env))).unzip();
    for (id, voter) in ids.iter().zip(&mut others) {
        voter.has_failed = lead.succession.failed_successor == Some(*id);
    }
    if lead.succession.next_transfer_at > env.now {
        others.clear();
    }
    let can_commit = |it: &Member| {
        env.peers.holding(it).is_some_and(|peer| {
            let Health { congested, syncs_ail, .. } = peer.heartbeat.health;
            let is_slower = syncs_ail && peer.heartbeat.wait > env.heartbeat.wait;
            peer.progress != Progress::Stalled && !congested && !is_slower
        })
    };
    let facts = balance::Group {
        shard: group.shard,
        load: lead.load(env),
        trouble,
        refuses_writes: env.trouble == Some(Reason::StoragePressure)
            || env.health.disk_low && !has_disk_room(group, env) && !is_full(group, env),
        is_held_up,
        may_go_round: lead.was_handed && !env.health.catching_up && !is_held_up,
        cut_for: env.cut_for,
        is_steady: is_tick
            && lead.since + STEADY_TIME <= env.now
            && !lead.followers.needs().any(|to| lead.followers.is_copying_to(to)),
        others_can_commit: group.membership.has_quorum(|it| has_stayed(it, env) && can_commit(it)),
        others_can_elect: can_elect_without(group, group.id, env),
    };
    match choose(&facts, &as_voter(group, group.membership.get(group.id)?, env), &others) {
        Choice::Stay if group.stopped.is_some() => {
            let should_yield = should_yield_to_longer_tail(group, lead, env)
                || should_yield_for_gap(group, lead, env);
            return should_yield.then_some(Reason::Stopped);
        }
        Choice::Stay => {}
        Choice::StepDown(reason) => return Some(reason),
        Choice::Transfer(_, Reason::Preferred | Reason::HotShard)
            if !env.transfer_budget.take(facts.load) => {}
        Choice::Transfer(index, reason) => {
            let abandon_at = env.now + TRANSFER_TIME + TRANSFER_TIME.min(env.heartbeat.commit) * 2;
            let (to, map_version) = (ids[index], env.map_version());
            lead.transfer = Some(Transfer { to, reason, map_version, told: false, abandon_at });
        }
    }
    None
}

/// Whether `member` is log-only, and its tail has all that a voter which lags still lacks. This leader
/// would have to read a snapshot for that one.
fn could_pass_on(group: Group, lead: &Leadership, member: &Member, env: &Env) -> bool {
    let Some(tail) = lead.followers.stopped(member.id).filter(|it| it.is_log_only) else {
        return false;
    };
    let joins_up = |it: &Member| {
        let follower = group.consensus.follower(it.id);
        // Where its log ends is a guess, and may be why the shard has come back.
        follower.matched.max(follower.commit) >= tail.applied
            || follower.next > tail.applied && !lead.was_handed
    };
    let needs_snapshot =
        |it: &Member| lead.followers.lag(it.id).is_some_and(|it| !it.is_from_log());
    member.votes()
        && group.is_sound(member, env)
        && group
            .others()
            .any(|it| could_serve(group, lead, it, env) && needs_snapshot(it) && joins_up(it))
}

/// For a while a stopped leader does not give the shard to a voter that ails, if it is feeding another.
fn awaits_better_successor(group: Group, lead: &Leadership, env: &Env) -> bool {
    let can_feed = |it: &Member| !group.beyond_log().contains(&it.id.node);
    group.stopped.is_some()
        && env.now < lead.since + STEADY_TIME
        && group.others().any(|it| could_serve(group, lead, it, env) && can_feed(it))
}

/// Whether `member` could, once it had caught up.
fn could_serve(group: Group, lead: &Leadership, member: &Member, env: &Env) -> bool {
    member.votes()
        && env.is_up(member)
        && !env.is_ailing(member)
        && !group.is_discarded(member)
        && lead.followers.stopped(member.id).is_none()
}

fn trouble_of(group: Group, lead: &Leadership, is_tick: bool, env: &Env) -> Option<Reason> {
    let is_behind = group.fetching && has_applied_for_too_long(group, lead, env);
    let stopped = group.stopped.map(|_| Reason::Stopped);
    let is_due = |it: &Reason| it.is_stall() || is_tick || env.heartbeat.leaders <= MOST_AT_ONCE;
    stopped.or(env.trouble.filter(is_due)).or(is_behind.then_some(Reason::ApplyBacklog))
}

fn has_applied_for_too_long(group: Group, lead: &Leadership, env: &Env) -> bool {
    let entries = group.consensus.entries();
    let is_inherited =
        lead.succession.first_fetch_at.is_some_and(|it| it + APPLY_PATIENCE <= env.now)
            && entries.id_at(entries.applied().next()).is_some_and(|it| it.term < lead.term);
    is_inherited || lead.succession.is_held_up_by_reads(group, env)
}

pub fn as_voter(group: Group, member: &Member, env: &Env) -> Voter {
    let Some(heartbeat) = env.heartbeat_of(member) else { return Voter::default() };
    let place = env.target(group.shard).iter().position(|&node| node == member.id.node);
    let keeps_up = !heartbeat.health.congested && heartbeat.pressure < 100;
    let takes_writes = keeps_up && !heartbeat.health.disk_low;
    let is_ailing = heartbeat.health.is_ailing() || env.is_stalled(member);
    let is_well = keeps_up && env.is_prompt(member) && !is_ailing && !heartbeat.health.retiring;
    let is_fit = is_well && takes_writes;
    let peer =
        env.peers.holding(member).filter(|it| it.slow_at + STEADY_TIME <= env.heartbeat.awake);
    let up_since = peer.and_then(|peer| peer.up_since);
    // By another map the successor may be the one in the way, or take us for its own successor.
    let is_wanted = place.is_some() && heartbeat.map_version == env.map_version();
    let is_leaving = member.role == MemberRole::Outgoing;
    let role = env.role(member.id.node);
    Voter {
        place,
        rank: role.rank,
        even_share: env.share_of_leaders(role),
        capacity: heartbeat.capacity,
        takes_writes,
        can_stand_in: is_well && (!heartbeat.health.disk_critical || is_full(group, env)),
        is_ailing,
        is_fit,
        is_willing: is_fit && heartbeat.health.is_willing(),
        is_steady: up_since.is_some_and(|since| since + STEADY_TIME <= env.now),
        ends_move: !is_leaving
            && (is_wanted || group.membership.is_joint())
            && is_in_the_way(group, env),
        is_leaving,
        has_failed: false,
        wait: heartbeat.wait,
        commit: heartbeat.commit,
        load: heartbeat.load,
        leaders: heartbeat.leaders,
    }
}

/// Whether a later tick may choose otherwise, though nothing brings a review.
pub fn may_transfer_later(group: Group, env: &Env) -> bool {
    let own_rank = env.role(env.me.node).rank;
    let is_better = |&(place, &node): &(usize, _)| place == 0 || env.role(node).rank < own_rank;
    let better = env.target(group.shard).iter().enumerate().filter(is_better);
    !env.heartbeat.capacity.covers(group.shard)
        || better
            .filter_map(|(_, &node)| env.peers.up(node))
            .any(|it| it.heartbeat.health.is_willing() && it.heartbeat.capacity > Capacity::NONE)
}
