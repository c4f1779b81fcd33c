//! Checks that the nodes which an operator declares lost are really switched off.

use std::collections::BTreeSet;
use std::time::Duration;

use flotilla_placement::{ClusterMap, NodeInfo};
use flotilla_security::Dialer;
use flotilla_types::NodeId;
use tokio::time::timeout;

use super::{CALL_TIMEOUT, RecoverError};
use crate::dial::{Client, call};
use crate::survey::Survey;
use crate::wire;
use crate::wire::introduction::Allegiance;

const SIGN_OF_LIFE_WAIT: Duration = Duration::from_secs(2);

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
    Ok(())
}

/// Silence is not death: the node may be paused, or still starting, and would then carry on.
pub(super) async fn check_off(
    dialer: &Dialer,
    map: &ClusterMap,
    seat: &NodeInfo,
) -> Result<(), RecoverError> {
    let probe = |mut node: Client| async move { node.probe(wire::Empty {}).await };
    // A slow name server must not use up the wait, and so make a frozen node seem switched off.
    _ = flotilla_security::names::resolve(&seat.addr).await;
    let (answer, connection) = tokio::join!(
        timeout(SIGN_OF_LIFE_WAIT, call(dialer, &seat.addr, CALL_TIMEOUT, probe)),
        timeout(SIGN_OF_LIFE_WAIT, dialer.connect_by_name(&seat.addr)),
    );
    match (answer.map(|it| it.map(|node| node.allegiance)), connection) {
        (Ok(Ok(Some(Allegiance::Member(of)))), _) if of.cluster == map.cluster().0 => {
            Err(RecoverError::Starting(seat.id))
        }
        (Err(_), Ok(Ok(_))) => Err(RecoverError::Frozen(seat.id)),
        _ => Ok(()),
    }
}
