//! The shards that are to get a new replica on one peer, and have yet to add its learner.
//!
//! Nearly all of a small shard's move is its changes of membership, and a learner costs its group something for as
//! long as it waits. So a leader asks for a *turn*, and gets it when its snapshot would be among the next to be sent.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use flotilla_types::{Moment, ShardId};

use crate::Map;
use crate::format::frame::Urgency;

/// A turn that has led to no snapshot in this time no longer keeps others waiting.
const TURN_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Moves {
    waiting: BTreeSet<(Reverse<Urgency>, ShardId)>,
    /// Those that have been given their turn, and have yet to ask for the snapshot.
    called: Map<ShardId, (Urgency, Moment)>,
}

impl Moves {
    /// `None` if the shard no longer needs a turn.
    pub fn update(&mut self, shard: ShardId, urgency: Option<Urgency>) {
        self.called.remove(&shard);
        Urgency::ALL.into_iter().for_each(|it| _ = self.waiting.remove(&(Reverse(it), shard)));
        self.waiting.extend(urgency.map(|it| (Reverse(it), shard)));
    }

    pub fn on_snapshot_asked(&mut self, shard: ShardId) {
        self.called.remove(&shard);
    }

    pub fn len(&self) -> usize {
        self.waiting.len() + self.called.len()
    }

    pub fn urgency(&self) -> Option<Urgency> {
        self.next_urgency().max(self.called.values().map(|&(urgency, _)| urgency).max())
    }

    /// That of the shard whose turn is next.
    pub fn next_urgency(&self) -> Option<Urgency> {
        self.waiting.first().map(|&(Reverse(urgency), _)| urgency)
    }

    pub fn called(&self) -> usize {
        self.called.len()
    }

    pub fn call_next(&mut self, now: Moment) -> Option<ShardId> {
        let (Reverse(urgency), shard) = self.waiting.pop_first()?;
        self.called.insert(shard, (urgency, now));
        Some(shard)
    }

    pub fn forget_unused_turns(&mut self, now: Moment) {
        self.called.retain(|_, &mut (_, since)| now < since + TURN_TIME);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_at_risk_are_called_first_and_each_only_as_it_last_asked() {
        let (mut moves, (spare, at_risk)) =
            (Moves::default(), (Some(Urgency::Spare), Some(Urgency::AtRisk)));
        for (shard, urgency) in [(1, spare), (2, spare), (3, at_risk), (4, spare)] {
            moves.update(ShardId(shard), urgency);
        }
        moves.update(ShardId(2), None);
        moves.update(ShardId(4), at_risk);
        let called = Vec::from_iter(std::iter::from_fn(|| moves.call_next(Moment(0))));
        assert_eq!(called, [3, 4, 1].map(ShardId));

        moves.on_snapshot_asked(ShardId(3));
        assert_eq!(moves.called(), 2);
        moves.forget_unused_turns(Moment(0) + TURN_TIME);
        assert_eq!(moves.len(), 0);
    }
}
