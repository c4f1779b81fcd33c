//! Hands what is left of a condemned data directory over to its next incarnation.
//!
//! The last checkpoint and as much of the WAL as still follows on from it make a consistent copy of
//! each replica, however old. Those copies are saved as one more checkpoint, and the new incarnation begins
//! with an empty WAL. They are all in quarantine, so what they lack harms nobody.
//!
//! A batch that cannot be read held records of only some shards. So each replica goes on past it,
//! if its next entries can be proved to follow those that it has.
//!
//! It may be interrupted anywhere and done again, as long as no host has run in between.

use std::collections::BTreeSet;
use std::io;

use flotilla_disk::Disk;
use flotilla_shard::{Checkpoint, Engine, EngineError, SlotRange};
use flotilla_types::codec::{Decoder, Malformed};
use flotilla_types::{BatchNo, Incarnation, ShardId};
use flotilla_wal::DIRECTORY as WAL;
use flotilla_witness::{Testimony, set_aside};

use crate::format::batch::read_section;
use crate::format::log_only::earlier_segments;
use crate::format::record::{
    CHECKPOINTED, Record, Saved, SavedNode, TESTIMONY, TESTIMONY_KEY, Vote,
};
use crate::format::sections;
use crate::raft_types::entries::LogSpan;
use crate::raft_types::numbers::LogIndex;
use crate::storage::replay::Replay;

/// Where replay starts while the checkpoint holds all that the old WAL can give.
const NOWHERE: BatchNo = BatchNo(i64::MAX as u64 >> 2);

#[derive(Debug, thiserror::Error)]
pub enum SalvageError {
    /// If it is damaged, set it aside and try again with an empty one.
    #[error(transparent)]
    Engine(#[from] EngineError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The old WAL is deleted if all of it could be used, and otherwise set aside.
///
/// Returns the batch up to which the copies have all that incarnation `last` wrote, unless any of that was passed over.
/// A log that has lost its end looks complete here, so only a stamp shows whether that was its last batch.
pub fn salvage(
    disk: &dyn Disk,
    engine: &dyn Engine,
    last: Option<Incarnation>,
    incarnation: Incarnation,
) -> Result<Option<BatchNo>, SalvageError> {
    let mut salvage = Salvage::load(engine, incarnation)?;
    let (from, mut is_malformed) = (salvage.node.replay_from, false);
    // Another's batches do not follow on from this checkpoint, whatever their numbers.
    let owner = salvage.node.incarnation;
    if owner != incarnation && from != NOWHERE && flotilla_wal::is_foreign(disk, owner)? {
        set_aside::put_for_good(disk, WAL)?;
    }
    let is_readable = flotilla_wal::salvage(disk, from, |number, batch| {
        is_malformed = is_malformed || salvage.replay(number, &batch).is_err();
    })?;
    let is_all_used = is_readable && !is_malformed && salvage.stopped.is_empty() && from != NOWHERE;
    let reach = BatchNo(salvage.expected.0.saturating_sub(1));
    // An engine that has had no checkpoint has no owner.
    let is_own_engine = Some(owner) == last || owner == incarnation;
    let is_unbroken = is_all_used
        && is_own_engine
        && !salvage.is_engine_behind
        && reach >= salvage.node.must_reach;

    let next_slot = salvage.node.next_slot.max(salvage.replicas.next_slot());
    let node = SavedNode {
        incarnation,
        replay_from: NOWHERE,
        must_reach: BatchNo(0),
        next_slot,
        ..salvage.node
    };
    engine.commit(salvage.into_checkpoint(node))?;
    if !is_all_used {
        set_aside::put(disk, WAL)?;
    } else if disk.list("")?.iter().any(|name| name == WAL) {
        disk.remove(WAL)?;
    }
    disk.sync_dir("")?;
    engine.commit(checkpoint(SavedNode { replay_from: BatchNo(1), ..node }, Vec::new()))?;
    Ok(is_unbroken.then_some(reach))
}

fn checkpoint(node: SavedNode, mut records: Vec<(u64, Option<Vec<u8>>)>) -> Checkpoint {
    records.push((SavedNode::KEY, Some(node.encode())));
    Checkpoint { records, ..Checkpoint::default() }
}

struct Salvage {
    node: SavedNode,
    testimony: Testimony,
    replicas: Replay,
    /// The WAL has come to rely on a checkpoint that the engine does not hold.
    is_engine_behind: bool,
    /// Shards whose further records cannot be used.
    stopped: BTreeSet<ShardId>,
    /// The batch after the last that was read.
    expected: BatchNo,
    /// Shards whose entries a missing batch may have replaced.
    unproved: BTreeSet<ShardId>,
    /// Replicas as they were before they skipped ahead past a missing batch, until they have a state again.
    before_rebase: crate::Map<ShardId, Vec<u8>>,
    /// The last batch that the checkpoint reflects, for each shard.
    saved_as_of: crate::Map<ShardId, BatchNo>,
}

impl Salvage {
    fn load(engine: &dyn Engine, incarnation: Incarnation) -> Result<Salvage, EngineError> {
        let mut salvage = Salvage {
            node: SavedNode::new(incarnation),
            testimony: Testimony::default(),
            replicas: Replay::default(),
            is_engine_behind: false,
            stopped: BTreeSet::new(),
            expected: BatchNo(0),
            unproved: BTreeSet::new(),
            before_rebase: crate::Map::default(),
            saved_as_of: crate::Map::default(),
        };
        for (key, bytes) in flotilla_shard::load(&engine.view())?.records {
            if let Ok(shard) = u32::try_from(key).map(ShardId) {
                let saved = Saved::decode(&bytes)?;
                salvage.saved_as_of.insert(shard, saved.as_of);
                salvage.replicas.shards.insert(shard, (saved, false));
            } else if key == SavedNode::KEY {
                salvage.node = SavedNode::decode(&bytes)?;
            } else if key == TESTIMONY_KEY {
                salvage.testimony.merge(&bytes)?;
            }
        }
        Ok(Salvage { expected: salvage.node.replay_from, ..salvage })
    }

    fn replay(&mut self, number: BatchNo, batch: &[u8]) -> Result<(), Malformed> {
        if std::mem::replace(&mut self.expected, number.next()) != number {
            // What is missing may have said so.
            self.is_engine_behind = true;
            self.unproved.extend(self.replicas.shards.keys());
        }
        for (tag, section) in sections(batch)? {
            let mut input = Decoder(section);
            match tag {
                TESTIMONY => self.testimony.merge(section)?,
                // These numbers only grow, so this one settles what a missing batch left open.
                CHECKPOINTED => self.is_engine_behind = input.varint()? > self.node.number,
                _ => read_section(tag, section, |shard, serial, record| {
                    self.replay_record(number, shard, serial, record);
                    Ok::<(), Malformed>(())
                })?,
            }
        }
        Ok(())
    }

    fn replay_record(&mut self, batch: BatchNo, shard: ShardId, serial: u32, record: Record) {
        let is_saved = self.saved_as_of.get(&shard).is_some_and(|&as_of| batch <= as_of);
        // A bare commit index may be of entries that a missing batch held, and is not worth stopping for.
        let is_unproved_commit = record.is_only_a_commit() && self.unproved.contains(&shard);
        if is_saved || is_unproved_commit || self.stopped.contains(&shard) {
            return;
        }
        // A snapshot's data is in the engine alone. A founder starts after index 1, with none.
        let is_snapshot = matches!(record, Record::Refilled(..))
            || matches!(&record, Record::Start(image) if image.entries.applied() > LogIndex::FIRST);
        let has_state = matches!(record, Record::Start(_) | Record::Refilled(..));
        let log = LogSpan { oldest: batch, checkpoint: batch, current: batch };
        if (is_snapshot && self.is_engine_behind)
            || !self.follows_on(shard, &record)
            || self.replicas.replay_record(shard, serial, record, log).is_err()
        {
            self.stopped.insert(shard);
        } else if has_state {
            self.before_rebase.remove(&shard);
        }
    }

    /// Whether `record` can be used, whatever the missing batches held.
    fn follows_on(&mut self, shard: ShardId, record: &Record) -> bool {
        let saved = self.replicas.shards.get(&shard).filter(|_| self.unproved.contains(&shard));
        let Some((Saved { serial, as_of, image: Some(image) }, _)) = saved else { return true };
        match record {
            Record::Vote(_)
            | Record::Doubts(_)
            | Record::Promoted(_)
            | Record::Fenced(_)
            | Record::Unproven(_)
            | Record::OwesSkip => true,
            Record::Entries { first, entries, term_before, .. } => {
                // A committed entry is never replaced. And two logs with an entry of the same index
                // and term agree on all before it. A record names that term only if it begins another.
                let term_before = term_before.or(entries.iter().next().map(|it| it.term));
                let held = image.entries.id_at(first.previous());
                let is_proved = *first == image.commit.next()
                    || held.is_some_and(|it| Some(it.term) == term_before);
                self.unproved.remove(&shard);
                is_proved
            }
            // It rests on no earlier record.
            Record::Start(_) => true,
            // Nor does the log that begins here. But it gives up entries, for a snapshot that may never come.
            Record::Rebased(..) => {
                let before = || Saved::encode(*serial, *as_of, Some(image.as_ref()));
                self.before_rebase.entry(shard).or_insert_with(before);
                self.unproved.remove(&shard);
                true
            }
            // The state goes with any log that holds its last entry. What follows that is still unproved.
            Record::Refilled(_, applied) => image.entries.id_at(applied.index) == Some(*applied),
            Record::Removed => false,
        }
    }

    /// As of before the first batch of the new WAL.
    fn into_checkpoint(mut self, node: SavedNode) -> Checkpoint {
        self.testimony.forget_own_boots();
        for (shard, bytes) in self.before_rebase {
            let saved = Saved::decode(&bytes).expect("it has just been encoded");
            self.replicas.shards.insert(shard, (saved, true));
        }
        let mut tails = Vec::new();
        for (shard, (previous, entries)) in &self.replicas.emptied {
            let Some(image) = &self.replicas.shards[shard].0.image else { continue };
            if let Some(log_only) = image.log_only.filter(|it| it.has_gap()) {
                let replica = SlotRange { slot: log_only.tail, tokens: image.tokens };
                tails.extend(earlier_segments(replica, *previous, entries.as_slice()));
            }
        }
        let encode = |(shard, (saved, _)): (&ShardId, &mut (Saved, bool))| {
            if let Some(image) = &mut saved.image {
                image.entries.forget_marks();
                // A missing batch may have begun the term of its last entry.
                let term = image.entries.last_id().term;
                if image.vote.term < term {
                    image.vote = Vote { term, candidate: None };
                }
            }
            let image = saved.image.as_ref().map(|image| image.as_ref());
            (shard.0.into(), Some(Saved::encode(saved.serial, BatchNo(0), image)))
        };
        let replicas = self.replicas.shards.iter_mut().map(encode);
        let records = replicas.chain([(TESTIMONY_KEY, Some(self.testimony.encode()))]).collect();
        Checkpoint { tails, ..checkpoint(node, records) }
    }
}

#[cfg(test)]
mod tests {
    use flotilla_shard::{MemEngine, Shard, Slot};

    use super::*;
    use crate::format::batch::Records;
    use crate::format::multi_append::{Address, Append};
    use crate::format::parts::Parts;
    use crate::format::run::{Entry, EntryKind, Run};
    use crate::raft_types::entries::EntryId;
    use crate::raft_types::numbers::Term;
    use crate::replica::Replica;
    use crate::replica::outbox::Outbox;
    use crate::replica::tests::{empty_host, three_voters};

    /// Entry 2 is of term 2, unless the missing batch replaced it. A leader of term 4 then sends entry 3.
    #[test]
    fn an_append_after_a_missing_batch_is_salvaged_exactly_if_it_names_the_last_entry_that_is_held()
    {
        let (host, shard) = (empty_host(), ShardId(0));
        let env = &host.supervisor.env();
        let last_index = |named_term| {
            let mut salvage = Salvage::load(&MemEngine::default(), Incarnation(0)).unwrap();
            let mut replay = |number, records: &mut Records| {
                let mut batch = Parts::default();
                records.move_to(&mut batch, 0);
                salvage.replay(BatchNo(number), &Vec::from_iter(batch.finish()).concat()).unwrap();
            };
            let out = &mut Outbox::default();
            Replica::found(shard, three_voters(), Shard::new(Slot(0)), env, out);
            replay(1, &mut out.records);
            for (number, index, term_before, term) in [(2, 1, 1, 2), (4, 2, named_term, 3)] {
                let entry = Entry { term: Term(term), kind: EntryKind::Command, data: &[] };
                let (entries, mut bytes) = (Run::from_iter([entry]), Vec::new());
                let append = Append {
                    address: Address { shard, leader_serial: 2, follower_serial: 1, term: Term(4) },
                    previous: EntryId { term: Term(term_before), index: LogIndex(index) },
                    commit: LogIndex::FIRST,
                    replicated: LogIndex::ZERO,
                    marked: false,
                    entries: entries.as_slice(),
                };
                append.encode(env.me.node, &mut bytes);
                out.records.add_accepted(env.me.node, bytes.into());
                replay(number, &mut out.records);
            }
            salvage.replicas.shards[&shard].0.image.as_ref().unwrap().entries.last().0
        };
        assert_eq!([2, 3].map(last_index), [3, 2]);
    }
}
