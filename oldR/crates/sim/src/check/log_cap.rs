//! A node lifts its log's cap only on an order from `recover`, and only until the first checkpoint
//! that finds its replica gone, or sound and under a leader in a group that has grown again.

use std::collections::BTreeMap;

use flotilla_multiraft::ShardReport;
use flotilla_types::{NodeId, ShardId};

use crate::sim::Sim;

/// It belongs to the disk, since checkpoints save the orders.
#[derive(Clone, Default)]
pub(crate) struct OrdersToKeep(BTreeMap<ShardId, Order>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Order {
    Stands,
    /// A restart brings it back, until the next checkpoint has saved its end.
    Ended,
    /// Only an old engine can bring it back.
    Forgotten,
}

impl OrdersToKeep {
    pub fn give(&mut self, shard: ShardId) {
        self.0.insert(shard, Order::Stands);
    }
}

impl Sim {
    pub(crate) fn check_cap(&self, node: NodeId, is_lifted: bool) {
        let mut orders = self.machines[node].data.orders_to_keep.0.values();
        assert!(
            !is_lifted || orders.any(|&it| it == Order::Stands),
            "node {node} lifts its log's cap unasked, or after its loan"
        );
    }

    pub(crate) fn check_cap_at_start(&mut self, node: NodeId, is_lifted: bool) {
        let data = &mut self.machines[node].data;
        for order in data.orders_to_keep.0.values_mut() {
            *order = match *order {
                _ if !is_lifted => Order::Forgotten,
                Order::Forgotten if !data.tainted => Order::Forgotten,
                _ => Order::Stands,
            };
        }
        data.is_cap_lifted = is_lifted;
        self.check_cap(node, is_lifted);
    }

    /// How many checkpoints its process has ended, if it has ever been a lender.
    pub(crate) fn lenders_checkpoints(&self, node: NodeId) -> Option<u64> {
        let has_lent = !self.machines[node].data.orders_to_keep.0.is_empty();
        self.host(node).filter(|_| has_lent).map(|host| host.counters().checkpoints)
    }

    /// Call as a checkpoint ends.
    pub(crate) fn review_orders_to_keep(&mut self, node: NodeId) {
        let mut orders = std::mem::take(&mut self.machines[node].data.orders_to_keep);
        let host = self.host(node).expect("it has just been given an input");
        let is_whole = |it: ShardReport| {
            let has_grown = it.membership.voters().count() > 1;
            it.stopped.is_none()
                && !it.quarantined
                && !it.fenced
                && it.leader.is_some()
                && has_grown
        };
        for (&shard, order) in &mut orders.0 {
            *order = match *order {
                Order::Stands if host.shard_report(shard).is_none_or(is_whole) => Order::Ended,
                Order::Stands => Order::Stands,
                Order::Ended | Order::Forgotten => Order::Forgotten,
            };
        }
        self.machines[node].data.orders_to_keep = orders;
    }
}
