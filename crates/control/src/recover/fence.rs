//! A group may resume at any moment after the plan, and acknowledge writes. So its survivor is chosen only
//! from a look that was taken once the group could no longer do that, even after a restart.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flotilla_multiraft::Remains;
use flotilla_types::{Epoch, NodeId, ShardId};
use tokio::time::{Instant, sleep};

use super::{RETRY_PAUSE, RecoverError, Recovery, Rescue, find_replicas, order_with};
use crate::survey::Survey;

impl Recovery {
    /// Plans again for `shards`, under a map that has reached `epoch`. Returns the rescues that they still
    /// need, which nothing can make stale.
    pub(super) async fn fence(
        &mut self,
        shards: Vec<ShardId>,
        epoch: Epoch,
        patience: Duration,
    ) -> Result<Vec<Rescue>, RecoverError> {
        let (shards, deadline) = (BTreeSet::from_iter(shards), Instant::now() + patience);
        // For each shard that is not yet decided, the nodes that have been told to fence it.
        let mut left: BTreeMap<_, _> = shards.iter().map(|&shard| (shard, Vec::new())).collect();
        while !left.is_empty() {
            let survey;
            (self.map, survey) = self.map_in(epoch).await?;
            let asked = left.keys().copied().collect();
            let (remains, _) = find_replicas(&self.dialer, &self.map, &survey, asked).await?;
            self.rescues.retain(|it| !left.contains_key(&it.shard));
            self.lenders.retain(|shard, _| !left.contains_key(shard));
            let (blank, mut orders) = (order_with(&self.map), BTreeMap::new());
            for (shard, mut told) in std::mem::take(&mut left) {
                let unfenced = self.reconsider(shard, remains[&shard].clone(), &survey, &told)?;
                for &node in &unfenced {
                    orders.entry(node).or_insert_with(|| blank.clone()).fenced.push(shard.0);
                    told.extend((!told.contains(&node)).then_some(node));
                }
                left.extend((!unfenced.is_empty()).then_some((shard, told)));
            }
            let Some((node, order)) = orders.first_key_value() else { break };
            if Instant::now() >= deadline {
                return Err(RecoverError::Interrupted(format!(
                    "node {node} has yet to give up its replica of shard {}",
                    ShardId(order.fenced[0])
                )));
            }
            self.send(&self.map, orders).await?;
            sleep(RETRY_PAUSE).await;
        }
        self.rescues.sort_by_key(|it| it.shard);
        Ok(self.rescues.iter().filter(|it| shards.contains(&it.shard)).copied().collect())
    }

    /// Returns the nodes that have yet to fence `shard`. If there are none, its plan is final.
    pub(super) fn reconsider(
        &mut self,
        shard: ShardId,
        mut remains: Remains,
        survey: &Survey,
        told: &[NodeId],
    ) -> Result<Vec<NodeId>, RecoverError> {
        if told.is_empty() {
            self.judge(shard, &remains, survey)?;
            let is_rescued = self.rescues.last().is_some_and(|it| it.shard == shard);
            return Ok(if is_rescued { remains.to_fence() } else { Vec::new() });
        }
        // The group may have gained members, and a silent node may have its latest writes.
        let mut unfenced = self.absent_from(shard, &remains, survey);
        unfenced.extend(remains.0.iter().filter(|it| !it.quarantined).map(|it| it.node));
        unfenced.extend(told.iter().filter(|&&node| !survey.is_up(node)));
        if unfenced.is_empty() {
            remains.overlook_fences(told);
            self.choose_survivor(shard, &remains, survey);
        }
        Ok(Vec::from_iter(unfenced))
    }
}
