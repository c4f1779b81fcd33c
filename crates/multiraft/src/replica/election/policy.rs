//! The judgements behind elections: whom to replace, who goes first, and how long to wait.
//!
//! Each is a function of the group and its nodes' health. They decide only when to ask for votes or to
//! grant a pre-vote, so none of them can elect two leaders.

use std::time::Duration;

use flotilla_types::Moment;

use super::{BALLOT_TIME, STAGGER};
use crate::balance::Reason;
use crate::peers::{Peer, Progress};
use crate::raft_types::membership::{Member, ReplicaId};
use crate::replica::election::transfer::{as_voter, has_stayed};
use crate::replica::env::Env;
use crate::replica::group::Group;

pub fn reason_to_replace(group: Group, leader: ReplicaId, env: &Env) -> Option<Reason> {
    let is_quiet = |id: ReplicaId| env.peers.is_quiet(id.node);
    match env.peers.up(leader.node).map(|peer| peer.progress) {
        None => Some(Reason::NoLeader),
        Some(Progress::Stalled) if can_elect_without(group, leader, env) => {
            Some(Reason::NoProgress)
        }
        Some(_) if is_quiet(leader) => {
            let has_majority = group.membership.has_quorum(|it| env.is_up(it) && !is_quiet(it.id));
            has_majority.then_some(Reason::NoLeader)
        }
        Some(_) => None,
    }
}

/// By then clients have left that node, and would only come straight back if they were sent there.
pub fn is_leader_overdue(group: Group, env: &Env) -> bool {
    let silence = |it: ReplicaId| env.peers.silence(it.node, env.heartbeat.awake);
    group.consensus.leader().is_some_and(|it| silence(it) >= env.config.suspect_after / 2)
}

/// Only beside a majority that is much quicker, or disks that are about alike would depose each other in turn.
pub fn has_slow_disk(group: Group, leader: ReplicaId, env: &Env) -> bool {
    let Some(Peer { heartbeat, .. }) = env.peers.up(leader.node) else { return false };
    let is_quick = |it: &Member| {
        env.is_prompt(it)
            && env.heartbeat_of(it).is_some_and(|it| !env.config.is_slow_sync(it.wait))
    };
    // A leader that reaches nobody else waits for this disk too, and its own may have hung.
    let is_excused = |it: &Member| it.id == group.id && heartbeat.health.disk_stalled;
    !env.config.is_prompt(heartbeat.wait)
        && group.membership.has_quorum(|it| is_quick(it) || is_excused(it))
}

/// If all are slow, another leader would be no quicker.
pub fn can_elect_without(group: Group, slow: ReplicaId, env: &Env) -> bool {
    // One whose disk is slow still counts, if its link is prompt and the leader is slower by far.
    let delay = env.peers.up(slow.node).map_or(Duration::ZERO, Peer::delay);
    let is_quicker = |it: &Member| {
        env.heartbeat_of(it).is_some_and(|heartbeat| heartbeat.wait < delay)
            && env.peers.holding(it).is_none_or(|it| it.lag < env.config.suspect_after / 2)
    };
    let is_prompt = |it: &Member| match slow == group.id {
        // Our own links say nothing of theirs.
        true => env.heartbeat_of(it).is_some_and(|heartbeat| env.config.is_prompt(heartbeat.wait)),
        false => env.is_prompt(it) || is_quicker(it),
    };
    let leader = group.membership.get(slow);
    let is_quick = |it: &Member| {
        env.heartbeat_of(it)
            .is_some_and(|it| !it.health.syncs_ail && !env.config.is_slow_sync(it.wait))
    };
    // A successor whose own disk is quick would wait for one slow disk, and not for two.
    let would_gain = group.membership.voters().any(|it| it.id != slow && is_quick(it));
    let is_as_bad =
        |it: &Member| !would_gain && leader.is_some_and(|leader| env.are_alike(leader, it));
    group.membership.has_quorum(|it| it.id != slow && is_prompt(it) && !is_as_bad(it))
}

/// Whether a ballot that has `lasted` so long needs a voter whose answer may still be on its way.
/// A vote waits for the sync under way, and then for its own. So did the request, on our disk, and
/// it takes a heartbeat or two to hear of either wait.
pub fn may_yet_vote(group: Group, lasted: Duration, env: &Env) -> bool {
    let lag = |it: &Member| env.peers.holding(it).map_or(Duration::ZERO, |peer| peer.lag);
    let delay = env.heartbeat.wait + 2 * env.config.heartbeat_interval;
    let has_had_time = |it: &Member| {
        env.heartbeat_of(it)
            .is_some_and(|heartbeat| delay + 3 * heartbeat.wait.max(lag(it)) < lasted)
    };
    // One that came up later was never asked. It counts once it seems to be staying.
    let is_newcomer = |it: &Member| {
        let since = env.peers.holding(it).and_then(|peer| peer.up_since);
        since.is_some_and(|since| env.now - since < lasted.min(BALLOT_TIME))
    };
    !group.membership.has_quorum(|it| has_had_time(it) && !is_newcomer(it))
}

/// Whether `rival`, which was granted our pre-vote so long ago, may still ask for the real one. That
/// takes a round trip, and two of its syncs. If there is a majority without it, we wait only a little.
pub fn may_yet_ask(group: Group, rival: ReplicaId, lasted: Duration, env: &Env) -> bool {
    let peer = group.membership.get(rival).and_then(|it| env.peers.holding(it));
    let is_needed = || !group.membership.has_quorum(|it| it.id != rival && env.is_up(it));
    peer.is_some_and(|it| lasted < STAGGER + 2 * it.lag.max(it.heartbeat.wait))
        && (lasted < 2 * env.config.disk_stall_after || is_needed())
}

/// Whether the others, if they are a majority, have made way for `rival` for long enough. One that hears no
/// answers, or whose link crawls, asks again and again. So neither that nor its own lag adds to the time.
pub fn has_had_its_turn(group: Group, rival: ReplicaId, lasted: Duration, env: &Env) -> bool {
    let delay = |it: &Member| {
        let theirs = env.peers.holding(it).map(|peer| peer.lag.max(peer.heartbeat.wait));
        theirs.unwrap_or_default().max(env.heartbeat.wait)
    };
    group.membership.has_quorum(|it| {
        it.id != rival && env.is_up(it) && 2 * BALLOT_TIME + 4 * delay(it) < lasted
    })
}

/// How many voters in reach should campaign before this one.
pub fn rank(group: Group, env: &Env) -> u32 {
    let Some(me) = group.membership.get(group.id) else { return 0 };
    if group.stopped.is_some() {
        // One that has just led in vain goes after any other that is stopped.
        let has_stood = group.consensus.vote().candidate == Some(group.id);
        let has_led_in_vain =
            !group.beyond_log().is_empty() || has_stood && group.gap_filled_to().is_some();
        return group.membership.voters().count() as u32 + 2 * u32::from(has_led_in_vain);
    }
    let mine = precedence(group, me, env);
    let rivals =
        group.membership.voters().filter(|it| env.is_up(it) && env.peers.is_lively(it.id.node));
    rivals.filter(|voter| precedence(group, voter, env) < mine).count() as u32
}

/// Lowest first. A node that would rather not lead goes last but still campaigns, since its log
/// may be the only one that can win.
fn precedence(group: Group, member: &Member, env: &Env) -> impl Ord + use<> {
    (as_voter(group, member, env).precedence(group.shard), member.id.serial)
}

pub fn ballot_end(group: Group, env: &Env) -> Moment {
    env.now + BALLOT_TIME + group.jitter(BALLOT_TIME, env)
}

/// Whether the others that make progress are no majority without this replica.
pub fn is_vote_needed(group: Group, env: &Env) -> bool {
    let may_vote =
        |it: &Member| env.peers.holding(it).is_some_and(|it| it.progress != Progress::Stalled);
    !group.membership.has_quorum(may_vote)
}

/// A node that has only just come up may be about to go again, and would spoil each election.
pub fn can_elect_without_newcomer(group: Group, candidate: ReplicaId, env: &Env) -> bool {
    let up_since = |it: &Member| env.peers.holding(it).and_then(|peer| peer.up_since);
    let Some(newcomer) = group.membership.get(candidate).filter(|it| !has_stayed(it, env)) else {
        return false;
    };
    let came_at = up_since(newcomer).unwrap_or(env.now);
    // One that has stalled is heard, but its vote may take longer than the newcomer would have to wait.
    let came_before = |it: &Member| {
        up_since(it).is_some_and(|since| since + BALLOT_TIME <= came_at) && !env.is_stalled(it)
    };
    group.consensus.leader().is_none()
        && group.membership.has_quorum(|it| it.id == group.id || came_before(it))
}

/// Both must come to the same order, and over a slow link each takes the other to be unfit.
pub fn wins_tie_with(group: Group, rival: ReplicaId, env: &Env) -> bool {
    let precedence = |id: ReplicaId| {
        let place = env.target(group.shard).iter().position(|&node| node == id.node);
        (place.unwrap_or(usize::MAX), id.serial)
    };
    precedence(group.id) < precedence(rival)
}
