//! Rebuilds the host from the last checkpoint and the shared log after it.
//!
//! It writes nothing, so being interrupted changes nothing. Replay only rebuilds each replica's
//! Raft log and vote; committed entries are then applied by ordinary turns.

use std::sync::Arc;

use bytes::Bytes;
use flotilla_shard::{EngineError, RowCache, Shard, Slot, SlotRange, View};
use flotilla_types::codec::{Decoder, Malformed};
use flotilla_types::{BatchNo, Now, ShardId};
use flotilla_witness::{BootId, Gate, LogEnd, Suspicion, Testimony};

use crate::ProvenDate;
use crate::format::batch::holds_records;
use crate::format::record::{
    CHECKPOINTED, LENDERS_KEY, Saved, SavedNode, TESTIMONY, TESTIMONY_KEY, decode_lenders,
};
use crate::format::sections;
use crate::raft_types::membership::ReplicaId;
use crate::replica::{EarlierLog, Replica};
use crate::storage::replay::{Replay, Replays};
use crate::supervisor::checkpoint::Checkpointer;
use crate::supervisor::retention::{Lenders, Retention};
use crate::supervisor::syncs::Syncs;
use crate::supervisor::{Recovered, Supervisor};
use crate::worker::Worker;
use crate::worker::replicas::{Replicas, Tombstone};
use crate::{Config, Cores, Host, Identity, Map};

#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    #[error(transparent)]
    Engine(#[from] EngineError),
    #[error("the checkpoint and the shared log do not fit together: {0}")]
    Mismatch(&'static str),
    #[error("a record passed its checksum but cannot be decoded, which is a bug: {0}")]
    Malformed(#[from] Malformed),
    #[error(
        "state/ is missing or an old copy: it holds checkpoint {found}, \
         but the WAL relies on checkpoint {needed}"
    )]
    OldEngine { found: u64, needed: u64 },
    #[error("state/ belongs to another data directory")]
    ForeignEngine,
}

pub struct Recovery {
    config: Config,
    me: Identity,
    seed: u64,
    view: Arc<dyn View>,
    node: SavedNode,
    /// The latest checkpoint that the log mentions.
    needed_checkpoint: u64,
    testimony: Testimony,
    lenders: Lenders,
    suspicion: Option<Suspicion>,
    predecessor: Option<BootId>,
    proven_date: Arc<ProvenDate>,
    states: Map<Slot, Shard>,
    replays: Replays,
    replayed_bytes: usize,
    error: Option<Malformed>,
}

impl Recovery {
    /// `seed` names this boot, so it must be drawn at random.
    pub fn begin(
        config: Config,
        me: Identity,
        seed: u64,
        view: Arc<dyn View>,
    ) -> Result<Recovery, RecoveryError> {
        let stored = flotilla_shard::load(&view)?;
        let mut replays = Vec::from_iter((0..config.workers.get()).map(|_| Replay::default()));
        let mut node = SavedNode::new(me.incarnation);
        let (mut testimony, mut lenders) = (Testimony::default(), Lenders::new());
        for (key, bytes) in stored.records {
            if let Ok(shard) = u32::try_from(key).map(ShardId) {
                let replay = &mut replays[config.workers.owner(shard)];
                replay.shards.insert(shard, (Saved::decode(&bytes)?, false));
            } else if key == SavedNode::KEY {
                node = SavedNode::decode(&bytes)?;
            } else if key == TESTIMONY_KEY {
                testimony.merge(&bytes)?;
            } else if key == LENDERS_KEY {
                lenders = decode_lenders(&bytes)?;
            }
        }
        if node.incarnation != me.incarnation {
            return Err(RecoveryError::ForeignEngine);
        }
        let mut states: Map<_, _> = stored.shards.into_iter().map(|it| (it.slot(), it)).collect();
        // A tail may be all that its slot holds, and must be dropped too if replay ends it.
        let images = replays.iter().flat_map(|it| it.shards.values()).flat_map(|it| &it.0.image);
        for (slot, tokens) in images.filter_map(|it| Some((it.log_only?.tail, it.tokens))) {
            states.entry(slot).or_insert_with(|| Shard::new(SlotRange { slot, tokens }));
        }
        let replays = Replays::new(replays, node.replay_from, config.checkpoint_bytes);
        Ok(Recovery {
            config,
            me,
            seed,
            view,
            node,
            needed_checkpoint: 0,
            testimony,
            lenders,
            suspicion: None,
            predecessor: None,
            proven_date: Arc::default(),
            states,
            replays,
            replayed_bytes: 0,
            error: None,
        })
    }

    /// The disk may have been restored from a copy, so each replica must hear from its peers
    /// before it takes part. Ask for this at every start until [`Output::confirmed`](crate::Output).
    pub fn rejoin_strictly(&mut self, suspicion: Suspicion) {
        self.suspicion = Some(suspicion);
    }

    /// Names a boot on this machine that has ended, so that its late frames do not keep this one out.
    pub fn succeed(&mut self, predecessor: Option<BootId>) {
        self.predecessor = predecessor;
    }

    /// Goes on from what earlier processes have proved since the machine booted, and keeps that up to date.
    pub fn share_date(&mut self, proven_date: Arc<ProvenDate>) {
        self.proven_date = proven_date;
    }

    /// Call once every batch up to `last` has been replayed.
    pub fn log_end(&self, last: BatchNo) -> LogEnd {
        let written_by = self.testimony.writer_of(last);
        LogEnd { batch: last, written_by, continued_by: BootId(self.seed) }
    }

    pub fn replay_from(&self) -> BatchNo {
        self.node.replay_from
    }

    /// Whether the log must be opened with its cap lifted: see [`Release`](crate::Release).
    pub fn lifts_cap(&self) -> bool {
        !self.lenders.is_empty()
    }

    /// A log that ends before this batch has lost synced data.
    pub fn must_reach(&self) -> BatchNo {
        self.node.must_reach
    }

    /// Call with every batch from [`Self::replay_from`] on, in order.
    pub fn replay(&mut self, number: BatchNo, payload: Bytes, cores: &impl Cores) {
        self.replayed_bytes += flotilla_wal::footprint(payload.len()) as usize;
        self.error = self.sort_sections(number, &payload).err().or(self.error);
        self.replays.replay_if_due(cores);
    }

    /// The space that all those batches take in the log. Otherwise each counts as synced alone.
    pub fn set_replayed_bytes(&mut self, bytes: u64) {
        self.replayed_bytes = bytes as usize;
    }

    fn sort_sections(&mut self, number: BatchNo, payload: &Bytes) -> Result<(), Malformed> {
        for (tag, section) in sections(payload)? {
            match tag {
                TESTIMONY => self.testimony.merge(section)?,
                CHECKPOINTED => self.needed_checkpoint = Decoder(section).varint()?,
                _ if holds_records(tag) => {
                    self.replays.add(number, tag, payload.slice_ref(section))
                }
                _ => return Err(Malformed("unknown kind of section")),
            }
        }
        Ok(())
    }

    /// `last` is the last batch in the log, all of which must be durable by now.
    pub fn finish(
        mut self,
        last: BatchNo,
        now: Now,
        cores: &impl Cores,
    ) -> Result<Host, RecoveryError> {
        let (found, needed) = (self.node.number, self.needed_checkpoint);
        if found < needed {
            return Err(RecoveryError::OldEngine { found, needed });
        }
        self.error.map_or(Ok(()), Err)?;
        let mut workers = Vec::new();
        for mut replayed in self.replays.finish(cores)? {
            self.node.next_slot = self.node.next_slot.max(replayed.next_slot());
            let mut replicas = Replicas::new(self.config.workers.stripes_of(workers.len()));
            for (shard, (Saved { serial, as_of, image }, changed)) in replayed.shards {
                let Some(image) = image else {
                    replicas.mark_tombstone(shard, Tombstone { serial }, changed);
                    continue;
                };
                // The engine knows nothing of a shard that has never been written to.
                let blank = || Shard::new(SlotRange { slot: image.slot, tokens: image.tokens });
                let state = self.states.remove(&image.slot).unwrap_or_else(blank);
                image.log_only.and_then(|it| self.states.remove(&it.tail));
                let id = ReplicaId { node: self.me.node, serial };
                let mut replica = Replica::recovered(shard, id, image, state, as_of);
                replica.set_earlier_log(EarlierLog::new(replayed.emptied.remove(&shard), true));
                replica.check_incarnation(self.me.incarnation);
                if self.suspicion.is_some() && !replica.is_quarantined() {
                    replica.rejoin_strictly(0);
                }
                replicas.seat(shard, replica, changed);
            }
            workers.push(Worker::new(workers.len(), self.config.workers, replicas, now.moment));
        }
        // What is left belonged to replicas since removed or replaced, or to unfinished snapshots.
        self.states.into_keys().for_each(|slot| workers[0].replicas.drop_slot(slot));
        let rows = RowCache::new(self.config.row_cache_bytes, self.seed);
        let view = rows.in_front_of(self.view);
        let checkpointer = Checkpointer::new(self.node, self.replayed_bytes, rows);
        let (boot, suspect_after) = (BootId(self.seed), self.config.suspect_after);
        let mut gate =
            Gate::new(self.me.node, self.testimony, boot, last, suspect_after, now.moment);
        gate.check.predecessor = self.predecessor.unwrap_or_default();
        if self.suspicion.is_some() {
            gate.raise_fence();
        }
        let recovered = Recovered {
            checkpointer,
            syncs: Syncs::new(last),
            view,
            gate,
            retention: Retention::new(self.lenders),
            suspicion: self.suspicion,
            proven_date: self.proven_date,
        };
        let supervisor = Supervisor::new(self.config, self.me, self.seed, now, recovered, &workers);
        Ok(Host { supervisor, workers })
    }
}
