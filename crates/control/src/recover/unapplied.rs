//! Saves the writes that a rescue would drop, though a surviving disk holds them.
//!
//! They follow entries that no disk has, so their guards, counters and positions could come out otherwise
//! than was acknowledged. Only the application can say which of them to make again.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use flotilla_multiraft::Remnant;
use flotilla_placement::ClusterMap;
use flotilla_types::{NodeId, ShardId};
use tokio::time::{Instant, sleep};
use tonic::{Code, Status};

use super::{CALL_TIMEOUT, RETRY_PAUSE, Recovery, Rescue, addr, find_replicas};
use crate::dial::{Client, call};
use crate::survey::Survey;
use crate::{names, wire};

/// Entries of one shard that one node holds.
pub struct Unapplied {
    pub shard: ShardId,
    pub node: NodeId,
    /// By index. One is empty if its entry is no command.
    pub commands: BTreeMap<u64, Bytes>,
    /// Later entries may have been acknowledged too.
    pub committed: u64,
}

pub trait Keeper: Debug + Send + Sync {
    /// Is given each log's entries in order, and returns once they are durable.
    fn keep(&self, entries: Unapplied) -> io::Result<()>;
}

/// For each shard, a node whose entries could not be saved, and why.
pub(super) type Unsaved = BTreeMap<ShardId, (NodeId, String)>;

impl Recovery {
    /// Call once the survivors have borrowed all that they can.
    pub(super) async fn save_unapplied(
        &self,
        map: &ClusterMap,
        rescues: &[&Rescue],
        patience: Duration,
    ) -> Result<Unsaved, Status> {
        let short = |it: &&Rescue| Some((it.shard, it.node, it.survivor?.passed_over?));
        let rescues =
            Vec::from_iter(rescues.iter().copied().filter(|it| it.shard != ShardId::DIRECTORY));
        let (short, mut unsaved) =
            (Vec::from_iter(rescues.iter().filter_map(short)), Unsaved::new());
        let may_drop_any = !short.is_empty() || !rescues.is_empty() && !self.unreadable.is_empty();
        let Some(keeper) = self.keeper.as_deref().filter(|_| may_drop_any) else {
            return Ok(unsaved);
        };
        let survey = Survey::take(&self.dialer, map).await;
        let shards = rescues.iter().map(|it| it.shard).collect();
        let (remains, _) = find_replicas(&self.dialer, map, &survey, shards).await?;
        for (shard, node, passed_over) in short {
            let remains = &remains[&shard];
            let (Some(survivor), Some(_)) = (remains.on(node), remains.on(passed_over)) else {
                unsaved.insert(shard, (passed_over, "a node did not answer".into()));
                continue;
            };
            let after = survivor.committed.min(survivor.last_usable().1);
            for holder in &remains.0 {
                if holder.last() > survivor.last_usable()
                    && let Err(why) = self.save(keeper, map, (shard, holder), after, patience).await
                {
                    unsaved.insert(shard, (holder.node, why));
                }
            }
        }
        for &node in &self.unreadable {
            let saved = self.save_set_aside(keeper, (map, node), &rescues, &remains, patience);
            if let Err(why) = saved.await {
                unsaved.extend(rescues.iter().map(|it| (it.shard, (node, why.clone()))));
            }
        }
        Ok(unsaved)
    }

    async fn save(
        &self,
        keeper: &dyn Keeper,
        map: &ClusterMap,
        (shard, &Remnant { node, committed, .. }): (ShardId, &Remnant),
        mut index: u64,
        patience: Duration,
    ) -> Result<(), String> {
        let mut advanced_at = Instant::now();
        loop {
            let request = names::to_node(wire::EntriesAfter { shard: shard.0, index }, map, node);
            let read = |mut node: Client| async move { node.read_entries(request).await };
            match call(&self.dialer, addr(map, node), CALL_TIMEOUT, read).await {
                Ok(entries) => {
                    let commands = BTreeMap::from_iter(entries.commands);
                    let Some((&last, _)) = commands.last_key_value() else { return Ok(()) };
                    let committed = if entries.are_unproven { 0 } else { committed };
                    let kept = keeper.keep(Unapplied { shard, node, commands, committed });
                    kept.map_err(|error| error.to_string())?;
                    (index, advanced_at) = (last, Instant::now());
                }
                Err(it) if it.code() == Code::Unavailable && advanced_at.elapsed() < patience => {
                    sleep(RETRY_PAUSE).await
                }
                Err(status) => return Err(in_words(status)),
            }
        }
    }
}

pub(super) fn in_words(status: Status) -> String {
    match status.code() {
        Code::Unimplemented => "it needs an upgrade".into(),
        _ => status.message().into(),
    }
}
