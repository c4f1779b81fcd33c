//! A set of nodes that is quick to add the same few to, as a walk through all of a node's shards does.

use std::collections::BTreeSet;

use flotilla_types::NodeId;

const PLACES: usize = 256;

pub struct NodeSet {
    all: BTreeSet<NodeId>,
    /// The last that was added, of the ids that share each place.
    latest: [Option<NodeId>; PLACES],
}

impl Default for NodeSet {
    fn default() -> NodeSet {
        NodeSet { all: BTreeSet::new(), latest: [None; PLACES] }
    }
}

impl Extend<NodeId> for NodeSet {
    #[inline]
    fn extend<I: IntoIterator<Item = NodeId>>(&mut self, nodes: I) {
        for node in nodes {
            if self.latest[node.0 as usize % PLACES].replace(node) != Some(node) {
                self.all.insert(node);
            }
        }
    }
}

impl From<NodeSet> for BTreeSet<NodeId> {
    fn from(nodes: NodeSet) -> BTreeSet<NodeId> {
        nodes.all
    }
}
