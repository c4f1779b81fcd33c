//! What each node tells the controller of its own accord, so that the controller need not poll:
//! moves that have finished, neighbours that seem gone for good, that it cannot be dialled or has
//! lost its replicas, its own return or new weight, shards that wait for room, and far copies that lag.
//!
//! It also invites the nodes that it misses, in case they know nobody to ask.
//!
//! Each is worked out afresh from the present state, so anything lost is simply said again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flotilla_multiraft::Report;
use flotilla_placement::{ClusterMap, NodeInfo, NodeState};
use flotilla_types::{FormatVersion, NodeId, ShardId};
use futures::future::join_all;
use rand::seq::IteratorRandom;
use tokio::time::{Instant, timeout};

use crate::control::Shared;
use crate::dial::{Client, call, is_refusal};
use crate::dial_back::{self, Reachability};
use crate::in_touch::{Reading, confirm_leadership};
use crate::wire::change::Kind;
use crate::{LocalNode, Membership, capacity, controller, rebalance, spread, survey, wire};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A refusal, as in an outage, costs the controller a survey, so silence is reported less often.
const SILENCE_EVERY: Duration = Duration::from_secs(2);
const INVITE_EVERY: Duration = Duration::from_millis(500);
const INVITE_TIMEOUT: Duration = Duration::from_secs(1);
/// A node that a cluster misses is invited within this time, if it can be reached.
pub(crate) const INVITED_WITHIN: Duration = Duration::from_millis(1250);
/// How often, within `dead_after`, a node has others dial it, room is sought for shards, and the balance is looked at.
const CHECKS: u32 = 5;

pub(crate) async fn run<L: LocalNode>(node: &Shared<L>) {
    tokio::join!(
        report_progress(node),
        report_silence(node),
        report_reachability(node),
        report_lack_of_room(node),
        rebalance::watch::run(node, LOOK_EVERY.max(node.settings.dead_after / CHECKS)),
        report_weight(node),
        report_far_copies(node),
        report_empty_disk(node),
        invite_the_missing(node),
        invite_the_removed(node)
    );
}

async fn report_progress<L: LocalNode>(node: &Shared<L>) {
    loop {
        node.rest(LOOK_EVERY).await;
        if let Some(settled) = finished_moves(node, &node.member()).await {
            tell(node, Kind::Settled(settled)).await;
        }
    }
}

async fn finished_moves<L: LocalNode>(
    node: &Shared<L>,
    membership: &Membership,
) -> Option<wire::Settled> {
    let Membership { node: me, map } = membership;
    let ours: BTreeSet<_> =
        map.moving().filter(|&shard| map.replicas(shard).contains(me)).collect();
    if ours.is_empty() {
        return None;
    }
    let report = node.local.report().await?;
    let unfinished: BTreeSet<_> = report.moving.iter().collect();
    let finished =
        report.led.iter().filter(|shard| ours.contains(shard) && !unfinished.contains(shard));
    let shards = still_led(node, membership, finished.copied().collect()).await?;
    (!shards.is_empty()).then_some(wire::Settled { map_version: report.map_version, shards })
}

/// Those of `shards` in which a majority still follows this node. A leader that was deposed without knowing
/// it may have just the members that the map has gone back to, while the real group has others.
async fn still_led<L: LocalNode>(
    node: &Shared<L>,
    Membership { node: me, map }: &Membership,
    shards: Vec<ShardId>,
) -> Option<Vec<u32>> {
    let mut shared = BTreeMap::<_, Vec<_>>::new();
    for &shard in &shards {
        map.replicas(shard).iter().for_each(|&id| shared.entry(id).or_default().push(shard.0));
    }
    let own = survey::own_shard_reports(&node.local, &shared.remove(me)?).await?;
    let dialer = &node.settings.dialer;
    let asks = shared.into_iter().map(|(id, ids)| survey::ask_about_all(dialer, map, id, ids));
    let answers = join_all(asks.collect::<Vec<_>>()).await;
    Some(followed_by_majorities(map, *me, &own, answers.iter().flatten().flatten()))
}

fn followed_by_majorities<'a>(
    map: &ClusterMap,
    me: NodeId,
    own: &'a [wire::ShardReport],
    others: impl Iterator<Item = &'a wire::ShardReport>,
) -> Vec<u32> {
    let mut followers = BTreeMap::<_, usize>::new();
    for report in own.iter().chain(others).filter(|it| it.leader == me.0 && !it.quarantined) {
        *followers.entry((report.shard, report.term)).or_default() += 1;
    }
    let is_followed = |it: &&wire::ShardReport| {
        let voters = map.replicas(ShardId(it.shard)).len();
        followers.get(&(it.shard, it.term)).is_some_and(|count| 2 * count > voters)
    };
    own.iter().filter(is_followed).map(|it| it.shard).collect()
}

/// A node that others cannot dial counts as dead, and only one that they can dial has returned.
async fn report_reachability<L: LocalNode>(node: &Shared<L>) {
    let dead_after = node.settings.dead_after;
    let (mut checked_at, mut undialable_since) = (Instant::now(), None);
    loop {
        node.rest(LOOK_EVERY).await;
        let membership = node.member();
        let (me, state) = (membership.node.0, membership.state());
        if state != NodeState::Dead && checked_at.elapsed() < dead_after / CHECKS {
            continue;
        }
        checked_at = Instant::now();
        match dial_back::check_self(node).await {
            Reachability::Undialable(reason) => {
                if undialable_since.is_none() {
                    tracing::warn!("{reason}");
                }
                let since = *undialable_since.get_or_insert(checked_at);
                if state.holds_replicas() && checked_at - since >= dead_after {
                    tell(node, Kind::Undialable(me)).await;
                }
            }
            Reachability::Dialable => {
                undialable_since = None;
                // One whose host has yet to start would be given replicas that it cannot take.
                if state == NodeState::Dead && node.local.shard_reports(Vec::new()).await.is_some()
                {
                    tell(node, Kind::Returned(me)).await;
                }
            }
            Reachability::Unknown => {}
        }
    }
}

/// The map takes this to the standby region, which could not tell by itself that it has missed anything.
async fn report_far_copies<L: LocalNode>(node: &Shared<L>) {
    loop {
        node.rest(SILENCE_EVERY).await;
        if node.member().map.preferences().standby.is_empty() {
            continue;
        }
        let asked_at = Reading::now();
        let Some(Report { map_version, mut standbys, .. }) = node.local.report().await else {
            continue;
        };
        let vouched = standbys.ages.iter().map(|it| it.0).chain(standbys.caught_up.iter().copied());
        let vouched = BTreeSet::from_iter(vouched.map(|shard| shard.0));
        let led = confirm_leadership(node, &Vec::from_iter(vouched)).await;
        standbys.ages.retain(|(shard, _)| led.contains(shard));
        standbys.caught_up.retain(|shard| led.contains(shard));
        node.far_copies.note(asked_at, standbys.ages);
        let [fell_behind, caught_up] = [standbys.fell_behind, standbys.caught_up]
            .map(|it| Vec::from_iter(it.iter().map(|it| it.0)));
        if !fell_behind.is_empty() || !caught_up.is_empty() {
            tell(node, Kind::FarCopies(wire::FarCopies { map_version, fell_behind, caught_up }))
                .await;
        }
    }
}

async fn report_weight<L: LocalNode>(node: &Shared<L>) {
    let Some(weight) = node.settings.weight else { return };
    loop {
        node.rest(SILENCE_EVERY).await;
        let Membership { node: me, map } = node.member();
        if map.format() >= FormatVersion::V7 && map.role(me).weight != weight {
            tell(
                node,
                Kind::Weight(wire::NodeWeight { node: me.0, hundredths: weight.hundredths() }),
            )
            .await;
        }
    }
}

/// A disk is only ever emptied between two starts, so once the controller has decided, this ends.
async fn report_empty_disk<L: LocalNode>(node: &Shared<L>) {
    let seconds = node.settings.dead_after.as_secs_f64();
    let refill_bytes = (seconds * node.settings.refill_bytes_per_s as f64) as u64;
    loop {
        node.rest(LOOK_EVERY).await;
        let Membership { node: me, map } = node.member();
        let Some(report) = node.local.report().await else { continue };
        let held = report.counters.replicas.saturating_sub(report.counters.quarantined);
        let owed =
            map.shards_voting_on(me).filter(|&shard| map.previous_replicas(shard).is_empty());
        if held >= owed.count() as u64 {
            return;
        }
        let emptied = Kind::Emptied(wire::Emptied { node: me.0, refill_bytes });
        if controller::submit(node, emptied).await.err().is_none_or(|status| is_refusal(&status)) {
            return;
        }
    }
}

/// One node speaks for the cluster: the one that should lead the directory. A far node speaks for its own disk, so that
/// rebalancing at home need not wait for its answer.
async fn report_lack_of_room<L: LocalNode>(node: &Shared<L>) {
    loop {
        node.rest(LOOK_EVERY.max(node.settings.dead_after / CHECKS)).await;
        let Membership { node: me, map } = node.member();
        if map.role(me).has_standbys && node.local.disk_usage().is_some_and(capacity::is_filling) {
            tell(node, Kind::Replan(wire::Empty {})).await;
        }
        if map.replicas(ShardId::DIRECTORY)[0] != me {
            continue;
        }
        let (unplaced, crowded) = (map.unplaced(), map.crowded());
        if crowded > 0 {
            tracing::warn!(
                crowded,
                "shards have too many replicas in one rack: the others lack room"
            );
        }
        if unplaced > 0 {
            tracing::warn!(
                unplaced,
                "no node has room for these shards' replicas: add nodes or disk"
            );
        }
        if unplaced + crowded > 0 || map.has_unplaced_standbys() {
            tell(node, Kind::Replan(wire::Empty {})).await;
        }
    }
}

async fn report_silence<L: LocalNode>(node: &Shared<L>) {
    let (mut version, mut heard_at) = (0, BTreeMap::new());
    loop {
        node.rest(SILENCE_EVERY).await;
        let (Membership { node: me, map }, now) = (node.member(), Instant::now());
        if version != map.version() {
            version = map.version();
            let neighbours = spread::neighbours(&map, me).into_iter();
            heard_at = neighbours.map(|id| (id, *heard_at.get(&id).unwrap_or(&now))).collect();
        }
        for peer in node.local.peers().iter().filter(|peer| peer.up) {
            heard_at.entry(peer.node).and_modify(|heard_at| *heard_at = now);
        }
        let silent = heard_at.iter().filter(|&(_, &heard_at)| heard_at < now);
        let silent = silent.filter_map(|(&id, &heard_at)| Some((map.node(id)?, now - heard_at)));
        join_all(silent.map(|(seat, span)| mind_silent(node, seat, span)).collect::<Vec<_>>())
            .await;
    }
}

/// A silent neighbour may have lost its disk. A dead node has no neighbours, and those that it remembers
/// may all be gone, so the directory's nodes stand in for them.
async fn invite_the_missing<L: LocalNode>(node: &Shared<L>) {
    let (mut version, mut expected) = (0, BTreeSet::new());
    let mut next_round = Instant::now() + INVITE_EVERY;
    loop {
        node.rest(next_round - Instant::now()).await;
        next_round = Instant::now() + INVITE_EVERY;
        let Membership { node: me, map } = node.member();
        if version != map.version() {
            (version, expected) = (map.version(), spread::neighbours(&map, me));
            if map.replicas(ShardId::DIRECTORY).contains(&me) {
                expected.extend(spread::dead_seats(&map, me).map(|seat| seat.id));
            }
        }
        // One that has a link knows its cluster. After a restart of all, calls to those would only slow their checks.
        let heard = BTreeSet::from_iter(node.local.peers_heard());
        let missing = expected.difference(&heard).filter_map(|&id| map.node(id));
        join_all(missing.map(|seat| invite(node, seat)).collect::<Vec<_>>()).await;
    }
}

/// A node that was removed while it was away may have nobody left to learn it from. Their number only
/// grows, so one node tries one of them at a time.
async fn invite_the_removed<L: LocalNode>(node: &Shared<L>) {
    loop {
        node.rest(SILENCE_EVERY).await;
        let Membership { node: me, map } = node.member();
        let removed = map.nodes().iter().filter(|seat| seat.state == NodeState::Removed);
        let seat = removed.choose(&mut rand::rng());
        if let Some(seat) = seat.filter(|_| map.replicas(ShardId::DIRECTORY)[0] == me) {
            invite(node, seat).await;
        }
    }
}

pub(crate) async fn invite<L>(node: &Shared<L>, seat: &NodeInfo) {
    let is_removed = seat.state == NodeState::Removed;
    let invitation = wire::Invitation { addr: node.settings.advertise.clone(), is_removed };
    let invite = |mut peer: Client| async move { peer.invite(invitation).await };
    call(&node.settings.dialer, &seat.addr, INVITE_TIMEOUT, invite).await.ok();
}

/// A neighbour may be silent because it is dead, or takes this node for removed.
async fn mind_silent<L: LocalNode>(node: &Shared<L>, seat: &NodeInfo, silent_for: Duration) {
    if !node.local.peers_heard().contains(&seat.id) {
        timeout(LOOK_EVERY, spread::ask_if_removed(node, &seat.addr)).await.ok();
    }
    if silent_for >= node.settings.dead_after && seat.state.holds_replicas() {
        tell(node, Kind::Silent(seat.id.0)).await;
    }
}

async fn tell<L: LocalNode>(node: &Shared<L>, change: Kind) {
    if let Err(status) = controller::submit(node, change).await {
        tracing::debug!("the directory did not take a report: {}", status.message());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_move_is_reported_only_by_a_leader_that_a_majority_follows_in_its_term() {
        let report =
            |(shard, leader, term)| wire::ShardReport { shard, leader, term, ..Default::default() };
        let own = [0, 1, 2, 3].map(|shard| report((shard, 1, 5)));
        let others = [(0, 1, 5), (1, 2, 6), (2, 1, 4)].map(report);
        let map = crate::fixtures::map(1, 3);
        assert_eq!(followed_by_majorities(&map, NodeId(1), &own, others.iter()), [0]);
    }
}
