//! Replicas whose shards have moved away stay on the disk for a while.
//!
//! Snapshots of a cluster's disks are taken one by one. If a shard moves meanwhile, from disks that are taken
//! later to disks that were taken earlier, these are its only copies in the set.
//!
//! To the running node such a replica is gone, and has a tombstone. On the disk it is only fenced, so any start
//! finds it in quarantine, where `recover` can use it. If its group is whole, it is then told to go again.

use std::collections::BTreeMap;
use std::time::Duration;

use flotilla_shard::SlotRange;
use flotilla_types::{Moment, ShardId};

use super::Replicas;
use crate::replica::Replica;
use crate::replica::env::Env;

const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Departed {
    replicas: BTreeMap<ShardId, Stay>,
    look_at: Moment,
}

struct Stay {
    replica: Box<Replica>,
    until: Moment,
    /// The round of a purge for which it had caught up before it left.
    caught_up_for: Option<u64>,
}

impl Departed {
    pub fn get_mut(&mut self, shard: ShardId) -> Option<&mut Replica> {
        self.replicas.get_mut(&shard).map(|it| &mut *it.replica)
    }

    pub fn wake_at(&self) -> Moment {
        if self.replicas.is_empty() { Moment::NEVER } else { self.look_at }
    }
}

impl Replicas {
    pub fn departed_count(&self) -> usize {
        self.departed.replicas.len()
    }

    /// Those that may hold what was removed before this `round` of a purge began.
    pub fn departed_behind(&self, round: u64) -> impl Iterator<Item = ShardId> {
        let behind =
            self.departed.replicas.iter().filter(move |it| it.1.caught_up_for != Some(round));
        behind.map(|(&shard, _)| shard)
    }

    pub fn departed_replica(&self, shard: ShardId) -> Option<&Replica> {
        self.departed.replicas.get(&shard).map(|it| &*it.replica)
    }

    /// For a replica that its group has removed, and that has left its seat.
    pub(super) fn keep_or_delete(&mut self, mut replica: Replica, env: &Env) {
        let shard = replica.shard();
        // The map cannot say whether the shard has moved, since a move may end before this node hears of it.
        if shard == ShardId::DIRECTORY || env.is_disk_scarce || replica.stop_reason().is_some() {
            return self.delete(&replica);
        }
        let caught_up_for = replica.caught_up_for();
        replica.fence(env, &mut self.out);
        let until = env.now + env.config.keep_moved_for;
        self.departed
            .replicas
            .insert(shard, Stay { replica: Box::new(replica), until, caught_up_for });
    }

    /// Seats it again, in quarantine, as a start would.
    pub fn recall_departed(&mut self, shard: ShardId, env: &Env) {
        if let Some(Stay { mut replica, .. }) = self.departed.replicas.remove(&shard) {
            replica.undo_removal(env.me.incarnation);
            self.tombstones.remove(&shard);
            self.out.notes.membership_changed = true;
            self.seat(shard, *replica, true);
        }
    }

    /// Those in these slots go at the next look.
    pub fn end_stay_of_departed(&mut self, is_damaged: impl Fn(SlotRange) -> bool) {
        let damaged =
            self.departed.replicas.values_mut().filter(|it| is_damaged(it.replica.slot_range()));
        damaged.for_each(|it| it.until = Moment(0));
    }

    pub(super) fn expire_departed(&mut self, env: &Env) {
        if self.departed.wake_at() > env.now {
            return;
        }
        self.departed.look_at = env.now + LOOK_EVERY;
        let due = self
            .departed
            .replicas
            .iter()
            .filter(|(_, it)| env.is_disk_scarce || it.until <= env.now);
        Vec::from_iter(due.map(|(&shard, _)| shard))
            .into_iter()
            .for_each(|it| self.delete_departed(it));
    }

    /// Call before the shard has a replica here again.
    pub(super) fn delete_departed(&mut self, shard: ShardId) {
        if let Some(Stay { replica, .. }) = self.departed.replicas.remove(&shard) {
            self.delete(&replica);
            self.changes.note(shard, true);
            self.out.counters.departed_deleted += 1;
        }
    }

    fn delete(&mut self, replica: &Replica) {
        replica.slots().for_each(|slot| self.drop_slot(slot));
        replica.records(&mut self.out).removed();
    }
}
