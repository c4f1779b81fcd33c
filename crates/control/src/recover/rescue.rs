//! The orders that bring shards back, once the plan has been made and the nodes have promised to obey.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flotilla_multiraft::Survivor;
use flotilla_placement::{ClusterMap, Naming};
use flotilla_types::{Epoch, NodeId, ShardId};
use tokio::time::{Instant, sleep};

use super::loans::HeldUp;
use super::{RETRY_PAUSE, RecoverError, Recovery, Rescue, holders, order_with};
use crate::ballot::outbid;
use crate::survey::Survey;
use crate::wire;

const REPEAT_AFTER: Duration = Duration::from_secs(1);

impl Recovery {
    /// The shards begin in the newest map's epoch, which must have reached `epoch`. Returns those that
    /// were left as they are.
    pub(super) async fn rescue(
        &mut self,
        shards: Vec<ShardId>,
        epoch: Epoch,
        naming: &Naming,
        patience: Duration,
    ) -> Result<HeldUp, RecoverError> {
        let mut held_up = HeldUp::new();
        let rescues = self.fence(shards, epoch, patience).await?;
        if rescues.is_empty() {
            return Ok(held_up);
        }
        self.refuse_gaps().await?;
        self.keep_logs().await?;
        let is_directory = rescues[0].shard == ShardId::DIRECTORY;
        if !is_directory {
            self.record_rescuers(&rescues, patience).await?;
        }
        // A directory that had resumed may have changed the map until it was fenced.
        let (mut map, _) = self.map_in(epoch).await?;
        let mut rescues = Vec::from_iter(&rescues);
        for turn in 0..rescues.iter().map(|it| self.lenders[&it.shard].len()).max().unwrap_or(0) {
            let unfinished = self.borrow_logs(&map, &rescues, turn, patience).await?;
            held_up.extend(unfinished.into_iter().filter(|_| !self.may_abandon_loans));
            rescues.retain(|it| !held_up.contains_key(&it.shard));
        }
        if !self.may_abandon_loans {
            held_up.extend(self.find_recycled(&map, &rescues).await?);
            rescues.retain(|it| !held_up.contains_key(&it.shard));
        }
        self.unsaved = self.save_unapplied(&map, &rescues, patience).await?;
        rescues.retain(|it| self.may_abandon_loans || !self.unsaved.contains_key(&it.shard));
        if is_directory {
            let ballot = self.ballot.as_ref().expect("a run that rescues has a ballot");
            if map.version().max(ballot.max_ages.version) >= ballot.number {
                return Err(outbid().into());
            }
            map.leap(ballot.number, ballot.max_ages.clone());
            map.rename(naming);
            let strays = holders::outside_targets(&map, rescues.iter().copied());
            strays.into_iter().for_each(|(shard, node)| map.add_holder(shard, node));
        }
        let (blank, mut orders) = (order_with(&map), BTreeMap::new());
        for &&Rescue { shard, node, survivor } in &rescues {
            let order = orders.entry(node).or_insert_with(|| blank.clone());
            match survivor {
                Some(Survivor { high_water, .. }) => order.survivors.push(wire::Survivor {
                    shard: shard.0,
                    highest_term: high_water.term,
                    highest_serial: high_water.serial,
                    committed_term: high_water.committed.0,
                    committed_index: high_water.committed.1,
                }),
                None => order.afresh.push(shard.0),
            }
        }
        self.send(&map, orders.clone()).await?;
        if is_directory && !rescues.is_empty() {
            self.map = map.clone();
        }
        // A log-only survivor puts its rescue off until a checkpoint has saved its state.
        let is_log_only = |it: &&&Rescue| it.survivor.is_some_and(|s| s.passed_over.is_some());
        let put_off = BTreeSet::from_iter(rescues.iter().filter(is_log_only).map(|it| it.shard.0));
        for order in orders.values_mut() {
            order.afresh.clear();
            order.survivors.retain(|it| put_off.contains(&it.shard) && !is_directory);
        }
        let shards = rescues.iter().map(|rescue| rescue.shard).collect();
        self.await_leaders(&map, shards, orders, patience).await?;
        Ok(held_up)
    }

    /// If a shard's later entries turn out not to reach the others, the next run rescues it.
    pub(super) async fn excuse(
        &self,
        epoch: Epoch,
        patience: Duration,
    ) -> Result<(), RecoverError> {
        if self.excused.is_empty() {
            return Ok(());
        }
        let (map, _) = self.map_in(epoch).await?;
        let (blank, mut orders) = (order_with(&map), BTreeMap::new());
        for (shard, nodes) in &self.excused {
            for &node in nodes {
                orders.entry(node).or_insert_with(|| blank.clone()).excused.push(shard.0);
            }
        }
        self.send(&map, orders).await?;
        self.await_leaders(
            &map,
            self.excused.iter().map(|it| it.0).collect(),
            BTreeMap::new(),
            patience,
        )
        .await
    }

    /// The survivors in `to_repeat` are given their orders again, for as long as they do not lead.
    async fn await_leaders(
        &self,
        map: &ClusterMap,
        shards: Vec<ShardId>,
        mut to_repeat: BTreeMap<NodeId, wire::RescueOrder>,
        patience: Duration,
    ) -> Result<(), RecoverError> {
        let (deadline, mut sent_at) = (Instant::now() + patience, Instant::now());
        loop {
            sleep(RETRY_PAUSE).await;
            let leaders = Survey::take(&self.dialer, map).await.leaders();
            match shards.iter().filter(|shard| !leaders.contains_key(shard)).count() {
                0 => return Ok(()),
                left if Instant::now() >= deadline => {
                    return Err(RecoverError::Interrupted(format!(
                        "{left} shards still have no leader"
                    )));
                }
                _ => {}
            }
            to_repeat.retain(|_, order| {
                order.survivors.retain(|it| !leaders.contains_key(&ShardId(it.shard)));
                !order.survivors.is_empty()
            });
            if sent_at.elapsed() >= REPEAT_AFTER {
                self.send(map, to_repeat.clone()).await?;
                sent_at = Instant::now();
            }
        }
    }
}
