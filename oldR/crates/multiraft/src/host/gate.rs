//! Where the witness's [`Gate`](flotilla_witness::Gate) meets the host.
//!
//! Every link's input passes through here first. A session begins for the rest of the host only
//! once its peer is admitted, so a disk that a peer can convict never says a word of Raft to it.

use std::time::Duration;

use bytes::Bytes;
use flotilla_types::codec::Malformed;
use flotilla_types::{BatchNo, Life, Moment, NodeId};

use super::Host;
use crate::format::lane_of;
use crate::{Channel, Frame, Output, Suspicion};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Whether this node has taken its place in every group, since it started.
#[derive(Clone, Copy)]
pub enum Healing {
    Underway { check_at: Moment },
    Syncing { through: BatchNo },
    Done,
}

impl Host {
    pub(super) fn on_link_up(&mut self, peer: NodeId, life: Life) {
        self.end_session(peer);
        self.gate.link_up(peer, life);
    }

    pub(super) fn on_link_down(&mut self, peer: NodeId) {
        self.end_session(peer);
        self.gate.check.link_down(peer);
    }

    pub(super) fn on_stamped_frame(&mut self, peer: NodeId, frame: Bytes) -> Result<(), Malformed> {
        match self.gate.receive(self.vitals.now.moment, peer, frame)? {
            Some(payload) => self.on_live_frame(peer, &payload),
            None => {
                self.admit_peers();
                Ok(())
            }
        }
    }

    /// Returns false if the disk is convicted, and the host must do nothing more.
    pub(super) fn tend_gate(&mut self, out: &mut Output) -> bool {
        self.gate.poll(self.vitals.now.moment, |peer, frame| {
            out.frames.push(Frame {
                peer,
                channel: Channel::Live,
                parts: vec![frame],
                can_wait: false,
            });
        });
        self.admit_peers();
        self.needs_review |= self.gate.take_opened();
        out.convicted = self.gate.check.conviction();
        out.convicted.is_none()
    }

    /// A copy from when the cluster had one node names no neighbour, and may show no sign of being
    /// one. So at any restart, nodes that have joined since are given the gate's whole time to dial in.
    pub(super) fn await_witnesses(&mut self, neighbours: &[NodeId]) {
        let has_no_sign = self.suspicion.is_none_or(|it| it == Suspicion::Policy);
        if !neighbours.is_empty() || has_no_sign && !self.gate.check.is_restart() {
            self.gate.check.await_neighbours(neighbours.iter().copied());
        }
    }

    fn admit_peers(&mut self) {
        while let Some((peer, life)) = self.gate.check.admit_next() {
            self.begin_session(peer, life);
        }
    }

    /// Call once the turn's batch has been issued.
    pub(super) fn check_healing(&mut self, out: &mut Output) {
        let now = self.vitals.now.moment;
        self.healing = match self.healing {
            Healing::Underway { check_at } if check_at <= now && self.is_whole() => {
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
    }

    /// Whether no group can need anything from this node that it does not hold.
    fn is_whole(&self) -> bool {
        let Some(map) = self.map.as_deref() else { return false };
        let me = self.me.node;
        let is_seated =
            |shard| self.lanes[lane_of(shard)].replica(shard).is_some_and(|it| it.is_seated());
        self.gate.check.is_open()
            && self.peers().iter().all(|peer| peer.map_version <= map.version())
            && self.counters().rejoining == 0
            && self.counters().quarantined == 0
            && map.shards_on(me).all(is_seated)
            && map
                .moving()
                .all(|shard| !map.previous_replicas(shard).contains(&me) || is_seated(shard))
    }
}
