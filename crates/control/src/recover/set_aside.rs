//! Saves the writes that follow the damage in a surviving node's WAL. No replica has them, only the files that the node
//! has set aside.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use flotilla_disk::Disk;
use flotilla_multiraft::{Remains, Stranded, read_stranded};
use flotilla_placement::ClusterMap;
use flotilla_types::{Incarnation, NodeId, ShardId};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tonic::Status;

use super::unapplied::in_words;
use super::{CALL_TIMEOUT, Keeper, Recovery, Rescue, Unapplied, addr};
use crate::dial::{Client, call};
use crate::wire::set_aside_request::LogEnd;
use crate::{names, wire};

pub(crate) type SetAsideParts = BoxStream<'static, Result<wire::SetAsidePart, Status>>;

/// The node's side. It reads no faster than the caller saves.
pub(crate) fn read_set_aside(disk: Arc<dyn Disk>, request: wire::SetAsideRequest) -> SetAsideParts {
    let (sender, mut parts) = mpsc::channel(1);
    tokio::task::spawn_blocking(move || {
        let owners = Vec::from_iter(request.owners.into_iter().map(Incarnation));
        let after =
            request.after.iter().map(|(&shard, end)| (ShardId(shard), (end.term, end.index)));
        let to_wire = |(shard, Stranded { entries, committed }): (ShardId, _)| {
            let commands = entries.into_iter().map(|(index, (_, command))| (index, command));
            (shard.0, wire::set_aside_part::Shard { commands: commands.collect(), committed })
        };
        let read = read_stranded(&*disk, &owners, &after.collect(), |part| {
            let shards = part.into_iter().map(to_wire).collect();
            _ = sender.blocking_send(Ok(wire::SetAsidePart { shards }));
        });
        if let Err(error) = read {
            _ = sender.blocking_send(Err(Status::data_loss(error.to_string())));
        }
    });
    stream::poll_fn(move |context| parts.poll_recv(context)).boxed()
}

impl Recovery {
    /// Saves what `node` has beyond the survivors' logs, and beyond its own replicas, which are asked separately.
    pub(super) async fn save_set_aside(
        &self,
        keeper: &dyn Keeper,
        (map, node): (&ClusterMap, NodeId),
        rescues: &[&Rescue],
        remains: &BTreeMap<ShardId, Remains>,
        patience: Duration,
    ) -> Result<(), String> {
        let end_of = |rescue: &&Rescue| {
            let on = |node| remains[&rescue.shard].on(node);
            let kept = rescue.survivor.and(on(rescue.node)).map(|it| it.last_usable());
            let (term, index) = kept.max(on(node).map(|it| it.last())).unwrap_or_default();
            (rescue.shard.0, LogEnd { term, index })
        };
        let members = remains.values().flat_map(|it| &it.0).flat_map(|it| &it.membership.members);
        let seats = map.nodes().iter().map(|it| it.incarnation.0);
        let owners = BTreeSet::from_iter(members.map(|it| it.incarnation.0).chain(seats));
        let request = wire::SetAsideRequest {
            after: rescues.iter().map(end_of).collect(),
            owners: owners.into_iter().collect(),
        };
        let request = names::to_node(request, map, node);
        let read = |mut node: Client| async move { node.read_set_aside(request).await };
        let parts = call(&self.dialer, addr(map, node), CALL_TIMEOUT, read).await;
        let mut parts = parts.map_err(in_words)?;
        loop {
            let part =
                timeout(patience, parts.message()).await.or(Err("it did not answer in time"));
            let Some(part) = part?.map_err(in_words)? else { return Ok(()) };
            for (shard, wire::set_aside_part::Shard { commands, committed }) in part.shards {
                let (shard, commands) = (ShardId(shard), BTreeMap::from_iter(commands));
                let kept = keeper.keep(Unapplied { shard, node, commands, committed });
                kept.map_err(|error| error.to_string())?;
            }
        }
    }
}
