//! How a node with no cluster gets one. It never founds anything: it asks until it is given a seat.
//!
//! If its address already has a seat, as after the loss of a disk, any member can hand over the
//! map, and the directory is not needed. Only a new address needs the directory to make a seat.

use std::time::Duration;

use flotilla_placement::ClusterMap;
use futures::future::select_ok;
use rand::seq::SliceRandom;
use tokio::time::Instant;
use tonic::Status;

use crate::control::Shared;
use crate::dial::{Client, call};
use crate::wire::change::Kind;
use crate::{LocalNode, blocking, controller, spread, wire};

const ASK_TIMEOUT: Duration = Duration::from_secs(3);
const ASK_AT_ONCE: usize = 3;
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// A node that is still without a seat says why: after this long, and then every so often.
const FIRST_COMPLAINT: Duration = Duration::from_secs(3);
const COMPLAIN_EVERY: Duration = Duration::from_secs(30);
/// Further nodes are not remembered, and have to join after `init`.
const MAX_WAITING: usize = 10_000;
const MAX_NAME_BYTES: usize = 300;

/// Returns once the node has a seat.
pub(crate) async fn keep_asking<L>(node: &Shared<L>) {
    let mut pause = FIRST_PAUSE;
    let mut next_complaint = Instant::now() + FIRST_COMPLAINT;
    loop {
        let mut contacts = others_to_join(node);
        contacts.extend(node.invited_by.lock().take());
        contacts.shuffle(&mut rand::rng());
        contacts.truncate(ASK_AT_ONCE);
        if !contacts.is_empty() {
            match select_ok(contacts.iter().map(|addr| Box::pin(ask(node, addr)))).await {
                Ok(_) => return,
                Err(status) if Instant::now() >= next_complaint => {
                    tracing::warn!(reason = %status.message(), "not yet part of a cluster");
                    next_complaint = Instant::now() + COMPLAIN_EVERY;
                }
                Err(status) => tracing::debug!("no seat yet: {}", status.message()),
            }
        }
        if ask_a_fellow_founder(node).await.is_some() {
            return;
        }
        tokio::time::sleep(pause).await;
        pause = (pause * 2).min(LONGEST_PAUSE);
    }
}

fn others_to_join<L>(node: &Shared<L>) -> Vec<String> {
    node.settings.join.iter().filter(|&addr| *addr != node.settings.advertise).cloned().collect()
}

async fn ask<L>(node: &Shared<L>, addr: &str) -> Result<(), Status> {
    let me = node.describe();
    let join = |mut peer: Client| async move { peer.join(me).await };
    let update = call(&node.settings.dialer, addr, ASK_TIMEOUT, join).await?;
    node.change_seat(move |seat| seat.join(ClusterMap::decode(&update.map)?)).await
}

/// An init that was interrupted or outbid may have founded its cluster only on nodes that nobody
/// names in `--join`. This asks for no seat: it only takes one that was made for this very disk.
async fn ask_a_fellow_founder<L>(node: &Shared<L>) -> Option<()> {
    let seat = node.seat.clone();
    let addr = blocking(move || seat.fellow_founder()).await?;
    let map = spread::whole_map(&node.settings.dialer, &addr, ASK_TIMEOUT).await.ok()?;
    map.node_at(&node.settings.advertise).filter(|seat| seat.life == node.life)?;
    node.change_seat(move |seat| seat.join(map)).await.ok()
}

/// Notes a member to ask. A node that was told whom to join listens to nobody else, since its
/// address may once have belonged to another cluster.
pub(crate) fn invited<L>(node: &Shared<L>, by: String) {
    if others_to_join(node).is_empty() {
        *node.invited_by.lock() = Some(by);
    }
}

/// Answers a node that asks for a seat.
pub(crate) async fn welcome<L: LocalNode>(
    node: &Shared<L>,
    newcomer: wire::Newcomer,
) -> Result<wire::MapUpdate, Status> {
    if newcomer.addr.is_empty() || newcomer.addr.len().max(newcomer.rack.len()) > MAX_NAME_BYTES {
        return Err(Status::invalid_argument(
            "the address is empty, or it or the rack is too long",
        ));
    }
    let Some(membership) = node.in_good_standing() else {
        let mut waiting = node.waiting.lock();
        if waiting.len() < MAX_WAITING {
            waiting.insert(newcomer.addr);
        }
        return Err(Status::unavailable("there is no cluster yet; has `flotilla init` been run?"));
    };
    if membership.map.node_at(&newcomer.addr).is_none() {
        controller::submit(node, Kind::Join(newcomer)).await?;
    }
    Ok(wire::MapUpdate { map: node.member().map.encode().into(), ..Default::default() })
}
