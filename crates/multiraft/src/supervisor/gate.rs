//! Where the witness's [`Gate`](flotilla_witness::Gate) meets the host.
//!
//! Every link's input passes through here first. A session begins for the rest of the host only
//! once its peer is admitted, so a disk that a peer can convict never says a word of Raft to it.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use flotilla_placement::ClusterMap;
use flotilla_types::codec::Malformed;
use flotilla_types::{BatchNo, Incarnation, Moment, NodeId};

use super::Supervisor;
use crate::{Channel, Frame, Output, Suspicion, Worker, WorkerSet};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// A vouch has replicas record what they must not forget. Until that is synced, a restart must not prove the disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Vouch {
    Spreading,
    /// In this batch or an earlier one.
    Recorded(BatchNo),
}

/// Whether this node has taken its place in every group, since it started.
#[derive(Clone, Copy)]
pub enum Healing {
    Rejoining {
        count_at: Moment,
        uncounted: WorkerSet,
    },
    Underway {
        check_at: Moment,
    },
    /// The other workers have every replica that this map wants of them.
    Checking {
        map_version: u64,
        unchecked: WorkerSet,
    },
    Syncing {
        through: BatchNo,
    },
    Done,
}

impl Supervisor {
    pub(super) fn on_link_up(&mut self, peer: NodeId, incarnation: Incarnation) {
        self.end_session(peer);
        self.gate.link_up(peer, incarnation);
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
        let now = if self.does_gate_count_time() { self.vitals.now.moment } else { Moment(0) };
        self.gate.poll(now, |peer, frame| {
            out.frames.push(Frame::new(peer, Channel::Live, vec![frame]));
        });
        self.admit_peers();
        self.needs_review |= self.gate.take_opened();
        out.convicted = self.gate.check.conviction();
        out.convicted.is_none()
    }

    /// The wait for witnesses must not run out while a slow worker keeps the node from knowing whom to dial.
    pub(super) fn does_gate_count_time(&self) -> bool {
        self.gate.check.is_open() || self.neighbour_search.awaited.is_empty()
    }

    /// A copy from when the cluster had one node names no neighbour, and may show no sign of being
    /// one. So at any restart, nodes that have joined since are given the gate's whole time to dial in.
    pub(super) fn await_witnesses(&mut self, neighbours: &[NodeId]) {
        let has_no_sign = self.suspicion != Some(Suspicion::Restored);
        if !neighbours.is_empty() || has_no_sign && !self.gate.check.is_restart() {
            self.gate.check.await_neighbours(neighbours.iter().copied());
        }
    }

    /// Whether only a vouch or an absent peer can end a wait, now that every neighbour has had its time to convict the disk.
    pub fn awaits_vouch(&self) -> bool {
        let check = &self.gate.check;
        self.suspicion == Some(Suspicion::Unproved)
            && check.is_open()
            && check.conviction().is_none()
            && check.duplicates().next().is_none()
            && self.awaited.iter().any(|peers| !peers.is_empty())
    }

    /// An operator says that the disk was not rolled back. It is no use if the node knows better.
    pub(super) fn on_vouch(&mut self) {
        if self.suspicion.take_if(|it| *it == Suspicion::Unproved).is_some() {
            self.vouches += 1;
            self.vouch = Vouch::Spreading;
            self.needs_review = true;
        }
    }

    /// Until the new voter has rejoined, a restart must not prove the disk, or it would end that rejoin.
    pub(super) fn doubt_disk(&mut self, out: &mut Output) {
        self.suspicion.get_or_insert(Suspicion::Unproved);
        self.healing = Healing::Underway { check_at: self.vitals.now.moment + CHECK_INTERVAL };
        out.doubted |= !std::mem::replace(&mut self.is_unproved, true);
    }

    fn admit_peers(&mut self) {
        while let Some((peer, incarnation)) = self.gate.admit_next() {
            self.begin_session(peer, incarnation);
        }
    }

    /// Call once the turn's batch has been issued.
    pub(super) fn check_healing(&mut self, workers: &[&mut Worker], out: &mut Output) {
        let (now, all) = (self.vitals.now.moment, self.config.workers.all());
        let is_rejoining = self.desks.total(|it| it.rejoining) > 0;
        self.healing = match self.healing {
            Healing::Rejoining { .. } if !is_rejoining => {
                self.awaited.iter_mut().for_each(BTreeMap::clear);
                Healing::Underway { check_at: now }
            }
            Healing::Rejoining { count_at, .. } if count_at <= now => {
                self.count_awaited(workers, now + CHECK_INTERVAL, all)
            }
            Healing::Rejoining { count_at, uncounted } => {
                self.count_awaited(workers, count_at, uncounted)
            }
            Healing::Underway { .. } | Healing::Checking { .. } if is_rejoining => {
                let count_at = now + self.config.suspect_after;
                Healing::Rejoining { count_at, uncounted: WorkerSet::default() }
            }
            Healing::Underway { check_at } if check_at <= now => {
                self.check_seats(workers, self.map.as_ref().map_or(0, |it| it.version()), all)
            }
            Healing::Checking { map_version, unchecked } => {
                self.check_seats(workers, map_version, unchecked)
            }
            Healing::Syncing { through } if through <= self.syncs.synced => {
                out.healed = true;
                Healing::Done
            }
            healing => healing,
        };
        if self.vouch == Vouch::Spreading && !is_rejoining {
            self.vouch = Vouch::Recorded(self.syncs.issued);
        }
        let is_syncing = matches!(self.healing, Healing::Syncing { .. })
            || !matches!(self.vouch, Vouch::Recorded(batch) if batch <= self.syncs.synced);
        if self.suspicion.is_none() && !is_syncing {
            out.confirmed |= std::mem::take(&mut self.is_unproved);
        }
    }

    fn count_awaited(
        &mut self,
        workers: &[&mut Worker],
        count_at: Moment,
        mut uncounted: WorkerSet,
    ) -> Healing {
        for worker in workers.iter().filter(|it| uncounted.remove(it.number())) {
            let (env, mut awaited) = (self.env(), BTreeMap::new());
            for (_, replica) in worker.replicas.iter() {
                replica.awaited_peers(&env).for_each(|peer| *awaited.entry(peer).or_default() += 1);
            }
            self.awaited[worker.number()] = awaited;
        }
        Healing::Rejoining { count_at, uncounted }
    }

    /// The node is whole if no group can need anything from it that it does not hold, once none is being rejoined.
    fn check_seats(
        &mut self,
        workers: &[&mut Worker],
        map_version: u64,
        mut unchecked: WorkerSet,
    ) -> Healing {
        let mut asked = workers.iter().filter(|it| unchecked.remove(it.number()));
        let may_be_whole = self.map.as_deref().is_some_and(|map| {
            map.version() == map_version
                && self.gate.check.is_open()
                && self.peers().iter().all(|peer| peer.map_version <= map.version())
                && self.desks.total(|it| it.quarantined) == 0
                && asked.all(|worker| is_seated(worker, self.me.node, map))
        });
        if !may_be_whole {
            Healing::Underway { check_at: self.vitals.now.moment + CHECK_INTERVAL }
        } else if unchecked.is_empty() {
            self.suspicion = None;
            Healing::Syncing { through: self.syncs.issued }
        } else {
            Healing::Checking { map_version, unchecked }
        }
    }
}

fn is_seated(Worker { replicas, .. }: &Worker, me: NodeId, map: &ClusterMap) -> bool {
    let leaving = map.moving().filter(|&shard| map.previous_replicas(shard).contains(&me));
    let mut own =
        map.shards_voting_on(me).chain(leaving).filter(|&it| replicas.stripes().contains(it));
    // A standby never gets a vote. It is made from a snapshot, so it has its place once it exists.
    let mut held = map.shards_held_on(me).filter(|&it| replicas.stripes().contains(it));
    own.all(|shard| replicas.replica(shard).is_some_and(|it| it.is_seated()))
        && held.all(|shard| replicas.replica(shard).is_some())
}
