//! A status is one node's view, in which whatever it cannot reach is down. So before an operator is told
//! that nodes are down, those are asked too.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use flotilla_proto::v1::admin_client::AdminClient;
use flotilla_proto::v1::{ClusterStatus, NodeStatus, StatusRequest};
use flotilla_security::Dialer;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::IteratorRandom;

use crate::dial::with_channel;
use crate::survey;

/// Of the operator's addresses, and again of the nodes that seem down. Each surveys the whole cluster.
const SECOND_OPINIONS: usize = 4;
/// Beyond what the survey itself may take.
const SLACK: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, serde::Serialize)]
pub struct Outlook {
    /// The view in which most is serving.
    #[serde(flatten)]
    pub status: ClusterStatus,
    /// Nodes that are down in that view, and yet answered this command.
    pub cut_off: Vec<u32>,
}

impl Outlook {
    /// `first` came from one of `addrs`.
    pub async fn widen(
        first: ClusterStatus,
        dialer: &Dialer,
        addrs: &[String],
        deadline: Instant,
    ) -> Outlook {
        let missed = down(&first).map(|node| node.addr.clone());
        let mut others = BTreeSet::from_iter(missed.sample(&mut rand::rng(), SECOND_OPINIONS));
        if !others.is_empty() {
            others.extend(addrs.iter().cloned().sample(&mut rand::rng(), SECOND_OPINIONS));
        }
        // A node finishes one survey before it begins the next.
        let patience = 2 * survey::patience(first.nodes.len()) + SLACK;
        let patience = patience.min(deadline.saturating_duration_since(Instant::now()));
        let ask = async |addr: String| {
            let status =
                |channel| async { AdminClient::new(channel).status(StatusRequest {}).await };
            (with_channel(dialer, &addr, patience, status).await, addr)
        };
        let mut answers: FuturesUnordered<_> = others.into_iter().map(ask).collect();
        let rank = |it: &ClusterStatus| (it.leaderless, down(it).count(), Reverse(it.map_version));
        let (mut status, mut running) = (first, BTreeSet::new());
        while let Some((answer, addr)) = answers.next().await {
            let Some(view) =
                answer.ok().filter(|it| (&it.cluster, &it.name) == (&status.cluster, &status.name))
            else {
                continue;
            };
            // A node that is still starting is down in its own view too.
            running.extend(view.nodes.iter().any(|it| it.up && it.addr == addr).then_some(addr));
            status = std::cmp::min_by_key(status, view, rank);
        }
        let cut_off = down(&status).filter(|it| running.contains(&it.addr)).map(|it| it.id);
        Outlook { cut_off: cut_off.collect(), status }
    }
}

fn down(status: &ClusterStatus) -> impl Iterator<Item = &NodeStatus> {
    status.nodes.iter().filter(|node| !node.up)
}
