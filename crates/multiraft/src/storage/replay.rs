//! Replays the shared log's records into the replicas' saved images.
//!
//! It goes in *rounds*, so that the log's memory is used again: fresh memory costs more than the replay.
//! In a round, each core first decodes a stretch of the log and deals its records to their workers.
//! Then each takes one worker's records from all the stretches, in the order of the log.

use bytes::Bytes;
use flotilla_shard::Slot;
use flotilla_types::codec::Malformed;
use flotilla_types::{BatchNo, ShardId};

use crate::format::batch::read_section;
use crate::format::log_only::Unproven;
use crate::format::record::{Record, Saved};
use crate::format::run::Run;
use crate::host::recovery::RecoveryError;
use crate::raft_types::entries::{Entries, EntryId, LogSpan};
use crate::{Cores, Map, WorkerCount};

/// Of the log, for each core in a round. Enough to pay for waking it.
const STRETCH_BYTES: usize = 4 << 20;

/// Of records, with its tag. There may have been any number of workers when it was written.
type Section = (BatchNo, u8, Bytes);

pub(crate) struct Replays {
    /// By worker.
    shares: Vec<Share>,
    from: BatchNo,
    round_bytes: usize,
    /// For the next round.
    sections: Vec<Section>,
    section_bytes: usize,
    /// No round follows a failure.
    outcome: Result<(), RecoveryError>,
}

struct Share {
    replay: Replay,
    /// The checkpoint has the effects of each shard's records up to this batch.
    saved_as_of: Map<ShardId, BatchNo>,
    outcome: Result<(), RecoveryError>,
}

struct Stretch<'a> {
    sections: &'a [Section],
    /// By worker, each with its replica's serial.
    records: Vec<Vec<(BatchNo, ShardId, u32, Record<'a>)>>,
    outcome: Result<(), Malformed>,
}

#[derive(Default)]
pub(crate) struct Replay {
    /// With whether replay has changed it.
    pub shards: Map<ShardId, (Saved, bool)>,
    /// The committed entries that a rebase took out of a log, and that no checkpoint has the effects of.
    pub emptied: Map<ShardId, (EntryId, Run)>,
    /// One past the highest slot that the log mentions.
    next_slot: u32,
}

impl Replays {
    /// `replays` has each worker's replicas as the checkpoint saved them.
    pub fn new(replays: Vec<Replay>, from: BatchNo, checkpoint_bytes: usize) -> Replays {
        let round_bytes = (STRETCH_BYTES * replays.len()).min(checkpoint_bytes / 8);
        let share = |replay: Replay| Share {
            saved_as_of: replay.shards.iter().map(|(&id, it)| (id, it.0.as_of)).collect(),
            replay,
            outcome: Ok(()),
        };
        let shares = replays.into_iter().map(share).collect();
        Replays { shares, from, round_bytes, sections: vec![], section_bytes: 0, outcome: Ok(()) }
    }

    pub fn add(&mut self, batch: BatchNo, tag: u8, section: Bytes) {
        self.section_bytes += section.len();
        self.sections.push((batch, tag, section));
    }

    pub fn replay_if_due(&mut self, cores: &impl Cores) {
        if self.section_bytes >= self.round_bytes {
            self.end_round(cores);
        }
    }

    /// By worker.
    pub fn finish(mut self, cores: &impl Cores) -> Result<Vec<Replay>, RecoveryError> {
        self.end_round(cores);
        self.outcome.map(|()| self.shares.into_iter().map(|it| it.replay).collect())
    }

    fn end_round(&mut self, cores: &impl Cores) {
        if self.outcome.is_ok() {
            self.outcome = self.replay_sections(cores);
        }
        self.sections.clear();
        self.section_bytes = 0;
    }

    fn replay_sections(&mut self, cores: &impl Cores) -> Result<(), RecoveryError> {
        let (workers, from) = (self.shares.len(), self.from);
        let stretch = |sections| Stretch { sections, records: Vec::new(), outcome: Ok(()) };
        let length = self.sections.len().div_ceil(workers).max(1);
        let mut stretches = Vec::from_iter(self.sections.chunks(length).map(stretch));
        cores.for_each(&mut stretches, |it| it.outcome = it.deal(WorkerCount::new(workers)));
        stretches.iter().try_for_each(|it| it.outcome)?;

        let mut hands = Vec::from_iter(self.shares.iter_mut().map(|share| (share, Vec::new())));
        for stretch in stretches {
            hands.iter_mut().zip(stretch.records).for_each(|((_, hand), dealt)| hand.push(dealt));
        }
        cores.for_each(&mut hands, |(Share { replay, saved_as_of, outcome }, hand)| {
            *outcome = hand.drain(..).flatten().try_for_each(|(batch, shard, serial, record)| {
                if saved_as_of.get(&shard).is_some_and(|&as_of| batch <= as_of) {
                    return Ok(());
                }
                let log = LogSpan { oldest: BatchNo(0), checkpoint: from, current: batch };
                replay.replay_record(shard, serial, record, log)
            });
        });
        self.shares.iter_mut().try_for_each(|it| std::mem::replace(&mut it.outcome, Ok(())))
    }
}

impl Stretch<'_> {
    fn deal(&mut self, workers: WorkerCount) -> Result<(), Malformed> {
        self.records.resize_with(workers.get(), Vec::new);
        self.sections.iter().try_for_each(|&(batch, tag, ref section)| {
            read_section(tag, section, |shard, serial, record| {
                self.records[workers.owner(shard)].push((batch, shard, serial, record));
                Ok(())
            })
        })
    }
}

impl Replay {
    pub fn next_slot(&self) -> Slot {
        Slot(self.next_slot)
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
            Record::OwesSkip => {}
            Record::Unproven(indexes) => image.unproven.push(Unproven::of(&image.entries, indexes)),
            Record::Promoted(index) => image.promoted_at = index,
            Record::Removed => saved.image = None,
            Record::Doubts(doubts) => image.doubts = doubts,
            Record::Refilled(slot, applied) => {
                self.next_slot = self.next_slot.max(slot.0.saturating_add(1));
                (image.log_only, image.slot) = (Some(image.as_log_only().refilled(applied)), slot);
                image.unproven.clear();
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::OneCore;
    use crate::format::record::RecordWriter;

    #[test]
    fn a_round_lets_go_of_its_part_of_the_log_and_its_failure_outlasts_later_rounds() {
        let mut stray = Vec::new();
        RecordWriter { out: &mut stray, shard: ShardId(7), serial: 1 }.removed();
        let stray = Bytes::from(stray);
        let mut replays = Replays::new(vec![Replay::default(), Replay::default()], BatchNo(1), 8);
        replays.add(BatchNo(1), 0, stray.clone());
        replays.replay_if_due(&OneCore);
        assert!(stray.is_unique());
        assert!(matches!(replays.finish(&OneCore), Err(RecoveryError::Mismatch(_))));
    }
}
