//! How a node with no cluster gets one. It never founds anything: it asks until it is given a seat.
//!
//! It first asks its seeds which cluster they belong to, and then asks that one cluster, and never
//! another, for a seat. If its address already has a seat, as after the loss of a disk, any member
//! can hand over the map, and the directory is not needed. Only a new address needs the directory.

use std::time::Duration;

use flotilla_placement::ClusterMap;
use flotilla_proto::metadata::pinned;
use flotilla_types::ClusterId;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};
use tonic::{Code, Status};

use crate::control::Shared;
use crate::dial::{Client, call};
use crate::wire::change::Kind;
use crate::{ControlError, LocalNode, blocking, controller, dial_back, spread, wire};

const ASK_TIMEOUT: Duration = Duration::from_secs(3);
const ASK_AT_ONCE: usize = 8;
/// Once one seed has named a cluster, the others have this long to name another.
const LATE_SEEDS_WAIT: Duration = Duration::from_millis(500);
/// Long enough for the directory to decide, so that its refusal is heard.
const JOIN_TIMEOUT: Duration = Duration::from_secs(15);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// A node that is still without a seat says why: after this long, and then every so often.
const FIRST_COMPLAINT: Duration = Duration::from_secs(3);
const COMPLAIN_EVERY: Duration = Duration::from_secs(30);
/// Further nodes are not remembered, and have to join after `init`.
const MAX_WAITING: usize = 10_000;
const MAX_NAME_BYTES: usize = 300;

/// A member that answered, and its cluster.
type Seed = (String, ClusterId);

enum JoinError {
    /// Asking again may help.
    NotYet(Status),
    Fatal(ControlError),
}

/// Returns once the node has a seat, or will never be given one.
pub(crate) async fn keep_asking<L: LocalNode>(node: &Shared<L>) -> Result<(), ControlError> {
    let (mut pause, mut chosen) = (FIRST_PAUSE, None);
    let mut next_complaint = Instant::now() + FIRST_COMPLAINT;
    loop {
        let mut contacts = others_to_join(node);
        contacts.extend(node.invited_by.lock().take());
        contacts.shuffle(&mut rand::rng());
        contacts.truncate(ASK_AT_ONCE);
        if !contacts.is_empty() {
            match try_to_join(node, &contacts, &mut chosen).await {
                Ok(()) => return Ok(()),
                Err(JoinError::Fatal(error)) => return Err(error),
                Err(JoinError::NotYet(status)) if Instant::now() >= next_complaint => {
                    tracing::warn!(reason = %status.message(), "not yet part of a cluster");
                    next_complaint = Instant::now() + COMPLAIN_EVERY;
                }
                Err(JoinError::NotYet(status)) => {
                    tracing::debug!("no seat yet: {}", status.message());
                }
            }
        }
        if ask_a_fellow_founder(node).await.is_some() {
            return Ok(());
        }
        sleep(pause).await;
        pause = (pause * 2).min(LONGEST_PAUSE);
    }
}

fn others_to_join<L>(node: &Shared<L>) -> Vec<String> {
    node.settings.join.iter().filter(|&addr| *addr != node.settings.advertise).cloned().collect()
}

/// `chosen` is the first member that was asked for a seat. Its cluster may have made one even if no
/// answer came, so no other cluster is ever asked.
async fn try_to_join<L: LocalNode>(
    node: &Shared<L>,
    contacts: &[String],
    chosen: &mut Option<Seed>,
) -> Result<(), JoinError> {
    let seeds = find_members(node, contacts).await.map_err(JoinError::NotYet)?;
    let first = chosen.get_or_insert_with(|| seeds[0].clone());
    if let Some(other) = seeds.iter().find(|(_, cluster)| *cluster != first.1) {
        return Err(JoinError::Fatal(ControlError::TwoClusters(first.clone(), other.clone())));
    }
    let (addr, cluster) = &seeds[0];
    let request = pinned(node.describe(), *cluster);
    let join = |mut peer: Client| async move { peer.join(request).await };
    match call(&node.settings.dialer, addr, JOIN_TIMEOUT, join).await {
        Ok(update) => {
            let take_seat = node.change_seat(move |it| it.join(ClusterMap::decode(&update.map)?));
            take_seat.await.map_err(JoinError::NotYet)
        }
        Err(status) if status.code() == Code::FailedPrecondition => {
            Err(JoinError::Fatal(ControlError::JoinRefused(status.message().into())))
        }
        Err(status) => Err(JoinError::NotYet(status)),
    }
}

/// Those of `contacts` that belong to a cluster, in random order. There is at least one.
async fn find_members<L>(node: &Shared<L>, contacts: &[String]) -> Result<Vec<Seed>, Status> {
    let mut answers = FuturesUnordered::new();
    for addr in contacts {
        answers.push(async move { Ok((addr.clone(), cluster_of(node, addr).await?)) });
    }
    let first = loop {
        match answers.next().await.expect("there is a contact") {
            Ok(seed) => break seed,
            Err(status) if answers.is_empty() => return Err(status),
            Err(_) => {}
        }
    };
    let rest: Vec<_> = answers.take_until(sleep(LATE_SEEDS_WAIT)).collect().await;
    let mut seeds: Vec<_> = rest.into_iter().flatten().chain([first]).collect();
    seeds.shuffle(&mut rand::rng());
    Ok(seeds)
}

async fn cluster_of<L>(node: &Shared<L>, addr: &str) -> Result<ClusterId, Status> {
    let request = wire::IdentifyRequest { waiting: Some(node.settings.advertise.clone()) };
    let identify = |mut peer: Client| async move { peer.identify(request).await };
    let cluster = call(&node.settings.dialer, addr, ASK_TIMEOUT, identify).await?.cluster;
    let none = || Status::unavailable("there is no cluster yet; has `flotilla init` been run?");
    cluster.map(ClusterId).ok_or_else(none)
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

/// Says who this node is. While it has no cluster, it notes who else waits for one, for `init`.
pub(crate) fn identify<L>(node: &Shared<L>, request: wire::IdentifyRequest) -> wire::Identity {
    let cluster = node.in_good_standing().map(|membership| membership.map.cluster().0);
    if let Some(addr) = request.waiting.filter(|addr| cluster.is_none() && is_address(addr)) {
        let mut waiting = node.waiting.lock();
        if waiting.len() < MAX_WAITING {
            waiting.insert(addr);
        }
    }
    wire::Identity { life: node.life.0, cluster }
}

fn is_address(addr: &str) -> bool {
    (1..=MAX_NAME_BYTES).contains(&addr.len())
}

/// A member's answer to a node that asks for a seat.
pub(crate) async fn welcome<L: LocalNode>(
    node: &Shared<L>,
    newcomer: wire::Newcomer,
) -> Result<wire::MapUpdate, Status> {
    if !is_address(&newcomer.addr) || newcomer.rack.len() > MAX_NAME_BYTES {
        return Err(Status::invalid_argument(
            "the address is empty, or it or the rack is too long",
        ));
    }
    if node.member().map.node_at(&newcomer.addr).is_none() {
        dial_back::dial(node, &newcomer).await?;
        controller::submit(node, Kind::Join(newcomer)).await?;
    }
    Ok(wire::MapUpdate { map: node.member().map.encode().into(), ..Default::default() })
}
