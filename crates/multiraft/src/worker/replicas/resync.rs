//! The walk that writes a worker's part of a resync's list, for all the peers that are owed one.

use flotilla_types::NodeId;

use super::{NO_EVENT, Replicas, for_each_prefetched};
use crate::replica::env::{Env, Review};
use crate::replica::{Need, Outcome};

#[derive(Default)]
pub struct Resync {
    /// Whom the walk under way is for, and the place in the table that it has reached.
    peers: Vec<NodeId>,
    place: usize,
    /// Those that have asked since it began. They share the next.
    later: Vec<NodeId>,
}

impl Resync {
    pub fn is_due(&self) -> bool {
        !self.peers.is_empty() || !self.later.is_empty()
    }
}

impl Replicas {
    pub fn owe_resync(&mut self, peer: NodeId) {
        if !self.resync.later.contains(&peer) {
            self.resync.later.push(peer);
        }
    }

    /// Only so many items in a turn, since each may cost the peer a visit.
    pub(super) fn continue_resync(&mut self, env: &Env) {
        let Resync { peers, place, later } = &mut self.resync;
        if peers.is_empty() {
            (*peers, *place) = (std::mem::take(later), 0);
        }
        if peers.is_empty() {
            return;
        }
        let peers = std::mem::take(peers);
        let mut rest = self.seats.from(*place);
        let share = rest.by_ref().take(env.config.review_stride);
        let mut shards = Vec::from_iter(share.map(|(_, seat)| seat.replica.shard()));
        let next = rest.next().map(|(place, _)| place);
        drop(rest);
        let (need, mut askers) = (|&shard: &_| (shard, Need::Ask), Vec::new());
        for_each_prefetched(self, env, &mut shards, need, |replicas, shard| {
            replicas.fast(shard, env, |replica, out| {
                askers.extend(replica.resync(&peers, env, out).then_some((shard, NO_EVENT)));
                Outcome::Done
            });
        });
        self.visits.append(&mut askers);
        self.make_visits(&Env { review: Some(&Review::default()), ..*env });
        if let Some(place) = next {
            (self.resync.peers, self.resync.place) = (peers, place);
        }
    }
}
