//! Where the shards are. Routes are hints: stale ones cost a redirect, never a wrong answer.

use std::collections::BTreeMap;
use std::time::Duration;

use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::v1::{RoutesReply, RoutesRequest};
use flotilla_proto::{MAX_MESSAGE_BYTES, ROUTE_WIDTH, metadata};
use flotilla_security::root_cause;
use flotilla_types::{ClusterId, NodeId, ShardId};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tonic::{Code, Status};

use crate::Options;

/// The head start that each address has over the next.
const STAGGER: Duration = Duration::from_millis(50);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Debug, thiserror::Error)]
#[error("cannot reach a cluster at {addrs}: {cause}")]
pub struct ConnectError {
    addrs: String,
    cause: String,
}

#[derive(Clone, Debug)]
pub struct Routes {
    cluster: ClusterId,
    version: u64,
    addrs: BTreeMap<NodeId, String>,
    /// By shard. Padded with node 0.
    replicas: Vec<[NodeId; ROUTE_WIDTH]>,
}

impl Routes {
    /// Asks the nodes at `addrs` until one answers, all refuse our credentials, or time runs out.
    pub async fn discover(
        addrs: &[impl AsRef<str>],
        options: &Options,
    ) -> Result<Routes, ConnectError> {
        let ask = async |addr: &str, pause: Duration| {
            sleep(pause).await;
            let reply = fetch(addr, options, 0).await?;
            Routes::from_whole(reply).ok_or_else(|| Status::internal("its routes are malformed"))
        };
        let attempt =
            |index: usize, pause| async move { (index, ask(addrs[index].as_ref(), pause).await) };
        let mut attempts: FuturesUnordered<_> =
            (0..addrs.len()).map(|index| attempt(index, STAGGER * index as u32)).collect();
        let deadline = Instant::now() + options.timeout;
        let mut cause = "no answer".to_string();
        loop {
            tokio::select! {
                Some((index, result)) = attempts.next() => match result {
                    Ok(routes) => return Ok(routes),
                    Err(why) => {
                        cause = why.message().into();
                        if why.code() != Code::Unauthenticated {
                            attempts.push(attempt(index, RETRY_PAUSE));
                        } else if attempts.is_empty() {
                            break;
                        }
                    }
                },
                () = sleep_until(deadline) => break,
            }
        }
        let addrs = addrs.iter().map(AsRef::as_ref).collect::<Vec<_>>().join(",");
        Err(ConnectError { addrs, cause })
    }

    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn shard_count(&self) -> u32 {
        self.replicas.len() as u32
    }

    pub fn shard_of(&self, partition: &[u8]) -> ShardId {
        ShardId::of(partition, self.shard_count())
    }

    /// The preferred leader, then its successors. Never empty.
    pub fn replicas(&self, shard: ShardId) -> &[NodeId] {
        let padded = &self.replicas[shard.0 as usize];
        &padded[..padded.iter().take_while(|node| node.0 != 0).count().max(1)]
    }

    /// Every node and its address, in order of id.
    pub fn nodes(&self) -> impl ExactSizeIterator<Item = (NodeId, &str)> {
        self.addrs.iter().map(|(&node, addr)| (node, addr.as_str()))
    }

    pub fn addr(&self, node: NodeId) -> Option<&str> {
        self.addrs.get(&node).map(String::as_str)
    }

    fn from_whole(reply: RoutesReply) -> Option<Routes> {
        let shards = reply.replicas.len() / ROUTE_WIDTH;
        let mut routes = Routes {
            cluster: ClusterId(reply.cluster_id),
            version: 0,
            addrs: BTreeMap::new(),
            replicas: vec![Default::default(); shards],
        };
        (shards > 0 && !reply.delta && routes.update(reply)).then_some(routes)
    }

    /// Takes in a reply to a request that named our version. False if it was stale or malformed.
    pub(crate) fn update(&mut self, reply: RoutesReply) -> bool {
        let count = self.shard_count();
        let shards = if reply.delta { reply.changed } else { (0..count).collect() };
        let (triples, rest) = reply.replicas.as_chunks::<ROUTE_WIDTH>();
        let sound = ClusterId(reply.cluster_id) == self.cluster
            && reply.shard_count == count
            && shards.iter().all(|&shard| shard < count)
            && triples.len() == shards.len()
            && rest.is_empty();
        if !sound || reply.version <= self.version {
            return false;
        }
        for (shard, triple) in shards.into_iter().zip(triples) {
            self.replicas[shard as usize] = triple.map(NodeId);
        }
        self.addrs = reply.nodes.into_iter().map(|node| (NodeId(node.id), node.addr)).collect();
        self.version = reply.version;
        true
    }
}

/// Asks one node, once.
pub(crate) async fn fetch(
    addr: &str,
    options: &Options,
    since_version: u64,
) -> Result<RoutesReply, Status> {
    let message = RoutesRequest { since_version };
    let request = match options.cluster {
        Some(cluster) => metadata::pinned(message, cluster),
        None => tonic::Request::new(message),
    };
    let unreachable = |error| Status::unavailable(root_cause(&error));
    let call = async {
        let endpoint = options.endpoint(addr).map_err(unreachable)?;
        let channel = options.dialer.connect(endpoint).await.map_err(unreachable)?;
        let mut store = StoreClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
        // A status with a source was made on our side, and says no more than "transport error".
        let explained = |status: Status| match std::error::Error::source(&status) {
            Some(source) => Status::new(status.code(), root_cause(source)),
            None => status,
        };
        Ok(store.routes(request).await.map_err(explained)?.into_inner())
    };
    timeout(FETCH_TIMEOUT, call).await.unwrap_or_else(|_| Err(Status::unavailable("no answer")))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reply(version: u64, changed: Option<&[u32]>, replicas: &[u32]) -> RoutesReply {
        RoutesReply {
            cluster_id: 7,
            version,
            shard_count: 2,
            nodes: Vec::new(),
            delta: changed.is_some(),
            changed: changed.unwrap_or_default().into(),
            replicas: replicas.into(),
        }
    }

    #[test]
    fn a_delta_changes_only_its_shards_and_a_bad_one_nothing() {
        let mut routes = Routes::from_whole(reply(1, None, &[1, 2, 3, 2, 3, 1])).unwrap();
        assert!(routes.update(reply(3, Some(&[1]), &[4, 5, 0])));

        assert!(!routes.update(reply(2, Some(&[0]), &[9, 9, 9])), "stale");
        assert!(!routes.update(reply(4, Some(&[2]), &[9, 9, 9])), "no such shard");
        assert!(!routes.update(reply(4, None, &[9, 9, 9])), "too short");
        assert!(!routes.update(RoutesReply { cluster_id: 8, ..reply(4, Some(&[0]), &[9, 9, 9]) }));

        assert_eq!(routes.replicas(ShardId(0)), [1, 2, 3].map(NodeId));
        assert_eq!(routes.replicas(ShardId(1)), [4, 5].map(NodeId));
    }
}
