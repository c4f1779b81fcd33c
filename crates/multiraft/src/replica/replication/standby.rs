//! The learner that a group keeps in the standby region.
//!
//! It is an ordinary learner, so it counts toward no quorum, confirms no read and no disk, and is fed as any follower
//! is. All that sets it apart is that its leader neither promotes nor removes it, and watches how far behind it is.

use std::time::Duration;

use flotilla_placement::NodeState;
use flotilla_types::{Moment, NodeId};

use super::leadership::Leadership;
use crate::Report;
use crate::raft_types::membership::Member;
use crate::raft_types::numbers::LogIndex;
use crate::replica::env::Env;
use crate::replica::group::Group;

/// The map records a far copy as behind from the first of these on, until it is within the second again.
const BEHIND_AFTER: Duration = Duration::from_secs(5);
const CAUGHT_UP_WITHIN: Duration = Duration::from_secs(1);

/// Whether `member` is the replica that the map wants in the standby region.
pub fn is_standby(group: Group, member: &Member, env: &Env) -> bool {
    env.standby(group.shard) == Some(member.id.node) && is_usable(group, member, env)
}

fn is_usable(group: Group, member: &Member, env: &Env) -> bool {
    !env.has_lost(member) && !group.is_discarded(member)
}

/// Where a learner must be added, if that node is in reach.
pub fn missing(group: Group, env: &Env) -> Option<NodeId> {
    let node = env.standby(group.shard).filter(|&node| env.peers.up(node).is_some())?;
    group.membership.members.iter().all(|it| !is_standby(group, it, env)).then_some(node)
}

/// Whether `learner` is the standby, or an earlier one whose successor has yet to catch up.
pub fn must_stay(group: Group, lead: &Leadership, learner: &Member, env: &Env) -> bool {
    let Some(map) = env.map.filter(|map| map.standby(group.shard).is_some()) else { return false };
    let is_given_up = |node| {
        map.node(node).is_none_or(|it| matches!(it.state, NodeState::Dead | NodeState::Removed))
    };
    let has_arrived =
        |it: &Member| is_standby(group, it, env) && lead.followers.is_complete(group, it, env);
    is_standby(group, learner, env)
        || map.role(learner.id.node).is_far
            && is_usable(group, learner, env)
            && !is_given_up(learner.id.node)
            && !group.membership.members.iter().any(has_arrived)
}

/// How long the far copy has been behind. It is looked at with each tick, so it may be up to a tick longer.
#[derive(Default)]
pub struct FarLag {
    /// A commit index that the copy lacked at a tick, and when that was. It stays while the copy is being caught up.
    lacked: Option<(LogIndex, Moment)>,
    /// As of the last tick.
    current_at: Option<Moment>,
}

/// The member in the standby region that has most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct FarCopy {
    matched: LogIndex,
    keeps_up: bool,
}

impl FarCopy {
    /// `None` if no member there has a state.
    fn of(group: Group, lead: &Leadership, env: &Env) -> Option<FarCopy> {
        let has_state =
            |it: &Member| lead.followers.stopped(it.id).is_none_or(|it| it.is_backlogged());
        let far = group.membership.members.iter().filter(|it| env.role(it.id.node).is_far);
        let copies =
            far.filter(|it| is_usable(group, it, env) && has_state(it)).map(|it| FarCopy {
                matched: if it.id == group.id {
                    LogIndex::MAX
                } else {
                    group.consensus.follower(it.id).matched
                },
                keeps_up: lead.followers.is_complete(group, it, env),
            });
        copies.max()
    }
}

impl FarLag {
    /// The latest moment by which the copy is known to have every committed entry.
    fn current_at(&self, copy: FarCopy, group: Group, env: &Env) -> Option<Moment> {
        let present = (group.consensus.commit(), env.now);
        let mut marks = [Some(present), self.lacked].into_iter().flatten();
        let reached = marks.find(|&(index, _)| copy.matched >= index && index > LogIndex::ZERO);
        reached.map(|(_, at)| at).max(self.current_at)
    }

    fn since(&self, copy: FarCopy, group: Group) -> Option<(LogIndex, Moment)> {
        let is_mended = |&(index, _): &(LogIndex, _)| copy.keeps_up && copy.matched >= index;
        self.lacked.filter(|it| copy.matched < group.consensus.commit() && !is_mended(it))
    }
}

pub fn on_tick(group: Group, lead: &mut Leadership, env: &Env) {
    if env.standby(group.shard).is_none() {
        return lead.far_lag = FarLag::default();
    }
    let copy = FarCopy::of(group, lead, env)
        .unwrap_or(FarCopy { matched: LogIndex::ZERO, keeps_up: false });
    let commit = group.consensus.commit();
    lead.far_lag.current_at = lead.far_lag.current_at(copy, group, env);
    lead.far_lag.lacked =
        lead.far_lag.since(copy, group).or((copy.matched < commit).then_some((commit, env.now)));
}

pub fn add_to_report(group: Group, lead: &Leadership, env: &Env, report: &mut Report) {
    let Some(map) = env.map.filter(|map| !map.preferences().standby.is_empty()) else { return };
    let copy = FarCopy::of(group, lead, env);
    let since = copy.map_or(lead.far_lag.lacked, |copy| lead.far_lag.since(copy, group));
    let lag = since.map_or(Duration::ZERO, |(_, since)| env.now - since);
    let is_behind = copy.is_none() || lag >= BEHIND_AFTER;
    let has_caught_up =
        copy.is_some_and(|it| it.keeps_up && it.matched > LogIndex::ZERO) && lag < CAUGHT_UP_WITHIN;
    let was_behind = map.lacks_far_copy(group.shard);
    let standbys = &mut report.standbys;
    let current_at = copy.and_then(|copy| lead.far_lag.current_at(copy, group, env));
    standbys.ages.extend(current_at.map(|at| (group.shard, env.now - at)));
    standbys.lag = standbys.lag.max(lag);
    let counts_as_behind = is_behind || was_behind && !has_caught_up;
    standbys.behind += u32::from(counts_as_behind);
    standbys.is_lag_unknown |= counts_as_behind && current_at.or(lead.far_lag.current_at).is_none();
    standbys.fell_behind.extend((is_behind && !was_behind).then_some(group.shard));
    let is_news = has_caught_up && was_behind && map.standby(group.shard).is_some();
    standbys.caught_up.extend(is_news.then_some(group.shard));
}
