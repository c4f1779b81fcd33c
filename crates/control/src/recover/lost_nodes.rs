//! Checks that every node either answers or is declared lost, and that none is declared lost while it runs.
//!
//! A lost node that starts again does no harm, since it never learns the new name. But one that is only frozen, or
//! still starting, may hold writes that nothing else does.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::time::Duration;

use flotilla_placement::{ClusterMap, NodeInfo};
use flotilla_security::{Dialer, names};
use flotilla_types::{FormatVersion, NodeId};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;

use super::{CALL_TIMEOUT, RecoverError};
use crate::dial::{Client, FAN_OUT, call};
use crate::survey::{Survey, present};
use crate::wire::introduction::Allegiance;
use crate::{spread, wire};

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

/// Fails if any of the `lost` nodes that the map has yet to remove shows a sign of life.
pub(super) async fn check_silent(
    dialer: &Dialer,
    map: &ClusterMap,
    lost: &BTreeSet<NodeId>,
) -> Result<(), RecoverError> {
    let seats = present(map).filter(|seat| lost.contains(&seat.id));
    let checks = Vec::from_iter(seats.map(|seat| check_one(dialer, map, seat)));
    stream::iter(checks).buffered(FAN_OUT).try_collect().await
}

async fn check_one(dialer: &Dialer, map: &ClusterMap, seat: &NodeInfo) -> Result<(), RecoverError> {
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
        _ => Ok(()),
    }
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
