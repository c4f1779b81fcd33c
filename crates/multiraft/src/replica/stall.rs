//! Why a shard that has a leader takes no writes, for `status`.

use std::fmt;

use flotilla_types::NodeId;

use crate::StopReason;
use crate::raft_types::membership::Member;
use crate::replica::env::Env;
use crate::replica::group::Group;
use crate::replica::replication::leadership::Leadership;

/// What a shard waits for, and on which node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stall {
    CatchUp(NodeId),
    Checkpoint(NodeId),
    Room(NodeId),
    Disk(NodeId),
    /// No replica in reach can make a current state.
    Return(NodeId),
}

/// It follows "shards wait for".
impl fmt::Display for Stall {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (node, what) = match self {
            Stall::CatchUp(node) => (node, " to catch up: wait, or mend their third replica"),
            Stall::Checkpoint(node) => {
                (node, " to checkpoint or compact: write less, or mend their third replica")
            }
            Stall::Room(node) => {
                (node, " to have room: free its disk, or mend their third replica")
            }
            Stall::Disk(node) => {
                (node, ", whose disk has stalled: replace that, or mend their third replica")
            }
            Stall::Return(node) => (
                node,
                ", which has their only sound copy: bring it back, or see `flotilla recover`",
            ),
        };
        write!(f, "node {node}{what}")
    }
}

impl Stall {
    /// `None` for a new leader, which has yet to hear from its followers.
    pub(super) fn of(group: Group, lead: &Leadership, env: &Env) -> Option<Stall> {
        if env.now < lead.since + env.config.suspect_after {
            return None;
        }
        match group.stopped {
            None => of_majority(group, env),
            Some(stopped) if stopped.reason == StopReason::Replaying => {
                Some(Stall::CatchUp(group.id.node))
            }
            Some(_) => of_state(group, lead, env),
        }
    }
}

fn of_majority(group: Group, env: &Env) -> Option<Stall> {
    let of_member = |member: &Member| {
        let (health, node) = (env.health_of(member)?, member.id.node);
        let causes = [
            (health.disk_stalled, Stall::Disk(node)),
            (health.disk_critical, Stall::Room(node)),
            (health.congested, Stall::Checkpoint(node)),
            (!group.is_sound(member, env), Stall::CatchUp(node)),
        ];
        causes.into_iter().find_map(|(holds, stall)| holds.then_some(stall))
    };
    let commits = group.membership.has_quorum(|it| env.is_up(it) && of_member(it).is_none());
    group.membership.voters().filter(|_| !commits).find_map(of_member)
}

/// The leader is stopped, so the shard waits for whoever can become complete.
fn of_state(group: Group, lead: &Leadership, env: &Env) -> Option<Stall> {
    let can_complete = |it: &&Member| {
        env.is_up(it)
            && !group.beyond_log().contains(&it.id.node)
            && lead.followers.stopped(it.id).is_none_or(|stopped| {
                stopped.reason == StopReason::Replaying || lead.followers.can_fill_gap(group, it.id)
            })
    };
    let voters = || group.others().filter(|it| it.votes());
    let absent = || voters().find(|it| !env.is_up(it) && !env.has_lost(it));
    let successor = voters().find(can_complete).map(|it| Stall::CatchUp(it.id.node));
    successor.or_else(|| absent().map(|it| Stall::Return(it.id.node)))
}
