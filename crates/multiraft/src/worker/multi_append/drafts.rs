//! The multi-appends of one firing, while they are being encoded.
//!
//! Appends that go to the same workers of the same nodes share one. So no node is sent an append
//! that is not for it, and a follower that lags costs its link nothing.

use bytes::Bytes;
use flotilla_types::NodeId;
use smallvec::SmallVec;

use crate::format::multi_append::{Recipient, SharedAppend};
use crate::format::parts::share;
use crate::peers::Peers;
use crate::replica::Sent;

/// A worker of a peer.
pub type Destination = (NodeId, u8);

/// There are about as many as the node has copysets.
#[derive(Default)]
pub struct Drafts(Vec<Draft>);

#[derive(Default)]
pub struct Draft {
    destinations: SmallVec<[Destination; 4]>,
    bytes: Vec<u8>,
    /// For each append, one for each destination.
    sent: Vec<Sent>,
    /// Of the entries of large appends.
    pub large_bytes: usize,
}

impl Drafts {
    #[inline]
    pub fn add(&mut self, append: &SharedAppend, peers: &Peers, large_append_bytes: usize) {
        let destination =
            |to: &Recipient| (to.id.node, peers.workers_of(to.id.node).owner(append.shard) as u8);
        let destinations = SmallVec::from_iter(append.recipients.iter().map(destination));
        let place =
            self.0.iter().position(|it| it.destinations[..] == destinations[..]).unwrap_or_else(
                || {
                    self.0.push(Draft { destinations, ..Draft::default() });
                    self.0.len() - 1
                },
            );
        let draft = &mut self.0[place];
        append.encode(&mut draft.bytes);
        if append.entries.byte_len() >= large_append_bytes {
            draft.large_bytes += append.entries.byte_len();
        }
        draft.sent.extend(append.recipients.iter().map(|&to| Sent::of(&append.to(to))));
    }

    /// Calls `take` with each multi-append. Only these keep their buffers for the next firing.
    pub fn finish(&mut self, mut take: impl FnMut(Bytes, &Draft)) {
        self.0.retain(|draft| !draft.bytes.is_empty());
        for draft in &mut self.0 {
            take(share(&mut draft.bytes), draft);
            draft.large_bytes = 0;
            draft.sent.clear();
            draft.sent.shrink_to(4096);
        }
    }
}

impl Draft {
    /// Each with what its acknowledgement would stand for, in the order of the appends.
    pub fn destinations(&self) -> impl Iterator<Item = (Destination, impl Iterator<Item = Sent>)> {
        let sent_to = |place| self.sent[place..].iter().step_by(self.destinations.len()).copied();
        self.destinations.iter().copied().zip((0..self.destinations.len()).map(sent_to))
    }
}

#[cfg(test)]
mod tests {
    use flotilla_types::ShardId;

    use super::*;
    use crate::format::run::Run;
    use crate::raft_types::membership::ReplicaId;
    use crate::raft_types::numbers::Term;

    #[test]
    fn a_node_is_sent_and_acknowledges_only_the_appends_that_name_it() {
        let mut drafts = Drafts::default();
        // Shard 1's replica on node 3 lags.
        for (shard, nodes) in [(0, &[2, 3][..]), (1, &[2]), (2, &[2, 3])] {
            let recipient = |&node: &u32| Recipient {
                id: ReplicaId { node: NodeId(node), serial: 10 * shard + node },
                marked: true,
            };
            let recipients = &Vec::from_iter(nodes.iter().map(recipient));
            let (previous, commit, replicated) = Default::default();
            let (shard, term, entries) = (ShardId(shard), Term::FIRST, Run::default());
            let append = SharedAppend {
                shard,
                leader_serial: 1,
                term,
                recipients,
                previous,
                commit,
                replicated,
                entries,
            };
            drafts.add(&append, &Peers::default(), usize::MAX);
        }
        let mut lists = Vec::new();
        drafts.finish(|_, draft| {
            for ((node, _), sent) in draft.destinations() {
                lists.push((node.0, Vec::from_iter(sent.map(|it| it.address.follower_serial))));
            }
        });
        assert_eq!(lists, [(2, vec![2, 22]), (3, vec![3, 23]), (2, vec![12])]);
    }
}
