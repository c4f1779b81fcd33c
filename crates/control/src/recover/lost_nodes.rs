//! Checks that the nodes which an operator declares lost are really switched off.
//!
//! A stopped process is not enough. Its machine still holds the stamp that proves its disk, so two such
//! nodes could start again and act as the old group.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use flotilla_placement::{ClusterMap, NodeInfo, NodeState};
use flotilla_security::{Dialer, names};
use flotilla_types::NodeId;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;

use super::{CALL_TIMEOUT, RecoverError, Recovery};
use crate::dial::{Client, FAN_OUT, call};
use crate::survey::Survey;
use crate::wire::introduction::Allegiance;
use crate::{Residence, wire};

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
    Ok(())
}

/// That of a lost node which does not run.
pub(super) enum Machine {
    /// It is silent, or another node has the address.
    Gone,
    /// The one on which this command runs.
    This(Residence),
    /// It refuses connections, or accepts them and then fails a call, as a node with another certificate does.
    On(NodeId),
}

impl Recovery {
    /// Sees that no lost node can start with a proof of its disk, as far as that can be known from here.
    /// It is the first step of [`Recovery::carry_out`], and is taken once.
    pub async fn shut_out_lost(&mut self) -> Result<(), RecoverError> {
        if self.has_shut_out_lost {
            return Ok(());
        }
        let machines = find_machines(&self.dialer, &self.map, &self.lost).await?;
        let on = still_on(&machines);
        if !on.is_empty() && !self.are_disks_gone {
            return Err(RecoverError::SwitchedOn(on.iter().map(|node| node.0).collect()));
        }
        let removed = self.map.nodes().iter().filter(|seat| seat.state == NodeState::Removed);
        let gone = removed.map(|seat| seat.id).chain(self.lost.iter().copied()).collect();
        let mut is_any_here = false;
        for machine in machines {
            if let Machine::This(residence) = machine {
                is_any_here = true;
                residence.declare_lost(&gone).map_err(|error| {
                    RecoverError::Interrupted(format!("cannot write in /dev/shm: {error}"))
                })?;
            }
        }
        if is_any_here {
            // One may have started just before.
            find_machines(&self.dialer, &self.map, &self.lost).await?;
        }
        self.has_shut_out_lost = true;
        Ok(())
    }
}

pub(super) fn still_on(machines: &[Machine]) -> Vec<NodeId> {
    let node = |it: &Machine| if let Machine::On(node) = it { Some(*node) } else { None };
    machines.iter().filter_map(node).collect()
}

/// Fails if any of the `lost` nodes that the map has yet to remove shows a sign of life.
pub(super) async fn find_machines(
    dialer: &Dialer,
    map: &ClusterMap,
    lost: &BTreeSet<NodeId>,
) -> Result<Vec<Machine>, RecoverError> {
    let seats = lost.iter().filter_map(|&node| map.node(node));
    let seats = seats.filter(|seat| seat.state != NodeState::Removed);
    let checks = Vec::from_iter(seats.map(|seat| find_machine(dialer, map, seat)));
    stream::iter(checks).buffered(FAN_OUT).try_collect().await
}

/// Silence is not death: the node may be paused, or still starting, and would then carry on.
async fn find_machine(
    dialer: &Dialer,
    map: &ClusterMap,
    seat: &NodeInfo,
) -> Result<Machine, RecoverError> {
    let probe = |mut node: Client| async move { node.probe(wire::Empty {}).await };
    // A slow name server must not use up the wait, and so make a frozen node seem switched off.
    let addrs = names::resolve(&seat.addr).await.unwrap_or_default();
    // The node may have run here once, and taken its name elsewhere since.
    let is_local = addrs.iter().any(|addr| UdpSocket::bind((addr.ip(), 0)).is_ok());
    let residence = is_local.then(|| Residence::of(map.cluster(), seat).ok()).flatten();
    let this = residence.filter(Residence::exists).map(Machine::This);
    let (answer, connection) = tokio::join!(
        timeout(SIGN_OF_LIFE_WAIT, call(dialer, &seat.addr, CALL_TIMEOUT, probe)),
        timeout(SIGN_OF_LIFE_WAIT, dialer.connect_by_name(&seat.addr)),
    );
    match (answer.map(|it| it.map(|node| node.allegiance)), connection) {
        (Ok(Ok(Some(Allegiance::Member(of)))), _) if of.cluster == map.cluster().0 => {
            Err(RecoverError::Starting(seat.id))
        }
        (Err(_), Ok(Ok(_))) => Err(RecoverError::Frozen(seat.id)),
        (Ok(Err(_)), Ok(Ok(_))) => Ok(Machine::On(seat.id)),
        (_, Ok(Err(error))) if error.kind() == ErrorKind::ConnectionRefused => {
            Ok(this.unwrap_or(Machine::On(seat.id)))
        }
        // A frozen node's port falls silent once its queue of connections is full.
        (_, Err(_)) if answers_elsewhere(dialer, &addrs).await => Ok(Machine::On(seat.id)),
        _ => Ok(this.unwrap_or(Machine::Gone)),
    }
}

/// Whether the machine at any of `addrs` refuses a connection to [`OTHER_PORT`].
async fn answers_elsewhere(dialer: &Dialer, addrs: &[SocketAddr]) -> bool {
    let knock = |addr: &SocketAddr| {
        timeout(SIGN_OF_LIFE_WAIT, dialer.connect_tcp((addr.ip(), OTHER_PORT).into()))
    };
    let answers = join_all(Vec::from_iter(addrs.iter().map(knock))).await;
    answers
        .into_iter()
        .flatten()
        .any(|it| it.is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused))
}
