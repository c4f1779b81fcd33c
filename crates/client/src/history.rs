//! Which nodes a client believes: those of one cluster, from one epoch on.
//!
//! Nodes that `recover` gave up on may return and reach only each other. They cannot know, and serve what they
//! had. A client with no name can tell only by their epoch, which is before the survivors'. A client with a name
//! counts only the epochs of nodes that have that name now, since any other may have been recovered by mistake.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use flotilla_proto::metadata;
use flotilla_types::{ClusterId, NodeId};

use crate::Routes;

/// The latest epoch that a client has seen. Clones share it, so one may outlive a client and be given to the next.
#[derive(Clone, Debug, Default)]
pub struct SeenEpoch(Arc<AtomicU32>);

/// Clones share the epoch.
#[derive(Clone, Debug)]
pub struct History {
    cluster: ClusterId,
    epoch: Arc<AtomicU32>,
    is_named: bool,
    /// Whom the calls are for, or 0 for any node.
    node: NodeId,
}

impl History {
    pub fn new(cluster: ClusterId, is_named: bool, SeenEpoch(epoch): SeenEpoch) -> History {
        History { cluster, epoch, is_named, node: NodeId(0) }
    }

    /// For calls that any other node at `node`'s address will refuse. A seed may lead to any.
    pub fn at(&self, node: NodeId, routes: &Routes) -> History {
        let node = if routes.is_advertised(node) { node } else { NodeId(0) };
        History { node, ..self.clone() }
    }

    /// For the epoch in any reply, which does not say the node's name. An error says why the node must not
    /// be believed.
    pub fn admit(&self, epoch: u32) -> Result<(), String> {
        self.judge(epoch, !self.is_named)
    }

    /// The same for routes, which do.
    pub fn admit_routes(&self, routes: &Routes) -> Result<(), String> {
        self.judge(routes.epoch(), !routes.are_renamed())
    }

    fn judge(&self, epoch: u32, counts: bool) -> Result<(), String> {
        match self.epoch.fetch_max(if counts { epoch } else { 0 }, SeqCst) {
            seen if seen > epoch => {
                Err(format!("it is in epoch {epoch}, and this client has seen epoch {seen}"))
            }
            _ => Ok(()),
        }
    }

    /// Makes a call that a node of another cluster, or of an earlier epoch, will refuse.
    pub fn request<T>(&self, message: T) -> tonic::Request<T> {
        let mut request = metadata::pinned(message, self.cluster);
        request.metadata_mut().insert(metadata::EPOCH, self.epoch.load(SeqCst).into());
        request.metadata_mut().insert(metadata::NODE_ID, self.node.0.into());
        request
    }
}
