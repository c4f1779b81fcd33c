//! How old a far node's copies may be, which is what `promote` would lose.
//!
//! Hearing from home proves nothing about a copy: its leader may be out of reach, the disk may be full, or the frames
//! may have lain in a socket while the process was paused. So a far node asks each leader when its copy last had all
//! that was committed. It counts the answer back from the moment at which it *asked*, so no delay makes a copy seem
//! newer. Without answers, a copy only grows older.
//!
//! A leader may have been deposed without knowing it, so its word counts only once a majority has confirmed its term.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use flotilla_placement::ClusterMap;
use flotilla_types::{NodeId, ShardId, WallTime};
use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::control::Shared;
use crate::dial::{FAN_OUT, call};
use crate::{LocalNode, Membership, names, survey, wire};

const ASK_EVERY: Duration = Duration::from_secs(2);
const ASK_TIMEOUT: Duration = Duration::from_secs(2);

/// A moment by both clocks. The steady one stands still while a machine is suspended, and the other can be set back.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    steady: Instant,
    wall: WallTime,
}

impl Reading {
    pub fn now() -> Reading {
        Reading { steady: Instant::now(), wall: WallTime::now() }
    }

    fn earlier_by(self, time: Duration) -> Option<Reading> {
        let wall = WallTime(self.wall.0.checked_sub(time.as_millis() as u64)?);
        Some(Reading { steady: self.steady.checked_sub(time)?, wall })
    }

    fn age_at(self, now: Reading) -> Duration {
        let by_wall = Duration::from_millis(now.wall.0.saturating_sub(self.wall.0));
        by_wall.max(now.steady - self.steady)
    }
}

/// For each of some shards, a moment by which its far copy is known to have every committed write.
#[derive(Default)]
pub(crate) struct CurrentAt(Mutex<HashMap<ShardId, Reading>>);

impl CurrentAt {
    /// Each age was measured at some time after `asked_at`.
    pub fn note(&self, asked_at: Reading, ages: impl IntoIterator<Item = (ShardId, Duration)>) {
        let mut moments = self.0.lock();
        for (shard, age) in ages {
            if let Some(moment) = asked_at.earlier_by(age) {
                let known = moments.entry(shard).or_insert(moment);
                *known = std::cmp::max_by_key(*known, moment, |it| it.steady);
            }
        }
    }

    /// Forgets the shards whose standby `map` has moved, or that it has given none.
    pub fn forget_moved(&self, old: &ClusterMap, map: &ClusterMap) {
        self.0.lock().retain(|&shard, _| map.standby(shard) == old.standby(shard));
    }

    /// What a node at home tells `asker` of its copies.
    pub fn answer(&self, map: &ClusterMap, asker: NodeId) -> wire::FarAges {
        let (moments, now) = (self.0.lock(), Reading::now());
        let theirs = moments.iter().filter(|&(&shard, _)| map.standby(shard) == Some(asker));
        let age =
            |(shard, at): (&ShardId, &Reading)| (shard.0, at.age_at(now).as_millis() as u64 + 1);
        wire::FarAges { age_ms: theirs.map(age).collect() }
    }

    /// The age of the oldest copy that `map` keeps on `node`. `None` if it has none, or one of unknown age.
    pub fn oldest(&self, map: &ClusterMap, node: NodeId) -> Option<Duration> {
        let (moments, now) = (self.0.lock(), Reading::now());
        let shards = (0..map.shard_count()).map(ShardId);
        let ours = shards.filter(|&shard| map.standby(shard) == Some(node));
        let ages = ours.map(|shard| Some(moments.get(&shard)?.age_at(now)));
        ages.collect::<Option<Vec<_>>>()?.into_iter().max()
    }
}

/// Those of `shards` that this node leads, and that had no later leader when this was called.
pub(crate) async fn confirm_leadership<L: LocalNode>(
    node: &Shared<L>,
    shards: &[u32],
) -> BTreeSet<ShardId> {
    let Membership { node: me, map } = node.member();
    let mut own = survey::own_shard_reports(&node.local, shards).await.unwrap_or_default();
    own.retain(|it| it.leader == me.0);
    let mut shared = BTreeMap::<_, Vec<_>>::new();
    for report in &own {
        report.voters.iter().for_each(|&id| shared.entry(id).or_default().push(report.shard));
    }
    shared.retain(|&id, _| id != me.0 && map.node(NodeId(id)).is_some());
    let ask = |(id, ids)| survey::ask_about_all(&node.settings.dialer, &map, NodeId(id), ids);
    let answers = join_all(Vec::from_iter(shared.into_iter().map(ask))).await;
    still_followed(&own, answers.iter().flatten().flatten())
}

/// `others` are the reports of the other voters that have answered.
fn still_followed<'a>(
    own: &[wire::ShardReport],
    others: impl Iterator<Item = &'a wire::ShardReport>,
) -> BTreeSet<ShardId> {
    let mut terms = HashMap::<_, Vec<_>>::new();
    for report in others.filter(|it| !it.quarantined && !it.rejoining) {
        terms.entry(report.shard).or_default().push(report.term);
    }
    let is_followed = |it: &&wire::ShardReport| {
        let others = terms.get(&it.shard).into_iter().flatten().filter(|&&term| term == it.term);
        2 * (1 + others.count()) > it.voters.len()
    };
    own.iter().filter(is_followed).map(|it| ShardId(it.shard)).collect()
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
    let asked_at = Reading::now();
    let answer = call(&node.settings.dialer, &seat.addr, ASK_TIMEOUT, |mut home| async move {
        home.age_far_copies(request).await
    });
    let ages = answer.await.unwrap_or_default().age_ms.into_iter();
    let ages = ages.filter(|&(shard, _)| shard < map.shard_count());
    node.far_copies
        .note(asked_at, ages.map(|(shard, ms)| (ShardId(shard), Duration::from_millis(ms))));
}

#[cfg(test)]
mod tests {
    use flotilla_placement::Delta;

    use super::*;

    #[test]
    fn a_leader_vouches_only_if_a_majority_of_trusted_voters_is_still_in_its_term() {
        let report = |term| wire::ShardReport { term, voters: vec![1, 2, 3], ..Default::default() };
        let vouches = |others: &[_]| !still_followed(&[report(5)], others.iter()).is_empty();
        assert!(vouches(&[report(5)]));
        assert!(!vouches(&[]));
        assert!(!vouches(&[report(6), report(6)]));
        assert!(!vouches(&[wire::ShardReport { rejoining: true, ..report(5) }]));
    }

    #[test]
    fn a_copy_grows_older_while_either_clock_runs() {
        let (mut map, shard, far) = (crate::fixtures::map(1, 4), ShardId(0), NodeId(4));
        map.apply(&Delta { standbys: vec![(shard, Some(far))], ..map.next_delta() }).unwrap();
        let (now, time) = (Reading::now(), Duration::from_secs(5));
        let earlier = now.earlier_by(time).unwrap();
        let [suspended, set_back] =
            [Reading { wall: earlier.wall, ..now }, Reading { wall: now.wall + time, ..earlier }];
        for asked_at in [suspended, set_back] {
            let copies = CurrentAt::default();
            copies.note(asked_at, [(shard, Duration::ZERO)]);
            assert!(copies.oldest(&map, far).unwrap() >= time);
            assert!(copies.answer(&map, far).age_ms[&0] >= 5000);
        }
    }
}
