//! A user's ceiling counts only at the node that runs a call.
//!
//! A call is counted before its replica can say whether it leads, and is given back if that does not. But a burst
//! for other leaders would spend the ceiling meanwhile. So for a user who has one, the front end first asks who leads.
//! It keeps the answer, so that a flood of refused calls costs the loops next to nothing.

use std::time::Duration;

use flotilla_types::{Error, Moment, NodeId, ShardId};
use foldhash::HashMap;
use parking_lot::Mutex;

use super::{Context, Front};
use crate::os::clock;

/// If it is wrong that this node leads, its replica says so. Any other answer keeps calls from the replica.
const OWN_LEAD_KEPT_FOR: Duration = Duration::from_secs(1);
const KEPT_FOR: Duration = Duration::from_millis(100);

/// By shard, whom the replica here takes for its leader, and until when that stands.
#[derive(Default)]
pub struct RecentLeaders(Mutex<HashMap<ShardId, (Option<NodeId>, Moment)>>);

impl RecentLeaders {
    fn of(&self, shard: ShardId) -> Option<Option<NodeId>> {
        self.0.lock().get(&shard).filter(|it| clock::moment() < it.1).map(|it| it.0)
    }
}

impl Front {
    /// If not, it must first [pass the check](Self::check_leader_for_ceiling).
    #[inline]
    pub(super) fn may_count_here(&self, context: &Context, shard: ShardId) -> bool {
        !context.account.has_ceiling() || self.recent_leaders.of(shard) == Some(Some(context.node))
    }

    /// Gives the hint that the replica would, without counting the call.
    pub(super) async fn check_leader_for_ceiling(
        &self,
        context: &Context,
        shard: ShardId,
    ) -> Result<(), Error> {
        if !context.account.has_ceiling() {
            return Ok(());
        }
        let leader = match self.recent_leaders.of(shard) {
            Some(leader) => leader,
            None => Box::pin(self.ask_who_leads(context.node, shard)).await,
        };
        match leader {
            Some(leader) if leader == context.node => Ok(()),
            // The replica can say why there is none, or keep the call until there is.
            None if context.account.calls_left() > 0 => Ok(()),
            leader => Err(Error::NotLeader { leader }),
        }
    }

    async fn ask_who_leads(&self, us: NodeId, shard: ShardId) -> Option<NodeId> {
        let leader = self.host.ask(self.host.workers().owner(shard), move |worker, hub| {
            hub.lock().supervisor.shard_report(worker, shard)?.leader
        });
        let leader = leader.await.flatten();
        let kept_for = if leader == Some(us) { OWN_LEAD_KEPT_FOR } else { KEPT_FOR };
        self.recent_leaders.0.lock().insert(shard, (leader, clock::moment() + kept_for));
        leader
    }
}
