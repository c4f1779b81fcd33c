//! Before a rescue, the survivor borrows the later entries that other replicas hold.

use std::collections::BTreeMap;
use std::time::Duration;

use flotilla_multiraft::Kept;
use flotilla_placement::ClusterMap;
use flotilla_types::{NodeId, ShardId};
use tokio::time::{Instant, sleep};
use tonic::Status;

use super::{RETRY_PAUSE, RecoverError, Recovery, Rescue, find_replicas, order_with};
use crate::survey::Survey;
use crate::wire;

/// One that is under way.
struct Loan {
    borrower: NodeId,
    order: wire::Lender,
    /// To the borrower, which may have restarted.
    is_known: bool,
    /// The term and index at which the borrower's log ends.
    reached: Option<(u64, u64)>,
    /// As the lender last said.
    kept: Kept,
}

/// The borrower and the lender, for each shard that is left down, and what has become of the entries.
pub(super) type HeldUp = BTreeMap<ShardId, (NodeId, NodeId, Kept)>;

impl Recovery {
    /// Has each survivor take what this turn's lender holds. Returns the loans that are not over, once
    /// none has advanced for `patience`.
    pub(super) async fn borrow_logs(
        &self,
        map: &ClusterMap,
        rescues: &[&Rescue],
        turn: usize,
        patience: Duration,
    ) -> Result<HeldUp, RecoverError> {
        let loan = |rescue: &&Rescue| {
            let (from, survivor) = (self.lenders[&rescue.shard].get(turn)?, rescue.survivor?);
            let (shard, highest_term) = (rescue.shard.0, survivor.high_water.term);
            let order =
                wire::Lender { shard, node: from.node.0, serial: from.serial, highest_term };
            Some((
                rescue.shard,
                Loan {
                    borrower: rescue.node,
                    order,
                    is_known: false,
                    reached: None,
                    kept: from.kept,
                },
            ))
        };
        let mut left: BTreeMap<_, _> = rescues.iter().filter_map(loan).collect();
        let (blank, mut advanced_at) = (order_with(map), Instant::now());
        while !left.is_empty() && advanced_at.elapsed() < patience {
            let mut orders = BTreeMap::new();
            for loan in left.values().filter(|it| !it.is_known) {
                orders
                    .entry(loan.borrower)
                    .or_insert_with(|| blank.clone())
                    .lenders
                    .push(loan.order);
            }
            self.send(map, orders).await?;
            sleep(RETRY_PAUSE).await;
            let survey = Survey::take(&self.dialer, map).await;
            let shards = left.keys().copied().collect();
            let (remains, _) = find_replicas(&self.dialer, map, &survey, shards).await?;
            left.retain(|shard, loan| {
                loan.kept =
                    remains[shard].on(NodeId(loan.order.node)).map_or(loan.kept, |it| it.kept);
                let Some(borrower) = remains[shard].on(loan.borrower) else { return true };
                if loan.reached < Some(borrower.last()) {
                    (loan.reached, advanced_at) = (Some(borrower.last()), Instant::now());
                }
                let report = borrower.loan.filter(|it| it.lender.0 == loan.order.node);
                loan.is_known = report.is_some();
                !report.is_some_and(|it| it.is_over)
            });
        }
        Ok(left
            .into_iter()
            .map(|(shard, it)| (shard, (it.borrower, NodeId(it.order.node), it.kept)))
            .collect())
    }

    /// The shards whose loans are over, but may have fallen short of what their lenders were told to keep.
    pub(super) async fn find_recycled(
        &self,
        map: &ClusterMap,
        rescues: &[&Rescue],
    ) -> Result<HeldUp, Status> {
        let borrowers = || rescues.iter().filter(|it| !self.lenders[&it.shard].is_empty());
        let shards: Vec<_> = borrowers().map(|it| it.shard).collect();
        if shards.is_empty() {
            return Ok(HeldUp::new());
        }
        let survey = Survey::take(&self.dialer, map).await;
        let (remains, _) = find_replicas(&self.dialer, map, &survey, shards).await?;
        let recycled = |&&Rescue { shard, node, .. }: &&Rescue| {
            let remains = &remains[&shard];
            let lender =
                self.lenders[&shard].iter().find(|it| remains.may_have_recycled(it, node))?;
            // One that has just stopped answering may still have them.
            let kept = remains.on(lender.node).map_or(lender.kept, |it| it.kept);
            Some((shard, (node, lender.node, kept)))
        };
        Ok(borrowers().filter_map(recycled).collect())
    }

    /// It comes first, since this run may end anywhere, and the writes of the shards that it has brought
    /// back would then push the entries out of the lenders' WALs.
    pub(super) async fn keep_logs(&self) -> Result<(), Status> {
        let (blank, mut orders) = (order_with(&self.map), BTreeMap::new());
        for (shard, lenders) in &self.lenders {
            for lender in lenders {
                orders.entry(lender.node).or_insert_with(|| blank.clone()).kept.push(shard.0);
            }
        }
        self.send(&self.map, orders).await
    }
}
