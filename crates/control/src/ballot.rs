//! Puts the runs of `recover` in one order, with no clock.
//!
//! A run takes a ballot above all that the nodes know of. Each node promises it durably, and from then on
//! refuses that ballot to others, and the orders of every earlier run. Only then does the run look at the
//! replicas, so nothing that another run does can make its plan stale.
//!
//! The ballot is also the version at which a recovered directory goes on, and it carries the [name](crate::names)
//! that the run will give the history. Every node that is not declared lost must promise it, so two runs can miss
//! each other only if each gives up all the other's nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use flotilla_disk::{Disk, read_checked, write_atomic};
use flotilla_placement::{ClusterMap, leap_past};
use flotilla_security::Dialer;
use flotilla_types::{Epoch, HistoryName, MaxAgeRules, NodeId};
use futures::{StreamExt, stream};
use tokio::sync::{Mutex, OwnedMutexGuard};
use tonic::{Code, Status};

use crate::control::Shared;
use crate::dial::{FAN_OUT, call};
use crate::{LocalNode, blocking, names, wire};

/// A small file that holds the ballot, as a little-endian u64.
const FILE: &str = "recovery";
const CALL_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) const TOO_OLD_TO_RECOVER: &str = "this `recover` is of release 0.3, and gives no name. Run that of the release which this node runs";

/// A node's side. The lock is held while it promises, and while it obeys an order.
#[derive(Default)]
pub(crate) struct Promised(Arc<Mutex<()>>);

impl Promised {
    /// Returns the highest ballot that has been promised, which is `ballot` unless that is 0.
    /// `also` is what else it promises with the ballot.
    async fn raise(
        &self,
        disk: Arc<dyn Disk>,
        ballot: u64,
        also: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> Result<u64, Status> {
        let turn = self.0.clone().lock_owned().await;
        blocking(move || {
            let (_turn, promised) = (turn, load(&*disk)?);
            if ballot == 0 {
                return Ok(promised);
            }
            if ballot <= promised {
                return Err(outbid());
            }
            write_atomic(&*disk, FILE, &ballot.to_le_bytes())?;
            also()?;
            Ok(ballot)
        })
        .await
    }

    /// No later run is promised anything until the guard is dropped.
    pub async fn admit(
        &self,
        disk: Arc<dyn Disk>,
        ballot: u64,
    ) -> Result<OwnedMutexGuard<()>, Status> {
        let turn = self.0.clone().lock_owned().await;
        if ballot < blocking(move || load(&*disk)).await? { Err(outbid()) } else { Ok(turn) }
    }
}

/// A damaged file has forgotten, as an emptied disk has. The other nodes remember.
fn load(disk: &dyn Disk) -> io::Result<u64> {
    match read_checked(disk, FILE) {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(0),
        file => Ok(file?.and_then(|bytes| bytes.try_into().ok()).map_or(0, u64::from_le_bytes)),
    }
}

pub(crate) fn outbid() -> Status {
    Status::failed_precondition("another run of `recover` has taken over; let that one finish")
}

/// `None` until the host has recovered.
pub(crate) async fn promise<L: LocalNode>(
    node: &Shared<L>,
    wire::RecoveryBallot { ballot, name }: wire::RecoveryBallot,
) -> Result<Option<wire::RecoveryPromise>, Status> {
    let (seat, name) = (node.seat.clone(), name.parse().ok());
    if ballot != 0 && name.is_none() {
        return Err(Status::failed_precondition(TOO_OLD_TO_RECOVER));
    }
    let promise_name = move || seat.promise_names(name.as_slice());
    let promised = node.promised.raise(node.seat.disk(), ballot, promise_name).await?;
    let Some(report) = node.local.report().await else { return Ok(None) };
    let (list, map) = (node.local.newest_max_ages().await.unwrap_or_default(), node.member().map);
    Ok(Some(wire::RecoveryPromise {
        highest_version: promised.max(map.version()).max(list.version),
        epoch: report.latest_epoch.max(map.epoch()).0.into(),
        max_ages_version: list.version,
        max_ages: list.rules.into_iter().map(Into::into).collect(),
    }))
}

/// A run's side: who has answered, and the latest that any of them knows.
#[derive(Debug, Default)]
pub(crate) struct Ballot {
    /// 0 if the nodes were only asked.
    pub number: u64,
    /// `None` likewise.
    pub name: Option<HistoryName>,
    pub nodes: BTreeSet<NodeId>,
    pub epoch: Epoch,
    pub max_ages: MaxAgeRules,
    highest_version: u64,
}

impl Ballot {
    /// Changes nothing.
    pub async fn ask(
        dialer: &Dialer,
        map: &ClusterMap,
        nodes: &BTreeSet<NodeId>,
    ) -> Result<Ballot, Status> {
        Ballot::gather(dialer, map, nodes, 0, None).await
    }

    /// Has the nodes that answered promise a ballot above all that they knew, and a new name.
    pub async fn outbid(&self, dialer: &Dialer, map: &ClusterMap) -> Result<Ballot, Status> {
        Ballot::gather(
            dialer,
            map,
            &self.nodes,
            leap_past(self.highest_version),
            Some(names::draw()),
        )
        .await
    }

    async fn gather(
        dialer: &Dialer,
        map: &ClusterMap,
        nodes: &BTreeSet<NodeId>,
        number: u64,
        name: Option<HistoryName>,
    ) -> Result<Ballot, Status> {
        let asks = stream::iter(nodes.iter().filter_map(|&id| map.node(id))).map(|seat| {
            let request = names::to_node(
                wire::RecoveryBallot { ballot: number, name: HistoryName::to_field(name) },
                map,
                seat.id,
            );
            let ask = call(dialer, &seat.addr, CALL_TIMEOUT, |mut node| async move {
                node.promise_recovery(request).await
            });
            async move { (seat.id, ask.await) }
        });
        let answers: BTreeMap<_, _> = asks.buffer_unordered(FAN_OUT).collect().await;
        let mut ballot = Ballot { number, name, ..Ballot::default() };
        for (node, answer) in answers {
            match answer {
                Ok(promise) => ballot.add(node, promise),
                Err(status) if status.code() == Code::FailedPrecondition => return Err(status),
                Err(status) => tracing::warn!("node {node} counts as down: {}", status.message()),
            }
        }
        Ok(ballot)
    }

    fn add(&mut self, node: NodeId, promise: wire::RecoveryPromise) {
        self.nodes.insert(node);
        self.highest_version = self.highest_version.max(promise.highest_version);
        self.epoch = self.epoch.max(promise.epoch.try_into().unwrap_or(Epoch(u16::MAX)));
        if promise.max_ages_version > self.max_ages.version {
            let rules = promise.max_ages.into_iter().map(Into::into).collect();
            self.max_ages = MaxAgeRules { version: promise.max_ages_version, rules };
        }
    }
}

#[cfg(test)]
mod tests {
    use flotilla_disk::SimDisk;

    use super::*;

    #[tokio::test]
    async fn a_ballot_is_promised_once_and_shuts_out_earlier_runs_even_after_a_power_cut() {
        let disk = Arc::new(SimDisk::new(1));
        assert_eq!(Promised::default().raise(disk.clone(), 7, || Ok(())).await.unwrap(), 7);
        disk.power_loss();
        let promised = Promised::default();
        assert_eq!(promised.raise(disk.clone(), 0, || Ok(())).await.unwrap(), 7);
        assert!(promised.raise(disk.clone(), 7, || Ok(())).await.is_err());
        assert!(promised.admit(disk.clone(), 6).await.is_err());
        assert!(promised.admit(disk.clone(), 7).await.is_ok());
    }
}
