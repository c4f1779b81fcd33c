//! How replicas come to a worker, and leave it.
//!
//! A removed replica leaves a tombstone, so that no late snapshot or old map can bring it back.

use flotilla_shard::Shard;
use flotilla_types::ShardId;

use super::seat::Seat;
use super::{NO_EVENT, Replicas};
use crate::Channel;
use crate::format::frame::SnapshotHeader;
use crate::format::message::{Body, Message};
use crate::format::run::Run;
use crate::raft_types::membership::Membership;
use crate::raft_types::numbers::LogIndex;
use crate::replica::env::Env;
use crate::replica::{Event, Replica};

/// No replica up to `serial` may return here.
#[derive(Clone, Copy)]
pub struct Tombstone {
    pub serial: u32,
}

pub enum Birth {
    /// With whether an earlier process was told of the founding first.
    Founding(ShardId, Membership, Shard, bool),
    /// An operator has given up on every earlier replica.
    Afresh(ShardId, Shard),
    /// The state is durable already.
    Snapshot(SnapshotHeader, Shard),
}

impl Replicas {
    pub fn push_birth(&mut self, birth: Birth) {
        self.births.push(birth);
    }

    pub fn seat(&mut self, shard: ShardId, replica: Replica, unsaved: bool) {
        let seat = Seat::new(replica, unsaved, &mut self.out.counters);
        self.seats.insert(shard, seat);
        self.member_nodes.outdate(shard);
        self.visits.push((shard, NO_EVENT));
        self.changes.note(shard, unsaved);
    }

    pub fn mark_tombstone(&mut self, shard: ShardId, tombstone: Tombstone, unsaved: bool) {
        self.tombstones.insert(shard, tombstone);
        self.changes.note(shard, unsaved);
    }

    pub fn removed_serial(&self, shard: ShardId) -> Option<u32> {
        self.tombstones.get(&shard).map(|tombstone| tombstone.serial)
    }

    pub fn has_ever_held(&self, shard: ShardId) -> bool {
        self.holds(shard) || self.tombstones.contains_key(&shard)
    }

    pub(super) fn deliver(&mut self, birth: Birth, env: &Env) {
        self.out.notes.membership_changed = true;
        match birth {
            Birth::Founding(shard, ..) if self.has_ever_held(shard) => {}
            Birth::Founding(shard, membership, state, is_late) => {
                let mut replica = Replica::found(shard, membership, state, env, &mut self.out);
                if is_late {
                    replica.doubt_continuity();
                }
                // It may have lived and voted since the disk was copied.
                if env.suspicion.is_some() {
                    replica.rejoin_strictly(env.vouches);
                }
                self.seat(shard, replica, true);
            }
            Birth::Afresh(shard, ..) if self.holds(shard) => {}
            Birth::Afresh(shard, state) => {
                self.delete_departed(shard);
                let last_serial =
                    self.tombstones.remove(&shard).map_or(0, |tombstone| tombstone.serial);
                let replica = Replica::afresh(shard, last_serial, state, env, &mut self.out);
                self.seat(shard, replica, true);
            }
            Birth::Snapshot(header, state) => self.install(header, state, env),
        }
    }

    fn install(&mut self, header: SnapshotHeader, state: Shard, env: &Env) {
        let SnapshotHeader { shard, from, to, term, applied, .. } = header;
        let is_buried =
            self.tombstones.get(&shard).is_some_and(|tombstone| tombstone.serial >= to.serial);
        if let Some(seat) = self.seats.get_mut(shard)
            && seat.replica.weigh_snapshot(&header, &state, env, &mut self.out)
        {
            self.changes.note(shard, !std::mem::replace(&mut seat.unsaved, true));
        }
        if let Some(seat) =
            self.seats.get_mut(shard).filter(|it| it.replica.can_replay_after(&header))
        {
            let spent = seat.replica.take_state(state, applied, env, &mut self.out);
            self.changes.note(shard, !std::mem::replace(&mut seat.unsaved, true));
            spent.into_iter().for_each(|slot| self.changes.drop_slot(slot));
            self.out.counters.snapshots_installed += 1;
        } else if is_buried || self.replica(shard).is_some_and(|it| !it.is_superseded_by(&header)) {
            self.changes.drop_slot(state.slot());
        } else {
            self.delete_departed(shard);
            let earlier = self.unseat(shard, env);
            earlier.iter().flat_map(Replica::slots).for_each(|slot| self.drop_slot(slot));
            let mut replica =
                Replica::from_snapshot(&header, state, earlier.as_ref(), env, &mut self.out);
            replica.inherit_rejoin(earlier, env, &mut self.out);
            self.tombstones.remove(&shard);
            self.seat(shard, replica, true);
            self.out.counters.snapshots_installed += 1;
        }
        // The sender is answered as if it had asked whether we hold the snapshot's last entry.
        let (commit, entries) = (applied.index, Run::default());
        let body = Body::Append { previous: applied, commit, replicated: LogIndex::ZERO, entries };
        self.push(shard, Event::Message(Message { from, to, term, body }, Channel::Bulk));
    }

    pub(super) fn bury(&mut self, shard: ShardId, env: &Env) {
        let removed = self.unseat(shard, env).expect("just visited");
        let tombstone = Tombstone { serial: removed.id().serial };
        self.mark_tombstone(shard, tombstone, true);
        self.keep_or_delete(removed, env);
    }

    fn unseat(&mut self, shard: ShardId, env: &Env) -> Option<Replica> {
        let seat = self.seats.remove(shard)?;
        self.member_nodes.outdate(shard);
        let mut replica = seat.vacate(&mut self.out.counters);
        replica.close(env, &mut self.out);
        self.out.notes.membership_changed = true;
        Some(replica)
    }
}
