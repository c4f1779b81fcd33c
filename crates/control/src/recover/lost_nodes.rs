//! Checks that every node either answers or is declared lost, and that none is declared lost while it runs.
//!
//! A node that is only frozen, or still starting, may hold writes that nothing else does. One that is stopped may start
//! again where it reaches no survivor, and take writes from callers with no name. So its machine must be off, which
//! erases the stamp that lets it serve without its peers, or be this one, where it is left a [mark](lost_mark).

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use flotilla_placement::{ClusterMap, NodeInfo};
use flotilla_security::{Dialer, names};
use flotilla_types::{FormatVersion, NodeId};
use futures::future::join_all;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tokio::time::timeout;

use super::{CALL_TIMEOUT, RecoverError, Recovery};
use crate::dial::{Client, FAN_OUT, call};
use crate::survey::{Survey, present};
use crate::wire::introduction::Allegiance;
use crate::{lost_mark, spread, wire};

const SIGN_OF_LIFE_WAIT: Duration = Duration::from_secs(2);
/// No program can listen on it, so only the kernel sees the attempt.
const OTHER_PORT: u16 = 0;

pub(super) fn check_lost(
    map: &ClusterMap,
    survey: &Survey,
    lost: &BTreeSet<NodeId>,
) -> Result<(), RecoverError> {
    for &node in lost {
        map.node(node).ok_or(RecoverError::UnknownNode(node))?;
        if survey.is_up(node) || survey.is_heard_by_a_neighbour(node) {
            return Err(RecoverError::Alive(node));
        }
    }
    let is_too_old =
        |(_, report): &(_, &wire::NodeReport)| report.newest_format < FormatVersion::V7.0;
    match survey.reports.iter().find(is_too_old) {
        Some((&node, _)) => Err(RecoverError::TooOld(node)),
        None => Ok(()),
    }
}

/// What is at the address of a lost node that does not run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Machine {
    /// It is silent, or another node has the address.
    Gone,
    /// The one on which this command runs.
    This,
    /// It refuses connections.
    On,
}

impl Recovery {
    /// Fails if the machine of a lost node is on, unless the operator says that its disk is gone.
    pub fn check_switched_off(&self) -> Result<(), RecoverError> {
        let on = Vec::from_iter(self.lost_on(Machine::On).map(|node| node.0));
        if on.is_empty() || self.are_disks_gone {
            Ok(())
        } else {
            Err(RecoverError::SwitchedOn(on))
        }
    }

    pub(super) fn mark_lost(&self) -> Result<(), RecoverError> {
        let mut here = self.lost_on(Machine::This).filter(|_| !self.are_disks_gone);
        let marked = here.try_for_each(|node| lost_mark::leave(&self.map, node));
        marked.map_err(|error| {
            RecoverError::Interrupted(format!("cannot write in /dev/shm: {error}"))
        })
    }

    fn lost_on(&self, machine: Machine) -> impl Iterator<Item = NodeId> {
        self.machines.iter().filter(move |it| *it.1 == machine).map(|it| *it.0)
    }
}

/// Fails if any of the `lost` nodes that the map has yet to remove shows a sign of life.
pub(super) async fn check_silent(
    dialer: &Dialer,
    map: &ClusterMap,
    lost: &BTreeSet<NodeId>,
) -> Result<BTreeMap<NodeId, Machine>, RecoverError> {
    let seats = present(map).filter(|seat| lost.contains(&seat.id));
    let checks =
        Vec::from_iter(seats.map(|seat| check_one(dialer, map, seat).map_ok(|it| (seat.id, it))));
    stream::iter(checks).buffered(FAN_OUT).try_collect().await
}

async fn check_one(
    dialer: &Dialer,
    map: &ClusterMap,
    seat: &NodeInfo,
) -> Result<Machine, RecoverError> {
    // A slow name server must not use up the wait, and so make a frozen node seem switched off.
    let addrs = names::resolve(&seat.addr).await.unwrap_or_default();
    let (answer, connection) = tokio::join!(
        timeout(SIGN_OF_LIFE_WAIT, spread::map_and_names(dialer, &seat.addr, CALL_TIMEOUT)),
        timeout(SIGN_OF_LIFE_WAIT, dialer.connect_by_name(&seat.addr)),
    );
    match (answer, connection) {
        (Ok(Ok((theirs, disk))), _) if theirs.cluster() == map.cluster() => {
            Err(match map.lineage().includes(&disk) {
                true => RecoverError::Starting(seat.id),
                false => RecoverError::OtherHistory(seat.id, disk.held),
            })
        }
        (Err(_), Ok(Ok(_))) => Err(RecoverError::Frozen(seat.id)),
        // A frozen node's port falls silent once its queue of connections is full.
        (Err(_) | Ok(Err(_)), Err(_)) if answers_elsewhere(dialer, &addrs).await => {
            Err(RecoverError::Frozen(seat.id))
        }
        (Ok(Err(status)), Ok(Ok(_))) if !is_another_node(dialer, map, seat).await => {
            Err(RecoverError::Unidentified(seat.id, status.message().into()))
        }
        (_, Ok(Ok(_))) => Ok(Machine::Gone),
        (_, Ok(Err(error))) => Ok(machine_at(&addrs, error.kind())),
        (_, Err(_)) => Ok(machine_at(&addrs, ErrorKind::TimedOut)),
    }
}

fn machine_at(addrs: &[SocketAddr], failure: ErrorKind) -> Machine {
    match failure {
        _ if addrs.iter().any(is_local) => Machine::This,
        ErrorKind::ConnectionRefused => Machine::On,
        _ => Machine::Gone,
    }
}

/// Whether the kernel would send to `addr` from that very address. Nothing is sent.
fn is_local(addr: &SocketAddr) -> bool {
    let any = if addr.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" };
    let source =
        || UdpSocket::bind(any).and_then(|it| it.connect(addr).and_then(|()| it.local_addr()));
    addr.ip().is_loopback() || source().is_ok_and(|it| it.ip() == addr.ip())
}

/// Whether what runs at the seat's address says that it has none of this cluster's data. No error shows that, since
/// the node itself fails calls while it starts, is full, or distrusts the caller.
async fn is_another_node(dialer: &Dialer, map: &ClusterMap, seat: &NodeInfo) -> bool {
    let probe = |mut node: Client| async move { node.probe(wire::Empty {}).await };
    call(dialer, &seat.addr, SIGN_OF_LIFE_WAIT, probe).await.is_ok_and(|it| match it.allegiance {
        Some(Allegiance::Member(of)) => of.cluster != map.cluster().0,
        _ => !it.holds_data,
    })
}

/// Whether the machine at any of `addrs` refuses a connection to [`OTHER_PORT`].
async fn answers_elsewhere(dialer: &Dialer, addrs: &[SocketAddr]) -> bool {
    let knock = |addr: &SocketAddr| {
        timeout(SIGN_OF_LIFE_WAIT, dialer.connect_tcp((addr.ip(), OTHER_PORT).into()))
    };
    let answers = join_all(Vec::from_iter(addrs.iter().map(knock))).await;
    let is_refusal = |error: std::io::Error| error.kind() == ErrorKind::ConnectionRefused;
    answers.into_iter().flatten().any(|answer| answer.is_err_and(is_refusal))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_machine_that_refuses_a_connection_is_on() {
        let here = ["127.0.0.9:7400".parse().unwrap()];
        assert_eq!(machine_at(&here, ErrorKind::ConnectionRefused), Machine::This);
        assert_eq!(machine_at(&[], ErrorKind::ConnectionRefused), Machine::On);
        assert_eq!(machine_at(&[], ErrorKind::HostUnreachable), Machine::Gone);
    }
}
