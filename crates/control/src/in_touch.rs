//! How old a far node's copies may be, which is what `promote` would lose.
//!
//! Hearing from home proves nothing about a copy: its leader may be out of reach, the disk may be full, or the frames
//! may have lain in a socket while the process was paused. So a far node asks each leader when its copy last had all
//! that was committed. It counts the answer back from the moment at which it *asked*, so no delay makes a copy seem
//! newer. Without answers, a copy only grows older.

use std::collections::HashMap;
use std::time::Duration;

use flotilla_placement::ClusterMap;
use flotilla_types::{NodeId, ShardId};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::control::Shared;
use crate::dial::{FAN_OUT, call};
use crate::{LocalNode, Membership, names, wire};

const ASK_EVERY: Duration = Duration::from_secs(2);
const ASK_TIMEOUT: Duration = Duration::from_secs(2);

/// For each of some shards, a moment by which its far copy is known to have every committed write.
#[derive(Default)]
pub(crate) struct CurrentAt(Mutex<HashMap<ShardId, Instant>>);

impl CurrentAt {
    /// Each age was measured at some time after `asked_at`.
    pub fn note(&self, asked_at: Instant, ages: impl IntoIterator<Item = (ShardId, Duration)>) {
        let mut moments = self.0.lock();
        for (shard, age) in ages {
            if let Some(moment) = asked_at.checked_sub(age) {
                moments.entry(shard).and_modify(|it| *it = moment.max(*it)).or_insert(moment);
            }
        }
    }

    /// Forgets the shards whose standby `map` has moved, or that it has given none.
    pub fn forget_moved(&self, old: &ClusterMap, map: &ClusterMap) {
        self.0.lock().retain(|&shard, _| map.standby(shard) == old.standby(shard));
    }

    /// What a node at home tells `asker` of its copies.
    pub fn answer(&self, map: &ClusterMap, asker: NodeId) -> wire::FarAges {
        let moments = self.0.lock();
        let theirs = moments.iter().filter(|&(&shard, _)| map.standby(shard) == Some(asker));
        let age =
            |(shard, at): (&ShardId, &Instant)| (shard.0, at.elapsed().as_millis() as u64 + 1);
        wire::FarAges { age_ms: theirs.map(age).collect() }
    }

    /// The age of the oldest copy that `map` keeps on `node`. `None` if it has none, or one of unknown age.
    pub fn oldest(&self, map: &ClusterMap, node: NodeId) -> Option<Duration> {
        let moments = self.0.lock();
        let shards = (0..map.shard_count()).map(ShardId);
        let ours = shards.filter(|&shard| map.standby(shard) == Some(node));
        // `None` is less than any moment.
        Some(ours.map(|shard| moments.get(&shard)).min()??.elapsed())
    }
}

pub(crate) async fn run<L: LocalNode>(node: &Shared<L>) {
    let mut old = node.member().map;
    loop {
        node.rest(ASK_EVERY).await;
        let Membership { node: me, map } = node.member();
        if map.version() != old.version() {
            node.far_copies.forget_moved(&old, &map);
            old = map.clone();
        }
        if !map.role(me).has_standbys {
            continue;
        }
        let at_home =
            node.local.peers().into_iter().filter(|it| it.up && !map.role(it.node).is_far);
        let ask = |home| ask(node, &map, me, home);
        stream::iter(at_home.map(|it| it.node)).for_each_concurrent(FAN_OUT, ask).await;
    }
}

async fn ask<L>(node: &Shared<L>, map: &ClusterMap, me: NodeId, home: NodeId) {
    let Some(seat) = map.node(home) else { return };
    let request = names::to_node(wire::FarAgesRequest { node: me.0 }, map, home);
    let asked_at = Instant::now();
    let answer = call(&node.settings.dialer, &seat.addr, ASK_TIMEOUT, |mut home| async move {
        home.age_far_copies(request).await
    });
    let ages = answer.await.unwrap_or_default().age_ms.into_iter();
    let ages = ages.filter(|&(shard, _)| shard < map.shard_count());
    node.far_copies
        .note(asked_at, ages.map(|(shard, ms)| (ShardId(shard), Duration::from_millis(ms))));
}
