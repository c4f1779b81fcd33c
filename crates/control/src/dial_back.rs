//! Whether other nodes can dial a node at the address that it advertises.
//!
//! Links do not show it, since either end may dial them. But clients, snapshots and control calls
//! all need a connection towards the node, so one that cannot be dialled is of no use to a cluster.

use std::time::Duration;

use rand::seq::IteratorRandom;
use tonic::{Code, Status};

use crate::control::Shared;
use crate::dial::call;
use crate::{LocalNode, Membership, names, wire};

const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
const ASK_TIMEOUT: Duration = Duration::from_secs(3);
/// One member's failure may be its own.
const MEMBERS_ASKED: usize = 3;

pub(crate) enum Reachability {
    Dialable,
    /// With the reason that another member gave.
    Undialable(String),
    /// No other member answered.
    Unknown,
}

/// Checks that `caller`'s address leads to it. The error is `Aborted`, as a name that does not
/// resolve yet, or a closed port, may be put right while the caller waits.
pub(crate) async fn dial<L>(node: &Shared<L>, caller: &wire::Newcomer) -> Result<(), Status> {
    let identify = call(&node.settings.dialer, &caller.addr, DIAL_TIMEOUT, |mut peer| async move {
        peer.identify(wire::IdentifyRequest::default()).await
    });
    let reason = match identify.await {
        Ok(identity) if identity.incarnation == caller.incarnation => return Ok(()),
        Ok(_) => format!("another node answers at {}", caller.addr),
        Err(status) => status.message().into(),
    };
    Err(Status::aborted(format!(
        "{} cannot dial this node ({reason}). Check --advertise, and any firewall",
        node.settings.advertise
    )))
}

/// Has a few other members that hold voters, chosen at random, dial this node until one succeeds.
pub(crate) async fn check_self<L: LocalNode>(node: &Shared<L>) -> Reachability {
    let Membership { node: me, map } = node.member();
    let others = map.nodes().iter().filter(|seat| seat.id != me && map.role(seat.id).has_voters);
    let asked = others.sample(&mut rand::rng(), MEMBERS_ASKED);
    let mut found = Reachability::Unknown;
    for seat in asked {
        let request = names::within(node.describe(), &map);
        let ask = call(&node.settings.dialer, &seat.addr, ASK_TIMEOUT, |mut peer| async move {
            peer.dial_back(request).await
        });
        match ask.await {
            Ok(_) => return Reachability::Dialable,
            Err(status) if status.code() == Code::Aborted => {
                found = Reachability::Undialable(status.message().into());
            }
            Err(_) => {}
        }
    }
    found
}
