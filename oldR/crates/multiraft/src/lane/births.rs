//! How replicas come to a lane, and leave it.
//!
//! A removed replica leaves a grave, so that no late snapshot or old map can bring it back.

use flotilla_shard::Shard;
use flotilla_types::{BatchNo, Epoch, ShardId};

use super::seat::Seat;
use super::{Lane, NO_EVENT};
use crate::Channel;
use crate::env::Env;
use crate::format::frame::SnapshotHeader;
use crate::format::message::{Body, Message};
use crate::format::run::Run;
use crate::membership::Membership;
use crate::numbers::LogIndex;
use crate::replica::{Event, Replica};

/// No replica up to `serial` may return here.
#[derive(Clone, Copy)]
pub struct Grave {
    pub serial: u32,
    pub as_of: BatchNo,
}

pub enum Birth {
    Founding(ShardId, Membership, Shard),
    /// An operator has given up on every earlier replica.
    Afresh(ShardId, Epoch, Shard),
    /// The state is durable already.
    Snapshot(SnapshotHeader, Shard),
}

impl Lane {
    pub fn push_birth(&mut self, birth: Birth) {
        self.births.push(birth);
    }

    pub fn seat(&mut self, shard: ShardId, replica: Replica, unsaved: bool) {
        let seat = Seat::new(replica, unsaved, &mut self.out.counters);
        self.seats.insert(shard, seat);
        self.visits.push((shard, NO_EVENT));
        self.changes.note(shard, unsaved);
    }

    pub fn mark_grave(&mut self, shard: ShardId, grave: Grave, unsaved: bool) {
        self.graves.insert(shard, grave);
        self.changes.note(shard, unsaved);
    }

    pub fn has_ever_held(&self, shard: ShardId) -> bool {
        self.holds(shard) || self.graves.contains_key(&shard)
    }

    pub(super) fn deliver(&mut self, birth: Birth, env: &Env) {
        self.out.membership_changed = true;
        match birth {
            Birth::Founding(shard, _, _) if self.has_ever_held(shard) => {}
            Birth::Founding(shard, membership, state) => {
                let mut replica = Replica::found(shard, membership, state, env, &mut self.out);
                replica.inherit_suspicion(None, env);
                self.seat(shard, replica, true);
            }
            Birth::Afresh(shard, ..) if self.holds(shard) => {}
            Birth::Afresh(shard, epoch, state) => {
                let last_serial = self.graves.remove(&shard).map_or(0, |grave| grave.serial);
                let replica = Replica::afresh(shard, last_serial, epoch, state, env, &mut self.out);
                self.seat(shard, replica, true);
            }
            Birth::Snapshot(header, state) => self.install(header, state, env),
        }
    }

    fn install(&mut self, header: SnapshotHeader, state: Shard, env: &Env) {
        let SnapshotHeader { shard, from, to, term, applied, .. } = header;
        let is_buried = self.graves.get(&shard).is_some_and(|grave| grave.serial >= to.serial);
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
            let earlier = self.unseat(shard, env);
            let mut replica =
                Replica::from_snapshot(&header, state, earlier.as_ref(), env, &mut self.out);
            replica.inherit_suspicion(earlier, env);
            self.graves.remove(&shard);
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
        removed.records(&mut self.out).removed();
        let grave = Grave { serial: removed.id().serial, as_of: env.log.current };
        self.mark_grave(shard, grave, true);
    }

    fn unseat(&mut self, shard: ShardId, env: &Env) -> Option<Replica> {
        let seat = self.seats.remove(shard)?;
        let mut replica = seat.vacate(&mut self.out.counters);
        replica.close(env, &mut self.out);
        self.out.membership_changed = true;
        replica.slots().for_each(|slot| self.drop_slot(slot));
        Some(replica)
    }
}
