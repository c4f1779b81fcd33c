//! The multi-appends of one firing, while they are being encoded.
//!
//! Appends that go to the same workers of the same nodes share one. So no node is sent an append
//! that is not for it, and a follower that lags costs its link nothing.

use bytes::Bytes;
use flotilla_types::NodeId;
use smallvec::SmallVec;

use crate::format::multi_append::{Recipient, SharedAppend};
use crate::format::parts::share;
use crate::replica::Sent;
use crate::supervisor::peers::Peers;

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
}

impl Drafts {
    #[inline]
    pub fn add(&mut self, append: &SharedAppend, peers: &Peers) {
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
        draft.sent.extend(append.recipients.iter().map(|&to| Sent::of(&append.to(to))));
    }

    /// Calls `take` with each multi-append. Only these keep their buffers for the next firing.
    pub fn finish(&mut self, mut take: impl FnMut(Bytes, &Draft)) {
        self.0.retain(|draft| !draft.bytes.is_empty());
        for draft in &mut self.0 {
            take(share(&mut draft.bytes), draft);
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
