//! Rebuilds the host from the last checkpoint and the shared log after it.
//!
//! It writes nothing, so being interrupted changes nothing. Replay only rebuilds each replica's
//! Raft log and vote; committed entries are then applied by ordinary turns.

use std::sync::Arc;

use bytes::Bytes;
use flotilla_shard::{EngineError, RowCache, Shard, Slot, SlotRange, View};
use flotilla_types::codec::{Decoder, Malformed};
use flotilla_types::{BatchNo, Now, ShardId};
use flotilla_witness::{BootId, Gate, Suspicion, Testimony};

use crate::checkpoint::Checkpointer;
use crate::entries::{Entries, EntryId, LogSpan};
use crate::format::record::{
    CHECKPOINTED, LENDERS_KEY, Record, Saved, SavedNode, TESTIMONY, TESTIMONY_KEY, decode_lenders,
};
use crate::format::run::Run;
use crate::format::{LANES, lane_of, sections};
use crate::host::Recovered;
use crate::lane::{Grave, Lane};
use crate::membership::ReplicaId;
use crate::replica::{EarlierLog, Replica};
use crate::retention::{Lenders, Retention};
use crate::syncs::Syncs;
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
    states: Map<Slot, Shard>,
    lanes: Vec<LaneReplay>,
    replayed_bytes: usize,
    error: Option<Malformed>,
}

#[derive(Default)]
pub(crate) struct LaneReplay {
    /// With whether replay has changed it.
    pub shards: Map<ShardId, (Saved, bool)>,
    /// The committed entries that a rebase took out of a log, and that no checkpoint has the effects of.
    pub emptied: Map<ShardId, (EntryId, Run)>,
    sections: Vec<(BatchNo, Bytes)>,
    /// One past the highest slot that the log mentions.
    next_slot: u32,
    error: Option<RecoveryError>,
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
        let mut lanes: Vec<_> = (0..LANES).map(|_| LaneReplay::default()).collect();
        let mut node = SavedNode::new(me.life);
        let (mut testimony, mut lenders) = (Testimony::default(), Lenders::new());
        for (key, bytes) in stored.records {
            if let Ok(shard) = u32::try_from(key).map(ShardId) {
                lanes[lane_of(shard)].shards.insert(shard, (Saved::decode(&bytes)?, false));
            } else if key == SavedNode::KEY {
                node = SavedNode::decode(&bytes)?;
            } else if key == TESTIMONY_KEY {
                testimony.merge(&bytes)?;
            } else if key == LENDERS_KEY {
                lenders = decode_lenders(&bytes)?;
            }
        }
        if node.life != me.life {
            return Err(RecoveryError::ForeignEngine);
        }
        let mut states: Map<_, _> = stored.shards.into_iter().map(|it| (it.slot(), it)).collect();
        // A tail may be all that its slot holds, and must be dropped too if replay ends it.
        let images = lanes.iter().flat_map(|lane| lane.shards.values()).flat_map(|it| &it.0.image);
        for (slot, tokens) in images.filter_map(|it| Some((it.log_only?.tail, it.tokens))) {
            states.entry(slot).or_insert_with(|| Shard::new(SlotRange { slot, tokens }));
        }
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
            states,
            lanes,
            replayed_bytes: 0,
            error: None,
        })
    }

    /// The disk may have been restored from a copy, so each replica must hear from its peers
    /// before it takes part. Ask for this at every start until [`Output::healed`](crate::Output).
    pub fn rejoin_strictly(&mut self, suspicion: Suspicion) {
        self.suspicion = Some(suspicion);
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
    pub fn replay(&mut self, number: BatchNo, payload: Bytes) {
        self.replayed_bytes += flotilla_wal::footprint(payload.len()) as usize;
        self.error = self.sort_sections(number, &payload).err().or(self.error);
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
                lane => {
                    let lane = self.lanes.get_mut(usize::from(lane));
                    let lane = lane.ok_or(Malformed("unknown kind of section"))?;
                    lane.sections.push((number, payload.slice_ref(section)));
                }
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
        let replay_from = self.node.replay_from;
        cores.for_each(&mut self.lanes, LANES, |lane| lane.error = lane.replay(replay_from).err());
        let in_lanes = self.lanes.iter_mut().find_map(|lane| lane.error.take());
        if let Some(error) = self.error.map(RecoveryError::from).or(in_lanes) {
            return Err(error);
        }
        let mut lanes = Vec::new();
        for mut replayed in self.lanes {
            self.node.next_slot.0 = self.node.next_slot.0.max(replayed.next_slot);
            let mut lane = Lane::default();
            for (shard, (Saved { serial, as_of, image }, changed)) in replayed.shards {
                let Some(image) = image else {
                    lane.mark_grave(shard, Grave { serial, as_of }, changed);
                    continue;
                };
                // The engine knows nothing of a shard that has never been written to.
                let blank = || Shard::new(SlotRange { slot: image.slot, tokens: image.tokens });
                let state = self.states.remove(&image.slot).unwrap_or_else(blank);
                image.log_only.and_then(|it| self.states.remove(&it.tail));
                let id = ReplicaId { node: self.me.node, serial };
                let mut replica = Replica::recovered(shard, id, image, state, as_of);
                replica.set_earlier_log(EarlierLog::new(replayed.emptied.remove(&shard), true));
                replica.check_life(self.me.life);
                if self.suspicion.is_some() && !replica.is_quarantined() {
                    replica.rejoin_strictly();
                }
                lane.seat(shard, replica, changed);
            }
            lanes.push(lane);
        }
        // What is left belonged to replicas since removed or replaced, or to unfinished snapshots.
        self.states.into_keys().for_each(|slot| lanes[0].drop_slot(slot));
        let rows = RowCache::new(self.config.row_cache_bytes, self.seed);
        let view = rows.in_front_of(self.view);
        let checkpointer = Checkpointer::new(self.node, self.replayed_bytes, rows);
        let (boot, suspect_after) = (BootId(self.seed), self.config.suspect_after);
        let gate = Gate::new(self.testimony, boot, last, suspect_after, now.moment);
        let recovered = Recovered {
            lanes,
            checkpointer,
            syncs: Syncs::new(last),
            view,
            gate,
            retention: Retention::new(self.lenders),
            suspicion: self.suspicion,
        };
        Ok(Host::new(self.config, self.me, self.seed, now, recovered))
    }
}

impl LaneReplay {
    pub fn next_slot(&self) -> Slot {
        Slot(self.next_slot)
    }

    fn replay(&mut self, from: BatchNo) -> Result<(), RecoveryError> {
        let saved_as_of: Map<_, _> = self.shards.iter().map(|(&id, it)| (id, it.0.as_of)).collect();
        for (batch, section) in std::mem::take(&mut self.sections) {
            let mut input = Decoder(&section);
            while !input.is_empty() {
                let (shard, serial, record) = Record::decode(&mut input)?;
                if saved_as_of.get(&shard).is_none_or(|&as_of| batch > as_of) {
                    let log = LogSpan { oldest: BatchNo(0), checkpoint: from, current: batch };
                    self.replay_record(shard, serial, record, log)?;
                }
            }
        }
        Ok(())
    }

    pub fn replay_record(
        &mut self,
        shard: ShardId,
        serial: u32,
        record: Record,
        log: LogSpan,
    ) -> Result<(), RecoveryError> {
        let as_of = log.current;
        if let Record::Start(image) = record {
            self.next_slot = self.next_slot.max(image.slot.0.saturating_add(1));
            self.emptied.remove(&shard);
            self.shards.insert(shard, (Saved { serial, as_of, image: Some(*image) }, true));
            return Ok(());
        }
        let stray = || RecoveryError::Mismatch("a record is for a replica that does not exist");
        let (saved, changed) =
            self.shards.get_mut(&shard).filter(|it| it.0.serial == serial).ok_or_else(stray)?;
        let image = saved.image.as_mut().ok_or_else(stray)?;
        saved.as_of = as_of;
        *changed = true;
        match record {
            Record::Start(_) => unreachable!("handled above"),
            Record::Vote(vote) => image.vote = vote,
            Record::Fenced(fenced) => image.fenced = fenced,
            Record::Promoted(index) => image.promoted_at = index,
            Record::Removed => saved.image = None,
            Record::Doubts(doubts) => image.doubts = doubts,
            Record::Refilled(slot, applied) => {
                self.next_slot = self.next_slot.max(slot.0.saturating_add(1));
                (image.log_only, image.slot) = (Some(image.as_log_only().refilled(applied)), slot);
            }
            Record::Rebased(base, membership) => {
                // A tail that begins beyond the state is of no use to it.
                if !image.as_log_only().has_gap() {
                    let (saved, kept) = image.entries.committed_before(base, image.commit);
                    self.emptied.insert(shard, (saved, kept.iter().collect()));
                }
                image.log_only = Some(image.as_log_only().rebased(base));
                (image.commit, image.entries) = (base.index, Entries::new(base));
                image.membership = *membership;
            }
            Record::Entries { first, commit, entries, .. } => {
                if first <= image.commit || first > image.entries.last().next() {
                    return Err(RecoveryError::Mismatch("a replica's entries do not follow on"));
                }
                image.entries.truncate(first);
                image.entries.mark(first, log);
                entries.iter().for_each(|entry| image.entries.push(entry));
                image.commit = image.commit.max(commit.min(image.entries.last()));
            }
        }
        Ok(())
    }
}
