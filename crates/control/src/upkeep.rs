//! What each node tells the controller of its own accord, so that the controller need not poll:
//! moves that have finished, neighbours that seem gone for good, and its own return.
//!
//! Each is worked out afresh from the present state, so anything lost is simply said again.

use std::collections::BTreeSet;
use std::time::Duration;

use flotilla_multiraft::PeerReport;
use flotilla_placement::NodeState;
use futures::future::join_all;
use tokio::time::sleep;

use crate::control::Shared;
use crate::dial::call;
use crate::wire::change::Kind;
use crate::{LocalNode, Membership, controller, wire};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A refusal, as in an outage, costs the controller a survey, so silence is reported less often.
const SILENCE_EVERY: Duration = Duration::from_secs(3);

pub(crate) async fn run<L: LocalNode>(node: &Shared<L>) {
    tokio::join!(report_progress(node), report_silence(node));
}

async fn report_progress<L: LocalNode>(node: &Shared<L>) {
    loop {
        sleep(LOOK_EVERY).await;
        let membership = node.member();
        if membership.state() == NodeState::Dead {
            tell(node, Kind::Returned(membership.node.0)).await;
        }
        if let Some(settled) = finished_moves(node, &membership).await {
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
    let report = node.local.report().await;
    let unfinished: BTreeSet<_> = report.moving.iter().collect();
    let finished =
        report.led.iter().filter(|shard| ours.contains(shard) && !unfinished.contains(shard));
    let shards: Vec<_> = finished.map(|shard| shard.0).collect();
    (!shards.is_empty()).then_some(wire::Settled { map_version: report.map_version, shards })
}

async fn report_silence<L: LocalNode>(node: &Shared<L>) {
    loop {
        sleep(SILENCE_EVERY).await;
        let peers = node.local.peers();
        join_all(peers.iter().filter(|peer| !peer.up).map(|peer| mind_silent(node, peer))).await;
    }
}

async fn mind_silent<L: LocalNode>(node: &Shared<L>, peer: &PeerReport) {
    let map = node.member().map;
    let Some(seat) = map.node(peer.node).filter(|seat| seat.state != NodeState::Removed) else {
        return;
    };
    let invitation = wire::Invitation { addr: node.settings.advertise.clone() };
    let invite =
        call(&seat.addr, LOOK_EVERY, |mut peer| async move { peer.invite(invitation).await });
    invite.await.ok();
    if peer.silent_for >= node.settings.dead_after && seat.state.holds_replicas() {
        tell(node, Kind::Silent(peer.node.0)).await;
    }
}

async fn tell<L: LocalNode>(node: &Shared<L>, change: Kind) {
    if let Err(status) = controller::submit(node, change).await {
        tracing::debug!("the directory did not take a report: {}", status.message());
    }
}
