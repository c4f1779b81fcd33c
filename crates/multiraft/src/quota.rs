//! How many shards a node leads, against an even share.
//!
//! Load may move leaders only while every node stays within a tenth of its share, or one. So the
//! count is always balanced, and the cost of losing any node is about the same.

use flotilla_placement::{ClusterMap, NodeState};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Quota {
    pub too_few: bool,
    pub may_shed: bool,
    pub may_take: bool,
    pub too_many: bool,
}

impl Quota {
    /// `leaders` does not count the directory.
    pub fn of(leaders: u64, map: &ClusterMap) -> Quota {
        let active = map.nodes().iter().filter(|node| node.state == NodeState::Active).count();
        let share = f64::from(map.shard_count()) / active.max(1) as f64;
        let (surplus, tolerance) = (leaders as f64 - share, (share / 10.0).max(1.0));
        Quota {
            too_few: surplus < -tolerance,
            may_shed: surplus - 1.0 >= -tolerance,
            may_take: surplus + 1.0 <= tolerance,
            too_many: surplus > tolerance,
        }
    }
}
