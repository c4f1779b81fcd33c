//! The pipeline's search for a leader, for those that call the leader on connections or streams of their own:
//! subscriptions, the feed and backups.
//!
//! There is no other search. Each of them has a small read answered, with all the care that any call takes,
//! and then asks the pipeline where the answer came from.

use std::sync::Arc;

use bytes::Bytes;
use flotilla_types::{Error, NodeId, ShardId, TokenMap};

use crate::client::Command;
use crate::link::Attachment;
use crate::{Client, Routes};

/// Of the nodes that the client has dialled.
#[derive(Default)]
pub(crate) struct Reach {
    /// Those that have been silent for seconds, or have never answered.
    pub out: Vec<NodeId>,
    pub answering: usize,
}

impl Client {
    /// The node that last led `shard`, or should, unless it is known to be out of reach. It asks no node.
    #[doc(hidden)]
    pub async fn likely_leader(&self, shard: ShardId) -> Option<NodeId> {
        self.consult(move |nodes, now| nodes.direct_leader(shard, now)).await?
    }

    /// Waits for a node to answer as `shard`'s leader, and fails as a read does. `None` if the leader
    /// can be reached only through another node.
    #[doc(hidden)]
    pub async fn find_leader(&self, shard: ShardId) -> Result<Option<NodeId>, Error> {
        match self.submit(|caller| Command::Seek(shard, caller)).await {
            // A leader refuses reads as invalid while its shard is being restored.
            Ok(_) | Err(Error::Invalid(_) | Error::Overloaded(_)) => {
                Ok(self.likely_leader(shard).await)
            }
            Err(error) => Err(error),
        }
    }

    /// The latest that any of its calls, subscriptions or feeds has learnt.
    #[doc(hidden)]
    pub fn routes(&self) -> Arc<Routes> {
        self.known.routes()
    }

    /// Takes newer routes from the node at `addr`, if it answers and has any.
    #[doc(hidden)]
    pub async fn refresh_routes(&self, addr: &str) {
        self.known.refresh(addr, None).await;
    }

    /// A way to subscribe at the partition's likely leader, and the latest ranges of tokens.
    pub(crate) async fn attach(
        &self,
        partition: Bytes,
        us: Option<NodeId>,
    ) -> Option<(Attachment, TokenMap)> {
        self.consult(move |nodes, now| {
            let tokens = nodes.routes().tokens().clone();
            Some((nodes.attach(tokens.shard_of(&partition), us, now)?, tokens))
        })
        .await?
    }

    pub(crate) async fn reach(&self) -> Reach {
        self.consult(|nodes, now| nodes.reach(now)).await.unwrap_or_default()
    }
}
