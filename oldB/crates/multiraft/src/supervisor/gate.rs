//! Where the witness's [`Gate`](flotilla_witness::Gate) meets the host.
//!
//! Every link's input passes through here first. A session begins for the rest of the host only
//! once its peer is admitted, so a disk that a peer can convict never says a word of Raft to it.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use flotilla_types::codec::Malformed;
use flotilla_types::{BatchNo, Incarnation, Moment, NodeId};

use super::Supervisor;
use crate::worker::Worker;
use crate::worker::lane::Lane;
use crate::{Channel, Frame, Output, Suspicion};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Whether this node has taken its place in every group, since it started.
#[derive(Clone, Copy)]
pub enum Healing {
    Rejoining { count_at: Moment },
    Underway { check_at: Moment },
    Syncing { through: BatchNo },
    Done,
}

impl Supervisor {
    pub(super) fn on_link_up(
        &mut self,
        worker: &mut Worker,
        peer: NodeId,
        incarnation: Incarnation,
    ) {
        self.end_session(worker, peer);
        self.gate.link_up(peer, incarnation);
    }

    pub(super) fn on_link_down(&mut self, worker: &mut Worker, peer: NodeId) {
        self.end_session(worker, peer);
        self.gate.check.link_down(peer);
    }

    pub(super) fn on_stamped_frame(
        &mut self,
        worker: &mut Worker,
        peer: NodeId,
        frame: Bytes,
    ) -> Result<(), Malformed> {
        match self.gate.receive(self.vitals.now.moment, peer, frame)? {
            Some(payload) => self.on_live_frame(worker, peer, &payload),
            None => {
                self.admit_peers(worker);
                Ok(())
            }
        }
    }

    /// Returns false if the disk is convicted, and the host must do nothing more.
    pub(super) fn tend_gate(&mut self, worker: &mut Worker, out: &mut Output) -> bool {
        self.gate.poll(self.vitals.now.moment, |peer, frame| {
            out.frames.push(Frame {
                peer,
                channel: Channel::Live,
                parts: vec![frame],
                can_wait: false,
            });
        });
        self.admit_peers(worker);
        self.needs_review |= self.gate.take_opened();
        out.convicted = self.gate.check.conviction();
        out.convicted.is_none()
    }

    /// A copy from when the cluster had one node names no neighbour, and may show no sign of being
    /// one. So at any restart, nodes that have joined since are given the gate's whole time to dial in.
    pub(super) fn await_witnesses(&mut self, neighbours: &[NodeId]) {
        let has_no_sign = self.suspicion != Some(Suspicion::Restored);
        if !neighbours.is_empty() || has_no_sign && !self.gate.check.is_restart() {
            self.gate.check.await_neighbours(neighbours.iter().copied());
        }
    }

    /// An operator says that the disk was not rolled back. It is no use if the node knows better.
    pub(super) fn on_vouch(&mut self) {
        if self.suspicion.take_if(|it| *it == Suspicion::Unproved).is_some() {
            self.needs_review = true;
        }
    }

    fn admit_peers(&mut self, worker: &mut Worker) {
        while let Some((peer, incarnation)) = self.gate.admit_next() {
            self.begin_session(worker, peer, incarnation);
        }
    }

    /// Call once the turn's batch has been issued.
    pub(super) fn check_healing(&mut self, worker: &Worker, out: &mut Output) {
        let now = self.vitals.now.moment;
        let is_rejoining = || worker.lanes.iter().any(|lane| lane.out.counters.rejoining > 0);
        self.healing = match self.healing {
            Healing::Rejoining { .. } if !is_rejoining() => {
                self.awaited.clear();
                Healing::Underway { check_at: now }
            }
            Healing::Rejoining { count_at } if count_at <= now => {
                self.count_awaited(worker);
                Healing::Rejoining { count_at: now + CHECK_INTERVAL }
            }
            Healing::Underway { .. } if is_rejoining() => {
                Healing::Rejoining { count_at: now + self.config.suspect_after }
            }
            Healing::Underway { check_at } if check_at <= now && self.is_whole(worker) => {
                self.suspicion = None;
                Healing::Syncing { through: self.syncs.issued }
            }
            Healing::Underway { check_at } if check_at <= now => {
                Healing::Underway { check_at: now + CHECK_INTERVAL }
            }
            Healing::Syncing { through } if through <= self.syncs.synced => {
                out.healed = true;
                Healing::Done
            }
            healing => healing,
        };
        let is_syncing = matches!(self.healing, Healing::Syncing { .. });
        if self.suspicion.is_none() && !is_syncing {
            out.confirmed |= std::mem::take(&mut self.is_unproved);
        }
    }

    fn count_awaited(&mut self, worker: &Worker) {
        let (env, mut awaited) = (self.env(), BTreeMap::new());
        for (_, replica) in worker.lanes.iter().flat_map(Lane::replicas) {
            replica.awaited_peers(&env).for_each(|peer| *awaited.entry(peer).or_default() += 1);
        }
        self.awaited = awaited;
    }

    /// Whether no group can need anything from this node that it does not hold, once none is being rejoined.
    fn is_whole(&self, worker: &Worker) -> bool {
        let Some(map) = self.map.as_deref() else { return false };
        let me = self.me.node;
        let is_seated = |shard| worker.replica(shard).is_some_and(|it| it.is_seated());
        self.gate.check.is_open()
            && self.peers().iter().all(|peer| peer.map_version <= map.version())
            && self.counters(worker).quarantined == 0
            && map.shards_on(me).all(is_seated)
            && map
                .moving()
                .all(|shard| !map.previous_replicas(shard).contains(&me) || is_seated(shard))
    }
}
